//! One ordinary attempt at a time. The oracle checks that rule in every run, and these cases check what it costs.

use std::ops::Range;
use std::time::Duration;

use tenure_core::{BackupRule, UNIT};
use tenure_sim::plan::{Fault, Folder, Manner, Place, Slot, Step, Task};
use tenure_sim::{Exemption, Report};

use crate::script::*;

/// The first attempt begins on node 1 at 1 s. Node 2 joins at 2 s, and the faults strike at this time.
const FAULT_AT: f32 = 4.0;

const NO_HEAD: Fault = Fault::CrashHead {
    manner: Manner::Plain,
    restart_after: Duration::from_secs(100),
    folder: Folder::Current,
};

/// A task for node 1 or node 2, whose first run takes 80 s and whose others take no time.
fn task(steps: impl Into<Vec<Step>>) -> Task {
    let mut task = Task::new([steps.into(), vec![stall(0..1, 80.0)]].concat(), vec![value(SMALL, &[])]);
    task.needs.named.insert("either".into(), UNIT);
    Task { backup: BackupRule::Never, max_retries: Some(0), ..task }
}

fn writer() -> Task {
    task([Step::WriteFile])
}

/// Its child is on node 3, and its grandchild writes on node 4 for 80 s.
fn ancestor(does_child_wait: bool) -> Task {
    let grandchild = submit(task_on(4, [Step::WriteFile, sleep(80.0)], value(SMALL, &[])), &[], &[]);
    let steps: Vec<_> = [grandchild].into_iter().chain(does_child_wait.then(|| get(0))).collect();
    task([Step::WriteFile, submit(task_on(3, steps, value(SMALL, &[])), &[], &[]), sleep(0.2)])
}

fn job(task: Task, faults: impl IntoIterator<Item = Fault>) -> Script {
    job_on(7, task, faults)
}

fn job_on(nodes: usize, task: Task, faults: impl IntoIterator<Item = Fault>) -> Script {
    let mut script = Script::new(nodes, [sleep(1.0), submit(task, &[], &[]), get(0)]);
    script.0.nodes[2].starts_after = Duration::from_secs(2);
    script.0.nodes[1..=2].iter_mut().for_each(|it| _ = it.resources.named.insert("either".into(), 9 * UNIT));
    faults.into_iter().fold(script, |script, fault| script.at(FAULT_AT, fault))
}

fn pause(slot: Slot, seconds: u64) -> Fault {
    Fault::Pause(Place::Node(slot), Duration::from_secs(seconds))
}

fn cut_off(slots: &[Slot], seconds: u64) -> Vec<Fault> {
    let others = (0..=7).filter(|slot| !slots.contains(slot)).map(Place::Node).chain([Place::Head]);
    let cut = |from, to| Fault::Cut { from: Some(from), to: Some(to), span: Duration::from_secs(seconds) };
    let both_ways =
        |far| slots.iter().flat_map(move |&it| [cut(Place::Node(it), far), cut(far, Place::Node(it))]);
    others.flat_map(both_ways).collect()
}

fn long_silences() -> [Vec<Fault>; 5] {
    let rejects = Fault::Reject(1, Duration::from_secs(60));
    let (paused, dead) = (
        pause(1, 60),
        Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after: Duration::from_secs(60) },
    );
    [vec![paused], vec![paused, NO_HEAD], cut_off(&[1], 60), vec![dead], vec![rejects]]
}

#[track_caller]
fn ends_after_the_fault(report: &Report, seconds: Range<f32>) {
    let took = report.took.as_secs_f32() - FAULT_AT;
    assert!(seconds.contains(&took), "it ends {took} s after the fault");
    saw(report, "error", ..1);
}

#[test]
fn a_task_that_only_computes_runs_again_within_two_seconds_of_a_silence() {
    for faults in long_silences() {
        job(task([]), faults).check(|report| {
            ends_after_the_fault(report, 0.0..2.0);
            saw(report, "task: run confined", 1..=1);
        });
    }
}

#[test]
fn so_does_one_whose_children_only_compute() {
    let child = submit(task_on(3, [], value(SMALL, &[])), &[], &[]);
    job(task([child, get(0)]), [pause(1, 60)]).check(|report| {
        ends_after_the_fault(report, 0.0..2.0);
        saw(report, "task: run confined", 2..=2);
    });
}

#[test]
fn a_task_that_writes_waits_for_the_lease_and_uses_no_retry() {
    for faults in long_silences() {
        job(writer(), faults).check(|report| {
            ends_after_the_fault(report, 24.0..26.0);
            saw(report, "process: killed by its confinement", 1..=1);
        });
    }
}

#[test]
fn so_does_one_that_has_asked_for_backups() {
    job(Task { backup: BackupRule::IfLate, ..writer() }, [pause(1, 60)]).check(|report| {
        ends_after_the_fault(report, 24.0..26.0);
        saw(report, "process: killed by its confinement", 1..=1);
    });
}

#[test]
fn it_does_not_wait_if_its_node_has_been_killed() {
    for task in [writer(), ancestor(true), ancestor(false)] {
        job(task, [crash(1, Manner::Plain)]).check(|report| {
            ends_after_the_fault(report, 0.0..0.8);
            saw(report, "task: run confined", ..1);
            assert!(!report.exemptions.contains_key(&Exemption::ChildLeftRunning));
        });
    }
}

#[test]
fn unless_a_descendant_is_out_of_reach() {
    for slot in [3, 4] {
        job(ancestor(true), [pause(slot, 60), crash(1, Manner::Plain)])
            .check(|report| ends_after_the_fault(report, 24.0..26.0));
    }
}

#[test]
fn in_a_fleet_too_large_to_sweep_it_waits_only_if_it_had_children() {
    for (task, seconds) in [(writer(), 0.0..0.8), (ancestor(true), 24.0..26.0), (ancestor(false), 24.0..26.0)]
    {
        job_on(260, task, [crash(1, Manner::Plain)]).check(|report| {
            ends_after_the_fault(report, seconds.clone());
            assert!(!report.exemptions.contains_key(&Exemption::ChildLeftRunning));
        });
    }
}

#[test]
fn a_node_that_rejoins_ends_the_wait() {
    for task in [writer(), ancestor(true)] {
        job(task, cut_off(&[1], 10)).check(|report| ends_after_the_fault(report, 10.0..12.0));
    }
}

#[test]
fn a_short_silence_discards_no_work() {
    for steps in [vec![sleep(30.0)], vec![Step::WriteFile, sleep(30.0)]] {
        job(Task { steps: steps.into(), ..task([]) }, [pause(1, 3)])
            .check(|report| ends_after_the_fault(report, 27.0..28.0));
    }
}

#[test]
fn an_error_counts_only_from_an_attempt_that_overlapped_no_other() {
    for failure in [Step::Raise { runs: 2 }, Step::Crash { runs: 2 }] {
        job(Task { steps: [stall(0..1, 10.0), failure].into(), ..task([]) }, [pause(1, 3)]).check(|report| {
            ends_after_the_fault(report, 7.0..8.0);
            saw(report, "task: run again", 2..=2);
        });
    }
}

/// The first attempt returns behind a cut, and is heard of while the second is rewriting its file.
#[test]
fn only_the_latest_attempt_counts() {
    let faults = cut_off(&[1], 28).into_iter().chain([NO_HEAD]);
    job(Task { steps: [Step::WriteFile, sleep(10.0)].into(), ..task([]) }, faults)
        .check(|report| ends_after_the_fault(report, 34.0..36.0));
}

#[test]
fn descendants_behind_a_cut_end_with_their_ancestors_lease() {
    for does_child_wait in [true, false] {
        job(ancestor(does_child_wait), cut_off(&[1, 3, 4], 45).into_iter().chain([NO_HEAD])).check(
            |report| {
                ends_after_the_fault(report, 24.0..26.0);
                assert!(!report.exemptions.contains_key(&Exemption::ChildLeftRunning));
            },
        );
    }
}

/// Node 1 has renewed its children's leases for 20 s behind the cut, and then cannot tell them to stop.
#[test]
fn a_childs_lease_does_not_outlast_its_parents() {
    job(ancestor(true), cut_off(&[1, 3, 4], 45).into_iter().chain([NO_HEAD]))
        .at(FAULT_AT + 20.0, pause(1, 20))
        .check(|report| ends_after_the_fault(report, 24.0..26.0));
}

#[test]
fn a_driver_that_pauses_for_fifteen_seconds_loses_no_work() {
    for faults in [vec![pause(0, 15)], vec![pause(0, 15), NO_HEAD]] {
        job(ancestor(true), faults).check(|report| saw(report, "task: run again", ..1));
    }
}

#[test]
fn a_confined_attempt_may_return_a_child_that_then_waits_only_if_it_writes() {
    for (steps, seconds) in [(vec![], 0.0..2.0), (vec![Step::WriteFile], 24.0..26.0)] {
        let parent = Task {
            outputs: vec![value(SMALL, &[0])],
            ..task([submit(task_on(3, steps, value(SMALL, &[])), &[], &[])])
        };
        let mut script = job(parent, [pause(1, 60)]);
        let driver = script.0.nodes[0].driver.as_mut().unwrap();
        *driver = [&driver[..], &[get(1)]].concat().into();
        script.check(|report| ends_after_the_fault(report, seconds.clone()));
    }
}

#[test]
fn a_long_task_that_writes_at_its_end_loses_little_to_its_confinement() {
    let long = Task { steps: [vec![sleep(60.0); 10], vec![Step::WriteFile]].concat().into(), ..task([]) };
    job(long, [])
        .at(FAULT_AT + 300.0, pause(1, 60))
        .check(|report| ends_after_the_fault(report, 924.0..927.0));
}

#[test]
fn a_crashed_task_waits_for_a_grandchild_that_is_out_of_reach() {
    job(Task { max_retries: Some(1), ..ancestor(true) }, [pause(4, 60), Fault::CrashWorker(1)])
        .check(|report| ends_after_the_fault(report, 24.0..26.0));
}

/// The child on node 3 has returned, and the grandchild is still wanted for all that its node can tell.
#[test]
fn an_orphans_child_never_runs_again_once_an_ancestor_has() {
    for seconds in [40, 60, 90] {
        let slow = Task { steps: [&ancestor(false).steps[..], &[sleep(90.0)]].concat().into(), ..task([]) };
        job(slow, cut_off(&[3, 4], seconds).into_iter().chain([crash(1, Manner::Silent), NO_HEAD])).check(
            |report| {
                // Both are the top task's: one that is confined, and then an ordinary one.
                saw(report, "task: run again", 2..=2);
                assert!(!report.exemptions.contains_key(&Exemption::ChildLeftRunning));
            },
        );
    }
}

/// A task on node 1 or 2 that reads its great-grandchild, which takes 80 s. The tasks between only pass the handle up.
fn distant_ancestor() -> Task {
    let pass_up = |slot, child, steps: &[Step]| {
        task_on(slot, [&[submit(child, &[], &[])], steps].concat(), value(SMALL, &[steps.len()]))
    };
    let leaf = task_on(5, [Step::WriteFile, sleep(80.0)], value(SMALL, &[]));
    let child = pass_up(3, pass_up(4, leaf, &[]), &[get(0)]);
    Task { steps: [Step::WriteFile, submit(child, &[], &[]), get(0), get(1)].into(), ..task([]) }
}

#[test]
fn an_orphans_child_runs_on_under_the_drivers_lease() {
    for faults in [vec![crash(3, Manner::Plain)], vec![crash(3, Manner::Silent), NO_HEAD]] {
        job(distant_ancestor(), faults).check(|report| {
            ends_after_the_fault(report, 77.0..78.0);
            saw(report, "task: run again", ..1);
        });
    }
}

/// The oracle would see the two great-grandchildren overlap.
#[test]
fn it_is_stopped_however_much_later_an_ancestor_runs_again() {
    let dies = |slot| Fault::CrashNode { slot, manner: Manner::Plain, restart_after: Duration::from_secs(1) };
    for (later, fault) in [(0.0, dies(1)), (40.0, dies(1)), (40.0, Fault::CrashWorker(1))] {
        let mut script = job(Task { max_retries: Some(1), ..distant_ancestor() }, [dies(3)]);
        script.0.nodes[5].resources.cpu *= 2;
        script.at(FAULT_AT + later, fault).check(|report| {
            ends_after_the_fault(report, later + 80.0..later + 83.0);
            assert!(!report.exemptions.contains_key(&Exemption::ChildLeftRunning));
        });
    }
}

/// Node 6 runs the task again and then dies, so only the driver can tell the orphan on node 3 of that.
#[test]
fn an_orphan_is_given_up_though_the_node_that_gave_its_ancestor_up_has_died() {
    let top = task_on(6, [submit(ancestor(false), &[], &[]), get(0)], value(SMALL, &[]));
    let mut script = job(top, cut_off(&[3, 4], 60).into_iter().chain([crash(1, Manner::Silent), NO_HEAD]));
    let driver = script.0.nodes[0].driver.as_mut().unwrap();
    *driver = [&driver[..], &[sleep(200.0)]].concat().into();
    script
        .at(FAULT_AT + 40.0, crash(6, Manner::Silent))
        .check(|report| saw(report, "task: run again", 2..=2));
}

/// Node 6 submits a task whose first attempt wins at 8.2 s. Its confined attempt leaves a child that writes at about 12.3 s.
fn with_a_confined_loser() -> Script {
    let child = submit(task_on(3, [Step::WriteFile], value(SMALL, &[])), &[], &[]);
    let parent = Task { steps: [sleep(7.0), child, sleep(0.2)].into(), ..task([]) };
    job(task_on(6, [submit(parent, &[], &[]), get(0)], value(SMALL, &[])), [pause(1, 3)])
}

#[test]
fn a_confined_losers_child_never_writes_though_the_node_that_saw_it_lose_has_died() {
    for (dies_at, cuts) in [(9.0, vec![]), (8.5, cut_off(&[2], 3))] {
        let mut script = with_a_confined_loser().at(dies_at, crash(6, Manner::Silent));
        let driver = script.0.nodes[0].driver.as_mut().unwrap();
        *driver = [&driver[..], &[sleep(100.0)]].concat().into();
        cuts.into_iter().fold(script, |script, cut| script.at(7.8, cut)).check(|report| {
            saw(report, "task: run again", 1..=1);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_winner_waits_for_the_driver_to_hear_of_the_loser_and_not_for_the_loser() {
    with_a_confined_loser().check(|report| ends_after_the_fault(report, 4.0..5.0));
    for silence in [vec![pause(0, 10)], cut_off(&[0], 10)] {
        let script = silence.into_iter().fold(with_a_confined_loser(), |script, fault| script.at(7.8, fault));
        script.check(|report| ends_after_the_fault(report, 13.8..16.0));
    }
}

/// Node 1 withholds the parent's outcome, since it cannot reach the owner of a handle in it.
#[test]
fn the_child_of_a_withheld_attempt_is_stopped_when_its_submitter_dies() {
    let child = submit(task_on(2, [Step::WriteFile, sleep(40.0)], value(SMALL, &[])), &[], &[]);
    let parent = submit(task_on(1, [child, sleep(1.0)], value(SMALL, &[0])), &[], &[0]);
    let top = Task { max_retries: Some(0), ..task_on(3, [parent, sleep(2.0)], value(SMALL, &[])) };
    let steps = [sleep(1.0), Step::Load(0), submit(top, &[], &[0]), get(1), sleep(60.0)];
    let span = Duration::from_secs(8);
    Script::new(3, steps)
        .driver([put(LARGE, &[]), publish(0), sleep(60.0)])
        .at(0.9, Fault::Cut { from: Some(Place::Node(1)), to: Some(Place::Node(4)), span })
        .at(4.0, crash(3, Manner::Plain))
        .in_each_timing(|plan| {
            passes(plan);
            let story = tenure_sim::replay(plan).story;
            let kill = story.all().map(|it| it.to_string()).find(|it| it.contains("Kill(")).unwrap();
            let at: f32 = kill.split_whitespace().next().unwrap().parse().unwrap();
            assert!(at < 10.0, "{kill}");
        });
}
