//! Keeps tasks with their data: which node a task should go to or wait for, and when an idle node should take it instead.
//!
//! Invariant: no task waits for one node for long while another is idle. See [`Locality::balance`].

use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::SmallVec;

use super::fleet::Fleet;
use super::footprint::{Footprint, Holders, Located, bytes_moved_in, time_to_move};
use super::node_queues::{NodeQueue, NodeQueues};
use super::ready::QueueId;
use super::runner_state::{Request, RunnerState};
use crate::{NodeId, ResultId, Time, UNIT};

/// A task waits for a node if that saves moving data for this fraction of its own time. Waiting upsets the order of
/// tasks, and gathers a job's history on few nodes, so it must gain something.
const TASK_TIME_PER_TIME_SAVED: u32 = 10;

/// Less than this is never worth a wait, and more always is. Both are smaller for a very small store.
pub(super) const WORTH_WAITING_FOR_BYTES: RangeInclusive<u64> = 1 << 20..=8 << 20;

/// A task leaves its job's scope to run beside this much.
const WORTH_LEAVING_FOR_BYTES: u64 = 4 << 20;

/// A node that has no room is waited for during a few tasks' time, and a little longer for each task that would lose its data.
const PATIENCE_IN_TASKS: u32 = 3;
const PATIENCE_FOR_EACH: Duration = Duration::from_millis(50);
const MOST_PATIENCE: Duration = Duration::from_secs(2);

/// A byte that crosses between sites counts for this many. A transfer there spends most of its time in TCP's slow start.
const COST_BETWEEN_SITES: u64 = 64;

/// Nobody steals from a queue that is newer than this, since the driver may be about to submit other work. A theft that
/// is not worth making is looked at again after the same time.
const THEFT_DELAY: Duration = Duration::from_millis(5);

/// With more queues than this, a round looks only at those whose nodes have changed. All are surveyed after a pause of this much
/// for each, since a queue may also open when other nodes fill.
const QUEUES_ALWAYS_SURVEYED: usize = 32;
const SURVEY_PAUSE_FOR_EACH: Duration = Duration::from_micros(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Locality {
    pub queues: NodeQueues,
    next_theft: Option<Time>,
    /// The nodes that may have gained room or a queue since their queues were last looked at.
    stirred: Vec<NodeId>,
    /// When all the queues were last looked at, and when that is due again because a later round has passed over some.
    surveyed: Time,
    next_survey: Option<Time>,
}

/// Whether a node has a copy of a value, as far as the owners here know.
pub(crate) type HasCopy<'a> = &'a dyn Fn(ResultId, NodeId) -> bool;

pub(super) enum Advice {
    RunOn(NodeId),
    WaitFor(NodeId),
}

/// A kind of task: what it asks of the fleet, and how long it holds a CPU, if that is known.
#[derive(Clone, Copy)]
pub(super) struct Kind<'a> {
    pub id: QueueId,
    pub request: Request<'a>,
    pub runs_for: Option<Duration>,
    /// The same request with a deeper window, if so many tasks wait that no CPU would go short.
    pub overfill: Option<Request<'a>>,
}

impl Locality {
    /// Improves on `best`, which has the most room. `parts` has the heaviest first.
    pub fn advise(
        &mut self,
        best: NodeId,
        parts: &[Located],
        kind: Kind,
        may_wait: bool,
        fleet: &Fleet,
        now: Time,
    ) -> Advice {
        self.queues.expected.rotate();
        let (parts, candidates) = self.queues.expected.holders(parts);
        let missing_on = |node| parts.iter().enumerate().filter(move |(_, it)| !it.include(node));
        // The heaviest counts twice. Otherwise tasks with two equal inputs would go to either, and spread both everywhere.
        let cost_of = |(index, it): (usize, &Holders)| it.part.weight() << u32::from(index == 0);
        let missing_on_best: SmallVec<[_; 2]> = missing_on(best).collect();
        let cost_on_best: u64 = missing_on_best.iter().copied().map(cost_of).sum();
        let weigh = |node, most: u64| {
            // Most nodes are ruled out by the heaviest part, which spares a search among a popular value's holders.
            let add = |sum: u64, part| Some(sum + cost_of(part)).filter(|&sum| sum <= most);
            let cost = missing_on(node).try_fold(0, add)?;
            let runner = fleet.runner(node)?;
            let saved = missing_on_best.iter().filter(|(_, it)| it.include(node));
            let saved_bytes = saved.map(|(_, it)| it.part.bytes).sum::<u64>();
            let is_worth_a_wait = saved_bytes.saturating_mul(cost_of_a_byte(node, best, fleet))
                >= least_worth_a_wait(runner, kind)
                && cost <= cost_on_best - cost_on_best / 4;
            let may_use = saved_bytes >= WORTH_LEAVING_FOR_BYTES || fleet.is_in_scope(node, kind.request);
            let queued = self.queues.get(kind.id, node).map_or(0, NodeQueue::len);
            let advice = if may_wait && is_worth_a_wait && can_be_waited_for(runner, kind, queued + 1, now) {
                Advice::WaitFor(node)
            } else if may_use
                && (fleet.is_as_good(node, best, kind.request)
                    || kind.overfill.is_some_and(|it| runner.takes(it)))
            {
                Advice::RunOn(node)
            } else {
                return None;
            };
            Some(((cost, queued, runner.fill()), advice))
        };
        let Some(most) = cost_on_best.checked_sub(1) else { return Advice::RunOn(best) };
        let choice = candidates.fold(None, |choice: Option<((u64, _, _), _)>, node| {
            let option = weigh(node, choice.as_ref().map_or(most, |((cost, ..), _)| *cost));
            choice.into_iter().chain(option).min_by_key(|(key, _)| *key)
        });
        choice.map_or(Advice::RunOn(best), |(_, advice)| advice)
    }

    pub fn stir(&mut self, node: NodeId) {
        self.stirred.extend((!self.queues.is_empty()).then_some(node));
    }

    /// The queues that may have opened since this was last called.
    pub fn queues_to_look_at(&mut self, now: Time) -> Vec<(QueueId, NodeId)> {
        let count = self.queues.count();
        let due = self.surveyed + SURVEY_PAUSE_FOR_EACH * count as u32;
        if count <= QUEUES_ALWAYS_SURVEYED || now >= due {
            self.stirred.clear();
            (self.surveyed, self.next_survey) = (now, None);
            return self.queues.ids();
        }
        self.next_survey = (now > self.surveyed).then_some(due);
        let ids = |node| self.queues.classes().map(move |(id, _)| (id, node));
        self.stirred.drain(..).flat_map(ids).collect()
    }

    /// When to look at the queues that rounds are passing over.
    pub fn next_survey(&self) -> Option<Time> {
        self.next_survey.filter(|_| self.queues.count() > QUEUES_ALWAYS_SURVEYED)
    }

    /// A round has ended with queues still open.
    pub fn survey_next_time(&mut self) {
        (self.surveyed, self.next_survey) = (Time::default(), Some(Time::default()));
    }

    /// Whether [`Self::balance`] should be called now, for each class. Call it when no other task can be placed.
    pub fn begin_balancing(&mut self, now: Time) -> bool {
        self.next_theft.take_if(|due| *due <= now);
        self.next_theft.is_none()
    }

    /// When a theft that was put off should be looked at again.
    pub fn next_theft(&self) -> Option<Time> {
        self.next_theft.filter(|_| !self.queues.is_empty())
    }

    /// Lets each node that has a free CPU and no queue steal from the queue that has most work for each of its CPUs.
    pub fn balance(&mut self, kind: Kind, fleet: &Fleet, has_copy: HasCopy, now: Time) {
        let idle = fleet.with_free_cpu(kind.request).filter(|&node| self.queues.get(kind.id, node).is_none());
        let tasks = self.queues.class(kind.id).map_or(0, |class| class.len());
        for thief in idle.take(tasks + 1).collect::<Vec<_>>() {
            let Some((victim, first, most)) = self.plan_theft(thief, kind, fleet, has_copy, now) else {
                self.next_theft = Some(now + THEFT_DELAY);
                return;
            };
            self.queues.steal(kind.id, [victim, thief], &first, most, now);
            self.stir(thief);
        }
    }

    /// The victim, the footprint to begin with, and the most tasks to take.
    fn plan_theft(
        &self,
        thief: NodeId,
        kind: Kind,
        fleet: &Fleet,
        has_copy: HasCopy,
        now: Time,
    ) -> Option<(NodeId, Footprint, usize)> {
        let class = self.queues.class(kind.id)?;
        let cpu = kind.request.needs.weight();
        let victims = class.queues().filter(|(_, queue)| now - queue.since >= THEFT_DELAY);
        let victims = victims.filter_map(|(node, queue)| Some((fleet.runner(node)?, queue)));
        let (runner, queue) =
            victims.max_by_key(|(runner, queue)| queue.len() as u64 * UNIT * UNIT / runner.share())?;
        let first = queue.best_to_steal();
        let is_on_thief = |result| has_copy(result, thief) || self.queues.expected.contains(result, thief);
        let missing = first.parts().iter().filter(|part| !is_on_thief(part.result));
        let missing_bytes: u64 = missing.map(|part| part.bytes).sum();
        let moving_takes =
            time_to_move(missing_bytes.saturating_mul(cost_of_a_byte(runner.node, thief, fleet)))
                .min(MOST_PATIENCE);
        // Its tasks take at least as long as it has had no room.
        let each = kind.runs_for.unwrap_or_default().max(now - runner.last_sent);
        let rounds = (queue.len() as u64 * cpu + runner.excess()).div_ceil(runner.share());
        let is_worth_it = each.saturating_mul(rounds.try_into().unwrap_or(u32::MAX)) >= moving_takes
            || runner.load.fetching > 0;
        let fair_share = class.len().div_ceil(fleet.nodes_in_scope(kind.id.job).max(1));
        is_worth_it.then(|| (runner.node, first.clone(), fair_share.min(queue.len().div_ceil(2))))
    }
}

fn cost_of_a_byte(from: NodeId, to: NodeId, fleet: &Fleet) -> u64 {
    let site_of = |node| fleet.runner(node).map(|runner| &runner.profile.site);
    if fleet.has_several_sites() && site_of(from) != site_of(to) { COST_BETWEEN_SITES } else { 1 }
}

fn least_worth_a_wait(runner: &RunnerState, kind: Kind) -> u64 {
    let bytes = bytes_moved_in(kind.runs_for.unwrap_or_default() / TASK_TIME_PER_TIME_SAVED);
    bytes
        .clamp(*WORTH_WAITING_FOR_BYTES.start(), *WORTH_WAITING_FOR_BYTES.end())
        .min(runner.profile.store_bytes / 16)
}

/// Whether the node belongs to the job, is well, and is making room for so many tasks.
pub(super) fn can_be_waited_for(
    runner: &RunnerState,
    Kind { request, runs_for, .. }: Kind,
    tasks: usize,
    now: Time,
) -> bool {
    let at_stake = PATIENCE_FOR_EACH.saturating_mul(tasks.try_into().unwrap_or(u32::MAX)).min(MOST_PATIENCE);
    let patience = PATIENCE_IN_TASKS * runs_for.unwrap_or_default() + at_stake;
    runner.claims.contains(request.claim)
        && runner.is_well_for(request.claim.job)
        && runner.fits(request)
        && runner.suits(request)
        && (runner.has_room(request) || runner.load.fetching > 0 || now - runner.last_sent < patience)
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::*;
    use crate::fixtures::{at_ms, template};
    use crate::policy::constraints::Constraints;
    use crate::policy::footprint::{Footprint, Part};
    use crate::policy::ready::{ReadyTask, Ticket};
    use crate::{OwnerId, ProcessId, Rank, Resources, Seq, TaskSeq, UNIT};

    #[test]
    fn many_queues_are_surveyed_again_only_if_a_round_has_passed_over_them() {
        let (mut locality, template) = (Locality::default(), template(1, UNIT, Resources::cpus(1)));
        let owner = OwnerId { node: NodeId(1), process: ProcessId::DRIVER };
        for number in 0..100 {
            let ticket = Ticket {
                rank: Rank::default(),
                is_critical: false,
                length: 0,
                seniority: Reverse(Seq(number)),
                task: Reverse(TaskSeq::of_first_output(Seq(number))),
                owner: owner.process,
                is_measured: false,
                is_backup: false,
            };
            let part = Part { result: owner.result(Seq(number)), bytes: 1 << 20, readers: 1 };
            let footprint = Footprint::of([(part, &[][..])].iter());
            let task = ReadyTask { ticket, template: template.clone(), constraints: None, footprint };
            locality.queues.push(QueueId::of(&template, Constraints::NONE), NodeId(number), task, at_ms(0));
        }
        let mut round = |millis| (locality.queues_to_look_at(at_ms(millis)).len(), locality.next_survey());
        assert_eq!(round(10), (100, None));
        assert_eq!(round(11), (0, Some(at_ms(12))));
        assert_eq!(round(12), (100, None));
    }
}
