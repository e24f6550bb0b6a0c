//! What every answer and item of an actor goes through before it leaves: it waits for room, and must be undisturbed.

use std::sync::LazyLock;
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use pyo3::prelude::*;
use tenure_core::timing::DISK_REST;
use tenure_core::{Failure, INLINE_BYTES, Request, StoreFull};

use super::disturbances;
use crate::errors;
use crate::session::{Session, Unsent};
use crate::value::Encoded;
use crate::worker::Subprocesses;

pyo3::import_exception!(tenure.exceptions, StateError);

/// Waits for room, since a method that has changed its actor cannot make the value again.
pub fn seal(
    py: Python<'_>,
    session: &Session,
    encode: impl Fn() -> PyResult<Encoded>,
) -> PyResult<Result<Unsent, StoreFull>> {
    let mut shortage_since = None;
    loop {
        // The node would have to find room for any larger value that a request carried, and could not wait for it.
        match session.seal(py, encode()?, INLINE_BYTES - 1)? {
            Err(full) if shortage_since.get_or_insert_with(Instant::now).elapsed() < full.patience() => {
                py.detach(|| thread::sleep(DISK_REST))
            }
            sealed => return Ok(sealed),
        }
    }
}

/// Raises if what this turn's call has made must not count.
pub fn confirm(py: Python<'_>, turn: u64) -> PyResult<()> {
    if let Some(failure) = disturbances::failure_of(turn) {
        disturbances::on_caught(py, turn)?;
        return Err(caught(py, &failure));
    }
    Ok(())
}

/// Raises if nothing that the actor makes may count.
pub fn confirm_actor(py: Python<'_>, session: &Session) -> PyResult<()> {
    let Some(failure) = disturbances::stored_failure(py, session)? else { return Ok(()) };
    let remedy = if failure.is_of_faulted_call() {
        "has made that call again with the same arguments and read it, or has killed the actor that it called"
    } else {
        "has read that result"
    };
    Err(StateError::new_err(format!(
        "This actor could not read result {} during a fault, caught the error and has changed since. The actor may \
         hold a fallback, so its answers do not count until one of its methods {remedy}. Do that, or \
         replace the actor. To avoid this, let such an error leave the method, and give the call max_task_retries.",
        failure.result
    )))
}

pub fn caught(py: Python<'_>, failure: &Failure) -> PyErr {
    const NOTE: &str = "The actor caught this error and went on. What it made does not count, because a fault would then \
                        have decided it. Give the call max_task_retries, or make a fallback in the driver instead.";
    with_note(py, failure, NOTE)
}

pub fn with_note(py: Python<'_>, failure: &Failure, note: &str) -> PyErr {
    let error = errors::failed(py, failure);
    // The error is what matters, and its class may refuse a note.
    _ = error.value(py).call_method1("add_note", (note,));
    error
}

/// Call it before posting anything that the actor has made. In a shutdown, the node then refuses that.
pub fn report_subprocesses(session: &Session) {
    static SUBPROCESSES: LazyLock<Mutex<Subprocesses>> = LazyLock::new(Mutex::default);
    // The lock lasts until this is posted, or another thread's answer could go first.
    let mut subprocesses = SUBPROCESSES.lock();
    if subprocesses.has_had_any() {
        session.channel.post(Request::HadSubprocess);
    }
}
