//! Tells other nodes when nothing is left here of what dead nodes had sent, so that they can run its ancestors again.

use std::collections::BTreeMap;

use super::Node;
use crate::{AttemptId, Incarnation, Message, NodeId};

/// The latest sweep of each node that has yet to hear that nothing is left.
pub(super) type OpenSweeps = BTreeMap<NodeId, OpenSweep>;

#[derive(Clone, Debug)]
pub(super) struct OpenSweep {
    round: u64,
    dead: Vec<Incarnation>,
    deepest_told: u32,
}

impl Node {
    pub(super) fn on_sweep(
        &mut self,
        from: NodeId,
        round: u64,
        dead: Vec<Incarnation>,
        given_up: Vec<AttemptId>,
    ) {
        if !given_up.is_empty() {
            self.give_up_descendants_of(from, given_up.into_iter().collect());
        }
        self.sweeps.insert(from, OpenSweep { round, dead, deepest_told: u32::MAX });
        self.answer_sweeps();
    }

    pub(super) fn answer_sweeps(&mut self) {
        if self.sweeps.is_empty() || self.runner.has_former_workers() {
            return;
        }
        let Some(orphans) = self.descendants.orphans() else { return };
        let parents = orphans.filter_map(|slot| self.services.leases.parent(slot));
        let levels = parents.map(|parent| parent.terms.level).chain(self.runner.levels_of_orphans());
        let (deepest_left, cx) = (levels.max().unwrap_or(0), &mut self.services.cx);
        self.sweeps.retain(|&asker, sweep| {
            // A node that this one has yet to hear of has sent it nothing.
            if deepest_left < sweep.deepest_told && !sweep.dead.iter().any(|&it| cx.roster.is_alive(it)) {
                sweep.deepest_told = deepest_left;
                cx.send(asker, Message::Swept { round: sweep.round, deepest_left });
            }
            sweep.deepest_told > 0
        });
    }
}
