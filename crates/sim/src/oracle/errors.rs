//! When the contract allows a reader to be given each error.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_core::{Cause, Failure, OwnerId, ResultId, StoreFull};

use super::{Call, Oracle, Read};
use crate::env::Env;
use crate::troubles::Site;
use crate::violation::{Checked, ensure, violation};
use crate::{driver_of, is_driver};

/// How long after a driver, the head and an owner can all talk again the driver may still give the owner up.
const GIVE_UP_GRACE: Duration = Duration::from_secs(2);

impl Oracle {
    pub(super) fn judge(&self, reader: OwnerId, read: &Read, failure: &Failure, env: &mut Env) -> Checked {
        env.coverage.count(name(&failure.cause));
        let origin = self.call(failure.result).map_or(failure.result, |call| call.id);
        let is_origin = |result| self.call(result).map_or(result, |call| call.id) == origin;
        let mut verdict = Err(violation!(ErrorsHaveCause, read.results[0], "{failure:?} is no ancestor's"));
        for &result in read.results.iter().filter(|&&result| self.lineage(result).into_iter().any(is_origin))
        {
            verdict = self.judge_one(reader, result, read, failure, env).map_err(|mut violation| {
                violation.detail += &format!("; {reader:?} read {result:?}, and got {failure:?}");
                violation
            });
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    }

    fn judge_one(
        &self,
        reader: OwnerId,
        result: ResultId,
        read: &Read,
        failure: &Failure,
        env: &Env,
    ) -> Checked {
        let origin = failure.result;
        let was_ready = self.results[&result].handed_out.is_some();
        let call = self.call(origin);
        let fate = call.map(|call| call.fate.get()).unwrap_or_default();
        let is_allowed = match failure.cause {
            Cause::OwnerLost if origin.owner == result.owner => {
                self.may_be_told_lost(reader, origin.owner, read, env)
            }
            Cause::OwnerLost => {
                ensure!(!was_ready, ReadsRight, result, "it was ready, and now fails with an input's owner");
                self.history.has_looked_dead(origin.owner)
                    || self.history.has_been_shaken && self.was_given_up(origin, env)
            }
            Cause::Freed => {
                return Err(violation!(NeverFreedWhileHeld, origin, "it is held, and reads as freed"));
            }
            Cause::Raised(_) => {
                let was_lent = fate.missed.is_some_and(|given| given.owner != origin.owner);
                let had_returned = self.results[&origin].handed_out.is_some();
                ensure!(
                    !(had_returned && was_lent),
                    ReadsRight,
                    origin,
                    "its rebuild missed {:?}",
                    fate.missed
                );
                fate.raises > 0 && call.is_some_and(|call| !call.task.retry_exceptions || self.is_spent(call))
            }
            Cause::WorkerDied { .. } => call.is_some_and(|call| self.is_spent(call)),
            Cause::Nondeterministic => call.is_some_and(|call| self.has_differed(call)),
            Cause::Corrupt => self.results[&origin].has_rotted,
            Cause::StoreFull(ref full) => return self.no_room(Some(origin), full),
            Cause::Cancelled => {
                ensure!(!was_ready, ReadsRight, origin, "it was ready, and now reads as cancelled");
                call.is_some_and(|call| self.may_be_cancelled(call, &mut FxHashSet::default()))
            }
        };
        ensure!(is_allowed, ErrorsHaveCause, origin, "nothing that happened allows the error: {fate:?}");
        Ok(())
    }

    pub fn no_room(&self, result: Option<ResultId>, full: &StoreFull) -> Checked {
        let is_allowed = full.size > full.capacity || self.history.a_disk_was_full;
        ensure!(is_allowed, ErrorsHaveCause, result, "{full:?}, though no disk was ever full");
        Ok(())
    }

    fn may_be_told_lost(&self, reader: OwnerId, owner: OwnerId, read: &Read, env: &Env) -> bool {
        if self.history.is_dead(owner) {
            return true;
        }
        // A driver carries on, and its own workers are killed rather than shown the error.
        if owner == driver_of(self.history.life(reader).job) {
            return false;
        }
        let (here, there) = (Site::Node(reader.node), Site::Node(owner.node));
        let was_apart = |other| env.troubles.parted_until(here, other) + GIVE_UP_GRACE > read.asked;
        self.history.has_looked_dead(owner) || is_driver(reader) && was_apart(there) && was_apart(Site::Head)
    }

    /// Whether a driver with no head to ask may at some time have given up on the result's owner.
    fn was_given_up(&self, result: ResultId, env: &Env) -> bool {
        let was_ever_apart = |one, other| env.troubles.parted_until(one, other).micros > 0;
        self.history.drivers().map(Site::Node).any(|driver| {
            was_ever_apart(driver, Site::Node(result.owner.node)) && was_ever_apart(driver, Site::Head)
        })
    }

    /// Only its own worker's deaths use up a task's retries, and its exceptions if it asks for that.
    fn is_spent(&self, call: &Call) -> bool {
        let fate = call.fate.get();
        let raises = if call.task.retry_exceptions { fate.raises } else { 0 };
        call.task.max_retries.is_some_and(|most| fate.deaths + raises + self.history.failed_spawns > most)
    }

    fn has_differed(&self, call: &Call) -> bool {
        let values = &self.results[&call.id].values;
        values.iter().any(|value| value.digest != values[0].digest || call.fate.get().raises > 0)
    }

    fn may_be_cancelled(&self, call: &Call, seen: &mut FxHashSet<OwnerId>) -> bool {
        call.fate.get().cancelled || self.may_have_cancelled_parent(call, seen)
    }

    fn may_have_cancelled_parent(&self, call: &Call, seen: &mut FxHashSet<OwnerId>) -> bool {
        let owner = call.id.owner;
        let mut parents = self.history.life(owner).ran.iter().filter_map(|&task| self.call(task));
        seen.insert(owner)
            && parents.any(|parent| {
                parent.fate.get().cancelled_recursively
                    || self.history.has_looked_dead(parent.id.owner)
                    || self.may_have_cancelled_parent(parent, seen)
            })
    }

    /// The result, and all whose values it is made from.
    fn lineage(&self, result: ResultId) -> Vec<ResultId> {
        let (mut lineage, mut seen, mut next) = (vec![result], FxHashSet::default(), 0);
        while let Some(&result) = lineage.get(next) {
            lineage.extend(
                self.call(result).iter().flat_map(|call| &call.inputs).filter(|&&it| seen.insert(it)),
            );
            next += 1;
        }
        lineage
    }

    /// Promise 5, at the end: a task has run unless it was cancelled, its owner died or an input failed.
    pub fn check_all_ran(&self, env: &Env) -> Checked {
        for call in
            self.results.values().filter_map(|entry| entry.call.as_ref()).filter(|it| it.runs.get() == 0)
        {
            let is_excused = self.history.a_disk_was_full
                || self
                    .lineage(call.id)
                    .into_iter()
                    .any(|result| self.may_have_failed(result, call.id.owner, env));
            ensure!(is_excused, RunsWithOneValue, call.id, "it never ran");
        }
        Ok(())
    }

    fn may_have_failed(&self, result: ResultId, user: OwnerId, env: &Env) -> bool {
        let entry = &self.results[&result];
        let is_lost = if result.owner == user {
            self.history.is_lost(user)
        } else {
            self.history.is_lost(result.owner)
                || self.history.has_looked_dead(result.owner) && is_driver(result.owner)
                || self.was_given_up(result, env)
        };
        is_lost
            || entry.has_rotted
            || entry.values.iter().any(|value| value.size > self.history.smallest_store)
            || entry.call.as_ref().is_some_and(|call| {
                let fate = call.fate.get();
                fate.raises > 0
                    || fate.found_no_room
                    || self.is_spent(call)
                    || self.has_differed(call)
                    || self.may_be_cancelled(call, &mut FxHashSet::default())
            })
    }
}

fn name(cause: &Cause) -> &'static str {
    match cause {
        Cause::Raised(_) => "error: raised",
        Cause::OwnerLost => "error: owner lost",
        Cause::Freed => "error: freed",
        Cause::Nondeterministic => "error: nondeterministic",
        Cause::Corrupt => "error: corrupt",
        Cause::WorkerDied { .. } => "error: worker died",
        Cause::StoreFull(_) => "error: store full",
        Cause::Cancelled => "error: cancelled",
    }
}
