//! A quick proof that some objects have not changed: memory that still has the contents it had.
//!
//! Memory may also change for a harmless reason, as when a dict is given a value that it has already. So a difference here
//! proves nothing, and the object itself is then asked. A large scan reads only the pages that have been written.

use std::ops::Range;
use std::{iter, mem, ptr, slice};

use xxhash_rust::xxh3::xxh3_64;

use super::layout::{Extent, WORD};
use super::pages::{self, Look, PAGE_BYTES, Watch, Written};

/// Rough costs. They choose between two exact ways to check, so a wrong one only costs time.
const BYTES_PER_NS: usize = 16;
const ASKING_A_HOLDER_NS: usize = 20;
const ASKING_THE_KERNEL_NS: usize = 1000;
const BEGINNING_A_WATCH_NS: usize = 1_000_000;
/// Making a scan or a watch takes about as long as this many checks.
const CHECKS_PER_PREPARATION: usize = 12;

/// Memory within one page.
#[derive(Clone, Copy)]
pub struct Span {
    address: usize,
    /// The position of its words, or of its hash, among those that the scan knows.
    known: u32,
    bytes: u16,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// One word of the holder itself, which may be read in any order.
    OwnWord,
    Words,
    Hashed,
}

impl Span {
    pub fn over(Extent { mut address, bytes }: Extent) -> impl Iterator<Item = Self> {
        let end = address + bytes;
        iter::from_fn(move || {
            let bytes = (end - address).min(PAGE_BYTES - address % PAGE_BYTES);
            let span = Self { address, known: 0, bytes: bytes as u16, kind: Kind::Words };
            address += bytes;
            (bytes > 0).then_some(span)
        })
    }

    /// # Safety
    /// Its memory is still allocated.
    pub unsafe fn hash(&self) -> u64 {
        // SAFETY: the caller vouches for it.
        xxh3_64(unsafe {
            slice::from_raw_parts(ptr::with_exposed_provenance(self.address), self.bytes.into())
        })
    }

    /// # Safety
    /// Its memory is still allocated, and consists of words.
    unsafe fn words(&self) -> &[u64] {
        // SAFETY: the caller vouches for it.
        unsafe {
            slice::from_raw_parts(ptr::with_exposed_provenance(self.address), usize::from(self.bytes) / WORD)
        }
    }

    /// # Safety
    /// As for `words`, up to the first difference.
    #[inline]
    unsafe fn has_words(&self, known: &[u64]) -> bool {
        let (now, count) =
            (ptr::with_exposed_provenance::<u64>(self.address), usize::from(self.bytes) / WORD);
        let mut at = 0;
        // SAFETY: the caller vouches for it.
        while at < count && unsafe { *now.add(at) } == known[at] {
            at += 1;
        }
        at == count
    }

    fn page(&self) -> usize {
        self.address - self.address % PAGE_BYTES
    }

    fn cost_ns(&self) -> usize {
        1 + usize::from(self.bytes) / BYTES_PER_NS
    }
}

/// Holders are known by their numbers.
#[derive(Default)]
pub struct Scan {
    spans: Vec<Span>,
    /// The holder of each span. They are in order.
    holders: Vec<u32>,
    known: Vec<u64>,
    /// The holders that it does not cover.
    others: Vec<u32>,
    cost_ns: usize,
    /// The time spent on reading all the spans.
    spent_ns: usize,
    /// What the holders cost at each check that were once covered, and what they have cost in all.
    loss_ns: usize,
    lost_ns: usize,
    is_watch_wanted: Option<bool>,
    pages: Option<Pages>,
    sorted: Option<Sorted>,
    /// How often it has read all the spans without `sorted`.
    unsorted_count: usize,
}

/// The quickest form in which to read all the spans. Single words in the order of memory suit the prefetcher.
struct Sorted {
    words: Vec<(usize, u64)>,
    other_spans: Vec<u32>,
}

struct Pages {
    watch: Watch,
    /// The numbers of the watched spans, in the order of their pages.
    by_page: Vec<u32>,
    unwatched: Vec<u32>,
    /// The kernel's list as of the last check that found no change.
    version: u64,
    /// The spans to read for as long as that list stays the same, in order.
    due: Vec<u32>,
    reading_ns: usize,
}

impl Scan {
    pub fn new() -> Self {
        Self { is_watch_wanted: pages::is_wanted(), ..Self::default() }
    }

    /// # Safety
    /// The memory is allocated whenever the holder's earlier spans are unchanged, for as long as the scan is used.
    pub unsafe fn add(&mut self, holder: usize, span: Span, hash: Option<u64>, is_inside: bool) {
        let known = u32::try_from(self.known.len()).expect("no process has 32 GB of references");
        match hash {
            Some(hash) => self.known.push(hash),
            // SAFETY: the caller vouches for it.
            None => self.known.extend_from_slice(unsafe { span.words() }),
        }
        let kind = match hash {
            Some(_) => Kind::Hashed,
            None if is_inside && usize::from(span.bytes) == WORD => Kind::OwnWord,
            None => Kind::Words,
        };
        self.spans.push(Span { known, kind, ..span });
        self.holders.push(holder as u32);
        self.cost_ns += span.cost_ns();
    }

    pub fn leave_out(&mut self, holder: usize) {
        self.others.push(holder as u32);
    }

    pub fn uncovered_count(&self) -> usize {
        self.others.len()
    }

    pub fn watches_pages(&self) -> bool {
        self.pages.is_some()
    }

    /// Whether harmless changes have slowed it so much that a new one would pay.
    pub fn is_worn(&self) -> bool {
        self.lost_ns > BEGINNING_A_WATCH_NS + 4 * CHECKS_PER_PREPARATION * self.cost_ns
    }

    /// `has_changed` asks a holder itself. Neither may run Python code.
    pub fn finds_a_change(&mut self, look: &mut Look, has_changed: impl Fn(usize) -> bool) -> bool {
        self.lost_ns += self.loss_ns;
        if self.others.iter().any(|&it| has_changed(it as usize)) {
            return true;
        }
        if self.pages.is_none() && self.should_watch() {
            self.is_watch_wanted = Some(false);
            self.pages = pages::are_available().then(|| self.begin_watch()).flatten();
            *look = Look::default(); // What it has heard leaves out the new pages.
        }
        if let Some(mut pages) = self.pages.take() {
            let is_quicker = pages.watch.asking_ns < self.cost_ns || self.spent_ns == 0;
            let found = if is_quicker {
                let written = pages.watch.written(look, pages.version, pages.reading_ns);
                written.map(|it| self.read_written(&mut pages, it, &has_changed))
            } else {
                Some(self.read_all(&has_changed))
            };
            if let Some(found) = found {
                self.pages = Some(pages);
                return found;
            }
        }
        self.spent_ns += self.cost_ns;
        self.read_all(&has_changed)
    }

    fn read_all(&mut self, has_changed: &impl Fn(usize) -> bool) -> bool {
        // SAFETY: the word lasts as long as its holder.
        let is_same = |&(address, known): &(usize, u64)| unsafe { *ptr::with_exposed_provenance::<u64>(address) } == known;
        if let Some(sorted) = self.sorted.take_if(|it| it.words.iter().all(is_same)) {
            let has_found = self.read(sorted.other_spans.iter().map(|&it| it as usize), has_changed);
            self.sorted = Some(sorted).filter(|_| self.unsorted_count > 0);
            return has_found;
        }
        self.unsorted_count += 1;
        if self.unsorted_count == CHECKS_PER_PREPARATION {
            let own = self.spans.iter().filter(|it| it.kind == Kind::OwnWord);
            let mut words: Vec<_> = own.map(|it| (it.address, self.known[it.known as usize])).collect();
            words.sort_unstable();
            let others = (0..).zip(&self.spans).filter(|it| it.1.kind != Kind::OwnWord);
            self.sorted = Some(Sorted { words, other_spans: others.map(|it| it.0).collect() });
        }
        self.read(0..self.spans.len(), has_changed)
    }

    fn should_watch(&self) -> bool {
        let has_paid = self.spent_ns > BEGINNING_A_WATCH_NS + CHECKS_PER_PREPARATION * self.spans.len();
        self.is_watch_wanted.unwrap_or(has_paid && self.cost_ns > ASKING_THE_KERNEL_NS)
    }

    fn begin_watch(&self) -> Option<Pages> {
        let span = |number: &u32| &self.spans[*number as usize];
        let mut all: Vec<u32> = (0..self.spans.len() as u32).collect();
        all.sort_by_cached_key(|it| span(it).page());
        let (watch, ranges) = Watch::begin(all.iter().map(|it| span(it).page()))?;
        let (by_page, unwatched) = all.into_iter().partition(|it| {
            let range = ranges.get(ranges.partition_point(|range| range.end <= span(it).address));
            range.is_some_and(|range| range.contains(&span(it).address))
        });
        Some(Pages { watch, by_page, unwatched, version: 0, due: Vec::new(), reading_ns: 0 })
    }

    fn read_written(
        &mut self,
        pages: &mut Pages,
        written: Written,
        has_changed: &impl Fn(usize) -> bool,
    ) -> bool {
        let Written::Others { version, now, meanwhile } = written else {
            return self.read(pages.due.iter().map(|&it| it as usize), has_changed);
        };
        let mut due = self.spans_in(&now, &pages.by_page);
        let reading_ns = due.iter().map(|&it| self.spans[it as usize].cost_ns()).sum();
        due.extend(&pages.unwatched);
        due.sort_unstable();
        let has_found = match meanwhile {
            None => self.read(0..self.spans.len(), has_changed),
            Some(ranges) => {
                let mut suspects = self.spans_in(&ranges, &pages.by_page);
                suspects.extend(&due);
                suspects.sort_unstable();
                self.read(suspects.into_iter().map(|it| it as usize), has_changed)
            }
        };
        if !has_found {
            (pages.version, pages.due, pages.reading_ns) = (version, due, reading_ns);
        }
        has_found
    }

    fn spans_in(&self, ranges: &[Range<usize>], by_page: &[u32]) -> Vec<u32> {
        let before = |address| by_page.partition_point(|&it| self.spans[it as usize].page() < address);
        ranges.iter().flat_map(|it| &by_page[before(it.start)..before(it.end)]).copied().collect()
    }

    /// `numbers` are in order, and include every span that may have changed.
    fn read(&mut self, numbers: impl Iterator<Item = usize>, has_changed: &impl Fn(usize) -> bool) -> bool {
        for number in numbers {
            let span = &self.spans[number];
            let known = &self.known[span.known as usize..];
            // SAFETY: its holder's earlier spans are unchanged, or else it has been emptied.
            let is_same = unsafe {
                if span.kind == Kind::Hashed { span.hash() == known[0] } else { span.has_words(known) }
            };
            if !is_same {
                if has_changed(self.holders[number] as usize) {
                    return true;
                }
                self.uncover(self.holders[number]);
            }
        }
        false
    }

    fn uncover(&mut self, holder: u32) {
        let own =
            self.holders.partition_point(|&it| it < holder)..self.holders.partition_point(|&it| it <= holder);
        for span in &mut self.spans[own] {
            self.loss_ns += ASKING_A_HOLDER_NS + usize::from(mem::take(&mut span.bytes)) / WORD;
            span.kind = Kind::Words;
        }
        self.others.push(holder);
        (self.sorted, self.unsorted_count) = (None, 0);
    }
}
