//! The nodes that have lately left, and may only be restarting.
//!
//! A restart must not fail a task. So while one that fits it is expected back, failures on excluded nodes use up none
//! of its tries. Those nodes are still tried now and then, since they too may recover.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::health::Health;
use crate::timing::EXPECTED_BACK_FOR;
use crate::{JobId, NodeId, Profile, Set, Template, Time};

const PAUSE_BETWEEN_TRIES: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Absentees {
    /// Each with when it left, the earliest first.
    left: VecDeque<(Time, NodeId, Arc<Profile>, Health)>,
    pause_until: Option<Time>,
    /// The jobs that have been told that they are waiting, since there was last no absentee.
    warned: Set<JobId>,
}

impl Absentees {
    pub fn add(&mut self, node: NodeId, profile: &Arc<Profile>, health: Health, now: Time) {
        if profile.resources.runs_tasks() {
            self.left.push_back((now, node, profile.clone(), health));
        }
    }

    pub fn can_run(&self, Template { job, needs, .. }: &Template) -> bool {
        self.left
            .iter()
            .any(|(.., profile, health)| profile.resources.can_run(needs) && !health.has_failed(job.id))
    }

    pub fn profiles(&self) -> impl Iterator<Item = &Profile> {
        self.left.iter().map(|(.., profile, _)| &**profile)
    }

    /// Those that were not failing the job's tasks when they left.
    pub fn sound_for(&self, job: JobId) -> impl Iterator<Item = (NodeId, &Profile)> {
        self.left
            .iter()
            .filter(move |(.., health)| !health.has_failed(job))
            .map(|(_, node, profile, _)| (*node, &**profile))
    }

    /// A task has failed on an excluded node, and waits for a better one that is silent or has left.
    pub fn pause(&mut self, now: Time) {
        self.pause_until = Some(now + PAUSE_BETWEEN_TRIES);
    }

    /// A job is told only once that it waits for an absentee.
    pub fn should_warn(&mut self, job: JobId) -> bool {
        self.warned.insert(job)
    }

    /// Whether such tasks should be kept from the excluded nodes for now.
    pub fn is_pausing(&self) -> bool {
        self.pause_until.is_some()
    }

    pub fn expire(&mut self, now: Time) {
        self.pause_until.take_if(|due| *due <= now);
        while self.left.front().is_some_and(|(since, ..)| now - *since >= EXPECTED_BACK_FOR) {
            self.left.pop_front();
        }
        if self.left.is_empty() {
            self.warned.clear();
        }
    }
}
