//! The leases that this node holds, under which it runs other nodes' attempts.
//!
//! One lease covers all of a submitter's attempts here, and counts from the earliest time at which it can have been granted. The answer comes after every
//! `Stop` and `GiveUp` that was sent before. An attempt starts only while that lease is *fresh*, so that one which a cut has held
//! up does not start after its replacement. It runs for up to [`LEASE`], after which its submitter may start another.
//!
//! That answer may be behind any amount of data. So while it is overdue, the attempts run on under [extensions](Extension), which
//! overtake that data and start nothing.
//!
//! Invariant: a child's lease ends no later than its parent's. Each level's is shorter by as long as a lease is fresh, so a
//! fresh parent's children need no word of their own. Those of any other parent *lag*, and each answer says by how much.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use crate::context::Context;
use crate::outbox::Patience;
use crate::signal::SlotId;
use crate::timing::{LEASE, SUSPECT_AFTER, TICK};
use crate::{Ancestors, AttemptId, AttemptName, Extension, Message, NodeId, TaskId, Terms, Time};

/// It ends before the submitter could suspect this node, even if that is noticed a tick late.
pub(crate) const FRESH_FOR: Duration = SUSPECT_AFTER.saturating_sub(TICK);

/// A node that wakes only for its heartbeats still has time to renew a lease that is fresh for this much longer.
const RENEW_BEFORE: Duration = Duration::from_millis(750);

/// Along with an outcome it is renewed earlier, so that neither the request nor its answer needs a write of its own.
const RENEW_EARLY_BEFORE: Duration = RENEW_BEFORE.saturating_add(Duration::from_millis(200));

/// A submitter whose answers are late is asked this often, or two of its answers together could take as long as a lease.
const ASK_SLOW_EVERY: Duration = Duration::from_secs(2);
const MOST_UNANSWERED: usize = 10;

/// An extension is asked for once an answer is this late, and then this often.
const ASK_EXTENSION_EVERY: Duration = Duration::from_secs(2);

/// Deeper levels get the 11 s of this one, since a shorter lease would end at any stall. Each may outlast its parent's by
/// [`FRESH_FOR`], if word that it has been given up cannot reach it.
const DEEPEST_LEVEL: u32 = 12;

/// A lease stops covering children after this many attempts in a row have had none, which spares the fleet a sweep if this node
/// dies. The next child then waits for a new lease before it runs on another node. A fleet that is too large to sweep would wait
/// for the lease instead, so there none covers children until it has had some.
const CHILDLESS_ATTEMPTS: u32 = 64;

/// One machine's clock gains less than one part in this many on another's. NTP slews each by at most half of a thousandth.
const CLOCKS_AGREE_TO: u32 = 500;

const FORGOTTEN_REMEMBERED: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(crate) struct Leases {
    by_submitter: BTreeMap<NodeId, Lease>,
    /// The answer to a request that was made before this grants nothing, since the machine has been suspended meanwhile.
    resumed: Time,
    /// The submitters with many runners that have been asked since the last poll.
    just_asked: Vec<NodeId>,
    /// The attempts here, running or ended, whose children may be unfinished.
    parents: BTreeMap<SlotId, Parent>,
    /// Those that have been given up. Their submitters may not wait for them, so their children's leases are not renewed.
    revoked: BTreeSet<SlotId>,
    /// Those that are orphans.
    orphans: BTreeSet<SlotId>,
    parent_of: BTreeMap<TaskId, SlotId>,
    /// The latest deep parents to have been forgotten here, so that their descendants can leave them out of their ancestors.
    forgotten: BTreeSet<SlotId>,
    forgotten_in_order: VecDeque<SlotId>,
}

#[derive(Clone, Debug, Default)]
struct Lease {
    fresh_until: Time,
    /// When the last request to have been answered was made.
    confirmed: Time,
    ends: Ends,
    /// Those of the latest extension, and the last attempt that it covers.
    extension: (Ends, AttemptId),
    extension_asked: Time,
    /// When the latest answer was granted: on the submitter's clock, and at the earliest on this node's.
    last_grant: Option<(Time, Time)>,
    /// The submitter knows that its attempts may have descendants on other nodes.
    covers_children: bool,
    childless_attempts: u32,
    has_had_children: bool,
    /// The requests that have yet to be answered, in order: when each was made, and whether it covers children.
    asked: VecDeque<(Time, bool)>,
    /// When the first came, if the last answers were too late to be fresh.
    late_since: Option<Time>,
    /// Until then it is asked for on every tick, since a new attempt lags and probably will not for long.
    eager_until: Time,
    /// As in [`Message::Lease`].
    has_many_runners: bool,
}

/// When a lease ends for attempts of level 0.
#[derive(Clone, Debug, Default)]
struct Ends {
    usual: Time,
    lagging: BTreeMap<AttemptId, Time>,
}

#[derive(Clone, Debug)]
pub(crate) struct Parent {
    pub terms: Terms,
    /// If not, its children's leases depend on nothing.
    pub is_leased: bool,
    /// One of its children has failed for good.
    pub has_failed_child: bool,
    /// One of its descendants has used an actor.
    pub has_user_of_actors: bool,
    /// Its children's ancestors, of which it is the last.
    pub line: Ancestors,
    pub driver: NodeId,
    /// A dead node had some of its descendants, and has been forgotten.
    pub may_have_orphans: bool,
    /// Present once it has ended and its submitter has died or fallen silent.
    pub orphan: Option<Orphan>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Orphan {
    /// When the lease from its job's driver ends, or at first the last from its dead submitter.
    lease_ends: Time,
    /// A submitter that has rejoined after a verdict no longer answers for it, so that node's new leases do not count.
    has_lost_submitter: bool,
}

impl Ends {
    fn of(&self, attempt: AttemptId) -> Time {
        self.lagging.get(&attempt).copied().unwrap_or(self.usual)
    }

    fn bring_forward(&mut self, by: Duration) {
        self.lagging.values_mut().chain([&mut self.usual]).for_each(|end| *end = end.earlier_by(by));
    }
}

impl Lease {
    fn end_for(&self, attempt: AttemptId) -> Time {
        self.ends.of(attempt).max(self.extended_end_for(attempt))
    }

    fn extended_end_for(&self, attempt: AttemptId) -> Time {
        let (ends, last) = &self.extension;
        if attempt <= *last { ends.of(attempt) } else { Time::default() }
    }

    /// The earliest time on this node's clock at which an answer can have been granted. That is after its request, and as long
    /// after the previous answer as the submitter's clock says. So a submitter that reads its requests late loses nothing.
    fn date_grant(&mut self, asked: Time, granted: Time, now: Time) -> Time {
        let earliest = match self.last_grant {
            Some((previous, _)) if granted < previous => return asked,
            Some((previous, earliest)) => {
                let since = granted - previous;
                asked.max(earliest + (since - since / CLOCKS_AGREE_TO).min(now - earliest))
            }
            None => asked,
        };
        self.last_grant = Some((granted, earliest));
        earliest
    }

    /// A submitter that has been silent for a whole lease is asked again only once it has been heard.
    fn ask_for_extension_if_due(&mut self, submitter: NodeId, cx: &mut Context) {
        let Some(&(oldest, _)) = self.asked.front() else { return };
        // A request that follows a late answer is likely to be late too, so that does not begin a new wait.
        let waited_since = if self.late_since.is_some() { self.confirmed } else { oldest };
        let last_asked = self.extension_asked.max(waited_since);
        let has_heard = cx.suspicion.has_heard_since(submitter, last_asked);
        let has_ended = self.ends.usual.max(self.extension.0.usual) <= cx.now;
        if cx.now - last_asked >= ASK_EXTENSION_EVERY && (has_heard || !has_ended) {
            self.extension_asked = cx.now;
            cx.send(submitter, Message::AskExtension { asked: cx.now, has_heard });
        }
    }
}

impl Leases {
    pub fn is_fresh(&self, submitter: NodeId, cx: &Context) -> bool {
        submitter == cx.me.node || self.by_submitter.get(&submitter).is_some_and(|it| cx.now < it.fresh_until)
    }

    /// Whether the lease was asked for no earlier than `since`. That holds even if every clock here had stopped before.
    pub fn is_confirmed_since(&self, submitter: NodeId, since: Time, cx: &Context) -> bool {
        submitter == cx.me.node || self.by_submitter.get(&submitter).is_some_and(|it| it.confirmed >= since)
    }

    /// By when the attempt must have stopped.
    pub fn end(&self, id: SlotId, level: u32) -> Time {
        self.end_at_level_0(id).earlier_by(FRESH_FOR * level.min(DEEPEST_LEVEL))
    }

    fn end_at_level_0(&self, id: SlotId) -> Time {
        let end =
            self.by_submitter.get(&id.submitter).map_or_else(Time::default, |it| it.end_for(id.attempt));
        match self.parents.get(&id).and_then(|parent| parent.orphan) {
            Some(Orphan { lease_ends, has_lost_submitter: true }) => lease_ends,
            Some(Orphan { lease_ends, .. }) => lease_ends.max(end),
            None => end,
        }
    }

    /// Asks for a lease, unless one will be fresh for long yet or has been asked for.
    pub fn renew(&mut self, submitter: NodeId, cx: &mut Context) {
        self.confirm(submitter, Time::default(), cx);
    }

    pub fn has_many_runners(&self, submitter: NodeId) -> bool {
        self.by_submitter.get(&submitter).is_some_and(|it| it.has_many_runners)
    }

    pub fn note_many_runners(&mut self, submitter: NodeId, has_many: bool) {
        self.by_submitter.entry(submitter).and_modify(|it| it.has_many_runners = has_many);
    }

    /// Call it while a message is going to the submitter.
    pub fn renew_early(&mut self, submitter: NodeId, cx: &mut Context) {
        if self.has_many_runners(submitter) {
            self.ask_if_due(submitter, Time::default(), RENEW_EARLY_BEFORE, cx);
        }
    }

    pub fn take_just_asked(&mut self) -> impl Iterator<Item = NodeId> {
        self.just_asked.drain(..)
    }

    /// Renews the lease, and does so too if it is older than `since`.
    pub fn confirm(&mut self, submitter: NodeId, since: Time, cx: &mut Context) {
        self.ask_if_due(submitter, since, RENEW_BEFORE, cx);
    }

    fn ask_if_due(&mut self, submitter: NodeId, since: Time, renew_before: Duration, cx: &mut Context) {
        if cx.roster.is_dead(submitter) {
            return;
        }
        let lease = self.by_submitter.entry(submitter).or_default();
        if !self.parents.is_empty() {
            (lease.childless_attempts, lease.has_had_children) = (0, true);
        }
        let covers_children = lease.childless_attempts < CHILDLESS_ATTEMPTS
            && (lease.has_had_children || !cx.roster.is_too_large_to_sweep());
        let is_due = lease.fresh_until <= cx.now + renew_before
            || lease.confirmed < since
            || (covers_children && !lease.covers_children)
            || (cx.now < lease.eager_until && cx.now - lease.confirmed >= TICK);
        let may_ask = lease.asked.back().is_none_or(|&(last, _)| {
            lease.late_since.is_some()
                && cx.now - last >= ASK_SLOW_EVERY
                && lease.asked.len() < MOST_UNANSWERED
        });
        if is_due && may_ask {
            // No attempt is waiting for the answer, or will be soon.
            let is_routine = cx.now + RENEW_BEFORE / 2 < lease.fresh_until
                && since <= lease.confirmed
                && covers_children <= lease.covers_children
                && lease.eager_until <= cx.now;
            lease.asked.push_back((cx.now, covers_children));
            // The submitter relies on this as soon as it has the request, which is before its answer comes.
            lease.covers_children &= covers_children;
            cx.send_with(
                (if is_routine { Patience::Report } else { Patience::None }, 0),
                submitter,
                Message::AskLease { covers_children },
            );
            self.just_asked.extend(lease.has_many_runners.then_some(submitter));
        }
        lease.ask_for_extension_if_due(submitter, cx);
    }

    /// A late answer may itself have been held up by a cut. Two in a row show a slow submitter, whose tasks must still start.
    pub fn on_granted(
        &mut self,
        submitter: NodeId,
        granted: Time,
        lags_ms: Vec<(AttemptId, u32)>,
        now: Time,
    ) {
        let Some(lease) = self.by_submitter.get_mut(&submitter) else { return };
        let Some((asked, covers_children)) = lease.asked.pop_front().filter(|&(at, _)| at >= self.resumed)
        else {
            return;
        };
        let (is_late, end) = (now - asked >= FRESH_FOR, lease.date_grant(asked, granted, now) + LEASE);
        let is_slow = is_late && lease.late_since.is_some_and(|since| since <= asked);
        lease.fresh_until = if is_slow { now } else { asked } + FRESH_FOR;
        let lagging = |(attempt, lag_ms)| (attempt, lagged(end, lag_ms).max(lease.ends.of(attempt)));
        lease.ends = Ends { usual: end, lagging: lags_ms.into_iter().map(lagging).collect() };
        lease.confirmed = asked;
        lease.late_since = is_late.then(|| lease.late_since.unwrap_or(now));
        lease.covers_children = covers_children && lease.asked.iter().all(|&(_, covers)| covers);
    }

    pub fn on_extended(&mut self, submitter: NodeId, extension: Extension, now: Time) {
        let Extension { asked, granted, lag_ms, last, lags_ms } = extension;
        let is_valid = (self.resumed..=now).contains(&asked);
        let Some(lease) = self.by_submitter.get_mut(&submitter).filter(|_| is_valid) else { return };
        let whole = lease.date_grant(asked, granted, now) + LEASE;
        let usual = lagged(whole, lag_ms);
        let lagging = |(attempt, lag_ms)| {
            (attempt, lagged(whole, lag_ms).min(usual).max(lease.extended_end_for(attempt)))
        };
        let lagging = lags_ms.into_iter().map(lagging).collect();
        lease.extension = (Ends { usual: usual.max(lease.extension.0.usual), lagging }, last);
    }

    /// An attempt has arrived.
    pub fn on_run(&mut self, id: SlotId, terms: Terms, cx: &mut Context) {
        if id.submitter == cx.me.node && terms.level == 0 {
            return;
        }
        let lease = self.by_submitter.entry(id.submitter).or_default();
        lease.childless_attempts = lease.childless_attempts.saturating_add(1);
        if terms.lag_ms > 0 {
            lease.ends.lagging.insert(id.attempt, lagged(lease.ends.usual, terms.lag_ms));
            lease.eager_until = cx.now + FRESH_FOR;
        }
        self.renew(id.submitter, cx);
    }

    /// Renews the leases of these submitters and of those that have parents here, and drops the others once they are stale.
    pub fn renew_only(&mut self, mut needed: BTreeSet<NodeId>, cx: &mut Context) {
        // A message to a dead node that has been forgotten would bring its verdict again.
        let is_alive = |&node: &NodeId| node == cx.me.node || cx.roster.peer(node).is_some();
        needed.extend(self.submitters_of_parents().filter(is_alive));
        self.by_submitter
            .retain(|node, it| needed.contains(node) || !it.asked.is_empty() || cx.now < it.fresh_until);
        needed.into_iter().for_each(|submitter| self.renew(submitter, cx));
    }

    /// One of the two nodes has died, so a request may have been dropped.
    pub fn forget(&mut self, submitter: NodeId) {
        self.by_submitter.remove(&submitter);
    }

    /// The machine has been suspended for at least `slept`, so every lease is older than it seems.
    pub fn on_resumed(&mut self, slept: Duration, now: Time) {
        self.resumed = now;
        for id in &self.orphans {
            let orphan = self.parents.get_mut(id).and_then(|it| it.orphan.as_mut()).expect("it is indexed");
            orphan.lease_ends = orphan.lease_ends.earlier_by(slept);
        }
        for lease in self.by_submitter.values_mut() {
            (lease.fresh_until, lease.late_since, lease.last_grant) = (now, None, None);
            lease.ends.bring_forward(slept);
            lease.extension.0.bring_forward(slept);
        }
    }

    /// Whether some lease is about to go stale, or some attempt to be taken for held up, unless an answer comes.
    pub fn needs_ticks(&self, now: Time) -> bool {
        let is_recent = |&(asked, _): &(Time, bool)| now <= asked + FRESH_FOR;
        self.by_submitter
            .values()
            .any(|lease| lease.asked.front().is_some_and(is_recent) || now < lease.eager_until)
    }

    pub fn is_overdue(&self, submitter: NodeId, by: Duration, now: Time) -> bool {
        let asked = self.by_submitter.get(&submitter).and_then(|lease| lease.asked.front().copied());
        asked.is_some_and(|(asked, _)| now - asked >= by)
    }

    // Children

    /// Call it before the attempt's first child is added.
    pub fn add_parent(&mut self, id: SlotId, parent: Parent, cx: &mut Context) {
        let lessor = nearest_lessor(&parent, cx);
        self.parents.insert(id, parent);
        lessor.inspect(|&node| self.renew(node, cx));
    }

    pub fn add_child(&mut self, id: SlotId, child: TaskId) {
        self.parent_of.insert(child, id);
    }

    pub fn on_child_failed(&mut self, child: TaskId) {
        if let Some(&id) = self.parent_of.get(&child) {
            self.parents.entry(id).and_modify(|parent| parent.has_failed_child = true);
        }
    }

    pub fn remove_child(&mut self, child: TaskId) {
        self.parent_of.remove(&child);
    }

    pub fn remove_parent(&mut self, id: SlotId) {
        self.parents.remove(&id);
        self.revoked.remove(&id);
        self.orphans.remove(&id);
    }

    /// The attempt has counted, and none of its ancestors is unfinished.
    pub fn forget_parent(&mut self, id: SlotId) {
        if self.parents.get(&id).is_some_and(|parent| parent.line.names().len() > Ancestors::NEAREST) {
            self.forgotten.insert(id);
            self.forgotten_in_order.push_back(id);
        }
        if self.forgotten_in_order.len() > FORGOTTEN_REMEMBERED {
            self.forgotten_in_order.pop_front().inspect(|oldest| _ = self.forgotten.remove(oldest));
        }
        self.remove_parent(id);
    }

    pub fn is_forgotten(&self, name: AttemptName) -> bool {
        self.forgotten.contains(&name.into())
    }

    /// The attempt has been given up. Its children are told only once its worker has exited, and then a few at a time.
    pub fn revoke(&mut self, id: SlotId) {
        if self.parents.contains_key(&id) {
            self.revoked.insert(id);
        }
    }

    pub fn is_revoked(&self, id: SlotId) -> bool {
        self.revoked.contains(&id)
    }

    /// The submitter of an attempt that has ended has had its verdict. Call it before that node's lease is forgotten.
    pub fn lose_submitter(&mut self, id: SlotId) {
        let lease_ends = self.end_at_level_0(id);
        if let Some(orphan) = self.make_orphan(id) {
            *orphan = Orphan { lease_ends, has_lost_submitter: true };
        }
    }

    pub fn make_orphan(&mut self, id: SlotId) -> Option<&mut Orphan> {
        let parent = self.parents.get_mut(&id)?;
        self.orphans.insert(id);
        Some(parent.orphan.get_or_insert_default())
    }

    /// The driver has answered the request that was made at `asked`.
    pub fn on_granted_to_orphan(&mut self, id: SlotId, asked: Time, now: Time) {
        if let Some(orphan) = self.parents.get_mut(&id).and_then(|parent| parent.orphan.as_mut())
            && (self.resumed..=now).contains(&asked)
        {
            orphan.lease_ends = orphan.lease_ends.max(asked + LEASE);
        }
    }

    pub fn on_descendants_lost(&mut self, id: SlotId) {
        self.parents.entry(id).and_modify(|parent| parent.may_have_orphans = true);
    }

    pub fn end_confinement(&mut self, id: SlotId) {
        self.parents.entry(id).and_modify(|parent| parent.terms.is_confined = false);
    }

    /// Returns whether the attempt has children, and this is news.
    pub fn note_lost(&mut self, id: SlotId) -> bool {
        self.parents.get_mut(&id).is_some_and(|parent| !std::mem::replace(&mut parent.terms.has_lost, true))
    }

    /// A descendant has used an actor. Returns the child's parent, if that is news.
    pub fn note_use_of_actors(&mut self, child: TaskId) -> Option<(SlotId, TaskId)> {
        let id = *self.parent_of.get(&child)?;
        let parent = self.parents.get_mut(&id)?;
        let task = parent.line.names().last()?.task;
        (!std::mem::replace(&mut parent.has_user_of_actors, true)).then_some((id, task))
    }

    pub fn parent(&self, id: SlotId) -> Option<&Parent> {
        self.parents.get(&id)
    }

    pub fn parent_of(&self, child: TaskId) -> Option<(SlotId, &Parent)> {
        let id = *self.parent_of.get(&child)?;
        Some((id, self.parent(id)?))
    }

    pub fn ancestors_of(&self, child: TaskId) -> Ancestors {
        self.parent_of(child).map(|(_, parent)| parent.line.clone()).unwrap_or_default()
    }

    pub fn has_confined_parent(&self, child: TaskId) -> bool {
        self.parent_of(child).is_some_and(|(_, parent)| parent.terms.is_confined)
    }

    pub fn has_lost_parent(&self, child: TaskId) -> bool {
        self.parent_of(child).is_some_and(|(_, parent)| parent.terms.has_lost)
    }

    /// What an attempt of a task that is owned here takes from its parent. Its runner was last granted a lease at `granted`.
    pub fn terms_for(&self, task: TaskId, runner: NodeId, granted: Time, cx: &Context) -> Terms {
        let Some((id, parent)) = self.parent_of(task) else { return Terms::default() };
        let (Terms { is_confined, has_lost, .. }, lessor) = (parent.terms, nearest_lessor(parent, cx));
        if !parent.is_leased {
            return Terms { is_confined, has_lost, ..Terms::default() };
        }
        let covers = |node| self.by_submitter.get(&node).is_none_or(|lease| lease.covers_children);
        let lag = if !self.revoked.contains(&id) && (runner == cx.me.node || lessor.is_none_or(covers)) {
            ((granted + LEASE) - (self.end_at_level_0(id) + FRESH_FOR)).min(LEASE)
        } else {
            LEASE
        };
        Terms { level: parent.terms.level.saturating_add(1), lag_ms: lag_ms(lag), is_confined, has_lost }
    }

    /// Whether a lease that is granted now might lag for some child. It does not while all is well.
    pub fn may_children_lag(&self, now: Time) -> bool {
        let is_whole = |it: &Lease| {
            it.covers_children && it.ends.lagging.is_empty() && now + LEASE <= it.ends.usual + FRESH_FOR
        };
        // An orphan's submitter may have rejoined, and its new leases do not count for that orphan.
        !self.revoked.is_empty()
            || !self.orphans.is_empty()
            || !self.submitters_of_parents().all(|node| self.by_submitter.get(&node).is_some_and(is_whole))
    }

    /// Each comes once, and takes one search however many parents it has.
    fn submitters_of_parents(&self) -> impl Iterator<Item = NodeId> {
        std::iter::successors(self.parents.keys().next().map(|id| id.submitter), |&submitter| {
            let last = SlotId { submitter, attempt: AttemptId(u64::MAX) };
            Some(self.parents.range((Excluded(last), Unbounded)).next()?.0.submitter)
        })
    }

    pub fn children(&self) -> usize {
        self.parent_of.len()
    }
}

/// The node that sent here the attempt, or its nearest ancestor to have come from another node.
fn nearest_lessor(parent: &Parent, cx: &Context) -> Option<NodeId> {
    parent.line.names().iter().map(|it| it.task.owner.node).rfind(|&node| node != cx.me.node)
}

/// It rounds up, so that the lease is never longer than was meant.
pub(crate) fn lag_ms(lag: Duration) -> u32 {
    lag.min(LEASE).as_micros().div_ceil(1000) as u32
}

fn lagged(end: Time, lag_ms: u32) -> Time {
    end.earlier_by(Duration::from_millis(lag_ms.into()))
}
