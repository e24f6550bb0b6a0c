//! One driver owns a very large table, and workers on 1,000 nodes keep and release what others lend them.

mod tasks;

use std::time::{Duration, Instant};

use tasks::{Borrower, Caller, DRIVER, Loan, Task, on};
use tenure_core::timing::{SLACK, TICK, VERDICT_AFTER};
use tenure_core::{Event, Message, Node, NodeId, Request, Resources};

use crate::world::{Turn, World};

type Fleet = World<Borrower>;

const NODES: u64 = 1000;
/// The driver's node. The others are numbered from 1.
const OWNER: NodeId = NodeId(0);
/// It joins after the others, so that what it holds need not grow with the table.
const LATECOMER: NodeId = NodeId(NODES);
/// The smallest table. A larger one has this many last results treated in just the same way.
const SMALL: u64 = 20_000;
const WAVE: u64 = 2_000;
const BATCH: u64 = 500;
const ROUNDS: u64 = 3;
/// As many as the shell takes from a driver in one turn.
const BITE: usize = 512;
const REPLAYS: usize = 3;

#[test]
fn the_owner_hears_under_one_reference_message_for_a_hundred_updates() {
    let night = Night::run(SMALL, BATCH);
    println!("{} messages, {} updates", night.reference_messages(), night.updates);
    assert!(night.reference_messages() * 100 < night.updates);
}

#[test]
fn no_event_does_work_in_proportion_to_the_table() {
    assert_no_turn_grows(32 * SMALL);
}

#[test]
#[ignore = "takes minutes"]
fn two_million_results() {
    assert_no_turn_grows(2_000_000);
    for batch in [1, 10, 100, BATCH] {
        let night = Night::run(2_000_000, batch);
        println!(
            "lent {batch} at a time: {} messages, {} updates",
            night.reference_messages(),
            night.updates
        );
    }
}

/// The traffic is the same for both tables, so a turn that looked at every result would take many times as
/// long. What is compared is this code with itself, by the best of several replays, so speed is beside it.
fn assert_no_turn_grows(results: u64) {
    let [small, large] = [SMALL, results].map(|results| Night::run(results, 100).longest_turns());
    for ((phase, small), (_, large)) in small.into_iter().zip(large) {
        println!("{phase}: the longest turn takes {small:?}, and {large:?} with the larger table");
        assert!(large < 8 * small, "{phase}");
    }
}

/// What the owner went through once it had its table.
struct Night {
    owner: Node,
    phases: Vec<(&'static str, Vec<Turn>)>,
    updates: u64,
}

impl Night {
    fn run(results: u64, batch: u64) -> Self {
        let (mut fleet, mut driver) = (Fleet::new(), Caller::new(DRIVER));
        fleet.start(0);
        (1..NODES).for_each(|node| _ = fleet.start_with(on(NodeId(node))));
        make(&mut fleet, &mut driver, results - SMALL);
        fleet.start_with(on(LATECOMER));
        make(&mut fleet, &mut driver, SMALL);
        assert_eq!(fleet.cores().map(|core| core.usage().store_objects).sum::<u64>(), results);

        let mut night = Self { owner: fleet.core(OWNER).clone(), phases: Vec::new(), updates: 0 };
        // A clone has no spare capacity, so its first call moves whole buffers. That one is not compared.
        night.record("warming", &mut fleet, |fleet| {
            let (calls, made) = driver.call(Task::Make, Resources::cpus(1), 1, Loan::default());
            fleet.request_as(DRIVER, calls);
            release(fleet, made);
        });
        night.record("lending", &mut fleet, |fleet| lend(fleet, &mut driver, results, batch));
        night.record("a node's death", &mut fleet, |fleet| {
            fleet.kill(LATECOMER);
            fleet.pass(VERDICT_AFTER + SLACK + Duration::from_secs(1));
            assert_eq!(fleet.tally.verdicts, 1);
        });
        night.record("dropping", &mut fleet, |fleet| {
            stop_keeping(fleet);
            release(fleet, Loan { first: results - SMALL, count: SMALL });
        });
        release(&mut fleet, Loan { first: 0, count: results - SMALL });
        assert!(fleet.cores().all(|core| core.leftovers().is_empty()), "something has leaked");
        assert_eq!(
            fleet.workers.values().filter(|worker| worker.program.updates > 0).count() as u64,
            NODES - 1
        );
        night.updates = fleet.workers.values().map(|worker| worker.program.updates).sum();
        night
    }

    fn record(&mut self, phase: &'static str, fleet: &mut Fleet, act: impl FnOnce(&mut Fleet)) {
        fleet.recording = Some((OWNER, Vec::new()));
        act(fleet);
        self.phases.push((phase, fleet.recording.take().expect("it was just set").1));
    }

    fn reference_messages(&self) -> u64 {
        let received = self.phases.iter().flat_map(|(_, turns)| turns).flat_map(|turn| match turn {
            (_, Some(Event::Received { messages, .. })) => messages.as_slice(),
            _ => &[],
        });
        received.filter(|message| matches!(message, Message::Hold(_) | Message::Release(_))).count() as u64
    }

    fn longest_turns(&self) -> Vec<(&'static str, Duration)> {
        let mut best: Vec<_> =
            self.phases.iter().map(|(_, turns)| vec![Duration::MAX; turns.len()]).collect();
        for _ in 0..REPLAYS {
            let mut owner = self.owner.clone();
            let turns = self.phases.iter().flat_map(|(_, turns)| turns).cloned();
            for ((now, event), best) in turns.zip(best.iter_mut().flatten()) {
                let start = Instant::now();
                event.into_iter().for_each(|event| owner.handle(now, event));
                owner.poll(now, &mut Vec::new());
                *best = start.elapsed().min(*best);
            }
        }
        let longest = best.into_iter().map(|times| times.into_iter().max().expect("every phase has turns"));
        self.phases.iter().map(|(phase, _)| *phase).zip(longest).skip(1).collect()
    }
}

fn make(fleet: &mut Fleet, driver: &mut Caller, results: u64) {
    fleet.pass(Duration::from_secs(1));
    for _ in 0..results / WAVE {
        fleet.request_as(DRIVER, driver.call(Task::Make, Resources::cpus(1), WAVE, Loan::default()).0);
        fleet.pass(Duration::from_millis(2));
    }
    fleet.pass(Duration::from_secs(1));
}

/// A worker on every node borrows handles, and lends them to one on another node, which keeps them in place
/// of those that it had.
fn lend(fleet: &mut Fleet, driver: &mut Caller, results: u64, count: u64) {
    for round in 0..ROUNDS {
        for node in 1..=NODES {
            let first = results - SMALL + (node + round * NODES / ROUNDS) % NODES * (SMALL - count) / NODES;
            let (calls, made) = driver.call(Task::Lend, on(NodeId(node)), 1, Loan { first, count });
            fleet.request_as(DRIVER, calls.into_iter().chain([Request::Release(made.of(DRIVER))]));
        }
        fleet.pass(4 * TICK);
    }
}

fn stop_keeping(fleet: &mut Fleet) {
    let releases: Vec<_> =
        fleet.workers.iter_mut().map(|(&id, it)| (id, it.program.keep(Loan::default()))).collect();
    releases.into_iter().for_each(|(worker, release)| fleet.request_as(worker, [release]));
}

fn release(fleet: &mut Fleet, results: Loan) {
    fleet.request_as(DRIVER, results.of(DRIVER).chunks(BITE).map(|bite| Request::Release(bite.to_vec())));
    fleet.pass(Duration::from_secs(10));
}
