//! The core's boundary on its own machine: a local process's requests and replies, and the shell's events and effects.

mod actors;
mod channel;
mod dormant;
mod effect;
mod provenance;
mod streams;

pub use actors::*;
pub use channel::*;
pub use dormant::*;
pub use effect::*;
pub use provenance::*;
pub use streams::*;
