//! The reads that a fault has failed in an actor, and the calls that those have disturbed.
//!
//! A method can catch such an error and return a fallback, so its answer counts only if it has since read all that it missed.
//! A read belongs to the call in whose context it began. One from any other thread or background task disturbs every running call.
//! A call that wakes another passes on what it has missed. One that catches the error and changes the actor may have stored a
//! fallback, so no later answer counts either until the handles have been read. `tenure._actors.fallbacks` sees to both.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tenure_core::{ActorRequest, Cause, Failure, Got, Reply, Request, RequestId, ResultId, Seq};

use crate::handle::ObjectRef;
use crate::session::Session;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// How many of the actor's own calls are remembered. An older one that goes unanswered cannot be made up for.
const CALLS_REMEMBERED: usize = 1 << 16;

static CALLS: Mutex<Calls> = Mutex::new(Calls {
    running: BTreeMap::new(),
    watches: BTreeMap::new(),
    made: VecDeque::new(),
    stored: Vec::new(),
});

/// Spares the reads of every other process the lock.
static IS_SERVING: AtomicBool = AtomicBool::new(false);

struct Calls {
    /// What each running call has missed, by its turn.
    running: BTreeMap<u64, Vec<Miss>>,
    /// The turn of the call that began each read which another thread will finish.
    watches: BTreeMap<RequestId, u64>,
    /// The outputs of the calls that this actor has made, in order, each with the life of the actor that it called.
    made: VecDeque<(RangeInclusive<Seq>, ResultId)>,
    /// Those after which a method has changed the actor and gone on to its answer.
    stored: Vec<Miss>,
}

#[derive(Clone)]
pub struct Miss {
    pub failure: Arc<Failure>,
    /// What the read asked for, less what has been read since.
    unread: BTreeMap<ResultId, Arc<Py<ObjectRef>>>,
    /// Tells whether the actor has changed since. There is none for an unanswered call, which an actor may well record.
    has_actor_changed: Option<Arc<Py<PyAny>>>,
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

pub fn on_call_made(outputs: RangeInclusive<Seq>, life: ResultId) {
    if is_serving() {
        let made = &mut CALLS.lock().made;
        if made.len() == CALLS_REMEMBERED {
            made.pop_front();
        }
        made.push_back((outputs, life));
    }
}

fn callee(made: &VecDeque<(RangeInclusive<Seq>, ResultId)>, output: Seq) -> Option<ResultId> {
    let (outputs, life) = made.get(made.partition_point(|(it, _)| *it.end() < output))?;
    outputs.contains(&output).then_some(*life)
}

/// The current context's call is waking that of another context.
pub fn share_with(context: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = context.py();
    let woken: Option<u64> = context.call_method1(intern!(py, "get"), (turn_variable(py)?,))?.extract()?;
    if let Some((waker, woken)) = current_turn(py)?.zip(woken).filter(|(one, other)| one != other) {
        let running = &mut CALLS.lock().running;
        let shared = running.get(&waker).cloned().unwrap_or_default();
        if let Some(own) = running.get_mut(&woken) {
            add_new(own, shared);
        }
    }
    Ok(())
}

fn add_new(misses: &mut Vec<Miss>, more: impl IntoIterator<Item = Miss>) {
    for miss in more {
        if !misses.iter().any(|it| it.unread.keys().eq(miss.unread.keys())) {
            misses.push(miss);
        }
    }
}

/// This turn's method has caught the errors of its reads, and has come to an answer or an item.
pub fn on_caught(py: Python<'_>, turn: u64) -> PyResult<()> {
    let misses = CALLS.lock().running.get(&turn).cloned().unwrap_or_default();
    for miss in misses {
        if let Some(has_changed) = &miss.has_actor_changed
            && has_changed.call0(py)?.is_truthy(py)?
        {
            add_new(&mut CALLS.lock().stored, [miss]);
        }
    }
    Ok(())
}

/// The failure for which the actor may hold a fallback. One that has proved to be final is forgotten.
pub fn stored_failure(py: Python<'_>, session: &Session) -> PyResult<Option<Arc<Failure>>> {
    let stored = CALLS.lock().stored.clone();
    // A call's own failure comes first, since it may be retried for that.
    if stored.is_empty() || current_turn(py)?.and_then(failure_of).is_some() {
        return Ok(None);
    }
    for miss in &stored {
        if miss.read_again(py, session, ASK_AGAIN_AFTER)? != Some(false) {
            return Ok(Some(miss.failure.clone()));
        }
        CALLS.lock().stored.retain(|it| !Arc::ptr_eq(&it.failure, &miss.failure));
    }
    Ok(None)
}

pub fn on_watch(request: RequestId) -> PyResult<()> {
    if is_serving()
        && let Some(turn) = Python::attach(current_turn)?
    {
        let Calls { running, watches, .. } = &mut *CALLS.lock();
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
    let miss = |failure: &Arc<Failure>, has_actor_changed| Miss {
        failure: failure.clone(),
        unread: handles.iter().map(|it| (it.get().id(), Arc::new(it.clone().unbind()))).collect(),
        has_actor_changed,
    };
    let watch_actor = || py.import("tenure._actors.fallbacks")?.call_method0("watch_actor");
    let miss = match got {
        Got::Expired => return Ok(()),
        Got::Failed(it) if it.is_of_faulted_call() => Some(miss(it, None)),
        // A handle is found freed only if a death has uncovered it, for which a task's worker is killed.
        Got::Failed(it) if is_gap(it, handles) || may_pass(py, session, it)? => {
            Some(miss(it, Some(Arc::new(watch_actor()?.unbind()))))
        }
        Got::Failed(_) | Got::Values(_) => None,
    };
    if miss.is_some() {
        py.import("tenure._actors.fallbacks")?.call_method0("follow_wakings")?;
    }
    let has_outcomes = miss.is_none() && (handles.len() == 1 || matches!(got, Got::Values(_)));
    let reader = watcher.or(current_turn(py)?);
    // This outlasts the lock, so that no handle is released under it.
    let mut passed = Vec::new();
    let Calls { running, made, stored, .. } = &mut *CALLS.lock();
    let mut settle = |misses: &mut Vec<Miss>| {
        passed.extend(misses.extract_if(.., |miss| {
            // The reader has each of these handles too.
            handles.iter().for_each(|handle| _ = miss.unread.remove(&handle.get().id()));
            miss.unread.is_empty()
                || (has_outcomes && handles.iter().any(|it| miss.is_made_up_for_by(it.get().id(), made)))
        }));
    };
    if miss.is_none() {
        settle(stored);
    }
    let turns = match reader {
        Some(turn) if running.contains_key(&turn) => turn..=turn,
        // A background task that checks the health of other actors would fail every call.
        Some(_) if miss.as_ref().is_some_and(|it| it.has_actor_changed.is_none()) => return Ok(()),
        _ => 0..=u64::MAX,
    };
    for (_, misses) in running.range_mut(turns) {
        settle(misses);
        misses.extend(miss.clone());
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
            if self.read_again(py, session, deadline - Instant::now())?.is_some() {
                return Ok(true);
            }
            py.detach(|| thread::sleep(ASK_AGAIN_AFTER));
        }
        Ok(false)
    }

    /// Whether the read now gives values, or `None` if its outcome is still open.
    fn read_again(&self, py: Python<'_>, session: &Session, within: Duration) -> PyResult<Option<bool>> {
        let results = self.unread.keys().copied().collect();
        match session.channel.read(py, Some(within), |request| Request::Get { request, results })? {
            Reply::Got { got: Got::Values(views), .. } => session.sources(py, views).map(|_| Some(true)),
            Reply::Got { got: Got::Failed(it), .. } if !may_pass(py, session, &it)? => Ok(Some(false)),
            _ => Ok(None),
        }
    }

    /// Whether this is an unanswered call, and that is the output of a later one to the same actor.
    fn is_made_up_for_by(&self, output: ResultId, made: &VecDeque<(RangeInclusive<Seq>, ResultId)>) -> bool {
        let failed = self.failure.result.seq;
        self.failure.is_of_faulted_call()
            && self.failure.result.owner == output.owner
            && failed < output.seq
            && callee(made, failed).is_some_and(|it| callee(made, output.seq) == Some(it))
    }
}
