//! The results that a task read through handles inside its arguments.
//!
//! A rebuild waits for them as it does for inputs. Otherwise it would find each one lost only once it was running, block
//! a process for each step of a chain, and let shared ancestors go between one read and the next. A handle that the
//! task only carried is not waited for, since its rebuild might never end.

use crate::owner::results::entry::{Entry, Stage};
use crate::owner::state::OwnerState;
use crate::{ResultId, Set, TaskSeq};

/// Puts into the recipe what the first run has read, if all of the task's handles are its owner's.
pub(in crate::owner) fn record(state: &mut OwnerState, seq: TaskSeq, read: &[ResultId]) {
    let task = state.tasks.get(seq).expect("it has a run");
    // The runner says which handles the task took up, and may be wrong.
    if task.handles().iter().any(|&handle| state.results.own(handle).is_none()) {
        return;
    }
    let read: Set<_> = read.iter().copied().collect();
    let may_be_lost =
        |entry: &Entry| entry.output.is_some() && matches!(entry.stage, Stage::Finished(Some(_)));
    // Another thread of the worker may have read anything, so only what the task's handles lead to counts.
    let (mut frontier, mut seen, mut needed) = (task.handles().to_vec(), Set::default(), Vec::new());
    let inputs: Set<_> = task.inputs().iter().copied().collect();
    while let Some(handle) = frontier.pop() {
        let is_opened = (read.contains(&handle) || inputs.contains(&handle)) && seen.insert(handle);
        let Some(entry) = state.results.own(handle).filter(|_| is_opened) else { continue };
        let inside = entry.inner.iter().flat_map(|inner| &inner.own);
        frontier.extend(inside.map(|&own| state.results.owner.result(own)));
        if may_be_lost(entry) && handle.seq < seq.first_output() && !inputs.contains(&handle) {
            needed.push(handle);
        }
    }
    needed.sort_unstable();
    let others = task.handles()[task.inputs().len()..].iter().filter(|it| needed.binary_search(it).is_err());
    let carried = needed.iter().chain(others).copied().collect();
    state.tasks.replace_handles(seq, task.inputs().to_vec(), carried, &mut state.results);
    state.tasks.set_nested_reads(seq, needed.len() as u32);
}
