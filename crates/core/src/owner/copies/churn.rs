//! How likely a job's nodes are to be lost, and when its values are looked at again for that reason.
//!
//! A task with many inputs needs them all at once. If they are lost faster than they are made again, it never starts.
//! So while nodes are at risk, a value can come to need a [replica](super::replicas) as it ages, and a lost replica is replaced.

use std::time::Duration;

use super::replicas::review;
use super::walk::Walk;
use crate::owner::state::OwnerState;
use crate::policy::LossRate;
use crate::services::Services;
use crate::{NodeId, Seq, Time};

/// The values are looked at again once each has had this chance of being lost, but no sooner than after this long.
const RISK_BETWEEN_PASSES: f64 = 0.002;
const LEAST_BETWEEN_PASSES: Duration = Duration::from_millis(500);

/// A look at a large table misses the cache, so a job that loses few nodes takes few in each tick. It takes the most at
/// this rate of loss, which is about half of its nodes a minute.
const FEWEST_LOOKS_PER_TICK: usize = 256;
const MOST_LOOKS_PER_TICK: usize = 4096;
const HIGH_RATE_PER_S: f64 = 0.01;

/// The least chance that a spot node is lost in the next second. It is 5% an hour.
const SPOT_RISK_PER_S: f64 = 0.05 / 3600.0;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Churn {
    rate: LossRate,
    /// As of the last tick or loss.
    per_second: Option<f64>,
    /// Whether a spot node has made any of the owner's stored values.
    uses_spot: bool,
    /// The last node whose loss was counted.
    counted: Option<NodeId>,
    pass: Option<Pass>,
    next_pass: Time,
    looks_left: usize,
    has_lost_since_pass: bool,
    /// The suspects whose copies have been added to `repairs`.
    suspects: Vec<NodeId>,
    repairs: Walk,
}

#[derive(Clone, Debug)]
struct Pass {
    walk: Walk,
    /// A node has been lost, and with it any request for a replica. Otherwise a missing replica was refused or dropped
    /// for lack of room, and another would be too.
    asks_again: bool,
}

impl Churn {
    /// The node has made a stored value.
    pub(super) fn on_stored(&mut self, node: NodeId, services: &Services) {
        self.rate.on_stored(services.cx.now);
        self.uses_spot = self.uses_spot || services.placement.policy.is_spot(node);
    }

    /// The chance that the node is lost in the next second.
    pub(super) fn risk_of(&self, node: NodeId, services: &Services) -> f64 {
        let is_spot = self.uses_spot && services.placement.policy.is_spot(node);
        self.per_second.unwrap_or(0.0).max(if is_spot { SPOT_RISK_PER_S } else { 0.0 })
    }
}

/// A dead node's copy has been forgotten. A node that has drained, or has only read values, has no first copies.
pub(super) fn on_copy_lost(
    state: &mut OwnerState,
    seq: Seq,
    node: NodeId,
    was_first: bool,
    services: &mut Services,
) {
    let (churn, now) = (&mut state.churn, services.cx.now);
    if was_first && churn.counted.replace(node) != Some(node) {
        let others = state.results.nodes_with_copies().filter(|&it| it != node).count();
        churn.rate.on_loss(others + 1, now);
        churn.next_pass = now;
        (churn.per_second, churn.has_lost_since_pass) = (churn.rate.per_second(now), true);
    }
    review(state, seq, true, services);
}

pub(super) fn tick(OwnerState { churn, results, .. }: &mut OwnerState, Services { cx, .. }: &Services) {
    // More copies would add to the load that makes nodes look lost.
    churn.per_second = churn.rate.per_second(cx.now).filter(|_| !cx.suspicion.is_fleet_overloaded(cx.now));
    let Some(losses_per_s) = churn.per_second.or(churn.uses_spot.then_some(SPOT_RISK_PER_S)) else { return };
    let mut suspects: Vec<_> = cx.suspicion.suspects().collect();
    suspects.sort_unstable();
    let new = suspects.iter().filter(|node| churn.suspects.binary_search(node).is_err());
    new.for_each(|&node| churn.repairs.add(node));
    churn.suspects = suspects;
    let looks = (MOST_LOOKS_PER_TICK as f64 * losses_per_s / HIGH_RATE_PER_S) as usize;
    churn.looks_left = looks.clamp(FEWEST_LOOKS_PER_TICK, MOST_LOOKS_PER_TICK);
    if churn.pass.is_none() && churn.next_pass <= cx.now {
        let asks_again = std::mem::take(&mut churn.has_lost_since_pass);
        churn.pass = Some(Pass { walk: Walk::of_all(results), asks_again });
        churn.next_pass =
            cx.now + LEAST_BETWEEN_PASSES.max(Duration::from_secs_f64(RISK_BETWEEN_PASSES / losses_per_s));
    }
}

/// Looks at one value. Returns whether there was any.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let OwnerState { churn, results, .. } = state;
    if let Some((_, seq)) = churn.repairs.next(results) {
        review(state, seq, true, services);
        return true;
    }
    let Some(pass) = churn.pass.as_mut().filter(|_| churn.looks_left > 0) else { return false };
    churn.looks_left -= 1;
    match (pass.walk.next(results), pass.asks_again) {
        (Some((_, seq)), asks_again) => review(state, seq, asks_again, services),
        (None, _) => churn.pass = None,
    }
    true
}
