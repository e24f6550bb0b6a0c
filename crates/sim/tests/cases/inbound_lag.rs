//! A node or a head that is short of CPU, and behind with its messages.

use std::time::Duration;

use tenure_core::Resources;
use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Folder, Place, Step, Task};

use crate::script::*;

const DRIVER: Place = Place::Node(0);
const NO_HEAD: Fault =
    Fault::CrashHead { manner: Plain, restart_after: Duration::from_secs(60), folder: Folder::Current };

fn swamp(place: Place, round_s: u64) -> Fault {
    Fault::Swamp { place, round: Duration::from_secs(round_s), span: Duration::from_secs(50) }
}

#[test]
fn a_driver_that_is_behind_runs_nothing_twice() {
    let task = submit(Task::new([sleep(5.0)], vec![value(LARGE, &[])]), &[], &[]);
    Script::new(4, [vec![sleep(1.0)], vec![task; 4]].concat())
        .at(1.1, swamp(DRIVER, 3))
        .check(|report| saw(report, "task: run again", ..1));
}

/// When most nodes seem late, the driver takes the fleet for overloaded, and that alone spares their tasks.
#[test]
fn nor_does_one_that_waits_for_a_single_node() {
    let task = submit(Task::new([sleep(12.0)], vec![value(LARGE, &[])]), &[], &[]);
    Script::new(2, [sleep(1.0), task])
        .at(1.1, swamp(DRIVER, 5))
        .check(|report| saw(report, "task: run again", ..1));
}

#[test]
fn a_head_that_is_behind_declares_nobody_dead() {
    Script::new(20, [sleep(60.0)])
        .at(1.0, swamp(Place::Head, 20))
        .check(|report| saw(report, "verdict", ..1));
}

/// In a fleet this small, the check for a quorum does not always save a member from a head that counts its own inbound lag.
#[test]
fn nor_does_one_that_is_ten_seconds_behind_two_nodes() {
    Script::new(2, [sleep(60.0)]).at(1.0, swamp(Place::Head, 10)).check(|report| saw(report, "verdict", ..1));
}

/// The first driver reads a result of the second, which is lost without a word once the head has begun to vouch.
fn reading_from_the_dead() -> Script {
    Script::new(1, [sleep(1.0), Step::Load(0), sleep(10.0), get(0), release(0)])
        .driver([put(LARGE, &[]), publish(0), sleep(30.0)])
        .at(10.0, crash(2, Silent))
}

#[test]
fn a_driver_does_not_wait_for_the_verdict_of_a_head_that_is_behind() {
    reading_from_the_dead()
        .at(8.0, swamp(Place::Head, 1))
        .check(|report| saw(report, "error: owner lost", 1..=1));
}

#[test]
fn a_driver_that_is_behind_and_has_no_head_still_gives_up_on_a_dead_owner() {
    reading_from_the_dead()
        .at(2.0, NO_HEAD)
        .at(2.0, swamp(DRIVER, 1))
        .check(|report| saw(report, "error: owner lost", 1..=1));
}

#[test]
fn a_driver_that_is_too_far_behind_to_count_silence_still_gives_up_in_time() {
    reading_from_the_dead()
        .at(2.0, NO_HEAD)
        .at(2.0, swamp(DRIVER, 5))
        .check(|report| saw(report, "error: owner lost", 1..=1));
}

#[test]
fn a_driver_that_is_behind_and_has_no_head_asks_a_quiet_owner_before_it_gives_up() {
    let lend = [submit(task_on(1, [sleep(30.0)], value(SMALL, &[])), &[], &[]), publish(0), sleep(40.0)];
    Script::new(1, [sleep(1.0), Step::Load(0), sleep(4.0), get(0), release(0)])
        .driver(lend)
        .at(2.0, NO_HEAD)
        .at(2.0, swamp(DRIVER, 2))
        .check(|report| saw(report, "error", ..1));
}

#[test]
fn a_driver_that_has_no_head_reads_what_an_owner_has_sent_before_it_gives_up() {
    // The owner sends the reader's node tasks, one by one, behind a cut. Its answer to the ping comes after them all.
    let flood =
        (0..300).flat_map(|_| [submit(Task::new([], vec![value(SMALL, &[])]), &[], &[]), sleep(0.002)]);
    let owner = [put(SMALL, &[]), publish(0), sleep(3.0)].into_iter().chain(flood).chain([sleep(60.0)]);
    let mut script = Script::new(0, [sleep(1.0), Step::Load(0), sleep(3.0), get(0), release(0)])
        .driver(owner.collect::<Vec<_>>())
        .at(2.0, NO_HEAD)
        .at(
            2.0,
            Fault::Swamp { place: DRIVER, round: Duration::from_millis(300), span: Duration::from_secs(50) },
        );
    script =
        script.at(2.9, Fault::Cut { from: Some(Place::Node(1)), to: None, span: Duration::from_secs(2) });
    script.0.nodes[0].resources = Resources::cpus(300);
    script.check(|report| saw(report, "error", ..1));
}

#[test]
fn a_holder_whose_owner_is_further_behind_than_the_slack_never_sees_the_gap() {
    // The reader takes the driver's handle out of a worker's value, which then dies while the driver has yet to hear.
    let wrap = submit(task_on(1, [put(SMALL, &[0])], value(SMALL, &[1])), &[], &[0]);
    let reader = submit(task_on(2, [sleep(2.0), get(0), sleep(60.0), get(1)], value(SMALL, &[])), &[], &[2]);
    let steps =
        [put(LARGE, &[]), wrap, get(1), reader, release(0), release(1), release(2), finish(3), release(3)];
    // In the longer silence, the reader's lease ends before its hold is refused.
    for (seconds, refusals) in [(20, 1), (50, 0)] {
        let (round, span) = (Duration::from_secs(1000), Duration::from_secs(seconds));
        let script = Script::new(2, steps.clone()).at(1.5, Fault::Swamp { place: DRIVER, round, span });
        script.at(4.0, crash(1, Plain)).check(|report| {
            saw(report, "message: holder killed as too late", refusals..=refusals);
            saw(report, "process: killed", 1..=1);
        });
    }
}
