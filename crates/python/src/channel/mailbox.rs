//! Where replies wait for the threads that want them. A reply wakes only the thread that it is for.
//!
//! In a worker no thread is set aside to read. **While any thread waits here, one of them is reading.**

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use pyo3::PyErr;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{ActorReply, Reply, RequestId, Warning};
use tenure_node::SpinPolicy;

use crate::errors::TenureError;

/// If the driver's terminal is this far behind, the oldest output is dropped.
const MAX_NOTICE_BYTES: usize = 64 << 20;

/// What a thread can wait for. Only one at a time waits for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Answer(RequestId),
    /// The answer to any request that was given to [`Mailbox::watch`].
    Watched,
    /// The answer to any request that was given to [`Mailbox::route`] for this stream.
    Stream(StreamId),
    /// What a worker is to do, in order.
    Orders,
    /// What a driver is to show.
    Notices,
    /// What workers want of a driver that it has yet to offer.
    Wanted,
}

/// Names a queue of answers. It is drawn from the same numbers as requests.
pub type StreamId = RequestId;

/// The channel has ended, for this reason.
#[derive(Clone, Debug)]
pub struct Closed(String, fn(String) -> PyErr);

impl From<Closed> for PyErr {
    fn from(Closed(why, error): Closed) -> Self {
        error(why)
    }
}

#[derive(Default)]
pub struct Mailbox {
    contents: Mutex<Contents>,
    closed: OnceLock<Closed>,
    /// How many times replies have been filed. One waiting thread at a time may poll it.
    deliveries: AtomicU64,
    spin_policy: Mutex<SpinPolicy>,
}

#[derive(Default)]
struct Contents {
    answers: FxHashMap<RequestId, Reply>,
    watching: FxHashSet<RequestId>,
    watched: VecDeque<Reply>,
    routes: FxHashMap<RequestId, StreamId>,
    streams: FxHashMap<StreamId, VecDeque<Reply>>,
    orders: VecDeque<Reply>,
    prints: Unshown,
    /// Apart from the prints, so that no flood of those displaces one.
    warnings: Unshown,
    wanted: VecDeque<Reply>,
    /// The latest turn that the node wants interrupted.
    interrupted: Option<u64>,
    sleepers: FxHashMap<Topic, Thread>,
    is_being_read: bool,
}

impl Mailbox {
    pub fn file(&self, replies: impl IntoIterator<Item = Reply>) {
        let mut contents = self.contents.lock();
        replies.into_iter().for_each(|reply| contents.file(reply));
        drop(contents);
        self.deliveries.fetch_add(1, Ordering::Relaxed);
    }

    /// Fails every wait, once the replies that have come are taken. The first reason given stands.
    pub fn close(&self, why: String) {
        self.close_with(why, TenureError::new_err);
    }

    /// Every later call raises the exception that `error` makes.
    pub fn close_with(&self, why: String, error: fn(String) -> PyErr) {
        self.closed.get_or_init(|| Closed(why, error));
        self.contents.lock().sleepers.values().for_each(Thread::unpark);
    }

    pub fn closed(&self) -> Option<Closed> {
        self.closed.get().cloned()
    }

    /// Sends this request's answer to [`Topic::Watched`], once.
    pub fn watch(&self, request: RequestId) {
        self.contents.lock().watching.insert(request);
    }

    /// Sends the answer to this `Wait` to [`Topic::Stream`].
    pub fn route(&self, request: RequestId, stream: StreamId) {
        self.contents.lock().routes.insert(request, stream);
    }

    /// Forgets a stream, all of whose answers have been taken.
    pub fn end_stream(&self, stream: StreamId) {
        self.contents.lock().streams.remove(&stream);
    }

    pub fn count_orders(&self) -> usize {
        self.contents.lock().orders.len()
    }

    pub fn has_orders(&self) -> bool {
        !self.contents.lock().orders.is_empty()
    }

    /// Whether the node has asked for this turn to be interrupted. It is true only once.
    pub fn take_interrupt(&self, turn: u64) -> bool {
        self.contents.lock().interrupted.take_if(|interrupted| *interrupted == turn).is_some()
    }

    /// Waits for another thread to file a reply.
    pub fn wait(&self, topic: Topic, timeout: Option<Duration>) -> Result<Option<Reply>, Closed> {
        let deadline = timeout.map(|timeout| Instant::now() + timeout);
        let (mut contents, mut may_spin) = (self.contents.lock(), matches!(topic, Topic::Answer(_)));
        loop {
            if let Some(reply) = contents.take(topic) {
                return Ok(Some(reply));
            }
            if let Some(closed) = self.closed() {
                return Err(closed);
            }
            let remaining = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if remaining == Some(Duration::ZERO) {
                return Ok(None);
            }
            if std::mem::take(&mut may_spin)
                && let Some(mut policy) = self.spin_policy.try_lock()
            {
                let seen = self.deliveries.load(Ordering::Relaxed);
                MutexGuard::unlocked(&mut contents, || {
                    policy.spin(|| self.deliveries.load(Ordering::Relaxed) != seen)
                });
            } else {
                sleep(&mut contents, topic, remaining);
            }
        }
    }

    /// Waits once: by calling `read` if no other thread is reading, and otherwise for that thread.
    pub fn wait_or_read(
        &self,
        topic: Topic,
        timeout: Option<Duration>,
        read: impl FnOnce(Option<Duration>, &mut Vec<Reply>),
    ) -> Result<Option<Reply>, Closed> {
        let mut contents = self.contents.lock();
        let reply = contents.take(topic).or_else(|| {
            if contents.is_being_read {
                sleep(&mut contents, topic, timeout);
            } else {
                read_for_all(&mut contents, |replies| read(timeout, replies));
            }
            contents.take(topic)
        });
        contents.pass_on_reading();
        Ok(reply)
    }

    pub fn read_if_unattended(&self, read: impl FnOnce(&mut Vec<Reply>)) {
        let mut contents = self.contents.lock();
        if !contents.is_being_read {
            read_for_all(&mut contents, read);
            contents.pass_on_reading();
        }
    }
}

fn sleep(contents: &mut MutexGuard<'_, Contents>, topic: Topic, timeout: Option<Duration>) {
    contents.sleepers.insert(topic, thread::current());
    MutexGuard::unlocked(contents, || timeout.map_or_else(thread::park, thread::park_timeout));
    contents.sleepers.remove(&topic);
}

fn read_for_all(contents: &mut MutexGuard<'_, Contents>, read: impl FnOnce(&mut Vec<Reply>)) {
    let mut replies = Vec::new();
    contents.is_being_read = true;
    MutexGuard::unlocked(contents, || read(&mut replies));
    contents.is_being_read = false;
    replies.into_iter().for_each(|reply| contents.file(reply));
}

impl Contents {
    fn file(&mut self, reply: Reply) {
        let topic = match reply {
            Reply::Got { request, .. } | Reply::Waited { request, .. } if self.watching.remove(&request) => {
                self.watched.push_back(reply);
                Topic::Watched
            }
            Reply::Got { request, .. } | Reply::Waited { request, .. }
                if self.routes.contains_key(&request) =>
            {
                let stream = self.routes.remove(&request).expect("it was just found");
                self.streams.entry(stream).or_default().push_back(reply);
                Topic::Stream(stream)
            }
            Reply::Created { request, .. }
            | Reply::Spares(request, _)
            | Reply::Supplied { request, .. }
            | Reply::Whereabouts(request, _)
            | Reply::Provenance(request, _)
            | Reply::Cpus(request, _)
            | Reply::Backlog { request, .. }
            | Reply::Obstacle(request, _)
            | Reply::ExitLosses(request, _)
            | Reply::Stream(request, _)
            | Reply::Actor(ActorReply::Holder(request, _))
            | Reply::Held { request, .. }
            | Reply::Got { request, .. }
            | Reply::Waited { request, .. } => {
                self.answers.insert(request, reply);
                Topic::Answer(request)
            }
            Reply::Welcome { .. }
            | Reply::Define(_)
            | Reply::UndefineAll
            | Reply::Run(_)
            | Reply::Actor(ActorReply::Call(_))
            | Reply::Retire
            | Reply::WindUp
            | Reply::Finish => {
                self.orders.push_back(reply);
                Topic::Orders
            }
            Reply::Actor(ActorReply::Cancel(_)) => {
                // It must be seen before the call that it is for.
                self.orders.push_front(reply);
                Topic::Orders
            }
            Reply::Print { .. } => {
                self.prints.push(reply);
                Topic::Notices
            }
            Reply::Warn(_) => {
                self.warnings.push(reply);
                Topic::Notices
            }
            Reply::Wanted(..) => {
                self.wanted.push_back(reply);
                Topic::Wanted
            }
            Reply::Interrupt { turn } => {
                self.interrupted = self.interrupted.max(Some(turn));
                // Even if that task has ended, the signal may be yet to come, and would fail a later task's native call.
                crate::disruption::note(crate::disruption::Disruption::Passing);
                // The node's own signal may have been handled while this reply was still on its way here.
                return crate::worker::signal_interrupt();
            }
        };
        if let Some(sleeper) = self.sleepers.get(&topic) {
            sleeper.unpark();
        }
    }

    fn take(&mut self, topic: Topic) -> Option<Reply> {
        match topic {
            Topic::Answer(request) => self.answers.remove(&request),
            Topic::Watched => self.watched.pop_front(),
            Topic::Stream(stream) => self.streams.get_mut(&stream)?.pop_front(),
            Topic::Wanted => self.wanted.pop_front(),
            Topic::Orders => self.orders.pop_front(),
            Topic::Notices => self.warnings.take().or_else(|| self.prints.take()),
        }
    }

    /// The thread that is woken either comes back to read, or does this in its turn.
    fn pass_on_reading(&self) {
        if let Some(sleeper) = self.sleepers.values().next().filter(|_| !self.is_being_read) {
            sleeper.unpark();
        }
    }
}

/// Tasks never wait for their driver's terminal, so this is where their output is bounded.
#[derive(Default)]
struct Unshown {
    notices: VecDeque<Reply>,
    bytes: usize,
    dropped_lines: u64,
}

impl Unshown {
    fn push(&mut self, notice: Reply) {
        while self.bytes > MAX_NOTICE_BYTES {
            self.dropped_lines += match self.pop() {
                Some(Reply::Print { printed, .. }) => printed.text.lines().count() as u64,
                Some(Reply::Warn(Warning::OutputDropped { lines })) => lines,
                _ => 1,
            };
        }
        self.bytes += weight(&notice);
        self.notices.push_back(notice);
    }

    /// The count of what was dropped comes once the rest has been taken, so a slow terminal gets it once.
    fn take(&mut self) -> Option<Reply> {
        self.pop().or_else(|| match std::mem::take(&mut self.dropped_lines) {
            0 => None,
            lines => Some(Reply::Warn(Warning::OutputDropped { lines })),
        })
    }

    fn pop(&mut self) -> Option<Reply> {
        self.notices.pop_front().inspect(|notice| self.bytes -= weight(notice))
    }
}

fn weight(notice: &Reply) -> usize {
    match notice {
        Reply::Print { printed, .. } => size_of::<Reply>() + printed.task.len() + printed.text.len(),
        Reply::Warn(warning) => size_of::<Reply>() + warning.heap_bytes(),
        _ => size_of::<Reply>(),
    }
}
