//! The thread that keeps the history: it saves the ledger's jobs and their logs, searches them, and removes old ones.
//!
//! Only this thread ever waits for the storage. A job that cannot be saved stays in the ledger and the spool, and is tried again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use tenure_core::{FromLedger, JobId, Moment, NodeId, TermId};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tracing::{info, warn};
use xxhash_rust::xxh3::xxh3_64;

use super::archive::{Archive, Found};
use super::entry::Entry;
use super::ledger::{Entries, Members, lock};
use super::record::Record;
use super::spool::Spool;
use super::storage::Storage;
use super::usage::{Charge, Charges};
use crate::logs::{Line, NewLines};
use crate::{Cluster, Log, Survey, words};

const ROUND_EVERY: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(2);
const LIST_EVERY: Duration = Duration::from_secs(600);
/// Less than a command waits for the head.
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// A round that has taken this long is taken to hang on the storage.
const LONGEST_ROUND: Duration = Duration::from_secs(60);
const WAITING_REQUESTS: usize = 64;
/// Beyond this, the oldest files of a job's log are removed.
const LOG_BYTES: usize = 64 << 20;
const SECONDS_IN_A_DAY: f64 = 86_400.0;

/// Where jobs are recorded, and for how long.
pub struct History {
    storage: Storage,
    days: f64,
    spool: PathBuf,
}

impl History {
    /// Fails only for a bad address or a missing library. The storage itself may be away.
    /// Meanwhile records are kept below the head's `own_folder`, or else below its user's.
    pub fn open(
        address: String,
        days: f64,
        interpreter: PathBuf,
        own_folder: Option<PathBuf>,
    ) -> io::Result<Self> {
        let storage = Storage::open(interpreter, address)?;
        let users_folder = || env::home_dir().unwrap_or_else(|| "/".into()).join(".local/state/tenure");
        let name = format!("unsaved-jobs/{:016x}", xxh3_64(storage.address().as_bytes()));
        Ok(Self { storage, days, spool: own_folder.unwrap_or_else(users_folder).join(name) })
    }
}

impl std::fmt::Debug for History {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.storage.address())
    }
}

type Request = Box<dyn FnOnce(&mut Keeper) + Send>;

pub(super) struct Archivist {
    pub address: String,
    requests: SyncSender<Request>,
    spool: Arc<Spool>,
    succeeded: Succeeded,
}

/// When the last round ended, or `None` if it failed.
type Succeeded = Arc<Mutex<Option<Instant>>>;

impl Archivist {
    pub fn start(
        History { storage, days, spool }: History,
        entries: Entries,
        members: Members,
        cluster: Cluster,
    ) -> io::Result<Self> {
        let (address, (requests, taken)) =
            (storage.address().to_owned(), mpsc::sync_channel(WAITING_REQUESTS));
        let (archive, listed) = (Archive::new(storage), Instant::now());
        let spool = Spool::start(spool, entries.clone())?;
        let succeeded = Arc::new(Mutex::new(Some(listed)));
        let keeper = Keeper {
            archive,
            spool: spool.clone(),
            days,
            entries,
            members,
            cluster,
            logs: BTreeMap::new(),
            listed,
            term: None,
            failure: None,
            succeeded: succeeded.clone(),
        };
        thread::Builder::new().name("tenure-history".into()).spawn(move || keeper.run(&taken))?;
        Ok(Self { address, requests, spool, succeeded })
    }

    pub fn is_ok(&self) -> bool {
        lock(&self.succeeded).is_some_and(|at| at.elapsed() < LONGEST_ROUND)
    }

    pub async fn search(&self, job: Option<String>, count: usize) -> Found {
        let found = self.ask(move |keeper| keeper.search(job.as_deref(), count)).await;
        found.unwrap_or_else(|why| Found {
            records: Vec::new(),
            troubles: vec![format!("Saved jobs are left out: {why}.")],
        })
    }

    pub async fn charges(&self, after: Option<String>) -> Result<Charges, String> {
        self.ask(move |keeper| keeper.charges(after.as_deref())).await
    }

    pub async fn log(&self, job: JobId, task: Option<String>, lines: usize) -> Result<Log, String> {
        self.ask(move |keeper| {
            keeper.follow_changes()?;
            keeper.archive.log(job, task.as_deref(), lines)
        })
        .await
    }

    pub async fn save(&self, job: JobId) -> bool {
        let saving = self.ask(move |keeper| {
            keeper.follow_changes()?;
            keeper.save_record(job)
        });
        saving.await.is_ok()
    }

    pub fn flush(&self) {
        let (done, is_done) = mpsc::channel();
        if self.requests.try_send(Box::new(move |keeper| drop(done.send(keeper.save_due_jobs())))).is_err()
            || !matches!(is_done.recv_timeout(ANSWER_PATIENCE), Ok(Ok(())))
        {
            warn!("stopping, though the latest jobs may not have been saved in {}", self.address);
            self.spool.write_overdue(true);
        }
    }

    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Keeper) -> io::Result<T> + Send + 'static,
    ) -> Result<T, String> {
        let (answer, answered) = oneshot::channel();
        let request = move |keeper: &mut Keeper| {
            if !answer.is_closed() {
                drop(answer.send(question(keeper)));
            }
        };
        drop(self.requests.try_send(Box::new(request)));
        match timeout(ANSWER_PATIENCE, answered).await {
            Ok(Ok(answer)) => {
                answer.map_err(|error| format!("the history at {} cannot be read: {error}", self.address))
            }
            _ => Err(format!("the history at {} did not answer within {ANSWER_PATIENCE:?}", self.address)),
        }
    }
}

/// The thread's own state.
struct Keeper {
    archive: Archive,
    spool: Arc<Spool>,
    days: f64,
    entries: Entries,
    members: Members,
    /// The term that its index and `logs` are of.
    term: Option<TermId>,
    cluster: Cluster,
    logs: BTreeMap<JobId, SavedLog>,
    listed: Instant,
    /// Why the last round failed, if it did.
    failure: Option<String>,
    succeeded: Succeeded,
}

#[derive(Default)]
struct SavedLog {
    /// For each node, by its own clock, the date of the first line that has yet to be saved.
    next: BTreeMap<NodeId, Moment>,
    /// How much each node had failed to keep, as of the last save.
    lost_bytes: BTreeMap<NodeId, u64>,
    /// Paths and sizes, oldest first.
    files: VecDeque<(String, usize)>,
}

impl Keeper {
    fn run(mut self, requests: &Receiver<Request>) {
        let mut next_round = Instant::now();
        loop {
            match requests.recv_timeout(next_round.saturating_duration_since(Instant::now())) {
                Ok(request) => request(&mut self),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= next_round {
                let failure = self.do_round().err().map(|error| error.to_string());
                match (&failure, &self.failure) {
                    (Some(error), None) => warn!("cannot write the history, so jobs wait in memory: {error}"),
                    (None, Some(_)) => info!("the history is being written again"),
                    _ => {}
                }
                next_round = Instant::now() + if failure.is_some() { RETRY_AFTER } else { ROUND_EVERY };
                *lock(&self.succeeded) = failure.is_none().then(Instant::now);
                self.failure = failure;
            }
        }
    }

    fn do_round(&mut self) -> io::Result<()> {
        if self.listed.elapsed() >= LIST_EVERY {
            self.listed = Instant::now();
            self.archive.forget_index();
        }
        let has_jobs = !self.entries.lock().is_empty();
        if has_jobs {
            self.save_due_jobs()?;
        }
        if self.members.term().is_some() {
            self.spool.clone().drain(|job, record| self.save_spooled(job, record))?;
        }
        if !has_jobs {
            return Ok(());
        }
        self.term.map_or(Ok(()), |_| self.archive.prune(self.kept_since()))
    }

    /// Adds a record that this head or an earlier one has spooled to what the history has of the job.
    fn save_spooled(&mut self, job: JobId, spooled: Record) -> io::Result<()> {
        self.follow_changes()?;
        let saved = self.archive.saved(job, &spooled)?;
        let mut record = match saved.clone() {
            Some(saved) => saved.joined_with(spooled),
            None => spooled,
        };
        record.bill();
        if saved.as_ref() != Some(&record) {
            self.archive.save(job, &record)?;
            // If this head knows more of the job, it saves that in the next round.
            self.entries.lock().entry(job).and_modify(|entry| entry.saved = None);
        }
        Ok(())
    }

    /// Forgets what it knew of the history, if another head has led meanwhile or the folder is another.
    fn follow_changes(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.term, self.members.term()) != self.term {
            self.archive.forget_index();
            self.logs.values_mut().for_each(|log| log.next.clear());
        }
        if self.archive.has_moved()? {
            self.entries.lock().values_mut().for_each(|entry| entry.saved = None);
            self.logs.values_mut().for_each(|log| log.next.clear());
        }
        Ok(())
    }

    fn search(&mut self, job: Option<&str>, count: usize) -> io::Result<Found> {
        self.follow_changes()?;
        let running = self.jobs_where(|entry| entry.is_described() && !entry.state().has_ended());
        let mut found = self.archive.search(job, count, &running)?;
        let unsaved = |why| {
            format!("The latest jobs have yet to be saved, since the history cannot be written: {why}.")
        };
        found.troubles.extend(self.failure.as_ref().map(unsaved));
        Ok(found)
    }

    /// It fails unless every job that has ended is in the history, since a bill must leave none out.
    fn charges(&mut self, after: Option<&str>) -> io::Result<Charges> {
        self.save_due_records()?;
        self.spool.clone().drain(|job, record| self.save_spooled(job, record))?;
        let (Found { records, mut troubles }, next) = self.archive.page(after)?;
        let charge = |record| Charge::try_from(record).map_err(|why| troubles.push(why)).ok();
        let charges = records.into_iter().filter_map(charge).collect();
        // An earlier head, or another cluster's, may have kept less.
        let removed_before = self.archive.removed_before()?;
        Ok(Charges { charges, troubles, next, kept_since: self.kept_since().max(removed_before) })
    }

    fn kept_since(&self) -> f64 {
        words::now() - self.days * SECONDS_IN_A_DAY
    }

    fn jobs_where(&self, is_wanted: impl Fn(&Entry) -> bool) -> BTreeSet<JobId> {
        self.entries.lock().iter().filter(|(_, entry)| is_wanted(entry)).map(|(&job, _)| job).collect()
    }

    /// The records go first, because a log may have to wait for a node that does not answer.
    fn save_due_jobs(&mut self) -> io::Result<()> {
        self.save_due_records()?;
        let entries = self.entries.lock();
        self.logs.retain(|job, _| entries.contains_key(job));
        drop(entries);
        // A standby that asked itself for the roster would take that call for a sign that the leader is lost.
        self.members.term().map_or(Ok(()), |_| self.save_logs())
    }

    fn save_due_records(&mut self) -> io::Result<()> {
        self.follow_changes()?;
        self.jobs_where(Entry::is_due_to_be_saved).into_iter().try_for_each(|job| self.save_record(job))
    }

    fn save_record(&mut self, job: JobId) -> io::Result<()> {
        let entries = self.entries.clone();
        let own = entries.lock().get(&job).and_then(|entry| entry.record(job));
        // It is read each time, since this head may have been paused, and not know yet that another has taken over.
        if let Some(saved) = own.map(|record| self.archive.saved(job, &record)).transpose()?.flatten() {
            entries.lock().entry(job).and_modify(|entry| entry.adopt(saved));
        }
        let made = Instant::now();
        let snapshot = |entry: &Entry| Some((entry.whole_record(job)?, entry.receipts.clone()));
        let Some((mut record, receipts)) = entries.lock().get(&job).and_then(snapshot) else {
            return Ok(());
        };
        record.bill();
        self.archive.save(job, &record)?;
        entries.lock().entry(job).and_modify(|entry| {
            entry.saved = Some((made, record.state));
            entry.metering.merge(record.billed);
            entry.receipts.retain(|it| !receipts.contains(it));
        });
        receipts.into_iter().for_each(|(node, it)| self.members.tell(node, FromLedger::Noted(it)));
        Ok(())
    }

    fn save_logs(&mut self) -> io::Result<()> {
        let jobs = self.jobs_where(|entry| entry.is_log_due());
        // One survey serves them all, so a node that does not answer is waited for once.
        let Some(Ok(mut survey)) = (!jobs.is_empty()).then(|| self.cluster.survey()) else { return Ok(()) };
        jobs.into_iter().try_for_each(|job| self.save_log(job, &mut survey))
    }

    fn save_log(&mut self, job: JobId, survey: &mut Survey) -> io::Result<()> {
        let began = Instant::now();
        let take = |entry: &mut Entry| {
            entry.is_log_urgent = false;
            entry.printers.clone()
        };
        let Some(printers) = self.entries.lock().get_mut(&job).map(take) else { return Ok(()) };
        let log = self.logs.entry(job).or_default();
        let nodes = Vec::from_iter(printers.keys().copied());
        let mut groups = vec![&nodes[..]];
        while let Some(group) = groups.pop() {
            let since =
                group.iter().map(|&node| (node, log.next.get(&node).copied().unwrap_or_default())).collect();
            let NewLines { mut lines, next, lost_bytes, is_partial } = survey.new_lines(job, &since);
            if is_partial && group.len() > 1 {
                groups.extend(group.chunks(group.len().div_ceil(4)));
                continue;
            }
            for (&node, &lost) in &lost_bytes {
                if is_partial || lost > log.lost_bytes.get(&node).copied().unwrap_or_default() {
                    let at = next.get(&node).map_or(printers[&node], |next| Moment(next.0 - 1));
                    lines.push(Line::of_gap(job, node, at));
                }
            }
            if !lines.is_empty() {
                log.files.push_back(self.archive.append_log(job, &lines)?);
            }
            for &node in lost_bytes.keys() {
                self.members.tell(node, FromLedger::LogSaved { job, until: printers[&node] });
            }
            log.next.extend(next);
            log.lost_bytes.extend(lost_bytes);
        }
        let is_done = |node, at| printers.get(&node) == Some(&at) && !survey.was_silent(node);
        self.entries.lock().entry(job).and_modify(|entry| entry.on_log_saved(began, is_done));
        while log.files.len() > 1 && log.files.iter().map(|(_, size)| size).sum::<usize>() > LOG_BYTES {
            self.archive.trim_log(job, &log.files[0].0)?;
            log.files.pop_front();
        }
        Ok(())
    }
}
