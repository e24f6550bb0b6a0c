//! Adds threads that create, name, call, pass on and kill actors to a random plan.
//!
//! No program can deadlock by its own fault. A method waits only if every actor runs many calls at once, a named actor needs no
//! input, and an actor's own calls need none.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{ActorName, BackupRule, CARRIED_BYTES, INLINE_BYTES, Killing, Resources};

use super::random::{one_of, up_to};
use super::{Contents, Duty, Fault, Manner, Nature, Pick, Place, Plan, Step, Task};

/// How many tasks and calls may lie between a driver and a step.
const MAX_DEPTH: u32 = 3;

const LATEST: Pick = Pick::Recent(0);

impl Plan {
    /// The same cluster and faults as the seed's own plan, and a few more. One in three keeps that plan's programs too.
    pub fn with_actors(seed: u64) -> Self {
        Self::add_actors(Self::from_seed(seed), &mut Rng::with_seed(!seed))
    }

    pub(super) fn add_actors(mut plan: Self, rng: &mut Rng) -> Self {
        let (workload, keeps_programs) = (Workload::new(rng), rng.u8(..3) == 0);
        for program in plan.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            let threads = (0..rng.usize(1..=2)).map(|_| Step::Fork(Vec::new(), workload.thread(rng).into()));
            *program = threads.chain(program.iter().filter(|_| keeps_programs).cloned()).collect();
        }
        for _ in 0..one_of(rng, &[0, 1, 2, 4]) {
            let fault = any_fault(rng, plan.nodes.len());
            plan.faults.push((up_to(rng, workload.span), fault));
        }
        if rng.u8(..3) == 0 {
            plan.add_late_calls(rng, &workload);
        }
        plan
    }

    /// Cuts one node off from most others for longer than a lease, while tasks that will run again are making calls.
    fn add_late_calls(&mut self, rng: &mut Rng, workload: &Workload) {
        let program = self.nodes[0].driver.as_mut().expect("the drivers have the first slots");
        *program =
            [&[Step::Fork(Vec::new(), workload.steady_callers(rng).into())], &program[..]].concat().into();
        let (at, from) = (Duration::from_millis(rng.u64(3_000..6_000)), rng.usize(1..self.nodes.len()));
        for slot in 0..self.nodes.len() {
            let (span, from) = (Duration::from_secs(rng.u64(24..45)), Some(Place::Node(from)));
            self.faults.push((at, Fault::Cut { from, to: Some(Place::Node(slot)), span }));
        }
        if rng.bool() {
            let span = Duration::from_secs(50);
            self.faults.push((at, Fault::Pause(Place::Head, span)));
        }
    }
}

fn any_fault(rng: &mut Rng, nodes: usize) -> Fault {
    let (slot, other) = (rng.usize(..nodes), rng.usize(..nodes));
    let longest = Duration::from_secs(one_of(rng, &[4, 40, 70]));
    let span = up_to(rng, longest);
    match rng.u8(..6) {
        0 => Fault::CrashWorker(slot),
        1 => Fault::CrashNode {
            slot,
            manner: one_of(rng, &[Manner::Plain, Manner::Silent]),
            restart_after: span / 8,
        },
        2 => Fault::Pause(Place::Node(slot), span),
        3 => Fault::Pause(Place::Head, span),
        _ => Fault::Cut { from: Some(Place::Node(slot)), to: Some(Place::Node(other)), span },
    }
}

/// Where a step is taken.
#[derive(Clone, Copy)]
struct Setting {
    depth: u32,
    is_actor: bool,
}

/// Each `f32` is a probability, and is zero for many seeds.
struct Workload {
    names: f32,
    kills: f32,
    failures: f32,
    nested_handles: f32,
    /// Of the calls: those whose handles are dropped at once.
    unread_calls: f32,
    /// Of the tasks and the methods: those that take steps of their own.
    nested_steps: f32,
    concurrency: u32,
    call_time: Duration,
    span: Duration,
}

impl Workload {
    fn new(rng: &mut Rng) -> Self {
        Self {
            names: one_of(rng, &[0.0, 0.2, 0.8]),
            kills: one_of(rng, &[0.0, 0.0, 0.04]),
            failures: one_of(rng, &[0.0, 0.05, 0.3]),
            nested_handles: one_of(rng, &[0.0, 0.1, 0.5]),
            unread_calls: one_of(rng, &[0.0, 0.3, 0.7]),
            nested_steps: one_of(rng, &[0.2, 0.5]),
            concurrency: one_of(rng, &[1, 1_000]),
            call_time: Duration::from_millis(one_of(rng, &[0, 20, 1_500])),
            span: Duration::from_secs(one_of(rng, &[3, 15, 40])),
        }
    }

    fn thread(&self, rng: &mut Rng) -> Vec<Step> {
        let (setting, length) = (Setting { depth: 0, is_actor: false }, rng.u32(4..25));
        let mut steps = self.create(rng, setting);
        for _ in 0..length {
            steps.extend(self.steps(rng, setting));
            steps.push(Step::Sleep(up_to(rng, self.span * 2 / length)));
        }
        steps.extend((0..4).map(|back| Step::Get(vec![Pick::Recent(back)])));
        steps
    }

    /// Tasks that call one actor for several seconds, themselves or through children. An actor's constructor may submit them.
    fn steady_callers(&self, rng: &mut Rng) -> Vec<Step> {
        let (actor, leaf) = (Pick::Actor(0), Setting { depth: MAX_DEPTH, is_actor: true });
        let submit = |task| Step::Submit { task: Arc::new(task), inputs: Vec::new(), carried: vec![actor] };
        let mut steps =
            vec![Step::Sleep(Duration::from_millis(2_500)), submit(self.life(None, None, Vec::new()))];
        for _ in 0..rng.usize(2..5) {
            let mut calls = Vec::new();
            for _ in 0..rng.usize(4..12) {
                calls.extend([
                    self.call(rng, actor, leaf),
                    Step::Drop(LATEST),
                    Step::Sleep(Duration::from_millis(500)),
                ]);
            }
            let mut task = Task { spread: true, ..Task::new(calls, vec![self.contents(rng)]) };
            for _ in 0..rng.usize(..3) {
                let outputs = task.outputs.clone();
                task = Task { spread: true, ..Task::new([submit(task), Step::Get(vec![LATEST])], outputs) };
            }
            if rng.u8(..3) == 0 {
                let holder = vec![
                    submit(self.life(None, None, vec![submit(task)])),
                    Step::Sleep(Duration::from_secs(60)),
                ];
                steps.push(Step::Fork(vec![actor], holder.into()));
            } else {
                steps.push(submit(task));
            }
        }
        steps.extend((0..4).map(|back| Step::Get(vec![Pick::Recent(back)])));
        steps
    }

    fn life(&self, name: Option<ActorName>, max_restarts: Option<u32>, constructor: Vec<Step>) -> Task {
        Task {
            duty: Duty::Life { name, concurrency: self.concurrency },
            needs: Resources::default(),
            max_retries: max_restarts,
            spread: true,
            backup: BackupRule::Never,
            ..Task::new(constructor, vec![Contents { size: 8, inner: Vec::new() }])
        }
    }

    fn steps(&self, rng: &mut Rng, setting: Setting) -> Vec<Step> {
        let may_wait = !setting.is_actor || self.concurrency > 1;
        match rng.u8(..20) {
            _ if rng.f32() < self.kills => {
                vec![Step::Kill(any_actor(rng), one_of(rng, &[Killing::ForGood, Killing::AllowingRestart]))]
            }
            _ if rng.f32() < self.names / 5.0 => vec![Step::Find(any_name(rng))],
            0 | 1 if setting.depth < MAX_DEPTH => self.create(rng, setting),
            2 => vec![Step::Drop(any_actor(rng))],
            3 => vec![Step::Put(self.contents(rng))],
            4 if rng.u8(..4) == 0 => vec![Step::Cancel { pick: LATEST, force: false, recursive: true }],
            5 | 6 if may_wait => vec![Step::Get(vec![Pick::Recent(rng.usize(..3))]), Step::DropViews],
            7..12 if setting.depth < MAX_DEPTH => {
                let mut steps = vec![self.task(rng, setting)];
                steps.extend((may_wait && rng.bool()).then(|| Step::Get(vec![LATEST])));
                steps
            }
            _ => {
                let (actor, mut steps) = (any_actor(rng), Vec::new());
                for _ in 0..rng.usize(1..4) {
                    steps.push(self.call(rng, actor, setting));
                    if rng.f32() < self.unread_calls {
                        steps.push(Step::Drop(LATEST));
                    } else if may_wait && rng.bool() {
                        steps.extend([Step::Get(vec![LATEST]), Step::DropViews]);
                    }
                }
                steps
            }
        }
    }

    fn create(&self, rng: &mut Rng, Setting { depth, .. }: Setting) -> Vec<Step> {
        let name = (rng.f32() < self.names).then(|| any_name(rng));
        let inputs = if name.is_none() { any_input(rng) } else { Vec::new() };
        // A constructor that waited for a call to a named actor could be waiting for itself.
        let mut steps = self.program(rng, Setting { depth: depth + 1, is_actor: true });
        steps.retain(|step| !matches!(step, Step::Get(_)));
        // One that calls itself might crash at each restart.
        let max_restarts = any_limit(rng).or((steps.len() > 1).then_some(4));
        let life = self.life(name.clone(), max_restarts, steps);
        let create = Step::Submit { task: Arc::new(life), inputs, carried: vec![any_actor(rng)] };
        [create].into_iter().chain(name.map(Step::Find)).collect()
    }

    fn call(&self, rng: &mut Rng, actor: Pick, setting: Setting) -> Step {
        let steps = self.program(rng, Setting { depth: setting.depth + 2, is_actor: true });
        let method = Task {
            duty: Duty::Call,
            nature: Nature::Random,
            needs: Resources::default(),
            // One that kills or crashes its own actor, itself or through what it submits, would otherwise never end.
            max_retries: any_limit(rng).or(may_end_an_actor(&steps, false).then_some(4)),
            backup: BackupRule::Never,
            ..Task::new(steps, vec![self.contents(rng)])
        };
        let inputs = if setting.is_actor { Vec::new() } else { any_input(rng) };
        let carried = [actor, any_actor(rng), LATEST];
        let count = if method.steps.len() > 2 { 3 } else { 1 };
        Step::Submit { task: Arc::new(method), inputs, carried: carried[..count].to_vec() }
    }

    fn task(&self, rng: &mut Rng, Setting { depth, .. }: Setting) -> Step {
        let mut steps = self.program(rng, Setting { depth: depth + 1, is_actor: false });
        // Its last act is to wait, so that a fault finds it running after it has made its calls.
        steps.push(Step::Sleep(up_to(rng, self.span / 4)));
        let task =
            Task { retry_exceptions: rng.bool(), spread: true, ..Task::new(steps, vec![self.contents(rng)]) };
        let carried = vec![any_actor(rng), any_actor(rng), LATEST];
        Step::Submit { task: Arc::new(task), inputs: any_input(rng), carried }
    }

    fn program(&self, rng: &mut Rng, setting: Setting) -> Vec<Step> {
        let mut steps =
            vec![Step::Sleep(if rng.u8(..4) == 0 { up_to(rng, self.call_time) } else { Duration::ZERO })];
        let share = if setting.is_actor { self.nested_steps / 2.0 } else { self.nested_steps * 2.0 };
        if setting.depth <= MAX_DEPTH && rng.f32() < share {
            (0..rng.usize(1..=3)).for_each(|_| steps.extend(self.steps(rng, setting)));
        }
        if rng.f32() < if setting.is_actor { self.failures / 5.0 } else { self.failures } {
            let runs = one_of(rng, &[1, 1, 2]);
            steps.push(if rng.bool() { Step::Raise { runs } } else { Step::Crash { runs } });
        }
        steps
    }

    fn contents(&self, rng: &mut Rng) -> Contents {
        let inner =
            (rng.f32() < self.nested_handles).then(|| if rng.bool() { any_actor(rng) } else { LATEST });
        Contents { size: one_of(rng, &[8, 8, INLINE_BYTES, CARRIED_BYTES + 1]), inner: Vec::from_iter(inner) }
    }
}

/// A method's own crash comes only in its first runs. A nested task is new at each retry, so its crash comes again.
fn may_end_an_actor(steps: &[Step], is_nested: bool) -> bool {
    steps.iter().any(|step| match step {
        Step::Kill(..) => true,
        Step::Crash { .. } => is_nested,
        Step::Submit { task, .. } => may_end_an_actor(&task.steps, true),
        _ => false,
    })
}

fn any_actor(rng: &mut Rng) -> Pick {
    Pick::Actor(one_of(rng, &[0, 0, 1, 2]))
}

fn any_input(rng: &mut Rng) -> Vec<Pick> {
    Vec::from_iter((rng.u8(..4) == 0).then(|| Pick::Recent(rng.usize(..3))))
}

fn any_limit(rng: &mut Rng) -> Option<u32> {
    one_of(rng, &[Some(0), Some(0), Some(1), Some(2), None])
}

fn any_name(rng: &mut Rng) -> ActorName {
    ActorName { namespace: rng.bool().then(String::new), name: rng.u8(..2).to_string() }
}
