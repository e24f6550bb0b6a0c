//! What `tenure tasks` asks each node, and the rows that it gets.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AttemptStage, Blob, Failure, JobId, Label, Moment, Resources, ResultId, Step, TaskId};

const WHOLE_ARGUMENT_BYTES: usize = 16 << 10;
const CUT_ARGUMENT_BYTES: usize = 1 << 10;

/// What is kept of a call's arguments in order to show them. The start has the plain ones, and half a pickle is of no use.
pub(crate) fn brief_arguments(args: &Blob) -> Blob {
    if args.len() <= WHOLE_ARGUMENT_BYTES { args.clone() } else { args[..CUT_ARGUMENT_BYTES].into() }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskList {
    Running,
    Slowest,
    Failed,
    Waiting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskQuery {
    pub job: Option<JobId>,
    pub task: Option<TaskFilter>,
    /// The most rows in a list.
    pub count: u32,
    /// Arguments may be confidential, so the dashboard does not ask for them.
    pub with_arguments: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskFilter {
    Name(String),
    FirstResult(ResultId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRow {
    pub task: TaskId,
    pub label: Arc<Label>,
    /// The start of the call's encoded arguments.
    pub args: Blob,
    pub state: TaskState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskState {
    /// From its owner's node, for a task that waits for an input or for room.
    Unsent(Step, Resources),
    /// From the node that it was sent to.
    OnNode(AttemptStage, Resources),
    Ran {
        took_us: u64,
    },
    Failed(Moment, Arc<Failure>),
}

impl From<&str> for TaskFilter {
    fn from(text: &str) -> Self {
        text.parse().map_or_else(|_| Self::Name(text.to_owned()), Self::FirstResult)
    }
}

impl TaskQuery {
    pub(crate) fn matches(&self, job: JobId, name: &str, task: TaskId) -> bool {
        self.job.is_none_or(|wanted| wanted == job)
            && self.task.as_ref().is_none_or(|filter| match filter {
                TaskFilter::Name(wanted) => wanted == name,
                TaskFilter::FirstResult(result) => *result == task.first_output(),
            })
    }
}

impl TaskRow {
    pub(crate) fn new(task: TaskId, label: Arc<Label>, args: &Blob, state: TaskState) -> Self {
        Self { task, label, args: brief_arguments(args), state }
    }

    /// Whether it failed in its own right, and was neither cancelled nor given a failed input.
    pub fn is_root_failure(&self) -> bool {
        matches!(&self.state, TaskState::Failed(_, failure) if failure.began_in(self.task))
    }

    /// A list starts with the lowest: the longest runs, the latest root failures, or the oldest tasks.
    pub fn rank(&self) -> (bool, u64) {
        match self.state {
            TaskState::OnNode(AttemptStage::Running { since, .. }, _) => (false, since.0),
            TaskState::Ran { took_us } => (false, u64::MAX - took_us),
            TaskState::Failed(at, _) => (!self.is_root_failure(), u64::MAX - at.0),
            TaskState::Unsent(..) | TaskState::OnNode(..) => (false, self.task.first_output().seq.0),
        }
    }
}

impl Failure {
    pub(crate) fn began_in(&self, task: TaskId) -> bool {
        self.result == task.first_output() && !self.cause.is_withdrawal()
    }
}
