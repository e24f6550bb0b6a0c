//! The counter that settles whether a worker or its node got to an assignment first.
//!
//! See [`Assignment`](tenure_core::Assignment). Every turn is either claimed or revoked, never both.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};

use crate::arena::sealed_memory;

#[derive(Debug)]
pub struct Turnstile(MmapRaw);

impl Turnstile {
    /// A turnstile at 0, and the descriptor from which the worker opens it.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let file = sealed_memory("tenure-turnstile", crate::footprint::END_AT as u64)?;
        Ok((Self::open(&file)?, file.into()))
    }

    pub fn open(descriptor: impl AsFd) -> io::Result<Self> {
        MmapOptions::new().len(size_of::<AtomicU64>()).map_raw(descriptor.as_fd().as_raw_fd()).map(Self)
    }

    /// The worker's move. False if the node has taken this turn back.
    pub fn claim(&self, turn: u64) -> bool {
        self.counter().compare_exchange(turn, turn + 1, Ordering::SeqCst, Ordering::SeqCst).is_ok()
    }

    /// The node's move: jumps to `turn`, and returns where the turnstile stood.
    pub fn swap(&self, turn: u64) -> u64 {
        self.counter().swap(turn, Ordering::SeqCst)
    }

    pub fn position(&self) -> u64 {
        self.counter().load(Ordering::SeqCst)
    }

    fn counter(&self) -> &AtomicU64 {
        // SAFETY: the mapping is page-aligned, writable, large enough, and lives as long as `self`. Both
        // processes touch it only through this atomic.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().cast()) }
    }
}
