//! No event or poll of a node visits more than a fixed number of entries, whatever happens to a table far larger than that.
//!
//! The world asserts that bound on every call, and each test checks that the work is finished all the same. No clock decides.

mod nested;
mod silences;
mod world;

use std::sync::Arc;
use std::time::Duration;

use tenure_core::timing::{DRIVER_GRACE_PERIOD, ORPHANS_KEPT_FOR, SLACK, VERDICT_AFTER};
use tenure_core::{
    Blob, Call, Caller, Cancellation, Cover, Exit, FunctionId, Got, Job, JobId, NodeId, OwnerId, ProcessId,
    Reply, Request, RequestId, Resources, ResultId, Seq, SiteId, TaskSeq, Template, TemplateId,
};
use world::{MOST_VISITS, Work, World, sealed};

const COUNT: u64 = 8 * MOST_VISITS;
const RETURNS: u64 = 4;
const LARGE_STORE: u64 = 1 << 30;

/// A process sends long lists of handles in parts.
const PART: usize = 32;

/// A driver and one other node.
struct Scene {
    world: World,
    runner: NodeId,
    driver: OwnerId,
    next: u64,
}

impl Scene {
    fn new(runner_store_bytes: u64) -> Self {
        let mut world = World::new();
        let runner = world.start(2, runner_store_bytes);
        let driver = OwnerId { node: world.start(0, LARGE_STORE), process: ProcessId::DRIVER };
        let mut scene = Self { world, runner, driver, next: 0 };
        scene.define(driver);
        scene
    }

    fn define(&mut self, caller: OwnerId) {
        self.define_needing(caller, 1);
    }

    fn define_needing(&mut self, caller: OwnerId, cpus: u64) {
        let job = Arc::new(Job::new(JobId::of_driver(self.driver.node)));
        let template = Template::new(TemplateId(0), FunctionId(0), job, "task");
        let template = Template { returns: RETURNS as u32, needs: Resources::cpus(cpus), ..template };
        self.world.request(caller, Request::Define(Arc::new(template)));
    }

    fn submit(&mut self, work: Work, results: u64) -> Vec<ResultId> {
        self.submit_as(self.driver, work, results, &[])
    }

    fn submit_as(&mut self, caller: OwnerId, work: Work, results: u64, inputs: &[ResultId]) -> Vec<ResultId> {
        let seqs = self.next..self.next + results;
        self.next = seqs.end;
        for first in seqs.clone().step_by(RETURNS as usize) {
            let (seq, template) = (TaskSeq::of_first_output(Seq(first)), TemplateId(0));
            let (site, args) = (SiteId::default(), Blob::from([work as u8]));
            let call = Call { seq, template, site, args, inputs: inputs.to_vec(), carried: Vec::new() };
            let thread = if caller == self.driver { Caller::Other } else { Caller::Task };
            self.world.request(caller, Request::Submit(call, thread));
        }
        seqs.map(|seq| caller.result(Seq(seq))).collect()
    }

    /// Takes up both CPUs, and has one of those workers submit tasks that cannot start.
    fn queue_in_worker(&mut self) -> OwnerId {
        self.submit(Work::Stay, 2 * RETURNS);
        self.world.wait_until(|world| world.staying.len() == 2);
        let worker = self.world.staying[0];
        self.define(worker);
        self.submit_as(worker, Work::ReturnSmall, COUNT, &[]);
        self.world.settle();
        assert_eq!(self.size_of(self.runner, "results"), COUNT);
        worker
    }

    /// Makes [`COUNT`] results, which the driver holds.
    fn make(&mut self, work: Work) -> Vec<ResultId> {
        let mut results = Vec::new();
        while (results.len() as u64) < COUNT {
            results.extend(self.submit(work, 200));
            let (node, tasks) = (self.driver.node, self.next / RETURNS);
            self.world.wait_until(|world| world.core(node).usage().tasks_finished_total == tasks);
        }
        results
    }

    /// Starts a task that never ends, and returns its worker and its results.
    fn start_worker(&mut self) -> (OwnerId, Vec<ResultId>) {
        let results = self.submit(Work::Stay, RETURNS);
        self.world.wait_until(|world| !world.staying.is_empty());
        (self.world.staying[0], results)
    }

    /// Has a worker put [`COUNT`] values.
    fn put_in(&mut self, worker: OwnerId) {
        for seq in (0..COUNT).map(Seq) {
            self.world.request(worker, Request::Put { seq, site: SiteId::default(), value: sealed(8) });
        }
        self.world.settle();
        assert_eq!(self.size_of(self.runner, "results"), COUNT);
    }

    /// Has a worker hold [`COUNT`] results, which the driver then lets go of.
    fn lend(&mut self) -> OwnerId {
        let results = self.make(Work::ReturnStored);
        let (worker, _) = self.start_worker();
        self.hold_in(worker, &results);
        self.release(&results);
        assert_eq!(self.stored_on(self.runner), COUNT);
        worker
    }

    fn hold_in(&mut self, process: OwnerId, results: &[ResultId]) {
        for part in results.chunks(PART) {
            let hold =
                Request::Hold { request: Some(RequestId(0)), results: part.to_vec(), cover: Cover::Name };
            self.world.request(process, hold);
        }
        self.world.settle();
    }

    fn release(&mut self, results: &[ResultId]) {
        results
            .chunks(PART)
            .for_each(|part| self.world.request(self.driver, Request::Release(part.to_vec())));
        self.world.settle();
    }

    fn get(&mut self, results: &[ResultId]) -> Got {
        self.world.request(self.driver, Request::Get { request: RequestId(1), results: results.to_vec() });
        self.answer()
    }

    fn answer(&mut self) -> Got {
        self.world.wait_until(|world| !world.answers.is_empty());
        let Some(Reply::Got { got, .. }) = self.world.answers.pop() else { panic!("it was a get") };
        got
    }

    fn size_of(&self, node: NodeId, table: &str) -> u64 {
        size_of(&self.world, node, table)
    }

    fn stored_on(&self, node: NodeId) -> u64 {
        self.size_of(node, "extents")
    }

    #[track_caller]
    fn wait_for_size(&mut self, node: NodeId, table: &str, size: u64) -> Duration {
        self.world.wait_until(|world| size_of(world, node, table) == size)
    }
}

fn size_of(world: &World, node: NodeId, table: &str) -> u64 {
    world.core(node).leftovers().iter().filter(|(name, _)| *name == table).map(|&(_, size)| size as u64).sum()
}

fn count_values(got: Got) -> u64 {
    let Got::Values(views) = got else { panic!("{got:?}") };
    views.len() as u64
}

#[test]
fn a_job_ends() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.make(Work::ReturnStored);
    assert_eq!(scene.stored_on(scene.runner), COUNT);
    scene.world.leave(scene.driver.node);
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_driver_falls_silent_for_good() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.make(Work::ReturnStored);
    scene.world.set_paused(scene.driver.node, true);
    let took = scene.world.wait_until(|world| world.core(scene.runner).usage().store_bytes == 0);
    assert!(took < Duration::from_secs(30), "{took:?}");
    assert_eq!(scene.stored_on(scene.runner), COUNT);
    scene.world.pass(ORPHANS_KEPT_FOR);
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_silent_driver_returns_and_claims_its_results() {
    let mut scene = Scene::new(LARGE_STORE);
    let results = scene.make(Work::ReturnStored);
    scene.world.set_paused(scene.driver.node, true);
    scene.world.pass(DRIVER_GRACE_PERIOD + SLACK);
    assert!(scene.world.core(scene.runner).is_dead(scene.driver.node));
    scene.world.set_paused(scene.driver.node, false);
    scene.world.pass(Duration::from_secs(40));
    assert_eq!(scene.stored_on(scene.runner), COUNT);
    assert_eq!(count_values(scene.get(&results[..PART])), PART as u64);
    assert_eq!(scene.world.core(scene.driver.node).usage().tasks_rebuilt_total, 0);
}

#[test]
fn the_node_with_the_copies_dies() {
    let mut scene = Scene::new(LARGE_STORE);
    let results = scene.make(Work::ReturnStored);
    let other = scene.world.start(2, LARGE_STORE);
    scene.world.set_paused(scene.runner, true);
    scene.world.wait_until(|world| world.core(scene.driver.node).is_dead(scene.runner));
    // The last of them still lists the dead node when it is asked for.
    assert_eq!(count_values(scene.get(&results[results.len() - 1..])), 1);
    assert!(scene.stored_on(other) > 0);
    scene.world.pass(SLACK);
    scene.release(&results);
    scene.wait_for_size(scene.driver.node, "results", 0);
}

#[test]
fn the_node_with_the_first_copies_of_doubted_results_dies() {
    let mut scene = Scene::new(LARGE_STORE);
    let results = scene.make(Work::ReturnDoubted);
    scene.world.set_paused(scene.runner, true);
    scene.world.pass(2 * VERDICT_AFTER);
    assert_eq!(count_values(scene.get(&results)), COUNT);
    scene.release(&results);
    scene.wait_for_size(scene.driver.node, "copies", 0);
}

#[test]
fn a_node_hears_of_its_own_verdict() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.make(Work::ReturnStored);
    scene.world.set_paused(scene.runner, true);
    scene.world.pass(2 * VERDICT_AFTER);
    scene.world.set_paused(scene.runner, false);
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_driver_gets_and_drops_them_all_at_once() {
    for work in [Work::ReturnSmall, Work::ReturnStored] {
        let mut scene = Scene::new(LARGE_STORE);
        let results = scene.make(work);
        assert_eq!(count_values(scene.get(&results)), COUNT);
        scene.release(&results);
        scene.wait_for_size(scene.driver.node, "results", 0);
        scene.wait_for_size(scene.runner, "extents", 0);
    }
}

#[test]
fn a_long_get_runs_out_of_time() {
    let mut scene = Scene::new(LARGE_STORE);
    let mut results = scene.make(Work::ReturnStored);
    results.extend(scene.start_worker().1);
    scene.world.request(scene.driver, Request::Get { request: RequestId(1), results: results.clone() });
    scene.wait_for_size(scene.driver.node, "copies", COUNT);
    scene.world.request(scene.driver, Request::Expire(RequestId(1)));
    assert_eq!(scene.answer(), Got::Expired);
    scene.release(&results);
    scene.wait_for_size(scene.driver.node, "extents", 0);
}

#[test]
fn a_driver_waits_for_tasks_that_have_yet_to_run() {
    let mut scene = Scene::new(LARGE_STORE);
    let results = scene.submit(Work::ReturnSmall, COUNT);
    assert_eq!(count_values(scene.get(&results)), COUNT);
}

#[test]
fn a_store_fills_and_spills() {
    let mut scene = Scene::new(COUNT * 1024 / 2);
    let results = scene.make(Work::ReturnStored);
    assert!(scene.world.core(scene.runner).usage().disk_bytes >= COUNT * 1024 / 2);
    scene.release(&results);
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_worker_that_owns_them_dies() {
    let mut scene = Scene::new(LARGE_STORE);
    let (worker, _) = scene.start_worker();
    scene.put_in(worker);
    scene.world.end_worker(worker, Exit::Code(1));
    scene.wait_for_size(scene.runner, "results", 0);
    scene.wait_for_size(scene.runner, "estates", 0);
}

#[test]
fn a_node_inherits_them_from_a_worker_that_it_kills() {
    let mut scene = Scene::new(LARGE_STORE);
    let (worker, results) = scene.start_worker();
    scene.put_in(worker);
    scene
        .world
        .request(scene.driver, Request::Cancel(results[0], Cancellation { force: true, recursive: true }));
    scene.world.wait_until(|world| world.core(worker.node).has_inherited(worker));
    scene.wait_for_size(scene.runner, "results", 0);
}

#[test]
fn a_worker_that_has_borrowed_them_dies() {
    let mut scene = Scene::new(LARGE_STORE);
    let worker = scene.lend();
    scene.world.end_worker(worker, Exit::Code(1));
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_node_that_has_borrowed_them_dies() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.lend();
    scene.world.set_paused(scene.runner, true);
    scene.wait_for_size(scene.driver.node, "results", RETURNS);
}

#[test]
fn the_driver_that_has_lent_them_leaves() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.lend();
    scene.world.leave(scene.driver.node);
    scene.wait_for_size(scene.runner, "loans", 0);
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_node_drains() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.make(Work::ReturnStored);
    let heir = scene.world.start(2, LARGE_STORE);
    scene.world.drain(scene.runner);
    scene.world.wait_until(|world| world.core(scene.runner).is_drained());
    assert_eq!(scene.stored_on(heir), COUNT);
}

#[test]
fn many_tasks_wait_for_one_result() {
    let mut scene = Scene::new(LARGE_STORE);
    let (worker, inputs) = scene.start_worker();
    let results = scene.submit_as(scene.driver, Work::ReturnSmall, COUNT, &inputs[..1]);
    scene.world.settle();
    scene.world.finish(worker, 8);
    assert_eq!(count_values(scene.get(&results)), COUNT);
}

#[test]
fn a_driver_cancels_its_queued_tasks() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.submit(Work::Stay, 2 * RETURNS);
    let results = scene.submit(Work::ReturnSmall, COUNT);
    // The queue's front goes last, so that every ticket is stale at once.
    for &result in results.iter().step_by(RETURNS as usize).rev() {
        scene
            .world
            .request(scene.driver, Request::Cancel(result, Cancellation { force: false, recursive: true }));
    }
    scene.release(&results);
    scene.world.staying.clone().into_iter().for_each(|worker| scene.world.finish(worker, 8));
    let later = scene.submit(Work::ReturnSmall, RETURNS);
    assert_eq!(count_values(scene.get(&later)), RETURNS);
}

#[test]
fn a_worker_with_queued_tasks_dies() {
    let mut scene = Scene::new(LARGE_STORE);
    let worker = scene.queue_in_worker();
    scene.world.end_worker(worker, Exit::Code(1));
    scene.wait_for_size(scene.runner, "results", 0);
    scene.wait_for_size(scene.runner, "estates", 0);
}

/// Open: known-47.
#[test]
#[should_panic(expected = "visit")]
fn a_driver_puts_a_list_of_them_all() {
    let mut scene = Scene::new(LARGE_STORE);
    let value = tenure_core::Sealed { inner: scene.make(Work::ReturnSmall), ..sealed(8) };
    scene.world.request(scene.driver, Request::Put { seq: Seq(scene.next), site: SiteId::default(), value });
    scene.world.settle();
}
