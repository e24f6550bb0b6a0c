//! Which values are worth a second copy on another node.
//!
//! A value's *replay time* is how long it would take to make again from the nearest replicas, along its longest
//! chain of tasks. It is replicated once that is far more than the copy would cost. So a node's death sets a chain
//! back by a bounded time, however deep it is. A budget bounds what all of an owner's replicas cost together.
//!
//! A small value that the program holds is replicated sooner. A node runs only a few chains at once, but it collects the ends of all
//! those that it has finished, so its death would otherwise undo its whole share of the job.

/// About what a copy costs the nodes: its messages and wake-ups, and then its bytes.
const COPY_US: u64 = 200;
const COPY_BYTES_PER_US: u64 = 1000;

/// A chain runs for this many times the cost of a copy between one replica and the next.
const WORK_PER_COPY_COST: u64 = 200;

/// And for this long besides. A death costs as much anyway, in noticing it and in moving the work.
const NEGLIGIBLE_REPLAY_US: u64 = 300_000;

/// A value that the program holds is replicated once it has this many times the cost of a copy behind it.
const WORK_PER_HELD_COPY_COST: u64 = 100;

/// Such a replica stays in memory for as long as the value is held, so a larger value gets none.
const HELD_BYTES_LIMIT: u64 = 128 << 10;

/// Replicas cost no more than one part in so many of the time that the owner's tasks have run. That leaves slack over
/// [`WORK_PER_COPY_COST`], since the neighbours in a stencil do not all fall due at the same step.
const WORK_PER_BUDGET: u64 = 50;

/// While nodes are being lost, further replicas cost no more than one part in so many of the tasks' time.
const WORK_PER_INSURANCE: u64 = 8;

/// An input that more tasks read is replayed once for all of them. If it counted in their replay times, one costly
/// input would have every cheap result of it replicated.
const FEW_READERS: u32 = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Replication {
    /// The time that tasks have run, less what replicas have used of it.
    unspent_us: u64,
    /// The same, for the replicas that losses call for.
    uninsured_us: u64,
}

/// A task that has just returned.
pub(crate) struct Replay {
    /// The longest replay time of its inputs.
    pub inputs_us: u32,
    pub own_us: u32,
}

impl Replay {
    /// Each input is given as its replay time and how many tasks read it.
    pub fn new(inputs: impl Iterator<Item = (u32, u32)>, own_us: u32) -> Self {
        let unshared = inputs.filter(|&(_, readers)| readers <= FEW_READERS);
        Self { inputs_us: unshared.map(|(replay_us, _)| replay_us).max().unwrap_or(0), own_us }
    }

    pub fn total_us(&self) -> u32 {
        self.inputs_us.saturating_add(self.own_us)
    }
}

/// A task's stored outputs. The loss of any would run it again, so all are replicated or none.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outputs {
    pub count: u64,
    pub bytes: u64,
    /// Whether a pending task reads any of them.
    pub are_awaited: bool,
    /// Whether anything but a pending task holds any of them.
    pub are_held: bool,
}

impl Outputs {
    pub fn new(count: u64, bytes: u64) -> Self {
        Self { count, bytes, ..Self::default() }
    }

    /// Nobody knows how long a value will be held. So it is copied once the `chance` that it had of being lost until now would
    /// have paid for the copy. As in the ski rental problem, that costs at most twice what foresight would.
    pub fn are_worth_insuring(self, replay_us: u32, chance: f64) -> bool {
        f64::from(replay_us) * chance.min(1.0 / WORK_PER_INSURANCE as f64) >= self.copy_us() as f64
    }

    fn copy_us(self) -> u64 {
        self.count * COPY_US + self.bytes / COPY_BYTES_PER_US
    }
}

impl Replication {
    pub fn on_ran(&mut self, ran_us: u32) {
        self.unspent_us += u64::from(ran_us);
        self.uninsured_us += u64::from(ran_us);
    }

    pub fn can_insure(&self, outputs: Outputs) -> bool {
        self.uninsured_us >= WORK_PER_INSURANCE * outputs.copy_us()
    }

    pub fn on_insuring(&mut self, outputs: Outputs) {
        self.uninsured_us -= WORK_PER_INSURANCE * outputs.copy_us();
    }

    /// The last task of a chain does not count. Otherwise every result of a wide map would be replicated, though those
    /// are rebuilt side by side, in the time of one task.
    pub fn is_due(&self, replay: &Replay, outputs: Outputs) -> bool {
        let replay_us = if outputs.are_awaited { replay.total_us() } else { replay.inputs_us };
        let is_deep = u64::from(replay_us) >= NEGLIGIBLE_REPLAY_US + WORK_PER_COPY_COST * outputs.copy_us();
        let is_dear = u64::from(replay.inputs_us) >= WORK_PER_HELD_COPY_COST * outputs.copy_us();
        outputs.count > 0
            && (is_deep || (outputs.are_held && outputs.bytes <= HELD_BYTES_LIMIT && is_dear))
            && self.unspent_us >= WORK_PER_BUDGET * outputs.copy_us()
    }

    /// Call it only for outputs that are due.
    pub fn on_replicating(&mut self, outputs: Outputs) {
        self.unspent_us -= WORK_PER_BUDGET * outputs.copy_us();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Outputs = Outputs { count: 1, bytes: 8 << 10, are_awaited: true, are_held: false };

    #[test]
    fn cheap_tasks_with_a_costly_history_keep_within_the_budget() {
        let (mut replication, mut replicas) = (Replication::default(), 0);
        for _ in 0..10_000 {
            replication.on_ran(1000);
            if replication.is_due(&Replay { inputs_us: 60_000_000, own_us: 1000 }, SMALL) {
                replication.on_replicating(SMALL);
                replicas += 1;
            }
        }
        assert_eq!(replicas, 10_000 * 1000 / 50 / SMALL.copy_us());
    }
}
