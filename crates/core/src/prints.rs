//! What workers print, on its way to their drivers.
//!
//! No task waits for its driver, and a link never drops a message. So output is dropped here, while **a window
//! of it has been sent that the driver's node has not confirmed**. The node's own log has it in any case.

use crate::context::Context;
use crate::{Map, Message, NodeId, Printed};

const WINDOW_BYTES: u64 = 64 << 20;
/// Confirmation is asked for this often, so a job that prints little costs no more messages.
const ASK_EVERY_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(crate) struct Prints {
    by_job: Map<NodeId, Flow>,
}

#[derive(Clone, Debug, Default)]
struct Flow {
    unconfirmed_bytes: u64,
    /// The last of those, which have not been asked about.
    unasked_bytes: u64,
}

impl Prints {
    pub fn relay(&mut self, job: NodeId, printed: Printed, cx: &mut Context) {
        let flow = self.by_job.entry(job).or_default();
        if flow.unconfirmed_bytes >= WINDOW_BYTES {
            return;
        }
        let bytes = (size_of::<Printed>() + printed.task.len() + printed.text.len()) as u64;
        flow.unconfirmed_bytes += bytes;
        flow.unasked_bytes += bytes;
        cx.send(job, Message::Print(printed));
        if flow.unasked_bytes >= ASK_EVERY_BYTES {
            cx.send(job, Message::PrintsSent { bytes: std::mem::take(&mut flow.unasked_bytes) });
        }
    }

    pub fn on_confirmed(&mut self, job: NodeId, bytes: u64) {
        if let Some(flow) = self.by_job.get_mut(&job) {
            flow.unconfirmed_bytes = flow.unconfirmed_bytes.saturating_sub(bytes);
        }
    }

    pub fn forget(&mut self, job: NodeId) {
        self.by_job.remove(&job);
    }
}
