//! What a node, its fork server and its workers say to each other. Both ends of each protocol are here.
//!
//! A worker's channel is a Unix stream of frames: [`Request`]s one way and
//! [`Reply`](tenure_core::Reply)s the other. The *fork server* is a warm interpreter that the node starts
//! as `<interpreter> -P -m tenure._worker.fork_server`, and that calls [`serve_forks`] to fork workers on demand.
//!
//! A worker may leave frames in its [`Ring`](tenure_store::Ring) instead. Each record there is labelled with the number of
//! frames that the worker has sent on the stream, so that the node can merge the two in order.
//!
//! A worker gets [`INTERRUPT_SIGNAL`] once an `Interrupt` is on its channel, and exits when the channel ends.

mod fence;
mod fork_server;
mod frames;
mod other_groups;
pub mod packets;
mod pass;
pub mod tags;

pub use fence::Fence;
pub(crate) use fork_server::WORKER_NICENESS;
pub use fork_server::{GroupTimer, LEAVES_COMMANDS, Lifeline, WORKERS_TIMER_LAG, WorkerKit, serve_forks};
pub use frames::{FRAME_LIMIT_BYTES, FrameError, Inbox, Outbox, read_one};
pub(crate) use frames::{READ_BYTES, take_frame};
pub use other_groups::GroupWatch;
pub use pass::Pass;
use tenure_core::{Request, RequestId};

pub use crate::workers::remains::DRAFT_PREFIX;

/// The kernel never sends this signal, and libraries leave it alone. Some take over `SIGINT`, and would raise in whichever
/// task was running when it came.
pub const INTERRUPT_SIGNAL: rustix::process::Signal = rustix::process::Signal::STKFLT;

/// The id of the requests that a worker makes before it has a session. It may then replace its own process, and lose count.
pub const NEWBORNS_REQUEST: RequestId = RequestId(u64::MAX);

/// Whether a request on the stream counts toward the labels in the ring.
pub(crate) fn is_counted(request: &Request) -> bool {
    !matches!(request, Request::Want { request: NEWBORNS_REQUEST, .. })
}
