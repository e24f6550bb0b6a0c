//! Keeps an owner's recipes within its memory budget, without ever evicting one.
//!
//! A value that the owner's node keeps needs no recipe. So lineage is *cut* by fetching a result to that
//! node's disk, after which the recipes that only it descended from go by themselves. If the value is
//! larger than those recipes, they are *packed* onto that disk instead, and the value stays where it is.
//!
//! Recipes also retain kept values, such as their arguments. Those have a budget of their own, above which a result
//! is cut if that frees far more of them than it costs.

pub(super) mod input_snapshots;
pub(super) mod nested_reads;
pub(super) mod pacing;
pub(super) mod spilled_lineage;
pub(super) mod verifying;

use std::collections::BTreeMap;
use std::time::Duration;

use super::copies::securing;
use super::results::entry::Entry;
use super::state::OwnerState;
use crate::services::Services;
use crate::signal::Keeping;
use crate::{CopyId, ProcessId, ResultKind, Seq, TaskSeq, Time};
use spilled_lineage::Packed;

/// A driver's budget grows to one part in so many of the memory that is still available. That shrinks as recipes take it, so any
/// number of drivers on one machine leave some. The upper limit is about 20 million steps of chains.
const AVAILABLE_PER_BUDGET: u64 = 16;
const LARGEST_BUDGET_BYTES: u64 = 2 << 30;

/// It grows only with the number of calls, since that is what makes cuts costly. A few large recipes go to the disk cheaply.
const BUDGET_PER_CALL_BYTES: u64 = 512;

/// How many results are looked at, or recipes packed, in one tick while the budget is exceeded.
const SCAN_PER_TICK: usize = 16 << 10;

/// Cuts must not crowd out the work.
const CUTS_IN_FLIGHT: usize = 2048;
const BYTES_IN_FLIGHT: u64 = 256 << 20;

/// A cut holds its result for no longer than this. It may be waiting for a slow disk, and memory that has no other
/// reference must be reclaimed within 30 s.
const CUT_HOLDS_FOR: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub(super) struct Lineage {
    budget_bytes: u64,
    /// Where the scan has got to.
    hand: Seq,
    cuts: usize,
    cutting_bytes: u64,
    /// The results that cuts hold, and until when.
    held: BTreeMap<Seq, Time>,
}

impl Lineage {
    pub fn new(budget_bytes: u64) -> Self {
        Self {
            budget_bytes: budget_bytes.max(1),
            hand: Seq(0),
            cuts: 0,
            cutting_bytes: 0,
            held: BTreeMap::new(),
        }
    }
}

/// What each of a task's results will keep alive. An ancestor's weight is split among its retainers.
#[derive(Clone, Copy)]
pub(super) struct Weight {
    pub recipe_bytes: u32,
    pub kept_bytes: u32,
}

/// A generator's item shares the weight with the items before it, since no others need follow.
pub(super) fn weigh(state: &OwnerState, seq: TaskSeq, result: Seq) -> Weight {
    let task = state.tasks.get(seq).expect("it has a run");
    let ancestors =
        task.handles().iter().filter_map(|&handle| Some((handle.seq, state.results.own(handle)?)));
    let inherited: u64 = ancestors.clone().map(|(_, it)| u64::from(it.lineage_bytes / it.retains)).sum();
    let kept = state.results.kept_share(ancestors.map(|(seq, _)| seq), task.is_doubted());
    let shares = task.template.returns.max(state.results.get(result).and_then(|it| it.output).unwrap_or(0));
    let for_each_result = |bytes: u64| (bytes / u64::from(shares)).try_into().unwrap_or(u32::MAX);
    Weight {
        recipe_bytes: for_each_result(task.bytes() + task.earlier.bytes() + inherited),
        kept_bytes: for_each_result(kept),
    }
}

/// Cuts a new result that has a long history. A running total is never held long enough for the scan to
/// find it, and this also bounds how much one rebuild can replay.
pub(super) fn on_ready(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    let long = state.lineage.budget_bytes / if excess(state, services) > 0 { 1024 } else { 4 };
    let retains_too_much = retains_too_much(state, services);
    let entry = state.results.entry(seq);
    let lineage_bytes = u64::from(entry.lineage_bytes);
    let is_long = lineage_bytes >= long && entry.stored().is_some_and(|stored| stored.size <= lineage_bytes);
    if (retains_too_much && frees_kept_values(entry))
        || (is_long && !services.store.is_disk_full(&services.cx))
    {
        cut(state, seq, services);
    }
}

/// While a budget is exceeded, goes round the held results, and cuts or packs their histories.
pub(super) fn scan(state: &mut OwnerState, services: &mut Services) {
    let (excess, retains_too_much) = (excess(state, services), retains_too_much(state, services));
    // Moving recipes to a full disk would gain nothing. Freeing kept values is what makes room there.
    let must_relieve = |services: &Services| excess > 0 && !services.store.is_disk_full(&services.cx);
    let mut work = 0;
    while work < SCAN_PER_TICK && (retains_too_much || must_relieve(services)) {
        let Some(seq) =
            state.results.next_from(state.lineage.hand).filter(|it| it.kind() == ResultKind::Output)
        else {
            state.lineage.hand = Seq(0);
            return;
        };
        if retains_too_much {
            work += weigh_again(state, seq);
        }
        let entry = state.results.entry(seq);
        let done = if retains_too_much && entry.holds > 0 && frees_kept_values(entry) {
            cut(state, seq, services).then_some(0)
        } else if must_relieve(services) {
            relieve(state, seq, excess, services)
        } else {
            Some(0)
        };
        let Some(done) = done else { return };
        work += 1 + done;
        state.lineage.hand = seq.nth(1);
    }
}

/// Readers that have gone took their shares of a result's kept values with them, and those now fall to the readers that remain.
/// The scan comes to ancestors first, so one round corrects a whole history. Returns how many handles it went through.
fn weigh_again(state: &mut OwnerState, seq: Seq) -> usize {
    // One that has been cut, or whose cut has failed, weighs nothing and must not be cut again.
    let has_weight = state.results.entry(seq).kept_bytes > 0;
    let Some(task) = state.results.task_of(seq).filter(|_| has_weight) else { return 0 };
    let kept_bytes = weigh(state, task, seq).kept_bytes;
    state.results.entry(seq).change(|it| it.kept_bytes = kept_bytes);
    state.tasks.task(task).handles().len()
}

/// The budget is well within the store's, so that the values fit there if the disk is small.
pub(super) fn retains_too_much(state: &OwnerState, services: &Services) -> bool {
    state.results.retained_bytes() > (state.lineage.budget_bytes / 4).min(services.store.budget_bytes() / 8)
}

/// Whether a cut would free at least twice what it keeps. At any less, one cut in a chain would justify the next.
fn frees_kept_values(entry: &Entry) -> bool {
    entry.output.is_some() && entry.stored().is_some_and(|stored| 2 * stored.size <= entry.kept_bytes.into())
}

/// Frees a result's history in the cheapest way, if any is cheap enough. Returns how many recipes and handles
/// it went through, or `None` if it must wait for other cuts.
fn relieve(state: &mut OwnerState, seq: Seq, excess: u64, services: &mut Services) -> Option<usize> {
    let entry = state.results.entry(seq);
    // A pack stops at a replica or a doubted value, so the history behind that needs a pack of its own. But only a held result is cut.
    let (is_held, stops_packs) = (entry.holds > 0, entry.is_replicated() || entry.needs_precaution());
    let size = entry.stored().filter(|_| is_held).map(|stored| stored.size);
    let lineage_bytes = u64::from(entry.lineage_bytes);
    // With no history, it would save less than it costs to remember a copy on disk.
    let least = 2 * state.tasks.mean_bytes();
    let is_wanted = (is_held || stops_packs) && lineage_bytes >= least;
    let Some(task) = state.results.task_of(seq).filter(|_| is_wanted) else { return Some(0) };
    if size.is_some_and(|size| size <= lineage_bytes) {
        return cut(state, seq, services).then_some(0);
    }
    let handles = state.tasks.task(task).handles().len();
    let Packed { recipes, shared_bytes } = spilled_lineage::pack(state, task, services);
    if recipes > 0 {
        state.results.entry(seq).change(|it| it.lineage_bytes = shared_bytes.try_into().unwrap_or(u32::MAX));
        return Some(recipes + handles);
    }
    // Only a cut can free a shared history. The further over budget, the larger a value it takes.
    let limit = shared_bytes.saturating_mul(1 << (2 * (excess - 1)).min(24));
    let is_cheap = shared_bytes >= least && size.is_some_and(|size| size <= limit);
    (!is_cheap || cut(state, seq, services)).then_some(handles)
}

/// The copy has arrived, or never will.
pub(super) fn on_fetched(
    state: &mut OwnerState,
    copy: CopyId,
    size: u64,
    is_kept: bool,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    state.lineage.cuts -= 1;
    state.lineage.cutting_bytes -= size;
    if let Some(task) =
        state.results.task_of(seq).filter(|_| is_kept && state.results.entry(seq).is_finished())
    {
        state.results.entry(seq).output = None;
        state.tasks.lose_dependent(task, &mut state.results);
        services.store.park(copy, &mut services.cx);
    }
    if state.lineage.held.remove(&seq).is_some() {
        state.results.release(seq);
    }
}

/// Lets go of the results whose cuts are overdue. Such a cut still succeeds if something else holds the result.
pub(super) fn expire(state: &mut OwnerState, now: Time) {
    state.lineage.held.retain(|&seq, until| {
        if *until <= now {
            state.results.release(seq);
        }
        *until > now
    });
}

/// By how many quarters of the budget the recipes of unheld results exceed it, rounded up.
fn excess(state: &OwnerState, services: &Services) -> u64 {
    let is_driver = state.results.owner.process == ProcessId::DRIVER;
    let spare_bytes = if is_driver { services.available_memory_bytes / AVAILABLE_PER_BUDGET } else { 0 };
    let earned_bytes = (state.tally.finished * BUDGET_PER_CALL_BYTES).min(LARGEST_BUDGET_BYTES);
    let budget_bytes = state.lineage.budget_bytes.max(spare_bytes.min(earned_bytes));
    let recipes = state.results.unheld().saturating_sub(state.spilled_lineage.len());
    let history_bytes = recipes as u64 * state.tasks.mean_bytes() + state.tasks.step_bytes();
    (4 * history_bytes.saturating_sub(budget_bytes)).div_ceil(budget_bytes)
}

/// Returns false if no more can be cut for now.
fn cut(state: &mut OwnerState, seq: Seq, services: &mut Services) -> bool {
    let Lineage { cuts, cutting_bytes, .. } = state.lineage;
    if cuts >= CUTS_IN_FLIGHT || cutting_bytes >= BYTES_IN_FLIGHT {
        return false;
    }
    let entry = state.results.entry(seq);
    let has_recipe = entry.output.is_some() && entry.is_available(&services.cx);
    let Some((checksum, size)) = entry.stored().filter(|_| has_recipe).map(|it| (it.checksum, it.size))
    else {
        return true;
    };
    // Its descendants are weighed as if this had already worked. If it fails, a later one is cut instead.
    entry.change(|it| (it.lineage_bytes, it.kept_bytes) = (0, 0));
    if state.lineage.held.insert(seq, services.cx.now + CUT_HOLDS_FOR).is_none() {
        state.results.hold(seq);
    }
    state.lineage.cuts += 1;
    state.lineage.cutting_bytes += size;
    if !securing::keep(state, seq, Keeping::Cut { size }, services) {
        on_fetched(state, state.results.copy(seq, checksum), size, true, services);
    }
    true
}
