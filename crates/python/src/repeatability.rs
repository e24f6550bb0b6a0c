//! Whether a rebuild of the running attempt, or of its parent, would draw the same random numbers.
//!
//! A task's numbers follow from its lineage, and a child's lineage from its place among its parent's calls. That place can
//! differ in the parent's rebuild, since threads take turns by chance, a batch is split by the clock, and a warm cache saves a
//! call. So a child says whether it has drawn, and its owner then [doubts](crate::doubt) the parent's outputs.

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

/// Where the running attempt's random numbers come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Seed {
    /// Its recipe has the seed, or it is an actor, which is never rebuilt.
    Fixed,
    /// It follows from its place among its parent's calls.
    OfParent,
    /// It has `retry_exceptions`, so each run has another.
    Fresh,
}

struct Draws {
    seed: Seed,
    has_drawn: bool,
    doubt: Option<Box<str>>,
}

static OF_ATTEMPT: Mutex<Draws> = Mutex::new(Draws { seed: Seed::Fixed, has_drawn: false, doubt: None });

pub fn begin_attempt(seed: Seed) {
    *OF_ATTEMPT.lock() = Draws { seed, has_drawn: false, doubt: None };
}

/// Whether the attempt may have drawn numbers that a rebuild of its parent would not repeat.
pub fn has_drawn() -> bool {
    OF_ATTEMPT.lock().has_drawn
}

/// Why the attempt's own rebuild might draw other numbers, if it might.
pub fn doubt() -> Option<Box<str>> {
    let draws = OF_ATTEMPT.lock();
    let is_fresh = draws.has_drawn && draws.seed == Seed::Fresh;
    draws
        .doubt
        .clone()
        .or(is_fresh.then(|| "it has retry_exceptions, and may have drawn random numbers".into()))
}

#[pyclass(frozen, module = "tenure._native")]
pub struct Repeatability;

#[pymethods]
impl Repeatability {
    /// It lasts only for the running attempt.
    #[staticmethod]
    fn note_doubt(reason: &str) {
        OF_ATTEMPT.lock().doubt.get_or_insert_with(|| reason.into());
    }

    /// The running task has its seed among its arguments.
    #[staticmethod]
    fn note_given_seed() {
        OF_ATTEMPT.lock().seed = Seed::Fixed;
    }

    /// The running task has drawn from its seed, or has given that to another task.
    #[staticmethod]
    fn note_use_of_seed() {
        let mut draws = OF_ATTEMPT.lock();
        draws.has_drawn |= draws.seed != Seed::Fixed;
    }

    /// Call it before an output is judged, and before the generators are started again for an item.
    #[staticmethod]
    pub fn check_draws(py: Python<'_>) -> PyResult<()> {
        static HAS_DRAWN: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let is_unknown =
            matches!(*OF_ATTEMPT.lock(), Draws { seed: Seed::OfParent | Seed::Fresh, has_drawn: false, .. });
        if is_unknown
            && HAS_DRAWN.import(py, "tenure._state.draws", "may_have_drawn")?.call0()?.is_truthy()?
        {
            Self::note_use_of_seed();
        }
        Ok(())
    }
}
