//! Rebuilds of whole graphs, in stores that their first runs only just fit, and with no disk to spill to.

use std::time::Duration;

use tenure_core::UNIT;
use tenure_sim::plan::Manner::Plain;
use tenure_sim::plan::{Fault, Nature, Pick, Step, Task};

use crate::script::*;

/// Too large to be replicated, or to count as a small output.
const SIZE: u64 = 100 * LARGE;
const LINKS: usize = 16;

const TIMED_OUT: &str = "get: expired";

/// The node crashes at this time, and the driver reads soon after.
const CRASH_AT: f32 = 60.0;

/// How a task is given the results that it reads.
#[derive(Clone, Copy, Debug)]
enum Link {
    Argument,
    InsideArgument,
    InsidePut,
    /// Inside an argument, and passed on to a child that reads it.
    ThroughChild,
}

const ALL_LINKS: [Link; 4] = [Link::Argument, Link::InsideArgument, Link::InsidePut, Link::ThroughChild];

/// Tasks on the first node, in the order in which the driver runs them, each with the earlier ones that it reads.
#[derive(Clone, Default)]
struct Graph(Vec<(Task, Vec<usize>)>);

impl Graph {
    fn add(&mut self, reads: &[usize]) -> usize {
        self.add_task(work(1, if reads.is_empty() { 0.001 } else { 0.1 }), reads)
    }

    fn add_task(&mut self, task: Task, reads: &[usize]) -> usize {
        self.0.push((task, reads.to_vec()));
        self.0.len() - 1
    }

    fn last_reader(&self, task: usize) -> Option<usize> {
        self.0.iter().rposition(|(_, reads)| reads.contains(&task))
    }

    /// How many values exist at once, at most, when the tasks run one at a time.
    fn peak(&self) -> u64 {
        let live = |now| (0..=now).filter(|&it| self.last_reader(it).is_none_or(|last| last >= now)).count();
        (0..self.0.len()).map(live).max().unwrap() as u64
    }

    /// Runs one task at a time, and drops each result after its last reader. Returns the places of those that are left.
    fn first_run(&self, link: Link) -> (Vec<Step>, Vec<usize>) {
        let (mut steps, mut places, mut next) = (Vec::new(), Vec::new(), 0);
        for (index, (task, reads)) in self.0.iter().enumerate() {
            let given: Vec<_> = reads.iter().map(|&read| places[read]).collect();
            let (task, count) = (task.clone(), given.len());
            match link {
                Link::Argument => steps.push(submit(task, &given, &[])),
                Link::InsideArgument => steps.push(submit(after((0..count).map(get), task), &[], &given)),
                Link::InsidePut => {
                    let task = after((0..count).map(get), task);
                    steps.extend([put(SMALL, &given), submit(task, &[next], &[]), release(next)]);
                    next += 1;
                }
                Link::ThroughChild => {
                    let all: Vec<_> = (0..count).collect();
                    let child = submit(
                        task_on(1, (0..count).map(get).collect::<Vec<_>>(), value(SMALL, &[])),
                        &[],
                        &all,
                    );
                    steps.push(submit(after([child, get(count)], task), &[], &given));
                }
            }
            places.push(next);
            steps.push(finish(next));
            next += 1;
            let done = reads.iter().filter(|&&read| self.last_reader(read) == Some(index));
            steps.extend(done.map(|&read| release(places[read])));
            steps.push(sleep(0.3));
        }
        let ends = (0..self.0.len()).filter(|&task| self.last_reader(task).is_none());
        (steps, ends.map(|task| places[task]).collect())
    }

    /// The node has room for the first run, and for this many more values.
    fn lost_and_read(&self, link: Link, spare: u64) -> Script {
        let (steps, ends) = self.first_run(link);
        let read = Step::Get(ends.into_iter().map(Pick::At).collect());
        let script = Script::new(1, [steps, vec![sleep(CRASH_AT + 10.0), read]].concat());
        with_room(script, self.peak() + spare).at(CRASH_AT, crash(1, Plain))
    }

    /// Every task runs once more, and none finds a store full, however its results are linked.
    fn check_rebuild(&self) {
        let tasks = self.0.len() as u64;
        for link in ALL_LINKS {
            self.lost_and_read(link, self.peak() / 3 + 1).check(|report| {
                saw(report, "task: rebuilt", tasks..=tasks);
                saw(report, "task: run again", tasks..=tasks);
                saw(report, "error", ..1);
            });
        }
        // What is made ahead may now have to give way.
        self.lost_and_read(Link::Argument, 0).check(|report| {
            saw(report, "task: run again", tasks..=2 * tasks);
            saw(report, "error", ..1);
        });
    }
}

fn work(slot: usize, seconds: f32) -> Task {
    Task { backup: tenure_core::BackupRule::Never, ..task_on(slot, [sleep(seconds)], value(SIZE, &[])) }
}

fn after(steps: impl IntoIterator<Item = Step>, task: Task) -> Task {
    Task { steps: steps.into_iter().chain(task.steps.iter().cloned()).collect(), ..task }
}

/// A disk's limit ends with the last fault, so this has a harmless one long after the read.
fn with_room(mut script: Script, values: u64) -> Script {
    for node in &mut script.0.nodes[1..] {
        (node.store_bytes, node.disk_bytes) = (values * SIZE + SIZE / 2, 0);
    }
    script.at(400.0, Fault::Reconnect(1))
}

/// Adds a chain whose steps each read a side input, and returns its end.
fn chain(graph: &mut Graph, side: &Task, step: &Task) -> usize {
    let start = graph.add_task(step.clone(), &[]);
    (0..LINKS).fold(start, |state, _| {
        let side = graph.add_task(side.clone(), &[]);
        graph.add_task(step.clone(), &[side, state])
    })
}

#[test]
fn a_chain_with_a_side_input_in_either_position() {
    let mut graph = Graph::default();
    chain(&mut graph, &work(1, 0.001), &work(1, 0.1));
    graph.check_rebuild();
    graph.0.iter_mut().for_each(|(_, reads)| reads.reverse());
    graph.check_rebuild();
}

#[test]
fn a_chain_whose_side_inputs_are_a_quicker_chain() {
    let mut graph = Graph::default();
    let (mut side, mut state) = (graph.add(&[]), graph.add(&[]));
    for _ in 0..LINKS {
        side = graph.add_task(work(1, 0.001), &[side]);
        state = graph.add(&[state, side]);
    }
    graph.check_rebuild();
}

#[test]
fn two_chains_that_share_their_side_inputs() {
    let mut graph = Graph::default();
    let (mut quick, mut slow) = (graph.add(&[]), graph.add(&[]));
    for _ in 0..LINKS {
        let side = graph.add(&[]);
        quick = graph.add_task(work(1, 0.001), &[quick, side]);
        slow = graph.add_task(work(1, 1.5), &[side, slow]);
    }
    graph.check_rebuild();
}

#[test]
fn a_tree() {
    fn tree(graph: &mut Graph, height: u32) -> usize {
        let children: Vec<_> = (0..2).filter(|_| height > 0).map(|_| tree(graph, height - 1)).collect();
        graph.add(&children)
    }
    let mut graph = Graph::default();
    tree(&mut graph, 4);
    graph.check_rebuild();
}

#[test]
fn a_stencil_with_side_inputs() {
    const STRIPS: usize = 4;
    let mut graph = Graph::default();
    let mut row: Vec<_> = (0..STRIPS).map(|_| graph.add(&[])).collect();
    for _ in 0..6 {
        let cell = |strip: usize| {
            let side = graph.add(&[]);
            graph.add(&[&row[strip.saturating_sub(1)..STRIPS.min(strip + 2)], &[side]].concat())
        };
        row = (0..STRIPS).map(cell).collect();
    }
    graph.check_rebuild();
}

#[test]
fn a_chain_of_diamonds() {
    let mut graph = Graph::default();
    let mut top = graph.add(&[]);
    for _ in 0..LINKS / 2 {
        let side = graph.add(&[]);
        let (left, right) = (graph.add(&[side, top]), graph.add(&[top]));
        top = graph.add(&[left, right]);
    }
    graph.check_rebuild();
}

#[test]
fn results_that_share_a_history_and_are_read_one_by_one_do_not_each_replay_it() {
    let mut graph = Graph::default();
    let mut state = graph.add(&[]);
    for _ in 0..LINKS {
        let side = graph.add(&[]);
        state = graph.add(&[side, state]);
        graph.add_task(leaf(1), &[state]);
    }
    let (steps, mut snapshots) = graph.first_run(Link::Argument);
    // Backwards, the states that are wanted last have to last longest.
    for room in [4, 2 * LINKS as u64] {
        let reads = snapshots.iter().map(|&place| get(place));
        let steps: Vec<_> = steps.iter().cloned().chain([sleep(CRASH_AT)]).chain(reads).collect();
        with_room(Script::new(1, steps), room).at(CRASH_AT, crash(1, Plain)).check(|report| {
            saw(report, "task: run again", ..=graph.0.len() as u64);
            saw(report, "error", ..1);
        });
        snapshots.reverse();
    }
}

#[test]
fn a_history_that_was_packed() {
    let mut graph = Graph::default();
    chain(&mut graph, &work(1, 0.001), &work(1, 0.1));
    for link in [Link::Argument, Link::InsideArgument] {
        let mut script = graph.lost_and_read(link, 0);
        script.0.nodes[0].recipe_budget_bytes = 1024;
        script.check(|report| {
            saw(report, "pack: read", 1..);
            saw(report, "task: run again", ..=graph.0.len() as u64);
            saw(report, "error", ..1);
        });
    }
}

#[test]
fn what_was_made_ahead_gives_way_in_a_store_that_is_nearly_full_of_other_values() {
    const OTHERS: usize = 21;
    let mut graph = Graph::default();
    let end = chain(&mut graph, &work(1, 0.001), &work(1, 0.1));
    let others = (1..=OTHERS).flat_map(|index| [submit(work(1, 0.001), &[], &[]), finish(end + index)]);
    let steps = [graph.first_run(Link::Argument).0, vec![sleep(CRASH_AT)], others.collect(), vec![get(end)]];
    with_room(Script::new(1, steps.concat()), 3 + OTHERS as u64).at(CRASH_AT, crash(1, Plain)).check(
        |report| {
            saw(report, "task: rebuilt", graph.0.len() as u64 + 1..=2 * graph.0.len() as u64);
            saw(report, "error", ..1);
        },
    );
}

/// Loses the first node's values. A read of this place that takes longer than so many seconds then times out.
fn read_within(seconds: f32, nodes: usize, steps: Vec<Step>, place: usize) -> Script {
    let read = Step::Peek(vec![Pick::At(place)], Duration::from_secs_f32(seconds));
    Script::new(nodes, [steps, vec![sleep(CRASH_AT + 10.0), read]].concat()).at(CRASH_AT, crash(1, Plain))
}

#[test]
fn a_wide_graph_is_rebuilt_side_by_side_even_if_its_first_run_was_not() {
    let mut graph = Graph::default();
    let leaves: Vec<_> = (0..LINKS).map(|_| graph.add_task(work(1, 1.0), &[])).collect();
    let end = graph.add(&leaves);
    let mut script = read_within(4.0, 1, graph.first_run(Link::Argument).0, end);
    script.0.nodes[1].resources.cpu = 8 * UNIT;
    script.check(|report| saw(report, TIMED_OUT, ..1));
}

#[test]
fn tasks_that_first_ran_side_by_side_do_so_again_in_a_store_with_no_room_to_spare() {
    let leaves: Vec<_> = (0..8).collect();
    let mut steps = vec![submit(work(1, 2.0), &[], &[]); 8];
    steps.push(submit(work(1, 0.1), &leaves, &[]));
    steps.extend(leaves.into_iter().map(release));
    let mut script = with_room(read_within(3.0, 1, steps, 8), 9);
    script.0.nodes[1].resources.cpu = 8 * UNIT;
    script.check(|report| saw(report, TIMED_OUT, ..1));
}

#[test]
fn a_rebuild_whose_node_is_away_neither_holds_up_another_nor_has_its_side_inputs_made() {
    let mut graph = Graph::default();
    let stuck = chain(&mut graph, &work(1, 0.001), &work(2, 0.1));
    let free = chain(&mut graph, &work(1, 0.001), &work(1, 0.1));
    let steps = [graph.first_run(Link::Argument).0, vec![fork(&[stuck], [sleep(CRASH_AT), get(0)])]];
    let away = Fault::CrashNode { slot: 2, manner: Plain, restart_after: Duration::from_secs(100) };
    with_room(read_within(10.0, 2, steps.concat(), free), 5).at(CRASH_AT, away).check(|report| {
        saw(report, "task: run again", graph.0.len() as u64..=graph.0.len() as u64);
        saw(report, TIMED_OUT, ..1);
        saw(report, "error", ..1);
    });
}

/// An older chain, whose first step takes this long to run again, and then a newer one.
fn two_chains(stall_seconds: f32) -> (Graph, [usize; 2]) {
    let mut graph = Graph::default();
    let ends = [(); 2].map(|()| chain(&mut graph, &work(1, 0.001), &work(1, 0.1)));
    graph.0[2].0 = after([stall(1..2, stall_seconds)], work(1, 0.1));
    (graph, ends)
}

#[test]
fn a_rebuild_that_runs_for_long_does_not_hold_up_one_that_shares_nothing_with_it() {
    let (graph, [older, newer]) = two_chains(4.9);
    let steps = [graph.first_run(Link::Argument).0, vec![fork(&[older], [sleep(CRASH_AT + 9.9), get(0)])]];
    read_within(4.7, 1, steps.concat(), newer).check(|report| saw(report, TIMED_OUT, ..1));
}

#[test]
fn going_round_a_running_rebuild_fails_neither_in_a_store_that_fits_only_one() {
    two_chains(4.5).0.lost_and_read(Link::Argument, 0).check(|report| saw(report, "error", ..1));
}

#[test]
fn a_handle_that_is_only_carried_is_not_rebuilt() {
    let unread = submit(Task { nature: Nature::Random, ..leaf(2) }, &[], &[]);
    let carrier = submit(task_on(1, [get(1)], value(LARGE, &[])), &[], &[0, 1]);
    let steps = vec![unread, submit(leaf(1), &[], &[]), finish(0), carrier, release(0), release(1)];
    let away = Fault::CrashNode { slot: 2, manner: Plain, restart_after: Duration::from_secs(100) };
    read_within(1.0, 2, steps, 2).at(CRASH_AT, away).check(|report| {
        saw(report, "task: rebuilt", 2..=2);
        saw(report, TIMED_OUT, ..1);
    });
}

#[test]
fn a_failure_reaches_the_end_of_a_chain_whose_side_inputs_take_longer_than_it_lasts() {
    let mut graph = Graph::default();
    let mut state = graph.add_task(Task { nature: Nature::Random, ..work(1, 0.1) }, &[]);
    for _ in 0..4 {
        let side = graph.add_task(work(1, 12.0), &[]);
        state = graph.add(&[side, state]);
    }
    let mut script = graph.lost_and_read(Link::Argument, 0);
    script.0.nodes[1].resources.cpu = UNIT;
    script.check(|report| {
        saw(report, "error: nondeterministic", 1..);
        saw(report, "task: rebuilt", ..=report.coverage.total("error") * graph.0.len() as u64);
    });
}

#[test]
fn a_chain_that_is_linked_inside_arguments_goes_on_from_its_last_replica() {
    let mut graph = Graph::default();
    let step = task_on(1, [sleep(0.2)], value(LARGE, &[]));
    let start = graph.add_task(step.clone(), &[]);
    let end = (0..LINKS).fold(start, |state, _| graph.add_task(step.clone(), &[state]));
    read_within(1.0, 2, graph.first_run(Link::InsideArgument).0, end).check(|report| {
        saw(report, "message: replicate", 4..);
        saw(report, "task: run again", 1..=3);
    });
}
