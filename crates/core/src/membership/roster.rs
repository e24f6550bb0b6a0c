//! The latest that is known of every node.
//!
//! A line only ever advances: alive, dead, alive as a later incarnation. So rosters can be merged in any
//! order, and nobody's old news can revive a dead incarnation. Nor can it once the verdict is forgotten,
//! since that happens only below the [`Horizon`], where whoever is not listed as alive is dead.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use super::changelog::{Changelog, Position};
use crate::{Horizon, Incarnation, Member, NodeId, NodeMap, Peer, Profile, RosterRecord, Verdict};

/// The profiles of this many forgotten nodes are kept, in case they were only silent.
const FORGOTTEN_LIMIT: usize = 4096;

/// A node asks every runner about a loss only if there are no more than this. Each job that lost a task would do the same, so
/// in a larger fleet the connections would number nodes times jobs.
const MOST_RUNNERS_SWEPT: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Roster {
    members: NodeMap<Member>,
    /// Those of them that have a verdict. Every source of every input is looked up here, and it is nearly always small.
    dead: BTreeSet<NodeId>,
    /// The live members that have no profile yet.
    unconfirmed: BTreeSet<NodeId>,
    /// The live members that are not in their first incarnation.
    rejoined: Changelog,
    /// The dead that `forget` has passed over once.
    long_dead: BTreeSet<NodeId>,
    /// The latest of the forgotten that may yet join again, oldest first.
    forgotten: VecDeque<(NodeId, Option<Arc<Profile>>)>,
    horizon: Horizon,
    has_sites: bool,
    /// How many live members may run tasks.
    runners: usize,
}

/// What a line of news changed.
#[derive(Debug)]
pub(crate) struct Change {
    /// The incarnation that was alive, or might have been, until now.
    pub died: Option<Member>,
    /// Whether an incarnation is alive that was not before.
    pub joined: bool,
}

/// One whose profile is not known yet may.
pub(crate) fn may_run_tasks(member: &Member) -> bool {
    member.profile.as_ref().is_none_or(|it| it.resources.runs_tasks())
}

fn is_live_runner(member: &Member) -> bool {
    member.verdict.is_none() && may_run_tasks(member)
}

impl Roster {
    /// `on_change` is given each line as it stands after a record has changed it.
    pub fn restore(records: Vec<RosterRecord>, mut on_change: impl FnMut(&Member)) -> Self {
        let (mut roster, mut horizon) = (Self::default(), Horizon::default());
        for record in records {
            match record {
                RosterRecord::Line(line) if line.check_limits().is_ok() => {
                    let node = line.peer.incarnation.node;
                    if roster.merge(line).is_some() {
                        on_change(&roster.members[&node]);
                    }
                }
                RosterRecord::Horizon(saved) if saved.check_limits().is_ok() => _ = horizon.raise(&saved),
                // Release 0.1.0 saved whatever a member said.
                RosterRecord::Line(_) | RosterRecord::Horizon(_) | RosterRecord::Name(..) => {}
            }
        }
        Self { horizon, ..roster }
    }

    /// The horizon is last, since it would condemn any live line that was lost after it.
    pub fn records(&self) -> Vec<RosterRecord> {
        self.members()
            .cloned()
            .map(RosterRecord::Line)
            .chain([RosterRecord::Horizon(self.horizon.clone())])
            .collect()
    }

    /// `None` if it was no news.
    pub fn merge(&mut self, mut news: Member) -> Option<Change> {
        let node = news.peer.incarnation.node;
        if self.is_past(news.peer.incarnation) {
            news.verdict.get_or_insert(Verdict::Silent);
        }
        let known = self.members.get(&node);
        if known.is_some_and(|known| progress(known) >= progress(&news)) {
            return None;
        }
        // The head has to guess the term of a node that it declares dead without ever having heard from it.
        if let Some(known) = known.filter(|known| known.recency().number == news.recency().number) {
            news.peer.incarnation = known.peer.incarnation;
        }
        news.profile = news.profile.or_else(|| known?.profile.clone());
        let is_same_life = known.is_some_and(|known| known.peer.incarnation == news.peer.incarnation);
        let died = match known {
            Some(known) if known.verdict.is_some() => None,
            Some(_) if !is_same_life => self.implied_verdict(news.peer.incarnation),
            _ => news.verdict.map(|_| news.clone()),
        };
        let joined = news.verdict.is_none() && !is_same_life;
        if news.verdict.is_none() && news.profile.is_none() {
            self.unconfirmed.insert(node);
        } else {
            self.unconfirmed.remove(&node);
        }
        if news.verdict.is_some() || news.peer.incarnation.is_first() {
            self.rejoined.remove(node);
        } else if joined {
            self.rejoined.record(node);
        }
        self.has_sites |= news.profile.as_ref().is_some_and(|it| !it.site.is_empty());
        self.long_dead.remove(&node);
        if news.verdict.is_some() {
            self.dead.insert(node);
        } else {
            self.dead.remove(&node);
        }
        self.runners += usize::from(is_live_runner(&news));
        self.runners -= usize::from(self.members.insert(node, news).as_ref().is_some_and(is_live_runner));
        Some(Change { died, joined })
    }

    /// The verdict that there must have been, if this incarnation is later than one believed alive. Only a
    /// silent node lives to have a later one.
    pub fn implied_verdict(&self, later: Incarnation) -> Option<Member> {
        let earlier = self
            .get(later.node)
            .filter(|it| it.verdict.is_none() && it.peer.incarnation.number < later.number)?;
        Some(Member { verdict: Some(Verdict::Silent), ..earlier.clone() })
    }

    pub fn horizon(&self) -> &Horizon {
        &self.horizon
    }

    /// Every live incarnation below it must have been merged. Returns whether it is higher.
    pub fn raise(&mut self, horizon: &Horizon) -> bool {
        self.horizon.raise(horizon)
    }

    /// A higher one that covers every verdict, if there are any.
    pub fn horizon_beyond_the_dead(&self) -> Option<Horizon> {
        self.dead().map(|incarnation| self.horizon.beyond(incarnation)).reduce(|mut all, one| {
            all.raise(&one);
            all
        })
    }

    /// Drops the verdicts that the horizon covers and that were here the last time too, and returns their nodes.
    pub fn forget(&mut self, is_needed: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let mut forgotten = Vec::new();
        let covered: Vec<_> = self.dead().filter(|&incarnation| self.horizon.covers(incarnation)).collect();
        for Incarnation { node, .. } in covered {
            if !self.long_dead.insert(node) && !is_needed(node) {
                self.long_dead.remove(&node);
                self.dead.remove(&node);
                let dead = self.members.remove(&node).expect("it is among the dead");
                if dead.verdict == Some(Verdict::Silent) {
                    self.forgotten.push_back((node, dead.profile));
                }
                forgotten.push(node);
            }
        }
        self.forgotten.drain(..self.forgotten.len().saturating_sub(FORGOTTEN_LIMIT));
        forgotten
    }

    /// Whether this roster once had a verdict of silence on the node, as far back as it remembers.
    pub fn was_silent(&self, node: NodeId) -> bool {
        self.forgotten.iter().any(|(it, _)| *it == node)
    }

    /// What a node could run before it was forgotten. If it joins again, there may be no head to say so.
    pub fn former_profile(&self, node: NodeId) -> Option<Arc<Profile>> {
        self.forgotten.iter().rev().filter(|(it, _)| *it == node).find_map(|(_, profile)| profile.clone())
    }

    /// Whether the horizon says that it is dead.
    pub fn is_past(&self, incarnation: Incarnation) -> bool {
        self.horizon.covers(incarnation)
            && self.peer(incarnation.node).is_none_or(|peer| peer.incarnation != incarnation)
    }

    /// Whether it is known to be dead, though a later incarnation may be alive.
    pub fn has_ended(&self, incarnation: Incarnation) -> bool {
        let alive = crate::Recency { number: incarnation.number, is_dead: false };
        self.is_past(incarnation) || self.get(incarnation.node).is_some_and(|line| line.recency() > alive)
    }

    pub fn has_forgotten(&self, incarnation: Incarnation) -> bool {
        self.horizon.covers(incarnation) && self.get(incarnation.node).is_none()
    }

    pub fn get(&self, node: NodeId) -> Option<&Member> {
        self.members.get(&node)
    }

    /// It is empty if the node has named none, or is not known.
    pub fn site_of(&self, node: NodeId) -> Arc<str> {
        self.get(node).and_then(|line| line.profile.as_ref()).map(|it| it.site.clone()).unwrap_or_default()
    }

    /// Whether any member has ever named its site.
    pub fn has_sites(&self) -> bool {
        self.has_sites
    }

    /// The live incarnation, if one is known.
    pub fn peer(&self, node: NodeId) -> Option<Peer> {
        self.get(node).filter(|member| member.verdict.is_none()).map(|member| member.peer)
    }

    pub fn is_alive(&self, incarnation: Incarnation) -> bool {
        self.peer(incarnation.node).is_some_and(|peer| peer.incarnation == incarnation)
    }

    /// A node that is not known is not dead.
    pub fn is_dead(&self, node: NodeId) -> bool {
        self.dead.contains(&node)
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub fn live_runners(&self) -> impl Iterator<Item = NodeId> {
        self.members().filter(|it| is_live_runner(it)).map(|it| it.peer.incarnation.node)
    }

    pub fn is_too_large_to_sweep(&self) -> bool {
        self.runners > MOST_RUNNERS_SWEPT
    }

    pub fn live_peers(&self) -> impl Iterator<Item = Peer> {
        self.members().filter(|member| member.verdict.is_none()).map(|member| member.peer)
    }

    /// Those that have rejoined since `position`, which is moved past them.
    pub fn take_rejoined(&self, position: &mut Position) -> impl Iterator<Item = Peer> {
        let since = std::mem::replace(position, self.rejoined.end());
        self.rejoined.since(since).filter_map(|node| self.peer(node))
    }

    pub fn has_rejoined_members(&self) -> bool {
        self.rejoined.since(Position::default()).next().is_some()
    }

    /// All the live members that have no profile, beginning after this node.
    pub fn unconfirmed_after(&self, last: NodeId) -> impl Iterator<Item = NodeId> {
        let later = self.unconfirmed.range((Bound::Excluded(last), Bound::Unbounded));
        later.chain(self.unconfirmed.range(..=last)).copied()
    }

    fn dead(&self) -> impl Iterator<Item = Incarnation> {
        self.dead.iter().map(|node| self.members[node].peer.incarnation)
    }
}

/// Of two lines that are as recent as each other, the one with a profile says more.
fn progress(member: &Member) -> impl Ord {
    (member.recency(), member.profile.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn life(number: u32) -> Incarnation {
        Incarnation { number, ..Incarnation::unassigned(NODE) }
    }

    fn alive(number: u32) -> Member {
        let peer = Peer { incarnation: life(number), address: ([127, 0, 0, 1], 1).into() };
        Member { peer, profile: None, verdict: None }
    }

    fn dead(number: u32) -> Member {
        Member { verdict: Some(Verdict::Silent), ..alive(number) }
    }

    fn roster_of(lines: impl IntoIterator<Item = Member>) -> Roster {
        Roster::restore(lines.into_iter().map(RosterRecord::Line).collect(), |_| {})
    }

    #[test]
    fn news_gives_the_same_roster_in_any_order() {
        let news = [alive(0), dead(0), alive(1)];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let roster = roster_of(order.map(|index| news[index].clone()));
            assert_eq!(roster.get(NODE), Some(&alive(1)), "{order:?}");
        }
    }

    #[test]
    fn old_news_does_not_revive_the_dead() {
        let mut roster = roster_of([dead(0)]);
        assert!(roster.merge(alive(0)).is_none());
        assert!(roster.is_dead(NODE));
    }

    #[test]
    fn a_later_incarnation_proves_the_verdict_on_the_earlier() {
        let change = roster_of([alive(0)]).merge(alive(1)).unwrap();
        assert_eq!(change.died, Some(dead(0)));
        assert!(change.joined);
    }

    #[test]
    fn a_forgotten_incarnation_stays_dead() {
        let mut roster = roster_of([dead(0)]);
        roster.raise(&roster.horizon_beyond_the_dead().unwrap());
        roster.forget(|_| false);
        assert!(!roster.has_forgotten(life(0)), "a verdict outlasts the first forgetting");
        roster.forget(|_| false);
        assert!(roster.has_forgotten(life(0)));

        roster.merge(alive(0));
        assert!(roster.is_dead(NODE));
    }

    #[test]
    fn the_living_outlast_the_horizon_and_a_restart() {
        let mut roster = roster_of([alive(0)]);
        roster.raise(&Horizon::default().beyond(life(0)));
        let restored = Roster::restore(roster.records().into_iter().rev().collect(), |_| {});
        assert_eq!(restored.horizon(), roster.horizon());
        assert!(!restored.is_past(life(0)));
    }
}
