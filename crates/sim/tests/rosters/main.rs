//! What it costs to keep a large fleet's rosters up to date. `MEMBERS=2300` runs these at the target's size.

mod fleet;
#[path = "../stepped/mod.rs"]
mod stepped;

use std::time::Duration;

use fleet::Fleet;
use stepped::Stepped;
use tenure_core::timing::LONGEST_CUT;

/// A fleet whose head's link would take 3 s to carry one 25-byte line for each pair of members. At 2,300 members that
/// is 350 Mbit/s.
fn fleet() -> Fleet {
    let members = std::env::var("MEMBERS").map_or(500, |count| count.parse().expect("a number"));
    let mut fleet = Fleet::of(members);
    fleet.bytes_per_second = members * members * 25 / 3;
    fleet
}

fn bytes_in(span: Duration, fleet: &mut Fleet) -> usize {
    let before = fleet.bytes_sent();
    fleet.pass(span);
    fleet.bytes_sent() - before
}

#[test]
fn a_restart_of_the_head_costs_each_member_a_few_bytes() {
    let (mut fleet, span) = (fleet(), Duration::from_secs(20));
    let (members, at_rest) = (fleet.machines.len(), bytes_in(span, &mut fleet));
    fleet.restart_head(fleet.folder.clone());
    let cost = bytes_in(span, &mut fleet).saturating_sub(at_rest);
    println!("{cost} bytes, {} connections, {} verdicts", fleet.connections_made() - members, fleet.verdicts);
    assert!(cost < 500 * members);
    assert_eq!((fleet.connections_made(), fleet.verdicts), (2 * members, 0));
}

#[test]
fn a_head_that_has_lost_its_folder_catches_up_and_declares_nobody_dead() {
    let mut fleet = fleet();
    fleet.restart_head(Vec::new());
    let bytes = bytes_in(Duration::from_secs(30), &mut fleet);
    let described =
        |record: &&_| matches!(record, tenure_core::RosterRecord::Line(line) if line.profile.is_some());
    let described = fleet.folder.iter().filter(described).count();
    println!("{bytes} bytes, {} connections, {} verdicts", fleet.connections_made(), fleet.verdicts);
    assert_eq!((described, fleet.verdicts), (fleet.machines.len(), 0));
    assert!(fleet.is_whole());
}

#[test]
fn a_fleet_that_has_been_declared_dead_rejoins_within_30_s() {
    let mut fleet = fleet();
    let dead = fleet.machines.len() - 4;
    fleet.machines[..dead].iter_mut().for_each(|machine| machine.is_paused = true);
    fleet.pass(LONGEST_CUT);
    assert_eq!(fleet.verdicts, 0);
    fleet.wait_until(|fleet| fleet.verdicts == dead);

    fleet.machines.iter_mut().for_each(|machine| machine.is_paused = false);
    let before = fleet.bytes_sent();
    let mut seconds = 0;
    let rejoined = |fleet: &Fleet| fleet.machines.iter().filter(|it| it.joined.unwrap().number > 0).count();
    while seconds < 30 && !(rejoined(&fleet) == dead && fleet.is_whole()) {
        fleet.pass(Duration::from_secs(1));
        seconds += 1;
    }
    println!(
        "{} of {dead} back after {seconds} s and {} bytes",
        rejoined(&fleet),
        fleet.bytes_sent() - before
    );
    assert!(fleet.is_whole());
    assert_eq!((rejoined(&fleet), fleet.verdicts), (dead, dead));
    assert_eq!(fleet.most_updates_waiting, 1);
}

#[test]
fn many_verdicts_reach_every_member_within_10_s_though_relays_fail() {
    let mut fleet = fleet();
    fleet.machines.iter_mut().step_by(3).for_each(|machine| machine.is_paused = true);
    fleet.machines.iter_mut().step_by(4).for_each(|machine| machine.is_deaf_to_peers = true);
    fleet.pass(Duration::from_secs(10));
    assert!(fleet.agrees());
    assert_eq!(fleet.verdicts, fleet.machines.len().div_ceil(3));
}

#[test]
fn every_roster_ends_up_right_whatever_interrupts_the_relays() {
    for seed in 0..4 {
        let (mut fleet, mut rng) = (Fleet::of(300), fastrand::Rng::with_seed(seed));
        for _ in 0..12 {
            match rng.u8(..5) {
                0 => fleet.restart_head(fleet.folder[..rng.usize(..=fleet.folder.len())].to_vec()),
                1 => fleet.machines.iter_mut().for_each(|it| it.is_paused = rng.u8(..4) == 0),
                2 => fleet.machines.iter_mut().for_each(|it| it.is_deaf_to_peers = rng.u8(..8) == 0),
                _ => fleet.add(rng.usize(1..60)),
            }
            fleet.pass(Duration::from_millis(1 << rng.u8(5..14)));
        }
        fleet.machines.iter_mut().for_each(|it| it.is_paused = false);
        fleet.pass(Duration::from_secs(15));
        assert!(fleet.agrees(), "seed {seed}");
    }
}

#[test]
fn new_members_get_their_rosters_from_a_peer_at_once() {
    let mut fleet = fleet();
    fleet.add(5);
    fleet.pass(Duration::from_millis(250));
    let newcomer = fleet.machines.last().unwrap();
    assert!(newcomer.joined.is_some() && newcomer.bytes_from_head < 100, "{}", newcomer.bytes_from_head);
    fleet.wait_until(Fleet::agrees);
}
