//! One worker that has been forked, and whose death the core has yet to hear of.
//!
//! A closed channel does not prove it dead, nor an open one alive, since a task may close or fork anything.

use std::fs::File;
use std::io;
use std::ops::ControlFlow;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group, pidfd_send_signal};
use tenure_core::{ActorReply, ActorRequest, Event, Exit, JobId, Printed, ProcessId, Reply, Request};
use tenure_store::{Deadline, Footprint, Ring, Turnstile, Urgency};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::channel::{Broken, Channel};
use super::remains::{KILL_PATIENCE, Remains};
use crate::watch::watch;
use crate::wire::INTERRUPT_SIGNAL;

/// Of a longer crash log, only the end is read.
const CRASH_LOG_BYTES: u64 = 16 << 10;
/// A worker's ring is open only while its tasks end at least this often. Polling would cost longer ones more than it saves.
const SHORT_TASK: Duration = Duration::from_millis(16);

const URGENCIES: [Urgency; 2] = [Urgency::Awaited, Urgency::Unawaited];

pub struct Worker {
    process: ProcessId,
    pid: u32,
    /// Signals through it cannot reach a later process with the same pid.
    pidfd: AsyncFd<OwnedFd>,
    turnstile: Turnstile,
    pub own_timer: Deadline,
    pub remains: Remains,
    channel: Channel,
    /// When it last ended an inner step of a stretch, and when any other task or call.
    last_inner_step: Option<Instant>,
    last_done: Option<Instant>,
    /// The latest turn that it has been sent.
    last_turn: u64,
    /// Those that it has been sent as an actor.
    unanswered_calls: usize,
    /// What it could not forward itself: why it failed to start, or the stack at which it crashed.
    crash_log: File,
    bell: Waker,
    life: Life,
    /// An `Interrupt` or a `WindUp` is in the outbox. A busy worker looks for it only when it is signalled.
    owes_signal: bool,
    /// A `Run` is in the outbox, which is not written until the fork server's kill timer is known to be set.
    pub awaits_timer: bool,
    /// When it counts as unkillable, if it has been killed and that has yet to be reported.
    dead_by: Option<Instant>,
    is_written_off: bool,
    job: Option<JobId>,
    /// It has been asked to exit, and has had no task since.
    is_leaving: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Running,
    /// Killed. The fork server will say when it is dead.
    Dying,
    /// Killed, and its fork server is dead, so only the pidfd will tell.
    Orphaned,
    /// It has exited, and its remains are being cleared away.
    Dead,
}

impl Worker {
    pub fn adopt(process: ProcessId, pid: u32, descriptors: Vec<OwnedFd>, bell: Waker) -> io::Result<Self> {
        let [socket, turnstile, pidfd, crash_log] =
            descriptors.try_into().map_err(|_| io::Error::other("too many open files; raise `ulimit -n`"))?;
        bell.wake_by_ref();
        Ok(Self {
            process,
            pid,
            pidfd: watch(pidfd, Interest::READABLE)?,
            turnstile: Turnstile::open(&turnstile)?,
            own_timer: Deadline::map(&turnstile)?,
            remains: Remains { worker: pid, footprint: Footprint::map(&turnstile)?.into() },
            channel: Channel::new(socket, Ring::map(&turnstile)?)?,
            last_inner_step: None,
            last_done: None,
            last_turn: 0,
            unanswered_calls: 0,
            crash_log: crash_log.into(),
            bell,
            life: Life::Running,
            owes_signal: false,
            awaits_timer: false,
            dead_by: None,
            is_written_off: false,
            job: None,
            is_leaving: false,
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn is_dying(&self) -> bool {
        self.life != Life::Running
    }

    /// How long it asks to be given before it is killed.
    pub fn grace(&self) -> Duration {
        if self.is_dying() { Duration::ZERO } else { self.remains.footprint.grace() }
    }

    pub fn is_flushed(&self) -> bool {
        self.channel.outbox.is_empty()
    }

    pub fn job_if_leaving(&self) -> Option<JobId> {
        self.job.filter(|_| self.is_leaving && !self.is_written_off)
    }

    pub fn is_orphan(&self) -> bool {
        self.life == Life::Orphaned
    }

    /// Answers its bell. Breaks if it is dead.
    pub fn serve(&mut self, now: Instant, events: &mut Vec<Event>) -> ControlFlow<()> {
        let mut cx = Context::from_waker(&self.bell);
        let is_dead = self.pidfd.poll_read_ready(&mut cx).is_ready();
        match self.life {
            Life::Running => {
                let (process, earlier) = (self.process, events.len());
                let outcome =
                    self.channel.read(&mut cx, |request| events.push(Event::Request(process, request)));
                self.kill_if_broken(outcome);
                self.flush();
                let has_more = self.turnstile.position() <= self.last_turn || self.unanswered_calls > 1;
                let had_ended = URGENCIES.map(|it| self.has_lately_ended(it, now));
                let has_ended = self.note_done(&events[earlier..], now);
                for (index, urgency) in URGENCIES.into_iter().enumerate() {
                    if has_more && had_ended[index] && has_ended[index] {
                        self.channel.ring().set_open(urgency, true);
                    }
                }
            }
            // What it has still to say is read when it is buried.
            Life::Dying | Life::Orphaned => {}
            Life::Dead => return ControlFlow::Continue(()),
        }
        if is_dead { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// The most urgent records that its ring is open for. [`poll_ring`](Self::poll_ring) must be called in time for those.
    pub fn ring_urgency(&self) -> Option<Urgency> {
        URGENCIES.into_iter().find(|&it| self.life == Life::Running && self.channel.ring().is_open(it))
    }

    pub fn poll_ring(&mut self, now: Instant, events: &mut Vec<Event>) {
        self.read_ring(now, events);
        for urgency in URGENCIES {
            if !self.has_lately_ended(urgency, now) {
                self.close_ring(urgency, now, events);
            }
        }
    }

    fn close_ring(&mut self, urgency: Urgency, now: Instant, events: &mut Vec<Event>) {
        if self.life == Life::Running && self.channel.ring().is_open(urgency) {
            self.channel.ring().set_open(urgency, false);
            self.read_ring(now, events);
        }
    }

    fn read_ring(&mut self, now: Instant, events: &mut Vec<Event>) {
        let (process, earlier) = (self.process, events.len());
        let outcome = self.channel.read_ring(|request| events.push(Event::Request(process, request)));
        self.kill_if_broken(outcome);
        self.note_done(&events[earlier..], now);
    }

    fn has_lately_ended(&self, urgency: Urgency, now: Instant) -> bool {
        let last = if urgency == Urgency::Awaited { self.last_done } else { self.last_inner_step };
        last.is_some_and(|it| now - it < SHORT_TASK)
    }

    /// Returns, for each of `URGENCIES`, whether such an end is among these events.
    fn note_done(&mut self, events: &[Event], now: Instant) -> [bool; 2] {
        let count = |is_wanted: fn(&Request) -> bool| {
            events.iter().filter(|it| matches!(it, Event::Request(_, request) if is_wanted(request))).count()
        };
        let answers =
            count(|it| matches!(it, Request::Actor(ActorRequest::Done(..)))).min(self.unanswered_calls);
        self.unanswered_calls -= answers;
        let inner_steps = count(|it| matches!(it, Request::InnerStepEnded { .. }));
        let has_done = answers > 0 || count(|it| matches!(it, Request::Done(_))) > inner_steps;
        self.last_done = if has_done { Some(now) } else { self.last_done };
        self.last_inner_step = if inner_steps > 0 { Some(now) } else { self.last_inner_step };
        [has_done, inner_steps > 0]
    }

    pub fn reply(&mut self, reply: &Reply) {
        match reply {
            Reply::Welcome { job, .. } => self.job = Some(job.id),
            Reply::Actor(ActorReply::Call(_)) => self.unanswered_calls += 1,
            Reply::Retire | Reply::Finish => self.is_leaving = true,
            Reply::WindUp => self.remains.footprint.order_wind_up(),
            Reply::Run(run) => (self.is_leaving, self.awaits_timer, self.last_turn) = (false, true, run.turn),
            _ => {}
        }
        if self.life == Life::Running {
            self.owes_signal |= matches!(reply, Reply::Interrupt { .. } | Reply::WindUp);
            let outcome = self.channel.outbox.push(reply);
            self.kill_if_broken(outcome.map_err(Broken::from));
        }
    }

    pub fn flush(&mut self) {
        if self.life == Life::Running && !self.is_flushed() && !self.awaits_timer {
            let outcome = self.channel.flush(&mut Context::from_waker(&self.bell));
            self.kill_if_broken(outcome);
            if self.owes_signal {
                self.signal(INTERRUPT_SIGNAL);
                self.owes_signal = !self.is_flushed();
            }
        }
    }

    pub fn revoke(&mut self, turn: u64, events: &mut Vec<Event>) {
        if !self.is_written_off {
            // The worker counts on its later turns to wake the node, and is about to lose those.
            self.close_ring(Urgency::Unawaited, Instant::now(), events);
            events.push(Event::Revoked { process: self.process, claimed: self.turnstile.swap(turn) });
        }
    }

    pub fn kill(&mut self) {
        if self.life == Life::Running {
            self.signal(Signal::KILL);
            self.life = Life::Dying;
            self.dead_by = Some(Instant::now() + KILL_PATIENCE);
        }
    }

    /// The fork server kills the group of any worker that dies, but it may be stopped or busy.
    pub fn kill_with_group(&mut self) {
        // Once the worker has been reaped, the group's number may be another's.
        if pidfd_send_signal(&self.pidfd, Signal::KILL).is_ok()
            && let Some(group) = Pid::from_raw(self.pid.cast_signed())
        {
            let _ = kill_process_group(group, Signal::KILL);
        }
        self.kill();
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    pub fn orphan(&mut self) {
        self.kill();
        self.life = Life::Orphaned;
        self.bell.wake_by_ref();
    }

    pub fn note_death(&mut self) {
        (self.life, self.dead_by) = (Life::Dead, None);
    }

    /// True only once, when a killed worker has long failed to exit.
    pub fn has_turned_unkillable(&mut self, now: Instant) -> bool {
        self.dead_by.take_if(|due| *due <= now).is_some()
    }

    /// It can run no more of its own code, so its tasks need not wait for its exit. Its remains must have been killed.
    pub fn write_off(&mut self, events: &mut Vec<Event>) {
        if self.life == Life::Dead {
            return;
        }
        let process = self.process;
        tracing::warn!(pid = self.pid, "a killed worker has not exited; it may be waiting for a disk");
        self.is_written_off = true;
        self.channel.drain(|request| events.push(Event::Request(process, request)));
        events.push(Event::Lingering {
            process,
            exit: Exit::Signal(Signal::KILL.as_raw()),
            claimed: self.turnstile.position(),
        });
    }

    /// Only for a process that is dead. If it `has_left_processes`, the caller is to report their end.
    pub fn bury(mut self, exit: Exit, has_left_processes: bool, events: &mut Vec<Event>) {
        let (process, pid) = (self.process, self.pid);
        if self.is_written_off {
            return events.push(Event::Exited { process, exit, claimed: 0 });
        }
        let crash_log = self.read_crash_log().ok().filter(|text| !text.is_empty());
        self.channel.drain(|request| events.push(Event::Request(process, request)));
        if let Some(text) = crash_log {
            tracing::warn!(pid, ?exit, "a worker has ended, and left this:\n{}", text.trim_end());
            let printed =
                Printed { pid, task: "worker".into(), id: None, to_stderr: true, to_driver: true, text };
            events.push(Event::Request(process, Request::Print(printed)));
        }
        let claimed = self.turnstile.position();
        events.push(if has_left_processes {
            Event::Lingering { process, exit, claimed }
        } else {
            Event::Exited { process, exit, claimed }
        });
    }

    fn read_crash_log(&self) -> io::Result<String> {
        let len = self.crash_log.metadata()?.len();
        let mut end = vec![0; len.min(CRASH_LOG_BYTES) as usize];
        self.crash_log.read_exact_at(&mut end, len.saturating_sub(CRASH_LOG_BYTES))?;
        Ok(String::from_utf8_lossy(&end).into_owned())
    }

    fn signal(&self, signal: Signal) {
        // It fails only if the process is dead already.
        let _ = pidfd_send_signal(&self.pidfd, signal);
    }

    fn kill_if_broken(&mut self, outcome: Result<(), Broken>) {
        let Err(broken) = outcome else { return };
        // Every worker that exits closes its channel on the way.
        if !matches!(broken, Broken::Closed) {
            tracing::warn!(pid = self.pid, %broken, "killing a worker whose channel is broken");
        }
        self.kill();
    }
}
