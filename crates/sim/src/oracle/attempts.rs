//! Where and when each task was sent and run, as seen from outside the core.
//!
//! Backups, time limits and isolation are the core's own decisions, so its word for them proves nothing. These are
//! the facts that must lie behind one. An attempt that stays on its owner's node is seen only once it runs.

use std::time::Duration;

use tenure_core::timing::{HICCUP, LEASE};
use tenure_core::{Confinement, NodeId, Outcome, OwnerId, Time};

use super::{Call, Oracle};
use crate::env::Env;
use crate::shell::{Machine, Machines};
use crate::troubles::Site;

/// With no fault on the way, word of a run's end stops the other attempt within this long.
const STOP_ARRIVES_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Attempts {
    pub sent: Vec<Sent>,
    pub runs: Vec<Run>,
    /// When its owner last heard that an attempt had ended. A runner may keep an outcome back for a verdict.
    pub end_heard: Time,
    pub ends_heard: usize,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sent {
    pub to: NodeId,
    pub at: Time,
    pub is_isolated: bool,
    /// Its result had been read by then.
    pub is_rebuild: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Run {
    pub worker: OwnerId,
    pub sent: Time,
    pub began: Time,
    pub ended: Option<Time>,
    /// It raised, crashed or timed out.
    pub has_failed: bool,
    /// When one of its reads first failed for a reason that may pass.
    pub misled_at: Option<Time>,
    /// A `wait` of its has returned a handle whose owner may have been taken for lost.
    pub has_waited_for_lost_owner: bool,
    pub is_confined: bool,
    pub is_backup: bool,
    /// It is confined, but its owner freed its descendants when every other run had ended and none had won. It then stands for an ordinary one.
    pub has_outlasted_rivals: bool,
    /// It has returned or raised...
    pub has_finished: bool,
    /// ...and that has reached its owner's node.
    pub was_heard: bool,
    pub heard_at: Time,
}

impl Run {
    pub fn new(worker: OwnerId, sent: Time, confinement: Option<Confinement>, began: Time) -> Self {
        Self {
            worker,
            sent,
            began,
            ended: None,
            has_failed: false,
            misled_at: None,
            has_waited_for_lost_owner: false,
            is_confined: confinement.is_some(),
            is_backup: confinement.is_some_and(|it| !it.may_create_files),
            has_outlasted_rivals: false,
            has_finished: false,
            was_heard: false,
            heard_at: Time::default(),
        }
    }
}

impl Attempts {
    /// An outcome has reached the owner's node.
    pub fn hear(&mut self, runner: NodeId, outcome: &Outcome, now: Time) {
        (self.end_heard, self.ends_heard) = (now, self.ends_heard + 1);
        let run = self.runs.iter_mut().rfind(|run| run.worker.node == runner && run.has_finished);
        if let Some(run) = run.filter(|run| !run.was_heard) {
            run.was_heard = matches!(outcome, Outcome::Returned { .. } | Outcome::Raised { .. });
            run.heard_at = now;
        }
    }

    /// The owner has told this runner that its attempt's descendants need no longer be confined.
    pub fn end_confinement(&mut self, runner: NodeId) {
        let Some(number) = self.runs.iter().rposition(|run| run.worker.node == runner && run.is_confined)
        else {
            return;
        };
        let sent = self.runs[number].sent;
        let has_lost = self.runs.iter().any(|run| run.was_heard && !run.has_failed && run.heard_at >= sent);
        let is_alone =
            self.runs.iter().enumerate().all(|(other, run)| other == number || run.ended.is_some());
        self.runs[number].has_outlasted_rivals |= !has_lost && is_alone;
    }

    pub fn last_run_on(&mut self, worker: OwnerId) -> Option<&mut Run> {
        self.runs.iter_mut().rfind(|run| run.worker == worker)
    }

    /// Such an exception need not wait for the retries to be used up, since the task stalls instead.
    pub fn has_failed_after_passing_failure(&self) -> bool {
        self.runs.iter().any(|run| run.has_failed && run.misled_at.is_some())
    }

    pub fn last_failure(&self) -> Option<Time> {
        self.runs.iter().filter(|run| run.has_failed).filter_map(|run| run.ended).max()
    }

    /// Whether attempts were sent to the node, and all of them were rebuilds.
    pub fn are_rebuilds_on(&self, node: NodeId) -> bool {
        let mut there = self.sent.iter().filter(|sent| sent.to == node).peekable();
        there.peek().is_some() && there.all(|sent| sent.is_rebuild)
    }
}

impl Oracle {
    /// Whether this worker's attempt is a backup that has raced, or one that a backup beat at least a lease ago.
    pub(super) fn may_have_lost_race(
        &self,
        call: &Call,
        worker: OwnerId,
        machines: &Machines,
        env: &Env,
    ) -> bool {
        let attempts = call.attempts.borrow();
        let mut backups = attempts.runs.iter().filter(|run| run.is_backup);
        backups.any(|it| it.worker == worker || (it.was_heard && env.now() - it.heard_at >= LEASE))
            && self.has_raced(call, worker, machines, env)
    }

    /// Whether another attempt of the task overlapped this worker's, as far as the task's owner could tell. A retry or
    /// a rebuild only follows the earlier runs.
    fn has_raced(&self, call: &Call, worker: OwnerId, machines: &Machines, env: &Env) -> bool {
        let (Attempts { runs, end_heard, sent, .. }, now) = (&*call.attempts.borrow(), env.now());
        let own = runs.iter().rposition(|run| run.worker == worker);
        let began = own.map_or(now, |own| runs[own].began);
        let overlaps = |rival: &Run| {
            let path = [rival.worker, call.id.owner, worker].map(|it| Site::Node(it.node));
            rival.ended.is_none_or(|ended| {
                ended.max(*end_heard) > began
                    || now - ended < STOP_ARRIVES_WITHIN + env.troubles.worst_delay(&path, ended, now)
            })
        };
        // An attempt that waits for a new worker to start can be a straggler too, and so can one that has long been fetching.
        let has_waiting_rival = |it: &Machine| {
            let is_late = |sent: &Sent| began - sent.at >= HICCUP;
            (self.history.worker_started(it.id, call.job, began)
                || sent.iter().rfind(|sent| sent.to == it.id).is_some_and(is_late) && it.id != worker.node)
                && it.core.count_attempts_of(call.id) > usize::from(it.id == worker.node)
        };
        runs.iter().enumerate().any(|(index, run)| Some(index) != own && overlaps(run))
            || machines.running().any(has_waiting_rival)
    }

    /// The task's attempts that went to nodes which then failed or fell silent, each with when that last was.
    pub(super) fn struck_attempts(&self, call: &Call, machines: &Machines, env: &Env) -> Vec<(Sent, Time)> {
        let struck = |&sent: &Sent| {
            let silent = env.troubles.hindered_until(&[sent.to, call.id.owner.node].map(Site::Node));
            let gone = self.history.disturbed_at.get(&sent.to).copied();
            let at = gone.max(self.history.declared_at(sent.to)).map_or(silent, |at| at.max(silent));
            (at > sent.at || !machines.is_running(sent.to)).then_some((sent, at))
        };
        call.attempts.borrow().sent.iter().filter_map(struck).collect()
    }

    /// How many nodes have failed under the task. Any under its ancestors count as one.
    pub(super) fn count_strikes(&self, call: &Call, machines: &Machines, env: &Env) -> usize {
        let own = |call| self.struck_attempts(call, machines, env).len();
        own(call) + usize::from(self.ancestors(call).any(|it| own(it) > 0))
    }

    /// Whether the node has, or has lately had, an attempt of a task under which two nodes have failed.
    pub(super) fn has_cause_to_isolate(
        &self,
        node: NodeId,
        since: Time,
        machines: &Machines,
        env: &Env,
    ) -> bool {
        let is_there = |call: &Call| {
            let Attempts { sent, runs, .. } = &*call.attempts.borrow();
            let mut isolated = sent.iter().filter(|it| it.to == node && it.is_isolated);
            (call.id.owner.node == node || isolated.clone().next().is_some())
                && (isolated.any(|it| it.at > since)
                    || runs.iter().any(|run| run.worker.node == node && run.ended > Some(since))
                    || machines.get(node).is_some_and(|it| it.core.has_attempt_of(call.id)))
        };
        self.calls.iter().any(|call| {
            call.runners.borrow().len() + usize::from(call.parent.is_some()) >= 2
                && is_there(call)
                && self.count_strikes(call, machines, env) >= 2
        })
    }
}
