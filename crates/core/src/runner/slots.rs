//! Each attempt on this node, from its arrival to its outcome.
//!
//! An attempt gets a CPU only once its inputs are here and pinned. Its outcome ends the submitter's cover,
//! so it is held back until this node is listed for every handle that the attempt has left held here.

use std::cmp::Reverse;
use std::sync::Arc;

use smallvec::SmallVec;

use super::demand::{Activity, Demand};
use super::queue::{Place, Queue};
use crate::borrows::Gate;
use crate::context::Services;
use crate::store::{Taker, Unavailable};
use crate::{
    Attempt, AttemptId, Body, CopyId, Extent, Input, Location, Map, Message, NodeId, Outcome, Output,
    ProcessId, Reach, ResultId, Sizes, Template, Time, View,
};

/// How many finished attempts' outputs are remembered, at the least, for followers that are on their way.
const RECENT: usize = 1024;

/// Inputs that come more slowly than this count against the node.
const SLOW_LINK_BYTES_PER_US: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SlotId {
    pub submitter: NodeId,
    pub attempt: AttemptId,
}

#[derive(Clone, Debug)]
pub(super) struct Slot {
    pub attempt: Attempt,
    pub template: Arc<Template>,
    pub stage: Stage,
    pub leader: Leader,
    pub follower: Option<SlotId>,
    /// One for each input. The slot has a pin on each that is mapped.
    pub views: SmallVec<[Option<View>; 2]>,
    /// The handles that its worker took up under its cover.
    pub covered: Vec<ResultId>,
    pub reach: Reach,
    /// How much longer its inputs took to come than they should. `None` once its time is no fair sample.
    pub delay_us: Option<u32>,
    pub halt: Option<Halt>,
    /// How many workers died before they could start it.
    pub false_starts: u8,
    activity: Activity,
    /// When its lane came. The submitter has put them in order already.
    arrival: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Following,
    Fetching { missing: usize, since: Time },
    Queued,
    Assigned(ProcessId),
    Listing(Box<Outcome>),
}

/// The attempt that a slot follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Leader {
    Awaited,
    /// There is none, or its outputs are among the views.
    Met,
    Failed,
}

/// Why an attempt is no longer wanted, from the mildest reason to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Halt {
    Superseded,
    Cancelled {
        force: bool,
        recursive: bool,
    },
    OwnerGone,
    /// Nobody is left to tell of the outcome.
    SubmitterGone,
}

type Outputs = SmallVec<[Output; 1]>;

#[derive(Clone, Debug)]
pub(super) struct Slots {
    all: Map<SlotId, Box<Slot>>,
    pub queue: Queue,
    pub demand: Demand,
    /// How many outcomes wait for this node to be listed.
    pub withheld: usize,
    arrivals: u64,
    /// In two generations, the newer first.
    recent: [Map<SlotId, (ResultId, Outputs)>; 2],
    /// The handles inside outputs, held until the submitter says `Settled`.
    unsettled: Map<SlotId, Vec<ResultId>>,
}

impl Slot {
    fn place(&self, slot: SlotId) -> Place {
        Place { rank: Reverse(self.attempt.rank), arrival: self.arrival, slot }
    }

    /// Pins the inputs that are at hand. Returns whether that is all of them, apart from the leader's.
    pub fn gather(&mut self, services: &mut Services) -> bool {
        let mut is_complete = true;
        for (input, view) in
            self.attempt.inputs.iter().zip(&mut self.views).filter(|(_, view)| view.is_none())
        {
            *view = match input {
                Input::Inline(bytes) => Some(View::Inline(bytes.clone())),
                Input::Stored(location) => {
                    services.store.try_acquire(location.copy, &services.cx).map(View::Mapped)
                }
                Input::Followed(_) => continue,
            };
            is_complete &= view.is_some();
        }
        is_complete
    }

    /// Starts on the inputs that other nodes may be sent here for, though the attempt does not need them yet.
    fn join_trees(&self, services: &mut Services) {
        for input in &self.attempt.inputs {
            if let Input::Stored(location @ Location { hops: 1.., .. }) = input
                && let Some(extent) = services.store.acquire(location, Taker::Nobody, &mut services.cx)
            {
                services.store.unpin(extent);
            }
        }
    }

    /// Takes the leader's outputs as inputs. `None` if one of them has already left the store.
    fn meet(&mut self, leader: ResultId, outputs: &[Output], services: &mut Services) -> Option<()> {
        for (input, view) in self.attempt.inputs.iter().zip(&mut self.views) {
            let &Input::Followed(index) = input else { continue };
            *view = Some(match outputs.get(index as usize)?.body {
                Body::Inline(ref bytes) => View::Inline(bytes.clone()),
                Body::Stored { checksum, .. } => {
                    let copy =
                        CopyId { result: leader.owner.result(leader.seq.nth(index as usize)), checksum };
                    View::Mapped(services.store.try_acquire(copy, &services.cx)?)
                }
            });
        }
        Some(())
    }
}

impl Slots {
    pub fn new(cpus: u64) -> Self {
        let (all, queue, recent, unsettled) = Default::default();
        Self { all, queue, demand: Demand::new(cpus), withheld: 0, arrivals: 0, recent, unsettled }
    }

    pub fn get(&self, id: SlotId) -> Option<&Slot> {
        self.all.get(&id).map(Box::as_ref)
    }

    /// A slot that has not ended.
    pub fn slot(&mut self, id: SlotId) -> &mut Slot {
        self.all.get_mut(&id).unwrap_or_else(|| panic!("{id:?} has ended"))
    }

    pub fn open(
        &mut self,
        submitter: NodeId,
        attempt: Attempt,
        template: Arc<Template>,
        services: &mut Services,
    ) {
        let id = SlotId { submitter, attempt: attempt.id };
        self.arrivals += 1;
        let leader = attempt.follows.map(|attempt| SlotId { submitter, attempt });
        let mut slot = Slot {
            views: attempt.inputs.iter().map(|_| None).collect(),
            attempt,
            template,
            stage: Stage::Following,
            leader: Leader::Met,
            follower: None,
            covered: Vec::new(),
            reach: Reach::Inputs,
            delay_us: Some(0),
            halt: None,
            false_starts: 0,
            activity: Activity::None,
            arrival: self.arrivals,
        };
        if let Some(leader) = leader {
            slot.leader =
                match self.all.get_mut(&leader).filter(|leader| !matches!(leader.stage, Stage::Listing(_))) {
                    Some(leader) => {
                        (leader.follower, slot.arrival) = (Some(id), leader.arrival);
                        Leader::Awaited
                    }
                    None => {
                        let recent = self.recent.iter_mut().find_map(|recent| recent.remove(&leader));
                        let met = recent.and_then(|(task, outputs)| slot.meet(task, &outputs, services));
                        met.map_or(Leader::Failed, |()| Leader::Met)
                    }
                };
        }
        self.all.insert(id, Box::new(slot));
        self.resume(id, services);
    }

    /// Moves on a slot that is new, has met its leader, or has been taken back from a worker.
    pub fn resume(&mut self, id: SlotId, services: &mut Services) {
        let slot = self.slot(id);
        slot.stage = Stage::Following;
        if slot.halt.is_some() || slot.leader == Leader::Failed {
            return self.end(id, Outcome::HandedBack, services);
        }
        if slot.leader == Leader::Awaited {
            return slot.join_trees(services);
        }
        let mut missing = 0;
        if !slot.gather(services) {
            for (index, (input, view)) in (0..).zip(slot.attempt.inputs.iter().zip(&mut slot.views)) {
                let (Input::Stored(location), None) = (input, &view) else { continue };
                let extent =
                    services.store.acquire(location, Taker::Input { slot: id, index }, &mut services.cx);
                missing += usize::from(extent.is_none());
                *view = extent.map(View::Mapped);
            }
        }
        self.await_inputs(id, missing, services.cx.now, services);
    }

    pub fn on_input(
        &mut self,
        id: SlotId,
        index: u32,
        extent: Result<Extent, Unavailable>,
        services: &mut Services,
    ) {
        let Some(&Stage::Fetching { missing, since }) = self.get(id).map(|slot| &slot.stage) else {
            return extent.into_iter().for_each(|extent| services.store.unpin(extent));
        };
        match extent {
            Ok(extent) => {
                self.slot(id).views[index as usize] = Some(View::Mapped(extent));
                self.await_inputs(id, missing - 1, since, services);
            }
            Err(Unavailable::NoSource) => self.end(id, Outcome::InputMissing, services),
            Err(Unavailable::NoRoom(full)) => self.end(id, Outcome::NoRoom(full), services),
        }
    }

    pub fn assign(&mut self, id: SlotId, process: ProcessId) {
        self.dequeue(id);
        self.slot(id).stage = Stage::Assigned(process);
    }

    /// Raises an attempt's depth, and returns the worker that has it, if one does.
    pub fn promote(&mut self, id: SlotId, depth: u16, now: Time) -> Option<ProcessId> {
        self.get(id)?;
        self.dequeue(id);
        let slot = self.all.get_mut(&id)?;
        slot.attempt.rank.depth = depth.max(slot.attempt.rank.depth);
        match slot.stage {
            Stage::Queued => self.queue.push(slot.place(id), &slot.template, now),
            Stage::Assigned(process) => return Some(process),
            _ => {}
        }
        None
    }

    pub fn set_activity(&mut self, id: SlotId, activity: Activity) {
        let slot = self.slot(id);
        let (before, cpu) = (std::mem::replace(&mut slot.activity, activity), slot.template.needs.weight());
        if before != activity {
            self.demand.shift(id.submitter, cpu, before, activity);
        }
    }

    /// Ends an attempt that no worker has. Its follower goes on if it can, and is handed back if not.
    pub fn end(&mut self, id: SlotId, outcome: Outcome, services: &mut Services) {
        let mut next = self.conclude(id, outcome, services);
        while let Some(id) = next.take() {
            match self.slot(id) {
                Slot { stage: Stage::Assigned(_), leader: Leader::Met, .. } => {
                    self.set_activity(id, Activity::Active)
                }
                Slot { stage: Stage::Assigned(_), .. } => {}
                Slot { leader: Leader::Met, .. } => self.resume(id, services),
                _ => next = self.conclude(id, Outcome::HandedBack, services),
            }
        }
    }

    /// This node is now listed for all that the attempt left held.
    pub fn on_listed(&mut self, id: SlotId, services: &mut Services) {
        let slot = self.all.remove(&id).expect("a slot outlasts its gate");
        self.withheld -= 1;
        let Stage::Listing(outcome) = slot.stage else { unreachable!("{id:?} was not waiting to be listed") };
        if slot.halt != Some(Halt::SubmitterGone) {
            services.cx.send(id.submitter, Message::Ended { attempt: id.attempt, outcome: *outcome });
        }
    }

    pub fn settle(&mut self, mut is_settled: impl FnMut(SlotId) -> bool, services: &mut Services) {
        for handle in self.unsettled.extract_if(|&id, _| is_settled(id)).flat_map(|(_, handles)| handles) {
            services.borrows.release(handle, &mut services.cx);
        }
    }

    pub fn settle_one(&mut self, id: SlotId, services: &mut Services) {
        for handle in self.unsettled.remove(&id).unwrap_or_default() {
            services.borrows.release(handle, &mut services.cx);
        }
    }

    pub fn age(&mut self) {
        self.recent.swap(0, 1);
        self.recent[0].clear();
    }

    /// Oldest first, so that leaders come before their followers.
    pub fn find(&self, mut is_wanted: impl FnMut(SlotId, &Slot) -> bool) -> Vec<SlotId> {
        let mut found: Vec<_> =
            self.all.iter().filter(|(id, slot)| is_wanted(**id, slot)).map(|(id, _)| *id).collect();
        found.sort_unstable();
        found
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.unsettled.is_empty()
    }

    pub fn sizes(&self) -> Sizes {
        vec![
            ("slots", self.all.len()),
            ("unsettled outputs", self.unsettled.len()),
            ("submitters", self.demand.len()),
        ]
    }

    fn await_inputs(&mut self, id: SlotId, missing: usize, since: Time, services: &Services) {
        let slot = self.all.get_mut(&id).expect("it has not ended");
        if missing > 0 {
            slot.stage = Stage::Fetching { missing, since };
            return self.set_activity(id, Activity::Fetching);
        }
        slot.stage = Stage::Queued;
        let size = |input: &Input| if let Input::Stored(location) = input { location.size } else { 0 };
        let allowed_us = slot.attempt.inputs.iter().map(size).sum::<u64>() / SLOW_LINK_BYTES_PER_US;
        let delay_us = ((services.cx.now - since).as_micros() as u64).saturating_sub(allowed_us);
        slot.delay_us = Some(delay_us.try_into().unwrap_or(u32::MAX));
        self.queue.push(slot.place(id), &slot.template, services.cx.now);
        self.set_activity(id, Activity::Active);
    }

    fn dequeue(&mut self, id: SlotId) {
        let slot = &self.all[&id];
        if slot.stage == Stage::Queued {
            self.queue.remove(slot.place(id), &slot.template);
        }
    }

    /// Sends the outcome, or has it wait. Returns the follower, having told it how its leader fared.
    fn conclude(&mut self, id: SlotId, outcome: Outcome, services: &mut Services) -> Option<SlotId> {
        self.dequeue(id);
        self.set_activity(id, Activity::None);
        let mut slot = self.all.remove(&id).expect("it has not ended");
        for view in slot.views.drain(..) {
            if let Some(View::Mapped(extent)) = view {
                services.store.unpin(extent);
            }
        }
        let (outputs, loaded_names) = match &outcome {
            Outcome::Returned { outputs, reach, .. } => (Some(outputs), *reach == Reach::Names),
            _ => (None, false),
        };
        let inner: Vec<_> = outputs.into_iter().flatten().flat_map(|output| &output.inner).copied().collect();
        inner.iter().for_each(|&handle| services.borrows.hold(handle, &services.cx));
        slot.covered.extend(&inner);
        let is_gated = services.borrows.wait(Gate::Outcome(id), &slot.covered, &mut services.cx);
        let outputs = outputs.filter(|_| !is_gated && !loaded_names && inner.is_empty());
        let follower = self.lead(id, &slot, outputs, services);
        let is_unawaited = follower
            .is_some_and(|id| self.all[&id].leader == Leader::Met && self.all[&id].attempt.is_sole_reader);
        let unawaited_bytes =
            outputs.filter(|_| is_unawaited).map(|outputs| outputs.iter().map(Output::stored_bytes).sum());
        if !inner.is_empty() {
            self.unsettled.insert(id, inner);
        }
        if is_gated {
            self.withheld += 1;
            slot.stage = Stage::Listing(Box::new(outcome));
            self.all.insert(id, slot);
        } else if slot.halt != Some(Halt::SubmitterGone) {
            let ended = Message::Ended { attempt: id.attempt, outcome };
            match unawaited_bytes {
                Some(bytes) => services.cx.send_unhurried(id.submitter, ended, bytes),
                None => services.cx.send(id.submitter, ended),
            }
        }
        follower
    }

    /// Passes an attempt's outputs to its follower, or remembers them for one that may be on its way.
    fn lead(
        &mut self,
        id: SlotId,
        slot: &Slot,
        outputs: Option<&Outputs>,
        services: &mut Services,
    ) -> Option<SlotId> {
        let Some(follower_id) = slot.follower else {
            if self.recent[0].len() >= RECENT {
                self.age();
            }
            self.recent[0].extend(outputs.map(|outputs| (id, (slot.attempt.task, outputs.clone()))));
            return None;
        };
        let follower =
            self.all.get_mut(&follower_id).filter(|follower| !matches!(follower.stage, Stage::Listing(_)))?;
        let met = outputs.and_then(|outputs| follower.meet(slot.attempt.task, outputs, services));
        follower.leader = met.map_or(Leader::Failed, |()| Leader::Met);
        Some(follower_id)
    }
}
