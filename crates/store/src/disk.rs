//! The slow work on a store. The spill file is touched only through system calls here, so a disk that
//! is full, failing or tampered with gives an error and never a signal.

use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};
use tenure_core::{Checksum, DiskOp, Extent};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Arena;

const CHUNK_BYTES: u64 = 256 * 1024;

impl Arena {
    /// Blocks for as long as the disk takes.
    pub fn perform(&self, op: DiskOp) -> io::Result<()> {
        match op {
            DiskOp::Spill { from, to } => self.write(to, self.view(from)),
            DiskOp::Reserve(extent) => self.reserve(extent),
            DiskOp::Verify(extent, expected) => self.verify(extent, expected),
            DiskOp::Trim(extent) => self.trim(extent),
        }
    }

    fn reserve(&self, extent: Extent) -> io::Result<()> {
        let (tier, offset) = self.locate(extent);
        match retry_on_intr(|| fallocate(&tier.file, FallocateFlags::empty(), offset, extent.len)) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => {
                let zeros = vec![0; CHUNK_BYTES as usize];
                chunks(extent).try_for_each(|(at, len)| tier.file.write_all_at(&zeros[..len], offset + at))
            }
            outcome => Ok(outcome?),
        }
    }

    fn verify(&self, extent: Extent, expected: Checksum) -> io::Result<()> {
        let mut buffer = vec![0; extent.len.min(CHUNK_BYTES) as usize];
        let mut hasher = Xxh3Default::new();
        for (at, len) in chunks(extent) {
            self.read(extent, at, &mut buffer[..len])?;
            hasher.update(&buffer[..len]);
        }
        if Checksum(hasher.digest()) != expected {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the bytes do not match their checksum"));
        }
        Ok(())
    }
}

/// The start and length of each chunk, within the extent.
fn chunks(extent: Extent) -> impl Iterator<Item = (u64, usize)> {
    let starts = (0..extent.len).step_by(CHUNK_BYTES as usize);
    starts.map(move |at| (at, (extent.len - at).min(CHUNK_BYTES) as usize))
}
