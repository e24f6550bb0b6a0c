//! Runs a range of seeds on several threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use crate::{Coverage, Exemption, Plan, Violation, run};

#[derive(Debug, Default)]
pub struct Sweep {
    pub seeds_run: u64,
    /// In order of seed. No earlier seed in the range fails.
    pub failures: Vec<(u64, Violation)>,
    pub coverage: Coverage,
    pub exemptions: BTreeMap<Exemption, Uses>,
}

/// How often an exemption was needed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uses {
    pub seeds: u64,
    pub cases: u64,
}

/// Calls `on_failure` as each seed fails, so that a long sweep need not end before anybody hears. Stops early once
/// `most_failures` seeds have failed.
pub fn sweep(
    seeds: Range<u64>,
    plan: fn(u64) -> Plan,
    threads: usize,
    most_failures: usize,
    on_failure: impl Fn(u64, &Violation) + Sync,
) -> Sweep {
    let (next, sweep) = (AtomicU64::new(seeds.start), Mutex::new(Sweep::default()));
    let work = || loop {
        let seed = next.fetch_add(1, Ordering::Relaxed);
        if seed >= seeds.end {
            break;
        }
        let report = run(&plan(seed));
        if let Some(violation) = &report.violation {
            on_failure(seed, violation);
        }
        let mut sweep = sweep.lock().expect("no thread panics with the lock");
        sweep.seeds_run += 1;
        sweep.coverage.merge(&report.coverage);
        for (exemption, cases) in report.exemptions {
            let uses = sweep.exemptions.entry(exemption).or_default();
            uses.seeds += 1;
            uses.cases += cases;
        }
        sweep.failures.extend(report.violation.map(|violation| (seed, violation)));
        if sweep.failures.len() >= most_failures {
            break;
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut sweep = sweep.into_inner().expect("no thread panics with the lock");
    sweep.failures.sort_by_key(|&(seed, _)| seed);
    sweep
}
