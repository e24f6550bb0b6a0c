//! Which node each of this node's tasks goes to.
//!
//! Tasks are pushed straight to runners, within a window on each that is just deep enough to hide a round
//! trip. When a CPU is free somewhere and nothing is left to send there, queued work is recalled. Every
//! attempt is remembered until its runner has ended it, or has had its verdict.
//!
//! | File | Subject |
//! |---|---|
//! | `ready` | which task goes next |
//! | `fleet` | which node has room for it |
//! | `footprint` | whether it is worth a new worker |
//! | `share` | where to queue behind other jobs |
//! | `lanes` | the attempts that are outstanding on a node |
//! | `paces` | how long tasks take, and which nodes are slow |
//! | `stalls` | which nodes are so slow that nothing of theirs ends |
//! | `absentees` | which nodes are waited for, when those that are left cannot start workers |

mod absentees;
mod fleet;
mod footprint;
mod lanes;
mod paces;
mod ready;
mod share;
mod stalls;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use absentees::Absentees;
use fleet::{Fleet, Request, Seat};
use footprint::Footprint;
pub(crate) use lanes::Ended;
use lanes::{FIRST_RECALL_AFTER, Lanes, Recall};
use paces::{Paces, SCORE_LASTS};
pub(crate) use ready::Ticket;
use ready::{QueueId, Ready, ReadyQueue, ReadyTask};
use share::Share;
use stalls::Stalls;

use crate::context::Context;
use crate::{
    Attempt, AttemptId, Defined, Definition, Exit, JobId, Load, Map, Message, NodeId, Outcome, OwnerId,
    Profile, ResultId, Set, Sizes, Template, Time, UNIT, Warning,
};

/// A window holds about this much work for each CPU, beyond what is running.
const WINDOW_US: u64 = 4_000;
const BACKLOG_16THS: std::ops::RangeInclusive<u64> = 8..=16 * 256;

/// A line is running out when it has no more than this many tasks for each CPU.
const LAST_ROUNDS: usize = 16;

/// Broken nodes are tried again once none has failed for this long. If each had a clock of its own, a job
/// whose workers can start nowhere would go round a large cluster for ever.
const FORGIVE_AFTER: Duration = Duration::from_secs(30);

const ROLL_CALL_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct Placement {
    ready: Ready,
    fleet: Fleet,
    footprint: Footprint,
    /// Only the nodes with attempts outstanding.
    outstanding: BTreeMap<NodeId, Lanes>,
    /// The CPU that each job's outstanding lanes need. Workers of several jobs may submit from one node.
    cpu_by_job: Map<JobId, u64>,
    defined: Map<NodeId, Defined>,
    /// They are not in the fleet, though they may have attempts outstanding.
    draining: Set<NodeId>,
    absentees: Absentees,
    paces: Paces,
    stalls: Stalls,
    next_attempt: u64,
    next_recalls: Time,
    next_roll_call: Time,
    forgive_at: Option<Time>,
    me: NodeId,
    share: Share,
}

/// The queues that may still have a task to place in this round. The job that has least outstanding for its weight
/// goes first, and within a job the most urgent task.
pub(crate) struct Round(BinaryHeap<(Reverse<u64>, Ticket, QueueId)>);

impl Placement {
    pub fn new(me: NodeId) -> Self {
        Self {
            ready: Ready::default(),
            fleet: Fleet::new(me),
            footprint: Footprint::default(),
            outstanding: BTreeMap::new(),
            cpu_by_job: Map::default(),
            defined: Map::default(),
            draining: Set::default(),
            absentees: Absentees::default(),
            paces: Paces::default(),
            stalls: Stalls::default(),
            next_attempt: 0,
            next_recalls: Time::default(),
            next_roll_call: Time::default(),
            forgive_at: None,
            me,
            share: Share::default(),
        }
    }

    // Choosing

    pub fn enqueue(&mut self, ticket: Ticket, template: &Arc<Template>) {
        self.ready.push(ReadyTask { ticket, template: template.clone() });
    }

    /// Call it before each round of choosing.
    pub fn advance(&mut self, now: Time) {
        self.footprint.advance(now, self.fleet.warm_cpus());
    }

    /// `links` counts the tasks that wait in a chain behind one.
    pub fn put_long_chains_first(&mut self, links: impl FnMut(&Ticket) -> usize) {
        self.ready.put_long_chains_first(LAST_ROUNDS * self.fleet.cpus(), links);
    }

    pub fn begin_round(&mut self, now: Time) -> Round {
        let (mut open, mut closed) = (BinaryHeap::new(), Vec::new());
        for (id, queue) in self.ready.queues() {
            if self.best(queue).is_some() {
                open.push(self.turn_of(id, queue));
            } else if !self.fleet.can_run(&queue.first().template.needs, |_| true) {
                closed.push(id);
            }
        }
        for id in closed {
            self.ready.park(id, now, |needs| self.fleet.can_run(needs, |_| true));
            open.extend(self.ready.get(id).map(|queue| self.turn_of(id, queue)));
        }
        Round(open)
    }

    /// The next task and a node with room for it, if there are both.
    pub fn next(&mut self, Round(open): &mut Round) -> Option<(Ticket, NodeId)> {
        loop {
            let (.., id) = open.pop()?;
            let Some(node) = self.ready.get(id).and_then(|queue| self.best(queue)) else { continue };
            let task = self.ready.pop(id)?;
            open.extend(self.ready.get(id).map(|queue| self.turn_of(id, queue)));
            return Some((task.ticket, node));
        }
    }

    /// Improves on the node from [`Self::next`], given those that have the task's bytes.
    pub fn choose(&mut self, best: NodeId, template: &Template, store_bytes: u64, near: &[NodeId]) -> NodeId {
        let request = Request { store_bytes, ..self.request(template) };
        if template.spread {
            return self.fleet.take_turn(best, request);
        }
        let node =
            near.iter().copied().find(|&node| self.fleet.is_as_good(node, best, request)).unwrap_or(best);
        if !template.needs.named.is_empty() {
            self.fleet.note_turn(node);
        }
        node
    }

    /// Whether a task may go to a node whose window is full, for the sake of the bytes. That costs nothing
    /// while plenty of other work is waiting, since no CPU elsewhere will go short.
    pub fn can_overfill(&self, node: NodeId, template: &Template) -> bool {
        let waiting = self.ready.get(QueueId::of(template, 0)).map_or(0, ReadyQueue::len);
        let request = self.request(template);
        let doubled = Request { backlog_16ths: 2 * request.backlog_16ths + 16, ..request };
        !template.spread && waiting > 2 * self.fleet.cpus() && self.fleet.takes(node, doubled)
    }

    pub fn can_follow(&self, node: NodeId, leader: AttemptId, template: &Template) -> bool {
        !template.spread
            && self.outstanding.get(&node).is_some_and(|lanes| lanes.can_follow(leader, template))
    }

    // Attempts

    pub fn new_attempt(&mut self) -> AttemptId {
        self.next_attempt += 1;
        AttemptId(self.next_attempt)
    }

    /// `is_second` if another attempt of the task is still out.
    pub fn send(
        &mut self,
        node: NodeId,
        attempt: Attempt,
        template: &Arc<Template>,
        is_second: bool,
        cx: &mut Context,
    ) {
        let lanes = self.outstanding.entry(node).or_default();
        if let Some(leader) = attempt.follows {
            lanes.follow(leader, attempt.id, attempt.task, template.id);
        } else {
            let is_drivers = template.job.driver == self.me;
            let is_charged = is_drivers && self.share.has_rivals();
            lanes.start(attempt.id, attempt.task, template.clone(), is_charged, is_second, cx.now);
            if is_drivers {
                self.share.adopt(&template.job, self.fleet.homes());
            }
            *self.cpu_by_job.entry(template.job.id()).or_default() += template.needs.weight();
            self.footprint.on_sent(self.paces.lane_us(template.id), cx.now);
            self.fleet.update(node, |seat| {
                seat.is_warm = true;
                seat.mine.cpu += template.needs.weight();
                seat.mine.add_named(&template.needs);
                if seat.is_oversubscribed() {
                    lanes.note_queued(attempt.id);
                }
                if is_drivers {
                    self.share.report(node, seat, cx);
                }
            });
        }
        let definition = self.defined.entry(node).or_default().add(template);
        if definition != Definition::Known {
            if definition == Definition::NewAfterForgetting {
                cx.send(node, Message::UndefineAll);
            }
            cx.send(node, Message::Define(template.clone()));
        }
        cx.send(node, Message::Run(attempt));
    }

    /// `None` unless the attempt is outstanding on that node.
    pub fn task_of(&self, node: NodeId, attempt: AttemptId) -> Option<ResultId> {
        self.outstanding.get(&node)?.task_of(attempt)
    }

    pub fn on_ended(
        &mut self,
        node: NodeId,
        attempt: AttemptId,
        outcome: &Outcome,
        now: Time,
    ) -> Option<Ended> {
        let (ran_us, took_us) = match *outcome {
            Outcome::Returned { ran_us, took_us, .. } => (ran_us, took_us),
            _ => (0, None),
        };
        if let Outcome::NoWorker(_) = outcome {
            self.fleet.set_broken(node, true);
            self.forgive_at = Some(now + FORGIVE_AFTER);
        } else if ran_us > 0 {
            self.fleet.set_broken(node, false);
        }
        let lanes = self.outstanding.get_mut(&node)?;
        let (ended, turn, finished) = lanes.end(attempt, ran_us, now)?;
        if lanes.len() == 0 {
            self.outstanding.remove(&node);
        }
        match outcome {
            // A recalled task is still waiting. If that were forgotten, it would be sent straight back.
            Outcome::HandedBack => {}
            _ if self.outstanding.is_empty() => self.footprint.on_idle(),
            _ => self.footprint.on_progress(now),
        }
        if ran_us > 0 {
            self.stalls.on_returned(turn, ran_us.into(), now);
            let is_busy = |other: &&NodeId| {
                **other != node && self.fleet.seat(**other).is_some_and(|seat| !seat.has_excuse())
            };
            let others_are_idle =
                || self.outstanding.keys().filter(is_busy).count() < self.fleet.most_laggards();
            let is_slow = took_us.map(|took_us| {
                self.paces.on_attempt(
                    node,
                    turn.template,
                    ran_us.into(),
                    took_us.into(),
                    now,
                    others_are_idle,
                )
            });
            self.fleet.on_returned(node, is_slow);
        }
        if let Some(lane) = finished {
            self.uncount(&lane.template);
            // The runner reports the time, so no limit on one message would bound these totals.
            let charged_us = if lane.is_charged { lane.ran_us } else { 0 };
            let cpu_us = charged_us.saturating_mul(lane.template.needs.weight());
            self.share.served_cpu_us = self.share.served_cpu_us.saturating_add(cpu_us);
            self.fleet.update(node, |seat| {
                seat.served_cpu_us = seat.served_cpu_us.saturating_add(cpu_us);
                seat.mine.cpu -= lane.template.needs.weight();
                seat.mine.subtract_named(&lane.template.needs);
            });
            if ran_us > 0 {
                self.paces.on_lane(lane.template.id, lane.ran_us, WINDOW_US);
            }
        }
        Some(ended)
    }

    pub fn void(&mut self, node: NodeId, attempt: AttemptId) -> Vec<(AttemptId, ResultId)> {
        self.outstanding.get_mut(&node).map(|lanes| lanes.void(attempt)).unwrap_or_default()
    }

    // Nodes

    pub fn on_joined(&mut self, node: NodeId, profile: &Arc<Profile>, cx: &Context) {
        if !self.is_draining(node) {
            self.fleet.add(node, profile, cx.suspicion.is_suspect(node));
            self.ready.unpark(&profile.resources);
        }
    }

    pub fn on_draining(&mut self, node: NodeId, cx: &Context) {
        if !self.is_draining(node) {
            self.expect_back(node, cx);
            self.draining.insert(node);
            self.fleet.remove(node);
        }
    }

    /// A node is leaving the fleet, or left before this one joined.
    pub fn expect_back(&mut self, node: NodeId, cx: &Context) {
        if let Some(profile) = cx.roster.get(node).and_then(|member| member.profile.as_ref())
            && !self.is_draining(node)
            && !self.fleet.is_broken(node)
        {
            self.absentees.add(profile, cx.now);
        }
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.draining.contains(&node)
    }

    /// The nodes that are staying take turns to inherit copies.
    pub fn next_heir(&mut self) -> Option<NodeId> {
        self.fleet.next_heir()
    }

    pub fn on_load(&mut self, node: NodeId, reported: Load, cx: &mut Context) {
        if self.fleet.seat(node).is_some_and(Seat::has_excuse) {
            self.outstanding.entry(node).and_modify(|lanes| lanes.progressed = cx.now);
        }
        self.fleet.update(node, |seat| {
            seat.load = reported;
            if seat.claim == 0 && seat.excess() > 0 {
                self.share.report(node, seat, cx);
            }
        });
    }

    pub fn on_cooled(&mut self, node: NodeId) {
        self.fleet.update(node, |seat| seat.is_warm = false);
    }

    /// A node that falls silent again and again is shunned, since each time strands all that it has made. If
    /// many are silent at once, the fault is not theirs.
    pub fn on_suspected(&mut self, node: NodeId, cx: &Context) {
        let is_alone = cx.suspicion.suspects().nth(self.fleet.most_laggards()).is_none();
        let mut before = None;
        self.fleet.update(node, |seat| {
            seat.is_suspect = true;
            before = is_alone.then(|| seat.fell_silent.replace(cx.now)).flatten();
        });
        // That reaches back beyond a shunning, during which it is seldom waited for.
        if before.is_some_and(|before| cx.now - before < 2 * SCORE_LASTS) {
            self.fleet.shun(node, cx.now);
        }
    }

    pub fn on_cleared(&mut self, node: NodeId) {
        self.fleet.update(node, |seat| seat.is_suspect = false);
    }

    /// No worker could start for a task on `node`. Returns whether a sound node fits it, or one that is expected back.
    pub fn can_do_better(&mut self, template: &Template, node: NodeId, exit: Exit, cx: &mut Context) -> bool {
        if self.fleet.has_sound_node_for(&template.needs) {
            return true;
        }
        let must_wait = self.absentees.can_run(&template.needs);
        if must_wait && self.absentees.wait(template.job.driver, cx.now) {
            let warning = Warning::NoWorkers { task: template.name.clone(), node, exit };
            cx.send(template.job.driver, Message::Warn(warning));
        }
        must_wait
    }

    /// Whether a node that is live, or expected back, fits the task and has a store that can take a value of this size.
    pub fn has_store_for(&self, template: &Template, size: u64) -> bool {
        // Nobody restarts a driver.
        let restarting = self.absentees.profiles().filter(|profile| !profile.has_driver);
        let mut profiles = self.fleet.profiles().chain(restarting);
        profiles.any(|profile| profile.store_bytes >= size && profile.resources.can_run(&template.needs))
    }

    pub fn review_broken(&mut self, now: Time) {
        self.absentees.expire(now);
        if self.forgive_at.take_if(|due| *due <= now).is_some() {
            self.fleet.forgive_broken();
        }
    }

    /// The nodes whose work should now be done again elsewhere: the slow if other CPUs have none, and the shunned in
    /// any case, since whatever more they make will be stranded.
    pub fn stragglers(&mut self, now: Time) -> Vec<NodeId> {
        for node in self.paces.lapse(now) {
            self.fleet.update(node, |seat| seat.is_slow = false);
        }
        let lapsed = self.fleet.shunned().iter().filter(|(_, named)| now - **named >= SCORE_LASTS);
        for node in lapsed.map(|(&node, _)| node).collect::<Vec<_>>() {
            self.fleet.pardon(node);
        }
        let mut laggards: Vec<_> = self.fleet.shunned().keys().copied().collect();
        if self.has_cpu_to_spare() {
            for node in self.stalls.find(&self.outstanding, &self.fleet, now) {
                self.paces.condemn(node, now);
                self.fleet.update(node, |seat| seat.is_slow = true);
            }
            laggards.extend(self.paces.slow());
        }
        laggards.retain(|node| self.outstanding.contains_key(node));
        laggards
    }

    /// Whether a CPU would still be free once all the work that is waiting, here or on a runner, had been given one.
    fn has_cpu_to_spare(&self) -> bool {
        if self.fleet.free_cpu(1, true) == 0 {
            return false;
        }
        let placeable = self.ready.queues().filter(|(_, queue)| self.best(queue).is_some());
        let here =
            placeable.map(|(_, queue)| queue.first().template.needs.cpu.saturating_mul(queue.len() as u64));
        let seats = self.outstanding.keys().filter_map(|&node| self.fleet.seat(node));
        let there = seats.filter(|seat| seat.is_usable()).map(Seat::excess);
        let waiting = here.chain(there).fold(0, u64::saturating_add);
        self.fleet.free_cpu(waiting.saturating_add(1), true) > waiting
    }

    /// Leaves out for a while a node whose outputs are slow to fetch.
    pub fn shun(&mut self, node: NodeId, now: Time) {
        self.fleet.shun(node, now);
    }

    /// Whether the node is staying, and nothing is known against it.
    pub fn is_well(&self, node: NodeId) -> bool {
        self.fleet.seat(node).is_some_and(Seat::is_well)
    }

    pub fn is_avoiding(&self, node: NodeId) -> bool {
        self.is_shunned(node) || self.fleet.seat(node).is_some_and(|seat| seat.is_slow)
    }

    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.fleet.shunned().contains_key(&node)
    }

    pub fn idle_cpus_besides(&self, node: NodeId, enough: usize) -> usize {
        self.fleet.idle_cpus_besides(node, enough)
    }

    /// How long such a task would take, if a node that is well could run it.
    pub fn time_elsewhere(&self, template: &Template) -> Option<Duration> {
        self.stalls.mean(template.id).filter(|_| self.fleet.can_run(&template.needs, Seat::is_well))
    }

    /// The attempts on a suspect or a straggler that should now be made elsewhere. They stay outstanding.
    pub fn abandon(&mut self, node: NodeId) -> Vec<(AttemptId, ResultId)> {
        let can_move = |template: &Template| self.fleet.can_run(&template.needs, Seat::is_well);
        self.outstanding.get_mut(&node).map(|lanes| lanes.abandon(can_move)).unwrap_or_default()
    }

    /// The task of each attempt that is outstanding there.
    pub fn tasks_on(&self, node: NodeId) -> impl Iterator<Item = ResultId> {
        self.outstanding.get(&node).into_iter().flat_map(Lanes::attempts).map(|(_, task)| task)
    }

    /// Forgets a node, and returns the attempts that it will never end.
    pub fn on_lost(&mut self, node: NodeId) -> Vec<Ended> {
        self.fleet.remove(node);
        self.defined.remove(&node);
        self.draining.remove(&node);
        self.paces.forget(node);
        let lanes = self.outstanding.remove(&node).unwrap_or_default();
        lanes.iter().for_each(|lane| self.uncount(&lane.template));
        let ended = |(id, task)| Ended { id, task, is_void: true, follower: None, extend: None };
        lanes.attempts().into_iter().map(ended).collect()
    }

    /// Drops a dead owner's ready tasks, and returns the nodes that have attempts of it.
    pub fn on_owner_gone(&mut self, owner: OwnerId) -> impl Iterator<Item = NodeId> {
        self.ready.retain(|ticket| ticket.owner != owner.process);
        let has_attempts = move |lanes: &Lanes| lanes.attempts().iter().any(|(_, task)| task.owner == owner);
        self.outstanding.iter().filter(move |(_, lanes)| has_attempts(lanes)).map(|(&node, _)| node)
    }

    /// Every outstanding attempt, with its runner and its task. There may be many, so it is for rare
    /// occasions.
    pub fn attempts(&self) -> impl Iterator<Item = (NodeId, AttemptId, ResultId)> {
        self.outstanding.iter().flat_map(|(&node, lanes)| {
            lanes.attempts().into_iter().map(move |(attempt, task)| (node, attempt, task))
        })
    }

    /// The nodes that should be heard from. Hundreds of jobs may be queueing on one that is shared, so
    /// each asks after it less often.
    pub fn awaited(&mut self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_roll_call = now >= self.next_roll_call;
        if is_roll_call {
            self.next_roll_call = now + ROLL_CALL_EVERY;
        }
        let fleet = &self.fleet;
        self.outstanding.keys().copied().filter(move |&node| is_roll_call || !fleet.is_contended(node))
    }

    // Clocks

    pub fn review_homes(&mut self, cx: &mut Context) {
        if self.outstanding.is_empty() {
            return;
        }
        let homes_before = self.fleet.homes();
        let rivalry = |&node| self.fleet.seat(node).map_or(0, |seat| seat.load.rivalry);
        self.fleet.keep_homes(self.share.review(self.outstanding.keys().map(rivalry)));
        // What it has queued on the nodes that it gives up would all run soon, and leave it deep in debt.
        if self.fleet.homes() < homes_before {
            for &node in self.outstanding.keys().filter(|&&node| self.fleet.is_avoided(node)) {
                cx.send(node, Message::Recall { cpu: self.fleet.excess(node) });
            }
        }
    }

    /// Recalls work that has waited while a CPU is free elsewhere. Says when to be called again.
    pub fn rebalance(&mut self, cx: &mut Context) -> Option<Time> {
        if self.outstanding.is_empty() {
            return None;
        }
        let may_be_cold = self.footprint.should_move(self.fleet.warm_cpus());
        let patience = self.footprint.deadline().filter(|_| self.fleet.has_cold());
        self.recall(may_be_cold, cx).into_iter().chain(patience).min()
    }

    fn recall(&mut self, may_be_cold: bool, cx: &mut Context) -> Option<Time> {
        if self.fleet.free_cpu(1, may_be_cold) == 0 {
            return None;
        }
        if cx.now < self.next_recalls {
            return Some(self.next_recalls);
        }
        self.next_recalls = cx.now + FIRST_RECALL_AFTER;
        let (mut spoken_for, mut wake) = (0, None::<Time>);
        let all_free = self
            .fleet
            .free_cpu(self.outstanding.keys().map(|&node| self.fleet.excess(node)).sum(), may_be_cold);
        for (&node, lanes) in &mut self.outstanding {
            let excess = self.fleet.excess(node);
            if excess == 0 {
                lanes.recall = None;
                continue;
            }
            let recall = lanes.recall.get_or_insert(Recall::new(cx.now));
            let free = all_free.saturating_sub(spoken_for);
            if cx.now >= recall.due && free > 0 {
                // A node that is getting on keeps half of its backlog.
                let is_stuck = !recall.has_progressed;
                let cpu = if is_stuck { excess } else { free.clamp(excess / 2, excess) };
                cx.send(node, Message::Recall { cpu });
                self.fleet.update(node, |seat| seat.is_stuck = is_stuck);
                spoken_for += cpu;
                recall.note(excess, cx.now);
            }
            let due = recall.due.max(self.next_recalls);
            wake = Some(wake.map_or(due, |wake| wake.min(due)));
        }
        wake
    }

    /// Warns drivers of tasks that no node can fit. `is_waiting` tells a ticket from a stale one.
    pub fn warn(&mut self, is_waiting: impl FnMut(&Ticket) -> bool, cx: &mut Context) {
        self.ready.drop_stale(is_waiting);
        for template in self.ready.take_warnings(cx.now) {
            let warning = Warning::Unplaceable { task: template.name.clone(), needs: template.needs.clone() };
            cx.send(template.job.driver, Message::Warn(warning));
        }
    }

    pub fn sizes(&self) -> Sizes {
        vec![("ready tasks", self.ready.len()), ("attempts", self.outstanding.values().map(Lanes::len).sum())]
    }

    fn turn_of(&self, id: QueueId, queue: &ReadyQueue) -> (Reverse<u64>, Ticket, QueueId) {
        let ReadyTask { ticket, template } = queue.first();
        let cpu = self.cpu_by_job.get(&id.job).copied().unwrap_or(0);
        (Reverse(cpu.saturating_mul(UNIT) / template.job.weight.max(1)), *ticket, id)
    }

    /// A lane that began with this template is over.
    fn uncount(&mut self, template: &Template) {
        let cpu = self.cpu_by_job.get_mut(&template.job.id()).expect("its lane was counted");
        *cpu -= template.needs.weight();
        if *cpu == 0 {
            self.cpu_by_job.remove(&template.job.id());
        }
    }

    fn best(&self, queue: &ReadyQueue) -> Option<NodeId> {
        let ReadyTask { ticket, template } = queue.first();
        if self.absentees.is_pausing(&template.needs) && !self.fleet.has_sound_node_for(&template.needs) {
            return None;
        }
        // If the larger stores have gone for good, the task must run again to fail with the right error.
        let has_store = ticket.store_bytes > 0 && self.has_store_for(template, ticket.store_bytes);
        let request = Request {
            store_bytes: if has_store { ticket.store_bytes } else { 0 },
            inherits_resources: ticket.rank.inherits_resources,
            ..self.request(template)
        };
        let is_choosy = template.spread || !template.needs.named.is_empty();
        let lane_us = self.paces.lane_us(template.id);
        let may_be_cold =
            is_choosy || self.footprint.should_grow(lane_us, queue.len(), self.fleet.warm_cpus());
        self.fleet.best(Request { may_be_cold, ..request })
    }

    fn request<'a>(&self, template: &'a Template) -> Request<'a> {
        let backlog = self.paces.lane_us(template.id).map_or(0, |lane_us| 16 * WINDOW_US / lane_us.max(1));
        Request {
            needs: &template.needs,
            backlog_16ths: backlog.clamp(*BACKLOG_16THS.start(), *BACKLOG_16THS.end()),
            store_bytes: 0,
            inherits_resources: false,
            may_be_cold: true,
        }
    }
}
