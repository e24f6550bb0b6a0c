//! A quick proof that some objects have not changed: machine words that still have the values they had.
//!
//! A word may also change for a harmless reason, as when a dict is given a value that it has already. So a
//! difference here proves nothing, and `Parts` then asks each object. This depends on the interpreter's layout.

use std::ffi::c_void;
use std::{ptr, slice};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyType};

const WORD: usize = size_of::<usize>();
const MANAGED_DICT: std::ffi::c_ulong = 1 << 4;

/// Offsets in words.
const CLASS: usize = 1;
const BASIC_SIZE: usize = 4;
const ITEM_SIZE: usize = 5;
const LIST_LENGTH: usize = 2;
const LIST_ITEMS: usize = 3;
const BEFORE_MANAGED_DICT: usize = 3;
const BEFORE_INLINE_VALUES: usize = 4;

pub struct Scan {
    /// Addresses, each with a number of words. A list's own span comes before that of its items.
    spans: Vec<(usize, usize)>,
    words: Vec<usize>,
    /// The function with which the collector traverses the instances of any class that is written in Python.
    traverse_of_subclasses: usize,
    /// The built-in classes whose instances change a word of their own whenever they change, or are lists.
    flat_classes: Vec<usize>,
    is_3_11: bool,
}

impl Scan {
    /// `None` from Python 3.13 on, where a dict's version misses assignments to an object's attributes.
    pub fn new(py: Python<'_>) -> PyResult<Option<Self>> {
        if py.version_info() >= (3, 13) {
            return Ok(None);
        }
        let subclass = py.get_type::<PyType>().call1(("Subclass", PyTuple::empty(py), PyDict::new(py)))?;
        let (builtins, types) = (py.import("builtins")?, py.import("types")?);
        let built_in = ["object", "dict", "list", "property", "classmethod", "staticmethod"];
        let others = ["CellType", "FunctionType", "SimpleNamespace"];
        let classes = built_in.map(|it| builtins.getattr(it)).into_iter();
        let classes = classes.chain(others.map(|it| types.getattr(it)));
        Ok(Some(Self {
            spans: Vec::new(),
            words: Vec::new(),
            // SAFETY: it is a class, and is alive.
            traverse_of_subclasses: unsafe { slot(subclass.as_ptr().cast(), ffi::Py_tp_traverse) }.addr(),
            flat_classes: classes.map(|it| Ok(it?.as_ptr().addr())).collect::<PyResult<_>>()?,
            is_3_11: py.version_info() < (3, 12),
        }))
    }

    /// An empty scan for the same interpreter. Unlike `new`, it runs no Python code.
    pub fn emptied(&self) -> Self {
        Self { spans: Vec::new(), words: Vec::new(), flat_classes: self.flat_classes.clone(), ..*self }
    }

    /// False if words cannot show the object's changes.
    ///
    /// # Safety
    /// The object and its parts must stay alive for as long as the scan is used.
    pub unsafe fn add(&mut self, object: &Bound<'_, PyAny>) -> bool {
        let (class, words) = (object.get_type_ptr(), object.as_ptr().cast::<usize>().cast_const());
        // SAFETY: the offsets are those of Python 3.11 and 3.12, and lie in the object or in its header.
        unsafe {
            let mut base = class;
            while slot(base, ffi::Py_tp_traverse).addr() == self.traverse_of_subclasses {
                base = slot(base, ffi::Py_tp_base).cast();
            }
            if !self.flat_classes.contains(&base.addr()) || *class.cast::<usize>().add(ITEM_SIZE) != 0 {
                return false;
            }
            if ffi::PyType_GetFlags(class) & MANAGED_DICT != 0 {
                let dict = words.sub(BEFORE_MANAGED_DICT);
                let has_inline_values =
                    if self.is_3_11 { *words.sub(BEFORE_INLINE_VALUES) != 0 } else { *dict & 1 != 0 };
                if has_inline_values {
                    return false;
                }
                self.add_span(dict, 1);
            }
            self.add_span(words.add(CLASS), *class.cast::<usize>().add(BASIC_SIZE) / WORD - CLASS);
            if ffi::PyList_Check(object.as_ptr()) != 0 && *words.add(LIST_LENGTH) > 0 {
                self.add_span(*words.add(LIST_ITEMS).cast::<*const usize>(), *words.add(LIST_LENGTH));
            }
        }
        true
    }

    unsafe fn add_span(&mut self, start: *const usize, length: usize) {
        self.spans.push((start.expose_provenance(), length));
        // SAFETY: the caller has found that many words there.
        self.words.extend_from_slice(unsafe { slice::from_raw_parts(start, length) });
    }

    pub fn is_unchanged(&self, _: Python<'_>) -> bool {
        let mut rest = &self.words[..];
        self.spans.iter().all(|&(address, length)| {
            let known = rest.split_off(..length).unwrap_or_default();
            // SAFETY: the objects are alive. A list's items are read only once its length and their address
            // have been found unchanged.
            let now =
                unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<usize>(address), length) };
            known.iter().zip(now).fold(0, |difference, (known, now)| difference | (known ^ now)) == 0
        })
    }
}

unsafe fn slot(class: *mut ffi::PyTypeObject, slot: std::ffi::c_int) -> *mut c_void {
    // SAFETY: the caller gives a live class.
    unsafe { ffi::PyType_GetSlot(class, slot) }
}
