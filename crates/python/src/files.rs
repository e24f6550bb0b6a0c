//! The checksum that files are verified with, and folders that no other user controls.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{IntoRawFd, OwnedFd, RawFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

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

/// Writes `draft`, and renames it to `path`, whose folders it makes. It raises no audit event, since a worker's hooks for
/// its tasks' writes took longer than unpacking a package did.
#[pyfunction]
pub fn replace_file(
    py: Python<'_>,
    path: PathBuf,
    draft: PathBuf,
    content: &[u8],
    mode: u32,
    modified_ns: Option<i64>,
) -> PyResult<()> {
    let write = || {
        path.parent().filter(|it| !it.is_dir()).map(fs::create_dir_all).transpose()?;
        let mut file = File::create(&draft)?;
        file.write_all(content)?;
        file.set_permissions(Permissions::from_mode(mode))?;
        if let Some(ns) = modified_ns {
            let offset = Duration::from_nanos(ns.unsigned_abs());
            file.set_modified(if ns < 0 { UNIX_EPOCH - offset } else { UNIX_EPOCH + offset })?;
        }
        drop(file);
        fs::rename(&draft, &path)
    };
    py.detach(|| write().inspect_err(|_: &io::Error| _ = fs::remove_file(&draft))).map_err(|error| {
        let number = error.raw_os_error().unwrap_or(libc::EIO);
        let text = io::Error::from_raw_os_error(number).to_string();
        let reason = text.split(" (os error").next().unwrap_or_default().to_owned();
        PyOSError::new_err((number, reason, path.into_os_string()))
    })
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

/// As `os.path.realpath`. `None` unless the path exists, or its folder does and it is no link.
#[pyfunction]
pub fn real_path(path: PathBuf) -> Option<OsString> {
    let in_its_folder = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    let real = path.canonicalize().ok().or_else(|| in_its_folder().filter(|it| !it.is_symlink()));
    real.map(PathBuf::into_os_string)
}

/// Each descriptor that has a regular file, with that file's inode, size and time of modification in nanoseconds.
#[pyfunction]
#[allow(unsafe_code)]
pub fn open_files() -> PyResult<Vec<(i32, u64, i64, i128)>> {
    let numbers =
        std::fs::read_dir("/proc/self/fd")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let describe = |number| {
        // SAFETY: zeros are a valid `stat`, which the call fills in. It fails if the descriptor has been closed.
        let status = unsafe {
            let mut status: libc::stat = std::mem::zeroed();
            (libc::fstat(number, &mut status) == 0).then_some(status)?
        };
        let modified_ns = i128::from(status.st_mtime) * 1_000_000_000 + i128::from(status.st_mtime_nsec);
        (status.st_mode & libc::S_IFMT == libc::S_IFREG).then_some((
            number,
            status.st_ino,
            status.st_size,
            modified_ns,
        ))
    };
    Ok(numbers.filter_map(describe).collect())
}
