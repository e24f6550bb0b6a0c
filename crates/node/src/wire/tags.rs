//! How a process is traced to the job, the worker and the attempt that started it.
//!
//! A worker keeps two tags in its limit on file locks: its job's in the soft limit, and its own in the hard one. Linux has not
//! enforced that limit since 2.4.25, but every descendant inherits it. Unlike a process group, a parent or an environment
//! variable, it survives `setsid`, a double fork and `env -i`, and it needs no delegated control group.

use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::rand::{GetRandomFlags, getrandom};
use tenure_core::JobId;

/// So many of the low bits of a [`WorkerTag`] count down, since a process can only lower its hard limit.
const COUNT_BITS: u32 = 22;
const COUNT: u64 = (1 << COUNT_BITS) - 1;

/// It is above the tag of every job, as a hard limit must be.
const LOWEST_WORKER_TAG: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobTag(u64);

impl JobTag {
    /// A submitted script has no job until it has joined a cluster.
    pub const OF_SCRIPTS: Self = Self(1 << 62);

    /// The second highest bit is set, so that a tag is neither "unlimited" nor a limit that somebody might choose.
    pub fn of(job: JobId) -> Self {
        Self(job.driver().0 >> 2 | 1 << 62)
    }
}

/// A random number for the worker, and a count that changes after each attempt that may have left a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerTag(pub u64);

impl WorkerTag {
    /// Tags this process, which must not have run any of the job's code yet.
    pub fn take_first(job: JobTag) -> io::Result<Self> {
        let mut random = [0; 8];
        getrandom(&mut random, GetRandomFlags::empty())?;
        // A node that was started by a task has inherited a tag, which its workers cannot exceed.
        let room = getrlimit(Resource::Locks).maximum.unwrap_or(u64::MAX).saturating_sub(LOWEST_WORKER_TAG);
        let offset = u64::from_ne_bytes(random).checked_rem(room & !COUNT);
        let tag = LOWEST_WORKER_TAG | offset.ok_or(io::ErrorKind::PermissionDenied)? | COUNT;
        setrlimit(Resource::Locks, Rlimit { current: Some(job.0), maximum: Some(tag) })?;
        Ok(Self(tag))
    }

    /// Gives this process its next tag. It keeps this one if there is no other to be had.
    pub fn take_next(self) -> Self {
        let limit = || Rlimit { maximum: Some(self.0 - 1), ..getrlimit(Resource::Locks) };
        Self(self.0 - u64::from(self.0 & COUNT > 0 && setrlimit(Resource::Locks, limit()).is_ok()))
    }

    pub fn has_same_worker(self, other: Self) -> bool {
        self.0 >= LOWEST_WORKER_TAG && self.0 >> COUNT_BITS == other.0 >> COUNT_BITS
    }
}

/// `None` if no worker has started this process.
pub fn read(pid: u32) -> Option<(JobTag, WorkerTag)> {
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
    let mut numbers = limits.lines().find_map(|line| line.strip_prefix("Max file locks"))?.split_whitespace();
    Some((JobTag(numbers.next()?.parse().ok()?), WorkerTag(numbers.next()?.parse().ok()?)))
}
