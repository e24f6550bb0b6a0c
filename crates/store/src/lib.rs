//! The memory that a node shares with its processes: the [`Arena`] of values, and each worker's
//! [`Turnstile`] and [`Ring`]. The few other things that need `unsafe` calls to the C library are here too, such as [`Trusted`].
//!
//! Nothing here allocates. The core hands out extents, and its rule is what makes sharing them sound:
//! **no byte has a reader until its one writer is done with it, or is reused while its extent is pinned.**

mod arena;
mod calls;
mod committer;
mod deadline;
mod descriptors;
mod disk;
mod filler;
mod footprint;
mod heap;
mod mapping;
mod parity;
mod ring;
mod scheduling;
mod tier;
mod trusted;
mod turnstile;
mod views;
mod write_back;

pub use arena::Arena;
pub use committer::Committer;
pub use deadline::Deadline;
pub use descriptors::{ForkGuard, reserve_standard_streams};
pub use disk::{Loaded, classify};
pub use filler::Filler;
pub use footprint::Footprint;
pub use heap::trim_heap;
pub use parity::Parity;
pub use ring::{Ring, Urgency};
pub use scheduling::{process_group, set_idle_class};
pub use trusted::{Team, Trusted, trusts_local_users};
pub use turnstile::Turnstile;
pub use views::{PrivateMapping, UserView};
pub use write_back::WriteBack;

use tenure_core::Checksum;

pub fn checksum(bytes: &[u8]) -> Checksum {
    Checksum(xxhash_rust::xxh3::xxh3_64(bytes))
}
