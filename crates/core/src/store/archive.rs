//! The copies of replicated values that nothing holds any more. They only shorten a rebuild, so they cost others nothing.
//!
//! An *archived* copy is the first to be dropped when shared memory is short. Most are freed within seconds. The rest then
//! leave shared memory: for the disk if that is keeping up, and otherwise for good. Together they take no more of the disk
//! than the size of the store, and they are dropped when anything else needs it.

use std::collections::VecDeque;

use super::copies::Kind;
use super::object_table::{ObjectTable, SPILL_WINDOW_BYTES};
use crate::context::Context;
use crate::timing::PARK_AFTER;
use crate::{CopyId, Extent, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct Archive {
    /// The latest to be archived, each with when it must leave shared memory.
    recent: VecDeque<(Time, CopyId)>,
    /// At least the size of the others. It includes those that have been freed since they were last counted.
    disk_bytes: u64,
}

impl Archive {
    pub fn add(&mut self, id: CopyId, objects: &mut ObjectTable, now: Time) {
        let copy = objects
            .copies
            .get(id)
            .filter(|copy| matches!(copy.kind, Kind::Primary | Kind::Spare | Kind::Second | Kind::Cached));
        // The owner may have come to keep the value since it asked for this.
        if copy.is_some_and(|copy| !copy.is_kept) {
            objects.copies.set_kind(id, Kind::Archived);
            objects.copies.mark_replaceable(id);
            self.recent.push_back((now + PARK_AFTER, id));
        }
    }

    pub fn tick(&mut self, limit_bytes: u64, objects: &mut ObjectTable, cx: &mut Context) {
        while let Some(&(due, id)) = self.recent.front()
            && due <= cx.now
        {
            self.recent.pop_front();
            let Some(extent) = extent_of(id, objects) else { continue };
            let is_disk_busy = objects.is_disk_full(cx.now)
                || objects.spilling_bytes >= SPILL_WINDOW_BYTES.min(limit_bytes / 2);
            if extent.len > limit_bytes / 2 || (is_disk_busy && !extent.is_on_disk()) {
                objects.drop_and_report(id, cx);
            } else {
                self.make_room(extent.len, limit_bytes, objects, cx);
                objects.spill(id, false, cx);
            }
        }
    }

    fn make_room(&mut self, bytes: u64, limit_bytes: u64, objects: &mut ObjectTable, cx: &mut Context) {
        if self.disk_bytes + bytes > limit_bytes {
            self.disk_bytes =
                objects.spilling_bytes + on_disk(objects).map(|(_, extent)| extent.len).sum::<u64>();
            // Half of the limit is then free either way, so this count is rare.
            if self.disk_bytes > limit_bytes / 2 {
                self.clear_disk(objects, cx);
            }
        }
        self.disk_bytes += bytes;
    }

    pub fn clear_disk(&mut self, objects: &mut ObjectTable, cx: &mut Context) {
        if self.disk_bytes > 0 {
            for (id, _) in on_disk(objects).collect::<Vec<_>>() {
                objects.drop_and_report(id, cx);
            }
            // Those that are on their way there stay.
            self.disk_bytes = self.disk_bytes.min(objects.spilling_bytes);
        }
    }
}

/// `None` unless the copy is archived.
fn extent_of(id: CopyId, objects: &ObjectTable) -> Option<Extent> {
    objects.copies.get(id).filter(|copy| copy.kind == Kind::Archived).map(|copy| copy.extent)
}

fn on_disk(objects: &ObjectTable) -> impl Iterator<Item = (CopyId, Extent)> {
    let archived = objects.copies.archived_on_disk().filter_map(|id| Some((id, extent_of(id, objects)?)));
    archived.filter(|(_, extent)| extent.is_on_disk())
}
