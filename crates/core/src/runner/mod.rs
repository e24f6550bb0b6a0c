//! Runs the attempts that are sent to this node, and ends each of them exactly once.
//!
//! | File | Subject |
//! |---|---|
//! | `slots`, `outputs` | an attempt, from its inputs to its outcome |
//! | `queue`, `dispatch` | whose turn it is |
//! | `pool`, `worker` | the processes, and what they have been given |
//! | `demand` | what submitters are told of the load |
//! | `service` | whether more are taken |
//! | `views` | what inquirers are told |

mod demand;
mod dispatch;
mod outputs;
mod pool;
mod queue;
mod service;
mod slots;
mod views;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use demand::Activity;
use dispatch::Dispatch;
use pool::Pool;
use service::Service;
pub(crate) use slots::SlotId;
use slots::{Halt, Leader, Slots, Stage};
pub(crate) use worker::Doom;
use worker::State;

use crate::context::{Context, Services, Signal};
use crate::memoirs::Stint;
use crate::reads::ReadId;
use crate::store::Unavailable;
use crate::timing::ORPHAN_GRACE;
use crate::{
    Attempt, Effect, Ending, Exit, Extent, Map, Message, NodeId, Outcome, OwnerId, ProcessId, Reach, Reply,
    RequestId, Resources, ResultId, Seq, Sizes, SpanEnd, Stop, Template, TemplateId, Time, Usage,
};

/// After this many workers have died before starting an attempt, that counts as a death under it.
const FALSE_STARTS_LIMIT: u8 = 3;

/// What a task has been blocked on for this long is hurried, and again after each longer pause.
const HURRY_AFTER: Duration = Duration::from_millis(100);
const HURRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct Runner {
    slots: Slots,
    pool: Pool,
    dispatch: Dispatch,
    service: Service,
    templates: Map<NodeId, Map<TemplateId, Arc<Template>>>,
}

impl Runner {
    pub fn new(offer: Resources) -> Self {
        Self {
            slots: Slots::new(offer.cpu),
            pool: Pool::new(offer),
            dispatch: Dispatch::default(),
            service: Service::Open,
            templates: Map::default(),
        }
    }

    // Submitters

    pub fn define(&mut self, submitter: NodeId, template: Arc<Template>) {
        self.templates.entry(submitter).or_default().insert(template.id, template);
    }

    pub fn undefine_all(&mut self, submitter: NodeId) {
        self.templates.remove(&submitter);
    }

    pub fn on_run(&mut self, submitter: NodeId, attempt: Attempt, services: &mut Services) {
        if self.is_draining() {
            services.cx.send(submitter, Message::Draining);
            return services
                .cx
                .send(submitter, Message::Ended { attempt: attempt.id, outcome: Outcome::HandedBack });
        }
        let template = self.templates.get(&submitter).and_then(|templates| templates.get(&attempt.template));
        self.slots.open(
            submitter,
            attempt,
            template.expect("a template comes before its use").clone(),
            services,
        );
    }

    pub fn on_stop(&mut self, id: SlotId, how: Stop, services: &mut Services) {
        let halt = match how {
            Stop::IfQueued => Halt::Superseded,
            Stop::Cancel { force, recursive } => Halt::Cancelled { force, recursive },
        };
        self.halt(id, halt, services);
    }

    pub fn on_promote(&mut self, id: SlotId, depth: u16, now: Time) {
        if let Some(process) = self.slots.promote(id, depth, now) {
            self.pool.worker(process).hurry_at = now;
        }
    }

    pub fn on_settled(&mut self, id: SlotId, services: &mut Services) {
        self.slots.settle_one(id, services);
    }

    /// Hands back what is furthest from starting, and first what could run on any node.
    pub fn on_recall(&mut self, submitter: NodeId, mut cpu: u64, services: &mut Services) {
        let theirs = |is_named: bool| {
            let queued = self.slots.queue.backwards();
            queued
                .filter(move |(needs, id, _)| id.submitter == submitter && needs.named.is_empty() != is_named)
        };
        let recalled = theirs(false).chain(theirs(true)).take_while(|(needs, ..)| {
            let is_wanted = cpu > 0;
            cpu = cpu.saturating_sub(needs.weight());
            is_wanted
        });
        for id in recalled.map(|(_, id, _)| id).collect::<Vec<_>>() {
            self.slots.end(id, Outcome::HandedBack, services);
        }
    }

    /// Takes no more attempts, and hands back those that have not started.
    pub fn drain(&mut self, services: &mut Services) {
        if self.is_draining() {
            return;
        }
        self.service = Service::Finishing;
        self.templates.keys().for_each(|&submitter| services.cx.send(submitter, Message::Draining));
        for id in self.slots.find(|_, _| true) {
            self.halt(id, Halt::Superseded, services);
        }
    }

    pub fn on_farewell(&mut self, submitter: NodeId) {
        self.service.dismiss(submitter);
    }

    pub fn on_owner_gone(&mut self, owner: OwnerId, services: &mut Services) {
        for id in self.slots.find(|_, slot| slot.attempt.task.owner == owner) {
            self.halt(id, Halt::OwnerGone, services);
        }
    }

    pub fn on_submitter_gone(&mut self, node: NodeId, services: &mut Services) {
        let ids = self.slots.find(|id, _| id.submitter == node);
        // All are marked first, since ending one ends its followers.
        ids.iter().for_each(|&id| self.slots.slot(id).halt = Some(Halt::SubmitterGone));
        ids.into_iter().for_each(|id| self.halt(id, Halt::SubmitterGone, services));
        self.slots.settle(|id| id.submitter == node, services);
        self.slots.demand.forget_told(node);
        self.templates.remove(&node);
        self.service.dismiss(node);
    }

    pub fn on_input(
        &mut self,
        id: SlotId,
        index: u32,
        extent: Result<Extent, Unavailable>,
        services: &mut Services,
    ) {
        self.slots.on_input(id, index, extent, services);
    }

    pub fn on_listed(&mut self, id: SlotId, services: &mut Services) {
        self.slots.on_listed(id, services);
    }

    // Workers

    pub fn on_spawned(&mut self, process: ProcessId, services: &mut Services) {
        let worker = self.pool.worker(process);
        let State::Starting(first) = worker.state else { return };
        let owner = OwnerId { node: services.cx.me.node, process };
        services.cx.reply(process, Reply::Welcome { owner, job: worker.job.clone() });
        self.pool.set_state(process, State::Busy, services.cx.now);
        if self.slots.slot(first).halt.is_none() {
            dispatch::assign(first, process, &mut self.slots, &mut self.pool, services);
        } else {
            self.slots.resume(first, services);
            self.rest_if_done(process, &services.cx);
        }
    }

    pub fn on_done(&mut self, process: ProcessId, ending: Ending, services: &mut Services) {
        let worker = self.pool.worker(process);
        let began = worker.since;
        let (id, ran_us) = worker.finish(outputs::followable(&ending), services);
        let children = std::mem::take(&mut worker.children);
        worker.reads.clear();
        self.pool.set_running(process, true, &mut self.slots.queue, services.cx.now);
        let slot = self.slots.slot(id);
        let stint = Stint::new(&slot.attempt, process, began, services.cx.now, (&ending).into());
        services.cx.memoirs.spans.note(stint, &slot.template);
        if let Some(Halt::Cancelled { force, recursive: true }) = slot.halt {
            services.cx.signal(Signal::CancelChildren { process, children, force });
        }
        let outcome = if slot.leader == Leader::Met && slot.halt < Some(Halt::OwnerGone) {
            outputs::store(process, slot, ending, ran_us, services)
        } else {
            outputs::discard(process, ending, services);
            Outcome::HandedBack
        };
        self.slots.end(id, outcome, services);
        self.dispatch.progressed = services.cx.now;
        self.rest_if_done(process, &services.cx);
        self.interrupt_if_halted(process, services);
    }

    pub fn on_revoked(&mut self, process: ProcessId, claimed: u64, services: &mut Services) {
        let worker = self.pool.worker(process);
        worker.is_revoking = false;
        for id in worker.take_back(claimed, services) {
            self.slots.resume(id, services);
        }
        self.rest_if_done(process, &services.cx);
        self.interrupt_if_halted(process, services);
    }

    /// The process's holds and pins have been ended already.
    pub fn on_exited(&mut self, process: ProcessId, exit: Exit, claimed: u64, services: &mut Services) {
        let worker = self.pool.remove(process, &mut self.slots.queue, services.cx.now);
        let mut blame = Some(match worker.state {
            State::Doomed(Doom::Unwanted) => Outcome::HandedBack,
            State::Doomed(Doom::TooLate(handle)) => Outcome::TooLate(handle),
            State::Doomed(Doom::OutOfMemory) => Outcome::WorkerDied(Exit::OutOfMemory),
            _ => Outcome::WorkerDied(exit),
        });
        let first = if let State::Starting(first) = worker.state { Some((first, false)) } else { None };
        for (id, has_begun) in
            first.into_iter().chain(worker.line.iter().map(|turn| (turn.slot, turn.number < claimed)))
        {
            let slot = self.slots.slot(id);
            if has_begun {
                let stint =
                    Stint::new(&slot.attempt, process, worker.since, services.cx.now, SpanEnd::WorkerDied);
                services.cx.memoirs.spans.note(stint, &slot.template);
            }
            slot.false_starts += u8::from(!has_begun && claimed == 0 && blame.is_some());
            let blame = blame.take().filter(|_| has_begun || slot.false_starts >= FALSE_STARTS_LIMIT);
            match blame.or(has_begun.then_some(Outcome::HandedBack)) {
                Some(outcome) => self.slots.end(id, outcome, services),
                None => self.slots.resume(id, services),
            }
        }
    }

    /// Returns whether the worker was alive until now.
    pub fn kill(&mut self, process: ProcessId, doom: Doom, services: &mut Services) -> bool {
        let Some(state) = self.pool.get(process).map(|worker| worker.state) else { return false };
        if matches!(state, State::Doomed(_)) {
            return false;
        }
        self.pool.set_state(process, State::Doomed(doom), services.cx.now);
        services.cx.effects.push(Effect::Kill(process));
        if let State::Starting(first) = state {
            self.slots.resume(first, services);
        }
        true
    }

    /// Kills the worker that is most likely to blame, one at a time.
    pub fn on_memory_low(&self, usage: &[(ProcessId, u64)], cx: &mut Context) {
        if self.pool.iter().any(|worker| matches!(worker.state, State::Doomed(_))) {
            return;
        }
        let known = usage.iter().filter(|(process, _)| self.pool.get(*process).is_some());
        if let Some(&(process, _)) = known.max_by_key(|(_, bytes)| *bytes) {
            cx.signal(Signal::Kill(process, Doom::OutOfMemory));
        }
    }

    pub fn retire(&mut self, process: ProcessId, cx: &mut Context) {
        self.pool.set_state(process, State::Retiring, cx.now);
        cx.reply(process, Reply::Retire);
    }

    pub fn on_stay(&mut self, process: ProcessId, cx: &Context) {
        if self.pool.worker(process).state == State::Retiring {
            self.pool.set_state(process, State::Idle, cx.now);
        }
    }

    // The running task

    /// Notes a call that a process makes, and returns the new task's depth.
    pub fn on_submit(&mut self, process: ProcessId, task: Seq) -> u16 {
        let Some(worker) = self.pool.get_mut(process) else { return 0 };
        let Some(parent) = worker.running() else { return 1 };
        worker.children.push(task);
        self.slots.slot(parent).attempt.rank.depth.saturating_add(1)
    }

    /// The running task has taken up handles under its attempt's cover, and these are other processes'.
    pub fn on_covered(&mut self, process: ProcessId, handles: &[ResultId]) {
        if let Some(id) = self.pool.get(process).and_then(|worker| worker.running()) {
            let slot = self.slots.slot(id);
            slot.covered.extend(handles);
            slot.reach = Reach::Handles;
        }
    }

    pub fn on_blocked(&mut self, process: ProcessId, request: RequestId, cx: &mut Context) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        let Some(id) = worker.running() else { return };
        worker.reads.insert(request);
        (worker.blocked_since, worker.hurry_at) = (cx.now, cx.now + HURRY_AFTER);
        // What it waits for may be in line behind it.
        if worker.line.len() > 1 {
            worker.revoke(cx);
        }
        self.pool.set_running(process, false, &mut self.slots.queue, cx.now);
        self.slots.slot(id).delay_us = None;
        self.slots.set_activity(id, Activity::Blocked);
    }

    pub fn on_answered(&mut self, process: ProcessId, request: RequestId, cx: &Context) {
        let Some(worker) = self.pool.get_mut(process).filter(|worker| worker.reads.contains(&request)) else {
            return;
        };
        worker.reads.remove(&request);
        if let Some(id) = worker.running().filter(|_| worker.reads.is_empty()) {
            self.pool.set_running(process, true, &mut self.slots.queue, cx.now);
            self.slots.set_activity(id, Activity::Active);
        }
    }

    // Clocks

    /// Starts all that can start, and says when to be called again if that is soon.
    pub fn poll(&mut self, services: &mut Services) -> Option<Time> {
        let wake = self.dispatch.run(&mut self.slots, &mut self.pool, services);
        self.slots.demand.report(&mut services.cx);
        if self.slots.is_empty() {
            self.service.part(self.templates.keys().copied(), &mut services.cx);
        }
        wake
    }

    /// The reads that have blocked their tasks for long, each with the depth that its results deserve.
    pub fn overdue_reads(&mut self, now: Time) -> Vec<(ReadId, u16)> {
        let mut overdue = Vec::new();
        for worker in self.pool.iter_mut().filter(|worker| !worker.reads.is_empty() && worker.hurry_at <= now)
        {
            let Some(id) = worker.running() else { continue };
            let depth = self.slots.slot(id).attempt.rank.depth.saturating_add(1);
            overdue
                .extend(worker.reads.iter().map(|&request| (ReadId { process: worker.id, request }, depth)));
            worker.hurry_at = now + HURRY_AGAIN_AFTER;
        }
        overdue
    }

    /// Returns the workers that could be retired.
    pub fn tick(&mut self, services: &mut Services) -> Vec<ProcessId> {
        let now = services.cx.now;
        for worker in self.pool.iter().filter(|worker| worker.kill_at.is_some_and(|due| due <= now)) {
            services.cx.signal(Signal::Kill(worker.id, Doom::Unwanted));
        }
        for id in self.dispatch.hopeless(&self.slots, &self.pool, now) {
            self.slots.end(id, Outcome::HandedBack, services);
        }
        self.slots.queue.prune(now);
        self.slots.age();
        self.pool.surplus(now)
    }

    // Looking

    pub fn is_draining(&self) -> bool {
        self.service != Service::Open
    }

    /// Whether some outcome has not been sent yet, so that its owner knows nothing of its outputs.
    pub fn is_withholding(&self) -> bool {
        self.slots.withheld > 0
    }

    /// Whether it has drained, and every outcome has been heard.
    pub fn has_parted(&self) -> bool {
        self.service.has_ended()
    }

    pub fn attempts(&self) -> usize {
        self.slots.len()
    }

    pub fn needs_ticks(&self) -> bool {
        self.slots.queue.len() > 0 || self.slots.demand.has_invitations()
    }

    /// Whether what a process says still counts.
    pub fn is_doomed(&self, process: ProcessId) -> bool {
        self.pool.get(process).is_some_and(|worker| matches!(worker.state, State::Doomed(_)))
    }

    pub fn job_of(&self, process: ProcessId) -> Option<NodeId> {
        Some(self.pool.get(process)?.job.driver)
    }

    /// The workers, each with its job.
    pub fn workers(&self) -> impl Iterator<Item = (ProcessId, NodeId)> {
        self.pool.iter().map(|worker| (worker.id, worker.job.driver))
    }

    pub fn report(&self, usage: &mut Usage) {
        usage.resources_in_use = self.pool.in_use.clone();
        usage.resources_in_use.named.retain(|_, amount| *amount > 0);
        usage.workers = self.pool.len() as u32;
        usage.attempts_queued = self.slots.queue.len() as u32;
    }

    pub fn explain(&self, result: ResultId) -> impl Iterator<Item = String> {
        let slots = self.slots.find(|_, slot| slot.attempt.task == result).into_iter();
        slots
            .filter_map(|id| self.slots.get(id))
            .map(|slot| format!("{:?} is here: {:?}", slot.attempt.id, slot.stage))
    }

    pub fn sizes(&self) -> Sizes {
        let mut sizes = self.slots.sizes();
        sizes.push(("busy workers", self.pool.iter().filter(|worker| worker.grant.is_some()).count()));
        sizes
    }

    fn halt(&mut self, id: SlotId, halt: Halt, services: &mut Services) {
        if self.slots.get(id).is_none() {
            return;
        }
        let slot = self.slots.slot(id);
        slot.halt = slot.halt.max(Some(halt));
        match slot.stage {
            Stage::Following | Stage::Fetching { .. } | Stage::Queued => {
                self.slots.end(id, Outcome::HandedBack, services)
            }
            // Whether it has started is known only once the turnstile has been closed.
            Stage::Assigned(process) => self.pool.worker(process).revoke(&mut services.cx),
            Stage::Listing(_) => {}
        }
    }

    /// Stops a task that has started and is not wanted.
    fn interrupt_if_halted(&mut self, process: ProcessId, services: &mut Services) {
        let worker = self.pool.worker(process);
        let Some(turn) = worker.line.front().filter(|_| worker.state == State::Busy && !worker.is_revoking)
        else {
            return;
        };
        let interrupt = Reply::Interrupt { turn: turn.number };
        match self.slots.slot(turn.slot).halt {
            None | Some(Halt::Superseded) => {}
            Some(Halt::Cancelled { force, recursive }) => {
                if recursive {
                    let children = std::mem::take(&mut worker.children);
                    services.cx.signal(Signal::CancelChildren { process, children, force });
                }
                if force {
                    services.cx.signal(Signal::Kill(process, Doom::Unwanted));
                } else {
                    services.cx.reply(process, interrupt);
                }
            }
            // Killing at once would take with it whatever the worker owns for others.
            Some(Halt::OwnerGone | Halt::SubmitterGone) => {
                worker.kill_at.get_or_insert(services.cx.now + ORPHAN_GRACE);
                services.cx.reply(process, interrupt);
            }
        }
    }

    fn rest_if_done(&mut self, process: ProcessId, cx: &Context) {
        let worker = self.pool.worker(process);
        if worker.state == State::Busy && worker.line.is_empty() && !worker.is_revoking {
            worker.reads.clear();
            worker.children.clear();
            self.pool.end_grant(process, &mut self.slots.queue, cx.now);
            self.pool.set_state(process, State::Idle, cx.now);
        }
    }
}
