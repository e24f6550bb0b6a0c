//! Second copies of values that took long to make.

use tenure_sim::plan::Manner::Plain;

use crate::script::*;

/// The driver holds the end of a chain on the first node, of steps this long, and reads it once that node has died.
fn chain_lost(step_seconds: f32, size: u64) -> Script {
    let link = |inputs: &[usize]| submit(task_on(1, [sleep(step_seconds)], value(size, &[])), inputs, &[]);
    let links = (0..9).flat_map(|last| [link(&[last]), release(last)]);
    let steps = [link(&[])].into_iter().chain(links).chain([sleep(10.0), get(9), release(9)]);
    Script::new(2, steps.collect::<Vec<_>>()).at(5.0, crash(1, Plain))
}

#[test]
fn the_end_of_a_long_chain_outlives_its_node_and_no_other_link_is_copied() {
    chain_lost(0.02, LARGE).check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "download: done", 2..=2);
    });
}

#[test]
fn a_value_that_is_large_for_its_work_is_rebuilt_instead() {
    chain_lost(0.02, 100 * LARGE).check(|report| saw(report, "task: run again", 10..=10));
}

#[test]
fn a_store_that_would_be_over_half_full_takes_no_spare() {
    let mut script = chain_lost(0.02, LARGE);
    script.0.nodes[2].store_bytes = 3 * LARGE / 2;
    script.check(|report| saw(report, "task: run again", 10..=10));
}
