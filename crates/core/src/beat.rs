//! How long messages may gather on a link, because one of its ends is busy. That time is the link's *beat*.
//!
//! A read or a write costs a node far more than a message does. So a node that has many of them, on many links, sets a beat
//! and tells it to each peer along with its next batch. A quiet node has none. The `outbox` decides what waits for a beat.
//!
//! No promise depends on the beat. It only delays messages, as a slow network may.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Message, NodeId, Request, Time};

/// Twice this is less than [`PING_AFTER`](crate::timing::PING_AFTER), so a round trip that waits both ways needs no ping.
const LONGEST_BEAT: Duration = Duration::from_millis(100);

/// The beat is the longest, halved at most this often. A shorter one would gather no more than a turn of the loop does.
const MOST_HALVINGS: u32 = 4;

/// When a node counts as busy. The simulator lowers the limits, since its clusters are small.
#[derive(Clone, Copy, Debug)]
pub struct BeatRule {
    /// Traffic is counted over periods of this length.
    pub period: Duration,
    /// The beat begins at so many reads and writes in a period, and lasts while a period has so many messages.
    pub busy_count: u64,
    /// The beat is up to this long for each link in use.
    pub per_link: Duration,
    /// A driver's run of submissions has ended once it has paused for this long.
    pub longest_pause: Duration,
}

impl Default for BeatRule {
    /// 4,000 reads and writes a second take up to a fifth of a driver's loop.
    fn default() -> Self {
        Self {
            period: Duration::from_millis(200),
            busy_count: 800,
            per_link: Duration::from_micros(250),
            longest_pause: Duration::from_millis(5),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Beats {
    pub rule: BeatRule,
    own: Duration,
    period: Period,
    links: FxHashMap<NodeId, Link>,
    /// When the driver made the first and the latest call of a run that it has not interrupted to wait.
    submissions: Option<(Time, Time)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    began: Time,
    batches: u64,
    messages: u64,
    links: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Link {
    /// This node's beat as the peer knows it, and the peer's.
    told: Duration,
    heard: Duration,
    last_used: Option<Time>,
    last_written: Option<Time>,
}

impl Beats {
    pub fn own(&self) -> Duration {
        self.own
    }

    pub fn of_peer(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| link.heard)
    }

    pub fn on_told(&mut self, node: NodeId, beat_ms: u8) {
        self.links.entry(node).or_default().heard = Duration::from_millis(beat_ms.into()).min(LONGEST_BEAT);
    }

    pub fn on_read(&mut self, node: NodeId, messages: usize, now: Time) {
        self.count(node, messages, now);
    }

    /// Returns the message that tells the peer of a new beat.
    pub fn on_write(&mut self, node: NodeId, messages: usize, now: Time) -> Option<Message> {
        let (own, link) = (self.own, self.count(node, messages, now));
        link.last_written = Some(now);
        (std::mem::replace(&mut link.told, own) != own).then(|| Message::Beat { ms: own.as_millis() as u8 })
    }

    /// One of the two nodes has died.
    pub fn forget(&mut self, node: NodeId) {
        self.links.remove(&node);
    }

    pub fn on_drivers_request(&mut self, request: &Request, now: Time) {
        match request {
            Request::Submit(..) => self.submissions = Some((self.submissions.map_or(now, |it| it.0), now)),
            Request::Get { .. } | Request::Wait { .. } | Request::Watch { .. } | Request::Block(_) => {
                self.submissions = None
            }
            _ => {}
        }
    }

    /// When the driver's run of submissions ends, unless it makes another.
    pub fn submissions_end(&self) -> Option<Time> {
        self.submissions.map(|(_, latest)| latest + self.rule.longest_pause)
    }

    /// How long the driver's run of submissions has lasted.
    pub fn submitting_for(&self, now: Time) -> Duration {
        self.submissions.map_or(Duration::ZERO, |(first, _)| now - first)
    }

    /// How long an attempt may wait for others that the driver has yet to submit. A node's first of a run does not wait, and no
    /// later one waits for longer than the run has lasted, so a short run is hardly delayed.
    pub fn wait_for_more_attempts(&self, node: NodeId, now: Time) -> Duration {
        let Some((first, _)) = self.submissions.filter(|_| !self.own.is_zero()) else {
            return Duration::ZERO;
        };
        let has_been_sent_some = self.links.get(&node).is_some_and(|link| link.last_written >= Some(first));
        if has_been_sent_some { self.own.min(now - first) } else { Duration::ZERO }
    }

    /// Call it on every poll. The beat grows as soon as the load does, and shrinks only at the end of a period.
    pub fn review(&mut self, now: Time) {
        let (Period { began, batches, messages, links }, rule) = (self.period, self.rule);
        // A beat makes batches rare, so their number cannot show when it is no longer needed.
        let is_busy = if self.own.is_zero() { batches } else { messages } >= rule.busy_count;
        let beats =
            (0..=MOST_HALVINGS).map(|it| Duration::from_millis(LONGEST_BEAT.as_millis() as u64 >> it));
        let wanted = beats.filter(|_| is_busy).find(|&it| it <= rule.per_link * links).unwrap_or_default();
        self.own = self.own.max(wanted);
        if now - began >= rule.period {
            self.own = if now - began < 2 * rule.period { wanted } else { Duration::ZERO };
            self.period = Period { began: now, ..Period::default() };
        }
        if self.submissions_end().is_some_and(|end| end <= now) {
            self.submissions = None;
        }
    }

    fn count(&mut self, node: NodeId, messages: usize, now: Time) -> &mut Link {
        let (period, link) = (&mut self.period, self.links.entry(node).or_default());
        period.links += u32::from(link.last_used.replace(now) < Some(period.began));
        (period.batches, period.messages) = (period.batches + 1, period.messages + messages as u64);
        link
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    /// The beat after each period, given how many links it uses, how many batches it has, and how many messages each of those has.
    fn beats_ms(periods: &[(u64, u64, usize)]) -> Vec<u128> {
        let mut beats = Beats::default();
        let after = |(number, &(links, batches, messages)): (u64, &(u64, u64, usize))| {
            (0..batches).for_each(|it| beats.on_read(NodeId(it % links), messages, at_ms(200 * number + 1)));
            beats.review(at_ms(200 * (number + 1)));
            beats.own().as_millis()
        };
        (0..).zip(periods).map(after).collect()
    }

    #[test]
    fn only_many_batches_on_many_links_begin_a_beat() {
        assert_eq!(beats_ms(&[(8, 50_000, 1), (700, 700, 50), (32, 900, 1), (900, 900, 1)]), [0, 0, 6, 100]);
    }

    #[test]
    fn it_lasts_while_there_are_many_messages() {
        assert_eq!(beats_ms(&[(900, 900, 1), (500, 500, 9), (500, 500, 1)]), [100, 100, 0]);
    }

    #[test]
    fn a_peer_is_told_of_each_change_once() {
        let (mut beats, peer) = (Beats::default(), NodeId(1));
        assert_eq!(beats.on_write(peer, 1, at_ms(0)), None);
        (0..900).for_each(|node| beats.on_read(NodeId(node), 1, at_ms(1)));
        beats.review(at_ms(2));
        assert_eq!(
            [3, 4].map(|ms| beats.on_write(peer, 1, at_ms(ms))),
            [Some(Message::Beat { ms: 100 }), None]
        );
        beats.review(at_ms(1000));
        assert_eq!(beats.on_write(peer, 1, at_ms(1000)), Some(Message::Beat { ms: 0 }));
    }
}
