//! What many objects refer to. Each call compares that for all that the job's modules hold.

#![allow(unsafe_code)]

mod scan;

use std::ffi::{c_int, c_void};
use std::ptr;

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use self::scan::Scan;

/// An empty scan, if this interpreter allows one.
static EMPTY_SCAN: PyOnceLock<Option<Scan>> = PyOnceLock::new();

/// The parts that some objects had: what the collector sees of each, and a dict's keys too.
#[pyclass(module = "tenure._native")]
#[derive(Default)]
pub struct Parts {
    holders: Vec<Holder>,
    /// The first holder's parts, then the second's, and so on. They are kept so that no address is used again.
    parts: Vec<Py<PyAny>>,
    /// Made at a check that has found no change.
    shortcut: Mutex<Option<Shortcut>>,
}

struct Shortcut {
    scan: Scan,
    /// The holders that it does not cover, each with the position of its first part.
    others: Vec<(usize, usize)>,
}

struct Holder {
    object: Py<PyAny>,
    class: Py<PyAny>,
    /// The caller's number for it.
    tag: usize,
    is_dict: bool,
    traverse: Option<ffi::traverseproc>,
    part_count: usize,
    /// `unset_slots` of it. The collector skips those, and so would miss a value's move from one slot to another.
    unset_slots: usize,
}

#[pymethods]
impl Parts {
    #[new]
    fn new(objects: Bound<'_, PyTuple>) -> PyResult<Self> {
        EMPTY_SCAN.get_or_try_init(objects.py(), || Scan::new(objects.py()))?;
        let mut parts = Self::default();
        objects.iter().for_each(|object| parts.add(0, &object));
        Ok(parts)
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
        *self.shortcut.get_mut() = None;
    }

    /// It runs no Python code, so no other thread runs meanwhile.
    fn have_changed(&self, py: Python<'_>) -> bool {
        let mut shortcut = self.shortcut.lock();
        if let Some(Shortcut { scan, others }) = &*shortcut
            && scan.is_unchanged(py)
        {
            return others.iter().any(|&(at, first)| self.holders[at].has_changed(py, &self.parts[first..]));
        }
        let have_changed = self.changed_holders(py).next().is_some();
        *shortcut = if have_changed { None } else { self.new_shortcut(py) };
        have_changed
    }

    /// How many holders the scan covered at the last check.
    fn scanned_count(&self) -> usize {
        self.shortcut.lock().as_ref().map_or(0, |it| self.holders.len() - it.others.len())
    }

    /// Each holder's tag, with the number of its parts.
    fn sizes(&self) -> Vec<(usize, usize)> {
        self.holders.iter().map(|holder| (holder.tag, holder.part_count)).collect()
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
        self.each().filter(move |(holder, parts)| holder.has_changed(py, parts)).map(|(holder, _)| holder)
    }

    fn new_shortcut(&self, py: Python<'_>) -> Option<Shortcut> {
        let (mut scan, mut others, mut first) = (EMPTY_SCAN.get(py)?.as_ref()?.emptied(), Vec::new(), 0);
        for (at, holder) in self.holders.iter().enumerate() {
            // SAFETY: `self` keeps the holder and its parts, and outlives the scan.
            if !unsafe { scan.add(holder.object.bind(py)) } {
                others.push((at, first));
            }
            first += holder.part_count;
        }
        Some(Shortcut { scan, others })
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
                unset_slots: unset_slots(object),
            }
        }
    }

    /// `parts` starts with those that it had.
    fn has_changed(&self, py: Python<'_>, parts: &[Py<PyAny>]) -> bool {
        let mut known = parts[..self.part_count].iter();
        !self.visit(py, &mut |part| known.next().is_some_and(|it| it.as_ptr() == part))
            || known.len() > 0
            || (self.unset_slots != 0 && self.unset_slots != unset_slots(self.object.bind(py)))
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

/// A hash of the offsets of an object's slots that have no value, or 0 if all have one.
fn unset_slots(object: &Bound<'_, PyAny>) -> usize {
    let (mut class, mut hash) = (object.get_type_ptr(), 0usize);
    // SAFETY: a class's members end with one that has no name, and each lies inside its instances.
    unsafe {
        while !class.is_null() && ffi::PyType_GetFlags(class) & ffi::Py_TPFLAGS_HEAPTYPE != 0 {
            let mut member = ffi::PyType_GetSlot(class, ffi::Py_tp_members).cast::<ffi::PyMemberDef>();
            while let Some(slot) = member.as_ref().filter(|it| !it.name.is_null()) {
                let value = object.as_ptr().wrapping_byte_offset(slot.offset).cast::<*mut ffi::PyObject>();
                if slot.type_code == ffi::Py_T_OBJECT_EX && (*value).is_null() {
                    hash = hash.wrapping_mul(0x9E37_79B9).wrapping_add(slot.offset.unsigned_abs());
                }
                member = member.add(1);
            }
            class = ffi::PyType_GetSlot(class, ffi::Py_tp_base).cast();
        }
    }
    hash
}
