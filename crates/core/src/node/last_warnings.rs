//! Before a driver leaves, it collects the warnings of unread failures that its job's workers own.
//!
//! A worker's node would report them only when the worker ends, which is after the driver has gone. **Only this node
//! and those that it borrows from are asked**, so a job that passes no handles around leaves without waiting.

use std::collections::BTreeSet;

use super::Node;
use crate::{JobId, Message, NodeId, Reply, RequestId};

#[derive(Clone, Debug)]
pub(super) struct LastWarnings {
    request: RequestId,
    awaited: BTreeSet<NodeId>,
}

impl Node {
    pub(super) fn on_collect_unread(&mut self, request: RequestId) {
        let cx = &mut self.services.cx;
        let lenders = self.services.borrows.lenders().filter(|&node| cx.roster.peer(node).is_some());
        let awaited: BTreeSet<_> = lenders.chain([cx.me.node]).collect();
        awaited.iter().for_each(|&node| cx.send(node, Message::ReportUnread));
        self.last_warnings = Some(LastWarnings { request, awaited });
    }

    pub(super) fn on_report_unread(&mut self, driver: NodeId) {
        self.owners.report_unread(JobId::of_driver(driver), &mut self.services);
        self.services.cx.send(driver, Message::UnreadReported);
    }

    pub(super) fn on_unread_reported(&mut self, from: NodeId) {
        let Some(LastWarnings { request, awaited }) = &mut self.last_warnings else { return };
        if awaited.remove(&from) && awaited.is_empty() {
            let reply = Reply::Waited { request: *request, ready: Vec::new() };
            self.tell_driver(reply);
        }
    }
}
