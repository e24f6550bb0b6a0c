//! A doubted result is not lost, unless its owner was short of room and the two nodes that stood in for it were lost together.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_core::timing::ORPHANS_KEPT_FOR;
use tenure_core::{
    Checksum, CopyId, CopyPurpose, HeirAnswer, IrreplaceableMessage, Message, NodeId, ResultId, Time,
};

use super::{Call, Exemption, Oracle};
use crate::env::Env;
use crate::plan::{Nature, Plan};
use crate::shell::{Machine, Machines};
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

/// A lost copy must have been replaced by then: it takes a verdict, and a download over the slowest link.
const REPLACED_WITHIN: Duration = Duration::from_secs(15);

/// Readers wait this long after a verdict for the node to come back with its copy.
const AWAITED_FOR: Duration = Duration::from_secs(30);

/// The other nodes than its owner's on which a result relies, as their messages show.
#[derive(Default)]
pub(super) struct Keepers {
    nodes: Vec<NodeId>,
    /// The value of which another node has taken a second copy.
    second: Option<Checksum>,
}

impl Oracle {
    pub(super) fn note_keepers(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match *message {
            Message::CopyTaken { purpose, copy, is_taken: true } if purpose != CopyPurpose::Mirror => {
                let keepers = self.keepers_of(copy);
                keepers.nodes.push(from);
                keepers.second = (purpose == CopyPurpose::Second).then_some(copy.checksum).or(keepers.second);
            }
            Message::Free(copy) | Message::Spare(copy) => {
                let Some(entry) = self.results.get_mut(&copy.result) else { return };
                entry.keepers.nodes.retain(|&node| node != to);
            }
            Message::Irreplaceable(
                IrreplaceableMessage::Report(copy) | IrreplaceableMessage::Answer(copy, HeirAnswer::Taken),
            ) => self.keepers_of(copy).nodes.push(from),
            _ => {}
        }
    }

    /// The nodes that stand in for a doubted value's owner. If its rebuild differs, its readers wait for them.
    pub(super) fn relied_on(&self, result: ResultId) -> impl Iterator<Item = NodeId> {
        let keepers = self.results.get(&result).map(|it| &it.keepers).filter(|it| it.second.is_some());
        keepers.into_iter().flat_map(|it| &it.nodes).copied()
    }

    fn keepers_of(&mut self, copy: CopyId) -> &mut Keepers {
        let entry = self.results.entry(copy.result).or_default();
        entry.stands_for =
            self.values.get(&copy.checksum).map(|it| it.result).filter(|&it| it != copy.result);
        &mut entry.keepers
    }

    /// At rest, each value that needs it has a lasting copy on its owner's node or on two others, unless no further node has room.
    pub(super) fn check_copies_at_rest(&self, plan: &Plan, machines: &Machines, env: &mut Env) -> Checked {
        let settled = env.ago(REPLACED_WITHIN);
        for owner in machines.running() {
            for copy in owner.core.doubted_values() {
                let (keepers, others): (Vec<_>, Vec<_>) =
                    machines.running().partition(|it| it.core.has_lasting_copy(copy));
                let keepers: Vec<_> = keepers.iter().map(|it| it.id).collect();
                let has_room = |it: &&Machine| {
                    (it.id == owner.id || plan.nodes[it.slot].resources.cpu > 0)
                        && !self.history.with_full_disks.contains_key(&it.id)
                        && self.history.joined_at(it.id).is_some_and(|at| at <= settled)
                };
                env.coverage.add(
                    "audit: of a doubted value that its owner lacks",
                    u64::from(!keepers.contains(&owner.id)),
                );
                ensure!(
                    keepers.contains(&owner.id) || keepers.len() >= 2 || !others.iter().any(has_room),
                    DoubtedResultsAreKept,
                    copy.result,
                    "its only lasting copies are on {keepers:?}, though another node has room"
                );
            }
        }
        Ok(())
    }

    /// `result` cannot be read, because a rebuild of `origin` has been refused. If that task is deterministic, there should
    /// have been no need to run it.
    pub(super) fn check_not_doubted(
        &self,
        result: ResultId,
        origin: ResultId,
        call: &Call,
        env: &Env,
    ) -> Checked {
        let is_unverified = |&input: &ResultId| self.call(input).is_some_and(|it| !it.task.verify);
        let is_doubted = call.task.nature == Nature::Doubted
            || (call.task.nature != Nature::Random && call.inputs.iter().any(is_unverified));
        let owner = origin.owner.node;
        let has_disk_failed = (self.history.with_full_disks.contains_key(&owner)
            && !self.had_room_elsewhere(call, env))
            || self.results.values().any(|entry| entry.rotten_on.contains(&owner));
        let is_excused = || {
            let between =
                self.lineage_of(result).into_iter().filter(|&it| self.lineage_of(it).contains(&origin));
            between.into_iter().any(|it| self.has_lost_both_copies(it, env))
                && env.exemptions.grant(Exemption::BothCopiesLost, origin)
        };
        ensure!(
            !is_doubted || has_disk_failed || is_excused(),
            DoubtedResultsAreKept,
            origin,
            "it relied on its recipe"
        );
        Ok(())
    }

    /// Whether some node could have taken a copy of the task's output at any time since it was submitted.
    fn had_room_elsewhere(&self, call: &Call, env: &Env) -> bool {
        let (history, owner) = (&self.history, call.id.owner.node);
        history.plans.iter().any(|(&node, plan)| {
            node != owner
                && plan.resources.runs_tasks()
                && plan.store_bytes >= self.largest_value(call)
                && history.was_described(node, owner, call.submitted)
                && !history.stopped.contains_key(&node)
                && !history.with_full_disks.contains_key(&node)
                && !self.results[&call.id.first_output()].rotten_on.contains(&node)
                && env.troubles.hindered_until(&[Site::Node(node), Site::Node(owner)]) < call.submitted
        })
    }

    /// The result, and all that it was made from.
    pub(super) fn lineage_of(&self, result: ResultId) -> FxHashSet<ResultId> {
        let (mut found, mut next) = (FxHashSet::default(), vec![result]);
        while let Some(result) = next.pop() {
            if found.insert(result) {
                next.extend(self.call(result).into_iter().flat_map(|call| call.handles()));
            }
        }
        found
    }

    fn has_lost_both_copies(&self, result: ResultId, env: &Env) -> bool {
        let (history, owner) = (&self.history, result.owner.node);
        // An owner that has fetched its copy has declared the second spare.
        let Some(entry) = self.results.get(&result).filter(|it| !it.keepers.nodes.is_empty()) else {
            return false;
        };
        let Some(value) = entry.keepers.second.map(|it| &self.values[&it]) else { return false };
        // The node of the rebuild that differed never had the value.
        let makers = entry.makers.iter().filter(|it| it.1 == value.digest).map(|it| it.0);
        let keepers: FxHashSet<_> = entry.keepers.nodes.iter().copied().chain(makers).collect();
        // A node keeps these copies through its verdict, and readers wait a while for it.
        let long_absence = |node| {
            let until = history.outlawed_until(node)?.min(env.now());
            history.declared_at(node).filter(|&at| until - at >= AWAITED_FOR)
        };
        let lost_at = |node| history.stopped.get(&node).copied().into_iter().chain(long_absence(node));
        let is_too_soon = |first: Time, second: Time| {
            let path = [Site::Head, Site::Node(owner)];
            first <= second
                && second - first <= REPLACED_WITHIN + env.troubles.worst_delay(&path, first, second)
        };
        // A damaged copy is found only when it is read, which may be when the other is lost.
        let is_lost_unseen = |node| entry.rotten_on.contains(&node) || self.have_orphans_expired(owner, env);
        let are_lost = |one, other| {
            is_lost_unseen(one) && (is_lost_unseen(other) || lost_at(other).next().is_some())
                || lost_at(one).any(|first| lost_at(other).any(|second| is_too_soon(first, second)))
        };
        keepers.iter().any(|&one| keepers.iter().any(|&other| one != other && are_lost(one, other)))
    }

    /// Nodes keep a silent driver's values only for a time.
    fn have_orphans_expired(&self, driver: NodeId, env: &Env) -> bool {
        let absence = self.history.first_declared_at(driver).zip(self.history.outlawed_until(driver));
        absence.is_some_and(|(from, until)| until.min(env.now()) - from >= ORPHANS_KEPT_FOR)
    }
}
