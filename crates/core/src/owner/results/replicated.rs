//! Replicated values that nothing holds, and the counts that say when they are superseded (`owner/copies/replicas.rs`).
//!
//! Every copy that such a value has is archived, so its store moves it out of shared memory.

use super::Results;
use super::entry::Stored;
use crate::context::Context;
use crate::{Map, Message, ResultId, Seq};

/// The original is archived too. In a stencil, the death of one node has its neighbours' history read, and it may have
/// had their replicas. And a reader on the original's own machine may have fetched the value before its replica did.
const COPIES_ARCHIVED: usize = 3;

impl Results {
    /// A task with these handles is new, or is to run again.
    pub fn unshield(&mut self, handles: &[ResultId]) {
        let owner = self.owner;
        for handle in handles.iter().filter(|handle| handle.owner == owner) {
            if let Some(entry) = self.get_mut(handle.seq) {
                entry.unshielded_readers += 1;
            }
        }
    }

    /// A task with these handles has been shielded or forgotten.
    pub fn shield(&mut self, handles: &[ResultId]) {
        let owner = self.owner;
        for handle in handles.iter().filter(|handle| handle.owner == owner) {
            let Some(entry) = self.get_mut(handle.seq) else { continue };
            entry.unshielded_readers -= 1;
            if entry.is_superseded() && entry.retains > 0 {
                self.superseded.push(handle.seq);
            }
        }
    }

    /// It may have been held again since, or have gone.
    pub fn next_superseded(&mut self) -> Option<Seq> {
        self.superseded.pop()
    }

    /// For a result that has a recipe, and that nothing holds.
    pub(super) fn free_or_archive(&mut self, seq: Seq, cx: &mut Context) {
        self.entry(seq).stored_mut().into_iter().for_each(|it| it.is_replicated |= it.is_archived_on_release);
        if self.entry(seq).is_superseded() {
            return self.superseded.push(seq);
        }
        let Some(Stored { checksum, size, copies, restart_points, .. }) =
            self.entry(seq).stored().filter(|it| it.is_replicated || it.is_spared).cloned()
        else {
            return self.free_copies(seq, |_| true, cx);
        };
        let here = [self.owner.node];
        let is_safe_here = restart_points > 0 && copies.contains(&self.owner.node);
        let archived = if is_safe_here { &here } else { &copies[..copies.len().min(COPIES_ARCHIVED)] };
        self.free_copies(seq, |node| !archived.contains(&node), cx);
        for &node in archived {
            cx.send_unhurried(node, Message::Archive(self.copy(seq, checksum)), size);
        }
    }

    pub fn enter_restart_point(&mut self, seq: Seq) {
        let stored = self.entry(seq).stored_mut().expect("it is replicated");
        stored.restart_points = stored.restart_points.saturating_add(1);
    }

    /// The value may have gone since it entered, or have been lost and made again.
    pub fn leave_restart_point(&mut self, seq: Seq) {
        if let Some(stored) = self.get_mut(seq).and_then(|entry| entry.stored_mut()) {
            stored.restart_points = stored.restart_points.saturating_sub(1);
            if !self.is_held(seq) {
                self.loose.push(seq);
            }
        }
    }

    /// The owner has outlived a verdict, so what it told the stores may have been lost.
    pub fn archive_again(&mut self) {
        self.archiving_from = Some(Seq(0));
    }

    /// Looks at one result for [`Self::archive_again`]. Returns whether there was any.
    pub fn archive_next(&mut self) -> bool {
        let next = self.archiving_from.take().and_then(|from| self.entries.iter_from(from).next());
        let Some((seq, entry)) = next else { return false };
        self.loose
            .extend((entry.holds == 0 && (entry.is_replicated() || entry.needs_precaution())).then_some(seq));
        self.archiving_from = Some(seq.nth(1));
        true
    }

    /// It is given the handles of all the tasks that are not shielded.
    pub fn validate_readers<'a>(&self, handles: impl Iterator<Item = &'a ResultId>) {
        let mut counts = Map::<Seq, u32>::default();
        handles.filter(|&&it| self.own(it).is_some()).for_each(|it| *counts.entry(it.seq).or_default() += 1);
        for (seq, entry) in self.entries.iter() {
            assert_eq!(
                entry.unshielded_readers,
                counts.get(&seq).copied().unwrap_or(0),
                "{seq:?}: {entry:?}"
            );
            let is_due_to_go = || self.loose.contains(&seq) || self.superseded.contains(&seq);
            let has_leaked = entry.output.is_some() && entry.is_superseded() && entry.stored().is_some();
            assert!(!has_leaked || is_due_to_go(), "{seq:?} is superseded, and still has copies: {entry:?}");
        }
    }
}
