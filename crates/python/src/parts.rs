//! What many objects refer to. Each call compares that for all that the job's modules hold.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr;

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

/// The collector's view of each holder, and a dict's keys too.
fn parts_of<'py>(holders: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyTuple>> {
    let (py, mut parts) = (holders.py(), Vec::new());
    visit_parts(holders, &mut |part| {
        // SAFETY: its holder has a reference to it.
        parts.push(unsafe { Bound::from_borrowed_ptr(py, part) });
        true
    });
    PyTuple::new(py, parts)
}

/// The parts that some objects had. It keeps both alive, so that no address is used again.
#[pyclass(frozen, module = "tenure._native")]
pub struct Parts {
    holders: Py<PyTuple>,
    parts: Py<PyTuple>,
    addresses: Vec<usize>,
}

#[pymethods]
impl Parts {
    #[new]
    fn new(holders: Bound<'_, PyTuple>) -> PyResult<Self> {
        let parts = parts_of(&holders)?;
        let addresses = parts.iter_borrowed().map(|part| part.as_ptr().addr()).collect();
        Ok(Self { holders: holders.unbind(), parts: parts.unbind(), addresses })
    }

    /// It runs no Python code, so no other thread runs meanwhile.
    fn have_changed(&self, py: Python<'_>) -> bool {
        let mut known = self.addresses.iter();
        !visit_parts(self.holders.bind(py), &mut |part| known.next() == Some(&part.addr())) || known.len() > 0
    }

    fn __traverse__(&self, visit: pyo3::PyVisit<'_>) -> Result<(), pyo3::PyTraverseError> {
        visit.call(&self.holders)?;
        visit.call(&self.parts)
    }
}

/// Stops when `visit` returns false, and says whether it never did. `visit` must run no Python code.
fn visit_parts<F: FnMut(*mut ffi::PyObject) -> bool>(holders: &Bound<'_, PyTuple>, visit: &mut F) -> bool {
    unsafe extern "C" fn forward<F: FnMut(*mut ffi::PyObject) -> bool>(
        part: *mut ffi::PyObject,
        visit: *mut c_void,
    ) -> c_int {
        // SAFETY: it is the closure that was given to `tp_traverse` below.
        c_int::from(!unsafe { (*visit.cast::<F>())(part) })
    }

    holders.iter_borrowed().all(|holder| {
        let holder = holder.as_ptr();
        // SAFETY: the holder is alive, and nothing can change it meanwhile. It is traversed only if the collector could do so.
        unsafe {
            if ffi::PyDict_Check(holder) != 0 {
                let (mut position, mut key, mut value) = (0, ptr::null_mut(), ptr::null_mut());
                while ffi::PyDict_Next(holder, &mut position, &mut key, &mut value) != 0 {
                    if !visit(key) || !visit(value) {
                        return false;
                    }
                }
                if ffi::PyDict_CheckExact(holder) != 0 {
                    return true;
                }
            }
            let kind = ffi::Py_TYPE(holder);
            let is_static_class = ffi::PyType_Check(holder) != 0
                && ffi::PyType_GetFlags(holder.cast()) & ffi::Py_TPFLAGS_HEAPTYPE == 0;
            let slot = ffi::PyType_GetSlot(kind, ffi::Py_tp_traverse);
            if ffi::PyType_GetFlags(kind) & ffi::Py_TPFLAGS_HAVE_GC == 0 || is_static_class || slot.is_null()
            {
                return true;
            }
            let traverse = std::mem::transmute::<*mut c_void, ffi::traverseproc>(slot);
            traverse(holder, forward::<F>, ptr::from_mut(visit).cast()) == 0
        }
    })
}
