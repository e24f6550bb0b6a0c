//! Through whom a node gets the small values that many tasks read.
//!
//! A connection costs several times what a small copy does. Such values are made all over the fleet, so a node that
//! went to each one's source would open as many connections as there are values. Instead the readers form
//! neighbourhoods, within each site, in the order that they come. The first of each is its *hub*, which
//! [fetches](crate::store) whatever the others ask it for. So they need one connection for all of those values.
//!
//! A hub is only advice. Finished copies are always named too.

use std::sync::Arc;

use super::trees::WORTH_A_TREE_BYTES;
use crate::membership::Roster;
use crate::{Location, Map, NodeId};

#[derive(Clone, Debug)]
pub(crate) struct Hubs {
    neighbourhood: usize,
    /// Each reader's hub. A hub is its own.
    by_reader: Map<NodeId, NodeId>,
    /// Each site's newest hub, and how many more readers it takes.
    newest: Map<Arc<str>, (NodeId, usize)>,
}

impl Hubs {
    pub fn new(neighbourhood: usize) -> Self {
        Self { neighbourhood, by_reader: Map::default(), newest: Default::default() }
    }

    /// Puts the reader's hub first among the sources, if that is worth it for a value which so many tasks read.
    pub fn route(
        &mut self,
        location: &mut Location,
        tasks: usize,
        reader: NodeId,
        roster: &Roster,
        is_well: impl Fn(NodeId) -> bool,
    ) {
        if location.size >= WORTH_A_TREE_BYTES || tasks < self.neighbourhood {
            return;
        }
        let hub = self.hub_of(reader, roster, is_well);
        // So few nodes are soon all connected, and a hub would only add a hop.
        let are_few = self.by_reader.len() <= self.neighbourhood && self.newest.len() == 1;
        if are_few || hub == reader || location.sources.contains(&reader) {
            return;
        }
        location.hops = u8::from(!location.sources.contains(&hub));
        location.sources.retain(|source| *source != hub);
        location.sources.insert(0, hub);
    }

    pub fn forget(&mut self, reader: NodeId) {
        self.by_reader.remove(&reader);
    }

    fn hub_of(&mut self, reader: NodeId, roster: &Roster, is_well: impl Fn(NodeId) -> bool) -> NodeId {
        if let Some(&hub) = self.by_reader.get(&reader).filter(|&&hub| hub == reader || is_well(hub)) {
            return hub;
        }
        let (hub, places) = self.newest.entry(roster.site_of(reader)).or_default();
        if *places == 0 || !is_well(*hub) {
            (*hub, *places) = (reader, self.neighbourhood);
        }
        *places -= 1;
        self.by_reader.insert(reader, *hub);
        *hub
    }
}
