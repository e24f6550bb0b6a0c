//! Turns bytes back into a value. Its handles are made first, by the caller, who knows their cover.

use std::cell::RefCell;

use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyList, PyMemoryView, PyTuple};

use super::{Form, Header, Source, aligned};
use crate::handle::{Listed, ObjectRef};

const WELL_FORMED: &str = "a value is checked against its checksum wherever it travels";

thread_local! {
    /// The handles of the pickle that this thread is loading.
    static HANDLES: RefCell<Vec<Py<ObjectRef>>> = const { RefCell::new(Vec::new()) };
}

/// The handles inside a value.
pub fn table_of(source: &Source) -> Vec<Listed> {
    postcard::from_bytes(source.bytes()).expect(WELL_FORMED)
}

pub fn decode(py: Python<'_>, source: Source, handles: Vec<Py<ObjectRef>>) -> PyResult<Bound<'_, PyAny>> {
    let size = source.bytes().len();
    let (header, body): (Header<'_>, _) = postcard::take_from_bytes(source.bytes()).expect(WELL_FORMED);
    let body_start = size - body.len();
    match header.form {
        Form::Plain(plain) => plain.to_python(py),
        Form::Bytes => Ok(PyBytes::new(py, body).into_any()),
        Form::Array { dtype, shape, is_fortran } => {
            static NDARRAY: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
            let buffer = source.share().buffer(aligned(body_start)..size);
            let order = if is_fortran { intern!(py, "F") } else { intern!(py, "C") };
            let arguments = (PyTuple::new(py, shape)?, dtype, buffer, 0, py.None(), order);
            NDARRAY.import(py, "numpy", "ndarray")?.call1(arguments)
        }
        Form::Pickle { pickle_len, buffer_lens } => {
            let source = source.share();
            let mut end = body_start + pickle_len;
            let pickle = Bound::new(py, source.buffer(body_start..end))?;
            let buffers = PyList::empty(py);
            for len in buffer_lens {
                let start = aligned(end);
                end = start + len;
                buffers.append(PyMemoryView::from(Bound::new(py, source.buffer(start..end))?.as_any())?)?;
            }
            unpickle(&pickle, Some(buffers), handles)
        }
    }
}

/// Loads what the runtime's pickler made.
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
