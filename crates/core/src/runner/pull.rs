//! Asks the submitters that have announced a backlog for as much as this node can start soon.
//!
//! An ask stands until it is changed, so a task that becomes ready waits for no round trip. It is a running
//! total of CPU, so it is right even if it crosses the attempts that answer the one before.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::{Map, Message, NodeId, Time, UNIT, rivals};

/// The node keeps about this much work at hand for each CPU, beyond what is running.
const HORIZON_US: u64 = 4_000;
const MOST_LANES_PER_CPU: u64 = 256;

/// Beside a lane this long, a round trip is not worth hiding.
const LONG_LANE_US: u64 = 200_000;

/// A full node that has finished nothing for this long has asked for too much.
pub(super) const STUCK_AFTER: Duration = Duration::from_millis(40);

#[derive(Clone, Debug, Default)]
pub(super) struct Pull {
    /// The CPU of all the lanes that each submitter has ever sent.
    received: Map<NodeId, u64>,
    /// Those with a backlog, and what each was last asked for: at once, and soon.
    asked: BTreeMap<NodeId, (u64, u64)>,
    /// How long lanes have lately taken here. `None` if there is no telling.
    lane_us: Option<u64>,
    ran_us: u64,
    progressed: Time,
}

impl Pull {
    pub fn on_backlog(&mut self, submitter: NodeId, has_backlog: bool) {
        if has_backlog {
            self.asked.insert(submitter, (0, 0));
        } else {
            self.asked.remove(&submitter);
        }
    }

    pub fn on_lane(&mut self, submitter: NodeId, cpu: u64) {
        *self.received.entry(submitter).or_default() += cpu;
    }

    pub fn on_ran(&mut self, ran_us: u32, ends_lane: bool, now: Time) {
        self.progressed = now;
        self.ran_us += u64::from(ran_us);
        if ends_lane {
            let lane_us = std::mem::take(&mut self.ran_us);
            self.lane_us = Some((7 * self.lane_us.unwrap_or(lane_us.max(HORIZON_US)) + lane_us) / 8);
        }
    }

    pub fn forget(&mut self, submitter: NodeId) {
        self.received.remove(&submitter);
        self.asked.remove(&submitter);
    }

    /// Whether to give back what is queued, and ask for no more than can start at once.
    pub fn give_up_if_stuck(&mut self, now: Time) -> bool {
        let is_stuck = now - self.progressed >= STUCK_AFTER;
        self.lane_us.take_if(|_| is_stuck);
        is_stuck
    }

    pub fn ask(&mut self, cpus: u64, active: u64, fetching: u64, cx: &mut Context) {
        if self.asked.is_empty() {
            return;
        }
        let horizon_us = rivals::chosen().pull_horizon_us.unwrap_or(HORIZON_US);
        let ahead = match self.lane_us {
            Some(lane_us @ ..LONG_LANE_US) => {
                (cpus * horizon_us / lane_us.max(1)).min(cpus * MOST_LANES_PER_CPU).max(UNIT)
            }
            _ => 0,
        };
        let idle = cpus.saturating_sub(active + fetching);
        let wanted = (cpus + ahead).saturating_sub(active + fetching.saturating_sub(cpus));
        let share = (wanted / self.asked.len() as u64).next_multiple_of(UNIT);
        for (&submitter, asked) in &mut self.asked {
            let received = self.received.get(&submitter).copied().unwrap_or(0);
            let (at_once, mut soon) = (received + idle, received + share);
            // Taking back a small ask would cost every submitter two messages a task.
            if ahead > 0 && (soon..=soon + cpus).contains(&asked.1) {
                soon = asked.1;
            }
            let is_news = |old: u64, new: u64| old.max(received) != new;
            if is_news(asked.0, at_once) || is_news(asked.1, soon) {
                *asked = (at_once, soon);
                cx.send(submitter, Message::Ask { at_once, soon });
            }
        }
    }
}
