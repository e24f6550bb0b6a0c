//! What a task is: the part that many calls share, and what each needs of a node.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::{
    Affinity, Blob, FunctionId, JobId, NodeId, Priority, TemplateId, Variables, WorkerGroup, WorkerKey,
};

/// A driver, and all the tasks that descend from it. A worker serves one job.
///
/// It travels in each [`Template`], and not with each task.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    /// For people. The default is the script's name, and several jobs may have the same.
    pub name: Arc<str>,
    /// The name in the driver's certificate. With a shared secret it is the login name, which nobody verifies.
    pub user: Arc<str>,
    /// Whose share of the cluster it uses. For a job that has named none, [`crate::Accounts::name_of`] gives the name.
    pub account: Arc<str>,
    /// What `init` asked for. `None` is the account's, which changes with the policy.
    pub priority: Option<Priority>,
    /// Its part of its account's share, relative to the account's other jobs. [`UNIT`] is the default.
    pub weight: u64,
    /// How to prepare a worker. Only Python reads it.
    pub setup: Blob,
    /// The lock of the packages that it has asked for, if any. Jobs with the same one share a fork server on each node.
    pub environment: Arc<str>,
    /// The default of its tasks for [`Template::hand_over`].
    pub hand_over: Option<bool>,
}

impl Job {
    /// A job with no names and no options. Callers set only the fields that differ.
    pub fn new(id: JobId) -> Self {
        let (name, user, account, priority, setup, environment) = Default::default();
        Self { id, name, user, account, priority, weight: UNIT, setup, environment, hand_over: None }
    }
}

/// A function and its options. It is sent once to each node and worker that needs it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Template {
    pub id: TemplateId,
    pub function: FunctionId,
    pub job: Arc<Job>,
    pub name: String,
    /// The function, and the options that concern only the worker. Only Python reads it.
    pub code: Blob,
    /// At least 1. A task that returns nothing has one result, which nobody holds.
    pub returns: u32,
    /// `None` unless it is a generator, which has one output besides its items.
    pub stream: Option<crate::StreamOptions>,
    pub needs: Resources,
    /// `None` is the job's ordinary workers.
    pub group: Option<WorkerGroup>,
    pub variables: Variables,
    /// A worker exits once it has been given this many tasks of the function.
    pub max_calls: Option<NonZeroU32>,
    pub node_affinity: Option<NodeAffinity>,
    /// The node whose worker has the state that this task goes on from. The task can succeed nowhere else, so it waits for
    /// that node, however busy or silent it is, until the node leaves or is declared dead.
    pub home: Option<NodeId>,
    /// Its tasks are quicker on a worker that has run one with the same affinity. This is only advice.
    pub affinity: Option<Affinity>,
    /// `None` is no limit.
    pub max_retries: Option<u32>,
    /// How long an attempt may run, unless it is a rebuild.
    pub timeout: Option<Duration>,
    pub spread: bool,
    pub verify: bool,
    pub backup: BackupRule,
    pub role: crate::Role,
    /// Whether the handles that its tasks make and return become their callers'. `None` leaves that to their ancestors, then to
    /// their job, and then to their nodes.
    pub hand_over: Option<bool>,
    /// Its code looks as if it submits tasks.
    pub submits: bool,
    /// Its group has only one worker, so later tasks need all that it leaves there.
    pub has_sole_worker: bool,
    /// For the handles inside its code and its tasks' arguments. Only a twin's template has any.
    pub renames: crate::Renames,
}

impl Template {
    /// A function with no code, that takes one CPU, has one result and is retried without limit.
    /// Callers set only the fields that differ, so a new option needs a default here and nowhere else.
    pub fn new(id: TemplateId, function: FunctionId, job: Arc<Job>, name: impl Into<String>) -> Self {
        Self {
            id,
            function,
            job,
            name: name.into(),
            code: Blob::default(),
            returns: 1,
            stream: None,
            needs: Resources::cpus(1),
            group: None,
            variables: None,
            max_calls: None,
            node_affinity: None,
            home: None,
            affinity: None,
            max_retries: None,
            timeout: None,
            spread: false,
            verify: true,
            backup: BackupRule::IfStuck,
            role: crate::Role::Task,
            hand_over: None,
            submits: false,
            has_sole_worker: false,
            renames: crate::Renames::default(),
        }
    }

    pub fn worker_key(&self) -> WorkerKey<'_> {
        WorkerKey { job: self.job.id, group: self.group, variables: &self.variables }
    }

    /// The node that its tasks wait for, however busy it is.
    pub fn chosen_node(&self) -> Option<NodeId> {
        self.home.or(self.node_affinity.map(|it| it.node))
    }

    /// Whether its tasks go to each node in turn. Actors that hold nothing would otherwise all go to one, and share its CPUs.
    pub fn takes_turns(&self) -> bool {
        self.spread || (self.role.is_actor() && !self.needs.runs_tasks() && self.node_affinity.is_none())
    }

    /// The node outside which its tasks must never run.
    pub fn required_node(&self) -> Option<NodeId> {
        self.node_affinity.filter(|it| !it.is_soft).map(|it| it.node)
    }

    pub fn may_run_on(&self, node: NodeId) -> bool {
        self.required_node().is_none_or(|required| required == node)
    }
}

/// When a task may be started again, though neither its worker nor its node has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BackupRule {
    Never,
    /// The default. If its attempt makes no progress, and then only after that has been killed. Or if it is late on a node that
    /// has shown itself slow, and then confined, beside the first attempt.
    IfStuck,
    /// Also if it is merely late, wherever it runs.
    IfLate,
}

/// The node that a program has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeAffinity {
    pub node: NodeId,
    /// Whether the task runs elsewhere, rather than fail, if that node has gone or does not fit it.
    pub is_soft: bool,
}

/// One whole CPU, or one of any other resource. Amounts are integers so that they add up exactly.
pub const UNIT: u64 = 10_000;

/// The one named resource that is not a custom one.
const MEMORY: &str = "memory";

/// The named resource whose units are devices. A task that needs it is told which are its own.
pub const GPU: &str = "GPU";

/// An amount as users count it, in [`UNIT`]s. One that is too small for a unit still counts as one.
pub fn to_units(amount: f64) -> u64 {
    ((amount * UNIT as f64).round() as u64).max((amount > 0.0).into())
}

/// What a node offers or a task needs, in [`UNIT`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Resources {
    pub cpu: u64,
    /// Everything else, by name and never zero. Memory is `"memory"`, and a unit of it is a byte.
    pub named: BTreeMap<String, u64>,
}

impl Resources {
    pub fn cpus(count: u64) -> Self {
        Self { cpu: count * UNIT, named: BTreeMap::new() }
    }

    /// Whether a node that offers these starts workers at all. One that only hosts a driver offers nothing.
    pub fn runs_tasks(&self) -> bool {
        self.cpu > 0 || !self.named.is_empty()
    }

    /// Whether a node that offers these could ever run a task.
    pub fn can_run(&self, needs: &Self) -> bool {
        self.runs_tasks() && self.cpu >= needs.cpu && self.has_named(needs, &Self::default())
    }

    /// The CPU that a task counts for when load is compared. Even one that asks for none takes a process.
    pub(crate) fn weight(&self) -> u64 {
        self.cpu.max(UNIT / 20)
    }

    /// Whether the named resources suffice for `needs` on top of `used`.
    pub(crate) fn has_named(&self, needs: &Self, used: &Self) -> bool {
        needs.named.iter().all(|(name, need)| need.saturating_add(used.amount(name)) <= self.amount(name))
    }

    /// A sum stops at `u64::MAX`, which is more than any node offers.
    pub(crate) fn add_named(&mut self, other: &Self) {
        for (name, amount) in &other.named {
            match self.named.get_mut(name) {
                Some(total) => *total = total.saturating_add(*amount),
                None => {
                    self.named.insert(name.clone(), *amount);
                }
            }
        }
    }

    /// The result is too low if the sum had stopped at its ceiling, until all has been subtracted.
    pub(crate) fn subtract_named(&mut self, other: &Self) {
        for (name, amount) in &other.named {
            let total = self.named.get_mut(name).expect("it was added before");
            *total = total.saturating_sub(*amount);
        }
    }

    /// In bytes.
    pub(crate) fn memory(&self) -> u64 {
        self.amount(MEMORY)
    }

    /// The named resources other than memory.
    pub(crate) fn custom(&self) -> impl Iterator<Item = (&String, &u64)> {
        self.named.iter().filter(|(name, _)| *name != MEMORY)
    }

    pub(crate) fn amount(&self, name: &str) -> u64 {
        self.named.get(name).copied().unwrap_or(0)
    }
}

/// The templates that a node or a worker has been sent. It is bounded by starting again when it is full.
#[derive(Clone, Debug, Default)]
pub(crate) struct Defined {
    /// A hash of what nodes rely on in each. An id is a hash of the whole template, but a corrupt worker may reuse one.
    shapes: crate::Map<TemplateId, u64>,
    bytes: usize,
}

/// What the other end must be sent before a template is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Definition {
    Known,
    New,
    /// It has too many, and must first be told to forget them all.
    NewAfterForgetting,
}

impl Defined {
    const LIMIT_BYTES: usize = 32 << 20;
    /// About what a template costs besides its code, once it has been loaded.
    const OVERHEAD_BYTES: usize = 8 << 10;

    pub fn add(&mut self, template: &Template) -> Definition {
        self.add_within(Self::LIMIT_BYTES, template)
    }

    /// Forgets nothing. Returns whether the template is new.
    pub fn add_beyond_limit(&mut self, template: &Template) -> bool {
        self.add_within(usize::MAX, template) != Definition::Known
    }

    fn add_within(&mut self, limit_bytes: usize, template: &Template) -> Definition {
        let shape = FxBuildHasher.hash_one((
            template.worker_key(),
            template.returns,
            template.stream,
            &template.needs,
        ));
        if self.shapes.get(&template.id) == Some(&shape) {
            return Definition::Known;
        }
        let is_full = self.bytes > limit_bytes;
        if is_full {
            *self = Self::default();
        }
        self.shapes.insert(template.id, shape);
        self.bytes += template.code.len() + Self::OVERHEAD_BYTES;
        if is_full { Definition::NewAfterForgetting } else { Definition::New }
    }
}
