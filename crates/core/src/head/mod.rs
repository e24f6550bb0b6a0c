//! The head keeps the roster, and the [register](register) of the actors' names that jobs share. It alone declares an incarnation dead.
//!
//! It saves a line of the roster before it tells anyone. What it finds saved may be old or empty, so
//! unless it founds the cluster it first only listens, and catches up from the nodes.
//!
//! What it finds may even be a copy from a cluster that is still running. So it offers nobody a node that has not called
//! it, and gives no verdict on one that has another head.

mod bulletin;
pub mod election;
mod feeds;
mod liveness;
mod losses;
mod quorum;
mod quorum_check;
mod register;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use crate::membership::Roster;
use crate::membership::changelog::Position;
use crate::policy::Allocator;
use crate::timing::{CATCH_UP, HEAD_SILENCE};
use crate::{
    Accounts, Backlog, CapUse, ConnectionId, FromHead, Hello, Horizon, Incarnation, JobId, Map, Member,
    NodeId, Peer, Relay, Remains, RosterRecord, RosterUpdate, Set, TermId, Time, ToHead, Usage, Verdict,
    Violation, WaitReason,
};
use bulletin::Bulletin;
use feeds::{Feeds, Group, Holding, Turn, Unrecognised};
use liveness::{Contact, Liveness};
use losses::Losses;
use register::Register;

const TICK: Duration = Duration::from_millis(250);

/// A new head keeps a request for the status no longer than this, though some members have yet to report.
const STATUS_WITHIN: Duration = Duration::from_millis(1500);

/// So many nodes a tick are told who is quiet. One that reaches the next head is enough.
const WITNESSES_PER_TICK: usize = 16;

/// A longer list of silent drivers is sent to each member only when it changes.
const SILENT_DRIVERS_REPEATED: usize = 8;

/// A member that can reach hardly any peer is not sent all their dead workers.
const DEAD_OWNERS_PER_ACK: usize = 1024;

#[derive(Clone, Debug)]
pub struct HeadConfig {
    pub origin: Origin,
    /// No other head may have had it, and it is not zero.
    pub term: TermId,
    /// The address that the head listens on. Members with the same one are on its machine.
    pub host: IpAddr,
    /// The dead stay in the roster for between once and twice this long.
    pub remembrance: Duration,
}

#[derive(Clone, Debug)]
pub enum Origin {
    /// No node can have known an earlier head.
    Founder,
    /// With whatever earlier heads saved, and with any repeats. Only the records of names need be in order.
    Successor(Vec<RosterRecord>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeadEvent {
    Received(ConnectionId, ToHead),
    /// With a goodbye, or by a reset or an error.
    Closed(ConnectionId),
    /// The caller's kernel closed it in good order but with no goodbye, as it does when a process dies.
    ClosedByKernel(ConnectionId),
    /// A `Probe` was refused on another machine, which a firewall may also do.
    Refused(Incarnation),
    /// A `Probe` was refused on the head's own machine, or answered by some other process.
    Gone(Incarnation),
    /// A `Probe` was answered by a member that is in touch with another head.
    HasAnotherHead(Incarnation),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeadEffect {
    /// Record these lines of the roster durably, before starting the next effect. A head that finds
    /// that another has taken its place starts no more. One whose disk is full carries on: the nodes
    /// remember the roster too.
    Save(Vec<Member>),
    /// The same, for changes to the register of names.
    SaveNames(Vec<RosterRecord>),
    /// The same, but these replace all that was saved before. None may be kept without those before it.
    Replace(Vec<RosterRecord>),
    Send(ConnectionId, FromHead),
    /// Dial the node, to see whether its process is plainly gone.
    Probe(Peer),
    /// The caller broke the protocol. Say so in the log, and close the connection.
    Close(ConnectionId, Violation),
}

/// The head. It is driven like a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct Head {
    term: TermId,
    roster: Roster,
    liveness: Liveness,
    stage: Stage,
    listeners: BTreeMap<ConnectionId, Incarnation>,
    feeds: Feeds,
    /// Those who wait for the status, and since when.
    asking: BTreeMap<ConnectionId, Time>,
    bulletin: Bulletin,
    allocator: Allocator,
    policy_digest: u64,
    /// The connection on which each member last spoke.
    routes: Map<NodeId, ConnectionId>,
    /// The members that this head has told to drain, and that have not said goodbye.
    drains: Set<NodeId>,
    /// The nodes whose profiles some member has been denied, since they had yet to call.
    withheld: Set<NodeId>,
    losses: Losses,
    register: Register,
    remembrance: Duration,
    forget_at: Time,
    /// Who was quiet at the last tick, and for how long.
    quiet: Vec<(Incarnation, Duration)>,
    /// How many more nodes are to be told of that.
    witnesses_wanted: usize,
    /// The drivers that were in their grace period at the last tick.
    silent_drivers: Vec<Incarnation>,
    told_silent_drivers: Set<ConnectionId>,
    /// Whether a connection has closed, or the clock has ticked, since the last probes.
    may_probe: bool,
    effects: Vec<HeadEffect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// It admits nobody and tells nothing, since the first to call may be dead without knowing it.
    Listening,
    /// It gives a status only if every known member is in, since some may still be on their way.
    Gathering,
    CaughtUp,
}

impl Head {
    pub fn new(HeadConfig { origin, term, host, remembrance }: HeadConfig, now: Time) -> Self {
        let (stage, saved) = match origin {
            Origin::Founder => (Stage::CaughtUp, Vec::new()),
            Origin::Successor(saved) => (Stage::Listening, saved),
        };
        let mut register = Register::replay(&saved);
        register.is_caught_up = stage == Stage::CaughtUp;
        let (bulletin, roster) = Bulletin::replay(saved);
        let mut liveness = Liveness::new(host, now);
        roster.live_peers().for_each(|peer| liveness.enrol(peer));
        roster.members().for_each(|line| liveness.on_roster_line(line));
        let mut allocator = Allocator::default();
        roster.members().for_each(|line| allocator.on_roster_line(line));
        Self {
            term,
            allocator,
            policy_digest: 0,
            routes: Map::default(),
            drains: Set::default(),
            withheld: Set::default(),
            told_silent_drivers: Set::default(),
            losses: Losses::default(),
            register,
            liveness,
            stage,
            listeners: BTreeMap::new(),
            feeds: Feeds::default(),
            asking: BTreeMap::new(),
            bulletin,
            remembrance,
            forget_at: now + remembrance,
            quiet: Vec::new(),
            witnesses_wanted: 0,
            silent_drivers: Vec::new(),
            may_probe: false,
            effects: Vec::new(),
            roster,
        }
    }

    pub fn handle(&mut self, now: Time, event: HeadEvent) {
        match event {
            HeadEvent::Received(connection, message) => {
                if let Err(why) = self.check(&message) {
                    self.on_closed(connection, Contact::Lost);
                    return self.effects.push(HeadEffect::Close(connection, why));
                }
                self.liveness.hear_somebody(now);
                self.on_message(connection, message, now);
            }
            HeadEvent::Closed(connection) => self.on_closed(connection, Contact::Lost),
            HeadEvent::ClosedByKernel(connection) => self.on_closed(connection, Contact::ClosedByKernel),
            HeadEvent::Refused(incarnation) if self.may_be_firewalled(incarnation.node) => {}
            // A firewall may be the cause, and the node's workers may then be running still.
            HeadEvent::Refused(incarnation) if !self.liveness.was_closed_by_kernel(incarnation.node) => {
                self.condemn(incarnation, Verdict::Silent)
            }
            HeadEvent::Refused(incarnation) | HeadEvent::Gone(incarnation) => {
                self.condemn(incarnation, Verdict::Gone)
            }
            HeadEvent::HasAnotherHead(incarnation) => {
                if self.liveness.hear_of_another_head(incarnation) {
                    self.allocator.remove_runner(incarnation.node);
                }
            }
        }
    }

    /// That node has left by choice, so the status is not to call it missing. Nothing else follows from this.
    pub fn note_farewell(&mut self, node: NodeId) {
        self.losses.on_farewell(node, &self.roster);
    }

    /// Does the work that is due, appends the effects, and says when to be called next at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<HeadEffect>) -> Time {
        if now >= self.liveness.ticked() + TICK {
            self.tick(now);
        }
        for incarnation in self.liveness.take_verdicts(now) {
            self.condemn(incarnation, Verdict::Silent);
        }
        let next_tick = self.liveness.ticked() + TICK;
        let speaks = self.stage > Stage::Listening;
        if speaks {
            self.forget_the_dead(now);
            if std::mem::take(&mut self.may_probe) {
                self.effects.extend(self.liveness.take_probes(now).map(HeadEffect::Probe));
            }
        }
        self.feed(speaks, now);
        self.answer_status(now);
        // What the admissions have changed is announced at the next poll.
        let next_round = self.feeds.next_round(self.bulletin.changes().end()).filter(|_| speaks);
        let next_round = next_round.into_iter().chain(self.feeds.next_relay()).min();
        let next_tick = self.allocate(now).map_or(next_tick, |due| due.min(next_tick));
        for (node, words) in if speaks { self.register.take_unsent() } else { BTreeMap::new() } {
            if let Some(&connection) = self.routes.get(&node).filter(|it| self.listeners.contains_key(it)) {
                self.send(connection, FromHead::Names(words));
            }
        }
        self.bulletin.save(&self.roster, &mut self.register, effects);
        effects.append(&mut self.effects);
        next_round.map_or(next_tick, |due| due.min(next_tick))
    }

    /// Puts a policy in force, here and on every member.
    pub fn set_accounts(&mut self, accounts: Arc<Accounts>) {
        let told = self.listeners.keys().map(|&it| HeadEffect::Send(it, FromHead::Policy(accounts.clone())));
        self.effects.extend(told);
        self.policy_digest = accounts.digest();
        self.allocator.set_accounts(accounts);
    }

    /// Messages may have been waiting this long to be read, so nodes may not be as silent as they seem.
    pub fn note_inbound_lag(&mut self, now: Time, waited: Duration) {
        self.liveness.note_inbound_lag(waited, now);
    }

    /// If not, it may be the one that is cut off, and should yield to a standby that nodes can reach.
    pub fn hears_most(&self, now: Time) -> bool {
        self.liveness.hears_most(now)
    }

    /// The addresses that live members advertise. The head relays to no other.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.roster.live_peers().map(|peer| peer.address)
    }

    /// Whatever passes is saved, and told to every node, so it must be within their limits too.
    fn check(&self, message: &ToHead) -> Result<(), Violation> {
        let check_number = |peer: Peer| self.roster.horizon().check_incarnation(peer.incarnation);
        match message {
            ToHead::Hello(Hello { me, known, horizon, .. }) => {
                self.roster.horizon().check_horizon(horizon)?;
                known.iter().chain([me]).try_for_each(|line| line.check_limits().and(check_number(line.peer)))
            }
            ToHead::Heartbeat { strangers, usage, .. } => {
                usage.check_limits()?;
                (strangers.iter().filter_map(|(_, peer)| *peer)).try_for_each(check_number)
            }
            ToHead::Names(words) => words.iter().try_for_each(crate::ToRegister::check_limits),
            ToHead::Demand(demand) => demand.check_limits(),
            ToHead::Caps(uses) => uses.iter().try_for_each(CapUse::check_limits),
            _ => Ok(()),
        }
    }

    /// Whether members on many machines are late, but alive.
    pub fn is_fleet_overloaded(&self) -> bool {
        self.liveness.is_fleet_overloaded()
    }

    /// Whether it is in a minority or the fleet is overloaded, and so it takes nobody's silence for death.
    pub fn withholds_verdicts(&self) -> bool {
        self.liveness.withholds_verdicts()
    }

    /// Whether a verdict is overdue because too few members have said that they would hear it.
    pub fn awaits_quorum(&self, now: Time) -> bool {
        self.liveness.awaits_quorum(now)
    }

    fn on_message(&mut self, connection: ConnectionId, message: ToHead, now: Time) {
        let sender = self.listeners.get(&connection).copied();
        match (message, sender) {
            (ToHead::Hello(hello), _) => self.on_hello(connection, hello, now),
            (ToHead::Status, _) => {
                self.asking.entry(connection).or_insert(now);
            }
            (ToHead::Drain(nodes), _) => {
                let named = self.listeners.iter().filter(|(_, listener)| nodes.contains(&listener.node));
                for (&to, listener) in named {
                    self.effects.push(HeadEffect::Send(to, FromHead::Drain));
                    self.drains.insert(listener.node);
                }
                self.asking.entry(connection).or_insert(now);
            }
            (word @ (ToHead::Leave | ToHead::Quit), Some(sender)) => {
                self.feeds.close(connection);
                self.listeners.remove(&connection);
                if word == ToHead::Leave {
                    self.drains.remove(&sender.node);
                }
                self.condemn(sender, Verdict::Gone);
                self.losses.excuse(sender.node);
            }
            (ToHead::Heartbeat { .. } | ToHead::Demand(_) | ToHead::Caps(_), Some(sender))
                if self.is_given_up(connection, sender) => {}
            (ToHead::Heartbeat { span, usage, strangers, unreachable, is_repeat }, Some(sender)) => {
                if self.note_route(sender, connection) {
                    self.allocator.on_heartbeat(sender.node, &usage);
                    if !is_repeat {
                        self.allocator.on_caps(sender.node, &usage.caps);
                    }
                }
                self.liveness.hear_beat(sender, connection, span, *usage, is_repeat);
                let wanted =
                    if self.stage > Stage::Listening { self.introduce(strangers) } else { Vec::new() };
                self.feeds.on_heartbeat(connection, wanted, now);
                let quiet = if self.witnesses_wanted > 0 { self.quiet.clone() } else { Vec::new() };
                self.witnesses_wanted = self.witnesses_wanted.saturating_sub(1);
                let dead_owners = unreachable.iter().flat_map(|&node| self.liveness.dead_owners(node));
                let dead_owners = dead_owners.take(DEAD_OWNERS_PER_ACK).collect();
                let vouched = unreachable.into_iter().filter(|&node| self.liveness.vouches_for(node, now));
                let (vouched, gives_verdicts) = (vouched.collect(), self.liveness.gives_verdicts(now));
                let is_overloaded = self.liveness.is_overload_lasting();
                let is_listed = self.silent_drivers.len() <= SILENT_DRIVERS_REPEATED
                    || self.told_silent_drivers.insert(connection);
                let silent_drivers = is_listed.then(|| self.silent_drivers.clone());
                let ack = FromHead::Ack {
                    gives_verdicts,
                    is_overloaded,
                    vouched,
                    dead_owners,
                    silent_drivers,
                    quiet,
                };
                self.send(connection, ack);
            }
            (ToHead::Applied, Some(_)) => self.feeds.on_applied(connection, now),
            (ToHead::Relayed(id), Some(_)) => self.feeds.on_relayed(connection, id, now),
            (ToHead::Reached(member, stamp), Some(_)) => self.liveness.hear_probe(member, stamp),
            (ToHead::InTouch(stamp), Some(sender)) => self.liveness.hear_in_touch(sender, stamp),
            (ToHead::Fence(peer), Some(sender)) => {
                // One that is dead without knowing it has no say. Nor has a driver: the fault may be its own, and a
                // verdict would cost other jobs their results. To that driver the peer stays silent, as behind a cut.
                if self.roster.is_alive(sender) && self.has_driver(sender.node) == Some(false) {
                    self.condemn(peer, Verdict::Silent);
                }
            }
            (ToHead::Left(driver), Some(_)) => {
                if self.has_driver(driver.node) == Some(true) {
                    self.condemn(driver, Verdict::Gone);
                }
            }
            (ToHead::Demand(demand), Some(sender)) => {
                if self.note_route(sender, connection) && !self.roster.is_dead(demand.claim.job.driver()) {
                    self.allocator.on_demand(sender.node, demand);
                }
            }
            (ToHead::Caps(uses), Some(sender)) => {
                if self.note_route(sender, connection) {
                    self.allocator.on_caps(sender.node, &uses);
                }
            }
            (ToHead::Names(words), Some(sender)) => {
                for word in words.into_iter().filter(|_| !self.roster.has_ended(sender)) {
                    self.register.on_message(sender, word, &self.roster, now);
                }
            }
            (ToHead::ReleaseName(name), _) => {
                let outcome = self.register.release(&name, &self.roster);
                self.send(connection, FromHead::NameReleased(outcome));
            }
            (ToHead::Ledger(_), _) | (_, None) => {}
        }
    }

    /// `None` if its profile is not known.
    fn has_driver(&self, node: NodeId) -> Option<bool> {
        Some(self.roster.get(node)?.profile.as_ref()?.has_driver)
    }

    /// Whether the member has since spoken on a later connection. What a cut held up on this one is out of date.
    fn is_given_up(&self, connection: ConnectionId, sender: Incarnation) -> bool {
        self.routes.get(&sender.node).is_some_and(|&latest| latest > connection)
    }

    /// Notes where to send a member its advice. Returns false, and notes nothing, unless the member is alive.
    fn note_route(&mut self, sender: Incarnation, connection: ConnectionId) -> bool {
        let is_alive = self.roster.peer(sender.node).is_some_and(|peer| peer.incarnation == sender);
        if is_alive && self.routes.insert(sender.node, connection) != Some(connection) {
            self.allocator.on_connected(sender.node);
            self.register.send_copy_to(sender.node);
        }
        is_alive
    }

    /// Sends the allocator's advice, and says when there will be more. A new head first hears from every job, or it
    /// would give the whole fleet to the first.
    fn allocate(&mut self, now: Time) -> Option<Time> {
        if self.stage == Stage::Listening
            || (self.stage == Stage::Gathering && self.allocator.has_predecessor())
        {
            return None;
        }
        for (node, advice) in self.allocator.advise(now) {
            if let Some(&connection) = self.routes.get(&node).filter(|it| self.listeners.contains_key(it)) {
                self.send(connection, FromHead::Advice(advice));
            }
        }
        self.allocator.due()
    }

    fn on_hello(&mut self, connection: ConnectionId, hello: Hello, now: Time) {
        let Hello { me, version, known, horizon, unheard, policy } = hello;
        if policy != self.policy_digest {
            self.send(connection, FromHead::Policy(self.allocator.accounts().clone()));
        }
        let sender = me.peer.incarnation;
        let holding = match version {
            None => {
                self.feeds.on_roster(connection);
                self.merge_roster(&me, known, horizon)
            }
            Some(version) => match self.bulletin.position_of(version) {
                Some(told) if self.roster.horizon().includes(&horizon) => {
                    let wanted = known.iter().map(|line| line.peer.incarnation.node).collect();
                    self.merge_lines(known);
                    Holding::Known { told, wanted }
                }
                _ => Holding::Unknown(Some(Unrecognised { state: (version, horizon), hearsay: known })),
            },
        };
        if self.withheld.remove(&sender.node) {
            self.bulletin.post_again(sender.node);
        }
        self.told_silent_drivers.remove(&connection);
        self.liveness.hear_of(sender, unheard);
        if self.liveness.take_back(sender)
            && let Some(line) = self.roster.get(sender.node)
        {
            self.allocator.on_roster_line(line);
        }
        // One that only answers a request for its roster may have been held up.
        if self.listeners.insert(connection, sender) != Some(sender) {
            self.liveness.hear_hello(sender, connection);
        } else if self.routes.get(&sender.node) == Some(&connection)
            && let Some(weights) = self.allocator.told_weights(sender.node)
        {
            // A node that keeps its connection through a silence drops its weights, as it would for a new one.
            self.send(connection, FromHead::Advice(weights));
        }
        self.feeds.open(connection, me, holding, now);
    }

    /// Catches up from a member's whole roster, and returns what that member lacks.
    fn merge_roster(&mut self, me: &Member, mut known: Vec<Member>, horizon: Horizon) -> Holding {
        let sender = me.peer.incarnation;
        if known.is_empty() && horizon == Horizon::default() {
            return Holding::Known { told: Position::default(), wanted: BTreeSet::new() };
        }
        let theirs: Map<_, _> =
            known.iter().map(|line| (line.peer.incarnation.node, line.recency())).collect();
        // One that is older than its own horizon was admitted long ago. Any other waits for its welcome.
        known.extend((horizon.covers(sender) && !self.roster.is_past(sender)).then(|| me.clone()));
        self.merge_lines(known);
        let is_theirs = |it: Incarnation| theirs.get(&it.node).is_some_and(|line| line.number == it.number);
        // Whoever is below its horizon and not in its roster is dead, though it has forgotten the verdict.
        let living = self.roster.live_peers().map(|peer| peer.incarnation);
        let buried: Vec<_> =
            living.filter(|&it| horizon.covers(it) && it != sender && !is_theirs(it)).collect();
        buried.into_iter().for_each(|incarnation| self.condemn(incarnation, Verdict::Silent));
        if self.roster.raise(&horizon) {
            self.bulletin.post_horizon(&[]);
        }
        let lines = self.roster.members().map(|line| (line.peer.incarnation.node, line.recency()));
        let lacks = lines.filter(|(node, recency)| theirs.get(node).is_none_or(|known| known < recency));
        Holding::Known { told: self.bulletin.changes().end(), wanted: lacks.map(|(node, _)| node).collect() }
    }

    fn merge_lines(&mut self, lines: Vec<Member>) {
        for line in lines {
            // Forgotten verdicts are not taken back, or they could go round for ever.
            if line.verdict.is_none() || !self.roster.has_forgotten(line.peer.incarnation) {
                self.learn(line);
            }
        }
    }

    /// Sends the updates whose turn has come. A member is admitted only then, which paces joins.
    fn feed(&mut self, speaks: bool, now: Time) {
        self.feeds.start_round(self.bulletin.changes().end(), now);
        self.feeds.end_late_relays(now);
        self.feed_directly(speaks, now);
        // Peers would send nothing to a member that is dead without knowing it.
        let is_alive = |connection| {
            let incarnation = self.listeners[&connection];
            let known = self.roster.get(incarnation.node);
            !self.roster.is_past(incarnation)
                && (self.roster.is_alive(incarnation)
                    || known.is_none_or(|it| it.recency().number < incarnation.number))
        };
        for group in self.feeds.take_groups(self.bulletin.changes(), is_alive, now) {
            self.relay(group, now);
        }
        self.feed_directly(speaks, now);
    }

    fn relay(&mut self, mut group: Group, now: Time) {
        let arrivals = std::mem::take(&mut group.arrivals).into_iter();
        // Each must find its own line in the update, though that may not have changed.
        let welcomes: Vec<_> =
            arrivals.map(|(to, member)| Member { profile: None, ..self.admit(member, to) }).collect();
        let mut lines = self.bulletin.lines_since(group.told, &group.wanted, &self.roster);
        lines.iter_mut().for_each(|line| self.withhold_profile(line));
        let listed: Set<_> = lines.iter().map(|line| line.peer.incarnation.node).collect();
        lines.extend(welcomes.into_iter().filter(|line| !listed.contains(&line.peer.incarnation.node)));
        let (horizon, version) = (self.roster.horizon().clone(), self.bulletin.version());
        let update = Arc::new(RosterUpdate { lines, horizon, version, term: self.term });
        let id = self.feeds.begin_relay(&group, self.term, self.bulletin.changes(), now);
        group.members().for_each(|to| self.send(to, FromHead::Expect(id)));

        // In this order, most of the tree's links stay within a site and a subnet.
        let place =
            |&node: &NodeId| (self.roster.site_of(node), self.roster.get(node).map(|it| it.peer.address));
        let [forwarders, leaves] = [&group.forwarders, &group.leaves].map(|connections| {
            let mut nodes: Vec<_> = connections.iter().map(|it| self.listeners[it].node).collect();
            nodes.sort_by_cached_key(place);
            nodes
        });
        let relay = Relay { id, update, forwarders, leaves };
        if let Some(sponsor) = group.sponsor {
            return self.send(sponsor, FromHead::Sponsor(Box::new(relay)));
        }
        let connections: Map<_, _> = group.members().map(|it| (self.listeners[&it].node, it)).collect();
        for (node, part) in relay.split() {
            self.send(connections[&node], FromHead::Relay(Box::new(part)));
        }
    }

    fn feed_directly(&mut self, speaks: bool, now: Time) {
        while let Some((connection, turn)) = self.feeds.next(self.bulletin.changes(), speaks, now) {
            let Turn::Update { told, wanted, arrival } = turn else {
                match turn {
                    Turn::Merge(lines) => self.merge_lines(lines),
                    Turn::Term => {
                        self.send(connection, FromHead::Term(self.term, self.roster.horizon().of(self.term)))
                    }
                    _ => self.send(connection, FromHead::RosterRequest),
                }
                continue;
            };
            let lacks_horizon = arrival.is_some() || self.bulletin.has_horizon_since(told);
            let applicant = arrival.filter(|member| member.peer.incarnation.has_term());
            let own_line = applicant.map(|member| self.admit(member, connection));
            let mut lines = self.bulletin.lines_since(told, &wanted, &self.roster);
            lines.iter_mut().for_each(|line| self.withhold_profile(line));
            if let Some(own_line) = own_line {
                lines.retain(|line| line.peer.incarnation.node != own_line.peer.incarnation.node);
                lines.push(own_line);
            }
            self.feeds.on_told(connection, self.bulletin.changes().end());
            let horizon = if lacks_horizon { self.roster.horizon().clone() } else { Horizon::default() };
            let (version, term) = (self.bulletin.version(), self.term);
            self.send(connection, FromHead::Update(RosterUpdate { lines, horizon, version, term }));
        }
    }

    /// Without its profile a node is given no work. Members are told it once the node has called.
    /// A driver's offers nothing, and is needed for its grace period.
    fn withhold_profile(&mut self, line: &mut Member) {
        let node = line.peer.incarnation.node;
        if self.liveness.is_awaited(node) && line.profile.take_if(|it| !it.is_only_driver()).is_some() {
            self.withheld.insert(node);
        }
    }

    /// Returns the member's own line, which may be a verdict.
    fn admit(&mut self, member: Member, connection: ConnectionId) -> Member {
        let sender = member.peer.incarnation;
        if self.roster.is_past(sender) {
            // It is long dead, or new and has yet to hear of the horizon. It will be back beyond it.
            let incarnation = Incarnation { number: self.roster.horizon().of(sender.term) - 1, ..sender };
            return Member {
                peer: Peer { incarnation, ..member.peer },
                verdict: Some(Verdict::Silent),
                ..member
            };
        }
        let is_new = !self.roster.is_alive(sender);
        self.learn(member);
        self.liveness.note_welcome(sender, connection);
        if is_new && self.liveness.withholds_verdicts() {
            self.liveness.on_joined_in_minority();
        }
        self.note_route(sender, connection);
        self.roster.get(sender.node).expect("it has just been merged").clone()
    }

    /// A new horizon condemns whoever is not known, so every node must have had its time to call.
    fn forget_the_dead(&mut self, now: Time) {
        if now >= self.forget_at && self.liveness.knows_every_driver() && !self.feeds.awaits_rosters(now) {
            self.forget_at = now + self.remembrance;
            if let Some(horizon) = self.roster.horizon_beyond_the_dead() {
                self.roster.raise(&horizon);
                let forgotten = self.roster.forget(|_| false);
                self.drains.retain(|&node| self.roster.get(node).is_some());
                forgotten.iter().for_each(|&node| self.losses.excuse(node));
                self.feeds.on_forgotten(&forgotten, self.bulletin.post_horizon(&forgotten));
            }
        }
    }

    fn answer_status(&mut self, now: Time) {
        if self.asking.is_empty() || self.stage == Stage::Listening {
            return;
        }
        let has_gathered = || self.liveness.has_everybody_reported() && !self.feeds.has_arrivals();
        let can_wait = self.asking.values().all(|&since| now - since < STATUS_WITHIN);
        if self.stage == Stage::Gathering && can_wait && !has_gathered() {
            return;
        }
        let mut standings = self.allocator.standings();
        // The allocator hears only of the tasks that some node could start.
        let backlogs =
            self.roster.live_peers().flat_map(|peer| self.liveness.backlogs(peer.incarnation.node));
        for Backlog { job, needs, .. } in backlogs.filter(|it| it.cannot_start) {
            standings.entry(*job).and_modify(|it| {
                let is_over_cap = it.cap.is_some_and(|cap| needs.cpu > cap);
                it.waiting = Some(if is_over_cap { WaitReason::AccountCap } else { WaitReason::NoNodeFits });
            });
        }
        let standing = |line: &Member| standings.get(&JobId::of_driver(line.peer.incarnation.node)).cloned();
        for connection in std::mem::take(&mut self.asking).into_keys() {
            let listed =
                self.roster.members().filter(|it| it.profile.is_some() || it.verdict != Some(Verdict::Gone));
            let usage = |line| Usage { standing: standing(line).map(Box::new), ..self.usage_of(line) };
            let status = listed.map(|line| (line.clone(), usage(line))).collect();
            self.send(connection, FromHead::Status(status));
        }
    }

    /// A node that has crashed while it drained still shows as draining, which tells it from one that has left.
    fn usage_of(&self, line: &Member) -> Usage {
        let node = line.peer.incarnation.node;
        let mut usage = self.liveness.usage(node);
        usage.is_missing = self.losses.contains(node);
        if line.verdict == Some(Verdict::Gone) && self.drains.contains(&node) {
            usage.draining = Some(Remains { tasks: 0, copies: 0, owned: 0, submitted: 0 });
        }
        usage
    }

    fn on_closed(&mut self, connection: ConnectionId, left: Contact) {
        self.asking.remove(&connection);
        self.feeds.close(connection);
        if let Some(sender) = self.listeners.remove(&connection) {
            self.liveness.hang_up(sender, connection, left);
            self.may_probe = true;
        }
    }

    /// Whether a refusal of this member's port is too little for a verdict. A firewall can refuse a call and reset a
    /// connection, but does not close one in good order. Only a driver is worth the wait, or a member of unknown kind.
    fn may_be_firewalled(&self, node: NodeId) -> bool {
        let profile = self.roster.get(node).and_then(|line| line.profile.as_ref());
        profile.is_none_or(|it| it.is_only_driver()) && !self.liveness.was_closed_by_kernel(node)
    }

    /// Returns the lines for a node's strangers. One that has never called in all the time that
    /// this head has listened is as silent as any other, so its handles must not be waited on for ever.
    fn introduce(&mut self, strangers: Vec<(NodeId, Option<Peer>)>) -> Vec<NodeId> {
        let mut known = Vec::new();
        for (node, peer) in strangers {
            if let Some(peer) = peer {
                self.learn(Member { peer, profile: None, verdict: None });
            } else if self.roster.get(node).is_none() && self.liveness.knows_every_member() {
                let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
                let peer =
                    Peer { incarnation: Incarnation { node, number: 0, term: self.term }, address: nowhere };
                self.learn(Member { peer, profile: None, verdict: Some(Verdict::Silent) });
            }
            // The answer would be the line that the member has, since the profile is withheld.
            let is_futile = self.liveness.is_awaited(node)
                && self.withheld.contains(&node)
                && peer == self.roster.peer(node);
            if self.roster.get(node).is_some() && !is_futile {
                known.push(node);
            }
        }
        known
    }

    fn tick(&mut self, now: Time) {
        self.liveness.tick(now);
        // A node whose last head fell silent takes that much longer to look for another.
        let was_listening = self.stage == Stage::Listening;
        self.stage = self.stage.max(match self.liveness.awake() {
            awake if awake < CATCH_UP => Stage::Listening,
            awake if awake < CATCH_UP + HEAD_SILENCE => Stage::Gathering,
            _ => Stage::CaughtUp,
        });
        if self.stage > Stage::Listening {
            if was_listening {
                self.feeds.schedule_all();
            }
            for (member, question) in self.liveness.check_quorum(now) {
                self.send(member, question);
            }
        }
        self.register.is_caught_up |= self.stage == Stage::CaughtUp && self.liveness.has_everybody_reported();
        self.register.tick(&self.roster, now);
        self.register.send_changes_to(self.routes.keys().copied());
        for (prober, request) in self.liveness.take_indirect_probes() {
            self.send(prober, request);
        }
        self.quiet = self.liveness.quiet();
        if std::mem::replace(&mut self.silent_drivers, self.liveness.silent_drivers()) != self.silent_drivers
        {
            self.told_silent_drivers.clear();
        }
        self.witnesses_wanted = WITNESSES_PER_TICK;
        self.may_probe = true;
    }

    fn condemn(&mut self, incarnation: Incarnation, verdict: Verdict) {
        if let Some(peer) = self.roster.peer(incarnation.node).filter(|peer| peer.incarnation == incarnation)
        {
            self.learn(Member { peer, profile: None, verdict: Some(verdict) });
            self.losses.on_died(incarnation.node, &self.roster);
        }
    }

    fn learn(&mut self, news: Member) {
        let (peer, node) = (news.peer, news.peer.incarnation.node);
        let Some(change) = self.roster.merge(news) else { return };
        if change.died.is_some() {
            self.liveness.strike(node);
            self.allocator.on_gone(node);
            self.routes.remove(&node);
            self.withheld.remove(&node);
        }
        if change.joined {
            self.liveness.enrol(peer);
        }
        let line = self.roster.get(node).expect("it has just been merged");
        if change.joined {
            self.losses.on_joined(line);
        }
        self.liveness.on_roster_line(line);
        self.allocator.on_roster_line(line);
        self.bulletin.post(line.clone());
    }

    fn send(&mut self, connection: ConnectionId, message: FromHead) {
        self.effects.push(HeadEffect::Send(connection, message));
    }
}
