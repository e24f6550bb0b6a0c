//! The head, with the CPU that it takes. It does one thing at a time, so messages wait while it is busy.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tenure_core::{
    FromHead, Head, HeadConfig, HeadEffect, HeadEvent, Member, NodeId, Origin, RosterRecord, TermId, Time,
    ToHead, timing, work,
};

use crate::costs::HeadCosts;

pub struct HeadMachine {
    pub core: Head,
    pub term: u32,
    pub is_stopped: bool,
    pub next_poll: Time,
    pub busy_until: Time,
    pub inbox: Vec<HeadEvent>,
    /// The roster, as it has been saved.
    pub folder: BTreeMap<NodeId, Member>,
    /// When it will have done the handshakes of all who have called. They have threads of their own.
    pub handshakes_done_at: Time,
}

#[derive(Debug, Default)]
pub struct HeadWork {
    pub messages: u64,
    /// The lines of the roster that it has sent or received.
    pub lines: u64,
    pub visits: u64,
    /// What it has been charged for those.
    pub charged: Duration,
    pub longest_turn: Duration,
    /// How long its core really ran on this machine. No test depends on that.
    pub measured: Duration,
}

impl HeadMachine {
    pub fn new() -> Self {
        let (is_stopped, next_poll, busy_until, inbox, folder, handshakes_done_at) = Default::default();
        let core = start(Origin::Founder, 1, Time::default());
        Self { core, term: 1, is_stopped, next_poll, busy_until, inbox, folder, handshakes_done_at }
    }

    pub fn replace(&mut self, now: Time) {
        let saved = self.folder.values().cloned().map(RosterRecord::Line).collect();
        (self.term, self.is_stopped) = (self.term + 1, false);
        self.core = start(Origin::Successor(saved), self.term, now);
        self.inbox.clear();
    }

    /// The effects take place at `busy_until`.
    pub fn turn(&mut self, costs: HeadCosts, tally: &mut HeadWork, now: Time) -> Vec<HeadEffect> {
        let (mut messages, mut lines, mut effects) = (self.inbox.len(), 0, Vec::new());
        let began = Instant::now();
        let visits = work::count_visits(|| {
            for event in self.inbox.drain(..) {
                if let HeadEvent::Received(_, ToHead::Hello(hello)) = &event {
                    lines += hello.known.len();
                }
                self.core.handle(now, event);
            }
            self.next_poll = self.core.poll(now, &mut effects).max(now);
        });
        tally.measured += began.elapsed();
        for effect in &effects {
            match effect {
                HeadEffect::Send(_, FromHead::Update(update)) => lines += update.lines.len(),
                HeadEffect::Send(_, FromHead::Relay(it) | FromHead::Sponsor(it)) => {
                    lines += it.update.lines.len()
                }
                HeadEffect::Save(saved) => {
                    self.folder.extend(saved.iter().map(|it| (it.peer.incarnation.node, it.clone())))
                }
                _ => {}
            }
            messages += usize::from(matches!(effect, HeadEffect::Send(..)));
        }
        let charge =
            costs.message * messages as u32 + costs.line * lines as u32 + costs.visit * visits as u32;
        self.busy_until = now + charge.max(costs.shortest_turn);
        (tally.messages, tally.lines) = (tally.messages + messages as u64, tally.lines + lines as u64);
        (tally.visits, tally.charged) = (tally.visits + visits, tally.charged + charge);
        tally.longest_turn = tally.longest_turn.max(charge);
        effects
    }
}

fn start(origin: Origin, term: u32, now: Time) -> Head {
    Head::new(
        HeadConfig {
            origin,
            term: TermId(term),
            host: [127, 0, 0, 1].into(),
            remembrance: timing::REMEMBRANCE,
        },
        now,
    )
}
