//! Keeps a retry's calls at their caller while a try that raised still has calls which have yet to start at the same actor.
//!
//! Only the node of the retried task's owner hears of those calls, wherever they are, so it is asked until it says that none is left.
//! Their inputs may need a named resource that the retry holds, so that node also passes the retry's loan on to them.

use std::collections::{BTreeMap, BTreeSet};

use super::line::ASK_EVERY;
use crate::context::Context;
use crate::{ActorId, ActorMessage, AttemptName, Fence, Message, ProcessId, Rank, TaskSeq, Time};

/// Those of one line.
#[derive(Clone, Debug, Default)]
pub(super) struct Holds {
    by_retry: BTreeMap<AttemptName, BTreeSet<TaskSeq>>,
    lifted: BTreeSet<AttemptName>,
    ask_at: Time,
    /// What the earlier calls inherit, once a blocked holder of named resources waits for one of this line's.
    pub inheritance: Option<Rank>,
}

impl Holds {
    pub fn add(&mut self, call: TaskSeq, actor: ActorId, fences: &[Fence]) {
        for fence in fences.iter().filter(|it| it.held.contains(&actor) && !self.lifted.contains(&it.attempt))
        {
            self.by_retry.entry(fence.attempt).or_default().insert(call);
        }
    }

    pub fn contains(&self, call: TaskSeq) -> bool {
        self.by_retry.values().any(|calls| calls.contains(&call))
    }

    /// Returns the calls that it held.
    pub fn lift(&mut self, retry: AttemptName) -> BTreeSet<TaskSeq> {
        self.lifted.insert(retry);
        self.by_retry.remove(&retry).unwrap_or_default()
    }

    pub fn ask_if_due(&mut self, actor: ActorId, caller: ProcessId, cx: &mut Context) {
        if self.by_retry.is_empty() || cx.now < self.ask_at {
            return;
        }
        self.ask_at = cx.now + ASK_EVERY;
        let rank = self.inheritance.take();
        for &retry in self.by_retry.keys() {
            let node = retry.task.owner.node;
            if cx.roster.is_dead(node) {
                cx.send(cx.me.node, Message::Actor(ActorMessage::NotHeld { retry, actor, caller }));
            } else {
                cx.expect_owner(node);
                cx.send(node, Message::Actor(ActorMessage::AskIfHeld { retry, actor, caller, rank }));
            }
        }
    }
}
