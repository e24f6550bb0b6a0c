//! The mirrors that this node has for other nodes' owners (`owner/copies/mirrors.rs`), and their share of its disk.
//!
//! **Mirrors leave most of the disk's free room to others**, such as tasks that write files, which cannot ask for it back.
//! The share is of the room that would be free without them. They are taken up to a quarter of that, and dropped beyond
//! a half. No other kind of copy is declined or dropped here.

use std::collections::BTreeMap;
use std::time::Duration;

use super::arrivals::Arrivals;
use super::copies::Kind;
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::{CopyId, Time};

/// A review visits every mirror, so they are further apart if there are many.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
const REVIEW_DELAY_PER_MIRROR: Duration = Duration::from_micros(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Mirrors {
    /// With those that are on their way, and those that have gone since the last review.
    sizes: BTreeMap<CopyId, u64>,
    bytes: u64,
    /// What the disk would have free without them, if it has said.
    room_bytes: Option<u64>,
    next_review: Time,
}

impl Mirrors {
    /// Counts the copy as a mirror if there is room for it, and returns whether there is.
    pub fn admit(&mut self, copy: CopyId, size: u64) -> bool {
        if self.sizes.contains_key(&copy) {
            return true;
        }
        let fits = self.room_bytes.is_none_or(|room| self.bytes + size <= room / 4);
        if fits {
            self.sizes.insert(copy, size);
            self.bytes += size;
        }
        fits
    }

    pub fn on_disk_measured(&mut self, free_bytes: u64, objects: &ObjectTable, now: Time) {
        let extents = self.sizes.keys().filter_map(|&id| Some(objects.copies.get(id)?.extent));
        let on_disk: u64 = extents.filter(|extent| extent.is_on_disk()).map(|extent| extent.len).sum();
        self.room_bytes = Some(free_bytes.saturating_add(on_disk));
        self.next_review = now;
    }

    /// Forgets the mirrors that have gone, and drops those beyond the share. One that is being read stays, and so does
    /// one that its owner has come to rely on.
    pub fn review_if_due(&mut self, arrivals: &Arrivals, objects: &mut ObjectTable, cx: &mut Context) {
        if cx.now < self.next_review {
            return;
        }
        self.sizes.retain(|&id, _| objects.copies.get(id).is_some() || arrivals.hops(id).is_some());
        self.bytes = self.sizes.values().sum();
        self.next_review = cx.now + REVIEW_EVERY + REVIEW_DELAY_PER_MIRROR * self.sizes.len() as u32;
        let Some(limit) = self.room_bytes.map(|room| room / 2).filter(|&limit| self.bytes > limit) else {
            return;
        };
        self.sizes.retain(|&id, size| {
            let spare =
                objects.copies.get(id).filter(|copy| copy.kind == Kind::Spare).map(|copy| copy.extent);
            let must_go = self.bytes > limit
                && spare.is_some_and(|extent| extent.is_on_disk() && objects.extents.pins(extent) == 1);
            if must_go {
                objects.drop_and_report(id, cx);
                self.bytes -= *size;
            }
            !must_go
        });
        objects.extents.trim_disk(cx);
    }
}
