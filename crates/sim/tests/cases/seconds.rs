//! Second copies go to other machines while their owner is short of room, and the steps of a chain mostly need none.

use std::time::Duration;

use tenure_sim::plan::{Fault, Folder, Manner, Nature, Part, Pick, Place, Step, Task};
use tenure_sim::{Plan, Report};

use crate::script::*;

const ASKED: &str = "message: take a second copy";

fn doubted(task: Task) -> Task {
    Task { nature: Nature::Doubted, ..task }
}

/// A large value then takes the driver's link about 10 s.
fn behind_a_slow_link(nodes: usize, steps: impl IntoIterator<Item = Step>, seconds: u64) -> Script {
    let slow = Fault::Slow { slot: 0, part: Part::Link, factor: 50_000, span: Duration::from_secs(seconds) };
    Script::new(nodes, [sleep(1.0)].into_iter().chain(steps).collect::<Vec<_>>()).at(0.5, slow)
}

/// The driver's store and disk have room for four large values.
fn with_a_small_driver(nodes: usize, steps: impl IntoIterator<Item = Step>) -> Script {
    let mut script = Script::new(nodes, steps.into_iter().collect::<Vec<_>>());
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (5 * LARGE / 2, 5 * LARGE / 2);
    script
}

/// Slot 1 makes so many results, and a task on any node reads each. It does so again after the pause.
fn read_twice(results: usize, size: u64, pause: f32) -> impl Iterator<Item = Step> {
    let read = |place| {
        [submit(Task::new([], vec![value(SMALL, &[])]), &[place], &[]), Step::Get(vec![Pick::Recent(0)])]
    };
    let made = (0..results).map(move |_| submit(doubted(task_on(1, [], value(size, &[]))), &[], &[]));
    let reads = move || (0..results).flat_map(read);
    made.chain(reads()).chain([sleep(pause)]).chain(reads()).chain((0..results).map(release))
}

fn loses_nothing(report: &Report) {
    saw(report, "error", ..1);
    saw(report, "task: run again", ..1);
}

#[test]
fn an_owner_that_keeps_up_has_every_second_copy() {
    let script = Script::new(3, read_twice(20, LARGE, 10.0).collect::<Vec<_>>());
    (1..=3).fold(script, |script, slot| script.at(5.0, crash(slot, Manner::Plain))).check(|report| {
        loses_nothing(report);
        saw(report, ASKED, ..1);
    });
}

#[test]
fn results_wait_for_their_owners_slow_link_and_then_outlive_every_other_node() {
    let script = behind_a_slow_link(3, read_twice(3, LARGE, 200.0), 400);
    (1..=3).fold(script, |script, slot| script.at(150.0, crash(slot, Manner::Plain))).check(|report| {
        loses_nothing(report);
        saw(report, ASKED, ..1);
    });
}

#[test]
fn a_small_result_waits_for_its_owner_all_the_same() {
    behind_a_slow_link(3, read_twice(5, 10_000, 0.0), 60).check(|report| saw(report, ASKED, ..1));
}

fn with_deaths_in_turn(script: Script) -> Script {
    let deaths = [(3.0, 1), (5.0, 2), (7.0, 3), (9.0, 1)];
    deaths.into_iter().fold(script, |script, (at, slot)| script.at(at, crash(slot, Manner::Plain)))
}

#[test]
fn a_lost_copy_is_replaced_before_the_next_node_dies() {
    with_deaths_in_turn(with_a_small_driver(3, read_twice(20, LARGE, 12.0))).check(|report| {
        loses_nothing(report);
        saw(report, ASKED, 30..);
    });
}

const HEAD_OUTAGE: Fault = Fault::CrashHead {
    manner: Manner::Silent,
    restart_after: Duration::from_secs(75),
    folder: Folder::Current,
};

/// The driver is idle from about 2 s to 100 s, and the head is down from 5 s to 80 s. Slot 2 has the second copies.
fn with_no_head(nodes: usize) -> Script {
    with_a_small_driver(nodes, read_twice(20, LARGE, 100.0)).at(5.0, HEAD_OUTAGE)
}

#[test]
fn with_no_head_a_lost_copy_is_replaced_before_the_next_node_dies() {
    for (one, other, manner) in [(1, 2, Manner::Silent), (2, 1, Manner::Silent), (1, 2, Manner::Plain)] {
        with_no_head(3).at(10.0, crash(one, manner)).at(25.0, crash(other, manner)).check(loses_nothing);
    }
}

/// The copies on slot 1 are replaced while it is paused. The other two nodes then die together.
#[test]
fn with_no_head_a_replaced_copy_still_serves_when_its_node_is_back() {
    with_no_head(3)
        .at(10.0, Fault::Pause(Place::Node(1), Duration::from_secs(30)))
        .at(30.0, crash(2, Manner::Silent))
        .at(30.0, crash(3, Manner::Silent))
        .check(loses_nothing);
}

/// Both nodes fall silent together, and slot 2 is back for 20 s before it dies too.
#[test]
fn with_no_head_a_lost_copy_is_replaced_once_the_other_can_be_fetched() {
    with_no_head(3)
        .at(10.0, crash(1, Manner::Silent))
        .at(10.0, Fault::Pause(Place::Node(2), Duration::from_secs(20)))
        .at(50.0, crash(2, Manner::Silent))
        .check(loses_nothing);
}

fn makes_no_more_copies_than_with_no_fault(script: Script) {
    script.in_each_timing(|plan| {
        let usual = passes(&Plan { faults: Vec::new(), ..plan.clone() }).coverage.total(ASKED);
        saw(&passes(plan), ASKED, 1..=usual);
    });
}

#[test]
fn with_no_head_an_owner_that_is_cut_off_replaces_no_copy() {
    let (owner, span) = (Some(Place::Node(0)), Duration::from_secs(30));
    let (mute, deaf) =
        (Fault::Cut { from: owner, to: None, span }, Fault::Cut { from: None, to: owner, span });
    let cuts = [vec![mute, deaf], vec![mute], vec![deaf], vec![Fault::Reject(0, span)]];
    for faults in cuts {
        // With a CPU, the driver's node suspects its peers as a worker's does, though it hears nobody.
        for script in [with_no_head(4), with_no_head(4).without_grace_period(0)] {
            let script = faults.iter().fold(script, |script, &fault| script.at(15.0, fault));
            makes_no_more_copies_than_with_no_fault(script);
        }
    }
}

#[test]
fn with_no_head_an_overloaded_fleet_replaces_no_copy() {
    for round in [2, 5, 12].map(Duration::from_secs) {
        let span = Duration::from_secs(50);
        let swamp =
            |script: Script, slot| script.at(15.0, Fault::Swamp { place: Place::Node(slot), round, span });
        let made = (0..24).flat_map(|place| [submit(doubted(leaf(1 + place % 8)), &[], &[]), finish(place)]);
        let script = with_a_small_driver(8, made.chain([sleep(100.0)])).at(5.0, HEAD_OUTAGE);
        makes_no_more_copies_than_with_no_fault((1..=8).fold(script, swamp));
    }
}

#[test]
fn the_owner_fetches_what_it_still_holds_once_it_has_room() {
    let made = (0..5).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let look = [submit(task_on(1, [], value(SMALL, &[])), &[4], &[]), get(5)];
    let script =
        with_a_small_driver(3, made.chain(look).chain((0..4).map(release)).chain([sleep(120.0), get(4)]));
    (1..=3).fold(script, |script, slot| script.at(100.0, crash(slot, Manner::Plain))).check(|report| {
        loses_nothing(report);
        saw(report, ASKED, 1..);
    });
}

fn drain(slot: usize) -> Fault {
    Fault::Drain { slot, restart_after: Duration::from_secs(100) }
}

#[test]
fn a_drain_leaves_two_copies_on_other_machines() {
    for (leaves, dies) in [(1, 2), (1, 3), (2, 1), (2, 3)] {
        let script = with_a_small_driver(3, read_twice(20, LARGE, 45.0)).at(3.0, drain(leaves));
        script.at(40.0, crash(dies, Manner::Plain)).check(loses_nothing);
    }
}

/// Seed 81000268 with small drivers. Slots 3 and 4 share a machine, and slot 2 is full, as the driver is.
#[test]
fn a_drain_leaves_a_second_copy_on_the_same_machine_if_no_other_has_room() {
    let made = (0..8).flat_map(|place| [submit(doubted(leaf(3)), &[], &[]), finish(place)]);
    let read =
        |place| [submit(task_on(4, [], value(SMALL, &[])), &[place], &[]), Step::Get(vec![Pick::Recent(0)])];
    let mut script = with_a_small_driver(4, made.chain([sleep(60.0)]).chain((0..8).flat_map(read)));
    (script.0.nodes[2].store_bytes, script.0.nodes[2].disk_bytes) = (LARGE / 2, 0);
    script.at(10.0, drain(1)).at(10.5, crash(3, Manner::Plain)).check(loses_nothing);
}

/// Slot 2 has the second copies, so the only other heir is slot 3, which has room for only one.
#[test]
fn a_drain_does_not_ask_a_full_heir_again_and_again() {
    let mut script = with_a_small_driver(3, read_twice(10, LARGE, 45.0)).at(20.0, drain(1));
    (script.0.nodes[3].store_bytes, script.0.nodes[3].disk_bytes) = (3 * LARGE / 2, 0);
    script.check(|report| {
        saw(report, "error", ..1);
        saw(report, "drain: timed out", ..1);
    });
}

#[test]
fn draining_nodes_find_heirs_for_the_copies_of_a_silent_driver() {
    for later in [0.0, 10.0] {
        let script = with_a_small_driver(4, read_twice(20, LARGE, 10.0));
        let script = script.at(5.0, Fault::Pause(Place::Node(0), Duration::from_secs(60)));
        script.at(30.0, drain(1)).at(30.0 + later, drain(2)).at(30.0 + 2.0 * later, drain(3)).check(
            |report| {
                saw(report, "error", ..1);
            },
        );
    }
}

/// The first pause ends within the driver's grace period.
#[test]
fn a_silent_drivers_lost_copy_is_replaced_before_the_next_node_dies() {
    for (pause, first, gap) in [(16, 12.0, 4.0), (60, 30.0, 5.0)] {
        let script = with_a_small_driver(3, read_twice(20, LARGE, 10.0));
        let script = script.at(5.0, Fault::Pause(Place::Node(0), Duration::from_secs(pause)));
        let deaths = (1..=3).map(|slot| (first + gap * (slot - 1) as f32, crash(slot, Manner::Plain)));
        deaths.fold(script, |script, (at, death)| script.at(at, death)).check(|it| saw(it, "error", ..1));
    }
}

#[test]
fn a_task_waits_for_a_kept_input_whose_nodes_are_paused_for_minutes() {
    let made = (0..8).flat_map(|place| [submit(doubted(step(0.01)), &[], &[]), finish(place)]);
    let readers = (0..8).map(|place| submit(Task::new([], vec![value(SMALL, &[])]), &[place], &[]));
    let steps = made.chain([sleep(20.0)]).chain(readers).chain([sleep(150.0)]).chain((8..16).map(get));
    let mut script = with_a_small_driver(3, steps.chain((0..8).map(release)));
    script.0.nodes[3].starts_after = Duration::from_secs(6);
    let pause = |slot| Fault::Pause(Place::Node(slot), Duration::from_secs(120));
    script.at(5.0, pause(1)).at(5.0, pause(2)).check(|report| saw(report, "error", ..1));
}

#[test]
fn both_copies_outlast_the_verdicts_on_their_nodes() {
    let script = with_a_small_driver(2, read_twice(20, LARGE, 30.0));
    let pause = |slot| Fault::Pause(Place::Node(slot), Duration::from_secs(15));
    script.at(5.0, pause(1)).at(5.0, pause(2)).check(|report| saw(report, "error", ..1));
}

/// Each of eight inputs has two plain results, which any node can make, and is then dropped.
fn results_of_dropped_inputs(pause: f32) -> impl Iterator<Item = Step> {
    let inputs = (0..8).map(|_| submit(doubted(leaf(1)), &[], &[]));
    let results = (0..16).map(|place| submit(step(0.01), &[place / 2], &[]));
    let read = |place| {
        [submit(Task::new([], vec![value(SMALL, &[])]), &[place], &[]), Step::Get(vec![Pick::Recent(0)])]
    };
    let made = inputs.chain(results).chain((8..24).flat_map(read)).chain((0..8).map(release));
    made.chain([sleep(pause)]).chain((8..24).flat_map(read)).chain((8..24).map(release))
}

#[test]
fn a_dropped_inputs_lost_copy_is_replaced_before_the_next_node_dies() {
    with_deaths_in_turn(with_a_small_driver(3, results_of_dropped_inputs(60.0))).check(|report| {
        saw(report, "error", ..1);
        saw(report, "audit: of a doubted value that its owner lacks", 1..);
    });
}

/// The driver has all four values before the other nodes join.
#[test]
fn an_owner_hands_its_copies_on_when_nodes_join() {
    let made = (0..4).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let fifth = [submit(doubted(leaf(1)), &[], &[]), finish(4), release(4), sleep(20.0)];
    let mut script = with_a_small_driver(3, made.chain(fifth).chain((0..4).map(release)));
    script.0.nodes[2].starts_after = Duration::from_secs(10);
    script.0.nodes[3].starts_after = Duration::from_secs(10);
    script.at(30.0, Fault::Reconnect(1)).check(|report| {
        loses_nothing(report);
        saw(report, ASKED, 3..);
    });
}

/// Its store has room for eight of the twenty, and it has no disk. Each is dropped once it is ready.
#[test]
fn a_runner_starts_no_task_while_its_outputs_await_their_copies() {
    let made = (0..20).map(|_| submit(doubted(step(0.01)), &[], &[]));
    let steps = made.chain((0..20).flat_map(|place| [finish(place), release(place)]));
    let mut script = behind_a_slow_link(1, steps, 300);
    (script.0.nodes[1].store_bytes, script.0.nodes[1].disk_bytes) = (8 * LARGE, 0);
    script.at(300.0, Fault::Reconnect(1)).check(loses_nothing);
}

/// Each step is dropped once the next has been submitted. A last task makes a small value of the end.
fn chain(steps: usize, step: Task) -> Vec<Step> {
    let first = submit(doubted(Task::new([sleep(0.1)], vec![value(LARGE, &[])])), &[], &[]);
    let links = (0..steps).flat_map(|place| [submit(doubted(step.clone()), &[place], &[]), release(place)]);
    let end = [submit(Task::new([], vec![value(SMALL, &[])]), &[steps], &[]), release(steps), get(steps + 1)];
    [first].into_iter().chain(links).chain(end).collect()
}

fn step(seconds: f32) -> Task {
    Task::new([sleep(seconds)], vec![value(LARGE, &[])])
}

#[test]
fn the_steps_of_a_short_chain_are_not_copied() {
    Script::new(2, chain(10, step(0.01))).check(|report| {
        loses_nothing(report);
        saw(report, "download", ..1);
    });
}

#[test]
fn a_long_chain_copies_a_step_now_and_then() {
    for (seconds, copies) in [(0.001, 5..=8), (0.3, 20..=40)] {
        Script::new(2, chain(100, step(seconds))).check(|report| {
            loses_nothing(report);
            saw(report, "download: done", copies.clone());
        });
    }
}

#[test]
fn a_chain_that_loses_its_node_goes_on_from_its_last_copy() {
    for (at, manner) in
        [(0.5, Manner::Plain), (2.0, Manner::Plain), (2.0, Manner::Silent), (3.3, Manner::Silent)]
    {
        Script::new(1, chain(40, step(0.1))).at(at, crash(1, manner)).check(|report| {
            saw(report, "error", ..1);
            saw(report, "task: run again", 1..=13);
        });
    }
}

#[test]
fn a_step_is_copied_after_all_if_the_next_one_fails_and_has_to_read_it_again() {
    let next = Task::new([Step::Crash { runs: 1 }, stall(1..2, 5.0)], vec![value(SMALL, &[])]);
    let steps = [submit(doubted(step(0.1)), &[], &[]), submit(next, &[0], &[]), release(0), get(1)];
    Script::new(1, steps).at(3.0, crash(1, Manner::Plain)).check(|report| {
        saw(report, "error", ..1);
        saw(report, "task: run again", 2..=2);
    });
}

/// The link could carry each value once in the time that a drain has, but not twice.
#[test]
fn a_node_with_doubted_values_drains_behind_a_slow_link() {
    let made = (0..12).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let span = Duration::from_secs(100);
    with_a_small_driver(4, made.chain([sleep(50.0)]))
        .at(4.0, Fault::Slow { slot: 1, part: Part::Link, factor: 8_000, span })
        .at(5.0, Fault::Drain { slot: 1, restart_after: span })
        .check(|report| saw(report, "drain: done", 1..));
}

/// Slot 1 holds back the children of a task on slot 2, since their outputs wait for that node's slow link.
/// The driver's task is queued behind them, though the CPUs of slot 1 are idle.
#[test]
fn a_task_passes_those_that_a_slow_node_holds_back() {
    let has_waited = |results: usize| {
        let made = (0..results).map(|_| submit(doubted(leaf(1)), &[], &[]));
        let parent = task_on(2, Vec::from_iter(made.chain((0..results).map(finish))), value(SMALL, &[]));
        let read = Step::Peek(vec![Pick::At(1)], Duration::from_secs(5));
        let late = submit(task_on(1, [], value(SMALL, &[])), &[], &[]);
        let mut script = Script::new(2, [sleep(1.0), submit(parent, &[], &[]), sleep(3.0), late, read]);
        script.0.nodes[1].store_bytes = 8 * LARGE;
        let slow = Fault::Slow { slot: 2, part: Part::Link, factor: 50_000, span: Duration::from_secs(100) };
        passes(&script.at(0.5, slow).0).coverage.total("get: expired") > 0
    };
    assert!(!has_waited(1));
    assert!(!has_waited(20), "the driver's task has waited");
}

/// From seed 43000408 with small drivers. Several values lose their second copies, and slot 3 has no room. Each must
/// come to slot 4 once that has joined, whatever the others do with the turns. The oracle checks the copies at rest.
#[test]
fn every_value_that_lacks_a_copy_comes_to_the_one_node_with_room() {
    for values in 2..=6 {
        let made = (0..values + 6).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
        let mut script = with_a_small_driver(4, made.chain([sleep(120.0)]));
        (script.0.nodes[3].store_bytes, script.0.nodes[3].disk_bytes) = (LARGE / 2, 0);
        script.0.nodes[4].starts_after = Duration::from_secs(20);
        let death =
            Fault::CrashNode { slot: 2, manner: Manner::Plain, restart_after: Duration::from_secs(200) };
        passes(&script.at(5.0, death).0);
    }
}
