//! One job's standing in one pool: what it should have, what it has, and so whether it takes or gives.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::max_min::Ask;
use crate::{JobTerms, NodeId};

/// A share may be one part in this many above or below its target.
pub(super) const TOLERANCE: u64 = 10;

/// The same while several accounts compete. All of one account's jobs may be above their targets, and all of another's below.
pub(super) const TOLERANCE_BETWEEN_ACCOUNTS: u64 = 40;

#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub ask: Ask,
    pub terms: JobTerms,
    pub tolerance: u64,
    /// The most that it may have, however much is free. See `Allocator::limit_to_fair_cpu`.
    pub limit: u64,
    /// What it should have.
    pub target: u64,
    /// The part of that which is only for its demand to grow into.
    pub headroom: u64,
    /// What it would have if no job had long tasks.
    pub deserved: u64,
    /// Whether its long tasks leave some of its fair share unused, or that share is all that it asks for.
    pub deserves_room: bool,
    /// The sums of its grants' `held` and `occupied`.
    pub held: u64,
    pub occupied: u64,
    pub nodes: BTreeSet<NodeId>,
    /// The nodes on which it waits for other jobs' long tasks to end.
    pub awaited: BTreeSet<NodeId>,
    /// Nodes that it has lost, and that may still have its workers and inputs. Some may have left the pool.
    pub past: BTreeSet<NodeId>,
    /// The most that it has had at one time.
    pub most_nodes: usize,
    pub drivers_site: Arc<str>,
}

/// The two steps of a rebalancing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Jobs below their targets take what is free, unused, or beyond the tolerance.
    UseSurplus,
    /// Jobs that are still short by more than the tolerance take from any job above its target.
    RelieveShortage,
}

impl Claim {
    pub fn new(ask: Ask) -> Self {
        let (target, deserved, deserves_room, held, occupied, nodes, awaited, past) = Default::default();
        let (terms, tolerance) = (JobTerms::default(), TOLERANCE);
        Self {
            ask,
            terms,
            tolerance,
            limit: u64::MAX,
            target,
            headroom: 0,
            deserved,
            deserves_room,
            held,
            occupied,
            nodes,
            awaited,
            past,
            most_nodes: 0,
            drivers_site: Arc::default(),
        }
    }

    /// Whether it would use more than its fair share.
    pub fn is_limited(&self) -> bool {
        self.ask.demand > self.target.min(self.deserved)
    }

    pub fn wants_more(&self, step: Step) -> bool {
        match step {
            Step::UseSurplus => self.held < self.target,
            // With nowhere to start a task, no shortage is tolerable.
            Step::RelieveShortage if self.deserves_room && self.held == self.occupied => {
                self.held < self.target
            }
            Step::RelieveShortage => self.held < self.target - self.target / self.tolerance,
        }
    }

    pub fn can_give(&self, step: Step) -> u64 {
        match step {
            Step::UseSurplus if self.held > self.ceiling() => self.held - self.target,
            // It gives a little more than its surplus, or the taker would collect a sliver from every job.
            Step::RelieveShortage if self.held > self.target => {
                self.held - self.target + self.target / (2 * self.tolerance)
            }
            _ => 0,
        }
    }

    /// How much of this room it takes: all if it can, so as to leave no sliver, and otherwise a worthwhile part.
    pub fn portion_of(&self, room: u64) -> u64 {
        let most = self.ceiling() - self.held;
        if room <= most {
            room
        } else {
            (self.target - self.held).max(self.target / self.tolerance).min(most)
        }
    }

    /// The job with the least is served first.
    pub fn fraction_of_target(&self) -> u128 {
        (u128::from(self.held) << 32) / u128::from(self.target.max(1))
    }

    fn ceiling(&self) -> u64 {
        (self.target + self.target / self.tolerance).min(self.ask.demand.max(self.target))
    }
}
