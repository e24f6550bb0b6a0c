//! Each job's slowest runs on this node, with their arguments.

use super::Stint;
use crate::{Attempt, JobId, Label, TaskRow, TaskState, Template};

/// Shorter runs are never listed, so a flood of tiny tasks costs one comparison each.
const SHORTEST_US: u64 = 1000;
const RUNS: usize = 16;
/// The job that has been idle for longest makes way for a new one.
const JOBS: usize = 32;

/// The job that ran last is last, and a job's slowest run is first.
#[derive(Clone, Default)]
pub(crate) struct Slowest(Vec<(JobId, Vec<(u64, TaskRow)>)>);

impl Slowest {
    pub fn note(&mut self, stint: &Stint, attempt: &Attempt, template: &Template) {
        let took_us = stint.took_us();
        if took_us < SHORTEST_US {
            return;
        }
        let known = self.0.iter().rposition(|(job, _)| *job == template.job.id);
        let mut runs = known.map(|at| self.0.remove(at).1).unwrap_or_default();
        let place = runs.partition_point(|(slower, _)| *slower >= took_us);
        if place < RUNS {
            let row =
                TaskRow::new(attempt.task, Label::of(template), &attempt.args, TaskState::Ran { took_us });
            runs.truncate(RUNS - 1);
            runs.insert(place, (took_us, row));
        }
        self.0.push((template.job.id, runs));
        self.0.drain(..self.0.len().saturating_sub(JOBS));
    }

    pub fn rows(&self) -> impl Iterator<Item = TaskRow> {
        self.0.iter().flat_map(|(_, runs)| runs).map(|(_, row)| row.clone())
    }
}
