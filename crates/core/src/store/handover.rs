//! Emptying the store of a node that is draining.
//!
//! Each copy is offered to its owner, who finds it a new home and then frees it here. So the owner never
//! believes that a value is lost. An offer that comes to nothing is simply made again.

use std::time::Duration;

use super::copies::Copies;
use crate::context::Context;
use crate::{CopyId, Map, Message, Time};

/// This many are on offer at a time.
const WINDOW: usize = 512;
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Handover {
    offered: Map<CopyId, Time>,
}

impl Handover {
    /// Returns whether all is handed over. A local owner's copies stay, since they end with it.
    pub fn advance(&mut self, copies: &Copies, cx: &mut Context) -> bool {
        self.offered.retain(|&copy, since| copies.get(copy).is_some() && cx.now - *since < OFFER_AGAIN_AFTER);
        if self.offered.len() <= WINDOW / 2 {
            let me = cx.me.node;
            let unoffered =
                copies.of_owners(|owner| owner.node != me).filter(|copy| !self.offered.contains_key(copy));
            for copy in unoffered.take(WINDOW / 2).collect::<Vec<_>>() {
                self.offered.insert(copy, cx.now);
                cx.send(copy.result.owner.node, Message::Offer(copy));
            }
        }
        self.offered.is_empty()
    }
}
