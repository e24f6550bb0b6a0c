//! Jobs that lose node after node, or most of their nodes at once.

use std::time::Duration;

use tenure_sim::Plan;
use tenure_sim::plan::{Fault, Manner, Part, Pick, Step, Task};

use crate::script::*;

const NODES: usize = 10;

fn anywhere(seconds: f32, outputs: usize, size: u64) -> Task {
    Task::new([sleep(seconds)], vec![value(size, &[]); outputs])
}

/// With no losses it takes 20 s.
fn shuffle() -> Script {
    const MAPS: usize = 400;
    const REDUCERS: usize = 2;
    // Each block is too large to be replicated for its replay time alone.
    let maps = (0..MAPS).map(|_| submit(anywhere(1.0, REDUCERS, 2 << 20), &[], &[]));
    let column = |reducer| Vec::from_iter((0..MAPS).map(|map| map * REDUCERS + reducer));
    let reducers = (0..REDUCERS).map(|it| submit(anywhere(0.0, 1, SMALL), &column(it), &[]));
    let totals = Step::Get((0..REDUCERS).map(|it| Pick::At(MAPS * REDUCERS + it)).collect());
    let mut script = Script::new(NODES, Vec::from_iter(maps.chain(reducers).chain([totals])));
    script.0.nodes.iter_mut().for_each(|node| node.store_bytes = 8 << 30);
    script
}

#[test]
fn a_shuffle_ends_though_its_blocks_are_lost_faster_than_they_are_made() {
    for manner in [Manner::Plain, Manner::Silent] {
        let lose =
            |script: Script, turn: usize| script.at(2.0 * turn as f32, crash(1 + 7 * turn % NODES, manner));
        let report = passes(&(1..30).fold(shuffle(), lose).0);
        assert!(report.took < Duration::from_secs(50), "{:?}", report.took);
    }
}

/// Each task reads a block of every task of the round before. With no losses it takes 12 s.
fn exchanges() -> Script {
    const WIDTH: usize = 8;
    const ROUNDS: usize = 6;
    let block = |round, task, part| (round * WIDTH + task) * WIDTH + part;
    let mut steps = Vec::new();
    for (round, part) in (0..ROUNDS).flat_map(|round| (0..WIDTH).map(move |part| (round, part))) {
        let column = Vec::from_iter((0..WIDTH).filter(|_| round > 0).map(|it| block(round - 1, it, part)));
        steps.push(submit(anywhere(2.0, WIDTH, LARGE), &column, &[]));
        steps.extend(column.into_iter().map(release));
    }
    steps.push(Step::Get((0..WIDTH).map(|task| Pick::At(block(ROUNDS - 1, task, 0))).collect()));
    let mut script = Script::new(WIDTH, steps);
    for node in &mut script.0.nodes[1..] {
        (node.resources.cpu, node.store_bytes) = (tenure_core::UNIT, 8 << 30);
    }
    script
}

#[test]
fn rounds_of_exchanges_go_on_from_replicas_while_nodes_are_being_lost() {
    for (manner, limit_s) in [(Manner::Plain, 21), (Manner::Silent, 26)] {
        let lose =
            |script: Script, turn: usize| script.at(4.7 * turn as f32 - 2.0, crash(1 + 7 * turn % 8, manner));
        let report = passes(&(1..7).fold(exchanges(), lose).0);
        assert!(report.took < Duration::from_secs(limit_s), "{:?}", report.took);
    }
}

#[test]
fn a_shuffle_that_loses_nothing_copies_nothing_more() {
    let drain = Fault::Drain { slot: 1, restart_after: Duration::from_secs(1) };
    saw(&passes(&shuffle().at(5.0, drain).0), "message: replicate", ..1);
}

#[test]
fn a_replica_that_is_lost_is_replaced() {
    // The first loss takes only a value that is never read.
    let steps = [submit(leaf(6), &[], &[]), submit(task_on(1, [sleep(0.2)], value(LARGE, &[])), &[], &[])];
    let script = Script::new(6, [&steps[..], &[sleep(30.0), release(0), get(1)]].concat());
    let lose = |script: Script, (turn, slot)| script.at(2.0 + 4.0 * turn as f32, crash(slot, Manner::Plain));
    [6, 1, 2, 3, 4, 5, 6].into_iter().enumerate().fold(script, lose).check(|report| {
        saw(report, "task: run again", ..1);
        saw(report, "message: replicate", 2..=7);
    });
}

const CELLS: usize = 4;
const ROWS: usize = 150;

/// Each cell reads its neighbours, for 15 s in all. The driver reads the last row only after `rest_s` more.
fn stencil(rows: usize, rest_s: f32) -> Script {
    let place = |row: usize, cell: usize| row * CELLS + cell % CELLS;
    let mut steps = Vec::new();
    for row in 0..rows {
        let above = |cell| Some(place(row.checked_sub(1)?, cell));
        for cell in 0..CELLS {
            let inputs = Vec::from_iter((cell..cell + 3).filter_map(above));
            steps.push(submit(anywhere(15.0 / rows as f32, 1, LARGE), &inputs, &[]));
        }
        steps.extend((0..CELLS).filter_map(above).map(release));
    }
    let last = || (0..CELLS).map(|cell| place(rows - 1, cell));
    steps.extend(last().map(finish).chain([sleep(rest_s)]).chain(last().map(get)));
    Script::new(CELLS, steps)
}

#[test]
fn a_coupled_job_that_loses_every_node_goes_on_from_its_restart_point() {
    // In the last, the restart point has long been on the driver's disk.
    for (at, manner) in [(11.0, Manner::Plain), (14.0, Manner::Silent), (70.0, Manner::Plain)] {
        let script = (1..=CELLS).fold(stencil(ROWS, 60.0), |script, slot| script.at(at, crash(slot, manner)));
        saw(&passes(&script.0), "task: run again", ..(CELLS * ROWS / 6) as u64);
    }
}

#[test]
fn restart_points_do_not_hold_up_a_job_whose_driver_has_a_slow_link() {
    let slow = Fault::Slow { slot: 0, part: Part::Link, factor: 1000, span: Duration::from_secs(15) };
    let report = passes(&stencil(ROWS, 0.0).at(0.5, slow).0);
    // They are the last row, and the few that have timed the link.
    saw(&report, "owner's link: copy fetched", CELLS as u64 + 1..=2 * CELLS as u64);
}

#[test]
fn a_coupled_job_keeps_every_promise_under_the_faults_of_random_plans() {
    let plans = (0..).map(Plan::from_seed).filter(|plan| plan.nodes.len() == 1 + CELLS);
    for Plan { seed, faults, pace, .. } in plans.take(timings() as usize) {
        let mut plan = Plan { seed, ..stencil(50, 0.0).0 };
        plan.pace.steps_per_poll = pace.steps_per_poll;
        plan.faults.extend(faults.into_iter().map(|(at, fault)| (at + Duration::from_secs(11), fault)));
        passes(&plan);
    }
}
