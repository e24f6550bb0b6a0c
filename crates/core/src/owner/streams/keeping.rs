//! From a new item's arrival until it is ready. Items become ready in order.
//!
//! One that has no recipe is first fetched to the owner's node, which is listed for the handles inside it. If its attempt ends
//! before that, the item and all after it are forgotten, and the next attempt makes them anew.

use super::ItemDigest;
use super::attempts::{self, Feed};
use crate::owner::copies::securing::{self, Insecure};
use crate::owner::lineage;
use crate::owner::results::entry::{Stage, Value};
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::owner::tasks::ending;
use crate::owner::twins::grafting::{self, Container};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::{Gate, Keeping, Unavailable};
use crate::timing::DISK_REST;
use crate::{AttemptId, Cause, OwnerId, ResultId, StoreFull, StreamItem, TaskSeq, Time};

#[derive(Clone, Debug)]
pub(super) struct Unready {
    digest: ItemDigest,
    has_recipe: bool,
    /// How many answers to those listings are awaited.
    listings: u32,
    fetch: Fetch,
    shortage_since: Option<Time>,
    /// It is set until twins have taken the place of the handles that the item hands over.
    lent: Option<Box<Lent>>,
}

#[derive(Clone, Debug)]
struct Lent {
    lender: OwnerId,
    container: Container,
    is_under_way: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fetch {
    /// Or none was needed.
    Done,
    UnderWay,
    /// Its runner did not answer, and may only be paused.
    Interrupted,
    /// The owner's node had no room, and is asked again at this time.
    CrowdedOut(Time),
}

/// The item's value has just been set.
pub(super) fn begin(state: &mut OwnerState, item: &StreamItem, has_recipe: bool, services: &mut Services) {
    let &StreamItem { task, attempt, index, ref output, .. } = item;
    let result = task.seq.item(index);
    state.results.entry(result).stage = Stage::Securing(output.digest);
    let mut unready = Unready {
        digest: ItemDigest::of(output),
        has_recipe,
        listings: 0,
        fetch: Fetch::Done,
        shortage_since: None,
        lent: None,
    };
    // Nobody will read an item of a closed stream.
    let is_wanted = !state.streams.open[&task.seq].is_closed;
    let has_lent = |lender: &OwnerId| output.inner.iter().any(|handle| handle.owner == *lender);
    if let Some(lender) = output.lender.filter(|&it| is_wanted && it != task.owner).filter(has_lent) {
        let container = Container { result, inner: output.inner.clone(), renames: Default::default() };
        unready.lent = Some(Box::new(Lent { lender, container, is_under_way: false }));
    } else if !output.inner.is_empty() {
        let borrowed = state.results.contain(result, &output.inner, services);
        unready.listings =
            services.borrows.wait(Gate::Item { task, attempt, index }, &borrowed, &mut services.cx).into();
    }
    if !has_recipe && item.copy().is_some() && is_wanted {
        unready.fetch = fetch(state, task.seq, (attempt, index), services);
    }
    state.streams.feeds.get_mut(&task.seq).expect("it has just yielded").unready.push_back(unready);
    make_ready(state, task.seq, services);
}

fn fetch(
    state: &mut OwnerState,
    task: TaskSeq,
    (attempt, index): (AttemptId, u32),
    services: &mut Services,
) -> Fetch {
    let takes_time = securing::keep(state, task.item(index), Keeping::Item { task, attempt }, services);
    if takes_time { Fetch::UnderWay } else { Fetch::Done }
}

fn make_ready(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    while let OwnerState { streams, waiters, .. } = state
        && let (Some(stream), Some(feed)) = (streams.open.get_mut(&task), streams.feeds.get_mut(&task))
        && let Some(&Unready { digest, has_recipe, listings: 0, fetch: Fetch::Done, lent: None, .. }) =
            feed.unready.front()
    {
        feed.unready.pop_front();
        let item = task.item(stream.ready);
        // Only the stream's reader can be waiting for a new item, and only for the first that it has not taken.
        if stream.taken == stream.ready {
            waiters.wake(item);
            streams.closing.extend(stream.is_closed.then_some(task));
        }
        stream.digest.add(digest);
        stream.ready += 1;
        let recipe = has_recipe.then(|| lineage::weigh(state, task, item));
        ending::make_ready(state, task, item, recipe, services);
    }
    graft_first(state, task, services);
}

/// Has the first unready item's handles handed over, if that is due and its runner answers.
fn graft_first(state: &mut OwnerState, task: TaskSeq, services: &Services) {
    let Some(feed) = state.streams.feeds.get_mut(&task) else { return };
    let item = (Ended::alone(feed.attempt, state.results.owner.task(task)), feed.accepted());
    if let Some(lent) = feed.unready.front_mut().and_then(|first| first.lent.as_mut())
        && !lent.is_under_way
        && !services.cx.suspicion.is_suspect(feed.runner)
    {
        lent.is_under_way = true;
        let (lender, container) = (lent.lender, lent.container.clone());
        grafting::begin_item(state, item, lender, container);
    }
}

/// An item has come to hold these handles of other owners'.
pub(in crate::owner) fn await_listing(
    state: &mut OwnerState,
    task: TaskSeq,
    (attempt, index): (AttemptId, u32),
    borrowed: &[ResultId],
    services: &mut Services,
) {
    let gate = Gate::Item { task: state.results.owner.task(task), attempt, index };
    if let Some(unready) = unready(state, task, (attempt, index)) {
        unready.listings += u32::from(services.borrows.wait(gate, borrowed, &mut services.cx));
    }
}

/// An item's twins no longer need their lender, or cannot be had. If that is only silent, the next tick tries again.
pub(in crate::owner) fn on_grafted(
    state: &mut OwnerState,
    task: TaskSeq,
    which @ (_, index): (AttemptId, u32),
    outcome: Result<(), Insecure>,
    services: &mut Services,
) {
    let Some(unready) = unready(state, task, which) else { return };
    match outcome {
        Ok(()) => {
            unready.lent = None;
            make_ready(state, task, services);
            attempts::grant_credit(state, task, services);
        }
        Err(Insecure::Freed(handle)) => on_listed(state, task, which, Some(handle), services),
        Err(Insecure::LenderLost(node)) => {
            attempts::stop(state, task, services);
            failing::on_lender_lost(state, task, node, services);
        }
        Err(Insecure::NoRoomForTwin(full)) => fail_for_room(state, task, full, services),
        Err(Insecure::Unavailable(_)) => {
            unready.lent.iter_mut().for_each(|lent| lent.is_under_way = false);
            state.results.drop_inner(task.item(index), services);
            grafting::on_undone(state, task);
        }
    }
}

fn fail_for_room(state: &mut OwnerState, task: TaskSeq, full: StoreFull, services: &mut Services) {
    let failure = failing::failure(state, task, services.cx.me.node, Cause::StoreFull(full));
    failing::fail(state, task, failure, services);
}

fn unready(
    state: &mut OwnerState,
    task: TaskSeq,
    (attempt, index): (AttemptId, u32),
) -> Option<&mut Unready> {
    let feed = state.streams.feeds.get_mut(&task).filter(|feed| feed.attempt == attempt)?;
    feed.unready.get_mut(index.checked_sub(feed.accepted())? as usize)
}

/// The owner's node is listed for the handles inside an item, or has been refused one.
pub(in crate::owner) fn on_listed(
    state: &mut OwnerState,
    task: TaskSeq,
    which: (AttemptId, u32),
    freed: Option<ResultId>,
    services: &mut Services,
) {
    let Some(unready) = unready(state, task, which) else { return };
    if let Some(handle) = freed {
        attempts::stop(state, task, services);
        return failing::on_too_late(state, task, handle, services);
    }
    unready.listings -= 1;
    make_ready(state, task, services);
    attempts::grant_credit(state, task, services);
}

/// An item has arrived at the owner's node, or will not.
pub(in crate::owner) fn on_fetched(
    state: &mut OwnerState,
    task: TaskSeq,
    which: (AttemptId, u32),
    outcome: Result<(), Unavailable>,
    services: &mut Services,
) {
    let Some(unready) = unready(state, task, which) else { return };
    let now = services.cx.now;
    unready.fetch = match outcome {
        Ok(()) => Fetch::Done,
        Err(Unavailable::NoSource) => Fetch::Interrupted,
        Err(Unavailable::NoRoom(full))
            if now - *unready.shortage_since.get_or_insert(now) < full.patience() =>
        {
            Fetch::CrowdedOut(now + DISK_REST)
        }
        Err(Unavailable::NoRoom(full)) => return fail_for_room(state, task, full, services),
    };
    make_ready(state, task, services);
    attempts::grant_credit(state, task, services);
}

/// Resumes the interrupted fetches once the runner answers again. If it no longer has one of those items, the task starts again.
pub(super) fn fetch_again(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    graft_first(state, task, services);
    let Some(feed) = state.streams.feeds.get(&task) else { return };
    let now = services.cx.now;
    let is_due = |it: &Unready| {
        it.fetch == Fetch::Interrupted || matches!(it.fetch, Fetch::CrowdedOut(due) if due <= now)
    };
    let is_stuck = feed.unready.front().is_some_and(is_due);
    if !is_stuck || services.cx.suspicion.is_suspect(feed.runner) {
        return;
    }
    let indexed = unready_indexes(feed).zip(&feed.unready).filter(|(_, it)| is_due(it));
    for which @ (_, index) in indexed.map(|(index, _)| (feed.attempt, index)).collect::<Vec<_>>() {
        if state.results.entry(task.item(index)).stored().is_none() {
            return attempts::stop(state, task, services);
        }
        let fetch = fetch(state, task, which, services);
        unready(state, task, which).expect("it was just found").fetch = fetch;
    }
    make_ready(state, task, services);
    attempts::grant_credit(state, task, services);
}

/// Makes an attempt's unready items pending again.
pub(super) fn undo(state: &mut OwnerState, task: TaskSeq, feed: &Feed, services: &mut Services) {
    if feed.unready.front().is_some_and(|first| first.lent.is_some()) {
        grafting::on_undone(state, task);
    }
    for item in unready_indexes(feed).map(|index| task.item(index)) {
        state.results.entry(item).stage = Stage::Pending;
        state.results.drop_inner(item, services);
        state.results.set(item, Value::Absent, &mut services.cx);
    }
}

fn unready_indexes(feed: &Feed) -> std::ops::Range<u32> {
    feed.accepted()..feed.received
}
