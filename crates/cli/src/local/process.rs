//! Naming a process so that a later one with the same pid is never taken for it, and ending it.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// How long processes are given after each signal.
const GRACE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pid: u32,
    start_ticks: u64,
    boot: String,
}

/// This process's parent, that one's, and so on.
pub(super) fn ancestors() -> impl Iterator<Item = u32> {
    let parent = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    };
    std::iter::successors(parent(&std::process::id()), parent)
}

impl Process {
    pub(super) fn identify(pid: u32) -> io::Result<Self> {
        Ok(Self::look_up(pid)?.0)
    }

    /// This user's processes whose arguments begin with these, and then a path directly in `folder`. One with other mounts or
    /// another root may mean another folder by that path, and is then left out.
    pub(super) fn find(arguments: &[&str], folder: &Path) -> Vec<Self> {
        // The folder itself may have been removed.
        let parent = folder.parent().and_then(|it| it.strip_prefix("/").ok()).unwrap_or(folder);
        let view = |process: &Path| {
            let parent = fs::metadata(process.join("root").join(parent)).ok();
            (fs::read_link(process.join("ns/mnt")).ok(), parent.map(|it| (it.dev(), it.ino())))
        };
        let (our_view, user) = (view("/proc/self".as_ref()), rustix::process::geteuid().as_raw());
        let examine = |entry: fs::DirEntry| {
            let found = Self::identify(entry.file_name().to_str()?.parse().ok()?).ok()?;
            if entry.metadata().ok()?.uid() != user {
                return None;
            }
            let command = fs::read(entry.path().join("cmdline")).ok()?;
            let mut words = command.split(|&byte| byte == 0).skip(1).map(OsStr::from_bytes);
            let is_match = arguments.iter().all(|&it| words.next() == Some(it.as_ref()))
                && Path::new(words.next()?).parent() == Some(folder)
                && view(&entry.path()) == our_view;
            is_match.then_some(found)
        };
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(examine).collect()
    }

    pub(super) fn is_running(&self) -> bool {
        Self::look_up(self.pid).is_ok_and(|(found, state)| found == *self && !matches!(&*state, "Z" | "X"))
    }

    /// The process that has this pid now, and the letter for its state.
    fn look_up(pid: u32) -> io::Result<(Self, String)> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        // The name may contain anything, so fields are counted from its end. See proc_pid_stat(5).
        let mut fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let (Some(state), Some(Ok(start_ticks))) = (fields.next(), fields.nth(18).map(str::parse)) else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let boot =
            fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_owned();
        Ok((Self { pid, start_ticks, boot }, state.to_owned()))
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running()) {
            // A failure shows as a process that is still running.
            let _ = kill_process(pid, signal);
        }
    }
}

/// Asks those that are running to stop, then kills any that do not. Returns how many there were.
pub(super) fn end_all(mut processes: Vec<&Process>) -> Result<usize> {
    processes.retain(|process| process.is_running());
    let count = processes.len();
    // SIGTERM would have nodes drain, and they have nobody to hand over to.
    for signal in [Signal::INT, Signal::KILL] {
        for process in &processes {
            process.signal(signal);
            process.signal(Signal::CONT);
        }
        let deadline = Instant::now() + GRACE;
        while !processes.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL);
            processes.retain(|process| process.is_running());
        }
    }
    if let Some(process) = processes.first() {
        bail!(
            "process {} outlived SIGKILL, and may be stuck on a disk; run `tenure down` again",
            process.pid
        );
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn only_the_very_process_that_was_recorded_is_ended() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let recorded = Process::identify(child.id()).unwrap();
        let earlier = Process { start_ticks: recorded.start_ticks - 1, ..recorded.clone() };
        assert_eq!(end_all(vec![&earlier]).unwrap(), 0);
        assert!(recorded.is_running());
        assert_eq!(end_all(vec![&recorded]).unwrap(), 1);
        assert!(!child.wait().unwrap().success());
    }
}
