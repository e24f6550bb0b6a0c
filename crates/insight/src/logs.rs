//! `tenure logs`: what tasks have printed, from the disks of the nodes that ran them, or from the history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tenure_core::{Inquiry, JobId, LogQuery, Logged, Logs, Moment, NodeId, Printed, ToLedger, Window};

use crate::newest::Merger;
use crate::survey::Unanswered;
use crate::words::{self, bytes};
use crate::{Error, Survey};

#[derive(Debug, Serialize, Deserialize)]
pub struct Log {
    /// Oldest first, by their nodes' clocks.
    lines: Vec<Line>,
    lost_bytes: u64,
    /// Whether some of the lines that were asked for are left out, because the answer would be too large.
    is_partial: bool,
    /// Why the history could not be read.
    trouble: Option<String>,
    #[serde(skip_deserializing)]
    unanswered: Unanswered,
}

/// The history stores these, so a field may be added, with a default, and none may be removed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Line {
    pub at: f64,
    job: String,
    pub node: String,
    pid: u32,
    task: String,
    task_id: Option<String>,
    stream: String,
    text: String,
}

pub(crate) struct NewLines {
    pub lines: Vec<Line>,
    /// For each node that has given lines, the date after its last.
    pub next: BTreeMap<NodeId, Moment>,
    /// For each node that has answered, all that it has failed to keep of the job so far.
    pub lost_bytes: BTreeMap<NodeId, u64>,
    /// Whether the oldest did not fit in one answer.
    pub is_partial: bool,
}

impl Survey {
    /// The last `count` lines. Those of one job come from the history too, since its nodes may be gone.
    pub fn logs(&mut self, job: Option<&str>, task: Option<String>, count: u32) -> Result<Log, Error> {
        let Some(text) = job else { return self.logs_of(None, task, count) };
        let launches = self.find_launches(text)?;
        let mut log = self.logs_of(Some(launches[0]), task.clone(), count)?;
        for &launch in &launches[1..] {
            let room @ 1.. = count.saturating_sub(log.lines.len() as u32) else { break };
            let earlier = self.logs_of(Some(launch), task.clone(), room)?;
            log.lines.splice(..0, earlier.lines);
            log.lost_bytes = log.lost_bytes.saturating_add(earlier.lost_bytes);
            log.is_partial |= earlier.is_partial;
            log.trouble = log.trouble.or(earlier.trouble);
        }
        Ok(log)
    }

    fn logs_of(&mut self, job: Option<JobId>, task: Option<String>, count: u32) -> Result<Log, Error> {
        let nodes = self.living().map(|node| (node, Moment(0))).collect();
        let (merger, losses) = self.gather_lines(&LogQuery { job, task: task.clone() }, count, &nodes);
        let (has_older, lost_bytes) = (merger.is_partial(), words::total(losses.into_values()));
        let lines: Vec<_> = merger.into_items().map(Line::new).collect();
        let is_partial = has_older && lines.len() < count as usize;
        let mut log = Log { lines, lost_bytes, is_partial, trouble: None, unanswered: self.unanswered() };
        // It is asked last, since a node that has just left had its lines saved first.
        let saved = job.map(|job| {
            let question = ToLedger::SavedLog { job, task, lines: count };
            self.ask_ledger::<Result<Option<Log>, String>>(question)?.map_err(Error::History)
        });
        match saved {
            Some(Ok(Some(saved))) => log.merge(saved, count as usize),
            Some(Err(error)) => log.trouble = Some(format!("Saved lines are left out: {error}.")),
            _ => {}
        }
        Ok(log)
    }

    /// The lines that a job has printed on each of these nodes from that date on.
    pub(crate) fn new_lines(&mut self, job: JobId, since: &BTreeMap<NodeId, Moment>) -> NewLines {
        let (merger, lost_bytes) =
            self.gather_lines(&LogQuery { job: Some(job), task: None }, u32::MAX, since);
        let (is_partial, mut next) = (merger.is_partial(), BTreeMap::new());
        let pass =
            |(node, line): &(NodeId, Logged)| _ = next.insert(*node, Moment(line.at.0.saturating_add(1)));
        let lines = merger.into_items().inspect(pass).map(Line::new).collect();
        NewLines { lines, next, lost_bytes, is_partial }
    }

    /// Also returns how many bytes each node that has answered has not kept.
    fn gather_lines(
        &mut self,
        query: &LogQuery,
        count: u32,
        since: &BTreeMap<NodeId, Moment>,
    ) -> (Merger<Logged>, BTreeMap<NodeId, u64>) {
        let merger = Merger::new(count);
        let losses = self.interview(since.keys().copied().collect(), async |node| {
            let (id, mut lost_bytes) = (node.id, 0);
            let ask = async |window: Window| {
                let window = Window { since: window.since.max(since[&id]), ..window };
                let logs: Logs = node.inquire(Inquiry::Logs(query.clone(), window)).await?;
                lost_bytes = logs.lost_bytes;
                Ok(logs.lines)
            };
            merger.gather(id, ask).await?;
            Ok(lost_bytes)
        });
        (merger, losses)
    }
}

impl Log {
    pub(crate) fn saved(lines: Vec<Line>, is_partial: bool, trouble: Option<String>) -> Self {
        Self { lines, lost_bytes: 0, is_partial, trouble, unanswered: Unanswered::default() }
    }

    /// Adds the saved lines that are older than any that their node has given.
    fn merge(&mut self, saved: Self, count: usize) {
        let oldest: BTreeMap<_, _> =
            self.lines.iter().rev().map(|line| (line.node.clone(), line.at)).collect();
        self.lines.extend(
            saved.lines.into_iter().filter(|line| oldest.get(&line.node).is_none_or(|&at| line.at < at)),
        );
        self.lines.sort_by(|a, b| a.at.total_cmp(&b.at));
        self.lines.drain(..self.lines.len().saturating_sub(count));
        self.is_partial |= saved.is_partial;
        self.trouble = saved.trouble;
    }
}

impl Line {
    /// `task` is a name, or a first handle. A line that stands for a gap is every task's.
    pub(crate) fn is_of(&self, task: Option<&str>) -> bool {
        self.pid == 0 || task.is_none_or(|task| self.task == task || self.task_id.as_deref() == Some(task))
    }

    /// It stands in the history for lines that have not been kept.
    pub(crate) fn of_gap(job: JobId, node: NodeId, at: Moment) -> Self {
        let text = "Logs are bounded, and some output has not been kept.".to_owned();
        let printed =
            Printed { pid: 0, task: "tenure".into(), id: None, to_stderr: true, to_driver: false, text };
        Self::new((node, Logged { at, job, printed }))
    }

    fn new((node, Logged { at, job, printed }): (NodeId, Logged)) -> Self {
        Self {
            at: words::seconds(at),
            job: job.to_string(),
            node: node.to_string(),
            pid: printed.pid,
            task: printed.task,
            task_id: printed.id.map(|id| id.to_string()),
            stream: if printed.to_stderr { "stderr" } else { "stdout" }.to_owned(),
            text: printed.text,
        }
    }
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let lines: Vec<_> = self.lines.iter().map(Line::to_string).collect();
        f.write_str(&if lines.is_empty() {
            "No such lines have been kept.".to_owned()
        } else {
            lines.join("\n")
        })?;
        if self.lost_bytes > 0 {
            write!(f, "\nLogs are bounded, and {} of output has not been kept.", bytes(self.lost_bytes))?;
        }
        if self.is_partial {
            f.write_str("\nOlder lines do not fit in one answer. Narrow it with --job or --task.")?;
        }
        self.trouble.iter().try_for_each(|trouble| write!(f, "\n{trouble}"))?;
        self.unanswered.fmt(f)
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { at, node, pid, task, text, .. } = self;
        let millis = (at * 1e3) as u64 % 86_400_000;
        let (hour, minute, second) = (millis / 3_600_000, millis / 60_000 % 60, millis / 1000 % 60);
        write!(
            f,
            "{hour:02}:{minute:02}:{second:02}.{:03}Z ({task} pid={pid}, node={node:.8}) {text}",
            millis % 1000
        )
    }
}
