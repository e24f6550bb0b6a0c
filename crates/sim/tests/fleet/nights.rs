//! Many copies of the main job at once, in Zipf sizes, on a fleet where connections, workers and bytes have a cost.
//!
//! It is `acceptance/nights.py` without the desks: chains of steps that each read a shared curve, a barrier, and
//! then one more step for each chain.

use std::sync::Arc;
use std::time::Duration;

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tenure_core::{
    Call, Caller, FunctionId, Job, JobId, NodeId, OwnerId, ProcessId, Request, RequestId, ResultId, Seq,
    SiteId, TaskSeq, Template, TemplateId, Time,
};

use crate::costs::Costs;
use crate::worker::{Program, Run, decode, encode};
use crate::world::World;
use crate::{BEAT, JOINS_PER_BEAT};

const KIB: u64 = 1 << 10;
const CURVES: u64 = 32;
const STRESS_CURVES: usize = 16;
const STRESS_DEPTH: u64 = 40;

/// How many chains a driver submits in a beat.
const CHAINS_PER_BEAT: u64 = 8;

#[derive(Clone, Copy, Debug)]
struct Case {
    jobs: u64,
    nodes: u64,
    cpus: u64,
    scenarios: u64,
    largest_mib: u64,
    /// How many nodes' CPUs share one core. All that takes CPU takes this many times longer.
    slowdown: u32,
    /// All jobs but the largest arrive within this long.
    stagger: Duration,
}

#[derive(Debug)]
struct Figures {
    share_of_limit: f64,
    /// Each of these is for one node, on average.
    links: f64,
    workers_started: f64,
    moved_mib: f64,
    head_messages_per_node_s: f64,
    late_assignments_per_task: f64,
}

const SMALL: Case = Case {
    jobs: 60,
    nodes: 96,
    cpus: 1,
    scenarios: 12_000,
    largest_mib: 32,
    slowdown: 1,
    stagger: Duration::ZERO,
};

const TARGET: Case = Case { jobs: 300, nodes: 2000, scenarios: 110_000, slowdown: 5, ..SMALL };

#[test]
fn what_a_night_costs_a_node_does_not_grow_with_the_number_of_jobs() {
    check(SMALL);
}

#[test]
fn jobs_that_share_nodes_seldom_leave_a_worker_waiting() {
    let figures = measure(Case { jobs: 48, nodes: 8, cpus: 8, scenarios: 8_000, ..SMALL });
    println!("{figures:.2?}");
    assert!(figures.late_assignments_per_task < 0.2, "{figures:?}");
}

#[test]
fn jobs_that_arrive_one_by_one_cost_little_more() {
    check(Case { stagger: Duration::from_secs(10), ..SMALL });
}

#[test]
#[ignore = "takes minutes"]
fn a_night_on_50_nodes() {
    check(Case { nodes: 50, cpus: 8, slowdown: 1, ..TARGET });
}

#[test]
#[ignore = "takes minutes"]
fn a_night_on_400_nodes() {
    check(Case { nodes: 400, slowdown: 1, ..TARGET });
}

#[test]
#[ignore = "takes minutes"]
fn a_night_on_2000_nodes() {
    check(Case { largest_mib: 4, ..TARGET });
}

#[test]
#[ignore = "takes minutes"]
fn a_night_of_arrivals_on_2000_nodes() {
    check(Case { largest_mib: 4, stagger: Duration::from_secs(30), ..TARGET });
}

fn check(case: Case) {
    let figures = measure(case);
    println!("{case:?}: {figures:.2?}");
    assert!(figures.share_of_limit > 0.75, "{figures:?}");
    assert!(figures.workers_started < 16.0 * case.cpus as f64 && figures.links < 100.0, "{figures:?}");
    assert!(figures.moved_mib < (20 * case.largest_mib * case.cpus + 100) as f64, "{figures:?}");
    assert!(figures.head_messages_per_node_s < 8.0, "{figures:?}");
}

fn measure(case: Case) -> Figures {
    let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    world.network.costs = Costs {
        handshake: case.slowdown * Duration::from_millis(2),
        fork: case.slowdown * Duration::from_millis(40),
        link_bytes_per_us: 500,
        cpu_bytes_per_us: 1000 / u64::from(case.slowdown),
        nodes_per_machine: 8 * u64::from(case.slowdown) / case.cpus,
        ..Costs::NEGLIGIBLE
    };
    for index in 0..case.nodes as usize {
        world.start(case.cpus);
        if index % JOINS_PER_BEAT == 0 {
            world.pass(BEAT);
        }
    }
    let harmonic: f64 = (1..=case.jobs).map(|rank| 1.0 / rank as f64).sum();
    let scenarios = |rank| (case.scenarios as f64 / harmonic / rank as f64).ceil() as u64;
    let mut nights: Vec<_> =
        (1..=case.jobs).map(|rank| Night::new(case, scenarios(rank), &mut world)).collect();
    world.pass(Duration::from_secs(3));
    let began = world.now;
    world.tally = Default::default();
    for (index, night) in nights.iter_mut().enumerate() {
        night.arrives = began + case.stagger.mul_f64(if index == 0 { 0.0 } else { rng.f64() });
    }
    let mut work = Duration::ZERO;
    while !nights.is_empty() {
        assert!(world.now - began < Duration::from_secs(600), "{} jobs never end", nights.len());
        nights.iter_mut().for_each(|night| night.advance(&mut rng, &mut world));
        work += nights.extract_if(.., |night| night.phase == Phase::Over).map(|night| night.work).sum();
        world.pass(BEAT);
    }
    assert_eq!(world.tally.verdicts, 0);
    let (seconds, nodes) = ((world.now - began).as_secs_f64(), case.nodes as f64);
    Figures {
        share_of_limit: work.as_secs_f64() / nodes / case.cpus as f64 / seconds,
        late_assignments_per_task: world.tally.late_assignments as f64
            / world.tally.started.values().sum::<u64>() as f64,
        links: world.tally.links.len() as f64 / nodes,
        workers_started: world.tally.forks as f64 / nodes,
        moved_mib: (world.tally.moved_bytes >> 20) as f64 / nodes,
        head_messages_per_node_s: world.tally.head.messages as f64 / (nodes + case.jobs as f64) / seconds,
    }
}

/// Its arguments are how long it takes, and the size of its output.
struct Steps;

impl Program for Steps {
    const CALLS_TASKS: bool = false;

    fn new(_: OwnerId) -> Self {
        Self
    }

    fn run(&mut self, args: &[u8]) -> Run {
        let [length_us, output_bytes] = decode(args);
        Run { length: Duration::from_micros(length_us), output_bytes, ..Run::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Due,
    Submitting,
    AwaitingChains,
    AwaitingStress,
    Over,
}

#[derive(Clone, Copy)]
enum Function {
    Make,
    Step,
}

/// One job, and its driver.
struct Night {
    case: Case,
    driver: OwnerId,
    scenarios: u64,
    arrives: Time,
    phase: Phase,
    next: Seq,
    /// The CPU time of all that it has submitted.
    work: Duration,
    curves: Vec<ResultId>,
    stress_curves: Vec<ResultId>,
    /// Each with its size.
    finals: Vec<(ResultId, u64)>,
    stressed: Vec<ResultId>,
    requests: Vec<Request>,
}

impl Night {
    fn new(case: Case, scenarios: u64, world: &mut World<Steps>) -> Self {
        let driver = OwnerId { node: world.start(0), process: ProcessId::DRIVER };
        let (arrives, next, work, curves, stress_curves, finals, stressed) = Default::default();
        let requests = [Function::Make, Function::Step].map(|function| define(function, driver.node)).into();
        let phase = Phase::Due;
        Self {
            case,
            driver,
            scenarios,
            arrives,
            phase,
            next,
            work,
            curves,
            stress_curves,
            finals,
            stressed,
            requests,
        }
    }

    fn advance(&mut self, rng: &mut fastrand::Rng, world: &mut World<Steps>) {
        match self.phase {
            Phase::Due if world.now >= self.arrives => self.begin(rng),
            Phase::Submitting => self.submit_chains(rng),
            Phase::AwaitingChains if world.answered.remove(&self.driver.node) => self.stress(rng),
            Phase::AwaitingStress if world.answered.remove(&self.driver.node) => self.end(),
            _ => {}
        }
        world.request_as(self.driver, self.requests.drain(..));
    }

    fn begin(&mut self, rng: &mut fastrand::Rng) {
        for rank in 1..=CURVES {
            let bytes = ((self.case.largest_mib << 20) / rank.pow(3)).max(8 * KIB);
            let curve = self.call(Function::Make, Vec::new(), Duration::from_micros(200), bytes);
            self.curves.push(curve);
        }
        self.stress_curves = (0..STRESS_CURVES).map(|_| self.chain(STRESS_DEPTH, 256 * KIB, rng)).collect();
        self.phase = Phase::Submitting;
    }

    fn submit_chains(&mut self, rng: &mut fastrand::Rng) {
        for _ in 0..CHAINS_PER_BEAT.min(self.scenarios - self.finals.len() as u64) {
            let kib = match rng.u32(..1000) {
                0..500 => 1,
                500..900 => 8,
                900..950 => 64,
                950..975 => 256,
                975..990 => 1024,
                _ => 4096,
            };
            let last = self.chain(rng.u64(1..=50), kib * KIB, rng);
            self.finals.push((last, kib * KIB));
        }
        if self.finals.len() as u64 == self.scenarios {
            self.wait(self.finals.iter().map(|&(last, _)| last).collect(), Phase::AwaitingChains);
        }
    }

    fn stress(&mut self, rng: &mut fastrand::Rng) {
        for (last, bytes) in self.finals.clone() {
            let curve = self.stress_curves[zipf(STRESS_CURVES, rng)];
            let stressed = self.call(Function::Step, vec![last, curve], self.step_length(rng), bytes);
            self.stressed.push(stressed);
        }
        self.wait(self.stressed.clone(), Phase::AwaitingStress);
    }

    fn end(&mut self) {
        let finals = self.finals.iter().map(|(last, _)| last);
        let held = finals.chain(&self.curves).chain(&self.stress_curves).chain(&self.stressed);
        self.requests.push(Request::Release(held.copied().collect()));
        self.phase = Phase::Over;
    }

    fn chain(&mut self, depth: u64, bytes: u64, rng: &mut fastrand::Rng) -> ResultId {
        let mut state = self.call(Function::Make, Vec::new(), Duration::from_micros(200), bytes);
        for _ in 0..depth {
            let inputs = vec![state, self.curves[zipf(self.curves.len(), rng)]];
            let next = self.call(Function::Step, inputs, self.step_length(rng), bytes);
            self.requests.push(Request::Release(vec![std::mem::replace(&mut state, next)]));
        }
        state
    }

    /// Log-normal, with a mean of 10 ms.
    fn step_length(&self, rng: &mut fastrand::Rng) -> Duration {
        let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
        Duration::from_millis(10).mul_f64((normal - 0.5).exp())
    }

    fn call(&mut self, function: Function, inputs: Vec<ResultId>, length: Duration, bytes: u64) -> ResultId {
        let (seq, length) = (self.next, self.case.slowdown * length);
        (self.next, self.work) = (seq.nth(1), self.work + length);
        let (template, site) = (template_id(function, self.driver.node), SiteId::default());
        let args = encode([length.as_micros() as u64, bytes]).into();
        let call =
            Call { seq: TaskSeq::of_first_output(seq), template, site, args, inputs, carried: Vec::new() };
        self.requests.push(Request::Submit(call, Caller::Other));
        self.driver.result(seq)
    }

    fn wait(&mut self, results: Vec<ResultId>, phase: Phase) {
        let (request, enough) = (RequestId(phase as _), results.len() as u32);
        self.requests.push(Request::Wait { request, results, enough, fetch: false });
        self.phase = phase;
    }
}

fn define(function: Function, driver: NodeId) -> Request {
    let job = Arc::new(Job::new(JobId::of_driver(driver)));
    Request::Define(Arc::new(Template::new(
        template_id(function, driver),
        FunctionId(FxBuildHasher.hash_one(template_id(function, driver))),
        job,
        "step",
    )))
}

fn template_id(function: Function, driver: NodeId) -> TemplateId {
    TemplateId((2 * driver.0 + function as u64).into())
}

/// An index below `count`, with the lowest far the likeliest.
pub fn zipf(count: usize, rng: &mut fastrand::Rng) -> usize {
    ((count as f64 + 1.0).powf(rng.f64()) as usize - 1).min(count - 1)
}
