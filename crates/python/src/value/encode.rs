//! Takes a value apart into a header and the pieces that follow it, without copying any large piece.
#![allow(unsafe_code)]

use pyo3::buffer::PyUntypedBuffer;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyType};
use tenure_codec::{Digesting, Form, Header, Layout};
use tenure_core::{Checksum, Digest, ResultId};

use super::{is_smaller_than, pickle_built_in, plain};
use crate::doubt;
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
        Self::from_parts(
            DUMP.import(value.py(), "tenure._script_globals.arguments", "dump")?.call1((value,))?,
        )
    }

    /// For a task's result that no rebuild is compared with.
    fn unverified(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        static DUMP: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if let Some(pickled) = Self::small_and_built_in(value)? {
            return Ok(pickled);
        }
        let dump = DUMP.import(value.py(), "tenure._script_globals.arguments", "dump_unverified")?;
        Self::from_parts(dump.call1((value,))?)
    }

    /// What the Python picklers make of a result such as a pair of numbers, which takes them longer than a whole task.
    fn small_and_built_in(value: &Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        const MOST_OBJECTS: usize = 256;
        let pickle = if is_smaller_than(value, MOST_OBJECTS) { pickle_built_in(value)? } else { None };
        Ok(pickle.map(|it| Self::bare(it.unbind())))
    }

    /// It leaves no buffers out.
    pub fn function(function: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::from_parts(
            function.py().import("tenure._functions.sending")?.call_method1("dump_function", (function,))?,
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
    comparison: Comparison,
    /// A type in the value whose pickles may differ although its values are equal.
    opaque_type: Option<Box<str>>,
    /// Whether it is a task's result, and a rebuild would be compared with it.
    is_inspected: bool,
}

/// What the value's digest is taken from.
enum Comparison {
    /// Its checksum: it has only one encoding, or will never be compared with a rebuild.
    Checksum,
    /// The objects in its pickle.
    Pickle,
    /// Its canonical form. This Python callable returns the digest, or the name of a type that prevents it.
    Canonical(Py<PyAny>),
}

#[derive(FromPyObject)]
enum CanonicalDigest {
    Taken(u64),
    PreventedBy(String),
}

enum Body {
    Empty,
    Bytes(Py<PyBytes>),
    Array(PyUntypedBuffer),
    Pickle(Py<PyBytes>, Vec<PyUntypedBuffer>),
}

impl Encoded {
    pub fn new(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::without_pickle(value).map_or_else(|| Self::from_pickled(value.py(), Pickled::value(value)?), Ok)
    }

    /// For a task's result that no rebuild is compared with.
    pub fn unverified(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        let pickle = || Self::from_pickled(value.py(), Pickled::unverified(value)?);
        Self::without_pickle(value).map_or_else(pickle, Ok)
    }

    /// For a task's result that a rebuild would be compared with.
    pub fn inspected(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        Ok(Self { is_inspected: true, ..Self::comparable(value, true)? })
    }

    /// Its digest equals that of any equal value, unless it has an opaque type.
    pub(super) fn comparable(value: &Bound<'_, PyAny>, is_output: bool) -> PyResult<Self> {
        static FOR_READERS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        static FOR_DIGEST: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = value.py();
        if let Some(mut encoded) = Self::without_pickle(value) {
            if matches!(&encoded.body, Body::Array(buffer) if !buffer.is_c_contiguous()) {
                let digest = py.import("tenure._values.digests")?.call_method1("array_digester", (value,))?;
                encoded.comparison = Comparison::Canonical(digest.unbind());
            }
            return Ok(encoded);
        }
        if is_output && let Some(pickled) = Pickled::small_and_built_in(value)? {
            return Ok(Self { comparison: Comparison::Pickle, ..Self::from_pickled(py, pickled)? });
        }
        let dump = if is_output {
            FOR_READERS.import(py, "tenure._script_globals.arguments", "dump_result")?
        } else {
            FOR_DIGEST.import(py, "tenure._values.digests", "dump_result")?
        };
        let (parts, canonical_digest, opaque_type): (_, Option<_>, Option<String>) =
            dump.call1((value,))?.extract()?;
        Ok(Self {
            comparison: canonical_digest.map_or(Comparison::Pickle, Comparison::Canonical),
            opaque_type: opaque_type.map(String::into_boxed_str),
            ..Self::from_pickled(py, Pickled::from_parts(parts)?)?
        })
    }

    fn without_pickle(value: &Bound<'_, PyAny>) -> Option<Self> {
        let (form, body) = if let Some(plain) = plain::of(value) {
            (Form::Plain(plain), Body::Empty)
        } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            (Form::Bytes, Body::Bytes(bytes.clone().unbind()))
        } else {
            as_array(value)
                .filter(|_| !has_serializer(value))
                .map(|(form, buffer)| (form, Body::Array(buffer)))?
        };
        Some(Self::assemble(form, body, Vec::new(), Vec::new()))
    }

    pub fn from_pickled(py: Python<'_>, Pickled { pickle, handles, buffers }: Pickled) -> PyResult<Self> {
        let buffer_lens = buffers.iter().map(PyUntypedBuffer::len_bytes).collect();
        let form = Form::Pickle { pickle_len: pickle.as_bytes(py).len(), buffer_lens };
        crate::holds::load_again(py, handles.iter().map(Py::get), None)?;
        Ok(Self::assemble(form, Body::Pickle(pickle, buffers), handle::mentions(&handles)?, handles))
    }

    fn assemble(form: Form<'_>, body: Body, mentions: Vec<Mention>, handles: Vec<Py<ObjectRef>>) -> Self {
        let header = Header { mentions, form };
        let bytes = postcard::to_extend(&header, Vec::with_capacity(32)).expect("a Vec takes any header");
        let (comparison, opaque_type) = (Comparison::Checksum, None);
        Self {
            header: bytes,
            body,
            mentions: header.mentions,
            handles,
            comparison,
            opaque_type,
            is_inspected: false,
        }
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

    /// How the layout is to be written.
    pub fn digesting(&self) -> Digesting {
        if matches!(self.comparison, Comparison::Pickle) { Digesting::Meaning } else { Digesting::Bytes }
    }

    /// The digest of the copy that has this checksum. `of_pickle` is what writing that copy returned.
    pub fn digest(
        &mut self,
        py: Python<'_>,
        checksum: Checksum,
        of_pickle: Option<Digest>,
    ) -> PyResult<Digest> {
        let Comparison::Canonical(take_digest) = &self.comparison else {
            return Ok(of_pickle.unwrap_or(Digest(checksum.0)));
        };
        let digest = match take_digest.call0(py)?.extract(py)? {
            CanonicalDigest::Taken(digest) => digest,
            CanonicalDigest::PreventedBy(name) => {
                self.opaque_type.get_or_insert(name.into());
                return Ok(Digest(checksum.0));
            }
        };
        // That read the original buffers. If another thread has changed them, it does not describe the copy.
        let layout = self.layout(py);
        let is_unchanged = py.detach(|| layout.hasher().digest()) == checksum.0;
        Ok(Digest(if is_unchanged { digest } else { checksum.0 }))
    }

    /// Why the value itself gives cause to keep a copy. Ask after `digest`, which may find an opaque type.
    pub fn doubt(&self, py: Python<'_>) -> Option<Box<str>> {
        if let Some(name) = &self.opaque_type {
            return Some(format!("it contains a {name}").into());
        }
        let (body, buffers): (&[u8], &[_]) = match &self.body {
            _ if !self.is_inspected => return None,
            Body::Empty => (&self.header, &[]),
            Body::Bytes(bytes) => (bytes.as_bytes(py), &[]),
            Body::Array(buffer) => (contents(buffer), &[]),
            Body::Pickle(pickle, buffers) => (pickle.as_bytes(py), buffers),
        };
        // Wider numbers hold no text, and searching them would slow the commonest results.
        let is_numbers = matches!(&self.body, Body::Array(buffer) if buffer.item_size() > 1);
        if is_numbers { None } else { doubt::of_bytes(buffers.iter().map(contents).chain([body])) }
    }

    pub fn take_opaque_type(&mut self) -> Option<Box<str>> {
        self.opaque_type.take()
    }

    pub fn live_handles(&self) -> impl Iterator<Item = ResultId> {
        handle::live(&self.mentions)
    }

    pub fn into_handles(self) -> Vec<Py<ObjectRef>> {
        self.handles
    }
}

pub(super) fn contents(buffer: &PyUntypedBuffer) -> &[u8] {
    assert!(buffer.is_c_contiguous() || buffer.is_fortran_contiguous());
    if buffer.len_bytes() == 0 {
        return &[];
    }
    // SAFETY: the memory is contiguous, and its exporter can neither free nor move it while `buffer` lives.
    // It is only copied and hashed, so a program that writes to it meanwhile garbles just its own value.
    unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) }
}

/// Recognises a plain `numpy.ndarray` of numbers, without importing NumPy.
pub(super) fn as_array(value: &Bound<'_, PyAny>) -> Option<(Form<'static>, PyUntypedBuffer)> {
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

/// If that cannot be told, the value is left to the pickler, which asks again.
fn has_serializer(value: &Bound<'_, PyAny>) -> bool {
    static SERIALIZERS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let table = SERIALIZERS.import(value.py(), "tenure._interpreter.reducers", "SERIALIZERS");
    table.and_then(|it| it.contains(value.get_type())).unwrap_or(true)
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
