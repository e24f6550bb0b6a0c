//! The results of a driver that was declared dead for its silence. They are kept on disk, in case it returns.
//!
//! An orphan is the one kind of copy that its owner need not list, so it costs others nothing: it leaves shared memory
//! within promise 3's limit, whether or not it has reached the disk, and it is dropped when anything else needs the
//! disk. A driver that returns claims the copies that it still lists, and is told which of them are gone.

use std::collections::VecDeque;
use std::time::Duration;

use super::copies::{Copy, Kind};
use super::object_table::{ObjectTable, SPILL_WINDOW_BYTES};
use crate::context::Context;
use crate::timing::{ORPHANS_KEPT_FOR, ORPHANS_LEAVE_MEMORY_WITHIN};
use crate::{CopyId, Map, Message, NodeId, OwnerId, ProcessId, Time};

/// A driver sends its claims as it rejoins. What is unclaimed after this long, it has no use for.
const CLAIMS_ARRIVE_WITHIN: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Orphans {
    /// When each driver's orphans are dropped.
    expiries: Map<NodeId, Time>,
    /// Those that have yet to be written to disk, each with the time by which it must have left shared memory.
    unspilled: VecDeque<(Time, CopyId)>,
}

impl Orphans {
    /// A cached copy is dropped, since some other node has the primary. So is an archived one, which nothing holds.
    pub fn on_verdict(&mut self, driver: NodeId, objects: &mut ObjectTable, now: Time) {
        for id in copies_of(driver, objects) {
            if objects.copies.get(id).is_some_and(|copy| matches!(copy.kind, Kind::Cached | Kind::Archived)) {
                objects.remove(id);
            } else {
                objects.copies.set_kind(id, Kind::Orphan);
                self.unspilled.push_back((now + ORPHANS_LEAVE_MEMORY_WITHIN, id));
                self.expiries.insert(driver, now + ORPHANS_KEPT_FOR);
            }
        }
    }

    pub fn on_rejoined(&mut self, driver: NodeId, now: Time) {
        if let Some(expiry) = self.expiries.get_mut(&driver) {
            *expiry = now + CLAIMS_ARRIVE_WITHIN;
        }
    }

    pub fn tick(&mut self, objects: &mut ObjectTable, cx: &mut Context) {
        for (driver, _) in self.expiries.extract_if(|_, expiry| *expiry <= cx.now) {
            drop_orphans_of(driver, objects);
        }
        while let Some(&(deadline, id)) = self.unspilled.front() {
            if objects.copies.get(id).is_some_and(|copy| copy.is_orphan() && !copy.extent.is_on_disk()) {
                if cx.now >= deadline || objects.is_disk_full(cx.now) {
                    objects.remove(id);
                } else if objects.spilling_bytes < SPILL_WINDOW_BYTES {
                    objects.spill(id, false, cx);
                } else {
                    break;
                }
            }
            self.unspilled.pop_front();
        }
    }

    pub fn drop_all(&mut self, objects: &mut ObjectTable) {
        std::mem::take(&mut self.expiries).into_keys().for_each(|driver| drop_orphans_of(driver, objects));
    }

    pub fn is_spilling(&self) -> bool {
        !self.unspilled.is_empty()
    }
}

/// The owner still lists this copy. Whatever this node had reported to its earlier incarnation may have been lost.
pub(super) fn claim(id: CopyId, objects: &mut ObjectTable, cx: &mut Context) {
    match objects.copies.get(id).map(|copy| copy.kind) {
        Some(Kind::Orphan) => objects.copies.set_kind(id, Kind::Primary),
        Some(Kind::Primary | Kind::Spare | Kind::Second | Kind::Cached | Kind::Archived) => {}
        None => cx.send(id.result.owner.node, Message::Dropped(id)),
    }
}

fn copies_of(driver: NodeId, objects: &ObjectTable) -> Vec<CopyId> {
    objects.copies.of_owners(|owner| owner == OwnerId { node: driver, process: ProcessId::DRIVER }).collect()
}

fn drop_orphans_of(driver: NodeId, objects: &mut ObjectTable) {
    for id in copies_of(driver, objects) {
        if objects.copies.get(id).is_some_and(Copy::is_orphan) {
            objects.remove(id);
        }
    }
}
