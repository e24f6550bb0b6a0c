//! The running and recent jobs, as their drivers and the nodes report them to the head.
//!
//! A new head starts with none, and the members report the running ones again. No call here waits for storage.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde::Serialize;
use tenure_core::{FromHead, FromLedger, JobId, JobReport, Member, NodeId, ToLedger};
use tokio::sync::mpsc::WeakSender;

use super::archivist::{Archivist, History};
use super::entry::Entry;
use super::past::Past;
use super::record::Record;
use crate::{Cluster, Log};

/// This many ended jobs stay in memory.
const RECENT_JOBS: usize = 1024;
/// While the storage is away, this many wait to be saved.
const UNSAVED_JOBS: usize = 32_768;
/// Reports on a job are expected for this long after its last one.
const REPORTS_EXPECTED_FOR: Duration = Duration::from_secs(60);
const TIDY_EVERY: Duration = Duration::from_secs(5);

/// The way to one caller of the head. It does not keep the connection open.
type Connection = WeakSender<FromHead>;

#[derive(Default)]
pub struct Ledger {
    entries: Entries,
    /// The members that have reported on any job, and so may have its processes.
    members: Mutex<BTreeMap<NodeId, Connection>>,
    tidied: Mutex<Option<Instant>>,
    archivist: Option<Archivist>,
}

#[derive(Clone, Default)]
pub(super) struct Entries(Arc<Mutex<BTreeMap<JobId, Entry>>>);

impl Entries {
    pub fn lock(&self) -> MutexGuard<'_, BTreeMap<JobId, Entry>> {
        lock(&self.0)
    }

    fn update<T>(&self, job: JobId, change: impl FnOnce(&mut Entry) -> T) -> T {
        change(self.lock().entry(job).or_insert_with(Entry::new))
    }

    /// The lock is taken for one job at a time, since the members' connections wait for it.
    fn records(&self) -> Vec<(JobId, Record)> {
        let jobs: Vec<_> = self.lock().keys().copied().collect();
        jobs.into_iter().filter_map(|job| Some((job, self.lock().get(&job)?.record(job)?))).collect()
    }
}

impl Ledger {
    /// `cluster` is this head's own, and is asked for the jobs' logs.
    pub fn new(history: Option<History>, cluster: Cluster) -> io::Result<Self> {
        let ledger = Self::default();
        let archivist =
            history.map(|it| Archivist::start(it, ledger.entries.clone(), cluster)).transpose()?;
        Ok(Self { archivist, ..ledger })
    }

    /// Call it within a Tokio runtime. It returns at once, and an answer that needs the storage is sent later.
    pub fn on_message(self: &Arc<Self>, message: ToLedger, caller: &Connection) {
        let (ledger, later) = (self.clone(), caller.clone());
        match message {
            ToLedger::Reports(node, reports) => self.on_reports(node, reports, caller),
            ToLedger::Exited(job, outcome) => {
                self.entries.update(job, |entry| entry.end(outcome));
                answer(caller, &());
            }
            ToLedger::Kill { driver, by } => answer(caller, &self.kill(JobId::of_driver(driver.node), by)),
            ToLedger::Recent => {
                tokio::task::spawn_blocking(move || answer(&later, &ledger.entries.records()));
            }
            ToLedger::Past { job, count } => {
                tokio::spawn(async move { answer(&later, &ledger.past(job, count as usize).await) });
            }
            ToLedger::SavedLog { job, task, lines } => {
                tokio::spawn(
                    async move { answer(&later, &ledger.saved_log(job, task, lines as usize).await) },
                );
            }
        }
    }

    /// Takes each line of the roster as it changes.
    pub fn on_member(&self, member: &Member) {
        let job = JobId::of_driver(member.peer.incarnation.node);
        if member.profile.as_ref().is_some_and(|it| it.has_driver) {
            self.entries.update(job, |entry| entry.on_verdict(member.verdict));
        }
    }

    /// Saves what is unsaved, and waits for that for a few seconds at most.
    pub fn flush(&self) {
        self.archivist.iter().for_each(Archivist::flush);
    }

    fn on_reports(&self, node: NodeId, reports: Vec<JobReport>, caller: &Connection) {
        lock(&self.members).insert(node, caller.clone());
        for report in reports {
            let job = report.job;
            self.entries.update(job, |entry| {
                entry.on_report(node, report);
                // This member may have been paused or cut off when the others were told.
                if let Some(by) = entry.killer() {
                    send(caller, FromLedger::Killed { job, by: by.to_owned() });
                }
            });
        }
        let mut tidied = lock(&self.tidied);
        if tidied.is_none_or(|at| at.elapsed() >= TIDY_EVERY) {
            *tidied = Some(Instant::now());
            self.tidy();
        }
    }

    /// Returns false if the job had already ended in another way.
    fn kill(&self, job: JobId, by: String) -> bool {
        let is_killed = self.entries.update(job, |entry| entry.kill(by.clone()));
        for member in lock(&self.members).values().filter(|_| is_killed) {
            send(member, FromLedger::Killed { job, by: by.clone() });
        }
        is_killed
    }

    async fn past(&self, job: Option<String>, count: usize) -> Past {
        let stored = match &self.archivist {
            Some(archivist) if count > 0 => archivist.search(job.clone(), count).await,
            _ => Default::default(),
        };
        let history = self.archivist.as_ref().map(|it| it.address.clone());
        let recent = self.entries.records().into_iter().map(|(_, record)| record).collect();
        Past::new(history, recent, stored, job.as_deref(), count)
    }

    async fn saved_log(
        &self,
        job: String,
        task: Option<String>,
        lines: usize,
    ) -> Result<Option<Log>, String> {
        match &self.archivist {
            Some(archivist) => archivist.log(job, task, lines).await,
            None => Ok(None),
        }
    }

    fn tidy(&self) {
        lock(&self.members).retain(|_, connection| connection.strong_count() > 0);
        let mut entries = self.entries.lock();
        let is_quiet = |entry: &Entry| entry.changed.elapsed() >= REPORTS_EXPECTED_FOR;
        entries.retain(|_, entry| entry.is_described() || entry.killer().is_some() || !is_quiet(entry));
        let mut ended = Vec::new();
        for (&job, entry) in entries.iter_mut().filter(|(_, entry)| entry.state().has_ended()) {
            if is_quiet(entry) {
                entry.compact();
            }
            ended.push((entry.changed, job, self.archivist.is_some() && entry.is_due_to_be_saved()));
        }
        ended.sort_unstable();
        for (place, (_, job, is_unsaved)) in ended.into_iter().rev().enumerate() {
            if place >= if is_unsaved { UNSAVED_JOBS } else { RECENT_JOBS } {
                entries.remove(&job);
            }
        }
    }
}

/// A panic while a job was being recorded must not stop the head.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn answer(caller: &Connection, answer: &impl Serialize) {
    send(caller, FromLedger::Answer(serde_json::to_string(answer).expect("every key is text")));
}

fn send(to: &Connection, message: FromLedger) {
    // A caller that has hung up, or has stopped reading, asks or reports again on its next connection.
    let _ = to.upgrade().map(|to| to.try_send(FromHead::Ledger(message)).is_ok());
}
