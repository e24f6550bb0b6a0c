//! The attempts that lack only a CPU, and whose turn it is.
//!
//! The highest priority goes first. The jobs of one priority share the node by weighted CPU time: the one that has had
//! least goes next. The weights come from the head, which knows what each job and account has on other nodes. Within a
//! job, the highest rank goes first, and then the lane that came first.
//!
//! A job that would need a new worker lets the others get ahead first, in proportion to what its workers' imports have
//! cost here. So a job pays for a worker only once it has lost more than that for lack of one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::signal::SlotId;
use crate::{Accounts, Claimant, Job, JobId, JobTerms, Priority, Rank, Resources, Template, Time, UNIT};

/// A running task is charged this much in advance, so that several free CPUs go to several jobs.
const ADVANCE_US: u64 = 5_000;

/// With more jobs than a node keeps workers for, each runs about this long for every process that it starts.
const QUANTUM_US: u64 = 200_000;

/// A new worker is worth starting for this many times its cost in CPU time.
const TURN_PER_START: u32 = 4;

/// How much more CPU time a job of average weight may have had than another, before it must give up a CPU.
const ALLOWED_LEAD_US: u64 = 200_000;

/// A CPU that a job frees while it is owed time is kept for it this long, since its submitter takes a round trip to send
/// the next task. Otherwise another job's task would take the CPU, and might run for hours.
const ANTICIPATION: Duration = Duration::from_millis(10);

/// The most that a job stays owed once its queue is empty, so that it does not crowd others out for long.
const MOST_OWED_US: u64 = 20_000_000;

/// A job that has wanted nothing for this long is forgotten, and its debt with it.
const FORGET_AFTER: Duration = Duration::from_secs(2);

/// The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub rank: Reverse<Rank>,
    pub arrival: u64,
    pub slot: SlotId,
}

/// The worker that a job's next task would get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NextWorker {
    Idle,
    New,
    /// The node has more jobs than it keeps workers for, so the job would lose it when its turn ends.
    NewForOneTurn,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Queue {
    jobs: BTreeMap<JobId, Share>,
    len: usize,
    /// For each priority, what the job that was last served had had. A job that has been idle starts from here.
    floors: BTreeMap<Priority, u128>,
    accounts: Arc<Accounts>,
    /// As the head has set them, scaled to a mean of one [`UNIT`]. Any other job has its own weight.
    weights: BTreeMap<JobId, u64>,
}

#[derive(Clone, Debug)]
struct Share {
    /// One for each kind of need, with the time at which each attempt joined it.
    lines: Vec<(Resources, BTreeMap<Place, Time>)>,
    len: usize,
    weight: u64,
    /// Its weight while the head sets none.
    own_weight: u64,
    claimant: Claimant,
    terms: JobTerms,
    running_cpu: u64,
    /// Its CPU time over its weight, up to `since`.
    had: u128,
    since: Time,
    /// How far it has fallen behind the leading job while it had attempts queued, and how far while it had none.
    owed: u128,
    forgone: u128,
    /// The CPU that is kept for it, and until when. See [`ANTICIPATION`].
    kept_cpu: u64,
    kept_until: Time,
    /// It had nothing here when its attempt came, and has yet to be served.
    has_just_arrived: bool,
    /// The longest that one of its tasks has spent importing here.
    start_cost: Duration,
}

impl Share {
    fn had_by(&self, then: Time) -> u128 {
        self.had + (then - self.since).as_micros() * u128::from(self.running_cpu * UNIT / self.weight)
    }

    fn kept_at(&self, now: Time) -> u64 {
        if now < self.kept_until { self.kept_cpu } else { 0 }
    }

    /// The least that it should have of a new worker.
    fn turn(&self) -> u128 {
        (TURN_PER_START * self.start_cost).as_micros() * u128::from(UNIT)
    }

    /// How far it lets the other jobs get ahead.
    fn handicap(&self, worker: NextWorker) -> u128 {
        match worker {
            NextWorker::New if self.running_cpu > 0 => self.turn(),
            // Its first worker cannot be avoided, so waiting would save nothing.
            NextWorker::New | NextWorker::Idle => 0,
            NextWorker::NewForOneTurn => u128::from(QUANTUM_US * UNIT) + self.turn(),
        }
    }

    fn heads(&self) -> impl Iterator<Item = (&Resources, Place)> {
        self.lines.iter().filter_map(|(needs, line)| Some((needs, *line.first_key_value()?.0)))
    }
}

impl Queue {
    pub fn backlogs(&self) -> impl Iterator<Item = crate::Backlog> {
        let lines =
            self.jobs.iter().flat_map(|(&job, share)| share.lines.iter().map(move |line| (job, line)));
        lines.map(|(job, (needs, line))| crate::Backlog {
            job,
            needs: needs.clone(),
            tasks: line.len() as u64,
            cannot_start: false,
        })
    }

    pub fn push(&mut self, place: Place, template: &Template, now: Time) {
        let floor = self.floor(self.accounts.priority_of(&template.job));
        let share = self.share(&template.job, now);
        if share.len == 0 {
            share.has_just_arrived = share.running_cpu == 0;
            // A job saves nothing up while it has all that it asks for, beyond the rest of its turn. But it keeps what it
            // is owed for an earlier wait, since its submitter may only be slow to refill a short window.
            let is_active = share.running_cpu + share.kept_at(now) > 0;
            let (turn, owed) =
                if is_active { (share.handicap(NextWorker::NewForOneTurn), share.owed) } else { (0, 0) };
            share.had = share.had.max(floor.saturating_sub(turn.max(owed)));
            let behind = self.behind(template.job.id, now);
            self.share(&template.job, now).forgone = behind.saturating_sub(owed);
        }
        let share = self.jobs.get_mut(&template.job.id).expect("it has just been brought up to date");
        let index = share.lines.iter().position(|(needs, _)| *needs == template.needs).unwrap_or_else(|| {
            share.lines.push((template.needs.clone(), BTreeMap::new()));
            share.lines.len() - 1
        });
        share.lines[index].1.insert(place, now);
        share.len += 1;
        self.len += 1;
    }

    pub fn remove(&mut self, place: Place, template: &Template) {
        let behind = self.behind(template.job.id, self.jobs[&template.job.id].since);
        let share = self.jobs.get_mut(&template.job.id).expect("it is queued");
        let (_, line) =
            share.lines.iter_mut().find(|(needs, _)| *needs == template.needs).expect("it is queued");
        line.remove(&place).expect("it is queued");
        share.owed = behind.saturating_sub(share.forgone).min(u128::from(MOST_OWED_US * UNIT));
        share.len -= 1;
        self.len -= 1;
    }

    /// The first of each job's lines that `is_eligible`, in the order in which they should be served.
    pub fn heads(
        &self,
        now: Time,
        next_worker: impl Fn(JobId) -> NextWorker,
        mut is_eligible: impl FnMut(JobId, &Resources) -> bool,
    ) -> Vec<Place> {
        let mut heads = Vec::new();
        for (&job, share) in self.jobs.iter().filter(|(_, share)| share.len > 0) {
            let had =
                share.had_by(now + Duration::from_micros(ADVANCE_US)) + share.handicap(next_worker(job));
            let eligible = share.heads().filter(|(needs, _)| is_eligible(job, needs));
            heads.extend(eligible.map(|(_, place)| ((Reverse(place.rank.0.priority), had), place)));
        }
        heads.sort_unstable();
        heads.into_iter().map(|(_, place)| place).collect()
    }

    /// The attempt that a job would start next, and what it needs.
    pub fn head_of(&self, job: JobId) -> Option<(&Resources, Place)> {
        self.jobs.get(&job)?.heads().min_by_key(|(_, place)| *place)
    }

    /// The first attempt behind this one, in the same line, that has a lower rank.
    pub fn next_rank(&self, place: Place, template: &Template) -> Option<Place> {
        let mut lines = self.jobs.get(&template.job.id)?.lines.iter();
        let (_, line) = lines.find(|(needs, _)| *needs == template.needs)?;
        line.range(Place { arrival: u64::MAX, ..place }..).next().map(|(place, _)| *place)
    }

    /// This attempt and those behind it in its line, each with the time at which it joined.
    pub fn line_from(&self, place: Place, template: &Template) -> impl Iterator<Item = (Place, Time)> {
        let lines = self.jobs.get(&template.job.id).into_iter().flat_map(|share| &share.lines);
        let line = lines.filter(|(needs, _)| *needs == template.needs);
        line.flat_map(move |(_, line)| line.range(place..)).map(|(&place, &since)| (place, since))
    }

    pub fn jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn has_any(&self, mut is_wanted: impl FnMut(JobId, &Resources) -> bool) -> bool {
        self.jobs.iter().any(|(&job, share)| share.heads().any(|(needs, _)| is_wanted(job, needs)))
    }

    /// Whether another job should have the next CPU that this one frees.
    ///
    /// Changing a CPU's job wakes another worker, which a busy kernel often puts behind a running one while the freed CPU
    /// idles. So a job may get a little ahead of the one that would go next, unless that has only just arrived. And only
    /// the job that is furthest ahead yields at once, since one CPU is usually enough.
    ///
    /// `is_at_cap` tells the accounts that could not use another account's CPU.
    pub fn must_yield(
        &self,
        job: JobId,
        now: Time,
        next_worker: impl Fn(JobId) -> NextWorker,
        is_at_cap: impl Fn(&str) -> bool,
    ) -> bool {
        let Some(own) = self.jobs.get(&job).filter(|own| own.len < self.len) else { return false };
        let is_waiting = |it: &Share| {
            it.len > 0 && (!is_at_cap(&it.terms.account) || it.terms.account == own.terms.account)
        };
        if self.jobs.values().any(|other| other.terms.priority > own.terms.priority && is_waiting(other)) {
            return true;
        }
        let (had, lead) = (own.had_by(now), u128::from(ALLOWED_LEAD_US * UNIT));
        let others = || self.peers(own.terms.priority).filter(|(id, _)| **id != job);
        let is_furthest_ahead = others().all(|(_, other)| other.running_cpu == 0 || other.had_by(now) <= had);
        let grace = if is_furthest_ahead { 0 } else { lead };
        let due = |(&id, other): (&JobId, &Share)| {
            let turn = if other.handicap(next_worker(id)) > 0 { other.turn() } else { 0 };
            (other.had_by(now) + turn, other.has_just_arrived)
        };
        let next = others().filter(|(_, other)| is_waiting(other)).map(due).min_by_key(|(due, _)| *due);
        next.is_some_and(|(due, has_just_arrived)| {
            had >= due + grace + if has_just_arrived { 0 } else { lead }
        })
    }

    /// Whether the job runs nothing here, and has had no more than another job of its priority.
    pub fn is_behind(&self, job: JobId, other: JobId, now: Time) -> bool {
        self.jobs.get(&job).zip(self.jobs.get(&other)).is_some_and(|(own, other)| {
            own.running_cpu == 0
                && own.terms.priority == other.terms.priority
                && own.had_by(now) <= other.had_by(now) + u128::from(ALLOWED_LEAD_US * UNIT)
        })
    }

    /// Every attempt with its needs and when it joined, each line from its back.
    pub fn backwards(&self) -> impl Iterator<Item = (&Resources, SlotId, Time)> {
        let lines = self.jobs.values().flat_map(|share| &share.lines);
        lines.flat_map(|(needs, line)| {
            line.iter().rev().map(move |(place, &since)| (needs, place.slot, since))
        })
    }

    pub fn start_charging(&mut self, job: &Job, cpu: u64, now: Time) {
        let share = self.share(job, now);
        share.running_cpu += cpu;
        share.kept_cpu = share.kept_cpu.saturating_sub(cpu);
        share.has_just_arrived = false;
        let (had, priority) = (share.had, share.terms.priority);
        // It may have gone ahead of jobs that have no worker here, which must not set newcomers back.
        let waiting = self.peers(priority).filter(|(_, share)| share.len > 0).map(|(_, share)| share.had);
        let level = waiting.fold(had, u128::min).max(had.saturating_sub(u128::from(QUANTUM_US * UNIT)));
        let floor = self.floors.entry(priority).or_default();
        *floor = level.max(*floor);
    }

    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    /// A job whose priority changes starts level with its new peers.
    pub fn set_accounts(&mut self, accounts: &Arc<Accounts>, now: Time) {
        self.accounts = accounts.clone();
        for share in self.jobs.values_mut() {
            let terms = accounts.terms(&share.claimant.account, share.claimant.priority);
            if terms.priority != share.terms.priority {
                let floor = self.floors.get(&terms.priority).copied().unwrap_or(0);
                (share.had, share.since, share.owed, share.forgone) = (floor, now, 0, 0);
            }
            share.terms = terms;
        }
    }

    pub fn set_weights(&mut self, weights: &[(JobId, u64)], now: Time) {
        let mean =
            (weights.iter().map(|(_, weight)| weight).sum::<u64>() / weights.len().max(1) as u64).max(1);
        self.weights = weights.iter().map(|&(job, weight)| (job, (weight * UNIT / mean).max(1))).collect();
        self.apply_weights(now);
    }

    /// The head sets no weights for a node that it does not allocate, such as one with a rare resource. An account must get no
    /// more there for having more jobs.
    fn divide_accounts_shares(&mut self, now: Time) {
        let mut totals = BTreeMap::<Arc<str>, u128>::new();
        for Share { claimant, terms, .. } in self.jobs.values() {
            *totals.entry(terms.account.clone()).or_default() += u128::from(claimant.weight.max(1));
        }
        let mut has_changed = false;
        for Share { claimant, terms, own_weight, .. } in self.jobs.values_mut() {
            let part = u128::from(terms.share) * u128::from(claimant.weight) / totals[&terms.account];
            let weight = if totals.len() > 1 { part as u64 } else { claimant.weight }.max(1);
            has_changed |= std::mem::replace(own_weight, weight) != weight;
        }
        if has_changed {
            self.apply_weights(now);
        }
    }

    fn apply_weights(&mut self, now: Time) {
        for (job, share) in &mut self.jobs {
            let weight = self.weights.get(job).copied().unwrap_or(share.own_weight);
            // Its lead stands for so much CPU time. Unless that is rescaled, a job whose weight rises would still wait long.
            let had = share.had_by(now);
            let lead = had.saturating_sub(self.floors.get(&share.terms.priority).copied().unwrap_or(0));
            share.had = had - lead + lead * u128::from(share.weight) / u128::from(weight);
            (share.weight, share.since) = (weight, now);
        }
    }

    pub fn note_start_cost(&mut self, job: JobId, cost: Duration) {
        if let Some(share) = self.jobs.get_mut(&job) {
            share.start_cost = share.start_cost.max(cost);
        }
    }

    pub fn stop_charging(&mut self, job: &Job, cpu: u64, now: Time) {
        let share = self.share(job, now);
        share.running_cpu -= cpu;
        if share.owed > u128::from(ALLOWED_LEAD_US * UNIT) {
            (share.kept_cpu, share.kept_until) = (share.kept_at(now) + cpu, now + ANTICIPATION);
        }
    }

    /// The free CPU that a job must leave for those that have had less, and whose next tasks are on their way.
    ///
    /// Its handicap counts, as in `heads`. Otherwise a job that needs a new worker would take a CPU that it is not due.
    pub fn kept_from(&self, job: JobId, worker: impl Fn() -> NextWorker, now: Time) -> u64 {
        let Some(own) = self.jobs.get(&job) else { return 0 };
        let is_behind = |other: &Share| other.had_by(now) < own.had_by(now) + own.handicap(worker());
        let others = self.peers(own.terms.priority).filter(|(id, _)| **id != job).map(|(_, share)| share);
        others.filter(|it| it.kept_at(now) > 0 && is_behind(it)).map(|it| it.kept_cpu).sum()
    }

    /// When some of that CPU is next given up.
    pub fn kept_until(&self, now: Time) -> Option<Time> {
        self.jobs.values().filter(|it| self.len > 0 && it.kept_at(now) > 0).map(|it| it.kept_until).min()
    }

    pub fn prune(&mut self, now: Time) {
        self.jobs.retain(|_, share| {
            share.lines.retain(|(_, line)| !line.is_empty());
            share.len > 0 || share.running_cpu > 0 || now - share.since < FORGET_AFTER
        });
        self.floors.retain(|&priority, _| {
            priority == 0 || self.jobs.values().any(|it| it.terms.priority == priority)
        });
        self.divide_accounts_shares(now);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How much less the job has had than the one that has had most.
    fn behind(&self, job: JobId, now: Time) -> u128 {
        if self.jobs.len() == 1 {
            return 0;
        }
        let own = &self.jobs[&job];
        let most = self.peers(own.terms.priority).map(|(_, share)| share.had_by(now)).max().unwrap_or(0);
        most - own.had_by(now)
    }

    /// The jobs of one priority. Only their CPU times are compared.
    fn peers(&self, priority: Priority) -> impl Iterator<Item = (&JobId, &Share)> {
        self.jobs.iter().filter(move |(_, share)| share.terms.priority == priority)
    }

    fn floor(&self, priority: Priority) -> u128 {
        self.floors.get(&priority).copied().unwrap_or(0)
    }

    /// The job's share, brought up to date.
    fn share(&mut self, job: &Job, now: Time) -> &mut Share {
        let new = || Share {
            lines: Vec::new(),
            len: 0,
            weight: self.weights.get(&job.id).copied().unwrap_or(job.weight.max(1)),
            own_weight: job.weight.max(1),
            claimant: job.into(),
            terms: self.accounts.terms(&job.account, job.priority),
            running_cpu: 0,
            had: 0,
            owed: 0,
            forgone: 0,
            kept_cpu: 0,
            kept_until: now,
            since: now,
            has_just_arrived: false,
            start_cost: Duration::ZERO,
        };
        let share = self.jobs.entry(job.id).or_insert_with(new);
        (share.had, share.since) = (share.had_by(now), now);
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AttemptId;
    use crate::fixtures::{at_ms, template};

    fn job(driver: u64, weight: u64) -> Arc<Template> {
        template(driver, weight * UNIT, Resources::cpus(1))
    }

    fn place(job: &Template, arrival: u64, depth: u32) -> Place {
        let slot = SlotId { submitter: job.job.id.driver(), attempt: AttemptId(arrival) };
        Place { rank: Reverse(Rank { depth, ..Rank::default() }), arrival, slot }
    }

    /// Runs tasks of 100 ms on one CPU for jobs that always have one waiting, and counts each job's.
    fn serve<const JOBS: usize>(
        queue: &mut Queue,
        jobs: [&Template; JOBS],
        turns: std::ops::Range<u64>,
    ) -> [u64; JOBS] {
        let mut served = [0; JOBS];
        for job in jobs {
            queue.push(place(job, 0, 0), job, at_ms(100 * turns.start));
        }
        for turn in turns {
            let next = queue.heads(at_ms(100 * turn), |_| NextWorker::Idle, |_, _| true)[0];
            let index = jobs.iter().position(|job| job.job.id.driver() == next.slot.submitter).unwrap();
            queue.start_charging(&jobs[index].job, UNIT, at_ms(100 * turn));
            queue.stop_charging(&jobs[index].job, UNIT, at_ms(100 * (turn + 1)));
            served[index] += 1;
        }
        for job in jobs {
            queue.remove(place(job, 0, 0), job);
        }
        served
    }

    #[test]
    fn a_job_yields_at_once_to_one_that_has_just_arrived_but_not_to_one_that_has_had_a_turn() {
        let (mut queue, busy, other) = (Queue::default(), job(1, 1), job(2, 1));
        queue.start_charging(&busy.job, UNIT, at_ms(0));
        queue.push(place(&other, 0, 0), &other, at_ms(10));
        assert!(queue.must_yield(busy.job.id, at_ms(10), |_| NextWorker::Idle, |_| false));
        queue.start_charging(&other.job, UNIT, at_ms(10));
        queue.stop_charging(&other.job, UNIT, at_ms(20));
        assert!(!queue.must_yield(busy.job.id, at_ms(100), |_| NextWorker::Idle, |_| false));
        assert!(queue.must_yield(busy.job.id, at_ms(300), |_| NextWorker::Idle, |_| false));
    }

    #[test]
    fn a_job_gets_another_worker_only_once_it_is_behind_by_more_than_that_costs() {
        let (mut queue, slow, other) = (Queue::default(), job(1, 1), job(2, 1));
        for (job, cpus) in [(&slow, 1), (&other, 2)] {
            queue.start_charging(&job.job, cpus * UNIT, at_ms(0));
            queue.push(place(job, 0, 0), job, at_ms(0));
        }
        let first = |queue: &Queue, ms, worker| queue.heads(at_ms(ms), |_| worker, |_, _| true)[0];
        assert_eq!(first(&queue, 1_000, NextWorker::New), place(&slow, 0, 0));
        queue.note_start_cost(slow.job.id, Duration::from_secs(2));
        assert_eq!(first(&queue, 1_000, NextWorker::Idle), place(&slow, 0, 0));
        for (ms, is_due) in [(7_000, false), (9_000, true)] {
            assert_eq!(first(&queue, ms, NextWorker::New) == place(&slow, 0, 0), is_due);
            assert_eq!(queue.must_yield(other.job.id, at_ms(ms), |_| NextWorker::New, |_| false), is_due);
        }
    }

    #[test]
    fn a_job_that_runs_nothing_waits_for_its_start_to_pay_only_if_it_cannot_keep_its_worker() {
        let (mut queue, slow, other) = (Queue::default(), job(1, 1), job(2, 1));
        queue.start_charging(&other.job, UNIT, at_ms(0));
        [&slow, &other].into_iter().for_each(|job| queue.push(place(job, 0, 0), job, at_ms(0)));
        queue.note_start_cost(slow.job.id, Duration::from_secs(2));
        let first = |worker| queue.heads(at_ms(1_000), |_| worker, |_, _| true)[0];
        assert_eq!(first(NextWorker::New), place(&slow, 0, 0));
        assert_eq!(first(NextWorker::NewForOneTurn), place(&other, 0, 0));
    }

    #[test]
    fn a_job_that_has_waited_keeps_its_cpu_and_its_credit_until_its_next_task_can_come() {
        let (mut queue, long, short) = (Queue::default(), job(1, 1), job(2, 1));
        queue.push(place(&short, 0, 0), &short, at_ms(0));
        queue.start_charging(&long.job, UNIT, at_ms(0));
        queue.push(place(&long, 0, 0), &long, at_ms(0));
        queue.start_charging(&short.job, UNIT, at_ms(5_000));
        queue.remove(place(&short, 0, 0), &short);
        queue.start_charging(&long.job, UNIT, at_ms(5_000));
        queue.stop_charging(&short.job, UNIT, at_ms(5_100));
        assert_eq!(
            [5_101, 5_110].map(|ms| queue.kept_from(long.job.id, || NextWorker::Idle, at_ms(ms))),
            [UNIT, 0]
        );
        assert_eq!(queue.kept_from(short.job.id, || NextWorker::NewForOneTurn, at_ms(5_101)), 0);
        queue.push(place(&short, 1, 0), &short, at_ms(5_101));
        assert!(queue.jobs[&short.job.id].had < queue.floor(0) / 10);
    }

    #[test]
    fn a_cpu_that_is_kept_does_not_go_to_a_job_that_would_have_to_import_first() {
        let (mut queue, long, short, slow) = (Queue::default(), job(1, 1), job(2, 1), job(3, 1));
        [&short, &slow].into_iter().for_each(|job| queue.push(place(job, 0, 0), job, at_ms(0)));
        queue.note_start_cost(slow.job.id, Duration::from_secs(2));
        queue.start_charging(&long.job, UNIT, at_ms(0));
        queue.start_charging(&short.job, UNIT, at_ms(5_000));
        queue.remove(place(&short, 0, 0), &short);
        queue.stop_charging(&short.job, UNIT, at_ms(5_100));
        let kept = |worker| queue.kept_from(slow.job.id, || worker, at_ms(5_101));
        assert_eq!([NextWorker::Idle, NextWorker::NewForOneTurn].map(kept), [0, UNIT]);
    }

    #[test]
    fn jobs_share_by_weight() {
        assert_eq!(serve(&mut Queue::default(), [&job(1, 1), &job(2, 4)], 0..100), [20, 80]);
    }

    #[test]
    fn a_job_gets_no_credit_for_having_been_idle() {
        let (mut queue, early, late) = (Queue::default(), job(1, 1), job(2, 1));
        serve(&mut queue, [&early], 0..100);
        assert_eq!(serve(&mut queue, [&early, &late], 100..120), [10, 10]);
    }

    #[test]
    fn a_job_gets_no_credit_for_having_run_only_a_little() {
        let (mut queue, early, modest) = (Queue::default(), job(1, 1), job(2, 1));
        queue.start_charging(&modest.job, UNIT / 100, at_ms(0));
        serve(&mut queue, [&early], 0..100);
        assert_eq!(serve(&mut queue, [&early, &modest], 100..120), [9, 11]);
    }

    #[test]
    fn the_heads_weights_replace_the_jobs_own() {
        let (mut queue, light, heavy) = (Queue::default(), job(1, 1), job(2, 4));
        queue.set_weights(&[(light.job.id, 3 * UNIT), (heavy.job.id, UNIT)], at_ms(0));
        assert_eq!(serve(&mut queue, [&light, &heavy], 0..100), [75, 25]);
    }

    #[test]
    fn a_job_whose_weight_rises_does_not_go_on_paying_at_the_old_rate() {
        let (mut queue, one, other) = (Queue::default(), job(1, 1), job(2, 1));
        queue.set_weights(&[(one.job.id, UNIT / 1000), (other.job.id, UNIT)], at_ms(0));
        assert_eq!(serve(&mut queue, [&one, &other], 0..10), [1, 9]);
        queue.set_weights(&[], at_ms(1000));
        assert_eq!(serve(&mut queue, [&one, &other], 10..30), [10, 10]);
    }

    #[test]
    fn within_a_job_the_deepest_goes_first_and_then_the_earliest() {
        let (mut queue, job) = (Queue::default(), job(1, 1));
        let in_order = [place(&job, 3, 1), place(&job, 1, 0), place(&job, 2, 0)];
        for place in in_order.into_iter().rev() {
            queue.push(place, &job, at_ms(0));
        }
        for place in in_order {
            assert_eq!(queue.heads(at_ms(0), |_| NextWorker::Idle, |_, _| true), [place]);
            queue.remove(place, &job);
        }
    }

    #[test]
    fn an_attempt_that_cannot_start_blocks_no_other_kind() {
        let (mut queue, large, small) = (Queue::default(), template(1, UNIT, Resources::cpus(8)), job(1, 1));
        queue.push(place(&large, 1, 0), &large, at_ms(0));
        queue.push(place(&small, 2, 0), &small, at_ms(0));
        assert_eq!(
            queue.heads(at_ms(0), |_| NextWorker::Idle, |_, needs| needs.cpu == UNIT),
            [place(&small, 2, 0)]
        );
    }
}
