//! Draws a cluster and its faults from a seed.
//!
//! Each seed leaves whole kinds of fault out, since a few kinds struck often reach further than all kinds
//! struck seldom.

use std::time::Duration;

use fastrand::Rng;
use tenure_core::work::STEPS_PER_POLL;
use tenure_core::{AccountRules, Accounts, Resources, UNIT};

use super::nesting::Nesting;
use super::workload::Workload;
use super::{Fault, Folder, Harm, Manner, NodePlan, Pace, Part, Place, Plan, PlatformKind, Sickness, Slot};

/// The named resource that some nodes offer and some tasks need.
pub(super) const LICENCE: &str = "licence";

/// How long the real links take to get round a cut through a third node.
const DETOUR: Duration = Duration::from_millis(2200);

impl Plan {
    pub fn from_seed(seed: u64) -> Self {
        Self::random(seed, false)
    }

    /// The same plan, in which some or most of the deterministic tasks are [doubted](super::Nature::Doubted).
    pub fn with_doubts(seed: u64) -> Self {
        Self::random(seed, true)
    }

    /// A plan with doubted values, whose drivers have so little room that other nodes often take both copies.
    pub fn with_small_drivers(seed: u64) -> Self {
        let mut plan = Self::with_doubts(seed);
        for node in plan.nodes.iter_mut().filter(|node| node.driver.is_some()) {
            (node.store_bytes, node.disk_bytes) = (1 << 20, 1 << 19);
        }
        plan
    }

    /// The same plan, in which each driver has an account with a random priority, and perhaps a cap that any one task fits.
    pub fn with_accounts(seed: u64) -> Self {
        Self::add_accounts(Self::from_seed(seed), &mut Rng::with_seed(!seed))
    }

    /// A plan of any basic kind, to which each of the other kinds is added in half of the seeds.
    pub fn mixed(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed ^ 0x3173);
        let (mut plan, has_doubts) = match rng.u8(..5) {
            0 => (Self::with_doubts(seed), true),
            1 => (Self::with_small_drivers(seed), true),
            2 => {
                let mut plan = Self::with_writers(seed);
                // The other kinds' tasks may need it.
                plan.nodes[1].resources.named.insert(LICENCE.into(), 2 * UNIT);
                (plan, false)
            }
            _ => (Self::from_seed(seed), false),
        };
        if rng.bool() {
            plan = Self::add_stretches(plan, rng, has_doubts, seed % 3 == 1);
        }
        for add in [
            Self::add_generators,
            Self::add_actors,
            Self::add_twins,
            Self::add_dormant_tasks,
            Self::add_accounts,
        ] {
            if rng.bool() {
                plan = add(plan, rng);
            }
        }
        plan
    }

    fn add_accounts(plan: Self, rng: &mut Rng) -> Self {
        let largest = plan.nodes.iter().map(|node| node.resources.cpu).max();
        let drivers = plan.nodes.iter().enumerate().filter(|(_, node)| node.driver.is_some());
        let accounts = drivers.map(|(slot, _)| {
            let (priority, cap) = (rng.i32(-1..=1), largest.filter(|_| rng.u8(..3) == 0));
            (slot.to_string().into(), AccountRules { priority, cap, ..AccountRules::DEFAULT })
        });
        Self { accounts: Accounts(accounts.collect()).into(), ..plan }
    }

    fn random(seed: u64, has_doubts: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let is_large = rng.u8(..50) == 0;
        let drivers = one_of(&mut rng, &[1, 1, 1, 2, 2, 3]);
        let runners = if is_large { rng.usize(4..=10) } else { rng.usize(1..=4) };
        let mut nodes: Vec<_> = (0..drivers + runners).map(|slot| node(&mut rng, slot < drivers)).collect();
        // Every task fits somewhere once the faults are over.
        nodes[drivers].resources.named.insert(LICENCE.into(), 2 * UNIT);

        let span = Duration::from_millis(one_of(&mut rng, &[300, 3_000, 10_000, 30_000]));
        let workload = Workload::new(&mut rng, nodes[drivers].resources.cpu, span, has_doubts);
        for node in &mut nodes[..drivers] {
            let steps = if is_large { rng.usize(100..600) } else { rng.usize(5..80) };
            node.driver = Some(workload.driver(&mut rng, steps));
        }
        let faults = Storm { rng: &mut rng, drivers, nodes: nodes.len() }.faults(span);
        let ambush = if rng.bool() { span / 4 } else { Duration::ZERO };
        let mut plan = Self {
            accounts: Default::default(),
            pace: pace(&mut rng),
            seed: rng.u64(..),
            nodes,
            faults,
            ambush,
        };
        match rng.u8(..4) {
            0 => plan.add_histories(&mut rng, &workload, drivers, span),
            1 if rng.u8(..3) == 0 => plan.add_broadcast(&mut rng, &workload, drivers),
            _ => {}
        }
        if rng.u8(..6) == 0 {
            plan.add_laggards(&mut rng, &workload, drivers, span);
        }
        if rng.u8(..8) == 0 {
            plan.add_leaks(&mut rng, drivers, span);
        }
        if rng.u8(..5) == 0 {
            plan.add_swamps(&mut rng, drivers, span);
        }
        if rng.u8(..10) == 0 {
            plan.add_outage(&mut rng, &workload, drivers, span);
        }
        if rng.u8(..4) == 0 {
            plan.add_long_jobs(&mut rng, &workload);
        }
        if rng.u8(..5) == 0 {
            plan.add_disk_faults(&mut rng, drivers, span);
        }
        if rng.u8(..12) == 0 {
            plan.pace.changed_files = one_of(&mut rng, &[0.03, 0.2, 0.7]);
        }
        if rng.u8(..8) == 0 {
            for node in &mut plan.nodes {
                node.platform = PlatformKind { cpu: rng.u8(..2), library: rng.u8(..2) };
            }
        }
        if rng.u8(..8) == 0 {
            plan.add_sickness(&mut rng, drivers, span);
        }
        if rng.u8(..6) == 0 {
            plan.add_silent_drivers(&mut rng, &workload, drivers, span);
        }
        if rng.u8(..10) == 0 {
            plan.add_poison(&mut rng, &workload, span);
        }
        plan
    }

    /// Nested programs that reach the limit on workers, with no fault.
    pub fn nested(seed: u64, neighbours_last: Duration) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let (drivers, runners) = (one_of(rng, &[1, 1, 2]), rng.usize(1..=3));
        let mut nodes: Vec<_> = (0..drivers + runners).map(|slot| node(rng, slot < drivers)).collect();
        nodes[drivers].resources.named.insert(LICENCE.into(), 2 * UNIT);
        for node in &mut nodes[..drivers] {
            node.driver = Some(Nesting::new(rng).driver(rng, neighbours_last, drivers == 1));
        }
        Self {
            pace: Pace::default(),
            seed: rng.u64(..),
            nodes,
            faults: Vec::new(),
            ambush: Duration::ZERO,
            accounts: Default::default(),
        }
    }

    /// Gives the first driver tasks that bring down whichever node runs them.
    fn add_poison(&mut self, rng: &mut Rng, workload: &Workload, span: Duration) {
        let program = self.nodes[0].driver.as_mut().expect("the drivers have the first slots");
        for _ in 0..one_of(rng, &[1, 1, 1, 2, 4]) {
            let lasts = Duration::from_millis(one_of(rng, &[100, 2_000, 9_000, 20_000]));
            let harm = match one_of(rng, &[Some(Manner::Plain), Some(Manner::Silent), None]) {
                Some(manner) => Harm::Crash { manner, restart_after: lasts },
                None => Harm::Freeze(lasts),
            };
            let after = up_to(rng, span);
            *program = [&[workload.poison(rng, harm, after)], &program[..]].concat().into();
        }
    }

    fn add_sickness(&mut self, rng: &mut Rng, drivers: usize, span: Duration) {
        let mut storm = Storm { rng, drivers, nodes: self.nodes.len() };
        for _ in 0..storm.rng.usize(1..=2) {
            let slot = storm.rng.usize(drivers..storm.nodes);
            let sickness = one_of(storm.rng, &[Sickness::Crashes, Sickness::Raises, Sickness::NoWorkers]);
            self.faults
                .push((up_to(storm.rng, span / 2), Fault::Sicken { slot, sickness, span: storm.span() }));
        }
    }

    /// Silences a driver once or twice in a row: within its grace period, near the verdict, or for minutes.
    fn add_silent_drivers(&mut self, rng: &mut Rng, workload: &Workload, drivers: usize, span: Duration) {
        for program in self.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = [&[workload.loan(rng)], &program[..]].concat().into();
        }
        let (slot, mut at) = (rng.usize(..drivers), up_to(rng, span));
        let place = Place::Node(slot);
        for _ in 0..rng.usize(1..=2) {
            let millis =
                one_of(rng, &[(6_000, 15_000), (15_000, 22_000), (22_000, 40_000), (40_000, 110_000)]);
            let span = Duration::from_millis(rng.u64(millis.0..millis.1));
            if rng.bool() {
                self.faults.push((at, Fault::Pause(place, span)));
            } else if self.nodes[slot].resources.cpu == 0 && span.as_millis().is_multiple_of(3) {
                self.faults.push((at, Fault::Reject(slot, span)));
            } else {
                self.faults.push((at, Fault::Cut { from: Some(place), to: None, span }));
                self.faults.push((at, Fault::Cut { from: None, to: Some(place), span }));
            }
            let soon = Duration::from_millis(one_of(rng, &[2, 50, 3_000]));
            at += span + up_to(rng, soon);
        }
    }

    /// Keeps owners busy for longer than reclaiming may take. By chance alone, most jobs end sooner.
    fn add_long_jobs(&mut self, rng: &mut Rng, workload: &Workload) {
        for program in self.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = [&[workload.long_job(rng)], &program[..]].concat().into();
        }
    }

    /// Only one read is wrong, since two wrong reads of a copy in a row are rightly taken for damage.
    fn add_disk_faults(&mut self, rng: &mut Rng, drivers: usize, span: Duration) {
        let mut storm = Storm { rng, drivers, nodes: self.nodes.len() };
        self.faults.push((up_to(storm.rng, span), Fault::Misread(storm.rng.usize(..storm.nodes))));
        for _ in 0..storm.rng.usize(..=8) {
            let slot = storm.rng.usize(..storm.nodes);
            let fault =
                if storm.rng.bool() { Fault::DamageDisk(slot) } else { Fault::FailDisk(slot, storm.span()) };
            self.faults.push((up_to(storm.rng, span * 5 / 4), fault));
        }
    }

    /// Takes the head away for long, and meanwhile silences nodes for long enough that readers give up on them.
    fn add_outage(&mut self, rng: &mut Rng, workload: &Workload, drivers: usize, span: Duration) {
        for program in self.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = [&[workload.loan(rng)], &program[..]].concat().into();
        }
        let (begins, restart_after) = (up_to(rng, span / 2), Duration::from_secs(rng.u64(9..60)));
        self.faults.push((
            begins,
            Fault::CrashHead { manner: Manner::Silent, restart_after, folder: Folder::Current },
        ));
        let mut storm = Storm { rng, drivers, nodes: self.nodes.len() };
        for _ in 0..storm.rng.usize(1..=5) {
            let kind = one_of(
                storm.rng,
                &[Kind::PauseNode, Kind::PauseNode, Kind::Isolate, Kind::CutPair, Kind::CrashRunner],
            );
            self.faults.push((begins + up_to(storm.rng, span), storm.fault(kind)));
        }
    }

    /// From rounds that go unnoticed, to those that are longer than a suspicion takes.
    fn add_swamps(&mut self, rng: &mut Rng, drivers: usize, span: Duration) {
        let mut storm = Storm { rng, drivers, nodes: self.nodes.len() };
        for _ in 0..storm.rng.usize(1..=3) {
            let (driver, any) = (storm.rng.usize(..drivers), storm.rng.usize(..storm.nodes));
            let place = one_of(storm.rng, &[Place::Head, Place::Node(driver), Place::Node(any)]);
            let round = Duration::from_millis(one_of(storm.rng, &[100, 300, 500, 1_000, 3_000, 8_000]));
            self.faults.push((up_to(storm.rng, span), Fault::Swamp { place, round, span: storm.span() }));
        }
    }

    /// From leaks that the node has time to see, to those that only the kernel can stop.
    fn add_leaks(&mut self, rng: &mut Rng, drivers: usize, span: Duration) {
        for _ in 0..rng.usize(1..=8) {
            let slot = rng.usize(drivers - 1..self.nodes.len());
            let bytes_per_second = rng.u64(1 << 30..2 << 30) * one_of(rng, &[1, 4, 16, 100]);
            self.faults.push((up_to(rng, span), Fault::Leak { slot, bytes_per_second }));
        }
    }

    /// Adds slow nodes, and work that is regular enough for them to stand out.
    fn add_laggards(&mut self, rng: &mut Rng, workload: &Workload, drivers: usize, span: Duration) {
        self.nodes.extend((0..rng.usize(1..=3)).map(|_| node(rng, false)));
        for program in self.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = [&[workload.rounds(rng)], &program[..]].concat().into();
        }
        for _ in 0..rng.usize(1..=3) {
            let slot = rng.usize(drivers - 1..self.nodes.len());
            let part = one_of(rng, &[Part::Cpu, Part::Disk, Part::Link, Part::Link]);
            let factor = one_of(rng, &[3, 30, 1_000, 30_000]);
            let at = if rng.bool() { Duration::from_millis(1) } else { up_to(rng, span / 2) };
            let span = Duration::from_secs(rng.u64(2..40));
            self.faults.push((at, Fault::Slow { slot, part, factor, span }));
        }
    }

    /// Adds nodes enough for a tree, and faults that strike while a value flows down it.
    fn add_broadcast(&mut self, rng: &mut Rng, workload: &Workload, drivers: usize) {
        const AFTER: Duration = Duration::from_millis(2500);
        self.nodes.extend((0..rng.usize(4..=8)).map(|_| node(rng, false)));
        for program in self.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = [&[workload.broadcast(rng, AFTER)], &program[..]].concat().into();
        }
        let window = self.pace.transfer_per_mib * 2 + self.pace.link * 4;
        let mut storm = Storm { rng, drivers, nodes: self.nodes.len() };
        for _ in 0..storm.rng.usize(..5) {
            let (at, kind) = (AFTER + up_to(storm.rng, window), one_of(storm.rng, &KINDS));
            self.faults.push((at, storm.fault(kind)));
        }
    }

    /// Has long histories packed, and their values lost. By chance alone, hardly a pack would be read back.
    fn add_histories(&mut self, rng: &mut Rng, workload: &Workload, drivers: usize, span: Duration) {
        for node in &mut self.nodes {
            node.recipe_budget_bytes = one_of(rng, &[1 << 8, 1 << 10]);
            let Some(program) = &mut node.driver else { continue };
            let mut steps = program.to_vec();
            for _ in 0..rng.usize(1..=3) {
                let place = rng.usize(..steps.len());
                steps.splice(place..place, workload.history(rng));
            }
            *program = steps.into();
        }
        for _ in 0..rng.usize(1..=3) {
            // A worker's history outlives only a loss that spares its own node.
            let spared = rng.bool().then(|| rng.usize(drivers..self.nodes.len()));
            let slots = (drivers..self.nodes.len()).filter(|&slot| Some(slot) != spared);
            let at = up_to(rng, span * 2 + Duration::from_secs(3));
            let crash = |slot| Fault::CrashNode { slot, manner: Manner::Plain, restart_after: span / 10 };
            self.faults.extend(slots.map(|slot| (at, crash(slot))));
        }
    }
}

pub(super) fn one_of<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

pub(super) fn up_to(rng: &mut Rng, most: Duration) -> Duration {
    Duration::from_micros(rng.u64(..=most.as_micros() as u64))
}

fn node(rng: &mut Rng, has_driver: bool) -> NodePlan {
    let cpus = if has_driver { one_of(rng, &[0, 0, 0, 2]) } else { one_of(rng, &[1, 1, 2, 4]) };
    let mut resources = Resources::cpus(cpus);
    if cpus > 0 && rng.bool() {
        resources.named.insert(LICENCE.into(), UNIT);
    }
    NodePlan {
        starts_after: Duration::from_millis(one_of(rng, &[0, 0, 0, 0, 5, 100, 2_000])),
        resources,
        store_bytes: one_of(rng, &[1 << 20, 2 << 20, 8 << 20, 1 << 30]),
        disk_bytes: if rng.u8(..20) == 0 { one_of(rng, &[0, 2 << 20]) } else { u64::MAX },
        // The smallest has lineage cut at every step, and the largest never.
        recipe_budget_bytes: one_of(rng, &[1 << 8, 1 << 12, 1 << 16, 1 << 40, 1 << 40]),
        platform: PlatformKind::default(),
        is_spot: false,
        driver: None,
    }
}

fn pace(rng: &mut Rng) -> Pace {
    let micros = |rng: &mut Rng, choices| Duration::from_micros(one_of(rng, choices));
    let rarely = |rng: &mut Rng| if rng.u8(..8) == 0 { one_of(rng, &[0.03, 0.3]) } else { 0.0 };
    Pace {
        link: micros(rng, &[50, 500, 5_000, 20_000]),
        channel: micros(rng, &[10, 10, 300, 5_000]),
        poll: micros(rng, &[0, 20, 500]),
        spawn: micros(rng, &[1_000, 20_000, 300_000]),
        disk: micros(rng, &[100, 5_000, 100_000]),
        transfer_per_mib: micros(rng, &[500, 20_000, 500_000]),
        failed_spawns: rarely(rng),
        broken_transfers: rarely(rng),
        corrupt_transfers: rarely(rng),
        corrupt_spills: rarely(rng),
        // It draws from a copy, so that the rest of each seed's plan stays as it was.
        steps_per_poll: [1, 3, STEPS_PER_POLL][rng.clone().usize(..3)],
        ..Pace::default()
    }
}

#[derive(Clone, Copy)]
enum Kind {
    CrashWorker,
    CrashRunner,
    CrashDriver,
    Drain,
    CrashHead,
    PauseNode,
    PauseHead,
    Isolate,
    CutPair,
    CutWithDetour,
    Reconnect,
    FillDisk,
    MemoryLow,
}

/// Listed once for each share of the faults that the kind gets.
const KINDS: [Kind; 18] = {
    use Kind::*;
    [
        CrashWorker,
        CrashWorker,
        CrashRunner,
        CrashRunner,
        CrashRunner,
        CrashDriver,
        Drain,
        Drain,
        CrashHead,
        PauseNode,
        PauseNode,
        PauseHead,
        Isolate,
        CutPair,
        CutWithDetour,
        Reconnect,
        FillDisk,
        MemoryLow,
    ]
};

/// The drivers have the first slots.
struct Storm<'a> {
    rng: &'a mut Rng,
    drivers: usize,
    nodes: usize,
}

impl Storm<'_> {
    fn faults(&mut self, span: Duration) -> Vec<(Duration, Fault)> {
        let is_maintenance = self.rng.u8(..10) == 0;
        let kind = |rng: &mut Rng| if is_maintenance { Kind::Drain } else { one_of(rng, &KINDS) };
        let kinds: Vec<_> = (0..self.rng.usize(1..=6)).map(|_| kind(self.rng)).collect();
        let (mut faults, mut at) = (Vec::new(), Duration::ZERO);
        for _ in 0..one_of(self.rng, &[0, 1, 2, 3, 4, 6, 8, 12, 20]) {
            // Some strike as the work ends, so that the last reads find their values lost, and some together.
            at = if self.rng.u8(..3) == 0 {
                at + up_to(self.rng, span / 20)
            } else {
                up_to(self.rng, span * 5 / 4)
            };
            let kind = one_of(self.rng, &kinds);
            let fault = self.fault(kind);
            faults.push((at, fault));
            if let Fault::Cut { from, to, span } = fault
                && self.rng.u8(..3) > 0
            {
                faults.push((at, Fault::Cut { from: to, to: from, span }));
            }
        }
        if !is_maintenance && self.rng.u8(..5) == 0 {
            // Every copy that a driver has not fetched is lost at once.
            let (at, manner) =
                (up_to(self.rng, span * 2), one_of(self.rng, &[Manner::Plain, Manner::Silent]));
            let crash = |slot| (at, Fault::CrashNode { slot, manner, restart_after: span / 10 });
            faults.extend((self.drivers..self.nodes).map(crash));
        }
        faults
    }

    fn fault(&mut self, kind: Kind) -> Fault {
        let slot: Slot = self.rng.usize(..self.nodes);
        let (span, place) = (self.span(), Some(Place::Node(slot)));
        let manner = one_of(self.rng, &[Manner::Plain, Manner::Silent]);
        match kind {
            Kind::CrashWorker => Fault::CrashWorker(self.rng.usize(self.drivers - 1..self.nodes)),
            Kind::CrashRunner => Fault::CrashNode {
                slot: self.rng.usize(self.drivers..self.nodes),
                manner,
                restart_after: span,
            },
            Kind::CrashDriver => {
                Fault::CrashNode { slot: self.rng.usize(..self.drivers), manner, restart_after: span }
            }
            Kind::Drain => {
                Fault::Drain { slot: self.rng.usize(self.drivers..self.nodes), restart_after: span }
            }
            Kind::CrashHead => {
                let folder = one_of(self.rng, &[Folder::Current, Folder::Old, Folder::Empty]);
                Fault::CrashHead { manner, restart_after: span, folder }
            }
            Kind::PauseNode => Fault::Pause(Place::Node(slot), span),
            Kind::PauseHead => Fault::Pause(Place::Head, span),
            Kind::Isolate if self.rng.bool() => Fault::Cut { from: place, to: None, span },
            Kind::Isolate => Fault::Cut { from: None, to: place, span },
            Kind::CutPair if self.rng.bool() => Fault::Cut { from: place, to: self.other(slot), span },
            Kind::CutPair => Fault::Cut { from: self.other(slot), to: place, span },
            Kind::CutWithDetour => Fault::Cut { from: place, to: self.other(slot), span: DETOUR },
            Kind::Reconnect => Fault::Reconnect(slot),
            Kind::FillDisk => Fault::FillDisk(slot, span),
            Kind::MemoryLow => Fault::MemoryLow(slot),
        }
    }

    /// Too short for a suspicion, near the verdict, past the slack, or past every limit.
    fn span(&mut self) -> Duration {
        let millis =
            one_of(self.rng, &[(1, 300), (300, 4_000), (4_000, 8_000), (8_000, 20_000), (20_000, 45_000)]);
        Duration::from_millis(self.rng.u64(millis.0..millis.1))
    }

    fn other(&mut self, slot: Slot) -> Option<Place> {
        let other = self.rng.usize(..self.nodes);
        Some(if other == slot { Place::Head } else { Place::Node(other) })
    }
}
