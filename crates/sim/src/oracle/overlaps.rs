//! No two ordinary attempts of a task run at once, nor do the descendants of two.
//!
//! This goes only by what the fake workers have run. It also says what may rightly have been killed, cancelled or kept
//! waiting in order to keep that rule.

use std::time::Duration;

use tenure_core::timing::{LEASE, SUSPECT_AFTER};
use tenure_core::{NodeId, OwnerId};

use super::attempts::Run;
use super::{Call, Exemption, Oracle};
use crate::env::Env;
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

/// One run of a task, by its number.
pub(super) type Link<'a> = (&'a Call, usize);

pub(super) fn run_of((call, number): Link) -> Run {
    call.attempts.borrow().runs[number]
}

/// Whether another run's outcome has reached the owner.
fn may_have_lost((call, number): Link) -> bool {
    call.attempts.borrow().runs.iter().enumerate().any(|(other, run)| other != number && run.was_heard)
}

/// Whether another run's value reached the owner while this run was out, and was read.
fn was_beaten((call, number): Link) -> bool {
    let (own, read) = (run_of((call, number)), call.first_read.get());
    call.task.stream.is_none() && read.is_some_and(|read| own.began < read && read < own.heard_at)
}

/// Whether another run's value has reached the owner since this run was sent, and this run's has not come first.
fn was_beaten_so_far((call, number): Link) -> bool {
    let (runs, own) = (&call.attempts.borrow().runs, run_of((call, number)));
    let has_won = |run: &Run| run.was_heard && !run.has_failed && run.heard_at >= own.sent;
    runs.iter().any(|run| has_won(run) && (!own.was_heard || run.heard_at < own.heard_at))
}

/// Whether it was sent after another run had returned, and no outcome has come since. What was read is then the old value.
fn is_unbeaten_rebuild((call, number): Link) -> bool {
    let runs = &call.attempts.borrow().runs;
    let mut heard = runs.iter().filter(|run| run.was_heard);
    heard.clone().any(|run| !run.has_failed) && heard.all(|run| run.heard_at < runs[number].sent)
}

/// Whether the run has been shown a failure that may pass, or a `wait` of its has returned a handle whose owner seemed lost.
fn may_be_misled(link: Link) -> bool {
    run_of(link).misled_at.is_some() || run_of(link).has_waited_for_lost_owner
}

pub(super) fn latest_on(call: &Call, worker: OwnerId) -> Option<Link<'_>> {
    Some((call, call.attempts.borrow().runs.iter().rposition(|run| run.worker == worker)?))
}

impl Oracle {
    /// The run that submitted the task, and so on.
    pub(super) fn ancestor_runs<'a>(&'a self, call: &'a Call) -> impl Iterator<Item = Link<'a>> + Clone {
        let parent = |call: &Call| Some((&**self.call_of(call.parent?)?, call.parents_run));
        std::iter::successors(parent(call), move |&(call, _)| parent(call))
    }

    /// The worker has just started the task.
    pub fn check_runs_alone<'a>(&'a self, call: &'a Call, worker: OwnerId, env: &Env) -> Checked {
        let line = |call: &'a Call, worker| {
            let ancestors = self.ancestor_runs(call).filter(|_| !self.is_shared_actor(call.id));
            Vec::from_iter(latest_on(call, worker).into_iter().chain(ancestors))
        };
        let ours = line(call, worker);
        if ours.iter().all(|(call, _)| call.runs.get() == 1) || run_of(ours[0]).is_confined {
            return Ok(());
        }
        for &(ancestor, number) in &ours[1..] {
            let (run, was_read) =
                (run_of((ancestor, number)), ancestor.runs_when_read.get() > Some(number as u32));
            let has_lost = run.is_confined && !run.has_outlasted_rivals && was_read && !run.was_heard;
            ensure!(
                !has_lost || is_unbeaten_rebuild((ancestor, number)),
                OneAttemptAtATime,
                ancestor.id.first_output(),
                "it has been read, and {worker:?} starts {:?} for a confined run that has lost",
                call.id
            );
        }
        for (&other, &task) in self.running.iter().filter(|(other, _)| **other != worker) {
            let theirs = line(self.call_of(task).expect("it is running"), other);
            let mut pairs = ours.iter().rev().zip(theirs.iter().rev()).enumerate();
            let Some((depth, (one, two))) = pairs.find(|(_, (a, b))| (a.0.id, a.1) != (b.0.id, b.1)) else {
                continue;
            };
            if one.0.id != two.0.id || run_of(theirs[0]).is_confined {
                continue;
            }
            let earlier = if one.1 < two.1 { &ours } else { &theirs };
            let is_left = self.is_left_running(&earlier[..earlier.len() - depth]);
            ensure!(
                env.exemptions.grant(is_left.then_some(Exemption::ChildLeftRunning), call.id),
                OneAttemptAtATime,
                one.0.id.first_output(),
                "{worker:?} starts {:?} for run {}, while {other:?} is running {task:?} for run {}",
                call.id,
                one.1,
                two.1
            );
        }
        Ok(())
    }

    /// Whether the first of these runs is no longer the last one's to stop. Each is a child of the next.
    fn is_left_running(&self, line: &[Link]) -> bool {
        let has_counted = |&link: &Link| run_of(link).was_heard && !was_beaten(link);
        // Somebody else has read its result.
        let is_rebuild = |&(call, number): &Link| (0..number).any(|it| has_counted(&(call, it)));
        let Some((top, below)) = line.split_last().filter(|(_, below)| !below.is_empty()) else {
            return false;
        };
        has_counted(top) || below.iter().any(is_rebuild)
    }

    /// The nodes on which the task's lease depends, besides its runner.
    fn lessors(&self, call: &Call) -> Vec<NodeId> {
        std::iter::once(call).chain(self.ancestors(call)).map(|it| it.id.owner.node).collect()
    }

    /// Whether the runner may have gone without a lease for the task, for as long as one lasts.
    pub(super) fn may_have_lost_lease(&self, call: &Call, runner: NodeId, env: &Env) -> bool {
        let lessors = self.lessors(call);
        let least = LEASE.saturating_sub(2 * SUSPECT_AFTER * lessors.len() as u32);
        let dead_for = lessors.iter().filter_map(|it| Some(env.now() - *self.history.stopped.get(it)?)).max();
        let path: Vec<_> = lessors.iter().copied().chain([runner]).map(Site::Node).collect();
        // A child's lease may lag from the start, by up to its whole length.
        let sent = call.attempts.borrow().sent.iter().find(|sent| sent.to == runner).map(|sent| sent.at);
        let since = env.ago(env.now() - sent.unwrap_or(call.submitted) + LEASE);
        lessors.iter().any(|&it| self.history.declared_at(it).is_some())
            || dead_for.unwrap_or_default() + env.troubles.worst_delay(&path, since, env.now()) >= least
    }

    /// Whether an attempt of the task on this worker may have been given up, so that the task or an ancestor can run again.
    pub(super) fn may_be_given_up(&self, call: &Call, worker: OwnerId, env: &Env) -> bool {
        let cannot_count = |link| may_be_misled(link) || was_beaten_so_far(link);
        self.may_be_void(call, worker)
            || latest_on(call, worker).is_some_and(cannot_count)
            || self.may_have_lost_ancestor(call, env)
    }

    /// A follower's attempt does not count if its leader's does not.
    fn may_be_void(&self, call: &Call, worker: OwnerId) -> bool {
        let has_led = |leader: &std::rc::Rc<Call>| {
            leader.id.owner == call.id.owner
                && leader.attempts.borrow().runs.iter().any(|run| run.worker.node == worker.node)
        };
        let may_follow = call.inputs.iter().filter_map(|&input| self.call(input)).any(has_led);
        self.history.life(worker).is_confined || (may_follow && self.history.has_had_mishap)
    }

    pub(super) fn may_have_lost_ancestor(&self, call: &Call, env: &Env) -> bool {
        self.ancestor_runs(call).any(|(ancestor, number)| {
            let (run, owner) = (run_of((ancestor, number)), ancestor.id.owner);
            let is_stopped =
                !run.has_finished && (run.ended.is_some() || self.history.life(run.worker).is_inherited);
            // Its outputs or its exception may have been lost before its owner had them. Only its node sees a small one find no room.
            let may_be_lost = self.history.has_had_mishap
                || self.history.disk_was_full(
                    run.worker.node,
                    env.ago(env.now() - run.began + tenure_core::timing::DISK_REST),
                );
            let may_be_discarded = run.has_finished && may_be_lost && !self.has_counted(ancestor, number);
            is_stopped
                || may_be_misled((ancestor, number))
                || was_beaten_so_far((ancestor, number))
                || run.is_confined
                    && (!self.has_counted(ancestor, number) || may_have_lost((ancestor, number)))
                || may_be_discarded
                || self.history.is_dead(owner) && !self.has_counted(ancestor, number)
                || !run.has_finished && self.may_have_lost_lease(ancestor, run.worker.node, env)
        })
    }

    /// Whether this run was the last to begin before the task's result was read, and what was read was made on its node.
    fn has_counted(&self, call: &Call, number: usize) -> bool {
        let node = run_of((call, number)).worker.node;
        let is_from_elsewhere = |output| {
            let entry = &self.results[&output];
            entry.handed_out.is_some_and(|digest| !entry.makers.contains(&(node, digest)))
        };
        call.runs_when_read.get() == Some(number as u32 + 1)
            && (call.task.stream.is_some() || !call.outputs().any(is_from_elsewhere))
    }

    /// Whether the task may be waiting for a lease to end, or for its ancestors' to be renewed.
    pub(super) fn may_await_lease(&self, call: &Call, within: Duration, env: &Env) -> bool {
        let was_silent = |node, since| {
            env.troubles.late_until(node) > since || self.history.disturbed_at.get(&node) > Some(&since)
        };
        let is_any_silent = self.history.slots.keys().any(|&node| was_silent(node, env.ago(LEASE + within)));
        // An actor is never confined.
        let must_run_alone = call.is_life()
            || call.attempts.borrow().runs.iter().any(|run| run.is_confined && run.ended.is_some());
        let is_lessor_silent = |&node: &NodeId| {
            was_silent(node, env.ago(within))
                || self.history.stopped.get(&node) > Some(&env.ago(2 * LEASE + within))
        };
        // The ancestor's owner has it cancelled as soon as the winner's outcome comes.
        let path: Vec<_> = self.lessors(call).into_iter().map(Site::Node).collect();
        let has_just_won = |run: &Run| {
            run.was_heard
                && env.now() - run.heard_at
                    <= within + env.troubles.worst_delay(&path, run.heard_at, env.now())
        };
        let has_just_lost = |(ancestor, number): Link| {
            ancestor
                .attempts
                .borrow()
                .runs
                .iter()
                .enumerate()
                .any(|(it, run)| it != number && has_just_won(run))
        };
        let is_needless = self.ancestor_runs(call).any(|it| run_of(it).is_confined && has_just_lost(it));
        // A dead driver grants no lease, and its job ends only at its verdict.
        let driver = call.job.driver();
        let is_driver_dead = call.parent.is_some()
            && self.history.stopped.get(&driver).is_some_and(|&stopped| {
                self.history.declared_at(driver).is_none_or(|at| at < stopped || at > env.ago(within))
            });
        (must_run_alone && (is_any_silent || is_needless))
            || is_driver_dead
            || self.lessors(call).iter().skip(1).any(is_lessor_silent)
    }
}
