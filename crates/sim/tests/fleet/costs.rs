//! What connections, worker starts and bytes cost a fleet.
//!
//! If they were free, a job could use every node and look no worse for it. So each takes time, and takes CPU
//! from the tasks of the nodes at both ends.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::{NodeId, Time};

/// A transfer up to this size slips in between the packets of larger ones, rather than queueing behind them.
const SMALL_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// The CPU that each end spends on a handshake. A node does one at a time.
    pub handshake: Duration,
    /// How long a worker takes to start. Its task has a CPU meanwhile.
    pub fork: Duration,
    /// How fast a machine's link is, each way.
    pub link_bytes_per_us: u64,
    /// How many bytes a CPU sends or receives in a microsecond.
    pub cpu_bytes_per_us: u64,
    pub nodes_per_machine: u64,
    /// Machines are in this many sites in turn. The head is in the first.
    pub sites: u64,
    /// Each way.
    pub between_sites: Duration,
    pub head: HeadCosts,
}

/// What the head's CPU is charged.
#[derive(Clone, Copy, Debug)]
pub struct HeadCosts {
    pub message: Duration,
    pub line: Duration,
    /// For each entry of a table that its core visits.
    pub visit: Duration,
    pub handshake: Duration,
    pub shortest_turn: Duration,
}

impl HeadCosts {
    const NONE: Self = Self {
        message: Duration::ZERO,
        line: Duration::ZERO,
        visit: Duration::ZERO,
        handshake: Duration::ZERO,
        shortest_turn: Duration::ZERO,
    };

    /// From `crates/head/examples/idle_members.rs`, where a message takes the loop 5 µs and the two network threads 15 µs
    /// between them. It is charged as if the loop waited for those.
    pub const MEASURED: Self = Self {
        message: Duration::from_micros(12),
        line: Duration::from_nanos(300),
        visit: Duration::from_nanos(40),
        handshake: Duration::from_micros(150),
        shortest_turn: Duration::from_millis(1),
    };
}

impl Costs {
    /// For the tests that only count.
    pub const NEGLIGIBLE: Self = Self {
        handshake: Duration::ZERO,
        fork: Duration::from_millis(5),
        link_bytes_per_us: u64::MAX,
        cpu_bytes_per_us: u64::MAX,
        nodes_per_machine: 1,
        sites: 1,
        between_sites: Duration::ZERO,
        head: HeadCosts::NONE,
    };

    pub fn site_of(&self, node: NodeId) -> u64 {
        node.0 / self.nodes_per_machine % self.sites
    }

    pub fn distance(&self, one: NodeId, other: NodeId) -> Duration {
        if self.site_of(one) == self.site_of(other) { Duration::ZERO } else { self.between_sites }
    }
}

/// The state of the network, and the CPU that each node owes for it.
pub struct Network {
    pub costs: Costs,
    /// For each pair of nodes that has spoken, the lesser first.
    open_at: FxHashMap<(NodeId, NodeId), Time>,
    handshakes_done_at: FxHashMap<NodeId, Time>,
    /// For each machine, when it will have sent all that it was asked for, and when it will have received it.
    sent_at: FxHashMap<u64, Time>,
    received_at: FxHashMap<u64, Time>,
    cpu_owed: FxHashMap<NodeId, Duration>,
}

impl Network {
    pub fn new(costs: Costs) -> Self {
        let (open_at, handshakes_done_at, sent_at, received_at, cpu_owed) = Default::default();
        Self { costs, open_at, handshakes_done_at, sent_at, received_at, cpu_owed }
    }

    /// How long something that is sent now must wait for the connection.
    pub fn connect(&mut self, one: NodeId, other: NodeId, now: Time) -> Duration {
        let open_at = self.open_at.entry((one.min(other), one.max(other))).or_insert_with(|| {
            let ends = [one, other].map(|node| {
                *self.cpu_owed.entry(node).or_default() += self.costs.handshake;
                occupy(self.handshakes_done_at.entry(node).or_default(), now, self.costs.handshake)
            });
            // TCP, TLS and the greeting take a round trip each.
            ends[0].max(ends[1]) + 6 * self.costs.distance(one, other)
        });
        *open_at - now
    }

    /// Later messages must not overtake a long one.
    pub fn hold_up(&mut self, one: NodeId, other: NodeId, until: Time) {
        self.open_at.insert((one.min(other), one.max(other)), until);
    }

    /// How long these bytes take to arrive.
    pub fn transfer(&mut self, from: NodeId, to: NodeId, bytes: u64, now: Time) -> Duration {
        let copying = Duration::from_micros(bytes / self.costs.cpu_bytes_per_us);
        for node in [from, to] {
            *self.cpu_owed.entry(node).or_default() += copying;
        }
        let [source, sink] = [from, to].map(|node| node.0 / self.costs.nodes_per_machine);
        if source == sink {
            return copying;
        }
        let sending = Duration::from_micros(bytes / self.costs.link_bytes_per_us);
        let sent = occupy(self.sent_at.entry(source).or_default(), now, sending);
        let received = occupy(self.received_at.entry(sink).or_default(), now, sending);
        self.costs.distance(from, to) + if bytes <= SMALL_BYTES { sending } else { sent.max(received) - now }
    }

    /// The CPU that the node has spent on the network since it was last asked. Its next task is that much longer.
    pub fn take_cpu_owed(&mut self, node: NodeId) -> Duration {
        self.cpu_owed.remove(&node).unwrap_or_default()
    }
}

/// Queues work on something that does one thing at a time, and returns when it will be done.
fn occupy(free_at: &mut Time, now: Time, length: Duration) -> Time {
    *free_at = now.max(*free_at) + length;
    *free_at
}
