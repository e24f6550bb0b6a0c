//! Which head a node is in touch with, for the threads that answer other heads' probes.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use tenure_core::timing::HEAD_SILENCE;
use tenure_core::{FromHead, TermId};

/// The head's term, and when it last spoke.
#[derive(Clone, Default)]
pub(crate) struct PresentHead(Arc<Mutex<Option<(TermId, Instant)>>>);

impl PresentHead {
    /// A connection has ended, and the next may be to any head.
    pub(crate) fn forget(&self) {
        *self.lock() = None;
    }

    pub(crate) fn hear(&self, word: &FromHead) {
        let mut head = self.lock();
        let term = match word {
            FromHead::Update(update) => Some(update.term),
            FromHead::Expect(relay) => Some(relay.term),
            _ => head.map(|it| it.0),
        };
        *head = term.map(|term| (term, Instant::now()));
    }

    pub(crate) fn is_other_than(&self, asking: TermId) -> bool {
        self.lock().is_some_and(|(term, spoke)| term != asking && spoke.elapsed() < HEAD_SILENCE)
    }

    fn lock(&self) -> MutexGuard<'_, Option<(TermId, Instant)>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}
