//! What anybody who knows the secret may ask a node about itself, and what it reports.
//!
//! An inquiry changes nothing, and takes a bounded time. One that would go through a whole table is
//! answered a [`Page`] at a time, so its pages need not agree with each other. Of a long record, only a
//! [`Window`] is sent.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Checksum, Dossier, GPU, JobId, Moment, Newest, NodeId, OwnerId, Printed, ProcessId, Resources, ResultId,
    Seq, Site, TaskId, TaskList, TaskQuery, TaskRow, UNIT, Window,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inquiry {
    /// The core answers this and `Tasks`, and the shell the others.
    Tables(Question),
    Workers,
    Logs(LogQuery, Window),
    /// Only the waiting tasks take more than one page.
    Tasks(TaskList, TaskQuery, Cursor),
    Stack(TaskId),
    /// For the process that supervises the scripts of `tenure submit`. Unlike the others, it may start or stop one.
    Agent {
        request: String,
        may_start: bool,
    },
    /// The last report of a driver or a node that cannot reach a head. The node keeps it until one has it.
    PassOn(Box<crate::JobReport>),
    /// The stacks of a few workers that are running tasks, sampled for so many seconds. `Report::Stack` answers it.
    Samples(Option<JobId>, u32),
    /// This node is leaving by choice, and cannot tell a head so.
    Farewell(crate::NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// For the node of the result's owner.
    Dossier(ResultId),
    /// What the node has of a result, given the task and the value that its owner has named.
    Presence {
        result: ResultId,
        task: TaskId,
        checksum: Option<Checksum>,
    },
    Uses(ResultId, Cursor),
    Census(Cursor),
    /// In about so many rows: see [`SiteTable`](crate::SiteTable).
    Workload {
        rows: u32,
    },
    /// Of one job, or of all.
    Spans(Option<JobId>, Window),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogQuery {
    pub job: Option<JobId>,
    /// A task's name, or its id.
    pub task: Option<String>,
}

macro_rules! reports {
    ($($name:ident($inner:ty),)*) => {
        /// Answers the inquiry or question of the same name.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Report {
            $($name($inner),)*
        }

        $(impl TryFrom<Report> for $inner {
            type Error = Report;

            fn try_from(report: Report) -> Result<Self, Report> {
                if let Report::$name(inner) = report { Ok(inner) } else { Err(report) }
            }
        })*
    };
}

reports! {
    Dossier(Box<Dossier>),
    Presence(Presence),
    Uses(Page<Use>),
    Census(Page<Stock>),
    Workload(Workload),
    Spans(Newest<Span>),
    Workers(Vec<(ProcessId, u32)>),
    Logs(Logs),
    Agent(AgentAnswer),
    Tasks(Page<TaskRow>),
    Stack(Result<String, String>),
    Taken(()),
}

/// `None` if the node has no agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentAnswer(pub Option<String>);

/// How far a walk through the tables of a node's owners has got. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub process: ProcessId,
    pub seq: Seq,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<Cursor>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The processes that have borrowed it.
    pub handles: Vec<Handles>,
    pub copy: Option<Shelved>,
    pub attempt: Option<AttemptStage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handles {
    pub process: ProcessId,
    pub count: u32,
    /// The name of the task that the process is running.
    pub running: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelved {
    pub is_on_disk: bool,
    pub is_cached: bool,
    /// The views, attempts and transfers that are using its bytes.
    pub readers: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptStage {
    Following,
    Fetching {
        inputs: u32,
    },
    Queued,
    /// Its worker has another to finish first, or is starting.
    InLine(ProcessId),
    Running {
        process: ProcessId,
        since: Moment,
        is_blocked: bool,
    },
    Reporting,
}

/// So many of one owner's tasks or values, all made at one site, that have a result inside them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Use {
    pub kind: UseKind,
    pub site: Option<Arc<Site>>,
    pub example: ResultId,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UseKind {
    PendingTask,
    HeldValue,
    /// It retains the result, and does not hold it.
    Recipe,
}

/// The results that one owner made at one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    pub job: JobId,
    pub owner: OwnerId,
    pub site: Option<Arc<Site>>,
    pub volume: Volume,
    /// The one whose copies take most bytes, and those bytes.
    pub largest: (u64, Seq),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub held_results: u64,
    /// Those that only a recipe retains.
    pub retained_results: u64,
    pub copies: u64,
    /// Of every copy, in shared memory or on disk.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that nothing holds, and that is kept for rebuilds.
    pub retained_bytes: u64,
    /// Of small values, which are in their owners' tables.
    pub inline_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    /// Of the tasks that its processes have submitted, by job and site.
    pub submitted: Vec<(JobId, Option<Arc<Site>>, Progress)>,
    /// Of its workers, by job.
    pub worked: Vec<(JobId, Effort)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    pub submitted: u64,
    pub succeeded: u64,
    /// Or were cancelled, or ended with their owner.
    pub failed: u64,
    pub rebuilt: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Effort {
    pub running: u64,
    pub runs: u64,
    pub busy_us: u64,
    /// The CPUs that each attempt asked for, times the time for which it was neither blocked nor starved.
    pub cpu_us: u64,
    /// The same of GPUs.
    pub gpu_us: u64,
}

/// A stretch of a node's timeline, as that node saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Its name is the task's or the imported module's, or else empty.
    pub label: Arc<Label>,
    pub began: Moment,
    pub took_us: u64,
    pub kind: SpanKind,
}

impl Span {
    pub fn ended(&self) -> Moment {
        Moment(self.began.0.saturating_add(self.took_us))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpanKind {
    /// One attempt's time on a worker.
    Run {
        task: TaskId,
        process: ProcessId,
        is_rebuild: bool,
        end: SpanEnd,
    },
    /// From the decision to fork a worker until it can take a task.
    Start(ProcessId),
    Import(ProcessId),
    /// One try at one source. `size` is that of the whole copy.
    Download {
        result: ResultId,
        from: NodeId,
        size: u64,
        is_whole: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub job: JobId,
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpanEnd {
    StillRunning,
    Returned,
    Raised,
    Stopped,
    WorkerDied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logs {
    /// A line each.
    pub lines: Newest<Logged>,
    /// How many bytes of the job's output have made way for newer, or could not be written.
    pub lost_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    pub at: Moment,
    pub job: JobId,
    pub printed: Printed,
}

impl Progress {
    pub fn pending(&self) -> u64 {
        self.submitted.saturating_sub(self.succeeded).saturating_sub(self.failed)
    }
}

impl Effort {
    pub(crate) fn of_holding(needs: &Resources, held: Duration) -> Self {
        let times_held = |amount: u64| (held.as_micros() as f64 * amount as f64 / UNIT as f64) as u64;
        Self { cpu_us: times_held(needs.cpu), gpu_us: times_held(needs.amount(GPU)), ..Self::default() }
    }
}

/// These saturate, since an inquirer adds up whatever the nodes report.
macro_rules! sums {
    ($($name:ident { $($field:ident),* })*) => {
        $(impl std::ops::AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                $(self.$field = self.$field.saturating_add(other.$field);)*
            }
        })*
    };
}

sums! {
    Volume { held_results, retained_results, copies, stored_bytes, retained_bytes, inline_bytes }
    Progress { submitted, succeeded, failed, rebuilt }
    Effort { running, runs, busy_us, cpu_us, gpu_us }
}
