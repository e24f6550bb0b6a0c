//! When a call is sent to its actor, and when it fails for want of one.
//!
//! A call waits for its inputs as any task does, and then for its turn in its [line](super::line).
//!
//! Invariant: **a call ends only with its answer, or with its actor's process.** A call to a silent actor stays pending, and its
//! results show a provisional error. The one exception is that a driver withdraws an unsent call that has waited too long.

use std::sync::Arc;
use std::time::Duration;

use super::line::{ASK_EVERY, Line};
use super::{Actors, answers, hurrying, lives};
use crate::context::Context;
use crate::owner::retries::failing;
use crate::owner::retries::rule::{self, Reason};
use crate::owner::state::OwnerState;
use crate::owner::streams;
use crate::owner::tasks::stalling::may_return;
use crate::owner::tasks::{Phase, Task, shelving, starting};
use crate::services::Services;
use crate::timing::{DRIVER_GRACE_PERIOD, OWN_PAUSE, PRESUME_LOST_AFTER, SUSPECT_AFTER};
use crate::{
    ActorAddress, ActorEnd, ActorId, ActorMessage, ActorStatus, Cause, Happening, JobId, Life, Message,
    MethodCall, NodeId, Precedence, ProcessId, Rank, TaskSeq,
};

/// It counts from when a silent node is suspected.
const UNAVAILABLE_AFTER: Duration = PRESUME_LOST_AFTER.saturating_sub(SUSPECT_AFTER);

/// An address is remembered this long after the last call, so that a worker's next task need not ask for it.
const ADDRESS_KEPT_FOR: Duration = Duration::from_secs(5);

impl Actors {
    /// A line that has unfinished calls. It will be looked at again.
    pub(super) fn wake(&mut self, actor: ActorId) -> &mut Line {
        let line = self.lines.get_mut(&actor).expect("a line outlasts its calls");
        if !std::mem::replace(&mut line.is_due, true) {
            self.due.push_back(actor);
        }
        line
    }
}

pub(super) fn on_submitted(state: &mut OwnerState, call: TaskSeq, cx: &mut Context) {
    let (actor, caller) = (state.tasks.task(call).actor(), state.results.owner.process);
    let line = state.actors.lines.entry(actor).or_insert_with(|| Line::new(actor, caller, cx));
    line.add(call, &state.actors.caller);
    line.last_used = cx.now;
    state.tasks.run(call).origin = state.actors.caller.origin.clone();
}

pub(super) fn wake_line_of(state: &mut OwnerState, call: TaskSeq) -> &mut Line {
    state.actors.wake(state.tasks.task(call).actor())
}

pub(super) fn on_found(state: &mut OwnerState, actor: ActorId, status: ActorStatus, cx: &Context) {
    let Some(line) = state.actors.lines.get(&actor) else { return };
    // The owner may be later than this node to hear of a death.
    let is_stale =
        matches!(status, ActorStatus::Up(at) if at.epoch <= line.ended || cx.roster.is_dead(at.host));
    let line = state.actors.wake(actor);
    line.has_started |= status != ActorStatus::Starting;
    line.status = (!is_stale).then_some(status);
}

pub(super) fn on_run_ended(state: &mut OwnerState, call: TaskSeq, phase: Phase, cx: &mut Context) {
    let (caller, line) = (state.results.owner.process, wake_line_of(state, call));
    line.withdrawn.remove(&call);
    match (phase, line.sent_to) {
        (Phase::Securing { attempt, .. }, _) => _ = line.remove_sent(attempt),
        (Phase::Called(attempt), Some(ActorAddress { host, epoch, .. })) if line.remove_sent(attempt) => {
            let life = Life { owner: line.actor.owner.node, epoch };
            cx.send(host, Message::Actor(ActorMessage::Cancel { life, caller, attempt }));
        }
        _ => line.note_ready(call),
    }
}

/// Sends or fails one call. Returns whether there was any line to look at.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some(&actor) = state.actors.due.front() else { return false };
    if state.is_suspended() || !advance(state, actor, services) {
        state.actors.due.pop_front();
        state.actors.lines.entry(actor).and_modify(|line| line.is_due = false);
    }
    true
}

/// Returns whether it has done anything.
fn advance(state: &mut OwnerState, actor: ActorId, services: &mut Services) -> bool {
    let (line, cx) = (state.actors.lines.get_mut(&actor).expect("it is due"), &mut services.cx);
    if line.is_empty() {
        return false;
    }
    if line.address().is_some_and(|it| cx.roster.is_dead(it.host)) {
        line.ask_afresh(cx);
    }
    let is_decided = line.status.is_some() || line.unavailable_for >= UNAVAILABLE_AFTER;
    if let Some(call) = line.failing.pop_if(|_| is_decided) {
        fail(state, actor, call, services);
        return true;
    }
    if line.has_lost_host(cx)
        && let Some(&(attempt, call)) = line
            .sent
            .iter()
            .rfind(|&&(attempt, call)| state.tasks.phase(call) == Some(Phase::Called(attempt)))
    {
        line.remove_sent(attempt);
        answers::on_interrupted(state, call);
        return true;
    }
    let is_dead = matches!(line.status, Some(ActorStatus::Dead(_)));
    let has_inputs = |call| matches!(state.tasks.phase(call), None | Some(Phase::AwaitingActor));
    let Some(place) = line.next_ready(has_inputs) else { return false };
    let call = line.unsent[place];
    if line.withdrawn.remove(&call) {
        failing::give_up(state, call, services);
        return true;
    }
    if is_dead || state.tasks.phase(call).is_none() {
        line.take_unsent(place);
        fail(state, actor, call, services);
        return true;
    }
    let Some(address) = line.open_address(cx) else { return false };
    if starting::has_inputs(state, call, services) {
        state.actors.lines.get_mut(&actor).expect("it is due").take_unsent(place);
        send(state, actor, call, address, services);
    } else {
        starting::restart(state, call, Reason::Requeued);
    }
    true
}

fn send(
    state: &mut OwnerState,
    actor: ActorId,
    call: TaskSeq,
    address: ActorAddress,
    services: &mut Services,
) {
    let (id, task) = (services.placement.new_attempt(), state.results.owner.task(call));
    let line = state.actors.lines.get_mut(&actor).expect("it is due");
    let Task { args, template, .. } = state.tasks.get(call).expect("it has a run");
    line.add_sent(id, call, args.len() + template.code.len());
    line.sent_to = Some(address);
    let resumes = line.handed_back.take().is_some();
    state.tasks.cover(call, &mut state.results, services);
    state.attempts_outstanding += 1;
    let run = state.tasks.run(call);
    assert!(run.leave.take().is_some(), "call {call:?} may not run again");
    (run.phase, run.was_sent) = (Phase::Called(id), true);
    let origin = if state.actors.is_of_actor { &state.actors.caller.origin } else { &run.origin };
    let (is_repeat, origin) = (run.failures > 0, origin.clone());
    let inputs = starting::inputs_for(state, call, address.host, None, services);
    let recipe = state.tasks.get(call).expect("it has a run");
    let is_generator = recipe.is_generator();
    let priority = Precedence::of(services.cx.accounts.priority_of(&recipe.template.job));
    let message = MethodCall {
        life: Life { owner: actor.owner.node, epoch: address.epoch },
        id,
        task,
        job: state.results.job,
        rank: recipe.rank().raised_to(Rank { priority, ..Rank::default() }),
        method: recipe.template.code.clone(),
        returns: recipe.template.returns,
        is_generator,
        retries: rule::retries_left(recipe),
        args: recipe.args.clone(),
        may_have_handles: recipe.has_handles_besides_actor(),
        inputs,
        resumes,
        is_repeat,
        origin,
    };
    services.cx.note_task(task, Happening::SentTo(address.host));
    services.placement.calls.add(address.host, id, task);
    services.cx.send(address.host, Message::Actor(ActorMessage::Call(message)));
    if is_generator {
        streams::attempts::on_sent(state, call, (address.host, id), services);
    }
}

/// Fails a call because its actor is dead or unavailable, unless it has ended already.
fn fail(state: &mut OwnerState, actor: ActorId, call: TaskSeq, services: &mut Services) {
    if state.tasks.phase(call).is_none() {
        return;
    }
    let (line, run) = (&state.actors.lines[&actor], state.tasks.run(call));
    let failure = if let Some(ActorStatus::Dead(failure)) = &line.status {
        // The program has asked for that, so it needs no warning.
        run.is_acknowledged |= matches!(failure.cause, Cause::ActorDied(ActorEnd::Killed | ActorEnd::Exited));
        failure.clone()
    } else {
        let node = line.sent_to.filter(|_| run.was_sent).map_or(line.node_to_blame(), |it| it.host);
        let cause = Cause::ActorUnavailable { may_have_run: run.was_sent };
        failing::failure(state, call, node, cause)
    };
    failing::fail(state, call, failure, services);
}

pub(super) fn tick(state: &mut OwnerState, gap: Duration, cx: &mut Context) {
    if state.is_suspended() {
        return;
    }
    let OwnerState { actors: Actors { lines, due, .. }, tasks, results, .. } = state;
    let mut overdue = Vec::new();
    lines.retain(|&actor, line| {
        if !line.is_empty() {
            line.last_used = cx.now;
            overdue.extend(watch(line, gap, results.job, cx).then_some(actor));
            hurrying::tick(line, tasks, results, cx);
            line.holds.ask_if_due(actor, results.owner.process, cx);
            if !std::mem::replace(&mut line.is_due, true) {
                due.push_back(actor);
            }
        }
        line.is_due || cx.now - line.last_used < ADDRESS_KEPT_FOR
    });
    overdue.into_iter().for_each(|actor| on_overdue(state, actor, cx));
}

/// Keeps track of whether a line's actor is within reach. Returns true, now and then, once its calls have waited too long.
fn watch(line: &mut Line, gap: Duration, job: JobId, cx: &mut Context) -> bool {
    let owner = line.actor.owner;
    if cx.roster.is_dead(owner.node) && !may_return(owner, cx) {
        line.status = Some(lives::dead(line.actor, ActorEnd::OwnerLost));
    }
    let hosts = [line.address(), line.sent_to.filter(|_| !line.sent.is_empty())];
    hosts.into_iter().flatten().for_each(|it| cx.expect_owner(it.host));
    if let Some(address) = line.address().filter(|it| !is_silent(it.host, cx)) {
        line.unavailable_for = Duration::ZERO;
        // The host reports the actor's death only to the calls that it has.
        if line.sent.is_empty() && line.ask_at <= cx.now {
            cx.expect_owner(owner.node);
            if is_silent(owner.node, cx) { line.ask_host(address, cx) } else { line.ask(cx) }
        }
        return false;
    }
    cx.expect_owner(owner.node);
    let is_owner_silent = is_silent(owner.node, cx);
    // A job waits for its own driver. If that does not return, the job ends.
    let is_worth_waiting = match line.status {
        _ if is_owner_silent => owner.node == job.driver() && line.address().is_none(),
        None => !line.has_started,
        ref status => *status == Some(ActorStatus::Starting),
    };
    line.unavailable_for =
        if is_worth_waiting { Duration::ZERO } else { line.unavailable_for + gap.min(OWN_PAUSE) };
    if cx.now < line.ask_at {
        return false;
    }
    if is_owner_silent {
        line.ask_at = cx.now + ASK_EVERY;
    } else {
        line.ask(cx);
    }
    // A driver that hears nobody is probably the one that is cut off.
    line.unavailable_for >= UNAVAILABLE_AFTER && cx.suspicion.is_in_touch(cx.now)
}

/// The actor has long been silent or restarting. Fails the unsent calls that may fail, and shows the others' readers the silence.
fn on_overdue(state: &mut OwnerState, actor: ActorId, cx: &Context) {
    let OwnerState { actors, tasks, results, .. } = state;
    let (line, owner) = (actors.lines.get_mut(&actor).expect("it has calls"), actor.owner.node);
    // A retry is of use only if the owner is there to restart the actor, or if only its address is lacking.
    let lacks_address =
        line.address().or(line.sent_to).is_none() && line.unavailable_for < DRIVER_GRACE_PERIOD;
    let may_retry = !is_silent(owner, cx) || owner == results.job.driver() || lacks_address;
    // One that has been given its last retry has yet to use it.
    let has_retries = |call| tasks.get(call).is_some_and(|it| it.template.max_retries != Some(0));
    let is_awaited = |call: TaskSeq| {
        tasks.get(call).is_some_and(|it| it.run.is_some() && it.outputs(call).any(|it| results.is_held(it)))
    };
    let is_drivers = results.owner.process == ProcessId::DRIVER;
    // A verdict on the actor's driver has ended its process, and nobody is there to restart it.
    let ends =
        |&call: &TaskSeq| cx.roster.is_dead(owner) || (is_drivers && !has_retries(call) && is_awaited(call));
    line.failing.extend(line.unsent.iter().copied().filter(ends));
    line.unsent.retain(|call| !ends(call));

    let node = line.node_to_blame();
    if !is_silent(node, cx) {
        return;
    }
    let sent = line.sent.iter().map(|&(_, call)| call);
    let sent =
        sent.filter(|&call| !may_retry || tasks.get(call).is_some_and(|it| rule::retries_left(it) == 0));
    let unsent = line.unsent.iter().copied().filter(|&call| !may_retry || !has_retries(call));
    let shown =
        sent.chain(unsent).filter(|&call| is_awaited(call) && tasks.phase(call) != Some(Phase::Stalled));
    for call in shown.collect::<Vec<_>>() {
        let cause = Cause::ActorUnavailable { may_have_run: state.tasks.run(call).was_sent };
        let failure = Arc::unwrap_or_clone(failing::failure(state, call, node, cause));
        shelving::show(state, call, &failure.provisional(), cx.now);
    }
}

/// A driver that hears nobody suspects nobody, so this does not rely on suspicion alone.
fn is_silent(node: NodeId, cx: &Context) -> bool {
    cx.roster.is_dead(node)
        || cx.suspicion.is_suspect(node)
        || cx.suspicion.unproven(node, cx.now) >= SUSPECT_AFTER
}
