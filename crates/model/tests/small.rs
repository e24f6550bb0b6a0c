//! The checks that are small enough for every change. `make model-check` runs the rest.

use std::num::NonZero;
use std::thread::available_parallelism;

use tenure_model::{Check, SCENARIOS, Scenario, Trouble};

fn scenario(name: &str) -> &'static Scenario {
    SCENARIOS.iter().find(|scenario| scenario.name == name).expect("there is such a scenario")
}

fn check(name: &str, troubles: &[Trouble]) {
    let scenario = scenario(name);
    let threads = available_parallelism().map_or(1, NonZero::get);
    let report = Check { scenario, troubles: troubles.to_vec() }.run(threads);
    assert!(report.failures.is_empty(), "{name}: {}", report.failures.join("\n"));
}

#[test]
fn every_hand_off_is_covered_in_every_order() {
    SCENARIOS.iter().for_each(|scenario| check(scenario.name, &[]));
}

#[test]
fn a_handle_that_was_handed_on_outlives_any_worker() {
    check("arguments", &[Trouble::Worker]);
}

#[test]
fn a_handle_that_was_handed_on_outlives_any_node() {
    check("round-trip", &[Trouble::Crash]);
}

/// A node is declared dead, rejoins and makes a value. The driver hears of all that in one batch, with the value's handle.
/// The whole search is too long for every change, so this takes only its beginning.
#[test]
fn a_handle_of_a_node_that_has_just_rejoined_is_covered() {
    let report =
        Check { scenario: scenario("results"), troubles: vec![Trouble::Silence] }.run_up_to(3_000_000);
    assert!(report.failures.is_empty(), "{}", report.failures.join("\n"));
}

#[test]
fn an_abandoned_attempt_keeps_its_cover() {
    check("suspect", &[Trouble::Suspicion]);
}

#[test]
fn no_two_attempts_write_one_file_through_a_cut_or_a_stall() {
    for trouble in [Trouble::Cut, Trouble::Stall] {
        check("file", &[trouble]);
        check("no-file", &[trouble]);
    }
}
