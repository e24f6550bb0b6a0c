//! One [`Nursery`] for the node's own packages, and one for each environment that its jobs have asked for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Context;
use std::time::Instant;

use tenure_core::ProcessId;
use tenure_store::Arena;

use super::kill_timer::Expiry;
use super::nursery::{Launch, News, Nursery};

pub struct Nurseries {
    launch: Launch,
    arena: Arena,
    by_environment: BTreeMap<Arc<str>, Nursery>,
    expiry: Expiry,
}

impl Nurseries {
    pub fn new(launch: Launch, arena: Arena) -> Self {
        Self { launch, arena, by_environment: BTreeMap::new(), expiry: Expiry::Never }
    }

    pub fn of(&mut self, environment: &Arc<str>) -> &mut Nursery {
        let new = || Nursery::new(self.launch.clone(), environment.clone(), self.arena.clone());
        let nursery = self.by_environment.entry(environment.clone()).or_insert_with(new);
        nursery.expiry = self.expiry;
        nursery
    }

    pub fn expiry(&self) -> Expiry {
        self.expiry
    }

    pub fn set_expiry(&mut self, expiry: Expiry) {
        self.expiry = expiry;
        self.each().for_each(|nursery| nursery.expiry = expiry);
    }

    pub fn each(&mut self) -> impl Iterator<Item = &mut Nursery> {
        self.by_environment.values_mut()
    }

    pub fn confirm_timer(&mut self, process: ProcessId) -> bool {
        self.each().all(|nursery| nursery.confirm_timer(process))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.by_environment.values().filter_map(Nursery::deadline).min()
    }

    pub fn gather(&mut self, now: Instant, cx: &mut Context) -> Vec<News> {
        let news = self.each().flat_map(|nursery| nursery.gather(now, cx)).collect();
        self.by_environment.retain(|_, nursery| !nursery.is_idle(now));
        news
    }
}
