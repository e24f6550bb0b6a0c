//! The head's process, its folder and the nodes' connections to it.
//!
//! A node has at most one connection. One that ends loses whatever was still on its way to the node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::timing::{HEAD_SILENCE, HEARTBEAT, VERDICT_AFTER};
use tenure_core::{
    ConnectionId, Event, FromHead, Head, HeadConfig, HeadEffect, HeadEvent, Incarnation, Member, NodeId,
    Origin, Peer, RosterRecord, RosterUpdate, TermId, Time, ToHead, Verdict,
};

use super::Machines;
use super::inbox::Inbox;
use crate::agenda::{Action, Alarm};
use crate::env::Env;
use crate::oracle::{History, Oracle};
use crate::plan::{Folder, Manner};
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure, violation};

/// The head shares the machine of slot 0.
pub const HEAD_HOST: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 0));

const REDIAL: Duration = Duration::from_millis(250);

struct Connection {
    node: NodeId,
    up: VecDeque<HeadEvent>,
    down: VecDeque<FromHead>,
}

#[derive(Default)]
pub struct HeadServer {
    pub inbox: Inbox<ConnectionId, HeadEvent>,
    core: Option<Head>,
    alarm: Alarm,
    term: TermId,
    /// When it last had cause to withhold its verdicts, and did.
    last_in_minority: Option<Time>,
    folder: Vec<RosterRecord>,
    /// What the folder held each time that it was replaced.
    backups: Vec<Vec<RosterRecord>>,
    /// Every verdict since the folder was last lost, including those that the head has forgotten.
    buried: FxHashSet<Incarnation>,
    /// Each incarnation that any head has saved as alive, even in a folder that has since been lost.
    admitted: BTreeMap<Incarnation, Member>,
    /// As the running head sees them.
    connections: FxHashMap<ConnectionId, Connection>,
    /// As the nodes see them. After a silent crash, they lead nowhere.
    dialled: FxHashMap<NodeId, ConnectionId>,
    connections_made: u64,
}

impl HeadServer {
    pub fn is_running(&self) -> bool {
        self.core.is_some()
    }

    pub fn start(&mut self, folder: Folder, plan: &crate::Plan, env: &mut Env) {
        if folder != Folder::Current {
            self.buried.clear();
        }
        match folder {
            Folder::Current => {}
            Folder::Old => {
                if let Some(backup) = env.rng.choice(&self.backups) {
                    self.folder.clone_from(backup);
                }
                self.folder.truncate(env.rng.usize(..=self.folder.len()));
            }
            Folder::Empty => self.folder.clear(),
        }
        env.announce(Site::Head, format_args!("starts, with its folder {folder:?}"));
        let mut saved = self.folder.clone();
        env.rng.shuffle(&mut saved);
        self.term.0 += 1;
        let origin = if self.term > TermId(1) { Origin::Successor(saved) } else { Origin::Founder };
        let core = self.core.insert(Head::new(
            HeadConfig { origin, term: self.term, host: HEAD_HOST, remembrance: plan.remembrance() },
            env.now(),
        ));
        core.set_accounts(plan.accounts.clone());
        env.recordings.iter_mut().for_each(|it| it.add_head(core));
        self.alarm.hasten(env.now(), &mut env.agenda, Action::PollHead);
        self.reset_all(env);
    }

    pub fn crash(&mut self, manner: Manner, env: &mut Env) {
        self.core = None;
        self.connections.clear();
        self.inbox.clear();
        if manner == Manner::Plain {
            self.reset_all(env);
        }
    }

    fn reset_all(&mut self, env: &mut Env) {
        for (node, _) in self.dialled.drain() {
            env.agenda.after(REDIAL.mul_f32(env.rng.f32()), Action::Dial(node));
        }
    }

    pub fn dial(&mut self, node: NodeId, env: &mut Env) -> Option<Event> {
        if !self.is_running() || env.troubles.parted_until(Site::Node(node), Site::Head) > env.now() {
            env.agenda.after(REDIAL, Action::Dial(node));
            return None;
        }
        self.connections_made += 1;
        let id = ConnectionId(self.connections_made);
        self.connections.insert(id, Connection { node, up: VecDeque::new(), down: VecDeque::new() });
        self.dialled.insert(node, id);
        Some(Event::HeadConnected)
    }

    /// The node's process has ended.
    pub fn hang_up(&mut self, node: NodeId, env: &mut Env) {
        self.push(node, HeadEvent::ClosedByKernel, env);
        self.dialled.remove(&node);
    }

    pub fn redial(&mut self, node: NodeId, env: &mut Env) {
        self.push(node, HeadEvent::Closed, env);
        if self.dialled.remove(&node).is_some() {
            env.soon(env.pace.link, Action::Dial(node));
        }
    }

    /// Both ends find at once that the connection has broken, though nothing can pass between them.
    pub fn reset(&mut self, node: NodeId, env: &mut Env) {
        if let Some(id) = self.dialled.get(&node).copied().filter(|id| self.connections.remove(id).is_some())
        {
            self.inbox.admit(id, HeadEvent::Closed(id)).into_iter().for_each(|event| self.tell(event, env));
        }
        self.redial(node, env);
    }

    pub fn send(&mut self, node: NodeId, message: ToHead, env: &mut Env) {
        self.push(node, |id| HeadEvent::Received(id, message), env);
    }

    fn push(&mut self, node: NodeId, event: impl FnOnce(ConnectionId) -> HeadEvent, env: &mut Env) {
        if let Some(&id) = self.dialled.get(&node)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.up.push_back(event(id));
            env.soon(env.pace.link, Action::ToHead(node, id));
        }
    }

    pub fn deliver_to_head(&mut self, id: ConnectionId, env: &mut Env) {
        let Some(event) = self.connections.get_mut(&id).and_then(|it| it.up.pop_front()) else { return };
        if matches!(event, HeadEvent::Closed(_) | HeadEvent::ClosedByKernel(_)) {
            self.connections.remove(&id);
        }
        self.inbox.admit(id, event).into_iter().for_each(|event| self.tell(event, env));
    }

    pub fn read_inbox(&mut self, env: &mut Env) {
        self.inbox.read(env).into_iter().for_each(|event| self.tell(event, env));
    }

    pub fn deliver_to_node(&mut self, node: NodeId, id: ConnectionId) -> Option<Event> {
        let message = self.connections.get_mut(&id)?.down.pop_front()?;
        (self.dialled.get(&node) == Some(&id)).then_some(Event::FromHead(message))
    }

    pub fn probe(&mut self, peer: Peer, machines: &Machines, env: &mut Env) {
        let node = peer.incarnation.node;
        if env.troubles.is_on(env.now(), |trouble| trouble == Trouble::Rejecting(node)) {
            self.tell(HeadEvent::Refused(peer.incarnation), env);
        } else if machines.refuses(node)
            && env.troubles.parted_until(Site::Node(node), Site::Head) <= env.now()
        {
            let absence = if peer.address.ip() == HEAD_HOST { HeadEvent::Gone } else { HeadEvent::Refused };
            self.tell(absence(peer.incarnation), env);
        }
    }

    fn tell(&mut self, event: HeadEvent, env: &mut Env) {
        let Some(core) = &mut self.core else { return };
        env.note(Site::Head, format_args!("<- {event:?}"));
        env.recordings.iter_mut().for_each(|it| it.add_head_step(env.agenda.now(), Some(&event)));
        core.handle(env.now(), event);
        self.alarm.hasten(env.now() + env.pace.poll, &mut env.agenda, Action::PollHead);
    }

    pub fn poll(&mut self, machines: &Machines, env: &mut Env, oracle: &mut Oracle) -> Checked {
        let is_due = self.alarm.rings(&mut env.agenda, Action::PollHead);
        let Some(core) = self.core.as_mut().filter(|_| is_due) else { return Ok(()) };
        core.note_inbound_lag(env.now(), self.inbox.inbound_lag(env.now()));
        env.recordings.iter_mut().for_each(|it| it.add_head_step(env.agenda.now(), None));
        let mut effects = Vec::new();
        let next = core.poll(env.now(), &mut effects).max(Time { micros: env.now().micros + 1 });
        self.alarm.set(next, &mut env.agenda, Action::PollHead);
        let (withholds_verdicts, awaits_quorum) = (core.withholds_verdicts(), core.awaits_quorum(env.now()));
        for effect in effects {
            env.note(Site::Head, format_args!("-> {effect:?}"));
            match effect {
                HeadEffect::SaveNames(records) => self.folder.extend(records),
                HeadEffect::Save(members) => {
                    members.iter().try_for_each(|member| oracle.history.review(member, machines, env))?;
                    let dead = members.iter().filter(|member| member.verdict.is_some());
                    self.buried.extend(dead.map(|member| member.peer.incarnation));
                    for member in members.iter().filter(|member| member.verdict.is_none()) {
                        let known =
                            self.admitted.get(&member.peer.incarnation).and_then(|it| it.profile.clone());
                        let line = Member { profile: member.profile.clone().or(known), ..member.clone() };
                        self.admitted.insert(member.peer.incarnation, line);
                    }
                    self.folder.extend(members.into_iter().map(RosterRecord::Line));
                }
                HeadEffect::Replace(records) => {
                    env.coverage.count("head: raised its horizon");
                    self.backups.push(std::mem::replace(&mut self.folder, records));
                    for member in self.condemned_by_horizon(machines) {
                        oracle.history.review(&member, machines, env)?;
                    }
                }
                HeadEffect::Send(id, message) => {
                    self.check_none_is_revived(&message)?;
                    if let FromHead::Ack { silent_drivers: Some(silent_drivers), .. } = &message {
                        for &driver in silent_drivers {
                            oracle.history.review_grace_period(driver, machines, env)?;
                        }
                    }
                    if let Some(connection) = self.connections.get_mut(&id) {
                        connection.down.push_back(message);
                        env.soon(env.pace.link, Action::FromHead(connection.node, id));
                    }
                }
                HeadEffect::Probe(peer) => env.soon(env.pace.link * 2, Action::Probe(peer)),
                HeadEffect::Close(_, why) => {
                    return Err(violation!(NoFalseDeath, None, "the head refuses a correct message: {why}"));
                }
            }
        }
        if withholds_verdicts {
            self.check_has_cause_to_withhold(machines, &oracle.history, env)?;
        }
        // It finds that it is in a minority sooner if a verdict is due, since it then asks every member to answer.
        if withholds_verdicts || (awaits_quorum && self.missing_members(machines, env).1) {
            env.troubles.prolong(Trouble::HeadInMinority, env.now(), next + env.pace.poll);
        }
        Ok(())
    }

    /// The members that the head may not have heard lately, and whether that leaves it in a minority.
    fn missing_members(&self, machines: &Machines, env: &Env) -> (Vec<Peer>, bool) {
        let is_missing = |peer: &Peer| {
            let sites = [Site::Head, Site::Node(peer.incarnation.node)];
            !machines.is_running(peer.incarnation.node)
                || env.troubles.hindered_until(&sites) > env.ago(VERDICT_AFTER)
        };
        let (missing, heard): (Vec<_>, Vec<_>) = self.living().into_iter().partition(is_missing);
        let is_isolated = missing.len() > 1 && heard.iter().all(|peer| peer.address.ip() == HEAD_HOST);
        let is_minority = missing.len() > heard.len() || is_isolated;
        (missing, is_minority)
    }

    /// Other checks are lenient while the head withholds its verdicts, so it must have cause all the while.
    fn check_has_cause_to_withhold(&mut self, machines: &Machines, history: &History, env: &Env) -> Checked {
        let (missing, is_minority) = self.missing_members(machines, env);
        let is_overloaded =
            self.core.as_ref().is_some_and(Head::is_fleet_overloaded) && self.were_many_late(history, env);
        if is_minority || is_overloaded {
            self.last_in_minority = Some(env.now());
        }
        // A node that joins can end a minority, and the head sees that at its next count.
        let grace = if env.troubles.minority_until() < env.now() { Duration::ZERO } else { HEARTBEAT };
        let has_cause = self.last_in_minority >= Some(env.ago(grace));
        ensure!(has_cause, Progress, None, "the head withholds verdicts, and misses only {missing:?}");
        Ok(())
    }

    /// Whether members on four machines, alive or since dead, could have been late enough to look like an overload. That
    /// lasts 6 s after the last of four late answers within 6 s. One that was cut off takes a moment to call again.
    fn were_many_late(&self, history: &History, env: &Env) -> bool {
        let since = env.ago(2 * VERDICT_AFTER + HEAD_SILENCE);
        let machine_if_late = |Member { peer, .. }: &Member| {
            let site = Site::Node(peer.incarnation.node);
            // The head's own pause, outage or inbound lag makes nobody late.
            let delays_it = |trouble| match trouble {
                Trouble::HeadDown | Trouble::Paused(Site::Head) => false,
                Trouble::Behind(behind, _) => behind == site,
                _ => trouble.parts(Site::Head, site),
            };
            // A trouble that begins after its death does not make it late. One that holds up its last heartbeats does.
            let was_held_up = |at: Time| {
                !env.troubles.total(Time { micros: at.micros.saturating_sub(1) }, at, delays_it).is_zero()
            };
            let died = history.stopped.get(&peer.incarnation.node).copied();
            let lived_until = died.filter(|&at| !was_held_up(at)).unwrap_or(env.now());
            (!env.troubles.total(since, lived_until, delays_it).is_zero()).then(|| peer.address.ip())
        };
        // A member that only a lost folder had has never answered this head.
        let saved = self.folder.iter().filter_map(|record| match record {
            RosterRecord::Line(line) => Some(line),
            RosterRecord::Horizon(_) | RosterRecord::Name(..) => None,
        });
        let forgotten = self.admitted.values().filter(|it| self.buried.contains(&it.peer.incarnation));
        saved.chain(forgotten).filter_map(machine_if_late).collect::<BTreeSet<_>>().len() >= 4
    }

    /// A horizon is a verdict on each running member below it that has no line. That is judged like a saved one.
    fn condemned_by_horizon(&self, machines: &Machines) -> Vec<Member> {
        let Some(RosterRecord::Horizon(horizon)) = self.folder.last() else { return Vec::new() };
        let has_line = |it: Incarnation| {
            self.folder
                .iter()
                .any(|record| matches!(record, RosterRecord::Line(line) if line.peer.incarnation == it))
        };
        let running = machines.running().map(|it| it.core.incarnation());
        let condemned = running.filter(|&it| horizon.covers(it) && !has_line(it));
        let lines = condemned.filter_map(|it| self.admitted.get(&it));
        lines.map(|line| Member { verdict: Some(Verdict::Silent), ..line.clone() }).collect()
    }

    /// Those that the folder has alive.
    fn living(&self) -> Vec<Peer> {
        let mut latest = FxHashMap::<NodeId, (Incarnation, bool, Peer)>::default();
        for record in &self.folder {
            if let RosterRecord::Line(Member { peer, verdict, .. }) = record {
                let line = (peer.incarnation, verdict.is_some(), *peer);
                latest.entry(peer.incarnation.node).and_modify(|it| *it = line.max(*it)).or_insert(line);
            }
        }
        latest.into_values().filter_map(|(_, is_dead, peer)| (!is_dead).then_some(peer)).collect()
    }

    fn check_none_is_revived(&self, message: &FromHead) -> Checked {
        let FromHead::Update(RosterUpdate { lines, .. }) = message else { return Ok(()) };
        for line in lines.iter().filter(|line| line.verdict.is_none()) {
            ensure!(
                !self.buried.contains(&line.peer.incarnation),
                NoRevival,
                None,
                "the head tells {line:?}"
            );
        }
        Ok(())
    }
}
