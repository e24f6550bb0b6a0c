//! Tasks that wait for the node that has their data, and chains that start ahead of earlier work.

use std::time::Duration;

use tenure_core::BackupRule;
use tenure_sim::Report;
use tenure_sim::plan::Manner::{Plain, Silent};
use tenure_sim::plan::{Fault, Part, Pick, Place, Step, Task};

use crate::script::*;

const NODES: usize = 4;
const BLOCK: u64 = 8 << 20;
const START: f32 = 2.0;

fn anywhere(seconds: f32, size: u64) -> Task {
    Task { backup: BackupRule::IfLate, ..Task::new([sleep(seconds)], vec![value(size, &[])]) }
}

fn get_all(places: std::ops::Range<usize>) -> Step {
    Step::Get(places.map(Pick::At).collect())
}

/// So many tasks of 50 ms read the blocks in turn. On all 8 CPUs, each 160 take a second.
fn pricing(blocks: usize, tasks: usize) -> Script {
    let mut steps = vec![sleep(START)];
    steps.extend(vec![submit(anywhere(0.05, BLOCK), &[], &[]); blocks]);
    steps.extend((0..tasks).map(|task| submit(anywhere(0.05, SMALL), &[task % blocks], &[])));
    steps.push(get_all(blocks..blocks + tasks));
    Script::new(NODES, steps)
}

#[track_caller]
fn took_under(seconds: f32, report: &Report) {
    assert!(report.took.as_secs_f32() - START < seconds, "{:?}\n{}", report.took, report.coverage);
}

#[test]
fn tasks_go_to_their_blocks_and_few_blocks_move() {
    pricing(16, 480).check(|report| {
        took_under(3.6, report);
        saw(report, "download: done", ..2 * 16);
    });
}

#[test]
fn a_block_that_every_task_reads_is_copied_to_every_node() {
    pricing(1, 480).check(|report| took_under(3.6, report));
}

#[test]
fn tasks_do_not_wait_for_a_node_that_has_failed_or_is_slow() {
    let span = Duration::from_secs(60);
    let slow = Fault::Slow { slot: 1, part: Part::Cpu, factor: 300, span };
    for fault in [crash(1, Plain), crash(1, Silent), Fault::Pause(Place::Node(1), span), slow] {
        pricing(16, 480).at(START + 1.0, fault).check(|report| took_under(7.0, report));
    }
}

#[test]
fn overlapping_windows_are_made_and_read_in_stretches() {
    const DAYS: usize = 240;
    const WIDTH: usize = 6;
    let mut steps = vec![sleep(START)];
    steps.extend(vec![submit(anywhere(0.05, BLOCK / 4), &[], &[]); DAYS]);
    let window = |first| submit(anywhere(0.05, SMALL), &Vec::from_iter(first..first + WIDTH), &[]);
    steps.extend((0..DAYS - WIDTH).map(window));
    steps.extend((0..DAYS).map(release));
    steps.push(get_all(DAYS..2 * DAYS - WIDTH));
    Script::new(NODES, steps).check(|report| {
        took_under(3.6, report);
        saw(report, "download: done", ..DAYS as u64);
    });
}

#[test]
fn a_long_chain_that_is_submitted_last_runs_beside_the_earlier_tasks() {
    const CHEAP: usize = 800;
    const LINKS: usize = 40;
    let mut steps = vec![sleep(START)];
    steps.extend(vec![submit(anywhere(0.02, SMALL), &[], &[]); CHEAP + 1]);
    steps.extend((CHEAP..CHEAP + LINKS).map(|last| submit(anywhere(0.05, SMALL), &[last], &[])));
    steps.push(get_all(0..CHEAP + LINKS + 1));
    Script::new(NODES, steps).check(|report| took_under(2.8, report));
}

#[test]
fn a_running_total_does_not_take_its_many_inputs_ahead_of_earlier_tasks() {
    const EARLY: usize = 160;
    let mut steps = vec![sleep(START)];
    steps.extend(vec![submit(anywhere(0.05, SMALL), &[], &[]); EARLY + 1]);
    for total in (EARLY..).step_by(2).take(400) {
        steps.push(submit(anywhere(0.05, SMALL), &[], &[]));
        steps.push(submit(anywhere(0.0, SMALL), &[total, total + 1], &[]));
    }
    steps.push(Step::Peek((0..EARLY).map(Pick::At).collect(), Duration::from_millis(1500)));
    Script::new(NODES, steps).check(|report| saw(report, "get: expired", ..1));
}

/// A job that keeps 16 tasks and a chain going, and meanwhile reads large blocks in three rounds of at most 10 s.
fn busy_reader(mut draw: impl FnMut(usize) -> usize) -> Vec<Step> {
    let mut steps = vec![sleep(START + draw(100) as f32 / 300.0)];
    let flood: Vec<_> = (0..100).flat_map(|at| [submit(anywhere(0.05, SMALL), &[], &[]), get(at)]).collect();
    steps.extend(vec![fork(&[], flood); 16]);
    let mut chain = Vec::new();
    for first in (0..15).map(|at| 16 * at) {
        chain.push(submit(anywhere(0.01, SMALL), &[], &[]));
        chain.extend((first..first + 15).map(|link| submit(anywhere(0.01, SMALL), &[link], &[])));
        chain.push(get(first + 15));
    }
    steps.push(fork(&[], chain));
    for _ in 0..4 {
        let size = [8, 9, 16, 24][draw(4)] << 20;
        steps.push(if draw(10) < 3 { put(size, &[]) } else { submit(anywhere(0.05, size), &[], &[]) });
    }
    for first in [4, 20, 36] {
        for _ in 0..16 {
            let block = draw(4);
            let inputs = if draw(4) == 0 { vec![block, (block + 1 + draw(3)) % 4] } else { vec![block] };
            steps.push(submit(anywhere(0.05, SMALL), &inputs, &[]));
        }
        steps.push(Step::Peek((first..first + 16).map(Pick::At).collect(), Duration::from_secs(10)));
    }
    steps.push(sleep(15.0));
    steps
}

#[test]
fn no_task_of_four_busy_jobs_starves_on_a_sliver_of_a_node() {
    for seed in [27_u64, 3003, 3041] {
        let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
        let mut draw = |below: usize| {
            state ^= state << 13;
            state ^= state >> 7;
            state ^= state << 17;
            (state >> 20) as usize % below
        };
        let mut job = || busy_reader(&mut draw);
        let mut script = Script::new(6, job()).driver(job()).driver(job()).driver(job());
        script.0.seed = seed;
        saw(&passes(&script.0), "get: expired", ..1);
    }
}
