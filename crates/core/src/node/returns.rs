//! Nodes that have come back before this one has finished going through the copies that their verdicts concern.
//!
//! Their old copies could not be told from new ones. So the news of such a return waits, and so does whatever that node sends,
//! as if the network had delayed them. Other nodes are answered meanwhile, unless they announce that return.
//! Their next messages may have handles of the new node, whose owners would be taken for dead. Only their urgent messages go ahead.

use std::collections::{BTreeMap, VecDeque};

use super::Node;
use crate::{Horizon, Incarnation, Member, Message, NodeId, Peer};

#[derive(Clone, Debug, Default)]
pub(super) struct Returns {
    pub postponed: BTreeMap<NodeId, Backlog>,
    /// The head's latest. It waits too, since a node that is below it and not listed as alive counts as dead.
    pub horizon: Horizon,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    news: Vec<Member>,
    /// The returns that this node has announced. Its batches wait for the news of those too.
    pub awaited: Vec<Peer>,
    batches: VecDeque<(Peer, Incarnation, Vec<Message>)>,
    /// How many have come since the last poll. A poll takes one more than that, so it catches up without a long turn.
    new_batches: usize,
}

impl Returns {
    pub fn postpones_news_of(&self, peers: &[Peer]) -> bool {
        peers.iter().filter_map(|it| self.postponed.get(&it.incarnation.node)).any(|it| !it.news.is_empty())
    }
}

impl Backlog {
    pub fn add_news(&mut self, news: Member) {
        self.news.push(news);
    }
}

impl Node {
    /// Adds a batch to its sender's backlog, if there is one. A live sender and this node must not come to suspect each other meanwhile.
    pub(super) fn postpone(&mut self, from: Peer, to: Incarnation, mut messages: Vec<Message>) {
        let node = from.incarnation.node;
        let is_heard =
            self.services.cx.roster.peer(node) == Some(from) && !self.admission.is_fenced(from.incarnation);
        let Some(backlog) = self.returns.postponed.get_mut(&node) else { return };
        let urgent: Vec<_> = messages.extract_if(.., |it| is_heard && it.is_urgent()).collect();
        backlog.batches.push_back((from, to, messages));
        backlog.new_batches += 1;
        for message in urgent {
            self.on_heard(node);
            self.on_message(node, message);
        }
    }

    pub(super) fn is_verdict_unfinished(&self, node: NodeId) -> bool {
        self.owners.is_losing(node) || self.services.store.is_orphaning(node)
    }

    /// Returns whether there was anything to do.
    pub(super) fn step_returns(&mut self) -> bool {
        let nodes: Vec<_> = self.returns.postponed.keys().copied().collect();
        for &node in &nodes {
            let mut backlog = self.returns.postponed.remove(&node).expect("it was just listed");
            let allowance = std::mem::take(&mut backlog.new_batches) + 1;
            if !self.is_verdict_unfinished(node) {
                backlog.news.drain(..).for_each(|news| self.learn(news));
                let must_wait = self.returns.postpones_news_of(&backlog.awaited);
                let count = if must_wait { 0 } else { allowance.min(backlog.batches.len()) };
                for (from, to, messages) in backlog.batches.drain(..count) {
                    self.on_received(from, to, messages);
                }
            }
            // The node may have had another verdict, so that some of this has been postponed again.
            if !backlog.news.is_empty() || !backlog.batches.is_empty() {
                let earlier = self.returns.postponed.remove(&node).unwrap_or_default();
                backlog.news.splice(..0, earlier.news);
                backlog.awaited.extend(earlier.awaited);
                earlier.batches.into_iter().rev().for_each(|batch| backlog.batches.push_front(batch));
                self.returns.postponed.insert(node, backlog);
            }
            self.raise_horizon();
        }
        !nodes.is_empty()
    }

    pub(super) fn raise_horizon(&mut self) {
        let services = &mut self.services;
        if self.returns.postponed.is_empty() && services.cx.roster.raise(&self.returns.horizon) {
            // A lender may be a driver that comes back, and must then be asked again.
            services.cx.roster.forget(|node| services.borrows.has_loans_from(node));
        }
    }
}
