//! The calls that this node has sent to actors. Each is remembered until its host has ended it or has had its verdict, even if
//! its caller has given up or died, since it covers the handles that it carries until then.

use std::collections::{BTreeMap, VecDeque};

use crate::{AttemptId, NodeId, TaskId};

/// For each host, in the order of their attempts, which is nearly always the order in which they end.
#[derive(Clone, Debug, Default)]
pub(crate) struct SentCalls(BTreeMap<NodeId, VecDeque<(AttemptId, TaskId)>>);

impl SentCalls {
    pub fn add(&mut self, host: NodeId, attempt: AttemptId, task: TaskId) {
        self.0.entry(host).or_default().push_back((attempt, task));
    }

    pub fn task_of(&self, host: NodeId, attempt: AttemptId) -> Option<TaskId> {
        let calls = self.0.get(&host)?;
        Some(calls[position(calls, attempt)?].1)
    }

    pub fn remove(&mut self, host: NodeId, attempt: AttemptId) -> Option<TaskId> {
        let calls = self.0.get_mut(&host)?;
        Some(calls.remove(position(calls, attempt)?)?.1)
    }

    pub fn remove_all(&mut self, host: NodeId) -> VecDeque<(AttemptId, TaskId)> {
        self.0.remove(&host).unwrap_or_default()
    }

    pub fn len(&self) -> usize {
        self.0.values().map(VecDeque::len).sum()
    }
}

/// Finds a key in a sorted queue, at once if it is the first.
pub(crate) fn position<K: Ord + Copy, V>(queue: &VecDeque<(K, V)>, key: K) -> Option<usize> {
    if queue.front()?.0 == key { Some(0) } else { queue.binary_search_by_key(&key, |entry| entry.0).ok() }
}
