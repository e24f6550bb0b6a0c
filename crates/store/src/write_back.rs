//! Waiting until the device has taken what was written, since the page cache hides a write that fails there.
//!
//! Linux reports such a failure once to each open file, whichever part of the file it was in. A node and its workers
//! share one open spill file, so **each writer waits through a file of its own, which it opened before it wrote.**

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::fstatfs;
use tenure_core::{Checksum, DiskOp, Extent};

use crate::Arena;
use crate::arena::CALL_BYTES;

/// The spill file, opened for one writer.
#[derive(Debug)]
pub struct WriteBack(File);

impl WriteBack {
    pub fn open(spill_path: impl AsRef<Path>) -> io::Result<Self> {
        File::open(spill_path).map(Self)
    }

    /// Fails if the device has failed any write to the file since it was opened, or since the last wait.
    pub fn wait(&mut self, arena: &Arena, extent: Extent) -> io::Result<()> {
        arena.sync(&self.0, extent)
    }
}

impl Arena {
    /// Has `write` fill an extent and give its checksum. If that is on disk, waits until the device has the bytes.
    pub fn write_through<T>(
        &self,
        extent: Extent,
        write: impl FnOnce() -> io::Result<(Checksum, T)>,
    ) -> io::Result<(Checksum, T)> {
        if !extent.is_on_disk() {
            return write();
        }
        let own = WriteBack::open(format!("/proc/self/fd/{}", self.spill_file().as_raw_fd()));
        let (checksum, rest) = write()?;
        match own {
            Ok(mut own) => own.wait(self, extent)?,
            // The process may be out of descriptors. Reading the bytes back is slower, and as sure.
            Err(_) => self.perform(DiskOp::Flush(extent, checksum))?,
        }
        Ok((checksum, rest))
    }

    /// Nothing need outlast a loss of power, so it does not wait for the file system's journal, as `fdatasync` would.
    pub(crate) fn sync(&self, file: &File, extent: Extent) -> io::Result<()> {
        let (_, offset) = self.locate(extent);
        // A thin volume says that it is full, but the file system had room, so the store has not filled it.
        let sync = |at| self.call(extent, || sync_range(file, offset + at, CALL_BYTES.min(extent.len - at)));
        (0..extent.len).step_by(CALL_BYTES as usize).try_for_each(sync).map_err(io::Error::other)
    }
}

#[expect(unsafe_code)]
fn sync_range(file: &File, offset: u64, len: u64) -> io::Result<()> {
    use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};
    // There the call succeeds and does nothing, since the pages belong to the file underneath.
    if fstatfs(file).is_ok_and(|disk| disk.f_type == libc::OVERLAYFS_SUPER_MAGIC) {
        return file.sync_data();
    }
    let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer, and the descriptor is open for as long as `file` is borrowed.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, len as i64, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    match error.raw_os_error() {
        // Some sandboxes lack the call, and each has its own way to say so.
        Some(libc::ENOSYS | libc::EPERM | libc::EACCES | libc::EINVAL | libc::EOPNOTSUPP) => file.sync_data(),
        _ => Err(error),
    }
}
