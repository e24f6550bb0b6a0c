//! Attempts that cannot count. `oracle/counting.rs` has the rules that these are run under.

use std::time::Duration;

use tenure_core::{BackupRule, Resources, StreamOptions, UNIT};
use tenure_sim::plan::{Duty, Fault, Manner, Nature, Pick, Place, Slot, Step, Task};
use tenure_sim::{Exemption, Plan};

use crate::script::*;

fn pause(slot: Slot, seconds: f32) -> Fault {
    Fault::Pause(Place::Node(slot), Duration::from_secs_f32(seconds))
}

fn on(slot: Slot, steps: impl Into<Vec<Step>>) -> Task {
    task_on(slot, steps, value(SMALL, &[]))
}

fn actor() -> Step {
    let life =
        Task { duty: Duty::Life { name: None, concurrency: 1 }, backup: BackupRule::Never, ..on(2, []) };
    submit(Task { needs: Resources { cpu: 0, ..life.needs.clone() }, ..life }, &[], &[])
}

fn with_actor(task: Task, others: &[Pick]) -> Step {
    Step::Submit { task: task.into(), inputs: Vec::new(), carried: [others, &[Pick::Actor(0)]].concat() }
}

fn child_that_calls() -> Step {
    let method = Task::new([], vec![value(SMALL, &[])]);
    let call = Task { duty: Duty::Call, nature: Nature::Random, max_retries: Some(0), ..method };
    with_actor(on(3, [with_actor(call, &[]), get(0)]), &[])
}

/// The task has a `put` of the driver's and an actor. The driver pauses from 3 s to 15 s.
fn beside_a_paused_driver(task: Task) -> Script {
    let steps = [put(LARGE, &[]), actor(), with_actor(task, &[Pick::At(0)]), sleep(20.0), get(1)];
    Script::new(3, steps).at(3.0, pause(0, 12.0))
}

/// It runs on node 1 from 1 s, and can run on node 2 once that has joined at 2 s.
fn on_either(steps: impl Into<Vec<Step>>) -> Script {
    let mut task = Task::new(steps.into(), vec![value(SMALL, &[])]);
    task.needs.named.insert("either".into(), UNIT);
    let mut script = Script::new(3, [sleep(1.0), submit(task, &[], &[]), get(0), sleep(40.0)]);
    script.0.nodes[2].starts_after = Duration::from_secs(2);
    script.0.nodes[1..=2].iter_mut().for_each(|it| _ = it.resources.named.insert("either".into(), UNIT));
    script
}

#[test]
fn the_first_seeds_keep_every_promise_with_tasks_that_catch_every_error() {
    (0..200).for_each(|seed| drop(passes(&Plan::with_fallbacks(seed))));
}

#[test]
fn a_task_that_has_caught_a_provisional_error_publishes_no_file() {
    beside_a_paused_driver(on(1, [Step::Catch, sleep(4.0), get(0), Step::Output])).check(|report| {
        saw(report, "task: run again", 1..);
        saw(report, "file: published", 1..=1);
    });
}

#[test]
fn nor_does_its_child_reach_an_actor() {
    let child = child_that_calls();
    beside_a_paused_driver(on(1, [Step::Catch, sleep(4.0), get(0), child, get(1)])).check(|report| {
        saw(report, "task: run again", 1..);
        saw(report, "call: run", 1..=1);
    });
}

#[test]
fn an_ordinary_attempt_that_was_beaten_in_a_pause_still_publishes_its_file() {
    on_either([stall(0..1, 8.0), Step::Output]).at(3.0, pause(1, 3.0)).check(|report| {
        saw(report, "task: run confined", 1..=1);
        saw(report, "file: published", 2..=2);
    });
}

/// The first attempt wins at 7 s, and the confined one comes to its file after 12 s.
fn with_a_confined_loser() -> Script {
    on_either([stall(0..1, 6.0), stall(1..2, 8.0), Step::Output]).at(3.0, pause(1, 2.5))
}

#[test]
fn a_confined_attempt_that_has_lost_publishes_no_file() {
    with_a_confined_loser().check(|report| {
        saw(report, "task: run confined", 1..=1);
        saw(report, "file: published", 1..=1);
    });
}

#[test]
fn nor_does_one_that_is_behind_a_cut() {
    let span = Duration::from_secs(12);
    with_a_confined_loser()
        .at(6.0, Fault::Cut { from: Some(Place::Node(2)), to: None, span })
        .at(6.0, Fault::Cut { from: None, to: Some(Place::Node(2)), span })
        .check(|report| saw(report, "file: published", 1..=1));
}

#[test]
fn a_confined_loser_is_not_shown_that_its_child_was_given_up() {
    let child = submit(on(3, [Step::WriteFile, sleep(6.0)]), &[], &[]);
    on_either([Step::Catch, child, get(0)]).at(3.0, pause(1, 2.5)).check(|report| {
        saw(report, "process: killed by its confinement", 1..=1);
        saw(report, "error", ..1);
    });
}

#[test]
fn the_children_of_a_beaten_attempt_keep_the_winners_waiting() {
    let child = submit(on(3, [Step::WriteFile, sleep(15.0)]), &[], &[]);
    on_either([child, stall(0..1, 6.0)]).at(3.0, pause(1, 2.5)).check(|report| {
        saw(report, "task: run confined", 2..=2);
        assert!(!report.exemptions.contains_key(&Exemption::ChildLeftRunning));
    });
}

#[test]
fn a_pause_does_not_restart_a_task_whose_child_has_used_an_actor() {
    let child = child_that_calls();
    beside_a_paused_driver(on(1, [child, get(1), sleep(4.0), get(0)])).check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "call: run", 1..=1);
    });
}

#[test]
fn nor_a_generator_that_has_yielded_a_kept_item() {
    let mut generator = on(1, [Step::Yield, sleep(4.0), get(0), Step::Yield]);
    generator.outputs = vec![value(SMALL, &[]); 3];
    let generator = Task { stream: Some(StreamOptions::default()), nature: Nature::Doubted, ..generator };
    let steps = [put(LARGE, &[]), submit(generator, &[], &[0]), sleep(20.0), Step::Next, Step::Next];
    Script::new(1, steps).at(3.0, pause(0, 12.0)).check(|report| saw(report, "task: run again", ..1));
}

#[test]
fn a_task_with_state_waits_to_load_the_handle_of_a_driver_that_has_had_its_verdict() {
    let task = on(1, [child_that_calls(), get(0), sleep(10.0), Step::Load(0), get(1)]);
    Script::new(3, [sleep(1.0), actor(), with_actor(task, &[]), sleep(30.0), get(0)])
        .driver([put(LARGE, &[]), publish(0), sleep(60.0)])
        .without_grace_period(4)
        .at(3.0, pause(4, 15.0))
        .check(|report| {
            saw(report, "task: run again", ..1);
            saw(report, "error", ..1);
        });
}

#[test]
fn no_task_reads_a_value_that_may_differ_before_it_is_ready() {
    let snapshot = Task { nature: Nature::Kept, ..task_on(1, [sleep(0.5)], value(LARGE, &[])) };
    let steps = [submit(snapshot, &[], &[]), submit(on(1, [sleep(2.0)]), &[0], &[]), release(0), get(1)];
    Script::new(1, steps)
        .at(0.9, crash(1, Manner::Plain))
        .check(|report| saw(report, "task: run again", 1..=1));
}

/// The driver wakes to the node's verdict and then to its own, so nobody hears its first sweep.
#[test]
fn a_driver_that_rejoins_has_the_descendants_of_a_lost_attempt_given_up() {
    let grandchild = submit(on(3, [Step::WriteFile, sleep(30.0)]), &[], &[]);
    let child = submit(on(3, [grandchild]), &[], &[]);
    on_either([Step::WriteFile, child, get(0), stall(0..1, 80.0), sleep(5.0)])
        .without_grace_period(0)
        .at(3.0, pause(0, 10.0))
        .at(3.5, Fault::CrashNode { slot: 1, manner: Manner::Plain, restart_after: Duration::from_secs(99) })
        .check(|report| saw(report, "task: run again", 1..));
}
