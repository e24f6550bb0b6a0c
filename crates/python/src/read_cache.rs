//! The bytes of this process's own small results that it has read, so that a second `get` need not ask the node.
//!
//! **An entry is what the node would answer.** A value that has been read never changes, and lasts while its owner
//! holds it. Nothing else is cached: an error may pass, and a borrowed result must fail if its owner has died.
//! An entry ends when any handle on its result is dropped, so it keeps nothing alive.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_core::{Blob, ResultId};

/// Beyond this size, decoding a value takes about as long as asking the node for it.
pub const LARGEST_BYTES: usize = 128 << 10;
const BUDGET_BYTES: usize = 8 << 20;
/// About what an entry takes besides its value.
const ENTRY_BYTES: usize = 128;

#[derive(Default)]
pub struct ReadCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    blobs: FxHashMap<ResultId, Blob>,
    bytes: usize,
}

impl ReadCache {
    /// `None` unless it has them all.
    pub fn get(&self, results: &[ResultId]) -> Option<Vec<Blob>> {
        let entries = self.0.lock();
        results.iter().map(|result| entries.blobs.get(result).cloned()).collect()
    }

    /// The caller must have a handle on the result. A full cache starts again, which costs each result that is in
    /// use one more request.
    pub fn insert(&self, result: ResultId, blob: Blob) {
        let mut entries = self.0.lock();
        if entries.bytes + weight(&blob) > BUDGET_BYTES {
            entries.blobs.clear();
            entries.bytes = 0;
        }
        entries.bytes += weight(&blob);
        let replaced = entries.blobs.insert(result, blob);
        entries.bytes -= replaced.as_ref().map_or(0, weight);
    }

    pub fn remove(&self, result: ResultId) {
        let mut entries = self.0.lock();
        let removed = entries.blobs.remove(&result);
        entries.bytes -= removed.as_ref().map_or(0, weight);
    }
}

fn weight(blob: &Blob) -> usize {
    ENTRY_BYTES + blob.len()
}
