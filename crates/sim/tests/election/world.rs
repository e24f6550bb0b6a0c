//! Heads, idle nodes and etcd, in steps of 10 ms, with the faults that can befall them.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::election::STRANDED_AFTER;
use tenure_core::*;

use crate::etcd::{Etcd, Ticket};
use crate::host::Host;
use crate::machine::Machine;
use crate::oracle::Oracle;
use crate::stepped::Stepped;

pub const HEADS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// It starts afresh when this is healed.
    Killed(usize),
    Paused(usize),
    /// Its loop does not turn, but its other threads run.
    Stuck(usize),
    CutFromEtcd(usize),
    Cut {
        head: usize,
        node: usize,
    },
    NodePaused(usize),
    EtcdDown,
    /// It has no leader, and drops all that needs one.
    EtcdElecting,
    EtcdRough,
}

pub struct World {
    pub rng: Rng,
    pub now: Time,
    pub etcd: Etcd,
    pub hosts: [Host; HEADS],
    pub machines: Vec<Machine>,
    pub oracle: Oracle,
    faults: BTreeSet<Fault>,
    numbers: std::ops::RangeFrom<u64>,
}

impl World {
    /// Every node has joined. A head's clock is up to `skew` times faster or slower than the truth.
    pub fn new(mut rng: Rng, nodes: usize, skew: f64) -> Self {
        let hosts = [(); HEADS].map(|()| Host::start(skew.powf(2.0 * rng.f64() - 1.0), &mut rng));
        let (now, etcd, machines, oracle, faults) = Default::default();
        let mut world = Self { rng, now, etcd, hosts, machines, oracle, faults, numbers: 0.. };
        for node in 0..nodes {
            world.machines.push(Machine::start(NodeId(node as u64), world.now));
            world.pass_up_to(Duration::from_secs(1));
        }
        world.wait_until(Self::is_whole);
        world
    }

    pub fn inflict(&mut self, fault: Fault) {
        if let Fault::Cut { node, .. } | Fault::NodePaused(node) = fault {
            self.oracle.afflicted.insert(NodeId(node as u64));
        }
        if let Fault::Killed(head) = fault {
            self.hosts[head] = Host::start(self.hosts[head].rate, &mut self.rng);
        }
        self.faults.insert(fault);
    }

    pub fn heal(&mut self, is_healed: impl Fn(&Fault, &mut Rng) -> bool) {
        self.faults.retain(|fault| !is_healed(fault, &mut self.rng));
    }

    /// According to etcd.
    pub fn leader(&self) -> usize {
        self.oracle.terms.last_key_value().expect("a head has led").1.0
    }

    /// Whether every node that runs is a member, and is connected to the head that etcd names.
    pub fn is_whole(&self) -> bool {
        self.machines.iter().filter(|machine| !machine.is_paused).all(|machine| {
            machine.joined == Some(machine.core.incarnation())
                && machine.line.as_ref().is_some_and(|line| Some(line.term) == self.etcd.term())
        })
    }

    pub fn pass_up_to(&mut self, longest: Duration) {
        let span = longest.mul_f64(self.rng.f64());
        self.pass(span);
    }

    fn run_node(&mut self, node: usize) {
        self.machines[node].is_paused = self.has(Fault::NodePaused(node));
        if self.machines[node].is_paused {
            return;
        }
        let is_cut: [_; HEADS] = std::array::from_fn(|head| self.has(Fault::Cut { head, node }));
        let runs: [_; HEADS] = std::array::from_fn(|head| self.runs(head));
        let is_stuck: [_; HEADS] = std::array::from_fn(|head| self.has(Fault::Stuck(head)));
        let machine = &mut self.machines[node];
        if machine.line.as_ref().is_some_and(|line| !is_cut[line.head]) {
            machine.listen(self.now);
            let line = machine.line.as_mut().expect("it has just been read");
            match self.hosts[line.head].term.as_mut().filter(|term| term.began_at == line.term) {
                Some(term) => {
                    term.inbox.extend(line.to_head.drain(..).map(|it| HeadEvent::Received(line.id, it)))
                }
                None => machine.line = None,
            }
        }
        for (head, host) in self.hosts.iter().enumerate() {
            let gets_through = machine.is_calling(head) && runs[head] && !is_cut[head];
            machine.calls[head] = gets_through.then(|| machine.calls[head].unwrap_or(self.now));
            if let Some(term) = host.term.as_ref().filter(|_| gets_through && !is_stuck[head]) {
                machine.connect(ConnectionId(self.numbers.next().unwrap()), head, term.began_at, self.now);
            }
        }
        machine.work(self.now);
    }

    fn run_election(&mut self, head: usize) {
        let is_stranded =
            |it: &Machine| it.calls[head].is_some_and(|since| self.now - since >= STRANDED_AFTER);
        let contends = self.machines.iter().any(is_stranded) && !self.has(Fault::Stuck(head));
        let number = self.numbers.next().unwrap();
        if let Some(transaction) = self.hosts[head].elect(self.now, contends, number)
            && !self.has(Fault::CutFromEtcd(head))
        {
            self.etcd.send(Ticket { head, number }, transaction, self.now, &mut self.rng);
        }
    }

    fn run_head(&mut self, head: usize) {
        if self.has(Fault::Stuck(head)) {
            return;
        }
        let host = &mut self.hosts[head];
        for (connection, message) in host.lead(self.now) {
            self.oracle.on_told(
                &message,
                host.term.as_ref().expect("only a leader tells"),
                host.rate,
                self.now,
            );
            let mut lines = self.machines.iter_mut().filter_map(|machine| machine.line.as_mut());
            if let Some(line) = lines.find(|line| line.id == connection) {
                line.to_node.push(message);
            }
        }
    }

    fn run_etcd(&mut self) {
        (self.etcd.is_down, self.etcd.is_rough) = (self.has(Fault::EtcdDown), self.has(Fault::EtcdRough));
        self.etcd.is_electing = self.has(Fault::EtcdElecting);
        while let Some((head, change)) = self.etcd.next_change(self.now, &mut self.rng) {
            self.oracle.on_change(head, &change, &self.etcd, self.now);
        }
        for (Ticket { head, number }, answer) in self.etcd.take_answers(self.now) {
            if !self.has(Fault::CutFromEtcd(head)) {
                self.hosts[head].receive(number, answer);
            }
        }
    }

    fn runs(&self, head: usize) -> bool {
        !self.has(Fault::Killed(head)) && !self.has(Fault::Paused(head))
    }

    fn has(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }
}

impl Stepped for World {
    const STEP: Duration = Duration::from_millis(10);

    fn step(&mut self) {
        self.now = self.now + Self::STEP;
        (0..self.machines.len()).for_each(|node| self.run_node(node));
        for head in 0..HEADS {
            if self.runs(head) {
                self.run_election(head);
                self.run_head(head);
            }
            self.run_etcd();
        }
    }
}
