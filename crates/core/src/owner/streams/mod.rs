//! The generators that an owner has submitted. Each item is one of its results, and has the generator's task as its recipe.
//!
//! | File | Subject |
//! |---|---|
//! | `reading` | the items that wait for the reader |
//! | `attempts` | which attempt's items count, how far it may go, and the lost items that it is to make again |
//! | `pace` | how far a rebuild may be ahead of the rebuilds that read it |
//! | `items` | what becomes of each item that arrives |
//! | `keeping` | items that could not be rebuilt, and are ready only once the owner's node has them |
//!
//! Every attempt yields from the first item, whether it is a retry or a rebuild. **An attempt adds an item only after it has
//! repeated all the earlier ones exactly**, so a stream is never part of one attempt and part of another that differs.

pub(super) mod attempts;
pub(super) mod items;
pub(super) mod keeping;
mod pace;
pub(super) mod reading;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use xxhash_rust::xxh3::xxh3_128;

use self::attempts::Feed;
use crate::{Output, Seq, StreamEnd, TaskSeq};

#[derive(Clone, Debug, Default)]
pub(super) struct Streams {
    /// Each lasts until its first run has ended, and its items and its end have all been taken or let go.
    open: BTreeMap<TaskSeq, Stream>,
    /// The one attempt of each generator whose items count.
    feeds: BTreeMap<TaskSeq, Feed>,
    /// The lost items that somebody has asked for. Their tasks have runs.
    wanted: BTreeSet<Seq>,
    /// Streams with no reader, which may have items to let go.
    closing: VecDeque<TaskSeq>,
}

/// The stream holds each item from `taken` up to `entered`. Those from `ready` on are pending, and there is at least one such.
#[derive(Clone, Debug, Default)]
struct Stream {
    /// How many items the reader's program has been given.
    consumed: u32,
    /// How many its process has been given, or were let go after it closed the stream.
    taken: u32,
    ready: u32,
    /// How many have had entries in the table.
    entered: u32,
    /// Of the ready items, in order.
    digest: RunningDigest,
    end: Option<StreamEnd>,
    is_closed: bool,
    /// Its reader's process has been killed while it was open.
    has_lost_reader: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct RunningDigest(u128);

/// Of an item's value and the handles inside it. The value's own digest says only where those are, and not which they are.
#[derive(Clone, Copy, Debug)]
struct ItemDigest(u128);

impl ItemDigest {
    fn of(Output { digest, inner, .. }: &Output) -> Self {
        let both = postcard::to_stdvec(&(digest, inner)).expect("a Vec takes any ids");
        Self(xxh3_128(&both))
    }
}

impl RunningDigest {
    fn add(&mut self, item: ItemDigest) {
        self.0 = xxh3_128([self.0.to_le_bytes(), item.0.to_le_bytes()].as_flattened());
    }
}

impl Streams {
    /// The result that a reader of this task waits for when it has had all the ready items.
    pub fn next_item(&self, task: TaskSeq) -> Option<Seq> {
        self.open.get(&task).map(|stream| task.item(stream.ready))
    }

    /// The task's lost items that somebody has asked for, in order.
    pub fn wanted_of(&self, task: TaskSeq) -> impl DoubleEndedIterator<Item = Seq> {
        self.wanted.range(task.item(0)..task.item(crate::ITEMS_LIMIT)).copied()
    }

    pub fn on_released(&mut self, result: Seq) {
        self.wanted.remove(&result);
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.feeds.len() + self.wanted.len()
    }
}
