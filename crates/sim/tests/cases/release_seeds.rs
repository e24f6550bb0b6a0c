//! The seeds that failed in 0.2.0, unless `seeds.rs` has them. `journal/owed-checks.md` explains each.

use tenure_sim::Plan;

use crate::script::*;

#[test]
fn the_mended_seeds_of_the_release_keep_every_promise() {
    let plain = [65015648, 66001148, 66002518, 66007703, 66014639, 66019141].map(Plan::from_seed);
    plain.into_iter().chain([Plan::with_writers(9753)]).for_each(|plan| drop(passes(&plan)));
}
