//! How much memory each worker has, with the processes that its tasks started.
//!
//! A worker's subprocesses are the members of its process group, and all that descend from one. Only a process
//! that has both left the group and lost its parent is missed.

use std::fs;
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::{memory, since_boot};

#[derive(Debug)]
pub struct Usage {
    /// `None` if the worker has died.
    pub bytes: Option<u64>,
    pub subprocesses: Vec<Process>,
}

/// A process as `/proc` showed it.
#[derive(Clone, Copy, Debug)]
pub struct Process {
    pid: u32,
    parent: u32,
    group: u32,
    /// Tells it from a later process with the same pid.
    start_ticks: u64,
    /// With that of the children which it has reaped.
    cpu_ticks: u64,
    is_runnable: bool,
}

pub fn all_pids() -> impl Iterator<Item = u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// The usage of each of these workers, by its pid. It may block for long.
pub fn measure(workers: &[u32]) -> FxHashMap<u32, Usage> {
    let usage =
        |worker, subprocesses: Vec<_>| Usage { bytes: total_bytes(worker, &subprocesses), subprocesses };
    subprocesses(workers).into_iter().map(|(worker, found)| (worker, usage(worker, found))).collect()
}

/// The subprocesses of each of these workers, by its pid. It reads the machine's whole table of processes.
pub fn subprocesses(workers: &[u32]) -> FxHashMap<u32, Vec<Process>> {
    let all: FxHashMap<_, _> = all_pids().filter_map(Process::read).map(|it| (it.pid, it)).collect();
    let mut found: FxHashMap<_, _> = workers.iter().map(|&pid| (pid, Vec::new())).collect();
    for process in all.values() {
        // The table was not read at one instant, so with reused pids it could have a cycle.
        let mut ancestry = std::iter::successors(Some(process), |it| all.get(&it.parent)).take(all.len());
        let worker = ancestry.find_map(|it| [it.pid, it.group].into_iter().find(|id| found.contains_key(id)));
        if let Some(worker) = worker.filter(|&worker| worker != process.pid) {
            found.entry(worker).or_default().push(*process);
        }
    }
    found
}

/// The CPU time that a worker and its subprocesses have used. `None` once the worker has exited.
pub fn cpu_time(worker: u32, subprocesses: &[Process]) -> Option<Duration> {
    let ticks = Process::read(worker)?.cpu_ticks + subprocesses.iter().map(|it| it.cpu_ticks).sum::<u64>();
    Some(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
}

/// Forked processes share pages, which must count once. That is slow to work out, so a lone worker is spared it.
fn total_bytes(worker: u32, subprocesses: &[Process]) -> Option<u64> {
    if subprocesses.is_empty() {
        return Some(memory::private_bytes(worker)? + memory::shared_bytes(worker));
    }
    let private = |pid| memory::proportional_bytes(pid).or_else(|| memory::private_bytes(pid));
    let share = |pid| Some(private(pid)? + memory::shared_bytes(pid));
    Some(share(worker)? + subprocesses.iter().filter_map(|process| share(process.pid)).sum::<u64>())
}

impl Process {
    /// `None` once it has exited. The fields are as in `proc_pid_stat(5)`.
    pub fn read(pid: u32) -> Option<Self> {
        let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3).copied();
        // A process whose first thread has ended is shown as a zombie, while its other threads keep its memory.
        if field(3)? == "Z" && field(20)? == "1" {
            return None;
        }
        let (parent, group) = (field(4)?.parse().ok()?, field(5)?.parse().ok()?);
        let cpu_ticks = (14..=17).map(|number| field(number)?.parse::<u64>().ok()).sum::<Option<_>>()?;
        Some(Self {
            pid,
            parent,
            group,
            start_ticks: field(22)?.parse().ok()?,
            cpu_ticks,
            is_runnable: field(3)? == "R",
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn group(&self) -> u32 {
        self.group
    }

    pub fn parent(&self) -> u32 {
        self.parent
    }

    pub fn is_runnable(&self) -> bool {
        self.is_runnable
    }

    /// The time since the boot, rounded down to a tick.
    pub fn started(&self) -> Duration {
        Duration::from_millis(self.start_ticks * 1000 / rustix::param::clock_ticks_per_second())
    }

    pub fn age(&self) -> Duration {
        since_boot().saturating_sub(self.started())
    }

    /// `None` once it has exited.
    pub fn read_again(&self) -> Option<Self> {
        Self::read(self.pid).filter(|now| now.start_ticks == self.start_ticks)
    }

    pub fn is_alive(&self) -> bool {
        self.read_again().is_some()
    }

    /// Returns whether it was alive, and this node may kill it.
    pub fn kill(&self) -> bool {
        self.signal(Signal::KILL)
    }

    pub fn signal(&self, signal: Signal) -> bool {
        let pidfd =
            Pid::from_raw(self.pid.cast_signed()).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        pidfd.is_some_and(|pidfd| self.is_alive() && pidfd_send_signal(pidfd, signal).is_ok())
    }
}
