//! Fake drivers and workers, which keep to `api/channel.rs` and tell the oracle all that they do.
//!
//! A process is a [`Client`] shared by threads. A worker also has a queue of assignments, and runs each as
//! one more thread.

mod actor;
mod client;
mod thread;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;

use tenure_core::{
    ActorReply, Event, Exit, Job, NodeId, OwnerId, Reply, Request, Symptom, TaskId, Time, Warning,
};

use self::actor::Serving;
use self::client::Client;
pub use self::client::args;
use self::thread::{Progress, Thread};
use self::worker::Worker;
use crate::agenda::Action;
use crate::env::Env;
use crate::oracle::Oracle;
use crate::plan::{Pick, Program, Step};
use crate::shell::Store;
use crate::troubles::Site;
use crate::violation::{Checked, ensure, violation};

/// What a process can touch.
pub struct Scene<'a> {
    pub env: &'a mut Env,
    pub oracle: &'a mut Oracle,
    pub store: &'a mut Store,
}

impl Scene<'_> {
    /// The process's node, and its kind of processor followed by these.
    pub fn place(&self, other_cpus: &[u8]) -> (NodeId, Vec<u8>) {
        let cpu = self.oracle.history.plan_of(self.store.node).platform.cpu;
        (self.store.node, [&[cpu], other_cpus].concat())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ThreadId(u32);

/// A driver's main thread keeps its handles when its program ends.
const MAIN: ThreadId = ThreadId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    Stillborn,
    Crashed,
    Retired,
    /// After its threads, because its node drains. The node keeps its table.
    Finished,
    /// By its node, through no fault of its task.
    Killed,
    /// By its node, for its memory.
    OutOfMemory,
    /// For its memory too, before its node could.
    ByKernel,
    /// By the kernel, for what its confinement does not allow. The node keeps its table.
    Confined,
    WithNode,
}

pub struct Process {
    pub client: Client,
    worker: Worker,
    serving: Serving,
    threads: BTreeMap<ThreadId, Thread>,
    threads_started: u32,
    /// It has been sent the signal that will kill it.
    is_deaf: bool,
    /// It exits once its threads have ended.
    is_finishing: bool,
    death: Option<Death>,
    pub frozen_until: Time,
}

impl Process {
    pub fn new(id: OwnerId, job: Arc<Job>) -> Self {
        let client = Client::new(id, job);
        Self {
            client,
            worker: Worker::default(),
            serving: Serving::default(),
            threads: BTreeMap::new(),
            threads_started: 0,
            is_deaf: false,
            is_finishing: false,
            death: None,
            frozen_until: Time::default(),
        }
    }

    pub fn is_alive(&self) -> bool {
        self.death.is_none()
    }

    /// Whether it is dead, or has been sent the signal.
    pub fn is_dying(&self) -> bool {
        self.is_deaf || !self.is_alive()
    }

    /// Whether a thread has more to do, or its node has yet to hear all that it has said.
    pub fn is_busy(&self) -> bool {
        self.threads.values().any(|thread| !thread.is_parked()) || !self.client.events.is_empty()
    }

    /// What each thread that has more to do is waiting for.
    pub fn describe(&self) -> impl Iterator<Item = (Vec<tenure_core::ResultId>, String)> {
        let busy = self.threads.values().filter(|thread| !thread.is_parked());
        busy.map(|thread| (thread.awaited(), format!("{:?}: {thread}", self.client.id)))
    }

    pub fn id(&self) -> OwnerId {
        self.client.id
    }

    /// The task that it is running, and whether that is blocked in a read.
    pub fn running_task(&self) -> Option<(TaskId, bool)> {
        let run = self.worker.running()?;
        Some((run.task, self.threads.get(&run.thread)?.is_reading()))
    }

    /// The task that it is running, if no thread is waiting for the node.
    pub fn computing_task(&self) -> Option<TaskId> {
        let is_waiting = self.threads.values().any(Thread::has_questions);
        self.running_task().filter(|_| !is_waiting).map(|(task, _)| task)
    }

    pub fn boot(&mut self, scene: &mut Scene) {
        scene.oracle.history.life_mut(self.client.id).booted = Some(scene.env.now());
        self.client.push(Event::Spawned(self.client.id.process), scene.env);
    }

    /// Starts a driver's program, unless it has started already.
    pub fn start_main(&mut self, program: Program, scene: &mut Scene) -> Checked {
        if self.threads_started > 0 { Ok(()) } else { self.start(Thread::main(program), scene) }
    }

    /// Has a parked driver read each handle that it still holds, and then drop them all.
    pub fn close(&mut self, scene: &mut Scene) -> Checked {
        let Some(main) = self.threads.get_mut(&MAIN) else { return Ok(()) };
        let read = |place| [Step::Get(vec![Pick::At(place)]), Step::DropViews];
        main.finish_with(main.places().flat_map(read).collect());
        self.run(MAIN, scene)
    }

    pub fn post(&mut self, reply: Reply, env: &mut Env) {
        if !self.is_deaf {
            self.client.replies.push_back(reply);
            env.soon(env.pace.channel, Action::ToProcess(self.client.id));
        }
    }

    pub fn deafen(&mut self) {
        self.is_deaf = true;
    }

    pub fn next_event(&mut self) -> Option<Event> {
        let exit = self.death.map(|death| match death {
            Death::Retired | Death::Finished => Exit::Code(0),
            Death::Stillborn | Death::WithNode => Exit::Unknown,
            Death::Confined => Exit::SIGSYS,
            Death::Crashed => Exit::Signal(11),
            Death::Killed | Death::OutOfMemory | Death::ByKernel => Exit::Signal(9),
        });
        let (process, claimed) = (self.client.id.process, self.worker.turnstile);
        self.client.events.pop_front().or(exit.map(|exit| Event::Exited { process, exit, claimed }))
    }

    pub fn swap_turnstile(&mut self, turn: u64) -> u64 {
        std::mem::replace(&mut self.worker.turnstile, turn)
    }

    pub fn die(&mut self, death: Death, scene: &mut Scene) -> Checked {
        let id = self.client.id;
        let site = Site::Node(id.node);
        match death {
            Death::Retired | Death::Finished | Death::WithNode => {
                scene.env.note(site, format_args!("{id:?} ends: {death:?}"))
            }
            _ => scene.env.announce(site, format_args!("process {} dies: {death:?}", id.process.0)),
        }
        self.death = Some(death);
        self.threads.clear();
        self.client.unmap_all(scene.store);
        self.client.announce(scene.env);
        scene.env.soon(scene.env.pace.channel, Action::ToNode(id));
        scene.oracle.died(id, death, self.worker.running().map(|run| run.task), scene.env)
    }

    /// The kernel kills it on its node's behalf.
    pub fn die_leaving_table(&mut self, death: Death, scene: &mut Scene) -> Checked {
        if !scene.oracle.history.is_dead(self.client.id) {
            scene.oracle.inherited(self.client.id, scene.env);
        }
        self.die(death, scene)
    }

    /// Takes the next reply from the channel.
    pub fn receive(&mut self, scene: &mut Scene) -> Checked {
        match self.client.replies.pop_front().expect("each reply has one action") {
            Reply::Welcome { owner, job, .. } => {
                let is_right = owner == self.client.id && job == self.client.job;
                ensure!(is_right, ShellContract, None, "{:?} is welcomed as {owner:?}", self.client.id);
                Ok(())
            }
            reply @ (Reply::Define(_) | Reply::UndefineAll | Reply::Run(_)) => {
                if let Reply::Run(assignment) = &reply {
                    let life = scene.oracle.history.life_mut(self.client.id);
                    let is_alike =
                        life.claimed.is_empty() || life.is_confined == assignment.confinement.is_some();
                    ensure!(is_alike, ShellContract, None, "{assignment:?} is on the wrong kind of worker");
                    life.is_confined = assignment.confinement.is_some();
                }
                self.worker.enqueue(reply);
                self.work(scene)
            }
            Reply::Interrupt { turn } => self.interrupt(turn, scene),
            Reply::Spares(_, extents) => self.client.keep_spares(extents, scene),
            Reply::WindUp | Reply::ExitLosses(..) => {
                unreachable!("no worker here has work to do at its exit")
            }
            Reply::Actor(ActorReply::Call(invocation)) => {
                self.serving.calls.push_back(invocation);
                self.serve(scene)
            }
            // No method here is async.
            Reply::Actor(ActorReply::Cancel(_)) => Ok(()),
            Reply::Finish if scene.oracle.is_actor(self.client.id) => {
                self.exit_actor(scene);
                Ok(())
            }
            Reply::Finish => {
                self.is_finishing = true;
                self.exit_if_finished(scene)
            }
            Reply::Retire => {
                let must_go = self.worker.has_declined && self.client.has_met_fault;
                if !self.client.has_named_more() && self.threads.is_empty() || must_go {
                    if self.worker.has_declined || scene.oracle.history.life(self.client.id).leaves_its_table
                    {
                        scene.oracle.inherited(self.client.id, scene.env);
                    }
                    return self.die(Death::Retired, scene);
                }
                self.client.send(Request::Stay, scene.env);
                Ok(())
            }
            reply @ (Reply::Created { request, .. }
            | Reply::Held { request, .. }
            | Reply::Got { request, .. }
            | Reply::Stream(request, _)
            | Reply::Actor(ActorReply::Holder(request, _))
            | Reply::Waited { request, .. }) => {
                let (&id, thread) = (self.threads.iter_mut().find(|(_, thread)| thread.asked(request)))
                    .ok_or_else(|| violation!(ShellContract, None, "nobody asked for {reply:?}"))?;
                thread.answer(reply, &mut self.client, scene)?;
                self.run(id, scene)
            }
            Reply::Warn(Warning::NoRoomForActor { .. }) => unreachable!("no actor needs anything"),
            Reply::Warn(Warning::NoAnswer { .. }) => {
                scene.env.coverage.count("driver: warned that no node answers");
                Ok(())
            }
            Reply::Warn(Warning::DiskAtFault { .. }) => {
                scene.env.coverage.count("driver: warned of a wait for a disk");
                Ok(())
            }
            Reply::Warn(Warning::NoRoomToKeep { .. }) => {
                scene.env.coverage.count("driver: warned of no room for a doubted result");
                Ok(())
            }
            Reply::Warn(Warning::Hung { .. }) => {
                scene.env.coverage.count("driver: warned of a task that hung");
                Ok(())
            }
            Reply::Warn(Warning::Unplaceable { .. }) => {
                scene.env.coverage.count("driver: warned of an unplaceable task");
                Ok(())
            }
            Reply::Warn(Warning::NoWorkers { .. }) => {
                scene.env.coverage.count("driver: warned of a wait for a sound node");
                Ok(())
            }
            Reply::Warn(Warning::LastTryWaits { .. }) => {
                scene.env.coverage.count("driver: warned of a wait for an untried node");
                Ok(())
            }
            Reply::Warn(Warning::OverCap { .. }) => unreachable!("no plan has so low a cap"),
            Reply::Warn(Warning::NoStore { .. }) => {
                scene.env.coverage.count("driver: warned of a wait for a larger store");
                Ok(())
            }
            Reply::Warn(Warning::Excluded(exclusion)) => {
                let was_sick = scene.env.sick.iter().any(|&(node, ..)| node == exclusion.node);
                scene.env.coverage.count(match exclusion.symptom {
                    _ if was_sick => "driver: warned of an exclusion, of a sick node",
                    Symptom::NoWorker(_) => "driver: warned of an exclusion, after failed starts",
                    _ => "driver: warned of an exclusion, of a healthy node",
                });
                Ok(())
            }
            Reply::Warn(Warning::UnreadFailure(_)) => {
                scene.env.coverage.count("driver: warned of an unread failure");
                Ok(())
            }
            Reply::Print { .. }
            | Reply::Warn(Warning::OutputDropped { .. } | Warning::Unreachable(_) | Warning::Distrust(_)) => {
                Ok(())
            }
            reply @ (Reply::Wanted(..)
            | Reply::Supplied { .. }
            | Reply::Whereabouts(..)
            | Reply::Provenance(..)
            | Reply::Cpus(..)
            | Reply::Backlog { .. }
            | Reply::Obstacle(..)) => Err(violation!(ShellContract, None, "nobody asked for {reply:?}")),
        }
    }

    pub fn wake(&mut self, id: ThreadId, scene: &mut Scene) -> Checked {
        let Some(thread) = self.threads.get_mut(&id) else { return Ok(()) };
        thread.wake(&mut self.client, scene.env);
        self.run(id, scene)
    }

    fn interrupt(&mut self, turn: u64, scene: &mut Scene) -> Checked {
        let Some(id) = self.worker.running().filter(|run| run.turn == turn).map(|run| run.thread) else {
            return Ok(());
        };
        // An actor's constructor may have returned.
        let Some(thread) = self.threads.get_mut(&id) else { return Ok(()) };
        scene.env.coverage.count("worker: interrupted");
        thread.interrupt(&mut self.client, scene.env);
        self.run(id, scene)
    }

    /// Claims assignments for as long as the worker is idle.
    fn work(&mut self, scene: &mut Scene) -> Checked {
        while self.is_alive() {
            let next = ThreadId(self.threads_started);
            let Some(thread) = self.worker.claim(next, &mut self.client, scene)? else { break };
            self.start(thread, scene)?;
        }
        Ok(())
    }

    fn start(&mut self, thread: Thread, scene: &mut Scene) -> Checked {
        let id = ThreadId(self.threads_started);
        self.threads_started += 1;
        self.threads.insert(id, thread);
        self.run(id, scene)
    }

    /// Runs a thread until it must wait.
    fn run(&mut self, id: ThreadId, scene: &mut Scene) -> Checked {
        while let Some(thread) = self.threads.get_mut(&id) {
            match thread.advance(id, &mut self.client, scene)? {
                Progress::Waiting => break,
                Progress::Forked(child) => self.start(*child, scene)?,
                Progress::Crashed => self.die(Death::Crashed, scene)?,
                Progress::Forbidden => self.die_leaving_table(Death::Confined, scene)?,
                Progress::Ended => drop(self.threads.remove(&id)),
                Progress::Served(room) => {
                    self.threads.remove(&id);
                    self.serving.room += room;
                    self.serve(scene)?;
                }
                Progress::FilesChanged => {
                    self.threads.remove(&id);
                    self.worker.await_kill();
                }
                Progress::Done(outputs) => {
                    self.threads.remove(&id);
                    self.worker.done(&outputs);
                    if self.client.has_met_fault {
                        self.worker.decline(&mut self.client, scene);
                    }
                    self.work(scene)?;
                }
            }
        }
        self.exit_if_finished(scene)
    }

    fn exit_if_finished(&mut self, scene: &mut Scene) -> Checked {
        if !self.is_finishing || self.is_dying() || !self.threads.is_empty() {
            return Ok(());
        }
        scene.oracle.inherited(self.client.id, scene.env);
        self.die(Death::Finished, scene)
    }
}
