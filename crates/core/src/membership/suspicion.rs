//! Which peers have been silent while something was expected of them.
//!
//! A suspect's work is run elsewhere and its copies are passed over, which costs only time if the guess
//! is wrong. Any message clears it. A node with no business with a peer sends it nothing.
//!
//! A message may have been held up for any length of time, so it does not prove that its sender still lives.
//! The answer to a ping does, as of when the ping was sent. A peer has at most one ping to answer.
//!
//! A runner asks for a lease about twice a second. A node that waits for many of them takes those requests in place of pings, and
//! pings only one whose request is overdue. Its silence counts from its last message all the same.
//!
//! A node to which many peers fall silent at once may itself be the slow one (Lifeguard, 2018), and running all their
//! work again would add to its load. So it waits longer, and then suspects them one at a time. It waits much
//! longer if late peers keep turning out to be alive (`overload.rs`), and no longer if they share one other machine.
//! A driver that nobody answers suspects
//! nobody (`isolation.rs`).

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::inbound_lag::InboundLag;
use super::isolation::Isolation;
use super::overload::{self, Overload};
use crate::timing::{
    HEAD_SILENCE, HEARTBEAT, LONG_INBOUND_LAG, LONGEST_CUT, OWN_PAUSE, PING_AFTER, REBUILD_AFTER,
    SUSPECT_AFTER, TICK,
};
use crate::{Incarnation, Map, NodeId, Time};

/// The answer to a ping that is no older than this ends the watch. An older one is followed by another ping.
const FRESH: Duration = PING_AFTER.saturating_mul(2);

/// A runner that still has attempts asks for its next lease within this long, even if it wakes only for its heartbeats.
const LEASE_ASKED_WITHIN: Duration = HEARTBEAT.saturating_add(TICK);

/// The head is asked about a peer that has been unproven for this long, well before any read gives up on it.
const ASK_HEAD_AFTER: Duration = Duration::from_secs(3);

/// A peer that has been silent this long is late. One that has been heard within this long is on time.
const LATE_AFTER: Duration = SUSPECT_AFTER.checked_div(2).unwrap();

/// A roll call passes over a peer that has been heard within this long. If that peer has died since, a task that is sent to it
/// may wait three times [`SUSPECT_AFTER`] more, and the sum must be under 5 s.
const KNOWN_FOR: Duration = SUSPECT_AFTER;

/// Fewer late peers than this say nothing about the node that waits for them.
const MANY: usize = 4;

/// In an overloaded fleet, a live peer's connection can be silent for many of TCP's retransmissions.
const SUSPECT_IN_OVERLOAD_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(crate) struct Suspicion {
    watches: FxHashMap<NodeId, Watch>,
    /// Every source of every input is looked up here, and it is nearly always empty.
    suspects: BTreeSet<NodeId>,
    /// When each peer was last heard.
    last_heard: Map<NodeId, Time>,
    /// The runners that are not pinged before their next requests for leases are due, and when that is.
    request_due: FxHashMap<NodeId, Time>,
    inbound_lag: InboundLag,
    overload: Overload<NodeId>,
    /// `None` on a node with CPUs, which can run work again itself.
    isolation: Option<Isolation>,
    /// When the first and the last of the latest run of late answers came.
    late_answers: Range<Time>,
    ticked: Option<Time>,
    /// When this node last woke from a pause.
    woke: Option<Time>,
}

#[derive(Clone, Debug)]
struct Watch {
    silent_since: Time,
    unproven_since: Time,
    /// Until then, more of its messages may be waiting unread, ahead of its answer.
    talking_until: Time,
    /// Until then, the head's verdict can be waited for.
    vouched_until: Time,
    /// Until then, a short cut of this driver's may be the reason for its silence.
    excused_until: Time,
    /// False if it has only been pinged in a roll call. Nothing depends on it, so there is nothing to suspect it for.
    is_needed: bool,
    /// Its port has refused a call since it was last heard, which that of a stalled node does not.
    is_refused: bool,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Waiting,
    Pinged { at: Time },
}

/// The peers whose silence has just grown long enough for something to be done.
#[derive(Debug, Default)]
pub(crate) struct Overdue {
    pub to_ping: Vec<NodeId>,
    pub suspected: Vec<NodeId>,
}

impl Suspicion {
    /// The runner has just asked for a lease, and its next request is to stand for a ping.
    pub fn expect_lease_request(&mut self, runner: NodeId, now: Time) {
        self.request_due.insert(runner, now + LEASE_ASKED_WITHIN);
    }

    pub fn watch_for_isolation(&mut self) {
        self.isolation = Some(Isolation::default());
    }

    pub fn on_head_answered(&mut self, now: Time) {
        self.isolation.iter_mut().for_each(|isolation| isolation.on_head_answered(now));
    }

    /// A member that could run work has answered a ping.
    pub fn on_runner_answered(&mut self, now: Time) {
        self.isolation.iter_mut().for_each(|isolation| isolation.on_runner_answered(now));
    }

    pub fn want_news(&mut self) {
        self.isolation.iter_mut().for_each(Isolation::want_news);
    }

    pub fn note_head_down(&mut self, is_down: bool) {
        self.isolation.iter_mut().for_each(|isolation| isolation.note_head_down(is_down));
    }

    /// If nobody is answering, returns one more of these members to ping. Its answer would show that there is no cut.
    pub fn test_isolation(&mut self, members: impl Iterator<Item = NodeId>, now: Time) -> Option<NodeId> {
        self.isolation.as_mut()?.take_ping(now).then_some(())?;
        let member =
            members.filter(|&it| !self.is_pinged(it)).min_by_key(|it| Reverse(self.last_heard.get(it)))?;
        self.on_called(member, now);
        Some(member)
    }

    /// The node has been pinged only to see whether it answers. It had no ping to answer before.
    pub fn on_called(&mut self, node: NodeId, now: Time) {
        let watch = self.watches.entry(node).or_insert(Watch { is_needed: false, ..Watch::new(now) });
        watch.stage = Stage::Pinged { at: now };
    }

    fn is_pinged(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.stage != Stage::Waiting)
    }

    /// Whether the node has not been heard lately or within `span`, and is no suspect, and has no ping to answer.
    pub fn is_unknown(&self, node: NodeId, span: Duration, now: Time) -> bool {
        let span = span.clamp(PING_AFTER, KNOWN_FOR);
        !self.is_pinged(node) && self.last_heard.get(&node).is_none_or(|&heard| now - heard >= span)
    }

    pub fn has_heard(&self, node: NodeId) -> bool {
        self.last_heard.contains_key(&node)
    }

    pub fn has_heard_within(&self, node: NodeId, span: Duration, now: Time) -> bool {
        self.last_heard.get(&node).is_some_and(|&heard| now - heard < span)
    }

    pub fn has_heard_since(&self, node: NodeId, since: Time) -> bool {
        self.last_heard.get(&node).is_some_and(|&heard| heard > since)
    }

    /// Whether this node is behind with its messages or has just been paused, so that its peers have had no answers from it.
    pub fn is_catching_up(&self, now: Time) -> bool {
        self.inbound_lag.is_behind(now)
            || self.ticked.is_some_and(|ticked| now - ticked >= OWN_PAUSE)
            || self.woke.is_some_and(|woke| now - woke < OWN_PAUSE)
    }

    pub fn is_late(&self, node: NodeId, now: Time) -> bool {
        self.is_suspect(node) || self.silence(node, now) >= LATE_AFTER
    }

    pub fn expect(&mut self, node: NodeId, now: Time) {
        self.watches.entry(node).or_insert(Watch::new(now)).is_needed = true;
    }

    /// A message has come from the node. Returns whether it was a suspect.
    pub fn on_heard(&mut self, node: NodeId, now: Time) -> bool {
        self.last_heard.insert(node, now);
        // Answers may be waiting unread, behind this.
        if self.inbound_lag.is_behind(now) {
            self.isolation.iter_mut().for_each(|isolation| isolation.on_runner_answered(now));
            // The message may be older than the watch, so only the answer to a ping can end that.
            self.watches.entry(node).and_modify(|watch| watch.silent_since = now);
        } else {
            self.reassure(node);
        }
        let Some(Watch { silent_since, talking_until, is_refused, stage: Stage::Pinged { .. }, .. }) =
            self.watches.get_mut(&node)
        else {
            return false;
        };
        (*silent_since, *talking_until, *is_refused) = (now, now + LONG_INBOUND_LAG, false);
        self.suspects.remove(&node)
    }

    /// Returns whether the answer was so late that the node is to be pinged again.
    pub fn on_pong(&mut self, node: NodeId, now: Time) -> bool {
        let Some(Watch { unproven_since, stage: Stage::Pinged { at }, .. }) = self.watches.get_mut(&node)
        else {
            return false;
        };
        let is_stale = now - *at > FRESH;
        if is_stale {
            let asked = std::mem::replace(at, now);
            *unproven_since = asked.max(*unproven_since);
            // An answer that this node was not there to hear says nothing about the fleet.
            let was_away = self.isolation.as_ref().is_some_and(|it| it.explains_delay(asked, now));
            if !was_away && !self.inbound_lag.is_behind(now) {
                self.note_late_answer(node, asked, now);
            }
        } else {
            self.watches.remove(&node);
            self.suspects.remove(&node);
        }
        is_stale
    }

    /// One pause or cut of this node makes every answer late at once. So lateness counts only when it recurs.
    fn note_late_answer(&mut self, node: NodeId, asked: Time, now: Time) {
        let is_first = now - self.late_answers.end >= overload::WINDOW;
        self.late_answers = if is_first { now } else { self.late_answers.start }..now;
        if asked >= self.late_answers.start {
            self.overload.on_late_answer(node, now);
        }
    }

    /// Stops watching a node that has shown life, unless a ping is already on its way.
    pub fn reassure(&mut self, node: NodeId) {
        if self.watches.get(&node).is_some_and(|watch| watch.stage == Stage::Waiting) {
            self.watches.remove(&node);
        }
    }

    /// One of the two nodes has died.
    pub fn forget(&mut self, node: NodeId) {
        self.last_heard.remove(&node);
        self.request_due.remove(&node);
        self.suspects.remove(&node);
        self.watches.remove(&node);
    }

    /// Suspects it without waiting.
    pub fn suspect(&mut self, node: NodeId, now: Time) -> Overdue {
        let watch = self.watches.entry(node).or_insert(Watch::new(now));
        watch.is_refused = true;
        let mut overdue = Overdue::default();
        if watch.stage == Stage::Waiting {
            watch.stage = Stage::Pinged { at: now };
            overdue.to_ping.push(node);
        }
        overdue.suspected.extend(self.suspects.insert(node).then_some(node));
        overdue
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.suspects.contains(&node)
    }

    /// Whether a suspect may only have stalled, so that its results are worth waiting for.
    pub fn may_have_stalled(&self, node: NodeId, now: Time) -> bool {
        self.watches.get(&node).is_some_and(|watch| !watch.is_refused)
            && (self.silence(node, now) < REBUILD_AFTER || self.may_be_cut_with_head(node, now))
    }

    /// Whether this is a driver that may be, or have just been, cut off from the node together with the head.
    pub fn may_be_cut_with_head(&self, node: NodeId, now: Time) -> bool {
        let both = self.isolation.as_ref().zip(self.watches.get(&node));
        both.is_some_and(|(isolation, watch)| isolation.may_be_cut_with_head(watch.silent_since, now))
    }

    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.suspects.iter().copied()
    }

    /// How long the node has been silent while something was expected of it.
    pub fn silence(&self, node: NodeId, now: Time) -> Duration {
        // After this node's own pause, events may come ahead of the tick that excuses it.
        let now = self.ticked.map_or(now, |ticked| now.min(ticked + OWN_PAUSE));
        self.watches.get(&node).map_or(Duration::ZERO, |watch| now - watch.silent_since)
    }

    /// Those that may have been dead for this long, whatever has been heard from them since. A node that is behind
    /// first reads on through what a peer has sent.
    pub fn unproven_for(&self, span: Duration, now: Time) -> impl Iterator<Item = NodeId> {
        let is_read = |watch: &Watch| !self.inbound_lag.is_behind(now) || now >= watch.talking_until;
        self.watched_if(|watch| now - watch.unproven_since >= span && is_read(watch)).into_iter()
    }

    /// In order.
    fn watched_if(&self, is_wanted: impl Fn(&Watch) -> bool) -> Vec<NodeId> {
        let mut nodes: Vec<_> =
            self.watches.iter().filter(|(_, it)| is_wanted(it)).map(|(&node, _)| node).collect();
        nodes.sort_unstable();
        nodes
    }

    /// How long the node has left a ping unanswered. Unlike its silence, that also grows while only this node is muted.
    pub fn unproven(&self, node: NodeId, now: Time) -> Duration {
        self.watches.get(&node).map_or(Duration::ZERO, |watch| now - watch.unproven_since)
    }

    /// Those to ask the head about.
    pub fn unreachable(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.watched_if(|watch| now - watch.unproven_since >= ASK_HEAD_AFTER).into_iter()
    }

    /// The head would give its verdict in time if the node died. That is believed until the head counts as absent. It
    /// is no use beyond the longest cut, since a node that the head hears may never come to answer this one.
    pub fn on_vouched(&mut self, node: NodeId, now: Time) {
        if let Some(watch) = self.watches.get_mut(&node).filter(|it| now - it.unproven_since < LONGEST_CUT) {
            watch.vouched_until = now + HEAD_SILENCE;
        }
    }

    /// Those that are [`unproven_for`](Self::unproven_for) this long, and for which no head vouches either.
    pub fn missing_for(&self, span: Duration, now: Time) -> impl Iterator<Item = NodeId> {
        self.unproven_for(span, now).filter(move |node| now >= self.watches[node].vouched_until)
    }

    pub fn note_inbound_lag(&mut self, waited: Duration, now: Time) {
        self.inbound_lag.note(waited, now);
    }

    pub fn on_overload_reported(&mut self, now: Time) {
        self.overload.on_reported(now);
    }

    /// If so, a slow peer is no reason to move work, and an idle node is no reason to take on more. To a driver
    /// that has been paused or cut off, the whole fleet seems slow, so that counts too.
    pub fn is_fleet_overloaded(&self, now: Time) -> bool {
        self.are_peers_slow(now) || self.is_isolated(now)
    }

    /// Whether late peers keep turning out to be alive.
    pub fn are_peers_slow(&self, now: Time) -> bool {
        self.overload.is_overloaded(now)
    }

    /// Whether this is a driver that is, or has just been, paused or cut off.
    fn is_isolated(&self, now: Time) -> bool {
        self.isolation.as_ref().is_some_and(|isolation| isolation.is_isolated(now))
    }

    /// Whether this driver's own pause or cut may be why it cannot reach the node.
    pub fn excuses(&self, node: NodeId, now: Time) -> bool {
        let is_in_short_cut = self.watches.get(&node).is_some_and(|watch| now < watch.excused_until);
        !self.is_suspect(node) && (self.is_isolated(now) || is_in_short_cut)
    }

    /// False for a driver that is, or has lately been, cut off.
    pub fn is_in_touch(&self, now: Time) -> bool {
        self.isolation.as_ref().is_none_or(|isolation| isolation.is_in_touch(now))
    }

    /// False for a driver that may have missed some news, such as a lost owner's return.
    pub fn is_up_to_date(&self, now: Time) -> bool {
        self.isolation.as_ref().is_none_or(|isolation| isolation.is_up_to_date(now))
    }

    /// Returns whether to suspect the peer at once. If not, [`take_refusals`](Self::take_refusals) may yet give it.
    pub fn on_refused(&mut self, peer: Incarnation, now: Time) -> bool {
        self.isolation.as_mut().is_none_or(|isolation| isolation.on_refused(peer, now))
    }

    pub fn take_refusals(&mut self, now: Time) -> Vec<Incarnation> {
        self.isolation.as_mut().map(|isolation| isolation.take_refusals(now)).unwrap_or_default()
    }

    /// `gap` is the time since the last tick. `remote_machine` is a peer's address, unless it is on this node's machine.
    pub fn tick(
        &mut self,
        gap: Duration,
        now: Time,
        remote_machine: impl Fn(NodeId) -> Option<IpAddr>,
    ) -> Overdue {
        self.ticked = Some(now);
        self.woke = (gap >= OWN_PAUSE).then_some(now).or(self.woke);
        self.excuse(gap, now);
        self.review_isolation(gap, now);
        self.overload.review(|span| count_heard_within(&self.last_heard, span, now), now);
        let (mut overdue, (timeout, most_suspected)) = (Overdue::default(), self.limits(now, remote_machine));
        for (&node, watch) in &mut self.watches {
            let silence = now - watch.silent_since;
            let due = (silence >= PING_AFTER).then(|| self.request_due.get(&node)).flatten();
            let ping_after = due.map_or(PING_AFTER, |&due| PING_AFTER.max(due - watch.silent_since));
            // A node that is behind counts no silence, but must not give up on a peer that it has never asked.
            let is_ping_due = silence >= ping_after || now - watch.unproven_since >= SUSPECT_AFTER;
            match &mut watch.stage {
                Stage::Waiting if is_ping_due => {
                    // However late the ping is, it gets its full time to be answered.
                    watch.silent_since = watch.silent_since + silence.saturating_sub(ping_after);
                    watch.stage = Stage::Pinged { at: now };
                    overdue.to_ping.push(node);
                }
                Stage::Pinged { .. }
                    if silence >= timeout && watch.is_needed && now >= watch.excused_until =>
                {
                    overdue.suspected.extend((!self.suspects.contains(&node)).then_some(node));
                }
                _ => {}
            }
        }
        overdue.suspected.sort_unstable();
        overdue.suspected.truncate(most_suspected);
        self.suspects.extend(&overdue.suspected);
        overdue
    }

    fn review_isolation(&mut self, gap: Duration, now: Time) {
        let Some(isolation) = &mut self.isolation else { return };
        let waited = self.watches.values().map(|watch| now - watch.unproven_since).max();
        isolation.review(waited.unwrap_or_default(), gap, now);
        let Some(cut) = isolation.short_cut(now) else { return };
        // The cut is no excuse for a peer that had fallen silent before.
        let mut explains_all = true;
        let needed =
            self.watches.iter_mut().filter(|(node, it)| it.is_needed && !self.suspects.contains(node));
        for (_, watch) in needed {
            if watch.unproven_since + HEARTBEAT > cut.start {
                watch.excused_until = watch.excused_until.max(cut.end);
            } else {
                explains_all = false;
            }
        }
        if explains_all {
            isolation.prolong(cut.end);
        }
    }

    /// How long a peer may be silent, and how many may become suspects in one tick. The timeout grows with the share of
    /// peers that are late, to three times as long if all are.
    fn limits(&self, now: Time, remote_machine: impl Fn(NodeId) -> Option<IpAddr>) -> (Duration, usize) {
        if self.is_isolated(now) {
            return (Duration::MAX, 0);
        }
        if self.is_fleet_overloaded(now) {
            return (SUSPECT_IN_OVERLOAD_AFTER, 1);
        }
        let late_peers =
            self.watches.iter().filter(|(_, it)| it.is_needed && now - it.silent_since >= LATE_AFTER);
        let late = late_peers.clone().count();
        if late < MANY {
            return (SUSPECT_AFTER, usize::MAX);
        }
        let on_time = count_heard_within(&self.last_heard, LATE_AFTER, now);
        // A slow node would not lose touch with the peers on just one machine.
        let mut machines = late_peers.map(|(&node, _)| remote_machine(node));
        if on_time > 0 && machines.next().flatten().is_some_and(|first| machines.all(|it| it == Some(first)))
        {
            return (SUSPECT_AFTER, usize::MAX);
        }
        let timeout = SUSPECT_AFTER + 2 * SUSPECT_AFTER * late as u32 / (late + on_time) as u32;
        (timeout, if late > on_time { 1 } else { usize::MAX })
    }

    pub fn is_watched(&self, node: NodeId) -> bool {
        self.watches.contains_key(&node)
    }

    pub fn is_watching(&self) -> bool {
        !self.watches.is_empty()
    }

    /// Silence counts only while this node listens. Otherwise one that is short of CPU would run its peers' work
    /// again, and fall further behind.
    fn excuse(&mut self, gap: Duration, now: Time) {
        let was_deaf = gap >= OWN_PAUSE || self.inbound_lag.is_behind(now);
        let missed = if was_deaf { gap } else { gap.saturating_sub(TICK) };
        for watch in self.watches.values_mut() {
            watch.silent_since = now.min(watch.silent_since + missed);
            // This clock has a promise to keep, and inbound lag may last for ever, so only a pause stops it.
            if gap >= OWN_PAUSE {
                watch.unproven_since = now.min(watch.unproven_since + missed);
                watch.vouched_until = (now + HEAD_SILENCE).min(watch.vouched_until + missed);
            }
        }
    }
}

fn count_heard_within(last_heard: &Map<NodeId, Time>, span: Duration, now: Time) -> usize {
    last_heard.values().filter(|&&heard| now - heard < span).count()
}

impl Watch {
    fn new(since: Time) -> Self {
        Self {
            silent_since: since,
            unproven_since: since,
            talking_until: since,
            vouched_until: since,
            excused_until: since,
            is_needed: true,
            is_refused: false,
            stage: Stage::Waiting,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::PRESUME_LOST_AFTER;

    #[test]
    fn a_nodes_own_pause_is_not_its_peers_silence_even_before_the_next_tick() {
        let (mut suspicion, start) = (Suspicion::default(), Time::default());
        suspicion.expect(NodeId(1), start);
        suspicion.tick(TICK, start, |_| None);
        assert!(suspicion.silence(NodeId(1), start + Duration::from_secs(20)) <= OWN_PAUSE);
    }

    #[test]
    fn a_runner_is_pinged_only_when_its_request_is_overdue_and_is_suspected_no_later() {
        let (mut suspicion, start) = (Suspicion::default(), Time::default());
        suspicion.expect_lease_request(NodeId(1), start);
        suspicion.expect(NodeId(1), start);
        let mut ticks = (1..100).map(|count| TICK * count);
        let mut first = |is_named: fn(Overdue) -> bool| {
            ticks.find(|&waited| is_named(suspicion.tick(TICK, start + waited, |_| None)))
        };
        assert_eq!(first(|it| !it.to_ping.is_empty()), Some(LEASE_ASKED_WITHIN));
        assert_eq!(first(|it| !it.suspected.is_empty()), Some(SUSPECT_AFTER));
    }

    #[test]
    fn peers_that_are_all_late_once_are_no_overload_but_twice_are() {
        let (mut suspicion, start) = (Suspicion::default(), Time::default() + Duration::from_secs(100));
        let peers = || (1..=8).map(NodeId);
        peers().for_each(|node| suspicion.expect(node, start));
        assert_eq!(suspicion.tick(TICK, start + PING_AFTER, |_| None).to_ping.len(), 8);
        let is_overloaded_after_answers = |second| {
            let now = start + Duration::from_secs(second);
            peers().for_each(|node| assert!(suspicion.on_pong(node, now)));
            suspicion.tick(TICK, now, |_| None);
            suspicion.is_fleet_overloaded(now)
        };
        assert_eq!([2, 3].map(is_overloaded_after_answers), [false, true]);
    }

    /// How long a silent peer goes unsuspected, by a node that ticks every `gap` and is behind until `caught_up`.
    fn patience(gap: Duration, caught_up: Duration) -> Duration {
        let (mut suspicion, mut waited) = (Suspicion::default(), Duration::ZERO);
        suspicion.expect(NodeId(1), Time::default());
        while !suspicion.is_suspect(NodeId(1)) {
            waited += gap;
            let inbound_lag = if waited < caught_up { LONG_INBOUND_LAG } else { Duration::ZERO };
            suspicion.note_inbound_lag(inbound_lag, Time::default() + waited);
            suspicion.tick(gap, Time::default() + waited, |_| None);
        }
        waited
    }

    #[test]
    fn a_node_that_ticks_late_is_that_much_more_patient() {
        assert_eq!(patience(TICK, Duration::ZERO), SUSPECT_AFTER);
        assert_eq!(patience(10 * TICK, Duration::ZERO), 10 * SUSPECT_AFTER);
    }

    /// When each of the `silent` peers is suspected, by a node that hears from `talking` others.
    fn suspicions(silent: u64, talking: u64) -> Vec<Duration> {
        suspicions_on(silent, talking, |_| None)
    }

    fn suspicions_on(silent: u64, talking: u64, machine: fn(NodeId) -> Option<IpAddr>) -> Vec<Duration> {
        let (mut suspicion, start, mut times) = (Suspicion::default(), Time::default(), Vec::new());
        (0..silent).for_each(|node| suspicion.expect(NodeId(node), start));
        for now in (1..1000).map(|count| start + TICK * count) {
            (silent..silent + talking).for_each(|node| _ = suspicion.on_heard(NodeId(node), now));
            times.extend(suspicion.tick(TICK, now, machine).suspected.iter().map(|_| now - start));
        }
        times
    }

    #[test]
    fn a_node_that_hears_nobody_waits_three_times_as_long_and_suspects_one_peer_at_a_time() {
        let expected: Vec<_> = (0..100).map(|count| 3 * SUSPECT_AFTER + TICK * count).collect();
        assert_eq!(suspicions(100, 0), expected);
    }

    #[test]
    fn a_few_silent_peers_or_a_small_share_are_suspected_at_once() {
        assert_eq!(suspicions(3, 0), [SUSPECT_AFTER; 3]);
        assert_eq!(suspicions(50, 950), [SUSPECT_AFTER + 3 * TICK; 50]);
    }

    #[test]
    fn so_are_all_the_peers_on_one_other_machine_while_the_rest_answer() {
        let machine = |node: NodeId| Some(IpAddr::from([10, 0, 0, node.0 as u8 / 8]));
        assert_eq!(suspicions_on(8, 8, machine), [SUSPECT_AFTER; 8]);
        assert_eq!(suspicions_on(16, 16, machine), [2 * SUSPECT_AFTER; 16]);
        assert_eq!(suspicions_on(8, 0, machine)[0], 3 * SUSPECT_AFTER);
    }

    /// How long a node that is always behind takes to give up on a peer, whose messages last it this long.
    fn gives_up_after(messages_last: Duration) -> Duration {
        let (mut suspicion, start) = (Suspicion::default(), Time::default());
        suspicion.suspect(NodeId(1), start);
        let mut ticks = (1..2000).map(|count| start + TICK * count);
        let given_up = ticks.find(|&now| {
            if now - start <= messages_last {
                suspicion.on_heard(NodeId(1), now);
            }
            suspicion.note_inbound_lag(LONG_INBOUND_LAG, now);
            suspicion.tick(TICK, now, |_| None);
            suspicion.unproven_for(PRESUME_LOST_AFTER, now).next().is_some()
        });
        given_up.expect("it gives up") - start
    }

    #[test]
    fn inbound_lag_delays_giving_up_on_a_peer_only_while_its_own_messages_are_being_read() {
        assert_eq!(gives_up_after(Duration::ZERO), PRESUME_LOST_AFTER);
        assert_eq!(gives_up_after(PRESUME_LOST_AFTER / 2), PRESUME_LOST_AFTER);
        assert_eq!(gives_up_after(2 * PRESUME_LOST_AFTER), 2 * PRESUME_LOST_AFTER + LONG_INBOUND_LAG);
    }

    #[test]
    fn answers_that_lay_unread_are_no_sign_of_an_overloaded_fleet() {
        for (inbound_lag, is_overloaded) in [(Duration::ZERO, true), (LONG_INBOUND_LAG, false)] {
            let (mut suspicion, start) = (Suspicion::default(), Time::default());
            let (peers, later) = ((0..8).map(NodeId), start + 2 * FRESH);
            peers.clone().for_each(|node| _ = suspicion.suspect(node, start));
            suspicion.note_inbound_lag(inbound_lag, later);
            peers.for_each(|node| _ = suspicion.on_pong(node, later));
            suspicion.tick(TICK, later, |_| None);
            assert_eq!(suspicion.is_fleet_overloaded(later), is_overloaded);
        }
    }

    #[test]
    fn a_heads_word_for_a_peer_that_never_answers_is_not_believed_for_ever() {
        let (mut suspicion, start) = (Suspicion::default(), Time::default());
        suspicion.suspect(NodeId(1), start);
        let given_up = (1..1000).map(|count| start + HEARTBEAT * count).find(|&now| {
            suspicion.on_vouched(NodeId(1), now);
            suspicion.missing_for(PRESUME_LOST_AFTER, now).next().is_some()
        });
        assert!(
            given_up.is_some_and(|at| (LONGEST_CUT..=LONGEST_CUT + HEAD_SILENCE).contains(&(at - start)))
        );
    }

    #[test]
    fn nobody_is_suspected_while_messages_lie_unread() {
        let caught_up = Duration::from_secs(60);
        assert!(patience(TICK, caught_up) >= caught_up + SUSPECT_AFTER);
    }
}
