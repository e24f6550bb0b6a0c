//! What a driver does about the checks on whether the cluster can connect to it.
//!
//! It counts as joined only after the first check, which runs while the head admits it. If that fails it stops. A later
//! failure is only a warning, since it has work under way and the firewall may be mended.
//!
//! A node that listens on loopback does not join nodes on other machines. If they come later it drains, since stopping at
//! once would lose what its workers own, and drivers are warned.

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
    Drain(Unreachable),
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

/// Looks in each new roster for a node on loopback that others cannot reach: this one, or for a driver any.
#[derive(Debug)]
pub struct LoopbackWatch {
    address: SocketAddr,
    has_driver: bool,
    is_due: bool,
    found: Option<Unreachable>,
}

impl LoopbackWatch {
    pub fn new(address: SocketAddr, has_driver: bool) -> Self {
        Self { address, has_driver, is_due: false, found: None }
    }

    pub fn on_roster_changed(&mut self) {
        self.is_due = self.found.is_none() && (self.has_driver || self.address.ip().is_loopback());
    }

    pub fn reason_to_leave(&self) -> Option<Unreachable> {
        self.found
    }

    pub fn next_step(&mut self, is_admitted: bool, runners: impl Iterator<Item = Peer>) -> Option<Step> {
        if !std::mem::take(&mut self.is_due) {
            return None;
        }
        // A node is not in its own roster. A driver's own address is for `Reachability` to judge.
        let own = (!self.has_driver).then_some(self.address);
        let addresses = runners.map(|peer| peer.address).chain(own);
        self.found = tenure_link::check_loopback_nodes(addresses, |it| own.is_none_or(|own| own == it)).err();
        self.found.map(match (self.has_driver, is_admitted) {
            (true, _) => Step::Warn,
            (false, true) => Step::Drain,
            (false, false) => Step::Stop,
        })
    }
}
