//! The running and recent jobs, as their drivers and the nodes report them to the head.
//!
//! A new head starts with none, and the members report the running ones again. No call here waits for storage.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde::Serialize;
use tenure_core::{FromHead, FromLedger, JobId, JobOutcome, JobReport, Member, NodeId, TermId, ToLedger};
use tokio::sync::mpsc::WeakSender;

use super::archivist::{Archivist, History};
use super::counters::Counters;
use super::entry::Entry;
use super::past::Past;
use super::record::Record;
use super::usage::Charges;
use crate::{Cluster, Log, words};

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
    members: Members,
    tidied: Mutex<Option<Instant>>,
    /// It is locked after `entries`.
    counters: Mutex<Counters>,
    /// When the latest term began, in seconds since 1970.
    term_began: Mutex<f64>,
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

/// The connections of the members that have reported in this term. There are none while the head stands by.
#[derive(Clone, Default)]
pub(super) struct Members(Arc<Mutex<Option<Term>>>);

struct Term {
    id: TermId,
    connections: BTreeMap<NodeId, Connection>,
}

impl Members {
    pub fn term(&self) -> Option<TermId> {
        lock(&self.0).as_ref().map(|term| term.id)
    }

    pub fn tell(&self, node: NodeId, message: FromLedger) {
        self.with(|all| all.get(&node).into_iter().for_each(|it| send(it, message.clone())));
    }

    fn tell_all(&self, message: &FromLedger) {
        self.with(|all| all.values().for_each(|it| send(it, message.clone())));
    }

    fn with(&self, action: impl FnOnce(&mut BTreeMap<NodeId, Connection>)) {
        if let Some(term) = &mut *lock(&self.0) {
            action(&mut term.connections);
        }
    }
}

impl Ledger {
    /// `cluster` is this head's own, and is asked for the jobs' logs.
    pub fn new(history: Option<History>, cluster: Cluster) -> io::Result<Self> {
        let ledger = Self::default();
        let archivist = history
            .map(|it| Archivist::start(it, ledger.entries.clone(), ledger.members.clone(), cluster))
            .transpose()?;
        Ok(Self { archivist, ..ledger })
    }

    pub fn begin_term(&self, id: TermId) {
        self.end_term();
        *lock(&self.term_began) = words::now();
        *lock(&self.members.0) = Some(Term { id, connections: BTreeMap::new() });
    }

    /// Running jobs are the next leader's to record. Only those that this head has seen end are still saved.
    pub fn end_term(&self) {
        *lock(&self.members.0) = None;
        self.count_all();
        self.entries.lock().retain(|_, entry| entry.has_surely_ended());
    }

    /// Call it within a Tokio runtime. It returns at once, and an answer that needs the storage is sent later.
    pub fn on_message(self: &Arc<Self>, message: ToLedger, caller: &Connection) {
        let (ledger, later) = (self.clone(), caller.clone());
        match message {
            ToLedger::Reports(node, reports) => self.on_reports(node, reports, caller),
            ToLedger::Ended(report) => {
                let job = report.job;
                self.entries.update(job, |entry| entry.on_report(*report));
                tokio::spawn(async move { answer(&later, &ledger.save(job).await) });
            }
            ToLedger::Kill { driver, by } => answer(caller, &self.kill(JobId::of_driver(driver.node), by)),
            // It is for the roster.
            ToLedger::HaveLeft(_) => {}
            ToLedger::Recent => {
                tokio::task::spawn_blocking(move || answer(&later, &ledger.entries.records()));
            }
            ToLedger::Past { job, count } => {
                tokio::spawn(async move { answer(&later, &ledger.past(job, count as usize).await) });
            }
            ToLedger::Charges { after } => {
                tokio::spawn(async move { answer(&later, &ledger.charges(after).await) });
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
        self.entries.lock().values_mut().for_each(|entry| entry.is_log_urgent = true);
        self.archivist.iter().for_each(Archivist::flush);
    }

    /// `None` if there is no history.
    pub(crate) fn is_history_ok(&self) -> Option<bool> {
        self.archivist.as_ref().map(Archivist::is_ok)
    }

    /// These accounts are among them even before their first job, so that Prometheus sees each rise.
    pub(crate) fn counters(&self, accounts: &[String]) -> Counters {
        self.count_all();
        let mut counters = lock(&self.counters);
        accounts.iter().for_each(|account| _ = counters.of(account));
        counters.clone()
    }

    /// The lock is taken for one job at a time, since the members' connections wait for it.
    fn count_all(&self) {
        let jobs: Vec<_> = self.entries.lock().keys().copied().collect();
        for job in jobs {
            self.entries.lock().entry(job).and_modify(|entry| self.count(job, entry));
        }
    }

    fn count(&self, job: JobId, entry: &mut Entry) {
        let term_began = *lock(&self.term_began);
        entry.count(job, term_began, &mut lock(&self.counters));
    }

    fn on_reports(&self, node: NodeId, reports: Vec<JobReport>, caller: &Connection) {
        let mut is_first = false;
        self.members.with(|all| is_first = all.insert(node, caller.clone()).is_none());
        if is_first || reports.is_empty() || reports.iter().any(|it| it.printed_at.is_some()) {
            send(caller, FromLedger::SavesLogs(self.archivist.is_some()));
        }
        for report in reports {
            let (job, is_passed_on) = (report.job, report.part.node != node);
            let knows_of_kill = is_passed_on || matches!(report.outcome, Some(JobOutcome::Killed(_)));
            let is_word_of_kill = report.outcome.is_some() && report.part.node != job.driver();
            let receipt = (report.wants_receipt || is_passed_on).then(|| report.receipt());
            let (was_killed, killer) = self.entries.update(job, |entry| {
                let was_killed = entry.killer().is_some();
                report.ended_at.into_iter().for_each(|at| entry.note_end_by(at));
                if !(was_killed && is_word_of_kill) {
                    entry.on_report(report);
                }
                // The node repeats the report until the history has it, so that it outlives this head.
                match receipt {
                    Some(it) if self.archivist.is_some() && entry.is_described() => {
                        entry.receipts.insert((node, it));
                    }
                    Some(it) => send(caller, FromLedger::Noted(it)),
                    None => {}
                }
                (was_killed, entry.killer().map(String::from))
            });
            match killer {
                // An earlier head has killed it, perhaps while its driver was paused or cut off.
                Some(by) if !was_killed => self.members.tell_all(&FromLedger::Killed { job, by }),
                Some(by) if !knows_of_kill => send(caller, FromLedger::Killed { job, by }),
                _ => {}
            }
        }
        let mut tidied = lock(&self.tidied);
        if tidied.is_none_or(|at| at.elapsed() >= TIDY_EVERY) {
            *tidied = Some(Instant::now());
            self.tidy();
        }
    }

    /// False if there is a history, and it does not have the job as it is now.
    async fn save(&self, job: JobId) -> bool {
        match &self.archivist {
            Some(archivist) => archivist.save(job).await,
            None => true,
        }
    }

    /// Returns false if the job had already ended in another way.
    pub fn kill(&self, job: JobId, by: String) -> bool {
        let is_killed = self.entries.update(job, |entry| entry.kill(by.clone()));
        if is_killed {
            self.members.tell_all(&FromLedger::Killed { job, by });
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
        let gone = self
            .entries
            .lock()
            .iter()
            .filter(|it| it.1.has_surely_ended())
            .map(|it| it.0.to_string())
            .collect();
        Past::new(history, recent, stored, &gone, job.as_deref(), count)
    }

    async fn charges(&self, after: Option<String>) -> Result<Charges, String> {
        match &self.archivist {
            Some(archivist) => archivist.charges(after).await,
            None => Err("the head keeps no record to add up; start it with --history".into()),
        }
    }

    async fn saved_log(&self, job: JobId, task: Option<String>, lines: usize) -> Result<Option<Log>, String> {
        match &self.archivist {
            Some(archivist) => archivist.log(job, task, lines).await.map(Some),
            None => Ok(None),
        }
    }

    fn tidy(&self) {
        self.members.with(|all| all.retain(|_, connection| connection.strong_count() > 0));
        let mut entries = self.entries.lock();
        let is_quiet = |entry: &Entry| entry.changed.elapsed() >= REPORTS_EXPECTED_FOR;
        entries.retain(|_, entry| entry.is_described() || entry.killer().is_some() || !is_quiet(entry));
        let mut ended = Vec::new();
        for (&job, entry) in entries.iter_mut().filter(|(_, entry)| entry.state().has_ended()) {
            let is_unsaved = self.archivist.is_some() && entry.is_due_to_be_saved();
            if is_quiet(entry) && !is_unsaved {
                entry.compact();
            }
            ended.push((entry.changed, job, is_unsaved));
        }
        ended.sort_unstable();
        for (place, (_, job, is_unsaved)) in ended.into_iter().rev().enumerate() {
            if place >= if is_unsaved { UNSAVED_JOBS } else { RECENT_JOBS }
                && let Some(mut entry) = entries.remove(&job)
            {
                self.count(job, &mut entry);
            }
        }
    }
}

/// A panic while a job was being recorded must not stop the head.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn answer(caller: &Connection, answer: &impl Serialize) {
    send(caller, FromLedger::Answer(serde_json::to_string(answer).expect("every key is text")));
}

fn send(to: &Connection, message: FromLedger) {
    // A caller that has hung up, or has stopped reading, asks or reports again on its next connection.
    let _ = to.upgrade().map(|to| to.try_send(FromHead::Ledger(message)).is_ok());
}
