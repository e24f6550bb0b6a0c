//! A node's side of its connection to the head.
//!
//! An incarnation sends its peers nothing until a head has admitted it. So whoever has heard of it can
//! count on a verdict one day.

use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;
use crate::timing::{HEAD_SILENCE, HEARTBEAT};
use crate::{
    Effect, FromHead, Hello, Incarnation, Member, Peer, Profile, Time, ToHead, Unheard, Usage, Violation,
};

/// After so long without a head, those who were quiet may well have recovered, and start afresh.
const QUIET_IS_STALE_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub(crate) struct Membership {
    address: std::net::SocketAddr,
    profile: Arc<Profile>,
    standing: Standing,
    connection: Option<Connection>,
    /// When a head last vouched, on any connection.
    vouched: Option<Time>,
    /// Who a head last said was quiet, and when.
    quiet: (Vec<(Incarnation, Duration)>, Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    New,
    Admitted,
    Rejoining,
}

#[derive(Clone, Debug)]
struct Connection {
    beat: Time,
    /// Beats since the head last spoke. They are counted, not timed, in case this node is the one paused.
    unanswered: u32,
    vouches: bool,
    /// The head has said on this connection that this incarnation is alive.
    is_welcomed: bool,
}

impl Membership {
    pub fn new(address: std::net::SocketAddr, profile: Profile) -> Self {
        Self {
            address,
            profile: Arc::new(profile),
            standing: Standing::New,
            connection: None,
            vouched: None,
            quiet: Default::default(),
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.standing == Standing::Admitted
    }

    /// Whether a head is connected that counts this node as a member, and so would heed its reports.
    pub fn is_welcomed(&self) -> bool {
        self.is_admitted() && self.connection.as_ref().is_some_and(|connection| connection.is_welcomed)
    }

    /// Whether a head is in touch that would have given its verdict on any long-silent node.
    /// A connection that is merely being made again does not count as the head's absence.
    pub fn head_vouches(&self, now: Time) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.vouches)
            || self.vouched.is_some_and(|vouched| now - vouched < HEAD_SILENCE)
    }

    pub fn on_connected(&mut self, cx: &mut Context) {
        self.connection =
            Some(Connection { beat: cx.now, unanswered: 0, vouches: false, is_welcomed: false });
        self.say_hello(cx);
    }

    /// The first that a head would admit, with this number or a higher one.
    pub fn next_incarnation(&self, number: u32, cx: &Context) -> Incarnation {
        let next = Incarnation { number: number.max(cx.roster.horizon().0), ..cx.me };
        let would_pass_for_new = next.is_first() && self.standing != Standing::New;
        Incarnation { number: next.number + u32::from(would_pass_for_new), ..next }
    }

    pub fn on_reborn(&mut self, cx: &mut Context) {
        if self.is_admitted() {
            self.standing = Standing::Rejoining;
        }
        self.say_hello(cx);
    }

    pub fn on_message(&mut self, message: &FromHead, cx: &mut Context) {
        if let Some(connection) = &mut self.connection {
            connection.unanswered = 0;
            if let FromHead::Ack { vouches, quiet } = message {
                self.quiet = (quiet.clone(), cx.now);
                connection.vouches = *vouches;
                self.vouched = vouches.then_some(cx.now);
            }
        }
    }

    /// The head has broken the protocol, so this connection to it ends.
    pub fn refuse(&mut self, why: Violation, cx: &mut Context) {
        if self.connection.take().is_some() {
            cx.effects.push(Effect::RefuseHead(why));
        }
    }

    /// The head's roster has this incarnation alive.
    pub fn on_admitted(&mut self, cx: &mut Context) {
        if let Some(connection) = &mut self.connection {
            connection.is_welcomed = true;
        }
        if std::mem::replace(&mut self.standing, Standing::Admitted) != Standing::Admitted {
            cx.effects.push(Effect::Joined(cx.me));
        }
    }

    /// When the next heartbeat is due.
    pub fn next_beat(&self) -> Option<Time> {
        self.connection.as_ref().map(|connection| connection.beat + HEARTBEAT)
    }

    pub fn beat(&mut self, usage: Usage, cx: &mut Context) {
        let Some(connection) = &mut self.connection else { return };
        connection.unanswered += 1;
        if HEARTBEAT * connection.unanswered >= HEAD_SILENCE {
            self.connection = None;
            return cx.effects.push(Effect::RedialHead);
        }
        // This stirs the standbys early, and costs nothing if the head is only slow.
        if connection.unanswered > 1 {
            cx.effects.push(Effect::SeekHead);
        }
        let span = cx.now - std::mem::replace(&mut connection.beat, cx.now);
        let unknown = cx.unsent().filter(|&node| cx.roster.get(node).is_none());
        let strangers = unknown.chain(cx.roster.unconfirmed()).map(|node| (node, cx.roster.peer(node)));
        let heartbeat = ToHead::Heartbeat { span, usage, strangers: strangers.collect() };
        cx.effects.push(Effect::ToHead(heartbeat));
    }

    fn say_hello(&self, cx: &mut Context) {
        let peer = Peer { incarnation: cx.me, address: self.address };
        let me = Member { peer, profile: Some(self.profile.clone()), verdict: None };
        let known = cx.roster.members().map(|line| Member { profile: None, ..*line }).collect();
        let (quiet, told) = &self.quiet;
        let outage = cx.now - *told;
        let silence = |node| Some((cx.roster.peer(node)?.incarnation, cx.suspicion.silence(node, cx.now)));
        let unheard = Unheard {
            by_head: if outage < QUIET_IS_STALE_AFTER { quiet.clone() } else { Vec::new() },
            by_node: cx.suspicion.suspects().filter_map(silence).collect(),
            outage,
        };
        let hello = Hello { me, known, horizon: cx.roster.horizon(), unheard };
        cx.effects.push(Effect::ToHead(ToHead::Hello(hello)));
    }
}
