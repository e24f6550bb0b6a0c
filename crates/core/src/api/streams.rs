//! What a generator's worker, and the process that reads it, each say to their nodes.

use serde::{Deserialize, Serialize};

use crate::{Blob, Credit, RequestId, Sealed, TaskId, TaskSeq};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamRequest {
    /// From the worker that is running it.
    Producer(Generator, ProducerRequest),
    /// From the process that submitted this task.
    Reader(TaskSeq, ReaderRequest),
}

/// How a worker names a generator that it is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Generator {
    Task(TaskId),
    /// The call of an actor's method that has this turn.
    Call(u64),
}

/// A worker goes on past an item with handles inside, and ends its task, only once each item that is stored or has handles
/// has been accepted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProducerRequest {
    /// The next item, which must be within its credit.
    Yield { item: Sealed, loaded_names: bool },
    /// Answered by `Credit`, once so many items have been accepted or the attempt is to stop.
    AskCredit { request: RequestId, accepted: u32 },
    /// As `Request::Block`, but the node ends it when the credit has grown or is final.
    AwaitCredit(RequestId),
}

/// The first item that the reader has not taken is always a held result, so the reader can `Hold` it and `Wait` for it. If the
/// generator ends before that item, the result fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReaderRequest {
    /// Answered at once by `Items`.
    Take(RequestId),
    /// The program has been given this many items in all. It matters only under backpressure.
    Consumed(u32),
    /// The reader is about to wait for the first time. It matters only under backpressure.
    Waiting,
    /// It will take no more. The generator runs on to its end, and its items are dropped.
    Close,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamReply {
    Credit(Credit),
    /// The next items, each with its value if that is inline and has no handles. The process holds each once.
    Items {
        values: Vec<Option<Blob>>,
        end: Option<StreamEnd>,
    },
}

/// No items follow. The task's one output has the failure, if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamEnd {
    Returned,
    Failed,
}
