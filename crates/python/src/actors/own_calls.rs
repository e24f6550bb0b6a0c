//! The calls that this worker's actor or running task has made, so that a repeat can make up for one that a fault has failed.
//!
//! A *repeat* calls the same method of the same actor with the same arguments, and is made after a failure has been read.
//! Any other call would have been made anyway, so its answer does not show that the failed one has been replaced.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tenure_core::{Failure, ResultId};

/// An older call that has gone unanswered cannot be made up for.
const REMEMBERED: usize = 1 << 16;

/// The outputs of each, in order, with what it asked for.
static CALLS: Mutex<VecDeque<(RangeInclusive<ResultId>, Made)>> = Mutex::new(VecDeque::new());

/// How often this process has read the failure of a call that a fault has failed.
static FAILURES_READ: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
struct Made {
    /// The actor's life, and a hash of the method's name and its arguments.
    request: (ResultId, u64),
    failures_read: u64,
}

pub fn add(outputs: RangeInclusive<ResultId>, life: ResultId, hash: u64) {
    let calls = &mut CALLS.lock();
    if calls.len() == REMEMBERED {
        calls.pop_front();
    }
    let failures_read = FAILURES_READ.load(Ordering::Relaxed);
    calls.push_back((outputs, Made { request: (life, hash), failures_read }));
}

/// Call it before the program sees the error.
pub fn on_failure_read(failure: &Failure) {
    FAILURES_READ.fetch_add(failure.is_of_faulted_call().into(), Ordering::Relaxed);
}

pub fn forget() {
    CALLS.lock().clear();
}

fn call_of(output: ResultId) -> Option<Made> {
    let calls = CALLS.lock();
    let (outputs, made) = calls.get(calls.partition_point(|(it, _)| *it.end() < output))?;
    outputs.contains(&output).then_some(*made)
}

/// Whether this is a call's failure that its reader may not turn into an answer. The loss of an actor's process is a fact,
/// which anybody may handle who could not have made the call again.
pub fn must_be_made_up_for(failure: &Failure) -> bool {
    failure.is_of_unsettled_call() || (failure.is_of_faulted_call() && call_of(failure.result).is_some())
}

/// Whether this is the output of a repeat of the call that has failed.
pub fn makes_up_for(output: ResultId, failure: &Failure) -> bool {
    failure.is_of_faulted_call()
        && call_of(failure.result).zip(call_of(output)).is_some_and(|(failed, other)| {
            other.request == failed.request && other.failures_read > failed.failures_read
        })
}
