//! The one format on every connection: a 32-bit length, a postcard header, and then any raw payload.
//!
//! These are plain functions over bytes. A length is checked against a limit and never allocated for:
//! buffers grow only as bytes arrive.

use std::io;

use serde::{Deserialize, Serialize};

pub const PREFIX_BYTES: usize = 4;

/// A peer that knows the secret broke the protocol. The connection is dropped.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("a frame or batch of {0} bytes is over the limit")]
    TooLong(usize),
    #[error("a frame cannot be decoded: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0}")]
    Unexpected(&'static str),
}

impl From<Violation> for io::Error {
    fn from(violation: Violation) -> Self {
        Self::new(io::ErrorKind::InvalidData, violation)
    }
}

/// Appends a frame. `payload` appends whatever follows the header.
pub fn encode<T>(out: &mut Vec<u8>, header: &impl Serialize, payload: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_BYTES]);
    postcard::to_io(header, &mut *out).expect("headers are plain data");
    let outcome = payload(out);
    set_length(&mut out[start..], 0);
    outcome
}

/// Appends all of a frame but its payload, which must come next.
pub fn encode_head(out: &mut Vec<u8>, header: &impl Serialize, payload_bytes: usize) {
    let start = out.len();
    encode(out, header, |_| ());
    set_length(&mut out[start..], payload_bytes);
}

fn set_length(frame: &mut [u8], bytes_to_come: usize) {
    let len =
        u32::try_from(frame.len() - PREFIX_BYTES + bytes_to_come).expect("every limit is far below 4 GiB");
    frame[..PREFIX_BYTES].copy_from_slice(&len.to_le_bytes());
}

/// The body of the frame that `bytes` starts with, once all of it is there.
pub fn first(bytes: &[u8], limit_bytes: usize) -> Result<Option<&[u8]>, Violation> {
    let Some((prefix, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let len = u32::from_le_bytes(*prefix) as usize;
    if len > limit_bytes { Err(Violation::TooLong(len)) } else { Ok(rest.get(..len)) }
}

/// A body's header and payload.
pub fn decode<'a, Header: Deserialize<'a>>(body: &'a [u8]) -> Result<(Header, &'a [u8]), Violation> {
    Ok(postcard::take_from_bytes(body)?)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tenure_core::{FromHead, Message, ToHead};

    use super::*;
    use crate::greeting::Purpose;

    #[test]
    fn a_length_over_the_limit_is_refused_before_its_bytes_come() {
        assert_eq!(first(&[0xff; 4], 1024), Err(Violation::TooLong(u32::MAX as usize)));
    }

    proptest! {
        #[test]
        fn a_frame_is_read_back_once_it_is_whole(header: u64, payload: Vec<u8>) {
            let mut bytes = Vec::new();
            encode(&mut bytes, &header, |out| out.extend_from_slice(&payload));
            for cut in 0..bytes.len() {
                prop_assert_eq!(first(&bytes[..cut], 1024), Ok(None));
            }
            prop_assert_eq!(decode(first(&bytes, 1024)?.unwrap())?, (header, &payload[..]));
        }

        #[test]
        fn noise_never_panics_a_decoder(noise in prop::collection::vec(prop_oneof![0..8u8, any::<u8>()], 0..200)) {
            let _ = decode::<Vec<Message>>(&noise);
            let _ = decode::<ToHead>(&noise);
            let _ = decode::<FromHead>(&noise);
            let _ = decode::<Purpose>(&noise);
        }
    }
}
