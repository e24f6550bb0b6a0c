//! What a node, its template and its workers say to each other. Both ends of each protocol are here.
//!
//! A worker's channel is a Unix stream of frames: [`Request`](tenure_core::Request)s one way and
//! [`Reply`](tenure_core::Reply)s the other. The *template* is a warm interpreter that the node starts as
//! `<interpreter> -P -m tenure._template`, and that calls [`serve_template`] to fork workers on demand.
//!
//! A worker gets `SIGINT` once an `Interrupt` is on its channel, and exits when the channel ends.

mod frames;
pub mod packets;
mod template;

pub(crate) use frames::READ_BYTES;
pub use frames::{FRAME_LIMIT_BYTES, FrameError, Inbox, Outbox, read_one};
pub use template::{WorkerKit, serve_template};
