//! Which of a folder's files travel to other machines, and the checksum that they are verified with there.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use ignore::gitignore::GitignoreBuilder;
use ignore::{DirEntry, WalkBuilder};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

#[pyfunction]
pub fn checksum(data: &[u8]) -> String {
    format!("{:032x}", xxh3_128(data))
}

/// The [`checksum`] of a file's content, or `None` if it cannot be read.
#[pyfunction]
pub fn file_checksum(py: Python<'_>, path: PathBuf) -> Option<String> {
    py.detach(|| hash_file(&path)).ok().map(|hash| format!("{hash:032x}"))
}

fn hash_file(path: &Path) -> io::Result<u128> {
    let (mut file, mut hasher) = (BufReader::with_capacity(64 << 10, File::open(path)?), Xxh3::new());
    loop {
        let chunk = file.fill_buf()?;
        if chunk.is_empty() {
            return Ok(hasher.digest128());
        }
        hasher.update(chunk);
        let length = chunk.len();
        file.consume(length);
    }
}

/// The files under `root` that neither a `.gitignore` nor `excludes`, in the same syntax, leaves out.
///
/// A folder that is left with nothing in it is listed too, with a slash at its end.
#[pyfunction]
pub fn list_files(py: Python<'_>, root: PathBuf, excludes: Vec<String>) -> PyResult<Vec<OsString>> {
    py.detach(|| list(&root, &excludes)).map_err(|error| PyValueError::new_err(error.to_string()))
}

fn list(root: &Path, excludes: &[String]) -> Result<Vec<OsString>, ignore::Error> {
    let mut excluded = GitignoreBuilder::new(root);
    for pattern in excludes {
        excluded.add_line(None, pattern)?;
    }
    let excluded = excluded.build()?;
    // The rules of the folders above count only as far as git would read them.
    let is_in_repository = root.ancestors().any(|folder| folder.join(".git").exists());
    let walk = WalkBuilder::new(root)
        .standard_filters(false)
        .git_ignore(true)
        .parents(is_in_repository)
        .require_git(is_in_repository)
        .follow_links(true)
        .filter_entry(move |entry| {
            let is_folder = is_folder(entry);
            !(excluded.matched(entry.path(), is_folder).is_ignore() || is_folder && is_of_this_machine(entry))
        })
        .build();
    // A broken link, a loop or a closed folder has nothing that could travel.
    let entries = walk.flatten().filter(|entry| entry.depth() > 0);
    let mut kept = entries.filter(|entry| is_file(entry) || is_folder(entry)).peekable();
    let mut paths = Vec::new();
    while let Some(entry) = kept.next() {
        if is_file(&entry) {
            paths.push(entry.into_path().into());
        } else if kept.peek().is_none_or(|next| next.depth() <= entry.depth()) {
            paths.push(entry.path().join("").into());
        }
    }
    Ok(paths)
}

fn is_file(entry: &DirEntry) -> bool {
    entry.file_type().is_some_and(|kind| kind.is_file())
}

fn is_folder(entry: &DirEntry) -> bool {
    entry.file_type().is_some_and(|kind| kind.is_dir())
}

fn is_of_this_machine(folder: &DirEntry) -> bool {
    matches!(folder.file_name().to_str(), Some(".git" | "__pycache__"))
        || folder.path().join("pyvenv.cfg").exists()
}
