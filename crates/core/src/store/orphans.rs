//! The results of a driver that was declared dead for its silence. They are kept on disk, in case it returns.
//!
//! An orphan is the one kind of copy that its owner need not list, so it costs others nothing: it leaves shared memory
//! within promise 3's limit, whether or not it has reached the disk, and it is dropped when anything else needs the
//! disk. A driver that returns claims the copies that it still lists, and is told which of them are gone.
//!
//! An [irreplaceable](super::irreplaceable) orphan is only sent to the disk here. Nothing in this file drops it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::copies::{Cursor, Kind};
use super::object_table::{ObjectTable, SPILL_WINDOW_BYTES};
use super::to_disk::ToDisk;
use crate::context::Context;
use crate::timing::{ORPHANS_KEPT_FOR, ORPHANS_LEAVE_MEMORY_WITHIN};
use crate::{CopyId, Message, NodeId, OwnerId, ProcessId, Time};

/// A driver sends its claims as it rejoins. What is unclaimed after this long, it has no use for.
const CLAIMS_ARRIVE_WITHIN: Duration = Duration::from_secs(20);

/// Dropping an orphan takes less than this. Millions take seconds, so that has to begin before their time is up.
const TIME_TO_DROP: Duration = Duration::from_micros(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Orphans(BTreeMap<NodeId, Absence>);

/// What is being done about one driver's copies.
#[derive(Clone, Debug)]
struct Absence {
    owner: OwnerId,
    pass: Pass,
    cursor: Cursor,
    /// At least the number of orphans in shared memory that the spilling pass has yet to reach.
    unspilled: u32,
    leave_memory_by: Time,
    expiry: Time,
}

/// Each is one pass over the driver's copies, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    Marking,
    Spilling,
    AwaitingExpiry,
    Dropping,
    Done,
}

impl Orphans {
    pub fn on_verdict(&mut self, driver: NodeId, objects: &ObjectTable, now: Time) {
        let owner = OwnerId { node: driver, process: ProcessId::DRIVER };
        if objects.copies.of_owner(owner).next().is_none() {
            return;
        }
        let earlier = self.0.get(&driver).filter(|absence| absence.is_in_memory());
        let leave_memory_by = earlier.map_or(now + ORPHANS_LEAVE_MEMORY_WITHIN, |it| it.leave_memory_by);
        let (pass, cursor, expiry) = (Pass::Marking, Cursor::default(), now + ORPHANS_KEPT_FOR);
        self.0.insert(driver, Absence { owner, pass, cursor, unspilled: 0, leave_memory_by, expiry });
    }

    /// The marking must have finished, since it could not tell a copy that has been claimed from one that has not.
    pub fn on_rejoined(&mut self, driver: NodeId, now: Time) {
        self.0.entry(driver).and_modify(|absence| absence.expiry = now + CLAIMS_ARRIVE_WITHIN);
    }

    pub fn is_marking_those_of(&self, driver: NodeId) -> bool {
        self.0.get(&driver).is_some_and(|absence| absence.pass == Pass::Marking)
    }

    /// Deals with one copy. Returns whether there was anything to do.
    pub fn step(&mut self, objects: &mut ObjectTable, to_disk: &mut ToDisk, cx: &mut Context) -> bool {
        let has_worked = self.0.values_mut().any(|absence| absence.step(objects, to_disk, cx));
        self.0.retain(|_, absence| absence.pass != Pass::Done);
        has_worked
    }

    /// The next steps drop them all.
    pub fn expire_all(&mut self, now: Time) {
        self.0.values_mut().for_each(|absence| absence.expiry = now);
    }

    /// Whether some orphans may still look like the copies of a live owner.
    pub fn is_marking(&self) -> bool {
        self.0.values().any(|absence| absence.pass == Pass::Marking)
    }

    pub fn is_spilling(&self) -> bool {
        self.0.values().any(Absence::is_in_memory)
    }
}

impl Absence {
    fn is_in_memory(&self) -> bool {
        matches!(self.pass, Pass::Marking | Pass::Spilling)
    }

    fn begin(&mut self, pass: Pass) {
        (self.pass, self.cursor) = (pass, Cursor::default());
    }

    fn step(&mut self, objects: &mut ObjectTable, to_disk: &mut ToDisk, cx: &mut Context) -> bool {
        match self.pass {
            Pass::Marking => self.mark_next(objects, to_disk, cx.now),
            Pass::Spilling | Pass::AwaitingExpiry if self.expiry <= cx.now => self.begin(Pass::Dropping),
            Pass::Spilling => return self.spill_next(objects, cx),
            Pass::AwaitingExpiry | Pass::Done => return false,
            Pass::Dropping => match objects.copies.next_of(self.owner, &mut self.cursor) {
                Some((id, _)) if objects.copies.is_replaceable_orphan(id) => objects.remove(id),
                Some(_) => {}
                None => self.begin(Pass::Done),
            },
        }
        true
    }

    /// A cached copy is dropped, since some other node has the primary. So is an archived one, which nothing holds.
    fn mark_next(&mut self, objects: &mut ObjectTable, to_disk: &mut ToDisk, now: Time) {
        match objects.copies.next_of(self.owner, &mut self.cursor) {
            Some((id, _)) if objects.copies.is_irreplaceable(id) => {
                objects.copies.set_kind(id, Kind::Orphan);
                to_disk.add(id, now);
            }
            Some((id, copy)) if matches!(copy.kind, Kind::Cached | Kind::Archived) => objects.remove(id),
            Some((id, copy)) => {
                self.unspilled = self.unspilled.saturating_add(u32::from(!copy.extent.is_on_disk()));
                objects.copies.set_kind(id, Kind::Orphan);
            }
            None => self.begin(Pass::Spilling),
        }
    }

    /// Returns false if it has to wait for the disk.
    fn spill_next(&mut self, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        let mut cursor = self.cursor;
        match objects.copies.next_of(self.owner, &mut cursor) {
            Some((id, copy)) if objects.copies.is_replaceable_orphan(id) && !copy.extent.is_on_disk() => {
                let is_late = cx.now + TIME_TO_DROP * self.unspilled >= self.leave_memory_by;
                if is_late || objects.is_disk_full(cx.now) {
                    objects.remove(id);
                } else if objects.spilling_bytes < SPILL_WINDOW_BYTES {
                    objects.spill(id, false, cx);
                } else {
                    return false;
                }
                (self.cursor, self.unspilled) = (cursor, self.unspilled.saturating_sub(1));
            }
            Some(_) => self.cursor = cursor,
            None => self.begin(Pass::AwaitingExpiry),
        }
        true
    }
}

/// The owner still lists this copy. Whatever this node had reported to its earlier incarnation may have been lost.
pub(super) fn claim(id: CopyId, objects: &mut ObjectTable, cx: &mut Context) {
    match objects.copies.get(id).map(|copy| copy.kind) {
        Some(Kind::Orphan) => objects.copies.set_kind(id, Kind::Primary),
        Some(Kind::Primary | Kind::Spare | Kind::Second | Kind::Cached | Kind::Archived) => {}
        None => cx.send(id.result.owner.node, Message::Dropped(id)),
    }
}
