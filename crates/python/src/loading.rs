//! Loading values from the spill file, on a thread of their own, so that a disk that hangs does not hold the reader.
//!
//! A reader that gives up says that the value is unreadable. Its node then tries the disk for itself. If the disk was
//! only slow, the reader is given the value again, and waits twice as long.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use tenure_core::timing::{DISK_PATIENCE, HICCUP};
use tenure_core::{CopyId, Extent};
use tenure_store::{Arena, Loaded};

pub struct Loader {
    arena: Arena,
    /// For the copies that this process has given up on, and has not loaded since.
    patience: Mutex<HashMap<CopyId, Duration>>,
}

/// What a reader shares with the thread that loads for it.
#[derive(Default)]
struct Progress {
    reads: AtomicU64,
    is_abandoned: AtomicBool,
}

/// `None` if the copy was unreadable. An error is this process's own lack of memory.
type Outcome = io::Result<Option<Loaded>>;

impl Loader {
    pub fn new(arena: Arena) -> Self {
        Self { arena, patience: Mutex::default() }
    }

    /// Gives an outcome for each copy in turn, but none after an error or after a copy that it has given up on.
    pub fn load(&self, copies: &[(CopyId, Extent)]) -> Vec<Outcome> {
        let (sender, loaded) = mpsc::channel();
        let progress = Arc::<Progress>::default();
        let work = {
            let (arena, copies, progress) = (self.arena.clone(), copies.to_vec(), Arc::clone(&progress));
            move || load_each(&arena, &copies, &progress, &sender)
        };
        let thread = thread::Builder::new().name("tenure-load".into()).spawn(work.clone());
        // A process that can start no thread must still read.
        if thread.is_ok() {
            drop(work)
        } else {
            work()
        }

        let mut outcomes = Vec::with_capacity(copies.len());
        for (copy, _) in copies {
            let patience = self.patience().get(copy).copied().unwrap_or(DISK_PATIENCE);
            match receive(&loaded, &progress, patience) {
                Ok(outcome) => outcomes.push(outcome),
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {
                    progress.is_abandoned.store(true, Ordering::Relaxed);
                    self.patience().insert(*copy, 2 * patience);
                    outcomes.push(Ok(None));
                    return outcomes;
                }
            }
        }
        // Python warns of a fork while there are other threads.
        let _ = thread.map(thread::JoinHandle::join);
        self.patience().retain(|given_up, _| copies.iter().all(|(copy, _)| copy != given_up));
        outcomes
    }

    fn patience(&self) -> MutexGuard<'_, HashMap<CopyId, Duration>> {
        self.patience.lock().expect("nothing panics while it has the table")
    }
}

/// It may outlast the pins, since it only reads, and nobody then sees what it has read.
fn load_each(
    arena: &Arena,
    copies: &[(CopyId, Extent)],
    progress: &Progress,
    sender: &mpsc::Sender<Outcome>,
) {
    let goes_on = || {
        progress.reads.fetch_add(1, Ordering::Relaxed);
        !progress.is_abandoned.load(Ordering::Relaxed)
    };
    for &(copy, extent) in copies {
        let outcome = arena.load(extent, copy.checksum, goes_on);
        let is_last = outcome.is_err();
        if sender.send(outcome).is_err() || is_last {
            return;
        }
    }
}

/// Waits until one read has taken longer than `patience`. It counts short waits, so a pause of the process is only one.
fn receive(
    loaded: &mpsc::Receiver<Outcome>,
    progress: &Progress,
    patience: Duration,
) -> Result<Outcome, RecvTimeoutError> {
    let mut waited = Duration::ZERO;
    loop {
        let reads = progress.reads.load(Ordering::Relaxed);
        match loaded.recv_timeout(HICCUP) {
            Err(RecvTimeoutError::Timeout) if progress.reads.load(Ordering::Relaxed) != reads => {
                waited = Duration::ZERO
            }
            Err(RecvTimeoutError::Timeout) if waited + HICCUP < patience => waited += HICCUP,
            received => return received,
        }
    }
}
