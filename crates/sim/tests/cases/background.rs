//! The ways in which the original ownership design has failed in practice, one case for each.
//!
//! The numbers are issues of ray-project/ray.

use std::time::Duration;

use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Nature, Pick, Place, Step, Task};

use crate::script::*;

/// #59625
#[test]
fn a_result_outlives_the_owner_of_its_input_and_the_node_that_made_it() {
    let lend = task_on(1, [put(LARGE, &[])], value(SMALL, &[0]));
    let steps =
        [submit(lend, &[], &[]), get(0), submit(leaf(2), &[1], &[]), finish(2), release(0), release(1)];
    Script::new(2, [&steps[..], &[sleep(20.0), get(2)]].concat())
        .at(5.0, crash(1, Plain))
        .at(5.0, crash(2, Plain))
        .check(|report| saw(report, "error", ..1));
}

/// #19946
#[test]
fn a_long_lineage_is_rebuilt_from_its_root() {
    let link = |place| [submit(leaf(1), &[place], &[]), release(place)];
    let chain: Vec<_> = (0..300).flat_map(link).collect();
    Script::new(1, [&[put(LARGE, &[])], &chain[..], &[finish(300), sleep(20.0), get(300)]].concat())
        .at(10.0, crash(1, Plain))
        .check(|report| {
            saw(report, "task: rebuilt", 300..=300);
            saw(report, "error", ..1);
        });
}

/// #50640
#[test]
fn lost_machines_use_up_no_retries() {
    let task = Task { max_retries: Some(0), ..task_on(1, [sleep(15.0)], value(LARGE, &[])) };
    let script = Script::new(1, [submit(task, &[], &[]), get(0)]);
    let manners = [Plain, Silent, Plain, Silent, Plain].into_iter().zip(1..);
    manners.fold(script, |script, (manner, nth)| script.at(nth as f32 * 10.0, crash(1, manner))).check(
        |report| {
            saw(report, "task: run again", 5..);
            saw(report, "error", ..1);
        },
    );
}

/// #65660, #47606
#[test]
fn a_late_outcome_from_a_dead_node_does_not_stop_a_rebuild() {
    let task = task_on(1, [sleep(3.0)], value(LARGE, &[]));
    let span = Duration::from_secs(12);
    Script::new(1, [submit(task, &[], &[]), finish(0), sleep(30.0), get(0)])
        .at(2.0, Fault::Cut { from: Some(Place::Node(1)), to: None, span })
        .at(30.0, crash(1, Silent))
        .check(|report| {
            saw(report, "verdict: live node", 1..);
            saw(report, "task: rebuilt", 1..);
            saw(report, "error", ..1);
        });
}

/// #60495
#[test]
fn a_borrower_that_releases_and_then_dies_harms_nobody() {
    let borrow = task_on(1, [fork(&[0], [sleep(3.0)])], value(SMALL, &[]));
    Script::new(1, [put(LARGE, &[]), submit(borrow, &[], &[0]), sleep(25.0), get(0)])
        .at(5.0, crash(1, Plain))
        .check(|report| {
            saw(report, "message: hold", 1..);
            saw(report, "error", ..1);
        });
}

/// #18456
#[test]
fn a_result_survives_the_death_of_its_middle_borrower() {
    let last = task_on(2, [fork(&[0], [sleep(25.0), get(0)])], value(SMALL, &[]));
    let middle = task_on(1, [submit(last, &[], &[0]), get(1), Step::Crash { runs: 1 }], value(SMALL, &[]));
    let middle = Task { max_retries: Some(0), ..middle };
    Script::new(2, [put(LARGE, &[]), submit(middle, &[], &[0]), release(0), release(1), sleep(40.0)])
        .at(5.0, crash(1, Silent))
        .check(|report| {
            saw(report, "get: values", 2..=2);
            saw(report, "error", ..1);
        });
}

/// #18751, #17553, #26128
#[test]
fn a_handle_that_is_unpacked_twice_or_returned_is_counted_right() {
    let twice = [get(0), get(0), release(0), release(1), sleep(1.0), get(2)];
    let unpack_and_return = task_on(1, twice, value(SMALL, &[2]));
    let make =
        [put(LARGE, &[]), put(SMALL, &[0]), submit(unpack_and_return, &[], &[1]), release(0), release(1)];
    let read = [get(2), get(2), release(2), release(3), sleep(35.0), get(4)];
    Script::new(1, [&make[..], &read].concat()).check(|report| saw(report, "error", ..1));
}

/// #34197
#[test]
fn a_pickled_handle_keeps_nothing_alive() {
    Script::new(1, [put(LARGE, &[]), publish(0), release(0), sleep(40.0)])
        .driver([sleep(38.0), Step::Load(0)])
        .check(|report| {
            saw(report, "audit: of reclaimed memory", 1..);
            saw(report, "hold: name refused", 1..=1);
        });
}

/// #43624
#[test]
fn a_large_argument_that_only_a_recipe_needs_leaves_memory() {
    Script::new(1, [put(LARGE, &[]), submit(leaf(1), &[0], &[]), release(0), finish(1), sleep(50.0), get(1)])
        .at(45.0, crash(1, Plain))
        .check(|report| {
            saw(report, "audit: of reclaimed memory", 1..);
            saw(report, "disk: spilled", 1..);
            saw(report, "task: rebuilt", 1..=1);
            saw(report, "error", ..1);
        });
}

/// #64627
#[test]
fn an_owners_death_releases_the_arguments_of_its_tasks() {
    let child = task_on(2, [sleep(100.0)], value(SMALL, &[]));
    let parent =
        task_on(1, [submit(child, &[0], &[]), sleep(2.0), Step::Crash { runs: 1 }], value(SMALL, &[]));
    let parent = Task { max_retries: Some(0), ..parent };
    Script::new(2, [put(LARGE, &[]), submit(parent, &[], &[0]), release(0), release(1), sleep(40.0)])
        .check(|report| saw(report, "audit: of reclaimed memory", 1..));
}

/// #63694
#[test]
fn a_read_fails_when_the_owner_dies_during_the_fetch() {
    let mut script = Script::new(1, [sleep(2.0), Step::Load(0), get(0), release(0)])
        .driver([put(500 << 20, &[]), publish(0)])
        .at(2.01, crash(2, Silent));
    script.0.pace.transfer_per_mib = Duration::from_secs(1);
    script.check(|report| saw(report, "error: owner lost", 1..=1));
}

/// #54035, #27710
#[test]
fn a_silent_machine_is_noticed_in_time_and_a_busy_one_is_not_declared_dead() {
    let lend = task_on(1, [put(LARGE, &[])], value(SMALL, &[0]));
    let script =
        Script::new(2, [submit(lend, &[], &[]), get(0), sleep(5.0), get(1), release(1), sleep(20.0)])
            .at(5.0, Fault::CrashNode { slot: 1, manner: Silent, restart_after: Duration::from_secs(30) });
    let stall = Fault::Pause(Place::Node(2), Duration::from_millis(2_500));
    (1..8).fold(script, |script, nth| script.at(nth as f32 * 3.0, stall)).check(|report| {
        saw(report, "error: owner lost", 1..=1);
        saw(report, "verdict", 1..=1);
    });
}

/// #20713
#[test]
fn a_rebuilt_value_that_differs_is_an_error() {
    let task = Task { nature: Nature::Random, ..leaf(1) };
    let reader = task_on(1, [], value(SMALL, &[]));
    Script::new(
        1,
        [submit(task, &[], &[]), submit(reader, &[0], &[]), get(1), sleep(10.0), get(0), release(0)],
    )
    .at(5.0, crash(1, Plain))
    .check(|report| saw(report, "error: nondeterministic", 1..=1));
}

/// #65519, #13689
#[test]
fn only_what_is_wanted_is_rebuilt_and_only_once() {
    let make = (0..50).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    let readers = (0..50).map(|_| submit(task_on(2, [], value(SMALL, &[])), &[0], &[]));
    let steps = make.chain([sleep(20.0)]).chain((1..50).map(release)).chain(readers).chain([release(0)]);
    let mut script = Script::new(2, steps.collect::<Vec<_>>()).at(10.0, crash(1, Plain));
    script.0.nodes[2].store_bytes = 2 * LARGE;
    script.check(|report| {
        saw(report, "task: rebuilt", 1..=1);
        saw(report, "error", ..1);
    });
}

/// #17429, #62524
#[test]
fn tasks_that_use_a_handle_and_drop_it_send_its_owner_nothing() {
    let reader = || Task::new([], vec![value(SMALL, &[])]);
    let readers = (0..300).flat_map(|_| [submit(reader(), &[0], &[0]), Step::Drop(Pick::Recent(0))]);
    // A pass that comes while a task has the handle does list its node.
    Script::new(2, [put(LARGE, &[])].into_iter().chain(readers).collect::<Vec<_>>()).check(|report| {
        saw(report, "message: hold", ..10);
        saw(report, "download: done", ..=2);
    });
}

/// #3644
#[test]
fn five_hundred_blocked_tasks_do_not_need_five_hundred_processes() {
    let slow = task_on(2, [sleep(20.0)], value(SMALL, &[]));
    let waiters = (0..500).map(|_| submit(task_on(1, [get(0)], value(SMALL, &[])), &[], &[0]));
    let script = Script::new(2, [submit(slow, &[], &[])].into_iter().chain(waiters).collect::<Vec<_>>());
    let report = passes(&script.0);
    saw(&report, "error", ..1);
    assert!(report.most_workers < 150, "{} workers at once", report.most_workers);
}
