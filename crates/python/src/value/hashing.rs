//! The hashing that `tenure._values.digests` needs for values that are compared in a canonical form.

use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tenure_codec::{Form, Header, Layout, canonical};
use xxhash_rust::xxh3::Xxh3Default;

use super::encode::{Encoded, as_array, contents};

/// The digest that `value` would have as a task's result. Two values that differ in it fail verification.
#[pyfunction]
pub fn digest(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    let mut encoded = Encoded::comparable(value, false)?;
    let (blob, of_pickle) = encoded.layout(value.py()).to_blob(encoded.digesting());
    Ok(encoded.digest(value.py(), tenure_store::checksum(&blob), of_pickle)?.0)
}

/// If `value` is a plain array of numbers, the checksum that its copy in C order would have in the store.
#[pyfunction]
pub fn digest_array(value: &Bound<'_, PyAny>) -> PyResult<Option<u64>> {
    let Some((Form::Array { dtype, shape, .. }, _)) = as_array(value) else { return Ok(None) };
    let header = Header { mentions: Vec::new(), form: Form::Array { dtype, shape, is_fortran: false } };
    let header = postcard::to_stdvec(&header).expect("a Vec takes any header");
    let hasher = Layout::new(&header).then_buffers([&[][..]]).hasher();
    let pieces = value.py().import("tenure._values.canonical")?.call_method1("c_order_pieces", (value,))?;
    finish(hasher, &pieces).map(Some)
}

#[pyfunction]
pub fn digest_pickle(pickle: &[u8], buffer_hashes: Vec<u64>) -> Option<u64> {
    canonical::digest(pickle, &buffer_hashes).map(|digest| digest.0)
}

/// The hash of the bytes of an iterable's buffers, which does not depend on where one ends and the next begins.
#[pyfunction]
pub fn hash_pieces(pieces: &Bound<'_, PyAny>) -> PyResult<u64> {
    finish(Xxh3Default::new(), pieces)
}

fn finish(mut hasher: Xxh3Default, pieces: &Bound<'_, PyAny>) -> PyResult<u64> {
    for piece in pieces.try_iter()? {
        let buffer = PyUntypedBuffer::get(&piece?)?;
        if !buffer.is_c_contiguous() {
            return Err(PyValueError::new_err("Only contiguous buffers can be hashed."));
        }
        let bytes = contents(&buffer);
        pieces.py().detach(|| hasher.update(bytes));
    }
    Ok(hasher.digest())
}
