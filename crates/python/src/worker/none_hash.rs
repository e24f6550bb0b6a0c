//! The two steps of `tenure._interpreter.none_hash` that Python code cannot take. They are only for Python 3.11.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::{mem, ptr};

use pyo3::exceptions::PyTypeError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyFrozenSet, PyList, PySet, PyTuple};

/// The constant of later versions.
pub const NONE_HASH: ffi::Py_hash_t = 0xFCA8_6420;

/// Where `tp_hash` is in a type object, which the stable interface can read but not set.
const HASH_SLOT_WORDS: usize = 15;

/// Returns whether it has. Each dict and set whose keys involve `None` must then be filled anew.
#[pyfunction]
pub fn fix_hash_of_none(py: Python<'_>) -> bool {
    extern "C" fn hash(_: *mut ffi::PyObject) -> ffi::Py_hash_t {
        NONE_HASH
    }
    let class = py.None().bind(py).get_type().as_type_ptr();
    // SAFETY: a type object is longer than this, and `None`'s is static. The word is written only if it is the slot,
    // and the GIL keeps other threads from reading it meanwhile.
    unsafe {
        let slot = class.cast::<*mut c_void>().add(HASH_SLOT_WORDS);
        let is_the_slot = *slot == ffi::PyType_GetSlot(class, ffi::Py_tp_hash);
        if is_the_slot {
            *slot = hash as *mut c_void;
        }
        is_the_slot
    }
}

/// `set.__init__`, but for a frozenset too.
#[pyfunction]
pub fn refill_set(set: &Bound<'_, PyAny>, members: &Bound<'_, PyList>) -> PyResult<()> {
    let py = set.py();
    if !set.is_instance_of::<PySet>() && !set.is_instance_of::<PyFrozenSet>() {
        return Err(PyTypeError::new_err("Only a set can be refilled."));
    }
    let arguments = PyTuple::new(py, [members])?;
    // SAFETY: that slot of `set` has this signature, and a frozenset has the layout of a set.
    let status = unsafe {
        let slot = ffi::PyType_GetSlot(py.get_type::<PySet>().as_type_ptr(), ffi::Py_tp_init);
        mem::transmute::<*mut c_void, ffi::initproc>(slot)(set.as_ptr(), arguments.as_ptr(), ptr::null_mut())
    };
    if status == 0 { Ok(()) } else { Err(PyErr::fetch(py)) }
}
