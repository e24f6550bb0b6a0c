//! What a task with a small input on another node costs that input's owner, and when that input outlives its source.

use std::time::Duration;

use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Nature, Step, Task};

use crate::script::*;

/// It is stored, and is too small for a task to go to.
const STATE: u64 = 8_000;

/// Makes a value on node 1, at place 0.
fn made() -> Vec<Step> {
    vec![submit(task_on(1, [], value(STATE, &[])), &[], &[]), finish(0)]
}

/// A task on node 2 that has that value as its input, and whose result is at this place.
fn reader(place: usize, steps: impl Into<Vec<Step>>) -> Vec<Step> {
    vec![submit(task_on(2, steps, value(SMALL, &[])), &[0], &[]), get(place)]
}

#[test]
fn an_input_that_is_read_once_costs_its_owner_no_message() {
    Script::new(2, [made(), reader(1, []), vec![sleep(5.0), release(0)]].concat()).check(|report| {
        saw(report, "download: done", 1..=1);
        saw(report, "message: copied", ..1);
    });
}

#[test]
fn an_input_is_listed_at_its_second_reading_and_crosses_once() {
    let steps = [made(), reader(1, []), reader(2, []), vec![sleep(5.0)], reader(3, []), vec![release(0)]];
    Script::new(2, steps.concat()).check(|report| {
        saw(report, "download: done", 1..=1);
        saw(report, "message: copied", 1..=1);
    });
}

#[test]
fn only_the_input_of_a_long_task_outlives_its_source() {
    for (seconds, rebuilds) in [(0.0, 1), (3.0, 0)] {
        let steps = [made(), reader(1, [sleep(seconds)]), vec![sleep(20.0), get(0)]];
        Script::new(2, steps.concat()).at(10.0, crash(1, Plain)).check(|report| {
            saw(report, "task: rebuilt", rebuilds..=rebuilds);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn an_input_that_no_rebuild_would_repeat_is_listed_at_its_first_reading() {
    let unverified = Task { nature: Nature::Random, verify: false, ..task_on(1, [], value(STATE, &[])) };
    for source in [submit(unverified, &[], &[]), put(STATE, &[])] {
        let steps = [vec![source, finish(0)], reader(1, []), vec![sleep(20.0), get(0)]];
        Script::new(2, steps.concat()).at(10.0, crash(1, Plain)).check(|report| {
            saw(report, "message: copied", 1..);
            saw(report, "task: rebuilt", ..1);
        });
    }
}

#[test]
fn a_submitter_hears_only_of_a_fetch_that_lasts() {
    for (per_mib, reports) in [(Duration::ZERO, 0), (Duration::from_secs(10), 1)] {
        let mut script = Script::new(2, [made(), reader(1, [])].concat());
        (script.0.pace.link, script.0.pace.transfer_per_mib) = (Duration::from_micros(10), per_mib);
        script.check(|report| saw(report, "message: a fetch has lasted", reports..=reports));
    }
}
