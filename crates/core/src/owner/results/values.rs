//! Each result's value, and where its copies are.
//!
//! A copy is forgotten only by freeing it or on its store's word, so none can leak.

use smallvec::{SmallVec, smallvec};

use super::Results;
use super::entry::{Stored, Value};
use crate::context::Context;
use crate::owner::seq_map::{SeqQueue, SeqSet};
use crate::{Answer, Checksum, CopyId, Location, Map, Message, Need, NodeId, ResultKind, Seq};

/// A reader is told of this many sources.
const SOURCES: usize = 2;

/// The results of which each node has a copy, so that a node's death costs no more than what it had.
#[derive(Clone, Debug, Default)]
pub(super) struct CopyIndex(Map<NodeId, SeqSet>);

impl CopyIndex {
    fn insert(&mut self, node: NodeId, seq: Seq) {
        self.0.entry(node).or_default().insert(seq);
    }

    fn remove(&mut self, node: NodeId, seq: Seq) {
        let Some(seqs) = self.0.get_mut(&node) else { return };
        seqs.remove(seq);
        if seqs.is_empty() {
            self.0.remove(&node);
        }
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn contains(&self, node: NodeId, seq: Seq) -> bool {
        self.0.get(&node).is_some_and(|seqs| seqs.contains(seq))
    }

    pub fn len(&self) -> usize {
        self.0.values().flat_map(SeqSet::iter).count()
    }
}

impl Results {
    /// Whether the result has gone with its worker, though the table remains. Once one is found lost, so are all.
    pub fn find_lost(&mut self, seq: Seq) -> bool {
        self.spared.as_mut().is_some_and(|spared| {
            let is_later = seq.is_twin() && seq >= spared.twins_from;
            let is_output = seq.kind() == ResultKind::Output;
            spared.has_missed |= is_output && !is_later && !spared.results.contains(seq);
            is_output && spared.has_missed
        })
    }

    /// What a reader should be told, if the result has got as far as it needs.
    pub fn answer(&mut self, seq: Seq, need: Need, cx: &mut Context) -> Option<Answer> {
        if self.find_lost(seq) {
            let failure = crate::Failure::of(self.owner.result(seq), crate::Cause::OwnerLost);
            return Some(if need.wants_bytes() { Answer::Failed(failure.into()) } else { Answer::Finished });
        }
        let entry = self.entries.get_mut(seq)?;
        if !entry.is_finished()
            && let Some(failure) = self.overdue.get(&seq)
        {
            return Some(Answer::Failed(failure.clone()));
        }
        // Its task has stalled. Nobody has seen a value then, so the task may still give any.
        if let (Value::Failed(failure), false) = (&entry.value, entry.is_finished()) {
            return Some(Answer::Failed(failure.clone()));
        }
        if !need.wants_bytes() {
            entry.is_seen |=
                need == Need::Ready && entry.is_finished() && !matches!(entry.value, Value::Absent);
            return entry.is_finished().then_some(Answer::Finished);
        }
        // Another owner's copy of it (`inherited.rs`) would not hold the handles inside.
        if need == Need::Copy
            && entry.inner.as_ref().is_some_and(|it| it.is_exception || seq.kind() == ResultKind::Exception)
        {
            return Some(Answer::Finished);
        }
        if !entry.is_available(cx) {
            return None;
        }
        entry.is_seen |= need == Need::Value;
        Some(match &entry.value {
            Value::Absent => unreachable!("it is available"),
            Value::Inline(bytes) => Answer::Inline(bytes.clone(), entry.renames()),
            Value::Failed(failure) => Answer::Failed(failure.clone()),
            Value::Stored(_) => Answer::Stored(self.location(seq, cx)?),
        })
    }

    /// For a task that goes to a node which has a copy of its input. One other source is named, since a store may drop that copy
    /// meanwhile. Nothing watches that source, for if the task fails for it, the next attempt is told of others.
    pub fn location_on(&mut self, seq: Seq, reader: NodeId, cx: &Context) -> Option<Location> {
        self.rotation = self.rotation.wrapping_add(1);
        let is_lost = self.find_lost(seq);
        let entry = self.entries.get_mut(seq).filter(|entry| entry.is_finished() && !is_lost)?;
        let stored = entry.stored().filter(|it| it.copies.contains(&reader))?;
        let other = stored.copies[self.rotation % stored.copies.len()];
        let other = if other == reader || other == cx.me.node { stored.copies[0] } else { other };
        let mut sources: SmallVec<_> = smallvec![reader, other];
        sources.dedup();
        if !sources.iter().all(|&source| stored.is_readable_on(source, cx)) {
            return None;
        }
        let copy = CopyId { result: self.owner.result(seq), checksum: stored.checksum };
        let location = Location::new(copy, stored.size, self.job, sources);
        entry.is_seen = true;
        Some(Location { renames: entry.renames(), is_unrepeatable: entry.is_unrepeatable(), ..location })
    }

    pub fn location(&mut self, seq: Seq, cx: &mut Context) -> Option<Location> {
        self.rotation = self.rotation.wrapping_add(1);
        let stored = self.get(seq)?.stored()?;
        // A replica's node has shown nothing of its speed, so it is not read in place of the original.
        let is_popular = stored.copies.len() > 2 || !stored.is_replicated;
        let (last, first) =
            stored.copies.split_at(if is_popular { self.rotation % stored.copies.len() } else { 0 });
        let alive = first.iter().chain(last).copied().filter(|&node| stored.is_readable_on(node, cx));
        // The owner's link may be slow, so a replica on its node is the last resort.
        let is_last_resort = |node: &NodeId| stored.is_replicated && *node == cx.me.node;
        let preferred = alive.clone().filter(|node| !is_last_resort(node));
        let sources: SmallVec<_> = preferred.chain(alive.filter(is_last_resort)).take(SOURCES).collect();
        // If the reader finds a source silent, this node must come to suspect it too.
        sources.iter().for_each(|&source| cx.expect(source));
        let location = Location::new(self.copy(seq, stored.checksum), stored.size, self.job, sources);
        let entry = self.get(seq)?;
        Some(Location { renames: entry.renames(), is_unrepeatable: entry.is_unrepeatable(), ..location })
    }

    /// A location names only a few of a popular value's copies. This adds one in the reader's site, if there is any.
    pub fn add_source_near(&self, reader: NodeId, location: &mut Location, cx: &mut Context) {
        if location.sources.iter().any(|&source| cx.share_a_site(source, reader)) {
            return;
        }
        let Some(stored) = self.get(location.copy.result.seq).and_then(|entry| entry.stored()) else {
            return;
        };
        let is_near = |node: &NodeId| cx.share_a_site(*node, reader) && stored.is_readable_on(*node, cx);
        if let Some(near) = stored.copies.iter().copied().rfind(is_near) {
            location.sources.truncate(SOURCES - 1);
            location.sources.insert(0, near);
            cx.expect(near);
        }
    }

    /// Replaces the value, freeing any copies of the old one.
    pub fn set(&mut self, seq: Seq, value: Value, cx: &mut Context) {
        self.free_copies(seq, |_| true, cx);
        if let Value::Stored(stored) = &value {
            for &node in &stored.copies {
                self.copies.insert(node, seq);
            }
        }
        self.entry(seq).value = value;
    }

    /// Lists a copy if it is of the value that stands, and otherwise frees it.
    pub fn add_copy(&mut self, copy: CopyId, node: NodeId, cx: &mut Context) {
        let seq = copy.result.seq;
        let Some(stored) = self.stored_as(copy) else { return cx.send(node, Message::Free(copy)) };
        stored.set_stuck(node, false);
        if stored.copies.insert(node) {
            self.copies.insert(node, seq);
        }
        if !self.is_held(seq) {
            self.loose.push(seq);
        }
    }

    /// Returns whether it was listed.
    pub fn remove_copy(&mut self, copy: CopyId, node: NodeId) -> bool {
        let is_listed = self.stored_as(copy).is_some_and(|stored| stored.copies.contains(&node));
        if is_listed {
            self.forget_copy(copy.result.seq, node);
        }
        is_listed
    }

    /// The results that have a copy on the node now.
    pub fn queue_stored_on(&self, node: NodeId) -> Option<SeqQueue> {
        self.copies.0.get(&node).map(SeqQueue::from)
    }

    /// The result's copy on that node, if one is listed.
    pub fn copy_on(&self, seq: Seq, node: NodeId) -> Option<CopyId> {
        let stored = self.get(seq)?.stored().filter(|stored| stored.copies.contains(&node))?;
        Some(self.copy(seq, stored.checksum))
    }

    pub fn copy(&self, seq: Seq, checksum: Checksum) -> CopyId {
        CopyId { result: self.owner.result(seq), checksum }
    }

    pub fn free_copies(&mut self, seq: Seq, mut is_freed: impl FnMut(NodeId) -> bool, cx: &mut Context) {
        let Some(Stored { checksum, size, copies, .. }) = self.entry(seq).stored().cloned() else { return };
        for node in copies.iter().copied().filter(|&node| is_freed(node)) {
            self.forget_copy(seq, node);
            cx.free(node, self.copy(seq, checksum), size);
        }
    }

    pub fn stored_as(&mut self, copy: CopyId) -> Option<&mut Stored> {
        self.get_mut(copy.result.seq)?.stored_mut().filter(|stored| stored.checksum == copy.checksum)
    }

    pub fn stored_on(&self, node: NodeId) -> impl Iterator<Item = Seq> {
        self.copies.0.get(&node).into_iter().flat_map(SeqSet::iter)
    }

    pub fn nodes_with_copies(&self) -> impl Iterator<Item = NodeId> {
        self.copies.nodes()
    }

    fn forget_copy(&mut self, seq: Seq, node: NodeId) {
        let entry = self.entry(seq);
        let stored = entry.stored_mut().expect("a listed copy is of a stored value");
        stored.copies.remove(node);
        stored.set_stuck(node, false);
        if stored.copies.is_empty() {
            entry.value = Value::Absent;
        }
        self.copies.remove(node, seq);
        if self.second(seq) == Some(node) {
            self.forget_second(seq);
        }
    }
}
