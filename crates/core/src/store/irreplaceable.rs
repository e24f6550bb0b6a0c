//! Copies that their owner has marked *irreplaceable*: it has none itself, and a rebuild might not match.
//!
//! **Such a copy outlasts a verdict on its owner or on this node.** While its driver is silent it is an [orphan](super::orphans)
//! that no slow disk and no drain removes. It goes when its time is up, or once [an heir](super::heirs) has it.
//! When the node that was declared dead is back, the copy is reported to its owner, who may no longer list it.

use std::collections::BTreeMap;

use super::copies::{Cursor, Kind};
use super::object_table::ObjectTable;
use crate::context::Context;
use crate::{CopyId, IrreplaceableMessage, Message, OwnerId, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct Irreplaceable {
    /// The silent drivers that have such copies here, and when those go.
    expiries: BTreeMap<OwnerId, Time>,
    /// The owners whose copies are being reported.
    reports: BTreeMap<OwnerId, Cursor>,
}

impl Irreplaceable {
    /// The owner is a driver that has been declared dead, and may return.
    pub fn keep_until(&mut self, owner: OwnerId, expiry: Time) {
        self.reports.remove(&owner);
        self.expiries.entry(owner).and_modify(|it| *it = expiry.max(*it)).or_insert(expiry);
    }

    pub fn on_rejoined(&mut self, owner: OwnerId) {
        if self.expiries.remove(&owner).is_some() {
            self.report_to(owner);
        }
    }

    /// A silent owner is told when it is back.
    pub fn report_to(&mut self, owner: OwnerId) {
        if !self.expiries.contains_key(&owner) {
            self.reports.insert(owner, Cursor::default());
        }
    }

    pub fn is_reporting(&self) -> bool {
        !self.reports.is_empty()
    }

    pub fn silent_owners(&self) -> impl Iterator<Item = (OwnerId, Time)> {
        self.expiries.iter().map(|(&owner, &expiry)| (owner, expiry))
    }

    /// Reports or removes one copy. Returns whether there was anything to do.
    pub fn step(&mut self, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        self.report_next(objects, cx) || self.expire_next(objects, cx.now)
    }

    fn report_next(&mut self, objects: &mut ObjectTable, cx: &mut Context) -> bool {
        let Some(mut pass) = self.reports.first_entry() else { return false };
        if let Some(id) = objects.copies.next_irreplaceable_of(*pass.key(), pass.get_mut()) {
            report(id, objects, cx);
        } else {
            pass.remove();
        }
        true
    }

    fn expire_next(&mut self, objects: &mut ObjectTable, now: Time) -> bool {
        let Some((owner, _)) = self.silent_owners().find(|&(_, expiry)| expiry <= now) else { return false };
        match objects.copies.next_irreplaceable_of(owner, &mut Cursor::default()) {
            Some(id) => objects.remove(id),
            None => _ = self.expiries.remove(&owner),
        }
        true
    }
}

pub(super) fn report(id: CopyId, objects: &mut ObjectTable, cx: &mut Context) {
    // Its owner is asked before it gives way, and may then say that it is the first copy.
    objects.copies.set_kind(id, Kind::Second);
    cx.send(id.result.owner.node, Message::Irreplaceable(IrreplaceableMessage::Report(id)));
}
