//! The election of a head: the real cores of three heads and a few idle nodes, and a fake etcd.
//!
//! `oracle.rs` has what must hold throughout. `ELECTION_SEEDS=N` runs more seeds, and `--nocapture` shows
//! the times. Nodes do no business here, so none can tell a new head of a silence that it saw for itself.

mod etcd;
mod host;
mod machine;
mod oracle;
#[path = "../stepped/mod.rs"]
mod stepped;
mod world;

use std::time::Duration;
use std::{env, panic};

use fastrand::Rng;
use stepped::Stepped;
use tenure_core::timing::VERDICT_AFTER;
use world::{Fault, HEADS, World};

/// A way of losing a head, given which it is and how many nodes there are.
type Loss = fn(usize, usize) -> Vec<Fault>;

const LOSSES: [(&str, Loss); 5] = [
    ("killed", |head, _| vec![Fault::Killed(head)]),
    ("paused", |head, _| vec![Fault::Paused(head)]),
    ("cut from etcd", |head, _| vec![Fault::CutFromEtcd(head)]),
    ("cut from the nodes", |head, nodes| cuts(head, nodes).collect()),
    ("unplugged", |head, nodes| cuts(head, nodes).chain([Fault::CutFromEtcd(head)]).collect()),
];

/// These look like overload.
const AILMENTS: [(&str, Loss); 2] = [
    ("stuck", |head, _| vec![Fault::Stuck(head)]),
    ("cut from most nodes", |head, nodes| cuts(head, if nodes > 3 { nodes - 1 } else { nodes }).collect()),
];

/// `docs/design/clocks.md` adds these up.
const VERDICT_THROUGH_A_LOSS: Duration = Duration::from_millis(8_700);

fn cuts(head: usize, nodes: usize) -> impl Iterator<Item = Fault> {
    (0..nodes).map(move |node| Fault::Cut { head, node })
}

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

/// Returns the longest time that any seed gave.
fn for_each_seed(run: impl Fn(Rng) -> Duration + panic::RefUnwindSafe) -> Duration {
    let seeds = env::var("ELECTION_SEEDS").map_or(200, |count| count.parse().expect("a number of seeds"));
    let run =
        |seed| panic::catch_unwind(|| run(Rng::with_seed(seed))).unwrap_or_else(|_| panic!("seed {seed}"));
    (0..seeds).map(run).max().unwrap_or_default()
}

/// From two to five nodes, and a head that has led for a while.
fn calm(mut rng: Rng) -> World {
    let nodes = rng.usize(2..=5);
    let mut world = World::new(rng, nodes, 1.0);
    world.pass(VERDICT_AFTER);
    world.pass_up_to(seconds(1.0));
    world
}

fn lose_leader(world: &mut World, loss: Loss) {
    loss(world.leader(), world.machines.len()).into_iter().for_each(|fault| world.inflict(fault));
}

/// A node falls silent, and the leader is lost at some time before the verdict. Returns how long it is
/// from the first of those until every other node has the verdict.
fn time_to_verdict(world: &mut World, loss: Loss) -> Duration {
    let (silent, since) = (world.machines[0].core.incarnation(), world.now);
    world.inflict(Fault::NodePaused(0));
    world.pass_up_to(VERDICT_AFTER);
    lose_leader(world, loss);
    world.wait_until(|world| world.machines[1..].iter().all(|machine| machine.buried.contains(&silent)));
    world.now - since
}

/// Runs the scenario with each way of losing a head, and checks the longest time that it gives.
fn check_each(losses: &[(&str, Loss)], limit: Duration, scenario: fn(&mut World, Loss) -> Duration) {
    let worst_of = |loss| for_each_seed(|rng| scenario(&mut calm(rng), loss));
    let worst: Vec<_> = losses.iter().map(|&(name, loss)| (name, worst_of(loss))).collect();
    println!("{worst:.2?}");
    assert!(worst.iter().all(|(_, time)| *time <= limit), "{worst:.2?}");
}

#[test]
fn no_storm_gives_two_leaders_or_revives_the_dead_and_one_head_leads_soon_after_it() {
    const NODES: usize = 5;
    /// The others come to no harm, so a verdict on one is false.
    const FRAIL_NODES: usize = 3;
    let recovery = for_each_seed(|rng| {
        let mut world = World::new(rng, NODES, 2.0);
        for _ in 0..60 {
            let head = if world.rng.bool() { world.leader() } else { world.rng.usize(..HEADS) };
            let node = world.rng.usize(..FRAIL_NODES);
            let faults = [
                Fault::Killed(head),
                Fault::Paused(head),
                Fault::Stuck(head),
                Fault::CutFromEtcd(head),
                Fault::Cut { head, node },
                Fault::NodePaused(node),
                Fault::EtcdDown,
                Fault::EtcdRough,
            ];
            let fault = world.rng.choice(faults).unwrap();
            world.inflict(fault);
            world.pass_up_to(seconds(3.0));
            // Each lasts for some rounds, and what befalls nodes or slows etcd for more.
            let is_lasting = |fault: &Fault| matches!(fault, Fault::NodePaused(_) | Fault::EtcdRough);
            world.heal(|fault, rng| rng.u32(..if is_lasting(fault) { 8 } else { 3 }) == 0);
        }
        world.heal(|_, _| true);
        let recovery = world.wait_until(World::is_whole);
        world.pass(seconds(20.0));
        let writes = world.etcd.writes;
        world.pass(seconds(1.0));
        assert!(world.is_whole() && world.etcd.writes <= writes + 2, "it has not settled");
        recovery
    });
    println!("{recovery:.2?}");
    assert!(recovery <= seconds(8.0), "{recovery:?}");
}

#[test]
fn a_standby_takes_over_in_time() {
    check_each(&[&LOSSES[..], &AILMENTS].concat(), seconds(2.8), |world, loss| {
        let lost = world.leader();
        lose_leader(world, loss);
        world.wait_until(|world| world.leader() != lost)
    });
}

#[test]
fn a_verdict_comes_in_time_through_a_takeover() {
    check_each(&LOSSES, VERDICT_THROUGH_A_LOSS, time_to_verdict);
    check_each(&AILMENTS, VERDICT_THROUGH_A_LOSS, time_to_verdict);
}

#[test]
fn a_verdict_comes_in_time_through_a_second_takeover() {
    fn take_over(world: &mut World) {
        let lost = world.leader();
        world.inflict(Fault::Paused(lost));
        world.wait_until(|world| world.leader() != lost && world.is_whole());
    }
    let first_stays_away = |world: &mut World, loss| {
        take_over(world);
        world.pass_up_to(seconds(1.0));
        time_to_verdict(world, loss)
    };
    let first_is_back = |world: &mut World, loss| {
        take_over(world);
        world.heal(|_, _| true);
        time_to_verdict(world, loss)
    };
    for scenario in [first_stays_away, first_is_back] {
        check_each(&LOSSES, VERDICT_THROUGH_A_LOSS, scenario);
        check_each(&AILMENTS, VERDICT_THROUGH_A_LOSS, scenario);
    }
}

#[test]
fn a_leader_is_kept_through_an_election_within_etcd() {
    for_each_seed(|rng| {
        let mut world = calm(rng);
        let term = world.etcd.term();
        world.inflict(Fault::EtcdElecting);
        // On its default settings, a round takes 1 to 2 s. This allows for a split vote.
        world.pass_up_to(seconds(4.0));
        world.heal(|_, _| true);
        world.pass(seconds(5.0));
        assert!(world.etcd.term() == term && world.is_whole());
        Duration::ZERO
    });
}

#[test]
fn a_leader_that_is_lost_during_an_election_within_etcd_is_replaced_as_soon_after_it() {
    check_each(&LOSSES, seconds(2.8), |world, loss| {
        let lost = world.leader();
        world.inflict(Fault::EtcdElecting);
        world.pass_up_to(seconds(2.0));
        lose_leader(world, loss);
        world.pass_up_to(seconds(2.0));
        world.heal(|fault, _| *fault == Fault::EtcdElecting);
        world.wait_until(|world| world.leader() != lost)
    });
}

#[test]
fn a_leader_lets_the_nodes_go_if_etcd_stays_without_one_of_its_own() {
    for_each_seed(|rng| {
        let mut world = calm(rng);
        world.inflict(Fault::EtcdElecting);
        let kept = world.wait_until(|world| world.machines.iter().all(|machine| machine.line.is_none()));
        assert!(kept < VERDICT_AFTER, "{kept:?}");
        kept
    });
}

#[test]
fn a_leader_that_most_nodes_reach_is_kept_and_at_little_cost_to_etcd() {
    const SPAN_S: i64 = 30;
    for_each_seed(|rng| {
        let mut world = World::new(rng, 5, 1.0);
        world.inflict(Fault::Cut { head: world.leader(), node: 0 });
        let (term, writes) = (world.etcd.term(), world.etcd.writes);
        world.pass(seconds(SPAN_S as f32));
        assert_eq!(world.etcd.term(), term);
        // A challenge a second from each standby, and its dismissal.
        assert!(world.etcd.writes - writes <= 4 * SPAN_S, "{} writes", world.etcd.writes - writes);
        Duration::ZERO
    });
}
