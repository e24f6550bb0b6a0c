//! Tasks that stall and workers that freeze, on nodes that are otherwise well.

use std::time::Duration;

use tenure_core::{BackupRule, Resources, UNIT};
use tenure_sim::Report;
use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Fault, Pick, Place, Step, Task};

use crate::script::*;

fn task(steps: impl Into<Vec<Step>>) -> Task {
    Task { backup: BackupRule::IfLate, ..Task::new(steps.into(), vec![value(LARGE, &[])]) }
}

fn short(count: usize) -> Vec<Step> {
    vec![submit(task([sleep(0.05)]), &[], &[]); count]
}

/// A short task that stalls for a minute on these runs.
fn stalling(runs: std::ops::Range<u32>) -> Task {
    task([stall(runs, 60.0), sleep(0.05)])
}

/// The driver submits these after two seconds, and reads all that it has submitted.
fn job(nodes: usize, parts: &[&[Step]]) -> Script {
    let steps = parts.concat();
    let count = steps.iter().filter(|step| matches!(step, Step::Submit { .. })).count();
    let read = Step::Get((0..count).map(Pick::At).collect());
    Script::new(nodes, [&[sleep(2.0)], &steps[..], &[read]].concat())
}

fn freeze(slot: usize) -> Fault {
    Fault::FreezeWorker(slot, Duration::from_secs(60))
}

#[track_caller]
fn ends_within(seconds: f32, reruns: std::ops::RangeInclusive<u64>, report: &Report) {
    assert!(report.took.as_secs_f32() - 2.0 < seconds, "{:?}\n{}", report.took, report.coverage);
    saw(report, "task: run again", reruns);
    saw(report, "error", ..1);
}

#[test]
fn a_task_that_stalls_is_beaten_by_its_backup_and_its_worker_is_killed() {
    for nodes in [1, 2, 12] {
        job(nodes, &[&short(20), &[submit(stalling(0..1), &[], &[])], &short(20)]).check(|report| {
            ends_within(3.0, 1..=1, report);
            saw(report, "table: inherited", 1..=1);
        });
    }
}

#[test]
fn the_chain_behind_a_frozen_worker_goes_on_elsewhere() {
    let links = (4..80).map(|place| submit(task([sleep(0.05)]), &[place - 4], &[]));
    let chains: Vec<_> = short(4).into_iter().chain(links).collect();
    for nodes in [1, 2] {
        job(nodes, &[&chains]).at(2.5, freeze(1)).check(|report| ends_within(4.5, 0..=1, report));
    }
}

#[test]
fn a_worker_that_froze_between_tasks_is_set_aside_and_nothing_runs_twice() {
    // The later tasks may have no backups. After very short tasks, a worker is sent many at a time.
    for seconds in [0.05, 0.0] {
        let calls = |backup| vec![submit(Task { backup, ..task([sleep(seconds)]) }, &[], &[]); 40];
        job(1, &[&calls(BackupRule::IfLate), &[sleep(3.0)], &calls(BackupRule::Never)])
            .at(4.5, freeze(1))
            .check(|report| ends_within(6.5, 0..=0, report));
    }
}

#[test]
fn a_backup_leaves_an_allocation_of_one_node_with_one_cpu() {
    let mut steps: Vec<_> = (0..5).flat_map(|place| [short(1), vec![finish(place)]]).flatten().collect();
    steps.push(submit(stalling(0..1), &[], &[]));
    let mut script = job(4, &[&steps]);
    script.0.nodes[1..].iter_mut().for_each(|node| node.resources = Resources::cpus(1));
    script.check(|report| ends_within(3.0, 1..=1, report));
}

#[test]
fn it_stays_on_its_stragglers_node_if_another_job_has_filled_the_rest() {
    let hog = submit(task_on(2, [sleep(30.0)], value(SMALL, &[])), &[], &[]);
    let steps = [&[sleep(3.0)], &short(10)[..], &[submit(stalling(0..1), &[], &[])]].concat();
    // The stalled task is read with a timeout, so the time shows in the count of expired reads.
    let read = Step::Peek(vec![Pick::At(10)], Duration::from_secs(5));
    Script::new(2, [steps, vec![read]].concat())
        .driver([hog.clone(), hog])
        .check(|report| saw(report, "get: expired", ..1));
}

#[test]
fn many_stragglers_all_get_their_turn() {
    let stalled = vec![submit(stalling(0..1), &[], &[]); 6];
    job(4, &[&short(40), &stalled]).check(|report| ends_within(4.0, 6..=6, report));
}

#[test]
fn a_job_that_always_has_more_work_still_backs_up_a_straggler() {
    let read = Step::Peek(vec![Pick::At(20)], Duration::from_secs(15));
    let steps = [short(20), vec![submit(stalling(0..1), &[], &[])], short(700), vec![read]];
    Script::new(1, steps.concat()).check(|report| saw(report, "get: expired", ..1));
}

#[test]
fn a_long_task_does_not_keep_the_only_backup_from_a_stalled_one() {
    let long = submit(task([sleep(20.0)]), &[], &[]);
    job(2, &[&short(20), &[long, sleep(0.2), submit(stalling(0..1), &[], &[])]])
        .check(|report| ends_within(21.0, 2..=3, report));
}

#[test]
fn a_backup_that_is_lost_with_its_node_does_not_fail_its_task() {
    for slot in [1, 2] {
        job(2, &[&short(20), &[submit(stalling(0..2), &[], &[])]])
            .at(5.0, crash(slot, Plain))
            .check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn a_task_with_backups_turned_off_runs_once() {
    job(2, &[&short(20), &[submit(Task { backup: BackupRule::Never, ..stalling(0..1) }, &[], &[])]])
        .check(|report| ends_within(61.0, 0..=0, report));
}

#[test]
fn so_does_one_that_is_blocked_on_others() {
    let child = submit(task_on(1, [sleep(10.0)], value(SMALL, &[])), &[], &[]);
    job(2, &[&short(20), &[submit(task([child, get(0), sleep(3.0)]), &[], &[])]])
        .check(|report| ends_within(14.0, 0..=0, report));
}

#[test]
fn many_long_tasks_among_short_ones_get_one_backup_between_them() {
    let long = vec![submit(task([sleep(5.0)]), &[], &[]); 8];
    job(8, &[&short(40), &long]).check(|report| ends_within(6.0, 0..=1, report));
}

#[test]
fn a_frozen_worker_is_replaced_though_no_task_has_finished_and_no_cpu_is_idle() {
    let only = Task { max_retries: Some(0), ..task([sleep(1.0)]) };
    let mut with_resource = only.clone();
    with_resource.needs.named.insert("slot 1".into(), 1000 * UNIT);
    for (cpus, task) in [(1, only.clone()), (2, only), (2, with_resource)] {
        let mut script = job(1, &[&[submit(task, &[], &[])]]);
        script.0.nodes[1].resources.cpu = cpus * UNIT;
        script.at(2.5, freeze(1)).check(|report| {
            ends_within(4.5, 1..=1, report);
            saw(report, "process: killed by its node", 1..=1);
        });
    }
}

#[test]
fn a_task_that_keeps_being_frozen_for_a_while_still_finishes() {
    let pause = Fault::FreezeWorker(1, Duration::from_secs(3));
    let script = job(1, &[&[submit(task([sleep(6.0)]), &[], &[])]]);
    let script = (0..10).fold(script, |script, round| script.at(3.0 + 4.0 * round as f32, pause));
    script.check(|report| ends_within(13.0, 1..=1, report));
}

#[test]
fn a_short_freeze_does_not_cost_a_long_task_its_work() {
    job(1, &[&[submit(task([sleep(100.0)]), &[], &[])]])
        .at(90.0, Fault::FreezeWorker(1, Duration::from_secs(5)))
        .check(|report| ends_within(101.0, 0..=0, report));
}

#[test]
fn a_frozen_task_with_backups_turned_off_is_waited_for() {
    job(1, &[&[submit(Task { backup: BackupRule::Never, ..task([sleep(1.0)]) }, &[], &[])]])
        .at(2.5, freeze(1))
        .check(|report| ends_within(61.0, 0..=0, report));
}

/// The same job, on default options.
fn by_default(nodes: usize, odd: &[Task]) -> Script {
    let tasks = std::iter::repeat_n(task([sleep(0.05)]), 20).chain(odd.iter().cloned());
    let steps: Vec<_> =
        tasks.map(|it| submit(Task { backup: BackupRule::IfStuck, ..it }, &[], &[])).collect();
    job(nodes, &[&steps])
}

#[test]
fn by_default_a_long_task_that_is_making_progress_runs_once() {
    by_default(3, &[task([sleep(100.0)])]).check(|report| ends_within(101.0, 0..=0, report));
}

#[test]
fn by_default_tasks_that_hang_are_stopped_and_run_elsewhere() {
    for count in [1, 2] {
        by_default(4, &vec![stalling(0..1); count]).check(|report| {
            ends_within(24.0, count as u64..=count as u64, report);
            saw(report, "message: a race has ended", ..1);
        });
    }
}

#[test]
fn one_that_waits_on_purpose_is_stopped_only_once() {
    by_default(4, &[stalling(0..9)]).check(|report| ends_within(84.0, 1..=1, report));
}

/// The tasks between the two have returned by the time that the last is submitted.
#[test]
fn it_is_not_stopped_if_a_task_that_refuses_backups_descends_from_it() {
    for (backup, reruns) in [(BackupRule::Never, 0..=0), (BackupRule::IfStuck, 1..=9)] {
        let mut child = Task { backup, ..task([]) };
        for _ in 0..3 {
            let steps = [sleep(0.5), submit(child, &[], &[])];
            child = Task { backup: BackupRule::IfStuck, ..task(steps) };
        }
        let ancestor = task([submit(child, &[], &[]), get(0), stall(0..1, 60.0)]);
        by_default(4, &[ancestor]).check(|report| saw(report, "task: run again", reruns.clone()));
    }
}

#[test]
fn it_is_not_stopped_if_there_is_no_other_node_or_such_waits_are_usual() {
    by_default(1, &[stalling(0..9)]).check(|report| ends_within(61.0, 0..=0, report));
    by_default(4, &[task([sleep(25.0)]), task([sleep(10.0), stall(0..9, 60.0)])])
        .check(|report| ends_within(71.0, 0..=0, report));
}

#[test]
fn a_repeat_that_hangs_does_not_delay_its_result() {
    let pause = Fault::Pause(Place::Node(1), Duration::from_secs(2));
    let odd = Task { backup: BackupRule::Never, ..task([sleep(3.0), stall(1..2, 60.0)]) };
    let read = Step::Peek(vec![Pick::At(0)], Duration::from_secs(4));
    let mut script = Script::new(2, [sleep(2.0), submit(odd, &[], &[]), read]).at(3.0, pause);
    script.0.nodes[2].starts_after = Duration::from_secs_f32(2.5);
    script.check(|report| {
        saw(report, "task: run again", 1..=1);
        saw(report, "process: killed by its node", 1..=1);
        saw(report, "get: expired", ..1);
    });
}

/// One worker of the node has a thread left from an earlier task, which submits all the time. It is given the backup.
#[test]
fn a_stray_threads_call_does_not_kill_a_worker_that_has_yet_to_begin_its_backup() {
    let call = [sleep(0.02), submit(task_on(2, [], value(SMALL, &[])), &[], &[]), release(0)];
    let stray = fork(&[], call.iter().cycle().take(3 * 300).cloned().collect::<Vec<_>>());
    let on_node =
        |steps: Vec<Step>| Task { backup: BackupRule::IfLate, ..task_on(1, steps, value(SMALL, &[])) };
    let quick = vec![submit(on_node(vec![sleep(0.05)]), &[], &[]); 10];
    let straggler = submit(on_node(vec![stall(0..1, 60.0)]), &[], &[]);
    let leave_thread = submit(task_on(1, [stray], value(SMALL, &[])), &[], &[]);
    let mut script = job(2, &[&quick, &[sleep(1.0), straggler, sleep(0.3), leave_thread]]);
    script.0.pace.channel = Duration::from_millis(10);
    script.check(|report| saw(report, "error", ..1));
}

/// The leader starts again on node 2 during the pause, and returns there while its first attempt is still running.
#[test]
fn the_next_task_of_a_chain_runs_once_though_two_attempts_of_its_leader_overlap() {
    for submitted_at in [0.0, 3.0] {
        let leader = submit(task([stall(0..1, 6.0), sleep(3.0)]), &[], &[]);
        let mut script = Script::new(2, [leader, sleep(submitted_at), submit(task([]), &[0], &[]), get(1)]);
        script.0.nodes[2].starts_after = Duration::from_secs(1);
        script
            .at(1.0, Fault::Pause(Place::Node(1), Duration::from_secs(3)))
            .check(|report| saw(report, "task: run again", 1..=1));
    }
}
