//! The register of the actors' names that jobs share. It is saved, as verdicts are, before anybody is told of a change.
//!
//! An actor takes calls only on the host that its owner has had recorded here. Calls never consult the register.
//!
//! Invariant: **a name passes on only when its actor is known to have no process.** The actor's owner may say so. Once that has had
//! its verdict, so may the host. If both are silent, they may be running on behind a cut, and the name waits for an operator.
//!
//! What a head finds saved may be old or empty. Every member therefore keeps a copy of the entries, and gives it back with each
//! new connection, on which owners also record their names again. The head calls no name free, and confirms no record, until
//! every member has reported.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::membership::Roster;
use crate::timing::LEASE_WITH_SLACK;
use crate::{
    ActorId, ActorName, FromRegister, Incarnation, NameEntry, NameRelease, NameStanding, NodeId, ProcessId,
    RosterRecord, Time, ToRegister, Verdict,
};

/// The log is rewritten once it has this many records more than twice the names.
const STALE_RECORDS_ALLOWED: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct Register {
    entries: BTreeMap<ActorName, NameEntry>,
    last_serial: u64,
    /// For each name whose owner's node has plainly gone: when every lease that it had granted has ended.
    leases_end: BTreeMap<ActorName, Time>,
    /// Whether it has heard from every member since this head began.
    pub is_caught_up: bool,
    /// Each tick asks after the name that follows this one, in case its owner's word of its end was lost.
    last_reviewed: Option<ActorName>,
    unsaved: Vec<RosterRecord>,
    records_in_log: usize,
    unsent: BTreeMap<NodeId, Vec<FromRegister>>,
    /// The changes to the members' copies since the last tick.
    for_everybody: Vec<FromRegister>,
}

impl Register {
    pub fn replay(saved: &[RosterRecord]) -> Self {
        let mut register = Self::default();
        for record in saved {
            if let RosterRecord::Name(name, entry) = record {
                register.set(name, *entry);
            }
        }
        Self { unsaved: Vec::new(), for_everybody: Vec::new(), ..register }
    }

    pub fn on_message(&mut self, from: Incarnation, message: ToRegister, roster: &Roster, now: Time) {
        match message {
            ToRegister::Find { question, name, claim } => {
                if let Some(standing) = self.find(&name, claim, roster, now) {
                    self.send(from.node, FromRegister::Found(question, standing));
                }
            }
            ToRegister::Record { name, actor, host, ticket } if actor.owner.node == from.node => {
                let answer = match self.entries.get(&name).copied().filter(|entry| !entry.is_vacant) {
                    Some(other) if other.actor != actor => {
                        self.review(&name, roster, now);
                        FromRegister::Taken { name, actor, by: other.actor }
                    }
                    known => {
                        // An owner that is back from its verdict has no host yet, and the last may still run the actor.
                        let host = host.or(known.and_then(|entry| entry.host));
                        let entry = NameEntry { actor, owner: from, host, is_vacant: false, serial: 0 };
                        // A member that has yet to report may know of a later holder. The owner repeats its record.
                        if !self.is_caught_up {
                            return self.set(&name, known.or(Some(entry)));
                        }
                        self.set(
                            &name,
                            Some(NameEntry { serial: self.last_serial.saturating_add(1), ..entry }),
                        );
                        FromRegister::Recorded { actor, ticket }
                    }
                };
                self.send(from.node, answer);
            }
            ToRegister::Ended { name, actor, may_restart } if actor.owner.node == from.node => {
                if let Some(&entry) = self.entries.get(&name).filter(|entry| entry.actor == actor) {
                    self.vacate(&name, entry, may_restart);
                }
            }
            ToRegister::NotHosted { name, actor, owner } => {
                let is_as_asked =
                    |it: &&NameEntry| (it.actor, it.owner, it.host) == (actor, owner, Some(from.node));
                if let Some(&entry) =
                    self.entries.get(&name).filter(is_as_asked).filter(|_| roster.has_ended(owner))
                {
                    self.vacate(&name, entry, may_return(&entry, roster));
                }
            }
            ToRegister::Remembered { name, entry } => {
                self.last_serial = self.last_serial.max(entry.serial);
                let known = self.entries.get(&name);
                if !self.is_caught_up && known.is_none_or(|known| known.serial < entry.serial) {
                    self.set(&name, Some(entry));
                } else if known.is_none_or(|known| known.is_vacant) {
                    self.send(from.node, FromRegister::Forget(name, entry.serial));
                }
            }
            ToRegister::Record { .. } | ToRegister::Ended { .. } => {}
        }
    }

    /// `None` if it cannot tell yet.
    fn find(
        &mut self,
        name: &ActorName,
        claim: Option<ActorId>,
        roster: &Roster,
        now: Time,
    ) -> Option<NameStanding> {
        self.review(name, roster, now);
        match (self.entries.get(name), claim) {
            (Some(entry), _) if !entry.is_vacant && !roster.has_ended(entry.owner) => {
                Some(NameStanding::HeldBy(entry.actor))
            }
            (Some(entry), _) if !entry.is_vacant || claim.is_none() => {
                Some(NameStanding::Lost { may_return: entry.is_vacant || may_return(entry, roster) })
            }
            _ if !self.is_caught_up => None,
            (_, None) => Some(NameStanding::Free),
            (_, Some(actor)) => {
                let owner = roster.peer(actor.owner.node)?.incarnation;
                self.set(name, Some(NameEntry { actor, owner, host: None, is_vacant: false, serial: 0 }));
                Some(NameStanding::HeldBy(actor))
            }
        }
    }

    /// Frees the name if the roster shows that its actor has ended, and otherwise asks those who could say so.
    fn review(&mut self, name: &ActorName, roster: &Roster, now: Time) {
        let Some(&entry @ NameEntry { actor, owner, host, is_vacant, .. }) = self.entries.get(name) else {
            return;
        };
        self.send(owner.node, FromRegister::AskOwner { name: name.clone(), actor });
        if !roster.has_ended(owner) {
            return;
        }
        let have_leases_ended = is_gone(owner.node, roster)
            && *self.leases_end.entry(name.clone()).or_insert(now + LEASE_WITH_SLACK) <= now;
        match host.filter(|&host| !is_vacant && !have_leases_ended && !is_gone(host, roster)) {
            Some(host) => self.send(host, FromRegister::AskHost { name: name.clone(), actor, owner }),
            None => self.vacate(name, entry, may_return(&entry, roster)),
        }
    }

    /// The dead are forgotten in time, so a verdict must be acted on while the roster has it.
    pub fn tick(&mut self, roster: &Roster, now: Time) {
        let after = self.last_reviewed.take().map_or(Unbounded, Excluded);
        self.last_reviewed = self.entries.range((after, Unbounded)).next().map(|(name, _)| name.clone());
        let is_due = |(name, entry): &(&ActorName, &NameEntry)| {
            Some(*name) == self.last_reviewed.as_ref()
                || (!entry.is_vacant && roster.has_ended(entry.owner))
                || entry.host.is_some_and(|host| is_gone(host, roster))
        };
        let due: Vec<_> =
            self.entries.iter().filter(is_due).map(|(name, &entry)| (name.clone(), entry)).collect();
        for (name, entry) in due {
            self.set(
                &name,
                Some(NameEntry { host: entry.host.filter(|&host| !is_gone(host, roster)), ..entry }),
            );
            self.review(&name, roster, now);
        }
    }

    /// An operator vouches that the name's actor has ended.
    pub fn release(&mut self, name: &ActorName, roster: &Roster) -> NameRelease {
        match self.entries.get(name).filter(|entry| !entry.is_vacant) {
            None => NameRelease::WasFree,
            Some(entry) if !roster.has_ended(entry.owner) => NameRelease::Refused(entry.owner.node),
            Some(_) => {
                self.set(name, None);
                NameRelease::Released
            }
        }
    }

    fn vacate(&mut self, name: &ActorName, entry: NameEntry, may_restart: bool) {
        self.set(name, may_restart.then_some(NameEntry { host: None, is_vacant: true, ..entry }));
    }

    fn set(&mut self, name: &ActorName, entry: Option<NameEntry>) {
        let before = match entry {
            Some(entry) => self.entries.insert(name.clone(), entry),
            None => self.entries.remove(name),
        };
        if before != entry {
            self.leases_end.remove(name);
            self.unsaved.push(RosterRecord::Name(name.clone(), entry));
            self.records_in_log += 1;
            self.last_serial = self.last_serial.max(entry.map_or(0, |it| it.serial));
            self.for_everybody.extend(match entry.filter(is_copied) {
                Some(entry) => Some(FromRegister::Remember(name.clone(), entry)),
                None => before.filter(is_copied).map(|it| FromRegister::Forget(name.clone(), it.serial)),
            });
        }
    }

    /// The member has a new connection, and may have missed changes.
    pub fn send_copy_to(&mut self, member: NodeId) {
        for (name, &entry) in self.entries.iter().filter(|(_, entry)| is_copied(entry)) {
            self.unsent.entry(member).or_default().push(FromRegister::Remember(name.clone(), entry));
        }
    }

    pub fn send_changes_to(&mut self, members: impl Iterator<Item = NodeId>) {
        let changes = std::mem::take(&mut self.for_everybody);
        for member in members.take_while(|_| !changes.is_empty()) {
            self.unsent.entry(member).or_default().extend(changes.iter().cloned());
        }
    }

    fn send(&mut self, to: NodeId, message: FromRegister) {
        self.unsent.entry(to).or_default().push(message);
    }

    pub fn take_unsent(&mut self) -> BTreeMap<NodeId, Vec<FromRegister>> {
        std::mem::take(&mut self.unsent)
    }

    pub fn take_unsaved(&mut self) -> Option<Vec<RosterRecord>> {
        Some(std::mem::take(&mut self.unsaved)).filter(|records| !records.is_empty())
    }

    pub fn is_log_mostly_stale(&self) -> bool {
        self.records_in_log > 2 * self.entries.len() + STALE_RECORDS_ALLOWED
    }

    /// The records that are to replace the log.
    pub fn take_snapshot(&mut self) -> Vec<RosterRecord> {
        self.records_in_log = self.entries.len();
        self.entries.iter().map(|(name, &entry)| RosterRecord::Name(name.clone(), Some(entry))).collect()
    }
}

/// An actor takes no call before its record has been confirmed.
fn is_copied(entry: &NameEntry) -> bool {
    entry.serial > 0 && !entry.is_vacant
}

fn is_gone(node: NodeId, roster: &Roster) -> bool {
    roster.get(node).is_some_and(|line| line.verdict == Some(Verdict::Gone))
}

/// Only a driver outlives its verdict.
fn may_return(entry: &NameEntry, roster: &Roster) -> bool {
    let node = entry.owner.node;
    entry.actor.owner.process == ProcessId::DRIVER && roster.get(node).is_some() && !is_gone(node, roster)
}
