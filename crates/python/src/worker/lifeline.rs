//! Has the kernel kill a worker's process group when the fork server dies, however it does.
//!
//! A parent-death signal reaches the worker alone. Nor could the node do it: it may be dead too, or so late that
//! the group's number is another's. But a pipe can be set to signal a group when its other end closes.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use libc::c_int;
use rustix::process::Pid;
use tenure_node::wire::Lifeline;

/// From `fcntl(2)`. The `libc` crate lacks it.
const F_SETSIG: c_int = 10;

/// Both ends are set, since either may be the first to close. The worker need not have made its group yet.
pub fn tie(worker: Pid) -> io::Result<Lifeline> {
    let (reader, writer) = io::pipe()?;
    let ends: Lifeline = [reader.into(), writer.into()];
    for end in &ends {
        kill_group_on_event(end.as_fd(), worker)?;
    }
    Ok(ends)
}

/// Has the kernel send the group `SIGKILL` when the pipe or socket has input, is closed at its other end, or fails.
pub fn kill_group_on_event(end: BorrowedFd, group: Pid) -> io::Result<()> {
    set(end, libc::F_SETOWN, -group.as_raw_pid())?;
    set(end, F_SETSIG, libc::SIGKILL)?;
    set(end, libc::F_SETFL, libc::O_ASYNC)
}

fn set(end: BorrowedFd, command: c_int, value: c_int) -> io::Result<()> {
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    match unsafe { libc::fcntl(end.as_raw_fd(), command, value) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
