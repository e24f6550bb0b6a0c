//! The second copies of values that their owners keep on disk.

use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Place, Step};

use crate::script::*;

/// The driver has room for two large values and puts four, so the first two are on its disk from about 0.3 s.
fn with_spilled_puts(nodes: usize, then: impl IntoIterator<Item = Step>) -> Script {
    let mut script = Script::new(nodes, (0..4).map(|_| put(LARGE, &[])).chain(then).collect::<Vec<_>>());
    script.0.nodes[0].store_bytes = 5 * LARGE / 2;
    script
}

/// Each fault damages a value with a chance of one half.
fn reads_all_after_damage(script: Script, seconds: f32) {
    (0..30).fold(script, |script, _| script.at(seconds, Fault::DamageDisk(0))).check(|report| {
        saw(report, "process: found a value unreadable", 1..);
        saw(report, "error", ..1);
    });
}

#[test]
fn spilled_puts_outlast_damage_to_their_owners_disk() {
    reads_all_after_damage(with_spilled_puts(1, [sleep(3.0), get(0), get(1)]), 2.0);
}

#[test]
fn a_mirror_is_made_again_when_its_node_dies_or_drains() {
    let restart_after = Duration::from_secs(100);
    for fault in [crash(1, Manner::Silent), Fault::Drain { slot: 1, restart_after }] {
        reads_all_after_damage(with_spilled_puts(2, [sleep(30.0), get(0), get(1)]).at(2.0, fault), 29.0);
    }
}

/// The owner's disk fails for longer than a reader would wait, and just then the mirrors have to be made again.
#[test]
fn a_value_is_not_given_up_because_its_mirror_cannot_be_read_from_a_failing_disk() {
    with_spilled_puts(2, [sleep(420.0), get(0), get(1)])
        .at(2.0, Fault::FailDisk(0, Duration::from_secs(400)))
        .at(2.0, crash(1, Manner::Plain))
        .check(|report| saw(report, "error", ..1));
}

/// The node has room for the task's outputs only without the mirrors.
#[test]
fn mirrors_give_way_to_a_nodes_own_values() {
    let outputs = (4..7).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    let mut script = with_spilled_puts(1, [sleep(2.0)].into_iter().chain(outputs));
    (script.0.nodes[1].store_bytes, script.0.nodes[1].disk_bytes) = (3 * LARGE / 2, 5 * LARGE / 2);
    // A disk has its limit only until the last fault.
    script.at(20.0, Fault::Reconnect(1)).check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "error", ..1);
    });
}

/// The owner sleeps through the node's death, and hears of that and of its return at once.
#[test]
fn a_mirror_is_asked_for_again_if_its_node_has_restarted_before_it_answered() {
    let span = Duration::from_secs(1);
    let script = with_spilled_puts(1, [sleep(40.0), get(0), get(1)])
        .at(0.05, Fault::Pause(Place::Node(1), span))
        .at(0.7, Fault::Pause(Place::Node(0), 12 * span))
        .at(0.8, crash(1, Manner::Silent));
    reads_all_after_damage(script, 35.0);
}

/// The driver puts twice as much as its store holds. The disk is damaged before the node has fetched anything.
#[test]
fn puts_outlast_damage_while_their_mirrors_are_on_their_way() {
    let steps = [sleep(1.0)].into_iter().chain((0..16).map(|_| put(LARGE, &[]))).chain([sleep(3.0)]);
    let mut script = Script::new(1, steps.chain((0..16).map(get)).collect::<Vec<_>>());
    script.0.nodes[0].store_bytes = 8 * LARGE;
    reads_all_after_damage(script.at(0.9, Fault::Pause(Place::Node(1), Duration::from_secs(1))), 1.8);
}

#[test]
fn a_dropped_put_that_a_recipe_needs_outlasts_damage_to_its_owners_disk() {
    let steps = [put(LARGE, &[]), submit(leaf(1), &[0], &[]), finish(1), release(0), sleep(40.0), get(1)];
    rebuilds_after_damage(Script::new(2, steps));
}

#[test]
fn packed_recipes_outlast_damage_to_their_owners_disk() {
    let links = (0..8).flat_map(|place| [submit(leaf(1), &[place], &[]), finish(place + 1), release(place)]);
    let steps = [submit(leaf(1), &[], &[])].into_iter().chain(links).chain([sleep(40.0), get(8)]);
    let mut script = Script::new(2, steps.collect::<Vec<_>>());
    script.0.nodes[0].recipe_budget_bytes = 1;
    rebuilds_after_damage(script);
}

/// Node 1 dies with the driver's result, and the driver's disk is damaged before that is rebuilt.
fn rebuilds_after_damage(script: Script) {
    let script = script.at(15.0, crash(1, Manner::Plain));
    (0..30).fold(script, |script, _| script.at(35.0, Fault::DamageDisk(0))).check(|report| {
        saw(report, "task: rebuilt", 1..);
        saw(report, "error", ..1);
    });
}

/// A task puts twice as much as its node's store holds, and reads it back later.
fn burst_on(slot: usize) -> Step {
    let steps = [sleep(1.0)].into_iter().chain((0..16).map(|_| put(LARGE, &[]))).chain([sleep(3.0)]);
    submit(task_on(slot, steps.chain((0..16).map(get)).collect::<Vec<_>>(), value(SMALL, &[])), &[], &[])
}

#[test]
fn a_workers_puts_outlast_damage_while_their_mirrors_are_on_their_way() {
    let mut script = Script::new(2, [burst_on(1), get(0)]);
    script.0.nodes[1].store_bytes = 8 * LARGE;
    let script = script.at(1.0, Fault::Pause(Place::Node(2), Duration::from_millis(1100)));
    (0..30).fold(script, |it, _| it.at(2.0, Fault::DamageDisk(1))).check(|it| saw(it, "error", ..1));
}

#[test]
fn nodes_that_wait_for_mirrors_still_take_each_others() {
    let mut script = Script::new(2, [burst_on(1), burst_on(2), get(0), get(1)]);
    script.0.nodes[1..].iter_mut().for_each(|node| node.store_bytes = 8 * LARGE);
    script.check(|report| assert!(report.took < Duration::from_secs(7), "{:?}", report.took));
}

/// The driver's store is full of its own values, and it reads a result that takes most of that.
#[test]
fn puts_that_are_spilled_for_a_download_outlast_damage_while_their_mirrors_are_on_their_way() {
    let make = submit(task_on(1, [], value(6 * LARGE, &[])), &[], &[]);
    let steps = (0..7).map(|_| put(LARGE, &[])).chain([make, sleep(1.0), get(7), sleep(3.0)]);
    let mut script = Script::new(1, steps.chain((0..7).map(get)).collect::<Vec<_>>());
    script.0.nodes[0].store_bytes = 8 * LARGE;
    reads_all_after_damage(script.at(0.9, Fault::Pause(Place::Node(1), Duration::from_secs(1))), 1.8);
}

/// Views fill the store, so the last `put` goes straight to the disk, which damages it while the only other
/// node is paused.
#[test]
fn a_put_that_goes_straight_to_disk_outlasts_damage_before_it_has_a_mirror() {
    let is_lost = |damaged_at| {
        let viewed = [put(LARGE, &[]), put(LARGE, &[]), get(0), get(1), sleep(1.0)];
        let mut script = Script::new(1, [&viewed[..], &[put(LARGE, &[]), sleep(20.0), get(2)]].concat());
        script.0.nodes[0].store_bytes = 5 * LARGE / 2;
        let script = script.at(0.9, Fault::Pause(Place::Node(1), Duration::from_secs(1)));
        let script = (0..30).fold(script, |script, _| script.at(damaged_at, Fault::DamageDisk(0)));
        passes(&script.0).coverage.total("error: corrupt") > 0
    };
    assert!(!is_lost(15.0));
    assert!(!is_lost(1.5), "the put had returned, and was lost");
}
