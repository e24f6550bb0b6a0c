//! A task's *footprint*: the large values that should be on the node that runs it, and what it costs to bring them there.
//!
//! A value that many tasks read is fetched once for all of them, so it weighs that much less in any one task's choice.
//! A task therefore goes to its own state rather than to a larger model that all tasks share.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use crate::{NodeId, NodeList, ResultId};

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
    tasks: BTreeMap<(ResultId, NodeId), u32>,
    /// Varies which of a popular value's holders are compared.
    rotation: usize,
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
        footprint.shared().for_each(|result| *self.tasks.entry((result, node)).or_default() += 1);
    }

    pub fn remove(&mut self, footprint: &Footprint, node: NodeId) {
        for result in footprint.shared() {
            let tasks = self.tasks.get_mut(&(result, node)).expect("it was added");
            *tasks -= 1;
            if *tasks == 0 {
                self.tasks.remove(&(result, node));
            }
        }
    }

    pub fn contains(&self, result: ResultId, node: NodeId) -> bool {
        self.tasks.contains_key(&(result, node))
    }

    /// Whether the node has the value, or will have.
    pub fn is_on(&self, (part, copies): &Located, node: NodeId) -> bool {
        NodeList::is_among(copies, node) || self.contains(part.result, node)
    }

    /// A few nodes that have or will have some of these values, which are sorted with the heaviest first.
    pub fn candidates(&mut self, parts: &[Located]) -> SmallVec<[NodeId; CANDIDATES]> {
        self.rotation = self.rotation.wrapping_add(CANDIDATES);
        let mut nodes = SmallVec::new();
        for &(Part { result, .. }, copies) in parts.iter().take(CANDIDATES) {
            let (last, first) = copies.split_at(self.rotation % copies.len().max(1));
            let expected = self.tasks.range((result, NodeId(0))..).take_while(|((it, _), _)| *it == result);
            for node in first.iter().chain(last).copied().chain(expected.map(|(&(_, node), _)| node)) {
                if nodes.len() == CANDIDATES {
                    return nodes;
                } else if !nodes.contains(&node) {
                    nodes.push(node);
                }
            }
        }
        nodes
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
