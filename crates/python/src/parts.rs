//! What many objects refer to. Each call compares that for all that the job's modules hold.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr;

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

/// The parts that some objects had: what the collector sees of each, and a dict's keys too.
#[pyclass(frozen, module = "tenure._native")]
pub struct Parts {
    holders: Vec<Holder>,
    /// The addresses of the first holder's parts, then the second's, and so on.
    addresses: Vec<usize>,
    /// The holders, their classes and their parts, so that no address is used again.
    kept: Py<PyTuple>,
}

struct Holder {
    address: usize,
    class: usize,
    is_dict: bool,
    traverse: Option<ffi::traverseproc>,
    part_count: usize,
}

#[pymethods]
impl Parts {
    #[new]
    fn new(objects: Bound<'_, PyTuple>) -> PyResult<Self> {
        let (py, mut kept, mut holders, mut addresses) = (objects.py(), Vec::new(), Vec::new(), Vec::new());
        for object in objects.iter() {
            let (mut holder, first) = (Holder::of(&object), addresses.len());
            holder.visit(py, &mut |part| {
                addresses.push(part.addr());
                // SAFETY: its holder has a reference to it.
                kept.push(unsafe { Bound::from_borrowed_ptr(py, part) });
                true
            });
            holder.part_count = addresses.len() - first;
            holders.push(holder);
            kept.extend([object.get_type().into_any(), object]);
        }
        Ok(Self { holders, addresses, kept: PyTuple::new(py, kept)?.unbind() })
    }

    /// It runs no Python code, so no other thread runs meanwhile.
    fn have_changed(&self, py: Python<'_>) -> bool {
        let mut rest = &self.addresses[..];
        self.holders.iter().any(|holder| {
            let mut known = rest.split_off(..holder.part_count).unwrap_or_default().iter();
            !holder.visit(py, &mut |part| known.next() == Some(&part.addr())) || known.len() > 0
        })
    }

    fn __traverse__(&self, visit: pyo3::PyVisit<'_>) -> Result<(), pyo3::PyTraverseError> {
        visit.call(&self.kept)
    }
}

impl Holder {
    fn of(object: &Bound<'_, PyAny>) -> Self {
        let object = object.as_ptr();
        // SAFETY: it is alive. It is given a function to traverse it only if the collector could call that.
        unsafe {
            let class = ffi::Py_TYPE(object);
            let is_static_class = ffi::PyType_Check(object) != 0
                && ffi::PyType_GetFlags(object.cast()) & ffi::Py_TPFLAGS_HEAPTYPE == 0;
            let has_more = ffi::PyType_GetFlags(class) & ffi::Py_TPFLAGS_HAVE_GC != 0
                && !is_static_class
                && ffi::PyDict_CheckExact(object) == 0;
            let slot = ffi::PyType_GetSlot(class, ffi::Py_tp_traverse);
            Self {
                address: object.expose_provenance(),
                class: class.addr(),
                is_dict: ffi::PyDict_Check(object) != 0,
                traverse: std::mem::transmute::<*mut c_void, Option<ffi::traverseproc>>(slot)
                    .filter(|_| has_more),
                part_count: 0,
            }
        }
    }

    /// False once `visit` returns that, or if the object has another class by now. `visit` must run no Python code.
    fn visit<F: FnMut(*mut ffi::PyObject) -> bool>(&self, _: Python<'_>, visit: &mut F) -> bool {
        unsafe extern "C" fn forward<F: FnMut(*mut ffi::PyObject) -> bool>(
            part: *mut ffi::PyObject,
            visit: *mut c_void,
        ) -> c_int {
            // SAFETY: it is the closure that was given to `traverse` below.
            c_int::from(!unsafe { (*visit.cast::<F>())(part) })
        }

        let object = ptr::with_exposed_provenance_mut::<ffi::PyObject>(self.address);
        let (mut position, mut key, mut value) = (0, ptr::null_mut(), ptr::null_mut());
        // SAFETY: the object is kept alive, and nothing can change it meanwhile. `traverse` is its class's.
        unsafe {
            if ffi::Py_TYPE(object).addr() != self.class {
                return false;
            }
            while self.is_dict && ffi::PyDict_Next(object, &mut position, &mut key, &mut value) != 0 {
                if !visit(key) || !visit(value) {
                    return false;
                }
            }
            self.traverse
                .is_none_or(|traverse| traverse(object, forward::<F>, ptr::from_mut(visit).cast()) == 0)
        }
    }
}
