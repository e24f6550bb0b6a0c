//! Taking a copy because its owner has asked for one (`owner/copies/requests.rs`).
//!
//! The purpose decides whether there is room for the copy, and what the store then promises of it.

use super::Store;
use crate::context::Context;
use crate::signal::Taker;
use crate::{CopyId, CopyPurpose, Extent, JobId, Location, Message};

impl Store {
    pub fn take_copy(&mut self, purpose: CopyPurpose, location: &Location, cx: &mut Context) {
        let Location { copy, job, size, .. } = *location;
        let has_room = match purpose {
            CopyPurpose::Replica => self.objects.extents.needed_bytes() + size <= self.room.budget / 4 * 3,
            CopyPurpose::Mirror if !self.shares.admit_mirror(copy, size) => false,
            // A result waits for this copy, and another node may be quicker.
            CopyPurpose::Second if self.room.is_held_up(&self.objects, cx.now) => self.has(copy),
            _ => self.has(copy) || self.has_room_to_spare(size, cx),
        };
        if !has_room {
            self.keep_and_answer(purpose, copy, job, None, cx);
        }
        // An heir still tries, since no other may have room either. But the owner should not wait for that.
        if (has_room || purpose == CopyPurpose::First)
            && let Some(extent) =
                self.acquire(location, Taker::Asked { purpose, copy, job, has_refused: !has_room }, cx)
        {
            self.keep_and_answer(purpose, copy, job, Some(extent), cx);
        }
    }

    /// The copy was not at hand. Nobody here has a use for a new mirror, so that goes on to the disk. Ends the caller's pin.
    pub fn on_copy_fetched(
        &mut self,
        purpose: CopyPurpose,
        copy: CopyId,
        job: JobId,
        extent: Option<Extent>,
        cx: &mut Context,
    ) {
        self.keep_and_answer(purpose, copy, job, extent, cx);
        self.park_unused(extent.and((purpose == CopyPurpose::Mirror).then_some(copy)), cx);
    }

    /// Keeps the copy if it has come, and answers its owner. Ends the caller's pin.
    fn keep_and_answer(
        &mut self,
        purpose: CopyPurpose,
        copy: CopyId,
        job: JobId,
        extent: Option<Extent>,
        cx: &mut Context,
    ) {
        let owner = copy.result.owner.node;
        let is_answered = match (purpose, extent) {
            _ if cx.roster.is_dead(owner) => false,
            // A replica is a cached copy, and was reported as it arrived.
            (CopyPurpose::Replica, _) => false,
            // The owner takes this refusal to mean that the copy is not here.
            (CopyPurpose::First, None) => !self.has(copy),
            (_, None) => true,
            (CopyPurpose::First, Some(extent)) => {
                self.make_primary(copy, extent, job);
                true
            }
            // A mirror becomes spare only on its owner's word, since the owner's own copy may have been damaged meanwhile.
            (CopyPurpose::Second | CopyPurpose::Mirror, Some(extent)) => {
                self.keep_as_second(copy, extent, job);
                // The owner may fall silent before it has said so.
                if purpose == CopyPurpose::Second {
                    self.objects.copies.mark_irreplaceable(copy, None);
                }
                true
            }
        };
        if is_answered {
            cx.send(owner, Message::CopyTaken { purpose, copy, is_taken: extent.is_some() });
        }
        extent.into_iter().for_each(|extent| self.unpin(extent));
    }
}
