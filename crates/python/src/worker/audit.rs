//! An audit hook for a few events only.
//!
//! One that `sys.addaudithook` has added is called for every `id()`, which makes `copy.deepcopy` over twice as slow.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::ffi::PyObject;
use pyo3::prelude::*;

type Callback = unsafe extern "C" fn(*const c_char, *mut PyObject, *mut c_void) -> c_int;

unsafe extern "C" {
    /// The stable ABI leaves it out, but every CPython since 3.8 has it.
    fn PySys_AddAuditHook(callback: Callback, data: *mut c_void) -> c_int;
}

static ARE_REMOVED: AtomicBool = AtomicBool::new(false);

/// For the interpreter's end, which clears the modules that the hooks use.
pub fn remove_hooks() {
    ARE_REMOVED.store(true, Relaxed);
}

struct Hook {
    events: Vec<String>,
    function: Py<PyAny>,
}

/// As `sys.addaudithook`, but `function` is called only for these events.
#[pyfunction]
pub fn add_audit_hook(py: Python<'_>, events: Vec<String>, function: Py<PyAny>) -> PyResult<()> {
    let hook = Box::into_raw(Box::new(Hook { events, function }));
    // SAFETY: the GIL is held, and the hook is never freed.
    if unsafe { PySys_AddAuditHook(on_event, hook.cast()) } == 0 { Ok(()) } else { Err(PyErr::fetch(py)) }
}

unsafe extern "C" fn on_event(event: *const c_char, args: *mut PyObject, hook: *mut c_void) -> c_int {
    // SAFETY: Python passes the event's name, and the pointer that it was given.
    let (event, hook) = unsafe { (CStr::from_ptr(event).to_bytes(), &*hook.cast::<Hook>()) };
    let Some(event) = hook.events.iter().find(|wanted| wanted.as_bytes() == event) else { return 0 };
    if ARE_REMOVED.load(Relaxed) {
        return 0;
    }
    // SAFETY: a hook is called with the GIL held. The function belongs to the main interpreter, whose id is 0.
    if unsafe { pyo3::ffi::PyInterpreterState_GetID(pyo3::ffi::PyInterpreterState_Get()) } != 0 {
        return 0;
    }
    Python::attach(|py| {
        // SAFETY: the tuple of arguments outlives this call.
        let args = unsafe { Bound::from_borrowed_ptr(py, args) };
        match hook.function.call1(py, (event, args)) {
            Ok(_) => 0,
            Err(error) => {
                error.restore(py);
                -1
            }
        }
    })
}
