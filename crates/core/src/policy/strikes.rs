//! Whether the outages that have hit one task are its own doing.
//!
//! A *strike* is an outage of a node that had an attempt of the task. The first proves nothing, since all of that node's
//! tasks get one. So the later attempts are [supervised](Supervision): each counts only if it began on a node that was
//! answering, and its length is known. If such strikes are unlikely to be chance, the next attempts are isolated,
//! which tells the task from its neighbours. If one of those is struck too, the task is held back, to see whether nodes
//! go on failing without it. It fails only if they do not, and then another isolated attempt is struck.
//!
//! `journal/poison-tasks.md` has the reasons for the numbers.

use std::time::Duration;

use super::outages::{Outage, OutageId, Outages};
use crate::{NodeId, Supervision, Time};

/// No task fails with fewer strikes than this, of which so many must be of isolated attempts.
const FEWEST: usize = 4;
const FEWEST_ISOLATED: usize = 2;
const MOST_REMEMBERED: usize = 16;

/// The chance of bad luck at which a task is isolated, and at which it fails, if no other node has failed lately. Each
/// other outage lowers them, since it gives more tasks the chance to be unlucky.
const ISOLATE_AT: f64 = 0.25;
const FAIL_AT: f64 = 2e-4;
const ALWAYS_FAIL_AT: f64 = 1e-9;
const LATELY: Duration = Duration::from_secs(120);

/// Added to the running time that has been observed, or nothing could be concluded on a cluster of one or two nodes.
const PRIOR_NODE_SECONDS: f64 = 20.0;

/// An attempt that is struck sooner than this is isolated next time, whatever the background rate. That is cheap, and
/// the background may consist of other such tasks.
const SUDDEN: Duration = Duration::from_secs(1);
/// Times are not known more finely than this.
const SHORTEST: Duration = Duration::from_millis(50);

/// How long a task is held back after an isolated attempt is first struck. Each further strike doubles it.
const FIRST_HOLD: std::ops::RangeInclusive<Duration> = Duration::from_secs(3)..=Duration::from_secs(20);
const LONGEST_HOLD: Duration = Duration::from_secs(60);

/// In the order of their outages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Strikes(Vec<Strike>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Strike {
    pub outage: OutageId,
    /// The longest that the attempt can have run. `None` unless it was supervised.
    pub length: Option<Duration>,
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
    fn length(&self) -> Duration {
        self.length.unwrap_or(SUDDEN).max(SHORTEST)
    }
}

impl Strikes {
    pub fn add(&mut self, strike: Strike) {
        if let Err(place) = self.0.binary_search_by_key(&strike.outage, |it| it.outage) {
            self.0.insert(place, strike);
            self.0.drain(..self.0.len().saturating_sub(MOST_REMEMBERED));
        }
    }

    /// Whether the next ruling may be to hold the task back or to fail it.
    pub fn call_for_hold(&self) -> bool {
        self.0.len() >= FEWEST - 1 && self.0.last().is_some_and(|last| last.was_isolated)
    }

    /// `None` if all of their outages have been withdrawn.
    pub fn rule(&mut self, outages: &mut Outages, now: Time) -> Option<Ruling> {
        self.0.retain(|strike| outages.get(strike.outage).is_some());
        let last = outage_of(self.0.last()?, outages).at;
        let other_outages = self.count_other_outages(outages);
        if self.call_for_hold() {
            let limit = (FAIL_AT / (1.0 + other_outages).powi(3)).max(ALWAYS_FAIL_AT);
            let is_decisive = |at| self.least_chance(outages, at) <= limit;
            let are_confirmed = self.0.iter().all(|strike| outage_of(strike, outages).is_confirmed);
            if now - last >= SUDDEN && are_confirmed && is_decisive(now) {
                let nodes = self.0.iter().map(|strike| outage_of(strike, outages).node).collect();
                self.0.iter().for_each(|strike| outages.explain(strike.outage));
                return Some(Ruling::Fail(nodes));
            }
            // A calm that follows a storm says little, so a slow task that was struck in one gets another attempt.
            let is_sudden = self.0[1..].iter().all(|strike| strike.length() < SUDDEN);
            let may_become_decisive = (other_outages == 0.0 || is_sudden)
                && now - last < LONGEST_HOLD
                && is_decisive(last + LONGEST_HOLD);
            if now - last < self.shortest_hold() || may_become_decisive {
                return Some(Ruling::HoldBack);
            }
        }
        let supervised = &self.0[1..];
        let is_suspicious = supervised.last().is_some_and(|last| {
            // Each strike gives bad luck another chance to look like guilt.
            let limit = ISOLATE_AT / (supervised.len() as f64 * (1.0 + other_outages));
            // Once old strikes are being dropped the chance falls no further, and it includes any wait for a CPU.
            let is_saturated = self.0.len() == MOST_REMEMBERED;
            last.length() < SUDDEN || is_saturated || chance(&self.0, outages, now) <= limit
        });
        Some(Ruling::Run(match supervised.iter().map(Strike::length).max() {
            Some(longest) if is_suspicious => Supervision::isolated(longest),
            _ => Supervision::Confirmed,
        }))
    }

    /// Long enough for nodes that are failing at random to fail again, or for a burst of failures to end.
    fn shortest_hold(&self) -> Duration {
        let ran: Duration = self.0.iter().rev().take(FEWEST_ISOLATED).map(Strike::length).sum();
        let first = (3 * ran).clamp(*FIRST_HOLD.start(), *FIRST_HOLD.end());
        (first * (1 << (self.0.len() + 1 - FEWEST))).min(LONGEST_HOLD)
    }

    fn count_other_outages(&self, outages: &Outages) -> f64 {
        let first = outage_of(&self.0[0], outages).at;
        let recent = outages.latest_first().take_while(|(_, outage)| first - outage.at < LATELY);
        recent.filter(|&(id, outage)| is_background(id, outage, &self.0)).count() as f64
    }

    /// The latest strikes may say more than all of them, if the cluster has become calmer.
    fn least_chance(&self, outages: &Outages, until: Time) -> f64 {
        let latest = (0..self.0.len()).map(|first| &self.0[first..]).filter(|strikes| {
            let isolated = strikes.iter().filter(|strike| strike.was_isolated).count();
            strikes.len() >= FEWEST && isolated >= FEWEST_ISOLATED
        });
        latest.map(|strikes| chance(strikes, outages, until)).fold(1.0, f64::min)
    }
}

/// An upper bound on the chance that outages at random would have given all these strikes after the first. Each outage
/// since then would have hit the task with the probability that is its share of all running time.
fn chance(strikes: &[Strike], outages: &Outages, until: Time) -> f64 {
    let (first, later) = strikes.split_first().expect("there is a strike");
    let since = outages.latest_first().take_while(|&(id, _)| id > first.outage);
    let misses = since.filter(|&(id, outage)| is_background(id, outage, strikes)).count();
    let seconds = |strike: &Strike| strike.length().as_secs_f64();
    let isolated: f64 = later.iter().filter(|strike| strike.was_isolated).map(seconds).sum();
    let observed = outages.node_seconds(until) - outage_of(first, outages).node_seconds_before + isolated;
    let share = later.iter().map(seconds).sum::<f64>() / (observed + PRIOR_NODE_SECONDS);
    // The binomial coefficient, times the share to the power of the hits.
    (1..=later.len()).map(|hits| share * (misses + hits) as f64 / hits as f64).product()
}

fn is_background(id: OutageId, outage: &Outage, strikes: &[Strike]) -> bool {
    !outage.has_other_cause && strikes.iter().all(|strike| strike.outage != id)
}

fn outage_of<'a>(strike: &Strike, outages: &'a Outages) -> &'a Outage {
    outages.get(strike.outage).expect("strikes whose outages were withdrawn have been dropped")
}
