//! The nodes that are listed as holding an owner's results.
//!
//! Each listing is one hold. A node is listed only for a result that is still held, so nothing that has
//! been freed comes back. A dead node's holds outlast it by the slack, for the sake of those it covered.

use std::collections::VecDeque;
use std::time::Duration;

use super::Results;
use crate::context::Context;
use crate::owner::seq_map::{SeqQueue, SeqSet};
use crate::owner::timers::Timers;
use crate::timing::{DORMANCY, SLACK, SLACK_AFTER_GRACE_PERIOD};
use crate::{Holding, Map, Member, Message, NodeId, Seq, Sizes, Time, Verdict};

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Holders {
    listed: Map<NodeId, SeqSet>,
    /// The holds of dead nodes, and when each batch ends.
    lingering: Timers<SeqSet>,
    /// What silent drivers had borrowed. It is retained, and may be held again if they come back.
    /// Under this node's own name is what had been lent when it was itself declared dead, and what suspended tables need.
    dormant: Map<NodeId, Dormant>,
    /// Changes to a whole list, which [`Self::step`] makes a result at a time. The order matters: what a driver had
    /// borrowed is retained before its holds end.
    backlog: VecDeque<(Change, SeqQueue)>,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    RetainFor(NodeId),
    Release,
    Unretain,
}

/// Whether a dead node may yet want what it had borrowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Departure {
    Final,
    /// It has a driver, and was only silent.
    MayReturn {
        slack: Duration,
    },
}

impl Departure {
    /// A node of unknown kind is taken for a driver.
    pub fn of(dead: &Member) -> Self {
        match &dead.profile {
            _ if dead.verdict != Some(Verdict::Silent) => Self::Final,
            Some(profile) if !profile.has_driver => Self::Final,
            Some(profile) if profile.is_only_driver() => Self::MayReturn { slack: SLACK_AFTER_GRACE_PERIOD },
            _ => Self::MayReturn { slack: SLACK },
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Dormant {
    until: Time,
    results: SeqSet,
}

impl Holders {
    pub fn can_list(&self, seq: Seq, results: &Results) -> bool {
        results.is_held(seq) || self.is_dormant(seq)
    }

    fn is_dormant(&self, seq: Seq) -> bool {
        self.dormant.values().any(|dormant| dormant.results.contains(seq))
    }

    /// Returns whether the node is now listed.
    pub fn list(&mut self, node: NodeId, seq: Seq, results: &mut Results) -> bool {
        if !self.can_list(seq, results) {
            return false;
        }
        if self.listed.entry(node).or_default().insert(seq) {
            results.hold(seq);
        }
        let dormant = self.dormant.get_mut(&node).filter(|_| node != results.owner.node);
        if dormant.is_some_and(|dormant| dormant.results.remove(seq)) {
            results.unretain(seq);
        }
        true
    }

    pub fn unlist(&mut self, node: NodeId, seq: Seq, results: &mut Results) {
        let Some(listed) = self.listed.get_mut(&node) else { return };
        if listed.remove(seq) {
            results.release(seq);
        }
        if listed.is_empty() {
            self.listed.remove(&node);
        }
    }

    /// Strikes a dead node from every list that it is on.
    pub fn strike(&mut self, node: NodeId, departure: Departure, now: Time) {
        let Some(held) = self.listed.remove(&node) else { return };
        let slack = match departure {
            Departure::Final => SLACK,
            Departure::MayReturn { slack } => {
                self.backlog.push_back((Change::RetainFor(node), (&held).into()));
                slack
            }
        };
        self.lingering.push(now + slack, held);
    }

    /// A node's request to be listed for these is late. Whatever has been freed already stays so.
    pub fn hold_for_slack(&mut self, seqs: impl Iterator<Item = Seq>, results: &mut Results, now: Time) {
        let mut held = SeqSet::default();
        for seq in seqs {
            if results.is_held(seq) && held.insert(seq) {
                results.hold(seq);
            }
        }
        if !held.is_empty() {
            self.lingering.push(now + SLACK, held);
        }
    }

    pub fn is_listed(&self, node: NodeId, seq: Seq) -> bool {
        self.listed.get(&node).is_some_and(|held| held.contains(seq))
    }

    /// What these nodes are listed for, and what is held only for the slack.
    pub fn queue_held_by(&self, nodes: &crate::Set<NodeId>) -> Vec<SeqQueue> {
        let listed = nodes.iter().filter_map(|node| self.listed.get(node));
        listed.chain(self.lingering.iter()).map(SeqQueue::from).collect()
    }

    pub fn listed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.listed.keys().copied()
    }

    /// What is held only for the slack.
    pub fn lingering(&self) -> impl Iterator<Item = Seq> {
        self.lingering.iter().flat_map(SeqSet::iter)
    }

    pub fn retain_lingering_for(&mut self, node: NodeId) {
        self.backlog.extend(self.lingering.iter().map(|held| (Change::RetainFor(node), held.into())));
    }

    pub fn retain_for(&mut self, driver: NodeId, seq: Seq, results: &mut Results, now: Time) {
        let dormant = self.dormant.entry(driver).or_default();
        dormant.until = now + DORMANCY;
        if dormant.results.insert(seq) {
            results.retain(seq);
        }
    }

    /// A value is no longer held. If a silent driver had borrowed it, the handles inside must last as it does.
    pub fn pass_on_dormancy(&self, seq: Seq, results: &Results, cx: &mut Context) {
        for (&driver, _) in self.dormant.iter().filter(|(_, dormant)| dormant.results.contains(seq)) {
            for result in results.borrowed_within(seq) {
                cx.send(result.owner.node, Message::Retain { result, driver });
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        while let Some(held) = self.lingering.pop_due(now) {
            self.backlog.push_back((Change::Release, (&held).into()));
        }
        let over = self.dormant.extract_if(|_, dormant| dormant.until <= now || dormant.results.is_empty());
        self.backlog.extend(over.map(|(_, dormant)| (Change::Unretain, (&dormant.results).into())));
    }

    /// Returns whether there was anything to do.
    pub fn step(&mut self, results: &mut Results, now: Time) -> bool {
        let Some((change, queue)) = self.backlog.front_mut() else { return false };
        match (*change, queue.pop()) {
            (_, None) => _ = self.backlog.pop_front(),
            // The driver is back, and has been listed again.
            (Change::RetainFor(node), Some(seq))
                if node != results.owner.node && self.is_listed(node, seq) => {}
            (Change::RetainFor(node), Some(seq)) => self.retain_for(node, seq, results, now),
            (Change::Release, Some(seq)) => results.release(seq),
            (Change::Unretain, Some(seq)) => results.unretain(seq),
        }
        true
    }

    pub fn of(&self, seq: Seq) -> Holding {
        let listed = self.listed.iter().filter(|(_, held)| held.contains(seq));
        let dormant = self.dormant.iter().filter(|(_, dormant)| dormant.results.contains(seq));
        Holding {
            listed: listed.map(|(&node, _)| node).collect(),
            lingering: self.lingering.iter().filter(|held| held.contains(seq)).count() as u32,
            dormant: dormant.map(|(&node, _)| node).collect(),
            ..Holding::default()
        }
    }

    pub fn sizes(&self) -> Sizes {
        vec![("holders", self.listed.len() + self.lingering.len() + self.dormant.len() + self.backlog.len())]
    }
}
