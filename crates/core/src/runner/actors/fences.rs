//! Keeps the calls of a task's earlier attempts, and of their descendants, from running among those of a later attempt.
//!
//! Invariant: **once a later attempt's call has come, it starts after every call that came before it, and any call that comes from
//! an attempt which was given up is refused.** A try that raised is not given up. Its retry's calls are sent only once its own
//! have started (`owner/actors/holds.rs`).
//!
//! An actor's tasks end with it, but its next epoch does not wait for that, and the children of those that had finished run on.
//! So a call that descends from an earlier epoch waits for a lease, and then runs only if its caller says that it still counts.

use std::collections::VecDeque;

use crate::timing::LEASE_WITH_SLACK;
use crate::{AttemptName, CallOrigin, Fence, Map, TaskId, Time};

/// An actor may live for months, so it remembers only this many tasks that have been sent out again.
const REMEMBERED: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Fences {
    /// The latest of each task.
    by_task: Map<TaskId, Raised>,
    oldest_first: VecDeque<TaskId>,
}

#[derive(Clone, Debug)]
struct Raised {
    fence: Fence,
    /// The number of arrival of the first call that brought it, and when that came.
    number: u64,
    at: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Admission {
    /// Every call with a lower number of arrival must start before this one.
    pub follows: u64,
    /// If this is set, the call may start only on its caller's word, which must be asked for no sooner.
    pub confirm_from: Option<Time>,
}

impl Fences {
    /// `None` if the call has come too late.
    pub fn admit(&mut self, origin: &CallOrigin, number: u64, now: Time) -> Option<Admission> {
        if origin.attempts.names().iter().any(|name| self.given_up_since(name).is_some()) {
            return None;
        }
        let confirm_from = origin.indirect.iter().filter_map(|name| self.given_up_since(name)).max();
        let follows = origin.fences.iter().map(|fence| self.raise(fence, number, now)).max().unwrap_or(0);
        Some(Admission { follows, confirm_from: confirm_from.map(|at| at + LEASE_WITH_SLACK) })
    }

    fn given_up_since(&self, AttemptName { task, attempt }: &AttemptName) -> Option<Time> {
        let Raised { fence, at, .. } = self.by_task.get(task)?;
        (*attempt < fence.attempt.attempt && !fence.spared.contains(attempt)).then_some(*at)
    }

    fn raise(&mut self, fence: &Fence, number: u64, now: Time) -> u64 {
        let AttemptName { task, attempt } = fence.attempt;
        match self.by_task.get(&task) {
            Some(known) if known.fence.attempt.attempt >= attempt => return known.number,
            Some(_) => {}
            None => self.oldest_first.push_back(task),
        }
        self.by_task.insert(task, Raised { fence: fence.clone(), number, at: now });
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
            indirect: Vec::new(),
            fences,
        }
    }

    fn follows(fences: &mut Fences, origin: &CallOrigin, number: u64) -> Option<u64> {
        fences.admit(origin, number, Time::default()).map(|it| it.follows)
    }

    #[test]
    fn a_later_attempt_follows_what_came_before_it_and_shuts_out_those_that_were_given_up() {
        let (mut fences, child) = (Fences::default(), name(2, 9));
        let third = origin(
            &[name(1, 3)],
            vec![Fence { attempt: name(1, 3), spared: vec![AttemptId(2)], held: Default::default() }],
        );
        assert_eq!(follows(&mut fences, &origin(&[name(1, 1), child], Vec::new()), 10), Some(0));
        assert_eq!(follows(&mut fences, &third, 11), Some(11));
        assert_eq!(follows(&mut fences, &third, 12), Some(11));
        assert_eq!(follows(&mut fences, &origin(&[name(1, 1), child], Vec::new()), 13), None);
        assert_eq!(follows(&mut fences, &origin(&[name(1, 2), child], Vec::new()), 14), Some(0));
        assert_eq!(follows(&mut fences, &origin(&[name(3, 1)], Vec::new()), 15), Some(0));
    }
}
