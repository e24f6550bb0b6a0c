//! Finds and ends every process of a killed job, even one that has left its worker's session.
//!
//! Each worker is tagged with its job, as its limit on file locks. Linux has not enforced that limit since 2.4.25, but
//! every descendant inherits it. Unlike a process group, a parent or an environment variable, it survives `setsid`, a double
//! fork and `env -i`, and it needs no delegated control group.

use std::collections::BTreeSet;
use std::{fs, thread};

use rustc_hash::FxHashSet;
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, getrlimit, pidfd_open, pidfd_send_signal, prlimit,
};
use tenure_core::JobId;

/// The second highest bit is set, so that a tag is neither "unlimited" nor a limit that somebody might choose.
fn tag_of(job: JobId) -> u64 {
    job.driver().0 >> 2 | 1 << 62
}

/// Call it before the worker has run any of the job's code.
pub fn tag(pid: u32, job: JobId) {
    let limit = Rlimit { current: Some(tag_of(job)), ..getrlimit(Resource::Locks) };
    if let Some(pid) = Pid::from_raw(pid.cast_signed())
        && let Err(error) = prlimit(Some(pid), Resource::Locks, limit)
    {
        tracing::debug!(%error, "cannot tag a worker with its job");
    }
}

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
    let (tag, mut killed) = (tag_of(job), BTreeSet::new());
    loop {
        let before = killed.len();
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok());
        killed.extend(pids.filter(|&pid| read_tag(pid) == Some(tag) && kill(pid, tag).is_some()));
        if killed.len() == before {
            return;
        }
    }
}

/// The tag is read again once the process has been opened, so a number that has been reused meanwhile is safe.
fn kill(pid: i32, tag: u64) -> Option<()> {
    let process = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
    (read_tag(pid)? == tag).then(|| pidfd_send_signal(process, Signal::KILL).ok())?
}

fn read_tag(pid: i32) -> Option<u64> {
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
    limits
        .lines()
        .find_map(|line| line.strip_prefix("Max file locks"))?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}
