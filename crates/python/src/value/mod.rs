//! Python's values as bytes.
//!
//! ```text
//! header (postcard) | pickle or raw bytes | padding | buffer | padding | buffer ...
//! ```
//!
//! Each buffer starts at a multiple of 64 bytes, and is read in place. Which [`Form`] a value takes depends
//! only on the value, and it is decoded one way only, so a task sees the same input wherever that came from.

mod canonical;
mod decode;
mod encode;
mod layout;
mod plain;
mod source;

use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tenure_core::ALIGNMENT_BYTES;

pub use self::decode::{decode, handle_at, table_of, unpickle};
pub use self::encode::{Encoded, Pickled};
pub use self::layout::Digesting;
pub use self::plain::Plain;
pub use self::source::Source;
use crate::handle::Listed;

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    /// It comes first, so that it can be read alone.
    table: Vec<Listed>,
    #[serde(borrow)]
    form: Form<'a>,
}

#[derive(Serialize, Deserialize)]
enum Form<'a> {
    #[serde(borrow)]
    Plain(Plain<'a>),
    /// All that follows the header.
    Bytes,
    /// A contiguous NumPy array of numbers, in one buffer. `dtype` is NumPy's one-letter code.
    Array {
        dtype: char,
        shape: SmallVec<[usize; 4]>,
        is_fortran: bool,
    },
    Pickle {
        pickle_len: usize,
        buffer_lens: Vec<usize>,
    },
}

fn aligned(offset: usize) -> usize {
    offset.next_multiple_of(ALIGNMENT_BYTES as usize)
}

/// The digest that `value` would have as a task's result. Two values that differ in it fail verification.
#[pyfunction]
pub fn digest(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    let encoded = Encoded::new(value)?;
    let (blob, meaning) = encoded.layout(value.py()).to_blob(Digesting::Meaning);
    Ok(meaning.map_or_else(|| tenure_store::checksum(&blob).0, |digest| digest.0))
}
