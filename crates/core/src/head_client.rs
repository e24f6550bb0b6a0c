//! A node's side of its connection to the head.
//!
//! An incarnation sends its peers nothing until a head has admitted it. So whoever has heard of it can
//! count on a verdict one day.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;
use crate::timing::{CATCH_UP, HEAD_SILENCE, HEARTBEAT, VERDICT_AFTER};
use crate::{
    Effect, FromHead, Hello, Incarnation, Member, Message, NodeId, Peer, ProbeStamp, Profile, Recency,
    RosterUpdate, RosterVersion, TermId, Time, ToHead, Unheard, Usage, Violation,
};

/// After so long without a head, those who were quiet may well have recovered, and start afresh.
const QUIET_IS_STALE_AFTER: Duration = Duration::from_secs(5);

/// A head that is slow to answer is only made slower by new calls. So when calls keep timing out with no update,
/// each waits longer than the last, up to this many times [`HEAD_SILENCE`].
const MOST_PATIENCE: u32 = 4;

/// A peer may hear of a new node a moment before that node is welcomed. After this long, the welcome has been lost.
const WELCOME_IS_LOST_AFTER: Duration = Duration::from_secs(4);

/// A heartbeat asks for the profiles of so many members. After a whole fleet has restarted, every former member lacks one.
const UNCONFIRMED_PER_BEAT: usize = 16;

/// A driver that leaves tells so many nodes. One that reaches a head is enough.
const WITNESSES_OF_LEAVING: usize = 3;

#[derive(Clone, Debug)]
pub(crate) struct Membership {
    address: std::net::SocketAddr,
    profile: Arc<Profile>,
    standing: Standing,
    /// When a peer first addressed this incarnation, if it is new and has had no welcome.
    addressed_at: Option<Time>,
    connection: Option<Connection>,
    /// The calls that have timed out since the last update.
    timeouts: u32,
    /// Of the last update.
    version: Option<RosterVersion>,
    /// What peers have shown it since, and no update has confirmed.
    hearsay: BTreeMap<NodeId, Recency>,
    /// Where the round of the members that have no profile has got to.
    last_asked: NodeId,
    verdicts_expected_until: Time,
    /// The machine has been suspended since a head was last heard, and nobody knows for how long.
    was_suspended: bool,
    /// After a time with no head, peers have until then to reach this node again.
    reconnecting_until: Time,
    /// A head that has just been found may listen until then, before it allocates any node.
    listening_until: Time,
    silent_drivers: Vec<Incarnation>,
    /// The drivers that have told this node that they are leaving, and on which there is no verdict yet.
    leavers: BTreeSet<Incarnation>,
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
    /// The head has said on this connection that this incarnation is alive.
    is_welcomed: bool,
}

impl Membership {
    pub fn new(address: std::net::SocketAddr, profile: Profile) -> Self {
        Self {
            address,
            profile: Arc::new(profile),
            standing: Standing::New,
            addressed_at: None,
            connection: None,
            timeouts: 0,
            version: None,
            hearsay: BTreeMap::new(),
            last_asked: NodeId::default(),
            verdicts_expected_until: Time::default(),
            was_suspended: false,
            reconnecting_until: Time::default(),
            listening_until: Time::default(),
            silent_drivers: Vec::new(),
            leavers: BTreeSet::new(),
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

    /// Whether a head is in touch that would give a verdict on a silent peer.
    pub fn expects_verdicts(&self, now: Time) -> bool {
        now < self.verdicts_expected_until
    }

    pub fn shares_machine_with(&self, node: NodeId, cx: &Context) -> bool {
        cx.roster.peer(node).is_some_and(|peer| self.is_own_machine(&peer))
    }

    pub fn is_own_machine(&self, peer: &Peer) -> bool {
        let (ours, theirs) = (self.address.ip(), peer.address.ip());
        theirs == ours || (theirs.is_loopback() && ours.is_loopback())
    }

    /// Whether a head is in touch that would lend this node's jobs an idle node.
    pub fn expects_allocations(&self, now: Time) -> bool {
        self.expects_verdicts(now) && now >= self.listening_until
    }

    /// Whether a head has been in touch for long enough to have told this node of every member.
    pub fn is_roster_current(&self, now: Time) -> bool {
        self.expects_verdicts(now) && now >= self.reconnecting_until
    }

    /// Says goodbye. A head may be gone without this node knowing it, and the next would take a driver's closed port for
    /// a firewall. So a driver also tells some nodes, first those to which it has a link.
    pub fn leave(&self, cx: &mut Context) {
        cx.effects.push(Effect::ToHead(ToHead::Leave));
        if !self.profile.has_driver {
            return;
        }
        let is_node =
            |line: &&Member| line.verdict.is_none() && line.profile.as_ref().is_some_and(|it| !it.has_driver);
        let nodes = cx.roster.members().filter(is_node).map(|line| line.peer.incarnation.node);
        let mut witnesses: Vec<_> = nodes.filter(|&node| !cx.suspicion.is_suspect(node)).collect();
        if witnesses.iter().any(|&node| cx.suspicion.has_heard(node)) {
            witnesses.retain(|&node| cx.suspicion.has_heard(node));
        }
        witnesses.into_iter().take(WITNESSES_OF_LEAVING).for_each(|node| cx.send(node, Message::Leaving));
    }

    pub fn on_leaving(&mut self, driver: NodeId, cx: &Context) {
        self.leavers.extend(cx.roster.peer(driver).map(|peer| peer.incarnation));
    }

    pub fn on_suspension(&mut self) {
        self.was_suspended = true;
    }

    /// No peer gives up on a node within a shorter silence.
    fn has_missed_head(&self, now: Time) -> bool {
        self.standing != Standing::New
            && (self.was_suspended || now >= self.verdicts_expected_until + HEAD_SILENCE)
    }

    fn expect_verdicts(&mut self, now: Time) {
        if self.has_missed_head(now) {
            self.reconnecting_until = now + VERDICT_AFTER;
        }
        if self.standing != Standing::New && !self.expects_verdicts(now) {
            self.listening_until = now + CATCH_UP + HEAD_SILENCE;
        }
        (self.verdicts_expected_until, self.was_suspended) = (now + HEAD_SILENCE, false);
    }

    /// Whether a head that is in touch says that this driver is silent, and has put off its verdict.
    pub fn is_in_grace_period(&self, node: NodeId, cx: &Context) -> bool {
        let is_listed = |&driver: &Incarnation| driver.node == node && cx.roster.is_alive(driver);
        cx.now - self.quiet.1 < HEAD_SILENCE && self.silent_drivers.iter().any(is_listed)
    }

    pub fn on_connected(&mut self, cx: &mut Context) {
        self.connection = Some(Connection { beat: cx.now, unanswered: 0, is_welcomed: false });
        self.say_hello(self.version, cx);
    }

    /// The first that a head would admit, with this number or a higher one.
    pub fn next_incarnation(&self, number: u32, cx: &Context) -> Incarnation {
        let next = Incarnation { number: number.max(cx.roster.horizon().of(cx.me.term)), ..cx.me };
        let would_pass_for_new = next.is_first() && self.standing != Standing::New;
        Incarnation { number: next.number + u32::from(would_pass_for_new), ..next }
    }

    /// A node that has no term yet takes its head's, and asks again to be admitted.
    pub fn take_term(&mut self, term: TermId, number: u32, cx: &mut Context) {
        let first = Incarnation { number, term, ..cx.me };
        if self.standing == Standing::New && !cx.me.has_term() && first.has_term() {
            cx.me = Incarnation { number: first.number.max(cx.me.number), ..first };
            self.say_hello(self.version, cx);
        }
    }

    pub fn on_reborn(&mut self, cx: &mut Context) {
        self.addressed_at = None;
        if self.is_admitted() {
            self.standing = Standing::Rejoining;
        }
        self.say_hello(self.version, cx);
    }

    /// Whether it seems to listen on another machine's loopback. It will never answer, though the head hears it.
    fn is_behind_loopback(&self, node: NodeId, cx: &Context) -> bool {
        !self.address.ip().is_loopback()
            && cx.roster.peer(node).is_some_and(|peer| peer.address.ip().is_loopback())
            && !cx.suspicion.has_heard(node)
    }

    pub fn on_message(&mut self, message: &FromHead, cx: &mut Context) {
        self.connection.iter_mut().for_each(|connection| connection.unanswered = 0);
        // Until it is admitted it sends its peers nothing, so it is as good as cut off.
        if self.is_admitted() && matches!(message, FromHead::Ack { .. }) {
            cx.suspicion.on_head_answered(cx.now);
        }
        match *message {
            FromHead::Update(ref update) => {
                self.on_update(update);
                cx.effects.push(Effect::ToHead(ToHead::Applied));
            }
            _ if self.connection.is_none() => {}
            FromHead::RosterRequest => self.say_hello(None, cx),
            FromHead::Ack {
                gives_verdicts,
                is_overloaded,
                ref vouched,
                ref silent_drivers,
                ref quiet,
                ..
            } => {
                if is_overloaded {
                    cx.suspicion.on_overload_reported(cx.now);
                }
                self.quiet = (quiet.clone(), cx.now);
                silent_drivers.iter().for_each(|latest| self.silent_drivers.clone_from(latest));
                for &node in vouched {
                    if !self.is_behind_loopback(node, cx) {
                        cx.suspicion.on_vouched(node, cx.now);
                    }
                }
                if gives_verdicts {
                    self.expect_verdicts(cx.now);
                }
            }
            FromHead::Advice(_) => self.listening_until = cx.now,
            FromHead::CheckQuorum(stamp) => cx.effects.push(Effect::ToHead(ToHead::InTouch(stamp))),
            FromHead::Probe(member, stamp) if cx.roster.is_alive(member) => {
                cx.send(member.node, Message::Probe(stamp))
            }
            _ => {}
        }
    }

    /// The lines are merged next, and may make this node say `Hello` again. That must find the new version.
    pub fn on_update(&mut self, RosterUpdate { lines, version, .. }: &RosterUpdate) {
        (self.version, self.timeouts) = (Some(*version), 0);
        for line in lines {
            let node = line.peer.incarnation.node;
            if self.hearsay.get(&node).is_some_and(|&heard| heard <= line.recency()) {
                self.hearsay.remove(&node);
            }
        }
    }

    /// A peer has shown this line, which is about to be merged.
    pub fn on_hearsay(&mut self, line: &Member, cx: &Context) {
        let node = line.peer.incarnation.node;
        if node != cx.me.node && cx.roster.get(node).is_none_or(|known| known.recency() < line.recency()) {
            self.hearsay.insert(node, line.recency());
        }
    }

    pub fn on_probe_ack(&self, from: NodeId, stamp: ProbeStamp, cx: &mut Context) {
        if let Some(peer) = cx.roster.peer(from).filter(|_| self.connection.is_some()) {
            cx.effects.push(Effect::ToHead(ToHead::Reached(peer.incarnation, stamp)));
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
        self.join(cx);
    }

    /// A peer has sent this incarnation a message, so some head has admitted it. A driver needs the roster all the same.
    pub fn on_addressed(&mut self, cx: &Context) {
        if self.standing == Standing::New && cx.me.has_term() && !self.profile.has_driver {
            self.addressed_at.get_or_insert(cx.now);
        }
    }

    /// A node that stayed mute until a head was back would keep its peers' attempts, and what those hold, for as long.
    pub fn join_if_welcome_is_lost(&mut self, cx: &mut Context) {
        if self.addressed_at.take_if(|at| cx.now - *at >= WELCOME_IS_LOST_AFTER).is_some() {
            self.join(cx);
        }
    }

    fn join(&mut self, cx: &mut Context) {
        if !self.is_admitted() {
            self.expect_verdicts(cx.now);
            self.standing = Standing::Admitted;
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
        if HEARTBEAT * connection.unanswered >= HEAD_SILENCE * self.timeouts.clamp(1, MOST_PATIENCE) {
            (self.connection, self.timeouts) = (None, self.timeouts.saturating_add(1));
            return cx.effects.push(Effect::RedialHead);
        }
        // This alerts the standbys early, and costs nothing if the head is only slow.
        if connection.unanswered > 1 {
            cx.effects.push(Effect::SeekHead);
        }
        let span = cx.now - std::mem::replace(&mut connection.beat, cx.now);
        let unknown = cx.unsent().filter(|&node| cx.roster.get(node).is_none());
        let unconfirmed: Vec<_> =
            cx.roster.unconfirmed_after(self.last_asked).take(UNCONFIRMED_PER_BEAT).collect();
        self.last_asked = unconfirmed
            .last()
            .copied()
            .filter(|_| unconfirmed.len() == UNCONFIRMED_PER_BEAT)
            .unwrap_or_default();
        let strangers = unknown.chain(unconfirmed).map(|node| (node, cx.roster.peer(node)));
        let unreachable = cx.suspicion.unreachable(cx.now).collect();
        let heartbeat = ToHead::Heartbeat {
            span,
            usage: Box::new(usage),
            strangers: strangers.collect(),
            unreachable,
            is_repeat: false,
        };
        cx.effects.push(Effect::ToHead(heartbeat));
        self.leavers.retain(|&driver| cx.roster.is_alive(driver));
        cx.effects.extend(self.leavers.iter().map(|&driver| Effect::ToHead(ToHead::Left(driver))));
    }

    pub fn own_line(&self, cx: &Context) -> Member {
        let peer = Peer { incarnation: cx.me, address: self.address };
        Member { peer, profile: Some(self.profile.clone()), verdict: None }
    }

    fn say_hello(&mut self, version: Option<RosterVersion>, cx: &mut Context) {
        let me = self.own_line(cx);
        self.hearsay.retain(|&node, _| cx.roster.get(node).is_some());
        let is_unknown =
            |line: &&Member| version.is_none() || self.hearsay.contains_key(&line.peer.incarnation.node);
        // A silent driver cannot bring its own profile, and a head that lacks it would give it no grace period.
        let abridge = |line: &Member| {
            let profile = line.profile.clone().filter(|it| it.is_only_driver() && line.verdict.is_none());
            Member { profile, ..*line }
        };
        let known = cx.roster.members().filter(is_unknown).map(abridge).collect();
        let (quiet, told) = &self.quiet;
        let outage = cx.now - *told;
        let silence = |node| Some((cx.roster.peer(node)?.incarnation, cx.suspicion.silence(node, cx.now)));
        let unheard = Unheard {
            by_head: if outage < QUIET_IS_STALE_AFTER { quiet.clone() } else { Vec::new() },
            by_node: cx.suspicion.suspects().filter_map(silence).collect(),
            outage,
        };
        let hello = Hello {
            me,
            version,
            known,
            horizon: cx.roster.horizon().clone(),
            unheard,
            policy: cx.accounts.digest(),
        };
        cx.effects.push(Effect::ToHead(ToHead::Hello(hello)));
    }
}
