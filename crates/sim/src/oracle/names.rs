//! Names that are loaded while their owner seems dead.
//!
//! A name keeps nothing alive, so its handle is a reference only if the result is still held when the owner hears of
//! it. If not, the handle reads as freed. If so, every promise holds for it.

use tenure_core::{Message, NodeId, OwnerId, ResultId, Time};

use super::Oracle;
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

    /// Whether a handle that was taken up at this time may come of a name that its owner has not confirmed.
    pub(super) fn may_be_stale(&self, result: ResultId, at: Time) -> bool {
        self.unconfirmed.iter().any(|(&(_, name), &loaded)| name == result && loaded <= at)
    }
}
