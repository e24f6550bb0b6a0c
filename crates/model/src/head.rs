//! The head's stand-in: one list of news, which each node hears in order and at its own pace.
//!
//! Each node has a *seat*, `'a'` to `'d'`, and the driver is in `'a'`. A node that crashes in any other seat
//! is replaced by a new one, so that every task can run in the end.

use std::sync::Arc;

use tenure_core::{Event, FromHead, Incarnation, Member, NodeId, Peer, RosterUpdate, Verdict};

use crate::Scenario;

pub const DRIVER_SEAT: char = 'a';

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum News {
    Crashed(Incarnation),
    /// It is declared dead, though it runs on until it hears so.
    Silent(Incarnation),
    Back(Incarnation),
}

impl News {
    pub fn members(self, scenario: &Scenario) -> Vec<Member> {
        let dead = |node, verdict| Member { verdict: Some(verdict), ..member(node, scenario) };
        match self {
            Self::Crashed(node) => {
                let replacement = successor(node).map(|successor| member(successor, scenario));
                [dead(node, Verdict::Gone)].into_iter().chain(replacement).collect()
            }
            Self::Silent(node) => vec![dead(node, Verdict::Silent)],
            Self::Back(node) => vec![member(node, scenario)],
        }
    }
}

pub fn member(incarnation: Incarnation, scenario: &Scenario) -> Member {
    let profile = Arc::new(scenario.profile(seat(incarnation.node)));
    Member { peer: peer(incarnation), profile: Some(profile), verdict: None }
}

pub fn peer(incarnation: Incarnation) -> Peer {
    Peer { incarnation, address: ([127, 0, 0, 1], incarnation.node.0 as u16).into() }
}

/// In hexadecimal, the nodes in seat `'b'` are `b`, `1b`, `2b` and so on.
pub fn founder(seat: char) -> Incarnation {
    Incarnation::unassigned(NodeId(seat.to_digit(16).expect("a seat is a hex digit").into()))
}

pub fn successor(crashed: Incarnation) -> Option<Incarnation> {
    (seat(crashed.node) != DRIVER_SEAT).then_some(Incarnation::unassigned(NodeId(crashed.node.0 + 16)))
}

pub fn seat(node: NodeId) -> char {
    char::from_digit(node.0 as u32 % 16, 16).expect("it is under 16")
}

pub fn update(lines: Vec<Member>) -> Event {
    Event::FromHead(FromHead::Update(RosterUpdate { lines, ..RosterUpdate::default() }))
}
