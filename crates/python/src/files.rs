//! The checksum that files are verified with, and folders that no other user controls.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::fd::{IntoRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use tenure_store::{Team, Trusted};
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

/// An `O_PATH` descriptor of a folder that only root, this user, `user` and `group` can change or replace.
#[pyfunction]
#[pyo3(signature = (path, user=None, group=None))]
pub fn open_trusted_folder(
    py: Python<'_>,
    path: PathBuf,
    user: Option<u32>,
    group: Option<u32>,
) -> PyResult<RawFd> {
    hand_over(py.detach(|| Trusted::open(&path, Team { user, group })?.closed()))
}

/// As [`open_trusted_folder`], and it makes what is missing.
#[pyfunction]
pub fn make_private_folder(py: Python<'_>, path: PathBuf) -> PyResult<RawFd> {
    hand_over(py.detach(|| Trusted::make_folder(&path)?.closed()))
}

/// A refusal has `EPERM`.
fn hand_over(opened: io::Result<Trusted>) -> PyResult<RawFd> {
    match opened {
        Ok(folder) => Ok(OwnedFd::from(folder).into_raw_fd()),
        Err(error) => {
            Err(PyOSError::new_err((error.raw_os_error().unwrap_or(libc::EPERM), error.to_string())))
        }
    }
}
