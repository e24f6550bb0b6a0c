//! Where an object keeps what it refers to. This depends on the layouts of CPython 3.11 to 3.14, and of NumPy.
//!
//! The memory that holds a pointer or a length always comes before the memory that those describe. So a reader that stops
//! at an object's first difference never reads what has been freed.

use std::ffi::{c_int, c_ulong, c_void};
use std::slice;

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple, PyType};

pub const WORD: usize = size_of::<usize>();
const INLINE_VALUES: c_ulong = 1 << 2;
const MANAGED_DICT: c_ulong = 1 << 4;

/// Offsets in words.
const CLASS: usize = 1;
const BASIC_SIZE: usize = 4;
const WEAK_LIST_OFFSET: usize = 26;
const DICT_OFFSET: usize = 36;
const BASES_AND_ORDER: usize = 42;
const LIST_LENGTH: usize = 2;
const LIST_ITEMS: usize = 3;
const SET_MASK: usize = 4;
const SET_TABLE: usize = 5;
const DICT_VERSION: usize = 3;
const DICT_KEYS: usize = 4;
const DICT_VALUES: usize = 5;
const KEYS_ENTRY_COUNT: usize = 3;
const KEYS_INDICES: usize = 4;
const BEFORE_MANAGED_DICT: usize = 3;
const BEFORE_INLINE_VALUES: usize = 4;
const ARRAY_DATA: usize = 2;
const ARRAY_RANK: usize = 3;
const ARRAY_SHAPE: usize = 4;
const ARRAY_STRIDES: usize = 5;
const ARRAY_BASE: usize = 6;
const ARRAY_FLAGS: usize = 8;

unsafe extern "C" {
    /// The stable ABI leaves it out, but every CPython has it.
    fn _PyObject_GetDictPtr(object: *mut ffi::PyObject) -> *const usize;
}

#[derive(Clone, Copy)]
pub struct Extent {
    pub address: usize,
    pub bytes: usize,
}

impl Extent {
    fn of_words(start: *const usize, count: usize) -> Self {
        Self { address: start.expose_provenance(), bytes: count * WORD }
    }
}

pub struct Layouts {
    /// The function with which the collector traverses the instances of any class that is written in Python.
    traverse_of_subclasses: usize,
    /// The built-in classes whose changes all show in the memory that `extents_of` lists.
    known_classes: Vec<usize>,
    minor_version: u8,
}

static LAYOUTS: PyOnceLock<Option<Layouts>> = PyOnceLock::new();

impl Layouts {
    pub fn prepare(py: Python<'_>) -> PyResult<()> {
        LAYOUTS.get_or_try_init(py, || Self::new(py)).map(drop)
    }

    /// `None` for an interpreter whose layout is not known. Unlike `prepare`, it runs no Python code.
    pub fn get(py: Python<'_>) -> Option<&'static Self> {
        LAYOUTS.get(py)?.as_ref()
    }

    fn new(py: Python<'_>) -> PyResult<Option<Self>> {
        if py.version_info() >= (3, 15) {
            return Ok(None);
        }
        let subclass = py.get_type::<PyType>().call1(("Subclass", PyTuple::empty(py), PyDict::new(py)))?;
        let mut known_classes = Vec::new();
        for (module, names) in [
            (
                "builtins",
                "object dict list set tuple frozenset str int float property classmethod staticmethod",
            ),
            ("types", "CellType FunctionType SimpleNamespace"),
            ("collections", "OrderedDict defaultdict"),
            ("functools", "partial"),
        ] {
            for name in names.split(' ') {
                known_classes.push(py.import(module)?.getattr(name)?.as_ptr().addr());
            }
        }
        Ok(Some(Self {
            // SAFETY: it is a class, and is alive.
            traverse_of_subclasses: unsafe { slot(subclass.as_ptr().cast(), ffi::Py_tp_traverse) }.addr(),
            known_classes,
            minor_version: py.version_info().minor,
        }))
    }

    /// Lists memory that cannot stay the same if the object's parts change. False, with none listed, if it cannot.
    pub fn extents_of(&self, object: &Bound<'_, PyAny>, mut list: impl FnMut(Extent)) -> bool {
        let (class, words) = (object.get_type_ptr(), object.as_ptr().cast::<usize>().cast_const());
        let mut add = |start: *const usize, count: usize| list(Extent::of_words(start, count));
        // SAFETY: the offsets are those of this version, and lie in the object, its header or what it owns.
        unsafe {
            let (flags, size) = (ffi::PyType_GetFlags(class), *class.cast::<usize>().add(BASIC_SIZE));
            let pointer = |offset: usize| *words.add(offset).cast::<*const usize>();
            if ffi::PyType_Check(object.as_ptr()) != 0 {
                for (offset, count) in [(CLASS, 1), (BASES_AND_ORDER, 2)] {
                    add(words.add(offset), count);
                }
                return true;
            }
            if ffi::PyDict_CheckExact(object.as_ptr()) != 0 && self.minor_version < 13 {
                add(words.add(DICT_VERSION), 1);
                return true;
            }
            let mut base = class;
            while slot(base, ffi::Py_tp_traverse).addr() == self.traverse_of_subclasses {
                base = slot(base, ffi::Py_tp_base).cast();
            }
            if !self.known_classes.contains(&base.addr()) {
                return false;
            }
            if flags & MANAGED_DICT != 0 {
                let dict = words.sub(BEFORE_MANAGED_DICT);
                let has_values_without_a_dict = match self.minor_version {
                    11 => *words.sub(BEFORE_INLINE_VALUES) != 0,
                    12 => *dict & 1 != 0,
                    _ => flags & INLINE_VALUES != 0 && *dict == 0,
                };
                if has_values_without_a_dict {
                    return false;
                }
                add(dict, 1);
            } else if *class.cast::<isize>().add(DICT_OFFSET) < 0 {
                add(_PyObject_GetDictPtr(object.as_ptr()), 1);
            }
            // The basic size of an `int` or a `str` may be more than an exact one has, and none of that changes.
            let is_atom = class == base && flags & ffi::Py_TPFLAGS_HAVE_GC == 0;
            let ends_with_weak_list = *class.cast::<usize>().add(WEAK_LIST_OFFSET) == size - WORD;
            add(
                words.add(CLASS),
                if is_atom { 1 } else { size / WORD - CLASS - usize::from(ends_with_weak_list) },
            );
            if ffi::PyList_Check(object.as_ptr()) != 0 {
                add(pointer(LIST_ITEMS), *words.add(LIST_LENGTH));
            } else if ffi::PySet_Check(object.as_ptr()) != 0 {
                let count = 2 * (*words.add(SET_MASK) + 1);
                add(pointer(SET_TABLE), count);
            } else if ffi::PyDict_Check(object.as_ptr()) != 0 && self.minor_version >= 13 {
                // Earlier versions count each change in a word of the dict itself.
                tables_of_dict(pointer(DICT_KEYS), pointer(DICT_VALUES), add);
            }
        }
        true
    }
}

/// # Safety
/// They are the fields of a live dict of Python 3.13 or 3.14.
unsafe fn tables_of_dict(keys: *const usize, values: *const usize, mut add: impl FnMut(*const usize, usize)) {
    // SAFETY: see `struct _dictkeysobject` and `struct _dictvalues` in CPython.
    unsafe {
        if values.is_null() {
            let [_, log2_index_bytes, kind] = *keys.add(1).cast::<[u8; 3]>();
            let (index_bytes, entry_words) = (1usize << log2_index_bytes, if kind == 0 { 3 } else { 2 });
            add(keys.add(KEYS_ENTRY_COUNT), 1);
            // The word with the sizes also has a version that the interpreter sets as it specializes code.
            add(keys.add(1), 1);
            let entries = keys.add(KEYS_INDICES).byte_add(index_bytes);
            add(entries, *keys.add(KEYS_ENTRY_COUNT) * entry_words);
        } else {
            // Shared keys are only ever added to. A header is followed by the values, and then by their order.
            let [capacity, size] = (*values.cast::<[u8; 2]>()).map(usize::from);
            let count = 1 + capacity + size.div_ceil(WORD);
            add(values, count);
        }
    }
}

/// Whether the memory is in the object itself or in its header, and so lasts as long as the object.
pub fn is_inside(extent: Extent, object: &Bound<'_, PyAny>) -> bool {
    let (start, fields) = (object.as_ptr().addr(), fields_of(object));
    // SAFETY: its class is alive.
    let has_header = unsafe { ffi::PyType_GetFlags(object.get_type_ptr()) } & MANAGED_DICT != 0;
    (has_header && extent.address == start - BEFORE_MANAGED_DICT * WORD)
        || (start..fields.address + fields.bytes).contains(&extent.address)
}

/// All but its reference count.
pub fn fields_of(object: &Bound<'_, PyAny>) -> Extent {
    // SAFETY: its class is alive.
    let size = unsafe { *object.get_type_ptr().cast::<usize>().add(BASIC_SIZE) };
    Extent::of_words(object.as_ptr().cast::<usize>().wrapping_add(CLASS), size / WORD - CLASS)
}

/// The fields of an array and of those that it is a view of, its shape and strides, and then its data.
///
/// # Safety
/// It is a NumPy array.
pub unsafe fn extents_of_array(array: &Bound<'_, PyAny>, item_bytes: usize) -> Vec<Extent> {
    let (words, mut found) = (array.as_ptr().cast::<usize>().cast_const(), Vec::new());
    // SAFETY: see `PyArrayObject_fields`, which NumPy keeps stable.
    unsafe {
        let mut owner = words;
        while !owner.is_null() && *owner.add(CLASS) == *words.add(CLASS) {
            found.push(Extent::of_words(owner.add(ARRAY_DATA), ARRAY_FLAGS + 1 - ARRAY_DATA));
            owner = *owner.add(ARRAY_BASE).cast::<*const usize>();
        }
        let dimensions = dimensions_of(words).into_iter().filter(|it| !it.is_empty());
        found.extend(dimensions.map(|it| Extent::of_words(it.as_ptr().cast(), it.len())));
        found.extend(data_of_array(array, item_bytes));
    }
    found
}

/// `None` if it has no items.
///
/// # Safety
/// It is a NumPy array.
pub unsafe fn data_of_array(array: &Bound<'_, PyAny>, item_bytes: usize) -> Option<Extent> {
    let words = array.as_ptr().cast::<usize>().cast_const();
    // SAFETY: as above.
    let (mut address, [shape, strides]) = unsafe { (*words.add(ARRAY_DATA), dimensions_of(words)) };
    let mut bytes = item_bytes;
    for (&length, stride) in shape.iter().zip(strides) {
        if length == 0 {
            return None;
        }
        let reach = (length - 1) * stride;
        (address, bytes) = (address.wrapping_add_signed(reach.min(0)), bytes + reach.unsigned_abs());
    }
    Some(Extent { address, bytes })
}

/// An array's shape and its strides.
unsafe fn dimensions_of<'a>(array: *const usize) -> [&'a [isize]; 2] {
    // SAFETY: the caller gives a live array.
    [ARRAY_SHAPE, ARRAY_STRIDES].map(|field| unsafe {
        match *array.add(ARRAY_RANK).cast::<c_int>() as usize {
            0 => &[],
            rank => slice::from_raw_parts(*array.add(field).cast::<*const isize>(), rank),
        }
    })
}

unsafe fn slot(class: *mut ffi::PyTypeObject, slot: c_int) -> *mut c_void {
    // SAFETY: the caller gives a live class.
    unsafe { ffi::PyType_GetSlot(class, slot) }
}
