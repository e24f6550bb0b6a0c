//! Carries requests to the nodes' agents, which supervise the scripts of `tenure submit`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_core::{AgentAnswer, Inquiry, NodeId, Verdict};

use crate::Survey;

impl Survey {
    /// Sends the requests in order, and returns each agent's answer to the last.
    ///
    /// A node that is named starts its agent if need be. With `None`, all the agents that are running are asked.
    pub fn ask_agents(
        &mut self,
        nodes: Option<BTreeSet<NodeId>>,
        requests: &[String],
        patience: Duration,
    ) -> BTreeMap<NodeId, String> {
        let may_start = nodes.is_some();
        let answers = self.interview(nodes.unwrap_or_else(|| self.living().collect()), async |witness| {
            let mut last = AgentAnswer(None);
            for request in requests.iter().cloned() {
                last = witness.inquire_within(patience, Inquiry::Agent { request, may_start }).await?;
            }
            Ok(last.0)
        });
        answers.into_iter().filter_map(|(node, answer)| Some((node, answer?))).collect()
    }

    /// The nodes whose agents may be running scripts unheard: they have not answered, or are only thought dead.
    pub fn silent_hosts(&self) -> impl Iterator<Item = NodeId> {
        let hosts = self.status().nodes.into_iter().filter(|it| !it.has_driver);
        hosts
            .filter(|it| it.verdict == Some(Verdict::Silent) || it.alive && self.was_silent(it.node))
            .map(|it| it.node)
    }
}
