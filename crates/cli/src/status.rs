//! `tenure status`, as JSON or as a table.

use std::io::{self, Write};

use anyhow::Result;
use bytesize::ByteSize;
use tenure_insight::{Cluster, table};
use tenure_link::{Amount, Credentials, NodeStatus};

use crate::arguments::Asking;

const HEADINGS: [&str; 9] =
    ["NODE", "KIND", "ADDRESS", "CPUS", "QUEUED", "STORE", "RESULTS", "DISK", "RESOURCES"];

pub(crate) fn show(arguments: Asking, credentials: Credentials) -> Result<()> {
    let Cluster { heads, credentials } = arguments.target.cluster(credentials)?;
    let status = tenure_link::status(&heads, &credentials)?;
    let text = if arguments.json { serde_json::to_string(&status)? } else { describe(&status.nodes) };
    Ok(writeln!(io::stdout(), "{text}")?)
}

fn describe(nodes: &[NodeStatus]) -> String {
    let mut alive: Vec<_> = nodes.iter().filter(|node| node.alive).collect();
    alive.sort_by_key(|node| (node.has_driver, node.address));
    let total = |of: fn(&NodeStatus) -> u64| alive.iter().map(|node| of(node)).sum::<u64>();
    let summary = format!(
        "{} alive, {} dead; {} of {} CPUs in use; {} of {} stored",
        alive.len(),
        nodes.len() - alive.len(),
        Amount(total(|node| node.cpus_in_use.0)),
        Amount(total(|node| node.cpus.0)),
        ByteSize(total(|node| node.store_bytes)),
        ByteSize(total(|node| node.store_capacity_bytes)),
    );
    if alive.is_empty() {
        return summary;
    }
    format!("{}\n\n{summary}", table(HEADINGS, alive.into_iter().map(row)))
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
        _ => "node",
    }
}
