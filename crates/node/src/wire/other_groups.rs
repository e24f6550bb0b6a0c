//! Gives each process group that an attempt begins a lifeline and a timer, as its worker's own group has.
//!
//! The kernel then kills those groups too, even if every process of the node is killed at once, or is frozen past its lease.
//!
//! Invariant: while the kernel allows a [`GroupWatch`] and descriptors last, no group of a running attempt exists
//! before its lifeline does.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::{fs, io};

use rustix::event::PollFlags;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Resource, getrlimit, test_kill_process_group};

use super::fork_server::{GroupTimer, Lifeline};
use super::packets;
use super::tags::{self, WorkerTag};
use crate::workers::remains::Remains;
use crate::workers::usage::Process;

/// Holds each call of `setsid` and `setpgid` until the holder of a *listener* lets it go on.
pub trait GroupWatch {
    /// Watches this process and all its descendants, and returns the listener.
    fn install() -> io::Result<OwnedFd>;
    /// Lets one call go on. If that makes a process the leader of a group, `prepare` is first given one of its threads.
    fn answer(listener: BorrowedFd, prepare: impl FnOnce(u32));
    /// Starts a process that answers every call once the returned descriptor is closed. With no listener, those would fail.
    fn start_heir(listener: BorrowedFd) -> io::Result<OwnedFd>;
}

/// For a new worker. If the kernel refuses the watch, its attempts' groups are found only by their tags.
pub fn offer_listener<W: GroupWatch>(socket: impl AsFd) -> io::Result<()> {
    W::install().map_or(Ok(()), |listener| packets::send(socket, &true, &[listener.as_fd()]))
}

/// One worker's. Dropping the last copy kills the groups.
pub struct OtherGroups<T> {
    source: Source,
    groups: Vec<Group<T>>,
    heir: Option<OwnedFd>,
}

enum Source {
    /// The socket on which the worker offers its listener.
    Awaited(OwnedFd),
    Listener(OwnedFd),
    Ended,
}

struct Group<T> {
    id: Pid,
    leader: Process,
    tag: WorkerTag,
    lifeline: Lifeline,
    timer: T,
}

impl<T: GroupTimer> OtherGroups<T> {
    pub fn new(socket: OwnedFd) -> Self {
        Self { source: Source::Awaited(socket), groups: Vec::new(), heir: None }
    }

    /// Call [`serve`](Self::serve) when it is ready.
    pub fn descriptor(&self) -> Option<&OwnedFd> {
        match &self.source {
            Source::Awaited(it) | Source::Listener(it) => Some(it),
            Source::Ended => None,
        }
    }

    /// `fence` makes a coming group's lifeline, and sets its timer.
    pub fn serve<W: GroupWatch>(
        &mut self,
        events: PollFlags,
        worker: &Remains,
        fence: impl FnOnce(Pid) -> Option<(Lifeline, T)>,
    ) {
        self.review::<W>(worker);
        match &self.source {
            Source::Awaited(socket) => {
                let listener =
                    packets::receive::<bool>(socket).ok().and_then(|(_, mut attached)| attached.pop());
                self.source = listener.map_or(Source::Ended, Source::Listener);
            }
            Source::Listener(listener) if events.contains(PollFlags::IN) => {
                W::answer(listener.as_fd(), |thread| {
                    let Some((id, leader, tag)) = process_of(thread) else { return };
                    let is_fenced = |group| {
                        group == worker.worker || self.groups.iter().any(|it| it.leader.pid() == group)
                    };
                    if is_fenced(leader.pid()) {
                        return;
                    }
                    let is_of_attempt = is_fenced(leader.group()) && worker.may_be_of_attempt(&leader, tag);
                    match (is_of_attempt && has_spare_descriptors(listener)).then(|| fence(id)).flatten() {
                        Some((lifeline, timer)) => {
                            self.groups.push(Group { id, leader, tag, lifeline, timer })
                        }
                        None => ensure_heir::<W>(&mut self.heir, listener),
                    }
                })
            }
            Source::Listener(_) if events.contains(PollFlags::HUP) => self.source = Source::Ended,
            Source::Listener(_) | Source::Ended => {}
        }
    }

    /// Forgets the groups that are empty, and spares those whose attempts have finished.
    pub fn review<W: GroupWatch>(&mut self, worker: &Remains) {
        // A leader may not have made its group yet.
        let exists = |it: &Group<T>| it.leader.is_alive() || test_kill_process_group(it.id).is_ok();
        let is_done = |it: &mut Group<T>| !worker.may_be_of_attempt(&it.leader, it.tag) || !exists(it);
        for mut group in self.groups.extract_if(.., is_done).collect::<Vec<_>>() {
            if exists(&group) {
                self.let_outlive_server::<W>();
            }
            let _ = group.timer.set(None);
            group.lifeline.iter().for_each(|end| _ = fcntl_setfl(end, OFlags::empty()));
        }
    }

    /// Some of the worker's descendants may run on when the fork server has gone.
    pub fn let_outlive_server<W: GroupWatch>(&mut self) {
        if let Source::Listener(listener) = &self.source {
            ensure_heir::<W>(&mut self.heir, listener);
        }
    }

    pub fn timers(&mut self) -> impl Iterator<Item = &mut T> {
        self.groups.iter_mut().map(|it| &mut it.timer)
    }
}

fn ensure_heir<W: GroupWatch>(heir: &mut Option<OwnedFd>, listener: &OwnedFd) {
    *heir = heir.take().or_else(|| W::start_heir(listener.as_fd()).ok());
}

/// Half of them are kept for workers. A group that gets no lifeline is found only by its tag.
fn has_spare_descriptors(any: &OwnedFd) -> bool {
    let half = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
    // A new descriptor gets the lowest free number, and a group takes five while it is set up.
    let probes: io::Result<Vec<_>> = (0..5).map(|_| any.try_clone()).collect();
    probes.is_ok_and(|all| all.iter().all(|it| u64::from(it.as_raw_fd().cast_unsigned()) < half))
}

fn process_of(thread: u32) -> Option<(Pid, Process, WorkerTag)> {
    let status = fs::read(format!("/proc/{thread}/status")).ok()?;
    let pid: u32 = String::from_utf8_lossy(&status)
        .lines()
        .find_map(|it| it.strip_prefix("Tgid:"))?
        .trim()
        .parse()
        .ok()?;
    Some((Pid::from_raw(pid.cast_signed())?, Process::read(pid)?, tags::read(pid)?.1))
}
