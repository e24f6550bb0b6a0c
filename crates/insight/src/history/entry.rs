//! One job in the head's memory: what its driver and the nodes have reported, and what follows from that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tenure_core::{
    FunctionCounts, JobDescription, JobId, JobOutcome, JobReport, Moment, NodeId, OTHER_TASKS, Part, Receipt,
    Verdict,
};

use super::counters::{Counted, Counters};
use super::metering::Metering;
use super::record::{FUNCTIONS, Functions, Record, State, Totals, raise};
use crate::words;

/// A verdict may overtake the driver's last report, which comes on another connection.
const OUTCOME_PATIENCE: Duration = Duration::from_secs(2);
/// How long Python may take to finalise, between leaving the cluster and exiting.
const EXIT_PATIENCE: Duration = Duration::from_secs(30);
/// A driver that stays silent for this long is called lost. If it comes back even so, it is running again.
pub(super) const SILENCE_PATIENCE: Duration = Duration::from_secs(600);
/// A job is saved often while it is young or has just ended, and otherwise at the longer of these intervals.
const SAVE_INTERVALS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// Within this time the nodes have told a new head what a running job had done before.
const REPORTS_SETTLE_IN: Duration = Duration::from_secs(5);

pub(super) struct Entry {
    /// The first that is reported stands, so a job stays with the account in which it started.
    description: Option<JobDescription>,
    /// If not, the driver is paused or was gone before this head started, and all that is known comes from nodes.
    has_driver_reported: bool,
    outcome: Option<(JobOutcome, Instant)>,
    verdict: Option<(Verdict, Instant)>,
    /// Whether this head's roster has given it. A node's roster may be out of date.
    is_verdict_own: bool,
    /// When the driver gave its outcome, or had its verdict.
    ended: Option<f64>,
    /// Each function's place in the rows of `by_part`.
    places: BTreeMap<String, usize>,
    /// Dead nodes stay, so that their work still counts. The tasks that were submitted on a node are in its part 0.
    by_part: BTreeMap<Part, Vec<Totals>>,
    /// The counts are at least these: what an earlier head had saved, or the sum of a `by_part` that has been dropped.
    floor: Functions,
    /// What to tell which nodes after the next save.
    pub receipts: BTreeSet<(NodeId, Receipt)>,
    /// The nodes on which its tasks have printed since the last save.
    pub printers: BTreeMap<NodeId, Moment>,
    /// A node is about to leave, or its log is filling up.
    pub is_log_urgent: bool,
    log_saved: Instant,
    created: Instant,
    pub changed: Instant,
    /// When the last record that is in the history was made, and the state in it.
    pub saved: Option<(Instant, State)>,
    counted: Counted,
    pub metering: Metering,
}

impl Entry {
    pub fn new() -> Self {
        let (description, outcome, verdict, ended, places, by_part, floor, printers, saved) =
            Default::default();
        let [log_saved, created, changed] = [Instant::now(); 3];
        Self {
            description,
            has_driver_reported: false,
            outcome,
            verdict,
            is_verdict_own: false,
            ended,
            places,
            by_part,
            floor,
            receipts: BTreeSet::new(),
            printers,
            is_log_urgent: false,
            log_saved,
            created,
            changed,
            saved,
            counted: Counted::default(),
            metering: Metering::default(),
        }
    }

    pub fn on_report(&mut self, report: JobReport) {
        let JobReport { job, part, description, driver, outcome, functions, printed_at, .. } = report;
        self.changed = Instant::now();
        self.description = self.description.take().or(description);
        self.printers.extend(printed_at.map(|at| (part.node, at)));
        self.is_log_urgent |= report.is_log_urgent;
        outcome.into_iter().for_each(|outcome| self.end(outcome));
        self.has_driver_reported |= part.node == job.driver();
        if !self.is_verdict_own {
            let known = self.verdict.map(|(verdict, _)| verdict);
            let heard =
                driver.and_then(|(_, verdict)| verdict).or(known).filter(|_| !self.has_driver_reported);
            if heard != known && known != Some(Verdict::Gone) {
                self.set_verdict(heard);
            }
        }
        let (mut submitted, mut worked) = (Vec::new(), Vec::new());
        for (name, FunctionCounts { progress, effort }) in functions {
            let next = self.places.len();
            let has_room = next < FUNCTIONS || self.places.contains_key(&name);
            let place = *self.places.entry(if has_room { name } else { OTHER_TASKS.into() }).or_insert(next);
            add(&mut submitted, place, FunctionCounts { progress, ..FunctionCounts::default() });
            add(&mut worked, place, FunctionCounts { effort, ..FunctionCounts::default() });
        }
        let total = worked.iter().fold(Totals::default(), |sum, &each| sum.plus(each));
        self.metering.on_part_total(part, total.billable());
        // A report may be stale, and a node forgets the tasks that were submitted long ago.
        for (part, row) in [(Part { number: 0, ..part }, submitted), (part, worked)] {
            let kept = self.by_part.entry(part).or_default();
            kept.resize(kept.len().max(row.len()), Totals::default());
            kept.iter_mut().zip(row).for_each(|(kept, new)| *kept = kept.at_least(new));
        }
    }

    /// The first definite outcome stands. So a killed driver that then fails with the error is still recorded as killed.
    pub fn end(&mut self, outcome: JobOutcome) {
        if matches!(self.outcome, None | Some((JobOutcome::Exiting, _))) {
            (self.outcome, self.changed) = (Some((outcome, Instant::now())), Instant::now());
            self.ended.get_or_insert_with(words::now);
        }
    }

    /// The job had ended by then, though this head has heard of it only later.
    pub fn note_end_by(&mut self, at: Moment) {
        self.ended = Some(self.ended.unwrap_or_else(words::now).min(words::seconds(at)));
    }

    /// `None` says that the driver is alive, perhaps again.
    pub fn on_verdict(&mut self, verdict: Option<Verdict>) {
        self.is_verdict_own = true;
        self.set_verdict(verdict);
    }

    fn set_verdict(&mut self, verdict: Option<Verdict>) {
        (self.verdict, self.changed) = (verdict.map(|it| (it, Instant::now())), Instant::now());
        if self.outcome.is_none() {
            self.ended = verdict.map(|_| words::now());
        }
    }

    /// Returns false if the job had already ended in another way.
    pub fn kill(&mut self, by: String) -> bool {
        if self.outcome.is_none() {
            self.end(JobOutcome::Killed(by));
        }
        self.killer().is_some()
    }

    pub fn is_due_to_be_saved(&self) -> bool {
        self.is_described()
            && self.saved.is_none_or(|(at, state)| match self.state() {
                now if now != state || !self.receipts.is_empty() => true,
                now if now.has_ended() => self.changed >= at,
                _ => self.has_interval_passed(at),
            })
    }

    pub fn is_log_due(&self) -> bool {
        let is_final = || self.state().has_ended() && self.changed >= self.log_saved;
        let is_time = || self.saved.is_some() && (is_final() || self.has_interval_passed(self.log_saved));
        !self.printers.is_empty() && (self.is_log_urgent || is_time())
    }

    /// Whether no other head can know better.
    pub fn has_surely_ended(&self) -> bool {
        self.state().is_final() || matches!(self.verdict, Some((Verdict::Gone, _)))
    }

    /// `began` is when `printers` was read for this save.
    pub fn on_log_saved(&mut self, began: Instant, is_done: impl Fn(NodeId, Moment) -> bool) {
        self.printers.retain(|&node, &mut at| !is_done(node, at));
        self.log_saved = began;
    }

    fn has_interval_passed(&self, since: Instant) -> bool {
        since.elapsed() >= (since - self.created).clamp(SAVE_INTERVALS.0, SAVE_INTERVALS.1)
    }

    pub fn killer(&self) -> Option<&str> {
        if let Some((JobOutcome::Killed(by), _)) = &self.outcome { Some(by) } else { None }
    }

    pub fn is_described(&self) -> bool {
        self.description.is_some()
    }

    /// Takes up what a head has saved of the job. That may have counted nodes that have died since, or seen its end.
    pub fn adopt(&mut self, Record { account, state, reason, until, functions, billed, .. }: Record) {
        self.description.iter_mut().for_each(|it| it.account.clone_from(&account));
        if state.has_ended() && self.saved.is_none() && !self.has_driver_reported && !self.is_verdict_own {
            // An earlier head has seen it end, and has counted that.
            self.counted.has_ended = true;
            self.ended = self.ended.and(Some(until));
        }
        self.metering.merge(billed);
        raise(&mut self.floor, functions);
        let outcome = match state {
            State::Succeeded => JobOutcome::Succeeded,
            State::Failed => JobOutcome::Failed(reason.unwrap_or_default()),
            State::Killed => JobOutcome::Killed(reason.unwrap_or_default()),
            State::Running | State::Silent | State::Lost => return,
        };
        (self.outcome, self.ended) = (Some((outcome, Instant::now())), Some(until));
    }

    /// Brings the counters up to date with this job. `term_began` is in seconds since 1970.
    pub fn count(&mut self, job: JobId, term_began: f64, counters: &mut Counters) {
        let Some(record) = self.record(job) else { return };
        if record.started >= term_began {
            self.counted.work.get_or_insert_default();
        } else if self.created.elapsed() >= REPORTS_SETTLE_IN {
            self.counted.work.get_or_insert_with(|| record.totals());
        }
        counters.catch_up(&record, &mut self.counted);
    }

    /// Keeps only the sums, for a job of which no more reports are expected. The history must have its parts.
    pub fn compact(&mut self) {
        if !self.by_part.is_empty() {
            self.floor = self.functions();
            (self.by_part, self.places) = Default::default();
            self.metering = self.metering.without_parts();
        }
    }

    pub fn state(&self) -> State {
        self.standing().0
    }

    /// With the parts of its bill.
    pub fn whole_record(&self, job: JobId) -> Option<Record> {
        Some(Record { billed: self.metering.clone(), ..self.record(job)? })
    }

    pub fn record(&self, job: JobId) -> Option<Record> {
        let (state, reason) = self.standing();
        let record = Record::new(job, self.description.clone()?, state);
        let until = self.ended.unwrap_or(record.until);
        let (functions, billed) = (self.functions(), self.metering.without_parts());
        Some(Record { until, reason: reason.map(String::from), functions, billed, ..record })
    }

    fn standing(&self) -> (State, Option<&str>) {
        // The nodes that have a driver's last report may reach a new head later than the others.
        let patience = if self.has_driver_reported { OUTCOME_PATIENCE } else { REPORTS_SETTLE_IN };
        match (&self.outcome, self.verdict) {
            (Some((JobOutcome::Succeeded, _)), _) => (State::Succeeded, None),
            (Some((JobOutcome::Failed(error), _)), _) => (State::Failed, Some(error)),
            (Some((JobOutcome::Killed(by), _)), _) => (State::Killed, Some(by)),
            (Some((JobOutcome::Exiting, at)), _) if at.elapsed() >= EXIT_PATIENCE => {
                (State::Lost, Some("Its driver began to exit, and has not reported its exit status."))
            }
            (None, Some((Verdict::Gone, at))) if at.elapsed() >= patience => {
                (State::Lost, Some("Its driver ended without saying how, as after a signal or a crash."))
            }
            (None, Some((Verdict::Silent, at))) => (
                if at.elapsed() < SILENCE_PATIENCE { State::Silent } else { State::Lost },
                Some("Its driver has stopped answering. Its machine may be down, asleep or cut off."),
            ),
            (None, None) if !self.has_driver_reported && self.changed.elapsed() >= SILENCE_PATIENCE => {
                (State::Lost, Some("It was running when its head stopped, and no head saw it end."))
            }
            _ => (State::Running, None),
        }
    }

    fn functions(&self) -> Functions {
        let sum = |place: usize| {
            self.by_part
                .values()
                .filter_map(|row| row.get(place))
                .fold(Totals::from(FunctionCounts::default()), |sum, it| sum.plus(*it))
        };
        let mut functions = self.floor.clone();
        raise(&mut functions, self.places.iter().map(|(name, &place)| (name.clone(), sum(place))).collect());
        functions
    }
}

fn add(row: &mut Vec<Totals>, place: usize, counts: FunctionCounts) {
    if counts != FunctionCounts::default() {
        row.resize(row.len().max(place + 1), Totals::default());
        row[place] = row[place].plus(counts.into());
    }
}

#[cfg(test)]
mod tests {
    use tenure_core::Effort;

    use super::*;

    fn report(node: u64, number: u64, runs: u64) -> JobReport {
        let counts =
            FunctionCounts { effort: Effort { runs, ..Effort::default() }, ..FunctionCounts::default() };
        let part = Part { node: NodeId(node), number };
        JobReport { part, functions: vec![("price".into(), counts)], ..JobReport::default() }
    }

    #[test]
    fn repeated_stale_and_late_reports_count_nothing_twice() {
        let mut entry = Entry::new();
        for (node, runs) in [(1, 5), (1, 7), (2, 3), (1, 7), (1, 2)] {
            entry.on_report(report(node, 1, runs));
        }
        assert_eq!(entry.functions()["price"].runs, 10);
        entry.compact();
        entry.on_report(report(1, 1, 7));
        assert_eq!(entry.functions()["price"].runs, 10);
    }

    #[test]
    fn a_later_part_of_one_node_adds_to_its_first() {
        let mut entry = Entry::new();
        for (number, runs) in [(1, 5), (2, 3), (1, 5)] {
            entry.on_report(report(1, number, runs));
        }
        assert_eq!(entry.functions()["price"].runs, 8);
    }

    #[test]
    fn a_silent_driver_that_comes_back_is_running_again() {
        let mut entry = Entry::new();
        entry.on_verdict(Some(Verdict::Silent));
        assert_eq!(entry.state(), State::Silent);
        entry.on_verdict(None);
        assert_eq!((entry.state(), entry.ended), (State::Running, None));
    }
}
