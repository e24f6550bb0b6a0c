//! Sums by job and line of code, in a bounded number of rows.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;

use crate::{JobId, Site};

/// Once it is full, a new site is counted under its job's unknown site. So a job's total is always right.
#[derive(Clone, Debug)]
pub struct SiteTable<T> {
    rows: BTreeMap<(JobId, Option<Arc<Site>>), T>,
    limit: usize,
}

impl<T: AddAssign> SiteTable<T> {
    pub fn new(limit: usize) -> Self {
        Self { rows: BTreeMap::new(), limit }
    }

    pub fn add(&mut self, job: JobId, site: Option<Arc<Site>>, amount: T) {
        let key = (job, site);
        let key = if self.is_full() && !self.rows.contains_key(&key) { (job, None) } else { key };
        match self.rows.get_mut(&key) {
            Some(sum) => *sum += amount,
            None => drop(self.rows.insert(key, amount)),
        }
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= self.limit
    }

    pub fn retain_jobs(&mut self, mut is_kept: impl FnMut(JobId) -> bool) {
        self.rows.retain(|(job, _), _| is_kept(*job));
    }

    pub fn rows(&self) -> impl Iterator<Item = (JobId, Option<Arc<Site>>, T)>
    where
        T: Copy,
    {
        self.rows.iter().map(|((job, site), sum)| (*job, site.clone(), *sum))
    }
}
