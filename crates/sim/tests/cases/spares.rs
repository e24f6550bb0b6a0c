//! Spare copies give way to values that are held, in memory and on disk. A last copy does not.

use std::time::Duration;

use tenure_sim::plan::{Manner, Pick, Step};

use crate::script::*;

/// The first driver has room for two large values in memory, and four on disk.
fn with_small_driver(nodes: usize, steps: impl IntoIterator<Item = Step>) -> Script {
    let mut script = Script::new(nodes, steps.into_iter().collect::<Vec<_>>());
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (5 * LARGE / 2, 9 * LARGE / 2);
    script
}

fn made_on(slot: usize, places: std::ops::Range<usize>) -> impl Iterator<Item = Step> {
    places.flat_map(move |place| [submit(leaf(slot), &[], &[]), finish(place)])
}

fn fetch(places: std::ops::Range<usize>, timeout: Option<Duration>) -> Step {
    Step::Wait { enough: places.len(), picks: places.map(Pick::At).collect(), fetch: true, timeout }
}

/// A driver ends by reading all that it holds, which would not fit.
fn release_all(count: usize) -> impl Iterator<Item = Step> {
    [Step::DropViews].into_iter().chain((0..count).map(release))
}

#[test]
fn puts_take_the_disk_from_copies_that_a_wait_has_fetched() {
    let puts = (0..5).map(|_| put(LARGE, &[]));
    let steps = made_on(1, 0..12).chain([fetch(0..12, None)]).chain(puts).chain(release_all(17));
    with_small_driver(1, steps).check(|report| saw(report, "error", ..1));
}

#[test]
fn a_put_waits_for_the_slow_downloads_of_a_wait_that_has_ended() {
    let steps =
        made_on(1, 0..7).chain([fetch(0..7, Some(Duration::from_millis(500))), put(LARGE, &[]), get(7)]);
    let mut script = with_small_driver(1, steps.chain(release_all(8)));
    script.0.pace.transfer_per_mib = Duration::from_secs(50);
    script.check(|report| {
        saw(report, "error", ..1);
        saw(report, "get: values", 1..);
    });
}

#[test]
fn a_cached_copy_stays_once_the_original_has_been_lost() {
    let read = |first| [Step::Get((first..first + 4).map(Pick::At).collect()), Step::DropViews];
    let made = made_on(1, 0..4).chain(made_on(2, 4..12));
    let reads = read(0).into_iter().chain([sleep(10.0)]).chain([4, 8, 0].into_iter().flat_map(read));
    let mut script = with_small_driver(2, made.chain(reads).chain(release_all(12)));
    script.0.nodes[0].disk_bytes = 13 * LARGE / 2;
    script.at(5.0, crash(1, Manner::Plain)).check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "error", ..1);
    });
}
