//! A worker's socket to its node. Requests are queued, and written in batches in the order of the queue.
//!
//! **Whenever the queue is not empty, some thread is going to flush it**: the one that corked it, or else
//! a thread that exists for the purpose. A worker whose socket breaks has lost its node, and exits.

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
use tenure_store::Ring;

use super::LONGEST_LIST;

/// How long a request that nobody waits on may be held, for others to join it.
const LINGER: Duration = Duration::from_micros(200);

/// A thread that submits without pause writes for itself once this many requests are queued.
const LONG_QUEUE: usize = 4096;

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
}

struct Writer {
    batch: Vec<Request>,
    outbox: Outbox<Request>,
    frames_sent: u64,
    ring: Ring,
    /// How many records it has added to the ring since the node was last woken, or was seen to have emptied it.
    unannounced: usize,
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
        let writer = Mutex::new(Writer { batch, outbox, frames_sent: 0, ring, unannounced: 0 });
        Arc::new(Self { stream, queue, writer, inbox, spin_policy, flusher })
    }

    pub fn post(self: &Arc<Self>, request: Request) -> Backlog {
        let mut queue = self.queue.lock();
        match (queue.requests.last_mut(), request) {
            (Some(Request::Release(results)), Request::Release(more)) if results.len() < LONGEST_LIST => {
                results.extend(more)
            }
            (Some(Request::Unpin(extents)), Request::Unpin(more)) if extents.len() < LONGEST_LIST => {
                extents.extend(more)
            }
            (_, request) => queue.requests.push(request),
        }
        if !mem::replace(&mut queue.will_be_flushed, true) {
            self.flusher.get_or_init(|| self.start_flusher()).unpark();
        }
        if queue.requests.len() < LONG_QUEUE { Backlog::Short } else { Backlog::Long }
    }

    pub fn cork(&self) {
        self.queue.lock().will_be_flushed = true;
    }

    pub fn flush(&self) {
        self.write(&mut self.writer.lock(), false);
    }

    /// Flushes the end of a task, by the ring if the node need not be woken. `has_more_than` says whether the worker has
    /// more than so many orders left. The node is thus woken half-way through them, in time to send more.
    pub fn flush_outcome(&self, has_more_than: impl FnOnce(usize) -> bool) {
        let writer = &mut *self.writer.lock();
        writer.unannounced = if writer.ring.is_empty() { 0 } else { writer.unannounced };
        let may_wait = writer.ring.is_open() && has_more_than(writer.unannounced + 1);
        self.write(writer, may_wait);
    }

    fn write(&self, Writer { batch, outbox, frames_sent, ring, unannounced }: &mut Writer, may_wait: bool) {
        {
            let mut queue = self.queue.lock();
            queue.will_be_flushed = false;
            mem::swap(&mut queue.requests, batch);
        }
        if batch.is_empty() {
            return;
        }
        let (count, may_wait) = (batch.len() as u64, may_wait && batch.iter().all(is_routine));
        batch.drain(..).for_each(|request| or_exit(outbox.push(&request).map_err(io::Error::other)));
        if may_wait && outbox.offer(|frames| ring.add(*frames_sent, frames)) {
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
            | Request::Release(_)
            | Request::Unpin(_)
    )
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
