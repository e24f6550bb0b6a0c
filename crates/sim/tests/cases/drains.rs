//! Nodes that leave for maintenance.

use std::time::Duration;

use tenure_sim::Report;
use tenure_sim::plan::{Fault, Step, Task};

use crate::script::*;

fn drain(slot: usize) -> Fault {
    Fault::Drain { slot, restart_after: Duration::from_secs(60) }
}

fn anywhere(seconds: f32, size: u64) -> Task {
    Task::new([sleep(seconds)], vec![value(size, &[])])
}

fn drained_at_no_cost(report: &Report, nodes: u64) {
    saw(report, "drain: done", nodes..=nodes);
    saw(report, "task: run again", 0..=0);
}

#[test]
fn the_last_outcome_is_heard_before_the_news_that_its_node_has_left() {
    let mut script = Script::new(2, vec![submit(anywhere(2.0, SMALL), &[], &[]); 4]).at(2.0, drain(1));
    script.0.pace.link = Duration::from_millis(5);
    script.check(|report| drained_at_no_cost(report, 1));
}

#[test]
fn copies_pass_from_one_draining_node_to_the_next_and_at_last_to_their_owner() {
    let steps =
        [vec![submit(anywhere(0.1, LARGE), &[], &[]); 30], vec![sleep(10.0)], (0..30).map(get).collect()];
    let script = Script::new(3, steps.concat()).at(3.0, drain(1)).at(3.001, drain(2)).at(3.01, drain(3));
    script.check(|report| drained_at_no_cost(report, 3));
}

#[test]
fn a_blocked_task_has_its_children_run_elsewhere() {
    let parent = task_on(1, [sleep(2.0), submit(anywhere(0.1, LARGE), &[], &[]), get(0)], value(LARGE, &[]));
    let steps = [submit(parent, &[], &[]), sleep(10.0), get(0)];
    Script::new(2, steps).at(2.0, drain(1)).check(|report| drained_at_no_cost(report, 1));
}

#[test]
fn a_node_stays_for_as_long_as_what_its_worker_owns_is_held() {
    let lender = task_on(1, [put(LARGE, &[])], value(SMALL, &[0]));
    let borrow = [submit(lender, &[], &[]), get(0), Step::DropViews, sleep(10.0), get(1)];
    let steps = [&borrow[..], &[Step::DropViews, release(0), release(1)]].concat();
    Script::new(2, steps).at(3.0, drain(1)).check(|report| {
        drained_at_no_cost(report, 1);
        saw(report, "error", 0..=0);
    });
}

/// As it is for an heir, whose memory is all taken by the copies that are on their way to it.
#[test]
fn a_chain_whose_outputs_find_room_only_on_disk_runs_once() {
    const STORE_BYTES: u64 = 1 << 20;
    let link = |before| submit(anywhere(0.001, LARGE), &[0, before], &[]);
    let steps = [put(STORE_BYTES, &[])].into_iter().chain((0..30).map(link)).chain([get(30)]);
    let mut script = Script::new(1, steps.collect::<Vec<_>>());
    script.0.nodes[1].store_bytes = STORE_BYTES + LARGE / 2;
    script.check(|report| {
        saw(report, "disk: reserved", 30..);
        saw(report, "worker: ran ahead", 1..);
        saw(report, "task: run again", 0..=0);
    });
}
