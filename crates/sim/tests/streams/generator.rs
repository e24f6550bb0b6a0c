//! A generator, and a worker that runs such tasks as the real one does.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{
    Assignment, Blob, Checksum, Credit, Digest, Ending, INLINE_BYTES, Payload, ProducerRequest, Request,
    RequestId, Sealed, StreamRequest, TaskId, Time,
};

#[derive(Clone, Copy, Debug)]
pub struct Generator {
    pub length: u32,
    pub backpressure: Option<NonZeroU32>,
    /// From this item on, each attempt yields other values. It is the length if the generator is deterministic.
    pub random_from: u32,
    pub raises: bool,
    pub is_doubted: bool,
    stored_every: u32,
    pace: Duration,
}

impl Generator {
    pub fn draw(rng: &mut Rng) -> Self {
        let length = rng.u32(0..60);
        Self {
            length,
            backpressure: NonZeroU32::new(rng.u32(0..3) * rng.u32(1..4)),
            random_from: if rng.u8(0..4) == 0 { rng.u32(0..=length) } else { length },
            raises: rng.u8(0..5) == 0,
            is_doubted: rng.u8(0..4) == 0,
            stored_every: rng.u32(1..4),
            pace: Duration::from_millis(rng.u64(0..2) << rng.u32(0..9)),
        }
    }

    /// A value has its item's index in its low half. The high half is zero, or else tells attempts apart.
    fn item(&self, index: u32, attempt: u32) -> Sealed {
        let value = u64::from(if index < self.random_from { 0 } else { attempt }) << 32 | u64::from(index);
        let size = if index.is_multiple_of(self.stored_every) { INLINE_BYTES as usize } else { 8 };
        Sealed { doubt: self.is_doubted.then(|| "a type".into()), ..sealed(value, size) }
    }
}

fn sealed(value: u64, size: usize) -> Sealed {
    let payload = Payload::Bytes(Blob::from(value.to_le_bytes().repeat(size / 8)));
    let (checksum, digest) = (Checksum(value), Digest(value));
    Sealed { payload, checksum, digest, opaque_type: None, doubt: None, inner: Vec::new() }
}

#[derive(Default)]
pub struct Worker {
    pub claimed: u64,
    pub line: VecDeque<Assignment>,
    pub running: Option<Attempt>,
}

pub struct Attempt {
    pub task: TaskId,
    pub credit: Credit,
    /// `None` while it waits for an answer.
    pub wakes_at: Option<Time>,
    pub sent: u32,
    generator: Generator,
    number: u32,
    must_be_accepted: u32,
    has_just_asked: bool,
}

impl Attempt {
    pub fn new(task: TaskId, generator: Generator, number: u32, now: Time) -> Self {
        let (credit, sent, must_be_accepted, has_just_asked) = Default::default();
        Self { task, credit, wakes_at: Some(now), sent, generator, number, must_be_accepted, has_just_asked }
    }

    pub fn next_request(&mut self, request: RequestId, now: Time) -> Request {
        let has_credit = self.sent < self.credit.limit;
        let has_just_asked = std::mem::replace(&mut self.has_just_asked, true);
        let is_over = if has_credit {
            self.sent == self.generator.length
        } else {
            has_just_asked && self.credit.is_final
        };
        self.wakes_at = None;
        let request = if is_over && self.credit.accepted >= self.must_be_accepted {
            return Request::Done(if has_credit && self.generator.raises {
                Ending::Raised { summary: Blob::default(), exception: None, retry: false }
            } else {
                Ending::Returned {
                    outputs: vec![sealed(0, 8)],
                    loaded_names: false,
                    variation: Default::default(),
                    ran_us: 100,
                    build_us: 0,
                }
            });
        } else if is_over {
            ProducerRequest::AskCredit { request, accepted: self.must_be_accepted }
        } else if has_credit {
            let item = self.generator.item(self.sent, self.number);
            if self.sent.is_multiple_of(self.generator.stored_every) {
                self.must_be_accepted = self.sent + 1;
            }
            (self.sent, self.wakes_at, self.has_just_asked) =
                (self.sent + 1, Some(now + self.generator.pace), false);
            ProducerRequest::Yield { item, loaded_names: false }
        } else if has_just_asked {
            self.has_just_asked = false;
            ProducerRequest::AwaitCredit(request)
        } else {
            ProducerRequest::AskCredit { request, accepted: 0 }
        };
        Request::Stream(StreamRequest::Producer(tenure_core::Generator::Task(self.task), request))
    }
}
