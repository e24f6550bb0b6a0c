//! What a worker needs in order to make a call: the template's program, and the call's arguments.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tenure_core::{Blob, Refusal, ResultId};

use crate::{Malformed, Mention, Plain};

/// What a template's `code` holds: all that only the worker needs.
#[derive(Serialize, Deserialize)]
pub struct Program<'a> {
    /// The handles that the function closes over.
    pub mentions: Vec<Mention>,
    #[serde(borrow)]
    pub function: FunctionPickle<'a>,
    /// Tells apart functions that have equal pickles, but each its own closure and globals.
    pub identity: u64,
    /// When it was pickled, by `tenure._values.classes.now`.
    pub time: u64,
    /// The pickled tuple of the exception classes to retry, if there are any.
    #[serde(borrow, with = "serde_bytes")]
    pub retry_on: Option<&'a [u8]>,
    /// The handles that those classes close over.
    pub retry_mentions: Vec<Mention>,
    /// Unlike the template's `returns`, it may be 0.
    pub num_returns: u32,
    /// From this argument on, a handle's value arrives as a function that loads it, so that the task can first set up its
    /// worker. Loading a value imports the modules of its classes.
    pub deferred_from: Option<u32>,
    /// Whether its results get second copies. `None` leaves that to the job's default, and then to the worker.
    pub keep: Option<bool>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum FunctionPickle<'a> {
    Inline(#[serde(with = "serde_bytes")] &'a [u8]),
    /// It is large, so it is a value in the store, which each call has as an extra input after all the others.
    LastInput {
        hash: u128,
    },
}

impl<'a> Program<'a> {
    pub fn read(code: &'a [u8]) -> Result<Self, Malformed> {
        Ok(postcard::from_bytes(code)?)
    }
}

/// What the `code` of an actor's method holds.
#[derive(Serialize, Deserialize)]
pub struct Method<'a> {
    pub name: &'a str,
    /// Unlike the template's `returns`, it may be 0.
    pub num_returns: u32,
    /// The pickled tuple of the exception classes to retry. It is empty if there are none.
    #[serde(with = "serde_bytes")]
    pub retry_on: &'a [u8],
    /// Whether a call may run more than once. Unlike the retries that it has left, this is the same each time.
    pub has_retries: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Arguments<'a> {
    /// Names a call that a task made. Unlike the call's id, it is the same each time that task is run.
    pub lineage: Option<u64>,
    /// The number of the checkpoint for which the call or one of its ancestors was made, or 0.
    pub checkpoint: u32,
    /// The positional arguments, then one for each keyword.
    #[serde(borrow)]
    pub slots: SmallVec<[Slot<'a>; 8]>,
    pub keywords: Vec<&'a str>,
    /// The handles inside `rest`. They are mentioned here even when it is stored, because the recipe keeps a
    /// stored value, and a recipe must hold nothing.
    pub mentions: Vec<Mention>,
    pub rest: Rest,
}

#[derive(Serialize, Deserialize)]
pub enum Slot<'a> {
    #[serde(borrow)]
    Plain(Plain<'a>),
    NextInput,
    NextOfRest,
    Dead(ResultId, Refusal),
    /// Too large for a [`Plain`], as half of all 64-bit seeds and checksums are. A value's encoding has no such case,
    /// since its digest may have been saved.
    Unsigned(u64),
}

/// The list of the arguments that had to be pickled.
#[derive(Serialize, Deserialize)]
pub enum Rest {
    Empty,
    Inline(Blob),
    LastInput,
}

impl<'a> Arguments<'a> {
    /// Reads only the first field. `None` also if that is malformed, which `read` reports.
    pub fn read_lineage(args: &[u8]) -> Option<u64> {
        postcard::from_bytes(args).ok().flatten()
    }

    /// Reads only the first two fields. It is 0 if those are malformed.
    pub fn read_checkpoint(args: &[u8]) -> u32 {
        postcard::from_bytes(args).map_or(0, |(_, it): (Option<u64>, u32)| it)
    }

    /// For showing a call whose encoding may have been cut short. If it was, `rest` is empty.
    pub fn read_start(start: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(start).ok().or_else(|| {
            let (lineage, checkpoint, slots, keywords) = postcard::from_bytes(start).ok()?;
            Some(Self { lineage, checkpoint, slots, keywords, mentions: Vec::new(), rest: Rest::Empty })
        })
    }

    /// Each keyword then has a slot, and each use of an input has one of the `input_count`.
    pub fn read(args: &'a [u8], input_count: usize) -> Result<Self, Malformed> {
        let arguments: Self = postcard::from_bytes(args)?;
        let in_slots = arguments.slots.iter().filter(|slot| matches!(slot, Slot::NextInput)).count();
        let inputs_used = in_slots + usize::from(matches!(arguments.rest, Rest::LastInput));
        let adds_up = inputs_used == input_count && arguments.keywords.len() <= arguments.slots.len();
        if adds_up { Ok(arguments) } else { Err(Malformed::Miscounted) }
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    #[test]
    fn counts_that_do_not_add_up_are_an_error() {
        let read = |keywords, input_count| {
            let slots = smallvec![Slot::NextInput];
            let (mentions, rest) = (Vec::new(), Rest::LastInput);
            let arguments = Arguments { slots, keywords, mentions, rest, lineage: None, checkpoint: 0 };
            Arguments::read(&postcard::to_stdvec(&arguments).unwrap(), input_count).err()
        };
        assert_eq!(read(vec!["a"], 2), None);
        assert_eq!(read(vec!["a"], 1), Some(Malformed::Miscounted));
        assert_eq!(read(vec!["a", "b"], 2), Some(Malformed::Miscounted));
    }
}
