//! Tasks that cannot run because of a failure that may pass, such as a silent driver or a rebuild that lacks its platform.
//!
//! Readers must be told in time, but the task need not end for that. It *stalls*: it stays pending and holds its handles,
//! while its results show the provisional failure. Its dependents then stall too, whoever owns them. The failure is
//! withdrawn whenever the task looks at its inputs again, and shown anew if nothing has changed.
//!
//! If the driver that it waits for has had its verdict, that may really be dead. So unless something holds the task's results,
//! it [sleeps](crate::owner::suspension) until the driver is back, and keeps nothing in shared memory.
//!
//! Invariant: a pending result has a failure only while its task is in [`Phase::Stalled`], or is [shelved](super::shelving).

use std::sync::Arc;
use std::time::Duration;

use super::{Phase, shelving};
use crate::context::Context;
use crate::owner::results::entry::{Stage, Value};
use crate::owner::results::holders::Departure;
use crate::owner::results::unread;
use crate::owner::retries::failing;
use crate::owner::retries::rule::{self, Reason};
use crate::owner::state::OwnerState;
use crate::owner::suspension;
use crate::services::Services;
use crate::timing::{
    CALL_AWAITS_FAULT_FOR, DORMANCY, DRIVER_GRACE_PERIOD, EXPECTED_BACK_FOR, REBUILD_FAILURE_LASTS,
    SUSPECT_AFTER, UNWANTED_STALL_LASTS,
};
use crate::{Cause, Failure, NodeId, OwnerId, ProcessId, Role, Seq, TaskSeq, Time};

/// A borrowed input is asked for again after this share of the stall so far, but no sooner than [`LEAST_PAUSE`].
const PAUSE_DIVISOR: u32 = 16;
const LEAST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(in crate::owner) struct Stall {
    since: Time,
    /// `None` while it waits for one of its owner's results to change.
    next_look: Option<Time>,
    failure: Arc<Failure>,
}

/// Whether an owner that seems lost may come back. A worker is made dead, but a driver that was only silent is not.
pub(crate) fn may_return(owner: OwnerId, cx: &Context) -> bool {
    let verdict = cx.roster.get(owner.node).filter(|member| member.verdict.is_some());
    owner.process == ProcessId::DRIVER && verdict.is_none_or(|dead| Departure::of(dead) != Departure::Final)
}

pub(crate) fn may_pass(failure: &Failure, cx: &Context) -> bool {
    failure.is_provisional || failure.lost_owner().is_some_and(|owner| may_return(owner, cx))
}

/// Whether it comes of a driver's silence that has had no verdict.
pub(in crate::owner) fn is_of_silent_driver(failure: &Failure, cx: &Context) -> bool {
    let profile = cx.roster.get(failure.node).and_then(|it| it.profile.as_ref());
    failure.is_provisional
        && failure.cause == Cause::OwnerLost
        && profile.is_none_or(|it| it.has_driver)
        && !is_away(failure.node, cx)
}

/// Whether the node has had its verdict, and may be a driver that returns.
///
/// A node forgets its verdict on a driver that has lent it nothing, though its tasks may wait for that one through others.
/// With no head, a driver may instead never have been known.
pub(crate) fn has_had_verdict(node: NodeId, cx: &Context) -> bool {
    let is_forgotten = cx.roster.get(node).is_none() && (cx.is_roster_current || cx.roster.was_silent(node));
    is_forgotten || is_away(node, cx)
}

/// Stalls a task on a provisional failure. Returns false if the task should fail for good instead.
pub(in crate::owner) fn stall(
    state: &mut OwnerState,
    seq: TaskSeq,
    failure: &Arc<Failure>,
    services: &mut Services,
) -> bool {
    let (now, run) = (services.cx.now, state.tasks.run(seq));
    // A rebuild holds nothing that its recipe does not keep, so it can end, and begin again for the next reader.
    if !failure.is_provisional || run.is_rebuild {
        return false;
    }
    let since = run.stall.as_ref().map_or(now, |stall| stall.since);
    let is_over =
        state.tasks.task(seq).is_asleep() || now - since >= patience(state, seq, failure, &services.cx);
    if is_over || !rule::ask(state.tasks.task(seq), Reason::Stalled) {
        return false;
    }
    let next_look = match failed_own_input(state, seq, failure) {
        Some(input) => {
            state.waiters.add_task(input, seq);
            None
        }
        None => {
            let is_own = failure.result == state.results.owner.task(seq).first_output();
            Some(now + pause(now - since, failure, is_own, &services.cx))
        }
    };
    if let Some(due) = next_look {
        state.stalled.push(due, seq);
    }
    state.have_stalled.insert(seq);
    shelving::withdraw(state, seq);
    let run = state.tasks.run(seq);
    run.phase = Phase::Stalled;
    run.stall = Some(Box::new(Stall { since, next_look, failure: failure.clone() }));
    // A driver that saw its call fail would make it again, and both would then change the actor.
    if state.tasks.task(seq).template.role != Role::Method || state.results.owner.process != ProcessId::DRIVER
    {
        show(state, seq, &Value::Failed(Arc::new(Failure { is_stalled: true, ..(**failure).clone() })));
    }
    sleep_if_unheld(state, seq, failure, services);
    true
}

fn sleep_if_unheld(state: &mut OwnerState, seq: TaskSeq, failure: &Failure, services: &mut Services) {
    let has_had_verdict = failure.cause == Cause::OwnerLost && has_had_verdict(failure.node, &services.cx);
    // A shelved attempt may yet make the input though the driver never returns, and nothing would then wake the task.
    if has_had_verdict && !failure.is_shelved && !is_held(state, seq) && state.tasks.task(seq).may_sleep() {
        suspension::put_to_sleep(state, seq, services);
        // Its own inputs may be let go now, and would then not wake it.
        look_later(state, seq, services.cx.now);
    }
}

fn look_later(state: &mut OwnerState, seq: TaskSeq, now: Time) {
    let due = now + REBUILD_FAILURE_LASTS;
    state.tasks.run(seq).stall.as_mut().expect("it has stalled").next_look = Some(due);
    state.stalled.push(due, seq);
}

/// Has a stalled task look at its inputs again, unless it sleeps and its driver is still away.
pub(in crate::owner) fn look(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let Some(Stall { since, next_look, failure }) = current(state, seq).cloned() else { return };
    let now = services.cx.now;
    let is_back_or_gone =
        services.cx.roster.get(failure.node).is_some() && !is_away(failure.node, &services.cx);
    if !state.tasks.task(seq).is_asleep() || is_back_or_gone {
        state.tasks.wake(seq, &mut state.results, services);
        resume(state, seq);
    } else if now - since >= patience(state, seq, &failure, &services.cx).min(DORMANCY) {
        failing::fail(state, seq, failure, services);
    } else if next_look.is_none_or(|due| due <= now) {
        look_later(state, seq, now);
    }
}

/// Withdraws a stalled task's failure, and has it wait for its inputs afresh.
pub(in crate::owner) fn resume(state: &mut OwnerState, seq: TaskSeq) {
    if state.tasks.phase(seq) == Some(Phase::Stalled) {
        let run = state.tasks.run(seq);
        run.phase = Phase::Waiting { input: 0 };
        run.borrowed.retain(|_, answer| answer.is_none());
        show(state, seq, &Value::Absent);
    }
}

pub(in crate::owner) fn on_restart(state: &mut OwnerState, seq: TaskSeq) {
    resume(state, seq);
    shelving::withdraw(state, seq);
}

/// The task's inputs can all be read. If it stalled on one, that is over, and any failure to come is news.
pub(in crate::owner) fn on_ready(state: &mut OwnerState, seq: TaskSeq) {
    let (task, run) = (state.results.owner.task(seq), state.tasks.run(seq));
    if run.stall.take_if(|stall| stall.failure.result != task.first_output()).is_some() {
        run.is_acknowledged = false;
    }
}

/// Nothing holds this result of the task's any more, so the task may have waited long enough.
pub(in crate::owner) fn on_released(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let Some(Stall { since, failure, .. }) = current(state, seq).cloned() else { return };
    if state.tasks.task(seq).is_asleep() {
        return;
    }
    if services.cx.now - since >= patience(state, seq, &failure, &services.cx) {
        failing::fail(state, seq, failure, services);
    } else {
        sleep_if_unheld(state, seq, &failure, services);
    }
}

/// A node has joined or has spoken again, so the stalled tasks need not wait for their pauses to end.
pub(in crate::owner) fn look_again(state: &mut OwnerState) {
    let is_stalled = |seq: &&TaskSeq| state.tasks.phase(**seq) == Some(Phase::Stalled);
    state.runnable.extend(state.stalled.iter().filter(is_stalled));
}

pub(in crate::owner) fn tick(state: &mut OwnerState, now: Time) {
    while let Some(seq) = state.stalled.pop_due(now) {
        if current(state, seq).and_then(|stall| stall.next_look).is_some_and(|due| due <= now) {
            state.runnable.push_back(seq);
        }
    }
}

/// The job or the owner is ending, so the stalled tasks will never run. Their failures count as unread ones.
pub(in crate::owner) fn on_ending(state: &mut OwnerState, services: &mut Services) {
    let stalled =
        state.have_stalled.iter().filter_map(|&seq| Some((seq, current(state, seq)?.failure.clone())));
    for (seq, failure) in stalled.collect::<Vec<_>>() {
        unread::on_failed(state, seq, &failure, services);
        state.tasks.run(seq).is_acknowledged = true;
    }
}

fn current(state: &OwnerState, seq: TaskSeq) -> Option<&Stall> {
    state.tasks.get(seq)?.run.as_ref().filter(|run| run.phase == Phase::Stalled)?.stall.as_deref()
}

pub(super) fn show(state: &mut OwnerState, seq: TaskSeq, value: &Value) {
    for result in state.tasks.task(seq).outputs(seq).chain(state.streams.next_item(seq)) {
        if let Some(entry) = state.results.get_mut(result).filter(|entry| entry.stage == Stage::Pending) {
            entry.value = value.clone();
            state.waiters.wake(result);
        }
    }
}

fn failed_own_input(state: &OwnerState, seq: TaskSeq, failure: &Failure) -> Option<Seq> {
    let has_it = |value: &Value| matches!(value, Value::Failed(it) if **it == *failure);
    let mut inputs = state.tasks.get(seq)?.inputs().iter();
    inputs.find(|&&input| state.results.own(input).is_some_and(|it| has_it(&it.value))).map(|it| it.seq)
}

fn pause(stalled_for: Duration, failure: &Failure, is_own: bool, cx: &Context) -> Duration {
    let is_back =
        |node| cx.roster.peer(node).is_some() && cx.suspicion.unproven(node, cx.now) < SUSPECT_AFTER;
    match failure.cause {
        // The input's owner may only have been a moment later to hear of the return, and no other news will follow.
        _ if failure.awaited().is_some_and(is_back) => LEAST_PAUSE,
        // Each look starts several processes, or runs the task again. A look at another's failure only asks its owner.
        Cause::NoWorker(_) | Cause::Raised { .. } if is_own => {
            (stalled_for / 4).clamp(REBUILD_FAILURE_LASTS, 3 * REBUILD_FAILURE_LASTS)
        }
        _ => (stalled_for / PAUSE_DIVISOR).clamp(LEAST_PAUSE, REBUILD_FAILURE_LASTS),
    }
}

/// How long the task may stall in all.
fn patience(state: &OwnerState, seq: TaskSeq, failure: &Failure, cx: &Context) -> Duration {
    let task = state.tasks.get(seq).expect("it has a run");
    let is_held = is_held(state, seq);
    // A silent driver, or a task that sleeps, may want a result that nothing holds.
    let is_retained =
        task.outputs(seq).any(|result| state.results.get(result).is_some_and(|it| it.retains > 0));
    let is_call = task.template.role == Role::Method;
    let was_read = task.run.as_ref().is_some_and(|run| run.is_acknowledged);
    match failure.cause {
        // Only a driver may withdraw a call, and only if it can be told. Its later calls wait behind that one.
        _ if is_call && is_held && state.results.owner.process == ProcessId::DRIVER => match failure.cause {
            _ if is_of_silent_driver(failure, cx) => DRIVER_GRACE_PERIOD,
            Cause::Nondeterministic { was_kept: true, .. } => CALL_AWAITS_FAULT_FOR,
            _ => Duration::ZERO,
        },
        // So do an actor's, which a dead client of its must not hold up.
        _ if is_call
            && (state.actors.is_of_actor || state.results.owner.process == ProcessId::DRIVER)
            && failure.awaited().is_some_and(|node| has_had_verdict(node, cx)) =>
        {
            Duration::ZERO
        }
        // Only a head may decide that an owner is lost, and silence ends no call.
        Cause::OwnerLost | Cause::ActorUnavailable { .. } if !is_away(failure.node, cx) => Duration::MAX,
        // The program has seen the error and let go, so it would not expect the task to run again.
        Cause::Raised { .. } if !is_held && was_read => Duration::ZERO,
        Cause::OwnerLost if is_held || is_retained || !was_read => DORMANCY,
        // Its inputs must be reclaimed in time. A task that has raised may be waiting for a dead owner, and cannot tell.
        Cause::Raised { .. } if !is_held => UNWANTED_STALL_LASTS,
        _ if !is_held && was_read => UNWANTED_STALL_LASTS,
        Cause::UnlikePlatform { .. } if is_held => DORMANCY,
        Cause::Raised { .. } if failure.absent_lender.is_some() => DORMANCY,
        _ => EXPECTED_BACK_FOR,
    }
}

/// Whether the node has had its verdict, and may yet return. If it is gone for good, a provisional failure that names it is
/// out of date, and whoever showed it is about to withdraw it or make it final.
fn is_away(node: NodeId, cx: &Context) -> bool {
    cx.roster.get(node).is_some_and(|it| it.verdict.is_some() && Departure::of(it) != Departure::Final)
}

fn is_held(state: &OwnerState, seq: TaskSeq) -> bool {
    state.tasks.get(seq).expect("it has a run").outputs(seq).any(|result| state.results.is_held(result))
}
