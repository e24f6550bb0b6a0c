//! An owner's tasks, pending and finished. A finished task is a recipe.
//!
//! A task *retains* the owner's results that it was given, for as long as it is remembered. It *holds*
//! all that it was given, for as long as it has a run or any attempt of it is outstanding, even an
//! abandoned one, and for the slack after one has died with its node: that hold is the cover for whoever
//! the attempt hands them to. It is remembered while it holds them, and while any result depends on it.
//! The exception is a task that sleeps while a driver is away (`suspension.rs`), which holds nothing.

pub(super) mod bundles;
pub(super) mod critical;
pub(super) mod dormant;
pub(super) mod ending;
pub(super) mod followers;
pub(super) mod hints;
mod past;
pub(super) mod repeats;
pub(super) mod shelving;
pub(super) mod stalling;
pub(super) mod starting;
pub(super) mod stretches;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::lineage::pacing::{FirstRun, Turn};
use super::lineage::spilled_lineage::is_pack;
use super::results::Results;
use super::results::entry::Entry;
use super::retries::Setbacks;
use super::seq_map::SeqMap;
use crate::owner::retries::rule::Leave;
use crate::policy::{Constraints, PlatformId, Strikes};
use crate::services::Services;
use crate::timing::SLACK;
use crate::{
    Ancestry, Answer, AttemptId, Blob, Call, Failure, Map, NodeId, Rank, ResultId, Seq, SiteId, Supervision,
    TaskSeq, Template, Time,
};
use critical::Urgency;
use stalling::Stall;

/// A chain that never ends must not stay ahead of everything else for ever.
const HEAD_START_LIMIT: u64 = 1 << 22;

/// About what a task and the entry of one result take, besides its arguments and handles.
const OVERHEAD_BYTES: u64 = 300;

/// Code is counted in these, so that a task needs only 16 bits for it. Larger code than that allows is not in a template.
const CODE_UNIT_BYTES: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Tasks {
    /// By their first outputs.
    all: SeqMap<Task>,
    bytes: u64,
    /// The code of a template that has been defined since the last call.
    new_code_units: u16,
    /// How many of them are covering.
    covering: usize,
    /// How many of those are asleep.
    asleep: usize,
    /// How many earlier steps the pending stretches have.
    pending_steps: usize,
    /// About what the earlier steps of the finished ones take. `bytes` leaves that out.
    step_bytes: u64,
    /// The covers of attempts that died with their node, and when each ends.
    prolonged: VecDeque<(Time, TaskSeq)>,
    past: past::Past,
}

#[derive(Clone, Debug)]
pub(super) struct Task {
    pub template: Arc<Template>,
    pub args: Blob,
    /// The calls that it makes first, if it is a stretch.
    pub earlier: stretches::Steps,
    /// Its template's code in [`CODE_UNIT_BYTES`], if it is the first call. A program may make a new closure for each.
    code_units: u16,
    /// The inputs, and then the carried handles. A borrowed input with an input snapshot counts as carried.
    handles: Box<[ResultId]>,
    inputs: u32,
    /// So many of the first carried handles were read by its first run. They are in its pack, if it has one.
    nested_reads: u32,
    pub first_run: FirstRun,
    /// The run, if there is one, each outstanding attempt, and each prolonged cover.
    covers: u32,
    /// Its only cover is its run, and it has let go of its handles.
    is_asleep: bool,
    /// Its first run's outputs were doubted.
    is_doubted: bool,
    /// The results that depend on it.
    dependents: u32,
    /// So many of its first outputs have been found not to need it for a rebuild. If that is all, it is shielded.
    safe_outputs: u32,
    pub depth: u32,
    /// One of its attempts has submitted tasks, which a backup would submit again. Or a backup could not finish confined.
    pub cannot_race: bool,
    /// It finished while its parent was confined, and the parent's rivals may still be running when it is rebuilt.
    pub has_finished_confined: bool,
    /// The kind of platform that made its results' values.
    pub made_on: Option<PlatformId>,
    /// How far ahead of its own number it stands in line.
    head_start: u32,
    pub site: SiteId,
    pub run: Option<Box<Run>>,
}

/// One effort to get a task's results. However many want them, there is one.
#[derive(Clone, Debug)]
pub(super) struct Run {
    pub phase: Phase,
    pub is_rebuild: bool,
    pub turn: Turn,
    /// Whether the task had any handle of another owner's when the run began.
    pub has_borrowed_handles: bool,
    /// The highest rank that blocked tasks which wait for it have passed on.
    pub inherited: Rank,
    /// See [`ChainLengths`](crate::policy::ChainLengths). A rebuild is not measured, and has zero.
    pub chain_length: u16,
    pub urgency: Urgency,
    /// Where it should run, if anything has been learned of that.
    pub constraints: Option<Arc<Constraints>>,
    /// The outages of its nodes, and how they say that its next attempt should run.
    pub strikes: Option<Box<Strikes>>,
    pub supervision: Option<Supervision>,
    pub ancestry: Option<Arc<Ancestry>>,
    /// Set if it is a worker's call.
    pub origin: Option<Arc<crate::CallOrigin>>,
    /// The deaths and exceptions that count against `max_retries`.
    pub failures: u32,
    pub setbacks: Option<Box<Setbacks>>,
    pub stall: Option<Box<Stall>>,
    pub times_no_worker: u32,
    /// The exceptions that were not to be retried. A rebuild tries again all the same.
    pub times_raised: u32,
    pub times_no_room: u32,
    pub times_evicted: u8,
    /// When it first found no room for a cause that may pass: a disk at fault, or second copies that had yet to move.
    pub passing_shortage_since: Option<Time>,
    pub times_files_changed: u32,
    pub times_too_late: u8,
    pub times_shut_down: u8,
    pub times_input_missing: u8,
    /// When its latest attempt was sent, and the longest that an earlier one had been out when it was superseded.
    pub sent_at: Time,
    pub longest_out: Duration,
    /// Its confined attempts, in order. Backups are left out, since they create no file that could disturb another attempt.
    pub confined: Vec<AttemptId>,
    /// One of them has failed, so it waits until it can run alone.
    pub is_unconfinable: bool,
    /// That one raised or crashed by itself, and was not ended by its confinement.
    pub has_failed_confined: bool,
    /// One of them has lost, and the outputs that are being secured wait for the driver to hear of that.
    pub awaits_revocations: bool,
    /// While it stays in this phase, it waits for its earlier attempts.
    pub held_back_in: Option<Phase>,
    /// If it fails, the driver need not be warned that nobody read the failure.
    pub is_acknowledged: bool,
    /// The latest backup attempt to have been sent.
    pub backup: Option<AttemptId>,
    /// Whether any attempt has been sent to a node, even one that has ended since.
    pub was_sent: bool,
    /// How many of its steps, with its own as the last, the job's progress already shows as succeeded.
    pub steps_counted: u8,
    /// Set while [the rule](super::retries::rule) has allowed an attempt that has yet to be sent.
    pub leave: Option<Leave>,
    /// Whether it is among the runnable tasks because the owner of a borrowed input has answered.
    pub is_woken_by_answer: bool,
    pub attempts: SmallVec<[(NodeId, AttemptId); 1]>,
    /// What the owners of borrowed inputs have said. `None` while they are being asked.
    pub borrowed: Map<ResultId, Option<Answer>>,
    /// Whether the outputs that it is securing could not be rebuilt, so that the owner's copy takes the recipe's place.
    pub gives_up_recipe: bool,
    /// Whether they are doubted instead.
    pub is_doubted: bool,
    /// The failure that it will end with, if what it is securing is an exception.
    pub raised: Option<Arc<Failure>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// For this one of [`Task::needed`], or for its turn if there is no such. Those before it were available when last
    /// looked at.
    Waiting {
        input: u32,
    },
    /// For a disk that turned its output away to be worth trying again, for a retry to be refunded, for its earlier
    /// attempts to stop, or to see whether nodes fail without it.
    Resting,
    /// For the cause of a provisional failure to pass. Its results show that failure meanwhile.
    Stalled,
    /// For room on a node.
    Ready,
    Placed(NodeId, AttemptId),
    /// A call that waits for its turn to be sent or to fail, or an actor that waits for its name.
    AwaitingActor,
    /// A call that has been sent to its actor.
    Called(AttemptId),
    /// For this many things that the owner's node needs in order to keep the attempt's outputs. A follower's
    /// leader counts as one.
    Securing {
        runner: NodeId,
        attempt: AttemptId,
        pending: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RunKind {
    First,
    Rebuild,
}

impl Task {
    pub fn inputs(&self) -> &[ResultId] {
        &self.handles[..self.inputs as usize]
    }

    pub fn carried(&self) -> &[ResultId] {
        &self.handles[self.inputs as usize..]
    }

    /// What must be readable before it runs: its inputs, and then what its first run read through carried handles.
    pub fn needed(&self) -> &[ResultId] {
        if self.is_packed() {
            self.inputs()
        } else {
            &self.handles[..(self.inputs + self.nested_reads) as usize]
        }
    }

    /// The actor that a call is for.
    pub fn actor(&self) -> crate::ActorId {
        crate::ActorId::of_first_output(self.handles[self.inputs as usize])
    }

    pub fn has_handles_besides_actor(&self) -> bool {
        self.handles.len() > 1
    }

    pub fn nested_reads(&self) -> u32 {
        self.nested_reads
    }

    pub fn handles(&self) -> &[ResultId] {
        &self.handles
    }

    /// The handles through which it could reach more than the values of its owner's that it was given. An input with no
    /// handles inside is not among them, even if it is a leader's output that is not ready yet.
    pub fn leads_on(&self, results: &Results) -> SmallVec<[ResultId; 4]> {
        let (inputs, carried) = self.handles.split_at(self.inputs as usize);
        let containers =
            inputs.iter().filter(|&&input| results.own(input).is_none_or(|it| it.inner.is_some()));
        containers.chain(carried).copied().collect()
    }

    /// The handles that it holds while it is covering. A packed task only retains its frontier, since a failing disk may
    /// keep it waiting for its pack for longer than those values may stay in memory.
    pub fn held(&self) -> &[ResultId] {
        if self.is_asleep {
            return &[];
        }
        if self.is_packed() { self.inputs() } else { &self.handles }
    }

    fn take_holds(&self, results: &mut Results, services: &mut Services) {
        for &handle in self.held() {
            if !results.hold_own_for_task(handle) {
                services.borrows.hold(handle, &services.cx);
            }
        }
    }

    fn end_holds(&self, results: &mut Results, services: &mut Services) {
        for &handle in self.held() {
            if !results.release_own_for_task(handle) {
                services.borrows.release(handle, &mut services.cx);
            }
        }
    }

    pub fn is_generator(&self) -> bool {
        self.template.stream.is_some()
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    pub fn is_asleep(&self) -> bool {
        self.is_asleep
    }

    /// Whether it holds its handles only for an attempt that has yet to be sent.
    pub fn may_sleep(&self) -> bool {
        let is_idle = |phase| !matches!(phase, Phase::Placed(..) | Phase::Securing { .. });
        // A call must go on holding its actor.
        let is_stalled_call =
            self.template.role == crate::Role::Method && self.phase() == Some(Phase::Stalled);
        !is_stalled_call && !self.is_asleep && self.covers == 1 && self.phase().is_some_and(is_idle)
    }

    fn is_shielded(&self) -> bool {
        self.safe_outputs == self.template.returns
    }

    fn unshield(&mut self, results: &mut Results) {
        if self.is_shielded() {
            results.unshield(&self.handles);
        }
        self.safe_outputs = 0;
    }

    pub fn is_packed(&self) -> bool {
        self.inputs().first().is_some_and(|input| is_pack(input.seq))
    }

    pub fn outputs(&self, seq: TaskSeq) -> impl Iterator<Item = Seq> + use<> {
        (0..self.template.returns as usize).map(move |index| seq.output(index))
    }

    pub fn bytes(&self) -> u64 {
        OVERHEAD_BYTES
            + (usize::from(self.code_units) * CODE_UNIT_BYTES + self.args.len() + size_of_val(self.needed()))
                as u64
    }

    pub fn phase(&self) -> Option<Phase> {
        self.run.as_ref().map(|run| run.phase)
    }

    /// Whether it has a run, or an attempt that has not ended.
    pub fn is_covering(&self) -> bool {
        self.covers > 0
    }

    /// Whether this many outstanding attempts are all that makes it hold its handles.
    pub fn is_covering_only(&self, attempts: u32) -> bool {
        self.covers == attempts
    }

    /// A task that is the first to wait for another's output stands in line with that one. So work that has
    /// begun is finished, and its values freed, before more is begun, in whatever order it was submitted.
    pub fn seniority(&self, seq: TaskSeq) -> Seq {
        Seq(seq.first_output().0 - u64::from(self.head_start))
    }

    /// Whether it is remembered only because one of its results depends on it.
    pub fn serves_one_result(&self) -> bool {
        self.covers == 0 && self.dependents == 1
    }

    pub fn rank(&self) -> Rank {
        let own = Rank { depth: self.depth, ..Rank::default() };
        self.run.as_ref().map_or(own, |run| Rank { rebuild: run.is_rebuild, ..own }.raised_to(run.inherited))
    }

    pub fn constraints(&self) -> Option<&Arc<Constraints>> {
        self.run.as_ref()?.constraints.as_ref()
    }
}

impl Run {
    fn new(kind: RunKind, has_borrowed_handles: bool) -> Self {
        Self {
            phase: Phase::Waiting { input: 0 },
            is_rebuild: kind == RunKind::Rebuild,
            turn: if kind == RunKind::Rebuild { Turn::Awaited } else { Turn::Wanted },
            has_borrowed_handles,
            inherited: Rank::default(),
            chain_length: 0,
            urgency: Urgency::Ordinary,
            constraints: None,
            strikes: None,
            supervision: None,
            ancestry: None,
            origin: None,
            failures: 0,
            setbacks: None,
            stall: None,
            backup: None,
            times_no_worker: 0,
            times_raised: 0,
            times_no_room: 0,
            times_evicted: 0,
            passing_shortage_since: None,
            times_files_changed: 0,
            times_too_late: 0,
            times_shut_down: 0,
            times_input_missing: 0,
            sent_at: Time::default(),
            longest_out: Duration::ZERO,
            confined: Vec::new(),
            is_unconfinable: false,
            has_failed_confined: false,
            awaits_revocations: false,
            held_back_in: None,
            is_acknowledged: false,
            was_sent: false,
            steps_counted: 0,
            leave: Some(Leave::Alone),
            is_woken_by_answer: false,
            attempts: SmallVec::new(),
            borrowed: Map::default(),
            gives_up_recipe: false,
            is_doubted: false,
            raised: None,
        }
    }

    /// A change takes effect when the task is next queued.
    pub fn constrain(&mut self) -> &mut Constraints {
        Arc::make_mut(self.constraints.get_or_insert_default())
    }
}

impl Tasks {
    pub fn on_defined(&mut self, template: &Template) {
        self.new_code_units = template.code.len().div_ceil(CODE_UNIT_BYTES).try_into().unwrap_or(u16::MAX);
    }

    pub fn insert(&mut self, call: Call, template: Arc<Template>, depth: u32, results: &mut Results) {
        let inputs = call.inputs.len() as u32;
        let head_start = self.head_start(&call, results);
        let mut handles = call.inputs;
        handles.extend(call.carried);
        results.add_reader(&handles);
        let (dependents, handles) = (template.returns, handles.into());
        self.all.insert(
            call.seq.first_output(),
            Task {
                template,
                args: call.args,
                earlier: stretches::Steps::default(),
                code_units: std::mem::take(&mut self.new_code_units),
                handles,
                inputs,
                nested_reads: 0,
                first_run: FirstRun::default(),
                covers: 0,
                is_asleep: false,
                is_doubted: false,
                dependents,
                safe_outputs: 0,
                depth,
                made_on: None,
                cannot_race: false,
                has_finished_confined: false,
                head_start,
                site: call.site,
                run: None,
            },
        );
        self.bytes += self.task(call.seq).bytes();
    }

    /// Makes a task that has a run read these results of its owner's in place of borrowed inputs. It goes on
    /// holding the borrowed ones for as long as it covers an attempt.
    pub fn substitute(&mut self, seq: TaskSeq, input_snapshots: &Map<ResultId, Seq>, results: &mut Results) {
        let task = self.task(seq);
        task.unshield(results);
        let mut handles = std::mem::take(&mut task.handles).into_vec();
        for index in 0..task.inputs as usize {
            if let Some(&input_snapshot) = input_snapshots.get(&handles[index]) {
                results.hold_for_task(input_snapshot);
                results.retain(input_snapshot);
                results.unshield(&[results.owner.result(input_snapshot)]);
                handles.push(handles[index]);
                handles[index] = results.owner.result(input_snapshot);
            }
        }
        task.handles = handles.into();
    }

    /// Gives a task other handles in place of those it has. All of them are its owner's.
    pub fn replace_handles(
        &mut self,
        seq: TaskSeq,
        inputs: Vec<ResultId>,
        carried: Vec<ResultId>,
        results: &mut Results,
    ) {
        let task = self.task(seq);
        let (bytes_before, held_before) = (task.bytes(), task.held().len());
        task.inputs = inputs.len() as u32;
        let before = std::mem::replace(&mut task.handles, [inputs, carried].concat().into());
        task.handles.iter().for_each(|handle| results.retain(handle.seq));
        if task.is_doubted {
            results.add_doubted_reader(&task.handles);
            results.remove_doubted_reader(&before);
        }
        if !task.is_shielded() {
            results.unshield(&task.handles);
            results.shield(&before);
        }
        if task.is_covering() {
            task.held().iter().for_each(|handle| results.hold_for_task(handle.seq));
            before[..held_before].iter().for_each(|handle| results.release_for_task(handle.seq));
        }
        before.iter().for_each(|handle| results.unretain(handle.seq));
        let bytes = task.bytes();
        self.bytes = self.bytes + bytes - bytes_before;
    }

    /// For two tasks that have never run, and have equally many outputs. Each recipe takes its holds with it.
    pub fn swap_recipes(&mut self, one: TaskSeq, other: TaskSeq) {
        let (first, second) = (self.task(one).clone(), self.task(other).clone());
        for (seq, recipe) in [(one, second), (other, first)] {
            let task = self.task(seq);
            *task = Task { dependents: task.dependents, head_start: 0, ..recipe };
        }
    }

    /// Call it once, as its first run succeeds.
    pub fn mark_doubted(&mut self, seq: TaskSeq, results: &mut Results) {
        self.task(seq).is_doubted = true;
        results.add_doubted_reader(&self.task(seq).handles);
    }

    pub fn set_nested_reads(&mut self, seq: TaskSeq, count: u32) {
        self.bytes -= self.task(seq).bytes();
        self.task(seq).nested_reads = count;
        self.bytes += self.task(seq).bytes();
    }

    pub fn mean_bytes(&self) -> u64 {
        self.bytes / self.all.len().max(1) as u64
    }

    pub fn get(&self, seq: TaskSeq) -> Option<&Task> {
        self.all.get(seq.first_output())
    }

    /// A task that is held or depended on.
    pub fn task(&mut self, seq: TaskSeq) -> &mut Task {
        self.all.get_mut(seq.first_output()).unwrap_or_else(|| panic!("task {seq:?} has been forgotten"))
    }

    /// The run of a task that has one.
    pub fn run(&mut self, seq: TaskSeq) -> &mut Run {
        self.task(seq).run.as_mut().unwrap_or_else(|| panic!("task {seq:?} has no run"))
    }

    pub fn phase(&self, seq: TaskSeq) -> Option<Phase> {
        self.get(seq)?.phase()
    }

    pub fn is_securing(&self, seq: TaskSeq, attempt: AttemptId) -> bool {
        matches!(self.phase(seq), Some(Phase::Securing { attempt: securing, .. }) if securing == attempt)
    }

    pub fn begin_run(&mut self, seq: TaskSeq, kind: RunKind, results: &mut Results, services: &mut Services) {
        let run = Run::new(kind, self.task(seq).handles.iter().any(|handle| handle.owner != results.owner));
        self.task(seq).unshield(results);
        assert!(self.task(seq).run.replace(Box::new(run)).is_none(), "task {seq:?} has two runs");
        self.cover(seq, results, services);
    }

    pub fn cover(&mut self, seq: TaskSeq, results: &mut Results, services: &mut Services) {
        let task = self.task(seq);
        task.covers += 1;
        let is_first = task.covers == 1;
        if is_first {
            task.take_holds(results, services);
        }
        self.covering += usize::from(is_first);
    }

    pub fn uncover(&mut self, seq: TaskSeq, results: &mut Results, services: &mut Services) {
        let task = self.task(seq);
        task.covers -= 1;
        let is_last = task.covers == 0;
        if is_last {
            task.end_holds(results, services);
        }
        let was_asleep = std::mem::take(&mut task.is_asleep);
        // A recipe never names another owner's result.
        let is_own = |handle: &ResultId| results.own(*handle).is_some();
        if is_last && task.dependents > 0 && !task.handles.iter().all(is_own) {
            assert!(task.inputs().iter().all(is_own), "{seq:?} cannot be rebuilt: {task:?}");
            task.handles = task.handles.iter().copied().filter(is_own).collect();
        }
        self.covering -= usize::from(is_last);
        self.asleep -= usize::from(was_asleep);
        self.forget_if_unneeded(seq, results);
    }

    pub fn sleep(&mut self, seq: TaskSeq, results: &mut Results, services: &mut Services) {
        let task = self.task(seq);
        task.end_holds(results, services);
        task.is_asleep = true;
        self.asleep += 1;
    }

    pub fn wake(&mut self, seq: TaskSeq, results: &mut Results, services: &mut Services) {
        let task = self.task(seq);
        if std::mem::take(&mut task.is_asleep) {
            task.take_holds(results, services);
            self.asleep -= 1;
        }
    }

    pub fn is_any_awake(&self) -> bool {
        self.covering > self.asleep
    }

    /// Covers a task for the slack, if it was given any handle that it could hand on.
    pub fn prolong_cover(&mut self, seq: TaskSeq, results: &mut Results, services: &mut Services) {
        let task = self.task(seq);
        let is_bare = |&input: &ResultId| results.own(input).is_some_and(|entry| entry.inner.is_none());
        if task.handles.len() > task.inputs().len() || !task.inputs().iter().all(is_bare) {
            self.cover(seq, results, services);
            self.prolonged.push_back((services.cx.now + SLACK, seq));
        }
    }

    /// The tasks that are covered for the slack, once for each such cover.
    pub fn prolonged(&self) -> impl Iterator<Item = TaskSeq> {
        self.prolonged.iter().map(|&(_, seq)| seq)
    }

    pub fn tick(&mut self, results: &mut Results, services: &mut Services) {
        while let Some(&(_, seq)) = self.prolonged.front().filter(|(until, _)| *until <= services.cx.now) {
            self.prolonged.pop_front();
            self.uncover(seq, results, services);
        }
    }

    /// A generator has one more item.
    pub fn gain_dependent(&mut self, seq: TaskSeq) {
        self.task(seq).dependents += 1;
    }

    /// One of its results is gone, or is now kept.
    pub fn lose_dependent(&mut self, seq: TaskSeq, results: &mut Results) {
        self.task(seq).dependents -= 1;
        if self.task(seq).dependents > 0 {
            self.shield_if_safe(seq, results);
        }
        self.forget_if_unneeded(seq, results);
    }

    /// Shields a task if none of its outputs would have it run again. It stays so until it does run.
    /// A generator is never shielded, since its items may be too many to look at.
    pub fn shield_if_safe(&mut self, seq: TaskSeq, results: &mut Results) {
        let task = self.task(seq);
        let is_safe = |entry: &Entry| entry.output.is_none() || entry.has_replica() || entry.is_superseded();
        while !task.is_shielded()
            && !task.is_generator()
            && results.get(seq.output(task.safe_outputs as usize)).is_none_or(is_safe)
        {
            task.safe_outputs += 1;
            if task.is_shielded() {
                results.shield(&task.handles);
            }
        }
    }

    fn head_start(&self, call: &Call, results: &Results) -> u32 {
        let is_first =
            |input: &&ResultId| results.own(**input).is_some_and(|it| it.retains == 0 && !it.is_finished());
        let leaders = call.inputs.iter().filter(is_first).filter_map(|input| results.task_of(input.seq));
        let latest = leaders.filter_map(|leader| Some(self.get(leader)?.seniority(leader))).max();

        latest.map_or(0, |latest| {
            call.seq.first_output().0.saturating_sub(latest.0).min(HEAD_START_LIMIT) as u32
        })
    }

    fn forget_if_unneeded(&mut self, seq: TaskSeq, results: &mut Results) {
        let task = self.task(seq);
        if task.covers > 0 || task.dependents > 0 {
            return;
        }
        let (bytes, step_bytes) = (task.bytes(), task.earlier.bytes());
        (self.bytes, self.step_bytes) = (self.bytes - bytes, self.step_bytes - step_bytes);
        let task = self.all.remove(seq.first_output()).expect("it was just found");
        if task.is_doubted {
            results.remove_doubted_reader(&task.handles);
        }
        for &handle in &task.handles {
            if results.own(handle).is_some() {
                results.unretain(handle.seq);
            }
        }
        if !task.is_shielded() {
            results.shield(&task.handles);
        }
        self.past.note(seq, task, results);
    }

    /// Takes out a task of an owner that has died. The table is of no other use afterwards.
    pub fn dismantle_next(&mut self) -> Option<Task> {
        self.all.pop_first().map(|(_, task)| task)
    }

    /// The lowest first output of any task, from this number on.
    pub fn next_from(&self, seq: Seq) -> Option<Seq> {
        self.all.next_from(seq)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TaskSeq, &Task)> {
        self.all.iter().map(|(first, task)| (TaskSeq::of_first_output(first), task))
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The tasks that are covering, with their earlier steps.
    pub fn pending(&self) -> usize {
        self.covering + self.pending_steps
    }

    pub fn step_bytes(&self) -> u64 {
        self.step_bytes
    }

    pub fn validate(&self, results: &Results) {
        assert_eq!(self.all.iter().filter(|(_, task)| task.is_covering()).count(), self.covering);
        let steps = |is_pending| self.iter().filter(move |(_, it)| it.run.is_some() == is_pending);
        assert_eq!(steps(true).map(|(_, it)| it.earlier.len()).sum::<usize>(), self.pending_steps);
        assert_eq!(steps(false).map(|(_, it)| it.earlier.bytes()).sum::<u64>(), self.step_bytes);
        results.validate_readers(
            self.iter().filter(|(_, task)| !task.is_shielded()).flat_map(|(_, task)| task.handles()),
        );
        for (seq, task) in self.iter() {
            let end = seq.output(task.template.numbers() as usize);
            let made = results.iter_from(seq.first_output()).map(|(it, _)| it).take_while(|&it| it < end);
            let dependents = made.filter(|&output| results.task_of(output) == Some(seq)).count();
            assert_eq!(dependents, task.dependents as usize, "{:?}: {task:?}", results.owner.task(seq));
            assert!(
                task.covers > 0 || (task.dependents > 0 && task.run.is_none()),
                "{seq:?} has leaked: {task:?}"
            );
            for (index, &handle) in task.handles.iter().enumerate() {
                let Some(entry) = results.own(handle) else { continue };
                let is_held = task.is_covering() && index < task.held().len();
                assert!(entry.retains > 0 && (!is_held || entry.holds > 0), "{task:?} lost {entry:?}");
            }
        }
    }
}
