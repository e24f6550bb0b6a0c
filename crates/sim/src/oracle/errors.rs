//! When the contract allows a reader to be given each error.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_core::timing::{DISK_OUTAGE_LIMIT, DISK_REST, DORMANCY};
use tenure_core::{Cause, Exit, Failure, NodeId, OwnerId, ResultId, ResultKind, StoreFull, Time};

use super::audit::AFTERMATH;
use super::{Call, Exemption, Fate, Oracle, Read};
use crate::env::Env;
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure, violation};
use crate::{driver_of, is_driver};

/// A reader may give up on an owner that it could not reach for this long, within the window...
const LEAST_SILENCE: Duration = Duration::from_secs(6);
/// ...if the head, too, had trouble within it, and so may not yet be able to give a verdict.
const SILENCE_WINDOW: Duration = Duration::from_secs(10);

/// A provisional loss is withdrawn within this long of the end of the silence.
const GUESS_OUTLASTS_CAUSE: Duration = Duration::from_secs(12);

/// A rebuild does not use up `max_retries`, but is given up in the end.
const REBUILD_RETRIES: u32 = 8;

/// A task under which files change is run again at least this often, whatever its `max_retries`.
const FILE_RETRIES: u32 = 5;

/// It takes this many workers that die as they start for a task to be given up.
const FEWEST_FALSE_STARTS: usize = 12;

impl Oracle {
    pub(super) fn judge(&self, reader: OwnerId, read: &Read, failure: &Failure, env: &mut Env) -> Checked {
        env.coverage.count(name(&failure.cause));
        if !self.results.contains_key(&failure.result) {
            // The owner's own copy of a borrowed input has a name that no process knows. So has a pack.
            let owner = failure.result.owner;
            let damage = |it: ResultId| match failure.result.seq.kind() {
                ResultKind::SpilledLineage => {
                    (it.owner == owner && self.has_lost_its_history(it)).then_some(Exemption::RecipesDamaged)
                }
                _ => self.has_rotted_with(it, owner).then_some(Exemption::OnlyCopyDamaged),
            };
            let mut ancestors = read.results.iter().flat_map(|&result| self.lineage(result));
            let is_allowed = failure.cause == Cause::Corrupt
                && env.exemptions.grant(ancestors.find_map(damage), failure.result);
            ensure!(is_allowed, ErrorsHaveCause, read.results[0], "{failure:?} is of no known result");
            return Ok(());
        }
        if failure.is_provisional && failure.cause == Cause::OwnerLost {
            self.check_withdrawn(reader, read, failure, env)?;
            let is_guess = |&result: &ResultId| match result == failure.result {
                true => self.may_give_up_on_own_driver(reader, result.owner, env),
                false => self.may_pass_on_a_guess(reader, result, failure.result, env),
            };
            if read.results.iter().any(is_guess)
                && env.exemptions.grant(Exemption::GaveUpWithoutHead, (reader, failure.result))
            {
                return Ok(());
            }
        }
        let origin = self.call(failure.result).map_or(failure.result, |call| call.id.first_output());
        let is_origin = |result| self.call(result).map_or(result, |call| call.id.first_output()) == origin;
        let mut verdict = Err(violation!(ErrorsHaveCause, read.results[0], "{failure:?} is no ancestor's"));
        for &result in read.results.iter().filter(|&&result| self.lineage(result).into_iter().any(is_origin))
        {
            verdict = self.judge_one(reader, result, failure, env).map_err(|mut violation| {
                violation.detail += &format!("; {reader:?} read {result:?}, and got {failure:?}");
                violation
            });
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    }

    /// A guess that an owner is lost must not be shown long after that owner, and all who pass the guess on, are back in touch.
    fn check_withdrawn(&self, reader: OwnerId, read: &Read, guess: &Failure, env: &Env) -> Checked {
        if self.history.is_dead(guess.result.owner) || self.history.stopped.contains_key(&guess.node) {
            return Ok(());
        }
        let lineage = read.results.iter().flat_map(|&result| self.lineage(result));
        let mut nodes = FxHashSet::from_iter([reader.node, guess.node, guess.result.owner.node]);
        for call in lineage.filter_map(|result| self.call(result)) {
            nodes.insert(call.id.owner.node);
            nodes.extend(call.runners.borrow().iter());
        }
        let sites: Vec<_> = nodes.iter().map(|&node| Site::Node(node)).chain([Site::Head]).collect();
        let seemed_dead = nodes.iter().filter(|node| !self.history.stopped.contains_key(node));
        let seemed_dead = seemed_dead.filter_map(|&node| self.history.seemed_dead_until(node));
        let in_touch = seemed_dead.fold(env.troubles.hindered_until(&sites), Time::max);
        let (is_recent, age) = (in_touch > env.ago(GUESS_OUTLASTS_CAUSE), env.now() - in_touch);
        ensure!(is_recent, ErrorsHaveCause, read.results[0], "{guess:?} stands {age:?} after its cause");
        Ok(())
    }

    fn judge_one(&self, reader: OwnerId, result: ResultId, failure: &Failure, env: &Env) -> Checked {
        self.check_outlives_lender(result, failure)?;
        let origin = failure.result;
        let was_ready = self.results[&result].handed_out.is_some();
        let call = self.call(origin);
        let fate = call.map(|call| call.fate.get()).unwrap_or_default();
        let grant = |exemption, applies: bool| applies && env.exemptions.grant(exemption, origin);
        let is_allowed = match failure.cause {
            Cause::ActorDied(_) | Cause::ActorUnavailable { .. } => {
                call.is_some_and(|call| self.may_actor_fail(call, failure, env))
            }
            Cause::OwnerLost if origin == result => self.may_be_told_lost(reader, origin, env),
            Cause::OwnerLost => {
                ensure!(!was_ready, ReadsRight, result, "it was ready, and now fails with an input's owner");
                let may_be_final = (!is_driver(origin.owner)
                    && self.history.outlawed_until(origin.owner.node).is_some())
                    || self.is_disowned(origin)
                    || self.history.is_dead(origin.owner)
                    || env.now() - self.results[&origin].announced.unwrap_or_default() >= DORMANCY;
                ensure!(
                    failure.is_provisional || may_be_final,
                    RunsWithOneValue,
                    result,
                    "its input's owner lives"
                );
                grant(Exemption::InputsOwnerLost, self.may_be_lost_to(result, origin, env))
            }
            Cause::Freed => {
                return Err(violation!(NeverFreedWhileHeld, origin, "it is held, and reads as freed"));
            }
            Cause::Raised { .. } => {
                let was_lent = fate.missed.is_some_and(|given| given.owner != origin.owner);
                let had_returned = self.results[&origin].handed_out.is_some();
                ensure!(
                    !(had_returned && was_lent),
                    ReadsRight,
                    origin,
                    "its rebuild missed {:?}",
                    fate.missed
                );
                call.is_some_and(|call| {
                    self.raises(call) > 0
                        && (!call.task.retry_exceptions
                            || self.is_spent(call)
                            || call.attempts.borrow().has_failed_after_passing_failure())
                        || keeps_changing_files(call)
                })
            }
            Cause::WorkerDied { exit: Exit::TimedOut { .. }, .. } => {
                let had_returned = self.results[&origin].handed_out.is_some();
                ensure!(!had_returned, ReadsRight, origin, "its rebuild has timed out");
                fate.timeouts > 0 && call.is_some_and(|call| self.is_spent(call))
            }
            Cause::WorkerDied { exit, .. } => {
                let such_deaths = if exit == Exit::OutOfMemory {
                    fate.memory_deaths
                } else {
                    fate.deaths - fate.memory_deaths
                };
                call.is_some_and(|call| {
                    (such_deaths > 0 && self.is_spent(call))
                        || (exit == Exit::Unknown && self.has_lost_its_lenders(call))
                })
            }
            Cause::NodesCrashed(_) => is_poison(fate),
            Cause::Unschedulable => false,
            Cause::StreamDiffers => call.is_some_and(|call| call.task.verify && self.has_item_differed(call)),
            Cause::NoWorker(_) => {
                grant(Exemption::NoWorkerStarts, call.is_some_and(|call| self.may_have_had_no_worker(call)))
            }
            Cause::Nondeterministic { .. } => {
                call.map_or(Ok(()), |call| self.check_not_doubted(result, origin, call, env))?;
                call.is_some_and(|call| self.has_differed_on_one_platform(call))
            }
            Cause::UnlikePlatform { ref made_on, ref ran_on } => grant(
                Exemption::PlatformGone,
                call.is_some_and(|call| self.has_lost_its_platform(call, made_on, ran_on, env)),
            ),
            Cause::Corrupt => grant(Exemption::OnlyCopyDamaged, self.has_rotted_with(origin, origin.owner)),
            Cause::StoreFull(ref full) => {
                let since = call.map_or(Time::default(), |call| call.submitted);
                return self.no_room(Some(origin), failure.node, full, since, DISK_OUTAGE_LIMIT, env);
            }
            Cause::Cancelled => {
                ensure!(!was_ready, ReadsRight, origin, "it was ready, and now reads as cancelled");
                call.is_some_and(|call| self.may_be_cancelled(call))
            }
            Cause::GivenUp => {
                ensure!(!was_ready, ReadsRight, origin, "it was ready, and now reads as given up");
                grant(
                    Exemption::AncestorGivenUp,
                    call.is_some_and(|call| self.may_have_lost_ancestor(call, env)),
                )
            }
        };
        ensure!(is_allowed, ErrorsHaveCause, origin, "nothing that happened allows the error: {fate:?}");
        if let (Cause::Raised { .. } | Cause::WorkerDied { .. }, Some(call)) = (&failure.cause, call) {
            let untried = self.node_owed_the_last_try(call, failure.node);
            ensure!(untried.is_none(), ErrorsHaveCause, origin, "its last try was not kept for {untried:?}");
        }
        let has_run_badly =
            matches!(failure.cause, Cause::Raised { .. } | Cause::WorkerDied { .. } | Cause::NodesCrashed(_));
        grant(Exemption::RebuildKeepsFailing, has_run_badly && self.results[&origin].handed_out.is_some());
        Ok(())
    }

    /// Whether the task has returned again and again, and each of those workers has died, perhaps with its handles.
    fn has_lost_its_lenders(&self, call: &Call) -> bool {
        let runs = &call.attempts.borrow().runs;
        let is_lost = |worker: OwnerId| self.history.is_dead(worker);
        let has_run_to_the_end = |has_finished| has_finished || call.task.stream.is_some();
        runs.iter().filter(|run| has_run_to_the_end(run.has_finished) && is_lost(run.worker)).count() > 3
    }

    /// A node that was there all along and fits the task, if the task's tries all went to the one on which it failed.
    fn node_owed_the_last_try(&self, call: &Call, last: NodeId) -> Option<NodeId> {
        let (runs, runners) = (&call.attempts.borrow().runs, call.runners.borrow());
        let has_used_retries = call.task.max_retries != Some(0)
            && self.is_spent(call)
            && (call.task.retry_exceptions || self.raises(call) == 0)
            && !call.attempts.borrow().has_failed_after_passing_failure()
            && !keeps_changing_files(call);
        let is_repeat = runs.iter().all(|run| run.has_failed && run.worker.node == last);
        let is_untried = |node: &NodeId| {
            let plan = self.history.plan_of(*node);
            ![last, call.id.owner.node].contains(node)
                && !runners.contains(node)
                && plan.resources.runs_tasks()
                && plan.resources.can_run(&call.task.needs)
                && plan.store_bytes >= self.largest_value(call)
                && !call.fate.get().found_no_room
                && self.history.was_described(*node, call.id.owner.node, call.submitted)
                && !self.history.disturbed_at.contains_key(node)
                && !self.history.stopped.contains_key(node)
                && self.history.declared_at(*node).is_none()
        };
        self.history.plans.keys().copied().filter(|_| has_used_retries && is_repeat).find(is_untried)
    }

    /// `since` is when the room was first wanted, and `limit` how long a disk that is at fault must be waited for.
    pub fn no_room(
        &self,
        result: Option<ResultId>,
        node: NodeId,
        full: &StoreFull,
        since: Time,
        limit: Duration,
        env: &Env,
    ) -> Checked {
        let is_early = full.is_disk_at_fault && env.now() - since < limit;
        let exemption = Exemption::first_of([
            (Exemption::ValueTooLarge, full.size > full.capacity),
            (Exemption::DiskFull, self.may_have_had_no_room(node, since) && !is_early),
        ]);
        let is_allowed = env.exemptions.grant(exemption, (result, node, since));
        ensure!(is_allowed, ErrorsHaveCause, result, "{full:?}, though the disk of {node:?} was not full");
        Ok(())
    }

    /// A `put` has raised because the disk did not give its bytes back.
    pub fn put_failed(&self, result: ResultId, env: &mut Env) -> Checked {
        env.coverage.count("put: not confirmed");
        let failing = Trouble::DiskFailing(result.owner.node);
        let has_failed = env.troubles.end_of(|it| it == failing) > env.ago(2 * DISK_REST);
        ensure!(
            has_failed || self.has_rotted_with(result, result.owner),
            ErrorsHaveCause,
            result,
            "its put fails"
        );
        Ok(())
    }

    /// A node takes its disk to be full for a while after a write has failed.
    pub(super) fn may_have_had_no_room(&self, node: NodeId, since: Time) -> bool {
        self.history.with_full_disks.get(&node).is_some_and(|&at| at + 2 * DISK_REST >= since)
    }

    pub(super) fn may_be_told_lost(&self, reader: OwnerId, result: ResultId, env: &Env) -> bool {
        let owner = result.owner;
        if self.history.is_dead(owner) || self.is_disowned(result) {
            return true;
        }
        // A driver carries on, and its own workers are killed rather than shown the error.
        if owner == driver_of(self.history.life(reader).job.driver()) {
            return false;
        }
        let exemption = Exemption::first_of([
            (Exemption::OwnerSeemedDead, self.may_seem_outlawed(owner, reader, env)),
            (Exemption::OwnerSeemedDead, self.may_seem_suspended(owner, reader, env)),
            (Exemption::GaveUpWithoutHead, self.may_give_up(reader, owner, env)),
        ]);
        env.exemptions.grant(exemption, (reader, result))
    }

    /// Whether the owner has been declared dead or reported as silent, and the reader may not have had the news that
    /// it is back.
    pub(super) fn may_seem_outlawed(&self, owner: OwnerId, reader: OwnerId, env: &Env) -> bool {
        let deaf_until = env.troubles.end_of(|it| it.parts(Site::Node(reader.node), Site::Head));
        let back = self.history.seemed_dead_until(owner.node);
        back.is_some_and(|back| back.max(deaf_until) >= env.ago(SILENCE_WINDOW))
    }

    /// Whether the task of this output may fail for want of the owner of this ancestor. Only another job is
    /// ever told that a living driver is dead.
    fn may_be_lost_to(&self, output: ResultId, ancestor: ResultId, env: &Env) -> bool {
        let (owner, made) = (ancestor.owner, self.results[&ancestor].announced.unwrap_or_default());
        let is_foreign = |result: ResultId| self.history.life(result.owner).job.driver() != owner.node;
        let may_be_told = || !is_driver(owner) || self.lineage(output).into_iter().any(is_foreign);
        let seemed_dead =
            self.history.seemed_dead_until(owner.node).is_some_and(|end| end + AFTERMATH > made);
        let is_of_another_job =
            |result: ResultId| self.history.life(result.owner).job != self.history.life(owner).job;
        // A task that is submitted once the table's node can have heard of its driver's return has no such excuse.
        let driver = self.history.life(owner).job.driver();
        let was_away_for = |result: ResultId| {
            let deaf_until = env.troubles.hindered_until(&[Site::Head, Site::Node(owner.node)]);
            let back = self.history.outlawed_until(driver).unwrap_or_default().max(deaf_until);
            self.history.is_dead(driver_of(driver))
                || self.call(result).is_some_and(|it| it.submitted < back + AFTERMATH)
        };
        let was_suspended = self.was_suspended(owner)
            && self.lineage(output).into_iter().any(|it| is_of_another_job(it) && was_away_for(it));
        self.history.is_dead(owner)
            || self.is_disowned(ancestor)
            || was_suspended
            || seemed_dead && may_be_told()
    }

    pub(super) fn may_give_up(&self, reader: OwnerId, owner: OwnerId, env: &Env) -> bool {
        self.may_have_given_up(reader, owner, env.ago(SILENCE_WINDOW), env)
    }

    pub(super) fn may_give_up_on_own_driver(&self, reader: OwnerId, owner: OwnerId, env: &Env) -> bool {
        owner == driver_of(self.history.life(reader).job.driver())
            && reader != owner
            && (self.may_seem_outlawed(owner, reader, env) || self.may_give_up(reader, owner, env))
    }

    /// Whether a task that the result waits for may have given up on that one's owner with no verdict, either for want of
    /// an input or in its own `get`. The reader is never a driver that is told so of itself, and the result has never been ready.
    fn may_pass_on_a_guess(&self, reader: OwnerId, result: ResultId, lost: ResultId, env: &Env) -> bool {
        let has_given_up = |call: &Rc<Call>| {
            let is_silent_to = |process| {
                self.history.is_dead(lost.owner)
                    || self.history.seemed_dead_until(lost.owner.node) >= Some(call.submitted)
                    || self.may_have_given_up(
                        process,
                        lost.owner,
                        env.ago(env.now() - call.submitted + SILENCE_WINDOW),
                        env,
                    )
            };
            let has_read = |worker| self.holds.ever_on(lost).iter().any(|hold| hold.process == worker);
            call.gave_up_on.borrow().iter().any(|&(it, _)| it == lost)
                || call.inputs.contains(&lost) && is_silent_to(call.id.owner)
                || call
                    .attempts
                    .borrow()
                    .runs
                    .iter()
                    .any(|run| has_read(run.worker) && is_silent_to(run.worker))
        };
        reader != lost.owner
            && self.results[&result].handed_out.is_none()
            && self.lineage(result).into_iter().filter_map(|it| self.call(it)).any(has_given_up)
    }

    fn may_have_given_up(&self, reader: OwnerId, owner: OwnerId, since: Time, env: &Env) -> bool {
        let here = Site::Node(reader.node);
        let apart = |other| env.troubles.total(since, env.now(), |trouble| trouble.parts(here, other));
        // Nobody answers a node that has been declared dead.
        let is_shunned = self.history.outlawed_until(reader.node).is_some_and(|until| until > since);
        // Nor can it ask one whose address it has not been told, or be answered by one that has yet to be admitted.
        let known_from = self.history.introduced(reader.node, owner.node).unwrap_or(env.now());
        // Nor does it say anything before it has been admitted itself, though it may be given tasks.
        let joined_at = |node| self.history.joined_at(node).unwrap_or(env.now());
        let joined = joined_at(owner.node).max(joined_at(reader.node));
        let unknown = known_from.max(joined) - since.max(known_from.min(joined));
        // An answer shows life as of its ping, so the silence may span two pings and their answers.
        let (there, inbound_lag) =
            (Site::Node(owner.node), |site| env.troubles.worst_inbound_lag(site, since));
        let unread = 2 * (inbound_lag(here) + inbound_lag(there));
        let is_silent = is_shunned || unknown + apart(there) + unread >= LEAST_SILENCE;
        is_silent
            && (!(apart(Site::Head) + inbound_lag(Site::Head)).is_zero()
                || env.troubles.minority_until() > since)
    }

    /// An exception does not count if its worker had been told of a loss that has not come about.
    pub(super) fn raises(&self, call: &Call) -> u32 {
        let is_wrong =
            |&owner: &OwnerId| owner == driver_of(call.job.driver()) || !self.history.has_looked_dead(owner);
        let is_false = |told: &&Vec<OwnerId>| told.iter().any(is_wrong);
        call.fate.get().raises - call.raised_after_being_told.borrow().iter().filter(is_false).count() as u32
    }

    /// Only its own worker's deaths use up a task's retries, and its exceptions if it asks for that.
    pub(super) fn is_spent(&self, call: &Call) -> bool {
        let fate = call.fate.get();
        let raises = if call.task.retry_exceptions { self.raises(call) } else { 0 };
        let least =
            if self.results[&call.id.first_output()].handed_out.is_some() { REBUILD_RETRIES } else { 0 };
        call.task.max_retries.is_some_and(|most| fate.deaths + fate.timeouts + raises > most.max(least))
    }

    pub(super) fn may_have_had_no_worker(&self, call: &Call) -> bool {
        self.history.false_starts(call.job, call.submitted).count() >= FEWEST_FALSE_STARTS
    }

    /// Whether the recipe of something that its task was given was in a pack that has been found damaged.
    fn has_lost_its_history(&self, result: ResultId) -> bool {
        let given = self.call(result).into_iter().flat_map(|call| call.inputs.iter().chain(&call.carried));
        given
            .filter(|it| it.owner == result.owner)
            .filter_map(|&it| self.call(it))
            .any(|it| self.packs.is_lost(it.id))
    }

    /// Only an owner's node has copies that nothing can replace: of its results, and of their borrowed inputs.
    fn has_rotted_with(&self, result: ResultId, owner: OwnerId) -> bool {
        self.results[&result].rotten_on.contains(&owner.node)
    }

    pub(super) fn has_differed(&self, call: &Call) -> bool {
        let values = &self.results[&call.id.first_output()].values;
        values.iter().any(|value| value.digest != values[0].digest) || self.has_item_differed(call)
    }

    pub(super) fn may_be_cancelled(&self, call: &Call) -> bool {
        self.cancellations(call).next().is_some()
    }

    pub(super) fn may_be_cancelled_by_force(&self, call: &Call) -> bool {
        self.cancellations(call).any(|fate| fate.cancelled_by_force)
    }

    /// The fates of the task and of those that called it, where a cancellation reaches from there to the
    /// task.
    fn cancellations(&self, call: &Call) -> impl Iterator<Item = Fate> {
        let parent = |call: &Call| self.call_of(call.parent?);
        let ancestors = std::iter::successors(parent(call), move |call| parent(call)).map(|it| it.fate.get());
        let own = Some(call.fate.get()).filter(|fate| fate.cancelled);
        own.into_iter().chain(ancestors.filter(|fate| fate.cancelled_recursively))
    }

    /// The result, all whose values it is made from, and the actors that those were asked of.
    pub(super) fn lineage(&self, result: ResultId) -> Vec<ResultId> {
        let (mut lineage, mut seen, mut next) = (vec![result], FxHashSet::default(), 0);
        while let Some(&result) = lineage.get(next) {
            let actor = self.call(result).and_then(|call| call.actor()).map(|actor| actor.first_output());
            let inputs = self.call(result).into_iter().flat_map(|call| &call.inputs).copied();
            lineage.extend(
                inputs.chain(actor).chain(self.with_originals(result).nth(1)).filter(|&it| seen.insert(it)),
            );
            next += 1;
        }
        lineage
    }

    /// Promise 5, at the end: a task has run unless it was cancelled, its owner died or an input failed.
    pub fn check_all_ran(&self, env: &Env) -> Checked {
        for call in self.calls.iter().filter(|call| call.runs.get() == 0) {
            let exemption = Exemption::first_of([
                (Exemption::OriginalStandsIn, call.id.first_output().seq.is_twin()),
                (Exemption::ItsActorEnded, self.may_await_dead_actor(call)),
            ])
            .or_else(|| {
                let mut lineage = self.lineage(call.id.first_output()).into_iter();
                lineage.find_map(|result| self.why_never_ran(call, result, env))
            });
            ensure!(
                env.exemptions.grant(exemption, call.id),
                RunsWithOneValue,
                call.id.first_output(),
                "it never ran"
            );
        }
        Ok(())
    }

    /// How this result, which is the task's own or an ancestor of it, may have kept the task from running.
    fn why_never_ran(&self, task: &Call, result: ResultId, env: &Env) -> Option<Exemption> {
        let (entry, owner) = (&self.results[&result], task.id.owner);
        let is_lost = if result.owner == owner && !is_driver(owner) {
            self.history.is_lost(owner)
                || self.is_disowned(result)
                || self.history.life(owner).is_inherited && entry.announced.is_none()
        } else {
            // A driver that was only reported as silent costs no task.
            let has_had_verdict = self.history.declared_at(result.owner.node).is_some();
            self.may_be_lost_to(task.id.first_output(), result, env)
                && (has_had_verdict || self.history.is_dead(result.owner))
        };
        // These nodes may have had to store it, to run a task or to keep a value, with no message to show for
        // it.
        let hosts: Vec<_> = self.lineage(task.id.first_output()).iter().map(|it| it.owner).collect();
        let is_too_large =
            |host: &OwnerId| entry.values.iter().any(|it| it.size > self.history.store_bytes[&host.node]);
        let is_maker = |condition: &dyn Fn(&Call) -> bool| entry.call.as_deref().is_some_and(condition);
        let has_failed = |call: &Call| {
            self.raises(call) > 0
                && (!call.task.retry_exceptions || call.attempts.borrow().has_failed_after_passing_failure())
                || self.is_spent(call)
                || self.has_lost_its_lenders(call)
                || self.has_differed(call)
                || is_poison(call.fate.get())
                || keeps_changing_files(call)
        };
        let was_turned_away = is_maker(&|call| call.fate.get().found_no_room);
        let was_disk_full = |call: &Call| {
            let was_full = |&node: &NodeId| self.may_have_had_no_room(node, call.submitted);
            was_full(&result.owner.node) || was_turned_away && call.runners.borrow().iter().any(was_full)
        };
        Exemption::first_of([
            (
                if result.owner == owner { Exemption::SubmitterDied } else { Exemption::InputsOwnerLost },
                is_lost,
            ),
            (Exemption::Cancelled, is_maker(&|call| self.may_be_cancelled(call))),
            (Exemption::AncestorGivenUp, is_maker(&|call| self.may_have_lost_ancestor(call, env))),
            (Exemption::InputFailed, is_maker(&has_failed)),
            (Exemption::OnlyCopyDamaged, hosts.iter().any(|&host| self.has_rotted_with(result, host))),
            (Exemption::RecipesDamaged, self.has_lost_its_history(result)),
            (Exemption::DiskFull, is_maker(&was_disk_full)),
            (Exemption::ValueTooLarge, was_turned_away || hosts.iter().any(is_too_large)),
            (Exemption::NoWorkerStarts, is_maker(&|call| self.may_have_had_no_worker(call))),
        ])
    }
}

/// Other faults may have taken some of a poison task's nodes before it could, but not those that it had to itself.
fn is_poison(fate: Fate) -> bool {
    fate.nodes_downed >= 2
}

fn keeps_changing_files(call: &Call) -> bool {
    call.task.max_retries.is_some_and(|most| call.fate.get().file_changes > most.max(FILE_RETRIES))
}

fn name(cause: &Cause) -> &'static str {
    match cause {
        Cause::Raised { .. } => "error: raised",
        Cause::OwnerLost => "error: owner lost",
        Cause::Freed => "error: freed",
        Cause::Nondeterministic { .. } => "error: nondeterministic",
        Cause::UnlikePlatform { .. } => "error: unlike platform",
        Cause::Corrupt => "error: corrupt",
        Cause::WorkerDied { exit: Exit::OutOfMemory, .. } => "error: worker died for memory",
        Cause::WorkerDied { exit: Exit::TimedOut { .. }, .. } => "error: timed out",
        Cause::WorkerDied { .. } => "error: worker died",
        Cause::NodesCrashed(_) => "error: nodes crashed",
        Cause::StreamDiffers => "error: stream differs",
        Cause::Unschedulable => "error: unschedulable",
        Cause::NoWorker(_) => "error: no worker",
        Cause::StoreFull(_) => "error: store full",
        Cause::Cancelled => "error: cancelled",
        Cause::GivenUp => "error: given up",
        Cause::ActorDied(_) | Cause::ActorUnavailable { .. } => "error: of an actor",
    }
}
