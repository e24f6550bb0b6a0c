//! A node's side of its connection to the head.
//!
//! An incarnation sends its peers nothing until a head has admitted it. So whoever has heard of it can
//! count on a verdict one day.

use std::sync::Arc;

use crate::context::Context;
use crate::timing::{HEAD_SILENCE, HEARTBEAT};
use crate::{Effect, FromHead, Member, Peer, Profile, Time, ToHead, Usage};

#[derive(Clone, Debug)]
pub(crate) struct Membership {
    address: std::net::SocketAddr,
    profile: Arc<Profile>,
    admitted: bool,
    connection: Option<Connection>,
}

#[derive(Clone, Debug)]
struct Connection {
    heard: Time,
    beat: Time,
    vouches: bool,
}

impl Membership {
    pub fn new(address: std::net::SocketAddr, profile: Profile) -> Self {
        Self { address, profile: Arc::new(profile), admitted: false, connection: None }
    }

    pub fn is_admitted(&self) -> bool {
        self.admitted
    }

    /// Whether a head is in touch that would have given its verdict on any long-silent node.
    pub fn head_vouches(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.vouches)
    }

    pub fn on_connected(&mut self, cx: &mut Context) {
        self.connection = Some(Connection { heard: cx.now, beat: cx.now, vouches: false });
        self.say_hello(cx);
    }

    pub fn on_reborn(&mut self, cx: &mut Context) {
        self.admitted = false;
        self.say_hello(cx);
    }

    pub fn on_message(&mut self, message: &FromHead, cx: &mut Context) {
        if let Some(connection) = &mut self.connection {
            connection.heard = cx.now;
            if let FromHead::Ack { vouches } = message {
                connection.vouches = *vouches;
            }
        }
    }

    /// The head's roster has this incarnation alive.
    pub fn on_admitted(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.admitted, true) {
            cx.effects.push(Effect::Joined(cx.me));
        }
    }

    /// When the next heartbeat is due.
    pub fn next_beat(&self) -> Option<Time> {
        self.connection.as_ref().map(|connection| connection.beat + HEARTBEAT)
    }

    pub fn beat(&mut self, usage: Usage, cx: &mut Context) {
        let Some(connection) = &mut self.connection else { return };
        // Measured up to the last beat, which has had time to be answered even if this node was paused.
        if connection.beat - connection.heard >= HEAD_SILENCE - HEARTBEAT {
            self.connection = None;
            return cx.effects.push(Effect::RedialHead);
        }
        connection.beat = cx.now;
        let unknown = cx.unsent().filter(|&node| cx.roster.get(node).is_none());
        let strangers = unknown.chain(cx.roster.unconfirmed()).map(|node| (node, cx.roster.peer(node)));
        let heartbeat = ToHead::Heartbeat { usage, strangers: strangers.collect() };
        cx.effects.push(Effect::ToHead(heartbeat));
    }

    fn say_hello(&self, cx: &mut Context) {
        let peer = Peer { incarnation: cx.me, address: self.address };
        let me = Member { peer, profile: Some(self.profile.clone()), verdict: None };
        let known = cx.roster.members().cloned().collect();
        cx.effects.push(Effect::ToHead(ToHead::Hello { me, known }));
    }
}
