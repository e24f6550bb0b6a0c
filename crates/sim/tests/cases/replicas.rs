//! Second copies of values that would take long to rebuild.

use std::time::Duration;

use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Fault, Place, Step, Task};

use crate::script::*;

const LINKS: usize = 40;

/// A chain on the first node, of which the driver holds only the end.
fn chain(step_seconds: f32, size: u64) -> Vec<Step> {
    let link = |inputs: &[usize]| submit(task_on(1, [sleep(step_seconds)], value(size, &[])), inputs, &[]);
    let links = (0..LINKS - 1).flat_map(|last| [link(&[last]), release(last)]);
    [link(&[])].into_iter().chain(links).collect()
}

/// The driver reads the end of the chain at about this time.
fn read_at(seconds: f32, chain: Vec<Step>) -> Script {
    Script::new(2, [chain, vec![sleep(seconds), get(LINKS - 1), release(LINKS - 1)]].concat())
}

#[test]
fn a_chain_whose_node_dies_late_goes_on_from_its_last_replica() {
    read_at(0.0, chain(0.2, LARGE)).at(7.0, crash(1, Plain)).check(|report| {
        saw(report, "message: replicate", 15..=21);
        saw(report, "task: run again", 1..=3);
    });
}

/// The oracle checks that the replica has left shared memory meanwhile.
#[test]
fn a_replica_waits_on_disk_for_as_long_as_a_rebuild_could_want_it() {
    read_at(70.0, chain(0.2, LARGE)).at(60.0, crash(1, Plain)).check(|report| {
        saw(report, "disk: spilled", 2..=2);
        saw(report, "task: run again", 2..=2);
    });
}

#[test]
fn each_replica_frees_the_one_before_it_from_the_disk() {
    let mut script = read_at(0.0, chain(4.0, 150 * LARGE)).at(150.0, crash(1, Plain));
    script.0.nodes.iter_mut().for_each(|node| node.disk_bytes = 3 * 150 * LARGE);
    script.check(|report| {
        saw(report, "disk: spilled", 20..);
        saw(report, "disk: full", ..1);
        saw(report, "task: run again", 1..=3);
    });
}

/// Chains of two steps on the first node. The driver holds their small ends, so each one's first state is archived.
fn finished_chains(count: usize) -> Vec<Step> {
    let link = |size, inputs: &[usize]| submit(task_on(1, [sleep(0.5)], value(size, &[])), inputs, &[]);
    let chain = |first| [link(LARGE, &[]), link(2048, &[first]), release(first), finish(first + 1)];
    (0..count).flat_map(|index| chain(2 * index)).chain([sleep(10.0)]).collect()
}

/// A disk's limit ends with the last fault, so this has a harmless one after its steps.
fn with_lasting_disk_limits(steps: Vec<Step>) -> Script {
    Script::new(2, steps).at(200.0, Fault::Reconnect(2))
}

#[test]
fn replicas_take_no_more_of_the_disk_than_the_size_of_the_store() {
    let mut script = with_lasting_disk_limits(finished_chains(60));
    script.0.nodes.iter_mut().for_each(|node| (node.store_bytes, node.disk_bytes) = (10 * LARGE, 11 * LARGE));
    script.check(|report| {
        saw(report, "disk: spilled", 100..);
        saw(report, "disk: full", ..1);
    });
}

#[test]
fn replicas_give_up_the_disk_to_values_that_are_held() {
    const CHAINS: usize = 8;
    let held = (0..24).flat_map(|index| [submit(leaf(1), &[], &[]), finish(2 * CHAINS + index)]);
    let reads = (0..24).flat_map(|index| [get(2 * CHAINS + index), Step::DropViews]);
    let mut script =
        with_lasting_disk_limits([finished_chains(CHAINS), held.chain(reads).collect()].concat());
    (script.0.nodes[1].store_bytes, script.0.nodes[1].disk_bytes) = (18 * LARGE, 9 * LARGE);
    script.check(|report| {
        saw(report, "disk: full", 1..);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_short_history_and_a_large_value_are_rebuilt_instead() {
    for chain in [chain(0.002, LARGE), chain(0.1, 200 * LARGE)] {
        read_at(20.0, chain.clone()).check(|report| saw(report, "message: replicate", ..1));
        read_at(20.0, chain).at(15.0, crash(1, Plain)).check(|report| {
            saw(report, "task: run again", LINKS as u64..);
        });
    }
}

#[test]
fn a_costly_input_that_many_tasks_read_does_not_have_their_results_replicated() {
    let input = submit(task_on(1, [sleep(5.0)], value(200 * LARGE, &[])), &[], &[]);
    let readers = (0..LINKS).map(|_| submit(task_on(1, [sleep(1.0)], value(LARGE, &[])), &[0], &[]));
    let steps: Vec<_> = [input].into_iter().chain(readers).chain((1..=LINKS).map(finish)).collect();
    Script::new(2, steps).check(|report| saw(report, "message: replicate", ..1));
}

#[test]
fn a_store_that_is_short_of_room_takes_no_replica() {
    let mut script = read_at(0.0, chain(0.2, LARGE)).at(7.0, crash(1, Plain));
    script.0.nodes[2].store_bytes = LARGE + LARGE / 4;
    script.check(|report| {
        saw(report, "message: replicate", 15..);
        saw(report, "task: run again", 25..);
    });
}

#[test]
fn a_replica_that_cannot_go_to_disk_is_dropped() {
    let fill = Fault::FillDisk(2, Duration::from_secs(55));
    read_at(70.0, chain(0.2, LARGE)).at(1.0, fill).at(60.0, crash(1, Plain)).check(|report| {
        saw(report, "task: run again", LINKS as u64..=LINKS as u64);
        saw(report, "error", ..1);
    });
}

#[test]
fn the_history_behind_a_replica_is_packed_too() {
    let mut script = read_at(70.0, chain(0.2, LARGE)).at(60.0, crash(1, Plain)).at(60.0, crash(2, Plain));
    script.0.nodes[0].recipe_budget_bytes = 1024;
    script.check(|report| {
        saw(report, "pack: read", 1..);
        saw(report, "task: run again", LINKS as u64..=LINKS as u64);
        saw(report, "error", ..1);
    });
}

/// Each node has a strip, and each step reads it and the edges of the strips on both sides. So the rebuild needs old
/// strips of every node, and the dead one had some of their replicas.
#[test]
fn a_stencil_replays_only_its_last_few_steps() {
    const STRIPS: usize = 4;
    const ROW: usize = 2 * STRIPS;
    let strip_at = |row: usize, strip: usize| row * ROW + 2 * (strip % STRIPS);
    let edge_at = |row, strip| strip_at(row, strip) + 1;
    let mut steps = Vec::new();
    for row in 0..LINKS {
        let above = row.checked_sub(1);
        for strip in 0..STRIPS {
            let mut task = task_on(strip + 1, [sleep(0.1)], value(LARGE, &[]));
            task.outputs.push(value(2048, &[]));
            let inputs =
                |row| vec![strip_at(row, strip), edge_at(row, strip + 1), edge_at(row, strip + STRIPS - 1)];
            steps.push(submit(task, &above.map(inputs).unwrap_or_default(), &[]));
        }
        steps.extend(above.into_iter().flat_map(|row| row * ROW..(row + 1) * ROW).map(release));
    }
    steps.push(sleep(60.0));
    steps.extend((0..STRIPS).map(|strip| get(strip_at(LINKS - 1, strip))));
    Script::new(STRIPS, steps).at(50.0, crash(1, Plain)).check(|report| {
        saw(report, "task: run again", 1..=5 * STRIPS as u64);
        saw(report, "disk: spilled", 2..=10 * STRIPS as u64);
    });
}

/// Each node has a strip, and each step reads the strips on both sides. So the rebuild needs old strips of every node,
/// and the dead one had some of their replicas.
#[test]
fn a_stencil_replays_only_its_last_few_steps_when_whole_strips_are_read() {
    const STRIPS: usize = 4;
    let place = |row: usize, strip: usize| row * STRIPS + strip % STRIPS;
    let mut steps = Vec::new();
    for row in 0..LINKS {
        let above =
            |strip| (strip..strip + 3).filter_map(|it| Some(place(row.checked_sub(1)?, it + STRIPS - 1)));
        for strip in 0..STRIPS {
            let task = task_on(strip + 1, [sleep(0.1)], value(LARGE, &[]));
            steps.push(submit(task, &above(strip).collect::<Vec<_>>(), &[]));
        }
        steps.extend((0..STRIPS).filter_map(|strip| Some(release(place(row.checked_sub(1)?, strip)))));
    }
    steps.push(sleep(60.0));
    steps.extend((0..STRIPS).map(|strip| get(place(LINKS - 1, strip))));
    Script::new(STRIPS, steps).at(50.0, crash(1, Plain)).check(|report| {
        saw(report, "task: run again", ..=4 * STRIPS as u64);
        saw(report, "disk: spilled", 2..=6 * STRIPS as u64);
    });
}

#[test]
fn the_small_end_of_a_short_chain_outlives_its_node() {
    read_at(20.0, chain(0.002, 8 << 10)).at(15.0, crash(1, Plain)).check(|report| {
        saw(report, "message: replicate", 1..=1);
        saw(report, "task: run again", ..1);
    });
}

/// The reader's turn comes 5.5 s into the pause, which is before the verdict.
#[test]
fn what_a_pending_task_will_read_is_rebuilt_before_its_silent_nodes_verdict() {
    let anywhere = |seconds| Task::new([sleep(seconds)], vec![value(LARGE, &[])]);
    let steps = [
        submit(anywhere(1.0), &[], &[]),
        submit(Task::new([stall(0..1, 60.0)], vec![value(SMALL, &[])]), &[], &[]),
        sleep(3.0),
        submit(task_on(2, [sleep(6.5), get(0)], value(SMALL, &[])), &[], &[0]),
        get(2),
    ];
    let mut script = Script::new(2, steps).at(4.0, Fault::Pause(Place::Node(1), Duration::from_secs(60)));
    script.0.nodes[2].starts_after = Duration::from_secs(2);
    script.check(|report| assert!(report.took.as_secs_f32() < 9.8, "{:?}", report.took));
}
