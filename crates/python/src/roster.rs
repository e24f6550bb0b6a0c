//! The cluster's nodes, as the head knows them.

use pyo3::prelude::*;
use tenure_insight::{Amount, Cluster, NodeStatus};

use crate::driver;
use crate::resources::{self, Amounts};

#[derive(IntoPyObject)]
pub struct NodeInfo {
    id: String,
    alive: bool,
    host: String,
    port: u16,
    hostname: String,
    resources: Amounts,
    available: Amounts,
}

/// Leaves out the drivers that run no tasks.
pub fn nodes(py: Python<'_>, cluster: &Cluster) -> PyResult<Vec<NodeInfo>> {
    let status = py.detach(|| cluster.status()).map_err(driver::could_not_connect)?;
    Ok(status.nodes.into_iter().filter(|node| node.cpus.0 > 0 || !node.has_driver).map(describe).collect())
}

fn describe(node: NodeStatus) -> NodeInfo {
    let offered = || node.resources.iter().map(|(name, Amount(units))| (name.as_str(), *units));
    let in_use = |name| node.resources_in_use.get(name).map_or(0, |amount| amount.0);
    let unused = offered().map(|(name, units)| (name, units.saturating_sub(in_use(name))));
    let mut resources = resources::amounts(node.cpus.0, offered());
    resources.insert("object_store_memory".to_owned(), node.store_capacity_bytes as f64);
    let mut available = resources::amounts(node.cpus.0.saturating_sub(node.cpus_in_use.0), unused);
    let unused_store_bytes = node.store_capacity_bytes.saturating_sub(node.store_bytes);
    available.insert("object_store_memory".to_owned(), unused_store_bytes as f64);
    let (host, port) = (node.address.ip().to_string(), node.address.port());
    NodeInfo { id: node.id, alive: node.alive, host, port, hostname: node.hostname, resources, available }
}
