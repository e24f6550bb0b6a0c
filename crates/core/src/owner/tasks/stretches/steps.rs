//! How a task holds the earlier steps of its stretch, and what merging and splitting do to the counts in the tables.
//!
//! The task's inputs are those of all its steps in order, less the outputs that the steps pass on. So every other result is
//! held and retained exactly as often as if each step were a task, and neither operation changes those counts.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::owner::lineage::pacing::FirstRun;
use crate::owner::results::Results;
use crate::owner::results::entry::{Entry, Stage};
use crate::owner::tasks::{CODE_UNIT_BYTES, HEAD_START_LIMIT, Phase, Run, RunKind, Task, Tasks};
use crate::policy::ChainLengths;
use crate::{Blob, Call, Digest, OwnerId, PassedStep, ResultId, Seq, SiteId, TaskSeq, Template};

/// An inquiry finds a step only if fewer tasks than this lie between it and the end of its stretch.
const TASKS_SEARCHED: usize = 256;

/// Most tasks have none, and then this takes one word.
#[derive(Clone, Debug, Default)]
#[expect(clippy::box_collection)]
pub(in crate::owner) struct Steps(Option<Box<Vec<Step>>>);

/// A call whose result has no entry, since only the next step can ever read it.
#[derive(Clone, Debug)]
pub(in crate::owner) struct Step {
    pub seq: TaskSeq,
    pub template: Arc<Template>,
    pub args: Blob,
    pub site: SiteId,
    code_units: u16,
    pub chain_length: u16,
    /// How many of the task's inputs are this step's.
    inputs: u8,
    /// Where its result goes among the inputs of the next step.
    read_at: u8,
    // These three are known once it has returned.
    pub digest: Digest,
    pub ran_us: u32,
    output_kib: u32,
}

/// One step of a stretch, as a call of its own.
pub(in crate::owner) struct Unfolded<'a> {
    pub seq: TaskSeq,
    pub template: &'a Arc<Template>,
    pub args: &'a Blob,
    pub site: SiteId,
    /// Which of the task's inputs are its own.
    pub inputs: Range<usize>,
    /// The step before it.
    pub previous: Option<&'a Step>,
}

impl std::ops::Deref for Steps {
    type Target = [Step];

    fn deref(&self) -> &[Step] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

impl Steps {
    pub(super) fn new(steps: Vec<Step>) -> Self {
        Self((!steps.is_empty()).then(|| Box::new(steps)))
    }

    pub fn bytes(&self) -> u64 {
        let bytes = |step: &Step| {
            size_of::<Step>() + step.args.len() + usize::from(step.code_units) * CODE_UNIT_BYTES
        };
        self.iter().map(bytes).sum::<usize>() as u64
    }

    pub fn ran_us(&self) -> u32 {
        self.iter().fold(0, |sum, step| sum.saturating_add(step.ran_us))
    }

    /// Gives each step its chain's length, if the first follows one of `length`. Returns the length before the task's own step.
    pub fn measure(&mut self, mut length: u16, lengths: &mut ChainLengths) -> u16 {
        for step in self.0.iter_mut().flat_map(|steps| steps.iter_mut()) {
            length = length.saturating_add(1);
            step.chain_length = length;
            lengths.add(length);
        }
        length
    }

    pub(super) fn record(&mut self, passed: &[PassedStep]) {
        for (step, passed) in self.0.iter_mut().flat_map(|steps| steps.iter_mut()).zip(passed) {
            (step.digest, step.ran_us) = (passed.digest, passed.ran_us);
            step.output_kib = passed.stored_bytes.div_ceil(1024).try_into().unwrap_or(u32::MAX);
        }
    }
}

impl Step {
    pub(super) fn new(
        Call { seq, site, args, inputs, .. }: Call,
        template: Arc<Template>,
        read_at: usize,
    ) -> Self {
        let (inputs, read_at, digest) = (inputs.len() as u8, read_at as u8, Digest(0));
        let (code_units, chain_length, ran_us, output_kib) = Default::default();
        Self {
            seq,
            template,
            args,
            site,
            code_units,
            chain_length,
            inputs,
            read_at,
            digest,
            ran_us,
            output_kib,
        }
    }

    /// It counts as having ended with its task.
    pub fn first_run(&self, task: &Task) -> FirstRun {
        FirstRun::of(u64::from(self.output_kib) << 10, self.ran_us, task.first_run.ended())
    }
}

impl Unfolded<'_> {
    /// Its inputs in order. `None` is the result of the step before.
    pub fn inputs_in<'a>(&self, task: &'a Task) -> impl Iterator<Item = Option<ResultId>> + use<'a> {
        let inputs = &task.inputs()[self.inputs.clone()];
        let (before, after) = inputs.split_at(self.previous.map_or(0, |step| step.read_at.into()));
        let some = |inputs: &'a [ResultId]| inputs.iter().copied().map(Some);
        some(before).chain(self.previous.map(|_| None)).chain(some(after))
    }

    pub fn call_in(&self, task: &Task, owner: OwnerId) -> Call {
        let passed_on = self.previous.map(|step| owner.result(step.seq.first_output()));
        let inputs = self.inputs_in(task).filter_map(|input| input.or(passed_on)).collect();
        let (template, args, carried) = (self.template.id, self.args.clone(), task.carried().into());
        Call { seq: self.seq, site: self.site, template, args, inputs, carried }
    }
}

impl Task {
    pub fn is_stretch(&self) -> bool {
        self.earlier.0.is_some()
    }

    /// What must be readable before it can begin. A later step that cannot have its inputs is split off when the task is sent.
    pub fn first_inputs(&self) -> &[ResultId] {
        &self.inputs()[..self.earlier.first().map_or(self.inputs as usize, |step| step.inputs.into())]
    }

    /// Its earlier steps, and then itself.
    pub fn unfold(&self, seq: TaskSeq) -> impl Iterator<Item = Unfolded<'_>> {
        let mut start = 0;
        (0..=self.earlier.len()).map(move |index| {
            let step = self.earlier.get(index);
            let end = step.map_or(self.inputs as usize, |step| start + usize::from(step.inputs));
            let (seq, template, args, site) = step
                .map_or((seq, &self.template, &self.args, self.site), |it| {
                    (it.seq, &it.template, &it.args, it.site)
                });
            let previous = self.earlier[..index].last();
            Unfolded { seq, template, args, site, inputs: std::mem::replace(&mut start, end)..end, previous }
        })
    }

    fn stand_with(&mut self, seq: TaskSeq, seniority: Seq) {
        self.head_start = seq.first_output().0.saturating_sub(seniority.0).min(HEAD_START_LIMIT) as u32;
    }
}

impl Tasks {
    /// Gives a task that has just been entered its earlier steps. It has been entered with their inputs.
    pub fn set_earlier(&mut self, seq: TaskSeq, steps: Steps) {
        let Some(first) = steps.first().map(|step| step.seq.first_output()) else { return };
        self.pending_steps += steps.len();
        let task = self.task(seq);
        task.stand_with(seq, task.seniority(seq).min(first));
        task.earlier = steps;
    }

    /// Makes a task the first steps of the only reader of its result, which has that as its `read_at`th input.
    /// Neither may have been sent. The reader takes the other's phase and its place in line.
    pub(super) fn merge(&mut self, maker: TaskSeq, reader: TaskSeq, read_at: usize, results: &mut Results) {
        results.remove_passed_on(maker.first_output());
        let first = self.all.remove(maker.first_output()).expect("it is pending");
        let task = self.task(reader);
        let (bytes_before, seniority) = (first.bytes() + task.bytes(), first.seniority(maker));
        let Task { template, args, site, code_units, handles, earlier, run, .. } = first;
        let (first_run, run) = (run.expect("it is pending"), task.run.as_mut().expect("it is pending"));
        run.phase = first_run.phase;
        if !run.urgency.is_critical() {
            run.urgency = first_run.urgency;
        }
        let mut steps = earlier.0.unwrap_or_default();
        steps.push(Step {
            seq: maker,
            template,
            args,
            site,
            code_units,
            chain_length: first_run.chain_length,
            inputs: handles.len() as u8 - steps.iter().map(|step| step.inputs).sum::<u8>(),
            read_at: read_at as u8,
            digest: Digest(0),
            ran_us: 0,
            output_kib: 0,
        });
        if let Some(mut later) = task.earlier.0.take() {
            later[0].inputs -= 1;
            steps.append(&mut later);
        }
        task.earlier = Steps(Some(steps));
        task.handles = [&handles[..], &task.handles[..read_at], &task.handles[read_at + 1..]].concat().into();
        task.inputs = task.handles.len() as u32;
        task.stand_with(reader, seniority);
        self.bytes = task.bytes() + self.bytes - bytes_before;
        self.covering -= 1;
        self.pending_steps += 1;
    }

    /// Makes the first `count` steps a task of their own, whose result the rest read, and returns it. If the stretch is
    /// pending, so is that task, and both have yet to look at their inputs.
    pub(super) fn split(&mut self, seq: TaskSeq, count: usize, results: &mut Results) -> TaskSeq {
        let task = self.all.get_mut(seq.first_output()).expect("it is a stretch");
        let (bytes_before, step_bytes_before) = (task.bytes(), task.earlier.bytes());
        let mut earlier = *task.earlier.0.take().expect("it is a stretch");
        let mut later = earlier.split_off(count);
        let inputs: usize = earlier.iter().map(|step| usize::from(step.inputs)).sum();
        let step = earlier.pop().expect("it has so many steps");
        let link = results.owner.result(step.seq.first_output());
        let (handles, rest) = task.handles.split_at(inputs);
        let (before, after) = rest.split_at(step.read_at.into());
        let (handles, rest) = (Box::<[_]>::from(handles), [before, &[link], after].concat());
        (task.inputs, task.handles) = (rest.len() as u32, rest.into());
        later.iter_mut().take(1).for_each(|next| next.inputs += 1);
        task.earlier = Steps::new(later);

        let run = task.run.as_mut().map(|run| {
            run.phase = Phase::Waiting { input: 0 };
            let steps_counted = run.steps_counted.min(count as u8);
            run.steps_counted -= steps_counted;
            let &mut Run { inherited, urgency, was_sent, sent_at, leave, .. } = &mut **run;
            let (chain_length, new) = (step.chain_length, Run::new(RunKind::First, false));
            Box::new(Run { inherited, urgency, was_sent, sent_at, leave, chain_length, steps_counted, ..new })
        });
        let is_pending = run.is_some();
        let mut first = Task {
            first_run: step.first_run(task),
            template: step.template,
            args: step.args,
            site: step.site,
            code_units: step.code_units,
            earlier: Steps::new(earlier),
            inputs: inputs as u32,
            handles,
            covers: is_pending.into(),
            dependents: 1,
            run,
            ..*task
        };
        first.stand_with(step.seq, task.seniority(seq));

        let stage = if is_pending { Stage::Pending } else { Stage::Finished(Some(step.digest)) };
        let entry = Entry {
            stage,
            is_seen: !is_pending,
            task_holds: 1,
            retains: 1,
            ..Entry::new(Some(0), step.site)
        };
        results.insert(link.seq, Entry { unshielded_readers: (!task.is_shielded()).into(), ..entry });
        if task.is_doubted {
            results.add_doubted_reader(&[link]);
        }
        let mut let_go = SmallVec::<[Seq; 2]>::new();
        if !task.is_covering() {
            let_go.push(link.seq);
        } else if !is_pending {
            let_go.extend(first.handles.iter().map(|handle| handle.seq));
        }
        let_go.into_iter().for_each(|result| results.release_for_task(result));

        self.bytes = self.bytes + task.bytes() + first.bytes() - bytes_before;
        if is_pending {
            (self.covering, self.pending_steps) = (self.covering + 1, self.pending_steps - 1);
        } else {
            self.step_bytes -= step_bytes_before - task.earlier.bytes() - first.earlier.bytes();
        }
        self.all.insert(link.seq, first);
        step.seq
    }

    /// The step of a result that has no entry, with its stretch, if that is among the next few tasks.
    pub fn earlier_step(&self, result: Seq) -> Option<(TaskSeq, &Task, Unfolded<'_>)> {
        self.all.iter_from(result).take(TASKS_SEARCHED).find_map(|(last, task)| {
            let seq = TaskSeq::of_first_output(last);
            let step =
                task.unfold(seq).take(task.earlier.len()).find(|it| it.seq.first_output() == result)?;
            Some((seq, task, step))
        })
    }

    pub fn is_pending_step(&self, seq: TaskSeq) -> bool {
        let has_it = |task: &Task| task.run.is_some() && task.earlier.iter().any(|step| step.seq == seq);
        self.pending_steps > 0
            && self.get(seq).is_none()
            && self.all.iter_from(seq.first_output()).any(|(_, task)| has_it(task))
    }

    /// The earlier steps of a finished task have been written to a pack.
    pub fn forget_steps(&mut self, seq: TaskSeq) {
        self.step_bytes -= std::mem::take(&mut self.task(seq).earlier).bytes();
    }
}
