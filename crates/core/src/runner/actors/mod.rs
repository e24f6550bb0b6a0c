//! The actors that this node hosts, and the calls that are sent to them. Each call is ended exactly once.
//!
//! An actor's life is an ordinary attempt, which keeps its slot, its lease and a worker of its own. Its calls need none of those,
//! so they pass the queue by: each waits only in its actor's [inbox].

mod fences;
mod inbox;
mod lending;
pub(super) mod state;

use std::collections::BTreeMap;

use self::inbox::Inbox;
use super::halting::Halt;
use super::slot::Stage;
use super::{Producer, Runner, outputs};
use crate::context::Context;
use crate::services::Services;
use crate::signal::{Gate, SlotId, Unavailable};
use crate::timing::{SUSPECT_AFTER, WARN_UNPLACEABLE_AFTER};
use crate::{
    ActorId, ActorMessage, AttemptId, CallEnd, CallOrigin, Ending, Extent, Generator, Life, Map, Message,
    MethodCall, NodeId, Outcome, OwnerId, ProcessId, Rank, Reach, Reply, RequestId, Resources, ResultId,
    Sealed, TaskId, Time, Warning,
};

const QUEUED_LOOKED_AT: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct Hosted {
    /// The actors that are up, by the slots of their lives.
    inboxes: Map<SlotId, Inbox>,
    /// The outcomes that wait for this node to be listed. There is none if the caller's node has died meanwhile.
    withheld: BTreeMap<SlotId, Option<Withheld>>,
    /// A queued actor for which the others leave no room, at how many looks in a row, and when to look again.
    crowded_out: Option<(SlotId, u8)>,
    warn_at: Time,
}

#[derive(Clone, Debug)]
struct Withheld {
    life: SlotId,
    task: TaskId,
    outcome: Outcome,
    /// When its actor was last seen to be up.
    was_up: Time,
}

impl Hosted {
    /// The worker has taken up these handles. Returns whether it is an actor that is up, so that its calls cover them.
    pub fn cover(&mut self, life: SlotId, handles: &[ResultId]) -> bool {
        self.inboxes.get_mut(&life).map(|inbox| inbox.cover(handles)).is_some()
    }

    pub fn producer(&mut self, call: SlotId) -> Option<&mut Producer> {
        self.inboxes.values_mut().find_map(|inbox| inbox.producers.get_mut(&call))
    }

    pub fn producer_in(&mut self, life: SlotId, turn: u64) -> Option<&mut Producer> {
        let inbox = self.inboxes.get_mut(&life)?;
        let call = inbox.assigned(turn)?.id;
        inbox.producers.get_mut(&call)
    }

    /// Returns whether the outcome that waited was a call's.
    pub fn on_listed(&mut self, id: SlotId, cx: &mut Context) -> bool {
        let Some(withheld) = self.withheld.remove(&id) else { return false };
        withheld.into_iter().for_each(|it| end(id, CallEnd::Finished(it.outcome), cx));
        true
    }

    /// The worker that had this attempt has ended it, or has exited.
    pub fn on_exited(&mut self, life: SlotId, services: &mut Services) {
        if let Some(inbox) = self.inboxes.remove(&life) {
            inbox.close(services);
        }
    }

    pub fn is_idle(&self, life: SlotId) -> bool {
        self.inboxes.get(&life).is_some_and(|inbox| inbox.count_assigned() == 0)
    }

    pub fn needs_ticks(&self) -> bool {
        !self.withheld.is_empty() || self.inboxes.values().any(Inbox::needs_ticks)
    }

    /// A dead actor's calls must end, since their callers hold back later ones until they have.
    pub fn tick(&mut self, services: &mut Services) {
        self.inboxes.values_mut().for_each(|inbox| inbox.tick(services));
        let cx = &mut services.cx;
        for (&id, withheld) in &mut self.withheld {
            if let Some(it) = withheld.as_mut().filter(|it| self.inboxes.contains_key(&it.life)) {
                it.was_up = cx.now;
            } else if let Some(it) = withheld.take_if(|it| cx.now - it.was_up >= SUSPECT_AFTER) {
                end(id, CallEnd::Abandoned(it.outcome), cx);
            }
        }
    }

    pub fn on_callers_gone(&mut self, node: NodeId, services: &mut Services) {
        self.inboxes.values_mut().for_each(|inbox| inbox.forget_callers_on(node, services));
        self.withheld.iter_mut().filter(|(id, _)| id.submitter == node).for_each(|(_, it)| *it = None);
    }

    pub fn withheld(&self) -> impl Iterator<Item = (TaskId, &Outcome)> {
        self.withheld.values().flatten().map(|it| (it.task, &it.outcome))
    }

    pub fn len(&self) -> usize {
        self.inboxes.len() + self.withheld.len()
    }
}

impl From<Life> for SlotId {
    fn from(Life { owner, epoch }: Life) -> Self {
        Self { submitter: owner, attempt: epoch }
    }
}

impl From<SlotId> for Life {
    fn from(SlotId { submitter, attempt }: SlotId) -> Self {
        Self { owner: submitter, epoch: attempt }
    }
}

fn end(call: SlotId, how: CallEnd, cx: &mut Context) {
    cx.send(call.submitter, Message::Actor(ActorMessage::Ended(call.attempt, how)));
}

impl Runner {
    /// The calls that its actors' workers have are among them.
    pub fn attempts_besides_lives(&self) -> usize {
        let inboxes = &self.actors.inboxes;
        self.attempts().saturating_sub(inboxes.len())
            + inboxes.values().map(Inbox::count_assigned).sum::<usize>()
    }

    /// Warns of a queued actor that cannot start until one of those here has ended.
    pub(super) fn warn_of_crowded_actor(&mut self, cx: &mut Context) {
        if self.actors.inboxes.is_empty() || cx.now < self.actors.warn_at {
            return;
        }
        self.actors.warn_at = cx.now + WARN_UNPLACEABLE_AFTER;
        let (held, offer) = (self.pool.held_by(|it| it.is_actor), &self.pool.offer);
        let is_crowded_out = |needs: &Resources| {
            needs.cpu > offer.cpu.saturating_sub(held.cpu) || !offer.has_named(needs, &held)
        };
        let queued =
            self.slots.queue.backwards().filter_map(|(_, id, _)| Some((id, &self.slots.get(id)?.template)));
        let first =
            queued.take(QUEUED_LOOKED_AT).find(|(_, it)| it.role.is_actor() && is_crowded_out(&it.needs));
        let looks = first.map(|(id, _)| {
            (id, self.actors.crowded_out.filter(|it| it.0 == id).map_or(1, |it| it.1.saturating_add(1)))
        });
        self.actors.crowded_out = looks;
        // Another node would have taken it between two looks, if any had room.
        if let Some((_, template)) = first.filter(|_| matches!(looks, Some((_, 2)))) {
            let warning =
                Warning::NoRoomForActor { task: template.name.clone(), needs: template.needs.clone() };
            cx.send(template.job.id.driver(), Message::Warn(warning));
        }
    }

    /// Whether the process was started for an actor.
    pub fn is_actor(&self, process: ProcessId) -> bool {
        self.pool.get(process).is_some_and(|worker| worker.is_actor)
    }

    /// Whether the process's end is an owner's death. That goes for an actor, unless it is only no longer needed.
    pub fn dies_as_actor(&self, process: ProcessId) -> bool {
        let life = self.actor_of(process).and_then(|(life, _)| self.slots.get(life));
        self.is_actor(process) && !life.is_some_and(|it| it.is_retiring)
    }

    /// The actor whose life the worker is running.
    pub fn actor_of(&self, process: ProcessId) -> Option<(SlotId, ActorId)> {
        self.running_attempt(process).filter(|_| self.is_actor(process))
    }

    pub fn on_serving(&mut self, process: ProcessId, concurrency: u32, cx: &mut Context) {
        let Some((life, actor)) = self.actor_of(process) else { return };
        if self.pool.worker(process).has_met_shutdown {
            return;
        }
        self.pool.worker(process).runs_several_calls = concurrency > 1;
        self.actors.inboxes.entry(life).or_insert_with(|| {
            cx.send(
                life.submitter,
                Message::Actor(ActorMessage::Up { actor, epoch: life.attempt, concurrency }),
            );
            Inbox::new(life, process, concurrency)
        });
    }

    pub fn retire_actor(&mut self, life: SlotId, cx: &mut Context) -> Option<ProcessId> {
        let Stage::Assigned(process) = self.slots.get(life).filter(|it| it.template.role.is_actor())?.stage
        else {
            return None;
        };
        if !std::mem::replace(&mut self.slots.slot(life).is_retiring, true)
            && self.actors.inboxes.contains_key(&life)
        {
            cx.reply(process, Reply::Finish);
        }
        Some(process)
    }

    pub fn move_actor(&mut self, life: SlotId) {
        self.actors.inboxes.entry(life).and_modify(|inbox| inbox.is_moving = true);
    }

    /// Whether the process is an actor that has been told to exit so that it can move.
    pub fn is_moving(&self, process: ProcessId) -> bool {
        self.inbox_of(process).is_some_and(|inbox| inbox.is_moving) && !self.dies_as_actor(process)
    }

    /// Has the moving actors exit that have no call under way.
    pub fn retire_moving_actors(&mut self, cx: &mut Context) {
        let due = self.actors.inboxes.iter().filter(|(_, it)| it.is_moving && it.count_assigned() == 0);
        let mut due: Vec<_> = due.map(|(&life, _)| life).collect();
        due.sort_unstable();
        due.into_iter().for_each(|life| _ = self.retire_actor(life, cx));
    }

    pub fn on_call(&mut self, call: MethodCall, services: &mut Services) {
        let life = SlotId::from(call.life);
        let is_wanted = self.slots.get(life).is_some_and(|slot| slot.halt <= Some(Halt::Superseded));
        match self.actors.inboxes.get_mut(&life).filter(|_| is_wanted) {
            Some(inbox) => inbox.add(call, services),
            None => end(inbox::id_of(&call), CallEnd::NoActor, &mut services.cx),
        }
    }

    pub fn is_up(&self, life: Life) -> bool {
        self.actors.inboxes.contains_key(&life.into())
    }

    /// The attempt before which none of the caller's calls, up to the `last`, is waiting here.
    pub fn started_before(&self, life: Life, caller: OwnerId, last: AttemptId) -> AttemptId {
        let first = self.actors.inboxes.get(&life.into()).and_then(|inbox| inbox.first_waiting(caller));
        first.unwrap_or(AttemptId(last.0.saturating_add(1)))
    }

    /// What the calls that a running attempt makes say of it.
    pub fn origin_of_calls(&self, attempt: SlotId, cx: &Context) -> Option<CallOrigin> {
        let ancestry = self.slots.get(attempt)?.attempt.ancestry.as_deref();
        let (indirect, fences) =
            ancestry.map(|it| (it.indirect.clone(), it.fences.clone())).unwrap_or_default();
        Some(CallOrigin { attempts: self.as_parent(attempt, cx)?.line, indirect, fences })
    }

    /// Whether an attempt, which may have ended, has been given up. `None` if it has not, but its lease is over.
    pub fn has_been_given_up(&self, id: SlotId, services: &Services) -> Option<bool> {
        let leases = &services.leases;
        let lease_ends = match self.slots.get(id) {
            Some(slot) => slot.lease_ends(id, services),
            None => leases.parent(id).filter(|it| it.is_leased).map(|it| leases.end(id, it.terms.level)),
        };
        let is_given_up = self.is_given_up(id) || leases.is_revoked(id);
        (is_given_up || lease_ends.is_none_or(|end| services.cx.now < end)).then_some(is_given_up)
    }

    pub fn on_call_wanted(
        &mut self,
        life: Life,
        caller: OwnerId,
        attempt: AttemptId,
        services: &mut Services,
    ) {
        if let Some(inbox) = self.actors.inboxes.get_mut(&life.into()) {
            inbox.on_wanted(caller, attempt, services);
        }
    }

    pub fn cancel_call(&mut self, life: Life, caller: OwnerId, attempt: AttemptId, services: &mut Services) {
        if let Some(inbox) = self.actors.inboxes.get_mut(&life.into()) {
            inbox.cancel(caller, attempt, services);
        }
    }

    pub fn on_call_input(
        &mut self,
        (life, number, index): (SlotId, u64, u32),
        extent: Result<Extent, Unavailable>,
        services: &mut Services,
    ) {
        match self.actors.inboxes.get_mut(&life) {
            Some(inbox) => inbox.on_input(number, index, extent, services),
            None => services.store.unpin_if_acquired(extent),
        }
    }

    /// Whether the process is an actor that has finished its constructor.
    pub fn is_serving(&self, process: ProcessId) -> bool {
        self.inbox_of(process).is_some()
    }

    /// Whether it is an actor, and all its calls still have callers to cover the handles in their arguments.
    pub fn has_covered_calls(&self, process: ProcessId) -> bool {
        self.inbox_of(process).is_some_and(Inbox::has_all_callers)
    }

    /// Whether a worker here has the actor's life, and has yet to exit.
    pub fn has_process_of(&self, actor: ActorId) -> bool {
        let mut lives = self.pool.iter().filter_map(|worker| self.slots.get(worker.running()?));
        lives.any(|slot| slot.attempt.task == actor)
    }

    /// An actor works for its callers, so its own tasks must not wait behind those.
    pub(super) fn rank_of_calls(&self, process: ProcessId) -> Rank {
        self.inbox_of(process).map(Inbox::rank).unwrap_or_default()
    }

    fn inbox_of(&self, process: ProcessId) -> Option<&Inbox> {
        self.actors.inboxes.get(&self.pool.get(process)?.running()?)
    }

    /// How many outputs the call of this turn has, if the worker has been given it and has not ended it.
    pub fn returns_of_call(&self, process: ProcessId, turn: u64) -> Option<usize> {
        Some(self.inbox_of(process)?.assigned(turn)?.returns as usize)
    }

    /// A call's item could never be made again, which [`Reach::Names`] tells its caller.
    pub fn on_call_yield(&mut self, process: ProcessId, turn: u64, item: Sealed, services: &mut Services) {
        if self.pool.worker(process).has_met_shutdown {
            return outputs::discard_value(process, &item, services);
        }
        let call = *self.inbox_of(process).and_then(|it| it.assigned(turn)).expect("the request was vetted");
        let producer = self.producer_in(process, Generator::Call(turn)).expect("the request was vetted");
        producer.send(process, (call.id, call.task, call.job), (item, Reach::Names, None), services);
    }

    /// The caller counts a retry first, or a lost message would let the call run too often.
    pub fn ask_to_retry(&mut self, process: ProcessId, request: RequestId, turn: u64, cx: &mut Context) {
        let life = self.pool.get(process).and_then(|worker| worker.running());
        match life.and_then(|life| self.actors.inboxes.get_mut(&life)) {
            Some(inbox) => inbox.ask_to_retry(request, turn, cx),
            None => cx.reply(process, Reply::whether(request, false)),
        }
    }

    pub fn on_leave_to_retry(&mut self, call: SlotId, may: bool, cx: &mut Context) {
        self.actors.inboxes.values_mut().for_each(|inbox| inbox.on_leave_to_retry(call, may, cx));
    }

    pub fn on_call_done(
        &mut self,
        process: ProcessId,
        turn: u64,
        mut ending: Ending,
        services: &mut Services,
    ) {
        // The actor is being killed, which ends the call as interrupted.
        if self.pool.worker(process).has_met_shutdown {
            return outputs::discard(process, ending, services);
        }
        let life = self.pool.worker(process).running().expect("the request was vetted");
        let inbox = self.actors.inboxes.get_mut(&life).expect("the request was vetted");
        let call = inbox.finish(turn, services);
        if let Some(mut producer) = inbox.producers.remove(&call.id) {
            producer.stop(&mut services.cx);
            if let Some(instead) = producer.lack_of_room() {
                outputs::discard(process, std::mem::replace(&mut ending, instead), services);
            }
        }
        if !call.has_caller {
            return outputs::discard(process, ending, services);
        }
        if call.is_unread {
            outputs::discard(process, ending, services);
            return end(call.id, CallEnd::Unread, &mut services.cx);
        }
        let outcome = outputs::store_values(process, call.task, call.job, ending, services);
        let inner: Vec<_> = outcome.values(call.task).flat_map(|(_, value)| &value.inner).copied().collect();
        // The outcome ends the caller's cover.
        let mut unlisted = if call.may_have_handles { inbox.covered_by(turn, services) } else { Vec::new() };
        unlisted.extend(&inner);
        self.slots.unsettled.hold(call.id, inner, services);
        if !unlisted.is_empty() && services.borrows.wait(Gate::Outcome(call.id), &unlisted, &mut services.cx)
        {
            let withheld = Withheld { life, task: call.task, outcome, was_up: services.cx.now };
            self.actors.withheld.insert(call.id, Some(withheld));
        } else {
            end(call.id, CallEnd::Finished(outcome), &mut services.cx);
        }
    }
}
