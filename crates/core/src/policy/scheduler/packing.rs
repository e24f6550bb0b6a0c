//! Sends a node several tasks in a row, while a busy driver's own calls are what limits its job.
//!
//! CPUs are then idle anyway, and a task that went to the idlest node would cost the driver a write and a read of its own.
//! Once the driver stops submitting, whatever is still queued is recalled for the idle CPUs.
//!
//! A pack's size rests on a guess at its lanes' length, and one that is too large is recalled. What comes back is not packed
//! again, or it would go round for ever and never reach the idle CPUs.

use std::time::Duration;

use super::Scheduler;
use crate::NodeId;
use crate::Time;
use crate::beat::Beats;
use crate::policy::runner_state::Request;

/// A node is sent up to this many beats of work at once.
const BEATS_PACKED: u32 = 2;

/// That is no more than this fraction of the time for which the driver has been submitting, so a short run is hardly delayed.
const RUN_PER_PACK: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Packing {
    /// How much work each CPU of a node is sent at once. It is zero unless the driver is submitting under a beat.
    work: Duration,
    /// The node that was last chosen for a task that could go anywhere.
    pub latest: Option<NodeId>,
    /// So many lanes have come back, and have yet to be placed again. They are senior, so they go next.
    came_back: usize,
}

impl Packing {
    /// How long tasks may stay queued on a node although CPUs are idle elsewhere. They may wait for a beat each way too.
    pub fn grace_period(self) -> Duration {
        2 * self.work
    }

    pub fn on_came_back(&mut self) {
        self.came_back += 1;
    }

    pub fn note_choice(&mut self, node: NodeId) {
        self.came_back = self.came_back.saturating_sub(1);
        self.latest = (!self.work.is_zero()).then_some(node);
    }
}

impl Scheduler {
    pub fn follow_beat(&mut self, beats: &Beats, now: Time) {
        self.stragglers.times.beat = beats.own();
        self.packing.work = (beats.own() * BEATS_PACKED).min(beats.submitting_for(now) / RUN_PER_PACK);
    }

    /// Whether some task is waiting for room in any node's window.
    pub fn has_unplaced_tasks(&self) -> bool {
        self.ready.queues().next().is_some()
    }

    /// The node that took the previous task, if this one is to go with it.
    pub(super) fn node_being_packed(&self, request: Request) -> Option<NodeId> {
        let runner = self.fleet.runner(self.packing.latest.filter(|_| self.packing.came_back == 0)?)?;
        let cpu = runner.share() * self.packing.work.as_micros() as u64 / request.lane_us?.max(1);
        let is_fit = runner.is_well()
            && runner.claims.contains(request.claim)
            && !runner.is_contended()
            && runner.load.crowding == 0;
        let has_room =
            runner.active() + runner.load.fetching + request.needs.cpu <= cpu && runner.takes(request);
        (request.needs.named.is_empty() && is_fit && has_room && !runner.is_this_node())
            .then_some(runner.node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at_ms, profile, template};
    use crate::policy::lanes::Lanes;
    use crate::policy::ready::Ticket;
    use crate::{AttemptId, OwnerId, ProcessId, Resources, Seq, TaskSeq, UNIT};

    #[test]
    fn a_lane_that_comes_back_goes_to_an_idle_node() {
        let (mut scheduler, template) = (Scheduler::new(NodeId(0)), template(1, UNIT, Resources::cpus(1)));
        let (claim, task) = (scheduler.claim_of(&template), TaskSeq::of_first_output(Seq(0)));
        for node in [NodeId(1), NodeId(2)] {
            scheduler.on_joined(node, &profile(1), false);
            scheduler.fleet.borrow(&claim, node);
        }
        scheduler.stragglers.times.entry(template.function, template.job.id).raise_lane(1000);
        scheduler.packing.work = Duration::from_millis(100);
        let place = |scheduler: &mut Scheduler| {
            scheduler.enqueue(Ticket::ordinary(ProcessId::DRIVER, task), &template, None);
            let mut round = scheduler.begin_round(1, at_ms(0));
            let (_, choice) = scheduler.next(&mut round, &|_, _| false).expect("there is room");
            (choice.node, scheduler.on_lane_started(choice.node, &template, at_ms(0)))
        };
        let [(packed, _), (second, _), (third, demand)] = [(); 3].map(|()| place(&mut scheduler));
        assert_eq!([second, third], [packed; 2]);

        let (mut lanes, owner) = (Lanes::default(), OwnerId { node: NodeId(0), process: ProcessId::DRIVER });
        lanes.start(AttemptId(1), (owner.task(task), template.function), template.clone(), demand);
        scheduler.on_lane_ended(packed, lanes.iter().next().expect("it was started"), false, at_ms(0));
        let [(idle, _), (next, _)] = [(); 2].map(|()| place(&mut scheduler));
        assert_ne!(idle, packed);
        assert_eq!(next, idle);
    }
}
