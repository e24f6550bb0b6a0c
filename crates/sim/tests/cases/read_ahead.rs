//! A driver that reads some of its results, one at a time, and drops the rest.

use tenure_sim::plan::{Manner, Step};

use crate::script::*;

const RESULTS: usize = 60;

/// The results are made on three nodes within two seconds. The reads are 0.1 s apart, from then on.
fn script(reads: impl IntoIterator<Item = usize>, after_each: &[Step]) -> Script {
    let mut steps: Vec<_> = (0..RESULTS).map(|place| submit(leaf(1 + place % 3), &[], &[])).collect();
    steps.push(sleep(2.0));
    steps.extend((0..RESULTS).map(finish));
    for place in reads {
        steps.extend([get(place), sleep(0.1)]);
        steps.extend_from_slice(after_each);
    }
    steps.extend((0..RESULTS).map(release));
    Script::new(3, steps)
}

#[test]
fn the_window_grows_with_each_read_in_order_up_to_its_limit() {
    for (reads, ahead) in [(1, 0), (2, 2), (5, 8), (20, 32), (RESULTS, 0)] {
        let downloads = (reads + ahead) as u64;
        script(0..reads, &[]).check(|report| saw(report, "download: done", downloads..=downloads));
    }
}

#[test]
fn reads_in_another_order_download_nothing_more() {
    script((0..20).step_by(2), &[]).check(|report| saw(report, "download: done", 10..=10));
    script((0..10).rev(), &[]).check(|report| saw(report, "download: done", 10..=10));
}

#[test]
fn the_window_takes_at_most_an_eighth_of_the_store() {
    let mut script = script(0..20, &[]);
    script.0.nodes[0].store_bytes = 8 * 3 * LARGE + 1024;
    script.check(|report| saw(report, "download: done", 23..=23));
}

#[test]
fn a_store_that_is_full_of_views_reads_nothing_ahead() {
    let mut script = script(0..40, &[]);
    script.0.nodes[0].store_bytes = 16 * LARGE + 1024;
    script.check(|report| saw(report, "download: done", 40..=42));
}

#[test]
fn every_read_is_right_if_a_source_dies() {
    for manner in [Manner::Plain, Manner::Silent] {
        let script = script(0..RESULTS, &[Step::DropViews]).at(2.5, crash(2, manner));
        script.check(|report| saw(report, "download: done", RESULTS as u64..));
    }
}
