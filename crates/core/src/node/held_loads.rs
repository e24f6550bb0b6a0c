//! Loads of a pickled handle by code with state, while the handle's owner is a driver that has had its verdict and may return.
//!
//! Such code is never shown a failure that may pass (`runner/actors/state.rs`). So the load waits as a read would, and is
//! tried again until the driver is back or the loss is taken for final.

use std::collections::BTreeMap;

use super::Node;
use crate::signal::ReadId;
use crate::timing::CONFIRM_OWNERS_EVERY;
use crate::{Cause, Cover, Failure, ResultId, Time};

pub(super) type HeldLoads = BTreeMap<ReadId, HeldLoad>;

#[derive(Clone, Debug)]
pub(super) struct HeldLoad {
    since: Time,
    /// The handles that were refused, and when to ask for them again. It is `None` while they are being asked for.
    retry: Option<(Vec<ResultId>, Time)>,
}

impl Node {
    /// The owner of `absent` may return. Returns whether the load is to be tried again, in which case it has no answer yet.
    pub(super) fn hold_load(&mut self, id: ReadId, absent: ResultId, refused: Vec<ResultId>) -> bool {
        let (cx, loss) = (&mut self.services.cx, Failure::of(absent, Cause::OwnerLost));
        let since = self.held_loads.get(&id).map_or(cx.now, |load| load.since);
        let waits = cx.now - since < self.runner.patience_with(id.process, &loss, cx);
        if waits {
            self.held_loads
                .insert(id, HeldLoad { since, retry: Some((refused, cx.now + CONFIRM_OWNERS_EVERY)) });
            self.runner.report_wait_of(id.process, &loss, cx);
        }
        waits
    }

    pub(super) fn retry_held_loads(&mut self) {
        let (owners, now) = (&mut self.owners, self.services.cx.now);
        self.held_loads.retain(|id, _| owners.of_running(id.process).is_some());
        let due = self
            .held_loads
            .iter_mut()
            .filter_map(|(&id, load)| Some((id, load.retry.take_if(|it| it.1 <= now)?.0)));
        for (id, results) in due.collect::<Vec<_>>() {
            self.on_hold(id.process, Some(id.request), results, Cover::Name);
        }
    }
}
