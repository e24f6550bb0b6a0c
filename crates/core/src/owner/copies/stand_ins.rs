//! The nodes that hold doubted results for an owner that is short of room, and which of them have fallen silent.
//!
//! A dead node's copies are replaced at its verdict. With no head, or one that holds its verdicts back, that can take minutes,
//! and the other copy's node may die meanwhile. **So a copy stops counting once its node has been silent for [`VERDICT_AFTER`]
//! and no head vouches for that node**, and [`seconds`] makes another. The old copy stays listed, in case its node returns.

use std::collections::BTreeSet;
use std::time::Duration;

use super::seconds;
use super::walk::Walk;
use crate::context::Context;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::timing::{SUSPECT_AFTER, VERDICT_AFTER};
use crate::{NodeId, Time};

/// With no head, a live node is pinged every 2 s (`node/parking.rs`), so it has been heard within this long.
const HEARD_WITHIN: Duration = Duration::from_secs(3);

/// After a cut or an overload, the nodes have this long to be heard again, since links come back one by one.
const REST: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct StandIns {
    /// Whether any other node than the owner's has taken a second copy.
    pub(super) are_used: bool,
    silent: BTreeSet<NodeId>,
    /// No node is added to `silent` before this time.
    rests_until: Time,
    /// The results on the nodes that have entered or left `silent`.
    unreviewed: Walk,
}

impl StandIns {
    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        self.silent.contains(&node)
    }
}

/// The nodes to ping while no head watches them. An idle owner would otherwise never notice their silence.
pub(in crate::owner) fn to_watch(state: &OwnerState) -> impl Iterator<Item = NodeId> {
    state.stand_ins.are_used.then(|| state.results.nodes_with_copies()).into_iter().flatten()
}

pub(super) fn tick(OwnerState { stand_ins, results, .. }: &mut OwnerState, cx: &Context) {
    let StandIns { are_used: true, silent, rests_until, unreviewed } = stand_ins else { return };
    let Context { suspicion, now, .. } = cx;
    // A node that is back may have the only copy that can be fetched.
    silent.iter().filter(|&&node| !suspicion.is_suspect(node)).for_each(|&node| unreviewed.add(node));
    silent.retain(|&node| suspicion.is_suspect(node));
    if suspicion.suspects().all(|node| silent.contains(&node)) {
        return;
    }
    // If no node answers promptly, the owner may itself be cut off. In an overloaded fleet, copies would add to the load.
    let is_prompt = |node| {
        suspicion.has_heard_within(node, HEARD_WITHIN, *now) && suspicion.unproven(node, *now) < SUSPECT_AFTER
    };
    if suspicion.is_fleet_overloaded(*now) || !results.nodes_with_copies().any(is_prompt) {
        *rests_until = *now + REST;
    } else if *rests_until <= *now {
        for node in suspicion.missing_for(VERDICT_AFTER, *now) {
            if suspicion.is_suspect(node)
                && suspicion.silence(node, *now) >= VERDICT_AFTER
                && silent.insert(node)
            {
                unreviewed.add(node);
            }
        }
    }
}

/// Looks at one result on a node that has fallen silent or come back. Returns whether there was any.
pub(super) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some((_, seq)) = state.stand_ins.unreviewed.next(&state.results) else { return false };
    seconds::restore(state, seq, services);
    true
}
