//! Sends a node several tasks in a row, while a busy driver's own calls are what limits its job.
//!
//! CPUs are then idle anyway, and a task that went to the idlest node would cost the driver a write and a read of its own.
//! Once the driver stops submitting, whatever is still queued is recalled for the idle CPUs.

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
}

impl Packing {
    /// How long tasks may stay queued on a node although CPUs are idle elsewhere. They may wait for a beat each way too.
    pub fn grace_period(self) -> Duration {
        2 * self.work
    }

    pub fn note_choice(&mut self, node: NodeId) {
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
        let runner = self.fleet.runner(self.packing.latest?)?;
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
