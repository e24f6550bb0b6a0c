//! The attempts that are outstanding on one node.
//!
//! An attempt may follow another there, and wait for its outputs. Such a line of attempts is a *lane*.
//! It runs one attempt at a time, so it takes one place in the window however long it is.

use std::collections::BTreeMap;
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use super::{Constraints, Footprint};
use crate::{AttemptId, FunctionId, JobId, Map, NodeMap, NodePool, Outcome, TaskId, Template};

/// A longer lane would cost more to hand back, and gain nothing: it is topped up when half has run.
const LANE_LIMIT: u32 = 64;

/// Only the nodes that have attempts outstanding.
pub(crate) type Outstanding = NodeMap<Lanes>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Lanes {
    attempts: Map<AttemptId, Placed>,
    /// By their first attempts.
    lanes: Map<AttemptId, Lane>,
    /// The outcomes that the node has reported as `Withheld`. Their attempts are still outstanding.
    pub withheld: BTreeMap<AttemptId, Outcome>,
}

#[derive(Clone, Debug)]
struct Placed {
    task: TaskId,
    function: FunctionId,
    lane: AttemptId,
    leader: Option<AttemptId>,
    follower: Option<AttemptId>,
    is_void: bool,
    constraints: Option<Arc<Constraints>>,
}

#[derive(Clone, Debug)]
pub(crate) struct Lane {
    /// That of its first attempt. All of them have the same needs.
    pub template: Arc<Template>,
    /// If it began with a stretch, the function of that stretch's last step. Otherwise that of its template.
    pub placed_as: FunctionId,
    /// Those of the first attempt that has not returned, since that is the one that a recall would move.
    pub constraints: Option<Arc<Constraints>>,
    pub footprint: Option<Footprint>,
    pub ran_us: u64,
    /// The part of that in which per-worker objects were built.
    pub build_us: u64,
    /// `None` if it needs a resource so rare that its nodes are not allocated.
    pub demand: Option<LaneDemand>,
    /// The attempt that is running, or will run first.
    pub front: AttemptId,
    len: u32,
    last: AttemptId,
    abandoned: Option<Abandon>,
}

/// Why a lane is given up, from the milder reason to the stronger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Abandon {
    Shunned,
    Silent,
}

/// What a lane counts for in its job's demand.
#[derive(Clone, Debug)]
pub(crate) struct LaneDemand {
    pub pool: NodePool,
    pub wants: Wants,
}

/// What some lanes could use at once.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Wants {
    pub share: u64,
    /// The part of that which is CPU.
    pub cpu: u64,
    /// The part of the share that is worth asking for, given how short the lanes are.
    pub worth: u64,
}

impl AddAssign for Wants {
    fn add_assign(&mut self, more: Self) {
        *self =
            Self { share: self.share + more.share, cpu: self.cpu + more.cpu, worth: self.worth + more.worth };
    }
}

impl SubAssign for Wants {
    fn sub_assign(&mut self, less: Self) {
        *self =
            Self { share: self.share - less.share, cpu: self.cpu - less.cpu, worth: self.worth - less.worth };
    }
}

/// What the scheduler is told of an attempt that has ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    pub id: AttemptId,
    pub job: JobId,
    pub function: FunctionId,
    /// Its node fell silent while it was out.
    pub met_silence: bool,
}

/// An attempt that is no longer outstanding.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ended {
    pub id: AttemptId,
    pub task: TaskId,
    /// It followed an attempt whose outputs were not accepted, so its own do not count.
    pub is_void: bool,
    /// Its outcome was withheld until the driver's verdict, so the workers that own handles inside it may have died since.
    pub was_withheld: bool,
    /// It is a step of a stretch, and its runner has freed its value, which therefore cannot be copied.
    pub is_passed_on: bool,
    pub leader: Option<AttemptId>,
    /// Its leader's outputs are neither ready nor given up. Only its owner can tell.
    pub awaits_leader: bool,
    /// The last task of its lane, if it is time to top that up.
    pub extend: Option<TaskId>,
}

impl Ended {
    /// An attempt that was in no lane.
    pub fn alone(id: AttemptId, task: TaskId) -> Self {
        Self {
            id,
            task,
            is_void: false,
            was_withheld: false,
            is_passed_on: false,
            leader: None,
            awaits_leader: false,
            extend: None,
        }
    }
}

impl Lanes {
    pub fn start(
        &mut self,
        id: AttemptId,
        (task, function): (TaskId, FunctionId),
        template: Arc<Template>,
        demand: Option<LaneDemand>,
    ) {
        self.attempts.insert(
            id,
            Placed {
                task,
                function,
                lane: id,
                leader: None,
                follower: None,
                is_void: false,
                constraints: None,
            },
        );
        self.lanes.insert(
            id,
            Lane {
                template,
                placed_as: function,
                constraints: None,
                footprint: None,
                ran_us: 0,
                build_us: 0,
                demand,
                front: id,
                len: 1,
                last: id,
                abandoned: None,
            },
        );
    }

    /// The attempt's task, job and function.
    pub fn describe(&self, attempt: AttemptId) -> Option<(TaskId, JobId, FunctionId)> {
        let placed = self.attempts.get(&attempt)?;
        Some((placed.task, self.lanes[&placed.lane].template.job.id, placed.function))
    }

    pub fn template_of_lane(&self, attempt: AttemptId) -> Option<&Template> {
        Some(&self.lanes[&self.attempts.get(&attempt)?.lane].template)
    }

    pub fn constrain(&mut self, id: AttemptId, constraints: Option<Arc<Constraints>>) {
        let Some(placed) = self.attempts.get_mut(&id) else { return };
        if let Some(lane) = self.lanes.get_mut(&placed.lane).filter(|lane| lane.front == id) {
            lane.constraints = constraints.clone();
        }
        placed.constraints = constraints;
    }

    pub fn attach_footprint(&mut self, lane: AttemptId, footprint: Footprint) {
        self.lanes.get_mut(&lane).expect("it has just been started").footprint = Some(footprint);
    }

    pub fn task_of(&self, attempt: AttemptId) -> Option<TaskId> {
        Some(self.attempts.get(&attempt)?.task)
    }

    pub fn follower_of(&self, attempt: AttemptId) -> Option<(AttemptId, TaskId)> {
        let follower = self.attempts.get(&attempt)?.follower?;
        Some((follower, self.task_of(follower)?))
    }

    pub fn function_of(&self, attempt: AttemptId) -> Option<FunctionId> {
        Some(self.attempts.get(&attempt)?.function)
    }

    pub fn can_follow(&self, leader: AttemptId, template: &Template) -> bool {
        self.attempts.get(&leader).is_some_and(|placed| {
            let lane = &self.lanes[&placed.lane];
            let has_room = placed.follower.is_none() && lane.len < LANE_LIMIT;
            let is_alike =
                lane.template.needs == template.needs && lane.template.worker_key() == template.worker_key();
            let needs_no_build = template.affinity.is_none() || template.affinity == lane.template.affinity;
            has_room && !placed.is_void && lane.abandoned.is_none() && is_alike && needs_no_build
        })
    }

    pub fn follow(&mut self, leader: AttemptId, id: AttemptId, task: TaskId, function: FunctionId) {
        let ahead = self.attempts.get_mut(&leader).expect("it can be followed");
        ahead.follower = Some(id);
        let placed = Placed {
            task,
            function,
            lane: ahead.lane,
            leader: Some(leader),
            follower: None,
            is_void: false,
            constraints: None,
        };
        let lane = self.lanes.get_mut(&placed.lane).expect("a lane outlasts its attempts");
        lane.len += 1;
        lane.last = id;
        self.attempts.insert(id, placed);
    }

    /// Puts a new attempt between this one and its leader, and returns that leader.
    pub fn insert_leader(
        &mut self,
        follower: AttemptId,
        (id, task, function): (AttemptId, TaskId, FunctionId),
    ) -> Option<AttemptId> {
        let behind = self.attempts.get_mut(&follower).expect("it is outstanding");
        let placed = Placed { task, function, follower: Some(follower), ..behind.clone() };
        let leader = behind.leader.replace(id);
        let lane = self.lanes.get_mut(&placed.lane).expect("a lane outlasts its attempts");
        lane.len += 1;
        if lane.front == follower {
            lane.front = id;
        }
        if let Some(ahead) = leader.and_then(|leader| self.attempts.get_mut(&leader)) {
            ahead.follower = Some(id);
        }
        self.attempts.insert(id, placed);
        leader
    }

    pub fn add_time(&mut self, attempt: AttemptId, ran_us: u32) {
        let lane = self.lanes.get_mut(&self.attempts[&attempt].lane).expect("a lane outlasts its attempts");
        lane.ran_us += u64::from(ran_us);
    }

    /// Also returns its turn, and the lane if that was the last of it.
    pub fn end(&mut self, id: AttemptId, outcome: &Outcome) -> Option<(Ended, Turn, Option<Lane>)> {
        let Placed { task, function, lane: first, leader, follower, is_void, .. } =
            self.attempts.remove(&id)?;
        self.withheld.remove(&id);
        let lane = self.lanes.get_mut(&first).expect("a lane outlasts its attempts");
        let turn = Turn {
            id,
            job: lane.template.job.id,
            function,
            met_silence: lane.abandoned == Some(Abandon::Silent),
        };
        if lane.front == id {
            lane.front = follower.unwrap_or(id);
            // A follower's outcome overtakes one that its runner withholds.
            if lane.len > 1 && !self.attempts.contains_key(&lane.front) {
                let rest = self.attempts.iter().filter(|(_, placed)| placed.lane == first);
                lane.front = rest.map(|(&id, _)| id).min().expect("the lane has more");
            }
            if let Some(next) =
                self.attempts.get(&lane.front).filter(|_| matches!(outcome, Outcome::Returned { .. }))
            {
                lane.constraints = next.constraints.clone();
            }
        }
        lane.len -= 1;
        if let Outcome::Returned { ran_us, build_us, .. } = *outcome {
            lane.ran_us += u64::from(ran_us);
            lane.build_us += u64::from(build_us);
        }
        let last = self.attempts.get(&lane.last).filter(|_| lane.len == LANE_LIMIT / 2);
        let ended = Ended {
            id,
            task,
            is_void,
            was_withheld: false,
            is_passed_on: false,
            leader,
            awaits_leader: false,
            extend: last.map(|placed| placed.task),
        };
        let is_last = lane.len == 0;
        Some((ended, turn, is_last.then(|| self.lanes.remove(&first).expect("a lane ends once"))))
    }

    pub fn void(&mut self, id: AttemptId) {
        self.attempts.entry(id).and_modify(|placed| placed.is_void = true);
    }

    /// `None` unless the attempt is outstanding.
    pub fn is_void(&self, id: AttemptId) -> Option<bool> {
        Some(self.attempts.get(&id)?.is_void)
    }

    pub fn leader_of(&self, attempt: AttemptId) -> Option<AttemptId> {
        self.attempts.get(&attempt)?.leader
    }

    /// Gives up on the lanes that `can_move`, and returns their attempts, oldest first.
    pub fn abandon(
        &mut self,
        why: Abandon,
        mut can_move: impl FnMut(&Template) -> bool,
    ) -> Vec<(AttemptId, TaskId)> {
        let mut moved = crate::Set::default();
        for (&first, lane) in &mut self.lanes {
            if lane.abandoned < Some(why) && can_move(&lane.template) {
                lane.abandoned = Some(why);
                moved.insert(first);
            }
        }
        if moved.is_empty() {
            return Vec::new();
        }
        let attempts = self.attempts.iter().filter(|(_, placed)| moved.contains(&placed.lane));
        sorted(attempts.map(|(&id, placed)| (id, placed.task)))
    }

    /// Oldest first.
    pub fn attempts(&self) -> Vec<(AttemptId, TaskId)> {
        sorted(self.attempts.iter().map(|(&id, placed)| (id, placed.task)))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lane> + Clone {
        self.lanes.values()
    }

    pub fn len(&self) -> usize {
        self.attempts.len()
    }
}

fn sorted(attempts: impl Iterator<Item = (AttemptId, TaskId)>) -> Vec<(AttemptId, TaskId)> {
    let mut attempts: Vec<_> = attempts.collect();
    attempts.sort_unstable();
    attempts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::template;
    use crate::{NodeId, OwnerId, ProcessId, Reach, Resources, Seq, TaskSeq, UNIT};

    #[test]
    fn a_follower_is_not_kept_from_the_nodes_that_failed_its_leader() {
        let (mut lanes, template) = (Lanes::default(), template(1, UNIT, Resources::cpus(1)));
        let owner = OwnerId { node: NodeId(1), process: ProcessId::DRIVER };
        let task = |seq| owner.task(TaskSeq::of_first_output(Seq(seq)));
        lanes.start(AttemptId(1), (task(1), template.function), template.clone(), None);
        let barred = Constraints { barred: [NodeId(2)].into(), ..Constraints::default() };
        lanes.constrain(AttemptId(1), Some(Arc::new(barred)));
        lanes.follow(AttemptId(1), AttemptId(2), task(2), template.function);
        assert!(lanes.iter().all(|lane| lane.constraints.is_some()));

        let (outputs, read) = Default::default();
        lanes.end(
            AttemptId(1),
            &Outcome::Returned {
                outputs,
                reach: Reach::Inputs,
                read,
                variation: Default::default(),
                ran_us: 1,
                build_us: 0,
                took_us: None,
            },
        );
        assert!(lanes.iter().all(|lane| lane.constraints.is_none()));
    }
}
