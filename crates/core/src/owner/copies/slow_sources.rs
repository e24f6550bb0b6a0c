//! What an owner does for a reader whose download crawls.
//!
//! It names another copy if there is one. Otherwise the reader waits, since no task runs again for mere slowness. A source
//! that is stuck counts as a failed node, and the value is then rebuilt if that would be sooner. The download goes on
//! meanwhile, and the value stands whatever becomes of the rebuild.

use std::time::Duration;

use crate::owner::lineage::{pacing, spilled_lineage};
use crate::owner::results::entry::{Entry, Stored, Value};
use crate::owner::state::OwnerState;
use crate::owner::tasks::starting;
use crate::services::Services;
use crate::timing::{HICCUP, PING_AFTER};
use crate::wire::prorate;
use crate::{Crawl, Message, NodeId, Output, Seq, Set, TaskSeq};

/// A value that would take more tasks than this to make again is waited for.
const TASKS_LIMIT: usize = 256;

/// The time that some tasks take in all, and along their longest chain.
struct Cost {
    total: Duration,
    longest: Duration,
    /// The archived values that they would make again, rather than read from a shunned node.
    bypassed: Vec<Seq>,
}

pub(in crate::owner) fn on_crawling(
    state: &mut OwnerState,
    reader: NodeId,
    crawl: Crawl,
    services: &mut Services,
) {
    let Crawl { copy, source, .. } = crawl;
    let Services { cx, placement, .. } = services;
    if (!crawl.is_compared && !placement.policy.is_shunned(source))
        || cx.suspicion.is_fleet_overloaded(cx.now)
    {
        return;
    }
    state.stuck_sources.retain(|&node| placement.policy.is_shunned(node));
    // Every source seems slow to a reader whose own link is.
    let Some(stored) = state.results.stored_as(copy).filter(|_| !placement.policy.is_shunned(reader)) else {
        return;
    };
    let idle_cpus = placement.policy.idle_cpus_besides(source, TASKS_LIMIT);
    // While every CPU is busy a wait costs nothing. And a node that has stopped is for suspicion to deal with.
    // If this node is the reader, its own requests may not be getting out, though it still hears the source.
    let is_answering = cx.suspicion.silence(source, cx.now) < 2 * PING_AFTER
        // The report may be of the silence that has just ended.
        && !placement.outages.has_just_recovered(source, PING_AFTER, cx.now)
        && (reader != cx.me.node || cx.suspicion.unproven(source, cx.now) < 2 * PING_AFTER);
    let is_laggard = (idle_cpus > 0 && is_answering) || placement.policy.is_shunned(source);
    if is_laggard {
        placement.policy.shun(source, cx.now);
    }
    // A source stays stuck for as long as it is shunned, or each of its readers would wait for it in turn.
    state.stuck_sources.extend(crawl.is_stuck.then_some(source));
    let is_fit =
        |node| node != source && !placement.policy.is_shunned(node) && stored.is_readable_on(node, cx);
    let others = stored.copies.iter().copied().filter(|&node| is_fit(node));
    if let Some(to) = others.min_by_key(|&node| node != reader) {
        cx.send(reader, Message::Divert { copy, to });
    } else if is_laggard && state.stuck_sources.contains(&source) && can_be_replaced(stored) {
        let size = stored.size;
        if replace(state, crawl, idle_cpus.max(1), services) {
            replace_neighbours(state, crawl, size, services);
        }
    }
}

/// Whether to turn down the outputs of a replaced attempt on a shunned node. If accepted, they would be slow to
/// fetch, and their inputs freed meanwhile. The replacement is the better bet if it takes less than a hiccup, and
/// needs nothing more from that node.
pub(in crate::owner) fn is_better_made_elsewhere(
    state: &OwnerState,
    task: TaskSeq,
    runner: NodeId,
    outputs: &[Output],
    ran_us: u32,
    services: &Services,
) -> bool {
    let is_stranded = |stored: &Stored| stored.copies[..] == [runner] && !stored.is_being_replaced;
    let is_within_reach =
        |&input| state.results.own(input).is_some_and(|entry| !entry.stored().is_some_and(is_stranded));
    services.placement.policy.is_shunned(runner)
        && Duration::from_micros(ran_us.into()) < HICCUP
        && outputs.iter().any(|output| output.stored_bytes() > 0)
        && state.tasks.get(task).is_some_and(|task| task.inputs().iter().all(is_within_reach))
}

fn can_be_replaced(stored: &Stored) -> bool {
    !stored.is_being_replaced && !stored.is_irreplaceable
}

/// Rebuilds the other values that are only on that source, and that pending tasks will read. They are likely to share
/// ancestors, which would be freed and made again if each waited for its own reader's report. Since nobody is
/// waiting for them yet, each must be worth it on a single CPU.
fn replace_neighbours(state: &mut OwnerState, crawl: Crawl, size: u64, services: &mut Services) {
    let stranded = state.results.stored_on(crawl.source).take(TASKS_LIMIT).filter_map(|seq| {
        let entry = state.results.get(seq).filter(|entry| entry.task_holds > 0)?;
        let stored = entry.stored().filter(|stored| stored.copies.len() == 1 && can_be_replaced(stored))?;
        let own_wait = prorate(crawl.own_wait, stored.size, size);
        let copy = state.results.copy(seq, stored.checksum);
        Some(Crawl { copy, wait: crawl.wait.saturating_add(own_wait), own_wait, ..crawl })
    });
    let mut stranded: Vec<_> = stranded.collect();
    // The older have fewer ancestors, so the first that is too dear ends the search.
    stranded.sort_unstable_by_key(|crawl| crawl.copy);
    for crawl in stranded {
        if !replace(state, crawl, 1, services) {
            break;
        }
    }
}

/// The rebuild must end before the download would, and these CPUs must make values faster than the source sends them.
/// Returns whether the value is being made again.
fn replace(state: &mut OwnerState, crawl: Crawl, cpus: usize, services: &mut Services) -> bool {
    let seq = crawl.copy.result.seq;
    // A replica may still be on its way when the last hold has gone.
    let Some(task) = state.results.task_of(seq).filter(|_| state.results.is_held(seq)) else { return false };
    // Nothing records how long a generator takes to come to one item.
    if state.tasks.task(task).is_generator() {
        return false;
    }
    if state.tasks.phase(task).is_some() {
        return true;
    }
    let is_worth_it = |cost: &Cost| cost.longest <= crawl.wait && cost.total / cpus as u32 <= crawl.own_wait;
    let Some(Cost { bypassed, .. }) = cost(state, task, services).filter(is_worth_it) else { return false };
    bypassed.into_iter().for_each(|seq| state.results.free_copies(seq, |_| true, &mut services.cx));
    state.results.entry(seq).stored_mut().expect("it is on the source").is_being_replaced = true;
    starting::rebuild(state, task, services);
    pacing::on_wanted(state, task);
    true
}

/// What it would take to run the task, with the ancestors that it would need and that are not running already.
/// An input that is only on a shunned node counts as needed, since it will be rebuilt in its turn.
fn cost(state: &OwnerState, task: TaskSeq, services: &Services) -> Option<Cost> {
    let Services { cx, placement, .. } = services;
    let is_at_hand = |entry: &Entry| match &entry.value {
        Value::Stored(stored) => stored
            .copies
            .iter()
            .any(|&node| !placement.policy.is_shunned(node) && stored.is_readable_on(node, cx)),
        Value::Inline(_) => true,
        Value::Absent | Value::Failed(_) => false,
    };
    // Each with the time of the tasks that come after it, one upon another.
    let (mut needed, mut seen) = (vec![(task, Duration::ZERO)], Set::default());
    let (mut total, mut longest, mut bypassed) = (Duration::ZERO, Duration::ZERO, Vec::new());
    while let Some((seq, after)) = needed.pop() {
        let task = state.tasks.get(seq).expect("a result depends on it");
        if task.run.is_some() || !seen.insert(seq) {
            continue;
        }
        let time = placement.policy.time_elsewhere(&task.template).filter(|_| seen.len() <= TASKS_LIMIT)?;
        (total, longest) = (total + time, longest.max(after + time));
        for &input in task.needed() {
            // Nobody knows what the recipes in a pack would cost.
            let entry = state.results.own(input).filter(|_| !spilled_lineage::is_pack(input.seq))?;
            if !is_at_hand(entry) {
                needed.push((state.results.task_of(input.seq)?, after + time));
                bypassed.extend((entry.holds == 0 && entry.is_replicated()).then_some(input.seq));
            }
        }
    }
    Some(Cost { total, longest, bypassed })
}
