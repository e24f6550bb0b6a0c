//! What crosses the network: between two nodes, between a node and the head, and to a client that inquires.
//!
//! It is data, with the limits that a receiver checks. `crates/link/tests/protocol.txt` pins its encoding.

mod access;
mod actors;
mod allocation;
mod dossier;
mod hints;
mod inquiry;
mod irreplaceable;
mod ledger;
mod limits;
mod membership;
mod message;
mod names;
mod orphans;
mod site_table;
mod streams;
mod stretches;
mod task_list;
mod twins;
mod window;

pub use access::*;
pub use actors::*;
pub use allocation::*;
pub use dossier::*;
pub use hints::*;
pub use inquiry::*;
pub use irreplaceable::*;
pub use ledger::*;
pub use limits::*;
pub use membership::*;
pub use message::*;
pub use names::*;
pub use orphans::*;
pub use site_table::*;
pub use streams::*;
pub use stretches::*;
pub use task_list::*;
pub use twins::*;
pub use window::*;
