//! Tasks whose inputs cannot be read for a while. Their readers are told in time, and the tasks run all the same.

use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Pick, Place, PlatformKind, Sickness, Step, Task};
use tenure_sim::{Exemption, Report};

use crate::script::*;

fn anywhere() -> Task {
    Task::new([], vec![value(LARGE, &[])])
}

/// The driver in slot 0 borrows a value of the one in slot 3, which is paused from 2 s on. From 3 s on it does `then`.
fn lender_pauses(seconds: u64, then: &[Step]) -> Script {
    let steps = [&[sleep(1.0), Step::Load(0), sleep(2.0)], then].concat();
    let script = Script::new(2, steps).driver([put(LARGE, &[]), publish(0), sleep(seconds as f32 + 30.0)]);
    script.at(2.0, Fault::Pause(Place::Node(3), Duration::from_secs(seconds)))
}

fn peek(place: usize) -> Step {
    Step::Peek(vec![Pick::At(place)], Duration::from_secs_f32(8.5))
}

#[track_caller]
fn all_ran(report: &Report) {
    let excuses = [Exemption::InputFailed, Exemption::SubmitterDied];
    assert!(excuses.iter().all(|it| !report.exemptions.contains_key(it)), "{:?}", report.exemptions);
}

#[test]
fn a_chain_behind_a_paused_drivers_value_fails_in_time_and_runs_once_that_is_back() {
    for seconds in [9, 15, 25, 400] {
        let chain = (0..3).map(|place| submit(anywhere(), &[place], &[]));
        let then = [release(1), release(2), peek(3), sleep(seconds as f32), get(3)];
        lender_pauses(seconds, &chain.chain(then).collect::<Vec<_>>()).check(|report| {
            saw(report, "error", 1..=1);
            saw(report, "get: expired", ..1);
            all_ran(report);
        });
    }
}

#[test]
fn a_task_of_another_owner_stalls_with_it() {
    let nested = task_on(1, [submit(anywhere(), &[0], &[])], value(SMALL, &[1]));
    let steps =
        [submit(anywhere(), &[0], &[]), submit(nested, &[], &[1]), get(2), peek(3), sleep(15.0), get(3)];
    lender_pauses(15, &steps).check(|report| {
        saw(report, "error", 1..=1);
        saw(report, "get: expired", ..1);
    });
}

#[test]
fn a_task_that_raises_because_it_read_a_paused_drivers_value_runs_again() {
    for seconds in [12, 25] {
        let reader = submit(task_on(1, [get(0)], value(SMALL, &[])), &[], &[0]);
        lender_pauses(seconds, &[reader, peek(1), sleep(seconds as f32 + 10.0), get(1)]).check(|report| {
            // The worker and the driver are told before the verdict, and after it only the worker is told again.
            let errors = if seconds < 19 { 2 } else { 3 };
            saw(report, "error", errors..=errors);
            saw(report, "get: expired", ..1);
        });
    }
}

/// The oracle checks that they run, and that their other input leaves memory meanwhile.
#[test]
fn tasks_whose_handles_were_dropped_outlast_their_lenders_silence() {
    for seconds in [15, 24, 90, 1500] {
        let tasks = [put(LARGE, &[]), submit(anywhere(), &[0, 1], &[]), submit(anywhere(), &[2], &[1])];
        let steps =
            [&tasks[..], &[release(1), release(2), release(3), sleep(seconds as f32 + 20.0)]].concat();
        lender_pauses(seconds, &steps).check(|report| {
            assert!(!report.exemptions.contains_key(&Exemption::InputsOwnerLost), "{:?}", report.exemptions);
            saw(report, "driver: warned of an unread failure", ..1);
            saw(report, "disk: spilled", u64::from(seconds > 30)..);
        });
    }
}

#[test]
fn they_are_given_up_if_the_lender_is_dead() {
    let steps =
        [sleep(1.0), Step::Load(0), sleep(2.0), submit(anywhere(), &[0], &[]), release(0), release(1)];
    let script = Script::new(2, steps).driver([put(LARGE, &[]), publish(0), sleep(30.0)]);
    let script = script.at(2.0, crash(3, Manner::Silent));
    script.check(|report| saw(report, "driver: warned of an unread failure", 1..=1));
}

#[test]
fn a_task_whose_result_only_its_silent_lender_holds_runs_once_that_is_back() {
    let task = task_on(1, [], value(LARGE, &[]));
    let after_the_pause = submit(task_on(1, [sleep(4.0)], value(SMALL, &[])), &[], &[]);
    let steps =
        [sleep(0.5), Step::Load(0), after_the_pause, submit(task, &[1, 0], &[]), release(0), release(1)];
    let hand_over = [Step::Publish(Pick::At(2)), sleep(1.0), release(2), sleep(100.0)];
    let lender = [put(LARGE, &[]), publish(0), sleep(1.0), Step::Load(0), sleep(70.0), get(1)];
    let script = Script::new(1, [&steps[..], &hand_over].concat()).driver(lender);
    script
        .at(2.0, Fault::Pause(Place::Node(2), Duration::from_secs(60)))
        .check(|report| saw(report, "error", ..1));
}

/// Node 1 makes a value, which is seen, and is down from 10 s on. At 11 s a task is given that value, and is read twice.
fn maker_is_down(seconds: u64) -> Script {
    let make =
        [submit(anywhere(), &[], &[]), submit(Task::new([], vec![value(SMALL, &[])]), &[0], &[]), get(1)];
    let use_it = [sleep(11.0), submit(anywhere(), &[0], &[]), get(2), sleep(seconds as f32 + 10.0), get(2)];
    let mut script = Script::new(2, [&make[..], &use_it].concat());
    script.0.nodes[2].starts_after = Duration::from_secs(5);
    let restart_after = Duration::from_secs(seconds);
    script.at(10.0, Fault::CrashNode { slot: 1, manner: Manner::Plain, restart_after })
}

#[test]
fn a_task_runs_once_the_platform_of_its_input_is_back() {
    for seconds in [20, 90, 900] {
        let mut script = maker_is_down(seconds);
        script.0.nodes[2].platform = PlatformKind { cpu: 1, library: 0 };
        script.check(|report| saw(report, "error", 1..=1));
    }
}

#[test]
fn a_task_runs_once_the_rebuild_of_its_input_stops_failing() {
    let sicken =
        |at, slot| (at, Fault::Sicken { slot, sickness: Sickness::Raises, span: Duration::from_secs(8) });
    let script =
        [sicken(9.0, 2), sicken(11.0, 1)].into_iter().fold(maker_is_down(0), |it, (at, f)| it.at(at, f));
    script.check(|report| saw(report, "error", ..=1));
}

/// The driver in slot 0 has no loan from the silent one, so with odd seeds it forgets that verdict. The oracle checks that the task's other
/// input leaves memory, and that the task runs if the lender returns.
#[test]
fn a_task_that_is_dropped_after_its_lenders_verdict_is_forgotten_sleeps() {
    let between =
        [sleep(1.0), Step::Load(0), sleep(2.0), submit(anywhere(), &[0], &[]), publish(1), sleep(110.0)];
    let stall = [sleep(4.0), Step::Load(0), put(LARGE, &[]), submit(anywhere(), &[0, 1], &[])];
    let let_go = [sleep(40.0), release(0), release(1), release(2), sleep(70.0)];
    for fault in [Fault::Pause(Place::Node(3), Duration::from_secs(100)), crash(3, Manner::Silent)] {
        let script = Script::new(2, [&stall[..], &let_go].concat());
        let script = script.driver([put(LARGE, &[]), publish(0), sleep(110.0)]).driver(between.clone());
        script.at(2.0, fault).check(|report| saw(report, "disk: spilled", 1..));
    }
}

/// The driver in slot 3 has the stalled task. If that slept until the dead driver was back, its entries would be left at the end.
#[test]
fn a_task_sleeps_whose_input_waits_for_a_dead_driver_in_a_read() {
    let reader = submit(task_on(1, [get(0)], value(SMALL, &[])), &[], &[0]);
    let steps =
        [sleep(1.0), Step::Load(0), sleep(2.0), reader, publish(1), sleep(40.0), release(0), release(1)];
    let stall =
        [sleep(4.0), Step::Load(0), submit(anywhere(), &[0], &[]), release(0), release(1), sleep(50.0)];
    Script::new(1, steps)
        .driver([put(LARGE, &[]), publish(0), sleep(110.0)])
        .driver(stall)
        // The reader's node hears the verdict late, so the reader still shows the driver as lost.
        .at(
            18.0,
            Fault::Cut { from: Some(Place::Head), to: Some(Place::Node(1)), span: Duration::from_secs(8) },
        )
        .at(2.0, crash(2, Manner::Silent))
        .check(|_| {});
}

fn wait_for(places: &[usize], enough: usize) -> Step {
    let picks = places.iter().copied().map(Pick::At).collect();
    Step::Wait { picks, enough, fetch: false, timeout: None }
}

/// The oracle checks that no `wait` returns a task that runs later.
#[test]
fn a_drivers_wait_for_a_stalled_task_fails_and_succeeds_once_the_lender_is_back() {
    for seconds in [15, 40] {
        let steps = [submit(anywhere(), &[0], &[]), finish(1), sleep(seconds as f32), finish(1)];
        lender_pauses(seconds, &steps).check(|report| {
            saw(report, "wait: failed", 1..=1);
            all_ran(report);
        });
    }
}

#[test]
fn a_wait_that_does_not_need_the_stalled_task_goes_on() {
    let slow = submit(Task::new([sleep(12.0)], vec![value(SMALL, &[])]), &[], &[]);
    lender_pauses(15, &[submit(anywhere(), &[0], &[]), slow, wait_for(&[1, 2], 1)]).check(|report| {
        saw(report, "wait: failed", ..1);
        saw(report, "wait: answered", 1..=1);
    });
}

#[test]
fn a_poll_neither_fails_on_a_stalled_task_nor_returns_it() {
    let poll =
        Step::Poll { picks: vec![Pick::At(1)], timeout: Duration::ZERO, pause: Duration::from_secs(1) };
    lender_pauses(40, &[submit(anywhere(), &[0], &[]), poll]).check(|report| {
        saw(report, "wait: failed", ..1);
        assert!(report.took > Duration::from_secs(40));
    });
}

/// From seeds 49322 and 98187, in which the parent waited for an hour, and its reader was told nothing.
#[test]
fn the_reader_of_a_task_that_waits_for_a_stalled_child_is_told_in_time() {
    let parent = task_on(1, [submit(anywhere(), &[0], &[]), finish(1)], value(SMALL, &[]));
    let told = Step::Peek(vec![Pick::At(1)], Duration::from_secs(10));
    lender_pauses(400, &[submit(parent, &[], &[0]), told, sleep(420.0), get(1)]).check(|report| {
        saw(report, "get: expired", ..1);
        saw(report, "wait: failed", 1..);
        saw(report, "get: values", 1..);
    });
}

/// The limit seeds-3. The lender's task can run only after its pause, and the other driver's `wait` returns before that.
#[test]
#[should_panic(expected = "seeds-3")]
fn a_wait_returns_no_task_of_a_silent_owner_that_runs_later() {
    let lender = [submit(task_on(2, [], value(SMALL, &[])), &[], &[]), publish(0), sleep(60.0)];
    let mut script = Script::new(2, [sleep(1.0), Step::Load(0), finish(0), Step::Leave]).driver(lender);
    script.0.nodes[2].starts_after = Duration::from_secs(5);
    let story =
        tenure_sim::replay(&script.at(2.0, Fault::Pause(Place::Node(3), Duration::from_secs(15))).0).story;
    let first = |text: &str| story.all().position(|line| line.contains(text)).expect("it happens");
    assert!(
        first("Run(Assignment") < first("ready: [0]"),
        "seeds-3: the wait returned before the task had run"
    );
}
