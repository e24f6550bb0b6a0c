//! This node's part of each capped account's CPU, which the head sets (`policy/allocator/quotas.rs`).
//!
//! Invariant: no task starts while that would take its account past its quota here. The quota stands while there is no head.

use std::cmp::Ordering;
use std::collections::{BTreeMap, btree_map};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::Runner;
use super::pool::{LONG_TASK, Pool};
use super::slot::Slot;
use super::slots::Slots;
use super::worker::Worker;
use crate::context::Context;
use crate::signal::SlotId;
use crate::{Accounts, CapUse, Effect, Time, ToHead};

/// What was wanted is still asked for during this time, since the next task may be on its way.
const WANTED_FOR: Duration = Duration::from_millis(100);

/// Submitters are told of a quota for this long after it has held a task back. They would otherwise send that task again.
const LIMITS_FOR: Duration = Duration::from_secs(1);

/// They are told only once the head has had this long to raise it. Otherwise each would recall its task before that.
const LIMITS_AFTER: Duration = Duration::from_millis(500);

/// A quota that attempts leave unused for this long, perhaps for lack of another resource, is offered to other nodes
/// until the second time is up.
const UNUSED_FOR: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);

/// A change that holds up no task here is reported at most this often, since every node may have one all the time.
const REPORT_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub(super) struct Caps {
    accounts: BTreeMap<Arc<str>, Quota>,
    /// As of the last poll. Every heartbeat has them.
    pub uses: Vec<CapUse>,
    /// What the head was last told between heartbeats, and when.
    reported: (Vec<CapUse>, Time),
}

#[derive(Clone, Debug, Default)]
struct Quota {
    cpu: u64,
    /// What the running tasks hold. They keep it when the quota is lowered.
    used: u64,
    /// How many of the running and queued attempts need each amount of CPU.
    attempts: BTreeMap<u64, u64>,
    /// The account's cap. An attempt that needs more can never start, so no quota is asked for it.
    cap: Option<u64>,
    /// The most that they have lately needed in all and singly, and when.
    peak: (u64, u64, Time),
    /// When it first and last held an attempt back, if that was lately.
    limited: Option<(Time, Time)>,
    /// Since when it has had room for an attempt that has not started.
    unused_since: Option<Time>,
}

impl Quota {
    fn within_cap(&self) -> btree_map::Range<'_, u64, u64> {
        self.attempts.range(..=self.cap.unwrap_or(u64::MAX))
    }

    fn needed(&self) -> u64 {
        self.within_cap().map(|(cpu, count)| cpu * count).sum()
    }

    fn most_in_use(&self) -> u64 {
        self.cpu.max(self.used)
    }

    fn review(&mut self, used: u64, cpus: u64, now: Time) {
        self.used = used;
        let needed = self.needed().min(cpus);
        if needed >= self.peak.0 || now - self.peak.2 >= WANTED_FOR {
            self.peak = (needed, self.within_cap().next_back().map_or(0, |(&cpu, _)| cpu), now);
        }
        self.limited.take_if(|(_, last)| now - *last >= LIMITS_FOR);
        if needed > self.cpu {
            self.limited.get_or_insert((now, now)).1 = now;
        }
        let (wanted, widest, _) = self.peak;
        let since = self.unused_since.filter(|&since| now - since < UNUSED_FOR.end).unwrap_or(now);
        self.unused_since = (used < wanted && used + widest <= self.cpu).then_some(since);
    }
}

impl Caps {
    pub fn add(&mut self, account: &Arc<str>, cpu: u64) {
        *self.accounts.entry(account.clone()).or_default().attempts.entry(cpu).or_default() += 1;
    }

    pub fn remove(&mut self, account: &str, cpu: u64) {
        let attempts = &mut self.accounts.get_mut(account).expect("it was added before").attempts;
        let count = attempts.remove(&cpu).expect("it was added before");
        attempts.extend((count > 1).then_some((cpu, count - 1)));
    }

    pub fn drop_uncapped(&mut self, accounts: &Accounts) {
        self.accounts.retain(|account, _| accounts.cap_of(account).is_some());
    }

    pub fn quota_of(&self, account: &str) -> Option<u64> {
        self.accounts.get(account).map(|it| it.cpu)
    }

    /// The most CPU that the account's tasks can be using here.
    pub fn most_in_use_by(&self, account: &str) -> Option<u64> {
        self.accounts.get(account).map(Quota::most_in_use)
    }

    /// The account's quota, if its submitters should know that it holds their attempts back.
    pub fn lasting_limit_on(&self, account: &str) -> Option<u64> {
        let quota = self.accounts.get(account)?;
        quota.limited.filter(|&(first, last)| last - first >= LIMITS_AFTER).map(|_| quota.cpu)
    }

    /// The CPU that attempts need and may not have.
    pub fn held_back(&self) -> u64 {
        self.accounts.values().map(|it| it.needed().saturating_sub(it.most_in_use())).sum()
    }

    pub fn needs_ticks(&self) -> bool {
        self.accounts.values().any(|it| it.peak.0 > 0 || it.limited.is_some())
    }
}

/// The quota of the task's account, and how much its tasks are using. `None` if no cap applies to the task.
pub(super) fn quota_and_use(slot: &Slot, slots: &Slots, pool: &Pool) -> Option<(u64, u64)> {
    let account = slot.class.capped.as_ref().filter(|_| slot.template.needs.cpu > 0)?;
    let quota = slots.demand.classes.caps.accounts.get(account).map_or(0, |it| it.cpu);
    Some((quota, cpu_in_use(account, slots.queue.accounts(), pool)))
}

pub(super) fn cpu_in_use(account: &str, accounts: &Accounts, pool: &Pool) -> u64 {
    let grants = pool.running.iter().filter_map(|&process| pool.get(process)?.grant.as_ref());
    grants.filter(|it| **accounts.resolve(&it.job.account) == *account).map(|it| it.needs.cpu).sum()
}

/// The CPU that the account could soon have here, if its quota allowed.
fn cpu_within_reach(account: &Arc<str>, pool: &Pool, cx: &Context) -> u64 {
    let priority = cx.accounts.terms(account, None).priority;
    let stays = |worker: &Worker| match cx.accounts.priority_of(&worker.job).cmp(&priority) {
        Ordering::Greater => true,
        Ordering::Equal => {
            cx.accounts.resolve(&worker.job.account) != account && worker.own_time(cx.now) >= LONG_TASK
        }
        Ordering::Less => false,
    };
    pool.offer.cpu.saturating_sub(pool.held_by(stays).cpu)
}

impl Runner {
    pub fn set_quota(&mut self, account: Arc<str>, cpu: u64, cx: &Context) {
        if cx.accounts.cap_of(&account).is_some() {
            self.slots.demand.classes.caps.accounts.entry(account).or_default().cpu = cpu;
            self.slots.demand.refresh();
        }
    }

    /// Those that were queued before their cap was lowered. They would make this node seem full to their account's other jobs.
    pub(super) fn queued_beyond_caps(&self, cx: &Context) -> Vec<SlotId> {
        if self
            .slots
            .demand
            .classes
            .caps
            .accounts
            .values()
            .all(|it| it.within_cap().count() == it.attempts.len())
        {
            return Vec::new();
        }
        let cap_of = |id| cx.accounts.cap_of(&self.slots.get(id)?.template.job.account);
        let queued = self.slots.queue.backwards();
        queued
            .filter(|&(needs, id, _)| cap_of(id).is_some_and(|cap| needs.cpu > cap))
            .map(|(_, id, _)| id)
            .collect()
    }

    /// Whether a blocked task may have its CPU back. With no head its node cannot get more quota, and it cannot move.
    /// So it may then go on beyond the quota, if none of its account's other tasks is running here. The same goes if actors
    /// have the quota, since it may be what ends them. A quota of all that the account could have here limits nothing.
    pub(super) fn may_resume_within_cap(&self, slot: &Slot, cx: &Context) -> bool {
        quota_and_use(slot, &self.slots, &self.pool).is_none_or(|(quota, used)| {
            let (cpu, account) = (slot.template.needs.cpu, cx.accounts.resolve(&slot.template.job.account));
            let is_own_actor = |it: &Worker| it.is_actor && cx.accounts.resolve(&it.job.account) == account;
            let could_hang = || {
                used == self.pool.held_by(is_own_actor).cpu
                    || quota >= cpu_within_reach(account, &self.pool, cx)
            };
            used + cpu <= quota || (used == 0 && !cx.is_roster_current) || (cpu <= quota && could_hang())
        })
    }

    /// Tells the head at once of a change that a task here or on another node may be waiting for.
    pub(super) fn report_caps(&mut self, cx: &mut Context) {
        let Caps { accounts, uses, reported: (reported, reported_at) } = &mut self.slots.demand.classes.caps;
        if accounts.is_empty() && uses.is_empty() && reported.is_empty() {
            return;
        }
        let now = cx.now;
        uses.clear();
        accounts.retain(|account, it| {
            let used = cpu_in_use(account, &cx.accounts, &self.pool);
            it.cap = cx.accounts.cap_of(account);
            it.review(used, self.pool.offer.cpu, now);
            let ((wanted, widest, _), held) = (it.peak, it.cpu.max(used));
            if held + wanted > 0 {
                let usable = match it.unused_since {
                    Some(since) if UNUSED_FOR.contains(&(now - since)) => used,
                    _ if used >= wanted => wanted,
                    _ => wanted.min(cpu_within_reach(account, &self.pool, cx)),
                };
                uses.push(CapUse { account: account.clone(), quota: it.cpu, held, wanted, usable, widest });
            }
            held + wanted > 0 || it.limited.is_some() || !it.attempts.is_empty()
        });
        let is_covered = |it: &CapUse, told: &CapUse| {
            (&it.account, it.quota, it.held) == (&told.account, told.quota, told.held)
                && it.wanted <= it.quota.max(told.wanted)
        };
        let is_urgent = uses.len() != reported.len()
            || !uses.iter().zip(&*reported).all(|(it, told)| is_covered(it, told));
        if is_urgent || (uses != reported && now - *reported_at >= REPORT_EVERY) {
            (*reported, *reported_at) = (uses.clone(), now);
            cx.effects.push(Effect::ToHead(ToHead::Caps(uses.clone())));
        }
    }
}
