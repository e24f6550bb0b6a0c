//! Which running attempts get a backup attempt: a second attempt of the same task, which races the first.
//!
//! An attempt is a *straggler* once it is [late](super::task_times) on a node that is known to be slow. With `backup=True` it also is
//! once it is late by a second anywhere. Times alone cannot tell a frozen worker from a long task, so wrong guesses are limited by a budget.
//!
//! A backup that wins costs nothing, and one that loses has wasted the time that it ran for. Each is expected to last
//! as long as its straggler has so far, and is started if the job's waste would then be at most 2% of its work. Beyond
//! that there is one at a time, for a straggler that has run for far longer than has been wasted. So the budget is
//! exceeded by less than one run of the longest task, and a task that never ends always gets its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use super::fleet::Fleet;
use super::runner_state::RunnerState;
use super::task_times::TaskTimes;
use crate::timing::{FAR_SLOWER, HICCUP, TICK};
use crate::{AttemptId, FunctionId, JobId, Map, NodeId, TaskId, Time};

/// The budget is this fraction of the job's work.
const WORK_PER_WASTE: u32 = 50;

/// Beyond the budget, a straggler must have run this many times as long as has been wasted.
const BEYOND_BUDGET_FACTOR: u32 = 5;

/// A straggler waits this long for an idle CPU. Its backup then queues like any task, or a job that always has more
/// work would never finish it.
const IDLE_CPU_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(super) struct Backups {
    /// The attempts that have run for long, or are on slow nodes.
    watched: BTreeMap<AttemptId, Watched>,
    /// For each backup that has been sent, its straggler.
    stragglers: BTreeMap<AttemptId, AttemptId>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Watched {
    pub id: AttemptId,
    pub node: NodeId,
    pub task: TaskId,
    pub job: JobId,
    pub function: FunctionId,
    /// When it began to run, or went on after being blocked.
    pub since: Time,
    /// See [`RunState::Running`](crate::RunState::Running).
    pub is_cold: bool,
    /// Whether its task has `backup=True`.
    pub is_eager: bool,
    pub cpu: u64,
    /// Its node's [`RunnerState::slowest_start`](super::runner_state::RunnerState::slowest_start) when it was first watched.
    pub slowest_start: Duration,
    pub backup: Backup,
    /// How many backups it has had.
    pub tries: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backup {
    /// It has yet to be a straggler while a CPU is idle.
    NotDue,
    /// It waits only for the budget. The CPU that was idle for it may be busy by then, with work that an earlier backup
    /// has unblocked.
    Due { from: Time },
    /// `sent` is `None` while it waits for a node.
    Started { at: Time, sent: Option<(NodeId, AttemptId)> },
    /// The task's owner wants none.
    Refused,
}

#[derive(Debug, Default)]
pub(crate) struct BackupPlan {
    /// The stragglers that should get one.
    pub start: Vec<Watched>,
    pub stop: Vec<(NodeId, AttemptId)>,
}

/// One job's, during one review.
struct Budget {
    left: Duration,
    /// How long a straggler must have run to get a backup that there is no budget for.
    beyond: Duration,
    /// Whether that one backup is running, or is reserved for a straggler that is ahead in line.
    is_turn_taken: bool,
}

impl Backups {
    pub fn get(&self, id: AttemptId) -> Option<&Watched> {
        self.watched.get(&id)
    }

    pub fn on(&self, node: NodeId) -> impl Iterator<Item = &Watched> {
        self.watched.values().filter(move |it| it.node == node)
    }

    pub fn len(&self) -> usize {
        self.watched.len() + self.stragglers.len()
    }

    /// An attempt that is watched already keeps its backup.
    pub fn watch(&mut self, attempt: Watched) {
        let watched = self.watched.entry(attempt.id).or_insert(attempt);
        (watched.since, watched.is_cold) = (attempt.since, attempt.is_cold);
    }

    /// The attempt has ended, or is no longer running. Its backup, if it has one, has been wasted.
    pub fn unwatch(&mut self, id: AttemptId, times: &mut TaskTimes, now: Time) -> Option<Watched> {
        let watched = self.forget(id)?;
        watched.charge(times, now);
        Some(watched)
    }

    pub fn forget(&mut self, id: AttemptId) -> Option<Watched> {
        let watched = self.watched.remove(&id)?;
        watched.sent_backup().and_then(|(_, backup)| self.stragglers.remove(&backup));
        Some(watched)
    }

    pub fn set(&mut self, id: AttemptId, backup: Backup) {
        let Some(watched) = self.watched.get_mut(&id) else { return };
        watched.backup = backup;
        self.stragglers.extend(watched.sent_backup().map(|(_, backup)| (backup, id)));
    }

    /// An attempt has returned. If it was a backup, this gives the straggler that it has beaten.
    pub fn on_won(&mut self, backup: AttemptId) -> Option<Watched> {
        self.watched.remove(&self.stragglers.remove(&backup)?)
    }

    /// An attempt has ended with no outputs. If it was a backup, its straggler may get another.
    pub fn on_failed(&mut self, backup: AttemptId, has_run: bool, times: &mut TaskTimes, now: Time) {
        let Some(id) = self.stragglers.remove(&backup) else { return };
        let watched = self.watched.get_mut(&id).expect("a backup has a straggler");
        watched.end_backup(has_run, times, now);
    }

    pub fn review(
        &mut self,
        times: &mut TaskTimes,
        fleet: &Fleet,
        has_idle_cpu: bool,
        now: Time,
    ) -> BackupPlan {
        let due = self.find_due(times, fleet, has_idle_cpu, now);
        let stop = self.stop_overruns(|job| due.iter().any(|it| it.job == job), times, fleet, now);
        let (mut plan, mut budgets) = (BackupPlan { start: Vec::new(), stop }, Map::default());
        for straggler in &due {
            budgets.entry(straggler.job).or_insert_with(|| Budget::of(straggler.job, times));
        }
        for running in self.watched.values().filter(|it| matches!(it.backup, Backup::Started { .. })) {
            budgets.entry(running.job).and_modify(|budget| budget.spend(now - running.since));
        }
        for straggler in due {
            let budget = budgets.get_mut(&straggler.job).expect("it was entered above");
            if budget.allows(now - straggler.since) {
                budget.spend(now - straggler.since);
                self.set(straggler.id, Backup::Started { at: now, sent: None });
                plan.start.push(straggler);
            }
            // An older straggler that has had a backup must not take the turn of one that has had none.
            budget.is_turn_taken = true;
        }
        plan
    }

    /// The stragglers that are waiting for a backup, in the order in which they should get one.
    fn find_due(&mut self, times: &TaskTimes, fleet: &Fleet, has_idle_cpu: bool, now: Time) -> Vec<Watched> {
        let patience = if has_idle_cpu { Duration::ZERO } else { IDLE_CPU_PATIENCE };
        let mut due = Vec::new();
        for watched in self.watched.values_mut() {
            let over = watched.limit(times, fleet).and_then(|limit| (now - watched.since).checked_sub(limit));
            if watched.backup == Backup::NotDue && over >= Some(patience) {
                watched.backup = Backup::Due { from: now };
            }
            if over.is_some() && matches!(watched.backup, Backup::Due { from } if from <= now) {
                due.push(*watched);
            }
        }
        due.sort_by_key(|it| (it.tries, it.since));
        due
    }

    /// A backup that has lasted as long as its straggler had is probably of a long task. It goes on only if it is its
    /// job's only backup, and no other straggler is waiting for one.
    fn stop_overruns(
        &mut self,
        has_waiting: impl Fn(JobId) -> bool,
        times: &mut TaskTimes,
        fleet: &Fleet,
        now: Time,
    ) -> Vec<(NodeId, AttemptId)> {
        let mut counts = Map::<JobId, usize>::default();
        for running in self.watched.values().filter(|it| matches!(it.backup, Backup::Started { .. })) {
            *counts.entry(running.job).or_default() += 1;
        }
        let mut stopped = Vec::new();
        for watched in self.watched.values_mut() {
            let Backup::Started { at, sent } = watched.backup else { continue };
            // If the straggler's node has failed, the backup is the only attempt that is running. One that is draining
            // has no `RunnerState`, so its failure would not show.
            if fleet.runner(watched.node).is_none_or(|runner| runner.is_suspect) {
                continue;
            }
            // The backup may need a new worker.
            let start = times.get(watched.function).map_or(Duration::ZERO, |it| it.longest_cold());
            if now - at > (at - watched.since).max(HICCUP + start)
                && (counts[&watched.job] > 1 || has_waiting(watched.job))
            {
                watched.end_backup(sent.is_some(), times, now);
                if let Some((node, backup)) = sent {
                    self.stragglers.remove(&backup);
                    stopped.push((node, backup));
                }
            }
        }
        stopped
    }
}

impl Watched {
    pub fn sent_backup(&self) -> Option<(NodeId, AttemptId)> {
        if let Backup::Started { sent, .. } = self.backup { sent } else { None }
    }

    /// How long it may run before it is a straggler.
    pub(super) fn limit(&self, times: &TaskTimes, fleet: &Fleet) -> Option<Duration> {
        let times = times.get(self.function)?;
        let late_after = times.late_after(self.node)?;
        match (fleet.runner(self.node).is_some_and(RunnerState::is_lagging), self.is_eager) {
            (true, true) => return Some(late_after),
            // Any busy machine may lose a moment, and that is not worth repeating a task that has not asked for it.
            (true, false) => return Some(late_after.max(HICCUP)),
            (false, false) => return None,
            (false, true) => {}
        }
        // Otherwise each new worker could be killed during its imports, and the node would never have a warm one.
        let start =
            if self.is_cold { 2 * times.longest_cold().max(self.slowest_start) } else { Duration::ZERO };
        Some(late_after + HICCUP + start)
    }

    /// A backup that has run and has not won shows that another is unlikely to. One that has not was usually recalled
    /// for a free CPU.
    fn end_backup(&mut self, has_run: bool, times: &mut TaskTimes, now: Time) {
        let pause = if has_run {
            self.charge(times, now);
            FAR_SLOWER * (now - self.since)
        } else {
            TICK * self.tries.saturating_pow(2)
        };
        self.backup = Backup::Due { from: now + pause };
        self.tries += 1;
    }

    fn charge(&self, times: &mut TaskTimes, now: Time) {
        if let Backup::Started { at, sent: Some(_) } = self.backup {
            times.entry(self.function, self.job).waste.add(now - at);
        }
    }
}

impl Budget {
    fn of(job: JobId, times: &TaskTimes) -> Self {
        let (work, waste) = times.work_and_waste(job);
        let allowed = work / WORK_PER_WASTE;
        let beyond = BEYOND_BUDGET_FACTOR * waste.total.saturating_sub(allowed).max(waste.largest);
        Self { left: allowed.saturating_sub(waste.total), beyond, is_turn_taken: false }
    }

    fn allows(&self, cost: Duration) -> bool {
        cost <= self.left || (!self.is_turn_taken && cost > self.beyond)
    }

    fn spend(&mut self, cost: Duration) {
        (self.left, self.is_turn_taken) = (self.left.saturating_sub(cost), true);
    }
}
