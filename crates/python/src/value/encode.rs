//! Takes a value apart into a header and the pieces that follow it, without copying any large piece.
#![allow(unsafe_code)]

use pyo3::buffer::PyUntypedBuffer;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyType};
use tenure_codec::{Form, Header, Layout};
use tenure_core::ResultId;

use super::plain;
use crate::handle::{self, Mention, ObjectRef};

/// What the runtime's pickler makes of a value.
pub struct Pickled {
    pub pickle: Py<PyBytes>,
    pub handles: Vec<Py<ObjectRef>>,
    buffers: Vec<PyUntypedBuffer>,
}

impl Pickled {
    pub fn value(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        static DUMP: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        Self::from_parts(DUMP.import(value.py(), "tenure._pickling", "dump_value")?.call1((value,))?)
    }

    /// It leaves no buffers out.
    pub fn function(function: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::from_parts(
            function.py().import("tenure._pickling")?.call_method1("dump_function", (function,))?,
        )
    }

    /// A pickle with no buffers, whose handles travel apart from it.
    pub fn bare(pickle: Py<PyBytes>) -> Self {
        Self { pickle, handles: Vec::new(), buffers: Vec::new() }
    }

    fn from_parts(parts: Bound<'_, PyAny>) -> PyResult<Self> {
        let (pickle, buffers, handles): (_, Vec<Bound<'_, PyAny>>, _) = parts.extract()?;
        let buffers = buffers.iter().map(PyUntypedBuffer::get).collect::<PyResult<_>>()?;
        Ok(Self { pickle, handles, buffers })
    }
}

pub struct Encoded {
    header: Vec<u8>,
    body: Body,
    mentions: Vec<Mention>,
    handles: Vec<Py<ObjectRef>>,
}

enum Body {
    Empty,
    Bytes(Py<PyBytes>),
    Array(PyUntypedBuffer),
    Pickle(Py<PyBytes>, Vec<PyUntypedBuffer>),
}

impl Encoded {
    pub fn new(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        if let Some(plain) = plain::of(value) {
            Ok(Self::assemble(Form::Plain(plain), Body::Empty, Vec::new(), Vec::new()))
        } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            Ok(Self::assemble(Form::Bytes, Body::Bytes(bytes.clone().unbind()), Vec::new(), Vec::new()))
        } else if let Some((form, buffer)) = as_array(value) {
            Ok(Self::assemble(form, Body::Array(buffer), Vec::new(), Vec::new()))
        } else {
            Self::from_pickled(value.py(), Pickled::value(value)?)
        }
    }

    pub fn from_pickled(py: Python<'_>, Pickled { pickle, handles, buffers }: Pickled) -> PyResult<Self> {
        let buffer_lens = buffers.iter().map(PyUntypedBuffer::len_bytes).collect();
        let form = Form::Pickle { pickle_len: pickle.as_bytes(py).len(), buffer_lens };
        Ok(Self::assemble(form, Body::Pickle(pickle, buffers), handle::mentions(&handles)?, handles))
    }

    fn assemble(form: Form<'_>, body: Body, mentions: Vec<Mention>, handles: Vec<Py<ObjectRef>>) -> Self {
        let header = Header { mentions, form };
        let bytes = postcard::to_extend(&header, Vec::with_capacity(32)).expect("a Vec takes any header");
        Self { header: bytes, body, mentions: header.mentions, handles }
    }

    pub fn layout(&self, py: Python<'_>) -> Layout<'_> {
        let layout = Layout::new(&self.header);
        match &self.body {
            Body::Empty => layout,
            Body::Bytes(bytes) => layout.then_bytes(bytes.as_bytes(py)),
            Body::Array(buffer) => layout.then_buffers([contents(buffer)]),
            Body::Pickle(pickle, buffers) => {
                layout.then_pickle(pickle.as_bytes(py)).then_buffers(buffers.iter().map(contents))
            }
        }
    }

    pub fn live_handles(&self) -> impl Iterator<Item = ResultId> {
        handle::live(&self.mentions)
    }

    pub fn into_handles(self) -> Vec<Py<ObjectRef>> {
        self.handles
    }
}

fn contents(buffer: &PyUntypedBuffer) -> &[u8] {
    assert!(buffer.is_c_contiguous() || buffer.is_fortran_contiguous());
    if buffer.len_bytes() == 0 {
        return &[];
    }
    // SAFETY: the memory is contiguous, and its exporter can neither free nor move it while `buffer` lives.
    // It is only copied and hashed, so a program that writes to it meanwhile garbles just its own value.
    unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) }
}

/// Recognises a plain `numpy.ndarray` of numbers, without importing NumPy.
fn as_array(value: &Bound<'_, PyAny>) -> Option<(Form<'static>, PyUntypedBuffer)> {
    let py = value.py();
    if !is_ndarray(&value.get_type()) {
        return None;
    }
    let dtype = value.getattr(intern!(py, "dtype")).ok()?;
    if !dtype.getattr(intern!(py, "metadata")).ok()?.is_none() {
        return None;
    }
    let buffer = PyUntypedBuffer::get(value).ok()?;
    let dtype = match buffer.format().to_bytes() {
        [code] if b"?bBhHiIlLqQefd".contains(code) => char::from(*code),
        b"Zf" => 'F',
        b"Zd" => 'D',
        _ => return None,
    };
    let is_fortran = !buffer.is_c_contiguous();
    (!is_fortran || buffer.is_fortran_contiguous())
        .then(|| (Form::Array { dtype, shape: buffer.shape().into(), is_fortran }, buffer))
}

fn is_ndarray(class: &Bound<'_, PyType>) -> bool {
    static NDARRAY: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    match NDARRAY.get(class.py()) {
        Some(ndarray) => class.is(ndarray),
        None if class.fully_qualified_name().is_ok_and(|name| name == "numpy.ndarray") => {
            class.is(NDARRAY.get_or_init(class.py(), || class.clone().unbind()))
        }
        None => false,
    }
}
