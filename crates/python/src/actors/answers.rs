//! What every answer and item of an actor goes through before it leaves: it waits for room, and must not have met a shutdown.

use std::sync::LazyLock;
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use pyo3::prelude::*;
use tenure_core::timing::DISK_REST;
use tenure_core::{INLINE_BYTES, Request, StoreFull};

use crate::session::{Session, Unsent};
use crate::value::Encoded;
use crate::worker::{Subprocesses, footprint};

/// Waits for room, since a method that has changed its actor cannot make the value again. Nor can a pool's only worker.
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

/// Call it before posting anything that the actor has made. In a shutdown, the node then refuses that.
pub fn report_subprocesses(session: &Session) {
    static SUBPROCESSES: LazyLock<Mutex<Subprocesses>> = LazyLock::new(Mutex::default);
    // The lock lasts until this is posted, or another thread's answer could go first.
    let mut subprocesses = SUBPROCESSES.lock();
    if subprocesses.has_had_any() {
        footprint::note_subprocess();
        session.channel.post(Request::HadSubprocess);
    }
}
