//! Spilled values that stay in shared memory a little longer, until another node has fetched their mirrors (`owner/copies/mirrors.rs`).
//!
//! Otherwise a value would be only on the disk for a while, and its mirror would be read from there. While they take a small part of
//! the store, others are spilled in their place. **A process that fills its store faster than its link carries the mirrors waits for them.**
//! Downloads go to the disk meanwhile.

use std::time::Duration;

use super::object_table::ObjectTable;
use crate::{CopyId, Extent, Map, ProcessId, Time};

/// Up to one part in this many of the store lingers without anybody's waiting for it.
const MEMORY_PARTS: u64 = 4;

/// A download that has begun by then has a pin of its own.
const LINGERS_FOR: Duration = Duration::from_secs(3);

/// A value that was spilled to make room for an applicant may have to wait its turn on the link.
const AWAITED_FOR: Duration = Duration::from_secs(15);

/// Removing one takes a pass over them all.
const MOST_AWAITED: usize = 4096;

/// Each is among the restored copies, and has a further pin that keeps it there.
#[derive(Clone, Debug, Default)]
pub(super) struct Lingering {
    values: Map<CopyId, (Extent, Time)>,
    bytes: u64,
}

impl Lingering {
    pub fn has_value_of(&self, process: ProcessId) -> bool {
        self.values.keys().any(|id| id.result.owner.process == process)
    }

    /// The part in whose place nothing is spilled.
    pub fn awaited_bytes(&self, budget: u64) -> u64 {
        self.bytes.saturating_sub(budget / MEMORY_PARTS)
    }

    /// `is_room_awaited` says that an applicant is in line. Small values do not wait, so they could linger without bound.
    pub fn add(
        &mut self,
        id: CopyId,
        budget: u64,
        is_room_awaited: bool,
        objects: &mut ObjectTable,
        now: Time,
    ) {
        let Some(extent) = objects.copies.get(id).filter(|copy| copy.is_spilling).map(|copy| copy.extent)
        else {
            return;
        };
        let is_awaited = is_room_awaited && self.values.len() < MOST_AWAITED;
        let is_new = !self.values.contains_key(&id) && objects.restored.get(id).is_none();
        if is_new && (is_awaited || self.bytes + extent.len <= budget / MEMORY_PARTS) {
            objects.extents.pin(extent);
            objects.restored.insert(id, extent, now);
            objects.extents.pin(extent);
            self.values.insert(id, (extent, now + if is_awaited { AWAITED_FOR } else { LINGERS_FOR }));
            self.bytes += extent.len;
        }
    }

    pub fn remove(&mut self, id: CopyId, objects: &mut ObjectTable) {
        if let Some((extent, _)) = self.values.remove(&id) {
            self.bytes -= extent.len;
            objects
                .restored
                .take(id)
                .into_iter()
                .chain([extent])
                .for_each(|each| objects.extents.unpin(each));
        }
    }

    /// With a full disk nothing can be spilled in their place, so they all go.
    pub fn tick(&mut self, objects: &mut ObjectTable, now: Time) {
        let due = self.values.iter().filter(|(_, (_, until))| *until <= now || objects.is_disk_full(now));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.remove(id, objects);
        }
    }
}
