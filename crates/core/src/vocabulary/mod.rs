//! The words that the core shares with the shell, the simulator and clients. Data, and the few rules
//! that a process must apply just as its node does.

mod channel;
mod dossier;
mod effect;
mod failure;
mod ids;
mod inquiry;
mod limits;
mod membership;
mod message;
mod task;
mod value;

pub use channel::*;
pub use dossier::*;
pub use effect::*;
pub use failure::*;
pub use ids::*;
pub use inquiry::*;
pub use limits::*;
pub use membership::*;
pub use message::*;
pub use task::*;
pub use value::*;
