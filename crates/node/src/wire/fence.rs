//! Ends a submitted script and all that it has started, as a lost attempt is ended.
//!
//! The script's parent has a thread that does a fork server's part. If that process dies, or cannot run for a whole lease, the
//! kernel kills the script's process groups.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, iter};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::process::Pid;
use tenure_store::{Footprint, Turnstile};

use super::fork_server::{GroupDeadline, GroupTimer, Lifeline};
use super::other_groups::{GroupWatch, OtherGroups, offer_listener};
use super::packets;
use super::tags::{JobTag, WorkerTag};
use crate::since_boot;
use crate::workers::remains::{Remains, clear_away};

const RENEW_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

pub struct Fence {
    footprint: Arc<Footprint>,
    /// The parent's end of the socket on which the script offers its listener, and the script's.
    offers: (OwnedFd, OwnedFd),
    /// It is readable once the script has exited.
    end: OwnedFd,
}

impl Fence {
    pub fn new() -> io::Result<Self> {
        let footprint = Footprint::map(Turnstile::create()?.1)?;
        footprint.set_began(Some(since_boot()));
        Ok(Self {
            footprint: footprint.into(),
            offers: packets::pair()?,
            end: eventfd(0, EventfdFlags::CLOEXEC)?,
        })
    }

    /// For the script's process before its `exec`, when it leads a group of its own.
    pub fn enter<W: GroupWatch>(&self) -> io::Result<()> {
        if let Ok(tag) = WorkerTag::take_first(JobTag::OF_SCRIPTS) {
            self.footprint.set_tag(tag.0);
        }
        offer_listener::<W>(&self.offers.1)
    }

    /// The thread ends after [`close`](Self::close), once the script's processes have exited.
    pub fn watch<T: GroupTimer, W: GroupWatch>(
        &self,
        script: Pid,
        lease: Option<Duration>,
        tie: fn(Pid) -> io::Result<Lifeline>,
    ) -> io::Result<JoinHandle<()>> {
        let (offers, end, lifeline) = (self.offers.0.try_clone()?, self.end.try_clone()?, tie(script).ok());
        let remains =
            Remains { worker: script.as_raw_pid().cast_unsigned(), footprint: self.footprint.clone() };
        thread::Builder::new().name("tenure-fence".into()).spawn(move || {
            let (mut groups, mut timer) = (OtherGroups::<T>::new(offers), T::new(script));
            let mut deadline = GroupDeadline::default();
            // The timers do not count a suspension of the machine, but this clock does.
            while deadline.since_boot.is_none_or(|due| since_boot() < due) {
                deadline.since_boot = lease.map(|it| since_boot() + it);
                groups.timers().chain([&mut timer]).for_each(|it| deadline.apply(it));
                let (has_ended, events) = wait(&end, groups.descriptor());
                if has_ended || events.is_empty() {
                    groups.review::<W>(&remains);
                } else {
                    groups.serve::<W>(events, &remains, |it| Some((tie(it).ok()?, deadline.new_timer(it))));
                }
                if has_ended {
                    break;
                }
            }
            drop((lifeline, groups));
            clear_away(&[remains]);
        })
    }

    /// The script has exited. If it has succeeded, what it has left outside its group are daemons, which run on.
    pub fn close(&self, has_succeeded: bool) {
        if has_succeeded {
            self.footprint.set_began(None);
        }
        let _ = rustix::io::write(&self.end, &1u64.to_ne_bytes());
    }
}

/// Returns whether the script has exited, and what the other descriptor is ready for.
fn wait(end: &OwnedFd, other: Option<&OwnedFd>) -> (bool, PollFlags) {
    let mut watched: Vec<_> = iter::once(end).chain(other).map(|it| PollFd::new(it, PollFlags::IN)).collect();
    let _ = poll(&mut watched, Some(&RENEW_EVERY));
    (!watched[0].revents().is_empty(), watched.get(1).map_or(PollFlags::empty(), PollFd::revents))
}
