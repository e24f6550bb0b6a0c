//! Whether a peer's message is one that a correct node could have sent, and what happens if it is not.
//!
//! Each message is checked just before it is routed, so the parts behind this file may assert what it requires.
//! A peer that fails a check is *fenced*: its link is closed, nothing more that it says is heard, and the head is
//! asked for a verdict on it. Until the verdict it is only silent, so nothing that it holds is freed early.

use std::collections::BTreeSet;

use super::Node;
use crate::wire::require;
use crate::{
    Attempt, AttemptId, Effect, Incarnation, JobId, Map, Message, NodeId, Outcome, OwnerId, Peer, ToHead,
    Violation, Wanter,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Admission {
    /// Those on which there is no verdict yet.
    fenced: BTreeSet<Incarnation>,
    /// A node numbers its attempts in the order that it sends them.
    latest_attempts: Map<NodeId, AttemptId>,
}

impl Admission {
    pub fn is_fenced(&self, peer: Incarnation) -> bool {
        self.fenced.contains(&peer)
    }

    pub fn check_order(&mut self, from: NodeId, attempt: AttemptId) -> Result<(), Violation> {
        require(self.latest_attempts.insert(from, attempt) < Some(attempt), "an attempt out of order")
    }

    pub fn on_verdict(&mut self, dead: Incarnation) {
        self.fenced.remove(&dead);
        self.latest_attempts.remove(&dead.node);
    }

    /// They go with every heartbeat, since a head may be replaced before it has acted.
    pub fn requests_to_head(&self) -> impl Iterator<Item = Effect> {
        self.fenced.iter().map(|&peer| Effect::ToHead(ToHead::Fence(peer)))
    }
}

impl Node {
    pub(super) fn fence(&mut self, peer: Peer, why: Violation) {
        if self.is_alive(peer.incarnation) {
            self.admission.fenced.insert(peer.incarnation);
        }
        self.services.cx.effects.push(Effect::Fence(peer, why));
    }

    pub(super) fn check_peer(&self, peer: &Peer) -> Result<(), Violation> {
        self.services.cx.roster.horizon().check_incarnation(peer.incarnation)
    }

    pub(super) fn admit(&mut self, from: NodeId, message: &Message) -> Result<(), Violation> {
        message.check_limits()?;
        let is_senders = |owner: OwnerId| {
            require(owner.node == from, "a message in the name of a process on another node")
        };
        match message {
            Message::Run(attempt) => {
                is_senders(attempt.task.owner).and_then(|()| self.admit_run(from, attempt))
            }
            Message::RunStretch(stretch) => {
                is_senders(stretch.first.task.owner).and_then(|()| self.admit_stretch(from, stretch))
            }
            Message::StepsEnded { passed, attempt, outcome } => self
                .check_ended(from, *attempt, outcome)
                .and_then(|()| self.admit_steps(from, AttemptId(attempt.0 - passed.len() as u64), *attempt)),
            Message::StepsHandedBack { first, last } => self.admit_steps(from, *first, *last),
            Message::Ended { attempt, outcome } | Message::Withheld { attempt, outcome } => {
                self.check_ended(from, *attempt, outcome)
            }
            Message::Located { result, .. } | Message::Suspended { result, .. } => is_senders(result.owner),
            Message::Free(copy)
            | Message::Archive(copy)
            | Message::Spare(copy)
            | Message::KeepForRecipes(copy)
            | Message::Divert { copy, .. } => is_senders(copy.result.owner),
            Message::TakeCopy(_, location) => is_senders(location.copy.result.owner),
            Message::Denied(_, copies) | Message::Park(copies) | Message::Claim(copies) => {
                copies.iter().try_for_each(|copy| is_senders(copy.result.owner))
            }
            Message::Stream(crate::StreamMessage::Item(item)) => {
                require(item.task.owner.node == self.services.cx.me.node, "an item of another node's task")
            }
            Message::Actor(message) => self.admit_actor_message(from, message),
            Message::Twin(message) => self.admit_twin_message(from, message),
            Message::OwnerGone(owner) => is_senders(*owner),
            Message::Want(wanter, _) => is_senders(wanter.worker),
            Message::Supply(Wanter { worker, .. }, _) => {
                // Any other process would take it for the reply to a request of another kind.
                let has_exited = self.owners.get(*worker).is_none_or(|owner| owner.is_inherited());
                require(
                    has_exited || self.runner.job_of(worker.process) == Some(JobId::of_driver(from)),
                    "a blob for another job",
                )
            }
            Message::Rejoined(peers) => peers.iter().try_for_each(|peer| {
                require(peer.incarnation.node != from, "news of the sender's own successor")?;
                self.check_peer(peer)
            }),
            _ => Ok(()),
        }
    }

    pub(super) fn admit_run(&mut self, from: NodeId, attempt: &Attempt) -> Result<(), Violation> {
        self.admission.check_order(from, attempt.id)?;
        self.runner.check_run(from, attempt)
    }

    fn check_ended(&self, from: NodeId, attempt: AttemptId, outcome: &Outcome) -> Result<(), Violation> {
        let task = self.outstanding_task(from, attempt);
        let task = task.ok_or(Violation("the end of an attempt that is not outstanding"))?;
        let Outcome::Returned { outputs, .. } = outcome else { return Ok(()) };
        let returns = self.owners.get(task.owner).and_then(|owner| owner.returns_of(task.seq));
        require(returns.is_none_or(|returns| outputs.len() == returns), "the wrong number of outputs")
    }
}
