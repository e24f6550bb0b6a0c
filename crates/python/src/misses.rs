//! The reads that have failed, during a worker's running task, for a reason that might pass.
//!
//! The task can catch such an error and return a fallback, which would turn a pause into a wrong value.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::FxHashSet;
use tenure_core::{Failure, ResultId};

use crate::actors::own_calls;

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
    /// The failures of the calls that it has yet to make up for.
    calls: Vec<Arc<Failure>>,
}

pub enum Missed {
    Nothing,
    /// Everything was read in the end, so the cause has passed.
    ForAWhile,
    ToTheEnd(Arc<Failure>),
}

impl Misses {
    pub fn begin_task(&self) {
        own_calls::forget();
        *self.of_task.lock() = Some(OfTask::default());
    }

    /// An owner that has had its verdict may be a driver that returns. Only the node knows.
    pub fn on_failed(&self, asked: impl Iterator<Item = ResultId>, failure: &Arc<Failure>) {
        own_calls::on_failure_read(failure);
        if let Some(task) = &mut *self.of_task.lock()
            && !failure.is_provisional
        {
            task.calls
                .retain(|it| it.result != failure.result && !own_calls::makes_up_for(failure.result, it));
            task.calls.extend(own_calls::must_be_made_up_for(failure).then(|| failure.clone()));
            self.has_any.fetch_or(!task.calls.is_empty(), Ordering::Relaxed);
        }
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
                task.calls.retain(|it| !own_calls::makes_up_for(result, it));
            }
        }
    }

    /// Raises if the task may have made a fallback for a call. It is not run again, which would repeat the calls that did run.
    pub fn confirm_calls(&self, py: Python<'_>) -> PyResult<()> {
        const NOTE: &str = "The task caught this error and went on. What it made does not count, because a fault would then have \
                            decided it. Make the call again, with the same arguments, until it is answered. Or give it \
                            max_task_retries, or make a fallback in the driver instead.";
        let unanswered = || self.of_task.lock().as_ref()?.calls.last().cloned();
        let Some(failure) = self.has_any.load(Ordering::Relaxed).then(unanswered).flatten() else {
            return Ok(());
        };
        Err(crate::actors::answers::with_note(py, &failure, NOTE))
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
