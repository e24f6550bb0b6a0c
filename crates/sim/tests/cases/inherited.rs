//! A worker that its node kills leaves its table to its node.

use std::time::Duration;

use tenure_core::Resources;
use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Fault, Pick, Place, Step};

use crate::script::*;

fn force_cancel(place: usize) -> Step {
    Step::Cancel { pick: Pick::At(place), force: true, recursive: true }
}

/// The only worker of node 1 lends the driver what `make` makes, at place 1. Its next task, which holds handles
/// of its own, is cancelled by force after a second.
fn stopped_lender(make: Step, then: &[Step]) -> Script {
    let lend = submit(task_on(1, [make], value(SMALL, &[0])), &[], &[]);
    let stuck = submit(task_on(1, [put(LARGE, &[]), sleep(1000.0)], value(SMALL, &[])), &[], &[1]);
    let begin = [lend, get(0), stuck, sleep(1.0), force_cancel(2), release(2), release(0)];
    let mut script = Script::new(2, [&begin[..], then].concat());
    script.0.nodes[1].resources.cpu = Resources::cpus(1).cpu;
    script
}

#[test]
fn a_put_stays_readable_and_the_table_goes_with_its_last_borrower() {
    stopped_lender(put(LARGE, &[]), &[sleep(40.0), get(1)]).check(|report| {
        saw(report, "table: inherited", 1..=1);
        saw(report, "error", ..1);
        saw(report, "table: closed once empty", 1..=1);
    });
}

#[test]
fn a_pending_task_finishes_and_is_rebuilt() {
    let child = submit(task_on(2, [sleep(3.0)], value(LARGE, &[])), &[], &[]);
    stopped_lender(child, &[finish(1), sleep(20.0), get(1)]).at(10.0, crash(2, Plain)).check(|report| {
        saw(report, "table: inherited", 1..=1);
        saw(report, "error", ..1);
        saw(report, "task: rebuilt", 1..=1);
    });
}

#[test]
fn the_table_goes_with_its_job_though_another_job_holds_its_result() {
    let script = stopped_lender(put(LARGE, &[]), &[publish(1), sleep(5.0), Step::Leave]);
    script.driver([sleep(4.0), Step::Load(0), get(0), Step::DropViews, sleep(10.0)]).check(|report| {
        saw(report, "table: closed with its job", 1..=1);
        saw(report, "error: owner lost", 1..=1);
    });
}

#[test]
fn a_put_outlasts_a_kill_for_memory() {
    let lend = submit(task_on(1, [put(LARGE, &[])], value(SMALL, &[0])), &[], &[]);
    Script::new(1, [lend, get(0), sleep(5.0), get(1)]).at(2.0, Fault::MemoryLow(1)).check(|report| {
        saw(report, "process: killed for memory", 1..=1);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_worker_that_is_too_late_for_a_handle_loses_only_what_it_made_with_that_handle() {
    // Node 2 cannot tell the owner, in slot 3, that a thread on node 1 has handed it the handle. Then node 1 dies.
    let child = submit(task_on(2, [sleep(60.0)], value(SMALL, &[])), &[], &[0]);
    let uses = [put(LARGE, &[]), publish(1), put(LARGE, &[0]), publish(2), child, publish(3), sleep(100.0)];
    let last = task_on(2, [fork(&[0], uses)], value(SMALL, &[]));
    let middle = [sleep(1.0), submit(last, &[], &[0]), sleep(100.0)];
    let lend = submit(task_on(1, [fork(&[0], middle)], value(SMALL, &[])), &[], &[0]);
    let loads = [sleep(1.8), Step::Load(2), Step::Load(1), Step::Load(0), sleep(30.0)];
    let reads = [0, 1, 2].map(|place| [get(place), release(place)]).concat();
    let (from, to) = (Some(Place::Node(2)), Some(Place::Node(3)));
    Script::new(2, [&loads[..], &reads].concat())
        .driver([put(LARGE, &[]), lend, release(0), release(1), sleep(100.0)])
        .at(0.5, Fault::Cut { from, to, span: Duration::from_secs(20) })
        .at(2.0, crash(1, Plain))
        .check(|report| {
            saw(report, "get: values", 1..=1);
            saw(report, "error: owner lost", 2..=2);
        });
}
