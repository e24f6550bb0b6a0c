//! One idle node, and what `crates/link` does to find it a head.

use std::collections::BTreeSet;

use tenure_core::election::Revision;
use tenure_core::*;

use crate::world::HEADS;

pub struct Machine {
    pub core: Node,
    pub is_paused: bool,
    pub line: Option<Line>,
    /// Since when each head has kept its call waiting.
    pub calls: [Option<Time>; HEADS],
    /// The verdicts that it has acted on.
    pub buried: BTreeSet<Incarnation>,
    pub joined: Option<Incarnation>,
}

/// Its connection. What cannot get through waits, as in TCP.
pub struct Line {
    pub id: ConnectionId,
    pub head: usize,
    pub term: Revision,
    is_late: bool,
    pub to_head: Vec<ToHead>,
    pub to_node: Vec<FromHead>,
}

impl Machine {
    pub fn start(id: NodeId, now: Time) -> Self {
        let (hostname, program, started, resources) = Default::default();
        let profile = Profile {
            hostname,
            pid: 0,
            program,
            started,
            has_driver: false,
            platform: Default::default(),
            site: Default::default(),
            is_spot: false,
            resources,
            store_bytes: 1 << 20,
        };
        let config = NodeConfig {
            id,
            address: ([127, 0, 0, 1], 1).into(),
            profile,
            recipe_budget_bytes: 1,
            neighbourhood: 1,
            steps_per_poll: tenure_core::work::STEPS_PER_POLL,
        };
        let (line, calls, buried, joined) = Default::default();
        Self { core: Node::new(config, now), is_paused: false, line, calls, buried, joined }
    }

    pub fn is_calling(&self, head: usize) -> bool {
        self.line.as_ref().is_none_or(|line| line.is_late && line.head != head)
    }

    pub fn connect(&mut self, id: ConnectionId, head: usize, term: Revision, now: Time) {
        self.line = Some(Line { id, head, term, is_late: false, to_head: Vec::new(), to_node: Vec::new() });
        self.core.handle(now, Event::HeadConnected);
    }

    pub fn listen(&mut self, now: Time) {
        let Some(line) = &mut self.line else { return };
        for message in line.to_node.drain(..) {
            line.is_late = false;
            self.core.handle(now, Event::FromHead(message));
        }
    }

    pub fn work(&mut self, now: Time) {
        let mut effects = Vec::new();
        self.core.poll(now, &mut effects);
        for effect in effects {
            match (effect, &mut self.line) {
                (Effect::Forget(dead), _) => drop(self.buried.insert(dead)),
                (Effect::Joined(incarnation), _) => self.joined = Some(incarnation),
                (Effect::SeekHead, Some(line)) => line.is_late = true,
                (Effect::RedialHead, line) => *line = None,
                (Effect::ToHead(message), Some(line)) => line.to_head.push(message),
                _ => {}
            }
        }
    }
}
