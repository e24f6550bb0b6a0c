//! Marks a chain that is far longer than the job's others, so that it starts ahead of tasks that were submitted earlier.
//!
//! Only a narrow graph goes ahead. A wide one, such as a running total over many independent tasks, would take every CPU
//! from the earlier tasks, and the job would end no sooner. Nothing here is needed for a right answer.

use super::{Phase, Run};
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::{Seq, Set, TaskSeq};

/// A chain may bring this many ready tasks to the front of their queues, in all.
const MOST_STARTS: u8 = 4;

/// This many readers of a critical task's value go with it, or those values would pile up.
const MOST_READERS: u32 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::owner) enum Urgency {
    #[default]
    Ordinary,
    /// With how many ready tasks its chain has brought forward.
    Critical { starts: u8 },
    /// It is part of a graph that is too wide. Remembering that saves searching the graph again.
    Wide,
}

impl Urgency {
    pub fn is_critical(self) -> bool {
        matches!(self, Self::Critical { .. })
    }
}

/// Judges a task that has just been submitted. Returns the ready tasks that need a new place in their queues.
pub(in crate::owner) fn judge(state: &mut OwnerState, seq: TaskSeq) -> Vec<TaskSeq> {
    let (mut longest, mut has_few_readers, mut is_after_critical) = (0, true, true);
    for (_, entry, run) in awaited(state, seq) {
        longest = run.chain_length.max(longest);
        has_few_readers &= entry.retains <= MOST_READERS;
        is_after_critical &= run.urgency.is_critical();
    }
    let task = state.tasks.task(seq);
    let length = task.earlier.measure(longest, &mut state.chain_lengths).saturating_add(1);
    task.run.as_mut().expect("it has just begun").chain_length = length;
    let is_outlier = state.chain_lengths.add(length);
    let is_reader = longest > 0 && is_after_critical && has_few_readers;
    // A chain that never ends must not stay ahead of everything else for ever.
    if !(is_outlier || is_reader) || length == u16::MAX {
        return Vec::new();
    }
    let (found, urgency) = search(state, seq);
    found.iter().for_each(|&task| state.tasks.run(task).urgency = urgency);
    found
        .into_iter()
        .filter(|&task| urgency.is_critical() && state.tasks.phase(task) == Some(Phase::Ready))
        .collect()
}

/// The task and the ordinary tasks that it waits for, and what they should become.
fn search(state: &OwnerState, seq: TaskSeq) -> (Vec<TaskSeq>, Urgency) {
    let (mut found, mut seen) = (vec![seq], Set::<Seq>::default());
    let (mut earlier_starts, mut new_starts, mut next) = (0, 0, 0);
    while let Some(&task) = found.get(next) {
        next += 1;
        for (maker, _, run) in awaited(state, task) {
            match run.urgency {
                Urgency::Wide => return (found, Urgency::Wide),
                Urgency::Critical { starts } => earlier_starts = starts.max(earlier_starts),
                Urgency::Ordinary if seen.insert(maker.first_output()) => {
                    new_starts += u8::from(run.phase == Phase::Ready);
                    found.push(maker);
                }
                Urgency::Ordinary => {}
            }
            if earlier_starts + new_starts > MOST_STARTS {
                return (found, Urgency::Wide);
            }
        }
    }
    (found, Urgency::Critical { starts: earlier_starts + new_starts })
}

/// The task's unfinished inputs, each with the task that makes it and that task's run.
fn awaited(state: &OwnerState, seq: TaskSeq) -> impl Iterator<Item = (TaskSeq, &Entry, &Run)> {
    state.tasks.get(seq).into_iter().flat_map(|task| task.inputs()).filter_map(|&input| {
        let entry = state.results.own(input).filter(|entry| !entry.is_finished())?;
        let maker = state.results.task_of(input.seq)?;
        Some((maker, entry, state.tasks.get(maker)?.run.as_deref()?))
    })
}
