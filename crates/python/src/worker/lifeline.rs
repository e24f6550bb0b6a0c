//! Has the kernel kill a worker's process group when the fork server dies, however it does.
//!
//! A parent-death signal reaches the worker alone. Nor could the node do it: it may be dead too, or so late that
//! the group's number is another's. But a pipe can be set to signal a group when its other end closes.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::c_int;
use rustix::process::Pid;
use tenure_node::wire::Lifeline;

/// From `fcntl(2)`. The `libc` crate lacks it.
const F_SETSIG: c_int = 10;

/// Both ends are set, since either may be the first to close. The worker need not have made its group yet.
pub fn tie(worker: Pid) -> io::Result<Lifeline> {
    let (reader, writer) = io::pipe()?;
    let ends = [reader.into(), writer.into()];
    for end in &ends {
        set(end, libc::F_SETOWN, -worker.as_raw_pid())?;
        set(end, F_SETSIG, libc::SIGKILL)?;
        set(end, libc::F_SETFL, libc::O_ASYNC)?;
    }
    Ok(ends)
}

fn set(end: &OwnedFd, command: c_int, value: c_int) -> io::Result<()> {
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    match unsafe { libc::fcntl(end.as_raw_fd(), command, value) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
