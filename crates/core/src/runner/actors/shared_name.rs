//! Whether an actor whose name other jobs may claim can be sure that it still has it.
//!
//! A job that has been declared dead may run on behind a cut, and loses its names a lease later. It may also come back, and start
//! an actor whose name has gone. So **such an actor is given calls only once its driver has confirmed the name, and only while its
//! node cannot have missed a verdict that is a lease old.**

use crate::context::Context;
use crate::timing::HEARTBEAT;
use crate::{ActorId, ActorMessage, ActorName, JobId, Life, Message, NameMessage, NodeId, Time, Verdict};

#[derive(Clone, Debug)]
pub(super) enum SharedName {
    None,
    Unconfirmed { name: ActorName, actor: ActorId, driver: NodeId, ask_at: Time },
    Confirmed { name: ActorName, driver: NodeId },
}

impl SharedName {
    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        match self {
            Self::None => false,
            Self::Unconfirmed { .. } => true,
            Self::Confirmed { .. } => cx.suspicion.head_contact.is_lost(cx.now),
        }
    }

    pub fn confirm(&mut self) {
        if let Self::Unconfirmed { name, driver, .. } = self {
            *self = Self::Confirmed { name: name.clone(), driver: *driver };
        }
    }

    /// The job and the name, if that job's driver is silent.
    pub fn of_absent_job(&self, cx: &Context) -> Option<(JobId, ActorName)> {
        let (Self::Unconfirmed { name, driver, .. } | Self::Confirmed { name, driver }) = self else {
            return None;
        };
        let has_had_verdict = cx.roster.get(*driver).is_some_and(|it| it.verdict == Some(Verdict::Silent));
        (has_had_verdict || (!cx.roster.is_dead(*driver) && cx.suspicion.is_suspect(*driver)))
            .then(|| (JobId::of_driver(*driver), name.clone()))
    }

    pub fn ask_if_due(&mut self, life: Life, cx: &mut Context) {
        if let Self::Unconfirmed { name, actor, driver, ask_at } = self
            && *ask_at <= cx.now
        {
            *ask_at = cx.now + HEARTBEAT;
            let question = NameMessage::Confirm { name: name.clone(), actor: *actor, life };
            cx.send(*driver, Message::Actor(ActorMessage::Name(Box::new(question))));
        }
    }
}
