//! The head keeps the roster and nothing else. It alone declares an incarnation dead.
//!
//! It measures silence on a clock of its own, which runs only while it can hear: a pause, an outage or a
//! cut of the head counts against nobody. It saves a line of the roster before it tells anyone.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use super::Roster;
use crate::timing::{HEARTBEAT, OWN_PAUSE, VERDICT_AFTER};
use crate::{ConnectionId, FromHead, Incarnation, Member, NodeId, Peer, Time, ToHead, Usage, Verdict};

const TICK: Duration = Duration::from_millis(250);

/// Hearing nobody for this long, the head takes itself to be the one that is cut off.
const DEAF_AFTER: Duration = HEARTBEAT.saturating_mul(3);

/// News gathers for this long for each listener, so that a thousand joins are not a million messages.
const NEWS_PAUSE_PER_NODE: Duration = Duration::from_micros(250);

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

/// The head. It is driven like a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct Head {
    roster: Roster,
    living: BTreeMap<NodeId, Life>,
    listeners: BTreeMap<ConnectionId, Incarnation>,
    /// How long this head has been able to hear.
    listened: Duration,
    ticked: Time,
    heard_anybody: Time,
    unsaved: Vec<Member>,
    untold: Vec<Member>,
    tell_at: Time,
    effects: Vec<HeadEffect>,
}

#[derive(Clone, Debug)]
struct Life {
    /// On the clock of `listened`.
    heard: Duration,
    probed: Option<Time>,
    connection: Option<ConnectionId>,
    usage: Usage,
}

impl Head {
    /// `saved` is whatever earlier heads saved, in any order and with any repeats.
    pub fn new(saved: Vec<Member>, now: Time) -> Self {
        let mut head = Self {
            roster: Roster::default(),
            living: BTreeMap::new(),
            listeners: BTreeMap::new(),
            listened: Duration::ZERO,
            ticked: now,
            heard_anybody: now,
            unsaved: Vec::new(),
            untold: Vec::new(),
            tell_at: now,
            effects: Vec::new(),
        };
        saved.into_iter().for_each(|member| head.learn(member));
        head.unsaved.clear();
        head.untold.clear();
        head
    }

    pub fn handle(&mut self, now: Time, event: HeadEvent) {
        match event {
            HeadEvent::Received(connection, message) => {
                self.heard_anybody = now;
                self.on_message(connection, message);
            }
            HeadEvent::Closed(connection) => self.on_closed(connection, now),
            HeadEvent::Gone(incarnation) => self.condemn(incarnation, Verdict::Gone),
        }
    }

    /// Does the work that is due, appends the effects, and says when to be called next at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<HeadEffect>) -> Time {
        if now >= self.ticked + TICK {
            self.tick(now);
        }
        if !self.unsaved.is_empty() {
            effects.push(HeadEffect::Save(std::mem::take(&mut self.unsaved)));
        }
        effects.append(&mut self.effects);
        if !self.untold.is_empty() && now >= self.tell_at {
            let news = FromHead::News(std::mem::take(&mut self.untold));
            effects.extend(self.listeners.keys().map(|&listener| HeadEffect::Send(listener, news.clone())));
            self.tell_at = now + NEWS_PAUSE_PER_NODE * self.listeners.len().min(2000) as u32;
        }
        let next_tick = self.ticked + TICK;
        if self.untold.is_empty() { next_tick } else { next_tick.min(self.tell_at) }
    }

    fn on_message(&mut self, connection: ConnectionId, message: ToHead) {
        let sender = self.listeners.get(&connection).copied();
        match (message, sender) {
            (ToHead::Hello { me, known }, _) => self.on_hello(connection, me, known),
            (ToHead::Status, _) => self.send(connection, FromHead::Status(self.status())),
            (ToHead::Leave, Some(sender)) => self.condemn(sender, Verdict::Gone),
            (ToHead::Heartbeat { usage, strangers }, Some(sender)) => {
                if let Some(life) = self.hear(sender, connection) {
                    life.usage = usage;
                }
                self.introduce(connection, strangers);
                self.send(connection, FromHead::Ack { vouches: self.vouches() });
            }
            (_, None) => {}
        }
    }

    fn on_hello(&mut self, connection: ConnectionId, me: Member, known: Vec<Member>) {
        let sender = me.peer.incarnation;
        known.into_iter().chain([me]).for_each(|member| self.learn(member));
        self.hear(sender, connection);
        self.listeners.insert(connection, sender);
        self.send(connection, FromHead::Welcome(self.roster.members().cloned().collect()));
    }

    fn on_closed(&mut self, connection: ConnectionId, now: Time) {
        let Some(sender) = self.listeners.remove(&connection) else { return };
        if let Some(life) =
            self.living.get_mut(&sender.node).filter(|life| life.connection == Some(connection))
        {
            life.connection = None;
            life.probed = Some(now);
            self.effects.extend(self.roster.peer(sender.node).map(HeadEffect::Probe));
        }
    }

    fn hear(&mut self, sender: Incarnation, connection: ConnectionId) -> Option<&mut Life> {
        self.roster.peer(sender.node).filter(|peer| peer.incarnation == sender)?;
        let life = self.living.get_mut(&sender.node)?;
        life.heard = self.listened;
        life.connection = Some(connection);
        Some(life)
    }

    /// Tells a node of others that it has business with. One that has never called in all the time that
    /// this head has listened is as silent as any other, so its handles must not be waited on for ever.
    fn introduce(&mut self, connection: ConnectionId, strangers: Vec<(NodeId, Option<Peer>)>) {
        let mut news = Vec::new();
        for (node, peer) in strangers {
            if let Some(peer) = peer {
                self.learn(Member { peer, profile: None, verdict: None });
            } else if self.roster.get(node).is_none() && self.vouches() {
                let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
                let peer = Peer { incarnation: Incarnation { node, number: 0 }, address: nowhere };
                self.learn(Member { peer, profile: None, verdict: Some(Verdict::Silent) });
            }
            news.extend(self.roster.get(node).cloned());
        }
        if !news.is_empty() {
            self.send(connection, FromHead::News(news));
        }
    }

    fn tick(&mut self, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        let is_deaf = now - self.heard_anybody >= DEAF_AFTER && self.living.len() > 1;
        if elapsed < OWN_PAUSE && !is_deaf {
            self.listened += elapsed;
        }
        let mut silent = Vec::new();
        for (&node, life) in &mut self.living {
            let peer = self.roster.peer(node).expect("the living are alive in the roster");
            if self.listened - life.heard >= VERDICT_AFTER {
                silent.push(peer.incarnation);
            } else if life.connection.is_none() && life.probed.is_none_or(|probed| now - probed >= DEAF_AFTER)
            {
                life.probed = Some(now);
                self.effects.push(HeadEffect::Probe(peer));
            }
        }
        silent.into_iter().for_each(|incarnation| self.condemn(incarnation, Verdict::Silent));
    }

    fn condemn(&mut self, incarnation: Incarnation, verdict: Verdict) {
        if let Some(peer) = self.roster.peer(incarnation.node).filter(|peer| peer.incarnation == incarnation)
        {
            self.learn(Member { peer, profile: None, verdict: Some(verdict) });
        }
    }

    fn learn(&mut self, news: Member) {
        let node = news.peer.incarnation.node;
        let Some(change) = self.roster.merge(news) else { return };
        if change.died.is_some() {
            self.living.remove(&node);
        }
        if change.joined {
            let life = Life { heard: self.listened, probed: None, connection: None, usage: Usage::default() };
            self.living.insert(node, life);
        }
        let member = self.roster.get(node).expect("it has just been merged");
        self.unsaved.push(member.clone());
        self.untold.push(member.clone());
    }

    fn vouches(&self) -> bool {
        self.listened >= VERDICT_AFTER
    }

    fn status(&self) -> Vec<(Member, Usage)> {
        let usage = |node| self.living.get(&node).map(|life| life.usage.clone()).unwrap_or_default();
        let described = self.roster.members().filter(|member| member.profile.is_some());
        described.map(|member| (member.clone(), usage(member.peer.incarnation.node))).collect()
    }

    fn send(&mut self, connection: ConnectionId, message: FromHead) {
        self.effects.push(HeadEffect::Send(connection, message));
    }
}
