//! Nodes whose workers die as they start. Here that is all of them, so what matters is when a task is given up.

use std::ops::Range;
use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Step, Task};

use crate::script::*;

const FOR_GOOD: Duration = Duration::from_secs(400);

fn try_a_task(place: usize) -> [Step; 2] {
    [submit(Task::new([], vec![value(SMALL, &[])]), &[], &[]), get(place)]
}

fn lose(slot: usize) -> Fault {
    Fault::CrashNode { slot, manner: Manner::Plain, restart_after: FOR_GOOD }
}

fn gives_up(mut script: Script, warnings: u64, after_s: Range<u64>, most_starts: u64) {
    script.0.pace.failed_spawns = 1.0;
    script.check(|report| {
        saw(report, "error: no worker", 1..);
        saw(report, "driver: warned of a wait for a sound node", warnings..=warnings);
        saw(report, "process: failed to start", ..most_starts);
        assert!(after_s.contains(&report.took.as_secs()), "it took {:?}", report.took);
    });
}

#[test]
fn a_node_that_has_left_is_waited_for_but_not_for_ever() {
    for fault in [lose(2), Fault::Drain { slot: 2, restart_after: FOR_GOOD }] {
        let steps = [&[sleep(10.0)][..], &try_a_task(0)].concat();
        gives_up(Script::new(2, steps).at(3.0, fault), 1, 300..320, 1010);
    }
}

#[test]
fn a_node_that_was_broken_when_it_left_is_not_waited_for() {
    for fault in [lose(2), Fault::Drain { slot: 2, restart_after: FOR_GOOD }] {
        let steps = [&[sleep(2.0)][..], &try_a_task(0), &[sleep(15.0)], &try_a_task(1)].concat();
        gives_up(Script::new(2, steps).at(8.0, fault), 0, 39..47, 125);
    }
}

#[test]
fn a_node_that_could_not_run_the_task_is_not_waited_for() {
    let steps = [sleep(10.0), submit(leaf(1), &[], &[]), get(0)];
    gives_up(Script::new(2, steps).at(3.0, lose(2)), 0, 21..26, 95);
}
