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

/// Open: known-61.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_task_that_awaits_isolation_on_its_own_node_has_not_starved() {
    passes(&Plan::from_seed(66007458));
}

/// Open: known-61. A pack of recipes gets a new mirror, which is in memory for a moment.
#[test]
#[should_panic(expected = "Reclaimed")]
fn a_value_that_only_lingers_is_not_copied_again() {
    passes(&Plan::from_seed(44257));
}

/// Open: known-61.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_generator_soon_leaves_a_dead_node_with_no_head() {
    passes(&Plan::with_generators(530));
}
