//! How much memory each worker has, with the processes that its tasks started.
//!
//! A worker's subprocesses are the members of its process group, and all that descend from one. Only a process
//! that has both left the group and lost its parent is missed, with its descendants.

use std::fs;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tenure_store::process_group;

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

/// The subprocesses of each of these workers, by its pid.
pub fn subprocesses(workers: &[u32]) -> FxHashMap<u32, Vec<Process>> {
    let pids = relatives(workers).unwrap_or_else(|| all_pids().collect());
    let all: FxHashMap<_, _> = pids.into_iter().filter_map(Process::read).map(|it| (it.pid, it)).collect();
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

/// The workers and their subprocesses, or `None` if this kernel does not list a process's children.
///
/// Reading every process instead would cost each node of a machine in proportion to the number of its nodes.
fn relatives(workers: &[u32]) -> Option<FxHashSet<u32>> {
    fs::metadata("/proc/thread-self/children").ok()?;
    // A process that loses its parent is adopted by one of this node's ancestors, or by the first process.
    let ancestors = std::iter::successors(Some(std::process::id()), |&pid| Some(Process::read(pid)?.parent));
    let adopted = ancestors.take_while(|&pid| pid > 1).chain([1]).flat_map(children);
    let is_in_group = |&pid: &u32| process_group(pid).is_some_and(|group| workers.contains(&group));
    let mut frontier: Vec<_> = adopted.filter(is_in_group).chain(workers.iter().copied()).collect();
    let mut found = FxHashSet::default();
    while let Some(pid) = frontier.pop() {
        if found.insert(pid) {
            frontier.extend(children(pid));
        }
    }
    Some(found)
}

fn children(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(|child| child.parse().ok()).collect()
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_workers_orphan_and_its_child_in_another_session_are_found_and_no_stranger_is_read() {
        let script = "exec 3<&0; (cat <&3 & echo $!); setsid cat <&3 & echo $!; exec cat";
        let mut command = Command::new("sh");
        command.args(["-c", script]).process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut worker = command.spawn().unwrap();
        let lines = BufReader::new(worker.stdout.take().unwrap()).lines().take(2);
        let mut started: FxHashSet<u32> = lines.map(|line| line.unwrap().parse().unwrap()).collect();

        let found = subprocesses(&[worker.id()])[&worker.id()].iter().map(Process::pid).collect();
        assert_eq!(started, found);
        started.insert(worker.id());
        assert!(relatives(&[worker.id()]).is_none_or(|read| read == started));
        worker.wait().unwrap();
    }
}
