//! The history of the head's roster: what has yet to be saved, and what a member that holds an earlier version lacks.
//!
//! A version is a digest of the roster's lines. A new head replays what was saved, and so recognises the versions that
//! its predecessors gave out. A horizon condemns whoever is not listed, so it is saved only after every line below it.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::HeadEffect;
use super::register::Register;
use crate::membership::Roster;
use crate::membership::changelog::{Changelog, Position};
use crate::{Map, Member, NodeId, RosterRecord, RosterVersion};

#[derive(Clone, Debug, Default)]
pub(super) struct Bulletin {
    unsaved: Vec<Member>,
    is_horizon_unsaved: bool,
    /// A member that has been told this much has the horizon.
    horizon_posted: Position,
    changes: Changelog,
    lines: Map<NodeId, Posted>,
    version: RosterVersion,
    /// The versions that can still be brought up to date from `changes`.
    versions: Map<RosterVersion, Position>,
}

#[derive(Clone, Debug, Default)]
struct Posted {
    digest: u64,
    /// A member that has been told this much has the node's profile.
    described: Option<Position>,
}

impl Bulletin {
    /// Also returns the roster that was saved.
    pub fn replay(saved: Vec<RosterRecord>) -> (Self, Roster) {
        let mut bulletin = Self::default();
        bulletin.versions.insert(bulletin.version, bulletin.changes.end());
        let roster = Roster::restore(saved, |line| bulletin.note(line));
        (bulletin, roster)
    }

    pub fn post(&mut self, line: Member) {
        self.note(&line);
        self.unsaved.push(line);
    }

    /// Has every member told the node's line again, with its profile.
    pub fn post_again(&mut self, node: NodeId) {
        if let Some(posted) = self.lines.get_mut(&node) {
            self.changes.record(node);
            posted.described = Some(self.changes.end());
            self.versions.insert(self.version, self.changes.end());
        }
    }

    /// The horizon has been raised, and these verdicts dropped. Returns the position before which a member would miss one.
    pub fn post_horizon(&mut self, forgotten: &[NodeId]) -> Position {
        let mut oldest = Position::default();
        for &node in forgotten {
            oldest = oldest.max(self.changes.remove(node).unwrap_or_default());
            self.version.0 ^= self.lines.remove(&node).unwrap_or_default().digest;
        }
        self.versions.retain(|_, position| *position >= oldest);
        self.changes.advance();
        (self.is_horizon_unsaved, self.horizon_posted) = (true, self.changes.end());
        self.versions.insert(self.version, self.changes.end());
        oldest
    }

    /// Appends the effects that bring what is saved up to date.
    pub fn save(&mut self, roster: &Roster, register: &mut Register, effects: &mut Vec<HeadEffect>) {
        if !self.unsaved.is_empty() {
            effects.push(HeadEffect::Save(std::mem::take(&mut self.unsaved)));
        }
        effects.extend(register.take_unsaved().map(HeadEffect::SaveNames));
        if std::mem::take(&mut self.is_horizon_unsaved) || register.is_log_mostly_stale() {
            effects.push(HeadEffect::Replace([register.take_snapshot(), roster.records()].concat()));
        }
    }

    pub fn version(&self) -> RosterVersion {
        self.version
    }

    pub fn position_of(&self, version: RosterVersion) -> Option<Position> {
        self.versions.get(&version).copied()
    }

    pub fn changes(&self) -> &Changelog {
        &self.changes
    }

    /// The `wanted` lines in full, and the others that have changed, with only those profiles that are new.
    pub fn lines_since(&self, told: Position, wanted: &BTreeSet<NodeId>, roster: &Roster) -> Vec<Member> {
        let is_described = |node| self.lines[&node].described.is_some_and(|position| position <= told);
        let changed = self.changes.since(told).filter(|node| !wanted.contains(node)).filter_map(|node| {
            let line = roster.get(node)?;
            Some(if is_described(node) { Member { profile: None, ..*line } } else { line.clone() })
        });
        changed.chain(wanted.iter().filter_map(|&node| roster.get(node).cloned())).collect()
    }

    pub fn has_horizon_since(&self, told: Position) -> bool {
        told < self.horizon_posted
    }

    fn note(&mut self, line: &Member) {
        let node = line.peer.incarnation.node;
        self.changes.record(node);
        // A head that was built with another hash function recognises no version, which costs only time.
        let digest = BuildHasherDefault::<DefaultHasher>::default().hash_one(line);
        let posted = self.lines.entry(node).or_default();
        self.version.0 ^= std::mem::replace(&mut posted.digest, digest) ^ digest;
        posted.described = posted.described.or(line.profile.is_some().then_some(self.changes.end()));
        self.versions.insert(self.version, self.changes.end());
    }
}
