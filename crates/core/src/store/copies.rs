//! The copies on this node, by owner, and the order in which they give way.
//!
//! Room is made at the expense of the job that has most there, so one job cannot take the store from others.
//!
//! A search for a victim takes each pinned copy out of its line, until its readers have finished. So no search
//! repeats another's work, and none misses a victim, however many copies are in use.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use super::extents::Extents;
use super::health::Health;
use crate::{Checksum, CopyId, Extent, JobId, Map, OwnerId, ResultId, Round, Seq, Set};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Fetched from elsewhere, and simply dropped when room is short.
    Cached,
    /// Made here, or kept for a local owner. It may be the only one, so it is spilled instead.
    Primary,
    /// Its owner relies on another node's. It is spilled, and dropped only when the disk is full.
    Spare,
    /// The second copy of a result that no rebuild may match. It is spilled, and only its owner gives it up (`crowding.rs`).
    Second,
    /// Its owner is a driver that has been declared dead, and may return (`orphans.rs`).
    Orphan,
    /// Only a rebuild would read it (`archive.rs`).
    Archived,
}

#[derive(Clone, Debug)]
pub(super) struct Copy {
    /// The copy has one pin on it.
    pub extent: Extent,
    pub kind: Kind,
    pub job: JobId,
    /// Whether a local owner keeps it because no task could be relied on to make it again.
    pub is_kept: bool,
    /// Whether the device is known to have taken it. A copy on the disk gives up its recipe only once that is so.
    pub is_flushed: bool,
    /// Whether it has been read since it was last passed over as a victim, or since it moved to disk.
    pub is_hot: bool,
    /// Whether it is queued for the disk.
    pub is_spilling: bool,
    /// The first round of the audit that can have asked about it, and not about an earlier copy of the same bytes.
    pub since: Round,
    pub health: Health,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Copies {
    by_owner: Map<OwnerId, Owned>,
    shares: BTreeMap<JobId, Share>,
    cached_on_disk: Line,
    spare_on_disk: Line,
}

/// Oldest first, each with its offset. An entry whose copy has gone or moved is skipped when it comes up.
type Line = VecDeque<(CopyId, u64)>;

#[derive(Clone, Debug, Default)]
struct Owned {
    copies: Map<(Seq, Checksum), Copy>,
    bytes: u64,
}

/// What one job has in shared memory.
#[derive(Clone, Debug, Default)]
struct Share {
    bytes: u64,
    primary_bytes: u64,
    count: usize,
    /// One for each kind.
    lines: [Line; 6],
}

impl Copy {
    /// Whether its spill must wait for the device.
    pub fn must_reach_device(&self) -> bool {
        self.is_kept || matches!(self.kind, Kind::Spare | Kind::Second)
    }

    pub fn is_orphan(&self) -> bool {
        self.kind == Kind::Orphan
    }

    /// The shared memory that it takes, if it is a primary.
    fn primary_bytes(&self) -> u64 {
        if self.kind == Kind::Primary && !self.extent.is_on_disk() { self.extent.len } else { 0 }
    }
}

impl Copies {
    pub fn get(&self, id: CopyId) -> Option<&Copy> {
        self.by_owner.get(&id.result.owner)?.copies.get(&(id.result.seq, id.checksum))
    }

    /// To change a copy's extent, insert it again.
    pub fn get_mut(&mut self, id: CopyId) -> Option<&mut Copy> {
        self.by_owner.get_mut(&id.result.owner)?.copies.get_mut(&(id.result.seq, id.checksum))
    }

    /// Returns the copy that it replaces.
    pub fn insert(&mut self, id: CopyId, copy: Copy) -> Option<Copy> {
        if !copy.extent.is_on_disk() {
            let share = self.shares.entry(copy.job).or_default();
            share.bytes += copy.extent.len;
            share.primary_bytes += copy.primary_bytes();
            share.count += 1;
        }
        let owned = self.by_owner.entry(id.result.owner).or_default();
        owned.bytes += copy.extent.len;
        let replaced = owned.copies.insert((id.result.seq, id.checksum), copy);
        if let Some(replaced) = &replaced {
            owned.bytes -= replaced.extent.len;
            uncharge(&mut self.shares, replaced);
        }
        self.enqueue(id);
        replaced
    }

    pub fn set_kind(&mut self, id: CopyId, kind: Kind) {
        let copy = self.get_mut(id).expect("it is here");
        let before = copy.primary_bytes();
        copy.kind = kind;
        let (job, after) = (copy.job, copy.primary_bytes());
        if let Some(share) = self.shares.get_mut(&job) {
            share.primary_bytes = share.primary_bytes - before + after;
        }
        self.enqueue(id);
    }

    pub fn remove(&mut self, id: CopyId) -> Option<Copy> {
        let owned = self.by_owner.get_mut(&id.result.owner)?;
        let copy = owned.copies.remove(&(id.result.seq, id.checksum))?;
        owned.bytes -= copy.extent.len;
        if owned.copies.is_empty() {
            self.by_owner.remove(&id.result.owner);
        }
        uncharge(&mut self.shares, &copy);
        Some(copy)
    }

    pub fn remove_owners(&mut self, mut is_gone: impl FnMut(OwnerId) -> bool, extents: &mut Extents) {
        let gone = self.by_owner.extract_if(|&owner, _| is_gone(owner));
        for copy in gone.flat_map(|(_, owned)| owned.copies.into_values()) {
            uncharge(&mut self.shares, &copy);
            extents.unpin(copy.extent);
        }
    }

    /// Puts a copy in line to leave shared memory, or the disk if it is cached or spare.
    pub fn enqueue(&mut self, id: CopyId) {
        let Some((extent, kind, job)) = self.get(id).map(|copy| (copy.extent, copy.kind, copy.job)) else {
            return;
        };
        if !extent.is_on_disk() {
            let mut line = std::mem::take(self.line(job, kind));
            self.compact(&mut line, kind, self.shares[&job].count);
            line.push_back((id, extent.offset));
            *self.line(job, kind) = line;
        } else if matches!(kind, Kind::Cached | Kind::Spare) {
            let mut line = std::mem::take(self.line_on_disk(kind));
            // Counting the copies means visiting every owner, so it is done only when the line would grow.
            if line.len() == line.capacity() {
                self.compact(&mut line, kind, self.len());
                line.reserve(line.len());
            }
            line.push_back((id, extent.offset));
            *self.line_on_disk(kind) = line;
        }
    }

    /// Puts back in line the copies whose readers have finished.
    pub fn enqueue_released(&mut self, extents: &mut Extents) {
        extents.take_released().into_iter().for_each(|id| self.enqueue(id));
    }

    /// Takes from its line the copy that should leave shared memory next. With `spares_small_jobs`, a job's copies
    /// stay while it has under half of what the largest has.
    pub fn next_victim(
        &mut self,
        kind: Kind,
        spares_small_jobs: bool,
        extents: &mut Extents,
    ) -> Option<CopyId> {
        self.enqueue_released(extents);
        let mut jobs: Vec<_> = self.shares.iter().map(|(&job, share)| (Reverse(share.bytes), job)).collect();
        jobs.sort_unstable();
        let spared_below = if spares_small_jobs { jobs.first()?.0.0 / 2 } else { 0 };
        let mut liable = jobs.into_iter().take_while(|(bytes, _)| bytes.0 >= spared_below);
        liable.find_map(|(_, job)| {
            let mut line = std::mem::take(self.line(job, kind));
            let victim = self.oldest_unused(&mut line, kind, extents);
            *self.line(job, kind) = line;
            victim
        })
    }

    /// Takes from its line the cached or spare copy that should leave the disk next.
    pub fn next_victim_on_disk(&mut self, kind: Kind, extents: &mut Extents) -> Option<CopyId> {
        self.enqueue_released(extents);
        let mut line = std::mem::take(self.line_on_disk(kind));
        let victim = self.oldest_unused(&mut line, kind, extents);
        *self.line_on_disk(kind) = line;
        victim
    }

    /// The owners with the most bytes here, in either tier.
    pub fn largest_owners(&self, count: usize) -> Vec<(OwnerId, u64)> {
        let mut owners: Vec<_> = self.by_owner.iter().map(|(&owner, owned)| (owner, owned.bytes)).collect();
        owners.sort_unstable_by_key(|&(owner, bytes)| (Reverse(bytes), owner));
        owners.truncate(count);
        owners
    }

    pub fn iter(&self) -> impl Iterator<Item = (ResultId, &Copy)> {
        let owners = self.by_owner.iter();
        owners
            .flat_map(|(owner, owned)| owned.copies.iter().map(|((seq, _), copy)| (owner.result(*seq), copy)))
    }

    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.by_owner.keys().copied()
    }

    pub fn of_owner(&self, owner: OwnerId) -> impl Iterator<Item = CopyId> {
        let keys = self.by_owner.get(&owner).into_iter().flat_map(|owned| owned.copies.keys());
        keys.map(move |&(seq, checksum)| CopyId { result: owner.result(seq), checksum })
    }

    pub fn of_owners(&self, mut is_wanted: impl FnMut(OwnerId) -> bool) -> impl Iterator<Item = CopyId> {
        self.by_owner.iter().filter(move |(owner, _)| is_wanted(**owner)).flat_map(|(owner, owned)| {
            owned.copies.keys().map(|&(seq, checksum)| CopyId { result: owner.result(seq), checksum })
        })
    }

    pub fn len(&self) -> usize {
        self.by_owner.values().map(|owned| owned.copies.len()).sum()
    }

    pub fn bytes_in_memory(&self) -> u64 {
        self.shares.values().map(|share| share.bytes).sum()
    }

    pub fn primary_bytes_in_memory(&self) -> u64 {
        self.shares.values().map(|share| share.primary_bytes).sum()
    }

    /// A cached copy that no search could find would keep its room from values that are held.
    pub fn validate_lines(&self, extents: &Extents) {
        let lines = self.shares.values().map(|share| &share.lines[Kind::Cached as usize]);
        let entries = lines.chain([&self.cached_on_disk]).flatten();
        let in_line =
            entries.filter(|&&(id, offset)| self.is_current(id, offset, Kind::Cached)).map(|(id, _)| *id);
        let spare =
            self.spare_on_disk.iter().filter(|&&(id, offset)| self.is_current(id, offset, Kind::Spare));
        let findable: Set<_> =
            in_line.chain(spare.map(|(id, _)| *id)).chain(extents.copies_set_aside()).collect();
        for id in self.of_owners(|_| true) {
            let is_cached = self.get(id).is_some_and(|copy| {
                copy.kind == Kind::Cached || (copy.kind == Kind::Spare && copy.extent.is_on_disk())
            });
            assert!(!is_cached || findable.contains(&id), "{id:?} can never be evicted");
        }
    }

    /// A hot copy in shared memory gets a second chance.
    fn oldest_unused(&mut self, line: &mut Line, kind: Kind, extents: &mut Extents) -> Option<CopyId> {
        loop {
            let (id, offset) = line.pop_front()?;
            if !self.is_current(id, offset, kind) {
                continue;
            }
            let copy = self.get_mut(id).expect("it is current");
            if extents.pins(copy.extent) > 1 {
                extents.set_aside(id, copy.extent);
            } else if copy.extent.is_on_disk() || !std::mem::take(&mut copy.is_hot) {
                return Some(id);
            } else {
                line.push_back((id, offset));
            }
        }
    }

    /// Clears a line of old entries, if they far outnumber the copies that could be in it.
    fn compact(&self, line: &mut Line, kind: Kind, copies: usize) {
        if line.len() > 2 * copies + 64 {
            // An extent that is used again for the same copy makes an old entry current once more.
            let mut seen = Set::default();
            line.retain(|&(id, offset)| self.is_current(id, offset, kind) && seen.insert(offset));
        }
    }

    fn is_current(&self, id: CopyId, offset: u64, kind: Kind) -> bool {
        self.get(id).is_some_and(|copy| copy.extent.offset == offset && copy.kind == kind)
    }

    fn line_on_disk(&mut self, kind: Kind) -> &mut Line {
        if kind == Kind::Spare { &mut self.spare_on_disk } else { &mut self.cached_on_disk }
    }

    fn line(&mut self, job: JobId, kind: Kind) -> &mut Line {
        &mut self.shares.get_mut(&job).expect("it has a copy in shared memory").lines[kind as usize]
    }
}

fn uncharge(shares: &mut BTreeMap<JobId, Share>, copy: &Copy) {
    if let Some(share) = shares.get_mut(&copy.job).filter(|_| !copy.extent.is_on_disk()) {
        share.bytes -= copy.extent.len;
        share.primary_bytes -= copy.primary_bytes();
        share.count -= 1;
        if share.count == 0 {
            shares.remove(&copy.job);
        }
    }
}
