//! Which values that could be rebuilt are worth a second copy on another node. [`Replication::decide`] is the whole rule.
//!
//! A value's *replay time* is how long it would take to make again from the nearest replicas, along its longest chain of tasks.
//! It is copied when that time, multiplied by the chance that it will be lost, exceeds the cost of the copy.
//! A budget bounds what all of an owner's replicas cost together.

use std::time::Duration;

/// About what a copy costs the nodes: its messages and wake-ups, and then its bytes.
const COPY_US: u64 = 200;
const COPY_BYTES_PER_US: u64 = 1000;

/// Even a job that has lost nothing takes the chance to be one in so many. So a death sets a chain back by a bounded time.
const CALM_ODDS: u64 = 200;

/// A death costs this much anyway, in noticing it and in moving the work.
const NEGLIGIBLE_REPLAY_US: u64 = 300_000;

/// The same chance for a small value that the program holds. A node runs only a few chains at once, but it collects the ends of
/// all those that it has finished, so its death would otherwise undo its whole share of the job.
const HELD_ODDS: u64 = 100;

/// Such a replica stays in memory for as long as the value is held, so a larger value does not count as small.
const HELD_BYTES_LIMIT: u64 = 128 << 10;

/// Replicas cost no more than one part in so many of the time that the owner's tasks have run. That leaves slack over
/// [`CALM_ODDS`], since the neighbours in a stencil do not all fall due at the same step.
const WORK_PER_BUDGET: u64 = 50;

/// The same while nodes are at risk.
const WORK_PER_BUDGET_AT_RISK: u64 = 8;

/// An input that more tasks read is replayed once for all of them. If it counted in their replay times, one costly
/// input would have every cheap result of it replicated.
const FEW_READERS: u32 = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Replication {
    /// The time that tasks have run, less what replicas have used of it.
    unspent_us: u64,
}

/// A task's stored outputs. The loss of any would run it again, so they are judged together.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outputs {
    pub count: u64,
    pub bytes: u64,
    /// The longest replay time of the task's inputs, and its own time.
    pub inputs_us: u32,
    pub own_us: u32,
    /// How many pending tasks read them.
    pub readers: u64,
    /// Whether anything but a pending task holds any of them.
    pub are_held: bool,
    pub age: Duration,
}

/// The replay time that a task takes over from its inputs. Each is given as its own, and how many tasks read it.
pub(crate) fn replay_of_inputs(inputs: impl Iterator<Item = (u32, u32)>) -> u32 {
    inputs.filter(|&(_, readers)| readers <= FEW_READERS).map(|(replay_us, _)| replay_us).max().unwrap_or(0)
}

impl Outputs {
    pub fn replay_us(&self) -> u32 {
        self.inputs_us.saturating_add(self.own_us)
    }

    /// The time that a replica can be expected to save, if their node is lost with this chance in each second.
    fn saving_us(&self, risk_per_s: f64) -> u64 {
        let (inputs_us, replay_us) = (u64::from(self.inputs_us), u64::from(self.replay_us()));
        // The last task of a chain does not count, or every result of a wide map would be copied. Those are rebuilt side by side.
        let chain_us = if self.readers > 0 { replay_us } else { inputs_us };
        let in_chain = chain_us.saturating_sub(NEGLIGIBLE_REPLAY_US) / CALM_ODDS;
        let held = if self.are_held && self.bytes <= HELD_BYTES_LIMIT { inputs_us / HELD_ODDS } else { 0 };
        // Nobody knows how long they will be needed, so that is taken to be as long again. As in the ski rental problem, that costs
        // at most twice what foresight would. Several readers seldom all start at once, and each would wait for the rebuild.
        let least_us = if self.readers > 1 { self.own_us } else { 0 };
        let needed_for = self.age.max(Duration::from_micros(least_us.into()));
        let waits = risk_per_s * needed_for.as_secs_f64() * self.readers.max(1) as f64;
        let at_risk = replay_us as f64 * waits.min(1.0 / WORK_PER_BUDGET_AT_RISK as f64);
        in_chain.max(held).max(at_risk as u64)
    }
}

fn copy_us(count: u64, bytes: u64) -> u64 {
    count * COPY_US + bytes / COPY_BYTES_PER_US
}

impl Replication {
    pub fn on_ran(&mut self, ran_us: u32) {
        self.unspent_us += u64::from(ran_us);
    }

    /// Whether the outputs need a replica, if their node is lost with this chance in each second.
    pub fn decide(outputs: &Outputs, risk_per_s: f64) -> bool {
        outputs.count > 0 && outputs.saving_us(risk_per_s) >= copy_us(outputs.count, outputs.bytes)
    }

    /// Takes the cost of so many copies from the budget. Returns false, and takes nothing, if that has too little.
    pub fn spend(&mut self, count: u64, bytes: u64, risk_per_s: f64) -> bool {
        let work_per_budget = if risk_per_s > 0.0 { WORK_PER_BUDGET_AT_RISK } else { WORK_PER_BUDGET };
        let left = self.unspent_us.checked_sub(work_per_budget * copy_us(count, bytes));
        left.map(|left| self.unspent_us = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cheap_tasks_with_a_costly_history_keep_within_the_budget() {
        let (count, bytes, readers) = (1, 8 << 10, 1);
        let outputs =
            Outputs { count, bytes, readers, inputs_us: 60_000_000, own_us: 1000, ..Outputs::default() };
        let (mut replication, mut replicas) = (Replication::default(), 0);
        for _ in 0..10_000 {
            replication.on_ran(1000);
            replicas += u64::from(Replication::decide(&outputs, 0.0) && replication.spend(count, bytes, 0.0));
        }
        assert_eq!(replicas, 10_000 * 1000 / 50 / copy_us(count, bytes));
    }

    #[test]
    fn a_row_of_a_shuffle_is_copied_at_once_only_while_nodes_are_being_lost() {
        let row = Outputs { count: 60, bytes: 2 << 20, readers: 60, own_us: 2_000_000, ..Outputs::default() };
        let each_minute = |share: f64| Replication::decide(&row, share / 60.0);
        assert_eq!([0.0, 0.001, 0.01, 0.2].map(each_minute), [false, false, true, true]);
    }
}
