//! Exceptions that are values. One must be readable, and may be kept, while a result that failed with it is held.

use tenure_core::timing::DISK_OUTAGE_LIMIT;
use tenure_core::{Cause, Failure, Got, OwnerId, ResultId, TaskId, Time};

use super::Oracle;
use crate::env::Env;
use crate::violation::{Checked, ensure};

impl Oracle {
    /// The exceptions that a result may have failed with: its own task's, and its ancestors'. One whose value
    /// has been seen has none, since a rebuild's failure has only a summary.
    pub(super) fn exceptions_behind(&self, result: ResultId) -> impl Iterator<Item = ResultId> {
        let was_seen = self.results.get(&result).is_some_and(|entry| entry.handed_out.is_some());
        let lineage = if was_seen { Vec::new() } else { self.lineage(result) };
        let calls = lineage.into_iter().filter_map(|result| self.call(result));
        calls.map(|call| call.id.exception()).filter(|exception| self.results.contains_key(exception))
    }

    /// A failure that has passed to another owner may name that owner's copy of the exception.
    pub fn shown_exception(&mut self, exception: ResultId, failure: &Failure) {
        let original = TaskId::of_first_output(failure.result).exception();
        if exception != original {
            self.results.entry(exception).or_default().stands_for = Some(original);
        }
    }

    pub fn original_of(&self, result: ResultId) -> ResultId {
        self.results.get(&result).and_then(|it| it.stands_for).unwrap_or(result)
    }

    /// The reader of a failed result could not get its exception, and has only the summary.
    pub fn missed_exception(&self, reader: OwnerId, exception: ResultId, got: &Got, env: &Env) -> Checked {
        let Got::Failed(failure) = got else { return Ok(()) };
        let is_allowed = match failure.cause {
            Cause::Corrupt => {
                self.results[&self.original_of(exception)].rotten_on.contains(&exception.owner.node)
            }
            Cause::StoreFull(ref full) => {
                return self.no_room(
                    Some(exception),
                    failure.node,
                    full,
                    Time::default(),
                    DISK_OUTAGE_LIMIT,
                    env,
                );
            }
            Cause::OwnerLost => {
                self.may_be_told_lost(reader, exception, env)
                    || failure.is_provisional && self.may_give_up_on_own_driver(reader, exception.owner, env)
            }
            // The owner of the failed result, or of one that the failure came through, has stopped holding it.
            _ => {
                self.results.keys().any(|&result| {
                    self.history.has_looked_dead(result.owner)
                        && self.exceptions_behind(result).any(|it| it == self.original_of(exception))
                }) || self.history.has_looked_dead(reader)
            }
        };
        ensure!(is_allowed, NeverFreedWhileHeld, exception, "{reader:?} asks for it, and gets {failure:?}");
        Ok(())
    }
}
