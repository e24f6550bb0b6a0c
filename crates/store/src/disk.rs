//! The slow work on a store. The spill file is touched only through system calls here, so a disk that
//! is full, failing or tampered with gives an error and never a signal.

use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;

use memmap2::{Advice, MmapMut};
use rustix::fs::{FallocateFlags, fadvise, fallocate, fstatvfs};
use rustix::io::{Errno, retry_on_intr};
use tenure_core::{ALIGNMENT_BYTES, BLOCK_BYTES, Checksum, DiskError, DiskOp, Extent};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Arena, Parity};

/// Small enough that bytes that were just read are still in the cache for the checksum.
const CHUNK_BYTES: u64 = 256 * 1024;

/// A spilled value in this process's own memory, and checked there. It is aligned as in the store.
#[derive(Debug)]
pub struct Loaded(Memory);

#[derive(Debug)]
enum Memory {
    /// Under a block, since a process may have only so many mappings. The value is all that follows `start`.
    Heap { storage: Vec<u8>, start: usize },
    /// Writable, so that a library that ignores a read-only flag changes only this copy, and does not crash.
    Mapped(MmapMut),
}

impl Loaded {
    pub fn bytes(&self) -> &[u8] {
        match &self.0 {
            Memory::Heap { storage, start } => &storage[*start..],
            Memory::Mapped(mapping) => mapping,
        }
    }
}

/// What the failure of a [`DiskOp`] says about the bytes.
pub fn classify(error: &io::Error) -> DiskError {
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => DiskError::Mismatch,
        _ => DiskError::Io,
    }
}

impl Arena {
    /// Whether a write failed because the store's own files have used up the disk. It has not if other files take most
    /// of the disk, and have left it under half of the room that there was when the store was made, unless
    /// the `bytes` would not fit even without them.
    pub fn has_filled_disk(
        &self,
        error: &io::Error,
        bytes: u64,
        free_at_start_bytes: u64,
        parity: &Parity,
    ) -> bool {
        let file = self.spill_file();
        let (Ok(disk), Ok(metadata)) = (fstatvfs(file), file.metadata()) else { return false };
        let own = metadata.blocks() * 512 + parity.bytes();
        let others = (disk.f_blocks.saturating_sub(disk.f_bfree) * disk.f_frsize).saturating_sub(own);
        match error.kind() {
            io::ErrorKind::StorageFull => {
                let size = disk.f_blocks * disk.f_frsize;
                others < size / 2 || own > free_at_start_bytes / 2 || bytes > size
            }
            // The disk's own figures say nothing of what has used up a limit.
            io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => true,
            _ => false,
        }
    }

    /// Blocks for as long as the disk takes. A spill of a kept copy needs a [`WriteBack`](crate::WriteBack) too.
    pub fn perform(&self, op: DiskOp) -> io::Result<()> {
        match op {
            DiskOp::Spill { from, to, .. } => self.write(to, self.view(from)),
            DiskOp::Reserve(extent) => self.reserve(extent),
            DiskOp::Verify(extent, expected) => self.scan(extent, expected, |_, _| Ok(())),
            DiskOp::Flush(extent, expected) => {
                // Another may have taken the device's error already, so only reading from the device can tell.
                let blocks = blocks_around(extent);
                self.sync(self.spill_file(), blocks)?;
                self.forget_cached(blocks);
                self.scan(extent, expected, |_, _| Ok(()))
            }
            DiskOp::Restore { from, to, checksum } => self.scan(from, checksum, |at, bytes| {
                self.write(Extent { offset: to.offset + at, len: to.len - at }, bytes)
            }),
            DiskOp::Trim(extent) => self.trim(extent),
        }
    }

    /// Copies a pinned extent into private memory, and checks the copy. Gives `None` if the disk fails, or returns
    /// other bytes. An error is this process's own lack of memory. `goes_on` is asked before each read.
    pub fn load(
        &self,
        extent: Extent,
        expected: Checksum,
        goes_on: impl Fn() -> bool,
    ) -> io::Result<Option<Loaded>> {
        let len = extent.len as usize;
        if extent.len < BLOCK_BYTES {
            let mut storage = Vec::<u8>::new();
            storage.try_reserve_exact(len + ALIGNMENT_BYTES as usize)?;
            let start = storage.as_ptr().align_offset(ALIGNMENT_BYTES as usize);
            storage.resize(start + len, 0);
            let is_intact = self.read_checked(extent, expected, &mut storage[start..], goes_on);
            return Ok(is_intact.then_some(Loaded(Memory::Heap { storage, start })));
        }
        let mut mapping = MmapMut::map_anon(len)?;
        // Without huge pages it only takes longer.
        let _ = mapping.advise(Advice::HugePage);
        if !self.read_checked(extent, expected, &mut mapping, goes_on) {
            return Ok(None);
        }
        Ok(Some(Loaded(Memory::Mapped(mapping))))
    }

    /// Returns whether `into` now has the expected bytes.
    fn read_checked(
        &self,
        extent: Extent,
        expected: Checksum,
        into: &mut [u8],
        goes_on: impl Fn() -> bool,
    ) -> bool {
        let mut hasher = Xxh3Default::new();
        let is_read = chunks(extent).all(|(at, len)| {
            let chunk = &mut into[at as usize..][..len];
            goes_on() && self.read(extent, at, chunk).map(|()| hasher.update(chunk)).is_ok()
        });
        is_read && Checksum(hasher.digest()) == expected
    }

    fn reserve(&self, extent: Extent) -> io::Result<()> {
        let (file, offset) = self.locate(extent);
        let allocate = || fallocate(file, FallocateFlags::empty(), offset, extent.len);
        match self.call(extent, || retry_on_intr(allocate)) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => {
                let zeros = vec![0; CHUNK_BYTES as usize];
                let rest = |at| Extent { offset: extent.offset + at, len: extent.len - at };
                chunks(extent).try_for_each(|(at, len)| self.write(rest(at), &zeros[..len]))
            }
            outcome => Ok(outcome?),
        }
    }

    /// Reads an extent once, shows `take` each chunk and its place, and checks the bytes that it showed.
    fn scan(
        &self,
        extent: Extent,
        expected: Checksum,
        mut take: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; extent.len.min(CHUNK_BYTES) as usize];
        let mut hasher = Xxh3Default::new();
        for (at, len) in chunks(extent) {
            self.read(extent, at, &mut buffer[..len])?;
            hasher.update(&buffer[..len]);
            take(at, &buffer[..len])?;
        }
        if Checksum(hasher.digest()) != expected {
            // The page cache would otherwise give the next check the same bad read.
            self.forget_cached(blocks_around(extent));
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the bytes do not match their checksum"));
        }
        Ok(())
    }

    fn forget_cached(&self, extent: Extent) {
        let (file, offset) = self.locate(extent);
        let _ = self.call(extent, || {
            fadvise(file, offset, NonZeroU64::new(extent.len), rustix::fs::Advice::DontNeed)
        });
    }
}

/// The page cache drops only whole pages, which may be as large as a block.
fn blocks_around(Extent { offset, len }: Extent) -> Extent {
    let start = offset - offset % BLOCK_BYTES;
    Extent { offset: start, len: (offset + len).next_multiple_of(BLOCK_BYTES) - start }
}

/// The start and length of each chunk, within the extent.
fn chunks(extent: Extent) -> impl Iterator<Item = (u64, usize)> {
    let starts = (0..extent.len).step_by(CHUNK_BYTES as usize);
    starts.map(move |at| (at, (extent.len - at).min(CHUNK_BYTES) as usize))
}
