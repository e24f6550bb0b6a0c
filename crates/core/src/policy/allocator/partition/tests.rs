use super::*;

const PLENTY: u64 = 1 << 30;

fn job(number: u64) -> JobId {
    JobId::of_driver(NodeId(1000 + number))
}

fn fleet(nodes: u64, cpus: u64) -> Partition {
    let mut partition = Partition::default();
    (0..nodes).for_each(|node| partition.add_node(NodeId(node), cpus * UNIT, &Arc::default()));
    partition
}

fn ask(partition: &mut Partition, number: u64, demand: u64) {
    partition.set_ask(job(number), Ask { demand, weight: UNIT });
    partition.rebalance(|_| 0);
}

fn nodes_of(partition: &Partition, number: u64) -> BTreeSet<NodeId> {
    partition.grants_of(job(number)).map(|(node, _)| node).collect()
}

fn share_of(partition: &Partition, number: u64) -> u64 {
    partition.grants_of(job(number)).map(|(_, share)| share).sum()
}

fn occupy(partition: &mut Partition, nodes: impl IntoIterator<Item = NodeId>, number: u64, amount: u64) {
    for node in nodes {
        partition.set_occupied(node, [(job(number), amount)].into_iter());
    }
    partition.rebalance(|_| 0);
}

#[test]
fn a_job_keeps_its_nodes_until_another_wants_them_and_then_gets_the_same_back() {
    let mut partition = fleet(30, 1);
    (0..3).for_each(|number| ask(&mut partition, number, PLENTY));
    let first = nodes_of(&partition, 0);
    (0..3).for_each(|number| partition.set_ask(job(number), Ask { demand: 1, weight: UNIT }));
    partition.rebalance(|_| 0);
    assert_eq!(nodes_of(&partition, 0), first);

    let mut partition = fleet(30, 1);
    (0..3).for_each(|number| partition.set_ask(job(number), Ask { demand: PLENTY, weight: UNIT }));
    partition.rebalance(|_| 0);
    let first = nodes_of(&partition, 0);
    ask(&mut partition, 0, 1);
    assert_eq!(nodes_of(&partition, 0).len(), 1);
    ask(&mut partition, 0, PLENTY);
    assert!(nodes_of(&partition, 0).is_subset(&first) && share_of(&partition, 0) >= 9 * UNIT);
}

#[test]
fn a_newcomer_is_given_the_nodes_that_long_tasks_do_not_occupy() {
    let mut partition = fleet(12, 1);
    ask(&mut partition, 0, 8 * UNIT);
    occupy(&mut partition, (0..8).map(NodeId), 0, UNIT);
    ask(&mut partition, 1, PLENTY);
    ask(&mut partition, 2, PLENTY);
    for number in [1, 2] {
        assert!(nodes_of(&partition, number).iter().all(|node| node.0 >= 8));
        assert!(share_of(&partition, number) > UNIT * 17 / 10);
    }
}

#[test]
fn a_job_whose_long_tasks_exceed_its_share_loses_each_node_as_its_task_ends() {
    let mut partition = fleet(12, 1);
    ask(&mut partition, 0, PLENTY);
    occupy(&mut partition, (0..12).map(NodeId), 0, UNIT);
    ask(&mut partition, 1, PLENTY);
    assert_eq!((share_of(&partition, 0), share_of(&partition, 1)), (0, 0));
    occupy(&mut partition, (0..4).map(NodeId), 0, 0);
    assert!(share_of(&partition, 1) > UNIT * 39 / 10);
    occupy(&mut partition, (4..12).map(NodeId), 0, 0);
    assert!(share_of(&partition, 0).abs_diff(6 * UNIT) < UNIT);
}

#[test]
fn a_job_within_its_share_has_somewhere_to_start_tasks_beside_its_long_ones() {
    for (long_tasks, is_within_share) in [(20, true), (80, false)] {
        let mut partition = fleet(100, 1);
        ask(&mut partition, 1, PLENTY);
        partition.set_ask(job(0), Ask { demand: long_tasks * UNIT, weight: UNIT });
        occupy(&mut partition, (0..long_tasks).map(NodeId), 0, UNIT);
        ask(&mut partition, 0, (long_tasks + 1) * UNIT);
        assert_eq!(nodes_of(&partition, 0).iter().any(|node| node.0 >= long_tasks), is_within_share);
    }
}

#[test]
fn a_newcomer_is_given_its_share_though_every_node_has_only_a_little_to_spare() {
    let mut partition = fleet(100, 1);
    for number in 0..100 {
        partition.set_ask(job(number), Ask { demand: UNIT * 6 / 10, weight: UNIT });
    }
    partition.rebalance(|_| 0);
    ask(&mut partition, 100, PLENTY);
    assert!(share_of(&partition, 100) >= 36 * UNIT, "{}", share_of(&partition, 100));
}

#[test]
fn whatever_happens_the_sums_agree_and_every_job_ends_near_its_target() {
    for seed in 0..200 {
        let mut state = seed * 2 + 1_u64;
        let mut random = |below: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) % below
        };
        let mut partition = Partition::default();
        for _ in 0..300 {
            let (node, job) = (NodeId(random(24)), job(random(12)));
            match random(10) {
                0..3 => partition.add_node(
                    node,
                    (1 + random(8)) * UNIT,
                    &(node.0 % (1 + seed % 4)).to_string().into(),
                ),
                3 => partition.remove_node(node),
                4 => partition.remove_job(job),
                5 => _ = partition.set_occupied(node, [(job, random(4) * UNIT)].into_iter()),
                _ => partition.set_ask(job, Ask { demand: 1 + random(40 * UNIT), weight: 1 + random(4) }),
            }
            partition.rebalance(|_| 0);
            check(&partition, seed);
        }
    }
}

fn check(partition: &Partition, seed: u64) {
    for host in partition.hosts.values() {
        assert_eq!(host.free + host.grants.iter().map(|grant| grant.held).sum::<u64>(), host.capacity);
        assert!(
            host.grants.iter().all(|it| it.expiring <= it.occupied && it.occupied <= it.held && it.held > 0)
        );
    }
    let is_overbooked = partition.claims.values().map(|claim| claim.target).sum::<u64>() > partition.capacity;
    for (&job, claim) in &partition.claims {
        let grants = || claim.nodes.iter().map(|node| partition.hosts[node].grant_of(job));
        assert_eq!(claim.held, grants().map(|grant| grant.held).sum::<u64>());
        assert_eq!(claim.occupied, grants().map(|grant| grant.occupied).sum::<u64>());
        assert!(is_overbooked || claim.held >= claim.target * 7 / 10, "seed {seed}: {claim:?}");
    }
}

#[test]
fn a_job_is_given_another_node_for_one_that_it_has_excluded_and_other_jobs_may_have_that() {
    let mut partition = fleet(2, 1);
    ask(&mut partition, 0, 1);
    let first = nodes_of(&partition, 0);
    partition.set_excluded(first.iter().map(|&node| (job(0), node)).collect());
    ask(&mut partition, 0, PLENTY);
    assert_eq!(share_of(&partition, 0), UNIT);
    assert!(nodes_of(&partition, 0).is_disjoint(&first));
    ask(&mut partition, 1, PLENTY);
    assert_eq!(nodes_of(&partition, 1), first);
}

#[test]
fn a_job_that_has_lost_its_part_of_a_node_to_long_tasks_keeps_its_place_there() {
    let mut partition = fleet(1, 8);
    (0..2).for_each(|number| ask(&mut partition, number, 8 * UNIT));
    for long_tasks in [7, 8] {
        occupy(&mut partition, [NodeId(0)], 0, long_tasks * UNIT);
        assert!(share_of(&partition, 1).abs_diff(4 * UNIT) < UNIT / 4);
        let weights: Vec<_> = partition.weights_on(NodeId(0)).collect();
        assert!(weights.len() == 2 && weights[0].1.abs_diff(weights[1].1) < UNIT / 4, "{weights:?}");
    }
    partition.remove_job(job(1));
    assert_eq!(partition.weights_on(NodeId(0)).count(), 1);
}

#[test]
#[should_panic(expected = "19999")] // K96
fn a_job_that_is_left_a_sliver_of_a_node_still_gets_turns_there() {
    let mut partition = fleet(1, 2);
    (0..2).for_each(|number| ask(&mut partition, number, PLENTY));
    for (number, held) in [(0, 1), (1, 2 * UNIT - 1)] {
        partition.set(NodeId(0), Grant { held, ..Grant::none(job(number)) });
    }
    let weights: BTreeMap<_, _> = partition.weights_on(NodeId(0)).collect();
    assert!(16 * weights[&job(0)] >= weights[&job(1)], "{weights:?}");
    assert_eq!(share_of(&partition, 0), 1);
}

#[test]
fn a_busy_job_gives_up_a_sliver_unless_it_has_nowhere_else_to_start_tasks() {
    for occupied in [0, 2 * UNIT] {
        let mut partition = fleet(2, 2);
        (0..2).for_each(|number| partition.set_ask(job(number), Ask { demand: PLENTY, weight: UNIT }));
        partition.set(NodeId(0), Grant { held: 2 * UNIT, occupied, ..Grant::none(job(0)) });
        for (number, held) in [(0, 1), (1, 2 * UNIT - 1)] {
            partition.set(NodeId(1), Grant { held, ..Grant::none(job(number)) });
        }
        partition.rebalance(|_| 0);
        assert_eq!(nodes_of(&partition, 0).contains(&NodeId(1)), occupied > 0);
        check(&partition, 0);
    }
}

#[test]
fn a_job_leaves_its_site_only_while_that_has_no_room() {
    let (mut partition, names) = (Partition::default(), ["a", "b", "c"].map(Arc::<str>::from));
    (0..30).for_each(|node| partition.add_node(NodeId(node), UNIT, &names[node as usize / 10]));
    let mut ask_from_b = |number, cpus| {
        partition.set_ask(job(number), Ask { demand: cpus * UNIT, weight: UNIT });
        partition.set_drivers_site(job(number), names[1].clone());
        partition.rebalance(|_| 0);
        let nodes = nodes_of(&partition, number);
        let [a, b, c] = [0, 1, 2].map(|site| nodes.iter().filter(|node| node.0 / 10 == site).count());
        (b, a.max(c), a.min(c))
    };
    assert_eq!(ask_from_b(0, 7), (10, 0, 0));
    assert_eq!(ask_from_b(1, 3), (3, 0, 0), "the first job's spare nodes count as room");
    assert_eq!(ask_from_b(0, 15), (7, 8, 0));
    assert_eq!(ask_from_b(0, 100), (7, 10, 10));
    assert_eq!(ask_from_b(0, 3), (6, 0, 0));
}
