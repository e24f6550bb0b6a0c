//! Whether an actor whose name other jobs may claim can be sure that it still has it.
//!
//! A job that has been declared dead may run on behind a cut, and loses its names a lease later. It may also come back, and start
//! an actor whose name has gone. So **such an actor is given calls only once its driver has confirmed the name, and only while its
//! node cannot have missed a verdict that is a lease old.**

use crate::context::Context;
use crate::timing::HEARTBEAT;
use crate::{ActorId, ActorMessage, ActorName, Life, Message, NameMessage, NodeId, Time};

#[derive(Clone, Debug)]
pub(super) enum SharedName {
    None,
    Unconfirmed { name: ActorName, actor: ActorId, driver: NodeId, ask_at: Time },
    Confirmed,
}

impl SharedName {
    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        match self {
            Self::None => false,
            Self::Unconfirmed { .. } => true,
            Self::Confirmed => cx.suspicion.head_contact.is_lost(cx.now),
        }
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
