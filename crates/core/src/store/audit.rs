//! The backstop: a slow check that every copy here is one that its owner lists.
//!
//! The protocol leaves nothing for it to find, so it counts what it repairs, and the tests require none. An
//! owner's denial comes after any `Free` that it has sent. So a copy that outlasts the denial, and has not
//! been made afresh since the round that it answers, has leaked.

use std::collections::BTreeMap;
use std::time::Duration;

use super::copies::Copy;
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::{CopyId, Message, NodeId, Round, Time};

const EVERY: Duration = Duration::from_secs(5);
/// Few, since every node that has an owner's copies asks that one owner, even when nothing is going on.
const COPIES_AT_A_TIME: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Audit {
    due: Time,
    /// How many copies this pass has been through. Those that come and go shift it, which only delays some.
    done: usize,
    pub repairs: u64,
}

impl Audit {
    pub fn tick(&mut self, objects: &mut ObjectTable, cx: &mut Context) {
        if cx.now < self.due {
            return;
        }
        self.due = cx.now + EVERY;
        let round = objects.next_round;
        objects.next_round.0 += 1;
        let copies: Vec<_> =
            objects.copies.of_owners(|_| true).skip(self.done).take(COPIES_AT_A_TIME).collect();
        self.done = if copies.len() < COPIES_AT_A_TIME { 0 } else { self.done + copies.len() };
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

    pub fn on_denied(&mut self, round: Round, copies: Vec<CopyId>, objects: &mut ObjectTable) {
        for copy in copies {
            if objects.copies.get(copy).is_some_and(|copy| copy.since <= round) {
                objects.remove(copy);
                self.repairs += 1;
            }
        }
    }
}
