//! Divides each account's cap between the runners. A runner starts the account's tasks only within its *quota*.
//!
//! Quotas follow the attempts that are queued, so a task that goes outside its job's allocation gets one too. Runners keep
//! theirs while there is no head, and tell the next.
//!
//! Invariant: a quota is raised only by what no other runner may be using. So a lowered one is given out again only
//! once its runner has confirmed that, and its tasks have ended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::max_min::{Ask, fair_shares};
use crate::{Accounts, Advice, CapUse, NodeId, Time, UNIT};

/// Credits are counted this often, and a quota that has not been confirmed for this long is sent again.
const ROUND: Duration = Duration::from_secs(1);

/// A runner that has more than its fair part keeps that until another is owed this many more rounds of a task.
/// Each move leaves a CPU idle for a moment.
const TURN_ROUNDS: i64 = 4;

/// A runner that is owed this many rounds of a task goes before all others. Otherwise a wide task might never start.
const OVERDUE_ROUNDS: i64 = 8;

/// A runner that has kept more than its target for this long is silent, or has long tasks. The others then take turns with
/// the rest of the cap. Otherwise whichever was to get that part would have nothing for as long.
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// How much of each node is allocated to each capped account's jobs.
pub(super) type Allocated = BTreeMap<(NodeId, Arc<str>), u64>;

#[derive(Clone, Debug, Default)]
pub(super) struct Quotas {
    holders: BTreeMap<(NodeId, Arc<str>), Holder>,
    pub is_stale: bool,
    /// The accounts that could use their whole caps on the nodes that have their attempts.
    pub saturated: BTreeSet<Arc<str>>,
    next_round: Time,
}

#[derive(Clone, Debug, Default)]
struct Holder {
    reported: CapUse,
    /// A quota that the runner has yet to confirm, and when it was sent.
    sent: Option<(u64, Time)>,
    /// By how much it has had less than its fair part, summed over the rounds.
    credit: i64,
    /// Since when it has held more than its target.
    over_since: Option<Time>,
}

/// One holder during a division.
struct Part<'a> {
    node: NodeId,
    holder: &'a mut Holder,
    allocated: u64,
    fair: u64,
    target: u64,
}

impl Quotas {
    /// `uses` replaces all that the node has reported before.
    pub fn on_report(&mut self, node: NodeId, uses: &[CapUse]) {
        if uses.is_empty() && self.holders.is_empty() {
            return;
        }
        uses.iter().for_each(|it| _ = self.holders.entry((node, it.account.clone())).or_default());
        let of_node = self.holders.range_mut((node, Arc::default())..).take_while(|((of, _), _)| *of == node);
        for ((_, account), holder) in of_node {
            let reported = uses.iter().find(|it| it.account == *account).cloned().unwrap_or_default();
            let is_confirmed = holder.sent.take_if(|(quota, _)| *quota == reported.quota).is_some();
            self.is_stale |= is_confirmed || reported != holder.reported;
            holder.reported = reported;
        }
    }

    pub fn on_gone(&mut self, node: NodeId) {
        let before = self.holders.len();
        self.holders.retain(|(of, _), _| *of != node);
        self.is_stale |= self.holders.len() < before;
    }

    /// When [`Self::review`] should next be called.
    pub fn due(&self) -> Option<Time> {
        if self.is_stale {
            Some(Time::default())
        } else {
            (!self.holders.is_empty()).then_some(self.next_round)
        }
    }

    pub fn review(&mut self, accounts: &Accounts, allocated: &Allocated, now: Time) -> Vec<(NodeId, Advice)> {
        let is_round_over = now >= self.next_round;
        if is_round_over {
            self.next_round = now + ROUND;
        }
        self.is_stale = false;
        self.saturated.clear();
        self.holders.retain(|_, it| it.sent.is_some() || it.reported.held + it.reported.wanted > 0);
        allocated.keys().for_each(|key| _ = self.holders.entry(key.clone()).or_default());
        self.holders.retain(|(_, account), _| accounts.cap_of(account).is_some());

        let mut by_account = BTreeMap::<_, Vec<_>>::new();
        for (key @ (node, account), holder) in &mut self.holders {
            let allocated = allocated.get(key).copied().unwrap_or(0);
            by_account.entry(account).or_default().push(Part {
                node: *node,
                holder,
                allocated,
                fair: 0,
                target: 0,
            });
        }
        let mut advice = Vec::new();
        for (account, mut parts) in by_account {
            let cap = accounts.cap_of(account).expect("the others have just been dropped");
            if parts.iter().map(|it| it.holder.reported.usable).sum::<u64>() >= cap {
                self.saturated.insert(account.clone());
            }
            divide(cap, &mut parts, is_round_over, now);
            let mut room = cap.saturating_sub(parts.iter().map(|it| it.holder.held()).sum());
            let quotas = parts.iter_mut().filter_map(|it| Some((it.node, it.next_quota(&mut room, now)?)));
            advice.extend(quotas.map(|(node, quota)| (node, Advice::Quota(account.clone(), quota))));
        }
        advice
    }
}

/// They are in proportion to the allocation, so that the account's jobs divide its cap by their weights.
fn set_fair_parts(cap: u64, parts: &mut [Part], is_round_over: bool) {
    let weight = |it: &Part| if it.allocated > 0 { it.allocated } else { UNIT / 2 };
    let ask = |it: &Part| Ask { demand: it.holder.reported.usable, weight: weight(it) };
    let fair = fair_shares(cap, &parts.iter().map(ask).collect::<Vec<_>>());
    for (part, fair) in parts.iter_mut().zip(fair) {
        part.fair = fair;
        let Holder { reported: CapUse { held, usable, .. }, credit, .. } = part.holder;
        if is_round_over {
            *credit = if *usable > 0 { *credit + fair as i64 - *held.min(usable) as i64 } else { 0 };
        }
    }
}

/// Gives the cap out in whole tasks. What nobody wants goes where it will probably be wanted first.
fn set_targets(cap: u64, parts: &mut [Part]) {
    parts.sort_by_key(|it| {
        let turn = if it.holder.held() > it.round_down(it.fair) { TURN_ROUNDS * it.step() as i64 } else { 0 };
        Reverse(it.holder.credit + turn)
    });
    let passes: [fn(&Part) -> u64; 7] = [
        |it| if it.holder.credit >= OVERDUE_ROUNDS * it.step() as i64 { it.fair_rounded_up() } else { 0 },
        |it| it.round_down(it.fair),
        |it| it.fair_rounded_up(),
        |it| it.holder.reported.usable,
        |it| it.holder.reported.wanted,
        |it| it.allocated.next_multiple_of(UNIT),
        |it| it.holder.reported.quota,
    ];
    let mut left = cap;
    for most in passes {
        for part in parts.iter_mut() {
            let (most, available) = (most(part), part.target + left);
            part.target = part.target.max(if most <= available { most } else { part.round_down(available) });
            left = available - part.target;
        }
    }
}

/// Sets every target. Stuck runners get theirs from the whole cap, so that they go on giving back what they can.
fn divide(cap: u64, parts: &mut [Part], is_round_over: bool, now: Time) {
    let is_stuck = |it: &Part| it.holder.over_since.is_some_and(|since| now - since >= STUCK_AFTER);
    let rest = cap.saturating_sub(parts.iter().filter(|it| is_stuck(it)).map(|it| it.holder.held()).sum());
    // A task that is too wide for the rest must still be able to save up for its turn.
    let divides_rest = rest < cap && parts.iter().all(|it| is_stuck(it) || it.step() <= rest);
    set_fair_parts(cap, parts, is_round_over && !divides_rest);
    set_targets(cap, parts);
    if divides_rest {
        parts.sort_by_key(is_stuck);
        let (others, _) = parts.split_at_mut(parts.partition_point(|it| !is_stuck(it)));
        others.iter_mut().for_each(|it| it.target = 0);
        set_fair_parts(rest, others, is_round_over);
        set_targets(rest, others);
    }
    for Part { holder, target, .. } in parts {
        holder.over_since = (holder.held() > *target).then(|| holder.over_since.unwrap_or(now));
    }
}

impl Holder {
    fn held(&self) -> u64 {
        self.reported.held.max(self.sent.map_or(0, |(quota, _)| quota))
    }
}

impl Part<'_> {
    fn step(&self) -> u64 {
        if self.holder.reported.widest > 0 { self.holder.reported.widest } else { UNIT }
    }

    fn round_down(&self, cpu: u64) -> u64 {
        cpu - cpu % self.step()
    }

    fn fair_rounded_up(&self) -> u64 {
        self.fair.next_multiple_of(self.step()).min(self.holder.reported.usable)
    }

    /// The quota to send now, if any. `room` is the part of the cap that no runner holds.
    fn next_quota(&mut self, room: &mut u64, now: Time) -> Option<u64> {
        let available = self.holder.held() + *room;
        let quota = match self.holder.sent {
            Some((quota, at)) => (now - at >= ROUND).then_some(quota)?,
            None if self.target <= available => self.target,
            None => self.round_down(available).max(self.holder.reported.quota),
        };
        (quota != self.holder.reported.quota).then(|| {
            self.holder.sent = Some((quota, now));
            *room = available.saturating_sub(self.holder.held());
            quota
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AccountRules;
    use crate::fixtures::at_ms;

    /// Each runner wants so many CPUs, for tasks so wide. Returns their quotas after each of 100 rounds, in CPUs.
    fn play<const N: usize>(cap: u64, runners: [(u64, u64); N]) -> Vec<[u64; N]> {
        play_with_silence(cap, runners, None)
    }

    /// The `silent` runner hears nothing after its first quota.
    fn play_with_silence<const N: usize>(
        cap: u64,
        runners: [(u64, u64); N],
        silent: Option<usize>,
    ) -> Vec<[u64; N]> {
        let rules = AccountRules { cap: Some(cap * UNIT), ..AccountRules::DEFAULT };
        let (accounts, mut quotas) = (Accounts([(Arc::default(), rules)].into()), Quotas::default());
        let mut uses = runners.map(|(wanted, widest)| CapUse {
            wanted: wanted * UNIT,
            usable: wanted * UNIT,
            widest: widest * UNIT,
            ..CapUse::default()
        });
        let mut step = |ms| {
            (0..).zip(&uses).for_each(|(node, it)| quotas.on_report(NodeId(node), std::slice::from_ref(it)));
            let mut most = uses.clone().map(|it| it.quota);
            for (NodeId(node), advice) in quotas.review(&accounts, &Allocated::new(), at_ms(ms)) {
                let (Advice::Quota(_, quota), node) = (advice, node as usize) else { unreachable!() };
                if silent == Some(node) && uses[node].quota > 0 {
                    continue;
                }
                (uses[node].quota, uses[node].held, most[node]) = (quota, quota, most[node].max(quota));
            }
            assert!(most.iter().sum::<u64>() <= cap * UNIT, "whichever message arrives first");
            uses.clone().map(|it| it.quota / UNIT)
        };
        (0..100).map(|round| [0, 1].map(|ms| step(1000 * round + ms))[1]).collect()
    }

    #[test]
    fn runners_take_turns_with_a_cap_that_is_too_small_for_all() {
        let rounds = play(2, [(4, 1); 5]);
        assert!(rounds.iter().all(|it| it.iter().sum::<u64>() == 2));
        for node in 0..5 {
            assert!((35..=45).contains(&rounds.iter().map(|it| it[node]).sum::<u64>()), "{rounds:?}");
        }
    }

    #[test]
    fn the_others_take_turns_with_what_a_silent_runner_leaves() {
        fn longest_wait<const N: usize>(rounds: Vec<[u64; N]>) -> usize {
            (0..N).flat_map(|node| rounds.split(move |it| it[node] > 0)).map(<[_]>::len).max().unwrap()
        }
        for cap in [2, 3] {
            let usual = longest_wait(play(cap - 1, [(2, 1); 3]));
            let wait = longest_wait(play_with_silence(cap, [(2, 1); 4], Some(0)));
            println!("with a cap of {cap}: {wait} rounds, against {usual}");
            assert!(wait <= usual + TURN_ROUNDS as usize + STUCK_AFTER.as_secs() as usize);
        }
    }

    #[test]
    fn a_task_as_wide_as_the_cap_gets_its_turn() {
        assert!(play(8, [(8, 1), (8, 1), (8, 8)]).contains(&[0, 0, 8]));
    }
}
