//! An attempt waits for its lease, but never for good, and the wait is not held against it.

use std::time::Duration;

use tenure_sim::plan::{Fault, Pick, Place, Step, Task};

use crate::script::*;

const TASKS: usize = 12;

/// More tasks than CPUs, half of them in a chain. Each would fail for good if it reached its time limit.
fn job(seconds: u64) -> Script {
    let task = || Task {
        timeout: Some(Duration::from_secs(1)),
        max_retries: Some(0),
        ..Task::new(vec![sleep(0.4)], vec![value(SMALL, &[])])
    };
    let link = |n| if n > TASKS / 2 { submit(task(), &[n - 1], &[]) } else { submit(task(), &[], &[]) };
    let read = Step::Peek((0..TASKS).map(Pick::At).collect(), Duration::from_secs(seconds));
    Script::new(1, (0..TASKS).map(link).chain([read]).collect::<Vec<_>>())
}

fn finishes(script: Script) {
    script.check(|report| {
        saw(report, "get: expired", ..1);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_job_finishes_though_its_connections_are_reset_again_and_again() {
    let resets = (1..60).map(|n| (n as f32 * 0.07, Fault::Reconnect(n % 2)));
    finishes(resets.fold(job(15), |script, (at, reset)| script.at(at, reset)));
}

#[test]
fn a_job_finishes_though_either_end_is_silent_until_it_has_had_its_verdict() {
    for (slot, other, seconds) in [(0, 1, 3), (0, 1, 15), (0, 1, 25), (1, 0, 3), (1, 0, 9)] {
        let (place, span) = (Place::Node(slot), Duration::from_secs(seconds));
        let muted = Fault::Cut { from: Some(place), to: None, span };
        let one_way = Fault::Cut { from: Some(place), to: Some(Place::Node(other)), span };
        for fault in [Fault::Pause(place, span), muted, one_way] {
            finishes(job(seconds + 15).at(0.7, fault));
        }
    }
}

#[test]
fn a_job_finishes_though_its_submitter_is_slow_to_answer() {
    for millis in [500, 1_000, 1_100, 1_150, 1_200, 2_000, 4_000] {
        let (round, span) = (Duration::from_millis(millis), Duration::from_secs(200));
        finishes(job(150).at(0.3, Fault::Swamp { place: Place::Node(0), round, span }));
    }
}

#[test]
fn a_job_finishes_over_a_slow_link() {
    for millis in [100, 200] {
        let mut script = job(90);
        script.0.pace.link = Duration::from_millis(millis);
        finishes(script);
    }
}

#[test]
fn a_node_drains_while_its_attempts_wait_for_a_paused_submitter() {
    let drain = Fault::Drain { slot: 1, restart_after: Duration::from_secs(1) };
    let script = job(30).at(0.3, Fault::Pause(Place::Node(0), Duration::from_secs(5))).at(3.0, drain);
    script.check(|report| {
        saw(report, "drain: done", 1..=1);
        saw(report, "get: expired", ..1);
        saw(report, "task: run again", ..1);
    });
}

#[test]
fn a_worker_outlives_its_submitters_falling_far_behind_at_one_stroke() {
    let task = Task::new([sleep(90.0)], vec![value(SMALL, &[])]);
    let (round, span) = (Duration::from_secs(14), Duration::from_secs(60));
    Script::new(1, [submit(task, &[], &[]), get(0)])
        .at(5.0, Fault::Swamp { place: Place::Node(0), round, span })
        .check(|report| saw(report, "task: run again", ..1));
}

/// The driver wakes only for long enough to answer the request that has waited.
#[test]
fn a_worker_outlives_two_stalls_of_its_submitter_in_a_row() {
    let task = Task::new([sleep(90.0)], vec![value(SMALL, &[])]);
    let stall = Fault::Pause(Place::Node(0), Duration::from_secs(14));
    let script = Script::new(1, [submit(task, &[], &[]), get(0)]).at(5.0, stall).at(19.1, stall);
    script.check(|report| saw(report, "task: run again", ..1));
}
