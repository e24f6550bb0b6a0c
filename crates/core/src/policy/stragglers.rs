//! What becomes of the times of a submitter's attempts: they fill the table, decide on backup attempts, and count
//! against nodes.
//!
//! One long attempt says nothing against its node. Each that is late or loses to its backup earns the node strikes, and
//! each that is on time takes one off. A node with many is degraded, or excluded if the last was for a loss.

use std::collections::BTreeMap;
use std::time::Duration;

use super::backups::{BackupPlan, Backups, Watched};
use super::fleet::Fleet;
use super::health::Reason;
use super::lanes::Turn;
use super::task_times::{TaskTimes, Timing};
use crate::{AttemptId, Exit, NodeId, Outcome, Output, Time};

const LATE_STRIKES: u8 = 2;
const VERY_LATE_STRIKES: u8 = 4;
const SLOW_AT_STRIKES: u8 = 8;
const STRIKES_LIMIT: u8 = 16;

/// A slow node gets little work with which to show that it has recovered, so its strikes expire.
const STRIKES_LAST: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Stragglers {
    pub times: TaskTimes,
    pub backups: Backups,
    /// Only the nodes that have some, each with when that last changed.
    strikes: BTreeMap<NodeId, (u8, Time)>,
}

impl Stragglers {
    /// Returns the backup that was racing this attempt, if there is one. It should be stopped.
    pub fn on_ended(
        &mut self,
        node: NodeId,
        turn: Turn,
        outcome: &Outcome,
        fleet: &mut Fleet,
        now: Time,
    ) -> Option<(NodeId, AttemptId)> {
        // The task is not at fault, and its backup may be the only attempt that is running.
        if matches!(
            outcome,
            Outcome::HandedBack
                | Outcome::Evicted
                | Outcome::InputMissing
                | Outcome::NoRoom(_)
                | Outcome::WorkerDied(Exit::SIGSTOP)
        ) {
            self.on_lost(turn.id, now);
            return None;
        }
        let watched = self.backups.unwatch(turn.id, &mut self.times, now);
        let Outcome::Returned { ref outputs, ran_us, took_us, .. } = *outcome else {
            let has_run = matches!(
                outcome,
                Outcome::Raised { .. } | Outcome::WorkerDied(_) | Outcome::Unconfinable { .. }
            );
            self.backups.on_failed(turn.id, has_run, &mut self.times, now);
            return watched?.sent_backup();
        };
        // Two slow nodes must not excuse each other.
        let is_sample = self.strikes(node) < SLOW_AT_STRIKES / 2;
        let times = self.times.entry(turn.function, turn.job);
        let timing = took_us.map(|took_us| times.judge(node, Duration::from_micros(took_us.into()), now));
        times.record_output(outputs.iter().map(Output::stored_bytes).sum());
        times.longest = times.longest.max(Duration::from_micros(ran_us.into()));
        if is_sample {
            times.record(node, ran_us.into());
        }
        if is_sample && timing.is_none() {
            times.record_cold(watched.map_or(Duration::from_micros(ran_us.into()), |it| now - it.since));
        }
        // A silence has counted against the node already, and does not show that it is slow.
        self.count(node, timing.filter(|_| !turn.met_silence).unwrap_or(Timing::Unclear), fleet, now);
        let Some(loser) = self.backups.on_won(turn.id) else { return watched?.sent_backup() };
        self.on_lost_race(&loser, node, fleet, now);
        None
    }

    /// An attempt has run for long, or is on a slow node. A task that has not asked for backups is watched only if it may
    /// show that its node is slow, which is so if every CPU there has such a task, and they are at least two.
    pub fn watch(&mut self, attempt: Watched, fleet: &mut Fleet, now: Time) {
        let Some(runner) = fleet.runner(attempt.node).filter(|it| !attempt.is_eager && !it.is_lagging())
        else {
            return self.backups.watch(attempt);
        };
        let is_very_late = |it: &Watched| {
            self.times.get(it.function).is_some_and(|times| {
                let start = if it.is_cold { 2 * times.longest_cold() } else { Duration::ZERO };
                times.timing(it.node, (now - it.since).saturating_sub(start), now) == Timing::VeryLate
            })
        };
        if !is_very_late(&attempt) {
            return;
        }
        self.backups.watch(attempt);
        let late = || self.backups.on(attempt.node).filter(|it| is_very_late(it));
        if late().count() >= 2 && late().map(|it| it.cpu).sum::<u64>() >= runner.share() {
            self.strikes.insert(attempt.node, (self.strikes(attempt.node).max(SLOW_AT_STRIKES), now));
            fleet.observe(attempt.node, Reason::Slow, now);
        }
    }

    pub fn review(&mut self, fleet: &Fleet, has_idle_cpu: bool, now: Time) -> BackupPlan {
        self.backups.review(&mut self.times, fleet, has_idle_cpu, now)
    }

    /// A runner will never end this attempt. A backup that it has elsewhere goes on, as an ordinary attempt.
    pub fn on_lost(&mut self, attempt: AttemptId, now: Time) {
        self.backups.on_failed(attempt, false, &mut self.times, now);
        self.backups.forget(attempt);
    }

    pub fn expire(&mut self, now: Time) {
        self.strikes.retain(|_, (_, since)| now - *since < STRIKES_LAST);
    }

    pub fn forgive_all(&mut self) {
        self.strikes.clear();
    }

    fn on_lost_race(&mut self, loser: &Watched, winner: NodeId, fleet: &mut Fleet, now: Time) {
        if let Some(limit) = loser.limit(&self.times, fleet).filter(|_| loser.is_cold) {
            fleet.update(loser.node, |runner| runner.slowest_start = runner.slowest_start.max(limit));
        }
        // If the node went on finishing other tasks, the fault was this one's worker's.
        let late_after = self.times.get(loser.function).and_then(|times| times.late_after(loser.node));
        let was_late = loser.since + late_after.unwrap_or_default();
        if winner == loser.node || fleet.runner(loser.node).is_none_or(|runner| runner.returned_at > was_late)
        {
            return;
        }
        self.count(loser.node, Timing::VeryLate, fleet, now);
        let has_room = fleet.all_with(Reason::LosesToBackups).count() < fleet.most_laggards();
        if self.strikes(loser.node) >= SLOW_AT_STRIKES && has_room {
            fleet.observe(loser.node, Reason::LosesToBackups, now);
        }
    }

    pub fn strikes(&self, node: NodeId) -> u8 {
        self.strikes.get(&node).map_or(0, |(strikes, _)| *strikes)
    }

    fn count(&mut self, node: NodeId, timing: Timing, fleet: &mut Fleet, now: Time) {
        let strikes = match (timing, self.strikes(node)) {
            (Timing::Unclear, _) | (Timing::OnTime, 0) => return,
            (Timing::OnTime, before) => before - 1,
            (Timing::Late, before) => STRIKES_LIMIT.min(before + LATE_STRIKES),
            (Timing::VeryLate, before) => STRIKES_LIMIT.min(before + VERY_LATE_STRIKES),
        };
        match strikes {
            0 => self.strikes.remove(&node),
            _ => self.strikes.insert(node, (strikes, now)),
        };
        if strikes >= SLOW_AT_STRIKES {
            fleet.observe(node, Reason::Slow, now);
        } else {
            fleet.clear(node, Reason::Slow);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at_ms, profile};

    const NODE: NodeId = NodeId(1);

    /// A fleet whose only node has ended attempts with these timings, one each second.
    fn after(timings: &[Timing]) -> Fleet {
        let (mut stragglers, mut fleet) = (Stragglers::default(), Fleet::new(NodeId(0)));
        fleet.add(NODE, &profile(1), false);
        for (second, &timing) in (0..).zip(timings) {
            stragglers.count(NODE, timing, &mut fleet, at_ms(second * 1000));
        }
        fleet
    }

    #[test]
    fn one_long_attempt_says_nothing_against_a_node_but_a_run_of_them_does() {
        assert!(!after(&[Timing::VeryLate]).has(NODE, Reason::Slow));
        assert!(after(&[Timing::Late; 8]).has(NODE, Reason::Slow));
    }

    #[test]
    fn a_slow_node_recovers_by_being_on_time_or_by_waiting() {
        let on_time_again = [&[Timing::Late; 8][..], &[Timing::OnTime; 16]].concat();
        assert!(!after(&on_time_again).has(NODE, Reason::Slow));
        let mut fleet = after(&[Timing::Late; 8]);
        fleet.expire_findings(at_ms(8000) + STRIKES_LAST);
        assert!(!fleet.has(NODE, Reason::Slow));
    }
}
