//! Generators on real cores and a real head, under seeded kills, pauses and drains.
//!
//! A driver reads several at once, keeps some items, and reads those again later. Each run checks that:
//!
//! - items come in order, with no gap or repeat, and all from attempts that agree;
//! - a deterministic generator never fails, and an item never changes;
//! - no generator gets further ahead than its backpressure allows;
//! - the run ends, and nothing is left in any table.
//!
//! `STREAM_SEEDS=FROM..TO` chooses the seeds.

mod generator;
mod reader;
mod world;

use std::time::Duration;

use fastrand::Rng;
use reader::Reader;
use world::World;

/// Faults stop after this long, so that every run can end.
const STORMY_FOR: Duration = Duration::from_secs(40);

fn run(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let mut world = World::new(&mut rng);
    let mut readers: Vec<_> =
        (0..rng.u64(1..4)).map(|number| Reader::submit(number, &mut world, &mut rng)).collect();
    let (start, mut next_fault) = (world.now, world.now);
    while !readers.iter().all(Reader::is_done) {
        assert!(world.now - start < Duration::from_secs(900), "it hangs: {readers:#?}");
        if next_fault <= world.now && world.now - start < STORMY_FOR {
            world.strike(&mut rng);
            next_fault = world.now + Duration::from_millis(1 << rng.u32(4..13));
        }
        world.turn(readers.iter().filter_map(Reader::wakes_at).min());
        for reply in std::mem::take(&mut world.to_driver) {
            readers.iter_mut().for_each(|reader| reader.on_reply(&reply, &mut world));
        }
        readers.iter_mut().for_each(|reader| reader.step(&mut world, &mut rng));
    }
    let end = world.now;
    while !world.leftovers().is_empty() {
        assert!(world.now - end < Duration::from_secs(120), "it leaks: {:?}", world.leftovers());
        world.turn(None);
    }
}

#[test]
fn generators_keep_their_promises_under_faults() {
    let seeds = std::env::var("STREAM_SEEDS").unwrap_or("0..500".into());
    let (from, to) = seeds.split_once("..").expect("it is a range");
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} has failed");
    }
}
