//! The tasks of this node's owners that have all their inputs, and wait for room on some node.
//!
//! Each job has a queue for each class of needs, so a task that cannot be placed blocks no other job and no other
//! class. Needs that differ by less than an eighth are one class. Otherwise a job that asks for a different amount
//! of memory in each call would have as many queues as tasks, and every round of placement would visit them all.
//!
//! Within a queue the most senior task goes first, which finishes chains before it starts new ones. But when a
//! queue is running out, its long chains go first, so that the job does not end with one of them running alone.
//! A queue that keeps being refilled only seems to be running out. So a task that later ones have overtaken for a whole
//! turnover of its queue goes ahead of them all.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use rustc_hash::FxHasher;

use super::constraints::Constraints;
use super::footprint::Footprint;
use super::mostly_sorted::MostlySorted;
use crate::timing::WARN_UNPLACEABLE_AFTER;
use crate::{JobId, ProcessId, Rank, Resources, Seq, TaskSeq, Template, Time};

/// Chains that differ by less keep their order. A tree's branches are all shorter, so it stays depth first.
pub(super) const LINKS_THAT_MATTER: usize = 10;

/// What a task that has been overtaken adds to its length. It is more than any chain's.
const OVERTAKEN: u8 = 128;

/// Amounts are in one class if this many of their leading bits agree.
const CLASS_BITS: u32 = 4;

/// A task's place in its queue. The greatest goes first. It may be stale: its owner checks when it comes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub rank: Rank,
    /// See [`ChainLengths`](super::ChainLengths).
    pub is_critical: bool,
    /// How long a chain it heads, coarsely. Zero until it has been measured.
    pub length: u8,
    pub seniority: Reverse<Seq>,
    pub task: Reverse<TaskSeq>,
    pub owner: ProcessId,
    pub is_measured: bool,
    /// The task is running already, and this is for its backup attempt.
    pub is_backup: bool,
}

#[derive(Clone, Debug)]
pub(super) struct ReadyTask {
    pub ticket: Ticket,
    pub template: Arc<Template>,
    pub constraints: Option<Arc<Constraints>>,
    /// It has one only while it waits for a particular node.
    pub footprint: Option<Footprint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct QueueId {
    pub job: JobId,
    /// A hash of the rounded needs, and of the constraints. A collision only makes two classes share a queue.
    class: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Ready {
    /// None is empty.
    queues: BTreeMap<QueueId, ReadyQueue>,
    /// The tasks that no live node fits. They cost nothing until a node joins.
    parked: BTreeMap<QueueId, Parked>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ReadyQueue {
    tasks: MostlySorted<ReadyTask>,
    /// Since it was last reordered: one up for each task that has left, and two down for each that has joined.
    /// So it grows only while the queue is running out.
    outflow: usize,
    turnover: Option<Turnover>,
}

/// The time that a queue takes to place as many tasks as it had.
#[derive(Clone, Copy, Debug)]
struct Turnover {
    tasks_left: usize,
    /// That of the most junior task that it had.
    seniority: Reverse<Seq>,
}

#[derive(Clone, Debug)]
struct Parked {
    tasks: Vec<ReadyTask>,
    /// `None` once the driver has been warned.
    warn_at: Option<Time>,
}

impl Ticket {
    /// `links` counts the tasks that wait in a chain behind this one.
    pub fn measured(self, links: usize) -> Self {
        Self {
            length: (links / LINKS_THAT_MATTER).min(usize::from(OVERTAKEN) - 1) as u8,
            is_measured: true,
            ..self
        }
    }

    /// For a task that nothing has moved forward in line.
    pub fn ordinary(owner: ProcessId, task: TaskSeq) -> Self {
        let (seniority, task, rank) = (Reverse(task.first_output()), Reverse(task), Rank::default());
        Self {
            rank,
            is_critical: false,
            length: 0,
            seniority,
            task,
            owner,
            is_measured: false,
            is_backup: false,
        }
    }
}

impl ReadyTask {
    pub fn constraints(&self) -> &Constraints {
        self.constraints.as_deref().unwrap_or(Constraints::NONE)
    }
}

impl ReadyQueue {
    pub fn first(&self) -> &ReadyTask {
        self.tasks.peek().expect("no queue is empty")
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    pub fn push(&mut self, task: ReadyTask) {
        self.outflow = self.outflow.saturating_sub(2);
        self.tasks.push(task);
    }

    pub fn pop(&mut self) -> Option<ReadyTask> {
        self.outflow += 1;
        self.turnover.iter_mut().for_each(|it| it.tasks_left = it.tasks_left.saturating_sub(1));
        self.tasks.pop()
    }
}

impl Ready {
    pub fn push(&mut self, task: ReadyTask) {
        self.queues.entry(QueueId::of(&task.template, task.constraints())).or_default().push(task);
    }

    pub fn pop(&mut self, id: QueueId) -> Option<ReadyTask> {
        let queue = self.queues.get_mut(&id)?;
        let task = queue.pop();
        if queue.tasks.is_empty() {
            self.queues.remove(&id);
        }
        task
    }

    pub fn get(&self, id: QueueId) -> Option<&ReadyQueue> {
        self.queues.get(&id)
    }

    pub fn queues(&self) -> impl Iterator<Item = (QueueId, &ReadyQueue)> {
        self.queues.iter().map(|(&id, queue)| (id, queue))
    }

    /// Sets aside the tasks at the front of a queue that no node fits, so that they do not block the rest.
    pub fn park(&mut self, id: QueueId, now: Time, some_node_fits: impl Fn(&Resources) -> bool) {
        let mut unfit = None::<Arc<Template>>;
        while let Some(ReadyTask { template, .. }) = self.get(id).map(ReadyQueue::first) {
            // Asking searches the whole cluster, and usually every task in a queue has the same needs.
            if unfit.is_none_or(|last| last.needs != template.needs) && some_node_fits(&template.needs) {
                return;
            }
            unfit = Some(template.clone());
            let task = self.pop(id);
            let new = Parked { tasks: Vec::new(), warn_at: Some(now + WARN_UNPLACEABLE_AFTER) };
            self.parked.entry(id).or_insert(new).tasks.extend(task);
        }
    }

    /// A node has joined. Puts back every class of parked tasks that it might fit.
    pub fn unpark(&mut self, offer: &Resources) {
        let might_fit = |_: &QueueId, parked: &mut Parked| {
            parked.tasks.first().is_none_or(|task| offer.can_run(&least_of_class(&task.template.needs)))
        };
        let classes: Vec<_> =
            self.parked.iter_mut().filter_map(|(id, it)| might_fit(id, it).then_some(*id)).collect();
        for id in classes {
            self.parked.remove(&id).into_iter().flat_map(|it| it.tasks).for_each(|task| self.push(task));
        }
    }

    /// One task of each class that is parked, and how many there are.
    pub fn parked(&self) -> impl Iterator<Item = (&Arc<Template>, usize)> {
        self.parked.values().filter_map(|it| Some((&it.tasks.last()?.template, it.tasks.len())))
    }

    /// A cap may have been raised.
    pub fn unpark_all(&mut self) {
        std::mem::take(&mut self.parked)
            .into_values()
            .flat_map(|it| it.tasks)
            .for_each(|task| self.push(task));
    }

    /// Returns a task of each class whose driver should now be warned that no node fits it.
    pub fn take_warnings(&mut self, now: Time) -> Vec<Arc<Template>> {
        let due = self.parked.values_mut().filter_map(|parked| {
            parked.warn_at.take_if(|due| *due <= now)?;
            Some(parked.tasks.last()?.template.clone())
        });
        due.collect()
    }

    /// Drops stale tickets from the front of each queue. The rest are dropped when they come up.
    pub fn drop_stale(&mut self, mut is_waiting: impl FnMut(&Ticket) -> bool) {
        self.queues.retain(|_, ReadyQueue { tasks, .. }| {
            while tasks.peek().is_some_and(|task| !is_waiting(&task.ticket)) {
                tasks.pop();
            }
            !tasks.is_empty()
        });
        self.parked.retain(|_, Parked { tasks, .. }| {
            while tasks.pop_if(|task| !is_waiting(&task.ticket)).is_some() {}
            !tasks.is_empty()
        });
    }

    /// Measures the chains in each queue that is running out and has no more than `last` left.
    pub fn put_long_chains_first(&mut self, last: usize, mut links: impl FnMut(&Ticket) -> usize) {
        for queue in self.queues.values_mut() {
            if queue.tasks.len() > last || queue.outflow <= queue.tasks.len() / 32 {
                continue;
            }
            queue.outflow = 0;
            let mut tasks = std::mem::take(&mut queue.tasks).into_vec();
            if let Some(ended) = queue.turnover.take_if(|it| it.tasks_left == 0) {
                // One that has only just come, such as one that a node has handed back, has not been overtaken.
                let overtaken = tasks
                    .iter_mut()
                    .filter(|task| task.ticket.is_measured && task.ticket.seniority >= ended.seniority);
                overtaken.for_each(|task| task.ticket.length = task.ticket.length.saturating_add(OVERTAKEN));
            }
            for ReadyTask { ticket, .. } in tasks.iter_mut().filter(|task| !task.ticket.is_measured) {
                *ticket = ticket.measured(links(ticket));
            }
            let most_junior = tasks.iter().map(|task| task.ticket.seniority).min();
            let next = most_junior.map(|seniority| Turnover { tasks_left: tasks.len(), seniority });
            queue.turnover = queue.turnover.or(next);
            tasks.into_iter().for_each(|task| queue.tasks.push(task));
        }
    }

    pub fn retain(&mut self, mut is_wanted: impl FnMut(&Ticket) -> bool) {
        self.queues.values_mut().for_each(|queue| queue.tasks.retain(|task| is_wanted(&task.ticket)));
        self.parked.values_mut().for_each(|parked| parked.tasks.retain(|task| is_wanted(&task.ticket)));
        self.drop_stale(|_| true);
    }

    pub fn len(&self) -> usize {
        let parked = self.parked.values().map(|parked| parked.tasks.len());
        self.queues.values().map(ReadyQueue::len).chain(parked).sum()
    }
}

impl QueueId {
    pub fn of(template: &Template, constraints: &Constraints) -> Self {
        let mut hasher = FxHasher::default();
        round_down(template.needs.cpu).hash(&mut hasher);
        // A task with no retries keeps away from nodes that others may use, and must not hold those up.
        (template.max_retries == Some(0)).hash(&mut hasher);
        template.home.inspect(|home| home.hash(&mut hasher));
        template.node_affinity.inspect(|affinity| affinity.hash(&mut hasher));
        if constraints != Constraints::NONE {
            Constraints { store_bytes: round_down(constraints.store_bytes), ..constraints.clone() }
                .hash(&mut hasher);
        }
        template.needs.named.iter().for_each(|(name, &amount)| (name, round_down(amount)).hash(&mut hasher));
        Self { job: template.job.id, class: hasher.finish() }
    }
}

/// The smallest needs that are in the same class as these.
fn least_of_class(needs: &Resources) -> Resources {
    let named = needs.named.iter().map(|(name, &amount)| (name.clone(), round_down(amount)));
    Resources { cpu: round_down(needs.cpu), named: named.collect() }
}

fn round_down(amount: u64) -> u64 {
    let dropped = (u64::BITS - amount.leading_zeros()).saturating_sub(CLASS_BITS);
    amount >> dropped << dropped
}

impl Ord for ReadyTask {
    fn cmp(&self, other: &Self) -> Ordering {
        self.ticket.cmp(&other.ticket)
    }
}

impl PartialOrd for ReadyTask {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ReadyTask {
    fn eq(&self, other: &Self) -> bool {
        self.ticket == other.ticket
    }
}

impl Eq for ReadyTask {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UNIT;
    use crate::fixtures::{at_ms, template};

    fn push(ready: &mut Ready, task: u64, depth: u32, needs: Resources) -> QueueId {
        let ticket = Ticket {
            rank: Rank { depth, ..Rank::default() },
            is_critical: false,
            length: 0,
            seniority: Reverse(Seq(task)),
            task: Reverse(TaskSeq::of_first_output(Seq(task))),
            owner: ProcessId::DRIVER,
            is_measured: false,
            is_backup: false,
        };
        let template = template(1, UNIT, needs);
        let id = QueueId::of(&template, Constraints::NONE);
        ready.push(ReadyTask { ticket, template, constraints: None, footprint: None });
        id
    }

    fn drain(ready: &mut Ready) -> Vec<u64> {
        let Some((id, _)) = ready.queues().next() else { return Vec::new() };
        std::iter::from_fn(|| ready.pop(id)).map(|task| task.ticket.task.0.first_output().0).collect()
    }

    fn memory(amount: u64) -> Resources {
        Resources { cpu: UNIT, named: [("memory".to_owned(), amount)].into() }
    }

    /// The order of tasks 1 to 3, if the last heads a chain this long and queues of `last` are reordered.
    fn order_with_chain(links: usize, last: usize) -> Vec<u64> {
        let mut ready = Ready::default();
        let ids: Vec<_> = (0..4).map(|task| push(&mut ready, task, 0, Resources::cpus(1))).collect();
        ready.pop(ids[0]);
        ready.put_long_chains_first(
            last,
            |ticket| if ticket.task.0.first_output() == Seq(3) { links } else { 0 },
        );
        drain(&mut ready)
    }

    #[test]
    fn the_deepest_goes_first_and_then_the_most_senior() {
        let mut ready = Ready::default();
        for (task, depth) in [(2, 0), (3, 1), (1, 0)] {
            push(&mut ready, task, depth, Resources::cpus(1));
        }
        assert_eq!(drain(&mut ready), [3, 1, 2]);
        assert_eq!(ready.queues().count(), 0);
    }

    #[test]
    fn only_a_long_chain_in_a_queue_that_is_running_out_goes_ahead() {
        assert_eq!(order_with_chain(LINKS_THAT_MATTER, 3), [3, 1, 2]);
        assert_eq!(order_with_chain(LINKS_THAT_MATTER - 1, 3), [1, 2, 3]);
        assert_eq!(order_with_chain(LINKS_THAT_MATTER, 2), [1, 2, 3]);
    }

    #[test]
    fn a_stream_of_long_chains_does_not_keep_a_short_one_waiting_for_ever() {
        let mut ready = Ready::default();
        let id = (0..20).map(|task| push(&mut ready, task, 0, Resources::cpus(1))).max().unwrap();
        let is_short = |ticket: &Ticket| ticket.task.0.first_output() == Seq(10);
        let turn = (20..1_000).position(|task| {
            push(&mut ready, task, 0, Resources::cpus(1));
            let placed = ready.pop(id).unwrap();
            ready.put_long_chains_first(100, |ticket| if is_short(ticket) { 0 } else { 50 });
            is_short(&placed.ticket)
        });
        assert!(turn.is_some_and(|turn| turn <= 40), "{turn:?}");
    }

    #[test]
    fn many_different_amounts_make_few_queues() {
        let mut ready = Ready::default();
        (0..10_000).for_each(|task| _ = push(&mut ready, task, 0, memory(1_000_000 + 1_000 * task)));
        assert!(ready.queues().count() < 32);
    }

    #[test]
    fn a_task_that_no_node_fits_blocks_no_other_and_returns_when_one_joins() {
        let mut ready = Ready::default();
        let id = push(&mut ready, 1, 0, memory(1030));
        assert_eq!(push(&mut ready, 2, 0, memory(1025)), id);
        ready.park(id, at_ms(0), |needs| memory(1027).can_run(needs));
        assert_eq!(drain(&mut ready), [2]);
        ready.unpark(&memory(1000));
        assert_eq!(drain(&mut ready), []);
        ready.unpark(&memory(1030));
        assert_eq!(drain(&mut ready), [1]);
    }
}
