//! What a worker records of its running attempt, so that others can clear that away when the worker has been killed.
#![allow(unsafe_code)]

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};

/// It follows the turnstile and the ring, in their file.
const RECORD_AT: usize = crate::ring::END_AT;
pub(crate) const END_AT: usize = RECORD_AT + size_of::<Record>();

const FORKS_DRAFTS: usize = 256;

#[repr(C)]
struct Record {
    tag: AtomicU64,
    /// Since the boot. It is zero between attempts.
    began_micros: AtomicU64,
    grace_ms: AtomicU64,
    must_wind_up: AtomicBool,
    is_job_ending: AtomicBool,
    drafts_len: AtomicUsize,
    /// Paths, each of which ends with a zero.
    drafts: [AtomicU8; 1 << 20],
    /// The length of each path in the next field. Zero marks a free place, and the largest number one that is being filled.
    forks_lens: [AtomicUsize; FORKS_DRAFTS],
    /// Those of the processes that the worker has forked, which share no lock.
    forks_drafts: [[AtomicU8; 4096]; FORKS_DRAFTS],
}

#[derive(Debug)]
pub struct Footprint(MmapRaw);

impl Footprint {
    /// The descriptor is that of the worker's [`Turnstile`](crate::Turnstile).
    pub fn map(descriptor: impl AsFd) -> io::Result<Self> {
        MmapOptions::new().len(END_AT).map_raw(descriptor.as_fd().as_raw_fd()).map(Self)
    }

    /// The tag that a process inherits if the worker starts it now.
    pub fn tag(&self) -> u64 {
        self.record().tag.load(Acquire)
    }

    pub fn set_tag(&self, tag: u64) {
        self.record().tag.store(tag, Release);
    }

    /// When the running attempt began, since the boot.
    pub fn began(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.record().began_micros.load(Acquire))).filter(|it| !it.is_zero())
    }

    pub fn set_began(&self, since_boot: Option<Duration>) {
        self.record().began_micros.store(since_boot.map_or(0, |it| it.as_micros() as u64), Release);
    }

    /// How long the worker asks to be given before it is killed, for what finished tasks have left. It is usually zero.
    pub fn grace(&self) -> Duration {
        Duration::from_millis(self.record().grace_ms.load(Acquire))
    }

    pub fn set_grace(&self, grace: Duration) {
        self.record().grace_ms.store(grace.as_millis() as u64, Release);
    }

    /// Whether the node has sent `WindUp`. A worker thus sees that ahead of the tasks that it was sent earlier.
    pub fn must_wind_up(&self) -> bool {
        self.record().must_wind_up.load(Acquire)
    }

    pub fn is_job_ending(&self) -> bool {
        self.record().is_job_ending.load(Acquire)
    }

    pub fn note_end_of_job(&self) {
        self.record().is_job_ending.store(true, Release);
    }

    pub fn order_wind_up(&self) {
        self.record().must_wind_up.store(true, Release);
    }

    /// The folders of the worker's unfinished drafts.
    pub fn drafts(&self) -> Vec<PathBuf> {
        let Record { drafts_len, drafts, .. } = self.record();
        let bytes: Vec<_> = drafts.iter().take(drafts_len.load(Acquire)).map(|it| it.load(Acquire)).collect();
        let whole = bytes.split_inclusive(|&it| it == 0).filter_map(|it| it.strip_suffix(&[0]));
        whole.map(|it| OsStr::from_bytes(it).into()).collect()
    }

    /// The same for the processes that it has forked. Any of those may outlive it.
    pub fn drafts_of_forks(&self) -> Vec<PathBuf> {
        self.places_of_forks().map(|(_, folder)| folder).collect()
    }

    /// It is left out if it does not fit.
    pub fn add_draft_of_fork(&self, folder: &Path) {
        let (Record { forks_lens, forks_drafts, .. }, bytes) = (self.record(), folder.as_os_str().as_bytes());
        let claim = |len: &AtomicUsize| len.compare_exchange(0, usize::MAX, Acquire, Acquire).is_ok();
        if let Some(index) = forks_lens.iter().position(claim) {
            forks_drafts[index].iter().zip(bytes).for_each(|(place, &byte)| place.store(byte, Release));
            forks_lens[index].store(bytes.len(), Release);
        }
    }

    pub fn remove_draft_of_fork(&self, folder: &Path) {
        self.places_of_forks().filter(|(_, it)| it == folder).for_each(|(len, _)| len.store(0, Release));
    }

    fn places_of_forks(&self) -> impl Iterator<Item = (&AtomicUsize, PathBuf)> {
        let Record { forks_lens, forks_drafts, .. } = self.record();
        forks_lens.iter().zip(forks_drafts).filter_map(|(len, place)| {
            let bytes: Vec<_> = place.get(..len.load(Acquire))?.iter().map(|it| it.load(Acquire)).collect();
            (!bytes.is_empty()).then(|| (len, OsStr::from_bytes(&bytes).into()))
        })
    }

    /// Those that do not fit are left out.
    pub fn set_drafts(&self, folders: &[PathBuf]) {
        let Record { drafts_len, drafts, .. } = self.record();
        drafts_len.store(0, Release);
        let bytes: Vec<_> =
            folders.iter().flat_map(|it| it.as_os_str().as_bytes().iter().chain(&[0])).collect();
        drafts.iter().zip(&bytes).for_each(|(place, &&byte)| place.store(byte, Release));
        drafts_len.store(bytes.len(), Release);
    }

    fn record(&self) -> &Record {
        const { assert!(RECORD_AT.is_multiple_of(align_of::<Record>())) };
        // SAFETY: the mapping is page-aligned, writable, large enough, and lives as long as `self`. Every
        // process touches these bytes only through the atomics.
        unsafe { &*self.0.as_ptr().add(RECORD_AT).cast() }
    }
}
