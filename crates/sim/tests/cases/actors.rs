//! Actors among tasks. `oracle/actors` has the rules that these are run under.

use std::time::Duration;

use tenure_core::{ActorName, BackupRule};
use tenure_sim::Plan;
use tenure_sim::plan::{Duty, Fault, Folder, Manner, Nature, Pace, Pick, Place, Slot, Step, Task};

use crate::script::*;

const ACTOR: Pick = Pick::Actor(0);

/// What the rules would hold for nothing without.
const MUST_BE_SEEN: [&str; 10] = [
    "actor: restarted",
    "actor: name taken",
    "actor: name passed on",
    "call: run again",
    "call: of a later attempt",
    "call: refused at a fence",
    "call: held at a fence",
    "call: handed back",
    "call: told of a silence",
    "error: of an actor",
];

/// Submits it, with the thread's latest actor.
fn with_actor(task: Task) -> Step {
    Step::Submit { task: task.into(), inputs: Vec::new(), carried: vec![ACTOR] }
}

fn on(slot: Slot, steps: impl Into<Vec<Step>>) -> Task {
    task_on(slot, steps, value(SMALL, &[]))
}

/// Makes a task's steps the constructor of an actor that always restarts.
fn life(name: Option<ActorName>, task: Task) -> Task {
    let needs = tenure_core::Resources { cpu: 0, ..task.needs };
    Task {
        duty: Duty::Life { name, concurrency: 1 },
        needs,
        max_retries: None,
        backup: BackupRule::Never,
        ..task
    }
}

fn call(steps: impl Into<Vec<Step>>) -> Step {
    let method = Task::new(steps.into(), vec![value(SMALL, &[])]);
    with_actor(Task { duty: Duty::Call, nature: Nature::Random, max_retries: Some(0), ..method })
}

fn get_latest() -> Step {
    Step::Get(vec![Pick::Recent(0)])
}

fn cut(from: Slot, to: Slot, seconds: u64) -> Fault {
    Fault::Cut {
        from: Some(Place::Node(from)),
        to: Some(Place::Node(to)),
        span: Duration::from_secs(seconds),
    }
}

fn no_head(seconds: u64) -> Fault {
    Fault::Pause(Place::Head, Duration::from_secs(seconds))
}

/// Calls the actor after 2 s, when it knows its address.
fn calls_twice() -> Vec<Step> {
    vec![call([]), get_latest(), sleep(2.0), call([]), get_latest()]
}

#[test]
fn the_first_seeds_keep_every_promise_with_actors() {
    let reports: Vec<_> = (0..400).map(|seed| passes(&Plan::with_actors(seed))).collect();
    for what in MUST_BE_SEEN {
        assert!(reports.iter().any(|report| report.coverage.total(what) > 0), "no seed saw {what:?}");
    }
}

#[test]
fn short_pauses_and_cuts_cost_no_actor_and_no_call() {
    let steps =
        (0..20).flat_map(|_| [call([]), get_latest(), with_actor(on(2, calls_twice())), get_latest()]);
    let pause = |slot| Fault::Pause(Place::Node(slot), Duration::from_secs(4));
    Script::new(2, [with_actor(life(None, on(1, [])))].into_iter().chain(steps).collect::<Vec<_>>())
        .at(3.0, pause(1))
        .at(12.0, cut(2, 1, 4))
        .at(21.0, pause(0))
        .at(30.0, cut(1, 0, 4))
        .check(|report| {
            saw(report, "call: run", 60..=60);
            saw(report, "actor: restarted", ..1);
            saw(report, "error", ..1);
        });
}

#[test]
fn actors_keep_every_promise_with_the_faults_left_out() {
    for seed in 0..50 {
        passes(&Plan { faults: Vec::new(), pace: Pace::default(), ..Plan::with_actors(seed) });
    }
}

/// The worker in slot 2 dies with a call on its way to slot 1, and the task runs again in slot 3, which comes later.
fn lose_with_a_late_call(lost: Task, root: impl Fn(Task) -> Task) -> Script {
    let steps = [with_actor(life(None, on(1, []))), with_actor(root(lost)), sleep(100.0)];
    let mut script = Script::new(4, steps);
    script.0.nodes[3].resources = script.0.nodes[2].resources.clone();
    script.0.nodes[3].starts_after = Duration::from_secs(5);
    script
}

#[test]
fn a_lost_attempts_late_call_is_refused() {
    lose_with_a_late_call(on(2, calls_twice()), |task| task)
        .at(1.0, cut(2, 1, 50))
        .at(6.0, no_head(80))
        .at(6.0, cut(2, 0, 60))
        .check(|report| saw(report, "call: refused at a fence", 1..));
}

/// calls-1. The lost attempt is neither the first ancestor of the caller nor among the nearest.
#[test]
fn so_is_one_from_far_below_it() {
    let descend = |task, _| on(4, [with_actor(task)]);
    let chain = (0..15).fold(on(4, calls_twice()), descend);
    let lost = on(2, [call([]), with_actor(chain), sleep(10.0)]);
    let script = lose_with_a_late_call(lost, |task| on(1, [with_actor(task), get_latest()]));
    let never = Duration::from_secs(70);
    script
        .at(1.5, cut(4, 1, 50))
        .at(6.0, Fault::CrashNode { slot: 2, manner: Manner::Plain, restart_after: never })
        .check(|report| saw(report, "call: refused at a fence", 1..));
}

/// calls-1. The task's node does not hear that the actor has crashed, so the task goes on calling.
#[test]
fn a_crashed_actors_task_makes_no_call_after_the_restarted_actors() {
    let calls = (0..20).flat_map(|_| [call([]), sleep(1.0)]).collect::<Vec<_>>();
    let holder = life(None, on(2, [call([]), with_actor(on(4, calls))]));
    lose_with_a_late_call(holder, |task| task)
        .at(2.0, cut(2, 4, 15))
        .at(3.0, Fault::CrashWorker(2))
        .check(|report| saw(report, "call: of a later attempt", 1..));
}

#[test]
fn the_child_of_its_finished_task_does() {
    let child = on(4, [stall(0..1, 5.0), call([]), get_latest()]);
    let holder = life(None, on(2, [call([]), with_actor(on(4, [with_actor(child)]))]));
    lose_with_a_late_call(holder, |task| task).at(3.0, Fault::CrashWorker(2)).check(|report| {
        saw(report, "call: held at a fence", 1..);
        saw(report, "call: run", 4..=4);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_worker_waits_out_a_silence_that_its_driver_is_told_of() {
    let reads = (0..30).flat_map(|_| [get_latest(), sleep(1.0)]);
    let steps =
        [with_actor(life(None, on(1, []))), with_actor(on(2, [calls_twice(), vec![sleep(10.0)]].concat()))];
    Script::new(2, steps.into_iter().chain(reads).collect::<Vec<_>>())
        .at(1.0, no_head(15))
        .at(1.0, Fault::Pause(Place::Node(1), Duration::from_secs(15)))
        .check(|report| {
            saw(report, "call: told of a silence", 1..);
            saw(report, "error: of an actor", ..1);
            saw(report, "task: run again", ..1);
        });
}

/// calls-3, if the folder is empty. The first job goes on calling its actor behind the cut.
#[test]
fn a_name_stays_with_an_actor_behind_a_cut_whatever_a_new_head_has_saved() {
    let name = || Some(ActorName { namespace: Some(String::new()), name: "lock".into() });
    let use_it = |slot| {
        let calls = (0..10).flat_map(|_| [call([]), sleep(5.0)]);
        [with_actor(life(name(), on(slot, [])))].into_iter().chain(calls).collect::<Vec<_>>()
    };
    for folder in [Folder::Current, Folder::Empty] {
        let restart_after = Duration::from_secs(1);
        let mut script = Script::new(4, use_it(1))
            .driver([vec![sleep(40.0)], use_it(2)].concat())
            .at(3.0, Fault::CrashHead { manner: Manner::Plain, restart_after, folder });
        for near in [0, 1].map(Place::Node) {
            for far in (2..=5).map(Place::Node).chain([Place::Head]) {
                let cut =
                    |from, to| Fault::Cut { from: Some(from), to: Some(to), span: Duration::from_secs(60) };
                script = script.at(3.0, cut(near, far)).at(3.0, cut(far, near));
            }
        }
        script.check(|report| {
            saw(report, "verdict: live", 2..);
            saw(report, "actor: name passed on", ..1);
        });
    }
}
