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
use tenure_core::{Reply, Request};
use tenure_node::Backlog;
use tenure_node::wire::{Inbox, Outbox};

use super::LONGEST_LIST;

/// How long a request that nobody waits on may be held, for others to join it.
const LINGER: Duration = Duration::from_micros(200);

/// A thread that submits without pause writes for itself once this many requests are queued.
const LONG_QUEUE: usize = 4096;

pub struct Socket {
    stream: UnixStream,
    queue: Mutex<Queue>,
    writer: Mutex<Writer>,
    reader: Mutex<Reader>,
    flusher: OnceLock<Thread>,
}

#[derive(Default)]
struct Queue {
    requests: Vec<Request>,
    will_be_flushed: bool,
}

#[derive(Default)]
struct Writer {
    batch: Vec<Request>,
    outbox: Outbox<Request>,
}

#[derive(Default)]
struct Reader {
    inbox: Inbox<Reply>,
    /// As last set on the socket. It seldom changes, so that a wait is one system call.
    timeout: Option<Duration>,
}

impl Socket {
    pub fn new(stream: UnixStream) -> Arc<Self> {
        let (queue, writer, reader, flusher) = Default::default();
        Arc::new(Self { stream, queue, writer, reader, flusher })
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
        let Writer { batch, outbox } = &mut *self.writer.lock();
        {
            let mut queue = self.queue.lock();
            queue.will_be_flushed = false;
            mem::swap(&mut queue.requests, batch);
        }
        batch.drain(..).for_each(|request| or_exit(outbox.push(&request).map_err(io::Error::other)));
        or_exit(outbox.flush(&self.stream));
    }

    /// Reads once. It returns nothing on a timeout, a signal or part of a reply.
    pub fn read(&self, timeout: Option<Duration>, replies: &mut Vec<Reply>) {
        let mut reader = self.reader.lock();
        if mem::replace(&mut reader.timeout, timeout) != timeout {
            or_exit(self.stream.set_read_timeout(timeout));
        }
        match reader.inbox.fill(&self.stream) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Ok(0) => or_exit(Err(ErrorKind::UnexpectedEof.into())),
            outcome => drop(or_exit(outcome)),
        }
        while let Some(reply) = or_exit(reader.inbox.pop().map_err(io::Error::other)) {
            replies.push(reply);
        }
    }

    /// Reads all that has arrived, without waiting for more.
    pub fn read_available(&self, replies: &mut Vec<Reply>) {
        let now = Timespec::default();
        while poll(&mut [PollFd::new(&self.stream, PollFlags::IN)], Some(&now)) != Ok(0) {
            self.read(Some(LINGER), replies);
        }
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
