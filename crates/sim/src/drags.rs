//! Nodes that are merely slow. Unlike a [trouble](crate::troubles), that excuses nothing but a rebuild.

use std::time::Duration;

use tenure_core::{NodeId, Time};

use crate::plan::Part;

#[derive(Default)]
pub struct Drags(Vec<Drag>);

struct Drag {
    node: NodeId,
    part: Part,
    factor: u32,
    until: Time,
    /// A slow link carries one transfer at a time.
    busy_until: Time,
}

impl Drags {
    pub fn add(&mut self, node: NodeId, part: Part, factor: u32, until: Time) {
        self.0.push(Drag { node, part, factor, until, busy_until: Time::default() });
    }

    pub fn was_slow(&self, node: NodeId, since: Time) -> bool {
        self.0.iter().any(|drag| drag.node == node && drag.until > since)
    }

    /// How much longer than `usual` a piece of work takes that begins now.
    pub fn delay(&mut self, node: NodeId, part: Part, usual: Duration, now: Time) -> Duration {
        let Some(drag) = self.0.iter_mut().find(|it| (it.node, it.part) == (node, part) && now < it.until)
        else {
            return Duration::ZERO;
        };
        let start = if part == Part::Link { now.max(drag.busy_until) } else { now };
        drag.busy_until = (start + usual * (drag.factor - 1)).min(drag.until);
        drag.busy_until - now
    }
}
