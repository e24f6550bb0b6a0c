//! The faults that last: pauses, cuts, inbound lag, outages and full disks.
//!
//! Each one's end is fixed when it begins. The shell asks what is in the way now, and the oracle asks what
//! was in the way before it excuses anything.

use std::fmt;
use std::time::Duration;

use tenure_core::{NodeId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    Head,
    Node(NodeId),
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Head => f.pad("head"),
            Self::Node(node) => f.pad(&format!("node {:x}", node.0)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Paused(Site),
    /// Nothing gets from one to the other. `None` is everybody.
    Cut {
        from: Option<Site>,
        to: Option<Site>,
    },
    /// Its messages may lie unread for this long, which is half a second or more.
    Behind(Site, Duration),
    HeadDown,
    /// The head is down with its whole machine, which looks like a cut.
    HeadMachineDown,
    /// The node is cut off, and whoever dials it is refused.
    Rejecting(NodeId),
    /// It withholds its verdicts. This follows from other faults, and is prolonged for as long as it lasts.
    HeadInMinority,
    DiskFull(NodeId),
    DiskFailing(NodeId),
}

impl Trouble {
    fn blocks(self, from: Site, to: Site) -> bool {
        match self {
            Self::Paused(site) => site == to,
            Self::Cut { from: source, to: sink } => {
                from != to && source.is_none_or(|site| site == from) && sink.is_none_or(|site| site == to)
            }
            Self::Behind(..)
            | Self::HeadDown
            | Self::HeadMachineDown
            | Self::Rejecting(_)
            | Self::HeadInMinority
            | Self::DiskFull(_)
            | Self::DiskFailing(_) => false,
        }
    }

    /// Whether it keeps the two from talking, in either direction.
    pub fn parts(self, one: Site, other: Site) -> bool {
        self.blocks(one, other)
            || self.blocks(other, one)
            || self == Self::HeadDown && (one == Site::Head || other == Site::Head)
    }
}

#[derive(Default)]
pub struct Troubles {
    all: Vec<(Trouble, Time, Time)>,
    all_over: Time,
}

impl Troubles {
    pub fn add(&mut self, trouble: Trouble, from: Time, span: Duration) {
        self.all.push((trouble, from, from + span));
        self.all_over = self.all_over.max(from + span);
    }

    pub fn prolong(&mut self, trouble: Trouble, now: Time, until: Time) {
        match self.all.iter_mut().rfind(|entry| entry.0 == trouble && entry.2 >= now) {
            Some(entry) => entry.2 = until,
            None => self.all.push((trouble, now, until)),
        }
    }

    /// When the head last withheld its verdicts.
    pub fn minority_until(&self) -> Time {
        self.end_of(|trouble| trouble == Trouble::HeadInMinority)
    }

    /// When the last of the troubles that match ends, or ended.
    pub fn end_of(&self, matches: impl Fn(Trouble) -> bool) -> Time {
        self.all.iter().filter(|entry| matches(entry.0)).map(|entry| entry.2).max().unwrap_or_default()
    }

    pub fn is_on(&self, at: Time, matches: impl Fn(Trouble) -> bool) -> bool {
        self.all.iter().any(|&(trouble, start, end)| matches(trouble) && (start..end).contains(&at))
    }

    /// When the way will be clear, if it is not now.
    pub fn blocked_until(&self, from: Site, to: Site, now: Time) -> Option<Time> {
        if now >= self.all_over {
            return None;
        }
        Some(self.end_of(|trouble| trouble.blocks(from, to))).filter(|&end| end > now)
    }

    /// When the two could last not talk.
    pub fn parted_until(&self, one: Site, other: Site) -> Time {
        self.end_of(|trouble| trouble.parts(one, other))
    }

    /// When the node could last not reach even the head's machine.
    pub fn cut_from_head_until(&self, node: NodeId) -> Time {
        self.end_of(|trouble| match trouble {
            Trouble::Cut { .. } => trouble.parts(Site::Node(node), Site::Head),
            _ => trouble == Trouble::HeadMachineDown,
        })
    }

    /// Whether the head is dead, paused or behind, on a machine that the node can reach.
    pub fn is_head_down_for(&self, node: NodeId, now: Time) -> bool {
        let stops_it = |it| {
            matches!(it, Trouble::HeadDown | Trouble::Paused(Site::Head) | Trouble::Behind(Site::Head, _))
        };
        now < self.all_over && self.is_on(now, stops_it) && self.cut_from_head_until(node) <= now
    }

    /// When any two of the sites could last not talk, or one of them was last behind with its messages.
    pub fn hindered_until(&self, sites: &[Site]) -> Time {
        self.end_of(|trouble| {
            let is_behind = matches!(trouble, Trouble::Behind(site, _) if sites.contains(&site));
            is_behind || sites.iter().any(|&one| sites.iter().any(|&other| trouble.parts(one, other)))
        })
    }

    /// When the node was last behind, short of disk or cut off from anybody.
    pub fn troubled_until(&self, node: NodeId) -> Time {
        self.end_of(|trouble| match trouble {
            Trouble::Behind(site, _) => site == Site::Node(node),
            Trouble::Cut { from, to } => {
                [from, to].iter().any(|end| end.is_none_or(|it| it == Site::Node(node)))
            }
            Trouble::DiskFull(full) | Trouble::DiskFailing(full) => full == node,
            Trouble::Paused(_)
            | Trouble::HeadDown
            | Trouble::HeadMachineDown
            | Trouble::Rejecting(_)
            | Trouble::HeadInMinority => false,
        })
    }

    /// When the node's messages could last be late: it was paused, behind or cut off from anybody.
    pub fn late_until(&self, node: NodeId) -> Time {
        self.end_of(|trouble| match trouble {
            Trouble::Paused(site) | Trouble::Behind(site, _) => site == Site::Node(node),
            Trouble::Cut { from, to } => {
                [from, to].iter().any(|end| end.is_none_or(|it| it == Site::Node(node)))
            }
            _ => false,
        })
    }

    /// Whether the node itself has been paused or behind, or at one end of a cut, since then.
    pub fn was_silent_since(&self, node: NodeId, since: Time) -> bool {
        let site = Site::Node(node);
        let end = self.end_of(|trouble| match trouble {
            Trouble::Paused(it) | Trouble::Behind(it, _) => it == site,
            Trouble::Cut { from, to } => [from, to].contains(&Some(site)),
            _ => false,
        });
        end > since
    }

    /// Whether, since then, messages could be late more than once: a node was behind, or one pause or cut began after
    /// another had ended.
    pub fn has_lateness_recurred(&self, since: Time) -> bool {
        let recent = self.all.iter().filter(|entry| entry.2 > since);
        let silences = self.all.iter().filter(|it| matches!(it.0, Trouble::Paused(_) | Trouble::Cut { .. }));
        let first_end = silences.clone().map(|entry| entry.2).filter(|&end| end > since).min();
        recent.clone().any(|entry| matches!(entry.0, Trouble::Behind(Site::Node(_), _)))
            || first_end.is_some_and(|first| silences.clone().any(|entry| entry.1 >= first))
    }

    /// For how long, between two times, news may have been held up on its way along this path.
    pub fn worst_delay(&self, path: &[Site], since: Time, until: Time) -> Duration {
        let parts_any =
            |trouble: Trouble| path.iter().any(|&one| path.iter().any(|&to| trouble.parts(one, to)));
        self.total(since, until, parts_any)
            + path.iter().map(|&site| self.worst_inbound_lag(site, since)).sum()
    }

    /// The furthest behind that it has been since then.
    pub fn worst_inbound_lag(&self, site: Site, since: Time) -> Duration {
        let inbound_lag = self.all.iter().filter_map(|&(trouble, _, end)| match trouble {
            Trouble::Behind(behind, by) if behind == site && end >= since => Some(by),
            _ => None,
        });
        inbound_lag.max().unwrap_or_default()
    }

    /// How long the troubles that match lasted between two times, added up.
    pub fn total(&self, since: Time, until: Time, matches: impl Fn(Trouble) -> bool) -> Duration {
        let matching = self.all.iter().filter(|entry| matches(entry.0));
        matching.map(|&(_, start, end)| end.min(until) - start.max(since)).sum()
    }
}
