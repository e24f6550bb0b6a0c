//! What a node is started with, and the defaults that come from the machine.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

use tenure_core::{AMOUNT_LIMIT, CPU_LIMIT, DISK_BASE, GPU, Platform, Profile, Resources, UNIT, to_units};
use tenure_link::{Credentials, Heads};

use crate::memory::Memory;
use crate::{Driver, StartError, calendar, gpus};

const DEFAULT_STORE_PERCENT: u64 = 30;
/// Leaves most of the arena's address space spare, since views cannot be moved to make room.
const STORE_LIMIT_BYTES: u64 = DISK_BASE / 2;

pub struct NodeOptions {
    pub heads: Heads,
    pub credentials: Credentials,
    /// The Python that runs the workers.
    pub interpreter: PathBuf,
    /// The modules to import once, before workers are forked.
    pub preload: Vec<String>,
    /// That of the workers.
    pub platform: Platform,
    /// By default loopback if the head is on loopback, and otherwise the interface that reaches it.
    pub host: Option<IpAddr>,
    /// 0 is any free port.
    pub port: u16,
    /// The data centre or zone that it is in. By default it is empty.
    pub site: String,
    /// Its machine may be taken away at any time.
    pub is_spot: bool,
    /// It drains once it has had no work for this long.
    pub idle_exit: Option<Duration>,
    /// By default a new folder in the temporary one.
    pub dir: Option<PathBuf>,
    /// By default as many as this process may use. A node with none, and no other resources, runs no tasks.
    pub cpus: Option<f64>,
    /// Other resources. `"memory"` is in bytes, and is by default all that the store leaves. `"GPU"` is by default
    /// all that this process may use.
    pub resources: BTreeMap<String, f64>,
    /// By default 30% of the memory that this process may use.
    pub store_bytes: Option<u64>,
    /// How long to wait to join for the first time. By default, for ever.
    pub head_patience: Option<Duration>,
    /// Whether to check that the cluster can connect to this node, and stop at the start if it cannot.
    pub checks_reachability: bool,
    /// Whether the head runs in this process, and commands on this machine are to find it.
    pub has_own_head: bool,
    /// The driver that embeds this node, if any.
    pub driver: Option<Box<dyn Driver>>,
    /// What to call that driver's job.
    pub program: String,
    /// The first ten hex digits of its id, which all the launches of a submitted job share.
    pub id_prefix: Option<u64>,
    /// Whether this process has been sent a signal that ends it, even if no handler has run yet.
    pub is_signalled: fn() -> bool,
}

impl NodeOptions {
    /// A node with every default.
    pub fn new(heads: Heads, credentials: Credentials, interpreter: PathBuf) -> Self {
        Self {
            heads,
            credentials,
            interpreter,
            preload: Vec::new(),
            platform: Platform::default(),
            host: None,
            port: 0,
            site: String::new(),
            is_spot: false,
            idle_exit: None,
            dir: None,
            cpus: None,
            resources: BTreeMap::new(),
            store_bytes: None,
            head_patience: None,
            checks_reachability: false,
            has_own_head: false,
            driver: None,
            program: String::new(),
            id_prefix: None,
            is_signalled: || false,
        }
    }

    pub(crate) fn profile(&self, memory: &Memory) -> Result<Profile, StartError> {
        let memory_bytes = memory.total_bytes()?;
        let store_bytes = self.store_bytes.unwrap_or(store_share(memory_bytes));
        if !(1..=STORE_LIMIT_BYTES).contains(&store_bytes) {
            return Err(StartError::StoreSize { bytes: store_bytes, limit: STORE_LIMIT_BYTES });
        }
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
        if self.site.len() > tenure_core::SITE_NAME_LIMIT || !self.site.chars().all(is_plain) {
            return Err(StartError::Site(self.site.clone()));
        }
        Ok(Profile {
            hostname: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            pid: std::process::id(),
            program: self.program.clone(),
            started: calendar::date(),
            has_driver: self.driver.is_some(),
            resources: self.offer(memory_bytes.saturating_sub(store_bytes))?,
            store_bytes,
            platform: self.platform.clone(),
            site: self.site.as_str().into(),
            is_spot: self.is_spot,
        })
    }

    fn offer(&self, spare_memory_bytes: u64) -> Result<Resources, StartError> {
        let cpu = match self.cpus {
            Some(cpus) => units("CPU", cpus, CPU_LIMIT)?,
            None => thread::available_parallelism()?.get() as u64 * UNIT,
        };
        let mut named = BTreeMap::new();
        if cpu > 0 || !self.resources.is_empty() {
            named.insert("memory".to_owned(), spare_memory_bytes.min(AMOUNT_LIMIT) * UNIT);
            named.insert(GPU.to_owned(), gpus::detect() as u64 * UNIT);
        }
        if let Some((&offered, allowed)) = self.resources.get(GPU).zip(gpus::allowed())
            && offered > allowed as f64
        {
            return Err(StartError::HiddenGpus { offered, allowed });
        }
        for (name, &amount) in &self.resources {
            named.insert(name.clone(), units(name, amount, AMOUNT_LIMIT)?);
        }
        named.retain(|_, amount| *amount > 0);
        Ok(Resources { cpu, named })
    }
}

/// The store that a node started here would have, unless it was told otherwise.
pub fn default_store_bytes() -> io::Result<u64> {
    Memory::discover().total_bytes().map(store_share)
}

fn store_share(memory_bytes: u64) -> u64 {
    (memory_bytes / 100 * DEFAULT_STORE_PERCENT).min(STORE_LIMIT_BYTES)
}

fn units(name: &str, amount: f64, limit: u64) -> Result<u64, StartError> {
    if !(0.0..=limit as f64).contains(&amount) {
        return Err(StartError::Amount { name: name.to_owned(), amount, limit });
    }
    Ok(to_units(amount))
}
