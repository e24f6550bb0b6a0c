//! The little that a worker asks of the C library directly.
#![allow(unsafe_code)]

use pyo3::prelude::*;
use pyo3::types::PyType;
use rustix::process::{getpid, kill_process};
use tenure_node::wire::INTERRUPT_SIGNAL;

/// Ends the process without running Python's or any library's clean-up, from any thread.
pub fn exit_now(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}

unsafe extern "C" {
    /// The stable ABI leaves it out, but every CPython since 3.4 has it.
    fn PyObject_CallFinalizer(object: *mut pyo3::ffi::PyObject);
}

pub fn has_finalizer(class: Borrowed<'_, '_, PyType>) -> bool {
    // SAFETY: it is a class, and the slot exists in every version.
    !unsafe { pyo3::ffi::PyType_GetSlot(class.as_type_ptr(), pyo3::ffi::Py_tp_finalize) }.is_null()
}

pub fn call_finalizer(object: &Bound<'_, PyAny>) {
    // SAFETY: the object is alive, and the GIL is held.
    unsafe { PyObject_CallFinalizer(object.as_ptr()) }
}

/// The caller must never return to Python, nor use or drop any of its objects.
pub fn finalize_interpreter(_attached: Python<'_>) {
    // SAFETY: the GIL is held. `Py_Exit` does the same beneath running frames.
    unsafe { pyo3::ffi::Py_FinalizeEx() };
}

pub fn cancel_alarm() {
    // SAFETY: `alarm` has no preconditions.
    unsafe { libc::alarm(0) };
}

/// Makes the main thread ask, in its signal handler, whether its task is to be interrupted.
pub fn signal_interrupt() {
    kill_process(getpid(), INTERRUPT_SIGNAL).expect("a process may signal itself");
}

/// Python's handler is then called only for a `SIGINT` that this process has sent to itself.
pub fn ignore_sigint_from_outside() -> std::io::Result<()> {
    extern "C" fn on_signal(number: libc::c_int, info: *mut libc::siginfo_t, _context: *mut libc::c_void) {
        // SAFETY: the kernel passes a valid `info`, and both calls may be made in a signal handler.
        unsafe {
            if !info.is_null() && (*info).si_pid() == libc::getpid() {
                pyo3::ffi::PyErr_SetInterruptEx(number);
            }
        }
    }
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` asks for.
    super::kill_timer::check(unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGINT, &raw const action, std::ptr::null_mut())
    })
}

/// A number that grows whenever this process reaps a child, since every process has had page faults.
pub fn faults_of_reaped_children() -> libc::c_long {
    // SAFETY: `rusage` holds only integers, and `getrusage` writes nothing else.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &raw mut usage);
        usage.ru_minflt
    }
}

/// By default glibc returns each large block to the system as it is freed, so that every task would fault
/// in its arrays' pages afresh.
pub fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: these only set thresholds, and are within the ranges that glibc documents.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 64 << 20);
    }
}

/// For a worker that has been idle for a while.
pub fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and locks each part of the heap that it works on.
    unsafe {
        libc::malloc_trim(0);
    }
}

unsafe extern "C" {
    static stdout: *mut libc::FILE;
}

/// C buffers a pipe by the block, and a worker that crashes or is killed would lose that.
pub fn buffer_c_output_by_line() {
    // SAFETY: the C library opens `stdout` before any code runs, and makes the buffer itself.
    unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0) };
}

pub fn flush_c_output() {
    // SAFETY: as above.
    unsafe { libc::fflush(stdout) };
}
