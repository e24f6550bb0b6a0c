//! The graph as numbers alone, and the digests that are made from those.
//!
//! A variable's digest depends only on what it leads to, and the sharing between two modules only on those
//! two. So a worker that loads some of its caller's modules gets the caller's numbers for them.

use std::sync::OnceLock;

use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

pub type NodeId = usize;
/// Which part of its parent an object is. All members of a set have the same position.
type Position = u64;
/// The number of a module, and of one of its variables.
type VariableId = (usize, usize);

#[derive(Clone, Default)]
struct Node {
    /// The hash of everything in the object but its children.
    label: u64,
    children: Vec<(Position, NodeId)>,
}

#[derive(Default)]
pub struct Shape {
    nodes: Vec<Node>,
    /// Each edge as its child and its parent, sorted. Every pickle of a function needs them, so they are kept until
    /// a node changes.
    upward_edges: OnceLock<Vec<(NodeId, NodeId)>>,
}

/// What `Graph::survey` finds for one variable.
#[derive(Default, IntoPyObject)]
pub struct Finding(
    /// Its digest.
    u64,
    /// For each variable that it shares objects with, a hash of their places in both.
    FxHashMap<VariableId, u64>,
    /// The wanted objects for which it stands in its module, with their places.
    Vec<(NodeId, u64)>,
);

impl Shape {
    pub fn set(&mut self, node: NodeId, label: u64, children: Vec<(Position, NodeId)>) {
        let last = children.iter().fold(node, |last, &(_, child)| last.max(child));
        if last >= self.nodes.len() {
            self.nodes.resize(last + 1, Node::default());
        }
        self.nodes[node] = Node { label, children };
        self.upward_edges.take();
    }

    pub fn content_of(&self, node: NodeId) -> (u64, Vec<(Position, NodeId)>) {
        let Node { label, children } = self.nodes[node].clone();
        (label, children)
    }

    pub fn parents_of(&self, child: NodeId) -> impl Iterator<Item = NodeId> {
        let edges = self.upward_edges.get_or_init(|| {
            let mut edges = Vec::with_capacity(self.nodes.iter().map(|it| it.children.len()).sum());
            for (parent, node) in self.nodes.iter().enumerate() {
                edges.extend(node.children.iter().map(|&(_, child)| (child, parent)));
            }
            edges.sort_unstable();
            edges
        });
        let first = edges.partition_point(|it| it.0 < child);
        edges[first..].iter().take_while(move |it| it.0 == child).map(|it| it.1)
    }

    /// All that the roots lead to, without entering a barrier.
    pub fn reachable(&self, roots: &[NodeId], barriers: &[NodeId]) -> Vec<NodeId> {
        let mut is_seen = vec![false; self.nodes.len()];
        barriers.iter().for_each(|&it| is_seen[it] = true);
        let mut is_new = |node: &NodeId| !std::mem::replace(&mut is_seen[*node], true);
        let mut found: Vec<NodeId> = roots.iter().copied().filter(&mut is_new).collect();
        let mut next = 0;
        while let Some(&node) = found.get(next) {
            found.extend(self.nodes[node].children.iter().map(|it| it.1).filter(&mut is_new));
            next += 1;
        }
        found
    }

    /// For each node, whether it is `reachable`.
    pub fn marked(&self, roots: &[NodeId], barriers: &[NodeId]) -> Vec<bool> {
        let mut marks = vec![false; self.nodes.len()];
        self.reachable(roots, barriers).into_iter().for_each(|it| marks[it] = true);
        marks
    }

    /// For each root, one of the targets that it leads to.
    pub fn nearest(&self, roots: Vec<NodeId>, targets: Vec<NodeId>) -> Vec<Option<NodeId>> {
        if roots.is_empty() || targets.is_empty() {
            return vec![None; roots.len()];
        }
        let mut nearest = vec![None; self.nodes.len()];
        targets.iter().for_each(|&target| nearest[target] = Some(target));
        let mut queue = std::collections::VecDeque::from(targets);
        while let Some(node) = queue.pop_front() {
            for parent in self.parents_of(node) {
                if nearest[parent].is_none() {
                    nearest[parent] = nearest[node];
                    queue.push_back(parent);
                }
            }
        }
        roots.into_iter().map(|root| nearest[root]).collect()
    }

    /// Each root's digest, and the wanted objects that it leads to, with their places.
    pub fn digests(&self, roots: Vec<NodeId>, wanted: Vec<NodeId>) -> Vec<(u64, Vec<(NodeId, u64)>)> {
        let (mut index, wanted) = (vec![0; self.nodes.len()], FxHashSet::from_iter(wanted));
        let walks = roots.into_iter().map(|root| Walk::of(&self.nodes, root, &mut index));
        let place_if_wanted = |it: &Visit| wanted.contains(&it.node).then_some((it.node, it.place));
        walks.map(|walk| (walk.digest, walk.visits.iter().filter_map(place_if_wanted).collect())).collect()
    }

    /// `modules` has the objects of each module's variables, which are in the same order in every process.
    pub fn survey(&self, modules: Vec<Vec<NodeId>>, wanted: Vec<NodeId>) -> Vec<Vec<Finding>> {
        let mut index = vec![0; self.nodes.len()];
        let mut claims = vec![Claims::new(); self.nodes.len()];
        let mut findings = Vec::new();
        for (module, roots) in modules.iter().enumerate() {
            let each = roots.iter().enumerate().map(|(variable, &root)| {
                Walk::of(&self.nodes, root, &mut index).claim((module, variable), &mut claims)
            });
            findings.push(each.collect::<Vec<_>>());
        }
        note_sharing_between_modules(&claims, &mut findings);
        for node in wanted {
            for Claim { owner: (module, variable), visit } in &claims[node] {
                findings[*module][*variable].2.push((node, visit.place));
            }
        }
        findings
    }
}

/// An object as one variable sees it.
#[derive(Clone, Copy)]
struct Visit {
    node: NodeId,
    /// A hash of the shortest path to it, which is the same in every process.
    place: u64,
    /// The last object on that path, unless the path leads to several objects, as one through a set does.
    parent: Option<NodeId>,
    /// Whether another object has the same place, because nothing in this variable tells the two apart.
    is_tied: bool,
}

/// The variable that stands for an object in one module. Comparing every two variables would be quadratic.
#[derive(Clone)]
struct Claim {
    owner: VariableId,
    visit: Visit,
}

type Claims = smallvec::SmallVec<[Claim; 1]>;

struct Walk {
    visits: Vec<Visit>,
    digest: u64,
}

impl Walk {
    /// `index` is scratch space, in which each visited node gets its position in `visits`.
    fn of(nodes: &[Node], root: NodeId, index: &mut [usize]) -> Self {
        let mut visits = breadth_first(nodes, root, index);
        let mut colours: Vec<u64> = visits.iter().map(|it| mix(it.place, nodes[it.node].label)).collect();
        let has_a_set = |it: &Visit| nodes[it.node].children.windows(2).any(|two| two[0].0 == two[1].0);
        if !visits.iter().any(has_a_set) {
            return Self { digest: sum(&refined(nodes, &visits, index, &colours)), visits };
        }
        // The members of a set have no order, so they are told apart by what they lead to and what leads to them.
        colours = stable(nodes, &visits, index, colours);
        let counts = count(colours.iter().copied());
        let places = count(visits.iter().map(|it| it.place));
        for (visit, colour) in visits.iter_mut().zip(&colours).filter(|(it, _)| places[&it.place] > 1) {
            *visit = Visit { node: visit.node, place: *colour, parent: None, is_tied: counts[colour] > 1 };
        }
        if counts.len() < visits.len() {
            colours = without_linked_ties(nodes, &visits, index, colours);
        }
        Self { digest: sum(&colours), visits }
    }

    /// Notes what it shares with earlier variables of its module, and claims the other objects.
    fn claim(self, variable: VariableId, claims: &mut [Claims]) -> Finding {
        let mut finding = Finding(self.digest, FxHashMap::default(), Vec::new());
        for visit in self.visits {
            let own = Claim { owner: variable, visit };
            match claims[visit.node].last_mut().filter(|it| it.owner.0 == variable.0) {
                None => claims[visit.node].push(own),
                Some(earlier) => {
                    finding.note_shared(&visit, earlier);
                    if earlier.visit.is_tied {
                        *earlier = own;
                    }
                }
            }
        }
        finding
    }
}

impl Finding {
    fn note_shared(&mut self, own: &Visit, other: &Claim) {
        let places = self.1.entry(other.owner).or_default();
        *places = places.wrapping_add(mix(own.place, other.visit.place));
    }
}

/// Only the objects at which a module enters a shared part count. The rest of that part follows from those.
fn note_sharing_between_modules(claims: &[Claims], findings: &mut [Vec<Finding>]) {
    for holders in claims.iter().filter(|it| it.len() > 1) {
        for own in holders {
            let of_parent = own.visit.parent.map_or(&[][..], |parent| &claims[parent]);
            if of_parent.len() == holders.len() {
                continue;
            }
            let (module, variable) = own.owner;
            for other in holders.iter().filter(|it| it.owner.0 != module) {
                if of_parent.binary_search_by_key(&other.owner.0, |it| it.owner.0).is_err() {
                    findings[module][variable].note_shared(&own.visit, other);
                }
            }
        }
    }
}

fn breadth_first(nodes: &[Node], root: NodeId, index: &mut [usize]) -> Vec<Visit> {
    let mut visits = vec![Visit { node: root, place: 1, parent: None, is_tied: false }];
    index[root] = 0;
    let mut level = 0..1;
    while !level.is_empty() {
        for at in level.clone() {
            let Visit { node: parent, place, .. } = visits[at];
            for &(position, node) in &nodes[parent].children {
                let visit = Visit { node, place: mix(place, position), parent: Some(parent), is_tied: false };
                match visits.get_mut(index[node]).filter(|it| it.node == node) {
                    None => {
                        index[node] = visits.len();
                        visits.push(visit);
                    }
                    // The first path to be found would depend on the order of a set.
                    Some(known) if index[node] >= level.end && visit.place < known.place => *known = visit,
                    Some(known) if visit.place == known.place => known.parent = None,
                    Some(_) => {}
                }
            }
        }
        level = level.end..visits.len();
    }
    visits
}

/// Refinement cannot tell one ring of six equal objects from two rings of three. So in each linked group that has
/// equal ones, this marks one of them, until no group has any. Which one it marks makes no difference if they are
/// truly alike. Otherwise two equal values may get different digests, but never the reverse.
fn without_linked_ties(nodes: &[Node], visits: &[Visit], index: &[usize], mut colours: Vec<u64>) -> Vec<u64> {
    let mut groups = vec![0; visits.len()];
    loop {
        groups = linked_groups(nodes, visits, index, &ties(&groups, &colours));
        let mut marked = FxHashMap::default();
        for (at, _) in ties(&groups, &colours).into_iter().enumerate().filter(|it| it.1) {
            let least = marked.entry(groups[at]).or_insert(at);
            *least = std::cmp::min_by_key(*least, at, |&it| colours[it]);
        }
        if marked.is_empty() {
            return colours;
        }
        marked.into_values().for_each(|at| colours[at] = mix(colours[at], 1));
        colours = stable(nodes, visits, index, colours);
    }
}

/// For each object, whether another of its group has its colour.
fn ties(groups: &[usize], colours: &[u64]) -> Vec<bool> {
    let keys = groups.iter().zip(colours).map(|(&group, &colour)| mix(group as u64, colour));
    let counts = count(keys.clone());
    keys.map(|key| counts[&key] > 1).collect()
}

/// A number for each object. Tied objects that refer to each other get the same one.
fn linked_groups(nodes: &[Node], visits: &[Visit], index: &[usize], is_tied: &[bool]) -> Vec<usize> {
    fn leader_of(mut at: usize, leaders: &mut [usize]) -> usize {
        while leaders[at] != at {
            leaders[at] = leaders[leaders[at]];
            at = leaders[at];
        }
        at
    }

    let mut leaders: Vec<usize> = (0..visits.len()).collect();
    for (parent, visit) in visits.iter().enumerate().filter(|it| is_tied[it.0]) {
        for child in nodes[visit.node].children.iter().map(|it| index[it.1]).filter(|&it| is_tied[it]) {
            let joined = leader_of(child, &mut leaders);
            leaders[joined] = leader_of(parent, &mut leaders);
        }
    }
    (0..visits.len()).map(|at| leader_of(at, &mut leaders)).collect()
}

/// Refines the colours until that tells no more objects apart.
fn stable(nodes: &[Node], visits: &[Visit], index: &[usize], mut colours: Vec<u64>) -> Vec<u64> {
    let mut colour_count = count(colours.iter().copied()).len();
    loop {
        colours = refined(nodes, visits, index, &colours);
        let before = std::mem::replace(&mut colour_count, count(colours.iter().copied()).len());
        if colour_count <= before {
            return colours;
        }
    }
}

/// One round of colour refinement: each colour takes in those of the object's children and parents.
fn refined(nodes: &[Node], visits: &[Visit], index: &[usize], colours: &[u64]) -> Vec<u64> {
    let mut around = vec![0u64; visits.len()];
    for (parent, visit) in visits.iter().enumerate() {
        for &(position, node) in &nodes[visit.node].children {
            let child = index[node];
            around[parent] = around[parent].wrapping_add(mix(colours[child], position));
            around[child] = around[child].wrapping_add(mix(colours[parent], !position));
        }
    }
    colours.iter().zip(around).map(|(&colour, around)| mix(colour, around)).collect()
}

fn count(values: impl Iterator<Item = u64>) -> FxHashMap<u64, usize> {
    let mut counts = FxHashMap::default();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

fn sum(values: &[u64]) -> u64 {
    values.iter().fold(0, |sum, &value| sum.wrapping_add(value))
}

fn mix(first: u64, second: u64) -> u64 {
    xxh3_64(&(u128::from(first) << 64 | u128::from(second)).to_le_bytes())
}
