//! What other nodes have last said of the [hints](Hint) that workers here ask for.
//!
//! A worker is answered at once with what is known, and its question only makes this node ask for a newer answer.
//! So no task waits for a node that may be silent, and no lost message matters.

use std::time::Duration;

use super::Node;
use crate::{Hint, HintMessage, Map, Message, NodeId, ProcessId, Reply, RequestId, Time};

/// An older answer counts as "no".
const LIFETIME: Duration = Duration::from_secs(20);

/// Thousands of nodes may ask one driver, so they ask less often while its backlog is long.
const PAUSE_MS: std::ops::RangeInclusive<usize> = 20..=2_000;

/// A full table starts again, which only delays some answers.
const CAPACITY: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct Hints(Map<Hint, Known>);

#[derive(Clone, Copy, Debug, Default)]
struct Known {
    true_until: Time,
    ask_from: Time,
}

impl Node {
    pub(super) fn on_hint_wanted(&mut self, process: ProcessId, request: RequestId, hint: Hint) {
        let (Hints(table), cx, node) = (&mut self.hints, &mut self.services.cx, hint.node());
        if table.len() >= CAPACITY {
            table.clear();
        }
        let known = table.entry(hint).or_default();
        let is_alive = node == cx.me.node || cx.roster.peer(node).is_some();
        if is_alive && cx.now >= known.ask_from {
            known.ask_from = cx.now + Duration::from_millis(*PAUSE_MS.end() as u64);
            cx.send(node, Message::Hint(HintMessage::Ask(hint)));
        }
        let is_true = if is_alive { cx.now < known.true_until } else { matches!(hint, Hint::IsFreed(_)) };
        cx.reply(process, Reply::Waited { request, ready: if is_true { vec![0] } else { Vec::new() } });
    }

    pub(super) fn on_hint_message(&mut self, from: NodeId, message: HintMessage) {
        match message {
            HintMessage::Ask(hint) => {
                let (is_true, pause_ms) = match hint {
                    Hint::HasNoBacklog(_) => {
                        let backlog: usize = self.services.placement.policy.waiting().map(|it| it.1).sum();
                        (backlog == 0, backlog)
                    }
                    Hint::IsFreed(result) => {
                        (self.owners.get(result.owner).is_none_or(|owner| !owner.is_held(result.seq)), 1_000)
                    }
                };
                let pause_ms = pause_ms.clamp(*PAUSE_MS.start(), *PAUSE_MS.end()) as u16;
                self.services.cx.send(from, Message::Hint(HintMessage::Answer { hint, is_true, pause_ms }));
            }
            HintMessage::Answer { hint, is_true, pause_ms } => {
                let now = self.services.cx.now;
                if let Some(known) = self.hints.0.get_mut(&hint).filter(|_| hint.node() == from) {
                    known.true_until = if is_true { now + LIFETIME } else { now };
                    known.ask_from = now + Duration::from_millis(pause_ms.into());
                }
            }
        }
    }
}
