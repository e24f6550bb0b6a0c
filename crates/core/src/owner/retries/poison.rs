//! What an owner does with a task whose nodes fail under it, as [`Strikes`] advises.
//!
//! A worker's count of strikes is lost if its node fails, or that of any of its ancestors. So such a task keeps away from
//! those nodes, and a task that has been struck passes that on to the tasks that it submits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::failing;
use super::rule::Reason;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, Run, starting};
use crate::policy::{Prospect, Ruling, Strike, Strikes};
use crate::services::Services;
use crate::timing::{EXPECTED_BACK_FOR, PING_AFTER};
use crate::{Ancestry, AttemptId, Cause, NodeId, Outcome, OwnerId, ProcessId, Supervision, TaskSeq, Time};

/// How long a task waits for a node that runs none of its ancestors. The others may be busy for hours.
const KEEP_APART_FOR: Duration = Duration::from_secs(10);

/// A task that has only inherited a strike waits this long if the node in question turns out to answer. Its ancestor was sent
/// again before anybody could know that a connection had only been reset.
const KEEP_APART_ON_HEARSAY_FOR: Duration = Duration::from_secs(4);

pub(in crate::owner) fn inherit(
    state: &mut OwnerState,
    seq: TaskSeq,
    ancestry: &Ancestry,
    services: &mut Services,
) {
    let strikes = Strikes::inherit(&ancestry.lost_nodes, &mut services.placement.outages, services.cx.now);
    state.tasks.run(seq).strikes = strikes.map(Box::new);
    ancestry.lost_nodes.iter().for_each(|&node| services.cx.expect(node));
}

/// What the run's next attempt is to pass on.
pub(in crate::owner) fn ancestry(run: &Run) -> Option<Arc<Ancestry>> {
    let mut ancestry = run.ancestry.clone();
    if let Some(strikes) = run.strikes.as_ref().filter(|strikes| strikes.has_own()) {
        let mut nodes = strikes.to_pass_on();
        nodes.drain(..nodes.len().saturating_sub(Ancestry::MOST_NODES));
        Arc::make_mut(ancestry.get_or_insert_default()).lost_nodes = nodes;
    }
    ancestry
}

/// A node with an attempt of the task has fallen silent, or has had its verdict.
pub(in crate::owner) fn on_strike(state: &mut OwnerState, seq: TaskSeq, strike: Strike) {
    let (Some(phase), Some(attempt)) = (state.tasks.phase(seq), strike.attempt) else { return };
    let run = state.tasks.run(seq);
    // An attempt of an earlier run may still be out.
    if !run.attempts.contains(&(strike.node, attempt)) {
        return;
    }
    run.strikes.get_or_insert_default().add(strike);
    if phase == Phase::Ready {
        starting::restart(state, seq, Reason::Requeued);
    } else if phase == Phase::Placed(strike.node, attempt) {
        starting::restart(state, seq, Reason::NodeStruck);
    }
}

pub(in crate::owner) fn on_ended(
    state: &mut OwnerState,
    seq: TaskSeq,
    attempt: AttemptId,
    outcome: &Outcome,
) {
    if let Some(strikes) = &mut state.tasks.run(seq).strikes {
        strikes.on_ended(
            attempt,
            matches!(
                outcome,
                Outcome::WorkerDied(_) | Outcome::Raised { .. } | Outcome::Unconfinable { has_failed: true }
            ),
        );
    }
}

/// Whether a waiting task may go on. If not, it has been failed or held back.
pub(in crate::owner) fn may_run(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    let (owner, now) = (state.results.owner, services.cx.now);
    let task = state.tasks.task(seq);
    let (needs, run) = (&task.template.needs, task.run.as_mut().expect("it has a run"));
    let Some(strikes) = &mut run.strikes else { return true };
    if strikes.is_supervised() {
        let policy = &services.placement.policy;
        let has_double = services.placement.outages.may_count_a_machine_twice(&services.cx.suspicion, now);
        strikes.set_fit(needs, policy.runners_that_fit(needs), policy.runners(), has_double, now);
    }
    match strikes.rule(&mut services.placement.outages, now) {
        None => {
            (run.strikes, run.supervision) = (None, None);
            if let Some(constraints) = run.constraints.as_mut().map(Arc::make_mut) {
                (constraints.ancestors, constraints.prefers_idle_node) = Default::default();
            }
        }
        Some(Ruling::Run(supervision)) => {
            let is_isolated = matches!(supervision, Supervision::Isolated(_));
            // If it is to be isolated, only `tick` lets it use its ancestors' nodes.
            let is_kept_longer =
                is_isolated && run.constraints.as_ref().is_some_and(|it| !it.ancestors.is_empty());
            let keeps_apart = is_kept_longer || strikes.apart_until.is_none_or(|until| now < until);
            run.supervision = Some(supervision);
            run.constrain().ancestors = if keeps_apart { ancestors(run, owner) } else { BTreeSet::new() };
            run.constrain().prefers_idle_node = is_isolated;
        }
        Some(Ruling::HoldBack) => {
            run.phase = Phase::Resting;
            state.resting.push(now + PING_AFTER, seq);
            return false;
        }
        Some(Ruling::Fail(nodes)) => {
            let last = *nodes.last().expect("it has strikes");
            let failure = failing::failure(state, seq, last, Cause::NodesCrashed(nodes));
            failing::fail(state, seq, failure, services);
            return false;
        }
    }
    true
}

fn ancestors(run: &Run, owner: OwnerId) -> BTreeSet<NodeId> {
    let parent = (owner.process != ProcessId::DRIVER).then_some(owner.node);
    run.ancestry.iter().flat_map(|it| &it.nodes).copied().chain(parent).collect()
}

/// The task has begun to wait for a node.
pub(in crate::owner) fn on_ready(state: &mut OwnerState, seq: TaskSeq, now: Time) {
    let run = state.tasks.run(seq);
    if let Some(strikes) = run.strikes.as_mut().filter(|strikes| strikes.apart_until.is_none()) {
        if strikes.only_inherited().is_some() {
            state.apart_on_hearsay.push(now + KEEP_APART_ON_HEARSAY_FOR, seq);
        }
        state.apart.push(*strikes.apart_until.insert(now + KEEP_APART_FOR), seq);
    }
}

/// Lets the tasks that have waited long enough use their ancestors' nodes.
pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    let now = services.cx.now;
    while let Some(seq) = state.apart.pop_due(now).or_else(|| state.apart_on_hearsay.pop_due(now)) {
        if state.tasks.get(seq).and_then(|task| task.constraints()).is_none_or(|it| it.ancestors.is_empty()) {
            continue;
        }
        let Some(strikes) = &mut state.tasks.run(seq).strikes else { continue };
        let cx = &services.cx;
        let is_answering = |&node: &NodeId| {
            node == cx.me.node || (cx.roster.peer(node).is_some() && !cx.suspicion.is_late(node, now))
        };
        if strikes.only_inherited().is_some_and(|nodes| nodes.iter().all(is_answering)) {
            strikes.apart_until = Some(now);
        }
        let Some(until) = strikes.apart_until.filter(|&until| until <= now) else { continue };
        if now - until < EXPECTED_BACK_FOR && has_another_node(state, seq, services) {
            state.apart.push(now + PING_AFTER, seq);
        } else {
            state.tasks.run(seq).constrain().ancestors.clear();
            starting::on_constraints_eased(state, seq, services);
        }
    }
}

/// Whether the task is under suspicion, and some other node is live or expected back. If it
/// took an ancestor's node next, its count would be lost, and the nodes that it had cost would be that ancestor's excuse.
fn has_another_node(state: &OwnerState, seq: TaskSeq, services: &Services) -> bool {
    let task = state.tasks.get(seq).expect("it has a run");
    task.constraints().filter(|it| it.prefers_idle_node).is_some_and(|constraints| {
        // Its last try may be kept for an ancestor's node, and each rule would then wait for the other.
        let is_closed = |node| constraints.ancestors.contains(&node) || constraints.barred.contains(&node);
        let prospect = services.placement.policy.untried_prospect(&task.template, constraints, is_closed);
        prospect != Prospect::None
    })
}
