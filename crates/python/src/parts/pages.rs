//! Asks the kernel which pages of this process have been written, so that a check need not read the others.
//!
//! The pages are write-protected in the asynchronous mode of `userfaultfd`: the first write to one, by any thread or by
//! the kernel, takes a page fault that lifts the protection, and goes on. `PAGEMAP_SCAN` lists the unprotected pages.
//!
//! Invariant: a watched page that has been written since some moment is either in `written`, or in an entry of
//! `protected_again` that is later than that moment. Where the kernel refuses anything, callers read every page.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::{env, mem};

use parking_lot::Mutex;

use crate::fork::Generation;

pub const PAGE_BYTES: usize = 4096;

const UFFD_USER_MODE_ONLY: libc::c_int = 1;
const UFFD_API: u64 = 0xAA;
const UFFD_FEATURE_WP_UNPOPULATED: u64 = 1 << 13;
const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;
const UFFDIO_API: libc::Ioctl = 0xC018_AA3F;
const UFFDIO_REGISTER: libc::Ioctl = 0xC020_AA00;
const UFFDIO_REGISTER_MODE_WP: usize = 2;
const PAGEMAP_SCAN: libc::Ioctl = 0xC060_6610;
const PM_SCAN_WP_MATCHING: usize = 1;
const PAGE_IS_WRITTEN: usize = 2;

/// Rough costs. They choose between two exact ways to check, so a wrong one only costs time.
const REQUEST_NS: usize = 400;
const FAULT_NS: usize = 2000;
const PROTECTING_NS: usize = 500_000;
/// The kernel reads a page's entry in about a nanosecond, so a shorter gap is quicker to scan than to skip.
const LONGEST_GAP_BYTES: usize = 256 * PAGE_BYTES;
const REMEMBERED_PROTECTIONS: usize = 8;

/// Addresses, in order and apart from each other.
type Ranges = Vec<Range<usize>>;

/// It is locked only by a thread that holds the GIL, and so is never locked during a fork.
static TRACKER: Mutex<Option<(Generation, Option<Tracker>)>> = Mutex::new(None);

struct Tracker {
    faults: OwnedFd,
    pagemap: File,
    by_watch: BTreeMap<u64, Ranges>,
    watch_count: u64,
    watched: Ranges,
    asking_ns: usize,
    written: Ranges,
    /// It grows whenever `written` or `protected_again` changes.
    version: u64,
    /// The pages that were found written at each of the last protections, with the version after it.
    protected_again: VecDeque<(u64, Ranges)>,
    /// The version after the last protection that is no longer remembered.
    forgotten: u64,
    /// The time spent on reading written pages since they were last protected.
    spent_ns: usize,
}

/// What `TENURE_WATCH_PAGES` asks for. The default is to watch pages where that saves time.
pub fn is_wanted() -> Option<bool> {
    env::var_os("TENURE_WATCH_PAGES").filter(|it| !it.is_empty()).map(|it| it != "0")
}

pub fn are_available() -> bool {
    is_wanted() != Some(false) && with_tracker(|_| Some(())).is_some()
}

/// For a process that is about to lose the right to make these system calls.
pub fn stop_watching() {
    *TRACKER.lock() = Some((Generation::current(), None));
}

/// If `action` fails, this process watches no pages from then on.
fn with_tracker<T>(action: impl FnOnce(&mut Tracker) -> Option<T>) -> Option<T> {
    let mut state = TRACKER.lock();
    if !state.as_ref().is_some_and(|it| it.0.is_current()) {
        // A forked child may have closed its parent's descriptors, and used their numbers again.
        mem::forget(state.replace((Generation::current(), Tracker::open())));
    }
    let tracker = &mut state.as_mut()?.1;
    let result = action(tracker.as_mut()?);
    if result.is_none() {
        mem::forget(tracker.take());
    }
    result
}

/// One pass over some scans, during which no Python code runs. The kernel is asked at most once for all of them.
#[derive(Default)]
pub struct Look {
    has_listed: bool,
}

/// Keeps some pages watched.
pub struct Watch {
    number: u64,
    generation: Generation,
    /// How long the kernel takes to list the written pages.
    pub asking_ns: usize,
}

pub enum Written {
    /// The same pages as at the version that was given.
    AsBefore,
    /// `now` may be written again unseen. `meanwhile` is `None` if any page may have been written.
    Others { version: u64, now: Ranges, meanwhile: Option<Ranges> },
}

impl Watch {
    /// `pages` are sorted addresses. It also returns the ranges that it watches, since another process or a device may
    /// write to any memory that is not private and anonymous.
    pub fn begin(pages: impl Iterator<Item = usize>) -> Option<(Self, Ranges)> {
        let (mappings, mut runs, mut used) =
            (with_tracker(|_| private_mappings())?, Ranges::new(), Ranges::new());
        for page in pages {
            let mapping = mappings.get(mappings.partition_point(|it| it.end <= page));
            let Some(mapping) = mapping.filter(|it| it.contains(&page)) else { continue };
            match runs.last_mut() {
                Some(run) if run.start >= mapping.start && page <= run.end + LONGEST_GAP_BYTES => {
                    run.end = page + PAGE_BYTES;
                }
                _ => runs.push(page..page + PAGE_BYTES),
            }
            if used.last() != Some(mapping) {
                used.push(mapping.clone());
            }
        }
        with_tracker(|tracker| {
            // Whole mappings are registered, since a part would split one in three. Another thread may be changing one.
            used.retain(|it| tracker.register(it));
            runs.retain(|run| used.iter().any(|it| it.contains(&run.start)));
            tracker.watch_count += 1;
            tracker.by_watch.insert(tracker.watch_count, runs.clone());
            tracker.join_watches();
            tracker.protect()?;
            let (number, asking_ns) = (tracker.watch_count, tracker.asking_ns);
            Some((Self { number, generation: Generation::current(), asking_ns }, runs))
        })
    }

    /// The pages written since `version`, or `None` if the watch has ended. `reading_ns` is what the caller spends at
    /// each check on pages that were written.
    pub fn written(&mut self, look: &mut Look, version: u64, reading_ns: usize) -> Option<Written> {
        self.generation.is_current().then_some(())?;
        with_tracker(|tracker| {
            tracker.refresh(look)?;
            tracker.spent_ns += reading_ns;
            self.asking_ns = tracker.asking_ns;
            if tracker.version == version {
                return Some(Written::AsBefore);
            }
            let later = tracker.protected_again.iter().filter(|it| it.0 > version);
            let is_known = version > 0 && version >= tracker.forgotten;
            let meanwhile = is_known.then(|| later.flat_map(|it| it.1.clone()).collect());
            Some(Written::Others { version: tracker.version, now: tracker.written.clone(), meanwhile })
        })
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        if self.generation.is_current() {
            with_tracker(|tracker| {
                tracker.by_watch.remove(&self.number);
                tracker.join_watches();
                Some(())
            });
        }
    }
}

impl Tracker {
    fn open() -> Option<Self> {
        let mut api = [UFFD_API, UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED, 0];
        // SAFETY: the new descriptor is nobody else's, and `api` is a `struct uffdio_api`.
        let faults = unsafe {
            // A filter of system calls may kill the process that tries.
            if libc::sysconf(libc::_SC_PAGESIZE) != PAGE_BYTES as libc::c_long
                || !crate::worker::is_unrestricted()
            {
                return None;
            }
            let descriptor = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | UFFD_USER_MODE_ONLY);
            let faults = (descriptor >= 0).then(|| OwnedFd::from_raw_fd(descriptor as libc::c_int))?;
            (libc::ioctl(faults.as_raw_fd(), UFFDIO_API, api.as_mut_ptr()) == 0).then_some(faults)?
        };
        Some(Self {
            faults,
            pagemap: File::open("/proc/self/pagemap").ok()?,
            by_watch: BTreeMap::new(),
            watch_count: 0,
            watched: Ranges::new(),
            asking_ns: 0,
            written: Ranges::new(),
            version: 0,
            protected_again: VecDeque::new(),
            forgotten: 0,
            spent_ns: 0,
        })
    }

    fn register(&self, mapping: &Range<usize>) -> bool {
        let mut request = [mapping.start, mapping.len(), UFFDIO_REGISTER_MODE_WP, 0];
        // SAFETY: the request is a `struct uffdio_register`. In this mode no access to the memory ever waits.
        unsafe { libc::ioctl(self.faults.as_raw_fd(), UFFDIO_REGISTER, request.as_mut_ptr()) == 0 }
    }

    fn join_watches(&mut self) {
        self.watched = self.by_watch.values().flatten().cloned().collect();
        self.watched.sort_unstable_by_key(|it| it.start);
        self.watched.dedup_by(|next, last| {
            let do_touch = next.start <= last.end;
            last.end = if do_touch { last.end.max(next.end) } else { last.end };
            do_touch
        });
        self.asking_ns = self.watched.len() * REQUEST_NS + page_count(&self.watched);
    }

    fn refresh(&mut self, look: &mut Look) -> Option<()> {
        if look.has_listed {
            return Some(());
        }
        // A page that is written all the time is cheaper to read than to protect. So the written ones are protected only
        // once reading them has cost as much as their next faults would.
        if self.spent_ns > PROTECTING_NS
            && self.spent_ns > PROTECTING_NS + FAULT_NS * page_count(&self.written)
        {
            // Giving a page to a device counts as a write, so its writes are hidden only if it is protected again.
            private_mappings()?;
            self.protect()?;
        }
        let written = self.list(0)?;
        self.version += u64::from(written != self.written);
        (self.written, look.has_listed) = (written, true);
        Some(())
    }

    fn protect(&mut self) -> Option<()> {
        let written = self.list(PM_SCAN_WP_MATCHING)?;
        self.version += 1;
        self.protected_again.push_back((self.version, written));
        if self.protected_again.len() > REMEMBERED_PROTECTIONS {
            self.forgotten = self.protected_again.pop_front()?.0;
        }
        self.spent_ns = 0;
        Some(())
    }

    fn list(&self, flags: usize) -> Option<Ranges> {
        let (mut written, mut found) = (Ranges::new(), [[0usize; 3]; 128]);
        for Range { mut start, end } in self.watched.iter().cloned() {
            while start < end {
                let (output, room) = (found.as_mut_ptr().expose_provenance(), found.len());
                let mut request =
                    [96, flags, start, end, 0, output, room, 0, 0, PAGE_IS_WRITTEN, 0, PAGE_IS_WRITTEN];
                // SAFETY: the request is a `struct pm_scan_arg`, and `found` has room for that many regions.
                let count =
                    unsafe { libc::ioctl(self.pagemap.as_raw_fd(), PAGEMAP_SCAN, request.as_mut_ptr()) };
                written.extend(found.get(..usize::try_from(count).ok()?)?.iter().map(|it| it[0]..it[1]));
                start = Some(request[4]).filter(|&reached| reached > start)?;
            }
        }
        Some(written)
    }
}

fn page_count(ranges: &Ranges) -> usize {
    ranges.iter().map(|it| it.len() / PAGE_BYTES).sum()
}

/// `None` if the process has mapped a device or a ring of the kernel's, which may write to memory with no page fault.
/// So may a network card, for MPI.
fn private_mappings() -> Option<Ranges> {
    let mut found = Ranges::new();
    for line in String::from_utf8_lossy(&fs::read("/proc/self/maps").ok()?).lines() {
        let mut fields = line.split_ascii_whitespace();
        let (addresses, access, inode) = (fields.next()?, fields.next()?, fields.nth(2)?);
        let file = fields.next().unwrap_or_default();
        let is_device = file.starts_with("/dev/") && !file.starts_with("/dev/shm/") && file != "/dev/zero";
        if is_device || file.starts_with("anon_inode:") || file == "/[aio]" || file.contains("/libmpi") {
            return None;
        }
        if access == "rw-p" && inode == "0" {
            let (start, end) = addresses.split_once('-')?;
            found.push(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?);
        }
    }
    Some(found)
}
