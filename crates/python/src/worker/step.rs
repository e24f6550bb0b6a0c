//! A Python function that follows every task or call, and usually has nothing to do.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use super::fast_path::{are_signs_due, hold};
use crate::signs::Signs;

/// It is skipped while the signs hold that its module's `signs_of_<name>()` has given.
pub struct Step {
    module: &'static str,
    name: &'static str,
    function: PyOnceLock<Py<PyAny>>,
    signs: Mutex<Option<Py<Signs>>>,
    /// How often it has run since its signs last held.
    run_count: AtomicU32,
    /// A thread that is half-way through the function may have taken work that the signs no longer show.
    threads_inside: AtomicU32,
}

impl Step {
    pub const fn new(module: &'static str, name: &'static str) -> Self {
        let (run_count, threads_inside) = (AtomicU32::new(0), AtomicU32::new(0));
        Self { module, name, function: PyOnceLock::new(), signs: Mutex::new(None), run_count, threads_inside }
    }

    /// Returns whether it has called the function.
    pub fn run<'py>(
        &self,
        py: Python<'py>,
        must_run: bool,
        arguments: impl PyCallArgs<'py>,
    ) -> PyResult<bool> {
        let signs = self.signs.lock().as_ref().map(|it| it.clone_ref(py));
        if !must_run && signs.map_or(Ok(false), |it| hold(py, &it))? && self.threads_inside.load(Relaxed) == 0
        {
            self.run_count.store(0, Relaxed);
            return Ok(false);
        }
        self.threads_inside.fetch_add(1, Relaxed);
        let outcome = self.function.import(py, self.module, self.name).and_then(|it| it.call1(arguments));
        self.threads_inside.fetch_sub(1, Relaxed);
        let renewed = match outcome {
            Ok(_) if !are_signs_due(self.run_count.fetch_add(1, Relaxed).wrapping_add(1)) => return Ok(true),
            Ok(_) => py.import(self.module)?.call_method0(format!("signs_of_{}", self.name))?.extract().ok(),
            Err(_) => None, // It may not have finished.
        };
        let outdated = std::mem::replace(&mut *self.signs.lock(), renewed);
        drop(outdated); // Not under the lock, since it may run Python code.
        outcome.map(|_| true)
    }
}
