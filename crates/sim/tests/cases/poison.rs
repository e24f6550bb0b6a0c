//! Tasks that bring down whichever node runs them, and innocent tasks on nodes that fail.
//!
//! The oracle allows `NodeCrashedError` only for a task that has brought a node down, so every case also checks that
//! the other tasks finish.

use std::ops::RangeBounds;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::BackupRule;
use tenure_sim::Report;
use tenure_sim::plan::{Fault, Harm, Manner, Place, Step, Task};

use crate::script::*;

const LONG: Duration = Duration::from_secs(100);
const HARMS: [Harm; 3] = [
    Harm::Crash { manner: Manner::Plain, restart_after: LONG },
    Harm::Crash { manner: Manner::Silent, restart_after: LONG },
    Harm::Freeze(LONG),
];
const BRIEF_CRASH: Harm = Harm::Crash { manner: Manner::Plain, restart_after: Duration::from_secs(1) };

fn innocent(seconds: f32) -> Task {
    Task { max_retries: Some(0), ..Task::new([sleep(seconds)], vec![value(SMALL, &[])]) }
}

fn poison(after_seconds: f32, harm: Harm) -> Task {
    let steps = [sleep(after_seconds), Step::BringDown { harm, after_runs: 0 }];
    Task { max_retries: None, ..Task::new(steps, vec![value(SMALL, &[])]) }
}

/// Submits them all once the cluster is up, and reads each.
fn run_all(tasks: impl IntoIterator<Item = Task>) -> Vec<Step> {
    let submits: Vec<_> = tasks.into_iter().map(|task| submit(task, &[], &[])).collect();
    let gets = (0..submits.len()).map(get);
    [sleep(3.0)].into_iter().chain(submits).chain(gets).collect()
}

#[track_caller]
fn failed_after(report: &Report, nodes: impl RangeBounds<u64>) {
    saw(report, "error: nodes crashed", 1..);
    saw(report, "task: brought its node down", nodes);
}

#[test]
fn a_poison_task_fails_after_four_nodes() {
    for (harm, nodes) in HARMS.into_iter().flat_map(|harm| [(harm, 4), (harm, 8), (harm, 16)]) {
        Script::new(nodes, run_all([poison(0.0, harm)])).check(|report| failed_after(report, 4..=4));
    }
}

/// A node that isolates a task says that it is full, so the owner recalls its work. A slow loop reads that along with the leave to begin.
#[test]
fn an_isolated_task_is_not_handed_back_to_a_recall() {
    let bystander = Task::new([sleep(60.0)], vec![value(SMALL, &[])]);
    let mut script =
        Script::new(8, run_all(std::iter::repeat_n(bystander, 3).chain([poison(0.0, HARMS[0])])));
    script.0.pace.poll = Duration::from_millis(20);
    script.check(|report| {
        saw(report, "message: recall", 1..);
        saw(report, "message: handed back", 0..10);
    });
}

#[test]
fn one_that_takes_its_time_fails_after_eight() {
    for (harm, seconds) in HARMS.into_iter().flat_map(|harm| [(harm, 2.0), (harm, 15.0)]) {
        Script::new(16, run_all([poison(seconds, harm)])).check(|report| failed_after(report, 8..=8));
    }
}

#[test]
fn or_after_half_of_a_small_cluster() {
    for nodes in [8, 10] {
        let script = Script::new(nodes, run_all([poison(2.0, HARMS[0])]));
        script.check(|report| failed_after(report, nodes as u64 / 2..=nodes as u64 / 2));
    }
}

#[test]
fn so_does_one_on_a_few_nodes_that_restart() {
    for nodes in 1..=3 {
        Script::new(nodes, run_all([poison(0.1, BRIEF_CRASH)])).check(|report| failed_after(report, 4..=4));
    }
}

#[test]
fn its_neighbours_finish_whether_they_were_queued_or_running() {
    for (harm, (count, seconds)) in HARMS.into_iter().flat_map(|it| [(it, (600, 0.0002)), (it, (30, 8.0))]) {
        let mut tasks = vec![innocent(seconds); count];
        tasks[count / 2] = poison(0.0, harm);
        Script::new(8, run_all(tasks)).check(|report| failed_after(report, 4..=4));
    }
}

#[test]
fn in_a_chain_it_is_told_from_the_steps_around_it() {
    for harm in HARMS {
        let link = |index| if index == 10 { poison(0.0, harm) } else { innocent(0.001) };
        let links = (0..20).map(|index| submit(link(index), &[index], &[]));
        let steps = [sleep(3.0), put(SMALL, &[])].into_iter().chain(links).chain([get(10), get(20)]);
        Script::new(8, steps.collect::<Vec<_>>()).check(|report| failed_after(report, 4..=4));
    }
}

#[test]
fn another_jobs_tasks_finish() {
    for harm in HARMS {
        let script = Script::new(6, run_all(vec![innocent(20.0); 8]));
        script.driver(run_all([poison(0.5, harm)])).check(|report| failed_after(report, 4..=4));
    }
}

/// Reads the task's value through this many ancestors.
fn nested(task: Task, depth: usize) -> Task {
    (0..depth).fold(task, |child, _| Task::new([submit(child, &[], &[]), get(0)], vec![value(SMALL, &[])]))
}

/// Each ancestor raises once, because its read fails. None is taken for the culprit.
#[track_caller]
fn failed_alone(report: &Report, depth: usize) {
    failed_alone_after(report, depth, 4);
}

#[track_caller]
fn failed_alone_after(report: &Report, depth: usize, nodes: u64) {
    failed_after(report, nodes..=nodes);
    saw(report, "error: raised", depth as u64..);
}

#[test]
fn one_that_a_task_submits_fails_and_its_ancestors_are_told() {
    for (harm, depth) in HARMS.into_iter().flat_map(|harm| [(harm, 1), (harm, 3), (harm, 6)]) {
        for (seconds, nodes) in [(0.0, 4), (2.0, 8)] {
            let script = Script::new(16, run_all([nested(poison(seconds, harm), depth)]));
            script.check(|report| failed_alone_after(report, depth, nodes));
        }
    }
}

#[test]
fn so_it_does_if_each_attempt_waits_for_a_lease() {
    for depth in [1, 3] {
        let task = poison(0.0, Harm::Freeze(2 * LONG));
        let task = Task { steps: [&[Step::WriteFile], &task.steps[..]].concat().into(), ..task };
        Script::new(9, run_all([nested(task, depth)])).check(|report| failed_alone(report, depth));
    }
}

#[test]
fn so_it_does_on_a_busy_cluster() {
    for harm in HARMS {
        let mut tasks = vec![innocent(0.5); 120];
        tasks[20] = nested(poison(0.0, harm), 3);
        Script::new(8, run_all(tasks)).check(|report| failed_alone(report, 3));
    }
}

#[test]
fn so_it_does_with_one_node_to_spare_that_restarts() {
    for (nodes, depth) in [(3, 1), (5, 3)] {
        let script = Script::new(nodes, run_all([nested(poison(0.0, BRIEF_CRASH), depth)]));
        script.check(|report| failed_alone(report, depth));
    }
}

#[test]
fn with_too_few_nodes_to_keep_them_apart_it_may_take_an_ancestor_with_it() {
    for (nodes, depth) in [(1, 1), (2, 1), (3, 1), (2, 3), (4, 3)] {
        for restart_after in [1, 20].map(Duration::from_secs) {
            let task = nested(poison(0.0, Harm::Crash { manner: Manner::Plain, restart_after }), depth);
            Script::new(nodes, run_all([task])).check(|report| failed_after(report, 4..=12));
        }
    }
}

#[test]
fn one_that_stalls_its_node_and_then_fails_costs_four_nodes_too() {
    for end in [Step::Crash { runs: u32::MAX }, Step::Raise { runs: u32::MAX }] {
        for seconds in [0.0, 5.0] {
            let stall = Step::BringDown { harm: Harm::Freeze(Duration::from_secs(4)), after_runs: 0 };
            let task = Task::new([stall, sleep(seconds), end.clone()], vec![value(SMALL, &[])]);
            Script::new(6, run_all([task])).check(|report| failed_after(report, 4..=4));
        }
    }
}

#[test]
fn a_few_of_them_cost_at_most_four_nodes_each() {
    let mut tasks = vec![innocent(0.05); 200];
    [20, 21, 150].into_iter().for_each(|index| tasks[index] = poison(0.0, HARMS[0]));
    Script::new(16, run_all(tasks)).check(|report| failed_after(report, ..=12));
}

#[test]
fn a_hundred_of_them_all_fail_in_the_end() {
    let tasks = (0..200).map(|index| if index % 2 == 0 { poison(0.02, BRIEF_CRASH) } else { innocent(0.1) });
    let report = passes(&Script::new(8, run_all(tasks)).0);
    failed_after(&report, ..=500);
}

#[test]
fn a_rebuild_that_has_become_poison_fails_too() {
    let task = Task::new([Step::BringDown { harm: BRIEF_CRASH, after_runs: 1 }], vec![value(LARGE, &[])]);
    let script =
        Script::new(2, [sleep(3.0), submit(task, &[], &[]), finish(0), sleep(10.0), get(0), release(0)]);
    let script = script.at(5.0, crash(1, Manner::Plain)).at(5.0, crash(2, Manner::Plain));
    script.check(|report| failed_after(report, 4..=4));
}

/// A fault every `every` seconds on average, on a node drawn at random, from the moment that the tasks start.
fn with_churn(mut script: Script, nodes: usize, every: f32, seed: u64) -> Script {
    let (mut rng, mut at) = (Rng::with_seed(seed), 3.0);
    while at < 120.0 {
        at += every * (0.25 + 1.5 * rng.f32());
        let (slot, span) = (rng.usize(1..=nodes), Duration::from_secs(rng.u64(1..12)));
        let fault = match rng.u8(..4) {
            0 => Fault::Pause(Place::Node(slot), span),
            1 => Fault::Cut { from: Some(Place::Node(slot)), to: Some(Place::Node(0)), span },
            _ => crash(slot, Manner::Plain),
        };
        script = script.at(at, fault);
    }
    script.0.seed = seed;
    script
}

#[test]
fn no_task_fails_under_constant_churn() {
    let seeds = std::env::var("TENURE_CHURN_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for (nodes, every, seconds) in [(4, 4.0, 30.0), (8, 1.5, 10.0), (16, 1.0, 60.0)] {
        for seed in 0..seeds {
            let script = Script::new(nodes, run_all(vec![innocent(seconds); 2 * nodes]));
            saw(&passes(&with_churn(script, nodes, every, seed).0), "error", 0..=0);
        }
    }
}

#[test]
fn nor_does_one_that_a_task_submits() {
    let seeds = std::env::var("TENURE_CHURN_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for (nodes, every, seconds) in [(4, 4.0, 5.0), (8, 1.5, 0.5), (16, 1.0, 10.0)] {
        for (seed, backup) in
            (0..seeds).flat_map(|seed| [(seed, BackupRule::IfStuck), (seed, BackupRule::IfLate)])
        {
            let with_rule = |task| Task { backup, ..task };
            let parent = Task::new(run_all(vec![with_rule(innocent(seconds)); 12]), vec![value(SMALL, &[])]);
            let script = Script::new(nodes, run_all(vec![with_rule(parent); nodes]));
            saw(&passes(&with_churn(script, nodes, every, seed).0), "error: nodes crashed", 0..=0);
        }
    }
}

#[test]
fn nor_does_a_parent_on_four_nodes_that_are_all_isolating_attempts() {
    let parent = Task::new(run_all(vec![innocent(5.0); 12]), vec![value(SMALL, &[])]);
    for seed in [1, 844, 1291] {
        let script = Script::new(4, run_all(vec![parent.clone(); 4]));
        saw(&passes(&with_churn(script, 4, 4.0, seed).0), "error: nodes crashed", 0..=0);
    }
}

#[test]
fn a_poison_task_still_fails_under_constant_churn() {
    for seed in 0..12 {
        let steps = [vec![sleep(20.0)], run_all([poison(0.0, BRIEF_CRASH)])].concat();
        failed_after(&passes(&with_churn(Script::new(8, steps), 8, 2.0, seed).0), ..=7);
    }
}

#[test]
fn no_task_fails_when_its_nodes_die_together_again_and_again() {
    let mut script = Script::new(4, run_all(vec![innocent(5.0); 8]));
    for (round, slot) in (0..6).flat_map(|round| (1..=4).map(move |slot| (round, slot))) {
        script = script.at(4.0 + 2.0 * round as f32, crash(slot, Manner::Plain));
    }
    script.check(|report| saw(report, "error", 0..=0));
}

#[test]
fn no_task_fails_when_it_is_cut_off_from_one_node_after_another() {
    let mut script = Script::new(6, run_all([innocent(30.0)]));
    for (round, slot) in (0..5).flat_map(|round| (1..=6).map(move |slot| (round, slot))) {
        let (from, to) = (Some(Place::Node(slot)), Some(Place::Node(0)));
        script = script.at(4.0 + 4.0 * round as f32, Fault::Cut { from, to, span: Duration::from_secs(3) });
    }
    script.check(|report| saw(report, "error", 0..=0));
}

#[test]
fn an_isolated_task_that_is_blocked_lets_the_task_that_it_waits_for_start() {
    // Both long tasks survive 50 s and are then struck at once, so each may be isolated for minutes.
    let reader = Task::new([get(0)], vec![value(SMALL, &[])]);
    let chain = [submit(innocent(60.0), &[], &[]), submit(innocent(30.0), &[0], &[])];
    Script::new(1, [&chain[..], &[submit(reader, &[], &[1]), get(2)]].concat())
        .at(5.0, crash(1, Manner::Plain))
        .at(56.0, crash(1, Manner::Plain))
        .at(57.5, crash(1, Manner::Plain))
        .check(|report| {
            saw(report, "error", ..1);
            assert!(report.took < Duration::from_secs(180), "{:?}", report.took);
        });
}

#[test]
fn a_poison_task_that_always_queues_behind_a_rebuild_fails_in_the_end() {
    // The wait for the only CPU counts as running time, so no strike looks sudden.
    let input = Task::new([sleep(8.0)], vec![value(LARGE, &[])]);
    let others = [submit(poison(0.4, BRIEF_CRASH), &[], &[]), submit(innocent(0.0), &[0, 1], &[]), get(2)];
    let mut script = Script::new(1, [&[submit(input, &[], &[]), finish(0)], &others[..]].concat());
    script.0.nodes[1].resources.cpu = tenure_core::UNIT;
    script.check(|report| failed_after(report, 4..=24));
}

/// A blocked attempt is no backlog. If one that kept being recalled seemed so, its job would never borrow an idle node.
#[test]
fn a_supervised_attempt_is_not_reported_as_blocked_while_its_submitter_answers_in_time() {
    let mut script = Script::new(1, run_all([innocent(10.0)])).at(5.0, crash(1, Manner::Plain));
    script.0.pace.link = Duration::from_millis(20);
    for seed in 0..12 {
        script.0.seed = seed;
        let story: Vec<_> = tenure_sim::replay(&script.0).story.all().map(str::to_owned).collect();
        assert!(story.iter().any(|line| line.contains("Prepared")));
        assert_eq!(story.iter().find(|line| line.contains("Load { others: 0, blocked: 10000")), None);
    }
}

#[test]
fn a_slow_one_fails_on_one_node_or_two() {
    for (nodes, seconds) in [(1, 8.0), (1, 90.0), (2, 90.0)] {
        let script = Script::new(nodes, run_all([poison(seconds, BRIEF_CRASH)]));
        failed_after(&passes(&script.0), 4..=12);
    }
}

#[test]
fn one_that_a_task_submits_fails_though_the_nodes_are_slow_to_restart() {
    for (nodes, seconds) in (1..=5).flat_map(|nodes| [30, 100].map(|seconds| (nodes, seconds))) {
        let child =
            poison(0.0, Harm::Crash { manner: Manner::Plain, restart_after: Duration::from_secs(seconds) });
        let parent = Task::new([submit(child, &[], &[]), sleep(0.5), get(0)], vec![value(SMALL, &[])]);
        Script::new(nodes, run_all([parent])).check(|report| failed_after(report, 4..=16));
    }
}

#[test]
fn the_calm_of_nodes_that_could_not_run_a_task_is_no_evidence_against_it() {
    let task = task_on(1, [sleep(3.0)], value(SMALL, &[]));
    let script = Script::new(12, run_all([task]));
    // The third attempt is isolated, so the fourth is held back, here for 11 s.
    let script = [5.0, 8.0, 11.0, 25.0].into_iter().fold(script, |it, at| it.at(at, crash(1, Manner::Plain)));
    script.check(|report| saw(report, "error", 0..=0));
}

#[test]
fn nor_does_their_churn_excuse_a_poison_task() {
    let task = Task { needs: task_on(9, [], value(SMALL, &[])).needs, ..poison(2.0, BRIEF_CRASH) };
    for seed in 0..12 {
        let script = with_churn(Script::new(9, run_all([task.clone()])), 8, 4.0, seed);
        failed_after(&passes(&script.0), 4..=12);
    }
}

fn tells_of(script: &Script, text: &str) -> bool {
    tenure_sim::replay(&script.0).story.all().any(|line| line.contains(text))
}

#[test]
fn a_lost_node_and_a_reset_connection_isolate_no_task() {
    let script = Script::new(2, run_all([innocent(10.0)]));
    let script = (1..=2).fold(script, |it, slot| it.at(5.0, crash(slot, Manner::Plain)));
    let mut script = script.at(6.5, Fault::Reconnect(0));
    for seed in 0..12 {
        script.0.seed = seed;
        assert!(!tells_of(&script, "Isolated"));
    }
}

#[test]
fn a_thread_that_an_earlier_task_left_inherits_no_ancestors() {
    let on = |slot, steps: Vec<Step>| task_on(slot, steps, value(SMALL, &[]));
    let stray = on(2, vec![fork(&[], [sleep(2.0), submit(on(1, vec![]), &[], &[]), get(0)])]);
    let parent = on(1, vec![submit(on(2, vec![sleep(5.0)]), &[], &[]), get(0)]);
    let script = Script::new(2, [submit(stray, &[], &[]), get(0), submit(parent, &[], &[]), get(1)]);
    assert!(!tells_of(&script, "Ancestry { nodes: [NodeId"));
}

#[test]
fn a_suspects_last_try_does_not_wait_for_a_node_that_it_is_barred_from() {
    let child = Task {
        max_retries: Some(1),
        ..Task::new([sleep(0.6), Step::Crash { runs: 3 }], vec![value(SMALL, &[])])
    };
    let parent = task_on(1, [submit(child, &[], &[]), sleep(10.0), get(0)], value(SMALL, &[]));
    let mut script = Script::new(2, run_all([parent]));
    script.0.nodes[1].resources.cpu = tenure_core::UNIT;
    let script = script.at(3.5, crash(2, Manner::Plain)).at(4.9, crash(2, Manner::Plain));
    script.check(|report| assert!(report.took < Duration::from_secs(30), "{:?}", report.took));
}

#[test]
fn a_task_outlasts_four_failures_of_its_only_node_that_are_not_alike() {
    let power_cut =
        Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after: Duration::from_secs(8) };
    let script = Script::new(1, run_all([innocent(10.0)])).at(3.5, power_cut);
    passes(&[11.9, 13.3, 18.0].into_iter().fold(script, |it, at| it.at(at, crash(1, Manner::Plain))).0);
}

/// Its owner sees exactly what it does in `so_does_one_on_a_few_nodes_that_restart`, where the task is guilty.
#[test]
#[should_panic(expected = "ErrorsHaveCause")]
fn a_task_outlasts_four_crashes_that_each_come_just_as_it_starts() {
    let script = Script::new(1, run_all([innocent(10.0)]));
    let crashes = [3.5, 4.9, 6.3, 11.0].into_iter();
    passes(&crashes.fold(script, |it, at| it.at(at, crash(1, Manner::Plain))).0);
}

/// The crash at 7.5 s comes while the task is held back. The minute of calm after the last one is no evidence against it.
#[test]
fn a_task_outlasts_four_such_crashes_if_another_came_while_it_was_held_back() {
    let script = Script::new(1, run_all([innocent(10.0)]));
    let script =
        [3.5, 4.7, 5.9, 7.5, 11.9].into_iter().fold(script, |it, at| it.at(at, crash(1, Manner::Plain)));
    script.check(|report| saw(report, "error", 0..=0));
}

#[test]
fn a_poison_task_costs_one_more_node_at_most_for_such_a_crash() {
    let script = Script::new(1, run_all([poison(0.1, BRIEF_CRASH)])).at(7.5, crash(1, Manner::Plain));
    script.check(|report| failed_after(report, 4..=5));
}

#[test]
fn a_task_outlasts_a_machine_that_crashes_four_times_just_after_it_has_booted() {
    let slow_crash =
        Fault::CrashNode { slot: 1, manner: Manner::Plain, restart_after: Duration::from_secs(9) };
    let script = Script::new(1, run_all([innocent(10.0)]));
    let script = [3.5, 12.9, 22.3, 31.7].into_iter().fold(script, |it, at| it.at(at, slow_crash));
    script.check(|report| saw(report, "error", 0..=0));
}

/// The parent is sent again before its node has answered, and so passes on a strike that is then withdrawn.
#[test]
fn children_use_their_parents_node_after_its_submitters_connections_were_only_reset() {
    for (count, nodes) in [(2, 2), (3, 2), (4, 2), (4, 3)] {
        let children = vec![submit(innocent(12.0), &[], &[]); count];
        let parent = Task::new([&[sleep(1.0)], &children[..], &[get(0)]].concat(), vec![value(SMALL, &[])]);
        Script::new(nodes, run_all([parent])).at(3.5, Fault::Reconnect(0)).check(|_| {});
    }
}

/// Open: L8. Its isolations end because it is blocked, and the crashes that come after that still count as its own.
#[test]
#[should_panic(expected = "ErrorsHaveCause")]
fn a_blocked_task_is_not_blamed_for_crashes_after_its_isolation_has_ended() {
    let awaited = task_on(2, [sleep(1400.0)], value(SMALL, &[]));
    let reader = task_on(1, [get(0)], value(SMALL, &[]));
    let steps = [sleep(3.0), submit(awaited, &[], &[]), submit(reader, &[], &[0]), get(1)];
    let crashes = (1..=13_u8).map(|count| 100.0 * f32::from(count));
    passes(&crashes.fold(Script::new(2, steps), |it, at| it.at(at, crash(1, Manner::Plain))).0);
}

/// Each task is blocked for long enough to lose its isolation. Sparing it for that would let it cost more nodes: see L8.
#[test]
fn one_that_is_blocked_for_long_costs_no_more_than_twelve_nodes() {
    let on = |slot, steps: &[Step]| task_on(slot, steps, value(SMALL, &[]));
    let far = submit(on(2, &[sleep(15.0)]), &[], &[]);
    let down = Step::BringDown { harm: BRIEF_CRASH, after_runs: 0 };
    let child = submit(on(1, std::slice::from_ref(&down)), &[0], &[]);
    for steps in [[far.clone(), get(0), down], [far, child, get(1)]] {
        Script::new(2, run_all([on(1, &steps)])).check(|report| failed_after(report, 4..=12));
    }
}

/// The third attempt is isolated from about 9 s to 17 s. The other task comes at 11 s, and a CPU is free for it.
#[test]
fn no_other_task_starts_on_a_node_while_an_isolated_attempt_runs_there() {
    let task = submit(innocent(8.0), &[], &[]);
    let script = Script::new(1, [sleep(3.0), task.clone(), sleep(8.0), task, get(0), get(1)]);
    let script = script.at(5.0, crash(1, Manner::Plain)).at(8.0, crash(1, Manner::Plain));
    assert!(tells_of(&script, "Isolated"));
    script.check(|report| assert!(report.took > Duration::from_secs(24), "{:?}", report.took));
}
