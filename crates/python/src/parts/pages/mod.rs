//! Asks the kernel which pages of this process have been written, so that a check need not read the others.
//!
//! `userfaults` is the quicker way to find them, and `sharing` works where that is forbidden.
//!
//! Invariant: a watched page that has been written since some version is either in `written`, or in a later entry of
//! `protected_again`, unless that version is before `forgotten`. Where the kernel refuses anything, callers read every page.

mod categories;
mod mappings;
mod sharing;
mod userfaults;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::{env, mem, slice};

use parking_lot::Mutex;

use self::mappings::Mappings;
use self::sharing::Sharing;
use self::userfaults::UserFaults;
use crate::fork::Generation;

pub const PAGE_BYTES: usize = 4096;
const REQUEST_NS: usize = 400;
const REMEMBERED_PROTECTIONS: usize = 8;

/// Addresses, in order and apart from each other.
type Ranges = Vec<Range<usize>>;

/// Rough costs. They choose between two exact ways to check, so a wrong one only costs time.
#[derive(Clone, Copy)]
struct Costs {
    /// Of asking about one page.
    page_ns: usize,
    /// Of the first write to a protected page.
    fault_ns: usize,
    protecting_ns: usize,
}

/// What `TENURE_WATCH_PAGES` asks for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum When {
    #[default]
    Never,
    IfQuicker,
    Always,
}

/// Also whether `userfaultfd` may be tried.
fn setting() -> (When, bool) {
    match env::var("TENURE_WATCH_PAGES").as_deref() {
        Ok("never") => (When::Never, false),
        Ok("0") => (When::IfQuicker, false),
        Ok("fork") => (When::Always, false),
        Ok("") | Err(_) => (When::IfQuicker, true),
        Ok(_) => (When::Always, true),
    }
}

pub fn when_wanted() -> When {
    setting().0
}

pub fn are_available() -> bool {
    when_wanted() != When::Never && with_tracker(|_| Some(())).is_some()
}

/// For a process that is about to lose the right to make these system calls.
pub fn stop_watching() {
    *TRACKER.lock() = Some((Generation::current(), None));
}

/// It is locked only by a thread that holds the GIL, and so is never locked when the program forks.
static TRACKER: Mutex<Option<(Generation, Option<Tracker>)>> = Mutex::new(None);

struct Tracker {
    source: Source,
    by_watch: BTreeMap<u64, Runs>,
    watch_count: u64,
    watched: Ranges,
    of_arrays: Ranges,
    asking_ns: usize,
    written: Ranges,
    /// It grows whenever `written` or `protected_again` changes.
    version: u64,
    /// The pages that were found written at each of the last protections, with the version after it.
    protected_again: VecDeque<(u64, Ranges)>,
    /// The version after the last protection that is not remembered.
    forgotten: u64,
    /// The time spent on reading written pages since they were last protected.
    spent_ns: usize,
    /// Whether a watch has begun since then. Its pages may count as written only because they were never protected.
    has_new_pages: bool,
}

enum Source {
    UserFaults(UserFaults),
    Sharing(Sharing),
}

impl Source {
    fn costs(&self) -> Costs {
        match self {
            Self::UserFaults(_) => UserFaults::COSTS,
            Self::Sharing(it) => it.costs(),
        }
    }
}

/// The pages of one watch, with the time that it takes to read them all.
#[derive(Default)]
struct Runs {
    ranges: Ranges,
    of_arrays: Ranges,
    reading_ns: usize,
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
    if let Some(mut failed) = tracker.take_if(|_| result.is_none()) {
        if let Source::Sharing(it) = &mut failed.source {
            it.keep_no_more_than(0);
        }
        mem::forget(failed);
    }
    result
}

/// One pass over some scans, during which no Python code runs. The kernel is asked at most once for all of them.
#[derive(Default)]
pub struct Look {
    pub has_listed: bool,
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
    /// `pages` are sorted addresses, each with the time that it takes to read. It also returns the ranges that it
    /// leaves out: what is quicker to read, and all memory that is not private, which another process may write to.
    /// `spent_ns` is the time that the caller has spent on reading them so far. `of_arrays` are those that an array fills.
    pub fn begin(pages: &[(usize, usize)], of_arrays: Ranges, spent_ns: usize) -> Option<(Self, Ranges)> {
        with_tracker(|tracker| {
            let (mappings, mut runs, mut rest) = (Mappings::read()?, Runs::default(), Ranges::new());
            match &tracker.source {
                Source::Sharing(it) if !it.can_list_zeros() => rest = of_arrays,
                _ => runs.of_arrays = of_arrays,
            }
            let is_watchable =
                |it: &(usize, usize)| overlapping(&rest, &(it.0..it.0 + PAGE_BYTES)).is_empty();
            let pages: Vec<_> = pages.iter().copied().filter(is_watchable).collect();
            for mapping in &mappings.private {
                let [first, end] =
                    [mapping.start, mapping.end].map(|at| pages.partition_point(|it| it.0 < at));
                let found = runs_worth_watching(&pages[first..end], tracker.source.costs());
                // Whole mappings are registered, since a part would split one in three. Another thread may be changing one.
                if !found.ranges.is_empty() && tracker.register(mapping) {
                    runs.ranges.extend(found.ranges);
                    runs.reading_ns += found.reading_ns;
                }
            }
            if runs.ranges.is_empty() {
                return Some(None);
            }
            add_gaps(&mut rest, slice::from_ref(&(0..usize::MAX)), &runs.ranges);
            tracker.watch_count += 1;
            tracker.by_watch.insert(tracker.watch_count, runs);
            tracker.join_watches();
            (tracker.spent_ns, tracker.has_new_pages) = (tracker.spent_ns + spent_ns, true);
            if when_wanted() == When::Always {
                tracker.protect()?;
            }
            let (number, asking_ns) = (tracker.watch_count, tracker.asking_ns);
            Some(Some((Self { number, generation: Generation::current(), asking_ns }, joined(rest))))
        })?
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
                if let Source::Sharing(it) = &mut tracker.source {
                    it.keep_no_more_than(2 * page_count(&tracker.watched));
                }
                Some(())
            });
        }
    }
}

/// The stretches of these pages that are quicker to ask about, with their gaps, than to read.
fn runs_worth_watching(pages: &[(usize, usize)], Costs { page_ns, .. }: Costs) -> Runs {
    let least_ns = if when_wanted() == When::Always { 2 * REQUEST_NS } else { 0 };
    let (mut runs, mut rest) = (Runs::default(), pages);
    while let [(start, _), ..] = *rest {
        // A run ends where it has gained the most, once what follows has lost more than a new request would cost.
        let (mut reading_ns, mut best) = (0, (isize::MIN, 0, 0));
        for (at, &(page, cost_ns)) in rest.iter().enumerate() {
            let asking_ns = ((page - start) / PAGE_BYTES * page_ns).cast_signed();
            let gain_ns = usize::cast_signed(reading_ns) - asking_ns;
            if at > 0 && (gain_ns < 0 || gain_ns + REQUEST_NS.cast_signed() < best.0) {
                break;
            }
            reading_ns += cost_ns.max(least_ns);
            best = best.max(((reading_ns.cast_signed() - asking_ns), at, reading_ns));
        }
        let (gain_ns, last, reading_ns) = best;
        if gain_ns > REQUEST_NS.cast_signed() {
            runs.ranges.push(start..rest[last].0 + PAGE_BYTES);
            runs.reading_ns += reading_ns;
        }
        rest = &rest[last + 1..];
    }
    runs
}

impl Tracker {
    fn open() -> Option<Self> {
        (rustix::param::page_size() == PAGE_BYTES).then_some(())?;
        let userfaults = setting().1.then(UserFaults::open).flatten().map(Source::UserFaults);
        Some(Self {
            source: userfaults.or_else(|| Sharing::open().map(Source::Sharing))?,
            by_watch: BTreeMap::new(),
            watch_count: 0,
            watched: Ranges::new(),
            of_arrays: Ranges::new(),
            asking_ns: 0,
            written: Ranges::new(),
            version: 0,
            protected_again: VecDeque::new(),
            forgotten: 0,
            spent_ns: 0,
            has_new_pages: false,
        })
    }

    fn register(&self, mapping: &Range<usize>) -> bool {
        match &self.source {
            Source::UserFaults(it) => it.register(mapping),
            Source::Sharing(_) => true,
        }
    }

    fn join_watches(&mut self) {
        self.watched = joined(self.by_watch.values().flat_map(|it| it.ranges.clone()).collect());
        self.of_arrays = joined(self.by_watch.values().flat_map(|it| it.of_arrays.clone()).collect());
        self.asking_ns =
            self.watched.len() * REQUEST_NS + page_count(&self.watched) * self.source.costs().page_ns;
    }

    fn refresh(&mut self, look: &mut Look) -> Option<()> {
        if look.has_listed {
            return Some(());
        }
        if self.spent_ns > self.protecting_ns()
            || matches!(&self.source, Source::Sharing(it) if it.are_huge_pages_due())
        {
            self.protect()?;
        }
        let (written, has_lost_track) = match &mut self.source {
            Source::UserFaults(it) => (it.written(&self.watched)?, false),
            Source::Sharing(it) => it.written(&self.watched, &self.of_arrays)?,
        };
        if has_lost_track {
            self.note_protection(None);
        }
        self.version += u64::from(written != self.written);
        (self.written, look.has_listed) = (written, true);
        Some(())
    }

    /// A page that is written all the time is cheaper to read than to protect. So the written ones are protected only
    /// once reading them has cost as much as that and their next faults would.
    fn protecting_ns(&self) -> usize {
        let Costs { fault_ns, protecting_ns, .. } = self.source.costs();
        let rereading_ns = match self.source {
            Source::UserFaults(_) => 0,
            Source::Sharing(_) => self.by_watch.values().map(|it| it.reading_ns).sum(),
        };
        protecting_ns
            + rereading_ns
            + if self.has_new_pages { 0 } else { fault_ns * page_count(&self.written) }
    }

    fn protect(&mut self) -> Option<()> {
        // Giving a page to a device counts as a write, so its writes are hidden only if it is protected again.
        let mappings = Mappings::read()?;
        let written = match &mut self.source {
            Source::UserFaults(it) => Some(it.protect(&self.watched)?),
            Source::Sharing(it) => it.protect(&self.watched, &mappings).map(|()| None)?,
        };
        self.note_protection(written);
        (self.spent_ns, self.has_new_pages) = (0, false);
        Some(())
    }

    /// `written` is `None` if any page may have been.
    fn note_protection(&mut self, written: Option<Ranges>) {
        self.version += 1;
        match written {
            Some(written) => self.protected_again.push_back((self.version, written)),
            None => self.forgotten = self.version,
        }
        if self.protected_again.len() > REMEMBERED_PROTECTIONS {
            self.forgotten = self.protected_again.pop_front().map_or(self.version, |it| it.0);
        }
    }
}

pub fn joined(mut ranges: Ranges) -> Ranges {
    ranges.sort_unstable_by_key(|it| it.start);
    ranges.dedup_by(|next, last| {
        let do_touch = next.start <= last.end;
        last.end = if do_touch { last.end.max(next.end) } else { last.end };
        do_touch
    });
    ranges
}

fn page_count(ranges: &Ranges) -> usize {
    ranges.iter().map(|it| it.len() / PAGE_BYTES).sum()
}

fn overlapping<'a>(ranges: &'a Ranges, other: &Range<usize>) -> &'a [Range<usize>] {
    &ranges[ranges.partition_point(|it| it.end <= other.start)
        ..ranges.partition_point(|it| it.start < other.end)]
}

/// Adds the parts of `ranges` that `taken` does not cover.
fn add_gaps(found: &mut Ranges, ranges: &[Range<usize>], taken: &Ranges) {
    for Range { mut start, end } in ranges.iter().cloned() {
        for it in overlapping(taken, &(start..end)) {
            found.extend((start < it.start).then_some(start..it.start));
            start = it.end;
        }
        found.extend((start < end).then_some(start..end));
    }
}
