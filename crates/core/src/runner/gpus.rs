//! Which of this node's GPUs a task gets.
//!
//! A task needs either whole GPUs, or a fraction of one. **The tasks on one GPU never need more than all of it**, apart from
//! what blocked tasks have lent. CUDA reads its list of devices once, so a worker keeps the GPUs of its first task, and is
//! used again only when those have room.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::pool::Pool;
use super::worker::Worker;
use crate::{GPU, Resources, UNIT};

/// No machine has more. It bounds the search on a node that claims to.
const MOST_GPUS: u64 = 1 << 10;

/// How much of each GPU some workers' tasks have, and how much of them one more task needs.
pub(super) struct GpuLoads {
    offered: u32,
    used: BTreeMap<u32, u64>,
    needed: u64,
}

impl GpuLoads {
    fn has_room(&self, gpu: u32) -> bool {
        self.used.get(&gpu).unwrap_or(&0) + self.needed.min(UNIT) <= UNIT
    }

    /// Whether the task could run on a worker that has these.
    pub fn allow(&self, gpus: &[u32]) -> bool {
        gpus.len() as u64 == self.needed.div_ceil(UNIT) && gpus.iter().all(|&gpu| self.has_room(gpu))
    }

    /// A fraction goes to the fullest GPU that has room, so that the others stay whole.
    pub fn choose(&self) -> Option<Vec<u32>> {
        let mut gpus: Vec<_> = (0..self.offered).filter(|&gpu| self.has_room(gpu)).collect();
        gpus.sort_by_key(|gpu| Reverse(self.used.get(gpu)));
        gpus.truncate(self.needed.div_ceil(UNIT) as usize);
        self.allow(&gpus).then_some(gpus)
    }
}

impl Pool {
    /// Whether a task could have its GPUs if only these workers kept theirs.
    pub fn has_gpus(&self, needs: &Resources, is_counted: impl Fn(&Worker) -> bool) -> bool {
        needs.amount(GPU) == 0 || self.gpu_loads(needs, is_counted).choose().is_some()
    }

    /// The same, for a task whose worker has been given its GPUs already.
    pub fn has_these_gpus(
        &self,
        gpus: &[u32],
        needs: &Resources,
        is_counted: impl Fn(&Worker) -> bool,
    ) -> bool {
        gpus.is_empty() || self.gpu_loads(needs, is_counted).allow(gpus)
    }

    /// The loads that count for a task that fits. It borrows from blocked tasks only if it must.
    pub fn gpu_loads_for(&self, needs: &Resources) -> GpuLoads {
        let is_free = self.has_gpus(needs, |_| true);
        let keeps_from_most = |worker: &Worker| worker.keeps_named_from(crate::Rank::default());
        let spares_actors = self.has_gpus(needs, keeps_from_most);
        self.gpu_loads(needs, |worker| {
            is_free || worker.keeps_named() || (spares_actors && keeps_from_most(worker))
        })
    }

    fn gpu_loads(&self, needs: &Resources, is_counted: impl Fn(&Worker) -> bool) -> GpuLoads {
        let mut loads = GpuLoads { offered: 0, used: BTreeMap::new(), needed: needs.amount(GPU) };
        if loads.needed > 0 {
            loads.offered = self.offer.amount(GPU).div_ceil(UNIT).min(MOST_GPUS) as u32;
            for worker in self.iter().filter(|worker| is_counted(worker)) {
                let Some(grant) = &worker.grant else { continue };
                for &gpu in &worker.environment.gpus {
                    *loads.used.entry(gpu).or_default() += grant.needs.amount(GPU).min(UNIT);
                }
            }
        }
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose(used: &[(u32, u64)], needed: u64) -> Option<Vec<u32>> {
        GpuLoads { offered: 3, used: used.iter().copied().collect(), needed }.choose()
    }

    #[test]
    fn fractions_are_packed_and_never_split() {
        assert_eq!(choose(&[(1, UNIT / 4), (2, UNIT / 2)], UNIT / 2), Some(vec![2]));
        assert_eq!(choose(&[0, 1, 2].map(|gpu| (gpu, UNIT * 6 / 10)), UNIT / 2), None);
    }

    #[test]
    fn whole_gpus_are_not_shared() {
        assert_eq!(choose(&[(1, 1)], 2 * UNIT), Some(vec![0, 2]));
        assert_eq!(choose(&[(0, 1), (1, 1)], 2 * UNIT), None);
    }
}
