//! Shows Python each result that a function under `functools.lru_cache` computes, before its caller can change it.
//!
//! A wrapper in Python would halve the depth to which a cached function can recurse, and would show in tracebacks.
#![allow(unsafe_code)]

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{PyTraverseError, PyVisit, ffi};

#[pyclass(module = "tenure._native", frozen)]
struct Observed {
    function: Py<PyAny>,
    on_result: Py<PyAny>,
}

#[pymethods]
impl Observed {
    #[pyo3(signature = (*args, **kwargs))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        // SAFETY: Python has counted this call towards its recursion limit, and the count is put back below.
        unsafe { ffi::Py_LeaveRecursiveCall() };
        let result = self.function.bind(args.py()).call(args, kwargs);
        // SAFETY: the GIL is held.
        if unsafe { ffi::Py_EnterRecursiveCall(c"".as_ptr()) } != 0 {
            return Err(PyErr::fetch(args.py()));
        }
        let result = result?;
        self.on_result.bind(args.py()).call1((&result,))?;
        Ok(result)
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.function)?;
        visit.call(&self.on_result)
    }
}

/// Has a cached function call `on_result` after each miss. Returns false if `function` is not the one that it calls.
#[pyfunction]
pub fn observe_misses(
    cached: &Bound<'_, PyAny>,
    function: Py<PyAny>,
    on_result: Py<PyAny>,
) -> PyResult<bool> {
    let (py, class) = (cached.py(), cached.get_type());
    if !class.is(py.import("_functools")?.getattr("_lru_cache_wrapper")?) {
        return Err(PyTypeError::new_err("Only a function under lru_cache has misses."));
    }
    let word_count = class.getattr("__basicsize__")?.extract::<usize>()? / size_of::<usize>();
    let address = function.as_ptr();
    let observed = Py::new(py, Observed { function, on_result })?;
    let fields = cached.as_ptr().cast::<*mut ffi::PyObject>();
    // SAFETY: the words lie inside the object, and the one that has the function's address is its `func`. That owns a
    // reference, which `observed` now has too, so a call that is under way keeps its function.
    unsafe {
        let Some(field) = (0..word_count).map(|it| fields.add(it)).find(|&it| *it == address) else {
            return Ok(false);
        };
        *field = observed.into_ptr();
        ffi::Py_DECREF(address);
    }
    Ok(true)
}
