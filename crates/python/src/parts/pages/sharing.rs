//! Finds written pages by copy-on-write, which needs no privilege and so works in a container.
//!
//! A forked child, the *keeper*, shares the watched pages and sleeps. The first write to one, by any thread, the kernel or
//! another process, gives this process its own copy. `/proc/self/pagemap` shows which pages only this process maps.
//!
//! Invariant: a page that is still shared has not been written since the last fork. The kernel has four other ways to
//! share a page that has changed. `stop_other_sharing` turns off two, and `has_forked` and `has_new_zeros` notice the others.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::{mem, ptr, slice};

use super::categories::{PAGE_IS_PFNZERO, scan};
use super::{Costs, Mappings, PAGE_BYTES, Ranges, add_gaps, joined, overlapping, page_count};

/// Bits of an entry in `/proc/self/pagemap`.
const PRESENT: u64 = 1 << 63;
const OF_A_FILE: u64 = 1 << 61;
const EXCLUSIVE: u64 = 1 << 56;
const ENTRIES_PER_READ: usize = 4096;

/// The keeper needs at most so much on either side of its stack pointer, and of the record of its thread.
const NEEDED_BYTES: usize = 16 * PAGE_BYTES;
/// Other threads may open files between the listing of this process's descriptors and the fork.
const SPARE_DESCRIPTORS: RawFd = 256;

/// A fork copies the entry of each resident page, the keeper drops it, and the next write to the page takes a fault.
const FORKING_NS: usize = 1_000_000;
const FORKING_NS_PER_PAGE: usize = 200;
/// The kernel describes a huge page about eight times as quickly as the small ones that it replaces.
const HUGE_PAGE_BYTES: usize = 2 << 20;
const LISTINGS_PER_HUGE_PAGES: usize = 10_000;
const MADV_COLLAPSE: libc::c_int = 25;
/// A fork holds up every thread that takes a page fault, so a larger process would miss heartbeats.
const MOST_RESIDENT_PAGES: usize = (16 << 30) / PAGE_BYTES;

pub struct Sharing {
    pagemap: File,
    entries: Vec<u8>,
    /// A page that nothing else writes to, so a write takes a fault if there has been a fork since the last.
    canary: Range<usize>,
    /// A keeper ends when this closes, as it does when this process dies or runs another program.
    lifeline: (PipeReader, PipeWriter),
    keeper: Option<Keeper>,
    /// The pages of arrays that were the kernel's page of zeros at the last listing.
    zeros: Ranges,
    /// What the last fork cost, or a guess before the first.
    forking_ns: usize,
    /// Huge pages are made once this many listings have passed, since that may take 25 ms for each. A write splits one again.
    listings_before_huge_pages: usize,
}

/// It sends no signal when it ends, so the program's own `wait` does not see it.
struct Keeper {
    pid: libc::pid_t,
    pages: Ranges,
}

impl Sharing {
    pub fn open() -> Option<Self> {
        let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: it maps a new page.
        let page = unsafe { libc::mmap(ptr::null_mut(), PAGE_BYTES, access, kind, -1, 0) };
        let page = (page != libc::MAP_FAILED).then_some(page.expose_provenance())?;
        Some(Self {
            pagemap: File::open("/proc/self/pagemap").ok()?,
            entries: vec![0; ENTRIES_PER_READ * size_of::<u64>()],
            canary: Some(page..page + PAGE_BYTES).filter(stop_other_sharing)?,
            lifeline: io::pipe().ok()?,
            keeper: None,
            zeros: Ranges::new(),
            forking_ns: FORKING_NS + FORKING_NS_PER_PAGE * resident_pages()?,
            listings_before_huge_pages: LISTINGS_PER_HUGE_PAGES,
        })
    }

    pub(super) fn costs(&self) -> Costs {
        Costs { page_ns: 12, fault_ns: 4000, protecting_ns: self.forking_ns }
    }

    /// The pages that may have been written, and whether others may have changed unseen since the last call.
    pub fn written(&mut self, watched: &Ranges, of_arrays: &Ranges) -> Option<(Ranges, bool)> {
        self.listings_before_huge_pages = self.listings_before_huge_pages.saturating_sub(1);
        let mut written = if self.keeper.is_some() { self.unshared(watched)? } else { Ranges::new() };
        // A huge page that no keeper shares may be written in place, and the kernel may then share its zeros.
        self.keeper.take_if(|it| !it.is_alive());
        add_gaps(&mut written, watched, self.keeper.as_ref().map_or(&Ranges::new(), |it| &it.pages));
        Some((joined(written), self.has_new_zeros(of_arrays)? | self.has_forked()))
    }

    /// It needs Linux 6.7. Without it, arrays must be read.
    pub fn can_list_zeros(&self) -> bool {
        scan(&self.pagemap, &vec![self.canary.clone()], PAGE_IS_PFNZERO, 0).is_some()
    }

    /// A page that native code discards with `madvise` becomes the shared page of zeros once it is read.
    fn has_new_zeros(&mut self, of_arrays: &Ranges) -> Option<bool> {
        let (zeros, mut new) = (scan(&self.pagemap, of_arrays, PAGE_IS_PFNZERO, 0)?, Ranges::new());
        add_gaps(&mut new, &zeros, &self.zeros);
        self.zeros = zeros;
        Some(!new.is_empty())
    }

    /// They can be made only while there is no keeper, and so by `protect`.
    pub fn are_huge_pages_due(&self) -> bool {
        self.listings_before_huge_pages == 0
    }

    /// Replaces the keeper. Which pages had been written is not known, since another thread may write meanwhile.
    pub fn protect(&mut self, watched: &Ranges, mappings: &Mappings) -> Option<()> {
        self.keeper = None;
        resident_pages()?;
        let makes_huge_pages = self.are_huge_pages_due();
        if makes_huge_pages {
            self.listings_before_huge_pages = LISTINGS_PER_HUGE_PAGES;
        }
        for mapping in mappings.private.iter().filter(|it| !overlapping(watched, it).is_empty()) {
            if makes_huge_pages {
                self.make_huge_pages(mapping, watched);
            }
            stop_other_sharing(mapping).then_some(())?;
        }
        let fork_ns = cpu_time_ns();
        self.has_forked(); // The canary must be present and writable.
        self.keeper = Some(Keeper::start(watched, mappings, self.lifeline.0.as_raw_fd())?);
        self.forking_ns = FORKING_NS + cpu_time_ns() - fork_ns;
        // A sandbox may imitate the kernel, and count no faults or leave out the bits.
        let canary = vec![self.canary.clone()];
        (self.has_forked() && self.unshared(&canary)? == canary).then_some(())
    }

    /// The keeper holds the old contents of its pages, even once this process has freed them.
    pub fn keep_no_more_than(&mut self, pages: usize) {
        self.keeper.take_if(|it| page_count(&it.pages) > pages);
    }

    /// Only of blocks that are largely watched, and that are nearly all this process's own, so that it needs no more memory.
    fn make_huge_pages(&mut self, mapping: &Range<usize>, watched: &Ranges) {
        _ = advise(mapping, libc::MADV_HUGEPAGE);
        let blocks = mapping.start.div_ceil(HUGE_PAGE_BYTES)..mapping.end / HUGE_PAGE_BYTES;
        for block in blocks.map(|it| it * HUGE_PAGE_BYTES..(it + 1) * HUGE_PAGE_BYTES) {
            let inside = overlapping(watched, &block)
                .iter()
                .map(|it| it.end.min(block.end) - it.start.max(block.start));
            let is_own = |entry| entry & (PRESENT | EXCLUSIVE) == PRESENT | EXCLUSIVE;
            if inside.sum::<usize>() >= HUGE_PAGE_BYTES / 4
                && let Some(own) = self.pages_that(slice::from_ref(&block), is_own)
                && page_count(&own) * PAGE_BYTES >= HUGE_PAGE_BYTES / 4 * 3
            {
                _ = advise(&block, MADV_COLLAPSE); // It needs Linux 6.1, and a free huge page.
            }
        }
    }

    fn unshared(&mut self, ranges: &[Range<usize>]) -> Option<Ranges> {
        self.pages_that(ranges, |entry| entry & (PRESENT | OF_A_FILE | EXCLUSIVE) != PRESENT)
    }

    fn pages_that(&mut self, ranges: &[Range<usize>], is_wanted: impl Fn(u64) -> bool) -> Option<Ranges> {
        let mut found = Ranges::new();
        for range in ranges {
            for start in range.clone().step_by(ENTRIES_PER_READ * PAGE_BYTES) {
                let count = ENTRIES_PER_READ.min((range.end - start) / PAGE_BYTES);
                let entries = &mut self.entries[..count * size_of::<u64>()];
                self.pagemap.read_exact_at(entries, (start / PAGE_BYTES * size_of::<u64>()) as u64).ok()?;
                for (page, entry) in (start..).step_by(PAGE_BYTES).zip(entries.as_chunks().0) {
                    if is_wanted(u64::from_ne_bytes(*entry)) {
                        match found.last_mut().filter(|it| it.end == page) {
                            Some(last) => last.end += PAGE_BYTES,
                            None => found.push(page..page + PAGE_BYTES),
                        }
                    }
                }
            }
        }
        Some(found)
    }

    /// Unlike a handler of `pthread_atfork`, this also notices a bare system call. It may report a fork in error.
    fn has_forked(&mut self) -> bool {
        let before = faults_of_this_thread();
        // SAFETY: the page is this object's own.
        unsafe { ptr::write_volatile(ptr::with_exposed_provenance_mut(self.canary.start), 1u8) };
        faults_of_this_thread() != before
    }
}

impl Keeper {
    /// Returns once the keeper has let go of the program's files, and of all memory but the `watched`.
    fn start(watched: &Ranges, mappings: &Mappings, lifeline: RawFd) -> Option<Self> {
        let (mut ready, to_ready) = io::pipe().ok()?;
        // The keeper needs this list too, which has room enough never to move.
        let mut unwanted = Ranges::with_capacity(mappings.private.len() + watched.len() + 3);
        let list = unwanted.spare_capacity_mut().as_ptr_range();
        // SAFETY: it only returns an address.
        let (stack, thread) = (ptr::from_ref(&ready).addr(), unsafe { libc::pthread_self() } as usize);
        let needed = [list.start.addr()..list.end.addr(), stack..stack, thread..thread].map(|it| {
            (it.start - NEEDED_BYTES) / PAGE_BYTES * PAGE_BYTES
                ..(it.end + NEEDED_BYTES).next_multiple_of(PAGE_BYTES)
        });
        add_gaps(&mut unwanted, &mappings.private, &joined([watched, &needed[..]].concat()));
        let descriptors = fs::read_dir("/proc/self/fd").ok()?;
        let numbers = descriptors.filter_map(|it| it.ok()?.file_name().to_str()?.parse::<RawFd>().ok());
        let last_descriptor = numbers.max()? + SPARE_DESCRIPTORS;
        // SAFETY: the child makes only system calls, with every signal blocked, and never returns. A bare `clone` runs
        // no library's fork handlers. With all of its arguments 0, their order on each architecture does not matter.
        let pid = unsafe {
            let (mut all, mut before) = (mem::zeroed(), mem::zeroed());
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
            let pid = libc::syscall(libc::SYS_clone, 0usize, 0usize, 0usize, 0usize, 0usize);
            if pid == 0 {
                keep(&unwanted, &mappings.of_data_files, last_descriptor, to_ready.as_raw_fd(), lifeline);
            }
            libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
            pid
        };
        let keeper = (pid > 0).then(|| Self { pid: pid as libc::pid_t, pages: watched.clone() })?;
        drop(to_ready);
        ready.read_exact(&mut [0]).is_ok().then_some(keeper)
    }

    /// It does not reap the keeper, so that no other process is given its id.
    fn state(&self) -> Option<libc::siginfo_t> {
        let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT | libc::__WCLONE;
        // SAFETY: zeros are a valid `siginfo_t`, which the call fills.
        unsafe {
            let mut state = mem::zeroed();
            (libc::waitid(libc::P_PID, self.pid.cast_unsigned(), &mut state, options) == 0).then_some(state)
        }
    }

    fn is_alive(&self) -> bool {
        self.state().is_some_and(|it| it.si_signo == 0)
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        // SAFETY: it is a child of this process that has not been reaped.
        unsafe {
            if self.state().is_some() && libc::kill(self.pid, libc::SIGKILL) == 0 {
                while libc::waitpid(self.pid, ptr::null_mut(), libc::__WCLONE) < 0 && self.state().is_some() {
                }
            }
        }
    }
}

/// The keeper's whole life.
///
/// # Safety
/// This is a new child, which runs no other code. `unwanted` leaves out the stack and itself.
unsafe fn keep(
    unwanted: &[Range<usize>],
    files: &Ranges,
    last_descriptor: RawFd,
    ready: RawFd,
    lifeline: RawFd,
) -> ! {
    use libc::syscall;
    let mut byte = 0u8;
    // SAFETY: the caller vouches for it. The heap is not read once its pages are being dropped.
    unsafe {
        syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"tenure-keeper".as_ptr());
        syscall(libc::SYS_chdir, c"/".as_ptr());
        for descriptor in 0..=last_descriptor {
            if descriptor != ready && descriptor != lifeline {
                syscall(libc::SYS_close, descriptor);
            }
        }
        for range in files {
            syscall(libc::SYS_munmap, range.start, range.len());
        }
        for range in unwanted {
            syscall(libc::SYS_madvise, range.start, range.len(), libc::MADV_DONTNEED);
        }
        syscall(libc::SYS_write, ready, &raw const byte, 1usize);
        syscall(libc::SYS_read, lifeline, &raw mut byte, 1usize);
        loop {
            syscall(libc::SYS_exit_group, 0);
        }
    }
}

/// The kernel may merge equal pages, and may replace the zeros in a new huge page with its shared page of zeros.
fn stop_other_sharing(mapping: &Range<usize>) -> bool {
    [libc::MADV_UNMERGEABLE, libc::MADV_NOHUGEPAGE].into_iter().all(|advice| {
        // The kernel may lack the feature, and another thread may have unmapped a part.
        matches!(
            advise(mapping, advice).err().and_then(|it| it.raw_os_error()),
            None | Some(libc::EINVAL | libc::ENOMEM)
        )
    })
}

fn advise(range: &Range<usize>, advice: libc::c_int) -> io::Result<()> {
    // SAFETY: this file gives no advice that changes the contents of memory.
    let result = unsafe { libc::madvise(ptr::without_provenance_mut(range.start), range.len(), advice) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn cpu_time_ns() -> usize {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    (time.tv_sec * 1_000_000_000 + time.tv_nsec) as usize
}

fn faults_of_this_thread() -> libc::c_long {
    // SAFETY: zeros are a valid `rusage`, which the call fills.
    unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_minflt + usage.ru_majflt
    }
}

/// Those that a fork copies the entries of. `None` if there are too many.
fn resident_pages() -> Option<usize> {
    let sizes = fs::read_to_string("/proc/self/statm").ok()?;
    let mut sizes = sizes.split(' ').skip(1).map(|it| it.parse::<usize>().ok());
    Some(sizes.next()??.saturating_sub(sizes.next()??)).filter(|&it| it <= MOST_RESIDENT_PAGES)
}
