//! `tenure logs`: what tasks have printed, from the disks of the nodes that ran them.

use std::fmt;

use serde::Serialize;
use tenure_core::{Inquiry, LogQuery, Logged, Logs, NodeId};

use crate::Survey;
use crate::newest::Merger;
use crate::survey::Unanswered;
use crate::words::{self, bytes};

#[derive(Debug, Serialize)]
pub struct Log {
    /// Oldest first, by their nodes' clocks.
    lines: Vec<Line>,
    lost_bytes: u64,
    /// Whether some of the lines that were asked for are left out, because the answer would be too large.
    is_partial: bool,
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
    /// The last so many lines.
    pub fn logs(&mut self, query: &LogQuery, count: u32) -> Log {
        let merger = Merger::new(count);
        let losses = self.interview_all(async |node| {
            let (id, mut lost_bytes) = (node.id, 0);
            let ask = async |window| {
                let logs: Logs = node.inquire(Inquiry::Logs(query.clone(), window)).await?;
                lost_bytes = logs.lost_bytes;
                Ok(logs.lines)
            };
            merger.gather(id, ask).await?;
            Ok(lost_bytes)
        });
        let has_older = merger.is_partial();
        let lines: Vec<_> = merger.into_items().map(Line::new).collect();
        let is_partial = has_older && lines.len() < count as usize;
        Log {
            lines,
            lost_bytes: words::total(losses.into_values()),
            is_partial,
            unanswered: self.unanswered(),
        }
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
        if self.is_partial {
            f.write_str("\nOlder lines do not fit in one answer. Narrow it with --job or --task.")?;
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
