//! Whether the outages that have hit one task are its own doing.
//!
//! A *strike* is an outage of a node that had an attempt of the task. The first proves nothing, since all of that node's
//! tasks get one. So the later attempts are [supervised](Supervision): each counts only if it began on a node that was
//! answering, and its length is known. If such strikes are unlikely to be chance, the next attempts are isolated,
//! which tells the task from its neighbours. If one of those is struck too, the task is held back, to see whether nodes
//! go on failing without it. It fails only if they do not, and then another isolated attempt is struck.
//!
//! Only the nodes that could run the task are evidence. One that was only cut off is no strike, and nor is one that recovers,
//! unless the attempt then fails. And if a task is struck, the cause may be one that it
//! submitted, so each that it submits from then on *inherits* a first strike.
//!
//! `journal/poison-tasks.md` has the reasons for the numbers.

use std::time::Duration;

use super::outages::{Outage, OutageId, Outages};
use crate::timing::{PING_AFTER, PRESUME_LOST_AFTER};
use crate::{AttemptId, NodeId, Resources, Supervision, Time};

/// No task fails with fewer strikes than this, of which so many must be of isolated attempts.
const FEWEST: usize = 4;
const FEWEST_ISOLATED: usize = 2;
const MOST_REMEMBERED: usize = 16;

/// Whoever kills nodes, such as an operator or a reclaimer of spot machines, may go for the busy ones, so strikes are not
/// independent. A task that has always run for a while first gets this many, as long as more nodes are left than it has cost.
const FEWEST_IF_SLOW: usize = 8;

/// A slow task that has its nodes to itself leaves too little time without it for any chance to become small. So this many
/// strikes are enough while no other node fails. It also bounds the cuts that are excused, since a task can cause those.
const ENOUGH: usize = 12;

/// The chance of bad luck at which a task is isolated, and at which it fails, if no other node has failed lately. Each
/// other outage lowers them, since it gives more tasks the chance to be unlucky.
const ISOLATE_AT: f64 = 0.25;
const FAIL_AT: f64 = 2e-4;
const ALWAYS_FAIL_AT: f64 = 1e-9;
const LATELY: Duration = Duration::from_secs(120);

/// Added to the running time that has been observed, or nothing could be concluded on a cluster of one or two nodes.
const PRIOR_NODE_SECONDS: f64 = 20.0;

/// An attempt that is struck sooner than this after its function was called is isolated next time, whatever the background rate. That is cheap, and
/// the background may consist of other such tasks.
const SUDDEN: Duration = Duration::from_secs(1);
/// Times are not known more finely than this.
const SHORTEST: Duration = Duration::from_millis(50);

/// How long a task is held back after an isolated attempt is first struck. Each further strike doubles it.
const FIRST_HOLD: std::ops::RangeInclusive<Duration> = Duration::from_secs(3)..=Duration::from_secs(20);
const LONGEST_HOLD: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(crate) struct Strikes {
    /// In the order of their outages. An attempt has one at most.
    all: Vec<Strike>,
    /// The nodes that failed under its ancestors, if it has inherited a strike.
    inherited: Vec<NodeId>,
    /// When it stops keeping away from its ancestors' nodes, once it has been ready since its last strike.
    pub apart_until: Option<Time>,
    excused: usize,
    fit: Fit,
}

/// Which nodes could run the task. That others are calm, or are not, says nothing about it.
#[derive(Clone, Debug, Default)]
struct Fit {
    needs: Resources,
    unfit_share: f64,
    answering: usize,
    /// The most that have been live at once, and on different machines.
    most_nodes: usize,
    /// When none of them was last seen to be answering.
    all_down_at: Time,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Strike {
    pub outage: OutageId,
    pub node: NodeId,
    /// `None` if it is inherited.
    pub attempt: Option<AttemptId>,
    /// `None` while the attempt is outstanding.
    pub has_failed: Option<bool>,
    /// The longest that the attempt can have run. `None` unless it was supervised.
    pub length: Option<Duration>,
    /// How much of that passed before its function was called. It could be struck by chance meanwhile, so chances include it.
    pub start_up: Duration,
    pub was_isolated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Ruling {
    Run(Supervision),
    /// Ask again soon.
    HoldBack,
    /// It has brought these nodes down.
    Fail(Vec<NodeId>),
}

impl Strike {
    pub fn new(outage: OutageId, node: NodeId, attempt: Option<AttemptId>) -> Self {
        Self {
            outage,
            node,
            attempt,
            has_failed: None,
            length: None,
            start_up: Duration::ZERO,
            was_isolated: false,
        }
    }

    /// A node that is back at once has only had its connection reset. But that is not certain for a moment, since a dead
    /// node's last messages can come after the reset.
    fn stands(&self, outage: &Outage, now: Time) -> bool {
        outage.recovered_at.is_none_or(|back| {
            self.has_failed != Some(false) && (back - outage.at >= PING_AFTER || now - back < PING_AFTER)
        })
    }

    /// Whether it may yet turn out that the node only had its connection reset.
    fn may_be_reset(&self, outages: &Outages, now: Time) -> bool {
        let outage = outage_of(self, outages);
        !outage.is_confirmed && outage.recovered_at.unwrap_or(now) - outage.at < PING_AFTER
    }

    fn is_confirmed(&self, outages: &Outages) -> bool {
        outage_of(self, outages).is_confirmed || self.has_failed == Some(true)
    }

    fn length(&self) -> Duration {
        self.length.unwrap_or(SUDDEN).max(SHORTEST)
    }

    fn is_sudden(&self) -> bool {
        self.length().saturating_sub(self.start_up) < SUDDEN
    }
}

impl Strikes {
    /// `None` unless nodes have failed under the task's ancestors.
    pub fn inherit(lost_nodes: &[NodeId], outages: &mut Outages, now: Time) -> Option<Self> {
        let &node = lost_nodes.last()?;
        let strike = Strike::new(outages.on_reported(node, now), node, None);
        Some(Self { all: vec![strike], inherited: lost_nodes.into(), ..Self::default() })
    }

    pub fn add(&mut self, strike: Strike) {
        if self.all.iter().all(|it| it.outage != strike.outage) {
            self.all.retain(|it| it.attempt != strike.attempt);
            self.all.push(strike);
            self.all.sort_by_key(|it| (it.attempt.is_some(), it.outage));
            self.all.drain(..self.all.len().saturating_sub(MOST_REMEMBERED));
            self.apart_until = None;
        }
    }

    pub fn on_ended(&mut self, attempt: AttemptId, has_failed: bool) {
        if let Some(strike) = self.all.iter_mut().find(|it| it.attempt == Some(attempt)) {
            strike.has_failed = Some(has_failed);
        }
    }

    /// One strike is not weighed, and every task of a dead node has one.
    pub fn is_supervised(&self) -> bool {
        self.all.len() > 1
    }

    pub fn has_own(&self) -> bool {
        self.all.last().is_some_and(|last| last.attempt.is_some())
    }

    /// The nodes that failed under its ancestors, unless it has a strike of its own.
    pub fn only_inherited(&self) -> Option<&[NodeId]> {
        (!self.has_own()).then_some(&self.inherited)
    }

    /// The nodes that the tasks which it submits should inherit. If it is struck again and again, there is no room to keep
    /// those tasks apart from it. They then inherit nothing, or their outages would be its excuse for ever.
    pub fn to_pass_on(&self) -> Vec<NodeId> {
        if self.all.len() < FEWEST - 1 { self.nodes() } else { Vec::new() }
    }

    /// Those that its ancestors lost come first.
    fn nodes(&self) -> Vec<NodeId> {
        let own = self.all.iter().filter(|it| it.attempt.is_some()).map(|it| it.node);
        self.inherited.iter().copied().chain(own).collect()
    }

    /// Whether the next ruling may be to hold the task back or to fail it.
    pub fn call_for_hold(&self) -> bool {
        self.all.len() >= FEWEST - 1 && self.all.last().is_some_and(|last| last.was_isolated)
    }

    /// Of `live` nodes, `fitting` could run a task with these needs, and `answering` of those are no suspects. With `has_double`,
    /// two of them may be one machine.
    pub fn set_fit(
        &mut self,
        needs: &Resources,
        (fitting, answering): (usize, usize),
        live: usize,
        has_double: bool,
        now: Time,
    ) {
        let unfit_share = (live - fitting) as f64 / live.max(1) as f64;
        self.fit = Fit {
            needs: needs.clone(),
            unfit_share,
            answering,
            most_nodes: self.fit.most_nodes.max(answering).max(fitting.saturating_sub(has_double.into())),
            all_down_at: if answering == 0 { now } else { self.fit.all_down_at },
        };
    }

    /// `None` if all of their outages have been withdrawn.
    pub fn rule(&mut self, outages: &mut Outages, now: Time) -> Option<Ruling> {
        self.all.retain(|strike| outages.get(strike.outage).is_some_and(|it| strike.stands(it, now)));
        self.drop_excused(outages);
        if !self.has_own() {
            return self.all.first().map(|_| Ruling::Run(Supervision::Confirmed));
        }
        // Thousands of tasks may have inherited one strike, so it says too little unless the cluster is otherwise calm.
        if !self.inherited.is_empty() && self.count_other_outages(outages) > 0.0 {
            self.all.retain(|strike| strike.attempt.is_some());
            self.inherited.clear();
        }
        let last = outage_of(self.all.last()?, outages).at;
        let other_outages = self.count_other_outages(outages);
        if self.call_for_hold() {
            let are_confirmed = self.all.iter().all(|strike| strike.is_confirmed(outages));
            let limit = (FAIL_AT / (1.0 + other_outages).powi(FEWEST as i32)).max(ALWAYS_FAIL_AT);
            let is_sudden = self.all[1..].iter().all(Strike::is_sudden);
            // If one node alone fits the task, its outages may as well be that machine's own fault. A task
            // that is to blame for them all would bring it down at once, and in the same way each time.
            let has_pattern = is_sudden && self.are_alike(outages);
            let may_be_the_machine = self.fit.most_nodes <= 1 && !has_pattern && other_outages == 0.0;
            // One strike that comes just after a long start-up is no pattern, so that costs a task none of its nodes.
            let can_spare_more = self.all.len() < FEWEST_IF_SLOW.min(self.fit.answering)
                && !is_sudden
                && self.all[1..].iter().all(|strike| strike.length() >= SUDDEN);
            let is_decisive =
                |at| !may_be_the_machine && !can_spare_more && self.least_chance(outages, at) <= limit;
            let are_enough = self.all.len() >= ENOUGH && other_outages == 0.0;
            if now - last >= SUDDEN && are_confirmed && (are_enough || is_decisive(now)) {
                self.all.iter().for_each(|strike| outages.explain(strike.outage));
                return Some(Ruling::Fail(self.nodes()));
            }
            // A calm that follows a storm says little, so a task that was struck in one gets another attempt.
            let may_become_decisive = (other_outages == 0.0
                || (is_sudden && !self.has_storm_ended(outages, now)))
                && now - last < LONGEST_HOLD
                && is_decisive(last + LONGEST_HOLD);
            // A hold shows whether nodes fail without the task only while some node is up.
            let held_since = if now - last < LONGEST_HOLD { last.max(self.fit.all_down_at) } else { last };
            if now - held_since < self.shortest_hold() || may_become_decisive {
                return Some(Ruling::HoldBack);
            }
        }
        let supervised = &self.all[1..];
        let is_suspicious = supervised.last().is_some_and(|last| {
            // Each strike gives bad luck another chance to look like guilt.
            let limit = ISOLATE_AT / (supervised.len() as f64 * (1.0 + other_outages));
            // Once old strikes are being dropped the chance falls no further, and it includes any wait for a CPU.
            let is_saturated = self.all.len() == MOST_REMEMBERED
                || (self.all.len() >= ENOUGH - FEWEST_ISOLATED && other_outages == 0.0);
            last.is_sudden() || is_saturated || self.chance(&self.all, outages, now) <= limit
        });
        // An isolation closes a node for long, so it does not begin on a strike that is about to be withdrawn.
        if is_suspicious && self.all.iter().any(|strike| strike.may_be_reset(outages, now)) {
            return Some(Ruling::HoldBack);
        }
        Some(Ruling::Run(match supervised.iter().map(Strike::length).max() {
            Some(longest) if is_suspicious => Supervision::isolated(longest),
            _ => Supervision::Confirmed,
        }))
    }

    /// False if one of the nodes fell silent, and another's process was plainly gone.
    fn are_alike(&self, outages: &Outages) -> bool {
        let mut verdicts = self.all.iter().filter_map(|strike| outage_of(strike, outages).verdict);
        verdicts.next().is_none_or(|first| verdicts.all(|it| it == first))
    }

    fn drop_excused(&mut self, outages: &Outages) {
        self.all.retain(|strike| {
            let is_dropped = outage_of(strike, outages).is_excused && self.excused < ENOUGH;
            self.excused += usize::from(is_dropped);
            !is_dropped
        });
    }

    /// Long enough for nodes that are failing at random to fail again, or for a burst of failures to end.
    fn shortest_hold(&self) -> Duration {
        let ran: Duration = self.all.iter().rev().take(FEWEST_ISOLATED).map(Strike::length).sum();
        let first = (3 * ran).clamp(*FIRST_HOLD.start(), *FIRST_HOLD.end());
        (first * (1 << (self.all.len() + 1 - FEWEST))).min(LONGEST_HOLD)
    }

    /// Whether nodes went on failing without the task after its last strike but one, and have now stopped.
    fn has_storm_ended(&self, outages: &Outages, now: Time) -> bool {
        let before_hold = self.all[self.all.len() - 2].outage;
        let mut since = outages.latest_first().take_while(|&(id, _)| id > before_hold);
        let latest = since.find(|&(id, _)| self.is_background(id, &self.all, outages));
        latest.is_some_and(|(_, outage)| now - outage.at >= self.shortest_hold())
    }

    fn count_other_outages(&self, outages: &Outages) -> f64 {
        let first = outage_of(&self.all[0], outages).at;
        let recent = outages.latest_first().take_while(|(_, outage)| first - outage.at < LATELY);
        recent.filter(|&(id, _)| self.is_background(id, &self.all, outages)).count() as f64
    }

    /// The latest strikes may say more than all of them, if the cluster has become calmer.
    fn least_chance(&self, outages: &Outages, until: Time) -> f64 {
        let latest = (0..self.all.len()).map(|first| &self.all[first..]).filter(|strikes| {
            let isolated = strikes.iter().filter(|strike| strike.was_isolated).count();
            strikes.len() >= FEWEST && isolated >= FEWEST_ISOLATED
        });
        latest.map(|strikes| self.chance(strikes, outages, until)).fold(1.0, f64::min)
    }

    /// An upper bound on the chance that outages at random would have given all these strikes after the first. Each outage
    /// since then would have hit the task with the probability that is its share of all running time.
    fn chance(&self, strikes: &[Strike], outages: &Outages, until: Time) -> f64 {
        let (first, later) = strikes.split_first().expect("there is a strike");
        let since = outages.latest_first().take_while(|&(id, _)| id > first.outage);
        let misses = since.filter(|&(id, _)| self.is_background(id, strikes, outages)).count();
        let seconds = |strike: &Strike| strike.length().as_secs_f64();
        let isolated: f64 = later.iter().filter(|strike| strike.was_isolated).map(seconds).sum();
        let on_all_nodes = outages.node_seconds(until) - outage_of(first, outages).node_seconds_before;
        let observed = on_all_nodes * (1.0 - self.fit.unfit_share) + isolated;
        let share = later.iter().map(seconds).sum::<f64>() / (observed + PRIOR_NODE_SECONDS);
        // The binomial coefficient, times the share to the power of the hits.
        (1..=later.len()).map(|hits| share * (misses + hits) as f64 / hits as f64).product()
    }

    /// Nodes that recovered are the background only to a task that is accused of such outages.
    fn is_background(&self, id: OutageId, strikes: &[Strike], outages: &Outages) -> bool {
        let outage = outages.get(id).expect("it is in the log");
        // An ancestor's node may come back and fail again. News of the outage that was inherited is never this late.
        let is_inherited = self.inherited.contains(&outage.node)
            && self.all.get(1).is_none_or(|own| outage.at - outage_of(own, outages).at < PRESUME_LOST_AFTER);
        !outage.has_other_cause
            && outage.profile.as_ref().is_none_or(|it| it.resources.can_run(&self.fit.needs))
            && !is_inherited
            && strikes.iter().all(|strike| strike.outage != id)
            && (outage.recovered_at.is_none() || strikes.iter().any(|strike| strike.has_failed == Some(true)))
    }
}

fn outage_of<'a>(strike: &Strike, outages: &'a Outages) -> &'a Outage {
    outages.get(strike.outage).expect("strikes whose outages were withdrawn have been dropped")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    /// The ruling so long after a second node's connection is reset, and one more message comes from it.
    fn ruling_after_reset(millis: u64) -> Option<Ruling> {
        let (mut outages, mut strikes) = (Outages::default(), Strikes::default());
        strikes.add(Strike::new(outages.on_verdict(NodeId(1), at_ms(0)), NodeId(1), Some(AttemptId(1))));
        let second = Strike::new(outages.on_suspected(NodeId(2), at_ms(100)), NodeId(2), Some(AttemptId(2)));
        strikes.add(Strike { length: Some(SHORTEST), ..second });
        outages.on_recovered(NodeId(2), at_ms(100));
        strikes.rule(&mut outages, at_ms(100 + millis))
    }

    #[test]
    fn a_dead_nodes_last_message_does_not_withdraw_its_strike() {
        assert_eq!(ruling_after_reset(1), Some(Ruling::HoldBack));
    }

    #[test]
    fn resets_alone_isolate_no_task() {
        let (mut outages, mut strikes) = (Outages::default(), Strikes::default());
        for id in 1..=2 {
            let strike =
                Strike::new(outages.on_suspected(NodeId(id), at_ms(0)), NodeId(id), Some(AttemptId(id)));
            strikes.add(Strike { length: Some(SHORTEST), ..strike });
        }
        assert_eq!(strikes.rule(&mut outages, at_ms(0)), Some(Ruling::HoldBack));
        (1..=2).for_each(|id| outages.on_recovered(NodeId(id), at_ms(1)));
        assert_eq!(strikes.rule(&mut outages, at_ms(1)), Some(Ruling::HoldBack));
        assert_eq!(strikes.rule(&mut outages, at_ms(1) + PING_AFTER), None);
    }

    #[test]
    fn cuts_are_no_strikes_unless_there_is_no_end_to_them() {
        let (mut outages, mut strikes) = (Outages::default(), Strikes::default());
        let mut is_excused = |id| {
            let outage = outages.on_verdict(NodeId(id), at_ms(id));
            strikes.add(Strike::new(outage, NodeId(id), Some(AttemptId(id))));
            outages.excuse(NodeId(id));
            strikes.rule(&mut outages, at_ms(id)).is_none()
        };
        assert_eq!((1..100).take_while(|&id| is_excused(id)).count(), ENOUGH);
    }

    #[test]
    fn a_reset_connection_is_no_strike() {
        assert_eq!(ruling_after_reset(1000), Some(Ruling::Run(Supervision::Confirmed)));
    }
}
