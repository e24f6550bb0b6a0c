//! Turns bytes back into a value. Its handles are made first, by the caller, who knows their cover.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use pyo3::exceptions::{PyBufferError, PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyMemoryView, PyTuple};
use tenure_codec::{Header, Parts};

use super::{Source, heap, plain};
use crate::errors;
use crate::handle::{Mention, ObjectRef};

/// What `tenure._values.pickling` writes after a pickle's last opcode, where neither `pickle` nor the digest reads.
const WANTS_PRIVATE_MEMORY: &[u8] = b"private";

/// A shorter pickle has too few objects to set off the collector more than once or twice.
const MANY_OBJECTS_BYTES: usize = 32 << 10;

thread_local! {
    /// The handles of the pickle that this thread is loading.
    static HANDLES: RefCell<Vec<Py<ObjectRef>>> = const { RefCell::new(Vec::new()) };
    static OTHER_LOADS: RefCell<Option<Py<PyAny>>> = const { RefCell::new(None) };
}

/// The handles inside a value.
pub fn mentions_in(source: &Source) -> PyResult<Vec<Mention>> {
    let mentions = Header::read_mentions(source.bytes()).map_err(errors::malformed)?;
    Ok(Mention::rename_all(mentions, source.renames()))
}

/// Whether loading this value runs no Python code. A pickle can call only what it has looked up by one of these opcodes.
pub fn is_inert(value: &[u8]) -> bool {
    const STACK_GLOBAL: u8 = 0x93;
    const EXTENSIONS: std::ops::RangeInclusive<u8> = 0x82..=0x84;
    Parts::read(value).is_ok_and(|parts| match parts {
        Parts::Pickle { pickle, .. } => {
            !value[pickle].iter().any(|it| *it == STACK_GLOBAL || EXTENSIONS.contains(it))
        }
        _ => true,
    })
}

pub fn decode(py: Python<'_>, source: Source, handles: Vec<Py<ObjectRef>>) -> PyResult<Bound<'_, PyAny>> {
    match Parts::read(source.bytes()).map_err(errors::malformed)? {
        Parts::Plain(value) => plain::to_python(py, value),
        Parts::Bytes(bytes) => heap::joined(py, bytes.len(), |write| write(bytes)).map(Bound::into_any),
        Parts::Array { dtype, shape, is_fortran, buffer } => {
            static NDARRAY: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
            let buffer = source.share().buffer(buffer);
            let order = if is_fortran { intern!(py, "F") } else { intern!(py, "C") };
            let arguments = (PyTuple::new(py, shape)?, dtype, buffer, 0, py.None(), order);
            NDARRAY.import(py, "numpy", "ndarray")?.call1(arguments)
        }
        Parts::Pickle { pickle, buffers } if pickle.len() > MANY_OBJECTS_BYTES => {
            heap::without_collecting(py, || load_pickle(py, &source.share(), pickle, &buffers, handles))
        }
        Parts::Pickle { pickle, buffers } => load_pickle(py, &source.share(), pickle, &buffers, handles),
    }
}

/// Gives it read-only buffers, unless the pickler asked for private ones or it cannot be loaded from those.
fn load_pickle<'py>(
    py: Python<'py>,
    source: &Arc<Source>,
    pickle: Range<usize>,
    buffers: &[Range<usize>],
    handles: Vec<Py<ObjectRef>>,
) -> PyResult<Bound<'py, PyAny>> {
    let wants_private_memory = source.bytes()[pickle.clone()].ends_with(WANTS_PRIVATE_MEMORY);
    let pickle = Bound::new(py, source.buffer(pickle))?.into_any();
    if !wants_private_memory {
        let views = PyList::empty(py);
        for buffer in buffers {
            views.append(PyMemoryView::from(Bound::new(py, source.buffer(buffer.clone()))?.as_any())?)?;
        }
        match unpickle(&pickle, Some(views), handles.iter().map(|handle| handle.clone_ref(py)).collect()) {
            Err(error) if !buffers.is_empty() && may_refuse_read_only_memory(py, &error) => {}
            loaded => return loaded,
        }
    }
    let views = PyList::empty(py);
    for buffer in source.private_buffers(buffers) {
        views.append(PyMemoryView::from(Bound::new(py, buffer)?.as_any())?)?;
    }
    unpickle(&pickle, Some(views), handles)
}

/// As NumPy, Cython, `ctypes` and `memoryview` do. Another error may be a signal handler's, which comes only once.
fn may_refuse_read_only_memory(py: Python<'_>, error: &PyErr) -> bool {
    error.is_instance_of::<PyValueError>(py)
        || error.is_instance_of::<PyTypeError>(py)
        || error.is_instance_of::<PyBufferError>(py)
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
    let other = OTHER_LOADS.with_borrow(|it| it.as_ref().map(|it| it.bind(py).clone()));
    let loads = other.map_or_else(|| LOADS.import(py, "pickle", "loads").cloned(), Ok)?;
    let keywords = PyDict::new(py);
    keywords.set_item(intern!(py, "buffers"), buffers)?;
    // Unpickling runs the user's code, which may itself read a value.
    let outer = HANDLES.replace(handles);
    let value = loads.call((pickle,), Some(&keywords));
    drop(HANDLES.replace(outer));
    value
}

/// Has this thread call the function in place of `pickle.loads`, until it is given `None`.
#[pyfunction]
pub fn unpickle_with(loads: Option<Py<PyAny>>) {
    drop(OTHER_LOADS.replace(loads));
}

/// What the runtime's pickler turns a handle into.
#[pyfunction]
pub fn handle_at(py: Python<'_>, index: usize) -> PyResult<Py<ObjectRef>> {
    HANDLES
        .with_borrow(|handles| handles.get(index).map(|handle| handle.clone_ref(py)))
        .ok_or_else(|| PyValueError::new_err("Only tenure itself can load this pickle."))
}
