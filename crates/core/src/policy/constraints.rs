//! What one task has learned about where it should run, and how a node falls short of that.
//!
//! A task goes only to the nodes that have the least [`Drawbacks`] of all that fit it. It waits for room on those, also
//! outside its job's allocation. So a preference orders the nodes, and never rules them all out. Only a bar may, and
//! its owner lifts that once no other node is to be expected.

use std::collections::BTreeSet;

use super::health::{Reason, State};
use super::platforms::PlatformId;
use super::runner_state::{Request, RunnerState};
use crate::{JobId, NodeId};

/// Nearly every task has none. Tasks with different constraints wait in different queues.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Constraints {
    /// The size of a value of the task's that has proved too large for some node's store, or zero.
    pub store_bytes: u64,
    /// The nodes on which it has failed.
    pub avoid: BTreeSet<NodeId>,
    /// Its last try is kept for some other node, so it waits rather than go to one of these.
    pub barred: BTreeSet<NodeId>,
    /// The nodes on which it has hung. It avoids them for longer than those on which it has failed.
    pub stalled_on: BTreeSet<NodeId>,
    /// The kind of platform that made the value which it is to rebuild.
    pub platform: Option<PlatformId>,
    /// It descends from a rebuild. Nothing compares its own value, so trying another kind would prove nothing.
    pub insists_on_platform: bool,
    /// The other kinds on which it has given a different value.
    pub ruled_out: BTreeSet<PlatformId>,
    /// It may bring its node down. Its strikes would then be lost with its owner, if that or an ancestor were there.
    pub ancestors: BTreeSet<NodeId>,
    /// It is to be isolated, which would hold up other work.
    pub prefers_idle_node: bool,
}

impl Constraints {
    pub const NONE: &Self = &Self {
        store_bytes: 0,
        avoid: BTreeSet::new(),
        barred: BTreeSet::new(),
        stalled_on: BTreeSet::new(),
        platform: None,
        insists_on_platform: false,
        ruled_out: BTreeSet::new(),
        ancestors: BTreeSet::new(),
        prefers_idle_node: false,
    };

    pub(super) fn rules_out(&self, runner: &RunnerState) -> bool {
        runner.platform.is_some_and(|kind| self.ruled_out.contains(&kind))
    }
}

/// What speaks against one node for one task. They compare field by field, so the worst comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Drawbacks {
    is_ruled_out: bool,
    /// A suspect is waited for at first. But with no head, there may never be a verdict on it.
    is_long_silent: bool,
    fails_the_job: bool,
    has_stalled: bool,
    is_failing: bool,
    is_avoided: bool,
    /// A task that has failed once, or has no retries, is not used to find out whether a node has recovered.
    may_fail_again: bool,
    pub is_excluded_for_all: bool,
    /// Most values are the same on any platform, so a suspect is not waited for until others have been tried.
    is_unlike: bool,
    runs_ancestor: bool,
    is_not_idle: bool,
}

/// Whether it is another node, which is well and is not known to have any work.
fn is_idle(runner: &RunnerState, job: JobId) -> bool {
    !runner.has_lanes() && runner.load.others == 0 && runner.is_well_for(job) && !runner.is_this_node()
}

impl Drawbacks {
    pub fn of(runner @ RunnerState { node, health, .. }: &RunnerState, request: Request) -> Self {
        let (job, constraints @ Constraints { avoid, .. }) = (request.claim.job, request.constraints);
        let has_failed = || health.has_failed(job) || request.evidence.is_some_and(|it| it.streak(*node) > 0);
        Self {
            is_ruled_out: constraints.rules_out(runner),
            is_long_silent: runner.is_long_silent(),
            fails_the_job: health.has(Reason::FailsTasks(job)) || health.has(Reason::NoWorkers(job)),
            has_stalled: constraints.stalled_on.contains(node),
            is_failing: health.has(Reason::Failing(job)),
            is_avoided: avoid.contains(node),
            may_fail_again: (!avoid.is_empty() && has_failed())
                || (request.is_only_try && health.doubts(Reason::FailsTasks(job))),
            is_excluded_for_all: health.state() == State::Excluded,
            is_unlike: constraints.platform.is_some()
                && (runner.platform != constraints.platform
                    || (runner.is_suspect && !constraints.insists_on_platform)),
            runs_ancestor: constraints.ancestors.contains(node),
            is_not_idle: constraints.prefers_idle_node && !is_idle(runner, job),
        }
    }

    /// Whether nothing speaks against the node, unless it is that the job has excluded it.
    pub fn allow_trial(self) -> bool {
        Self { fails_the_job: false, ..self } == Self::default()
    }

    pub fn is_excluded_for_job(self) -> bool {
        self.fails_the_job || self.is_failing
    }
}
