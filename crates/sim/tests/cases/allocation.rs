//! The head's allocation keeps a job on few nodes, but never keeps it from a node that it needs.

use std::time::Duration;

use tenure_core::{Resources, UNIT};
use tenure_sim::Report;
use tenure_sim::plan::{Fault, Folder, Manner, Pick, Place, Step, Task};

use crate::script::*;

const NODES: usize = 8;
const CPUS: usize = 2 * NODES;

fn anywhere(seconds: f32) -> Task {
    Task::new([sleep(seconds)], vec![value(SMALL, &[])])
}

/// Submits so many tasks of a second, whose handles take the places from `first`, and waits for them.
fn wave(first: usize, count: usize, inputs: &[usize]) -> Vec<Step> {
    let mut steps = vec![submit(anywhere(1.0), inputs, &[]); count];
    steps.push(Step::Get((first..first + count).map(Pick::At).collect()));
    steps
}

fn head_down(seconds: u64) -> Fault {
    let restart_after = Duration::from_secs(seconds);
    Fault::CrashHead { manner: Manner::Plain, restart_after, folder: Folder::Current }
}

#[track_caller]
fn ended_by(seconds: f32, report: &Report) {
    assert!(report.took.as_secs_f32() < seconds, "{:?}", report.took);
}

#[test]
fn the_nodes_of_a_job_whose_driver_has_stalled_are_lent() {
    // The first driver asks the head for every node, and reaches none. On its own half the second would take 40 s.
    let stalled = [vec![sleep(2.0)], vec![submit(anywhere(1.0), &[], &[]); 2 * CPUS]].concat();
    let script = Script::new(NODES, stalled).driver([vec![sleep(3.0)], wave(0, 20 * CPUS, &[])].concat());
    let span = Duration::from_secs(60);
    let cut = |slot| Fault::Cut { from: Some(Place::Node(0)), to: Some(Place::Node(slot)), span };
    (1..=NODES).fold(script, |script, slot| script.at(1.5, cut(slot))).check(|report| ended_by(26.0, report));
}

#[test]
fn a_job_whose_nodes_are_busy_with_long_tasks_of_another_is_lent_an_idle_one() {
    for spare in 1..=4 {
        let long = |slot| submit(task_on(slot, [sleep(30.0)], value(SMALL, &[])), &[], &[]);
        let hog = (1..=4).filter(|&slot| slot != spare).flat_map(|slot| [long(slot), long(slot)]);
        Script::new(4, [vec![sleep(4.0)], wave(0, 1, &[])].concat())
            .driver(Vec::from_iter([sleep(2.0)].into_iter().chain(hog)))
            .check(|report| ended_by(8.0, report));
    }
}

#[test]
fn a_job_grows_with_no_head() {
    // On the one node that an idle job is allocated, this would take 80 s.
    let steps = [vec![sleep(3.0)], wave(0, 10 * CPUS, &[])].concat();
    Script::new(NODES, steps).at(2.0, head_down(100)).check(|report| ended_by(17.0, report));
}

#[test]
fn a_driver_that_has_shrunk_does_its_later_work_with_no_head() {
    let steps =
        [vec![sleep(2.0)], wave(0, CPUS, &[]), vec![sleep(40.0)], wave(CPUS, 10 * CPUS, &[])].concat();
    Script::new(NODES, steps).at(30.0, head_down(100)).check(|report| ended_by(58.0, report));
}

#[test]
fn a_restarted_head_gives_a_job_the_nodes_that_it_had() {
    // Every task reads one value, so each node that the job has used has downloaded that once.
    let waves = (0..20).flat_map(|index| wave(1 + 4 * index, 4, &[0]));
    let steps = Vec::from_iter([sleep(2.0), put(LARGE, &[])].into_iter().chain(waves));
    Script::new(NODES, steps).at(6.5, head_down(1)).check(|report| saw(report, "download: done", 2..=2));
}

// An idle job is allocated one node, which for some of these slots is another.

#[test]
fn a_task_leaves_the_allocation_if_only_another_node_fits_it() {
    let mut wide = anywhere(0.0);
    wide.needs.cpu = 3 * UNIT;
    for slot in 1..=NODES {
        let mut script = Script::new(NODES, [sleep(2.0), submit(wide.clone(), &[], &[]), get(0)]);
        script.0.nodes[slot].resources = Resources::cpus(3);
        // The allocator knows nothing of sizes, and would lend the node only after a second.
        script.check(|report| ended_by(2.5, report));
    }
}

#[test]
fn a_task_leaves_the_allocation_for_a_large_input() {
    for slot in 1..=NODES {
        let large = submit(task_on(slot, [], value(8 << 20, &[])), &[], &[]);
        let steps = [sleep(2.0), large, finish(0), submit(anywhere(0.0), &[0], &[]), release(0), get(1)];
        Script::new(NODES, steps).check(|report| saw(report, "download: done", 0..=0));
    }
}

#[test]
fn tasks_that_ask_to_be_spread_leave_the_allocation() {
    let task = Task { spread: true, ..anywhere(0.01) };
    let one_by_one = (1..=NODES).flat_map(|place| [submit(task.clone(), &[0], &[]), get(place)]);
    let steps = Vec::from_iter([sleep(2.0), put(LARGE, &[])].into_iter().chain(one_by_one));
    Script::new(NODES, steps).check(|report| saw(report, "download: done", NODES as u64..=NODES as u64));
}

#[test]
fn a_task_that_needs_a_rare_resource_is_recalled_for_a_node_outside_the_allocation() {
    for busy in 1..=2 {
        let licensed = |seconds| {
            let mut task = anywhere(seconds);
            task.needs.named.insert("licence".into(), UNIT);
            task
        };
        // Both nodes with a licence are busy when the task is sent, and one is free 3 s later.
        let hog =
            |slot, seconds| vec![submit(task_on(slot, [sleep(seconds)], value(SMALL, &[])), &[], &[]); 2];
        // A worker submits it, so that its node has been allocated nothing.
        let parent = task_on(3, [submit(licensed(0.1), &[], &[]), get(0)], value(SMALL, &[]));
        let mut script = Script::new(NODES, [sleep(3.0), submit(parent, &[], &[]), get(0)])
            .driver([vec![sleep(2.0)], hog(busy, 30.0), hog(3 - busy, 4.0)].concat());
        for node in &mut script.0.nodes[1..=2] {
            node.resources.named.insert("licence".into(), UNIT);
        }
        script.check(|report| ended_by(8.0, report));
    }
}

#[test]
fn a_job_that_needs_one_cpu_does_not_spill_while_other_stores_are_empty() {
    let quick =
        |place| [submit(Task::new([], vec![value(LARGE, &[])]), &[], &[]), finish(place), sleep(0.03)];
    let mut script = Script::new(NODES, (0..100).flat_map(quick).collect::<Vec<_>>());
    script.0.nodes.iter_mut().for_each(|node| node.store_bytes = 40 * LARGE);
    script.check(|report| saw(report, "disk: spilled", ..1));
}
