//! The kernel's idle class of scheduling, whose threads run only on the CPU that others leave.
#![allow(unsafe_code)]

use std::io;

/// Puts a thread in that class, or back in the usual one. Its niceness stays, and 0 is the calling thread.
pub fn set_idle_class(thread: i32, is_idle: bool) -> io::Result<()> {
    let class = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    // SAFETY: the parameter outlives the call, which only reads it.
    let result = unsafe { libc::sched_setscheduler(thread, class, &libc::sched_param { sched_priority: 0 }) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A process's group, which is 0 if that began outside this container. `rustix` does not allow for that.
pub fn process_group(pid: u32) -> Option<u32> {
    // SAFETY: it takes no pointer.
    u32::try_from(unsafe { libc::getpgid(pid.cast_signed()) }).ok()
}
