//! Spilled values that stay in shared memory a little longer, until another node has fetched their mirrors (`owner/copies/mirrors.rs`).
//!
//! Otherwise a value would be only on the disk for a while, and its mirror would be read from there. They take a small part of
//! the store, so others are spilled in their place and nobody waits for the network.

use std::time::Duration;

use super::object_table::ObjectTable;
use crate::{CopyId, Extent, Map, Time};

/// They take no more than one part in this many of the store.
const MEMORY_PARTS: u64 = 4;

/// A download that has begun by then has a pin of its own.
const LINGERS_FOR: Duration = Duration::from_secs(3);

/// Each is among the restored copies, and has a further pin that keeps it there.
#[derive(Clone, Debug, Default)]
pub(super) struct Lingering(Map<CopyId, (Extent, Time)>);

impl Lingering {
    pub fn add(&mut self, id: CopyId, budget: u64, objects: &mut ObjectTable, now: Time) {
        let Some(extent) = objects.copies.get(id).filter(|copy| copy.is_spilling).map(|copy| copy.extent)
        else {
            return;
        };
        let bytes: u64 = self.0.values().map(|(extent, _)| extent.len).sum();
        let is_new = !self.0.contains_key(&id) && objects.restored.get(id).is_none();
        if is_new && bytes + extent.len <= budget / MEMORY_PARTS {
            objects.extents.pin(extent);
            objects.restored.insert(id, extent, now);
            objects.extents.pin(extent);
            self.0.insert(id, (extent, now + LINGERS_FOR));
        }
    }

    pub fn remove(&mut self, id: CopyId, objects: &mut ObjectTable) {
        if let Some((extent, _)) = self.0.remove(&id) {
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
        let due = self.0.iter().filter(|(_, (_, until))| *until <= now || objects.is_disk_full(now));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.remove(id, objects);
        }
    }
}
