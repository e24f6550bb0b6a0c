//! Asking the head about the cluster, and the answer in the shape of `tenure status --json`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;
use std::{fmt, io};

use serde::{Serialize, Serializer};
use tenure_core::{FromHead, Member, NodeId, Remains, Resources, ToHead, UNIT, Usage, Verdict};
use tokio::time::{Instant, timeout};

use crate::search::Search;
use crate::wire::Wire;
use crate::{Credentials, DialError, HeadError, Heads, frame, head};

/// A head that has just started catches up before it answers, which takes it up to 3 s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a cluster that has standbys is given to choose a leader.
const ELECTION_PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    #[serde(skip)]
    pub node: NodeId,
    pub id: String,
    pub incarnation: u32,
    pub alive: bool,
    pub verdict: Option<Verdict>,
    pub draining: Option<Remains>,
    pub address: SocketAddr,
    pub hostname: String,
    pub pid: u32,
    pub has_driver: bool,
    pub cpus: Amount,
    pub cpus_in_use: Amount,
    /// Everything but CPUs, by name.
    pub resources: BTreeMap<String, Amount>,
    pub resources_in_use: BTreeMap<String, Amount>,
    pub store_capacity_bytes: u64,
    pub store_bytes: u64,
    pub store_objects: u64,
    pub disk_bytes: u64,
    pub spilled_bytes_total: u64,
    pub repairs_total: u64,
    pub workers: u32,
    pub attempts_queued: u32,
    pub tasks_finished_total: u64,
    pub tasks_rebuilt_total: u64,
    pub tasks_failed_total: u64,
    pub messages_total: u64,
}

/// So many [`UNIT`]s of a resource, shown as users count it: `4`, or `0.5`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amount(pub u64);

impl From<Amount> for f64 {
    fn from(amount: Amount) -> Self {
        amount.0 as f64 / UNIT as f64
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 % UNIT {
            0 => serializer.serialize_u64(self.0 / UNIT),
            _ => serializer.serialize_f64((*self).into()),
        }
    }
}

impl From<Vec<(Member, Usage)>> for Status {
    fn from(roster: Vec<(Member, Usage)>) -> Self {
        Self { nodes: roster.iter().filter_map(|(member, usage)| NodeStatus::new(member, usage)).collect() }
    }
}

impl NodeStatus {
    /// `None` for a node that has never said what it is.
    fn new(member: &Member, usage: &Usage) -> Option<Self> {
        let profile = member.profile.as_ref()?;
        let named = |of: &Resources| of.named.iter().map(|(name, &n)| (name.clone(), Amount(n))).collect();
        Some(Self {
            node: member.peer.incarnation.node,
            id: member.peer.incarnation.node.to_string(),
            incarnation: member.peer.incarnation.number,
            alive: member.verdict.is_none(),
            verdict: member.verdict,
            draining: usage.draining,
            address: member.peer.address,
            hostname: profile.hostname.clone(),
            pid: profile.pid,
            has_driver: profile.has_driver,
            cpus: Amount(profile.resources.cpu),
            cpus_in_use: Amount(usage.resources_in_use.cpu),
            resources: named(&profile.resources),
            resources_in_use: named(&usage.resources_in_use),
            store_capacity_bytes: profile.store_bytes,
            store_bytes: usage.store_bytes,
            store_objects: usage.store_objects,
            disk_bytes: usage.disk_bytes,
            spilled_bytes_total: usage.spilled_bytes_total,
            repairs_total: usage.repairs_total,
            workers: usage.workers,
            attempts_queued: usage.attempts_queued,
            tasks_finished_total: usage.tasks_finished_total,
            tasks_rebuilt_total: usage.tasks_rebuilt_total,
            tasks_failed_total: usage.tasks_failed_total,
            messages_total: usage.messages_total,
        })
    }
}

/// Blocks until the leading head answers. Not to be called from within a runtime.
pub fn status(heads: &Heads, credentials: &Credentials) -> Result<Status, HeadError> {
    query(&ToHead::Status, heads, credentials)
}

/// Like [`status`], but the head first tells those of these nodes that it is in touch with to drain.
pub fn drain(nodes: &[NodeId], heads: &Heads, credentials: &Credentials) -> Result<Status, HeadError> {
    query(&ToHead::Drain(nodes.into()), heads, credentials)
}

fn query(question: &ToHead, heads: &Heads, credentials: &Credentials) -> Result<Status, HeadError> {
    let query = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(ask_the_leader(question, heads, credentials))
    };
    query().map(Status::from).map_err(|cause| HeadError { heads: heads.clone(), cause })
}

/// What the leading head knows of each node.
pub async fn roster(heads: &Heads, credentials: &Credentials) -> Result<Vec<(Member, Usage)>, HeadError> {
    ask_the_leader(&ToHead::Status, heads, credentials)
        .await
        .map_err(|cause| HeadError { heads: heads.clone(), cause })
}

async fn ask_the_leader(
    question: &ToHead,
    heads: &Heads,
    credentials: &Credentials,
) -> Result<Vec<(Member, Usage)>, DialError> {
    let (mut search, began) = (Search::begin(heads, credentials), Instant::now());
    loop {
        let failure = match search.next().await {
            Ok(wire) => {
                let failure = match timeout(ANSWER_TIMEOUT, ask(question, wire)).await {
                    Ok(Ok(roster)) => return Ok(roster),
                    Ok(Err(error)) => DialError::Broke(error),
                    Err(_) => DialError::Silent,
                };
                // It may have lost the lead meanwhile.
                search = Search::begin(heads, credentials);
                failure
            }
            Err(error) if error.is_standby() => error,
            Err(error) => return Err(error),
        };
        if began.elapsed() > ELECTION_PATIENCE {
            return Err(failure);
        }
    }
}

async fn ask(question: &ToHead, wire: Wire) -> io::Result<Vec<(Member, Usage)>> {
    let mut wire = wire.settle(head::GAUGE)?;
    wire.queue(question);
    loop {
        if let (FromHead::Status(roster), _) = frame::decode(&wire.expect_frame().await?)? {
            return Ok(roster);
        }
    }
}
