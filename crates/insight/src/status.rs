//! `tenure status`: each node, as of its last heartbeat. Only the head is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use tenure_core::{Exclusion, Member, NodeId, Peer, Remains, Resources, Symptom, Usage, Verdict};
use tenure_link::Roster;

use crate::demand::{self, Demand};
use crate::explain;
use crate::words::{self, Amount, table};

const HEADINGS: [&str; 9] =
    ["NODE", "KIND", "ADDRESS", "CPUS", "QUEUED", "STORE", "RESULTS", "DISK", "RESOURCES"];

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub demand: Vec<Demand>,
    /// The members that this head has only heard of from others, and that may be running.
    #[serde(skip)]
    pub undescribed: Vec<Peer>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    #[serde(skip)]
    pub node: NodeId,
    pub id: String,
    pub incarnation: u32,
    pub alive: bool,
    pub verdict: Option<Verdict>,
    /// It is dead, did not leave by choice, and has not been replaced.
    pub missing: bool,
    pub draining: Option<Remains>,
    /// One for each job that has excluded it.
    pub excluded: Vec<ExclusionStatus>,
    pub address: SocketAddr,
    pub hostname: String,
    /// It is empty unless the node was given one.
    pub site: String,
    pub pid: u32,
    pub has_driver: bool,
    pub spot: bool,
    pub platform: String,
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

#[derive(Clone, Debug, Serialize)]
pub struct ExclusionStatus {
    /// The id of the job's driver.
    pub job: String,
    pub reason: String,
    /// Zero if it is being tried again, and has yet to succeed.
    pub retry_in_s: u64,
}

impl From<Roster> for Status {
    fn from(roster: Roster) -> Self {
        let nodes = roster.iter().filter_map(|(member, usage)| NodeStatus::new(member, usage));
        let mut nodes: Vec<_> = nodes.collect();
        let alive: BTreeSet<_> = nodes.iter().filter(|it| it.alive).map(|it| it.node).collect();
        // Several of a job's nodes may have excluded the same one.
        let mut by_node = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (exclusion, left) in roster.iter().flat_map(|(_, usage)| &usage.exclusions) {
            if alive.contains(&exclusion.job.driver()) {
                let status = ExclusionStatus::new(exclusion, *left);
                by_node.entry(exclusion.node).or_default().insert(exclusion.job, status);
            }
        }
        for status in &mut nodes {
            status.excluded.extend(by_node.remove(&status.node).unwrap_or_default().into_values());
        }
        let undescribed = roster.iter().filter(|(it, _)| it.profile.is_none()).map(|(it, _)| it.peer);
        Self { nodes, demand: Demand::of(&roster), undescribed: undescribed.collect() }
    }
}

impl ExclusionStatus {
    fn new(exclusion: &Exclusion, left: Duration) -> Self {
        let retry_in_s = left.as_secs_f64().ceil() as u64;
        Self { job: exclusion.job.driver().to_string(), reason: why_excluded(exclusion), retry_in_s }
    }
}

impl fmt::Display for ExclusionStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "is excluded by job {}: {}. ", self.job, self.reason)?;
        match self.retry_in_s {
            0 => write!(f, "It is being tried again."),
            seconds => write!(f, "It will be tried again in {seconds} s."),
        }
    }
}

pub fn why_excluded(Exclusion { task, symptom, .. }: &Exclusion) -> String {
    let how = match *symptom {
        Symptom::Raised => "raised an exception".to_owned(),
        Symptom::WorkerDied(exit) => format!("lost its worker, which {}", explain::exit(exit)),
        Symptom::NoWorker(exit) => format!("could not start a worker, which {}", explain::exit(exit)),
    };
    format!("tasks fail there and succeed on other nodes. The last, {task}, {how}")
}

impl NodeStatus {
    pub fn offer(&self) -> Resources {
        demand::resources(self.cpus, &self.resources)
    }

    /// Every job ends, so that is no death. A driver that has gone silent is one.
    fn is_ended_driver(&self) -> bool {
        self.has_driver && self.verdict == Some(Verdict::Gone)
    }

    /// Whether its store counts towards the cluster's. A driver's has room only for its own job, unless it runs tasks too.
    pub(crate) fn has_shared_store(&self) -> bool {
        self.alive && (!self.has_driver || self.cpus.0 > 0)
    }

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
            missing: usage.is_missing,
            draining: usage.draining,
            excluded: Vec::new(),
            address: member.peer.address,
            hostname: profile.hostname.clone(),
            site: profile.site.to_string(),
            pid: profile.pid,
            has_driver: profile.has_driver,
            spot: profile.is_spot,
            platform: profile.platform.0.clone(),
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

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let nodes = &self.nodes;
        let mut alive: Vec<_> = nodes.iter().filter(|node| node.alive).collect();
        alive.sort_by_key(|node| (node.has_driver, node.address));
        let total = |of: fn(&NodeStatus) -> u64| words::total(alive.iter().map(|node| of(node)));
        let stores = |of: fn(&NodeStatus) -> u64| {
            ByteSize(words::total(nodes.iter().filter(|node| node.has_shared_store()).map(of)))
        };
        if !alive.is_empty() {
            writeln!(f, "{}\n", table(HEADINGS, alive.iter().copied().map(row)))?;
        }
        write!(
            f,
            "{} alive, {} dead; {} of {} CPUs in use; {} of {} stored",
            alive.len(),
            nodes.iter().filter(|node| !node.alive && !node.is_ended_driver()).count(),
            Amount(total(|node| node.cpus_in_use.0)),
            Amount(total(|node| node.cpus.0)),
            stores(|node| node.store_bytes),
            stores(|node| node.store_capacity_bytes),
        )?;
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for &node in alive.iter().filter(|node| !node.site.is_empty()) {
            sites.entry(node.site.escape_default().to_string()).or_default().push(node);
        }
        for (site, nodes) in sites {
            let used = Amount(words::total(nodes.iter().map(|node| node.cpus_in_use.0)));
            let cpus = Amount(words::total(nodes.iter().map(|node| node.cpus.0)));
            write!(f, "\nSite {site}: {} alive; {used} of {cpus} CPUs in use", nodes.len())?;
        }
        for node in alive {
            node.excluded
                .iter()
                .try_for_each(|it| write!(f, "\nNode {} ({}) {it}", node.id, node.hostname))?;
        }
        Ok(())
    }
}

fn row(node: &NodeStatus) -> [String; HEADINGS.len()] {
    let resources = node.resources.iter().filter(|(name, _)| *name != "memory");
    [
        node.id.clone(),
        kind(node).to_owned(),
        node.address.to_string(),
        format!("{} / {}", node.cpus_in_use, node.cpus),
        node.attempts_queued.to_string(),
        format!("{} / {}", ByteSize(node.store_bytes), ByteSize(node.store_capacity_bytes)),
        node.store_objects.to_string(),
        ByteSize(node.disk_bytes).to_string(),
        resources.map(|(name, amount)| format!("{name}={amount}")).collect::<Vec<_>>().join(" "),
    ]
}

fn kind(node: &NodeStatus) -> &'static str {
    match node {
        NodeStatus { has_driver: true, .. } => "driver",
        NodeStatus { draining: Some(_), .. } => "draining",
        _ if !node.excluded.is_empty() => "excluded",
        _ => "node",
    }
}
