//! The commands that a pool's workers left running as they exited. Each lasts until it ends, or its job does.

use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process_group};
use tenure_core::JobId;

use crate::wire::Lifeline;

const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// Dropping it kills them all.
#[derive(Default)]
pub struct Leftovers {
    groups: Vec<(JobId, Pid, Lifeline)>,
    next_review: Option<Instant>,
}

impl Leftovers {
    pub fn keep(&mut self, job: JobId, worker: u32, lifeline: Lifeline) {
        self.groups.extend(Pid::from_raw(worker.cast_signed()).map(|group| (job, group, lifeline)));
    }

    pub fn review(&mut self, now: Instant, has_ended: impl Fn(JobId) -> bool) {
        self.groups.retain(|&(job, ..)| !has_ended(job));
        if self.next_review.is_none_or(|due| due <= now) {
            self.next_review = Some(now + REVIEW_EVERY);
            self.groups.retain(|&(_, group, _)| test_kill_process_group(group) != Err(Errno::SRCH));
        }
    }
}
