//! What the priorities leave for each other.
//!
//! Each priority is a *tier*, which divides the nodes by itself. The runners put the higher tier first, so a burst of urgent
//! tasks changes no other job's allocation. Only CPU that the higher tiers keep using is taken out of the lower ones.

use std::collections::BTreeSet;

use super::{Allocator, RunnerUsage, capacity};
use crate::{JobId, NodeId, NodePool, Priority, UNIT};

/// Each tier has a table of all the nodes. If jobs have more priorities than this, the lowest share one.
const MOST_TIERS: usize = 8;

/// The CPU that each tier was using at a runner's last heartbeats, the latest first.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentUse([Vec<(Priority, u64)>; 5]);

impl RecentUse {
    /// What the tiers above this one keep using. The median ignores bursts, and two low readings in a row end it sooner.
    fn above(&self, tier: Priority) -> u64 {
        let sum = |beat: &Vec<(Priority, u64)>| beat.iter().filter(|it| it.0 > tier).map(|it| it.1).sum();
        let mut readings: [u64; 5] = self.0.each_ref().map(sum);
        let lately = readings[0].max(readings[1]);
        readings.sort_unstable();
        readings[2].min(lately)
    }

    fn has_any_below(&self, tier: Priority) -> bool {
        self.0[0].iter().any(|(other, _)| *other < tier)
    }
}

impl RunnerUsage {
    /// How much of the node a tier may divide.
    pub(super) fn capacity_for(&self, (tier, pool): &(Priority, NodePool)) -> u64 {
        let taken = if *pool == NodePool::Workers { 0 } else { self.recent_use.above(*tier) };
        capacity(&self.profile.resources).saturating_sub(taken)
    }
}

impl Allocator {
    /// Records what a runner's jobs are using, and so what it has left for each tier.
    pub(super) fn note_use(&mut self, node: NodeId, running: &[(JobId, u64)]) {
        let by_tier = running.iter().filter_map(|&(job, cpu)| Some((self.claims_of(job).next()?.tier?, cpu)));
        let by_tier = by_tier.collect();
        let Some(runner) = self.runners.get_mut(&node) else { return };
        running.clone_into(&mut runner.running);
        runner.recent_use.0.rotate_right(1);
        runner.recent_use.0[0] = by_tier;
        for (key, partition) in &mut self.pools {
            self.is_stale |= partition.set_capacity(node, runner.capacity_for(key));
        }
    }

    /// Call it before each rebalancing, since jobs may have brought new priorities.
    pub(super) fn limit_tiers(&mut self) {
        let priorities: BTreeSet<_> = self.claims.values().map(|it| it.terms.priority).collect();
        let lowest = priorities.into_iter().nth_back(MOST_TIERS - 1);
        if std::mem::replace(&mut self.lowest_tier, lowest) != lowest {
            self.review_claims();
        }
    }

    /// Takes from each tier the nodes on which it would pre-empt a lower one, as far as other nodes are idle. A
    /// rebalancing then gives it those.
    pub(super) fn avoid_needless_preemption(&mut self) {
        let lowest = self.pools.keys().next().map(|(tier, _)| *tier);
        let upper =
            self.pools.iter_mut().filter(|((tier, pool), _)| Some(*tier) > lowest && *pool == NodePool::Cpu);
        for (&(tier, _), partition) in upper {
            let idle = self.runners.iter().filter(|(_, it)| it.is_idle() && it.idle_cpu >= UNIT);
            let idle_cpu = idle.map(|(&node, it)| it.idle_cpu.min(partition.free_on(node))).sum();
            let is_taken = |it: &RunnerUsage| it.idle_cpu == 0 && it.recent_use.has_any_below(tier);
            self.is_stale |= idle_cpu > 0
                && partition.vacate(idle_cpu, |node| self.runners.get(&node).is_some_and(is_taken));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_use_is_taken_from_a_lower_tier() {
        let above = |tier, readings: [u64; 5]| RecentUse(readings.map(|cpu| vec![(10, cpu)])).above(tier);
        assert_eq!(above(0, [4, 0, 0, 4, 0]), 0);
        assert_eq!(above(0, [0, 4, 4, 3, 4]), 4);
        assert_eq!(above(0, [0, 0, 4, 4, 4]), 0);
        assert_eq!(above(10, [4; 5]), 0);
    }
}
