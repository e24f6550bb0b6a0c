//! The ready tasks that wait for room on one particular node, because their data is there (*delay scheduling*).
//!
//! Waiting costs the job nothing while every CPU has other work. A node that runs out *steals* from the longest queue,
//! if those tasks would otherwise wait for longer than their data takes to move. It takes tasks that share their data, so
//! that one transfer serves many of them.
//!
//! Invariant: the footprint of each task here counts towards the copies that its node is expected to have.

use std::collections::BTreeMap;

use super::footprint::{ExpectedCopies, Footprint, Part};
use super::mostly_sorted::MostlySorted;
use super::ready::{QueueId, ReadyTask, Ticket};
use crate::{Map, NodeId, ResultId, Set, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct NodeQueues {
    /// None is empty.
    classes: BTreeMap<QueueId, Class>,
    pub expected: ExpectedCopies,
}

/// The tasks of one job that have the same class of needs.
#[derive(Clone, Debug, Default)]
pub(super) struct Class {
    /// None is empty.
    by_node: BTreeMap<NodeId, NodeQueue>,
    len: usize,
}

#[derive(Clone, Debug)]
pub(super) struct NodeQueue {
    tasks: MostlySorted<ReadyTask>,
    /// Since when it has not been empty.
    pub since: Time,
}

impl Class {
    pub fn queues(&self) -> impl Iterator<Item = (NodeId, &NodeQueue)> {
        self.by_node.iter().map(|(&node, queue)| (node, queue))
    }

    pub fn any_task(&self) -> &ReadyTask {
        self.by_node.values().next().expect("no class is empty").first()
    }

    pub fn len(&self) -> usize {
        self.len
    }
}

impl NodeQueue {
    pub fn first(&self) -> &ReadyTask {
        self.tasks.peek().expect("no queue is empty")
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    /// Where a thief should begin: the last of the largest group of tasks that have the same heaviest value.
    pub fn best_to_steal(&self) -> &Footprint {
        let mut groups = Map::<ResultId, usize>::default();
        self.tasks.iter().for_each(|task| *groups.entry(footprint(task).heaviest()).or_default() += 1);
        let key = |task: &&ReadyTask| (groups[&footprint(task).heaviest()], std::cmp::Reverse(task.ticket));
        footprint(self.tasks.iter().max_by_key(key).expect("no queue is empty"))
    }
}

impl NodeQueues {
    /// The task must have a footprint.
    pub fn push(&mut self, id: QueueId, node: NodeId, task: ReadyTask, now: Time) {
        self.expected.add(footprint(&task), node);
        let class = self.classes.entry(id).or_default();
        class.len += 1;
        let new = || NodeQueue { tasks: MostlySorted::default(), since: now };
        class.by_node.entry(node).or_insert_with(new).tasks.push(task);
    }

    pub fn pop(&mut self, id: QueueId, node: NodeId) -> Option<ReadyTask> {
        let class = self.classes.get_mut(&id)?;
        let queue = class.by_node.get_mut(&node)?;
        let task = queue.tasks.pop().expect("no queue is empty");
        class.len -= 1;
        if class.len == 0 {
            self.classes.remove(&id);
        } else if queue.tasks.is_empty() {
            class.by_node.remove(&node);
        }
        self.expected.remove(footprint(&task), node);
        Some(task)
    }

    /// Empties one queue.
    pub fn take_all(&mut self, id: QueueId, node: NodeId) -> Vec<ReadyTask> {
        std::iter::from_fn(|| self.pop(id, node)).collect()
    }

    /// Moves up to `most` tasks from the back of the victim's queue: those that share data with `first`, or with each other.
    pub fn steal(
        &mut self,
        id: QueueId,
        [victim, thief]: [NodeId; 2],
        first: &Footprint,
        most: usize,
        now: Time,
    ) {
        let mut data: Set<_> = first.parts().iter().map(|part| part.result).collect();
        let mut stolen = 0;
        let new = NodeQueue { tasks: MostlySorted::default(), since: now };
        let class = self.classes.get_mut(&id).expect("the victim has a queue");
        let mut queue = class.by_node.remove(&victim).expect("the victim has a queue");
        let mut tasks = std::mem::take(&mut queue.tasks).into_vec();
        tasks.sort_unstable();
        let mut choose = |task: &mut ReadyTask| {
            let is_stolen = stolen < most && is_mostly_in(footprint(task), first.heaviest(), &data);
            if is_stolen {
                data.extend(footprint(task).parts().iter().map(|part| part.result));
                stolen += 1;
            }
            is_stolen
        };
        let taken: Vec<_> = tasks.extract_if(.., &mut choose).collect();
        for task in taken.into_iter().rev() {
            self.expected.remove(footprint(&task), victim);
            self.expected.add(footprint(&task), thief);
            class.by_node.entry(thief).or_insert_with(|| new.clone()).tasks.push(task);
        }
        tasks.into_iter().rev().for_each(|task| queue.tasks.push(task));
        if !queue.tasks.is_empty() {
            class.by_node.insert(victim, queue);
        }
    }

    /// Drops stale tickets from the front of each queue. The rest are dropped when they come up.
    pub fn drop_stale(&mut self, mut is_waiting: impl FnMut(&Ticket) -> bool) {
        for (id, node) in self.ids() {
            while self.get(id, node).is_some_and(|queue| !is_waiting(&queue.first().ticket)) {
                self.pop(id, node);
            }
        }
    }

    pub fn get(&self, id: QueueId, node: NodeId) -> Option<&NodeQueue> {
        self.classes.get(&id)?.by_node.get(&node)
    }

    pub fn class(&self, id: QueueId) -> Option<&Class> {
        self.classes.get(&id)
    }

    pub fn classes(&self) -> impl Iterator<Item = (QueueId, &Class)> {
        self.classes.iter().map(|(&id, class)| (id, class))
    }

    pub fn queues(&self) -> impl Iterator<Item = (QueueId, NodeId, &NodeQueue)> {
        self.classes().flat_map(|(id, class)| class.queues().map(move |(node, queue)| (id, node, queue)))
    }

    pub fn ids(&self) -> Vec<(QueueId, NodeId)> {
        self.queues().map(|(id, node, _)| (id, node)).collect()
    }

    /// How many queues there are.
    pub fn count(&self) -> usize {
        self.classes.values().map(|class| class.by_node.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }
}

fn footprint(task: &ReadyTask) -> &Footprint {
    task.footprint.as_ref().expect("only a task with a footprint waits for one node")
}

fn is_mostly_in(footprint: &Footprint, heaviest: ResultId, data: &Set<ResultId>) -> bool {
    let weight = |is_in: bool| -> u64 {
        footprint.parts().iter().filter(|part| data.contains(&part.result) == is_in).map(Part::weight).sum()
    };
    footprint.heaviest() == heaviest || weight(true) > weight(false)
}
