//! The tasks of this node's owners that have all their inputs, and wait for room on some node.
//!
//! Tasks with the same needs wait in one line, so one that cannot be placed blocks no other kind. The
//! most senior goes first, which finishes chains before it starts new ones. But when a line is running
//! out, its long chains go first, so that the job does not end with one of them running alone.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use crate::{Map, ProcessId, Rank, Resources, Seq, Template, Time};

/// Chains that differ by less keep their order. A tree's branches are all shorter, so it stays depth first.
const LINKS_THAT_MATTER: usize = 10;

/// The greatest goes first. It may be stale: its owner checks when it comes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub rank: Rank,
    /// How long a chain it heads, coarsely. Zero until it has been measured.
    pub length: u8,
    pub seniority: Reverse<Seq>,
    pub task: Reverse<Seq>,
    pub owner: ProcessId,
    pub is_measured: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Ready {
    pub lines: Map<Resources, Line>,
}

#[derive(Clone, Debug)]
pub(super) struct Line {
    pub tickets: BinaryHeap<Ticket>,
    /// That of its first task, and then of the one most lately placed, which stands for the line.
    pub template: Arc<Template>,
    /// Since when no node could run these tasks. `None` once the driver has been warned.
    pub unplaceable_since: Option<Time>,
    /// Since it was last reordered: one up for each task that has left, and two down for each that has joined.
    /// So it grows only while the line is running out.
    outflow: usize,
}

impl Ready {
    pub fn push(&mut self, ticket: Ticket, template: &Arc<Template>, now: Time) {
        if let Some(line) = self.lines.get_mut(&template.needs) {
            line.outflow = line.outflow.saturating_sub(2);
            return line.tickets.push(ticket);
        }
        let line = Line {
            tickets: [ticket].into(),
            template: template.clone(),
            unplaceable_since: Some(now),
            outflow: 0,
        };
        self.lines.insert(template.needs.clone(), line);
    }

    /// The needs of the lines that `can_move`, the one with the most urgent task first.
    pub fn kinds(&self, can_move: impl Fn(&Template) -> bool) -> Vec<Resources> {
        let mut lines: Vec<_> = self.lines.iter().filter(|(_, line)| can_move(&line.template)).collect();
        lines.sort_by_key(|(_, line)| Reverse(line.tickets.peek().copied()));
        lines.into_iter().map(|(needs, _)| needs.clone()).collect()
    }

    pub fn pop(&mut self, needs: &Resources) -> Option<Ticket> {
        let line = self.lines.get_mut(needs)?;
        let ticket = line.tickets.pop();
        line.outflow += 1;
        if line.tickets.is_empty() {
            self.lines.remove(needs);
        }
        ticket
    }

    /// Measures the chains in each line that is running out and has no more than `last` left.
    pub fn put_long_chains_first(&mut self, last: usize, mut links: impl FnMut(&Ticket) -> usize) {
        for line in self.lines.values_mut() {
            if line.tickets.len() > last || line.outflow <= line.tickets.len() / 32 {
                continue;
            }
            line.outflow = 0;
            let mut tickets = std::mem::take(&mut line.tickets).into_vec();
            for ticket in tickets.iter_mut().filter(|ticket| !ticket.is_measured) {
                ticket.length = u8::try_from(links(ticket) / LINKS_THAT_MATTER).unwrap_or(u8::MAX);
                ticket.is_measured = true;
            }
            line.tickets = tickets.into();
        }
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
