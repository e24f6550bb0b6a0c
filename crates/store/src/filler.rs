//! Writing a value into an extent piece by piece, and taking its checksum in the same pass.

use std::sync::mpsc;
use std::{io, thread};

use tenure_core::{BLOCK_BYTES, Checksum, Extent};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Arena;

/// Small enough that bytes read for the copy are still in the cache for the checksum.
const STRIDE_BYTES: usize = 256 * 1024;

/// A smaller copy takes about as long as starting threads for it would.
const LEAST_PARALLEL_BYTES: usize = 16 << 20;

/// With more, the one thread that takes the checksum is the limit.
const COPYING_THREADS: usize = 3;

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

    /// The same, but other threads copy many bytes while this one hashes the copy. That takes more CPU time in all.
    pub fn append_in_parallel(&mut self, bytes: &[u8], mut inspect: impl FnMut(&[u8])) -> io::Result<()> {
        let has_cores = || thread::available_parallelism().is_ok_and(|it| it.get() > COPYING_THREADS);
        if bytes.len() < LEAST_PARALLEL_BYTES || self.unfilled.is_on_disk() || !has_cores() {
            return self.append_and_inspect(bytes, inspect);
        }
        assert!(bytes.len() as u64 <= self.unfilled.len, "a write runs past the end of {:?}", self.unfilled);
        let (arena, start, end) =
            (&self.arena, self.unfilled.offset, self.unfilled.offset + bytes.len() as u64);
        // Each thread takes whole blocks, since one that is touched before it is committed gets no huge page.
        let blocks = || start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES);
        let copy = |block: u64| {
            let (offset, stop) = ((block * BLOCK_BYTES).max(start), ((block + 1) * BLOCK_BYTES).min(end));
            let piece = &bytes[(offset - start) as usize..(stop - start) as usize];
            arena.write_to_memory(Extent { offset, len: stop - offset }, piece)
        };
        thread::scope(|scope| {
            let copied: [_; COPYING_THREADS] = std::array::from_fn(|number| {
                let ((sender, receiver), own) =
                    (mpsc::channel(), blocks().skip(number).step_by(COPYING_THREADS));
                let work = move || own.map(copy).try_for_each(|stored| sender.send(stored)).is_ok();
                let thread = thread::Builder::new().name("tenure-copy".into()).spawn_scoped(scope, work);
                Some((receiver, thread.ok()?))
            });
            for (block, helper) in blocks().zip(copied.iter().cycle()) {
                // A process that can start no thread must still write.
                let stored =
                    helper.as_ref().map_or_else(|| copy(block), |it| it.0.recv().expect("it does not panic"));
                self.hasher.update(stored);
                inspect(stored);
            }
            // Python warns of a fork while there are other threads.
            copied.into_iter().flatten().for_each(|(_, thread)| _ = thread.join());
        });
        self.unfilled = Extent { offset: end, len: self.unfilled.len - bytes.len() as u64 };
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
