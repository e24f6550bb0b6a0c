//! Pickles built-in data and plain instances without calling Python for each object.
//!
//! It writes the opcodes that `pickle` would, so **a value loads and digests alike whichever of the two wrote it.** It is
//! quicker because it remembers only the objects that have several references. Any other object is a *leaf*, which the
//! runtime's Python pickler writes first. The outline follows in the same pickle, and finds the leaves in its memo.
#![allow(unsafe_code)]

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{ffi, intern};
use rustc_hash::FxHashMap;
use tenure_codec::canonical::op;

use super::heap::{self, reference_count};

/// A deeper value is left to `pickle`, which knows how much stack it has.
const DEEPEST: usize = 100;

/// Longer `bytes` are copied only once, as the pickle is finished.
const LARGE_BYTES: usize = 64 << 10;

/// The writer has met a cycle, a class that it has yet to ask about, or anything else that it cannot take.
struct Declined;

type Written = Result<(), Declined>;

/// What `object.__reduce_ex__` makes of the instances of a class. See `tenure._values.outlines`.
enum Layout<'py> {
    Leaf,
    Dict,
    NamedTuple,
    Slots(Bound<'py, PyTuple>),
    /// Its state is a list of these slots' values, as a frozen dataclass's is.
    Fields(Bound<'py, PyTuple>),
    /// Its reducer is native, and gives its class and a tuple of arguments.
    Reduced,
}

/// What is written once the leaves' places in the memo are known.
enum Gap {
    Recall(Place),
    Bytes(Py<PyBytes>),
}

#[derive(Clone, Copy)]
enum Place {
    /// It is being written, so to meet it again is to find a cycle.
    Unfinished,
    Own(u32),
    Leaf(u32),
}

#[pyclass(frozen, module = "tenure._native")]
#[derive(Default)]
pub struct Outline {
    opcodes: Vec<u8>,
    /// Each with its offset among the opcodes.
    gaps: Vec<(usize, Gap)>,
    /// By address. It keeps the objects, so that no address is used again.
    places: FxHashMap<usize, (Place, Py<PyAny>)>,
    own_count: usize,
    #[pyo3(get)]
    leaves: Vec<Py<PyAny>>,
    /// How many objects it has met, leaves included.
    #[pyo3(get)]
    count: usize,
}

/// The whole pickle of a value that has nothing but built-in scalars, tuples, lists and dicts.
#[pyfunction]
pub fn pickle_built_in<'py>(value: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyBytes>>> {
    outline_of(value, None, None)?.map(|it| it.assemble(value.py(), &[op::PROTO, 5], &[], 0)).transpose()
}

/// `None` if the value has a cycle, is very deep, or is mostly leaves. A string in the `memo` is a leaf too.
#[pyfunction]
pub fn outline_of<'py>(
    value: &Bound<'py, PyAny>,
    layout_of: Option<Bound<'py, PyAny>>,
    memo: Option<Bound<'py, PyDict>>,
) -> PyResult<Option<Outline>> {
    let (py, mut layouts, mut wasted) = (value.py(), FxHashMap::default(), 0);
    let reducer_name = intern!(py, "__reduce_ex__");
    loop {
        let (outline, has_leaves, memo) = (Outline::default(), layout_of.is_some(), memo.as_ref());
        let mut writer = Writer { outline, has_leaves, reducer_name, memo, layouts: &layouts, unknown: None };
        if heap::without_collecting(py, || writer.write(value, 0)).is_ok() {
            return Ok(Some(writer.outline));
        }
        // Python code may change the value, so the writer starts again after each question.
        let is_worthwhile = wasted < 2 * writer.outline.count + 1000;
        wasted += writer.outline.count;
        let (true, Some(instance), Some(layout_of)) = (is_worthwhile, writer.unknown, &layout_of) else {
            return Ok(None);
        };
        let (name, slots): (String, _) = layout_of.call1((&instance,))?.extract()?;
        let layout = match name.as_str() {
            "dict" => Layout::Dict,
            "named tuple" => Layout::NamedTuple,
            "slots" => Layout::Slots(slots),
            "fields" => Layout::Fields(slots),
            "reduced" => Layout::Reduced,
            _ => Layout::Leaf,
        };
        layouts.insert(instance.get_type_ptr().addr(), (layout, instance.get_type().into_any()));
    }
}

#[pymethods]
impl Outline {
    /// Whether it has any of the objects with these addresses, to which something else must refer.
    fn has_any(&self, addresses: Vec<usize>) -> bool {
        addresses.iter().any(|it| self.places.contains_key(it))
    }

    /// Continues `start`, which has loaded the leaves and has this memo.
    ///
    /// `None` if a leaf leads to one of the outline's own containers, which would then arrive twice.
    fn after<'py>(&self, start: &[u8], memo: &Bound<'py, PyDict>) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let (py, mut leaves) = (memo.py(), vec![None; self.leaves.len()]);
        for (address, entry) in memo {
            match self.places.get(&address.extract()?) {
                Some((Place::Leaf(number), _)) => {
                    leaves[*number as usize] = Some(entry.get_item(0)?.extract()?)
                }
                Some(_) => return Ok(None),
                None => {}
            }
        }
        let leaves: Option<Vec<usize>> = leaves.into_iter().collect();
        leaves.map(|leaves| self.assemble(py, start, &leaves, memo.len())).transpose()
    }
}

impl Outline {
    fn assemble<'py>(
        &self,
        py: Python<'py>,
        start: &[u8],
        leaves: &[usize],
        first_own: usize,
    ) -> PyResult<Bound<'py, PyBytes>> {
        if first_own + self.own_count > u32::MAX as usize {
            return Err(PyValueError::new_err("The value has too many objects for a pickle."));
        }
        let index_of = |place: Place| match place {
            Place::Own(number) => first_own + number as usize,
            Place::Leaf(number) => leaves[number as usize],
            Place::Unfinished => unreachable!("a cycle is declined"),
        };
        let len_of = |(_, gap): &(usize, Gap)| match gap {
            Gap::Recall(place) => recall(index_of(*place)).1,
            Gap::Bytes(bytes) => bytes.as_bytes(py).len(),
        };
        let len = start.len() + self.opcodes.len() + self.gaps.iter().map(len_of).sum::<usize>() + 1;
        heap::joined(py, len, |write| {
            write(start);
            let mut done = 0;
            for (offset, gap) in &self.gaps {
                write(&self.opcodes[std::mem::replace(&mut done, *offset)..*offset]);
                match gap {
                    Gap::Recall(place) => {
                        let (opcode, len) = recall(index_of(*place));
                        write(&opcode[..len]);
                    }
                    Gap::Bytes(bytes) => write(bytes.as_bytes(py)),
                }
            }
            write(&self.opcodes[done..]);
            write(&[op::STOP]);
        })
    }
}

/// The opcode that fetches an object from the memo, and its length.
fn recall(index: usize) -> ([u8; 5], usize) {
    match (index as u32).to_le_bytes() {
        [short, 0, 0, 0] => ([op::BINGET, short, 0, 0, 0], 2),
        [a, b, c, d] => ([op::LONG_BINGET, a, b, c, d], 5),
    }
}

/// It runs no Python code, and the collector is off meanwhile. So the value cannot change under it.
struct Writer<'a, 'py> {
    outline: Outline,
    has_leaves: bool,
    reducer_name: &'a Bound<'py, PyString>,
    memo: Option<&'a Bound<'py, PyDict>>,
    /// By the address of the class, which is kept beside it.
    layouts: &'a FxHashMap<usize, (Layout<'py>, Bound<'py, PyAny>)>,
    /// An instance whose layout it lacks.
    unknown: Option<Bound<'py, PyAny>>,
}

impl<'py> Writer<'_, 'py> {
    #[inline]
    fn write(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> Written {
        self.outline.count += 1;
        if let Ok(float) = value.cast_exact::<PyFloat>() {
            self.opcode_with(op::BINFLOAT, &float.value().to_be_bytes());
        } else if value.is_exact_instance_of::<PyInt>() {
            self.integer(value.extract().map_err(|_| Declined)?);
        } else if value.is_none() {
            self.opcode(op::NONE);
        } else if let Ok(boolean) = value.cast_exact::<PyBool>() {
            self.opcode(if boolean.is_true() { op::NEWTRUE } else { op::NEWFALSE });
        } else {
            return self.object(value, depth);
        }
        Ok(())
    }

    fn object(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> Written {
        // The whole value may be lent by its caller, with no reference of its own.
        let (address, is_shared) = (value.as_ptr().addr(), depth == 0 || reference_count(value) > 1);
        match is_shared.then(|| self.outline.places.get(&address)).flatten() {
            Some((Place::Unfinished, _)) => return Err(Declined),
            Some(&(Place::Own(number), _)) if !self.has_leaves => {
                let (opcode, len) = recall(number as usize);
                self.outline.opcodes.extend_from_slice(&opcode[..len]);
                return Ok(());
            }
            Some(&(place, _)) => return self.gap(Gap::Recall(place)),
            None if depth > DEEPEST => return Err(Declined),
            None if is_shared && !is_text(value) => self.set_place(value, Place::Unfinished),
            None if is_shared
                && self.memo.as_ref().is_some_and(|it| it.contains(address).unwrap_or(false)) =>
            {
                return self.leaf(value);
            }
            None => {}
        }
        if !self.contents(value, depth + 1)? {
            return self.leaf(value);
        }
        if is_shared {
            self.set_place(value, Place::Own(self.outline.own_count as u32));
            self.outline.own_count += 1;
            self.opcode(op::MEMOIZE);
        }
        Ok(())
    }

    /// False, with nothing written, if it is a leaf.
    fn contents(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> Result<bool, Declined> {
        if let Ok(text) = value.cast_exact::<PyString>() {
            let text = text.to_str().map_err(|_| Declined)?;
            self.length(text.len(), op::SHORT_BINUNICODE, op::BINUNICODE)?;
            self.outline.opcodes.extend_from_slice(text.as_bytes());
        } else if let Ok(dict) = value.cast_exact::<PyDict>() {
            self.dict(dict, depth)?;
        } else if let Ok(list) = value.cast_exact::<PyList>() {
            self.list(list, depth)?;
        } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
            self.tuple(tuple, depth)?;
        } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            self.length(bytes.as_bytes().len(), op::SHORT_BINBYTES, op::BINBYTES)?;
            if bytes.as_bytes().len() > LARGE_BYTES {
                self.gap(Gap::Bytes(bytes.clone().unbind()))?;
            } else {
                self.outline.opcodes.extend_from_slice(bytes.as_bytes());
            }
        } else {
            return self.instance(value, depth);
        }
        Ok(true)
    }

    fn list(&mut self, list: &Bound<'py, PyList>, depth: usize) -> Written {
        self.opcode(op::EMPTY_LIST);
        // SAFETY: see `Writer`.
        self.in_runs(unsafe { heap::elements_of(list) }, op::APPENDS, |writer, item| {
            writer.write(&item, depth)
        })
    }

    fn dict(&mut self, dict: &Bound<'py, PyDict>, depth: usize) -> Written {
        self.opcode(op::EMPTY_DICT);
        // SAFETY: see `Writer`.
        self.in_runs(unsafe { heap::items_of(dict) }, op::SETITEMS, |writer, [key, value]| {
            writer.write(&key, depth)?;
            writer.write(&value, depth)
        })
    }

    /// The reader keeps a whole run on its stack.
    fn in_runs<T>(
        &mut self,
        items: impl Iterator<Item = T>,
        end: u8,
        mut write: impl FnMut(&mut Self, T) -> Written,
    ) -> Written {
        let mut is_open = false;
        for (index, item) in items.enumerate() {
            if index % 1024 == 0 {
                self.outline.opcodes.extend(std::mem::replace(&mut is_open, true).then_some(end));
                self.opcode(op::MARK);
            }
            write(self, item)?;
        }
        self.outline.opcodes.extend(is_open.then_some(end));
        Ok(())
    }

    fn tuple(&mut self, tuple: &Bound<'py, PyTuple>, depth: usize) -> Written {
        let short = [op::EMPTY_TUPLE, op::TUPLE1, op::TUPLE2, op::TUPLE3].get(tuple.len()).copied();
        self.outline.opcodes.extend(short.is_none().then_some(op::MARK));
        tuple.iter_borrowed().try_for_each(|item| self.write(&item, depth))?;
        self.opcode(short.unwrap_or(op::TUPLE));
        Ok(())
    }

    fn instance(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> Result<bool, Declined> {
        let Some((layout, class)) = self.layouts.get(&value.get_type_ptr().addr()) else {
            self.unknown = Some(value.clone());
            return Err(Declined);
        };
        if matches!(layout, Layout::Leaf) {
            return Ok(false);
        }
        self.leaf(class)?;
        let slot = |name: &Bound<'py, PyAny>| value.getattr(name.cast::<PyString>().ok()?).ok();
        match layout {
            Layout::Leaf => unreachable!("it has returned"),
            Layout::Dict => self.attributes(value, depth)?,
            Layout::NamedTuple => {
                self.tuple(value.cast().map_err(|_| Declined)?, depth)?;
                self.opcode(op::NEWOBJ);
            }
            Layout::Reduced => {
                let reduced = value.call_method1(self.reducer_name, (5,));
                let arguments = reduced.and_then(|it| it.get_item(1)).map_err(|_| Declined)?;
                self.tuple(arguments.cast().map_err(|_| Declined)?, depth)?;
                self.opcode(op::REDUCE);
            }
            Layout::Slots(names) => {
                self.opcode_with(op::EMPTY_TUPLE, &[op::NEWOBJ, op::NONE, op::EMPTY_DICT, op::MARK]);
                for name in names {
                    self.write(&name, depth)?;
                    self.write(&slot(&name).ok_or(Declined)?, depth)?;
                }
                self.opcode_with(op::SETITEMS, &[op::TUPLE2, op::BUILD]);
            }
            Layout::Fields(names) => {
                self.opcode_with(op::EMPTY_TUPLE, &[op::NEWOBJ, op::EMPTY_LIST]);
                let write = |writer: &mut Self, name| writer.write(&slot(&name).ok_or(Declined)?, depth);
                self.in_runs(names.iter(), op::APPENDS, write)?;
                self.opcode(op::BUILD);
            }
        }
        Ok(true)
    }

    fn attributes(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> Written {
        self.opcode_with(op::EMPTY_TUPLE, &[op::NEWOBJ]);
        // SAFETY: the instance is alive, and this gives a new reference or sets an error.
        let attributes = unsafe {
            Bound::from_owned_ptr_or_err(
                value.py(),
                ffi::PyObject_GenericGetDict(value.as_ptr(), std::ptr::null_mut()),
            )
        };
        let attributes = attributes.map_err(|_| Declined)?;
        // A dict that several instances have as their own needs a reducer.
        let attributes = attributes.cast_exact::<PyDict>().ok().filter(|it| reference_count(it) == 2);
        let attributes = attributes.ok_or(Declined)?;
        if !attributes.is_empty() {
            self.dict(attributes, depth)?;
            self.opcode(op::BUILD);
        }
        Ok(())
    }

    fn leaf(&mut self, value: &Bound<'py, PyAny>) -> Written {
        if let Some(&(place @ Place::Leaf(_), _)) = self.outline.places.get(&value.as_ptr().addr()) {
            return self.gap(Gap::Recall(place));
        }
        // A leaf costs a little more here than in a plain pickle.
        let number = self.outline.leaves.len();
        if self.memo.is_none() && number > 32 + self.outline.count / 4 {
            return Err(Declined);
        }
        self.outline.leaves.push(value.clone().unbind());
        self.set_place(value, Place::Leaf(number as u32));
        self.gap(Gap::Recall(Place::Leaf(number as u32)))
    }

    fn integer(&mut self, number: i64) {
        let bytes = number.to_le_bytes();
        match number {
            0..=0xff => self.opcode_with(op::BININT1, &bytes[..1]),
            0x100..=0xffff => self.opcode_with(op::BININT2, &bytes[..2]),
            _ if i32::try_from(number).is_ok() => self.opcode_with(op::BININT, &bytes[..4]),
            _ => {
                let len = (64 - (number ^ (number >> 63)).leading_zeros()) as u8 / 8 + 1;
                self.opcode(op::LONG1);
                self.opcode_with(len, &bytes[..len.into()]);
            }
        }
    }

    fn length(&mut self, len: usize, short: u8, long: u8) -> Written {
        match u8::try_from(len) {
            Ok(len) => self.opcode_with(short, &[len]),
            Err(_) => self.opcode_with(long, &u32::try_from(len).map_err(|_| Declined)?.to_le_bytes()),
        }
        Ok(())
    }

    fn set_place(&mut self, value: &Bound<'py, PyAny>, place: Place) {
        self.outline.places.insert(value.as_ptr().addr(), (place, value.clone().unbind()));
    }

    #[expect(clippy::unnecessary_wraps, reason = "it ends the writing of an object")]
    fn gap(&mut self, gap: Gap) -> Written {
        self.outline.gaps.push((self.outline.opcodes.len(), gap));
        Ok(())
    }

    fn opcode(&mut self, opcode: u8) {
        self.outline.opcodes.push(opcode);
    }

    #[inline]
    fn opcode_with(&mut self, opcode: u8, rest: &[u8]) {
        self.opcode(opcode);
        self.outline.opcodes.extend_from_slice(rest);
    }
}

fn is_text(value: &Bound<'_, PyAny>) -> bool {
    value.is_exact_instance_of::<PyString>() || value.is_exact_instance_of::<PyBytes>()
}
