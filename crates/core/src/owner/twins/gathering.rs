//! Gathers the pages of a graft, and finds the order in which its tasks are to be entered.
//!
//! The caller asks only for what the outputs lead to, and stops at the twins that it has from earlier grafts. So a generator that
//! yields each step of a chain pays for each step once. No step here does more work than one page or one task calls for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use smallvec::SmallVec;

use super::first_runs::Clocks;
use super::{awaiting, lending};
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::work::STEPS_PER_POLL;
use crate::{Graft, GraftedRecipe, GraftedResult, Map, Maturity, ResultId, Seq, TaskSeq, Template};

/// A page may describe this many ancestors that nobody has asked for, or twice as many as were of use in the last page.
const LEAST_ANCESTORS: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Gathered {
    /// The lender's handles inside the outputs.
    roots: BTreeSet<ResultId>,
    known: BTreeMap<ResultId, Known>,
    /// The results to ask for, and those that the outstanding question is about.
    unasked: Vec<ResultId>,
    asked: Vec<ResultId>,
    used_of_last_page: usize,
    tasks: Vec<Described>,
    /// Where each task with several outputs is among those, by its number and theirs.
    places: BTreeMap<(TaskSeq, u32), usize>,
    clocks: Option<Clocks>,
    /// The passes through the tasks that are yet to end. The last is under way.
    passes: Vec<Pass>,
    visits: Vec<Visit>,
    /// The twins that it has made or shared, and values that hold the pages' covers. It has a hold on each.
    held: Vec<Seq>,
    /// The twins whose originals have finished.
    pub finished: Vec<Seq>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Known {
    Wanted,
    Described { place: usize, standing: Standing },
    Twin(Seq),
}

/// The original's [`Maturity`], in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Pending,
    HasValue,
    Absent,
}

/// A task, with those of its outputs that have no twins yet.
#[derive(Clone, Debug)]
pub(super) struct Described {
    pub recipe: Option<Box<(GraftedRecipe, Arc<Template>)>>,
    pub outputs: SmallVec<[GraftedResult; 1]>,
    /// Of the page that it came in.
    pub cover: ResultId,
    /// Only the lender could make it again, or one of the ancestors that have no values.
    is_cut_short: bool,
    visited_in: Option<Pass>,
}

/// Each goes through the tasks with the ancestors first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    /// Finds the histories that are cut short. A result with such a history is kept as a value, if it has one.
    Judging,
    Entering,
}

#[derive(Clone, Copy, Debug)]
enum Visit {
    Reach(ResultId),
    Leave(usize),
}

pub(super) enum Next {
    /// Ask for these results, and so many of their ancestors.
    Ask(Vec<ResultId>, u32),
    AwaitPage,
    Enter(Described),
    Continue,
    End,
}

impl Gathered {
    pub fn new(roots: BTreeSet<ResultId>) -> Self {
        let known = roots.iter().map(|&root| (root, Known::Wanted)).collect();
        let unasked = roots.iter().rev().copied().collect();
        Self { roots, known, unasked, passes: vec![Pass::Entering], ..Self::default() }
    }

    /// Returns false if the page does not answer the question.
    pub fn add_page(&mut self, state: &mut OwnerState, page: &Graft, services: &mut Services) -> bool {
        if self.asked.first().is_none_or(|first| page.omitted.contains(first)) {
            return false;
        }
        self.held.push(lending::hold_all(state, &[page.cover], services));
        let (now, tasks_before) = (services.cx.now, self.tasks.len());
        let clocks = *self.clocks.get_or_insert(Clocks { sent: page.sent, received: now });
        let outputs = page.tasks.iter().flat_map(|task| task.outputs.iter().map(move |it| (task, it)));
        let mut in_page: Map<_, _> = outputs.map(|found| (found.1.result, Some(found))).collect();
        in_page.extend(page.omitted.iter().map(|&result| (result, None)));

        let mut reached = std::mem::take(&mut self.asked);
        reached.iter().for_each(|asked| _ = self.known.remove(asked));
        while let Some(result) = reached.pop() {
            let (task, output) = match (in_page.get(&result), self.known.get(&result)) {
                (Some(&Some(found)), None | Some(Known::Wanted)) => found,
                (Some(None), None) => {
                    self.known.insert(result, Known::Wanted);
                    self.unasked.push(result);
                    continue;
                }
                _ => continue,
            };
            if self.share(state, output) {
                continue;
            }
            let recipe = task.recipe.as_ref().map(|it| (it, &page.templates[it.template as usize]));
            let place = self.place_of(output, recipe.map_or(1, |(_, template)| template.returns));
            if place == self.tasks.len() {
                let pending =
                    task.outputs.iter().filter(|it| matches!(it.maturity, Maturity::Pending { .. }));
                reached.extend(
                    pending.map(|it| it.result).chain(task.recipe.iter().flat_map(GraftedRecipe::handles)),
                );
                let recipe = recipe.map(|(recipe, template)| {
                    let made = recipe.made.map(|made| clocks.convert(made, now));
                    Box::new((GraftedRecipe { made, ..recipe.clone() }, state.twins.intern(template)))
                });
                let outputs = SmallVec::new();
                self.tasks.push(Described {
                    recipe,
                    outputs,
                    cover: page.cover,
                    is_cut_short: false,
                    visited_in: None,
                });
            }
            self.add_output(place, output);
        }
        self.used_of_last_page = self.tasks.len() - tasks_before;
        true
    }

    /// Where the output's task is, or is to be put.
    fn place_of(&mut self, output: &GraftedResult, returns: u32) -> usize {
        let (end, task) = (self.tasks.len(), || TaskSeq::of_output(output.result.seq, output.index));
        if returns > 1 { *self.places.entry((task(), returns)).or_insert(end) } else { end }
    }

    fn add_output(&mut self, place: usize, output: &GraftedResult) {
        let (task, mut output) = (&mut self.tasks[place], output.clone());
        let standing = match output.maturity {
            Maturity::Pending { .. } => Standing::Pending,
            Maturity::Finished => Standing::HasValue,
            Maturity::Absent(_) => Standing::Absent,
        };
        if standing == Standing::Absent && task.recipe.is_none() {
            // If it is needed all the same, its twin has the lender rebuild it.
            (task.is_cut_short, output.maturity) = (true, Maturity::Finished);
            self.passes = vec![Pass::Entering, Pass::Judging];
        }
        self.known.insert(output.result, Known::Described { place, standing });
        task.outputs.push(output);
    }

    /// Takes up the twin that an earlier graft has made of this original, if there is one that will do.
    fn share(
        &mut self,
        state: &mut OwnerState,
        GraftedResult { result, maturity, .. }: &GraftedResult,
    ) -> bool {
        // A recipe is enough for an ancestor. But a handle that is to be read would be rebuilt, though its original has a value.
        let needs_value = self.roots.contains(result) && !matches!(maturity, Maturity::Absent(_));
        let will_do = |&twin: &Seq| {
            let entry = state.results.get(twin).expect("a twin is forgotten with its entry");
            let has_value = entry.holds > 0 && entry.stored().is_some();
            !needs_value || has_value || entry.output.is_none() || !entry.is_finished()
        };
        let earlier = if let Maturity::Pending { earlier, .. } = maturity { &earlier[..] } else { &[] };
        let mut twins = [result].into_iter().chain(earlier).filter_map(|&it| state.twins.of(it));
        let Some(twin) = twins.find(will_do) else { return false };
        state.results.hold(twin);
        awaiting::on_shared(state, twin);
        self.on_twinned(*result, twin, maturity);
        true
    }

    /// Takes over one hold on the twin.
    pub fn on_twinned(&mut self, original: ResultId, twin: Seq, maturity: &Maturity) {
        self.known.insert(original, Known::Twin(twin));
        self.held.push(twin);
        self.finished.extend((!matches!(maturity, Maturity::Pending { .. })).then_some(twin));
    }

    pub fn twin_of(&self, original: ResultId) -> Option<Seq> {
        if let Known::Twin(twin) = self.known.get(&original)? { Some(*twin) } else { None }
    }

    pub fn next(&mut self, state: &mut OwnerState) -> Next {
        if !self.asked.is_empty() {
            return Next::AwaitPage;
        }
        if !self.unasked.is_empty() {
            let wanted = self.unasked.drain(self.unasked.len().saturating_sub(STEPS_PER_POLL)..).rev();
            self.asked.extend(wanted.filter(|it| self.known.get(it) == Some(&Known::Wanted)));
            let ancestors = (2 * self.used_of_last_page).clamp(LEAST_ANCESTORS, STEPS_PER_POLL) as u32;
            return if self.asked.is_empty() {
                Next::Continue
            } else {
                Next::Ask(self.asked.clone(), ancestors)
            };
        }
        let Some(&pass) = self.passes.last() else { return Next::End };
        if self.visits.is_empty() {
            self.visits.extend(self.roots.iter().rev().map(|&root| Visit::Reach(root)));
        }
        let task = match self.visits.pop() {
            Some(Visit::Reach(result)) => self.reach(result, pass),
            Some(Visit::Leave(place)) => self.leave(place, pass),
            None => None,
        };
        self.passes.pop_if(|_| self.visits.is_empty());
        let Some(mut task) = task else { return Next::Continue };
        // Another graft may have brought the same original meanwhile.
        task.outputs.retain(|output| self.twin_of(output.result).is_none() && !self.share(state, output));
        if task.outputs.is_empty() { Next::Continue } else { Next::Enter(task) }
    }

    /// Returns a task without a recipe, if the result is to be entered as a value alone.
    fn reach(&mut self, result: ResultId, pass: Pass) -> Option<Described> {
        let Known::Described { place, standing } = *self.known.get(&result)? else { return None };
        let task = &mut self.tasks[place];
        if pass == Pass::Entering && task.is_cut_short && standing == Standing::HasValue {
            let outputs = [GraftedResult { result, index: 0, maturity: Maturity::Finished }].into();
            return Some(Described { recipe: None, outputs, ..*task });
        }
        if task.visited_in.replace(pass) != Some(pass) {
            // The oldest comes first, so that twins which have to run do so in about the order of their originals.
            let mut handles: SmallVec<[_; 4]> = task.recipe.iter().flat_map(|it| it.0.handles()).collect();
            handles.sort_unstable();
            self.visits.push(Visit::Leave(place));
            self.visits.extend(handles.into_iter().rev().map(Visit::Reach));
        }
        None
    }

    fn leave(&mut self, place: usize, pass: Pass) -> Option<Described> {
        if pass == Pass::Entering {
            let task = &mut self.tasks[place];
            let mut outputs = std::mem::take(&mut task.outputs);
            if task.is_cut_short && task.recipe.is_some() {
                outputs.retain(|it| it.maturity != Maturity::Finished);
            }
            return Some(Described { recipe: task.recipe.take(), outputs, ..*task });
        }
        let cuts_short = |handle| match self.known.get(&handle) {
            Some(&Known::Described { place, standing: Standing::Absent }) => self.tasks[place].is_cut_short,
            _ => false,
        };
        let is_cut_short = self.tasks[place].recipe.iter().flat_map(|it| it.0.handles()).any(cuts_short);
        self.tasks[place].is_cut_short |= is_cut_short;
        None
    }

    /// Lets go of one thing. Returns whether there was any.
    pub fn release_next(&mut self, state: &mut OwnerState) -> bool {
        let has_task = self.tasks.pop().is_some();
        self.held.pop().map(|held| state.results.release(held)).is_some() || has_task
    }
}
