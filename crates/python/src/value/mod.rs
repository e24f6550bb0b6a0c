//! Python's values as bytes, in the layout of [`tenure_codec`].
//!
//! Which form a value takes depends only on the value, and it is decoded one way only, so a task sees the
//! same input wherever that came from.

mod decode;
mod encode;
pub mod plain;
mod source;

use pyo3::prelude::*;
pub use tenure_codec::Digesting;

pub use self::decode::{decode, handle_at, mentions_in, unpickle};
pub use self::encode::{Encoded, Pickled};
pub use self::source::Source;

/// The digest that `value` would have as a task's result. Two values that differ in it fail verification.
#[pyfunction]
pub fn digest(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    let encoded = Encoded::new(value)?;
    let (blob, meaning) = encoded.layout(value.py()).to_blob(Digesting::Meaning);
    Ok(meaning.map_or_else(|| tenure_store::checksum(&blob).0, |digest| digest.0))
}
