//! An exception that may be the doing of an earlier try's children, such as one that has a file locked.
//!
//! A fault that ends an attempt leaves its children running: to their ends if its node has inherited them, and otherwise as
//! orphans, for a moment. The next try submits the same tasks. If it raises, it rests for a moment and runs again, until
//! it has begun after the old ones had ended.
//!
//! Invariant: that goes on for only as long as a repeat is waited for, so an old child that never ends cannot hang the task.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rule::Reason;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, repeats, starting};
use crate::services::Services;
use crate::timing::{HICCUP, ORPHAN_GRACE};
use crate::{AttemptId, NodeId, TaskSeq, Time};

/// An orphan has been killed within this long.
const REST: Duration = ORPHAN_GRACE.saturating_add(HICCUP);

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct EarlierTries(BTreeMap<TaskSeq, Children>);

#[derive(Clone, Debug, Default)]
struct Children {
    /// The attempts whose children are known to be unfinished.
    branches: Vec<(NodeId, AttemptId)>,
    /// Whether there was any during the current try.
    has_had_branch: bool,
    /// Any orphans have been killed by then. Nobody knows whether a dead node had some.
    orphans_until: Time,
    /// Set once the task has raised.
    awaited_until: Option<Time>,
    rests_until: Option<Time>,
}

impl EarlierTries {
    pub fn await_orphans(&mut self, seq: TaskSeq, now: Time) {
        self.0.entry(seq).or_default().orphans_until = now + REST;
    }

    pub fn on_children_left(&mut self, seq: TaskSeq, branch: (NodeId, AttemptId), now: Time) {
        self.await_orphans(seq, now);
        let children = self.0.entry(seq).or_default();
        children.branches.push(branch);
        children.has_had_branch = true;
    }

    pub fn on_children_ended(&mut self, seq: TaskSeq, attempt: AttemptId) {
        if let Some(children) = self.0.get_mut(&seq) {
            children.branches.retain(|&(_, branch)| branch != attempt);
        }
    }

    pub fn on_node_lost(&mut self, node: NodeId) {
        self.0.values_mut().for_each(|children| children.branches.retain(|&(runner, _)| runner != node));
    }

    pub fn forget(&mut self, seq: TaskSeq) {
        self.0.remove(&seq);
    }

    pub fn may_have_overlapped(&self, seq: TaskSeq, now: Time) -> bool {
        self.0.get(&seq).is_some_and(|children| children.has_had_branch || now < children.orphans_until)
    }
}

pub(in crate::owner) fn on_raised(state: &mut OwnerState, seq: TaskSeq, services: &Services) {
    let until = services.cx.now + repeats::patience(state, seq, &services.placement.policy);
    let children = state.earlier_tries.0.entry(seq).or_default();
    children.awaited_until.get_or_insert(until);
    children.rests_until = Some(services.cx.now + REST);
    state.tasks.run(seq).phase = Phase::Resting;
}

/// Runs again the tasks that need rest no longer. That uses up no retry.
pub(in crate::owner) fn tick(state: &mut OwnerState, now: Time) {
    let mut due = Vec::new();
    for (&seq, children) in &mut state.earlier_tries.0 {
        let have_ended = children.branches.is_empty() && children.orphans_until <= now;
        if children.rests_until.take_if(|until| have_ended || *until <= now).is_some() {
            children.has_had_branch = !children.branches.is_empty() && Some(now) < children.awaited_until;
            due.push(seq);
        }
    }
    for seq in due {
        if state.tasks.phase(seq) == Some(Phase::Resting) {
            starting::restart(state, seq, Reason::Rested);
        }
    }
}
