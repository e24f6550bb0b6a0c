//! What an owner reads from its graph of tasks for the scheduler: a task's large values, and the tasks that should go with it.
//!
//! Nothing here is needed for a right answer.

use smallvec::SmallVec;

use super::{Phase, Task};
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::policy::{Located, Part, WORTH_GOING_TO_BYTES};
use crate::{Answer, ResultId, TaskSeq};

/// The inputs of a task that has more than this many are not worth making on one node.
const WIDEST_GATHERED: usize = 256;

/// The inputs of a task with no more than this many are worth making at one time.
const SMALL_FAN_IN: usize = 4;

/// A result with more copies than this is popular, and does not tie a task to any node.
const FEW_COPIES: usize = 2;

/// A chain is measured no further than this.
const LINKS_COUNTED: usize = 256;

/// How many tasks wait in a chain behind this one.
pub(in crate::owner) fn links_behind(state: &OwnerState, task: TaskSeq) -> usize {
    let next = |&task: &TaskSeq| state.waiters.tasks(task.first_output()).first().copied();
    let steps = |task| 1 + state.tasks.get(task).map_or(0, |task| task.earlier.len());
    let links: usize = std::iter::successors(Some(task), next).take(1 + LINKS_COUNTED).map(steps).sum();
    LINKS_COUNTED.min(links - 1)
}

/// The task's large inputs. If its own output is expected to be large, that and the values that will be read with it too.
pub(in crate::owner) fn footprint(
    state: &OwnerState,
    seq: TaskSeq,
    least_bytes: u64,
    output_bytes: Option<u64>,
) -> SmallVec<[Located<'_>; 2]> {
    let task = state.tasks.get(seq).expect("it has a run");
    let inputs = task.first_inputs().iter().filter_map(|&input| input_part(state, task, input));
    let mut parts: SmallVec<_> = inputs.filter(|(part, _)| part.bytes >= least_bytes).collect();
    if let Some(bytes) = output_bytes.filter(|_| task.template.returns == 1) {
        add_neighbours(&mut parts, state, seq, bytes);
    }
    parts
}

fn input_part<'a>(state: &'a OwnerState, task: &'a Task, result: ResultId) -> Option<Located<'a>> {
    if let Some(entry) = state.results.own(result) {
        return stored_part(result, entry);
    }
    let Some(Answer::Stored(location)) = task.run.as_ref()?.borrowed.get(&result)? else { return None };
    // Only its owner knows, but a value that has been lent is usually shared.
    Some((Part { result, bytes: location.size, readers: 2 }, location.finished()))
}

fn stored_part(result: ResultId, entry: &Entry) -> Option<Located<'_>> {
    let stored = entry.stored()?;
    Some((Part { result, bytes: stored.size, readers: entry.holds }, &stored.copies))
}

/// Adds the task's output, and the other inputs of the first task that waits for it. Those that are unfinished are taken
/// to be of the same size. One that many tasks read will be everywhere, and is left out.
fn add_neighbours<'a>(
    parts: &mut SmallVec<[Located<'a>; 2]>,
    state: &'a OwnerState,
    seq: TaskSeq,
    bytes: u64,
) {
    let output = state.results.owner.result(seq.first_output());
    let together = read_together(state, seq).filter(|inputs| inputs.len() <= WIDEST_GATHERED);
    let together = together.unwrap_or(std::slice::from_ref(&output));
    parts.extend(together.iter().filter_map(|&result| {
        let entry = state.results.own(result)?;
        if !entry.is_finished() {
            // Both the task that makes it and the one that reads it will look for it.
            return Some((Part { result, bytes, readers: entry.holds.max(2) }, &[][..]));
        }
        stored_part(result, entry).filter(|_| entry.holds as usize <= 2 * together.len())
    }));
}

/// The ready tasks whose outputs will meet this one's in a small fan-in, and that have no data of their own to go to.
/// Made at once and on the same node, those outputs need neither wait nor move.
pub(in crate::owner) fn siblings(state: &OwnerState, seq: TaskSeq) -> SmallVec<[TaskSeq; SMALL_FAN_IN]> {
    let together =
        read_together(state, seq).filter(|inputs| inputs.len() <= SMALL_FAN_IN).unwrap_or_default();
    let unshared =
        together.iter().filter(|&&input| state.results.own(input).is_some_and(|it| it.retains == 1));
    let is_free = |task| {
        footprint(state, task, WORTH_GOING_TO_BYTES, None).iter().all(|(_, copies)| copies.len() > FEW_COPIES)
    };
    let makers = unshared.filter_map(|input| state.results.task_of(input.seq));
    makers.filter(|&task| state.tasks.phase(task) == Some(Phase::Ready) && is_free(task)).collect()
}

/// The inputs of the first task that waits for this one.
fn read_together(state: &OwnerState, seq: TaskSeq) -> Option<&[ResultId]> {
    Some(state.tasks.get(*state.waiters.tasks(seq.first_output()).first()?)?.first_inputs())
}
