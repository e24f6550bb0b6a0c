//! Saves the roster on a thread of its own, so that a disk that hangs does not stop the head.
//!
//! The head waits for each write, but only briefly. After that it carries on, as after an error, and waits for no other
//! until the disk has caught up. Writes keep their order, so what is saved may be old, but is never wrong.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tenure_core::RosterRecord;
use tenure_core::election::Deposed;
use tracing::warn;

use crate::term::Term;

/// Well within the silence after which members look for another head.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Scribe(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// All that waits, as one write. A replacement drops what was waiting, which bounds it.
    waiting: Option<Write>,
    /// Whether anything waits or is being written.
    is_busy: bool,
    is_closed: bool,
}

#[derive(Default)]
struct Write {
    replaces: bool,
    records: Vec<RosterRecord>,
}

impl Scribe {
    /// `file` must be a term that is never deposed.
    pub(crate) fn start(file: impl Term + 'static) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let theirs = shared.clone();
        thread::Builder::new().name("tenure-roster".into()).spawn(move || theirs.serve(file))?;
        Ok(Self(shared))
    }

    fn save(&self, add: impl FnOnce(&mut Write)) -> Result<(), Deposed> {
        let mut state = self.0.state.lock();
        add(state.waiting.get_or_insert_default());
        let is_behind = std::mem::replace(&mut state.is_busy, true);
        self.0.changed.notify_all();
        if !is_behind && self.0.changed.wait_while_for(&mut state, |it| it.is_busy, PATIENCE).timed_out() {
            warn!("the disk is slow to save the roster; carrying on, since the nodes remember it too");
        }
        Ok(())
    }
}

impl Shared {
    fn serve(&self, mut file: impl Term) {
        let mut state = self.state.lock();
        loop {
            while let Some(Write { replaces, records }) = state.waiting.take() {
                let write = || if replaces { file.replace(&records) } else { file.append(&records) };
                let _ = MutexGuard::unlocked(&mut state, write);
            }
            state.is_busy = false;
            self.changed.notify_all();
            if state.is_closed {
                return;
            }
            self.changed.wait(&mut state);
        }
    }
}

impl Term for Scribe {
    fn append(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        self.save(|write| write.records.extend_from_slice(records))
    }

    fn replace(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        self.save(|write| *write = Write { replaces: true, records: records.to_vec() })
    }
}

impl Drop for Scribe {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}
