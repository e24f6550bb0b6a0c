//! Tells the node when the thread that runs tasks is importing, so that it learns what a new worker costs.
//!
//! This wraps the function that Python calls for a module that is not loaded yet. Being native, it adds no frame to a
//! traceback, and does not shift the line to which a module's warnings point.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, ThreadId};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use tenure_core::Request;

use crate::channel::Channel;

const WRAPPED: &str = "_find_and_load";
const LONGEST_NAME: usize = 240;

/// Does nothing on a Python that has no such function, where imports then count as tasks' own time.
pub fn report(py: Python<'_>, channel: Arc<Channel>) -> PyResult<()> {
    let importlib = py.import("_frozen_importlib")?;
    let Some(original) = importlib.getattr_opt(WRAPPED)? else { return Ok(()) };
    let reporter = ImportReporter {
        original: original.unbind(),
        loaded: py.import("sys")?.getattr("modules")?.unbind(),
        channel,
        thread: thread::current().id(),
        is_importing: false.into(),
    };
    importlib.setattr(WRAPPED, reporter)
}

#[pyclass(frozen, module = "tenure._native")]
struct ImportReporter {
    original: Py<PyAny>,
    loaded: Py<PyAny>,
    channel: Arc<Channel>,
    thread: ThreadId,
    is_importing: AtomicBool,
}

#[pymethods]
impl ImportReporter {
    #[pyo3(signature = (*args, **kwargs))]
    fn __call__(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<Py<PyAny>> {
        let py = args.py();
        // `importlib.import_module` comes here for loaded modules too.
        let is_new =
            || args.get_item(0).and_then(|name| self.loaded.bind(py).contains(name)).is_ok_and(|it| !it);
        if thread::current().id() != self.thread || self.is_importing.load(Ordering::Relaxed) || !is_new() {
            return self.original.call(py, args, kwargs);
        }
        self.tell(true, Request::Importing);
        let module = self.original.call(py, args, kwargs);
        let name = args.get_item(0).map(|name| name.to_string().chars().take(LONGEST_NAME).collect());
        self.tell(false, Request::Imported(name.unwrap_or_default()));
        module
    }
}

impl ImportReporter {
    fn tell(&self, is_importing: bool, request: Request) {
        self.is_importing.store(is_importing, Ordering::Relaxed);
        self.channel.post(request);
    }
}
