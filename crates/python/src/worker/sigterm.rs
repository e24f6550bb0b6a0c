//! How a worker takes SIGTERM: the system calls of its task go on, unless the worker is to die of it.
//!
//! It dies if its task has subprocesses. Python's handler does that, but cannot run while the kernel restarts a call,
//! and a wait for a child that has died may never return. So that call is then ended by a second signal.
//! This comes from a timer, since one that the handler raised would arrive before the call had been restarted.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicI64, AtomicPtr, Ordering};
use std::{mem, ptr};

use libc::{c_int, c_void};
use rustix::process::{WaitId, WaitIdOptions, waitid};
use tenure_node::wire::INTERRUPT_SIGNAL;

use super::process::faults_of_reaped_children;

const INTERRUPT_AFTER_NS: libc::c_long = 100_000_000;
const NO_TASK: i64 = -1;

static FAULTS_BEFORE_TASK: AtomicI64 = AtomicI64::new(NO_TASK);
static TIMER: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());

pub fn note_task_began() {
    FAULTS_BEFORE_TASK.store(faults_of_reaped_children(), Ordering::Relaxed);
}

pub fn note_task_ended() {
    FAULTS_BEFORE_TASK.store(NO_TASK, Ordering::Relaxed);
}

/// Whether a task is running, and the worker has a child or has reaped one since the task began.
pub fn task_has_subprocesses() -> bool {
    let before = FAULTS_BEFORE_TASK.load(Ordering::Relaxed);
    let without_reaping = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    before != NO_TASK
        && (waitid(WaitId::All, without_reaping).is_ok() || before != faults_of_reaped_children())
}

/// Goes in front of the Python handler that is set. If no timer is to be had, that one stays as it is.
pub fn install_handler() {
    // SAFETY: both structures may be all zeros, and every pointer is to a live local.
    unsafe {
        let (mut event, mut action): (libc::sigevent, libc::sigaction) = mem::zeroed();
        event.sigev_notify = libc::SIGEV_SIGNAL;
        event.sigev_signo = INTERRUPT_SIGNAL.as_raw();
        let mut timer = ptr::null_mut();
        if libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) == 0 {
            TIMER.store(timer, Ordering::Relaxed);
            action.sa_sigaction = on_sigterm as extern "C" fn(c_int) as usize;
            action.sa_flags = libc::SA_RESTART | libc::SA_ONSTACK;
            libc::sigaction(libc::SIGTERM, &raw const action, ptr::null_mut());
        }
    }
}

extern "C" fn on_sigterm(signal: c_int) {
    // SAFETY: Python allows this call in a signal handler, and the others are bare system calls.
    unsafe {
        let errno = *libc::__errno_location();
        pyo3::ffi::PyErr_SetInterruptEx(signal);
        if task_has_subprocesses() {
            let mut once: libc::itimerspec = mem::zeroed();
            once.it_value.tv_nsec = INTERRUPT_AFTER_NS;
            libc::timer_settime(TIMER.load(Ordering::Relaxed), 0, &raw const once, ptr::null_mut());
        }
        *libc::__errno_location() = errno;
    }
}
