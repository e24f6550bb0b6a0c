//! What many objects refer to. Each call compares that for all that the job's modules hold.

#![allow(unsafe_code)]

mod blocks;
mod layout;
mod pages;
mod scan;

use std::cell::{Ref, RefMut};
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::Arc;

use pyo3::exceptions::PyTypeError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet, PyTuple};

use self::layout::{Extent, Layouts};
pub use self::pages::{Look, stop_watching as stop_watching_pages};
use self::scan::{Scan, Search, Span};
use crate::gil_cell::GilCell;

/// The parts that some objects had: what the collector sees of each, and a dict's keys too.
#[pyclass(module = "tenure._native", frozen)]
#[derive(Default)]
pub struct Parts {
    known: GilCell<Known>,
    /// Made at a check that has found no change.
    scan: GilCell<Option<Box<Scan>>>,
}

#[derive(Default)]
struct Known {
    holders: Vec<Holder>,
    /// The first holder's parts, then the second's, and so on. They are kept so that no address is used again.
    parts: Vec<Py<PyAny>>,
}

type Former = (usize, Py<PyAny>, usize, Vec<Py<PyAny>>);

struct Holder {
    object: Py<PyAny>,
    class: Py<PyAny>,
    /// The caller's number for it.
    tag: usize,
    is_dict: bool,
    traverse: Option<ffi::traverseproc>,
    /// The positions of its own among the parts.
    parts: Range<usize>,
    /// How many items it had, if it is a dict, a list or a set.
    length: usize,
    /// `unset_slots` of it. The collector skips those, and so would miss a value's move from one slot to another.
    unset_slots: usize,
    /// For an array or the like, its memory with the hashes that that had.
    memory: Option<Arc<Vec<(Span, u64)>>>,
}

#[pymethods]
impl Parts {
    #[new]
    fn new(objects: Bound<'_, PyTuple>) -> PyResult<Self> {
        Layouts::prepare(objects.py())?;
        let parts = Self::default();
        objects.iter().for_each(|object| parts.add(0, &object));
        Ok(parts)
    }

    pub fn add(&self, tag: usize, object: &Bound<'_, PyAny>) {
        let (py, mut holder) = (object.py(), Holder::of(object, tag));
        let known = &mut *self.known_to_extend(py);
        let first = known.parts.len();
        holder.visit(py, &mut |part| {
            // SAFETY: its holder has a reference to it.
            known.parts.push(unsafe { Bound::from_borrowed_ptr(py, part) }.unbind());
            true
        });
        holder.parts = first..known.parts.len();
        known.holders.push(holder);
    }

    /// For an exact `numpy.ndarray` whose memory is no mapped file.
    fn add_array(&self, tag: usize, array: &Bound<'_, PyAny>) -> PyResult<()> {
        let (item_bytes, dtype) = (item_bytes_of(array)?, array.getattr("dtype")?);
        let has_objects = dtype.getattr("hasobject")?.is_truthy()?;
        // SAFETY: it is an array, and no Python code runs while its memory is read.
        let memory = unsafe { hashes_of(layout::extents_of_array(array, item_bytes)) };
        // The memory has the addresses of these, so they must not be used again.
        let cells = has_objects.then(|| array.call_method0("tolist")).transpose()?;
        let kept = [dtype, array.getattr("base")?].into_iter().chain(cells).map(Bound::unbind);
        let known = &mut *self.known_to_extend(array.py());
        let first = known.parts.len();
        known.parts.extend(kept);
        known.holders.push(Holder { parts: first..known.parts.len(), memory, ..Holder::of(array, tag) });
        Ok(())
    }

    /// For a native object that has its whole state in its own fields, as a decimal context does, and in the memory of
    /// these arrays. That memory must last for as long as the fields stay the same, so it is read after them.
    #[pyo3(signature = (tag, object, *views))]
    fn add_fields(&self, tag: usize, object: &Bound<'_, PyAny>, views: &Bound<'_, PyTuple>) -> PyResult<()> {
        let mut extents = vec![layout::fields_of(object)];
        for view in views {
            let item_bytes = item_bytes_of(&view)?;
            // SAFETY: it is an array.
            extents.extend(unsafe { layout::data_of_array(&view, item_bytes) });
        }
        // SAFETY: the fields last as long as the object, and the caller vouches for the rest.
        let memory = unsafe { hashes_of(extents) };
        self.known_to_extend(object.py()).holders.push(Holder { memory, ..Holder::of(object, tag) });
        Ok(())
    }

    fn have_changed(&self, py: Python<'_>) -> bool {
        self.differ(py, &mut Look::default())
    }

    /// How many holders the scan covered at the last check.
    fn scanned_count(&self, py: Python<'_>) -> usize {
        let scan = self.scan.get(py).borrow();
        scan.as_ref().map_or(0, |it| self.known(py).holders.len() - it.uncovered_count())
    }

    /// Whether checks read only the pages that the kernel reports as written.
    fn watches_pages(&self, py: Python<'_>) -> bool {
        self.scan.get(py).borrow().as_ref().is_some_and(|it| it.watches_pages())
    }

    #[staticmethod]
    fn can_watch_pages() -> bool {
        pages::are_available()
    }

    /// Each holder's tag, with the number of its parts.
    fn sizes(&self, py: Python<'_>) -> Vec<(usize, usize)> {
        self.known(py).holders.iter().map(|holder| (holder.tag, holder.parts.len())).collect()
    }

    pub fn changed_tags(&self, py: Python<'_>) -> Vec<usize> {
        self.for_changed_holders(py, |_, it| it.tag)
    }

    /// Each holder that has changed, with its tag, and the length and the parts that it had.
    fn changed(&self, py: Python<'_>) -> Vec<Former> {
        self.for_changed_holders(py, |known, it| {
            (it.tag, it.object.clone_ref(py), it.length, known.parts_of(py, it).collect())
        })
    }

    /// A copy without the holders that have one of these tags.
    fn without(&self, py: Python<'_>, tags: Vec<usize>) -> Self {
        let tags: rustc_hash::FxHashSet<usize> = tags.into_iter().collect();
        self.filtered(py, |tag| !tags.contains(&tag))
    }

    fn __traverse__(&self, visit: pyo3::PyVisit<'_>) -> Result<(), pyo3::PyTraverseError> {
        let Ok(known) = self.known.while_collecting(&visit).try_borrow() else { return Ok(()) };
        let holders = known.holders.iter().flat_map(|holder| [&holder.object, &holder.class]);
        holders.chain(&known.parts).try_for_each(|object| visit.call(object))
    }
}

impl Parts {
    pub fn filtered(&self, py: Python<'_>, is_kept: impl Fn(usize) -> bool) -> Self {
        let (known, mut kept) = (self.known(py), Known::default());
        for holder in known.holders.iter().filter(|it| is_kept(it.tag)) {
            let (object, class) = (holder.object.clone_ref(py), holder.class.clone_ref(py));
            let parts = kept.parts.len()..kept.parts.len() + holder.parts.len();
            kept.holders.push(Holder { object, class, parts, memory: holder.memory.clone(), ..*holder });
            kept.parts.extend(known.parts_of(py, holder));
        }
        Self { known: GilCell::new(kept), scan: GilCell::default() }
    }

    /// It runs no Python code, so no other thread runs meanwhile.
    pub fn differ(&self, py: Python<'_>, look: &mut Look) -> bool {
        let (known, mut scan) = (self.known(py), self.scan.get(py).borrow_mut());
        if let Some(scan) = scan.as_mut().filter(|it| !it.is_worn()) {
            return scan.search(look, &mut known.search(py, true)).is_break();
        }
        let have_changed = known.holders.iter().any(|it| it.has_changed(py, &known.parts));
        *scan = (!have_changed).then(|| Box::new(known.new_scan(py)));
        have_changed
    }

    fn for_changed_holders<T>(&self, py: Python<'_>, describe: impl Fn(&Known, &Holder) -> T) -> Vec<T> {
        let known = self.known(py);
        let mut search = known.search(py, false);
        let mut numbers: Vec<usize> = if let Some(scan) = &mut *self.scan.get(py).borrow_mut() {
            _ = scan.search(&mut Look::default(), &mut search);
            search.found.into_iter().map(|it| it as usize).collect()
        } else {
            (0..known.holders.len()).filter(|&it| (search.has_changed)(it)).collect()
        };
        numbers.sort_unstable();
        numbers.into_iter().map(|it| describe(&known, &known.holders[it])).collect()
    }

    fn known<'a>(&'a self, py: Python<'a>) -> Ref<'a, Known> {
        self.known.get(py).borrow()
    }

    fn known_to_extend<'a>(&'a self, py: Python<'a>) -> RefMut<'a, Known> {
        self.scan.get(py).take();
        self.known.get(py).borrow_mut()
    }
}

impl Known {
    fn parts_of(&self, py: Python<'_>, holder: &Holder) -> impl Iterator<Item = Py<PyAny>> {
        self.parts[holder.parts.clone()].iter().map(move |part| part.clone_ref(py))
    }

    fn search(&self, py: Python<'_>, stops_at_the_first: bool) -> Search<impl Fn(usize) -> bool> {
        let has_changed = move |holder: usize| self.holders[holder].has_changed(py, &self.parts);
        Search { has_changed, stops_at_the_first, found: Default::default() }
    }

    fn new_scan(&self, py: Python<'_>) -> Scan {
        let mut scan = Scan::new();
        for (at, holder) in self.holders.iter().enumerate() {
            if let Some(memory) = &holder.memory {
                // SAFETY: `self` keeps the holder and its parts, and outlives the scan. `layout` gives the order.
                memory.iter().for_each(|&(span, hash)| unsafe { scan.add_span(at, span, Some(hash)) });
                continue;
            }
            let object = holder.object.bind(py);
            // SAFETY: as above.
            let list = |extent| unsafe {
                if layout::is_inside(extent, object) {
                    scan.add_words(at, extent);
                } else {
                    Span::over(extent).for_each(|span| scan.add_span(at, span, None));
                }
            };
            if !Layouts::get(py).is_some_and(|it| it.extents_of(object, list)) {
                scan.leave_out(at);
            }
        }
        scan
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
                parts: 0..0,
                length: length_of(object),
                memory: None,
                unset_slots: unset_slots(object),
            }
        }
    }

    /// `parts` has those of all holders.
    fn has_changed(&self, py: Python<'_>, parts: &[Py<PyAny>]) -> bool {
        if let Some(memory) = &self.memory {
            // SAFETY: the array is alive, and each span is read only if those that lead to it are unchanged.
            return memory.iter().any(|(span, hash)| unsafe { span.hash() } != *hash);
        }
        let mut known = parts[self.parts.clone()].iter();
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

/// It fails for all but an exact `numpy.ndarray`.
fn item_bytes_of(array: &Bound<'_, PyAny>) -> PyResult<usize> {
    if !array.get_type().is(array.py().import("numpy")?.getattr("ndarray")?) {
        return Err(PyTypeError::new_err("Only an array has such a footprint."));
    }
    array.getattr("itemsize")?.extract()
}

/// # Safety
/// The memory is allocated.
unsafe fn hashes_of(extents: Vec<Extent>) -> Option<Arc<Vec<(Span, u64)>>> {
    // SAFETY: the caller vouches for it.
    Some(Arc::new(extents.into_iter().flat_map(Span::over).map(|it| (it, unsafe { it.hash() })).collect()))
}

/// It runs no `__len__` of a subclass.
fn length_of(object: &Bound<'_, PyAny>) -> usize {
    let of_dict = object.cast::<PyDict>().map(PyDictMethods::len);
    let of_list = || object.cast::<PyList>().map(PyListMethods::len).ok();
    of_dict.ok().or_else(of_list).or_else(|| object.cast::<PySet>().map(PySetMethods::len).ok()).unwrap_or(0)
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
