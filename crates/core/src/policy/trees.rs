//! Who downloads a large value from whom, when many nodes want it at once.
//!
//! Each node that is sent to fetch it is also named, to a few who come later, as their first source. It
//! [forwards](crate::store) the bytes as they arrive, so the value flows down a tree in little more than the
//! time of [`FAN_OUT`] transfers. It crosses to each site once, and to each machine once.
//!
//! A tree mends itself, with no message. If a relay fails, its eldest reader takes its place, and the others read
//! from that one. So each reader is named its relay, then that relay's elder readers, then the relay's own sources.
//!
//! A tree is only advice. Finished copies are always named too, and nothing here is ever relied on.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use crate::membership::{Roster, Suspicion};
use crate::{CopyId, Location, Map, NodeId, Profile, Sizes, Time};

/// A smaller value is not worth waiting for a node that may be slow to start.
pub(crate) const WORTH_A_TREE_BYTES: u64 = 512 << 10;

/// How many other machines one machine sends to. They share its link.
const FAN_OUT: usize = 2;
/// The same for a driver with no CPUs, whose link is often far slower than those between nodes.
const DRIVERS_FAN_OUT: usize = 1;
/// How many nodes on its own machine one node sends to.
const LOCAL_FAN_OUT: usize = 8;

/// A tree is forgotten when its last member should long have finished, and so be a source in its own right.
const LINGER: Duration = Duration::from_secs(2);
const LINGER_BYTES_PER_US: u64 = 50;

#[derive(Clone, Debug)]
pub(crate) struct Trees {
    my_machine: IpAddr,
    is_only_driver: bool,
    by_copy: Map<CopyId, Tree>,
}

/// A node's site and its machine.
type Place = (Arc<str>, IpAddr);

/// What a node knows of the others.
#[derive(Clone, Copy)]
pub(crate) struct ClusterView<'a> {
    pub me: NodeId,
    pub my_site: &'a Arc<str>,
    pub now: Time,
    pub roster: &'a Roster,
    pub suspicion: &'a Suspicion,
}

#[derive(Clone, Debug, Default)]
struct Tree {
    /// `None` for those that had a finished copy when they joined.
    members: Map<NodeId, Option<Way>>,
    /// For readers in a site that has no copy, on a machine that has none, and on one that has.
    abroad: Openings,
    remote: Map<Arc<str>, Openings>,
    local: Map<IpAddr, Openings>,
    ends: Time,
}

/// What a reader is to try before the finished copies: its relays, or if `hops` is zero, a choice among those.
#[derive(Clone, Debug, Default)]
struct Way {
    sources: SmallVec<[NodeId; Location::MOST_RELAYS]>,
    /// As in [`Location::hops`].
    hops: u8,
}

/// The sources that can take more readers, the nearest to a finished copy first.
#[derive(Clone, Debug, Default)]
struct Openings(VecDeque<Opening>);

#[derive(Clone, Debug)]
struct Opening {
    source: NodeId,
    /// The eldest first.
    readers: SmallVec<[NodeId; FAN_OUT]>,
    most_readers: usize,
}

impl Trees {
    pub fn new(my_machine: IpAddr, profile: &Profile) -> Self {
        Self { my_machine, is_only_driver: profile.is_only_driver(), by_copy: Map::default() }
    }

    /// Puts first among the sources those that `reader` should download from.
    pub fn route(
        &mut self,
        location: &mut Location,
        reader: NodeId,
        is_slow: impl Fn(NodeId) -> bool,
        cluster: ClusterView,
    ) {
        if location.size < WORTH_A_TREE_BYTES {
            return;
        }
        if location.hops > 0 {
            // The owner chose those relays for this node. They are not for passing on.
            if reader == cluster.me {
                return;
            }
            location.sources = location.finished().into();
            location.hops = 0;
        }
        if location.sources.is_empty() || location.sources.contains(&reader) {
            return;
        }
        let place_of = |node| {
            if node == cluster.me {
                Some((cluster.my_site.clone(), self.my_machine))
            } else {
                Some((cluster.roster.site_of(node), cluster.roster.peer(node)?.address.ip()))
            }
        };
        let Some(place) = place_of(reader) else { return };
        let tree = self.by_copy.entry(location.copy).or_default();
        if !tree.members.contains_key(&reader) {
            for &root in &location.sources {
                if let Some(place) = place_of(root).filter(|_| !tree.members.contains_key(&root)) {
                    let profile = cluster.roster.get(root).and_then(|line| line.profile.as_ref());
                    let is_driver =
                        profile.map_or(root == cluster.me && self.is_only_driver, |it| it.is_only_driver());
                    tree.add(root, place, None, if is_driver { DRIVERS_FAN_OUT } else { FAN_OUT });
                }
            }
            let is_fit =
                |node| !is_slow(node) && !cluster.suspicion.is_suspect(node) && !cluster.roster.is_dead(node);
            tree.join(reader, place, is_fit);
            tree.ends = cluster.now + LINGER + Duration::from_micros(location.size / LINGER_BYTES_PER_US);
        }
        let Some(Way { sources, hops }) = &tree.members[&reader] else { return };
        let Some(&first) = sources.first() else { return };
        if *hops == 0 || location.sources.contains(&first) {
            location.sources.retain(|source| *source != first);
            location.sources.insert(0, first);
        } else {
            location.sources.insert_from_slice(0, sources);
            location.hops = *hops;
        }
    }

    /// A tree stays while this node is still sending its value, or each late reader would fetch a copy over that slow link.
    pub fn tick(&mut self, is_being_sent: impl Fn(CopyId) -> bool, now: Time) {
        self.by_copy.retain(|&copy, tree| now < tree.ends || is_being_sent(copy));
    }

    pub fn sizes(&self) -> Sizes {
        vec![("trees", self.by_copy.len())]
    }
}

impl Tree {
    fn join(&mut self, reader: NodeId, (site, machine): Place, is_fit: impl Fn(NodeId) -> bool) {
        let is_first_of_site = !self.remote.contains_key(&site);
        let near = self.local.get_mut(&machine).and_then(|openings| openings.first(&is_fit));
        let near = near.or_else(|| self.remote.get_mut(&site)?.first(&is_fit));
        let way = near.or_else(|| self.abroad.first(&is_fit).filter(|_| is_first_of_site)).map(|opening| {
            let way = opening.way(self.members[&opening.source].as_ref());
            opening.readers.push(reader);
            way
        });
        self.add(reader, (site, machine), Some(way.unwrap_or_default()), FAN_OUT);
    }

    fn add(&mut self, node: NodeId, (site, machine): Place, way: Option<Way>, fan_out: usize) {
        let is_finished = way.is_none();
        self.members.insert(node, way);
        if !self.remote.contains_key(&site) {
            self.abroad.add(node, is_finished, fan_out);
        }
        if !self.local.contains_key(&machine) {
            self.remote.entry(site).or_default().add(node, is_finished, fan_out);
        }
        self.local.entry(machine).or_default().add(node, is_finished, LOCAL_FAN_OUT);
    }
}

impl Openings {
    fn add(&mut self, source: NodeId, is_finished: bool, most_readers: usize) {
        let opening = Opening { source, readers: SmallVec::new(), most_readers };
        if is_finished { self.0.push_front(opening) } else { self.0.push_back(opening) }
    }

    fn first(&mut self, is_fit: impl Fn(NodeId) -> bool) -> Option<&mut Opening> {
        let is_closed = |it: &Opening| it.readers.len() == it.most_readers || !is_fit(it.source);
        while self.0.front().is_some_and(is_closed) {
            self.0.pop_front();
        }
        self.0.front_mut()
    }
}

impl Opening {
    /// The way of its next reader, given the source's own. Each relay in it has fewer hops.
    fn way(&self, onward: Option<&Way>) -> Way {
        let Some(onward) = onward else {
            return Way { sources: [self.source].into_iter().collect(), hops: 0 };
        };
        let above = if onward.hops > 0 { &onward.sources[..] } else { &[] };
        let relays = [&self.source].into_iter().chain(&self.readers).chain(above);
        Way {
            sources: relays.copied().take(Location::MOST_RELAYS).collect(),
            hops: onward.hops.saturating_add(1 + self.readers.len() as u8),
        }
    }
}
