//! The lines of code at which an owner makes results, and how the tasks of each are getting on.

use std::fmt;
use std::sync::Arc;

use crate::{JobId, Progress, Site, SiteId, SiteTable};

const RETIRED_LIMIT: usize = 4096;

type Row = (JobId, Option<Arc<Site>>, Progress);

/// One owner's, by [`SiteId`].
#[derive(Clone)]
pub(crate) struct Sites(Vec<(Option<Arc<Site>>, Progress)>);

impl Default for Sites {
    fn default() -> Self {
        Self(vec![Default::default()])
    }
}

impl fmt::Debug for Sites {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Sites")
    }
}

impl Sites {
    pub fn add(&mut self, site: Arc<Site>) {
        if self.0.len() <= u16::MAX.into() {
            self.0.push((Some(site), Progress::default()));
        }
    }

    pub fn contains(&self, id: SiteId) -> bool {
        usize::from(id.0) < self.0.len()
    }

    pub fn get(&self, id: SiteId) -> Option<Arc<Site>> {
        self.0.get(usize::from(id.0))?.0.clone()
    }

    pub fn progress(&mut self, id: SiteId) -> &mut Progress {
        &mut self.0.get_mut(usize::from(id.0)).expect("a site is named before its use").1
    }

    pub fn rows(&self, job: JobId) -> impl Iterator<Item = Row> {
        let used = self.0.iter().filter(|(_, progress)| progress.submitted > 0);
        used.map(move |(site, progress)| (job, site.clone(), *progress))
    }
}

/// The progress of owners that have died, so that a job's counts do not fall when a worker retires.
#[derive(Clone)]
pub(crate) struct Retired(SiteTable<Progress>);

impl Default for Retired {
    fn default() -> Self {
        Self(SiteTable::new(RETIRED_LIMIT))
    }
}

impl Retired {
    pub fn add(&mut self, rows: impl Iterator<Item = Row>, is_running: impl FnMut(JobId) -> bool) {
        if self.0.is_full() {
            self.0.retain_jobs(is_running);
        }
        for (job, site, mut progress) in rows {
            progress.failed += progress.pending();
            self.0.add(job, site, progress);
        }
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.0.rows()
    }
}
