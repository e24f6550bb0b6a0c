//! What each job has against what it is entitled to, and why it waits. It is worked out only when somebody asks.

use std::collections::BTreeMap;

use super::Allocator;
use super::max_min::{Ask, capped, shares_by_account};
use crate::{JobId, JobStanding, JobTerms, Map, UNIT, WaitReason};

impl Allocator {
    pub fn standings(&self) -> Map<JobId, JobStanding> {
        let mut running = Map::<JobId, u64>::default();
        for &(job, cpu) in self.runners.values().flat_map(|runner| &runner.running) {
            *running.entry(job).or_default() += cpu;
        }
        let cpu_of = |job: &JobId| running.get(job).copied().unwrap_or(0);
        let mut by_priority = BTreeMap::<_, Vec<_>>::new();
        for (job, (ask, terms)) in self.cpu_asks(|_| true) {
            by_priority.entry(terms.priority).or_default().push((job, ask, terms));
        }
        let all_cpu: u64 = self.runners.values().map(|runner| runner.profile.resources.cpu).sum();
        let (mut standings, mut left) = (Map::default(), all_cpu);
        for peers in by_priority.into_values().rev() {
            let (asks, terms): (Vec<Ask>, Vec<&JobTerms>) = peers.iter().map(|it| (it.1, it.2)).unzip();
            let allowed = capped(&asks, &terms);
            let shares = shares_by_account(&vec![0; asks.len()], left, &allowed, &terms);
            let (taken, used) =
                (shares.iter().sum::<u64>(), peers.iter().map(|it| cpu_of(&it.0)).sum::<u64>());
            for (index, &(job, Ask { demand: wanted, .. }, terms)) in peers.iter().enumerate() {
                let (cpu, entitled, allowed) = (cpu_of(&job), shares[index], allowed[index].demand);
                let (above, beside) = (all_cpu - left, (taken - entitled).max(used - cpu));
                let reason = if allowed < wanted && !is_short(entitled, allowed) {
                    WaitReason::AccountCap
                } else if above.max(beside) < UNIT / 2 {
                    WaitReason::ClusterFull
                } else if above >= beside {
                    WaitReason::HigherPriority
                } else if !is_short(cpu, entitled) {
                    WaitReason::FairShare
                } else if is_short(used, left) {
                    WaitReason::ClusterFull
                } else {
                    WaitReason::LongTasks
                };
                let is_preempted =
                    reason == WaitReason::HigherPriority && is_short(cpu.max(entitled), wanted);
                let is_waiting = is_preempted || self.claims_of(job).any(|it| it.is_waiting());
                let (account, priority, waiting) = (
                    self.accounts.name_of(&terms.account).into(),
                    terms.priority,
                    is_waiting.then_some(reason),
                );
                standings.insert(
                    job,
                    JobStanding { account, priority, cpu, entitled, wanted, cap: terms.cap, waiting },
                );
            }
            left -= taken;
        }
        standings
    }
}

/// Whether the difference is more than the noise of one reading.
fn is_short(has: u64, of: u64) -> bool {
    has + (of / 4).max(UNIT * 3 / 4) <= of
}
