//! What outlives a worker that has handed over an unfinished call of an actor.
//!
//! Such a call has no recipe, and its answer is addressed to the worker. So if only the worker dies, its node keeps the table
//! until no twin waits for a call.
//!
//! Nobody knows what an actor's answer depends on, so **the call outlives its worker only while nothing else is missed**. The table
//! goes with the worker if that would give up any task. It goes later if anybody asks for a result that the spared tasks were not
//! given, since that one is lost with its owner. No answer leaves the table after such a question.

use std::collections::BTreeSet;

use crate::owner::results::Spared;
use crate::owner::seq_map::SeqSet;
use crate::owner::state::OwnerState;
use crate::{Role, Seq, TaskSeq};

#[derive(Clone, Debug, Default)]
pub(super) struct LentCalls {
    /// Their answers, for as long as those have entries.
    pub answers: BTreeSet<Seq>,
}

fn awaited_answers(state: &OwnerState) -> impl Iterator<Item = Seq> {
    state.twins.lent_calls.answers.iter().copied().filter(|&answer| state.results.is_held(answer))
}

/// Whether the table was kept for calls, and has nothing more to give their twins.
pub(in crate::owner) fn is_spent(state: &OwnerState) -> bool {
    state.results.spared.as_ref().is_some_and(|it| it.has_missed || awaited_answers(state).next().is_none())
}

/// The worker has died. Returns whether its table is to be kept.
pub(in crate::owner) fn spare(state: &mut OwnerState) -> bool {
    let mut needed: Vec<_> = awaited_answers(state).collect();
    let Some(&last) = needed.last() else { return false };
    let mut running: Vec<_> = state.tasks.iter().filter(|(_, task)| task.run.is_some()).collect();
    running.sort_unstable_by_key(|&(seq, _)| seq);
    // An answer may depend on what the worker's earlier calls do to their actors.
    let earlier =
        running.iter().filter(|(seq, task)| task.template.role == Role::Method && seq.first_output() < last);
    needed.extend(earlier.map(|(seq, _)| seq.first_output()));

    let mut closure = Closure::default();
    closure.add(needed, state);
    // The tasks that wait for an answer have probably been handed over with it.
    let mut waited_for: BTreeSet<_> = awaited_answers(state).collect();
    for &(seq, task) in &running {
        if task.handles().iter().any(|it| it.owner == state.results.owner && waited_for.contains(&it.seq)) {
            waited_for.extend(task.outputs(seq));
            closure.add(task.outputs(seq).collect(), state);
        }
    }
    if !running.iter().all(|(seq, _)| closure.tasks.contains(seq.first_output())) {
        return false;
    }
    let spared =
        Spared { results: closure.results, twins_from: state.twins.next_number(), has_missed: false };
    state.results.spared = Some(Box::new(spared));
    state.waiters.wake_all();
    true
}

/// Some results, with the handles inside them and all that they are made from.
#[derive(Default)]
struct Closure {
    results: SeqSet,
    /// Their makers, each by its first output.
    tasks: SeqSet,
}

impl Closure {
    fn add(&mut self, mut needed: Vec<Seq>, OwnerState { tasks, results, .. }: &OwnerState) {
        while let Some(seq) = needed.pop() {
            if !self.results.insert(seq) {
                continue;
            }
            needed
                .extend(results.get(seq).and_then(|it| it.inner.as_ref()).into_iter().flat_map(|it| &it.own));
            let maker = results.task_of(seq).unwrap_or(TaskSeq::of_first_output(seq));
            if let Some(task) = tasks.get(maker).filter(|_| self.tasks.insert(maker.first_output())) {
                needed.extend(task.handles().iter().filter(|it| it.owner == results.owner).map(|it| it.seq));
            }
        }
    }
}
