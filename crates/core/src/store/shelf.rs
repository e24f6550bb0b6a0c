//! The copies and the extents that they are in, and the disk work that moves or checks them.
//!
//! Every copy that appears or disappears without its owner's asking is reported to that owner.

use std::collections::VecDeque;
use std::time::Duration;

use super::copies::{Copies, Copy, Kind};
use super::extents::Extents;
use super::room::Applicant;
use crate::context::Context;
use crate::timing::DISK_REST;
use crate::{CopyId, DiskOp, Effect, Extent, Message, NodeId, Round, Time};

/// A copy on disk that has lain unused for this long is checked before it is read again.
const TRUST_DISK_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Shelf {
    pub copies: Copies,
    pub extents: Extents,
    /// One for each `DiskDone` to come. Each has a pin on the extents that it names.
    jobs: VecDeque<Job>,
    pub spilling_bytes: u64,
    pub spilled_bytes_total: u64,
    disk_rests_until: Time,
    pub next_round: Round,
}

#[derive(Clone, Debug)]
enum Job {
    Spill { copy: CopyId, from: Extent, to: Extent, for_room: bool },
    Reserve(Extent, Applicant),
    Verify(CopyId, Extent),
}

/// What the end of a disk job means for the rest of the store.
pub(super) enum Finished {
    Spill,
    Reserve(Applicant, Option<Extent>),
    Verify(CopyId),
}

pub(super) enum Lookup {
    /// It has been pinned.
    Here(Extent),
    Unverified,
    Absent,
}

impl Shelf {
    pub fn new() -> Self {
        Self {
            copies: Copies::default(),
            extents: Extents::new(),
            jobs: VecDeque::new(),
            spilling_bytes: 0,
            spilled_bytes_total: 0,
            disk_rests_until: Time::default(),
            next_round: Round::default(),
        }
    }

    /// The copy takes over the caller's pin.
    pub fn insert(&mut self, id: CopyId, extent: Extent, kind: Kind, job: NodeId) {
        if let Some(replaced) = self
            .copies
            .insert(id, Copy { extent, kind, job, is_hot: false, since: self.next_round, verified: None })
        {
            self.extents.unpin(replaced.extent);
        }
    }

    pub fn remove(&mut self, id: CopyId) {
        if let Some(copy) = self.copies.remove(id) {
            self.extents.unpin(copy.extent);
        }
    }

    pub fn drop_and_report(&mut self, id: CopyId, cx: &mut Context) {
        self.remove(id);
        cx.send(id.result.owner.node, Message::Dropped(id));
    }

    pub fn look_up(&mut self, id: CopyId, now: Time) -> Lookup {
        let Some(copy) = self.copies.get_mut(id) else { return Lookup::Absent };
        if copy.extent.is_on_disk() && copy.verified.is_none_or(|verified| now - verified >= TRUST_DISK_FOR) {
            return Lookup::Unverified;
        }
        copy.is_hot = true;
        self.extents.pin(copy.extent);
        Lookup::Here(copy.extent)
    }

    pub fn verify(&mut self, id: CopyId, cx: &mut Context) {
        let Some(copy) = self.copies.get(id) else { return };
        self.extents.pin(copy.extent);
        self.jobs.push_back(Job::Verify(id, copy.extent));
        cx.effects.push(Effect::Disk(DiskOp::Verify(copy.extent, id.checksum)));
    }

    pub fn is_disk_full(&self, now: Time) -> bool {
        now < self.disk_rests_until
    }

    pub fn spill(&mut self, id: CopyId, for_room: bool, cx: &mut Context) {
        let Some(from) = self.copies.get(id).map(|copy| copy.extent).filter(|from| !from.is_on_disk()) else {
            return;
        };
        let Some(to) = self.extents.allocate_disk(from.len) else { return self.on_disk_full(Some(id), cx) };
        self.extents.pin(from);
        self.spilling_bytes += from.len;
        self.jobs.push_back(Job::Spill { copy: id, from, to, for_room });
        cx.effects.push(Effect::Disk(DiskOp::Spill { from, to }));
    }

    /// Asks the disk for room. Gives the applicant back if there is no point.
    pub fn reserve(&mut self, applicant: Applicant, cx: &mut Context) -> Result<(), Applicant> {
        let Some(extent) = self.extents.allocate_disk(applicant.size) else {
            self.on_disk_full(None, cx);
            return Err(applicant);
        };
        self.jobs.push_back(Job::Reserve(extent, applicant));
        cx.effects.push(Effect::Disk(DiskOp::Reserve(extent)));
        Ok(())
    }

    pub fn on_disk_done(&mut self, ok: bool, cx: &mut Context) -> Finished {
        match self.jobs.pop_front().expect("the disk ends only what it was asked to do") {
            Job::Spill { copy, from, to, for_room } => {
                self.spilling_bytes -= from.len;
                match self.copies.get(copy).filter(|copy| ok && copy.extent == from) {
                    Some(&Copy { kind, job, .. }) => {
                        self.insert(copy, to, kind, job);
                        self.spilled_bytes_total += if for_room { from.len } else { 0 };
                    }
                    None => self.extents.unpin(to),
                }
                self.extents.unpin(from);
                if !ok {
                    self.on_disk_full(Some(copy), cx);
                }
                Finished::Spill
            }
            Job::Reserve(extent, applicant) if ok => {
                self.spilled_bytes_total += extent.len;
                Finished::Reserve(applicant, Some(extent))
            }
            Job::Reserve(extent, applicant) => {
                self.extents.unpin(extent);
                self.on_disk_full(None, cx);
                Finished::Reserve(applicant, None)
            }
            Job::Verify(id, extent) => {
                match self.copies.get_mut(id).filter(|copy| copy.extent == extent) {
                    Some(copy) if ok => copy.verified = Some(cx.now),
                    Some(_) => self.drop_and_report(id, cx),
                    None => {}
                }
                self.extents.unpin(extent);
                Finished::Verify(id)
            }
        }
    }

    pub fn jobs(&self) -> usize {
        self.jobs.len()
    }

    fn on_disk_full(&mut self, unspilled: Option<CopyId>, cx: &Context) {
        self.disk_rests_until = cx.now + DISK_REST;
        unspilled.into_iter().for_each(|id| self.copies.enqueue(id));
    }
}
