//! Makes whole sessions give way, where the kernel shares the CPU between sessions first (`sched_autogroup`).
//!
//! The idle class counts only within a session. But each environment's workers have a session of their own, and a task's
//! subprocess may start one.

use std::fs;

use rustc_hash::FxHashMap;
use rustix::process::Pid;

const NICEST: &str = "19";

/// The sessions that have been made nice, each with one of its processes and the niceness that it had.
#[derive(Default)]
pub struct NiceSessions(FxHashMap<Pid, (u32, String)>);

impl NiceSessions {
    /// Makes these sessions nice, and restores the others. Each comes with one of its processes. The kernel allows ordinary
    /// users only ten changes a second, so call it again until it returns true.
    pub fn settle(&mut self, wanted: &FxHashMap<Pid, u32>) -> bool {
        self.0.retain(|session, (pid, before)| {
            wanted.contains_key(session)
                || (session_of(*pid) == Some(*session) && is_too_soon(fs::write(path(*pid), before)))
        });
        let mut is_settled = self.0.keys().all(|session| wanted.contains_key(session));
        for (&session, &member) in wanted {
            // A fork server leads its workers' session, and outlives them.
            let leader = session.as_raw_pid().cast_unsigned();
            let pid = if session_of(leader) == Some(session) { leader } else { member };
            let Some(before) = niceness(pid).filter(|_| !self.0.contains_key(&session)) else { continue };
            if is_too_soon(fs::write(path(pid), NICEST)) {
                is_settled = false;
            } else {
                self.0.insert(session, (pid, before));
            }
        }
        is_settled
    }
}

pub fn session_of(pid: u32) -> Option<Pid> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    // In a container, a session that was begun outside it has the number 0.
    Pid::from_raw(String::from_utf8_lossy(&stat).rsplit_once(')')?.1.split_whitespace().nth(3)?.parse().ok()?)
}

fn is_too_soon(written: std::io::Result<()>) -> bool {
    written.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

/// `None` if the kernel has no such groups.
fn niceness(pid: u32) -> Option<String> {
    Some(fs::read_to_string(path(pid)).ok()?.split_whitespace().next_back()?.to_owned())
}

fn path(pid: u32) -> String {
    format!("/proc/{pid}/autogroup")
}
