//! Handles that a task hands over to its caller.

use tenure_sim::plan::{Fault, Manner, Place, Step, Task};

use crate::script::*;

/// A task on slot 1 that hands over these of its handles.
fn maker(steps: impl Into<Vec<Step>>, returned: &[usize]) -> Task {
    Task { hand_over: Some(true), ..task_on(1, steps, value(SMALL, returned)) }
}

/// A task that takes so long on slot 2.
fn child(seconds: f32) -> Task {
    task_on(2, [sleep(seconds)], value(LARGE, &[]))
}

/// The driver reads the maker's output at once, and each of the handles inside it after five seconds.
fn calling(maker: Task, handles: usize) -> Script {
    let mut steps = vec![submit(maker, &[], &[]), get(0), sleep(5.0)];
    steps.extend((1..=handles).map(get));
    Script::new(2, steps)
}

/// It returns a `put`, a finished result, and the end of a chain that takes eight seconds.
fn graph() -> Task {
    let (done, pending) =
        ([submit(child(0.0), &[0], &[]), finish(1)], [1, 2].map(|it| submit(child(4.0), &[it], &[0])));
    maker([&[put(LARGE, &[])], &done[..], &pending[..]].concat(), &[0, 1, 3])
}

#[test]
fn nothing_runs_twice_and_no_result_moves_while_the_lender_lives() {
    calling(graph(), 3).check(|report| {
        saw(report, "twin: made", 4..=4);
        saw(report, "twin: run", 0..=0);
        saw(report, "error", 0..=0);
    });
}

#[test]
fn only_the_pending_tasks_run_again_when_the_lender_is_lost() {
    for fault in [Fault::CrashWorker(1), crash(1, Manner::Plain), crash(1, Manner::Silent)] {
        calling(graph(), 3).at(3.0, fault).check(|report| {
            saw(report, "twin: run", 2..=4);
            saw(report, "error", 0..=0);
        });
    }
}

#[test]
fn a_lender_that_is_silent_for_a_while_costs_nothing() {
    let pause = Fault::Pause(Place::Node(1), std::time::Duration::from_secs(2));
    calling(graph(), 3).at(3.0, pause).check(|report| {
        saw(report, "twin: run", 0..=0);
        saw(report, "error", 0..=0);
    });
}

#[test]
fn a_lender_that_is_lost_at_any_moment_of_the_hand_over_loses_nothing() {
    for millis in (0..400).step_by(20) {
        let script = calling(graph(), 3).at(millis as f32 / 1000.0, Fault::CrashWorker(1));
        script.check(|report| saw(report, "error", 0..=0));
    }
}

#[test]
fn a_twin_whose_bytes_are_lost_is_rebuilt_from_its_own_recipe() {
    let finished = maker(
        [
            put(SMALL, &[]),
            submit(child(0.0), &[0], &[]),
            submit(child(0.0), &[1], &[]),
            release(1),
            finish(2),
        ],
        &[2],
    );
    let script = calling(finished, 1).at(2.0, crash(1, Manner::Plain)).at(2.0, crash(2, Manner::Plain));
    script.check(|report| {
        saw(report, "twin: run", 2..=2);
        saw(report, "error", 0..=0);
    });
}

#[test]
fn a_spot_node_hands_over_by_default_and_drains_with_its_values() {
    let mut script = calling(task_on(1, [put(LARGE, &[])], value(SMALL, &[0])), 1);
    script.0.nodes[1].is_spot = true;
    let drain = Fault::Drain { slot: 1, restart_after: std::time::Duration::from_secs(60) };
    script.at(2.0, drain).check(|report| saw(report, "error", 0..=0));
}

#[test]
fn a_graft_of_many_pages_loses_nothing_wherever_its_lender_is_lost() {
    for millis in (0..400).step_by(20).chain([3000]) {
        let mut script = calling(graph(), 3).at(millis as f32 / 1000.0, Fault::CrashWorker(1));
        script.0.pace.steps_per_poll = 1;
        script.check(|report| saw(report, "error", 0..=0));
    }
}

#[test]
fn an_output_is_not_ready_if_its_caller_has_no_room_for_a_value_inside_it() {
    let steps = [submit(maker([put(4 << 20, &[])], &[0]), &[], &[]), get(0)];
    let mut script = Script::new(1, steps);
    (script.0.nodes[0].store_bytes, script.0.nodes[0].disk_bytes) = (1 << 20, 1 << 20);
    // Disks grow without limit once the last fault has healed.
    script.at(900.0, Fault::Reconnect(1)).check(|report| {
        // The driver reads the output again as it ends. Were that ready, only the last read of the `put` would fail.
        saw(report, "error: store full", 2..=2);
        saw(report, "driver: warned", 0..=0);
    });
}
