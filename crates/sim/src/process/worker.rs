//! A worker's loop: it claims assignments in order through the turnstile, and unpacks their arguments.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tenure_core::{
    Argument, Assignment, Cover, Ending, Renames, Reply, Request, Sealed, TaskId, TemplateId, View,
};

use super::client::{Client, args};
use super::thread::Thread;
use super::{Scene, ThreadId};
use crate::violation::{Checked, ensure};

#[derive(Clone, Copy)]
pub struct Run {
    pub turn: u64,
    pub task: TaskId,
    pub thread: ThreadId,
}

#[derive(Default)]
pub struct Worker {
    pub turnstile: u64,
    pub has_declined: bool,
    queue: VecDeque<Reply>,
    templates: FxHashMap<TemplateId, Renames>,
    running: Option<Run>,
    is_awaiting_kill: bool,
    /// The last turn that ran, and those of its outputs that the next may use.
    previous: (u64, Vec<View>),
}

impl Worker {
    pub fn running(&self) -> Option<Run> {
        self.running
    }

    pub fn enqueue(&mut self, reply: Reply) {
        self.queue.push_back(reply);
    }

    pub fn done(&mut self, outputs: &[Sealed]) {
        let Run { turn, task, .. } = self.running.take().expect("a task was running");
        let results = (0..).map(|index| task.output(index));
        self.previous =
            (turn, outputs.iter().zip(results).map(|(output, result)| output.view(result)).collect());
    }

    /// The task has ended, and no other may run on the modules that this process has loaded.
    pub fn await_kill(&mut self) {
        (self.running, self.is_awaiting_kill) = (None, true);
    }

    pub fn decline(&mut self, client: &mut Client, scene: &mut Scene) {
        scene.env.coverage.count("worker: declined a task");
        self.has_declined = true;
        client.send(Request::Decline { is_after_fault: client.has_met_fault }, scene.env);
    }

    /// The thread for the next assignment, if the worker is idle and can claim one.
    pub fn claim(
        &mut self,
        thread: ThreadId,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked<Option<Thread>> {
        while self.running.is_none()
            && !self.is_awaiting_kill
            && let Some(reply) = self.queue.pop_front()
        {
            if self.queue.is_empty() {
                client.announce(scene.env);
            }
            scene
                .env
                .coverage
                .add("worker: went on without waking its node", (client.unannounced > 0).into());
            match reply {
                Reply::Define(template) => drop(self.templates.insert(template.id, template.renames.clone())),
                Reply::Run(_) if client.is_disrupted => self.decline(client, scene),
                Reply::Run(assignment) if assignment.turn == self.turnstile => {
                    self.turnstile += 1;
                    if let Some(views) = self.views(&assignment, client, scene)? {
                        self.running = Some(Run { turn: assignment.turn, task: assignment.task, thread });
                        return self.begin(&assignment, &views, client, scene).map(Some);
                    }
                }
                Reply::Run(_) => scene.env.coverage.count("worker: lost a claim"),
                _ => self.templates.clear(),
            }
        }
        if self.running.is_none() {
            client.discard_spares(scene);
            client.announce(scene.env);
        }
        Ok(None)
    }

    /// The assignment's inputs. If one is unreadable, or is a previous output that does not exist, abandons it.
    fn views(
        &self,
        assignment: &Assignment,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked<Option<Vec<View>>> {
        let (turn, outputs) = &self.previous;
        let view = |argument: &Argument| match *argument {
            Argument::View(ref view) => Some(view.clone()),
            Argument::Previous(_) if turn + 1 != assignment.turn => None,
            Argument::Previous(index) => outputs.get(index as usize).cloned(),
        };
        let views: Vec<_> = assignment.inputs.iter().filter_map(view).collect();
        if views.len() < assignment.inputs.len() {
            scene.env.coverage.count("worker: had no previous output");
            client.send(Request::Unpin(views.iter().filter_map(View::extent).collect()), scene.env);
        } else if client.load(&views, scene)? {
            let ran_ahead = assignment.inputs.iter().any(|input| matches!(input, Argument::Previous(_)));
            scene.env.coverage.add("worker: ran ahead", ran_ahead.into());
            return Ok(Some(views));
        }
        scene.oracle.abandoned(assignment.task, client.id);
        client.done(Ending::Abandoned, scene);
        Ok(None)
    }

    fn begin(
        &self,
        assignment: &Assignment,
        views: &[View],
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked<Thread> {
        let task = assignment.task;
        (client.is_in_task, client.is_in_inner_step) = (true, assignment.is_inner_step);
        let call = scene.oracle.started(task, client.id, assignment.confinement, scene.env);
        scene.oracle.check_runs_once(&call, scene.env)?;
        scene.oracle.check_runs_alone(&call, client.id, scene.env)?;
        scene.oracle.check_not_waited_for(&call)?;
        scene.oracle.check_is_awake(task)?;
        scene.oracle.check_life_begins(&call, client.id, scene.env)?;
        scene.oracle.check_twin_runs_alone(&call, client.id, scene.env)?;
        // A twin's arguments are those of its original.
        let root = scene.oracle.root_call(task);
        let is_as_called =
            *assignment.args == args(scene.oracle.named_in_args(root.id)) && views.len() == call.inputs.len();
        ensure!(is_as_called, ShellContract, task.first_output(), "{assignment:?} is not what was submitted");
        ensure!(
            self.templates.contains_key(&assignment.template),
            ShellContract,
            task.first_output(),
            "its template is unknown"
        );
        ensure!(
            call.job == client.job.id,
            ShellContract,
            task.first_output(),
            "it runs on another job's worker"
        );

        if call.task.timeout.is_some() {
            client.is_timed = true;
            client.send(Request::Began, scene.env);
        }
        let renames = &self.templates[&assignment.template];
        let carried: Vec<_> = root.carried.iter().map(|&handle| renames.apply(handle)).collect();
        let mut handles = client.unpack(&carried, Cover::Attempt, true, scene);
        let (mut inputs, mut pinned) = (Vec::new(), Vec::new());
        for (&input, view) in root.inputs.iter().zip(views) {
            let value = client.read(input, view, &mut pinned, scene)?;
            scene.oracle.given_as_input(input, &value, scene.env)?;
            handles.extend(client.unpack(&value.inner, Cover::Attempt, true, scene));
            inputs.push(value);
        }
        Ok(Thread::task(task, &call, inputs, handles, pinned, scene.env.now()))
    }
}
