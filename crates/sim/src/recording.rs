//! What each core was given during a run, so that a test can take it to any state that it was in.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_core::{Event, Head, HeadEvent, Node, NodeId, Time};

#[derive(Default)]
pub struct Recordings {
    pub nodes: BTreeMap<NodeId, Recording<Node, NodeInput>>,
    /// One for each time that the head started.
    pub heads: Vec<Recording<Head, HeadEvent>>,
}

pub struct Recording<Core, Input> {
    pub start: Core,
    /// By the core's own clock. `None` is a poll.
    pub steps: Vec<(Time, Option<Input>)>,
}

/// A call to a node's core, other than a poll.
#[derive(Clone, Debug)]
pub enum NodeInput {
    Event(Event),
    InboundLag(Duration),
    HeadDown(bool),
    Leave,
}

impl NodeInput {
    pub fn give_to(self, core: &mut Node, now: Time) {
        match self {
            Self::Event(event) => core.handle(now, event),
            Self::InboundLag(waited) => core.note_inbound_lag(now, waited),
            Self::HeadDown(is_down) => core.note_head_down(is_down),
            Self::Leave => core.leave(now),
        }
    }
}

impl Recordings {
    /// Call it before the core takes the step.
    pub(crate) fn add_node_step(&mut self, core: &Node, now: Time, input: Option<NodeInput>) {
        let new = || Recording { start: core.clone(), steps: Vec::new() };
        self.nodes.entry(core.incarnation().node).or_insert_with(new).steps.push((now, input));
    }

    pub(crate) fn add_head(&mut self, core: &Head) {
        self.heads.push(Recording { start: core.clone(), steps: Vec::new() });
    }

    pub(crate) fn add_head_step(&mut self, now: Time, event: Option<&HeadEvent>) {
        self.heads.last_mut().expect("a head has started").steps.push((now, event.cloned()));
    }
}
