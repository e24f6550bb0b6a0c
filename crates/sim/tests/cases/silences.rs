//! Telling who is silent: when most nodes are, when the driver itself is for a while, and when the head is.

use std::time::Duration;

use tenure_sim::plan::Manner::Silent;
use tenure_sim::plan::{Fault, Folder, Pick, Place, Step, Task};

use crate::script::*;

const DRIVER: Option<Place> = Some(Place::Node(0));

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

fn with_and_without_head(script: impl Fn() -> Script) -> [Script; 2] {
    let no_head = Fault::CrashHead { manner: Silent, restart_after: seconds(60.0), folder: Folder::Current };
    [script(), script().at(0.9, no_head)]
}

fn cut(script: Script, at: f32, span: f32) -> Script {
    mute(script, at, span).at(at, Fault::Cut { from: None, to: DRIVER, span: seconds(span) })
}

fn mute(script: Script, at: f32, span: f32) -> Script {
    script.at(at, Fault::Cut { from: DRIVER, to: None, span: seconds(span) })
}

/// The oracle fails a run in which a task waits for 5 s beside an idle node.
#[test]
fn tasks_find_the_few_live_nodes_soon() {
    for (nodes, live, tasks) in [(30, 1, 1), (30, 3, 20), (60, 12, 60)] {
        let script = || {
            let task = || submit(Task::new(vec![sleep(0.2)], vec![value(SMALL, &[])]), &[], &[]);
            let steps = [sleep(8.0)].into_iter().chain((0..tasks).map(|_| task())).chain((0..tasks).map(get));
            (live + 1..=nodes).fold(Script::new(nodes, steps.collect::<Vec<_>>()), |script, slot| {
                script.at(1.0, Fault::CrashNode { slot, manner: Silent, restart_after: seconds(40.0) })
            })
        };
        with_and_without_head(script).into_iter().for_each(|it| it.check(|report| saw(report, "error", ..1)));
    }
}

/// At 4 s the driver reads two results from node 1, while tasks on the other nodes end one after another.
fn reading_beside_other_tasks() -> Script {
    let others = (2..=9)
        .map(|slot| submit(task_on(slot, [sleep(3.5 + 0.4 * slot as f32)], value(SMALL, &[])), &[], &[]));
    let read = [sleep(4.0), Step::Get([0, 1].map(Pick::At).into())];
    let steps = [submit(leaf(1), &[], &[]), submit(leaf(1), &[], &[])].into_iter().chain(others).chain(read);
    let mut script = Script::new(9, steps.collect::<Vec<_>>());
    // Another node could make them again.
    script.0.nodes.push(script.0.nodes[1].clone());
    script
}

fn repeats_nothing(script: Script) {
    script.check(|report| saw(report, "task: run again", ..1));
}

#[test]
fn a_driver_that_can_hear_but_not_send_repeats_nothing() {
    for span in [2.0, 6.0, 15.0] {
        with_and_without_head(|| mute(reading_beside_other_tasks(), 3.9, span))
            .into_iter()
            .for_each(repeats_nothing);
    }
}

#[test]
fn a_driver_that_is_muted_and_then_cut_off_repeats_nothing() {
    let script = || cut(mute(reading_beside_other_tasks(), 3.9, 2.1), 6.5, 10.0);
    with_and_without_head(script).into_iter().for_each(repeats_nothing);
}

#[test]
fn a_short_cut_repeats_nothing_though_another_node_is_silent() {
    for paused_at in [1.0, 3.0] {
        let script = || {
            // The link to node 1 comes back last.
            let back_off = Fault::Cut { from: Some(Place::Node(1)), to: DRIVER, span: seconds(3.2) };
            let pause = Fault::Pause(Place::Node(9), seconds(5.0));
            cut(reading_beside_other_tasks().at(paused_at, pause).at(3.9, back_off), 3.9, 1.8)
        };
        with_and_without_head(script).into_iter().for_each(repeats_nothing);
    }
}

/// The task must not go from one dead node to the next, since suspicion is slower once four peers are silent.
#[test]
fn a_task_soon_reaches_a_live_node_when_most_nodes_lose_power_at_once() {
    let task = |seconds| submit(Task::new([sleep(seconds)], vec![value(SMALL, &[])]), &[], &[]);
    let dies = |slot| Fault::CrashNode { slot, manner: Silent, restart_after: seconds(30.0) };
    let steps = [vec![sleep(1.0)], vec![task(1.0); 16], vec![task(10.0); 3], vec![get(16)]].concat();
    for first in 1..=7 {
        let dead = (1..=8).filter(|slot| ![first, first + 1].contains(slot));
        dead.fold(Script::new(8, steps.clone()), |it, slot| it.at(2.6, dies(slot))).check(|_| {});
    }
}

/// Two nodes pause in turn, so that the outputs are given up three times. Then the node with the latest attempt dies, and
/// there is no head to give a verdict.
#[test]
fn a_task_that_was_doubted_three_times_does_not_wait_for_a_dead_node_with_no_verdict() {
    let task = Task::new([sleep(10.0)], vec![value(SMALL, &[])]);
    let pause = |slot| Fault::Pause(Place::Node(slot), seconds(2.0));
    let mut script = Script::new(2, [sleep(2.0), submit(task, &[], &[]), get(0)])
        .at(8.7, pause(1))
        .at(15.0, pause(2))
        .at(23.0, pause(1))
        .at(29.0, pause(2))
        .at(37.0, Fault::CrashHead { manner: Silent, restart_after: seconds(120.0), folder: Folder::Current })
        .at(37.0, Fault::CrashNode { slot: 1, manner: Silent, restart_after: seconds(120.0) });
    // The first attempt must go to node 1.
    script.0.nodes[2].starts_after = seconds(3.0);
    script.check(|report| saw(report, "error", ..1));
}
