//! Threads that commit blocks of shared memory before a writer gets to them.
//!
//! The first touch of a page can cost ten times the copy into it, most of all in a virtual machine, and several
//! threads do it several times as fast. **No block is committed once it has been [cancelled](Committer::cancel)**, or
//! pages that had been given back to the system would be taken again, and nobody would know to give them back.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;

use tenure_core::{BLOCK_BYTES, Extent};

use crate::Arena;
use crate::tier::blocks_starting_in;

const THREADS: usize = 4;

/// Its threads start with its first work. Dropping it cancels all that is left.
pub struct Committer {
    arena: Arena,
    shared: Arc<Shared>,
    has_threads: bool,
}

#[derive(Default)]
struct Shared {
    blocks: Mutex<Blocks>,
    on_queued: Condvar,
    on_committed: Condvar,
}

/// Each is known by its offset.
#[derive(Default)]
struct Blocks {
    queued: VecDeque<u64>,
    running: Vec<u64>,
    is_closed: bool,
}

impl Committer {
    pub fn new(arena: Arena) -> Self {
        Self { arena, shared: Arc::default(), has_threads: false }
    }

    /// Queues the blocks that start in this range. It changes no byte, so anybody may be using them.
    pub fn start(&mut self, range: Extent) {
        if !self.has_threads {
            self.spawn_threads();
        }
        if self.has_threads {
            self.shared.blocks().queued.extend(blocks_starting_in(range));
            self.shared.on_queued.notify_all();
        }
    }

    /// Returns once no block that overlaps this range is queued or being committed.
    pub fn cancel(&self, range: Extent) {
        let overlaps = |&block: &u64| block < range.offset + range.len && range.offset < block + BLOCK_BYTES;
        let mut blocks = self.shared.blocks();
        blocks.queued.retain(|block| !overlaps(block));
        drop(self.shared.on_committed.wait_while(blocks, |blocks| blocks.running.iter().any(overlaps)));
    }

    /// If the system refuses them, writers commit their own blocks.
    fn spawn_threads(&mut self) {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(THREADS) {
            let (arena, shared) = (self.arena.clone(), Arc::clone(&self.shared));
            let thread = thread::Builder::new().name("tenure-commit".into());
            self.has_threads |= thread.spawn(move || shared.work(&arena)).is_ok();
        }
    }
}

impl Drop for Committer {
    fn drop(&mut self) {
        let mut blocks = self.shared.blocks();
        blocks.queued.clear();
        blocks.is_closed = true;
        self.shared.on_queued.notify_all();
        drop(self.shared.on_committed.wait_while(blocks, |blocks| !blocks.running.is_empty()));
    }
}

impl Shared {
    fn blocks(&self) -> MutexGuard<'_, Blocks> {
        self.blocks.lock().expect("no holder panics")
    }

    fn work(&self, arena: &Arena) {
        while let Some(block) = self.take_next() {
            arena.commit_block(block);
            let mut blocks = self.blocks();
            let index = blocks.running.iter().position(|&running| running == block).expect("it was taken");
            blocks.running.swap_remove(index);
            self.on_committed.notify_all();
        }
    }

    /// `None` once the committer has been dropped.
    fn take_next(&self) -> Option<u64> {
        let is_idle = |blocks: &mut Blocks| blocks.queued.is_empty() && !blocks.is_closed;
        let mut blocks = self.on_queued.wait_while(self.blocks(), is_idle).expect("no holder panics");
        let block = blocks.queued.pop_front()?;
        blocks.running.push(block);
        Some(block)
    }
}
