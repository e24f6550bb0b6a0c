//! The attempts that this node's workers have lately run, and how much they have run for each job.

use std::sync::Arc;

use super::{Calendar, Ring};
use crate::{
    Attempt, Effort, JobId, Label, Map, ProcessId, Span, SpanEnd, TaskId, Template, TemplateId, Time,
};

const SPANS: usize = 1 << 15;
const LABELS: usize = 1024;
const JOBS: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Spans {
    ended: Ring<(Stint, Arc<Label>), SPANS>,
    /// A span keeps only a template's name, since its code may be large.
    labels: Map<TemplateId, Arc<Label>>,
    /// With when each job last ran anything.
    efforts: Map<JobId, (Effort, Time)>,
}

/// An attempt's time on a worker.
#[derive(Clone, Copy)]
pub(crate) struct Stint {
    task: TaskId,
    is_rebuild: bool,
    process: ProcessId,
    began: Time,
    until: Time,
    end: SpanEnd,
}

impl Stint {
    pub fn new(attempt: &Attempt, process: ProcessId, began: Time, until: Time, end: SpanEnd) -> Self {
        Self { task: attempt.task, is_rebuild: attempt.rank.rebuild, process, began, until, end }
    }

    pub fn dated(&self, label: Arc<Label>, calendar: Calendar) -> Span {
        let Self { task, is_rebuild, process, began, end, .. } = *self;
        Span {
            task,
            label,
            process,
            began: calendar.date_of(began),
            took_us: self.took_us(),
            is_rebuild,
            end,
        }
    }

    fn took_us(&self) -> u64 {
        self.until.micros.saturating_sub(self.began.micros)
    }
}

impl Label {
    pub(crate) fn of(template: &Template) -> Arc<Self> {
        Arc::new(Self { job: template.job.id, name: template.name.clone() })
    }
}

impl Spans {
    pub fn note(&mut self, stint: Stint, template: &Template) {
        if self.labels.len() >= LABELS {
            self.labels.clear();
        }
        let label = self.labels.entry(template.id).or_insert_with(|| Label::of(template));
        let (effort, latest) = self.efforts.entry(label.job).or_default();
        *effort += Effort { running: 0, runs: 1, busy_us: stint.took_us() };
        *latest = stint.until;
        self.ended.push((stint, label.clone()));
        if self.efforts.len() > JOBS {
            let stalest = self.efforts.iter().map(|(&job, &(_, latest))| (latest, job)).min();
            if let Some((_, job)) = stalest {
                self.efforts.remove(&job);
            }
        }
    }

    /// Newest first.
    pub fn ended(&self, calendar: Calendar) -> impl Iterator<Item = Span> {
        self.ended.iter().rev().map(move |(stint, label)| stint.dated(label.clone(), calendar))
    }

    pub fn efforts(&self) -> impl Iterator<Item = (JobId, Effort)> {
        self.efforts.iter().map(|(&job, &(effort, _))| (job, effort))
    }
}
