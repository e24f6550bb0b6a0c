//! Numbering, acknowledging and resending, with no sockets or clock.
//!
//! Batches are cut into numbered segments, which are kept until acknowledged and sent again from the
//! oldest on each new connection. The receiver takes only the number that it expects. So however
//! connections come and go, each batch is delivered once, whole and in order with the others of its [`Class`].
//!
//! A segment gets its number only when it is first sent, so an urgent batch overtakes all that is still waiting. It uses the same
//! connection and the same numbers, so it gets through only while the other segments do.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::batch;
use crate::frame::Violation;

/// Small, so that acknowledgements show progress even through a huge batch on a slow network.
pub const SEGMENT_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// How many segments the sender has received.
    pub ack: u64,
    /// What the payload is, unless this only acknowledges.
    pub segment: Option<Segment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub number: u64,
    pub ends_batch: bool,
    pub class: Class,
}

/// Whether a batch's messages are [urgent](tenure_core::Message::is_urgent).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Urgent,
    Ordinary,
}

/// One end's books for one link.
#[derive(Debug, Default)]
pub struct Ledger {
    /// For each class, the batches that have yet to be cut into segments. The first may have lost its start.
    waiting: [VecDeque<Bytes>; 2],
    unacked: VecDeque<(Segment, Bytes)>,
    /// How many of `unacked` have gone out on the current connection.
    sent: usize,
    acked: u64,
    received: u64,
    /// For each class, the start of a batch whose end has yet to come.
    partial: [Vec<u8>; 2],
    /// What has arrived since an acknowledgement last went out.
    owed_bytes: Option<usize>,
}

impl Ledger {
    pub fn push(&mut self, class: Class, batch: Bytes) {
        self.waiting[class as usize].push_back(batch);
    }

    /// There is a new connection, and whatever went out on the last may have been lost.
    pub fn rewind(&mut self) {
        self.sent = 0;
    }

    /// The next segment to send. It carries an acknowledgement too.
    pub fn next_segment(&mut self) -> Option<(Header, &[u8])> {
        if self.sent == self.unacked.len() {
            self.cut_segment(Class::Urgent).or_else(|| self.cut_segment(Class::Ordinary))?;
        }
        let (segment, bytes) = self.unacked.get(self.sent)?;
        self.sent += 1;
        self.owed_bytes = None;
        Some((Header { ack: self.received, segment: Some(*segment) }, bytes))
    }

    pub fn bare_ack(&mut self) -> Header {
        self.owed_bytes = None;
        Header { ack: self.received, segment: None }
    }

    /// Takes a frame from any connection, old or new, and returns the batch that it completes.
    ///
    /// A batch that cannot be decoded is never acknowledged, so it is not skipped in silence.
    pub fn receive<Batch>(
        &mut self,
        header: Header,
        payload: &[u8],
        decode: impl FnOnce(&[u8]) -> Result<Batch, Violation>,
    ) -> Result<Option<Batch>, Violation> {
        self.strike_acked(header.ack)?;
        let Some(segment) = header.segment else { return Ok(None) };
        if segment.number > self.received {
            return Err(Violation::Unexpected("a segment was skipped"));
        }
        // A repeat is owed an acknowledgement too, since the first may have been lost.
        *self.owed_bytes.get_or_insert(0) += payload.len();
        if segment.number < self.received {
            return Ok(None);
        }
        let partial = &mut self.partial[segment.class as usize];
        if partial.len() + payload.len() > batch::LIMIT_BYTES {
            return Err(Violation::TooLong(partial.len() + payload.len()));
        }
        let batch = match (segment.ends_batch, partial.len()) {
            (true, 0) => Some(decode(payload)?),
            (true, len) => {
                partial.extend_from_slice(payload);
                let batch = decode(partial).inspect_err(|_| partial.truncate(len))?;
                *partial = Vec::new();
                Some(batch)
            }
            (false, _) => {
                partial.extend_from_slice(payload);
                None
            }
        };
        self.received += 1;
        Ok(batch)
    }

    pub fn acked(&self) -> u64 {
        self.acked
    }

    pub fn awaits_ack(&self) -> bool {
        !self.unacked.is_empty() || self.has_unsent()
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.unacked.len() || self.waiting.iter().any(|batches| !batches.is_empty())
    }

    /// `None` if no acknowledgement is owed.
    pub fn owed_bytes(&self) -> Option<usize> {
        self.owed_bytes
    }

    fn cut_segment(&mut self, class: Class) -> Option<()> {
        let batches = &mut self.waiting[class as usize];
        let batch = batches.front_mut()?;
        let bytes = batch.split_to(batch.len().min(SEGMENT_BYTES));
        let ends_batch = batch.is_empty();
        if ends_batch {
            batches.pop_front();
        }
        let number = self.acked + self.unacked.len() as u64;
        self.unacked.push_back((Segment { number, ends_batch, class }, bytes));
        Some(())
    }

    fn strike_acked(&mut self, ack: u64) -> Result<(), Violation> {
        let newly = ack.saturating_sub(self.acked);
        if newly > self.unacked.len() as u64 {
            return Err(Violation::Unexpected("a segment was acknowledged before it was sent"));
        }
        self.unacked.drain(..newly as usize);
        self.sent = self.sent.saturating_sub(newly as usize);
        self.acked += newly;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Step {
        Push(usize),
        Send,
        Ack,
        /// Hands the other end the next frame on one of this end's connections, however old.
        Deliver(usize),
        Reconnect,
    }

    #[derive(Default)]
    struct End {
        ledger: Ledger,
        /// What it has written to each connection that it has had. What is never delivered is lost.
        connections: Vec<VecDeque<(Header, Bytes)>>,
        pushed: Vec<Bytes>,
        delivered: Vec<Bytes>,
    }

    impl End {
        fn take(&mut self, step: Step, other: &mut Self) {
            let newest = self.connections.len().saturating_sub(1);
            match step {
                Step::Push(len) => {
                    self.pushed.push((0..len).map(|at| (at / 251 + self.pushed.len()) as u8).collect());
                    self.ledger.push(class_of(len), self.pushed.last().unwrap().clone());
                }
                Step::Send => {
                    let frame =
                        self.ledger.next_segment().map(|(header, bytes)| (header, bytes.to_vec().into()));
                    self.connections[newest].extend(frame);
                }
                Step::Ack if self.ledger.owed_bytes().is_none() => {}
                Step::Ack => self.connections[newest].push_back((self.ledger.bare_ack(), Bytes::new())),
                Step::Deliver(age) => {
                    if let Some((header, bytes)) = self.connections[newest.saturating_sub(age)].pop_front() {
                        other.delivered.extend(other.ledger.receive(header, &bytes, copy).unwrap());
                    }
                }
                Step::Reconnect => {
                    self.connections.push(VecDeque::new());
                    self.ledger.rewind();
                }
            }
        }
    }

    fn class_of(len: usize) -> Class {
        if len % 2 == 1 { Class::Urgent } else { Class::Ordinary }
    }

    /// The order within each class is kept.
    fn by_class(batches: &[Bytes]) -> (Vec<&Bytes>, Vec<&Bytes>) {
        batches.iter().partition(|batch| class_of(batch.len()) == Class::Urgent)
    }

    fn copy(batch: &[u8]) -> Result<Bytes, Violation> {
        Ok(Bytes::copy_from_slice(batch))
    }

    fn step() -> impl Strategy<Value = Step> {
        prop_oneof![
            2 => prop_oneof![0..9usize, Just(SEGMENT_BYTES), 2 * SEGMENT_BYTES + 1..2 * SEGMENT_BYTES + 3].prop_map(Step::Push),
            5 => Just(Step::Send),
            1 => Just(Step::Ack),
            4 => Just(Step::Deliver(0)),
            2 => (1..3usize).prop_map(Step::Deliver),
            1 => Just(Step::Reconnect),
        ]
    }

    proptest! {
        #[test]
        fn batches_arrive_once_and_in_order_across_any_reconnects(
            steps in prop::collection::vec((any::<bool>(), step()), 0..200),
        ) {
            let (mut a, mut b) = (End::default(), End::default());
            let both = |step| [(true, step), (false, step)];
            let healing = [Step::Send, Step::Ack, Step::Deliver(0), Step::Deliver(0)].repeat(600);
            let script = (both(Step::Reconnect).into_iter().chain(steps))
                .chain(both(Step::Reconnect))
                .chain(healing.into_iter().flat_map(both));
            for (by_a, step) in script {
                if by_a { a.take(step, &mut b) } else { b.take(step, &mut a) }
            }
            prop_assert!(by_class(&a.pushed) == by_class(&b.delivered));
            prop_assert!(by_class(&b.pushed) == by_class(&a.delivered));
            prop_assert!(!a.ledger.awaits_ack() && !b.ledger.awaits_ack());
        }
    }

    #[test]
    fn a_batch_that_cannot_be_decoded_is_refused_and_stays_owed() {
        let header = |number, ends_batch| Header {
            ack: 0,
            segment: Some(Segment { number, ends_batch, class: Class::Ordinary }),
        };
        let refuse = |_: &[u8]| Err::<(), _>(Violation::Unexpected("garbage"));
        let mut ledger = Ledger::default();
        assert_eq!(ledger.receive(header(0, false), b"sta", refuse), Ok(None));
        assert!(ledger.receive(header(1, true), b"xx", refuse).is_err());
        assert_eq!(ledger.bare_ack().ack, 1);
        assert_eq!(ledger.receive(header(1, true), b"rt", copy), Ok(Some("start".into())));
    }

    #[test]
    fn an_urgent_batch_overtakes_the_rest_of_one_that_has_begun() {
        let (mut sender, mut receiver, mut arrived) = (Ledger::default(), Ledger::default(), Vec::new());
        sender.push(Class::Ordinary, vec![0; 3 * SEGMENT_BYTES].into());
        while let Some((header, payload)) = sender.next_segment() {
            arrived.push(receiver.receive(header, payload, |batch| Ok(batch.len())).unwrap());
            if arrived.len() == 1 {
                sender.push(Class::Urgent, "ping".into());
            }
        }
        assert_eq!(arrived, [None, Some(4), None, Some(3 * SEGMENT_BYTES)]);
    }

    #[test]
    fn numbers_from_the_future_are_refused() {
        let segment = Some(Segment { number: 1, ends_batch: true, class: Class::Ordinary });
        for header in [Header { ack: 0, segment }, Header { ack: u64::MAX, segment: None }] {
            assert!(Ledger::default().receive(header, &[], copy).is_err());
        }
    }
}
