//! The head's record of jobs: how each has ended, and what its tasks have done.
//!
//! | Module | Has |
//! |---|---|
//! | `record` | one job, in the stored format |
//! | `metering` | the seconds that a job is billed, by hour |
//! | `entry`, `ledger` | the running and recent jobs, in the head's memory |
//! | `counters` | what each account has done since the head started, for Prometheus |
//! | `archivist` | the thread that saves them, so that slow storage holds up nothing else |
//! | `archive`, `storage` | the files under `--history`, and the process that reads and writes them |
//! | `spool` | the records that the storage has not taken, in a folder of the head's own |
//! | `past` | `tenure jobs --past` |
//! | `usage` | `tenure usage` |

mod archive;
mod archivist;
mod counters;
mod entry;
mod ledger;
mod metering;
mod past;
mod record;
mod spool;
mod storage;
mod usage;

pub use archivist::History;
pub(crate) use counters::{AccountCounters, Counters};
pub use ledger::Ledger;
pub use metering::SECONDS_IN_AN_HOUR;
pub use past::Past;
pub(crate) use record::{Record, State};
pub use usage::{Bill, Grouping};
