//! Names that are loaded while their owner seems dead.
//!
//! A name keeps nothing alive, so its handle is a reference only if the result is still held when the owner hears of
//! it. If not, the handle reads as freed. If so, every promise holds for it. Handles that cannot have come of that
//! name are references all along.

use std::rc::Rc;

use rustc_hash::FxHashSet;
use tenure_core::{Message, NodeId, OwnerId, ResultId, Time};

use super::{Call, Oracle};
use crate::env::Env;
use crate::shell::Machines;

impl Oracle {
    /// A process has been given a handle for a name.
    pub fn loaded(&mut self, result: ResultId, process: OwnerId, env: &mut Env) {
        if self.history.is_dead(result.owner)
            || self.may_seem_outlawed(result.owner, process, env)
            || self.may_give_up(process, result.owner, env)
        {
            env.coverage.count("hold: name's owner lost");
            self.unconfirmed.entry((process.node, result)).or_insert(env.now());
        }
    }

    /// Some node is about to read these messages.
    pub fn confirm_names(&mut self, from: NodeId, messages: &[Message], machines: &Machines) {
        for message in messages {
            let Message::Hold(results) = message else { continue };
            for &result in results.iter().filter(|&&result| machines.is_held(result)) {
                self.unconfirmed.remove(&(from, result));
            }
        }
    }

    /// Whether a handle that this node took up at this time may come of a name that its owner has not confirmed.
    pub(super) fn may_be_stale(&self, result: ResultId, holder: NodeId, at: Time) -> bool {
        let mut loads =
            self.unconfirmed.iter().filter(|&(&(_, name), &loaded)| name == result && loaded <= at);
        loads.any(|(&(loader, _), &loaded)| self.may_have_reached(result, loader, loaded).contains(&holder))
    }

    /// Whether the result's task, or one that it waits for, was given a handle of `name` that may be stale.
    pub(super) fn may_need_a_stale_name(&self, result: ResultId, name: ResultId) -> bool {
        self.lineage(result).into_iter().filter_map(|it| self.call(it)).any(|call| {
            call.handles().any(|it| it == name) && self.may_be_stale(name, call.id.owner.node, call.submitted)
        })
    }

    /// The nodes to which a node may have passed a handle since then: in a task, or in a value that it made.
    fn may_have_reached(&self, result: ResultId, loader: NodeId, since: Time) -> FxHashSet<NodeId> {
        let (mut reached, mut frontier) = (FxHashSet::from_iter([loader]), vec![loader]);
        while let Some(node) = frontier.pop() {
            let is_carrier = |call: &&Rc<Call>| {
                call.id.owner.node == node && call.submitted >= since && call.handles().any(|it| it == result)
            };
            let mut next: Vec<_> =
                self.calls.iter().filter(is_carrier).flat_map(|call| call.runners.borrow().clone()).collect();
            let values = self.results.values().flat_map(|entry| &entry.values);
            for container in values.filter(|it| it.node == node && it.inner.contains(&result)) {
                next.extend(self.nodes_that_had(container.result));
            }
            frontier.extend(next.into_iter().filter(|&next| reached.insert(next)));
        }
        reached
    }
}
