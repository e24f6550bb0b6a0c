//! A worker that is killed to stop one task leaves its table to its node.

use tenure_core::Resources;
use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Pick, Step};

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
