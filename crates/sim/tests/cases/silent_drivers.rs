//! A driver that stalls or is cut off: its grace period, what is kept after its verdict, and what other jobs are told.

use std::ops::RangeInclusive;
use std::time::Duration;

use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Folder, Part, Pick, Place, Slot, Step, Task};
use tenure_sim::{Exemption, Report, replay};

use crate::script::*;

#[derive(Clone, Copy)]
enum Silence {
    Stall,
    Cut,
    Reject,
}

const SILENCES: [Silence; 3] = [Silence::Stall, Silence::Cut, Silence::Reject];

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

impl Script {
    fn silence(self, how: Silence, slot: Slot, at: f32, span: f32) -> Self {
        let (place, span) = (Place::Node(slot), seconds(span));
        match how {
            Silence::Stall => self.at(at, Fault::Pause(place, span)),
            Silence::Reject => self.at(at, Fault::Reject(slot, span)),
            Silence::Cut => self
                .at(at, Fault::Cut { from: Some(place), to: None, span })
                .at(at, Fault::Cut { from: None, to: Some(place), span }),
        }
    }
}

/// By 2 s the driver has a result on each of nodes 1 to 3, each the end of a chain of two. They are in places 1, 3 and 5.
fn with_results(then: impl Into<Vec<Step>>) -> Script {
    let chain = |slot: Slot| {
        let first = 2 * (slot - 1);
        [submit(leaf(slot), &[], &[]), submit(leaf(slot), &[first], &[]), finish(first + 1), release(first)]
    };
    Script::new(3, (1..=3).flat_map(chain).chain(then.into()).collect::<Vec<_>>())
}

/// The same, and it begins to read them at 4 s.
fn reading_results() -> Script {
    with_results([sleep(4.0), Step::Get([1, 3, 5].map(Pick::At).into())])
}

fn loses_nothing(script: Script) {
    script.check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "error", ..1);
    });
}

/// Only the task that reads the driver's value may give up on it, at most this often, and only that task runs again.
fn loses_only_a_readers_run(script: Script, most: u64) {
    script.check(|report| {
        let gave_up = report.coverage.total("get: misled");
        assert!(gave_up <= most, "{}", report.coverage);
        saw(report, "error", gave_up..=gave_up);
        saw(report, "task: run again", gave_up..=gave_up);
        saw(report, "process: killed", ..1);
    });
}

/// A job with a handle that a worker owns, tasks in flight and queued, and a worker that reads the driver's value.
fn busy_job(then_sleeps: f32) -> Script {
    let nested = task_on(1, [submit(leaf(2), &[], &[]), put(LARGE, &[])], value(SMALL, &[0, 1]));
    let reader = task_on(2, [sleep(4.0), get(0)], value(LARGE, &[]));
    let start = [submit(nested, &[], &[]), get(0), put(LARGE, &[]), submit(reader, &[], &[3])];
    let slow = (0..6).map(|_| submit(task_on(3, [sleep(2.5)], value(LARGE, &[])), &[], &[]));
    Script::new(3, start.into_iter().chain(slow).chain([sleep(then_sleeps)]).collect::<Vec<_>>())
}

#[test]
fn a_silence_of_fifteen_seconds_costs_no_finished_work_no_worker_and_no_handle() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [3.0, 7.0, 10.0, 15.0].map(|span| (how, span))) {
        loses_only_a_readers_run(busy_job(20.0).silence(how, 0, 2.0, span), u64::from(span > 8.0));
    }
}

#[test]
fn a_second_silence_has_a_grace_period_of_its_own() {
    for how in SILENCES {
        loses_only_a_readers_run(busy_job(40.0).silence(how, 0, 2.0, 15.0).silence(how, 0, 19.0, 15.0), 2);
    }
}

/// From `at` on, the driver reads a result that a worker on node 1 owns, and that takes 2 s to make.
fn reading_a_workers_handle(nodes: usize, at: f32) -> Script {
    let child = task_on(nodes, [sleep(2.0)], value(LARGE, &[]));
    let nested = task_on(1, [submit(child, &[], &[])], value(SMALL, &[0]));
    Script::new(nodes, [submit(nested, &[], &[]), get(0), sleep(at), get(1)])
}

/// The driver's read gives up this often. It reads the handle again at its end, and that is right.
fn reads_right_again(mut script: Script, times: RangeInclusive<u64>) {
    let steps = script.0.nodes[0].driver.take().expect("it is the driver's");
    script.0.nodes[0].driver = Some([&steps[..], &[sleep(20.0)]].concat().into());
    script.check(|report| {
        saw(report, "error", times.clone());
        saw(report, "task: run again", ..1);
    });
}

#[test]
fn a_read_of_a_workers_handle_gives_up_only_after_eight_seconds_of_a_cut() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [7.0, 10.0, 15.0].map(|span| (how, span))) {
        for (nodes, at) in [(1, 0.0), (3, 0.0), (3, 3.0), (3, span)] {
            let waits = if matches!(how, Silence::Stall) { 0.0 } else { span - at };
            reads_right_again(
                reading_a_workers_handle(nodes, at).silence(how, 0, 1.0, span),
                u64::from(waits >= 10.0)..=u64::from(waits >= 7.0),
            );
        }
    }
}

#[test]
fn an_owners_silence_fails_none_of_a_drivers_own_handles_while_it_hears_nobody() {
    // The way to the owner comes back last, and there is no head to vouch for it.
    let (from, to) = (Some(Place::Node(1)), Some(Place::Node(0)));
    let no_head = Fault::CrashHead { manner: Silent, restart_after: seconds(60.0), folder: Folder::Current };
    for span in [12.0, 40.0] {
        let mut script = reading_a_workers_handle(3, 0.0);
        let steps = script.0.nodes[0].driver.take().expect("it is the driver's");
        script.0.nodes[0].driver = Some([&steps[..2], &[submit(leaf(2), &[1], &[]), get(2)]].concat().into());
        let script = script.at(1.0, no_head).silence(Silence::Cut, 0, 1.0, span);
        loses_nothing(script.at(1.0, Fault::Cut { from, to, span: seconds(span + 4.0) }));
    }
}

#[test]
fn a_driver_gives_up_on_a_dead_owner_in_time_whatever_has_become_of_the_head() {
    let restart_after = seconds(60.0);
    let crash_head = |manner| Fault::CrashHead { manner, restart_after, folder: Folder::Current };
    for (nodes, head, limit) in [
        (3, crash_head(Silent), 10.0),
        (1, crash_head(Plain), 10.0),
        (1, Fault::Pause(Place::Head, restart_after), 10.0),
        // Nothing tells this from a cut.
        (1, crash_head(Silent), 10.0),
    ] {
        let mut script = reading_a_workers_handle(nodes, 0.0);
        let mut steps = script.0.nodes[0].driver.take().expect("it is the driver's").to_vec();
        steps[3] = Step::Peek(vec![Pick::At(1)], seconds(1.0 + limit));
        script.0.nodes[0].driver = Some([&steps[..], &[release(1)]].concat().into());
        let dies = Fault::CrashNode { slot: 1, manner: Silent, restart_after };
        script.at(1.0, head).at(1.0, dies).check(|report| saw(report, "error: owner lost", 1..=1));
    }
}

#[test]
fn a_firewall_that_rejects_does_not_end_a_driver_on_another_machine() {
    let script = Script::new(1, [sleep(30.0)]).driver([put(LARGE, &[]), sleep(30.0)]);
    script.silence(Silence::Reject, 2, 2.0, 15.0).check(|report| saw(report, "verdict: live", ..1));
}

#[test]
fn a_driver_that_is_killed_on_another_machine_has_no_grace_period() {
    let script = Script::new(1, [sleep(30.0)]).driver([put(LARGE, &[]), sleep(30.0)]);
    script.at(2.0, crash(2, Plain)).check(|report| saw(report, "verdict: silently dead", ..1));
}

#[test]
fn the_grace_period_outlasts_a_restart_of_the_head() {
    for (how, at) in SILENCES.into_iter().flat_map(|how| [1.5, 5.0, 9.0, 16.0].map(|at| (how, at))) {
        for folder in [Folder::Current, Folder::Empty] {
            let restart = Fault::CrashHead { manner: Plain, restart_after: seconds(1.0), folder };
            loses_only_a_readers_run(busy_job(25.0).silence(how, 0, 2.0, 15.0).at(at, restart), 1);
        }
    }
}

#[test]
fn finished_results_are_not_computed_again_after_up_to_ten_minutes() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [19.5, 22.0, 60.0, 600.0].map(|span| (how, span)))
    {
        loses_nothing(reading_results().silence(how, 0, 3.0, span));
    }
}

/// Workers on nodes 1 and 2 own a value each, and a task of the second's needs both and one of the driver's. It is not
/// done until 8 s. The driver holds only that task's result, which is in place 0 and is published.
fn with_a_workers_pending_task(then: impl Into<Vec<Step>>) -> Script {
    let wrap = task_on(1, [put(LARGE, &[]), put(LARGE, &[0])], value(SMALL, &[1]));
    let slow = submit(task_on(3, [sleep(8.0)], value(LARGE, &[])), &[], &[]);
    // Its inputs put the wrapped handle in place 0, and the handles that it carries follow.
    let last = submit(task_on(3, [get(0), get(1), get(2)], value(LARGE, &[])), &[0, 1, 2, 3], &[1, 2]);
    let nested = task_on(2, [put(LARGE, &[]), slow, last], value(SMALL, &[4]));
    let start = [submit(wrap, &[], &[]), get(0), put(LARGE, &[]), submit(nested, &[], &[1, 2]), get(3)];
    let tidy = [0, 1, 2, 3].map(release);
    Script::new(3, [&start[..], &tidy, &[Step::DropViews], &then.into()].concat())
}

#[test]
fn what_a_drivers_workers_own_outlasts_its_verdict() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [19.5, 60.0].map(|span| (how, span))) {
        for script in [with_a_workers_pending_task([sleep(span + 5.0), get(4)]), slow_to_finish(span)] {
            script.silence(how, 0, 2.0, span).check(|report| saw(report, "error", ..1));
        }
    }
}

#[test]
fn a_workers_finished_result_is_not_computed_again_after_its_drivers_verdict() {
    for how in SILENCES {
        loses_nothing(reading_a_workers_handle(3, 70.0).silence(how, 0, 4.0, 60.0));
    }
}

/// A paused driver may read the task's outcome before its own verdict. If it does not, the task runs again.
#[test]
fn a_handle_that_a_task_returned_during_its_drivers_absence_can_be_read() {
    let makers = [put(LARGE, &[]), submit(leaf(2), &[], &[])];
    for (how, make) in SILENCES.into_iter().flat_map(|how| makers.clone().map(|make| (how, make))) {
        let task = task_on(1, [make, sleep(2.0)], value(SMALL, &[0]));
        let script = Script::new(2, [submit(task, &[], &[]), sleep(50.0), get(0), get(1)]);
        script.silence(how, 0, 1.0, 40.0).check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn what_its_workers_own_outlasts_the_heads_memory_of_the_verdict() {
    let mut script = slow_to_finish(1500.0).silence(Silence::Stall, 0, 2.0, 1500.0);
    script.0.seed = 1;
    saw(&passes(&script.0), "error", ..1);
}

/// The same, but the task's node is busy until after the verdict.
fn slow_to_finish(span: f32) -> Script {
    let busy = || submit(task_on(3, [stall(0..2, 25.0)], value(SMALL, &[])), &[], &[]);
    let mut script = with_a_workers_pending_task([busy(), busy(), sleep(span + 5.0), get(4)]);
    script.0.nodes[3].resources.cpu /= 2;
    script
}

#[test]
fn what_its_workers_own_outlasts_a_verdict_that_one_of_their_nodes_hears_late() {
    for slot in 1..=3 {
        let (from, to) = (Some(Place::Head), Some(Place::Node(slot)));
        let script = slow_to_finish(40.0).silence(Silence::Stall, 0, 2.0, 40.0);
        script
            .at(19.0, Fault::Cut { from, to, span: seconds(5.0) })
            .check(|report| saw(report, "error", ..1));
    }
}

/// The oracle checks that it leaves memory within 30 s, and the disks within the hour.
#[test]
fn what_a_dead_drivers_workers_own_is_reclaimed_in_time() {
    let script = slow_to_finish(100.0).driver([sleep(100.0)]);
    script.at(2.0, crash(0, Silent)).check(|report| saw(report, "table: closed with its job", 1..));
}

#[test]
fn another_job_is_told_that_a_workers_task_will_not_run_while_its_driver_is_away() {
    let child = submit(task_on(2, [stall(0..1, 100.0)], value(LARGE, &[])), &[], &[]);
    let nested = task_on(1, [child, Step::Publish(Pick::At(0))], value(SMALL, &[0]));
    let script = Script::new(2, [submit(nested, &[], &[]), sleep(100.0)]);
    let other =
        [sleep(1.0), Step::Load(0), Step::Peek(vec![Pick::At(0)], seconds(22.0)), sleep(30.0), get(0)];
    script.driver(other).silence(Silence::Stall, 0, 2.0, 40.0).check(|report| {
        saw(report, "error: owner lost", 1..=1);
        saw(report, "get: expired", ..1);
    });
}

#[test]
fn results_outlast_two_verdicts_in_a_row() {
    for (how, between) in SILENCES.into_iter().flat_map(|how| [0.0005, 0.01, 5.0].map(|gap| (how, gap))) {
        let script = with_results([sleep(620.0)]).silence(how, 0, 3.0, 500.0);
        loses_nothing(script.silence(how, 0, 503.0 + between, 100.0));
    }
}

#[test]
fn results_outlast_a_head_that_loses_its_folder() {
    let restart = Fault::CrashHead { manner: Silent, restart_after: seconds(5.0), folder: Folder::Empty };
    for (how, at) in SILENCES.into_iter().flat_map(|how| [4.0, 18.0, 40.0].map(|at| (how, at))) {
        loses_nothing(reading_results().silence(how, 0, 3.0, 60.0).at(at, restart));
    }
}

#[test]
fn results_are_rebuilt_after_a_longer_silence() {
    reading_results().silence(Silence::Stall, 0, 3.0, 640.0).check(|report| {
        saw(report, "task: rebuilt", 6..=6);
        saw(report, "error", ..1);
    });
}

#[test]
fn only_what_was_on_a_node_that_died_meanwhile_is_rebuilt() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [15.0, 60.0].map(|span| (how, span))) {
        reading_results().silence(how, 0, 3.0, span).at(10.0, crash(2, Silent)).check(|report| {
            saw(report, "task: rebuilt", 2..=2);
            saw(report, "error", ..1);
        });
    }
}

/// The oracle checks that they have left memory within 30 s.
#[test]
fn a_dead_drivers_results_leave_memory_though_the_disk_is_full_or_slow() {
    let span = seconds(100.0);
    for fault in [Fault::FillDisk(1, span), Fault::Slow { slot: 1, part: Part::Disk, factor: 1_000, span }] {
        with_results([sleep(100.0)]).at(2.5, fault).at(3.0, crash(0, Silent)).check(|_| {});
    }
}

#[test]
fn a_driver_is_told_of_the_results_that_did_not_fit_on_a_disk() {
    let script = with_results([sleep(100.0), submit(leaf(1), &[1], &[]), finish(6)]);
    script.at(2.5, Fault::FillDisk(1, seconds(50.0))).silence(Silence::Stall, 0, 3.0, 40.0).check(|report| {
        saw(report, "task: rebuilt", 2..=2);
        saw(report, "error", ..1);
    });
}

#[test]
fn a_silent_drivers_results_give_up_the_disk_to_another_job() {
    let mut other = vec![sleep(40.0)];
    other.extend((0..3).flat_map(|place| [submit(leaf(1), &[], &[]), finish(place)]));
    let mut script = with_results([sleep(100.0)]).driver(other).silence(Silence::Stall, 0, 3.0, 80.0);
    (script.0.nodes[1].store_bytes, script.0.nodes[1].disk_bytes) = (5 * LARGE / 2, 3 * LARGE / 2);
    script.check(|report| {
        saw(report, "disk: full", 1..);
        saw(report, "task: rebuilt", 2..=2);
        saw(report, "error", ..1);
    });
}

/// The driver in slot 0 borrows a value of the one in slot 3, which goes silent at 2 s. From 3 s on it does `then`.
fn borrower(then: impl Into<Vec<Step>>) -> Script {
    let steps = [&[sleep(1.0), Step::Load(0), sleep(2.0)], &then.into()[..]].concat();
    Script::new(2, steps).driver([put(LARGE, &[]), publish(0), sleep(60.0)])
}

/// It must have failed 10 s into the silence.
fn fails_in_time(task: Task, inputs: &[usize], carried: &[usize]) -> [Step; 4] {
    [submit(task, inputs, carried), Step::Peek(vec![Pick::At(1)], seconds(8.5)), release(0), release(1)]
}

#[test]
fn tasks_of_other_jobs_fail_in_time_without_a_verdict() {
    let reader = task_on(1, [get(0)], value(SMALL, &[]));
    for (steps, reads) in [(fails_in_time(leaf(1), &[0], &[]), 0), (fails_in_time(reader, &[], &[0]), 1)] {
        let script = || borrower(steps.clone());
        let (dies, stalls) =
            (script().at(2.0, crash(3, Silent)), script().silence(Silence::Stall, 3, 2.0, 15.0));
        // A task's own read is void, and is made once more when the driver is back or has had its verdict.
        for (script, errors) in [(dies, 1 + 2 * reads), (stalls, 1 + reads)] {
            script.check(|report| {
                saw(report, "get: expired", ..1);
                saw(report, "error", errors..=errors);
                saw(report, "task: run again", reads..=reads);
            });
        }
    }
}

/// The head reports the silence, and goes just before the task begins. No newer report will come.
#[test]
fn another_jobs_task_fails_in_time_on_a_heads_last_report() {
    let no_head = Fault::CrashHead { manner: Silent, restart_after: seconds(30.0), folder: Folder::Current };
    let reader = Task::new([get(0)], vec![value(SMALL, &[])]);
    let script = borrower([&[sleep(7.3)], &fails_in_time(reader, &[], &[0])[..]].concat());
    script.at(2.0, crash(3, Silent)).at(10.0, no_head).check(|report| saw(report, "get: expired", ..1));
}

/// With no word from the head, it would fail only after eight seconds.
#[test]
fn the_heads_report_of_a_silence_fails_another_jobs_task_sooner() {
    let peek = Step::Peek(vec![Pick::At(1)], seconds(7.0));
    let script = borrower([submit(leaf(1), &[0], &[]), peek, release(0), release(1)]);
    script.at(2.0, crash(3, Silent)).check(|report| {
        saw(report, "get: expired", ..1);
        saw(report, "error", 1..=1);
    });
}

#[test]
fn a_borrower_that_was_told_of_a_loss_can_read_once_the_driver_is_back() {
    let peek = Step::Peek(vec![Pick::At(0)], seconds(8.5));
    borrower([peek, sleep(15.0), get(0), release(0)]).silence(Silence::Stall, 3, 2.0, 15.0).check(|report| {
        saw(report, "error: owner lost", 1..=1);
        saw(report, "get: values", 1..);
        saw(report, "verdict: live", ..1);
    });
}

#[test]
fn a_driver_that_is_cut_off_is_told_in_time_that_another_driver_has_died() {
    let peek = Step::Peek(vec![Pick::At(0)], seconds(9.0));
    let script = borrower([peek, release(0)]).at(2.0, crash(3, Silent)).silence(Silence::Cut, 0, 4.0, 15.0);
    script.check(|report| saw(report, "error: owner lost", 1..=1));
}

#[test]
fn a_driver_that_has_been_cut_off_reads_another_drivers_value_at_once() {
    loses_nothing(borrower([sleep(12.0), get(0), release(0)]).silence(Silence::Cut, 0, 3.0, 12.0));
}

#[test]
fn a_load_gives_up_in_its_owners_silence_and_succeeds_after_it() {
    for (how, (span, verdicts)) in SILENCES.into_iter().flat_map(|how| [(how, (15.0, 0)), (how, (30.0, 1))]) {
        let script =
            borrower([release(0), sleep(1.0), Step::Load(0), sleep(35.0), Step::Load(0), get(1), release(1)]);
        script.silence(how, 3, 3.5, span).check(|report| {
            saw(report, "hold: name's owner lost", 1..=1);
            saw(report, "verdict: live", verdicts..=verdicts);
            saw(report, "get: values", 1..);
            saw(report, "error", 1..=1);
        });
    }
}

/// The first attempt returns no handle. Its reader is told so for as long as the silence lasts.
#[test]
fn a_task_whose_load_has_given_up_runs_again_once_the_owner_is_back() {
    for how in SILENCES {
        let loader = submit(task_on(1, [Step::Load(0)], value(SMALL, &[0])), &[], &[]);
        let steps = [sleep(3.0), loader, sleep(20.0), get(0), get(1)];
        let script = Script::new(2, steps).driver([put(LARGE, &[]), publish(0), sleep(60.0)]);
        script.silence(how, 3, 2.0, 15.0).check(|report| {
            saw(report, "hold: name's owner lost", 1..=1);
            saw(report, "task: run again", 1..=1);
        });
    }
}

#[test]
fn a_task_that_carries_a_freed_name_runs_though_the_name_was_loaded_during_a_silence() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [15.0, 30.0].map(|span| (how, span))) {
        let carry = || submit(task_on(1, [sleep(0.2)], value(SMALL, &[0])), &[], &[0]);
        let steps = [sleep(4.0), Step::Load(0), carry(), sleep(35.0), carry(), get(1), get(2)];
        let releases = (0..5).map(release);
        let script = Script::new(1, steps.into_iter().chain(releases).collect::<Vec<_>>());
        let owner = [put(LARGE, &[]), publish(0), release(0), sleep(60.0)];
        script.driver(owner).silence(how, 2, 2.0, span).check(|report| {
            saw(report, "get: values", 2..);
            saw(report, "error", 1..=1);
            saw(report, "hold: name's owner lost", 1..=1);
            saw(report, "message: holder killed as too late", ..1);
        });
    }
}

/// The lender is silent from 2 s, so the task's node cannot be listed. The task returns at 3.5 s, and its own driver is
/// silent from 5 s until after its verdict.
fn returning_behind_two_silences(task: Task, how: Silence, lender_span: f32) -> Script {
    let steps = [submit(task, &[], &[0]), sleep(70.0), get(1), get(0), release(0), release(1)];
    let mut script = borrower(steps);
    script.0.nodes[3].driver =
        Some([put(LARGE, &[]), publish(0), sleep(1.5), release(0), sleep(100.0)].into());
    script.silence(how, 3, 2.0, lender_span).silence(how, 0, 5.0, 30.0)
}

#[test]
fn a_task_that_has_returned_a_silent_lenders_handle_outlasts_its_drivers_verdict() {
    let cases = [(10.0, value(SMALL, &[0])), (28.0, value(LARGE, &[])), (50.0, value(LARGE, &[0]))];
    for (how, (span, output)) in SILENCES.into_iter().flat_map(|how| cases.clone().map(|case| (how, case))) {
        loses_nothing(returning_behind_two_silences(task_on(1, [sleep(0.5)], output), how, span));
    }
}

#[test]
fn a_withheld_output_is_not_used_if_nothing_has_held_a_handle_inside_it() {
    let task = task_on(1, [put(LARGE, &[]), sleep(0.5)], value(SMALL, &[0, 1]));
    returning_behind_two_silences(task, Silence::Cut, 28.0).check(|report| saw(report, "error", ..1));
}

/// The first attempt's node pauses, so a second starts on node 2, and returns. The first is ended by the driver's verdict.
#[test]
fn a_withheld_output_is_not_used_if_another_attempt_was_stopped_part_way() {
    let task = Task::new([stall(0..1, 60.0)], vec![value(SMALL, &[0])]);
    let mut script = borrower([submit(task, &[], &[0]), sleep(70.0), get(1), release(0), release(1)]);
    script.0.nodes[2].starts_after = seconds(3.5);
    let script = script.silence(Silence::Stall, 3, 2.0, 50.0).silence(Silence::Stall, 1, 4.0, 3.0);
    script.silence(Silence::Cut, 0, 9.0, 30.0).check(|report| saw(report, "task: run again", 2..=2));
}

#[test]
fn a_task_that_has_returned_its_own_handle_too_outlasts_its_drivers_verdict() {
    let task = task_on(1, [put(LARGE, &[]), sleep(0.5)], value(SMALL, &[0, 1]));
    for (how, span) in SILENCES.into_iter().flat_map(|how| [10.0, 28.0, 50.0].map(|span| (how, span))) {
        loses_nothing(returning_behind_two_silences(task.clone(), how, span));
    }
}

#[test]
fn so_does_one_that_has_returned_a_handle_of_its_childs() {
    let child = task_on(2, [put(LARGE, &[])], value(SMALL, &[0]));
    let task = task_on(1, [submit(child, &[], &[]), get(1), sleep(0.4)], value(SMALL, &[0, 2]));
    for how in SILENCES {
        loses_nothing(returning_behind_two_silences(task.clone(), how, 28.0));
    }
}

/// The task also loads the name of a driver in slot 4, which lets go this long after it has published that.
fn returning_a_third_drivers_handle(how: Silence, keeps_for: f32) -> Script {
    let task = task_on(1, [Step::Load(0), sleep(0.5)], value(SMALL, &[0, 1]));
    let third = [sleep(2.0), put(LARGE, &[]), publish(0), sleep(keeps_for), release(0), sleep(100.0)];
    returning_behind_two_silences(task, how, 28.0).driver(third)
}

#[test]
fn a_task_that_has_returned_a_third_drivers_handle_outlasts_its_drivers_verdict() {
    for (how, keeps_for) in SILENCES.into_iter().flat_map(|how| [(how, 100.0), (how, 5.0)]) {
        loses_nothing(returning_a_third_drivers_handle(how, keeps_for));
    }
}

/// Its verdict comes before the task's driver is back, or while that waits to be listed. In a few timings the task's driver
/// reads the outcome itself before it hears its own verdict, and then has no use for the withheld one.
#[test]
fn a_withheld_output_is_not_used_if_that_third_driver_has_a_verdict_too() {
    for silent_from in [10.0, 30.0] {
        let script = returning_a_third_drivers_handle(Silence::Cut, 100.0);
        script.silence(Silence::Stall, 4, silent_from, 35.0).in_each_timing(|plan| {
            let report = passes(plan);
            if report.coverage.total("task: run again") > 0
                || !reads_outcome_before_own_verdict(&replay(plan))
            {
                // The second run loads the name again, and is discarded if the third driver is still silent.
                let repeats = 1 + report.coverage.total("hold: name's owner lost");
                saw(&report, "task: run again", repeats..=repeats);
            }
            saw(&report, "error: freed", ..1);
        });
    }
}

/// Whether the task's driver, which is node 1, received the outcome itself before it gave up its first incarnation.
fn reads_outcome_before_own_verdict(report: &Report) -> bool {
    let drivers = report.story.all().filter(|line| line.contains(" node 1 "));
    let mut first_life =
        drivers.take_while(|line| !line.contains("-> Forget(Incarnation { node: NodeId(1),"));
    first_life.any(|line| line.contains("<- 2/0 Ended { attempt: AttemptId(1), outcome: Returned"))
}

/// What is left of K20.
#[test]
#[should_panic(expected = "\"task: run again\" in")]
fn a_task_that_has_returned_outlasts_three_silent_drivers() {
    loses_nothing(returning_a_third_drivers_handle(Silence::Cut, 100.0).silence(
        Silence::Stall,
        4,
        10.0,
        35.0,
    ));
}

#[test]
fn a_withheld_output_is_not_used_if_the_worker_that_owns_a_handle_inside_it_has_died() {
    let task = task_on(1, [put(LARGE, &[]), sleep(0.5)], value(SMALL, &[0, 1]));
    for (at, death) in [(10.0, Fault::CrashWorker(1)), (28.0, crash(1, Plain)), (33.0, crash(1, Silent))] {
        returning_behind_two_silences(task.clone(), Silence::Cut, 28.0).at(at, death).check(|report| {
            saw(report, "task: run again", 1..=1);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_withheld_output_serves_the_next_task_and_is_made_again_if_its_node_has_died() {
    for (how, dies) in SILENCES.into_iter().flat_map(|how| [(how, false), (how, true)]) {
        let carry = submit(task_on(1, [sleep(0.5)], value(LARGE, &[0])), &[], &[0]);
        let steps = [carry, submit(leaf(1), &[1], &[]), sleep(70.0), get(2), get(1)];
        let script = borrower(steps).silence(how, 3, 2.0, 28.0).silence(how, 0, 5.0, 30.0);
        let script = if dies { script.at(25.0, crash(1, Silent)) } else { script };
        script.check(|report| saw(report, "task: run again", u64::from(dies)..=u64::from(dies)));
    }
}

/// The driver in slot 3 frees a result whose name it has published, and is then silent from 2 s to 32 s.
fn with_a_freed_name(how: Silence, steps: impl Into<Vec<Step>>) -> Script {
    let owner = [put(LARGE, &[]), publish(0), release(0), sleep(80.0)];
    Script::new(2, steps).driver(owner).silence(how, 3, 2.0, 30.0)
}

#[test]
fn a_freed_name_that_a_task_loads_during_its_owners_silence_gives_no_handle() {
    // The task loads the name before the verdict or after it. Its node may be gone by the time the owner is back.
    for (how, wait) in SILENCES.into_iter().flat_map(|how| [(how, 4.0), (how, 24.0)]) {
        let loader = submit(task_on(1, [Step::Load(0)], value(SMALL, &[0])), &[], &[]);
        let steps = [sleep(wait), loader, get(0), sleep(30.0), get(1), release(0), release(1)];
        let script = || with_a_freed_name(how, steps.clone());
        for script in [script(), script().at(28.0, crash(1, Plain))] {
            script.check(|report| {
                saw(report, "hold: name's owner lost", 1..);
                saw(report, "error: freed", ..1);
            });
        }
    }
}

#[test]
fn nor_does_one_that_a_driver_loads_and_puts_in_a_value() {
    let wrap = [sleep(24.0), Step::Load(0), put(SMALL, &[0]), publish(1), sleep(3.0), release(0), release(1)];
    let unwrap = [sleep(25.0), Step::Load(0), get(0), release(0), sleep(30.0), get(1), release(1)];
    for how in SILENCES {
        let script = with_a_freed_name(how, unwrap.clone()).driver([&wrap[..], &[sleep(40.0)]].concat());
        script.check(|report| {
            saw(report, "hold: name's owner lost", 1..);
            saw(report, "error: freed", ..1);
        });
    }
}

/// The simulated client checks the reason that it is given.
#[test]
fn a_freed_name_is_refused_as_freed_once_its_owner_is_back() {
    with_a_freed_name(Silence::Stall, [sleep(50.0), Step::Load(0)])
        .check(|report| saw(report, "hold: name refused", 1..=1));
}

/// The oracle checks that the value has left memory within 30 s.
#[test]
fn what_a_dead_driver_borrowed_is_reclaimed_in_time_even_if_the_head_goes_during_the_grace_period() {
    let lend = [put(LARGE, &[]), publish(0), sleep(2.0), release(0), sleep(100.0)];
    let script = || {
        Script::new(2, [sleep(1.0), Step::Load(0), sleep(100.0)])
            .driver(lend.clone())
            .at(3.0, crash(0, Silent))
    };
    // The value goes to disk, and so does its mirror.
    script().check(|report| saw(report, "disk: spilled", 2..=2));
    for at in [8.0, 15.0, 21.4] {
        let no_head =
            Fault::CrashHead { manner: Silent, restart_after: seconds(60.0), folder: Folder::Current };
        script().at(at, no_head).check(|report| saw(report, "disk: spilled", 2..=2));
    }
}

#[test]
fn a_driver_in_its_grace_period_does_not_put_the_head_in_a_minority() {
    let script = Script::new(1, [sleep(40.0)]).driver([sleep(40.0)]);
    let dies = Fault::CrashNode { slot: 1, manner: Silent, restart_after: seconds(60.0) };
    script
        .at(1.0, crash(2, Silent))
        .at(8.0, dies)
        .check(|report| saw(report, "verdict: silently dead", 2..=2));
}

/// The oracle checks that the rebuild does not wait.
#[test]
fn a_driver_that_has_no_head_does_not_take_its_only_nodes_death_for_a_cut() {
    let anywhere = Task::new([], vec![value(LARGE, &[])]);
    let mut script = Script::new(2, [submit(anywhere, &[], &[]), finish(0), sleep(8.0), get(0)]);
    script.0.nodes[2].starts_after = seconds(2.0);
    let no_head = Fault::CrashHead { manner: Silent, restart_after: seconds(60.0), folder: Folder::Current };
    let dies = Fault::CrashNode { slot: 1, manner: Silent, restart_after: seconds(60.0) };
    script
        .at(4.0, no_head)
        .at(5.0, dies)
        .check(|report| assert!(report.took < seconds(13.0), "{:?}", report.took));
}

#[test]
fn the_workers_of_drivers_that_leave_the_head_in_a_minority_are_ended_after_both_waits() {
    let reader = submit(task_on(1, [sleep(3.0), get(0)], value(SMALL, &[])), &[], &[0]);
    let sleeper = submit(task_on(1, [sleep(400.0)], value(SMALL, &[])), &[], &[]);
    Script::new(1, [put(LARGE, &[]), reader, sleeper, get(1)])
        .driver([sleep(10.0)])
        .at(2.0, crash(0, Silent))
        .at(2.0, crash(2, Silent))
        .check(|report| {
            saw(report, "error: owner lost", 1..=1);
            saw(report, "process: killed", 1..=1);
        });
}

#[test]
fn a_dead_drivers_task_waits_until_its_submitter_hears_the_verdict() {
    let parent = task_on(1, [sleep(2.1), submit(leaf(2), &[], &[]), get(0)], value(SMALL, &[]));
    Script::new(2, [submit(parent, &[], &[]), get(0)])
        .at(1.0, Fault::Cut { from: Some(Place::Head), to: Some(Place::Node(1)), span: seconds(30.0) })
        .at(2.0, crash(0, Plain))
        .check(|report| assert!(report.exemptions.contains_key(&Exemption::TaskAwaitsVerdict)));
}

/// Each driver runs a chain on nodes 1 to 3, and keeps reading the other's value. The cut is round both of them.
#[test]
fn two_drivers_that_are_cut_off_together_repeat_no_work() {
    let job = |other: usize| {
        let meet = [put(SMALL, &[]), publish(0), sleep(0.5), Step::Load(other)];
        let link = || Task::new([sleep(0.2)], vec![value(LARGE, &[])]);
        let chain = (2..22).map(|place| submit(link(), &[place - 1][..usize::from(place > 2)], &[]));
        let polls = (0..60).flat_map(|_| [Step::Peek(vec![Pick::At(1)], seconds(1.0)), sleep(0.2)]);
        meet.into_iter().chain(chain).chain(polls).chain([get(21), sleep(10.0)]).collect::<Vec<_>>()
    };
    let mut second = job(0);
    second.insert(0, sleep(0.3));
    for span in [3.0, 7.0] {
        let mut script = Script::new(3, job(1)).driver(second.clone());
        for driver in [0, 4].map(Place::Node) {
            for other in [Place::Head, Place::Node(1), Place::Node(2), Place::Node(3)] {
                for (from, to) in [(Some(driver), Some(other)), (Some(other), Some(driver))] {
                    script = script.at(2.5, Fault::Cut { from, to, span: seconds(span) });
                }
            }
        }
        loses_nothing(script);
    }
}

/// The driver runs three chains on its nodes, and is cut off from all of those. It always reaches the head.
fn hearing_only_the_head(nodes: usize, span: f32, is_head_cut_off: bool) -> Script {
    let link = || Task::new([sleep(0.2)], vec![value(LARGE, &[])]);
    let chains = (0..60usize).map(|place| submit(link(), place.checked_sub(3).as_slice(), &[]));
    let steps = chains.chain([sleep(2.6), Step::Get((0..60).map(Pick::At).collect())]);
    let mut script = Script::new(nodes, steps.collect::<Vec<_>>());
    for &inside in &[Place::Node(0), Place::Head][..1 + usize::from(is_head_cut_off)] {
        for node in (1..=nodes).map(Place::Node) {
            for (from, to) in [(Some(inside), Some(node)), (Some(node), Some(inside))] {
                script = script.at(2.5, Fault::Cut { from, to, span: seconds(span) });
            }
        }
    }
    script
}

#[test]
fn a_driver_that_hears_only_the_head_repeats_no_work() {
    for (span, is_head_cut_off) in [(2.0, true), (7.0, true), (15.0, true), (7.0, false)] {
        hearing_only_the_head(4, span, is_head_cut_off).check(|report| {
            for what in ["task: run again", "task: rebuilt", "error"] {
                saw(report, what, ..1);
            }
        });
    }
}

/// If four die, the head is in a minority, and gives no verdict. The only node's death has one.
#[test]
fn a_driver_that_hears_only_the_head_soon_rebuilds_on_a_new_node_if_all_have_died() {
    for (nodes, joins) in [(1, 4.0), (1, 60.0), (4, 4.0), (4, 60.0)] {
        let anywhere = Task::new([], vec![value(LARGE, &[])]);
        let mut script = Script::new(nodes + 1, [submit(anywhere, &[], &[]), finish(0), sleep(3.0), get(0)]);
        script.0.nodes[nodes + 1].starts_after = seconds(joins);
        for slot in 1..=nodes {
            script = script.at(2.0, Fault::CrashNode { slot, manner: Silent, restart_after: seconds(100.0) });
        }
        script.check(|report| assert!(report.took < seconds(joins + 7.0), "{nodes}: {:?}", report.took));
    }
}

/// The head is in a minority, and gives no verdict. Between the answers of the last node, the driver hears only the head.
#[test]
fn a_node_that_is_slow_to_answer_takes_over_the_work_of_the_dead() {
    let task = submit(Task::new([stall(0..1, 10.0)], vec![value(SMALL, &[])]), &[], &[]);
    let steps = [vec![sleep(8.0)], vec![task; 8], (0..8).map(get).collect()].concat();
    let swamp = Fault::Swamp { place: Place::Node(4), round: seconds(1.2), span: seconds(200.0) };
    let mut script = Script::new(4, steps).at(15.0, swamp);
    for slot in 1..4 {
        script = script.at(16.0, Fault::CrashNode { slot, manner: Silent, restart_after: seconds(100.0) });
    }
    script.check(|report| assert!(report.took < seconds(28.0), "{:?}", report.took));
}

/// The load gives up after 8 s. The owner lets go after that, while it is cut off or as it wakes.
#[test]
fn a_name_that_was_loaded_during_a_silence_leaves_no_handle_to_be_freed() {
    for (how, span) in SILENCES.into_iter().flat_map(|how| [12.0, 30.0].map(|span| (how, span))) {
        let makers = [vec![put(LARGE, &[])], vec![submit(leaf(1), &[], &[]), finish(0)]];
        for make in makers {
            let owner = [make, vec![publish(0), sleep(12.0), release(0), sleep(80.0)]].concat();
            let script = Script::new(2, [sleep(3.0), Step::Load(0), sleep(45.0), get(0)]).driver(owner);
            script.silence(how, 3, 2.0, span).check(|report| {
                saw(report, "hold: name's owner lost", 1..=1);
                saw(report, "error", 1..=1);
            });
        }
    }
}

#[test]
fn a_name_that_nobody_loaded_during_a_silence_is_freed_soon_after_it() {
    for how in SILENCES {
        let owner = [put(LARGE, &[]), publish(0), sleep(10.0), release(0), sleep(80.0)];
        let script = Script::new(2, [sleep(23.0), Step::Load(0)]).driver(owner);
        script.silence(how, 3, 2.0, 12.0).check(|report| saw(report, "hold: name refused", 1..));
    }
}

#[test]
fn a_task_that_polls_its_dead_drivers_handle_is_told_in_time() {
    let is_told = |timeout: u64| {
        let polls = (0..10 / timeout).map(|_| Step::Peek(vec![Pick::At(0)], seconds(timeout as f32)));
        let steps: Vec<_> = [sleep(4.0)].into_iter().chain(polls).chain([sleep(60.0)]).collect();
        let driver = [put(LARGE, &[]), submit(task_on(1, steps, value(SMALL, &[])), &[], &[0]), get(1)];
        let script = Script::new(2, [sleep(30.0)]).driver(driver).at(3.0, crash(3, Silent));
        passes(&script.0).coverage.total("error") > 0
    };
    assert!(is_told(10));
    assert!(is_told(1), "T8: every read for 10 s only timed out");
}

/// A worker of the driver in slot 3 publishes a result that needs the driver's value. The driver in slot 0 reads it for 10 s.
fn reading_what_needs_another_jobs_driver(child: Step) -> Script {
    let steps = [sleep(3.0), child, submit(leaf(2), &[1], &[]), publish(2), sleep(25.0), get(2)];
    let parent = submit(task_on(1, steps, value(SMALL, &[])), &[], &[0]);
    Script::new(2, [sleep(4.5), Step::Load(0), Step::Peek(vec![Pick::At(0)], seconds(9.0)), release(0)])
        .driver([put(LARGE, &[]), parent, get(1)])
}

#[test]
fn another_job_is_told_in_time_that_a_workers_task_needs_its_silent_drivers_value() {
    let no_head = Fault::CrashHead { manner: Plain, restart_after: seconds(15.0), folder: Folder::Current };
    let reader = task_on(2, [get(0)], value(SMALL, &[]));
    for (child, reads) in [(submit(leaf(2), &[0], &[]), 0), (submit(reader, &[], &[0]), 1)] {
        let script = || reading_what_needs_another_jobs_driver(child.clone());
        let (dead, paused) =
            (|| script().at(2.0, crash(3, Silent)), script().silence(Silence::Stall, 3, 2.0, 14.0));
        for script in [dead(), dead().at(2.0, no_head), paused] {
            script.check(|report| saw(report, "error", 1 + reads..=1 + reads));
        }
        script().silence(Silence::Stall, 3, 2.0, 7.0).check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn another_jobs_task_outlasts_the_silence_of_the_driver_that_its_input_needs() {
    let steps = [sleep(3.0), submit(leaf(2), &[0], &[]), publish(1), sleep(45.0), get(1)];
    let parent = submit(task_on(1, steps, value(SMALL, &[])), &[], &[0]);
    for (how, span) in SILENCES.into_iter().flat_map(|how| [9.0, 14.0].map(|span| (how, span))) {
        Script::new(2, [sleep(4.5), Step::Load(0), submit(leaf(2), &[0], &[]), sleep(25.0), get(1)])
            .driver([put(LARGE, &[]), parent.clone(), get(1)])
            .silence(how, 3, 2.0, span)
            .check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn a_withheld_output_breaks_no_rule_if_its_childs_worker_or_node_dies() {
    let child = task_on(2, [put(LARGE, &[])], value(SMALL, &[0]));
    let task = task_on(1, [submit(child, &[], &[]), get(1), sleep(0.4)], value(SMALL, &[0, 2]));
    for at in [10.0, 28.0, 33.0] {
        for death in [Fault::CrashWorker(2), crash(2, Silent)] {
            returning_behind_two_silences(task.clone(), Silence::Cut, 28.0).at(at, death).check(|_| {});
        }
    }
}
