//! The actors that an owner has created, and the calls that it makes to any actor.
//!
//! | File | Subject |
//! |---|---|
//! | `lives` | whether an actor is up, starts again or is dead |
//! | `line`, `calls` | the order of one caller's calls to one actor, and when each is sent |
//! | `holds` | a retry's calls that must follow those of a try that raised |
//! | `answers` | what becomes of a call that was sent |
//! | `hurrying` | calls that stand still for want of a named resource |
//!
//! Both are tasks in the owner's table, so they hold their arguments, wait for their inputs and fail as any task does.

pub(super) mod answers;
pub(super) mod calls;
mod holds;
mod hurrying;
mod line;
pub(super) mod lives;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::retries::rule;
use super::state::OwnerState;
use super::tasks::{Phase, Run, ending, starting};
use super::{Owner, Owners};
use crate::context::Context;
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::SlotId;
use crate::{
    ActorAddress, ActorEnd, ActorId, ActorStatus, Ancestors, Ancestry, AttemptId, AttemptName, CallEnd,
    CallOrigin, Fence, Killing, Message, NodeId, OwnerId, Rank, Role, TaskId, TaskSeq, Time,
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
    caller: line::Caller,
    /// Whether the owner's process is itself an actor. It is known from its first call.
    pub is_of_actor: bool,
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

/// The attempt is not its task's first. Its calls, and those of its descendants, say so to each actor.
pub(super) fn fence_earlier_attempts(run: &mut Run, attempt: AttemptName, services: &Services) {
    let (placement, now, ancestors) =
        (&services.placement, services.cx.now, services.leases.ancestors_of(attempt.task));
    let Ancestry { fences, indirect, .. } = Arc::make_mut(run.ancestry.get_or_insert_default());
    fences.retain(|fence| fence.attempt.task != attempt.task);
    // As with the ancestors themselves, a distant one that has counted is left out.
    let is_named = |fence: &Fence| ancestors.names().iter().chain(&*indirect).any(|&it| it == fence.attempt);
    let distant = ..fences.len().saturating_sub(Ancestors::NEAREST);
    fences.extract_if(distant, |fence| !is_named(fence)).for_each(drop);
    let held = placement.calls_left_before(attempt, now).map(|(actor, _)| actor).collect();
    fences.push(Fence { attempt, spared: placement.counted_attempts(attempt.task), held });
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    let gap = services.cx.now - std::mem::replace(&mut state.actors.ticked, services.cx.now);
    lives::tick(state, services);
    answers::fetch_again(state, services);
    calls::tick(state, gap, &mut services.cx);
}

impl Owner {
    /// Call it before submitting a call. Returns whether that may be this attempt's first of the actor.
    pub fn note_caller(
        &mut self,
        actor: ActorId,
        (attempt, task): (Option<SlotId>, Option<TaskId>),
        is_actor: bool,
        origin: impl FnOnce() -> Option<CallOrigin>,
    ) -> bool {
        let actors = &mut self.state.actors;
        if std::mem::replace(&mut actors.caller.attempt, attempt) != attempt {
            actors.caller.origin = origin().map(Arc::new);
        }
        (actors.caller.task, actors.is_of_actor) = (task, is_actor);
        actors.lines.get(&actor).is_none_or(|line| line.last_attempt != attempt)
    }

    /// The attempt's unfinished calls, in their order for each actor.
    pub fn calls_left_by(&self, attempt: SlotId) -> impl Iterator<Item = TaskId> {
        let lines = self.state.actors.lines.values().filter(move |line| line.last_attempt == Some(attempt));
        lines.flat_map(line::Line::calls_of_last_attempt).map(|call| self.state.results.owner.task(call))
    }

    /// Whether it is a call that its actor's worker has yet to be given. It may ask the actor's node.
    pub fn is_call_unstarted(&mut self, call: TaskSeq, cx: &mut Context) -> bool {
        let Some(task) = self.state.tasks.get(call).filter(|task| task.template.role == Role::Method) else {
            return false;
        };
        match task.phase() {
            None | Some(Phase::Securing { .. }) => false,
            Some(Phase::Called(attempt)) => !self
                .state
                .actors
                .lines
                .get_mut(&task.actor())
                .expect("it has calls")
                .has_started(attempt, cx),
            Some(_) => true,
        }
    }

    /// For each actor, the last of these that is a call to it and has yet to start.
    pub fn unstarted_calls(&mut self, tasks: &[TaskId], cx: &mut Context) -> BTreeMap<ActorId, TaskId> {
        let mut calls = BTreeMap::new();
        for &task in tasks {
            if task.owner == self.state.results.owner && self.is_call_unstarted(task.seq, cx) {
                calls.insert(self.state.tasks.task(task.seq).actor(), task);
            }
        }
        calls
    }

    pub fn hurry_call(&mut self, call: TaskSeq, rank: Rank, services: &mut Services) {
        let state = &mut self.state;
        if state.tasks.phase(call).is_some() && starting::hurry_task(state, call, rank, services) {
            for input in state.tasks.task(call).needed().to_vec() {
                starting::hurry(state, input, rank, services);
            }
        }
    }

    pub fn lift_hold(&mut self, actor: ActorId, retry: AttemptName) {
        if self.state.actors.lines.contains_key(&actor) {
            let line = self.state.actors.wake(actor);
            line.holds.lift(retry).into_iter().for_each(|call| line.note_ready(call));
        }
    }

    pub fn on_calls_started(&mut self, actor: ActorId, before: AttemptId) {
        if let Some(line) = self.state.actors.lines.get_mut(&actor) {
            line.started_before = line.started_before.max(before);
        }
    }

    pub fn on_epoch_over(&mut self, actor: ActorId, epoch: AttemptId, cx: &mut Context) {
        let line = self.state.actors.lines.get_mut(&actor);
        if let Some(line) = line.filter(|line| line.address().is_some_and(|it| it.epoch == epoch)) {
            line.ended = epoch;
            line.ask_afresh(cx);
        }
    }

    /// The attempt that made the call has been given up. One that has been sent is left to the actor's fences, and is not sent again.
    pub fn withdraw_call(&mut self, call: TaskSeq, services: &mut Services) {
        match self.state.tasks.phase(call) {
            None | Some(Phase::Securing { .. }) => {}
            Some(Phase::Called(_)) => _ = calls::wake_line_of(&mut self.state, call).withdrawn.insert(call),
            Some(_) => self.give_up(call, services),
        }
    }

    /// The attempt that made an unfinished call, unless the call has been withdrawn.
    pub fn maker_of_call(&self, call: TaskSeq) -> Option<AttemptName> {
        let task = self.state.tasks.get(call)?;
        let maker = task.run.as_ref()?.origin.as_ref()?.attempts.names().last().copied();
        maker.filter(|_| !self.state.actors.lines[&task.actor()].withdrawn.contains(&call))
    }

    /// The owner's process is an actor with no handle left.
    pub fn on_own_actor_retiring(&mut self, now: Time) {
        self.state.actors.lives_end_at.get_or_insert(now + lives::RETIRE_WITHIN);
    }

    /// Whether that is the actor's current attempt.
    pub fn is_actor_placed(&self, actor: TaskSeq, address: ActorAddress) -> bool {
        self.state.tasks.phase(actor) == Some(Phase::Placed(address.host, address.epoch))
    }

    pub fn has_attempt(&self, actor: TaskSeq) -> bool {
        matches!(self.state.tasks.phase(actor), Some(Phase::Placed(..)))
    }

    pub fn is_suspended(&self) -> bool {
        self.state.is_suspended()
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
