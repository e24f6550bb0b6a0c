//! A copy-on-write mapping of one extent. A write changes a private copy of the page, which goes with it.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use memmap2::{MmapMut, MmapOptions};

/// Half of Linux's default `vm.max_map_count`. A process that reaches that limit cannot allocate memory.
const MAX_MAPPINGS: usize = 32 * 1024;

static MAPPINGS: AtomicUsize = AtomicUsize::new(0);

pub struct PrivateMapping(MmapMut);

impl PrivateMapping {
    pub(super) fn new(file: &File, offset: u64, len: usize) -> io::Result<Self> {
        if MAPPINGS.load(Ordering::Relaxed) >= MAX_MAPPINGS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        // SAFETY: only the extent's own bytes are exposed, and nobody writes to those while it is pinned.
        let mapping = unsafe { MmapOptions::new().offset(offset).len(len).no_reserve_swap().map_copy(file)? };
        MAPPINGS.fetch_add(1, Ordering::Relaxed);
        Ok(Self(mapping))
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for PrivateMapping {
    fn drop(&mut self) {
        MAPPINGS.fetch_sub(1, Ordering::Relaxed);
    }
}
