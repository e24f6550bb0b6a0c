//! The attempts that this node's workers have lately run, and how much they have run of each job's functions.

use std::sync::Arc;
use std::time::Duration;

use super::{Calendar, Ring};
use crate::{
    Attempt, Effort, JobId, Label, Map, OTHER_TASKS, ProcessId, Span, SpanEnd, SpanKind, TaskId, Template,
    TemplateId, Time,
};

const SPANS: usize = 1 << 15;
const LABELS: usize = 1024;
const JOBS: usize = 256;
const FUNCTIONS: usize = 128;

#[derive(Clone, Default)]
pub(crate) struct Spans {
    ended: Ring<(Stint, Arc<Label>), SPANS>,
    /// A span keeps only a template's name, since its code may be large. The number is its row in `efforts`.
    labels: Map<TemplateId, (Arc<Label>, usize)>,
    efforts: Map<JobId, JobEffort>,
    /// What has ended since the shell last took it for the bills. Nothing is kept for a shell that never does.
    unbilled: Option<Map<TemplateId, (Arc<Label>, Effort)>>,
}

#[derive(Clone, Default)]
struct JobEffort {
    by_name: Vec<(String, Effort)>,
    last_ran: Time,
}

impl JobEffort {
    fn row_of(&mut self, name: &str) -> usize {
        match self.by_name.iter().position(|(known, _)| known == name) {
            Some(row) => row,
            None if self.by_name.len() >= FUNCTIONS && name != OTHER_TASKS => self.row_of(OTHER_TASKS),
            None => {
                self.by_name.push((name.to_owned(), Effort::default()));
                self.by_name.len() - 1
            }
        }
    }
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
        let kind = SpanKind::Run { task, process, is_rebuild, end };
        Span { label, began: calendar.date_of(began), took_us: self.took_us(), kind }
    }

    pub(super) fn took_us(&self) -> u64 {
        self.until.micros.saturating_sub(self.began.micros)
    }
}

impl Label {
    pub(crate) fn of(template: &Template) -> Arc<Self> {
        Arc::new(Self { job: template.job.id, name: template.name.clone() })
    }
}

impl Spans {
    pub fn note(&mut self, stint: Stint, held: Duration, template: &Template) {
        if self.labels.len() >= LABELS {
            self.labels.clear();
        }
        let (label, row) = self.labels.entry(template.id).or_insert_with(|| {
            (Label::of(template), self.efforts.entry(template.job.id).or_default().row_of(&template.name))
        });
        let job = self.efforts.get_mut(&label.job).expect("the labels are cleared when a job is dropped");
        let effort =
            Effort { runs: 1, busy_us: stint.took_us(), ..Effort::of_holding(&template.needs, held) };
        job.by_name[*row].1 += effort;
        if let Some(unbilled) = &mut self.unbilled {
            unbilled.entry(template.id).or_insert_with(|| (label.clone(), Effort::default())).1 += effort;
        }
        job.last_ran = stint.until;
        self.ended.push((stint, label.clone()));
        if self.efforts.len() > JOBS {
            let stalest = self.efforts.iter().map(|(&job, effort)| (effort.last_ran, job)).min();
            if let Some((_, job)) = stalest {
                self.efforts.remove(&job);
                self.labels.clear();
            }
        }
    }

    pub fn take_unbilled(&mut self) -> impl Iterator<Item = (Arc<Label>, Effort)> + use<> {
        std::mem::take(self.unbilled.get_or_insert_default()).into_values()
    }

    /// Newest first.
    pub fn ended(&self, calendar: Calendar) -> impl Iterator<Item = Span> {
        self.ended.iter().rev().map(move |(stint, label)| stint.dated(label.clone(), calendar))
    }

    /// By job and the tasks' name.
    pub fn efforts(&self) -> impl Iterator<Item = (JobId, &str, Effort)> {
        self.efforts
            .iter()
            .flat_map(|(&job, it)| it.by_name.iter().map(move |(name, effort)| (job, &**name, *effort)))
    }
}
