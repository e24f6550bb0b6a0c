//! A copy-on-write mapping of one extent, for memory that is handed to code that we do not control.
//!
//! Some native code writes to a buffer that is marked read-only. Through a read-only mapping that would crash
//! the process. Here it changes a private copy of the page, which goes with the mapping.
#![allow(unsafe_code)]

use std::io;
use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicUsize, Ordering};

use memmap2::{MmapMut, MmapOptions};
use tenure_core::{BLOCK_BYTES, Extent};

use crate::Arena;

/// Half of Linux's default `vm.max_map_count`. A process that reaches that limit cannot allocate memory.
const MAX_VIEWS: usize = 32 * 1024;

static VIEWS: AtomicUsize = AtomicUsize::new(0);

/// It shares the store's pages until they are written to, so its extent must stay pinned while it lives.
pub struct PrivateView {
    mapping: MmapMut,
    range: Range<usize>,
}

impl PrivateView {
    /// Fails if the process has too many mappings.
    pub fn new(arena: &Arena, extent: Extent) -> io::Result<Self> {
        if VIEWS.load(Ordering::Relaxed) >= MAX_VIEWS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let (tier, offset) = arena.locate(extent);
        // The kernel can map huge pages only if the mapping is made of whole blocks.
        let unit = if extent.len >= BLOCK_BYTES { BLOCK_BYTES } else { 1 };
        let (start, end) = (offset - offset % unit, (offset + extent.len).next_multiple_of(unit));
        let mut options = MmapOptions::new();
        options.offset(start).len((end - start) as usize).no_reserve_swap();
        // SAFETY: only the extent's own bytes are exposed, and nobody writes to those while it is pinned.
        let mapping = unsafe { options.map_copy(&tier.file)? };
        VIEWS.fetch_add(1, Ordering::Relaxed);
        let skipped = (offset - start) as usize;
        Ok(Self { mapping, range: skipped..skipped + extent.len as usize })
    }
}

impl Deref for PrivateView {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.mapping[self.range.clone()]
    }
}

impl Drop for PrivateView {
    fn drop(&mut self) {
        VIEWS.fetch_sub(1, Ordering::Relaxed);
    }
}
