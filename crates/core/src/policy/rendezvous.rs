//! An allocation that needs no head: each job orders the nodes by rendezvous hashing, and uses the first so many.
//!
//! That number grows and shrinks as TCP's congestion window does. It doubles until other jobs are met, then grows by
//! the job's weight in each round, and is cut whenever most of the job's nodes are shared.

use std::time::Duration;

use super::fleet::{Access, Fleet};
use crate::{ClaimId, NodeId, Time, UNIT};

const ROUND: Duration = Duration::from_millis(100);
const DECREASE: f64 = 0.8;
const INCREASE: f64 = 0.25;

#[derive(Clone, Debug, Default)]
pub(super) struct NodeWindow {
    order: Vec<NodeId>,
    size: f64,
    has_met_others: bool,
    next_round: Time,
}

impl NodeWindow {
    pub fn adjust(&mut self, claim: &ClaimId, wanted: u64, weight: u64, fleet: &mut Fleet, now: Time) {
        if now < self.next_round {
            return;
        }
        self.next_round = now + ROUND;
        if self.order.len() != fleet.len() {
            fleet.remove_scope(claim);
            self.order = fleet.in_own_order();
        }
        let seats = || fleet.scope(claim).filter_map(|(node, _)| fleet.seat(node));
        let (before, shared) = (seats().count(), seats().filter(|seat| seat.load.others > 0).count());
        if 2 * shared > before {
            (self.size, self.has_met_others) = (self.size * DECREASE, true);
        }
        if wanted > seats().map(|seat| seat.cpus()).sum() {
            self.size +=
                if self.has_met_others { INCREASE * weight as f64 / UNIT as f64 } else { 3.0 * self.size };
        }
        self.size = self.size.max(1.0).min(self.order.len() as f64);
        let after = self.size as usize;
        for (index, &node) in self.order.iter().enumerate().take(before.max(after)).skip(before.min(after)) {
            let access =
                fleet.seat(node).filter(|_| index < after).map(|seat| Access::Allocated(seat.cpus()));
            fleet.set_access(claim, node, access);
        }
    }
}
