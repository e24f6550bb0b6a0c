//! Tells the head's ledger what each job has done on this node, and how this node's own job has ended.
//!
//! The counts are sent while the job runs, so that a node's death takes only its last seconds out of the record.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tenure_core::{
    FromLedger, Inquiry, Job, JobDescription, JobId, JobOutcome, JobReport, Logged, Moment, Node, NodeId,
    Part, Peer, Profile, Time, ToHead, ToLedger,
};

use crate::Stopped;
use crate::tallies::{Functions, Tallies};

const REPORT_EVERY: Duration = Duration::from_secs(2);

/// After this much output, the head is asked to save at once.
const URGENT_BYTES: usize = 1 << 20;
/// For so long a node that has drained waits for the head to save its lines and counts.
const SAVE_PATIENCE: Duration = Duration::from_secs(60);
const STOP_PATIENCE: Duration = Duration::from_secs(3);
const KILLS_REMEMBERED: usize = 64;
const PASSED_ON_AT_ONCE: usize = 16;
const WITNESSES: usize = 3;
const REPORTS_PASSED_ON: usize = 4096;
const RECEIPTS_ASKED_AT_ONCE: usize = 256;
const FAREWELLS_REMEMBERED: usize = 1024;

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
    served: FxHashMap<JobId, Arc<Job>>,
    tallies: Tallies,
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
    /// The last reports of drivers and nodes that could reach no head.
    of_others: VecDeque<JobReport>,
    /// The latest nodes to have left in that way. Each new head is told.
    farewells: VecDeque<NodeId>,
    has_news_of_farewells: bool,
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
            tallies: Tallies::new(node),
            reported,
            printed,
            unsaved,
            kills,
            head_saves_logs: false,
            last_print: Moment(0),
            printed_bytes: 0,
            drained_at: None,
            of_others: VecDeque::new(),
            farewells: VecDeque::new(),
            has_news_of_farewells: false,
            witnesses: None,
            due: Instant::now() + REPORT_EVERY,
            is_head_new: false,
        }
    }

    pub fn on_head_connected(&mut self) {
        self.is_head_new = true;
        self.has_news_of_farewells = !self.farewells.is_empty();
        self.tallies.on_new_head();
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
                let printers = self.served.keys().filter(|_| self.last_print > Moment(0));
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
            FromLedger::Noted(receipt) => {
                self.tallies.on_receipt(*receipt);
                self.of_others.retain(|report| report.job != receipt.job || report.receipt() != *receipt);
            }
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

    pub fn on_farewell(&mut self, node: NodeId) {
        self.farewells.truncate(FAREWELLS_REMEMBERED - 1);
        self.farewells.push_front(node);
        self.has_news_of_farewells = true;
    }

    pub fn take_farewells(&mut self) -> Option<ToHead> {
        std::mem::take(&mut self.has_news_of_farewells)
            .then(|| ToHead::Ledger(ToLedger::HaveLeft(self.farewells.clone().into())))
    }

    /// Call it once the core has drained. The node's lines and counts go with it, so it stays until the head has saved them.
    /// It need not stay as long for the counts, if it can leave those with another node.
    pub fn may_leave(&mut self, core: &Node) -> bool {
        let Some(drained_at) = self.drained_at else {
            // The counts are those of the last report, so there is one more first.
            (self.drained_at, self.due) = (Some(Instant::now()), Instant::now());
            return false;
        };
        let are_counts_safe = self.are_counts_saved()
            || (drained_at.elapsed() >= STOP_PATIENCE && !self.witnesses(core).is_empty());
        (are_counts_safe && self.are_logs_saved()) || drained_at.elapsed() >= SAVE_PATIENCE
    }

    /// Call it once the node has been told to stop with no drain.
    pub fn may_stop(&mut self) -> bool {
        if self.are_logs_saved() {
            return true;
        }
        if self.drained_at.is_none() {
            self.due = Instant::now();
        }
        self.drained_at.get_or_insert_with(Instant::now).elapsed() >= STOP_PATIENCE
    }

    /// A head that keeps no history bills nobody, so nothing waits for one.
    pub fn are_counts_saved(&self) -> bool {
        !self.head_saves_logs || self.tallies.unsaved().next().is_none()
    }

    /// What a node that is leaving asks others to tell the next head. Call it after the last report.
    pub fn last_words(&self) -> Vec<Inquiry> {
        let own = self.tallies.unsaved().map(|job| JobReport {
            functions: self.reported.get(&job).cloned().into_iter().flatten().collect(),
            ..self.tallies.report(job)
        });
        let reports = own.chain(self.of_others.iter().cloned()).map(|it| Inquiry::PassOn(Box::new(it)));
        reports.chain(self.farewells.iter().copied().chain([self.node]).map(Inquiry::Farewell)).collect()
    }

    /// Some nodes that could pass this one's last words on to a head.
    pub fn witnesses(&self, core: &Node) -> Vec<Peer> {
        let mut nodes: Vec<_> = core.runners().filter(|it| it.incarnation.node != self.node).collect();
        nodes.sort_by_key(|it| it.incarnation.node.0 ^ self.node.0);
        nodes.truncate(WITNESSES);
        nodes
    }

    pub fn are_logs_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub fn on_spawn(&mut self, job: &Arc<Job>) {
        self.served.insert(job.id, job.clone());
    }

    pub fn on_stopping(&mut self, why: &Stopped, core: &Node) {
        self.witnesses = Some(self.witnesses(core));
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
            || self.served.keys().any(|job| core.is_dead(job.driver()))
    }

    /// `None` if nothing has changed. A new head always gets one, so that it can tell this node of kills.
    pub fn report(&mut self, core: &mut Node, now: Time) -> Option<ToHead> {
        self.due = Instant::now() + REPORT_EVERY;
        let (is_head_new, mut printed) =
            (std::mem::take(&mut self.is_head_new), std::mem::take(&mut self.printed));
        let is_filling = self.printed_bytes >= URGENT_BYTES;
        let is_urgent = is_filling || is_head_new || self.drained_at.is_some();
        if is_urgent {
            self.printed_bytes = 0;
            printed.extend(&self.unsaved);
        }
        let (own_job, outcome) = (self.own.job.get().map(|job| job.id), self.own.outcome.get());
        let describe_served = |job: JobId, core: &Node| {
            Some(describe(self.served.get(&job)?, core.member(job.driver())?.profile.as_ref()?, core))
        };
        let mut counted = self.tallies.count(core, now, &self.reported, describe_served);
        self.served.retain(|job, _| !core.is_dead(job.driver()));
        own_job.iter().chain(printed.keys()).for_each(|&job| _ = counted.entry(job).or_default());

        let (mut reports, mut receipts_asked) = (Vec::new(), 0);
        for (&job, functions) in &counted {
            let (is_own, printed_at) = (Some(job) == own_job, printed.remove(&job));
            let wants_receipt = receipts_asked < RECEIPTS_ASKED_AT_ONCE
                && self.tallies.ask_for_receipt(job, self.drained_at.is_some());
            receipts_asked += usize::from(wants_receipt);
            let has_news = wants_receipt || printed_at.is_some() || (is_own && outcome.is_some());
            let is_running = is_own || (core.knows_of(job.driver()) && !core.is_dead(job.driver()));
            if has_news || (is_head_new && is_running) || self.reported.get(&job) != Some(functions) {
                let mut report = self.tallies.report(job);
                if let Some(own) = self.own.job.get().filter(|_| is_own) {
                    (report.description, report.driver) = (Some(describe(own, &self.profile, core)), None);
                }
                reports.push(JobReport {
                    outcome: outcome.filter(|_| is_own).cloned(),
                    functions: functions.clone().into_iter().collect(),
                    printed_at,
                    is_log_urgent: is_urgent && printed_at.is_some(),
                    wants_receipt,
                    ..report
                });
            }
        }
        self.reported = counted;
        if let Some((witnesses, own)) =
            self.witnesses.take().zip(reports.iter().find(|it| Some(it.job) == own_job))
        {
            self.own.ending.get_or_init(|| {
                (JobReport { ended_at: Some(crate::calendar::date()), ..own.clone() }, witnesses)
            });
        }
        reports.extend(self.of_others.iter().take(PASSED_ON_AT_ONCE).cloned());
        for (job, by) in self.kills.iter().filter(|_| is_head_new).cloned() {
            let (part, outcome) = (Part { node: self.node, number: 0 }, Some(JobOutcome::Killed(by)));
            reports.push(JobReport { job, part, outcome, ..JobReport::default() });
        }
        (is_head_new || !reports.is_empty()).then_some(ToHead::Ledger(ToLedger::Reports(self.node, reports)))
    }
}

fn describe(job: &Job, driver: &Profile, core: &Node) -> JobDescription {
    let [name, user, account] =
        [&job.name, &job.user, core.accounts().name_of(&job.account)].map(str::to_owned);
    let Profile { ref hostname, pid, started, .. } = *driver;
    JobDescription { name, user, account, hostname: hostname.clone(), pid, started }
}
