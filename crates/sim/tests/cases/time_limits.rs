//! Tasks with a `timeout`.

use std::time::Duration;

use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Fault, Place, Step, Task};

use crate::script::*;

fn limited(step: Step, max_retries: u32) -> Step {
    let (timeout, max_retries) = (Some(Duration::from_secs(2)), Some(max_retries));
    submit(Task { timeout, max_retries, ..task_on(1, [step], value(LARGE, &[])) }, &[], &[])
}

#[test]
fn each_try_ends_at_the_limit_and_the_last_fails_the_task() {
    Script::new(1, [sleep(2.0), limited(sleep(100.0), 2), get(0)]).check(|report| {
        saw(report, "process: killed by its node", 3..=3);
        saw(report, "error: timed out", 1..);
        assert!((8.0..9.0).contains(&report.took.as_secs_f32()), "{:?}", report.took);
    });
}

#[test]
fn a_rebuild_has_no_limit() {
    let steps = [limited(stall(1..u32::MAX, 10.0), 0), finish(0), sleep(10.0), get(0)];
    Script::new(1, steps).at(5.0, crash(1, Plain)).check(|report| {
        saw(report, "task: rebuilt", 1..=1);
        saw(report, "error", ..1);
    });
}

#[test]
fn the_time_for_which_its_node_is_paused_does_not_count() {
    let steps = [sleep(2.0), limited(sleep(5.0), 0), get(0)];
    let pause = Fault::Pause(Place::Node(1), Duration::from_secs(4));
    Script::new(1, steps).at(2.5, pause).check(|report| saw(report, "error", ..1));
}

#[test]
fn a_task_whose_worker_freezes_is_left_to_its_limit() {
    let task = task_on(1, [sleep(1.0)], value(LARGE, &[]));
    let task = Task { timeout: Some(Duration::from_secs(5)), max_retries: Some(0), ..task };
    let freeze = Fault::FreezeWorker(1, Duration::from_secs(60));
    Script::new(1, [sleep(2.0), submit(task, &[], &[]), get(0)]).at(2.5, freeze).check(|report| {
        saw(report, "error: timed out", 1..);
        assert!((7.0..8.0).contains(&report.took.as_secs_f32()), "{:?}", report.took);
    });
}
