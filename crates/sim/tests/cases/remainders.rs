//! What some fixes did not cover at first. Each case that is still expected to panic has a row in the README's known issues.
//!
//! Each script is first run without the circumstance that defeated the fix, to show that the case could pass.

use std::time::Duration;

use tenure_sim::plan::{Fault, Folder, Harm, Manner, Pick, Place, Step, Task};

use crate::script::*;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[test]
#[should_panic(expected = "H9: it brought down")]
fn a_slow_poison_task_fails_though_other_nodes_are_failing_as_often() {
    let nodes_brought_down = |other_crashes: u16| {
        let harm = Harm::Crash { manner: Manner::Plain, restart_after: seconds(1) };
        let steps = [sleep(8.0), Step::BringDown { harm, after_runs: 0 }];
        let poison = Task { max_retries: None, ..Task::new(steps, vec![value(SMALL, &[])]) };
        let mut script = Script::new(3, [sleep(3.0), submit(poison, &[], &[]), get(0)]);
        for turn in 0..other_crashes {
            script = script.at(5.0 + 9.0 * f32::from(turn), crash(1 + usize::from(turn % 3), Manner::Plain));
        }
        passes(&script.0).coverage.total("task: brought its node down")
    };
    assert!(nodes_brought_down(0) <= 12);
    let count = nodes_brought_down(100);
    assert!(count <= 12, "H9: it brought down {count} nodes");
}

/// Two nodes pause in turn, which makes the owner start the task again and again. Then node 2 dies with the head.
#[test]
fn a_task_that_was_doubted_eight_times_does_not_wait_for_a_dead_node_with_no_verdict() {
    let script = |pauses: u8| {
        let task = Task::new([sleep(10.0)], vec![value(SMALL, &[])]);
        let (manner, restart_after) = (Manner::Silent, seconds(600));
        let time = |turn| 8.0 + 9.0 * f32::from(turn);
        let mut script = Script::new(2, [sleep(2.0), submit(task, &[], &[]), get(0)]);
        script.0.nodes[2].starts_after = seconds(3);
        for turn in 0..pauses {
            script = script.at(time(turn), Fault::Pause(Place::Node(1 + usize::from(turn % 2)), seconds(5)));
        }
        script
            .at(time(pauses), Fault::CrashHead { manner, restart_after, folder: Folder::Current })
            .at(time(pauses), Fault::CrashNode { slot: 2, manner, restart_after })
    };
    passes(&script(7).0);
    passes(&script(9).0);
}

/// The first attempt's outcome waits on node 1, which cannot reach the owner of a handle that it has returned. A reset
/// starts a second attempt on node 2, whose result must not wait for the first.
#[test]
fn a_result_does_not_wait_long_for_another_attempt_that_is_no_longer_running() {
    let script = |span| {
        let task = Task::new([stall(0..1, 2.0)], vec![value(SMALL, &[0])]);
        let steps = [sleep(1.0), Step::Load(0), submit(task, &[], &[0]), get(1)];
        let mut script = Script::new(2, steps).driver([put(LARGE, &[]), publish(0), sleep(60.0)]);
        script.0.nodes[2].starts_after = Duration::from_millis(1500);
        let cut = Fault::Cut { from: Some(Place::Node(1)), to: Some(Place::Node(3)), span: seconds(span) };
        script.at(0.9, cut).at(2.8, Fault::Reconnect(0))
    };
    script(3).check(|_| {});
    script(20).check(|_| {});
}

/// The first attempt is queued on node 1, which reads nothing from the driver but keeps asking it for values. So that node
/// is in reach, and cannot be told to hand the attempt back. A bystander answers the driver, but is too small for the task.
fn on_a_node_that_cannot_hear(span: u64, has_bystander: bool) -> Script {
    let places: Vec<_> = (0..60).collect();
    let peek = |&place| Step::Peek(vec![Pick::At(place)], Duration::from_millis(300));
    let peeks = [vec![sleep(1.0)], places.iter().map(peek).collect()].concat();
    let mut talker = task_on(1, peeks, value(SMALL, &[]));
    let mut filler = task_on(1, [sleep(40.0)], value(SMALL, &[]));
    (talker.needs.cpu, filler.needs.cpu) = (0, 2 * filler.needs.cpu);
    let task = submit(Task::new([sleep(3.0)], vec![value(SMALL, &[])]), &[], &[]);
    let rest =
        vec![sleep(1.0), submit(talker, &[], &places), submit(filler, &[], &[]), sleep(0.5), task, get(62)];
    let mut script = Script::new(2 + usize::from(has_bystander), [vec![put(LARGE, &[]); 60], rest].concat());
    script.0.nodes[2].starts_after = Duration::from_millis(3500);
    if has_bystander {
        script.0.nodes[3].resources.cpu /= 4;
    }
    let cut = Fault::Cut { from: Some(Place::Node(0)), to: Some(Place::Node(1)), span: seconds(span) };
    script.at(2.0, cut).at(2.5, Fault::Pause(Place::Node(1), seconds(2)))
}

/// The driver hears only the head while node 1 is paused, so it starts no second attempt. The task waits out the cut.
#[test]
fn a_task_stays_on_its_only_node_that_pauses_and_then_cannot_hear() {
    on_a_node_that_cannot_hear(3, false).check(|_| {});
    on_a_node_that_cannot_hear(20, false).check(|_| {});
}

/// The second attempt returns on node 2.
#[test]
fn a_result_does_not_wait_long_for_an_attempt_on_a_node_that_talks_but_cannot_hear() {
    assert!(tenure_sim::run(&on_a_node_that_cannot_hear(3, true).0).violation.is_none());
    on_a_node_that_cannot_hear(20, true).check(|_| {});
}

/// The head goes before the first driver has heard of the second, whose handle it then cannot read for a while.
#[test]
fn a_stalled_task_that_is_dropped_leaves_nothing_with_an_owner_that_was_only_unknown() {
    let script = |is_dropped| {
        let task = submit(Task::new([], vec![value(SMALL, &[])]), &[0], &[]);
        let last = if is_dropped { release(1) } else { sleep(0.0) };
        let steps = [sleep(2.0), Step::Load(0), task, sleep(20.0), last, sleep(40.0)];
        let mut script = Script::new(1, steps).driver([put(SMALL, &[]), publish(0), sleep(70.0)]);
        script.0.nodes[2].starts_after = seconds(1);
        let cut = Fault::Cut { from: Some(Place::Head), to: Some(Place::Node(0)), span: seconds(2) };
        let (manner, restart_after) = (Manner::Silent, seconds(30));
        script.at(0.8, cut).at(1.5, Fault::CrashHead { manner, restart_after, folder: Folder::Current })
    };
    passes(&script(false).0);
    passes(&script(true).0);
}

/// The task is submitted and shelved between two of the head's reports that the second driver is silent.
#[test]
#[should_panic(expected = "is no ancestor's")]
fn a_task_that_only_waits_for_a_silent_drivers_handle_may_show_its_loss() {
    let script = |read: Step| {
        let task = submit(Task::new([read], vec![value(SMALL, &[])]), &[], &[0]);
        let steps = [sleep(1.0), Step::Load(0), sleep(2.0), task.clone(), sleep(10.2), task, get(2)];
        let script = Script::new(1, steps).driver([put(SMALL, &[]), publish(0), sleep(60.0)]);
        script.at(2.0, Fault::Pause(Place::Node(2), seconds(15)))
    };
    script(get(0)).check(|_| {});
    script(Step::Wait { picks: vec![Pick::At(0)], enough: 1, fetch: true, timeout: None }).check(|_| {});
}

/// The driver hears the verdict on its only node, and loses its head before that node has joined again. With odd seeds the
/// dead are forgotten by then.
#[test]
fn a_driver_with_no_head_uses_a_node_that_has_joined_again() {
    let script = |span| {
        let task = submit(Task::new([sleep(3.0)], vec![value(SMALL, &[])]), &[], &[]);
        let mut script = Script::new(1, [sleep(22.0), task, get(0)]);
        for (from, to) in [(Place::Node(0), Place::Head), (Place::Head, Place::Node(0))] {
            script = script.at(34.0, Fault::Cut { from: Some(from), to: Some(to), span: seconds(span) });
        }
        script.at(23.0, Fault::Pause(Place::Node(1), seconds(12)))
    };
    script(4).check(|_| {});
    script(30).check(|_| {});
}

/// With no head the driver borrows only some of the idle nodes, and a new head listens before it allocates the rest. The
/// driver must go on borrowing meanwhile, or its tasks wait for 5 s.
#[test]
fn a_task_that_is_sent_as_a_new_head_allocates_has_not_starved() {
    let script = |millis| {
        let task = submit(Task::new([sleep(20.0)], vec![value(SMALL, &[])]), &[], &[]);
        let steps = [vec![sleep(7.0)], vec![task; 48], (0..48).map(get).collect()].concat();
        let mut script = Script::new(24, steps);
        script.0.pace.link = Duration::from_millis(20);
        let (manner, restart_after) = (Manner::Silent, Duration::from_millis(millis));
        script.at(6.0, Fault::CrashHead { manner, restart_after, folder: Folder::Current })
    };
    passes(&script(1000).0);
    (3000..3600).step_by(20).for_each(|millis| drop(passes(&script(millis).0)));
}

/// Open: S43. Another job keeps most nodes busy, so the driver backs off before it has found the idle ones. In some timings a
/// task is first checked on its way to a node that the new head has just allocated.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_task_that_is_sent_as_a_new_head_allocates_a_busy_fleet_has_not_starved() {
    let script = |millis| {
        // A narrower task would start beside the other job's.
        let needs = tenure_core::Resources::cpus(2);
        let task = submit(Task { needs, ..Task::new([sleep(20.0)], vec![value(SMALL, &[])]) }, &[], &[]);
        let job =
            |at, count| [vec![sleep(at)], vec![task.clone(); count], (0..count).map(get).collect()].concat();
        let mut script = Script::new(26, job(7.0, 2)).driver(job(1.0, 24));
        script.0.pace.link = Duration::from_millis(20);
        let (manner, restart_after) = (Manner::Silent, Duration::from_millis(millis));
        script.at(6.0, Fault::CrashHead { manner, restart_after, folder: Folder::Current })
    };
    passes(&script(1000).0);
    (3000..3600).step_by(20).for_each(|millis| drop(passes(&script(millis).0)));
}

/// The reader keeps an isolation from beginning, and so gets a turn as long. That ends once it is blocked on the isolated task.
#[test]
fn an_isolation_begins_once_the_only_other_task_is_blocked() {
    let script = |work| {
        let mut large = Task::new([sleep(10.0)], vec![value(SMALL, &[])]);
        large.needs.cpu *= 2;
        let reader = Task::new([sleep(work), get(0)], vec![value(SMALL, &[])]);
        let script = Script::new(1, [submit(large, &[], &[]), sleep(8.0), submit(reader, &[], &[0]), get(1)]);
        [3.0, 8.0, 9.5].into_iter().fold(script, |it, at| it.at(at, crash(1, Manner::Plain)))
    };
    passes(&script(86.0).0);
    passes(&script(92.0).0);
}

/// Six nodes lose power, so suspicion is slow. Node 2 answers the roll call and dies too, before the task is sent on.
#[test]
fn a_task_does_not_go_to_a_node_that_died_seconds_ago_after_a_roll_call() {
    let dies = |slot| Fault::CrashNode { slot, manner: Manner::Silent, restart_after: seconds(30) };
    let pinned = (3..=8).map(|slot| submit(task_on(slot, [sleep(10.0)], value(SMALL, &[])), &[], &[]));
    let task = submit(Task::new([sleep(1.0)], vec![value(SMALL, &[])]), &[], &[]);
    let steps = [vec![sleep(1.0)], pinned.collect(), vec![sleep(1.7), task, get(6)]].concat();
    for at in [3.3, 3.6, 4.2, 4.8] {
        let script = (3..=8).fold(Script::new(8, steps.clone()), |it, slot| it.at(2.6, dies(slot)));
        script.at(at, dies(2)).check(|_| {});
    }
}

/// Another job fills every node from 4 s to 14 s. From then on there is a free CPU for each of the driver's tasks.
#[test]
#[should_panic(expected = "K91: a task waited")]
fn a_job_with_no_head_finds_every_idle_node_within_five_seconds() {
    let longest_wait = |has_head: bool| {
        let task = submit(Task::new([sleep(30.0)], vec![value(SMALL, &[])]), &[], &[]);
        let steps = [vec![sleep(6.0)], vec![task; 12], (0..12).map(get).collect()].concat();
        let fill = (1..=6)
            .flat_map(|slot| vec![submit(task_on(slot, [sleep(10.0)], value(SMALL, &[])), &[], &[]); 2]);
        let other = [sleep(4.0)].into_iter().chain(fill).chain((0..12).map(get));
        let mut script = Script::new(6, steps).driver(Vec::from_iter(other));
        for (from, to) in [(Some(Place::Head), None), (None, Some(Place::Head))] {
            script = script.at(3.0, Fault::Cut { from, to, span: seconds(if has_head { 0 } else { 60 }) });
        }
        passes(&script.0).took - seconds(14 + 30)
    };
    assert!(longest_wait(true) < seconds(5));
    let wait = longest_wait(false);
    assert!(wait < seconds(5), "K91: a task waited {wait:?} beside an idle node");
}

/// The driver runs three chains, and is cut off for 7 s together with the head. Nobody is declared dead.
#[test]
#[should_panic(expected = "K92: finished tasks")]
fn a_driver_that_is_cut_off_together_with_a_node_repeats_no_work() {
    let rebuilds = |nodes_inside: usize| {
        let link = Task::new([sleep(0.2)], vec![value(LARGE, &[])]);
        let chains = (0..60usize).map(|place| submit(link.clone(), place.checked_sub(3).as_slice(), &[]));
        let steps = chains.chain([sleep(2.6), Step::Get((0..60).map(Pick::At).collect())]);
        let mut script = Script::new(5, Vec::from_iter(steps));
        for near in (0..=nodes_inside).map(Place::Node).chain([Place::Head]) {
            for far in (nodes_inside + 1..=5).map(Place::Node) {
                for (from, to) in [(Some(near), Some(far)), (Some(far), Some(near))] {
                    script = script.at(2.5, Fault::Cut { from, to, span: seconds(7) });
                }
            }
        }
        passes(&script.0).coverage.total("task: rebuilt")
    };
    assert_eq!(rebuilds(0), 0);
    assert_eq!(rebuilds(1), 0, "K92: finished tasks ran again");
}

/// Seven of eight nodes die under their tasks, so the head is in a minority and gives no verdict.
#[test]
#[should_panic(expected = "NoStarvation")]
fn the_last_node_soon_takes_over_though_every_link_is_slow() {
    let script = |millis| {
        let task = submit(Task::new([stall(0..1, 10.0)], vec![value(SMALL, &[])]), &[], &[]);
        let mut script =
            Script::new(8, [vec![sleep(8.0)], vec![task; 16], (0..16).map(get).collect()].concat());
        script.0.pace.link = Duration::from_millis(millis);
        let death = |slot| Fault::CrashNode { slot, manner: Manner::Silent, restart_after: seconds(400) };
        (1..8).fold(script, |it, slot| it.at(16.0, death(slot)))
    };
    assert!(tenure_sim::run(&script(20).0).violation.is_none());
    script(300).check(|_| {});
}

/// Open: S51. The task goes to node 1 for its largest input. That node has no room for the others, and its slow disk takes
/// over 5 s to say so. In some timings the task is checked on its way to node 2.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_task_that_is_turned_away_by_a_slow_full_disk_has_not_starved() {
    let script = |disk, hundredths: u8| {
        let mut reader = task_on(1, [sleep(30.0)], value(SMALL, &[]));
        reader.needs.cpu = 0;
        let rest = vec![
            submit(task_on(1, [], value(8 << 20, &[])), &[], &[]),
            submit(reader, &[3], &[]),
            sleep(2.0 + f32::from(hundredths) / 100.0),
            submit(Task::new([], vec![value(SMALL, &[])]), &[3, 0, 1], &[]),
            get(5),
        ];
        let mut script = Script::new(2, [vec![put(2 << 20, &[]); 3], rest].concat());
        script.0.nodes[1].store_bytes = (8 << 20) + LARGE / 2;
        (script.0.pace.link, script.0.pace.disk) = (Duration::from_millis(20), Duration::from_millis(disk));
        script.at(1.5, Fault::FillDisk(1, seconds(40)))
    };
    assert!((0..200).all(|at| tenure_sim::run(&script(100, at).0).violation.is_none()));
    for disk in [2500, 2600, 2800] {
        (0..200).for_each(|at| drop(passes(&script(disk, at).0)));
    }
}

/// Open: K96. The job's long tasks take its whole share, and beside them it has a sliver of the node that another job keeps busy.
#[test]
#[should_panic(expected = "K96: short tasks")]
fn short_tasks_do_not_wait_on_a_sliver_beside_their_jobs_long_tasks() {
    let have_waited = |long_tasks| {
        let task = |span| submit(Task::new([sleep(span)], vec![value(SMALL, &[])]), &[], &[]);
        let read = Step::Peek((long_tasks..long_tasks + 4).map(Pick::At).collect(), seconds(15));
        let steps = [
            vec![sleep(2.0)],
            vec![task(30.0); long_tasks],
            vec![sleep(6.0)],
            vec![task(0.05); 4],
            vec![read],
        ];
        let flood: Vec<_> = (0..80).flat_map(|at| [task(0.05), get(at)]).collect();
        let other = [vec![sleep(3.0)], vec![fork(&[], flood.clone()); 15], flood].concat();
        passes(&Script::new(2, steps.concat()).driver(other).0).coverage.total("get: expired") > 0
    };
    assert!(!have_waited(1));
    assert!(!have_waited(2), "K96: short tasks waited for 15 s");
}
