//! `tenure memory`: what fills the stores, by job and by the line of code that made it.
//!
//! Owners know each result's line and all its copies, so it is they who are asked, and not the stores.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use serde::Serialize;
use tenure_core::{JobId, Question, ResultId, SiteTable, Stock, Volume};

use crate::survey::{ROWS, Unanswered};
use crate::words::{self, Origin, bytes, count, table};
use crate::{NodeStatus, Survey};

/// Text shows this many of a job's lines.
const LINES_SHOWN: usize = 20;

#[derive(Debug, Serialize)]
pub struct Memory {
    /// These three are of the nodes' stores and not the drivers', by their last heartbeats.
    capacity_bytes: u64,
    in_memory_bytes: u64,
    on_disk_bytes: u64,
    /// The largest first.
    jobs: Vec<Job>,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
struct Job {
    id: String,
    program: Option<String>,
    #[serde(flatten)]
    volume: Volume,
    lines: Vec<Line>,
}

#[derive(Debug, Serialize)]
struct Line {
    #[serde(flatten)]
    origin: Origin,
    #[serde(flatten)]
    volume: Volume,
    /// A handle to explain.
    largest: String,
}

/// What several owners have from one line.
#[derive(Clone, Copy)]
struct Total {
    volume: Volume,
    largest: (u64, ResultId),
}

impl AddAssign for Total {
    fn add_assign(&mut self, other: Self) {
        self.volume += other.volume;
        self.largest = self.largest.max(other.largest);
    }
}

impl Survey {
    pub fn memory(&mut self, only: Option<JobId>) -> Memory {
        let totals = RefCell::new(SiteTable::new(ROWS));
        let add = |Stock { job, owner, site, volume, largest: (bytes, seq) }| {
            if only.is_none_or(|only| only == job) {
                totals.borrow_mut().add(job, site, Total { volume, largest: (bytes, owner.result(seq)) });
            }
        };
        self.interview_all(async |node| node.ask_pages(Question::Census, add).await);
        let mut by_job = BTreeMap::<_, Vec<_>>::new();
        for (job, site, total) in totals.into_inner().rows() {
            by_job.entry(job).or_default().push((site, total));
        }
        let jobs = by_job.into_iter().map(|(job, by_site)| {
            let (mut total, mut lines) = (Volume::default(), Vec::new());
            for (site, Total { volume, largest: (_, largest) }) in by_site {
                total += volume;
                lines.push(Line { origin: (&site).into(), volume, largest: largest.to_string() });
            }
            lines.sort_by_key(|line| rank(line.volume));
            Job { id: job.to_string(), program: self.program(job), volume: total, lines }
        });
        let mut jobs: Vec<_> = jobs.collect();
        jobs.sort_by_key(|job| rank(job.volume));
        let mut nodes = self.status().nodes;
        nodes.retain(NodeStatus::has_shared_store);
        Memory {
            capacity_bytes: words::total(nodes.iter().map(|node| node.store_capacity_bytes)),
            in_memory_bytes: words::total(nodes.iter().map(|node| node.store_bytes)),
            on_disk_bytes: words::total(nodes.iter().map(|node| node.disk_bytes)),
            jobs,
            unanswered: self.unanswered(),
        }
    }
}

fn rank(volume: Volume) -> impl Ord {
    Reverse((volume.stored_bytes.saturating_add(volume.inline_bytes), volume.held_results))
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [capacity, in_memory, on_disk] =
            [self.capacity_bytes, self.in_memory_bytes, self.on_disk_bytes].map(bytes);
        write!(f, "The nodes have {in_memory} in {capacity} of shared memory, and {on_disk} on disk.")?;
        for Job { id, program, volume, lines } in &self.jobs {
            let (stored, held) = (bytes(volume.stored_bytes), count(volume.held_results, "result"));
            write!(
                f,
                "\n\nJob {id} ({}) holds {held}, and has {stored} stored:",
                program.as_deref().unwrap_or("?")
            )?;
            let headings = ["STORED", "FOR REBUILDS", "INLINE", "HELD", "COPIES", "MADE BY", "AT", "LARGEST"];
            write!(f, "\n{}", table(headings, lines.iter().take(LINES_SHOWN).map(Line::row)))?;
            if lines.len() > LINES_SHOWN {
                write!(f, "\n...and {} more; --json has all.", lines.len() - LINES_SHOWN)?;
            }
        }
        if !self.jobs.is_empty() {
            f.write_str("\n\n`tenure explain HANDLE` says who holds a result, and why.")?;
        }
        self.unanswered.fmt(f)
    }
}

impl Line {
    fn row(&self) -> [String; 8] {
        let Self { origin, volume, largest } = self;
        [
            bytes(volume.stored_bytes),
            bytes(volume.retained_bytes),
            bytes(volume.inline_bytes),
            volume.held_results.to_string(),
            volume.copies.to_string(),
            origin.maker().to_owned(),
            origin.place(),
            largest.clone(),
        ]
    }
}
