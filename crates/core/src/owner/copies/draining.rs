//! Finding an heir for a draining node's copy. **The copy is freed only once a node that is staying has one.**
//!
//! A doubted value's copy also stays while `seconds` is at work on it, since the heir may be on the second copy's machine.

use super::requests::{self, Search};
use super::{add_lasting, is_first, is_listed, mirrors, on_copied, seconds};
use crate::owner::results::entry::{Entry, Stage};
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{CopyId, CopyPurpose, NodeId, Seq};

/// A draining node has a listed copy.
pub(in crate::owner) fn on_offer(
    state: &mut OwnerState,
    node: NodeId,
    copy: CopyId,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    // It is being fetched from there, and that download would not turn to an heir. It will be offered again.
    if state.results.get(seq).is_some_and(|entry| matches!(entry.stage, Stage::Securing(_))) {
        return;
    }
    if seconds::relies_on(state, seq, node) {
        seconds::relocate(state, seq, services);
    } else if let Some(heir) = choose_heir(state, seq, services) {
        requests::ask(state, seq, CopyPurpose::First, heir, &mut services.cx);
    }
}

/// A doubted value's second copy stays the second if there is any other heir, or the two would become one.
fn choose_heir(state: &OwnerState, seq: Seq, services: &mut Services) -> Option<NodeId> {
    let me = services.cx.me.node;
    let is_doubted = state.results.needs_precaution(seq);
    let second = state.results.second(seq).filter(|_| is_doubted);
    // A first copy is harder to move off the owner's node than a second, if that needs the room.
    let spares_owner = is_doubted && !is_first(state, seq, me);
    let now = services.cx.now;
    let has_refused = |node| {
        state.copy_requests.has_lately_refused(node, now) && state.results.copy_on(seq, node).is_none()
    };
    let is_excluded = |node| has_refused(node) || Some(node) == second || (node == me && spares_owner);
    let apart_from = second.filter(|&node| node != me);
    let heir = requests::choose(state, seq, Search::InTurn, apart_from, is_excluded, services);
    let is_fit = |node| !services.placement.is_draining(node) && !services.cx.suspicion.is_suspect(node);
    heir.map(|it| it.node)
        .or_else(|| second.into_iter().chain([me]).find(|&node| is_fit(node) && !has_refused(node)))
}

/// A node has said that it will never drop its copy, which becomes the first.
pub(super) fn on_adopted(state: &mut OwnerState, heir: NodeId, copy: CopyId, services: &mut Services) {
    let (cx, seq) = (&mut services.cx, copy.result.seq);
    // A copy that was listed has been adopted to take the first one's place.
    if !is_listed(state, copy, heir) {
        add_lasting(state, copy, heir, cx);
    }
    on_copied(state, heir, copy, cx);
    let is_staying = is_listed(state, copy, heir) && !services.placement.is_draining(heir);
    if is_staying {
        state.results.stored_as(copy).expect("it is listed").copies.put_first(heir);
    }
    seconds::on_adopted(state, heir, copy, services);
    if is_staying && !state.seconds.is_replacing(seq) {
        let Services { cx, placement, .. } = services;
        // A second copy is freed only once it has an heir of its own.
        let (me, second) =
            (cx.me.node, state.results.second(seq).filter(|&it| seconds::relies_on(state, seq, it)));
        let is_freed = |node| node != me && Some(node) != second && placement.is_draining(node);
        state.results.free_copies(seq, is_freed, cx);
    }
    mirrors::renew(state, seq);
}

/// `seconds` has done what it could. A draining node's copy that has waited for that goes once the first copy is confirmed.
pub(super) fn resume(state: &mut OwnerState, seq: Seq, Services { cx, placement, .. }: &mut Services) {
    let Some(stored) = state.results.get(seq).filter(|it| it.is_finished()).and_then(Entry::stored) else {
        return;
    };
    let first = stored.copies[0];
    let has_waited = |&node: &NodeId| placement.is_draining(node) && node != cx.me.node;
    if !placement.is_draining(first) && stored.copies.iter().any(has_waited) {
        requests::ask(state, seq, CopyPurpose::First, first, cx);
    }
}

/// Otherwise the offers that go to a full node would each wait to be made again, and hold up all the others.
pub(super) fn on_heir_failed(state: &mut OwnerState, heir: NodeId, copy: CopyId, services: &mut Services) {
    let Services { cx, placement, .. } = services;
    let first = state.results.stored_as(copy).and_then(|stored| stored.copies.first().copied());
    if let Some(leaver) = first.filter(|&node| placement.is_draining(node)) {
        state.copy_requests.on_heir_refused(heir, cx.now);
        if placement.policy.pass_over_as_heir(heir, cx.now) {
            on_offer(state, leaver, copy, services);
        }
    }
}
