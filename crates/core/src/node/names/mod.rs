//! Actors' names. A job's own are kept by its driver, and those that jobs share by the head (`head/register.rs`).
//!
//! | File | Subject |
//! |---|---|
//! | `directory` | how a driver answers its job's questions about names |
//! | `holdings` | the names of the actors that this node's processes own |

mod directory;
mod holdings;

use std::collections::BTreeMap;

use super::Node;
use crate::context::Context;
use crate::{
    ActorMessage, ActorName, ActorReply, Effect, FromRegister, JobId, Member, Message, NameEntry, NameHolder,
    NameMessage, NamedActor, NodeId, Reply, Time, ToHead, ToRegister, Wanter,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    directory: directory::Directory,
    holdings: holdings::Holdings,
    /// This node's copy of the head's register.
    remembered: BTreeMap<ActorName, NameEntry>,
    /// They go in one message at the end of the poll, since the head's connection queues only a few.
    to_head: Vec<ToRegister>,
}

fn send(to: NodeId, message: NameMessage, cx: &mut Context) {
    cx.send(to, Message::Actor(ActorMessage::Name(Box::new(message))));
}

impl Names {
    pub fn len(&self) -> usize {
        self.directory.len() + self.holdings.len()
    }

    pub fn on_verdict(&mut self, dead: &Member, now: Time) {
        self.directory.on_verdict(dead.peer.incarnation.node, now);
    }

    /// The head may be a new one, whose disk is old or empty.
    pub fn on_head_connected(&mut self) {
        let copies =
            self.remembered.iter().map(|(name, &entry)| ToRegister::Remembered { name: name.clone(), entry });
        self.to_head.extend(copies);
        self.holdings.record_again(&mut self.to_head);
    }

    /// This node has been declared dead, so its actors' names may have passed on.
    pub fn on_reborn(&mut self) {
        self.holdings.on_reborn();
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if !self.to_head.is_empty() {
            cx.effects.push(Effect::ToHead(ToHead::Names(std::mem::take(&mut self.to_head))));
        }
    }
}

impl Node {
    /// A process asks who has a name, and perhaps claims it for an actor that it has just submitted.
    pub(super) fn ask_for_name(&mut self, asker: Wanter, name: ActorName, claim: Option<NamedActor>) {
        let driver = self.owners.job_of(asker.worker.process).expect("it is alive").driver();
        let claim =
            claim.filter(|it| it.actor.owner == asker.worker).map(|it| self.names.holdings.add(&name, it));
        send(driver, NameMessage::Ask { asker, name, claim }, &mut self.services.cx);
    }

    pub(super) fn tick_names(&mut self) {
        self.names.directory.tick(&mut self.services.cx);
        self.review_holdings();
    }

    pub(super) fn on_name_message(&mut self, from: NodeId, message: NameMessage) {
        let (Names { directory, holdings, to_head, .. }, cx) = (&mut self.names, &mut self.services.cx);
        match message {
            NameMessage::Ask { name, .. } if name.is_too_long() => {}
            NameMessage::Ask { asker, name, claim } => directory.ask(asker, name, claim, to_head, cx),
            NameMessage::Answer { asker: Wanter { worker, request }, holder } => {
                let asker = self.owners.of_running(worker.process);
                let Some(asker) = asker.filter(|it| it.job() == JobId::of_driver(from)) else { return };
                if let NameHolder::Actor(NamedActor { actor, .. }) = holder {
                    if actor.owner == worker {
                        holdings.on_granted(actor);
                        asker.on_actor_named(actor.seq);
                    }
                    self.report_use_of_actor(worker.process, actor);
                }
                self.services.cx.reply(worker.process, Reply::Actor(ActorReply::Holder(request, holder)));
            }
            NameMessage::Check { name, actor, question } => {
                let vitality = self.vitality_of(actor);
                send(from, NameMessage::Checked { name, actor, question, vitality }, &mut self.services.cx);
            }
            NameMessage::Checked { name, actor, question, vitality } => {
                directory.on_checked((&name, actor), question, &vitality, to_head, cx);
                if question.is_none() && matches!(vitality, crate::Vitality::Alive(_)) {
                    self.yield_name_to(actor);
                }
            }
        }
    }

    pub(super) fn on_word_from_register(&mut self, word: FromRegister) {
        let cx = &mut self.services.cx;
        match word {
            FromRegister::Found(question, standing) => self.names.directory.on_found(question, standing, cx),
            FromRegister::Recorded { actor, ticket } => self.on_name_recorded(actor, ticket),
            FromRegister::Taken { name, actor, by } => {
                self.names.holdings.on_refused(actor, by);
                send(by.owner.node, NameMessage::Check { name, actor: by, question: None }, cx)
            }
            FromRegister::Remember(name, entry) => {
                let copy = self.names.remembered.entry(name).or_insert(entry);
                *copy = std::cmp::max_by_key(*copy, entry, |it| it.serial);
            }
            FromRegister::Forget(name, serial) => {
                if self.names.remembered.get(&name).is_some_and(|copy| copy.serial <= serial) {
                    self.names.remembered.remove(&name);
                }
            }
            FromRegister::AskOwner { name, actor } => self.report_if_ended(name, actor),
            FromRegister::AskHost { name, actor, owner } => {
                if !cx.roster.is_alive(owner) && !self.runner.has_process_of(actor) {
                    self.names.to_head.push(ToRegister::NotHosted { name, actor, owner });
                }
            }
        }
    }
}
