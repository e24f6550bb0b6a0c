//! How much of the fleet one job's tasks on this node should ask the head for, and when to say so.
//!
//! A new node costs a connection, a worker's start and a copy of popular inputs, so a job asks only for what is worth
//! having. A task is worth a CPU of its own if it takes as long as a worker's start. Shorter tasks are worth more CPUs
//! if they keep busy those that they have. So a burst that one node clears in a few milliseconds asks for no other.

use std::collections::BTreeMap;
use std::time::Duration;

use super::seat::Totals;
use crate::lanes::LaneDemand;
use crate::timing::HEARTBEAT;
use crate::vocabulary::{POOLS_LIMIT, SHARE_LIMIT};
use crate::{JobDemand, JobId, NodePool, Resources, Time, UNIT};

/// About how long a new worker takes to start.
const WORKER_START_US: u64 = 10_000;

/// The CPU that a job uses is averaged over about this long.
const MEAN_OVER: Duration = Duration::from_millis(100);

/// A job asks for this many times that mean, if it has the tasks. That leaves room for bursts, and for growth.
const BURST_FACTOR: f64 = 4.0;

/// When nothing has finished for this long, either the tasks are not short or they are behind some that are not.
const STALLED_AFTER: Duration = Duration::from_millis(100);

/// A driver reports a large change at most this often, unless its demand has doubled. There may be a hundred times as
/// many nodes whose workers submit tasks, so those wait for a heartbeat's time.
const DRIVER_REPORTS_EVERY: Duration = Duration::from_millis(100);

/// A small change is reported at most this often.
const DRIFT_REPORTS_EVERY: Duration = Duration::from_secs(2);

/// A job whose tasks have waited this long may use idle nodes outside its allocation.
const WAITING_AFTER: Duration = Duration::from_secs(1);

/// A node whose workers have submitted nothing for a job for this long gives up its part of the allocation.
const WITHDRAW_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(super) struct DemandEstimate {
    job: JobId,
    pub weight: u64,
    is_driver: bool,
    /// It always has `NodePool::All`.
    pools: BTreeMap<NodePool, PoolDemand>,
    updated: Time,
    peaks_began: Time,
    last_busy: Time,
    /// Since when it has had tasks and none has finished.
    no_progress_since: Option<Time>,
    /// Since when tasks have been waiting without a break, and what one of them needs.
    backlog: Option<(Time, Resources)>,
    /// A lane has ended without running, since the backlog was last noted.
    has_had_lane_back: bool,
    /// When the head was last told on this connection, and what it was told of waiting tasks.
    reported: Option<(Time, Option<Resources>)>,
}

#[derive(Clone, Debug, Default)]
struct PoolDemand {
    outstanding: Tasks,
    /// They are counted afresh for each update.
    ready: Tasks,
    mean_used: f64,
    /// The most that was worth having, in this interval between reports and in the last.
    peaks: [u64; 2],
    reported: u64,
}

/// The CPU that some tasks could use at once, and how much of that they are worth by their length.
#[derive(Clone, Copy, Debug, Default)]
struct Tasks {
    cpu: u64,
    worth: u64,
}

/// `lane_us` is how long the lanes take, if that is known.
pub(super) fn demand_of(pool: NodePool, cpu: u64, lane_us: Option<u64>) -> LaneDemand {
    let cpu = cpu.min(SHARE_LIMIT);
    LaneDemand { pool, cpu, worth: cpu * lane_us.unwrap_or(u64::MAX).min(WORKER_START_US) / WORKER_START_US }
}

/// Tells the head that this node has stopped submitting for the job.
pub(super) fn withdrawal(job: JobId) -> JobDemand {
    JobDemand { job, weight: UNIT, cpu: BTreeMap::new(), waiting: None, previous: Vec::new() }
}

impl DemandEstimate {
    pub fn new(job: JobId, is_driver: bool, now: Time) -> Self {
        Self {
            job,
            weight: UNIT,
            is_driver,
            pools: [(NodePool::All, PoolDemand::default())].into(),
            updated: now,
            peaks_began: now,
            last_busy: now,
            no_progress_since: None,
            backlog: None,
            has_had_lane_back: false,
            reported: None,
        }
    }

    pub fn on_lane_started(&mut self, lane: &LaneDemand) {
        self.pool(&lane.pool).outstanding.add(lane);
    }

    pub fn on_lane_ended(&mut self, lane: &LaneDemand, ran_us: u64) {
        let demand = self.pool(&lane.pool);
        demand.outstanding.cpu -= lane.cpu;
        demand.outstanding.worth -= lane.worth;
        demand.mean_used += lane.cpu as f64 * ran_us as f64 / MEAN_OVER.as_micros() as f64;
        if ran_us > 0 {
            self.no_progress_since = None;
        }
        self.has_had_lane_back |= ran_us == 0;
    }

    /// Counts some ready tasks toward the next [`Self::update`].
    pub fn count_ready(&mut self, tasks: &LaneDemand) {
        self.pool(&tasks.pool).ready.add(tasks);
    }

    pub fn update(&mut self, fleet: Totals, now: Time) {
        // A lane that is blocked in a read has given its CPU back.
        let unblocked = 1.0 - fleet.blocked as f64 / fleet.mine.max(1) as f64;
        let decay = ((now - self.updated).as_secs_f64() / MEAN_OVER.as_secs_f64()).min(1.0);
        let intervals = (now - self.peaks_began).as_micros() / self.interval().as_micros();
        let is_stalled = self.no_progress_since.is_some_and(|since| now - since >= STALLED_AFTER);
        let mut has_tasks = false;
        for demand in self.pools.values_mut() {
            let (ready, outstanding) = (std::mem::take(&mut demand.ready), demand.outstanding);
            demand.mean_used *= 1.0 - decay;
            let usable = ready.cpu + (outstanding.cpu as f64 * unblocked) as u64;
            let by_length = ready.worth + (outstanding.worth as f64 * unblocked) as u64;
            let worth =
                if is_stalled { usable } else { by_length.max((BURST_FACTOR * demand.mean_used) as u64) };
            let worth = worth.min(usable).min(fleet.cpu).min(SHARE_LIMIT);
            demand.peaks = match intervals {
                0 => [demand.peaks[0].max(worth), demand.peaks[1]],
                1 => [worth, demand.peaks[0]],
                _ => [worth, 0],
            };
            has_tasks |= ready.cpu + outstanding.cpu > 0;
        }
        self.updated = now;
        self.no_progress_since = self.no_progress_since.or(Some(now)).filter(|_| has_tasks);
        if intervals > 0 {
            self.peaks_began = now;
        }
        if has_tasks {
            self.last_busy = now;
        }
    }

    /// When the demand will change, even if nothing happens meanwhile.
    pub fn update_due(&self, now: Time) -> Option<Time> {
        self.no_progress_since.map(|since| since + STALLED_AFTER).filter(|&due| due > now)
    }

    /// Call it on every tick, with the needs of a task that is waiting for a CPU, if there is one.
    pub fn note_backlog(&mut self, needs: Option<&Resources>, now: Time) {
        // A task that was handed back is in no queue while it asks after its inputs, but it is still waiting.
        if std::mem::take(&mut self.has_had_lane_back) && needs.is_none() {
            return;
        }
        let since = self.backlog.as_ref().map_or(now, |(since, _)| *since);
        self.backlog = needs.map(|needs| (since, needs.clone()));
        if needs.is_some() {
            self.last_busy = now;
        }
    }

    /// What one of the job's tasks needs, if they have been waiting for long.
    pub fn waiting(&self, now: Time) -> Option<&Resources> {
        self.backlog.as_ref().filter(|(since, _)| now - *since >= WAITING_AFTER).map(|(_, needs)| needs)
    }

    pub fn is_over(&self, now: Time) -> bool {
        !self.is_driver && now - self.last_busy >= WITHDRAW_AFTER
    }

    pub fn forget_reported(&mut self) {
        self.reported = None;
    }

    pub fn has_reported(&self) -> bool {
        self.reported.is_some()
    }

    /// When the next report is due, as things stand.
    pub fn report_due(&self, now: Time) -> Option<Time> {
        let Some((last, ref was_waiting)) = self.reported else { return Some(now) };
        if self.pools.values().any(PoolDemand::has_doubled) {
            return Some(now);
        }
        let has_changed =
            |parts, least| self.pools.values().any(|demand| demand.has_changed_by(parts, least));
        if has_changed(4, UNIT) || was_waiting.is_some() != self.waiting(now).is_some() {
            return Some(last + self.interval());
        }
        if was_waiting.as_ref() != self.waiting(now) {
            return Some(last + WAITING_AFTER);
        }
        has_changed(8, UNIT / 8).then(|| last + DRIFT_REPORTS_EVERY)
    }

    pub fn take_report(&mut self, now: Time) -> JobDemand {
        let waiting = self.waiting(now).cloned();
        self.reported = Some((now, waiting.clone()));
        self.pools.retain(|pool, it| *pool == NodePool::All || it.outstanding.cpu > 0 || it.wanted() > 1);
        self.pools.values_mut().for_each(|demand| demand.reported = demand.wanted());
        let cpu = self.pools.iter().take(POOLS_LIMIT).map(|(pool, it)| (pool.clone(), it.reported)).collect();
        JobDemand { job: self.job, weight: self.weight, cpu, waiting, previous: Vec::new() }
    }

    fn interval(&self) -> Duration {
        if self.is_driver { DRIVER_REPORTS_EVERY } else { HEARTBEAT }
    }

    fn pool(&mut self, pool: &NodePool) -> &mut PoolDemand {
        if !self.pools.contains_key(pool) {
            self.pools.insert(pool.clone(), PoolDemand::default());
        }
        self.pools.get_mut(pool).expect("it was just added")
    }
}

impl Tasks {
    fn add(&mut self, more: &LaneDemand) {
        self.cpu += more.cpu;
        self.worth += more.worth;
    }
}

impl PoolDemand {
    /// Never zero, so that even an idle job has a node for its next call.
    fn wanted(&self) -> u64 {
        self.peaks[0].max(self.peaks[1]).max(1)
    }

    fn has_doubled(&self) -> bool {
        self.wanted() >= self.reported + self.reported.max(UNIT / 2)
    }

    /// Whether it differs from the last report by one part in so many, and by at least so much.
    fn has_changed_by(&self, parts: u64, least: u64) -> bool {
        self.wanted().abs_diff(self.reported) >= least.max(self.reported / parts)
    }
}
