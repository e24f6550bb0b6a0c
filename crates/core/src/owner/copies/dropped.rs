//! The copies of a doubted value that only recipes need, and that its owner's node does not keep (`results/doubted.rs`).
//!
//! **Such a value keeps its two copies, and `seconds` looks after them as it did while it was held.** They move to disk.

use super::seconds;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{Message, Seq};

/// The value has been dropped, or has got another copy since.
pub(super) fn set_aside(state: &mut OwnerState, seq: Seq, Services { cx, placement, .. }: &mut Services) {
    let stored = state.results.entry(seq).stored().expect("it needs a precaution").clone();
    let relied_on = [Some(stored.copies[0]), state.results.second(seq)];
    // Until then, one of the other copies may be about to take the place of either.
    let is_settled = seconds::is_protected(state, seq, cx)
        && !state.seconds.is_at_work_on(seq)
        && relied_on.iter().flatten().all(|&it| stored.is_readable_on(it, cx) && !placement.is_draining(it));
    for &node in &stored.copies {
        if is_settled && node != cx.me.node && !relied_on.contains(&Some(node)) {
            state.results.free_copies(seq, |each| each == node, cx);
        } else {
            cx.send_unhurried(
                node,
                Message::KeepForRecipes(state.results.copy(seq, stored.checksum)),
                stored.size,
            );
        }
    }
    if !is_settled {
        state.results.review_soon(seq);
    }
}
