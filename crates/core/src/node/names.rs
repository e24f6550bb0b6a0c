//! Actors' names. Each job's driver keeps a register of that job's, so the head has nothing to save and is not needed.
//!
//! A question about a name is a *poll* by the asker's driver: of its own register, and for a namespace that jobs share, of every
//! other driver's too. A register that has the name asks the actor's owner whether the actor is still there.
//!
//! Invariant: **a name is granted only if no register has it, and no other claim of it is open.** Of two claims, the later finds
//! the earlier, since the later of two drivers to join knows the other, and its poll makes it known in turn. A register keeps
//! a name until the actor's process has exited or its lease has ended. A register ends with its job, so for a lease after that
//! a claim asks every node whether it still runs a named actor of that job's. A node that cannot be asked has by then stopped giving
//! calls to such actors, as `runner/actors/shared_name.rs` says.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::Node;
use crate::context::Context;
use crate::membership::may_run_tasks;
use crate::owner::Departure;
use crate::timing::{DRIVER_GRACE_PERIOD, LEASE_WITH_SLACK, VERDICT_AFTER};
use crate::{
    ActorId, ActorMessage, ActorName, ActorReply, JobId, Killing, Member, Message, NameHolder, NameMessage,
    NamedActor, NodeId, ProcessId, Reply, Time, Verdict, Vitality, Wanter,
};

/// After this long a poll's answer is that nobody knows, and the process asks again.
const POLL_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    register: BTreeMap<ActorName, Entry>,
    polls: BTreeMap<u64, Poll>,
    rounds: u64,
    /// Each tick checks the entry after this one, so that the names of dead actors do not pile up.
    checked: Option<ActorName>,
    /// A silent driver's register has gone with it, and its actors may have leases until then.
    unsettled_until: Time,
    /// The jobs that have ended or been declared dead, each until its actors' last leases have.
    ended: BTreeMap<JobId, Time>,
    /// A node that was declared dead for its silence cannot be asked, and may run actors until then.
    unreachable_until: Time,
}

#[derive(Clone, Debug)]
struct Entry {
    holder: NamedActor,
    /// Set once the node of the actor's owner has died: when every lease that it had granted has ended.
    free_at: Option<Time>,
}

#[derive(Clone, Debug)]
struct Poll {
    /// There is none if a driver that was declared dead is claiming its job's names again.
    asker: Option<Wanter>,
    name: ActorName,
    claim: Option<NamedActor>,
    awaited: BTreeSet<NodeId>,
    is_unsettled: bool,
    /// An actor of a silent driver's has had the name, and may come back with it.
    may_return: bool,
    has_asked_hosts: bool,
    ends: Time,
}

impl Poll {
    /// A silent driver's register cannot be asked, and a task must not take its names for free ones, since it may return.
    /// Another driver is told the present truth once that job's leases have `ended`, so that a relaunch creates its actor.
    fn ask_hosts_if_needed(&mut self, round: u64, ended: &BTreeMap<JobId, Time>, cx: &mut Context) {
        if self.claim.is_some()
            || self.name.namespace.is_none()
            || std::mem::replace(&mut self.has_asked_hosts, true)
        {
            return;
        }
        let silent = cx.roster.members().filter(|it| Departure::of(it) != Departure::Final);
        let is_drivers = self.asker.is_some_and(|it| it.worker.process == ProcessId::DRIVER);
        let absent: Vec<_> = silent
            .map(|it| JobId::of_driver(it.peer.incarnation.node))
            .filter(|job| !is_drivers || ended.get(job).is_some_and(|&until| cx.now < until))
            .collect();
        self.awaited.extend(cx.roster.live_runners().take_while(|_| !absent.is_empty()));
        for &node in &self.awaited {
            send(node, NameMessage::Recall { round, name: self.name.clone(), absent: absent.clone() }, cx);
        }
    }
}

pub(super) fn send(to: NodeId, message: NameMessage, cx: &mut Context) {
    cx.send(to, Message::Actor(ActorMessage::Name(Box::new(message))));
}

fn take_out<K: Ord + Clone, V>(map: &mut BTreeMap<K, V>, is_taken: impl Fn(&K, &V) -> bool) -> Vec<(K, V)> {
    let keys: Vec<_> =
        map.iter().filter(|(key, value)| is_taken(key, value)).map(|(key, _)| key.clone()).collect();
    keys.iter().filter_map(|key| map.remove_entry(key)).collect()
}

impl Names {
    pub fn len(&self) -> usize {
        self.register.len() + self.polls.len()
    }

    pub fn on_verdict(&mut self, dead: &Member, now: Time) {
        let node = dead.peer.incarnation.node;
        for entry in self.register.values_mut().filter(|it| it.holder.actor.owner.node == node) {
            entry.free_at.get_or_insert(now + LEASE_WITH_SLACK);
        }
        if dead.verdict == Some(Verdict::Silent) && may_run_tasks(dead) {
            self.unreachable_until = now + LEASE_WITH_SLACK;
        }
        if dead.profile.as_ref().is_none_or(|it| it.has_driver) {
            self.ended.retain(|_, until| now < *until);
            self.ended.insert(JobId::of_driver(node), now + LEASE_WITH_SLACK);
        }
        if Departure::of(dead) != Departure::Final {
            let has_had_grace = dead.profile.as_ref().is_some_and(|it| it.is_only_driver());
            let silent_for = if has_had_grace { DRIVER_GRACE_PERIOD } else { VERDICT_AFTER };
            self.unsettled_until =
                self.unsettled_until.max(now + LEASE_WITH_SLACK.saturating_sub(silent_for));
        }
        self.polls.values_mut().filter(|poll| poll.awaited.contains(&node)).for_each(|poll| poll.ends = now);
    }

    /// This driver has been declared dead, so other jobs may have taken its shared names.
    pub fn on_reborn(&mut self, cx: &mut Context) {
        // Their answers so far may be out of date.
        self.polls.values_mut().for_each(|poll| (poll.is_unsettled, poll.ends) = (true, cx.now));
        for (name, entry) in
            take_out(&mut self.register, |name, it| name.namespace.is_some() && it.free_at.is_none())
        {
            self.open(None, name, Some(entry.holder), cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        for (_, poll) in take_out(&mut self.polls, |_, poll| poll.ends <= cx.now) {
            match poll.asker {
                Some(_) => self.close(poll, NameHolder::Unknown, cx),
                None => self.open(None, poll.name, poll.claim, cx),
            }
        }
        let after = self.checked.take().map_or(Unbounded, Excluded);
        if let Some(name) = self.register.range((after, Unbounded)).next().map(|(name, _)| name.clone()) {
            self.check(&name, None, cx);
            self.checked = Some(name);
        }
    }

    fn open(&mut self, asker: Option<Wanter>, name: ActorName, claim: Option<NamedActor>, cx: &mut Context) {
        let mut awaited = BTreeSet::from([cx.me.node]);
        let is_shared_claim = name.namespace.is_some() && claim.is_some();
        let ended = self.ended.iter().filter(|&(_, &until)| is_shared_claim && cx.now < until);
        let ended: Vec<_> = ended.map(|(&job, _)| job).collect();
        if name.namespace.is_some() {
            let live = cx.roster.members().filter(|member| member.verdict.is_none());
            let drivers = live
                .filter(|member| member.profile.as_ref().is_none_or(|it| it.has_driver || !ended.is_empty()));
            awaited.extend(drivers.map(|member| member.peer.incarnation.node));
        }
        self.rounds += 1;
        for &driver in &awaited {
            send(
                driver,
                NameMessage::Poll { round: self.rounds, name: name.clone(), ended: ended.clone() },
                cx,
            );
        }
        let is_unsettled = (name.namespace.is_some() && cx.now < self.unsettled_until)
            || (!ended.is_empty() && cx.now < self.unreachable_until);
        let ends = cx.now + POLL_LASTS;
        self.polls.insert(
            self.rounds,
            Poll {
                asker,
                name,
                claim,
                awaited,
                is_unsettled,
                may_return: false,
                has_asked_hosts: false,
                ends,
            },
        );
    }

    fn on_poll(&mut self, from: NodeId, round: u64, name: &ActorName, cx: &mut Context) {
        let is_rival = |(&other, poll): (&u64, &Poll)| {
            poll.claim.is_some()
                && poll.name == *name
                && !poll.is_unsettled
                && (cx.me.node, other) != (from, round)
        };
        let is_claimed = self.polls.iter().any(is_rival);
        let is_reclaimed = self.polls.iter().any(|it| it.1.asker.is_none() && is_rival(it));
        let holder = match self.check(name, Some((from, round)), cx) {
            None => return,
            Some(NameHolder::Nobody) if is_reclaimed => NameHolder::Unknown,
            Some(NameHolder::Nobody) if is_claimed => NameHolder::Unsettled,
            Some(holder) => holder,
        };
        send(from, NameMessage::Polled { round, holder }, cx);
    }

    /// What the register says of a name. `None` if it has had to ask the actor's owner.
    fn check(
        &mut self,
        name: &ActorName,
        poll: Option<(NodeId, u64)>,
        cx: &mut Context,
    ) -> Option<NameHolder> {
        match self.register.get(name) {
            Some(&Entry { holder: NamedActor { actor, .. }, free_at: None }) => {
                send(actor.owner.node, NameMessage::Check { name: name.clone(), actor, poll }, cx);
                None
            }
            Some(&Entry { free_at: Some(free_at), .. }) if cx.now < free_at => Some(NameHolder::Unsettled),
            _ => {
                self.register.remove(name);
                Some(NameHolder::Nobody)
            }
        }
    }

    fn on_checked(
        &mut self,
        (name, actor): (ActorName, ActorId),
        poll: Option<(NodeId, u64)>,
        vitality: Vitality,
        cx: &mut Context,
    ) {
        let mut holder = self.register.get(&name).map(|it| it.holder.clone()).filter(|it| it.actor == actor);
        if holder.take_if(|_| vitality == Vitality::Gone).is_some() {
            self.register.remove(&name);
        }
        let Some((driver, round)) = poll else { return };
        let holder = match holder {
            None => return self.on_poll(driver, round, &name, cx),
            Some(holder) if vitality == Vitality::Alive => NameHolder::Actor(holder),
            Some(_) => NameHolder::Unsettled,
        };
        send(driver, NameMessage::Polled { round, holder }, cx);
    }

    fn on_polled(&mut self, from: NodeId, round: u64, holder: NameHolder, cx: &mut Context) {
        let Some(poll) = self.polls.get_mut(&round) else { return };
        poll.awaited.remove(&from);
        poll.is_unsettled |= holder != NameHolder::Nobody;
        poll.may_return |= holder == NameHolder::Unknown;
        if poll.awaited.is_empty() && !matches!(holder, NameHolder::Actor(_)) {
            poll.ask_hosts_if_needed(round, &self.ended, cx);
        }
        let holder = match holder {
            NameHolder::Actor(_) => holder,
            // A poll with no asker is repeated when it has lasted its time.
            _ if !poll.awaited.is_empty() || (poll.is_unsettled && poll.asker.is_none()) => return,
            _ if poll.may_return => NameHolder::Unknown,
            _ if poll.is_unsettled => NameHolder::Unsettled,
            _ => NameHolder::Nobody,
        };
        let poll = self.polls.remove(&round).expect("it was just found");
        self.close(poll, holder, cx);
    }

    fn close(&mut self, Poll { asker, name, claim, .. }: Poll, mut holder: NameHolder, cx: &mut Context) {
        match claim {
            Some(claim) if holder == NameHolder::Nobody => {
                let free_at = cx.roster.is_dead(claim.actor.owner.node).then(|| cx.now + LEASE_WITH_SLACK);
                self.register.insert(name, Entry { holder: claim.clone(), free_at });
                holder = NameHolder::Actor(claim);
            }
            Some(NamedActor { actor, .. }) if asker.is_none() => {
                cx.send(actor.owner.node, Message::Actor(ActorMessage::Kill(actor, Killing::ForGood)));
            }
            _ => {}
        }
        if let Some(asker) = asker {
            send(asker.worker.node, NameMessage::Answer { asker, holder }, cx);
        }
    }
}

impl Node {
    /// Whether one of the heads may be leading beyond a cut, and so passing this side's names on.
    pub fn note_head_out_of_reach(&mut self, is_any: bool) {
        self.services.cx.suspicion.head_contact.is_any_head_out_of_reach = is_any;
    }

    pub(super) fn on_name_message(&mut self, from: NodeId, message: NameMessage) {
        let cx = &mut self.services.cx;
        match message {
            NameMessage::Ask { asker, name, claim } => self.names.open(Some(asker), name, claim, cx),
            NameMessage::Answer { asker: Wanter { worker, request }, holder } => {
                let asker = self.owners.of_running(worker.process);
                let Some(asker) = asker.filter(|it| it.job() == JobId::of_driver(from)) else { return };
                if let NameHolder::Actor(NamedActor { actor, .. }) = holder
                    && actor.owner == worker
                {
                    asker.on_actor_named(actor.seq);
                }
                if let NameHolder::Actor(NamedActor { actor, .. }) = holder {
                    self.report_use_of_actor(worker.process, actor);
                }
                self.services.cx.reply(worker.process, Reply::Actor(ActorReply::Holder(request, holder)));
            }
            NameMessage::Poll { round, ended, .. } if self.runner.hosts_named_actor_of(&ended) => {
                send(from, NameMessage::Polled { round, holder: NameHolder::Unsettled }, cx)
            }
            NameMessage::Poll { round, name, .. } => self.names.on_poll(from, round, &name, cx),
            NameMessage::Polled { round, holder } => self.names.on_polled(from, round, holder, cx),
            NameMessage::Recall { round, name, absent } => {
                let has_had_it = absent.into_iter().any(|job| self.runner.has_hosted(job, &name, cx));
                let holder = if has_had_it { NameHolder::Unknown } else { NameHolder::Nobody };
                send(from, NameMessage::Polled { round, holder }, cx)
            }
            NameMessage::Confirm { name, actor, life, asked } => {
                if self.names.register.get(&name).is_some_and(|it| it.holder.actor == actor) {
                    let sure_until = asked + cx.suspicion.head_contact.time_left(cx.now);
                    send(from, NameMessage::Confirmed(life, sure_until), cx);
                }
            }
            NameMessage::Confirmed(life, until) => {
                self.runner.on_name_confirmed(life, until, &mut self.services)
            }
            NameMessage::Check { name, actor, poll } => {
                let owner = self.owners.get(actor.owner);
                let vitality = if owner.is_some_and(|it| it.is_actor_alive(actor.seq)) {
                    Vitality::Alive
                } else if owner.is_some_and(|it| it.pending_template(actor.seq).is_some())
                    || self.services.placement.has_rivals(actor)
                {
                    Vitality::Dying
                } else {
                    Vitality::Gone
                };
                send(from, NameMessage::Checked { name, actor, poll, vitality }, cx);
            }
            NameMessage::Checked { name, actor, poll, vitality } => {
                self.names.on_checked((name, actor), poll, vitality, cx)
            }
        }
    }
}
