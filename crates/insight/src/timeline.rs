//! Recent attempts in the Trace Event format, which Perfetto opens. A node is a process, and a worker a thread.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_json::{Value, json};
use tenure_core::{JobId, Question, Span, SpanEnd};

use crate::Survey;
use crate::newest::Merger;
use crate::survey::Unanswered;
use crate::words::short;

/// Of all the nodes together.
const RUNS: u32 = 1 << 17;

#[derive(Debug, Serialize)]
pub struct Timeline {
    #[serde(rename = "traceEvents")]
    events: Vec<Event>,
    /// Whether older runs are left out, because the answer would be too large.
    is_partial: bool,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
#[serde(tag = "ph")]
enum Event {
    #[serde(rename = "M")]
    Naming { name: &'static str, pid: u32, tid: u32, args: Value },
    #[serde(rename = "X")]
    Run { name: String, cat: &'static str, pid: u32, tid: u32, ts: u64, dur: u64, args: Details },
}

#[derive(Debug, Serialize)]
struct Details {
    task: String,
    job: String,
    end: SpanEnd,
}

impl Survey {
    pub fn timeline(&mut self, job: Option<JobId>) -> Timeline {
        let merger = Merger::new(RUNS);
        self.interview_all(async |node| {
            merger.gather(node.id, async |window| node.ask(Question::Spans(job, window)).await).await
        });
        let (is_partial, mut by_node) = (merger.is_partial(), BTreeMap::<_, Vec<Span>>::new());
        merger.into_items().for_each(|(node, span)| by_node.entry(node).or_default().push(span));
        let mut events = Vec::new();
        for (pid, (node, spans)) in (1..).zip(by_node) {
            let naming =
                |name, tid, text: String| Event::Naming { name, pid, tid, args: json!({ "name": text }) };
            let host = self.profile(node).map_or("?", |profile| &profile.hostname);
            events.push(naming("process_name", 0, format!("node {} ({host})", short(node))));
            // Perfetto takes a thread's number to be unique among all processes.
            let workers: Vec<_> =
                spans.iter().map(|span| span.process).collect::<BTreeSet<_>>().into_iter().collect();
            let first_tid = 1_000_000 + events.len() as u32;
            let tid = |process| first_tid + workers.partition_point(|&worker| worker < process) as u32;
            events
                .extend(workers.iter().map(|&it| naming("thread_name", tid(it), format!("worker {}", it.0))));
            events.extend(spans.iter().map(|span| Event::Run {
                name: span.label.name.clone(),
                cat: if span.is_rebuild { "rebuild" } else { "task" },
                pid,
                tid: tid(span.process),
                ts: span.began.0,
                dur: span.took_us,
                args: Details { task: span.task.to_string(), job: span.label.job.to_string(), end: span.end },
            }));
        }
        Timeline { events, is_partial, unanswered: self.unanswered() }
    }
}
