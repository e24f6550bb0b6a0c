//! Histories that have gone to their owner's disk, because its budget for recipes is tiny.

use std::time::Duration;

use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Fault, Nature, Step, Task};

use crate::script::*;

const LINKS: usize = 20;

/// Extends the chain whose end is at `first`, with steps that also read the `put` at place 0.
fn links(first: usize, task: &Task) -> Vec<Step> {
    let link = |place| [submit(task.clone(), &[place, 0], &[]), release(place)];
    (first..first + LINKS).flat_map(link).chain([finish(first + LINKS), sleep(1.0)]).collect()
}

/// After these steps, the node with every value crashes, and the driver reads the last result.
fn lose_and_read(steps: &[Vec<Step>]) -> Script {
    let start = [put(LARGE, &[]), submit(leaf(1), &[], &[])];
    let end = [release(0), sleep(50.0), get(1 + steps.len() * LINKS)];
    let mut script = Script::new(1, [&start[..], &steps.concat(), &end].concat()).at(40.0, crash(1, Plain));
    script.0.nodes[0].recipe_budget_bytes = 1024;
    script
}

#[test]
fn a_packed_history_is_read_back_for_a_rebuild() {
    lose_and_read(&[links(1, &leaf(1))]).check(|report| {
        saw(report, "pack: read", 1..);
        saw(report, "task: rebuilt", LINKS as u64 + 1..=LINKS as u64 + 1);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_driver_with_memory_to_spare_packs_nothing() {
    for (available_memory_bytes, packs) in [(16 << 10, 1..=u64::MAX), (16 << 20, 0..=0)] {
        let mut script = lose_and_read(&[links(1, &leaf(1))]);
        script.0.pace.available_memory_bytes = available_memory_bytes;
        script.check(|report| {
            saw(report, "pack: read", packs.clone());
            saw(report, "task: rebuilt", LINKS as u64 + 1..=LINKS as u64 + 1);
        });
    }
}

#[test]
fn a_pack_may_lead_to_an_older_one() {
    lose_and_read(&[links(1, &leaf(1)), links(1 + LINKS, &leaf(1))]).check(|report| {
        saw(report, "pack: read", 2..);
        saw(report, "task: rebuilt", 2 * LINKS as u64 + 1..=2 * LINKS as u64 + 1);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_packed_recipe_still_knows_the_value_that_it_gave() {
    lose_and_read(&[links(1, &Task { nature: Nature::Random, ..leaf(1) })]).check(|report| {
        saw(report, "error: nondeterministic", 1..);
    });
}

#[test]
fn a_damaged_pack_is_an_error_and_no_wrong_answer() {
    let mut script = lose_and_read(&[links(1, &leaf(1))]);
    script.0.pace.corrupt_spills = 1.0;
    script.check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "error: corrupt", 1..);
    });
}

#[test]
fn a_pack_outlasts_an_outage_of_its_disk_and_a_wrong_read() {
    let outage = (Fault::FailDisk(0, Duration::from_secs(30)), "disk: read failed");
    for (fault, effect) in [outage, (Fault::Misread(0), "disk: misread")] {
        lose_and_read(&[links(1, &leaf(1))]).at(45.0, fault).check(|report| {
            saw(report, effect, 1..);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_rebuild_that_cannot_read_its_pack_keeps_no_value_in_memory() {
    // The chain on node 1 begins with a value on node 2, which a thread drops while the rebuild waits for the disk.
    let start = [put(LARGE, &[]), submit(leaf(2), &[], &[]), submit(leaf(1), &[1], &[])];
    let end = [fork(&[1], [sleep(55.0)]), release(1), sleep(45.0), get(2 + LINKS)];
    let mut script = Script::new(2, [&start[..], &links(2, &leaf(1)), &end].concat());
    script.0.nodes[0].recipe_budget_bytes = 1024;
    script.at(39.0, Fault::FailDisk(0, Duration::from_secs(60))).at(40.0, crash(1, Plain)).check(|report| {
        saw(report, "disk: read failed", 1..);
        saw(report, "error", ..1);
    });
}
