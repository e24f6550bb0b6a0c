//! A *stretch*: consecutive steps of a chain, each of whose results but the last has no reader other than the next step.
//!
//! It is a short way to write a leader and its followers. Each step is an attempt with its own number, and the numbers are
//! consecutive. The runner may leave the steps that have returned unreported, and tell of them along with a later one.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Attempt, AttemptId, Blob, Body, Checksum, Digest, Input, Outcome, Output, Reach, TaskSeq, TemplateId,
};

/// The most steps in a stretch.
pub const STRETCH_STEPS_LIMIT: usize = 64;

/// The most inputs of all its steps together, so that a byte can number them.
pub const STRETCH_INPUTS_LIMIT: usize = u8::MAX as usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stretch {
    /// The later steps run on the same terms.
    pub first: Attempt,
    pub later: Vec<LaterStep>,
    /// What the later steps read besides one another's outputs. Each is here once, however many read it.
    pub inputs: Vec<Input>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaterStep {
    pub task: TaskSeq,
    pub template: TemplateId,
    pub args: Blob,
    /// Places in [`Stretch::inputs`]. `None` is the output of the step before.
    pub inputs: SmallVec<[Option<u8>; 8]>,
}

/// A step that has returned a plain value, which the next step has read, and which its runner has then freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PassedStep {
    pub digest: Digest,
    /// Zero if the value was too small to be stored, as is `stored_bytes`.
    pub checksum: Checksum,
    pub stored_bytes: u64,
    pub ran_us: u32,
}

impl Stretch {
    /// Each step as an attempt that follows the one before.
    pub fn attempts(&self) -> impl Iterator<Item = Attempt> {
        let Self { first, later, inputs } = self;
        let followers = (first.id.0..).zip(later).map(|(leader, step)| {
            let input =
                |place: &Option<u8>| place.map_or(Input::Followed(0), |it| inputs[it as usize].clone());
            Attempt {
                id: AttemptId(leader + 1),
                task: first.task.owner.task(step.task),
                template: step.template,
                args: step.args.clone(),
                inputs: step.inputs.iter().map(input).collect(),
                follows: Some(AttemptId(leader)),
                is_sole_reader: true,
                ancestry: first.ancestry.clone(),
                ancestors: first.ancestors.clone(),
                ..*first
            }
        });
        std::iter::once(first.clone()).chain(followers)
    }
}

impl PassedStep {
    /// The attempts of the steps that are reported along with `last`.
    pub fn attempts_before(last: AttemptId, steps: &[Self]) -> impl Iterator<Item = (AttemptId, &Self)> {
        (last.0 - steps.len() as u64..).map(AttemptId).zip(steps)
    }

    /// The outcome of a step whose value was stored, and has yet to be dropped.
    pub fn outcome(&self) -> Outcome {
        let Self { digest, checksum, stored_bytes, ran_us } = *self;
        let body = Body::Stored { checksum, size: stored_bytes.max(1) };
        let output = Output { body, digest, opaque_type: None, doubt: None, inner: Vec::new(), lender: None };
        let (outputs, read) = ([output].into(), Box::default());
        Outcome::Returned {
            outputs,
            reach: Reach::Inputs,
            read,
            variation: Default::default(),
            ran_us,
            build_us: 0,
            took_us: None,
        }
    }
}
