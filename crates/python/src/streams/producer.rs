//! Sends a generator's items to its worker's node, within the credit that their owner gives.

use std::time::{Duration, Instant};

use pyo3::exceptions::PyOverflowError;
use pyo3::prelude::*;
use tenure_core::{
    Credit, Generator, INLINE_BYTES, ITEMS_LIMIT, Payload, ProducerRequest, Reply, Request, StreamReply,
    StreamRequest,
};

use crate::handle::ObjectRef;
use crate::session::{Session, Unsent};

/// An item that took this long to make is written at once. Quicker ones gather, since a write costs more than they do.
const SLOW_ITEM: Duration = Duration::from_micros(200);

/// The credit is renewed this often, so that a slow generator soon hears if no more items are wanted.
const RENEW_AFTER: Duration = Duration::from_millis(100);

pub struct Producer {
    generator: Generator,
    sent: u32,
    /// So many items include all that are stored or have handles inside. The task must not end before they are accepted.
    must_be_accepted: u32,
    /// The handles inside the last item. Nothing else covers them until it is accepted.
    inner: Vec<Py<ObjectRef>>,
    credit: Credit,
    last_sent: Instant,
    last_asked: Instant,
}

impl Producer {
    pub fn new(generator: Generator) -> Self {
        let ((sent, must_be_accepted, inner), now) = (Default::default(), Instant::now());
        let credit = if let Generator::Call(_) = generator { Credit::OF_NEW_CALL } else { Credit::default() };
        Self { generator, sent, must_be_accepted, inner, credit, last_sent: now, last_asked: now }
    }

    /// Whether `await_credit` would return true at once.
    pub fn has_credit(&self) -> bool {
        self.sent < self.credit.limit
            && self.inner.is_empty()
            && self.last_sent < self.last_asked + RENEW_AFTER
    }

    /// Waits until the generator may make its next item, and lends the task's CPU meanwhile. False if no more are wanted.
    pub fn await_credit(&mut self, py: Python<'_>, session: &Session) -> PyResult<bool> {
        while !self.has_credit() {
            self.ask(py, session, if self.inner.is_empty() { 0 } else { self.sent })?;
            self.inner.clear();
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
        if self.sent == ITEMS_LIMIT {
            return Err(PyOverflowError::new_err(format!(
                "A generator may yield at most {ITEMS_LIMIT} items."
            )));
        }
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
        if is_urgent {
            py.detach(|| session.channel.flush());
        }
        (self.inner, self.last_sent) = (if has_handles { inner } else { Vec::new() }, Instant::now());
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
        (self.credit, self.last_asked) = (credit, Instant::now());
        Ok(())
    }

    fn request(&self, request: ProducerRequest) -> Request {
        Request::Stream(StreamRequest::Producer(self.generator, request))
    }
}
