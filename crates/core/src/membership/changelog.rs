//! The nodes that have changed, in the order of their latest changes.
//!
//! Whoever follows it keeps only a position. However far behind that falls, each node is listed for it once.

use std::collections::BTreeMap;

use crate::NodeId;

/// How many changes there had been.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u64);

#[derive(Clone, Debug, Default)]
pub(crate) struct Changelog {
    nodes: BTreeMap<Position, NodeId>,
    positions: BTreeMap<NodeId, Position>,
    end: Position,
}

impl Changelog {
    pub fn record(&mut self, node: NodeId) {
        self.remove(node);
        self.advance();
        self.nodes.insert(self.end, node);
        self.positions.insert(node, self.end);
    }

    /// Counts a change that concerns no one node.
    pub fn advance(&mut self) {
        self.end.0 += 1;
    }

    /// Returns the position just after its latest change.
    pub fn remove(&mut self, node: NodeId) -> Option<Position> {
        self.positions.remove(&node).inspect(|position| _ = self.nodes.remove(position))
    }

    pub fn since(&self, position: Position) -> impl Iterator<Item = NodeId> {
        self.nodes.range(Position(position.0 + 1)..).map(|(_, &node)| node)
    }

    /// How many changes there have been since, which is no fewer than the nodes that they concern.
    pub fn count_since(&self, position: Position) -> usize {
        ((self.end.0 - position.0) as usize).min(self.nodes.len())
    }

    pub fn end(&self) -> Position {
        self.end
    }
}
