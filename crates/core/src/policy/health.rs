//! What this node holds against one runner: whether it is healthy, degraded or excluded, why, and until when.
//!
//! Every finding expires by the same rule. It is in force for a time that depends on its reason. If tasks have failed,
//! the node is then *on probation* until one of the job's succeeds there, and a recurrence may double the time.
//!
//! A node may recover long before its exclusion ends. So a task that finds no free CPU elsewhere is sent there now and
//! then, as a *trial*.
//!
//! Invariant: no finding keeps a task from the last node that fits it. See [`Drawbacks`](super::constraints::Drawbacks).

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{Blob, Exclusion, JobId, Symptom, Template, Time};

/// A node that is degraded or excluded gets little work with which to show that it has recovered.
const SLOWNESS_LASTS: Duration = Duration::from_secs(20);
const REMEMBERED_FOR: Duration = Duration::from_secs(1200);

/// No task may wait 5 s beside a healthy node that is idle.
const TRIAL_EVERY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    Healthy,
    /// It gets work only while no other node has a free CPU.
    Degraded,
    /// It gets only work that no other node could do.
    Excluded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// It has only just come under suspicion, so a task that prefers it still waits for it.
    Suspected,
    /// It has been silent once. That alone is not held against it.
    FellSilent,
    /// Tasks take far longer there than elsewhere.
    Slow,
    /// Its attempts keep losing to their backup attempts.
    LosesToBackups,
    /// A task has hung there.
    Hangs,
    /// What it makes is slow to fetch, or often out of reach.
    HardToReach,
    /// This job's workers die there as they start.
    NoWorkers(JobId),
    /// Several of this job's tasks in a row have failed there. It is not yet known whose fault that is, but a node that
    /// fails fast would otherwise take the job's whole queue.
    Failing(JobId),
    /// This job's tasks fail there, and succeed elsewhere.
    FailsTasks(JobId),
}

/// It is empty for nearly every node.
#[derive(Clone, Debug, Default)]
pub(super) struct Health(Vec<Finding>);

#[derive(Clone, Debug)]
struct Finding {
    reason: Reason,
    /// When it was last observed.
    observed: Time,
    lasts: Duration,
    stage: Stage,
    trial: Trial,
    /// It has passed a trial, and no task has failed there since. Another trial may be due all the same.
    has_passed: bool,
    /// When the next trial is due, unless it is already.
    next_trial: Time,
    /// What users are told, if anything.
    exclusion: Option<Box<Exclusion>>,
    /// If it was excluded for an exception, the code that raised it, which includes `retry_exceptions`.
    raised_by: Option<Blob>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    InForce,
    OnProbation,
    /// It is remembered only for the back-off.
    Recovered,
}

/// What has happened on an excluded node since the job's last failure there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trial {
    TooSoon,
    Sent,
    /// It may be sent one task, even if other jobs were using its CPUs when it last reported.
    Due,
    /// It may be sent a task for each CPU that is free.
    Passed,
}

impl Reason {
    /// The job that it concerns, if that job may be the cause. Otherwise it concerns all.
    fn job(self) -> Option<JobId> {
        match self {
            Self::Suspected
            | Self::FellSilent
            | Self::Slow
            | Self::LosesToBackups
            | Self::Hangs
            | Self::HardToReach => None,
            Self::NoWorkers(job) | Self::Failing(job) | Self::FailsTasks(job) => Some(job),
        }
    }

    fn state(self) -> State {
        match self {
            Self::Suspected | Self::FellSilent => State::Healthy,
            Self::Slow => State::Degraded,
            Self::LosesToBackups
            | Self::Hangs
            | Self::HardToReach
            | Self::NoWorkers(_)
            | Self::Failing(_)
            | Self::FailsTasks(_) => State::Excluded,
        }
    }

    /// How long it is in force at first, and at most.
    fn lasts(self) -> RangeInclusive<Duration> {
        let seconds = |first, most| Duration::from_secs(first)..=Duration::from_secs(most);
        match self {
            Self::Suspected => seconds(3, 3),
            // That reaches back beyond an exclusion, during which the node is seldom waited for.
            Self::FellSilent => 2 * SLOWNESS_LASTS..=2 * SLOWNESS_LASTS,
            Self::Slow | Self::LosesToBackups | Self::HardToReach => SLOWNESS_LASTS..=SLOWNESS_LASTS,
            // Each task that is sent to find out whether it has recovered may lose far more than a slow one would.
            Self::Hangs => seconds(60, 60),
            Self::Failing(_) => seconds(2, 2),
            Self::NoWorkers(_) => seconds(30, 30),
            Self::FailsTasks(_) => seconds(10, 60),
        }
    }

    fn has_probation(self) -> bool {
        matches!(self, Self::NoWorkers(_) | Self::FailsTasks(_))
    }
}

impl Health {
    /// What holds for every job.
    pub fn state(&self) -> State {
        self.worst(|reason| reason.job().is_none())
    }

    pub fn state_for(&self, job: JobId) -> State {
        self.worst(|reason| reason.job().is_none_or(|it| it == job))
    }

    pub fn is_healthy_for_all(&self) -> bool {
        self.worst(|_| true) == State::Healthy
    }

    /// When the finding was last observed, if it is in force.
    pub fn observed(&self, reason: Reason) -> Option<Time> {
        self.in_force().find(|it| it.reason == reason).map(|it| it.observed)
    }

    pub fn has(&self, reason: Reason) -> bool {
        self.observed(reason).is_some()
    }

    /// Whether the finding is in force, or the node is on probation for it.
    pub fn doubts(&self, reason: Reason) -> bool {
        self.find(reason).is_some_and(|it| it.stage != Stage::Recovered)
    }

    /// Whether the job's tasks are known to have failed through the node's fault, and none has succeeded there since.
    pub fn has_failed(&self, job: JobId) -> bool {
        self.doubts(Reason::NoWorkers(job)) || self.doubts(Reason::FailsTasks(job))
    }

    /// When the job's tasks last failed there, if it is excluded for that.
    pub fn failed_at(&self, job: JobId) -> Option<Time> {
        self.in_force().filter(|it| it.reason.job() == Some(job)).map(|it| it.observed).max()
    }

    /// `None` unless the node is excluded for the job's failures, and may now be tried with such a task.
    pub fn trial(&self, template: &Template) -> Option<Trial> {
        let findings = || self.open_to_trial().filter(|it| it.reason.job() == Some(template.job.id));
        // Other code, even of the same name, may have no `retry_exceptions`, and its exception would then be final.
        let is_safe = || findings().all(|it| it.raised_by.as_ref().is_none_or(|code| *code == template.code));
        findings().map(|it| it.trial).min().filter(|&it| it >= Trial::Due && is_safe())
    }

    /// How far the trials of each job that has excluded the node have got.
    pub fn trials(&self) -> impl Iterator<Item = Trial> {
        self.open_to_trial().map(|it| it.trial)
    }

    /// One of the job's tasks has been sent there.
    pub fn on_sent(&mut self, job: JobId, now: Time) {
        for finding in self.0.iter_mut().filter(|it| it.reason.job() == Some(job) && it.trial == Trial::Due) {
            (finding.trial, finding.next_trial) = (Trial::Sent, now + TRIAL_EVERY);
        }
    }

    /// Each with the time that it has left. A node that has passed its trial counts as on probation, so that the head lends it
    /// again. Otherwise the job's other submitters, which send no trials, would wait beside it until the exclusion ended.
    pub fn exclusions(&self, now: Time) -> impl Iterator<Item = (&Exclusion, Duration)> {
        self.0.iter().filter_map(move |it| match it.stage {
            Stage::InForce if !it.has_passed => Some((it.exclusion.as_deref()?, it.due().max(now) - now)),
            Stage::InForce | Stage::OnProbation => Some((it.exclusion.as_deref()?, Duration::ZERO)),
            Stage::Recovered => None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn observe(&mut self, reason: Reason, now: Time) {
        let (first, most) = reason.lasts().into_inner();
        match self.0.iter_mut().find(|it| it.reason == reason) {
            Some(finding) => {
                if std::mem::replace(&mut finding.stage, Stage::InForce) != Stage::InForce {
                    finding.lasts = most.min(2 * finding.lasts);
                }
                (finding.observed, finding.trial, finding.next_trial) =
                    (now, Trial::TooSoon, now + TRIAL_EVERY);
                finding.has_passed = false;
            }
            None => self.0.push(Finding {
                reason,
                observed: now,
                lasts: first,
                stage: Stage::InForce,
                trial: Trial::TooSoon,
                has_passed: false,
                next_trial: now + TRIAL_EVERY,
                exclusion: None,
                raised_by: None,
            }),
        }
    }

    pub fn exclude(&mut self, exclusion: Exclusion, code: Blob, now: Time) {
        let reason = Reason::FailsTasks(exclusion.job);
        self.observe(reason, now);
        let finding = self.0.iter_mut().find(|it| it.reason == reason).expect("it was just observed");
        finding.raised_by = (exclusion.symptom == Symptom::Raised).then_some(code);
        finding.exclusion = Some(Box::new(exclusion));
    }

    /// Whether [`Self::on_success`] would change anything.
    pub fn awaits_success(&self, job: JobId) -> bool {
        self.0.iter().any(|it| it.reason.job() == Some(job) && it.stage != Stage::Recovered)
    }

    /// An exclusion runs its time, since the node may fail only some of the job's functions.
    pub fn on_success(&mut self, job: JobId, now: Time) {
        self.clear(Reason::Failing(job));
        self.clear(Reason::NoWorkers(job));
        let is_over = |it: &&mut Finding| it.reason.job() == Some(job) && it.stage == Stage::OnProbation;
        self.0.iter_mut().filter(is_over).for_each(|it| it.stage = Stage::Recovered);
        for finding in
            self.0.iter_mut().filter(|it| it.reason.job() == Some(job) && it.trial != Trial::TooSoon)
        {
            (finding.trial, finding.next_trial, finding.has_passed) =
                (Trial::Passed, now + TRIAL_EVERY, true);
        }
    }

    pub fn clear(&mut self, reason: Reason) {
        self.0.retain(|it| it.reason != reason);
    }

    /// Whether [`Self::expire`] would change anything.
    pub fn is_due(&self, now: Time) -> bool {
        self.0.iter().any(|it| it.due() <= now || it.has_rested(now))
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain_mut(|it| {
            if it.has_rested(now) {
                it.trial = Trial::Due;
            }
            if it.due() <= now && it.stage == Stage::InForce && it.reason.has_probation() {
                it.stage = Stage::OnProbation;
            }
            it.due() > now
        });
    }

    fn find(&self, reason: Reason) -> Option<&Finding> {
        self.0.iter().find(|it| it.reason == reason)
    }

    fn in_force(&self) -> impl Iterator<Item = &Finding> {
        self.0.iter().filter(|it| it.stage == Stage::InForce)
    }

    fn open_to_trial(&self) -> impl Iterator<Item = &Finding> {
        self.in_force().filter(|it| it.reason.has_probation())
    }

    fn worst(&self, counts: impl Fn(Reason) -> bool) -> State {
        let states = self.in_force().filter(|it| counts(it.reason)).map(|it| it.reason.state());
        states.max().unwrap_or(State::Healthy)
    }
}

impl Finding {
    fn has_rested(&self, now: Time) -> bool {
        self.reason.has_probation() && self.trial != Trial::Due && self.next_trial <= now
    }

    fn due(&self) -> Time {
        self.observed + if self.stage == Stage::InForce { self.lasts } else { REMEMBERED_FOR }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at_ms, template};
    use crate::{NodeId, Resources};

    #[test]
    fn a_node_that_raised_is_not_tried_with_the_same_function_under_other_options() {
        let raised = template(1, 1, Resources::cpus(1));
        let other = Template { code: Blob::from([1]), ..Template::clone(&raised) };
        let (job, task) = (raised.job.id, raised.name.clone());
        let mut health = Health::default();
        let exclusion = Exclusion { job, node: NodeId(2), task, symptom: Symptom::Raised };
        health.exclude(exclusion, raised.code.clone(), at_ms(0));
        health.expire(at_ms(0) + TRIAL_EVERY);
        assert_eq!([health.trial(&raised), health.trial(&other)], [Some(Trial::Due), None]);
    }

    #[test]
    fn a_node_that_has_passed_its_trial_stays_lent_while_nothing_fails() {
        let template = template(1, 1, Resources::cpus(1));
        let (job, task, passed) = (template.job.id, template.name.clone(), at_ms(0) + TRIAL_EVERY);
        let mut health = Health::default();
        let exclusion = Exclusion { job, node: NodeId(2), task, symptom: Symptom::Raised };
        health.exclude(exclusion, template.code.clone(), at_ms(0));
        health.expire(passed);
        health.on_success(job, passed);
        let is_lent = |health: &Health, now| health.exclusions(now).all(|(_, left)| left.is_zero());
        assert!(is_lent(&health, passed));
        health.expire(passed + TRIAL_EVERY);
        assert!(is_lent(&health, passed + TRIAL_EVERY), "it is excluded again");
        health.observe(Reason::FailsTasks(job), passed + TRIAL_EVERY);
        assert!(!is_lent(&health, passed + TRIAL_EVERY), "a failure ends that");
    }

    #[test]
    fn one_jobs_failed_starts_exclude_a_node_for_no_other() {
        let [mine, other] = [1, 2].map(|node| JobId::of_driver(NodeId(node)));
        let mut health = Health::default();
        health.observe(Reason::NoWorkers(mine), at_ms(0));
        health.on_success(other, at_ms(0));
        assert_eq!([health.state_for(mine), health.state_for(other)], [State::Excluded, State::Healthy]);
    }

    #[test]
    fn an_exclusion_that_recurs_lasts_twice_as_long_up_to_a_limit() {
        let reason = Reason::FailsTasks(JobId::of_driver(NodeId(1)));
        let (mut health, mut second) = (Health::default(), 0);
        let lasted = [(); 5].map(|()| {
            let began = second;
            health.observe(reason, at_ms(1000 * second));
            while health.has(reason) {
                second += 1;
                health.expire(at_ms(1000 * second));
            }
            second - began
        });
        assert_eq!(lasted, [10, 20, 40, 60, 60]);
        assert!(health.doubts(reason));
        health.expire(at_ms(1000 * second) + REMEMBERED_FOR);
        assert!(health.is_empty());
    }
}
