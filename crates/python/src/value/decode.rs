//! Turns bytes back into a value. Its handles are made first, by the caller, who knows their cover.

use std::cell::RefCell;

use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyList, PyMemoryView, PyTuple};
use tenure_codec::{Header, Parts};

use super::{Source, plain};
use crate::errors;
use crate::handle::{Mention, ObjectRef};

thread_local! {
    /// The handles of the pickle that this thread is loading.
    static HANDLES: RefCell<Vec<Py<ObjectRef>>> = const { RefCell::new(Vec::new()) };
}

/// The handles inside a value.
pub fn mentions_in(source: &Source) -> PyResult<Vec<Mention>> {
    Header::read_mentions(source.bytes()).map_err(errors::malformed)
}

pub fn decode(py: Python<'_>, source: Source, handles: Vec<Py<ObjectRef>>) -> PyResult<Bound<'_, PyAny>> {
    match Parts::read(source.bytes()).map_err(errors::malformed)? {
        Parts::Plain(value) => plain::to_python(py, value),
        Parts::Bytes(bytes) => Ok(PyBytes::new(py, bytes).into_any()),
        Parts::Array { dtype, shape, is_fortran, buffer } => {
            static NDARRAY: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
            let buffer = source.share().buffer(buffer);
            let order = if is_fortran { intern!(py, "F") } else { intern!(py, "C") };
            let arguments = (PyTuple::new(py, shape)?, dtype, buffer, 0, py.None(), order);
            NDARRAY.import(py, "numpy", "ndarray")?.call1(arguments)
        }
        Parts::Pickle { pickle, buffers } => {
            let source = source.share();
            let views = PyList::empty(py);
            for buffer in buffers {
                views.append(PyMemoryView::from(Bound::new(py, source.buffer(buffer))?.as_any())?)?;
            }
            unpickle(Bound::new(py, source.buffer(pickle))?.as_any(), Some(views), handles)
        }
    }
}

/// Loads what the runtime's pickler made.
#[pyfunction]
pub fn unpickle<'py>(
    pickle: &Bound<'py, PyAny>,
    buffers: Option<Bound<'py, PyList>>,
    handles: Vec<Py<ObjectRef>>,
) -> PyResult<Bound<'py, PyAny>> {
    static LOADS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = pickle.py();
    let loads = LOADS.import(py, "pickle", "loads")?;
    let keywords = PyDict::new(py);
    keywords.set_item(intern!(py, "buffers"), buffers)?;
    // Unpickling runs the user's code, which may itself read a value.
    let outer = HANDLES.replace(handles);
    let value = loads.call((pickle,), Some(&keywords));
    drop(HANDLES.replace(outer));
    value
}

/// What the runtime's pickler turns a handle into.
#[pyfunction]
pub fn handle_at(py: Python<'_>, index: usize) -> PyResult<Py<ObjectRef>> {
    HANDLES
        .with_borrow(|handles| handles.get(index).map(|handle| handle.clone_ref(py)))
        .ok_or_else(|| PyValueError::new_err("Only tenure itself can load this pickle."))
}
