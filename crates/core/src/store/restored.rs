//! A cache in shared memory of spilled copies that are read repeatedly.
//!
//! Without it, every task would load its own private copy of a popular input. The copy on disk stays, so an entry
//! can be dropped at any time, and it is dropped soon after its last use. A [`CopyId`] names exact bytes, so an
//! entry is never out of date.

use std::collections::VecDeque;
use std::time::Duration;

use super::extents::Extents;
use crate::{CopyId, Extent, Map, Time};

/// An entry that nobody has used for one whole period is dropped.
const PERIOD: Duration = Duration::from_secs(1);

/// How many pinned entries one search for a victim passes over before it gives up.
const SEARCH_LIMIT: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Restored {
    entries: Map<CopyId, Entry>,
    /// The entries with the ends of their periods, earliest first. One that has been taken stays until its turn.
    queue: VecDeque<(Time, CopyId)>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    /// The entry has one pin on it.
    extent: Extent,
    was_used: bool,
    due: Time,
}

impl Restored {
    /// The entry takes over the caller's pin.
    pub fn insert(&mut self, copy: CopyId, extent: Extent, now: Time) {
        let replaced = self.entries.insert(copy, Entry { extent, was_used: false, due: now + PERIOD });
        assert!(replaced.is_none(), "{copy:?} was restored twice");
        self.queue.push_back((now + PERIOD, copy));
    }

    pub fn get(&mut self, copy: CopyId) -> Option<Extent> {
        let entry = self.entries.get_mut(&copy)?;
        entry.was_used = true;
        Some(entry.extent)
    }

    /// Removes an entry, whose pin passes to the caller.
    pub fn take(&mut self, copy: CopyId) -> Option<Extent> {
        self.entries.remove(&copy).map(|entry| entry.extent)
    }

    /// Drops an entry that nobody is reading. Returns whether it found one.
    pub fn evict_one(&mut self, extents: &mut Extents, now: Time) -> bool {
        (0..self.queue.len().min(SEARCH_LIMIT)).any(|_| self.drop_first(true, extents, now))
    }

    pub fn expire(&mut self, extents: &mut Extents, now: Time) {
        while self.queue.front().is_some_and(|&(due, _)| due <= now) {
            self.drop_first(false, extents, now);
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Drops the first entry, or else begins its next period. Returns whether it dropped it.
    fn drop_first(&mut self, needs_room: bool, extents: &mut Extents, now: Time) -> bool {
        let (due, copy) = self.queue.pop_front().expect("the queue is not empty");
        let Some(entry) = self.entries.get_mut(&copy).filter(|it| it.due == due) else { return false };
        let was_used = std::mem::take(&mut entry.was_used);
        if extents.pins(entry.extent) > 1 || was_used && !needs_room {
            entry.due = now + PERIOD;
            self.queue.push_back((entry.due, copy));
            return false;
        }
        extents.unpin(entry.extent);
        self.entries.remove(&copy);
        true
    }
}
