//! Replicated values that nothing holds, and the counts that say when they are superseded (`owner/replicas.rs`).
//!
//! Each such value has a timer running, or its copies have been told to leave shared memory.

use super::Results;
use crate::context::Context;
use crate::owner::entry::Entry;
use crate::timing::PARK_AFTER;
use crate::{CopyId, Map, Message, NodeId, ResultId, Seq, Time};

impl Results {
    /// A task with these handles has been shielded.
    pub fn shield(&mut self, handles: &[ResultId]) {
        for &handle in handles {
            if self.own(handle).is_some() {
                self.entry(handle.seq).shielded_retains += 1;
                self.note_if_superseded(handle.seq);
            }
        }
    }

    pub fn unshield(&mut self, handles: &[ResultId]) {
        for &handle in handles {
            if self.own(handle).is_some() {
                self.entry(handle.seq).shielded_retains -= 1;
            }
        }
    }

    /// It may have been held again since.
    pub fn next_superseded(&mut self) -> Option<Seq> {
        self.superseded.pop()
    }

    pub(super) fn note_if_superseded(&mut self, seq: Seq) {
        if self.entry(seq).is_superseded() {
            self.superseded.push(seq);
        }
    }

    /// For a result that has a recipe, and that nothing holds. The original stays as well as the replica: in a stencil
    /// the death of one node has its neighbours' history read too, and it may have had their replicas.
    pub(super) fn free_unless_replicated(&mut self, seq: Seq, cx: &mut Context) {
        self.note_if_superseded(seq);
        let Some(stored) = self.entry(seq).stored().filter(|stored| stored.is_replicated) else {
            return self.free_copies(seq, |_| true, cx);
        };
        let staying: [Option<NodeId>; 2] = [0, 1].map(|index| stored.copies.get(index).copied());
        self.free_copies(seq, |node| !staying.contains(&Some(node)), cx);
        self.parking.push(cx.now + PARK_AFTER, seq);
    }

    pub(super) fn archive(&self, copy: CopyId, cx: &mut Context) {
        for &node in
            self.get(copy.result.seq).and_then(Entry::stored).iter().flat_map(|stored| &stored.copies)
        {
            cx.send(node, Message::Archive(copy));
        }
    }

    /// The owner has outlived a verdict, so what it told the stores may have been lost.
    pub fn archive_again(&mut self, now: Time) {
        for (seq, _) in self.entries.iter().filter(|(_, entry)| entry.holds == 0 && entry.is_replicated()) {
            self.parking.push(now + PARK_AFTER, seq);
        }
    }

    /// It is given the handles of all the shielded tasks.
    pub fn validate_shielded<'a>(&self, handles: impl Iterator<Item = &'a ResultId>) {
        let mut counts = Map::<Seq, u32>::default();
        handles.filter(|&&it| self.own(it).is_some()).for_each(|it| *counts.entry(it.seq).or_default() += 1);
        for (seq, entry) in self.entries.iter() {
            assert_eq!(entry.shielded_retains, counts.get(&seq).copied().unwrap_or(0), "{seq:?}: {entry:?}");
            let is_due_to_go = || self.loose.contains(&seq) || self.superseded.contains(&seq);
            let has_leaked = entry.output.is_some() && entry.is_superseded() && entry.stored().is_some();
            assert!(!has_leaked || is_due_to_go(), "{seq:?} is superseded, and still has copies: {entry:?}");
        }
    }
}
