//! Carries requests to the nodes' agents, which supervise the scripts of `tenure submit`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_core::{AgentAnswer, Inquiry, NodeId};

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
}
