//! What many objects refer to. Each call compares that for all that the job's modules hold.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr;

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

/// The parts that some objects had: what the collector sees of each, and a dict's keys too.
#[pyclass(module = "tenure._native")]
#[derive(Default)]
pub struct Parts {
    holders: Vec<Holder>,
    /// The first holder's parts, then the second's, and so on. They are kept so that no address is used again.
    parts: Vec<Py<PyAny>>,
}

struct Holder {
    object: Py<PyAny>,
    class: Py<PyAny>,
    /// The caller's number for it.
    tag: usize,
    is_dict: bool,
    traverse: Option<ffi::traverseproc>,
    part_count: usize,
}

#[pymethods]
impl Parts {
    #[new]
    fn new(objects: Bound<'_, PyTuple>) -> Self {
        let mut parts = Self::default();
        objects.iter().for_each(|object| parts.add(0, &object));
        parts
    }

    fn add(&mut self, tag: usize, object: &Bound<'_, PyAny>) {
        let (py, mut holder, first) = (object.py(), Holder::of(object, tag), self.parts.len());
        holder.visit(py, &mut |part| {
            // SAFETY: its holder has a reference to it.
            self.parts.push(unsafe { Bound::from_borrowed_ptr(py, part) }.unbind());
            true
        });
        holder.part_count = self.parts.len() - first;
        self.holders.push(holder);
    }

    /// It runs no Python code, so no other thread runs meanwhile.
    fn have_changed(&self, py: Python<'_>) -> bool {
        self.changed_holders(py).next().is_some()
    }

    fn changed_tags(&self, py: Python<'_>) -> Vec<usize> {
        self.changed_holders(py).map(|holder| holder.tag).collect()
    }

    /// A copy with only the holders that have one of these tags, and the parts that those had.
    fn only(&self, py: Python<'_>, tags: Vec<usize>) -> Self {
        let tags: rustc_hash::FxHashSet<usize> = tags.into_iter().collect();
        let mut kept = Self::default();
        for (holder, parts) in self.each().filter(|(holder, _)| tags.contains(&holder.tag)) {
            let (object, class) = (holder.object.clone_ref(py), holder.class.clone_ref(py));
            kept.holders.push(Holder { object, class, ..*holder });
            kept.parts.extend(parts.iter().map(|part| part.clone_ref(py)));
        }
        kept
    }

    fn __traverse__(&self, visit: pyo3::PyVisit<'_>) -> Result<(), pyo3::PyTraverseError> {
        let holders = self.holders.iter().flat_map(|holder| [&holder.object, &holder.class]);
        holders.chain(&self.parts).try_for_each(|object| visit.call(object))
    }
}

impl Parts {
    fn each(&self) -> impl Iterator<Item = (&Holder, &[Py<PyAny>])> {
        let mut rest = &self.parts[..];
        self.holders
            .iter()
            .map(move |holder| (holder, rest.split_off(..holder.part_count).unwrap_or_default()))
    }

    fn changed_holders(&self, py: Python<'_>) -> impl Iterator<Item = &Holder> {
        self.each().filter_map(move |(holder, parts)| {
            let mut known = parts.iter();
            let is_same = holder.visit(py, &mut |part| known.next().is_some_and(|it| it.as_ptr() == part));
            (!is_same || known.len() > 0).then_some(holder)
        })
    }
}

impl Holder {
    fn of(object: &Bound<'_, PyAny>, tag: usize) -> Self {
        let address = object.as_ptr();
        // SAFETY: it is alive. It is given a function to traverse it only if the collector could call that.
        unsafe {
            let class = ffi::Py_TYPE(address);
            let is_static_class = ffi::PyType_Check(address) != 0
                && ffi::PyType_GetFlags(address.cast()) & ffi::Py_TPFLAGS_HEAPTYPE == 0;
            let has_more = ffi::PyType_GetFlags(class) & ffi::Py_TPFLAGS_HAVE_GC != 0
                && !is_static_class
                && ffi::PyDict_CheckExact(address) == 0;
            let slot = ffi::PyType_GetSlot(class, ffi::Py_tp_traverse);
            Self {
                object: object.clone().unbind(),
                class: object.get_type().into_any().unbind(),
                tag,
                is_dict: ffi::PyDict_Check(address) != 0,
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

        let object = self.object.as_ptr();
        let (mut position, mut key, mut value) = (0, ptr::null_mut(), ptr::null_mut());
        // SAFETY: the object is kept alive, and nothing can change it meanwhile. `traverse` is its class's.
        unsafe {
            if ffi::Py_TYPE(object).cast() != self.class.as_ptr() {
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
