//! What jobs ask of the head's allocator, and what it answers. All of it is advice: no promise depends on it.
//!
//! A *share* of a node is measured in its CPUs, in [`UNIT`]s. A task that takes a larger fraction of a
//! node's memory, or of another resource, than of its CPUs counts for that fraction of the CPUs.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Job, JobId, NodeId, Priority, Resources, UNIT};

/// A set of nodes that the allocator divides between jobs. Pools overlap, and each is divided separately, because
/// the tasks of different pools mostly compete for different things.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodePool {
    /// For ordinary tasks, which need a CPU and fit anywhere.
    Cpu,
    /// For tasks that need next to no CPU, and so only a worker.
    Workers,
    /// For tasks that are too wide for some nodes: the nodes with at least this much CPU.
    Wide(u64),
    /// For tasks that need a resource which some nodes lack, or far more of it than of CPU: the nodes that offer it.
    Offering(Arc<str>),
}

impl NodePool {
    pub(crate) fn includes(&self, offer: &Resources) -> bool {
        match self {
            Self::Cpu => offer.cpu > 0,
            Self::Workers => true,
            Self::Wide(cpu) => offer.cpu >= *cpu,
            Self::Offering(name) => offer.named.contains_key(&**name),
        }
    }
}

/// One job's tasks in one pool. Each has its own demand and its own allocation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimId {
    pub job: JobId,
    pub pool: NodePool,
}

/// What the tasks that one node submits could use now. It replaces that node's last report on the claim.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DemandReport {
    pub claim: ClaimId,
    pub claimant: Claimant,
    /// Zero if the node has stopped submitting such tasks, and wants no more updates.
    pub share: u64,
    /// The CPU that the tasks would really use of that share.
    pub cpu: u64,
    /// The least that its waiting tasks need, if it has had tasks waiting for a second or more.
    pub waiting: Option<Resources>,
    /// In the first report on a connection, the nodes that it has been using. A new head gives it those again.
    pub previous: Vec<NodeId>,
}

/// So many tasks of a job, with about these needs, have their inputs and could start on a new node. Only people and
/// `tenure scale` read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backlog {
    pub job: JobId,
    pub needs: Resources,
    pub tasks: u64,
    /// No live node fits them, or each alone is over its account's cap.
    pub cannot_start: bool,
}

impl Backlog {
    /// A heartbeat has this many at most.
    const REPORTED: usize = 16;

    /// Those that cannot start come first, since the others will shrink by themselves.
    pub(crate) fn most_pressing(all: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut all = Vec::from_iter(all.filter(|it| it.tasks > 0));
        all.sort_by_key(|it| std::cmp::Reverse((it.cannot_start, it.tasks)));
        all.truncate(Self::REPORTED);
        all
    }
}

/// What the allocator needs to know of a [`Job`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claimant {
    pub account: Arc<str>,
    pub priority: Option<Priority>,
    pub weight: u64,
}

impl Default for Claimant {
    fn default() -> Self {
        Self { account: Arc::default(), priority: None, weight: UNIT }
    }
}

impl From<&Job> for Claimant {
    fn from(job: &Job) -> Self {
        Self { account: job.account.clone(), priority: job.priority, weight: job.weight }
    }
}

/// A change to the nodes on which the receiver should start tasks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AllocationUpdate {
    pub claim: ClaimId,
    /// Whether every node that is not listed is taken away.
    pub is_complete: bool,
    /// The job's new share of each node, rounded up to whole CPUs. Zero takes the node away.
    pub grants: Vec<(NodeId, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Advice {
    Allocation(AllocationUpdate),
    /// To a submitter whose tasks are waiting: these nodes are idle, and it may use them while they would be.
    IdleNodes(ClaimId, Vec<NodeId>),
    /// To a runner: the proportions in which it should divide its CPU time.
    Weights(Vec<(JobId, u64)>),
    /// To a runner: the most CPU that this capped account's tasks may use there.
    Quota(Arc<str>, u64),
}

/// Where one capped account stands on one runner. All amounts are CPU.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CapUse {
    pub account: Arc<str>,
    /// The last [`Advice::Quota`].
    pub quota: u64,
    /// The quota, or what is running if that is more. The head gives none of this to another node.
    pub held: u64,
    /// What its attempts there need, and how much of that other accounts' long or urgent tasks leave free.
    pub wanted: u64,
    pub usable: u64,
    /// The most that one of them needs. A smaller quota might start nothing.
    pub widest: u64,
}

/// What a job has of the cluster, as the head sees it. All amounts are CPU.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobStanding {
    pub account: Arc<str>,
    pub priority: Priority,
    /// What its tasks were using at their nodes' last heartbeats. Pre-empted tasks use none.
    pub cpu: u64,
    /// Its fair share, which is never more than it wants.
    pub entitled: u64,
    pub wanted: u64,
    /// Its account's.
    pub cap: Option<u64>,
    /// `None` unless its tasks have been waiting for a second or more.
    pub waiting: Option<WaitReason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WaitReason {
    HigherPriority,
    AccountCap,
    FairShare,
    LongTasks,
    ClusterFull,
    NoNodeFits,
}

impl fmt::Display for WaitReason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::HigherPriority => "behind a higher priority",
            Self::AccountCap => "its account is at its cap",
            Self::FairShare => "it has its fair share",
            Self::LongTasks => "behind other jobs' long tasks",
            Self::ClusterFull => "the nodes that fit its tasks are full",
            Self::NoNodeFits => "no live node fits some of its tasks",
        })
    }
}
