//! A link that is behind with its messages costs time, but no worker.

use std::time::Duration;

use tenure_sim::Plan;
use tenure_sim::plan::{Fault, Place, Slot, Task};

use crate::script::*;

fn narrow(slot: Slot, per_message_ms: u64, span_s: u64) -> Fault {
    let (per_message, span) = (Duration::from_millis(per_message_ms), Duration::from_secs(span_s));
    Fault::Narrow { slot, per_message, span }
}

fn long_task() -> Task {
    Task::new([sleep(90.0)], vec![value(SMALL, &[])])
}

/// Each message takes longer than a whole lease.
#[test]
fn a_worker_outlives_a_backlog_in_either_direction() {
    for slots in [&[0][..], &[1], &[0, 1]] {
        let script = Script::new(1, [submit(long_task(), &[], &[]), get(0)]);
        let script = slots.iter().fold(script, |script, &slot| script.at(5.0, narrow(slot, 30_000, 80)));
        script.check(|report| {
            saw(report, "task: run again", ..1);
            saw(report, "error", ..1);
        });
    }
}

/// The runner's requests for extensions still arrive, and must not keep the task from running elsewhere.
#[test]
fn a_lease_ends_behind_a_cut_that_stops_only_its_answers() {
    let span = Duration::from_secs(60);
    let cut = Fault::Cut { from: Some(Place::Node(0)), to: Some(Place::Node(1)), span };
    let script = Script::new(1, [submit(long_task(), &[], &[]), get(0)]).at(5.0, cut);
    script.check(|report| saw(report, "task: run again", 1..));
}

/// Urgent messages overtake give-ups here, among each seed's own faults.
#[test]
fn the_first_seeds_keep_every_promise_over_narrow_links() {
    for seed in 0..100 {
        let mut plan = Plan::from_seed(seed);
        let slot = seed as usize % plan.nodes.len();
        plan.faults.push((Duration::from_millis(500), narrow(slot, 500, 40)));
        passes(&plan);
    }
}
