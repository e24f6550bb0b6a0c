//! How a driver answers its job's questions about names. Whatever it finds, it asks that actor's owner whether it is still there.
//!
//! Invariant: **one of the job's own names is granted only once its last actor's process has exited, or its lease has ended.**
//!
//! For a shared name it only remembers the head's last answer. That stays true while the actor lives, so a job can go on finding
//! the actor with no head.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::send;
use crate::context::Context;
use crate::timing::LEASE_WITH_SLACK;
use crate::{
    ActorId, ActorName, Blob, NameHolder, NameMessage, NameStanding, NamedActor, NodeId, ProcessId, Time,
    ToRegister, Vitality, Wanter,
};

/// After this long the answer is that nobody knows, and the process asks again.
const QUESTION_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Directory {
    entries: BTreeMap<ActorName, Entry>,
    questions: BTreeMap<u64, Question>,
    last_question: u64,
    /// Each tick checks the entry after this one, so that the names of dead actors do not pile up.
    checked: Option<ActorName>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    actor: ActorId,
    /// Set once the node of the actor's owner has died: when every lease that it had granted has ended.
    free_at: Option<Time>,
}

#[derive(Clone, Debug)]
struct Question {
    asker: Wanter,
    name: ActorName,
    claim: Option<ActorId>,
    has_asked_head: bool,
    ends: Time,
}

impl Directory {
    pub fn len(&self) -> usize {
        self.entries.len() + self.questions.len()
    }

    pub fn on_verdict(&mut self, node: NodeId, now: Time) {
        self.entries.retain(|name, entry| entry.actor.owner.node != node || !name.is_shared());
        for entry in self.entries.values_mut().filter(|entry| entry.actor.owner.node == node) {
            entry.free_at.get_or_insert(now + LEASE_WITH_SLACK);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        while let Some((&number, question)) =
            self.questions.first_key_value().filter(|(_, it)| it.ends <= cx.now)
        {
            // The head may know more of an actor whose owner is silent.
            if question.name.is_shared() && !question.has_asked_head {
                self.entries.remove(&question.name);
            }
            self.answer(number, NameHolder::Unknown, cx);
        }
        let after = self.checked.take().map_or(Unbounded, Excluded);
        let Some((name, &entry)) = self.entries.range((after, Unbounded)).next() else { return };
        let name = self.checked.insert(name.clone());
        match entry.free_at {
            None => check(name, entry.actor, None, cx),
            Some(free_at) if free_at <= cx.now => _ = self.entries.remove(name),
            Some(_) => {}
        }
    }

    pub fn ask(
        &mut self,
        asker: Wanter,
        name: ActorName,
        claim: Option<ActorId>,
        to_head: &mut Vec<ToRegister>,
        cx: &mut Context,
    ) {
        self.last_question += 1;
        let question = Question { asker, name, claim, has_asked_head: false, ends: cx.now + QUESTION_LASTS };
        self.questions.insert(self.last_question, question);
        self.look_up(self.last_question, to_head, cx);
    }

    fn look_up(&mut self, number: u64, to_head: &mut Vec<ToRegister>, cx: &mut Context) {
        let Some(Question { name, claim, has_asked_head, .. }) = self.questions.get_mut(&number) else {
            return;
        };
        let entry = self.entries.get(name).filter(|entry| Some(entry.actor) != *claim);
        match (entry, *claim) {
            (Some(&Entry { actor, free_at: None }), _) => check(name, actor, Some(number), cx),
            (Some(&Entry { free_at: Some(free_at), .. }), _) if cx.now < free_at => {
                self.answer(number, NameHolder::Unsettled, cx)
            }
            // The head is about to hear that the actor which it has named has ended.
            _ if *has_asked_head => self.answer(number, NameHolder::Unsettled, cx),
            (_, claim) if name.is_shared() => {
                *has_asked_head = true;
                to_head.push(ToRegister::Find { question: number, name: name.clone(), claim });
            }
            (_, Some(actor)) => self.grant(number, actor, cx),
            (_, None) => self.answer(number, NameHolder::Nobody, cx),
        }
    }

    pub fn on_found(&mut self, number: u64, standing: NameStanding, cx: &mut Context) {
        let Some(Question { name, claim, asker, .. }) = self.questions.get(&number) else { return };
        let holder = match standing {
            NameStanding::HeldBy(actor) if Some(actor) == *claim => return self.grant(number, actor, cx),
            NameStanding::HeldBy(actor) => return check(name, actor, Some(number), cx),
            NameStanding::Lost { .. } if claim.is_some() => NameHolder::Stranded,
            // A task must not take the name for a free one. A driver is told the present truth, so that a relaunch creates its actor.
            NameStanding::Lost { may_return: true } if asker.worker.process != ProcessId::DRIVER => {
                NameHolder::Unknown
            }
            NameStanding::Lost { .. } | NameStanding::Free => NameHolder::Nobody,
        };
        self.answer(number, holder, cx);
    }

    pub fn on_checked(
        &mut self,
        (name, actor): (&ActorName, ActorId),
        question: Option<u64>,
        vitality: &Vitality,
        to_head: &mut Vec<ToRegister>,
        cx: &mut Context,
    ) {
        let may_have_lost_name =
            *vitality == Vitality::Gone || (*vitality == Vitality::Suspended && name.is_shared());
        if may_have_lost_name && self.entries.get(name).is_some_and(|entry| entry.actor == actor) {
            self.entries.remove(name);
        }
        let Some((number, question)) = question.and_then(|it| Some((it, self.questions.get(&it)?))) else {
            return;
        };
        match vitality {
            Vitality::Alive(description) => {
                if name.is_shared() {
                    self.entries.insert(name.clone(), Entry { actor, free_at: None });
                }
                self.answer(
                    number,
                    NameHolder::Actor(NamedActor { actor, description: description.clone() }),
                    cx,
                )
            }
            Vitality::Dying => self.answer(number, NameHolder::Unsettled, cx),
            Vitality::Suspended if question.has_asked_head || !name.is_shared() => {
                self.answer(number, NameHolder::Unknown, cx)
            }
            Vitality::Suspended | Vitality::Gone => self.look_up(number, to_head, cx),
        }
    }

    fn grant(&mut self, number: u64, actor: ActorId, cx: &mut Context) {
        let name = &self.questions[&number].name;
        let free_at = cx.roster.is_dead(actor.owner.node).then(|| cx.now + LEASE_WITH_SLACK);
        self.entries.insert(name.clone(), Entry { actor, free_at });
        self.answer(number, NameHolder::Actor(NamedActor { actor, description: Blob::default() }), cx);
    }

    fn answer(&mut self, number: u64, holder: NameHolder, cx: &mut Context) {
        let Question { asker, .. } = self.questions.remove(&number).expect("it is open");
        send(asker.worker.node, NameMessage::Answer { asker, holder }, cx);
    }
}

fn check(name: &ActorName, actor: ActorId, question: Option<u64>, cx: &mut Context) {
    send(actor.owner.node, NameMessage::Check { name: name.clone(), actor, question }, cx);
}
