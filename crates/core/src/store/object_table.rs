//! The copies and the extents that they are in, and the disk work that moves or checks them.
//!
//! Every copy that appears or disappears without its owner's asking is reported to that owner.
//!
//! **Nobody waits here for a disk that hangs, and no copy is given up for it.** The disk counts as refusing writes. The
//! copies on it are *stuck*: one that is wanted is reported to its owner, who may have another or can make one.
//! So is a copy that the disk fails to read, until a later check succeeds.
//!
//! **A failed write costs no copy that its owner may rely on**, unless the disk is full of copies or the fault has lasted.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::copies::{Copies, Copy, Kind};
use super::extents::Extents;
use super::health::{Health, Remedy};
use super::restored::Restored;
use super::room::Applicant;
use super::unlisted::Unlisted;
use crate::context::Context;
use crate::timing::{DISK_REST, WRITE_FAULT_LASTS_AFTER};
use crate::{CopyId, DiskError, DiskOp, Effect, Extent, JobId, Message, Round, Time};

/// Copies that could be dropped instead are not queued for the disk behind more than this, since a write that has been
/// queued cannot be called off.
pub(super) const SPILL_WINDOW_BYTES: u64 = 64 << 20;

/// A full disk is cleared of this many cached copies at a time, or of more if one applicant needs their room.
const EVICTED_AT_ONCE: usize = 4096;

/// No reservation is queued behind this many jobs, since all of them may be refused and have to be asked for again.
const RESERVE_WINDOW: usize = 256;

/// A disk that has been full takes no second copies for this long, since they would soon have to be moved again.
/// And two faults with this long between them count as separate.
const REFUSAL_REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub(super) struct ObjectTable {
    pub copies: Copies,
    pub extents: Extents,
    pub restored: Restored,
    pub unlisted: Unlisted,
    /// One for each `DiskDone` to come. Each has a pin on the extents that it names.
    jobs: VecDeque<Job>,
    /// This many of the first jobs were running when the disk hung, so nobody waits for them any more.
    abandoned_jobs: usize,
    pub is_disk_hung: bool,
    last_hung: Time,
    /// The copies whose owners have been told that they are stuck.
    reported_stuck: BTreeSet<CopyId>,
    next_recheck: Time,
    pub spilling_bytes: u64,
    pub spilled_bytes_total: u64,
    disk_rests_until: Time,
    /// The disk has refused a write, and has granted no reservation since.
    has_refused: bool,
    /// Its last refusal was not because the store's own copies fill it.
    pub is_disk_at_fault: bool,
    /// When that fault began, unless a spill has succeeded since.
    fault_began: Option<Time>,
    /// The disk has refused something other than an orphan or an archived copy, and has yet to be cleared.
    pub is_disk_wanted: bool,
    pub next_round: Round,
    /// The kept copies that have come to be on the disk or on their way there, and whose owners have yet to be told.
    pub kept_on_disk: Vec<CopyId>,
}

#[derive(Clone, Debug)]
enum Job {
    Spill {
        copy: CopyId,
        from: Extent,
        to: Extent,
        for_room: bool,
        is_kept: bool,
    },
    Reserve(Extent, Applicant),
    Verify(CopyId, Extent),
    /// A check of a stuck copy, for which nobody waits.
    Recheck(CopyId, Extent),
    Flush(CopyId, Extent),
    Restore {
        copy: CopyId,
        from: Extent,
        to: Extent,
    },
}

/// What the end of a disk job means for the rest of the store.
pub(super) enum Finished {
    /// A spill, or a job that nobody waits for any more.
    Unawaited,
    Reserve(Applicant, Option<Extent>),
    /// A check or a restore, after which those who wait for the copy can go on.
    Read(CopyId),
    /// The disk would not read the copy, and needs a rest before the next try.
    Unreadable(CopyId),
}

/// What a copy is wanted for, from the use that asks least of a copy on disk to the one that asks most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    /// A peer downloads it, and checks what arrives. Or it only has to be here.
    Upload,
    /// A local process reads it: from shared memory, or else by loading and checking it for itself.
    View,
    /// This node will rely on having it, so a damaged copy should be found while there may be another.
    Check,
    /// It will be the only lasting copy, so the device must have taken it too.
    Keep,
}

pub(super) enum Lookup {
    /// It has been pinned.
    Here(Extent),
    Unverified,
    Unflushed,
    /// It is on disk and has been read before, so it is worth a place in shared memory.
    Popular,
    Stuck,
    Absent,
}

impl ObjectTable {
    pub fn new() -> Self {
        Self {
            copies: Copies::default(),
            extents: Extents::new(),
            restored: Restored::default(),
            unlisted: Unlisted::default(),
            jobs: VecDeque::new(),
            abandoned_jobs: 0,
            is_disk_hung: false,
            last_hung: Time::default(),
            reported_stuck: BTreeSet::new(),
            next_recheck: Time::default(),
            spilling_bytes: 0,
            spilled_bytes_total: 0,
            disk_rests_until: Time::default(),
            has_refused: false,
            is_disk_at_fault: false,
            fault_began: None,
            is_disk_wanted: false,
            next_round: Round::default(),
            kept_on_disk: Vec::new(),
        }
    }

    /// The copy takes over the caller's pin.
    pub fn insert(&mut self, id: CopyId, extent: Extent, kind: Kind, job: JobId) {
        let (since, health) = (self.next_round, Health::Unchecked);
        let copy = Copy {
            extent,
            kind,
            job,
            is_kept: false,
            is_flushed: false,
            is_hot: false,
            is_spilling: false,
            since,
            health,
            place: None,
        };
        if let Some(replaced) = self.copies.insert(id, copy) {
            let copy = self.copies.get_mut(id).expect("it has just been inserted");
            copy.is_kept = replaced.is_kept;
            copy.is_flushed = replaced.is_flushed && replaced.extent == extent;
            copy.is_spilling = replaced.is_spilling && replaced.extent == extent;
            self.extents.unpin(replaced.extent);
        }
    }

    pub fn mark_kept(&mut self, id: CopyId) {
        let copy = self.copies.get_mut(id).expect("it is here");
        copy.is_kept = true;
        self.kept_on_disk.extend((copy.extent.is_on_disk() || copy.is_spilling).then_some(id));
    }

    pub fn remove(&mut self, id: CopyId) {
        if let Some(copy) = self.copies.remove(id) {
            self.extents.unpin(copy.extent);
        }
    }

    /// Frees one copy of an owner that is gone. Returns whether there was any.
    pub fn free_discarded(&mut self) -> bool {
        self.copies.free_discarded(&mut self.extents)
    }

    pub fn drop_and_report(&mut self, id: CopyId, cx: &mut Context) {
        self.remove(id);
        cx.send(id.result.owner.node, Message::Dropped(id));
    }

    pub fn look_up(&mut self, id: CopyId, access: Access, now: Time) -> Lookup {
        let is_stuck = self.is_stuck(id);
        let Some(copy) = self.copies.get_mut(id) else { return Lookup::Absent };
        let is_on_disk = copy.extent.is_on_disk();
        let restored = if is_on_disk && access < Access::Check { self.restored.get(id) } else { None };
        let extent = match (restored, access) {
            (Some(restored), _) => restored,
            _ if is_stuck => return Lookup::Stuck,
            (_, Access::Keep) if is_on_disk && !copy.is_flushed => return Lookup::Unflushed,
            _ if copy.health.is_suspect() => return Lookup::Unverified,
            (_, Access::Check | Access::Keep) if is_on_disk && !copy.health.was_verified_recently(now) => {
                return Lookup::Unverified;
            }
            (_, Access::View) if is_on_disk && copy.is_hot => return Lookup::Popular,
            _ => copy.extent,
        };
        copy.is_hot |= !is_on_disk || access == Access::View;
        self.extents.pin(extent);
        Lookup::Here(extent)
    }

    /// Whether the copy is here, and its disk fails to read it, or hangs. Any check would wait for a disk that hangs.
    pub fn is_stuck(&self, id: CopyId) -> bool {
        let needs_disk = |copy: &Copy| copy.extent.is_on_disk() || copy.health.is_suspect();
        self.copies
            .get(id)
            .is_some_and(|copy| copy.health.is_unreadable() || (self.is_disk_hung && needs_disk(copy)))
    }

    pub fn has_readable(&self, id: CopyId) -> bool {
        self.copies.get(id).is_some() && !self.is_stuck(id)
    }

    pub fn report_stuck(&mut self, id: CopyId, cx: &mut Context) {
        self.reported_stuck.insert(id);
        cx.send(id.result.owner.node, Message::Stuck(id));
    }

    /// Gives back what was waiting for the disk: the applicants for room there, and the copies that it was to read.
    pub fn on_disk_hung(&mut self, now: Time) -> (Vec<Applicant>, Vec<CopyId>) {
        self.is_disk_hung = true;
        self.refuse_while_hung(now);
        let (mut applicants, mut copies) = (Vec::new(), Vec::new());
        for job in self.jobs.range(self.abandoned_jobs..) {
            match job {
                Job::Spill { .. } | Job::Recheck(..) => {}
                Job::Reserve(_, applicant) => applicants.push(applicant.clone()),
                Job::Verify(copy, _) | Job::Flush(copy, _) | Job::Restore { copy, .. } => copies.push(*copy),
            }
        }
        self.abandoned_jobs = self.jobs.len();
        (applicants, copies)
    }

    /// Call it on every tick.
    pub fn refuse_while_hung(&mut self, now: Time) {
        if self.is_disk_hung {
            self.rest_disk(true, now);
            self.last_hung = now;
        }
    }

    pub fn on_disk_recovered(&mut self, cx: &mut Context) {
        self.is_disk_hung = false;
        self.report_unstuck(cx);
    }

    fn report_unstuck(&mut self, cx: &mut Context) {
        for id in std::mem::take(&mut self.reported_stuck) {
            if self.is_stuck(id) {
                self.reported_stuck.insert(id);
            } else if self.copies.get(id).is_some() {
                cx.send(id.result.owner.node, Message::Unstuck(id));
            }
        }
    }

    pub fn has_unreadable_copies(&self) -> bool {
        !self.is_disk_hung && !self.reported_stuck.is_empty()
    }

    /// Call it on every tick. Tries again the copies that the disk has failed to read.
    pub fn recheck(&mut self, cx: &mut Context) {
        if !self.has_unreadable_copies() {
            return;
        }
        self.report_unstuck(cx);
        if cx.now < self.next_recheck || self.jobs.iter().any(|job| matches!(job, Job::Recheck(..))) {
            return;
        }
        self.next_recheck = cx.now + DISK_REST;
        for &id in &self.reported_stuck {
            let extent = self.copies.get(id).expect("it is stuck").extent;
            self.extents.pin(extent);
            self.jobs.push_back(Job::Recheck(id, extent));
            cx.effects.push(Effect::Disk(DiskOp::Verify(extent, id.checksum)));
        }
    }

    /// Whether spills are running that will make room.
    pub fn is_spilling(&self) -> bool {
        self.spilling_bytes > 0 && !self.is_disk_hung
    }

    pub fn verify(&mut self, id: CopyId, cx: &mut Context) {
        let Some(copy) = self.copies.get(id) else { return };
        self.extents.pin(copy.extent);
        self.jobs.push_back(Job::Verify(id, copy.extent));
        cx.effects.push(Effect::Disk(DiskOp::Verify(copy.extent, id.checksum)));
    }

    pub fn flush(&mut self, id: CopyId, cx: &mut Context) {
        let extent = self.copies.get(id).expect("it has just been looked up").extent;
        self.extents.pin(extent);
        self.jobs.push_back(Job::Flush(id, extent));
        cx.effects.push(Effect::Disk(DiskOp::Flush(extent, id.checksum)));
    }

    /// Copies from disk into an extent of shared memory, whose pin passes to the job.
    pub fn restore(&mut self, id: CopyId, from: Extent, to: Extent, cx: &mut Context) {
        self.extents.pin(from);
        self.jobs.push_back(Job::Restore { copy: id, from, to });
        cx.effects.push(Effect::Disk(DiskOp::Restore { from, to, checksum: id.checksum }));
    }

    pub fn is_disk_full(&self, now: Time) -> bool {
        self.is_disk_hung || now < self.disk_rests_until
    }

    /// Whether the disk hangs, or is still being rested after that.
    pub fn refuses_for_hang(&self, now: Time) -> bool {
        self.is_disk_hung || (self.is_disk_full(now) && now < self.last_hung + DISK_REST)
    }

    /// Whether the store's own copies have lately filled the disk.
    pub fn was_filled_lately(&self, now: Time) -> bool {
        self.has_refused && !self.is_disk_at_fault && now < self.disk_rests_until + REFUSAL_REMEMBERED_FOR
    }

    /// Whether the disk's last refusal was for a fault that has passed, or still may.
    pub fn may_fault_pass(&self, now: Time) -> bool {
        self.is_disk_at_fault && self.fault_began.is_none_or(|began| now - began < WRITE_FAULT_LASTS_AFTER)
    }

    fn rest_disk(&mut self, is_at_fault: bool, now: Time) {
        let is_same_fault = now < self.disk_rests_until + REFUSAL_REMEMBERED_FOR;
        self.fault_began = is_at_fault.then(|| self.fault_began.filter(|_| is_same_fault).unwrap_or(now));
        (self.disk_rests_until, self.is_disk_at_fault) = (now + DISK_REST, is_at_fault);
    }

    /// Ask only while the disk counts as full.
    pub fn has_refused_since(&self, then: Time) -> bool {
        self.disk_rests_until >= then + DISK_REST
    }

    /// Drops the disk's cached copies that nothing is reading, for an applicant of this size. If that or anything else
    /// has freed blocks since the disk last refused, it may be tried again at once. Returns whether it may.
    pub fn free_disk(&mut self, size: u64, cx: &mut Context) -> bool {
        if self.is_disk_hung {
            return false;
        }
        let (mut count, before) = (0, self.extents.disk_bytes());
        let kinds = [Some(Kind::Cached), (!self.may_fault_pass(cx.now)).then_some(Kind::Spare)];
        while count < EVICTED_AT_ONCE || before - self.extents.disk_bytes() < size {
            if !self.free_discarded() {
                let next = |&kind| self.copies.next_victim_on_disk(kind, &mut self.extents);
                let Some(victim) = kinds.iter().flatten().find_map(next) else { break };
                self.drop_and_report(victim, cx);
            }
            count += 1;
        }
        let has_freed = self.extents.trim_disk(cx);
        if has_freed {
            self.disk_rests_until = cx.now;
        }
        has_freed
    }

    /// After a refusal the applicants are tried one at a time, so that a large one is not overtaken for ever.
    pub fn can_queue_reservation(&self) -> bool {
        self.jobs.len() < if self.has_refused { 1 } else { RESERVE_WINDOW }
    }

    /// Does nothing if the copy is on the disk, or on its way there.
    pub fn spill(&mut self, id: CopyId, for_room: bool, cx: &mut Context) {
        let Some((copy, is_kept)) =
            self.copies.get_for_spill(id).filter(|(copy, _)| !copy.extent.is_on_disk() && !copy.is_spilling)
        else {
            return;
        };
        let from = copy.extent;
        let Some(to) = self.extents.allocate_disk(from.len) else {
            return self.on_disk_full(Some(id), DiskError::Full, cx);
        };
        copy.is_spilling = true;
        self.kept_on_disk.extend(copy.is_kept.then_some(id));
        self.extents.pin(from);
        self.spilling_bytes += from.len;
        self.jobs.push_back(Job::Spill { copy: id, from, to, for_room, is_kept });
        cx.effects.push(Effect::Disk(DiskOp::Spill { from, to, is_kept }));
    }

    /// Whether anything has a pin on a copy's extent, besides that copy and the twins that share it.
    pub fn is_in_use(&self, extent: Extent) -> bool {
        self.extents.is_in_use(extent, |it| self.copies.get(it).is_some_and(|it| it.extent == extent))
    }

    /// Asks the disk for room. Gives the applicant back if there is no point.
    pub fn reserve(&mut self, applicant: Applicant, cx: &mut Context) -> Result<(), Applicant> {
        let Some(extent) = self.extents.allocate_disk(applicant.size) else {
            self.on_disk_full(None, DiskError::Full, cx);
            return Err(applicant);
        };
        self.jobs.push_back(Job::Reserve(extent, applicant));
        cx.effects.push(Effect::Disk(DiskOp::Reserve(extent)));
        Ok(())
    }

    pub fn on_disk_done(&mut self, result: Result<(), DiskError>, cx: &mut Context) -> Finished {
        let finished = self.finish_job(result, cx);
        if self.abandoned_jobs == 0 {
            return finished;
        }
        self.abandoned_jobs -= 1;
        if let Finished::Reserve(_, Some(extent)) = finished {
            self.extents.unpin(extent);
        }
        Finished::Unawaited
    }

    fn finish_job(&mut self, result: Result<(), DiskError>, cx: &mut Context) -> Finished {
        let ok = result.is_ok();
        match self.jobs.pop_front().expect("the disk ends only what it was asked to do") {
            Job::Spill { copy, from, to, for_room, is_kept } => {
                self.spilling_bytes -= from.len;
                match self.copies.get_for_spill(copy).filter(|(copy, _)| copy.extent == from) {
                    found if !ok => {
                        found.into_iter().for_each(|(copy, _)| copy.is_spilling = false);
                        self.extents.unpin_refused(to, cx);
                    }
                    // Its owner has come to keep it meanwhile, and this write did not wait for the device.
                    Some((found, must_reach_device)) if must_reach_device && !is_kept => {
                        found.is_spilling = false;
                        self.extents.unpin(to);
                        self.spill(copy, for_room, cx);
                    }
                    Some((&mut Copy { kind, job, .. }, _)) => {
                        self.insert(copy, to, kind, job);
                        self.copies.get_mut(copy).expect("it has just been inserted").is_flushed = is_kept;
                        self.spilled_bytes_total += if for_room { from.len } else { 0 };
                    }
                    None => self.extents.unpin(to),
                }
                self.extents.unpin(from);
                match result {
                    Ok(()) => self.fault_began = None,
                    Err(error) => self.on_disk_full(Some(copy), error, cx),
                }
                Finished::Unawaited
            }
            Job::Reserve(extent, applicant) => {
                if let Err(error) = result {
                    self.on_refused(extent, error, cx);
                    return Finished::Reserve(applicant, None);
                }
                self.has_refused = false;
                self.spilled_bytes_total += extent.len;
                Finished::Reserve(applicant, Some(extent))
            }
            Job::Verify(id, extent) => self.on_checked(id, extent, result, cx),
            Job::Recheck(id, extent) => {
                self.on_checked(id, extent, result, cx);
                Finished::Unawaited
            }
            Job::Flush(id, extent) => {
                if let Some(copy) = self.copies.get_mut(id).filter(|copy| copy.extent == extent) {
                    copy.is_flushed |= ok;
                }
                self.on_checked(id, extent, result, cx)
            }
            Job::Restore { copy, from, to } => {
                // A restore that was abandoned may have got there first.
                if ok && self.restored.get(copy).is_none() {
                    self.restored.insert(copy, to, cx.now);
                } else {
                    self.extents.unpin(to);
                }
                self.on_checked(copy, from, result, cx)
            }
        }
    }

    /// The disk would not give blocks to this extent, or would not write to them. Ends the caller's pin.
    pub fn on_refused(&mut self, extent: Extent, error: DiskError, cx: &mut Context) {
        self.extents.unpin_refused(extent, cx);
        self.on_disk_full(None, error, cx);
    }

    pub fn jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Ends the job's pin on the extent that it read.
    fn on_checked(
        &mut self,
        id: CopyId,
        extent: Extent,
        result: Result<(), DiskError>,
        cx: &mut Context,
    ) -> Finished {
        self.extents.unpin(extent);
        let Some(copy) = self.copies.get_mut(id).filter(|copy| copy.extent == extent) else {
            return Finished::Read(id);
        };
        // Restored bytes have been checked, and may be the last that are right. They may not last until a second check.
        if result.is_err()
            && let Some(restored) = self.restored.take(id)
        {
            let Copy { kind, job, .. } = *copy;
            self.insert(id, restored, kind, job);
            return Finished::Read(id);
        }
        copy.health.excuse_until(self.last_hung);
        match result.map_err(|error| copy.health.on_failed_check(error, copy.is_kept, cx.now)) {
            Ok(()) => copy.health = Health::Verified(cx.now),
            Err(Remedy::CheckNow) => {}
            Err(Remedy::CheckLater) => return Finished::Unreadable(id),
            Err(Remedy::ReportStuck) => self.report_stuck(id, cx),
            Err(Remedy::Drop) => self.drop_and_report(id, cx),
        }
        Finished::Read(id)
    }

    fn on_disk_full(&mut self, unspilled: Option<CopyId>, error: DiskError, cx: &mut Context) {
        self.rest_disk(error != DiskError::Full, cx.now);
        self.has_refused = true;
        match unspilled {
            Some(id) if self.copies.is_replaceable_orphan(id) => self.remove(id),
            Some(id) if self.copies.get(id).is_some_and(|copy| copy.kind == Kind::Archived) => {
                self.drop_and_report(id, cx)
            }
            _ => {
                self.is_disk_wanted = true;
                unspilled.into_iter().for_each(|id| self.copies.enqueue(id));
            }
        }
    }
}
