//! What a driver does about the checks on whether the cluster can connect to it.
//!
//! It counts as joined only after the first check, which runs while the head admits it. If that fails it stops. A later
//! failure is only a warning, since it has work under way and the firewall may be mended.

use std::net::SocketAddr;

use tenure_core::{Peer, Unreachable};

#[derive(Debug, Default)]
pub struct Reachability {
    stage: Stage,
    /// The result that has not been acted on yet.
    news: Option<Check>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Joining,
    Admitted,
    Running,
    Warned,
}

#[derive(Clone, Copy, Debug)]
enum Check {
    Made(Result<(), Unreachable>),
    Skipped,
}

#[derive(Debug)]
pub enum Step {
    Start,
    Stop(Unreachable),
    Warn(Unreachable),
}

impl Reachability {
    /// Lets the node start without a check.
    pub fn assume(&mut self) {
        self.news.get_or_insert(Check::Skipped);
    }

    pub fn on_checked(&mut self, result: Result<(), Unreachable>) {
        self.news = Some(Check::Made(result));
    }

    pub fn on_admitted(&mut self) {
        if self.stage == Stage::Joining {
            self.stage = Stage::Admitted;
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.stage != Stage::Joining
    }

    /// A result waits until the node is admitted, since only then does it know the `runners`. But a large roster
    /// cannot arrive if large packets are lost.
    pub fn next_step(&mut self, address: SocketAddr, runners: impl Iterator<Item = Peer>) -> Option<Step> {
        let is_due = |check: &mut Check| {
            self.stage != Stage::Joining
                || matches!(check, Check::Made(Err(Unreachable::LargePacketsLost(_))))
        };
        let result = match self.news.take_if(is_due)? {
            Check::Made(result) => result.and_then(|()| tenure_link::check_loopback(address, runners)),
            Check::Skipped => Ok(()),
        };
        let next = if result.is_ok() { Stage::Running } else { Stage::Warned };
        match (std::mem::replace(&mut self.stage, next), result) {
            (Stage::Admitted, Ok(())) => Some(Step::Start),
            (Stage::Joining | Stage::Admitted, Err(why)) => Some(Step::Stop(why)),
            (Stage::Running, Err(why)) => Some(Step::Warn(why)),
            _ => None,
        }
    }
}
