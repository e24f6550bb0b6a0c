//! How much of a store extra copies may take.
//!
//! **They leave most of the disk's free room to others**, such as tasks that write files, which cannot ask for it back.
//! A share is of the room that would be free without them.
//!
//! Other nodes' mirrors (`owner/copies/mirrors.rs`) are taken up to a quarter of that, and dropped beyond a half. A local
//! owner's second copies have a quarter too, and half of shared memory. Those are never dropped here: their owner sends
//! them to other nodes, and goes beyond the share if there is none.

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

/// A quota does not show in a disk's free room. So a disk that has filled counts as no larger than it was then, for this long.
const FILLED_SIZE_TRUSTED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default)]
pub(super) struct Shares {
    /// The mirrors, with those that are on their way, and those that have gone since the last review.
    sizes: BTreeMap<CopyId, u64>,
    bytes: u64,
    /// What the disk would have free without them, if it has said.
    room_bytes: Option<u64>,
    next_review: Time,
    /// What the disk would have free without any of this store's copies, if it has said.
    disk_bytes: Option<u64>,
    /// What those copies took when they last filled the disk, and when that was.
    filled: Option<(u64, Time)>,
}

impl Shares {
    pub fn for_seconds(&self, memory_bytes: u64, now: Time) -> u64 {
        let filled =
            self.filled.filter(|&(_, at)| now - at < FILLED_SIZE_TRUSTED_FOR).map(|(bytes, _)| bytes);
        self.disk_bytes.into_iter().chain(filled).min().map_or(u64::MAX, |disk| memory_bytes / 2 + disk / 4)
    }

    /// Counts the copy as a mirror if there is room for it, and returns whether there is.
    pub fn admit_mirror(&mut self, copy: CopyId, size: u64) -> bool {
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
        self.disk_bytes = Some(free_bytes.saturating_add(objects.extents.disk_bytes()));
        self.next_review = now;
    }

    /// Forgets the mirrors that have gone, and drops those beyond the share. One that is being read stays, and so does
    /// one that its owner has come to rely on.
    pub fn review_if_due(&mut self, arrivals: &Arrivals, objects: &mut ObjectTable, cx: &mut Context) {
        if objects.is_disk_full(cx.now) && objects.was_filled_lately(cx.now) {
            self.filled = Some((objects.extents.disk_bytes(), cx.now));
        }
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
