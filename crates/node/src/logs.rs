//! What this node's workers have printed, kept on its disk for `tenure logs`.
//!
//! Each job has two files, and when the newer is full the older goes, so one job's flood costs no other
//! its lines. It has more while the head has yet to save them in its history.
//!
//! The files have no names, and so go with the node however it ends. A thread does all the
//! reading and writing, and a line that it has no room for is counted and dropped: no task waits for a log.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, mem, thread};

use rustc_hash::FxHashMap;
use tenure_core::{FromLedger, JobId, LogQuery, Logged, Logs, Moment, Newest, Printed, Report, Window};
use tenure_link::Inquirer;
use tenure_store::{Trusted, checksum, reserve_standard_streams};

const FILE_BYTES: u64 = 4 << 20;
/// The job that has been quiet for longest makes way for a new one.
const JOBS: usize = 16;
/// While their lines wait to be saved, there may be this many jobs, and each may have this many files.
const UNSAVED_JOBS: usize = 64;
const UNSAVED_FILES: usize = 8;
/// Of this many that have made way, it is still known how much they lost.
const DROPPED_JOBS: usize = 1 << 16;
/// For each job, so that a flood takes no other job's room.
const QUEUE_BYTES: u64 = 4 << 20;
/// Of one print that is longer than this, only the start is kept.
const PRINT_BYTES: usize = 256 << 10;

pub struct LogKeeper {
    orders: Sender<Order>,
    queues: FxHashMap<JobId, JobQueue>,
}

/// One job's part of the queue to the thread.
#[derive(Default)]
struct JobQueue {
    bytes: Arc<AtomicU64>,
    /// Dropped for a full queue, and not yet owned up to.
    dropped_bytes: u64,
}

enum Order {
    /// With the bytes that were dropped before it, and the count of its job's queue.
    Append(Logged, u64, Arc<AtomicU64>),
    Answer(LogQuery, Window, u64, Inquirer),
    KeepUntilSaved(bool),
    Saved(JobId, Moment),
}

impl LogKeeper {
    pub fn start(folder: Trusted) -> io::Result<Self> {
        let ((orders, taken), shelf) = (mpsc::channel(), Shelf::new(folder));
        thread::Builder::new().name("tenure-logs".into()).spawn(move || shelf.serve(taken))?;
        Ok(Self { orders, queues: FxHashMap::default() })
    }

    pub fn append(&mut self, at: Moment, job: JobId, mut printed: Printed) {
        if !self.queues.contains_key(&job) {
            self.queues.retain(|_, it| it.dropped_bytes > 0 || it.bytes.load(Ordering::Relaxed) > 0);
        }
        let queue = self.queues.entry(job).or_default();
        let has_room = queue.bytes.load(Ordering::Relaxed) < QUEUE_BYTES;
        let mut kept = printed.text.len().min(if has_room { PRINT_BYTES } else { 0 });
        while !printed.text.is_char_boundary(kept) {
            kept -= 1;
        }
        queue.dropped_bytes += (printed.text.len() - kept) as u64;
        if has_room {
            printed.text.truncate(kept);
            printed.text.shrink_to_fit();
            let logged = Logged { at, job, printed };
            queue.bytes.fetch_add(weight(&logged), Ordering::Relaxed);
            let dropped_bytes = mem::take(&mut queue.dropped_bytes);
            let _ = self.orders.send(Order::Append(logged, dropped_bytes, queue.bytes.clone()));
        }
    }

    pub fn on_word(&self, word: &FromLedger) {
        let _ = self.orders.send(match *word {
            FromLedger::SavesLogs(saves) => Order::KeepUntilSaved(saves),
            FromLedger::LogSaved { job, until } => Order::Saved(job, until),
            _ => return,
        });
    }

    /// The answer has all that was appended before.
    pub fn answer(&self, query: LogQuery, window: Window, inquirer: Inquirer) {
        let wanted = self.queues.iter().filter(|&(&job, _)| query.job.is_none_or(|it| it == job));
        let dropped_bytes = wanted.map(|(_, queue)| queue.dropped_bytes).sum();
        let _ = self.orders.send(Order::Answer(query, window, dropped_bytes, inquirer));
    }
}

fn weight(logged: &Logged) -> u64 {
    (size_of::<Order>() + logged.printed.task.len() + logged.printed.text.len()) as u64
}

struct Shelf {
    folder: Trusted,
    /// The one that printed last is last.
    jobs: Vec<JobLog>,
    /// The jobs that have made way, oldest first, with all the bytes that each has lost.
    dropped: VecDeque<(JobId, u64)>,
    keeps_until_saved: bool,
    /// All the text that has been appended or dropped.
    printed_bytes: u64,
}

struct JobLog {
    job: JobId,
    /// Oldest first.
    files: VecDeque<LogFile>,
    /// What has gone without having been saved.
    lost_bytes: u64,
    saved_until: Option<Moment>,
}

/// One record after another, up to `len`. A failed write may have left something beyond that.
struct LogFile {
    file: File,
    len: u64,
    text_bytes: u64,
    newest: Moment,
}

impl Shelf {
    fn new(folder: Trusted) -> Self {
        Self {
            folder,
            jobs: Vec::new(),
            dropped: VecDeque::new(),
            keeps_until_saved: false,
            printed_bytes: 0,
        }
    }

    fn serve(mut self, orders: Receiver<Order>) {
        for order in orders {
            match order {
                Order::Append(logged, dropped_bytes, queued_bytes) => {
                    queued_bytes.fetch_sub(weight(&logged), Ordering::Relaxed);
                    self.append(&logged, dropped_bytes);
                }
                Order::KeepUntilSaved(keeps) => self.keeps_until_saved = keeps,
                Order::Saved(job, until) => {
                    self.jobs
                        .iter_mut()
                        .filter(|log| log.job == job)
                        .for_each(|log| log.saved_until = Some(until));
                }
                Order::Answer(query, window, dropped_bytes, inquirer) => {
                    let logs = self.search(&query, window);
                    inquirer.tell(Report::Logs(Logs { lost_bytes: logs.lost_bytes + dropped_bytes, ..logs }));
                }
            }
        }
    }

    fn append(&mut self, logged: &Logged, dropped_bytes: u64) {
        let mut log = match self.jobs.iter().rposition(|log| log.job == logged.job) {
            Some(index) => self.jobs.remove(index),
            None => {
                let earlier = self.dropped.iter().rposition(|&(job, _)| job == logged.job);
                let lost_bytes = earlier.and_then(|it| self.dropped.remove(it)).map_or(0, |(_, bytes)| bytes);
                JobLog { job: logged.job, files: VecDeque::new(), lost_bytes, saved_until: None }
            }
        };
        log.lost_bytes += dropped_bytes;
        self.printed_bytes += dropped_bytes + logged.printed.text.len() as u64;
        if log.append(logged, &self.folder.by_descriptor(), self.keeps_until_saved).is_err() {
            log.lost_bytes += logged.printed.text.len() as u64;
        }
        while self.jobs.len() >= JOBS {
            let must_go = !self.keeps_until_saved || self.jobs.len() >= UNSAVED_JOBS;
            let unsaved_bytes = |log: &JobLog| log.files.iter().map(|it| log.unsaved_bytes(it)).sum::<u64>();
            let Some(index) = self.jobs.iter().position(|log| must_go || unsaved_bytes(log) == 0) else {
                break;
            };
            let quiet = self.jobs.remove(index);
            self.dropped.push_back((quiet.job, quiet.lost_bytes + unsaved_bytes(&quiet)));
            self.dropped.drain(..self.dropped.len().saturating_sub(DROPPED_JOBS));
        }
        self.jobs.push(log);
    }

    fn search(&self, query: &LogQuery, window: Window) -> Logs {
        let is_wanted = |job| query.job.is_none_or(|wanted| wanted == job);
        let mut lost_bytes = self.dropped.iter().filter(|it| is_wanted(it.0)).map(|it| it.1).sum();
        let mut found = Newest { items: Vec::new(), cut_at: None };
        for log in self.jobs.iter().filter(|log| is_wanted(log.job)) {
            let files = log.files.iter().filter(|file| file.newest >= window.since);
            let records = files.flat_map(LogFile::records).filter(|record| record.at >= window.since);
            let records: Vec<_> =
                records.filter(|record| is_of(&record.printed, query.task.as_deref())).collect();
            // From the end, since a line takes far more room than its text.
            let of_job = window.select(records.iter().flat_map(lines).rev());
            let cut_at = found.cut_at.max(of_job.cut_at);
            found.items.extend(of_job.items);
            found.items.sort_by_key(|line| Reverse(line.at));
            found = window.select(found.items.into_iter().take_while(|line| Some(line.at) >= cut_at));
            found.cut_at = found.cut_at.max(cut_at);
            lost_bytes += log.lost_bytes;
        }
        // Only one job's lines are merged with the history's. Any other answer lacks those that were saved too.
        if query.job.is_none() {
            lost_bytes = self.printed_bytes
                - self.jobs.iter().flat_map(|log| &log.files).map(|it| it.text_bytes).sum::<u64>();
        }
        Logs { lines: found, lost_bytes }
    }
}

impl JobLog {
    /// All of the file's, unless it has been saved to its end.
    fn unsaved_bytes(&self, file: &LogFile) -> u64 {
        if self.saved_until >= Some(file.newest) { 0 } else { file.text_bytes }
    }

    fn append(&mut self, logged: &Logged, folder: &Path, keeps_until_saved: bool) -> io::Result<()> {
        let record = encode_record(logged);
        if self.files.back().is_none_or(|newer| newer.len + record.len() as u64 > FILE_BYTES) {
            while self.files.len() > 1 {
                let unsaved_bytes = self.unsaved_bytes(&self.files[0]);
                if keeps_until_saved && unsaved_bytes > 0 && self.files.len() < UNSAVED_FILES {
                    break;
                }
                self.lost_bytes += unsaved_bytes;
                self.files.pop_front();
            }
            reserve_standard_streams();
            self.files.push_back(LogFile {
                file: tempfile::tempfile_in(folder)?,
                len: 0,
                text_bytes: 0,
                newest: logged.at,
            });
        }
        let newer = self.files.back_mut().expect("it has just been made sure of");
        newer.file.write_all_at(&record, newer.len)?;
        newer.newest = logged.at;
        newer.len += record.len() as u64;
        newer.text_bytes += logged.printed.text.len() as u64;
        Ok(())
    }
}

impl LogFile {
    /// As many as the disk gives back.
    fn records(&self) -> impl Iterator<Item = Logged> + use<> {
        let mut bytes = vec![0; self.len as usize];
        if self.file.read_exact_at(&mut bytes, 0).is_err() {
            bytes.clear();
        }
        decode_log(bytes)
    }
}

/// A record of a log file, followed by its checksum.
pub fn encode_record(logged: &Logged) -> Vec<u8> {
    let body = postcard::to_stdvec(logged).expect("a Vec takes any record");
    postcard::to_extend(&checksum(&body), body).expect("a Vec takes any checksum")
}

/// A log file's records, up to the first that is damaged.
pub fn decode_log(bytes: Vec<u8>) -> impl Iterator<Item = Logged> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let (record, rest) = postcard::take_from_bytes(&bytes[start..]).ok()?;
        let body = &bytes[start..bytes.len() - rest.len()];
        let (_, rest) = postcard::take_from_bytes(rest).ok().filter(|(it, _)| checksum(body) == *it)?;
        start = bytes.len() - rest.len();
        Some(record)
    })
}

fn is_of(printed: &Printed, task: Option<&str>) -> bool {
    task.is_none_or(|task| {
        printed.task == task || printed.id.is_some_and(|id| task.parse() == Ok(id.first_output()))
    })
}

fn lines(record: &Logged) -> impl DoubleEndedIterator<Item = Logged> {
    let Printed { task, text, .. } = &record.printed;
    text.lines().map(|line| Logged {
        printed: Printed { task: task.clone(), text: line.to_owned(), ..record.printed },
        ..*record
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tenure_core::NodeId;

    fn print(shelf: &mut Shelf, job: u64, text: String) {
        let printed = Printed { pid: 1, task: "f".into(), id: None, to_stderr: false, to_driver: true, text };
        shelf.append(&Logged { at: Moment(0), job: JobId::of_driver(NodeId(job)), printed }, 0);
    }

    fn search(shelf: &Shelf, job: u64) -> Logs {
        let all = Window { since: Moment(0), items: u32::MAX, bytes: u64::MAX };
        shelf.search(&LogQuery { job: Some(JobId::of_driver(NodeId(job))), task: None }, all)
    }

    #[test]
    fn a_flood_is_bounded_counted_and_costs_another_job_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::new(Trusted::make_folder(folder.path()).unwrap());
        print(&mut shelf, 1, "first\nsecond\n".into());
        (0..400).for_each(|number| print(&mut shelf, 2, format!("{number:50000}")));

        let on_disk = shelf.jobs[1].files.iter().map(|file| file.file.metadata().unwrap().len());
        assert!(on_disk.sum::<u64>() <= 2 * FILE_BYTES);
        let flood = search(&shelf, 2);
        assert_eq!(flood.lines.items[0].printed.text.trim(), "399");
        assert_eq!(flood.lost_bytes + 50_000 * flood.lines.items.len() as u64, 400 * 50_000);
        assert_eq!(search(&shelf, 1).lines.items.len(), 2);
    }

    #[test]
    fn a_line_that_the_disk_has_damaged_is_not_shown() {
        let folder = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::new(Trusted::make_folder(folder.path()).unwrap());
        (0..2).for_each(|_| print(&mut shelf, 1, "6".repeat(1000)));
        shelf.jobs[0].files[0].file.write_all_at(b"7", 1500).unwrap();
        assert_eq!(search(&shelf, 1).lines.items.len(), 1);
    }

    #[test]
    fn the_job_that_has_been_quiet_longest_makes_way() {
        let folder = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::new(Trusted::make_folder(folder.path()).unwrap());
        for job in (0..JOBS as u64).chain([0, 99]) {
            print(&mut shelf, job, "line\n".into());
        }
        assert_eq!([0, 1, 99].map(|job| search(&shelf, job).lines.items.len()), [2, 0, 1]);
        assert_eq!([0, 1, 99].map(|job| search(&shelf, job).lost_bytes), [0, 5, 0]);
        print(&mut shelf, 1, "again\n".into());
        assert_eq!(search(&shelf, 1).lost_bytes, 5);
    }
}
