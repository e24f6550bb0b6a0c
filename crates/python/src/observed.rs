//! Shows Python each result that a function under `functools.lru_cache` computes, before its caller can change it.
//! It also shows the start and the end of each miss. Before each look-up it also checks that what the function reads has not changed.
//!
//! A wrapper in Python would halve the depth to which a cached function can recurse, and would show in tracebacks.
#![allow(unsafe_code)]

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{PyTraverseError, PyVisit, ffi, intern};

use crate::signs::Signs;

/// The native function that looks up a call's arguments in a cache.
type LookUp =
    unsafe extern "C" fn(*mut ffi::PyObject, *mut ffi::PyObject, *mut ffi::PyObject) -> *mut ffi::PyObject;

/// The words of CPython's `lru_cache_object` that have its `wrapper` and its `func`.
const LOOK_UP_AT: usize = 7;
const FUNCTION_AT: usize = 11;

#[pyclass(module = "tenure._native", frozen)]
struct Observed {
    function: Py<PyAny>,
    on_miss: Py<PyAny>,
    on_result: Py<PyAny>,
    look_up: LookUp,
    inputs: Py<Signs>,
    on_change: Py<PyAny>,
}

#[pymethods]
impl Observed {
    #[pyo3(signature = (*args, **kwargs))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = args.py();
        let (function, on_miss) = (self.function.bind(py), self.on_miss.bind(py));
        fill(function, on_miss, Some(self.on_result.bind(py)), 1, args, kwargs)
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.function)?;
        visit.call(&self.on_miss)?;
        visit.call(&self.inputs)?;
        visit.call(&self.on_change)?;
        visit.call(&self.on_result)
    }
}

/// Calls `function`. It is for use in a `functools.partial`, and neither counts towards the recursion limit.
///
/// `on_miss` is given the arguments first. It may return an object whose `end` gets the result, or whose `fail` the error.
#[pyfunction]
#[pyo3(signature = (function, on_miss, /, *args, **kwargs))]
pub fn fill_cache<'py>(
    function: &Bound<'py, PyAny>,
    on_miss: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    // The `partial` has been counted too.
    fill(function, on_miss, None, 2, args, kwargs)
}

/// Python has counted `counted_calls` native calls towards its recursion limit, and `function` runs as if it had not.
///
/// Each level of a recursion has this frame on the stack, so all that needs room is in functions that have returned by then.
#[inline(always)]
fn fill<'py>(
    function: &Bound<'py, PyAny>,
    on_miss: &Bound<'py, PyAny>,
    on_result: Option<&Bound<'py, PyAny>>,
    counted_calls: usize,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    // SAFETY: Python has counted those calls, and `end_fill` puts the count back.
    (0..counted_calls).for_each(|_| unsafe { ffi::Py_LeaveRecursiveCall() });
    let fill = begin_fill(on_miss, args, kwargs);
    // SAFETY: the GIL is held, and the call gives a new reference, or null with an error set.
    let result = fill.as_ref().and_then(|_| unsafe {
        let kwargs = kwargs.map_or(std::ptr::null_mut(), Bound::as_ptr);
        Bound::from_owned_ptr_or_opt(args.py(), ffi::PyObject_Call(function.as_ptr(), args.as_ptr(), kwargs))
    });
    end_fill(args.py(), fill, result, on_result, counted_calls)
}

/// `None` leaves Python's error set.
#[inline(never)]
fn begin_fill<'py>(
    on_miss: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> Option<Bound<'py, PyAny>> {
    on_miss.call1((args, kwargs)).map_err(|error| error.restore(args.py())).ok()
}

/// With no `result`, Python's error is set.
#[inline(never)]
fn end_fill<'py>(
    py: Python<'py>,
    fill: Option<Bound<'py, PyAny>>,
    result: Option<Bound<'py, PyAny>>,
    on_result: Option<&Bound<'py, PyAny>>,
    counted_calls: usize,
) -> PyResult<Bound<'py, PyAny>> {
    let result = result.ok_or_else(|| PyErr::fetch(py));
    let ended = match (fill.filter(|it| !it.is_none()), &result) {
        (None, _) => Ok(()),
        (Some(fill), Ok(value)) => fill.call_method1(intern!(py, "end"), (value,)).map(drop),
        (Some(fill), Err(error)) => fill.call_method1(intern!(py, "fail"), (error.value(py),)).map(drop),
    };
    // SAFETY: the GIL is held.
    if (0..counted_calls).any(|_| unsafe { ffi::Py_EnterRecursiveCall(c"".as_ptr()) } != 0) {
        return Err(PyErr::fetch(py));
    }
    let result = ended.and(result)?;
    if let Some(on_result) = on_result {
        on_result.call1((&result,))?;
    }
    Ok(result)
}

/// Takes the place of a cache's own look-up.
unsafe extern "C" fn check_and_look_up(
    cached: *mut ffi::PyObject,
    args: *mut ffi::PyObject,
    kwargs: *mut ffi::PyObject,
) -> *mut ffi::PyObject {
    // SAFETY: Python has called this as that cache's look-up, and so meant to call the real one with these.
    unsafe { checked_look_up(cached).map_or(std::ptr::null_mut(), |look_up| look_up(cached, args, kwargs)) }
}

/// The cache's own look-up, or `None` with Python's error set. It has its own frame for the reason that [`fill`] gives.
///
/// # Safety
///
/// `cached` must have been through [`observe_cache`].
#[inline(never)]
unsafe fn checked_look_up(cached: *mut ffi::PyObject) -> Option<LookUp> {
    let checked = Python::attach(|py| {
        // SAFETY: `observe_cache` has put an `Observed` in that word, together with this function.
        let observed = unsafe {
            let field = *cached.cast::<*mut ffi::PyObject>().add(FUNCTION_AT);
            Bound::from_borrowed_ptr(py, field).cast_into_unchecked::<Observed>()
        };
        let Observed { look_up, inputs, on_change, .. } = observed.get();
        let report = |has_changed: bool| if has_changed { on_change.call0(py).map(drop) } else { Ok(()) };
        inputs.get().have_changed(py).and_then(report).map(|()| *look_up).map_err(|error| error.restore(py))
    });
    checked.ok()
}

/// Has a cached function call `on_result` after each miss, and `on_change` before a look-up at which `inputs` do not hold.
///
/// `on_miss` is as for [`fill_cache`].
#[pyfunction]
pub fn observe_cache(
    cached: &Bound<'_, PyAny>,
    function: Py<PyAny>,
    on_miss: Py<PyAny>,
    on_result: Py<PyAny>,
    inputs: Py<Signs>,
    on_change: Py<PyAny>,
) -> PyResult<()> {
    let (py, class) = (cached.py(), cached.get_type());
    let word_count = class.getattr("__basicsize__")?.extract::<usize>()? / size_of::<usize>();
    let is_a_cache =
        class.is(py.import("_functools")?.getattr("_lru_cache_wrapper")?) && word_count > FUNCTION_AT;
    let (fields, address) = (cached.as_ptr().cast::<*mut ffi::PyObject>(), function.as_ptr());
    // SAFETY: the words lie inside the object, and `func` is where this layout has it. That field owns a reference, which
    // `observed` now has too, so a call that is under way keeps its function.
    unsafe {
        if !is_a_cache || *fields.add(FUNCTION_AT) != address {
            return Err(PyTypeError::new_err("This is not an lru_cache with the layout that tenure knows."));
        }
        let look_up = fields.add(LOOK_UP_AT).cast::<LookUp>();
        let observed =
            Py::new(py, Observed { function, on_miss, on_result, look_up: *look_up, inputs, on_change })?;
        (*fields.add(FUNCTION_AT), *look_up) = (observed.into_ptr(), check_and_look_up);
        ffi::Py_DECREF(address);
    }
    Ok(())
}
