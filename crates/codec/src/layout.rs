//! A value's bytes as borrowed pieces, which can be written out and digested without the GIL.

use std::convert::Infallible;

use smallvec::SmallVec;
use tenure_core::{ALIGNMENT_BYTES, Blob, Digest};
use xxhash_rust::xxh3::Xxh3Default;

use crate::canonical;
use crate::value::aligned;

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

    /// Appends every byte to `sink`, in order. Returns the digest, unless the checksum serves as one.
    pub fn write<S: Sink>(&self, digesting: Digesting, sink: &mut S) -> Result<Option<Digest>, S::Error> {
        let needs_digest = self.body_is_pickle && digesting == Digesting::Meaning;
        sink.append(self.header, |_| ())?;
        sink.append(self.body, |_| ())?;
        let mut end = self.header.len() + self.body.len();
        let mut buffer_hashes = Vec::new();
        for buffer in &self.buffers {
            sink.append(&[0; ALIGNMENT_BYTES as usize][..aligned(end) - end], |_| ())?;
            end = aligned(end) + buffer.len();
            if needs_digest {
                let mut hasher = Xxh3Default::new();
                sink.append(buffer, |copy| hasher.update(copy))?;
                buffer_hashes.push(hasher.digest());
            } else {
                sink.append(buffer, |_| ())?;
            }
        }
        Ok(needs_digest.then(|| canonical::digest(self.body, &buffer_hashes)).flatten())
    }

    pub fn to_blob(&self, digesting: Digesting) -> (Blob, Option<Digest>) {
        let mut bytes = Vec::with_capacity(self.size() as usize);
        let Ok(digest) = self.write(digesting, &mut bytes);
        (bytes.into(), digest)
    }

    /// A hasher that has been given the bytes as they are now.
    pub fn hasher(&self) -> Xxh3Default {
        let mut hasher = Xxh3Default::new();
        let Ok(_) = self.write(Digesting::Bytes, &mut hasher);
        hasher
    }
}

/// Where a value is written.
pub trait Sink {
    type Error;

    /// Copies `bytes`, and shows the copy to `inspect`, in one piece or several. Another thread may be
    /// changing the original, so only the copy can be hashed.
    fn append(&mut self, bytes: &[u8], inspect: impl FnMut(&[u8])) -> Result<(), Self::Error>;
}

impl Sink for Vec<u8> {
    type Error = Infallible;

    fn append(&mut self, bytes: &[u8], mut inspect: impl FnMut(&[u8])) -> Result<(), Infallible> {
        let start = self.len();
        self.extend_from_slice(bytes);
        inspect(&self[start..]);
        Ok(())
    }
}

impl Sink for Xxh3Default {
    type Error = Infallible;

    fn append(&mut self, bytes: &[u8], mut inspect: impl FnMut(&[u8])) -> Result<(), Infallible> {
        self.update(bytes);
        inspect(bytes);
        Ok(())
    }
}
