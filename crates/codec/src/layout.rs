//! A value's bytes as borrowed pieces, which can be written out and digested without the GIL.

use std::convert::Infallible;

use smallvec::SmallVec;
use tenure_core::{ALIGNMENT_BYTES, Blob, Digest};
use xxhash_rust::xxh3::Xxh3Default;

use crate::canonical;
use crate::value::aligned;

/// Small enough that bytes read for the copy are still in the cache for the digest.
const STRIDE_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Digesting {
    /// The checksum will do, because the value will not be compared with a rebuild.
    Bytes,
    Meaning,
}

#[derive(Default)]
pub struct Layout<'a> {
    header: &'a [u8],
    body: &'a [u8],
    body_is_pickle: bool,
    buffers: SmallVec<[&'a [u8]; 1]>,
}

impl<'a> Layout<'a> {
    pub fn new(header: &'a [u8]) -> Self {
        Self { header, ..Self::default() }
    }

    pub fn then_bytes(self, body: &'a [u8]) -> Self {
        Self { body, ..self }
    }

    pub fn then_pickle(self, body: &'a [u8]) -> Self {
        Self { body, body_is_pickle: true, ..self }
    }

    pub fn then_buffers(self, buffers: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self { buffers: buffers.into_iter().collect(), ..self }
    }

    pub fn size(&self) -> u64 {
        let start = self.header.len() + self.body.len();
        self.buffers.iter().fold(start, |end, buffer| aligned(end) + buffer.len()) as u64
    }

    /// Hands every byte to `sink`, in order. Returns the digest, unless the checksum serves as one.
    pub fn write<E>(
        &self,
        digesting: Digesting,
        mut sink: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Option<Digest>, E> {
        let needs_digest = self.body_is_pickle && digesting == Digesting::Meaning;
        sink(self.header)?;
        sink(self.body)?;
        let mut end = self.header.len() + self.body.len();
        let mut buffer_hashes = Vec::new();
        for buffer in &self.buffers {
            sink(&[0; ALIGNMENT_BYTES as usize][..aligned(end) - end])?;
            end = aligned(end) + buffer.len();
            if needs_digest {
                buffer_hashes.push(write_and_hash(buffer, &mut sink)?);
            } else {
                sink(buffer)?;
            }
        }
        Ok(needs_digest.then(|| canonical::digest(self.body, &buffer_hashes)).flatten())
    }

    pub fn to_blob(&self, digesting: Digesting) -> (Blob, Option<Digest>) {
        let mut bytes = Vec::with_capacity(self.size() as usize);
        let Ok(digest) = self.write(digesting, |piece| {
            bytes.extend_from_slice(piece);
            Ok::<_, Infallible>(())
        });
        (bytes.into(), digest)
    }
}

fn write_and_hash<E>(buffer: &[u8], sink: &mut impl FnMut(&[u8]) -> Result<(), E>) -> Result<u64, E> {
    let mut hasher = Xxh3Default::new();
    for stride in buffer.chunks(STRIDE_BYTES) {
        sink(stride)?;
        hasher.update(stride);
    }
    Ok(hasher.digest())
}
