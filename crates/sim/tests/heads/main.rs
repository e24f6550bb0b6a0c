//! What one head leaves to the next, and what is forgotten. Hours pass here, so the nodes run no tasks.

mod cluster;
mod rivals;
#[path = "../stepped/mod.rs"]
mod stepped;
mod violations;
mod weights;

use std::time::Duration;

use cluster::Cluster;
use stepped::Stepped;
use tenure_core::timing::{LONG_INBOUND_LAG, REMEMBRANCE, VERDICT_AFTER};
use tenure_core::{Effect, Incarnation, Member, RosterRecord, Verdict};

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

/// Two nodes that have seen a third's verdict, that third still paused, and the folder from before.
fn with_a_sleeper(sleep: Duration) -> (Cluster, [Incarnation; 3], Vec<RosterRecord>) {
    let (mut cluster, [a, b, sleeper]) = Cluster::of();
    let old_folder = cluster.folder.clone();
    cluster.pause(sleeper);
    cluster.pass(sleep);
    assert_eq!(cluster.machine(a).buried, [sleeper]);
    (cluster, [a, b, sleeper], old_folder)
}

/// Long enough for a verdict, and long enough for it to be forgotten.
const SLEEPS: [Duration; 2] = [Duration::from_secs(10), REMEMBRANCE.saturating_mul(3)];

#[test]
fn a_new_head_carries_on_counting_a_silence() {
    const OUTAGE: Duration = Duration::from_millis(2_500);
    for tenths in 0..60 {
        let (mut cluster, [a, _, dead]) = Cluster::of();
        let head_lasts = seconds(tenths as f32 / 10.0);
        cluster.power_off(dead);
        cluster.pass(head_lasts);
        cluster.lose_head();
        cluster.pass(OUTAGE);
        cluster.start_head(cluster.folder.clone());
        let rest = cluster.wait_until(|cluster| cluster.machines[&a.node].buried == [dead]);
        assert!(head_lasts + OUTAGE + rest <= seconds(10.0), "{head_lasts:?}, and then {rest:?}");
    }
}

/// The folder is as a head leaves it that stops between saving a verdict and announcing it.
#[test]
fn a_verdict_that_was_saved_but_never_announced_takes_effect_when_the_head_returns() {
    let (mut cluster, [a, _, back]) = Cluster::of();
    let mut folder = cluster.folder.clone();
    folder.extend(cluster.folder.iter().filter_map(|record| match record {
        RosterRecord::Line(line) if line.peer.incarnation == back => {
            Some(RosterRecord::Line(Member { verdict: Some(Verdict::Silent), ..line.clone() }))
        }
        _ => None,
    }));
    cluster.lose_head();
    cluster.pass(seconds(40.0));
    assert!(cluster.machine(a).buried.is_empty());
    cluster.start_head(folder);
    cluster.pass(seconds(10.0));
    assert_eq!(cluster.machine(a).buried, [back]);
}

/// The last node is silent until its verdict, which the head saves as it is cut off. The node is back at once.
fn cut_off_at_a_verdict() -> (Cluster, [Incarnation; 4]) {
    let (mut cluster, nodes @ [_, _, _, back]) = Cluster::of();
    cluster.pause(back);
    cluster.cuts_head_at_verdict = true;
    cluster.wait_until(|cluster| cluster.is_head_cut_off);
    cluster.machine(back).is_paused = false;
    (cluster, nodes)
}

#[test]
fn a_verdict_stands_though_the_only_member_that_acted_on_it_has_died() {
    let (mut cluster, [a, b, _, back]) = cut_off_at_a_verdict();
    cluster.deliver_held_up(b);
    assert_eq!(cluster.machine(b).buried, [back]);
    cluster.pass(seconds(40.0));
    cluster.kill(b);
    cluster.is_head_cut_off = false;
    cluster.pass(seconds(10.0));
    assert!(cluster.machine(a).buried.contains(&back));
}

#[test]
fn a_verdict_stands_once_the_status_has_shown_it() {
    let (mut cluster, [.., back]) = cut_off_at_a_verdict();
    cluster.pause(back);
    cluster.pass(seconds(40.0));
    cluster.is_head_cut_off = false;
    assert_eq!(cluster.status().1, 1);
    cluster.machine(back).is_paused = false;
    cluster.pass(seconds(10.0));
    assert!(!cluster.status().0.contains(&back));
}

/// The join comes at each step between two ticks.
#[test]
fn a_join_that_ends_a_minority_counts_at_once() {
    for steps in 0..5 {
        let (mut cluster, [_, b, c]) = Cluster::of();
        cluster.power_off(b);
        cluster.power_off(c);
        cluster.wait_until(|cluster| cluster.withholds_verdicts());
        (0..steps).for_each(|_| cluster.step());
        cluster.join();
        assert!(!cluster.withholds_verdicts());
    }
}

#[test]
fn a_head_that_is_behind_with_its_messages_gives_no_verdict_until_it_has_caught_up() {
    let (mut cluster, [a, _, unread]) = Cluster::of();
    cluster.pause(unread);
    cluster.pass_behind(seconds(30.0), LONG_INBOUND_LAG);
    assert_eq!(cluster.machine(a).buried, []);
    let rest = cluster.wait_until(|cluster| cluster.machines[&a.node].buried == [unread]);
    assert!(rest <= VERDICT_AFTER + seconds(1.0), "{rest:?}");
}

#[test]
fn a_node_that_was_quiet_before_a_long_outage_starts_afresh() {
    let (mut cluster, [a, _, slow]) = Cluster::of();
    cluster.pause(slow);
    cluster.pass(seconds(5.0));
    cluster.lose_head();
    cluster.pass(seconds(60.0));
    cluster.start_head(cluster.folder.clone());
    cluster.pass(VERDICT_AFTER - seconds(1.0));
    cluster.machine(slow).is_paused = false;
    cluster.pass(seconds(10.0));
    assert_eq!(cluster.machine(a).buried, []);
}

#[test]
fn a_head_with_an_old_or_empty_folder_revives_nobody_even_if_the_dead_call_first() {
    for (sleep, is_empty) in SLEEPS.into_iter().flat_map(|sleep| [(sleep, false), (sleep, true)]) {
        let (mut cluster, [a, b, sleeper], old_folder) = with_a_sleeper(sleep);
        cluster.start_head(if is_empty { Vec::new() } else { old_folder });
        cluster.ask_for_status();
        cluster.machines.values_mut().for_each(|machine| machine.is_paused ^= true);
        cluster.pass(seconds(0.5));
        cluster.machines.values_mut().for_each(|machine| machine.is_paused = false);

        let (alive, _) = cluster.wait_for_status();
        assert!(alive.starts_with(&[a, b]) && !alive.contains(&sleeper), "{alive:?}");
        cluster.wait_until(|cluster| cluster.machines[&sleeper.node].joined > Some(sleeper));
        assert!(!cluster.told_alive.contains(&sleeper));
        assert_eq!(cluster.machine(a).buried, [sleeper]);
    }
}

/// One member, which has outlived a verdict and its forgetting, and the folder from before that.
fn with_a_history() -> (Cluster, Incarnation, Vec<RosterRecord>) {
    let (mut cluster, [veteran, dead]) = Cluster::of();
    let backup = cluster.folder.clone();
    cluster.power_off(dead);
    cluster.pass(3 * REMEMBRANCE);
    (cluster, veteran, backup)
}

#[test]
fn what_is_left_of_an_earlier_cluster_condemns_no_member_of_this_one() {
    for (is_from_backup, is_folder) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, veteran, backup) = with_a_history();
        let last_folder = cluster.folder.clone();
        cluster.pause(veteran);
        cluster.start_head(if is_from_backup { backup } else { Vec::new() });
        let members = [cluster.join(), cluster.join()];
        cluster.pass(seconds(30.0));
        if is_folder {
            cluster.start_head(last_folder);
        } else {
            cluster.machine(veteran).is_paused = false;
        }
        cluster.pass(3 * REMEMBRANCE);
        assert!(cluster.status().0.ends_with(&members), "{is_from_backup} and {is_folder}");
    }
}

#[test]
fn members_that_come_late_to_a_head_with_an_empty_folder_meet_those_that_it_has_admitted() {
    let (mut cluster, veteran, _) = with_a_history();
    cluster.pause(veteran);
    cluster.start_head(Vec::new());
    let newcomer = cluster.join();
    cluster.machine(veteran).is_paused = false;
    cluster.pass(seconds(30.0));
    assert_eq!(cluster.status().0, [veteran, newcomer]);
    for (from, to) in [(veteran, newcomer), (newcomer, veteran)] {
        assert!(cluster.call(from, to).iter().any(|effect| matches!(effect, Effect::Send { .. })));
    }
}

#[test]
fn the_first_status_of_a_head_with_an_empty_folder_lists_every_member() {
    let (mut cluster, members) = Cluster::of::<3>();
    cluster.start_head(Vec::new());
    assert_eq!(cluster.status().0, members);
}

#[test]
fn a_sleepers_roster_revives_nobody() {
    for sleep in SLEEPS {
        let (mut cluster, [a, b, sleeper, dead]) = Cluster::of();
        cluster.pause(sleeper);
        cluster.power_off(dead);
        cluster.pass(sleep);
        cluster.told_alive.clear();
        cluster.machine(sleeper).is_paused = false;
        cluster.wait_until(|cluster| cluster.machines[&sleeper.node].joined > Some(sleeper));

        let reborn = cluster.machine(sleeper).joined.unwrap();
        assert_eq!(cluster.status().0, [a, b, reborn]);
        assert!(cluster.machine(sleeper).buried.contains(&dead));
        assert!(!cluster.told_alive.contains(&sleeper) && !cluster.told_alive.contains(&dead));
    }
}

#[test]
fn a_node_does_not_answer_the_dead_however_long_ago_they_died() {
    let answers = |effects: Vec<Effect>| effects.iter().any(|effect| matches!(effect, Effect::Send { .. }));
    for sleep in SLEEPS {
        let (mut cluster, [a, b, sleeper], _) = with_a_sleeper(sleep);
        assert!(answers(cluster.call(b, a)));
        assert!(!answers(cluster.call(sleeper, a)));
    }
}

#[test]
fn no_roster_grows_with_the_drivers_that_have_come_and_gone() {
    const EACH_ROUND: usize = 10;
    let (mut cluster, [a, b]) = Cluster::of();
    for round in 0..30 {
        for _ in 0..EACH_ROUND {
            let driver = cluster.join();
            cluster.power_off(driver);
        }
        cluster.pass(REMEMBRANCE);
        if round % 7 == 6 {
            cluster.start_head(if round % 2 == 0 { cluster.folder.clone() } else { Vec::new() });
        }
        let (alive, dead) = cluster.status();
        assert_eq!(alive, [a, b]);
        let sizes = [dead, cluster.machine(a).lines, cluster.folder.len() / 2];
        assert!(sizes.iter().all(|&size| size <= 4 * EACH_ROUND), "{sizes:?} in round {round}");
    }
    cluster.pass(4 * REMEMBRANCE);
    cluster.start_head(cluster.folder.clone());
    assert_eq!(cluster.status(), (vec![a, b], 0));
}

#[test]
fn a_head_does_not_count_again_what_it_told_a_node_that_reconnects() {
    let (mut cluster, [a, _, slow]) = Cluster::of();
    cluster.pause(slow);
    cluster.start_head(cluster.folder.clone());
    cluster.pass(seconds(3.0));
    cluster.pause(a);
    cluster.machine(a).is_paused = false;
    cluster.pass(VERDICT_AFTER - seconds(3.5));
    assert_eq!(cluster.machine(a).buried, []);
}
