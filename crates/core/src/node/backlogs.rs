//! The memory that this node holds for each worker's unfinished calls.
//!
//! A worker asks for it now and then as it submits, and waits while it is too much. It also counts as that worker's when
//! memory runs low, or a neighbour would be killed for it.

use super::Node;
use crate::{Call, Map, ProcessId, Reply, RequestId, TaskSeq};

/// About what an owner needs for an unfinished call, with its arguments if they are smaller than this.
const CALL_BYTES: usize = 512;

/// For each worker, the calls with larger arguments, and the sizes of those. Some may have finished.
#[derive(Clone, Debug, Default)]
pub(super) struct Backlogs(Map<ProcessId, Vec<(TaskSeq, usize)>>);

impl Backlogs {
    pub fn add(&mut self, process: ProcessId, call: &Call) {
        if process != ProcessId::DRIVER && call.args.len() > CALL_BYTES {
            self.0.entry(process).or_default().push((call.seq, call.args.len()));
        }
    }

    pub fn forget(&mut self, process: ProcessId) {
        self.0.remove(&process);
    }
}

impl Node {
    pub(super) fn report_backlog(&mut self, process: ProcessId, request: RequestId) {
        let (calls, argument_bytes) = self.backlog_of(process);
        let (calls, argument_bytes) = (calls as u64, argument_bytes as u64);
        self.services.cx.reply(process, Reply::Backlog { request, calls, argument_bytes });
    }

    pub(super) fn bytes_held_for(&mut self, process: ProcessId) -> u64 {
        let (calls, argument_bytes) = self.backlog_of(process);
        (calls * CALL_BYTES + argument_bytes) as u64
    }

    /// The number of its unfinished calls, and the bytes of the large ones' arguments.
    fn backlog_of(&mut self, process: ProcessId) -> (usize, usize) {
        let Some(owner) = self.owners.of(process) else { return (0, 0) };
        let Some(large) = self.backlogs.0.get_mut(&process) else { return (owner.pending_tasks(), 0) };
        large.retain(|&(call, _)| owner.is_pending(call) || owner.is_pending_step(call));
        (owner.pending_tasks(), large.iter().map(|&(_, bytes)| bytes).sum())
    }
}
