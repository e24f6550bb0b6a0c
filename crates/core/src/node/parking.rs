//! Promise 3 with no head to give a verdict: what only silent peers hold, or own, moves to disk.
//!
//! Only a verdict may free it, since those peers may be alive behind a cut. On disk it is still there for them, and
//! takes no shared memory.

use std::time::Duration;

use super::Node;
use crate::Set;
use crate::context::Services;
use crate::timing::PARK_SILENT_AFTER;

const REVIEW_EVERY: Duration = Duration::from_secs(2);

impl Node {
    pub(super) fn park_for_silent_peers(&mut self) {
        let Services { cx, store, .. } = &mut self.services;
        if cx.now < self.parking_reviewed + REVIEW_EVERY {
            return;
        }
        self.parking_reviewed = cx.now;
        // A peer that merely holds a result is otherwise never pinged, since the head watches it.
        if !self.membership.expects_verdicts(cx.now) {
            self.owners
                .holders()
                .chain(store.owners().map(|owner| owner.node))
                .for_each(|node| cx.expect(node));
        }
        let silent: Set<_> = cx.suspicion.missing_for(PARK_SILENT_AFTER, cx.now).collect();
        if !silent.is_empty() {
            store.park_owners(|owner| silent.contains(&owner.node), cx);
            self.owners.park_for(&silent, &mut self.services);
        }
    }
}
