//! Generators among other tasks. `tests/streams` has long ones, on their own.

use tenure_core::StreamOptions;
use tenure_sim::Plan;
use tenure_sim::plan::{Fault, Manner, Nature, Pace, Step, Task};

use crate::script::*;

/// Yields two items, with a pause between them.
fn pair(seconds: f32) -> Task {
    let outputs = vec![value(SMALL, &[]), value(LARGE, &[]), value(LARGE, &[])];
    Task {
        stream: Some(StreamOptions::default()),
        ..Task::new([Step::Yield, sleep(seconds), Step::Yield], outputs)
    }
}

/// The driver takes both items, and reads them late. The node that began the generator is away from 10 s until 17 s.
fn read_through_a_restart(generator: Task) -> Script {
    let steps =
        [submit(generator, &[], &[]), Step::Next, Step::Next, Step::Next, sleep(11.0), get(1), get(2)];
    let mut script = Script::new(2, steps);
    script.0.nodes[2].starts_after = std::time::Duration::from_secs(5);
    let restart_after = std::time::Duration::from_secs(7);
    script.at(10.0, Fault::CrashNode { slot: 1, manner: Manner::Plain, restart_after })
}

#[test]
fn the_first_seeds_keep_every_promise_with_generators() {
    let reports: Vec<_> = (0..200).map(|seed| passes(&Plan::with_generators(seed))).collect();
    for what in ["item: of a later run", "stream: read to its end", "stream: waited", "error: stream differs"]
    {
        assert!(reports.iter().any(|report| report.coverage.total(what) > 0), "no seed saw {what:?}");
    }
}

#[test]
fn generators_run_once_with_the_faults_left_out() {
    for seed in 0..50 {
        passes(&Plan { faults: Vec::new(), pace: Pace::default(), ..Plan::with_generators(seed) });
    }
}

#[test]
fn a_stream_never_mixes_two_attempts_that_differ() {
    read_through_a_restart(Task { nature: Nature::Random, ..pair(12.0) })
        .check(|report| saw(report, "error: stream differs", 1..));
}

#[test]
fn a_lost_item_waits_for_its_own_kind_of_platform_to_restart() {
    let mut script = read_through_a_restart(pair(0.0));
    script.0.nodes[2].platform.cpu = 1;
    script.check(|report| {
        saw(report, "item: of a later run", 1..);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_retry_waits_for_the_kind_of_platform_that_made_its_first_items() {
    let mut script = read_through_a_restart(pair(12.0));
    script.0.nodes[2].platform.cpu = 1;
    script.check(|report| {
        saw(report, "stream: read to its end", 1..);
        saw(report, "error", ..1);
    });
}
