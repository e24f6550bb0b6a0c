//! Handles in the order in which they become ready. Each is one `Wait`, so none costs more for the rest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use tenure_core::{Reply, Request, RequestId};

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
            Some(id) => {
                let wait = Request::Wait { request, results: vec![id], enough: 1, fetch: self.fetch };
                self.channel.post_paced(py, wait);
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
        let topic = Topic::Stream(self.stream);
        // Giving up the GIL for each of a thousand that are ready would let other threads set the pace.
        let mut answer = self.channel.mailbox().wait(topic, Some(Duration::ZERO))?;
        while answer.is_none() && !self.pending.is_empty() {
            py.check_signals()?;
            let remaining = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let slice = remaining.unwrap_or(SIGNAL_CHECK).clamp(Duration::from_micros(1), SIGNAL_CHECK);
            answer = py.detach(|| self.channel.receive(topic, Some(slice)))?;
            if remaining == Some(Duration::ZERO) {
                break;
            }
        }
        Ok(answer.and_then(|answer| {
            let Reply::Waited { request, .. } = answer else { unreachable!("{answer:?} answers a Wait") };
            self.pending.remove(&request)
        }))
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
    /// A handle must be held until its `Wait` is answered, which for one that has expired is at once.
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
