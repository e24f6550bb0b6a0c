//! The small, immutable values that travel without a pickler.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyFloat, PyInt, PyString};
use serde::{Deserialize, Serialize};

/// Anything longer takes a path that copies it only once.
const MAX_PLAIN_BYTES: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Plain<'a> {
    None,
    Bool(bool),
    Int(i64),
    Float(f64),
    Str(&'a str),
    Bytes(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl<'a> Plain<'a> {
    /// Subclasses are not plain.
    pub fn of(value: &'a Bound<'_, PyAny>) -> Option<Self> {
        if let Ok(int) = value.cast_exact::<PyInt>() {
            int.extract().ok().map(Self::Int)
        } else if value.is_none() {
            Some(Self::None)
        } else if let Ok(float) = value.cast_exact::<PyFloat>() {
            Some(Self::Float(float.value()))
        } else if let Ok(boolean) = value.cast_exact::<PyBool>() {
            Some(Self::Bool(boolean.is_true()))
        } else if let Ok(text) = value.cast_exact::<PyString>() {
            (text.len().ok()? <= MAX_PLAIN_BYTES).then(|| text.to_str().ok().map(Self::Str))?
        } else {
            let bytes = value.cast_exact::<PyBytes>().ok()?.as_bytes();
            (bytes.len() <= MAX_PLAIN_BYTES).then_some(Self::Bytes(bytes))
        }
    }

    pub fn to_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        match self {
            Self::None => Ok(py.None().into_bound(py)),
            Self::Bool(boolean) => boolean.into_bound_py_any(py),
            Self::Int(int) => int.into_bound_py_any(py),
            Self::Float(float) => float.into_bound_py_any(py),
            Self::Str(text) => text.into_bound_py_any(py),
            Self::Bytes(bytes) => bytes.into_bound_py_any(py),
        }
    }
}
