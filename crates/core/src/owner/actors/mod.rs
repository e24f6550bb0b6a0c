//! The actors that an owner has created, and the calls that it makes to any actor.
//!
//! | File | Subject |
//! |---|---|
//! | `lives` | whether an actor is up, starts again or is dead |
//! | `line`, `calls` | the order of one caller's calls to one actor, and when each is sent |
//! | `earlier_tries` | the order between the calls of two attempts of one task |
//! | `answers` | what becomes of a call that was sent |
//! | `hurrying` | calls that stand still for want of a named resource |
//!
//! Both are tasks in the owner's table, so they hold their arguments, wait for their inputs and fail as any task does.

pub(super) mod answers;
pub(super) mod calls;
mod earlier_tries;
mod hurrying;
mod line;
pub(super) mod lives;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::retries::rule;
use super::state::OwnerState;
use super::tasks::{Phase, Run, Tasks, ending};
use super::{Owner, Owners};
use crate::context::Context;
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::SlotId;
use crate::{
    ActorAddress, ActorEnd, ActorId, ActorMessage, ActorStatus, AttemptId, CallEnd, Cancellation, Killing,
    LeftCalls, Message, NodeId, OwnerId, Rank, Role, TaskId, TaskSeq, Time,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Actors {
    /// One for each life that has a run.
    lives: BTreeMap<TaskSeq, lives::Life>,
    lines: BTreeMap<ActorId, line::Line>,
    /// The lines that may have a call to send or to fail.
    due: VecDeque<ActorId>,
    unfetched: Vec<answers::Unfetched>,
    ticked: Time,
    /// A retired actor's tasks and results outlast it. Its own actors must not, since they may hold each other for ever.
    lives_end_at: Option<Time>,
    /// That of the owner's latest call.
    origin: line::Origin,
    /// Whether its process runs tasks, and so is neither a driver nor an actor.
    pub are_calls_of_tasks: bool,
}

impl Actors {
    pub fn is_idle(&self) -> bool {
        self.due.is_empty()
    }

    pub fn len(&self) -> usize {
        self.lives.len() + self.lines.len() + self.unfetched.len()
    }
}

/// A life or a call has been submitted, and has a run.
pub(super) fn on_submitted(state: &mut OwnerState, seq: TaskSeq, role: Role, services: &mut Services) {
    match role {
        Role::Task => {}
        Role::Actor { is_named } => lives::on_submitted(state, seq, is_named),
        Role::Method => calls::on_submitted(state, seq, &mut services.cx),
    }
}

/// A task has all its inputs. Returns whether it now waits here, rather than for room on a node.
pub(super) fn take_over(state: &mut OwnerState, seq: TaskSeq) -> bool {
    let is_taken = match state.tasks.task(seq).template.role {
        Role::Task => false,
        Role::Actor { .. } => lives::awaits_name(state, seq),
        Role::Method => {
            calls::wake_line_of(state, seq).note_ready(seq);
            true
        }
    };
    if is_taken {
        state.tasks.run(seq).phase = Phase::AwaitingActor;
    }
    is_taken
}

/// A task's run has ended in this phase.
pub(super) fn on_run_ended(
    state: &mut OwnerState,
    seq: TaskSeq,
    role: Role,
    phase: Phase,
    services: &mut Services,
) {
    match role {
        Role::Task => {}
        Role::Actor { .. } => lives::on_run_ended(state, seq, &mut services.cx),
        Role::Method => calls::on_run_ended(state, seq, phase, &mut services.cx),
    }
}

/// An attempt is about to take the place of the earlier ones. It does what their nodes would have, had they lived.
pub(super) fn withdraw_descendants_calls(run: &mut Run, cx: &mut Context) {
    for calls in std::mem::take(&mut run.descendants_calls) {
        cx.send(calls.caller.node, Message::Actor(ActorMessage::Withdraw(calls)));
        Arc::make_mut(run.ancestry.get_or_insert_default()).left_calls.push(calls);
    }
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    let gap = services.cx.now - std::mem::replace(&mut state.actors.ticked, services.cx.now);
    lives::tick(state, services);
    answers::fetch_again(state, services);
    calls::tick(state, gap, &mut services.cx);
}

fn held_up(line: &line::Line, tasks: &Tasks) -> Vec<TaskSeq> {
    line.held_up_of_last_attempt(|call| matches!(tasks.phase(call), None | Some(Phase::AwaitingActor)))
}

impl Owner {
    /// Call it before submitting a call. Returns whether that may be this attempt's first of the actor.
    pub fn note_caller(
        &mut self,
        actor: ActorId,
        attempt: Option<SlotId>,
        task: Option<TaskId>,
        left_calls: &[LeftCalls],
    ) -> bool {
        let left_calls = left_calls.iter().copied().filter(|it| it.actor == actor).collect();
        self.state.actors.origin = line::Origin { attempt, task, left_calls };
        self.state.actors.lines.get(&actor).is_none_or(|line| line.last_attempt != attempt)
    }

    pub fn note_kind_of_caller(&mut self, runs_tasks: bool) {
        self.state.actors.are_calls_of_tasks = runs_tasks;
    }

    /// Cancels the attempt's calls from the first that is held up. Those that only lack an address still go.
    pub fn withdraw_calls_of(&mut self, attempt: SlotId, services: &mut Services) {
        let OwnerState { actors, tasks, .. } = &self.state;
        let lines = actors.lines.values().filter(|line| line.last_attempt == Some(attempt));
        for call in lines.flat_map(|line| held_up(line, tasks)).collect::<Vec<_>>() {
            self.cancel(call.first_output(), Cancellation { force: false, recursive: false }, services);
        }
    }

    /// Cancels those of them that are unsent.
    pub fn withdraw_left_calls(&mut self, calls: LeftCalls, services: &mut Services) {
        let unsent = self.state.actors.lines.get(&calls.actor).into_iter().flat_map(|line| &line.unsent);
        for call in unsent.copied().filter(|&call| calls.contains(call)).collect::<Vec<_>>() {
            self.cancel(call.first_output(), Cancellation { force: false, recursive: false }, services);
        }
    }

    pub fn hurry_left_calls(&self, calls: LeftCalls, rank: Rank, cx: &mut Context) {
        if let Some(line) = self.state.actors.lines.get(&calls.actor) {
            hurrying::hurry_inputs(line, ..=calls.last, &self.state.tasks, rank, cx);
        }
    }

    pub fn is_any_held_up(&self, calls: LeftCalls) -> bool {
        !held_up(&self.state.actors.lines[&calls.actor], &self.state.tasks).is_empty()
    }

    /// The attempt's unfinished calls, for each actor.
    pub fn calls_left_by(&self, attempt: SlotId) -> Vec<LeftCalls> {
        let lines = self.state.actors.lines.values().filter(|line| line.last_attempt == Some(attempt));
        let left = |line: &line::Line| {
            let (first, last) = line.left_by_last_attempt()?;
            Some(LeftCalls { actor: line.actor, caller: self.state.results.owner, first, last })
        };
        lines.filter_map(left).collect()
    }

    /// An attempt of this task has left these calls, which those of its later attempts must follow.
    pub fn on_calls_left(&mut self, task: TaskSeq, calls: Vec<LeftCalls>) {
        if self.state.tasks.phase(task).is_some() {
            let run = self.state.tasks.run(task);
            run.descendants_calls.retain(|it| !calls.contains(it));
            Arc::make_mut(run.ancestry.get_or_insert_default()).left_calls.extend(calls);
        }
    }

    /// Finished descendants of this task's running attempt have left these calls held up.
    pub fn on_calls_left_under(&mut self, task: TaskSeq, calls: Vec<LeftCalls>) {
        if self.state.tasks.phase(task).is_some() {
            self.state.tasks.run(task).descendants_calls.extend(calls);
        }
    }

    /// `None` while one of these calls of this owner's is unsent. Otherwise, whether any is unfinished.
    pub fn has_sent(&self, calls: LeftCalls) -> Option<bool> {
        let Some(line) = self.state.actors.lines.get(&calls.actor) else { return Some(false) };
        let is_unsent = |&call: &TaskSeq| calls.contains(call) && self.state.tasks.phase(call).is_some();
        (!line.unsent.iter().any(is_unsent)).then(|| line.sent.iter().any(|&(_, call)| calls.contains(call)))
    }

    pub fn on_earlier_calls_started(&mut self, calls: LeftCalls) {
        if self.state.actors.lines.contains_key(&calls.actor) {
            self.state.actors.wake(calls.actor).on_earlier_calls_started(calls);
        }
    }

    /// The owner's process is an actor with no handle left.
    pub fn on_own_actor_retiring(&mut self, now: Time) {
        self.state.actors.lives_end_at.get_or_insert(now + lives::RETIRE_WITHIN);
    }

    pub fn on_actor_up(&mut self, actor: TaskSeq, address: ActorAddress, services: &mut Services) {
        lives::on_up(&mut self.state, actor, address, &mut services.cx);
    }

    /// An actor never gives back what it holds, so one that needs named resources must not become an heir itself.
    pub fn hurry_start(&self, actor: ActorId, rank: Rank, cx: &mut Context) {
        let Some(life) = self.state.tasks.get(actor.seq).filter(|it| it.run.is_some()) else { return };
        let itself = life.template.needs.named.is_empty().then(|| actor.first_output());
        for result in life.inputs().iter().copied().chain(itself) {
            cx.send(result.owner.node, Message::Hurry { result, rank });
        }
    }

    pub fn on_actor_named(&mut self, actor: TaskSeq) {
        lives::on_named(&mut self.state, actor);
    }

    pub fn kill_actor(&mut self, actor: TaskSeq, how: Killing, services: &mut Services) {
        lives::kill(&mut self.state, actor, how, services);
    }

    pub fn was_actor_restarted(&self, actor: TaskSeq) -> bool {
        lives::was_restarted(&self.state, actor)
    }

    /// Whether the actor may yet answer a call.
    pub fn is_actor_alive(&self, actor: TaskSeq) -> bool {
        lives::is_alive(&self.state, actor)
    }

    pub fn on_actor_found(&mut self, actor: ActorId, status: ActorStatus, services: &Services) {
        calls::on_found(&mut self.state, actor, status, &services.cx);
    }

    /// The process has asked for the actor to be killed, so its next call must not overtake that.
    pub fn forget_actors_address(&mut self, actor: ActorId, services: &mut Services) {
        if let Some(line) = self.state.actors.lines.get_mut(&actor) {
            line.ask_afresh(&mut services.cx);
        }
    }

    /// Counts one of a call's retries before its actor may use it. Returns whether there was one, and the call is still wanted.
    pub fn retry_call(&mut self, call: TaskSeq, attempt: AttemptId, services: &mut Services) -> bool {
        let may = self.state.tasks.phase(call) == Some(Phase::Called(attempt))
            && rule::retries_left(self.state.tasks.task(call)) > 0;
        if may {
            super::streams::attempts::on_retrying(&mut self.state, call, services);
            let run = self.state.tasks.run(call);
            run.failures = run.failures.saturating_add(1);
        }
        may
    }
}

impl Owners {
    pub fn pending_besides_lives(&self) -> usize {
        self.living.values().map(|it| it.pending_tasks().saturating_sub(it.state.actors.lives.len())).sum()
    }

    pub fn find_actor(&mut self, actor: ActorId, caller: OwnerId, ended: AttemptId, services: &mut Services) {
        let cx = &mut services.cx;
        match self.get_mut(actor.owner) {
            Some(owner) => lives::find(&mut owner.state, actor.seq, caller, ended, cx),
            None => lives::tell(caller, actor, lives::dead(actor, ActorEnd::OwnerLost), cx),
        }
    }

    /// There is no `end` if one of the two nodes has had a verdict.
    pub fn on_call_ended(
        &mut self,
        host: NodeId,
        (id, task): (AttemptId, TaskId),
        end: Option<CallEnd>,
        services: &mut Services,
    ) {
        let ended = Ended::alone(id, task);
        if let Some(owner) = self.of(task.owner.process) {
            return answers::on_ended(&mut owner.state, host, ended, end, services);
        }
        if let Some(CallEnd::Finished(outcome) | CallEnd::Abandoned(outcome)) = end {
            ending::refuse_outputs(host, ended, &outcome, &mut services.cx);
        }
        self.estates.on_attempt_ended(task.owner.process);
    }
}
