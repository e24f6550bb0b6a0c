//! The messages that have yet to be handed to the links, and when each peer's batch is due.
//!
//! **A peer's messages keep their order.** One that cannot wait takes all the earlier ones along, so pings, give-ups and
//! the answers to requests are never delayed here, and never overtake anything here either.
//!
//! What may wait is listed in [`Patience`]. Work waits only while that costs nothing, so the end of a job is not delayed.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::beat::Beats;
use crate::timing::{PING_AFTER, TICK};
use crate::{Message, NodeId, Outcome, Output, Time};

/// How long a message may wait for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Patience {
    None,
    /// An attempt waits up to its submitter's beat, while the driver keeps submitting and no task lacks a node.
    Attempt,
    /// A runner's report waits up to the submitter's beat, while that submitter's attempts keep all the runner's CPUs busy.
    Report,
    /// Nobody is waiting for news. It waits for another message, up to [`NEWS_BEATS`] of either end, and at least this long.
    News(Duration),
}

const NEWS_BEATS: u32 = 6;

/// With no beat, news waits this long on a node that has lately sent something. A quieter one would wake only to send it.
const GATHER_FOR: Duration = Duration::from_millis(20);

/// A store that is to free some small copies is told along with the next message, which is usually a ping or a lease
/// at the latest if it has tasks of this node's.
pub(crate) const FREE_WITHIN: Duration = PING_AFTER.saturating_add(TICK.saturating_mul(2));

/// A batch is due once it has so many messages, or is about so many bytes, whose memory is better used again while it is warm.
const FULL_MESSAGES: usize = 16;
const FULL_BYTES: u64 = 512 << 10;

/// Under a beat, a batch holds this many times as much.
const FULLER_UNDER_A_BEAT: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    pub beats: Beats,
    batches: FxHashMap<NodeId, Batch>,
    /// When each batch that is still gathering is due. A driver may have one for every node of the fleet.
    agenda: BTreeSet<(Time, NodeId)>,
    /// The nodes whose batches are due.
    due: Vec<NodeId>,
    /// The nodes whose gathering batches have attempts, and those whose batches have reports.
    with_attempts: BTreeSet<NodeId>,
    with_reports: BTreeSet<NodeId>,
    last_sent: Time,
}

#[derive(Clone, Debug, Default)]
struct Batch {
    messages: Vec<Message>,
    /// `None` once it is due.
    gathers_until: Option<Time>,
    /// Of the values that its messages are about.
    bytes: u64,
}

impl Patience {
    /// That of a message whose sender says nothing else, and the size of the values that it is about.
    pub fn of(message: &Message) -> (Self, u64) {
        // The runner keeps something for any other output until its owner has answered.
        let is_plain = |output: &Output| output.inner.is_empty() && output.doubt.is_none();
        match message {
            Message::Run(attempt) if attempt.supervision.is_none() && !attempt.is_backup => {
                (Self::Attempt, 0)
            }
            Message::RunStretch(_) => (Self::Attempt, 0),
            Message::Ended { outcome: Outcome::Returned { outputs, .. }, .. }
            | Message::StepsEnded { outcome: Outcome::Returned { outputs, .. }, .. }
                if outputs.iter().all(is_plain) =>
            {
                (Self::Report, outputs.iter().map(Output::stored_bytes).sum())
            }
            Message::Load(_) | Message::StepsReturned(_) => (Self::Report, 0),
            _ => (Self::None, 0),
        }
    }
}

impl Outbox {
    pub fn new(now: Time) -> Self {
        Self { last_sent: now, ..Self::default() }
    }

    /// The patience of news that is worth gathering even without a beat.
    pub fn unhurried(&self, now: Time) -> Patience {
        Patience::News(if now - self.last_sent > GATHER_FOR { Duration::ZERO } else { GATHER_FOR })
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.batches.contains_key(&node)
    }

    /// `bytes` is the size of the values that the message is about.
    pub fn push(&mut self, to: NodeId, message: Message, (patience, bytes): (Patience, u64), now: Time) {
        let batch = self.batches.entry(to).or_default();
        let is_new = batch.messages.is_empty();
        batch.messages.push(message);
        batch.bytes += bytes;
        if !is_new && batch.gathers_until.is_none() {
            return;
        }
        let peers_beat = self.beats.of_peer(to);
        let beat = self.beats.own().max(peers_beat);
        let wait = match patience {
            Patience::None => Duration::ZERO,
            Patience::Attempt => self.beats.wait_for_more_attempts(to, now),
            Patience::Report => peers_beat,
            Patience::News(least) => least.max(beat * NEWS_BEATS),
        };
        let scale = if beat.is_zero() { 1 } else { FULLER_UNDER_A_BEAT };
        let is_full =
            batch.messages.len() >= FULL_MESSAGES * scale || batch.bytes >= FULL_BYTES * scale as u64;
        if is_full || wait.is_zero() {
            return if is_new { self.due.push(to) } else { self.hurry(to) };
        }
        if is_new || Some(now + wait) < batch.gathers_until {
            if let Some(later) = batch.gathers_until.replace(now + wait) {
                self.agenda.remove(&(later, to));
            }
            self.agenda.insert((now + wait, to));
        }
        match patience {
            Patience::Attempt => _ = self.with_attempts.insert(to),
            Patience::Report => _ = self.with_reports.insert(to),
            Patience::None | Patience::News(_) => {}
        }
    }

    /// Makes due whatever is gathering for the node.
    pub fn hurry(&mut self, node: NodeId) {
        if self.stop_gathering(node) {
            self.due.push(node);
        }
    }

    /// Makes due the work whose waiting would no longer be free. `is_busy_for` is asked about each submitter that is owed a report.
    pub fn hurry_work(&mut self, has_unplaced_tasks: bool, is_busy_for: impl Fn(NodeId) -> bool) {
        let mut nodes: Vec<_> =
            self.with_reports.iter().copied().filter(|&node| !is_busy_for(node)).collect();
        if has_unplaced_tasks || self.beats.submissions_end().is_none() {
            nodes.extend(&self.with_attempts);
        }
        nodes.into_iter().for_each(|node| self.hurry(node));
    }

    /// Takes the batches that are due, for those nodes that `can_send` accepts.
    pub fn take_due(&mut self, now: Time, can_send: impl Fn(NodeId) -> bool) -> Vec<(NodeId, Vec<Message>)> {
        while let Some(&(_, node)) = self.agenda.first().filter(|(until, _)| *until <= now) {
            self.hurry(node);
        }
        self.due.sort_unstable();
        let take = |node| {
            let mut messages = self.batches.remove(&node).expect("it is due").messages;
            messages.splice(..0, self.beats.on_write(node, messages.len(), now));
            self.last_sent = now;
            (node, messages)
        };
        self.due.extract_if(.., |node| can_send(*node)).map(take).collect()
    }

    /// When a batch may next be due.
    pub fn next_due(&self) -> Option<Time> {
        let pause = self.beats.submissions_end().filter(|_| !self.with_attempts.is_empty());
        self.agenda.first().map(|&(until, _)| until).into_iter().chain(pause).min()
    }

    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.batches.keys().copied().collect()
    }

    pub fn discard(&mut self, node: NodeId) {
        if !self.stop_gathering(node) {
            self.due.retain(|&it| it != node);
        }
        self.batches.remove(&node);
    }

    /// Returns whether the node had a batch that was gathering.
    fn stop_gathering(&mut self, node: NodeId) -> bool {
        let Some(until) = self.batches.get_mut(&node).and_then(|it| it.gathers_until.take()) else {
            return false;
        };
        self.agenda.remove(&(until, node));
        self.with_attempts.remove(&node);
        self.with_reports.remove(&node);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;
    use crate::{AttemptId, Load};

    const OWNER: NodeId = NodeId(1);

    fn with_report() -> Outbox {
        let mut outbox = Outbox::default();
        outbox.beats.on_told(OWNER, 100);
        push(&mut outbox, Message::Load(Load::default()));
        outbox
    }

    fn push(outbox: &mut Outbox, message: Message) {
        let patience = Patience::of(&message);
        outbox.push(OWNER, message, patience, at_ms(0));
    }

    fn sent_at(outbox: &mut Outbox, ms: u64) -> Vec<Message> {
        outbox.take_due(at_ms(ms), |_| true).into_iter().flat_map(|(_, messages)| messages).collect()
    }

    #[test]
    fn a_report_waits_for_one_beat_or_until_a_cpu_is_idle() {
        let (mut busy, mut idle) = (with_report(), with_report());
        busy.hurry_work(false, |_| true);
        idle.hurry_work(false, |_| false);
        assert_eq!([99, 100].map(|ms| sent_at(&mut busy, ms).len()), [0, 1]);
        assert_eq!(sent_at(&mut idle, 0).len(), 1);
    }

    #[test]
    fn a_message_that_cannot_wait_takes_the_earlier_ones_along() {
        let lease = Message::Lease { granted: at_ms(0), lags_ms: Vec::new(), has_many_runners: false };
        for message in [Message::Ping, Message::Pong, Message::GiveUp(AttemptId(1)), lease] {
            let mut outbox = with_report();
            push(&mut outbox, message.clone());
            assert_eq!(sent_at(&mut outbox, 0), [Message::Load(Load::default()), message]);
            assert_eq!(outbox.next_due(), None);
        }
    }
}
