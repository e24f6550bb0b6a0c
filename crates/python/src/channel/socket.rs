//! A worker's socket to its node. Requests are queued, and written in batches in the order of the queue.
//!
//! **Whenever the queue is not empty, some thread is going to flush it**: the one that corked it, or else
//! a thread that exists for the purpose. Only the unpins of a call's small inputs wait for whatever is sent next, which
//! is the call's end at the latest. A worker whose socket breaks has lost its node, and exits.

use std::io::{self, ErrorKind};
use std::mem;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use tenure_core::{ActorRequest, Ending, Reply, Request};
use tenure_node::wire::{Inbox, Outbox};
use tenure_node::{Backlog, SpinPolicy};
use tenure_store::{Ring, Urgency};

use super::LONGEST_LIST;

/// How long a request that nobody waits on may be held, for others to join it.
const LINGER: Duration = Duration::from_micros(200);

/// A thread that submits without pause writes for itself once this many requests are queued.
const LONG_QUEUE: usize = 4096;

/// In a stretch, the node is woken to send more once the steps that are left would take about this long.
const REFILL_WITHIN_US: u32 = 1_000;

pub struct Socket {
    stream: UnixStream,
    queue: Mutex<Queue>,
    writer: Mutex<Writer>,
    inbox: Mutex<Inbox<Reply>>,
    spin_policy: Mutex<SpinPolicy>,
    flusher: OnceLock<Thread>,
}

#[derive(Default)]
struct Queue {
    requests: Vec<Request>,
    will_be_flushed: bool,
    /// So many more bytes may be unpinned without waking the thread that flushes.
    unhurried_bytes: u64,
}

impl Queue {
    fn take_allowance(&mut self, request: &Request) -> bool {
        let Request::Unpin(extents) = request else { return false };
        let left = self.unhurried_bytes.checked_sub(extents.iter().map(|it| it.len.max(1)).sum());
        left.map(|it| self.unhurried_bytes = it).is_some()
    }
}

struct Writer {
    batch: Vec<Request>,
    outbox: Outbox<Request>,
    frames_sent: u64,
    ring: Ring,
    /// How many records it has added to the ring since the node was last woken, or was seen to have emptied it.
    unannounced: usize,
    /// How long its inner steps have lately taken.
    step_us: u32,
}

/// Reads the socket without waiting.
struct Arrived<'a>(&'a UnixStream);

impl io::Read for Arrived<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        Ok(recv(self.0, into, RecvFlags::DONTWAIT)?.0)
    }
}

impl Socket {
    pub fn new(stream: UnixStream, ring: Ring) -> Arc<Self> {
        let (queue, batch, outbox, inbox, spin_policy, flusher) = Default::default();
        let writer = Mutex::new(Writer { batch, outbox, frames_sent: 0, ring, unannounced: 0, step_us: 0 });
        Arc::new(Self { stream, queue, writer, inbox, spin_policy, flusher })
    }

    pub fn post(self: &Arc<Self>, request: Request) -> Backlog {
        let mut queue = self.queue.lock();
        let is_unhurried = queue.take_allowance(&request);
        match (queue.requests.last_mut(), request) {
            (Some(Request::Release(results)), Request::Release(more)) if results.len() < LONGEST_LIST => {
                results.extend(more)
            }
            (Some(Request::Unpin(extents)), Request::Unpin(more)) if extents.len() < LONGEST_LIST => {
                extents.extend(more)
            }
            (_, request) => queue.requests.push(request),
        }
        if !is_unhurried && !mem::replace(&mut queue.will_be_flushed, true) {
            self.flusher.get_or_init(|| self.start_flusher()).unpark();
        }
        if queue.requests.len() < LONG_QUEUE { Backlog::Short } else { Backlog::Long }
    }

    pub fn allow_unhurried_unpins(&self, bytes: u64) {
        self.queue.lock().unhurried_bytes = bytes;
    }

    pub fn cork(&self) {
        self.queue.lock().will_be_flushed = true;
    }

    pub fn flush(&self) {
        let writer = &mut *self.writer.lock();
        self.take_queue(writer);
        self.write(writer, None);
    }

    /// Flushes the end of a task, by the ring if the node need not be woken. `has_more_than` says whether the worker has
    /// more than so many orders left. The node is thus woken half-way through them, in time to send more. Nobody waits for
    /// the inner steps of a stretch, so for those it is woken only near the end.
    pub fn flush_outcome(&self, has_more_than: impl FnOnce(usize) -> bool) {
        let writer = &mut *self.writer.lock();
        self.take_queue(writer);
        writer.unannounced = if writer.ring.is_empty() { 0 } else { writer.unannounced };
        let (mut urgency, mut reserve) = (Urgency::Awaited, writer.unannounced + 1);
        if let Some(ran_us) = time_of_inner_step(&writer.batch) {
            writer.step_us = writer.step_us - writer.step_us / 4 + ran_us / 4;
            reserve = reserve.min((REFILL_WITHIN_US / writer.step_us.max(1)).max(1) as usize);
            urgency = Urgency::Unawaited;
        }
        let may_wait = !writer.batch.is_empty()
            && writer.batch.iter().all(is_routine)
            && writer.ring.is_open(urgency)
            && has_more_than(reserve);
        self.write(writer, may_wait.then_some(urgency));
    }

    fn take_queue(&self, writer: &mut Writer) {
        let mut queue = self.queue.lock();
        queue.will_be_flushed = false;
        mem::swap(&mut queue.requests, &mut writer.batch);
    }

    /// Writes the batch to the socket, unless it has an urgency for which the ring takes it.
    fn write(&self, writer: &mut Writer, urgency: Option<Urgency>) {
        let Writer { batch, outbox, frames_sent, ring, unannounced, .. } = writer;
        if batch.is_empty() {
            return;
        }
        let count = batch.len() as u64;
        batch.drain(..).for_each(|request| or_exit(outbox.push(&request).map_err(io::Error::other)));
        if urgency.is_some_and(|it| outbox.offer(|frames| ring.add(it, *frames_sent, frames))) {
            *unannounced += 1;
        } else {
            (*frames_sent, *unannounced) = (*frames_sent + count, 0);
            or_exit(outbox.flush(&self.stream));
        }
    }

    /// Reads once. It returns nothing on a timeout, a signal or part of a reply.
    pub fn read(&self, timeout: Option<Duration>, replies: &mut Vec<Reply>) {
        if self.spin_policy.lock().spin(|| self.read_arrived(replies)) {
            return;
        }
        // A thread that slept in `read` would also be woken, for nothing, whenever the node took what it had written.
        let timeout = timeout.and_then(|it| Timespec::try_from(it).ok());
        match poll(&mut [PollFd::new(&self.stream, PollFlags::IN)], timeout.as_ref()) {
            Ok(0) | Err(rustix::io::Errno::INTR) => {}
            _ => _ = self.read_arrived(replies),
        }
    }

    /// Reads all that has arrived, without waiting for more.
    pub fn read_available(&self, replies: &mut Vec<Reply>) {
        while self.read_arrived(replies) {}
    }

    /// Returns whether there were any bytes.
    fn read_arrived(&self, replies: &mut Vec<Reply>) -> bool {
        let mut inbox = self.inbox.lock();
        match inbox.fill(Arrived(&self.stream)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            Ok(0) => or_exit(Err(ErrorKind::UnexpectedEof.into())),
            outcome => drop(or_exit(outcome)),
        }
        while let Some(reply) = or_exit(inbox.pop().map_err(io::Error::other)) {
            replies.push(reply);
        }
        true
    }

    fn start_flusher(self: &Arc<Self>) -> Thread {
        let socket = Arc::clone(self);
        let flusher = thread::Builder::new().name("tenure-flush".into()).spawn(move || {
            loop {
                thread::park();
                thread::sleep(LINGER);
                socket.flush();
            }
        });
        or_exit(flusher).thread().clone()
    }
}

/// Any other request may make the node take the worker's next tasks back, or has a thread waiting for it.
fn is_routine(request: &Request) -> bool {
    matches!(
        request,
        Request::Done(Ending::Returned { .. })
            | Request::Actor(ActorRequest::Done(_, Ending::Returned { .. }))
            | Request::InnerStepEnded { .. }
            | Request::Discard(_)
            | Request::Release(_)
            | Request::Unpin(_)
    )
}

/// `None` unless the batch has the end of an inner step that has returned.
fn time_of_inner_step(batch: &[Request]) -> Option<u32> {
    batch.windows(2).find_map(|pair| match pair {
        [Request::InnerStepEnded { .. }, Request::Done(Ending::Returned { ran_us, .. })] => Some(*ran_us),
        _ => None,
    })
}

/// A task must never see this error, since it might catch it and return something else.
fn or_exit<T>(outcome: io::Result<T>) -> T {
    outcome.unwrap_or_else(|error| {
        let node_is_gone = [ErrorKind::UnexpectedEof, ErrorKind::BrokenPipe, ErrorKind::ConnectionReset];
        if !node_is_gone.contains(&error.kind()) {
            eprintln!("tenure: worker {} has lost its channel: {error}", std::process::id());
        }
        crate::worker::exit_now(1)
    })
}
