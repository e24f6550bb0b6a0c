//! What one task has learned about where it should run, and how a node falls short of that.
//!
//! A task goes only to the nodes that have the least [`Drawbacks`] of all that fit it. It waits for room on those, also
//! outside its job's allocation. So a preference orders the nodes, and never rules them all out.

use std::collections::BTreeSet;

use super::health::Reason;
use super::seat::{Request, Seat};
use crate::NodeId;

/// Nearly every task has none. Tasks with different constraints wait in different queues.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Constraints {
    /// The size of a value of the task's that has proved too large for some node's store, or zero.
    pub store_bytes: u64,
    /// The nodes on which it has failed.
    pub avoid: BTreeSet<NodeId>,
    /// It is to be isolated, which would hold up whatever else its node has to do.
    pub prefers_idle_node: bool,
}

impl Constraints {
    pub const NONE: &Self = &Self { store_bytes: 0, avoid: BTreeSet::new(), prefers_idle_node: false };
}

/// What speaks against one node for one task. They compare field by field, so the worst comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Drawbacks {
    pub is_excluded_for_job: bool,
    is_avoided: bool,
    /// A task that has failed once is not used to find out whether a node has recovered.
    may_fail_again: bool,
    pub is_hard_to_reach: bool,
    is_busy: bool,
}

impl Drawbacks {
    pub fn of(seat: &Seat, Request { claim, constraints, .. }: Request) -> Self {
        Self {
            is_excluded_for_job: seat.health.failed_at(claim.job).is_some(),
            is_avoided: constraints.avoid.contains(&seat.node),
            may_fail_again: !constraints.avoid.is_empty() && seat.health.has_failed(claim.job),
            is_hard_to_reach: seat.health.has(Reason::HardToReach),
            is_busy: constraints.prefers_idle_node
                && (seat.has_lanes() || seat.load.others > 0 || !seat.is_well()),
        }
    }
}
