//! `tenure jobs`: each job, and how the tasks from each of its lines are getting on.
//!
//! Tasks are counted by their owners, and runs by the nodes that ran them. The head's ledger adds how each job has ended,
//! and what owners and nodes that are gone had counted.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::Serialize;
use tenure_core::{
    Effort, FunctionCounts, JobDescription, JobId, JobStanding, Priority, Profile, Progress, Question, Site,
    SiteTable, ToLedger, Verdict, Workload,
};

use crate::history::{Record, State};
use crate::survey::{AT_ONCE, ROWS, Unanswered};
use crate::words::{self, Amount, Origin, table};
use crate::{Error, Survey};

/// Text shows this many of a job's lines.
const LINES_SHOWN: usize = 10;
/// Text shows this many of the jobs that have ended.
const ENDED_SHOWN: usize = 20;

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
    reason: Option<String>,
    name: String,
    /// The same as `name`.
    program: String,
    user: String,
    account: String,
    hostname: String,
    pid: u32,
    started: f64,
    /// `None` until it has ended.
    ended: Option<f64>,
    /// `None` if it is running, and its driver did not answer.
    tasks: Option<Tasks>,
    /// `None` unless it is running, and has asked for CPUs.
    share: Option<Share>,
    running: u64,
    runs: u64,
    busy_seconds: f64,
    lines: Vec<Line>,
}

#[derive(Debug, Serialize)]
struct Share {
    priority: Priority,
    cpus: Amount,
    cpus_entitled: Amount,
    cpus_wanted: Amount,
    /// Why its tasks wait, if they do.
    waiting: Option<String>,
}

impl From<&JobStanding> for Share {
    fn from(&JobStanding { priority, cpu, entitled, wanted, waiting, .. }: &JobStanding) -> Self {
        let [cpus, cpus_entitled, cpus_wanted] = [cpu, entitled, wanted].map(Amount);
        Self { priority, cpus, cpus_entitled, cpus_wanted, waiting: waiting.map(|why| why.to_string()) }
    }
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
    pub fn jobs(&mut self) -> Result<Jobs, Error> {
        let records: Vec<(JobId, Record)> = self.ask_ledger(ToLedger::Recent)?;
        let mut records = BTreeMap::from_iter(records);
        for (job, profile) in self.drivers() {
            let state = match self.member(job.driver()).and_then(|member| member.verdict) {
                None => State::Running,
                Some(Verdict::Silent) => State::Silent,
                Some(Verdict::Gone) => continue,
            };
            records.entry(job).or_insert_with(|| unreported(job, profile, state));
        }
        let counts: BTreeMap<_, _> = records.keys().map(|&job| (job, Counts::default())).collect();
        let merged = RefCell::new((counts, SiteTable::new(ROWS)));
        // The answers that are on their way together have twice as many rows as are kept.
        let rows = (2 * ROWS / self.living().count().clamp(1, AT_ONCE)) as u32;
        let answered = self.interview_all(async |node| {
            let Workload { submitted, worked } = node.ask(Question::Workload { rows }).await?;
            let (counts, sites) = &mut *merged.borrow_mut();
            for (job, effort) in worked {
                counts.entry(job).and_modify(|counts| counts.effort += effort);
            }
            submitted.into_iter().for_each(|(job, site, progress)| sites.add(job, site, progress));
            Ok(())
        });
        let (mut counts, sites) = merged.into_inner();
        // Without the driver's own, the rest would pass for the whole.
        for (job, site, progress) in sites.rows().filter(|(job, ..)| answered.contains_key(&job.driver())) {
            counts.entry(job).or_default().by_site.insert(site, progress);
        }
        let describe = |(job, record): (JobId, _)| {
            Job::new(
                record,
                counts.remove(&job).unwrap_or_default(),
                answered.contains_key(&job.driver()),
                self.standing(job),
            )
        };
        let mut jobs: Vec<_> = records.into_iter().map(describe).collect();
        jobs.sort_by_key(|job| (job.state.has_ended(), -(job.ended.unwrap_or(job.started) * 1e6) as i64));
        Ok(Jobs { jobs, unanswered: self.unanswered() })
    }
}

/// A job whose driver has yet to report to this head.
fn unreported(job: JobId, profile: &Profile, state: State) -> Record {
    let Profile { program: name, hostname, pid, started, .. } = profile.clone();
    Record::new(job, JobDescription { name, hostname, pid, started, ..JobDescription::default() }, state)
}

impl Job {
    fn new(
        record: Record,
        Counts { effort, by_site }: Counts,
        has_answered: bool,
        standing: Option<&JobStanding>,
    ) -> Self {
        let (recorded, mut total) = (record.totals(), Progress::default());
        by_site.values().for_each(|progress| total += *progress);
        let Record { id, name, user, account, hostname, pid, started, until, state, reason, .. } = record;
        Self {
            id,
            state,
            reason,
            program: name.clone(),
            name,
            user,
            account,
            hostname,
            pid,
            started,
            ended: state.has_ended().then_some(until),
            tasks: if state.has_ended() {
                Some(recorded.progress().into())
            } else {
                // The record also has the tasks of owners that have left, but it is up to two seconds old.
                let live = FunctionCounts { progress: total, ..FunctionCounts::default() };
                has_answered.then(|| recorded.at_least(live.into()).progress().into())
            },
            share: standing.map(Share::from),
            running: effort.running,
            runs: effort.runs.max(recorded.runs),
            busy_seconds: (effort.busy_us as f64 / 1e6).max(recorded.busy_seconds),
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
            "JOB", "NAME", "USER", "ACCOUNT", "STATE", "CPUS", "DRIVER", "AGE", "DONE", "PENDING", "FAILED",
            "REBUILT", "RUNNING", "RUNS", "BUSY", "WAITING",
        ];
        let running = self.jobs.iter().filter(|job| !job.state.has_ended()).count();
        let shown = || self.jobs.iter().take(running + ENDED_SHOWN);
        f.write_str(&table(headings, shown().map(Job::row)))?;
        if self.jobs.len() > running + ENDED_SHOWN {
            f.write_str("\n...and more; `tenure jobs --past` has them.")?;
        }
        f.write_str(&words::paragraph(
            shown().filter_map(|job| Some(job.state.explain(&job.id, job.reason.as_ref()?))),
        ))?;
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
    fn row(&self) -> [String; 16] {
        let unknown = || "-".to_owned();
        let [done, pending, failed, rebuilt] =
            self.tasks.as_ref().map_or_else(|| std::array::from_fn(|_| unknown()), Tasks::cells);
        [
            self.id.clone(),
            self.name.clone(),
            self.user.clone(),
            self.account.clone(),
            self.state.word(),
            self.share.as_ref().map_or_else(unknown, |it| format!("{} / {:.1}", it.cpus, it.cpus_entitled)),
            format!("{}, pid {}", self.hostname, self.pid),
            words::since(self.started),
            done,
            pending,
            failed,
            rebuilt,
            self.running.to_string(),
            self.runs.to_string(),
            words::span(self.busy_seconds),
            self.share.as_ref().and_then(|it| it.waiting.clone()).unwrap_or_default(),
        ]
    }
}
