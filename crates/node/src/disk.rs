//! The disk's thread, which does one [`DiskOp`] at a time and in order, so a slow disk delays no heartbeat.
//!
//! Its queues hold only what the core has asked for, and each operation stands for an extent of the store.

use std::ops::Range;
use std::path::Path;
use std::sync::mpsc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{io, thread};

use tenure_core::{CopyId, DiskError, DiskOp, Event, Extent};
use tenure_store::{Arena, Parity, WriteBack};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Spills that lie within this much of the file wait for the device together.
const BATCH_BYTES: u64 = 16 << 20;

/// Other programs fill the disk too, so its free room is measured this often even if there is no work.
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// Once it is dropped, the thread ends with the operation that it is on.
pub struct Disk {
    orders: mpsc::Sender<Order>,
    done: UnboundedReceiver<Event>,
}

#[derive(Clone, Copy)]
enum Order {
    Op(DiskOp),
    Read(CopyId, Extent),
}

impl Disk {
    pub fn new(arena: Arena, spill_path: &Path, parity_path: &Path) -> io::Result<Self> {
        let write_back = WriteBack::open(spill_path)?;
        let parity = Parity::create(parity_path)?;
        let (orders, queued) = mpsc::channel();
        let (finished, done) = unbounded_channel();
        thread::Builder::new()
            .name("tenure-disk".into())
            .spawn(move || work(&arena, &parity, write_back, &queued, &finished))?;
        Ok(Self { orders, done })
    }

    pub fn start(&self, op: DiskOp) {
        self.orders.send(Order::Op(op)).expect("the disk's thread panicked");
    }

    pub fn start_read(&self, copy: CopyId, extent: Extent) {
        self.orders.send(Order::Read(copy, extent)).expect("the disk's thread panicked");
    }

    pub fn gather(&mut self, cx: &mut Context, events: &mut Vec<Event>) {
        while let Poll::Ready(event) = self.done.poll_recv(cx) {
            events.push(event.expect("the disk's thread panicked"));
        }
    }
}

pub fn read(arena: &Arena, copy: CopyId, extent: Extent) -> Event {
    let mut bytes = vec![0; extent.len as usize];
    let read = arena.read(extent, 0, &mut bytes);
    Event::Read(copy, extent, read.ok().map(|()| bytes.into()))
}

fn work(
    arena: &Arena,
    parity: &Parity,
    mut write_back: WriteBack,
    queued: &mpsc::Receiver<Order>,
    finished: &UnboundedSender<Event>,
) {
    let free_at_start_bytes = arena.free_disk_bytes().unwrap_or(0);
    let mut reporter = Reporter { arena, parity, finished, free_at_start_bytes, last_failure: None };
    let mut gauge = Gauge { arena, finished, due: Instant::now(), reported_bytes: None };
    let mut next = None;
    while let Some(order) =
        next.take().or_else(|| gauge.measure_until_order(queued)).filter(|_| !finished.is_closed())
    {
        let op = match order {
            Order::Op(op) => op,
            Order::Read(copy, extent) => {
                let _ = finished.send(read(arena, copy, extent));
                continue;
            }
        };
        let Some((_, mut span)) = kept_spill(order) else {
            reporter.report(op, parity.perform(arena, op).as_ref().copied());
            continue;
        };
        // Waiting for the device after each small value would be a hundred times slower.
        let mut batch = vec![(op, parity.perform(arena, op))];
        while let Ok(order) = queued.try_recv() {
            let wider =
                kept_spill(order).map(|(op, to)| (op, span.start.min(to.start)..span.end.max(to.end)));
            let Some((op, wider)) = wider.filter(|(_, it)| it.end - it.start <= BATCH_BYTES) else {
                next = Some(order);
                break;
            };
            span = wider;
            batch.push((op, parity.perform(arena, op)));
        }
        let written_back = write_back.wait(arena, Extent { offset: span.start, len: span.end - span.start });
        for (op, written) in batch {
            reporter.report(op, written.as_ref().and(written_back.as_ref()).copied());
        }
    }
}

/// The operation and where it writes, if it is a spill that must reach the device.
fn kept_spill(order: Order) -> Option<(DiskOp, Range<u64>)> {
    let Order::Op(op @ DiskOp::Spill { to, is_kept: true, .. }) = order else { return None };
    Some((op, to.offset..to.offset + to.len))
}

/// Tells the core how much of the disk is free, whenever that has changed by a sixteenth.
struct Gauge<'a> {
    arena: &'a Arena,
    finished: &'a UnboundedSender<Event>,
    due: Instant,
    reported_bytes: Option<u64>,
}

impl Gauge<'_> {
    fn measure_until_order(&mut self, queued: &mpsc::Receiver<Order>) -> Option<Order> {
        loop {
            if Instant::now() >= self.due {
                self.measure();
                self.due = Instant::now() + MEASURE_EVERY;
            }
            match queued.recv_timeout(self.due.saturating_duration_since(Instant::now())) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                order => return order.ok(),
            }
        }
    }

    fn measure(&mut self) {
        if let Some(free_bytes) = self.arena.free_disk_bytes()
            && self.reported_bytes.is_none_or(|reported| reported.abs_diff(free_bytes) > reported / 16)
        {
            self.reported_bytes = Some(free_bytes);
            let _ = self.finished.send(Event::DiskMeasured { free_bytes });
        }
    }
}

struct Reporter<'a> {
    arena: &'a Arena,
    parity: &'a Parity,
    finished: &'a UnboundedSender<Event>,
    free_at_start_bytes: u64,
    last_failure: Option<io::ErrorKind>,
}

impl Reporter<'_> {
    fn report(&mut self, op: DiskOp, outcome: Result<(), &io::Error>) {
        // A full disk fails again and again, and its log may be on that very disk.
        if let Err(error) = outcome
            && self.last_failure != Some(error.kind())
        {
            tracing::warn!(%error, ?op, "the disk failed");
        }
        if !matches!(op, DiskOp::Trim(_)) {
            self.last_failure = outcome.err().map(io::Error::kind);
            let written = match op {
                DiskOp::Spill { to: extent, .. } | DiskOp::Reserve(extent) => Some(extent.len),
                _ => None,
            };
            let outcome = outcome.map_err(|error| {
                if written.is_some_and(|bytes| {
                    self.arena.has_filled_disk(error, bytes, self.free_at_start_bytes, self.parity)
                }) {
                    DiskError::Full
                } else {
                    tenure_store::classify(error)
                }
            });
            let _ = self.finished.send(Event::DiskDone(outcome));
        }
    }
}
