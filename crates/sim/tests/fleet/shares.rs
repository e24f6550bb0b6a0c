//! 300 drivers that all have a backlog, some far longer than others, get CPU by their weights.

use std::time::Duration;

use crate::driver::Driver;
use crate::world::World;
use crate::{BEAT, DRIVERS};

const WEIGHTS: [u64; 4] = [1, 1, 2, 4];
const LENGTH: Duration = Duration::from_millis(50);

#[test]
fn shares_are_fair_with_far_more_jobs_than_cpus() {
    check(8, 4);
}

#[test]
#[ignore = "takes a minute"]
fn shares_are_fair_though_a_long_backlog_reaches_more_nodes() {
    check(32, 4);
}

fn check(runners: u64, cpus: u64) {
    let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    for _ in 0..runners {
        world.start(cpus);
    }
    let weights: Vec<_> = WEIGHTS.into_iter().cycle().take(DRIVERS).collect();
    let mut drivers: Vec<_> = weights.iter().map(|&weight| Driver::start(weight, &mut world)).collect();
    world.pass(Duration::from_secs(1));
    let mut keep_backlogs = |span: Duration| {
        for _ in 0..span.as_micros() / BEAT.as_micros() {
            for (rank, driver) in (1..).zip(&mut drivers) {
                let started = world.tally.started.get(&driver.node).copied().unwrap_or(0);
                driver.submit_up_to(started + 16 + 8 * runners * cpus / rank, LENGTH, &mut rng, &mut world);
            }
            world.pass(BEAT);
        }
        let started = |driver: &Driver| world.tally.started.get(&driver.node).copied().unwrap_or(0);
        (drivers.iter().map(started).collect::<Vec<_>>(), world.tally.forks)
    };
    // A long backlog is served on every node before any hears of the others, and takes a while to repay that.
    let (before, forks_before) = keep_backlogs(Duration::from_secs(15));
    let (after, forks) = keep_backlogs(Duration::from_secs(4000 / (runners * cpus)));

    let had: Vec<_> = after.iter().zip(before).map(|(after, before)| (after - before) as f64).collect();
    let tasks = had.iter().sum::<f64>();
    let fair = tasks / weights.iter().sum::<u64>() as f64;
    let mut shares: Vec<_> =
        had.iter().zip(weights).map(|(had, weight)| had / fair / weight as f64).collect();
    shares.sort_by(f64::total_cmp);
    let (least, most) = (shares[0], shares[DRIVERS - 1]);
    let forks_per_task = (forks - forks_before) as f64 / tasks;
    println!(
        "{runners} nodes: {tasks} tasks, shares of {least:.2} to {most:.2}, {forks_per_task:.2} forks a task"
    );
    assert!(least >= 0.8 && most <= 1.2);
}
