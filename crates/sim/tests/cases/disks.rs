//! Disks that damage values, fail for a time, or return wrong bytes once.

use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Part, Pick, Step};

use crate::script::*;

/// The driver has room for two large values and puts four, so the first is on its disk from about 0.3 s.
fn with_spilled_put(then: impl Into<Vec<Step>>) -> Script {
    let puts = (0..4).map(|_| put(LARGE, &[]));
    // A driver ends by reading all that it still holds, which would add to the counts.
    let steps = puts.chain([sleep(2.0)]).chain(then.into()).chain((0..4).map(release));
    let mut script = Script::new(1, steps.collect::<Vec<_>>());
    script.0.nodes[0].store_bytes = 5 * LARGE / 2;
    script
}

/// Each fault damages a value with a chance of one half.
fn damage_all(script: Script, slot: usize, seconds: f32) -> Script {
    (0..30).fold(script, |script, _| script.at(seconds, Fault::DamageDisk(slot)))
}

/// The same, but the node's disk has damaged the mirrors, so all depends on the driver's.
fn with_only_copy_spilled(then: impl Into<Vec<Step>>) -> Script {
    damage_all(with_spilled_put(then), 1, 1.4)
}

#[test]
fn a_value_that_is_damaged_just_after_a_read_is_not_shown_to_the_next() {
    let script = with_only_copy_spilled([get(0), sleep(0.8), get(0)]);
    damage_all(script, 0, 2.6).check(|report| {
        saw(report, "get: values", 1..=1);
        saw(report, "error: corrupt", 1..=1);
    });
}

#[test]
fn a_task_whose_input_is_damaged_on_its_own_node_runs_on_a_rebuilt_one() {
    let made = (0..4).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    let steps = made.chain([sleep(4.0), submit(leaf(1), &[0], &[]), get(4)]);
    let mut script = Script::new(1, steps.collect::<Vec<_>>());
    script.0.nodes[1].store_bytes = 5 * LARGE / 2;
    damage_all(script, 1, 3.0).check(|report| {
        saw(report, "process: found a value unreadable", 1..=1);
        saw(report, "error", ..1);
    });
}

/// The store has no copy left, and so no holder to name. The oracle fails a run in which a disk at fault is not waited for.
#[test]
fn a_disk_is_not_blamed_for_a_store_that_is_full_of_views_of_freed_values() {
    let mut script = Script::new(1, [put(LARGE, &[]), get(0), release(0), sleep(2.0), put(LARGE, &[])]);
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (3 * LARGE / 2, LARGE / 2);
    // A disk has its limit only until the last fault.
    let script = script.at(20.0, Fault::Reconnect(1));
    script.check(|report| assert!(report.exemptions.contains_key(&tenure_sim::Exemption::DiskFull)));
}

#[test]
fn a_put_outlasts_an_outage_of_its_disk() {
    for read in [vec![get(0)], vec![submit(leaf(1), &[0], &[]), get(4)]] {
        with_only_copy_spilled(read).at(1.5, Fault::FailDisk(0, Duration::from_secs(40))).check(|report| {
            saw(report, "disk: read failed", 30..60);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_put_outlasts_one_wrong_read_by_its_reader_or_by_its_node() {
    for seconds in [1.5, 3.0] {
        with_spilled_put([get(0), sleep(2.0), get(0)]).at(seconds, Fault::Misread(0)).check(|report| {
            saw(report, "disk: misread", 1..=1);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_spilled_value_that_is_read_again_and_again_leaves_the_disk_only_twice() {
    with_spilled_put(vec![get(0); 20]).check(|report| {
        saw(report, "disk: restored", 1..=1);
        saw(report, "disk: verified", 2..=2);
    });
}

/// The oracle fails the run if a released value is still in memory 30 s later.
#[test]
fn a_value_is_reclaimed_though_its_cut_waits_for_the_owners_slow_disk() {
    let link =
        |place| [submit(task_on(1, [], value(2_000, &[])), &[place], &[]), finish(place + 1), release(place)];
    let puts = (0..3).map(|_| put(LARGE, &[]));
    let chain = [submit(leaf(1), &[], &[])].into_iter().chain((3..40).flat_map(link));
    let mut script = Script::new(1, puts.chain(chain).chain([sleep(60.0)]).collect::<Vec<_>>());
    (script.0.nodes[0].store_bytes, script.0.nodes[0].recipe_budget_bytes) = (3 * LARGE + 4_096, 10_000);
    let slow = Fault::Slow { slot: 0, part: Part::Disk, factor: 100_000, span: Duration::from_secs(60) };
    script.at(0.0, slow).check(|report| saw(report, "error", ..1));
}

/// Two large values fill the store of this slot.
fn with_small_store(slot: usize, steps: Vec<Step>) -> Script {
    let mut script = Script::new(1, steps);
    script.0.nodes[slot].store_bytes = 5 * LARGE / 2;
    script
}

fn write_faults(slot: usize, seconds: u64) -> [Fault; 2] {
    [Fault::FillDisk, Fault::FailDisk].map(|fault| fault(slot, Duration::from_secs(seconds)))
}

#[test]
fn a_put_waits_for_a_disk_that_is_at_fault() {
    for fault in write_faults(0, 100) {
        let script = with_small_store(0, vec![put(LARGE, &[]); 4]);
        script.at(0.0, fault).check(|report| {
            saw(report, "disk: full", 50..);
            saw(report, "get: values", 4..);
            saw(report, "driver: warned of a wait for a disk", 1..=1);
        });
    }
}

#[test]
fn a_task_whose_output_has_no_room_outlasts_a_fault_of_the_only_nodes_disk() {
    for fault in write_faults(1, 100) {
        let steps = (0..4).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
        with_small_store(1, steps.collect()).at(0.0, fault).check(|report| {
            saw(report, "disk: full", 50..);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn nothing_waits_for_ever_for_a_disk_that_stays_at_fault() {
    let fault = |slot| Fault::FillDisk(slot, Duration::from_secs(500));
    let tasks = (0..3).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    with_small_store(1, tasks.collect())
        .at(0.0, fault(1))
        .check(|report| saw(report, "error: store full", 1..));
    // The third is refused before the fault ends, so the driver's last reads are of two.
    with_small_store(0, vec![put(LARGE, &[]); 3])
        .at(0.0, fault(0))
        .check(|report| saw(report, "get: values", 2..=2));
}

#[test]
fn a_read_does_not_wait_for_ever_for_a_disk_that_stays_at_fault() {
    let read = Step::Get((0..4).map(Pick::At).collect());
    let steps = [vec![submit(leaf(1), &[], &[]); 4], vec![read]].concat();
    with_small_store(0, steps)
        .at(0.0, Fault::FailDisk(0, Duration::from_secs(500)))
        .check(|report| saw(report, "error: store full", 1..));
}

/// The node has read two values, which are then damaged on the driver's disk. That is full for longer than a repair waits,
/// and memory can be overdrawn for only one. The node dies once the driver has had room again for a while.
#[test]
fn a_repair_that_found_no_room_is_tried_again() {
    let read = submit(task_on(1, [], value(SMALL, &[])), &[0, 1], &[]);
    let steps =
        [put(LARGE, &[]), put(LARGE, &[]), read, finish(2)].into_iter().chain(vec![put(LARGE, &[]); 4]);
    let steps = steps.chain([sleep(4.0), get(0), get(1), sleep(100.0), get(1)]).chain((0..7).map(release));
    damage_all(with_small_store(0, steps.collect()), 0, 2.0)
        .at(2.0, Fault::FillDisk(0, Duration::from_secs(350)))
        .at(380.0, crash(1, Manner::Plain))
        .check(|report| saw(report, "error: corrupt", ..1));
}

/// The same, but the node makes other values while the repair waits, and needs the room.
#[test]
fn the_copy_that_a_repair_waits_for_is_not_evicted() {
    let read = submit(task_on(1, [], value(SMALL, &[])), &[0, 1], &[]);
    let steps =
        [put(LARGE, &[]), put(LARGE, &[]), read, finish(2)].into_iter().chain(vec![put(LARGE, &[]); 4]);
    let others = (7..11).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    let steps = steps.chain([fork(&[0, 1], [sleep(4.0), get(0), get(1)]), sleep(10.0)]).chain(others);
    let mut script =
        with_small_store(0, steps.chain([sleep(30.0)]).chain((2..11).map(release)).chain([get(1)]).collect());
    script.0.nodes[1].store_bytes = 5 * LARGE / 2;
    damage_all(script, 0, 2.0)
        .at(2.0, Fault::FillDisk(0, Duration::from_secs(350)))
        .check(|report| saw(report, "error: corrupt", ..1));
}

fn hang(slot: usize, seconds: u64) -> Fault {
    Fault::HangDisk(slot, Duration::from_secs(seconds))
}

/// A disk that only refuses is given up on after five minutes.
#[test]
fn a_put_outlasts_a_hang_of_its_disk() {
    for read in [vec![get(0)], vec![submit(leaf(1), &[0], &[]), get(4)]] {
        with_only_copy_spilled(read).at(1.5, hang(0, 400)).check(|report| saw(report, "error", ..1));
    }
}

/// The value has been read and released by the time that the disk is back.
#[test]
fn a_result_on_a_hung_disk_is_rebuilt() {
    let made = (0..4).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    let steps = made.chain([sleep(4.0), release(3), release(2), get(0)]).chain((0..2).map(release));
    with_small_store(1, steps.collect()).at(3.0, hang(1, 100)).check(|report| {
        saw(report, "message: stuck", 1..);
        saw(report, "message: unstuck", ..1);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_put_outlasts_a_long_hang_that_ends_with_errors() {
    let script = with_only_copy_spilled([get(0)]).at(1.5, hang(0, 400));
    script.at(400.0, Fault::FailDisk(0, Duration::from_secs(10))).check(|report| saw(report, "error", ..1));
}

/// Ten results are made from the end of a chain of twenty steps. Most are on the node's disk when that damages them.
#[test]
fn results_that_a_disk_has_damaged_replay_their_shared_history_once() {
    let chain = (0..19).flat_map(|place| [submit(leaf(1), &[place], &[]), release(place)]);
    let results = (20..30).flat_map(|place| [submit(leaf(1), &[19], &[]), finish(place)]);
    let reads = (20..30).flat_map(|place| [get(place), release(place)]);
    let steps = [submit(leaf(1), &[], &[])].into_iter().chain(chain).chain(results);
    let fillers = (30..46).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]);
    let steps = steps.chain([release(19)]).chain(fillers).chain((30..46).map(release));
    let mut script = Script::new(1, steps.chain([sleep(20.0)]).chain(reads).collect::<Vec<_>>());
    script.0.nodes[1].store_bytes = 12 * LARGE;
    (0..30).fold(script, |script, _| script.at(15.0, Fault::DamageDisk(1))).check(|report| {
        saw(report, "error", ..1);
        saw(report, "task: rebuilt", 25..=30);
    });
}
