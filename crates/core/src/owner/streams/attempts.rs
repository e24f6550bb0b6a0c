//! The attempt whose items count, and how far it may go.
//!
//! That is the latest attempt to have been sent. Any other is stopped, since it would wait for credit for ever. A first run goes
//! as far as its backpressure allows, and a rebuild stops after the last item that is needed.

use std::collections::VecDeque;

use super::keeping::{self, Unready};
use super::pace::{self, Pace};
use super::{RunningDigest, items, reading};
use crate::owner::copies::replicas;
use crate::owner::lineage::pacing;
use crate::owner::results::entry::{Entry, Value};
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::owner::tasks::ending::RunEnd;
use crate::owner::tasks::starting;
use crate::services::Services;
use crate::{
    AttemptId, Credit, Failure, ITEMS_LIMIT, Message, NodeId, Outcome, Role, Seq, Stop, StreamEnd,
    StreamMessage, TaskSeq,
};

/// An attempt is never more than this many items ahead of its owner, which bounds what a slow link has to queue.
const WINDOW: u32 = 16 << 10;

/// A rebuild also makes the lost items that are held among this many after its last. A reader that asks for them one at a time
/// would otherwise have the generator start again for each.
const LOOK_AHEAD: u32 = 1024;

/// Among a generator's first so many items, a rebuild makes all that other rebuilds may need.
const LEAST_SPARE: u32 = 64;

#[derive(Clone, Debug)]
pub(super) struct Feed {
    pub runner: NodeId,
    pub attempt: AttemptId,
    /// How many items have come from it.
    pub received: u32,
    /// How many came from earlier tries of the same call.
    received_earlier: u32,
    /// Of those that repeat ready ones.
    pub digest: RunningDigest,
    /// The last of them, which are not ready yet.
    pub unready: VecDeque<Unready>,
    /// Its worker may be waiting to hear that this many have been accepted.
    pub awaited: u32,
    /// If it is a rebuild, how many items it is to make.
    needed: Option<u32>,
    /// How many it was to make at first. It may stop there, if later credit comes too late.
    least: u32,
    pub pace: Pace,
    /// The last that was sent.
    credit: Option<Credit>,
}

impl Feed {
    pub fn accepted(&self) -> u32 {
        self.received - self.unready.len() as u32
    }
}

/// Call it just after a generator's attempt has been sent.
pub(in crate::owner) fn on_sent(
    state: &mut OwnerState,
    task: TaskSeq,
    (runner, attempt): (NodeId, AttemptId),
    services: &mut Services,
) {
    stop(state, task, services);
    let needed = state.tasks.run(task).is_rebuild.then_some(0);
    let (received, received_earlier, digest, unready, awaited, least, pace, credit) = Default::default();
    state.streams.feeds.insert(
        task,
        Feed {
            runner,
            attempt,
            received,
            received_earlier,
            digest,
            unready,
            awaited,
            needed,
            least,
            pace,
            credit,
        },
    );
    pace::review(state, task, services.cx.now);
    extend_rebuild(state, task, services);
    grant_credit(state, task, services);
}

/// Has a task's attempt killed. It is then handed back, and the task runs again without using a retry. An actor's call is only
/// told to end, and then fails.
pub(super) fn stop(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    if let Some(Feed { runner, attempt, .. }) = detach(state, task, services) {
        let stop = match state.tasks.task(task).template.role {
            Role::Method => Message::Stream(StreamMessage::Stop(attempt)),
            _ => Message::Stop { attempt, how: Stop::EvenIfRunning },
        };
        services.cx.send(runner, stop);
    }
}

/// The owner has died. An actor would otherwise wait for its credit for ever.
pub(in crate::owner) fn stop_all(state: &mut OwnerState, services: &mut Services) {
    while let Some(&task) = state.streams.feeds.keys().next() {
        stop(state, task, services);
    }
}

/// An actor is calling the method again after an exception, so the same attempt yields from the first item again.
pub(in crate::owner) fn on_retrying(state: &mut OwnerState, call: TaskSeq, services: &mut Services) {
    let Some(feed) = detach(state, call, services) else { return };
    let received_earlier = feed.received_earlier.saturating_add(feed.received);
    let (received, digest, unready, awaited, credit) = Default::default();
    state
        .streams
        .feeds
        .insert(call, Feed { received, received_earlier, digest, unready, awaited, credit, ..feed });
}

fn detach(state: &mut OwnerState, task: TaskSeq, services: &mut Services) -> Option<Feed> {
    let feed = state.streams.feeds.remove(&task)?;
    keeping::undo(state, task, &feed, services);
    if feed.needed.is_some() && state.tasks.phase(task).is_some() {
        pacing::on_begun(state, task);
    }
    Some(feed)
}

/// Call it first when a generator's attempt has ended. Returns the outcome that counts: it has returned only if all its items
/// have counted.
pub(in crate::owner) fn on_ended(
    state: &mut OwnerState,
    task: TaskSeq,
    attempt: AttemptId,
    outcome: Outcome,
    services: &mut Services,
) -> Outcome {
    let is_fed = state.streams.feeds.get(&task).is_some_and(|feed| feed.attempt == attempt);
    let feed = if is_fed { detach(state, task, services) } else { None };
    if !matches!(outcome, Outcome::Returned { .. }) || state.tasks.phase(task).is_none() {
        return outcome;
    }
    let Some(feed) = feed.filter(|feed| feed.unready.is_empty()) else { return Outcome::HandedBack };
    let is_short = match feed.needed {
        Some(_) => feed.received < feed.least,
        None => feed.received < state.streams.open[&task].ready && state.tasks.task(task).template.verify,
    };
    if is_short {
        state.tasks.run(task).attempts.retain(|(_, other)| *other != attempt);
        items::fail_as_different(state, task, feed.runner, services);
    }
    outcome
}

/// Call it as a generator's run ends, while the task is still covered.
pub(in crate::owner) fn on_run_ended(
    state: &mut OwnerState,
    task: TaskSeq,
    (end, is_rebuild): (&RunEnd, bool),
    services: &mut Services,
) {
    match end {
        RunEnd::Failed(Stop::Cancel(_)) if state.tasks.task(task).template.role != Role::Method => {
            _ = detach(state, task, services)
        }
        _ => stop(state, task, services),
    }
    if !is_rebuild {
        reading::end(
            state,
            task,
            if matches!(end, RunEnd::Succeeded) { StreamEnd::Returned } else { StreamEnd::Failed },
        );
    }
    // Whoever still waits for one of these asks again, which starts a rebuild.
    for item in state.streams.wanted_of(task).collect::<Vec<_>>() {
        state.streams.wanted.remove(&item);
        state.waiters.wake(item);
    }
}

/// A generator's rebuild is about to end with this failure.
pub(in crate::owner) fn on_rebuild_failed(
    state: &mut OwnerState,
    task: TaskSeq,
    failure: &std::sync::Arc<Failure>,
    services: &mut Services,
) {
    for item in state.streams.wanted_of(task).collect::<Vec<_>>() {
        if is_lost(state, item, services) {
            failing::fail_rebuild(state, item, failure, services);
        }
    }
}

/// Somebody wants an item that is lost.
pub(in crate::owner) fn demand(state: &mut OwnerState, task: TaskSeq, item: Seq, services: &mut Services) {
    state.streams.wanted.insert(item);
    match state.streams.feeds.get(&task).map(|feed| feed.needed) {
        None if state.tasks.phase(task).is_none() => starting::rebuild(state, task, services),
        Some(Some(needed)) if needed <= task.index_of_item(item) => {
            extend_rebuild(state, task, services);
            grant_credit(state, task, services);
        }
        _ => start_again_if_past(state, task, services),
    }
}

/// A first run that has passed a wanted item may never end, or may be waiting for that item's reader. So it starts again,
/// unless its runner is only silent, and may come back with the item.
fn start_again_if_past(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    let Some(&Feed { runner, received, needed: None, .. }) = state.streams.feeds.get(&task) else { return };
    while !services.cx.suspicion.is_suspect(runner) {
        let Some(item) = state.streams.wanted_of(task).next().filter(|&it| it < task.item(received)) else {
            return;
        };
        if is_lost(state, item, services) {
            return stop(state, task, services);
        }
        state.streams.wanted.remove(&item);
    }
}

pub(super) fn is_lost(state: &OwnerState, item: Seq, services: &Services) -> bool {
    state
        .results
        .get(item)
        .is_some_and(|it| it.holds > 0 && it.output.is_some() && !it.is_available(&services.cx))
}

/// Whether nothing holds the item, but the rebuild of a lost result that has yet to be read may need it.
pub(super) fn may_be_needed(state: &OwnerState, item: Seq) -> bool {
    let is_missing = |it: &Entry| it.holds == 0 && it.output.is_some() && matches!(it.value, Value::Absent);
    replicas::may_read_more_losses(state)
        && state.results.get(item).is_some_and(|it| is_missing(it) && !it.is_superseded())
}

fn extend_rebuild(state: &mut OwnerState, task: TaskSeq, services: &Services) {
    let Some(&Feed { needed: Some(needed), .. }) = state.streams.feeds.get(&task) else { return };
    let last_wanted = state.streams.wanted_of(task).next_back();
    let needed = needed.max(last_wanted.map_or(0, |item| task.index_of_item(item) + 1));
    // Items that nothing holds at most double the work. Reads in order then start the generator again only at each doubling.
    let spare = last_wanted.map_or(0, |item| task.index_of_item(item).saturating_mul(2).max(LEAST_SPARE));
    let spare_until = task.item(spare.min(ITEMS_LIMIT));
    let later = state.results.iter_from(task.item(needed)).map(|(item, _)| item).take(LOOK_AHEAD as usize);
    let lost = later
        .take_while(|&it| it < task.item(ITEMS_LIMIT))
        .filter(|&it| is_lost(state, it, services) || (it < spare_until && may_be_needed(state, it)));
    let needed = lost.last().map_or(needed, |item| task.index_of_item(item) + 1);
    let feed = state.streams.feeds.get_mut(&task).expect("it was just found");
    feed.needed = Some(needed);
    if feed.credit.is_none() {
        feed.least = needed;
    }
}

/// Call it after each item.
pub(super) fn on_received(state: &mut OwnerState, task: TaskSeq, index: u32, services: &mut Services) {
    // It may now read results that were first made after its first item, so those must not wait behind it.
    if index == 0 && state.streams.feeds.get(&task).is_some_and(|feed| feed.needed.is_some()) {
        pacing::on_ended(state, task);
    }
    if index.is_multiple_of(LOOK_AHEAD / 4) {
        extend_rebuild(state, task, services);
    }
    grant_credit(state, task, services);
}

/// Sends the attempt its credit, if it may be waiting for that or soon will be.
pub(super) fn grant_credit(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    let Some(feed) = state.streams.feeds.get_mut(&task) else { return };
    let backpressure = state.tasks.task(task).template.stream.and_then(|it| it.backpressure);
    let reader = state.streams.open.get(&task).filter(|stream| !stream.is_closed);
    let allowed = reader.zip(backpressure).map(|(stream, ahead)| stream.consumed.saturating_add(ahead.get()));
    let allowed = feed.needed.or(allowed).unwrap_or(u32::MAX).min(feed.pace.limit);
    let accepted = feed.accepted();
    // The window moves a quarter at a time, so that most items need no answer.
    let limit = allowed.min((accepted - accepted % (WINDOW / 4)).saturating_add(WINDOW));
    let credit = Credit { accepted, limit, is_final: feed.needed == Some(limit) };
    let is_news = |sent: Credit| {
        Credit { accepted, ..sent } != credit || (sent.accepted < feed.awaited && accepted >= feed.awaited)
    };
    if feed.credit.is_none_or(is_news) {
        feed.credit = Some(credit);
        let credit = Credit { accepted: accepted.saturating_add(feed.received_earlier), ..credit };
        services.cx.send(feed.runner, Message::Stream(StreamMessage::Credit(feed.attempt, credit)));
    }
}

pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    for task in state.streams.feeds.keys().copied().collect::<Vec<_>>() {
        // A method that never ends would keep its actor from all other callers.
        let has_lost_reader = state.streams.open.get(&task).is_some_and(|it| it.has_lost_reader);
        if has_lost_reader && state.tasks.task(task).template.role == Role::Method {
            stop(state, task, services);
        }
        start_again_if_past(state, task, services);
        keeping::fetch_again(state, task, services);
        pace::review(state, task, services.cx.now);
        grant_credit(state, task, services);
    }
}
