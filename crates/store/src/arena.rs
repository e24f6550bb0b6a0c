//! Shared memory and the spill file, as the one address space that extents refer to.
//!
//! The memory has no name, so the system takes it back when its last user dies, however that happens. The spill
//! file is never mapped: a mapping would show whatever the disk returns at the moment of each access.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use tenure_core::{DISK_BASE, Extent};

use crate::Filler;
use crate::calls::Calls;
use crate::mapping::detach_descriptor;
use crate::tier::{Tier, Writable, punch_hole};
use crate::views::{Backing, Views};

/// No write or wait for the disk is for more than this, so that one that takes long says that the disk has stopped.
pub(crate) const CALL_BYTES: u64 = 8 << 20;

/// One process's mappings of a store. Clones share them, and they last until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Arena(Arc<Tiers>);

#[derive(Debug)]
struct Tiers {
    memory: Tier,
    writable_memory: Writable,
    views: Views,
    backing: Arc<Backing>,
    disk: File,
    calls: Calls,
}

impl Arena {
    /// Makes an empty store, which takes no memory or disk until it is written to.
    pub fn create(spill_path: &Path) -> io::Result<Self> {
        let mut memory = sealed_memory("tenure-store", DISK_BASE)?;
        // A task may write to a descriptor that it takes for its own. At the end, which is sealed, that write fails.
        memory.seek(SeekFrom::End(0))?;
        let spill = File::options().read(true).write(true).create_new(true).mode(0o600).open(spill_path)?;
        Self::from_descriptors([memory.into(), spill.into()])
    }

    /// Maps the store whose [`descriptors`](Self::descriptors) another process has sent.
    pub fn from_descriptors([memory, spill]: [OwnedFd; 2]) -> io::Result<Self> {
        let memory = Tier::map(memory.into(), DISK_BASE)?;
        let disk = spill.into();
        let writable_memory = Writable::map(&memory)?;
        let backing = Backing::new(Arc::clone(&memory.file));
        let (views, calls) = Default::default();
        Ok(Self(Arc::new(Tiers { memory, writable_memory, views, backing, disk, calls })))
    }

    pub(crate) fn views(&self) -> &Views {
        &self.0.views
    }

    pub(crate) fn backing(&self) -> &Arc<Backing> {
        &self.0.backing
    }

    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.0.memory.file.as_fd(), self.0.disk.as_fd()]
    }

    /// Filled bytes of shared memory in place, mapped read-only. The caller must keep their extent pinned while it
    /// looks.
    pub fn view(&self, extent: Extent) -> &[u8] {
        self.0.memory.bytes(extent.offset, extent.len as usize)
    }

    /// Copies out the part of a sealed extent that starts `at` bytes into it.
    /// The bytes are not checked.
    pub fn read(&self, extent: Extent, at: u64, into: &mut [u8]) -> io::Result<()> {
        assert!(at + into.len() as u64 <= extent.len, "a read runs past the end of {extent:?}");
        let (file, offset) = self.locate(extent);
        self.call(extent, || file.read_exact_at(into, offset + at))
    }

    /// Starts to fill an extent that is the caller's to write.
    pub fn fill(&self, extent: Extent) -> Filler {
        Filler::new(self.clone(), extent)
    }

    /// Fills an extent whose checksum is already known. Only the disk tier can fail.
    pub fn write(&self, extent: Extent, bytes: &[u8]) -> io::Result<()> {
        assert!(bytes.len() as u64 <= extent.len, "a write runs past the end of {extent:?}");
        let (file, offset) = self.locate(extent);
        if extent.is_on_disk() {
            let mut pieces = bytes.chunks(CALL_BYTES as usize).zip((offset..).step_by(CALL_BYTES as usize));
            return pieces.try_for_each(|(piece, at)| self.call(extent, || file.write_all_at(piece, at)));
        }
        self.0.writable_memory.copy_in(offset, bytes);
        Ok(())
    }

    /// Writes the start of an extent of shared memory that is the caller's to write, and returns the copy.
    pub(crate) fn write_to_memory(&self, extent: Extent, bytes: &[u8]) -> &[u8] {
        assert!(bytes.len() as u64 <= extent.len, "a write runs past the end of {extent:?}");
        self.0.writable_memory.copy_in(extent.offset, bytes)
    }

    pub(crate) fn commit_block(&self, offset: u64) {
        self.0.writable_memory.commit_block(offset);
    }

    /// Gives an unused extent's pages or blocks back to the system.
    pub fn trim(&self, extent: Extent) -> io::Result<()> {
        let (file, offset) = self.locate(extent);
        match self.call(extent, || punch_hole(file, offset, extent.len)) {
            // Such a file system keeps the blocks, and later extents use them again.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
            outcome => outcome,
        }
    }

    /// The node has stopped, and this process still has these pins. Gives back all else now, and each of them when its
    /// last view goes.
    pub fn leave_to_views(&self, mut kept: Vec<Extent>) -> io::Result<()> {
        self.0.backing.take_over(&kept);
        let end_of_disk = DISK_BASE + self.0.disk.metadata()?.len();
        // No gap may run from one tier into the other, or past the last.
        kept.extend([DISK_BASE, end_of_disk].map(|offset| Extent { offset, len: 0 }));
        kept.sort_unstable_by_key(|extent| extent.offset);
        let mut offset = 0;
        for next in kept {
            self.trim(Extent { offset, len: next.offset.saturating_sub(offset) })?;
            offset = offset.max(next.offset + next.len);
        }
        Ok(())
    }

    /// For a forked child, which could otherwise keep the whole store of a killed parent. Unless it has a view, its
    /// mappings become inaccessible and its descriptors lead nowhere. It must not use the arena again.
    pub fn leave_unless_viewed(&self) -> io::Result<()> {
        let Tiers { memory, writable_memory, views, backing, disk, .. } = &*self.0;
        if Arc::strong_count(backing) > 1 {
            return Ok(());
        }
        views.unmap();
        memory.mapping.detach()?;
        writable_memory.mapping.detach()?;
        [&*memory.file, disk].into_iter().try_for_each(detach_descriptor)
    }

    /// The number of the system call that has waited longest for the disk, among this process's that still do.
    pub fn oldest_disk_call(&self) -> Option<u64> {
        self.0.calls.oldest()
    }

    /// The room that is left on the spill file's disk, unless the disk will not say.
    pub fn free_disk_bytes(&self) -> Option<u64> {
        let disk = self.0.calls.track(|| rustix::fs::fstatvfs(self.spill_file())).ok()?;
        let free_bytes = (disk.f_blocks > 0).then(|| disk.f_bavail * disk.f_frsize)?;
        // A limit on the size of a file, as `ulimit -f` sets, fills the store as surely as a small disk does.
        let Some(limit) = rustix::process::getrlimit(rustix::process::Resource::Fsize).current else {
            return Some(free_bytes);
        };
        let used_bytes = self.0.calls.track(|| self.spill_file().metadata()).ok()?.blocks() * 512;
        Some(free_bytes.min(limit.saturating_sub(used_bytes)))
    }

    /// Makes a system call on the file behind this extent.
    pub(crate) fn call<T>(&self, extent: Extent, call: impl FnOnce() -> T) -> T {
        if extent.is_on_disk() { self.0.calls.track(call) } else { call() }
    }

    /// The file behind the extent's tier, and its offset there.
    pub(crate) fn locate(&self, extent: Extent) -> (&File, u64) {
        match extent.offset.checked_sub(DISK_BASE) {
            Some(offset) => (&self.0.disk, offset),
            None => (&self.0.memory.file, extent.offset),
        }
    }

    pub(crate) fn spill_file(&self) -> &File {
        &self.0.disk
    }
}

/// Nameless memory that no process can shrink under another's mapping.
pub(crate) fn sealed_memory(label: &str, len: u64) -> io::Result<File> {
    let file = File::from(memfd_create(label, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(len)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}
