//! The nodes that run tasks, in the order in which they should be given more.
//!
//! A node with a free CPU comes first, and among those always the same few, so that a small job uses few
//! nodes. The others follow by how full this node's window on them is. Among equals a warm node, which has a
//! worker ready, comes before a cold one. Choosing costs no more as the cluster grows.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};
use std::ops::Bound;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use crate::{Load, Map, NodeId, Profile, Resources, Time, UNIT};

/// A named resource that more nodes than this offer does not narrow the search.
const RARE: usize = 32;

/// Windows that differ by less than about a sixteenth count as equally full.
const FILL_BITS: u32 = 5;

#[derive(Clone, Debug)]
pub(super) struct Fleet {
    me: NodeId,
    nodes: BTreeMap<NodeId, Seat>,
    /// In the order of their latest failures.
    broken: Vec<NodeId>,
    /// Each with when it was last found at fault.
    shunned: BTreeMap<NodeId, Time>,
    warm: Ranking,
    cold: Ranking,
    /// Empty if every node is one.
    homes: Vec<NodeId>,
    offering: Map<String, BTreeSet<NodeId>>,
    cpu: u64,
    /// Where the last task that takes turns went.
    turn: NodeId,
    last_heir: NodeId,
}

/// Suspects, the broken and the shunned are left out. So are nodes with no CPUs, and contended nodes that are not homes.
#[derive(Clone, Debug, Default)]
struct Ranking {
    by_room: BTreeSet<Standing>,
    cpu: u64,
}

/// This node's standing with one runner.
#[derive(Clone, Debug)]
pub(super) struct Seat {
    profile: Arc<Profile>,
    /// What this node's lanes there need.
    pub mine: Resources,
    /// As the runner last reported it.
    pub load: Load,
    pub is_suspect: bool,
    /// Its workers die as they start, so it gets only the tasks that no other node could run.
    is_broken: bool,
    /// It has been sent work, and has not said since that its workers for that are gone.
    pub is_warm: bool,
    /// It has finished nothing since work was recalled from it, so its window has no backlog.
    pub is_stuck: bool,
    /// It gets work only while no other node has a free CPU.
    pub is_slow: bool,
    /// What it makes is slow to fetch, or often out of reach, so it gets only work that no other node could do.
    is_shunned: bool,
    /// When it alone, or nearly so, last came under suspicion.
    pub fell_silent: Option<Time>,
    /// It has ended an attempt whose time was a fair sample.
    pub has_been_timed: bool,
    /// How much of the CPU that this node's driver has had the runner knows of.
    pub served_cpu_us: u64,
    /// The claim that the runner was last told, while the driver has had to queue there.
    pub claim: u64,
    is_home: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Standing {
    /// Zero if a CPU is free, and otherwise more than zero and growing with this node's share of its queue.
    fill: u64,
    is_cold: bool,
    preference: u64,
    node: NodeId,
}

/// What one task asks of the fleet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request<'a> {
    pub needs: &'a Resources,
    /// The smallest store that will do.
    pub store_bytes: u64,
    /// See [`Rank::inherits_resources`](crate::Rank::inherits_resources).
    pub inherits_resources: bool,
    /// How many lanes may queue behind each CPU, in sixteenths.
    pub backlog_16ths: u64,
    pub may_be_cold: bool,
}

impl Seat {
    fn cpus(&self) -> u64 {
        self.profile.resources.cpu
    }

    /// The CPU that this node's lanes there could use now.
    pub fn active(&self) -> u64 {
        self.mine.cpu.saturating_sub(self.load.blocked + self.load.fetching)
    }

    /// A lane that is fetching leaves room in the window, but its CPU is spoken for.
    pub fn free_cpu(&self) -> u64 {
        self.cpus().saturating_sub(self.mine.cpu.saturating_sub(self.load.blocked) + self.load.others)
    }

    /// The CPU's worth of this node's lanes that must be waiting there.
    pub fn excess(&self) -> u64 {
        (self.active() + self.load.others).saturating_sub(self.cpus()).min(self.active())
    }

    /// Whether other submitters alone would keep it busy.
    pub fn is_contended(&self) -> bool {
        self.load.others >= self.cpus()
    }

    /// Whether work should be moved here from a node that is not.
    pub fn is_well(&self) -> bool {
        self.is_usable() && !self.is_slow
    }

    /// Whether this node's lanes there may be waiting for something that is no fault of the runner's.
    pub fn has_excuse(&self) -> bool {
        self.load.blocked > 0 || (self.load.others > 0 && self.excess() > 0)
    }

    pub fn is_oversubscribed(&self) -> bool {
        self.mine.cpu > self.cpus()
    }

    /// The CPU that this node can count on. A node that others keep busy still gets some work, or a
    /// newcomer could never claim its fair share. Once that is known it gets twice that, to be able to catch up.
    fn share(&self) -> u64 {
        if self.cpus() == 0 {
            return UNIT;
        }
        let deserved = (self.cpus() * self.claim).checked_div(self.load.rivalry).filter(|_| self.claim > 0);
        let least = deserved.map_or(self.cpus().div_ceil(2), |cpu| (2 * cpu).max(UNIT).min(self.cpus()));
        self.cpus().saturating_sub(self.load.others).max(least)
    }

    fn fill(&self) -> u64 {
        match self.active() * 8 / self.share() {
            _ if self.free_cpu() >= UNIT.min(self.cpus()) && !self.is_slow => 0,
            8.. if self.has_no_backlog() => u64::MAX,
            eighths => 1 + coarsen(eighths),
        }
    }

    /// Whether the task would find enough CPU free.
    fn has_cpu_for(&self, request: Request) -> bool {
        self.fill() == 0 && (request.needs.cpu <= UNIT || self.free_cpu() >= request.needs.cpu)
    }

    fn is_avoided(&self) -> bool {
        !self.is_home && self.is_contended()
    }

    pub fn is_usable(&self) -> bool {
        !self.is_suspect && !self.is_broken && !self.is_shunned
    }

    fn has_no_backlog(&self) -> bool {
        self.is_stuck || self.is_slow
    }

    fn has_window(&self, request: Request) -> bool {
        let backlog = if self.has_no_backlog() { 0 } else { self.share() * request.backlog_16ths / 16 };
        self.active() < self.share() + backlog
    }

    fn takes(&self, request: Request) -> bool {
        self.is_usable() && self.has_room(request)
    }

    /// Named resources get no backlog: nobody would know to recall it.
    fn has_room(&self, request: Request) -> bool {
        let may_inherit = request.inherits_resources && self.load.blocked > 0;
        !self.is_suspect
            && self.has_window(request)
            && self.fits(request)
            && (may_inherit || self.profile.resources.has_named(request.needs, &self.mine))
    }

    /// Whether the node could run the task if it had nothing else to do.
    fn fits(&self, request: Request) -> bool {
        self.profile.resources.can_run(request.needs) && self.profile.store_bytes >= request.store_bytes
    }

    /// Whether the task would probably wait there for a named resource that other submitters' tasks hold.
    fn is_short_of(&self, request: Request) -> bool {
        self.load.lacks_named && !request.needs.named.is_empty()
    }
}

impl Fleet {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            nodes: BTreeMap::new(),
            broken: Vec::new(),
            shunned: BTreeMap::new(),
            warm: Ranking::default(),
            cold: Ranking::default(),
            homes: Vec::new(),
            offering: Map::default(),
            cpu: 0,
            turn: me,
            last_heir: me,
        }
    }

    pub fn add(&mut self, node: NodeId, profile: &Arc<Profile>, is_suspect: bool) {
        if !profile.resources.runs_tasks() || self.nodes.contains_key(&node) {
            return;
        }
        for name in profile.resources.named.keys() {
            self.offering.entry(name.clone()).or_default().insert(node);
        }
        let seat = Seat {
            profile: profile.clone(),
            mine: Resources::default(),
            load: Load::default(),
            is_suspect,
            is_broken: false,
            is_warm: false,
            is_stuck: false,
            is_slow: false,
            is_shunned: false,
            fell_silent: None,
            has_been_timed: false,
            served_cpu_us: 0,
            claim: 0,
            is_home: self.homes.is_empty(),
        };
        self.rerank(None, standing(self.me, node, &seat), seat.cpus());
        self.cpu += seat.cpus();
        self.nodes.insert(node, seat);
        if self.homes.last().is_some_and(|&last| preference(self.me, node) < preference(self.me, last)) {
            self.set_homes(self.homes.len());
        }
    }

    pub fn remove(&mut self, node: NodeId) {
        self.update(node, |seat| seat.is_suspect = true);
        let Some(seat) = self.nodes.remove(&node) else { return };
        self.cpu -= seat.cpus();
        self.shunned.remove(&node);
        self.broken.retain(|&other| other != node);
        if self.homes.contains(&node) {
            self.set_homes(self.homes.len());
        }
        for name in seat.profile.resources.named.keys() {
            let nodes = self.offering.get_mut(name).expect("it was added");
            nodes.remove(&node);
            if nodes.is_empty() {
                self.offering.remove(name);
            }
        }
    }

    pub fn update(&mut self, node: NodeId, change: impl FnOnce(&mut Seat)) {
        let Some(seat) = self.nodes.get_mut(&node) else { return };
        let before = standing(self.me, node, seat);
        change(seat);
        let (after, cpu) = (standing(self.me, node, seat), seat.cpus());
        if before != after {
            self.rerank(before, after, cpu);
        }
    }

    /// The node has run an attempt to its end. `is_slow` is `None` if the attempt was no fair sample.
    pub fn on_returned(&mut self, node: NodeId, is_slow: Option<bool>) {
        let Some(seat) = self.nodes.get_mut(&node) else { return };
        seat.has_been_timed |= is_slow.is_some();
        let is_slow = is_slow.unwrap_or(seat.is_slow);
        if seat.is_stuck || seat.is_slow != is_slow {
            self.update(node, |seat| (seat.is_stuck, seat.is_slow) = (false, is_slow));
        }
    }

    pub fn set_broken(&mut self, node: NodeId, is_broken: bool) {
        if self.nodes.get(&node).is_some_and(|seat| is_broken || seat.is_broken) {
            self.broken.retain(|&other| other != node);
            self.broken.extend(is_broken.then_some(node));
            self.update(node, |seat| seat.is_broken = is_broken);
        }
    }

    pub fn is_broken(&self, node: NodeId) -> bool {
        self.broken.contains(&node)
    }

    pub fn forgive_broken(&mut self) {
        for node in std::mem::take(&mut self.broken) {
            self.update(node, |seat| seat.is_broken = false);
        }
    }

    pub fn has_sound_node_for(&self, needs: &Resources) -> bool {
        self.can_run(needs, |seat| !seat.is_broken)
    }

    /// However many nodes are named, only the latest few are shunned.
    pub fn shun(&mut self, node: NodeId, now: Time) {
        if !self.nodes.contains_key(&node) || self.shunned.insert(node, now).is_some() {
            return;
        }
        self.update(node, |seat| seat.is_shunned = true);
        let others = self.shunned.iter().filter(|(other, _)| **other != node);
        let stalest = others.min_by_key(|(_, named)| **named).map(|(&other, _)| other);
        if let Some(stalest) = stalest.filter(|_| self.shunned.len() > self.most_laggards()) {
            self.pardon(stalest);
        }
    }

    pub fn pardon(&mut self, node: NodeId) {
        self.shunned.remove(&node);
        self.update(node, |seat| seat.is_shunned = false);
    }

    pub fn shunned(&self) -> &BTreeMap<NodeId, Time> {
        &self.shunned
    }

    fn rerank(&mut self, before: Option<Standing>, after: Option<Standing>, cpu: u64) {
        if let Some(before) = before {
            let ranking = if before.is_cold { &mut self.cold } else { &mut self.warm };
            ranking.by_room.remove(&before);
            ranking.cpu -= cpu;
        }
        if let Some(after) = after {
            let ranking = if after.is_cold { &mut self.cold } else { &mut self.warm };
            ranking.by_room.insert(after);
            ranking.cpu += cpu;
        }
    }

    fn rankings(&self, may_be_cold: bool) -> impl Iterator<Item = &BTreeSet<Standing>> {
        [Some(&self.warm.by_room), may_be_cold.then_some(&self.cold.by_room)].into_iter().flatten()
    }

    /// The node with the most room for this task, if any has room.
    pub fn best(&self, request: Request) -> Option<NodeId> {
        let some_fit = |is_eligible: fn(&Seat) -> bool| {
            self.can_run(request.needs, |seat| is_eligible(seat) && seat.fits(request))
        };
        if !self.broken.is_empty() && !some_fit(|seat| !seat.is_broken) {
            // The one that failed longest ago may have recovered. The others would only use up the task's tries.
            let fits = |seat: &Seat| !seat.is_suspect && seat.fits(request);
            let likeliest = self.broken.iter().copied().find(|node| fits(&self.nodes[node]));
            return likeliest.filter(|node| self.nodes[node].has_room(request));
        }
        if !self.shunned.is_empty() && !some_fit(|seat| !seat.is_broken && !seat.is_shunned) {
            let mut sound = self.shunned.keys().copied().filter(|node| !self.nodes[node].is_broken);
            return sound.find(|node| self.nodes[node].has_room(request));
        }
        if let Some(rare) = self.rare(request.needs) {
            return self.best_among(rare, request);
        }
        if let Some(node) = self.free_for_large(request) {
            return Some(node);
        }
        let firsts = self.rankings(request.may_be_cold).filter_map(|ranking| {
            let seats = ranking.iter().map(|each| (each, &self.nodes[&each.node]));
            let mut open = seats.take_while(|(each, seat)| each.fill == 0 || seat.has_window(request));
            open.find(|(_, seat)| seat.takes(request) && !seat.is_short_of(request)).map(|(each, _)| each)
        });
        firsts.min().map(|first| first.node).or_else(|| {
            // The rankings are only a preference. A task that none of their nodes could run goes elsewhere.
            let mut ranked = self.rankings(request.may_be_cold).flatten().map(|each| &self.nodes[&each.node]);
            let will_have_room = ranked.any(|seat| seat.fits(request) && !seat.is_short_of(request));
            (!will_have_room).then(|| self.best_among(self.nodes.keys().copied(), request))?
        })
    }

    /// For a task that needs several CPUs, a node with that many free. One free CPU is enough to rank a node
    /// first, and its others may be busy for hours.
    fn free_for_large(&self, request: Request) -> Option<NodeId> {
        let rankings = self.rankings(request.may_be_cold).filter(|_| request.needs.cpu > UNIT);
        let roomy = rankings.flat_map(|ranking| ranking.iter().take_while(|each| each.fill == 0));
        roomy.map(|each| each.node).find(|node| {
            let seat = &self.nodes[node];
            seat.has_cpu_for(request) && seat.takes(request) && !seat.is_short_of(request)
        })
    }

    fn best_among(&self, nodes: impl Iterator<Item = NodeId>, request: Request) -> Option<NodeId> {
        let takers = nodes.map(|node| (node, &self.nodes[&node])).filter(|(_, seat)| seat.takes(request));
        let best = takers.min_by_key(|&(node, seat)| {
            (
                seat.is_short_of(request),
                !seat.has_cpu_for(request),
                seat.fill(),
                request.needs.named.is_empty().then(|| preference(self.me, node)),
                node <= self.turn,
            )
        });
        best.map(|(node, _)| node)
    }

    /// Makes homes of about this many nodes, or of all. Every move costs a worker, so small changes are ignored.
    pub fn keep_homes(&mut self, wanted: Option<usize>) {
        let wanted = wanted.map_or(self.nodes.len(), |wanted| wanted.min(self.nodes.len()));
        if wanted.abs_diff(self.homes()) > self.homes() / 4 {
            self.set_homes(wanted);
        }
    }

    fn set_homes(&mut self, count: usize) {
        let mut nodes: Vec<_> = self.nodes.keys().copied().collect();
        nodes.sort_by_cached_key(|&node| preference(self.me, node));
        for (index, &node) in nodes.iter().enumerate() {
            self.update(node, |seat| seat.is_home = index < count);
        }
        self.homes = if count < nodes.len() { nodes[..count].to_vec() } else { Vec::new() };
    }

    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(Seat::is_avoided)
    }

    pub fn homes(&self) -> usize {
        if self.homes.is_empty() { self.nodes.len() } else { self.homes.len() }
    }

    /// Whether the task would start on `node` about as soon as on `best`.
    pub fn is_as_good(&self, node: NodeId, best: NodeId, request: Request) -> bool {
        let is_good = |seat: &Seat| {
            seat.takes(request)
                && !seat.is_short_of(request)
                && (seat.has_cpu_for(request) || !self.nodes[&best].has_cpu_for(request))
        };
        self.nodes.get(&node).is_some_and(is_good)
    }

    /// The next node in turn that is as good as `best`.
    pub fn take_turn(&mut self, best: NodeId, request: Request) -> NodeId {
        let next = self.round_from(self.turn).find(|&node| self.is_as_good(node, best, request));
        self.turn = next.unwrap_or(best);
        self.turn
    }

    pub fn next_heir(&mut self) -> Option<NodeId> {
        let next = self.round_from(self.last_heir).find(|node| !self.nodes[node].is_suspect)?;
        self.last_heir = next;
        Some(next)
    }

    fn round_from(&self, last: NodeId) -> impl Iterator<Item = NodeId> {
        let later = self.nodes.range((Bound::Excluded(last), Bound::Unbounded));
        later.chain(self.nodes.range(..=last)).map(|(&node, _)| node)
    }

    pub fn note_turn(&mut self, node: NodeId) {
        self.turn = node;
    }

    /// Whether some live node, which need not have room now, could run such a task.
    pub fn can_run(&self, needs: &Resources, mut is_eligible: impl FnMut(&Seat) -> bool) -> bool {
        let can_run = |seat: &Seat| is_eligible(seat) && seat.profile.resources.can_run(needs);
        match self.rare(needs) {
            Some(rare) => rare.map(|node| &self.nodes[&node]).any(can_run),
            None => self.nodes.values().any(can_run),
        }
    }

    /// How much CPU is free, counting no further than `enough`.
    pub fn free_cpu(&self, enough: u64, may_be_cold: bool) -> u64 {
        let mut total = 0;
        for each in
            self.rankings(may_be_cold).flat_map(|ranking| ranking.iter().take_while(|each| each.fill == 0))
        {
            total += self.nodes[&each.node].free_cpu();
            if total >= enough {
                break;
            }
        }
        total
    }

    /// How many CPUs of other nodes have nothing to run, if only because their tasks wait for inputs.
    pub fn idle_cpus_besides(&self, node: NodeId, enough: usize) -> usize {
        let roomy = self.rankings(true).flat_map(|ranking| {
            let others = ranking.iter().filter(|each| each.node != node).map(|each| &self.nodes[&each.node]);
            others.take_while(|seat| seat.active() < seat.share()).filter(|seat| !seat.is_slow)
        });
        let idle =
            roomy.take(enough).map(|seat| seat.cpus().saturating_sub(seat.active() + seat.load.others));
        idle.sum::<u64>().div_ceil(UNIT) as usize
    }

    /// How many nodes can lag before it is no longer they that are at fault, but the tasks or the network.
    pub fn most_laggards(&self) -> usize {
        self.nodes.len().div_ceil(8)
    }

    pub fn takes(&self, node: NodeId, request: Request) -> bool {
        self.nodes.get(&node).is_some_and(|seat| seat.takes(request))
    }

    pub fn cpus(&self) -> usize {
        self.cpu.div_ceil(UNIT) as usize
    }

    pub fn has_cold(&self) -> bool {
        self.cold.cpu > 0
    }

    pub fn warm_cpus(&self) -> u64 {
        self.warm.cpu.div_ceil(UNIT)
    }

    /// What could be recalled from the node.
    pub fn excess(&self, node: NodeId) -> u64 {
        self.nodes.get(&node).filter(|seat| !seat.is_suspect).map_or(0, Seat::excess)
    }

    pub fn is_contended(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(Seat::is_contended)
    }

    pub fn profiles(&self) -> impl Iterator<Item = &Profile> {
        self.nodes.values().map(|seat| &*seat.profile)
    }

    pub fn seat(&self, node: NodeId) -> Option<&Seat> {
        self.nodes.get(&node)
    }

    /// The few nodes that offer the rarest of the named resources, if there are only few.
    fn rare(&self, needs: &Resources) -> Option<impl Iterator<Item = NodeId>> {
        let offers = needs.named.keys().map(|name| self.offering.get(name));
        let rarest = offers.min_by_key(|nodes| nodes.map_or(0, BTreeSet::len))?;
        rarest.is_none_or(|nodes| nodes.len() <= RARE).then(|| rarest.into_iter().flatten().copied())
    }
}

fn standing(me: NodeId, node: NodeId, seat: &Seat) -> Option<Standing> {
    let preference = preference(me, node);
    (seat.cpus() > 0 && seat.is_usable() && !seat.is_avoided()).then(|| Standing {
        fill: seat.fill(),
        is_cold: !seat.is_warm,
        preference,
        node,
    })
}

/// Rounds down to the leading bits. A deep window is thus filled with a run of tasks at a time, and its node is
/// ranked anew once for the run. Neighbours then end together, and their records are still in the cache.
fn coarsen(eighths: u64) -> u64 {
    let dropped = (eighths >> FILL_BITS).checked_ilog2().map_or(0, |log| log + 1);
    eighths >> dropped << dropped
}

/// Each node prefers itself, and then the others in an order of its own, so that small jobs spread out.
fn preference(me: NodeId, node: NodeId) -> u64 {
    if node == me { 0 } else { scramble((me, node)) }
}

fn scramble(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one(value))
}
