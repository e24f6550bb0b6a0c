//! How a twin takes the values of originals that are ready.
//!
//! A store that has the bytes lists them under the twin's name too, so none move. They are then secured like any attempt's
//! outputs, and kept or doubted if the original was.

use super::{Awaiting, Lent, Step, awaiting};
use crate::context::Context;
use crate::owner::copies::{self, doubted};
use crate::owner::results::entry::{Stage, Stored, Value};
use crate::owner::state::OwnerState;
use crate::owner::tasks::Phase;
use crate::owner::tasks::ending::{self, Accepted};
use crate::owner::twins::first_runs::{self, Clocks};
use crate::owner::twins::grafting::{self, Container};
use crate::owner::twins::{self, is_stand_in};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::{CopyId, Made, NodeId, Original, OriginalBytes, Reach, ResultId, Seq, TaskSeq, TwinMessage};

pub(in crate::owner::twins) fn on_values(
    state: &mut OwnerState,
    seq: TaskSeq,
    values: Option<Vec<Original>>,
    services: &mut Services,
) {
    let Some(Awaiting { step: Step::AskingForValues, lent, .. }) = state.twins.awaiting.get(&seq) else {
        return;
    };
    let Some(values) = values.filter(|values| values.len() == lent.len()) else {
        return ask_again_soon(state, seq, &mut services.cx);
    };
    let Services { cx, placement, .. } = &*services;
    let will_last = |node: &&NodeId| !cx.suspicion.is_suspect(**node) && !placement.is_draining(**node);
    let stored = lent.iter().zip(&values).filter_map(|(lent, value)| match &value.bytes {
        OriginalBytes::Inline(_) => None,
        // This node fetches the bytes if none that has them will do.
        OriginalBytes::Stored(it) => {
            Some((*it.sources.iter().find(will_last).unwrap_or(&cx.me.node), it.clone(), lent.twin))
        }
    });
    let stored: Vec<_> = stored.collect();
    let values = values.into_iter().map(|value| (value, None)).collect();
    if stored.is_empty() {
        return accept(state, seq, values, services);
    }
    awaiting(state, seq).step = Step::Duplicating(values);
    let messages = |question| {
        let message = |(node, original, twin)| (node, TwinMessage::Duplicate { question, original, twin });
        stored.into_iter().map(message).collect()
    };
    twins::ask(state, seq, messages, services);
}

pub(in crate::owner::twins) fn on_duplicated(
    state: &mut OwnerState,
    seq: TaskSeq,
    (node, copy): (NodeId, CopyId),
    is_done: bool,
    services: &mut Services,
) {
    let Some(Awaiting { step: Step::Duplicating(values), lent, .. }) = state.twins.awaiting.get_mut(&seq)
    else {
        return;
    };
    let Some(place) = lent.iter().position(|lent| is_done && lent.twin == copy.result.seq) else {
        return ask_again_soon(state, seq, &mut services.cx);
    };
    values[place].1 = Some(node);
    if !state.twins.questions.contains_key(&seq) {
        let values = std::mem::take(values);
        accept(state, seq, values, services);
    }
}

/// Whether the node has a copy of the twin, which waits for those of its task's other outputs.
pub(in crate::owner) fn has_duplicate(state: &OwnerState, twin: Seq, node: NodeId) -> bool {
    let mut asking = state.twins.questions.range(..=TaskSeq::of_first_output(twin));
    let awaiting = asking.next_back().and_then(|(task, _)| state.twins.awaiting.get(task));
    let Some(Awaiting { step: Step::Duplicating(values), lent, .. }) = awaiting else { return false };
    lent.iter().zip(values).any(|(lent, (_, at))| lent.twin == twin && *at == Some(node))
}

/// A question has come to nothing, so the twin starts again with locating its originals.
pub(in crate::owner::twins) fn ask_again_soon(state: &mut OwnerState, seq: TaskSeq, cx: &mut Context) {
    if state.twins.awaiting.contains_key(&seq) {
        drop_question(state, seq, cx);
        state.twins.resting.push(seq);
    }
}

/// Frees the copies that have been made for a value which will not be accepted.
pub(super) fn drop_question(state: &mut OwnerState, seq: TaskSeq, cx: &mut Context) {
    state.twins.questions.remove(&seq);
    let awaiting = awaiting(state, seq);
    let Step::Duplicating(values) = std::mem::replace(&mut awaiting.step, Step::Idle) else { return };
    for (Lent { twin, .. }, (value, node)) in awaiting.lent.clone().into_iter().zip(values) {
        if let (OriginalBytes::Stored(location), Some(node)) = (value.bytes, node) {
            copies::add_lasting(state, state.results.copy(twin, location.copy.checksum), node, cx);
        }
    }
}

/// Secures the originals' values as the twins'.
pub(super) fn accept(
    state: &mut OwnerState,
    seq: TaskSeq,
    values: Vec<(Original, Option<NodeId>)>,
    services: &mut Services,
) {
    let (owner, task) = (state.results.owner, state.tasks.get(seq).expect("it has a run"));
    let ended = Ended::alone(services.placement.new_attempt(), owner.task(seq));
    let must_keep = is_stand_in(&task.template)
        || values.iter().any(|(value, _)| !value.has_recipe)
        || task.inputs().iter().any(|&input| state.results.own(input).is_none());
    let maker = values.iter().find_map(|&(_, node)| node);
    let is_doubted = !must_keep
        && (values.iter().any(|(value, _)| value.is_doubted)
            || (maker.is_some() && doubted::reads_unverified(state, seq, Reach::Handles)));
    let handles = finished_handles(state, seq);
    let run = state.tasks.run(seq);
    (run.gives_up_recipe, run.is_doubted) = (must_keep, is_doubted);

    let awaiting = awaiting(state, seq);
    awaiting.step = Step::Accepted;
    if let (None, Some((first, _))) = (awaiting.made, values.first()) {
        let clocks = Clocks { sent: first.sent, received: services.cx.now };
        awaiting.made = first.made.map(|made| clocks.convert(made, clocks.received));
    }
    awaiting.stored_on = maker;
    let (lent, lender) = (awaiting.lent.clone(), awaiting.lender().unwrap_or(owner));
    let mut pending = u32::from(grafting::await_handles(state, ended, lender, handles));
    for (Lent { twin, originals, .. }, (original, node)) in lent.into_iter().zip(values) {
        let Original { bytes, digest, inner, renames, .. } = original;
        let node = node.unwrap_or(services.cx.me.node);
        let value = match bytes {
            OriginalBytes::Inline(bytes) => Value::Inline(bytes),
            OriginalBytes::Stored(at) => Value::Stored(Stored::on(node, at.copy.checksum, at.size)),
        };
        if state.results.get(twin).is_none() {
            if let Value::Stored(stored) = value {
                copies::add_lasting(state, state.results.copy(twin, stored.checksum), node, &mut services.cx);
            }
            continue;
        }
        state.results.entry(twin).is_seen = true;
        // A value may contain its own handle, which it does not hold.
        let own_name = (!inner.is_empty()).then_some((originals[0], owner.result(twin)));
        let renames = renames.pairs().iter().copied().chain(own_name).collect();
        let container = Container { result: twin, inner, renames };
        let accepted = Accepted { value, digest, container, lender: Some(lender) };
        pending += ending::enter_value(state, ended, accepted, None, services);
    }
    state.tasks.run(seq).phase = Phase::Securing { runner: owner.node, attempt: ended.id, pending };
}

/// The unfinished twins among a task's handles whose originals had finished before its own.
fn finished_handles(state: &OwnerState, seq: TaskSeq) -> Vec<Seq> {
    let task = state.tasks.get(seq).expect("it has a run");
    let was_first = |&(place, handle): &(usize, &ResultId)| {
        let maker = state.results.own(*handle).and_then(|_| state.results.task_of(handle.seq));
        let maker = maker.and_then(|maker| state.twins.awaiting.get(&maker));
        maker.is_some_and(|maker| maker.is_told || place < task.inputs().len())
    };
    task.handles().iter().enumerate().filter(was_first).map(|(_, handle)| handle.seq).collect()
}

/// A task's outputs are about to become ready. If they are its originals', so do those that have only a recipe.
pub(in crate::owner) fn before_commit(state: &mut OwnerState, seq: TaskSeq, services: &Services) {
    let awaiting = seq.first_output().is_twin().then(|| state.twins.awaiting.get(&seq)).flatten();
    let Some(&Awaiting { step: Step::Accepted, ref absent, made, .. }) = awaiting else { return };
    for &(twin, digest) in absent {
        if let Some(entry) = state.results.get_mut(twin) {
            (entry.stage, entry.is_seen) = (Stage::Finished(digest), true);
        }
    }
    let unknown = Made { ended: services.cx.now, ran_us: 0, output_bytes: 0, platform: None };
    first_runs::adopt(state, seq, made.unwrap_or(unknown), services);
}
