//! A value's header, and where it says that the rest lies.
//!
//! ```text
//! header (postcard) | pickle or raw bytes | padding | buffer | padding | buffer ...
//! ```
//!
//! Each buffer starts at a multiple of 64 bytes, so that it can be read in place.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tenure_core::{ALIGNMENT_BYTES, Refusal, Renames, ResultId};

use crate::Malformed;

/// A handle as it travels inside a value, arguments or code.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Mention {
    Live(ResultId),
    Dead(ResultId, Refusal),
}

impl Mention {
    /// Puts twins in place of the handles that have been handed over since these were written.
    pub fn rename_all(mut mentions: Vec<Self>, renames: &Renames) -> Vec<Self> {
        for mention in &mut mentions {
            if let Self::Live(id) = mention {
                *id = renames.apply(*id);
            }
        }
        mentions
    }

    pub fn live(self) -> Option<ResultId> {
        match self {
            Self::Live(id) => Some(id),
            Self::Dead(..) => None,
        }
    }
}

/// The small, immutable values that travel without a pickler.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Plain<'a> {
    None,
    Bool(bool),
    Int(i64),
    Float(f64),
    Str(&'a str),
    Bytes(#[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Serialize, Deserialize)]
pub struct Header<'a> {
    /// It comes first, so that it can be read alone.
    pub mentions: Vec<Mention>,
    #[serde(borrow)]
    pub form: Form<'a>,
}

#[derive(Serialize, Deserialize)]
pub enum Form<'a> {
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

impl Header<'_> {
    /// The handles inside a value.
    pub fn read_mentions(value: &[u8]) -> Result<Vec<Mention>, Malformed> {
        Ok(postcard::from_bytes(value)?)
    }
}

/// A value's [`Form`], with its pieces found. Every range lies within the value.
pub enum Parts<'a> {
    Plain(Plain<'a>),
    Bytes(&'a [u8]),
    Array { dtype: char, shape: SmallVec<[usize; 4]>, is_fortran: bool, buffer: Range<usize> },
    Pickle { pickle: Range<usize>, buffers: Vec<Range<usize>> },
}

impl<'a> Parts<'a> {
    pub fn read(value: &'a [u8]) -> Result<Self, Malformed> {
        let (header, body): (Header<'a>, _) = postcard::take_from_bytes(value)?;
        let body_start = value.len() - body.len();
        let piece = |start: usize, len| match start.checked_add(len) {
            Some(end) if end <= value.len() => Ok(start..end),
            _ => Err(Malformed::Overrun),
        };
        Ok(match header.form {
            Form::Plain(plain) => Self::Plain(plain),
            Form::Bytes => Self::Bytes(body),
            Form::Array { dtype, shape, is_fortran } => {
                let start = aligned(body_start);
                let buffer = piece(start, value.len().saturating_sub(start))?;
                Self::Array { dtype, shape, is_fortran, buffer }
            }
            Form::Pickle { pickle_len, buffer_lens } => {
                let pickle = piece(body_start, pickle_len)?;
                let mut end = pickle.end;
                let next = |len| piece(aligned(end), len).inspect(|buffer| end = buffer.end);
                Self::Pickle { pickle, buffers: buffer_lens.into_iter().map(next).collect::<Result<_, _>>()? }
            }
        })
    }
}

pub(crate) fn aligned(offset: usize) -> usize {
    offset.next_multiple_of(ALIGNMENT_BYTES as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digesting, Layout};

    fn header(pickle_len: usize, buffer_lens: Vec<usize>) -> Vec<u8> {
        postcard::to_stdvec(&Header { mentions: Vec::new(), form: Form::Pickle { pickle_len, buffer_lens } })
            .unwrap()
    }

    #[test]
    fn pieces_are_found_where_they_were_written_and_any_cut_is_an_error() {
        let (header, pieces) = (header(2, vec![3, 0, 1]), [&b"one"[..], b"", b"3"]);
        let (value, _) =
            Layout::new(&header).then_pickle(b"N.").then_buffers(pieces).to_blob(Digesting::Bytes);
        let Ok(Parts::Pickle { pickle, buffers }) = Parts::read(&value) else { panic!("it is a pickle") };
        assert_eq!(&value[pickle], b"N.");
        assert!(buffers.into_iter().map(|buffer| &value[buffer]).eq(pieces));
        assert!((0..value.len()).all(|cut| Parts::read(&value[..cut]).is_err()));
    }

    #[test]
    fn a_length_that_would_wrap_is_an_error() {
        for value in [header(usize::MAX, Vec::new()), header(0, vec![usize::MAX])] {
            assert_eq!(Parts::read(&value).err(), Some(Malformed::Overrun));
        }
    }
}
