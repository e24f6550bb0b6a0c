//! The tasks that more machines could start now, as of the members' last heartbeats.

use std::collections::BTreeMap;

use serde::Serialize;
use tenure_core::{JobId, Resources};
use tenure_link::Roster;

use crate::words::Amount;

/// So many tasks with the same needs have all their inputs, and wait for room.
#[derive(Clone, Debug, Serialize)]
pub struct Demand {
    pub tasks: u64,
    /// What each needs.
    pub cpus: Amount,
    pub resources: BTreeMap<String, Amount>,
}

impl Demand {
    /// Tasks beyond an account's cap are left out, since no machine would start them.
    pub(crate) fn of(roster: &Roster) -> Vec<Self> {
        let living = || roster.iter().filter(|(member, _)| member.verdict.is_none());
        let standings: BTreeMap<_, _> = living()
            .filter_map(|(it, usage)| {
                Some((JobId::of_driver(it.peer.incarnation.node), usage.standing.as_ref()?))
            })
            .collect();
        let mut cpu_left = BTreeMap::new();
        for standing in standings.values() {
            if let Some(cap) = standing.cap {
                let left = cpu_left.entry(&standing.account).or_insert(cap);
                *left = left.saturating_sub(standing.cpu);
            }
        }
        let mut by_needs = BTreeMap::<_, u64>::new();
        for backlog in living().flat_map(|(_, usage)| &usage.backlogs) {
            // The tasks of a silent driver do not start.
            let Some(standing) = standings.get(&backlog.job) else { continue };
            let (Resources { cpu, named }, mut tasks) = (&backlog.needs, backlog.tasks);
            if let Some(left) = cpu_left.get_mut(&standing.account).filter(|_| *cpu > 0) {
                tasks = tasks.min(*left / cpu);
                *left -= tasks * cpu;
            }
            let total = by_needs.entry((*cpu, named)).or_default();
            *total = total.saturating_add(tasks);
        }
        let demand = |((cpu, named), tasks): ((u64, &BTreeMap<String, u64>), u64)| {
            let resources = named.iter().map(|(name, &units)| (name.clone(), Amount(units))).collect();
            Self { tasks, cpus: Amount(cpu), resources }
        };
        by_needs.into_iter().filter(|&(_, tasks)| tasks > 0).map(demand).collect()
    }

    pub fn needs(&self) -> Resources {
        resources(self.cpus, &self.resources)
    }
}

pub(crate) fn resources(cpus: Amount, named: &BTreeMap<String, Amount>) -> Resources {
    Resources { cpu: cpus.0, named: named.iter().map(|(name, units)| (name.clone(), units.0)).collect() }
}
