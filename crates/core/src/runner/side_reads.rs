//! Reads by a worker's other threads, beside the one that runs its task.
//!
//! Such a read blocks the task only while the worker reports that the task's own thread is waiting, as for a `join`.
//! Otherwise the task would lend a CPU that it is using. But a thread may also wait by computing until a flag is set,
//! which looks like work. So once a side read has been unanswered for [`LONG_HOLD`], they all block that task.

use std::collections::BTreeMap;

use super::Runner;
use super::lending::LONG_HOLD;
use super::worker::Worker;
use crate::context::Context;
use crate::signal::{ReadEnd, ReadId};
use crate::{Meanwhile, ProcessId, RequestId, Time};

/// Those that began during the running task.
#[derive(Clone, Debug, Default)]
pub(super) struct SideReads {
    announced: Option<RequestId>,
    /// When each began. Those that block the task are also in [`Worker::reads`].
    open: BTreeMap<RequestId, Time>,
    first_timeout: Option<Time>,
    meanwhile: Meanwhile,
    is_overdue: bool,
}

impl SideReads {
    pub fn requests(&self) -> impl Iterator<Item = RequestId> {
        self.open.keys().copied()
    }

    pub fn contains(&self, request: RequestId) -> bool {
        self.open.contains_key(&request)
    }

    /// Returns whether it was one of these.
    pub fn on_ended(&mut self, request: RequestId, end: ReadEnd, now: Time) -> bool {
        let was_open = self.open.remove(&request).is_some();
        if was_open && end == ReadEnd::Expired {
            self.first_timeout.get_or_insert(now);
        } else if was_open && self.meanwhile == Meanwhile::Waits {
            // The answer may be what the task was waiting for. If it was not, the worker says so again.
            self.meanwhile = Meanwhile::Runs;
        }
        was_open
    }

    fn block_the_task(&self) -> bool {
        self.meanwhile == Meanwhile::Waits || self.is_overdue
    }

    fn note_if_overdue(&mut self, now: Time) {
        let mut starts = self.open.values().chain(&self.first_timeout);
        self.is_overdue |= self.meanwhile == Meanwhile::Runs && starts.any(|&since| now - since >= LONG_HOLD);
    }
}

impl Runner {
    pub fn on_side_read(&mut self, process: ProcessId, request: RequestId) {
        if let Some(worker) = self.pool.get_mut(process) {
            worker.side_reads.announced = Some(request);
        }
    }

    /// Any thread's read cannot be answered yet.
    pub fn on_read_waits(&mut self, ReadId { process, request }: ReadId, cx: &mut Context) {
        let Some(worker) = self.pool.get_mut(process) else { return };
        let (is_running, side) = (worker.running().is_some(), &mut worker.side_reads);
        let is_side_read = side.announced == Some(request);
        if is_side_read && is_running {
            side.open.insert(request, cx.now);
        }
        if !is_side_read || side.block_the_task() {
            self.on_blocked(process, request, cx);
        }
    }

    pub fn on_meanwhile(&mut self, process: ProcessId, doing: Meanwhile, cx: &mut Context) {
        let Some(worker) = self.pool.get(process).filter(|it| it.running().is_some()) else { return };
        // While a borrower has the task's named resources, its other threads' answers must still be held.
        let needs = worker.grant.as_ref().map(|it| &it.needs);
        let can_take_back =
            needs.is_none_or(|it| it.named.is_empty() || self.pool.is_lent(it, &worker.environment.gpus));
        let Worker { side_reads: side, reads, resumed, .. } = self.pool.worker(process);
        side.meanwhile = doing;
        side.note_if_overdue(cx.now);
        if side.block_the_task() {
            self.block_on_side_reads(process, cx);
        } else if can_take_back && !reads.is_empty() {
            reads.retain(|&request| !side.contains(request));
            if reads.is_empty() {
                *resumed = cx.now;
                self.return_cpu(process, cx.now);
            }
        }
    }

    /// Call it on every tick.
    pub(super) fn note_overdue_side_reads(&mut self, cx: &mut Context) {
        let mut overdue = Vec::new();
        for Worker { id, side_reads: side, .. } in self.pool.iter_mut() {
            side.note_if_overdue(cx.now);
            if side.is_overdue {
                overdue.push(*id);
            }
        }
        overdue.into_iter().for_each(|process| self.block_on_side_reads(process, cx));
    }

    fn block_on_side_reads(&mut self, process: ProcessId, cx: &mut Context) {
        let worker = self.pool.worker(process);
        let requests: Vec<_> = worker.side_reads.requests().filter(|it| !worker.reads.contains(it)).collect();
        requests.into_iter().for_each(|request| self.on_blocked(process, request, cx));
    }
}
