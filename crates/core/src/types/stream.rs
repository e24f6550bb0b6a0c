//! Generator tasks, whose items become results while the task is still running.
//!
//! A generator's one output says that it has ended. The numbers after that output's are set aside for its items.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::{ResultId, Seq, TaskId, TaskSeq, Template};

/// The most items that one generator may yield.
pub const ITEMS_LIMIT: u32 = u32::MAX - 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamOptions {
    /// The generator waits while it is this many items ahead of its reader.
    pub backpressure: Option<NonZeroU32>,
}

/// How far one attempt of a generator may go. Every attempt counts its items from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credit {
    /// The owner needs nothing more from the attempt for this many items. Between nodes, that includes the items of a call's
    /// earlier tries.
    pub accepted: u32,
    /// It may yield this many in all.
    pub limit: u32,
    /// No more are wanted, so at the limit it closes its generator and returns.
    pub is_final: bool,
}

impl Credit {
    /// An actor's generator may make its first item unasked, or its caller's next call could overtake it.
    pub const OF_NEW_CALL: Self = Self { accepted: 0, limit: 1, is_final: false };
}

impl Template {
    /// How many result numbers one call takes.
    pub fn numbers(&self) -> u32 {
        if self.stream.is_some() { u32::MAX } else { self.returns }
    }

    pub fn has_backpressure(&self) -> bool {
        self.stream.is_some_and(|it| it.backpressure.is_some())
    }
}

impl TaskSeq {
    pub fn item(self, index: u32) -> Seq {
        self.output(index as usize + 1)
    }

    /// Which of a generator's items this is. It must be one of them.
    pub fn index_of_item(self, item: Seq) -> u32 {
        self.index_of(item) - 1
    }
}

impl TaskId {
    pub fn item(self, index: u32) -> ResultId {
        self.owner.result(self.seq.item(index))
    }
}
