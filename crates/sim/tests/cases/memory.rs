//! A worker that leaks, beside one that does not.

use std::time::Duration;

use tenure_sim::plan::{Fault, Pick, Step, Task};

use crate::script::*;

/// Neither task may be retried, so the one whose worker leaks fails.
fn leaking(bytes_per_second: u64) -> Script {
    let task =
        || submit(Task { max_retries: Some(0), ..task_on(1, [sleep(9.0)], value(SMALL, &[])) }, &[], &[]);
    Script::new(1, [task(), task()]).at(1.0, Fault::Leak { slot: 1, bytes_per_second })
}

#[test]
fn a_worker_that_crashes_before_it_can_be_killed_for_memory_is_reported_as_crashed() {
    let task = Task { max_retries: Some(0), ..task_on(1, [sleep(9.0)], value(SMALL, &[])) };
    Script::new(1, [submit(task, &[], &[])])
        .at(1.0, Fault::CrashWorker(1))
        .at(1.0, Fault::MemoryLow(1))
        .check(|report| {
            saw(report, "error: worker died", 1..=1);
            saw(report, "error: worker died for memory", ..1);
        });
}

#[test]
fn a_slow_leak_is_stopped_by_its_node() {
    leaking(1 << 30).check(|report| {
        saw(report, "process: killed for memory", 1..=1);
        saw(report, "process: killed by the kernel", ..1);
        saw(report, "error: worker died for memory", 1..=1);
    });
}

#[test]
fn a_leak_that_outruns_the_readings_costs_one_worker_and_is_named() {
    // Word of the kernel's kill is slow, so readings are taken while the memory is on its way back.
    let mut script = leaking(20 << 30);
    script.0.pace.channel = Duration::from_millis(100);
    // Its task can be as slow to reach the worker. If it has not begun by the kill, it rightly runs on another.
    let named = "error: worker died for memory";
    script.check_until_seen(named, 1, |report| {
        saw(report, "process: killed by the kernel", 1..=1);
        saw(report, "process: killed for memory", ..1);
        saw(report, "error", ..=report.coverage.total(named).min(1));
        saw(report, "task: run again", 0..=0);
    });
}

/// Node 1 runs one of the two tasks for a minute after the kill, and node 2 joins only afterwards.
#[test]
fn a_task_that_waits_for_memory_moves_to_a_node_with_room() {
    let task = || submit(Task::new([sleep(50.0)], vec![value(SMALL, &[])]), &[], &[]);
    let read = Step::Peek(vec![Pick::At(0), Pick::At(1)], Duration::from_secs(70));
    let mut script = Script::new(2, [task(), task(), read]).at(2.0, Fault::MemoryLow(1));
    script.0.nodes[2].starts_after = Duration::from_secs(5);
    script.check(|report| {
        saw(report, "process: killed for memory", 1..=1);
        saw(report, "get: expired", ..1);
    });
}
