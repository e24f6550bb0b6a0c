//! The record of a replay, from which the story of one result can be told.

use rustc_hash::FxHashMap;
use tenure_core::{AttemptId, Effect, Event, Incarnation, Message, NodeId, ResultId, TaskId, Time};

use crate::troubles::Site;

#[derive(Debug)]
struct Line {
    text: String,
    concerns_all: bool,
}

#[derive(Debug, Default)]
pub struct Story {
    lines: Vec<Line>,
    /// Many messages name only the attempt, so its task is written beside them.
    tasks: FxHashMap<(NodeId, AttemptId), TaskId>,
}

impl Story {
    /// Everything that happened.
    pub fn all(&self) -> impl Iterator<Item = &str> {
        self.lines.iter().map(|line| line.text.as_str())
    }

    /// The faults and verdicts, and whatever names the result.
    pub fn of(&self, result: Option<ResultId>) -> impl Iterator<Item = &str> {
        let name = result.map(|result| format!("{result:?}"));
        let is_told = move |line: &&Line| {
            line.concerns_all || name.as_ref().is_some_and(|name| mentions(&line.text, name))
        };
        self.lines.iter().filter(is_told).map(|line| line.text.as_str())
    }

    pub(crate) fn note(&mut self, now: Time, site: Site, text: String) {
        self.lines.push(Line { text: stamped(now, site, &text), concerns_all: false });
    }

    pub(crate) fn announce(&mut self, now: Time, site: Site, text: String) {
        self.lines.push(Line { text: stamped(now, site, &text), concerns_all: true });
    }

    pub(crate) fn event(&mut self, now: Time, node: NodeId, event: &Event) {
        match event {
            Event::Received { from, messages, .. } => {
                for message in messages {
                    let text = self.describe(from.incarnation.node, node, message);
                    self.note(now, Site::Node(node), format!("<- {} {text}", short(from.incarnation)));
                }
            }
            _ => self.note(now, Site::Node(node), format!("<- {event:?}")),
        }
    }

    pub(crate) fn effect(&mut self, now: Time, node: NodeId, effect: &Effect) {
        match effect {
            Effect::Send { to, messages, .. } => {
                for message in messages {
                    let text = self.describe(node, to.incarnation.node, message);
                    self.note(now, Site::Node(node), format!("-> {} {text}", short(to.incarnation)));
                }
            }
            _ => self.note(now, Site::Node(node), format!("-> {effect:?}")),
        }
    }

    fn describe(&mut self, from: NodeId, to: NodeId, message: &Message) -> String {
        let task = match *message {
            Message::Run(ref attempt) => {
                self.tasks.insert((from, attempt.id), attempt.task);
                None
            }
            Message::RunStretch(ref stretch) => {
                self.tasks.extend(stretch.attempts().map(|it| ((from, it.id), it.task)));
                None
            }
            Message::Ended { attempt, .. }
            | Message::StepsEnded { attempt, .. }
            | Message::StepsHandedBack { last: attempt, .. } => self.tasks.get(&(to, attempt)),
            Message::Settled(attempt) | Message::Stop { attempt, .. } => self.tasks.get(&(from, attempt)),
            _ => None,
        };
        task.map_or_else(|| format!("{message:?}"), |task| format!("{message:?} of {task:?}"))
    }
}

fn short(incarnation: Incarnation) -> String {
    format!("{:x}/{}", incarnation.node.0, incarnation.number)
}

fn stamped(now: Time, site: Site, text: &str) -> String {
    format!("{:>11.6} {site:<7} {text}", now.micros as f64 / 1e6)
}

/// Whether `name` appears other than as part of a longer name.
fn mentions(text: &str, name: &str) -> bool {
    text.match_indices(name).any(|(at, _)| {
        !text[..at].ends_with(|c: char| c.is_ascii_hexdigit())
            && !text[at + name.len()..].starts_with(|c: char| c.is_ascii_digit())
    })
}
