//! Promise 2 for a name that is loaded while its driver is silent.
//!
//! The load gives up on the driver, and returns a handle whose hold is still on its way. The driver's program may then
//! rightly let go of its own. So what a driver releases while it may seem dead is retained, as recipes and on disk, until
//! those holds have had time to arrive.

use std::ops::Range;

use super::Node;
use crate::timing::{LONGEST_CUT, VERDICT_AFTER};
use crate::{ProcessId, ResultId, Time};

/// From the first to the last time that the driver has found that it may seem dead.
#[derive(Clone, Debug, Default)]
pub(super) struct Absence(Option<Range<Time>>);

impl Node {
    /// Call it on every tick, before the driver's suspicions are reviewed.
    pub(super) fn review_absence(&mut self) {
        if !self.awaits_late_holds()
            && let Some(driver) = self.owners.of(ProcessId::DRIVER)
        {
            driver.end_wait_for_late_holds();
        }
    }

    /// Call it before a process or a node lets go of these.
    pub(super) fn keep_for_late_holds(&mut self, results: &[ResultId]) {
        if !self.awaits_late_holds() {
            return;
        }
        // Only the head may be away, which a ping to some node would show.
        self.services.cx.suspicion.want_news();
        for result in results.iter().filter(|result| result.owner.process == ProcessId::DRIVER) {
            self.owners.get_mut(result.owner).into_iter().for_each(|it| it.keep_for_late_holds(result.seq));
        }
    }

    fn awaits_late_holds(&mut self) -> bool {
        let (cx, Absence(absence)) = (&self.services.cx, &mut self.absence);
        // Links come back one at a time, and have as long as a head would give them.
        absence.take_if(|it| cx.now - it.end >= VERDICT_AFTER);
        if cx.suspicion.may_seem_dead(cx.now) {
            absence.get_or_insert(cx.now..cx.now).end = cx.now;
        }
        absence.as_ref().is_some_and(|it| cx.now - it.start < LONGEST_CUT)
    }
}
