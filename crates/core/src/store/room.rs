//! Admission to shared memory, first come, first served.
//!
//! When room is short, restored, archived and cached copies are dropped, then the applicant is held back for a moment in case
//! owners free something, then copies are spilled. If all that remains is in use, the applicant gets an
//! extent on disk. So it never waits for another task, and only a full disk turns it away. A restore is
//! refused instead, since its copy is on disk already.

use std::collections::VecDeque;
use std::time::Duration;

use super::copies::Kind;
use super::shelf::Shelf;
use super::space::padded;
use crate::context::Context;
use crate::{CopyId, Extent, ProcessId, RequestId, StoreFull, Time};

const HOLD_BACK: Duration = Duration::from_millis(200);

/// Pressure that returns this soon after a spill is not going to pass by itself.
const SUSTAINED_WITHIN: Duration = Duration::from_secs(1);

/// How long an applicant waits with both memory and disk full before it is refused.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub(super) struct Applicant {
    pub size: u64,
    pub purpose: Purpose,
    pub since: Time,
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
    line: VecDeque<Applicant>,
    last_spill: Option<Time>,
}

impl Room {
    pub fn new(budget: u64) -> Self {
        Self { budget, line: VecDeque::new(), last_spill: None }
    }

    pub fn apply(&mut self, applicant: Applicant) {
        self.line.push_back(applicant);
    }

    /// Returns whether any was waiting.
    pub fn withdraw(&mut self, mut is_withdrawn: impl FnMut(Purpose) -> bool) -> bool {
        let before = self.line.len();
        self.line.retain(|applicant| !is_withdrawn(applicant.purpose));
        self.line.len() < before
    }

    /// The next applicant whose fate is decided, if any is.
    pub fn admit(
        &mut self,
        shelf: &mut Shelf,
        cx: &mut Context,
    ) -> Option<(Purpose, Result<Extent, StoreFull>)> {
        loop {
            let Applicant { size, purpose, since } = *self.line.front()?;
            let can_fit = size <= self.budget;
            let decision = if !can_fit && matches!(purpose, Purpose::Create(..)) {
                Err(self.full(size, shelf))
            } else if can_fit && self.evict_for(size, shelf, cx) {
                Ok(shelf.extents.allocate_memory(size))
            } else if let Purpose::Restore(_) = purpose {
                if can_fit && self.spill_for(size, shelf, cx) {
                    return None;
                }
                Err(StoreFull { size, capacity: self.budget, largest: Vec::new() })
            } else if can_fit && (self.holds_back(since, cx.now) || self.spill_for(size, shelf, cx)) {
                return None;
            } else if !shelf.is_disk_full(cx.now) {
                let applicant = self.line.pop_front()?;
                shelf.reserve(applicant, cx).unwrap_or_else(|applicant| self.line.push_front(applicant));
                continue;
            } else if can_fit && matches!(purpose, Purpose::Download(_)) && self.has_margin(shelf) {
                // A full disk must not make held results unreadable.
                Ok(shelf.extents.allocate_memory(size))
            } else if cx.now - since >= PATIENCE {
                Err(self.full(size, shelf))
            } else {
                return None;
            };
            self.line.pop_front();
            return Some((purpose, decision));
        }
    }

    /// Room for a small output that is already at hand, and so does not wait. It may overdraw the budget.
    pub fn admit_now(&mut self, size: u64, shelf: &mut Shelf, cx: &mut Context) -> Result<Extent, StoreFull> {
        let fits = size <= self.budget && self.evict_for(size, shelf, cx);
        if size > self.budget || (!fits && shelf.is_disk_full(cx.now) && !self.has_margin(shelf)) {
            return Err(self.full(size, shelf));
        }
        if !fits {
            self.spill_for(size, shelf, cx);
        }
        Ok(shelf.extents.allocate_memory(size))
    }

    /// Makes room by dropping restored and cached copies only, unless others are waiting. Returns whether it has.
    pub fn clear_for(&self, size: u64, shelf: &mut Shelf, cx: &mut Context) -> bool {
        self.line.is_empty() && self.evict_for(size, shelf, cx)
    }

    pub fn is_overdrawn(&self, shelf: &Shelf) -> bool {
        shelf.extents.memory_bytes() > self.budget
    }

    pub fn waiting(&self) -> usize {
        self.line.len()
    }

    /// Drops restored, archived and cached copies until `size` fits, and returns whether it does.
    fn evict_for(&self, size: u64, shelf: &mut Shelf, cx: &mut Context) -> bool {
        while shelf.extents.memory_bytes() + padded(size) > self.budget {
            if shelf.restored.evict_one(&mut shelf.extents, cx.now) {
                continue;
            }
            let mut victims = [Kind::Archived, Kind::Cached].into_iter();
            let Some(victim) = victims.find_map(|kind| shelf.copies.next_victim(kind, &shelf.extents)) else {
                return false;
            };
            shelf.drop_and_report(victim, cx);
        }
        true
    }

    fn holds_back(&self, since: Time, now: Time) -> bool {
        now - since < HOLD_BACK && self.last_spill.is_none_or(|spilled| now - spilled >= SUSTAINED_WITHIN)
    }

    /// Spills enough for `size` and a margin, so that the disk stays busy. Returns whether room is coming.
    fn spill_for(&mut self, size: u64, shelf: &mut Shelf, cx: &mut Context) -> bool {
        let wanted =
            (shelf.extents.memory_bytes() + padded(size) + self.margin()).saturating_sub(self.budget);
        while shelf.spilling_bytes < wanted && !shelf.is_disk_full(cx.now) {
            let Some(victim) = shelf.copies.next_victim(Kind::Primary, &shelf.extents) else { break };
            shelf.spill(victim, true, cx);
        }
        if shelf.spilling_bytes > 0 {
            self.last_spill = Some(cx.now);
        }
        shelf.spilling_bytes > 0
    }

    fn margin(&self) -> u64 {
        (self.budget / 16).min(64 << 20)
    }

    fn has_margin(&self, shelf: &Shelf) -> bool {
        shelf.extents.memory_bytes() <= self.budget + self.margin()
    }

    fn full(&self, size: u64, shelf: &Shelf) -> StoreFull {
        StoreFull { size, capacity: self.budget, largest: shelf.copies.largest_owners(3) }
    }
}
