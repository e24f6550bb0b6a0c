//! Every decision that tenure makes, with no sockets, clock, disk or threads.
#![allow(dead_code, unused_variables)]

mod vocabulary;
pub use vocabulary::*;

use std::net::SocketAddr;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub id: NodeId,
    pub address: SocketAddr,
    /// With `has_driver`, `ProcessId::DRIVER` exists from the start and gets no `Welcome`.
    pub profile: Profile,
}

/// One node. Call `handle` for each event that is at hand, then `poll`, and start the effects.
#[derive(Clone, Debug)]
pub struct Node;

impl Node {
    pub fn new(config: NodeConfig, now: Time) -> Self {
        todo!()
    }
    pub fn handle(&mut self, now: Time, event: Event) {
        todo!()
    }
    /// Does the work that is due, appends the effects, and says when to be called next at the latest
    /// (`now`, if a large job was split and is not finished).
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        todo!()
    }
    /// Says goodbye to the head and to peers, and ends the driver's tasks. Poll once more, then stop.
    pub fn leave(&mut self, now: Time) {
        todo!()
    }
    pub fn incarnation(&self) -> Incarnation {
        todo!()
    }
    /// Live peers, any of which may be asked to carry a link round a cut.
    pub fn relays(&self) -> Vec<Peer> {
        todo!()
    }
    pub fn usage(&self) -> Usage {
        todo!()
    }
    /// The tables that are not empty, with their sizes. At rest, with every handle dropped, there are none.
    pub fn leftovers(&self) -> Vec<(&'static str, usize)> {
        todo!()
    }
    /// What this node knows of a result, a line for each part that knows something.
    pub fn explain(&self, result: ResultId) -> Vec<String> {
        todo!()
    }
    /// Whether this node is the result's owner's, and still counts it as held.
    pub fn is_held(&self, result: ResultId) -> bool {
        todo!()
    }
    /// Cross-checks every index, and panics if two disagree. It is slow.
    pub fn validate(&self) {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeadEvent {
    Received(ConnectionId, ToHead),
    Closed(ConnectionId),
    /// A `Probe` was refused, or answered by some other node.
    Gone(Incarnation),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeadEffect {
    /// Record these lines of the roster durably, before starting the next effect. A head that cannot
    /// (its disk is full) carries on: the nodes remember the roster too.
    Save(Vec<Member>),
    Send(ConnectionId, FromHead),
    /// Dial the node, to see whether its process is plainly gone.
    Probe(Peer),
}

/// The head. It is driven like a [`Node`].
#[derive(Clone, Debug)]
pub struct Head;

impl Head {
    /// `saved` is whatever earlier heads saved, in any order and with any repeats.
    pub fn new(saved: Vec<Member>, now: Time) -> Self {
        todo!()
    }
    pub fn handle(&mut self, now: Time, event: HeadEvent) {
        todo!()
    }
    pub fn poll(&mut self, now: Time, effects: &mut Vec<HeadEffect>) -> Time {
        todo!()
    }
}
