//! A program that would finish with unlimited workers finishes.

use std::time::Duration;

use tenure_sim::plan::Plan;

use crate::script::passes;

/// `TENURE_NESTED` sweeps more.
const PROGRAMS: u64 = 40;

const NEIGHBOURS_LAST: Duration = Duration::from_secs(200);

#[test]
fn random_nested_programs_finish_long_before_their_neighbours_would() {
    let mut most_workers = 0;
    for seed in 0..std::env::var("TENURE_NESTED").map_or(PROGRAMS, |count| count.parse().unwrap()) {
        let report = passes(&Plan::nested(seed, NEIGHBOURS_LAST));
        assert!(report.took < NEIGHBOURS_LAST * 3 / 4, "seed {seed} took {:?}", report.took);
        most_workers = most_workers.max(report.most_workers);
    }
    assert!((65..250).contains(&most_workers), "{most_workers} workers");
}
