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
