//! A task's *footprint*: the large values that should be on the node that runs it, and what it costs to bring them there.
//!
//! A value that many tasks read is fetched once for all of them, so it weighs that much less in any one task's choice.
//! A task therefore goes to its own state rather than to a larger model that all tasks share.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use crate::{Map, NodeId, NodeList, ResultId};

/// Smaller inputs are as cheap to fetch as to go to.
pub(crate) const WORTH_GOING_TO_BYTES: u64 = 32 << 10;

/// About half of a 10 Gbit/s link.
const BYTES_PER_US: u64 = 500;

/// A task is placed by comparing this many nodes, taken from the holders of this many of its heaviest values.
const CANDIDATES: usize = 8;

/// A part is negligible beside one that is this many times as heavy.
const NEGLIGIBLE: u64 = 16;

/// The heaviest part comes first.
#[derive(Clone, Debug)]
pub(crate) struct Footprint(Arc<[Part]>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    pub result: ResultId,
    pub bytes: u64,
    /// How many handles and pending tasks may want it.
    pub readers: u32,
}

/// A part, with the nodes that have a copy.
pub(crate) type Located<'a> = (Part, &'a [NodeId]);

/// The copies that nodes will have, because tasks that were sent or are waiting there have them in their footprints.
#[derive(Clone, Debug, Default)]
pub(super) struct ExpectedCopies {
    /// For each value, its nodes in order, and how many tasks each has. No list is empty.
    tasks: Map<ResultId, SmallVec<[(NodeId, u32); 1]>>,
    /// Varies which of a popular value's holders are compared.
    rotation: usize,
}

/// A part, with the nodes that have a copy and those that will have one.
#[derive(Clone, Copy)]
pub(super) struct Holders<'a> {
    pub part: Part,
    copies: &'a [NodeId],
    expected: &'a [(NodeId, u32)],
}

impl Holders<'_> {
    pub fn include(&self, node: NodeId) -> bool {
        NodeList::is_among(self.copies, node) || place_of(node, self.expected).is_ok()
    }
}

fn place_of(node: NodeId, expected: &[(NodeId, u32)]) -> Result<usize, usize> {
    expected.binary_search_by_key(&node, |&(it, _)| it)
}

impl Part {
    /// Readers are counted in powers of four, so that two equal inputs do not swap places as tasks finish.
    pub(super) fn weight(&self) -> u64 {
        self.bytes >> (self.readers.max(1).ilog2() & !1)
    }
}

impl Footprint {
    /// `None` if there are no parts.
    pub(super) fn of<'a>(parts: impl Iterator<Item = &'a Located<'a>>) -> Option<Self> {
        let mut parts = parts.map(|&(part, _)| part).peekable();
        parts.peek().is_some().then(|| Self(parts.collect()))
    }

    pub(super) fn parts(&self) -> &[Part] {
        &self.0
    }

    pub(super) fn heaviest(&self) -> ResultId {
        self.0[0].result
    }

    /// Nobody else would look for the others.
    fn shared(&self) -> impl Iterator<Item = ResultId> {
        self.0.iter().filter(|part| part.readers > 1).map(|part| part.result)
    }
}

impl ExpectedCopies {
    pub fn add(&mut self, footprint: &Footprint, node: NodeId) {
        for result in footprint.shared() {
            let nodes = self.tasks.entry(result).or_default();
            match place_of(node, nodes) {
                Ok(place) => nodes[place].1 += 1,
                Err(place) => nodes.insert(place, (node, 1)),
            }
        }
    }

    pub fn remove(&mut self, footprint: &Footprint, node: NodeId) {
        for result in footprint.shared() {
            let nodes = self.tasks.get_mut(&result).expect("it was added");
            let place = place_of(node, nodes).expect("it was added");
            nodes[place].1 -= 1;
            if nodes[place].1 == 0 {
                nodes.remove(place);
            }
            if nodes.is_empty() {
                self.tasks.remove(&result);
            }
        }
    }

    pub fn contains(&self, result: ResultId, node: NodeId) -> bool {
        self.tasks.get(&result).is_some_and(|nodes| place_of(node, nodes).is_ok())
    }

    /// The holders of each part, and a few nodes among them. The parts are sorted with the heaviest first.
    pub fn holders<'a>(
        &'a self,
        parts: &[Located<'a>],
    ) -> (SmallVec<[Holders<'a>; 2]>, impl Iterator<Item = NodeId> + use<'a>) {
        let expected = |part: Part| self.tasks.get(&part.result).map_or(&[][..], |nodes| nodes);
        let holders: SmallVec<[_; 2]> =
            parts.iter().map(|&(part, copies)| Holders { part, copies, expected: expected(part) }).collect();
        let first: SmallVec<[_; 2]> = holders.iter().take(CANDIDATES).copied().collect();
        let nodes = first.into_iter().flat_map(|Holders { copies, expected, .. }| {
            let (last, first) = copies.split_at(self.rotation % copies.len().max(1));
            first.iter().chain(last).copied().chain(expected.iter().map(|&(node, _)| node))
        });
        let mut seen = SmallVec::<[NodeId; CANDIDATES]>::new();
        let is_new = move |node: &NodeId| {
            !seen.contains(node) && {
                seen.push(*node);
                true
            }
        };
        (holders, nodes.filter(is_new).take(CANDIDATES))
    }

    /// Has the next task compare other holders of a popular value.
    pub fn rotate(&mut self) {
        self.rotation = self.rotation.wrapping_add(CANDIDATES);
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }
}

/// Sorts the parts, and leaves out those that are too light to sway a choice and already have many copies.
pub(super) fn heaviest_first<'a, 'b>(parts: &'a mut [Located<'b>]) -> &'a [Located<'b>] {
    parts.sort_by_key(|(part, _)| Reverse(part.weight()));
    let least = parts.first().map_or(0, |(part, _)| part.weight() / NEGLIGIBLE);
    let last = parts.iter().rposition(|(part, copies)| part.weight() >= least || copies.len() <= CANDIDATES);
    &parts[..last.map_or(0, |last| last + 1)]
}

pub(super) fn bytes_moved_in(time: Duration) -> u64 {
    time.as_micros() as u64 * BYTES_PER_US
}

pub(super) fn time_to_move(bytes: u64) -> Duration {
    Duration::from_micros(bytes / BYTES_PER_US)
}
