//! One caller's unfinished calls to one actor, and what it knows of that actor.
//!
//! Invariant: **an epoch of an actor is sent a caller's calls in the order that they were made.** Only the first unsent call is
//! ever sent. Calls that come back return to their places, and nothing is sent while an earlier one may still come back.
//! That order does not bind separate tasks of one worker, since the earlier one's call may be waiting for the later one's result.
//! But a call from a thread that the running task did not start passes none, since that thread may have made the earlier ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::holds::Holds;
use super::hurrying::Standstill;
use crate::context::Context;
use crate::placement::calls::position;
use crate::signal::SlotId;
use crate::{
    ActorAddress, ActorId, ActorMessage, ActorStatus, AttemptId, CallOrigin, Message, ProcessId, TaskId,
    TaskSeq, Time,
};

/// Beyond those that the actor runs at once, this many of one caller's calls may be at its host.
const WINDOW: usize = 4096;

/// Beyond [`LEAST_WINDOW`] of them, their arguments may take only this much, since the link and the host keep them in memory.
const WINDOW_BYTES: usize = 8 << 20;
const LEAST_WINDOW: usize = 16;

/// A caller that lacks a working address asks this often. The owner tells it of any change, but a verdict may drop that word.
pub(super) const ASK_EVERY: Duration = Duration::from_millis(500);

/// Where in its process a call comes from.
#[derive(Clone, Debug, Default)]
pub(super) struct Caller {
    /// The attempt that the process was running.
    pub attempt: Option<SlotId>,
    /// That attempt's task, if the calling thread descends from it.
    pub task: Option<TaskId>,
    pub origin: Option<Arc<CallOrigin>>,
}

#[derive(Clone, Debug)]
pub(super) struct Line {
    pub actor: ActorId,
    caller: ProcessId,
    /// The oldest first. One whose run has ended stays until it reaches the front.
    pub unsent: VecDeque<TaskSeq>,
    /// Those that are at the host, or whose outputs are being fetched from it. The oldest first.
    pub sent: VecDeque<(AttemptId, TaskSeq)>,
    /// The sizes of the arguments of those that would not fit a whole window, and their sum.
    large_sent: (VecDeque<(AttemptId, usize)>, usize),
    /// Where all of those went.
    pub sent_to: Option<ActorAddress>,
    /// Those that are to fail, as soon as it is known whether the actor is dead.
    pub failing: Vec<TaskSeq>,
    /// What the actor's owner last said, unless that is known to be out of date.
    pub status: Option<ActorStatus>,
    /// The owner has said that the actor is past its first start.
    pub has_started: bool,
    /// The latest epoch that its host has reported to be over.
    pub ended: AttemptId,
    /// The first attempt that the host has handed back since a call was last sent. All later ones are on their way back too.
    pub handed_back: Option<AttemptId>,
    /// The first call of each task that has followed another in the caller's worker.
    /// With it is the call, if any, from which that task's may not pass earlier ones.
    task_starts: BTreeMap<TaskSeq, Option<TaskSeq>>,
    /// The attempt that was running at the last call.
    pub last_attempt: Option<SlotId>,
    /// The calls that were sent before this attempt are known to have been given to the actor's worker.
    pub started_before: AttemptId,
    ask_if_started_at: Time,
    pub holds: Holds,
    /// The sent calls whose attempts have been given up.
    pub withdrawn: BTreeSet<TaskSeq>,
    /// The calls that may be able to pass those of earlier tasks.
    ready: BTreeSet<TaskSeq>,
    pub ask_at: Time,
    /// For how long the actor has been silent or restarting.
    pub unavailable_for: Duration,
    pub last_used: Time,
    pub is_due: bool,
    pub standstill: Standstill,
}

impl Line {
    pub fn new(actor: ActorId, caller: ProcessId, cx: &mut Context) -> Self {
        let (unsent, sent, sent_to, failing, status, ended, handed_back) = Default::default();
        let (ask_at, last_used, unavailable_for, is_due) = (cx.now, cx.now, Duration::ZERO, false);
        let mut line = Self {
            actor,
            caller,
            unsent,
            sent,
            large_sent: Default::default(),
            sent_to,
            failing,
            status,
            has_started: false,
            ended,
            handed_back,
            task_starts: BTreeMap::new(),
            last_attempt: None,
            started_before: AttemptId::default(),
            ask_if_started_at: cx.now,
            holds: Holds::default(),
            withdrawn: BTreeSet::new(),
            ready: BTreeSet::new(),
            ask_at,
            unavailable_for,
            last_used,
            is_due,
            standstill: Standstill::default(),
        };
        line.ask(cx);
        line
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.sent.is_empty() && self.failing.is_empty()
    }

    pub fn ask(&mut self, cx: &mut Context) {
        let Self { actor, caller, ended, .. } = *self;
        self.ask_at = cx.now + ASK_EVERY;
        cx.send(actor.owner.node, Message::Actor(ActorMessage::Find { actor, caller, ended }));
    }

    pub fn ask_host(&mut self, ActorAddress { host, epoch, .. }: ActorAddress, cx: &mut Context) {
        let Self { actor, caller, .. } = *self;
        self.ask_at = cx.now + ASK_EVERY;
        cx.send(host, Message::Actor(ActorMessage::AskIfUp { actor, caller, epoch }));
    }

    /// Sends nothing more until the owner has answered.
    pub fn ask_afresh(&mut self, cx: &mut Context) {
        self.status = None;
        self.ask(cx);
    }

    pub fn address(&self) -> Option<ActorAddress> {
        if let Some(ActorStatus::Up(address)) = self.status { Some(address) } else { None }
    }

    /// The node on which the calls wait: the actor's host, or its owner's if they have none.
    pub fn node_to_blame(&self) -> crate::NodeId {
        let sent_to = self.sent_to.filter(|_| !self.sent.is_empty());
        sent_to.or(self.address()).map_or(self.actor.owner.node, |it| it.host)
    }

    /// Where the first unsent call may go now, if it has its inputs.
    pub fn open_address(&self, cx: &Context) -> Option<ActorAddress> {
        let address = self.address().filter(|it| !cx.suspicion.is_suspect(it.host))?;
        let Some(&(last, _)) = self.sent.back() else { return Some(address) };
        let window = if self.large_sent.1 < WINDOW_BYTES { WINDOW } else { LEAST_WINDOW };
        let is_open = self.sent_to == Some(address)
            && self.handed_back.is_none_or(|first| last < first)
            && self.sent.len() < window + address.concurrency as usize;
        is_open.then_some(address)
    }

    /// Whether the owner has said that the sent calls' epoch is over, and their host is not there to end them.
    pub fn has_lost_host(&self, cx: &Context) -> bool {
        self.status.as_ref().is_some_and(|status| *status != ActorStatus::Stopping)
            && self.address() != self.sent_to
            && self.sent_to.is_some_and(|it| cx.suspicion.is_suspect(it.host))
    }

    pub fn add_sent(&mut self, attempt: AttemptId, call: TaskSeq, bytes: usize) {
        self.sent.push_back((attempt, call));
        if bytes > WINDOW_BYTES / WINDOW {
            self.large_sent.0.push_back((attempt, bytes));
            self.large_sent.1 += bytes;
        }
    }

    /// Returns whether it was there.
    pub fn remove_sent(&mut self, attempt: AttemptId) -> bool {
        let (sizes, sum) = &mut self.large_sent;
        *sum -= position(sizes, attempt).and_then(|index| sizes.remove(index)).map_or(0, |(_, bytes)| bytes);
        position(&self.sent, attempt).and_then(|index| self.sent.remove(index)).is_some()
    }

    pub fn add(&mut self, call: TaskSeq, &Caller { attempt, task, ref origin }: &Caller) {
        if let Some(origin) = origin {
            self.holds.add(call, self.actor, &origin.fences);
        }
        if self.is_empty() {
            self.task_starts.clear();
        } else if attempt.is_some() && attempt != self.last_attempt {
            let oldest = self.unsent.front().into_iter().chain(self.sent.iter().map(|(_, call)| call)).min();
            self.task_starts = self.task_starts.split_off(oldest.unwrap_or(&call));
            self.task_starts.insert(call, None);
        }
        if task.is_none()
            && let Some(mut start) = self.task_starts.last_entry()
        {
            start.get_mut().get_or_insert(call);
        }
        self.last_attempt = attempt;
        self.unsent.push_back(call);
    }

    pub fn calls_of_last_attempt(&self) -> impl Iterator<Item = TaskSeq> {
        let start = self.task_starts.keys().next_back();
        self.sent
            .iter()
            .map(|(_, call)| call)
            .chain(&self.unsent)
            .filter(move |&call| Some(call) >= start)
            .copied()
    }

    /// Whether the call that was sent as this attempt is known to have started. If not, the host is asked.
    pub fn has_started(&mut self, attempt: AttemptId, cx: &mut Context) -> bool {
        let has_started = attempt < self.started_before;
        if let Some((ActorAddress { host, epoch, .. }, &(last, _))) = self.sent_to.zip(self.sent.back())
            && !has_started
            && self.ask_if_started_at <= cx.now
            && !cx.suspicion.is_suspect(host)
        {
            self.ask_if_started_at = cx.now + crate::timing::TICK;
            let Self { actor, caller, .. } = *self;
            cx.send(host, Message::Actor(ActorMessage::AskIfStarted { actor, caller, epoch, last }));
        }
        has_started
    }

    /// The call has its inputs, or has ended.
    pub fn note_ready(&mut self, call: TaskSeq) {
        if !self.task_starts.is_empty() {
            self.ready.insert(call);
        }
    }

    /// The place of an unsent call that is no longer waiting for its inputs, and is the first of its task's.
    pub fn next_ready(&mut self, has_inputs: impl Fn(TaskSeq) -> bool) -> Option<usize> {
        let is_dead = matches!(self.status, Some(ActorStatus::Dead(_)));
        let is_ready = |call| is_dead || (has_inputs(call) && !self.holds.contains(call));
        if self.unsent.front().is_some_and(|&call| is_ready(call)) {
            return Some(0);
        }
        while let Some(&call) = self.ready.first() {
            if let Ok(place @ 1..) = self.unsent.binary_search(&call)
                && let Some((&start, in_order_from)) = self.task_starts.range(..=call).next_back()
                && start > self.unsent[place - 1]
                && in_order_from.is_none_or(|from| call < from)
                && is_ready(call)
            {
                return Some(place);
            }
            self.ready.remove(&call);
        }
        None
    }

    pub fn take_unsent(&mut self, place: usize) {
        self.unsent.remove(place).inspect(|call| _ = self.ready.remove(call));
        if let Some(&next) = self.unsent.get(place) {
            self.note_ready(next);
        }
    }

    pub fn put_back(&mut self, call: TaskSeq) {
        self.unsent.insert(self.unsent.partition_point(|&other| other < call), call);
    }
}
