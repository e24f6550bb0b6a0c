//! The whole simulated cluster, and what each action and each effect does to it.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{Effect, Event, FromHead, Job, JobId, NodeId, OwnerId, Peer, ProcessId, Request};

use crate::agenda::{Action, Agenda};
use crate::coverage::Coverage;
use crate::drags::Drags;
use crate::env::Env;
use crate::oracle::{Exemptions, Oracle};
use crate::plan::{Fault, Folder, Manner, Plan, Slot};
use crate::process::{Death, Process, Scene};
use crate::shell::{Bytes, HeadServer, Machine, Machines, Network, Transfers};
use crate::story::Story;
use crate::troubles::{Site, Troubles};
use crate::violation::{Checked, ensure, violation};
use crate::{driver_of, faults};

pub struct World<'plan> {
    pub plan: &'plan Plan,
    pub env: Env,
    pub oracle: Oracle,
    pub machines: Machines,
    pub head: HeadServer,
    pub network: Network,
    pub transfers: Transfers,
    /// The plan's faults are over. Poison tasks may still bring nodes down.
    pub is_healed: bool,
    armed: Vec<Fault>,
    effects: Vec<Effect>,
}

impl<'plan> World<'plan> {
    pub fn new(plan: &'plan Plan, story: Option<Story>) -> Self {
        let mut agenda = Agenda::default();
        agenda.after(Duration::ZERO, Action::StartHead(Folder::Empty));
        for (slot, node) in plan.nodes.iter().enumerate() {
            agenda.after(node.starts_after, Action::StartNode(slot));
        }
        for &(at, fault) in &plan.faults {
            agenda.after(at, Action::Arm(fault));
        }
        let (rng, troubles, coverage) = (Rng::with_seed(plan.seed), Troubles::default(), Coverage::default());
        Self {
            plan,
            env: Env {
                agenda,
                rng,
                pace: plan.pace,
                troubles,
                drags: Drags::default(),
                sick: Vec::new(),
                coverage,
                exemptions: Exemptions::default(),
                first_late: None,
                story,
                recordings: None,
            },
            oracle: Oracle::default(),
            machines: Machines::default(),
            head: HeadServer::default(),
            network: Network::default(),
            transfers: Transfers::default(),
            is_healed: false,
            armed: Vec::new(),
            effects: Vec::new(),
        }
    }

    /// Does the action, or puts it off until its way is clear.
    pub fn act(&mut self, action: Action) -> Checked {
        let Self { env, oracle, machines, head, .. } = self;
        if let Some((from, to)) = action.route()
            && let Some(clear) = env.troubles.blocked_until(from, to, env.now())
        {
            // The jitter shuffles the channels that were held up, and the timers among them.
            let time = clear + env.jitter(Duration::from_millis(2));
            env.agenda.at(time, action);
            return Ok(());
        }
        if let Action::ToProcess(id) | Action::Wake(id, _) = action
            && let Some(process) = machines.get(id.node).and_then(|it| it.processes.get(&id.process))
            && process.frozen_until > env.now()
        {
            env.agenda.at(process.frozen_until, action);
            return Ok(());
        }
        match action {
            Action::Poll(node) => {
                if machines.get_mut(node).is_some_and(|machine| machine.is_due(env)) {
                    self.poll(node)?;
                    if running(&mut self.machines, node).core.is_drained() {
                        self.leave(node)?;
                    }
                }
            }
            // A pause of the node has outlasted the freeze.
            Action::Tell(node, Event::Frozen(process, _))
                if machines.get(node).is_some_and(|it| !it.is_frozen(process, env.now())) => {}
            Action::Tell(node, event) => self.tell(node, Some(event)),
            Action::Answers(node) => machines.get_mut(node).into_iter().for_each(|it| it.report_answers(env)),
            Action::Disk(node) => machines.get_mut(node).map_or(Ok(()), |it| it.finish_disk(env, oracle))?,
            Action::WatchDisk(node) => machines.get_mut(node).into_iter().for_each(|it| it.watch_disk(env)),
            Action::ReadMemory(node) => self.watch_memory(node)?,
            Action::KillTimer(node) => {
                machines.get_mut(node).map_or(Ok(()), |it| it.check_kill_timer(env, oracle))?
            }
            Action::Stop(node) => self.leave(node)?,

            Action::Deliver { from, to } => {
                let event = self.network.deliver(from, to, machines, env);
                let event =
                    machines.get_mut(to.node).zip(event).and_then(|(it, event)| it.inbox.admit(from, event));
                self.tell(to.node, event);
            }
            Action::ReadInbox(Site::Head) => head.read_inbox(env),
            Action::ReadInbox(Site::Node(node)) => {
                let read = machines.get_mut(node).map(|it| it.inbox.read(env)).unwrap_or_default();
                read.into_iter().for_each(|event| self.tell(node, Some(event)));
            }
            Action::Transfer(index) => self.transfers.advance(index, machines, env),
            Action::AbortTransfer(index) => self.transfers.abort(index, machines, env),

            Action::Dial(node) => {
                let event = machines.is_running(node).then(|| head.dial(node, env)).flatten();
                self.tell(node, event);
            }
            Action::ToHead(_, connection) => head.deliver_to_head(connection, env),
            Action::FromHead(node, connection) => {
                let event = head.deliver_to_node(node, connection);
                if let Some(Event::FromHead(FromHead::Update(tenure_core::RosterUpdate { lines, .. }))) =
                    &event
                {
                    oracle.history.told(node, lines, env.now());
                }
                self.tell(node, event);
            }
            Action::PollHead => head.poll(machines, env, oracle)?,
            Action::Probe(peer) => head.probe(peer, machines, env),

            Action::Boot(id) => self.with_process(id, |process, scene| {
                process.boot(scene);
                Ok(())
            })?,
            Action::ToNode(id) => self.hear(id)?,
            Action::ReadRing(id) => self.with_process(id, |process, scene| {
                process.client.announce(scene.env);
                Ok(())
            })?,
            Action::ToProcess(id) => self.with_process(id, Process::receive)?,
            Action::Wake(id, thread) => {
                self.with_process(id, |process, scene| process.wake(thread, scene))?
            }
            Action::Leak(id) => {
                machines.get_mut(id.node).map_or(Ok(()), |it| it.leak(id.process, env, oracle))?
            }
            Action::Die(id, death) => self.with_process(id, |process, scene| process.die(death, scene))?,

            Action::Arm(fault) => {
                self.armed.push(fault);
                env.agenda.after(self.plan.ambush, Action::Strike);
            }
            Action::Strike => {
                std::mem::take(&mut self.armed).into_iter().try_for_each(|it| faults::inject(it, self))?
            }
            Action::BringDown(node, task, harm) => faults::bring_down(node, task, harm, self)?,
            Action::StartNode(slot) => self.start_node(slot),
            Action::StartHead(folder) => head.start(folder, self.plan, env),
        }
        Ok(())
    }

    pub fn tell(&mut self, node: NodeId, event: Option<Event>) {
        if let Some((machine, event)) = self.machines.get_mut(node).zip(event) {
            if let Event::Received { from, messages, .. } = &event {
                self.oracle.overhear(from.incarnation.node, node, messages, self.env.now());
            }
            machine.tell(event, &mut self.env);
        }
    }

    pub fn with_process(
        &mut self,
        id: OwnerId,
        act: impl FnOnce(&mut Process, &mut Scene) -> Checked,
    ) -> Checked {
        let Some(machine) = self.machines.get_mut(id.node) else { return Ok(()) };
        machine.with_process(id.process, &mut self.env, &mut self.oracle, act)
    }

    /// Passes a process's next word to its node. Many holds are too brief for an audit to see, so any
    /// request that relies on one is an occasion to check it.
    fn hear(&mut self, id: OwnerId) -> Checked {
        let Some(machine) = self.machines.get_mut(id.node) else { return Ok(()) };
        let Some(event) = machine.take_event(id, &mut self.env, &mut self.oracle) else { return Ok(()) };
        if let Event::Request(_, Request::Hold { results, .. } | Request::Get { results, .. }) = &event {
            results
                .iter()
                .try_for_each(|&result| self.oracle.check_held(result, &self.machines, &self.env))?;
        }
        if !self.armed.is_empty() && self.env.chance(0.1) {
            self.env.soon(self.env.pace.link, Action::Strike);
        }
        self.tell(id.node, Some(event));
        Ok(())
    }

    /// An alarm gets a turn of its own, so that whatever is killed in that turn is killed for memory.
    fn watch_memory(&mut self, node: NodeId) -> Checked {
        let Some(machine) = self.machines.get_mut(node) else { return Ok(()) };
        let Some(alarm) = machine.memory.watch(&machine.processes, &mut self.env) else { return Ok(()) };
        self.env.coverage.count("memory: alarm");
        self.poll(node)?;
        let sound = |machine: &Machine| {
            machine
                .workers()
                .filter(|&it| !machine.memory.is_leaking(it) && !machine.processes[&it].is_dying())
                .count()
        };
        let before = sound(running(&mut self.machines, node));
        self.tell(node, Some(alarm));
        self.poll(node)?;
        let after = sound(running(&mut self.machines, node));
        ensure!(after >= before, MemoryAlarm, None, "{node:?} kills a worker that is not leaking");
        Ok(())
    }

    fn start_node(&mut self, slot: Slot) {
        let plan = &self.plan.nodes[slot];
        let machine = self.machines.start(slot, plan, &mut self.env);
        if self.is_healed {
            machine.disk.capacity = u64::MAX;
        }
        self.oracle.history.store_bytes.insert(machine.id, plan.store_bytes);
        self.oracle.history.plans.insert(machine.id, plan.clone());
        self.oracle.history.slots.insert(machine.id, slot);
        if plan.driver.is_some() {
            self.oracle.history.only_drivers.extend((plan.resources.cpu == 0).then_some(machine.id));
            let account = self.plan.accounts.0.keys().find(|name| ***name == slot.to_string()).cloned();
            let job = Job { account: account.unwrap_or_default(), ..Job::new(JobId::of_driver(machine.id)) };
            self.oracle
                .history
                .rules
                .extend(self.plan.accounts.0.get(&job.account).map(|it| (job.id, it.clone())));
            self.oracle.history.born(driver_of(machine.id), job.id, self.env.now());
            machine.processes.insert(ProcessId::DRIVER, Process::new(driver_of(machine.id), Arc::new(job)));
        }
        self.env.soon(self.env.pace.link, Action::Dial(machine.id));
    }

    fn leave(&mut self, node: NodeId) -> Checked {
        let Some(machine) = self.machines.get_mut(node) else { return Ok(()) };
        self.env.announce(Site::Node(node), format_args!("leaves"));
        let is_drained = machine.core.is_drained();
        if !is_drained {
            self.oracle.history.disturbed_at.insert(node, self.env.now());
        }
        match machine.restart_after {
            None => self.env.coverage.count("driver: left"),
            Some(pause) => {
                self.env.agenda.after(pause, Action::StartNode(machine.slot));
                self.env.coverage.count(if is_drained { "drain: done" } else { "drain: timed out" });
                for process in machine.workers().filter(|_| is_drained) {
                    self.oracle.drained(OwnerId { node, process }, &self.env)?;
                }
            }
        }
        machine.leave(&mut self.env);
        self.poll(node)?;
        self.stop_node(node, Manner::Plain)
    }

    pub fn stop_node(&mut self, node: NodeId, manner: Manner) -> Checked {
        let env = &mut self.env;
        self.machines.stop(node, manner, env, &mut self.oracle)?;
        self.oracle.history.stopped.insert(node, env.now());
        self.network.close(node, None, env);
        if manner == Manner::Plain {
            self.network.reset(node, env);
            self.head.hang_up(node, env);
        }
        Ok(())
    }

    fn poll(&mut self, node: NodeId) -> Checked {
        let mut effects = std::mem::take(&mut self.effects);
        let kills = running(&mut self.machines, node).poll(&mut effects, &mut self.env);
        self.oracle.note_twins(&running(&mut self.machines, node).core, &mut self.env);
        for effect in effects.drain(..) {
            if let Some(story) = &mut self.env.story {
                story.effect(self.env.agenda.now(), node, &effect);
            }
            self.carry_out(node, effect, kills)?;
        }
        self.effects = effects;
        running(&mut self.machines, node).report_closed_tables(&mut self.env, &mut self.oracle)?;
        self.oracle.polled(node, &self.machines, &self.env)?;
        self.oracle.check_rebuilds(node, &self.machines, &self.transfers, &self.env)
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect, kills: Death) -> Checked {
        let Self { env, oracle, .. } = self;
        let machine = running(&mut self.machines, node);
        match effect {
            Effect::Send { from, to, messages } => {
                ensure!(to.incarnation.node != node, ShellContract, None, "{node:?} sends to itself");
                oracle.sent(node, to.incarnation.node, &messages, env.now());
                messages.iter().for_each(|message| env.coverage.count_message(message));
                if messages.iter().filter(|it| matches!(it, tenure_core::Message::Run(_))).count() >= 8 {
                    let has_bundles = machine.core.leftovers().iter().any(|&(table, _)| table == "bundles");
                    env.coverage.add("owner: has bundled calls", has_bundles.into());
                }
                self.network.send(
                    Peer { incarnation: from, address: machine.address },
                    to.incarnation,
                    messages,
                    env,
                );
            }
            Effect::Forget(incarnation) => self.network.close(node, Some(incarnation), env),
            Effect::Fence(_, why) | Effect::RefuseHead(why) => {
                return Err(violation!(NoFalseDeath, None, "{node:?} refuses a correct message: {why}"));
            }
            Effect::ToHead(message) => self.head.send(node, message, env),
            Effect::RedialHead => self.head.redial(node, env),
            // There is one head here. `tests/election` has several.
            Effect::SeekHead | Effect::Log(..) => {}
            Effect::Joined(incarnation) => {
                env.announce(Site::Node(node), format_args!("joins as incarnation {}", incarnation.number));
                oracle.history.joined(incarnation, env.now());
                if let Some(program) = self.plan.nodes[machine.slot].driver.clone() {
                    self.with_process(driver_of(node), |driver, scene| driver.start_main(program, scene))?;
                }
            }

            Effect::Reply(process, reply) => {
                if matches!(reply, tenure_core::Reply::Retire) {
                    oracle.history.life_mut(OwnerId { node, process }).leaves_its_table =
                        machine.core.will_inherit(process);
                }
                oracle.note_reply(OwnerId { node, process }, &reply, env)?;
                machine.post(process, reply, env)
            }
            Effect::Spawn(process, job) => machine.spawn(process, job, env, oracle)?,
            Effect::Kill(process) => {
                ensure!(process != ProcessId::DRIVER, ShellContract, None, "{node:?} kills its driver");
                machine.kill(process, kills, env);
                oracle.killed(OwnerId { node, process }, kills, &self.machines, &self.transfers, env)?;
            }
            Effect::KillAllAt(time) => machine.set_kill_timer(time, env),
            Effect::SetYielding(..) => {} // A simulated task takes its time whatever else runs.
            Effect::Continue(_) => {}     // A simulated freeze ends by itself.
            Effect::Revoke { process, turn } => machine.revoke(process, turn, env),

            Effect::Write(extent, blob) => {
                machine.store.fill(extent, Bytes::Value(oracle.written(node, blob)?))?
            }
            Effect::Read(copy, extent) => machine.read(copy, extent, env, oracle)?,
            Effect::Commit(_) => {}
            Effect::Trim(extent) => machine.store.trim(extent)?,
            Effect::Disk(op) => machine.start_disk(op, env)?,

            Effect::Download(download) => self.transfers.download(machine, download, env)?,
            Effect::Abort(transfer) => self.transfers.ask_to_abort(node, transfer, env),
            Effect::Upload(transfer, Some(extent)) if machine.store.is_failing(extent, env) => {
                self.transfers.upload(transfer, None, env)?;
                env.soon(env.pace.channel, Action::Tell(node, Event::Uploaded(transfer)));
            }
            Effect::Upload(transfer, extent) => {
                let sent = extent.map(|extent| machine.store.lock(extent).map(|bytes| (extent, bytes)));
                self.transfers.upload(transfer, sent.transpose()?, env)?;
            }
        }
        Ok(())
    }
}

fn running(machines: &mut Machines, node: NodeId) -> &mut Machine {
    machines.get_mut(node).expect("only a running node is polled")
}
