//! Lets a program's other threads run while one of them goes through millions of handles or values.
//!
//! Python takes the GIL from a thread only between bytecodes, and a `get` of a long list, or the freeing of one, runs none.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pyo3::prelude::*;

/// A thread that has waited for 5 ms asks for the GIL, and only then is it sure to get it at the next release. Each release
/// starts that wait again, so releasing more often than this would keep the others out.
const TURN: Duration = Duration::from_millis(6);

const ITEMS_PER_LOOK_AT_CLOCK: u32 = 1024;

thread_local! {
    static ITEMS: Cell<u32> = const { Cell::new(0) };
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

/// Call it for each item, at a point where Python code could run.
pub fn share(py: Python<'_>) {
    if is_turn_over() {
        end_turn(py, || ());
    }
}

/// The same for a destructor, which may run on a thread that does not have the GIL. It calls `meanwhile` without it.
pub fn share_in_destructor(meanwhile: impl FnOnce() + Send) {
    if is_turn_over() {
        Python::try_attach(|py| end_turn(py, meanwhile));
    }
}

fn is_turn_over() -> bool {
    ITEMS.set((ITEMS.get() + 1) % ITEMS_PER_LOOK_AT_CLOCK);
    ITEMS.get() == 0 && TURN_BEGAN.get().elapsed() >= TURN
}

fn end_turn(py: Python<'_>, meanwhile: impl FnOnce() + Send) {
    py.detach(meanwhile);
    TURN_BEGAN.set(Instant::now());
}
