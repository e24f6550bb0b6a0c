//! The steps by which a task gets its caller's state, and ends its own changes. See `tenure._functions.loaded`.

use std::sync::Arc;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use super::fast_path::{FastPath, FastTask, Stage};
use crate::repeatability::Repeatability;

const MODULE: &str = "tenure._functions.loaded";

/// While it exists, classes and modules are as one task is to see them. Each `loaded` is a `Loaded` of that module.
pub struct Scope<'py> {
    py: Python<'py>,
    fast: Option<FastTask<'py>>,
    has_ended: bool,
}

pub struct Attempt {
    pub lineage: u64,
    pub repeats_draws: bool,
    pub is_confined: bool,
    pub is_rebuild: bool,
}

impl<'py> Scope<'py> {
    pub fn begin(py: Python<'py>, attempt: Attempt, path: Option<Arc<FastPath>>) -> PyResult<Self> {
        static BEGIN: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let Attempt { lineage, repeats_draws, is_confined, is_rebuild } = attempt;
        let fast = path.map(|it| FastTask::begin(py, it, lineage, repeats_draws)).transpose()?;
        if fast.is_none() {
            BEGIN.import(py, MODULE, "begin")?.call1((lineage, repeats_draws, is_confined, is_rebuild))?;
        }
        Ok(Self { py, fast, has_ended: false })
    }

    pub fn is_fast(&self) -> bool {
        self.fast.is_some()
    }

    pub fn enter(&self, loaded: &Bound<'py, PyAny>, time: u64) -> PyResult<()> {
        if self.is_fast() {
            Ok(())
        } else {
            loaded.call_method1(intern!(self.py, "enter"), (time,)).map(drop)
        }
    }

    pub fn before_inputs(&mut self, loaded: &Bound<'py, PyAny>) -> PyResult<()> {
        match &mut self.fast {
            Some(fast) => fast.assign(Stage::Inputs),
            None => loaded.call_method0(intern!(self.py, "before_inputs")).map(drop),
        }
    }

    /// Returns the function to call. `has_run_code` says whether loading the arguments may have run any.
    pub fn start(&mut self, loaded: &Bound<'py, PyAny>, has_run_code: bool) -> PyResult<Bound<'py, PyAny>> {
        if let Some(function) = self.fast.as_mut().map_or(Ok(None), |it| it.start(has_run_code))? {
            return Ok(function);
        }
        self.fast = None;
        loaded.call_method0(intern!(self.py, "start"))
    }

    /// Raises if the task's result must not count.
    pub fn confirm(&mut self, loaded: &Bound<'py, PyAny>) -> PyResult<()> {
        let is_confirmed = self.fast.as_mut().map_or(Ok(false), FastTask::confirm)?;
        if !is_confirmed || self.fast.as_ref().is_some_and(FastTask::has_used_streams) {
            Repeatability::check_draws(self.py)?;
        }
        if !is_confirmed {
            loaded.call_method0(intern!(self.py, "confirm"))?;
        }
        Ok(())
    }

    /// Returns whether the task has stayed on the fast path. `has_run_code` says whether any has run since `confirm`.
    pub fn end(mut self, has_run_code: bool, has_returned: bool) -> PyResult<bool> {
        self.has_ended =
            self.fast.take().filter(|_| has_returned).map_or(Ok(false), |it| it.end(has_run_code))?;
        Ok(self.has_ended)
    }
}

impl Drop for Scope<'_> {
    fn drop(&mut self) {
        static END: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if !self.has_ended
            && let Err(error) = END.import(self.py, MODULE, "end").and_then(|end| end.call0())
        {
            error.write_unraisable(self.py, None);
        }
    }
}
