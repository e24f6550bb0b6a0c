//! A simulated network in which packets and handshakes cost time on the machines at both ends.
//!
//! Each machine does one thing at a time, and drops packets when its queue is long. TCP repeats what is dropped.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

/// These are the costs of a slow virtual network, which many nodes share on each machine.
pub const PACKET: Duration = Duration::from_micros(100);
const HANDSHAKE: Duration = Duration::from_micros(500);
/// A queue drops nothing up to the first length, and everything from the second.
const QUEUE_SECONDS: (f64, f64) = (0.05, 0.15);

const SHORTEST_RETRANSMISSION: Duration = Duration::from_millis(200);
const SYN_RETRANSMISSION: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

pub type Machine = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Every machine is this many times slower.
    Throttled(u32),
    Cut(Machine, Machine),
    Dead(Machine),
}

pub struct Network {
    free_at: Vec<Cell<Instant>>,
    pub fault: Cell<Option<Fault>>,
}

/// What the kernel knows of one connection.
#[derive(Default)]
pub struct Tcp {
    round_trip: Cell<Duration>,
    pub timeouts_in_a_row: Cell<u32>,
}

impl Network {
    pub fn new(machines: usize) -> Self {
        Self { free_at: vec![Cell::new(Instant::now()); machines], fault: Cell::new(None) }
    }

    pub async fn connect(&self, from: Machine, to: Machine) -> Option<()> {
        let tcp = Tcp::default();
        timeout(CONNECT_TIMEOUT, self.repeat([from, to], PACKET, SYN_RETRANSMISSION, &tcp)).await.ok()
    }

    /// TLS and the greeting, along a path of two machines, or three with a relay.
    pub async fn greet(&self, path: &[Machine]) -> Option<()> {
        let tcp = Tcp::default();
        let greeting = async {
            self.exchange(path, HANDSHAKE, &tcp).await;
            self.exchange(path, PACKET, &tcp).await;
        };
        timeout(ANSWER_TIMEOUT, greeting).await.ok()
    }

    /// A message and its answer.
    pub async fn exchange(&self, path: &[Machine], cost: Duration, tcp: &Tcp) {
        for hop in path.windows(2) {
            let patience = SHORTEST_RETRANSMISSION + 2 * tcp.round_trip.get();
            self.repeat([hop[0], hop[1]], cost, patience, tcp).await;
        }
    }

    async fn repeat(&self, ends: [Machine; 2], cost: Duration, mut patience: Duration, tcp: &Tcp) {
        tcp.timeouts_in_a_row.set(0);
        loop {
            if let Some(round_trip) = self.round_trip(ends, cost) {
                tcp.round_trip.set(round_trip);
                tcp.timeouts_in_a_row.set(0);
                return sleep(round_trip).await;
            }
            sleep(patience).await;
            patience *= 2;
            tcp.timeouts_in_a_row.set(tcp.timeouts_in_a_row.get() + 1);
        }
    }

    fn round_trip(&self, [from, to]: [Machine; 2], cost: Duration) -> Option<Duration> {
        let sent = self.pass(from, PACKET)?;
        match self.fault.get() {
            Some(Fault::Cut(one, other)) if [[one, other], [other, one]].contains(&[from, to]) => None,
            _ => Some(sent + self.pass(to, cost)? + self.pass(to, PACKET)? + self.pass(from, cost)?),
        }
    }

    /// How long one packet spends on one machine, unless it is dropped.
    fn pass(&self, machine: Machine, cost: Duration) -> Option<Duration> {
        let cost = match self.fault.get() {
            Some(Fault::Dead(dead)) if dead == machine => return None,
            Some(Fault::Throttled(times)) => cost * times,
            _ => cost,
        };
        let (now, free_at, (short, long)) = (Instant::now(), &self.free_at[machine], QUEUE_SECONDS);
        let queue = free_at.get() - now;
        if fastrand::f64() < (queue.as_secs_f64() - short) / (long - short) {
            return None;
        }
        free_at.set(now + queue + cost);
        Some(queue + cost)
    }
}
