//! A `wait` returns only what has ended, and fails only on a provisional error that it has waited long for.

use std::sync::Arc;

use std::rc::Rc;

use tenure_core::timing::PRESUME_LOST_AFTER;
use tenure_core::{Failure, Got, OwnerId, RequestId, ResultId, Time};

use super::{Call, Oracle};
use crate::env::Env;
use crate::violation::{Checked, ensure};

impl Oracle {
    /// A `wait` has returned the result. If its task has not run, it must have failed for good, or its owner seem lost.
    pub fn was_ready(&self, result: ResultId, reader: OwnerId, env: &Env) {
        let owner = result.owner;
        let has_lost_owner = self.history.has_looked_dead(owner)
            || self.was_suspended(owner)
            || self.may_seem_outlawed(owner, reader, env)
            || self.may_seem_suspended(owner, reader, env)
            || self.may_give_up(reader, owner, env);
        if let Some(call) = self.running.get(&reader).and_then(|&it| self.call_of(it))
            && let Some(run) = call.attempts.borrow_mut().last_run_on(reader)
        {
            run.has_waited_for_lost_owner |= has_lost_owner;
        }
        // A twin is ready once its original has ended, and its own first run may be a rebuild.
        let has_ended =
            |it: &Rc<Call>| it.attempts.borrow().runs.iter().any(|run| run.has_finished || run.has_failed);
        if self.with_originals(result).skip(1).filter_map(|it| self.call(it)).any(has_ended) {
            return;
        }
        let Some(call) = self.call(result).filter(|call| call.runs.get() == 0 && !has_lost_owner) else {
            return;
        };
        // An attempt that is on its way may start though its task has been cancelled.
        if !self.may_be_cancelled(call) && !self.may_have_lost_ancestor(call, env) {
            self.update(call.id, |fate| fate.waited_for_by = Some(reader));
        }
    }

    /// The task has just started.
    pub fn check_not_waited_for(&self, call: &Call) -> Checked {
        let reader = call.fate.get().waited_for_by;
        ensure!(
            reader.is_none(),
            ReadsRight,
            call.id.first_output(),
            "it runs after a wait of {reader:?} returned it"
        );
        Ok(())
    }

    /// Judges the error with which a `wait` has ended, as that of a `get` of the same results.
    pub fn wait_failed(
        &mut self,
        reader: OwnerId,
        request: RequestId,
        results: Vec<ResultId>,
        asked: Time,
        failure: &Arc<Failure>,
        env: &mut Env,
    ) -> Checked {
        env.coverage.count("wait: failed");
        let waited = env.now() - asked;
        let is_due = failure.is_provisional && waited >= PRESUME_LOST_AFTER;
        ensure!(is_due, ErrorsHaveCause, results[0], "a wait fails after {waited:?} with {failure:?}");
        self.asked(reader, request, results, env);
        self.answered(reader, request, &Got::Failed(failure.clone()), env).map(drop)
    }
}
