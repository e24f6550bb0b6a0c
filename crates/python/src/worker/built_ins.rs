//! Replaces a function of a built-in module with one of the same type and name.
//!
//! A Python function would not do. It would become a method in a class, and differ from the caller's in a module that imports it.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::sync::OnceLock;

use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;

const CALLS: [ffi::PyCFunctionWithKeywords; 7] =
    [call::<0>, call::<1>, call::<2>, call::<3>, call::<4>, call::<5>, call::<6>];

static REPLACEMENTS: [OnceLock<Py<PyAny>>; CALLS.len()] = [const { OnceLock::new() }; CALLS.len()];

pub fn replace(module: &Bound<'_, PyModule>, name: &str, replacement: Py<PyAny>) -> PyResult<()> {
    let index = REPLACEMENTS.iter().position(|it| it.get().is_none()).expect("each has a place in `CALLS`");
    REPLACEMENTS[index].get_or_init(|| replacement);
    let definition = Box::leak(Box::new(ffi::PyMethodDef {
        ml_name: CString::new(name)?.into_raw(),
        ml_meth: ffi::PyMethodDefPointer { PyCFunctionWithKeywords: CALLS[index] },
        ml_flags: ffi::METH_VARARGS | ffi::METH_KEYWORDS,
        ml_doc: std::ptr::null(),
    }));
    // SAFETY: the definition is never freed, and the call returns a new reference or sets an error.
    let function = unsafe {
        let made = ffi::PyCFunction_NewEx(definition, module.as_ptr(), module.name()?.as_ptr());
        Bound::from_owned_ptr_or_err(module.py(), made)?
    };
    module.setattr(name, function)
}

unsafe extern "C" fn call<const INDEX: usize>(
    _module: *mut PyObject,
    args: *mut PyObject,
    kwargs: *mut PyObject,
) -> *mut PyObject {
    // SAFETY: Python calls this with the GIL, a tuple, and a dictionary or null.
    unsafe { ffi::PyObject_Call(REPLACEMENTS[INDEX].wait().as_ptr(), args, kwargs) }
}
