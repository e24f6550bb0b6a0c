//! One actor's calls, from their arrival until its worker has ended them.
//!
//! Invariant: **the worker gets each caller's calls in the order that they came.** Between callers the oldest call goes first,
//! but one that waits for an input holds up only its own caller, and the calls behind a [fence](super::fences).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::end;
use super::fences::{Admission, Fences};
use crate::context::Context;
use crate::placement::calls::position;
use crate::runner::Producer;
use crate::services::Services;
use crate::signal::{SlotId, Taker, Unavailable};
use crate::timing::{DISK_REST, LEASE_WITH_SLACK, REPORT_WAIT_EVERY};
use crate::{
    ActorMessage, ActorReply, AttemptId, CallEnd, Extent, Input, Invocation, JobId, Message, MethodCall,
    NodeId, Outcome, OwnerId, ProcessId, Rank, Reply, RequestId, ResultId, TaskId, TaskSeq, Time, View,
};

/// The worker is sent this many calls beyond those that it runs at once, so that it need not wait for the node between them.
const SENT_AHEAD: usize = 512;

/// With a head, a silent caller has had its verdict by then. With none, it must not hold up the actor for ever, and a worker
/// that has been paused for so long has lost its lease.
const CALLER_AWAITED_FOR: Duration = LEASE_WITH_SLACK;

/// The inputs of calls that have yet to start are fetched early while they take less than one part in this many of the store.
const STORE_PARTS: u64 = 16;

#[derive(Clone, Debug)]
pub(super) struct Inbox {
    life: SlotId,
    pub process: ProcessId,
    concurrency: usize,
    /// The latest call of each driver's that the worker has had. Only a driver outlives a verdict, and sends its calls again.
    latest: BTreeMap<OwnerId, TaskSeq>,
    /// For each caller that has any, by their numbers of arrival.
    waiting: BTreeMap<OwnerId, VecDeque<(u64, Waiting)>>,
    /// The first of each caller's, unless it is known to be fetching.
    firsts: BTreeMap<u64, OwnerId>,
    fetching: BTreeMap<u64, OwnerId>,
    /// The waiting calls that need their callers' word that they still count, and when to ask for it.
    unconfirmed: BTreeMap<u64, (SlotId, Time)>,
    /// The callers whose calls are being handed back.
    barred: BTreeSet<OwnerId>,
    fences: Fences,
    /// Those that the worker has, by their turns.
    assigned: VecDeque<(u64, Assigned)>,
    /// Those of the calls that are generators, waiting or assigned.
    pub producers: BTreeMap<SlotId, Producer>,
    /// The assigned calls that wait for their callers' leave to run again, and until when.
    retrying: BTreeMap<SlotId, (RequestId, Time)>,
    /// The inputs that have found no room: when to ask for each again, its call's number, and its index.
    crowded_out: VecDeque<(Time, u64, u32)>,
    /// The handles that the worker has taken up under its calls' cover, and for which this node may not be listed yet.
    /// Each has the turn of the last call that it can have come with.
    covered: Vec<(u64, ResultId)>,
    /// The size of the stored inputs that have been asked for, of all the calls that have not ended.
    input_bytes: u64,
    arrivals: u64,
    turns: u64,
    /// What the tasks that the actor waits for inherit from a blocked caller, and until when.
    pub inheritance: Option<(Rank, Time)>,
    /// It is set until the actor has its named resources back, which may be later than that.
    pub lends_until: Option<Time>,
    /// Its host is draining, and it is to start again elsewhere.
    pub is_moving: bool,
}

#[derive(Clone, Debug)]
struct Waiting {
    call: MethodCall,
    /// One for each input once they have been asked for. It has a pin on each that is stored.
    views: Vec<Option<View>>,
    missing: usize,
    /// It starts only after every call with a lower number of arrival than this.
    follows: u64,
    arrived: Time,
    failure: Option<Unavailable>,
    /// When an input first found no room.
    shortage_since: Option<Time>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Assigned {
    pub id: SlotId,
    pub task: TaskId,
    pub job: JobId,
    pub returns: u32,
    rank: Rank,
    arrived: Time,
    has_retries: bool,
    /// If not, the caller's node has died.
    pub has_caller: bool,
    /// See [`CallEnd::Unread`].
    pub is_unread: bool,
    pub may_have_handles: bool,
    input_bytes: u64,
}

pub(super) fn id_of(call: &MethodCall) -> SlotId {
    SlotId { submitter: call.task.owner.node, attempt: call.id }
}

fn input_bytes(call: &MethodCall) -> u64 {
    call.inputs.iter().map(|input| if let Input::Stored(location) = input { location.size } else { 0 }).sum()
}

impl Waiting {
    fn has_asked(&self) -> bool {
        self.views.len() == self.call.inputs.len()
    }

    /// Pins the inputs that are at hand, and starts to fetch the others.
    fn ask(&mut self, life: SlotId, number: u64, Services { cx, store, .. }: &mut Services) {
        let view = |(index, input): (u32, &Input)| match input {
            Input::Inline(bytes, renames) => Some(View::Inline(bytes.clone()).renamed(renames)),
            Input::Stored(location) => {
                let extent = store.acquire(location, Taker::CallInput { life, number, index }, cx);
                extent.map(|extent| location.view(extent))
            }
            Input::Followed(_) => unreachable!("it does not pass the check of limits"),
        };
        self.views = (0..).zip(&self.call.inputs).map(view).collect();
        self.missing = self.views.iter().filter(|view| view.is_none()).count();
    }
}

impl Inbox {
    pub fn new(life: SlotId, process: ProcessId, concurrency: u32) -> Self {
        let (waiting, firsts, fetching, barred, assigned, producers, covered) = Default::default();
        let (concurrency, input_bytes, arrivals, turns) = (concurrency as usize, 0, 0, 0);
        Self {
            life,
            process,
            concurrency,
            latest: BTreeMap::new(),
            waiting,
            firsts,
            fetching,
            unconfirmed: BTreeMap::new(),
            barred,
            fences: Fences::default(),
            assigned,
            producers,
            retrying: BTreeMap::new(),
            crowded_out: VecDeque::new(),
            covered,
            input_bytes,
            arrivals,
            turns,
            inheritance: None,
            lends_until: None,
            is_moving: false,
        }
    }

    pub fn add(&mut self, call: MethodCall, services: &mut Services) {
        let caller = call.task.owner;
        if call.resumes {
            self.barred.remove(&caller);
        } else if self.barred.contains(&caller) {
            return end(id_of(&call), CallEnd::HandedBack, &mut services.cx);
        }
        self.arrivals += 1;
        let admit = |origin: &Arc<_>| self.fences.admit(origin, self.arrivals, services.cx.now);
        let Some(Admission { follows, confirm_from }) =
            call.origin.as_ref().map_or(Some(Admission::default()), admit)
        else {
            return end(id_of(&call), CallEnd::Overtaken, &mut services.cx);
        };
        self.unconfirmed.extend(confirm_from.map(|from| (self.arrivals, (id_of(&call), from))));
        if call.is_generator {
            self.producers.insert(id_of(&call), Producer::for_call());
        }
        let (number, bytes) = (self.arrivals, input_bytes(&call));
        let mut call = Waiting {
            call,
            views: Vec::new(),
            missing: 0,
            follows,
            arrived: services.cx.now,
            failure: None,
            shortage_since: None,
        };
        if self.has_room_for(bytes, services) {
            self.input_bytes += bytes;
            call.ask(self.life, number, services);
        }
        if call.missing > 0 {
            self.fetching.insert(number, caller);
        } else if call.has_asked() && confirm_from.is_none() && self.waiting.is_empty() && self.may_assign() {
            return self.assign(call, services);
        }
        let queue = self.waiting.entry(caller).or_default();
        queue.push_back((number, call));
        if queue.len() == 1 {
            self.firsts.insert(number, caller);
            self.advance(services);
        }
    }

    pub fn on_input(
        &mut self,
        number: u64,
        index: u32,
        extent: Result<Extent, Unavailable>,
        services: &mut Services,
    ) {
        let Some(&caller) = self.fetching.get(&number) else {
            return services.store.unpin_if_acquired(extent);
        };
        let queue = self.waiting.get_mut(&caller).expect("a call that is fetching is waiting");
        let place = position(queue, number).expect("a call that is fetching is waiting");
        let (call, now) = (&mut queue[place].1, services.cx.now);
        match (extent, &call.call.inputs[index as usize]) {
            (Ok(extent), Input::Stored(it)) => call.views[index as usize] = Some(it.view(extent)),
            (Ok(_), input) => unreachable!("{input:?} is not fetched"),
            (Err(Unavailable::NoRoom(full)), _)
                if now - *call.shortage_since.get_or_insert(now) < full.patience() =>
            {
                return self.crowded_out.push_back((now + DISK_REST, number, index));
            }
            (Err(why), _) => call.failure = Some(why),
        }
        call.missing -= 1;
        if call.missing == 0 {
            self.fetching.remove(&number);
            self.firsts.extend((place == 0).then_some((number, caller)));
            self.advance(services);
        }
    }

    pub fn needs_ticks(&self) -> bool {
        !self.crowded_out.is_empty()
            || !self.retrying.is_empty()
            || !self.unconfirmed.is_empty()
            || self.lends_until.is_some()
            || self.may_wait_behind_generator()
    }

    pub fn is_idle(&self) -> bool {
        self.assigned.is_empty() && self.waiting.is_empty()
    }

    pub fn stop_lending(&mut self, services: &mut Services) {
        self.lends_until = None;
        self.advance(services);
    }

    pub fn tick(&mut self, services: &mut Services) {
        self.ask_for_room_again(services);
        let cx = &mut services.cx;
        for (call, ask_at) in self.unconfirmed.values_mut() {
            if *ask_at <= cx.now {
                *ask_at = cx.now + REPORT_WAIT_EVERY;
                cx.send(
                    call.submitter,
                    Message::Actor(ActorMessage::AskIfWanted(self.life.into(), call.attempt)),
                );
            }
        }
        if self.may_wait_behind_generator() {
            self.close_unread_generators(&mut services.cx);
        }
        let overdue = self.retrying.iter().filter(|(_, it)| it.1 <= services.cx.now).map(|(&call, _)| call);
        for call in overdue.collect::<Vec<_>>() {
            self.on_leave_to_retry(call, false, &mut services.cx);
        }
    }

    fn may_wait_behind_generator(&self) -> bool {
        !self.producers.is_empty() && self.assigned.len() > self.concurrency
    }

    /// With no head, nothing else would end a generator whose caller has died. If that is only paused, its call fails.
    fn close_unread_generators(&mut self, cx: &mut Context) {
        let missing: BTreeSet<_> = cx.suspicion.missing_for(CALLER_AWAITED_FOR, cx.now).collect();
        let is_any_held_up =
            self.assigned.iter().skip(self.concurrency).any(|(_, it)| !missing.contains(&it.id.submitter));
        for (_, call) in self.assigned.iter_mut().take(self.concurrency) {
            let Some(producer) = self.producers.get_mut(&call.id) else { continue };
            cx.expect(call.id.submitter);
            if is_any_held_up && missing.contains(&call.id.submitter) {
                call.is_unread = true;
                producer.stop(cx);
            }
        }
    }

    fn ask_for_room_again(&mut self, services: &mut Services) {
        while let Some(&(_, number, index)) = self.crowded_out.front().filter(|it| it.0 <= services.cx.now) {
            self.crowded_out.pop_front();
            let Some(queue) = self.fetching.get(&number).map(|caller| &self.waiting[caller]) else {
                continue;
            };
            let place = position(queue, number).expect("a call that is fetching is waiting");
            let taker = Taker::CallInput { life: self.life, number, index };
            if let Input::Stored(location) = &queue[place].1.call.inputs[index as usize]
                && let Some(extent) = services.store.acquire(location, taker, &mut services.cx)
            {
                self.on_input(number, index, Ok(extent), services);
            }
        }
    }

    pub fn ask_to_retry(&mut self, request: RequestId, turn: u64, cx: &mut Context) {
        let Some(&Assigned { id, has_caller: true, .. }) = self.assigned(turn) else {
            return cx.reply(self.process, Reply::whether(request, false));
        };
        self.retrying.insert(id, (request, cx.now + CALLER_AWAITED_FOR));
        self.producers.get_mut(&id).into_iter().for_each(Producer::start_again);
        cx.send(id.submitter, Message::Actor(ActorMessage::AskToRetry(id.attempt)));
    }

    pub fn on_leave_to_retry(&mut self, call: SlotId, may: bool, cx: &mut Context) {
        if let Some((request, _)) = self.retrying.remove(&call) {
            cx.reply(self.process, Reply::whether(request, may));
        }
    }

    /// The highest rank of the calls that the worker has, or is to have next.
    pub fn rank(&self) -> Rank {
        let next = self.waiting.values().filter_map(|queue| Some(queue.front()?.1.call.rank));
        let inherited = self.inheritance.map(|(rank, _)| rank).unwrap_or_default();
        self.assigned.iter().map(|(_, call)| call.rank).chain(next).fold(inherited, Rank::raised_to)
    }

    pub fn first_waiting(&self, caller: OwnerId) -> Option<AttemptId> {
        Some(self.waiting.get(&caller)?.front()?.1.call.id)
    }

    /// The calls that may be waiting for one of the actor's reads. The node cannot tell which do, so it leaves out only new ones.
    pub fn held_up_calls(&self, now: Time) -> impl Iterator<Item = SlotId> {
        let assigned =
            self.assigned.iter().filter(|(_, it)| it.has_caller).map(|(_, it)| (it.id, it.arrived));
        let waiting = self.waiting.values().flatten().map(|(_, it)| (id_of(&it.call), it.arrived));
        assigned
            .chain(waiting)
            .filter(move |&(_, arrived)| now - arrived >= REPORT_WAIT_EVERY)
            .map(|(id, _)| id)
    }

    pub fn has_running_call_with_retries(&self) -> bool {
        self.assigned.iter().take(self.concurrency).any(|(_, call)| call.has_retries && call.has_caller)
    }

    pub fn has_all_callers(&self) -> bool {
        self.assigned.iter().all(|(_, call)| call.has_caller)
    }

    pub fn count_assigned(&self) -> usize {
        self.assigned.len()
    }

    pub fn cover(&mut self, handles: &[ResultId]) {
        self.covered.extend(handles.iter().map(|&handle| (self.turns, handle)));
    }

    /// The handles that may still need the cover of this turn's call.
    pub fn covered_by(&mut self, turn: u64, services: &Services) -> Vec<ResultId> {
        self.covered.retain(|&(_, handle)| services.borrows.is_unlisted(handle));
        self.covered.iter().filter(|&&(last, _)| turn <= last).map(|&(_, handle)| handle).collect()
    }

    pub fn assigned(&self, turn: u64) -> Option<&Assigned> {
        Some(&self.assigned[position(&self.assigned, turn)?].1)
    }

    pub fn finish(&mut self, turn: u64, services: &mut Services) -> Assigned {
        let place = position(&self.assigned, turn);
        let (_, call) = place.and_then(|it| self.assigned.remove(it)).expect("the request was vetted");
        self.input_bytes -= call.input_bytes;
        self.advance(services);
        call
    }

    fn place_of(&self, caller: OwnerId, attempt: AttemptId) -> Option<usize> {
        self.waiting.get(&caller)?.binary_search_by_key(&attempt, |(_, it)| it.call.id).ok()
    }

    pub fn on_wanted(&mut self, caller: OwnerId, attempt: AttemptId, services: &mut Services) {
        if let Some(place) = self.place_of(caller, attempt) {
            self.unconfirmed.remove(&self.waiting[&caller][place].0);
            self.advance(services);
        }
    }

    pub fn cancel(&mut self, caller: OwnerId, attempt: AttemptId, services: &mut Services) {
        let id = SlotId { submitter: caller.node, attempt };
        if let Some(place) = self.place_of(caller, attempt) {
            let call = self.take(caller, place);
            self.drop_inputs(call, services);
            end(id, CallEnd::HandedBack, &mut services.cx);
            self.advance(services);
        } else if let Some(&(turn, _)) = self.assigned.iter().find(|(_, call)| call.id == id) {
            services.cx.reply(self.process, Reply::Actor(ActorReply::Cancel(turn)));
        }
    }

    /// That node has died, or this one has, so its calls are not to be answered.
    pub fn forget_callers_on(&mut self, node: NodeId, services: &mut Services) {
        for caller in self.waiting.keys().copied().filter(|it| it.node == node).collect::<Vec<_>>() {
            self.end_waiting(caller, None, services);
        }
        for call in self.retrying.keys().copied().filter(|it| it.submitter == node).collect::<Vec<_>>() {
            self.on_leave_to_retry(call, false, &mut services.cx);
        }
        self.barred.retain(|caller| caller.node != node);
        let theirs = self.producers.iter_mut().filter(|(id, _)| id.submitter == node);
        theirs.for_each(|(_, producer)| producer.stop(&mut services.cx));
        self.assigned.iter_mut().for_each(|(_, call)| call.has_caller &= call.id.submitter != node);
        self.advance(services);
    }

    /// The worker has exited.
    pub fn close(mut self, services: &mut Services) {
        for (_, call) in self.assigned.iter().filter(|(_, call)| call.has_caller) {
            end(call.id, CallEnd::Interrupted, &mut services.cx);
        }
        while let Some(&caller) = self.waiting.keys().next() {
            self.end_waiting(caller, Some(CallEnd::NoActor), services);
        }
    }

    fn may_assign(&self) -> bool {
        // One of several calls that run at once may be waiting for a later one.
        let is_open = !self.is_moving || (self.concurrency > 1 && !self.assigned.is_empty());
        is_open && self.assigned.len() < self.concurrency + SENT_AHEAD && self.lends_until.is_none()
    }

    fn has_room_for(&self, bytes: u64, services: &Services) -> bool {
        bytes == 0 || self.input_bytes + bytes <= services.store.budget_bytes() / STORE_PARTS
    }

    /// Whether the caller's first call is behind no fence. Older calls that could start come before it in `firsts`.
    fn has_turn(&self, caller: &OwnerId) -> bool {
        let (number, first) = &self.waiting[caller][0];
        !self.unconfirmed.contains_key(number)
            && self.fetching.keys().next().is_none_or(|&oldest| oldest >= first.follows)
            && self.unconfirmed.keys().next().is_none_or(|&oldest| oldest >= first.follows)
    }

    /// Gives the worker all the calls that it may have now.
    fn advance(&mut self, services: &mut Services) {
        while self.may_assign()
            && let Some((&number, &caller)) = self.firsts.iter().find(|(_, caller)| self.has_turn(caller))
        {
            let first = &self.waiting[&caller][0].1;
            let bytes = if first.has_asked() { 0 } else { input_bytes(&first.call) };
            // However large they are, the inputs of the call that is to start next are fetched meanwhile.
            if !self.has_room_for(bytes, services) && self.assigned.len() > self.concurrency {
                return;
            }
            self.firsts.remove(&number);
            let first = &mut self.waiting.get_mut(&caller).expect("it has a first call")[0].1;
            if !first.has_asked() {
                self.input_bytes += bytes;
                first.ask(self.life, number, services);
            }
            if first.missing > 0 {
                self.fetching.insert(number, caller);
            } else if first.failure == Some(Unavailable::NoSource) {
                self.barred.insert(caller);
                self.end_waiting(caller, Some(CallEnd::HandedBack), services);
            } else {
                let first = self.take(caller, 0);
                self.assign(first, services);
            }
        }
    }

    fn assign(&mut self, mut waiting: Waiting, services: &mut Services) {
        let (id, input_bytes) = (id_of(&waiting.call), input_bytes(&waiting.call));
        if let Some(Unavailable::NoRoom(full)) = waiting.failure.take() {
            self.drop_inputs(waiting, services);
            return end(id, CallEnd::Finished(Outcome::NoRoom(full)), &mut services.cx);
        }
        let TaskId { owner: caller, seq } = waiting.call.task;
        if caller.process == ProcessId::DRIVER {
            let latest = self.latest.entry(caller).or_insert(seq);
            *latest = seq.max(*latest);
            if waiting.call.is_repeat && seq < *latest {
                self.drop_inputs(waiting, services);
                return end(id, CallEnd::Overtaken, &mut services.cx);
            }
        }
        let MethodCall {
            task,
            job,
            rank,
            method,
            returns,
            is_generator,
            retries,
            args,
            may_have_handles,
            ..
        } = waiting.call;
        let inputs: Vec<_> = waiting.views.into_iter().flatten().collect();
        for view in &inputs {
            view.extent().inspect(|&it| services.processes.pin(self.process, it, &mut services.store));
            services.store.unpin_view(view);
        }
        self.turns += 1;
        self.assigned.push_back((
            self.turns,
            Assigned {
                id,
                task,
                job,
                rank,
                returns,
                arrived: waiting.arrived,
                has_retries: retries > 0,
                has_caller: true,
                is_unread: false,
                may_have_handles,
                input_bytes,
            },
        ));
        let call =
            Invocation { turn: self.turns, task, method, returns, is_generator, retries, args, inputs };
        services.cx.reply(self.process, Reply::Actor(ActorReply::Call(call)));
    }

    /// Takes a call out of its caller's queue.
    fn take(&mut self, caller: OwnerId, place: usize) -> Waiting {
        let queue = self.waiting.get_mut(&caller).expect("the call is there");
        let (number, call) = queue.remove(place).expect("the call is there");
        self.firsts.remove(&number);
        self.fetching.remove(&number);
        self.unconfirmed.remove(&number);
        match queue.front() {
            Some(&(first, _)) => _ = self.firsts.insert(first, caller),
            None => _ = self.waiting.remove(&caller),
        }
        call
    }

    fn end_waiting(&mut self, caller: OwnerId, how: Option<CallEnd>, services: &mut Services) {
        while self.waiting.contains_key(&caller) {
            let call = self.take(caller, 0);
            how.iter().for_each(|how| end(id_of(&call.call), how.clone(), &mut services.cx));
            self.drop_inputs(call, services);
        }
    }

    fn drop_inputs(&mut self, call: Waiting, services: &mut Services) {
        self.producers.remove(&id_of(&call.call));
        if call.has_asked() {
            self.input_bytes -= input_bytes(&call.call);
        }
        call.views.iter().flatten().for_each(|view| services.store.unpin_view(view));
    }
}
