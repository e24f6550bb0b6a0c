//! An owner's table of results: what holds each, and where its copies are.
//!
//! A value and its recipe have separate lives. The value goes with its last hold, unless it cannot be
//! rebuilt, and the entry goes when nothing retains it either. A copy is forgotten only by freeing it or
//! on its store's word, so none can leak.

use smallvec::SmallVec;

use super::entry::{Entry, Inner, Stage, Stored, Value};
use super::seq_map::SeqMap;
use super::timers::Timers;
use crate::context::{Context, Services};
use crate::timing::PARK_AFTER;
use crate::{Answer, Checksum, CopyId, Location, Map, Message, Need, NodeId, OwnerId, ResultId, Seq, Set};

/// A reader is told of this many sources.
const SOURCES: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct Results {
    pub owner: OwnerId,
    pub job: NodeId,
    entries: SeqMap<Entry>,
    /// How many entries have no holds.
    unheld: usize,
    /// So that a node's death costs no more than what it had.
    copies_on: Map<NodeId, Set<Seq>>,
    /// Those that may have lost their last hold, or their last retainer.
    loose: Vec<Seq>,
    /// Other owners' handles inside values that are held again, which this node has yet to count.
    revived: Vec<ResultId>,
    /// Kept values that nothing holds, and when to move them to disk.
    parking: Timers<Seq>,
    /// Spreads readers over the copies of a popular result.
    rotation: usize,
}

/// What became of a result that nothing holds.
pub(super) struct Swept {
    pub seq: Seq,
    /// Whether its entry went too.
    pub is_gone: bool,
    /// The task on which it no longer depends.
    pub task: Option<Seq>,
}

impl Results {
    pub fn new(owner: OwnerId, job: NodeId) -> Self {
        Self {
            owner,
            job,
            entries: SeqMap::default(),
            unheld: 0,
            copies_on: Map::default(),
            loose: Vec::new(),
            revived: Vec::new(),
            parking: Timers::default(),
            rotation: 0,
        }
    }

    pub fn insert(&mut self, seq: Seq, entry: Entry) {
        self.entries.insert(seq, entry);
    }

    pub fn get(&self, seq: Seq) -> Option<&Entry> {
        self.entries.get(seq)
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut Entry> {
        self.entries.get_mut(seq)
    }

    /// The entry, if the result is this owner's and has one. All others count as borrowed.
    pub fn own(&self, result: ResultId) -> Option<&Entry> {
        (result.owner == self.owner).then(|| self.get(result.seq))?
    }

    /// The task that can make this result.
    pub fn task_of(&self, seq: Seq) -> Option<Seq> {
        Some(Seq(seq.0 - u64::from(self.get(seq)?.output?)))
    }

    // Holding

    pub fn is_held(&self, seq: Seq) -> bool {
        self.get(seq).is_some_and(|entry| entry.holds > 0)
    }

    /// A rebuild, or a driver that was silent, may hold again what had been let go, and then the handles inside it too.
    pub fn hold(&mut self, seq: Seq) {
        let mut revived = SmallVec::<[Seq; 1]>::from_elem(seq, 1);
        while let Some(seq) = revived.pop() {
            let entry = self.entries.get_mut(seq).expect("it is held or retained");
            entry.holds += 1;
            let is_revived = entry.holds == 1;
            if let Some(inner) = entry.inner.as_mut().filter(|inner| !inner.is_holding) {
                inner.is_holding = true;
                revived.extend_from_slice(&inner.own);
                self.revived.extend_from_slice(&inner.borrowed);
            }
            self.unheld -= usize::from(is_revived);
        }
    }

    pub fn release(&mut self, seq: Seq) {
        let entry = self.entry(seq);
        entry.holds -= 1;
        if entry.holds == 0 {
            self.unheld += 1;
            self.loose.push(seq);
        }
    }

    pub fn hold_for_task(&mut self, seq: Seq) {
        self.entry(seq).task_holds += 1;
        self.hold(seq);
    }

    pub fn release_for_task(&mut self, seq: Seq) {
        self.entry(seq).task_holds -= 1;
        self.release(seq);
    }

    pub fn retain(&mut self, seq: Seq) {
        self.entry(seq).retains += 1;
    }

    pub fn unretain(&mut self, seq: Seq) {
        let entry = self.entry(seq);
        entry.retains -= 1;
        if entry.retains == 0 && entry.holds == 0 {
            self.loose.push(seq);
        }
    }

    pub fn is_settled(&self) -> bool {
        self.loose.is_empty() && self.revived.is_empty()
    }

    /// Lets go of what the next unheld result no longer needs. `None` once there are no more.
    pub fn sweep(&mut self, services: &mut Services) -> Option<Swept> {
        self.count_revived(services);
        let seq = std::iter::from_fn(|| self.loose.pop())
            .find(|&seq| self.entries.get(seq).is_some_and(|entry| entry.holds == 0))?;
        self.release_inner(seq, services);
        let task = self.task_of(seq);
        if self.entry(seq).retains == 0 {
            self.drop_inner(seq, services);
            self.free_copies(seq, |_| true, &mut services.cx);
            self.entries.remove(seq);
            self.unheld -= 1;
            return Some(Swept { seq, task, is_gone: true });
        }
        let me = self.owner.node;
        let stored = self.entry(seq).stored();
        if task.is_some() {
            self.free_copies(seq, |_| true, &mut services.cx);
        } else if stored.is_some_and(|stored| stored.copies.contains(&me)) {
            self.free_copies(seq, |node| node != me, &mut services.cx);
            self.parking.push(services.cx.now + PARK_AFTER, seq);
        }
        Some(Swept { seq, task: None, is_gone: false })
    }

    /// Moves to disk the kept values that have gone unheld for long enough.
    pub fn park(&mut self, services: &mut Services) {
        while let Some(seq) = self.parking.pop_due(services.cx.now) {
            let unheld = self.get(seq).filter(|entry| entry.holds == 0).and_then(Entry::stored);
            let Some(copy) = unheld.map(|stored| self.copy(seq, stored.checksum)) else { continue };
            if !services.store.park(copy, &mut services.cx) {
                self.parking.push(services.cx.now + PARK_AFTER, seq);
            }
        }
    }

    // Handles inside values

    /// Holds the handles inside a held result's value, and returns those that are borrowed.
    pub fn contain(&mut self, seq: Seq, handles: &[ResultId], services: &mut Services) -> Vec<ResultId> {
        if handles.is_empty() {
            return Vec::new();
        }
        let (own, borrowed): (Vec<ResultId>, Vec<_>) =
            handles.iter().partition(|&&each| self.own(each).is_some());
        for handle in &own {
            self.hold(handle.seq);
            self.retain(handle.seq);
        }
        borrowed.iter().for_each(|&handle| services.borrows.hold_arrival(handle, None, &services.cx));
        let own = own.iter().map(|handle| handle.seq).collect();
        let inner = Inner { own, borrowed: borrowed.clone(), is_holding: true, is_self_contained: false };
        self.entry(seq).inner = Some(Box::new(inner));
        borrowed
    }

    pub fn drop_inner(&mut self, seq: Seq, services: &mut Services) {
        self.release_inner(seq, services);
        for own in self.entry(seq).inner.take().into_iter().flat_map(|inner| inner.own) {
            self.unretain(own);
        }
    }

    fn release_inner(&mut self, seq: Seq, services: &mut Services) {
        let Some(mut inner) = self.entry(seq).inner.take() else { return };
        if std::mem::take(&mut inner.is_holding) {
            self.count_revived(services);
            inner.own.iter().for_each(|&own| self.release(own));
            inner.borrowed.iter().for_each(|&handle| services.borrows.release(handle, &mut services.cx));
        }
        self.entry(seq).inner = Some(inner);
    }

    pub fn count_revived(&mut self, services: &mut Services) {
        self.revived.drain(..).for_each(|handle| services.borrows.hold_arrival(handle, None, &services.cx));
    }

    /// Other owners' handles inside a value, or inside the values of this owner's that it contains.
    pub fn borrowed_within(&self, seq: Seq) -> Vec<ResultId> {
        let (mut found, mut frontier, mut borrowed) = (Set::default(), vec![seq], Vec::new());
        while let Some(seq) = frontier.pop() {
            let Some(inner) = self.get(seq).and_then(|entry| entry.inner.as_ref()) else { continue };
            borrowed.extend_from_slice(&inner.borrowed);
            frontier.extend(inner.own.iter().filter(|&&own| found.insert(own)));
        }
        borrowed
    }

    /// Whether this handle leads to nothing but this owner's results. One that is unfinished may yet lead
    /// anywhere, and a task need not wait for it to pass it on.
    pub fn is_self_contained(&mut self, handle: ResultId) -> bool {
        let Some(entry) = self.own(handle) else { return false };
        if entry.inner.as_ref().is_none_or(|inner| inner.is_self_contained) {
            return entry.is_finished();
        }
        let (mut found, mut frontier) = (Set::default(), vec![handle.seq]);
        while let Some(seq) = frontier.pop() {
            let entry = self.entry(seq);
            let inner = entry.inner.as_ref().filter(|inner| !inner.is_self_contained);
            if !entry.is_finished() || inner.is_some_and(|inner| !inner.borrowed.is_empty()) {
                return false;
            }
            frontier.extend(inner.iter().flat_map(|inner| &inner.own).filter(|&&own| found.insert(own)));
        }
        self.entry(handle.seq).inner.as_mut().expect("it has handles inside").is_self_contained = true;
        true
    }

    // Values and copies

    /// What a reader should be told, if the result has got as far as it needs.
    pub fn answer(&mut self, seq: Seq, need: Need, cx: &mut Context) -> Option<Answer> {
        let entry = self.entries.get_mut(seq)?;
        if need == Need::Finished {
            return entry.is_finished().then_some(Answer::Finished);
        }
        if !entry.is_available(cx) {
            return None;
        }
        entry.is_seen = true;
        Some(match &entry.value {
            Value::Absent => unreachable!("it is available"),
            Value::Inline(bytes) => Answer::Inline(bytes.clone()),
            Value::Failed(failure) => Answer::Failed(failure.clone()),
            Value::Stored(_) => Answer::Stored(self.location(seq, cx)?),
        })
    }

    pub fn location(&mut self, seq: Seq, cx: &mut Context) -> Option<Location> {
        self.rotation = self.rotation.wrapping_add(1);
        let stored = self.get(seq)?.stored()?;
        let (last, first) = stored.copies.split_at(self.rotation % stored.copies.len());
        let alive = first.iter().chain(last).copied().filter(|&node| !cx.suspicion.is_suspect(node));
        let sources: SmallVec<_> = alive.take(SOURCES).collect();
        // If the reader finds a source silent, this node must come to suspect it too.
        sources.iter().for_each(|&source| cx.expect(source));
        Some(Location {
            copy: self.copy(seq, stored.checksum),
            size: stored.size,
            job: self.job,
            sources,
            hops: 0,
        })
    }

    /// Replaces the value, freeing any copies of the old one.
    pub fn set(&mut self, seq: Seq, value: Value, cx: &mut Context) {
        self.free_copies(seq, |_| true, cx);
        if let Value::Stored(Stored { copies, .. }) = &value {
            for &node in copies {
                self.copies_on.entry(node).or_default().insert(seq);
            }
        }
        self.entry(seq).value = value;
    }

    /// Lists a copy if it is of the value that stands, and otherwise frees it.
    pub fn add_copy(&mut self, copy: CopyId, node: NodeId, cx: &mut Context) {
        let seq = copy.result.seq;
        let Some(stored) = self.stored_as(copy) else { return cx.send(node, Message::Free(copy)) };
        if !stored.copies.contains(&node) {
            stored.copies.push(node);
            self.copies_on.entry(node).or_default().insert(seq);
        }
        if !self.is_held(seq) {
            self.loose.push(seq);
        }
    }

    /// Returns whether it was listed.
    pub fn remove_copy(&mut self, copy: CopyId, node: NodeId) -> bool {
        let is_listed = self.stored_as(copy).is_some_and(|stored| stored.copies.contains(&node));
        if is_listed {
            self.unlist(copy.result.seq, node);
        }
        is_listed
    }

    /// Forgets the copies on a dead node, and returns the results that they were of.
    pub fn remove_node(&mut self, node: NodeId) -> Set<Seq> {
        let lost = self.copies_on.remove(&node).unwrap_or_default();
        lost.iter().for_each(|&seq| self.unlist(seq, node));
        lost
    }

    pub fn copy(&self, seq: Seq, checksum: Checksum) -> CopyId {
        CopyId { result: self.owner.result(seq), checksum }
    }

    pub fn free_copies(&mut self, seq: Seq, mut is_freed: impl FnMut(NodeId) -> bool, cx: &mut Context) {
        let Some(Stored { checksum, size, copies, .. }) = self.entry(seq).stored().cloned() else { return };
        for node in copies.into_iter().filter(|&node| is_freed(node)) {
            self.unlist(seq, node);
            cx.send_unhurried(node, Message::Free(self.copy(seq, checksum)), size);
        }
    }

    fn unlist(&mut self, seq: Seq, node: NodeId) {
        let entry = self.entry(seq);
        let stored = entry.stored_mut().expect("a listed copy is of a stored value");
        stored.copies.retain(|each| *each != node);
        if stored.copies.is_empty() {
            entry.value = Value::Absent;
        }
        if self.copies_on.get_mut(&node).is_some_and(|seqs| seqs.remove(&seq) && seqs.is_empty()) {
            self.copies_on.remove(&node);
        }
    }

    pub fn stored_as(&mut self, copy: CopyId) -> Option<&mut Stored> {
        self.get_mut(copy.result.seq)?.stored_mut().filter(|stored| stored.checksum == copy.checksum)
    }

    /// The entry of a result that is held or retained.
    pub fn entry(&mut self, seq: Seq) -> &mut Entry {
        let owner = self.owner;
        self.entries.get_mut(seq).unwrap_or_else(|| panic!("{:?} has no entry", owner.result(seq)))
    }

    // Looking

    pub fn nodes_with_copies(&self) -> impl Iterator<Item = NodeId> {
        self.copies_on.keys().copied()
    }

    /// Every hold that values have on other owners' results.
    pub fn borrowed(&self) -> impl Iterator<Item = ResultId> {
        let inners = self.entries.iter().flat_map(|(_, entry)| &entry.inner);
        inners.filter(|inner| inner.is_holding).flat_map(|inner| &inner.borrowed).copied()
    }

    /// The first result from this number on.
    pub fn next_from(&self, seq: Seq) -> Option<Seq> {
        self.entries.next_from(seq)
    }

    pub fn unheld(&self) -> usize {
        self.unheld
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn validate(&self) {
        assert_eq!(self.entries.iter().filter(|(_, entry)| entry.holds == 0).count(), self.unheld);
        let mut copies = 0;
        for (seq, entry) in self.entries.iter() {
            let result = self.owner.result(seq);
            let is_wanted = entry.holds > 0 || entry.retains > 0 || self.loose.contains(&seq);
            assert!(is_wanted, "{result:?} has leaked: {entry:?}");
            let is_secured = entry.output.is_some() || entry.stage != Stage::Pending;
            assert!(is_secured, "{result:?} has neither a value nor a task: {entry:?}");
            for node in entry.stored().iter().flat_map(|stored| &stored.copies) {
                assert!(
                    self.copies_on[node].contains(&seq),
                    "the copy of {result:?} on {node} is not indexed"
                );
                copies += 1;
            }
        }
        assert_eq!(
            copies,
            self.copies_on.values().map(Set::len).sum::<usize>(),
            "a copy is indexed in error"
        );
    }
}
