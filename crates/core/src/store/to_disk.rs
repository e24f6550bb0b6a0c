//! Copies that must leave shared memory (promise 3), and must not be dropped for that. Each is tried until it is on the disk.

use std::collections::{BTreeSet, VecDeque};

use super::object_table::{ObjectTable, SPILL_WINDOW_BYTES};
use crate::context::Context;
use crate::timing::PARK_AFTER;
use crate::{CopyId, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct ToDisk {
    /// Each with the time of its next try, the earliest first.
    line: VecDeque<(Time, CopyId)>,
    in_line: BTreeSet<CopyId>,
}

impl ToDisk {
    /// The first try waits too, since most such copies are freed within seconds.
    pub fn add(&mut self, id: CopyId, now: Time) {
        if self.in_line.insert(id) {
            self.line.push_back((now + PARK_AFTER, id));
        }
    }

    /// Deals with one copy. Returns false if none is due, or if it has to wait for the disk.
    pub fn step(&mut self, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        let Some(&(_, id)) = self.line.front().filter(|(due, _)| *due <= cx.now) else { return false };
        let in_memory = objects.copies.get(id).map(|copy| copy.extent).filter(|it| !it.is_on_disk());
        if in_memory.is_some_and(|it| !objects.is_in_use(it)) && !objects.is_disk_full(cx.now) {
            if objects.spilling_bytes >= SPILL_WINDOW_BYTES {
                return false;
            }
            objects.spill(id, false, cx);
        }
        self.line.pop_front();
        self.in_line.remove(&id);
        if in_memory.is_some() {
            self.add(id, cx.now);
        }
        true
    }
}
