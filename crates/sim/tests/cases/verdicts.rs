//! What the head needs before it declares a member dead, and what members do while it cannot.

use std::time::Duration;

use tenure_sim::plan::{Fault, Folder, Manner, Place, Step, Task};

use crate::script::*;

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

#[test]
fn a_read_waits_for_an_owner_that_a_head_has_heard_since_its_pause() {
    // The second driver owns the value. The first one's worker cannot reach it for 11 s, from 8 s on.
    let reader = submit(task_on(1, [sleep(7.0), get(0)], value(SMALL, &[])), &[], &[0]);
    let (owner, worker) = (Some(Place::Node(2)), Some(Place::Node(1)));
    Script::new(1, [sleep(1.5), Step::Load(0), reader, get(1)])
        .driver([put(SMALL, &[]), publish(0), sleep(30.0)])
        .at(7.0, Fault::Pause(Place::Head, seconds(5.8)))
        .at(8.0, Fault::Cut { from: owner, to: worker, span: seconds(11.0) })
        .check(|report| saw(report, "error", ..1));
}

/// Cuts each of one side from each of the other, both ways, from 3 s on.
fn partition(mut script: Script, side: &[Place], other_side: &[Place], span: f32) -> Script {
    for (&one, &other) in side.iter().flat_map(|one| other_side.iter().map(move |other| (one, other))) {
        for (from, to) in [(Some(one), Some(other)), (Some(other), Some(one))] {
            script = script.at(3.0, Fault::Cut { from, to, span: seconds(span) });
        }
    }
    script
}

/// The driver in slot 4 has a result made on each of nodes 2 and 3, and reads them `later`. It, and they, are cut
/// from the head, node 1 and an idle driver.
fn head_in_a_minority(span: f32, later: f32) -> Script {
    let make = [submit(leaf(2), &[], &[]), submit(leaf(3), &[], &[]), finish(0), finish(1)];
    let script = Script::new(3, [sleep(1.0)]).driver([&make[..], &[sleep(later), get(0), get(1)]].concat());
    partition(script, &[Place::Head, Place::Node(0), Place::Node(1)], &[2, 3, 4].map(Place::Node), span)
}

#[test]
fn a_head_in_a_minority_declares_nobody_dead_in_a_cut_of_up_to_five_minutes() {
    for span in [7.0, 12.0, 60.0, 300.0] {
        head_in_a_minority(span, span + 20.0).check(|report| {
            saw(report, "verdict", ..1);
            saw(report, "task: rebuilt", ..1);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn nor_does_a_head_that_takes_over_during_the_cut_or_as_it_heals() {
    for (at, folder) in
        [5.0, 8.5, 30.0, 61.5, 63.0].into_iter().flat_map(|at| [(at, Folder::Current), (at, Folder::Empty)])
    {
        head_in_a_minority(60.0, 80.0)
            .at(at, Fault::CrashHead { manner: Manner::Silent, restart_after: seconds(1.0), folder })
            .check(|report| saw(report, "verdict", ..1));
    }
}

#[test]
fn a_head_in_a_minority_gives_its_verdicts_after_five_minutes() {
    for script in with_either_driver(4, |later| head_in_a_minority(320.0 + later, 340.0 + later)) {
        script.check(|report| {
            saw(report, "verdict: live", 3..=3);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_node_that_only_its_peers_can_reach_lives_for_five_minutes() {
    for (span, verdicts) in [(290.0, 0), (320.0, 1)] {
        let script = Script::new(3, [submit(leaf(1), &[], &[]), finish(0), sleep(span + 20.0), get(0)]);
        partition(script, &[Place::Head], &[Place::Node(1)], span).check(|report| {
            saw(report, "verdict", verdicts..=verdicts);
            saw(report, "task: rebuilt", verdicts..=verdicts);
        });
    }
}

#[test]
fn a_probe_from_its_own_machine_does_not_save_a_node() {
    // Slots 3 and 4 share a machine.
    let others = [Place::Head, Place::Node(0), Place::Node(1), Place::Node(2)];
    let script = partition(Script::new(4, [sleep(30.0)]), &others, &[Place::Node(3)], 10.0);
    script.check(|report| saw(report, "verdict: live", 1..=1));
}

/// The oracle checks that the value has left memory within 30 s.
#[test]
fn what_only_dead_members_hold_moves_to_disk_while_the_head_is_in_a_minority_or_down() {
    let holder = task_on(1, [fork(&[0], [sleep(100.0)])], value(SMALL, &[]));
    let lend = [put(LARGE, &[]), submit(holder, &[], &[0]), finish(1), release(0), release(1), sleep(60.0)];
    let dies = |slot| Fault::CrashNode { slot, manner: Manner::Silent, restart_after: seconds(50.0) };
    let no_head =
        Fault::CrashHead { manner: Manner::Silent, restart_after: seconds(50.0), folder: Folder::Current };
    for (at, fault) in [(3.0, dies(2)), (3.0, no_head), (8.4, no_head)] {
        let script = Script::new(2, lend.clone()).at(3.0, dies(1)).at(at, fault);
        script.check(|report| saw(report, "disk: spilled", 1..));
    }
}

/// For a minute, each of 12 nodes is cut off again and again, as by TCP's back-off on a congested network. The silences
/// start at 2 s and grow to 9 s, and fewer than half of the nodes are silent at once.
fn congested(mut script: Script) -> Script {
    let mut starts = vec![3.0];
    while let Some(&at @ ..60.0) = starts.last() {
        starts.push(at + (at / 10.0f32).clamp(0.5, 1.5));
    }
    for (turn, at) in starts.into_iter().enumerate() {
        let node = Some(Place::Node(1 + turn % 12));
        let span = seconds(if at > 15.0 && turn % 5 == 0 { 9.0 } else { 2.0 });
        script = script.at(at, Fault::Cut { from: node, to: None, span });
    }
    script
}

#[test]
fn nobody_is_declared_dead_and_nothing_runs_again_while_many_members_are_late_but_alive() {
    let make = (1..=12).map(|slot| submit(leaf(slot), &[], &[])).chain((0..12).map(finish));
    let read = (0..12).flat_map(|place| [get(place), sleep(2.0)]);
    let driver: Vec<_> = make.chain([sleep(15.0)]).chain(read).collect();
    congested(Script::new(12, driver)).check(|report| {
        saw(report, "verdict: live", ..1);
        saw(report, "task: rebuilt", ..1);
    });
}

#[test]
fn a_node_that_dies_during_an_overload_is_declared_dead_after_it() {
    let dies = Fault::CrashNode { slot: 13, manner: Manner::Silent, restart_after: seconds(200.0) };
    congested(Script::new(13, [sleep(90.0)])).at(20.0, dies).check(|report| saw(report, "verdict", 1..=1));
}

/// The head is away just long enough to give its verdict before the owner would have acted by itself.
#[test]
fn what_only_a_dead_member_holds_spends_the_slack_on_disk_if_the_verdict_is_late() {
    let holder = task_on(1, [fork(&[0], [sleep(100.0)])], value(SMALL, &[]));
    let lend = [put(LARGE, &[]), submit(holder, &[], &[0]), finish(1), release(0), release(1), sleep(60.0)];
    let dies = Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after: seconds(50.0) };
    let script = || Script::new(4, lend.clone()).at(3.0, dies);
    let no_head =
        Fault::CrashHead { manner: Manner::Silent, restart_after: seconds(6.0), folder: Folder::Current };
    script().at(8.4, no_head).check(|report| saw(report, "disk: spilled", 1..));
    script().check(|report| saw(report, "disk: spilled", ..1));
}

/// The holder answers during one outage, and dies just after it. Its verdict is on time, so its slack ends in time too.
#[test]
fn a_verdict_is_not_late_for_an_outage_that_its_member_outlived() {
    let holder = task_on(1, [fork(&[0], [sleep(100.0)])], value(SMALL, &[]));
    let lend = [put(LARGE, &[]), submit(holder, &[], &[0]), finish(1), release(0), release(1), sleep(60.0)];
    let no_head =
        Fault::CrashHead { manner: Manner::Silent, restart_after: seconds(8.0), folder: Folder::Current };
    let dies = Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after: seconds(50.0) };
    Script::new(4, lend).at(3.0, no_head).at(13.0, dies).check(|report| saw(report, "disk: spilled", ..1));
}

/// The driver dies just before the holder's slack would have ended, and its grace period then begins.
#[test]
fn a_drivers_grace_period_is_spent_on_disk_if_it_follows_a_holders_slack() {
    let holder = task_on(1, [fork(&[0], [sleep(100.0)])], value(SMALL, &[]));
    let made = [submit(leaf(2), &[], &[]), finish(0)];
    let lend = [submit(holder, &[], &[0]), finish(1), release(0), release(1), sleep(60.0)];
    let dies = |slot| Fault::CrashNode { slot, manner: Manner::Silent, restart_after: seconds(50.0) };
    Script::new(4, [&made[..], &lend].concat())
        .at(3.0, dies(1))
        .at(18.0, dies(0))
        .check(|report| saw(report, "disk: spilled", 1..));
}

/// The old folder may lack the driver. Its verdict is then only in the horizon.
#[test]
fn a_silent_member_that_a_head_does_not_know_is_declared_dead_by_its_horizon() {
    let no_head =
        Fault::CrashHead { manner: Manner::Plain, restart_after: seconds(3.0), folder: Folder::Old };
    let long = submit(Task::new([sleep(60.0)], vec![value(SMALL, &[])]), &[], &[]);
    let mut script = Script::new(1, [long.clone(), long.clone(), long, get(0)]).without_grace_period(0);
    script.0.nodes[0].starts_after = seconds(1.0);
    partition(script, &[Place::Head], &[Place::Node(0)], 40.0)
        .at(3.0, no_head)
        .at(3.5, crash(1, Manner::Plain))
        .check(|_| {});
}

/// The old folder may lack the driver, and the only node that knew it has died.
#[test]
fn a_paused_driver_keeps_its_grace_period_with_a_head_that_does_not_know_it() {
    for folder in [Folder::Current, Folder::Old] {
        let no_head = Fault::CrashHead { manner: Manner::Plain, restart_after: seconds(3.0), folder };
        let mut script = Script::new(1, [sleep(40.0)]);
        script.0.nodes[0].starts_after = seconds(1.0);
        let pause = Fault::Pause(Place::Node(0), seconds(12.0));
        script.at(3.0, no_head).at(3.5, crash(1, Manner::Plain)).at(5.5, pause).check(|_| {});
    }
}

/// With odd seeds the first of the late members is forgotten by the time that the fourth answers.
#[test]
fn a_member_that_was_late_and_is_forgotten_still_counts_toward_an_overload() {
    let pause = |slot| Fault::Pause(Place::Node(slot), seconds(2.0));
    for start in [2.0, 2.5, 3.0, 3.5] {
        let pauses = [(0.0, 1), (2.0, 2), (3.0, 3), (5.0, 5), (6.0, 2)].into_iter();
        let script =
            pauses.fold(Script::new(6, [sleep(20.0)]), |it, (at, slot)| it.at(start + at, pause(slot)));
        script.at(start + 2.3, crash(1, Manner::Plain)).check(|_| {});
    }
}

/// Node 1 is cut off from 3 s to 10.6 s, so its verdict is due at about 9 s.
fn node_returns_while_the_head_is_away() -> Script {
    let node = Some(Place::Node(1));
    Script::new(5, [sleep(60.0)])
        .at(3.0, Fault::Cut { from: node, to: None, span: seconds(7.6) })
        .at(3.0, Fault::Cut { from: None, to: node, span: seconds(7.6) })
}

#[test]
fn a_head_that_is_cut_off_either_way_just_before_a_verdict_does_not_give_it() {
    let (head, span) = (Some(Place::Head), seconds(40.0));
    let (mute, deaf) = (Fault::Cut { from: head, to: None, span }, Fault::Cut { from: None, to: head, span });
    for at in [6.5, 7.5, 8.4] {
        for cuts in [&[mute, deaf][..], &[mute], &[deaf]] {
            let script = cuts.iter().fold(node_returns_while_the_head_is_away(), |it, &cut| it.at(at, cut));
            script.check(|report| saw(report, "verdict", ..1));
        }
    }
}

#[test]
fn nor_does_one_that_only_a_few_members_would_hear() {
    let mut script = node_returns_while_the_head_is_away();
    for (near, far) in
        [Place::Head, Place::Node(2)].into_iter().flat_map(|it| [0, 1, 3, 4, 5].map(|far| (it, far)))
    {
        for (from, to) in [(near, Place::Node(far)), (Place::Node(far), near)] {
            script = script.at(8.0, Fault::Cut { from: Some(from), to: Some(to), span: seconds(40.0) });
        }
    }
    script.check(|report| saw(report, "verdict", ..1));
}

#[test]
fn a_head_that_wakes_from_a_long_pause_lets_members_call_before_it_gives_a_verdict() {
    // The node is still dialling when the head wakes.
    let dials = Fault::Cut { from: Some(Place::Node(1)), to: Some(Place::Head), span: seconds(2.0) };
    node_returns_while_the_head_is_away()
        .at(8.4, Fault::Pause(Place::Head, seconds(40.0)))
        .at(48.0, dials)
        .check(|report| saw(report, "verdict", ..1));
}

#[test]
fn a_heads_own_pause_does_not_add_to_a_nodes_short_silence() {
    Script::new(3, [sleep(30.0)])
        .at(10.0, Fault::Pause(Place::Head, seconds(4.5)))
        .at(10.0, Fault::Pause(Place::Node(1), seconds(8.0)))
        .check(|report| saw(report, "verdict", ..1));
}

#[test]
fn a_node_that_dies_just_after_a_partition_has_healed_is_suspected_at_once() {
    let nap = Task::new(vec![sleep(1.0)], vec![value(SMALL, &[])]);
    let naps = (0..16).map(|_| submit(nap.clone(), &[], &[]));
    let driver: Vec<_> = [sleep(8.5)].into_iter().chain(naps).chain((0..16).map(get)).collect();
    let dies = Fault::CrashNode { slot: 1, manner: Manner::Silent, restart_after: seconds(50.0) };
    let near = [Place::Head, Place::Node(0), Place::Node(1), Place::Node(2), Place::Node(3)];
    partition(Script::new(8, driver), &near, &[4, 5, 6, 7, 8].map(Place::Node), 4.0)
        .at(8.8, dies)
        .check(|report| assert!(report.took < seconds(14.0), "{:?}", report.took));
}

/// Each stall begins after the overload that the last one caused has ended. Only the first two may cost any work.
#[test]
fn stalls_of_half_the_fleet_that_recur_every_few_seconds_stop_repeating_work() {
    let nap = Task::new(vec![sleep(3.0)], vec![value(SMALL, &[])]);
    let round = |first| (0..16).map(|_| submit(nap.clone(), &[], &[])).chain((first..first + 16).map(get));
    let driver: Vec<_> = [sleep(1.0)].into_iter().chain((0..240).step_by(16).flat_map(round)).collect();
    let mut script = Script::new(12, driver);
    for at in [3.0, 14.0, 25.0, 36.0, 47.0, 58.0] {
        for slot in [1, 2, 5, 6, 7, 8] {
            script = script.at(at, Fault::Pause(Place::Node(slot), seconds(5.0)));
        }
    }
    script.check(|report| saw(report, "task: run again", ..=24));
}

/// The driver in slot 6 has a long task, and the head is cut off from 7 s to 25 s. The driver in slot 0 ends at 40 s.
fn driver_while_the_head_is_cut_off(then: impl Into<Vec<Step>>) -> Script {
    let long = submit(task_on(1, [sleep(45.0)], value(SMALL, &[])), &[], &[]);
    let (head, span) = (Some(Place::Head), seconds(18.0));
    Script::new(5, then)
        .driver([put(SMALL, &[]), publish(0), long, get(1)])
        .at(7.0, Fault::Cut { from: head, to: None, span })
        .at(7.0, Fault::Cut { from: None, to: head, span })
}

/// Its goodbye to the head was lost in the cut. The other job's task needs the whole node.
#[test]
fn a_driver_that_was_killed_while_the_head_was_cut_off_loses_its_tasks_with_its_lease() {
    let mut whole_node = leaf(1);
    whole_node.needs.cpu *= 2;
    let killed = Fault::CrashNode { slot: 6, manner: Manner::Plain, restart_after: seconds(200.0) };
    driver_while_the_head_is_cut_off([sleep(26.0), submit(whole_node, &[], &[]), finish(0)])
        .at(10.0, killed)
        .check(|report| assert!(report.took < seconds(40.0), "the job took {:?}", report.took));
}

#[test]
fn a_live_driver_keeps_its_grace_period_if_a_firewall_refuses_it_as_the_head_comes_back() {
    for at in [12.0, 18.0, 24.0, 28.0] {
        driver_while_the_head_is_cut_off([sleep(1.0)])
            .at(at, Fault::Reject(6, seconds(15.0)))
            .check(|report| saw(report, "verdict", ..1));
    }
}

/// The cut lasts from 3 s to 33 s, and the read begins at 5 s. The head hears both ends.
#[test]
fn a_reader_that_cannot_reach_a_live_node_hears_in_time_that_a_worker_there_has_died() {
    let lender = task_on(1, [put(LARGE, &[])], value(SMALL, &[0]));
    let script = || {
        let script = Script::new(2, [submit(lender.clone(), &[], &[]), get(0), sleep(5.0), get(1)]);
        partition(script, &[Place::Node(0)], &[Place::Node(1)], 30.0)
    };
    for dies_at in [4.0, 20.0] {
        script().at(dies_at, Fault::CrashWorker(1)).check(|report| {
            saw(report, "error: owner lost", 1..);
            assert!(report.took < seconds(dies_at + 6.0), "{:?}", report.took);
            assert!(!report.exemptions.contains_key(&tenure_sim::Exemption::OwnersNodeUnreachable));
        });
    }
    script().check(|report| saw(report, "error", ..1));
}

#[test]
fn a_load_that_cannot_reach_a_live_node_hears_in_time_that_a_worker_there_has_died() {
    let lender = task_on(1, [put(LARGE, &[]), publish(0)], value(SMALL, &[0]));
    let script = Script::new(2, [submit(lender, &[], &[]), finish(0), sleep(5.0)]);
    let script = script.driver([sleep(5.0), Step::Load(0), get(0)]);
    partition(script, &[Place::Node(3)], &[Place::Node(1)], 30.0).at(4.0, Fault::CrashWorker(1)).check(
        |report| {
            saw(report, "error: owner lost", 1..);
            assert!(report.took < seconds(14.0), "{:?}", report.took);
        },
    );
}

/// The node that runs its task has missed it since 5 s, but only because that node was cut off itself. The driver's own silence lasts 15 s.
#[test]
fn a_live_driver_keeps_its_grace_period_whatever_a_node_that_was_cut_off_says() {
    let mut script = driver_while_the_head_is_cut_off([sleep(1.0)]).at(27.0, Fault::Reject(6, seconds(12.0)));
    for (at, slot, span) in [(5.0, 1, seconds(20.0)), (24.0, 6, seconds(3.5))] {
        let place = Some(Place::Node(slot));
        script = script
            .at(at, Fault::Cut { from: place, to: None, span })
            .at(at, Fault::Cut { from: None, to: place, span });
    }
    script.check(|report| saw(report, "verdict: live driver", ..1));
}
