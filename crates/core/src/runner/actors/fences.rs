//! Keeps the calls of a task's earlier attempts, and of their descendants, from running among those of a later attempt.
//!
//! Invariant: **once a later attempt's call has come, it starts after every call that came before it, and any call that comes from
//! an attempt which was given up is refused.** A try that raised is not given up. Its retry's calls are sent only once its own
//! have started (`owner/actors/holds.rs`).

use std::collections::VecDeque;

use crate::{AttemptName, CallOrigin, Fence, Map, TaskId};

/// An actor may live for months, so it remembers only this many tasks that have been sent out again.
const REMEMBERED: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Fences {
    /// The latest of each task, with the number of arrival of the first call that brought it.
    by_task: Map<TaskId, (Fence, u64)>,
    oldest_first: VecDeque<TaskId>,
}

impl Fences {
    /// Returns the number of arrival below which every call must start before this one. `None` if it has come too late.
    pub fn admit(&mut self, origin: &CallOrigin, number: u64) -> Option<u64> {
        if origin.attempts.names().iter().any(|name| self.is_given_up(name)) {
            return None;
        }
        Some(origin.fences.iter().map(|fence| self.raise(fence, number)).max().unwrap_or(0))
    }

    fn is_given_up(&self, AttemptName { task, attempt }: &AttemptName) -> bool {
        let fence = self.by_task.get(task).map(|(fence, _)| fence);
        fence.is_some_and(|fence| *attempt < fence.attempt.attempt && !fence.spared.contains(attempt))
    }

    fn raise(&mut self, fence: &Fence, number: u64) -> u64 {
        let AttemptName { task, attempt } = fence.attempt;
        match self.by_task.get(&task) {
            Some((known, since)) if known.attempt.attempt >= attempt => return *since,
            Some(_) => {}
            None => self.oldest_first.push_back(task),
        }
        self.by_task.insert(task, (fence.clone(), number));
        if self.oldest_first.len() > REMEMBERED {
            self.oldest_first.pop_front().inspect(|oldest| _ = self.by_task.remove(oldest));
        }
        number
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ancestors, AttemptId, NodeId, OwnerId, ProcessId, Seq, TaskSeq};

    fn name(task: u64, attempt: u64) -> AttemptName {
        let owner = OwnerId { node: NodeId(1), process: ProcessId::DRIVER };
        AttemptName { task: owner.task(TaskSeq::of_first_output(Seq(task))), attempt: AttemptId(attempt) }
    }

    fn origin(names: &[AttemptName], fences: Vec<Fence>) -> CallOrigin {
        CallOrigin {
            attempts: names.iter().fold(Ancestors::default(), |line, &name| line.followed_by(name)),
            fences,
        }
    }

    #[test]
    fn a_later_attempt_follows_what_came_before_it_and_shuts_out_those_that_were_given_up() {
        let (mut fences, child) = (Fences::default(), name(2, 9));
        let third = origin(
            &[name(1, 3)],
            vec![Fence { attempt: name(1, 3), spared: vec![AttemptId(2)], held: Default::default() }],
        );
        assert_eq!(fences.admit(&origin(&[name(1, 1), child], Vec::new()), 10), Some(0));
        assert_eq!(fences.admit(&third, 11), Some(11));
        assert_eq!(fences.admit(&third, 12), Some(11));
        assert_eq!(fences.admit(&origin(&[name(1, 1), child], Vec::new()), 13), None);
        assert_eq!(fences.admit(&origin(&[name(1, 2), child], Vec::new()), 14), Some(0));
        assert_eq!(fences.admit(&origin(&[name(3, 1)], Vec::new()), 15), Some(0));
    }
}
