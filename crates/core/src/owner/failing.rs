//! Runs that end with no value: when to stop trying, and what becomes of the results.
//!
//! A first run's failure is its results' for good. A rebuild's lasts only a while, so a later reader tries
//! again.

use std::sync::Arc;

use super::books::Books;
use super::ending::RunEnd;
use super::entry::{Stage, Value};
use super::tasks::Phase;
use super::{ending, exceptions, retries, securing, starting, unread};
use crate::context::Services;
use crate::timing::{DISK_REST, REBUILD_FAILURE_LASTS};
use crate::{
    CARRIED_BYTES, Cancellation, Cause, Exit, Failure, FilesChanged, Happening, Message, NodeId, Outcome,
    ResultId, Seq, Stop, StoreFull, Symptom, TaskSeq, Time,
};

/// A rebuild has run once without trouble, so it gets this many more tries whatever `max_retries` says.
const REBUILD_RETRIES: u32 = 8;

/// A full store is not the task's fault, so it uses up none of `max_retries`.
const NO_ROOM_RETRIES: u32 = 3;

/// Nor is a worker that dies before it begins. These count only while no sound node is left, or expected back.
const NO_WORKER_RETRIES: u32 = 3;

/// Nor is a file that changes under it. But a task that makes the change itself must fail in the end.
const SUSPECT_FILE_RETRIES: u32 = 5;
const BYSTANDER_FILE_RETRIES: u32 = 100;

/// A handle that is refused this often was not lost in a gap: it is gone.
const TOO_LATE_LIMIT: u8 = 3;

/// Counts the setback, and returns the task's failure if this was its last chance.
pub(super) fn on_setback(
    books: &mut Books,
    seq: TaskSeq,
    runner: NodeId,
    outcome: Outcome,
    services: &mut Services,
) -> Option<Arc<Failure>> {
    let symptom = match outcome {
        Outcome::Raised { retry, .. } => {
            (retry || books.tasks.run(seq).is_rebuild).then_some(Symptom::Raised)
        }
        Outcome::WorkerDied(exit) => Some(Symptom::WorkerDied(exit)),
        Outcome::NoWorker(exit) => Some(Symptom::NoWorker(exit)),
        _ => None,
    };
    if symptom.is_some_and(|symptom| retries::on_failed(books, seq, runner, symptom, services)) {
        return None;
    }
    // A pause must cost only time. It counts against the node, but not against the task.
    if outcome == Outcome::WorkerDied(Exit::SIGSTOP) {
        return None;
    }
    // An exception that is a value must be secured first. And a time limit is a promise to end the task on time.
    let can_defer = !matches!(
        outcome,
        Outcome::Raised { exception: Some(_), .. } | Outcome::WorkerDied(Exit::TimedOut { .. })
    );
    let template = &books.tasks.task(seq).template;
    if let Outcome::NoRoom(StoreFull { size, capacity, .. }) = outcome
        && size > capacity
        && services.placement.policy.has_store_for(template, size)
    {
        books.tasks.run(seq).constrain().store_bytes = size;
        return None;
    }
    let max_retries = template.max_retries;
    let run = books.tasks.run(seq);
    let least = if run.is_rebuild { REBUILD_RETRIES } else { 0 };
    let max_retries = max_retries.map_or(u32::MAX, |limit| limit.max(least));
    let times = run.failures + 1;
    let (cause, count, limit) = match outcome {
        Outcome::Raised { summary, retry: true, .. } => {
            (Cause::Raised { summary, exception: None }, &mut run.failures, max_retries)
        }
        Outcome::Raised { summary, retry: false, .. } => {
            (Cause::Raised { summary, exception: None }, &mut run.times_raised, least)
        }
        Outcome::WorkerDied(exit) => (Cause::WorkerDied { times, exit }, &mut run.failures, max_retries),
        Outcome::NoWorker(exit) => (Cause::NoWorker(exit), &mut run.times_no_worker, NO_WORKER_RETRIES),
        Outcome::NoRoom(full @ StoreFull { size, capacity, .. }) => {
            let limit = if size <= capacity { NO_ROOM_RETRIES } else { 0 };
            // A small output is refused without waiting, so its tries would all be spent in an instant.
            if size <= CARRIED_BYTES {
                run.phase = Phase::Resting;
                books.resting.push(services.cx.now + DISK_REST, seq);
            }
            (Cause::StoreFull(full), &mut run.times_no_room, limit)
        }
        Outcome::FilesChanged(FilesChanged { summary, is_suspect }) => {
            let limit = if is_suspect { SUSPECT_FILE_RETRIES } else { BYSTANDER_FILE_RETRIES };
            (Cause::Raised { summary, exception: None }, &mut run.times_files_changed, limit.max(max_retries))
        }
        Outcome::TooLate(handle) => {
            on_too_late(books, seq, handle, services);
            return None;
        }
        Outcome::InputMissing => {
            run.times_input_missing = run.times_input_missing.saturating_add(1);
            return None;
        }
        Outcome::Returned { .. } | Outcome::HandedBack => return None,
    };
    *count += 1;
    let (is_final, uses_retry) = (*count > limit, run.failures == times);
    let failure = is_final.then(|| failure(books, seq, runner, cause));
    if uses_retry {
        retries::on_counted(books, seq, runner, limit.saturating_sub(times - 1));
    }
    if uses_retry && can_defer { retries::defer(books, seq, failure?, services) } else { failure }
}

pub(super) fn on_too_late(books: &mut Books, seq: TaskSeq, handle: ResultId, services: &mut Services) {
    let run = books.tasks.run(seq);
    // The owner may have refused the worker only because it has yet to hear that the handle came from a name.
    run.times_too_late += u8::from(!services.borrows.is_unconfirmed(handle));
    if run.times_too_late > TOO_LATE_LIMIT {
        fail(books, seq, Arc::new(Failure::of(handle, Cause::Freed)), services);
    }
}

/// Ends a run with no value. The first run's failure is its results' for good.
pub(super) fn fail(books: &mut Books, seq: TaskSeq, failure: Arc<Failure>, services: &mut Services) {
    stop(books, seq, failure, Stop::IfQueued, services);
}

/// Ends a run with the failure of one of its inputs.
pub(super) fn inherit(books: &mut Books, seq: TaskSeq, failure: Arc<Failure>, services: &mut Services) {
    unread::on_inherited(books, seq, &failure, &mut services.cx);
    fail(books, seq, failure, services);
}

/// Cancels the task that makes a result. Does nothing if it has finished, even if it is being rebuilt.
pub(super) fn cancel(books: &mut Books, result: Seq, cancellation: Cancellation, services: &mut Services) {
    unread::acknowledge(books, result);
    let how = Stop::Cancel(cancellation);
    let seq = match books.results.get(result).map(|entry| &entry.value) {
        // It no longer depends on its task, but a cancellation says which that was.
        Some(Value::Failed(failure)) if failure.result.owner == books.results.owner => {
            TaskSeq::of_first_output(failure.result.seq)
        }
        _ => books.results.task_of(result).unwrap_or(TaskSeq::of_first_output(result)),
    };
    let Some(task) = books
        .tasks
        .get(seq)
        .filter(|task| (seq.first_output()..seq.output(task.template.returns as usize)).contains(&result))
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
        None if cancellation.force && task.is_covering() => {
            let task = books.results.owner.task(seq);
            for (node, attempt, _) in services.placement.attempts().filter(|&(.., of)| of == task) {
                services.cx.send(node, Message::Stop { attempt, how });
            }
        }
        None => {}
    }
}

fn stop(books: &mut Books, seq: TaskSeq, failure: Arc<Failure>, how: Stop, services: &mut Services) {
    securing::undo(books, seq, services);
    unread::on_failed(books, seq, &failure, services);
    for result in books.tasks.task(seq).outputs(seq) {
        match books.results.get_mut(result) {
            Some(entry) if entry.stage == Stage::Pending => {
                (entry.stage, entry.value, entry.output) =
                    (Stage::Finished(None), Value::Failed(failure.clone()), None);
                exceptions::attach(books, result, &failure, services);
                books.tasks.lose_dependent(seq, &mut books.results);
                books.waiters.wake(result);
            }
            Some(entry) if entry.output.is_some() && !entry.is_available(&services.cx) => {
                fail_rebuild(books, result, &failure, services);
            }
            _ => {}
        }
    }
    exceptions::cover(books, seq, &failure, services);
    services.cx.note_task(books.results.owner.task(seq), Happening::Failed);
    ending::end_run(books, seq, RunEnd::Failed(how), services);
}

/// A copy on a suspect may yet come back. Failing that, readers get the error, and later ones try again.
pub(super) fn fail_rebuild(books: &mut Books, result: Seq, failure: &Arc<Failure>, services: &Services) {
    let entry = books.results.entry(result);
    if let Some(stored) = entry.stored_mut() {
        stored.is_irreplaceable = true;
    } else {
        entry.value = Value::Failed(failure.clone());
        books.failed_rebuilds.push(services.cx.now + REBUILD_FAILURE_LASTS, result);
    }
    books.waiters.wake(result);
}

/// Lets the tasks that have rested, and the results whose rebuilds failed long enough ago, be tried again.
pub(super) fn expire(books: &mut Books, now: Time) {
    while let Some(seq) = books.resting.pop_due(now) {
        if books.tasks.phase(seq) == Some(Phase::Resting) {
            starting::restart(books, seq);
        }
    }
    while let Some(seq) = books.failed_rebuilds.pop_due(now) {
        if let Some(entry) = books.results.get_mut(seq)
            && matches!(entry.value, Value::Failed(_))
        {
            entry.value = Value::Absent;
        }
    }
}

pub(super) fn failure(books: &mut Books, seq: TaskSeq, node: NodeId, cause: Cause) -> Arc<Failure> {
    let task = Some(books.tasks.task(seq).template.name.clone());
    Arc::new(Failure { result: books.results.owner.task(seq).first_output(), task, node, cause })
}
