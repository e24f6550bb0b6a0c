//! Workers that read while no head can give a verdict. The oracle times each read, and allows no wrong outcome.

use std::time::Duration;

use tenure_core::timing::REMEMBRANCE;
use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Folder, Pick, Place, Step, Task};

use crate::script::*;

const OUTAGE: Duration = Duration::from_secs(60);

/// A worker on node 1 lends the driver a handle. The head goes at 1 s. At 3 s a task on node 2 does `reading` with
/// that handle, and the driver then does `after` with the task's, which is in place 2.
fn lent_to(reading: impl Into<Vec<Step>>, after: impl Into<Vec<Step>>) -> Script {
    let (lender, reader) =
        (task_on(1, [put(SMALL, &[])], value(SMALL, &[0])), task_on(2, reading, value(SMALL, &[])));
    let lend = [submit(lender, &[], &[]), get(0), sleep(3.0), submit(reader, &[], &[1]), release(1)];
    Script::new(2, [&lend[..], &after.into()].concat())
        .at(1.0, Fault::CrashHead { manner: Silent, restart_after: OUTAGE, folder: Folder::Current })
}

fn pause(slot: usize) -> Fault {
    Fault::Pause(Place::Node(slot), Duration::from_secs(20))
}

#[test]
fn a_worker_gives_up_on_a_dead_owner_in_time_and_its_task_fails_once_there_is_a_verdict() {
    for manner in [Plain, Silent] {
        lent_to([get(0)], [get(2)]).at(2.0, crash(1, manner)).check(|report| {
            // The worker's two runs, and the driver's read before the verdict.
            saw(report, "error: owner lost", 3..=3);
            saw(report, "error: raised", 1..=1);
            saw(report, "task: run again", 1..=1);
        });
    }
}

#[test]
fn a_task_that_was_wrongly_told_of_a_loss_runs_again_on_another_worker() {
    lent_to([get(0)], [get(2)]).at(2.0, pause(1)).check(|report| {
        // The worker and the driver are each told once, and the driver's last read is right.
        saw(report, "get: misled", 2..=2);
        saw(report, "error", 2..=2);
        saw(report, "task: run again", 1..=1);
        saw(report, "process: killed", ..1);
        saw(report, "worker: declined", ..1);
    });
}

#[test]
fn a_task_that_goes_on_after_giving_up_counts_if_the_verdict_comes_first() {
    let wait = Step::Wait { picks: vec![Pick::At(0)], enough: 1, fetch: true, timeout: None };
    lent_to([wait, sleep(70.0)], [get(2)])
        .at(2.0, crash(1, Silent))
        .check(|report| saw(report, "task: run again", ..1));
}

#[test]
fn a_worker_that_cannot_reach_its_driver_either_gives_up_and_its_driver_sees_no_error() {
    let span = Duration::from_secs(20);
    lent_to([sleep(1.0), get(0)], [get(2)])
        .at(3.5, Fault::Cut { from: Some(Place::Node(2)), to: None, span })
        .check(|report| {
            saw(report, "error", 1..=1);
            saw(report, "task: run again", 1..=1);
        });
}

#[test]
fn a_worker_gives_up_in_time_though_its_node_or_its_driver_is_a_second_behind() {
    for slot in [0, 2] {
        let swamp =
            Fault::Swamp { place: Place::Node(slot), round: Duration::from_millis(900), span: OUTAGE };
        lent_to([get(0)], [get(2)])
            .at(2.0, crash(1, Silent))
            .at(2.0, swamp)
            .check(|report| saw(report, "error: owner lost", 3..=3));
    }
}

#[test]
fn a_worker_whose_node_has_missed_its_welcome_waits_for_another() {
    let (lender, reader) =
        (task_on(1, [put(SMALL, &[])], value(SMALL, &[0])), task_on(2, [get(0)], value(SMALL, &[])));
    let steps = [submit(lender, &[], &[]), get(0), sleep(3.0), submit(reader, &[], &[1]), release(1), get(2)];
    let mut script = Script::new(2, steps)
        .at(1.0, crash(1, Silent))
        .at(
            2.01,
            Fault::Cut { from: Some(Place::Head), to: Some(Place::Node(2)), span: Duration::from_secs(1) },
        )
        .at(2.5, Fault::CrashHead { manner: Silent, restart_after: OUTAGE, folder: Folder::Current });
    // The cut comes between its hello and the answer.
    script.0.nodes[2].starts_after = Duration::from_secs(2);
    script.0.pace.poll = Duration::from_millis(20);
    script.check(|report| saw(report, "error: owner lost", 1..));
}

#[test]
fn a_worker_gives_up_on_a_dead_owner_that_its_node_has_forgotten() {
    let (lender, reader) =
        (task_on(1, [put(SMALL, &[])], value(SMALL, &[0])), task_on(2, [get(0)], value(SMALL, &[])));
    let forgotten = 2.1 * REMEMBRANCE.as_secs_f32();
    let lend = [
        submit(lender, &[], &[]),
        get(0),
        sleep(forgotten + 2.0),
        submit(reader, &[], &[1]),
        release(1),
        get(2),
    ];
    Script::new(2, lend)
        .at(1.0, crash(1, Plain))
        .at(forgotten, Fault::CrashHead { manner: Silent, restart_after: OUTAGE, folder: Folder::Current })
        .check(|report| saw(report, "task: run again", 1..=1));
}

#[test]
fn five_hundred_tasks_that_give_up_do_not_need_five_hundred_processes() {
    // The thread keeps each worker from being retired.
    let reader = task_on(2, [fork(&[], [sleep(40.0)]), get(0)], value(SMALL, &[]));
    let mut steps =
        vec![submit(task_on(1, [put(SMALL, &[])], value(SMALL, &[0])), &[], &[]), get(0), sleep(3.0)];
    steps.extend(vec![submit(reader, &[], &[1]); 500]);
    steps.extend([release(1), finish(501)]);
    let script = Script::new(2, steps)
        .at(1.0, Fault::CrashHead { manner: Silent, restart_after: OUTAGE, folder: Folder::Current })
        .at(2.0, crash(1, Silent));
    let report = passes(&script.0);
    assert!(report.most_workers <= 32 + 8 * 2, "{} workers at once", report.most_workers);
}

/// The driver's read of place 2 must fail within 10 s of the owner's silence, which begins at 2 s.
fn is_told_in_time(script: Script, owners_fate: Fault) {
    script.at(2.0, owners_fate).check(|report| {
        saw(report, "get: expired", ..1);
        saw(report, "error: owner lost", 1..);
    });
}

#[test]
fn the_readers_of_a_task_that_needs_a_silent_owners_value_are_told_in_time() {
    let lender = || submit(task_on(1, [put(SMALL, &[])], value(SMALL, &[0])), &[], &[]);
    let reader = |inputs: &[usize], carried| submit(task_on(2, [get(0)], value(SMALL, &[])), inputs, carried);
    let nested = |child| submit(task_on(2, [child, get(1)], value(SMALL, &[])), &[], &[1]);
    let tasks = [reader(&[1], &[]), reader(&[], &[1]), nested(reader(&[0], &[])), nested(reader(&[], &[0]))];
    for (task, fate) in
        tasks.into_iter().flat_map(|task| [(task.clone(), crash(1, Silent)), (task, pause(1))])
    {
        let follower = submit(task_on(2, [], value(SMALL, &[])), &[2], &[]);
        let peek = |place| Step::Peek(vec![Pick::At(place)], Duration::from_secs(9));
        let steps = [lender(), get(0), sleep(3.0), task, follower, peek(3), peek(2), sleep(80.0)];
        let no_head = Fault::CrashHead { manner: Silent, restart_after: OUTAGE, folder: Folder::Current };
        is_told_in_time(Script::new(2, steps).at(1.0, no_head), fate);
    }
}

/// In some timings the head has told the driver of node 2, but has yet to tell node 2 that it is admitted.
#[test]
fn a_node_whose_welcome_was_lost_with_the_head_answers_its_peers() {
    let carrier = submit(Task::new([sleep(1.0)], vec![value(SMALL, &[])]), &[], &[0]);
    let steps = [vec![sleep(3.0), put(SMALL, &[])], vec![carrier; 6], vec![release(0), sleep(45.0)]].concat();
    let restart_after = Duration::from_secs(50);
    for tenths_of_ms in (0..40_u8).step_by(2) {
        let no_head = Fault::CrashHead { manner: Plain, restart_after, folder: Folder::Current };
        let mut script = Script::new(2, steps.clone()).at(2.0 + f32::from(tenths_of_ms) / 1e4, no_head);
        script.0.nodes[2].starts_after = Duration::from_secs(2);
        script.check(|_| {});
    }
}

/// In some timings a parent is first sent to node 2, which has not been welcomed and so does not answer.
#[test]
fn a_child_soon_uses_the_idle_node_of_a_parent_that_has_returned() {
    let child = submit(Task::new([sleep(12.0)], vec![value(SMALL, &[])]), &[], &[]);
    let parent = submit(Task::new([sleep(0.2), child], vec![value(SMALL, &[0])]), &[], &[]);
    let steps = [vec![sleep(3.0)], vec![parent; 4], vec![sleep(45.0)]].concat();
    let restart_after = Duration::from_secs(50);
    for tenths_of_ms in (0..40_u8).step_by(2) {
        let no_head = Fault::CrashHead { manner: Plain, restart_after, folder: Folder::Current };
        let mut script = Script::new(2, steps.clone()).at(2.0 + f32::from(tenths_of_ms) / 1e4, no_head);
        script.0.nodes[2].starts_after = Duration::from_secs(2);
        script.check(|_| {});
    }
}
