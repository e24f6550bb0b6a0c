//! Whether anything else can change a value, as reference counts show. The items of a batch are kept apart with this.
//!
//! A value is *private* if each of its mutable parts has one reference, which is its parent's. Only a value that is
//! not known to be private needs a copy, so a doubt costs time and never decides a value.

use std::ops::Range;
use std::time::{Duration, Instant};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyIterator, PyList, PyMemoryView, PyTuple};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Buffer;
use super::heap::{each_part, reference_count};
use super::reach::is_atom;
use crate::signs::Signs;

/// A deeper value counts as shared, to spare the stack.
const DEEPEST: usize = 100;

/// A constant with more parts is remembered, since every item may refer to it.
const FEW_PARTS: usize = 64;

/// What the instances of a class are like. The numbers are those of `tenure._batches.copies.Kind`.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Constant,
    /// Immutable, but its parts may not be.
    Frozen,
    /// Mutable, and the collector sees all its parts.
    Open,
    Array,
    Opaque,
}

#[pyclass(module = "tenure._native")]
pub struct Sharing {
    kind_of: Py<PyAny>,
    copy: Py<PyAny>,
    /// Both tables go by address, and keep their objects so that no address is used again.
    kinds: FxHashMap<usize, (Kind, Py<PyAny>)>,
    large_constants: FxHashMap<usize, Py<PyAny>>,
    visit_count: usize,
}

#[pymethods]
impl Sharing {
    #[new]
    fn new(kind_of: Py<PyAny>, copy: Py<PyAny>) -> Self {
        let (kinds, large_constants) = Default::default();
        Self { kind_of, copy, kinds, large_constants, visit_count: 0 }
    }

    /// Whether it may have a mutable part.
    fn may_change(&mut self, value: &Bound<'_, PyAny>) -> PyResult<bool> {
        Ok(!self.is_private(value, false, 0)?)
    }

    /// Appends `function`'s value for each row of the columns, until there are no more or the time is up.
    ///
    /// Each argument and each value is private, or is replaced by a copy. If `should_stop` returns true after a
    /// call, so does this. `between` has some signs, and what to call if they do not hold after a row's call. That may stop it too.
    #[pyo3(signature = (seconds, function, columns, values, should_stop, between=None))]
    fn run_for<'py>(
        &mut self,
        seconds: f64,
        function: &Bound<'py, PyAny>,
        mut columns: Vec<(Bound<'py, PyIterator>, bool)>,
        values: &Bound<'py, PyList>,
        should_stop: Option<&Bound<'py, PyAny>>,
        between: Option<(Bound<'py, Signs>, Bound<'py, PyAny>)>,
    ) -> PyResult<bool> {
        let (py, due) = (function.py(), Instant::now() + Duration::from_secs_f64(seconds));
        loop {
            let mut row = SmallVec::<[_; 4]>::new();
            for (column, needs_copies) in &mut columns {
                let Some(item) = column.next().transpose()? else { return Ok(false) };
                row.push(if *needs_copies { self.private(item)? } else { item });
            }
            let value = function.call1(PyTuple::new(py, row)?)?;
            let value = self.private(value)?;
            let is_last = match &between {
                Some((signs, end_row)) => signs.get().have_changed(py)? && end_row.call0()?.is_truthy()?,
                None => false,
            };
            values.append(value)?;
            if is_last || should_stop.map_or(Ok(false), |it| it.call0()?.is_truthy())? {
                return Ok(true);
            }
            if Instant::now() >= due {
                return Ok(false);
            }
        }
    }
}

impl Sharing {
    fn private<'py>(&mut self, value: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        if self.is_private(&value, true, 0)? { Ok(value) } else { self.copy.bind(value.py()).call1((value,)) }
    }

    /// `has_private_parent` is false under a tuple that others hold, since they reach the value through that.
    fn is_private(
        &mut self,
        value: &Bound<'_, PyAny>,
        has_private_parent: bool,
        depth: usize,
    ) -> PyResult<bool> {
        let kind = self.kind(value)?;
        if kind == Kind::Constant {
            return Ok(true);
        }
        // A part has its parent's reference, and the one that this walk has taken.
        let is_alone = has_private_parent && reference_count(value) == if depth == 0 { 1 } else { 2 };
        match kind {
            Kind::Frozen if self.large_constants.contains_key(&value.as_ptr().addr()) => return Ok(true),
            Kind::Array => return Ok(is_alone && has_private_memory(value)?),
            Kind::Frozen if depth < DEEPEST => {}
            Kind::Open if depth < DEEPEST && is_alone && !has_weak_references(value)? => {}
            _ => return Ok(false),
        }
        let count_before = self.visit_count;
        let mut parts = SmallVec::<[_; 16]>::new();
        each_part(value, |part| {
            self.visit_count += 1;
            parts.extend((!is_atom(part)).then(|| part.clone()));
        });
        for part in parts {
            if !self.is_private(&part, is_alone, depth + 1)? {
                return Ok(false);
            }
        }
        if !is_alone && self.visit_count - count_before > FEW_PARTS {
            self.large_constants.insert(value.as_ptr().addr(), value.clone().unbind());
        }
        Ok(true)
    }

    fn kind(&mut self, value: &Bound<'_, PyAny>) -> PyResult<Kind> {
        if is_atom(value) {
            return Ok(Kind::Constant);
        }
        if let Some((kind, _)) = self.kinds.get(&value.get_type_ptr().addr()) {
            return Ok(*kind);
        }
        let class = value.get_type().into_any();
        let number: usize = self.kind_of.bind(value.py()).call1((&class,))?.extract()?;
        let kind = [Kind::Constant, Kind::Frozen, Kind::Open, Kind::Array, Kind::Opaque][number];
        self.kinds.insert(class.as_ptr().addr(), (kind, class.unbind()));
        Ok(kind)
    }
}

/// Yields a range of a list's items. The list gives up each, or its reference would make the item look shared.
#[pyclass(module = "tenure._native")]
pub struct Drain(Py<PyList>, Range<usize>);

#[pymethods]
impl Drain {
    #[new]
    fn new(list: Py<PyList>, start: usize, stop: usize) -> Self {
        Self(list, start..stop)
    }

    fn __iter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __next__<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (list, Some(at)) = (self.0.bind(py), self.1.next()) else { return Ok(None) };
        let item = list.get_item(at)?;
        list.set_item(at, py.None())?;
        Ok(Some(item))
    }
}

fn has_weak_references(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    static COUNT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if value.is_exact_instance_of::<PyList>() || value.is_exact_instance_of::<PyDict>() {
        return Ok(false);
    }
    COUNT.import(value.py(), "weakref", "getweakrefcount")?.call1((value,))?.is_truthy()
}

/// Whether an array has no objects, and its memory is either read-only or out of every other array's reach.
fn has_private_memory(array: &Bound<'_, PyAny>) -> PyResult<bool> {
    let py = array.py();
    if array.getattr(intern!(py, "dtype"))?.getattr(intern!(py, "hasobject"))?.is_truthy()? {
        return Ok(false);
    }
    let (mut view, mut is_alone) = (array.clone(), true);
    loop {
        let mut base = view.getattr(intern!(py, "base"))?;
        if base.is_none() {
            return Ok(is_alone
                && view.getattr(intern!(py, "flags"))?.getattr(intern!(py, "owndata"))?.is_truthy()?);
        }
        if !base.get_type().is(array.get_type()) {
            if base.is_exact_instance_of::<PyMemoryView>() {
                base = base.getattr(intern!(py, "obj"))?;
            }
            return Ok(
                base.is_exact_instance_of::<Buffer>() || (is_alone && base.is_exact_instance_of::<PyBytes>())
            );
        }
        is_alone &= reference_count(&base) == 2;
        view = base;
    }
}
