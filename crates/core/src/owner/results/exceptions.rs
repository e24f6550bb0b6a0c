//! Exceptions that are too large to ride in a failure, or that have handles inside.
//!
//! Such an exception is a result of the task's owner, which no process has a handle for. It is secured like any
//! output that cannot be rebuilt, before the task's failure is announced. Every result that has the failure then
//! contains it, as a value contains a handle. So it is stored, moved to disk and freed like any other value.
//!
//! A rebuild's failure expires, which would free the exception under its readers, so that has only its summary.

use std::sync::Arc;

use super::entry::{Entry, Stage};
use crate::owner::copies::securing;
use crate::owner::retries::{self, failing};
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, ending};
use crate::owner::twins::grafting::Container;
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::Gate;
use crate::{Answer, Cause, Failure, NodeId, Output, Seq, TaskSeq};

/// Brings the exception of a task's last try to the owner's node. [`commit`] or `securing::undo` follows.
pub(in crate::owner) fn secure(
    state: &mut OwnerState,
    runner: NodeId,
    ended: Ended,
    exception: &Output,
    failure: Arc<Failure>,
    services: &mut Services,
) {
    let (task, seq) = (ended.task.seq, ended.task.exception().seq);
    // That of an earlier attempt, which could not be secured, may not have been swept yet.
    if state.results.get(seq).is_some() {
        state.results.hold(seq);
    } else {
        state.results.insert(seq, Entry::new(None, state.tasks.task(task).site));
    }
    state.results.entry(seq).stage = Stage::Securing(exception.digest);
    state.results.set(seq, ending::value(exception, runner), &mut services.cx);
    let pending = securing::secure(state, ended, Container::of(seq, exception), exception.lender, services)
        + u32::from(ended.awaits_leader);
    let run = state.tasks.run(task);
    (run.phase, run.raised) = (Phase::Securing { runner, attempt: ended.id, pending }, Some(failure));
    if pending == 0 {
        commit(state, task, services);
    }
}

/// The exception is secured, so the task can fail with it, unless it may yet get a retry refunded.
pub(in crate::owner) fn commit(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    if !retries::defer_exception(state, task, services) {
        announce(state, task, services);
    }
}

pub(in crate::owner) fn announce(state: &mut OwnerState, task: TaskSeq, services: &mut Services) {
    let mut failure = state.tasks.run(task).raised.take().expect("it is securing an exception");
    let name = state.results.owner.task(task).exception();
    if let Cause::Raised { exception, .. } = &mut Arc::make_mut(&mut failure).cause {
        *exception = Some(name);
    }
    state.results.entry(name.seq).stage = Stage::Finished(None);
    failing::fail(state, task, failure, services);
    state.results.release(name.seq);
}

/// Makes a result that has just failed contain the exception, if the failure has one.
pub(in crate::owner) fn attach(
    state: &mut OwnerState,
    result: Seq,
    failure: &Failure,
    services: &mut Services,
) {
    let Some(exception) = failure.exception() else { return };
    // If nothing else holds the result, this has it swept, which lets go of the exception again.
    state.results.hold(result);
    state.results.contain(result, &[exception], services);
    state.results.release(result);
}

/// If a task's failure came from a borrowed input, holds that input until this node is listed for the exception.
pub(in crate::owner) fn cover(
    state: &mut OwnerState,
    task: TaskSeq,
    failure: &Failure,
    services: &mut Services,
) {
    let Some(exception) = failure.exception() else { return };
    let has_it = |answer: &Answer| matches!(answer, Answer::Failed(it) if it.exception() == Some(exception));
    let mut borrowed = state.tasks.run(task).borrowed.iter();
    if let Some((&input, _)) = borrowed.find(|(_, answer)| answer.as_ref().is_some_and(has_it))
        && services.borrows.wait(Gate::Container(input), &[exception], &mut services.cx)
    {
        services.borrows.hold(input, &services.cx);
    }
}
