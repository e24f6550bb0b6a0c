//! What jobs ask of the head's allocator, and what it answers. All of it is advice: no promise depends on it.
//!
//! Amounts are CPU, in [`UNIT`](crate::UNIT)s. A task that takes a larger fraction of a node's memory, or of another
//! resource, than of its CPUs counts for that fraction of the CPUs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JobId, NodeId, Resources};

/// A set of nodes that the allocator divides between jobs, separately from any other set.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodePool {
    All,
    /// The nodes that offer this resource, which most do not.
    Offering(String),
}

impl NodePool {
    pub(crate) fn includes(&self, offer: &Resources) -> bool {
        match self {
            Self::All => offer.cpu > 0,
            Self::Offering(name) => offer.named.contains_key(name),
        }
    }
}

/// What the tasks that one node submits for one job could use now. It replaces that node's last report on the job.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobDemand {
    pub job: JobId,
    pub weight: u64,
    /// Empty if the node has stopped submitting for this job, and wants no more updates.
    pub cpu: BTreeMap<NodePool, u64>,
    /// The least that its waiting tasks need, if it has had tasks waiting for a second or more.
    pub waiting: Option<Resources>,
    /// In the first report on a connection, the nodes that it has been using. A new head gives it those again.
    pub previous: Vec<NodeId>,
}

/// A change to the nodes on which the receiver should run a job's tasks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AllocationUpdate {
    pub job: JobId,
    /// Whether every node that is not listed is taken away.
    pub is_complete: bool,
    /// The job's new share of each node, rounded up to whole CPUs. Zero takes the node away.
    pub grants: Vec<(NodeId, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Advice {
    Allocation(AllocationUpdate),
    /// To a submitter whose tasks are waiting: these nodes are idle, and it may use them while they would be.
    IdleNodes(JobId, Vec<NodeId>),
    /// To a runner: the proportions in which it should divide its CPU time.
    Weights(Vec<(JobId, u64)>),
}
