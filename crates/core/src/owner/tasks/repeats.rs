//! Lets a *repeat* finish: an attempt that is still out when another attempt of its task has returned, a rebuild,
//! or a task that descends from either.
//!
//! After a fault, two attempts may overlap. The later has then reopened the file that the earlier wrote, and a reader
//! would find it half written. So a result is not ready while a repeat that is within reach is still running. One that
//! comes back within reach later is waited for when the job ends.
//!
//! An attempt that stops part-way may leave that file short, whatever the others return. Their outputs are then *spoiled*,
//! and the task runs once more.
//!
//! An attempt may also raise only because another has that file locked. So an exception counts only if its attempt overlapped
//! no other. Otherwise the task runs once more, after the others have ended or have long been silent.
//!
//! Invariant: a repeat is waited for only a few times as long as its function has ever taken, so it cannot hang its job
//! unless it stays busy, and either holds a lock that the next run needs or has overlapped an attempt that raised.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::ending::{self, RunEnd};
use super::{Phase, Run, Task, starting};
use crate::context::Context;
use crate::owner::copies::securing;
use crate::owner::retries::rule::{self, Reason};
use crate::owner::state::OwnerState;
use crate::policy::Scheduler;
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::timing::{PRESUME_LOST_AFTER, STALL_PATIENCE};
use crate::{Ancestry, AttemptId, ChildOrder, Message, NodeId, Outcome, Set, Stop, TaskSeq, Time};

/// Besides its function's time, a repeat may need this long for a new worker and its imports.
const START_ALLOWANCE: Duration = Duration::from_secs(10);

/// A run gives up outputs this often for an attempt on a suspected node. After that it waits for the node or its verdict, or
/// a long task would never finish on nodes that keep falling silent for a moment.
const DOUBTS_LIMIT: u8 = 3;

/// A node that has been silent this long is probably dead, and its verdict may be far off. So outputs are given up for it
/// even past [`DOUBTS_LIMIT`], up to the second limit.
const LONG_SILENCE: Duration = Duration::from_secs(4);
const LONG_DOUBTS_LIMIT: u8 = 8;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Repeats {
    held: BTreeMap<TaskSeq, Held>,
    /// The attempts that have outlasted a run that succeeded.
    leftovers: Set<AttemptId>,
    /// The attempts that were out when another of their task stopped part-way.
    spoiled: Set<AttemptId>,
    /// The attempts that were waited for in vain, so that their tasks ran again.
    hung: Set<AttemptId>,
    /// The tasks that rest until their other attempts have ended.
    to_run_alone: BTreeSet<TaskSeq>,
    is_driver_told: bool,
    is_job_ending: bool,
}

/// Outputs that have been accepted while other attempts were out.
#[derive(Clone, Copy, Debug)]
struct Held {
    runner: NodeId,
    attempt: AttemptId,
    until: Time,
    /// The attempts from this one on may have opened a file after `attempt` did, so they count even on a suspected node.
    awaited_from: AttemptId,
}

/// An attempt's outputs are about to be accepted.
pub(in crate::owner) fn on_returned(
    state: &mut OwnerState,
    runner: NodeId,
    ended: Ended,
    services: &mut Services,
) {
    let (seq, Services { cx, placement, .. }) = (ended.task.seq, services);
    state.repeats.held.remove(&seq);
    let task = state.tasks.get(seq).expect("it has a run");
    let others = &task.run.as_ref().expect("it has a run").attempts;
    order_children(others, cx);
    if others.is_empty() || task.is_racing() {
        return;
    }
    others.iter().for_each(|&(node, attempt)| cx.send(node, Message::Stop { attempt, how: Stop::IfQueued }));
    let until = cx.now + patience(state, seq, &placement.policy);
    let held = Held { runner, attempt: ended.id, until, awaited_from: ended.id };
    state.repeats.held.insert(seq, held);
}

/// Whether outputs that could now be made ready must wait for the task's other attempts, or have been given up.
pub(in crate::owner) fn hold_back(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    let Some(held) = state.repeats.held.get_mut(&seq) else { return false };
    let may_be_stopped = rule::may_be_stopped(state.tasks.task(seq));
    let run = state.tasks.run(seq);
    let is_in_reach = |node| !services.cx.suspicion.is_suspect(node);
    // One that has hung is waited for a second time only if it may be stopped meanwhile.
    let hung = &mut state.repeats.hung;
    let is_awaited = |&(node, it): &(NodeId, AttemptId)| {
        !services.placement.has_returned(node, it) && (may_be_stopped || !hung.contains(&it))
    };
    let may_write: Vec<_> = run.attempts.iter().copied().filter(is_awaited).collect();
    let may_write = || may_write.iter();
    let in_reach = may_write().filter(|&&(node, _)| is_in_reach(node));
    held.awaited_from = in_reach.fold(held.awaited_from, |first, &(_, attempt)| first.min(attempt));
    let awaited = || may_write().filter(|&&(_, attempt)| attempt >= held.awaited_from);
    let is_any_silent = awaited().any(|&(node, _)| !is_in_reach(node));
    let is_overdue = services.cx.now >= held.until;
    let is_hung = is_overdue && !is_any_silent;
    if awaited().next().is_none() || (is_hung && awaited().all(|(_, it)| hung.contains(it))) {
        return false;
    }
    let silence = awaited().map(|&(node, _)| services.cx.suspicion.silence(node, services.cx.now)).max();
    if is_hung {
        // It may have emptied the task's file, so the task runs again, once for each such attempt. That run may need a
        // lock that it holds, and must be the last to write.
        let how = Stop::IfStalled { for_ms: STALL_PATIENCE.as_millis() as u32 };
        for &(node, attempt) in awaited() {
            hung.insert(attempt);
            services.cx.send(node, Message::Stop { attempt, how: Stop::BeforeItWrites });
            services.cx.send(node, Message::Stop { attempt, how });
        }
    }
    run.phase = held.phase();
    // With no head, there may never be a verdict.
    if is_overdue || (is_any_silent && take_doubt(run, silence.unwrap_or_default())) {
        run_again(state, seq, services);
    }
    true
}

fn take_doubt(run: &mut Run, silence: Duration) -> bool {
    let limit = if silence >= LONG_SILENCE { LONG_DOUBTS_LIMIT } else { DOUBTS_LIMIT };
    let is_taken = run.times_doubted < limit;
    run.times_doubted += u8::from(is_taken);
    is_taken
}

/// Gives up the outputs that are held back. That uses up no retry.
fn run_again(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    state.repeats.held.remove(&seq);
    securing::undo(state, seq, services);
    starting::restart(state, seq, Reason::Overlapped);
}

/// Makes a task's outputs ready, if they were held back and need no longer be.
pub(in crate::owner) fn review(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    if let Some(held) = state.repeats.held.get(&seq)
        && state.tasks.phase(seq) == Some(held.phase())
    {
        ending::commit(state, seq, services);
    }
}

pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    for seq in state.repeats.held.keys().copied().collect::<Vec<_>>() {
        review(state, seq, services);
    }
    for seq in std::mem::take(&mut state.repeats.to_run_alone) {
        if state.tasks.phase(seq) == Some(Phase::Resting) {
            run_alone(state, seq, services);
        }
    }
}

/// Whether the exception of the task's current attempt may be the doing of another that the task did not ask for.
pub(in crate::owner) fn has_overlapped(
    state: &OwnerState,
    seq: TaskSeq,
    is_spoiled: bool,
    cx: &Context,
) -> bool {
    let is_racing = state.tasks.get(seq).is_some_and(Task::is_racing);
    !is_racing && (is_spoiled || nodes_at_work(state, seq, cx).next().is_some())
}

/// The other attempts' outputs are spoiled, so one that hangs is stopped. Otherwise the task would wait for it for ever.
pub(in crate::owner) fn on_raised_in_overlap(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let how = Stop::IfStalled { for_ms: STALL_PATIENCE.as_millis() as u32 };
    for &(node, attempt) in &state.tasks.run(seq).attempts {
        services.cx.send(node, Message::Stop { attempt, how });
    }
    run_alone(state, seq, services);
}

/// Runs the task again once no other attempt of it is at work. That uses up no retry.
fn run_alone(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    let nodes: Vec<_> = nodes_at_work(state, seq, &services.cx).collect();
    if nodes.is_empty() {
        starting::restart(state, seq, Reason::Overlapped);
        return;
    }
    nodes.into_iter().for_each(|node| services.cx.expect(node));
    state.tasks.run(seq).phase = Phase::Resting;
    state.repeats.to_run_alone.insert(seq);
}

/// The nodes of the task's attempts that may yet end. With no head, a silent one may never have a verdict.
fn nodes_at_work(state: &OwnerState, seq: TaskSeq, cx: &Context) -> impl Iterator<Item = NodeId> {
    let run = state.tasks.get(seq).and_then(|task| task.run.as_ref());
    let attempts = run.into_iter().flat_map(|run| &run.attempts);
    let nodes = attempts.filter(|(_, attempt)| !state.repeats.hung.contains(attempt)).map(|&(node, _)| node);
    nodes.filter(|&node| cx.suspicion.silence(node, cx.now) < PRESUME_LOST_AFTER)
}

/// Returns whether the attempt's outputs are spoiled.
pub(in crate::owner) fn on_ended(
    state: &mut OwnerState,
    ended: Ended,
    outcome: &Outcome,
    services: &mut Services,
) -> bool {
    state.repeats.leftovers.remove(&ended.id);
    state.repeats.hung.remove(&ended.id);
    let has_stopped_part_way = matches!(
        outcome,
        Outcome::WorkerDied(_) | Outcome::Raised { .. } | Outcome::TooLate(_) | Outcome::FilesChanged(_)
    );
    if has_stopped_part_way || ended.is_lost {
        spoil_others(state, ended, services);
    }
    state.repeats.spoiled.remove(&ended.id)
        || (matches!(outcome, Outcome::Returned { .. }) && is_in_doubt(state, ended, &services.cx))
}

/// Whether a later attempt is on a suspected node, and so may have died with the file open.
fn is_in_doubt(state: &mut OwnerState, ended: Ended, cx: &Context) -> bool {
    let seq = ended.task.seq;
    let is_awaited = !matches!(state.tasks.phase(seq), None | Some(Phase::Securing { .. }));
    if !is_awaited || state.tasks.task(seq).is_racing() {
        return false;
    }
    let run = state.tasks.run(seq);
    run.attempts.iter().any(|&(node, attempt)| attempt > ended.id && cx.suspicion.is_suspect(node))
        && take_doubt(run, Duration::ZERO)
}

/// The verdict on a node comes long after its tasks have started again, so a lost attempt spoils only earlier ones, and
/// outputs that were waiting for it.
fn spoil_others(state: &mut OwnerState, ended: Ended, services: &mut Services) {
    let seq = ended.task.seq;
    let task = state.tasks.get(seq).filter(|task| !task.is_racing());
    let Some(run) = task.and_then(|task| task.run.as_ref()) else { return };
    let others = run.attempts.iter().map(|&(_, attempt)| attempt);
    state.repeats.spoiled.extend(others.filter(|&other| !ended.is_lost || other < ended.id));
    if let Some(held) = state.repeats.held.get(&seq)
        && matches!(run.phase, Phase::Securing { attempt, .. } if attempt == held.attempt)
        && (!ended.is_lost || ended.id >= held.awaited_from)
    {
        run_again(state, seq, services);
    }
}

pub(in crate::owner) fn on_run_ended(
    state: &mut OwnerState,
    seq: TaskSeq,
    run: &Run,
    end: &RunEnd,
    cx: &mut Context,
) {
    state.repeats.held.remove(&seq);
    state.repeats.to_run_alone.remove(&seq);
    if matches!(end, RunEnd::Succeeded) && !run.attempts.is_empty() {
        state.repeats.leftovers.extend(run.attempts.iter().map(|&(_, attempt)| attempt));
        tell_driver(state, cx);
    }
}

/// A task is submitted.
pub(in crate::owner) fn inherit(state: &mut OwnerState, ancestry: &Ancestry, cx: &mut Context) {
    if ancestry.is_repeat || ancestry.is_rebuild {
        tell_driver(state, cx);
    }
}

/// The task descends from a repeat, and so do the children of its attempts.
pub(in crate::owner) fn count_as_repeat(state: &mut OwnerState, seq: TaskSeq, cx: &mut Context) {
    if state.tasks.phase(seq).is_some() {
        let run = state.tasks.run(seq);
        Arc::make_mut(run.ancestry.get_or_insert_default()).is_repeat = true;
        order_children(&run.attempts, cx);
        tell_driver(state, cx);
    }
}

fn order_children(attempts: &[(NodeId, AttemptId)], cx: &mut Context) {
    for &(node, attempt) in attempts {
        cx.send(node, Message::ToChildren { attempt, order: ChildOrder::CountAsRepeats });
    }
}

/// A driver that leaves asks only the nodes that have said this, besides its own.
pub(in crate::owner) fn tell_driver(state: &mut OwnerState, cx: &mut Context) {
    let driver = state.results.job.driver();
    if driver != cx.me.node
        && !cx.roster.is_dead(driver)
        && !std::mem::replace(&mut state.repeats.is_driver_told, true)
    {
        cx.send(driver, Message::HasRepeats);
    }
}

/// If the attempt is a repeat, returns how long to wait for it.
pub(in crate::owner) fn on_job_ending(
    state: &mut OwnerState,
    seq: TaskSeq,
    attempt: AttemptId,
    policy: &Scheduler,
) -> Option<Duration> {
    state.repeats.is_job_ending = true;
    (state.repeats.leftovers.contains(&attempt) || is_rebuild(state, seq) || descends_from_repeat(state, seq))
        .then(|| patience(state, seq, policy))
}

/// Whether the task is a repeat that the end of its job would cut short. A descendant that is held may still start, since the
/// repeat that submitted it may be waiting for it with a file open.
pub(in crate::owner) fn is_too_late(state: &OwnerState, seq: TaskSeq) -> bool {
    let is_held =
        || state.tasks.get(seq).is_some_and(|task| task.outputs(seq).any(|it| state.results.is_held(it)));
    state.repeats.is_job_ending
        && (is_rebuild(state, seq) || (descends_from_repeat(state, seq) && !is_held()))
}

fn descends_from_repeat(state: &OwnerState, seq: TaskSeq) -> bool {
    let ancestry = state.tasks.get(seq).and_then(|task| task.run.as_ref()?.ancestry.as_ref());
    ancestry.is_some_and(|it| it.is_repeat || it.is_rebuild)
}

fn is_rebuild(state: &OwnerState, seq: TaskSeq) -> bool {
    state.tasks.get(seq).and_then(|task| task.run.as_ref()).is_some_and(|run| run.is_rebuild)
}

pub(in crate::owner) fn patience(state: &OwnerState, seq: TaskSeq, policy: &Scheduler) -> Duration {
    START_ALLOWANCE + state.tasks.get(seq).map_or(Duration::ZERO, |task| policy.far_too_long(&task.template))
}

impl Held {
    fn phase(&self) -> Phase {
        Phase::Securing { runner: self.runner, attempt: self.attempt, pending: 0 }
    }
}
