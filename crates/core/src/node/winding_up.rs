//! Before a driver leaves, its workers do what their tasks have [left for their exit](ExitWork).
//!
//! They do not exit then, since a task or an actor that one was running would start again.
//! **Only the nodes that have reported such work are asked.**

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use super::repeats::is_in_reach;
use crate::context::Context;
use crate::{ExitWork, JobId, Message, NodeId, ProcessId, Reply, RequestId, Time};

/// A worker whose task is in native code does not see the order. One with no task will, however slow its machine is.
const BEGUN_WITHIN: Duration = Duration::from_secs(5);
/// A worker waits a minute at most for its threads, but a handler may hang.
const DONE_WITHIN: Duration = Duration::from_secs(90);

#[derive(Clone, Debug, Default)]
pub(super) struct WindingUp {
    /// The nodes that this node's driver must hear from before it leaves.
    runners: BTreeSet<NodeId>,
    request: Option<RequestId>,
    /// For each driver that is leaving, when its workers here were told, and those that have yet to finish.
    awaited: BTreeMap<NodeId, (Time, Vec<ProcessId>)>,
}

impl WindingUp {
    pub fn note(&mut self, runner: NodeId) {
        if self.request.is_none() {
            self.runners.insert(runner);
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
        if work == ExitWork::Pending {
            self.services.cx.send(job.driver(), Message::HasExitWork);
        }
    }

    pub(super) fn on_wind_up(&mut self, driver: NodeId) {
        let of_job = self.runner.workers().filter(|&(_, job)| job == JobId::of_driver(driver));
        let workers: Vec<_> =
            of_job.map(|(it, _)| it).filter(|&it| self.runner.exit_work(it) != ExitWork::None).collect();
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
                ExitWork::Pending if self.runner.running_attempt(process).is_some() => {
                    cx.now - *told < BEGUN_WITHIN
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
            self.tell_driver(Reply::Waited { request, ready: Vec::new() });
        }
    }

    /// Whether a worker that is being killed may first do its exit work, for as long as the leases allow.
    pub fn may_wind_up(&self, process: ProcessId) -> bool {
        self.runner.may_wind_up(process)
    }
}
