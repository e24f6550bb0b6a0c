//! Handles and views in garbage cycles last until Python's collector runs, which in a quiet worker is never.
//!
//! So while any are outstanding, it is run soon after a task, whether or not the next task is running by then.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use pyo3::prelude::*;

use crate::channel::Channel;

/// The thread that runs tasks collects this long after one, if it is between tasks.
const BETWEEN_TASKS_AFTER: Duration = Duration::from_secs(5);

/// Otherwise another thread does. That comes second, since a finalizer may need the thread that made its object.
const BESIDE_A_TASK_AFTER: Duration = Duration::from_secs(10);

/// How often an idle worker looks at the clock meanwhile.
pub const CHECK: Duration = Duration::from_secs(1);

/// Dropping it ends the other thread.
pub struct Collection {
    due: Instant,
    _alive: Sender<Infallible>,
}

impl Collection {
    pub fn plan(channel: &Arc<Channel>) -> Self {
        let ((alive, dropped), channel) = (mpsc::channel(), Arc::clone(channel));
        // With no thread to be had, the collection waits for the end of the task.
        drop(thread::Builder::new().name("tenure-collect".into()).spawn(move || {
            if dropped.recv_timeout(BESIDE_A_TASK_AFTER) == Err(RecvTimeoutError::Timeout)
                && channel.has_leases()
            {
                Python::attach(|py| collect(py).unwrap_or_else(|error| error.write_unraisable(py, None)));
            }
        }));
        Self { due: Instant::now() + BETWEEN_TASKS_AFTER, _alive: alive }
    }

    pub fn is_due(&self) -> bool {
        self.due <= Instant::now()
    }
}

pub fn collect(py: Python<'_>) -> PyResult<()> {
    py.import("gc")?.call_method0("collect").map(drop)
}
