//! Deals with workers' [remains](super::remains) on other threads, so that it delays no heartbeat.
//!
//! Each search reads the machine's whole table of processes. So the workers that die while one is under way share the next,
//! or a job's end would cost the square of its workers.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};
use std::{mem, thread};

use tokio::sync::oneshot;

use super::remains::Remains;

/// A batch may be waiting for a process that cannot exit, so the next one waits for it only this long.
const NEXT_BATCH_AFTER: Duration = Duration::from_millis(250);

/// `T` is what the caller needs to know of each worker once its remains have been dealt with.
pub struct Burials<T> {
    work: fn(&[Remains]),
    waiting: Vec<(T, Remains)>,
    /// Each receiver is ready once its sender has been dropped.
    batches: Vec<(Vec<T>, oneshot::Receiver<()>)>,
    last_started: Instant,
}

impl<T> Burials<T> {
    pub fn new(work: fn(&[Remains])) -> Self {
        Self { work, waiting: Vec::new(), batches: Vec::new(), last_started: Instant::now() }
    }

    /// Call [`poll`](Self::poll) afterwards.
    pub fn add(&mut self, worker: T, remains: Remains) {
        self.waiting.push((worker, remains));
    }

    /// Starts a batch if one is due, and returns the workers of those that have finished.
    pub fn poll(&mut self, now: Instant, cx: &mut Context) -> Vec<T> {
        if self.deadline().is_some_and(|due| due <= now) {
            self.start_batch(now);
        }
        let finished = self.batches.extract_if(.., |(_, receiver)| Pin::new(receiver).poll(cx).is_ready());
        finished.flat_map(|(workers, _)| workers).collect()
    }

    pub fn deadline(&self) -> Option<Instant> {
        let pause = if self.batches.is_empty() { Duration::ZERO } else { NEXT_BATCH_AFTER };
        (!self.waiting.is_empty()).then(|| self.last_started + pause)
    }

    fn start_batch(&mut self, now: Instant) {
        let (workers, remains): (Vec<_>, Vec<_>) = mem::take(&mut self.waiting).into_iter().unzip();
        let (work, remains, (done, receiver)) = (self.work, Arc::new(remains), oneshot::channel());
        let shared = remains.clone();
        let job = move || {
            work(&shared);
            drop(done);
        };
        // The processes that are to be killed may be what has used up the threads.
        if thread::Builder::new().name("tenure-burial".into()).spawn(job).is_err() {
            work(&remains);
        }
        self.batches.push((workers, receiver));
        self.last_started = now;
    }
}
