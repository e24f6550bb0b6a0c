//! What a twin takes over from its original's first run: when it ended, how long it took, and on which kind of platform.
//!
//! Rebuilds stand in line by those ends, so that they need no more room than the first runs did. A rebuild also prefers that
//! platform, and the lengths decide which values get replicas.

use std::time::Duration;

use crate::owner::lineage::pacing::FirstRun;
use crate::owner::state::OwnerState;
use crate::owner::tasks::Task;
use crate::policy::Platforms;
use crate::services::Services;
use crate::{Made, TaskSeq, Time};

/// About the same moment by a lender's clock and by this node's. One pair serves a whole graft, which so keeps its order.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clocks {
    pub sent: Time,
    pub received: Time,
}

impl Clocks {
    /// The same record by this node's clock.
    pub fn convert(self, made: Made, now: Time) -> Made {
        let later_by = (made.ended - self.sent).min(now - self.received);
        Made { ended: (self.received + later_by).earlier_by(self.sent - made.ended), ..made }
    }
}

/// `None` until the task's first run has ended.
pub(super) fn describe(task: &Task, platforms: &Platforms) -> Option<Made> {
    task.run.as_ref().is_none_or(|run| run.is_rebuild).then(|| Made {
        ended: task.first_run.ended(),
        ran_us: task.first_run.ran_us(),
        output_bytes: task.first_run.output_bytes(),
        platform: task.made_on.map(|kind| platforms.fingerprint(kind)),
    })
}

/// Enters a record that has been converted as the twin's own. The twin's ancestors have theirs by now.
pub(super) fn adopt(state: &mut OwnerState, seq: TaskSeq, made: Made, services: &Services) {
    let OwnerState { tasks, results, .. } = state;
    let own = tasks.get(seq).expect("it has a run").handles().iter().filter(|&&it| results.own(it).is_some());
    let makers = own.filter_map(|handle| tasks.get(results.task_of(handle.seq)?));
    // The clocks agree only roughly, and no task may stand in line before one of its ancestors.
    let ended = makers.map(|it| it.first_run.ended() + Duration::from_micros(1)).fold(made.ended, Time::max);
    let task = tasks.task(seq);
    task.first_run = FirstRun::of(made.output_bytes, made.ran_us, ended);
    task.made_on = made.platform.and_then(|kind| services.placement.policy.platforms().find(kind));
}
