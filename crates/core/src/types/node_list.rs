//! The nodes that have a copy of one value. A popular value has thousands, and each task that reads it asks about a few.
//!
//! Invariant: the first [`IN_ORDER_OF_ARRIVAL`] keep their order, and the rest are sorted, so a search takes a few steps.

use std::ops::Deref;

use smallvec::{SmallVec, smallvec};

use crate::NodeId;

const IN_ORDER_OF_ARRIVAL: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct NodeList(SmallVec<[NodeId; 2]>);

impl NodeList {
    pub fn of(node: NodeId) -> Self {
        Self(smallvec![node])
    }

    pub fn contains(&self, node: &NodeId) -> bool {
        Self::is_among(self, *node)
    }

    /// `nodes` is such a list, or is short.
    pub fn is_among(nodes: &[NodeId], node: NodeId) -> bool {
        search(nodes, node).is_ok()
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, node: NodeId) -> bool {
        search(self, node).map_err(|place| self.0.insert(place, node)).is_err()
    }

    pub fn remove(&mut self, node: NodeId) {
        if let Ok(place) = search(self, node) {
            self.0.remove(place);
        }
    }

    /// Moves a node to the front, if it is listed.
    pub fn put_first(&mut self, node: NodeId) {
        let Ok(place) = search(self, node) else { return };
        self.0[..=place].rotate_right(1);
        if place >= IN_ORDER_OF_ARRIVAL {
            self.0[IN_ORDER_OF_ARRIVAL..].sort_unstable();
        }
    }
}

/// Where the node is, or else where it belongs.
fn search(nodes: &[NodeId], node: NodeId) -> Result<usize, usize> {
    let (first, sorted) = nodes.split_at(nodes.len().min(IN_ORDER_OF_ARRIVAL));
    let among_sorted =
        || sorted.binary_search(&node).map(|it| it + first.len()).map_err(|it| it + first.len());
    first.iter().position(|&it| it == node).map_or_else(among_sorted, Ok)
}

impl Deref for NodeList {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.0
    }
}

impl<'a> IntoIterator for &'a NodeList {
    type Item = &'a NodeId;
    type IntoIter = std::slice::Iter<'a, NodeId>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_long_list_finds_what_a_set_does_and_keeps_its_first() {
        let mut first = NodeId(1000);
        let (mut list, mut set) = (NodeList::of(first), BTreeSet::from([first]));
        for step in 0..3000_u64 {
            let node = NodeId(step * step % 101 + step % 7);
            if step % 11 == 0 && set.contains(&node) {
                list.put_first(node);
                first = node;
            } else if step % 3 == 0 && node != first {
                list.remove(node);
                set.remove(&node);
            } else {
                assert_eq!(list.insert(node), set.insert(node));
            }
            assert_eq!((list[0], list.len()), (first, set.len()));
            assert!((0..110).map(NodeId).all(|it| list.contains(&it) == set.contains(&it)));
        }
        assert!(list.len() > 3 * IN_ORDER_OF_ARRIVAL);
    }
}
