//! The allocator for one tier of the store. Its records are here, where no worker can reach them.
//!
//! The address space is far larger than any budget, so nothing fails for fragmentation. Freed ranges
//! are *warm*: their pages are still committed, and are reused first because a first touch costs many
//! times a copy. Those that stay unused turn *cold*, and their pages go back to the system.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{ALIGNMENT_BYTES, BLOCK_BYTES, Extent, Time};

const PAGE_BYTES: u64 = 4096;

/// At most this much is given back at once, so that the node stays responsive.
const TRIM_STEP_BYTES: u64 = 64 << 20;
const TRIM_STEP_RANGES: usize = 1024;

/// A growing store commits this much ahead of need at most, and no more than a quarter of what is in use.
const WARM_AHEAD_BYTES: u64 = 64 << 20;

#[derive(Clone, Debug)]
pub(super) struct Space {
    warm: Ranges,
    cold: Ranges,
    used_bytes: u64,
    keep_warm: Duration,
    period_start: Time,
    /// The least that was warm at any time in this period: nobody needed that much.
    unneeded_bytes: u64,
    to_trim_bytes: u64,
}

impl Space {
    pub fn new(all: Extent, keep_warm: Duration) -> Self {
        let mut cold = Ranges::default();
        cold.add(all);
        Self {
            warm: Ranges::default(),
            cold,
            used_bytes: 0,
            keep_warm,
            period_start: Time::default(),
            unneeded_bytes: 0,
            to_trim_bytes: 0,
        }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// The free bytes that share a page with an extent, and so take memory, unless an extent of this length would
    /// fill some of them. It may be a little over, since it takes a warm range's cold neighbour for an extent.
    pub fn stranded_bytes(&self, len: u64) -> u64 {
        let stranded = self.warm.fringe_bytes + self.cold.fringe_bytes;
        if self.warm.has_gap_for(padded(len)) || self.cold.has_gap_for(padded(len)) { 0 } else { stranded }
    }

    pub fn allocate(&mut self, len: u64) -> Option<Extent> {
        let padded = padded(len);
        let offset = self.warm.take(padded).or_else(|| self.cold.take(padded))?;
        self.used_bytes += padded;
        self.unneeded_bytes = self.unneeded_bytes.min(self.warm.bytes);
        Some(Extent { offset, len })
    }

    /// If the pages beyond this new extent are cold, returns some for the caller to commit, within `budget`. They
    /// count as warm from now on, so the next extents are put there, or else they are trimmed.
    pub fn warm_after(&mut self, extent: Extent, budget: u64) -> Option<Extent> {
        let end = extent.offset + padded(extent.len);
        let offset = end + self.warm.by_offset.get(&end).unwrap_or(&0);
        let cold_len = *self.cold.by_offset.get(&offset)?;
        let wanted = WARM_AHEAD_BYTES.min(self.used_bytes / 4).saturating_sub(offset - end);
        let most = wanted.min(cold_len).min(budget.saturating_sub(self.used_bytes + self.warm.bytes));
        let last = (offset + most) / BLOCK_BYTES * BLOCK_BYTES;
        // Another extent like this one would pass over a range that is too short for it.
        if last <= offset || last - end < extent.len {
            return None;
        }
        let ahead = Extent { offset, len: last - offset };
        self.cold.take_front(offset, cold_len, ahead.len);
        self.warm.add(ahead);
        Some(ahead)
    }

    pub fn free(&mut self, extent: Extent) {
        let len = padded(extent.len);
        self.used_bytes -= len;
        self.warm.add(Extent { len, ..extent });
    }

    /// Frees an extent that is not worth keeping warm, and returns its pages to give back.
    pub fn free_cold(&mut self, extent: Extent) -> Option<Extent> {
        let range = Extent { len: padded(extent.len), ..extent };
        self.used_bytes -= range.len;
        whole_pages(range, self.cold.add(range))
    }

    pub fn has_warm(&self) -> bool {
        self.warm.bytes > 0
    }

    /// The pages to give back now: those that nobody has needed lately, and those beyond `budget`.
    pub fn trim(&mut self, budget: u64, now: Time) -> Vec<Extent> {
        if now - self.period_start >= self.keep_warm {
            self.to_trim_bytes = std::mem::replace(&mut self.unneeded_bytes, self.warm.bytes);
            self.period_start = now;
        }
        let excess = (self.used_bytes + self.warm.bytes).saturating_sub(budget);
        self.to_trim_bytes = self.to_trim_bytes.max(excess).min(self.warm.bytes);
        let (mut pages, mut step) = (Vec::new(), self.to_trim_bytes.min(TRIM_STEP_BYTES));
        while step > 0 && pages.len() < TRIM_STEP_RANGES {
            let range = self.warm.take_largest(padded(step));
            step = step.saturating_sub(range.len);
            self.to_trim_bytes = self.to_trim_bytes.saturating_sub(range.len);
            pages.extend(whole_pages(range, self.cold.add(range)));
        }
        self.unneeded_bytes = self.unneeded_bytes.min(self.warm.bytes);
        pages
    }

    pub fn is_trimming(&self) -> bool {
        self.to_trim_bytes > 0
    }
}

pub(super) fn padded(len: u64) -> u64 {
    len.max(1).next_multiple_of(ALIGNMENT_BYTES)
}

/// The pages that lie wholly inside `free`, in the blocks that `range` touches. Writing to part of a block
/// may have committed all of it.
fn whole_pages(range: Extent, free: Extent) -> Option<Extent> {
    let start = (range.offset - range.offset % BLOCK_BYTES).max(free.offset.next_multiple_of(PAGE_BYTES));
    let free_end = free.offset + free.len;
    let end = (range.offset + range.len).next_multiple_of(BLOCK_BYTES).min(free_end - free_end % PAGE_BYTES);
    (start < end).then(|| Extent { offset: start, len: end - start })
}

fn fringe_bytes(offset: u64, len: u64) -> u64 {
    let end = offset + len;
    len - (end - end % PAGE_BYTES).saturating_sub(offset.next_multiple_of(PAGE_BYTES))
}

/// Free ranges, of which no two touch.
#[derive(Clone, Debug, Default)]
struct Ranges {
    by_offset: BTreeMap<u64, u64>,
    by_len: BTreeSet<(u64, u64)>,
    bytes: u64,
    /// How many of those are in pages that are not wholly within one range.
    fringe_bytes: u64,
}

impl Ranges {
    /// Returns the range that it has become part of.
    fn add(&mut self, Extent { mut offset, mut len }: Extent) -> Extent {
        if let Some((&before, &before_len)) = self.by_offset.range(..offset).next_back() {
            assert!(before + before_len <= offset, "{offset} was freed twice");
            if before + before_len == offset {
                self.remove(before, before_len);
                (offset, len) = (before, before_len + len);
            }
        }
        if let Some(&after_len) = self.by_offset.get(&(offset + len)) {
            self.remove(offset + len, after_len);
            len += after_len;
        }
        self.insert(offset, len);
        Extent { offset, len }
    }

    /// Whether it fits in a range that may have no whole page.
    fn has_gap_for(&self, len: u64) -> bool {
        len < 2 * PAGE_BYTES && self.by_len.range((len, 0)..(2 * PAGE_BYTES, 0)).next().is_some()
    }

    /// Best fit.
    fn take(&mut self, len: u64) -> Option<u64> {
        let &(found, offset) = self.by_len.range((len, 0)..).next()?;
        self.take_front(offset, found, len);
        Some(offset)
    }

    /// Takes the first `len` bytes of the range that has `found` bytes at `offset`.
    fn take_front(&mut self, offset: u64, found: u64, len: u64) {
        self.remove(offset, found);
        if found > len {
            self.insert(offset + len, found - len);
        }
    }

    /// The end of the largest range, since allocation starts from the other.
    fn take_largest(&mut self, at_most: u64) -> Extent {
        let &(found, offset) = self.by_len.last().expect("there are free bytes");
        let len = found.min(at_most);
        self.remove(offset, found);
        if found > len {
            self.insert(offset, found - len);
        }
        Extent { offset: offset + found - len, len }
    }

    fn insert(&mut self, offset: u64, len: u64) {
        self.by_offset.insert(offset, len);
        self.by_len.insert((len, offset));
        self.bytes += len;
        self.fringe_bytes += fringe_bytes(offset, len);
    }

    fn remove(&mut self, offset: u64, len: u64) {
        self.by_offset.remove(&offset);
        self.by_len.remove(&(len, offset));
        self.bytes -= len;
        self.fringe_bytes -= fringe_bytes(offset, len);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn space() -> Space {
        Space::new(Extent { offset: 0, len: 1 << 40 }, SECOND)
    }

    #[test]
    fn freed_neighbours_are_reused_as_one_before_any_new_page() {
        let mut space = space();
        let extents = [1000, 5000, 1000].map(|len| space.allocate(len).unwrap());
        space.free(extents[0]);
        space.free(extents[1]);
        assert_eq!(space.allocate(6000).unwrap().offset, 0);
    }

    #[test]
    fn only_pages_that_stay_free_are_given_back_and_none_that_is_shared() {
        let mut space = space();
        let [_before, freed, _after] = [100, 5 * PAGE_BYTES, 100].map(|len| space.allocate(len).unwrap());
        space.free(freed);
        let start = Time::default();
        assert_eq!(space.trim(u64::MAX, start + SECOND), []);
        assert_eq!(
            space.trim(u64::MAX, start + 2 * SECOND),
            [Extent { offset: PAGE_BYTES, len: 4 * PAGE_BYTES }]
        );
    }

    #[test]
    fn gaps_between_small_extents_count_against_those_that_cannot_use_them() {
        let mut space = space();
        let extents: Vec<_> = (0..401).map(|_| space.allocate(1024).unwrap()).collect();
        extents.iter().skip(1).step_by(2).for_each(|&extent| space.free(extent));
        assert_eq!(space.stranded_bytes(1 << 20), 203 * 1024);
        assert_eq!(space.stranded_bytes(1024), 0);
    }

    #[test]
    fn a_growing_store_commits_ahead_within_its_budget_and_gives_back_what_goes_unused() {
        let (mut space, budget) = (space(), 70 * BLOCK_BYTES);
        let mut committed_to = 0;
        for blocks in 1..=64 {
            let extent = space.allocate(BLOCK_BYTES).unwrap();
            assert!(blocks <= 4 || extent.offset < committed_to, "block {blocks} was cold");
            if let Some(ahead) = space.warm_after(extent, budget) {
                committed_to = ahead.offset + ahead.len;
            }
            assert!(committed_to <= space.used_bytes() * 5 / 4);
        }
        assert_eq!(committed_to, budget);
        space.trim(budget, Time::default() + SECOND);
        let unused = Extent { offset: 64 * BLOCK_BYTES, len: 6 * BLOCK_BYTES };
        assert_eq!(space.trim(budget, Time::default() + 2 * SECOND), [unused]);
    }

    #[test]
    fn warm_pages_beyond_the_budget_are_given_back_at_once() {
        let mut space = space();
        let freed = space.allocate(8 * BLOCK_BYTES).unwrap();
        space.free(freed);
        space.allocate(9 * BLOCK_BYTES).unwrap();
        let trimmed: u64 = space.trim(10 * BLOCK_BYTES, Time::default()).iter().map(|pages| pages.len).sum();
        assert_eq!(trimmed, 7 * BLOCK_BYTES);
    }
}
