//! Whether a job's failures are the fault of a node, or of the job.
//!
//! Only the functions that have failed count, so that a node cannot hide a stale mount behind tasks that never read it.
//! A node is at fault if all of this holds:
//!
//! - several tasks in a row have failed there, far more than on any other node that has since had a success;
//! - some of them have then succeeded elsewhere, which rules out a bug that fails everywhere;
//! - others have succeeded elsewhere at their first try, which rules out tasks that all fail once;
//! - few other nodes are failing, which rules out an outage of something that all of them use;
//! - it was offered work once more after all that, and had no success.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use super::fleet::Fleet;
use super::health::Reason;
use crate::{Blob, Exclusion, Exit, JobId, NodeId, Set, Symptom, Template, Time};

/// A run of failures stands out if it is this long, plus a multiple of the longest that another node has recovered from.
const OUTLIER_FAILURES: u32 = 5;
const OUTLIER_FACTOR: u32 = 3;

const RETRIES_THAT_SUCCEEDED: u32 = 2;
const FIRST_TRIES_THAT_SUCCEEDED: u64 = 2;

/// Failures are widespread if they affect half of the job's nodes, and this many more. Retries leave the job's
/// allocation in search of a node that is not failing, so this also bounds how far a bug spreads a job.
const WIDESPREAD_MARGIN: usize = 4;

/// The retries that would show whose fault it was may be long, and may have to wait for a CPU.
const FAILURES_LAST: Duration = Duration::from_secs(300);
const RECOVERIES_LAST: Duration = Duration::from_secs(30);

/// A node that is short of memory kills one worker at a time, so short tasks still succeed between the kills.
const SHORTAGE_LASTS: Duration = Duration::from_secs(1);

const FUNCTIONS_LIMIT: usize = 1024;

/// Only the jobs that have had a failure lately.
#[derive(Clone, Debug, Default)]
pub(super) struct Failures(BTreeMap<JobId, Evidence>);

#[derive(Clone, Debug, Default)]
pub(super) struct Evidence {
    /// Hashes of the names of the functions that have failed. A program may make a new template for each call.
    functions: Set<u64>,
    /// The nodes on which the last of those to end has failed.
    failing: BTreeMap<NodeId, Streak>,
    /// For each node, the longest run of failures that has lately ended in a success, and when.
    recoveries: BTreeMap<NodeId, (u32, Time)>,
    first_try_successes: u64,
    is_widespread: bool,
    /// Whether tasks of those functions are still running, so that more evidence may come.
    is_open: bool,
}

#[derive(Clone, Debug)]
struct Streak {
    /// A task that fails there again counts once.
    tasks: u32,
    succeeded_elsewhere: u32,
    first_try_successes_before: u64,
    /// All else speaks against the node, and it is being offered work once more.
    is_on_trial: bool,
    /// With the name and the code of its template.
    latest: (Time, (String, Blob), Symptom),
}

impl Failures {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` if the job's failures say nothing about any node.
    pub fn against_nodes(&self, job: JobId) -> Option<&Evidence> {
        self.0.get(&job).filter(|evidence| !evidence.is_widespread)
    }

    /// `is_repeat` if the same task has failed there before.
    pub fn on_failed(
        &mut self,
        node: NodeId,
        template: &Template,
        (symptom, is_repeat): (Symptom, bool),
        fleet: &mut Fleet,
        now: Time,
    ) {
        let job = template.job.id;
        if fleet.runner(node).is_some_and(|runner| runner.health.doubts(Reason::FailsTasks(job))) {
            return fleet.observe(node, Reason::FailsTasks(job), now);
        }
        let evidence = self.0.entry(job).or_default();
        if evidence.functions.len() >= FUNCTIONS_LIMIT {
            evidence.functions.clear();
        }
        evidence.functions.insert(function_of(template));
        evidence.is_open = true;
        let latest = (now, (template.name.clone(), template.code.clone()), symptom);
        let streak = evidence.failing.entry(node).or_insert_with(|| Streak {
            tasks: u32::from(is_repeat),
            succeeded_elsewhere: 0,
            first_try_successes_before: evidence.first_try_successes,
            is_on_trial: false,
            latest: latest.clone(),
        });
        streak.tasks += u32::from(!is_repeat);
        streak.latest = latest;
        let is_on_trial = streak.is_on_trial;
        evidence.judge_spread(job, fleet);
        if is_on_trial && evidence.is_conclusive(node) {
            evidence.exclude(job, node, fleet, now);
        } else if evidence.is_outlier(node) {
            fleet.observe(node, Reason::Failing(job), now);
        }
    }

    /// `failed_on` has the nodes on which the same task had failed before.
    pub fn on_succeeded(
        &mut self,
        node: NodeId,
        template: &Template,
        failed_on: impl ExactSizeIterator<Item = NodeId>,
        fleet: &Fleet,
        now: Time,
    ) {
        let Some(evidence) = self.0.get_mut(&template.job.id) else { return };
        let is_luck = evidence.failing.get(&node).is_some_and(|streak| streak.is_short_of_memory(now));
        if is_luck || !evidence.functions.contains(&function_of(template)) {
            return;
        }
        if let Some(Streak { tasks, .. }) = evidence.failing.remove(&node) {
            let longest = evidence.recoveries.entry(node).or_default();
            *longest = (tasks, now).max(*longest);
            evidence.judge_spread(template.job.id, fleet);
        }
        evidence.first_try_successes += u64::from(failed_on.len() == 0);
        for other in failed_on {
            evidence.failing.entry(other).and_modify(|streak| streak.succeeded_elsewhere += 1);
        }
    }

    /// Call it on every tick, with the templates of a sample of the outstanding attempts.
    pub fn review<'a>(
        &mut self,
        running: impl Iterator<Item = &'a Template> + Clone,
        fleet: &mut Fleet,
        now: Time,
    ) {
        self.0.retain(|&job, evidence| {
            let is_recent = |streak: &Streak| now - streak.latest.0 < FAILURES_LAST;
            evidence.failing.retain(|&node, streak| is_recent(streak) && fleet.runner(node).is_some());
            evidence.recoveries.retain(|_, (_, at)| now - *at < RECOVERIES_LAST);
            evidence.is_open = evidence.failing.values().any(|streak| streak.tasks > 1)
                && running
                    .clone()
                    .any(|it| it.job.id == job && evidence.functions.contains(&function_of(it)));
            evidence.hold_trials(job, fleet, now);
            !evidence.failing.is_empty() || !evidence.recoveries.is_empty()
        });
    }
}

impl Evidence {
    /// How many tasks in a row have failed on the node.
    pub fn streak(&self, node: NodeId) -> u32 {
        self.failing.get(&node).map_or(0, |streak| streak.tasks)
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    fn judge_spread(&mut self, job: JobId, fleet: &Fleet) {
        let failing = self.failing.len();
        self.is_widespread =
            failing > fleet.nodes_in_scope(job) / 2 + WIDESPREAD_MARGIN || failing >= fleet.len();
    }

    fn is_outlier(&self, node: NodeId) -> bool {
        let stands_out =
            |&(tasks, _): &(u32, Time)| self.streak(node) >= OUTLIER_FAILURES + OUTLIER_FACTOR * tasks;
        let mut others = self.recoveries.iter().filter(|(other, _)| **other != node).map(|(_, it)| it);
        !self.is_widespread && self.streak(node) >= OUTLIER_FAILURES && others.all(stands_out)
    }

    fn is_conclusive(&self, node: NodeId) -> bool {
        let streak = &self.failing[&node];
        match streak.latest {
            // Several workers died for that one failure, and before the task could have had a part in it.
            (.., Symptom::NoWorker(_)) => streak.succeeded_elsewhere > 0,
            _ => {
                streak.succeeded_elsewhere >= RETRIES_THAT_SUCCEEDED
                    && self.first_try_successes
                        >= streak.first_try_successes_before + FIRST_TRIES_THAT_SUCCEEDED
                    && self.is_outlier(node)
            }
        }
    }

    /// A trial ends at the node's next outcome, or now if there was no work to offer it.
    fn hold_trials(&mut self, job: JobId, fleet: &mut Fleet, now: Time) {
        let accused: Vec<_> = self.failing.keys().copied().filter(|&node| self.is_conclusive(node)).collect();
        for node in accused {
            let streak = self.failing.get_mut(&node).expect("it was just listed");
            if !std::mem::replace(&mut streak.is_on_trial, true) {
                fleet.clear(node, Reason::Failing(job));
            } else if fleet.runner(node).is_some_and(|runner| !runner.has_lanes()) {
                self.exclude(job, node, fleet, now);
            }
        }
    }

    fn exclude(&mut self, job: JobId, node: NodeId, fleet: &mut Fleet, now: Time) {
        let (_, (task, code), symptom) = self.failing.remove(&node).expect("it is failing").latest;
        fleet.exclude(Exclusion { job, node, task, symptom }, code, now);
    }
}

impl Streak {
    fn is_short_of_memory(&self, now: Time) -> bool {
        matches!(self.latest, (at, _, Symptom::WorkerDied(Exit::OutOfMemory)) if now - at < SHORTAGE_LASTS)
    }
}

fn function_of(template: &Template) -> u64 {
    FxBuildHasher.hash_one(&template.name)
}
