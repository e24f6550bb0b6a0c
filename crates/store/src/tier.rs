//! One sparse file, mapped whole and read-only, so that a stray write through a view cannot change a value.
//!
//! Every access is checked to lie within the mappings, and only read-only addresses leave this module.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};
use std::{array, ptr, slice};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::retry_on_intr;
use rustix::mm::ProtFlags;
use tenure_core::{BLOCK_BYTES, Extent};

use crate::mapping::Mapping;

/// How much of a file Linux maps on one read fault.
const FAULT_AROUND_BYTES: u64 = 64 * 1024;

#[derive(Debug)]
pub(crate) struct Tier {
    pub(crate) file: Arc<File>,
    pub(crate) mapping: Mapping,
}

impl Tier {
    /// The file may be shorter than `len`, and grow later.
    pub(crate) fn map(file: File, len: u64) -> io::Result<Self> {
        let mapping = Mapping::new(&file, len as usize, ProtFlags::READ)?;
        Ok(Self { file: Arc::new(file), mapping })
    }

    pub(crate) fn bytes(&self, offset: u64, len: usize) -> &[u8] {
        // SAFETY: the range is within a mapping that lives as long as `self`, and the core lets nobody
        // write to bytes while they are being read.
        unsafe { slice::from_raw_parts(self.mapping.at(offset, len), len) }
    }
}

pub(crate) fn punch_hole(file: &File, offset: u64, len: u64) -> io::Result<()> {
    if len > 0 {
        retry_on_intr(|| {
            fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)
        })?;
    }
    Ok(())
}

/// The store's first block is left to small pages, so that a store that holds little takes little.
pub(crate) fn blocks_starting_in(Extent { offset, len }: Extent) -> impl Iterator<Item = u64> {
    (offset.max(1).next_multiple_of(BLOCK_BYTES)..offset + len).step_by(BLOCK_BYTES as usize)
}

/// A second, writable mapping of a tier whose file is as long as the mapping.
#[derive(Debug)]
pub(crate) struct Writable {
    pub(crate) mapping: Mapping,
    /// A thread waits for another that is committing the same block. If both tried, it might get no huge page.
    committing: [Mutex<()>; 64],
}

impl Writable {
    pub(crate) fn map(tier: &Tier) -> io::Result<Self> {
        let mapping = Mapping::new(&tier.file, tier.mapping.len(), ProtFlags::READ | ProtFlags::WRITE)?;
        Ok(Self { mapping, committing: array::from_fn(|_| Mutex::default()) })
    }

    pub(crate) fn commit_block(&self, offset: u64) {
        let _alone = self.committing[(offset / BLOCK_BYTES) as usize % self.committing.len()].lock();
        self.mapping.commit_block(offset);
    }

    /// Returns the copy. See journal/filling-the-store.md.
    pub(crate) fn copy_in(&self, offset: u64, bytes: &[u8]) -> &[u8] {
        let (start, end) = (self.mapping.at(offset, bytes.len()), offset + bytes.len() as u64);
        for block in blocks_starting_in(Extent { offset, len: bytes.len() as u64 }) {
            self.commit_block(block);
        }
        // A write fault maps one small page, but a read fault maps all its warm neighbours too, and writable.
        // Where they are mapped already, as they mostly are, the read is free.
        let mut probe = offset;
        while probe < end {
            // SAFETY: the byte is within the range that is about to be written.
            unsafe { self.mapping.at(probe, 1).read_volatile() };
            probe = (probe + 1).next_multiple_of(FAULT_AROUND_BYTES);
        }
        // SAFETY: the range is within the writable mapping. The core gives an unsealed extent to one writer
        // only, which writes each byte once, so nothing refers to the range yet, or changes it afterwards.
        unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), start, bytes.len());
            slice::from_raw_parts(start, bytes.len())
        }
    }
}
