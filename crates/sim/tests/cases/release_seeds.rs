//! The seeds that failed in 0.2.0, unless `seeds.rs` has them. `journal/owed-checks.md` explains each.

use std::time::Duration;

use tenure_sim::Plan;
use tenure_sim::plan::{Fault, Folder, Manner, Place, Task};

use crate::script::*;

#[test]
fn the_mended_seeds_of_the_release_keep_every_promise() {
    let plain = [65015648, 66001148, 66002518, 66007703, 66014639, 66019141].map(Plan::from_seed);
    plain.into_iter().chain([Plan::with_writers(9753)]).for_each(|plan| drop(passes(&plan)));
}

/// In each a task has returned, an item is unmade, or a killed actor's task has not run. The promises allow those.
#[test]
fn the_seeds_that_the_oracle_had_misjudged_keep_every_promise() {
    let small_drivers = [84000074, 84000673].map(Plan::with_small_drivers);
    let generators = [84001206, 84001707].map(Plan::with_generators);
    let actors = [84001374, 84001731, 84001752].map(Plan::with_actors);
    small_drivers.iter().chain(&generators).chain(&actors).for_each(|plan| drop(passes(plan)));
}

/// Open: known-61, from seeds 65015528 and 65018857. The driver learns the node's address, but not its resources.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_new_driver_uses_a_node_that_cannot_reach_the_new_head() {
    let mut script = Script::new(1, [submit(Task::new([], vec![value(SMALL, &[])]), &[], &[]), get(0)]);
    script.0.nodes[0].starts_after = Duration::from_secs(3);
    let (restart_after, span) = (Duration::from_secs(20), Duration::from_secs(50));
    script
        .at(2.0, Fault::CrashHead { manner: Manner::Plain, restart_after, folder: Folder::Current })
        .at(3.0, Fault::Cut { from: Some(Place::Node(1)), to: Some(Place::Head), span })
        .check(|_| ());
}

/// Open: known-61.
#[test]
#[should_panic(expected = "nothing that happened allows the error")]
fn a_task_that_has_brought_down_one_node_is_not_blamed_for_four() {
    passes(&Plan::from_seed(65008736));
}

/// `journal/failing-seeds.md` explains each.
#[test]
fn the_seeds_that_were_traced_later_keep_every_promise() {
    let plain = [44257, 48414, 42007758, 51000102, 51010665, 51011290, 66007458].map(Plan::from_seed);
    let generators = [530, 678, 2236, 2792, 51020159].map(Plan::with_generators);
    let writers = [42221, 45653].map(Plan::with_writers);
    plain.iter().chain(&generators).chain(&writers).for_each(|plan| drop(passes(plan)));
}

/// A twin ran confined beside its silent lender, and read another, which waited for the first to end.
#[test]
fn a_twin_that_runs_beside_a_silent_lender_does_not_hold_back_those_that_it_reads() {
    passes(&Plan::with_twins(81000010));
}

/// The two copies share an extent, and each took the other's pin for a reader's.
#[test]
fn a_twin_that_only_recipes_need_leaves_memory_though_it_shares_its_originals_bytes() {
    passes(&Plan::with_twins(81000223));
}

/// The original had been given a twin that strayed, and so was made from the value that stands.
#[test]
fn a_twin_does_not_run_beside_its_original_because_of_an_input_that_they_share() {
    passes(&Plan::with_twins(81000392));
}

/// It showed core-81 until other changes altered its run. That wait was not mended.
#[test]
fn a_task_whose_output_fits_one_node_starts_there_though_its_job_has_failed_there() {
    passes(&Plan::from_seed(81000975));
}

/// Open: core-81.
#[test]
#[should_panic(expected = "31.5s after its last reference went")]
fn a_value_that_was_fetched_again_leaves_memory_while_verdicts_are_held_up() {
    passes(&Plan::with_accounts(81000694));
}

#[test]
fn a_task_whose_worker_always_dies_after_handing_over_is_told_the_cause() {
    passes(&Plan::with_twins(81000910));
}

#[test]
fn the_children_of_an_attempt_that_lost_to_its_backup_do_not_run_beside_the_winners() {
    passes(&Plan::with_generators(82000412));
}

#[test]
fn a_twin_does_not_start_while_its_original_runs() {
    passes(&Plan::with_twins(82000647));
}

#[test]
fn nor_does_a_twin_whose_outputs_have_been_dropped() {
    passes(&Plan::with_twins(93001732));
}
