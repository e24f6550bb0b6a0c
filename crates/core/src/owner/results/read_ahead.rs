//! Read-ahead: while a process reads its own results in the order that it submitted them, the next are downloaded.
//!
//! Otherwise such a loop has one download at a time, and none while it works on a value. **It is only advice.** It
//! waits for nothing, rebuilds nothing and spills nothing, and its copies are dropped like any others that are cached.

use super::Results;
use super::entry::Entry;
use crate::owner::tasks::Tasks;
use crate::services::Services;
use crate::{ResultId, Seq, SiteId, TaskSeq};

/// How many sequences of reads are followed at once.
const STREAMS: usize = 8;

/// The window is no larger than any of these.
const WINDOW_RESULTS: usize = 32;
const WINDOW_BYTES: u64 = 256 << 20;
const WINDOWS_PER_STORE: u64 = 8;

/// A longer read leads to no read-ahead, since it has downloads enough of its own.
pub(crate) const LONGEST_LEADING_READ: usize = WINDOW_RESULTS;

/// One search for the next results looks at no more of the table's entries than this.
const SEARCH_LIMIT: usize = 2048;

/// The stream that was read most recently is last.
#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct ReadAhead(Vec<Stream>);

/// The reads of results that have one origin.
#[derive(Clone, Debug)]
struct Stream {
    origin: Origin,
    last_read: Seq,
    /// How many results to fetch ahead. It grows with each read that is in order, so little is fetched in vain.
    window: usize,
    /// Those beyond `last_read` that have been asked for.
    fetched: Vec<Seq>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    /// The line that submitted a result's task, and which of its outputs the result is. A program that collects handles
    /// in a list makes them all in the same way, and makes others, such as their inputs, in between.
    Output(SiteId, u32),
    Generator(TaskSeq),
}

impl ReadAhead {
    /// The owning process has asked for these values, and their own downloads have begun.
    pub fn on_get(
        &mut self,
        wanted: &[ResultId],
        results: &mut Results,
        tasks: &Tasks,
        services: &mut Services,
    ) {
        let owner = results.owner;
        let own = wanted.iter().filter(|result| result.owner == owner);
        own.for_each(|result| self.on_read(result.seq, results, tasks, services));
    }

    fn on_read(&mut self, seq: Seq, results: &mut Results, tasks: &Tasks, services: &mut Services) {
        let Some(origin) = results.get(seq).and_then(|entry| Origin::of(seq, entry, tasks)) else { return };
        let known = self.0.iter().position(|stream| stream.origin == origin);
        let mut stream = known.map_or_else(|| Stream::new(origin, seq), |index| self.0.remove(index));
        stream.advance(seq, results, tasks);
        stream.fill_window(results, tasks, services);
        if self.0.len() == STREAMS {
            self.0.remove(0);
        }
        self.0.push(stream);
    }
}

impl Stream {
    fn new(origin: Origin, last_read: Seq) -> Self {
        Self { origin, last_read, window: 0, fetched: Vec::new() }
    }

    fn advance(&mut self, seq: Seq, results: &Results, tasks: &Tasks) {
        // The same result is asked for again after a timeout.
        if seq == self.last_read {
            return;
        }
        if seq > self.last_read && self.upcoming(results, tasks).next() == Some(seq) {
            self.window = WINDOW_RESULTS.min(self.window + 2);
            self.last_read = seq;
            self.fetched.retain(|&fetched| fetched > seq);
        } else {
            *self = Self::new(self.origin, seq);
        }
    }

    /// A result that is not ready keeps its place in the window, and is looked at again with the next read.
    fn fill_window(
        &mut self,
        results: &mut Results,
        tasks: &Tasks,
        Services { store, cx, .. }: &mut Services,
    ) {
        let mut room = WINDOW_BYTES.min(store.budget_bytes() / WINDOWS_PER_STORE);
        for seq in self.upcoming(results, tasks).take(self.window).collect::<Vec<_>>() {
            let entry = results.get(seq).expect("it was just found");
            let Some(stored) = entry.stored().filter(|_| entry.is_available(cx)) else { continue };
            let Some(rest) = room.checked_sub(stored.size) else { return };
            room = rest;
            if store.has_or_awaits(results.copy(seq, stored.checksum)) {
                continue;
            }
            // It was dropped before it was read, so the store has no room for a window this large.
            if self.fetched.contains(&seq) {
                *self = Self::new(self.origin, self.last_read);
                return;
            }
            let location = results.location(seq, cx).expect("it is stored");
            if !store.prefetch_without_spilling(&location, cx) {
                return;
            }
            self.fetched.push(seq);
        }
    }

    /// The results that would be read next. One that only tasks hold is a step on the way to another.
    fn upcoming(&self, results: &Results, tasks: &Tasks) -> impl Iterator<Item = Seq> {
        let later = results.iter_from(self.last_read.nth(1)).take(SEARCH_LIMIT);
        later
            .filter(|&(seq, entry)| {
                Origin::of(seq, entry, tasks) == Some(self.origin) && entry.holds > entry.task_holds
            })
            .map(|(seq, _)| seq)
    }
}

impl Origin {
    /// `None` for a value that does not depend on a task, since its owner's node has it already.
    fn of(seq: Seq, entry: &Entry, tasks: &Tasks) -> Option<Self> {
        let (index, task) = entry.output.map(|index| (index, TaskSeq::of_output(seq, index)))?;
        let is_item = index > 0 && tasks.get(task).is_some_and(|it| it.is_generator());
        Some(if is_item { Self::Generator(task) } else { Self::Output(entry.site, index) })
    }
}
