//! A result that a rebuild might not match has a second copy. Keeping it fails no task, and runs none twice.

use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Nature, Pick, Step, Task};

use crate::script::*;

fn doubted(task: Task) -> Task {
    Task { nature: Nature::Doubted, ..task }
}

fn unverified(task: Task) -> Task {
    Task { nature: Nature::Random, verify: false, ..task }
}

/// A task on slot 1 sees the value. Both nodes crash, and then the driver reads it.
fn outlasts_its_nodes(steps: impl IntoIterator<Item = Step>, place: usize) -> Script {
    let look = [submit(task_on(1, [], value(SMALL, &[])), &[place], &[]), get(place + 1)];
    let steps: Vec<_> = steps.into_iter().chain(look).chain([sleep(20.0), get(place)]).collect();
    Script::new(2, steps).at(10.0, crash(1, Manner::Plain)).at(10.0, crash(2, Manner::Plain))
}

fn is_read(report: &tenure_sim::Report) {
    saw(report, "error", ..1);
}

#[test]
fn a_doubted_result_outlasts_its_node() {
    outlasts_its_nodes([submit(doubted(leaf(1)), &[], &[])], 0).check(|report| {
        is_read(report);
        saw(report, "task: run again", ..1);
    });
}

#[test]
fn a_dropped_doubted_value_is_kept_for_the_recipes_that_need_it() {
    let steps = [submit(doubted(leaf(1)), &[], &[]), submit(leaf(1), &[0], &[]), finish(1), release(0)];
    outlasts_its_nodes(steps, 1).check(|report| {
        is_read(report);
        saw(report, "task: run again", 1..=1);
    });
}

#[test]
fn a_result_outlasts_an_unverified_input() {
    let steps = [submit(unverified(leaf(1)), &[], &[]), submit(leaf(1), &[0], &[])];
    outlasts_its_nodes(steps, 1).check(is_read);
}

#[test]
fn a_result_is_not_rebuilt_if_its_task_could_reach_an_unverified_one() {
    let reader = task_on(1, [get(0)], value(LARGE, &[]));
    let steps = [submit(unverified(leaf(1)), &[], &[]), finish(0), put(SMALL, &[0]), put(SMALL, &[1])];
    let steps =
        steps.into_iter().chain([submit(reader, &[2], &[]), finish(3), release(0), release(1), release(2)]);
    outlasts_its_nodes(steps, 3).check(|report| saw(report, "task: run again", ..1));
}

#[test]
fn all_that_a_worker_makes_is_doubted_once_a_child_of_its_has_been() {
    let parent = task_on(1, [submit(doubted(leaf(2)), &[], &[]), get(0)], value(LARGE, &[]));
    let steps = [submit(parent, &[], &[]), finish(0), submit(leaf(1), &[], &[])];
    outlasts_its_nodes(steps, 1).check(|report| saw(report, "task: run again", ..1));
}

/// Besides its input, each step carries the first handle, which is `first`.
fn chain(first: Task, link: Task) -> Script {
    const LINKS: usize = 100;
    let links = (0..LINKS).flat_map(|place| [submit(link.clone(), &[place + 1], &[0]), release(place + 1)]);
    let steps = [submit(first, &[], &[]), put(SMALL, &[])].into_iter().chain(links);
    Script::new(2, steps.chain([get(LINKS + 1)]).collect::<Vec<_>>())
}

#[test]
fn each_step_of_a_chain_runs_once_whatever_its_outputs_wait_for() {
    let link = |size| Task::new([], vec![value(size, &[])]);
    let lender = || Task::new([put(SMALL, &[])], vec![value(SMALL, &[0])]);
    let pending = Task::new([sleep(2.0)], vec![value(SMALL, &[])]);
    for script in [
        chain(link(SMALL), doubted(link(LARGE))),
        chain(lender(), link(LARGE)),
        chain(lender(), link(SMALL)),
        chain(pending, link(LARGE)),
    ] {
        script.check(|report| {
            saw(report, "worker: ran ahead", 1..);
            saw(report, "task: run again", ..1);
        });
    }
}

#[test]
fn a_follower_that_raises_while_its_leader_is_secured_runs_once() {
    let leader = doubted(task_on(1, [sleep(0.1)], value(LARGE, &[])));
    let follower = task_on(1, [Step::Raise { runs: u32::MAX }], value(SMALL, &[]));
    Script::new(1, [submit(leader, &[], &[]), submit(follower, &[0], &[]), get(1)]).check(|report| {
        saw(report, "error: raised", 1..);
        saw(report, "task: run again", ..1);
    });
}

#[test]
fn followers_are_void_if_their_leaders_outputs_are_lost_on_the_way() {
    let link = || Task::new([sleep(0.1)], vec![value(SMALL, &[])]);
    let leader = doubted(Task::new([sleep(0.1)], vec![value(LARGE, &[])]));
    let steps =
        [submit(leader, &[], &[]), submit(link(), &[0], &[]), submit(link(), &[1], &[]), get(2), get(0)];
    let mut script = Script::new(1, steps).at(1.0, crash(1, Manner::Plain));
    script.0.pace.transfer_per_mib = Duration::from_secs(30);
    script.check_until_seen("task: run again", 3, is_read);
}

#[test]
fn an_owner_with_no_room_has_another_node_take_the_second_copy() {
    const RESULTS: usize = 12;
    let anywhere = || Task::new([], vec![value(SMALL, &[])]);
    let made = (0..RESULTS).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let read = |place| [submit(anywhere(), &[place], &[]), Step::Get(vec![Pick::Recent(0)])];
    let steps =
        made.chain([put(LARGE, &[]), put(LARGE, &[]), sleep(40.0)]).chain((0..RESULTS).flat_map(read));
    let mut script = Script::new(2, steps.chain((0..RESULTS).map(release)).collect::<Vec<_>>());
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (5 * LARGE / 2, 5 * LARGE / 2);
    script.at(30.0, crash(1, Manner::Plain)).check(|report| {
        is_read(report);
        saw(report, "task: run again", ..1);
        saw(report, "driver: warned of no room for a doubted result", 1..=1);
    });
}

/// Slot 1 makes doubted results for a driver whose store and disk each have room for two. Any node reads them at the end.
fn with_a_small_driver(nodes: usize, results: usize, meanwhile: impl IntoIterator<Item = Step>) -> Script {
    let anywhere = || Task::new([], vec![value(SMALL, &[])]);
    let read = |place| [submit(anywhere(), &[place], &[]), Step::Get(vec![Pick::Recent(0)])];
    let made = (0..results).map(|_| submit(doubted(leaf(1)), &[], &[]));
    let reads = || (0..results).flat_map(read);
    let steps = made.chain(reads()).chain(meanwhile).chain(reads()).chain((0..results).map(release));
    let mut script = Script::new(nodes, steps.collect::<Vec<_>>());
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (5 * LARGE / 2, 5 * LARGE / 2);
    script
}

#[test]
fn a_drain_leaves_two_copies() {
    for (leaves, dies) in [(1, 2), (1, 3), (2, 1), (3, 1)] {
        let drain = Fault::Drain { slot: leaves, restart_after: Duration::from_secs(100) };
        let script = with_a_small_driver(3, 12, [sleep(60.0)]).at(20.0, drain);
        script.at(40.0, crash(dies, Manner::Plain)).check(|report| saw(report, "task: run again", ..1));
    }
}

#[test]
fn a_full_disk_does_not_drop_the_last_copy_in_reach() {
    let script = with_a_small_driver(3, 4, [sleep(5.0), put(LARGE, &[]), put(LARGE, &[]), sleep(30.0)]);
    script.at(4.0, crash(1, Manner::Silent)).check(|report| {
        is_read(report);
        saw(report, "task: run again", ..1);
    });
}

fn fail_disk(slot: usize, seconds: u64) -> Fault {
    Fault::FailDisk(slot, Duration::from_secs(seconds))
}

/// The driver's store has room for two large values, and its disk for all.
fn with_a_small_store(nodes: usize, steps: impl IntoIterator<Item = Step>) -> Script {
    let mut script = Script::new(nodes, steps.into_iter().collect::<Vec<_>>());
    script.0.nodes[0].store_bytes = 5 * LARGE / 2;
    script
}

#[test]
fn both_copies_outlast_read_errors_that_pass() {
    let made = (0..6).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let mut script = with_a_small_store(1, made.chain([sleep(10.0), get(0)]));
    script.0.nodes[1].store_bytes = 5 * LARGE / 2;
    script.at(8.0, fail_disk(0, 60)).at(8.0, fail_disk(1, 60)).check(|report| {
        is_read(report);
        saw(report, "disk: read failed", 4..);
    });
}

#[test]
fn a_put_that_waits_for_a_failing_disk_takes_no_second_copy() {
    let made = (0..2).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let script =
        with_a_small_store(1, made.chain([sleep(10.0), put(LARGE, &[]), sleep(60.0), get(0), get(1)]));
    script.at(8.0, fail_disk(0, 100)).at(60.0, crash(1, Manner::Plain)).check(|report| {
        is_read(report);
        saw(report, "task: run again", ..1);
    });
}

#[test]
fn a_put_fails_in_the_end_rather_than_take_the_room_of_second_copies() {
    let made = (0..2).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
    let steps = made.chain([sleep(10.0), put(LARGE, &[]), sleep(20.0), get(0), get(1)]);
    let script = with_a_small_store(1, steps).at(8.0, fail_disk(0, 400));
    script.at(320.0, crash(1, Manner::Plain)).check(|report| {
        is_read(report);
        assert!(report.exemptions.contains_key(&tenure_sim::Exemption::DiskFull), "the put has not failed");
        assert!(report.took < Duration::from_secs(350), "{:?}", report.took);
    });
}

#[test]
fn a_value_that_is_dropped_while_its_owners_disk_fails_is_kept_afterwards() {
    let made = [submit(doubted(leaf(1)), &[], &[]), submit(leaf(1), &[2], &[]), finish(3), release(2)];
    let steps = [sleep(2.0), put(LARGE, &[]), put(LARGE, &[])].into_iter().chain(made);
    let script = with_a_small_store(2, steps.chain([sleep(80.0), get(3)])).at(1.0, fail_disk(0, 30));
    script.at(50.0, crash(1, Manner::Plain)).at(50.0, crash(2, Manner::Plain)).check(|report| {
        is_read(report);
        saw(report, "task: run again", 1..=1);
    });
}

#[test]
fn a_result_that_no_other_node_takes_waits_for_its_owners_failing_disk() {
    let steps = [sleep(2.0), put(LARGE, &[]), put(LARGE, &[]), submit(doubted(leaf(1)), &[], &[])];
    let look = [submit(task_on(1, [], value(SMALL, &[])), &[2], &[]), get(3), sleep(40.0), get(2)];
    let script = with_a_small_store(1, steps.into_iter().chain(look));
    script.at(1.0, fail_disk(0, 30)).at(20.0, crash(1, Manner::Plain)).check(is_read);
}

/// The driver has room for fewer than the eight values that slot 1 makes, and slot 2 for none.
fn with_no_room_for_second_copies(then: impl IntoIterator<Item = Step>) -> Script {
    let made = (0..8).map(|_| submit(doubted(leaf(1)), &[], &[]));
    let all = Step::Wait { picks: (0..8).map(Pick::At).collect(), enough: 8, fetch: false, timeout: None };
    let mut script =
        Script::new(3, made.chain([all]).chain(then).chain((0..8).map(release)).collect::<Vec<_>>());
    (script.0.nodes[2].store_bytes, script.0.nodes[2].disk_bytes) = (LARGE / 2, LARGE / 2);
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (5 * LARGE / 2, 5 * LARGE / 2);
    script
}

#[test]
fn a_result_waits_until_some_node_has_room_for_its_second_copy() {
    let read =
        |place| [submit(task_on(3, [], value(SMALL, &[])), &[place], &[]), Step::Get(vec![Pick::Recent(0)])];
    let mut script = with_no_room_for_second_copies([sleep(30.0)].into_iter().chain((0..8).flat_map(read)));
    script.0.nodes[3].starts_after = Duration::from_secs(20);
    script.at(25.0, crash(1, Manner::Plain)).check(|report| {
        assert!(report.took > Duration::from_secs(50), "{:?}", report.took);
        saw(report, "task: run again", ..1);
        saw(report, "error", ..1);
    });
}

#[test]
fn it_fails_if_no_node_has_room_for_minutes() {
    let read =
        |place| [submit(task_on(1, [], value(SMALL, &[])), &[place], &[]), Step::Get(vec![Pick::Recent(0)])];
    let mut script = with_no_room_for_second_copies((0..8).flat_map(read));
    script.0.nodes.pop();
    // Disks grow without limit once the last fault has healed.
    script.at(300.0, Fault::Reconnect(1)).check(|report| {
        saw(report, "error: store full", 1..);
        saw(report, "task: run again", ..1);
    });
}

#[test]
fn it_does_not_wait_if_there_is_no_other_node() {
    let mut script = with_no_room_for_second_copies([]);
    script.0.nodes.truncate(2);
    script.at(300.0, Fault::Reconnect(1)).check(|report| {
        assert!(report.took < Duration::from_secs(10), "{:?}", report.took);
        saw(report, "error", ..1);
    });
}

/// The driver's `put` values need the room of its two second copies, and the only other node then dies.
#[test]
fn a_second_copy_stays_though_a_put_needs_its_room() {
    let is_lost = |puts: usize| {
        let made = (0..2).flat_map(|place| [submit(doubted(leaf(1)), &[], &[]), finish(place)]);
        let read = [
            sleep(20.0),
            submit(task_on(1, [], value(SMALL, &[])), &[0, 1], &[]),
            Step::Get(vec![Pick::Recent(0)]),
        ];
        let mut script =
            Script::new(1, made.chain(vec![put(LARGE, &[]); puts]).chain(read).collect::<Vec<_>>());
        (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (5 * LARGE / 2, 5 * LARGE / 2);
        passes(&script.at(15.0, crash(1, Manner::Plain)).0).coverage.total("error: nondeterministic") > 0
    };
    assert!(!is_lost(2));
    assert!(!is_lost(4), "a ready result was lost with one node");
}
