//! Each attempt's priority and cap, and how busy that makes the node for each submitter.
//!
//! To a submitter, the CPU that it could pre-empt is free, and the CPU beyond its account's quota is taken. So it places
//! and recalls its tasks by the usual rules, whether or not there is a head.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Runner;
use super::caps::Caps;
use crate::context::Context;
use crate::{Accounts, Job, NodeId, Precedence, Time};

/// A submitter's lowest class counts for this long after its last attempt. Otherwise the node would look free as soon as
/// such an attempt had been recalled, and would be sent it again.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Class {
    /// Its job's priority, or the one that it has inherited.
    pub precedence: Precedence,
    /// Its account, if that has a cap.
    pub capped: Option<Arc<str>>,
}

impl Default for Class {
    fn default() -> Self {
        Self { precedence: Precedence::ORDINARY, capped: None }
    }
}

impl Class {
    pub fn of(job: &Job, inherited: Precedence, accounts: &Accounts) -> Self {
        Self {
            precedence: Precedence::of(accounts.priority_of(job)).max(inherited),
            capped: accounts.cap_of(&job.account).map(|_| accounts.resolve(&job.account).clone()),
        }
    }
}

/// The class for which one submitter is told of the load. If it has several, that is the lowest, and it makes its own
/// allowance for the others.
#[derive(Clone, Debug, Default)]
pub(super) struct Viewpoint {
    /// Of its attempt that last changed.
    pub latest: Class,
    lowest: Class,
    /// When it last had an attempt of that one.
    seen: Time,
}

/// The CPU that the running and queued attempts need.
#[derive(Clone, Debug, Default)]
pub(super) struct Classes {
    /// Most attempts are of the default class, and cost only this sum.
    ordinary: u64,
    others: BTreeMap<(Class, NodeId), u64>,
    pub caps: Caps,
}

impl Classes {
    pub fn add(&mut self, submitter: NodeId, class: &Class, cpu: u64) {
        if *class == Class::default() {
            self.ordinary += cpu;
        } else if cpu > 0 {
            *self.others.entry((class.clone(), submitter)).or_default() += cpu;
            class.capped.iter().for_each(|account| self.caps.add(account, cpu));
        }
    }

    pub fn remove(&mut self, submitter: NodeId, class: &Class, cpu: u64) {
        if *class == Class::default() {
            self.ordinary -= cpu;
        } else if cpu > 0 {
            let key = (class.clone(), submitter);
            let left = self.others.get_mut(&key).expect("it was added before");
            *left -= cpu;
            if *left == 0 {
                self.others.remove(&key);
            }
            class.capped.iter().for_each(|account| self.caps.remove(account, cpu));
        }
    }

    pub fn has_any_below(&self, precedence: Precedence) -> bool {
        (self.ordinary > 0 && Precedence::ORDINARY < precedence)
            || self.others.first_key_value().is_some_and(|((lowest, _), _)| lowest.precedence < precedence)
    }

    pub fn highest(&self) -> Precedence {
        let ordinary = (self.ordinary > 0).then_some(Precedence::ORDINARY);
        ordinary.max(self.others.last_key_value().map(|((class, _), _)| class.precedence)).unwrap_or_default()
    }

    /// The CPU that a submitter should leave to others. `own` is what all its attempts need.
    pub fn taken_from(&self, submitter: NodeId, own: u64, view: &mut Viewpoint, cpus: u64, now: Time) -> u64 {
        let ordinary = Class::default();
        if self.others.is_empty() && view.latest == ordinary && view.lowest == ordinary {
            view.seen = now;
            return self.ordinary - own;
        }
        let its = || self.others.iter().filter(|((_, node), _)| *node == submitter);
        let own_ordinary = own - its().map(|(_, cpu)| cpu).sum::<u64>();
        let classes = its().map(|((class, _), _)| class).chain((own_ordinary > 0).then_some(&ordinary));
        let present = classes.min().unwrap_or(&view.latest);
        if *present <= view.lowest || view.seen == Time::default() || now - view.seen >= REMEMBERED_FOR {
            (view.lowest, view.seen) = (present.clone(), now);
        }
        let lowest = &view.lowest;

        let mut by_account = BTreeMap::<_, u64>::new();
        let rivals =
            self.others.iter().filter(|((_, node), _)| *node != submitter).map(|((it, _), &cpu)| (it, cpu));
        for (class, cpu) in rivals.chain([(&ordinary, self.ordinary - own_ordinary)]) {
            // Pre-empting a task of the same capped account would not free any quota.
            if class.precedence >= lowest.precedence
                || (class.capped.is_some() && class.capped == lowest.capped)
            {
                *by_account.entry(&class.capped).or_default() += cpu;
            }
        }
        let limit = |account: &Option<Arc<str>>| self.caps.most_in_use_by(account.as_ref()?);
        let taken: u64 =
            by_account.iter().map(|(it, &cpu)| limit(it).map_or(cpu, |most| cpu.min(most))).sum();
        let Some(quota) = lowest.capped.as_ref().and_then(|it| self.caps.lasting_limit_on(it)) else {
            return taken;
        };
        taken.max(cpus.saturating_sub(quota) + by_account.get(&lowest.capped).unwrap_or(&0))
    }
}

impl Runner {
    /// The policy has changed, for the attempts that are here already too.
    pub fn on_accounts_changed(&mut self, cx: &Context) {
        self.slots.queue.set_accounts(&cx.accounts, cx.now);
        self.slots
            .find(|_, _| true)
            .into_iter()
            .for_each(|id| _ = self.slots.promote(id, Default::default(), cx));
        self.slots.demand.classes.caps.drop_uncapped(&cx.accounts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UNIT;

    #[test]
    fn a_submitter_is_told_only_of_the_attempts_that_it_cannot_preempt() {
        let class = |priority| Class { precedence: Precedence::of(priority), capped: None };
        let mut classes = Classes::default();
        for (node, priority, cpus) in [(1, -1, 1), (2, 0, 2), (3, 5, 4)] {
            classes.add(NodeId(node), &class(priority), cpus * UNIT);
        }
        let mut view = Viewpoint::default();
        let mut told = |(priority, ms)| {
            view.latest = class(priority);
            classes.taken_from(NodeId(9), 0, &mut view, 8 * UNIT, crate::fixtures::at_ms(ms)) / UNIT
        };
        assert_eq!([(6, 1), (5, 2), (0, 3), (-1, 4)].map(&mut told), [0, 4, 6, 7]);
        assert_eq!([(6, 5), (6, 2_000)].map(&mut told), [7, 0]);
    }
}
