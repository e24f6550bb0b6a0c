//! Whether the runtime has raised an exception in this process that its program did not ask for.
//!
//! The code that it cut short may have been filling a table for later tasks, which would then compute with half of it.
//! Nobody can tell what state such a process is in, so a worker runs no task after that.

use std::sync::atomic::{AtomicBool, Ordering};

static IS_DISRUPTED: AtomicBool = AtomicBool::new(false);

pub fn note() {
    IS_DISRUPTED.store(true, Ordering::Relaxed);
}

pub fn has_happened() -> bool {
    IS_DISRUPTED.load(Ordering::Relaxed)
}
