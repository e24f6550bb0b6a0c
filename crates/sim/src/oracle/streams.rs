//! A stream has each of its generator's items once, and ends as the generator did.
//!
//! The other rules treat an item as one more output. Each is made from the one before it, so a reader that is shown items of
//! two attempts that differ has seen a result with two values.

use std::time::Duration;

use tenure_core::{Got, OwnerId, ResultId, StreamEnd, TaskId, Time};

use super::{Call, Entry, Oracle};
use crate::env::Env;
use crate::shell::Transfers;
use crate::violation::{Checked, ensure};

/// A source counts as failed once it has crawled for 20 s, which may be shared among a few downloads.
const STUCK_AFTER: Duration = Duration::from_secs(15);

/// What a generator's reader has seen and done.
#[derive(Default)]
pub(super) struct Stream {
    end: Option<StreamEnd>,
    closed: Option<Time>,
}

impl Oracle {
    /// The reader has now been given `count` items in all.
    pub fn took_items(
        &mut self,
        task: TaskId,
        count: usize,
        end: Option<StreamEnd>,
        env: &mut Env,
    ) -> Checked {
        let call = self.call_of(task).expect("it was submitted");
        let made = call.outputs().skip(1).take_while(|item| !self.results[item].values.is_empty()).count();
        ensure!(count <= made, ReadsRight, task.first_output(), "it gives {count} items, and yielded {made}");
        let is_short = end == Some(StreamEnd::Returned) && count + 1 < call.task.outputs.len();
        ensure!(!is_short, ReadsRight, task.first_output(), "it ends after {count} items, with no error");
        env.coverage.add("stream: read to its end", u64::from(end == Some(StreamEnd::Returned)));
        env.coverage.add("stream: failed", u64::from(end == Some(StreamEnd::Failed)));
        self.streams.entry(task).or_default().end = end;
        Ok(())
    }

    pub fn closed_stream(&mut self, task: TaskId, now: Time) {
        self.streams.entry(task).or_default().closed = Some(now);
    }

    /// A stream that has failed must have an error to show, or its reader would take it to be whole.
    pub(super) fn check_completion(&self, result: ResultId, got: &Got) -> Checked {
        let call = self.call(result).filter(|call| call.id.first_output() == result);
        let has_failed = call.and_then(|call| self.streams.get(&call.id)?.end) == Some(StreamEnd::Failed);
        ensure!(!(has_failed && matches!(got, Got::Values(_))), ReadsRight, result, "its stream has failed");
        Ok(())
    }

    /// The items of the streams that have had a reader since then.
    pub(super) fn items_open_since(&self, since: Time) -> impl Iterator<Item = ResultId> {
        let open = self.streams.iter().filter(move |(task, stream)| {
            stream.closed.or(self.history.life(task.owner).died).is_none_or(|end| end >= since)
        });
        open.filter_map(|(&task, _)| self.call_of(task)).flat_map(|call| call.outputs())
    }

    /// Whether the generator's stream may have failed under this worker, or it may have to start again for an item that it has
    /// passed.
    pub(super) fn may_stop_generator(
        &self,
        call: &Call,
        worker: OwnerId,
        transfers: &Transfers,
        env: &Env,
    ) -> bool {
        let owner = call.id.owner.node;
        let was_disturbed = |node| {
            self.history.disturbed_at.get(&node) >= Some(&call.submitted)
                || env.troubles.late_until(node) > call.submitted
        };
        let was_stuck = transfers.has_taken(STUCK_AFTER, worker.node, call.submitted, env.now());
        // The rebuild of a lost result needs the items that it was made from, though they have been freed.
        let is_made_from_an_item = |(&result, entry): (&ResultId, &Entry)| {
            entry.makers.iter().any(|&(node, _)| was_disturbed(node))
                && self
                    .lineage_of(result)
                    .into_iter()
                    .any(|it| call.has_item(it) && call.outputs().any(|own| own == it))
        };
        let mut items = call.outputs().filter(|&it| call.has_item(it)).map(|item| &self.results[&item]);
        (call.task.verify && self.has_item_differed(call))
            || (call.task.stream.is_some() && (was_disturbed(worker.node) || was_stuck))
            || (call.task.stream.is_some() && self.results.iter().any(is_made_from_an_item))
            || items.any(|item| {
                let lacks_room = |size| {
                    size > self.history.store_bytes[&owner]
                        || self.may_have_had_no_room(owner, call.submitted)
                };
                item.values.iter().any(|value| lacks_room(value.size)) || !item.rotten_on.is_empty()
            })
    }

    /// Whether two attempts have given an item different values, or different handles.
    pub(super) fn has_item_differed(&self, call: &Call) -> bool {
        call.task.stream.is_some()
            && call.outputs().map(|item| &self.results[&item].values).any(|values| {
                values.iter().any(|it| (it.digest, &it.inner) != (values[0].digest, &values[0].inner))
            })
    }
}
