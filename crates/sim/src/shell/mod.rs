//! The fake shell: it carries out the cores' effects, as awkwardly as its API allows.

mod disk;
mod head;
mod inbox;
mod machine;
mod memory;
mod network;
mod store;
mod transfers;

pub use head::HeadServer;
pub use machine::{Machine, Machines};
pub use network::Network;
pub use store::{Bytes, Store};
pub use transfers::Transfers;
