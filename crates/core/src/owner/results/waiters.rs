//! Who is waiting for each of an owner's results.
//!
//! A waiter may be stale. Waking one only makes it look again, so that does no harm.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::Results;
use crate::context::Context;
use crate::owner::seq_map::SeqMap;
use crate::services::Services;
use crate::{Answer, Message, Need, NodeId, Refusal, ResultId, Seq, Set, TaskSeq};

/// One step tells at most this many tasks that a result has changed.
const TOLD_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Waiters {
    by_result: SeqMap<Waiting>,
    /// Awaited results whose only copies are on suspects, which may yet speak.
    stranded: Set<Seq>,
    /// The suspects that are waited for before their results are rebuilt.
    stalled: Set<NodeId>,
    /// Results that have changed since their waiters last looked.
    changed: VecDeque<Seq>,
    /// A result that has changed, with more tasks waiting than one step tells. The last is told first.
    untold: Option<(Seq, Vec<TaskSeq>)>,
}

#[derive(Clone, Debug, Default)]
struct Waiting {
    tasks: SmallVec<[TaskSeq; 2]>,
    nodes: SmallVec<[(NodeId, Need); 1]>,
}

/// What is left to do about a result that has changed.
pub(in crate::owner) struct Changed {
    pub seq: Seq,
    /// The tasks that should look at their inputs again.
    pub tasks: SmallVec<[TaskSeq; 2]>,
    /// Whether some node still waits for its value.
    pub is_wanted: bool,
}

impl Waiters {
    pub fn add_task(&mut self, seq: Seq, task: TaskSeq) {
        let tasks = &mut self.by_result.get_or_default(seq).tasks;
        if tasks.last() != Some(&task) {
            tasks.push(task);
        }
    }

    /// Returns whether the first was among the latest to wait. If not, it is left as a stale waiter.
    pub fn replace_task(&mut self, seq: Seq, old: TaskSeq, new: TaskSeq) -> bool {
        let tasks = self.by_result.get_mut(seq).into_iter().flat_map(|it| it.tasks.iter_mut().rev());
        tasks.take(TOLD_AT_ONCE).find(|task| **task == old).map(|task| *task = new).is_some()
    }

    /// The latest task to wait for the result, unless a node does too.
    pub fn sole_task(&self, seq: Seq) -> Option<TaskSeq> {
        self.by_result.get(seq).filter(|it| it.nodes.is_empty())?.tasks.last().copied()
    }

    pub fn forget(&mut self, seq: Seq) {
        self.by_result.remove(seq);
    }

    pub fn add_node(&mut self, seq: Seq, node: NodeId, need: Need) {
        self.by_result.get_or_default(seq).nodes.push((node, need));
    }

    pub fn strand(&mut self, seq: Seq) {
        self.stranded.insert(seq);
    }

    pub fn await_node(&mut self, node: NodeId) {
        self.stalled.insert(node);
    }

    /// Call it on every tick.
    pub fn review_stalled(&mut self, cx: &Context) {
        if self.stalled.iter().any(|&node| !cx.suspicion.may_have_stalled(node, cx.now)) {
            self.wake_stranded();
        }
    }

    pub fn tasks(&self, seq: Seq) -> &[TaskSeq] {
        self.by_result.get(seq).map_or(&[], |waiting| &waiting.tasks)
    }

    pub fn nodes(&self, seq: Seq) -> impl Iterator<Item = NodeId> {
        self.by_result.get(seq).into_iter().flat_map(|waiting| &waiting.nodes).map(|(node, _)| *node)
    }

    pub fn wake(&mut self, seq: Seq) {
        if self.by_result.get(seq).is_some() {
            self.changed.push_back(seq);
        }
    }

    pub fn wake_all(&mut self) {
        self.changed.extend(self.by_result.iter().map(|(seq, _)| seq));
    }

    pub fn wake_stranded(&mut self) {
        self.stalled.clear();
        std::mem::take(&mut self.stranded).into_iter().for_each(|seq| self.wake(seq));
    }

    /// Answers the nodes that wait for the next changed result, if it can.
    pub fn next_changed(&mut self, results: &mut Results, services: &mut Services) -> Option<Changed> {
        if let Some((seq, untold)) = &mut self.untold {
            let tasks = untold.drain(untold.len().saturating_sub(TOLD_AT_ONCE)..).rev().collect();
            let changed = Changed { seq: *seq, tasks, is_wanted: false };
            self.untold.take_if(|(_, untold)| untold.is_empty());
            return Some(changed);
        }
        let seq = self.changed.pop_front()?;
        let Waiting { mut tasks, mut nodes } = self.by_result.remove(seq).unwrap_or_default();
        if tasks.len() > TOLD_AT_ONCE {
            self.untold = Some((seq, tasks.drain(TOLD_AT_ONCE..).rev().collect()));
        }
        nodes.retain(|&mut (node, need)| {
            // The `wait` that asked may have ended since. If it has not, its node asks again, and that fixes the value.
            let asked = if need == Need::Ready { Need::Finished } else { need };
            let Some(answer) = results.answer(seq, asked, &mut services.cx) else { return true };
            let answer = services.route(answer, node);
            services.cx.send(node, Message::Located { result: results.owner.result(seq), need, answer });
            false
        });
        let is_wanted = nodes.iter().any(|(_, need)| need.wants_bytes());
        if !nodes.is_empty() {
            self.by_result.insert(seq, Waiting { tasks: SmallVec::new(), nodes });
        }
        Some(Changed { seq, tasks, is_wanted })
    }

    /// Nothing holds the result, so no task waits for it, and any node that does has lost interest.
    pub fn refuse(&mut self, seq: Seq, results: &Results, refusal: Refusal, cx: &mut Context) {
        if self.by_result.len() == 0 {
            return;
        }
        self.stranded.remove(&seq);
        for (node, need) in self.by_result.remove(seq).into_iter().flat_map(|waiting| waiting.nodes) {
            let answer = Answer::Refused(refusal);
            cx.send(node, Message::Located { result: results.owner.result(seq), need, answer });
        }
    }

    /// Refuses those who wait for one result. Returns whether anybody was waiting for any.
    pub fn refuse_next(&mut self, results: &Results, refusal: Refusal, cx: &mut Context) -> bool {
        self.by_result.next_from(Seq(0)).map(|seq| self.refuse(seq, results, refusal, cx)).is_some()
    }

    /// No task will run until the job's driver is back, so the nodes that wait are told so in place of an answer.
    /// It deals with the first result from this one on, and returns that.
    pub fn report_suspension_from(&mut self, from: Seq, results: &Results, cx: &mut Context) -> Option<Seq> {
        let seq = self.by_result.next_from(from)?;
        let (result, job) = (results.owner.result(seq), results.job);
        for (node, need) in self.by_result.get_mut(seq)?.nodes.drain(..) {
            cx.send(node, Message::Suspended { result, need, job, missed: result });
        }
        Some(seq)
    }

    /// The result needs a value of the job's silent driver. The nodes that wait for it are told so in place of an answer.
    pub fn report_missed(&mut self, seq: Seq, missed: ResultId, results: &Results, cx: &mut Context) {
        let Some(waiting) = self.by_result.get_mut(seq) else { return };
        let (result, job) = (results.owner.result(seq), results.job);
        waiting.nodes.retain(|&mut (node, need)| {
            if node != job.driver() {
                cx.send(node, Message::Suspended { result, need, job, missed });
            }
            node == job.driver()
        });
    }

    pub fn is_idle(&self) -> bool {
        self.changed.is_empty() && self.untold.is_none()
    }

    pub fn explain(&self, seq: Seq) -> Option<String> {
        Some(format!("awaited by {:?}", self.by_result.get(seq)?))
    }

    pub fn len(&self) -> usize {
        self.by_result.len()
    }
}
