//! Before a driver leaves, its workers do what their tasks have [left for their exit](ExitWork).
//!
//! They do not exit then, since a task or an actor that one was running would start again.
//! Only the nodes that have reported such work are asked.
//!
//! Invariant: the driver hears that work is owed before it hears the outcome of the task that left it, and counts that work
//! as lost until it hears otherwise. So neither a worker's death nor its node's can hide a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use super::repeats::is_in_reach;
use crate::context::Context;
use crate::{ExitLosses, ExitReport, ExitWork, JobId, Message, NodeId, ProcessId, Reply, RequestId, Time};

/// A worker whose task is in native code does not see the order. One with no task will, however slow its machine is.
const BEGUN_WITHIN: Duration = Duration::from_secs(5);
/// For [`ExitWork::Routine`] to begin. An actor that is in a long native call does not begin it.
const ROUTINE_WITHIN: Duration = Duration::from_secs(5);
/// A worker waits a minute at most for its threads, but a handler may hang.
const DONE_WITHIN: Duration = Duration::from_secs(90);

#[derive(Clone, Debug, Default)]
pub(super) struct WindingUp {
    /// The nodes that this node's driver must hear from before it leaves.
    runners: BTreeSet<NodeId>,
    request: Option<RequestId>,
    /// The workers of this node's driver that have yet to do the job's own exit work.
    owed: BTreeSet<(NodeId, ProcessId)>,
    failure: Option<(NodeId, String)>,
    /// For each driver that is leaving, when its workers here were told, and those that have yet to finish.
    awaited: BTreeMap<NodeId, (Time, Vec<ProcessId>)>,
}

impl WindingUp {
    pub fn note(&mut self, runner: NodeId) {
        if self.request.is_none() {
            self.runners.insert(runner);
        }
    }

    pub fn on_report(&mut self, runner: NodeId, process: ProcessId, report: ExitReport) {
        match report {
            // A task that finishes while its driver leaves counts as cancelled.
            ExitReport::Owed if self.request.is_some() => {}
            ExitReport::Owed => _ = self.owed.insert((runner, process)),
            ExitReport::Settled => _ = self.owed.remove(&(runner, process)),
            ExitReport::Failed(traceback) => _ = self.failure.get_or_insert((runner, traceback)),
        }
    }

    fn answer(&mut self, request: RequestId) -> Reply {
        let owed = std::mem::take(&mut self.owed).into_iter().map(|(runner, _)| runner).collect();
        match (ExitLosses { failure: self.failure.take(), owed }) {
            losses if losses == ExitLosses::default() => Reply::Waited { request, ready: Vec::new() },
            losses => Reply::ExitLosses(request, Box::new(losses)),
        }
    }

    pub fn on_leaving(&mut self, request: RequestId, cx: &mut Context) {
        self.runners.retain(|&node| node == cx.me.node || cx.roster.peer(node).is_some());
        self.runners.iter().for_each(|&node| cx.send(node, Message::WindUp));
        self.request = Some(request);
    }

    pub fn on_wound_up(&mut self, runner: NodeId) {
        self.runners.remove(&runner);
    }
}

impl Node {
    pub(super) fn on_exit_work(&mut self, process: ProcessId, work: ExitWork) {
        let Some(job) = self.runner.job_of(process) else { return };
        self.runner.set_exit_work(process, work);
        if matches!(work, ExitWork::Routine | ExitWork::Pending) {
            self.services.cx.send(job.driver(), Message::HasExitWork);
        }
    }

    pub(super) fn on_exit_report(&mut self, process: ProcessId, report: ExitReport) {
        if let Some(job) = self.runner.job_of(process) {
            self.services.cx.send(job.driver(), Message::ExitReport(process, report));
        }
    }

    pub(super) fn on_wind_up(&mut self, driver: NodeId) {
        let of_job = self.runner.workers().filter(|&(_, job)| job == JobId::of_driver(driver));
        let is_due = |&process: &ProcessId| match self.runner.exit_work(process) {
            ExitWork::None => false,
            ExitWork::Routine => {
                self.runner.is_actor(process) || self.runner.running_attempt(process).is_none()
            }
            ExitWork::Pending | ExitWork::UnderWay => true,
        };
        let workers: Vec<_> = of_job.map(|(it, _)| it).filter(is_due).collect();
        for &process in workers.iter().filter(|&&it| !self.runner.is_being_killed(it)) {
            self.services.cx.reply(process, Reply::WindUp);
        }
        self.winding_up.awaited.insert(driver, (self.services.cx.now, workers));
    }

    pub(super) fn review_winding_up(&mut self) {
        let cx = &mut self.services.cx;
        self.winding_up.awaited.retain(|&driver, (told, workers)| {
            workers.retain(|&process| match self.runner.exit_work(process) {
                ExitWork::None => false,
                ExitWork::Routine => cx.now - *told < ROUTINE_WITHIN,
                ExitWork::Pending if self.runner.running_attempt(process).is_some() => {
                    cx.now - *told < BEGUN_WITHIN
                }
                ExitWork::UnderWay if cx.now - *told >= DONE_WITHIN => {
                    let text =
                        format!("The worker's exit had not ended after {DONE_WITHIN:?}, and was cut short.");
                    cx.send(driver, Message::ExitReport(process, ExitReport::Failed(text)));
                    false
                }
                ExitWork::Pending | ExitWork::UnderWay => cx.now - *told < DONE_WITHIN,
            });
            if workers.is_empty() {
                cx.send(driver, Message::WoundUp);
            }
            !workers.is_empty()
        });
        self.route_signals();
        let Some(request) = self.winding_up.request else { return };
        self.winding_up.runners.retain(|&node| is_in_reach(node, &mut self.services.cx));
        if self.winding_up.runners.is_empty() {
            self.winding_up.request = None;
            let answer = self.winding_up.answer(request);
            self.tell_driver(answer);
        }
    }

    /// Whether a worker that is being killed may first do its exit work, for as long as the leases allow.
    pub fn may_wind_up(&self, process: ProcessId) -> bool {
        self.runner.may_wind_up(process)
    }
}
