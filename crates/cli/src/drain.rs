//! `tenure drain`: asks nodes, through the head, to finish what they have and leave, and waits until they have.
//!
//! The request is repeated with every look at the status, so it outlasts a change of head.

use std::collections::BTreeMap;
use std::io::ErrorKind::ConnectionRefused;
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tenure_core::{NodeId, Peer, Remains, Verdict};
use tenure_insight::{Cluster, NodeStatus, Status};

const POLL: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_secs(2);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const UNLISTED_FOR: Duration = Duration::from_secs(20);

pub(crate) fn run(names: &[String], cluster: &Cluster) -> Result<()> {
    let _keys = cluster.credentials.follow()?;
    let mut staying = choose(names, &cluster.status()?.nodes)?;
    let (mut reported, mut last_report) = (String::new(), None::<Instant>);
    let (mut unlisted, mut crashed) = (BTreeMap::new(), Vec::new());
    while !staying.is_empty() {
        let nodes = cluster.drain(&staying)?.nodes;
        let mut waits = Vec::new();
        for id in std::mem::take(&mut staying) {
            match nodes.iter().find(|node| node.node == id) {
                Some(NodeStatus { verdict: Some(Verdict::Silent), .. }) => {
                    bail!("node {id} fell silent before it had drained; if it comes back, drain it again")
                }
                Some(node) if node.alive => {
                    staying.push(id);
                    unlisted.remove(&id);
                    waits
                        .extend(node.draining.map(|left| format!("Node {id} waits for {}.", describe(left))));
                }
                Some(node) if node.draining.is_some() => crashed.push(node.id.clone()),
                Some(_) => eprintln!("Node {id} has left."),
                // A head that has lost its folder knows nothing of a node that is paused.
                None => {
                    ensure!(
                        unlisted.entry(id).or_insert_with(Instant::now).elapsed() < UNLISTED_FOR,
                        "the head no longer lists node {id}, which may have left or may be silent; \
                         if it comes back, drain it again"
                    );
                    staying.push(id);
                }
            }
        }
        let report = waits.join("\n");
        if !waits.is_empty()
            && report != reported
            && last_report.is_none_or(|at| at.elapsed() >= REPORT_EVERY)
        {
            eprintln!("{report}");
            (reported, last_report) = (report, Some(Instant::now()));
        }
        if !staying.is_empty() {
            thread::sleep(POLL);
        }
    }
    ensure!(
        crashed.is_empty(),
        "these nodes ended before they had drained: {}; if they are restarted, drain them again",
        crashed.join(", ")
    );
    let status = cluster.status()?;
    names.iter().try_for_each(|name| ensure_host_is_empty(name, &status))
}

/// Without this, a script would go on to switch off a machine that takes tasks, or is about to.
fn ensure_host_is_empty(host: &str, Status { nodes, undescribed, .. }: &Status) -> Result<()> {
    let of_host = || nodes.iter().filter(|node| node.hostname == host);
    for node in of_host().filter(|node| !node.has_driver) {
        ensure!(!node.alive, "node {} has started on {host} meanwhile; drain it too", node.id);
        ensure!(
            node.verdict != Some(Verdict::Silent) || !may_come_back(node.address, nodes),
            "node {} of {host} is silent, and has not drained; if it comes back, drain it again",
            node.id
        );
    }
    for Peer { incarnation, address } in undescribed {
        ensure!(
            of_host().all(|node| node.address.ip() != address.ip()) || !may_come_back(*address, nodes),
            "member {} of {host} is silent, and may be a node; if it comes back, drain the host again",
            incarnation.node
        );
    }
    Ok(())
}

/// A process that has ended no longer listens. One that is stalled does.
fn may_come_back(address: SocketAddr, all: &[NodeStatus]) -> bool {
    let is_replaced = all.iter().any(|other| other.alive && other.address == address);
    let has_ended = || {
        TcpStream::connect_timeout(&address, PROBE_PATIENCE).is_err_and(|it| it.kind() == ConnectionRefused)
    };
    !is_replaced && !has_ended()
}

fn describe(Remains { tasks, copies, owned, submitted }: Remains) -> String {
    let parts = [
        (tasks, "tasks to finish"),
        (submitted, "unfinished tasks that its workers submitted"),
        (copies, "copies to hand over"),
        (owned, "results that its workers own, which must be dropped"),
    ];
    let left = parts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{what}: {count}"));
    left.reduce(|all, part| format!("{all}; {part}"))
        .unwrap_or_else(|| "its workers' threads and finalizers, or its peers' goodbyes".into())
}

/// A hostname stands for all the nodes there, apart from drivers.
fn choose(names: &[String], nodes: &[NodeStatus]) -> Result<Vec<NodeId>> {
    let mut chosen = Vec::new();
    for name in names {
        let named = nodes.iter().filter(|node| node.alive && (node.id == *name || node.hostname == *name));
        let (drivers, others): (Vec<_>, Vec<_>) = named.partition(|node| node.has_driver);
        ensure!(
            !others.is_empty() || drivers.is_empty(),
            "{name} has only a driver, which ends with its job"
        );
        ensure!(!others.is_empty(), "no live node has the id or hostname {name}; `tenure status` lists them");
        chosen.extend(others.iter().map(|node| node.node));
    }
    chosen.sort_unstable();
    chosen.dedup();
    Ok(chosen)
}
