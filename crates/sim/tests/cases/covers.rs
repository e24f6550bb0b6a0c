//! A hold must stand though, for a while, its holder and its owner cannot talk.

use std::time::Duration;

use tenure_sim::Report;
use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Folder, Pick, Place, Step};

use crate::script::*;

/// A thread on node 2 is handed the driver's handle by a thread on node 1, which is then the only holder.
fn cut_off_for(seconds: u64) -> Script {
    let last = task_on(2, [fork(&[0], [sleep(25.0), get(0)])], value(SMALL, &[]));
    let middle: [Step; 3] = [sleep(1.0), submit(last, &[], &[0]), sleep(100.0)];
    let lend = submit(task_on(1, [fork(&[0], middle)], value(SMALL, &[])), &[], &[0]);
    let (from, to) = (Some(Place::Node(2)), Some(Place::Node(0)));
    Script::new(2, [put(LARGE, &[]), lend, release(0), release(1)])
        .at(0.5, Fault::Cut { from, to, span: Duration::from_secs(seconds) })
        .at(2.0, crash(1, Plain))
}

#[test]
fn a_holder_that_is_listed_within_the_slack_reads_the_value() {
    cut_off_for(6).check(|report| {
        saw(report, "get: values", 1..=1);
        saw(report, "process: killed", ..1);
    });
}

#[test]
fn a_holder_that_is_too_late_is_killed_before_it_sees_the_gap() {
    cut_off_for(20).check(|report| {
        saw(report, "message: refused", 1..=1);
        saw(report, "process: killed", 1..=1);
        saw(report, "error", ..1);
    });
}

/// After this task, the node will for a moment start others though it cannot be heard.
fn grant_lease(slot: usize) -> Step {
    submit(task_on(slot, [], value(SMALL, &[])), &[], &[])
}

#[test]
fn an_attempt_that_dies_unlisted_still_covers_those_to_whom_it_lent() {
    let last = task_on(2, [fork(&[0], [sleep(25.0), get(0)])], value(SMALL, &[]));
    let lend = submit(task_on(1, [submit(last, &[], &[0]), sleep(100.0)], value(SMALL, &[])), &[], &[0]);
    let cancel = Step::Cancel { pick: Pick::At(2), force: false, recursive: false };
    let cut = |slot| Fault::Cut {
        from: Some(Place::Node(slot)),
        to: Some(Place::Node(0)),
        span: Duration::from_secs(8),
    };
    let steps = [put(LARGE, &[]), grant_lease(1), sleep(1.0), lend, release(0), sleep(0.5), cancel];
    Script::new(2, [&steps[..], &[1, 2].map(release)].concat())
        .at(0.5, cut(1))
        .at(0.5, cut(2))
        .at(2.0, crash(1, Plain))
        .check(|report| {
            saw(report, "get: values", 1..=1);
            saw(report, "process: killed", ..1);
        });
}

#[test]
fn a_value_is_held_until_its_reader_is_listed_for_the_handle_inside() {
    let unpack = task_on(1, [get(0), fork(&[1], [sleep(10.0), get(0)])], value(SMALL, &[]));
    let wrap = [sleep(0.5), Step::Load(0), put(SMALL, &[0]), submit(unpack, &[], &[1])];
    let (from, to) = (Some(Place::Node(1)), Some(Place::Node(2)));
    Script::new(1, [&wrap[..], &[release(0), release(1), release(2)]].concat())
        .driver([put(LARGE, &[]), publish(0), sleep(1.0), release(0), sleep(20.0)])
        .at(0.1, Fault::Cut { from, to, span: Duration::from_secs(5) })
        .check(|report| saw(report, "get: values", 2..=2));
}

#[test]
fn a_loan_stands_if_its_driver_is_back_within_the_slack() {
    let script = |later| {
        Script::new(1, [sleep(0.5), Step::Load(0), sleep(30.0 + later), get(0), release(0)])
            .driver([put(LARGE, &[]), publish(0), sleep(1.0), release(0), sleep(40.0 + later)])
            .at(2.0, Fault::Pause(Place::Node(2), Duration::from_secs_f32(8.0 + later)))
    };
    for script in with_either_driver(2, script) {
        script.check(|report| {
            saw(report, "verdict: live driver", 1..=1);
            saw(report, "get: values", 1..=1);
        });
    }
}

#[test]
fn a_name_that_is_freed_while_the_driver_that_loads_it_is_cut_off_is_refused() {
    let span = Duration::from_secs(25);
    Script::new(1, [sleep(2.0), Step::Load(0), sleep(40.0), get(0)])
        .driver([put(LARGE, &[]), publish(0), sleep(15.0), release(0), sleep(60.0)])
        .at(1.0, Fault::Cut { from: Some(Place::Node(0)), to: None, span })
        .check(|report| {
            saw(report, "hold: name refused", 1..=1);
            saw(report, "hold: name's owner lost", ..1);
            saw(report, "error", ..1);
            saw(report, "get: values", ..1);
        });
}

#[test]
fn a_silent_driver_can_still_read_a_third_owners_handle_inside_what_it_borrowed() {
    let wrap = [sleep(0.5), Step::Load(0), put(SMALL, &[0]), publish(1), sleep(2.0), release(0), release(1)];
    Script::new(1, [sleep(1.0), Step::Load(0), sleep(60.0), get(0), get(1), release(0), release(1)])
        .driver([&wrap[..], &[sleep(90.0)]].concat())
        .driver([put(LARGE, &[]), publish(0), sleep(2.0), release(0), sleep(90.0)])
        .at(3.0, Fault::Pause(Place::Node(0), Duration::from_secs(40)))
        .check(|report| saw(report, "get: values", 2..=2));
}

#[test]
fn a_driver_that_is_too_late_for_the_handle_inside_a_value_is_never_given_it() {
    let wrap = [sleep(0.5), Step::Load(0), put(SMALL, &[0]), publish(1), sleep(90.0)];
    let (from, to) = (Some(Place::Node(0)), Some(Place::Node(3)));
    Script::new(1, [sleep(1.0), Step::Load(0), get(0), sleep(40.0)])
        .driver(wrap)
        .driver([put(LARGE, &[]), publish(0), sleep(2.0), release(0), sleep(90.0)])
        .at(0.1, Fault::Cut { from, to, span: Duration::from_secs(25) })
        .at(3.0, crash(2, Plain))
        .check(|report| saw(report, "hold: driver refused", 1..=1));
}

/// A task has located an input of a worker's, which is all that holds the driver's handle inside it. The worker
/// then dies so, and the task's other input is not ready until long after the slack.
fn waits_past_the_death_of_an_inputs_owner(death: Fault) -> Script {
    let wrap = submit(task_on(1, [put(SMALL, &[0])], value(SMALL, &[1])), &[], &[0]);
    let slow = submit(task_on(2, [sleep(30.0)], value(SMALL, &[])), &[], &[]);
    let late = submit(task_on(3, [get(0)], value(SMALL, &[])), &[2, 3], &[]);
    let steps =
        [put(LARGE, &[]), wrap, get(1), slow, late, release(0), release(1), release(2), get(4), release(4)];
    Script::new(3, steps).at(2.0, death)
}

fn fails_and_costs_no_worker(script: Script) {
    script.check(|report| {
        saw(report, "error: owner lost", 1..=1);
        saw(report, "process: killed", ..1);
    });
}

#[test]
fn a_task_is_not_sent_with_an_input_whose_owner_is_known_to_be_dead() {
    for death in [crash(1, Plain), Fault::CrashWorker(1)] {
        fails_and_costs_no_worker(waits_past_the_death_of_an_inputs_owner(death));
    }
}

/// The same, but the task has been sent, and waits on its runner to follow the attempt that makes its other
/// input.
fn follows_past_the_death_of_an_inputs_owner(death: Fault) -> Script {
    let wrap = submit(task_on(1, [put(SMALL, &[0])], value(SMALL, &[1])), &[], &[0]);
    let slow = submit(task_on(2, [sleep(30.0)], value(SMALL, &[])), &[], &[]);
    let late = submit(task_on(2, [get(0)], value(SMALL, &[])), &[2, 3], &[]);
    let steps = [put(LARGE, &[]), wrap, get(1), slow, late];
    Script::new(2, [&steps[..], &[0, 1, 2].map(release), &[get(4), release(4)]].concat()).at(2.0, death)
}

/// Like the first, but a worker in slot 2 owns the handle inside. If the task runs there too, that is its own
/// worker.
fn would_unpack_a_workers_freed_handle(runner: usize) -> Script {
    let lend = submit(task_on(2, [put(LARGE, &[])], value(SMALL, &[0])), &[], &[]);
    let wrap = submit(task_on(1, [put(SMALL, &[0])], value(SMALL, &[1])), &[], &[1]);
    let slow = submit(task_on(2, [sleep(30.0)], value(SMALL, &[])), &[], &[]);
    let late = submit(task_on(runner, [get(0)], value(SMALL, &[])), &[3, 4], &[]);
    let steps = [lend, get(0), wrap, get(2), slow, late];
    let steps = [&steps[..], &[0, 1, 2, 3].map(release), &[get(5), release(5)]].concat();
    Script::new(3, steps).at(2.0, Fault::CrashWorker(1))
}

#[test]
fn a_worker_is_not_given_a_long_dead_owners_value_with_its_own_freed_handle_inside() {
    fails_and_costs_no_worker(would_unpack_a_workers_freed_handle(2));
}

#[test]
fn an_attempt_that_waits_on_its_runner_is_taken_back_when_an_inputs_owner_dies() {
    for death in [crash(1, Plain), Fault::CrashWorker(1)] {
        fails_and_costs_no_worker(follows_past_the_death_of_an_inputs_owner(death));
    }
}

#[test]
fn a_worker_that_is_given_a_long_dead_owners_value_never_sees_the_gap_inside_it() {
    let (from, to) = (Some(Place::Node(1)), Some(Place::Node(0)));
    let delay_the_news = Fault::Cut { from, to, span: Duration::from_secs(40) };
    for runner in [2, 3] {
        would_unpack_a_workers_freed_handle(runner).at(1.9, delay_the_news).check(|report| {
            saw(report, "message: holder killed as too late", 1..=1);
            saw(report, "error: owner lost", 1..=1);
        });
    }
}

/// The name is loaded while its owner is paused. That is back at 14 s, and cannot hear of the hold until 18 s.
fn loaded_unheard(released_at: fn(f32) -> f32) -> [Script; 2] {
    let (from, to) = (Some(Place::Node(0)), Some(Place::Node(2)));
    with_either_driver(2, |later| {
        Script::new(1, [sleep(10.0 + later), Step::Load(0), sleep(30.0), get(0)])
            .driver([put(LARGE, &[]), publish(0), sleep(released_at(later)), release(0), sleep(75.0)])
            .at(2.0, Fault::Pause(Place::Node(2), Duration::from_secs_f32(12.0 + later)))
            .at(13.0 + later, Fault::Cut { from, to, span: Duration::from_secs(5) })
    })
}

/// The load has given up, so it has made no handle that could be freed.
#[track_caller]
fn gave_up(report: &Report) {
    saw(report, "hold: name's owner lost", 1..);
    saw(report, "error: freed", ..1);
    saw(report, "process: killed by", ..1);
}

#[test]
fn a_load_that_its_silent_owner_does_not_hear_gives_up_whenever_the_result_is_let_go() {
    loaded_unheard(|_| 1.0)
        .into_iter()
        .chain(loaded_unheard(|later| 15.0 + later))
        .for_each(|it| it.check(gave_up));
}

#[test]
fn what_only_an_attempt_covered_at_a_drivers_verdict_is_there_for_a_borrower_that_comes_late() {
    // Neither the attempt's node nor the borrower's, which is of another job, has ever been listed.
    let cut = |slot, seconds| Fault::Cut {
        from: Some(Place::Node(slot)),
        to: Some(Place::Node(3)),
        span: Duration::from_secs_f32(seconds),
    };
    let script = |later| {
        let wrap = task_on(1, [put(SMALL, &[0]), publish(1), sleep(8.0 + later)], value(SMALL, &[]));
        let borrow = task_on(2, [Step::Load(0), get(0), sleep(70.0 + later), get(1)], value(SMALL, &[]));
        Script::new(2, [sleep(1.0), submit(borrow, &[], &[]), release(0), sleep(120.0)])
            .driver([
                put(LARGE, &[]),
                grant_lease(1),
                sleep(0.5),
                submit(wrap, &[], &[0]),
                release(0),
                release(1),
                release(2),
                sleep(120.0),
            ])
            .at(0.4, cut(1, 10.0 + later))
            .at(0.4, cut(2, 60.0 + later))
            .at(1.5, Fault::Pause(Place::Node(3), Duration::from_secs_f32(8.0 + later)))
    };
    // A node that lives keeps the killed worker's table, which then covers the borrower by itself.
    let loses_the_table = |later| script(later).at(9.0 + later, crash(1, Plain));
    for script in with_either_driver(3, script).into_iter().chain(with_either_driver(3, loses_the_table)) {
        script.check(|report| {
            saw(report, "verdict: live driver", 1..=1);
            saw(report, "get: values", 2..=2);
            saw(report, "error", ..1);
        });
    }
}

/// The owner lets go at 15 s. A load waits out the shortest cut, and gives up in the others.
#[test]
fn a_name_that_is_loaded_behind_a_cut_with_no_head_gives_its_value_or_no_handle() {
    for span in [6, 20, 28].map(Duration::from_secs) {
        let restart_after = Duration::from_secs(30);
        let no_head = Fault::CrashHead { manner: Plain, restart_after, folder: Folder::Current };
        let (loader, owner) = (Some(Place::Node(0)), Some(Place::Node(2)));
        Script::new(1, [sleep(3.0), Step::Load(0), sleep(40.0), get(0)])
            .driver([put(LARGE, &[]), publish(0), sleep(15.0), release(0), sleep(60.0)])
            .at(2.0, no_head)
            .at(2.0, Fault::Cut { from: loader, to: owner, span })
            .at(2.0, Fault::Cut { from: owner, to: loader, span })
            .check(
                |report| if span.as_secs() < 8 { saw(report, "get: values", 1..) } else { gave_up(report) },
            );
    }
}

/// The owner has no head, and lets go of a named result at 6 s.
#[test]
fn a_named_result_is_not_made_again_and_does_not_outstay_a_full_disk() {
    let restart_after = Duration::from_secs(50);
    let no_head = Fault::CrashHead { manner: Plain, restart_after, folder: Folder::Current };
    let pending = submit(task_on(1, [sleep(7.0)], value(LARGE, &[])), &[], &[]);
    let (from, to, span) = (Some(Place::Node(0)), Some(Place::Node(2)), Duration::from_secs(20));
    Script::new(1, [sleep(3.0), Step::Load(0), sleep(20.0), get(0)])
        .driver([pending, publish(0), sleep(6.0), release(0), sleep(60.0)])
        .at(1.0, no_head)
        .at(2.0, Fault::Cut { from, to, span })
        .check(|report| {
            gave_up(report);
            saw(report, "task: run again", ..1);
        });
    // The oracle checks that the value has left memory within 30 s.
    Script::new(1, [put(LARGE, &[]), publish(0), sleep(6.0), release(0), sleep(60.0)])
        .at(1.0, no_head)
        .at(1.0, Fault::FillDisk(0, restart_after))
        .check(|_| {});
}

fn without_a_head(script: Script) -> Script {
    let restart_after = Duration::from_secs(90);
    script.at(1.0, Fault::CrashHead { manner: Plain, restart_after, folder: Folder::Current })
}

#[test]
fn a_name_keeps_nothing_alive_for_a_load_that_reaches_its_owner_with_no_head() {
    for make in [put(LARGE, &[]), submit(leaf(1), &[], &[])] {
        let owner = [make, publish(0), sleep(8.0), release(0), sleep(2.0), Step::Load(0), sleep(20.0)];
        without_a_head(Script::new(1, [sleep(15.0), Step::Load(0)]).driver(owner))
            .check(|report| saw(report, "hold: name refused", 2..=2));
    }
}

/// The store has room for 16 values and the disk for 30. The driver names and drops 28, and then holds 36.
#[test]
fn names_do_not_take_the_disk_from_held_results() {
    const SIZE: u64 = 64 << 20;
    let named = (0..28).flat_map(|place| [put(SIZE, &[]), publish(place), release(place), sleep(1.0)]);
    let held = (0..36).map(|_| put(SIZE, &[]));
    let steps: Vec<_> = [sleep(8.0)].into_iter().chain(named).chain([sleep(12.0)]).chain(held).collect();
    let mut script = Script::new(1, steps);
    script.0.nodes[0].disk_bytes = 30 * SIZE;
    without_a_head(script).check(|report| {
        saw(report, "error", ..1);
        saw(report, "disk: full", ..1);
    });
}

#[test]
fn a_name_does_not_hold_up_a_drain_with_no_head() {
    let namer = task_on(1, [put(LARGE, &[]), publish(0), release(0)], value(SMALL, &[]));
    without_a_head(Script::new(2, [sleep(8.0), submit(namer, &[], &[]), get(0), sleep(60.0)]))
        .at(10.0, Fault::Drain { slot: 1, restart_after: Duration::from_secs(90) })
        .check(|report| saw(report, "drain: timed out", ..1));
}

/// The task's read, or its outcome, waits in the cut right behind its hold. The owner lets go after the load has returned.
#[test]
fn a_task_that_loads_a_name_during_a_cut_never_finds_its_handle_freed() {
    let cut = |from, to| Fault::Cut {
        from: Some(Place::Node(from)),
        to: Some(Place::Node(to)),
        span: Duration::from_secs(20),
    };
    for wait in [0.0, 8.0, 12.0] {
        let load = || [sleep(3.0), Step::Load(0), sleep(wait)];
        let reads = task_on(1, [&load()[..], &[get(0)]].concat(), value(SMALL, &[]));
        for (loader, last) in [(reads, 1), (task_on(1, load(), value(SMALL, &[0])), 2)] {
            let start = [put(LARGE, &[]), publish(0), submit(loader, &[], &[])];
            let end = [sleep(18.0), release(0), sleep(30.0), get(1), get(last)];
            without_a_head(Script::new(1, [&start[..], &end[..]].concat()))
                .at(2.0, cut(1, 0))
                .at(2.0, cut(0, 1))
                .check(|report| saw(report, "error: freed", ..1));
        }
    }
}

/// From 2 s on, the driver in slot 0 and node 1 are cut off from the head, from three nodes and from the second driver.
fn on_the_small_side(mut script: Script, seconds: u64) -> Script {
    for near in [0, 1].map(Place::Node) {
        for far in (2..=5).map(Place::Node).chain([Place::Head]) {
            for (from, to) in [(Some(near), Some(far)), (Some(far), Some(near))] {
                script = script.at(2.0, Fault::Cut { from, to, span: Duration::from_secs(seconds) });
            }
        }
    }
    script
}

/// The cut ends within the loader's grace period, or after its verdict. A driver that runs tasks has no grace period.
#[test]
fn a_load_on_the_small_side_of_a_cut_gives_up_whenever_the_result_is_let_go() {
    let short = [(12.0, 11), (13.0, 14), (15.9, 14), (13.0, 17), (18.5, 17)];
    let long = [(13.0, 19), (13.0, 40), (30.0, 40), (42.0, 40), (100.0, 120), (13.0, 160)];
    for make in [put(LARGE, &[]), put(SMALL, &[]), put(1 << 29, &[]), submit(leaf(3), &[], &[])] {
        let script = |released_at| {
            let owner = [make.clone(), publish(0), sleep(released_at), release(0), sleep(150.0)];
            Script::new(4, [sleep(3.0), Step::Load(0), sleep(80.0), put(SMALL, &[]), sleep(90.0), get(0)])
                .driver(owner)
        };
        for (released_at, span) in short.into_iter().chain(long) {
            gave_up(&passes(&on_the_small_side(script(released_at), span).0));
        }
        on_the_small_side(script(13.0).without_grace_period(0), 14).check(gave_up);
    }
}

#[test]
fn a_name_that_is_loaded_again_after_the_cut_gives_its_value() {
    for span in [14, 40] {
        let owner = [put(LARGE, &[]), publish(0), sleep(60.0), release(0), sleep(60.0)];
        let loader = [sleep(3.0), Step::Load(0), sleep(40.0), Step::Load(0), sleep(40.0), get(0)];
        on_the_small_side(Script::new(4, loader).driver(owner), span).check(|report| {
            saw(report, "hold: name's owner lost", 1..=1);
            saw(report, "get: values", 1..);
        });
    }
}

#[test]
fn a_name_keeps_nothing_alive_for_a_load_that_reaches_its_owner_while_a_driver_is_silent() {
    let owner =
        [put(LARGE, &[]), publish(0), sleep(11.0), release(0), sleep(2.0), Step::Load(0), sleep(60.0)];
    on_the_small_side(Script::new(4, [sleep(25.0), Step::Load(0)]).driver(owner), 14)
        .check(|report| saw(report, "hold: name refused", 2..=2));
}

/// The first driver loses power with a loan, and its hold ends at 26 s. The head is then reporting the third as silent.
#[test]
fn a_dead_drivers_loan_is_not_kept_for_its_name_while_another_driver_is_silent() {
    let owner = [submit(leaf(1), &[], &[]), publish(0), sleep(2.0), release(0), sleep(60.0)];
    let restart_after = Duration::from_secs(90);
    Script::new(4, [sleep(1.0), Step::Load(0), sleep(60.0)])
        .driver(owner)
        .driver([sleep(60.0)])
        .at(3.0, Fault::CrashNode { slot: 0, manner: Silent, restart_after })
        .at(16.0, Fault::Pause(Place::Node(6), Duration::from_secs(17)))
        .check(|report| saw(report, "disk: spilled", ..1));
}

/// The first driver runs tasks, and dies with a loan. The head goes after its verdict, and the third loads behind a cut.
#[test]
fn a_dead_drivers_loan_is_not_made_again_for_a_load_with_no_head() {
    let repeats = |death| {
        let (manner, restart_after) = (Silent, Duration::from_secs(90));
        let (loader, owner) = (Some(Place::Node(6)), Some(Place::Node(5)));
        let script = Script::new(4, [sleep(1.0), Step::Load(0), sleep(60.0)])
            .without_grace_period(0)
            .driver([submit(leaf(3), &[], &[]), publish(0), sleep(2.0), release(0), sleep(90.0)])
            .driver([sleep(11.5), Step::Load(0), sleep(25.0), get(0)])
            .at(death, Fault::CrashNode { slot: 0, manner, restart_after })
            .at(11.0, Fault::CrashHead { manner, restart_after, folder: Folder::Current })
            .at(11.0, Fault::Cut { from: loader, to: owner, span: Duration::from_secs(20) })
            .at(11.0, Fault::Cut { from: owner, to: loader, span: Duration::from_secs(20) });
        passes(&script.0).coverage.total("task: run again")
    };
    assert_eq!(repeats(50.0), 0);
    assert_eq!(repeats(3.0), 0);
}

/// The first driver loses power. The oracle checks that the value leaves memory, and that nothing is left in the end.
#[test]
fn a_name_keeps_nothing_alive_for_a_load_that_reaches_its_owner_after_a_drivers_verdict() {
    for make in [put(LARGE, &[]), submit(leaf(1), &[], &[])] {
        let owner = [make, publish(0), sleep(30.0), release(0), sleep(2.0), Step::Load(0), sleep(60.0)];
        Script::new(1, [sleep(60.0)])
            .driver(owner)
            .driver([sleep(40.0), Step::Load(0)])
            .at(3.0, Fault::CrashNode { slot: 0, manner: Silent, restart_after: Duration::from_secs(90) })
            .check(|report| {
                saw(report, "hold: name refused", 2..=2);
                saw(report, "disk: spilled", ..1);
            });
    }
}

/// The second driver names a value with a handle of node 2's worker inside, and lets go of it at about 13 s.
fn names_a_container(loader: &[Step]) -> Script {
    let make = submit(task_on(2, [put(LARGE, &[])], value(SMALL, &[0])), &[], &[]);
    let owner = [make, get(0), publish(0), release(1), sleep(13.0), release(0), sleep(90.0)];
    Script::new(4, [&[sleep(3.0), Step::Load(0)], loader].concat()).driver(owner)
}

#[test]
fn a_load_of_a_value_with_another_owners_handle_inside_gives_up_in_the_same_way() {
    for (span, wait) in [(14, 6.5), (14, 50.0), (40, 33.0)] {
        on_the_small_side(names_a_container(&[sleep(wait), get(0), get(1)]), span).check(gave_up);
    }
}
