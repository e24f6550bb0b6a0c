//! Writing a value into an extent piece by piece, and taking its checksum in the same pass.

use std::io;

use tenure_core::{Checksum, Extent};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Arena;

/// Small enough that bytes read for the copy are still in the cache for the checksum.
const STRIDE_BYTES: usize = 256 * 1024;

/// Fills one extent, front to back.
pub struct Filler {
    arena: Arena,
    unfilled: Extent,
    hasher: Xxh3Default,
}

impl Filler {
    pub(crate) fn new(arena: Arena, extent: Extent) -> Self {
        Self { arena, unfilled: extent, hasher: Xxh3Default::new() }
    }

    /// Only the disk tier can fail. Panics if there are more bytes than [`remaining`](Self::remaining).
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.append_and_inspect(bytes, |_| ())
    }

    /// The same, and shows `inspect` each piece as it was stored.
    pub fn append_and_inspect(&mut self, bytes: &[u8], mut inspect: impl FnMut(&[u8])) -> io::Result<()> {
        for stride in bytes.chunks(STRIDE_BYTES) {
            // Another thread may be changing `bytes`, so they are read only once, and the copy is hashed.
            let snapshot;
            let stored = if self.unfilled.is_on_disk() {
                snapshot = stride.to_vec();
                self.arena.write(self.unfilled, &snapshot)?;
                &snapshot
            } else {
                self.arena.write_to_memory(self.unfilled, stride)
            };
            self.hasher.update(stored);
            inspect(stored);
            self.unfilled.offset += stride.len() as u64;
            self.unfilled.len -= stride.len() as u64;
        }
        Ok(())
    }

    pub fn remaining(&self) -> u64 {
        self.unfilled.len
    }

    /// The checksum of all that was appended.
    pub fn finish(self) -> Checksum {
        Checksum(self.hasher.digest())
    }
}
