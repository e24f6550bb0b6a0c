//! Keeps each turn of a node short, however large its tables are. A node that answers nobody is taken for dead.
//!
//! **An event does work in proportion to its own size, and never to a table's.** One that concerns a whole table, such as
//! the end of a job, only detaches the entries or starts a cursor. The part then has a `step`, which deals with one entry,
//! and each poll takes a bounded number of those steps with [`take_steps`].
//!
//! With the feature `meter`, the core counts the entries that it visits, so that the simulator can assert the bound without
//! a clock. Every use of a hash table counts, including each entry that is moved when one grows. The tables of results and
//! of copies also count each entry that an iterator yields.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHasher};

/// What a real node uses for [`NodeConfig::steps_per_poll`](crate::NodeConfig). So many take about a millisecond.
pub const STEPS_PER_POLL: usize = 2048;

/// Calls `step` until it finds nothing to do, but at most `limit` times. Returns whether there may be more to do.
pub(crate) fn take_steps(limit: usize, mut step: impl FnMut() -> bool) -> bool {
    (0..limit).all(|_| step())
}

#[cfg(feature = "meter")]
thread_local! {
    static VISITS_LEFT: std::cell::Cell<u64> = const { std::cell::Cell::new(u64::MAX) };
}

/// Panics inside `call` if it visits more than `limit` entries, so that the backtrace shows the loop at fault.
#[cfg(feature = "meter")]
pub fn with_visit_limit<T>(limit: u64, call: impl FnOnce() -> T) -> T {
    let outer = VISITS_LEFT.replace(limit);
    let answer = call();
    VISITS_LEFT.set(outer);
    answer
}

/// How many entries `call` visits.
#[cfg(feature = "meter")]
pub fn count_visits(call: impl FnOnce()) -> u64 {
    with_visit_limit(u64::MAX, || {
        call();
        u64::MAX - VISITS_LEFT.get()
    })
}

#[inline]
pub(crate) fn count_visit() {
    #[cfg(feature = "meter")]
    VISITS_LEFT
        .set(VISITS_LEFT.replace(u64::MAX).checked_sub(1).expect("one turn has visited too many entries"));
}

/// The hasher of all the core's tables. It has no random key, so a seed always replays the same way.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MeteredHasher;

impl BuildHasher for MeteredHasher {
    type Hasher = FxHasher;

    #[inline]
    fn build_hasher(&self) -> FxHasher {
        count_visit();
        FxBuildHasher.build_hasher()
    }
}
