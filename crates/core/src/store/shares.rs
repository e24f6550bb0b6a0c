//! How much of a store extra copies may take.
//!
//! **They leave most of the disk's free room to others**, such as tasks that write files, which cannot ask for it back.
//! A share is of the room that would be free without them.
//!
//! Other nodes' mirrors (`owner/copies/mirrors.rs`) are taken up to a quarter of that, and dropped beyond a half. A local
//! owner's second copies have a quarter too, and half of shared memory. Those are never dropped here: their owner sends
//! them to other nodes, and goes beyond the share if there is none.

use std::collections::BTreeMap;
use std::ops::Bound;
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
    /// What the disk has said is free, until a review has added what the mirrors take of it.
    measured_free_bytes: Option<u64>,
    review: Option<Review>,
    reviewed_at: Time,
    /// What the disk would have free without any of this store's copies, if it has said.
    disk_bytes: Option<u64>,
    /// What those copies took when they last filled the disk, and when that was.
    filled: Option<(u64, Time)>,
}

/// A pass over the mirrors, one at each step.
#[derive(Clone, Copy, Debug)]
struct Review {
    pass: Pass,
    last: Option<CopyId>,
}

#[derive(Clone, Copy, Debug)]
enum Pass {
    /// Forgets the mirrors that have gone, and adds up those that are on the disk.
    Counting { on_disk_bytes: u64 },
    /// Drops those beyond the share. One that is being read stays, and so does one that its owner has come to rely on.
    Dropping,
}

impl Shares {
    pub fn for_seconds(&self, memory_bytes: u64, now: Time) -> u64 {
        let filled =
            self.filled.filter(|&(_, at)| now - at < FILLED_SIZE_TRUSTED_FOR).map(|(bytes, _)| bytes);
        self.disk_bytes.into_iter().chain(filled).min().map_or(u64::MAX, |disk| memory_bytes / 2 + disk / 4)
    }

    pub fn is_mirror(&self, copy: CopyId) -> bool {
        self.sizes.contains_key(&copy)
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

    pub fn on_disk_measured(&mut self, free_bytes: u64, objects: &ObjectTable) {
        self.measured_free_bytes = Some(free_bytes);
        self.disk_bytes = Some(free_bytes.saturating_add(objects.extents.disk_bytes()));
    }

    pub fn begin_review_if_due(&mut self, objects: &ObjectTable, now: Time) {
        if objects.is_disk_full(now) && objects.was_filled_lately(now) {
            self.filled = Some((objects.extents.disk_bytes(), now));
        }
        let rest = if self.measured_free_bytes.is_some() { Duration::ZERO } else { REVIEW_EVERY };
        if now >= self.reviewed_at + rest + REVIEW_DELAY_PER_MIRROR * self.sizes.len() as u32 {
            self.review.get_or_insert(Review { pass: Pass::Counting { on_disk_bytes: 0 }, last: None });
        }
    }

    /// Reviews one mirror. Returns whether there was anything to do.
    pub fn step(&mut self, arrivals: &Arrivals, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        let Some(Review { mut pass, last }) = self.review.take() else { return false };
        let after = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let Some((&id, &size)) = self.sizes.range(after).next() else {
            self.end_pass(pass, objects, cx);
            return self.review.is_some();
        };
        let copy = objects.copies.get(id).map(|copy| (copy.kind, copy.extent));
        let on_disk = copy.filter(|(_, extent)| extent.is_on_disk());
        let is_gone = match (&mut pass, on_disk) {
            (Pass::Counting { on_disk_bytes }, _) => {
                *on_disk_bytes += on_disk.map_or(0, |(_, extent)| extent.len);
                copy.is_none() && arrivals.hops(id).is_none()
            }
            (Pass::Dropping, Some((Kind::Spare, extent)))
                if self.is_beyond_share() && !objects.is_in_use(extent) =>
            {
                objects.drop_and_report(id, cx);
                true
            }
            (Pass::Dropping, _) => false,
        };
        if is_gone {
            self.sizes.remove(&id);
            self.bytes -= size;
        }
        self.review = Some(Review { pass, last: Some(id) });
        true
    }

    fn end_pass(&mut self, pass: Pass, objects: &mut ObjectTable, cx: &mut Context) {
        self.reviewed_at = cx.now;
        let Pass::Counting { on_disk_bytes } = pass else {
            objects.extents.trim_disk(cx);
            return;
        };
        if let Some(free_bytes) = self.measured_free_bytes.take() {
            self.room_bytes = Some(free_bytes.saturating_add(on_disk_bytes));
        }
        self.review = self.is_beyond_share().then_some(Review { pass: Pass::Dropping, last: None });
    }

    fn is_beyond_share(&self) -> bool {
        self.room_bytes.is_some_and(|room| self.bytes > room / 2)
    }
}
