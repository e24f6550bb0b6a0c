//! Recent spans in the Trace Event format, which Perfetto opens. A node is a process, and a worker a thread.
//!
//! Perfetto drops events of one thread that overlap without nesting, so downloads are spread over several threads.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Value, json};
use tenure_core::{JobId, Moment, ProcessId, Question, Span, SpanEnd, SpanKind};

use crate::Survey;
use crate::newest::Merger;
use crate::survey::Unanswered;
use crate::words::{bytes, short};

/// Of all the nodes together.
const SPANS: u32 = 1 << 17;

#[derive(Debug, Serialize)]
pub struct Timeline {
    #[serde(rename = "traceEvents")]
    events: Vec<Event>,
    /// Whether older spans are left out, because the answer would be too large.
    is_partial: bool,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
#[serde(tag = "ph")]
enum Event {
    #[serde(rename = "M")]
    Naming { name: &'static str, pid: u32, tid: u32, args: Value },
    #[serde(rename = "X")]
    Span { name: String, cat: &'static str, pid: u32, tid: u32, ts: u64, dur: u64, args: Details },
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Details {
    Run { task: String, job: String, end: SpanEnd },
    Download { result: String, job: String, from: String, bytes: u64, is_whole: bool },
    Worker { job: String },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Track {
    Worker(ProcessId),
    Downloads(usize),
}

impl Survey {
    pub fn timeline(&mut self, job: Option<JobId>) -> Timeline {
        let merger = Merger::new(SPANS);
        self.interview_all(async |node| {
            merger.gather(node.id, async |window| node.ask(Question::Spans(job, window)).await).await
        });
        let (is_partial, mut by_node) = (merger.is_partial(), BTreeMap::<_, Vec<Span>>::new());
        merger.into_items().for_each(|(node, span)| by_node.entry(node).or_default().push(span));
        let mut events = Vec::new();
        // Perfetto takes a thread's number to be unique among all processes.
        let mut tid = 1_000_000;
        for (pid, (node, spans)) in (1..).zip(by_node) {
            let naming =
                |name, tid, text: String| Event::Naming { name, pid, tid, args: json!({ "name": text }) };
            let host = self.profile(node).map_or("?", |profile| &profile.hostname);
            events.push(naming("process_name", 0, format!("node {} ({host})", short(node))));
            for (track, spans) in by_track(spans) {
                tid += 1;
                let name = match track {
                    Track::Worker(process) => format!("worker {}", process.0),
                    Track::Downloads(lane) => format!("downloads {}", lane + 1),
                };
                events.push(naming("thread_name", tid, name));
                let is_start = |span: &&Span| matches!(span.kind, SpanKind::Start(_));
                let ready = spans.iter().find(is_start).map_or(Moment(0), Span::ended);
                events.extend(spans.iter().map(|span| event(span, ready, pid, tid)));
            }
        }
        Timeline { events, is_partial, unanswered: self.unanswered() }
    }
}

fn by_track(mut spans: Vec<Span>) -> BTreeMap<Track, Vec<Span>> {
    spans.sort_by_key(|span| span.began);
    let (mut tracks, mut lanes_free_at) = (BTreeMap::<_, Vec<Span>>::new(), Vec::new());
    for span in spans {
        let track = match span.kind {
            SpanKind::Run { process, .. } | SpanKind::Start(process) | SpanKind::Import(process) => {
                Track::Worker(process)
            }
            SpanKind::Download { .. } => {
                let lane = lanes_free_at.iter().position(|&at| at <= span.began).unwrap_or_else(|| {
                    lanes_free_at.push(span.began);
                    lanes_free_at.len() - 1
                });
                lanes_free_at[lane] = span.ended();
                Track::Downloads(lane)
            }
        };
        tracks.entry(track).or_default().push(span);
    }
    tracks
}

/// A worker is given its first task while it is still starting, so that run is shown from `ready`.
fn event(span: &Span, ready: Moment, pid: u32, tid: u32) -> Event {
    let (name, job, mut began) = (&span.label.name, span.label.job.to_string(), span.began);
    let (name, cat, args) = match span.kind {
        SpanKind::Run { task, is_rebuild, end, .. } => {
            began = ready.clamp(began, span.ended());
            let cat = if is_rebuild { "rebuild" } else { "task" };
            (name.clone(), cat, Details::Run { task: task.to_string(), job, end })
        }
        SpanKind::Start(_) => ("start worker".to_owned(), "start", Details::Worker { job }),
        SpanKind::Import(_) => (format!("import {name}"), "import", Details::Worker { job }),
        SpanKind::Download { result, from, size, is_whole } => {
            let (result, from) = (result.to_string(), from.to_string());
            let args = Details::Download { result, job, from, bytes: size, is_whole };
            (format!("download {}", bytes(size)), "download", args)
        }
    };
    Event::Span { name, cat, pid, tid, ts: began.0, dur: span.ended().0 - began.0, args }
}
