//! What an owner does for a reader whose download crawls.
//!
//! It names another copy if there is one, and otherwise has one made, if that would be sooner. Such a *hedge* is
//! an ordinary rebuild of a value that is not lost. The download goes on meanwhile, and the value stands
//! whatever becomes of the rebuild. Nothing has failed while the download is getting on, so the hedge's tasks then
//! run confined. If one cannot, the owner calls off its hedges, and from then on makes them only for downloads that are stuck.

use std::time::Duration;

use crate::owner::lineage::{pacing, spilled_lineage};
use crate::owner::results::entry::{Entry, Stored, Value};
use crate::owner::retries::rule;
use crate::owner::state::OwnerState;
use crate::owner::tasks::ending::{self, RunEnd};
use crate::owner::tasks::{Phase, starting};
use crate::services::Services;
use crate::timing::{HICCUP, PING_AFTER, REBUILD_AFTER};
use crate::wire::prorate;
use crate::{Crawl, Message, NodeId, Output, Seq, Set, Stop, TaskSeq};

/// A value that would take more tasks than this to make again is waited for.
const TASKS_LIMIT: usize = 256;

/// The time that some tasks take in all, and along their longest chain.
struct Cost {
    total: Duration,
    longest: Duration,
    /// The archived values that they would make again, rather than read from a shunned node.
    bypassed: Vec<Seq>,
    tasks: Vec<TaskSeq>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Hedges {
    /// The tasks that have been marked to run confined. A mark goes when its run ends.
    confined: Vec<TaskSeq>,
    has_confinement_failed: bool,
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
    let is_fit =
        |node| node != source && !placement.policy.is_shunned(node) && stored.is_readable_on(node, cx);
    let others = stored.copies.iter().copied().filter(|&node| is_fit(node));
    if let Some(to) = others.min_by_key(|&node| node != reader) {
        cx.send(reader, Message::Divert { copy, to });
    } else if is_laggard && can_be_hedged(stored) {
        let size = stored.size;
        if hedge(state, crawl, idle_cpus.max(1), services) {
            hedge_neighbours(state, crawl, size, services);
        }
    }
}

/// Whether to turn down the outputs of a replaced attempt on a shunned node. If accepted, they would be hedged only
/// after a hiccup, and their inputs freed by then. The replacement is the better bet if it takes less than that, and
/// needs nothing more from that node.
pub(in crate::owner) fn is_better_made_elsewhere(
    state: &OwnerState,
    task: TaskSeq,
    runner: NodeId,
    outputs: &[Output],
    ran_us: u32,
    services: &Services,
) -> bool {
    let is_stranded = |stored: &Stored| stored.copies[..] == [runner] && !stored.is_hedged;
    let is_within_reach =
        |&input| state.results.own(input).is_some_and(|entry| !entry.stored().is_some_and(is_stranded));
    services.placement.policy.is_shunned(runner)
        && Duration::from_micros(ran_us.into()) < HICCUP
        && outputs.iter().any(|output| output.stored_bytes() > 0)
        && state.tasks.get(task).is_some_and(|task| task.inputs().iter().all(is_within_reach))
}

fn can_be_hedged(stored: &Stored) -> bool {
    !stored.is_hedged && !stored.is_irreplaceable
}

/// Hedges the other values that are only on that source, and that pending tasks will read. They are likely to share
/// ancestors, which would be freed and made again if each waited for its own reader's report. Since nobody is
/// waiting for them yet, each must be worth it on a single CPU.
fn hedge_neighbours(state: &mut OwnerState, crawl: Crawl, size: u64, services: &mut Services) {
    let stranded = state.results.stored_on(crawl.source).take(TASKS_LIMIT).filter_map(|seq| {
        let entry = state.results.get(seq).filter(|entry| entry.task_holds > 0)?;
        let stored = entry.stored().filter(|stored| stored.copies.len() == 1 && can_be_hedged(stored))?;
        let own_wait = prorate(crawl.own_wait, stored.size, size);
        let copy = state.results.copy(seq, stored.checksum);
        Some(Crawl { copy, wait: crawl.wait.saturating_add(own_wait), own_wait, ..crawl })
    });
    let mut stranded: Vec<_> = stranded.collect();
    // The older have fewer ancestors, so the first that is too dear ends the search.
    stranded.sort_unstable_by_key(|crawl| crawl.copy);
    for crawl in stranded {
        if !hedge(state, crawl, 1, services) {
            break;
        }
    }
}

/// The rebuild must end before the download would, and these CPUs must make values faster than the source sends them.
/// Returns whether the value is being made again.
fn hedge(state: &mut OwnerState, crawl: Crawl, cpus: usize, services: &mut Services) -> bool {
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
    // Any busy machine may lose a second, and that is not worth repeating a task that has not asked for it.
    let may_race = |&seq: &TaskSeq| {
        let task = state.tasks.get(seq).expect("it has been costed");
        rule::has_asked_to_race(task) || (rule::may_race(task) && crawl.wait >= REBUILD_AFTER)
    };
    let is_worth_it = |cost: &Cost| {
        (crawl.is_stuck || (!state.hedges.has_confinement_failed && cost.tasks.iter().all(may_race)))
            && cost.longest <= crawl.wait
            && cost.total / cpus as u32 <= crawl.own_wait
    };
    let Some(Cost { bypassed, tasks, .. }) = cost(state, task, services).filter(is_worth_it) else {
        return false;
    };
    if !crawl.is_stuck {
        confine(state, tasks);
    }
    bypassed.into_iter().for_each(|seq| state.results.free_copies(seq, |_| true, &mut services.cx));
    state.results.entry(seq).stored_mut().expect("it is on the source").is_hedged = true;
    starting::rebuild(state, task, services);
    pacing::on_wanted(state, task);
    true
}

fn confine(OwnerState { tasks, hedges, .. }: &mut OwnerState, hedged: Vec<TaskSeq>) {
    hedges.confined.retain(|&seq| tasks.get(seq).is_some_and(|task| task.is_hedged));
    let is_news = |&seq: &TaskSeq| !std::mem::replace(&mut tasks.task(seq).is_hedged, true);
    hedges.confined.extend(hedged.into_iter().filter(is_news));
}

/// A hedge's task cannot run confined. If a value has really been lost meanwhile, its readers ask for an ordinary rebuild.
pub(in crate::owner) fn call_off(state: &mut OwnerState, services: &mut Services) {
    state.hedges.has_confinement_failed = true;
    for seq in std::mem::take(&mut state.hedges.confined) {
        if !state.tasks.get(seq).is_some_and(|task| task.is_hedged) {
            continue;
        }
        state.tasks.task(seq).is_hedged = false;
        if matches!(state.tasks.phase(seq), None | Some(Phase::Securing { .. })) {
            continue;
        }
        for result in state.tasks.task(seq).outputs(seq) {
            state.waiters.wake(result);
            state
                .results
                .get_mut(result)
                .and_then(Entry::stored_mut)
                .into_iter()
                .for_each(|it| it.is_hedged = false);
        }
        ending::end_run(state, seq, RunEnd::Failed(Stop::IfQueued), services);
    }
}

/// What it would take to run the task, with the ancestors that it would need and that are not running already.
/// An input that is only on a shunned node counts as needed, since it will be hedged in its turn.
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
    let mut tasks = Vec::new();
    while let Some((seq, after)) = needed.pop() {
        let task = state.tasks.get(seq).expect("a result depends on it");
        if task.run.is_some() || !seen.insert(seq) {
            continue;
        }
        let time = placement.policy.time_elsewhere(&task.template).filter(|_| seen.len() <= TASKS_LIMIT)?;
        (total, longest) = (total + time, longest.max(after + time));
        tasks.push(seq);
        for &input in task.needed() {
            // Nobody knows what the recipes in a pack would cost.
            let entry = state.results.own(input).filter(|_| !spilled_lineage::is_pack(input.seq))?;
            if !is_at_hand(entry) {
                needed.push((state.results.task_of(input.seq)?, after + time));
                bypassed.extend((entry.holds == 0 && entry.is_replicated()).then_some(input.seq));
            }
        }
    }
    Some(Cost { total, longest, bypassed, tasks })
}
