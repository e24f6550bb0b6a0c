//! What a task does while it runs: it submits others, takes up handles, and blocks on reads.
//!
//! Whatever a blocked task waits for is *hurried*: it inherits a rank above that task's. It then starts sooner, and may
//! use what the task lends (`lending`).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::demand::Activity;
use super::halting::Halt;
use super::{Runner, long_runs};
use crate::context::Context;
use crate::signal::{ReadId, SlotId};
use crate::{
    Ancestry, Attempt, CallOrigin, Caller, NodeId, OwnerId, ProcessId, Rank, Reach, RequestId, ResultId,
    TaskId, Time,
};

/// What a task has been blocked on for this long is hurried, and again after each longer pause.
pub(super) const HURRY_AFTER: Duration = Duration::from_millis(100);
pub(super) const HURRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// This many of a blocked task's watches are hurried at a time.
const WATCHES_HURRIED: usize = 256;

/// Which of the many things that a task waits for are hurried besides the first. It moves on with time, since the task
/// may need only one of them, and that one may need what the task lends.
#[derive(Clone, Debug, Default)]
pub(super) struct HurriedPage {
    number: usize,
    first_watch: Option<RequestId>,
    until: Time,
}

impl HurriedPage {
    /// The watches to hurry now.
    fn watches(&mut self, all: &BTreeSet<RequestId>, now: Time) -> Vec<RequestId> {
        let page = |first: Option<RequestId>| first.into_iter().flat_map(|first| all.range(first..));
        if self.until <= now {
            (self.number, self.until) = (self.number + 1, now + HURRY_AGAIN_AFTER);
            let next = page(self.first_watch).nth(WATCHES_HURRIED);
            self.first_watch = next.or_else(|| all.iter().nth(WATCHES_HURRIED)).copied();
        }
        all.iter()
            .take(WATCHES_HURRIED)
            .chain(page(self.first_watch).take(WATCHES_HURRIED))
            .copied()
            .collect()
    }
}

impl Runner {
    /// Notes a call that a process makes, and returns the new task's depth and ancestry.
    pub fn on_submit(
        &mut self,
        process: ProcessId,
        caller: Caller,
        cx: &Context,
    ) -> (u32, Option<Arc<Ancestry>>) {
        let Some(worker) = self.pool.get_mut(process) else { return (0, None) };
        let Some(parent) = worker.running() else { return (1, None) };
        let (is_actor, calls) = (worker.is_actor, self.rank_of_calls(process));
        let origin = is_actor.then(|| self.origin_of_calls(parent, cx)).flatten();
        let parent = self.slots.slot(parent);
        // Its job's default reaches its children by itself.
        let hands_over = parent.hand_over() == Some(true) && parent.template.job.hand_over != Some(true);
        let parent = &parent.attempt;
        let mut ancestry = ancestry_of_child(parent, caller, cx.me.node);
        if hands_over != ancestry.as_ref().is_some_and(|it| it.hands_over) {
            Arc::make_mut(ancestry.get_or_insert_default()).hands_over = hands_over;
        }
        // What an actor submits has no parent, but its calls must not run among those of the actor's next epoch.
        if let Some(CallOrigin { attempts, indirect, fences }) = origin {
            let ancestry = Arc::make_mut(ancestry.get_or_insert_default());
            (ancestry.indirect, ancestry.fences) = ([&indirect, attempts.names()].concat(), fences);
        }
        (parent.rank.depth.max(calls.depth).saturating_add(1), ancestry)
    }

    pub fn running_attempt(&self, process: ProcessId) -> Option<(SlotId, TaskId)> {
        let id = self.pool.get(process)?.running()?;
        Some((id, self.slots.get(id)?.attempt.task))
    }

    pub fn runs_a_generator(&self, process: ProcessId) -> bool {
        let slot = self.running_attempt(process).and_then(|(id, _)| self.slots.get(id));
        slot.is_some_and(|slot| slot.template.stream.is_some())
    }

    /// Whether the attempt's submitter will hear of its outcome.
    pub fn has_submitter(&self, id: SlotId) -> bool {
        self.slots.get(id).is_some_and(|slot| slot.halt != Some(Halt::SubmitterGone))
    }

    /// Whether the process is a worker that runs only confined attempts.
    pub fn is_confined(&self, process: ProcessId) -> bool {
        self.pool.get(process).is_some_and(|worker| worker.confined_with.is_some())
    }

    /// The running task may have read a value that was made on another kind of platform.
    pub fn on_other_platforms(&mut self, process: ProcessId) {
        if let Some(id) = self.pool.get(process).and_then(|worker| worker.running()) {
            self.slots.slot(id).reach = Reach::OtherPlatforms;
        }
    }

    /// The running task has taken up handles under its attempt's cover, and these are other processes'.
    pub fn on_covered(&mut self, process: ProcessId, handles: &[ResultId]) {
        if let Some(id) = self.pool.get(process).and_then(|worker| worker.running())
            && !self.actors.cover(id, handles)
        {
            let slot = self.slots.slot(id);
            slot.covered.extend(handles);
            slot.reach = Reach::Handles;
        }
    }

    /// The running task, or one that it submitted, reads these results. Its rebuild will need them too.
    pub fn on_read(&mut self, reader: OwnerId, results: &[ResultId]) {
        let Some(id) = self.pool.get(reader.process).and_then(|worker| worker.running()) else { return };
        let slot = self.slots.slot(id);
        if slot.reach == Reach::Handles {
            let owner = slot.attempt.task.owner;
            slot.read.extend(results.iter().filter(|result| result.owner != reader || owner == reader));
        }
    }

    pub(super) fn on_blocked(&mut self, process: ProcessId, request: RequestId, cx: &mut Context) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        let Some(id) = worker.running() else { return };
        let hurry_at = cx.now + HURRY_AFTER;
        if worker.reads.is_empty() {
            worker.hurry_at = hurry_at;
            let (gap, depth) = (cx.now - worker.resumed, self.slots.slot(id).attempt.rank.depth);
            worker.polling.iter_mut().for_each(|polling| polling.on_blocked(gap, depth));
        }
        worker.hurry_at = worker.hurry_at.min(hurry_at);
        worker.reads.insert(request);
        // What it waits for may be in line behind it.
        if worker.line.len() > 1 {
            worker.revoke(cx);
        }
        self.pool.yield_cpu(process, &mut self.slots.queue, cx.now);
        self.slots.slot(id).delay_us = None;
        self.slots.set_activity(id, Activity::Blocked);
        long_runs::on_waiting(id, &mut self.slots, cx);
    }

    /// A read that blocks nothing is waiting for its result.
    pub fn on_watching(&mut self, read: ReadId) {
        if let Some(worker) = self.pool.get_mut(read.process) {
            worker.watches.insert(read.request);
        }
    }

    /// The workers whose tasks have been blocked for long, and have not hurried anything lately.
    pub fn overdue_workers(&mut self, now: Time) -> Vec<ProcessId> {
        let overdue =
            self.pool.iter_mut().filter(|worker| !worker.reads.is_empty() && worker.hurry_at <= now);
        overdue
            .map(|worker| {
                worker.hurry_at = now + HURRY_AGAIN_AFTER;
                worker.id
            })
            .collect()
    }

    /// The reads that a worker's task may be waiting for, which page of each to hurry, and the rank that those tasks inherit.
    pub fn awaited_reads(&mut self, process: ProcessId, now: Time) -> Option<(Vec<ReadId>, usize, Rank)> {
        let calls = self.rank_of_calls(process);
        let worker = self.pool.get_mut(process)?;
        let slot = self.slots.get(worker.running()?)?;
        let rank = Rank {
            priority: slot.class.precedence.max(calls.priority),
            inherits_resources: calls.inherits_resources
                || slot.attempt.rank.inherits_resources
                || !slot.template.needs.named.is_empty(),
            inherits_custom: calls.inherits_custom
                || slot.attempt.rank.inherits_custom
                || slot.template.needs.custom().next().is_some(),
            inherits_from_actor: calls.inherits_from_actor
                || slot.attempt.rank.inherits_from_actor
                || (worker.is_actor && !slot.template.needs.named.is_empty()),
            depth: slot.attempt.rank.depth.max(calls.depth).saturating_add(1),
            rebuild: false,
            has_reader: false,
        };
        let beside = worker.side_reads.requests().filter(|it| !worker.reads.contains(it));
        let reads = worker.reads.iter().copied().chain(beside);
        let requests = reads.chain(worker.hurried_page.watches(&worker.watches, now));
        Some((
            requests.map(|request| ReadId { process, request }).collect(),
            worker.hurried_page.number,
            rank,
        ))
    }
}

/// Most tasks have nothing to pass on, and then nothing is allocated.
fn ancestry_of_child(parent: &Attempt, caller: Caller, me: NodeId) -> Option<Arc<Ancestry>> {
    // A thread that an earlier task left running has nothing to do with this one's ancestors, or the nodes that it has lost.
    if caller != Caller::Task {
        let is_rebuild = parent.rank.rebuild || parent.ancestry.as_ref().is_some_and(|it| it.is_rebuild);
        return is_rebuild.then(|| Arc::new(Ancestry { is_rebuild, ..Ancestry::default() }));
    }
    let (mut ancestry, owner) = (parent.ancestry.clone(), parent.task.owner);
    let has_room = |it: &Ancestry| it.nodes.len() < Ancestry::MOST_NODES && !it.nodes.contains(&owner.node);
    if owner.process != ProcessId::DRIVER && owner.node != me && ancestry.as_deref().is_none_or(has_room) {
        Arc::make_mut(ancestry.get_or_insert_default()).nodes.push(owner.node);
    }
    if parent.rank.rebuild {
        Arc::make_mut(ancestry.get_or_insert_default()).is_rebuild = true;
    }
    ancestry
}
