//! An attempt that cannot count changes nothing, and is shown no error that comes only of that.

use std::rc::Rc;
use std::time::Duration;

use tenure_core::timing::SUSPECT_AFTER;
use tenure_core::{Cause, Failure, OwnerId, ResultId, Time};

use super::overlaps::{Link, latest_on, run_of};
use super::{Call, Oracle, Value};
use crate::env::Env;
use crate::plan::Nature;
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};

/// At each level of nesting, a lease may be this old and still let an attempt publish.
const NEWS_TAKES: Duration = SUSPECT_AFTER.saturating_add(Duration::from_millis(100));

impl Oracle {
    /// Whether a run that had been shown a failure that may pass has submitted the task, or one of its ancestors.
    fn may_have_been_given_fallback(&self, call: &Call) -> bool {
        let submitted = std::iter::once(call).chain(self.ancestors(call)).map(|it| it.submitted);
        let was_misled = |(link, at): (Link, Time)| run_of(link).misled_at.is_some_and(|misled| misled <= at);
        self.ancestor_runs(call).zip(submitted).any(was_misled)
    }

    /// Whether what the worker's task does now may come of a failure that may pass.
    pub fn may_hold_fallback(&self, worker: OwnerId) -> bool {
        let Some(call) = self.running.get(&worker).and_then(|&task| self.call_of(task)) else { return false };
        let Some(link) = latest_on(call, worker) else { return false };
        !self.has_state(worker)
            && (run_of(link).misled_at.is_some() || self.may_have_been_given_fallback(call))
    }

    /// An actor has begun the call.
    pub(super) fn check_call_has_no_fallback(&self, call: &Call) -> Checked {
        let is_clean = !self.may_have_been_given_fallback(call);
        ensure!(is_clean, LosersChangeNothing, call.id.first_output(), "a misled attempt has made this call");
        Ok(())
    }

    /// The worker's node has let its task publish a file.
    pub fn published(&self, worker: OwnerId, env: &mut Env) -> Checked {
        env.coverage.count("file: published");
        let Some(call) = self.running.get(&worker).and_then(|&task| self.call_of(task)) else {
            return Ok(());
        };
        let result = call.id.first_output();
        ensure!(
            !self.may_hold_fallback(worker),
            LosersChangeNothing,
            result,
            "{worker:?} publishes a fallback"
        );
        // A pause can fall between the answer and the rename.
        let resumed = env.troubles.end_of(|it| it == Trouble::Paused(Site::Node(worker.node)));
        let line = latest_on(call, worker).into_iter().chain(self.ancestor_runs(call));
        for (levels, link) in (1..).zip(line) {
            let (run, since) = (run_of(link), env.ago(NEWS_TAKES * levels));
            let was_read = link.0.first_read.get().is_some_and(|read| run.began < read && read < since);
            let has_lost = run.is_confined
                && !run.has_outlasted_rivals
                && was_read
                && !run.was_heard
                && link.0.runs_when_read.get() > Some(1);
            ensure!(
                !has_lost || resumed > since || link.0.task.stream.is_some(),
                LosersChangeNothing,
                link.0.id.first_output(),
                "it has long been read, and {worker:?} publishes a file for a run that has lost"
            );
        }
        Ok(())
    }

    /// A run is killed along with its children, and must not see their end first.
    pub(super) fn check_outlives_given_up(&self, reader: OwnerId, failure: &Failure) -> Checked {
        let reading = self.running.get(&reader).and_then(|&task| latest_on(self.call_of(task)?, reader));
        let submitter = self.call(failure.result).and_then(|call| self.ancestor_runs(call).next());
        let is_own = reading.zip(submitter).is_some_and(|(one, two)| (one.0.id, one.1) == (two.0.id, two.1));
        ensure!(
            failure.cause != Cause::GivenUp || !is_own,
            LosersChangeNothing,
            failure.result,
            "{reader:?} is shown that its own child was given up"
        );
        Ok(())
    }

    /// A task begins with this value, and may act on it. So if another run could give another, this one must stand.
    pub fn given_as_input(&mut self, input: ResultId, value: &Rc<Value>, env: &Env) -> Checked {
        let may_differ = self.call(input).is_some_and(|call| call.task.nature == Nature::Kept);
        if may_differ { self.hand_out(input, value, env) } else { Ok(()) }
    }

    /// The worker's task has been given this value. Word that its maker has used an actor came first.
    pub fn note_state_of_child(&mut self, worker: OwnerId, result: ResultId) {
        let is_child = |call: &&Call| {
            let parent = self.ancestor_runs(call).next().map(run_of);
            parent.is_some_and(|run| run.worker == worker && run.ended.is_none())
        };
        let child = self.call(result).map(|call| &**call).filter(is_child).map(|call| call.id);
        if child.is_some_and(|it| self.has_used_actors(it)) {
            self.note_state(worker);
        }
    }
}
