//! Code with state is never shown an error that may pass, and nobody is shown one of an actor's once the faults have healed.

use std::time::Duration;

use tenure_core::timing::{CALL_AWAITS_FAULT_FOR, DORMANCY};
use tenure_core::{Cause, Failure, NodeId, OwnerId, Time};

use crate::env::Env;
use crate::is_driver;
use crate::oracle::{Call, Oracle, Read};
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

const PASSES_WITHIN: Duration = Duration::from_secs(3);

impl Oracle {
    /// Returns whether it tells of a silence that holds up code with state. That code may be reading anything.
    pub(in crate::oracle) fn check_provisional(
        &self,
        reader: OwnerId,
        read: &Read,
        failure: &Failure,
        env: &mut Env,
    ) -> Checked<bool> {
        let lineage = read.results.iter().flat_map(|&it| self.lineage(it));
        let makers: Vec<_> = lineage.filter_map(|it| self.call(it)).collect();
        // A driver's call does not wait for an input that shows such an error. It fails with that, for good.
        let is_drivers_call =
            |it: &Call| it.actor().is_some() && is_driver(it.id.owner) && it.runs.get() == 0;
        let is_passed_on =
            failure.is_shelved && failure.is_final && makers.iter().any(|it| is_drivers_call(it));
        if !failure.is_provisional && !is_passed_on {
            return Ok(false);
        }
        let result = read.results[0];
        ensure!(!read.has_state || is_passed_on, StateSeesNoGuess, result, "{reader:?} is shown {failure:?}");

        let is_of_silence = matches!(failure.cause, Cause::OwnerLost | Cause::ActorUnavailable { .. });
        if !(is_of_silence || failure.is_shelved)
            || !makers.iter().any(|it| it.is_life() || self.may_have_had_state(it.id))
        {
            return Ok(false);
        }
        env.coverage.count("call: told of a silence");
        let (node, age) = (failure.node, env.now() - self.healed_at(failure.node, env));
        let was_silent = env.troubles.late_until(node) > Time::default()
            || self.history.stopped.contains_key(&node)
            || env.troubles.late_until(reader.node) > Time::default();
        ensure!(
            was_silent || !is_of_silence,
            ErrorsHaveCause,
            result,
            "{failure:?} blames a node that has always been in touch"
        );
        ensure!(
            age <= PASSES_WITHIN || is_passed_on,
            GuessesPass,
            result,
            "{failure:?} is shown {age:?} after the last fault"
        );
        Ok(true)
    }

    pub(in crate::oracle) fn has_state(&self, reader: OwnerId) -> bool {
        self.running.contains_key(&reader) && self.actors.with_state.contains(&reader)
    }

    /// The contract has code with state wait until the loss of an owner is final. Any other reader is owed its error at once.
    pub(in crate::oracle) fn when_final_for(
        &self,
        reader: OwnerId,
        read: &Read,
        owner: OwnerId,
        env: &Env,
    ) -> Time {
        let stopped = self.history.stopped.get(&owner.node).filter(|_| read.has_state);
        let Some(&stopped) = stopped else { return Time::default() };
        let verdict = self.history.declared_at(owner.node).filter(|&at| at >= stopped).unwrap_or(env.now());
        let heard = verdict.max(env.troubles.hindered_until(&[Site::Head, Site::Node(reader.node)]));
        let mut calls =
            self.actors.running.iter().filter(|it| it.0 == reader).filter_map(|it| self.call_of(it.1));
        heard
            + match self.history.taken_for_silent_drivers.contains(&owner.node) {
                true if !self.actors.servers.contains(&reader) => DORMANCY,
                true if calls.any(|call| call.task.max_retries != Some(0)) => CALL_AWAITS_FAULT_FOR,
                _ => Duration::ZERO,
            }
    }

    /// When the last fault ended. A crash ends with its verdict, but a driver that died in silence may still be expected back.
    fn healed_at(&self, blamed: NodeId, env: &Env) -> Time {
        let history = &self.history;
        let crashes = history.stopped.iter().map(|(&node, &stopped)| {
            let is_expected = node == blamed && history.taken_for_silent_drivers.contains(&node);
            history.declared_at(node).filter(|&at| at >= stopped && !is_expected).unwrap_or(env.now())
        });
        let returns = history.slots.keys().filter_map(|&node| history.seemed_dead_until(node));
        crashes.chain(returns).fold(env.troubles.end_of(|_| true), Time::max)
    }
}
