//! Accounts' shares, caps and priorities on 2,000 nodes, with a head and after it has gone.

use std::time::Duration;

use tenure_core::{AccountRules, Accounts, UNIT};

use crate::driver::{Driver, Errands};
use crate::world::World;
use crate::{BEAT, JOINS_PER_BEAT};

const NODES: u64 = 2_000;
const CPUS: u64 = 2;
const ALL_CPUS: f64 = (NODES * CPUS) as f64;
const SAMPLE_EVERY: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3_600);

struct Fleet {
    world: World<Errands>,
    rng: fastrand::Rng,
    /// Each with its account, its backlog and the mean length of its tasks.
    drivers: Vec<(Driver, &'static str, u64, Duration)>,
}

impl Fleet {
    fn new(accounts: &[(&str, AccountRules)]) -> Self {
        let mut fleet = Self { world: World::new(), rng: fastrand::Rng::with_seed(1), drivers: Vec::new() };
        fleet.set_policy(accounts);
        for _ in 0..NODES as usize / JOINS_PER_BEAT {
            (0..JOINS_PER_BEAT).for_each(|_| _ = fleet.world.start(CPUS));
            fleet.world.pass(BEAT);
        }
        fleet
    }

    fn set_policy(&mut self, accounts: &[(&str, AccountRules)]) {
        self.world
            .set_accounts(Accounts(accounts.iter().map(|(name, it)| ((*name).into(), it.clone())).collect()));
    }

    /// Between them, they always have enough tasks waiting to fill the fleet.
    fn start(&mut self, account: &'static str, drivers: u64, length: Duration) {
        for _ in 0..drivers {
            let driver = Driver::start_in(account, 1, &mut self.world);
            self.drivers.push((driver, account, NODES * CPUS / drivers, length));
        }
    }

    /// The CPUs that each of these accounts is using, at each sample.
    fn run<const N: usize>(&mut self, seconds: u32, accounts: [&str; N]) -> [Vec<f64>; N] {
        let mut samples = accounts.map(|_| Vec::new());
        for _ in 0..(seconds * SECOND).div_duration_f64(SAMPLE_EVERY) as usize {
            for (driver, _, backlog, length) in &mut self.drivers {
                let started = self.world.tally.started.get(&driver.node).copied().unwrap_or(0);
                driver.submit_up_to(started + *backlog, *length, &mut self.rng, &mut self.world);
            }
            self.world.pass(SAMPLE_EVERY);
            let running = self.world.running_by_driver();
            for (account, samples) in accounts.iter().zip(&mut samples) {
                let drivers = self.drivers.iter().filter(|it| it.1 == *account);
                samples.push(drivers.filter_map(|it| running.get(&it.0.node)).sum::<u64>() as f64);
            }
        }
        samples
    }
}

/// Asserts that the mean over any 10 s is within a tenth of what is expected.
#[track_caller]
fn assert_near(what: &str, samples: &[f64], expected: f64) {
    let means = || samples.windows(100).map(|window| window.iter().sum::<f64>() / 100.0 / expected);
    let (least, most) = (means().reduce(f64::min).unwrap(), means().reduce(f64::max).unwrap());
    println!("{what}: {least:.3} to {most:.3} of {expected} CPUs");
    assert!(least >= 0.9 && most <= 1.1);
}

#[test]
fn accounts_get_their_shares_however_many_drivers_each_starts() {
    let double = AccountRules { share: 2 * UNIT, ..AccountRules::DEFAULT };
    let mut fleet =
        Fleet::new(&[("crowd", AccountRules::DEFAULT), ("one", AccountRules::DEFAULT), ("double", double)]);
    fleet.start("crowd", 200, SECOND);
    fleet.run(3, []);
    fleet.start("one", 1, SECOND);
    fleet.start("double", 10, SECOND);
    fleet.run(6, []);
    let [crowd, one, double] = fleet.run(12, ["crowd", "one", "double"]);
    assert_near("200 drivers", &crowd, ALL_CPUS / 4.0);
    assert_near("one driver", &one, ALL_CPUS / 4.0);
    assert_near("a double share", &double, ALL_CPUS / 2.0);
}

#[test]
fn a_cap_holds_on_an_idle_fleet_as_it_changes_and_with_no_head() {
    let capped = |cpus| [("research", AccountRules { cap: Some(cpus * UNIT), ..AccountRules::DEFAULT })];
    let mut fleet = Fleet::new(&capped(500));
    fleet.start("research", 100, SECOND);
    let [first] = fleet.run(14, ["research"]);
    assert!(first.iter().all(|&cpus| cpus <= 500.0));
    assert_near("a cap", &first[20..], 500.0);

    fleet.set_policy(&capped(50));
    fleet.run(3, []);
    let [lowered] = fleet.run(12, ["research"]);
    assert_near("a cap of less than a CPU for each driver", &lowered, 50.0);

    fleet.world.stop_head();
    let [headless] = fleet.run(15, ["research"]);
    assert!(lowered.iter().chain(&headless).all(|&cpus| cpus <= 50.0));
    assert_near("with no head", &headless, 50.0);
}

#[test]
fn production_has_a_fleet_of_hour_long_tasks_within_3_s_and_keeps_it_with_no_head() {
    let urgent = AccountRules { priority: 10, ..AccountRules::DEFAULT };
    let mut fleet = Fleet::new(&[("production", urgent), ("research", AccountRules::DEFAULT)]);
    fleet.start("research", 50, HOUR);
    assert!(fleet.run(5, ["research"])[0].last() > Some(&(0.95 * ALL_CPUS)));
    fleet.start("production", 1, SECOND);
    assert!(fleet.run(3, ["production"])[0].last() > Some(&(0.9 * ALL_CPUS)));
    fleet.world.stop_head();
    assert_near("production with no head", &fleet.run(10, ["production"])[0], ALL_CPUS);
}

#[test]
fn lower_priorities_share_what_a_higher_one_leaves() {
    let urgent = AccountRules { priority: 10, cap: Some(NODES * CPUS * UNIT / 2), ..AccountRules::DEFAULT };
    let mut fleet =
        Fleet::new(&[("production", urgent), ("a", AccountRules::DEFAULT), ("b", AccountRules::DEFAULT)]);
    fleet.start("a", 1, SECOND);
    fleet.start("b", 30, SECOND);
    fleet.run(3, []);
    fleet.start("production", 1, SECOND);
    fleet.run(7, []);
    let [production, a, b] = fleet.run(10, ["production", "a", "b"]);
    assert_near("production", &production, ALL_CPUS / 2.0);
    assert_near("one driver below it", &a, ALL_CPUS / 4.0);
    assert_near("30 drivers below it", &b, ALL_CPUS / 4.0);
}
