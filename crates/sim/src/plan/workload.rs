//! Draws programs from a seed, which first chooses the features that they may use.
//!
//! No program can deadlock by its own fault: a thread waits only for what came before its task or for that
//! task's descendants, and a task that waits needs no named resource.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{BackupRule, CARRIED_BYTES, INLINE_BYTES, UNIT};

use super::random::{LICENCE, one_of, up_to};
use super::{Contents, Harm, Nature, Pick, Program, Step, Task};

/// How many tasks may lie between a driver and a task.
const MAX_DEPTH: u32 = 3;

const LATEST: Pick = Pick::Recent(0);

/// Each is a probability, and is zero for many seeds.
pub(super) struct Workload {
    nested_handles: f32,
    nested_tasks: f32,
    threads: f32,
    names: f32,
    hand_offs: f32,
    cancels: f32,
    failures: f32,
    odd_natures: f32,
    odd_options: f32,
    timeouts: f32,
    leaves: f32,
    /// Of the values that are stored: those that are large.
    large_values: f32,
    inline_values: f32,
    /// Of the picks: those that take the latest handle, which makes chains.
    chains: f32,
    drops: f32,
    reads: f32,
    task_time: Duration,
    span: Duration,
    most_cpu: u64,
    /// So many in four of the deterministic tasks are doubted.
    doubted_quarters: u64,
}

fn chance(rng: &mut Rng, probability: f32) -> bool {
    rng.f32() < probability
}

/// One of four numbers. It draws nothing, so that the rest of each seed's plan stays as it was.
fn quarter(rng: &Rng) -> u64 {
    rng.clone().u64(..) >> 20 & 3
}

impl Workload {
    /// Each driver's program takes about `span`, if nothing holds it up.
    pub fn new(rng: &mut Rng, most_cpu: u64, span: Duration, has_doubts: bool) -> Self {
        Self {
            nested_handles: one_of(rng, &[0.0, 0.2, 0.5, 0.8]),
            nested_tasks: one_of(rng, &[0.0, 0.1, 0.3, 0.5]),
            threads: one_of(rng, &[0.0, 0.0, 0.1, 0.3]),
            names: one_of(rng, &[0.0, 0.0, 0.05, 0.2]),
            hand_offs: one_of(rng, &[0.0, 0.0, 0.05, 0.4]),
            cancels: one_of(rng, &[0.0, 0.0, 0.0, 0.05]),
            failures: one_of(rng, &[0.0, 0.0, 0.02, 0.1]),
            odd_natures: one_of(rng, &[0.0, 0.0, 0.1, 0.4]),
            odd_options: one_of(rng, &[0.0, 0.1, 0.4]),
            timeouts: one_of(rng, &[0.0, 0.1, 0.5]),
            leaves: one_of(rng, &[0.0, 0.0, 0.0, 0.5]),
            large_values: one_of(rng, &[0.0, 0.3, 0.9]),
            inline_values: one_of(rng, &[0.0, 0.3, 0.8]),
            chains: one_of(rng, &[0.2, 0.5, 0.9]),
            drops: one_of(rng, &[0.1, 0.3, 0.45]),
            reads: one_of(rng, &[0.03, 0.15, 0.3]),
            task_time: Duration::from_micros(one_of(rng, &[0, 300, 20_000, 500_000])),
            span,
            most_cpu,
            doubted_quarters: if has_doubts { [1, 3, 1, 3][quarter(rng) as usize] } else { 0 },
        }
    }

    pub fn driver(&self, rng: &mut Rng, length: usize) -> Program {
        let pauses = rng.usize(1..=length.min(20));
        let mut steps = Vec::new();
        for _ in 0..length {
            if chance(rng, self.hand_offs) {
                steps.extend(self.hand_off(rng));
            } else {
                steps.push(self.step(rng, 0));
            }
            if rng.usize(..length) < pauses {
                steps.push(Step::Sleep(up_to(rng, self.span * 2 / pauses as u32)));
            }
        }
        if chance(rng, self.leaves) {
            steps.push(Step::Leave);
        }
        steps.into()
    }

    /// A thread that has one large value read on many nodes at once. Some of the readers are given its handle.
    pub fn broadcast(&self, rng: &mut Rng, after: Duration) -> Step {
        let large = Contents { size: rng.u64(512 << 10..900_000), inner: Vec::new() };
        let spread =
            |steps: Vec<Step>, output| Arc::new(Task { spread: true, ..Task::new(steps, vec![output]) });
        let make = if rng.bool() {
            Step::Put(large)
        } else {
            Step::Submit { task: spread(Vec::new(), large), inputs: Vec::new(), carried: Vec::new() }
        };
        let (mut steps, value) = (vec![make, Step::Sleep(after)], vec![Pick::At(0)]);
        for _ in 0..rng.usize(6..20) {
            let (inputs, carried) =
                if rng.u8(..3) > 0 { (value.clone(), Vec::new()) } else { (Vec::new(), value.clone()) };
            let task = spread(vec![Step::Get(value.clone())], self.contents(rng));
            steps.push(Step::Submit { task, inputs, carried });
        }
        steps.push(Step::Get(self.picks(rng, 4)));
        Step::Fork(Vec::new(), steps.into())
    }

    /// A thread that runs rounds of like tasks, each on the outputs of the round before, and reads the last.
    pub fn rounds(&self, rng: &mut Rng) -> Step {
        let (width, rounds, reach) = (rng.usize(6..16), rng.usize(1..=4), rng.usize(1..=2));
        let output = Contents { size: one_of(rng, &[3_000, 100_000, 600_000]), inner: Vec::new() };
        let takes = Duration::from_millis(one_of(rng, &[5, 100]));
        let row = |round: usize| (0..width).map(move |index| Pick::At(round * width + index));
        let mut steps = vec![Step::Sleep(Duration::from_millis(2500))];
        for round in 0..rounds {
            for index in 0..width {
                let mut task = Task::new([Step::Sleep(takes)], vec![output.clone()]);
                if chance(rng, self.odd_natures) {
                    task.nature = one_of(rng, &[Nature::UnstableBytes, Nature::Random]);
                } else if quarter(rng) < self.doubted_quarters {
                    task.nature = Nature::Doubted;
                }
                let before = round.checked_sub(1).into_iter().flat_map(row);
                let inputs = before.cycle().skip(index).take(reach).collect();
                steps.push(Step::Submit { task: Arc::new(task), inputs, carried: Vec::new() });
            }
            steps.extend(round.checked_sub(1).into_iter().flat_map(row).map(Step::Drop));
        }
        steps.push(Step::Get(row(rounds - 1).collect()));
        Step::Fork(Vec::new(), steps.into())
    }

    /// A thread that has a task pending for 40 s or more without a break, and meanwhile drops the outputs of
    /// earlier ones. It is the driver's, or else a task's. In some, a few tasks are long enough to starve
    /// those behind them.
    pub fn long_job(&self, rng: &mut Rng) -> Step {
        let (longest, has_hogs) = (Duration::from_secs(one_of(rng, &[2, 4])), rng.bool());
        let (mut steps, mut total) = (vec![Step::Put(self.contents(rng))], Duration::ZERO);
        while total < Duration::from_secs(40) {
            let takes = up_to(rng, longest);
            let link = Arc::new(Task::new([Step::Sleep(takes)], vec![self.contents(rng)]));
            let previous = Pick::Recent(1);
            steps.push(Step::Submit { task: link, inputs: vec![LATEST], carried: Vec::new() });
            if has_hogs && rng.u8(..4) == 0 {
                for _ in 0..rng.usize(1..6) {
                    let takes = Duration::from_millis(one_of(rng, &[1, 1, 8_000]));
                    let mut task = Task::new([Step::Sleep(takes)], vec![self.contents(rng)]);
                    if chance(rng, self.odd_options) {
                        self.vary_options(rng, &mut task, false, 0);
                    }
                    let submit =
                        Step::Submit { task: Arc::new(task), inputs: Vec::new(), carried: Vec::new() };
                    steps.extend([submit, Step::Drop(LATEST)]);
                }
            }
            steps.push(Step::Wait { picks: vec![previous], enough: 1, fetch: rng.bool(), timeout: None });
            steps.push(Step::Drop(previous));
            total += takes;
        }
        steps.push(Step::Get(vec![LATEST]));
        if rng.u8(..3) == 0 {
            let task = Arc::new(Task::new(steps, vec![Contents { size: 8, inner: Vec::new() }]));
            steps =
                vec![Step::Submit { task, inputs: Vec::new(), carried: Vec::new() }, Step::Get(vec![LATEST])];
        }
        Step::Fork(Vec::new(), steps.into())
    }

    /// A thread that submits a chain with a poison task in it, and reads every link. A task may do that for it.
    pub fn poison(&self, rng: &mut Rng, harm: Harm, after: Duration) -> Step {
        let output = || vec![Contents { size: 2_000, inner: Vec::new() }];
        let links = one_of(rng, &[1, 1, 3, 8]);
        let (culprit, mut steps) = (rng.usize(..links), Vec::new());
        for link in 0..links {
            let mut work = vec![Step::Sleep(up_to(rng, self.task_time))];
            let after_runs = u32::from(rng.u8(..8) == 0);
            work.extend((link == culprit).then_some(Step::BringDown { harm, after_runs }));
            let task =
                Task { max_retries: one_of(rng, &[None, Some(0), Some(3)]), ..Task::new(work, output()) };
            steps.push(Step::Submit { task: Arc::new(task), inputs: vec![LATEST], carried: Vec::new() });
        }
        steps.extend((0..links).map(|link| Step::Get(vec![Pick::At(link)])));
        if rng.u8(..4) == 0 {
            let task = Arc::new(Task::new(steps, output()));
            steps =
                vec![Step::Submit { task, inputs: Vec::new(), carried: Vec::new() }, Step::Get(vec![LATEST])];
        }
        steps.insert(0, Step::Sleep(after));
        Step::Fork(Vec::new(), steps.into())
    }

    /// A thread that submits chains, one after another or side by side, and keeps few of their handles. Most steps are plain,
    /// and some read one of two shared values. It reads the last results twice, or cancels some of them.
    pub fn stretches(&self, rng: &mut Rng, after: Duration) -> Step {
        let takes = Duration::from_micros(one_of(rng, &[0, 2_000, 30_000, 400_000]));
        let (sizes, oddness) =
            (one_of(rng, &[[8, 8], [8, 3_000], [3_000, 3_000], [3_000, 100_000]]), rng.f32() / 4.0);
        let submit = |rng: &mut Rng, inputs| {
            let task = if chance(rng, oddness) {
                let odd = self.task(rng, 1);
                Task { backup: BackupRule::IfStuck, outputs: odd.outputs[..1].to_vec(), ..odd }
            } else {
                let output = Contents { size: one_of(rng, &sizes), inner: Vec::new() };
                Task::new([Step::Sleep(up_to(rng, takes))], vec![output])
            };
            Step::Submit { task: Arc::new(task), inputs, carried: Vec::new() }
        };
        let mut steps = vec![Step::Sleep(after), Step::Put(self.contents(rng)), submit(rng, Vec::new())];
        let (width, longest) = (one_of(rng, &[1, 1, 3]), one_of(rng, &[4, 12, 12, 80]));
        for _ in 0..rng.usize(1..=4) / width + 1 {
            steps.extend((0..width).map(|_| submit(rng, Vec::new())));
            for _ in 0..rng.usize(1..longest) {
                let mut inputs = vec![Pick::Recent(width - 1)];
                for _ in 0..one_of(rng, &[0, 1, 1, 2]) {
                    inputs.insert(rng.usize(..=inputs.len()), Pick::At(rng.usize(..2)));
                }
                steps.push(submit(rng, inputs));
                steps.extend((rng.u8(..16) > 0).then_some(Step::Drop(Pick::Recent(width))));
            }
        }
        if rng.u8(..4) == 0 {
            let cancel = Step::Cancel { pick: LATEST, force: rng.bool(), recursive: rng.bool() };
            steps.extend([Step::Sleep(up_to(rng, takes * 8)), cancel]);
        }
        for _ in 0..2 {
            steps.extend((0..4).map(|back| Step::Get(vec![Pick::Recent(back)])));
            steps.extend([Step::DropViews, Step::Sleep(up_to(rng, self.span))]);
        }
        Step::Fork(Vec::new(), steps.into())
    }

    /// A thread that submits floods of short calls of one function, so that the later floods are bundled. It drops, reads and cancels some.
    pub fn floods(&self, rng: &mut Rng, after: Duration) -> Step {
        let (small, oddness) =
            (vec![Contents { size: 8, inner: Vec::new() }], one_of(rng, &[0.0, 0.01, 0.05]));
        let submit = |task, inputs| Step::Submit { task: Arc::new(task), inputs, carried: Vec::new() };
        let mut steps = vec![Step::Sleep(after)];
        for count in [8, rng.usize(30..150), rng.usize(30..150)] {
            for _ in 0..count {
                if !chance(rng, oddness) {
                    steps.push(submit(Task::new([], small.clone()), Vec::new()));
                    continue;
                }
                let odd = self.task(rng, 1);
                let odd = Task { backup: BackupRule::IfStuck, outputs: odd.outputs[..1].to_vec(), ..odd };
                steps.push(match rng.u8(..8) {
                    0 => Step::Drop(LATEST),
                    1 => Step::Cancel { pick: self.pick(rng), force: rng.bool(), recursive: rng.bool() },
                    2 => submit(odd, self.picks(rng, 2)),
                    _ => submit(odd, Vec::new()),
                });
            }
            steps.extend((0..4).map(|back| Step::Get(vec![Pick::Recent(2 * back)])));
        }
        Step::Fork(Vec::new(), steps.into())
    }

    /// A thread that has a worker own a result, and then has tasks read it now and again, among other things.
    pub fn loan(&self, rng: &mut Rng) -> Step {
        let submit = |steps: Vec<Step>, output, carried| {
            let task = Arc::new(Task { spread: true, ..Task::new(steps, vec![output]) });
            Step::Submit { task, inputs: Vec::new(), carried }
        };
        let owned = Contents { size: 8, inner: vec![LATEST] };
        let mut steps =
            vec![submit(vec![Step::Put(self.contents(rng))], owned, Vec::new()), Step::Get(vec![LATEST])];
        for _ in 0..rng.usize(2..8) {
            let picks = vec![Pick::At(0)];
            let read = if rng.bool() {
                Step::Get(picks)
            } else {
                Step::Wait { picks, enough: 1, fetch: true, timeout: None }
            };
            let mut reader = vec![Step::Sleep(up_to(rng, self.span)), read];
            reader.extend((0..rng.usize(..4)).map(|_| self.step(rng, 1)));
            steps.push(submit(reader, self.contents(rng), vec![Pick::At(1)]));
            steps.push(Step::Sleep(up_to(rng, self.span / 8)));
        }
        steps.extend((0..4).map(|back| Step::Get(vec![Pick::Recent(back)])));
        Step::Fork(Vec::new(), steps.into())
    }

    /// A history that the driver owns, or else a worker, to whom the latest handle is a borrowed input.
    pub fn history(&self, rng: &mut Rng) -> Vec<Step> {
        let mut steps = self.chain(rng);
        if rng.bool() {
            return steps;
        }
        steps.extend([Step::DropViews, Step::Sleep(up_to(rng, self.span * 2)), Step::Get(vec![LATEST])]);
        let task = Arc::new(Task::new(steps, vec![Contents { size: 8, inner: vec![LATEST] }]));
        let lend = Step::Submit { task, inputs: Vec::new(), carried: vec![LATEST] };
        vec![Step::Put(self.contents(rng)), lend, Step::Drop(Pick::Recent(1))]
    }

    /// Most of its links are dropped, and its values are larger than their recipes, so that those are packed.
    fn chain(&self, rng: &mut Rng) -> Vec<Step> {
        let mut steps = Vec::new();
        for link in 0..rng.usize(4..20) {
            let output = Contents { size: one_of(rng, &[10_000, 40_000, 200_000]), inner: Vec::new() };
            let returns = one_of(rng, &[1, 1, 1, 1, 2]);
            let task = Arc::new(Task { outputs: vec![output; returns], ..self.task(rng, MAX_DEPTH) });
            let inputs = match rng.u8(..6) {
                _ if link == 0 => self.picks(rng, 1),
                0 | 1 => vec![LATEST, Pick::At(0)],
                2 => vec![LATEST, self.pick(rng)],
                _ => vec![LATEST],
            };
            let carried = if rng.u8(..6) == 0 { self.nested(rng) } else { Vec::new() };
            steps.push(Step::Submit { task, inputs, carried });
            let drops = returns - usize::from(link == 0 || rng.u8(..12) == 0);
            steps.extend(vec![Step::Drop(Pick::Recent(1)); drops]);
            if rng.u8(..8) == 0 {
                steps.extend([self.read(rng), Step::DropViews, Step::Sleep(up_to(rng, self.span / 10))]);
            }
        }
        steps
    }

    fn step(&self, rng: &mut Rng, depth: u32) -> Step {
        if chance(rng, self.names) {
            if rng.bool() { Step::Publish(self.pick(rng)) } else { Step::Load(rng.usize(..1000)) }
        } else if chance(rng, self.cancels) {
            Step::Cancel { pick: self.pick(rng), force: rng.bool(), recursive: rng.bool() }
        } else if depth < MAX_DEPTH && chance(rng, self.threads / 4.0) {
            self.fork(rng, depth)
        } else if chance(rng, if depth == 0 { self.reads } else { 0.35 }) {
            self.read(rng)
        } else if chance(rng, self.drops) {
            if rng.u8(..5) == 0 { Step::DropViews } else { Step::Drop(Pick::Recent(rng.usize(..4))) }
        } else if depth >= MAX_DEPTH || rng.u8(..6) == 0 {
            if rng.u8(..20) == 0 { Step::Discard(100_000) } else { Step::Put(self.contents(rng)) }
        } else {
            let inputs = one_of(rng, &[0, 1, 1, 1, 1, 2, 2, 5]);
            let (inputs, carried) = (self.picks(rng, inputs), self.nested(rng));
            Step::Submit { task: Arc::new(self.task(rng, depth + 1)), inputs, carried }
        }
    }

    /// Gives a result away and lets go of it, so that its life depends on the protocol alone.
    fn hand_off(&self, rng: &mut Rng) -> Vec<Step> {
        let (put, pause) = (Step::Put(self.contents(rng)), Step::Sleep(up_to(rng, self.span / 20)));
        match rng.u8(..4) {
            0 => vec![put, Step::Publish(LATEST), pause, Step::Drop(LATEST)],
            1 => vec![Step::Load(0)],
            _ => vec![put, self.relay(rng, 1), Step::Drop(LATEST), Step::Drop(LATEST)],
        }
    }

    /// A task whose thread keeps the latest handle, and later passes it to another such task, or reads it.
    fn relay(&self, rng: &mut Rng, depth: u32) -> Step {
        let steps = if depth < MAX_DEPTH && rng.u8(..4) > 0 {
            vec![Step::Sleep(up_to(rng, self.span / 3)), self.relay(rng, depth + 1)]
        } else {
            vec![Step::Sleep(up_to(rng, Duration::from_secs(25))), Step::Get(vec![LATEST])]
        };
        let task = Task::new([Step::Fork(vec![LATEST], steps.into())], vec![self.contents(rng)]);
        Step::Submit {
            task: Arc::new(Task { spread: true, ..task }),
            inputs: Vec::new(),
            carried: vec![LATEST],
        }
    }

    fn read(&self, rng: &mut Rng) -> Step {
        let count = one_of(rng, &[1, 1, 1, 2, 4]);
        let picks = self.picks(rng, count);
        let longest = Duration::from_millis(one_of(rng, &[0, 5, 500, 12_000]));
        let timeout = chance(rng, self.timeouts).then(|| up_to(rng, longest));
        match timeout {
            _ if rng.u8(..4) == 0 => {
                Step::Wait { picks, enough: rng.usize(1..=count), fetch: rng.bool(), timeout }
            }
            Some(timeout) => Step::Peek(picks, timeout),
            None => Step::Get(picks),
        }
    }

    /// A thread that keeps handles for a while, and then uses them.
    fn fork(&self, rng: &mut Rng, depth: u32) -> Step {
        let longest = one_of(rng, &[self.span / 10, self.span, Duration::from_secs(25)]);
        let mut steps = vec![Step::Sleep(up_to(rng, longest))];
        steps.extend((0..rng.usize(..3)).map(|_| self.step(rng, depth + 1)));
        steps.push(Step::Get(self.picks(rng, 2)));
        Step::Fork(self.picks(rng, 2), steps.into())
    }

    fn task(&self, rng: &mut Rng, depth: u32) -> Task {
        let mut steps = Vec::new();
        if chance(rng, self.nested_tasks) {
            steps.extend((0..rng.usize(1..=5)).map(|_| self.step(rng, depth)));
        }
        if chance(rng, self.nested_handles / 2.0) {
            steps.push(self.read(rng));
        }
        let waits = !steps.is_empty();
        if chance(rng, self.threads) {
            steps.push(self.fork(rng, depth));
        }
        let longest = if rng.u8(..40) == 0 { self.task_time * 30 } else { self.task_time * 2 };
        steps.insert(rng.usize(..=steps.len()), Step::Sleep(up_to(rng, longest)));

        let mut runs = 0;
        if chance(rng, self.failures) {
            runs = one_of(rng, &[1, 2, u32::MAX]);
            let failure = if rng.bool() { Step::Raise { runs } } else { Step::Crash { runs } };
            steps.insert(rng.usize(..=steps.len()), failure);
        }
        let outputs = (0..one_of(rng, &[1, 1, 1, 1, 1, 2, 3])).map(|_| self.contents(rng)).collect();
        let backup = if steps.len() % 2 == 0 { BackupRule::IfStuck } else { BackupRule::IfLate };
        let mut task = Task { backup, ..Task::new(steps, outputs) };
        if chance(rng, self.odd_natures) {
            task.nature = one_of(rng, &[Nature::UnstableBytes, Nature::Random]);
        } else if quarter(rng) < self.doubted_quarters {
            task.nature = Nature::Doubted;
        }
        if chance(rng, self.odd_options) {
            self.vary_options(rng, &mut task, waits, runs);
        }
        task
    }

    fn vary_options(&self, rng: &mut Rng, task: &mut Task, waits: bool, failing_runs: u32) {
        match rng.u8(..8) {
            0 => task.needs.cpu = one_of(rng, &[0, UNIT / 2, self.most_cpu]),
            1 if !waits => drop(task.needs.named.insert(LICENCE.into(), one_of(rng, &[UNIT, 2 * UNIT]))),
            2 => task.max_retries = Some(rng.u32(..2)),
            3 if failing_runs < u32::MAX => task.max_retries = None,
            4 => task.retry_exceptions = true,
            5 => (task.verify, task.backup) = (false, BackupRule::Never),
            6 => task.timeout = Some(up_to(rng, self.task_time * 4)),
            _ => task.spread = true,
        }
    }

    fn contents(&self, rng: &mut Rng) -> Contents {
        let size = if chance(rng, self.inline_values) {
            one_of(rng, &[8, 40, INLINE_BYTES - 1])
        } else if !chance(rng, self.large_values) {
            one_of(rng, &[INLINE_BYTES, 1_500, 3_000])
        } else if rng.u8(..60) == 0 {
            3 << 20
        } else {
            rng.u64(CARRIED_BYTES + 1..700_000)
        };
        Contents { size, inner: if rng.bool() { self.nested(rng) } else { Vec::new() } }
    }

    fn nested(&self, rng: &mut Rng) -> Vec<Pick> {
        let count = if chance(rng, self.nested_handles) { rng.usize(1..=2) } else { 0 };
        self.picks(rng, count)
    }

    fn picks(&self, rng: &mut Rng, count: usize) -> Vec<Pick> {
        (0..count).map(|_| self.pick(rng)).collect()
    }

    fn pick(&self, rng: &mut Rng) -> Pick {
        if chance(rng, self.chains) { LATEST } else { Pick::At(rng.usize(..1000)) }
    }
}
