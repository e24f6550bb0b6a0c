//! The words that the core shares with the shell, the simulator and clients. Data, and the few rules
//! that a process must apply just as its node does.

mod allocation;
mod channel;
mod dossier;
mod effect;
mod failure;
mod ids;
mod inquiry;
mod limits;
mod membership;
mod message;
mod platform;
mod site_table;
mod task;
mod value;
mod window;

pub use allocation::*;
pub use channel::*;
pub use dossier::*;
pub use effect::*;
pub use failure::*;
pub use ids::*;
pub use inquiry::*;
pub use limits::*;
pub use membership::*;
pub use message::*;
pub use platform::*;
pub use site_table::*;
pub use task::*;
pub use value::*;
pub use window::*;
