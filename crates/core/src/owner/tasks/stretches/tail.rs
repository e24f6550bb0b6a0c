//! The driver's latest calls, which have yet to be entered in the tables.
//!
//! Most chains are written as a loop, so that each call is followed at once by the release of the handle that it reads. Such steps
//! are gathered here, and never have entries. The tail is entered before the node handles any other event or is polled, so no
//! call waits for it, and no other part can tell that it exists.

use std::sync::Arc;

use super::steps::{Step, Steps};
use crate::policy::Scheduler;
use crate::{Call, OwnerId, ResultId, STRETCH_INPUTS_LIMIT, STRETCH_STEPS_LIMIT, Seq, Template};

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Tail {
    /// The calls whose handles have been released, and their inputs.
    steps: Vec<Step>,
    inputs: Vec<ResultId>,
    /// The call after those. Its inputs lack the result of the latest step.
    last: Option<(Call, Arc<Template>)>,
    /// A call that reads the last one's result, and where among its inputs.
    next: Option<(Call, Arc<Template>, usize)>,
    /// The other handles that have been released meanwhile. These calls may be all that holds their results.
    released: Vec<Seq>,
}

impl Tail {
    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    /// Whether one of the calls has this result, and its handle has not been counted as released.
    pub fn has_handle(&self, result: Seq) -> bool {
        let mut calls = self.last.iter().map(|(call, _)| call).chain(self.next.iter().map(|(call, ..)| call));
        calls.any(|call| call.seq.first_output() == result)
    }

    /// Whether the call could be a step of a stretch.
    pub fn is_fit(call: &Call, template: &Template, owner: OwnerId) -> bool {
        super::is_plain(template)
            && call.carried.is_empty()
            && call.inputs.len() < STRETCH_INPUTS_LIMIT
            && call.inputs.iter().all(|input| input.owner == owner)
    }

    /// Where a fit call reads the last one's result, if it does so once and could be merged with it.
    pub fn place_of(&self, call: &Call, template: &Arc<Template>, policy: &Scheduler) -> Option<usize> {
        let (last, last_template) = self.last.as_ref().filter(|_| self.next.is_none())?;
        let mut places = (0..call.inputs.len()).filter(|&it| call.inputs[it].seq == last.seq.first_output());
        let place = places.next().filter(|_| places.next().is_none())?;
        let has_room = self.steps.len() + 2 <= STRETCH_STEPS_LIMIT
            && self.inputs.len() + last.inputs.len() + call.inputs.len() <= STRETCH_INPUTS_LIMIT;
        (has_room && super::are_alike(last_template, template, policy)).then_some(place)
    }

    pub fn begin(&mut self, call: Call, template: Arc<Template>) {
        self.last = Some((call, template));
    }

    pub fn extend(&mut self, call: Call, template: Arc<Template>, place: usize) {
        self.next = Some((call, template, place));
    }

    /// The tail must not be empty.
    pub fn release(&mut self, result: Seq) {
        let is_last = self.last.as_ref().is_some_and(|(last, _)| last.seq.first_output() == result);
        let Some((mut call, template, place)) = self.next.take_if(|_| is_last) else {
            return self.released.push(result);
        };
        call.inputs.remove(place);
        let (last, template) = self.last.replace((call, template)).expect("it has been released");
        self.inputs.extend_from_slice(&last.inputs);
        self.steps.push(Step::new(last, template, place));
    }

    /// Takes out the first task to enter, with its earlier steps.
    pub fn take_task(&mut self) -> Option<(Call, Arc<Template>, Steps)> {
        let (mut call, template) = self.last.take()?;
        self.last = self.next.take().map(|(call, template, _)| (call, template));
        if !self.steps.is_empty() {
            call.inputs = [&self.inputs[..], &call.inputs].concat();
            self.inputs.clear();
        }
        Some((call, template, Steps::new(self.steps.drain(..).collect())))
    }

    /// Call it once every task has been entered.
    pub fn take_released(&mut self) -> Vec<Seq> {
        std::mem::take(&mut self.released)
    }
}
