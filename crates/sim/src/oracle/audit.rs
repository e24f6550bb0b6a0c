//! The checks that look at the whole cluster as time passes: promises 2, 3 and 4.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_core::{OwnerId, ResultId, Time};

use super::holds::Hold;
use super::{Call, Oracle, Read};
use crate::env::Env;
use crate::shell::{Machine, Machines, Transfers};
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};
use crate::{driver_of, is_driver};

const RECLAIM_LIMIT: Duration = Duration::from_secs(30);
const OWNER_LOST_LIMIT: Duration = Duration::from_secs(10);

/// How long a hold that began in troubled times may take to come right, or to be ended by a kill.
const AFTERMATH: Duration = Duration::from_secs(10);

/// A worker that cannot reach the owner for nearly all the slack may be too late to be listed.
const TOO_LONG: Duration = Duration::from_secs(8);

/// A worker is out of touch with a driver whose answers take this long.
const SLOWEST_ANSWER: Duration = Duration::from_millis(1500);

impl Oracle {
    pub fn audit(&mut self, machines: &Machines, transfers: &Transfers, env: &mut Env) -> Checked {
        self.holds.held().try_for_each(|result| self.check_held(result, machines, env))?;
        self.reads.iter().try_for_each(|(&(reader, _), read)| self.check_deadline(reader, read, env))?;
        // A pending task may be waiting for a download, and a slow link can make that last any time.
        if self.running > 0 || !self.reads.is_empty() || transfers.is_any_under_way(machines) {
            self.active_at = env.now();
        }
        self.check_reclaimed(machines, env)
    }

    /// Promise 2: while a live process has a handle, the owner's node counts the result as held.
    pub fn check_held(&self, result: ResultId, machines: &Machines, env: &Env) -> Checked {
        // A node drops a worker's table a moment before it kills the worker.
        let may_be_doomed = |machine: &Machine| machine.is_stirred && !is_driver(result.owner);
        let is_held =
            machines.get(result.owner.node).is_some_and(|it| it.core.is_held(result) || may_be_doomed(it));
        let holds = self.holds.on(result);
        ensure!(
            is_held || !self.is_owed(result, env),
            NeverFreedWhileHeld,
            result,
            "it is freed under {holds:?}"
        );
        Ok(())
    }

    /// Whether somebody has a hold that the protocol must honour.
    pub(super) fn is_owed(&self, result: ResultId, env: &Env) -> bool {
        self.results[&result].announced.is_some()
            && self.holds.on(result).iter().any(|&hold| !self.is_excused(result, hold, env))
    }

    /// The exceptions in `docs/protocol.md`. A worker that is excused must still never see the gap.
    pub(super) fn is_excused(&self, result: ResultId, hold: Hold, env: &Env) -> bool {
        let (owner, holder) = (result.owner, hold.process);
        let is_recent = |end: Time| end + AFTERMATH > hold.since;
        let was_outlawed =
            |process: OwnerId| self.history.outlawed_until(process.node).is_some_and(is_recent);
        if self.history.is_dead(owner) || self.history.life(holder).is_inherited && holder == owner {
            return true;
        }
        if holder == owner {
            return !is_driver(owner) && was_outlawed(owner);
        }
        let was_unpacked_late =
            self.history.life(holder).unpacked_late.get(&result).is_some_and(|&at| at <= hold.since);
        let may_be_late = !is_driver(holder) && (was_unpacked_late || self.may_be_late(owner, hold, env));
        was_outlawed(owner) || was_outlawed(holder) || may_be_late
    }

    /// Whether a worker's cover may have gone before its node could be listed: because the owner was out of
    /// reach, or because the task came late, from a submitter that had died or was itself too late.
    fn may_be_late(&self, owner: OwnerId, hold: Hold, env: &Env) -> bool {
        let site = |process: OwnerId| Site::Node(process.node);
        let were_apart = |one, other, since| {
            let parted =
                env.troubles.total(since, env.now(), |trouble| trouble.parts(site(one), site(other)));
            parted + env.troubles.worst_arrears(site(other), since) >= TOO_LONG
        };
        let mut submitters = self.history.life(hold.process).ran.iter().map(|task| task.owner);
        were_apart(hold.process, owner, hold.since)
            || submitters.any(|submitter| {
                let outlawed_until = self.history.outlawed_until(submitter.node);
                let came_late = were_apart(submitter, hold.process, Time::default());
                outlawed_until.is_some_and(|until| until + AFTERMATH > hold.since)
                    || came_late && self.history.has_looked_dead(submitter)
                    || !is_driver(submitter) && were_apart(submitter, owner, Time::default())
            })
    }

    /// A task may wait for longer than the slack between locating an input and starting.
    pub(super) fn note_late_inputs(&mut self, worker: OwnerId, call: &Call, now: Time) {
        let is_long_dead = |owner: OwnerId| {
            self.history.life(owner).died.is_some_and(|died| now - died >= TOO_LONG)
                || owner != call.id.owner
                    && self.history.outlawed_until(owner.node) >= self.results[&call.id].announced
        };
        let late = call.inputs.iter().filter(|input| is_long_dead(input.owner));
        let values = late.flat_map(|input| &self.results[input].values);
        let mut handles: Vec<_> = values.flat_map(|value| value.inner.clone()).collect();
        handles.extend(self.history.life(call.id.owner).unpacked_late.keys());
        for handle in handles {
            self.history.life_mut(worker).unpacked_late.entry(handle).or_insert(now);
        }
    }

    /// Promise 4: a read does not outlast its result's owner by more than the limit.
    pub(super) fn check_deadline(&self, reader: OwnerId, read: &Read, env: &Env) -> Checked {
        for &result in &read.results {
            let Some(died) = self.history.life(result.owner).died else { continue };
            let since = died.max(read.asked).max(self.hindered_until(reader, result.owner, env));
            // If a worker dies alone only its node can tell, and the question and the answer may each lie unread.
            let died_alone = !is_driver(result.owner) && !self.history.life(result.owner).died_with_node;
            let arrears =
                [reader, result.owner].map(|it| env.troubles.worst_arrears(Site::Node(it.node), since));
            let unread = if died_alone { arrears.iter().sum() } else { Duration::ZERO };
            let waited = env.now() - since;
            ensure!(
                waited <= OWNER_LOST_LIMIT + unread,
                OwnerLossIsReported,
                result,
                "{reader:?} has waited {waited:?}"
            );
        }
        Ok(())
    }

    /// A driver gives up by itself. A worker does so while its driver answers, or else waits for a verdict.
    fn hindered_until(&self, reader: OwnerId, owner: OwnerId, env: &Env) -> Time {
        let apart = |other| env.troubles.parted_until(Site::Node(reader.node), other);
        let paused = env.troubles.end_of(|trouble| trouble == Trouble::Paused(Site::Node(reader.node)));
        let from_owner = apart(Site::Node(owner.node));
        if is_driver(reader) {
            return if is_driver(owner) { paused } else { paused.max(from_owner) };
        }
        let head_caught_up = env.troubles.end_of(|trouble| matches!(trouble, Trouble::Behind(Site::Head, _)));
        let (job, from_head) = (self.history.life(reader).job, apart(Site::Head).max(head_caught_up));
        if self.history.is_dead(driver_of(job)) {
            return from_owner.max(from_head);
        }
        // Nobody answers a node that has been declared dead, and it hears no answers.
        let shunned = self.history.outlawed_until(reader.node).max(self.history.outlawed_until(job));
        // One whose welcome went astray may be given tasks, but says nothing until it has had another.
        let mute = self.history.joined_at(reader.node).unwrap_or(env.now());
        let slow = env.troubles.slow_until(reader.node, job, SLOWEST_ANSWER);
        let from_driver = apart(Site::Node(job)).max(shunned.unwrap_or_default()).max(mute).max(slow);
        from_owner.max(from_head.min(from_driver))
    }

    /// Promise 3. The oracle cannot tell which tasks are pending, so it waits until none can be.
    fn check_reclaimed(&self, machines: &Machines, env: &mut Env) -> Checked {
        let calm_since =
            self.active_at.max(env.troubles.end_of(|trouble| !matches!(trouble, Trouble::DiskFull(_))));
        if env.now() - calm_since <= RECLAIM_LIMIT {
            return Ok(());
        }
        env.coverage.count("audit: of reclaimed memory");
        let live = self.live_since(env.ago(RECLAIM_LIMIT));
        for &result in self.results.keys().filter(|result| !live.contains(result)) {
            let is_held = machines.is_held(result);
            ensure!(!is_held, Reclaimed, result, "it is still held, 30 s after its last reference went");
        }
        for machine in machines.running() {
            let needed = machine
                .store
                .count_needed(|sum| self.values.get(&sum).is_some_and(|it| live.contains(&it.result)));
            let usage = machine.core.usage();
            let is_tidy = usage.store_objects <= needed && (needed > 0 || usage.store_bytes == 0);
            ensure!(is_tidy, Reclaimed, None, "{:?} needs {needed} objects, and has {usage:?}", machine.id);
        }
        Ok(())
    }

    /// The results that a process has held since then, and those inside their values.
    fn live_since(&self, time: Time) -> FxHashSet<ResultId> {
        let was_alive =
            |result: ResultId| self.history.life(result.owner).died.is_none_or(|died| died >= time);
        self.with_all_inside(self.holds.held_since(time).collect(), was_alive)
    }

    /// Those of the results that count, and those that can be reached through their values.
    pub(super) fn with_all_inside(
        &self,
        mut found: Vec<ResultId>,
        counts: impl Fn(ResultId) -> bool,
    ) -> FxHashSet<ResultId> {
        let mut all = FxHashSet::default();
        while let Some(result) = found.pop() {
            if counts(result) && all.insert(result) {
                found.extend(self.results[&result].values.iter().flat_map(|value| &value.inner));
                found.extend(self.exceptions_behind(result));
            }
        }
        all
    }
}
