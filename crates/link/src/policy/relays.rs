//! Whether a dial that has not connected may try a relay, and which.
//!
//! A relay helps only with a cut between two machines that are both well. So none is tried while this node's other
//! dials are slow. Each machine is searched for by one dial and one relay at a time, and the other dials to it use what
//! that one finds. Tries that find nothing are limited in rate, and so is every use of the head.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::Peer;
use tokio::time::Instant;

use super::{Backoff, Congestion};

/// So many nodes are tried before the head.
const NODES_TRIED: usize = 2;
/// What has been learnt about a machine is dropped when no dial has added to it for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relay {
    Node(Peer),
    Head,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Call [`Relays::choose`].
    Choose,
    /// Another dial is trying a relay to the same machine. Ask again soon.
    Wait,
    GiveUp,
}

pub struct Relays {
    us: IpAddr,
    hosts: FxHashMap<IpAddr, Search>,
    /// A try that opens a tunnel gets its token back.
    tries: TokenBucket,
    head_tries: TokenBucket,
}

struct Search {
    stage: Stage,
    /// In this round, which ends with the head.
    failed: Vec<SocketAddr>,
    between_rounds: Backoff,
    updated: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Resting {
        until: Instant,
    },
    /// A dial that connects directly abandons its try without a word, so this expires.
    Trying {
        until: Instant,
    },
    Found(Relay),
}

impl Relays {
    /// How long the direct path is tried alone.
    pub const HEAD_START: Duration = Duration::from_millis(300);
    /// How long one relay is given to open a tunnel.
    pub const TRY_TIMEOUT: Duration = Duration::from_millis(1200);
    /// After this long a dial starts no more tries. It is enough to come to the head.
    pub const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
    /// How soon to ask again after [`Advice::Wait`].
    pub const WAIT: Duration = Duration::from_millis(50);

    pub fn new(us: IpAddr, now: Instant) -> Self {
        let tries = TokenBucket::new(8, Duration::from_millis(500), now);
        let head_tries = TokenBucket::new(16, Duration::from_millis(500), now);
        Self { us, hosts: FxHashMap::default(), tries, head_tries }
    }

    pub fn advise(&self, host: IpAddr, congestion: &Congestion, now: Instant) -> Advice {
        match self.hosts.get(&host).map(|search| search.stage) {
            _ if congestion.is_congested(now) => Advice::GiveUp,
            Some(Stage::Found(_)) => Advice::Choose,
            Some(Stage::Trying { until }) if now < until => Advice::Wait,
            Some(Stage::Resting { until }) if now < until => Advice::GiveUp,
            _ if self.tries.is_empty(now) => Advice::Wait,
            _ => Advice::Choose,
        }
    }

    /// The relay to try now, from these nodes and the head. `None` means to wait, and ask for advice again.
    pub fn choose(&mut self, target: Peer, nodes: &[Peer], now: Instant) -> Option<Relay> {
        let host = target.address.ip();
        // Sweeping instead of growing costs the same as growing.
        if self.hosts.len() == self.hosts.capacity() {
            self.hosts.retain(|_, search| now - search.updated < REMEMBERED_FOR);
            self.hosts.reserve(self.hosts.len());
        }
        let search = self.hosts.entry(host).or_insert_with(|| Search::new(now));
        let (relay, is_known) = match search.stage {
            Stage::Found(relay) if relay != Relay::Node(target) => (relay, true),
            Stage::Trying { until } | Stage::Resting { until } if now < until => return None,
            _ if self.tries.is_empty(now) => return None,
            _ => (search.pick(self.us, target, nodes), false),
        };
        if relay == Relay::Head {
            self.head_tries.take(now)?;
        }
        if !is_known {
            self.tries.take(now)?;
            (search.stage, search.updated) = (Stage::Trying { until: now + Self::TRY_TIMEOUT }, now);
        }
        Some(relay)
    }

    pub fn on_tried(&mut self, host: IpAddr, relay: Relay, has_opened: bool, now: Instant) {
        let search = self.hosts.entry(host).or_insert_with(|| Search::new(now));
        search.updated = now;
        if has_opened {
            if !matches!(search.stage, Stage::Found(_)) {
                self.tries.give_back();
            }
            *search = Search { stage: Stage::Found(relay), ..Search::new(now) };
        } else if let Relay::Node(node) = relay {
            search.failed.extend((!search.failed.contains(&node.address)).then_some(node.address));
            search.stage = Stage::Resting { until: now };
        } else {
            search.failed.clear();
            search.between_rounds.lengthen();
            search.stage = Stage::Resting { until: now + search.between_rounds.pause() };
        }
    }
}

impl Search {
    fn new(now: Instant) -> Self {
        let between_rounds = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));
        Self { stage: Stage::Resting { until: now }, failed: Vec::new(), between_rounds, updated: now }
    }

    /// At random, to spread the load. A node on either end's machine is probably behind the same cut.
    fn pick(&self, us: IpAddr, target: Peer, nodes: &[Peer]) -> Relay {
        if self.failed.len() >= NODES_TRIED {
            return Relay::Head;
        }
        let is_untried = |node: &Peer| {
            node.incarnation.node != target.incarnation.node && !self.failed.contains(&node.address)
        };
        let (elsewhere, at_either_end): (Vec<_>, Vec<_>) = (nodes.iter().copied())
            .filter(is_untried)
            .partition(|node| ![us, target.address.ip()].contains(&node.address.ip()));
        fastrand::choice(elsewhere)
            .or_else(|| fastrand::choice(at_either_end))
            .map_or(Relay::Head, Relay::Node)
    }
}

struct TokenBucket {
    size: u32,
    refill_every: Duration,
    full_at: Instant,
}

impl TokenBucket {
    fn new(size: u32, refill_every: Duration, now: Instant) -> Self {
        Self { size, refill_every, full_at: now }
    }

    fn is_empty(&self, now: Instant) -> bool {
        self.full_at - now > self.refill_every * (self.size - 1)
    }

    fn take(&mut self, now: Instant) -> Option<()> {
        (!self.is_empty(now)).then(|| self.full_at = self.full_at.max(now) + self.refill_every)
    }

    fn give_back(&mut self) {
        self.full_at = self.full_at.checked_sub(self.refill_every).unwrap_or(self.full_at);
    }
}

#[cfg(test)]
mod tests {
    use tenure_core::{Incarnation, NodeId};

    use super::*;

    fn node(host: u8, port: u8) -> Peer {
        let incarnation = Incarnation::unassigned(NodeId(u64::from(host) << 8 | u64::from(port)));
        Peer { incarnation, address: ([10, 0, 0, host], port.into()).into() }
    }

    fn start() -> (Relays, Instant) {
        let now = Instant::now();
        (Relays::new(node(0, 0).address.ip(), now), now)
    }

    #[test]
    fn relays_are_tried_one_at_a_time_with_third_machines_first_and_the_head_last() {
        let ((mut relays, now), target) = (start(), node(1, 0));
        let (host, nodes) = (target.address.ip(), [target, node(0, 1), node(2, 0)]);
        for expected in [Relay::Node(node(2, 0)), Relay::Node(node(0, 1)), Relay::Head] {
            assert_eq!(relays.choose(target, &nodes, now), Some(expected));
            assert_eq!(relays.advise(host, &Congestion::default(), now), Advice::Wait);
            assert_eq!(relays.choose(node(1, 1), &nodes, now), None);
            relays.on_tried(host, expected, false, now);
        }
        assert_eq!(relays.advise(host, &Congestion::default(), now), Advice::GiveUp);
    }

    #[test]
    fn a_relay_that_works_serves_every_dial_to_that_machine_unless_it_is_the_head() {
        for (nodes, served) in [(&[node(2, 0)][..], 100), (&[], 15)] {
            let ((mut relays, now), target) = (start(), node(1, 0));
            let relay = relays.choose(target, nodes, now).unwrap();
            relays.on_tried(target.address.ip(), relay, true, now);
            let choices = (0..100).map(|port| relays.choose(node(1, port), nodes, now));
            assert_eq!(choices.filter(|&choice| choice == Some(relay)).count(), served);
        }
    }

    #[test]
    fn no_relay_is_tried_while_other_dials_are_slow() {
        let ((relays, now), mut congestion) = (start(), Congestion::default());
        for expected in [Advice::Choose, Advice::GiveUp] {
            congestion.on_connected(Duration::from_secs(1), now);
            assert_eq!(relays.advise(node(1, 0).address.ip(), &congestion, now), expected);
        }
    }
}
