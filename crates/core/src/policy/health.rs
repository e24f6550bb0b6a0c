//! What this node holds against one runner: whether it is healthy, degraded or excluded, why, and until when.
//!
//! Every finding expires by the same rule. It is in force for a time that depends on its reason. One that concerns a
//! job is then remembered for a while, and lasts twice as long each time that it recurs.
//!
//! Invariant: no finding keeps a task from the last node that fits it. See [`Drawbacks`](super::constraints::Drawbacks).

use std::time::Duration;

use crate::{JobId, Time};

/// A node that is degraded or excluded gets little work with which to show that it has recovered.
const SLOWNESS_LASTS: Duration = Duration::from_secs(20);
const NO_WORKERS_LASTS: Duration = Duration::from_secs(30);
const LONGEST_EXCLUSION: Duration = Duration::from_secs(300);
const REMEMBERED_FOR: Duration = Duration::from_secs(1200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    Healthy,
    /// It gets work only while no other node has a free CPU.
    Degraded,
    /// It gets only work that no other node could do.
    Excluded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// It has been silent once. That alone is not held against it.
    FellSilent,
    /// Tasks take far longer there than elsewhere.
    Slow,
    /// What it makes is slow to fetch, or often out of reach.
    HardToReach,
    /// This job's workers die there as they start.
    NoWorkers(JobId),
}

/// It is empty for nearly every node.
#[derive(Clone, Debug, Default)]
pub(super) struct Health(Vec<Finding>);

#[derive(Clone, Copy, Debug)]
struct Finding {
    reason: Reason,
    /// When it was last observed.
    observed: Time,
    lasts: Duration,
    /// Otherwise it is only remembered.
    is_in_force: bool,
}

impl Reason {
    /// The job that it concerns, if that job may be the cause. Otherwise it concerns all.
    fn job(self) -> Option<JobId> {
        match self {
            Self::FellSilent | Self::Slow | Self::HardToReach => None,
            Self::NoWorkers(job) => Some(job),
        }
    }

    fn state(self) -> State {
        match self {
            Self::FellSilent => State::Healthy,
            Self::Slow => State::Degraded,
            Self::HardToReach | Self::NoWorkers(_) => State::Excluded,
        }
    }

    fn lasts_at_first(self) -> Duration {
        match self {
            // That reaches back beyond an exclusion, during which the node is seldom waited for.
            Self::FellSilent => 2 * SLOWNESS_LASTS,
            Self::Slow | Self::HardToReach => SLOWNESS_LASTS,
            Self::NoWorkers(_) => NO_WORKERS_LASTS,
        }
    }
}

impl Health {
    /// What holds for every job.
    pub fn state(&self) -> State {
        self.worst(|reason| reason.job().is_none())
    }

    pub fn state_for(&self, job: JobId) -> State {
        self.worst(|reason| reason.job().is_none_or(|it| it == job))
    }

    pub fn is_healthy_for_all(&self) -> bool {
        self.worst(|_| true) == State::Healthy
    }

    /// When the finding was last observed, if it is in force.
    pub fn observed(&self, reason: Reason) -> Option<Time> {
        self.in_force().find(|it| it.reason == reason).map(|it| it.observed)
    }

    pub fn has(&self, reason: Reason) -> bool {
        self.observed(reason).is_some()
    }

    /// Whether the finding is in force, or has expired with no sign that the node has recovered.
    pub fn remembers(&self, reason: Reason) -> bool {
        self.0.iter().any(|it| it.reason == reason)
    }

    /// When the job's tasks last failed there, if it is excluded for that.
    pub fn failed_at(&self, job: JobId) -> Option<Time> {
        self.in_force().filter(|it| it.reason.job() == Some(job)).map(|it| it.observed).max()
    }

    /// Whether the job's tasks have failed there, and none has succeeded since.
    pub fn has_failed(&self, job: JobId) -> bool {
        self.0.iter().any(|it| it.reason.job() == Some(job))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn observe(&mut self, reason: Reason, now: Time) {
        let lasts = match self.0.iter().find(|it| it.reason == reason) {
            Some(before) if before.is_in_force => before.lasts,
            Some(before) => LONGEST_EXCLUSION.min(2 * before.lasts),
            None => reason.lasts_at_first(),
        };
        self.clear(reason);
        self.0.push(Finding { reason, observed: now, lasts, is_in_force: true });
    }

    pub fn clear(&mut self, reason: Reason) {
        self.0.retain(|it| it.reason != reason);
    }

    /// Whether [`Self::expire`] would change anything.
    pub fn is_due(&self, now: Time) -> bool {
        self.0.iter().any(|it| it.due() <= now)
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain_mut(|it| {
            it.due() > now || (std::mem::take(&mut it.is_in_force) && it.reason.job().is_some())
        });
    }

    fn in_force(&self) -> impl Iterator<Item = &Finding> {
        self.0.iter().filter(|it| it.is_in_force)
    }

    fn worst(&self, counts: impl Fn(Reason) -> bool) -> State {
        let states = self.in_force().filter(|it| counts(it.reason)).map(|it| it.reason.state());
        states.max().unwrap_or(State::Healthy)
    }
}

impl Finding {
    fn due(&self) -> Time {
        self.observed + if self.is_in_force { self.lasts } else { REMEMBERED_FOR }
    }
}
