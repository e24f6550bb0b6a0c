//! Carries out the cores' effects: links, the head's connections, workers, stores and transfers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::*;

use crate::process::{Process, Scene};
use crate::world::{Faults, HEAD, World};

const BUSY_POLL: Duration = Duration::from_micros(20);

pub struct Machine {
    pub core: Node,
    pub has_cpus: bool,
    pub processes: BTreeMap<ProcessId, Process>,
    store: BTreeMap<u64, Blob>,
    due: Time,
    wakes: BTreeMap<ProcessId, Time>,
    kills_all_at: Option<Time>,
    connection: ConnectionId,
}

impl Machine {
    pub fn workers(&self) -> Vec<ProcessId> {
        self.processes.keys().copied().filter(|&it| it != ProcessId::DRIVER).collect()
    }
}

pub struct Transfer {
    to: NodeId,
    download: Download,
}

pub enum Action {
    /// Takes whatever is first on a route, so that delays cannot change the order.
    Deliver(NodeId, NodeId),
    Tell(NodeId, Event),
    TellHead(HeadEvent),
    FromHead(NodeId, ConnectionId, FromHead),
    Dial(NodeId),
    Poll(NodeId),
    Reply(OwnerId, Reply),
    Wake(OwnerId),
    Die(OwnerId),
    KillTimer(NodeId),
    EndTransfer(TransferId, Result<Blob, DownloadError>),
}

fn address(node: NodeId) -> SocketAddr {
    ([127, 0, 0, node.0 as u8], 7000).into()
}

impl World {
    pub fn start_node(&mut self, cpus: u64, has_driver: bool) {
        let id = NodeId((self.machines.len() + self.crashed.len() + 1) as u64);
        let (program, started, platform) = Default::default();
        let (hostname, resources) = (id.to_string(), Resources::cpus(cpus));
        let profile = Profile {
            hostname,
            pid: 0,
            program,
            started,
            has_driver,
            platform,
            site: Default::default(),
            resources,
            store_bytes: 1 << 24,
        };
        let steps_per_poll = if self.rng.bool() { 2 } else { work::STEPS_PER_POLL };
        let config = NodeConfig {
            id,
            address: address(id),
            profile,
            recipe_budget_bytes: 1 << 30,
            neighbourhood: 16,
            steps_per_poll,
        };
        let driver = Process::new(
            OwnerId { node: id, process: ProcessId::DRIVER },
            Arc::new(Job::new(JobId::of_driver(id))),
        );
        let processes = BTreeMap::from_iter(has_driver.then_some((ProcessId::DRIVER, driver)));
        let (store, due, wakes, kills_all_at, connection) = Default::default();
        let core = Node::new(config, self.now);
        self.machines.insert(
            id,
            Machine { core, has_cpus: cpus > 0, processes, store, due, wakes, kills_all_at, connection },
        );
        self.send(HEAD, id, Action::Dial(id));
    }

    /// Another node of the same kind takes its place.
    pub fn crash_node(&mut self, node: NodeId, is_plain: bool) {
        self.trace(node, format_args!("FAULT crash, plain: {is_plain}"));
        let Machine { core, processes, connection, .. } = self.machines.remove(&node).expect("it runs");
        self.crashed.insert(node, is_plain);
        self.crashed_as.push(core.incarnation());
        processes.values().for_each(|it| self.history.on_exited(it.id, it.life, self.now));
        for (_, unsent) in self.routes.iter_mut().filter(|((from, _), _)| *from == node) {
            unsent.truncate(self.rng.usize(..=unsent.len()));
        }
        if is_plain {
            self.send(node, HEAD, Action::TellHead(HeadEvent::ClosedByKernel(connection)));
            for peer in self.machines.keys().copied().collect::<Vec<_>>() {
                self.send(node, peer, Action::Tell(peer, Event::LinkBroke(core.incarnation())));
            }
        }
        let has_driver = processes.contains_key(&ProcessId::DRIVER);
        self.history.condemned.extend(has_driver.then_some(node));
        self.start_node(if has_driver { 0 } else { 4 }, has_driver);
    }

    pub fn end_process(&mut self, id @ OwnerId { node, process }: OwnerId, exit: Exit) {
        if let Some(it) = self.machines.get_mut(&node).and_then(|it| it.processes.remove(&process)) {
            self.history.on_exited(id, it.life, self.now);
            self.tell_soon(node, Event::Exited { process, exit, claimed: it.turnstile });
        }
    }

    fn next_number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn at(&mut self, time: Time, action: Action) {
        let number = self.next_number();
        self.agenda.insert((time.max(self.now), number), action);
    }

    fn soon(&mut self, action: Action) {
        let most_us = if self.rng.u8(..50) == 0 { 20_000 } else { 400 };
        let delay = Duration::from_micros(self.rng.u64(..most_us));
        self.at(self.now + delay, action);
    }

    fn send(&mut self, from: NodeId, to: NodeId, action: Action) {
        self.routes.entry((from, to)).or_default().push_back(action);
        self.soon(Action::Deliver(from, to));
    }

    fn tell_soon(&mut self, node: NodeId, event: Event) {
        self.send(node, node, Action::Tell(node, event));
    }

    pub fn act(&mut self, action: Action) {
        match action {
            Action::Deliver(from, to) => match self.blocked_until(from, to) {
                Some(clear) => {
                    let jitter = Duration::from_micros(self.rng.u64(..2_000));
                    self.at(clear + jitter, action)
                }
                None => self
                    .routes
                    .entry((from, to))
                    .or_default()
                    .pop_front()
                    .into_iter()
                    .for_each(|it| self.act(it)),
            },
            Action::Tell(node, event) => self.tell(node, event),
            Action::TellHead(event) => {
                self.head.handle(self.now, event);
                self.poll_by(HEAD, self.now + BUSY_POLL);
            }
            Action::FromHead(node, connection, word) => {
                if self.machines.get(&node).is_some_and(|it| it.connection == connection) {
                    self.tell(node, Event::FromHead(word));
                }
            }
            Action::Dial(node) => {
                let connection = ConnectionId(self.next_number() << 8 | node.0);
                self.machines.entry(node).and_modify(|it| it.connection = connection);
                self.tell(node, Event::HeadConnected);
            }
            Action::Poll(place) => self.poll(place),
            Action::Reply(id, reply) => self.run_process(id, Some(reply)),
            Action::Wake(id) => {
                match self.blocked_until(id.node, id.node).filter(|_| id.process == ProcessId::DRIVER) {
                    Some(clear) => self.at(clear, action),
                    None if self
                        .machines
                        .get(&id.node)
                        .and_then(|it| it.wakes.get(&id.process))
                        .is_some_and(|&it| it <= self.now) =>
                    {
                        self.run_process(id, None)
                    }
                    None => {}
                }
            }
            Action::Die(id) => self.end_process(id, Exit::Signal(9)),
            Action::KillTimer(node) => self.check_kill_timer(node),
            Action::EndTransfer(id, bytes) => {
                let Some(Transfer { to, download }) = self.transfers.remove(&id) else { return };
                let Some(machine) = self.machines.get_mut(&to) else { return };
                let outcome = bytes.map(|bytes| _ = machine.store.insert(download.into.offset, bytes));
                self.tell(to, Event::Downloaded(download.transfer, outcome));
            }
        }
    }

    fn check_kill_timer(&mut self, node: NodeId) {
        let Some(machine) = self.machines.get_mut(&node) else { return };
        if machine.kills_all_at.take_if(|due| *due <= self.now).is_some() {
            let workers = machine.workers();
            self.history.count("killed by the kernel");
            self.tell_soon(node, Event::AllKilled);
            workers
                .into_iter()
                .for_each(|process| self.end_process(OwnerId { node, process }, Exit::Signal(9)));
        }
    }

    fn run_process(&mut self, id: OwnerId, reply: Option<Reply>) {
        let Self { now, rng, history, machines, is_working, faults, .. } = self;
        let Some(Machine { processes, store, wakes, .. }) = machines.get_mut(&id.node) else { return };
        let Some(process) = processes.get_mut(&id.process) else { return };
        let may_kill = *faults == Faults::Any;
        let is_due = wakes.get(&id.process).is_none_or(|due| due <= now);
        let scene = &mut Scene { now: *now, rng, history, store, is_working: *is_working, may_kill };
        if reply.is_some_and(|reply| !process.receive(reply, scene)) {
            return self.end_process(id, Exit::Code(0));
        }
        let next = process.wake(is_due, scene).map(|pause| *now + pause);
        let booked = wakes.remove(&id.process).filter(|_| !is_due);
        let wake = next.into_iter().chain(booked).min();
        wakes.extend(wake.map(|it| (id.process, it)));
        for request in std::mem::take(&mut process.requests) {
            self.tell_soon(id.node, Event::Request(id.process, request));
        }
        wake.filter(|_| wake != booked).into_iter().for_each(|time| self.at(time, Action::Wake(id)));
    }

    fn tell(&mut self, node: NodeId, event: Event) {
        self.trace(node, format_args!("<- {event:?}"));
        let is_answer = match &event {
            Event::FromHead(_) => true,
            Event::Received { from, messages, .. } => {
                messages.contains(&Message::Pong)
                    && self.machines.get(&from.incarnation.node).is_some_and(|it| it.has_cpus)
            }
            _ => false,
        };
        if let Event::FromHead(FromHead::Ack { gives_verdicts: false, .. }) = event {
            self.verdicts_withheld_at = Some(self.now);
        }
        self.answered_at.extend(is_answer.then_some((node, self.now)));
        if let Some(machine) = self.machines.get_mut(&node) {
            machine.core.handle(self.now, event);
            self.poll_by(node, self.now + BUSY_POLL);
        }
    }

    fn due(&mut self, place: NodeId) -> Option<&mut Time> {
        if place == HEAD { Some(&mut self.head_due) } else { Some(&mut self.machines.get_mut(&place)?.due) }
    }

    fn poll_by(&mut self, place: NodeId, time: Time) {
        let now = self.now;
        if let Some(due) = self.due(place).filter(|due| **due <= now || time < **due) {
            *due = time;
            self.at(time, Action::Poll(place));
        }
    }

    fn poll(&mut self, place: NodeId) {
        let now = self.now;
        if self.due(place).is_none_or(|due| *due != now) {
            return;
        }
        let next = if let Some(clear) = self.blocked_until(place, place) {
            clear + Duration::from_micros(self.rng.u64(..2_000))
        } else if let Some(machine) = self.machines.get_mut(&place) {
            let mut effects = Vec::new();
            let next = machine.core.poll(now, &mut effects);
            effects.into_iter().for_each(|effect| self.carry_out(place, effect));
            next
        } else {
            let mut effects = Vec::new();
            let next = self.head.poll(now, &mut effects);
            effects.into_iter().for_each(|effect| self.carry_out_for_head(effect));
            next
        };
        self.poll_by(place, next.max(now + BUSY_POLL));
    }

    fn carry_out_for_head(&mut self, effect: HeadEffect) {
        match effect {
            HeadEffect::Send(connection, word) => {
                let node = NodeId(connection.0 & 0xff);
                self.send(HEAD, node, Action::FromHead(node, connection, word));
            }
            HeadEffect::SaveNames(records) => self.saved.extend(records),
            HeadEffect::Replace(records) => self.saved = records,
            HeadEffect::Save(lines) => {
                self.saved.extend(lines.iter().cloned().map(RosterRecord::Line));
                let has_driver = |node: &NodeId| {
                    self.machines.get(node).is_some_and(|it| it.processes.contains_key(&ProcessId::DRIVER))
                };
                let dead = lines.iter().filter(|it| it.verdict.is_some()).map(|it| it.peer.incarnation);
                for incarnation in dead {
                    let (node, at) =
                        (incarnation.node, *self.history.verdicts.entry(incarnation).or_insert(self.now));
                    if has_driver(&node) {
                        self.history.condemned.insert(node);
                    } else if let Some(machine) = self.machines.get(&node).filter(|_| at == self.now) {
                        self.history
                            .expelled
                            .extend(machine.processes.keys().map(|&process| OwnerId { node, process }));
                    }
                }
            }
            HeadEffect::Probe(Peer { incarnation, .. })
                if self.crashed.get(&incarnation.node) == Some(&true) =>
            {
                self.send(incarnation.node, HEAD, Action::TellHead(HeadEvent::Refused(incarnation)));
            }
            HeadEffect::Close(_, why) => panic!("the head refuses a correct message: {why}"),
            _ => {}
        }
    }

    fn carry_out(&mut self, node: NodeId, effect: Effect) {
        self.trace(node, format_args!("-> {effect:?}"));
        let machine = self.machines.get_mut(&node).expect("it was just polled");
        match effect {
            Effect::Send { from, to, messages } => {
                let is_handed_back =
                    |it: &Message| matches!(it, Message::Actor(ActorMessage::Ended(_, CallEnd::HandedBack)));
                messages
                    .iter()
                    .filter(|it| is_handed_back(it))
                    .for_each(|_| self.history.count("handed back"));
                messages.iter().for_each(|it| self.history.on_sent(node, to.incarnation.node, it));
                let (from, to) = (Peer { incarnation: from, address: address(node) }, to.incarnation);
                self.send(node, to.node, Action::Tell(to.node, Event::Received { from, to, messages }));
            }
            Effect::ToHead(word) if machine.connection != ConnectionId::default() => {
                let event = HeadEvent::Received(machine.connection, word);
                self.send(node, HEAD, Action::TellHead(event));
            }
            Effect::RedialHead if machine.connection != ConnectionId::default() => {
                let event = HeadEvent::Closed(std::mem::take(&mut machine.connection));
                self.send(node, HEAD, Action::TellHead(event));
                self.send(HEAD, node, Action::Dial(node));
            }
            Effect::Joined(incarnation) if machine.processes.contains_key(&ProcessId::DRIVER) => {
                (incarnation.number % 100 > 0).then(|| self.history.count("driver rejoined"));
                self.run_process(OwnerId { node, process: ProcessId::DRIVER }, None);
            }
            Effect::Reply(process, reply) => {
                self.send(node, node, Action::Reply(OwnerId { node, process }, reply))
            }
            Effect::Spawn(process, job) => {
                machine.processes.insert(process, Process::new(OwnerId { node, process }, job));
                self.tell_soon(node, Event::Spawned(process));
            }
            Effect::Kill(process) => self.soon(Action::Die(OwnerId { node, process })),
            Effect::KillAllAt(time) => {
                machine.kills_all_at = time;
                time.into_iter().for_each(|time| self.at(time, Action::KillTimer(node)));
            }
            Effect::Revoke { process, turn } => {
                if let Some(worker) = machine.processes.get_mut(&process) {
                    let claimed = std::mem::replace(&mut worker.turnstile, turn);
                    self.tell_soon(node, Event::Revoked { process, claimed });
                }
            }
            Effect::Write(extent, bytes) => _ = machine.store.insert(extent.offset, bytes),
            Effect::Disk(DiskOp::Trim(_)) => {}
            Effect::Disk(work) => {
                if let DiskOp::Spill { from, to, .. } | DiskOp::Restore { from, to, .. } = work {
                    machine.store.insert(to.offset, machine.store[&from.offset].clone());
                }
                self.tell_soon(node, Event::DiskDone(Ok(())));
            }
            Effect::Download(download) => self.start_transfer(node, download),
            Effect::Abort(download) => {
                let is_it = |it: &Transfer| it.to == node && it.download.transfer == download;
                if let Some(&id) = self.transfers.iter().find(|(_, it)| is_it(it)).map(|(id, _)| id) {
                    self.send(node, node, Action::EndTransfer(id, Err(DownloadError::Broken)));
                }
            }
            Effect::Upload(id, extent) => {
                let bytes = extent.and_then(|it| machine.store.get(&it.offset).cloned());
                extent.inspect(|_| self.tell_soon(node, Event::Uploaded(id)));
                if let Some(&Transfer { to, download }) = self.transfers.get(&id) {
                    // A relay may be asked for bytes that it has yet to get, which is not simulated.
                    let bytes = bytes.filter(|it| xxhash_rust::xxh3::xxh3_64(it) == download.copy.checksum.0);
                    self.send(node, to, Action::EndTransfer(id, bytes.ok_or(DownloadError::Missing)));
                }
            }
            Effect::Fence(_, why) | Effect::RefuseHead(why) => {
                panic!("{node:?} refuses a correct message: {why}")
            }
            Effect::Log(_, printed) => panic!("{node:?} has expelled a correct worker: {printed:?}"),
            _ => {}
        }
    }

    fn start_transfer(&mut self, to: NodeId, download: Download) {
        let Download { from, copy, into, hops, upstream, .. } = download;
        let (id, source) = (TransferId(self.next_number()), from.incarnation.node);
        self.transfers.insert(id, Transfer { to, download });
        if self.rng.u8(..10) == 0 {
            return self.send(to, to, Action::EndTransfer(id, Err(DownloadError::Broken)));
        }
        let wanted = Wanted { copy, end: into.len, hops, upstream };
        self.send(to, source, Action::Tell(source, Event::UploadWanted(id, wanted)));
    }
}
