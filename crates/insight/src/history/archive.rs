//! The files under `--history`. `docs/history.md` describes them.
//!
//! A record's file name has the job's start, its id and a hash of its name. So a search reads only the files that it returns.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::time::Instant;

use tenure_core::{JobId, Moment, NodeId, Window};
use xxhash_rust::xxh3::xxh3_64;

use super::record::Record;
use super::storage::Storage;
use crate::logs::{Line, Log};
use crate::words;

/// So many old records are looked at in one step, between which newer ones are saved.
const PRUNED_AT_ONCE: usize = 8;
const REMOVALS: &str = "removed-before";
const REMEMBERED_LOGS: usize = 10_000;
const RECORDS_IN_A_PAGE: usize = 128;
/// A search lists the records again once the last listing is so many times as old as it took, since a backup may have
/// been restored.
const LISTINGS_LIFE: u32 = 50;

pub(super) struct Archive {
    storage: Storage,
    /// The records that exist. `None` until they have been listed.
    index: Option<BTreeSet<Key>>,
    stale_at: Instant,
    /// The last record that pruning has looked at, since they were listed.
    pruned_to: Key,
    /// What the address last led to.
    identity: Option<String>,
    /// The name of the last file of each log that this head has added to. It saves a listing for each file.
    last_log_dates: BTreeMap<JobId, u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    started_ms: u64,
    job: JobId,
    name_hash: u64,
}

/// Records, and what kept others from being read.
#[derive(Default)]
pub(super) struct Found {
    pub records: Vec<Record>,
    pub troubles: Vec<String>,
}

impl Archive {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage,
            index: None,
            stale_at: Instant::now(),
            pruned_to: Key::default(),
            identity: None,
            last_log_dates: BTreeMap::new(),
        }
    }

    /// The next call lists the records again, and so finds those that another head has saved.
    pub fn forget_index(&mut self) {
        (self.index, self.pruned_to) = (None, Key::default());
        self.last_log_dates.clear();
    }

    /// Whether the address leads to other files than it did. It fails if the folder has gone, since writing would make
    /// another, which the real one hides once it is mounted again.
    pub fn has_moved(&mut self) -> io::Result<bool> {
        match self.storage.identity()? {
            identity if identity == self.identity => Ok(false),
            None => Err(io::Error::other("its folder has gone; mount it, or make it again")),
            identity => {
                self.identity = identity;
                self.forget_index();
                Ok(true)
            }
        }
    }

    pub fn save(&mut self, job: JobId, record: &Record) -> io::Result<()> {
        let key = Key::of(job, record);
        let text = serde_json::to_string_pretty(record)? + "\n";
        self.write(&key.path(), &text)?;
        self.index()?.insert(key);
        if record.state.is_final() {
            self.write(&key.path_of_end(), &text)?;
        }
        Ok(())
    }

    /// What has been saved of the same job.
    pub fn saved(&mut self, job: JobId, record: &Record) -> io::Result<Option<Record>> {
        Ok(self.read(&[Key::of(job, record)])?.records.pop())
    }

    /// The newest records of jobs that have this name, or else an id that starts so, apart from those of `running`.
    pub fn search(
        &mut self,
        job: Option<&str>,
        count: usize,
        running: &BTreeSet<JobId>,
    ) -> io::Result<Found> {
        self.index.take_if(|_| Instant::now() > self.stale_at);
        let hash = job.map(|name| xxh3_64(name.as_bytes()));
        let is_a_name = self.index()?.iter().any(|key| Some(key.name_hash) == hash);
        let id_start = job.filter(|text| !is_a_name && text.bytes().all(|it| it.is_ascii_hexdigit()));
        let is_wanted = |key: &Key| {
            hash.is_none_or(|hash| hash == key.name_hash)
                || id_start.is_some_and(|start| key.job.to_string().starts_with(start))
        };
        let keys =
            self.index()?.iter().rev().copied().filter(|key| is_wanted(key) && !running.contains(&key.job));
        let keys: Vec<_> = keys.take(count).collect();
        self.read(&keys)
    }

    /// The next few records in the order of their starts, and the next page's `after`.
    pub fn page(&mut self, after: Option<&str>) -> io::Result<(Found, Option<String>)> {
        if after.is_none() {
            self.index.take_if(|_| Instant::now() > self.stale_at);
        }
        let from = after.and_then(Key::parse).map_or(Bound::Unbounded, Bound::Excluded);
        let keys = self.index()?.range((from, Bound::Unbounded));
        let keys: Vec<_> = keys.take(RECORDS_IN_A_PAGE).copied().collect();
        Ok((self.read(&keys)?, keys.get(RECORDS_IN_A_PAGE - 1).map(Key::name)))
    }

    /// Adds a file to a job's log, and returns its path and size. Whatever this head's clock says, the file's name is later
    /// than those of the log's other files, and than its own lines.
    pub fn append_log(&mut self, job: JobId, lines: &[Line]) -> io::Result<(String, usize)> {
        let text: String =
            lines.iter().map(|line| Ok(serde_json::to_string(line)? + "\n")).collect::<io::Result<_>>()?;
        let last = match self.last_log_dates.get(&job) {
            Some(&date) => date,
            None => self.dates_of_log(job)?.pop().unwrap_or_default(),
        };
        let newest = lines.iter().map(|line| line.at).fold(words::now(), f64::max);
        let date = ((newest * 1e6).ceil() as u64).max(last.saturating_add(1));
        if self.last_log_dates.len() >= REMEMBERED_LOGS {
            self.last_log_dates.clear();
        }
        self.last_log_dates.insert(job, date);
        let path = format!("logs/{job}/{date}.jsonl");
        self.write(&path, &text).map(|()| (path, text.len()))
    }

    /// Removes the oldest file of a job's log, and leaves a line that says so.
    pub fn trim_log(&mut self, job: JobId, path: &str) -> io::Result<()> {
        let gap = serde_json::to_string(&Line::of_gap(job, job.driver(), Moment(0)))?;
        self.write(&format!("logs/{job}/0.jsonl"), &(gap + "\n"))?;
        self.storage.remove(path)
    }

    /// The job's last lines. A damaged line is left out, and its file is named.
    pub fn log(&mut self, job: JobId, task: Option<&str>, count: usize) -> io::Result<Log> {
        let (folder, mut damaged) = (format!("logs/{job}"), BTreeSet::new());
        let (mut files, mut lines, mut bytes) = (self.dates_of_log(job)?, Vec::<(Line, u64)>::new(), 0);
        // A new head saves again all that each node still has. So an older file counts only for earlier lines.
        let mut oldest = BTreeMap::new();
        while let Some(date) = files.pop() {
            // A later file may have older lines, but no file has a line that is newer than its name.
            let is_full = lines.len() >= count || bytes >= Window::MAX_BYTES;
            if is_full && lines.last().is_none_or(|(line, _)| line.at * 1e6 > date as f64) {
                break;
            }
            let path = format!("{folder}/{date}.jsonl");
            let text = self.storage.read(std::slice::from_ref(&path))?.pop().flatten().unwrap_or_default();
            let seen_from = oldest.clone();
            for json in text.lines().rev() {
                let Ok(line) = serde_json::from_str::<Line>(json) else {
                    damaged.insert(path.clone());
                    continue;
                };
                let is_new = seen_from.get(&line.node).is_none_or(|&from| line.at < from);
                oldest.insert(
                    line.node.clone(),
                    line.at.min(oldest.get(&line.node).copied().unwrap_or(f64::MAX)),
                );
                if is_new && line.is_of(task) {
                    bytes += json.len() as u64;
                    lines.push((line, json.len() as u64));
                }
            }
            if lines.len() >= count || bytes >= Window::MAX_BYTES || files.is_empty() {
                lines.sort_by(|(a, _), (b, _)| b.at.total_cmp(&a.at));
                while let Some(&(_, size)) = lines.last()
                    && (lines.len() > count || bytes - size >= Window::MAX_BYTES)
                {
                    bytes -= size;
                    lines.pop();
                }
            }
        }
        let lines = lines.into_iter().rev().map(|(line, _)| line).collect();
        let damaged = damaged.into_iter().reduce(|all, path| format!("{all}, {path}"));
        let trouble = damaged.map(|paths| format!("Damaged lines are left out of {paths}."));
        Ok(Log::saved(lines, bytes >= Window::MAX_BYTES, trouble))
    }

    /// Removes a few of the jobs that ended before `cutoff`. A file that it cannot read is left alone.
    pub fn prune(&mut self, cutoff: f64) -> io::Result<()> {
        let from = self.pruned_to;
        let later = self.index()?.range(from..).filter(|&&key| key > from);
        let old: Vec<_> = later
            .take_while(|key| (key.started_ms as f64) < cutoff * 1e3)
            .take(PRUNED_AT_ONCE)
            .copied()
            .collect();
        for key in old {
            // Work that was saved late is billed in a later hour than the job's end.
            let last_use = |record: Record| record.until.max(record.billed.last_hour() as f64);
            if let Some(last_use) = self.read(&[key])?.records.pop().map(last_use).filter(|&it| it < cutoff) {
                if last_use >= self.removed_before()? {
                    self.mark_removal(cutoff)?;
                }
                // The record goes last, since nothing else leads to the log.
                self.storage.remove(&format!("logs/{}", key.job))?;
                self.storage.remove(&key.path_of_end())?;
                self.storage.remove(&key.path())?;
                self.index()?.remove(&key);
            }
            self.pruned_to = key;
        }
        Ok(())
    }

    /// Every job that has been removed ended before this time. It is zero if none has been.
    pub fn removed_before(&mut self) -> io::Result<f64> {
        Ok(self.removal_marks()?.into_iter().max().unwrap_or_default() as f64)
    }

    /// The time is a file's name, so that a head which keeps more days cannot overwrite a later one.
    fn mark_removal(&mut self, cutoff: f64) -> io::Result<()> {
        let cutoff = cutoff.ceil() as u64;
        self.write(&format!("{REMOVALS}/{cutoff}"), "")?;
        let mut earlier = self.removal_marks()?.into_iter().filter(|&it| it < cutoff);
        earlier.try_for_each(|it| self.storage.remove(&format!("{REMOVALS}/{it}")))
    }

    fn removal_marks(&mut self) -> io::Result<Vec<u64>> {
        Ok(self.storage.names(REMOVALS)?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The names of a log's files, in the order in which they were saved.
    fn dates_of_log(&mut self, job: JobId) -> io::Result<Vec<u64>> {
        let names = self.storage.names(&format!("logs/{job}"))?;
        let mut dates: Vec<_> =
            names.iter().filter_map(|name| name.strip_suffix(".jsonl")?.parse().ok()).collect();
        dates.sort_unstable();
        Ok(dates)
    }

    fn write(&mut self, path: &str, text: &str) -> io::Result<()> {
        self.storage.write(path, text, self.identity.as_deref())
    }

    fn index(&mut self) -> io::Result<&mut BTreeSet<Key>> {
        if self.index.is_none() {
            let began = Instant::now();
            self.index =
                Some(self.storage.names("jobs")?.iter().filter_map(|name| Key::parse(name)).collect());
            self.stale_at = began + began.elapsed() * LISTINGS_LIFE;
        }
        Ok(self.index.get_or_insert_default())
    }

    fn read(&mut self, keys: &[Key]) -> io::Result<Found> {
        let (paths, mut found) = (Vec::from_iter(keys.iter().map(Key::path)), Found::default());
        for ((text, path), key) in self.storage.read(&paths)?.into_iter().zip(paths).zip(keys) {
            match text.as_deref().map(Record::parse) {
                Some(Ok(record)) if record.state.is_final() => found.records.push(record),
                Some(Ok(record)) => found.records.push(self.read_end(key)?.unwrap_or(record)),
                Some(Err(why)) => found.troubles.push(format!("{path} is left out: {why}.")),
                None => {}
            }
        }
        Ok(found)
    }

    fn read_end(&mut self, key: &Key) -> io::Result<Option<Record>> {
        Ok(self
            .storage
            .read(&[key.path_of_end()])?
            .pop()
            .flatten()
            .and_then(|text| Record::parse(&text).ok()))
    }
}

impl Key {
    fn of(job: JobId, record: &Record) -> Self {
        Self { started_ms: (record.started * 1e3) as u64, job, name_hash: xxh3_64(record.name.as_bytes()) }
    }

    fn parse(name: &str) -> Option<Self> {
        let (started, rest) = name.strip_suffix(".json")?.split_once('-')?;
        let (job, name_hash) = rest.split_once('-')?;
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        Some(Self {
            started_ms: started.parse().ok()?,
            job: JobId::of_driver(NodeId(hex(job)?)),
            name_hash: hex(name_hash)?,
        })
    }

    /// A copy of the job's final record. A late write of a deposed head can replace the record, but never this.
    fn path_of_end(&self) -> String {
        format!("ended/{}.json", self.job)
    }

    fn path(&self) -> String {
        format!("jobs/{}", self.name())
    }

    fn name(&self) -> String {
        format!("{}-{}-{:016x}.json", self.started_ms, self.job, self.name_hash)
    }
}
