//! Finds the nodes that still answer, when many have fallen silent, or some have and no head will say which are dead.
//!
//! Otherwise each dead node would be found only by a task that waits on it until it is suspected. So other nodes are
//! pinged, and each gets no task until it has answered. Every node that stays silent has several more pinged. The
//! search therefore spreads quickly where many are dead, and dials only a few where few are.

use super::fleet::Fleet;
use super::health::Reason;
use super::lanes::Outstanding;
use crate::membership::Suspicion;
use crate::timing::PING_AFTER;
use crate::{NodeId, Resources, Set, Time};

const CALLS_PER_SILENT_NODE: usize = 8;

/// The search goes this far, and as far again for each suspect. A driver that is cut off suspects nobody, so it does
/// not dial the whole fleet.
const CALLS_PER_SUSPECT: usize = 64;

/// So many of the lanes on a silent node stand for all of them.
const LANES_SAMPLED: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct RollCall {
    unanswered: Set<NodeId>,
}

impl RollCall {
    /// Returns the nodes to ping: those in the scopes, and the first few others that could take over the stranded work.
    pub fn call(
        &mut self,
        outstanding: &Outstanding,
        fleet: &mut Fleet,
        suspicion: &Suspicion,
        now: Time,
    ) -> Vec<NodeId> {
        let silent = outstanding.iter().filter(|(node, _)| suspicion.is_late(**node, now));
        let mut stranded = Vec::<&Resources>::new();
        for lane in silent.clone().flat_map(|(_, lanes)| lanes.iter().take(LANES_SAMPLED)) {
            if !stranded.contains(&&lane.template.needs) {
                stranded.push(&lane.template.needs);
            }
        }
        if stranded.is_empty() {
            return Vec::new();
        }
        let absent = self.unanswered.iter().filter(|&&node| suspicion.is_late(node, now));
        let reach = (CALLS_PER_SILENT_NODE * (silent.clone().count() + absent.count()))
            .min(CALLS_PER_SUSPECT * (1 + suspicion.suspects().count()));
        let mut nodes = fleet.next_in_line(&stranded, reach);
        // A node that was last heard before the latest silence began may have died in the same fault.
        let latest_silence =
            silent.clone().map(|(&node, _)| suspicion.silence(node, now)).min().unwrap_or_default();
        nodes.retain(|&node| {
            !outstanding.contains_key(&node)
                && suspicion.is_unknown(node, latest_silence.saturating_sub(PING_AFTER), now)
                && self.unanswered.insert(node)
        });
        // The silent nodes have been pinged already, but some may have yet to be suspected.
        let late = silent
            .map(|(&node, _)| node)
            .filter(|&node| !suspicion.is_suspect(node) && self.unanswered.insert(node));
        for node in late {
            fleet.update(node, |runner| runner.is_suspect = true);
            // Otherwise it would count as long silent, and tasks would go to an excluded node rather than wait for it.
            fleet.observe(node, Reason::Suspected, now);
        }
        nodes.iter().for_each(|&node| fleet.update(node, |runner| runner.is_suspect = true));
        nodes
    }

    pub fn on_heard(&mut self, node: NodeId, fleet: &mut Fleet) {
        if self.unanswered.remove(&node) {
            fleet.update(node, |runner| runner.is_suspect = false);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
    }
}
