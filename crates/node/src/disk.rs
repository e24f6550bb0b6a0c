//! The disk's thread, which does one [`DiskOp`] at a time and in order, so a slow disk delays no heartbeat.
//!
//! Its queues hold only what the core has asked for, and each operation stands for an extent of the store.

use std::sync::mpsc;
use std::task::{Context, Poll};
use std::{io, thread};

use tenure_core::{DiskError, DiskOp, Event};
use tenure_store::Arena;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Once it is dropped, the thread ends with the operation that it is on.
pub struct Disk {
    ops: mpsc::Sender<DiskOp>,
    done: UnboundedReceiver<Event>,
}

impl Disk {
    pub fn new(arena: Arena) -> io::Result<Self> {
        let (ops, queued) = mpsc::channel();
        let (finished, done) = unbounded_channel();
        thread::Builder::new().name("tenure-disk".into()).spawn(move || work(&arena, &queued, &finished))?;
        Ok(Self { ops, done })
    }

    pub fn start(&self, op: DiskOp) {
        self.ops.send(op).expect("the disk's thread panicked");
    }

    pub fn gather(&mut self, cx: &mut Context, events: &mut Vec<Event>) {
        while let Poll::Ready(event) = self.done.poll_recv(cx) {
            events.push(event.expect("the disk's thread panicked"));
        }
    }
}

fn work(arena: &Arena, queued: &mpsc::Receiver<DiskOp>, finished: &UnboundedSender<Event>) {
    let mut last_failure = None;
    let free_at_start_bytes = arena.free_disk_bytes();
    for op in queued.iter().take_while(|_| !finished.is_closed()) {
        let outcome = arena.perform(op);
        // A full disk fails again and again, and its log may be on that very disk.
        if let Err(error) = &outcome
            && last_failure != Some(error.kind())
        {
            tracing::warn!(%error, ?op, "the disk failed");
        }
        if !matches!(op, DiskOp::Trim(_)) {
            last_failure = outcome.as_ref().err().map(io::Error::kind);
            let is_write = matches!(op, DiskOp::Spill { .. } | DiskOp::Reserve(_));
            let outcome = outcome.map_err(|error| {
                if is_write && arena.has_filled_disk(&error, free_at_start_bytes) {
                    DiskError::Full
                } else {
                    tenure_store::classify(&error)
                }
            });
            let _ = finished.send(Event::DiskDone(outcome));
        }
    }
}
