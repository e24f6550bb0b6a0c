//! Turns the parts of one object into a hash, and a list of the mutable objects among them.
//!
//! `tenure._inspection.digests.contents` decides, once for each class, how its instances are read. This reads the numbers,
//! texts, containers and plain instances of which large data consists, and asks that module for the parts of the rest.
#![allow(unsafe_code)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use memchr::memmem;
use parking_lot::Mutex;
use pyo3::exceptions::{PyAttributeError, PyException, PyRecursionError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyComplex, PyDict, PyFloat, PyInt, PyList, PyString};
use pyo3::{PyTraverseError, PyVisit, ffi, intern};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// An immutable value with more levels is a node, which keeps the stack shallow.
const DEEPEST_FOLD: usize = 24;

pub type Object<'py> = Bound<'py, PyAny>;
pub type PartList<'py> = SmallVec<[Object<'py>; 12]>;
/// Notes what an object refers to. It is called before that is read, so that no change falls in between.
pub type Hold<'a, 'py> = &'a mut dyn FnMut(&Object<'py>) -> PyResult<()>;

/// See the class of that name in Python.
#[derive(FromPyObject)]
pub struct Plan {
    kind: Py<PyAny>,
    is_members: bool,
    pub is_memory: bool,
    pub is_hashed_by_identity: bool,
    pub has_cached_properties: bool,
    read_value: Option<Py<PyAny>>,
    is_plain: bool,
    read_base: Option<Py<PyAny>>,
    has_dict: bool,
    slots: Vec<(Py<PyAny>, Py<PyAny>)>,
    skipped: Py<PyAny>,
    skips_nothing: bool,
}

/// What an object has in itself.
#[derive(Default)]
pub struct Reading<'py> {
    pub label: u64,
    /// Each with its position. The members of a set have the same one.
    pub children: SmallVec<[(u64, Object<'py>); 4]>,
    /// A frozenset of the job's modules whose definitions it names.
    pub needs: Option<Object<'py>>,
    /// How many levels of immutable values are folded into it.
    height: usize,
}

struct Folded {
    label: u64,
    needs: Option<Py<PyAny>>,
    height: usize,
    has_root: bool,
}

/// By address, each value with what it was folded to, or `None` if it is a node.
type Folds = FxHashMap<usize, (Py<PyAny>, Option<Folded>)>;

#[derive(Default)]
struct Memo {
    plans: FxHashMap<usize, Arc<Plan>>,
    folded: Folds,
    remembered: Folds,
}

#[pyclass(module = "tenure._native", frozen)]
pub struct Encoder {
    roots: Vec<Vec<u8>>,
    /// It grows whenever a text with one of those goes into a label.
    pub roots_met: AtomicU64,
    /// The addresses of the objects of which `local` names an attribute.
    exempt: FxHashSet<usize>,
    /// It is never held while Python code runs.
    memo: Mutex<Memo>,
}

#[pymethods]
impl Encoder {
    #[new]
    fn new(roots: Vec<Vec<u8>>, exempt: Vec<usize>) -> Self {
        Self { roots, roots_met: 0.into(), exempt: exempt.into_iter().collect(), memo: Mutex::default() }
    }

    /// Gives `content` the label and the children of these parts, and adds to its needs.
    fn encode<'py>(
        &self,
        contents: Object<'py>,
        parts: Vec<Object<'py>>,
        content: Object<'py>,
    ) -> PyResult<()> {
        let py = contents.py();
        let mut reading = Encoding::new(self, contents).of_parts(&parts)?;
        content.setattr(intern!(py, "label"), reading.label)?;
        if reading.needs.is_some() {
            reading.need(content.getattr(intern!(py, "needs"))?)?;
            content.setattr(intern!(py, "needs"), reading.needs)?;
        }
        content.setattr(intern!(py, "children"), reading.children.into_vec())
    }

    /// `None` unless it is a dict, a list or a plain instance.
    fn parts_of_plain<'py>(
        &self,
        contents: Object<'py>,
        object: Object<'py>,
        hold: Object<'py>,
    ) -> PyResult<Option<Vec<Object<'py>>>> {
        let parts =
            Encoding::new(self, contents).parts_of_plain(&object, &mut |it| hold.call1((it,)).map(drop));
        Ok(parts?.map(SmallVec::into_vec))
    }

    /// Lets go of the values that it has folded. With `remembers`, they take the place of the remembered ones.
    fn forget_values(&self, remembers: bool) {
        let mut memo = self.memo.lock();
        let mut dropped = std::mem::take(&mut memo.folded);
        if remembers {
            std::mem::swap(&mut dropped, &mut memo.remembered);
        }
        drop(memo);
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        let Some(memo) = self.memo.try_lock() else { return Ok(()) };
        for plan in memo.plans.values() {
            visit.call(&plan.kind)?;
            plan.slots.iter().try_for_each(|it| visit.call(&it.1))?;
        }
        memo.folded.values().chain(memo.remembered.values()).try_for_each(|it| visit.call(&it.0))
    }
}

enum Failure {
    TooDeep,
    Raised(PyErr),
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Self {
        Self::Raised(error)
    }
}

/// A tag for the kind of a part, and its value or a hash of that.
type Token = [u8; 9];

fn token(tag: u8, value: u64) -> Token {
    let mut token = [tag; 9];
    token[1..].copy_from_slice(&value.to_le_bytes());
    token
}

impl<'py> Reading<'py> {
    fn need(&mut self, modules: Object<'py>) -> PyResult<()> {
        self.needs = Some(match self.needs.take() {
            Some(own) if !own.is(&modules) => own.bitor(modules)?,
            _ => modules,
        });
        Ok(())
    }
}

/// An encoder at work, with the `Contents` that owns it.
pub struct Encoding<'a, 'py> {
    encoder: &'a Encoder,
    contents: Object<'py>,
    /// The addresses of `sys.path`, `sys.argv` and `sys.modules`.
    of_the_interpreter: [*mut ffi::PyObject; 3],
}

impl<'a, 'py> Encoding<'a, 'py> {
    pub fn new(encoder: &'a Encoder, contents: Object<'py>) -> Self {
        // SAFETY: the GIL is held, and the results are only compared.
        let of_the_interpreter =
            [c"path", c"argv", c"modules"].map(|it| unsafe { ffi::PySys_GetObject(it.as_ptr()) });
        Self { encoder, contents, of_the_interpreter }
    }

    pub fn plan_for(&self, object: &Object<'py>) -> PyResult<Arc<Plan>> {
        if let Some(plan) = self.encoder.memo.lock().plans.get(&object.get_type_ptr().addr()) {
            return Ok(Arc::clone(plan));
        }
        let plan = self.contents.call_method1(intern!(object.py(), "plan_for"), (object.get_type(),))?;
        let plan = Arc::new(plan.extract::<Plan>()?);
        self.encoder.memo.lock().plans.entry(plan.kind.as_ptr().addr()).or_insert_with(|| Arc::clone(&plan));
        Ok(plan)
    }

    pub fn of_parts(&self, parts: &[Object<'py>]) -> PyResult<Reading<'py>> {
        self.encode(parts, 0).map_err(|failure| match failure {
            Failure::TooDeep => PyRecursionError::new_err("it has too many levels"),
            Failure::Raised(error) => error,
        })
    }

    pub fn parts_of_plain(
        &self,
        object: &Object<'py>,
        hold: Hold<'_, 'py>,
    ) -> PyResult<Option<PartList<'py>>> {
        let (py, mut parts) = (object.py(), PartList::new());
        if let Ok(dict) = object.cast_exact::<PyDict>() {
            hold(object)?;
            parts.push(intern!(py, "dict").as_any().clone());
            dict.iter().for_each(|(key, value)| parts.extend([key, value]));
        } else if let Ok(list) = object.cast_exact::<PyList>() {
            hold(object)?;
            parts.push(intern!(py, "list").as_any().clone());
            parts.extend(list);
        } else {
            let plan = self.plan_for(object)?;
            if !plan.is_plain {
                return Ok(None);
            }
            parts.extend([plan.kind.bind(py).clone(), py.None().into_bound(py)]);
            self.add_attributes(object, &plan, hold, &mut parts)?;
            parts[1] = (parts.len() - 2).into_pyobject(py)?.into_any();
            if let Some(read) = &plan.read_base {
                parts.extend(read.bind(py).call1((object,))?.cast_into::<PyList>()?);
            }
        }
        Ok(Some(parts))
    }

    fn add_attributes(
        &self,
        object: &Object<'py>,
        plan: &Plan,
        hold: Hold<'_, 'py>,
        parts: &mut PartList<'py>,
    ) -> PyResult<()> {
        let py = object.py();
        // SAFETY: the object has room for a dict. This makes that, which is a change, so it comes before the hold.
        let own = plan.has_dict.then(|| unsafe {
            Bound::from_owned_ptr_or_err(
                py,
                ffi::PyObject_GenericGetDict(object.as_ptr(), std::ptr::null_mut()),
            )
        });
        let own = own.transpose()?;
        hold(object)?;
        let is_exempt = self.encoder.exempt.contains(&object.as_ptr().addr());
        let is_ordinary = own.as_ref().is_none_or(|it| it.is_exact_instance_of::<PyDict>());
        if plan.skips_nothing && plan.slots.is_empty() && is_ordinary && !is_exempt {
            parts.extend(own); // The dict is a node, since a variable may share it.
            return Ok(());
        }
        let mut attributes = SmallVec::<[_; 8]>::new();
        if let Some(own) = own {
            hold(&own)?;
            attributes.extend(own.cast_into::<PyDict>()?);
        }
        for (name, read) in &plan.slots {
            match read.bind(py).call1((object,)) {
                Err(error) if error.is_instance_of::<PyAttributeError>(py) => {}
                value => attributes.push((name.bind(py).clone(), value?)),
            }
        }
        let skipped = match is_exempt {
            true => self.contents.call_method1(intern!(py, "skipped_in"), (object,))?,
            false => plan.skipped.bind(py).clone(),
        };
        for (name, value) in attributes {
            if !skipped.contains(&name)? {
                parts.extend([name, value]);
            }
        }
        Ok(())
    }

    fn encode(&self, parts: &[Object<'py>], depth: usize) -> Result<Reading<'py>, Failure> {
        let (mut reading, mut tokens) =
            (Reading::default(), SmallVec::<[Token; 24]>::with_capacity(parts.len()));
        for (position, part) in (0..).zip(parts) {
            tokens.push(self.token_of(part, position, &mut reading, depth)?);
        }
        reading.label = xxh3_64(tokens.as_flattened());
        Ok(reading)
    }

    fn token_of(
        &self,
        part: &Object<'py>,
        position: u64,
        reading: &mut Reading<'py>,
        depth: usize,
    ) -> Result<Token, Failure> {
        if let Some(token) = self.token_of_atom(part)? {
            return Ok(token);
        }
        let plan = if self.is_ordinary_container(part)? { None } else { Some(self.plan_for(part)?) };
        let folded = match plan {
            Some(plan) if plan.is_members => {
                let mut tokens = Vec::new();
                for member in part.get_item(0)?.try_iter()? {
                    tokens.push(self.token_of(&member?, position, reading, depth)?);
                }
                tokens.sort_unstable();
                return Ok(token(b'{', xxh3_64(tokens.as_flattened())));
            }
            Some(plan) if !plan.is_plain && !plan.is_memory => self.fold(part, &plan, depth)?,
            _ => None,
        };
        let Some(Folded { label, needs, height, has_root }) = folded else {
            reading.children.push((position, part.clone()));
            return Ok(token(b'>', 0));
        };
        if has_root {
            self.encoder.roots_met.fetch_add(1, Relaxed);
        }
        reading.height = reading.height.max(height + 1);
        needs.map(|it| reading.need(it.into_bound(part.py()))).transpose()?;
        Ok(token(b'(', label))
    }

    fn token_of_atom(&self, part: &Object<'py>) -> PyResult<Option<Token>> {
        let py = part.py();
        Ok(Some(if let Ok(text) = part.cast_exact::<PyString>() {
            token(b's', self.hash_of_text(text, true)?)
        } else if part.is_exact_instance_of::<PyInt>() {
            match part.extract::<i64>() {
                Ok(number) => token(b'i', number.cast_unsigned()),
                Err(_) => {
                    token(b'l', self.hash_of_text(part.call_method1("__format__", ("x",))?.cast()?, false)?)
                }
            }
        } else if let Ok(number) = part.cast_exact::<PyFloat>() {
            token(b'f', number.value().to_bits())
        } else if part.is_none() || part.is(py.Ellipsis()) {
            token(b'n', part.is_none().into())
        } else if let Ok(flag) = part.cast_exact::<PyBool>() {
            token(b't', flag.is_true().into())
        } else if let Ok(bytes) = part.cast_exact::<PyBytes>() {
            token(b'b', xxh3_64(bytes.as_bytes()))
        } else if let Ok(number) = part.cast_exact::<PyComplex>() {
            token(b'c', xxh3_64([number.real(), number.imag()].map(f64::to_le_bytes).as_flattened()))
        } else {
            return Ok(None);
        }))
    }

    fn hash_of_text(&self, text: &Bound<'py, PyString>, may_have_a_root: bool) -> PyResult<u64> {
        let with_surrogates;
        let bytes = if let Ok(text) = text.to_str() {
            text.as_bytes()
        } else {
            with_surrogates =
                text.call_method1("encode", ("utf-8", "surrogatepass"))?.cast_into::<PyBytes>()?;
            with_surrogates.as_bytes()
        };
        let is_in_it = |root: &Vec<u8>| root.len() <= bytes.len() && memmem::find(bytes, root).is_some();
        if may_have_a_root && self.encoder.roots.iter().any(is_in_it) {
            self.encoder.roots_met.fetch_add(1, Relaxed);
            return self.hash_of_text(self.contents.call_method1("without_root", (text,))?.cast()?, false);
        }
        Ok(xxh3_64(bytes))
    }

    /// Whether it is a dict or a list that surely is the program's own.
    fn is_ordinary_container(&self, part: &Object<'py>) -> PyResult<bool> {
        Ok(!self.of_the_interpreter.contains(&part.as_ptr())
            && match part.cast_exact::<PyDict>() {
                Ok(dict) => !dict.contains(intern!(part.py(), "__name__"))?,
                Err(_) => part.is_exact_instance_of::<PyList>(),
            })
    }

    /// `None` for a node. The answer does not depend on the path by which the value was reached.
    fn fold(&self, value: &Object<'py>, plan: &Plan, depth: usize) -> Result<Option<Folded>, Failure> {
        let (py, key) = (value.py(), value.as_ptr().addr());
        let copy = |it: &Folded| Folded { needs: it.needs.as_ref().map(|it| it.clone_ref(py)), ..*it };
        let memo = self.encoder.memo.lock();
        let known =
            memo.folded.get(&key).or_else(|| memo.remembered.get(&key)).map(|it| it.1.as_ref().map(copy));
        drop(memo);
        let folded = match known {
            Some(folded) => folded,
            None if depth > DEEPEST_FOLD => return Err(Failure::TooDeep),
            None => {
                let folded = match self.read_value(value, plan, depth) {
                    Err(Failure::TooDeep) if depth == 0 => return Ok(None),
                    // As a node, it is reported with the reason.
                    Err(Failure::Raised(error)) if error.is_instance_of::<PyException>(py) => None,
                    other => other?,
                };
                let entry = (value.clone().unbind(), folded.as_ref().map(copy));
                let replaced = self.encoder.memo.lock().folded.insert(key, entry);
                drop(replaced);
                folded
            }
        };
        match folded {
            Some(it) if depth + it.height > DEEPEST_FOLD => Err(Failure::TooDeep),
            _ => Ok(folded),
        }
    }

    fn read_value(&self, value: &Object<'py>, plan: &Plan, depth: usize) -> Result<Option<Folded>, Failure> {
        let py = value.py();
        let (parts, needs): (Option<Vec<Object<'py>>>, Option<Object<'py>>) = match &plan.read_value {
            Some(read) => (Some(read.bind(py).call1((value,))?.extract()?), None),
            None => self.contents.call_method1(intern!(py, "parts_of_value"), (value,))?.extract()?,
        };
        let Some(parts) = parts else { return Ok(None) };
        let roots_met = self.encoder.roots_met.load(Relaxed);
        let mut reading = self.encode(&parts, depth + 1)?;
        let has_root = self.encoder.roots_met.load(Relaxed) != roots_met;
        needs.map(|it| reading.need(it)).transpose()?;
        let Reading { label, children, needs, height } = reading;
        Ok(children.is_empty().then(|| Folded { label, needs: needs.map(Bound::unbind), height, has_root }))
    }
}
