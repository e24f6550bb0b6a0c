//! A worker that is an actor: it starts its calls in order, each as one more thread.

use std::collections::VecDeque;

use tenure_core::{ActorRequest, Cover, Invocation, Killing, Request};

use super::client::args;
use super::thread::Thread;
use super::{Process, Scene};
use crate::violation::{Checked, ensure};

#[derive(Default)]
pub struct Serving {
    pub calls: VecDeque<Invocation>,
    /// How many more calls it may run at once. It is zero until its constructor has returned.
    pub room: u32,
}

impl Process {
    pub(super) fn serve(&mut self, scene: &mut Scene) -> Checked {
        while self.is_alive()
            && self.serving.room > 0
            && let Some(invocation) = self.serving.calls.pop_front()
        {
            self.serving.room -= 1;
            let thread = self.begin_call(invocation, scene)?;
            self.start(thread, scene)?;
        }
        Ok(())
    }

    fn begin_call(&mut self, invocation: Invocation, scene: &mut Scene) -> Checked<Thread> {
        let (Invocation { turn, task, inputs: views, .. }, client) = (&invocation, &mut self.client);
        let call = scene.oracle.call_started(*task, client.id, scene.env)?;
        let is_as_called = *invocation.args == args(*task) && views.len() == call.inputs.len();
        ensure!(is_as_called, ShellContract, task.first_output(), "{invocation:?} is not what was submitted");
        let (mut handles, mut inputs, mut pinned) = (Vec::new(), Vec::new(), Vec::new());
        let is_readable = client.load(views, scene)?;
        if is_readable {
            handles = client.unpack(&call.carried[1..], Cover::Attempt, true, scene);
            for (&input, view) in call.inputs.iter().zip(views) {
                let value = client.read(input, view, &mut pinned, scene)?;
                handles.extend(client.unpack(&value.inner, Cover::Attempt, true, scene));
                inputs.push(value);
            }
        }
        Ok(Thread::task(*task, &call, inputs, handles, pinned, scene.env.now()).into_call(*turn, is_readable))
    }

    /// No handle of it is left.
    pub(super) fn exit_actor(&mut self, scene: &mut Scene) {
        let life = self.worker.running().expect("an actor runs its life").task;
        scene.oracle.history.life_mut(self.client.id).is_retiring = true;
        self.client.send(Request::Actor(ActorRequest::Kill(life, Killing::Exit)), scene.env);
    }
}
