//! The calls that this worker's actor or running task has made, so that a later one can make up for one that a fault has failed.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tenure_core::{Failure, ResultId};

/// An older call that has gone unanswered cannot be made up for.
const REMEMBERED: usize = 1 << 16;

/// The outputs of each, in order, with the life of the actor that it called.
static CALLS: Mutex<VecDeque<(RangeInclusive<ResultId>, ResultId)>> = Mutex::new(VecDeque::new());

pub fn add(outputs: RangeInclusive<ResultId>, life: ResultId) {
    let calls = &mut CALLS.lock();
    if calls.len() == REMEMBERED {
        calls.pop_front();
    }
    calls.push_back((outputs, life));
}

pub fn forget() {
    CALLS.lock().clear();
}

fn callee(output: ResultId) -> Option<ResultId> {
    let calls = CALLS.lock();
    let (outputs, life) = calls.get(calls.partition_point(|(it, _)| *it.end() < output))?;
    outputs.contains(&output).then_some(*life)
}

/// Whether this is a call's failure that its reader may not turn into an answer. The loss of an actor's process is a fact,
/// which anybody may handle who could not have made the call again.
pub fn must_be_made_up_for(failure: &Failure) -> bool {
    failure.is_of_unsettled_call() || (failure.is_of_faulted_call() && callee(failure.result).is_some())
}

/// Whether this is the output of a later call to the actor that did not answer.
pub fn makes_up_for(output: ResultId, failure: &Failure) -> bool {
    failure.is_of_faulted_call()
        && failure.result < output
        && callee(failure.result).is_some_and(|it| callee(output) == Some(it))
}
