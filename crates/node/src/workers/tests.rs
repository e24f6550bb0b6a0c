//! The test plays the fork server and the worker's end of the channel. A sleeping process stands in for the
//! worker itself, so that kills are real.

use std::future::poll_fn;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command};
use std::task::Poll;
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open};
use tempfile::TempDir;
use tenure_core::{Ending, Printed, Request};
use tenure_link::WorkerPass;
use tenure_store::{Ring, Turnstile};

use super::*;
use crate::alarm::Alarm;
use crate::wire::{Inbox, Outbox, Pass};

const WORKER: ProcessId = ProcessId(1);

struct Rig {
    workers: Workers,
    events: Vec<Event>,
    _dir: TempDir,
}

struct StandIn {
    process: Child,
    channel: UnixStream,
    turnstile: Turnstile,
    ring: Ring,
}

impl Rig {
    fn new(interpreter: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let arena = Arena::create(&dir.path().join("spill")).unwrap();
        let pass = Pass {
            heads: "127.0.0.1:1".parse().unwrap(),
            proof: WorkerPass::Secret(String::new(), None),
            host: [127, 0, 0, 1].into(),
        };
        let launch = Launch {
            interpreter: interpreter.into(),
            preload: Vec::new(),
            pass,
            code_folder: "".into(),
            memory_code_folder: "".into(),
            inherited: Inherited::capture(),
            allows_setuid: false,
            port: Arc::new(tempfile::tempfile().unwrap()),
        };
        Self { workers: Workers::new(launch, arena, Memory::discover()), events: Vec::new(), _dir: dir }
    }

    fn with_worker() -> (Self, StandIn) {
        let mut rig = Self::new("unused");
        let process = Command::new("sleep").arg("600").spawn().unwrap();
        let (ours, channel) = UnixStream::pair().unwrap();
        let (turnstile, turnstile_fd) = Turnstile::create().unwrap();
        let ring = Ring::map(&turnstile_fd).unwrap();
        let pidfd = pidfd_open(Pid::from_child(&process), PidfdFlags::empty()).unwrap();
        let descriptors = vec![ours.into(), turnstile_fd, pidfd, tempfile::tempfile().unwrap().into()];
        rig.workers.hear(News::Born { process: WORKER, pid: process.id(), descriptors }, &mut rig.events);
        assert_eq!(rig.events.pop(), Some(Event::Spawned(WORKER)));
        (rig, StandIn { process, channel, turnstile, ring })
    }

    async fn run_until(&mut self, done: impl Fn(&Self) -> bool) {
        let mut alarm = Alarm::new().unwrap();
        let turns = poll_fn(|cx| {
            self.workers.gather(cx, &mut self.events);
            self.events.retain(|event| !matches!(event, Event::MemoryLow(_) | Event::MemoryTight(_)));
            if let Some(deadline) = self.workers.nurseries.deadline() {
                alarm.wake_by(deadline, cx);
            }
            if done(self) { Poll::Ready(()) } else { Poll::Pending }
        });
        // The limit comes first, so that its own wake-up cannot stand in for one that was lost.
        tokio::select! {
            biased;
            () = tokio::time::sleep(Duration::from_secs(60)) => panic!("the condition never came true"),
            () = turns => {}
        }
    }
}

impl StandIn {
    fn say(&mut self, request: &Request) {
        let mut outbox = Outbox::default();
        outbox.push(request).unwrap();
        outbox.flush(&self.channel).unwrap();
    }

    fn fatal_signal(&mut self) -> Option<Signal> {
        self.process.wait().unwrap().signal().and_then(Signal::from_named_raw)
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn printed(len: usize) -> Printed {
    Printed {
        pid: 0,
        task: String::new(),
        id: None,
        to_stderr: false,
        to_driver: true,
        text: "x".repeat(len),
    }
}

#[tokio::test]
async fn a_dead_workers_whole_requests_come_before_its_exit() {
    let (mut rig, mut worker) = Rig::with_worker();
    assert!(worker.turnstile.claim(0));
    worker.say(&Request::Stay);
    worker.channel.write_all(&[9, 0, 0, 0, 1]).unwrap();
    rig.workers.hear(News::Ended(WORKER, Exit::Code(3)), &mut rig.events);
    let exited = Event::Exited { process: WORKER, exit: Exit::Code(3), claimed: 1 };
    assert_eq!(rig.events, [Event::Request(WORKER, Request::Stay), exited]);
}

#[tokio::test]
async fn a_worker_that_garbles_or_closes_its_channel_is_killed_but_not_yet_called_dead() {
    let garble = |channel: &mut UnixStream| channel.write_all(&[0xff; 8]).unwrap();
    let close = |channel: &mut UnixStream| channel.shutdown(std::net::Shutdown::Both).unwrap();
    for misdeed in [garble, close] {
        let (mut rig, mut worker) = Rig::with_worker();
        misdeed(&mut worker.channel);
        rig.run_until(|rig| rig.workers.live[&WORKER].is_dying()).await;
        assert_eq!(worker.fatal_signal(), Some(Signal::KILL));
        assert_eq!(rig.events, []);
    }
}

#[tokio::test]
async fn replies_wait_for_a_worker_that_does_not_read() {
    let (mut rig, worker) = Rig::with_worker();
    let reply = Reply::Print { node: Default::default(), printed: printed(8 << 20) };
    rig.workers.reply(WORKER, &reply);
    rig.workers.flush();
    assert!(!rig.workers.live[&WORKER].is_flushed());

    let reader = std::thread::spawn(move || {
        let mut inbox = Inbox::<Reply>::default();
        loop {
            inbox.fill(&worker.channel).unwrap();
            if let Some(reply) = inbox.pop().unwrap() {
                return (reply, worker);
            }
        }
    });
    rig.run_until(|rig| rig.workers.live[&WORKER].is_flushed()).await;
    assert!(reader.join().unwrap().0 == reply);
}

#[tokio::test]
async fn a_request_larger_than_a_bite_arrives_whole() {
    let (mut rig, mut worker) = Rig::with_worker();
    let writer = std::thread::spawn(move || {
        worker.say(&Request::Print(printed(8 << 20)));
        worker
    });
    rig.run_until(|rig| !rig.events.is_empty()).await;
    assert!(rig.events == [Event::Request(WORKER, Request::Print(printed(8 << 20)))]);
    writer.join().unwrap();
}

#[tokio::test]
async fn an_orphan_is_killed_and_then_reported() {
    let (mut rig, mut worker) = Rig::with_worker();
    rig.workers.hear(News::Orphaned(WORKER), &mut rig.events);
    rig.run_until(|rig| !rig.events.is_empty()).await;
    assert!(worker.process.try_wait().unwrap().is_some());
    assert_eq!(rig.events, [never_ran(WORKER, Exit::Unknown)]);
}

#[tokio::test]
async fn a_revoked_turn_cannot_be_claimed() {
    let (mut rig, worker) = Rig::with_worker();
    assert!(worker.turnstile.claim(0));
    rig.workers.revoke(WORKER, 5, &mut rig.events);
    assert_eq!(rig.events, [Event::Revoked { process: WORKER, claimed: 1 }]);
    assert!(!worker.turnstile.claim(1) && worker.turnstile.claim(5));
}

#[tokio::test]
async fn a_worker_whose_turns_are_revoked_can_leave_no_step_unread() {
    let (mut rig, mut worker) = Rig::with_worker();
    let (mut outbox, done) = (Outbox::default(), Request::Done(Ending::Abandoned));
    outbox.push(&done).unwrap();
    worker.ring.set_open(Urgency::Unawaited, true);
    assert!(outbox.offer(|frames| worker.ring.add(Urgency::Unawaited, 0, frames)));
    rig.workers.revoke(WORKER, 5, &mut rig.events);
    assert_eq!(rig.events, [Event::Request(WORKER, done), Event::Revoked { process: WORKER, claimed: 0 }]);
    assert!(!worker.ring.is_open(Urgency::Unawaited));
}

#[tokio::test]
async fn every_spawn_ends_when_the_fork_server_cannot_start() {
    for interpreter in ["/no/such/python", "false"] {
        let mut rig = Rig::new(interpreter);
        let processes = (1..=40).map(ProcessId);
        processes.clone().for_each(|process| rig.workers.spawn(process, &Default::default()));
        rig.run_until(|rig| rig.events.len() >= 40).await;
        assert_eq!(rig.events.len(), 40);
        assert!(processes.into_iter().all(|process| rig.events.contains(&never_ran(process, Exit::Unknown))));
    }
}

#[tokio::test]
async fn a_worker_killed_before_it_is_forked_exits_at_once() {
    let mut rig = Rig::new("unused");
    rig.workers.spawn(WORKER, &Default::default());
    rig.workers.kill(WORKER, &mut rig.events);
    assert_eq!(rig.events, [never_ran(WORKER, Exit::Unknown)]);
    assert_eq!(rig.workers.deadline(), None);
}
