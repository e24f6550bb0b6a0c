//! Who downloads a large value from whom, when many nodes want it at once.
//!
//! Each node that is sent to fetch it is also named, to a few who come later, as their first source. It
//! [forwards](crate::store) the bytes as they arrive, so the value flows down a tree in little more than the
//! time of [`FAN_OUT`] transfers. It crosses to each machine once.
//!
//! A tree is only advice. Finished copies are always named too, and nothing here is ever relied on.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use crate::context::Context;
use crate::{CopyId, Location, Map, NodeId, Sizes, Time};

/// A smaller value is not worth waiting for a node that may be slow to start.
pub(crate) const WORTH_A_TREE_BYTES: u64 = 512 << 10;

/// How many other machines one machine sends to. They share its link.
const FAN_OUT: u8 = 2;
/// How many nodes on its own machine one node sends to.
const LOCAL_FAN_OUT: u8 = 8;

/// A tree is forgotten when its last member should long have finished, and so be a source in its own right.
const LINGER: Duration = Duration::from_secs(2);
const LINGER_BYTES_PER_US: u64 = 50;

#[derive(Clone, Debug)]
pub(crate) struct Trees {
    my_machine: IpAddr,
    by_copy: Map<CopyId, Tree>,
}

#[derive(Clone, Debug, Default)]
struct Tree {
    /// Each member's first source, unless it has only finished copies to go to.
    members: Map<NodeId, Option<Source>>,
    remote: Openings,
    local: Map<IpAddr, Openings>,
    ends: Time,
}

#[derive(Clone, Copy, Debug)]
struct Source {
    node: NodeId,
    /// As in [`Location::hops`].
    hops: u8,
}

/// The sources that can take more readers, the nearest to a finished copy first, each with how many more.
#[derive(Clone, Debug, Default)]
struct Openings(VecDeque<(Source, u8)>);

impl Trees {
    pub fn new(my_machine: IpAddr) -> Self {
        Self { my_machine, by_copy: Map::default() }
    }

    /// Puts first among the sources the one that `reader` should download from.
    pub fn route(
        &mut self,
        location: &mut Location,
        reader: NodeId,
        is_slow: impl Fn(NodeId) -> bool,
        cx: &Context,
    ) {
        if location.size < WORTH_A_TREE_BYTES {
            return;
        }
        if location.hops > 0 {
            // The owner chose that source for this node. It is not for passing on.
            if reader == cx.me.node {
                return;
            }
            location.sources = location.finished().into();
            location.hops = 0;
        }
        if location.sources.is_empty() || location.sources.contains(&reader) {
            return;
        }
        let machine_of = |node| {
            if node == cx.me.node { Some(self.my_machine) } else { Some(cx.roster.peer(node)?.address.ip()) }
        };
        let Some(machine) = machine_of(reader) else { return };
        let tree = self.by_copy.entry(location.copy).or_default();
        if !tree.members.contains_key(&reader) {
            for &root in &location.sources {
                if let Some(machine) = machine_of(root).filter(|_| !tree.members.contains_key(&root)) {
                    tree.add(root, machine, None);
                }
            }
            let is_fit = |node| !is_slow(node) && !cx.suspicion.is_suspect(node) && !cx.roster.is_dead(node);
            let near = tree.local.get_mut(&machine).and_then(|openings| openings.take(is_fit));
            let source = near.or_else(|| tree.remote.take(is_fit));
            tree.add(reader, machine, source);
            tree.ends = cx.now + LINGER + Duration::from_micros(location.size / LINGER_BYTES_PER_US);
        }
        if let Some(Source { node, hops }) = tree.members[&reader] {
            let is_finished = location.sources.contains(&node);
            location.sources.retain(|source| *source != node);
            location.sources.insert(0, node);
            location.hops = if is_finished { 0 } else { hops };
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.by_copy.retain(|_, tree| now < tree.ends);
    }

    pub fn sizes(&self) -> Sizes {
        vec![("trees", self.by_copy.len())]
    }
}

impl Tree {
    fn add(&mut self, node: NodeId, machine: IpAddr, source: Option<Source>) {
        self.members.insert(node, source);
        let offered = Source { node, hops: source.map_or(0, |source| source.hops.saturating_add(1)) };
        if !self.local.contains_key(&machine) {
            self.remote.add(offered, FAN_OUT);
        }
        self.local.entry(machine).or_default().add(offered, LOCAL_FAN_OUT);
    }
}

impl Openings {
    fn add(&mut self, source: Source, readers: u8) {
        match source.hops {
            0 => self.0.push_front((source, readers)),
            _ => self.0.push_back((source, readers)),
        }
    }

    fn take(&mut self, is_fit: impl Fn(NodeId) -> bool) -> Option<Source> {
        loop {
            let (source, readers) = self.0.front_mut()?;
            if *readers > 0 && is_fit(source.node) {
                *readers -= 1;
                return Some(*source);
            }
            self.0.pop_front();
        }
    }
}
