//! The latest that is known of every node.
//!
//! A line only ever advances: alive, dead, alive as a later incarnation. So rosters can be merged in any
//! order, and nobody's old news can revive a dead incarnation.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Incarnation, Member, NodeId, Peer, Verdict};

#[derive(Clone, Debug, Default)]
pub(crate) struct Roster {
    members: BTreeMap<NodeId, Member>,
    /// The live members that have no profile yet.
    unconfirmed: BTreeSet<NodeId>,
    /// The live members that are not in their first incarnation.
    rejoined: BTreeSet<NodeId>,
}

/// What a line of news changed.
#[derive(Debug)]
pub(crate) struct Change {
    /// The incarnation that was alive, or might have been, until now.
    pub died: Option<Member>,
    /// Whether an incarnation is alive that was not before.
    pub joined: bool,
}

impl Roster {
    /// `None` if it was no news.
    pub fn merge(&mut self, mut news: Member) -> Option<Change> {
        let node = news.peer.incarnation.node;
        let known = self.members.get(&node);
        if known.is_some_and(|known| progress(known) >= progress(&news)) {
            return None;
        }
        news.profile = news.profile.or_else(|| known?.profile.clone());
        let is_same_life = known.is_some_and(|known| known.peer.incarnation == news.peer.incarnation);
        let died = match known {
            Some(known) if known.verdict.is_some() => None,
            Some(_) if !is_same_life => self.implied_verdict(news.peer.incarnation),
            _ => news.verdict.map(|_| news.clone()),
        };
        let joined = news.verdict.is_none() && !is_same_life;
        if news.verdict.is_none() && news.profile.is_none() {
            self.unconfirmed.insert(node);
        } else {
            self.unconfirmed.remove(&node);
        }
        if news.verdict.is_none() && news.peer.incarnation.number > 0 {
            self.rejoined.insert(node);
        } else {
            self.rejoined.remove(&node);
        }
        self.members.insert(node, news);
        Some(Change { died, joined })
    }

    /// The verdict that there must have been, if this incarnation is later than one believed alive. Only a
    /// silent node lives to have a later one.
    pub fn implied_verdict(&self, later: Incarnation) -> Option<Member> {
        let earlier =
            self.get(later.node).filter(|it| it.verdict.is_none() && it.peer.incarnation < later)?;
        Some(Member { verdict: Some(Verdict::Silent), ..earlier.clone() })
    }

    pub fn get(&self, node: NodeId) -> Option<&Member> {
        self.members.get(&node)
    }

    /// The live incarnation, if one is known.
    pub fn peer(&self, node: NodeId) -> Option<Peer> {
        self.get(node).filter(|member| member.verdict.is_none()).map(|member| member.peer)
    }

    /// A node that is not known is not dead.
    pub fn is_dead(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|member| member.verdict.is_some())
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub fn live_peers(&self) -> impl Iterator<Item = Peer> {
        self.members().filter(|member| member.verdict.is_none()).map(|member| member.peer)
    }

    pub fn rejoined(&self) -> impl Iterator<Item = Peer> {
        self.rejoined.iter().filter_map(|&node| self.peer(node))
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = NodeId> {
        self.unconfirmed.iter().copied()
    }
}

fn progress(member: &Member) -> (u32, bool, bool) {
    (member.peer.incarnation.number, member.verdict.is_some(), member.profile.is_some())
}
