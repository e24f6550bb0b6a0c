//! Tells the head and a supervisor whether a job succeeded, when the job ends because its driver's process is exiting.
//!
//! Python's exit handlers are not given the exit status, so to them `sys.exit(3)` looks like success. Those of the C library
//! are given it, and run afterwards.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::thread;

use pyo3::pyfunction;
use tenure_core::{JobOutcome, JobReport, Peer};
use tenure_insight::Cluster;

use crate::fork::Generation;

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

struct Pending {
    step: Box<dyn FnOnce(c_int) + Send>,
    generation: Generation,
}

/// `uncaught` is the last exception that nothing caught. In an interactive session it need not have ended the process.
pub fn report_at_exit(cluster: Cluster, (last, witnesses): (JobReport, Vec<Peer>), uncaught: Option<String>) {
    at_exit(move |status| {
        let outcome = match status {
            0 => JobOutcome::Succeeded,
            _ => JobOutcome::Failed(
                uncaught.unwrap_or_else(|| format!("The driver exited with status {status}.")),
            ),
        };
        cluster.report_end(&JobReport { outcome: Some(outcome), ..last }, &witnesses);
    });
}

/// Adds the text to that file if this process exits with a status other than 0.
#[pyfunction]
pub fn append_after_failure(path: PathBuf, text: String) {
    at_exit(move |status| {
        if status != 0 {
            let _ = File::options().append(true).open(path).and_then(|mut it| it.write_all(text.as_bytes()));
        }
    });
}

/// Turns an exit status of 0 into 1, and leaves any other.
///
/// Python ignores an exit handler's `SystemExit`, and `os._exit` there would lose what open files have buffered.
#[pyfunction]
pub fn fail_at_exit() {
    at_exit(|status| {
        if status == 0 {
            // SAFETY: a null stream means all of them, and the interpreter has ended.
            unsafe {
                libc::fflush(std::ptr::null_mut());
                libc::_exit(1);
            }
        }
    });
}

fn at_exit(step: impl FnOnce(c_int) + Send + 'static) {
    let pending = Box::new(Pending { step: Box::new(step), generation: Generation::current() });
    // SAFETY: `run` takes this box back, and Python never unloads an extension module.
    unsafe { on_exit(run, Box::into_raw(pending).cast()) };
}

extern "C" fn run(status: c_int, pending: *mut c_void) {
    // SAFETY: the C library calls this once, with the pointer that `at_exit` made.
    let Pending { step, generation } = *unsafe { Box::from_raw(pending.cast::<Pending>()) };
    if generation.is_current() {
        // This thread's thread-local variables have been destroyed by now, and Tokio needs its own.
        let _ = thread::Builder::new().spawn(move || step(status & 0xFF)).map(thread::JoinHandle::join);
    }
}
