//! Control links: one queue for each ordered pair of incarnations.
//!
//! A link never loses a message and then delivers a later one. When it closes, some of what was on its way
//! may still arrive, which is how the core comes to hear from the dead.
//!
//! An urgent message overtakes all the others that are on their way, which is the most that a real link could do.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::{Event, Incarnation, Message, NodeId, Peer, Time};

use super::Machines;
use crate::agenda::Action;
use crate::env::Env;

/// How often a link that is refused tries again.
const REDIAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Link {
    urgent: VecDeque<(Peer, Vec<Message>)>,
    batches: VecDeque<(Peer, Vec<Message>)>,
    /// When it will have carried its backlog, if it is narrow.
    busy_until: Time,
    is_closed: bool,
    next_dial: Time,
}

#[derive(Default)]
pub struct Network {
    links: FxHashMap<(Incarnation, Incarnation), Link>,
    /// For each node whose links are narrow: how long a message takes, and until when.
    narrow: FxHashMap<NodeId, (Duration, Time)>,
}

impl Network {
    pub fn narrow(&mut self, node: NodeId, per_message: Duration, until: Time) {
        self.narrow.insert(node, (per_message, until));
    }

    pub fn send(&mut self, from: Peer, to: Incarnation, mut messages: Vec<Message>, env: &mut Env) {
        let link = self.links.entry((from.incarnation, to)).or_default();
        if link.is_closed {
            return;
        }
        let deliver = || Action::Deliver { from: from.incarnation, to };
        let narrow = self.narrow.get(&from.incarnation.node).filter(|&&(_, until)| env.now() < until);
        let urgent: Vec<_> = messages.extract_if(.., |it| it.is_urgent()).collect();
        if narrow.is_none() && link.batches.is_empty() {
            messages.splice(..0, urgent);
        } else if !urgent.is_empty() {
            link.urgent.push_back((from, urgent));
            env.soon(env.pace.link, deliver());
        }
        if let Some(&(per_message, until)) = narrow {
            for message in messages {
                link.busy_until = until.min(link.busy_until.max(env.now()) + per_message);
                link.batches.push_back((from, vec![message]));
                env.agenda.at(link.busy_until, deliver());
            }
        } else if !messages.is_empty() {
            link.batches.push_back((from, messages));
            env.soon(env.pace.link, deliver());
        }
    }

    /// The next event for `to`, if there is one and `to` is there to hear it.
    pub fn deliver(
        &mut self,
        from: Incarnation,
        to: Incarnation,
        machines: &Machines,
        env: &mut Env,
    ) -> Option<Event> {
        let link = self.links.get_mut(&(from, to))?;
        let (sender, messages) = link.urgent.pop_front().or_else(|| link.batches.pop_front())?;
        if machines.refuses(to.node) && env.now() >= link.next_dial {
            link.next_dial = env.now() + REDIAL;
            env.soon(env.pace.link, Action::Tell(from.node, Event::LinkBroke(to)));
        }
        Some(Event::Received { from: sender, to, messages })
    }

    /// Closes the links from `node` that have the incarnation at either end, or with `None` all of them.
    pub fn close(&mut self, node: NodeId, end: Option<Incarnation>, env: &mut Env) {
        for (&(from, to), link) in &mut self.links {
            if from.node == node && end.is_none_or(|end| end == from || end == to) {
                link.is_closed = true;
                let kept = env.rng.usize(..=link.urgent.len() + link.batches.len());
                link.urgent.truncate(kept);
                link.batches.truncate(kept - link.urgent.len());
            }
        }
    }

    /// Tells both ends of each of the node's links that it broke.
    pub fn reset(&self, node: NodeId, env: &mut Env) {
        for (&(from, to), link) in &self.links {
            if !link.is_closed && (from.node == node || to.node == node) {
                env.soon(env.pace.link, Action::Tell(from.node, Event::LinkBroke(to)));
            }
        }
    }
}
