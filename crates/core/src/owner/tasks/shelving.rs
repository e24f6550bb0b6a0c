//! Tasks and calls that are under way, and wait for a provisional failure to pass.
//!
//! Their readers are shown that failure, which keeps promise 4. Whoever waits reports it again every [`REPORT_WAIT_EVERY`].
//!
//! Invariant: **a failure is shown only for [`SHOWN_FOR`] after its last report**, so none outlives its cause, whatever message is lost.
//!
//! [`REPORT_WAIT_EVERY`]: crate::timing::REPORT_WAIT_EVERY

use std::sync::Arc;

use super::{Phase, stalling};
use crate::owner::results::entry::{Stage, Value};
use crate::owner::state::OwnerState;
use crate::timing::SHOWN_FOR;
use crate::{Failure, JobId, ResultId, TaskSeq, Time};

#[derive(Clone, Debug)]
pub(in crate::owner) struct Report {
    failure: Arc<Failure>,
    until: Time,
}

/// A job is not told of its own driver's silence. Other jobs are, by `suspension::report_missed`.
fn is_of_own_driver(failure: &Failure, job: JobId) -> bool {
    failure.awaited() == Some(job.driver())
}

pub(in crate::owner) fn show(state: &mut OwnerState, seq: TaskSeq, failure: &Failure, now: Time) {
    let failure = Arc::new(Failure { is_shelved: true, ..failure.clone() });
    if is_of_own_driver(&failure, state.results.job) {
        withdraw(state, seq);
    } else {
        stalling::show(state, seq, &Value::Failed(failure.clone()));
        // A call's output may be on its way from a host that has fallen silent.
        for result in state.tasks.task(seq).outputs(seq) {
            if state.results.get(result).is_some_and(|entry| matches!(entry.stage, Stage::Securing(_))) {
                state.results.overdue.insert(result, failure.clone());
                state.waiters.wake(result);
            }
        }
    }
    state.shelved.insert(seq, Report { failure, until: now + SHOWN_FOR });
}

/// Call it when the task has moved on, or before its results show anything else.
pub(in crate::owner) fn withdraw(state: &mut OwnerState, seq: TaskSeq) {
    if state.shelved.remove(&seq).is_some() {
        for result in state.tasks.task(seq).outputs(seq) {
            state.results.overdue.remove(&result);
        }
        stalling::show(state, seq, &Value::Absent);
    }
}

/// The tasks that wait for the job's driver, each with what it could not read.
pub(in crate::owner) fn awaiting_driver(state: &OwnerState) -> impl Iterator<Item = (TaskSeq, ResultId)> {
    let reports =
        state.shelved.iter().filter(|(_, report)| is_of_own_driver(&report.failure, state.results.job));
    reports.map(|(&seq, report)| (seq, report.failure.result))
}

pub(in crate::owner) fn tick(state: &mut OwnerState, now: Time) {
    let expired = state.shelved.iter().filter(|(_, report)| report.until <= now).map(|(&seq, _)| seq);
    for seq in expired.collect::<Vec<_>>() {
        debug_assert!(state.tasks.phase(seq).is_some_and(|phase| phase != Phase::Stalled));
        withdraw(state, seq);
    }
}
