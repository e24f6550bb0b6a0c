//! Whether an actor whose name other jobs may claim can be sure that it still has it.
//!
//! A job that has been declared dead may run on behind a cut, and loses its names a lease later. It may also come back, and start
//! an actor whose name has gone. So **such an actor is given calls only once its driver has confirmed the name, and only while its
//! node or that driver cannot have missed a verdict that is a lease old.**

use crate::context::Context;
use crate::timing::HEARTBEAT;
use crate::{ActorId, ActorMessage, ActorName, JobId, Life, Message, NameMessage, NodeId, Time, Verdict};

#[derive(Clone, Debug)]
pub(super) struct SharedName {
    name: ActorName,
    actor: ActorId,
    driver: NodeId,
    ask_at: Time,
    /// On the driver's word. There is none until it has first confirmed the name.
    sure_until: Option<Time>,
}

impl SharedName {
    pub fn new(name: ActorName, actor: ActorId, driver: NodeId, now: Time) -> Self {
        Self { name, actor, driver, ask_at: now, sure_until: None }
    }

    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        self.sure_until.is_none_or(|until| until <= cx.now && cx.suspicion.head_contact.is_lost(cx.now))
    }

    pub fn confirm(&mut self, until: Time) {
        self.sure_until = self.sure_until.max(Some(until));
    }

    /// The job and the name, if that job's driver is silent.
    pub fn of_absent_job(&self, cx: &Context) -> Option<(JobId, ActorName)> {
        let driver = self.driver;
        let has_had_verdict = cx.roster.get(driver).is_some_and(|it| it.verdict == Some(Verdict::Silent));
        (has_had_verdict || (!cx.roster.is_dead(driver) && cx.suspicion.is_suspect(driver)))
            .then(|| (JobId::of_driver(driver), self.name.clone()))
    }

    pub fn ask_if_due(&mut self, life: Life, cx: &mut Context) {
        if self.ask_at <= cx.now && self.is_in_doubt(cx) {
            self.ask_at = cx.now + HEARTBEAT;
            let question =
                NameMessage::Confirm { name: self.name.clone(), actor: self.actor, life, asked: cx.now };
            cx.send(self.driver, Message::Actor(ActorMessage::Name(Box::new(question))));
        }
    }
}
