//! The small, immutable values that travel without a pickler.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyFloat, PyInt, PyString};
use tenure_codec::Plain;

/// Anything longer takes a path that copies it only once.
const MAX_PLAIN_BYTES: usize = 4096;

/// Subclasses are not plain.
pub fn of<'a>(value: &'a Bound<'_, PyAny>) -> Option<Plain<'a>> {
    if let Ok(int) = value.cast_exact::<PyInt>() {
        int.extract().ok().map(Plain::Int)
    } else if value.is_none() {
        Some(Plain::None)
    } else if let Ok(float) = value.cast_exact::<PyFloat>() {
        Some(Plain::Float(float.value()))
    } else if let Ok(boolean) = value.cast_exact::<PyBool>() {
        Some(Plain::Bool(boolean.is_true()))
    } else if let Ok(text) = value.cast_exact::<PyString>() {
        (text.len().ok()? <= MAX_PLAIN_BYTES).then(|| text.to_str().ok().map(Plain::Str))?
    } else {
        let bytes = value.cast_exact::<PyBytes>().ok()?.as_bytes();
        (bytes.len() <= MAX_PLAIN_BYTES).then_some(Plain::Bytes(bytes))
    }
}

pub fn to_python<'py>(py: Python<'py>, plain: Plain<'_>) -> PyResult<Bound<'py, PyAny>> {
    match plain {
        Plain::None => Ok(py.None().into_bound(py)),
        Plain::Bool(boolean) => boolean.into_bound_py_any(py),
        Plain::Int(int) => int.into_bound_py_any(py),
        Plain::Float(float) => float.into_bound_py_any(py),
        Plain::Str(text) => text.into_bound_py_any(py),
        Plain::Bytes(bytes) => bytes.into_bound_py_any(py),
    }
}
