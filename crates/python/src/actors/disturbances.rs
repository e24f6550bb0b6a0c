//! The reads that a fault has failed in an actor, and the calls that those have disturbed.
//!
//! A method can catch such an error and return a fallback, so its answer counts only if it has since read all that it missed.
//! In an async actor a read belongs to the call in whose context it began, and to each call that this wakes. Any other read disturbs
//! every running call. If the actor changes while its code may still have the error, it may have stored a fallback, so no answer
//! counts until the handles have been read. `tenure._actors.fallbacks` follows wakings, and tells of changes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tenure_core::{ActorRequest, Cause, Failure, Got, Reply, Request, RequestId, ResultId};

use super::own_calls;
use crate::errors;
use crate::handle::ObjectRef;
use crate::session::Session;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

static CALLS: Mutex<Calls> = Mutex::new(Calls {
    running: BTreeMap::new(),
    watches: BTreeMap::new(),
    stored: Vec::new(),
    in_hand: Vec::new(),
});

/// Spares the reads of every other process the lock.
static IS_SERVING: AtomicBool = AtomicBool::new(false);

struct Calls {
    /// What each running call has missed, by its turn.
    running: BTreeMap<u64, Vec<Miss>>,
    /// The turn of the call that began each read which another thread will finish.
    watches: BTreeMap<RequestId, u64>,
    /// Those after which a method has changed the actor and gone on to its answer.
    stored: Vec<Miss>,
    /// Those whose errors the actor's code may still have, each with the call that made the read, if one that is running did.
    in_hand: Vec<(Option<u64>, Miss)>,
}

#[derive(Clone)]
pub struct Miss {
    pub failure: Arc<Failure>,
    /// What the read asked for, less what has been read since.
    unread: BTreeMap<ResultId, Arc<Py<ObjectRef>>>,
    /// Tells whether the actor has changed since. There is none for a call whose actor's process has ended, which is a fact to record.
    has_actor_changed: Option<Arc<Py<PyAny>>>,
    /// The call has come to an answer or an item in spite of it.
    was_caught: bool,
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
    // This outlasts the lock, so that no handle is released under it.
    let _let_go: Vec<_> = CALLS.lock().in_hand.extract_if(.., |(reader, _)| *reader == Some(turn)).collect();
    CALLS.lock().running.remove(&turn).unwrap_or_default()
}

/// This error has left the turn's method. If a helper thread's read raised it, then no code has kept it.
pub fn on_raised(turn: u64, error: &Bound<'_, PyAny>) -> PyResult<()> {
    let misses = CALLS.lock().running.get(&turn).cloned().unwrap_or_default();
    for miss in misses.iter().filter(|it| !it.was_caught) {
        if error.is_instance(&errors::failed(error.py(), &miss.failure).get_type(error.py()))?
            && !miss.has_actor_changed(error.py())?
        {
            CALLS
                .lock()
                .in_hand
                .retain(|(reader, it)| reader.is_some() || !Arc::ptr_eq(&it.failure, &miss.failure));
        }
    }
    Ok(())
}

/// This process has killed that actor for good. No call to it can be repeated, and its end is a fact to record.
pub fn on_killed(life: ResultId) {
    let is_of_it = |miss: &Miss| own_calls::callee(&miss.failure) == Some(life);
    // These outlast the lock, so that no Python object is released under it.
    let (mut passed, mut watches) = (Vec::new(), Vec::new());
    let Calls { running, stored, in_hand, .. } = &mut *CALLS.lock();
    passed.extend(stored.extract_if(.., |it| is_of_it(it)));
    passed.extend(in_hand.extract_if(.., |(_, it)| is_of_it(it)).map(|(_, it)| it));
    watches.extend(
        running.values_mut().flatten().filter(|it| is_of_it(it)).map(|it| it.has_actor_changed.take()),
    );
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
        if !misses.iter().any(|it| it.is_like(&miss)) {
            misses.push(miss);
        }
    }
}

/// This turn's method has caught the errors of its reads, and has come to an answer or an item.
pub fn on_caught(py: Python<'_>, turn: u64) -> PyResult<()> {
    let misses = CALLS.lock().running.get(&turn).cloned().unwrap_or_default();
    CALLS.lock().running.get_mut(&turn).into_iter().flatten().for_each(|it| it.was_caught = true);
    for miss in misses {
        if miss.has_actor_changed(py)? {
            add_new(&mut CALLS.lock().stored, [miss]);
        }
    }
    Ok(())
}

/// The failure for which the actor may hold a fallback. One that has proved to be final is forgotten.
pub fn stored_failure(py: Python<'_>, session: &Session) -> PyResult<Option<Arc<Failure>>> {
    let mut stored = CALLS.lock().stored.clone();
    let in_hand = CALLS.lock().in_hand.clone();
    // A call's own failure comes first, since it may be retried for that.
    if (stored.is_empty() && in_hand.is_empty()) || current_turn(py)?.and_then(failure_of).is_some() {
        return Ok(None);
    }
    for (_, miss) in &in_hand {
        if miss.has_actor_changed(py)? {
            stored.push(miss.clone());
        }
    }
    for miss in &stored {
        if miss.failure.is_of_faulted_call() || miss.read_again(py, session, ASK_AGAIN_AFTER)? != Some(false)
        {
            return Ok(Some(miss.failure.clone()));
        }
        let calls = &mut CALLS.lock();
        calls.stored.retain(|it| !Arc::ptr_eq(&it.failure, &miss.failure));
        calls.in_hand.retain(|(_, it)| !Arc::ptr_eq(&it.failure, &miss.failure));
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
        was_caught: false,
    };
    let watch_actor = || py.import("tenure._actors.fallbacks")?.call_method0("watch_actor");
    let miss = match got {
        Got::Expired => return Ok(()),
        Got::Failed(it) if own_calls::must_be_made_up_for(it) && !it.is_of_unsettled_call() => {
            Some(miss(it, None))
        }
        // A handle is found freed only if a death has uncovered it, for which a task's worker is killed.
        Got::Failed(it) if it.is_of_unsettled_call() || is_gap(it, handles) || may_pass(py, session, it)? => {
            Some(miss(it, Some(Arc::new(watch_actor()?.unbind()))))
        }
        Got::Failed(_) | Got::Values(_) => None,
    };
    // Nothing shows what threads pass to each other.
    let is_followed = miss.is_none()
        || py.import("tenure._actors.fallbacks")?.call_method0("follow_wakings")?.is_truthy()?;
    let has_outcomes = miss.is_none() && (handles.len() == 1 || matches!(got, Got::Values(_)));
    let reader = watcher.or(current_turn(py)?);
    // This outlasts the lock, so that no handle is released under it.
    let mut passed = Vec::new();
    let Calls { running, stored, in_hand, .. } = &mut *CALLS.lock();
    let is_settled = |miss: &mut Miss| {
        // The reader has each of these handles too.
        handles.iter().for_each(|handle| _ = miss.unread.remove(&handle.get().id()));
        miss.unread.is_empty()
            || (has_outcomes
                && handles.iter().any(|it| own_calls::makes_up_for(it.get().id(), &miss.failure)))
    };
    let call = reader.filter(|turn| running.contains_key(turn));
    let Some(miss) = miss else {
        passed.extend(stored.extract_if(.., is_settled));
        passed.extend(in_hand.extract_if(.., |(_, it)| is_settled(it)).map(|(_, it)| it));
        for (_, misses) in running.range_mut(turns(call)) {
            passed.extend(misses.extract_if(.., is_settled));
        }
        return Ok(());
    };
    let is_watched = miss.has_actor_changed.is_some();
    // A background task that checks the health of other actors would fail every call.
    if !is_watched && call != reader {
        passed.push(miss);
        return Ok(());
    }
    for (_, misses) in running.range_mut(turns(call.filter(|_| is_followed || !is_watched))) {
        passed.extend(misses.extract_if(.., is_settled));
        misses.push(miss.clone());
    }
    // The other calls of an async actor go on beside a reader that has not woken them.
    if is_watched
        && !(is_followed && call.is_some())
        && !in_hand.iter().any(|(reader, it)| *reader == call && it.is_like(&miss))
    {
        in_hand.push((call, miss));
    } else {
        passed.push(miss);
    }
    Ok(())
}

/// This one, or else all.
fn turns(call: Option<u64>) -> RangeInclusive<u64> {
    call.map_or(0..=u64::MAX, |turn| turn..=turn)
}

fn is_gap(failure: &Failure, handles: &[Bound<'_, ObjectRef>]) -> bool {
    failure.cause == Cause::Freed && handles.iter().any(|it| it.get().id() == failure.result)
}

pub fn may_pass(py: Python<'_>, session: &Session, failure: &Failure) -> PyResult<bool> {
    let may_return = |request| ActorRequest::MayReturn(request, failure.result.owner);
    Ok(failure.is_provisional || (failure.lost_owner().is_some() && super::ask(py, session, may_return)?))
}

impl Miss {
    fn is_like(&self, other: &Self) -> bool {
        self.unread.keys().eq(other.unread.keys())
    }

    fn has_actor_changed(&self, py: Python<'_>) -> PyResult<bool> {
        self.has_actor_changed.as_ref().map_or(Ok(false), |it| it.call0(py)?.is_truthy(py))
    }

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
}
