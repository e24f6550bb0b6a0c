//! Finds and ends every process of a killed job, even one that has left its worker's session.

use std::collections::BTreeSet;
use std::thread;

use rustc_hash::FxHashSet;
use tenure_core::JobId;

use super::usage::{self, Process};
use crate::wire::tags::{self, JobTag};

/// The jobs that have been killed, and whose processes have yet to be.
#[derive(Default)]
pub struct KilledJobs(FxHashSet<JobId>);

impl KilledJobs {
    pub fn add(&mut self, job: JobId) {
        self.0.insert(job);
    }

    /// It waits until the core knows that a job has ended, or the core would take the workers' deaths for crashes and
    /// start others.
    pub fn review(&mut self, has_ended: impl Fn(JobId) -> bool) {
        for job in self.0.extract_if(|&job| has_ended(job)) {
            if let Err(error) =
                thread::Builder::new().name("tenure-kill".into()).spawn(move || kill_tagged(job))
            {
                tracing::warn!(%error, %job, "cannot look for the processes of a killed job");
            }
        }
    }
}

/// It looks again until it finds nothing new, since a process may fork just before it is killed.
fn kill_tagged(job: JobId) {
    let is_tagged = |pid| tags::read(pid).is_some_and(|(tag, _)| tag == JobTag::of(job));
    let mut killed = BTreeSet::new();
    loop {
        let before = killed.len();
        let found = usage::all_pids().filter(|&pid| is_tagged(pid)).filter_map(Process::read);
        // The tag is read again, so a pid that has been reused meanwhile is safe.
        killed.extend(found.filter(|it| is_tagged(it.pid()) && it.kill()).map(|it| it.pid()));
        if killed.len() == before {
            return;
        }
    }
}
