//! Back-pressure on a worker that submits faster than its calls finish, since its node holds them meanwhile.
//!
//! It follows the driver's [`Throttle`], with the bytes of arguments counted as so many more calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::prelude::*;
use tenure_core::{Reply, Request};
use tenure_node::Throttle;

use super::Channel;

/// So the throttle's limit is reached by 128 MB of arguments.
const BYTES_PER_CALL: usize = 128;

/// The node is asked after this many calls, which is a small part of the limit.
const ASK_AFTER_CALLS: usize = 1 << 16;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pacing {
    /// Since the node was last asked.
    calls: AtomicUsize,
    throttle: Mutex<Option<Throttle>>,
}

impl Pacing {
    pub fn note_call(&self, argument_bytes: usize) {
        self.calls.fetch_add(1 + argument_bytes / BYTES_PER_CALL, Relaxed);
    }
}

impl Channel {
    /// While it waits, the task lends its CPU as in a read, since its calls may need that.
    pub(super) fn pace_worker(self: &Arc<Self>, py: Python<'_>) -> PyResult<()> {
        if self.pacing.calls.load(Relaxed) < ASK_AFTER_CALLS {
            return Ok(());
        }
        self.pacing.throttle.lock().iter_mut().for_each(|it| it.restart_patience(Instant::now()));
        if self.is_backlog_full(py)? {
            let block = self.block();
            let waited = self.await_shorter_backlog(py);
            let unblocked = self.unblock(py, block, waited.is_ok());
            waited.and(unblocked)?;
        }
        self.pacing.calls.store(0, Relaxed);
        Ok(())
    }

    fn await_shorter_backlog(&self, py: Python<'_>) -> PyResult<()> {
        while self.is_backlog_full(py)? {
            py.detach(|| thread::sleep(ASK_AGAIN_AFTER));
            py.check_signals()?;
        }
        Ok(())
    }

    fn is_backlog_full(&self, py: Python<'_>) -> PyResult<bool> {
        let reply = self.ask(py, None, Request::MeasureBacklog)?;
        let Reply::Backlog { calls, argument_bytes, .. } = reply else {
            unreachable!("{reply:?} answers a MeasureBacklog")
        };
        let (pending, now) = (calls as usize + argument_bytes as usize / BYTES_PER_CALL, Instant::now());
        // The limit does not grow with the cluster, since it is for one of a node's many workers.
        Ok(self.pacing.throttle.lock().get_or_insert_with(|| Throttle::new(now)).review(pending, || 0, now))
    }
}
