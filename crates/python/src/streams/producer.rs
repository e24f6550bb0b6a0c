//! Sends a generator's items to its worker's node, within the credit that their owner gives.

use std::time::{Duration, Instant};

use pyo3::prelude::*;
use tenure_core::{
    Credit, INLINE_BYTES, Payload, ProducerRequest, Reply, Request, StreamReply, StreamRequest, TaskId,
};

use crate::disruption::{self, Disruption};
use crate::session::{Session, Unsent};

/// An item that took this long to make is written at once. Quicker ones gather, since a write costs more than they do.
const SLOW_ITEM: Duration = Duration::from_micros(200);

pub struct Producer {
    task: TaskId,
    sent: u32,
    /// So many items include all that are stored or have handles inside. The task must not end before they are accepted.
    must_be_accepted: u32,
    credit: Credit,
    last_sent: Instant,
}

impl Producer {
    pub fn new(task: TaskId) -> Self {
        Self { task, sent: 0, must_be_accepted: 0, credit: Credit::default(), last_sent: Instant::now() }
    }

    pub fn sent(&self) -> u32 {
        self.sent
    }

    /// Waits until the generator may make its next item, and lends the task's CPU meanwhile. False if no more are wanted.
    pub fn await_credit(&mut self, py: Python<'_>, session: &Session) -> PyResult<bool> {
        while self.sent >= self.credit.limit {
            self.ask(py, session, 0)?;
            if self.sent < self.credit.limit {
                break;
            }
            if self.credit.is_final {
                return Ok(false);
            }
            session.channel.read(py, None, |id| self.request(ProducerRequest::AwaitCredit(id)))?;
        }
        Ok(true)
    }

    pub fn send(
        &mut self,
        py: Python<'_>,
        session: &Session,
        item: Unsent,
        loaded_names: bool,
    ) -> PyResult<()> {
        let (item, inner) = item.send();
        let is_inline = matches!(&item.payload, Payload::Bytes(bytes) if (bytes.len() as u64) < INLINE_BYTES);
        let has_handles = !item.inner.is_empty();
        // The channel bounds its queue by requests and not by bytes, so a larger item must not wait there either.
        let is_urgent = !is_inline || self.last_sent.elapsed() >= SLOW_ITEM;
        if is_urgent {
            session.channel.cork();
        }
        session.channel.post_paced(py, self.request(ProducerRequest::Yield { item, loaded_names }));
        self.sent += 1;
        if has_handles || !is_inline {
            self.must_be_accepted = self.sent;
        }
        // Nothing else covers the handles on their way. And after a fault, the node may want no more items.
        if has_handles || disruption::has_had(Disruption::Passing) || disruption::has_had(Disruption::Fault) {
            self.ask(py, session, self.must_be_accepted)?;
        } else if is_urgent {
            py.detach(|| session.channel.flush());
        }
        drop(inner);
        self.last_sent = Instant::now();
        Ok(())
    }

    /// Call it before the task ends, however it does.
    pub fn finish(&mut self, py: Python<'_>, session: &Session) -> PyResult<()> {
        if self.credit.accepted < self.must_be_accepted {
            self.ask(py, session, self.must_be_accepted)?;
        }
        Ok(())
    }

    fn ask(&mut self, py: Python<'_>, Session { channel, .. }: &Session, accepted: u32) -> PyResult<()> {
        channel.check_open()?;
        let request = channel.new_request();
        channel.cork();
        channel.post(self.request(ProducerRequest::AskCredit { request, accepted }));
        let reply = channel.answer(py, request, None)?;
        let Reply::Stream(_, StreamReply::Credit(credit)) = reply else {
            unreachable!("{reply:?} is no credit")
        };
        self.credit = credit;
        Ok(())
    }

    fn request(&self, request: ProducerRequest) -> Request {
        Request::Stream(StreamRequest::Producer(self.task, request))
    }
}
