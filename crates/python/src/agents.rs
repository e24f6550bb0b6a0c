//! How `tenure submit` and the nodes' agents find and call each other. Neither is a member of the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use pyo3::prelude::*;
use tenure_core::NodeId;
use tenure_insight::{Cluster, Survey};

use crate::driver;

/// The fields of `tenure._submit.agents.Host`.
type Host = (u64, String, bool, bool, bool);

/// The nodes that can have an agent: each one's id, its machine's name, and whether it runs tasks, drains, or is a spot node.
#[pyfunction]
pub fn agent_hosts(py: Python<'_>, address: &str) -> PyResult<Vec<Host>> {
    let cluster = cluster(py, address)?;
    let nodes = py.detach(|| cluster.status()).map_err(driver::could_not_connect)?.nodes.into_iter();
    let hosts = nodes.filter(|it| it.alive && !it.has_driver);
    Ok(hosts.map(|it| (it.node.0, it.hostname, it.cpus.0 > 0, it.draining.is_some(), it.spot)).collect())
}

/// See [`Survey::ask_agents`]. It also returns the nodes that are silent.
#[pyfunction]
pub fn ask_agents(
    py: Python<'_>,
    address: &str,
    nodes: Option<Vec<u64>>,
    requests: Vec<String>,
    patience_s: u64,
) -> PyResult<(BTreeMap<u64, String>, Vec<u64>)> {
    let (cluster, nodes) = (cluster(py, address)?, nodes.map(|ids| ids.into_iter().map(NodeId).collect()));
    let patience = Duration::from_secs(patience_s);
    let ask = |mut survey: Survey| {
        let answers = survey.ask_agents(nodes, &requests, patience).into_iter();
        (answers.map(|(node, it)| (node.0, it)).collect(), survey.silent_hosts().map(|it| it.0).collect())
    };
    py.detach(|| cluster.survey().map(ask)).map_err(driver::could_not_connect)
}

/// The name in this process's certificate. `None` if the cluster has a secret.
#[pyfunction]
pub fn certified_name(py: Python<'_>) -> PyResult<Option<String>> {
    Ok(driver::credentials(py)?.identity().map(|it| it.principal.name.clone()))
}

/// See [`tenure_link::register_script`].
#[pyfunction]
pub fn register_script(py: Python<'_>, pid: u32, user: &str) -> PyResult<()> {
    Ok(py.detach(|| tenure_link::register_script(pid, user))?)
}

/// See [`tenure_link::is_revoked`].
#[pyfunction]
pub fn is_revoked(py: Python<'_>, user: &str) -> PyResult<bool> {
    Ok(py.detach(|| tenure_link::is_revoked(user))?)
}

fn cluster(py: Python<'_>, address: &str) -> PyResult<Cluster> {
    Ok(Cluster { heads: driver::parse_heads(address)?, credentials: driver::credentials(py)? })
}
