//! What the walks over large values need of Python's heap: reference counts, parts, new pages and the collector.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// New `bytes` of the pieces that `each_piece` gives, which must have this length in all.
#[inline]
pub fn joined<'py>(
    py: Python<'py>,
    len: usize,
    each_piece: impl FnOnce(&mut dyn FnMut(&[u8])),
) -> PyResult<Bound<'py, PyBytes>> {
    let mut filled = 0;
    // SAFETY: the object is new, so nothing else sees it, and it is returned only once all of it has been written.
    unsafe {
        let bytes = ffi::PyBytes_FromStringAndSize(ptr::null(), len as ffi::Py_ssize_t);
        let bytes = Bound::from_owned_ptr_or_err(py, bytes)?;
        let start = ffi::PyBytes_AsString(bytes.as_ptr()).cast::<u8>();
        // The faults of small new pages take several times as long as the copy. NumPy gives the same advice.
        if len >= 2 * HUGE_PAGE_BYTES {
            let skipped = start.align_offset(HUGE_PAGE_BYTES);
            let whole = (len - skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            libc::madvise(start.add(skipped).cast(), whole, libc::MADV_HUGEPAGE);
        }
        each_piece(&mut |piece| {
            assert!(piece.len() <= len - filled, "the pieces are too long");
            ptr::copy_nonoverlapping(piece.as_ptr(), start.add(filled), piece.len());
            filled += piece.len();
        });
        assert_eq!(filled, len, "the pieces are too short");
        Ok(bytes.cast_into_unchecked())
    }
}

/// Under the stable ABI each new reference costs two calls, so these lend a container's items.
///
/// # Safety
/// No Python code may run while an item is in use, and so the collector must be off if any object is made.
#[inline]
pub unsafe fn items_of<'a, 'py>(
    dict: &'a Bound<'py, PyDict>,
) -> impl Iterator<Item = [Borrowed<'a, 'py, PyAny>; 2]> {
    let (mut position, mut left) = (0, dict.len());
    std::iter::from_fn(move || {
        let (mut key, mut value) = (ptr::null_mut(), ptr::null_mut());
        left = left.checked_sub(1)?;
        // SAFETY: the dict is alive, and keeps what it lends.
        unsafe {
            (ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, &mut value) != 0)
                .then(|| [key, value].map(|it| Borrowed::from_ptr(dict.py(), it)))
        }
    })
}

/// # Safety
/// As for [`items_of`].
#[inline]
pub unsafe fn elements_of<'a, 'py>(
    list: &'a Bound<'py, PyList>,
) -> impl Iterator<Item = Borrowed<'a, 'py, PyAny>> {
    // SAFETY: the list keeps its length, and what it lends.
    (0..list.len() as ffi::Py_ssize_t)
        .map(|at| unsafe { Borrowed::from_ptr(list.py(), ffi::PyList_GetItem(list.as_ptr(), at)) })
}

#[inline]
pub fn reference_count(value: &Bound<'_, PyAny>) -> isize {
    // SAFETY: it is alive.
    unsafe { ffi::Py_REFCNT(value.as_ptr()) }
}

/// What the collector sees of it, and all of a dict's keys and values. `visit` must run no Python code.
pub fn each_part<'py, F: FnMut(&Bound<'py, PyAny>)>(value: &Bound<'py, PyAny>, mut visit: F) {
    unsafe extern "C" fn forward<'py, F: FnMut(&Bound<'py, PyAny>)>(
        part: *mut ffi::PyObject,
        visit: *mut c_void,
    ) -> c_int {
        // SAFETY: it is the closure that was given to `traverse` below, by a thread that is attached.
        unsafe { (*visit.cast::<F>())(&Borrowed::from_ptr(Python::assume_attached(), part)) };
        0
    }

    if let Ok(dict) = value.cast_exact::<PyDict>() {
        // SAFETY: `visit` runs no Python code.
        return unsafe { items_of(dict) }
            .for_each(|[key, value]| [value, key].iter().for_each(|it| visit(it)));
    }
    let (object, class) = (value.as_ptr(), value.get_type_ptr());
    // SAFETY: the value is alive, and its class's function is called only if the collector could call it.
    unsafe {
        let is_static_class = ffi::PyType_Check(object) != 0
            && ffi::PyType_GetFlags(object.cast()) & ffi::Py_TPFLAGS_HEAPTYPE == 0;
        let slot = ffi::PyType_GetSlot(class, ffi::Py_tp_traverse);
        if let Some(traverse) = std::mem::transmute::<*mut c_void, Option<ffi::traverseproc>>(slot)
            && ffi::PyType_GetFlags(class) & ffi::Py_TPFLAGS_HAVE_GC != 0
            && !is_static_class
        {
            traverse(object, forward::<F>, (&raw mut visit).cast());
        }
    }
}

/// Whether the collector is off only because a large pickle is being loaded.
static IS_PAUSED: AtomicBool = AtomicBool::new(false);

/// A load makes no garbage, and the collector would search all its new objects again and again.
pub fn without_collecting<T>(py: Python<'_>, load: impl FnOnce() -> T) -> T {
    // SAFETY: this thread is attached.
    if unsafe { ffi::PyGC_Disable() } == 0 {
        return load();
    }
    IS_PAUSED.store(true, Ordering::Relaxed);
    let loaded = load();
    resume_collecting(py);
    loaded
}

/// A forked child calls this too, since the thread that was loading has not come along.
#[pyfunction]
pub fn resume_collecting(_attached: Python<'_>) {
    if IS_PAUSED.swap(false, Ordering::Relaxed) {
        // SAFETY: this thread is attached.
        unsafe { ffi::PyGC_Enable() };
    }
}
