//! Clears away what a dead worker's attempt has left, so that the next attempt can start.
//!
//! That is the worker's process group, every process that the attempt started in another group, and its drafts. What a
//! finished task has left in another group is a daemon. It runs on, with all that it starts.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::{FlockOperation, flock};
use rustix::process::{Pid, test_kill_process_group};
use tenure_store::Footprint;

use super::usage::{self, Process};
use crate::wire::tags::{self, WorkerTag};

/// How the name of a folder of drafts begins. The dot hides it from shell patterns, and from most libraries that read a folder.
pub const DRAFT_PREFIX: &str = ".tenure-draft-";

/// No signal ends a process that waits in the kernel for a disk that hangs.
pub const KILL_PATIENCE: Duration = Duration::from_secs(5);
/// One that is still on a CPU is freeing its memory, and keeps its locks until it has done so.
const EXIT_PATIENCE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Remains {
    /// Its pid, which may be another's by now. So nothing is signalled by this number.
    pub worker: u32,
    pub footprint: Arc<Footprint>,
}

impl Remains {
    /// If not, [`clear_away`] would find nothing to do.
    pub fn may_exist(&self) -> bool {
        let has_group =
            Pid::from_raw(self.worker.cast_signed()).is_some_and(|it| test_kill_process_group(it).is_ok());
        has_group
            || self.footprint.began().is_some()
            || !self.footprint.drafts().is_empty()
            || !self.footprint.drafts_of_forks().is_empty()
    }

    /// With an older tag, it may be a daemon's. Or a pool that an earlier task left in the group has started it for this attempt.
    pub fn may_be_of_attempt(&self, process: &Process, tag: WorkerTag) -> bool {
        self.footprint.began().is_some_and(|began| tag.0 == self.footprint.tag() || process.started() > began)
    }

    /// Which of these processes must die.
    fn select(&self, tagged: &[(u32, WorkerTag)]) -> Vec<Process> {
        let latest = WorkerTag(self.footprint.tag());
        let (mut doomed, mut unclear, mut daemons) = (Vec::new(), Vec::new(), Vec::new());
        for &(pid, tag) in tagged.iter().filter(|(_, tag)| tag.has_same_worker(latest)) {
            // The tag is read again, so a pid that has been reused meanwhile is safe.
            let is_same = |_: &Process| tags::read(pid).is_some_and(|(_, it)| it == tag);
            let Some(process) = Process::read(pid).filter(is_same) else { continue };
            match self.may_be_of_attempt(&process, tag) {
                _ if process.group() == self.worker => doomed.push(process),
                true if tag == latest => doomed.push(process),
                true => unclear.push(process),
                false => daemons.push(process),
            }
        }
        take_related(&mut daemons, &mut unclear, |daemon, it| {
            it.parent() == daemon.pid() || it.group() == daemon.group()
        });
        [doomed, unclear].concat()
    }
}

/// Kills the processes, and waits for none. It reads the machine's whole table of processes.
pub fn kill(all: &[Remains]) {
    find(all).iter().for_each(|it| _ = it.kill());
}

/// Kills the processes, waits until they have exited, and removes the drafts. It reads the machine's whole table of processes.
pub fn clear_away(all: &[Remains]) {
    let began = Instant::now();
    // It looks again until it finds nothing, since a process may fork just before it is killed.
    loop {
        let mut killed = find(all);
        killed.retain(Process::kill);
        if killed.is_empty() || !await_exits(killed, began) {
            break;
        }
    }
    let of_forks = all.iter().flat_map(|it| it.footprint.drafts_of_forks()).collect();
    remove_drafts(all.iter().flat_map(|it| it.footprint.drafts()).collect(), of_forks);
}

fn find(all: &[Remains]) -> Vec<Process> {
    if all.is_empty() {
        return Vec::new();
    }
    let tagged: Vec<_> = usage::all_pids().filter_map(|pid| Some((pid, tags::read(pid)?.1))).collect();
    let mut doomed: Vec<_> = all.iter().flat_map(|it| it.select(&tagged)).collect();
    if !doomed.is_empty() {
        // The workers of a cluster that the attempt has started have tags of their own.
        // The rest have been judged already. A daemon is still its worker's child until that has exited.
        let is_judged =
            |tag: WorkerTag| all.iter().any(|it| tag.has_same_worker(WorkerTag(it.footprint.tag())));
        let judged: Vec<_> = tagged.iter().filter(|(_, tag)| is_judged(*tag)).map(|&(pid, _)| pid).collect();
        let mut others =
            usage::all_pids().filter(|it| !judged.contains(it)).filter_map(Process::read).collect();
        take_related(&mut doomed, &mut others, |parent, it| it.parent() == parent.pid());
    }
    doomed
}

/// Moves to `family` each of `others` that is related to one of its members, new ones included.
fn take_related(
    family: &mut Vec<Process>,
    others: &mut Vec<Process>,
    is_related: fn(&Process, &Process) -> bool,
) {
    let mut next = 0;
    while let Some(&member) = family.get(next) {
        family.extend(others.extract_if(.., |it| is_related(&member, it)));
        next += 1;
    }
}

/// Returns false if it has run out of patience. A killed process runs no more of its own code, even so.
fn await_exits(mut killed: Vec<Process>, began: Instant) -> bool {
    while let Some(first) = killed.first() {
        let patience = if killed.iter().any(Process::is_runnable) { EXIT_PATIENCE } else { KILL_PATIENCE };
        if began.elapsed() >= patience {
            tracing::warn!(
                pid = first.pid(),
                "a killed process has not exited; it may be waiting for a disk"
            );
            return false;
        }
        thread::sleep(LOOK_EVERY);
        killed = killed.iter().filter_map(Process::read_again).collect();
    }
    true
}

/// A file system that hangs must not keep the next attempt waiting.
fn remove_drafts(folders: Vec<PathBuf>, of_forks: Vec<PathBuf>) {
    if !folders.is_empty() || !of_forks.is_empty() {
        let (done, removal) = mpsc::channel();
        let _ = thread::Builder::new().name("tenure-drafts".into()).spawn(move || {
            folders
                .iter()
                .chain(of_forks.iter().filter(|it| is_abandoned(it)))
                .for_each(|it| remove_draft(it));
            done.send(())
        });
        let _ = removal.recv_timeout(KILL_PATIENCE);
    }
}

/// A daemon may still be writing it, and then holds its lock.
fn is_abandoned(folder: &Path) -> bool {
    let lock = fs::File::options().write(true).open(folder.join(format!("{DRAFT_PREFIX}lock")));
    lock.is_ok_and(|it| flock(it, FlockOperation::NonBlockingLockExclusive).is_ok())
}

/// Each draft has a folder, in a hidden one that it shares with the other drafts of its file.
fn remove_draft(folder: &Path) {
    let is_for_drafts =
        |it: &&Path| it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(DRAFT_PREFIX));
    if let Some(shared) = folder.parent().filter(is_for_drafts) {
        let _ = fs::remove_dir_all(folder);
        let _ = fs::remove_dir(shared);
    }
}
