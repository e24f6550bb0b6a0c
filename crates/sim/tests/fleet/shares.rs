//! Drivers that all have a backlog, some far longer than others, get CPU by their weights on any fleet.

use std::time::Duration;

use crate::driver::Driver;
use crate::world::World;
use crate::{BEAT, DRIVERS};

const WEIGHTS: [u64; 4] = [1, 1, 2, 4];

#[derive(Clone, Copy, Debug)]
struct Case {
    runners: u64,
    cpus: u64,
    drivers: usize,
    length: Duration,
    /// How long the first driver has the fleet to itself.
    head_start: Duration,
    /// How long the others then take to come, one after another.
    arrivals: Duration,
}

const USUAL: Case = Case {
    runners: 64,
    cpus: 2,
    drivers: DRIVERS,
    length: Duration::from_millis(50),
    head_start: Duration::ZERO,
    arrivals: Duration::ZERO,
};

#[test]
fn shares_are_fair_with_far_more_jobs_than_cpus() {
    check(Case { runners: 8, cpus: 4, ..USUAL });
}

#[test]
fn shares_are_fair_though_a_long_backlog_could_reach_more_nodes() {
    check(USUAL);
}

#[test]
fn a_job_that_had_the_fleet_to_itself_neither_keeps_it_nor_repays_it() {
    check(Case { runners: 32, cpus: 4, head_start: Duration::from_secs(3), ..USUAL });
}

#[test]
fn the_first_jobs_of_a_crowd_do_not_starve_for_having_come_early() {
    check(Case { runners: 384, cpus: 1, arrivals: Duration::from_secs(1), ..USUAL });
}

#[test]
fn a_heavy_job_gets_most_of_each_node() {
    for (runners, cpus, drivers) in [(8, 1, 2), (8, 4, 2), (32, 1, 3)] {
        check(Case { runners, cpus, drivers, ..USUAL });
    }
}

#[test]
fn a_few_jobs_share_by_weight_though_each_has_minutes_of_cpu_at_a_time() {
    check(Case { runners: 128, cpus: 1, drivers: 3, length: Duration::from_secs(2), ..USUAL });
}

#[test]
#[ignore = "takes minutes"]
fn shares_are_fair_on_other_fleets() {
    for (runners, cpus) in [(4, 32), (16, 16), (32, 4), (128, 1), (512, 1)] {
        for drivers in [3, 24, DRIVERS] {
            check(Case { runners, cpus, drivers, ..USUAL });
        }
    }
    check(Case { length: Duration::from_millis(500), ..USUAL });
}

/// Shares have 300 task lengths to settle, and are measured over 80,000 tasks, or 200 lengths if that is more.
fn check(case: Case) {
    let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    for _ in 0..case.runners {
        world.start(case.cpus);
    }
    let all_cpus = case.runners * case.cpus;
    let mut weights: Vec<_> = WEIGHTS.into_iter().cycle().take(case.drivers).collect();
    weights[case.drivers - 1] = 4;
    let all_weights: u64 = weights.iter().sum();
    let mut drivers: Vec<_> = weights.iter().map(|&weight| Driver::start(weight, &mut world)).collect();
    world.pass(Duration::from_secs(1));
    let least_backlog = 16.max(16 * all_cpus / all_weights);
    let mut keep_backlogs = |span: Duration, jobs: usize| {
        for _ in 0..span.as_micros() / BEAT.as_micros() {
            for (rank, driver) in (1..).zip(&mut drivers[..jobs]) {
                let started = world.tally.started.get(&driver.node).copied().unwrap_or(0);
                let total = started + least_backlog + 8 * all_cpus / rank;
                driver.submit_up_to(total, case.length, &mut rng, &mut world);
            }
            world.pass(BEAT);
        }
        let started = |driver: &Driver| world.tally.started.get(&driver.node).copied().unwrap_or(0);
        (drivers.iter().map(started).collect::<Vec<_>>(), world.tally.forks)
    };
    let lengths = 200.max(80_000 / all_cpus);
    keep_backlogs(case.head_start, 1);
    let beats = (case.arrivals.as_micros() / BEAT.as_micros()) as usize;
    (0..beats).for_each(|beat| _ = keep_backlogs(BEAT, 1 + case.drivers * beat / beats));
    let (before, forks_before) = keep_backlogs(300 * case.length - case.arrivals, case.drivers);
    let (after, forks) = keep_backlogs(lengths as u32 * case.length, case.drivers);

    let had: Vec<_> = after.iter().zip(before).map(|(after, before)| (after - before) as f64).collect();
    let tasks = had.iter().sum::<f64>();
    let fair = tasks / all_weights as f64;
    let mut shares: Vec<_> =
        had.iter().zip(weights).map(|(had, weight)| had / fair / weight as f64).collect();
    shares.sort_by(f64::total_cmp);
    let (least, most) = (shares[0], shares[case.drivers - 1]);
    let (busy, forks_per_task) = (tasks / (lengths * all_cpus) as f64, (forks - forks_before) as f64 / tasks);
    println!("{case:?}: shares of {least:.2} to {most:.2}, {busy:.2} busy, {forks_per_task:.2} forks a task");
    assert!(least >= 0.8 && most <= 1.2 && busy >= 0.9);
}
