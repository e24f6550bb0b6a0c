//! Who is responsible for each result, and how the cluster is getting on.
//!
//! Only the record of jobs is collected ahead of time. Each other answer starts from the head's roster, puts its questions to the
//! nodes that know, and names those that did not reply. It serialises as `--json` prints it, and displays as
//! people read it.
//!
//! | Module | Answers |
//! |---|---|
//! | `survey` | nothing: it carries the questions |
//! | `newest` | nothing: it merges the nodes' logs, or their timelines, within a bound |
//! | `status`, `jobs`, `tasks`, `memory`, `explain`, `logs`, `timeline` | the commands of those names |
//! | `history` | `jobs --past` and `usage`, from the record that the head keeps |
//! | `agents` | nothing: it carries the requests of `tenure submit` |
//! | `kill` | `tenure kill` |
//! | `dashboard`, `monitoring` | browsers, and probes and Prometheus, through `http` |
//! | `metrics` | `/metrics`, for both of those |

mod agents;
mod dashboard;
mod demand;
mod explain;
mod history;
mod http;
mod jobs;
mod kill;
mod logs;
mod memory;
mod metrics;
mod monitoring;
mod newest;
mod profile;
mod status;
mod survey;
mod tasks;
mod timeline;
mod words;

pub use dashboard::Dashboard;
pub use demand::Demand;
pub use explain::Explanation;
pub use history::{Bill, Grouping, History, Ledger, Past, SECONDS_IN_AN_HOUR};
pub use jobs::Jobs;
pub use logs::Log;
pub use memory::Memory;
pub use monitoring::{Monitoring, MonitoringError, MonitoringOptions, Vitals};
pub use profile::Profile;
pub use status::{NodeStatus, Status, why_excluded};
pub use survey::{Cluster, Error, Survey};
pub use tasks::{ALL_TASK_LISTS, Previewer, Stack, Tasks, describe_arguments, previewer_in};
pub use timeline::Timeline;
pub use words::{Amount, date as format_date, parse_date};
