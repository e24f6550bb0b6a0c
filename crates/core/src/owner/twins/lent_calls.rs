//! What outlives a worker that has handed over an unfinished call of an actor.
//!
//! Such a call has no recipe, and its answer is addressed to the worker. So if only the worker dies, its node keeps the table
//! until no twin waits for a call. **Every result that those calls do not need reads as lost at once**, and its task is given up,
//! as if the table had gone.

use std::collections::BTreeSet;

use crate::owner::results::Spared;
use crate::owner::retries::failing;
use crate::owner::seq_map::SeqSet;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{Role, Seq, TaskSeq};

#[derive(Clone, Debug, Default)]
pub(super) struct LentCalls {
    /// Their answers, for as long as those have entries.
    pub answers: BTreeSet<Seq>,
    /// The other tasks of a worker that has died, which have yet to be given up.
    doomed: Vec<TaskSeq>,
}

impl LentCalls {
    pub fn is_idle(&self) -> bool {
        self.doomed.is_empty()
    }
}

/// Whether a twin may still be waiting for one of the answers.
pub(in crate::owner) fn are_awaited(state: &OwnerState) -> bool {
    state.twins.lent_calls.answers.iter().any(|&answer| state.results.is_held(answer))
}

/// The worker has died.
pub(in crate::owner) fn spare(state: &mut OwnerState) {
    let OwnerState { twins, tasks, results, waiters, .. } = state;
    let mut needed: Vec<_> =
        twins.lent_calls.answers.iter().copied().filter(|&it| results.is_held(it)).collect();
    let running: Vec<_> = tasks.iter().filter(|(_, task)| task.run.is_some()).collect();
    // An answer may depend on what the worker's earlier calls do to their actors.
    let last = needed.last().copied();
    let earlier = running
        .iter()
        .filter(|(seq, task)| task.template.role == Role::Method && Some(seq.first_output()) < last);
    needed.extend(earlier.map(|(seq, _)| seq.first_output()));

    let mut spared = SeqSet::default();
    let mut spared_tasks = SeqSet::default();
    while let Some(seq) = needed.pop() {
        if !spared.insert(seq) {
            continue;
        }
        needed.extend(results.get(seq).and_then(|it| it.inner.as_ref()).into_iter().flat_map(|it| &it.own));
        let maker = results.task_of(seq).unwrap_or(TaskSeq::of_first_output(seq));
        if let Some(task) = tasks.get(maker).filter(|_| spared_tasks.insert(maker.first_output())) {
            needed.extend(task.handles().iter().filter(|it| it.owner == results.owner).map(|it| it.seq));
        }
    }
    let doomed = running.iter().map(|&(seq, _)| seq).filter(|seq| !spared_tasks.contains(seq.first_output()));
    twins.lent_calls.doomed = doomed.collect();
    results.spared = Some(Box::new(Spared { results: spared, twins_from: twins.next_number() }));
    waiters.wake_all();
}

/// Gives up one task that no call needs. Returns whether there was any.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some(seq) = state.twins.lent_calls.doomed.pop() else { return false };
    failing::give_up(state, seq, services);
    services.placement.give_up_task(state.results.owner.task(seq), &mut services.cx);
    true
}
