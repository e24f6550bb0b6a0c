//! An owner's own copies of the exceptions that its tasks inherit from borrowed inputs.
//!
//! A failed result contains its exception. If that stayed another process's, it would be lost with that process, whose node
//! could not drain meanwhile. So the input's failure reaches the task only once the exception has been copied, as an input snapshot.
//! If it has handles inside or cannot be fetched, the task fails with the original.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::owner::lineage::input_snapshots;
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, starting};
use crate::services::Services;
use crate::signal::{Asker, Taker};
use crate::{Answer, Cause, Failure, Location, Need, ResultId, TaskSeq};

/// So many tasks get their failures in one tick.
const HEIRS_PER_TICK: usize = 1024;

/// The exceptions that are being copied.
#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct InheritedExceptions(BTreeMap<ResultId, Wanted>);

#[derive(Clone, Debug, Default)]
struct Wanted {
    answer: Option<Answer>,
    is_fetching: bool,
    heirs: Vec<Heir>,
}

#[derive(Clone, Debug)]
struct Heir {
    task: TaskSeq,
    input: ResultId,
    failure: Arc<Failure>,
}

impl InheritedExceptions {
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

/// An owner has answered for a task's borrowed input, or for that input's exception.
pub(in crate::owner) fn on_located(
    state: &mut OwnerState,
    task: TaskSeq,
    result: ResultId,
    answer: Answer,
    services: &mut Services,
) {
    let (owner, all) = (state.results.owner, &mut state.inherited_exceptions.0);
    if let Some(wanted) = all.get_mut(&result) {
        wanted.answer = Some(answer);
    } else if let Answer::Failed(failure) = &answer
        && let Some(exception) = failure.exception().filter(|it| it.owner != owner)
    {
        let wanted = all.entry(exception).or_insert_with(|| {
            let asker = Asker::Task { owner: owner.process, task };
            services.locator.ask(exception, Need::Copy, asker, &mut services.cx);
            Wanted::default()
        });
        wanted.heirs.push(Heir { task, input: result, failure: failure.clone() });
    } else {
        starting::on_located(state, task, result, answer, services);
    }
}

pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    let (mut all, mut allowance) = (std::mem::take(&mut state.inherited_exceptions.0), HEIRS_PER_TICK);
    all.retain(|_, Wanted { answer, is_fetching, heirs }| {
        let value = match answer {
            None => return true,
            Some(Answer::Inline(..)) => answer.as_ref(),
            Some(Answer::Stored(location)) => match fetch(location, is_fetching, services) {
                Some(is_at_hand) => answer.as_ref().filter(|_| is_at_hand),
                None => return true,
            },
            Some(_) => None,
        };
        let count = allowance.min(heirs.len());
        allowance -= count;
        heirs.drain(heirs.len() - count..).for_each(|heir| pass_on(state, heir, value, services));
        !heirs.is_empty()
    });
    state.inherited_exceptions.0 = all;
}

/// Starts the download, once. Returns whether the copy is at hand, or `None` while it is on its way.
fn fetch(
    location: &Location,
    is_fetching: &mut bool,
    Services { cx, store, .. }: &mut Services,
) -> Option<bool> {
    let extent = match std::mem::replace(is_fetching, true) {
        true => store.acquire_at_hand(location.copy, Taker::Borrower, cx),
        false => store.acquire(location, Taker::Borrower, cx),
    };
    extent.into_iter().for_each(|extent| store.unpin(extent));
    (extent.is_some() || !store.awaits(location.copy)).then_some(extent.is_some())
}

fn pass_on(state: &mut OwnerState, heir: Heir, value: Option<&Answer>, services: &mut Services) {
    let Heir { task, input, mut failure } = heir;
    let is_waiting = matches!(state.tasks.phase(task), Some(Phase::Waiting { .. })) && !state.is_suspended();
    let Some(value) = value.filter(|_| is_waiting) else {
        return starting::on_located(state, task, input, Answer::Failed(failure), services);
    };
    let site = state.tasks.task(task).site;
    let copy = input_snapshots::input_snapshot(state, value.clone(), site, services);
    state.tasks.run(task).borrowed.insert(input, Some(Answer::Failed(failure.clone())));
    if let Cause::Raised { exception, .. } = &mut Arc::make_mut(&mut failure).cause {
        *exception = Some(state.results.owner.result(copy));
    }
    failing::inherit(state, task, failure, services);
    state.results.release(copy);
}
