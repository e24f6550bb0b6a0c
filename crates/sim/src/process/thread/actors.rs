//! A thread's steps that concern actors, other than creating and calling one, which are both a `Submit`.

use tenure_core::{ActorId, ActorName, ActorRequest, Blob, Cover, NameHolder, NamedActor, Request};

use super::Thread;
use super::attempt::Abort;
use super::questions::{Keep, Question};
use crate::process::Scene;
use crate::process::client::{Client, Handle};

impl Thread {
    /// A call whose input cannot be read from the disk raises at once.
    pub fn into_call(mut self, turn: u64, is_readable: bool) -> Self {
        self.attempt().expect("it is a task").turn = Some(turn);
        if !is_readable {
            self.abort(Abort::Raised);
        }
        self
    }

    /// Asks who has the name. The thread keeps the handle of its `claim` only if that is granted.
    pub(super) fn ask_for_name(
        &mut self,
        name: ActorName,
        claim: Option<Handle>,
        client: &mut Client,
        scene: &mut Scene,
    ) {
        scene.oracle.used_actors(client.id);
        let actor = claim.as_ref().map(|handle| ActorId::of_first_output(handle.result));
        let question =
            Box::new((name, actor.map(|actor| NamedActor { actor, description: Blob::default() })));
        let request = client.ask(|request| Request::Actor(ActorRequest::Name(request, question)), scene.env);
        self.questions.push((request, Question::Name(claim)));
    }

    pub(super) fn on_holder(
        &mut self,
        claim: Option<Handle>,
        holder: &NameHolder,
        client: &mut Client,
        scene: &mut Scene,
    ) {
        let holder = if let NameHolder::Actor(it) = holder { Some(it.actor.first_output()) } else { None };
        holder.inspect(|&it| scene.oracle.reached_actor(ActorId::of_first_output(it), client.id));
        match (claim, holder) {
            (Some(claim), Some(holder)) if claim.result == holder => {
                scene.oracle.name_granted(ActorId::of_first_output(holder));
                self.row.extend([claim]);
            }
            (Some(claim), _) => {
                scene.env.coverage.add("actor: name taken", holder.is_some().into());
                client.release([claim], scene);
            }
            (None, Some(holder)) => {
                scene.oracle.names_loaded.push((client.id.node, holder));
                self.hold(vec![holder], Cover::Name, Keep::All, client, scene.env);
            }
            (None, None) => {}
        }
    }
}
