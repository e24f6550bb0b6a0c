//! Which workers may run a task, and what a worker is started with.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::JobId;

/// Some of a job's workers, which run no other tasks. What a process pool's calls leave in a worker, such as its
/// environment and directory, must not reach the rest of the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerGroup {
    pub id: u64,
    /// Its workers keep state between tasks. So they stay until the group is ended, unless their node is crowded.
    pub is_stateful: bool,
}

/// Environment variables that a worker has from its start, besides its job's. `None` if there are none.
pub type Variables = Option<Arc<BTreeMap<String, String>>>;

/// Two tasks may run on the same worker only if their keys are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WorkerKey<'a> {
    pub job: JobId,
    pub group: Option<WorkerGroup>,
    pub variables: &'a Variables,
}

/// What sets a worker apart from the others of its job. Libraries read both as they load, so neither can change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerEnvironment {
    pub variables: Variables,
    /// The GPUs that it may use, by their positions among its node's.
    pub gpus: Vec<u32>,
}
