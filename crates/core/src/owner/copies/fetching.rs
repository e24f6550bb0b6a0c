//! The downloads of second copies to their owner's node.
//!
//! A result waits for its download however slow the link is, unless it is dropped. Its runner bounds what waits (`runner/unsettled.rs`).
//! Second copies go to other machines only while the owner is short of room (`seconds.rs`).
//!
//! The owner fetches those later, so that they too outlast any number of other nodes. **That never delays or fails anything**:
//! it is done only while the link is idle and within the owner's share of its store, and a large download gives way to a reader.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::{STEPS_PER_TICK, seconds};
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::signal::{Keeping, Taker, Unavailable};
use crate::{CopyId, Extent, Seq, Time};

/// A download that nothing waits for starts only after a lull of this length.
const LULL: Duration = Duration::from_millis(250);

/// No such download starts while this much is on its way, since a reader's may have to queue behind it.
const IDLE_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Fetching {
    /// The downloads that are under way, with their sizes.
    running: BTreeMap<CopyId, u64>,
    running_bytes: u64,
    /// The last of those that was looked at to see whether it is still wanted.
    reviewed: Option<CopyId>,
    /// Results whose second copies are on other nodes.
    later: BTreeSet<Seq>,
    /// None of those is fetched before this time, because results are still going elsewhere or the last download failed.
    rests_until: Time,
}

impl Fetching {
    /// A download would slow the job's messages, so it waits for a lull.
    pub fn fetch_later(&mut self, seq: Seq, now: Time) {
        self.later.insert(seq);
        self.rests_until = now + LULL;
    }

    pub fn forget(&mut self, seq: Seq) {
        self.later.remove(&seq);
    }

    pub fn len(&self) -> usize {
        self.running.len() + self.later.len()
    }
}

/// Whether the owner's node would stay within its share with this much more.
pub(super) fn has_share_for(state: &OwnerState, size: u64, Services { cx, store, .. }: &Services) -> bool {
    store.lasting_bytes() + state.fetching.running_bytes + size <= store.share_for_seconds(cx)
}

/// Starts the download now, unless it is under way.
pub(super) fn start(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    download(state, seq, false, services);
}

fn download(state: &mut OwnerState, seq: Seq, gives_way: bool, services: &mut Services) {
    let Some(location) = state.results.location(seq, &mut services.cx) else { return };
    let (copy, size) = (location.copy, location.size);
    if state.fetching.running.contains_key(&copy) {
        return;
    }
    let taker = Taker::Owner { copy, keeping: Keeping::Second { gives_way } };
    if let Some(extent) = services.store.acquire(&location, taker, &mut services.cx) {
        seconds::on_fetched(state, copy, extent, services);
        services.store.unpin(extent);
    } else {
        state.fetching.running.insert(copy, size);
        state.fetching.running_bytes += size;
    }
}

/// The owner's node has the copy, or will not get it. The caller ends the pin.
pub(in crate::owner) fn on_fetched(
    state: &mut OwnerState,
    copy: CopyId,
    extent: Result<Extent, Unavailable>,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    state.fetching.running_bytes -= state.fetching.running.remove(&copy).expect("it was started");
    let stands = state.results.stored_as(copy).is_some();
    match extent {
        Ok(extent) if stands => seconds::on_fetched(state, copy, extent, services),
        // Another attempt has given another value, whose download is not this one.
        _ if !stands && state.results.get(seq).and_then(Entry::stored).is_some() => {}
        Err(_) if is_only_elsewhere(state, seq) && !state.seconds.is_at_work_on(seq) => {
            state.fetching.fetch_later(seq, services.cx.now);
        }
        _ => seconds::on_not_fetched(state, seq, extent.err().unwrap_or(Unavailable::NoSource), services),
    }
    catch_up(state, services);
}

/// Ends some of the downloads of values that have been dropped, which a slow link would otherwise keep in memory (promise 3).
pub(super) fn call_off_unwanted(state: &mut OwnerState, services: &mut Services) {
    let rest = (state.fetching.reviewed.map_or(Unbounded, Excluded), Unbounded);
    let next: Vec<_> =
        state.fetching.running.range(rest).take(STEPS_PER_TICK).map(|(&copy, _)| copy).collect();
    state.fetching.reviewed = next.get(STEPS_PER_TICK - 1).copied();
    for copy in next {
        if state.results.stored_as(copy).is_some() {
            seconds::end_if_unwanted(state, copy.result.seq, services);
        } else {
            services.store.call_off(copy, &mut services.cx);
        }
    }
}

fn is_idle(OwnerState { fetching, .. }: &OwnerState, Services { cx, store, .. }: &Services) -> bool {
    cx.now >= fetching.rests_until
        && fetching.running_bytes < IDLE_WINDOW_BYTES
        && store.is_disk_accepting(cx)
        && !store.is_fetching_for_others()
}

/// Fetches the oldest results first, since those are likely to be held the longest.
pub(super) fn catch_up(state: &mut OwnerState, services: &mut Services) {
    if state.fetching.later.is_empty() || !is_idle(state, services) {
        return;
    }
    for _ in 0..STEPS_PER_TICK {
        let Some(&seq) = state.fetching.later.first() else { return };
        let stored = state.results.get(seq).and_then(Entry::stored).filter(|_| is_only_elsewhere(state, seq));
        // One that is being seen to comes back here if it ends up elsewhere again.
        if let Some(size) = stored.map(|it| it.size).filter(|_| !state.seconds.is_at_work_on(seq)) {
            if state.fetching.running_bytes >= IDLE_WINDOW_BYTES || !has_share_for(state, size, services) {
                return;
            }
            download(state, seq, true, services);
        }
        state.fetching.later.remove(&seq);
    }
}

/// Whether both of the copies that the result relies on are on other nodes.
pub(super) fn is_only_elsewhere(state: &OwnerState, seq: Seq) -> bool {
    let me = state.results.owner.node;
    state.results.second(seq).is_some_and(|second| second != me && seconds::relies_on(state, seq, second))
        && !super::is_first(state, seq, me)
}
