//! One node's process: its core, with its own clock, store, disk, driver and workers.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::timing::STALL_PATIENCE;
use tenure_core::{
    CopyId, DiskOp, Effect, Event, Extent, Incarnation, Job, Moment, Node, NodeConfig, NodeId, OwnerId,
    ProcessId, Profile, Reply, Request, ResultId, TaskId, Time,
};

use super::disk::Disk;
use super::inbox::Inbox;
use super::memory::Memory;
use super::store::Store;
use crate::agenda::{Action, Alarm};
use crate::env::Env;
use crate::oracle::Oracle;
use crate::plan::Sickness;
use crate::plan::{Manner, NodePlan, Slot};
use crate::process::{Death, Process, Scene};
use crate::recording::NodeInput;
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

/// How long a poll takes when it has more to do at once.
const BUSY_POLL: Duration = Duration::from_micros(20);

/// The smallest in which a hub serves anybody, so that small clusters have hubs too.
const NEIGHBOURHOOD: usize = 2;

pub struct Machine {
    pub id: NodeId,
    pub slot: Slot,
    pub address: SocketAddr,
    pub core: Node,
    pub store: Store,
    pub disk: Disk,
    pub memory: Memory,
    /// For its links. The head's line does not wait behind them.
    pub inbox: Inbox<Incarnation, Event>,
    /// A worker stays until the core has been told that it exited.
    pub processes: BTreeMap<ProcessId, Process>,
    /// The workers whose tables it serves, though it has killed them.
    inherited: Vec<OwnerId>,
    /// Set once it is told to drain.
    pub restart_after: Option<Duration>,
    /// No two clocks agree.
    clock_offset: Duration,
    alarm: Alarm,
    kill_timer: Alarm,
    is_kill_timer_set: bool,
    /// When that last went off, or the core was told so. It then kills every worker, also one that it has started since.
    pub all_killed_at: Option<Time>,
    answers: VecDeque<Event>,
    /// It has had events since its last poll, so it may have decided things that have not happened yet.
    pub is_stirred: bool,
    /// What the core was last told of the head.
    is_head_down: bool,
    /// Since the last poll. The workers that it kills are charged for it.
    was_short_of_memory: bool,
}

impl Machine {
    fn new(id: NodeId, slot: Slot, plan: &NodePlan, env: &mut Env) -> Self {
        // One slot in four shares a machine with the one before it.
        let address = SocketAddr::from(([127, 0, 0, (slot - slot / 4) as u8], 7000 + slot as u16));
        let profile = Profile {
            program: String::new(),
            started: Moment::default(),
            hostname: format!("slot-{slot}"),
            pid: id.0 as u32,
            has_driver: plan.driver.is_some(),
            resources: plan.resources.clone(),
            store_bytes: plan.store_bytes,
            platform: plan.platform.describe(),
            site: Default::default(),
            is_spot: plan.is_spot,
        };
        let recipe_budget_bytes = plan.recipe_budget_bytes;
        let clock_offset = Duration::from_secs(env.rng.u64(..3) * 50_000);
        let mut alarm = Alarm::default();
        alarm.set(env.now(), &mut env.agenda, Action::Poll(id));
        let steps_per_poll = env.pace.steps_per_poll;
        let config = NodeConfig {
            id,
            address,
            profile,
            recipe_budget_bytes,
            neighbourhood: NEIGHBOURHOOD,
            steps_per_poll,
        };
        let mut core = Node::new(config, env.now() + clock_offset);
        core.set_beat_rule(env.pace.beat_rule);
        if env.pace.are_runners_many {
            core.take_runners_for_many();
        }
        core.set_available_memory(env.pace.available_memory_bytes);
        Self {
            id,
            slot,
            address,
            core,
            store: Store::new(id),
            disk: Disk::new(id, plan.disk_bytes),
            memory: Memory::new(id, env.now()),
            inbox: Inbox::default(),
            processes: BTreeMap::new(),
            inherited: Vec::new(),
            restart_after: None,
            clock_offset,
            alarm,
            kill_timer: Alarm::default(),
            is_kill_timer_set: false,
            all_killed_at: None,
            answers: VecDeque::new(),
            is_stirred: false,
            is_head_down: false,
            was_short_of_memory: false,
        }
    }

    pub fn tell(&mut self, event: Event, env: &mut Env) {
        if let Some(story) = &mut env.story {
            story.event(env.agenda.now(), self.id, &event);
        }
        self.is_stirred = true;
        if event == Event::AllKilled {
            self.all_killed_at = Some(env.now());
        }
        if matches!(event, Event::MemoryLow(_)) {
            (self.was_short_of_memory, self.memory.alarmed_at) = (true, Some(env.now()));
        }
        self.give(NodeInput::Event(event), env);
        self.alarm.hasten(env.now() + env.pace.poll, &mut env.agenda, Action::Poll(self.id));
    }

    /// All that changes the core passes through here or `poll`, so that a recording is complete.
    pub fn give(&mut self, input: NodeInput, env: &mut Env) {
        self.record(Some(&input), env);
        input.give_to(&mut self.core, env.now() + self.clock_offset);
    }

    fn record(&self, input: Option<&NodeInput>, env: &mut Env) {
        if let Some(recordings) = &mut env.recordings {
            recordings.add_node_step(&self.core, env.agenda.now() + self.clock_offset, input.cloned());
        }
    }

    pub fn is_due(&mut self, env: &mut Env) -> bool {
        self.alarm.rings(&mut env.agenda, Action::Poll(self.id))
    }

    pub fn leave(&mut self, env: &mut Env) {
        self.give(NodeInput::Leave, env);
    }

    /// Says how the workers that these effects kill will have died.
    pub fn poll(&mut self, effects: &mut Vec<Effect>, env: &mut Env) -> Death {
        env.coverage.add("node: woken by its clock", u64::from(!std::mem::take(&mut self.is_stirred)));
        let inbound_lag = self.inbox.inbound_lag(env.now());
        if !inbound_lag.is_zero() {
            self.give(NodeInput::InboundLag(inbound_lag), env);
        }
        let is_head_down = env.troubles.is_head_down_for(self.id, env.now());
        if std::mem::replace(&mut self.is_head_down, is_head_down) != is_head_down {
            self.give(NodeInput::HeadDown(is_head_down), env);
        }
        self.record(None, env);
        let next = self.core.poll(env.now() + self.clock_offset, effects);
        let next = self.true_time(next);
        let next = if next > env.now() { next } else { env.now() + BUSY_POLL };
        self.alarm.set(next, &mut env.agenda, Action::Poll(self.id));
        if std::mem::take(&mut self.was_short_of_memory) { Death::OutOfMemory } else { Death::Killed }
    }

    /// Lets a process act, unless it is gone.
    pub fn with_process(
        &mut self,
        process: ProcessId,
        env: &mut Env,
        oracle: &mut Oracle,
        act: impl FnOnce(&mut Process, &mut Scene) -> Checked,
    ) -> Checked {
        let Some(process) = self.processes.get_mut(&process).filter(|it| it.is_alive()) else {
            return Ok(());
        };
        act(process, &mut Scene { env, oracle, store: &mut self.store })
    }

    pub fn spawn(
        &mut self,
        process: ProcessId,
        job: Arc<Job>,
        env: &mut Env,
        oracle: &mut Oracle,
    ) -> Checked {
        let id = OwnerId { node: self.id, process };
        ensure!(!oracle.history.knows(id), ShellContract, None, "{id:?} is spawned twice");
        oracle.history.born(id, job.id, env.now());
        self.processes.insert(process, Process::new(id, job));
        oracle.history.most_workers = oracle.history.most_workers.max(self.workers().count());
        let fails = env.chance(env.pace.failed_spawns) || env.is_sick(self.id, Sickness::NoWorkers);
        env.soon(env.pace.spawn, if fails { Action::Die(id, Death::Stillborn) } else { Action::Boot(id) });
        Ok(())
    }

    pub fn revoke(&mut self, process: ProcessId, turn: u64, env: &mut Env) {
        if let Some(worker) = self.processes.get_mut(&process) {
            worker.client.announce(env);
            self.answers.push_back(Event::Revoked { process, claimed: worker.swap_turnstile(turn) });
            env.soon(env.pace.poll, Action::Answers(self.id));
            env.coverage.count("worker: revoked");
        }
    }

    pub fn read(&mut self, copy: CopyId, extent: Extent, env: &mut Env, oracle: &mut Oracle) -> Checked {
        let is_intact = self.store.read(extent, copy.checksum, env)?.is_ok();
        self.answers.push_back(Event::Read(
            copy,
            extent,
            is_intact.then(|| oracle.packs.read(copy.checksum)),
        ));
        env.soon(env.pace.poll, Action::Answers(self.id));
        env.coverage.count("pack: read");
        Ok(())
    }

    pub fn report_answers(&mut self, env: &mut Env) {
        while let Some(event) = self.answers.pop_front() {
            self.tell(event, env);
        }
    }

    pub fn post(&mut self, process: ProcessId, reply: Reply, env: &mut Env) {
        if matches!(reply, Reply::Retire | Reply::Finish) && self.memory.alarmed_at == Some(env.now()) {
            self.memory.on_asked_to_exit(process, env.now());
        }
        if let Some(process) = self.processes.get_mut(&process) {
            process.post(reply, env);
        }
    }

    /// The worker takes a moment to die, in which it may still write. What is posted to it after this, it
    /// never reads.
    pub fn kill(&mut self, process: ProcessId, death: Death, env: &mut Env) {
        let id = OwnerId { node: self.id, process };
        if let Some(worker) = self.processes.get_mut(&process) {
            worker.deafen();
            env.soon(env.pace.channel, Action::Die(id, death));
            if self.core.has_inherited(id) {
                self.inherited.push(id);
            }
        }
    }

    pub fn set_kill_timer(&mut self, time: Option<Time>, env: &mut Env) {
        self.is_kill_timer_set = time.is_some();
        if let Some(time) = time {
            self.kill_timer.set(self.true_time(time), &mut env.agenda, Action::KillTimer(self.id));
        }
    }

    pub fn check_kill_timer(&mut self, env: &mut Env, oracle: &mut Oracle) -> Checked {
        if !self.kill_timer.rings(&mut env.agenda, Action::KillTimer(self.id))
            || !std::mem::take(&mut self.is_kill_timer_set)
        {
            return Ok(());
        }
        oracle.all_killed(self.id, env)?;
        self.all_killed_at = Some(env.now());
        self.answers.push_back(Event::AllKilled);
        env.soon(env.pace.poll, Action::Answers(self.id));
        for process in self.workers().collect::<Vec<_>>() {
            self.with_process(process, env, oracle, |it, scene| it.die_leaving_table(Death::Killed, scene))?;
        }
        Ok(())
    }

    fn true_time(&self, by_own_clock: Time) -> Time {
        Time { micros: by_own_clock.micros.saturating_sub(self.clock_offset.as_micros() as u64) }
    }

    pub fn report_closed_tables(&mut self, env: &mut Env, oracle: &mut Oracle) -> Checked {
        let mut closed = self.inherited.extract_if(.., |owner| !self.core.has_inherited(*owner));
        closed.try_for_each(|owner| oracle.closed_inherited(owner, env))
    }

    /// The next thing that a process said, or else the news of its death.
    pub fn take_event(&mut self, id: OwnerId, env: &mut Env, oracle: &mut Oracle) -> Option<Event> {
        let mut event = self.processes.get_mut(&id.process)?.next_event()?;
        match &mut event {
            Event::Exited { exit, .. } => {
                *exit = self.memory.reap(id.process, *exit);
                self.report_answers(env);
                self.processes.remove(&id.process);
                oracle.history.mourned(id, env.now());
                if oracle.history.life(id).is_inherited && !self.inherited.contains(&id) {
                    self.inherited.push(id);
                }
            }
            // A node does not listen to a worker that it is killing, though it may go on serving its table.
            Event::Request(..) if self.core.has_inherited(id) => {}
            // This is the request for which it kills a backup attempt.
            Event::Request(_, Request::Submit(..)) if self.core.is_running_backup(id.process) => {}
            Event::Request(_, request) => oracle.heard(id, request, env.now()),
            _ => {}
        }
        Some(event)
    }

    pub fn leak(&mut self, worker: ProcessId, env: &mut Env, oracle: &mut Oracle) -> Checked {
        let Some(death) = self.memory.leak(worker, &self.processes, env)? else { return Ok(()) };
        self.with_process(worker, env, oracle, |process, scene| process.die(death, scene))
    }

    pub fn start_disk(&mut self, op: DiskOp, env: &mut Env) -> Checked {
        self.disk.start(op, &mut self.store, env)
    }

    pub fn finish_disk(&mut self, env: &mut Env, oracle: &mut Oracle) -> Checked {
        if let Some(event) = self.disk.finish(&mut self.store, env, oracle)? {
            self.tell(event, env);
        }
        Ok(())
    }

    pub fn watch_disk(&mut self, env: &mut Env) {
        if let Some(event) = self.disk.watch(env.now()) {
            self.tell(event, env);
        }
    }

    pub fn is_frozen(&self, process: ProcessId, now: Time) -> bool {
        self.processes.get(&process).is_some_and(|it| it.frozen_until > now)
    }

    /// Whether its task has done nothing for so long that it may be taken to hang.
    pub fn has_stalled(&self, process: ProcessId, now: Time) -> bool {
        let stall = self.processes.get(&process).map(|it| &it.client.stall);
        stall.is_some_and(|stall| (stall.start + STALL_PATIENCE..stall.end).contains(&now))
    }

    pub fn workers(&self) -> impl Iterator<Item = ProcessId> {
        let alive = self.processes.iter().filter(|(_, process)| process.is_alive());
        alive.map(|(&id, _)| id).filter(|&id| id != ProcessId::DRIVER)
    }
}

enum State {
    Running(Box<Machine>),
    Stopped(Slot, Manner),
}

/// Every node that was ever started. Their ids count from 1, which keeps a story readable.
#[derive(Default)]
pub struct Machines {
    all: Vec<State>,
    /// The latest node in each slot.
    latest: BTreeMap<Slot, NodeId>,
}

impl Machines {
    pub fn start(&mut self, slot: Slot, plan: &NodePlan, env: &mut Env) -> &mut Machine {
        let id = NodeId(self.all.len() as u64 + 1);
        env.announce(Site::Node(id), format_args!("starts in slot {slot}"));
        self.all.push(State::Running(Box::new(Machine::new(id, slot, plan, env))));
        self.latest.insert(slot, id);
        self.get_mut(id).expect("it has just started")
    }

    pub fn stop(&mut self, node: NodeId, manner: Manner, env: &mut Env, oracle: &mut Oracle) -> Checked {
        let Some(machine) = self.get_mut(node) else { return Ok(()) };
        env.coverage.add("task: rebuilt", machine.core.usage().tasks_rebuilt_total);
        for process in machine.processes.keys().copied().collect::<Vec<_>>() {
            machine
                .with_process(process, env, oracle, |process, scene| process.die(Death::WithNode, scene))?;
            let id = OwnerId { node, process };
            oracle.history.mourned(id, env.now());
            // The kernel has killed it on the node's behalf, and the node has yet to hear of that.
            if oracle.history.life(id).is_inherited
                && !machine.inherited.contains(&id)
                && !oracle.history.is_dead(id)
            {
                machine.inherited.push(id);
            }
        }
        machine.inherited.iter().for_each(|&owner| oracle.lost_inherited_with_node(owner, env.now()));
        self.all[node.0 as usize - 1] = State::Stopped(machine.slot, manner);
        Ok(())
    }

    pub fn get(&self, node: NodeId) -> Option<&Machine> {
        match &self.all[node.0 as usize - 1] {
            State::Running(machine) => Some(machine),
            State::Stopped(..) => None,
        }
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut Machine> {
        match &mut self.all[node.0 as usize - 1] {
            State::Running(machine) => Some(machine),
            State::Stopped(..) => None,
        }
    }

    pub fn is_held(&self, result: ResultId) -> bool {
        self.get(result.owner.node).is_some_and(|machine| machine.core.is_held(result))
    }

    pub fn is_pending(&self, task: TaskId) -> bool {
        self.get(task.owner.node).is_some_and(|machine| machine.core.is_pending(task))
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.get(node).is_some()
    }

    /// Whether whoever dials the node learns that it is gone.
    pub fn refuses(&self, node: NodeId) -> bool {
        match self.all[node.0 as usize - 1] {
            State::Running(_) => false,
            State::Stopped(slot, manner) => manner == Manner::Plain || self.latest[&slot] != node,
        }
    }

    pub fn running_in(&self, slot: Slot) -> Option<NodeId> {
        self.latest.get(&slot).copied().filter(|&node| self.is_running(node))
    }

    pub fn running(&self) -> impl Iterator<Item = &Machine> {
        self.latest.values().filter_map(|&node| self.get(node))
    }
}
