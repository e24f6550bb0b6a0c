//! No ready task waits 5 s while a healthy node that fits it is idle, unless a stated policy holds it back.
//!
//! A task is ready if it is pending, is not running, and each of its inputs has been made and is intact on a node that
//! is up. A node is idle for it if the tasks that are really running there have left it room for the whole 5 s.
//! Nothing here looks at placement or at a runner's queue.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::{INLINE_BYTES, NodeId, OwnerId, Resources, ResultId, Time};

use super::{Call, Exemption, Oracle};
use crate::env::Env;
use crate::plan::Plan;
use crate::shell::{Machine, Machines, Transfers};
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

const WAIT_LIMIT: Duration = Duration::from_secs(5);

/// A node that was slow or silent is avoided for this long.
const AVOIDED_FOR: Duration = Duration::from_secs(20);

/// A node on which a job's workers failed to start is tried again after this long.
const BROKEN_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Waits {
    ready_since: FxHashMap<ResultId, Time>,
    /// What each node's running tasks leave free, and since when that has been so.
    free: FxHashMap<NodeId, (Resources, Time)>,
}

impl Waits {
    /// A task has started or ended on this node.
    pub fn note_run(&mut self, task: ResultId, node: NodeId) {
        self.ready_since.remove(&task);
        self.free.remove(&node);
    }
}

impl Oracle {
    pub(super) fn check_none_starves(
        &mut self,
        pending: &[Rc<Call>],
        plan: &Plan,
        machines: &Machines,
        transfers: &Transfers,
        env: &mut Env,
    ) -> Checked {
        let now = env.now();
        let ready: FxHashSet<_> =
            pending.iter().filter(|it| self.is_ready(it, machines)).map(|it| it.id).collect();
        self.waits.ready_since.retain(|task, _| ready.contains(task));
        if ready.is_empty() {
            self.waits.free.clear();
            return Ok(());
        }
        for machine in machines.running() {
            match self.free_resources(machine, plan) {
                Some(free) if self.waits.free.get(&machine.id).is_some_and(|(was, _)| *was == free) => {}
                Some(free) => drop(self.waits.free.insert(machine.id, (free, now))),
                None => drop(self.waits.free.remove(&machine.id)),
            }
        }
        for task in ready {
            let waited = now - *self.waits.ready_since.entry(task).or_insert(now);
            if waited < WAIT_LIMIT {
                continue;
            }
            env.coverage.count("audit: of a task that has long been ready");
            let call = self.call(task).expect("it was submitted");
            let needs = &call.task.needs;
            for node in self.idle_nodes(needs, machines, now) {
                let is_allowed =
                    env.exemptions.grant(self.why_held_back(call, node, machines, transfers, env), task);
                ensure!(
                    is_allowed,
                    NoStarvation,
                    task,
                    "it has been ready for {waited:?}, and {node:?} has room for its {needs:?}"
                );
            }
        }
        Ok(())
    }

    fn is_ready(&self, call: &Call, machines: &Machines) -> bool {
        let is_available = |&input: &ResultId| {
            let is_intact = |value: &Rc<super::Value>| {
                value.size < INLINE_BYTES || machines.running().any(|it| it.store.has(value.checksum))
            };
            !self.history.is_dead(input.owner)
                && self.call(input).is_none_or(|maker| !machines.is_pending(maker.id))
                && self.results[&input].values.iter().any(is_intact)
        };
        !self.running.values().any(|&task| task == call.id) && call.inputs.iter().all(is_available)
    }

    /// `None` if the node takes no tasks, or is about to run one on a new worker.
    fn free_resources(&self, machine: &Machine, plan: &Plan) -> Option<Resources> {
        let mut free = plan.nodes[machine.slot].resources.clone();
        let is_open = free.cpu > 0 && machine.restart_after.is_none() && self.history.has_joined(machine.id);
        for (task, is_blocked) in machine.processes.values().filter_map(|process| process.running_task()) {
            let needs = &self.call(task).expect("it is running").task.needs;
            free.cpu = free.cpu.saturating_sub(if is_blocked { 0 } else { needs.cpu });
            for (name, amount) in &needs.named {
                free.named.entry(name.clone()).and_modify(|left| *left = left.saturating_sub(*amount));
            }
        }
        let is_starting = |process| self.history.life(OwnerId { node: machine.id, process }).booted.is_none();
        (is_open && !machine.workers().any(is_starting)).then_some(free)
    }

    fn idle_nodes(&self, needs: &Resources, machines: &Machines, now: Time) -> impl Iterator<Item = NodeId> {
        let idle = self
            .waits
            .free
            .iter()
            .filter(move |(_, (free, since))| now - *since >= WAIT_LIMIT && free.can_run(needs));
        idle.map(|(&node, _)| node).filter(|&node| machines.is_running(node))
    }

    /// The policy by which the task may not have started on the idle node.
    fn why_held_back(
        &self,
        call: &Call,
        idle: NodeId,
        machines: &Machines,
        transfers: &Transfers,
        env: &Env,
    ) -> Option<Exemption> {
        let (since, owner) = (env.ago(WAIT_LIMIT), call.id.owner.node);
        // An attempt that stays on its owner's node is not seen on any link.
        let runners: Vec<_> = call.runners.borrow().last().copied().into_iter().chain([owner]).collect();
        let mut nodes: Vec<_> = [&runners[..], &[idle]].concat();
        let lenders = self.lenders(call);
        nodes.extend(&lenders);
        let sites: Vec<_> = nodes.iter().copied().map(Site::Node).collect();
        let is_absent = |&node: &NodeId| self.history.outlawed_until(node) > Some(since);
        let is_unknown = self.history.introduced(owner, idle).is_none_or(|at| at > since) && idle != owner;
        let awaits_node =
            env.troubles.hindered_until(&sites) > since || nodes.iter().any(is_absent) || is_unknown;
        let without_head = [&runners[..], &[idle]]
            .concat()
            .into_iter()
            .any(|node| env.troubles.hindered_until(&[Site::Head, Site::Node(node)]) > since);
        let is_unjudged = |&node: &NodeId| {
            !machines.is_running(node)
                && (without_head || self.history.declared_at(node).is_none_or(|at| at > since))
        };

        let needed = |result| call.inputs.iter().copied().chain(call.outputs()).any(|it| it == result);
        let hosts = || runners.iter().filter_map(|&node| machines.get(node));
        let has_started_worker = |&node: &NodeId| self.history.worker_started(node, call.job, since);
        let avoided_since = env.ago(AVOIDED_FOR + WAIT_LIMIT);
        let was_silent = env.troubles.hindered_until(&[Site::Node(owner), Site::Node(idle)]) > avoided_since;
        let was_slow =
            env.drags.was_slow(idle, avoided_since) || transfers.was_slow(idle, avoided_since, env.now());
        Exemption::first_of([
            (Exemption::TaskAwaitsNode, awaits_node),
            (Exemption::TaskAwaitsInput, transfers.has_moved(needed, since, machines)),
            (Exemption::TaskAwaitsDisk, hosts().any(|it| it.disk.busy_at(env.now()) > since)),
            (Exemption::TaskAwaitsWorker, runners.iter().any(has_started_worker)),
            (Exemption::TaskAwaitsVerdict, lenders.iter().any(is_unjudged)),
            (Exemption::NodeAvoided, was_silent || was_slow),
            (
                Exemption::NodeFailedToStartWorkers,
                self.history
                    .false_starts(call.job, env.ago(BROKEN_FOR + WAIT_LIMIT))
                    .any(|node| node == idle),
            ),
        ])
    }
}
