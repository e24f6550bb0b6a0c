//! Calls a task's function. Some arguments are the runtime's own, and change how that is done.

use std::time::{Duration, Instant};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyTuple, PyType};

const CACHE: &str = "tenure._per_worker.cache";

static CALL_WITH_OBJECTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
static OBJECTS: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
static BUILD_SECONDS: PyOnceLock<Py<PyList>> = PyOnceLock::new();
static HARNESS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
static RECIPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();

pub fn call<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = function.py();
    let harness = HARNESS.import(py, "tenure._batches.harness", "Harness")?;
    if let Some(first) = args.iter().next().filter(|it| it.is_exact_instance(harness)) {
        return first.call_method1(intern!(py, "run"), (function, args.get_slice(1, args.len()), kwargs));
    }
    let recipe = RECIPE.import(py, "tenure._per_worker.recipe", "Recipe")?;
    if args.iter().chain(kwargs.into_iter().flatten().map(|it| it.1)).any(|it| it.is_exact_instance(recipe)) {
        return CALL_WITH_OBJECTS.import(py, CACHE, "call")?.call1((function, args, kwargs));
    }
    function.call(args, kwargs)
}

/// How long the last task spent on building per-worker objects. It is 0 only if it built none.
pub fn take_build_us(py: Python<'_>) -> PyResult<u32> {
    let times = BUILD_SECONDS.import(py, CACHE, "_build_seconds")?;
    let Some(seconds) = times.iter().next() else { return Ok(0) };
    times.del_item(0)?;
    Ok(((seconds.extract::<f64>()? * 1e6) as u32).max(1))
}

/// Drops per-worker objects whose handles have been freed. Nobody tells a worker of that, so it asks now and then.
#[derive(Default)]
pub struct Sweeper {
    due: Option<Instant>,
}

impl Sweeper {
    const PERIOD: Duration = Duration::from_secs(2);

    /// Call it between tasks. Returns whether the worker has any such objects, and so must go on calling it while idle.
    pub fn sweep_if_due(&mut self, py: Python<'_>) -> PyResult<bool> {
        let objects = OBJECTS.import(py, CACHE, "_objects")?;
        if !objects.is_empty() && self.due.is_none_or(|due| due <= Instant::now()) {
            self.due = Some(Instant::now() + Self::PERIOD);
            py.import(CACHE)?.call_method0("drop_freed")?;
        }
        Ok(!objects.is_empty())
    }
}
