//! Admission to shared memory, first come, first served.
//!
//! When room is short, restored, archived and cached copies are dropped, then the applicant is held back for a moment in case
//! owners free something, then copies are spilled. If all that remains is in use, the applicant gets an
//! extent on disk. So it never waits for another task, and only a full disk turns it away. A restore is
//! refused instead, since its copy is on disk already.
//!
//! **Nobody is turned away for the sake of a spare copy.** Those on a full disk are dropped too. A download may turn
//! out to be one, so those that are running are waited for. Second copies are moved by their owners, which is waited for
//! too. A new second copy is refused instead, or they would push each other out for ever.
//!
//! **A disk that is failing, read-only or full of other files is not full of held results.** An applicant waits much
//! longer for it, unless another node can serve as well. Meanwhile later applicants go first. No spare or second copy is
//! given up for it until the fault has lasted for most of that time.

use std::collections::VecDeque;
use std::time::Duration;

use super::arrivals::Arrivals;
use super::copies::Kind;
use super::crowding::Crowding;
use super::lingering::Lingering;
use super::object_table::ObjectTable;
use super::space::padded;
use crate::context::Context;
use crate::timing::{DISK_OUTAGE_LIMIT, WORKER_DISK_OUTAGE_LIMIT};
use crate::work::{STEPS_PER_POLL, take_steps};
use crate::{CARRIED_BYTES, CopyId, Extent, OwnerId, ProcessId, RequestId, StoreFull, Time};

/// A worker is given at most this much spare room at a time.
const SPARES_BYTES: u64 = 2 << 20;
/// All workers together have at most one part in so many of the budget.
const SPARES_SHARE: u64 = 128;

const HOLD_BACK: Duration = Duration::from_millis(200);

/// Pressure that returns this soon after a spill is not going to pass by itself.
const SUSTAINED_WITHIN: Duration = Duration::from_secs(1);

/// How long an applicant waits with both memory and disk full. It is refused if the disk still refuses after that.
const PATIENCE: Duration = Duration::from_secs(3);

/// The same while second copies or lingering values take some of the room, since they have to be sent to other nodes first.
const PATIENCE_WITH_OWNERS: Duration = Duration::from_secs(15);

#[derive(Clone, Debug)]
pub(super) struct Applicant {
    pub size: u64,
    pub purpose: Purpose,
    /// When it last joined the line.
    pub since: Time,
    pub first_applied: Time,
    /// It takes no other copy's place in shared memory, unless the disk is full.
    pub prefers_disk: bool,
    /// Its task has a time limit, which a long wait for the disk would use up.
    pub is_timed: bool,
}

impl Applicant {
    pub fn new(size: u64, purpose: Purpose, since: Time) -> Self {
        Self { size, purpose, since, first_applied: since, prefers_disk: false, is_timed: false }
    }

    fn has_been_sent_back(&self) -> bool {
        self.since > self.first_applied
    }

    /// Whether it is to go on waiting for a disk that is at fault.
    fn outwaits_fault(&self, arrivals: &Arrivals, now: Time) -> bool {
        let limit = match self.purpose {
            Purpose::Create(ProcessId::DRIVER, _) => DISK_OUTAGE_LIMIT,
            Purpose::Create(..) if self.is_timed => return false,
            Purpose::Create(..) => WORKER_DISK_OUTAGE_LIMIT,
            Purpose::Download(copy) if arrivals.is_needed_here(copy) => DISK_OUTAGE_LIMIT,
            Purpose::Download(_) | Purpose::Restore(_) => return false,
        };
        now - self.first_applied < limit
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Create(ProcessId, RequestId),
    Download(CopyId),
    Restore(CopyId),
}

#[derive(Clone, Debug)]
pub(super) struct Room {
    pub budget: u64,
    pub to_shed_bytes: u64,
    line: VecDeque<Applicant>,
    last_spill: Option<Time>,
    pub last_decision: Time,
    crowding: Crowding,
    pub lingering: Lingering,
    /// Those that have begun to wait for a disk that is at fault, and whose drivers have yet to be told.
    pub unwarned: Vec<Purpose>,
}

impl Room {
    pub fn new(budget: u64) -> Self {
        Self {
            budget,
            to_shed_bytes: 0,
            line: VecDeque::new(),
            last_spill: None,
            last_decision: Time::default(),
            crowding: Crowding::default(),
            lingering: Lingering::default(),
            unwarned: Vec::new(),
        }
    }

    pub fn apply(&mut self, applicant: Applicant) {
        self.line.push_back(applicant);
    }

    /// The disk has refused this applicant, which was ahead of all that are in line.
    pub fn take_back(&mut self, applicant: Applicant) {
        self.line.push_front(applicant);
    }

    /// Returns whether any was waiting.
    pub fn withdraw(&mut self, mut is_withdrawn: impl FnMut(Purpose) -> bool) -> bool {
        let before = self.line.len();
        self.line.retain(|applicant| !is_withdrawn(applicant.purpose));
        self.line.len() < before
    }

    /// Drops cached copies, and gives their pages back. The budget is no bound on its own, since several stores may share a machine.
    pub fn shed_cache(&mut self, objects: &mut ObjectTable, cx: &mut Context) {
        let bytes @ 1.. = std::mem::take(&mut self.to_shed_bytes) else { return };
        let goal = objects.extents.memory_bytes().saturating_sub(bytes);
        take_steps(STEPS_PER_POLL, || {
            let is_over = objects.extents.memory_bytes() > goal;
            let victim =
                is_over.then(|| objects.copies.next_victim(Kind::Cached, false, &mut objects.extents));
            victim.flatten().map(|copy| objects.drop_and_report(copy, cx)).is_some()
        });
        objects.extents.trim(objects.extents.memory_bytes(), cx);
    }

    /// The next applicant whose fate is decided, if any is.
    pub fn admit(
        &mut self,
        arrivals: &Arrivals,
        objects: &mut ObjectTable,
        cx: &mut Context,
    ) -> Option<(Purpose, Result<Extent, StoreFull>)> {
        loop {
            let Applicant { size, purpose, since, prefers_disk, .. } = *self.line.front()?;
            let goes_to_disk =
                prefers_disk && !self.is_free(size, objects, cx.now) && !objects.is_disk_full(cx.now);
            let can_fit = size <= self.budget && !goes_to_disk;
            let decision = if !can_fit && matches!(purpose, Purpose::Create(..)) {
                Err(self.full(size, objects))
            } else if can_fit && self.evict_for(size, objects, cx) {
                Ok(objects.extents.allocate_memory(size))
            } else if let Purpose::Restore(_) = purpose {
                // Mirrors may take any time, and its readers can load the value for themselves.
                let awaits_mirrors =
                    self.lingering.awaited_bytes(self.budget) > 0 && cx.now - since < HOLD_BACK;
                if can_fit && (self.spill_for(size, objects, cx) || awaits_mirrors) {
                    return None;
                }
                Err(StoreFull {
                    size,
                    capacity: self.budget,
                    largest: Vec::new(),
                    is_disk_at_fault: false,
                    awaits_owners: false,
                    is_for_second_copy: false,
                })
            } else if can_fit && (self.holds_back(since, cx.now) || self.spill_for(size, objects, cx)) {
                return None;
            } else if can_fit && !objects.is_disk_full(cx.now) && self.awaits_mirrors(purpose, cx) {
                // Otherwise two nodes that wait so would not take each other's mirrors.
                let later = self.line.iter().position(|it| !self.awaits_mirrors(it.purpose, cx))?;
                self.move_to_front(later);
                continue;
            } else if !objects.is_disk_full(cx.now) {
                if !objects.can_queue_reservation() {
                    return None;
                }
                let applicant = self.line.pop_front()?;
                objects.reserve(applicant, cx).unwrap_or_else(|applicant| self.line.push_front(applicant));
                continue;
            } else if objects.free_disk(size, cx) {
                continue;
            } else if matches!(purpose, Purpose::Download(copy) if arrivals.is_only_a_precaution(copy)) {
                Err(self.full(size, objects))
            } else if can_fit && matches!(purpose, Purpose::Download(_)) && self.has_margin(objects) {
                // A full disk must not make held results unreadable.
                Ok(objects.extents.allocate_memory(size))
            } else if let patience = self.ask_owners_for(size, objects, cx)
                && objects.has_refused_since(since + patience)
                && !arrivals.is_downloading()
            {
                if objects.is_disk_at_fault && self.line[0].outwaits_fault(arrivals, cx.now) {
                    if !self.line[0].has_been_sent_back() {
                        self.unwarned.push(purpose);
                    }
                    // It goes to the back, so that those behind it can be refused in time.
                    self.line[0].since = cx.now;
                    self.line.rotate_left(1);
                    continue;
                }
                Err(self.full(size, objects))
            } else if self.line[0].has_been_sent_back()
                && let Some(later) = self.line.iter().position(|it| !it.has_been_sent_back())
            {
                // It may fit, and would otherwise wait for `PATIENCE` too, as would every other while the fault lasts.
                self.move_to_front(later);
                continue;
            } else {
                return None;
            };
            self.line.pop_front();
            return Some((purpose, decision));
        }
    }

    /// Room for a small output that is already at hand, and so does not wait. It may overdraw the budget.
    pub fn admit_now(
        &mut self,
        size: u64,
        is_downloading: bool,
        objects: &mut ObjectTable,
        cx: &mut Context,
    ) -> Result<Extent, StoreFull> {
        let fits = size <= self.budget && self.evict_for(size, objects, cx);
        let is_full = !fits && objects.is_disk_full(cx.now) && !objects.free_disk(size, cx);
        if is_full {
            self.ask_owners_for(size, objects, cx);
        }
        // It cannot wait to see whether the running downloads are held, so their room does not count against it.
        let may_overdraw = || {
            self.has_margin(objects)
                || (is_downloading && objects.copies.bytes_in_memory() <= self.budget + self.margin())
        };
        if size > self.budget || (is_full && !may_overdraw()) {
            return Err(self.full(size, objects));
        }
        if !fits {
            self.spill_for(size, objects, cx);
        }
        Ok(objects.extents.allocate_memory(size))
    }

    /// Room that nobody needs yet. It evicts nothing, and leaves half of the budget free. It cannot be taken back during
    /// a step, so it counts against no applicant until it is filled, and may thus overdraw the budget by its share.
    pub fn admit_spares(&self, size: u64, objects: &mut ObjectTable) -> Vec<Extent> {
        let free_bytes = (self.budget / 2).saturating_sub(objects.extents.memory_bytes());
        let share = (self.budget / SPARES_SHARE).saturating_sub(objects.extents.unfilled_bytes());
        let bytes = if self.line.is_empty() { free_bytes.min(share).min(SPARES_BYTES) } else { 0 };
        (0..bytes / size.max(CARRIED_BYTES)).map(|_| objects.extents.allocate_ahead(size)).collect()
    }

    /// Makes room by dropping restored and cached copies only, unless others are waiting. Returns whether it has.
    pub fn clear_for(&self, size: u64, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        self.line.is_empty() && self.evict_for(size, objects, cx)
    }

    pub fn is_overdrawn(&self, objects: &ObjectTable) -> bool {
        objects.extents.needed_bytes() > self.budget
    }

    fn move_to_front(&mut self, place: usize) {
        let applicant = self.line.remove(place).expect("it is in line");
        self.line.push_front(applicant);
    }

    /// The process's next value would otherwise go straight to the disk, and could not linger.
    fn awaits_mirrors(&self, purpose: Purpose, cx: &Context) -> bool {
        let has_values = |process| self.lingering.first_of(OwnerId { node: cx.me.node, process }).is_some();
        matches!(purpose, Purpose::Create(process, _) if has_values(process))
    }

    /// Whether the line has not moved for long, because the disk is slow.
    pub fn is_held_up(&self, objects: &ObjectTable, now: Time) -> bool {
        objects.is_spilling()
            && self.line.front().is_some_and(|it| now - it.since.max(self.last_decision) >= PATIENCE)
    }

    pub fn waiting(&self) -> usize {
        self.line.len()
    }

    /// Has second copies moved elsewhere. Returns how long an applicant should wait for room.
    fn ask_owners_for(&mut self, size: u64, objects: &ObjectTable, cx: &mut Context) -> Duration {
        self.crowding.ask_for(size + self.margin(), objects, cx);
        if self.crowding.has_hope() || !self.lingering.is_empty() { PATIENCE_WITH_OWNERS } else { PATIENCE }
    }

    /// Drops discarded, unlisted, restored, archived and cached copies until `size` fits, and returns whether it does.
    fn evict_for(&self, size: u64, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        while !self.is_free(size, objects, cx.now) {
            if objects.free_discarded()
                || objects.settle_oldest_unlisted(cx)
                || objects.restored.evict_one(&mut objects.extents, cx.now)
            {
                continue;
            }
            // While there is room on the disk, the largest job can go there rather than take a small job's cache.
            let is_disk_full = objects.is_disk_full(cx.now);
            let spare = (is_disk_full && !objects.may_fault_pass(cx.now)).then_some((Kind::Spare, false));
            let mut victims =
                [(Kind::Archived, false), (Kind::Cached, !is_disk_full)].into_iter().chain(spare);
            let next = |(kind, spares_small_jobs)| {
                objects.copies.next_victim(kind, spares_small_jobs, &mut objects.extents)
            };
            let Some(victim) = victims.find_map(next) else { return false };
            objects.drop_and_report(victim, cx);
        }
        true
    }

    fn is_free(&self, size: u64, objects: &ObjectTable, now: Time) -> bool {
        self.bytes_with(size, objects, now) <= self.budget
    }

    /// What memory would hold with an extent of this size. Gaps that it cannot use count, beyond the margin, since
    /// their pages cannot be given back. They do not while the disk is full, or they would turn it away.
    fn bytes_with(&self, size: u64, objects: &ObjectTable, now: Time) -> u64 {
        let stranded = if objects.is_disk_full(now) { 0 } else { objects.extents.stranded_bytes(size) };
        objects.extents.needed_bytes() + padded(size) + stranded.saturating_sub(self.margin())
    }

    fn holds_back(&self, since: Time, now: Time) -> bool {
        now - since < HOLD_BACK && self.last_spill.is_none_or(|spilled| now - spilled >= SUSTAINED_WITHIN)
    }

    /// Spills enough for `size` and a margin, so that the disk stays busy. Returns whether room is coming.
    fn spill_for(&mut self, size: u64, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        let wanted = (self.bytes_with(size, objects, cx.now) + self.margin())
            .saturating_sub(self.budget + self.lingering.awaited_bytes(self.budget));
        while objects.spilling_bytes < wanted && !objects.is_disk_full(cx.now) {
            let next = |kind| objects.copies.next_victim(kind, false, &mut objects.extents);
            let Some(victim) = [Kind::Spare, Kind::Second, Kind::Primary].into_iter().find_map(next) else {
                break;
            };
            objects.spill(victim, true, cx);
        }
        if objects.is_spilling() {
            self.last_spill = Some(cx.now);
        }
        objects.is_spilling()
    }

    fn margin(&self) -> u64 {
        (self.budget / 16).min(64 << 20)
    }

    fn has_margin(&self, objects: &ObjectTable) -> bool {
        objects.extents.needed_bytes() <= self.budget + self.margin()
    }

    pub fn full(&self, size: u64, objects: &ObjectTable) -> StoreFull {
        let largest = if objects.is_disk_at_fault { Vec::new() } else { objects.copies.largest_owners(3) };
        StoreFull {
            size,
            capacity: self.budget,
            largest,
            is_disk_at_fault: objects.is_disk_at_fault && size <= self.budget,
            awaits_owners: self.crowding.has_hope() && size <= self.budget,
            is_for_second_copy: false,
        }
    }
}
