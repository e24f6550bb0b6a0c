//! Rebuilds on a fleet of unlike processors, where every task's value depends on the processor that made it.

use std::time::Duration;

use tenure_core::UNIT;
use tenure_sim::plan::{Fault, Folder, Manner, Nature, Pick, Place, PlatformKind, Slot, Step, Task};

use crate::script::*;

const LINKS: usize = 12;
const NEVER_S: u64 = 200;

/// Nodes of these kinds, each a `cpu` and a `library`. Only the first `at_first` are up when the job starts.
fn fleet(kinds: &[(u8, u8)], at_first: usize, steps: &[&[Step]]) -> Script {
    let mut script = Script::new(kinds.len(), steps.concat());
    for (index, (node, &(cpu, library))) in script.0.nodes[1..].iter_mut().zip(kinds).enumerate() {
        node.platform = PlatformKind { cpu, library };
        node.starts_after = Duration::from_secs(if index < at_first { 0 } else { 5 });
    }
    script
}

fn anywhere() -> Task {
    Task::new([sleep(0.01)], vec![value(LARGE, &[])])
}

/// A chain whose end is at place `LINKS`. Every other link has been freed.
fn chain(task: impl Fn(usize) -> Task) -> Vec<Step> {
    let link = |place| [submit(task(place + 1), &[place], &[]), release(place)];
    let links = (0..LINKS).flat_map(link);
    [submit(task(0), &[], &[])].into_iter().chain(links).chain([finish(LINKS)]).collect()
}

fn read_after(seconds: f32) -> [Step; 2] {
    [sleep(seconds), get(LINKS)]
}

fn gone(slot: Slot, seconds: u64) -> Fault {
    Fault::CrashNode { slot, manner: Manner::Plain, restart_after: Duration::from_secs(seconds) }
}

/// Each link is rebuilt at the first try.
fn rebuilds_once(script: Script) {
    script.check(|report| {
        saw(report, "task: run again", LINKS as u64 + 1..=LINKS as u64 + 1);
        saw(report, "error", ..1);
    });
}

/// The node that made a chain dies, and only one of the others is of its kind. That is each in turn, so that it
/// cannot be chosen by chance.
fn with_one_alike() -> impl Iterator<Item = Script> {
    (1..=3).map(|alike| {
        let kinds = [0, 1, 2, 3].map(|index| (u8::from(index != 0 && index != alike), 0));
        fleet(&kinds, 1, &[&chain(|_| anywhere()), &read_after(20.0)]).at(10.0, gone(1, NEVER_S))
    })
}

#[test]
fn a_chain_is_rebuilt_on_the_kind_of_platform_that_made_it() {
    with_one_alike().for_each(rebuilds_once);
}

#[test]
fn a_packed_history_remembers_its_platform() {
    for mut script in with_one_alike() {
        script.0.nodes[0].recipe_budget_bytes = 1024;
        script.check(|report| {
            saw(report, "pack: read", 1..);
            saw(report, "task: run again", LINKS as u64 + 1..=LINKS as u64 + 1);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn each_ancestor_is_rebuilt_on_its_own_kind() {
    let needing = |place: usize| {
        let mut task = anywhere();
        task.needs.named.insert(["first", "second"][place / 3 % 2].into(), UNIT);
        task
    };
    let mut script = fleet(&[(0, 0), (1, 0), (0, 0), (1, 0)], 2, &[&chain(needing), &read_after(20.0)]);
    for (slot, name) in [(1, "first"), (2, "second")] {
        for slot in [slot, 3, 4] {
            script.0.nodes[slot].resources.named.insert(name.into(), 100 * UNIT);
        }
    }
    rebuilds_once(script.at(10.0, gone(1, NEVER_S)).at(10.0, gone(2, NEVER_S)));
}

/// A task whose value depends on the platforms of all its descendants: so many children, and as many of each of theirs.
fn family(children: usize, depth: usize) -> Task {
    if depth == 0 {
        return Task { spread: true, ..anywhere() };
    }
    let submits = (0..children).map(|_| submit(family(children, depth - 1), &[], &[]));
    let steps: Vec<_> = submits.chain((0..children).map(get)).collect();
    Task { nature: Nature::ReadsOthers, ..Task::new(steps, vec![value(LARGE, &[])]) }
}

#[test]
fn a_task_that_reads_its_descendants_gives_the_same_value_whatever_kinds_they_ran_on() {
    for (children, depth, at_first) in [(1, 1, 4), (3, 1, 4), (1, 3, 4), (2, 2, 4), (3, 1, 1), (2, 2, 1)] {
        let submits: Vec<_> = (0..8).map(|_| submit(family(children, depth), &[], &[])).collect();
        // A value must match only once it has been read.
        let readers: Vec<_> =
            (0..8).map(|it| submit(Task::new([], vec![value(SMALL, &[])]), &[it], &[])).collect();
        let gets: Vec<_> = (0..8).map(get).collect();
        let steps: [&[Step]; 5] = [&[sleep(2.0)], &submits, &readers, &[sleep(20.0)], &gets];
        let script = fleet(&[(0, 0), (1, 0), (0, 0), (1, 0)], at_first, &steps);
        let script = (1..=4).fold(script, |script, slot| script.at(10.0, gone(slot, 1)));
        script.check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn a_rebuild_waits_for_a_busy_node_of_its_kind() {
    let long = || submit(task_on(3, [sleep(20.0)], value(SMALL, &[])), &[], &[]);
    let steps: [&[Step]; 3] = [&chain(|_| anywhere()), &[sleep(8.0), long(), long()], &read_after(5.0)];
    rebuilds_once(fleet(&[(0, 0), (1, 0), (0, 0)], 1, &steps).at(10.0, gone(1, NEVER_S)));
}

#[test]
fn the_only_node_of_a_kind_may_restart_pause_or_drain() {
    let faults = [
        gone(1, 12),
        Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after: Duration::from_secs(18) },
        Fault::Pause(Place::Node(1), Duration::from_secs(4)),
        Fault::Pause(Place::Node(1), Duration::from_secs(15)),
        Fault::Drain { slot: 1, restart_after: Duration::from_secs(5) },
    ];
    for fault in faults {
        let script = fleet(&[(0, 0), (1, 0)], 1, &[&chain(|_| anywhere()), &read_after(10.5)]);
        script.at(10.0, fault).check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn another_kind_that_gives_the_same_value_will_do() {
    let kinds = [(0, 0), (1, 0), (1, 1), (2, 0), (0, 1)];
    let script = fleet(&kinds, 1, &[&chain(|_| anywhere()), &read_after(40.0)]);
    script.at(10.0, gone(1, NEVER_S)).check(|report| saw(report, "error", ..1));
}

#[test]
fn a_value_that_no_live_kind_gives_is_an_error_about_the_platform() {
    let script = fleet(&[(0, 0), (1, 0), (2, 0)], 1, &[&chain(|_| anywhere()), &read_after(11.0)]);
    script.at(10.0, gone(1, NEVER_S)).check(|report| saw(report, "error: unlike platform", 1..=1));
}

#[test]
fn a_read_that_has_failed_for_want_of_a_kind_succeeds_once_that_is_back() {
    let script =
        fleet(&[(0, 0), (1, 0)], 1, &[&chain(|_| anywhere()), &read_after(11.0), &read_after(100.0)]);
    script.at(10.0, gone(1, 90)).check(|report| saw(report, "error", 1..=1));
}

#[test]
fn a_random_task_is_not_blamed_on_the_platform() {
    let random = |_| Task { nature: Nature::Random, ..anywhere() };
    let script = fleet(&[(0, 0), (1, 0), (0, 0)], 1, &[&chain(random), &read_after(20.0)]);
    script.at(10.0, gone(1, NEVER_S)).check(|report| {
        saw(report, "error: nondeterministic", 1..);
        saw(report, "error: unlike platform", ..1);
    });
}

#[test]
fn a_dead_node_of_the_right_kind_holds_up_no_rebuild_while_there_is_no_head() {
    let head = Fault::CrashHead {
        manner: Manner::Silent,
        restart_after: Duration::from_secs(NEVER_S),
        folder: Folder::Current,
    };
    let peek = Step::Peek(vec![Pick::At(LINKS)], Duration::from_secs(30));
    let script = fleet(&[(0, 0), (0, 1)], 1, &[&chain(|_| anywhere()), &[sleep(12.0), peek, Step::Leave]]);
    rebuilds_once(script.at(9.0, head).at(10.0, gone(1, NEVER_S)));
}
