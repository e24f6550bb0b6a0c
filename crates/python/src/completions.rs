//! Handles in the order in which they become ready. Each is one `Watch`, so none costs more for the rest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use tenure_core::{ReadMode, Reply, Request, RequestId};

use crate::channel::{Channel, SIGNAL_CHECK, StreamId, Topic};
use crate::handle::ObjectRef;
use crate::reads;

/// It holds each handle from `add` until `take` returns it.
#[pyclass(module = "tenure._native")]
pub struct Completions {
    channel: Arc<Channel>,
    stream: StreamId,
    fetch: bool,
    pending: FxHashMap<RequestId, Py<ObjectRef>>,
}

impl Completions {
    pub fn new(channel: &Arc<Channel>, fetch: bool) -> Self {
        Self {
            channel: Arc::clone(channel),
            stream: channel.new_request(),
            fetch,
            pending: FxHashMap::default(),
        }
    }

    fn receive(&self, py: Python<'_>, deadline: Option<Instant>) -> PyResult<Option<Reply>> {
        loop {
            py.check_signals()?;
            let remaining = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let slice = remaining.unwrap_or(SIGNAL_CHECK).clamp(Duration::from_micros(1), SIGNAL_CHECK);
            let answer = py.detach(|| self.channel.receive(Topic::Stream(self.stream), Some(slice)))?;
            if answer.is_some() || remaining == Some(Duration::ZERO) {
                return Ok(answer);
            }
        }
    }

    fn take_handle(&mut self, answer: Option<Reply>) -> Option<Py<ObjectRef>> {
        let answer = answer?;
        let Reply::Waited { request, .. } = answer else { unreachable!("{answer:?} answers a Wait") };
        self.pending.remove(&request)
    }
}

#[pymethods]
impl Completions {
    fn add(&mut self, py: Python<'_>, handle: Py<ObjectRef>) -> PyResult<()> {
        self.channel.check_open()?;
        let (mention, request, mailbox) =
            (handle.get().mention()?, self.channel.new_request(), self.channel.mailbox());
        mailbox.route(request, self.stream);
        self.pending.insert(request, handle);
        match mention.live() {
            Some(result) => {
                let mode = ReadMode::Wait { fetch: self.fetch };
                self.channel.post_paced(py, Request::Watch { request, result, mode });
            }
            // A dead handle is ready: its `get` fails at once.
            None => mailbox.file([Reply::Waited { request, ready: vec![0] }]),
        }
        Ok(())
    }

    /// The next handle to be ready, or `None` if there is none in time.
    fn take(&mut self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Option<Py<ObjectRef>>> {
        self.channel.check_open()?;
        let deadline = reads::timeout(timeout)?.and_then(|timeout| Instant::now().checked_add(timeout));
        // Giving up the GIL for each of a thousand that are ready would let other threads set the pace.
        let mut answer = self.channel.mailbox().wait(Topic::Stream(self.stream), Some(Duration::ZERO))?;
        if answer.is_none() && !self.pending.is_empty() {
            let blocked = self.channel.block();
            let received = self.receive(py, deadline);
            let resumed = self.channel.unblock(py, blocked, matches!(received, Ok(Some(_))));
            answer = received?;
            if let Err(interrupt) = resumed {
                self.take_handle(answer);
                return Err(interrupt);
            }
        }
        Ok(self.take_handle(answer))
    }

    /// The handles that have not been taken.
    fn remaining(&self, py: Python<'_>) -> Vec<Py<ObjectRef>> {
        self.pending.values().map(|handle| handle.clone_ref(py)).collect()
    }

    fn __len__(&self) -> usize {
        self.pending.len()
    }
}

impl Drop for Completions {
    /// A handle must be held until its `Watch` is answered, which for one that has expired is at once.
    fn drop(&mut self) {
        let Self { channel, stream, pending, .. } = &*self;
        if !channel.is_open() {
            return;
        }
        for &request in pending.keys() {
            channel.post(Request::Expire(request));
        }
        let drain =
            || (0..pending.len()).all(|_| channel.receive_for_certain(Topic::Stream(*stream)).is_some());
        if !pending.is_empty() {
            Python::attach(|py| py.detach(drain));
        }
        channel.mailbox().end_stream(*stream);
    }
}
