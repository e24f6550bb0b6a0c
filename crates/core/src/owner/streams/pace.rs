//! The backpressure of a generator's rebuild, if its first run had any. Its readers are then the other rebuilds.
//!
//! It stays only so far ahead of the item that the first of those needs. It is let go if anything else wants its items, or if
//! that rebuild is overdue, since it may lack what the generator holds.

use std::time::Duration;

use crate::owner::lineage::pacing::{self, Turn};
use crate::owner::state::OwnerState;
use crate::{INLINE_BYTES, ITEMS_LIMIT, Output, TaskSeq, Time};

/// The limit moves only at ticks, so a rebuild may be this far ahead whatever its backpressure.
const AHEAD_BYTES: u64 = 16 << 20;

/// Letting go cannot be undone, so a reader whose worker is slow to start on a busy machine must not count as overdue.
const READER_STARTS_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pace {
    /// How many items the rebuild may make for now.
    pub limit: u32,
    /// The first rebuild in line, and when it will be overdue.
    head: Option<(TaskSeq, Time)>,
    items: u32,
    /// The size of its latest items. It rises at once, and falls by an eighth with each smaller one.
    item_bytes: u64,
}

impl Pace {
    pub fn on_item(&mut self, item: &Output) {
        self.items += 1;
        self.item_bytes = item.stored_bytes().max(self.item_bytes - self.item_bytes / 8);
    }
}

/// Call it when an attempt has been sent, and on every tick.
pub(super) fn review(state: &mut OwnerState, task: TaskSeq, now: Time) {
    if let Some(feed) = state.streams.feeds.get(&task).filter(|it| it.pace.limit < u32::MAX) {
        let pace = next(state, task, feed.pace, now).unwrap_or(Pace { limit: u32::MAX, ..feed.pace });
        state.streams.feeds.entry(task).and_modify(|feed| feed.pace = pace);
    }
}

fn next(state: &OwnerState, task: TaskSeq, last: Pace, now: Time) -> Option<Pace> {
    let generator = state.tasks.get(task)?;
    generator.run.as_ref().filter(|run| run.turn != Turn::Wanted && generator.template.timeout.is_none())?;
    let backpressure = generator.template.stream?.backpressure?.get();
    // A few small items say little about the rest, so it at most doubles its count.
    let ahead = backpressure.max(last.items.min((AHEAD_BYTES / last.item_bytes.max(INLINE_BYTES)) as u32));
    let (head, took) = pacing::head(state)?;
    let (_, overdue) =
        last.head.filter(|it| it.0 == head).unwrap_or((head, now + 2 * took + READER_STARTS_WITHIN));
    let needed = state.tasks.get(head)?.needed().iter().map(|it| it.seq);
    let last_needed = needed.filter(|it| (task.item(0)..task.item(ITEMS_LIMIT)).contains(it)).max();
    let limit = last_needed.map_or(0, |item| task.index_of_item(item) + 1).saturating_add(ahead);
    (now < overdue).then_some(Pace { limit: limit.max(last.limit), head: Some((head, overdue)), ..last })
}
