//! A quick proof that some objects have not changed: memory that still has the contents it had.
//!
//! Memory may also change for a harmless reason, as when a dict is given a value that it has already. So a difference here
//! proves nothing, and the object itself is then asked. A large scan reads only the pages that have been written.

use std::ops::{ControlFlow, Range};
use std::{iter, mem, ptr, slice};

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::Blocks;
use super::layout::{Extent, WORD};
use super::pages::{self, Look, PAGE_BYTES, Watch, When, Written};

/// Rough costs. They choose between two exact ways to check, so a wrong one only costs time.
const WORD_NS: usize = 2;
const BLOCK_NS: usize = 1;
const SPAN_NS: usize = 10;
const BYTES_PER_NS: usize = 16;
const ASKING_A_HOLDER_NS: usize = 20;
const ASKING_THE_KERNEL_NS: usize = 2000;
const BEGINNING_A_WATCH_NS: usize = 500_000;
/// Making a scan or a watch takes about as long as this many checks.
const CHECKS_PER_PREPARATION: usize = 12;

/// So many words are compared with no branch, which lets the processor fetch them all at once.
const WORDS_AT_ONCE: usize = 32;

/// The objects of more words than this are not all in the processor's cache, so blocks would gain little.
const MOST_WORDS_IN_BLOCKS: usize = 1 << 14;

/// A word that no longer counts is pointed at this.
static ZERO: u64 = 0;

/// A word inside a holder. It lasts as long as the holder, so such words may be read in any order.
#[derive(Clone, Copy)]
struct Word {
    address: usize,
    known: u64,
}

impl Word {
    #[inline]
    fn difference(&self) -> u64 {
        // SAFETY: see `Scan::add_words`.
        self.known ^ unsafe { *ptr::with_exposed_provenance::<u64>(self.address) }
    }
}

/// Memory within one page, which a change to its holder may free.
#[derive(Clone, Copy)]
pub struct Span {
    address: usize,
    /// The position of its words, or of its hash, among those that the scan knows.
    known: u32,
    bytes: u16,
    is_hashed: bool,
}

impl Span {
    pub fn over(Extent { mut address, bytes }: Extent) -> impl Iterator<Item = Self> {
        let end = address + bytes;
        iter::from_fn(move || {
            let bytes = (end - address).min(PAGE_BYTES - address % PAGE_BYTES);
            let span = Self { address, known: 0, bytes: bytes as u16, is_hashed: false };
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

    fn cost_ns(&self) -> usize {
        SPAN_NS + usize::from(self.bytes) / BYTES_PER_NS
    }
}

/// Holders are known by their numbers.
#[derive(Default)]
pub struct Scan {
    words: Vec<Word>,
    word_holders: Vec<u32>,
    spans: Vec<Span>,
    /// The holder of each span. They are in order.
    span_holders: Vec<u32>,
    known: Vec<u64>,
    /// The holders that it does not cover.
    others: FxHashSet<u32>,
    cost_ns: usize,
    /// The time spent on reading everything.
    spent_ns: usize,
    /// What the holders cost at each check that were once covered, and what they have cost in all.
    loss_ns: usize,
    lost_ns: usize,
    when_to_watch: When,
    /// Whether the words have been put in the order of memory, which suits the prefetcher.
    is_sorted: bool,
    /// The words that count. If these are unchanged, `words` need not be read.
    blocks: Option<Blocks>,
    /// How often `words` have been read for want of those.
    reads_without_blocks: usize,
    pages: Option<Box<Pages>>,
}

struct Pages {
    watch: Watch,
    /// Each page with words or spans, in order, and then one that marks the end.
    index: Vec<Page>,
    /// The numbers of the spans, in the order of their pages.
    by_page: Vec<u32>,
    unwatched: Selection,
    /// The kernel's list as of the last check that found no change.
    version: u64,
    /// What is to be read for as long as that list stays the same.
    due: Selection,
    reading_ns: usize,
}

/// A page's address, its first word, its first place in `by_page`, and the cost of all the pages before it.
#[derive(Clone, Copy, Default)]
struct Page {
    address: usize,
    words: usize,
    spans: usize,
    cost_ns: usize,
}

#[derive(Clone, Default)]
struct Selection {
    words: Vec<Range<usize>>,
    /// In order.
    spans: Vec<u32>,
}

impl Pages {
    /// Returns the cost of reading what it has added.
    fn select(&self, ranges: &[Range<usize>], selection: &mut Selection) -> usize {
        let (page_from, mut cost_ns) = (|at| self.index[self.index.partition_point(|it| it.address < at)], 0);
        for (first, end) in ranges.iter().map(|it| (page_from(it.start), page_from(it.end))) {
            selection.words.extend(Some(first.words..end.words).filter(|it| !it.is_empty()));
            selection.spans.extend(&self.by_page[first.spans..end.spans]);
            cost_ns += end.cost_ns - first.cost_ns;
        }
        selection.spans.sort_unstable();
        cost_ns
    }
}

/// One check. Neither it nor `has_changed`, which asks a holder itself, may run Python code.
pub struct Search<F> {
    pub has_changed: F,
    pub stops_at_the_first: bool,
    pub found: FxHashSet<u32>,
}

impl<F: Fn(usize) -> bool> Search<F> {
    /// Goes on with whether the holder has changed.
    fn ask(&mut self, holder: u32) -> ControlFlow<(), bool> {
        let has_changed = self.found.contains(&holder) || (self.has_changed)(holder as usize);
        self.found.extend(has_changed.then_some(holder));
        if has_changed && self.stops_at_the_first {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(has_changed)
        }
    }
}

impl Scan {
    pub fn new() -> Self {
        Self { when_to_watch: pages::when_wanted(), ..Self::default() }
    }

    /// # Safety
    /// The memory consists of words, and is allocated for as long as the scan is used.
    pub unsafe fn add_words(&mut self, holder: usize, Extent { address, bytes }: Extent) {
        for address in (address..address + bytes).step_by(WORD) {
            self.words.push(Word { address, known: Word { address, known: 0 }.difference() });
            self.word_holders.push(holder as u32);
            self.cost_ns += WORD_NS;
        }
    }

    /// # Safety
    /// The memory is allocated whenever the holder's words and earlier spans are unchanged, for as long as the scan is used.
    pub unsafe fn add_span(&mut self, holder: usize, span: Span, hash: Option<u64>) {
        let known = u32::try_from(self.known.len()).expect("no process has 32 GB of references");
        match hash {
            Some(hash) => self.known.push(hash),
            // SAFETY: the caller vouches for it.
            None => self.known.extend_from_slice(unsafe { span.words() }),
        }
        self.spans.push(Span { known, is_hashed: hash.is_some(), ..span });
        self.span_holders.push(holder as u32);
        self.cost_ns += span.cost_ns();
    }

    pub fn leave_out(&mut self, holder: usize) {
        self.others.insert(holder as u32);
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

    pub fn search(
        &mut self,
        look: &mut Look,
        search: &mut Search<impl Fn(usize) -> bool>,
    ) -> ControlFlow<()> {
        self.lost_ns += self.loss_ns;
        self.others.iter().try_for_each(|&it| search.ask(it).map_continue(drop))?;
        self.prepare_if_due(look);
        if let Some(mut pages) = self.pages.take() {
            let is_quicker =
                look.has_listed || pages.watch.asking_ns < self.reading_ns() || self.spent_ns == 0;
            let outcome = if is_quicker {
                let written = pages.watch.written(look, pages.version, pages.reading_ns);
                written.map(|it| self.read_written(&mut pages, it, search))
            } else {
                Some(self.read_all(search))
            };
            if let Some(outcome) = outcome {
                self.pages = Some(pages);
                return outcome;
            }
        }
        self.spent_ns += self.reading_ns();
        self.read_all(search)
    }

    /// The cost of `read_all`.
    fn reading_ns(&self) -> usize {
        match &self.blocks {
            Some(it) => self.cost_ns - WORD_NS * self.words.len() + BLOCK_NS * it.count(),
            None => self.cost_ns,
        }
    }

    /// Most scans are used only a few times, so each step waits until reading has cost as much as the step will.
    fn prepare_if_due(&mut self, look: &mut Look) {
        let sorting_ns = CHECKS_PER_PREPARATION * (WORD_NS * self.words.len() + self.spans.len());
        if !self.is_sorted && (self.spent_ns > sorting_ns || self.when_to_watch == When::Always) {
            let mut words: Vec<_> = iter::zip(self.words.drain(..), self.word_holders.drain(..)).collect();
            words.sort_by_key(|it| it.0.address);
            (self.words, self.word_holders) = words.into_iter().unzip();
            self.is_sorted = true;
        }
        if self.reads_without_blocks > CHECKS_PER_PREPARATION && self.words.len() <= MOST_WORDS_IN_BLOCKS {
            let counted = iter::zip(&self.words, &self.word_holders).filter(|it| !self.others.contains(it.1));
            let words: Vec<_> = counted.map(|(it, _)| (it.address, it.known)).collect();
            (self.blocks, self.reads_without_blocks) = (Some(Blocks::of(&words)), 0);
        }
        let has_paid =
            self.spent_ns > BEGINNING_A_WATCH_NS + sorting_ns && self.reading_ns() > ASKING_THE_KERNEL_NS;
        if self.when_to_watch == When::Always || (self.when_to_watch == When::IfQuicker && has_paid) {
            self.when_to_watch = When::Never;
            self.pages = pages::are_available().then(|| self.begin_watch()).flatten().map(Box::new);
            *look = Look::default(); // What it has heard leaves out the new pages.
        }
    }

    fn begin_watch(&mut self) -> Option<Pages> {
        // Those that no longer count are out of order.
        let words = iter::zip(self.words.drain(..), self.word_holders.drain(..));
        let words: Vec<_> = words.filter(|it| !self.others.contains(&it.1)).collect();
        (self.words, self.word_holders) = words.into_iter().unzip();
        let mut by_page: Vec<u32> = (0..self.spans.len() as u32).collect();
        by_page.sort_by_cached_key(|&it| self.spans[it as usize].address);

        let (mut index, mut next) = (Vec::new(), Page::default());
        loop {
            let span_at = |at: usize| by_page.get(at).map(|&it| &self.spans[it as usize]);
            let starts =
                [self.words.get(next.words).map(|it| it.address), span_at(next.spans).map(|it| it.address)];
            let Some(start) = starts.into_iter().flatten().min() else { break };
            next.address = start - start % PAGE_BYTES;
            index.push(next);
            let end = next.address + PAGE_BYTES;
            while self.words.get(next.words).is_some_and(|it| it.address < end) {
                (next.words, next.cost_ns) = (next.words + 1, next.cost_ns + WORD_NS);
            }
            while let Some(span) = span_at(next.spans).filter(|it| it.address < end) {
                (next.spans, next.cost_ns) = (next.spans + 1, next.cost_ns + span.cost_ns());
            }
        }
        index.push(Page { address: usize::MAX, ..next });

        let costs: Vec<_> =
            index.windows(2).map(|it| (it[0].address, it[1].cost_ns - it[0].cost_ns)).collect();
        let filled = self.spans.iter().filter(|it| it.is_hashed && usize::from(it.bytes) == PAGE_BYTES);
        let of_arrays = pages::joined(filled.map(|it| it.address..it.address + PAGE_BYTES).collect());
        let (watch, rest) = Watch::begin(&costs, of_arrays, self.spent_ns)?;
        let (mut unwatched, due) = Default::default();
        let mut pages =
            Pages { watch, index, by_page, unwatched: Selection::default(), version: 0, due, reading_ns: 0 };
        pages.select(&rest, &mut unwatched);
        pages.unwatched = unwatched;
        Some(pages)
    }

    fn read_written(
        &mut self,
        pages: &mut Pages,
        written: Written,
        search: &mut Search<impl Fn(usize) -> bool>,
    ) -> ControlFlow<()> {
        let Written::Others { version, now, meanwhile } = written else {
            return self.read(&pages.due, search);
        };
        let mut due = pages.unwatched.clone();
        let reading_ns = pages.select(&now, &mut due);
        match meanwhile {
            None => self.read_all(search)?,
            Some(ranges) if ranges.is_empty() => self.read(&due, search)?,
            Some(ranges) => {
                let mut suspects = due.clone();
                pages.select(&ranges, &mut suspects);
                self.read(&suspects, search)?;
            }
        }
        if search.found.is_empty() {
            (pages.version, pages.due, pages.reading_ns) = (version, due, reading_ns);
        }
        ControlFlow::Continue(())
    }

    fn read_all(&mut self, search: &mut Search<impl Fn(usize) -> bool>) -> ControlFlow<()> {
        // SAFETY: see `add_words`.
        if !self.blocks.as_ref().is_some_and(|it| unsafe { it.are_unchanged() }) {
            self.reads_without_blocks += usize::from(self.blocks.is_none());
            self.read_words(0..self.words.len(), search)?;
        }
        (0..self.spans.len()).try_for_each(|it| self.read_span(it, search))
    }

    /// The selection has all that may have changed.
    fn read(
        &mut self,
        selection: &Selection,
        search: &mut Search<impl Fn(usize) -> bool>,
    ) -> ControlFlow<()> {
        selection.words.iter().try_for_each(|it| self.read_words(it.clone(), search))?;
        selection.spans.iter().try_for_each(|&it| self.read_span(it as usize, search))
    }

    fn read_words(
        &mut self,
        numbers: Range<usize>,
        search: &mut Search<impl Fn(usize) -> bool>,
    ) -> ControlFlow<()> {
        for first in numbers.clone().step_by(WORDS_AT_ONCE) {
            let some = first..numbers.end.min(first + WORDS_AT_ONCE);
            if self.words[some.clone()].iter().fold(0, |all, it| all | it.difference()) == 0 {
                continue;
            }
            for number in some {
                if self.words[number].difference() != 0 && !search.ask(self.word_holders[number])? {
                    self.uncover(self.word_holders[number]);
                    self.blocks = None;
                    self.words[number] = Word { address: ptr::from_ref(&ZERO).expose_provenance(), known: 0 };
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// Its holder's words and earlier spans must have been read, unless their pages are unwritten.
    #[inline]
    fn read_span(&mut self, number: usize, search: &mut Search<impl Fn(usize) -> bool>) -> ControlFlow<()> {
        let (span, holder) = (&self.spans[number], self.span_holders[number]);
        if span.bytes == 0 || (!search.found.is_empty() && search.found.contains(&holder)) {
            return ControlFlow::Continue(());
        }
        let known = &self.known[span.known as usize..];
        // SAFETY: those are unchanged, or else the holder has been found changed, or its spans have been emptied.
        let is_same =
            unsafe { if span.is_hashed { span.hash() == known[0] } else { known.starts_with(span.words()) } };
        if !is_same && !search.ask(holder)? {
            self.uncover(holder);
        }
        ControlFlow::Continue(())
    }

    fn uncover(&mut self, holder: u32) {
        if self.others.insert(holder) {
            let [first, end] =
                [holder, holder + 1].map(|at| self.span_holders.partition_point(|&it| it < at));
            let bytes = self.spans[first..end].iter_mut().map(|it| usize::from(mem::take(&mut it.bytes)));
            self.loss_ns += ASKING_A_HOLDER_NS + bytes.sum::<usize>() / WORD;
        }
    }
}
