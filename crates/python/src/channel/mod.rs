//! The channel to this process's node: requests out, in order, and replies in to whoever waits for them.
//!
//! [`Channel::post`] never blocks and never needs the GIL, so anything may call it while being dropped.
//! After shutdown, and in a forked child, it does nothing.

mod heirs;
mod mailbox;
mod pacing;
mod side_reads;
mod socket;

use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use tenure_core::{Got, Reply, Request, RequestId, View};
use tenure_node::{Backlog, Requests};
use tenure_store::Ring;

use self::heirs::Heirs;
pub use self::heirs::Pin;
pub use self::mailbox::{Closed, Mailbox, StreamId, Topic};
use self::pacing::Pacing;
use self::side_reads::SideReads;
use self::socket::Socket;
use crate::errors::TenureError;
use crate::fork::Generation;
use crate::read_cache::ReadCache;

/// The longest that a waiting thread goes without looking for Ctrl-C.
pub const SIGNAL_CHECK: Duration = Duration::from_millis(100);

/// A node takes a request in one step, and answers nobody meanwhile. So longer lists of holds or pins go in parts.
pub const LONGEST_LIST: usize = 4096;

/// To copy this much takes about as long as to wake a thread.
const UNHURRIED_BYTES: u64 = 512 << 10;

pub struct Channel {
    transport: Transport,
    mailbox: Arc<Mailbox>,
    generation: Generation,
    next_request: AtomicU64,
    leases: AtomicUsize,
    heirs: Heirs,
    read_cache: ReadCache,
    side_reads: SideReads,
    pacing: Pacing,
}

enum Transport {
    /// A driver's. The node's own thread fills the mailbox.
    Embedded(Requests),
    /// A worker's. One of the threads that wait fills the mailbox for all.
    Socket(Arc<Socket>),
}

impl Channel {
    pub fn embedded(requests: Requests, mailbox: Arc<Mailbox>) -> Arc<Self> {
        Self::new(Transport::Embedded(requests), mailbox)
    }

    pub fn is_of_driver(&self) -> bool {
        matches!(self.transport, Transport::Embedded(_))
    }

    pub fn over_socket(stream: UnixStream, ring: Ring) -> Arc<Self> {
        Self::new(Transport::Socket(Socket::new(stream, ring)), Arc::default())
    }

    fn new(transport: Transport, mailbox: Arc<Mailbox>) -> Arc<Self> {
        let (next_request, leases, heirs, read_cache, side_reads, pacing) = Default::default();
        let generation = Generation::current();
        Arc::new(Self {
            transport,
            mailbox,
            generation,
            next_request,
            leases,
            heirs,
            read_cache,
            side_reads,
            pacing,
        })
    }

    pub fn mailbox(&self) -> &Mailbox {
        &self.mailbox
    }

    /// `None` in a forked child, where a thread that did not come along may hold its lock.
    pub fn read_cache(&self) -> Option<&ReadCache> {
        self.generation.is_current().then_some(&self.read_cache)
    }

    pub fn is_open(&self) -> bool {
        self.generation.is_current() && self.mailbox.closed().is_none()
    }

    pub fn check_open(&self) -> PyResult<()> {
        if !self.generation.is_current() {
            return Err(TenureError::new_err(
                "This process was forked from one that uses tenure, and cannot use its parent's session or \
                 handles. Use the 'spawn' start method, or call tenure.init() here and make new handles.",
            ));
        }
        self.mailbox.closed().map_or(Ok(()), |closed| Err(closed.into()))
    }

    /// Queues a request, which reaches the node soon without more being done.
    pub fn post(&self, request: Request) -> Backlog {
        match &self.transport {
            _ if !self.is_open() => Backlog::Short,
            // If the node has stopped, the mailbox is about to say so.
            Transport::Embedded(requests) => requests.send(request).unwrap_or(Backlog::Short),
            Transport::Socket(socket) => socket.post(request),
        }
    }

    /// Posts a request that a program can make without limit, and holds the program back if the node lags.
    pub fn post_paced(&self, py: Python<'_>, request: Request) {
        if let Request::Submit(call, _) = &request {
            self.pacing.note_call(call.args.len());
        }
        if self.post(request) == Backlog::Long {
            py.detach(|| self.wait_if_behind(Backlog::Long));
        }
    }

    /// Holds back a process that has too many unfinished tasks. An error is a signal's exception.
    pub fn await_leave_to_submit(self: &Arc<Self>, py: Python<'_>) -> PyResult<()> {
        let Transport::Embedded(requests) = &self.transport else { return self.pace_worker(py) };
        while requests.is_throttled() && self.is_open() {
            py.detach(|| requests.wait_while_throttled(SIGNAL_CHECK));
            py.check_signals()?;
        }
        Ok(())
    }

    /// Gives the node a moment to catch up, if a post has found it behind. Call it without the GIL.
    pub fn wait_if_behind(&self, backlog: Backlog) {
        match &self.transport {
            _ if backlog == Backlog::Short => {}
            Transport::Embedded(requests) => drop(requests.wait_for_room(SIGNAL_CHECK)),
            Transport::Socket(socket) => socket.flush(),
        }
    }

    /// Promises to [`flush`](Self::flush) or [`receive`](Self::receive) shortly, so that what is posted
    /// until then goes in one write and wakes no other thread.
    pub fn cork(&self) {
        if let Transport::Socket(socket) = &self.transport {
            socket.cork();
        }
    }

    /// For loading a call's arguments. A value that is copied out of the store ends its pin at once, and to wake a thread
    /// for that takes longer than a small call does. So a few such pins end with the next request that is sent.
    pub fn with_unhurried_unpins<T>(&self, load: impl FnOnce() -> T) -> T {
        let allow = |bytes| match &self.transport {
            Transport::Socket(socket) if self.is_open() => socket.allow_unhurried_unpins(bytes),
            _ => {}
        };
        allow(UNHURRIED_BYTES);
        let loaded = load();
        allow(0);
        loaded
    }

    /// Sends a request now. It may block, so call it without the GIL.
    pub fn send(&self, request: Request) {
        self.cork();
        self.post(request);
        self.flush();
    }

    /// Sends what is queued. It may block, so call it without the GIL.
    pub fn flush(&self) {
        if let Transport::Socket(socket) = &self.transport {
            socket.flush();
        }
    }

    /// The same, between a worker's tasks. If it has plenty more, the node may not hear for a few milliseconds.
    pub fn flush_outcome(&self) {
        if let Transport::Socket(socket) = &self.transport {
            socket.flush_outcome(|count| self.has_more_orders_than(count));
        }
    }

    pub fn has_more_orders_than(&self, count: usize) -> bool {
        if self.mailbox.count_orders() <= count {
            self.catch_up();
        }
        self.mailbox.count_orders() > count
    }

    /// Flushes, then waits for a reply. `None` may also come early, for a signal. Call it without the GIL.
    pub fn receive(&self, topic: Topic, timeout: Option<Duration>) -> Result<Option<Reply>, Closed> {
        match &self.transport {
            Transport::Embedded(_) => self.mailbox.wait(topic, timeout),
            Transport::Socket(socket) => {
                socket.flush();
                self.mailbox.wait_or_read(topic, timeout, |timeout, replies| socket.read(timeout, replies))
            }
        }
    }

    /// Files the replies that have arrived, unless another thread is there to do it.
    pub fn catch_up(&self) {
        if let Transport::Socket(socket) = &self.transport {
            self.mailbox.read_if_unattended(|replies| socket.read_available(replies));
        }
    }

    pub fn new_request(&self) -> RequestId {
        RequestId(self.next_request.fetch_add(1, Ordering::Relaxed))
    }

    /// Sends a request that [`Request::Expire`] applies to, and returns the node's one reply.
    pub fn ask(
        &self,
        py: Python<'_>,
        timeout: Option<Duration>,
        request: impl FnOnce(RequestId) -> Request,
    ) -> PyResult<Reply> {
        let id = self.new_request();
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        self.cork();
        self.post(request(id));
        self.answer(py, id, deadline).inspect_err(|_| py.detach(|| self.abandon(id)))
    }

    /// The same, for a `Get` or a `Wait`, which may block the running task.
    pub fn read(
        self: &Arc<Self>,
        py: Python<'_>,
        timeout: Option<Duration>,
        request: impl FnOnce(RequestId) -> Request,
    ) -> PyResult<Reply> {
        let mut begun = None;
        let reply = self.ask(py, timeout, |id| {
            let request = request(id);
            self.begin_read(*begun.insert(id), timeout.filter(|_| matches!(request, Request::Get { .. })));
            request
        });
        begun.into_iter().for_each(|id| self.end_read(id));
        // The cancellation that failed the read may have sent an interrupt too, which would be raised in the task's clean-up.
        if matches!(reply, Ok(Reply::Got { got: Got::Failed(_), .. })) {
            py.check_signals()?;
        }
        reply
    }

    /// Tells a worker's node that its task is about to wait for watches, so that it lends out what it holds.
    pub fn block(self: &Arc<Self>) -> Option<RequestId> {
        let is_worker = matches!(self.transport, Transport::Socket(_));
        let id = (is_worker && self.is_open()).then(|| self.new_request())?;
        self.begin_read(id, None);
        self.post(Request::Block(id));
        Some(id)
    }

    /// Waits until the task has that back. If it has given up waiting, it does not wait for a CPU.
    pub fn unblock(&self, py: Python<'_>, id: Option<RequestId>, is_ready: bool) -> PyResult<()> {
        let Some(id) = id.filter(|_| self.is_open()) else { return Ok(()) };
        self.end_read(id);
        self.cork();
        self.post(if is_ready { Request::Unblock(id) } else { Request::Expire(id) });
        self.answer(py, id, None).map(drop).inspect_err(|_| py.detach(|| self.abandon(id)))
    }

    /// Waits for the reply to a request. An error is a signal's exception, or the end of the channel.
    pub fn answer(&self, py: Python<'_>, id: RequestId, mut deadline: Option<Instant>) -> PyResult<Reply> {
        loop {
            let slice = match deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())) {
                Some(Duration::ZERO) => {
                    self.post(Request::Expire(id));
                    deadline = None;
                    SIGNAL_CHECK
                }
                Some(remaining) => remaining.min(SIGNAL_CHECK),
                None => SIGNAL_CHECK,
            };
            if let Some(reply) = py.detach(|| self.receive(Topic::Answer(id), Some(slice)))? {
                return Ok(reply);
            }
            py.check_signals()?;
        }
    }

    /// The same, for a request that cannot be made to expire. `None` if the deadline comes first.
    pub fn answer_by(
        &self,
        py: Python<'_>,
        id: RequestId,
        deadline: Option<Instant>,
    ) -> PyResult<Option<Reply>> {
        loop {
            let remaining = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let slice = remaining.map_or(SIGNAL_CHECK, |remaining| remaining.min(SIGNAL_CHECK));
            let reply = py.detach(|| self.receive(Topic::Answer(id), Some(slice)))?;
            if reply.is_some() || slice.is_zero() {
                return Ok(reply);
            }
            py.check_signals()?;
        }
    }

    /// Waits through any signals. `None` if the channel has closed. Call it without the GIL.
    pub fn receive_for_certain(&self, topic: Topic) -> Option<Reply> {
        loop {
            if let Some(reply) = self.receive(topic, None).ok()? {
                return Some(reply);
            }
        }
    }

    /// Ends a request that nobody wants the reply to, and gives back whatever that reply lends.
    fn abandon(&self, id: RequestId) {
        self.post(Request::Expire(id));
        match self.receive_for_certain(Topic::Answer(id)) {
            Some(Reply::Created { extent: Some(Ok(extent)), .. }) => {
                self.post(Request::Discard(extent));
            }
            Some(Reply::Got { got: Got::Values(views), .. }) => {
                self.post(Request::Unpin(views.iter().filter_map(View::extent).collect()));
            }
            _ => {}
        }
    }

    /// Whether any hold or pin is outstanding.
    pub fn has_leases(&self) -> bool {
        self.leases.load(Ordering::Relaxed) > 0
    }
}

/// The way back to the node for one hold or pin.
pub struct Lease(Arc<Channel>);

impl Lease {
    pub fn new(channel: &Arc<Channel>) -> Self {
        channel.leases.fetch_add(1, Ordering::Relaxed);
        Self(Arc::clone(channel))
    }

    pub fn channel(&self) -> &Arc<Channel> {
        &self.0
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.leases.fetch_sub(1, Ordering::Relaxed);
    }
}
