//! A pass over an owner's stored values, one copy at a time.

use crate::owner::results::Results;
use crate::owner::seq_map::SeqQueue;
use crate::{NodeId, Seq};

/// It visits each copy that stays where it is meanwhile, and perhaps some that have come or gone.
#[derive(Clone, Debug, Default)]
pub(super) struct Walk {
    nodes: Vec<NodeId>,
    current: Option<(NodeId, SeqQueue)>,
}

impl Walk {
    pub fn of_all(results: &Results) -> Self {
        Self { nodes: results.nodes_with_copies().collect(), current: None }
    }

    pub fn add(&mut self, node: NodeId) {
        self.nodes.push(node);
    }

    pub fn next(&mut self, results: &Results) -> Option<(NodeId, Seq)> {
        loop {
            if let Some((node, queue)) = &mut self.current
                && let Some(seq) = queue.pop()
            {
                return Some((*node, seq));
            }
            let node = self.nodes.pop()?;
            self.current = results.queue_stored_on(node).map(|queue| (node, queue));
        }
    }
}
