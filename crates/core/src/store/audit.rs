//! The backstop: a slow check that every copy here is one that its owner lists.
//!
//! The protocol leaves nothing for it to find, so it counts what it repairs, and the tests require none. An
//! owner's denial comes after any `Free` that it has sent. So a copy that outlasts the denial, and has not
//! been made afresh since the round that it answers, has leaked.

use std::collections::BTreeMap;
use std::time::Duration;

use super::copies::{Copies, Copy, Cursor};
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::{CopyId, Message, NodeId, OwnerId, Round, Time};

const EVERY: Duration = Duration::from_secs(5);
/// Few, since every node that has an owner's copies asks that one owner, even when nothing is going on.
const COPIES_AT_A_TIME: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Audit {
    due: Time,
    /// The owner whose copies this pass has reached, and how far it has got with those.
    position: Option<(OwnerId, Cursor)>,
    pub repairs: u64,
}

impl Audit {
    pub fn is_due(&self, now: Time) -> bool {
        self.due <= now
    }

    pub fn tick(&mut self, objects: &mut ObjectTable, cx: &mut Context) {
        if !self.is_due(cx.now) {
            return;
        }
        self.due = cx.now + EVERY;
        let round = objects.next_round;
        objects.next_round.0 += 1;
        let copies: Vec<_> =
            std::iter::from_fn(|| self.next_copy(&objects.copies)).take(COPIES_AT_A_TIME).collect();
        let mut by_node = BTreeMap::<NodeId, Vec<CopyId>>::new();
        for copy in copies.into_iter().filter(|&id| !objects.copies.get(id).is_some_and(Copy::is_orphan)) {
            by_node.entry(copy.result.owner.node).or_default().push(copy);
        }
        for (node, copies) in by_node {
            if cx.roster.is_dead(node) {
                self.on_denied(round, copies, objects);
            } else if !cx.suspicion.is_suspect(node) {
                cx.send(node, Message::Audit(round, copies));
            }
        }
    }

    /// `None` at the end of a pass, after which the next begins.
    fn next_copy(&mut self, copies: &Copies) -> Option<CopyId> {
        loop {
            if let Some((owner, cursor)) = &mut self.position
                && let Some((id, _)) = copies.next_of(*owner, cursor)
            {
                return Some(id);
            }
            let done = self.position.take().map(|(owner, _)| owner);
            self.position = Some((copies.owners().filter(|&it| Some(it) > done).min()?, Cursor::default()));
        }
    }

    pub fn on_denied(&mut self, round: Round, copies: Vec<CopyId>, objects: &mut ObjectTable) {
        for copy in copies {
            if objects.copies.get(copy).is_some_and(|copy| copy.since <= round) {
                objects.remove(copy);
                self.repairs += 1;
            }
        }
    }
}
