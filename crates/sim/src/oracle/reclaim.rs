//! Promise 3: a result's memory is reclaimed within 30 s of its last reference.
//!
//! Each result has its own clock, which runs however busy the cluster is. A reference is a handle in a live
//! process, a task that is pending or running, or a referenced value that contains the handle. A task can
//! fail or be wanted again without any process seeing it, so the owner's node is asked which tasks are
//! pending. A second check, made once the cluster has been at rest for 30 s, does not rely on that answer.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::timing::EXPECTED_BACK_FOR;
use tenure_core::{Extent, NodeId, OwnerId, ResultId, ResultKind, Time};

use super::{Call, Exemption, Oracle};
use crate::env::Env;
use crate::plan::Plan;
use crate::shell::{Machine, Machines, Transfers};
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};

const RECLAIM_LIMIT: Duration = Duration::from_secs(30);

/// A result that has no reference, and is still counted as held or is still in some node's shared memory.
pub(super) struct Garbage {
    since: Time,
    /// The last time that a view, a transfer or a disk was using its bytes.
    in_use_at: Time,
}

impl Oracle {
    pub(super) fn check_reclaimed(
        &mut self,
        pending: &[Rc<Call>],
        machines: &Machines,
        env: &mut Env,
    ) -> Checked {
        let referenced = self.referenced(pending, machines);
        let mut remains = self.remains(machines);
        remains.retain(|result, _| !referenced.contains(result));
        self.garbage.retain(|result, _| remains.contains_key(result));
        env.coverage.add("audit: while tasks are pending", u64::from(!pending.is_empty()));
        for (result, copies) in remains {
            let new = Garbage { since: self.audited_at, in_use_at: Time::default() };
            let garbage = self.garbage.entry(result).or_insert(new);
            let is_in_use = |&(node, extent)| machines.get(node).is_some_and(|it| it.store.is_locked(extent));
            if copies.iter().any(is_in_use) {
                garbage.in_use_at = env.now();
            }
            let age = env.now() - garbage.since;
            ensure!(
                age <= RECLAIM_LIMIT
                    || env.exemptions.grant(self.why_unreclaimed(result, &copies, machines, env), result),
                Reclaimed,
                result,
                "{age:?} after its last reference went, it is still held, or in memory at {copies:?}"
            );
        }
        Ok(())
    }

    /// The results that have had a reference since the last audit.
    fn referenced(&mut self, pending: &[Rc<Call>], machines: &Machines) -> FxHashSet<ResultId> {
        let ended = std::mem::take(&mut self.ended_since_audit);
        let ran = self.running.values().chain(self.actors.running_calls());
        let tasks = pending.iter().chain(ran.chain(&ended).filter_map(|&task| self.call_of(task)));
        // An actor is no reference to itself.
        let of_tasks: Vec<_> =
            tasks.flat_map(|call| call.handles().chain(call.outputs().filter(|_| !call.is_life()))).collect();
        let roots = self.holds.held_since(self.audited_at).chain(of_tasks.iter().copied());
        let roots =
            roots.chain(self.items_open_since(self.audited_at)).chain(self.awaited_originals(machines));
        let roots = roots.chain(self.lent_by(pending, machines));
        let mut referenced = self.with_all_inside(roots, |result| self.was_owned_at(result, self.audited_at));
        // A task's owner may have its own copy of an input whose owner has died.
        referenced.extend(of_tasks);
        referenced.extend(self.input_snapshots_of(pending));
        self.add_copies_of_exceptions(&mut referenced);
        referenced
    }

    /// Their owners' own copies of the tasks' borrowed inputs, which a rebuild holds in their place.
    fn input_snapshots_of(&self, tasks: &[Rc<Call>]) -> impl Iterator<Item = ResultId> {
        self.results.iter().filter_map(move |(&snapshot, entry)| {
            let input = entry.stands_for?;
            tasks
                .iter()
                .any(|it| it.id.owner == snapshot.owner && it.inputs.contains(&input))
                .then_some(snapshot)
        })
    }

    fn add_copies_of_exceptions(&self, results: &mut FxHashSet<ResultId>) {
        for (&copy, entry) in &self.results {
            if entry
                .stands_for
                .is_some_and(|it| it.seq.kind() == ResultKind::Exception && results.contains(&it))
            {
                results.insert(copy);
            }
        }
    }

    fn was_owned_at(&self, result: ResultId, time: Time) -> bool {
        // Each owner whose task has inherited an exception may have its own copy.
        if result.seq.kind() == ResultKind::Exception
            && self.results[&result].values.iter().any(|it| it.inner.is_empty())
        {
            return true;
        }
        let life = self.history.life(result.owner);
        // A node also inherits the table of a worker that had crashed just before it was killed.
        let ended = if life.is_inherited { life.table_closed } else { life.died };
        ended.is_none_or(|ended| ended >= time)
    }

    /// Whether the result is counted as held. A stream holds its next item before that is made, which keeps nothing.
    fn is_kept(&self, result: ResultId, machines: &Machines) -> bool {
        let is_item = || self.call(result).is_some_and(|it| it.has_item(result));
        machines.is_held(result) && !(is_item() && self.values_of(result).next().is_none())
    }

    /// Each result that is counted as held or has copies in shared memory, with those copies.
    fn remains(&self, machines: &Machines) -> FxHashMap<ResultId, Vec<(NodeId, Extent)>> {
        let held = self.results.keys().filter(|&&result| self.is_kept(result, machines));
        let mut remains: FxHashMap<_, _> =
            held.copied().chain(self.running_actors()).map(|result| (result, Vec::new())).collect();
        for machine in machines.running() {
            for (copy, extent) in machine.core.copies_in_memory() {
                // An owner's own copy of a borrowed input has another name.
                let value = self.values.get(&copy.checksum).filter(|_| !copy.result.seq.is_twin());
                let result = value.map_or(copy.result, |value| value.result);
                remains.entry(result).or_default().push((machine.id, extent));
            }
        }
        remains
    }

    /// What has hindered the nodes concerned within the last 30 s, if anything has.
    fn why_unreclaimed(
        &self,
        result: ResultId,
        copies: &[(NodeId, Extent)],
        machines: &Machines,
        env: &Env,
    ) -> Option<Exemption> {
        let is_recent = |end: Time| env.now() - end <= RECLAIM_LIMIT;
        // A task holds its owner's copy of an input for as long as it holds the input.
        let original = self.results.get(&result).and_then(|it| it.stands_for);
        let mut nodes = self.nodes_that_had(original.unwrap_or(result));
        nodes.extend(copies.iter().map(|&(node, _)| node));
        // A twin has held its original, though no process on its node has.
        nodes.extend(self.with_twins(result).into_iter().map(|it| it.owner.node));
        let mut sites: Vec<_> = nodes.iter().copied().map(Site::Node).collect();
        let awaits_node = is_recent(env.troubles.hindered_until(&sites));
        sites.push(Site::Head);
        let is_stranger =
            |node, other| node != other && self.history.introduced(node, other).is_none_or(is_recent);
        let is_dead =
            |&node: &NodeId| !machines.is_running(node) || self.history.outlawed_until(node).is_some();
        let headless_until = env.troubles.hindered_until(&sites).max(env.troubles.minority_until());
        let has_strangers = nodes.iter().any(|&node| nodes.iter().any(|&other| is_stranger(node, other)));
        // What only silent nodes hold stays held without a verdict, but must have left memory.
        let may_stay = copies.is_empty() || self.is_held_through_another_owner(result);
        let awaits_head =
            (has_strangers || may_stay && nodes.iter().any(is_dead)) && is_recent(headless_until);
        let awaits_disk = (self.is_in_a_recipe(result) || nodes.iter().any(is_dead))
            && copies.iter().any(|&(node, _)| self.history.disk_was_full(node, env.ago(RECLAIM_LIMIT)));
        Exemption::first_of([
            (Exemption::ReclaimAwaitsNode, awaits_node),
            (Exemption::ReclaimAwaitsHead, awaits_head),
            (Exemption::ReclaimAwaitsDisk, awaits_disk),
            (Exemption::BytesInUse, is_recent(self.garbage[&result].in_use_at)),
        ])
    }

    /// Whether another process has a task with the result inside, or a dead owner's task has. Whoever holds
    /// it for those is alive, so nobody can tell that only silent nodes need it.
    fn is_held_through_another_owner(&self, result: ResultId) -> bool {
        let outers = self.with_containers(result);
        let mut tasks =
            self.calls.iter().filter(|call| call.handles().any(|handle| outers.contains(&handle)));
        tasks.any(|call| call.id.owner != result.owner || self.history.is_dead(result.owner))
    }

    /// Whether some task was given the result or a value that contains it, or it is a pack, which no process knows.
    fn is_in_a_recipe(&self, result: ResultId) -> bool {
        let outers = self.with_containers(result);
        !self.results.contains_key(&result)
            || self.calls.iter().any(|call| call.handles().any(|handle| outers.contains(&handle)))
    }

    fn with_containers(&self, result: ResultId) -> FxHashSet<ResultId> {
        let contains = |&outer: &ResultId| self.with_all_inside([outer], |_| true).contains(&result);
        let containers = self.results.iter().filter(|&(&outer, _)| {
            self.values_of(outer).any(|it| !it.inner.is_empty())
                || self.exceptions_behind(outer).next().is_some()
        });
        containers.map(|(&outer, _)| outer).filter(contains).chain([result]).collect()
    }

    /// The nodes that owned, held or were sent the result, or a value that contains it.
    pub(super) fn nodes_that_had(&self, result: ResultId) -> FxHashSet<NodeId> {
        let outers = self.with_containers(result);
        let mut nodes: FxHashSet<_> = outers.iter().map(|outer| outer.owner.node).collect();
        let holds = outers.iter().flat_map(|&outer| self.holds.ever_on(outer));
        let holders: FxHashSet<_> = holds.map(|hold| hold.process).collect();
        nodes.extend(holders.iter().map(|holder| holder.node));
        nodes.extend(self.names_loaded.iter().filter(|(_, name)| outers.contains(name)).map(|&(by, _)| by));
        for call in &self.calls {
            // What a dead owner had borrowed is held until every attempt of its tasks has ended.
            let is_orphan = holders.contains(&call.id.owner) && self.history.is_dead(call.id.owner);
            if is_orphan || call.handles().chain(call.outputs()).any(|handle| outers.contains(&handle)) {
                nodes.extend(call.runners.borrow().iter());
                nodes.extend(self.lenders(call));
            }
        }
        nodes
    }

    /// Whether the node may be keeping, for its hour, what a silent driver had borrowed or lent.
    pub fn may_keep_loans(&self, node: NodeId) -> bool {
        let silent = &self.history.taken_for_silent_drivers;
        // That takes in what its workers own, and what they had borrowed for their tasks and values.
        let is_silent =
            |it: OwnerId| silent.contains(&it.node) || silent.contains(&self.history.life(it).job.driver());
        let was_held = |&it: &ResultId| self.holds.ever_on(it).iter().any(|hold| is_silent(hold.process));
        let sent =
            self.calls.iter().filter(|call| call.runners.borrow().iter().any(|it| silent.contains(it)));
        let had = self.results.keys().copied().filter(was_held).chain(sent.flat_map(|call| call.handles()));
        let loaded =
            self.names_loaded.iter().filter(|(by, _)| silent.contains(by)).map(|&(_, result)| result);
        // So are the tasks that sleep until it is back, with what they were given.
        let is_its = |it: ResultId| is_silent(it.owner);
        let needs_it =
            |call: &&Rc<Call>| call.inputs.iter().flat_map(|&input| self.lineage(input)).any(is_its);
        let unread =
            self.calls.iter().filter(|call| call.outputs().all(|it| self.results[&it].handed_out.is_none()));
        let asleep = unread.filter(needs_it).flat_map(|call| call.handles().chain(call.outputs()));
        let had = had.chain(loaded).chain(asleep);
        silent.contains(&node) || self.with_all_inside(had, |_| true).iter().any(|it| it.owner.node == node)
    }

    /// Whether the node has nothing in memory, and all that it has on disk is of tables that are kept for a silent driver.
    pub fn keeps_replicas_of_loans(&self, machine: &Machine, machines: &Machines) -> bool {
        let has_copies_elsewhere =
            |it: &Machine| it.core.leftovers().iter().any(|(table, _)| ["tasks", "mirrors"].contains(table));
        let is_kept = |owner: OwnerId| {
            self.was_suspended(owner)
                || self.history.taken_for_silent_drivers.contains(&owner.node)
                || self.may_keep_loans(owner.node)
                    && machines.get(owner.node).is_some_and(has_copies_elsewhere)
        };
        matches!(machine.core.leftovers()[..], [("copies", _), ("extents", _)])
            && machine.core.usage().store_bytes == 0
            && machine.core.owners_of_copies().all(is_kept)
    }

    /// Whether all that the node has left is on disk, and is of drivers that went silent and never came back.
    pub fn keeps_only_orphans(&self, machine: &Machine, machines: &Machines) -> bool {
        let is_gone_in_silence = |owner: OwnerId| {
            crate::is_driver(owner)
                && !machines.is_running(owner.node)
                && self.history.taken_for_silent_drivers.contains(&owner.node)
        };
        let has_only_copies = match machine.core.leftovers()[..] {
            [("copies", copies), ("extents", extents)] => copies == extents,
            // They have just expired, and the disk has yet to be trimmed.
            [] => self.history.taken_for_silent_drivers.iter().any(|&node| !machines.is_running(node)),
            _ => false,
        };
        has_only_copies
            && machine.core.usage().store_bytes == 0
            && machine.core.owners_of_copies().all(is_gone_in_silence)
    }

    /// Whether a task has cause to stay pending in a cluster at rest, though nobody may hold its results.
    /// Whether it may wait beside an idle node is for `starvation.rs` to judge.
    fn may_wait_at_rest(&self, call: &Call, plan: &Plan, machines: &Machines, env: &Env) -> bool {
        let awaits_last_try = || {
            call.attempts.borrow().last_failure().is_some()
                && machines.running().any(|it| self.may_be_kept_from(call, it.id, machines, env))
        };
        let awaits_copy = || {
            let inputs = call.inputs.iter().flat_map(|&input| self.lineage_of(input));
            inputs
                .filter(|&input| self.call(input).is_some_and(|maker| self.has_differed(maker)))
                .flat_map(|input| self.nodes_that_had(input))
                .filter_map(|node| self.history.stopped.get(&node))
                .any(|&at| env.now() - at < EXPECTED_BACK_FOR)
        };
        self.dormant.contains(call.id)
            || self.awaits_larger_store(call, plan, machines, env)
            || self.may_be_held_back(call, machines, env)
            || awaits_last_try()
            || awaits_copy()
    }

    /// The results of the tasks that have had cause to wait since then and of those that need them, and what they were given.
    fn held_by_waiting_tasks(&self, since: Time) -> Vec<ResultId> {
        let waiting = self.waited_at_rest.iter().filter(|&(_, &at)| at >= since).map(|(&task, _)| task);
        let waiting: FxHashSet<_> = waiting.collect();
        let is_waiting = |result| self.call(result).is_some_and(|it| waiting.contains(&it.id));
        let calls = self.calls.iter().filter(|call| {
            !waiting.is_empty() && self.lineage(call.id.first_output()).into_iter().any(is_waiting)
        });
        let snapshots =
            self.input_snapshots_of(&calls.clone().cloned().collect::<Vec<_>>()).collect::<Vec<_>>();
        calls.flat_map(|call| call.handles().chain(call.outputs())).chain(snapshots).collect()
    }

    /// What handles and `other_roots` lead to, also through the stalled tasks whose results they hold.
    fn live_at_rest(
        &self,
        other_roots: Vec<ResultId>,
        pending: &[Rc<Call>],
        since: Time,
    ) -> FxHashSet<ResultId> {
        let with_inside = |roots: Vec<_>| self.with_all_inside(roots, |it| self.was_owned_at(it, since));
        let handles = self.holds.held_since(since).chain(self.items_open_since(since));
        let mut live = with_inside(handles.chain(other_roots).collect());
        // A task is submitted after those that make its inputs.
        for call in pending.iter().rev() {
            if call.outputs().any(|output| live.contains(&output)) {
                live.extend(with_inside(call.handles().collect()));
                live.extend(self.input_snapshots_of(std::slice::from_ref(call)));
            }
        }
        self.add_copies_of_exceptions(&mut live);
        live
    }

    /// After 30 s of rest a task can be pending only if it has stalled and its result is held. A store has no extent
    /// that is not a referenced result's.
    pub(super) fn check_reclaimed_at_rest(
        &mut self,
        pending: &[Rc<Call>],
        plan: &Plan,
        machines: &Machines,
        transfers: &Transfers,
        env: &mut Env,
    ) -> Checked {
        // A pending task may be waiting for a download, and a slow link can make that last any time.
        if !self.running.is_empty() || !self.reads.is_empty() || transfers.is_any_under_way(machines) {
            self.active_at = env.now();
        } else {
            for call in pending {
                if self.may_wait_at_rest(call, plan, machines, env) {
                    self.waited_at_rest.insert(call.id, env.now());
                }
            }
        }
        let calm_since =
            self.active_at.max(env.troubles.end_of(|trouble| !matches!(trouble, Trouble::DiskFull(_))));
        if env.now() - calm_since <= RECLAIM_LIMIT {
            return Ok(());
        }
        env.coverage.count("audit: of reclaimed memory");
        let since = env.ago(RECLAIM_LIMIT);
        if self.check_holds_only(self.live_at_rest(Vec::new(), pending, since), machines).is_err() {
            let waiting = self.held_by_waiting_tasks(since);
            self.check_holds_only(self.live_at_rest(waiting, pending, since), machines)?;
            env.exemptions.grant(Exemption::HeldByWaitingTask, ());
        }
        self.check_copies_at_rest(plan, machines, env)
    }

    fn check_holds_only(&self, live: FxHashSet<ResultId>, machines: &Machines) -> Checked {
        for &result in self.results.keys().filter(|result| !live.contains(result)) {
            let is_held = self.is_kept(result, machines);
            ensure!(!is_held, Reclaimed, result, "it is still held, 30 s after its last reference went");
        }
        let live: FxHashSet<_> = live.into_iter().flat_map(|result| self.with_originals(result)).collect();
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
}
