//! Moving an owner's copies of doubted results to other nodes, once they take far more than their share of its store.
//!
//! They come to that while no other node can take them, as before a second node has joined, or when the owner's copies take
//! the place of a dead runner's. **The owner frees its copy only once two other nodes have theirs** (`seconds.rs`).

use std::time::Duration;

use super::seconds::{self, Goal};
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::{Map, Seq, Time};

/// Copies are handed on from this many times the share, until they are within it. The gap keeps the owner from handing on
/// what it has just fetched.
const SHARES_TOLERATED: u64 = 2;

/// They share the owner's link with its job.
const BYTES_IN_FLIGHT: u64 = 32 << 20;

const LOOKED_AT_PER_TICK: usize = 1024;

/// After a round of the table, or a copy that no node would take, the owner waits this long or until a node joins.
const REST: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct HandingOn {
    is_over_share: bool,
    /// Where the round of the table has got to.
    hand: Seq,
    /// The results that are on their way, with their sizes.
    moving: Map<Seq, u64>,
    rests_until: Time,
}

impl HandingOn {
    pub fn rest(&mut self, now: Time) {
        self.rests_until = now + REST;
    }

    pub fn on_joined(&mut self) {
        self.rests_until = Time::default();
    }
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    let (OwnerState { handing_on, seconds, .. }, Services { cx, store, placement, .. }) =
        (&mut *state, &*services);
    let (used, share) = (store.lasting_bytes(), store.share_for_seconds(cx));
    let is_pressing = used > share.saturating_mul(SHARES_TOLERATED) || store.is_full_of_copies(cx);
    handing_on.is_over_share = used > share && (handing_on.is_over_share || is_pressing);
    handing_on.moving.retain(|&seq, _| seconds.is_at_work_on(seq));
    // A node that runs tasks has no less room than its peers, and two copies on those would take more than its one.
    let can_gain = placement.policy.runners() >= 2 && !placement.policy.is_runner(cx.me.node);
    if handing_on.is_over_share && can_gain && !state.is_suspended() {
        hand_on((used - share).min(BYTES_IN_FLIGHT), state, services);
    }
}

fn hand_on(wanted_bytes: u64, state: &mut OwnerState, services: &mut Services) {
    let (me, now) = (services.cx.me.node, services.cx.now);
    let mut moving_bytes: u64 = state.handing_on.moving.values().sum();
    for _ in 0..LOOKED_AT_PER_TICK {
        if moving_bytes >= wanted_bytes || now < state.handing_on.rests_until {
            return;
        }
        let Some(seq) = state.results.next_from(state.handing_on.hand) else {
            state.handing_on.hand = Seq(0);
            return state.handing_on.rest(now);
        };
        state.handing_on.hand = seq.nth(1);
        let is_here = state.results.second(seq) == Some(me) || super::is_first(state, seq, me);
        if is_here && seconds::may_go_elsewhere(state, seq) && !state.seconds.is_at_work_on(seq) {
            let size = state.results.get(seq).and_then(Entry::stored).expect("it is here").size;
            state.handing_on.moving.insert(seq, size);
            moving_bytes += size;
            seconds::take(state, seq, Goal::HandOn, services);
        }
    }
}
