//! `tenure logs`: what tasks have printed, from the disks of the nodes that ran them.

use std::fmt;

use serde::Serialize;
use tenure_core::{Inquiry, LogQuery, Logged, Logs, NodeId};

use crate::Survey;
use crate::survey::Unanswered;
use crate::words::{self, bytes};

#[derive(Debug, Serialize)]
pub struct Log {
    /// Oldest first, by their nodes' clocks.
    lines: Vec<Line>,
    lost_bytes: u64,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
struct Line {
    at: f64,
    job: String,
    node: String,
    pid: u32,
    task: String,
    task_id: Option<String>,
    stream: &'static str,
    text: String,
}

impl Survey {
    pub fn logs(&mut self, query: &LogQuery) -> Log {
        let answers =
            self.interview_all(async |node| node.inquire::<Logs>(Inquiry::Logs(query.clone())).await);
        let lost_bytes = words::total(answers.values().map(|logs| logs.lost_bytes));
        let mut lines: Vec<_> = answers
            .into_iter()
            .flat_map(|(node, logs)| logs.lines.into_iter().map(move |line| (node, line)))
            .collect();
        lines.sort_by_key(|(_, line)| line.at);
        lines.drain(..lines.len().saturating_sub(query.lines as usize));
        Log { lines: lines.into_iter().map(Line::new).collect(), lost_bytes, unanswered: self.unanswered() }
    }
}

impl Line {
    fn new((node, Logged { at, job, printed }): (NodeId, Logged)) -> Self {
        Self {
            at: words::seconds(at),
            job: job.to_string(),
            node: node.to_string(),
            pid: printed.pid,
            task: printed.task,
            task_id: printed.id.map(|id| id.to_string()),
            stream: if printed.to_stderr { "stderr" } else { "stdout" },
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
