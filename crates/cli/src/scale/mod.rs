//! `tenure scale`: starts the machines that waiting tasks lack, by the site's own commands. Nodes leave by themselves.
//!
//! It keeps nothing that matters. Each round asks the head what waits, and each pool how many machines it has.

mod commands;
mod plan;
mod pools;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tenure_insight::Cluster;
use tenure_link::Credentials;
use tracing::{info, warn};

use self::plan::Supply;
use self::pools::Pool;
pub(crate) use self::pools::{POOL_RESOURCE, check_name};
use crate::arguments::Scale;

const LONGEST_BACK_OFF: Duration = Duration::from_secs(300);

struct Scaler {
    cluster: Cluster,
    every: Duration,
    pools: Vec<Pool>,
    by_name: BTreeMap<String, Memory>,
}

/// What it remembers of a pool from one round to the next.
#[derive(Default)]
struct Memory {
    /// What `count` last printed.
    machines: u64,
    /// Only what was lacking in two rounds in a row is started. So a burst starts nothing, and `count` has time to catch up.
    lacked: u64,
    /// After a failed `start`: how long it waits, and since when.
    back_off: Option<(Duration, Instant)>,
}

pub(crate) fn run(Scale { file, every, dry_run, target }: Scale, credentials: Credentials) -> Result<()> {
    let (pools, cluster) = (read(&file)?, target.cluster(credentials)?);
    let _keys = cluster.credentials.follow()?;
    let mut scaler = Scaler { cluster, every, pools, by_name: BTreeMap::new() };
    if dry_run {
        return scaler.show();
    }
    info!(pools = scaler.pools.len(), "scaling");
    let mut reported = BTreeSet::new();
    loop {
        let mut troubles = BTreeSet::new();
        match read(&file) {
            Ok(pools) => scaler.pools = pools,
            Err(error) => _ = troubles.insert(format!("{error}; the last good pools stay in force")),
        }
        match scaler.survey(&mut troubles) {
            Ok(lacking) => scaler.start(&lacking),
            Err(error) => _ = troubles.insert(error.to_string()),
        }
        troubles.difference(&reported).for_each(|trouble| warn!("{trouble}"));
        reported = troubles;
        thread::sleep(every);
    }
}

fn read(file: &Path) -> Result<Vec<Pool>> {
    pools::read(file).map_err(|why| anyhow!("cannot use the pools {}: {why}", file.display()))
}

impl Scaler {
    /// How many machines each pool lacks.
    fn survey(&mut self, troubles: &mut BTreeSet<String>) -> Result<Vec<u64>> {
        let mut supplies = Vec::new();
        for pool in &self.pools {
            let memory = self.by_name.entry(pool.name.clone()).or_default();
            let counted = commands::count(pool, &self.cluster.heads).map(|count| memory.machines = count);
            troubles
                .extend(counted.as_ref().err().map(|why| format!("`count` of the pool {} {why}", pool.name)));
            let is_resting = memory.back_off.is_some_and(|(pause, since)| since.elapsed() < pause);
            supplies.push(Supply {
                pool,
                // Those of an old count may have left, and must not pass for machines that are on their way.
                machines: if counted.is_ok() { memory.machines } else { 0 },
                may_start: counted.is_ok() && !is_resting,
            });
        }
        Ok(plan::lacking(&supplies, &plan::Fleet::of(&self.cluster.status()?), troubles))
    }

    fn start(&mut self, lacking: &[u64]) {
        for (pool, &lacks) in self.pools.iter().zip(lacking) {
            let memory = self.by_name.entry(pool.name.clone()).or_default();
            let machines = std::mem::replace(&mut memory.lacked, lacks).min(lacks);
            if machines == 0 {
                continue;
            }
            memory.lacked = 0;
            info!(pool = pool.name, machines, "starting machines");
            memory.back_off = commands::start(pool, machines, &self.cluster.heads).err().map(|why| {
                let pause =
                    memory.back_off.map_or(self.every * 4, |(last, _)| last * 2).min(LONGEST_BACK_OFF);
                warn!("`start` of the pool {} {why}; the later pools are used for {pause:?}", pool.name);
                (pause, Instant::now())
            });
        }
    }

    fn show(mut self) -> Result<()> {
        let mut troubles = BTreeSet::new();
        let lacking = self.survey(&mut troubles)?;
        for (Pool { name, max, .. }, lacks) in self.pools.iter().zip(lacking) {
            let has = self.by_name[name].machines;
            writeln!(io::stdout(), "{name}: has {has} of at most {max} machines, and lacks {lacks}")?;
        }
        if troubles.is_empty() { Ok(()) } else { Err(anyhow!(Vec::from_iter(troubles).join("\n"))) }
    }
}
