//! A shared mapping of a whole sparse file, placed so that the kernel can use huge pages for it.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};
use tenure_core::BLOCK_BYTES;

const BLOCK: usize = BLOCK_BYTES as usize;

/// Linux 6.1 and later. It works even where huge pages for shared memory are otherwise off.
const MADV_COLLAPSE: i32 = 25;

#[derive(Debug)]
pub(crate) struct Mapping {
    reservation: *mut c_void,
    base: *mut u8,
    len: usize,
}

// SAFETY: it is only an address range, which no thread has more claim to than another.
unsafe impl Send for Mapping {}
// SAFETY: as above. Its methods take raw addresses, and make no references.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// The file may be shorter than `len`, and grow later.
    pub(crate) fn new(file: &File, len: usize, protection: ProtFlags) -> io::Result<Self> {
        let private = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let reservation =
            unsafe { mmap_anonymous(ptr::null_mut(), len + BLOCK, ProtFlags::empty(), private)? };
        let base = reservation.map_addr(|address| address.next_multiple_of(BLOCK));
        let mapping = Self { reservation, base: base.cast(), len };
        // SAFETY: this replaces only part of the reservation, which nothing uses.
        unsafe {
            mmap(base, len, protection, MapFlags::SHARED | MapFlags::FIXED | MapFlags::NORESERVE, file, 0)?;
            // A core dump would otherwise commit every page.
            madvise(base, len, Advice::LinuxDontDump)?;
        }
        Ok(mapping)
    }

    /// Lets go of the file, and keeps the addresses until it is dropped. Any later access faults.
    pub(crate) fn detach(&self) -> io::Result<()> {
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        // SAFETY: this replaces only our own mapping. A stray access would fault, and never see other bytes.
        unsafe { mmap_anonymous(self.base.cast(), self.len, ProtFlags::empty(), flags)? };
        Ok(())
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// The address of a range, which must lie within the mapping.
    pub(crate) fn at(&self, offset: u64, len: usize) -> *mut u8 {
        let fits = (offset as usize).checked_add(len).is_some_and(|end| end <= self.len);
        assert!(fits, "{len} bytes at {offset} lie outside the store");
        self.base.wrapping_add(offset as usize)
    }

    /// Commits a block as one huge page, unless it is in use already. If the kernel will not, its pages are
    /// committed one by one as they are touched.
    pub(crate) fn commit_block(&self, offset: u64) {
        let start = self.at(offset, BLOCK);
        let mut is_committed = 0;
        let last_page = start.wrapping_add(BLOCK - rustix::param::page_size());
        // SAFETY: the block is within the mapping, `mincore` writes one byte for the one page, and neither
        // call changes what any process reads there.
        unsafe {
            if libc::mincore(last_page.cast(), 1, &raw mut is_committed) == 0 && is_committed & 1 == 0 {
                // A block with no pages at all is refused.
                start.read_volatile();
                libc::madvise(start.cast(), BLOCK, MADV_COLLAPSE);
            }
        }
    }
}

/// Lets go of the open file, and keeps the descriptor's number taken until its owner closes it.
pub(crate) fn detach_descriptor(file: &File) -> io::Result<()> {
    let nowhere = File::open("/dev/null")?;
    // SAFETY: both descriptors are open, and both stay so.
    match unsafe { libc::dup3(nowhere.as_raw_fd(), file.as_raw_fd(), libc::O_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every reference into the range borrows from this mapping, so none is left.
        let _ = unsafe { munmap(self.reservation, self.len + BLOCK) };
    }
}
