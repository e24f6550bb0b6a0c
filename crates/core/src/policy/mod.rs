//! Advice: choices that make the cluster fast and fair, and that no promise depends on.
//!
//! A policy is told what has happened, is shown read-only views, and returns choices. It has no way to send a message,
//! free a value or kill a process. So a mistake here can delay a job, but cannot change or lose its results.
//!
//! | File | Advises |
//! |---|---|
//! | `allocator` | which nodes each job should use; it runs in the head |
//! | `scheduler` | which task goes to which node, drawing on the files below |
//! | `ready`, `mostly_sorted` | which task goes next |
//! | `fleet`, `seat` | which node has room for it |
//! | `claims` | what this node asks of the allocator, drawing on the next three |
//! | `pools` | which pool of nodes a task belongs in |
//! | `demand` | how many nodes a job should ask the head for |
//! | `headless` | how many it may take without a head |
//! | `recalls` | which queued tasks to take back for a free CPU |
//! | `paces` | how long tasks take, and which nodes are slow |
//! | `stalls` | which nodes are so slow that nothing of theirs ends |
//! | `absentees` | which nodes are waited for, when those that are left cannot start workers |
//! | `trees`, `hubs` | who downloads a popular value from whom, if it is large and if it is small |

mod absentees;
mod allocator;
mod claims;
mod demand;
mod fleet;
mod headless;
mod hubs;
mod mostly_sorted;
mod paces;
mod pools;
mod ready;
mod recalls;
mod scheduler;
mod seat;
mod stalls;
mod trees;

pub(crate) use allocator::Allocator;
pub(crate) use claims::Borrowing;
pub(crate) use hubs::Hubs;
pub(crate) use ready::Ticket;
pub(crate) use scheduler::{Scheduler, WithoutWorkers};
pub(crate) use trees::{ClusterView, Trees, WORTH_A_TREE_BYTES};
