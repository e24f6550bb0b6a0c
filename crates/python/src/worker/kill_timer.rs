//! Has the kernel wake the fork server at a set time, so that it ends its workers' attempts, and kill it soon afterwards. Its
//! workers' [lifelines](super::lifeline) then kill their groups.
//!
//! It works while every process of the node is stopped, and counts the time for which the machine was suspended.
//! Each worker has a timer of its own as well, which follows its [`Deadline`].
#![allow(unsafe_code)]

use std::time::Duration;
use std::{io, mem, ptr, thread};

use tenure_store::Deadline;

/// Only a process itself can set its timer, and a task may never give the worker's own thread back.
pub fn follow(deadline: Deadline) -> io::Result<()> {
    let timer = SignalTimer::new(libc::SIGKILL)?;
    let serve = move || deadline.follow(|time| timer.set(time).expect("the timer and the time are valid"));
    thread::Builder::new().name(Deadline::THREAD.into()).spawn(serve).map(drop)
}

/// How long a fork server has to end its workers' attempts by itself.
const GRACE: Duration = Duration::from_millis(700);

pub struct KillTimer {
    wakes: SignalTimer,
    kills: SignalTimer,
}

impl KillTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self { wakes: SignalTimer::new(libc::SIGCONT)?, kills: SignalTimer::new(libc::SIGKILL)? })
    }

    /// `None` stops the timer.
    pub fn set(&self, since_boot: Option<Duration>) -> io::Result<()> {
        self.kills.set(since_boot.map(|time| time + GRACE))?;
        self.wakes.set(since_boot)
    }
}

struct SignalTimer(libc::timer_t);

// SAFETY: a timer's id means the same to every thread of its process.
unsafe impl Send for SignalTimer {}

impl SignalTimer {
    fn new(signal: libc::c_int) -> io::Result<Self> {
        let mut timer = ptr::null_mut();
        // SAFETY: zeros are a valid `sigevent`, and both pointers outlive the call.
        check(unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, signal);
            libc::timer_create(libc::CLOCK_BOOTTIME, &raw mut event, &raw mut timer)
        })?;
        Ok(Self(timer))
    }

    fn set(&self, since_boot: Option<Duration>) -> io::Result<()> {
        let timespec = |it: Duration| libc::timespec {
            tv_sec: it.as_secs().cast_signed(),
            tv_nsec: it.subsec_nanos().into(),
        };
        let setting = libc::itimerspec {
            it_interval: timespec(Duration::ZERO),
            it_value: timespec(since_boot.unwrap_or_default()),
        };
        // SAFETY: the timer is never deleted, and the setting outlives the call.
        check(unsafe {
            libc::timer_settime(self.0, libc::TIMER_ABSTIME, &raw const setting, ptr::null_mut())
        })
    }
}

pub fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
