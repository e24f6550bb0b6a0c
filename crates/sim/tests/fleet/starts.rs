//! Short tasks keep to the workers that they have, and still spread when they need to.

use std::time::Duration;

use crate::driver::{Driver, Errands};
use crate::world::World;
use crate::{BEAT, DRIVERS};

const EMPTY: Duration = Duration::from_micros(60);

fn fleet(runners: usize, cpus: u64, drivers: usize) -> (World<Errands>, Vec<Driver>) {
    let mut world = World::new();
    (0..runners).for_each(|_| _ = world.start(cpus));
    let drivers = (0..drivers).map(|_| Driver::start(1, &mut world)).collect();
    world.pass(Duration::from_secs(1));
    (world, drivers)
}

/// One driver, on 8 nodes of 4 CPUs, that has run 100 tasks of this length one at a time. So it knows their
/// length, and has one worker.
fn after_single_calls(length: Duration, rng: &mut fastrand::Rng) -> (World<Errands>, Driver) {
    let (mut world, mut drivers) = fleet(8, 4, 1);
    let mut driver = drivers.remove(0);
    for total in 1..=100 {
        driver.submit_up_to(total, length, rng, &mut world);
        world.pass(BEAT);
    }
    assert_eq!(std::mem::take(&mut world.tally).forks, 1);
    (world, driver)
}

#[test]
fn hundreds_of_jobs_with_bursts_of_empty_tasks_stop_forking() {
    let ((mut world, mut drivers), mut rng) = (fleet(32, 4, DRIVERS), fastrand::Rng::with_seed(1));
    // So long did a start take on a machine that was swamped by them.
    world.network.costs.fork = Duration::from_millis(40);
    let harmonic: f64 = (1..=DRIVERS).map(|rank| 1.0 / rank as f64).sum();
    let mut offer = |millis: std::ops::Range<usize>| {
        for milli in millis {
            // Each submits every 50 ms or so, and they drift past each other.
            for (rank, driver) in (1..).zip(&mut drivers) {
                if (milli + rank) % (47 + rank % 7) == 0 {
                    let due = 30.0 * milli as f64 / harmonic / rank as f64;
                    driver.submit_up_to(due as u64, EMPTY, &mut rng, &mut world);
                }
            }
            world.pass(Duration::from_millis(1));
        }
        std::mem::take(&mut world.tally)
    };
    offer(0..3000);
    let steady = offer(3000..5000);
    let (tasks, forks) = (steady.waits.len() as u64, steady.forks);
    println!("{tasks} tasks and {forks} forks");
    assert!(tasks > 59_000 && forks < tasks / 100);
}

#[test]
fn a_burst_of_short_tasks_takes_no_new_node() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut world, mut driver) = after_single_calls(EMPTY, &mut rng);
    driver.submit_up_to(200, EMPTY, &mut rng, &mut world);
    world.pass(2 * BEAT);
    assert_eq!((world.tally.waits.len(), world.tally.links.len()), (100, 1));
}

#[test]
fn short_tasks_that_keep_their_nodes_busy_spread_to_more() {
    let (length, mut rng) = (Duration::from_millis(1), fastrand::Rng::with_seed(1));
    let (mut world, mut driver) = after_single_calls(length, &mut rng);
    for round in 1..=100 {
        world.tally.waits.clear();
        driver.submit_up_to(100 + 24 * round, length, &mut rng, &mut world);
        world.pass(Duration::from_millis(4));
    }
    assert!(world.tally.waits.iter().all(|wait| *wait < length), "{:?}", world.tally.waits);
}

#[test]
fn tasks_that_turn_out_long_soon_have_every_cpu() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut world, mut driver) = after_single_calls(EMPTY, &mut rng);
    driver.submit_up_to(132, Duration::from_secs(60), &mut rng, &mut world);
    world.pass(Duration::from_millis(150));
    assert_eq!(world.tally.waits.len(), 32);
}
