//! Tells whether some files may have been read from their disk again since they were verified.
//!
//! A disk that changes a file with no write is believed only when a page is read anew. The files are mapped here, and
//! the mapping is never touched. So a page that the kernel drops from its cache stays absent from the mapping.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::{fs, io, mem, ptr};

const PAGE_MAP: &str = "/proc/self/pagemap";
const LEAST_ROOM_BYTES: usize = 1 << 20;
/// The file systems that fill a page only from one of the machine's disks: ext4, XFS, Btrfs, overlays and tmpfs.
const ON_OWN_DISKS: [u32; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0x794c_7630, 0x0102_1994];
/// A process may have 65,530 mappings, and its tasks need some.
const MOST_FILES: usize = 30_000;

/// The mappings lie side by side, so that one read of the kernel's page map covers them all.
#[derive(Default)]
pub struct ResidentFiles {
    start: usize,
    room_bytes: usize,
    used_bytes: usize,
    inodes: BTreeSet<(u64, u64)>,
    /// Those of the files that are mapped, or that have been since the last loss.
    names: BTreeSet<OsString>,
    has_moved: bool,
    has_remote_file: bool,
    /// How much the machine had read from its disks when every page was last found to be there.
    kib_read_when_whole: Option<u64>,
}

impl ResidentFiles {
    /// Returns whether it had the file already. If not, the caller is to verify that.
    pub fn add(&mut self, path: &Path) -> io::Result<bool> {
        let status = path.metadata()?;
        if !status.is_file() || status.len() == 0 || self.inodes.contains(&(status.dev(), status.ino())) {
            return Ok(true);
        }
        if self.inodes.len() >= MOST_FILES {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        File::open(PAGE_MAP)?;
        let bytes = (status.len() as usize).next_multiple_of(page_bytes());
        if self.used_bytes + bytes > self.room_bytes {
            self.has_moved |= self.used_bytes > 0;
            self.reserve((2 * (self.used_bytes + bytes)).max(LEAST_ROOM_BYTES))?;
        }
        let flags = libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_POPULATE;
        map(self.start + self.used_bytes, bytes, libc::PROT_READ, flags, File::open(path)?.as_raw_fd())?;
        self.used_bytes += bytes;
        self.has_remote_file |= !ON_OWN_DISKS.contains(&(rustix::fs::statfs(path)?.f_type as u32));
        self.inodes.insert((status.dev(), status.ino()));
        self.names.extend(path.file_name().map(OsString::from));
        Ok(false)
    }

    /// The first address of these mappings, and the one after the last.
    pub fn addresses(&self) -> (usize, usize) {
        (self.start, self.start + self.room_bytes)
    }

    /// If any page has left the cache, it forgets all its files, and returns their names.
    pub fn take_if_any_has_left(&mut self) -> BTreeSet<OsString> {
        if !mem::take(&mut self.has_moved) && (self.used_bytes == 0 || self.is_whole().unwrap_or(false)) {
            return BTreeSet::new();
        }
        self.used_bytes = 0;
        self.inodes.clear();
        mem::take(&mut self.names)
    }

    /// The page map of 90 MB takes as long to read as 25 empty tasks. It can wait while no disk has been read, since a
    /// page that has only left the cache has misled nobody.
    fn is_whole(&mut self) -> io::Result<bool> {
        let may_wait = self.used_bytes > LEAST_ROOM_BYTES && !self.has_remote_file;
        let kib_read = may_wait.then(kib_read_from_disks).flatten();
        if kib_read.is_some() && kib_read == self.kib_read_when_whole {
            return Ok(true);
        }
        let mut entries = vec![0; self.used_bytes / page_bytes() * 8];
        File::open(PAGE_MAP)?.read_exact_at(&mut entries, (self.start / page_bytes() * 8) as u64)?;
        let is_whole = entries.as_chunks().0.iter().all(|it| u64::from_ne_bytes(*it) >> 63 == 1);
        self.kib_read_when_whole = kib_read.filter(|_| is_whole);
        Ok(is_whole)
    }

    fn reserve(&mut self, bytes: usize) -> io::Result<()> {
        let start = map(0, bytes, libc::PROT_NONE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1)?;
        if self.room_bytes > 0 {
            // SAFETY: this range was reserved here, and nothing refers to it.
            unsafe { libc::munmap(ptr::without_provenance_mut(self.start), self.room_bytes) };
        }
        (self.start, self.room_bytes, self.used_bytes) = (start, bytes, 0);
        self.inodes.clear();
        Ok(())
    }
}

fn map(address: usize, bytes: usize, access: i32, flags: i32, file: i32) -> io::Result<usize> {
    // SAFETY: a fixed address is within the reserved range, to which nothing refers.
    match unsafe { libc::mmap(ptr::without_provenance_mut(address), bytes, access, flags, file, 0) } {
        libc::MAP_FAILED => Err(io::Error::last_os_error()),
        start => Ok(start.addr()),
    }
}

/// By all processes. The kernel counts a read as it begins. A sandbox that keeps no count shows 0.
fn kib_read_from_disks() -> Option<u64> {
    let counts = fs::read_to_string("/proc/vmstat").ok()?;
    counts.lines().find_map(|it| it.strip_prefix("pgpgin "))?.parse().ok().filter(|&it| it > 0)
}

fn page_bytes() -> usize {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}
