//! The reads that have failed, during a worker's running task, for a reason that might pass.
//!
//! The task can catch such an error and return a fallback, which would turn a pause into a wrong value.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tenure_core::{Failure, ResultId};

#[derive(Default)]
pub struct Misses {
    /// Spares every other read the lock.
    has_any: AtomicBool,
    /// `None` in a driver, and between tasks.
    of_task: Mutex<Option<OfTask>>,
}

#[derive(Default)]
struct OfTask {
    latest: Option<Arc<Failure>>,
    /// What the failed reads asked for, less what has been read since.
    unread: FxHashSet<ResultId>,
}

pub enum Missed {
    Nothing,
    /// Everything was read in the end, so the cause has passed.
    ForAWhile,
    ToTheEnd(Arc<Failure>),
}

impl Misses {
    pub fn begin_task(&self) {
        *self.of_task.lock() = Some(OfTask::default());
    }

    /// An owner that has had its verdict may be a driver that returns. Only the node knows.
    pub fn on_failed(&self, asked: impl Iterator<Item = ResultId>, failure: &Arc<Failure>) {
        if (failure.is_provisional || failure.lost_owner().is_some())
            && let Some(task) = &mut *self.of_task.lock()
        {
            task.latest = Some(failure.clone());
            task.unread.extend(asked);
            self.has_any.store(true, Ordering::Relaxed);
        }
    }

    pub fn on_read(&self, asked: impl Iterator<Item = ResultId>) {
        if self.has_any.load(Ordering::Relaxed)
            && let Some(task) = &mut *self.of_task.lock()
        {
            for result in asked {
                task.unread.remove(&result);
            }
        }
    }

    pub fn end_task(&self) -> Missed {
        self.has_any.store(false, Ordering::Relaxed);
        match self.of_task.lock().take() {
            Some(OfTask { latest: Some(_), unread, .. }) if unread.is_empty() => Missed::ForAWhile,
            Some(OfTask { latest: Some(failure), .. }) => Missed::ToTheEnd(failure),
            _ => Missed::Nothing,
        }
    }
}
