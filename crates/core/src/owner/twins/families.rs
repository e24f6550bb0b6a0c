//! Keeps a twin's attempts from overlapping those of the originals, which are the same tasks under other names.
//!
//! A *family* is the twins that have come in one task's outputs from one lender. While any of them waits for its original, the
//! lender may be running or rebuilding any of theirs. Once the lender is lost, its attempts may run until their leases end.
//! **Until then the originals count as a [rival](crate::placement) of every twin of the family**, so those run only confined.
//!
//! The attempt that returned the handles is not forgotten meanwhile. So the originals run under a lease that comes from this node,
//! and stop even if the lender is cut off together with their runners.

use std::collections::BTreeMap;

use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::timing::LEASE_WITH_SLACK;
use crate::{NodeId, OwnerId, ProcessId, TaskSeq, Time};

/// By their parents and their lenders.
#[derive(Clone, Debug, Default)]
pub(super) struct Families(BTreeMap<(TaskSeq, OwnerId), Family>);

#[derive(Clone, Debug, Default)]
struct Family {
    /// How many of its tasks wait for their originals.
    waiting: usize,
    /// No attempt of an original that has been given up runs after this.
    leases_end: Time,
    /// Its tasks that have come to run.
    rivalled: Vec<TaskSeq>,
}

impl Families {
    pub fn join(&mut self, parent: TaskSeq, lender: Option<OwnerId>) {
        if let Some(lender) = lender {
            self.0.entry((parent, lender)).or_default().waiting += 1;
        }
    }

    /// `given_up` is when the task gave up an original that may be running, if it did.
    pub fn leave(&mut self, parent: TaskSeq, lender: Option<OwnerId>, given_up: Option<Time>) {
        if let Some(family) = lender.and_then(|lender| self.0.get_mut(&(parent, lender))) {
            family.waiting -= 1;
            family.leases_end = given_up.map_or(family.leases_end, |now| now + LEASE_WITH_SLACK);
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

/// Whether a task's outputs have brought twins whose originals may be running.
pub(in crate::owner) fn is_parent(state: &OwnerState, seq: TaskSeq) -> bool {
    let first = (seq, OwnerId { node: NodeId(0), process: ProcessId(0) });
    state.twins.families.0.range(first..).next().is_some_and(|(&(parent, _), _)| parent == seq)
}

/// Call it before a task is admitted.
pub(in crate::owner) fn note_rivals(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    if !seq.first_output().is_twin() {
        return;
    }
    let OwnerState { twins, tasks, results, .. } = state;
    for twin in tasks.task(seq).outputs(seq).filter_map(|output| twins.all.get(&output)) {
        for original in &twin.originals {
            if let Some(family) = twins.families.0.get_mut(&(twin.parent, original.owner)) {
                family
                    .rivalled
                    .extend(services.placement.add_original(results.owner.task(seq)).then_some(seq));
                return;
            }
        }
    }
}

pub(super) fn end_if_over(
    state: &mut OwnerState,
    (parent, lender): (TaskSeq, Option<OwnerId>),
    services: &mut Services,
) {
    let is_over = |family: &Family| family.waiting == 0 && family.leases_end <= services.cx.now;
    let key = lender.map(|lender| (parent, lender));
    if let Some(key) = key.filter(|key| state.twins.families.0.get(key).is_some_and(is_over)) {
        end(state, key, services);
    }
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    let families = state.twins.families.0.iter().filter(|(_, family)| family.waiting == 0);
    for (parent, lender) in families.map(|(&key, _)| key).collect::<Vec<_>>() {
        end_if_over(state, (parent, Some(lender)), services);
    }
}

/// The owner has died.
pub(in crate::owner) fn end_all(state: &mut OwnerState, services: &mut Services) {
    while let Some(&key) = state.twins.families.0.keys().next() {
        end(state, key, services);
    }
}

fn end(state: &mut OwnerState, key @ (parent, _): (TaskSeq, OwnerId), services: &mut Services) {
    let (owner, family) =
        (state.results.owner, state.twins.families.0.remove(&key).expect("it has not ended"));
    family.rivalled.into_iter().for_each(|task| services.placement.remove_original(owner.task(task)));
    services.placement.review_later(&[owner.task(parent)]);
}
