//! Lets a *repeat* finish before its job ends: a rebuild, a task that descends from one, or an attempt that is still out when
//! another attempt of its task has returned.
//!
//! It may have reopened the file of a task that has succeeded, and the end of the job would leave that half written.
//!
//! Invariant: a repeat is waited for only a few times as long as its function has ever taken, so it cannot hang its job.

use std::time::Duration;

use super::Run;
use super::ending::RunEnd;
use crate::context::Context;
use crate::owner::state::OwnerState;
use crate::policy::Scheduler;
use crate::{Ancestry, AttemptId, Message, Set, TaskSeq};

/// Besides its function's time, a repeat may need this long for a new worker and its imports.
const START_ALLOWANCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Repeats {
    /// The attempts that have outlasted a run that succeeded.
    leftovers: Set<AttemptId>,
    is_driver_told: bool,
    is_job_ending: bool,
}

impl Repeats {
    pub fn on_ended(&mut self, attempt: AttemptId) {
        self.leftovers.remove(&attempt);
    }
}

pub(in crate::owner) fn on_run_ended(state: &mut OwnerState, run: &Run, end: &RunEnd, cx: &mut Context) {
    if matches!(end, RunEnd::Succeeded) && !run.attempts.is_empty() {
        state.repeats.leftovers.extend(run.attempts.iter().map(|&(_, attempt)| attempt));
        tell_driver(state, cx);
    }
}

/// A task is submitted.
pub(in crate::owner) fn inherit(state: &mut OwnerState, ancestry: &Ancestry, cx: &mut Context) {
    if ancestry.is_rebuild {
        tell_driver(state, cx);
    }
}

/// A driver that leaves asks only the nodes that have said this, besides its own.
pub(in crate::owner) fn tell_driver(state: &mut OwnerState, cx: &mut Context) {
    let driver = state.results.job.driver();
    if driver != cx.me.node
        && !cx.roster.is_dead(driver)
        && !std::mem::replace(&mut state.repeats.is_driver_told, true)
    {
        cx.send(driver, Message::HasRepeats);
    }
}

/// If the attempt is a repeat, returns how long to wait for it.
pub(in crate::owner) fn on_job_ending(
    state: &mut OwnerState,
    seq: TaskSeq,
    attempt: AttemptId,
    policy: &Scheduler,
) -> Option<Duration> {
    state.repeats.is_job_ending = true;
    (state.repeats.leftovers.contains(&attempt)
        || is_rebuild(state, seq)
        || descends_from_rebuild(state, seq))
    .then(|| patience(state, seq, policy))
}

/// Whether the task is a repeat that the end of its job would cut short. A descendant that is held may still start, since the
/// repeat that submitted it may be waiting for it with a file open.
pub(in crate::owner) fn is_too_late(state: &OwnerState, seq: TaskSeq) -> bool {
    let is_held =
        || state.tasks.get(seq).is_some_and(|task| task.outputs(seq).any(|it| state.results.is_held(it)));
    state.repeats.is_job_ending
        && (is_rebuild(state, seq) || (descends_from_rebuild(state, seq) && !is_held()))
}

fn descends_from_rebuild(state: &OwnerState, seq: TaskSeq) -> bool {
    let ancestry = state.tasks.get(seq).and_then(|task| task.run.as_ref()?.ancestry.as_ref());
    ancestry.is_some_and(|it| it.is_rebuild)
}

fn is_rebuild(state: &OwnerState, seq: TaskSeq) -> bool {
    state.tasks.get(seq).and_then(|task| task.run.as_ref()).is_some_and(|run| run.is_rebuild)
}

pub(in crate::owner) fn patience(state: &OwnerState, seq: TaskSeq, policy: &Scheduler) -> Duration {
    START_ALLOWANCE + state.tasks.get(seq).map_or(Duration::ZERO, |task| policy.far_too_long(&task.template))
}
