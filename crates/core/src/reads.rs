//! `get` and `wait`. Each result of a read is located, then fetched, and located again if that fails.
//!
//! A read is answered exactly once. Until then it owns the pins on what it has fetched. A `get` that waits
//! with results in hand or on their way keeps asking after their owners, since it must fail if one dies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::context::{Services, Signal};
use crate::locator::Asker;
use crate::owner::send_acknowledgements;
use crate::store::{Taker, Unavailable};
use crate::timing::CONFIRM_OWNERS_EVERY;
use crate::{
    Answer, Cause, Checksum, CopyId, Extent, Failure, Got, Map, Need, OwnerId, ProcessId, Refusal, Reply,
    RequestId, ResultId, Sizes, Time, View,
};

/// A read that has just put a question to another node outlasts its timeout by this much. Otherwise
/// polling a borrowed handle with no timeout could never succeed.
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// This many of a long read's results are hurried at a time.
const HURRIED: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ReadId {
    pub process: ProcessId,
    pub request: RequestId,
}

/// One result of one read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Item {
    pub read: ReadId,
    index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    Get,
    Wait { fetch: bool },
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Reads {
    open: Map<ReadId, Read>,
    expiring: VecDeque<(Time, ReadId)>,
    /// When each `get` of borrowed results next asks after their owners.
    confirming: VecDeque<(Time, ReadId)>,
}

#[derive(Clone, Debug)]
struct Read {
    mode: Mode,
    items: Vec<(ResultId, Progress)>,
    /// How many more must be ready.
    short: usize,
    opened: Time,
    not_before: Time,
    /// For each owner to be asked after, one of its results that has been located. `None` if there will be none.
    witnesses: Option<Map<OwnerId, u32>>,
}

#[derive(Clone, Debug)]
enum Progress {
    Locating,
    Fetching(Checksum),
    /// A `wait` keeps no view.
    Ready(Option<View>),
}

impl Mode {
    fn need(self) -> Need {
        if self == (Mode::Wait { fetch: false }) { Need::Finished } else { Need::Value }
    }
}

impl Reads {
    /// `known` answers at once for the results whose owners are on this node and can.
    pub fn open(
        &mut self,
        id: ReadId,
        mode: Mode,
        results: &[ResultId],
        enough: usize,
        mut known: impl FnMut(ResultId, Need, &mut Services) -> Option<Answer>,
        services: &mut Services,
    ) {
        let items = Vec::with_capacity(results.len());
        let reader = OwnerId { node: services.cx.me.node, process: id.process };
        let may_outlast_owner = mode == Mode::Get && results.iter().any(|result| result.owner != reader);
        let witnesses = may_outlast_owner.then(Map::default);
        let now = services.cx.now;
        let mut read = Read { mode, items, short: enough, opened: now, not_before: now, witnesses };
        let mut unknown = Vec::new();
        for (index, result) in (0..).zip(results.iter().copied()) {
            let item = Item { read: id, index };
            read.items.push((result, Progress::Locating));
            match known(result, mode.need(), services).map(|answer| read.on_answer(item, answer, services)) {
                // A loop of `wait`s would otherwise look at every result each time.
                Some(Ok(())) if read.short == 0 => break,
                Some(Ok(())) => {}
                Some(Err(failure)) => {
                    send_acknowledgements(results[read.items.len()..].iter().copied(), &mut services.cx);
                    return read.answer(id, Some(failure), services);
                }
                None => unknown.push((item, result)),
            }
        }
        if read.short == 0 {
            return read.answer(id, None, services);
        }
        for (item, result) in unknown {
            let is_new = services.locator.ask(result, mode.need(), Asker::Read(item), &mut services.cx);
            if is_new && result.owner.node != services.cx.me.node {
                read.not_before = services.cx.now + ROUND_TRIP;
            }
        }
        if may_outlast_owner {
            self.confirming.push_back((services.cx.now + CONFIRM_OWNERS_EVERY, id));
        }
        self.open.insert(id, read);
    }

    pub fn is_open(&self, id: ReadId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn opened(&self, id: ReadId) -> Option<Time> {
        Some(self.open.get(&id)?.opened)
    }

    pub fn readers(&self) -> impl Iterator<Item = ProcessId> {
        self.open.keys().map(|id| id.process)
    }

    /// Some of the results whose owners a read is waiting to hear from.
    pub fn awaited(&self, id: ReadId) -> impl Iterator<Item = ResultId> {
        let items = self.open.get(&id).into_iter().flat_map(|read| &read.items);
        items
            .filter(|(_, progress)| matches!(progress, Progress::Locating))
            .map(|(result, _)| *result)
            .take(HURRIED)
    }

    pub fn on_located(&mut self, item: Item, answer: Answer, services: &mut Services) {
        let Some(read) = self.open.get_mut(&item.read) else { return };
        let failure = read.on_answer(item, answer, services).err();
        self.answer_if_done(item.read, failure, services);
    }

    pub fn on_acquired(&mut self, item: Item, extent: Result<Extent, Unavailable>, services: &mut Services) {
        let Some(read) = self.open.get_mut(&item.read) else {
            return services.store.unpin_if_acquired(extent);
        };
        let failure = read.on_fetched(item, extent, services).err();
        self.answer_if_done(item.read, failure, services);
    }

    pub fn expire(&mut self, id: ReadId, services: &mut Services) {
        match self.open.get(&id) {
            Some(read) if read.not_before > services.cx.now => self.expiring.push_back((read.not_before, id)),
            Some(_) => self.open.remove(&id).expect("it is open").answer(id, None, services),
            None => {}
        }
    }

    /// Says when to be called again.
    pub fn poll(&mut self, services: &mut Services) -> Option<Time> {
        [self.expire_due(services), self.confirm_due(services)].into_iter().flatten().min()
    }

    fn confirm_due(&mut self, Services { cx, locator, .. }: &mut Services) -> Option<Time> {
        while let Some(&(due, id)) = self.confirming.front() {
            if let Some(Read { items, witnesses, .. }) = self.open.get_mut(&id) {
                if due > cx.now {
                    return Some(due);
                }
                // Each comes back with its answer, so a silent owner is asked only once.
                for (_, index) in witnesses.iter_mut().flat_map(Map::drain) {
                    let asker = Asker::Read(Item { read: id, index });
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

    /// The process is dead or doomed, and gets no answers.
    pub fn forget(&mut self, process: ProcessId, services: &mut Services) {
        for (id, read) in self.open.extract_if(|id, _| id.process == process) {
            read.abandon(id, services);
        }
    }

    pub fn sizes(&self) -> Sizes {
        vec![("reads", self.open.len())]
    }

    fn answer_if_done(&mut self, id: ReadId, failure: Option<Arc<Failure>>, services: &mut Services) {
        if failure.is_some() || self.open[&id].short == 0 {
            self.open.remove(&id).expect("it is open").answer(id, failure, services);
        }
    }
}

impl Read {
    /// An error ends the whole read.
    fn on_answer(&mut self, item: Item, answer: Answer, services: &mut Services) -> Result<(), Arc<Failure>> {
        let (result, progress) = &mut self.items[item.index as usize];
        let is_confirmation =
            !matches!(progress, Progress::Locating) || self.mode == Mode::Get && answer == Answer::Finished;
        if is_confirmation {
            match answer {
                Answer::Refused(Refusal::OwnerLost) => return Err(Refusal::OwnerLost.into_failure(*result)),
                Answer::Failed(loss) if loss.cause == Cause::OwnerLost && loss.result == *result => {
                    return Err(loss);
                }
                _ => self.note_witness(item),
            }
            return Ok(());
        }
        let outcome = match answer {
            Answer::Finished => Ok(None),
            Answer::Inline(bytes) => Ok(Some(View::Inline(bytes))),
            Answer::Failed(failure) => Err(failure),
            Answer::Refused(refusal) => Err(refusal.into_failure(*result)),
            Answer::Stored(location) => {
                *progress = Progress::Fetching(location.copy.checksum);
                let extent = services.store.acquire(&location, Taker::Read(item), &mut services.cx);
                if extent.is_none() {
                    self.note_witness(item);
                }
                return extent.map_or(Ok(()), |extent| self.on_fetched(item, Ok(extent), services));
            }
        };
        self.on_ready(item, outcome)
    }

    fn on_fetched(
        &mut self,
        item: Item,
        extent: Result<Extent, Unavailable>,
        services: &mut Services,
    ) -> Result<(), Arc<Failure>> {
        let (result, progress) = &mut self.items[item.index as usize];
        let &mut Progress::Fetching(checksum) = progress else {
            unreachable!("{result:?} was not being fetched")
        };
        let outcome = match extent {
            Ok(extent) if self.mode == Mode::Get => {
                Ok(Some(View::of(CopyId { result: *result, checksum }, extent)))
            }
            Ok(extent) => {
                services.store.unpin(extent);
                Ok(None)
            }
            Err(Unavailable::NoRoom(full)) => {
                let failure = Failure::of(*result, Cause::StoreFull(full));
                Err(Arc::new(Failure { node: services.cx.me.node, ..failure }))
            }
            Err(Unavailable::NoSource) => {
                *progress = Progress::Locating;
                services.locator.ask(*result, Need::Value, Asker::Read(item), &mut services.cx);
                return Ok(());
            }
        };
        self.on_ready(item, outcome)
    }

    /// To a `wait`, a result that has failed is as ready as any other.
    fn on_ready(
        &mut self,
        item: Item,
        outcome: Result<Option<View>, Arc<Failure>>,
    ) -> Result<(), Arc<Failure>> {
        let view = if self.mode == Mode::Get { outcome? } else { None };
        self.items[item.index as usize].1 = Progress::Ready(view);
        self.short = self.short.saturating_sub(1);
        self.note_witness(item);
        Ok(())
    }

    fn note_witness(&mut self, Item { index, .. }: Item) {
        if let Some(witnesses) = self.witnesses.as_mut().filter(|_| self.short > 0) {
            witnesses.insert(self.items[index as usize].0.owner, index);
        }
    }

    fn answer(self, id: ReadId, failure: Option<Arc<Failure>>, services: &mut Services) {
        let ReadId { process, request } = id;
        if let Some(loss) = failure.clone().filter(|it| it.is_provisional && it.cause == Cause::OwnerLost) {
            let has_waited = self.opened < services.cx.now;
            services.cx.signal(Signal::ShownProvisionalLoss { read: id, loss, has_waited });
        }
        let reply = match (self.mode, failure) {
            (Mode::Get, None) if self.short == 0 => {
                Reply::Got { request, got: Got::Values(self.hand_over(process, services)) }
            }
            (Mode::Get, failure) => {
                if failure.is_some() {
                    send_acknowledgements(self.items.iter().map(|(result, _)| *result), &mut services.cx);
                }
                self.abandon(id, services);
                Reply::Got { request, got: failure.map_or(Got::Expired, Got::Failed) }
            }
            (Mode::Wait { .. }, _) => {
                let ready = (0..)
                    .zip(&self.items)
                    .filter(|(_, (_, progress))| matches!(progress, Progress::Ready(_)));
                let ready = ready.map(|(index, _)| index).collect();
                self.abandon(id, services);
                Reply::Waited { request, ready }
            }
        };
        services.cx.reply(process, reply);
        services.cx.signal(Signal::Answered { process, request });
    }

    fn hand_over(self, process: ProcessId, services: &mut Services) -> Vec<View> {
        let pins = &mut services.processes.account(process).pins;
        let views = self.items.into_iter().map(|(result, progress)| {
            let Progress::Ready(Some(view)) = progress else { unreachable!("{result:?} is not ready") };
            if let Some(extent) = view.extent() {
                pins.add(extent);
            }
            view
        });
        views.collect()
    }

    /// Downloads carry on, so that a read that is tried again gets further.
    fn abandon(self, id: ReadId, services: &mut Services) {
        for (index, (result, progress)) in (0..).zip(self.items) {
            match progress {
                Progress::Locating => {
                    services.locator.withdraw(
                        result,
                        self.mode.need(),
                        Asker::Read(Item { read: id, index }),
                    );
                }
                Progress::Ready(Some(view)) => services.store.unpin_view(&view),
                Progress::Fetching(_) | Progress::Ready(None) => {}
            }
        }
    }
}

impl Refusal {
    pub(crate) fn into_failure(self, result: ResultId) -> Arc<Failure> {
        let cause =
            if matches!(self, Self::Freed | Self::StaleName) { Cause::Freed } else { Cause::OwnerLost };
        Arc::new(Failure::of(result, cause))
    }
}
