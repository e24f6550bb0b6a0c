//! Kept copies of other owners' results, which stand in for them in recipes.
//!
//! A recipe must not depend on another owner's life. Either the task's outputs are kept instead, or its
//! borrowed inputs are. Outputs are kept until they have cost as many bytes as the input would, and from
//! then on the input is. While it is on its way, outputs wait for it rather than be kept as well. So it
//! never costs more than twice the better of the two.

use crate::owner::results::entry::{Entry, Stage, Stored, Value};
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::signal::Taker;
use crate::{Answer, CopyId, Location, Map, ResultId, ResultKind, Seq, SiteId, TaskSeq};

/// Forgetting what outputs have cost only delays the switch.
const SPENT_LIMIT: usize = 4096;

/// The input has had an input snapshot. Recipes come and go, and another is free while the copy is still here.
const PAID: u64 = u64::MAX;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct InputSnapshots {
    by_copy: Map<CopyId, Seq>,
    by_seq: Map<Seq, CopyId>,
    /// For each input, the bytes of output that have been kept for want of an input snapshot, or [`PAID`].
    spent: Map<CopyId, u64>,
    made: u64,
}

/// Whether a task can be a recipe. If not, its outputs must be kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Prospect {
    Recipe,
    /// Once this input, which has been paid for, is on the owner's node.
    Awaiting(Location),
    Keep,
}

impl InputSnapshots {
    /// An input could not be fetched, so it must be paid for again before anything waits for it.
    pub fn forget_spent(&mut self) {
        self.spent.clear();
    }

    /// An entry has gone.
    pub fn forget(&mut self, seq: Seq) {
        if let Some(copy) =
            (seq.kind() == ResultKind::InputSnapshot).then(|| self.by_seq.remove(&seq)).flatten()
        {
            self.by_copy.remove(&copy);
        }
    }

    pub fn len(&self) -> usize {
        self.by_seq.len()
    }
}

/// Puts input snapshots in place of all a task's borrowed inputs, if that is the cheaper way and can be done now.
/// The task must have read nothing but its inputs.
pub(in crate::owner) fn substitute(
    state: &mut OwnerState,
    task: TaskSeq,
    output_bytes: u64,
    services: &mut Services,
) -> Prospect {
    let Some(borrowed) = answers(state, task) else { return Prospect::Keep };
    let (share, mut prospect) = (output_bytes / borrowed.len().max(1) as u64, Prospect::Recipe);
    for answer in borrowed.values() {
        let Answer::Stored(location) = answer else { continue };
        prospect = match (prospect, pay_for(state, location, share, services)) {
            (Prospect::Keep, _) | (_, Prospect::Keep) => Prospect::Keep,
            (Prospect::Recipe, other) | (other, _) => other,
        };
    }
    if prospect != Prospect::Recipe {
        return prospect;
    }
    let site = state.tasks.task(task).site;
    let input_snapshots: Map<_, _> = borrowed
        .into_iter()
        .map(|(input, answer)| (input, input_snapshot(state, answer, site, services)))
        .collect();
    state.tasks.substitute(task, &input_snapshots, &mut state.results);
    input_snapshots.into_values().for_each(|seq| state.results.release(seq));
    Prospect::Recipe
}

/// What each borrowed input was. `None` if the task has since been sent back to ask again.
fn answers(state: &OwnerState, task: TaskSeq) -> Option<Map<ResultId, Answer>> {
    let task = state.tasks.get(task)?;
    let borrowed = task.inputs().iter().filter(|&&input| state.results.own(input).is_none());
    let answers = borrowed.map(|&input| match task.run.as_ref()?.borrowed.get(&input)? {
        Some(answer @ (Answer::Inline(..) | Answer::Stored(_))) => Some((input, answer.clone())),
        _ => None,
    });
    answers.collect()
}

/// Charges an input for an output, and fetches it once it has been paid for.
fn pay_for(state: &mut OwnerState, location: &Location, charge: u64, services: &mut Services) -> Prospect {
    let InputSnapshots { by_copy, spent, .. } = &mut state.input_snapshots;
    if let Some(&seq) = by_copy.get(&location.copy) {
        return state.results.get(seq).and_then(Entry::stored).map_or(Prospect::Keep, |_| Prospect::Recipe);
    }
    if spent.len() >= SPENT_LIMIT {
        spent.clear();
    }
    let spent = spent.entry(location.copy).or_default();
    if *spent == PAID && !services.store.has(location.copy) {
        *spent = 0;
    }
    *spent = spent.saturating_add(charge);
    if *spent < location.size {
        return Prospect::Keep;
    }
    let extent = services.store.acquire(location, Taker::Borrower, &mut services.cx);
    let Some(extent) = extent else { return Prospect::Awaiting(location.clone()) };
    services.store.unpin(extent);
    Prospect::Recipe
}

/// The input snapshot for an input that is at hand, with one more hold.
pub(in crate::owner) fn input_snapshot(
    state: &mut OwnerState,
    answer: Answer,
    site: SiteId,
    services: &mut Services,
) -> Seq {
    if let Answer::Stored(location) = &answer
        && let Some(&seq) = state.input_snapshots.by_copy.get(&location.copy)
    {
        state.results.hold(seq);
        return seq;
    }
    let seq = ResultKind::InputSnapshot.nth(state.input_snapshots.made);
    state.input_snapshots.made += 1;
    let value = match answer {
        Answer::Inline(bytes, _) => Value::Inline(bytes),
        Answer::Stored(Location { copy, size, .. }) => {
            services.store.duplicate(copy, state.results.copy(seq, copy.checksum), state.results.job);
            state.input_snapshots.spent.insert(copy, PAID);
            state.input_snapshots.by_copy.insert(copy, seq);
            state.input_snapshots.by_seq.insert(seq, copy);
            Value::Stored(Stored::kept_on(services.cx.me.node, copy.checksum, size))
        }
        other => unreachable!("{other:?} is not a value"),
    };
    state.results.insert(seq, Entry { stage: Stage::Finished(None), ..Entry::new(None, site) });
    state.results.set(seq, value, &mut services.cx);
    seq
}
