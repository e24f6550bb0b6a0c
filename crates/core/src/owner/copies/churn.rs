//! More [replicas](super::replicas) for a job that is losing nodes. It does nothing before the job's first loss.
//!
//! A task with many inputs needs them all at once. If they are lost faster than they are made again, it never starts.
//! So a held value gets a replica once the risk that it has run is worth a copy, and a replica that is lost is replaced.

use std::time::Duration;

use super::replicas;
use super::requests::{self, Search};
use super::walk::Walk;
use crate::owner::state::OwnerState;
use crate::policy::{LossRate, Outputs};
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

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Churn {
    pub rate: LossRate,
    /// As of the last tick or loss.
    per_second: Option<f64>,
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
    let Some(losses_per_s) = churn.per_second else { return };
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

/// Asks for a replica of a held value that has one copy within reach, if that is worth its cost.
fn review(state: &mut OwnerState, seq: Seq, asks_again: bool, services: &mut Services) {
    let Some(losses_per_s) = state.churn.per_second else { return };
    let Some((entry, stored)) = state.results.get(seq).and_then(|it| Some((it, replicas::rebuildable(it)?)))
    else {
        return;
    };
    let mut readable = stored.copies.iter().filter(|&&node| stored.is_readable_on(node, &services.cx));
    let (Some(&only), None) = (readable.next(), readable.next()) else { return };
    let Some(task) = state.results.task_of(seq).and_then(|task| state.tasks.get(task)) else { return };
    let is_due = if stored.is_replicated {
        asks_again
    } else {
        let outputs = Outputs::new(task.template.returns.into(), task.first_run.output_bytes());
        let chance = losses_per_s * (services.cx.now - task.first_run.ended()).as_secs_f64();
        outputs.are_worth_insuring(entry.replay_us, chance)
    };
    let copy = Outputs::new(1, stored.size);
    if is_due
        && only != services.cx.me.node
        && state.replication.can_insure(copy)
        && let Some(choice) =
            requests::choose(state, seq, Search::Neighbours, Some(only), |it| it == only, services)
    {
        state.replication.on_insuring(copy);
        replicas::replicate(state, seq, choice.node, &mut services.cx);
    }
}
