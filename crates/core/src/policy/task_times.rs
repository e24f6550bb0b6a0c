//! How long each function's tasks take. Windows, demand, backup attempts and slow nodes are all judged by this table.
//!
//! Tasks vary, so an attempt is compared both with the mean and with the longest recent run on another node.

use std::time::Duration;

use crate::timing::HICCUP;
use crate::{FunctionId, JobId, Map, NodeId, Time};

/// The table starts again when it has this many functions.
const FUNCTIONS_LIMIT: usize = 4096;

const WINDOW_US: u64 = 4_000;

/// An attempt may wait for one beat, and its outcome for another. The third is slack for uneven tasks.
const BEATS_IN_A_WINDOW: u64 = 3;

/// Means and peaks reflect about this many of the latest runs.
const RUNS_REMEMBERED: u64 = 32;

/// No attempt is judged until its function has returned this often.
const FEWEST_RUNS: u64 = 3;

/// An attempt is late once it has taken both these multiples. The noise of a busy machine is added to the first.
const MEAN_FACTOR: u64 = 3;
const PEAK_FACTOR: u64 = 2;
const NOISE_US: u64 = 10_000;

#[derive(Clone, Debug, Default)]
pub(super) struct TaskTimes {
    functions: Map<FunctionId, FunctionTimes>,
    /// This node's [beat](crate::beat), by which outcomes may come late.
    pub beat: Duration,
}

#[derive(Clone, Debug)]
pub(super) struct FunctionTimes {
    job: JobId,
    runs: u64,
    total_us: u64,
    mean_us: u64,
    /// The longest recent runs on two different nodes, the longer first. They fade with every run.
    peaks: [(NodeId, u64); 2],
    /// The longest run that had to load code or to wait. It never fades, since any new worker may take as long.
    longest_cold: Duration,
    /// The longest of all its runs, on any node.
    pub longest: Duration,
    /// The node of the latest attempt that was on time, when it ended, and how long it took.
    last_on_time: (NodeId, Time, Duration),
    /// The mean of the lanes that begin with it.
    lane_us: Option<u64>,
    /// The size of its outputs. It leans towards the smaller, so that one giant does not make all seem large.
    pub output_bytes: Option<u64>,
    /// What its backup attempts have cost for nothing.
    pub waste: Waste,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Waste {
    pub total: Duration,
    pub largest: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timing {
    OnTime,
    /// It was long, but so have others been, or all of the function's tasks may have become longer.
    Unclear,
    Late,
    /// By more than a busy machine may lose now and then.
    VeryLate,
}

impl TaskTimes {
    pub fn get(&self, function: FunctionId) -> Option<&FunctionTimes> {
        self.functions.get(&function)
    }

    pub fn get_mut(&mut self, function: FunctionId) -> Option<&mut FunctionTimes> {
        self.functions.get_mut(&function)
    }

    pub fn entry(&mut self, function: FunctionId, job: JobId) -> &mut FunctionTimes {
        if self.functions.len() >= FUNCTIONS_LIMIT && !self.functions.contains_key(&function) {
            self.functions.clear();
        }
        self.functions.entry(function).or_insert_with(|| FunctionTimes::new(job))
    }

    /// A window holds about this much work for each CPU, beyond what is running.
    pub fn window_us(&self) -> u64 {
        WINDOW_US.max(BEATS_IN_A_WINDOW * self.beat.as_micros() as u64)
    }

    pub fn lane_us(&self, function: FunctionId) -> Option<u64> {
        self.get(function)?.lane_us
    }

    /// How long the job's tasks have run in all, and what its backup attempts have wasted.
    pub fn work_and_waste(&self, job: JobId) -> (Duration, Waste) {
        let functions = self.functions.values().filter(|times| times.job == job);
        functions.fold(Default::default(), |(work, waste), times| {
            (work + Duration::from_micros(times.total_us), waste.plus(times.waste))
        })
    }
}

impl FunctionTimes {
    fn new(job: JobId) -> Self {
        let (peaks, longest_cold, last_on_time, waste) = Default::default();
        Self {
            job,
            runs: 0,
            total_us: 0,
            mean_us: 0,
            peaks,
            longest_cold,
            longest: Duration::ZERO,
            last_on_time,
            lane_us: None,
            output_bytes: None,
            waste,
        }
    }

    pub fn mean(&self) -> Duration {
        Duration::from_micros(self.mean_us)
    }

    /// How long an attempt on this node may take before it is late. `None` if too little is known.
    pub fn late_after(&self, node: NodeId) -> Option<Duration> {
        let elsewhere = self.peaks.iter().find(|&&(other, peak_us)| other != node && peak_us > 0);
        let (_, peak_us) = elsewhere.unwrap_or(&self.peaks[0]);
        let limit_us = self.usual_us().max(PEAK_FACTOR * peak_us);
        self.is_known().then(|| Duration::from_micros(limit_us))
    }

    pub fn is_known(&self) -> bool {
        self.runs >= FEWEST_RUNS
    }

    pub fn far_too_long(&self) -> Duration {
        self.longest * MEAN_FACTOR as u32
    }

    pub fn longest_cold(&self) -> Duration {
        self.longest_cold
    }

    /// Judges an attempt that has just returned. Call it before the attempt is recorded.
    pub fn judge(&mut self, node: NodeId, took: Duration, now: Time) -> Timing {
        let timing = self.timing(node, took, now);
        if timing == Timing::OnTime {
            self.last_on_time = (node, now, took);
        }
        timing
    }

    /// How an attempt compares with others, now that it has taken this long.
    pub fn timing(&self, node: NodeId, took: Duration, now: Time) -> Timing {
        if took <= Duration::from_micros(self.usual_us()) {
            return Timing::OnTime;
        }
        let Some(limit) = self.late_after(node).filter(|&limit| took > limit) else { return Timing::Unclear };
        // An attempt that began before this one may have ended just as every node slowed down.
        let (other, ended, other_took) = self.last_on_time;
        let was_overtaken = other != node && now - ended + other_took <= took;
        match (was_overtaken, took > limit + HICCUP) {
            (false, _) => Timing::Unclear,
            (true, false) => Timing::Late,
            (true, true) => Timing::VeryLate,
        }
    }

    pub fn record(&mut self, node: NodeId, ran_us: u64) {
        self.runs += 1;
        self.total_us += ran_us;
        let weight = self.runs.min(RUNS_REMEMBERED);
        // One very long run must not hide the next.
        let sample_us = if self.runs > FEWEST_RUNS { ran_us.min(self.usual_us()) } else { ran_us };
        self.mean_us = ((weight - 1) * self.mean_us + sample_us) / weight;
        self.peaks = self.peaks.map(|(node, peak_us)| (node, peak_us - peak_us / RUNS_REMEMBERED));
        let peak = &mut self.peaks[usize::from(self.peaks[0].0 != node)];
        if ran_us > peak.1 {
            *peak = (node, ran_us);
        }
        if self.peaks[1].1 > self.peaks[0].1 {
            self.peaks.swap(0, 1);
        }
    }

    pub fn record_output(&mut self, bytes: u64) {
        self.output_bytes = Some(bytes.min(self.output_bytes.map_or(bytes, |last| 2 * last.max(1 << 10))));
    }

    pub fn record_cold(&mut self, took: Duration) {
        self.longest_cold = self.longest_cold.max(took);
    }

    /// A first lane that happens to be short must not open the window wide, so the mean starts high.
    pub fn record_lane(&mut self, ran_us: u64, at_first_us: u64) {
        self.lane_us = Some((7 * self.lane_us.unwrap_or(ran_us.max(at_first_us)) + ran_us) / 8);
    }

    pub fn raise_lane(&mut self, least_us: u64) {
        self.lane_us = self.lane_us.max(Some(least_us));
    }

    fn usual_us(&self) -> u64 {
        MEAN_FACTOR * self.mean_us + NOISE_US
    }
}

impl Waste {
    pub fn add(&mut self, cost: Duration) {
        *self = self.plus(Self { total: cost, largest: cost });
    }

    fn plus(self, other: Self) -> Self {
        Self { total: self.total + other.total, largest: self.largest.max(other.largest) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    const NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];

    /// Each second, the first node ends 32 attempts and then the second ends one. Returns how that one was last judged.
    fn run(times: &mut FunctionTimes, seconds: std::ops::Range<u64>, took_ms: [u64; 2]) -> Timing {
        let mut last = Timing::OnTime;
        for second in seconds {
            for index in [0; 32].into_iter().chain([1]) {
                last = times.judge(NODES[index], Duration::from_millis(took_ms[index]), at_ms(second * 1000));
                times.record(NODES[index], took_ms[index] * 1000);
            }
        }
        last
    }

    #[test]
    fn an_attempt_is_late_only_beside_others_that_are_far_shorter() {
        let times = || FunctionTimes::new(JobId::of_driver(NodeId(0)));
        assert_eq!(run(&mut times(), 0..8, [10, 25]), Timing::OnTime);
        assert_eq!(run(&mut times(), 0..8, [10, 500]), Timing::Late);
        assert_eq!(run(&mut times(), 0..8, [10, 5000]), Timing::VeryLate);
    }

    #[test]
    fn no_attempt_is_late_when_the_tasks_grow_longer_on_all_nodes() {
        let mut times = FunctionTimes::new(JobId::of_driver(NodeId(0)));
        run(&mut times, 0..8, [10, 10]);
        assert_eq!(times.clone().judge(NODES[1], Duration::from_millis(500), at_ms(9000)), Timing::Unclear);
        assert_eq!(run(&mut times, 9..10, [500, 500]), Timing::Unclear);
    }
}
