//! What becomes of an item that arrives. It is new, or repeats one that is ready, or is from an attempt that does not count.

use std::slice;

use super::{ItemDigest, attempts, keeping, reading};
use crate::owner::copies::{self, doubted, replicas};
use crate::owner::lineage::pacing::FirstRun;
use crate::owner::lineage::verifying;
use crate::owner::results::entry::Stage;
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::owner::tasks::ending;
use crate::services::Services;
use crate::{Cause, NodeId, Reach, Role, StreamItem, TaskSeq};

pub(in crate::owner) fn on_item(
    state: &mut OwnerState,
    runner: NodeId,
    item: &StreamItem,
    services: &mut Services,
) {
    let (task, index) = (item.task.seq, item.index);
    let feed = state.streams.feeds.get_mut(&task);
    let Some(feed) = feed.filter(|it| (it.runner, it.attempt, it.received) == (runner, item.attempt, index))
    else {
        return keep_if_same(state, runner, item, services);
    };
    feed.received += 1;
    feed.pace.on_item(&item.output);
    if item.copy().is_some() || !item.output.inner.is_empty() {
        feed.awaited = feed.received;
    }
    let stream = state.streams.open.get(&task).filter(|stream| stream.end.is_none());
    if stream.is_some_and(|stream| index >= stream.ready) {
        add(state, runner, item, services);
    } else {
        feed.digest.add(ItemDigest::of(&item.output));
        let differs =
            stream.is_some_and(|stream| feed.received == stream.ready && feed.digest != stream.digest);
        restore_if_lost(state, runner, item, services);
        if differs && state.tasks.task(task).template.verify {
            if try_another_platform(state, task, runner, services) {
                return attempts::stop(state, task, services);
            }
            return fail_as_different(state, task, runner, services);
        }
    }
    attempts::on_received(state, task, index, services);
}

/// An item has differed. An actor's call has no other node to go to.
fn try_another_platform(state: &mut OwnerState, task: TaskSeq, runner: NodeId, services: &Services) -> bool {
    state.tasks.task(task).template.role == Role::Task && verifying::rule_out(state, task, runner, services)
}

/// An attempt has not repeated the items that are ready, so nothing more that it yields would belong with those.
pub(super) fn fail_as_different(
    state: &mut OwnerState,
    task: TaskSeq,
    runner: NodeId,
    services: &mut Services,
) {
    let failure = failing::failure(state, task, runner, Cause::StreamDiffers);
    failing::fail(state, task, failure, services);
}

fn add(state: &mut OwnerState, runner: NodeId, item: &StreamItem, services: &mut Services) {
    let (task, outputs) = (item.task.seq, slice::from_ref(&item.output));
    crate::owner::tasks::shelving::withdraw(state, task);
    doubted::on_outputs(state, outputs, item.reach);
    verifying::note_platform(state, runner, outputs, item.reach, services);
    if item.index == 0 {
        // This moment is after all its inputs and before all its readers, however and whenever the generator ends.
        state.tasks.task(task).first_run = FirstRun::new(outputs, 0, services.cx.now);
        // A retry must match these items, as a rebuild must.
        state.tasks.task(task).made_on = services.placement.policy.platforms().of(runner);
        verifying::prefer_own_platform(state, task, services);
    }
    reading::enter(state, task, item.index + 1);
    state.results.set(task.item(item.index), ending::value(&item.output, runner), &mut services.cx);
    let has_recipe = item.copy().is_some() && can_be_rebuilt(state, item);
    keeping::begin(state, item, has_recipe, services);
}

/// Whether a rebuild could make the item from nothing but this owner's results, and can be trusted to match.
fn can_be_rebuilt(state: &mut OwnerState, item: &StreamItem) -> bool {
    let OwnerState { tasks, results, .. } = state;
    let task = tasks.task(item.task.seq);
    let is_within_reach = match item.reach {
        Reach::Inputs => true,
        Reach::Handles => task.leads_on(results).into_iter().all(|it| results.is_self_contained(it)),
        Reach::OtherPlatforms | Reach::Names => false,
    };
    is_within_reach
        && item.output.inner.is_empty()
        && item.output.doubt.is_none()
        && task.template.required_node().is_none()
        && task.run.as_ref().is_some_and(|run| !run.has_borrowed_handles)
        && !doubted::reads_unverified(state, item.task.seq, Reach::Handles)
}

/// Each item must match its first value, seen or not, since it belongs with others that may have been.
fn restore_if_lost(state: &mut OwnerState, runner: NodeId, item: &StreamItem, services: &mut Services) {
    let (task, result, output) = (item.task.seq, item.task.seq.item(item.index), &item.output);
    let is_same_copy = item.copy().is_some_and(|copy| state.results.stored_as(copy).is_some());
    state.streams.wanted.remove(&result);
    let is_lost = attempts::is_lost(state, result, services);
    if is_same_copy || !(is_lost || attempts::may_be_needed(state, result)) {
        return keep_if_same(state, runner, item, services);
    }
    let entry = state.results.entry(result);
    if output.inner.is_empty() && (entry.is_unverified || entry.stage == Stage::Finished(Some(output.digest)))
    {
        entry.stage = Stage::Finished(Some(output.digest));
        state.results.hold(result);
        state.results.set(result, ending::value(output, runner), &mut services.cx);
        state.results.release(result);
        replicas::on_rebuilt(state, [result], &services.cx);
        state.waiters.wake(result);
    } else {
        if is_lost && try_another_platform(state, task, runner, services) {
            state.streams.wanted.insert(result);
            attempts::stop(state, task, services);
        } else if is_lost {
            let failure = verifying::failure(state, task, result, runner, (output, item.reach), services);
            failing::fail_rebuild(state, result, &failure, services);
        }
        keep_if_same(state, runner, item, services);
    }
}

/// Lists the item's copy if it is of the value that stands, and otherwise frees it.
fn keep_if_same(state: &mut OwnerState, runner: NodeId, item: &StreamItem, services: &mut Services) {
    if let Some(copy) = item.copy() {
        copies::add_lasting(state, copy, runner, &mut services.cx);
        state.waiters.wake(copy.result.seq);
    }
}
