//! Failures that nobody reads. The job's driver is warned of them, or a job could fail and look like a success.
//!
//! A failure passes down to dependent tasks, so many results may carry it. **It is reported once, when the last
//! of those is released or its owner or job ends, unless it was acknowledged through any of them.** A `get` that raises
//! acknowledges all its results, and so does a task that fails on an input: see [`on_inherited`].

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use crate::context::Context;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{Failure, JobId, Message, ResultId, Seq, TaskSeq, Warning};

/// One owner's. It is empty unless a held result has failed.
#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Unread {
    /// By the result at which each began.
    failures: BTreeMap<ResultId, Tracked>,
    /// The held results that have failed, and where each one's failure began.
    carriers: BTreeMap<Seq, ResultId>,
}

#[derive(Clone, Debug)]
struct Tracked {
    failure: Arc<Failure>,
    carriers: usize,
    is_acknowledged: bool,
}

impl Unread {
    pub fn on_released(&mut self, result: Seq, job: JobId, services: &mut Services) {
        let Some(origin) = self.carriers.remove(&result) else { return };
        self.failures.get_mut(&origin).expect("it had a carrier").carriers -= 1;
        self.forget_if_not_carried(origin, job, services);
    }

    /// The owner has ended, so nobody can read what is left.
    pub fn report_all(self, job: JobId, services: &mut Services) {
        self.failures.into_values().for_each(|tracked| tracked.report_if_unread(job, services));
    }

    /// The job is ending, so nobody will read what is left. The results are still held.
    pub fn report_early(&mut self, job: JobId, services: &mut Services) {
        for tracked in self.failures.values_mut() {
            tracked.clone().report_if_unread(job, services);
            tracked.is_acknowledged = true;
        }
    }

    pub fn len(&self) -> usize {
        self.failures.len() + self.carriers.len()
    }

    fn forget_if_not_carried(&mut self, origin: ResultId, job: JobId, services: &mut Services) {
        if let Entry::Occupied(tracked) = self.failures.entry(origin)
            && tracked.get().carriers == 0
        {
            tracked.remove().report_if_unread(job, services);
        }
    }
}

impl Tracked {
    fn report_if_unread(self, job: JobId, Services { cx, prints, .. }: &mut Services) {
        if !self.is_acknowledged {
            prints.warn(job, Warning::UnreadFailure(self.failure), cx);
        }
    }
}

/// A task's run is about to end with this failure.
pub(in crate::owner) fn on_failed(
    state: &mut OwnerState,
    seq: TaskSeq,
    failure: &Arc<Failure>,
    services: &mut Services,
) {
    let OwnerState { results, tasks, unread, .. } = state;
    let run = tasks.run(seq);
    // A rebuild runs only because somebody is reading.
    if run.is_rebuild || failure.cause.is_withdrawal() {
        return;
    }
    let first = Tracked { failure: failure.clone(), carriers: 0, is_acknowledged: run.is_acknowledged };
    let tracked = unread.failures.entry(failure.result).or_insert(first);
    for result in tasks.task(seq).outputs(seq).filter(|&result| results.is_held(result)) {
        unread.carriers.insert(result, failure.result);
        tracked.carriers += 1;
    }
    unread.forget_if_not_carried(failure.result, results.job, services);
}

/// A task fails because an input has. Its own results now answer for all its inputs: otherwise a program that
/// reads the error of a sum would still be warned of each of the other terms that failed.
pub(in crate::owner) fn on_inherited(
    state: &mut OwnerState,
    seq: TaskSeq,
    failure: &Failure,
    cx: &mut Context,
) {
    if failure.cause.is_withdrawal() {
        return;
    }
    let (owner, inputs) = (state.results.owner, state.tasks.task(seq).inputs().to_vec());
    let (own, borrowed): (Vec<_>, _) = inputs.into_iter().partition(|input| input.owner == owner);
    for input in own {
        if state.unread.carriers.get(&input.seq) != Some(&failure.result) {
            acknowledge(state, input.seq);
        }
    }
    send_acknowledgements(borrowed, cx);
}

/// The result's failure needs no report, whether it has happened or is yet to.
pub(in crate::owner) fn acknowledge(state: &mut OwnerState, result: Seq) {
    if let Some(origin) = state.unread.carriers.get(&result) {
        state.unread.failures.get_mut(origin).expect("it has a carrier").is_acknowledged = true;
    } else if let Some(task) = state.results.task_of(result).filter(|&task| state.tasks.phase(task).is_some())
    {
        state.tasks.run(task).is_acknowledged = true;
    }
}

/// Tells the owners of these results that their failures need no report. It goes ahead of their release.
pub(crate) fn send_acknowledgements(results: impl IntoIterator<Item = ResultId>, cx: &mut Context) {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    results.into_iter().for_each(|result| by_node.entry(result.owner.node).or_default().push(result));
    by_node.into_iter().for_each(|(node, results)| cx.send(node, Message::Acknowledge(results)));
}
