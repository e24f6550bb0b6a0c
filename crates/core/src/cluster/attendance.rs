//! How long each live node has been silent to the head.
//!
//! Silence is measured on a clock that runs only while the head can hear, so its own pause, outage, arrears
//! or cut counts against nobody. A new head carries on from its forerunner's count, which the nodes bring it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::arrears::Arrears;
use crate::timing::{HEARTBEAT, OWN_PAUSE, VERDICT_AFTER};
use crate::{ConnectionId, Incarnation, NodeId, Peer, Time, Unheard, Usage};

/// A node that has been silent this long has missed a heartbeat, and is quiet.
const QUIET_AFTER: Duration = HEARTBEAT.saturating_mul(2);

/// A head that has heard nobody for this long is the one that is cut off.
const DEAF_AFTER: Duration = HEARTBEAT.saturating_mul(3);

const PROBE_INTERVAL: Duration = HEARTBEAT.saturating_mul(3);

/// Up to this much of the time with no head counts against a node, if a peer lost touch with it meanwhile.
const WITNESSED_LIMIT: Duration = Duration::from_secs(2);

/// Whatever is said of a node, it has this long to call after the one that said it did.
const LAST_CHANCE: Duration = Duration::from_millis(750);

/// A fleet may take this long to reach a new head. Replacing the head meanwhile would only start it again.
const GATHERING_TAKES: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub(super) struct Attendance {
    lives: BTreeMap<NodeId, Life>,
    /// How long this head has run, less its own pauses.
    awake: Duration,
    /// How much of that it has been able to hear.
    listened: Duration,
    /// On that clock, when it last missed some time.
    lapsed: Duration,
    started: Time,
    ticked: Time,
    heard_anybody: Time,
    arrears: Arrears,
    /// Whether most nodes were quiet to this head at the last tick.
    misses_most: bool,
}

#[derive(Clone, Debug)]
struct Life {
    peer: Peer,
    /// On the clock of `listened`.
    heard: Duration,
    contact: Contact,
    probed: Option<Time>,
    /// `None` until its first heartbeat.
    usage: Option<Usage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Contact {
    /// It has never called this head.
    Awaited(Option<Hearsay>),
    Connected(ConnectionId),
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Hearsay {
    /// When the first of it came, on the clock of `listened`.
    since: Duration,
    /// What an earlier head had counted.
    silence: Duration,
    /// What a peer saw of it between that head and this.
    witnessed: Duration,
}

impl Attendance {
    pub fn new(now: Time) -> Self {
        let (awake, listened) = Default::default();
        Self {
            lives: BTreeMap::new(),
            awake,
            listened,
            lapsed: Duration::ZERO,
            started: now,
            ticked: now,
            heard_anybody: now,
            arrears: Arrears::default(),
            misses_most: false,
        }
    }

    pub fn enrol(&mut self, peer: Peer) {
        let (heard, contact) = (self.listened, Contact::Awaited(None));
        let life = Life { peer, heard, contact, probed: None, usage: None };
        self.lives.insert(peer.incarnation.node, life);
    }

    pub fn strike(&mut self, node: NodeId) {
        self.lives.remove(&node);
    }

    pub fn note_arrears(&mut self, waited: Duration, now: Time) {
        self.arrears.note(waited, now);
    }

    /// Any message shows that the head is not cut off.
    pub fn hear_somebody(&mut self, now: Time) {
        self.heard_anybody = now;
    }

    /// A `Hello` follows a handshake, so it is fresh.
    pub fn hear_hello(&mut self, sender: Incarnation, connection: ConnectionId) {
        let listened = self.listened;
        if let Some(life) = self.life(sender) {
            (life.heard, life.contact) = (listened, Contact::Connected(connection));
        }
    }

    /// A heartbeat may have been held up, so it shows life only for its `span` beyond the last. It is given
    /// a beat more, so that a node whose clock is slow, or has stopped for a while, catches up.
    pub fn hear_beat(&mut self, sender: Incarnation, connection: ConnectionId, span: Duration, usage: Usage) {
        let listened = self.listened;
        if let Some(life) = self.life(sender) {
            life.heard = listened.min(life.heard.saturating_add(span).saturating_add(HEARTBEAT));
            (life.contact, life.usage) = (Contact::Connected(connection), Some(usage));
        }
    }

    /// Its welcome is no news of it, since its `Hello` may have waited for the head to catch up.
    pub fn seat(&mut self, sender: Incarnation, connection: ConnectionId) {
        if let Some(life) = self.life(sender) {
            life.contact = Contact::Connected(connection);
        }
    }

    pub fn hang_up(&mut self, sender: Incarnation, connection: ConnectionId) {
        if let Some(life) = self.life(sender).filter(|life| life.contact == Contact::Connected(connection)) {
            life.contact = Contact::Lost;
            life.probed = None;
        }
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
                hearsay.silence = silence.clamp(hearsay.silence, VERDICT_AFTER);
            }
        }
        for (incarnation, silence) in by_node {
            let witnessed = outage.min(silence).saturating_sub(self.listened).min(WITNESSED_LIMIT);
            if let Some(hearsay) = self.hearsay(incarnation) {
                hearsay.witnessed = hearsay.witnessed.max(witnessed);
            }
        }
    }

    /// Advances the clocks, and returns those who have been silent for too long.
    pub fn tick(&mut self, now: Time) -> Vec<Incarnation> {
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        let is_cut_off = now - self.heard_anybody >= DEAF_AFTER && self.lives.len() > 1;
        let is_deaf = is_cut_off || self.arrears.is_behind(now);
        if elapsed < OWN_PAUSE {
            self.awake += elapsed;
            self.listened += if is_deaf { Duration::ZERO } else { elapsed };
        }
        if elapsed >= OWN_PAUSE || is_deaf {
            self.lapsed = self.listened;
        }
        let quiet = self.lives.values().filter(|life| self.listened - life.heard >= QUIET_AFTER);
        self.misses_most = 2 * quiet.count() > self.lives.len();
        let overdue = self.lives.values().filter(|life| life.is_overdue(self.listened));
        overdue.map(|life| life.peer.incarnation).collect()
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
        now - self.heard_anybody < QUIET_AFTER && (self.awake < GATHERING_TAKES || !self.misses_most)
    }

    pub fn has_everybody_reported(&self) -> bool {
        self.lives.values().all(|life| life.usage.is_some())
    }

    pub fn usage(&self, node: NodeId) -> Usage {
        self.lives.get(&node).and_then(|life| life.usage.clone()).unwrap_or_default()
    }

    pub fn awake(&self) -> Duration {
        self.awake
    }

    /// Whether any node that is running has had the time that it is allowed, to make itself known.
    pub fn knows_every_member(&self) -> bool {
        self.listened >= VERDICT_AFTER
    }

    /// Whether a verdict on this node would be on time. After a lapse it would be late by that much, unless the
    /// node has been heard since. What is read in the first moments may have waited out the lapse, and does not count.
    pub fn vouches_for(&self, node: NodeId, now: Time) -> bool {
        now - self.ticked < OWN_PAUSE
            && self.lives.get(&node).is_some_and(|life| life.heard >= self.lapsed + HEARTBEAT)
    }

    pub fn ticked(&self) -> Time {
        self.ticked
    }

    fn life(&mut self, incarnation: Incarnation) -> Option<&mut Life> {
        self.lives.get_mut(&incarnation.node).filter(|life| life.peer.incarnation == incarnation)
    }

    /// `None` if this head knows better for itself.
    fn hearsay(&mut self, about: Incarnation) -> Option<&mut Hearsay> {
        let (since, is_new) = (self.listened, !self.knows_every_member());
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
    /// To this head and to those before it.
    fn silence(&self, listened: Duration) -> Duration {
        listened - self.heard + self.hearsay().map_or(Duration::ZERO, |hearsay| hearsay.silence)
    }

    fn is_overdue(&self, listened: Duration) -> bool {
        let is_so_said = |hearsay: Hearsay| {
            self.silence(listened) + hearsay.witnessed >= VERDICT_AFTER
                && listened - hearsay.since >= LAST_CHANCE
        };
        listened - self.heard >= VERDICT_AFTER || self.hearsay().is_some_and(is_so_said)
    }

    fn hearsay(&self) -> Option<Hearsay> {
        if let Contact::Awaited(hearsay) = self.contact { hearsay } else { None }
    }
}
