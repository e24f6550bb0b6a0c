//! Spilled values that stay in shared memory too, until another node has fetched their mirrors (`owner/copies/mirrors.rs`).
//!
//! Otherwise a value would be only on the disk for a while. **None stops lingering for the sake of room.** While they take a small
//! part of the store, others are spilled in their place. A process that fills its store faster than its link carries the mirrors
//! waits for them, and downloads go to the disk meanwhile. Only promise 3 sets a limit, for a value that is parked.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::object_table::ObjectTable;
use crate::{Checksum, CopyId, Extent, OwnerId, Seq, Time};

/// Up to one part in this many of the store lingers without anybody's waiting for it.
const MEMORY_PARTS: u64 = 4;

/// A value may be parked as late as 26 s after its last live reference. A download that has begun has a pin of its own.
const PARKED_LINGERS_FOR: Duration = Duration::from_secs(3);

/// Each is among the restored copies, and has a further pin that keeps it there.
#[derive(Clone, Debug, Default)]
pub(super) struct Lingering {
    values: BTreeMap<CopyId, Extent>,
    bytes: u64,
    /// When the parked values must leave, the earliest first.
    deadlines: VecDeque<(Time, CopyId)>,
}

impl Lingering {
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn has(&self, id: CopyId) -> bool {
        self.values.contains_key(&id)
    }

    pub fn first_of(&self, owner: OwnerId) -> Option<CopyId> {
        let least = CopyId { result: owner.result(Seq(0)), checksum: Checksum(0) };
        self.values.range(least..).next().map(|(&id, _)| id).filter(|id| id.result.owner == owner)
    }

    /// The part in whose place nothing is spilled.
    pub fn awaited_bytes(&self, budget: u64) -> u64 {
        self.bytes.saturating_sub(budget / MEMORY_PARTS)
    }

    /// Does nothing unless the copy is on its way to the disk.
    pub fn add(&mut self, id: CopyId, objects: &mut ObjectTable, now: Time) {
        let spilling = objects.copies.get(id).filter(|copy| copy.is_spilling).map(|copy| copy.extent);
        if let Some(extent) = spilling
            && !self.values.contains_key(&id)
            && objects.restored.get(id).is_none()
        {
            objects.extents.pin(extent);
            objects.restored.insert(id, extent, now);
            objects.extents.pin(extent);
            self.values.insert(id, extent);
            self.bytes += extent.len;
        }
    }

    /// The copy has to leave shared memory, whether it is lingering already or is about to.
    pub fn on_parked(&mut self, id: CopyId, now: Time) {
        self.deadlines.push_back((now + PARKED_LINGERS_FOR, id));
    }

    pub fn remove(&mut self, id: CopyId, objects: &mut ObjectTable) {
        if let Some(extent) = self.values.remove(&id) {
            self.bytes -= extent.len;
            let pins = objects.restored.take(id).into_iter().chain([extent]);
            pins.for_each(|each| objects.extents.unpin(each));
        }
    }

    pub fn remove_owners(&mut self, mut is_gone: impl FnMut(OwnerId) -> bool, objects: &mut ObjectTable) {
        for id in self.values.keys().copied().filter(|id| is_gone(id.result.owner)).collect::<Vec<_>>() {
            self.remove(id, objects);
        }
    }

    pub fn tick(&mut self, objects: &mut ObjectTable, now: Time) {
        while let Some(&(due, id)) = self.deadlines.front()
            && due <= now
        {
            self.deadlines.pop_front();
            self.remove(id, objects);
        }
    }
}
