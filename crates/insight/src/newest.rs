//! The newest items among all the nodes' records, such as log lines, in memory that does not grow with the cluster.
//!
//! Answers are merged as they arrive, and the oldest items are dropped. Each node is asked only for what is
//! newer than the last to be dropped, so most have little to send. Many nodes at once may send a small answer,
//! but only a few a large one.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;

use tenure_core::{Dated, Moment, Newest, NodeId, Window};
use tenure_link::DialError;
use tokio::sync::Semaphore;

const SMALL_ANSWER_BYTES: u64 = 128 << 10;
const LARGE_ANSWERS_AT_ONCE: usize = 2;

/// Orders items by date, and those of one date as their node did. The last part counts from the newest.
type Key = (Moment, NodeId, Reverse<usize>);

/// Has every item that the nodes have, back to some date. So the result has no gaps.
pub(crate) struct Merger<T> {
    limit: usize,
    items: RefCell<BTreeMap<Key, T>>,
    bytes: Cell<u64>,
    /// The newest item that is known to have been left out.
    cut: Cell<Option<Key>>,
    large_answers: Semaphore,
}

impl<T: Dated> Merger<T> {
    pub fn new(limit: u32) -> Self {
        Self {
            limit: limit as usize,
            items: RefCell::default(),
            bytes: Cell::new(0),
            cut: Cell::new(None),
            large_answers: Semaphore::new(LARGE_ANSWERS_AT_ONCE),
        }
    }

    /// Adds one node's items. Calls for different nodes may overlap.
    pub async fn gather(
        &self,
        node: NodeId,
        mut ask: impl AsyncFnMut(Window) -> Result<Newest<T>, DialError>,
    ) -> Result<(), DialError> {
        let small = ask(self.window(SMALL_ANSWER_BYTES)).await?;
        if small.items.len() < self.limit && small.cut_at.is_some() {
            let _turn = self.large_answers.acquire().await.expect("it is never closed");
            if small.cut_at >= Some(self.since()) {
                self.merge(node, ask(self.window(Window::MAX_BYTES)).await?);
                return Ok(());
            }
        }
        self.merge(node, small);
        Ok(())
    }

    /// Whether older items have been left out.
    pub fn is_partial(&self) -> bool {
        self.cut.get().is_some()
    }

    /// Oldest first.
    pub fn into_items(self) -> impl Iterator<Item = (NodeId, T)> {
        self.items.into_inner().into_iter().map(|((_, node, _), item)| (node, item))
    }

    fn since(&self) -> Moment {
        self.cut.get().map_or(Moment(0), |(date, ..)| date)
    }

    fn window(&self, bytes: u64) -> Window {
        Window { since: self.since(), items: self.limit as u32, bytes }
    }

    fn merge(&self, node: NodeId, answer: Newest<T>) {
        let (mut items, mut bytes) = (self.items.borrow_mut(), self.bytes.get());
        let mut cut = self.cut.get().max(answer.cut_at.map(|date| (date, node, Reverse(answer.items.len()))));
        for (index, item) in answer.items.into_iter().enumerate() {
            bytes += item.bytes();
            items.insert((item.date(), node, Reverse(index)), item);
            while let Some((&oldest, item)) = items.first_key_value()
                && (items.len() > self.limit || bytes > Window::MAX_BYTES || Some(oldest) < cut)
            {
                (bytes, cut) = (bytes - item.bytes(), cut.max(Some(oldest)));
                items.pop_first();
            }
        }
        self.bytes.set(bytes);
        self.cut.set(cut);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};

    use super::*;
    use crate::survey::AT_ONCE;

    const ITEM_BYTES: u64 = 128;

    struct Item(u64);

    impl Dated for Item {
        fn date(&self) -> Moment {
            Moment(self.0)
        }

        fn bytes(&self) -> u64 {
            ITEM_BYTES
        }
    }

    struct Outcome {
        dates: Vec<u64>,
        sent_bytes: u64,
        most_bytes_in_flight: u64,
    }

    /// `record` gives a node's dates, newest first.
    fn survey<I: Iterator<Item = u64>>(nodes: u64, limit: u32, record: impl Fn(u64) -> I) -> Outcome {
        let (merger, sent, in_flight, most) = (Merger::new(limit), Cell::new(0), Cell::new(0), Cell::new(0));
        let ask = async |node, window: Window| {
            let dates = record(node).take_while(|&date| date >= window.since.0);
            let answer = window.select(dates.map(Item));
            let bytes = answer.items.len() as u64 * ITEM_BYTES;
            sent.set(sent.get() + bytes);
            in_flight.set(in_flight.get() + bytes);
            most.set(most.get().max(in_flight.get()));
            tokio::task::yield_now().await;
            in_flight.set(in_flight.get() - bytes);
            Ok(answer)
        };
        let asking = stream::iter(0..nodes).for_each_concurrent(AT_ONCE, async |node| {
            merger.gather(NodeId(node), async |window| ask(node, window).await).await.unwrap();
        });
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(asking);
        let dates = merger.into_items().map(|(_, item)| item.0).collect();
        Outcome { dates, sent_bytes: sent.get(), most_bytes_in_flight: most.get() }
    }

    #[test]
    fn two_thousand_full_records_give_their_newest_items_and_little_else_is_sent() {
        let (nodes, each) = (2000, 32_768);
        let outcome = survey(nodes, u32::MAX, |node| (0..each).rev().map(move |at| at * nodes + node));
        let (all, kept) = (nodes * each, Window::MAX_BYTES / ITEM_BYTES);
        assert!(outcome.dates.iter().copied().eq(all - kept..all));
        assert!(outcome.most_bytes_in_flight < 64 << 20, "{}", outcome.most_bytes_in_flight);
        assert!(outcome.sent_bytes < all * ITEM_BYTES / 30, "{}", outcome.sent_bytes);
    }

    #[test]
    fn one_busy_node_among_idle_ones_may_fill_the_whole_answer() {
        let outcome = survey(2000, 50_000, |node| (0..if node == 1234 { 60_000 } else { 0 }).rev());
        assert!(outcome.dates.into_iter().eq(10_000..60_000));
    }
}
