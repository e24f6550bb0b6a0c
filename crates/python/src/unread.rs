//! How a driver reports failures that nobody read: a few in full each minute, and the rest as a count.

use std::time::{Duration, Instant};

use pyo3::prelude::*;
use tenure_core::{Failure, ResultId};

use crate::errors;
use crate::text::abridged;

const PERIOD: Duration = Duration::from_secs(60);
const SHOWN_PER_PERIOD: usize = 20;
/// So that a function that fails a million times does not hide another that fails once.
const SHOWN_PER_TASK_NAME: usize = 3;
/// Of a longer report, this many characters are shown from each end.
const END_CHARS: usize = 2000;

#[derive(Default)]
pub struct UnreadFailures {
    period_ends: Option<Instant>,
    shown: Vec<(ResultId, Option<String>)>,
    not_shown: u64,
}

impl UnreadFailures {
    /// The text to show, which is empty if the failure is only counted.
    pub fn report(&mut self, failure: &Failure, now: Instant) -> String {
        self.period_ends.get_or_insert(now + PERIOD);
        // Several owners report one failure if it passed down to tasks of each.
        if self.shown.iter().any(|(origin, _)| *origin == failure.result) {
            return String::new();
        }
        let namesakes = self.shown.iter().filter(|(_, task)| *task == failure.task).count();
        if self.shown.len() >= SHOWN_PER_PERIOD || namesakes >= SHOWN_PER_TASK_NAME {
            self.not_shown += 1;
            return String::new();
        }
        self.shown.push((failure.result, failure.task.clone()));
        let text = Python::attach(|py| errors::failed(py, failure).value(py).to_string());
        format!(
            "tenure: warning: a task failed, and nobody read its error. {}\n",
            abridged(&text, END_CHARS, "\n[...]\n")
        )
    }

    pub fn period_ends(&self) -> Option<Instant> {
        self.period_ends
    }

    /// Starts afresh, and says how many were not shown, if any.
    pub fn end_period(&mut self) -> Option<String> {
        let count = std::mem::take(self).not_shown;
        (count > 0).then(|| {
            format!("tenure: warning: nobody read the errors of {count} more failed tasks. `tenure jobs` counts failures.\n")
        })
    }
}
