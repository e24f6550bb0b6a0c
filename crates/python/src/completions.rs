//! Handles in the order in which they become ready. Each is one `Watch`, so none costs more for the rest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{ReadMode, Refusal, Reply, Request, RequestId};

use crate::channel::{Channel, SIGNAL_CHECK, StreamId, Topic};
use crate::handle::ObjectRef;
use crate::misses::Misses;
use crate::session::Session;
use crate::{errors, reads};

/// It holds each handle from `add` until `take` returns it.
#[pyclass(module = "tenure._native")]
pub struct Completions {
    channel: Arc<Channel>,
    misses: Arc<Misses>,
    stream: StreamId,
    fetch: bool,
    pending: FxHashMap<RequestId, Py<ObjectRef>>,
    /// Those that repeat a watch which ended with a provisional error.
    stalled: FxHashSet<RequestId>,
}

impl Completions {
    pub fn new(Session { channel, misses, .. }: &Session, fetch: bool) -> Self {
        Self {
            channel: Arc::clone(channel),
            misses: Arc::clone(misses),
            stream: channel.new_request(),
            fetch,
            pending: FxHashMap::default(),
            stalled: FxHashSet::default(),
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

    fn watch(&mut self, py: Python<'_>, handle: Py<ObjectRef>) -> PyResult<RequestId> {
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
        Ok(request)
    }

    /// The handle that an answer is about, unless its task has stalled. That one is watched again.
    fn take_handle(&mut self, py: Python<'_>, answer: &Reply) -> PyResult<Option<Py<ObjectRef>>> {
        let (Reply::Waited { request, .. } | Reply::Got { request, .. }) = answer else {
            unreachable!("{answer:?} answers a Wait")
        };
        self.stalled.remove(request);
        let handle = self.pending.remove(request).expect("each watch is answered once");
        if matches!(answer, Reply::Waited { .. }) {
            return Ok(Some(handle));
        }
        let request = self.watch(py, handle)?;
        self.stalled.insert(request);
        Ok(None)
    }

    fn next_answer(&mut self, py: Python<'_>, deadline: Option<Instant>) -> PyResult<Option<Reply>> {
        // Giving up the GIL for each of a thousand that are ready would let other threads set the pace.
        let at_hand = self.channel.mailbox().wait(Topic::Stream(self.stream), Some(Duration::ZERO))?;
        if at_hand.is_some() || self.pending.is_empty() {
            return Ok(at_hand);
        }
        let blocked = self.channel.block();
        let received = self.receive(py, deadline);
        let resumed = self.channel.unblock(py, blocked, matches!(received, Ok(Some(Reply::Waited { .. }))));
        let answer = received?;
        if let (Err(_), Some(answer)) = (&resumed, &answer) {
            self.take_handle(py, answer)?;
        }
        resumed.map(|()| answer)
    }
}

#[pymethods]
impl Completions {
    fn add(&mut self, py: Python<'_>, handle: Py<ObjectRef>) -> PyResult<()> {
        self.channel.check_open()?;
        crate::holds::load_again(py, [handle.get()], None)?;
        if handle.get().is_unanswered() {
            return Err(errors::of_dead_handle(py, handle.get().id(), Refusal::Unanswered));
        }
        self.watch(py, handle).map(drop)
    }

    /// The next handle to be ready, or `None` if there is none in time. If only stalled tasks are left it raises the
    /// error of one, unless this is a poll.
    fn take(&mut self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Option<Py<ObjectRef>>> {
        self.channel.check_open()?;
        let timeout = reads::timeout(timeout)?;
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        while let Some(answer) = self.next_answer(py, deadline)? {
            if let Some(handle) = self.take_handle(py, &answer)? {
                return Ok(Some(handle));
            }
            if self.stalled.len() == self.pending.len() && timeout != Some(Duration::ZERO) {
                reads::ready_in(py, &self.misses, answer)?;
            }
        }
        Ok(None)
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
