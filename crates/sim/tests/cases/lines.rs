//! What a busy worker is sent before it has ended its task.

use std::time::Duration;

use tenure_sim::plan::Task;

use crate::script::*;

#[test]
fn a_worker_does_not_wait_for_its_node_between_tasks_of_two_milliseconds() {
    let task = Task::new(vec![sleep(0.002)], vec![value(8, &[])]);
    let submits = (0..400).map(|_| submit(task.clone(), &[], &[]));
    let mut script = Script::new(1, submits.chain((0..400).rev().take(2).map(finish)).collect::<Vec<_>>());
    script.0.pace.channel = Duration::from_micros(500);
    // The tasks take 400 ms on two CPUs, and a round trip after each would add half as much again.
    script.check(|report| assert!(report.took < Duration::from_millis(500), "{:?}", report.took));
}
