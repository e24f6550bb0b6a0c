//! Reports each call of `cache_clear` on a function under `functools.lru_cache`.
//!
//! A program may have bound that method long before, as in `wrapper.cache_clear = inner.cache_clear`. All bound
//! copies share one `PyMethodDef`, so the function is replaced there.
#![allow(unsafe_code)]

use std::sync::OnceLock;

use pyo3::exceptions::{PyRuntimeError, PyTypeError};
use pyo3::ffi;
use pyo3::prelude::*;

struct Watch {
    class: Py<PyAny>,
    clear: ffi::PyCFunction,
    on_clear: Py<PyAny>,
}

static WATCH: OnceLock<Watch> = OnceLock::new();

unsafe extern "C" fn clear_and_report(
    cached: *mut ffi::PyObject,
    _: *mut ffi::PyObject,
) -> *mut ffi::PyObject {
    Python::attach(|py| {
        // SAFETY: Python calls a method with a valid object.
        let cached = unsafe { Bound::from_borrowed_ptr(py, cached) };
        match clear_cache(&cached).and_then(|()| watch()?.on_clear.call1(py, (cached,))) {
            Ok(_) => py.None().into_ptr(),
            Err(error) => {
                error.restore(py);
                std::ptr::null_mut()
            }
        }
    })
}

fn watch() -> PyResult<&'static Watch> {
    WATCH.get().ok_or_else(|| PyRuntimeError::new_err("Clearings of caches are not watched yet."))
}

/// Empties a cache without reporting that, since the runtime's own clearings are none of the program's.
#[pyfunction]
pub fn clear_cache(cached: &Bound<'_, PyAny>) -> PyResult<()> {
    let Watch { class, clear, .. } = watch()?;
    if !cached.get_type().is_subclass(class.bind(cached.py()))? {
        return Err(PyTypeError::new_err("This is not an lru_cache."));
    }
    // SAFETY: it is that class's own method, which takes no arguments and returns a new reference or null.
    unsafe { Bound::from_owned_ptr_or_err(cached.py(), clear(cached.as_ptr(), std::ptr::null_mut())) }
        .map(drop)
}

/// Has every `cache_clear` in this process call `on_clear` with its cache. Only the first call has an effect.
#[pyfunction]
pub fn report_clearings(py: Python<'_>, on_clear: Py<PyAny>) -> PyResult<()> {
    let class = py.import("_functools")?.getattr("_lru_cache_wrapper")?;
    let method = class.getattr("cache_clear")?;
    if !method.get_type().is(py.import("types")?.getattr("MethodDescriptorType")?) {
        return Err(PyTypeError::new_err("The method `cache_clear` of `functools` has been replaced."));
    }
    // SAFETY: a method descriptor has this layout, and its definition is static, writable data. The flags say which
    // member of the union it has. The GIL is held, so no call reads the field meanwhile.
    unsafe {
        let definition = &mut *(*method.as_ptr().cast::<MethodDescriptor>()).definition;
        if definition.ml_flags != ffi::METH_NOARGS {
            return Err(PyTypeError::new_err("`cache_clear` does not have the form that tenure knows."));
        }
        if WATCH.set(Watch { class: class.unbind(), clear: definition.ml_meth.PyCFunction, on_clear }).is_ok()
        {
            definition.ml_meth.PyCFunction = clear_and_report;
        }
    }
    Ok(())
}

/// The start of CPython's `PyMethodDescrObject`, which the stable ABI does not declare.
#[repr(C)]
struct MethodDescriptor {
    header: ffi::PyObject,
    class_and_names: [*mut ffi::PyObject; 3],
    definition: *mut ffi::PyMethodDef,
}
