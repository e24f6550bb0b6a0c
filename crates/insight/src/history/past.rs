//! `tenure jobs --past`: the jobs that have ended, and the runs of one name side by side.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};

use super::archive::Found;
use super::entry::SILENCE_PATIENCE;
use super::record::{Record, State};
use crate::words::{self, table};

/// Text compares this many runs.
const RUNS_COMPARED: usize = 5;

#[derive(Debug, Serialize, Deserialize)]
pub struct Past {
    /// The address that the head was given with `--history`.
    pub history: Option<String>,
    /// The last to start is first.
    pub(crate) jobs: Vec<Record>,
    /// Why some jobs may be missing.
    pub(crate) troubles: Vec<String>,
    /// Those that were saved as running, and have not reported to this head.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) unreported: Vec<Record>,
}

impl Past {
    pub(super) fn new(
        history: Option<String>,
        recent: Vec<Record>,
        saved: Found,
        gone: &BTreeSet<String>,
        job: Option<&str>,
        count: usize,
    ) -> Self {
        let Found { records, mut troubles } = saved;
        let records: Vec<_> = records.into_iter().map(|it| lost_if_abandoned(it, gone)).collect();
        let is_unknown = |it: &&Record| !it.state.has_ended() && recent.iter().all(|own| own.id != it.id);
        let unreported = Vec::from_iter(records.iter().filter(is_unknown).cloned());
        troubles.extend(unreported.iter().map(|Record { id, name, until, .. }| {
            format!(
                "Job {id} ({name}) was running {} ago, and has not reported to this head.",
                words::since(*until)
            )
        }));
        let all = records.into_iter().chain(recent);
        let latest: BTreeMap<_, _> = all.map(|record| (record.id.clone(), record)).collect();
        let is_wanted =
            |record: &Record| record.state.has_ended() && job.is_none_or(|job| record.is_called(job));
        let mut jobs: Vec<_> = latest.into_values().filter(is_wanted).collect();
        if jobs.iter().any(|it| Some(&*it.name) == job) {
            jobs.retain(|it| Some(&*it.name) == job);
        }
        jobs.sort_by(|a, b| b.started.total_cmp(&a.started));
        jobs.truncate(count);
        Self { history, jobs, troubles, unreported }
    }

    /// A column for each run, and a row for each function.
    fn comparison(&self) -> String {
        let runs = &self.jobs[..self.jobs.len().min(RUNS_COMPARED)];
        let names: BTreeSet<_> = runs.iter().flat_map(|run| run.functions.keys()).collect();
        let mut names = Vec::from_iter(names);
        let busy = |name| runs[0].functions.get(name).map_or(0.0, |it| it.busy_seconds);
        names.sort_by(|&a, &b| busy(b).total_cmp(&busy(a)));
        let cell = |run: &Record, name| {
            run.functions
                .get(name)
                .map_or("-".into(), |it| format!("{} / {}", words::span(it.busy_seconds), it.runs))
        };
        let headings =
            ["BUSY / RUNS".to_owned()].into_iter().chain(runs.iter().map(|run| words::date(run.started)));
        let rows = names
            .into_iter()
            .map(|name| [name.clone()].into_iter().chain(runs.iter().map(|run| cell(run, name))).collect());
        words::columns([headings.collect()].into_iter().chain(rows).collect())
    }
}

/// A job that was saved as running may be paused, or belong to another cluster that has the same history.
/// `gone` has the ids of those whose drivers are known to have ended.
fn lost_if_abandoned(record: Record, gone: &BTreeSet<String>) -> Record {
    let is_overdue = || words::now() - record.until >= SILENCE_PATIENCE.as_secs_f64();
    let has_ended_here = || {
        fs::read_to_string("/proc/sys/kernel/hostname").is_ok_and(|it| it.trim() == record.hostname)
            && fs::read(format!("/proc/{}/cmdline", record.pid)).unwrap_or_default().is_empty()
    };
    if record.state.has_ended() || !(gone.contains(&record.id) || is_overdue() || has_ended_here()) {
        return record;
    }
    Record {
        state: State::Lost,
        reason: Some("It was running when its head stopped, and no head saw it end.".into()),
        ..record
    }
}

impl fmt::Display for Past {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let headings =
            ["JOB", "NAME", "USER", "STARTED", "TOOK", "OUTCOME", "DONE", "FAILED", "REBUILT", "BUSY"];
        match &self.jobs[..] {
            [] => f.write_str("No such job has been recorded.")?,
            jobs => f.write_str(&table(headings, jobs.iter().map(row)))?,
        }
        let reasons =
            self.jobs.iter().filter_map(|job| Some(job.state.explain(&job.id, job.reason.as_ref()?)));
        f.write_str(&words::paragraph(reasons))?;
        if self.jobs.iter().any(|job| !job.functions.is_empty())
            && self.jobs.iter().all(|job| job.name == self.jobs[0].name)
        {
            write!(f, "\n\n{}", self.comparison())?;
        }
        let hint = "Only the jobs since the head started are known. `tenure head --history` keeps them.";
        f.write_str(&words::paragraph(
            self.troubles.iter().cloned().chain(self.history.is_none().then(|| hint.into())),
        ))
    }
}

fn row(job: &Record) -> [String; 10] {
    let totals = job.totals();
    [
        job.id.clone(),
        job.name.clone(),
        job.user.clone(),
        words::date(job.started),
        words::span(job.seconds()),
        job.state.word(),
        format!("{} / {}", totals.succeeded, totals.submitted),
        totals.failed.to_string(),
        totals.rebuilt.to_string(),
        words::span(totals.busy_seconds),
    ]
}
