//! What a node, its fork server and its workers say to each other. Both ends of each protocol are here.
//!
//! A worker's channel is a Unix stream of frames: [`Request`](tenure_core::Request)s one way and
//! [`Reply`](tenure_core::Reply)s the other. The *fork server* is a warm interpreter that the node starts
//! as `<interpreter> -P -m tenure._worker.fork_server`, and that calls [`serve_forks`] to fork workers on demand.
//!
//! A worker gets [`INTERRUPT_SIGNAL`] once an `Interrupt` is on its channel, and exits when the channel ends.

mod fork_server;
mod frames;
pub mod packets;
mod pass;

pub(crate) use fork_server::WORKER_NICENESS;
pub use fork_server::{LEAVES_COMMANDS, Lifeline, WorkerKit, serve_forks};
pub(crate) use frames::READ_BYTES;
pub use frames::{FRAME_LIMIT_BYTES, FrameError, Inbox, Outbox, read_one};
pub use pass::Pass;

/// The kernel never sends this signal, and libraries leave it alone. Some take over `SIGINT`, and would raise in whichever
/// task was running when it came.
pub const INTERRUPT_SIGNAL: rustix::process::Signal = rustix::process::Signal::STKFLT;
