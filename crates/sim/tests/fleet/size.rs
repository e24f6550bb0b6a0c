//! The life of a fleet in three sites: it starts all at once, works, loses its head, a site and its head's folder, and restarts.
//!
//! There is a driver for every ten nodes, and 50 tasks a second for each node, in Zipf shares. Each task reads its job's input of 1 MiB.
//! A second of that takes minutes to simulate on 10,000 nodes, so a run may have only a part of that load.

use std::time::Duration;

use tenure_core::NodeId;

use crate::BEAT;
use crate::costs::{Costs, HeadCosts};
use crate::driver::{Driver, Errands};
use crate::world::{Tally, World};

const CPUS: u64 = 32;
const TASKS_PER_NODE_S: f64 = 50.0;
/// The tasks keep half of the CPUs busy, so two sites can do the work of three.
const TASK_LENGTH: Duration = Duration::from_millis(320);
const LIGHT_LOAD: f64 = 0.02;

const COSTS: Costs = Costs {
    handshake: Duration::from_millis(1),
    fork: Duration::from_millis(40),
    link_bytes_per_us: 1000,
    cpu_bytes_per_us: 1000,
    nodes_per_machine: 1,
    sites: 3,
    between_sites: Duration::from_millis(40),
    head: HeadCosts::MEASURED,
};

struct Fleet {
    world: World<Errands>,
    nodes: usize,
    /// Each with the part of all tasks that it submits.
    drivers: Vec<(Driver, f64)>,
    offered: f64,
    /// The part of the full rate of tasks that is being offered.
    load: f64,
    rng: fastrand::Rng,
    phases: Vec<Phase>,
}

struct Phase {
    name: &'static str,
    length: Duration,
    tally: Tally,
}

#[test]
fn the_work_for_each_member_does_not_grow_with_the_fleet() {
    let [small, large] = [300, 900].map(|nodes| live(nodes, LIGHT_LOAD, LIGHT_LOAD));
    for (small, large) in small.iter().zip(&large) {
        let rate = |phase: &Phase| phase.tally.head.charged.div_duration_f64(phase.length);
        assert!(
            rate(large) < 3.0 * 1.5 * rate(small),
            "{}: {} against {}",
            small.name,
            rate(large),
            rate(small)
        );
        // A head that told each member of each change itself would send a line for a third of all pairs, or more.
        assert!(large.tally.head.lines < 990 * 990 / 6, "{}: {:?}", large.name, large.tally.head);
        // A job that asked every node about a loss would have 600 links.
        assert!(large.tally.links.len() < 90 * 60, "{}: {} links", large.name, large.tally.links.len());
    }
}

#[test]
#[ignore = "takes 20 minutes, and 25 GB"]
fn ten_thousand_nodes_run_half_a_million_tasks_a_second() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().expect("a number"));
    live(setting("NODES", 10_000.0) as usize, setting("LOAD", 1.0), setting("LOAD_IN_FAULTS", 0.0));
}

fn live(nodes: usize, load: f64, load_in_faults: f64) -> Vec<Phase> {
    let (drivers, offered, phases) = Default::default();
    let mut fleet = Fleet {
        world: World::new(),
        nodes,
        drivers,
        offered,
        load,
        rng: fastrand::Rng::with_seed(1),
        phases,
    };
    fleet.world.network.costs = COSTS;
    fleet.start("start");
    fleet.work("ramp", 3);
    fleet.keep_up("steady");
    fleet.load = load_in_faults;
    fleet.world.replace_head(true);
    fleet.work("takeover", 8);
    fleet.keep_up("after it");

    let is_lost = |node: &NodeId| COSTS.site_of(*node) == 2;
    let lost: Vec<_> = fleet.world.live_nodes().into_iter().filter(is_lost).collect();
    let drivers: Vec<_> = fleet.drivers.iter().map(|(it, _)| it.node).collect();
    let lost: Vec<_> = lost.into_iter().filter(|node| !drivers.contains(node)).collect();
    lost.iter().for_each(|&node| fleet.world.kill(node));
    assert_eq!(fleet.work("a site's nodes lost", 10).verdicts, lost.len() as u64);
    assert!(drivers.iter().all(|&it| lost.iter().all(|&dead| fleet.world.core(it).is_dead(dead))));
    fleet.keep_up("on two sites");

    fleet.world.replace_head(false);
    fleet.wait("empty folder", |_, passed| passed >= Duration::from_secs(10));
    fleet.world.live_nodes().into_iter().for_each(|node| fleet.world.kill(node));
    fleet.world.replace_head(true);
    fleet.start("restart");
    fleet.wait("after it", |_, passed| passed >= Duration::from_secs(22));
    fleet.phases
}

impl Fleet {
    fn start(&mut self, name: &'static str) {
        let jobs = self.nodes / 10;
        let harmonic: f64 = (1..=jobs).map(|rank| 1.0 / rank as f64).sum();
        (0..self.nodes).for_each(|_| _ = self.world.start(CPUS));
        self.drivers = (1..=jobs)
            .map(|rank| (Driver::start(1, &mut self.world), 1.0 / harmonic / rank as f64))
            .collect();
        self.drivers.iter_mut().for_each(|(driver, _)| driver.input_bytes = Some(1 << 20));
        let members = (self.nodes + jobs) as u64;
        self.wait(name, |tally, _| tally.joins == members);
    }

    fn wait(&mut self, name: &'static str, is_over: impl Fn(&Tally, Duration) -> bool) {
        let began = self.world.now;
        while !is_over(&self.world.tally, self.world.now - began) {
            assert!(self.world.now - began < Duration::from_secs(60), "{name} never ends");
            self.world.pass(BEAT);
        }
        self.end_phase(name, self.world.now - began);
    }

    fn work(&mut self, name: &'static str, seconds: u64) -> &Tally {
        let length = Duration::from_secs(seconds);
        for _ in 0..length.as_micros() / BEAT.as_micros() {
            self.offered += self.load * TASKS_PER_NODE_S * self.nodes as f64 * BEAT.as_secs_f64();
            for (driver, part) in &mut self.drivers {
                driver.submit_up_to(
                    (self.offered * *part) as u64,
                    TASK_LENGTH,
                    &mut self.rng,
                    &mut self.world,
                );
            }
            self.world.pass(BEAT);
        }
        self.end_phase(name, length)
    }

    fn keep_up(&mut self, name: &'static str) {
        let offered = self.load * TASKS_PER_NODE_S * self.nodes as f64;
        assert!(self.work(name, 1).waits.len() as f64 >= 0.95 * offered);
    }

    fn end_phase(&mut self, name: &'static str, length: Duration) -> &Tally {
        let mut tally = std::mem::take(&mut self.world.tally);
        tally.waits.sort_unstable();
        let Tally { waits, head, verdicts, redials, .. } = &tally;
        let [median, p99] = [50, 99].map(|it| waits.get(waits.len() * it / 100).copied().unwrap_or_default());
        println!(
            "{} nodes, {name}, {length:.1?}: {:.0} tasks/s, waits {median:.0?} and {p99:.0?}, {:.1} messages each, {:.1} links a node; \
             the head is charged {:.2} cores (its core ran {:.2}), longest turn {:.0?}, {} messages, {} lines, {} visits; {verdicts} verdicts, {redials} redials",
            self.nodes,
            waits.len() as f64 / length.as_secs_f64(),
            tally.messages as f64 / waits.len().max(1) as f64,
            tally.links.len() as f64 / self.nodes as f64,
            head.charged.div_duration_f64(length),
            head.measured.div_duration_f64(length),
            head.longest_turn,
            head.messages,
            head.lines,
            head.visits,
        );
        assert_eq!(tally.false_verdicts, 0, "{name}");
        self.phases.push(Phase { name, length, tally });
        &self.phases.last().expect("it was just added").tally
    }
}
