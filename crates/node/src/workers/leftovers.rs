//! The processes that a pool's workers left running as they exited. Each lasts until it ends, or its job does.
//!
//! Any of them may be a fork with its worker's views of the store, so that worker's pins last until its group is empty.

use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process_group};
use tenure_core::{JobId, ProcessId};

use crate::wire::Lifeline;

const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// Dropping it kills them all.
#[derive(Default)]
pub struct Leftovers {
    groups: Vec<Group>,
    next_review: Option<Instant>,
}

struct Group {
    job: JobId,
    id: Pid,
    /// `None` once the group has been killed.
    lifeline: Option<Lifeline>,
    worker: ProcessId,
}

impl Leftovers {
    pub fn keep(&mut self, job: JobId, worker: ProcessId, pid: u32, lifeline: Lifeline) {
        let id = Pid::from_raw(pid.cast_signed());
        self.groups.extend(id.map(|id| Group { job, id, lifeline: Some(lifeline), worker }));
    }

    pub fn has_group_of(&self, worker: ProcessId) -> bool {
        self.groups.iter().any(|group| group.worker == worker)
    }

    /// Returns the workers whose pins are no longer needed.
    pub fn review(&mut self, now: Instant, has_ended: impl Fn(JobId) -> bool) -> Vec<ProcessId> {
        let mut unneeded = Vec::new();
        if self.next_review.is_none_or(|due| due <= now) {
            self.next_review = Some(now + REVIEW_EVERY);
            // One that has been killed runs no more code, though its zombies may never be reaped.
            let is_gone =
                |it: &mut Group| it.lifeline.is_none() || test_kill_process_group(it.id) == Err(Errno::SRCH);
            unneeded.extend(self.groups.extract_if(.., is_gone).map(|group| group.worker));
        }
        self.groups.iter_mut().filter(|group| has_ended(group.job)).for_each(|group| group.lifeline = None);
        unneeded
    }
}
