//! A table with an entry for each of thousands of nodes.
//!
//! A driver looks a node up several times for each message. In a B-tree each of those misses the cache at every level, so
//! the entries are hashed. They are still visited in the order of their nodes, which rings of nodes rely on.

use std::collections::BTreeSet;
use std::ops::{Bound, Index};

use rustc_hash::FxHashMap;

use crate::NodeId;

#[derive(Clone, Debug)]
pub(crate) struct NodeMap<V> {
    values: FxHashMap<NodeId, V>,
    order: BTreeSet<NodeId>,
}

impl<V> Default for NodeMap<V> {
    fn default() -> Self {
        Self { values: FxHashMap::default(), order: BTreeSet::new() }
    }
}

impl<V> NodeMap<V> {
    pub fn get(&self, node: &NodeId) -> Option<&V> {
        self.values.get(node)
    }

    pub fn get_mut(&mut self, node: &NodeId) -> Option<&mut V> {
        self.values.get_mut(node)
    }

    pub fn get_or_default(&mut self, node: NodeId) -> &mut V
    where
        V: Default,
    {
        self.values.entry(node).or_insert_with(|| {
            self.order.insert(node);
            V::default()
        })
    }

    pub fn contains_key(&self, node: &NodeId) -> bool {
        self.values.contains_key(node)
    }

    pub fn insert(&mut self, node: NodeId, value: V) -> Option<V> {
        self.order.insert(node);
        self.values.insert(node, value)
    }

    pub fn remove(&mut self, node: &NodeId) -> Option<V> {
        self.values.remove(node).inspect(|_| _ = self.order.remove(node))
    }

    pub fn keys(&self) -> impl Iterator<Item = &NodeId> + Clone {
        self.order.iter()
    }

    /// All the nodes, in a ring that begins after this one.
    pub fn keys_after(&self, last: NodeId) -> impl Iterator<Item = NodeId> {
        self.order.range((Bound::Excluded(last), Bound::Unbounded)).chain(self.order.range(..=last)).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&NodeId, &V)> + Clone {
        self.order.iter().map(|node| (node, &self.values[node]))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }
}

impl<V> Index<&NodeId> for NodeMap<V> {
    type Output = V;

    fn index(&self, node: &NodeId) -> &V {
        &self.values[node]
    }
}
