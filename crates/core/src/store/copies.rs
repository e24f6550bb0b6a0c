//! The copies on this node, by owner, and the order in which they give way.
//!
//! Room is made at the expense of the job that has most there, so one job cannot take the store from others.
//!
//! A search for a victim takes each pinned copy out of its line, until its readers have finished. So no search
//! repeats another's work, and none misses a victim, however many copies are in use.
//!
//! The tables are ordered. A hash table would stop the node each time it doubled, and would free an owner's extents in a
//! random order, which splits the free space into millions of ranges before it joins them again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::ops::Bound;

use super::extents::Extents;
use super::health::Health;
use crate::work::count_visit;
use crate::{Checksum, CopyId, Extent, JobId, Map, NodeId, OwnerId, ResultId, Round, Seq, Set};

/// One search for a victim passes over at most this many copies for having been read lately.
const SECOND_CHANCES: usize = 4096;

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
    /// Its key in its line, unless it is out of line. Only [`Copies`] sets it.
    pub place: Option<NonZeroU64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Copies {
    by_owner: Map<OwnerId, Owned>,
    /// The copies of owners that are gone. No lookup finds them, but they keep their extents until they are freed.
    discarded: VecDeque<(OwnerId, Owned)>,
    lines: Lines,
}

/// What each job has in shared memory, and the order in which copies leave either tier.
#[derive(Clone, Debug, Default)]
struct Lines {
    shares: BTreeMap<JobId, Share>,
    cached_on_disk: Line,
    spare_on_disk: Line,
    archived_on_disk: Line,
    seconds: BTreeSet<Second>,
    lasting_bytes: u64,
}

/// A second copy. Those on the disk sort first, and neighbours together, so that the room which they free is in one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Second {
    is_in_memory: bool,
    offset: u64,
    pub id: CopyId,
}

/// Oldest first.
type Line = BTreeMap<NonZeroU64, CopyId>;

/// How far a pass over one owner's copies has got. Copies may come and go between its steps.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cursor(Option<(Seq, Checksum)>);

impl Cursor {
    fn advance<'a, T>(
        &mut self,
        table: &'a BTreeMap<(Seq, Checksum), T>,
    ) -> Option<((Seq, Checksum), &'a T)> {
        let (&key, value) =
            table.range((self.0.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).next()?;
        self.0 = Some(key);
        Some((key, value))
    }
}

#[derive(Clone, Debug, Default)]
struct Owned {
    copies: BTreeMap<(Seq, Checksum), Copy>,
    bytes: u64,
    /// Those that are irreplaceable (`irreplaceable.rs`), each with the node that has the other copy.
    irreplaceable: BTreeMap<(Seq, Checksum), Option<NodeId>>,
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
    pub fn is_orphan(&self) -> bool {
        self.kind == Kind::Orphan
    }

    fn as_second(&self, id: CopyId) -> Option<Second> {
        let Self { extent, kind, .. } = self;
        (*kind == Kind::Second).then(|| Second {
            is_in_memory: !extent.is_on_disk(),
            offset: extent.offset,
            id,
        })
    }

    /// Its size, if its store may not drop it.
    fn lasting_bytes(&self) -> u64 {
        if matches!(self.kind, Kind::Primary | Kind::Second) { self.extent.len } else { 0 }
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

    /// To change a copy's extent, insert it again. To change its kind, use [`Self::set_kind`].
    pub fn get_mut(&mut self, id: CopyId) -> Option<&mut Copy> {
        find(&mut self.by_owner, id)
    }

    /// Returns the copy that it replaces.
    pub fn insert(&mut self, id: CopyId, mut copy: Copy) -> Option<Copy> {
        self.lines.add(id, &mut copy);
        let second = copy.as_second(id);
        let owned = self.by_owner.entry(id.result.owner).or_default();
        owned.bytes += copy.extent.len;
        let mut replaced = owned.copies.insert((id.result.seq, id.checksum), copy)?;
        owned.bytes -= replaced.extent.len;
        self.lines.remove(id, &mut replaced);
        // The two have one entry in that index if they have the same extent.
        self.lines.seconds.extend(second);
        Some(replaced)
    }

    pub fn set_kind(&mut self, id: CopyId, kind: Kind) {
        let copy = find(&mut self.by_owner, id).expect("it is here");
        self.lines.leave(copy);
        let before = copy.primary_bytes();
        self.lines.lasting_bytes -= copy.lasting_bytes();
        copy.as_second(id).map(|second| self.lines.seconds.remove(&second));
        copy.kind = kind;
        self.lines.seconds.extend(copy.as_second(id));
        self.lines.lasting_bytes += copy.lasting_bytes();
        if let Some(share) = self.lines.shares.get_mut(&copy.job) {
            share.primary_bytes = share.primary_bytes - before + copy.primary_bytes();
        }
        self.lines.join(id, copy);
    }

    pub fn remove(&mut self, id: CopyId) -> Option<Copy> {
        let owned = self.by_owner.get_mut(&id.result.owner)?;
        let mut copy = owned.copies.remove(&(id.result.seq, id.checksum))?;
        owned.bytes -= copy.extent.len;
        owned.irreplaceable.remove(&(id.result.seq, id.checksum));
        if owned.copies.is_empty() {
            self.by_owner.remove(&id.result.owner);
        }
        self.lines.remove(id, &mut copy);
        Some(copy)
    }

    /// Their copies are gone at once, and [`Self::free_discarded`] gives back their room.
    pub fn discard_owners(&mut self, mut is_gone: impl FnMut(OwnerId) -> bool) {
        self.discarded.extend(self.by_owner.extract_if(|&owner, _| is_gone(owner)));
    }

    /// The same for one owner, whose irreplaceable copies stay.
    pub fn discard_replaceable(&mut self, owner: OwnerId) {
        let Some(mut rest) = self.by_owner.remove(&owner) else { return };
        let irreplaceable = std::mem::take(&mut rest.irreplaceable);
        let copies: BTreeMap<_, _> =
            irreplaceable.keys().filter_map(|key| rest.copies.remove_entry(key)).collect();
        if !copies.is_empty() {
            let bytes = copies.values().map(|copy| copy.extent.len).sum();
            self.by_owner.insert(owner, Owned { copies, bytes, irreplaceable });
        }
        if !rest.copies.is_empty() {
            self.discarded.push_back((owner, rest));
        }
    }

    /// Does nothing unless the copy is here.
    pub fn mark_irreplaceable(&mut self, id: CopyId, partner: Option<NodeId>) {
        let key = (id.result.seq, id.checksum);
        if let Some(owned) = self.by_owner.get_mut(&id.result.owner).filter(|it| it.copies.contains_key(&key))
        {
            owned.irreplaceable.insert(key, partner);
        }
    }

    pub fn mark_replaceable(&mut self, id: CopyId) {
        if let Some(owned) = self.by_owner.get_mut(&id.result.owner) {
            owned.irreplaceable.remove(&(id.result.seq, id.checksum));
        }
    }

    pub fn is_irreplaceable(&self, id: CopyId) -> bool {
        let owned = self.by_owner.get(&id.result.owner);
        owned.is_some_and(|owned| owned.irreplaceable.contains_key(&(id.result.seq, id.checksum)))
    }

    /// The copy, and whether its spill must wait for the device.
    pub fn get_for_spill(&mut self, id: CopyId) -> Option<(&mut Copy, bool)> {
        let (owned, key) = (self.by_owner.get_mut(&id.result.owner)?, (id.result.seq, id.checksum));
        let copy = owned.copies.get_mut(&key)?;
        let must_reach_device = copy.is_kept
            || matches!(copy.kind, Kind::Spare | Kind::Second)
            || owned.irreplaceable.contains_key(&key);
        Some((copy, must_reach_device))
    }

    /// Whether it is an orphan that may be dropped for time or room.
    pub fn is_replaceable_orphan(&self, id: CopyId) -> bool {
        self.get(id).is_some_and(Copy::is_orphan) && !self.is_irreplaceable(id)
    }

    /// The node that has the other copy of an irreplaceable one, as far as this one has heard.
    pub fn partner(&self, id: CopyId) -> Option<NodeId> {
        *self.by_owner.get(&id.result.owner)?.irreplaceable.get(&(id.result.seq, id.checksum))?
    }

    /// As [`next_of`](Self::next_of), among the irreplaceable copies.
    pub fn next_irreplaceable_of(&self, owner: OwnerId, cursor: &mut Cursor) -> Option<CopyId> {
        let ((seq, checksum), _) = cursor.advance(&self.by_owner.get(&owner)?.irreplaceable)?;
        Some(CopyId { result: owner.result(seq), checksum })
    }

    /// Frees one discarded copy. Returns whether there was any.
    pub fn free_discarded(&mut self, extents: &mut Extents) -> bool {
        let Some((owner, owned)) = self.discarded.front_mut() else { return false };
        count_visit();
        let ((seq, checksum), mut copy) =
            owned.copies.pop_first().expect("an owner with no copies is not listed");
        let id = CopyId { result: owner.result(seq), checksum };
        if owned.copies.is_empty() {
            self.discarded.pop_front();
        }
        self.lines.remove(id, &mut copy);
        extents.unpin(copy.extent);
        true
    }

    /// Puts a copy in line to leave shared memory or the disk, unless it is in line already.
    pub fn enqueue(&mut self, id: CopyId) {
        if let Some(copy) = find(&mut self.by_owner, id) {
            self.lines.join(id, copy);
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
        let mut jobs: Vec<_> =
            self.lines.shares.iter().map(|(&job, share)| (Reverse(share.bytes), job)).collect();
        jobs.sort_unstable();
        let spared_below = if spares_small_jobs { jobs.first()?.0.0 / 2 } else { 0 };
        let mut liable = jobs.into_iter().take_while(|(bytes, _)| bytes.0 >= spared_below);
        liable.find_map(|(_, job)| self.oldest_unused(Some(job), kind, extents))
    }

    /// Takes from its line the cached or spare copy that should leave the disk next.
    pub fn next_victim_on_disk(&mut self, kind: Kind, extents: &mut Extents) -> Option<CopyId> {
        self.enqueue_released(extents);
        self.oldest_unused(None, kind, extents)
    }

    /// It may name some that have been discarded.
    pub fn archived_on_disk(&self) -> impl Iterator<Item = CopyId> {
        self.lines.archived_on_disk.values().copied()
    }

    /// The second copies that sort after `last`. It may name some that have been discarded.
    pub fn seconds_after(&self, last: Option<Second>) -> impl Iterator<Item = Second> {
        self.lines.seconds.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).copied()
    }

    /// The owners with the most bytes here, in either tier.
    pub fn largest_owners(&self, count: usize) -> Vec<(OwnerId, u64)> {
        let mut owners: Vec<_> = self.by_owner.iter().map(|(&owner, owned)| (owner, owned.bytes)).collect();
        owners.sort_unstable_by_key(|&(owner, bytes)| (Reverse(bytes), owner));
        owners.truncate(count);
        owners
    }

    pub fn iter(&self) -> impl Iterator<Item = (ResultId, &Copy)> {
        let copies = self.by_owner.iter().flat_map(|(owner, owned)| {
            owned.copies.iter().map(|((seq, _), copy)| (owner.result(*seq), copy))
        });
        copies.inspect(|_| count_visit())
    }

    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.by_owner.keys().copied()
    }

    pub fn of_owner(&self, owner: OwnerId) -> impl Iterator<Item = CopyId> {
        let keys = self.by_owner.get(&owner).into_iter().flat_map(|owned| owned.copies.keys());
        keys.inspect(|_| count_visit())
            .map(move |&(seq, checksum)| CopyId { result: owner.result(seq), checksum })
    }

    pub fn of_owners(&self, mut is_wanted: impl FnMut(OwnerId) -> bool) -> impl Iterator<Item = CopyId> {
        self.owners().filter(move |&owner| is_wanted(owner)).flat_map(|owner| self.of_owner(owner))
    }

    /// The owner's next copy, which the cursor moves past. `None` at the end of the pass.
    pub fn next_of(&self, owner: OwnerId, cursor: &mut Cursor) -> Option<(CopyId, &Copy)> {
        let ((seq, checksum), copy) = cursor.advance(&self.by_owner.get(&owner)?.copies)?;
        Some((CopyId { result: owner.result(seq), checksum }, copy))
    }

    pub fn len(&self) -> usize {
        self.by_owner.values().map(|owned| owned.copies.len()).sum()
    }

    /// It includes discarded copies.
    pub fn bytes_in_memory(&self) -> u64 {
        self.lines.shares.values().map(|share| share.bytes).sum()
    }

    pub fn lasting_bytes(&self) -> u64 {
        self.lines.lasting_bytes
    }

    pub fn primary_bytes_in_memory(&self) -> u64 {
        self.lines.shares.values().map(|share| share.primary_bytes).sum()
    }

    pub fn validate(&self, extents: &Extents) {
        let discarded = self.discarded.iter().flat_map(|(_, owned)| owned.copies.values());
        let all: Vec<_> = self.iter().map(|(_, copy)| copy).chain(discarded).collect();
        let in_memory = all.iter().map(|copy| copy.extent).filter(|extent| !extent.is_on_disk());
        assert_eq!(in_memory.map(|extent| extent.len).sum::<u64>(), self.bytes_in_memory());

        let Lines { shares, cached_on_disk, spare_on_disk, archived_on_disk, seconds, lasting_bytes } =
            &self.lines;
        assert_eq!(all.iter().filter(|copy| copy.kind == Kind::Second).count(), seconds.len());
        assert_eq!(all.iter().map(|copy| copy.lasting_bytes()).sum::<u64>(), *lasting_bytes);
        let lines = shares.values().flat_map(|share| &share.lines);
        let in_line: usize =
            lines.chain([cached_on_disk, spare_on_disk, archived_on_disk]).map(Line::len).sum();
        assert_eq!(in_line, all.iter().filter(|copy| copy.place.is_some()).count());

        // A cached copy that no search could find would keep its room from values that are held.
        let set_aside: Set<_> = extents.copies_set_aside().collect();
        for id in self.of_owners(|_| true) {
            let copy = self.get(id).expect("it was just listed");
            let is_cached =
                copy.kind == Kind::Cached || (copy.kind == Kind::Spare && copy.extent.is_on_disk());
            assert!(
                !is_cached || copy.place.is_some() || set_aside.contains(&id),
                "{id:?} can never be evicted"
            );
        }
    }

    /// Searches a job's line in shared memory, or with `None` the disk's. A hot copy in shared memory gets a second chance.
    fn oldest_unused(&mut self, job: Option<JobId>, kind: Kind, extents: &mut Extents) -> Option<CopyId> {
        assert!(self.discarded.is_empty(), "discarded copies give way before any other");
        let mut chances = SECOND_CHANCES;
        loop {
            let (_, &id) = self.lines.line(job, kind)?.first_key_value()?;
            let extent = self.get(id).expect("a copy leaves its line when it goes").extent;
            let is_in_use =
                extents.is_in_use(extent, |it| self.get(it).is_some_and(|it| it.extent == extent));
            let copy = find(&mut self.by_owner, id).expect("it was just found");
            self.lines.leave(copy);
            if is_in_use {
                extents.set_aside(id, copy.extent);
            } else if copy.extent.is_on_disk() || !std::mem::take(&mut copy.is_hot) || chances == 0 {
                return Some(id);
            } else {
                chances -= 1;
                self.lines.join(id, copy);
            }
        }
    }
}

fn find(by_owner: &mut Map<OwnerId, Owned>, id: CopyId) -> Option<&mut Copy> {
    by_owner.get_mut(&id.result.owner)?.copies.get_mut(&(id.result.seq, id.checksum))
}

impl Lines {
    fn add(&mut self, id: CopyId, copy: &mut Copy) {
        self.lasting_bytes += copy.lasting_bytes();
        self.seconds.extend(copy.as_second(id));
        if !copy.extent.is_on_disk() {
            let share = self.shares.entry(copy.job).or_default();
            share.bytes += copy.extent.len;
            share.primary_bytes += copy.primary_bytes();
            share.count += 1;
        }
        self.join(id, copy);
    }

    fn remove(&mut self, id: CopyId, copy: &mut Copy) {
        copy.as_second(id).map(|second| self.seconds.remove(&second));
        self.lasting_bytes -= copy.lasting_bytes();
        self.leave(copy);
        if let Some(share) = self.shares.get_mut(&copy.job).filter(|_| !copy.extent.is_on_disk()) {
            share.bytes -= copy.extent.len;
            share.primary_bytes -= copy.primary_bytes();
            share.count -= 1;
            if share.count == 0 {
                self.shares.remove(&copy.job);
            }
        }
    }

    fn join(&mut self, id: CopyId, copy: &mut Copy) {
        if copy.place.is_none()
            && let Some(line) = self.line_of(copy)
        {
            let place = line.last_key_value().map_or(NonZeroU64::MIN, |(last, _)| last.saturating_add(1));
            line.insert(place, id);
            copy.place = Some(place);
        }
    }

    fn leave(&mut self, copy: &mut Copy) {
        if let Some(place) = copy.place.take() {
            self.line_of(copy).expect("it is in line").remove(&place);
        }
    }

    fn line_of(&mut self, copy: &Copy) -> Option<&mut Line> {
        self.line((!copy.extent.is_on_disk()).then_some(copy.job), copy.kind)
    }

    /// A job's line in shared memory, or with `None` the disk's. A kind that never gives way in that tier has none.
    fn line(&mut self, job: Option<JobId>, kind: Kind) -> Option<&mut Line> {
        match (job, kind) {
            (_, Kind::Orphan) => None,
            (Some(job), _) => Some(&mut self.shares.get_mut(&job)?.lines[kind as usize]),
            (None, Kind::Cached) => Some(&mut self.cached_on_disk),
            (None, Kind::Spare) => Some(&mut self.spare_on_disk),
            (None, Kind::Archived) => Some(&mut self.archived_on_disk),
            (None, _) => None,
        }
    }
}
