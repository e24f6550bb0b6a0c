//! Replaces a function of a built-in module with one of the same type and name.
//!
//! A Python function would not do. It would become a method in a class, and differ from the caller's in a module that imports it.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};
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

type FastCall = ffi::PyCFunctionFastWithKeywords;

const SKIPPING_CALLS: [FastCall; 4] =
    [call_or_skip::<0>, call_or_skip::<1>, call_or_skip::<2>, call_or_skip::<3>];

/// Each function's own code, and the exception that skips it.
static SKIPPABLE: [OnceLock<(FastCall, Py<PyAny>)>; SKIPPING_CALLS.len()] =
    [const { OnceLock::new() }; SKIPPING_CALLS.len()];

/// Makes the function return `None` if an audit hook raises `skip`. It is changed in place, so that holds by any name for it.
pub fn make_skippable(module: &Bound<'_, PyModule>, name: &str, skip: Py<PyAny>) {
    let index = SKIPPABLE.iter().position(|it| it.get().is_none()).expect("each has a place");
    // SAFETY: a built-in module's table is writable, is never freed, and ends with a null name. The flags show the function's
    // type, and the GIL is held.
    unsafe {
        let mut entry = ffi::PyModule_GetDef(module.as_ptr()).as_ref().expect("it is built in").m_methods;
        while !(*entry).ml_name.is_null() && CStr::from_ptr((*entry).ml_name).to_bytes() != name.as_bytes() {
            entry = entry.add(1);
        }
        if (*entry).ml_flags == ffi::METH_FASTCALL | ffi::METH_KEYWORDS {
            SKIPPABLE[index].get_or_init(|| ((*entry).ml_meth.PyCFunctionFastWithKeywords, skip));
            (*entry).ml_meth.PyCFunctionFastWithKeywords = SKIPPING_CALLS[index];
        }
    }
}

unsafe extern "C" fn call_or_skip<const INDEX: usize>(
    module: *mut PyObject,
    args: *const *mut PyObject,
    count: ffi::Py_ssize_t,
    names: *mut PyObject,
) -> *mut PyObject {
    let (function, skip) = SKIPPABLE[INDEX].wait();
    // SAFETY: Python calls this with the GIL, and with the arguments of the function whose place it has taken.
    unsafe {
        let outcome = function(module, args, count, names);
        if !outcome.is_null() || ffi::PyErr_ExceptionMatches(skip.as_ptr()) == 0 {
            return outcome;
        }
        ffi::PyErr_Clear();
        ffi::Py_NewRef(ffi::Py_None())
    }
}

unsafe extern "C" fn call<const INDEX: usize>(
    _module: *mut PyObject,
    args: *mut PyObject,
    kwargs: *mut PyObject,
) -> *mut PyObject {
    // SAFETY: Python calls this with the GIL, a tuple, and a dictionary or null.
    unsafe { ffi::PyObject_Call(REPLACEMENTS[INDEX].wait().as_ptr(), args, kwargs) }
}
