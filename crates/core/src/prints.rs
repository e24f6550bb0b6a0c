//! What workers print, on its way to their drivers.
//!
//! No task waits for its driver, and a link never drops a message. So output is dropped here, while **a window
//! of it has been sent that the driver's node has not confirmed**. The node's own log has it in any case, and the
//! driver is told how much it missed once it has caught up. Warnings that come by the task share the window.

use crate::context::Context;
use crate::{JobId, Map, Message, NodeId, Printed, ProcessId, Reply, Set, Warning};

const WINDOW_BYTES: u64 = 64 << 20;
/// Confirmation is asked for this often, so a job that prints little costs no more messages.
const ASK_EVERY_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(crate) struct Prints {
    by_job: Map<JobId, Flow>,
    /// The nodes that have sent output or a warning to this one's driver.
    senders: Set<NodeId>,
}

#[derive(Clone, Debug, Default)]
struct Flow {
    unconfirmed_bytes: u64,
    /// The last of those, which have not been asked about.
    unasked_bytes: u64,
    dropped_lines: u64,
    /// The driver has said farewell, so a drain does not wait for it, whatever is printed afterwards.
    has_parted: bool,
}

impl Prints {
    pub fn relay(&mut self, job: JobId, printed: Printed, cx: &mut Context) {
        let (bytes, lines) = (printed.task.len() + printed.text.len(), printed.text.lines().count());
        self.send(job, Message::Print(printed), bytes, lines, cx);
    }

    pub fn warn(&mut self, job: JobId, warning: Warning, cx: &mut Context) {
        // A driver that is leaving no longer routes messages to itself, and must still be told.
        if job.driver() == cx.me.node {
            return cx.reply(ProcessId::DRIVER, Reply::Warn(warning));
        }
        let bytes = warning.heap_bytes();
        self.send(job, Message::Warn(warning), bytes, 1, cx);
    }

    pub fn on_confirmed(&mut self, job: JobId, bytes: u64, cx: &mut Context) {
        let Some(flow) = self.by_job.get_mut(&job) else { return };
        flow.unconfirmed_bytes = flow.unconfirmed_bytes.saturating_sub(bytes);
        if let lines @ 1.. = std::mem::take(&mut flow.dropped_lines) {
            cx.send(job.driver(), Message::Warn(Warning::OutputDropped { lines }));
        }
    }

    /// Those to which this node has sent anything, and that have yet to say farewell.
    pub fn drivers(&self) -> impl Iterator<Item = NodeId> {
        self.by_job.iter().filter(|(_, flow)| !flow.has_parted).map(|(job, _)| job.driver())
    }

    pub fn on_farewell(&mut self, job: JobId) {
        self.by_job.entry(job).or_default().has_parted = true;
    }

    pub fn note_sender(&mut self, node: NodeId) {
        self.senders.insert(node);
    }

    /// This node is leaving. With no head, the senders would otherwise wait for it when they drain.
    pub fn say_farewell(&self, cx: &mut Context) {
        self.senders.iter().for_each(|&node| cx.send(node, Message::Farewell));
    }

    pub fn forget(&mut self, node: NodeId) {
        self.by_job.remove(&JobId::of_driver(node));
        self.senders.remove(&node);
    }

    fn send(&mut self, job: JobId, message: Message, heap_bytes: usize, lines: usize, cx: &mut Context) {
        // A dead job has been forgotten, and its flow would never be again.
        if cx.roster.is_dead(job.driver()) {
            return;
        }
        let flow = self.by_job.entry(job).or_default();
        if flow.unconfirmed_bytes >= WINDOW_BYTES {
            flow.dropped_lines += lines as u64;
            return;
        }
        let bytes = (size_of::<Printed>() + heap_bytes) as u64;
        flow.unconfirmed_bytes += bytes;
        flow.unasked_bytes += bytes;
        cx.send(job.driver(), message);
        if flow.unasked_bytes >= ASK_EVERY_BYTES {
            cx.send(job.driver(), Message::PrintsSent { bytes: std::mem::take(&mut flow.unasked_bytes) });
        }
    }
}
