//! Calls that are no longer needed as recipes, remembered for a while so that people can explain and replay them.
//!
//! They retain nothing, and no decision reads them. A call that failed or made a NaN is remembered apart, with its
//! nearest ancestors, so that millions of sound ones do not wash it out.

use std::collections::VecDeque;
use std::fmt;

use super::stretches::Unfolded;
use super::{Task, Tasks};
use crate::owner::results::Results;
use crate::owner::results::entry::{Entry, Value};
use crate::{Call, PastCall, Provenance, Seq, TaskSeq};

const RECENT_BYTES: usize = 2 << 20;
const RECENT_INPUTS: usize = 8;
const NOTABLE_BYTES: usize = 8 << 20;
const NOTABLE_ANCESTORS: usize = 128;

#[derive(Clone, Default)]
pub(super) struct Past {
    recent: Ring<RECENT_BYTES>,
    notable: Ring<NOTABLE_BYTES>,
}

impl fmt::Debug for Past {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Past")
    }
}

impl Past {
    fn all(&self) -> impl DoubleEndedIterator<Item = &Provenance> {
        self.recent.items.iter().chain(&self.notable.items)
    }

    pub fn note_bundled(
        &mut self,
        seq: TaskSeq,
        template: &crate::Template,
        site: crate::SiteId,
        args: crate::Blob,
    ) {
        let (function, returns, handles) = (template.function, template.returns, Box::default());
        self.recent.push(Provenance::Call(PastCall {
            seq,
            function,
            returns,
            site,
            args,
            handles,
            inputs: 0,
        }));
    }

    pub fn note(&mut self, seq: TaskSeq, task: Task, results: &Results) {
        if !task.is_packed() && !seq.first_output().is_twin() {
            for &input in task.inputs().iter().take(RECENT_INPUTS) {
                if let Some(Entry { value: Value::Inline(value), retains: 0, .. }) = results.own(input) {
                    self.recent.push(Provenance::Value(input.seq, value.clone()));
                }
            }
            if task.is_stretch() {
                return task.unfold(seq).for_each(|step| self.recent.push(past_call(&task, &step, results)));
            }
            let Task { template, args, handles, inputs, site, .. } = task;
            let (function, returns) = (template.function, template.returns);
            self.recent.push(Provenance::Call(PastCall {
                seq,
                function,
                returns,
                site,
                args,
                handles,
                inputs,
            }));
        }
    }
}

impl Tasks {
    /// The call that made a result, or else its small value, if either is still known.
    pub fn provenance(&self, result: Seq, results: &Results) -> Option<Provenance> {
        let remembered = || {
            let all = self.past.all().rev();
            all.filter(|it| it.is_of(result)).min_by_key(|it| matches!(it, Provenance::Value(..))).cloned()
        };
        let earlier_step =
            || self.earlier_step(result).map(|(_, task, step)| past_call(task, &step, results));
        self.recipe(result, results).or_else(remembered).or_else(earlier_step)
    }

    /// The small value of a result that has been freed, if a remembered call was given it.
    pub fn past_value(&self, result: Seq) -> Option<Provenance> {
        self.past.all().rfind(|it| matches!(it, Provenance::Value(seq, _) if *seq == result)).cloned()
    }

    /// It must be called while the result still depends on its task.
    pub fn remember_well(&mut self, result: Seq, results: &Results) {
        let (mut wanted, mut done) = (vec![result], 0);
        while let Some(&seq) = wanted.get(done) {
            let provenance = match results.get(seq).map(|entry| &entry.value) {
                Some(Value::Inline(value)) if done > 0 => Some(Provenance::Value(seq, value.clone())),
                _ => self.recipe(seq, results),
            };
            done += 1;
            if let Some(task) = self.all.get(seq).filter(|task| task.is_stretch()) {
                let steps = task.unfold(TaskSeq::of_first_output(seq)).take(task.earlier.len());
                steps.for_each(|step| self.past.notable.push(past_call(task, &step, results)));
            }
            if let Some(Provenance::Call(call)) = &provenance {
                for handle in call.handles.iter().take(NOTABLE_ANCESTORS - wanted.len()) {
                    if handle.owner == results.owner && !wanted.contains(&handle.seq) {
                        wanted.push(handle.seq);
                    }
                }
            }
            provenance.into_iter().for_each(|it| self.past.notable.push(it));
        }
    }

    fn recipe(&self, result: Seq, results: &Results) -> Option<Provenance> {
        let seq = results.task_of(result)?;
        let task = self.get(seq).filter(|task| !task.is_packed())?;
        Some(past_call(task, &task.unfold(seq).last()?, results))
    }
}

fn past_call(task: &Task, step: &Unfolded, results: &Results) -> Provenance {
    let Call { seq, site, args, inputs, carried, .. } = step.call_in(task, results.owner);
    let (function, returns, count) = (step.template.function, step.template.returns, inputs.len() as u32);
    let handles = if carried.is_empty() { inputs.into() } else { [inputs, carried].concat().into() };
    Provenance::Call(PastCall { seq, function, returns, site, args, handles, inputs: count })
}

impl Provenance {
    fn is_of(&self, result: Seq) -> bool {
        match self {
            Self::Call(call) => {
                (call.seq.first_output()..call.seq.output(call.returns as usize)).contains(&result)
            }
            Self::Value(seq, _) => *seq == result,
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Call(call) => call.args.len() + size_of_val(&*call.handles),
                Self::Value(_, value) => value.len(),
            }
    }
}

#[derive(Clone, Default)]
struct Ring<const BYTES: usize> {
    items: VecDeque<Provenance>,
    bytes: usize,
}

impl<const BYTES: usize> Ring<BYTES> {
    fn push(&mut self, provenance: Provenance) {
        self.bytes += provenance.bytes();
        self.items.push_back(provenance);
        while self.bytes > BYTES {
            self.bytes -= self.items.pop_front().map_or(0, |oldest| oldest.bytes());
        }
    }
}
