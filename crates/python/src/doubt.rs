//! Whether a worker's tasks may have learned something from the runtime that another run would not.
//!
//! Ids, timing, the cluster's state and the text of a child's error all differ between runs of a deterministic
//! task. So every use of the runtime causes doubt unless it is listed here, and the owner keeps a copy of a doubted
//! result. Doubt lasts for the worker's life, because a later task may use what an earlier one has cached.
//! `tenure._values.trust` judges the values themselves, and the native libraries that the worker loads. The `keep` option
//! overrides all of this.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::{LazyLock, OnceLock};

use memchr::memmem::Finder;
use pyo3::prelude::*;

use crate::{repeatability, sites};

/// The first reason. A driver has one too, which nothing reads.
static REASON: OnceLock<Box<str>> = OnceLock::new();

/// The first native library that this worker has loaded, and that is not known to repeat.
static LIBRARY: OnceLock<Box<str>> = OnceLock::new();

/// The `keep` option of the job's `init`, if it gave one.
static KEEP_OF_JOB: OnceLock<bool> = OnceLock::new();

/// Whether this attribute of a `Client` tells a task nothing that could differ in another run.
fn is_safe(attribute: &str) -> bool {
    match attribute {
        // Each of these notes its own unsafe cases: an error, a time limit, or a wait for only some results.
        "submit" | "put" | "get" | "wait" => true,
        // The package uses these to send calls and output and to load code, and shows a task none of their answers.
        "define" | "defined" | "session_key" | "running_task" | "want" | "print" | "expect_heir" => true,
        "note_group_handles" | "confirm_attempt" | "leave_store" | "is_open" | "__class__" => true,
        // These decide only where a batch's items run, and when a per-worker object is dropped.
        "submitter_has_no_backlog" | "is_freed" => true,
        _ => false,
    }
}

/// Every use of a `Client` passes through here.
pub fn note_use(attribute: &str) {
    if !is_safe(attribute) {
        REASON.get_or_init(|| format!("its worker has used the runtime's {attribute}").into());
    }
}

/// Doubts every result that this process returns from now on.
#[pyfunction(name = "note_doubt")]
pub fn note(reason: &str) {
    REASON.get_or_init(|| reason.into());
}

/// An error's text names a task, a node and a process.
pub fn note_error(_: &PyErr) {
    note("its worker has been shown an error by the runtime");
}

/// The package itself hashes handles and compares their ids, without showing them to the task.
pub fn note_id(py: Python<'_>) {
    if REASON.get().is_none() && !sites::is_called_by_this_package(py) {
        note("its worker has used a handle's id");
    }
}

/// Doubts every result that this process returns from now on, and that a rebuild would be compared with.
#[pyfunction]
pub fn note_native_library(name: &str) {
    LIBRARY.get_or_init(|| format!("its worker has loaded {name}").into());
}

/// Sets the `keep` option of the tasks that give none. A worker serves only one job.
#[pyfunction]
pub fn keep_by_default(keep: bool) {
    KEEP_OF_JOB.get_or_init(|| keep);
}

/// Why a task's output needs a second copy, if it does. `of_value` is the cause that the value itself has given.
pub fn of_output(of_value: Option<Box<str>>, keep: Option<bool>, is_verified: bool) -> Option<Box<str>> {
    match keep.or(KEEP_OF_JOB.get().copied()) {
        Some(true) => Some("it has keep=True".into()),
        Some(false) => None,
        // A library only changes the value, and an unverified task accepts any value from its rebuild.
        None => of_value
            .or_else(|| REASON.get().or(LIBRARY.get().filter(|_| is_verified)).cloned())
            .or_else(|| repeatability::doubt().filter(|_| is_verified)),
    }
}

/// Whether the running task's value could be another in its next run, beyond the bytes or the last digits of an equal one.
pub fn may_differ(keep: Option<bool>) -> bool {
    let keep = keep.or(KEEP_OF_JOB.get().copied());
    keep.unwrap_or_else(|| REASON.get().is_some() || repeatability::doubt().is_some())
}

/// Each node keeps the job's code in a folder of its own, which shows in tracebacks and in `__file__`.
pub fn of_bytes<'a>(mut pieces: impl Iterator<Item = &'a [u8]>) -> Option<Box<str>> {
    let has_folder = |piece| CODE_FOLDER.iter().any(|spelling| spelling.find(piece).is_some());
    pieces.any(has_folder).then(|| "it has a path in its node's copy of the job's code".into())
}

/// Reads the environment before a task can change it.
pub fn note_code_folder() {
    LazyLock::force(&CODE_FOLDER);
}

/// Only the folder's own name, since a `pathlib` path is pickled in parts and links above it may have been resolved.
/// It is spelled as bytes, and as NumPy's text of four bytes for each character.
static CODE_FOLDER: LazyLock<Vec<Finder<'static>>> = LazyLock::new(|| {
    let path = PathBuf::from(std::env::var_os("TENURE_CODE_FOLDER").unwrap_or_default());
    let Some(name) = path.file_name().map(OsStr::to_string_lossy) else { return Vec::new() };
    let wide: Vec<u8> = name.chars().flat_map(|it| u32::from(it).to_ne_bytes()).collect();
    vec![Finder::new(name.as_bytes()).into_owned(), Finder::new(&wide).into_owned()]
});
