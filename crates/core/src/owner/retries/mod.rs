//! Running a task again. `rule` says whether it may, and `failing` counts its failures. This file keeps a sick node from using
//! up its retries.
//!
//! A retry avoids the nodes on which its task has failed. It goes back if the others stay busy, but **its last try is kept
//! for a node on which it has not failed**, while one that fits it is live, silent or expected back. A failure on a node that is then excluded is refunded, and a task that has
//! no retry left waits for that while it may still happen.
//!
//! Invariant: a failure is refunded only while a better node is live or expected back, so a task that fails everywhere
//! fails in the end. With no node excluded, it runs exactly as often as `max_retries` says.

pub(super) mod failing;
pub(super) mod hangs;
pub(super) mod overlaps;
pub(super) mod poison;
pub(super) mod rule;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::copies::securing;
use super::results::exceptions;
use super::state::OwnerState;
use super::tasks::{Phase, starting};
use crate::policy::{Constraints, Prospect};
use crate::services::Services;
use crate::timing::EXPECTED_BACK_FOR;
use crate::{Exit, Failure, Message, NodeId, Symptom, TaskSeq, Time, Warning};
use rule::Reason;

const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// A retry waits this long for room on another node, if its own failure is all that speaks against the first.
const PATIENCE: Duration = Duration::from_secs(2);
const LAST_TRY_FACTOR: u32 = 3;

/// A task that has hung waits this long for room on another node, which actors may fill for ever.
const PATIENCE_AFTER_STALL: Duration = Duration::from_secs(60);

/// A task's error is delayed by no more than this.
const LONGEST_DEFERRAL: Duration = Duration::from_secs(60);

/// A silent node whose machine seems to have restarted is waited for only this long, verdict or not. It may be another
/// node of that machine, which has only paused.
const RESTARTED_AWAITED_FOR: Duration = Duration::from_secs(60);

/// What a run knows of its failures, once it has had one.
#[derive(Clone, Debug, Default)]
pub(super) struct Setbacks {
    /// Each node on which it has failed, with how many retries that has used.
    by_node: BTreeMap<NodeId, u32>,
    /// The node of each attempt that has hung.
    stalls: Vec<NodeId>,
    latest: Time,
    is_last_try: bool,
    /// Since when every node that is left to try has been silent or away.
    away_since: Option<Time>,
    is_under_review: bool,
    /// The phase in which it waits for a refund, and the failure that it will otherwise end with. An exception that has
    /// been secured is in the run itself.
    deferred: Option<(Phase, Option<Arc<Failure>>)>,
}

/// Has the task avoid a node that has failed it. Returns whether it had failed there before.
pub(super) fn avoid(state: &mut OwnerState, seq: TaskSeq, runner: NodeId, now: Time) -> bool {
    let run = state.tasks.run(seq);
    let setbacks = run.setbacks.get_or_insert_default();
    let is_repeat = setbacks.by_node.contains_key(&runner);
    setbacks.by_node.entry(runner).or_default();
    setbacks.latest = now;
    if !std::mem::replace(&mut setbacks.is_under_review, true) {
        state.retries.push(now + REVIEW_EVERY, seq);
    }
    run.constrain().avoid = setbacks.by_node.keys().copied().collect();
    is_repeat
}

/// Has the task avoid, for a while, every node on which it has hung.
fn avoid_stalls(state: &mut OwnerState, seq: TaskSeq, runner: NodeId, now: Time) {
    let run = state.tasks.run(seq);
    let setbacks = run.setbacks.get_or_insert_default();
    setbacks.stalls.push(runner);
    setbacks.latest = now;
    if !std::mem::replace(&mut setbacks.is_under_review, true) {
        state.retries.push(now + REVIEW_EVERY, seq);
    }
    run.constrain().stalled_on = setbacks.stalls.iter().copied().collect();
}

impl Setbacks {
    pub fn nodes_tried(&self) -> usize {
        self.by_node.len()
    }
}

/// Records a failure of the task's current attempt. Returns whether the node was at fault, so that it does not count.
pub(super) fn on_failed(
    state: &mut OwnerState,
    seq: TaskSeq,
    runner: NodeId,
    symptom: Symptom,
    services: &mut Services,
) -> bool {
    let (template, now) = (state.tasks.task(seq).template.clone(), services.cx.now);
    let is_repeat = avoid(state, seq, runner, now);
    // While the fleet is overloaded, slowness is no evidence against a node.
    if !(matches!(symptom, Symptom::WorkerDied(Exit::TimedOut { .. }))
        && services.cx.suspicion.is_fleet_overloaded(now))
    {
        services.placement.policy.on_failed(runner, &template, (symptom, is_repeat), now);
    }

    let may_retry = rule::retries(state.tasks.task(seq)) > 0;
    let is_at_fault = matches!(symptom, Symptom::NoWorker(_))
        || (may_retry && services.placement.policy.fails_tasks(runner, template.job.id));
    refund(state, seq, services);
    let constraints = state.tasks.run(seq).constrain();
    is_at_fault
        && services.placement.can_do_better(&template, constraints, Some((runner, symptom)), &mut services.cx)
}

/// The failure has used one of the task's retries.
pub(super) fn on_counted(state: &mut OwnerState, seq: TaskSeq, runner: NodeId) {
    if let Some(setbacks) = &mut state.tasks.run(seq).setbacks {
        *setbacks.by_node.entry(runner).or_default() += 1;
    }
}

/// One more failure like the last would end the task.
pub(super) fn on_last_try(state: &mut OwnerState, seq: TaskSeq) {
    if let Some(setbacks) = &mut state.tasks.run(seq).setbacks {
        setbacks.is_last_try = true;
    }
}

/// Bars the nodes that have failed the task from its last try, or lifts the bar. Returns whether that is a change.
pub(super) fn keep_last_try(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    let Services { placement, cx, .. } = services;
    let task = state.tasks.task(seq);
    let (template, run) = (&task.template, task.run.as_mut().expect("it has a run"));
    let Some(setbacks) = &mut run.setbacks else { return false };
    let constraints = run.constraints.as_deref().unwrap_or(Constraints::NONE);
    let has_waited = setbacks.away_since.is_some_and(|since| cx.now - since >= RESTARTED_AWAITED_FOR);
    let was_tried =
        |node| setbacks.by_node.contains_key(&node) || (has_waited && placement.policy.seems_restarted(node));
    let prospect =
        setbacks.is_last_try.then(|| placement.policy.untried_prospect(template, constraints, was_tried));
    setbacks.away_since.take_if(|_| prospect == Some(Prospect::Live));
    let is_kept = match prospect {
        Some(Prospect::Live) => true,
        // With no head, there may never be a verdict on a suspect.
        Some(Prospect::Suspect | Prospect::Absentee) => {
            cx.now - *setbacks.away_since.get_or_insert(cx.now) < EXPECTED_BACK_FOR
        }
        Some(Prospect::None) | None => false,
    };
    if prospect == Some(Prospect::Absentee) && placement.policy.should_warn_of_absentee(template.job.id) {
        cx.send(
            template.job.id.driver(),
            Message::Warn(Warning::LastTryWaits { task: template.name.clone() }),
        );
    }
    // Only a review lifts the bar, and the reviews may have ended while an attempt was out.
    if is_kept && !std::mem::replace(&mut setbacks.is_under_review, true) {
        state.retries.push(cx.now + REVIEW_EVERY, seq);
    }
    let barred = setbacks.by_node.keys().copied().filter(|_| is_kept).collect();
    let is_change = barred != constraints.barred;
    if is_change {
        run.constrain().barred = barred;
    }
    is_change
}

pub(super) fn on_returned(state: &OwnerState, seq: TaskSeq, runner: NodeId, services: &mut Services) {
    let policy = &mut services.placement.policy;
    if policy.has_seen_failures()
        && let Some(task) = state.tasks.get(seq)
        && let Some(run) = &task.run
    {
        let failed_on = run.setbacks.as_ref().map(|it| it.by_node.keys()).unwrap_or_default();
        policy.on_succeeded(runner, &task.template, failed_on.copied(), services.cx.now);
    }
}

/// The task has no retry left. Returns the failure if that is final, and otherwise keeps it for now.
pub(super) fn defer(
    state: &mut OwnerState,
    seq: TaskSeq,
    failure: Arc<Failure>,
    services: &Services,
) -> Option<Arc<Failure>> {
    if !may_get_refund(state, seq, services) {
        return Some(failure);
    }
    let run = state.tasks.run(seq);
    run.phase = Phase::Resting;
    run.setbacks.as_mut().expect("it has failed").deferred = Some((run.phase, Some(failure)));
    None
}

/// The same, for a task whose exception has just been secured. Returns whether it stays as it is for now.
pub(super) fn defer_exception(state: &mut OwnerState, seq: TaskSeq, services: &Services) -> bool {
    let is_deferred = state.tasks.run(seq).failures > rule::retries(state.tasks.task(seq))
        && may_get_refund(state, seq, services);
    let run = state.tasks.run(seq);
    if let Some(setbacks) = run.setbacks.as_mut().filter(|_| is_deferred) {
        setbacks.deferred = Some((run.phase, None));
    }
    is_deferred
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    while let Some(seq) = state.retries.pop_due(services.cx.now) {
        if review(state, seq, services) {
            state.retries.push(services.cx.now + REVIEW_EVERY, seq);
        }
    }
}

/// Returns whether the task should be looked at again.
fn review(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    let Some(task) = state.tasks.get(seq) else { return false };
    let Some(setbacks) = task.run.as_ref().and_then(|run| run.setbacks.as_ref()) else { return false };
    if let Some((_, failure)) = setbacks.deferred.clone().filter(|(phase, _)| task.phase() == Some(*phase)) {
        if refund(state, seq, services) {
            securing::undo(state, seq, services);
            keep_last_try(state, seq, services);
            starting::restart(state, seq, Reason::NoOutputs);
        } else if !may_get_refund(state, seq, services) {
            match failure {
                Some(failure) => failing::fail(state, seq, failure, services),
                None => exceptions::announce(state, seq, services),
            }
        }
        return true;
    }
    if keep_last_try(state, seq, services) {
        starting::on_constraints_eased(state, seq, services);
    }
    let task = state.tasks.get(seq).expect("it has a run");
    if task.constraints().is_some_and(|it| !it.barred.is_empty()) {
        return true;
    }
    let setbacks = task.run.as_ref().and_then(|run| run.setbacks.as_ref()).expect("it has failed");
    let streak = services.placement.policy.longest_streak(task.template.job.id, setbacks.by_node.keys());
    let factor = if setbacks.is_last_try { LAST_TRY_FACTOR } else { 1 };
    let has_stalled = task.constraints().is_some_and(|it| !it.stalled_on.is_empty());
    let least = if has_stalled { PATIENCE_AFTER_STALL } else { Duration::ZERO };
    let is_patient = services.cx.now - setbacks.latest < patience(streak).saturating_mul(factor).max(least);
    if !is_patient {
        stop_avoiding(state, seq, services);
    }
    is_patient
}

/// The other nodes may be busy for hours. But the more tasks have failed in a row on a node, the likelier the next will.
fn patience(streak: u32) -> Duration {
    PATIENCE.saturating_mul(streak.max(1).saturating_pow(2))
}

fn stop_avoiding(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let run = state.tasks.run(seq);
    run.setbacks.as_mut().expect("it has failed").is_under_review = false;
    run.constrain().avoid.clear();
    run.constrain().stalled_on.clear();
    run.constraints.take_if(|left| **left == *Constraints::NONE);
    starting::on_constraints_eased(state, seq, services);
}

/// Gives back the retries that were used on nodes which are now known to be at fault. Returns whether there were any.
fn refund(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    let task = state.tasks.task(seq);
    let retries = rule::retries(task);
    let (template, run) = (&task.template, task.run.as_mut().expect("it has a run"));
    let setbacks = run.setbacks.as_mut().expect("it has failed");
    let Services { placement, cx, .. } = services;
    let is_due = |(node, used): &(&NodeId, &mut u32)| {
        **used > 0 && placement.policy.fails_tasks(**node, template.job.id)
    };
    let due: Vec<_> = setbacks.by_node.iter_mut().filter(is_due).map(|(_, used)| used).collect();
    let constraints = run.constraints.as_deref().unwrap_or(Constraints::NONE);
    if due.is_empty() || !placement.can_do_better(template, constraints, None, cx) {
        return false;
    }
    run.failures -= due.into_iter().map(std::mem::take).sum::<u32>();
    setbacks.deferred = None;
    setbacks.is_last_try = run.failures == retries && !run.is_rebuild;
    true
}

/// Whether other tasks are failing too on a node where this one has, and their retries may yet show that to be at fault.
fn may_get_refund(state: &OwnerState, seq: TaskSeq, services: &Services) -> bool {
    let task = state.tasks.get(seq).expect("it has a run");
    let run = task.run.as_ref().expect("it has a run");
    let (policy, job) = (&services.placement.policy, task.template.job.id);
    run.setbacks.as_ref().filter(|_| run.failures > 1).is_some_and(|setbacks| {
        let streak = policy.longest_streak(job, setbacks.by_node.keys());
        let waited = services.cx.now - setbacks.latest;
        streak > 1 && policy.expects_evidence(job) && waited < patience(streak).min(LONGEST_DEFERRAL)
    })
}
