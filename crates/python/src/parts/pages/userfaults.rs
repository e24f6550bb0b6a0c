//! Finds written pages with the asynchronous mode of `userfaultfd`, which needs Linux 6.7 and no filter on system calls.
//!
//! The first write to a protected page, by any thread or by the kernel, takes a page fault that lifts the protection, and
//! goes on. `PAGEMAP_SCAN` lists the unprotected pages.

use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use super::categories::{PAGE_IS_WRITTEN, scan};
use super::{Costs, Ranges};

const UFFD_USER_MODE_ONLY: libc::c_int = 1;
const UFFD_API: u64 = 0xAA;
const UFFD_FEATURE_WP_UNPOPULATED: u64 = 1 << 13;
const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;
const UFFDIO_API: libc::Ioctl = 0xC018_AA3F;
const UFFDIO_REGISTER: libc::Ioctl = 0xC020_AA00;
const UFFDIO_REGISTER_MODE_WP: usize = 2;
const PM_SCAN_WP_MATCHING: usize = 1;

pub struct UserFaults {
    faults: OwnedFd,
    pagemap: File,
}

impl UserFaults {
    pub(super) const COSTS: Costs = Costs { page_ns: 1, fault_ns: 2000, protecting_ns: 500_000 };

    pub fn open() -> Option<Self> {
        // A filter of system calls may kill the process that tries.
        crate::worker::is_unrestricted().then_some(())?;
        let mut api = [UFFD_API, UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED, 0];
        // SAFETY: the new descriptor is nobody else's, and `api` is a `struct uffdio_api`.
        let faults = unsafe {
            let descriptor = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | UFFD_USER_MODE_ONLY);
            let faults = (descriptor >= 0).then(|| OwnedFd::from_raw_fd(descriptor as libc::c_int))?;
            (libc::ioctl(faults.as_raw_fd(), UFFDIO_API, api.as_mut_ptr()) == 0).then_some(faults)?
        };
        Some(Self { faults, pagemap: File::open("/proc/self/pagemap").ok()? })
    }

    pub fn register(&self, mapping: &Range<usize>) -> bool {
        let mut request = [mapping.start, mapping.len(), UFFDIO_REGISTER_MODE_WP, 0];
        // SAFETY: the request is a `struct uffdio_register`. In this mode no access to the memory ever waits.
        unsafe { libc::ioctl(self.faults.as_raw_fd(), UFFDIO_REGISTER, request.as_mut_ptr()) == 0 }
    }

    pub fn written(&self, watched: &Ranges) -> Option<Ranges> {
        scan(&self.pagemap, watched, PAGE_IS_WRITTEN, 0)
    }

    /// Returns the pages that had been written.
    pub fn protect(&self, watched: &Ranges) -> Option<Ranges> {
        scan(&self.pagemap, watched, PAGE_IS_WRITTEN, PM_SCAN_WP_MATCHING)
    }
}
