//! Nodes that are merely slow, and jobs that only look as if they had one.

use std::time::Duration;

use tenure_core::timing::STALL_PATIENCE;
use tenure_core::{BackupRule, Resources};
use tenure_sim::Report;
use tenure_sim::plan::{Fault, Nature, Part, Pick, Place, Step, Task};

use crate::script::*;

const NODES: usize = 5;
const WIDTH: usize = 40;
const MIB: u64 = 1 << 20;
/// A reader waits this many seconds for a slow source, before that counts as a failed node.
const STUCK_AFTER: f32 = STALL_PATIENCE.as_secs_f32();

fn anywhere(seconds: f32, size: u64) -> Task {
    Task { backup: BackupRule::IfLate, ..Task::new([sleep(seconds)], vec![value(size, &[])]) }
}

/// Each task reads `reach` of the round before, which is then dropped. The driver reads the last round.
fn rounds(count: usize, reach: usize, task: &Task) -> Vec<Step> {
    let mut steps = vec![sleep(2.0)];
    steps.extend(vec![submit(task.clone(), &[], &[]); WIDTH]);
    for first in (0..count - 1).map(|round| round * WIDTH) {
        for index in 0..WIDTH {
            let inputs: Vec<_> = (index..index + reach).map(|index| first + index % WIDTH).collect();
            steps.push(submit(task.clone(), &inputs, &[]));
        }
        steps.extend((first..first + WIDTH).map(release));
    }
    steps.push(Step::Get((0..WIDTH).map(|index| Pick::At((count - 1) * WIDTH + index)).collect()));
    steps
}

fn slow(slot: usize, part: Part, factor: u32) -> Fault {
    Fault::Slow { slot, part, factor, span: Duration::from_secs(100) }
}

fn with_cpus(cpus: u64, mut script: Script) -> Script {
    script.0.nodes[1..].iter_mut().for_each(|node| node.resources = Resources::cpus(cpus));
    script
}

#[track_caller]
fn took_under(seconds: f32, report: &Report) {
    assert!(report.took.as_secs_f32() - 2.0 < seconds, "{:?}\n{}", report.took, report.coverage);
}

fn ran_once(report: &Report) {
    saw(report, "task: run again", 0..=0);
}

/// Nothing runs twice except as a backup attempt, and there are no more of those than the budget allows.
fn ran_once_but_for_backups(most: u64, script: impl Fn(&dyn Fn(f32, u64) -> Task) -> Script) {
    script(&|seconds, size| Task { backup: BackupRule::Never, ..anywhere(seconds, size) }).check(ran_once);
    script(&anywhere).check(|report| saw(report, "task: run again", ..=most));
}

// Without the slow node these jobs would take 6 s.

#[test]
fn a_very_slow_cpu_does_not_set_the_finish_time() {
    for (reach, from) in [(1, 0.5), (2, 0.5), (1, 4.0), (2, 4.0)] {
        let script = Script::new(NODES, rounds(12, reach, &anywhere(0.1, MIB)));
        script.at(from, slow(1, Part::Cpu, 300)).check(|report| {
            took_under(7.5, report);
            saw(report, "task: run again", 1..=4);
        });
    }
}

#[test]
fn a_job_of_one_wave_leaves_slow_nodes_of_one_cpu_behind() {
    let script = with_cpus(1, Script::new(WIDTH, rounds(1, 1, &anywhere(0.1, SMALL))));
    script.at(0.5, slow(1, Part::Cpu, 300)).at(0.5, slow(2, Part::Cpu, 300)).check(|report| {
        took_under(2.5, report);
        saw(report, "task: run again", 2..=2);
    });
}

#[test]
fn two_slow_nodes_do_not_hide_each_other() {
    let script = Script::new(NODES + 1, rounds(12, 1, &anywhere(0.1, MIB)));
    script
        .at(0.5, slow(1, Part::Cpu, 10))
        .at(0.5, slow(2, Part::Cpu, 10))
        .check(|report| took_under(7.5, report));
}

#[test]
fn a_very_slow_link_delays_a_job_only_until_it_counts_as_stuck() {
    // In the last, each value that is stranded there has dozens of ancestors to be made again.
    for (reach, from, limit) in [(1, 0.5, 6.5), (2, 0.5, 8.5), (1, 4.0, 6.5), (2, 4.0, 11.0)] {
        let script = Script::new(NODES, rounds(12, reach, &anywhere(0.1, MIB)));
        script.at(from, slow(1, Part::Link, 10_000)).check(|report| took_under(STUCK_AFTER + limit, report));
    }
}

#[test]
fn a_value_that_is_only_slow_to_fetch_is_not_made_again() {
    for backup in [BackupRule::IfStuck, BackupRule::IfLate] {
        let script = Script::new(NODES, rounds(12, 2, &Task { backup, ..anywhere(0.1, MIB) }));
        let slowness =
            Fault::Slow { slot: 1, part: Part::Link, factor: 10_000, span: Duration::from_secs(18) };
        script.at(0.5, slowness).check(|report| saw(report, "task: rebuilt", ..1));
    }
}

#[test]
fn the_values_that_it_has_stranded_are_made_again_together() {
    let script = Script::new(NODES, rounds(12, 2, &anywhere(0.1, MIB)));
    script.at(0.5, slow(1, Part::Link, 10_000)).check(|report| saw(report, "task: run again", 1..=17));
}

#[test]
fn what_it_finishes_after_it_has_been_left_behind_is_not_waited_for() {
    // Two waves read a value that is dear to make again. The link is found slow while the second is running, just
    // after a node has joined on which to run it again.
    const WAVE: usize = 2 * NODES;
    let wave = |seconds| vec![submit(anywhere(seconds, MIB), &[0], &[]); WAVE];
    let read = |first| Step::Get((first..first + WAVE).map(Pick::At).collect());
    let steps = [
        vec![submit(task_on(2, [sleep(30.0)], value(2048, &[])), &[], &[]), sleep(32.0)],
        wave(0.1),
        vec![fork(&Vec::from_iter(1..=WAVE), [read(0)]), sleep(0.7)],
        wave(0.9),
        vec![release(0), read(1 + WAVE)],
    ];
    let mut script = Script::new(NODES + 1, steps.concat());
    script.0.nodes[NODES + 1].starts_after = Duration::from_secs_f32(32.9);
    script.0.nodes[NODES + 1].resources = Resources::cpus(1);
    script.at(0.5, slow(1, Part::Link, 10_000)).check(|report| took_under(34.0, report));
}

#[test]
fn a_very_slow_disk_does_not_set_the_finish_time() {
    let mut script = Script::new(NODES, rounds(12, 1, &anywhere(0.1, MIB)));
    script.0.nodes[1].store_bytes = 6 * MIB;
    script.at(0.5, slow(1, Part::Disk, 10_000)).check(|report| took_under(6.5, report));
}

#[test]
fn a_node_that_keeps_falling_silent_does_not_set_the_finish_time() {
    // Each silence is long enough for suspicion, and too short for a verdict. Without it the job would take 12 s.
    let pause = Fault::Pause(Place::Node(1), Duration::from_secs(2));
    let script = Script::new(NODES, rounds(24, 2, &anywhere(0.1, MIB)));
    (1..12)
        .fold(script, |script, turn| script.at(2.5 * turn as f32, pause))
        .check(|report| took_under(15.0, report));
}

#[test]
fn a_node_that_is_silent_once_is_used_again() {
    let script = Script::new(NODES, rounds(24, 2, &anywhere(0.1, MIB)));
    script
        .at(2.5, Fault::Pause(Place::Node(1), Duration::from_secs(2)))
        .check(|report| took_under(11.5, report));
}

#[test]
fn a_source_that_its_owner_can_hear_and_its_reader_cannot_is_not_waited_for() {
    let reader = task_on(1, [], value(SMALL, &[]));
    let inputs: Vec<_> = (0..WIDTH).collect();
    let made = [vec![sleep(2.0)], vec![submit(anywhere(0.1, MIB), &[], &[]); WIDTH]].concat();
    let steps = [made, vec![submit(reader, &inputs, &[]), get(WIDTH)]].concat();
    let cut =
        Fault::Cut { from: Some(Place::Node(2)), to: Some(Place::Node(1)), span: Duration::from_secs(30) };
    // At this pace the reader suspects the source, and gives up, before it has measured it.
    let mut script = Script::new(NODES, steps);
    script.0.pace.transfer_per_mib = Duration::from_millis(30);
    script.at(2.0, cut).check(|report| took_under(3.0, report));
}

#[test]
fn a_reader_with_no_other_source_gains_by_what_another_has_found() {
    // The driver finds the link slow. Then a node that has never downloaded is sent for other values.
    let mut steps = vec![sleep(2.0)];
    steps.extend(vec![submit(anywhere(0.1, MIB), &[], &[]); WIDTH]);
    steps.push(Step::Get((0..WIDTH / 2).map(Pick::At).collect()));
    let reader = |index| submit(task_on(2, [], value(SMALL, &[])), &[index], &[]);
    steps.extend((WIDTH / 2..WIDTH).map(reader));
    steps.push(Step::Get((WIDTH..WIDTH + WIDTH / 2).map(Pick::At).collect()));
    Script::new(2, steps)
        .at(0.5, slow(1, Part::Link, 10_000))
        .check(|report| took_under(STUCK_AFTER + 5.0, report));
}

#[test]
fn a_value_that_is_dearer_to_make_than_to_fetch_is_waited_for() {
    let script = Script::new(NODES, rounds(1, 1, &anywhere(20.0, MIB)));
    script.at(0.5, slow(1, Part::Link, 2_000)).check(|report| {
        assert!(report.took.as_secs() >= 84, "it has not waited");
        saw(report, "task: rebuilt", 0..=0);
    });
}

#[test]
fn a_value_that_comes_out_differently_is_made_again_only_once() {
    for nature in [Nature::UnstableBytes, Nature::Random] {
        let script = Script::new(NODES, rounds(1, 1, &Task { nature, ..anywhere(0.1, MIB) }));
        script.at(0.5, slow(1, Part::Link, 10_000)).check(|report| {
            saw(report, "task: rebuilt", 1..=10);
            saw(report, "error", 0..=0);
        });
    }
}

#[test]
fn nothing_runs_twice_when_every_link_is_slow() {
    let script = Script::new(NODES, rounds(4, 1, &anywhere(0.1, MIB)));
    (1..=NODES).fold(script, |script, slot| script.at(0.5, slow(slot, Part::Link, 2_000))).check(ran_once);
}

#[test]
fn nor_when_the_readers_own_link_is() {
    Script::new(NODES, rounds(4, 1, &anywhere(0.1, MIB))).at(0.5, slow(0, Part::Link, 500)).check(ran_once);
}

#[test]
fn only_one_task_runs_twice_when_every_cpu_slows_down_at_once() {
    // Some CPUs are idle, so there is somewhere to run them again.
    ran_once_but_for_backups(1, |task| {
        let script = Script::new(WIDTH, rounds(12, 1, &task(0.1, MIB)));
        (1..=WIDTH).fold(script, |script, slot| script.at(2.65, slow(slot, Part::Cpu, 50)))
    });
}

#[test]
fn only_one_when_some_tasks_are_far_longer_than_the_rest() {
    for cpus in [1, 2] {
        ran_once_but_for_backups(1, |task| {
            let call =
                |index: usize| submit(task(if index % 97 == 60 { 5.0 } else { 0.02 }, SMALL), &[], &[]);
            let steps: Vec<_> = [sleep(2.0)].into_iter().chain((0..400).map(call)).collect();
            with_cpus(cpus, Script::new(NODES, steps))
        });
    }
}

#[test]
fn and_only_two_of_400_when_their_lengths_have_a_heavy_tail() {
    ran_once_but_for_backups(2, |task| {
        let mut rng = fastrand::Rng::with_seed(0);
        let call = |_| submit(task((0.05 / rng.f32()).min(60.0), SMALL), &[], &[]);
        let steps: Vec<_> = [sleep(2.0)].into_iter().chain((0..400).map(call)).collect();
        with_cpus(8, Script::new(NODES, steps))
    });
}

#[test]
fn nothing_runs_twice_when_cpus_are_free_only_because_the_submitter_is_behind() {
    // Two long tasks fill one node. The others run dry whenever the driver stops, though it has plenty for them.
    let task = |seconds| submit(anywhere(seconds, SMALL), &[], &[]);
    let steps = [vec![sleep(2.0)], vec![task(0.02); 60], vec![task(3.0); 2], vec![task(0.02); 1000]].concat();
    let stop = Fault::Pause(Place::Node(0), Duration::from_millis(200));
    (0..6)
        .fold(Script::new(3, steps), |script, turn| script.at(3.5 + 0.3 * turn as f32, stop))
        .check(ran_once);
}

#[test]
fn with_backups_off_nothing_runs_twice_for_a_slow_cpu_and_a_clogged_link_still_ends() {
    let task = Task { backup: BackupRule::Never, ..anywhere(0.1, MIB) };
    let script = || Script::new(NODES, rounds(12, 2, &task));
    script().at(0.5, slow(1, Part::Cpu, 30)).check(ran_once);
    script().at(0.5, slow(1, Part::Link, 300)).check(ran_once);
    script().at(0.5, slow(1, Part::Link, 100_000)).check(|report| took_under(35.0, report));
}

fn by_default(steps: impl Into<Vec<Step>>) -> Task {
    Task::new(steps.into(), vec![value(MIB, &[])])
}

fn repeats_only_confined(report: &Report) {
    let repeats = report.coverage.total("task: run again");
    saw(report, "task: run confined", repeats..=repeats);
    saw(report, "error", ..1);
}

#[test]
fn by_default_a_slow_cpu_does_not_set_the_finish_time() {
    for (factor, reach) in [30, 100, 300].into_iter().flat_map(|factor| [(factor, 1), (factor, 2)]) {
        let script = Script::new(NODES, rounds(12, reach, &by_default([sleep(0.1)])));
        script.at(0.5, slow(1, Part::Cpu, factor)).check(|report| {
            took_under(7.5, report);
            repeats_only_confined(report);
        });
    }
}

#[test]
fn by_default_a_slow_link_delays_a_job_only_until_it_counts_as_stuck() {
    for (reach, limit) in [(1, 6.5), (2, 9.5)] {
        let script = Script::new(NODES, rounds(12, reach, &by_default([sleep(0.1)])));
        script.at(0.5, slow(1, Part::Link, 10_000)).check(|report| {
            took_under(STUCK_AFTER + limit, report);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_task_that_writes_is_ended_by_its_confinement_and_its_slow_node_is_waited_for() {
    let script = || Script::new(NODES, rounds(1, 1, &by_default([Step::WriteFile, sleep(0.1)])));
    script().at(0.5, slow(1, Part::Cpu, 100)).check(|report| {
        let repeats = report.coverage.total("task: run confined");
        saw(report, "process: killed by its confinement", 1..=repeats);
        saw(report, "error", ..1);
        repeats_only_confined(report);
    });
    script().at(0.5, slow(1, Part::Link, 1_000)).check(ran_once);
}

#[test]
fn by_default_long_tasks_among_short_ones_run_once() {
    let mut rng = fastrand::Rng::with_seed(0);
    let call = |_| submit(by_default([sleep((0.05 / rng.f32()).min(60.0))]), &[], &[]);
    let steps: Vec<_> = [sleep(2.0)].into_iter().chain((0..400).map(call)).collect();
    with_cpus(8, Script::new(NODES, steps)).check(ran_once);
}

/// The source counts as a failed node, so its tasks may repeat their side effects.
#[test]
fn a_value_whose_download_is_stuck_is_rebuilt_though_its_task_has_no_backups() {
    let task = Task { backup: BackupRule::Never, ..anywhere(0.1, MIB) };
    let script = Script::new(NODES, rounds(12, 2, &task)).at(0.5, slow(1, Part::Link, 100_000));
    saw(&passes(&script.0), "task: rebuilt", 1..);
}
