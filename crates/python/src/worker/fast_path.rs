//! Begins, confirms and ends a task that changes nothing, with no Python code. See `tenure._functions.fast_path`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};
use rustix::fs::Mode;
use rustix::time::{ClockId, clock_gettime};
use smallvec::SmallVec;

use crate::disruption::has_cut_code_short;
use crate::native_files::NativeFiles;
use crate::signs::Signs;
use crate::twister::Twister;

const DRAWS: &str = "tenure._state.draws";

/// A fast path that has served this many tasks is made again at once after one that it could not serve.
const WORTHWHILE_TASKS: u32 = 32;

type Variable = (Py<PyDict>, Py<PyString>);
type Assignment = (Py<PyDict>, Py<PyString>, Py<PyAny>);

/// Each has its list of assignments.
#[derive(Clone, Copy)]
pub enum Stage {
    Entry,
    Inputs,
    Start,
}

#[derive(FromPyObject)]
pub struct FastPath {
    function: Py<PyAny>,
    time: u64,
    assignments: [Vec<Assignment>; 3],
    lineage: Variable,
    start_time: Variable,
    first_step: Option<Py<PyAny>>,
    runtime: Py<Signs>,
    before_call: Py<Signs>,
    after_call: Py<Signs>,
    umask: Option<u32>,
    streams: Streams,
}

#[derive(FromPyObject)]
struct Streams {
    signs: Py<Signs>,
    seeds: Vec<Variable>,
    twisters: Vec<(Py<Twister>, u64, Option<Py<PyAny>>)>,
}

/// Whether to make signs after so many checks without any. They cost several checks, and may not last.
pub fn are_signs_due(check_count: u32) -> bool {
    check_count > 1 && (check_count.is_power_of_two() || check_count.is_multiple_of(64))
}

/// A loaded function's fast path, if it has one.
#[derive(Default)]
pub struct Slot {
    path: Mutex<Option<Arc<FastPath>>>,
    fast_count: AtomicU32,
    slow_count: AtomicU32,
}

impl Slot {
    /// The path for a task whose template has this time, if that can begin on it now.
    pub fn open_path(&self, py: Python<'_>, time: u64) -> PyResult<Option<Arc<FastPath>>> {
        let Some(path) = self.path.lock().clone() else { return Ok(None) };
        Ok((time <= path.time && !has_cut_code_short() && hold(py, &path.runtime)?).then_some(path))
    }

    pub fn note_fast_task(&self) {
        if self.fast_count.fetch_add(1, Relaxed) == WORTHWHILE_TASKS {
            self.slow_count.store(1, Relaxed);
        }
    }

    /// Python has ended a task, and may have changed the records that the path would use again.
    pub fn note_slow_task(&self, loaded: &Bound<'_, PyAny>) {
        let outdated = self.path.lock().take();
        drop(outdated); // Not under the lock, since it may run Python code.
        self.fast_count.store(0, Relaxed);
        if are_signs_due(self.slow_count.fetch_add(1, Relaxed).wrapping_add(1)) && !has_cut_code_short() {
            match loaded.call_method0("fast_path").and_then(|it| it.extract::<Option<FastPath>>()) {
                Ok(path) => *self.path.lock() = path.map(Arc::new),
                Err(error) => error.write_unraisable(loaded.py(), None),
            }
        }
    }
}

/// A task that has begun on a fast path. If it is dropped without `end`, Python's `end` must follow.
pub struct FastTask<'py> {
    py: Python<'py>,
    path: Arc<FastPath>,
    former_values: SmallVec<[Bound<'py, PyAny>; 12]>,
    is_confirmed: bool,
    has_used_streams: bool,
}

impl<'py> FastTask<'py> {
    pub fn begin(py: Python<'py>, path: Arc<FastPath>, lineage: u64, repeats_draws: bool) -> PyResult<Self> {
        let former_values = SmallVec::new();
        let mut task = Self { py, path, former_values, is_confirmed: false, has_used_streams: false };
        task.assign(Stage::Entry)?;
        let path = &task.path;
        let (number, now) = (lineage.into_pyobject(py)?, clock_gettime(ClockId::Monotonic));
        path.lineage.0.bind(py).set_item(&path.lineage.1, &number)?;
        path.start_time
            .0
            .bind(py)
            .set_item(&path.start_time.1, now.tv_sec as f64 + now.tv_nsec as f64 / 1e9)?;
        path.first_step.as_ref().map(|it| it.call0(py)).transpose()?;
        if repeats_draws && hold(py, &path.streams.signs)? {
            path.streams
                .seeds
                .iter()
                .try_for_each(|(namespace, name)| namespace.bind(py).set_item(name, &number))?;
            for (twister, salt, lock) in &path.streams.twisters {
                lock.as_ref().map(|it| it.call_method0(py, intern!(py, "acquire"))).transpose()?;
                twister.borrow_mut(py).start(lineage ^ salt);
                lock.as_ref().map(|it| it.call_method0(py, intern!(py, "release"))).transpose()?;
            }
        } else {
            py.import(DRAWS)?.call_method1(intern!(py, "begin_task"), (number, repeats_draws))?;
        }
        Ok(task)
    }

    /// Call it for each stage in order.
    pub fn assign(&mut self, stage: Stage) -> PyResult<()> {
        for (namespace, name, value) in &self.path.assignments[stage as usize] {
            let namespace = namespace.bind(self.py);
            self.former_values.push(namespace.as_any().get_item(name)?);
            namespace.set_item(name, value)?;
        }
        Ok(())
    }

    /// Returns the function to call, unless loading the arguments has run code that leaves work for Python's `start`.
    pub fn start(&mut self, has_run_code: bool) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (py, path) = (self.py, &self.path);
        if has_run_code && !(hold(py, &path.runtime)? && hold(py, &path.before_call)?) {
            return Ok(None);
        }
        self.assign(Stage::Start)?;
        NativeFiles::begin_task();
        Ok(Some(self.path.function.bind(py).clone()))
    }

    /// Returns false if the task may have changed something, so that Python must confirm it.
    pub fn confirm(&mut self) -> PyResult<bool> {
        let (py, path) = (self.py, &self.path);
        if !hold(py, &path.runtime)?
            || !hold(py, &path.after_call)?
            || path.umask.is_some_and(has_other_umask)
        {
            return Ok(false);
        }
        self.has_used_streams = !hold(py, &path.streams.signs)?;
        if self.has_used_streams {
            py.import(DRAWS)?.call_method0(intern!(py, "confirm_so_far"))?;
        }
        self.is_confirmed = true;
        Ok(true)
    }

    pub fn has_used_streams(&self) -> bool {
        self.has_used_streams
    }

    /// Returns false if Python must end the task. `has_run_code` says whether any has run since `confirm`.
    pub fn end(self, has_run_code: bool) -> PyResult<bool> {
        let Self { py, path, former_values, is_confirmed, has_used_streams } = self;
        if !is_confirmed || has_cut_code_short() || (has_run_code && !hold(py, &path.runtime)?) {
            return Ok(false);
        }
        if has_used_streams || has_run_code {
            py.import(DRAWS)?.call_method0(intern!(py, "end_task"))?;
        }
        for ((namespace, name, _), value) in
            path.assignments.iter().flatten().rev().zip(former_values.into_iter().rev())
        {
            namespace.bind(py).set_item(name, value)?;
        }
        Ok(true)
    }
}

pub fn hold(py: Python<'_>, signs: &Py<Signs>) -> PyResult<bool> {
    Ok(!signs.get().have_changed(py)?)
}

/// Only setting it is quick. To set the expected one changes nothing for another thread.
fn has_other_umask(expected: u32) -> bool {
    let expected = Mode::from_raw_mode(expected);
    let now = rustix::process::umask(expected);
    now != expected && {
        rustix::process::umask(now);
        true
    }
}
