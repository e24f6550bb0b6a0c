//! Puts off a worker's death while that would leave a file short.
//!
//! The task of a node that was declared dead has run elsewhere, and may have succeeded. If the attempt here has since
//! emptied the task's file, nobody else will fill it again.
//!
//! Invariant: a worker goes on only for a file that ends where it, or one of its subprocesses, has got to. So it never
//! overwrites what another attempt has finished, and never adds to a file that it only appends to.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::fs::OFlags;
use rustix::process::{Signal, pidfd_send_signal};

use super::usage::{self, Process};
use crate::folder::SPILL_FILE;

/// The worker is killed after this long, whatever it is writing.
pub const PATIENCE: Duration = Duration::from_secs(30);

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A process that is in a slow system call is looked at without having stopped.
const STOP_PATIENCE: Duration = Duration::from_millis(100);

/// A device and an inode.
type FileId = (u64, u64);

/// Another thread does the looking, since a network file system may be slow to answer just after a cut.
pub fn kill_when_done(pid: u32, pidfd: OwnedFd) -> io::Result<()> {
    let watch = move || {
        let signal = |signal| pidfd_send_signal(&pidfd, signal);
        // They are stopped for the look that decides, or one could open its next file between that and its death.
        while signal(Signal::STOP).is_ok() {
            await_stop(pid);
            let subprocesses = usage::subprocesses(&[pid]).remove(&pid).unwrap_or_default();
            // One that has left the group outlives the worker, and so finishes its files anyway.
            let mut subprocesses: Vec<_> = subprocesses.into_iter().filter(|it| it.group() == pid).collect();
            subprocesses.retain(|it| it.signal(Signal::STOP));
            subprocesses.iter().for_each(|it| await_stop(it.pid()));
            let family: Vec<_> = subprocesses.iter().map(Process::pid).chain([pid]).collect();
            let mut unfinished = unfinished_files(&family, &BTreeSet::new());
            let verdict = if unfinished.is_empty() { Signal::KILL } else { Signal::CONT };
            let _ = signal(verdict);
            subprocesses.retain(|it| it.signal(verdict));
            if unfinished.is_empty() {
                return;
            }
            while !unfinished.is_empty() {
                thread::sleep(LOOK_EVERY);
                unfinished = unfinished_files(&family, &unfinished);
            }
        }
    };
    thread::Builder::new().name("tenure-writes".into()).spawn(watch).map(drop)
}

/// Whether this process's death would leave a file short.
pub fn has_unfinished_file() -> bool {
    !unfinished_files_of(std::process::id(), &BTreeSet::new()).is_empty()
}

/// Whether this process has a file open for writing that does not end where it has got to. Another may have written it since.
pub fn has_overtaken_file() -> bool {
    files_written_by(std::process::id()).any(|(_, is_at_end)| !is_at_end)
}

fn await_stop(pid: u32) {
    let is_running =
        |stat: String| stat.rsplit_once(") ").is_some_and(|(_, it)| it.starts_with(['R', 'S', 'D']));
    let until = Instant::now() + STOP_PATIENCE;
    while fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(is_running) && Instant::now() < until {
        thread::sleep(Duration::from_millis(1));
    }
}

/// A file that was unfinished `before` stays so until it is closed, since its writer may go back to fill in a header.
fn unfinished_files(family: &[u32], before: &BTreeSet<FileId>) -> BTreeSet<FileId> {
    family.iter().flat_map(|&pid| unfinished_files_of(pid, before)).collect()
}

fn unfinished_files_of(pid: u32, before: &BTreeSet<FileId>) -> BTreeSet<FileId> {
    let unfinished = files_written_by(pid).filter(|(id, is_at_end)| *is_at_end || before.contains(id));
    unfinished.map(|(id, _)| id).collect()
}

/// Each with whether it ends where the process has got to.
fn files_written_by(pid: u32) -> impl Iterator<Item = (FileId, bool)> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let is_the_nodes =
        |entry: &fs::DirEntry| fs::read_link(entry.path()).is_ok_and(|it| it.ends_with(SPILL_FILE));
    descriptors.filter(move |entry| !is_the_nodes(entry)).filter_map(move |entry| {
        let position = write_position(&Path::new(&format!("/proc/{pid}/fdinfo")).join(entry.file_name()))?;
        let file = fs::metadata(entry.path()).ok().filter(|file| file.is_file() && file.nlink() > 0)?;
        Some(((file.dev(), file.ino()), position == file.len()))
    })
}

/// `None` if the descriptor only reads, or appends.
fn write_position(fdinfo: &Path) -> Option<u64> {
    let info = fs::read_to_string(fdinfo).ok()?;
    let field = |name| info.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let flags = OFlags::from_bits_retain(u32::from_str_radix(field("flags:")?, 8).ok()?);
    let writes = flags.intersects(OFlags::WRONLY | OFlags::RDWR) && !flags.contains(OFlags::APPEND);
    field("pos:").filter(|_| writes)?.parse().ok()
}
