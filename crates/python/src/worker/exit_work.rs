//! The native half of `tenure._worker.exit_work`, which saves what finished tasks have left in this process.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tenure_core::{ExitWork, Request};

use super::{c_files, footprint};
use crate::client::Client;

const MODULE: &str = "tenure._worker.exit_work";

static HAS_IMPORTED: AtomicBool = AtomicBool::new(false);
static RUNNING_CALLS: AtomicUsize = AtomicUsize::new(0);

/// Call it when a task's function and state have been loaded.
pub fn before_task(py: Python<'_>) -> PyResult<()> {
    if HAS_IMPORTED.swap(false, Relaxed) {
        py.import(MODULE)?.call_method0("before_task")?;
    }
    Ok(())
}

/// Call it before an outcome is sent, since what is left in a buffer would die with the worker.
pub fn after_task(py: Python<'_>, is_actor: bool) -> PyResult<()> {
    static AFTER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    c_files::flush();
    AFTER.import(py, MODULE, "after_task")?.call1((c_files::lowest_free_descriptor(), is_actor)).map(drop)
}

pub fn end_actor(py: Python<'_>) -> PyResult<()> {
    py.import(MODULE)?.call_method0("end_actor").map(drop)
}

/// It does not return if the node has said that this worker is about to be killed.
pub fn wind_up_if_told(py: Python<'_>) -> PyResult<()> {
    if footprint::own().must_wind_up() {
        py.import(MODULE)?.call_method0("wind_up")?;
    }
    Ok(())
}

/// Held until the code of an actor's call has ended. Meanwhile that may be in the middle of a line, or be about to close a
/// file by dropping it. So only the last of several calls flushes.
pub struct RunningCall(());

impl RunningCall {
    pub fn begin() -> Self {
        RUNNING_CALLS.fetch_add(1, Relaxed);
        Self(())
    }

    pub fn end(self, py: Python<'_>) -> PyResult<()> {
        drop(self);
        if RUNNING_CALLS.load(Relaxed) == 0 { after_task(py, true) } else { Ok(()) }
    }
}

impl Drop for RunningCall {
    fn drop(&mut self) {
        RUNNING_CALLS.fetch_sub(1, Relaxed);
    }
}

#[pyclass(frozen, module = "tenure._native")]
pub struct Exiting;

#[pymethods]
impl Exiting {
    #[staticmethod]
    fn must_wind_up() -> bool {
        footprint::of_this_process().is_some_and(|it| it.must_wind_up())
    }

    #[staticmethod]
    fn is_job_ending() -> bool {
        footprint::own().is_job_ending()
    }

    #[staticmethod]
    fn has_running_calls() -> bool {
        RUNNING_CALLS.load(Relaxed) > 0
    }

    /// A repeated import has ended. What C has buffered for these descriptors is dropped.
    #[staticmethod]
    fn note_import(repeated: Vec<RawFd>) {
        HAS_IMPORTED.store(true, Relaxed);
        c_files::discard(&repeated);
    }

    /// `grace_s` is how long a kill is to wait. `None` says that there is nothing to do even at the job's end.
    #[staticmethod]
    fn announce(client: &Client, grace_s: Option<u64>, is_under_way: bool) {
        let Some(own) = footprint::of_this_process() else { return };
        own.set_grace(Duration::from_secs(grace_s.unwrap_or(0)));
        client.session.channel.send(Request::ExitWork(match grace_s {
            None => ExitWork::None,
            Some(_) if is_under_way => ExitWork::UnderWay,
            Some(_) => ExitWork::Pending,
        }));
    }

    /// Exits with `status`, or dies of the signal that a negative one names. With none it waits to be killed.
    /// It keeps the GIL, so no more of the program runs.
    #[staticmethod]
    fn end(client: &Client, closes_native_files: bool, status: Option<i32>) {
        if closes_native_files {
            c_files::finalize_libraries();
        }
        match status.map(|it| (it, rustix::process::Signal::from_named_raw(-it))) {
            None => Self::announce(client, None, false),
            Some((_, Some(signal))) => _ = rustix::process::kill_process(rustix::process::getpid(), signal),
            Some((code, None)) => super::exit_now(code),
        }
        loop {
            thread::park();
        }
    }

    #[staticmethod]
    fn flush_c_files() {
        c_files::flush();
    }
}
