//! How long each live node has been silent to the head.
//!
//! Silence is measured on a clock that runs only while the head can listen, so its own pause, outage or inbound lag
//! count against nobody. A new head carries on from its predecessor's count, which the nodes bring it.
//!
//! The head's own view is not enough for a verdict. It asks other members to probe the silent one (SWIM's indirect
//! probe), and gives no verdict while it is in a minority (`quorum.rs`) or the fleet is overloaded (`overload.rs`).
//! When a verdict is due, it checks that most members would hear it (`quorum_check.rs`).
//!
//! A member that says it has another head is not silent. While any does, this head may not know of every member either.
//!
//! A driver's verdict would cost its whole job, so it first has a grace period, in which it is only reported as silent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use super::quorum::{Census, Quorum};
use super::quorum_check::QuorumCheck;
use crate::membership::inbound_lag::InboundLag;
use crate::membership::overload::{self, Overload};
use crate::timing::{DRIVER_GRACE_PERIOD, HEARTBEAT, LONGEST_CUT, OWN_PAUSE, VERDICT_AFTER};
use crate::{
    ConnectionId, FromHead, Incarnation, Member, NodeId, OwnerId, Peer, ProbeStamp, Time, Unheard, Usage,
};

/// A node that has been silent this long has missed a heartbeat, and is quiet.
const QUIET_AFTER: Duration = HEARTBEAT.saturating_mul(2);

/// A member that is heard after this much silence is late. One lost packet does not delay a heartbeat so much.
const LATE_AFTER: Duration = HEARTBEAT.saturating_mul(3);

/// A member that has been silent this long no longer counts towards the head's quorum. Any sooner, and a hiccup would
/// restart every clock. Any later, and a cut that does not strike everybody at once could cause verdicts.
const UNHEARD_AFTER: Duration = VERDICT_AFTER.checked_div(2).unwrap();

/// Other members probe a node that has been silent this long, which leaves them time to dial it.
const PROBE_INDIRECTLY_AFTER: Duration = Duration::from_secs(2);

/// How many members are asked to probe a silent one. Each is on a different machine.
const PROBERS: usize = 3;

/// They are chosen from this many members after it in the roster. So the same ones are asked each time, and none is
/// asked about more than this many, however much of the fleet is silent.
const PROBER_CANDIDATES: usize = 64;

const COUNTED_AT_EACH_JOIN: usize = 256;

const PROBE_INTERVAL: Duration = HEARTBEAT.saturating_mul(3);

/// Up to this much of the time with no head counts against a node, if a peer lost touch with it meanwhile.
const WITNESSED_LIMIT: Duration = Duration::from_secs(2);

/// Whatever is said of a node, it has this long to call after the one that said it did.
const LAST_CHANCE: Duration = Duration::from_millis(750);

/// Most of a fleet may take this long to reach a new head. Replacing the head meanwhile would only start it again.
const GATHERING_TAKES: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub(super) struct Liveness {
    host: IpAddr,
    lives: BTreeMap<NodeId, Life>,
    /// How long this head has run, less its own pauses.
    awake: Duration,
    /// How much of that it has been able to hear.
    listened: Duration,
    /// On that clock, when it last missed some time, or restarted the members' clocks.
    lapsed: Duration,
    /// On that clock, when it last restarted them.
    restarted: Duration,
    /// On that clock, when it last woke from a pause that was longer than a late answer counts for.
    woke: Option<Duration>,
    /// On that clock, when a member last said that it has another head.
    rivalled: Duration,
    started: Time,
    ticked: Time,
    heard_anybody: Time,
    inbound_lag: InboundLag,
    /// Whether most nodes were quiet to this head at the last tick.
    misses_most: bool,
    /// Whether most members have found this head, or have had their time to.
    is_established: bool,
    quorum: Quorum,
    /// Under way for as long as a verdict is due.
    quorum_check: Option<QuorumCheck>,
    /// By machine, since one that pauses makes all its members late.
    overload: Overload<IpAddr>,
    /// The same, but it counts only the silences that began after an overload had.
    lasting_overload: Overload<IpAddr>,
}

#[derive(Clone, Debug)]
struct Life {
    peer: Peer,
    /// On the clock of `listened`.
    heard: Duration,
    /// Its silence before this does not count: a peer has reached it, or the head was in a minority.
    cleared: Option<Duration>,
    /// When it last said that it has another head, unless it has called since.
    elsewhere: Option<Duration>,
    contact: Contact,
    grace: Grace,
    probed: Option<Time>,
    /// Of the indirect probes whose answers could still matter.
    stamps: Vec<ProbeStamp>,
    /// `None` until its first heartbeat.
    usage: Option<Usage>,
    /// Whether its last heartbeat was a repeat.
    is_in_long_step: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Grace {
    /// It has workers, or is not known to be a driver.
    None,
    Unused,
    /// Any other member would have had its verdict, so it no longer counts against the head's quorum either.
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Contact {
    /// It has never called this head.
    Awaited(Option<Hearsay>),
    Connected(ConnectionId),
    Lost,
    /// Its kernel has closed its connection, so its process has probably died.
    ClosedByKernel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hearsay {
    /// When the first of it came, on the clock of `listened`.
    since: Duration,
    /// What an earlier head had counted.
    silence: Duration,
    /// What a peer saw of it between that head and this.
    witnessed: Duration,
}

impl Liveness {
    pub fn new(host: IpAddr, now: Time) -> Self {
        let (awake, listened) = Default::default();
        Self {
            host,
            lives: BTreeMap::new(),
            awake,
            listened,
            lapsed: Duration::ZERO,
            restarted: Duration::ZERO,
            woke: None,
            rivalled: Duration::ZERO,
            started: now,
            ticked: now,
            heard_anybody: now,
            inbound_lag: InboundLag::default(),
            misses_most: false,
            is_established: false,
            quorum: Quorum::default(),
            quorum_check: None,
            overload: Overload::default(),
            lasting_overload: Overload::default(),
        }
    }

    pub fn enrol(&mut self, peer: Peer) {
        let (heard, contact) = (self.listened, Contact::Awaited(None));
        let (grace, stamps) = (Grace::None, Vec::new());
        let life = Life {
            peer,
            heard,
            cleared: None,
            elsewhere: None,
            contact,
            grace,
            probed: None,
            stamps,
            usage: None,
            is_in_long_step: false,
        };
        self.lives.insert(peer.incarnation.node, life);
    }

    /// A member may be enrolled before its profile is known.
    pub fn on_roster_line(&mut self, line: &Member) {
        let is_only_driver = line.profile.as_ref().is_some_and(|profile| profile.is_only_driver());
        if let Some(life) = self.life(line.peer.incarnation).filter(|_| is_only_driver) {
            life.grace = Grace::Unused;
        }
    }

    pub fn strike(&mut self, node: NodeId) {
        // A cut can hold up a member's last heartbeats until long after its death.
        if let Some(life) = self.lives.remove(&node) {
            self.overload.on_death(&life.peer.address.ip());
            self.lasting_overload.on_death(&life.peer.address.ip());
        }
    }

    pub fn note_inbound_lag(&mut self, waited: Duration, now: Time) {
        self.inbound_lag.note(waited, now);
    }

    /// Any message shows that the head is not cut off.
    pub fn hear_somebody(&mut self, now: Time) {
        self.heard_anybody = now;
    }

    /// A `Hello` follows a handshake, so it is fresh.
    pub fn hear_hello(&mut self, sender: Incarnation, connection: ConnectionId) {
        self.note_if_late(sender);
        let listened = self.listened;
        if let Some(life) = self.life(sender) {
            (life.heard, life.contact) = (listened, Contact::Connected(connection));
            life.end_grace_period();
        }
    }

    /// A heartbeat may have been held up, so it shows life only for its `span` beyond the last. It is given
    /// a beat more, so that a node whose clock is slow, or has stopped for a while, catches up.
    pub fn hear_beat(
        &mut self,
        sender: Incarnation,
        connection: ConnectionId,
        span: Duration,
        usage: Usage,
        is_repeat: bool,
    ) {
        self.note_if_late(sender);
        let listened = self.listened;
        if let Some(life) = self.life(sender) {
            life.heard = listened.min(life.heard.saturating_add(span).saturating_add(HEARTBEAT));
            (life.contact, life.usage) = (Contact::Connected(connection), Some(usage));
            life.is_in_long_step = is_repeat;
            life.end_grace_period();
        }
    }

    /// Its welcome is no news of it, since its `Hello` may have waited for the head to catch up.
    pub fn note_welcome(&mut self, sender: Incarnation, connection: ConnectionId) {
        if let Some(life) = self.life(sender) {
            life.contact = Contact::Connected(connection);
        }
    }

    /// `left` is what becomes of the contact, if that was the member's latest connection.
    pub fn hang_up(&mut self, sender: Incarnation, connection: ConnectionId, left: Contact) {
        if let Some(life) = self.life(sender).filter(|life| life.contact == Contact::Connected(connection)) {
            life.contact = left;
            life.probed = None;
        }
    }

    pub fn was_closed_by_kernel(&self, node: NodeId) -> bool {
        self.lives.get(&node).is_some_and(|life| life.contact == Contact::ClosedByKernel)
    }

    pub fn hear_of(&mut self, sender: Incarnation, Unheard { by_head, by_node, outage }: Unheard) {
        // A node that only reconnects brings back this head's own count, which must not be added to itself.
        // One that has never called was told by the last head, which may have outlasted this one's start.
        let is_first_call = self.life(sender).is_some_and(|life| matches!(life.contact, Contact::Awaited(_)));
        if !is_first_call && outage <= self.heard_anybody - self.started {
            return;
        }
        for (incarnation, silence) in by_head {
            if let Some(hearsay) = self.hearsay(incarnation) {
                hearsay.silence = silence.clamp(hearsay.silence, DRIVER_GRACE_PERIOD);
            }
        }
        for (incarnation, silence) in by_node {
            let witnessed = outage.min(silence).saturating_sub(self.listened).min(WITNESSED_LIMIT);
            if let Some(hearsay) = self.hearsay(incarnation) {
                hearsay.witnessed = hearsay.witnessed.max(witnessed);
            }
        }
    }

    /// Another member has reached this one. A stamp that this head did not give out is an earlier head's.
    pub fn hear_probe(&mut self, reached: Incarnation, stamp: ProbeStamp) {
        if let Some(life) = self.life(reached).filter(|life| life.stamps.contains(&stamp)) {
            life.cleared = life.cleared.max(Some(stamp.0));
            life.end_grace_period();
        }
    }

    /// Returns false if that is out of date, since the member is connected to this head.
    pub fn hear_of_another_head(&mut self, member: Incarnation) -> bool {
        let listened = self.listened;
        let Some(life) = self.life(member).filter(|life| !matches!(life.contact, Contact::Connected(_)))
        else {
            return false;
        };
        (life.cleared, life.elsewhere) = (Some(listened), Some(listened));
        life.end_grace_period();
        self.rivalled = listened;
        true
    }

    /// A member has called. Returns whether it had another head until now.
    pub fn take_back(&mut self, member: Incarnation) -> bool {
        self.life(member).is_some_and(|life| life.elsewhere.take().is_some())
    }

    /// Whether it is alive as far as this head knows, but has never called it.
    pub fn is_awaited(&self, node: NodeId) -> bool {
        self.lives.get(&node).is_some_and(|life| matches!(life.contact, Contact::Awaited(_)))
    }

    pub fn hear_in_touch(&mut self, sender: Incarnation, stamp: ProbeStamp) {
        if self.life(sender).is_some() {
            self.quorum_check.iter_mut().for_each(|check| check.on_answer(sender.node, stamp));
        }
    }

    /// Advances the clocks.
    pub fn tick(&mut self, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        let is_behind = self.inbound_lag.is_behind(now);
        if elapsed < OWN_PAUSE {
            self.awake += elapsed;
            self.listened += if is_behind { Duration::ZERO } else { elapsed };
        }
        if elapsed >= OWN_PAUSE || is_behind {
            self.lapsed = self.listened;
        }
        // Answers that have waited out a pause do not show who hears this head now.
        self.quorum_check.take_if(|_| elapsed >= OWN_PAUSE);
        if elapsed >= overload::WINDOW {
            self.woke = Some(self.listened);
        }
        self.misses_most = self.census(QUIET_AFTER).is_minority();
        self.is_established |= self.awake >= GATHERING_TAKES || (self.lives.len() > 1 && !self.misses_most);
        let machines = || self.lives.values().map(|life| life.peer.address.ip()).collect::<BTreeSet<_>>();
        self.overload.review(|_| machines().len(), now);
        self.lasting_overload.review(|_| machines().len(), now);
        self.review_quorum();
        if self.quorum.withholds_verdicts() {
            // Every new head is in a minority until the members have found it. That must not delay its verdicts.
            if self.withholds_verdicts() {
                self.restart_clocks();
            }
            return;
        }
        for life in self.lives.values_mut().filter(|life| life.is_silent_for(VERDICT_AFTER, self.listened)) {
            if life.grace == Grace::Unused {
                life.grace = Grace::Running;
            }
        }
    }

    /// Between ticks, only a join is worth a count of the members, and only if there are few.
    pub fn on_joined_in_minority(&mut self) {
        if self.lives.len() <= COUNTED_AT_EACH_JOIN {
            self.review_quorum();
        }
    }

    fn review_quorum(&mut self) {
        let all_heard = self.lives.values().map(|life| life.heard).min().unwrap_or(self.listened);
        let is_overloaded = self.overload.is_overloaded(self.ticked);
        self.quorum.review(self.census(UNHEARD_AFTER), all_heard, is_overloaded, self.listened);
    }

    /// Call it after each tick. If a verdict is due, returns the questions to send, each with its connection.
    pub fn check_quorum(&mut self, now: Time) -> Vec<(ConnectionId, FromHead)> {
        // A member that came back during a long pause of the head's needs time to call.
        let has_just_woken = self.woke.is_some_and(|woke| self.listened - woke < UNHEARD_AFTER);
        if self.quorum.withholds_verdicts() || has_just_woken || self.overdue().next().is_none() {
            self.quorum_check = None;
            return Vec::new();
        }
        let check = self.quorum_check.get_or_insert_with(|| QuorumCheck::new(now));
        let questions = self.lives.values().filter_map(|life| {
            let Contact::Connected(connection) = life.contact else { return None };
            check.ask(connection).then(|| (connection, FromHead::CheckQuorum(check.stamp())))
        });
        questions.collect()
    }

    /// Those on whom a verdict is due, once most members have answered or a minority has lasted longer than a cut may.
    pub fn take_verdicts(&mut self, now: Time) -> Vec<Incarnation> {
        let Some(check) = &self.quorum_check else { return Vec::new() };
        // A census for each answer of a large fleet would take too long.
        let is_worth_a_census = now == self.ticked || 2 * check.answered().len() >= self.lives.len();
        let has_answered = |life: &Life| check.answered().contains(&life.peer.incarnation.node);
        let has_quorum = is_worth_a_census && !self.census_of(has_answered).is_minority();
        if !has_quorum && !self.quorum.is_lost_for_good() && !check.has_outlasted_any_cut(now) {
            return Vec::new();
        }
        self.quorum_check = None;
        self.overdue().collect()
    }

    fn overdue(&self) -> impl Iterator<Item = Incarnation> {
        self.lives.values().filter(|life| life.is_overdue(self.listened)).map(|life| life.peer.incarnation)
    }

    /// A driver whose clock has been restarted is left out, since the head may be the one that cannot hear it.
    pub fn silent_drivers(&self) -> Vec<Incarnation> {
        let running = self.lives.values().filter(|life| life.grace == Grace::Running);
        let silent = running.filter(|life| life.is_silent_for(VERDICT_AFTER, self.listened));
        silent.map(|life| life.peer.incarnation).collect()
    }

    /// The requests for indirect probes that are due, each with the connection to send it on.
    pub fn take_indirect_probes(&mut self) -> Vec<(ConnectionId, FromHead)> {
        let (listened, stamp, mut requests) = (self.listened, ProbeStamp(self.listened), Vec::new());
        let due = self
            .lives
            .values()
            .filter(|life| !self.misses_most && life.needs_indirect_probe(listened, self.restarted));
        for peer in due.map(|life| life.peer).collect::<Vec<_>>() {
            let request = FromHead::Probe(peer.incarnation, stamp);
            requests.extend(self.probers(peer).map(|prober| (prober, request.clone())));
            let stamps = &mut self.life(peer.incarnation).expect("it is enrolled").stamps;
            stamps.retain(|earlier| listened - earlier.0 < VERDICT_AFTER);
            stamps.push(stamp);
        }
        requests
    }

    /// Those who have no connection, and have not been dialled lately.
    pub fn take_probes(&mut self, now: Time) -> impl Iterator<Item = Peer> {
        self.lives.values_mut().filter_map(move |life| {
            let is_due = !matches!(life.contact, Contact::Connected(_))
                && life.probed.is_none_or(|probed| now - probed >= PROBE_INTERVAL);
            is_due.then(|| {
                life.probed = Some(now);
                life.peer
            })
        })
    }

    /// What the next head should know, if this one does not last.
    pub fn quiet(&self) -> Vec<(Incarnation, Duration)> {
        let silences = self.lives.values().map(|life| (life.peer.incarnation, life.silence(self.listened)));
        silences.filter(|(_, silence)| *silence >= QUIET_AFTER).collect()
    }

    pub fn hears_most(&self, now: Time) -> bool {
        now - self.heard_anybody < QUIET_AFTER && !(self.is_established && self.misses_most)
    }

    pub fn has_everybody_reported(&self) -> bool {
        self.lives.values().all(|life| life.usage.is_some())
    }

    pub fn usage(&self, node: NodeId) -> Usage {
        self.lives.get(&node).and_then(|life| life.usage.clone()).unwrap_or_default()
    }

    pub fn backlogs(&self, node: NodeId) -> &[crate::Backlog] {
        self.lives.get(&node).and_then(|life| life.usage.as_ref()).map_or(&[], |usage| &usage.backlogs)
    }

    pub fn dead_owners(&self, node: NodeId) -> impl Iterator<Item = OwnerId> {
        let usage = self.lives.get(&node).and_then(|life| life.usage.as_ref());
        usage.into_iter().flat_map(|it| &it.dead_owners).map(move |&process| OwnerId { node, process })
    }

    pub fn awake(&self) -> Duration {
        self.awake
    }

    /// Whether any node that is running has had the time that it is allowed, to make itself known.
    pub fn knows_every_member(&self) -> bool {
        self.listened - self.lapsed.max(self.rivalled) >= VERDICT_AFTER
    }

    /// The same for any driver, which is allowed longer.
    pub fn knows_every_driver(&self) -> bool {
        self.listened - self.lapsed.max(self.rivalled) >= DRIVER_GRACE_PERIOD
    }

    /// A new head that the members are still finding does not count.
    pub fn withholds_verdicts(&self) -> bool {
        self.quorum.withholds_verdicts() && self.is_established
    }

    pub fn is_fleet_overloaded(&self) -> bool {
        self.overload.is_overloaded(self.ticked)
    }

    /// Whether members should put off their suspicions too. One cut makes many late at once, and says nothing of the next
    /// member to fall silent. A wrong verdict costs more than a wrong suspicion, so verdicts do not wait for this.
    pub fn is_overload_lasting(&self) -> bool {
        self.lasting_overload.is_overloaded(self.ticked)
    }

    pub fn awaits_quorum(&self, now: Time) -> bool {
        self.quorum_check.as_ref().is_some_and(|check| check.is_late(now))
    }

    pub fn gives_verdicts(&self, now: Time) -> bool {
        !self.quorum.withholds_verdicts() && !self.inbound_lag.is_behind(now) && !self.awaits_quorum(now)
    }

    /// Whether a read may wait for this node: the head hears it, or would give its verdict on time. After a lapse that
    /// would be late, unless the node has been heard since. What is read in the first moments after a lapse may have
    /// waited it out, and does not count.
    pub fn vouches_for(&self, node: NodeId, now: Time) -> bool {
        let Some(life) = self.lives.get(&node).filter(|_| now - self.ticked < OWN_PAUSE) else {
            return false;
        };
        // Only a node's loop can tell of a worker's death. A driver is its node's process, so it lives while that does.
        if life.is_in_long_step && life.grace == Grace::None {
            return false;
        }
        if self.quorum.withholds_verdicts() || self.quorum_check.is_some() {
            return !self.inbound_lag.is_behind(now) && life.is_heard_within(QUIET_AFTER, self.listened);
        }
        life.silent_since() >= self.lapsed + HEARTBEAT
    }

    pub fn ticked(&self) -> Time {
        self.ticked
    }

    /// A member that is only now finding this head is not late. And an answer that waited out a long pause of the head's
    /// says nothing about the fleet as it is now.
    fn note_if_late(&mut self, sender: Incarnation) {
        let listened = self.listened;
        let has_just_woken = self.heard_anybody - self.ticked >= overload::WINDOW
            || self.woke.is_some_and(|woke| listened - woke < QUIET_AFTER);
        if has_just_woken {
            return;
        }
        let is_late = |life: &&mut Life| {
            !matches!(life.contact, Contact::Awaited(_)) && listened - life.heard >= LATE_AFTER
        };
        let Some(&mut Life { peer, heard, .. }) = self.life(sender).filter(is_late) else { return };
        self.overload.on_late_answer(peer.address.ip(), self.heard_anybody);
        if self.quorum.overload_began(listened).is_some_and(|began| heard >= began) {
            self.lasting_overload.on_late_answer(peer.address.ip(), self.heard_anybody);
        }
    }

    fn census(&self, heard_within: Duration) -> Census {
        self.census_of(|life| life.is_heard_within(heard_within, self.listened))
    }

    fn census_of(&self, is_heard: impl Fn(&Life) -> bool) -> Census {
        let (mut members, mut machines_of_silent_drivers) = (Vec::new(), BTreeSet::new());
        for life in self.lives.values().filter(|life| life.grace != Grace::Running) {
            let (machine, is_heard) = (life.peer.address.ip(), is_heard(life));
            // One machine may have any number of drivers, and its loss is no sign that the head is cut off.
            if is_heard || life.grace != Grace::Unused || machines_of_silent_drivers.insert(machine) {
                members.push((machine, is_heard));
            }
        }
        Census::take(self.host, members.into_iter())
    }

    /// Members find the head one by one when a cut heals, so each needs its full time from then.
    fn restart_clocks(&mut self) {
        (self.restarted, self.lapsed) = (self.listened, self.listened);
        self.lives.values_mut().for_each(|life| life.cleared = Some(self.listened));
    }

    /// A member on the silent node's own machine would reach it even if no other machine could.
    fn probers(&self, silent: Peer) -> impl Iterator<Item = ConnectionId> {
        let node = silent.incarnation.node;
        let candidates = self.lives.range(node..).chain(self.lives.range(..node)).take(PROBER_CANDIDATES);
        let mut machines = vec![silent.address.ip()];
        let probers = candidates.filter_map(move |(_, life)| {
            let Contact::Connected(connection) = life.contact else { return None };
            let machine = life.peer.address.ip();
            let is_fit = life.is_heard_within(QUIET_AFTER, self.listened) && !machines.contains(&machine);
            machines.extend(is_fit.then_some(machine));
            is_fit.then_some(connection)
        });
        probers.take(PROBERS)
    }

    fn life(&mut self, incarnation: Incarnation) -> Option<&mut Life> {
        self.lives.get_mut(&incarnation.node).filter(|life| life.peer.incarnation == incarnation)
    }

    /// `None` if this head knows better for itself.
    fn hearsay(&mut self, about: Incarnation) -> Option<&mut Hearsay> {
        let (since, is_new) = (self.listened, self.listened < VERDICT_AFTER);
        match &mut self.life(about)?.contact {
            Contact::Awaited(hearsay) if is_new => Some(hearsay.get_or_insert(Hearsay {
                since,
                silence: Duration::ZERO,
                witnessed: Duration::ZERO,
            })),
            _ => None,
        }
    }
}

impl Life {
    fn is_heard_within(&self, span: Duration, listened: Duration) -> bool {
        !matches!(self.contact, Contact::Awaited(_)) && listened - self.heard < span
    }

    fn silent_since(&self) -> Duration {
        self.heard.max(self.cleared.unwrap_or_default())
    }

    /// To this head and to those before it.
    fn silence(&self, listened: Duration) -> Duration {
        listened - self.silent_since() + self.hearsay().map_or(Duration::ZERO, |hearsay| hearsay.silence)
    }

    /// A member with no head learns of no joins or deaths, which can hold up its tasks. So its peers' word keeps it
    /// alive only for as long as a cut may last. One that has another head is left alone, since it would bring the prober
    /// to that head as a member.
    fn needs_indirect_probe(&self, listened: Duration, restarted: Duration) -> bool {
        let witnessed = self.hearsay().map_or(Duration::ZERO, |hearsay| hearsay.witnessed);
        self.silence(listened) + witnessed >= PROBE_INDIRECTLY_AFTER
            && self.stamps.last().is_none_or(|last| listened - last.0 >= PROBE_INTERVAL)
            && self.elsewhere.is_none_or(|said| listened - said >= UNHEARD_AFTER)
            && !self.may_be_of_another_cluster()
            && listened - self.heard.max(restarted).max(self.elsewhere.unwrap_or_default()) < LONGEST_CUT
    }

    /// It has never called, and had another head after any takeover would have been over. That head may be away just now.
    fn may_be_of_another_cluster(&self) -> bool {
        matches!(self.contact, Contact::Awaited(_))
            && self.elsewhere.is_some_and(|said| said >= VERDICT_AFTER)
    }

    fn end_grace_period(&mut self) {
        if self.grace == Grace::Running {
            self.grace = Grace::Unused;
        }
    }

    fn is_overdue(&self, listened: Duration) -> bool {
        self.is_silent_for(
            if self.grace == Grace::None { VERDICT_AFTER } else { DRIVER_GRACE_PERIOD },
            listened,
        )
    }

    fn is_silent_for(&self, span: Duration, listened: Duration) -> bool {
        let is_so_said = |hearsay: Hearsay| {
            self.silence(listened) + hearsay.witnessed >= span && listened - hearsay.since >= LAST_CHANCE
        };
        listened - self.silent_since() >= span || self.hearsay().is_some_and(is_so_said)
    }

    fn hearsay(&self) -> Option<Hearsay> {
        if let Contact::Awaited(hearsay) = self.contact {
            hearsay.filter(|_| self.cleared.is_none())
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(number: u8) -> Peer {
        let incarnation = Incarnation::unassigned(NodeId(number.into()));
        Peer { incarnation, address: ([10, 0, 0, number], 1).into() }
    }

    /// A head with a driver, which is member 1, and three nodes.
    fn liveness() -> Liveness {
        let mut liveness = Liveness::new([10, 0, 0, 9].into(), Time::default());
        (1..=4).for_each(|number| liveness.enrol(peer(number)));
        liveness.life(peer(1).incarnation).unwrap().grace = Grace::Unused;
        liveness
    }

    fn hear(liveness: &mut Liveness, members: &[u8], beats: u32, is_repeat: bool) {
        for _ in 0..beats {
            liveness.tick(liveness.ticked + HEARTBEAT);
            for &number in members {
                let (sender, connection) = (peer(number).incarnation, ConnectionId(number.into()));
                liveness.hear_somebody(liveness.ticked);
                liveness.hear_beat(sender, connection, HEARTBEAT, Usage::default(), is_repeat);
            }
        }
    }

    #[test]
    fn a_head_that_comes_to_be_in_a_minority_stops_reporting_a_driver_as_silent() {
        let mut liveness = liveness();
        hear(&mut liveness, &[2, 3, 4], 16, false);
        assert_eq!(liveness.silent_drivers(), [peer(1).incarnation]);
        hear(&mut liveness, &[2], 10, false);
        assert_eq!(liveness.silent_drivers(), []);
        hear(&mut liveness, &[2, 3, 4], 30, false);
        assert_eq!(liveness.silent_drivers(), [peer(1).incarnation]);
    }

    /// Members 1 to 3 answer, and the verdicts that follow are returned.
    fn answer(liveness: &mut Liveness, questions: &[(ConnectionId, FromHead)]) -> Vec<Incarnation> {
        let FromHead::CheckQuorum(stamp) = questions[0].1 else { panic!("{questions:?}") };
        (1..=3).for_each(|number| liveness.hear_in_touch(peer(number).incarnation, stamp));
        liveness.take_verdicts(liveness.ticked)
    }

    #[test]
    fn answers_that_have_waited_out_a_pause_of_the_head_bring_no_verdict() {
        let mut liveness = liveness();
        hear(&mut liveness, &[1, 2, 3], 13, false);
        let before = liveness.check_quorum(liveness.ticked);
        liveness.tick(liveness.ticked + OWN_PAUSE);
        let after = liveness.check_quorum(liveness.ticked);
        assert_eq!(answer(&mut liveness, &before), []);
        assert_eq!(answer(&mut liveness, &after), [peer(4).incarnation]);
    }

    #[test]
    fn members_that_are_heard_but_never_answer_put_off_a_verdict_only_as_long_as_a_cut() {
        let mut liveness = liveness();
        hear(&mut liveness, &[1, 2, 3], 13, false);
        let began = liveness.ticked;
        liveness.check_quorum(began);
        while liveness.take_verdicts(liveness.ticked).is_empty() {
            assert!(liveness.ticked - began < LONGEST_CUT);
            hear(&mut liveness, &[1, 2, 3], 1, false);
            liveness.check_quorum(liveness.ticked);
            assert!(!liveness.gives_verdicts(liveness.ticked));
            assert!(!liveness.vouches_for(NodeId(4), liveness.ticked));
        }
        assert_eq!(liveness.ticked - began, LONGEST_CUT);
    }

    #[test]
    fn members_are_told_of_an_overload_only_when_many_are_late_again() {
        let mut liveness = liveness();
        hear(&mut liveness, &[1, 2, 3, 4], 2, false);
        for is_lasting in [false, true] {
            hear(&mut liveness, &[], 3, false);
            hear(&mut liveness, &[1, 2, 3, 4], 6, false);
            assert!(liveness.is_fleet_overloaded());
            assert_eq!(liveness.is_overload_lasting(), is_lasting);
        }
    }

    #[test]
    fn repeated_heartbeats_vouch_for_a_driver_but_not_for_a_node_with_workers() {
        let mut liveness = liveness();
        for is_repeat in [false, true, false] {
            hear(&mut liveness, &[1, 2, 3, 4], 4, is_repeat);
            let vouched = [1, 2].map(|node| liveness.vouches_for(NodeId(node), liveness.ticked));
            assert_eq!(vouched, [true, !is_repeat]);
        }
    }
}
