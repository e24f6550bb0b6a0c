//! An exception that may be the doing of an earlier try's children, such as one that has a file locked.
//!
//! A fault that ends an attempt leaves its children running: to their ends if its node has inherited them, and otherwise as
//! orphans, for a moment. The next try submits the same tasks. If it raises, it rests until the old ones have ended, and runs again.
//!
//! Invariant: each attempt that a fault has ended excuses at most one exception, and delays it no longer than a repeat would.

use std::collections::BTreeMap;

use super::books::Books;
use super::tasks::Phase;
use super::{repeats, starting};
use crate::context::Services;
use crate::timing::{HICCUP, ORPHAN_GRACE};
use crate::{AttemptId, TaskSeq, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct EarlierTries(BTreeMap<TaskSeq, Children>);

#[derive(Clone, Debug, Default)]
struct Children {
    /// The attempts whose children are known to be unfinished.
    branches: Vec<AttemptId>,
    has_had_branch: bool,
    /// Any orphans have been killed by then. Nobody knows whether a dead node had some.
    orphans_until: Time,
    /// Set once the task has raised.
    awaited_until: Option<Time>,
}

impl EarlierTries {
    pub fn await_orphans(&mut self, seq: TaskSeq, now: Time) {
        self.0.entry(seq).or_default().orphans_until = now + ORPHAN_GRACE + HICCUP;
    }

    pub fn on_children_left(&mut self, seq: TaskSeq, attempt: AttemptId, now: Time) {
        self.await_orphans(seq, now);
        let children = self.0.entry(seq).or_default();
        children.branches.push(attempt);
        children.has_had_branch = true;
    }

    pub fn on_children_ended(&mut self, seq: TaskSeq, attempt: AttemptId) {
        if let Some(children) = self.0.get_mut(&seq) {
            children.branches.retain(|&branch| branch != attempt);
        }
    }

    pub fn forget(&mut self, seq: TaskSeq) {
        self.0.remove(&seq);
    }

    pub fn may_have_overlapped(&self, seq: TaskSeq, now: Time) -> bool {
        self.0.get(&seq).is_some_and(|children| children.has_had_branch || now < children.orphans_until)
    }
}

pub(super) fn on_raised(books: &mut Books, seq: TaskSeq, services: &Services) {
    let until = services.cx.now + repeats::patience(books, seq, &services.placement.policy);
    books.earlier_tries.0.entry(seq).or_default().awaited_until = Some(until);
    books.tasks.run(seq).phase = Phase::Resting;
}

/// Runs again the tasks that need rest no longer. That uses up no retry.
pub(super) fn tick(books: &mut Books, now: Time) {
    let is_due = |children: &Children| {
        let have_ended = children.branches.is_empty() && children.orphans_until <= now;
        children.awaited_until.is_some_and(|until| have_ended || until <= now)
    };
    let due = books.earlier_tries.0.extract_if(.., |_, children| is_due(children));
    for seq in due.map(|(seq, _)| seq).collect::<Vec<_>>() {
        if books.tasks.phase(seq) == Some(Phase::Resting) {
            starting::restart(books, seq);
        }
    }
}
