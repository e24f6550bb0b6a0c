//! The real core on a fake network, clock, store and processes, with the five promises as checks.
//!
//! A seed gives a [`Plan`], and a plan gives a [`Report`], always the same one.
//!
//! | Module | Its part |
//! |---|---|
//! | `plan` | the cluster, the programs and the faults, as data |
//! | `shell` | links, transfers, memory, disks and the head's connections |
//! | `process` | drivers and workers |
//! | `oracle` | the truth, and the checks |
//! | `world`, `run` | the loop that joins them, and the phases of a run |

mod agenda;
mod coverage;
mod drags;
mod env;
mod faults;
mod oracle;
pub mod plan;
mod process;
mod recording;
mod run;
mod shell;
mod story;
mod sweep;
mod troubles;
mod violation;
mod world;

pub use coverage::Coverage;
pub use oracle::Exemption;
pub use plan::Plan;
pub use recording::{NodeInput, Recording, Recordings};
pub use run::{Report, record, replay, run};
pub use story::Story;
pub use sweep::{Sweep, Uses, sweep};
use tenure_core::{NodeId, OwnerId, ProcessId};
pub use violation::{Rule, Violation};

fn driver_of(node: NodeId) -> OwnerId {
    OwnerId { node, process: ProcessId::DRIVER }
}

fn is_driver(process: OwnerId) -> bool {
    process.process == ProcessId::DRIVER
}
