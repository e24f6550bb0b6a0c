//! The copies of replicated values that nothing holds any more. They only shorten a rebuild, so they cost others nothing.
//!
//! An *archived* copy leaves shared memory at once: for the disk if that is keeping up, and otherwise for good. Together
//! they take no more of the disk than the size of the store, and they are dropped when anything else needs it.

use super::copies::Kind;
use super::shelf::{SPILL_WINDOW_BYTES, Shelf};
use crate::CopyId;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub(super) struct Archive {
    /// At least what is archived. Copies that have been freed since they were last counted are included.
    bytes: u64,
}

impl Archive {
    pub fn add(&mut self, id: CopyId, limit_bytes: u64, shelf: &mut Shelf, cx: &mut Context) {
        let copy = shelf.copies.get(id).filter(|copy| matches!(copy.kind, Kind::Primary | Kind::Cached));
        // The owner may have come to keep the value since it asked for this.
        let Some(extent) = copy.filter(|copy| !copy.is_kept).map(|copy| copy.extent) else { return };
        let is_disk_busy = shelf.is_disk_full(cx.now) || shelf.spilling_bytes >= SPILL_WINDOW_BYTES;
        if extent.len > limit_bytes / 2 || (is_disk_busy && !extent.is_on_disk()) {
            return shelf.drop_and_report(id, cx);
        }
        if self.bytes + extent.len > limit_bytes {
            self.bytes = archived(shelf).map(|(_, bytes)| bytes).sum();
            // Half of the limit is then free either way, so this count is rare.
            if self.bytes > limit_bytes / 2 {
                self.drop_all(shelf, cx);
            }
        }
        self.bytes += extent.len;
        shelf.copies.set_kind(id, Kind::Archived);
        shelf.spill(id, false, cx);
    }

    pub fn drop_all(&mut self, shelf: &mut Shelf, cx: &mut Context) {
        if std::mem::take(&mut self.bytes) > 0 {
            for (id, _) in archived(shelf).collect::<Vec<_>>() {
                shelf.drop_and_report(id, cx);
            }
        }
    }
}

/// Each archived copy, with its size.
fn archived(shelf: &Shelf) -> impl Iterator<Item = (CopyId, u64)> {
    shelf.copies.of_owners(|_| true).filter_map(|id| {
        let copy = shelf.copies.get(id).filter(|copy| copy.kind == Kind::Archived)?;
        Some((id, copy.extent.len))
    })
}
