//! One sparse file, mapped whole and read-only, so that a stray write through a view cannot change a value.
//!
//! Every access is checked to lie within the mappings, and only read-only addresses leave this module.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::{ptr, slice};

use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{FallocateFlags, fallocate};

/// How much of a file Linux maps on one read fault.
const FAULT_AROUND_BYTES: usize = 64 * 1024;

#[derive(Debug)]
pub(crate) struct Tier {
    pub(crate) file: File,
    mapping: MmapRaw,
}

impl Tier {
    /// The file may be shorter than `len`, and grow later.
    pub(crate) fn map(file: File, len: u64) -> io::Result<Self> {
        let mapping = MmapOptions::new().len(len as usize).no_reserve_swap().map_raw_read_only(&file)?;
        // A core dump would otherwise commit every page.
        mapping.advise(Advice::DontDump)?;
        Ok(Self { file, mapping })
    }

    pub(crate) fn bytes(&self, offset: u64, len: usize) -> &[u8] {
        let start = check(&self.mapping, offset, len);
        // SAFETY: the range is within a mapping that lives as long as `self`, and the core lets nobody
        // write to an extent while it is being read.
        unsafe { slice::from_raw_parts(self.mapping.as_ptr().add(start), len) }
    }

    pub(crate) fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        if len > 0 {
            fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?;
        }
        Ok(())
    }
}

/// A second, writable mapping of a tier whose file is as long as the mapping.
#[derive(Debug)]
pub(crate) struct Writable(MmapRaw);

impl Writable {
    pub(crate) fn map(tier: &Tier) -> io::Result<Self> {
        let mapping = MmapOptions::new().len(tier.mapping.len()).no_reserve_swap().map_raw(&tier.file)?;
        mapping.advise(Advice::DontDump)?;
        Ok(Self(mapping))
    }

    pub(crate) fn copy_in(&self, offset: u64, bytes: &[u8]) {
        let start = check(&self.0, offset, bytes.len());
        let base = self.0.as_mut_ptr();
        // A write fault maps one page, but a read fault maps all its warm neighbours too, and writable.
        // Where they are mapped already, as they mostly are, the read is free. See journal/filling-the-store.md.
        let mut probe = start;
        while probe < start + bytes.len() {
            // SAFETY: the byte is within the range that is about to be written.
            unsafe { base.add(probe).read_volatile() };
            probe = (probe + 1).next_multiple_of(FAULT_AROUND_BYTES);
        }
        // SAFETY: the range is within the writable mapping. No reference into that mapping is ever made,
        // so `bytes` cannot overlap it, and the core gives an unsealed extent to one writer only.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), base.add(start), bytes.len()) }
    }
}

fn check(mapping: &MmapRaw, offset: u64, len: usize) -> usize {
    let start = offset as usize;
    let fits = start.checked_add(len).is_some_and(|end| end <= mapping.len());
    assert!(fits, "{len} bytes at {offset} lie outside the store");
    start
}
