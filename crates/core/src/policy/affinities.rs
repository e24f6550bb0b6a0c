//! Keeps tasks with the workers that have built their per-worker objects.
//!
//! In order of submission, every CPU would take some tasks of every object, and so build them all. Here each object has a
//! queue, and a node is sent no more of its tasks at a time than it has workers with that object. A CPU that is left
//! over goes first to an object that has no worker. It builds a second copy of one only if that object's queue would
//! outlast the build.
//!
//! Invariant: no task stays here for much longer than its object takes to build, while a CPU is idle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::ready::{QueueId, ReadyQueue, ReadyTask, Ticket};
use crate::{Affinity, FunctionId, Map, NodeId, Template, Time};

/// Until one of its tasks has ended, an object is taken to need this long, since tasks of others may be about to come.
const UNMEASURED_BUILD: Duration = Duration::from_millis(250);

/// What a task costs its worker beyond its own time, since the next is sent only once it has ended.
const ROUND_TRIP: Duration = Duration::from_micros(200);

/// Beyond so many objects, those that have no tasks are forgotten.
const REMEMBERED: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct Affinities {
    objects: Map<Affinity, Object>,
    /// Those that have tasks, and perhaps a worker that is free to run one.
    may_be_free: BTreeSet<Affinity>,
    /// Those that have tasks here and none outstanding.
    unserved: BTreeMap<Place, Affinity>,
    /// Those that have tasks both here and outstanding. There are no more of them than CPUs.
    served: BTreeSet<Affinity>,
    last_place: u64,
    /// One task of each class that waits here, and how many there are.
    classes: BTreeMap<QueueId, (Arc<Template>, usize)>,
    /// What the outstanding lanes of all objects need, in all and on each node.
    pub cpu_in_use: u64,
    cpu_by_node: Map<NodeId, u64>,
    /// When an object's first build last began. While new objects keep coming, idle CPUs are saved for them.
    last_first_build: Time,
    /// The latest that were measured, for each function. They stand in for those of an object that has none yet.
    latest_times: Map<FunctionId, Times>,
    /// Since when some CPU has been free while tasks wait here. It may be one that a blocked task has lent.
    pub free_since: Option<Time>,
}

/// Whether no worker has the object, and when it joined the line. The least goes first.
type Place = (bool, u64);

#[derive(Clone, Debug, Default)]
pub(super) struct Object {
    pub queue: ReadyQueue,
    nodes: BTreeMap<NodeId, Workers>,
    /// The nodes that may have a free worker with it.
    free_on: BTreeSet<NodeId>,
    lanes: u32,
    /// How many of those lanes went to a worker that had yet to build it.
    building: u32,
    times: Option<Times>,
    /// Whether those times are its own.
    is_measured: bool,
    /// When one of its lanes last started or ended.
    since: Time,
    /// When a CPU was first spare for it, since then.
    passed_over_at: Option<Time>,
    place: Option<Place>,
}

#[derive(Clone, Copy, Debug)]
struct Times {
    /// How long the longest build took, by its worker's clock.
    build_us: u64,
    /// How long tasks take once the object is built.
    warm_us: u64,
}

/// An object's standing on one node.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Workers {
    /// How many are thought to have it: the most of its lanes that have been there at once.
    pub warm: u32,
    pub lanes: u32,
}

impl Affinities {
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    pub fn waiting(&self) -> impl Iterator<Item = (&Arc<Template>, usize)> {
        self.classes.values().map(|(template, count)| (template, *count))
    }

    pub fn cpu_in_use_on(&self, node: NodeId) -> u64 {
        self.cpu_by_node.get(&node).copied().unwrap_or(0)
    }

    /// A task must not queue behind those that wait for a resource which it does not need.
    pub fn accepts(&self, key: Affinity, task: &ReadyTask) -> bool {
        let queue = self.objects.get(&key).map(|it| &it.queue).filter(|it| it.len() > 0);
        queue.is_none_or(|it| class_of(it.first()) == class_of(task))
    }

    pub fn push(&mut self, key: Affinity, task: ReadyTask) {
        self.classes.entry(class_of(&task)).or_insert_with(|| (task.template.clone(), 0)).1 += 1;
        self.objects.entry(key).or_default().queue.push(task);
        self.file(key);
    }

    /// A task, and a node that has a worker with its object. `has_room` says whether that node should have it now.
    pub fn next_warm(
        &mut self,
        has_room: impl Fn(NodeId, Workers, &Template) -> bool,
    ) -> Option<(NodeId, ReadyTask)> {
        while let Some(key) = self.may_be_free.pop_first() {
            if let Some(node) = self.objects[&key].warm_node(&has_room) {
                return Some((node, self.pop(key)));
            }
        }
        None
    }

    /// The object that should have a spare CPU, and whether that is worth a build. It passes over the first `skip` in line.
    pub fn next_in_need(&mut self, skip: usize, now: Time) -> Option<(Affinity, bool)> {
        let most_behind = || {
            let behind = self.served.iter().filter_map(|&key| {
                Some((self.objects[&key].gain_from_help(self.last_first_build, now)?, key))
            });
            behind.max().map(|(_, key)| key).filter(|_| skip == self.unserved.len())
        };
        let key = self.unserved.values().nth(skip).copied().or_else(most_behind)?;
        let object = self.objects.get_mut(&key)?;
        let waited = now - *object.passed_over_at.get_or_insert(now);
        // One that is unserved though it has workers is waiting for room on their nodes.
        let may_build = object.lanes > 0 || object.nodes.is_empty() || waited >= object.build();
        Some((key, may_build))
    }

    pub fn object(&self, key: Affinity) -> &Object {
        &self.objects[&key]
    }

    /// Sends the first of the unserved objects to the back of the line.
    pub fn rotate(&mut self) {
        if let Some((_, key)) = self.unserved.pop_first() {
            self.objects.get_mut(&key).expect("it is in line").place = None;
            self.file(key);
        }
    }

    pub fn pop(&mut self, key: Affinity) -> ReadyTask {
        let task = self.objects.get_mut(&key).and_then(|it| it.queue.pop()).expect("it has tasks");
        let (_, count) = self.classes.get_mut(&class_of(&task)).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.classes.remove(&class_of(&task));
        }
        self.file(key);
        task
    }

    /// `capacity` is how many such tasks the node can run at once.
    pub fn on_lane_started(&mut self, node: NodeId, template: &Template, capacity: u32, now: Time) {
        let Some(key) = template.affinity else { return };
        let object = self.objects.entry(key).or_default();
        if object.nodes.is_empty() && !object.is_measured {
            self.last_first_build = now;
            object.times = self.latest_times.get(&template.function).copied().filter(|it| it.warm_us > 0);
        }
        let workers = object.nodes.entry(node).or_default();
        workers.lanes += 1;
        if workers.warm < workers.lanes.min(capacity) {
            workers.warm += 1;
            object.building += 1;
        }
        if workers.lanes >= workers.warm && workers.warm < capacity {
            object.free_on.remove(&node);
        }
        (object.lanes, object.since, object.passed_over_at) = (object.lanes + 1, now, None);
        self.cpu_in_use += template.needs.weight();
        *self.cpu_by_node.entry(node).or_default() += template.needs.weight();
        self.file(key);
    }

    /// `ran_us` is `None` if the lane was handed back, failed or was lost. Its worker is then no longer counted on.
    pub fn on_lane_ended(
        &mut self,
        node: NodeId,
        template: &Template,
        ran_us: Option<u64>,
        build_us: u64,
        now: Time,
    ) {
        let Some(key) = template.affinity else { return };
        let object = self.objects.get_mut(&key).expect("it has a lane");
        let workers = object.nodes.get_mut(&node).expect("it has a lane there");
        workers.lanes -= 1;
        workers.warm -= u32::from(ran_us.is_none() && workers.warm > workers.lanes);
        if workers.warm + workers.lanes == 0 {
            object.nodes.remove(&node);
            object.free_on.remove(&node);
        } else {
            object.free_on.insert(node);
        }
        (object.lanes, object.since) = (object.lanes - 1, now);
        if let Some(ran_us) = ran_us {
            if self.latest_times.len() >= REMEMBERED {
                self.latest_times.clear();
            }
            self.latest_times.insert(template.function, object.measure(ran_us, build_us));
        }
        object.building = object.building.min(object.lanes);
        self.cpu_in_use -= template.needs.weight();
        match self.cpu_in_use_on(node) - template.needs.weight() {
            0 => self.cpu_by_node.remove(&node),
            left => self.cpu_by_node.insert(node, left),
        };
        self.file(key);
    }

    /// Takes the tasks that `should_leave` from the fronts of up to `limit` queues in line.
    pub fn take_from_fronts(
        &mut self,
        limit: usize,
        mut should_leave: impl FnMut(&Ticket, &Template) -> bool,
    ) -> Vec<ReadyTask> {
        let mut taken = Vec::new();
        for key in self.unserved.values().take(limit).copied().collect::<Vec<_>>() {
            while let Some(object) = self.objects.get(&key).filter(|it| it.queue.len() > 0)
                && should_leave(&object.queue.first().ticket, &object.queue.first().template)
            {
                taken.push(self.pop(key));
            }
        }
        taken
    }

    /// Brings the indexes up to date with an object that has changed.
    fn file(&mut self, key: Affinity) {
        let is_crowded = self.objects.len() > REMEMBERED;
        let object = self.objects.get_mut(&key).expect("it has just changed");
        let has_tasks = object.queue.len() > 0;
        set_member(&mut self.may_be_free, key, has_tasks && !object.free_on.is_empty());
        set_member(&mut self.served, key, has_tasks && object.lanes > 0);
        let is_unserved = has_tasks && object.lanes == 0;
        if let Some(place) = object.place.take_if(|_| !is_unserved) {
            self.unserved.remove(&place);
        } else if is_unserved && object.place.is_none() {
            self.last_place += 1;
            self.unserved.insert(*object.place.insert((object.nodes.is_empty(), self.last_place)), key);
        }
        if is_crowded && object.is_unused() {
            self.objects.remove(&key);
        }
    }
}

impl Object {
    pub fn warm_node(&self, has_room: impl Fn(NodeId, Workers, &Template) -> bool) -> Option<NodeId> {
        self.free_on
            .iter()
            .copied()
            .find(|node| has_room(*node, self.nodes[node], &self.queue.first().template))
    }

    fn is_unused(&self) -> bool {
        self.lanes == 0 && self.queue.len() == 0
    }

    fn build(&self) -> Duration {
        self.times.map_or(UNMEASURED_BUILD, |it| Duration::from_micros(it.build_us))
    }

    fn measure(&mut self, ran_us: u64, build_us: u64) -> Times {
        let times = self.times.get_or_insert(Times { build_us: 0, warm_us: 0 });
        // A later task may have built only another of its objects, so the longest build counts.
        let longest_us = if std::mem::replace(&mut self.is_measured, true) { times.build_us } else { 0 };
        times.build_us = longest_us.max(build_us);
        if self.building > 0 && build_us > 0 {
            self.building -= 1;
        } else {
            let own_us = ran_us.saturating_sub(build_us).max(1);
            times.warm_us = if times.warm_us == 0 { own_us } else { (7 * times.warm_us + own_us) / 8 };
        }
        *times
    }

    /// How long its present workers would still be busy, once another had built it. `None` if they would have finished.
    fn gain_from_help(&self, last_first_build: Time, now: Time) -> Option<Duration> {
        if !self.is_measured && now - last_first_build < self.build().min(UNMEASURED_BUILD) {
            return None;
        }
        let (quiet, builds) =
            (now - self.since, if self.building > 0 { self.build() } else { Duration::ZERO });
        // Its tasks may be far longer than earlier ones, or blocked on those that wait here.
        let stalled = quiet.saturating_sub(builds);
        let each = Duration::from_micros(self.times.map_or(0, |it| it.warm_us)) + ROUND_TRIP;
        let queued = each.saturating_mul(self.queue.len().try_into().unwrap_or(u32::MAX)) / self.lanes;
        let until_built = if self.lanes == 1 { builds.saturating_sub(quiet) } else { Duration::ZERO };
        let left = until_built + stalled + queued;
        // Until a task has run without a build, all of the first one's time may have been its own.
        let is_build_unknown = self.times.is_none_or(|it| it.warm_us == 0 && stalled >= UNMEASURED_BUILD);
        if is_build_unknown { Some(left) } else { left.checked_sub(self.build()) }
    }
}

fn class_of(task: &ReadyTask) -> QueueId {
    QueueId::of(&task.template, task.constraints())
}

fn set_member(set: &mut BTreeSet<Affinity>, key: Affinity, is_member: bool) {
    _ = if is_member { set.insert(key) } else { set.remove(&key) };
}
