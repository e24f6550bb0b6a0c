//! `tenure jobs`: each job, and how the tasks from each of its lines are getting on.
//!
//! Tasks are counted by their owners, so those counts end with the job. Runs are counted by the nodes that
//! ran them, and outlast it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::Serialize;
use tenure_core::{Effort, JobId, Progress, Question, Site, SiteTable, Verdict, Workload};

use crate::Survey;
use crate::survey::{AT_ONCE, ROWS, Unanswered};
use crate::words::{self, Origin, table};

/// Text shows this many of a job's lines.
const LINES_SHOWN: usize = 10;
/// Nodes remember jobs that the roster has forgotten. So many of those are listed.
const FORGOTTEN_JOBS: usize = 1024;

#[derive(Debug, Serialize)]
pub struct Jobs {
    /// Those that are running come first, and then the newest.
    jobs: Vec<Job>,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
struct Job {
    id: String,
    state: State,
    program: Option<String>,
    hostname: Option<String>,
    pid: Option<u32>,
    started: Option<f64>,
    /// `None` unless its driver answered.
    tasks: Option<Tasks>,
    running: u64,
    runs: u64,
    busy_seconds: f64,
    lines: Vec<Line>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Running,
    /// Its driver was declared dead for its silence, and may yet come back.
    Silent,
    Ended,
}

#[derive(Debug, Serialize)]
struct Tasks {
    #[serde(flatten)]
    progress: Progress,
    pending: u64,
}

#[derive(Debug, Serialize)]
struct Line {
    #[serde(flatten)]
    origin: Origin,
    tasks: Tasks,
}

#[derive(Default)]
struct Counts {
    effort: Effort,
    by_site: BTreeMap<Option<Arc<Site>>, Progress>,
}

impl Survey {
    pub fn jobs(&mut self) -> Jobs {
        let counts: BTreeMap<_, _> = self.drivers().map(|(job, _)| (job, Counts::default())).collect();
        let most_jobs = counts.len() + FORGOTTEN_JOBS;
        let merged = RefCell::new((counts, SiteTable::new(ROWS)));
        // The answers that are on their way together have twice as many rows as are kept.
        let rows = (2 * ROWS / self.living().count().clamp(1, AT_ONCE)) as u32;
        let answered = self.interview_all(async |node| {
            let Workload { submitted, worked } = node.ask(Question::Workload { rows }).await?;
            let (counts, sites) = &mut *merged.borrow_mut();
            for (job, effort) in worked {
                if counts.len() < most_jobs || counts.contains_key(&job) {
                    counts.entry(job).or_default().effort += effort;
                }
            }
            submitted.into_iter().for_each(|(job, site, progress)| sites.add(job, site, progress));
            Ok(())
        });
        let (mut counts, sites) = merged.into_inner();
        // Without the driver's own, the rest would pass for the whole.
        for (job, site, progress) in sites.rows().filter(|(job, ..)| answered.contains_key(&job.driver())) {
            counts.entry(job).or_default().by_site.insert(site, progress);
        }
        let describe = |(job, counts)| self.job(job, counts, answered.contains_key(&job.driver()));
        let mut jobs: Vec<_> = counts.into_iter().map(describe).collect();
        jobs.sort_by_key(|job| (job.state, job.started.map_or(0, |started| -(started * 1e6) as i64)));
        Jobs { jobs, unanswered: self.unanswered() }
    }

    fn job(&self, job: JobId, Counts { effort, by_site }: Counts, has_answered: bool) -> Job {
        let (profile, mut total) = (self.profile(job.driver()), Progress::default());
        by_site.values().for_each(|progress| total += *progress);
        Job {
            id: job.to_string(),
            state: match self.member(job.driver()).map(|member| member.verdict) {
                Some(None) => State::Running,
                Some(Some(Verdict::Silent)) => State::Silent,
                Some(Some(Verdict::Gone)) | None => State::Ended,
            },
            program: self.program(job),
            hostname: profile.map(|profile| profile.hostname.clone()),
            pid: profile.map(|profile| profile.pid),
            started: profile.map(|profile| words::seconds(profile.started)),
            tasks: has_answered.then(|| total.into()),
            running: effort.running,
            runs: effort.runs,
            busy_seconds: effort.busy_us as f64 / 1e6,
            lines: by_site
                .iter()
                .map(|(site, &each)| Line { origin: site.into(), tasks: each.into() })
                .collect(),
        }
    }
}

impl From<Progress> for Tasks {
    fn from(progress: Progress) -> Self {
        Self { progress, pending: progress.pending() }
    }
}

impl Tasks {
    fn cells(&self) -> [String; 4] {
        let Progress { submitted, succeeded, failed, rebuilt } = self.progress;
        [
            format!("{succeeded} / {submitted}"),
            self.pending.to_string(),
            failed.to_string(),
            rebuilt.to_string(),
        ]
    }
}

impl fmt::Display for Jobs {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.jobs.is_empty() {
            return write!(f, "No job is running, and none has lately.{}", self.unanswered);
        }
        let headings = [
            "JOB", "PROGRAM", "STATE", "DRIVER", "AGE", "DONE", "PENDING", "FAILED", "REBUILT", "RUNNING",
            "RUNS", "BUSY",
        ];
        f.write_str(&table(headings, self.jobs.iter().map(Job::row)))?;
        for job in self.jobs.iter().filter(|job| !job.lines.is_empty()) {
            let mut lines: Vec<_> = job.lines.iter().collect();
            lines.sort_by_key(|Line { tasks, .. }| {
                std::cmp::Reverse((tasks.pending, tasks.progress.submitted))
            });
            let rows = lines.iter().take(LINES_SHOWN).map(|Line { origin, tasks }| {
                let [done, pending, failed, rebuilt] = tasks.cells();
                [origin.maker().to_owned(), done, pending, failed, rebuilt, origin.place()]
            });
            let headings = ["TASK", "DONE", "PENDING", "FAILED", "REBUILT", "SUBMITTED AT"];
            write!(f, "\n\nJob {}:\n{}", job.id, table(headings, rows))?;
            if lines.len() > LINES_SHOWN {
                write!(f, "\n...and {} more; --json has all.", lines.len() - LINES_SHOWN)?;
            }
        }
        self.unanswered.fmt(f)
    }
}

impl Job {
    fn row(&self) -> [String; 12] {
        let unknown = || "-".to_owned();
        let [done, pending, failed, rebuilt] =
            self.tasks.as_ref().map_or_else(|| std::array::from_fn(|_| unknown()), Tasks::cells);
        [
            self.id.clone(),
            self.program.clone().unwrap_or_else(unknown),
            format!("{:?}", self.state).to_lowercase(),
            self.hostname
                .as_ref()
                .zip(self.pid)
                .map_or_else(unknown, |(host, pid)| format!("{host}, pid {pid}")),
            self.started.map_or_else(unknown, words::since),
            done,
            pending,
            failed,
            rebuilt,
            self.running.to_string(),
            self.runs.to_string(),
            words::span(self.busy_seconds),
        ]
    }
}
