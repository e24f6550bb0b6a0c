//! What each job has outstanding from this node, whose workers may submit for several.
//!
//! Those jobs share this node's window on each runner. The lanes of a lower priority or of a capped account may sit there
//! for hours, so a job that finds the windows full of those gets a window of its own.

use std::cmp::Reverse;
use std::sync::Arc;

use super::fleet::Fleet;
use super::runner_state::{Request, RunnerState};
use crate::{Accounts, Job, JobId, JobTerms, Map, NodeId, Precedence, Resources, Template, UNIT};

/// A task that has inherited a priority may go where its job has fewer than this many windows of lanes. The job's other
/// tasks fill two at most.
const WINDOWS_WITH_INHERITED: u64 = 3;

/// The least goes first: the highest priority, then the account and the job that have least for their shares.
pub(super) type JobTurn = (Reverse<Precedence>, (u64, u64));

#[derive(Clone, Debug, Default)]
pub(super) struct JobLanes {
    accounts: Arc<Accounts>,
    /// Only the jobs that have lanes.
    jobs: Map<JobId, Outstanding>,
}

#[derive(Clone, Debug)]
struct Outstanding {
    job: Arc<Job>,
    terms: JobTerms,
    cpu: u64,
    cpu_by_node: Map<NodeId, u64>,
}

impl JobLanes {
    pub fn set_accounts(&mut self, accounts: &Arc<Accounts>) {
        self.accounts = accounts.clone();
        self.jobs.values_mut().for_each(|it| it.terms = accounts.terms(&it.job.account, it.job.priority));
    }

    /// Whether the task alone needs more than its account may use.
    pub fn is_over_cap(&self, job: &Job, needs: &Resources) -> bool {
        self.accounts.cap_of(&job.account).is_some_and(|cap| needs.cpu > cap)
    }

    pub fn add(&mut self, node: NodeId, Template { job, needs, .. }: &Template) {
        let outstanding = self.jobs.entry(job.id).or_insert_with(|| {
            let terms = self.accounts.terms(&job.account, job.priority);
            Outstanding { job: job.clone(), terms, cpu: 0, cpu_by_node: Map::default() }
        });
        outstanding.cpu += needs.weight();
        *outstanding.cpu_by_node.entry(node).or_default() += needs.weight();
    }

    pub fn remove(&mut self, node: NodeId, Template { job, needs, .. }: &Template) {
        let outstanding = self.jobs.get_mut(&job.id).expect("its lane was counted");
        let on_node = outstanding.cpu_by_node.get_mut(&node).expect("its lane was counted");
        *on_node -= needs.weight();
        outstanding.cpu -= needs.weight();
        if outstanding.cpu == 0 {
            self.jobs.remove(&job.id);
        } else if *on_node == 0 {
            outstanding.cpu_by_node.remove(&node);
        }
    }

    pub fn turn_of(&self, job: &Job, inherited: Precedence) -> JobTurn {
        let own = self.jobs.get(&job.id).map_or(0, |it| it.cpu);
        let account = self.accounts.resolve(&job.account);
        let of_account = self.jobs.values().filter(|it| it.job.id == job.id || it.terms.account == *account);
        let by_account =
            of_account.map(|it| it.cpu.saturating_mul(UNIT) / it.terms.share).fold(0, u64::saturating_add);
        (
            Reverse(self.precedence_of(job).max(inherited)),
            (by_account, own.saturating_mul(UNIT) / job.weight.max(1)),
        )
    }

    /// For a task that has found every window full: the node with most room, if only the lanes that it should wait behind count.
    pub fn past_other_lanes(
        &self,
        job: &Job,
        inherited: Precedence,
        request: Request,
        fleet: &Fleet,
    ) -> Option<NodeId> {
        let own = self.precedence_of(job);
        let is_ignored = |it: &Outstanding| {
            it.job.id != job.id
                && (Precedence::of(it.terms.priority) < own.max(inherited)
                    || (it.terms.cap.is_some() && it.terms.account != *self.accounts.resolve(&job.account)))
        };
        if inherited <= own && !self.jobs.values().any(is_ignored) {
            return None;
        }
        let windows = if inherited > own { WINDOWS_WITH_INHERITED } else { 1 };
        let fill = |runner: &RunnerState| {
            let counted = self.jobs.values().filter(|it| !is_ignored(it));
            let cpu: u64 = counted.filter_map(|it| it.cpu_by_node.get(&runner.node)).sum();
            let window = runner.share().max(request.needs.cpu) * (16 + request.backlog_16ths) / 16;
            // The runner does not say whose lanes are blocked. If they are this job's, they may be waiting for this task.
            (cpu.saturating_sub(runner.load.blocked) < windows * window)
                .then(|| (cpu * UNIT / window, runner.node))
        };
        fleet.choices(request).into_iter().filter_map(fill).min().map(|(_, node)| node)
    }

    fn precedence_of(&self, job: &Job) -> Precedence {
        Precedence::of(self.accounts.priority_of(job))
    }
}
