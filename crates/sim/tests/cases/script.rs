//! Shorthand for writing plans by hand.

use std::sync::Arc;
use std::time::Duration;

use tenure_core::timing::{DRIVER_GRACE_PERIOD, VERDICT_AFTER};
use tenure_core::{Resources, UNIT};
use tenure_sim::plan::{Contents, Fault, Manner, NodePlan, Pace, Pick, Plan, Slot, Step, Task};
use tenure_sim::{Report, replay, run};

pub const SMALL: u64 = 16;
pub const LARGE: u64 = 200_000;

/// Each case is run with this many different timings. `TENURE_TIMINGS` sweeps more.
const TIMINGS: u64 = 12;

pub fn timings() -> u64 {
    std::env::var("TENURE_TIMINGS").map_or(TIMINGS, |count| count.parse().unwrap())
}

pub struct Script(pub Plan);

impl Script {
    /// A driver in slot 0, and nodes with two CPUs in the slots after it.
    pub fn new(nodes: usize, driver: impl Into<Vec<Step>>) -> Self {
        let mut script = Self(Plan {
            seed: 0,
            nodes: Vec::new(),
            pace: Pace::default(),
            faults: Vec::new(),
            ambush: Duration::ZERO,
            accounts: Default::default(),
        });
        script = script.driver(driver);
        for slot in 1..=nodes {
            let mut resources = Resources::cpus(2);
            resources.named.insert(format!("slot {slot}"), 1000 * UNIT);
            script.0.nodes.push(node(resources, None));
        }
        script
    }

    /// Adds a driver, in the next slot.
    pub fn driver(mut self, steps: impl Into<Vec<Step>>) -> Self {
        self.0.nodes.push(node(Resources::default(), Some(steps.into())));
        self
    }

    /// Gives the driver in this slot a CPU, so that its verdict comes after 6 s like any node's.
    pub fn without_grace_period(mut self, slot: Slot) -> Self {
        self.0.nodes[slot].resources = Resources::cpus(1);
        self
    }

    pub fn at(mut self, seconds: f32, fault: Fault) -> Self {
        self.0.faults.push((Duration::from_secs_f32(seconds), fault));
        self
    }

    pub fn check(self, assert: impl Fn(&Report)) {
        self.in_each_timing(|plan| assert(&passes(plan)));
    }

    pub fn in_each_timing(mut self, check: impl Fn(&Plan)) {
        for seed in 0..timings() {
            self.0.seed = seed;
            check(&self.0);
        }
    }

    /// For a fault that can miss its moment. Goes on until as many timings as usual have seen what it should cause.
    pub fn check_until_seen(mut self, what: &str, least: u64, assert: impl Fn(&Report)) {
        let seen = (0..2 * TIMINGS).filter(|&seed| {
            self.0.seed = seed;
            let report = passes(&self.0);
            assert(&report);
            report.coverage.total(what) >= least
        });
        assert_eq!(seen.take(TIMINGS as usize).count() as u64, TIMINGS, "too few timings saw {what:?}");
    }
}

/// Runs a plan, and tells the story if it breaks a rule.
pub fn passes(plan: &Plan) -> Report {
    let report = run(plan);
    if let Some(violation) = &report.violation {
        let story = replay(plan).story.of(violation.result).collect::<Vec<_>>().join("\n");
        panic!("{story}\n{}\n{violation}", report.explanation.join("\n"));
    }
    report
}

fn node(resources: Resources, driver: Option<Vec<Step>>) -> NodePlan {
    let driver = driver.map(Into::into);
    NodePlan {
        starts_after: Duration::ZERO,
        resources,
        store_bytes: 1 << 30,
        disk_bytes: u64::MAX,
        recipe_budget_bytes: 1 << 40,
        platform: Default::default(),
        is_spot: false,
        driver,
    }
}

/// Asserts on the sum of the counts whose names start so.
#[track_caller]
pub fn saw(report: &Report, what: &str, times: impl std::ops::RangeBounds<u64>) {
    assert!(times.contains(&report.coverage.total(what)), "{what:?} in\n{}", report.coverage);
}

pub fn crash(slot: Slot, manner: Manner) -> Fault {
    Fault::CrashNode { slot, manner, restart_after: Duration::from_secs(1) }
}

fn picks(places: &[usize]) -> Vec<Pick> {
    places.iter().copied().map(Pick::At).collect()
}

pub fn value(size: u64, inner: &[usize]) -> Contents {
    Contents { size, inner: picks(inner) }
}

/// A task that only the node in this slot can run.
pub fn task_on(slot: Slot, steps: impl Into<Vec<Step>>, output: Contents) -> Task {
    let mut task = Task::new(steps.into(), vec![output]);
    task.needs.named.insert(format!("slot {slot}"), UNIT);
    task
}

/// A task on this slot's node that does nothing, and returns a large value.
pub fn leaf(slot: usize) -> Task {
    task_on(slot, [], value(LARGE, &[]))
}

pub fn submit(task: Task, inputs: &[usize], carried: &[usize]) -> Step {
    Step::Submit { task: Arc::new(task), inputs: picks(inputs), carried: picks(carried) }
}

pub fn put(size: u64, inner: &[usize]) -> Step {
    Step::Put(value(size, inner))
}

pub fn get(place: usize) -> Step {
    Step::Get(picks(&[place]))
}

/// Waits for the task to finish, and leaves its value where it is.
pub fn finish(place: usize) -> Step {
    Step::Wait { picks: picks(&[place]), enough: 1, fetch: false, timeout: None }
}

pub fn release(place: usize) -> Step {
    Step::Drop(Pick::At(place))
}

pub fn publish(place: usize) -> Step {
    Step::Publish(Pick::At(place))
}

pub fn fork(shared: &[usize], steps: impl Into<Vec<Step>>) -> Step {
    Step::Fork(picks(shared), steps.into().into())
}

/// A task's sleep, on those of its runs only.
pub fn stall(runs: std::ops::Range<u32>, seconds: f32) -> Step {
    Step::Stall { runs, span: Duration::from_secs_f32(seconds) }
}

pub fn sleep(seconds: f32) -> Step {
    Step::Sleep(Duration::from_secs_f32(seconds))
}

/// The script with a driver in this slot that has no grace period, and then with one that has. It is given the number
/// of seconds by which that puts off the driver's verdict.
pub fn with_either_driver(slot: Slot, script: impl Fn(f32) -> Script) -> [Script; 2] {
    [script(0.0).without_grace_period(slot), script((DRIVER_GRACE_PERIOD - VERDICT_AFTER).as_secs_f32())]
}
