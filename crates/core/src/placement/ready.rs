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
    pub fn kinds(&self, can_move: impl Fn(&Line) -> bool) -> Vec<Resources> {
        let mut lines: Vec<_> = self.lines.iter().filter(|(_, line)| can_move(line)).collect();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UNIT;
    use crate::fixtures::{at_ms, template};

    fn push(ready: &mut Ready, task: u64, depth: u16, cpus: u64) {
        let ticket = Ticket {
            rank: Rank { depth, rebuild: false },
            length: 0,
            seniority: Reverse(Seq(task)),
            task: Reverse(Seq(task)),
            owner: ProcessId::DRIVER,
            is_measured: false,
        };
        ready.push(ticket, &template(1, UNIT, Resources::cpus(cpus)), at_ms(0));
    }

    fn drain(ready: &mut Ready) -> Vec<u64> {
        std::iter::from_fn(|| ready.pop(&Resources::cpus(1))).map(|ticket| ticket.task.0.0).collect()
    }

    /// The order of tasks 1 to 3, if the last heads a chain this long and lines of `last` are reordered.
    fn order_with_chain(links: usize, last: usize) -> Vec<u64> {
        let mut ready = Ready::default();
        (0..4).for_each(|task| push(&mut ready, task, 0, 1));
        ready.pop(&Resources::cpus(1));
        ready.put_long_chains_first(last, |ticket| if ticket.task.0 == Seq(3) { links } else { 0 });
        drain(&mut ready)
    }

    #[test]
    fn the_deepest_goes_first_and_then_the_most_senior() {
        let mut ready = Ready::default();
        for (task, depth) in [(2, 0), (3, 1), (1, 0)] {
            push(&mut ready, task, depth, 1);
        }
        assert_eq!(drain(&mut ready), [3, 1, 2]);
        assert!(ready.lines.is_empty());
    }

    #[test]
    fn the_kind_with_the_most_urgent_task_comes_first() {
        let mut ready = Ready::default();
        push(&mut ready, 1, 0, 1);
        push(&mut ready, 2, 1, 8);
        assert_eq!(ready.kinds(|_| true), [Resources::cpus(8), Resources::cpus(1)]);
    }

    #[test]
    fn only_a_long_chain_in_a_line_that_is_running_out_goes_ahead() {
        assert_eq!(order_with_chain(LINKS_THAT_MATTER, 3), [3, 1, 2]);
        assert_eq!(order_with_chain(LINKS_THAT_MATTER - 1, 3), [1, 2, 3]);
        assert_eq!(order_with_chain(LINKS_THAT_MATTER, 2), [1, 2, 3]);
    }
}
