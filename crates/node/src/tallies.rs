//! The work that each job has had from this node, which is kept until a head has saved it.
//!
//! An attempt is added to one row of one [`Part`], and stays there. So every figure only rises, and a head may take any
//! report twice, or miss one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tenure_core::{
    Effort, FunctionCounts, Incarnation, JobDescription, JobId, JobReport, Node, NodeId, OTHER_TASKS, Part,
    Receipt, Time, Verdict,
};

/// A job that gives each task a name of its own must not make the reports large.
const FUNCTIONS: usize = 128;
/// A head whose queue is full drops a receipt.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);
/// While the history is away, so many ended jobs wait here. The head has the earlier ones, in its memory and its spool.
const UNSAVED_JOBS: usize = 4096;

pub type Functions = BTreeMap<String, FunctionCounts>;

pub struct Tallies {
    node: NodeId,
    by_job: FxHashMap<JobId, Tally>,
    begun: u64,
}

#[derive(Default)]
struct Tally {
    number: u64,
    description: Option<JobDescription>,
    driver: Option<(Incarnation, Option<Verdict>)>,
    ended: BTreeMap<String, Effort>,
    /// Of the ended and the running attempts, at the last count.
    busy_us: u64,
    /// Its driver is dead, and none of its attempts runs.
    is_over: bool,
    /// The `busy_us` that a head has saved.
    saved_us: u64,
    /// When this head was last asked for a receipt, and for what `busy_us`.
    asked: Option<(Instant, u64)>,
}

impl Tallies {
    pub fn new(node: NodeId) -> Self {
        Self { node, by_job: FxHashMap::default(), begun: 0 }
    }

    /// All that this node has counted, by job. `earlier` is what the last call returned.
    pub fn count(
        &mut self,
        core: &mut Node,
        now: Time,
        earlier: &FxHashMap<JobId, Functions>,
        describe: impl Fn(JobId, &Node) -> Option<JobDescription>,
    ) -> FxHashMap<JobId, Functions> {
        self.forget_old();
        let mut counted = Counted { earlier, jobs: FxHashMap::default() };
        for (label, effort) in core.take_ended_efforts() {
            let name = counted.row(label.job, &label.name).0.to_owned();
            *self.of(label.job).ended.entry(name).or_default() += effort;
        }
        for (&job, tally) in &mut self.by_job {
            tally.ended.iter().for_each(|(name, &effort)| counted.row(job, name).1.effort += effort);
        }
        for (job, name, effort) in core.running_efforts(now) {
            self.of(job);
            counted.row(job, name).1.effort += effort;
        }
        core.count_progress(|job, name, progress| counted.row(job, name).1.progress += progress);
        for (&job, tally) in &mut self.by_job {
            let mut total = Effort::default();
            counted.jobs.entry(job).or_default().values().for_each(|it| total += it.effort);
            tally.description = tally.description.take().or_else(|| describe(job, core));
            // A roster forgets only the dead.
            let forgotten = tally.driver.map(|(driver, _)| (driver, Some(Verdict::Gone)));
            tally.driver =
                core.member(job.driver()).map(|it| (it.peer.incarnation, it.verdict)).or(forgotten);
            tally.is_over = total.running == 0 && tally.driver.is_none_or(|(_, verdict)| verdict.is_some());
            tally.busy_us = total.busy_us;
        }
        counted.jobs
    }

    /// It has no counts yet.
    pub fn report(&self, job: JobId) -> JobReport {
        let tally = self.by_job.get(&job);
        JobReport {
            job,
            part: Part { node: self.node, number: tally.map_or(0, |it| it.number) },
            description: tally.and_then(|it| it.description.clone()),
            driver: tally.and_then(|it| it.driver),
            ..JobReport::default()
        }
    }

    /// Whether the head is to be asked for a receipt now. If so, it counts as asked.
    pub fn ask_for_receipt(&mut self, job: JobId, is_leaving: bool) -> bool {
        let Some(tally) = self.by_job.get_mut(&job) else { return false };
        let is_due = (tally.is_over || is_leaving)
            && tally.is_unsaved()
            && tally.asked.is_none_or(|(at, us)| us != tally.busy_us || at.elapsed() >= ASK_AGAIN_AFTER);
        if is_due {
            tally.asked = Some((Instant::now(), tally.busy_us));
        }
        is_due
    }

    pub fn on_new_head(&mut self) {
        self.by_job.values_mut().for_each(|tally| tally.asked = None);
    }

    pub fn on_receipt(&mut self, Receipt { job, part, busy_us }: Receipt) {
        if let Some(tally) = self.by_job.get_mut(&job)
            && part == (Part { node: self.node, number: tally.number })
        {
            tally.saved_us = tally.saved_us.max(busy_us);
        }
    }

    /// The jobs that have work here which no head is known to have saved.
    pub fn unsaved(&self) -> impl Iterator<Item = JobId> {
        self.by_job.iter().filter(|(_, tally)| tally.is_unsaved()).map(|(&job, _)| job)
    }

    fn of(&mut self, job: JobId) -> &mut Tally {
        self.by_job.entry(job).or_insert_with(|| {
            self.begun += 1;
            Tally { number: self.begun, ..Tally::default() }
        })
    }

    fn forget_old(&mut self) {
        self.by_job.retain(|_, tally| !tally.is_over || tally.is_unsaved());
        let mut over =
            Vec::from_iter(self.by_job.iter().filter(|it| it.1.is_over).map(|it| (it.1.number, *it.0)));
        if let Some(excess) = over.len().checked_sub(UNSAVED_JOBS) {
            over.sort_unstable();
            over[..excess].iter().for_each(|(_, job)| _ = self.by_job.remove(job));
        }
    }
}

impl Tally {
    fn is_unsaved(&self) -> bool {
        self.saved_us < self.busy_us
    }
}

struct Counted<'a> {
    earlier: &'a FxHashMap<JobId, Functions>,
    jobs: FxHashMap<JobId, Functions>,
}

impl Counted<'_> {
    /// With the row's name. A name keeps its row, or its tasks would move to `OTHER_TASKS` and back.
    fn row<'n>(&mut self, job: JobId, name: &'n str) -> (&'n str, &mut FunctionCounts) {
        let earlier = || self.earlier.get(&job).into_iter().flat_map(Functions::keys);
        let functions = self
            .jobs
            .entry(job)
            .or_insert_with(|| earlier().map(|name| (name.clone(), FunctionCounts::default())).collect());
        let name =
            if functions.len() < FUNCTIONS || functions.contains_key(name) { name } else { OTHER_TASKS };
        (name, functions.entry(name.to_owned()).or_default())
    }
}
