//! Draws programs whose tasks wait for each other, deeply or widely enough to reach the limit on workers.
//!
//! They poll, hold a licence while they wait, and ask for fractions of a CPU. Beside them run tasks that would not end
//! for minutes. Each program would finish in seconds if it had a process for every task.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{BackupRule, Resources, UNIT};

use super::random::{LICENCE, one_of, up_to};
use super::{Contents, Pick, Program, Step, Task};

const LATEST: Pick = Pick::Recent(0);

/// Each is a probability, and is zero for many seeds.
pub(super) struct Nesting {
    polls: f32,
    licences: f32,
    fractions: f32,
}

impl Nesting {
    pub fn new(rng: &mut Rng) -> Self {
        Self {
            polls: one_of(rng, &[0.0, 0.1, 1.0]),
            licences: one_of(rng, &[0.0, 0.0, 0.1, 0.6]),
            fractions: one_of(rng, &[0.0, 0.3, 1.0]),
        }
    }

    /// A driver that starts some neighbours which last this long, runs a nested program, and then cancels them.
    /// Only a job that `is_alone` floods the nodes, since the oracle knows a node's limit and not each job's part of it.
    pub fn driver(&self, rng: &mut Rng, neighbours_last: Duration, is_alone: bool) -> Program {
        let neighbours = rng.usize(..3);
        let mut steps: Vec<_> = (0..neighbours).map(|_| neighbour(rng, neighbours_last)).collect();
        steps.push(Step::Sleep(Duration::from_secs(1)));
        let root = match rng.u8(..2 + u8::from(is_alone)) {
            0 => self.recursion(rng),
            1 => self.tree(rng, 6),
            _ => self.flood(rng),
        };
        steps.extend([submit(root, Vec::new()), Step::Get(vec![LATEST])]);
        let cancel = |place| Step::Cancel { pick: Pick::At(place), force: true, recursive: true };
        steps.extend((0..neighbours).map(cancel));
        steps.into()
    }

    fn recursion(&self, rng: &mut Rng) -> Task {
        let leaf = self.task(rng, Vec::new());
        (0..rng.usize(30..70)).fold(leaf, |child, _| self.parent_of(rng, vec![child]))
    }

    fn tree(&self, rng: &mut Rng, depth: usize) -> Task {
        let children = (0..if depth == 0 { 0 } else { rng.usize(1..=3) }).map(|_| self.tree(rng, depth - 1));
        let children = children.collect();
        self.parent_of(rng, children)
    }

    /// Many siblings wait for a task that can start only after they have.
    fn flood(&self, rng: &mut Rng) -> Task {
        let slow = Task { needs: Resources::default(), ..plain(vec![Step::Sleep(Duration::from_secs(8))]) };
        let gate = Arc::new(self.task(rng, Vec::new()));
        let mut steps = vec![
            submit(slow, Vec::new()),
            Step::Submit { task: gate, inputs: vec![LATEST], carried: Vec::new() },
        ];
        let width = rng.usize(30..90);
        for _ in 0..width {
            let reads = self.read(rng, vec![Pick::At(0)]);
            steps.push(submit(self.task(rng, reads), vec![Pick::At(1)]));
        }
        steps.extend(self.read(rng, (0..width).map(Pick::Recent).collect()));
        self.task(rng, steps)
    }

    fn parent_of(&self, rng: &mut Rng, children: Vec<Task>) -> Task {
        let picks = (0..children.len()).map(Pick::At).collect();
        let submits = children.into_iter().map(|child| submit(child, Vec::new()));
        let steps = submits.chain(self.read(rng, picks)).collect();
        self.task(rng, steps)
    }

    fn read(&self, rng: &mut Rng, picks: Vec<Pick>) -> Vec<Step> {
        let (timeout, pause) = one_of(rng, &[(0, 50), (0, 300), (20, 0), (80, 20)]);
        let (timeout, pause) = (Duration::from_millis(timeout), Duration::from_millis(pause));
        let poll = (rng.f32() < self.polls).then(|| Step::Poll { picks: picks.clone(), timeout, pause });
        poll.into_iter().chain([Step::Get(picks)]).collect()
    }

    fn task(&self, rng: &mut Rng, mut steps: Vec<Step>) -> Task {
        steps.push(Step::Sleep(up_to(rng, Duration::from_millis(100))));
        let mut task = plain(steps);
        if rng.f32() < self.fractions {
            task.needs.cpu = one_of(rng, &[0, UNIT / 10, UNIT / 2]);
        }
        if rng.f32() < self.licences {
            task.needs.named.insert(LICENCE.into(), one_of(rng, &[UNIT / 2, UNIT, 2 * UNIT]));
        }
        task
    }
}

/// A long task, perhaps under others that wait for it. It takes no CPU, so that there is one for every other task.
fn neighbour(rng: &mut Rng, lasts: Duration) -> Step {
    let long = Task { needs: Resources::default(), ..plain(vec![Step::Sleep(lasts)]) };
    let wrap = |child, _| plain(vec![submit(child, Vec::new()), Step::Get(vec![LATEST])]);
    submit((0..one_of(rng, &[0, 2, 45])).fold(long, wrap), Vec::new())
}

fn plain(steps: Vec<Step>) -> Task {
    Task { backup: BackupRule::Never, ..Task::new(steps, vec![Contents { size: 8, inner: Vec::new() }]) }
}

fn submit(task: Task, carried: Vec<Pick>) -> Step {
    Step::Submit { task: Arc::new(task), inputs: Vec::new(), carried }
}
