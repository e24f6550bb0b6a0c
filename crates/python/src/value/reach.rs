//! The walk over all that a value leads to. See `tenure._inspection.reach`.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{
    PyBool, PyBytes, PyCode, PyComplex, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PyString, PyType,
};
use rustc_hash::FxHashMap;

use super::heap::{each_part, reference_count};
use crate::worker::has_finalizer;

/// By `id` and level by level, the values and their parts, but for numbers and strings.
///
/// It enters neither the `leaves`, nor the instances of a class for which `is_open` has `False`. With `only`, it
/// returns just the objects whose `id` is in one of those sets, and the instances of that class.
#[pyfunction]
pub fn objects_in<'py>(
    values: &Bound<'py, PyAny>,
    leaves: Option<&Bound<'py, PyAny>>,
    is_open: &Bound<'py, PyAny>,
    only: Option<(Vec<Bound<'py, PyFrozenSet>>, Bound<'py, PyAny>)>,
) -> PyResult<Bound<'py, PyDict>> {
    let (found, mut seen, mut open_classes) =
        (PyDict::new(values.py()), FxHashMap::default(), FxHashMap::default());
    let mut level =
        values.try_iter()?.filter(|it| !it.as_ref().is_ok_and(is_atom)).collect::<PyResult<Vec<_>>>()?;
    let mut is_first_level = true;
    while !level.is_empty() {
        for object in std::mem::take(&mut level) {
            // Without a third reference, besides its parent's and this one, it cannot be met again.
            let (address, class) = (object.as_ptr().addr(), object.get_type());
            if (is_first_level || reference_count(&object) > 2)
                && seen.insert(address, object.clone()).is_some()
            {
                continue;
            }
            let has_id = |ids: &Bound<'py, PyFrozenSet>| ids.contains(address).unwrap_or(true);
            if only.as_ref().is_none_or(|(ids, kind)| kind.is(&class) || ids.iter().any(has_id)) {
                found.set_item(address, &object)?;
            }
            let key = class.as_ptr().addr();
            let may_enter = match open_classes.get(&key) {
                Some(&(known, _)) => known,
                None => open_classes.entry(key).or_insert((is_open.get_item(&class)?.is_truthy()?, class)).0,
            };
            if may_enter && !leaves.map_or(Ok(false), |it| it.contains(address))? {
                each_part(&object, |part| level.extend((!is_atom(part)).then(|| part.clone())));
            }
        }
        is_first_level = false;
    }
    Ok(found)
}

/// Whether it leads to fewer objects than this, apart from classes.
#[pyfunction]
pub fn is_smaller_than(value: &Bound<'_, PyAny>, count: usize) -> bool {
    let (mut waiting, mut met) = (vec![value.clone()], 0);
    while let Some(object) = waiting.pop().filter(|_| met < count) {
        let len = (object.is_exact_instance_of::<PyList>() || object.is_exact_instance_of::<PyDict>())
            .then(|| object.len().unwrap_or(count));
        if len >= Some(count) {
            return false;
        }
        each_part(&object, |part| {
            met += 1;
            waiting.extend((met < count && !part.is_instance_of::<PyType>()).then(|| part.clone()));
        });
    }
    met < count
}

/// Whether dropping these values may run a finalizer, or the callback of a weak reference. It may wrongly say yes.
/// It enters no class, module or function's globals, which the task's function or the worker usually keeps.
pub fn may_run_code_when_dropped(py: Python<'_>, values: &[Bound<'_, PyAny>]) -> PyResult<bool> {
    const MOST_OBJECTS: usize = 1000;
    static FUNCTION: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    static WEAK_COUNT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let (mut waiting, mut met) = (values.to_vec(), 0);
    while let Some(object) = waiting.pop() {
        if object.is_instance_of::<PyType>() || object.is_instance_of::<PyModule>() {
            continue;
        }
        if object.get_type().is(FUNCTION.import(py, "types", "FunctionType")?) {
            let kept =
                [object.getattr(intern!(py, "__globals__"))?, object.getattr(intern!(py, "__builtins__"))?];
            each_part(&object, |part| {
                if !is_atom(part) && !part.is_instance_of::<PyCode>() && !kept.iter().any(|it| it.is(part)) {
                    met += 1;
                    waiting.push(part.clone());
                }
            });
            continue;
        }
        let weak_count = WEAK_COUNT.import(py, "weakref", "getweakrefcount")?.call1((&object,))?;
        if met > MOST_OBJECTS || has_finalizer(object.get_type().as_borrowed()) || weak_count.is_truthy()? {
            return Ok(true);
        }
        each_part(&object, |part| {
            met += usize::from(!is_atom(part));
            waiting.extend((met <= MOST_OBJECTS + 1 && !is_atom(part)).then(|| part.clone()));
        });
    }
    Ok(met > MOST_OBJECTS)
}

#[inline]
pub(super) fn is_atom(value: &Bound<'_, PyAny>) -> bool {
    value.is_exact_instance_of::<PyFloat>()
        || value.is_exact_instance_of::<PyString>()
        || value.is_exact_instance_of::<PyInt>()
        || value.is_none()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_exact_instance_of::<PyComplex>()
}
