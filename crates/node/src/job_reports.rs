//! Tells the head's ledger what each job has done on this node, and how this node's own job has ended.
//!
//! The counts are sent while the job runs, so that a node's death takes only its last seconds out of the record.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{
    FromLedger, FunctionCounts, Job, JobDescription, JobId, JobOutcome, JobReport, Logged, Moment, Node,
    NodeId, OTHER_TASKS, Peer, Profile, Time, ToHead, ToLedger,
};

use crate::Stopped;

const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A job that gives each task a name of its own must not make the reports large.
const FUNCTIONS: usize = 128;

/// After this much output, the head is asked to save at once.
const URGENT_BYTES: usize = 1 << 20;
/// For so long a node that has drained waits for the head to save its lines.
const SAVE_PATIENCE: Duration = Duration::from_secs(60);
const STOP_PATIENCE: Duration = Duration::from_secs(3);
const KILLS_REMEMBERED: usize = 64;
const PASSED_ON_AT_ONCE: usize = 16;
const WITNESSES: usize = 3;
const REPORTS_PASSED_ON: usize = 256;

type Functions = BTreeMap<String, FunctionCounts>;

/// What a driver tells its node about its job, for the head. It stays empty on other nodes.
#[derive(Debug, Default)]
pub struct OwnJob {
    pub job: OnceLock<Arc<Job>>,
    /// Set it before the node is stopped. The node sets it itself if it stops for any other reason.
    pub outcome: OnceLock<JobOutcome>,
    /// The node sets it as it stops: its last report, and some nodes that could pass that on to a head.
    pub ending: OnceLock<(JobReport, Vec<Peer>)>,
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
    /// The jobs that have lines which the head has yet to save, with the date of the last. Empty if it saves none.
    unsaved: FxHashMap<JobId, Moment>,
    head_saves_logs: bool,
    last_print: Moment,
    /// What has been printed since the head was last asked to save at once.
    printed_bytes: usize,
    drained_at: Option<Instant>,
    /// The latest jobs that were killed, and by whom. A new head is told, since their drivers may not have heard.
    kills: VecDeque<(JobId, String)>,
    /// The last reports of drivers that could reach no head.
    of_others: VecDeque<JobReport>,
    /// It is set once the node is stopping.
    witnesses: Option<Vec<Peer>>,
    due: Instant,
    /// Whether the head may have missed the earlier reports.
    is_head_new: bool,
}

impl JobReporter {
    pub fn new(node: NodeId, profile: Profile, own: Arc<OwnJob>) -> Self {
        let (served, reported, printed, unsaved, kills) = Default::default();
        Self {
            node,
            profile,
            own,
            served,
            reported,
            printed,
            unsaved,
            kills,
            head_saves_logs: false,
            last_print: Moment(0),
            printed_bytes: 0,
            drained_at: None,
            of_others: VecDeque::new(),
            witnesses: None,
            due: Instant::now() + REPORT_EVERY,
            is_head_new: false,
        }
    }

    pub fn on_head_connected(&mut self) {
        self.is_head_new = true;
    }

    /// Returns the print's date. The head fetches lines by date, so that rises even if the clock is set back.
    pub fn on_printed(&mut self, job: JobId, bytes: usize) -> Moment {
        self.last_print = crate::calendar::date().max(Moment(self.last_print.0 + 1));
        self.printed.insert(job, self.last_print);
        if self.head_saves_logs {
            self.unsaved.insert(job, self.last_print);
            self.printed_bytes += bytes + size_of::<Logged>();
        }
        self.last_print
    }

    pub fn on_word(&mut self, word: &FromLedger) {
        match word {
            FromLedger::SavesLogs(false) => (self.head_saves_logs, self.unsaved) = Default::default(),
            FromLedger::SavesLogs(true) if !self.head_saves_logs => {
                self.head_saves_logs = true;
                let printers = self.served.iter().filter(|_| self.last_print > Moment(0));
                self.unsaved.extend(printers.map(|&job| (job, self.last_print)));
                self.printed.extend(&self.unsaved);
            }
            FromLedger::LogSaved { job, until } if self.unsaved.get(job).is_some_and(|at| at <= until) => {
                self.unsaved.remove(job);
            }
            FromLedger::Killed { job, by } if !self.knows_of_kill(*job) => {
                self.kills.truncate(KILLS_REMEMBERED - 1);
                self.kills.push_front((*job, by.clone()));
            }
            FromLedger::Noted(job) => self.of_others.retain(|report| report.job != *job),
            _ => {}
        }
    }

    pub fn knows_of_kill(&self, job: JobId) -> bool {
        self.kills.iter().any(|(known, _)| *known == job)
    }

    pub fn pass_on(&mut self, report: JobReport) {
        self.of_others.truncate(REPORTS_PASSED_ON - 1);
        self.of_others.push_front(report);
        self.due = Instant::now();
    }

    /// Call it once the core has drained. The node's lines go with it, so it stays until the head has saved them.
    pub fn may_leave(&mut self) -> bool {
        self.has_waited_for_logs(SAVE_PATIENCE)
    }

    /// Call it once the node has been told to stop with no drain.
    pub fn may_stop(&mut self) -> bool {
        self.are_logs_saved() || self.has_waited_for_logs(STOP_PATIENCE)
    }

    fn has_waited_for_logs(&mut self, patience: Duration) -> bool {
        if self.drained_at.is_none() {
            self.due = Instant::now();
        }
        self.drained_at.get_or_insert_with(Instant::now).elapsed() >= patience || self.are_logs_saved()
    }

    pub fn are_logs_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub fn on_spawn(&mut self, job: JobId) {
        self.served.insert(job);
    }

    pub fn on_stopping(&mut self, why: &Stopped, core: &Node) {
        let mut nodes: Vec<_> = core.runners().filter(|it| it.incarnation.node != self.node).collect();
        nodes.sort_by_key(|it| it.incarnation.node.0 ^ self.node.0);
        nodes.truncate(WITNESSES);
        self.witnesses = Some(nodes);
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
            || self.printed_bytes >= URGENT_BYTES
            || self.own.job.get().is_some_and(|job| !self.reported.contains_key(&job.id))
            || self.served.iter().any(|job| core.is_dead(job.driver()))
    }

    /// `None` if nothing has changed. A new head always gets one, so that it can tell this node of kills.
    pub fn report(&mut self, core: &Node, now: Time) -> Option<ToHead> {
        self.due = Instant::now() + REPORT_EVERY;
        let (is_head_new, mut printed) =
            (std::mem::take(&mut self.is_head_new), std::mem::take(&mut self.printed));
        let is_filling = self.printed_bytes >= URGENT_BYTES;
        let is_urgent = is_filling || is_head_new || self.drained_at.is_some();
        if is_urgent {
            self.printed_bytes = 0;
            printed.extend(&self.unsaved);
        }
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
                    description: self.own.job.get().filter(|_| is_own).map(|job| self.describe(job, core)),
                    outcome: outcome.filter(|_| is_own).cloned(),
                    functions: functions.clone().into_iter().collect(),
                    printed_at,
                    is_log_urgent: is_urgent && printed_at.is_some(),
                });
            }
        }
        self.reported = counted;
        if let Some((witnesses, own)) =
            self.witnesses.take().zip(reports.iter().find(|it| Some(it.job) == own_job))
        {
            self.own.ending.get_or_init(|| (own.clone(), witnesses));
        }
        reports.extend(self.of_others.iter().take(PASSED_ON_AT_ONCE).cloned());
        for (job, by) in self.kills.iter().filter(|_| is_head_new).cloned() {
            reports.push(JobReport { job, outcome: Some(JobOutcome::Killed(by)), ..JobReport::default() });
        }
        (is_head_new || !reports.is_empty()).then_some(ToHead::Ledger(ToLedger::Reports(self.node, reports)))
    }

    fn describe(&self, job: &Job, core: &Node) -> JobDescription {
        let [name, user, account] =
            [&job.name, &job.user, core.accounts().name_of(&job.account)].map(str::to_owned);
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
