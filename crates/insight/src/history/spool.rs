//! Keeps the records that the history's storage has not taken in a folder of the head's own, so that they outlive the head.
//!
//! It has its own thread, because storage that hangs holds up the archivist. Nothing is written while the storage keeps up.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use tenure_core::{JobId, NodeId};
use tenure_store::Trusted;
use tracing::warn;

use super::ledger::Entries;
use super::record::{Record, State};

/// A record is written here if it is due to be saved at two looks in a row.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A change of state is written at once, and a change of counts only this often.
const REWRITE_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Spool {
    folder: PathBuf,
    entries: Entries,
    /// The jobs that were due at the last look. Each has when it was last written here, and in what state.
    due: Mutex<BTreeMap<JobId, Option<(Instant, State)>>>,
    may_have_files: AtomicBool,
    has_warned: AtomicBool,
}

impl Spool {
    /// Its thread ends once it has been dropped.
    pub fn start(folder: PathBuf, entries: Entries) -> io::Result<Arc<Self>> {
        let (due, has_warned) = Default::default();
        let spool = Arc::new(Self { folder, entries, due, may_have_files: true.into(), has_warned });
        let weak = Arc::downgrade(&spool);
        thread::Builder::new().name("tenure-spool".into()).spawn(move || {
            while weak.upgrade().map(|spool| spool.write_overdue(false)).is_some() {
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(spool)
    }

    /// If the head `is_stopping`, every record that is due counts as overdue.
    pub fn write_overdue(&self, is_stopping: bool) {
        let mut due = self.due.lock().unwrap_or_else(PoisonError::into_inner);
        let (before, mut stale) = (std::mem::take(&mut *due), Vec::new());
        for (&job, entry) in self.entries.lock().iter().filter(|(_, entry)| entry.is_due_to_be_saved()) {
            let written = before.get(&job).copied().flatten();
            let is_stale = written.is_none_or(|(at, state)| {
                let has_changed = entry.changed > at || !state.has_ended();
                state != entry.state() || (has_changed && (is_stopping || at.elapsed() >= REWRITE_AFTER))
            });
            stale.extend((is_stale && (is_stopping || before.contains_key(&job))).then_some(job));
            due.insert(job, written);
        }
        for job in stale {
            let made = Instant::now();
            let Some(record) = self.entries.lock().get(&job).and_then(|entry| entry.whole_record(job)) else {
                continue;
            };
            match self.write(job, &record) {
                Ok(()) => _ = due.insert(job, Some((made, record.state))),
                Err(_) if self.has_warned.swap(true, Relaxed) => return,
                Err(error) => {
                    return warn!(
                        "cannot keep unsaved jobs in {}, so they would end with this head: {error}",
                        self.folder.display()
                    );
                }
            }
        }
    }

    /// Gives each record here to `save`, and then removes it.
    pub fn drain(&self, mut save: impl FnMut(JobId, Record) -> io::Result<()>) -> io::Result<()> {
        if !self.may_have_files.swap(false, Relaxed) {
            return Ok(());
        }
        let files = self.read_all().unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                warn!("cannot read the unsaved jobs in {}: {error}", self.folder.display());
            }
            Vec::new()
        });
        for (job, record) in files {
            save(job, record).inspect_err(|_| self.may_have_files.store(true, Relaxed))?;
            _ = fs::remove_file(self.folder.join(format!("{job}.json")));
            // It may have been written again since it was read.
            self.due.lock().unwrap_or_else(PoisonError::into_inner).remove(&job);
        }
        Ok(())
    }

    fn read_all(&self) -> io::Result<Vec<(JobId, Record)>> {
        let folder = Trusted::open(&self.folder, Default::default())?.closed()?;
        let mut found = Vec::new();
        for file in fs::read_dir(folder.by_descriptor())? {
            let file = file?;
            let name = file.file_name().to_string_lossy().into_owned();
            let Some(id) = name.strip_suffix(".json").and_then(|it| u64::from_str_radix(it, 16).ok()) else {
                continue;
            };
            match fs::read_to_string(file.path())
                .map_err(|it| it.to_string())
                .and_then(|it| Record::parse(&it))
            {
                Ok(record) => found.push((JobId::of_driver(NodeId(id)), record)),
                Err(why) => warn!("{} is left out of the history: {why}", self.folder.join(name).display()),
            }
        }
        Ok(found)
    }

    fn write(&self, job: JobId, record: &Record) -> io::Result<()> {
        let folder = Trusted::make_folder(&self.folder)?.closed()?;
        let (path, draft) = (folder.by_descriptor(), format!("{job}.{}.draft", std::process::id()));
        let mut file = folder.private_file(&draft)?;
        file.set_len(0)?;
        file.write_all(serde_json::to_string(record)?.as_bytes())?;
        file.sync_all()?;
        fs::rename(path.join(draft), path.join(format!("{job}.json")))?;
        self.may_have_files.store(true, Relaxed);
        File::open(path)?.sync_all()
    }
}
