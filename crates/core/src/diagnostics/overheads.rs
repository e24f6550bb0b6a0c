//! What this node has lately spent time on for a job, apart from tasks' own code.
//!
//! These have a ring to themselves, so that a flood of downloads washes out no run.

use std::sync::Arc;

use super::{Calendar, Ring};
use crate::{JobId, Label, ProcessId, Span, SpanKind, Time};

const OVERHEADS: usize = 1 << 13;

#[derive(Clone, Default)]
pub(crate) struct Overheads(Ring<Overhead, OVERHEADS>);

#[derive(Clone)]
struct Overhead {
    job: JobId,
    kind: SpanKind,
    /// Empty unless it is an import.
    module: String,
    began: Time,
    until: Time,
}

impl Overheads {
    pub fn note(&mut self, job: JobId, kind: SpanKind, began: Time, until: Time) {
        self.0.push(Overhead { job, kind, module: String::new(), began, until });
    }

    pub fn note_import(&mut self, job: JobId, process: ProcessId, module: String, began: Time, until: Time) {
        self.0.push(Overhead { job, kind: SpanKind::Import(process), module, began, until });
    }

    /// A worker's start is noted at its fork, and goes on while it sets itself up.
    pub fn extend_start(&mut self, process: ProcessId, until: Time) {
        if let Some(start) = self.0.0.iter_mut().rfind(|it| it.kind == SpanKind::Start(process)) {
            start.until = until;
        }
    }

    /// Adds them to `runs`. Both that and the result have the latest to end first.
    pub fn among(&self, runs: impl Iterator<Item = Span>, calendar: Calendar) -> impl Iterator<Item = Span> {
        let mut own: Vec<_> = self.0.iter().collect();
        own.sort_by_key(|it| it.until);
        let mut runs = runs.peekable();
        std::iter::from_fn(move || {
            let Some(latest) = own.last() else { return runs.next() };
            let until = calendar.date_of(latest.until);
            runs.next_if(|run| run.ended() >= until).or_else(|| Some(own.pop()?.dated(calendar)))
        })
    }
}

impl Overhead {
    fn dated(&self, calendar: Calendar) -> Span {
        Span {
            label: Arc::new(Label { job: self.job, name: self.module.clone() }),
            began: calendar.date_of(self.began),
            took_us: self.until.micros.saturating_sub(self.began.micros),
            kind: self.kind,
        }
    }
}
