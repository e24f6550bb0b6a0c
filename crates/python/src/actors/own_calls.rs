//! The calls that this worker's actor or running task has made, so that a repeat can make up for one that a fault has failed.
//!
//! A *repeat* calls the same method of the same actor with the same arguments, and is made after a failure has been read.
//! Any other call would have been made anyway, so its answer does not show that the failed one has been replaced.
//! An actor's tasks count as calls too, since one can fail for a call of its own.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tenure_core::{Caller, Failure, ResultId, TaskId, Template};

/// An older call that has gone unanswered cannot be made up for.
const REMEMBERED: usize = 1 << 16;

static CALLS: Mutex<Calls> =
    Mutex::new(Calls { made: VecDeque::new(), failed: BTreeSet::new(), failures_read: 0 });

/// The actor's life, unless it is a task, and a hash of what is called and its arguments.
type Request = (Option<ResultId>, u64);

struct Calls {
    /// The oldest first.
    made: VecDeque<Made>,
    /// What the calls that a fault has failed had asked for.
    failed: BTreeSet<Request>,
    failures_read: u64,
}

struct Made {
    outputs: RangeInclusive<ResultId>,
    /// With how many failures had been read by then. A task's child has none.
    own: Option<(Request, u64)>,
    /// The same for the repeats among its inputs, and among theirs. They have ended once it has.
    upstream: BTreeSet<(Request, u64)>,
}

impl Calls {
    fn maker_of(&self, output: ResultId) -> Option<&Made> {
        let made = self.made.get(self.made.partition_point(|it| *it.outputs.end() < output))?;
        made.outputs.contains(&output).then_some(made)
    }

    fn call_of(&self, output: ResultId) -> Option<(Request, u64)> {
        self.maker_of(output)?.own
    }

    fn ended_with(&self, output: ResultId) -> impl Iterator<Item = (Request, u64)> {
        self.maker_of(output).into_iter().flat_map(|it| it.own.iter().chain(&it.upstream)).copied()
    }
}

pub fn are_recorded(caller: Caller) -> bool {
    caller == Caller::Task || super::disturbances::is_serving()
}

pub fn add(task: TaskId, template: &Template, request: Option<Request>, inputs: &[ResultId]) {
    let calls = &mut *CALLS.lock();
    let inputs = inputs.iter().take_while(|_| !calls.failed.is_empty());
    let upstream: BTreeSet<_> = inputs
        .flat_map(|&input| calls.ended_with(input))
        .filter(|(request, _)| calls.failed.contains(request))
        .collect();
    if request.is_none() && upstream.is_empty() {
        return;
    }
    if calls.made.len() == REMEMBERED {
        calls.made.pop_front();
    }
    let outputs = task.first_output()..=task.output(template.numbers() as usize - 1);
    calls.made.push_back(Made { outputs, own: request.map(|it| (it, calls.failures_read)), upstream });
}

/// Call it before the program sees the error.
pub fn on_failure_read(failure: &Failure) {
    if failure.is_of_faulted_call() {
        let calls = &mut *CALLS.lock();
        calls.failures_read += 1;
        let call = calls.call_of(failure.result);
        calls.failed.extend(call.map(|(request, _)| request));
    }
}

pub fn forget() {
    let calls = &mut *CALLS.lock();
    calls.made.clear();
    calls.failed.clear();
}

/// The life of the actor that did not answer.
pub fn callee(failure: &Failure) -> Option<ResultId> {
    CALLS.lock().call_of(failure.result).filter(|_| failure.is_of_faulted_call())?.0.0
}

/// Whether this is a call's failure that its reader may not turn into an answer. The loss of an actor's process is a fact,
/// which anybody may handle who could not have made the call again.
pub fn must_be_made_up_for(failure: &Failure) -> bool {
    failure.is_of_unsettled_call() || callee(failure).is_some()
}

/// Whether this is an output of a repeat of the call that has failed, or was made from one.
pub fn makes_up_for(output: ResultId, failure: &Failure) -> bool {
    let calls = CALLS.lock();
    failure.is_of_faulted_call()
        && calls.call_of(failure.result).is_some_and(|(failed, before)| {
            calls
                .ended_with(output)
                .any(|(request, failures_read)| request == failed && failures_read > before)
        })
}
