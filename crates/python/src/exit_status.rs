//! Tells the head whether a job succeeded, when the job ends because its driver's process is exiting.
//!
//! Python's exit handlers are not given the exit status, so to them `sys.exit(3)` looks like success. Those of the C library
//! are given it, and run afterwards.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::thread;

use tenure_core::{JobOutcome, JobReport, Peer};
use tenure_insight::Cluster;

use crate::fork::Generation;

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

struct Pending {
    cluster: Cluster,
    ending: (JobReport, Vec<Peer>),
    /// The last exception that nothing caught. In an interactive session it need not have ended the process.
    uncaught: Option<String>,
    generation: Generation,
}

pub fn report_at_exit(cluster: Cluster, ending: (JobReport, Vec<Peer>), uncaught: Option<String>) {
    let pending = Box::new(Pending { cluster, ending, uncaught, generation: Generation::current() });
    // SAFETY: `report` takes this box back, and Python never unloads an extension module.
    unsafe { on_exit(report, Box::into_raw(pending).cast()) };
}

extern "C" fn report(status: c_int, pending: *mut c_void) {
    // SAFETY: the C library calls this once, with the pointer that `report_at_exit` made.
    let Pending { cluster, ending: (last, witnesses), uncaught, generation } =
        *unsafe { Box::from_raw(pending.cast::<Pending>()) };
    if !generation.is_current() {
        return;
    }
    let outcome = match status & 0xFF {
        0 => JobOutcome::Succeeded,
        status => {
            JobOutcome::Failed(uncaught.unwrap_or_else(|| format!("The driver exited with status {status}.")))
        }
    };
    // This thread's thread-local variables have been destroyed by now, and Tokio needs its own.
    let _ = thread::Builder::new()
        .spawn(move || cluster.report_end(&JobReport { outcome: Some(outcome), ..last }, &witnesses))
        .map(thread::JoinHandle::join);
}
