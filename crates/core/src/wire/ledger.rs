//! What nodes and commands say to the ledger, which is the head's record of jobs, and what it answers.
//!
//! These messages travel on the ordinary connections to the head, but only the shells read them. No core decides
//! anything by them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Access, Effort, Incarnation, JobId, Moment, NodeId, Progress, Verdict};

/// The name under which tasks are counted once their job has too many others.
pub const OTHER_TASKS: &str = "(other tasks)";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToLedger {
    /// The jobs whose counts on this node have changed. On a new connection, all those that are running.
    Reports(NodeId, Vec<JobReport>),
    /// The last report of a driver that has left the cluster, from that process.
    Ended(Box<JobReport>),
    /// `by` names the person, for the driver's error and the record.
    Kill { driver: Incarnation, by: String },
    /// The jobs that the head has in memory. The answer never waits for storage.
    Recent,
    /// The newest jobs that have ended, from the history too. `job` is a name, or the start of an id.
    Past { job: Option<String>, count: u32 },
    /// The last saved lines of a job.
    SavedLog { job: JobId, task: Option<String>, lines: u32 },
    /// A page of what the jobs in the history have used. `after` comes from the page before.
    Charges { after: Option<String> },
    /// These nodes have told the sender that they were leaving by choice, when they could tell no head.
    HaveLeft(Vec<NodeId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromLedger {
    /// The job's driver is to stop, and other nodes are to end every process of the job.
    Killed { job: JobId, by: String },
    /// Answers anything but `Reports`. It is JSON, because the history is.
    Answer(String),
    /// Whether the head keeps a history. If so, a node is to keep its lines until they are there.
    SavesLogs(bool),
    /// The history has all that the job had printed on this node by that date.
    LogSaved { job: JobId, until: Moment },
    /// The head has saved a report that wanted a receipt, or that the node had passed on.
    Noted(Receipt),
    /// With certificates, it comes first on each member's connection, and again when the policy changes.
    Access(Arc<Access>),
    /// The caller's certificate does not allow what it has just asked, for this reason.
    Denied(String),
}

/// All that one node has counted for a job so far. A report replaces the last one, so it is safe to repeat or lose one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobReport {
    pub job: JobId,
    /// A report that comes from another node than this part's has been passed on.
    pub part: Part,
    /// The driver gives it, and so does each node that has run the job's tasks.
    pub description: Option<JobDescription>,
    /// What such a node's roster says of the driver, which may never call this head.
    pub driver: Option<(Incarnation, Option<Verdict>)>,
    /// Other nodes give it only to tell a new head of a kill.
    pub outcome: Option<JobOutcome>,
    /// When the driver left, by its own clock. A head takes it only from a report that was passed on, which may be late.
    pub ended_at: Option<Moment>,
    /// By the tasks' name.
    pub functions: Vec<(String, FunctionCounts)>,
    /// When a task of the job last printed on this node.
    pub printed_at: Option<Moment>,
    /// Those lines are to be saved now, since the node is about to leave, or its log is filling up.
    pub is_log_urgent: bool,
    /// The node expects no more work in this part, and keeps it until a head has saved it.
    pub wants_receipt: bool,
}

/// Some of a job's work on one node. Its counts only rise, and a job's bill is the sum of its parts.
///
/// A node forgets a part once the driver is dead and a head has saved it. If the driver comes back, another part begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Part {
    pub node: NodeId,
    /// From 1. A report that has no work has 0.
    pub number: u64,
}

/// Names a part, and how far it had got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub job: JobId,
    pub part: Part,
    pub busy_us: u64,
}

impl JobReport {
    pub fn receipt(&self) -> Receipt {
        let busy_us = self.functions.iter().map(|(_, it)| it.effort.busy_us).fold(0, u64::saturating_add);
        Receipt { job: self.job, part: self.part, busy_us }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobDescription {
    pub name: String,
    pub user: String,
    pub account: String,
    pub hostname: String,
    pub pid: u32,
    pub started: Moment,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JobOutcome {
    Succeeded,
    /// With the error.
    Failed(String),
    /// With who did it.
    Killed(String),
    /// The driver's process is exiting. Python does not tell its exit handlers the status, so that comes later.
    Exiting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FunctionCounts {
    /// Of the tasks that were submitted on the node.
    pub progress: Progress,
    /// Of the attempts that ran on it.
    pub effort: Effort,
}

impl std::ops::AddAssign for FunctionCounts {
    fn add_assign(&mut self, other: Self) {
        self.progress += other.progress;
        self.effort += other.effort;
    }
}
