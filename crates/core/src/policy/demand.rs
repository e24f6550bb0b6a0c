//! How much of a pool one job's tasks on this node should ask the head for, and when to say so.
//!
//! A new node costs a connection, a worker's start and a copy of popular inputs, so a job asks only for what is worth
//! having. A task is worth a CPU of its own if it takes as long as a worker's start. Shorter tasks are worth more CPUs
//! if they keep busy those that they have. So a burst that one node clears in a few milliseconds asks for no other.

use std::time::Duration;

use super::lanes::Wants;
use super::runner_state::Totals;
use crate::timing::HEARTBEAT;
use crate::wire::SHARE_LIMIT;
use crate::{ClaimId, Claimant, DemandReport, Job, Resources, Time, UNIT};

/// About how long a new worker takes to start.
const WORKER_START_US: u64 = 10_000;

/// The share that a job uses is averaged over about this long.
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

/// A task that has been handed back counts as waiting for this long.
const PLACED_AGAIN_WITHIN: Duration = Duration::from_millis(150);

#[derive(Clone, Debug)]
pub(super) struct DemandEstimate {
    /// `None` until a driver has enrolled.
    claimant: Option<Claimant>,
    /// The head has yet to be told of that.
    has_new_claimant: bool,
    /// Between reports of large changes.
    interval: Duration,
    outstanding: Wants,
    /// They are counted afresh for each update.
    ready: Wants,
    mean_used: f64,
    /// Of the share that its tasks want, the fraction that is CPU.
    cpu_fraction: f64,
    /// The most that was worth having, in this interval and in the last.
    peaks: [u64; 2],
    peaks_began: Time,
    updated: Time,
    last_had_tasks: Time,
    /// Since when it has had tasks and none has finished.
    no_progress_since: Option<Time>,
    /// Since when tasks have been waiting without a break, and the least that they need.
    backlog: Option<(Time, Resources)>,
    /// When a lane last ended without running, and what it needs.
    handed_back: Option<(Time, Resources)>,
    /// What the head was last told on this connection.
    reported: Option<Reported>,
}

#[derive(Clone, Debug)]
struct Reported {
    at: Time,
    share: u64,
    waiting: Option<Resources>,
}

/// What so many lanes want, if each takes this share and this CPU. `lane_us` is how long each runs, if that is known.
pub(super) fn wants_of(lanes: u64, share: u64, cpu: u64, lane_us: Option<u64>) -> Wants {
    let [share, cpu] = [share, cpu].map(|each| each.saturating_mul(lanes).min(SHARE_LIMIT));
    Wants { share, cpu, worth: share * lane_us.unwrap_or(u64::MAX).min(WORKER_START_US) / WORKER_START_US }
}

impl DemandEstimate {
    pub fn new(is_driver: bool, now: Time) -> Self {
        Self {
            claimant: None,
            has_new_claimant: false,
            interval: if is_driver { DRIVER_REPORTS_EVERY } else { HEARTBEAT },
            outstanding: Wants::default(),
            ready: Wants::default(),
            mean_used: 0.0,
            cpu_fraction: 1.0,
            peaks: [0; 2],
            peaks_began: now,
            updated: now,
            last_had_tasks: now,
            no_progress_since: None,
            backlog: None,
            handed_back: None,
            reported: None,
        }
    }

    pub fn set_job(&mut self, job: &Job) {
        if self.claimant.is_none() && *self.claimant.insert(job.into()) != Claimant::default() {
            self.has_new_claimant = true;
        }
    }

    pub fn on_lane_started(&mut self, lane: Wants) {
        self.outstanding += lane;
    }

    pub fn on_lane_ended(&mut self, lane: Wants, needs: &Resources, ran_us: u64, now: Time) {
        self.outstanding -= lane;
        self.mean_used += lane.share as f64 * ran_us as f64 / MEAN_OVER.as_micros() as f64;
        if ran_us > 0 {
            self.no_progress_since = None;
        } else {
            self.handed_back = Some((now, needs.clone()));
        }
    }

    /// Counts some ready tasks toward the next [`Self::update`].
    pub fn count_ready(&mut self, tasks: Wants) {
        self.ready += tasks;
    }

    pub fn update(&mut self, fleet: Totals, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        self.mean_used *= (1.0 - elapsed.as_secs_f64() / MEAN_OVER.as_secs_f64()).max(0.0);
        let (ready, outstanding) = (std::mem::take(&mut self.ready), self.outstanding);
        if ready.share + outstanding.share == 0 {
            self.no_progress_since = None;
            return self.note_peak(0, now);
        }
        self.last_had_tasks = now;
        self.cpu_fraction = (ready.cpu + outstanding.cpu) as f64 / (ready.share + outstanding.share) as f64;
        // A lane that is blocked in a read has given its CPU back.
        let unblocked =
            |amount| (amount as f64 * (1.0 - fleet.blocked as f64 / fleet.mine.max(1) as f64)) as u64;
        let worth = match now - *self.no_progress_since.get_or_insert(now) >= STALLED_AFTER {
            true => u64::MAX,
            false => (ready.worth + unblocked(outstanding.worth)).max((BURST_FACTOR * self.mean_used) as u64),
        };
        self.note_peak(
            worth.min(ready.share + unblocked(outstanding.share)).min(fleet.cpu).min(SHARE_LIMIT),
            now,
        );
    }

    /// When the demand will change, even if nothing happens meanwhile.
    pub fn update_due(&self, now: Time) -> Option<Time> {
        self.no_progress_since.map(|since| since + STALLED_AFTER).filter(|&due| due > now)
    }

    /// Call it on every tick, with the least that the waiting tasks need, if there are any.
    pub fn note_backlog(&mut self, needs: Option<Resources>, now: Time) {
        let since = self.backlog.as_ref().map_or(now, |(since, _)| *since);
        self.backlog = needs.map(|needs| (since, needs));
    }

    /// A task that was handed back is in no queue while it asks after its inputs, but it is still waiting. If it is
    /// recalled at once each time, no tick may ever find it in one.
    pub fn lately_handed_back(&self, now: Time) -> Option<Resources> {
        self.handed_back
            .as_ref()
            .filter(|(at, _)| now - *at < PLACED_AGAIN_WITHIN)
            .map(|(_, needs)| needs.clone())
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }

    /// The least that the waiting tasks need, if they have been waiting for long.
    pub fn waiting(&self, now: Time) -> Option<&Resources> {
        self.backlog.as_ref().filter(|(since, _)| now - *since >= WAITING_AFTER).map(|(_, needs)| needs)
    }

    /// Call it just after [`Self::update`].
    pub fn idle_for(&self, now: Time) -> Duration {
        now - self.last_had_tasks
    }

    pub fn forget_reported(&mut self) {
        self.reported = None;
    }

    pub fn has_reported(&self) -> bool {
        self.reported.is_some()
    }

    /// When the next report is due, as things stand.
    pub fn report_due(&self, now: Time) -> Option<Time> {
        let Some(Reported { at, share, waiting }) = &self.reported else { return Some(now) };
        let has_changed = |parts: u64, least: u64| self.wanted().abs_diff(*share) >= least.max(share / parts);
        if self.has_new_claimant || self.wanted() >= share + share.max(&(UNIT / 2)) {
            Some(now)
        } else if has_changed(4, UNIT) || waiting.is_some() != self.waiting(now).is_some() {
            Some(*at + self.interval)
        } else if waiting.as_ref() != self.waiting(now) {
            Some(*at + WAITING_AFTER)
        } else {
            has_changed(8, UNIT / 8).then(|| *at + DRIFT_REPORTS_EVERY)
        }
    }

    pub fn take_report(&mut self, claim: ClaimId, now: Time) -> DemandReport {
        let (share, waiting) = (self.wanted(), self.waiting(now).cloned());
        self.reported = Some(Reported { at: now, share, waiting: waiting.clone() });
        let cpu = (share as f64 * self.cpu_fraction) as u64;
        self.has_new_claimant = false;
        let claimant = self.claimant.clone().unwrap_or_default();
        DemandReport { claim, claimant, share, cpu, waiting, previous: Vec::new() }
    }

    /// Never zero, so that even an idle job has a node for its next call.
    fn wanted(&self) -> u64 {
        self.peaks[0].max(self.peaks[1]).max(1)
    }

    fn note_peak(&mut self, worth: u64, now: Time) {
        let age = now - self.peaks_began;
        if age < self.interval {
            self.peaks[0] = self.peaks[0].max(worth);
        } else {
            self.peaks = [worth, if age < 2 * self.interval { self.peaks[0] } else { 0 }];
            self.peaks_began = now;
        }
    }
}
