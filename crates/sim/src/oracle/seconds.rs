//! A doubted result is not lost, unless its owner had fallen behind and the two nodes that stood in for it were lost together.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tenure_core::{CopyPurpose, Message, NodeId, ResultId, Time};

use super::{Call, Exemption, Oracle};
use crate::env::Env;
use crate::plan::Nature;
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

/// A lost copy must have been replaced by then: it takes a verdict, and a download over the slowest link.
const REPLACED_WITHIN: Duration = Duration::from_secs(15);

/// The other nodes than its owner's on which a result relies, as their messages show.
#[derive(Default)]
pub(super) struct Keepers {
    nodes: Vec<NodeId>,
    has_left_owner: bool,
}

impl Oracle {
    pub(super) fn note_keepers(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match *message {
            Message::CopyTaken { purpose, copy, is_taken: true } if purpose != CopyPurpose::Mirror => {
                let keepers = &mut self.results.entry(copy.result).or_default().keepers;
                keepers.nodes.push(from);
                keepers.has_left_owner |= purpose == CopyPurpose::Second;
            }
            Message::Free(copy) | Message::Spare(copy) => {
                let Some(entry) = self.results.get_mut(&copy.result) else { return };
                entry.keepers.nodes.retain(|&node| node != to);
            }
            // A dropped value's copies are spare, and wait on disk until the owner has fetched one.
            Message::Park(ref copies) => {
                for copy in copies {
                    self.results.entry(copy.result).or_default().keepers.nodes.push(to);
                }
            }
            _ => {}
        }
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
        let has_disk_failed = self.history.with_full_disks.contains_key(&owner)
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
        let Some(entry) = self.results.get(&result).filter(|it| it.keepers.has_left_owner) else {
            return false;
        };
        let (history, owner) = (&self.history, result.owner.node);
        // An owner that has fetched its copy has declared the second spare.
        if entry.keepers.nodes.is_empty() {
            return false;
        }
        // Other nodes keep a silent driver's values only for a time, and only while they have room.
        if history.declared_at(owner).is_some() {
            return true;
        }
        let makers = entry.makers.iter().map(|&(node, _)| node);
        let keepers: FxHashSet<_> = entry.keepers.nodes.iter().copied().chain(makers).collect();
        let lost_at =
            |&node: &NodeId| history.stopped.get(&node).copied().into_iter().chain(history.declared_at(node));
        let losses: Vec<Vec<Time>> = keepers.iter().map(|node| lost_at(node).collect()).collect();
        let is_too_soon = |first: Time, second: Time| {
            let path = [Site::Head, Site::Node(owner)];
            first <= second
                && second - first <= REPLACED_WITHIN + env.troubles.worst_delay(&path, first, second)
        };
        let are_close =
            |one: &[Time], other: &[Time]| one.iter().any(|&a| other.iter().any(|&b| is_too_soon(a, b)));
        let mut pairs = (0..losses.len()).flat_map(|i| (0..losses.len()).map(move |j| (i, j)));
        // A damaged copy is found only when it is read, which may be when the other is lost.
        let has_rotted = keepers.iter().any(|node| entry.rotten_on.contains(node));
        has_rotted || pairs.any(|(i, j)| i != j && are_close(&losses[i], &losses[j]))
    }
}
