//! Nodes that leave for maintenance.

use std::time::Duration;

use tenure_sim::Report;
use tenure_sim::plan::{Fault, Folder, Manner, Part, Step, Task};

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

/// The node in slot 1 has `count` large values that only it could make, and drains at 5 s.
fn with_values_to_hand_over(nodes: usize, count: usize) -> Script {
    let made = (0..count).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    Script::new(nodes, made.chain([sleep(50.0)]).collect::<Vec<_>>()).at(5.0, drain(1))
}

fn slow(slot: usize, part: Part, factor: u32) -> Fault {
    Fault::Slow { slot, part, factor, span: Duration::from_secs(3600) }
}

/// The driver ends by reading all that it holds, which is one more download of each.
#[test]
fn a_slow_link_carries_each_copy_once() {
    let mut script = with_values_to_hand_over(4, 6).at(4.0, slow(1, Part::Link, 100));
    script.0.pace.transfer_per_mib = Duration::from_millis(500);
    script.check(|report| {
        drained_at_no_cost(report, 1);
        saw(report, "download", ..=12);
    });
}

#[test]
fn an_heir_with_no_room_or_a_hung_disk_is_replaced() {
    for is_hung in [false, true] {
        let mut script = with_values_to_hand_over(3, 6);
        script.0.nodes[2].store_bytes = LARGE / 2;
        if is_hung {
            let span = Duration::from_secs(100);
            script = script.at(4.0, Fault::Slow { slot: 2, part: Part::Disk, factor: 1_000_000, span });
        } else {
            script.0.nodes[2].disk_bytes = 0;
        }
        // A node that had not yet left would lose its copies.
        script.at(25.0, crash(1, Manner::Plain)).check(|report| drained_at_no_cost(report, 1));
    }
}

#[test]
fn an_heir_that_is_far_slower_than_the_others_is_replaced() {
    let mut script = with_values_to_hand_over(4, 6).at(4.0, slow(2, Part::Link, 100_000));
    script.0.pace.transfer_per_mib = Duration::from_millis(10);
    // The node stays for the slow download, but nothing depends on that any more.
    script.at(25.0, crash(1, Manner::Plain)).check(|report| saw(report, "task: run again", 0..=0));
}

#[test]
fn an_empty_node_drains_though_a_driver_has_lost_power_and_there_is_no_head() {
    let (manner, restart_after) = (Manner::Silent, Duration::from_secs(200));
    Script::new(2, [submit(task_on(1, [], value(SMALL, &[])), &[], &[]), get(0), sleep(60.0)])
        .at(3.0, Fault::CrashNode { slot: 0, manner, restart_after })
        .at(3.5, drain(1))
        .at(6.0, Fault::CrashHead { manner, restart_after, folder: Folder::Current })
        .check(|report| drained_at_no_cost(report, 1));
}
