//! Actors on real cores and a real head, under kills, pauses and cuts.
//!
//! Drivers, tasks and actors create, name, call, pass on, kill and drop actors at random. All that they send and get back is
//! recorded, and checked against the rules of `docs/actors.md`. The main simulator cannot judge them, since its oracle takes every
//! value for a function of its arguments.
//!
//! `ACTOR_SEEDS=FIRST..END` chooses other seeds, and `ACTOR_TRACE=1` prints all that happens.

mod history;
mod process;
mod program;
mod shell;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic;
use std::time::Duration;

use world::{Faults, World};

/// What the rules would hold for nothing without.
const MUST_BE_SEEN: [&str; 13] = [
    "answered",
    "answered after a retry",
    "restarted",
    "died",
    "unavailable",
    "called by a later attempt",
    "told of a silence",
    "name taken",
    "name passed on",
    "handed back",
    "killed by the kernel",
    "driver rejoined",
    "head restarted",
];

fn seeds(default: Range<u64>) -> Range<u64> {
    let parse =
        |text: String| text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    std::env::var("ACTOR_SEEDS").ok().and_then(parse).unwrap_or(default)
}

fn run_all(seeds: Range<u64>, faults: Faults) -> BTreeMap<&'static str, u64> {
    let (mut seen, mut failed) = (BTreeMap::new(), Vec::new());
    for seed in seeds {
        let run = panic::catch_unwind(|| {
            let mut world = World::new(seed, faults);
            world.work_for(Duration::from_secs(60));
            world.finish();
            world.history.seen
        });
        if run.is_err() {
            eprintln!("seed {seed} fails");
            failed.push(seed);
        }
        for (what, count) in run.unwrap_or_default() {
            *seen.entry(what).or_default() += count;
        }
    }
    println!("{seen:#?}");
    assert!(failed.is_empty(), "seeds {failed:?} fail with {faults:?} faults");
    seen
}

#[test]
fn the_rules_hold_under_kills_pauses_and_cuts() {
    let seen = run_all(seeds(0..150), Faults::Any);
    let unseen: Vec<_> = MUST_BE_SEEN.iter().filter(|it| !seen.contains_key(*it)).collect();
    assert!(unseen.is_empty(), "no seed has had {unseen:?}");
}

#[test]
fn short_pauses_and_cuts_cost_no_actor_and_no_call() {
    let seen = run_all(seeds(0..30), Faults::Short);
    assert!(
        seen.contains_key("answered") && !seen.contains_key("unavailable") && !seen.contains_key("restarted")
    );
}
