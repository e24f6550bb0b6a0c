//! Tells the head's ledger what each job has done on this node, and how this node's own job has ended.
//!
//! The counts are sent while the job runs, so that a node's death takes only its last seconds out of the record.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{
    FunctionCounts, Job, JobDescription, JobId, JobOutcome, JobReport, Moment, Node, NodeId, OTHER_TASKS,
    Profile, Time, ToHead, ToLedger,
};

use crate::Stopped;

const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A job that gives each task a name of its own must not make the reports large.
const FUNCTIONS: usize = 128;

type Functions = BTreeMap<String, FunctionCounts>;

/// What a driver tells its node about its job, for the head. It stays empty on other nodes.
#[derive(Debug, Default)]
pub struct OwnJob {
    pub job: OnceLock<Arc<Job>>,
    /// Set it before the node is stopped. The node sets it itself if it stops for any other reason.
    pub outcome: OnceLock<JobOutcome>,
}

pub struct JobReporter {
    node: NodeId,
    profile: Profile,
    own: Arc<OwnJob>,
    /// The jobs that have had workers here, until they end.
    served: FxHashSet<JobId>,
    reported: FxHashMap<JobId, Functions>,
    /// The jobs that have printed since the last report.
    printed: FxHashMap<JobId, Moment>,
    due: Instant,
    /// Whether the head may have missed the earlier reports.
    is_head_new: bool,
}

impl JobReporter {
    pub fn new(node: NodeId, profile: Profile, own: Arc<OwnJob>) -> Self {
        let (served, reported, printed) = Default::default();
        Self {
            node,
            profile,
            own,
            served,
            reported,
            printed,
            due: Instant::now() + REPORT_EVERY,
            is_head_new: false,
        }
    }

    pub fn on_head_connected(&mut self) {
        self.is_head_new = true;
        // The last head may not have saved all that they have printed.
        self.printed.extend(self.served.iter().map(|&job| (job, crate::calendar::date())));
    }

    pub fn on_printed(&mut self, job: JobId, at: Moment) {
        self.printed.insert(job, at);
    }

    pub fn on_spawn(&mut self, job: JobId) {
        self.served.insert(job);
    }

    pub fn on_stopping(&mut self, why: &Stopped) {
        self.due = Instant::now();
        self.own.outcome.get_or_init(|| match why {
            Stopped::Killed { by } => JobOutcome::Killed(by.clone()),
            why => JobOutcome::Failed(format!("The driver's session ended: {why}.")),
        });
    }

    /// The start and the end of a job are reported at once, since the whole cluster may be stopped right afterwards.
    pub fn is_due(&self, core: &Node) -> bool {
        self.is_head_new
            || Instant::now() >= self.due
            || self.own.job.get().is_some_and(|job| !self.reported.contains_key(&job.id))
            || self.served.iter().any(|job| core.is_dead(job.driver()))
    }

    /// `None` if nothing has changed.
    pub fn report(&mut self, core: &Node, now: Time) -> Option<ToHead> {
        self.due = Instant::now() + REPORT_EVERY;
        let (is_head_new, mut printed) =
            (std::mem::take(&mut self.is_head_new), std::mem::take(&mut self.printed));
        self.served.retain(|job| !core.is_dead(job.driver()));
        let (own_job, outcome) = (self.own.job.get().map(|job| job.id), self.own.outcome.get());
        let mut counted = self.count(core, now);
        own_job.iter().chain(printed.keys()).for_each(|&job| _ = counted.entry(job).or_default());

        let mut reports = Vec::new();
        for (&job, functions) in &counted {
            let (is_own, printed_at) = (Some(job) == own_job, printed.remove(&job));
            let has_news = printed_at.is_some() || (is_own && outcome.is_some());
            let is_running = is_own || (core.knows_of(job.driver()) && !core.is_dead(job.driver()));
            if has_news || (is_head_new && is_running) || self.reported.get(&job) != Some(functions) {
                reports.push(JobReport {
                    job,
                    description: self.own.job.get().filter(|_| is_own).map(|job| self.describe(job)),
                    outcome: outcome.filter(|_| is_own).cloned(),
                    functions: functions.clone().into_iter().collect(),
                    printed_at,
                });
            }
        }
        self.reported = counted;
        (!reports.is_empty()).then_some(ToHead::Ledger(ToLedger::Reports(self.node, reports)))
    }

    fn describe(&self, job: &Job) -> JobDescription {
        let [name, user, account] = [&job.name, &job.user, &job.account].map(|text| text.to_string());
        let Profile { ref hostname, pid, started, .. } = self.profile;
        JobDescription { name, user, account, hostname: hostname.clone(), pid, started }
    }

    fn count(&self, core: &Node, now: Time) -> FxHashMap<JobId, Functions> {
        let mut counted = FxHashMap::<JobId, Functions>::default();
        core.count_functions(now, |job, name, counts| {
            // A name keeps its row, or its tasks would move to `OTHER_TASKS` and back.
            let earlier = || self.reported.get(&job).into_iter().flat_map(Functions::keys);
            let functions = counted
                .entry(job)
                .or_insert_with(|| earlier().map(|name| (name.clone(), FunctionCounts::default())).collect());
            let has_room = functions.len() < FUNCTIONS || functions.contains_key(name);
            *functions.entry(if has_room { name } else { OTHER_TASKS }.to_owned()).or_default() += counts;
        });
        counted
    }
}
