//! Consecutive calls of one function as one ticket and one lane, so that a flood of short tasks costs its owner little.
//!
//! The calls of a *bundle* have no handles among their arguments. Each has a result with an entry, and is an attempt of its own on
//! the runner, but none is in the table of tasks. One that returns a small, plain value needs no recipe, and never enters it.
//! **Before anything else happens to any of its calls, a bundle is split into ordinary tasks**, as a stretch is.
//!
//! Calls are bundled only while the job has more than enough others to fill its CPUs. Only a driver's are.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use super::{Phase, RunKind, critical, starting};
use crate::diagnostics::seems_to_have_nan;
use crate::owner::results::entry::{Entry, Stage, Value};
use crate::owner::state::OwnerState;
use crate::policy::Ticket;
use crate::services::Services;
use crate::{
    Attempt, AttemptId, Blob, Body, Call, Happening, NodeId, Outcome, Output, Reach, ResultId, Seq, SiteId,
    TaskSeq, Template, Time,
};

/// A bit for each call of a bundle.
type Mask = u64;
const MOST_CALLS: usize = Mask::BITS as usize;

/// A bundle that is sent should take about this long, and is not worth sending with fewer calls.
const SENT_WORK_US: u32 = 2_000;
const FEWEST_SENT: usize = 8;

/// About what a call costs a runner besides its own time.
const OVERHEAD_US: u32 = 15;

/// One that is still outstanding after this long is split, so that its calls can be recalled for idle CPUs.
const OUTSTANDING_FOR: Duration = Duration::from_millis(250);

/// Calls that may be long are bundled only behind this many tickets and two for each CPU, so the job's demand seems no smaller.
const DEEP_QUEUE: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Bundles {
    /// By their first calls.
    all: BTreeMap<Seq, Bundle>,
    /// Those that are outstanding, by their runners and their first attempts.
    sent: BTreeMap<(NodeId, AttemptId), Seq>,
    /// How many of their calls have not ended, and how many of those have been sent.
    calls: usize,
    calls_sent: usize,
}

#[derive(Clone, Debug)]
pub(in crate::owner) struct Bundle {
    pub template: Arc<Template>,
    site: SiteId,
    args: Vec<Blob>,
    /// The calls that have not ended.
    open: Mask,
    sent: Option<Sent>,
}

#[derive(Clone, Copy, Debug)]
struct Sent {
    runner: NodeId,
    /// That of its first call. The numbers of the others follow it. Placement knows the bundle by this one.
    attempt: AttemptId,
    at: Time,
    ran_us: u32,
}

impl Bundles {
    /// The first call and the bundle of a call that has not ended.
    pub fn with(&self, call: Seq) -> Option<(Seq, &Bundle)> {
        let (&first, bundle) = self.all.range(..=call).next_back()?;
        bundle.is_open(call.0 - first.0).then_some((first, bundle))
    }

    /// The first call of the outstanding bundle that has this attempt, and the attempt's call unless that has ended.
    pub fn with_attempt(&self, runner: NodeId, attempt: AttemptId) -> Option<(Seq, Option<Seq>)> {
        let (&(node, first_attempt), &first) = self.sent.range(..=(runner, attempt)).next_back()?;
        let (index, bundle) = (attempt.0.wrapping_sub(first_attempt.0), &self.all[&first]);
        (node == runner && index < bundle.args.len() as u64)
            .then(|| (first, bundle.is_open(index).then(|| first.nth(index as usize))))
    }

    /// The arguments of a call that waits for room on a node.
    pub fn waiting(&self, call: Seq) -> Option<(&Template, &Blob)> {
        let (first, bundle) = self.with(call).filter(|(_, bundle)| bundle.sent.is_none())?;
        Some((&bundle.template, &bundle.args[(call.0 - first.0) as usize]))
    }

    pub fn is_waiting(&self, ticket: &Ticket) -> bool {
        self.all.get(&ticket.task.0.first_output()).is_some_and(|bundle| bundle.sent.is_none())
    }

    pub fn calls(&self) -> usize {
        self.calls
    }

    pub fn len(&self) -> usize {
        self.all.len() + self.sent.len()
    }
}

impl Bundle {
    fn new(template: Arc<Template>, site: SiteId, args: Vec<Blob>) -> Self {
        Self { template, site, open: first_calls(args.len()), args, sent: None }
    }

    fn is_open(&self, index: u64) -> bool {
        index < MOST_CALLS as u64 && self.open >> index & 1 == 1
    }
}

fn first_calls(count: usize) -> Mask {
    Mask::MAX >> (MOST_CALLS - count)
}

/// Takes a call that could be a step of a stretch, or returns it if it is to be an ordinary task.
pub(in crate::owner) fn add(
    state: &mut OwnerState,
    call: Call,
    template: &Arc<Template>,
    services: &mut Services,
) -> Option<Call> {
    // A template's code is counted with its first task.
    if !call.inputs.is_empty() || state.tasks.new_code_units > 0 {
        return Some(call);
    }
    let (seq, site) = (call.seq.first_output(), call.site);
    let latest = state.bundles.all.last_entry().filter(|latest| {
        let (count, bundle) = (latest.get().args.len(), latest.get());
        let is_alike = Arc::ptr_eq(&bundle.template, template) && bundle.site == site;
        is_alike && bundle.sent.is_none() && count < MOST_CALLS && latest.key().nth(count) == seq
    });
    if let Some(bundle) = latest.map(|latest| latest.into_mut()) {
        bundle.args.push(call.args);
        bundle.open = first_calls(bundle.args.len());
    } else if is_worth_bundling(state, template, services) {
        enqueue(state, seq, Bundle::new(template.clone(), site, vec![call.args]), services);
    } else {
        return Some(call);
    }
    state.bundles.calls += 1;
    state.results.insert(seq, Entry::new(None, site));
    state.sites.progress(site).submitted += 1;
    services.cx.note(state.results.owner.result(seq), Happening::Submitted { site, returns: 1 });
    None
}

fn is_worth_bundling(state: &OwnerState, template: &Template, services: &Services) -> bool {
    let (queued, cpus) = services.placement.policy.queue_and_cpus(template);
    let pending = queued + state.attempts_outstanding + state.bundles.calls_sent;
    queued >= DEEP_QUEUE + 2 * cpus
        || (pending >= FEWEST_SENT + 2 * cpus && calls_to_send(template, services).is_some())
}

/// `None` unless its calls are known to be short, and to have small values.
fn calls_to_send(template: &Template, services: &Services) -> Option<usize> {
    let call_us =
        services.placement.policy.time_of_small_task(template)?.as_micros() + u128::from(OVERHEAD_US);
    Some((u128::from(SENT_WORK_US) / call_us) as usize).filter(|&count| count >= FEWEST_SENT)
}

fn enqueue(state: &mut OwnerState, first: Seq, bundle: Bundle, services: &mut Services) {
    let ticket = Ticket::ordinary(state.results.owner.process, TaskSeq::of_first_output(first));
    services.placement.policy.enqueue(ticket, &bundle.template, None);
    state.bundles.all.insert(first, bundle);
}

/// Sends as much of a waiting bundle as is short enough, or else splits it.
pub(in crate::owner) fn place(state: &mut OwnerState, first: Seq, runner: NodeId, services: &mut Services) {
    let bundle = state.bundles.all.get_mut(&first).expect("it is waiting");
    let Some(count) = calls_to_send(&bundle.template, services) else {
        // Its tasks have their tickets too late for this round of placement.
        state.runnable.push_back(TaskSeq::of_first_output(first));
        return split(state, first, services);
    };
    let rest = bundle.args.split_off(count.min(bundle.args.len()));
    let (template, site, count) = (bundle.template.clone(), bundle.site, bundle.args.len());
    let attempt = AttemptId(services.placement.new_attempts(count).0 + 1 - count as u64);
    bundle.open = first_calls(count);
    bundle.sent = Some(Sent { runner, attempt, at: services.cx.now, ran_us: 0 });
    let (owner, may_be_evicted) = (state.results.owner, template.backup != crate::BackupRule::Never);
    let task = |index| owner.task(TaskSeq::of_first_output(first.nth(index)));
    (0..count).for_each(|index| services.cx.note_task(task(index), Happening::SentTo(runner)));
    let attempts = bundle.args.iter().enumerate().map(|(index, args)| {
        let id = AttemptId(attempt.0 + index as u64);
        Attempt { may_be_evicted, ..Attempt::ordinary(id, task(index), template.id, args.clone()) }
    });
    let least_us = u64::from(OVERHEAD_US) * count as u64;
    services.placement.send_bundle(runner, attempts, (&template, least_us), &mut services.cx);
    state.bundles.sent.insert((runner, attempt), first);
    state.bundles.calls_sent += count;
    if !rest.is_empty() {
        enqueue(state, first.nth(count), Bundle::new(template, site, rest), services);
    }
}

/// Makes a bundled call's result ready, if its outcome needs no more than that. Returns whether it has.
pub(in crate::owner) fn on_ended(
    state: &mut OwnerState,
    runner: NodeId,
    attempt: AttemptId,
    outcome: &Outcome,
    services: &mut Services,
) -> bool {
    let Outcome::Returned { ref outputs, reach: Reach::Inputs, ran_us, .. } = *outcome else { return false };
    let [Output { body: Body::Inline(value), digest, inner, .. }] = &outputs[..] else { return false };
    let Some((first, Some(call))) = state.bundles.with_attempt(runner, attempt) else { return false };
    if !inner.is_empty() || seems_to_have_nan(value) {
        return false;
    }
    let OwnerState { bundles, results, tasks, .. } = state;
    let (bundle, index) = (bundles.all.get_mut(&first).expect("it has been sent"), call.0 - first.0);
    bundle.open &= !(1 << index);
    (bundles.calls, bundles.calls_sent) = (bundles.calls - 1, bundles.calls_sent - 1);
    if let Some(entry) = results.get_mut(call) {
        (entry.stage, entry.value) = (Stage::Finished(Some(*digest)), Value::Inline(value.clone()));
        state.waiters.wake(call);
    }
    let args = std::mem::take(&mut bundle.args[index as usize]);
    tasks.past.note_bundled(TaskSeq::of_first_output(call), &bundle.template, bundle.site, args);
    state.tally.finished += 1;
    state.sites.progress(bundle.site).succeeded += 1;
    state.replication.on_ran(ran_us);
    services.cx.note(results.owner.result(call), Happening::Returned { node: runner, ran_us });

    let sent = bundle.sent.as_mut().expect("it has been sent");
    sent.ran_us = sent.ran_us.saturating_add(ran_us).saturating_add(OVERHEAD_US);
    if bundle.open == 0 {
        let Services { placement, cx, .. } = services;
        placement.add_lane_time(runner, sent.attempt, sent.ran_us - ran_us);
        placement.on_ended(runner, sent.attempt, outcome, cx);
        placement.policy.on_succeeded(runner, &bundle.template, std::iter::empty(), cx.now);
        bundles.sent.remove(&(runner, sent.attempt));
        bundles.all.remove(&first);
    }
    true
}

/// Call it on every tick.
pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    let Bundles { all, sent, .. } = &state.bundles;
    let is_overdue =
        |first: &&Seq| all[first].sent.is_some_and(|it| services.cx.now - it.at >= OUTSTANDING_FOR);
    for first in sent.values().filter(is_overdue).copied().collect::<Vec<_>>() {
        split(state, first, services);
    }
}

/// Splits the next waiting bundle, if its calls may be long and its queue is no longer deep. Returns whether it has.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    // Bundles are placed in order unless their queues differ, so the latest is among the last to be sent.
    let latest = state.bundles.all.last_key_value().filter(|(_, bundle)| bundle.sent.is_none());
    let is_hiding_demand = |(_, bundle): &(&Seq, &Bundle)| {
        calls_to_send(&bundle.template, services).is_none()
            && !is_worth_bundling(state, &bundle.template, services)
    };
    let first = latest.filter(is_hiding_demand).map(|(&first, _)| first);
    first.map(|first| split(state, first, services)).is_some()
}

/// Makes the result's call a task, if it is in a bundle.
pub(in crate::owner) fn split_with(state: &mut OwnerState, result: Seq, services: &mut Services) {
    if let Some((first, _)) = state.bundles.with(result) {
        split(state, first, services);
    }
}

/// A new task reads these results. Placement must see what waits for each call that has yet to be sent.
pub(in crate::owner) fn on_read(state: &mut OwnerState, inputs: &[ResultId], services: &mut Services) {
    for input in inputs {
        if input.owner == state.results.owner && state.bundles.waiting(input.seq).is_some() {
            split_with(state, input.seq, services);
        }
    }
}

/// Splits all the bundles that are outstanding on a node, or on any.
pub(in crate::owner) fn split_on(state: &mut OwnerState, runner: Option<NodeId>, services: &mut Services) {
    let bound = |attempt| runner.map_or(Unbounded, |node| Included((node, AttemptId(attempt))));
    while let Some((_, &first)) = state.bundles.sent.range((bound(0), bound(u64::MAX))).next() {
        split(state, first, services);
    }
}

/// Makes each call that has not ended a task, which is ready or has its attempt.
pub(in crate::owner) fn split(state: &mut OwnerState, first: Seq, services: &mut Services) {
    let Bundle { template, site, args, open, sent } =
        state.bundles.all.remove(&first).expect("it is a bundle");
    let count = open.count_ones() as usize;
    state.bundles.calls -= count;
    if let Some(Sent { runner, attempt, .. }) = sent {
        state.bundles.sent.remove(&(runner, attempt));
        state.bundles.calls_sent -= count;
        state.attempts_outstanding += count;
        services.placement.on_ended(runner, attempt, &Outcome::HandedBack, &mut services.cx);
    }
    let next_tasks_code = std::mem::take(&mut state.tasks.new_code_units);
    for (index, args) in args.into_iter().enumerate().filter(|(index, _)| open >> index & 1 == 1) {
        let (OwnerState { tasks, results, .. }, seq) =
            (&mut *state, TaskSeq::of_first_output(first.nth(index)));
        let call = Call { seq, template: template.id, site, args, inputs: Vec::new(), carried: Vec::new() };
        tasks.insert(call, template.clone(), 0, results);
        tasks.begin_run(seq, RunKind::First, results, services);
        match results.get_mut(seq.first_output()) {
            Some(entry) => entry.output = Some(0),
            None => tasks.lose_dependent(seq, results),
        }
        critical::judge(state, seq);
        let Some(Sent { runner, attempt, at, .. }) = sent else {
            starting::advance(state, seq, services);
            continue;
        };
        let id = AttemptId(attempt.0 + index as u64);
        state.tasks.cover(seq, &mut state.results, services);
        let run = state.tasks.run(seq);
        (run.phase, run.was_sent, run.leave, run.sent_at) = (Phase::Placed(runner, id), true, None, at);
        run.attempts.push((runner, id));
        let attempt = (id, state.results.owner.task(seq), template.function);
        services.placement.enter(runner, None, attempt, &template, &mut services.cx);
    }
    state.tasks.new_code_units = next_tasks_code;
}
