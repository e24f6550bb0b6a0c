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

#[pyclass(frozen, module = "tenure._native")]
pub struct ImportReporter {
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
        self.set_importing(true);
        let module = self.original.call(py, args, kwargs);
        self.set_importing(false);
        module
    }
}

impl ImportReporter {
    /// The worker has been importing since its birth, as far as the node knows. On a Python that has no function to
    /// wrap, later imports count as tasks' own time.
    pub fn install(py: Python<'_>, channel: Arc<Channel>) -> PyResult<Py<Self>> {
        let importlib = py.import("_frozen_importlib")?;
        let reporter = Self {
            original: importlib.getattr_opt(WRAPPED)?.map_or_else(|| py.None(), Bound::unbind),
            loaded: py.import("sys")?.getattr("modules")?.unbind(),
            channel,
            thread: thread::current().id(),
            is_importing: true.into(),
        };
        let reporter = Py::new(py, reporter)?;
        importlib.setattr(WRAPPED, &reporter)?;
        Ok(reporter)
    }

    pub fn set_importing(&self, is_importing: bool) {
        if self.is_importing.swap(is_importing, Ordering::Relaxed) != is_importing {
            self.channel.post(Request::Importing(is_importing));
        }
    }
}
