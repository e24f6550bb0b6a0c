//! What the processes have asked for, run and been told, and the rules that this must keep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_core::{
    ActorEnd, ActorId, ActorMessage, ActorName, AttemptId, Blob, CallEnd, Cause, Failure, Incarnation, JobId,
    Message, NodeId, Outcome, OwnerId, ProcessId, ResultId, TaskId, Time,
};

const FAILS_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct History {
    pub actors: BTreeMap<ActorId, Actor>,
    pub calls: BTreeMap<TaskId, Call>,
    /// The handles in the arguments of each task and call.
    pub carried: BTreeMap<TaskId, Vec<ResultId>>,
    /// The calls whose callers are waiting, and since when.
    pub unanswered: BTreeMap<TaskId, Time>,
    /// The drivers that the head has declared dead at some time.
    pub condemned: BTreeSet<NodeId>,
    pub verdicts: BTreeMap<Incarnation, Time>,
    /// The processes that other nodes had at their verdicts. They never reach their drivers again.
    pub expelled: BTreeSet<OwnerId>,
    /// When a driver was last shown a provisional error.
    pub provisional_error_at: Option<Time>,
    /// The processes that have exited, or whose nodes have crashed.
    exited: BTreeSet<OwnerId>,
    /// For each task and call, the runs from which it descends: a task or a life, and the number of that run.
    pub origins: BTreeMap<TaskId, Vec<(TaskId, u32)>>,
    runs: BTreeMap<TaskId, u32>,
    /// The runs that have raised, whose descendants run on beside a retry.
    pub raised: BTreeSet<(TaskId, u32)>,
    /// For each actor's process, the latest run of each task for which it has started a call.
    latest_runs: BTreeMap<(OwnerId, TaskId), u32>,
    pub seen: BTreeMap<&'static str, u64>,
    attempts: BTreeMap<(NodeId, AttemptId), TaskId>,
    /// The calls whose hosts have sent an answer with a handle inside, and the node of that handle's owner.
    lenders: BTreeMap<TaskId, NodeId>,
    /// The latest call of each caller that each process has started.
    latest: BTreeMap<(OwnerId, OwnerId, u64), TaskId>,
    /// The same for each actor over all its restarts, among the calls that have no retries.
    latest_ever: BTreeMap<(ActorId, OwnerId, u64), TaskId>,
}

pub struct Actor {
    pub job: JobId,
    pub name: Option<ActorName>,
    pub max_restarts: Option<u32>,
    pub process: Option<OwnerId>,
    /// All that it has had.
    pub processes: Vec<OwnerId>,
    /// The processes that have run any of its calls.
    pub servers: BTreeSet<OwnerId>,
    /// When the last of those died, unless it has a new process.
    pub down_since: Option<Time>,
}

pub struct Call {
    pub actor: ActorId,
    pub max_retries: Option<u32>,
    /// It differs between the tasks of one worker, whose calls have no order among them.
    pub callers_turn: u64,
    /// Where each run was, and what it returned.
    pub runs: Vec<(OwnerId, Option<Blob>)>,
}

impl History {
    pub fn count(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    pub fn on_built(&mut self, id: ActorId, process: OwnerId) {
        let actor = &self.actors[&id];
        assert_eq!(actor.process, None, "{id:?} starts in {process:?} while it is running");
        let is_shared = actor.name.as_ref().is_some_and(|it| it.namespace.is_some());
        let namesakes = self.actors.iter().filter(|&(&other, it)| {
            other != id && actor.name.is_some() && it.name == actor.name && (is_shared || it.job == actor.job)
        });
        let mut has_forerunner = false;
        for (other, it) in namesakes {
            // An owner that has had its verdict may still run a constructor, but `check_name` sees that it gets no call.
            let has_had_verdict = |node| self.verdicts.keys().any(|it| it.node == node);
            let has_lapsed =
                |id: &ActorId, it: &Actor| has_had_verdict(id.owner.node) || has_had_verdict(it.job.driver());
            let is_building = it.process.is_some_and(|process| !it.servers.contains(&process));
            let is_apart = is_shared && (has_lapsed(&id, actor) || (is_building && has_lapsed(other, it)));
            assert!(it.process.is_none() || is_apart, "{id:?} and {other:?} both run as {:?}", actor.name);
            has_forerunner |= !it.servers.is_empty();
        }
        let is_restart = !actor.servers.is_empty();
        has_forerunner.then(|| self.count("name passed on"));
        is_restart.then(|| self.count("restarted"));
        let actor = self.actors.get_mut(&id).expect("it was created");
        (actor.process, actor.down_since) = (Some(process), None);
        actor.processes.push(process);
    }

    pub fn on_exited(&mut self, process: OwnerId, actor: Option<ActorId>, now: Time) {
        self.unanswered.retain(|call, _| call.owner != process);
        self.exited.insert(process);
        if let Some(actor) = actor.and_then(|it| self.actors.get_mut(&it)) {
            (actor.process, actor.down_since) = (None, actor.servers.contains(&process).then_some(now));
        }
    }

    /// No call starts while another actor of that shared name has a process that has taken calls.
    pub fn check_name(&self, call: TaskId) {
        let actor = self.calls[&call].actor;
        let Some(name) = self.actors[&actor].name.as_ref().filter(|it| it.is_shared()) else { return };
        let is_serving = |it: &Actor| it.process.is_some_and(|process| it.servers.contains(&process));
        let mut namesakes =
            self.actors.iter().filter(|&(&other, it)| other != actor && it.name.as_ref() == Some(name));
        let other = namesakes.find(|(_, it)| is_serving(it)).map(|(other, _)| other);
        assert_eq!(other, None, "{actor:?} runs {call:?} while another serves as {name:?}");
    }

    /// Returns the origin of what this run submits. An actor may outlive its ancestors.
    pub fn on_claimed(&mut self, task: TaskId) -> Vec<(TaskId, u32)> {
        let runs = self.runs.entry(task).and_modify(|count| *count += 1).or_default();
        let ancestors = if self.actors.contains_key(&task) { &[][..] } else { &self.origins[&task] };
        [ancestors, &[(task, *runs)]].concat()
    }

    /// No call starts after one of a later attempt's, unless a descendant of a try that raised has made it.
    fn check_order_of_attempts(&mut self, id: TaskId, process: OwnerId) {
        let origin = self.origins[&id].clone();
        for (depth, &(task, run)) in origin.iter().enumerate() {
            let latest = self.latest_runs.entry((process, task)).or_insert(run);
            let is_spared = depth + 1 < origin.len() && self.raised.contains(&(task, run));
            assert!(
                run >= *latest || is_spared,
                "{id:?} of run {run} of {task:?} starts after a call of run {latest}"
            );
            if run > std::mem::replace(latest, run.max(*latest)) {
                self.count("called by a later attempt");
            }
        }
    }

    pub fn on_started(&mut self, id: TaskId, actor: ActorId, process: OwnerId) {
        self.check_order_of_attempts(id, process);
        let call = self.calls.get_mut(&id).expect("it was made");
        assert_eq!(call.actor, actor, "{id:?} has reached another actor");
        let runs = call.runs.len() as u32;
        assert!(call.max_retries.is_none_or(|most| runs <= most), "{id:?} runs again after {:?}", call.runs);
        let latest = self.latest.entry((process, id.owner, call.callers_turn)).or_insert(id);
        if call.runs.iter().any(|(at, _)| *at == process) {
            // Only a driver outlives the verdict that has dropped its answers.
            assert!(self.condemned.contains(&id.owner.node), "{id:?} runs twice in {process:?}");
        }
        assert!(std::mem::replace(latest, id) <= id, "{id:?} runs after a later call in {process:?}");
        if call.max_retries == Some(0) {
            let latest = self.latest_ever.insert((actor, id.owner, call.callers_turn), id);
            assert!(latest < Some(id), "{id:?} runs after {latest:?}, across a restart");
        }
        call.runs.push((process, None));
        let Actor { servers, max_restarts, .. } = self.actors.get_mut(&actor).expect("it was created");
        servers.insert(process);
        assert!(
            max_restarts.is_none_or(|most| servers.len() as u32 <= most + 1),
            "{actor:?} has run in {servers:?}"
        );
    }

    pub fn on_returned(&mut self, id: TaskId, value: Blob) {
        self.calls.get_mut(&id).and_then(|it| it.runs.last_mut()).expect("it has started").1 = Some(value);
    }

    pub fn on_sent(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Actor(ActorMessage::Call(call)) => {
                self.attempts.insert((from, call.id), call.task);
            }
            Message::Actor(ActorMessage::Ended(attempt, CallEnd::Finished(outcome))) => {
                let call = self.attempts[&(to, *attempt)];
                let handles = match outcome {
                    Outcome::Returned { outputs, .. } => outputs[0].inner.iter(),
                    Outcome::Raised { exception: Some(it), .. } => it.inner.iter(),
                    _ => return,
                };
                self.lenders.extend(handles.map(|it| (call, it.owner.node)));
            }
            Message::Actor(ActorMessage::Ended(attempt, CallEnd::Overtaken))
                if self.attempts[&(to, *attempt)].owner.process != ProcessId::DRIVER =>
            {
                self.count("refused at a fence")
            }
            _ => {}
        }
    }

    pub fn on_answered(&mut self, id: TaskId, value: &Blob) {
        let runs = &self.calls[&id].runs;
        assert_eq!(
            runs.last().and_then(|it| it.1.as_ref()),
            Some(value),
            "{id:?} has not its last run's value"
        );
        self.count(if runs.len() > 1 { "answered after a retry" } else { "answered" });
        self.unanswered.remove(&id);
    }

    /// Every worker that reads a call has made it, and so has state.
    pub fn on_provisional_error(&mut self, id: TaskId, now: Time) {
        assert_eq!(
            id.owner.process,
            ProcessId::DRIVER,
            "code with state is shown a provisional error for {id:?}"
        );
        self.unanswered.remove(&id);
        self.provisional_error_at = Some(now);
        self.count("told of a silence");
    }

    /// Silence ends no call of a worker's. The process that had it must have ended, or a verdict must have dropped its answer.
    fn check_process_has_ended(&self, id: TaskId, host: NodeId) {
        let Call { actor, runs, .. } = &self.calls[&id];
        let has_had_verdict = |node| self.verdicts.keys().any(|it| it.node == node);
        let has_ended = match runs.last() {
            Some((process, _)) => self.exited.contains(process),
            None => self.actors[actor].processes.iter().any(|it| it.node == host && self.exited.contains(it)),
        };
        let nodes = [id.owner.node, actor.owner.node, host];
        assert!(
            has_ended || nodes.into_iter().any(has_had_verdict),
            "{id:?} fails, and {actor:?} has not ended"
        );
    }

    pub fn on_failed(&mut self, id: TaskId, failure: &Failure) {
        self.unanswered.remove(&id);
        let is_of_its_actor = failure.result == self.calls[&id].actor.first_output();
        match failure.cause {
            Cause::ActorDied(ActorEnd::Unreferenced) if is_of_its_actor => {
                assert!(!self.condemned.is_empty(), "{id:?} has found its actor dropped, though it held it");
            }
            Cause::ActorDied(_) => self.count("died"),
            Cause::ActorUnavailable { may_have_run, .. } => {
                let has_run = failure.result == id.first_output() && !self.calls[&id].runs.is_empty();
                assert!(may_have_run || !has_run, "{id:?} is said not to have run");
                if id.owner.process != ProcessId::DRIVER && failure.result == id.first_output() {
                    self.check_process_has_ended(id, failure.node);
                }
                self.count("unavailable");
            }
            Cause::Raised { .. } | Cause::Cancelled | Cause::WorkerDied { .. } | Cause::NodesCrashed(_) => {}
            ref cause => panic!("{id:?} fails with {cause:?}"),
        }
    }

    /// A driver hears of each call to a dead actor in time. A worker's call waits for a restart, unless it has run.
    ///
    /// `is_excused` is given a caller, the nodes of the actor's owner and of a handle's in the answer, and the start of the time in which the call should have failed.
    pub fn check_waits(&self, now: Time, is_excused: impl Fn(OwnerId, NodeId, Option<NodeId>, Time) -> bool) {
        for (id, &made) in &self.unanswered {
            let call = &self.calls[id];
            let Some(since) = self.actors[&call.actor].down_since.map(|died| died.max(made)) else {
                continue;
            };
            let must_end = id.owner.process == ProcessId::DRIVER || !call.runs.is_empty();
            let is_late = call.max_retries == Some(0) && must_end && now - since > FAILS_WITHIN;
            let start = Time { micros: now.micros.saturating_sub(FAILS_WITHIN.as_micros() as u64) };
            assert!(
                !is_late || is_excused(id.owner, call.actor.owner.node, self.lenders.get(id).copied(), start),
                "{id:?} still waits at {now:?}, though {:?} has been dead since {since:?}",
                call.actor
            );
        }
    }
}
