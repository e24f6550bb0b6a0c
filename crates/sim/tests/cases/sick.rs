//! Nodes that fail every task, and jobs whose failures are no node's fault.

use std::time::Duration;

use tenure_core::UNIT;
use tenure_sim::plan::{Fault, Folder, Manner, Pick, Place, Plan, Sickness, Step, Task};
use tenure_sim::{Report, run};

use crate::script::*;

const SICKNESSES: [Sickness; 3] = [Sickness::Crashes, Sickness::Raises, Sickness::NoWorkers];
const EXCLUDED: &str = "driver: warned of an exclusion";
const WRONGLY_EXCLUDED: &str = "driver: warned of an exclusion, of a healthy node";

fn task(steps: impl Into<Vec<Step>>, max_retries: u32, size: u64) -> Task {
    let task = Task::new(steps.into(), vec![value(size, &[])]);
    Task { max_retries: Some(max_retries), retry_exceptions: true, ..task }
}

fn many(task: Task, count: usize) -> Vec<Step> {
    vec![submit(task, &[], &[]); count]
}

fn get_all(places: std::ops::Range<usize>) -> Vec<Step> {
    vec![Step::Get(places.map(Pick::At).collect())]
}

/// The tasks begin after a second, and are all read.
fn job(nodes: usize, tasks: Vec<Step>) -> Script {
    let count = tasks.len();
    Script::new(nodes, [vec![sleep(1.0)], tasks, get_all(0..count)].concat())
}

fn sicken(slot: usize, sickness: Sickness, seconds: u64) -> Fault {
    Fault::Sicken { slot, sickness, span: Duration::from_secs(seconds) }
}

#[track_caller]
fn nothing_failed(report: &Report) {
    saw(report, "error", 0..=0);
    saw(report, WRONGLY_EXCLUDED, 0..=0);
}

#[test]
fn one_sick_node_in_three_is_excluded_and_fails_no_task() {
    for (sickness, slot) in SICKNESSES.into_iter().flat_map(|it| [1, 2, 3].map(|slot| (it, slot))) {
        job(3, many(task([sleep(0.05)], 1, SMALL), 200)).at(0.5, sicken(slot, sickness, 30)).check(
            |report| {
                nothing_failed(report);
                saw(report, EXCLUDED, 1..=1);
                saw(report, "task: failed on a sick node", ..30);
            },
        );
    }
}

#[test]
fn a_task_that_fails_on_two_sick_nodes_is_refunded() {
    let pairs = (1..=6).flat_map(|one| (1..one).map(move |other| [one, other]));
    for (pair, sickness) in pairs.flat_map(|it| [(it, Sickness::Crashes), (it, Sickness::Raises)]) {
        let script = job(6, many(task([sleep(0.3)], 1, SMALL), 60));
        let script = pair.iter().fold(script, |script, &slot| script.at(0.5, sicken(slot, sickness, 30)));
        script.check(nothing_failed);
    }
}

/// The last task fits only the two sick nodes, and a fourth that joins once it has failed on both. The other tasks take
/// seconds to show that those are at fault.
#[test]
fn a_task_with_no_retry_left_waits_for_its_refund() {
    let mut last = task([sleep(1.0)], 1, SMALL);
    last.needs.named.insert("licence".into(), UNIT);
    let others = many(task([sleep(1.0)], 10, SMALL), 40);
    let steps = [vec![sleep(1.0)], others, vec![sleep(0.2)], many(last, 1), get_all(0..41)];
    let sick = |slot| sicken(slot, Sickness::Crashes, 30);
    let mut script = Script::new(4, steps.concat()).at(0.5, sick(1)).at(0.5, sick(2));
    for slot in [1, 2, 4] {
        script.0.nodes[slot].resources.named.insert("licence".into(), UNIT);
    }
    script.0.nodes[4].starts_after = Duration::from_secs(3);
    script.check(nothing_failed);
}

#[test]
fn a_retry_avoids_the_node_on_which_it_failed_though_it_has_more_tries() {
    for slot in 1..=3 {
        job(3, many(task([sleep(0.005)], 3, SMALL), 1))
            .at(0.5, sicken(slot, Sickness::Crashes, 30))
            .check(|report| saw(report, "task: failed on a sick node", ..=1));
    }
}

#[test]
fn a_job_whose_only_node_is_sick_moves_to_another() {
    for (sickness, slot) in SICKNESSES.into_iter().flat_map(|it| [1, 2, 3].map(|slot| (it, slot))) {
        let call = |place| [submit(task([sleep(0.005)], 1, SMALL), &[], &[]), get(place)];
        let steps = [sleep(1.0)].into_iter().chain((0..100).flat_map(call));
        Script::new(3, steps.collect::<Vec<_>>()).at(0.5, sicken(slot, sickness, 30)).check(|report| {
            nothing_failed(report);
            saw(report, "task: failed on a sick node", ..10);
        });
    }
}

#[test]
fn chains_and_nested_tasks_get_past_a_sick_node() {
    let step = task([sleep(0.02)], 1, SMALL);
    let links = (0..190).map(|place| submit(step.clone(), &[place], &[]));
    let chains = many(step.clone(), 10).into_iter().chain(links).collect();
    let nested = many(task([many(step, 10), get_all(0..10)].concat(), 1, SMALL), 12);
    for (tasks, sickness) in [chains, nested].iter().flat_map(|it: &Vec<_>| SICKNESSES.map(|how| (it, how))) {
        job(3, tasks.clone()).at(0.5, sicken(3, sickness, 30)).check(nothing_failed);
    }
}

#[test]
fn results_are_rebuilt_beside_a_sick_node() {
    for sickness in SICKNESSES {
        let tasks = many(task([sleep(0.2)], 0, LARGE), 24);
        let steps = [tasks, vec![sleep(8.0)], get_all(0..24)].concat();
        let script = Script::new(3, steps).at(6.0, sicken(3, sickness, 30));
        script.at(6.0, crash(1, Manner::Plain)).at(6.0, crash(2, Manner::Plain)).check(nothing_failed);
    }
}

#[test]
fn an_excluded_node_is_tried_now_and_then_and_used_once_it_recovers() {
    let script = job(3, many(task([sleep(1.0)], 1, SMALL), 600)).at(0.5, sicken(3, Sickness::Crashes, 60));
    script.check(|report| {
        nothing_failed(report);
        saw(report, "task: failed on a sick node", ..26);
        // On two nodes it would take 150 s.
        assert!(report.took.as_secs() < 135, "{:?}", report.took);
    });
}

#[test]
fn a_task_with_no_retries_is_not_used_to_try_a_node_again() {
    let (first, second) = (many(task([sleep(0.1)], 1, SMALL), 60), many(task([sleep(0.1)], 0, SMALL), 60));
    let steps = [vec![sleep(1.0)], first, vec![sleep(15.0)], second, get_all(0..120)].concat();
    Script::new(3, steps).at(0.5, sicken(3, Sickness::Crashes, 30)).check(nothing_failed);
}

#[test]
fn a_restart_of_the_only_healthy_node_fails_no_task() {
    let script = job(2, many(task([sleep(0.1)], 1, SMALL), 100)).at(0.5, sicken(2, Sickness::Crashes, 60));
    let restart_after = Duration::from_secs(12);
    script.at(3.0, Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after }).check(nothing_failed);
}

#[test]
fn a_task_with_no_retries_waits_for_the_only_healthy_node_to_restart() {
    let (first, second) = (many(task([sleep(0.1)], 1, SMALL), 30), many(task([], 0, SMALL), 5));
    let steps = [vec![sleep(1.0)], first, vec![sleep(6.0)], second, get_all(0..35)].concat();
    let restart = Fault::CrashNode { slot: 1, manner: Manner::Plain, restart_after: Duration::from_secs(12) };
    Script::new(2, steps).at(0.5, sicken(2, Sickness::Crashes, 60)).at(6.0, restart).check(nothing_failed);
}

#[test]
fn a_bug_that_fails_everywhere_excludes_nobody_and_uses_exactly_its_retries() {
    for (nodes, count) in [(1, 10), (3, 1), (3, 60), (20, 6), (20, 60)] {
        let bugs = many(task([Step::Crash { runs: u32::MAX }], 3, SMALL), count);
        job(nodes, [bugs, many(task([sleep(0.1)], 3, SMALL), 20)].concat()).check(|report| {
            saw(report, "process: crashed", 4 * count as u64..=4 * count as u64);
            saw(report, EXCLUDED, 0..=0);
        });
    }
}

#[test]
fn tasks_that_crash_once_wherever_they_are_exclude_nobody() {
    let (flaky, sound) =
        (task([Step::Crash { runs: 1 }, sleep(0.05)], 1, SMALL), task([sleep(0.05)], 1, SMALL));
    let one_in_four = vec![[many(flaky.clone(), 1), many(sound.clone(), 3)].concat(); 40].concat();
    let the_first_few = [many(flaky.clone(), 12), many(sound, 200)].concat();
    for tasks in [many(flaky, 100), one_in_four, the_first_few] {
        for nodes in [2, 4, 12] {
            job(nodes, tasks.clone()).check(nothing_failed);
        }
    }
}

#[test]
fn a_retry_goes_back_to_its_node_when_the_others_stay_busy() {
    let long = many(task_on(2, [sleep(60.0)], value(SMALL, &[])), 2);
    let flaky = many(task([Step::Crash { runs: 1 }], 3, SMALL), 1);
    let steps = [long, vec![sleep(3.0)], flaky, vec![get(2)]].concat();
    Script::new(2, steps).check(|report| assert!(report.took.as_secs() < 10, "{:?}", report.took));
}

#[test]
fn an_excluded_node_is_tried_when_the_only_other_is_silent_and_no_verdict_comes() {
    let restart_after = Duration::from_secs(100);
    let steps = [
        many(task([sleep(0.1)], 3, SMALL), 10),
        vec![sleep(5.0)],
        many(task([], 3, SMALL), 1),
        vec![get(10)],
    ];
    Script::new(2, [vec![sleep(1.0)], steps.concat()].concat())
        .at(0.5, sicken(2, Sickness::NoWorkers, 3))
        .at(4.0, Fault::CrashHead { manner: Manner::Plain, restart_after, folder: Folder::Current })
        .at(5.0, Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after })
        .check(|report| assert!(report.took.as_secs() < 20, "{:?}", report.took));
}

/// Another job fills these nodes for a minute.
fn with_busy_nodes(script: Script, slots: impl IntoIterator<Item = usize>) -> Script {
    let hogs = slots.into_iter().flat_map(|slot| many(task_on(slot, [sleep(60.0)], value(SMALL, &[])), 2));
    let mut steps: Vec<_> = hogs.collect();
    steps.extend(get_all(0..steps.len()));
    script.driver(steps)
}

#[test]
fn a_last_try_waits_for_a_busy_node_rather_than_go_back_to_the_only_one_that_failed_it() {
    for (sickness, max_retries) in SICKNESSES.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        for (nodes, count) in [(2, 1), (3, 1), (3, 3), (20, 1)] {
            let steps = [vec![sleep(4.0)], many(task([], max_retries, SMALL), count), get_all(0..count)];
            let script = with_busy_nodes(Script::new(nodes, steps.concat()), 2..=nodes);
            script.at(0.5, sicken(1, sickness, 100)).check(nothing_failed);
        }
    }
}

#[test]
fn a_last_try_finds_the_one_idle_node_among_busy_ones() {
    for idle in 2..=6 {
        let read = Step::Peek(vec![Pick::At(0)], Duration::from_secs(10));
        let steps = [vec![sleep(4.0)], many(task([], 1, SMALL), 1), vec![read]].concat();
        let script = Script::new(6, steps.clone()).driver(steps.clone()).driver(steps);
        let script = with_busy_nodes(script, (2..=6).filter(|&slot| slot != idle));
        script.at(0.5, sicken(1, Sickness::Crashes, 100)).check(|report| {
            nothing_failed(report);
            saw(report, "get: expired", ..1);
        });
    }
}

#[test]
fn a_bug_that_has_failed_on_two_nodes_keeps_only_its_last_try_for_the_busy_ones() {
    for max_retries in [1, 2, 3] {
        let early = Step::Peek(vec![Pick::At(0)], Duration::from_secs(15));
        let late = Step::Peek(vec![Pick::At(0)], Duration::from_secs(45));
        let bug = many(task([Step::Crash { runs: u32::MAX }], max_retries, SMALL), 1);
        let script = Script::new(5, [vec![sleep(4.0)], bug, vec![early, late]].concat());
        // With one retry, the second idle node is itself untried.
        let waits = u64::from(max_retries > 1);
        with_busy_nodes(script, 3..=5).check(|report| {
            saw(report, "get: expired", waits..=waits);
            saw(report, "process: crashed", u64::from(max_retries) + 1..=u64::from(max_retries) + 1);
            saw(report, EXCLUDED, 0..=0);
        });
    }
}

#[test]
fn a_last_try_waits_for_a_busy_node_beside_two_sick_ones() {
    for (sickness, max_retries) in SICKNESSES.into_iter().flat_map(|it| [(it, 2), (it, 3), (it, 8)]) {
        let steps = [vec![sleep(4.0)], many(task([], max_retries, SMALL), 1), get_all(0..1)];
        let script = with_busy_nodes(Script::new(3, steps.concat()), [3]);
        script.at(0.5, sicken(1, sickness, 100)).at(0.5, sicken(2, sickness, 100)).check(nothing_failed);
    }
}

fn outages(slot: usize, seconds: u64) -> [Fault; 4] {
    let span = Duration::from_secs(seconds);
    [
        Fault::CrashNode { slot, manner: Manner::Plain, restart_after: span },
        Fault::CrashNode { slot, manner: Manner::Silent, restart_after: span },
        Fault::Drain { slot, restart_after: span },
        Fault::Pause(Place::Node(slot), span),
    ]
}

#[test]
fn a_last_try_waits_for_the_healthy_node_while_that_is_away() {
    for (outage, max_retries) in
        [3, 30, 200].into_iter().flat_map(|it| outages(2, it)).flat_map(|it| [(it, 1), (it, 3)])
    {
        for sickness in SICKNESSES {
            let script = job(2, many(task([], max_retries, SMALL), 1));
            script.at(0.5, sicken(1, sickness, 250)).at(0.8, outage).check(nothing_failed);
        }
    }
}

/// A task that always crashes is submitted at 20 s, and must have failed so long after.
fn bug_fails_within(seconds: std::ops::Range<u64>, outage: Fault, warnings: u64) {
    let steps = [vec![sleep(20.0)], many(task([Step::Crash { runs: u32::MAX }], 3, SMALL), 1), get_all(0..1)];
    Script::new(2, steps.concat()).at(1.0, outage).check(|report| {
        saw(report, "process: crashed", 4..=4);
        saw(report, "driver: warned of a wait for an untried node", warnings..=warnings);
        assert!(seconds.contains(&(report.took.as_secs() - 20)), "{:?}", report.took);
    });
}

#[test]
fn a_bug_does_not_wait_for_a_node_that_has_come_back() {
    outages(2, 10).into_iter().for_each(|outage| bug_fails_within(0..2, outage, 0));
}

#[test]
fn a_bug_waits_for_a_node_that_has_left_but_not_for_ever() {
    outages(2, 400).into_iter().for_each(|outage| bug_fails_within(280..295, outage, 1));
}

#[test]
fn a_task_goes_from_one_full_node_to_the_next_and_waits_for_the_busy_one_that_has_room() {
    let fill = (1..=6).map(|slot| submit(leaf(slot), &[], &[]));
    let then = [sleep(4.0), submit(Task::new([], vec![value(LARGE, &[])]), &[], &[]), get(6)];
    let mut script = Script::new(7, fill.chain(then).collect::<Vec<_>>());
    for slot in 1..=6 {
        script.0.nodes[slot].store_bytes = 3 * LARGE / 2;
        script = script.at(0.5, Fault::FillDisk(slot, Duration::from_secs(100)));
    }
    with_busy_nodes(script, [7]).check(nothing_failed);
}

#[test]
fn a_task_outlasts_a_short_time_in_which_no_worker_can_start_and_runs_after_a_long_one() {
    for (seconds, errors) in [(3, 0), (10, 0), (60, 1)] {
        let steps = [vec![sleep(1.0)], many(task([], 0, SMALL), 1), vec![get(0), sleep(90.0), get(0)]];
        let script = Script::new(1, steps.concat()).at(0.5, sicken(1, Sickness::NoWorkers, seconds));
        script.check(|report| saw(report, "error", errors..=errors));
    }
}

/// Node 2 stays full. Node 1 is sick until 5 s, or for long enough to be excluded for a minute.
#[test]
fn an_excluded_node_that_has_recovered_soon_takes_the_tasks_that_wait() {
    for (sickness, seconds) in SICKNESSES.into_iter().flat_map(|it| [(it, 5), (it, 45)]) {
        for count in [1, 6] {
            let pinned = many(task_on(2, [sleep(100.0)], value(SMALL, &[])), 2);
            let late = many(task([], 1, SMALL), count);
            let read = Step::Peek((62..62 + count).map(Pick::At).collect(), Duration::from_secs(5));
            let early = many(task([sleep(seconds as f32 / 30.0)], 1, SMALL), 60);
            let steps = [vec![sleep(1.0)], early, get_all(0..60), pinned, vec![sleep(0.1)], late, vec![read]];
            Script::new(2, steps.concat()).at(0.5, sicken(1, sickness, seconds)).check(|report| {
                nothing_failed(report);
                saw(report, "get: expired", ..1);
            });
        }
    }
}

/// So many of the members have died that the head gives no verdicts.
#[test]
fn a_bug_does_not_wait_long_for_silent_nodes_whose_machine_has_restarted() {
    let restart =
        Fault::CrashNode { slot: 2, manner: Manner::Silent, restart_after: Duration::from_millis(100) };
    let steps = [vec![sleep(5.0)], many(task([Step::Crash { runs: u32::MAX }], 3, SMALL), 1), get_all(0..1)];
    let script = [1.0, 1.5, 2.0, 2.5, 3.0]
        .into_iter()
        .fold(Script::new(2, steps.concat()), |it, at| it.at(at, restart));
    script.check(|report| assert!(report.took.as_secs() < 100, "{:?}", report.took));
}

/// Both healthy nodes are late, so the roll is called. That is no reason to prefer the excluded one. The delay lets one more trial fall due.
#[test]
fn tasks_wait_for_healthy_nodes_that_pause_for_a_moment() {
    let run = |pause_s: f32, seed| {
        let first = many(task([sleep(0.1)], 1, SMALL), 60);
        let second = vec![[submit(task([sleep(0.3)], 1, SMALL), &[], &[]), sleep(0.1)]; 20].concat();
        let steps = [vec![sleep(1.0)], first, get_all(0..60), second, get_all(60..80)].concat();
        let pause = |slot| Fault::Pause(Place::Node(slot), Duration::from_secs_f32(pause_s));
        let script = Script::new(3, steps).at(0.5, sicken(3, Sickness::Crashes, 30));
        let plan = Plan { seed, ..script.at(3.2, pause(1)).at(3.2, pause(2)).0 };
        passes(&plan).coverage.total("task: failed on a sick node")
    };
    for seed in 0..6 {
        assert!(run(1.2, seed) <= run(0.01, seed) + 1);
    }
}

/// The sick node runs the first step of a chain well, and would raise in the second, which has no retries.
#[test]
fn a_task_with_no_retries_does_not_follow_a_trial() {
    let first = Task { retry_exceptions: false, ..task([sleep(1.0)], 1, SMALL) };
    let seconds = (60..66).map(|place| submit(task([], 0, SMALL), &[place], &[])).collect();
    let early = many(task([sleep(0.1)], 1, SMALL), 60);
    let steps = [vec![sleep(1.0)], early, get_all(0..60), vec![sleep(4.0)], many(first, 6), seconds];
    let script = Script::new(2, [steps.concat(), get_all(66..72)].concat());
    script.at(0.5, sicken(2, Sickness::Raises, 30)).check(nothing_failed);
}

/// Open: S24. Node 2 stays full, and node 1 has recovered.
#[test]
#[should_panic(expected = "get: expired")]
fn a_task_with_no_retries_soon_runs_on_an_excluded_node_that_has_recovered() {
    let pinned = many(task_on(2, [sleep(100.0)], value(SMALL, &[])), 2);
    let late = many(task([], 0, SMALL), 1);
    let read = Step::Peek(vec![Pick::At(62)], Duration::from_secs(50));
    let early = many(task([sleep(0.2)], 1, SMALL), 60);
    let steps = [vec![sleep(1.0)], early, get_all(0..60), pinned, vec![sleep(0.1)], late, vec![read]];
    let script = Script::new(2, steps.concat()).at(0.5, sicken(1, Sickness::Crashes, 5));
    script.check(|report| saw(report, "get: expired", ..1));
}

/// Open: S50. Node 2 stays full, and node 1 has recovered. The failures there were of the driver's tasks, or of a task's.
#[test]
#[should_panic(expected = "S50: the task")]
fn a_task_soon_runs_on_a_recovered_node_that_another_submitter_has_excluded() {
    let waits = |is_nested: bool| {
        let early = [many(task([sleep(0.05)], 1, SMALL), 20), get_all(0..20)].concat();
        let (early, count) = match is_nested {
            true => (vec![submit(task_on(2, early, value(SMALL, &[])), &[], &[]), get(0)], 1),
            false => (early, 20),
        };
        let pinned = many(task_on(2, [sleep(100.0)], value(SMALL, &[])), 2);
        let late = many(task([], 1, SMALL), 1);
        let read = Step::Peek(vec![Pick::At(count + 2)], Duration::from_secs(5));
        let steps = [vec![sleep(1.0)], early, pinned, vec![sleep(1.0)], late, vec![read]];
        let report = run(&Script::new(2, steps.concat()).at(0.5, sicken(1, Sickness::Crashes, 2)).0);
        saw(&report, EXCLUDED, 1..);
        report.coverage.total("get: expired") > 0
    };
    assert!(!waits(false));
    assert!(!waits(true), "S50: the task waited for 5 s beside an idle node");
}
