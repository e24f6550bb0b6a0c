//! Bugs that random seeds have found, each cut down to a script, since a seed's story changes with the code.

use std::time::Duration;

use tenure_core::timing::{DORMANCY, SLACK};
use tenure_sim::Plan;
use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Folder, Nature, Part, Pick, Place, Step, Task};

use crate::script::*;

/// The driver has room for two large values, and its disk spoils whatever is spilled to it.
fn with_rotten_disk(steps: impl Into<Vec<Step>>) -> Script {
    // The faults in a pace last until the last planned one.
    let mut script = Script::new(1, steps).at(20.0, Fault::Reconnect(1));
    script.0.pace.corrupt_spills = 1.0;
    script.0.nodes[0].store_bytes = 5 * LARGE / 2;
    script
}

#[test]
fn a_task_whose_input_has_rotted_fails() {
    // By the end of the sleep its mirror has rotted too.
    let fill = [put(LARGE, &[]), put(LARGE, &[]), put(LARGE, &[]), release(1), release(2), sleep(5.0)];
    with_rotten_disk([&fill[..], &[submit(leaf(1), &[0], &[]), release(0), get(3), release(3)]].concat())
        .check(|report| saw(report, "error: corrupt", 1..=1));
}

#[test]
fn a_copy_that_was_checked_in_memory_is_checked_again_on_disk() {
    let doubt = [put(LARGE, &[]), submit(leaf(1), &[0], &[]), sleep(1.0)];
    let cancel = Step::Cancel { pick: Pick::At(1), force: false, recursive: false };
    let spill = [cancel, release(1), put(2 * LARGE, &[]), release(2), get(0), release(0)];
    let mut script = with_rotten_disk([&doubt[..], &spill].concat());
    script.0.pace.corrupt_transfers = 1.0;
    script.check(|report| saw(report, "error: corrupt", 1..=1));
}

#[test]
fn what_a_worker_has_claimed_is_not_revoked_over_and_over() {
    let tasks = (0..200).map(|_| submit(Task::new([], vec![value(SMALL, &[])]), &[], &[]));
    let mut script = Script::new(1, tasks.collect::<Vec<_>>());
    // So many channels are this slow that a few tasks seem long, and the rest short.
    script.0.pace.channel = Duration::from_micros(400);
    script.check(|report| saw(report, "worker: revoked", ..20));
}

#[test]
fn a_slow_follower_of_a_rebuild_that_differs_gets_the_error() {
    let root = Task { nature: Nature::Random, ..leaf(1) };
    let (reader, slow) = (task_on(1, [], value(SMALL, &[])), task_on(1, [sleep(15.0)], value(SMALL, &[])));
    let see = [submit(root, &[], &[]), submit(leaf(1), &[0], &[]), submit(reader, &[1], &[]), get(2)];
    let follow = [release(0), sleep(10.0), submit(slow, &[1], &[]), release(1), get(3), release(3)];
    Script::new(1, [&see[..], &follow].concat())
        .at(5.0, crash(1, Plain))
        .check(|report| saw(report, "error: nondeterministic", 1..=1));
}

#[test]
fn a_full_store_uses_up_no_retries() {
    // A worker waits out the shorter fault, so only its crash makes the task run again.
    for (seconds, least_repeats) in [(5, 1), (40, 2)] {
        let task = Task { max_retries: Some(1), ..task_on(1, [Step::Crash { runs: 1 }], value(LARGE, &[])) };
        let mut script =
            Script::new(1, [submit(leaf(1), &[], &[]), finish(0), submit(task, &[], &[]), get(1)])
                .at(0.0, Fault::FillDisk(1, Duration::from_secs(seconds)));
        script.0.nodes[1].store_bytes = 3 * LARGE / 2;
        script.check(|report| {
            saw(report, "task: run again", least_repeats..);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_rebuild_that_always_raises_gives_up_even_with_unlimited_retries() {
    let random = Task { nature: Nature::Random, ..leaf(1) };
    let reader = Task { max_retries: None, ..task_on(1, [get(0)], value(LARGE, &[])) };
    let make = [submit(random, &[], &[]), submit(reader, &[], &[0]), finish(1), release(0)];
    Script::new(1, [&make[..], &[sleep(10.0), get(1), release(1)]].concat())
        .at(5.0, crash(1, Plain))
        .check(|report| saw(report, "error: raised", 1..=1));
}

#[test]
fn an_owner_on_a_node_that_has_rejoined_is_not_taken_for_lost() {
    let owner = task_on(2, [put(SMALL, &[])], value(SMALL, &[0]));
    let middle = task_on(1, [sleep(9.0), submit(owner, &[], &[]), get(0)], value(SMALL, &[1]));
    // The driver hears the verdict, and is out of touch with the head when the node comes back.
    let cut = Fault::Cut { from: Some(Place::Head), to: Some(Place::Node(0)), span: Duration::from_secs(3) };
    Script::new(2, [submit(middle, &[], &[]), get(0), release(0), get(1), release(1)])
        .at(0.5, Fault::Pause(Place::Node(2), Duration::from_secs(8)))
        .at(8.0, cut)
        .check(|report| saw(report, "error", ..1));
}

#[test]
fn a_driver_does_not_give_up_on_an_owner_while_it_redials_the_head() {
    let (from, to) = (Some(Place::Node(2)), Some(Place::Node(0)));
    Script::new(1, [sleep(1.0), Step::Load(0), sleep(1.0), get(0), release(0)])
        .driver([put(SMALL, &[]), publish(0), sleep(30.0)])
        .at(1.5, Fault::Cut { from, to, span: Duration::from_secs(20) })
        .at(15.0, Fault::Reconnect(0))
        .check(|report| saw(report, "error", ..1));
}

#[test]
fn a_new_head_does_not_add_its_own_count_of_a_silence_to_itself() {
    let (manner, folder, restart_after) = (Plain, Folder::Current, Duration::from_secs(1));
    // The driver is unheard for 4.5 s of the new head's time, and the node reconnects 3.5 s into that.
    let cut = Fault::Cut { from: Some(Place::Node(0)), to: Some(Place::Head), span: Duration::from_secs(5) };
    Script::new(1, [sleep(12.0)])
        .at(1.0, Fault::CrashHead { manner, restart_after, folder })
        .at(1.5, cut)
        .at(5.5, Fault::Reconnect(1))
        .check(|report| saw(report, "verdict: live", ..1));
}

#[test]
fn a_handle_that_is_passed_on_unfinished_cannot_revive_without_what_is_inside_it() {
    let container = task_on(2, [sleep(1.0), put(SMALL, &[])], value(SMALL, &[0]));
    let passer = task_on(1, [submit(leaf(2), &[0], &[])], value(LARGE, &[]));
    let make = [submit(container, &[], &[]), submit(passer, &[], &[0]), finish(1), release(0)];
    Script::new(2, [&make[..], &[sleep(10.0), get(1), release(1)]].concat())
        .at(5.0, crash(1, Plain))
        .check(|report| saw(report, "process: killed", ..1));
}

#[test]
fn a_pause_of_the_head_does_not_delay_word_of_a_lost_owner() {
    Script::new(1, [sleep(1.0), Step::Load(0), sleep(7.0), get(0), release(0)])
        .driver([put(SMALL, &[]), publish(0), sleep(30.0)])
        .at(7.9, crash(2, Silent))
        .at(9.0, Fault::Pause(Place::Head, Duration::from_secs(5)))
        .check(|report| saw(report, "error: owner lost", 1..=1));
}

/// The driver in slot 0 lends a result to the one in slot 2 and lets go. It is then paused past its verdict, and
/// does not hear from the borrower for `apart`. After that it loads a value of the borrower's with the handle inside.
fn comes_home_after(apart: Duration, then: &[Step]) -> [Script; 2] {
    with_either_driver(0, |grace| {
        let apart = apart + Duration::from_secs_f32(grace);
        let (lend, later) =
            ([put(LARGE, &[]), publish(0), sleep(1.0), release(0)], apart.as_secs_f32() + 5.0);
        let wrap = [sleep(0.5), Step::Load(0), sleep(later), put(SMALL, &[0]), publish(1), sleep(30.0)];
        Script::new(1, [&lend[..], &[sleep(later), Step::Load(0)], then].concat())
            .driver([&wrap[..], &[release(0), release(1)]].concat())
            .at(2.0, Fault::Pause(Place::Node(0), Duration::from_secs_f32(8.0 + grace)))
            .at(2.0, Fault::Cut { from: Some(Place::Node(2)), to: Some(Place::Node(0)), span: apart })
    })
}

#[test]
fn a_driver_that_comes_back_keeps_what_a_peer_is_slow_to_claim() {
    for script in comes_home_after(3 * SLACK, &[get(1), get(2), release(1), release(2)]) {
        script.check(|report| {
            saw(report, "verdict: live driver", 1..=1);
            saw(report, "get: values", 2..=2);
        });
    }
}

#[test]
fn a_worker_is_killed_rather_than_shown_that_its_own_drivers_result_has_lapsed() {
    let reader = submit(task_on(1, [get(0)], value(SMALL, &[])), &[1], &[]);
    for script in comes_home_after(DORMANCY + 3 * SLACK, &[reader, finish(2), release(1), release(2)]) {
        script.check(|report| {
            saw(report, "message: holder killed as too late", 1..);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn a_task_that_ends_as_its_worker_is_killed_for_memory_is_not_blamed() {
    // These take no time, so a worker never dies under one. But word of its end may still be on the way.
    let task = Task { max_retries: Some(0), ..Task::new([], vec![value(SMALL, &[])]) };
    let mut script = Script::new(1, vec![submit(task, &[], &[]); 400]);
    script.0.pace.channel = Duration::from_millis(10);
    (5..15).fold(script, |script, tenths| script.at(tenths as f32 / 10.0, Fault::MemoryLow(1))).check(
        |report| {
            saw(report, "task: run again", 1..);
            saw(report, "error", ..1);
        },
    );
}

#[test]
fn a_stray_threads_call_is_not_cancelled_with_a_task_that_was_skipped() {
    let stray =
        fork(&[], [sleep(0.001), submit(task_on(2, [sleep(2.0)], value(SMALL, &[])), &[], &[]), get(0)]);
    let (leader, follower) = (task_on(1, [stray, Step::Raise { runs: 1 }], value(LARGE, &[])), leaf(1));
    let begin =
        [submit(leaf(1), &[], &[]), sleep(2.0), submit(leader, &[], &[]), submit(follower, &[1], &[])];
    let cancel = Step::Cancel { pick: Pick::At(2), force: false, recursive: true };
    // The cancellation must come while the worker's word that it has skipped the follower is on its way. The cut
    // keeps the leader's failure from getting there first.
    let (from, to) = (Some(Place::Node(1)), Some(Place::Node(0)));
    for wait in [0.05, 0.1, 0.15, 0.2] {
        let mut script =
            Script::new(2, [&begin[..], &[sleep(wait), cancel.clone(), release(1), release(2)]].concat())
                .at(2.0, Fault::Cut { from, to, span: Duration::from_secs(2) });
        script.0.pace.channel = Duration::from_millis(50);
        script.check(|report| saw(report, "error", ..1));
    }
}

#[test]
fn a_stray_threads_call_is_not_cancelled_with_the_task_that_its_worker_is_running() {
    let stray =
        fork(&[], [sleep(1.0), submit(task_on(2, [sleep(3.0)], value(SMALL, &[])), &[], &[]), get(0)]);
    let [first, next] =
        [stray, sleep(5.0)].map(|step| submit(task_on(1, [step], value(SMALL, &[])), &[], &[]));
    let cancel = Step::Cancel { pick: Pick::At(1), force: false, recursive: true };
    Script::new(2, [first, finish(0), next, sleep(2.0), cancel, sleep(5.0), release(0), release(1)]).check(
        |report| {
            saw(report, "get: values", 1..);
            saw(report, "error", ..1);
        },
    );
}

#[test]
fn an_answer_that_a_cut_held_up_does_not_delay_word_of_a_lost_owner() {
    let (from, to) = (Some(Place::Node(2)), Some(Place::Node(0)));
    let (manner, folder, restart_after) = (Plain, Folder::Current, Duration::from_secs(20));
    // The owner answers the read and the ping, and is long dead when the answers arrive.
    for heals_after in [1, 4, 7].map(Duration::from_secs) {
        Script::new(1, [sleep(1.0), Step::Load(0), sleep(2.0), get(0), release(0)])
            .driver([put(LARGE, &[]), publish(0), sleep(30.0)])
            .at(2.0, Fault::CrashHead { manner, restart_after, folder })
            .at(2.5, Fault::Cut { from, to, span: heals_after + Duration::from_millis(500) })
            .at(3.9, crash(2, Silent))
            .check(|report| saw(report, "error: owner lost", 1..=1));
    }
}

#[test]
fn a_late_denial_of_one_copy_does_not_remove_its_successor() {
    let make = [submit(leaf(1), &[], &[]), submit(leaf(2), &[0], &[]), sleep(7.0), release(0)];
    // Node 1 asks about the first result, is told to free it, makes it again and asks again, all unheard.
    let (from, to) = (Some(Place::Node(1)), Some(Place::Node(0)));
    Script::new(2, [&make[..], &[sleep(2.0), get(1), release(1)]].concat())
        .at(1.0, Fault::Cut { from, to, span: Duration::from_secs(20) })
        .at(8.0, crash(2, Plain))
        .check(|report| saw(report, "task: rebuilt", 2..));
}

/// The same within node 1's lease, without which it would make nothing until the cut has healed.
#[test]
fn a_late_denial_does_not_remove_a_copy_that_was_made_again_during_the_cut() {
    let make = [submit(leaf(1), &[], &[]), submit(leaf(2), &[0], &[]), sleep(5.2)];
    let renew_lease = submit(task_on(1, [], value(SMALL, &[])), &[], &[]);
    let remake = [renew_lease, sleep(0.4), release(0), sleep(0.6), get(1), release(1), release(2)];
    let (from, to) = (Some(Place::Node(1)), Some(Place::Node(0)));
    Script::new(2, [&make[..], &remake].concat())
        .at(5.4, Fault::Cut { from, to, span: Duration::from_secs(20) })
        .at(6.0, crash(2, Plain))
        .check(|report| saw(report, "task: rebuilt", 2..));
}

#[test]
fn a_handle_that_was_unpacked_while_its_driver_seemed_dead_can_come_home() {
    let wrap = [sleep(0.5), Step::Load(0), put(SMALL, &[0]), publish(1), sleep(1.0), release(0), release(1)];
    let (from, to) = (Some(Place::Node(3)), Some(Place::Node(0)));
    let script = |later| {
        let lend = [put(LARGE, &[]), publish(0), sleep(1.0), release(0), sleep(40.0 + later)];
        // The handle's cover is listed again and then goes, before its new holder can be listed.
        let unpack =
            [sleep(1.0), Step::Load(0), sleep(9.0 + later), get(0), sleep(6.0), release(0), sleep(15.0)];
        Script::new(1, [&lend[..], &[Step::Load(0), get(1), get(2), release(1), release(2)]].concat())
            .driver([&wrap[..], &[sleep(60.0 + later)]].concat())
            .driver(
                [&unpack[..], &[put(SMALL, &[1]), publish(2), sleep(30.0), release(1), release(2)]].concat(),
            )
            .at(2.0, Fault::Pause(Place::Node(0), Duration::from_secs_f32(12.0 + later)))
            .at(13.0 + later, Fault::Cut { from, to, span: SLACK + Duration::from_secs(5) })
    };
    for script in with_either_driver(0, script) {
        script.check(|report| saw(report, "get: values", 3..=3));
    }
}

#[test]
fn two_silences_add_up_only_if_the_head_was_not_listening_between_them() {
    let cut =
        |seconds| Fault::Cut { from: Some(Place::Node(1)), to: None, span: Duration::from_secs(seconds) };
    // Otherwise an indirect probe would reach it between the silences.
    let from_peer = |slot| Fault::Cut {
        from: Some(Place::Node(1)),
        to: Some(Place::Node(slot)),
        span: Duration::from_secs(25),
    };
    let alone = || Script::new(2, [sleep(30.0)]).at(3.0, from_peer(0)).at(3.0, from_peer(2));
    let twice = || alone().at(3.0, cut(5)).at(19.5, cut(4));
    twice().check(|report| saw(report, "verdict: live", ..1));
    twice()
        .at(7.9, Fault::Pause(Place::Head, Duration::from_secs(12)))
        .check(|report| saw(report, "verdict: live", 1..=1));
}

#[test]
fn a_slow_download_does_not_delay_word_of_a_lost_owner() {
    let slow = Fault::Slow { slot: 1, part: Part::Link, factor: 200_000, span: Duration::from_secs(60) };
    let lend = [submit(task_on(1, [], value(10 * LARGE, &[])), &[], &[]), publish(0), sleep(30.0)];
    for manner in [Plain, Silent] {
        Script::new(1, [sleep(1.0), Step::Load(0), get(0), release(0)])
            .driver(lend.clone())
            .at(0.5, slow)
            .at(1.2, crash(2, manner))
            .check(|report| saw(report, "error: owner lost", 1..=1));
    }
}

#[test]
fn a_rebuilds_exceptions_are_not_counted_as_its_workers_deaths() {
    let random = Task { nature: Nature::Random, ..leaf(2) };
    let reader = task_on(1, [sleep(1.0), get(0)], value(LARGE, &[]));
    let make = [submit(random, &[], &[]), submit(reader, &[], &[0]), finish(1), release(0)];
    // Every try raises after a second, and the worker dies under what would have been the last.
    Script::new(2, [&make[..], &[sleep(10.0), get(1), release(1)]].concat())
        .at(5.0, crash(1, Plain))
        .at(5.0, crash(2, Plain))
        .at(19.5, Fault::CrashWorker(1))
        .check(|report| {
            saw(report, "process: crashed", 1..=1);
            saw(report, "error: raised", 1..=1);
        });
}

#[test]
fn a_task_that_waits_on_a_slow_link_for_over_30_s_still_holds_its_input() {
    let container = task_on(1, [put(SMALL, &[])], value(10 * LARGE, &[0]));
    let steps = [sleep(1.0), submit(container, &[], &[]), submit(leaf(1), &[0], &[]), release(0), release(1)];
    let slow = Fault::Slow { slot: 1, part: Part::Link, factor: 100_000, span: Duration::from_secs(38) };
    Script::new(1, steps).at(0.5, slow).check(|report| saw(report, "error", ..1));
}

#[test]
fn heartbeats_that_a_cut_held_up_do_not_delay_the_verdict() {
    let (from, to) = (Some(Place::Node(2)), Some(Place::Head));
    let reader = task_on(1, [Step::Load(0), sleep(1.5), get(0)], value(SMALL, &[]));
    Script::new(1, [sleep(1.0), submit(reader, &[], &[]), finish(0), release(0)])
        .driver([put(SMALL, &[]), publish(0), sleep(30.0)])
        .at(1.6, Fault::Cut { from, to, span: Duration::from_millis(5_400) })
        .at(2.3, crash(2, Silent))
        .check(|report| saw(report, "error: owner lost", 1..));
}

#[test]
fn a_small_output_outwaits_the_belief_that_a_disk_is_full() {
    // Outputs that are refused keep the belief fresh until the disk has room, just before the last task comes.
    let small = || submit(task_on(1, [], value(60_000, &[])), &[], &[]);
    let fill = (0..30).map(|_| small());
    let probe = (0..24).flat_map(|_| [sleep(0.2), small()]);
    let last = [sleep(0.3), small(), get(54)];
    let steps: Vec<_> = fill.chain(probe).chain(last).chain((0..55).map(release)).collect();
    let mut script = Script::new(1, steps).at(0.0, Fault::FillDisk(1, Duration::from_secs(5)));
    script.0.nodes[1].store_bytes = 1 << 20;
    script.check(|report| {
        saw(report, "disk: full", 1..);
        saw(report, "get: values", 1..=1);
    });
}

/// Its history may be packed before it is swept, and a run would then outlive the recipe that is put back.
#[test]
fn a_read_that_was_given_up_rebuilds_nothing_that_is_no_longer_held() {
    let slow = submit(task_on(1, [sleep(1.0)], value(LARGE, &[])), &[], &[]);
    let peek = Step::Peek(vec![Pick::At(0)], Duration::from_millis(100));
    // The driver wakes to hear, in one turn, that both tasks have ended and that their values are lost.
    let mut script = Script::new(
        4,
        [
            slow,
            submit(task_on(1, [], value(SMALL, &[])), &[0], &[]),
            peek,
            release(0),
            release(1),
            sleep(30.0),
        ],
    )
    .at(0.5, Fault::Pause(Place::Node(0), Duration::from_secs(8)))
    .at(1.5, Fault::Pause(Place::Node(1), Duration::from_secs(8)));
    script.0.pace.poll = Duration::from_millis(5);
    script.check(|report| {
        saw(report, "verdict: live node", 1..=1);
        saw(report, "task: rebuilt", ..1);
    });
}

/// A rebuild holds it again before it is swept, and the next read shares the question of one that was given up.
#[test]
fn a_result_that_is_held_again_before_it_is_swept_can_be_read() {
    let slow = |seconds| submit(task_on(1, [sleep(seconds)], value(LARGE, &[])), &[], &[]);
    let peek = |place| Step::Peek(vec![Pick::At(place)], Duration::from_millis(100));
    let tasks = [slow(1.0), slow(2.0), submit(leaf(1), &[1], &[0]), submit(leaf(1), &[2], &[])];
    let give_up = [peek(0), peek(3), publish(0), release(0)];
    let read_again = [sleep(8.8), Step::Load(0), get(4), sleep(30.0)];
    // The driver must wake to hear, in one turn, that all four have ended and then that their values are lost.
    let mut script = Script::new(4, [&tasks[..], &give_up, &read_again].concat())
        .at(0.5, Fault::Pause(Place::Node(0), Duration::from_secs(8)))
        .at(2.2, Fault::Pause(Place::Node(1), Duration::from_millis(6_500)));
    script.0.pace.poll = Duration::from_millis(5);
    for seed in 0..400 {
        script.0.seed = seed;
        passes(&script.0);
    }
}

#[test]
fn a_task_that_carries_a_stale_name_runs_though_its_refusal_crossed_a_verdict() {
    let carrier = task_on(1, [sleep(1.0)], value(SMALL, &[]));
    let loader = [sleep(5.0), Step::Load(0), sleep(40.0), submit(carrier, &[], &[0]), get(1)];
    let cut = |from, to, seconds| Fault::Cut { from, to, span: Duration::from_secs(seconds) };
    let (here, there) = (Some(Place::Node(0)), Some(Place::Node(2)));
    Script::new(1, loader)
        .driver([put(SMALL, &[]), publish(0), release(0), sleep(60.0)])
        .at(4.9, cut(there, here, 11))
        .at(5.1, cut(here, there, 11))
        // The load gives up while its driver is still in touch.
        .at(5.1, Fault::Pause(Place::Node(2), Duration::from_secs(12)))
        .at(14.5, cut(None, here, 25))
        .at(14.5, cut(here, None, 25))
        // That is the driver's last read of the name itself.
        .check(|report| saw(report, "error", 1..=1));
}

/// From seeds 42001035 and 42007823. The driver is back from its verdict, but cannot reach the owner to be listed again.
/// Its new task holds the handle meanwhile, and the owner retains the value for both.
#[test]
fn a_loan_outlasts_a_cut_that_follows_its_borrowers_verdict() {
    let lender = task_on(1, [put(LARGE, &[])], value(SMALL, &[0]));
    let reader = task_on(2, [sleep(20.0), get(0)], value(SMALL, &[]));
    let steps = [
        submit(lender, &[], &[]),
        get(0),
        release(0),
        sleep(25.0),
        submit(reader, &[], &[1]),
        get(2),
        get(1),
    ];
    let mut script = Script::new(2, steps).without_grace_period(0);
    script.0.nodes[0].resources.named = std::mem::take(&mut script.0.nodes[2].resources.named);
    let cut =
        Fault::Cut { from: Some(Place::Node(0)), to: Some(Place::Node(1)), span: Duration::from_secs(25) };
    script.at(1.0, Fault::Pause(Place::Node(0), Duration::from_secs(10))).at(10.5, cut).check(|report| {
        saw(report, "verdict: live driver", 1..=1);
        saw(report, "error", 0..=0);
    });
}

/// From seed 42004685. The first node drains and leaves behind a cut, so it has no verdict when the task's tries run out.
#[test]
fn a_last_try_is_not_kept_for_a_node_that_has_left() {
    passes(&Plan::from_seed(42_004_685));
}

/// From seed 42017609. The second attempt outlasts the first one's lease, so its children are freed. It then stands for an
/// ordinary attempt, and may finish though a third, confined one has won while it was paused.
#[test]
fn an_attempt_that_has_outlasted_its_rivals_may_finish_after_a_confined_one_has_won() {
    let child = || submit(Task::new([], vec![value(SMALL, &[])]), &[], &[]);
    let steps = [stall(0..2, 15.0), child(), get(0), stall(0..2, 16.0), child(), get(1)];
    let parent = Task::new(steps, vec![value(SMALL, &[])]);
    let mut script = Script::new(3, [submit(parent, &[], &[]), get(0), sleep(30.0)]);
    script.0.nodes[2].starts_after = Duration::from_secs(1);
    script.0.nodes[3].starts_after = Duration::from_secs(10);
    script
        .at(0.9, Fault::Pause(Place::Node(1), Duration::from_secs(60)))
        .at(28.0, Fault::Pause(Place::Node(2), Duration::from_secs(4)))
        .check(|report| saw(report, "task: run confined", 2..));
}
