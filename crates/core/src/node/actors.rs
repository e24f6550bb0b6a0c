//! Routes what processes and nodes say about actors.

use super::Node;
use super::descendants::report_unstarted_calls;
use crate::signal::{ReadId, SlotId};
use crate::{
    ActorAddress, ActorId, ActorMessage, ActorRequest, AttemptId, CallEnd, Caller, Killing, Life, Message,
    NodeId, Outcome, OwnerId, ProcessId, Reply, TaskId, Violation, Wanter, require,
};

impl Node {
    pub(super) fn on_actor_request(&mut self, process: ProcessId, request: ActorRequest) {
        let services = &mut self.services;
        let worker = OwnerId { node: services.cx.me.node, process };
        match request {
            ActorRequest::Kill(actor, how) => {
                if self.runner.allows_submit(process, Caller::Other, &mut services.cx)
                    && self.allows_use_of_actors(process)
                {
                    let how = if how == Killing::Exit && self.runner.is_moving(process) {
                        Killing::Move
                    } else {
                        how
                    };
                    let services = &mut self.services;
                    services.cx.send(actor.owner.node, Message::Actor(ActorMessage::Kill(actor, how)));
                    self.owners.of(process).expect("it is alive").forget_actors_address(actor, services);
                }
            }
            ActorRequest::Name(request, question) => {
                if self.allows_use_of_actors(process) {
                    self.ask_for_name(Wanter { worker, request }, question.0, question.1);
                }
            }
            ActorRequest::WasRestarted(request) => match self.runner.actor_of(process) {
                Some((life, actor)) => {
                    let question = ActorMessage::AskIfRestarted(Wanter { worker, request }, actor);
                    services.cx.send(life.submitter, Message::Actor(question));
                }
                None => services.cx.reply(process, Reply::whether(request, false)),
            },
            ActorRequest::Serve { concurrency } => {
                self.runner.on_serving(process, concurrency, &mut services.cx)
            }
            ActorRequest::Retry(request, turn) => {
                self.runner.ask_to_retry(process, request, turn, &mut services.cx)
            }
            ActorRequest::Done(turn, ending) => self.runner.on_call_done(process, turn, ending, services),
        }
    }

    pub(super) fn on_actor_message(&mut self, from: NodeId, message: ActorMessage) {
        let services = &mut self.services;
        let sender = |process| OwnerId { node: from, process };
        match message {
            ActorMessage::Up { actor, epoch, concurrency } => {
                self.on_actor_up(actor, ActorAddress { host: from, epoch, concurrency })
            }
            ActorMessage::Retire(attempt) => {
                let process = self.runner.retire_actor(SlotId { submitter: from, attempt }, &mut services.cx);
                if let Some(owner) = process.and_then(|it| self.owners.of(it)) {
                    owner.on_own_actor_retiring(services.cx.now);
                }
            }
            ActorMessage::Move(attempt) => self.runner.move_actor(SlotId { submitter: from, attempt }),
            ActorMessage::AskIfRestarted(asker, actor) => {
                let was = self.owners.get(actor.owner).is_some_and(|it| it.was_actor_restarted(actor.seq));
                services.cx.send(from, Message::Actor(ActorMessage::WasRestarted(asker, was)));
            }
            ActorMessage::WasRestarted(Wanter { worker, request }, was) => {
                if self.runner.actor_of(worker.process).is_some_and(|(life, _)| life.submitter == from) {
                    services.cx.reply(worker.process, Reply::whether(request, was));
                }
            }
            ActorMessage::Kill(actor, how) => {
                if let Some(owner) = self.owners.get_mut(actor.owner) {
                    owner.kill_actor(actor.seq, how, services);
                }
            }
            // Others may now put state in it, so it must not end with the attempt that created it. But if they would run again
            // with that attempt, they must not find their own state there.
            ActorMessage::UsedBy(actor, root) => {
                if services.leases.ancestors_of(actor).names().first().map(|it| it.task) != root {
                    services.leases.remove_child(actor);
                }
            }
            ActorMessage::HurryStart(actor, rank) => {
                if let Some(owner) = self.owners.get(actor.owner) {
                    owner.hurry_start(actor, rank, &mut services.cx);
                }
            }
            ActorMessage::Find { actor, caller, ended } => {
                self.owners.find_actor(actor, sender(caller), ended, services)
            }
            ActorMessage::Found { actor, caller, status } => {
                if let Some(owner) = self.owners.of(caller) {
                    owner.on_actor_found(actor, status, services);
                }
            }
            ActorMessage::Call(call) => self.runner.on_call(call, services),
            ActorMessage::Cancel { life, caller, attempt } => {
                self.runner.cancel_call(life, sender(caller), attempt, services)
            }
            ActorMessage::Inherit { life, rank } => self.runner.let_actor_inherit(life, rank, &services.cx),
            ActorMessage::Lend { life, input } => self.runner.lend_for_input(life, input, &mut services.cx),
            ActorMessage::AskToRetry(attempt) => {
                let may = services.placement.calls.task_of(from, attempt).is_some_and(|call| {
                    self.owners
                        .get_mut(call.owner)
                        .is_some_and(|it| it.retry_call(call.seq, attempt, services))
                });
                services.cx.send(from, Message::Actor(ActorMessage::MayRetry(attempt, may)));
            }
            ActorMessage::MayRetry(attempt, may) => {
                self.runner.on_leave_to_retry(SlotId { submitter: from, attempt }, may, &mut services.cx)
            }
            ActorMessage::AskIfWanted(life, attempt) => self.say_if_wanted(from, life, attempt),
            ActorMessage::IsWanted { life, caller, attempt } => {
                self.runner.on_call_wanted(life, sender(caller), attempt, services)
            }
            ActorMessage::Ended(attempt, end) => {
                let call = services.placement.calls.remove(from, attempt).expect("a call ends once");
                self.owners.on_call_ended(from, (attempt, call), Some(end), services);
            }
            ActorMessage::AskIfStarted { actor, caller, epoch, last } => {
                let life = Life { owner: actor.owner.node, epoch };
                let before = self.runner.started_before(life, sender(caller), last);
                services.cx.send(from, Message::Actor(ActorMessage::HaveStarted { actor, caller, before }));
            }
            ActorMessage::HaveStarted { actor, caller, before } => {
                if let Some(owner) = self.owners.of(caller) {
                    owner.on_calls_started(actor, before);
                }
            }
            ActorMessage::AskIfUp { actor, caller, epoch } => {
                if !self.runner.is_up(Life { owner: actor.owner.node, epoch }) {
                    services.cx.send(from, Message::Actor(ActorMessage::EpochOver { actor, caller, epoch }));
                }
            }
            ActorMessage::EpochOver { actor, caller, epoch } => {
                if let Some(owner) = self.owners.of(caller) {
                    owner.on_epoch_over(actor, epoch, &mut services.cx);
                }
            }
            ActorMessage::HasUnstartedCalls { attempt, actor, last } => {
                let task =
                    services.placement.on_unstarted_call((from, attempt), (actor, last), services.cx.now);
                if let Some((parent, _)) = task.and_then(|task| services.leases.parent_of(task)) {
                    report_unstarted_calls(parent, (actor, last), &mut services.cx);
                }
            }
            ActorMessage::AskIfHeld { retry, actor, caller, rank } => {
                let earlier = services.placement.calls_left_before(retry, services.cx.now);
                let calls: Vec<_> = earlier.filter(|it| it.0 == actor).map(|(_, call)| call).collect();
                if calls.is_empty() {
                    services.cx.send(from, Message::Actor(ActorMessage::NotHeld { retry, actor, caller }));
                }
                for (call, rank) in calls.into_iter().filter_map(|call| Some((call, rank?))) {
                    services.cx.send(call.owner.node, Message::Actor(ActorMessage::HurryCall(call, rank)));
                }
            }
            ActorMessage::HurryCall(call, rank) => {
                if let Some(owner) = self.owners.get_mut(call.owner) {
                    owner.hurry_call(call.seq, rank, services);
                }
            }
            ActorMessage::NotHeld { retry, actor, caller } => {
                if let Some(owner) = self.owners.of(caller) {
                    owner.lift_hold(actor, retry);
                }
            }
            ActorMessage::Name(message) => self.on_name_message(from, *message),
        }
    }

    fn say_if_wanted(&mut self, host: NodeId, life: Life, attempt: AttemptId) {
        let Some(call) = self.services.placement.calls.task_of(host, attempt) else { return };
        let is_given_up = match self.owners.get(call.owner).and_then(|owner| owner.maker_of_call(call.seq)) {
            Some(maker) => self.runner.has_been_given_up(maker.into(), &self.services),
            None => Some(true),
        };
        let caller = call.owner.process;
        match (is_given_up, self.owners.get_mut(call.owner)) {
            (None, _) => {}
            (Some(false), _) => {
                self.services.cx.send(host, Message::Actor(ActorMessage::IsWanted { life, caller, attempt }))
            }
            (Some(true), Some(owner)) => owner.give_up(call.seq, &mut self.services),
            (Some(true), None) => {
                self.services.cx.send(host, Message::Actor(ActorMessage::Cancel { life, caller, attempt }))
            }
        }
    }

    /// From then on the process has state, and so have the reads that it has open.
    pub(super) fn allows_use_of_actors(&mut self, process: ProcessId) -> bool {
        let had_state = self.runner.has_state(process);
        let is_allowed = self.runner.allows_use_of_actors(process, &mut self.services.cx);
        if is_allowed && !had_state {
            self.note_state(process);
        }
        is_allowed
    }

    /// A task that is owned here has used an actor, or has a descendant that has.
    pub(super) fn on_child_used_actors(&mut self, child: TaskId) {
        if let Some((slot, task)) = self.services.leases.note_use_of_actors(child)
            && let Some(process) = self.runner.on_descendant_used_actors(slot, task, &mut self.services.cx)
        {
            self.note_state(process);
        }
    }

    pub(super) fn note_state(&mut self, process: ProcessId) {
        self.runner
            .open_reads(process)
            .for_each(|request| self.reads.note_state(ReadId { process, request }));
    }

    /// Call it before the process's owner submits a call of this actor.
    pub(super) fn on_calling(&mut self, process: ProcessId, actor: ActorId, caller: Caller) {
        let (attempt, task) = self.runner.running_attempt(process).unzip();
        let task = task.filter(|_| caller == Caller::Task);
        let origin = || self.runner.origin_of_calls(attempt?, &self.services.cx);
        let owner = self.owners.of(process).expect("it is alive");
        if owner.note_caller(actor, (attempt, task), self.runner.is_actor(process), origin) {
            self.report_use_of_actor(process, actor);
        }
    }

    pub(super) fn report_use_of_actor(&mut self, process: ProcessId, actor: ActorId) {
        if actor.owner.process == ProcessId::DRIVER {
            return;
        }
        let cx = &mut self.services.cx;
        let attempt =
            self.runner.running_attempt(process).and_then(|(slot, _)| self.runner.as_parent(slot, cx));
        let root = attempt.and_then(|it| Some(it.line.names().first()?.task));
        cx.send(actor.owner.node, Message::Actor(ActorMessage::UsedBy(actor, root)));
    }

    /// One of the two nodes has died, so no call between them will be answered.
    pub(super) fn part_calls_from(&mut self, node: NodeId) {
        for call in self.services.placement.calls.remove_all(node) {
            self.owners.prolong_cover(call.1, &mut self.services);
            self.owners.on_call_ended(node, call, None, &mut self.services);
        }
    }

    /// See `admission.rs`.
    pub(super) fn admit_actor_message(
        &mut self,
        from: NodeId,
        message: &ActorMessage,
    ) -> Result<(), Violation> {
        match message {
            ActorMessage::Call(call) => {
                require(call.task.owner.node == from, "a call in the name of a process on another node")?;
                self.admission.check_order(from, call.id)
            }
            ActorMessage::Found { actor, .. } => {
                require(actor.owner.node == from, "news of another node's actor")
            }
            ActorMessage::Ended(attempt, end) => {
                let call = self.services.placement.calls.task_of(from, *attempt);
                let call = call.ok_or(Violation("the end of a call that is not outstanding"))?;
                let (CallEnd::Finished(outcome) | CallEnd::Abandoned(outcome)) = end else { return Ok(()) };
                let Outcome::Returned { outputs, .. } = outcome else { return Ok(()) };
                let returns = self.owners.get(call.owner).and_then(|owner| owner.returns_of(call.seq));
                require(returns.is_none_or(|returns| outputs.len() == returns), "the wrong number of outputs")
            }
            _ => Ok(()),
        }
    }
}
