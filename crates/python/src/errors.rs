//! The core's failures as Python's exceptions. Each says what failed, where, why, and what to do.

use bytesize::ByteSize;
use pyo3::exceptions::{PyException, PyTypeError};
use pyo3::import_exception;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tenure_codec::Malformed;
use tenure_core::{ActorEnd, Cause, Exit, Failure, NodeId, OwnerId, ProcessId, Refusal, ResultId, StoreFull};

use crate::disruption::{self, Disruption};
use crate::error_context;

import_exception!(tenure.exceptions, ActorDiedError);
import_exception!(tenure.exceptions, ActorUnavailableError);
import_exception!(tenure.exceptions, ActorUnschedulableError);
import_exception!(tenure.exceptions, ClusterConnectionError);
import_exception!(tenure.exceptions, GetTimeoutError);
import_exception!(tenure.exceptions, JobKilledError);
import_exception!(tenure.exceptions, NodeCrashedError);
import_exception!(tenure.exceptions, NondeterministicTaskError);
import_exception!(tenure.exceptions, ObjectFreedError);
import_exception!(tenure.exceptions, ObjectLostError);
import_exception!(tenure.exceptions, ObjectStoreFullError);
import_exception!(tenure.exceptions, OutOfMemoryError);
import_exception!(tenure.exceptions, OwnerLostError);
import_exception!(tenure.exceptions, TaskCancelledError);
import_exception!(tenure.exceptions, TaskTimeoutError);
import_exception!(tenure.exceptions, TaskUnschedulableError);
import_exception!(tenure.exceptions, TenureError);
import_exception!(tenure.exceptions, WorkerCrashedError);
import_exception!(tenure.exceptions, WorkerStartError);

const ROOM_MARK: &str = "_room_wanted";

pub fn failed(py: Python<'_>, failure: &Failure) -> PyErr {
    note_if_disruptive(py, failure, describe(py, failure))
}

/// A task's own exception and a time limit that the program has set are the program's doing, and an actor's death is a
/// fact that any code may handle. Any other error is a [`disruption`], also when it has escaped from a child.
fn note_if_disruptive(py: Python<'_>, failure: &Failure, error: PyErr) -> PyErr {
    let is_fault = error.is_instance_of::<ObjectLostError>(py)
        || error.is_instance_of::<WorkerCrashedError>(py)
        || error.is_instance_of::<OutOfMemoryError>(py)
        || error.is_instance_of::<ObjectStoreFullError>(py)
        || error.is_instance_of::<ClusterConnectionError>(py);
    if failure.is_provisional {
        disruption::note(Disruption::Passing);
    } else if is_fault {
        disruption::note(Disruption::Fault);
    } else if error.is_instance_of::<TaskCancelledError>(py) {
        disruption::note(Disruption::Cancel);
    }
    error
}

fn describe(py: Python<'_>, failure: &Failure) -> PyErr {
    let error = describe_cause(py, failure);
    if failure.call.is_none() || matches!(failure.cause, Cause::Raised { .. }) {
        return error;
    }
    PyErr::from_type(
        error.get_type(py),
        format!("{}{}", error.value(py), error_context::of_call(py, failure)),
    )
}

fn describe_cause(py: Python<'_>, failure: &Failure) -> PyErr {
    let (Failure { result, task, cause, .. }, node) = (failure, error_context::place(failure));
    let subject = match task {
        Some(task) => format!("Task {task} (result {result})"),
        None => format!("Result {result}"),
    };
    match cause {
        Cause::Raised { summary, .. } => raised(failure, PyBytes::new(py, summary).as_any()),
        Cause::OwnerLost if failure.is_provisional => OwnerLostError::new_err(format!(
            "{subject} cannot be read now, because node {node}, on which its owner depends, does not answer. That the \
             owner is lost is not confirmed. Nothing has been discarded, so the read may be repeated, and will \
             succeed if the node returns."
        )),
        Cause::OwnerLost => OwnerLostError::new_err(format!(
            "{subject} is lost: its owner, the process on node {} that created the handle, has died or left. \
             To outlive a process, a result must be created by another, such as the driver.",
            result.owner.node
        )),
        Cause::Freed => freed(*result),
        Cause::Nondeterministic { opaque_type: None, was_kept: true } => {
            NondeterministicTaskError::new_err(format!(
                "{subject} was run again on node {node} to replace a lost value, and returned a different one. \
             Its results are kept, but every copy of this one, or of one made from it, has been lost. That \
             can happen when nodes fail together while the owner lacks the room or the bandwidth for a copy \
             of its own. To rule it out, read the result and put it, or give the task verify=False to accept \
             either value."
            ))
        }
        Cause::Nondeterministic { opaque_type: Some(name), .. } => {
            NondeterministicTaskError::new_err(format!(
                "{subject} was run again on node {node} to replace a lost value, and the two could not be shown \
             to be equal. The value contains a {name}, which cannot be compared, because equal objects of \
             that type may pickle differently. If the task is deterministic, return that object's data \
             instead, or give the task verify=False to accept either value."
            ))
        }
        Cause::Nondeterministic { opaque_type: None, .. } => NondeterministicTaskError::new_err(format!(
            "{subject} was run again on node {node} to replace a lost value, and returned a different one. \
             Make it deterministic (seed its random numbers, and let no time or address affect its value \
             or the order of its dicts and rows). Or give it keep=True, so that its results get second copies, \
             or verify=False to accept either value."
        )),
        Cause::UnlikePlatform { made_on, ran_on } => NondeterministicTaskError::new_err(format!(
            "{subject} was run again on node {node} to replace a lost value, and returned a different one. \
             That node is another kind of platform than the one that made the value: {}. Other processors \
             and library versions may round differently, and no node of the first kind that fits the task \
             is left. Start one and read the result again, make the nodes alike (NPY_DISABLE_CPU_FEATURES \
             can hide newer features), or give the task verify=False to accept either value.",
            made_on.differences(ran_on)
        )),
        Cause::StreamDiffers => NondeterministicTaskError::new_err(format!(
            "{subject} is a generator, and was run again on node {node} after a failure. It did not repeat the items \
             that it had yielded before, so the rest would not belong with those. Make it deterministic (seed its \
             random numbers, and yield no handles that it has made), or give a task verify=False to accept a mixture."
        )),
        Cause::Corrupt => ObjectLostError::new_err(format!(
            "{subject} is lost: its only copy, on node {node}, is damaged, and no task can rebuild it. \
             Check that node's disk, and create the value again."
        )),
        Cause::WorkerDied { times, exit: Exit::OutOfMemory } => OutOfMemoryError::new_err(format!(
            "{subject} was killed because node {node} ran out of memory. Its worker died {}, which uses up \
             max_retries. Say what it needs with memory=, so that fewer run at once, or make it use less.",
            how_often(*times)
        )),
        Cause::WorkerDied { times, exit: exit @ Exit::TimedOut { .. } } => {
            TaskTimeoutError::new_err(format!(
                "{subject} timed out: its worker on node {node} {}. It was tried {}, which uses up max_retries. \
             Find out where it gets stuck, or raise its timeout.",
                how_it_ended(*exit),
                how_often(*times)
            ))
        }
        Cause::WorkerDied { times, exit } => WorkerCrashedError::new_err(format!(
            "{subject} failed: its worker on node {node} {}. That happened {}, which uses up max_retries. \
             Look for a crash or a call to exit in the task and in that node's log, or raise max_retries.",
            how_it_ended(*exit),
            how_often(*times)
        )),
        Cause::NodesCrashed(nodes) => NodeCrashedError::new_err(format!(
            "{subject} failed: it kills or freezes the node that runs it. That happened on {}, which is too often \
             to be chance, so it is not tried again, whatever max_retries says. Look in those machines' system \
             logs, and for what the task or the tasks that it submits do to memory, devices or other processes.",
            nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(", ")
        )),
        Cause::NoWorker(exit) => WorkerStartError::new_err(format!(
            "{subject} could not begin: {}",
            no_workers(failure.node, *exit)
        )),
        Cause::StoreFull(full) => store_full(&format!("{subject} could not be stored on node {node}"), full),
        Cause::Unschedulable => TaskUnschedulableError::new_err(format!(
            "{subject} may run only on node {node}, which is dead, is leaving, is not in this cluster, or lacks the \
             resources that the task needs. Choose a live node from nodes(), or give the strategy soft=True."
        )),
        Cause::ActorDied(why) => actor_died(py, failure, why),
        Cause::ActorUnavailable { .. } if failure.is_provisional => ActorUnavailableError::new_err(format!(
            "{subject} has no answer yet, because node {node}, on which its actor depends, does not answer. The call is \
             still pending, and keeps its place before later ones. Do not make it again: read it again, and that will \
             succeed if the node returns."
        )),
        Cause::ActorUnavailable { may_have_run } => ActorUnavailableError::new_err(format!(
            "{subject} got no answer, because its actor is restarting, or node {node} cannot be reached. The call {}. \
             The actor may answer later calls. To have calls wait for it and run again, set max_task_retries.",
            if *may_have_run { "may have run" } else { "has not run, and never will" }
        )),
        Cause::GivenUp => TaskCancelledError::new_err(format!(
            "{subject} was stopped, on node {node}, because the task that had submitted it was stopped or is to run \
             again. That task's next attempt submits its own. Create handles that must outlive a task in the driver."
        )),
        Cause::Cancelled => TaskCancelledError::new_err(format!(
            "{subject} was cancelled, on node {node}. Submit it again if its result is still wanted."
        )),
    }
}

fn actor_died(py: Python<'_>, failure: &Failure, why: &ActorEnd) -> PyErr {
    let (node, mut cause) = (error_context::place(failure), None);
    let name = failure.task.as_ref().map(|name| format!("{name} ")).unwrap_or_default();
    let why = match why {
        ActorEnd::Killed => "it was killed with kill().".to_owned(),
        ActorEnd::Exited => "it has called exit_actor().".to_owned(),
        ActorEnd::Unreferenced => {
            "all its handles had been dropped. A handle that is pickled outside tenure keeps nothing alive."
                .to_owned()
        }
        ActorEnd::OwnerLost => format!(
            "its owner, the process on node {node} that created it, has died or left. To outlive a process, an actor \
             must be created by another, such as the driver."
        ),
        ActorEnd::CreatorStopped => {
            "the task that created it was cancelled, or was stopped to run again.".to_owned()
        }
        ActorEnd::Crashed { exit, restarts } => format!(
            "its process on node {node} {}, and max_restarts={restarts} is used up.",
            exit.map_or("was lost with that node, or was ended by it".to_owned(), how_it_ended)
        ),
        ActorEnd::Raised(summary) => {
            let error = cause.insert(raised(failure, PyBytes::new(py, summary).as_any()));
            format!("an error was raised as it was being created.\n\n{}", error.value(py))
        }
        ActorEnd::NoArguments => {
            "an argument of its constructor has failed, or had no room on its node.".to_owned()
        }
        ActorEnd::Unschedulable => {
            return ActorUnschedulableError::new_err(format!(
                "The actor {name}({}) may run only on node {node}, which is dead, is leaving, is not in this cluster, or \
                 lacks the resources that it needs. Choose a live node from nodes(), or give the strategy soft=True.",
                failure.result
            ));
        }
        ActorEnd::NoWorker => format!("it could not be started. See the log of node {node}."),
    };
    let error = ActorDiedError::new_err(format!("The actor {name}({}) has died: {why}", failure.result));
    error.set_cause(py, cause);
    error
}

pub fn no_workers(node: NodeId, exit: Exit) -> String {
    format!(
        "workers keep dying as they start, on every node that fits it. The last, on node {node}, {}. That node's \
         log says why: check its Python, and this job's runtime_env.",
        how_it_ended(exit)
    )
}

pub fn malformed(why: Malformed) -> PyErr {
    TenureError::new_err(format!(
        "A value or a call cannot be decoded: {why}. Install the same build of tenure on every machine."
    ))
}

/// Why a name gave a dead handle. A name keeps nothing alive, so one that may have lapsed was simply freed.
pub fn of_dead_handle(py: Python<'_>, result: ResultId, why: Refusal) -> PyErr {
    match why {
        Refusal::Freed | Refusal::Lapsed => failed(py, &Failure::of(result, Cause::Freed)),
        Refusal::OwnerLost => failed(py, &Failure::of(result, Cause::OwnerLost)),
        Refusal::Unanswered => {
            disruption::note(Disruption::Passing);
            OwnerLostError::new_err(format!(
                "Result {result} cannot be read through this handle, because its owner on node {} did not answer \
                 when the handle was unpickled. That the owner is lost is not confirmed. Unpickle the handle again \
                 once that node is back, or pass handles through tenure, which keeps them through a silence.",
                result.owner.node
            ))
        }
    }
}

/// The result of a handle whose first load was not answered has been freed, before that load or since.
pub fn freed_unheld(result: ResultId) -> PyErr {
    ObjectFreedError::new_err(format!(
        "Result {result} has been freed. This handle did not keep it, because its owner on node {} did not answer \
         when the handle was unpickled. Pass handles through tenure, which keeps them through a silence.",
        result.owner.node
    ))
}

fn freed(result: ResultId) -> PyErr {
    ObjectFreedError::new_err(format!(
        "Result {result} had been freed by its owner on node {} before this handle was unpickled. A pickled \
         handle keeps nothing alive: keep the original until it is loaded, or pass it through tenure instead.",
        result.owner.node
    ))
}

pub fn store_full(what_failed: &str, full: &StoreFull) -> PyErr {
    let StoreFull { size, capacity, largest, is_disk_at_fault, .. } = full;
    let (size, capacity) = (ByteSize(*size), ByteSize(*capacity));
    let holders = largest.iter().map(|&(OwnerId { node, process }, bytes)| match process {
        ProcessId::DRIVER => format!("{} of the driver of job {node}", ByteSize(bytes)),
        ProcessId(worker) => format!("{} of worker {worker} on node {node}", ByteSize(bytes)),
    });
    let holders = holders.collect::<Vec<_>>().join(", ");
    ObjectStoreFullError::new_err(if full.is_for_second_copy {
        format!(
            "{what_failed}: it takes {size}, and no node has had room for its second copy. It needs one, because a \
             rebuild might not reproduce it. Drop results that are no longer needed, or give the driver or the nodes \
             more room on disk. If the task is deterministic, give it keep=False."
        )
    } else if size > capacity {
        format!(
            "{what_failed}: it takes {size}, and the whole store has {capacity}. Split it up, or raise \
             object_store_memory (for a node, --store-memory)."
        )
    } else if *is_disk_at_fault {
        format!(
            "{what_failed}: it takes {size}, the store is full, and its disk refuses writes. That disk is failing, \
             read-only or full of other files. Check the node's folder."
        )
    } else if largest.is_empty() {
        format!(
            "{what_failed}: it takes {size}, the store ({capacity}) is full of values that are still being read \
             or written, and its disk is full. Drop views that are no longer needed, or make room on the disk."
        )
    } else {
        format!(
            "{what_failed}: it takes {size}, and the store ({capacity}) and its disk are both full of held \
             results. The largest holders: {holders}. Drop handles and views that are no longer needed, or \
             make room on the disk. A deterministic task with keep=False needs no room for a second copy."
        )
    })
}

/// Marks an error as this node's want of room. A task that lets it escape is then run again, as when its output has none.
pub fn for_want_of_room(py: Python<'_>, error: PyErr, full: &StoreFull) -> PyErr {
    disruption::note(Disruption::Passing);
    let mark = postcard::to_allocvec(full).expect("it is plain data");
    error.value(py).setattr(ROOM_MARK, PyBytes::new(py, &mark)).err().unwrap_or(error)
}

/// What [`for_want_of_room`] has marked the error with, if it has.
pub fn room_wanted(py: Python<'_>, error: &PyErr) -> Option<StoreFull> {
    let is_candidate = error.get_type(py).is(py.get_type::<ObjectStoreFullError>());
    let mark = is_candidate.then(|| error.value(py).getattr(ROOM_MARK))?.ok()?;
    postcard::from_bytes(mark.cast::<PyBytes>().ok()?.as_bytes()).ok()
}

/// Says what could not be pickled. Tenure's own errors and interrupts pass as they are.
pub fn unpicklable(py: Python<'_>, what: &str, error: PyErr) -> PyErr {
    if !error.is_instance_of::<PyException>(py) || error.is_instance_of::<TenureError>(py) {
        return error;
    }
    let explained = PyTypeError::new_err(format!(
        "Could not pickle {what} ({error}). Things such as locks, files and connections cannot leave their \
         process: make them inside the task that uses them."
    ));
    explained.set_cause(py, Some(error));
    explained
}

/// `report` is the failure's summary, or the value of its exception.
pub fn raised(failure: &Failure, report: &Bound<'_, PyAny>) -> PyErr {
    let task = failure.task.as_deref().unwrap_or("<unknown>");
    let origin = (
        report,
        task,
        failure.result.to_string(),
        error_context::place(failure),
        error_context::of_call(report.py(), failure),
    );
    let module = report.py().import("tenure._values.task_errors");
    let error = module.and_then(|module| module.call_method1("unpack", origin));
    note_if_disruptive(report.py(), failure, error.map_or_else(|error| error, PyErr::from_value))
}

fn how_often(times: u32) -> String {
    if times == 1 { "once".to_owned() } else { format!("{times} times") }
}

fn how_it_ended(exit: Exit) -> String {
    match exit {
        Exit::Code(code) => format!("exited with code {code}"),
        Exit::Signal(libc::SIGSEGV) => "crashed with a segmentation fault (SIGSEGV)".to_owned(),
        Exit::Signal(libc::SIGABRT) => "aborted (SIGABRT)".to_owned(),
        Exit::Signal(libc::SIGKILL) => "was killed (SIGKILL)".to_owned(),
        Exit::Signal(signal) => format!("was ended by signal {signal}"),
        Exit::OutOfMemory => "ran out of memory".to_owned(),
        Exit::TimedOut { limit_ms } => {
            format!("was killed at the time limit of {} s", f64::from(limit_ms) / 1e3)
        }
        Exit::Unknown => "could not be started, or vanished".to_owned(),
    }
}
