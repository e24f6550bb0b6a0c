//! An actor's part in [lending](crate::runner::lending), as its callers ask for it (`owner/actors/hurrying.rs`).
//!
//! An idle actor lends its named resources while a call's overdue input is made. **It is given no call until it has them back.**

use std::time::Duration;

use crate::context::Context;
use crate::runner::Runner;
use crate::services::Services;
use crate::{Life, Message, Rank, ResultId};

/// A caller repeats its request every second, for as long as it stands.
const REQUEST_LASTS: Duration = Duration::from_secs(3);

impl Runner {
    pub fn let_actor_inherit(&mut self, life: Life, rank: Rank, cx: &Context) {
        let Some(inbox) = self.actors.inboxes.get_mut(&life.into()) else { return };
        if inbox.inheritance.is_none_or(|(other, _)| rank.raised_to(other) == rank) {
            inbox.inheritance = Some((rank, cx.now + REQUEST_LASTS));
        }
    }

    pub fn lend_for_input(&mut self, life: Life, input: ResultId, cx: &mut Context) {
        let Some(inbox) = self.actors.inboxes.get_mut(&life.into()).filter(|it| it.is_idle()) else { return };
        let Some(worker) = self.pool.get_mut(inbox.process) else { return };
        let Some(grant) = worker.grant.as_ref().filter(|it| !it.needs.named.is_empty()) else { return };
        let inherits_custom = grant.needs.custom().next().is_some();
        (worker.is_idle_lender, inbox.lends_until) = (true, Some(cx.now + REQUEST_LASTS));
        let rank =
            Rank { inherits_resources: true, inherits_custom, inherits_from_actor: true, ..Rank::default() };
        cx.send(input.owner.node, Message::Hurry { result: input, rank });
    }

    /// Call it on every tick.
    pub(in crate::runner) fn end_actors_loans(&mut self, services: &mut Services) {
        let now = services.cx.now;
        for inbox in self.actors.inboxes.values_mut() {
            inbox.inheritance.take_if(|(_, until)| *until <= now);
            if inbox.lends_until.is_none_or(|until| now < until && inbox.is_idle()) {
                continue;
            }
            let Some(worker) = self.pool.get(inbox.process) else { continue };
            if worker.grant.as_ref().is_none_or(|it| self.pool.is_lent(&it.needs, &worker.environment.gpus)) {
                self.pool.worker(inbox.process).is_idle_lender = false;
                inbox.stop_lending(services);
            }
        }
    }
}
