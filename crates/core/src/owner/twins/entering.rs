//! Enters one task of a graft in the caller's table, as a twin that waits for its original.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use smallvec::{SmallVec, smallvec};

use super::awaiting::{self, Awaiting};
use super::families::Descent;
use super::gathering::{Described, Gathered};
use super::{STAND_IN, Twin, renamed};
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::owner::tasks::{RunKind, dormant};
use crate::services::Services;
use crate::signal::Signal;
use crate::{Call, GraftedResult, Maturity, OwnerId, ResultId, TaskSeq, Template, TemplateId};

/// The task's ancestors have been entered, and `root` is the task whose output has brought it. It carries its originals, which
/// it so holds until its run ends. Returns its number, and the handles that it borrows.
pub(super) fn enter(
    state: &mut OwnerState,
    (root, descent): (TaskSeq, Descent),
    task: Described,
    gathered: &mut Gathered,
    services: &mut Services,
) -> (TaskSeq, Vec<ResultId>) {
    let (owner, site) = (state.results.owner, state.tasks.task(root).site);
    let twin_of = |handle| gathered.twin_of(handle).map(|twin| owner.result(twin));
    let template = template(state, root, &task, twin_of);
    let seq = TaskSeq::of_first_output(state.twins.number(template.returns));
    let recipe = task.recipe.map(|it| it.0);
    let twinned = recipe.iter().flat_map(|it| it.handles()).filter_map(|it| gathered.twin_of(it)).collect();
    let mut awaiting = Awaiting::new(state, descent, recipe.as_ref(), twinned);
    let (depth, nested_reads) = recipe.as_ref().map_or((0, 0), |it| (it.depth, it.nested_reads));
    let (args, mut inputs, mut carried) =
        recipe.map(|it| (it.args, it.inputs, it.carried)).unwrap_or_default();
    inputs.iter_mut().chain(&mut carried).for_each(|handle| *handle = twin_of(*handle).unwrap_or(*handle));
    let (returns, is_unverified) = (template.returns, !template.verify);
    let outputs = task.outputs;
    for output in &outputs {
        let (twin, (originals, aside)) = (seq.output(output.index as usize), originals(output, owner));
        carried.extend(awaiting.add(twin, &originals, &output.maturity));
        state.twins.by_original.extend(originals.iter().chain(&aside).map(|&original| (original, twin)));
        state.twins.all.insert(twin, Twin { originals, aside, parent: descent.parent, has_strayed: false });
        gathered.on_twinned(output.result, twin, &output.maturity);
    }

    let handles = || inputs.iter().chain(&carried).copied();
    let borrowed = handles().filter(|&handle| state.results.own(handle).is_none()).collect::<Vec<_>>();
    dormant::on_used(state, handles(), None, services);
    let call = Call { seq, template: template.id, site, args, inputs, carried };
    state.tasks.insert(call, template, depth, &mut state.results);
    state.tasks.set_nested_reads(seq, nested_reads);
    for output in &outputs {
        let entry = Entry { is_unverified, ..Entry::new(Some(output.index), site) };
        state.results.insert(seq.output(output.index as usize), entry);
    }
    borrowed.iter().for_each(|&handle| services.borrows.hold_arrival(handle, None, &services.cx));
    state.tasks.begin_run(seq, RunKind::First, &mut state.results, services);
    borrowed.iter().for_each(|&handle| services.borrows.release(handle, &mut services.cx));
    (outputs.len() as u32..returns).for_each(|_| state.tasks.lose_dependent(seq, &mut state.results));
    awaiting::begin(state, seq, awaiting);
    state.runnable.push_back(seq);
    services.cx.signal(Signal::Twinned(owner.task(root), owner.task(seq)));
    (seq, borrowed)
}

/// The originals that an output's twin is to ask, in order, and the twins that have stepped aside for it.
fn originals(output: &GraftedResult, owner: OwnerId) -> (SmallVec<[ResultId; 1]>, Box<[ResultId]>) {
    let mut originals = smallvec![output.result];
    let Maturity::Pending { earlier, aside } = &output.maturity else { return (originals, Box::default()) };
    // A handle that went round and came back has an original here, which this owner cannot borrow.
    originals.extend(earlier.iter().copied().take_while(|it| it.owner != owner));
    if originals.len() > 1 && aside.contains(&output.result) {
        originals.remove(0);
    }
    (originals, aside[..].into())
}

/// The handles inside a task's arguments and code keep their old names, so its template says what has replaced them.
fn template(
    state: &mut OwnerState,
    root: TaskSeq,
    task: &Described,
    twin_of: impl Fn(ResultId) -> Option<ResultId>,
) -> Arc<Template> {
    let Some((recipe, template)) = task.recipe.as_deref() else {
        let root = &state.tasks.task(root).template;
        let stand_in = Template::new(STAND_IN, root.function, root.job.clone(), "a handed-over value");
        return state.twins.intern(&Arc::new(stand_in));
    };
    let renames = renamed(&template.renames, &recipe.carried, twin_of);
    if renames == template.renames {
        return template.clone();
    }
    let hash = |salt: u8| u128::from(FxBuildHasher.hash_one((salt, template.id, &renames)));
    Arc::new(Template { id: TemplateId(hash(0) << 64 | hash(1)), renames, ..(**template).clone() })
}
