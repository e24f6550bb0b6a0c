//! The reads of one task that have failed for a reason that may pass, such as a silent driver.
//!
//! A task can catch the error and return a fallback, which would turn a pause into a wrong value. So what it returns
//! does not count. It ends as if it had not caught the error, and its owner runs it again.

use std::sync::Arc;

use pyo3::prelude::*;
use rustc_hash::FxHashSet;
use tenure_core::{Cause, Failure, Got, ProcessId, Reply, RequestId, ResultId};

use crate::errors;

const NOTE: &str = "The task caught this error and returned a value. That does not count, because the cause may pass and \
                    the task would then return another. It runs again for up to 5 minutes, so the read may be repeated.";

#[derive(Default)]
pub struct Misses {
    /// The task's futures, which another thread resolves.
    pub watches: FxHashSet<RequestId>,
    latest: Option<Arc<Failure>>,
    /// What the failed reads asked for, less what has been read since.
    unread: FxHashSet<ResultId>,
}

pub enum Missed {
    Nothing,
    /// It has read everything in the end, so it can run again at once.
    ForAWhile,
    ToTheEnd(PyErr),
}

impl Misses {
    pub fn note(&mut self, asked: impl Iterator<Item = ResultId>, reply: &Reply) {
        match reply {
            Reply::Got { got: Got::Failed(failure), may_pass: true, .. } if !is_for_a_head(failure) => {
                self.latest = Some(failure.clone());
                self.unread.extend(asked);
            }
            Reply::Got { got: Got::Values(_), .. } if !self.unread.is_empty() => {
                asked.for_each(|result| _ = self.unread.remove(&result));
            }
            _ => {}
        }
    }

    pub fn judge(self, py: Python<'_>) -> Missed {
        let Some(failure) = self.latest else { return Missed::Nothing };
        if self.unread.is_empty() {
            return Missed::ForAWhile;
        }
        let error = errors::failed(py, &failure);
        // The error is what matters, and its class may refuse a note.
        _ = error.value(py).call_method1("add_note", (NOTE,));
        Missed::ToTheEnd(error)
    }
}

/// A verdict makes a worker's loss true, and until then the node counts nothing that the task does.
fn is_for_a_head(Failure { result, node, cause, .. }: &Failure) -> bool {
    *cause == Cause::OwnerLost && result.owner.process != ProcessId::DRIVER && *node == result.owner.node
}
