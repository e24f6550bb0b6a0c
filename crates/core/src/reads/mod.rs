//! `get` and `wait`. Each result of a read is located, then fetched, and located again if that fails.
//!
//! A read is answered exactly once. Until then it owns the pins on what it has fetched. A `get` that waits
//! with results in hand or on their way keeps asking after their owners, since it must fail if one dies.
//! A read that has ended stays open until its task may go on (`runner/lending.rs`).
//!
//! A driver that has been out of touch may have missed an owner's return. So it puts off a loss that it only remembers,
//! and asks again when it has had time to catch up.
//!
//! A result whose task has stalled is still to be made, so a `wait` never counts it as ready. One that has waited
//! [`PRESUME_LOST_AFTER`] and cannot end without such a result fails as a `get` would.
//! A read by code with state goes on through any failure that may pass (`runner/actors/state.rs`).
//!
//! A read may have millions of results. So it is opened and answered in bites, between which the node answers its peers,
//! and only so many of its results are fetched at once.

mod closing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use self::closing::Closing;
use crate::context::Context;
use crate::owner::{may_pass, may_return};
use crate::services::Services;
use crate::signal::{Asker, Item, ReadEnd, ReadId, Signal, Taker, Unavailable};
use crate::store::Store;
use crate::timing::{CONFIRM_OWNERS_EVERY, PRESUME_LOST_AFTER, TICK};
use crate::{
    Answer, Cause, Checksum, CopyId, Extent, Failure, Got, Location, Map, Need, OwnerId, ProcessId, ReadMode,
    Refusal, Renames, Reply, ResultId, Set, Sizes, Time, View,
};

/// A read that has just put a question to another node outlasts its timeout by this much. Otherwise
/// polling a borrowed handle with no timeout could never succeed.
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// This many of a long read's results are hurried at a time.
const HURRIED: usize = 256;

/// A read takes this many times as many steps in one poll as the node's other parts, since its steps are cheap and somebody
/// waits for them. Each looks at a result, asks its owner, begins to fetch it, or adds it to the answer.
const BITE_FACTOR: usize = 4;

/// A read fetches this many bites of results at once, so others do not queue for room behind all the rest of it.
const BITES_FETCHED_AT_ONCE: usize = 4;

/// Answers at once for a result whose owner is on this node and can.
pub(crate) trait Known: FnMut(ResultId, ReadMode, &mut Services) -> Option<Answer> {}

impl<F: FnMut(ResultId, ReadMode, &mut Services) -> Option<Answer>> Known for F {}

#[derive(Clone, Debug)]
pub(crate) struct Reads {
    /// How many steps each read takes in one poll.
    bite: usize,
    open: Map<ReadId, Read>,
    closing: Vec<Closing>,
    last_serial: u32,
    /// Those that may have a step to take.
    busy: BTreeSet<ReadId>,
    expiring: VecDeque<(Time, ReadId)>,
    /// When each `get` of borrowed results next asks after their owners.
    confirming: VecDeque<(Time, ReadId)>,
    /// Those that have put off a loss.
    postponing: BTreeSet<ReadId>,
}

#[derive(Clone, Debug)]
struct Read {
    /// Tells it from an earlier read with the same id, whose downloads and questions may still be answered.
    serial: u32,
    mode: ReadMode,
    items: Vec<(ResultId, Progress)>,
    /// The results that follow `items`, and have yet to be looked at.
    unseen: VecDeque<ResultId>,
    /// The items whose owners have yet to be asked.
    unasked: VecDeque<u32>,
    /// The items whose loss may be old news: the reader's own, and those of other owners.
    postponed_own: Vec<u32>,
    postponed_borrowed: Vec<u32>,
    /// The items whose tasks show a failure and have not ended, and when to ask for them again.
    stalled: Vec<u32>,
    ask_for_stalled_at: Time,
    has_state: bool,
    /// When it first went on through a failure.
    withheld_since: Option<Time>,
    /// The items that wait for their turn to be fetched.
    unfetched: VecDeque<(u32, Location)>,
    /// How many the store has been asked for, and has not answered.
    fetching: usize,
    fetch_limit: usize,
    /// Its time ran out before it had looked at every result. It ends when it has, since they may all be ready.
    is_overdue: bool,
    /// How many more must be ready.
    short: usize,
    enough: usize,
    wants_all: bool,
    /// The items of a `wait` whose owners would still let a rebuild change them. Those that it returns are fixed as it closes.
    unfixed: Set<u32>,
    /// Its task has a time limit, so it also asks which of its results have finished.
    is_timed: bool,
    /// The error that ends it.
    failure: Option<Arc<Failure>>,
    /// It is a `wait`, and counts a result as ready because its owner is lost.
    has_lost_owner: bool,
    opened: Time,
    /// When it was opened, or a value last arrived.
    progressed: Time,
    not_before: Time,
    /// For each owner to be asked after, one of its results that has been located. `None` if there will be none.
    witnesses: Option<Map<OwnerId, u32>>,
}

#[derive(Clone, Debug)]
enum Progress {
    Locating {
        /// Its task is known to have finished, so the value is only being found or rebuilt.
        has_finished: bool,
    },
    Fetching(Checksum, Renames),
    /// A `wait` keeps no view.
    Ready(Option<View>),
}

impl Need {
    pub(crate) fn wants_bytes(self) -> bool {
        matches!(self, Self::Copy | Self::Value)
    }
}

impl ReadMode {
    pub(crate) fn need(self) -> Need {
        match self {
            Self::Wait { fetch: false } => Need::Ready,
            Self::Wait { fetch: true } => Need::Copy,
            Self::Get => Need::Value,
        }
    }
}

impl Reads {
    pub fn new(steps_per_poll: usize) -> Self {
        let (open, closing, last_serial, busy, expiring, confirming, postponing) = Default::default();
        let bite = steps_per_poll * BITE_FACTOR;
        Self { bite, open, closing, last_serial, busy, expiring, confirming, postponing }
    }

    /// Its task has used an actor since it was opened.
    pub fn note_state(&mut self, id: ReadId) {
        self.open.entry(id).and_modify(|read| read.has_state = true);
    }

    /// Leaves out the reads that will not show their programs what they have been told.
    pub fn shown(&self, mut told: Vec<(Asker, ResultId)>) -> Vec<(Asker, ResultId)> {
        let has_state = |item: Item| self.open.get(&item.read).is_some_and(|read| read.has_state);
        told.retain(|&(asker, _)| !matches!(asker, Asker::Read(item) if has_state(item)));
        told
    }

    /// Returns how it has ended, if it has ended at once.
    pub fn open(
        &mut self,
        id: ReadId,
        (mode, has_state): (ReadMode, bool),
        results: Vec<ResultId>,
        enough: usize,
        mut known: impl Known,
        services: &mut Services,
    ) -> Option<ReadEnd> {
        let reader = OwnerId { node: services.cx.me.node, process: id.process };
        let may_outlast_owner = mode == ReadMode::Get && results.iter().any(|result| result.owner != reader);
        let now = services.cx.now;
        self.last_serial = self.last_serial.wrapping_add(1);
        let mut read = Read {
            serial: self.last_serial,
            mode,
            items: Vec::with_capacity(results.len()),
            wants_all: enough >= results.len(),
            unseen: results.into(),
            unasked: VecDeque::new(),
            postponed_own: Vec::new(),
            postponed_borrowed: Vec::new(),
            stalled: Vec::new(),
            ask_for_stalled_at: now,
            has_state,
            withheld_since: None,
            unfetched: VecDeque::new(),
            fetching: 0,
            fetch_limit: self.bite * BITES_FETCHED_AT_ONCE,
            is_overdue: false,
            is_timed: false,
            short: enough,
            enough,
            unfixed: Set::default(),
            failure: None,
            has_lost_owner: false,
            opened: now,
            progressed: now,
            not_before: now,
            witnesses: may_outlast_owner.then(Map::default),
        };
        let failure = read.take_bite(id, self.bite, &mut known, services).err();
        if failure.is_some() || read.short == 0 {
            note_if_provisional(id, failure.as_ref(), false, &mut services.cx);
            let end = read.end_with(failure.as_deref());
            self.close(read.answer(id, failure, &mut services.cx), services);
            return Some(end);
        }
        if may_outlast_owner {
            self.confirming.push_back((now + CONFIRM_OWNERS_EVERY, id));
        }
        self.busy.extend(read.has_steps().then_some(id));
        self.postponing.extend(read.is_postponing().then_some(id));
        self.open.insert(id, read);
        None
    }

    pub fn is_open(&self, id: ReadId) -> bool {
        self.open.contains_key(&id)
    }

    /// Call it as a task with a time limit opens a read. See [`has_finished`](Self::has_finished).
    pub fn ask_if_finished(&mut self, id: ReadId, Services { cx, locator, .. }: &mut Services) {
        let Some(read) = self.open.get_mut(&id).filter(|read| read.mode.need().wants_bytes()) else {
            return;
        };
        read.is_timed = true;
        for (index, (result, progress)) in (0..).zip(&read.items) {
            if matches!(progress, Progress::Locating { .. }) {
                let item = Item { read: id, index, serial: read.serial };
                locator.ask(*result, Need::Finished, Asker::TimeLimit(item), cx);
            }
        }
    }

    pub fn on_finished(&mut self, item: Item, answer: &Answer) {
        if let Some(read) = self.open.get_mut(&item.read).filter(|it| it.serial == item.serial)
            && let (_, Progress::Locating { has_finished }) = &mut read.items[item.index as usize]
        {
            *has_finished |= *answer == Answer::Finished;
        }
    }

    /// Whether enough of a read's results have finished, so that it waits only for their values. `None` if it has no results.
    pub fn has_finished(&self, id: ReadId) -> Option<bool> {
        let read = self.open.get(&id).filter(|read| !read.items.is_empty())?;
        let on_their_way = read.items.iter().filter(|(_, progress)| {
            matches!(progress, Progress::Locating { has_finished: true } | Progress::Fetching(..))
        });
        Some(read.short > 0 && on_their_way.take(read.short).count() == read.short)
    }

    /// Whether a read needs a value that is not being fetched. If it [`has_finished`](Self::has_finished), that one is lost or out of reach.
    pub fn lacks_source(&self, id: ReadId) -> bool {
        self.open.get(&id).is_some_and(|read| {
            let fetched =
                read.items.iter().filter(|(_, progress)| matches!(progress, Progress::Fetching(..)));
            fetched.take(read.short).count() < read.short
        })
    }

    /// When a read was opened, or bytes last arrived for it.
    pub fn progressed(&self, id: ReadId, store: &Store) -> Option<Time> {
        let read = self.open.get(&id)?;
        let downloads = read.items.iter().filter_map(|&(result, ref progress)| match *progress {
            Progress::Fetching(checksum, _) => store.progressed(CopyId { result, checksum }),
            Progress::Locating { .. } | Progress::Ready(_) => None,
        });
        downloads.chain([read.progressed]).max()
    }

    pub fn opened(&self, id: ReadId) -> Option<Time> {
        Some(self.open.get(&id)?.opened)
    }

    pub fn readers(&self) -> impl Iterator<Item = ProcessId> {
        self.open.keys().map(|id| id.process)
    }

    /// Some of the results whose owners a read is waiting to hear from: the first, and one page of the rest.
    pub fn awaited(&self, id: ReadId, page: usize) -> impl Iterator<Item = ResultId> {
        let items = self.open.get(&id).map_or(&[][..], |read| &read.items);
        let is_awaited =
            |(_, progress): &&(ResultId, Progress)| matches!(progress, Progress::Locating { .. });
        let last_of_first = (0..).zip(items).filter(|(_, item)| is_awaited(item)).nth(HURRIED - 1);
        let (first, rest) = items.split_at(last_of_first.map_or(items.len(), |(index, _)| index + 1));
        let page = rest.chunks(HURRIED).nth(page % rest.len().div_ceil(HURRIED).max(1)).unwrap_or_default();
        first.iter().chain(page).filter(is_awaited).map(|(result, _)| *result)
    }

    pub fn on_located(&mut self, item: Item, answer: Answer, services: &mut Services) {
        let Some(read) = self.open.get_mut(&item.read).filter(|it| it.serial == item.serial) else { return };
        read.unfixed.extend((read.mode.need() == Need::Ready).then_some(item.index));
        let failure = read.on_answer(item, answer, services).err();
        self.end_if_done(item.read, failure, services);
    }

    pub fn on_acquired(&mut self, item: Item, extent: Result<Extent, Unavailable>, services: &mut Services) {
        let Some(read) = self.open.get_mut(&item.read).filter(|it| it.serial == item.serial) else {
            // A read that is repeated with a short timeout must find it next time.
            return extent.into_iter().for_each(|it| services.store.leave_for_later(it, &mut services.cx));
        };
        read.fetching -= 1;
        if extent.is_ok() {
            read.progressed = services.cx.now;
        }
        let failure = read.on_fetched(item, extent, services).err();
        self.end_if_done(item.read, failure, services);
    }

    pub fn expire(&mut self, id: ReadId, services: &mut Services) {
        match self.open.get_mut(&id) {
            Some(read) if read.is_opening() => read.is_overdue = true,
            Some(read) if read.not_before > services.cx.now => self.expiring.push_back((read.not_before, id)),
            Some(_) => services.cx.signal(Signal::ReadEnded(id, ReadEnd::Expired)),
            None => {}
        }
    }

    /// Ends a read of no results, which was there only to block its task.
    pub fn unblock(&mut self, id: ReadId, services: &mut Services) {
        if self.open.get(&id).is_some_and(|read| read.items.is_empty()) {
            services.cx.signal(Signal::ReadEnded(id, ReadEnd::Enough));
        }
    }

    /// Answers a read that has ended, unless that has been done.
    pub fn answer(&mut self, id: ReadId, services: &mut Services) {
        if let Some(mut read) = self.open.remove(&id) {
            let failure = read.failure.take();
            self.close(read.answer(id, failure, &mut services.cx), services);
        }
    }

    /// All but a long read are closed at once.
    fn close(&mut self, mut closing: Closing, services: &mut Services) {
        if closing.advance(self.bite, services) {
            self.closing.push(closing);
        }
    }

    /// Says when to be called again.
    pub fn poll(&mut self, mut known: impl Known, services: &mut Services) -> Option<Time> {
        self.closing.retain_mut(|closing| closing.advance(self.bite, services));
        for id in std::mem::take(&mut self.busy) {
            let Some(read) = self.open.get_mut(&id) else { continue };
            let failure = read.take_bite(id, self.bite, &mut known, services).err();
            let is_overdue = std::mem::take(&mut read.is_overdue);
            self.end_if_done(id, failure, services);
            if is_overdue {
                self.expire(id, services);
            }
        }
        [self.expire_due(services), self.confirm_due(services)].into_iter().flatten().min()
    }

    /// Call it on every tick. Asks again for what need be put off no longer.
    pub fn review_postponed(&mut self, cx: &Context) {
        let is_up_to_date = cx.suspicion.is_up_to_date(cx.now);
        self.postponing.retain(|id| {
            let Some(read) = self.open.get_mut(id) else { return false };
            if is_up_to_date {
                read.unasked.extend(read.postponed_own.drain(..));
            }
            if is_up_to_date || cx.now - read.opened >= PRESUME_LOST_AFTER {
                read.unasked.extend(read.postponed_borrowed.drain(..));
            }
            if read.ask_for_stalled_at <= cx.now {
                read.ask_for_stalled_at = cx.now + CONFIRM_OWNERS_EVERY;
                read.unasked.extend(read.stalled.drain(..));
            }
            self.busy.extend(read.has_steps().then_some(*id));
            read.is_postponing()
        });
    }

    pub fn is_postponing(&self) -> bool {
        !self.postponing.is_empty()
    }

    /// Whether the next poll has no step of a read to take.
    pub fn is_idle(&self) -> bool {
        self.busy.is_empty() && self.closing.is_empty()
    }

    fn confirm_due(&mut self, Services { cx, locator, .. }: &mut Services) -> Option<Time> {
        while let Some(&(due, id)) = self.confirming.front() {
            if let Some(Read { items, witnesses, serial, .. }) = self.open.get_mut(&id) {
                if due > cx.now {
                    return Some(due);
                }
                // Each comes back with its answer, so a silent owner is asked only once.
                for (_, index) in witnesses.iter_mut().flat_map(Map::drain) {
                    let asker = Asker::Read(Item { read: id, index, serial: *serial });
                    locator.ask(items[index as usize].0, Need::Finished, asker, cx);
                }
                self.confirming.push_back((cx.now + CONFIRM_OWNERS_EVERY, id));
            }
            self.confirming.pop_front();
        }
        None
    }

    /// Ends the reads whose expiry was put off.
    fn expire_due(&mut self, services: &mut Services) -> Option<Time> {
        while let Some(&(due, id)) = self.expiring.front() {
            if due > services.cx.now && self.is_open(id) {
                return Some(due);
            }
            self.expiring.pop_front();
            self.expire(id, services);
        }
        None
    }

    /// The process is dead or being killed, and gets no answers.
    pub fn forget(&mut self, process: ProcessId, services: &mut Services) {
        self.closing.iter_mut().filter(|it| it.id.process == process).for_each(|it| it.reply = None);
        for (id, read) in self.open.extract_if(|id, _| id.process == process).collect::<Vec<_>>() {
            self.close(Closing::new(id, read, None), services);
        }
    }

    pub fn sizes(&self) -> Sizes {
        vec![("reads", self.open.len() + self.closing.len())]
    }

    fn end_if_done(&mut self, id: ReadId, failure: Option<Arc<Failure>>, services: &mut Services) {
        let read = self.open.get_mut(&id).expect("it is open");
        if read.failure.is_none() {
            note_if_provisional(id, failure.as_ref(), true, &mut services.cx);
        }
        read.failure = read.failure.take().or(failure);
        self.postponing.extend(read.is_postponing().then_some(id));
        if let Some(end) = read.end() {
            services.cx.signal(Signal::ReadEnded(id, end));
        } else if read.has_steps() {
            self.busy.insert(id);
        }
    }
}

impl Read {
    fn end(&self) -> Option<ReadEnd> {
        let has_ended = self.short == 0 || self.failure.is_some();
        has_ended.then(|| self.end_with(self.failure.as_deref()))
    }

    fn end_with(&self, failure: Option<&Failure>) -> ReadEnd {
        match failure {
            Some(failure) if failure.cause == Cause::OwnerLost => ReadEnd::OwnerLost,
            Some(_) => ReadEnd::Failed,
            None if self.has_lost_owner => ReadEnd::OwnerLost,
            None if self.wants_all => ReadEnd::Complete,
            None => ReadEnd::Enough,
        }
    }

    fn is_opening(&self) -> bool {
        !self.unseen.is_empty() || !self.unasked.is_empty()
    }

    fn is_postponing(&self) -> bool {
        !self.postponed_own.is_empty() || !self.postponed_borrowed.is_empty() || !self.stalled.is_empty()
    }

    /// Returns whether the answer is a failure that the reader is not shown yet. One that may pass is kept from code with state,
    /// and one of a task that was given up from a worker whose own attempt may be next.
    fn withhold(&mut self, item: Item, answer: &Answer, cx: &mut Context) -> bool {
        let is_given_up = |failure: &Failure| {
            failure.cause == Cause::GivenUp && !failure.is_final && item.read.process != ProcessId::DRIVER
        };
        let failure = match answer {
            Answer::Failed(failure) if self.has_state || is_given_up(failure) => failure.clone(),
            Answer::Refused(refusal) if self.has_state => {
                refusal.into_failure(self.items[item.index as usize].0)
            }
            _ => return false,
        };
        let is_withheld = is_given_up(&failure) || may_pass(&failure, cx);
        if is_withheld {
            cx.signal(Signal::WithheldFailure {
                item,
                failure,
                since: *self.withheld_since.get_or_insert(cx.now),
            });
        }
        is_withheld
    }

    /// Returns whether the answer has been put off. Another owner's loss is shown within promise 4's time even so.
    fn postpone(&mut self, item: Item, answer: &Answer, cx: &mut Context) -> bool {
        let owner = self.items[item.index as usize].0.owner;
        if self.withhold(item, answer, cx) {
            self.stalled.push(item.index);
            return true;
        }
        let postponed = match answer {
            Answer::Failed(it)
                if it.is_provisional && it.cause == Cause::OwnerLost && owner.node == cx.me.node =>
            {
                &mut self.postponed_own
            }
            Answer::Refused(Refusal::OwnerLost)
                if may_return(owner, cx) && cx.now - self.opened < PRESUME_LOST_AFTER =>
            {
                &mut self.postponed_borrowed
            }
            _ => return false,
        };
        let may_be_old = !cx.suspicion.is_up_to_date(cx.now);
        if may_be_old {
            postponed.push(item.index);
            cx.suspicion.want_news();
        }
        may_be_old
    }

    fn has_steps(&self) -> bool {
        self.is_opening() || (self.fetching < self.fetch_limit && !self.unfetched.is_empty())
    }

    /// No owner is asked until every result has been looked at, since enough of them may be at hand.
    fn take_bite(
        &mut self,
        id: ReadId,
        bite: usize,
        known: &mut impl Known,
        services: &mut Services,
    ) -> Result<(), Arc<Failure>> {
        for _ in 0..bite {
            if let Some(result) = self.unseen.pop_front() {
                self.look_at(id, result, known, services)?;
            } else if let Some(index) = self.unasked.pop_front() {
                self.ask(Item { read: id, index, serial: self.serial }, services);
            } else if self.fetching < self.fetch_limit
                && let Some((index, location)) = self.unfetched.pop_front()
            {
                self.fetch(Item { read: id, index, serial: self.serial }, &location, services)?;
            }
            // A loop of `wait`s would otherwise look at every result each time.
            if self.short == 0 || !self.has_steps() {
                break;
            }
        }
        Ok(())
    }

    fn look_at(
        &mut self,
        id: ReadId,
        result: ResultId,
        known: &mut impl Known,
        services: &mut Services,
    ) -> Result<(), Arc<Failure>> {
        let item = Item { read: id, index: self.items.len() as u32, serial: self.serial };
        self.items.push((result, Progress::Locating { has_finished: false }));
        let Some(answer) = known(result, self.mode, services) else {
            self.unasked.push_back(item.index);
            return Ok(());
        };
        // Another node's answer has been remembered from a `wait` that did not use it.
        if self.mode.need() == Need::Ready && result.owner.node != services.cx.me.node {
            self.unfixed.insert(item.index);
        }
        self.on_answer(item, answer, services)
    }

    fn ask(&mut self, item: Item, Services { cx, locator, .. }: &mut Services) {
        let result = self.items[item.index as usize].0;
        if locator.ask(result, self.mode.need(), Asker::Read(item), cx) && result.owner.node != cx.me.node {
            self.not_before = self.not_before.max(cx.now + ROUND_TRIP);
        }
        if self.is_timed {
            locator.ask(result, Need::Finished, Asker::TimeLimit(item), cx);
        }
        // Only a tick tells of a loss that has no verdict, so a read with no timeout would never hear of it.
        if locator.has_given_up_on(result.owner.node) {
            self.not_before = cx.now + TICK + ROUND_TRIP;
        }
    }

    fn fetch(
        &mut self,
        item: Item,
        location: &Location,
        services: &mut Services,
    ) -> Result<(), Arc<Failure>> {
        let extent = services.store.acquire(location, self.taker(item), &mut services.cx);
        if extent.is_none() {
            self.fetching += 1;
            self.note_witness(item);
        }
        extent.map_or(Ok(()), |extent| self.on_fetched(item, Ok(extent), services))
    }

    fn taker(&self, item: Item) -> Taker {
        let is_long = self.items.len() + self.unseen.len() > self.fetch_limit;
        if is_long && self.mode != ReadMode::Get { Taker::LongWait(item) } else { Taker::Read(item) }
    }

    /// What is at hand needs no turn.
    fn queue(&mut self, item: Item, location: Location, services: &mut Services) -> Result<(), Arc<Failure>> {
        if let Some(extent) =
            services.store.acquire_at_hand(location.copy, self.taker(item), &mut services.cx)
        {
            return self.on_fetched(item, Ok(extent), services);
        }
        self.unfetched.push_back((item.index, location));
        self.note_witness(item);
        Ok(())
    }

    /// An error ends the whole read.
    fn on_answer(&mut self, item: Item, answer: Answer, services: &mut Services) -> Result<(), Arc<Failure>> {
        let (result, ref progress) = self.items[item.index as usize];
        let is_confirmation = !matches!(progress, Progress::Locating { .. })
            || self.mode == ReadMode::Get && answer == Answer::Finished;
        if is_confirmation {
            match answer {
                _ if self.withhold(item, &answer, &mut services.cx) => self.note_witness(item),
                Answer::Refused(Refusal::OwnerLost) => return Err(Refusal::OwnerLost.into_failure(result)),
                Answer::Failed(loss) if loss.cause == Cause::OwnerLost && loss.result == result => {
                    return Err(loss);
                }
                _ => self.note_witness(item),
            }
            return Ok(());
        }
        if self.postpone(item, &answer, &mut services.cx) {
            return Ok(());
        }
        if let Answer::Failed(failure) = &answer
            && self.mode != ReadMode::Get
            && failure.holds_up(result)
        {
            return self.wait_through(item, failure, services.cx.now);
        }
        let (result, progress) = &mut self.items[item.index as usize];
        let outcome = match answer {
            Answer::Finished => Ok(None),
            Answer::Inline(bytes, renames) => Ok(Some(View::Inline(bytes).renamed(&renames))),
            Answer::Failed(failure) => Err(failure),
            Answer::Refused(refusal) => Err(refusal.into_failure(*result)),
            Answer::Stored(location) => {
                *progress = Progress::Fetching(location.copy.checksum, location.renames.clone());
                self.unfixed.extend((self.mode != ReadMode::Get).then_some(item.index));
                let has_turn = self.fetching < self.fetch_limit && self.unfetched.is_empty();
                return if has_turn {
                    self.fetch(item, &location, services)
                } else {
                    self.queue(item, location, services)
                };
            }
        };
        self.on_ready(item, outcome)
    }

    /// Has a `wait` ask for the item again later, unless it has waited long enough and the other items are too few.
    fn wait_through(&mut self, item: Item, failure: &Arc<Failure>, now: Time) -> Result<(), Arc<Failure>> {
        self.stalled.push(item.index);
        let others = self.items.len() + self.unseen.len() - self.stalled.len();
        let gives_up = others < self.enough && now - self.opened >= PRESUME_LOST_AFTER;
        if gives_up { Err(failure.clone()) } else { Ok(()) }
    }

    fn on_fetched(
        &mut self,
        item: Item,
        extent: Result<Extent, Unavailable>,
        services: &mut Services,
    ) -> Result<(), Arc<Failure>> {
        let (result, progress) = &mut self.items[item.index as usize];
        let &mut Progress::Fetching(checksum, ref renames) = progress else {
            unreachable!("{result:?} was not being fetched")
        };
        let outcome = match extent {
            Ok(extent) if self.mode == ReadMode::Get => {
                Ok(Some(View::of(CopyId { result: *result, checksum }, extent).renamed(renames)))
            }
            Ok(extent) => {
                services.store.leave_for_later(extent, &mut services.cx);
                Ok(None)
            }
            Err(Unavailable::NoRoom(full)) => {
                let failure = Failure::of(*result, Cause::StoreFull(full));
                Err(Arc::new(Failure { node: services.cx.me.node, ..failure }))
            }
            Err(Unavailable::NoSource) => {
                *progress = Progress::Locating { has_finished: true };
                services.locator.ask(*result, self.mode.need(), Asker::Read(item), &mut services.cx);
                return Ok(());
            }
        };
        self.on_ready(item, outcome)
    }

    /// To a `wait`, a result that has failed or lost its owner is as ready as any other.
    fn on_ready(
        &mut self,
        item: Item,
        outcome: Result<Option<View>, Arc<Failure>>,
    ) -> Result<(), Arc<Failure>> {
        let view = match outcome {
            outcome if self.mode == ReadMode::Get => outcome?,
            Err(failure) if failure.cause == Cause::OwnerLost => {
                self.has_lost_owner = true;
                None
            }
            _ => None,
        };
        self.items[item.index as usize].1 = Progress::Ready(view);
        self.short = self.short.saturating_sub(1);
        self.note_witness(item);
        Ok(())
    }

    fn note_witness(&mut self, Item { index, .. }: Item) {
        if let Some(witnesses) = &mut self.witnesses {
            witnesses.insert(self.items[index as usize].0.owner, index);
        }
    }

    fn answer(self, id: ReadId, failure: Option<Arc<Failure>>, cx: &mut Context) -> Closing {
        let request = id.request;
        let reply = match (self.mode, failure) {
            (ReadMode::Get, None) if self.short == 0 => {
                Reply::Got { request, got: Got::Values(Vec::with_capacity(self.items.len())) }
            }
            (ReadMode::Wait { .. }, None) => Reply::Waited { request, ready: Vec::new() },
            (_, failure) => {
                if let Some(failure) = &failure {
                    note_if_passing(id, failure, cx);
                }
                Reply::Got { request, got: failure.map_or(Got::Expired, Got::Failed) }
            }
        };
        Closing::new(id, self, Some(reply))
    }
}

/// A process is being given a provisional loss by something other than a read.
pub(crate) fn note_shown(request: ReadId, loss: &Arc<Failure>, cx: &mut Context) {
    note_if_provisional(request, Some(loss), false, cx);
    note_if_passing(request, loss, cx);
}

fn note_if_passing(read: ReadId, failure: &Arc<Failure>, cx: &mut Context) {
    if may_pass(failure, cx) {
        cx.signal(Signal::PassingFailure(read, failure.clone()));
    }
}

fn note_if_provisional(read: ReadId, failure: Option<&Arc<Failure>>, has_waited: bool, cx: &mut Context) {
    if let Some(loss) = failure.filter(|it| it.is_provisional && it.cause == Cause::OwnerLost) {
        cx.signal(Signal::ShownProvisionalLoss { read, loss: loss.clone(), has_waited });
    }
}

impl Refusal {
    pub(crate) fn into_failure(self, result: ResultId) -> Arc<Failure> {
        let cause = if self == Self::Freed { Cause::Freed } else { Cause::OwnerLost };
        Arc::new(Failure::of(result, cause))
    }
}
