//! Keeps a task's calls behind those that its earlier attempts have left, in this process or another.
//!
//! An attempt that ends with calls unfinished reports them to its task's owner, which names them in each later attempt.
//! Invariant: **a later attempt sends an actor no call until all of those have started, or never will.** Its question goes by way
//! of their caller, and so reaches the actor's node behind them. If that caller has been silent for a lease with no verdict, the
//! question goes straight to the actor's node, which refuses any of those calls that comes later.

use std::ops::RangeInclusive;

use super::line::ASK_EVERY;
use crate::context::Context;
use crate::timing::LEASE;
use crate::{ActorAddress, ActorMessage, LeftCalls, Message, OwnerId, ProcessId, TaskSeq, Time};

/// Those of one line.
#[derive(Clone, Debug, Default)]
pub(super) struct EarlierTries(Vec<Wait>);

#[derive(Clone, Debug)]
struct Wait {
    earlier: LeftCalls,
    /// The calls that wait, which are all one attempt's.
    later: RangeInclusive<TaskSeq>,
    /// That attempt may make more.
    is_open: bool,
    ask_at: Time,
}

impl EarlierTries {
    /// This is an attempt's first call.
    pub fn begin(&mut self, call: TaskSeq, left: impl Iterator<Item = LeftCalls>) {
        self.0.iter_mut().for_each(|wait| wait.is_open = false);
        self.0.extend(left.map(|earlier| Wait {
            earlier,
            later: call..=call,
            is_open: true,
            ask_at: Time::default(),
        }));
    }

    pub fn add(&mut self, call: TaskSeq) {
        self.0.iter_mut().filter(|it| it.is_open).for_each(|it| it.later = *it.later.start()..=call);
    }

    pub fn hold_up(&self, call: TaskSeq) -> bool {
        self.0.iter().any(|wait| wait.later.contains(&call))
    }

    /// What the calls up to this one are waiting for.
    pub fn awaited_until(&self, last: TaskSeq) -> impl Iterator<Item = LeftCalls> {
        self.0.iter().filter(move |wait| *wait.later.start() <= last).map(|wait| wait.earlier)
    }

    /// Returns the first call of each attempt that has waited for these.
    pub fn on_started(&mut self, calls: LeftCalls) -> Vec<TaskSeq> {
        self.0.extract_if(.., |wait| wait.earlier == calls).map(|wait| *wait.later.start()).collect()
    }

    pub fn ask_if_due(&mut self, process: ProcessId, address: ActorAddress, cx: &mut Context) {
        let (asker, now) = (OwnerId { node: cx.me.node, process }, cx.now);
        for wait in self.0.iter_mut().filter(|wait| wait.ask_at <= now) {
            wait.ask_at = now + ASK_EVERY;
            let (calls, node) = (wait.earlier, wait.earlier.caller.node);
            if node != asker.node && cx.roster.is_dead(node) {
                cx.send(asker.node, Message::Actor(ActorMessage::HaveStarted { calls, asker: process }));
            } else if cx.suspicion.missing_for(LEASE, now).any(|it| it == node) {
                let question =
                    ActorMessage::AskIfStarted { calls, asker, epoch: address.epoch, may_resend: false };
                cx.send(address.host, Message::Actor(question));
            } else {
                cx.expect_owner(node);
                cx.send(node, Message::Actor(ActorMessage::AskIfSent { calls, asker, address }));
            }
        }
    }
}
