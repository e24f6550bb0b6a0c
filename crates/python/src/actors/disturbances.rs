//! The reads that a fault has failed in an actor, and the calls that those have disturbed.
//!
//! A method can catch such an error and return a fallback, so its answer counts only if it has since read all that it missed.
//! A read belongs to the call in whose context it began. One from any other thread or background task disturbs every running call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tenure_core::{ActorRequest, Cause, Failure, Got, Reply, Request, RequestId, ResultId};

use crate::handle::ObjectRef;
use crate::session::Session;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

static CALLS: Mutex<Calls> = Mutex::new(Calls { running: BTreeMap::new(), watches: BTreeMap::new() });

/// Spares the reads of every other process the lock.
static IS_SERVING: AtomicBool = AtomicBool::new(false);

struct Calls {
    /// What each running call has missed, by its turn.
    running: BTreeMap<u64, Vec<Miss>>,
    /// The turn of the call that began each read which another thread will finish.
    watches: BTreeMap<RequestId, u64>,
}

pub struct Miss {
    pub failure: Arc<Failure>,
    /// What the read asked for, less what has been read since.
    unread: BTreeMap<ResultId, Py<ObjectRef>>,
}

/// Whether this process is an actor that has begun a call.
pub fn is_serving() -> bool {
    IS_SERVING.load(Ordering::Relaxed)
}

/// The context variable that has the turn of the call which is running.
fn turn_variable(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static VARIABLE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let new = || py.import("contextvars")?.call_method1("ContextVar", ("tenure_call",)).map(Bound::unbind);
    Ok(VARIABLE.get_or_try_init(py, new)?.bind(py))
}

fn current_turn(py: Python<'_>) -> PyResult<Option<u64>> {
    turn_variable(py)?.call_method1(intern!(py, "get"), (py.None(),))?.extract()
}

/// A try of this turn's call begins in the current context.
pub fn begin(py: Python<'_>, turn: u64) -> PyResult<()> {
    IS_SERVING.store(true, Ordering::Relaxed);
    CALLS.lock().running.entry(turn).or_default();
    turn_variable(py)?.call_method1(intern!(py, "set"), (turn,)).map(drop)
}

/// The failure that keeps this turn's answer or item from counting.
pub fn failure_of(turn: u64) -> Option<Arc<Failure>> {
    Some(CALLS.lock().running.get(&turn)?.last()?.failure.clone())
}

pub fn is_any_running() -> bool {
    !CALLS.lock().running.is_empty()
}

pub fn end(turn: u64) -> Vec<Miss> {
    CALLS.lock().running.remove(&turn).unwrap_or_default()
}

pub fn on_watch(request: RequestId) -> PyResult<()> {
    if is_serving()
        && let Some(turn) = Python::attach(current_turn)?
    {
        let Calls { running, watches } = &mut *CALLS.lock();
        watches.insert(request, turn);
        // A watch that is given up has no answer.
        while let Some(oldest) = watches.first_entry().filter(|it| !running.contains_key(it.get())) {
            oldest.remove();
        }
    }
    Ok(())
}

/// Call it with the answer to each `get`.
pub fn on_got(
    py: Python<'_>,
    session: &Session,
    request: RequestId,
    handles: &[Bound<'_, ObjectRef>],
    got: &Got,
) -> PyResult<()> {
    if !is_serving() {
        return Ok(());
    }
    let watcher = CALLS.lock().watches.remove(&request);
    let failure = match got {
        Got::Expired => return Ok(()),
        // A handle is found freed only if a death has uncovered it, for which a task's worker is killed.
        Got::Failed(it) if is_gap(it, handles) || may_pass(py, session, it)? => Some(it),
        Got::Failed(_) | Got::Values(_) => None,
    };
    let reader = watcher.or(current_turn(py)?);
    let running = &mut CALLS.lock().running;
    let turns = reader.filter(|turn| running.contains_key(turn)).map_or(0..=u64::MAX, |turn| turn..=turn);
    for (_, misses) in running.range_mut(turns) {
        // The reader has each of these handles too, so none is released under the lock.
        misses.retain_mut(|miss| {
            handles.iter().for_each(|handle| _ = miss.unread.remove(&handle.get().id()));
            !miss.unread.is_empty()
        });
        misses.extend(failure.map(|failure| Miss {
            failure: failure.clone(),
            unread: handles.iter().map(|it| (it.get().id(), it.clone().unbind())).collect(),
        }));
    }
    Ok(())
}

fn is_gap(failure: &Failure, handles: &[Bound<'_, ObjectRef>]) -> bool {
    failure.cause == Cause::Freed && handles.iter().any(|it| it.get().id() == failure.result)
}

pub fn may_pass(py: Python<'_>, session: &Session, failure: &Failure) -> PyResult<bool> {
    let may_return = |request| ActorRequest::MayReturn(request, failure.result.owner);
    Ok(failure.is_provisional || (failure.cause == Cause::OwnerLost && super::ask(py, session, may_return)?))
}

impl Miss {
    /// Waits until the read would have another outcome. Returns false if the deadline comes first, or it never will.
    pub fn await_end(&self, py: Python<'_>, session: &Session, deadline: Instant) -> PyResult<bool> {
        while self.failure.cause != Cause::Freed && Instant::now() < deadline {
            let (results, left) = (self.unread.keys().copied().collect(), deadline - Instant::now());
            match session.channel.read(py, Some(left), |request| Request::Get { request, results })? {
                Reply::Got { got: Got::Values(views), .. } => {
                    return session.sources(py, views).map(|_| true);
                }
                Reply::Got { got: Got::Failed(it), .. } if !may_pass(py, session, &it)? => return Ok(true),
                _ => py.detach(|| thread::sleep(ASK_AGAIN_AFTER)),
            }
        }
        Ok(false)
    }
}
