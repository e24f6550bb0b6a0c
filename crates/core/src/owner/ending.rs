//! From an attempt's outcome to results that are ready.
//!
//! The first outputs to arrive are accepted, from whichever attempt. Once a value may have been seen, no
//! other replaces it. Outputs that could not be rebuilt from this owner's results alone are *secured*
//! first: they are fetched to the owner's node, which is listed for the handles inside them.

use std::sync::Arc;

use smallvec::smallvec;

use super::books::{Books, Tally};
use super::entry::{Entry, Stage, Stored, Value};
use super::stand_ins::{self, Prospect};
use super::tasks::Phase;
use super::{lineage, starting};
use crate::borrows::Gate;
use crate::context::{Context, Services};
use crate::placement::Ended;
use crate::store::{Keeping, Taker, Unavailable};
use crate::timing::REBUILD_FAILURE_LASTS;
use crate::{
    AttemptId, Body, Cause, CopyId, Failure, Happening, Message, NodeId, Outcome, Output, Progress, Reach,
    ResultId, Seq, Stop, StoreFull,
};

/// A rebuild has run once without trouble, so it gets this many more tries whatever `max_retries` says.
const REBUILD_RETRIES: u32 = 8;

/// A full store is not the task's fault, so it uses up none of `max_retries`.
const NO_ROOM_RETRIES: u32 = 3;

/// A handle that is refused this often was not lost in a gap: it is gone.
const TOO_LATE_LIMIT: u8 = 3;

pub(super) fn on_ended(
    books: &mut Books,
    runner: NodeId,
    ended: Ended,
    outcome: Outcome,
    services: &mut Services,
) {
    let seq = ended.task.seq;
    let phase = books.tasks.phase(seq);
    let is_current = phase == Some(Phase::Placed(runner, ended.id));
    if phase.is_some() {
        books.tasks.run(seq).attempts.retain(|(_, attempt)| *attempt != ended.id);
    }
    let mut can_be_followed = false;
    match outcome {
        Outcome::Returned { outputs, reach, .. } => {
            if ended.is_void || matches!(phase, None | Some(Phase::Securing { .. })) {
                discard(books, runner, ended, &outputs, &mut services.cx);
            } else {
                accept(books, runner, ended, &outputs, reach, services);
            }
            can_be_followed = !ended.is_void && ended.follower.is_some() && vouch_for(books, seq, &outputs);
        }
        outcome if is_current && !ended.is_void => on_setback(books, seq, runner, outcome, services),
        _ => {}
    }
    if books.tasks.phase(seq) == Some(Phase::Placed(runner, ended.id)) {
        starting::restart(books, seq);
    }
    if let Some(follower) = ended.follower.filter(|_| !can_be_followed) {
        // They look at their inputs now. By the time that they end, a rebuild's failure may have expired.
        for (attempt, task) in services.placement.void(runner, follower) {
            if books.tasks.phase(task.seq) == Some(Phase::Placed(runner, attempt)) {
                starting::restart(books, task.seq);
            }
        }
    }
    books.attempts_outstanding -= 1;
    books.tasks.uncover(seq, &mut books.results, services);
    if let Some(last) = ended.extend.filter(|_| can_be_followed) {
        starting::extend_lane(books, last.seq, services);
    }
}

/// Tells a runner that an owner has no use for an attempt's outputs.
pub(crate) fn refuse_outputs(runner: NodeId, ended: Ended, outputs: &[Output], cx: &mut Context) {
    for copy in copies(ended.task, outputs) {
        cx.send(runner, Message::Free(copy));
    }
    settle(runner, ended.id, outputs, cx);
}

/// Fails the task if this was its last chance. Otherwise it is left to run again.
fn on_setback(books: &mut Books, seq: Seq, runner: NodeId, outcome: Outcome, services: &mut Services) {
    let max_retries = books.tasks.task(seq).template.max_retries;
    let run = books.tasks.run(seq);
    let least = if run.is_rebuild { REBUILD_RETRIES } else { 0 };
    let max_retries = max_retries.map_or(u32::MAX, |limit| limit.max(least));
    let times = run.failures + 1;
    let (cause, count, limit) = match outcome {
        Outcome::Raised { exception, retry } => {
            (Cause::Raised(exception), &mut run.failures, if retry { max_retries } else { least })
        }
        Outcome::WorkerDied(exit) => (Cause::WorkerDied { times, exit }, &mut run.failures, max_retries),
        Outcome::NoRoom(full @ StoreFull { size, capacity, .. }) => {
            let limit = if size <= capacity { NO_ROOM_RETRIES } else { 0 };
            (Cause::StoreFull(full), &mut run.times_no_room, limit)
        }
        Outcome::TooLate(handle) => return on_too_late(books, seq, handle, services),
        Outcome::Returned { .. } | Outcome::HandedBack | Outcome::InputMissing => return,
    };
    *count += 1;
    if *count > limit {
        let failure = failure(books, seq, runner, cause);
        fail(books, seq, failure, services);
    }
}

fn on_too_late(books: &mut Books, seq: Seq, handle: ResultId, services: &mut Services) {
    let run = books.tasks.run(seq);
    run.times_too_late += 1;
    if run.times_too_late > TOO_LATE_LIMIT {
        fail(books, seq, Arc::new(Failure::of(handle, Cause::Freed)), services);
    }
}

fn accept(
    books: &mut Books,
    runner: NodeId,
    ended: Ended,
    outputs: &[Output],
    reach: Reach,
    services: &mut Services,
) {
    let (seq, attempt) = (ended.task.seq, ended.id);
    let task = books.tasks.get(seq).expect("it has a run");
    assert_eq!(outputs.len(), task.template.returns as usize, "{:?} returned the wrong number", ended.task);
    let is_rebuild = task.rank().rebuild;
    let prospect = match outputs.iter().all(|output| output.inner.is_empty()) {
        true if is_rebuild => Prospect::Recipe,
        true => prospect(books, seq, outputs, reach, services),
        false => Prospect::Keep,
    };
    let must_keep = prospect == Prospect::Keep;
    let mut pending = 0;
    for (index, output) in outputs.iter().enumerate() {
        let result = seq.nth(index);
        if is_news(books, seq, result, runner, output, services) {
            books.results.set(result, value(output, runner), &mut services.cx);
            books.results.entry(result).stage = Stage::Securing(output.digest);
            books.results.hold(result);
            pending += if must_keep { secure(books, ended, result, output, services) } else { 0 };
        } else if let Body::Stored { checksum, .. } = output.body {
            books.results.add_copy(books.results.copy(result, checksum), runner, &mut services.cx);
        }
    }
    if let Prospect::Awaiting(input) = prospect {
        let extent =
            services.store.acquire(&input, Taker::StandIn { task: ended.task, attempt }, &mut services.cx);
        assert!(extent.is_none(), "{input:?} was on its way a moment ago");
        pending += 1;
    }
    if pending > 0 {
        books.tasks.run(seq).phase = Phase::Securing { runner, attempt, pending };
    } else {
        settle(runner, attempt, outputs, &mut services.cx);
        commit(books, seq, must_keep, services);
    }
}

/// Whether the task could run again with nothing but its owner's results, once it has stand-ins.
fn prospect(
    books: &mut Books,
    seq: Seq,
    outputs: &[Output],
    reach: Reach,
    services: &mut Services,
) -> Prospect {
    let task = books.tasks.get(seq).expect("it has a run");
    let bytes = outputs.iter().map(Output::stored_bytes).sum();
    match reach {
        Reach::Handles if task.handles().iter().all(|&each| books.results.is_self_contained(each)) => {
            Prospect::Recipe
        }
        Reach::Inputs if task.inputs().iter().all(|&input| books.results.own(input).is_some()) => {
            Prospect::Recipe
        }
        Reach::Inputs if bytes > 0 => stand_ins::substitute(books, seq, bytes, services),
        Reach::Inputs | Reach::Handles | Reach::Names => Prospect::Keep,
    }
}

/// The input that an attempt's outputs waited for has arrived, or will not. Without it, they are kept.
pub(super) fn on_input_fetched(
    books: &mut Books,
    seq: Seq,
    attempt: AttemptId,
    has_arrived: bool,
    services: &mut Services,
) {
    let Some(Phase::Securing { runner, attempt: securing, .. }) = books.tasks.phase(seq) else { return };
    if securing != attempt {
        return;
    }
    if !has_arrived {
        books.stand_ins.forget_spent();
    } else if stand_ins::substitute(books, seq, 0, services) == Prospect::Recipe {
        return commit(books, seq, false, services);
    }
    let (mut pending, mut step) = (1, Ok(()));
    for result in books.tasks.task(seq).outputs(seq) {
        match books.results.get(result).filter(|entry| matches!(entry.stage, Stage::Securing(_))) {
            Some(Entry { value: Value::Absent, .. }) => {
                step = Err(Insecure::Unavailable(Unavailable::NoSource))
            }
            Some(_) => {
                pending += u32::from(keep(books, result, Keeping::Output { task: seq, attempt }, services))
            }
            None => {}
        }
    }
    books.tasks.run(seq).phase = Phase::Securing { runner, attempt, pending };
    on_secured(books, seq, attempt, step, services);
}

/// Whether an output should become a result's value. If it contradicts one that was seen, that is recorded.
fn is_news(
    books: &mut Books,
    task: Seq,
    result: Seq,
    runner: NodeId,
    output: &Output,
    services: &mut Services,
) -> bool {
    let Some(entry) = books.results.get(result) else { return false };
    let is_same_copy =
        |stored: &Stored| matches!(output.body, Body::Stored { checksum, .. } if checksum == stored.checksum);
    if entry.output.is_none() || entry.is_available(&services.cx) || entry.stored().is_some_and(is_same_copy)
    {
        return false;
    }
    // Of several outputs, one may have been seen and then forgotten. The rest must agree with it.
    let template = &books.tasks.get(task).expect("it has a run").template;
    let is_fixed = template.verify && (entry.is_seen || template.returns > 1);
    if !is_fixed || !matches!(entry.stage, Stage::Finished(Some(digest)) if digest != output.digest) {
        return true;
    }
    let (task, cause) = (Some(template.name.clone()), Cause::Nondeterministic);
    let failure = Failure { result: books.results.owner.result(result), task, node: runner, cause };
    fail_rebuild(books, result, &Arc::new(failure), services);
    false
}

/// Starts to get what the owner's node needs to keep an output. Returns how many things it must wait for.
fn secure(books: &mut Books, ended: Ended, result: Seq, output: &Output, services: &mut Services) -> u32 {
    let (task, attempt) = (ended.task.seq, ended.id);
    let borrowed = books.results.contain(result, &output.inner, services);
    let gate = Gate::Output { owner: ended.task.owner.process, task, attempt };
    let listing = services.borrows.wait(gate, &borrowed, &mut services.cx);
    let fetching = keep(books, result, Keeping::Output { task, attempt }, services);
    u32::from(listing) + u32::from(fetching)
}

/// Gets a stored value a copy on the owner's node that will not be dropped. Returns whether that takes time.
pub(super) fn keep(books: &mut Books, seq: Seq, keeping: Keeping, services: &mut Services) -> bool {
    let Some(location) = books.results.location(seq, &mut services.cx) else { return false };
    let taker = Taker::Owner { copy: location.copy, keeping };
    let extent = services.store.acquire(&location, taker, &mut services.cx);
    if let Some(extent) = extent {
        on_fetched(books, location.copy, extent, services);
        services.store.unpin(extent);
    }
    extent.is_none()
}

/// Returns whether the copy is still wanted.
pub(super) fn on_fetched(
    books: &mut Books,
    copy: CopyId,
    extent: crate::Extent,
    services: &mut Services,
) -> bool {
    let is_wanted = books.results.stored_as(copy).is_some();
    if is_wanted {
        services.store.keep(copy, extent, books.results.job);
        books.results.add_copy(copy, copy.result.owner.node, &mut services.cx);
        books.waiters.wake(copy.result.seq);
    }
    is_wanted
}

/// Why an attempt's outputs could not be secured.
pub(super) enum Insecure {
    Unavailable(Unavailable),
    Freed(ResultId),
}

/// One of the things that an attempt's outputs waited for has come about, or never will.
pub(super) fn on_secured(
    books: &mut Books,
    seq: Seq,
    attempt: AttemptId,
    step: Result<(), Insecure>,
    services: &mut Services,
) {
    let Some(Phase::Securing { runner, attempt: securing, pending }) = books.tasks.phase(seq) else { return };
    if securing != attempt {
        return;
    }
    let Err(why) = step else {
        if pending > 1 {
            books.tasks.run(seq).phase = Phase::Securing { runner, attempt, pending: pending - 1 };
        } else {
            services.cx.send(runner, Message::Settled(attempt));
            commit(books, seq, true, services);
        }
        return;
    };
    undo_securing(books, seq, services);
    starting::restart(books, seq);
    match why {
        Insecure::Unavailable(Unavailable::NoSource) => {}
        Insecure::Unavailable(Unavailable::NoRoom(full)) => {
            let failure = failure(books, seq, services.cx.me.node, Cause::StoreFull(full));
            fail(books, seq, failure, services);
        }
        Insecure::Freed(handle) => on_too_late(books, seq, handle, services),
    }
}

/// Makes the accepted outputs ready, and ends the run.
fn commit(books: &mut Books, seq: Seq, are_kept: bool, services: &mut Services) {
    let lineage_bytes = lineage::weigh(books, seq);
    for result in books.tasks.task(seq).outputs(seq) {
        books.waiters.wake(result);
        let Some(entry) = books.results.get_mut(result) else { continue };
        let Stage::Securing(digest) = entry.stage else { continue };
        entry.stage = Stage::Finished(Some(digest));
        if are_kept || matches!(entry.value, Value::Inline(_)) {
            (entry.output, entry.lineage_bytes) = (None, 0);
            books.tasks.lose_dependent(seq, &mut books.results);
        } else {
            entry.lineage_bytes = lineage_bytes;
            lineage::on_ready(books, result, services);
        }
        books.results.release(result);
    }
    end_run(books, seq, Ok(()), services);
}

/// Puts back as it was each result that was being secured.
fn undo_securing(books: &mut Books, seq: Seq, services: &mut Services) {
    let Some(Phase::Securing { runner, attempt, .. }) = books.tasks.phase(seq) else { return };
    let is_rebuild = books.tasks.run(seq).is_rebuild;
    for result in books.tasks.task(seq).outputs(seq) {
        let Some(entry) = books.results.get_mut(result) else { continue };
        let Stage::Securing(digest) = entry.stage else { continue };
        entry.stage = if is_rebuild { Stage::Finished(Some(digest)) } else { Stage::Pending };
        books.results.drop_inner(result, services);
        books.results.set(result, Value::Absent, &mut services.cx);
        books.results.release(result);
    }
    services.cx.send(runner, Message::Settled(attempt));
}

/// Ends a run with no value. The first run's failure is its results' for good.
pub(super) fn fail(books: &mut Books, seq: Seq, failure: Arc<Failure>, services: &mut Services) {
    stop(books, seq, failure, Stop::IfQueued, services);
}

/// Cancels the task that makes a result. Does nothing if it has finished, even if it is being rebuilt.
pub(super) fn cancel(books: &mut Books, result: Seq, force: bool, recursive: bool, services: &mut Services) {
    let how = Stop::Cancel { force, recursive };
    let seq = match books.results.get(result).map(|entry| &entry.value) {
        // It no longer depends on its task, but a cancellation says which that was.
        Some(Value::Failed(failure)) if failure.result.owner == books.results.owner => failure.result.seq,
        _ => books.results.task_of(result).unwrap_or(result),
    };
    let Some(task) =
        books.tasks.get(seq).filter(|task| (seq..seq.nth(task.template.returns as usize)).contains(&result))
    else {
        return;
    };
    match &task.run {
        Some(run) if run.is_rebuild => {}
        Some(_) => {
            let failure = failure(books, seq, services.cx.me.node, Cause::Cancelled);
            stop(books, seq, failure, how, services);
        }
        // It may have been cancelled already, and have taken no notice.
        None if force && task.is_covering() => {
            for (node, attempt) in services.placement.attempts_of(books.results.owner.result(seq)) {
                services.cx.send(node, Message::Stop { attempt, how });
            }
        }
        None => {}
    }
}

fn stop(books: &mut Books, seq: Seq, failure: Arc<Failure>, how: Stop, services: &mut Services) {
    undo_securing(books, seq, services);
    for result in books.tasks.task(seq).outputs(seq) {
        match books.results.get_mut(result) {
            Some(entry) if entry.stage == Stage::Pending => {
                (entry.stage, entry.value, entry.output) =
                    (Stage::Finished(None), Value::Failed(failure.clone()), None);
                books.tasks.lose_dependent(seq, &mut books.results);
                books.waiters.wake(result);
            }
            Some(entry) if entry.output.is_some() && !entry.is_available(&services.cx) => {
                fail_rebuild(books, result, &failure, services);
            }
            _ => {}
        }
    }
    services.cx.note(books.results.owner.result(seq), Happening::Failed);
    end_run(books, seq, Err(how), services);
}

/// A copy on a suspect may yet come back. Failing that, readers get the error, and later ones try again.
fn fail_rebuild(books: &mut Books, result: Seq, failure: &Arc<Failure>, services: &Services) {
    let entry = books.results.entry(result);
    if let Some(stored) = entry.stored_mut() {
        stored.is_irreplaceable = true;
    } else {
        entry.value = Value::Failed(failure.clone());
        books.failed_rebuilds.push_back((services.cx.now + REBUILD_FAILURE_LASTS, result));
    }
    books.waiters.wake(result);
}

/// A run that has failed says how to stop its attempts.
fn end_run(books: &mut Books, seq: Seq, end: Result<(), Stop>, services: &mut Services) {
    let task = books.tasks.task(seq);
    let (run, how) = (task.run.take().expect("it has a run"), end.err().unwrap_or(Stop::IfQueued));
    for (node, attempt) in run.attempts {
        services.cx.send(node, Message::Stop { attempt, how });
    }
    if !run.is_rebuild {
        let failed = u64::from(end.is_err());
        books.tally += Tally { finished: 1, rebuilt: 0, failed };
        *books.sites.progress(task.site) += Progress { succeeded: 1 - failed, failed, ..Progress::default() };
    }
    books.tasks.uncover(seq, &mut books.results, services);
}

/// Outputs that are not needed may still be copies of the values that stand.
fn discard(books: &mut Books, runner: NodeId, ended: Ended, outputs: &[Output], cx: &mut Context) {
    for copy in copies(ended.task, outputs) {
        books.results.add_copy(copy, runner, cx);
        books.waiters.wake(copy.result.seq);
    }
    settle(runner, ended.id, outputs, cx);
}

/// Whether these outputs are the values that stand. If so, a follower has now seen them.
fn vouch_for(books: &mut Books, seq: Seq, outputs: &[Output]) -> bool {
    outputs.iter().enumerate().all(|(index, output)| {
        books.results.get_mut(seq.nth(index)).is_none_or(|entry| {
            let stands = entry.stage == Stage::Finished(Some(output.digest));
            entry.is_seen |= stands;
            stands
        })
    })
}

fn settle(runner: NodeId, attempt: AttemptId, outputs: &[Output], cx: &mut Context) {
    if outputs.iter().any(|output| !output.inner.is_empty()) {
        cx.send(runner, Message::Settled(attempt));
    }
}

fn copies(task: ResultId, outputs: &[Output]) -> impl Iterator<Item = CopyId> {
    outputs.iter().enumerate().filter_map(move |(index, output)| match output.body {
        Body::Stored { checksum, .. } => {
            Some(CopyId { result: task.owner.result(task.seq.nth(index)), checksum })
        }
        Body::Inline(_) => None,
    })
}

fn value(output: &Output, runner: NodeId) -> Value {
    match output.body {
        Body::Inline(ref bytes) => Value::Inline(bytes.clone()),
        Body::Stored { checksum, size } => {
            Value::Stored(Stored { checksum, size, copies: smallvec![runner], is_irreplaceable: false })
        }
    }
}

fn failure(books: &mut Books, seq: Seq, node: NodeId, cause: Cause) -> Arc<Failure> {
    let task = Some(books.tasks.task(seq).template.name.clone());
    Arc::new(Failure { result: books.results.owner.result(seq), task, node, cause })
}
