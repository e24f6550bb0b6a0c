//! The objects of a pickle as a graph, and a hash of it that does not depend on the order of traversal.
//!
//! An object that leads to no cycle is hashed from its items, so it does not matter whether equal objects
//! are one or several. The others are hashed together by colour refinement (Weisfeiler-Leman).

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Keeps the work linear. Every object's contents count from the first round. Further rounds only tell apart
/// graphs that connect identical objects differently, and each round looks one reference further.
const MAX_REFINEMENT_ROUNDS: usize = 32;

/// The slot that all members of a set share, so that their order does not count.
const MEMBER_SLOT: u64 = u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Object {
    /// Immutable throughout, so its hash is already known.
    Hashed(u64),
    Node(usize),
}

#[derive(Default)]
pub(super) struct Graph {
    nodes: Vec<Node>,
    edges: Vec<Edge>,
}

struct Node {
    /// Its kind, plus a term for each item whose hash is known.
    sum: u64,
    len: u64,
    /// The head of the list of items that `sum` does not cover yet.
    pending: Option<usize>,
    visit: Visit,
}

#[derive(Clone, Copy)]
struct Edge {
    slot: u64,
    child: usize,
    next: Option<usize>,
}

#[derive(Clone, Copy)]
enum Visit {
    NotYet,
    /// It is on the path from the root, or was found to lead to a cycle.
    Open,
    /// It leads to no cycle, and its sum is its hash.
    Acyclic,
    /// The search is over, and it has this index among the nodes that lead to a cycle.
    Cyclic(usize),
}

/// How the items that are added to an object count.
#[derive(Clone, Copy)]
pub(super) enum Order {
    /// By position, and by the opcode that adds them.
    Significant(u8),
    Ignored,
}

impl Order {
    fn slot(self, position: u64) -> u64 {
        match self {
            Self::Significant(opcode) => position << 8 | u64::from(opcode),
            Self::Ignored => MEMBER_SLOT,
        }
    }
}

impl Graph {
    /// An object to which items may be added later.
    pub(super) fn mutable(&mut self, kind: u8, order: Order, items: &[Object]) -> Object {
        let node = self.nodes.len();
        self.nodes.push(Node { sum: kind.into(), len: 0, pending: None, visit: Visit::NotYet });
        self.extend(node, order, items);
        Object::Node(node)
    }

    pub(super) fn immutable(&mut self, kind: u8, order: Order, items: &[Object]) -> Object {
        let object = self.mutable(kind, order, items);
        match self.nodes.pop_if(|node| node.pending.is_none()) {
            Some(node) => Object::Hashed(node.sum),
            None => object,
        }
    }

    pub(super) fn extend(&mut self, node: usize, order: Order, items: &[Object]) {
        let node = &mut self.nodes[node];
        for &item in items {
            let slot = order.slot(node.len);
            node.len += 1;
            match item {
                Object::Hashed(hash) => node.sum = node.sum.wrapping_add(mix(slot, hash)),
                Object::Node(child) => {
                    let next = node.pending.replace(self.edges.len());
                    self.edges.push(Edge { slot, child, next });
                }
            }
        }
    }

    /// The hash of all that can be reached from `root`.
    pub(super) fn hash(mut self, root: Object) -> u64 {
        let root = match root {
            Object::Hashed(hash) => return hash,
            Object::Node(root) => root,
        };
        let links = self.hash_acyclic_nodes(root);
        if links.is_empty() {
            return self.nodes[root].sum;
        }
        let mut colours = Vec::new();
        let mut index_of = |node: usize| {
            let node = &mut self.nodes[node];
            if let Visit::Cyclic(index) = node.visit {
                return index;
            }
            node.visit = Visit::Cyclic(colours.len());
            colours.push(node.sum);
            colours.len() - 1
        };
        let root = index_of(root);
        let links: Vec<_> = links
            .into_iter()
            .map(|link| Link { parent: index_of(link.parent), child: index_of(link.child), ..link })
            .collect();
        colours[root] = mix(colours[root], 0);
        refine(colours, &links)
    }

    /// Completes the sum of each node that leads to no cycle. Returns the references among the others.
    fn hash_acyclic_nodes(&mut self, root: usize) -> Vec<Link> {
        let mut links = Vec::new();
        // A depth-first search. Each entry has the number of links that had been found when it was entered.
        let mut path = vec![(root, 0)];
        self.nodes[root].visit = Visit::Open;
        while let Some(&(parent, links_before)) = path.last() {
            let Some(edge) = self.nodes[parent].pending else {
                if links.len() == links_before {
                    self.nodes[parent].visit = Visit::Acyclic;
                }
                path.pop();
                continue;
            };
            let Edge { slot, child, next } = self.edges[edge];
            match self.nodes[child].visit {
                Visit::NotYet => {
                    self.nodes[child].visit = Visit::Open;
                    path.push((child, links.len()));
                    continue;
                }
                Visit::Acyclic => {
                    let term = mix(slot, self.nodes[child].sum);
                    self.nodes[parent].sum = self.nodes[parent].sum.wrapping_add(term);
                }
                Visit::Open | Visit::Cyclic(_) => links.push(Link { parent, slot, child }),
            }
            self.nodes[parent].pending = next;
        }
        links
    }
}

struct Link {
    parent: usize,
    slot: u64,
    child: usize,
}

/// Mixes each node's colour with its neighbours' until that tells no more nodes apart, and adds them up.
fn refine(mut colours: Vec<u64>, links: &[Link]) -> u64 {
    let mut distinct = count_distinct(&colours);
    for _ in 0..MAX_REFINEMENT_ROUNDS {
        let mut next: Vec<u64> = colours.iter().map(|&colour| mix(colour, 0)).collect();
        for &Link { parent, slot, child } in links {
            let link = mix(mix(colours[parent], slot), colours[child]);
            next[parent] = next[parent].wrapping_add(mix(link, 1));
            next[child] = next[child].wrapping_add(mix(link, 2));
        }
        colours = next;
        if std::mem::replace(&mut distinct, count_distinct(&colours)) == distinct {
            break;
        }
    }
    colours.into_iter().fold(0, |sum, colour| sum.wrapping_add(mix(colour, 0)))
}

fn count_distinct(colours: &[u64]) -> usize {
    let mut sorted = colours.to_vec();
    sorted.sort_unstable();
    sorted.dedup();
    sorted.len()
}

fn mix(first: u64, second: u64) -> u64 {
    xxh3_64_with_seed(&(u128::from(first) << 64 | u128::from(second)).to_le_bytes(), 0)
}
