//! The tasks of this node's owners that have all their inputs, and wait for room on some node.
//!
//! Tasks with the same needs wait in one line, so one that cannot be placed blocks no other kind. The
//! most senior goes first, which finishes chains before it starts new ones.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use crate::{Map, ProcessId, Rank, Resources, Seq, Template, Time};

/// The greatest goes first. It may be stale: its owner checks when it comes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub rank: Rank,
    pub seniority: Reverse<Seq>,
    pub task: Reverse<Seq>,
    pub owner: ProcessId,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Ready {
    pub lines: Map<Resources, Line>,
}

#[derive(Clone, Debug)]
pub(super) struct Line {
    pub tickets: BinaryHeap<Ticket>,
    /// That of the task most lately added or placed, which stands for the line.
    pub template: Arc<Template>,
    /// Since when no node could run these tasks. `None` once the driver has been warned.
    pub unplaceable_since: Option<Time>,
}

impl Ready {
    pub fn push(&mut self, ticket: Ticket, template: &Arc<Template>, now: Time) {
        if let Some(line) = self.lines.get_mut(&template.needs) {
            return line.tickets.push(ticket);
        }
        let line =
            Line { tickets: [ticket].into(), template: template.clone(), unplaceable_since: Some(now) };
        self.lines.insert(template.needs.clone(), line);
    }

    /// The needs of every line, the one with the most urgent task first.
    pub fn kinds(&self) -> Vec<Resources> {
        let mut lines: Vec<_> = self.lines.iter().collect();
        lines.sort_by_key(|(_, line)| Reverse(line.tickets.peek().copied()));
        lines.into_iter().map(|(needs, _)| needs.clone()).collect()
    }

    pub fn pop(&mut self, needs: &Resources) -> Option<Ticket> {
        let line = self.lines.get_mut(needs)?;
        let ticket = line.tickets.pop();
        if line.tickets.is_empty() {
            self.lines.remove(needs);
        }
        ticket
    }

    pub fn retain(&mut self, mut is_wanted: impl FnMut(&Ticket) -> bool) {
        self.lines.retain(|_, line| {
            line.tickets.retain(&mut is_wanted);
            !line.tickets.is_empty()
        });
    }

    pub fn len(&self) -> usize {
        self.lines.values().map(|line| line.tickets.len()).sum()
    }
}
