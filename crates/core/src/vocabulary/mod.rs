//! The words that the core shares with the shell, the simulator and clients. Data only.

mod channel;
mod effect;
mod failure;
mod ids;
mod membership;
mod message;
mod task;
mod value;

pub use channel::*;
pub use effect::*;
pub use failure::*;
pub use ids::*;
pub use membership::*;
pub use message::*;
pub use task::*;
pub use value::*;
