//! What one task has learned about where it should run, and how a node falls short of that.
//!
//! A task goes only to the nodes that have the least [`Drawbacks`] of all that fit it. It waits for room on those, also
//! outside its job's allocation. So a preference orders the nodes, and never rules them all out.

use std::collections::BTreeSet;

use super::health::{Reason, State};
use super::platforms::PlatformId;
use super::seat::{Request, Seat};
use crate::{ClaimId, NodeId};

/// Nearly every task has none. Tasks with different constraints wait in different queues.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Constraints {
    /// The size of a value of the task's that has proved too large for some node's store, or zero.
    pub store_bytes: u64,
    /// The nodes on which it has failed.
    pub avoid: BTreeSet<NodeId>,
    /// The kind of platform that made the value which it is to rebuild.
    pub platform: Option<PlatformId>,
    /// The other kinds on which it has given a different value.
    pub ruled_out: BTreeSet<PlatformId>,
    pub apart: Option<Apart>,
}

/// What a task that may bring its node down should keep away from, if it can do so without waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Apart {
    /// The worker that owns it. Its strikes would be lost with that, and the next owner would start from none.
    FromOwner,
    /// All other work too, which its isolation would hold up.
    FromAll,
}

impl Constraints {
    pub const NONE: &Self = &Self {
        store_bytes: 0,
        avoid: BTreeSet::new(),
        platform: None,
        ruled_out: BTreeSet::new(),
        apart: None,
    };

    pub(super) fn rules_out(&self, seat: &Seat) -> bool {
        seat.platform.is_some_and(|kind| self.ruled_out.contains(&kind))
    }
}

/// What speaks against one node for one task. They compare field by field, so the worst comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Drawbacks {
    is_ruled_out: bool,
    /// A suspect is waited for at first. But with no head, there may never be a verdict on it.
    is_long_silent: bool,
    fails_the_job: bool,
    is_failing: bool,
    is_avoided: bool,
    /// A task that has failed once, or has no retries, is not used to find out whether a node has recovered.
    may_fail_again: bool,
    pub is_excluded_for_all: bool,
    /// Most values are the same on any platform, so a suspect is not waited for until others have been tried.
    is_unlike: bool,
    is_not_apart: bool,
}

impl Apart {
    fn is_met_by(self, seat: &Seat, claim: &ClaimId) -> bool {
        let is_free = match self {
            Self::FromOwner => seat.claims.contains(claim) && seat.fill() == 0,
            Self::FromAll => !seat.has_lanes() && seat.load.others == 0,
        };
        is_free && seat.is_well_for(claim.job) && !seat.is_this_node()
    }
}

impl Drawbacks {
    pub fn of(seat @ Seat { node, health, .. }: &Seat, request: Request) -> Self {
        let (job, constraints @ Constraints { avoid, .. }) = (request.claim.job, request.constraints);
        let has_failed = || health.has_failed(job) || request.evidence.is_some_and(|it| it.streak(*node) > 0);
        Self {
            is_ruled_out: constraints.rules_out(seat),
            is_long_silent: seat.is_long_silent(),
            fails_the_job: health.has(Reason::FailsTasks(job)) || health.has(Reason::NoWorkers(job)),
            is_failing: health.has(Reason::Failing(job)),
            is_avoided: avoid.contains(node),
            may_fail_again: (!avoid.is_empty() && has_failed())
                || (request.is_only_try && health.doubts(Reason::FailsTasks(job))),
            is_excluded_for_all: health.state() == State::Excluded,
            is_unlike: constraints.platform.is_some()
                && (seat.platform != constraints.platform || seat.is_suspect),
            is_not_apart: constraints.apart.is_some_and(|apart| !apart.is_met_by(seat, request.claim)),
        }
    }

    pub fn is_excluded_for_job(self) -> bool {
        self.fails_the_job || self.is_failing
    }
}
