//! How many machines each pool lacks. Waiting tasks are packed onto the machines that are on their way, and then onto new
//! ones, in the pools' order.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tenure_core::Resources;
use tenure_insight::{Amount, Status};

use super::pools::{MEMORY, POOL_RESOURCE, Pool};

pub(super) struct Supply<'a> {
    pub pool: &'a Pool,
    /// Those that are queued or running, as the site counts them.
    pub machines: u64,
    pub may_start: bool,
}

#[derive(Default)]
pub(super) struct Fleet {
    /// Each with how many tasks wait for it.
    needs: Vec<(Resources, u64)>,
    nodes: Vec<Node>,
}

struct Node {
    offer: Resources,
    is_idle: bool,
    is_draining: bool,
}

impl Fleet {
    pub fn of(status: &Status) -> Self {
        let nodes = status.nodes.iter().filter(|it| it.alive && !it.has_driver).map(|it| Node {
            offer: it.offer(),
            is_idle: it.cpus_in_use.0 == 0 && it.resources_in_use.is_empty() && it.attempts_queued == 0,
            is_draining: it.draining.is_some(),
        });
        Self {
            needs: status.demand.iter().map(|it| (it.needs(), it.tasks)).collect(),
            nodes: nodes.collect(),
        }
    }
}

/// One number for each supply.
pub(super) fn lacking(supplies: &[Supply], fleet: &Fleet, troubles: &mut BTreeSet<String>) -> Vec<u64> {
    let (mut coming, mut allowed) = (Vec::new(), Vec::new());
    for &Supply { pool, machines, may_start } in supplies {
        let label = format!("{POOL_RESOURCE}{}", pool.name);
        let own = Vec::from_iter(fleet.nodes.iter().filter(|it| it.offer.named.contains_key(&label)));
        coming.extend((own.len() as u64..machines.min(pool.max)).map(|_| pool.offer.clone()));
        // Otherwise a task that its nodes do not fit would have it started again and again.
        let is_as_described = own.iter().all(|node| node.offer.can_run(&pool.offer));
        troubles.extend((!is_as_described).then(|| {
            format!("a node of the pool {} offers less than the file says, so no more are started", pool.name)
        }));
        // A node that drains takes no task, and may be waiting for a new one to take its results.
        let staying = machines.max(own.len() as u64) - own.iter().filter(|it| it.is_draining).count() as u64;
        allowed.push(if may_start && is_as_described { pool.max.saturating_sub(staying) } else { 0 });
    }
    let (mut lacking, mut waiting) = (vec![0; supplies.len()], Vec::from_iter(&fleet.needs));
    // The special machines that some tasks need may have CPUs to spare for the others.
    waiting.sort_by_key(|(needs, _)| Reverse((special(needs).count(), needs.cpu)));
    for (needs, tasks) in waiting {
        let mut fitting =
            fleet.nodes.iter().filter(|it| !it.is_draining && it.offer.can_run(needs)).peekable();
        let has_node = fitting.peek().is_some();
        // Tasks that leave a node idle are waiting for something else.
        if fitting.any(|it| it.is_idle) {
            continue;
        }
        let mut left = coming.iter_mut().fold(*tasks, |left, room| pack(needs, left, room));
        for (index, Supply { pool, .. }) in
            supplies.iter().enumerate().filter(|(_, it)| suits(it.pool, needs))
        {
            while left > 0 && lacking[index] < allowed[index] {
                let mut room = pool.offer.clone();
                left = pack(needs, left, &mut room);
                lacking[index] += 1;
                coming.push(room);
            }
        }
        if left > 0 && !has_node && !supplies.iter().any(|it| suits(it.pool, needs)) {
            let named = needs.named.iter().map(|(name, &units)| format!(", {name:?} {}", Amount(units)));
            let named = String::from_iter(named);
            troubles.insert(format!("no pool suits the tasks that need CPU {}{named}", Amount(needs.cpu)));
        }
    }
    lacking
}

/// A pool that has GPUs or custom resources is started only for tasks that need one of those, or that name the pool.
fn suits(pool: &Pool, needs: &Resources) -> bool {
    let is_plain = special(&pool.offer).all(|name| name.starts_with(POOL_RESOURCE));
    pool.offer.can_run(needs) && (is_plain || special(needs).next().is_some())
}

fn special(resources: &Resources) -> impl Iterator<Item = &String> {
    resources.named.keys().filter(|name| *name != MEMORY)
}

/// Takes the needs of as many of the tasks as fit out of `room`, and returns how many are left.
fn pack(needs: &Resources, tasks: u64, room: &mut Resources) -> u64 {
    let has = |name| room.named.get(name).copied().unwrap_or(0);
    let amounts = needs.named.iter().map(|(name, &need)| (has(name), need)).chain([(room.cpu, needs.cpu)]);
    let packed = amounts.filter_map(|(has, need)| has.checked_div(need)).fold(tasks, u64::min);
    room.cpu -= packed * needs.cpu;
    for (name, has) in &mut room.named {
        *has -= packed * needs.named.get(name).copied().unwrap_or(0);
    }
    tasks - packed
}

#[cfg(test)]
mod tests {
    use tenure_core::UNIT;

    use super::*;

    fn amounts(cpus: u64, named: &[&str]) -> Resources {
        Resources { cpu: cpus * UNIT, named: named.iter().map(|name| (name.to_string(), UNIT)).collect() }
    }

    fn busy(pool: &str) -> Node {
        Node { offer: amounts(4, &[pool]), is_idle: false, is_draining: false }
    }

    /// Of the pools `gpu`, `spot` and `steady`, which each allow three machines of four CPUs, and have so many.
    fn plan(machines: [u64; 3], needs: &[(Resources, u64)], nodes: Vec<Node>) -> (Vec<u64>, String) {
        let pools = [("gpu", &["GPU"][..]), ("spot", &[]), ("steady", &[])].map(|(name, named)| {
            let offer = amounts(4, &[named, &[&format!("pool:{name}")]].concat());
            Pool { name: name.into(), offer, max: 3, start: String::new(), count: String::new() }
        });
        let supplies =
            [0, 1, 2].map(|it| Supply { pool: &pools[it], machines: machines[it], may_start: true });
        let mut troubles = BTreeSet::new();
        (
            lacking(&supplies, &Fleet { needs: needs.into(), nodes }, &mut troubles),
            String::from_iter(troubles),
        )
    }

    #[test]
    fn pools_fill_in_order_and_a_special_one_only_for_tasks_that_need_it() {
        assert_eq!(plan([0; 3], &[(amounts(1, &[]), 17)], vec![]).0, [0, 3, 2]);
        assert_eq!(plan([0; 3], &[(amounts(1, &[]), u64::MAX)], vec![]).0, [0, 3, 3]);
        assert_eq!(plan([0; 3], &[(amounts(3, &[]), 2)], vec![]).0, [0, 2, 0]);
        assert_eq!(plan([0; 3], &[(amounts(0, &[]), 99)], vec![]).0, [0, 1, 0]);
        assert_eq!(plan([0; 3], &[(amounts(1, &[]), 6), (amounts(1, &["GPU"]), 2)], vec![]).0, [2, 0, 0]);
    }

    #[test]
    fn machines_on_their_way_count_and_those_that_drain_do_not() {
        let twelve = [(amounts(1, &[]), 12)];
        assert_eq!(plan([0, 2, 0], &twelve, vec![]).0, [0, 1, 0]);
        assert_eq!(plan([0, 2, 0], &twelve, vec![busy("pool:spot")]).0, [0, 1, 1]);
        let draining = Node { is_idle: true, is_draining: true, ..busy("pool:spot") };
        assert_eq!(plan([0, 1, 0], &twelve, vec![draining]).0, [0, 3, 0]);
    }

    #[test]
    fn nothing_starts_that_would_not_help() {
        let idle = Node { is_idle: true, ..busy("fixed") };
        assert_eq!(plan([0; 3], &[(amounts(1, &[]), 99)], vec![idle]), (vec![0; 3], String::new()));
        let (lacking, trouble) = plan([0; 3], &[(amounts(5, &[]), 1)], vec![]);
        assert_eq!((lacking, &*trouble), (vec![0; 3], "no pool suits the tasks that need CPU 5"));
        let (lacking, trouble) = plan([1, 0, 0], &[(amounts(1, &["GPU"]), 1)], vec![busy("pool:gpu")]);
        assert!(lacking == [0; 3] && trouble.contains("offers less than the file says"));
    }
}
