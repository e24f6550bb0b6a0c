//! The tasks of this node's owners that have lately failed, with their arguments.
//!
//! Root failures have a ring to themselves, so the thousands of tasks that fail because of one do not wash it out.

use std::sync::Arc;

use super::{Calendar, Ring};
use crate::{Blob, Failure, Label, Moment, TaskId, TaskRow, TaskState, Template, Time};

const ROOTS: usize = 256;
const CONSEQUENCES: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct Failures {
    roots: Ring<(Time, TaskRow), ROOTS>,
    consequences: Ring<(Time, TaskRow), CONSEQUENCES>,
}

impl Failures {
    pub fn note(
        &mut self,
        now: Time,
        task: TaskId,
        template: &Template,
        args: &Blob,
        failure: &Arc<Failure>,
    ) {
        let state = TaskState::Failed(Moment::default(), failure.clone());
        let row = TaskRow::new(task, Label::of(template), args, state);
        if row.is_root_failure() { self.roots.push((now, row)) } else { self.consequences.push((now, row)) }
    }

    pub fn rows(&self, calendar: Calendar) -> impl Iterator<Item = TaskRow> {
        self.roots.iter().chain(self.consequences.iter()).cloned().map(move |(time, mut row)| {
            if let TaskState::Failed(date, _) = &mut row.state {
                *date = calendar.date_of(time);
            }
            row
        })
    }
}
