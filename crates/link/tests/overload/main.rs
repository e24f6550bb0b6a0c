//! Thousands of links under `tenure_link::policy`, in simulated time, on a network where handshakes cost CPU.
//!
//! `--nocapture` prints each run's figures.

mod network;
mod node;

use std::rc::Rc;
use std::time::Duration;

use network::{Fault, Network};
use node::{Fleet, Node, Rules, machine, peer};
use tokio::runtime::Builder;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;

/// Not counting the head's.
const MACHINES: usize = 6;
const NODES_PER_MACHINE: u16 = 40;
const LINKS_PER_NODE: usize = 100;

/// What happened in a second, on average. The pace is in answers, as a share of those before the fault.
#[derive(Clone, Copy, Debug)]
struct Rates {
    pace: f64,
    dials: f64,
    dials_to_head: f64,
}

#[derive(Debug)]
struct Outcome {
    /// The last 40 s of the fault's minute.
    during: Rates,
    /// From 25 to 30 s after it.
    after: Rates,
}

fn run(rules: Rules, fault: Fault) -> Outcome {
    fastrand::seed(0);
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let outcome = LocalSet::new().block_on(&runtime, async {
        let fleet = start(rules);
        measure(&fleet, 5, 1.0).await;
        let usual = measure(&fleet, 5, 1.0).await.pace;
        fleet.network.fault.set(Some(fault));
        measure(&fleet, 20, usual).await;
        let during = measure(&fleet, 40, usual).await;
        fleet.network.fault.set(None);
        measure(&fleet, 25, usual).await;
        Outcome { during, after: measure(&fleet, 5, usual).await }
    });
    println!("{rules:?}, {fault:?}: {outcome:.2?}");
    outcome
}

fn start(rules: Rules) -> Rc<Fleet> {
    let peers =
        (1..=MACHINES).flat_map(|at| (0..NODES_PER_MACHINE).map(move |port| peer(at, port))).collect();
    let (answers, dials, dials_to_head) = Default::default();
    let fleet =
        Rc::new(Fleet { rules, network: Network::new(MACHINES + 1), peers, answers, dials, dials_to_head });
    for &us in &fleet.peers {
        let node = Node::start(fleet.clone(), us);
        let others = fleet.peers.iter().filter(|&&other| machine(other) != machine(us));
        for &other in fastrand::choose_multiple(others, LINKS_PER_NODE) {
            spawn_local(node.clone().run_link(other));
        }
    }
    fleet
}

async fn measure(fleet: &Fleet, seconds: u32, usual_answers: f64) -> Rates {
    sleep(Duration::from_secs(seconds.into())).await;
    let [answers, dials, dials_to_head] = [&fleet.answers, &fleet.dials, &fleet.dials_to_head]
        .map(|count| f64::from(count.take()) / f64::from(seconds));
    Rates { pace: answers / usual_answers, dials, dials_to_head }
}

#[test]
fn unlimited_dials_keep_a_network_overloaded_after_the_cause_has_gone() {
    assert!(run(Rules::Unlimited, Fault::Throttled(10)).after.pace < 0.5);
}

#[test]
fn unlimited_dials_to_one_dead_machine_overload_all_the_others() {
    assert!(run(Rules::Unlimited, Fault::Dead(1)).after.pace < 0.5);
}

#[test]
fn a_throttled_network_is_back_at_its_pace_within_half_a_minute() {
    for times in [3, 10, 100] {
        assert!(run(Rules::Real, Fault::Throttled(times)).after.pace > 0.9);
    }
}

#[test]
fn every_link_goes_round_a_cut_between_two_machines_without_the_head() {
    let Outcome { during, after } = run(Rules::Real, Fault::Cut(1, 2));
    assert!(during.pace > 0.98 && after.pace > 0.98 && during.dials_to_head == 0.0);
}

#[test]
fn a_dead_machine_slows_no_link_between_the_others_and_hardly_troubles_the_head() {
    let (nodes, unharmed) = (MACHINES as f64 * f64::from(NODES_PER_MACHINE), 1.0 - 2.0 / MACHINES as f64);
    let Outcome { during, after } = run(Rules::Real, Fault::Dead(1));
    assert!(during.pace > 0.95 * unharmed && after.pace > 0.9);
    assert!(during.dials_to_head < nodes / 2.0 && during.dials < 16.0 * nodes);
}
