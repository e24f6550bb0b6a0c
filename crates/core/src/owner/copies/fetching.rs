//! The downloads of second copies to their owner's node, and whether its link keeps up with them.
//!
//! Nothing estimates the link's speed. Downloads take turns, and one that has not ended within its [`allowance`] shows that
//! the link is behind. Second copies then go to other machines for a while (`seconds.rs`).
//!
//! The owner fetches those later, so that they too outlast any number of other nodes. **That never delays or fails anything**:
//! it is done only while the link is idle and within the owner's share of its store, and a large download gives way to a reader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::requests::share_a_machine;
use super::{STEPS_PER_TICK, seconds};
use crate::context::Context;
use crate::owner::results::entry::Entry;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::signal::{Keeping, Taker, Unavailable};
use crate::work::take_steps;
use crate::{CopyId, Extent, Seq, Time};

/// A result waits for its owner's link for this long, and as long as its bytes would take on a fast one.
const WAIT: Duration = Duration::from_millis(250);
const FAST_LINK_BYTES_PER_US: u64 = 1000;

/// A link that has fallen behind is tried again after this long. So few of a steady stream of results wait for it.
const BEHIND_FOR: Duration = Duration::from_secs(2);

/// No download starts from the line while this much is on its way. It is enough to fill a fast link.
const WINDOW_BYTES: u64 = 32 << 20;

/// The same for copies that nothing waits for, since a reader's download may have to queue behind them.
const IDLE_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Fetching {
    /// The downloads that are under way, with their sizes.
    running: BTreeMap<CopyId, u64>,
    running_bytes: u64,
    /// Results that lack their second copies, and wait for their turn.
    line: VecDeque<Seq>,
    /// Held results whose second copies are on other nodes.
    later: BTreeSet<Seq>,
    behind_until: Time,
    /// None of those is fetched before this time, because results are still going elsewhere or the last download failed.
    rests_until: Time,
}

impl Fetching {
    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }

    /// Another node has taken a copy that this link had not brought in time. If it had been no sooner, the first copy's
    /// node would be the slow one, and nothing would be gained by going round the owner.
    pub fn fall_behind(&mut self, now: Time) {
        self.behind_until = now + BEHIND_FOR;
    }

    /// A download would slow the job's messages, so it waits for a lull.
    pub fn fetch_later(&mut self, seq: Seq, now: Time) {
        self.later.insert(seq);
        self.rests_until = now + WAIT;
    }

    /// Nothing holds the result.
    pub fn forget(&mut self, seq: Seq) {
        self.later.remove(&seq);
    }

    pub fn len(&self) -> usize {
        self.running.len() + self.line.len() + self.later.len()
    }
}

/// How long a value of this size may wait for its turn and for its bytes.
pub(super) fn allowance(size: u64) -> Duration {
    WAIT + Duration::from_micros(size / FAST_LINK_BYTES_PER_US)
}

/// A copy from the owner's own machine uses no link, so it would be no sooner anywhere else.
pub(super) fn crosses_link(state: &OwnerState, seq: Seq, cx: &Context) -> bool {
    let stored = state.results.get(seq).and_then(Entry::stored);
    stored.is_some_and(|stored| !share_a_machine(stored.copies[0], cx.me.node, cx))
}

/// Whether the owner's node would stay within its share with this much more.
pub(super) fn has_share_for(state: &OwnerState, size: u64, Services { cx, store, .. }: &Services) -> bool {
    store.lasting_bytes() + state.fetching.running_bytes + size <= store.share_for_seconds(cx)
}

/// Starts the download in its turn.
pub(super) fn enqueue(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    if state.fetching.line.is_empty() && state.fetching.running_bytes < WINDOW_BYTES {
        start(state, seq, services);
    } else {
        state.fetching.line.push_back(seq);
    }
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
    advance(state, services);
}

/// Starts the downloads whose turn has come.
pub(super) fn advance(state: &mut OwnerState, services: &mut Services) {
    take_steps(STEPS_PER_TICK, || {
        // Those that have gone elsewhere leave the line though the window is full, or they would pile up.
        let Some(&seq) = state.fetching.line.front() else { return false };
        let is_wanted = state.seconds.awaits_owner(seq);
        if is_wanted && state.fetching.running_bytes >= WINDOW_BYTES {
            return false;
        }
        state.fetching.line.pop_front();
        if is_wanted {
            start(state, seq, services);
        }
        true
    });
    if !state.fetching.later.is_empty() && is_idle(state, services) {
        catch_up(state, services);
    }
}

fn is_idle(OwnerState { fetching, .. }: &OwnerState, Services { cx, store, .. }: &Services) -> bool {
    cx.now >= fetching.rests_until
        && fetching.line.is_empty()
        && fetching.running_bytes < IDLE_WINDOW_BYTES
        && store.is_disk_accepting(cx)
        && !store.is_fetching_for_others()
}

/// Fetches the oldest results first, since those are likely to be held the longest.
fn catch_up(state: &mut OwnerState, services: &mut Services) {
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

/// Whether the result is held, and both of the copies that it relies on are on other nodes.
pub(super) fn is_only_elsewhere(state: &OwnerState, seq: Seq) -> bool {
    let me = state.results.owner.node;
    state.results.second(seq).is_some_and(|second| second != me && seconds::relies_on(state, seq, second))
        && state.results.is_held(seq)
        && !super::is_first(state, seq, me)
}
