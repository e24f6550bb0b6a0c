//! The node's end of the fork server: it starts one, asks it for workers, and starts another if it dies or is stuck.
//!
//! Each order that is not cancelled in the queue, or forgotten, ends in exactly one `Ended` or `Orphaned`.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::net::Shutdown;
use rustix::process::{Signal, pidfd_send_signal};
use tenure_core::timing::STALL_CHECK_EVERY;
use tenure_core::{Exit, ProcessId};
use tenure_store::Arena;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::kill_timer::{Expiry, KillTimer};
use super::stalls;
use crate::QueuedStderr;
use crate::suspension::since_boot;
use crate::watch::watch;
use crate::wire::packets::{self, Instruction, Report};
use crate::wire::{Lifeline, Pass};

/// Few enough that the fork server's socket always has room for them.
const FORKS_IN_FLIGHT: usize = 32;
/// A fork server that cannot start is not tried again any faster than this.
const RESTART_GAP: Duration = Duration::from_secs(1);
/// A fork server grows with what it imports for its first worker, so one that has had none for this long
/// is replaced. The next worker then starts as a new node's first does.
const RENEW_AFTER: Duration = Duration::from_secs(30);
/// How long a stopping node gives its fork server to see the workers dead.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);
/// A fork server that has orders and has not run at all for this long is stuck...
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// ...unless it has yet to fork and is asleep, since it may be waiting for a module that it preloads.
const STUCK_IN_IMPORT_AFTER: Duration = Duration::from_secs(300);

pub enum News {
    Born {
        process: ProcessId,
        pid: u32,
        descriptors: Vec<OwnedFd>,
    },
    Frozen(ProcessId, Duration),
    /// It is dead, and its process group lasts as long as this is kept. `Ended` follows.
    Spared(ProcessId, Lifeline),
    /// It is dead, or was never forked.
    Ended(ProcessId, Exit),
    /// Its fork server has died, and cannot say when it does.
    Orphaned(ProcessId),
    /// A fork server's timer has fired. This comes before any news of its workers' deaths.
    TimerFired,
}

/// How to start a fork server.
#[derive(Clone)]
pub struct Launch {
    pub interpreter: PathBuf,
    /// The modules that it imports for all its workers.
    pub preload: Vec<String>,
    pub pass: Pass,
    /// Where workers keep the code that they fetch from their drivers.
    pub code_folder: PathBuf,
    /// Where they keep it if they cannot use that.
    pub memory_code_folder: PathBuf,
    pub inherited: Inherited,
    /// A driver's tasks may run whatever the driver could.
    pub allows_setuid: bool,
    /// The node's listening socket.
    pub port: Arc<dyn AsFd + Send + Sync>,
}

/// What this process had when its node began. A driver may change its own afterwards, and a worker would take what its fork
/// server had inherited from that for the node's own setting.
#[derive(Clone)]
pub struct Inherited {
    variables: Arc<[(OsString, OsString)]>,
    directory: Option<PathBuf>,
}

impl Inherited {
    pub fn capture() -> Self {
        Self { variables: env::vars_os().collect(), directory: env::current_dir().ok() }
    }

    fn command(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command.env_clear().envs(self.variables.iter().cloned());
        // The dot makes this false for a directory that cannot be entered.
        if let Some(directory) = self.directory.as_ref().filter(|it| it.join(".").is_dir()) {
            command.current_dir(directory);
        }
        command
    }
}

pub struct Nursery {
    launch: Launch,
    /// See [`Job::environment`](tenure_core::Job::environment).
    environment: Arc<str>,
    arena: Arena,
    server: Option<ForkServer>,
    /// Those that were stuck. Their workers would die with them, so each is killed only when it has none left,
    /// or by its timer, or because a task needs a timer that it has not set.
    replaced: Vec<ForkServer>,
    earliest_start: Instant,
    /// Orders that no fork server has been sent.
    queued: VecDeque<ProcessId>,
    /// When every worker must be dead, unless the node has said otherwise by then.
    pub expiry: Expiry,
}

impl Nursery {
    pub fn new(launch: Launch, environment: Arc<str>, arena: Arena) -> Self {
        Self {
            launch,
            environment,
            arena,
            server: None,
            replaced: Vec::new(),
            earliest_start: Instant::now(),
            queued: VecDeque::new(),
            expiry: Expiry::Never,
        }
    }

    pub fn start_server(&mut self) {
        self.earliest_start = Instant::now() + RESTART_GAP;
        match ForkServer::start(&self.launch, &self.environment) {
            Ok(server) => self.server = Some(server),
            Err(error) => {
                tracing::error!(%error, interpreter = %self.launch.interpreter.display(), "cannot start workers");
            }
        }
    }

    /// Each is given [`EXIT_PATIENCE`] to see its workers dead.
    pub fn stop_servers(&mut self) {
        self.server = None;
        self.replaced.clear();
    }

    pub fn set_timers(&mut self) {
        for server in self.server.iter_mut().chain(&mut self.replaced) {
            server.set_timer(self.expiry);
        }
    }

    /// Whether the kernel is known to kill this worker in time, so that it may be given a task.
    pub fn confirm_timer(&mut self, process: ProcessId) -> bool {
        let is_late = |it: &ForkServer| !it.timer.fires_by(self.expiry) && it.children.contains(&process);
        if let Some(stuck) = self.replaced.iter_mut().find(|server| is_late(server)) {
            stuck.kill_for_timer();
            return false;
        }
        !self.server.as_ref().is_some_and(is_late)
    }

    /// Whether a new one would do as well.
    pub fn is_idle(&self, now: Instant) -> bool {
        now >= self.earliest_start
            && self.server.is_none()
            && self.replaced.is_empty()
            && self.queued.is_empty()
    }

    pub fn order(&mut self, process: ProcessId) {
        self.queued.push_back(process);
    }

    /// True if the order was still queued, and so there will be no news of it. Otherwise a worker that is
    /// not yet born will be killed at birth.
    pub fn cancel(&mut self, process: ProcessId) -> bool {
        if let Some(order) = self.server.as_mut().and_then(|server| server.unborn.get_mut(&process)) {
            *order = Order::Cancelled;
        }
        let place = self.queued.iter().position(|&queued| queued == process);
        place.and_then(|place| self.queued.remove(place)).is_some()
    }

    /// The worker is known to be dead, so there is to be no more news of it.
    pub fn forget(&mut self, process: ProcessId) {
        for server in self.server.iter_mut().chain(&mut self.replaced) {
            server.children.remove(&process);
        }
    }

    /// When [`gather`](Self::gather) next has something to do.
    pub fn deadline(&self) -> Option<Instant> {
        match &self.server {
            Some(server) if server.has_room() && !self.queued.is_empty() => Some(Instant::now()),
            Some(server) => server.wait.as_ref().map(|wait| wait.next_check).or(server.renew_at),
            None if self.queued.is_empty() => None,
            None => Some(self.earliest_start),
        }
    }

    pub fn gather(&mut self, now: Instant, cx: &mut Context) -> Vec<News> {
        let was_stale =
            self.queued.is_empty() && self.server.take_if(|server| server.is_stale(now)).is_some();
        if was_stale && self.environment.is_empty() {
            self.start_server();
        }
        if self.server.is_none() && !self.queued.is_empty() && now >= self.earliest_start {
            self.start_server();
            if self.server.is_none() {
                return self.queued.drain(..).map(|process| News::Ended(process, Exit::Unknown)).collect();
            }
        }
        let mut news = Vec::new();
        self.replaced.retain_mut(|server| server.wind_down(now, cx, &mut news));
        let Some(server) = &mut self.server else { return news };
        let outcome = server
            .listen(now, cx, &mut news)
            .and_then(|()| server.ask(&mut self.queued, &self.arena, self.launch.port.as_fd()));
        if let Err(error) = outcome {
            news.extend(server.unborn.drain().map(|(process, _)| News::Ended(process, Exit::Unknown)));
            news.extend(server.children.drain().map(News::Orphaned));
            let status = server.kill().map_or_else(|error| error.to_string(), |status| status.to_string());
            tracing::error!(%error, status, "the workers' fork server has died; another starts when needed");
            self.server = None;
        } else if server.is_stuck(now) {
            tracing::error!("the workers' fork server is stuck; another starts when needed");
            news.extend(server.unborn.drain().map(|(process, _)| News::Ended(process, Exit::Unknown)));
            self.replaced.extend(self.server.take());
        }
        news
    }
}

struct ForkServer {
    process: Child,
    socket: AsyncFd<OwnedFd>,
    pass: OwnedFd,
    unborn: FxHashMap<ProcessId, Order>,
    children: FxHashSet<ProcessId>,
    /// Present from the end of its last worker until it is asked for another.
    renew_at: Option<Instant>,
    /// Present while it has orders.
    wait: Option<Wait>,
    has_forked: bool,
    timer: KillTimer,
    /// Its timer has fired, or could not be set. Its workers' deaths are then no fault of their tasks.
    is_killed_for_timer: bool,
}

struct Wait {
    next_check: Instant,
    fingerprint: Option<u64>,
    /// It is counted in checks, so a pause of the whole machine adds nothing.
    still_for: Duration,
}

#[derive(PartialEq, Eq)]
enum Order {
    Wanted,
    Cancelled,
}

impl ForkServer {
    fn start(launch: &Launch, environment: &str) -> io::Result<Self> {
        let (ours, theirs) = packets::pair()?;
        rustix::io::ioctl_fionbio(&ours, true)?;
        let socket = watch(ours, Interest::READABLE)?;
        let pass = launch.pass.write()?;
        let (output, output_writer) = io::pipe()?;
        QueuedStderr::start()?.copy_from(output)?;
        let process = launch
            .inherited
            .command(&launch.interpreter)
            // `-P` keeps files in the working directory from shadowing modules.
            .args(["-P", "-m", "tenure._worker.fork_server"])
            // For the commands that tasks run.
            .env("TENURE_ADDRESS", launch.pass.heads.to_string())
            .envs(launch.pass.proof.variable())
            .env("TENURE_CODE_FOLDER", &launch.code_folder)
            .env("TENURE_MEMORY_CODE_FOLDER", &launch.memory_code_folder)
            .env("TENURE_ENVIRONMENT", environment)
            .envs(launch.allows_setuid.then_some(("TENURE_ALLOW_SETUID", "1")))
            .env_remove("TENURE_NODE_PYTHON")
            .env("TENURE_PRELOAD", launch.preload.join(","))
            // A rebuild on another node must walk its sets in the same order.
            .env("PYTHONHASHSEED", "0")
            .stdin(theirs)
            .stdout(output_writer.try_clone()?)
            .stderr(output_writer)
            // Out of the terminal's foreground group, so Ctrl-C reaches the node alone.
            .process_group(0)
            .spawn()?;
        Ok(Self {
            process,
            socket,
            pass,
            unborn: FxHashMap::default(),
            children: FxHashSet::default(),
            renew_at: None,
            wait: None,
            has_forked: false,
            timer: KillTimer::default(),
            is_killed_for_timer: false,
        })
    }

    fn set_timer(&mut self, expiry: Expiry) {
        // One that has no workers may be in a long import, and could not put its timer off.
        let expiry = if self.children.is_empty() { Expiry::Never } else { expiry };
        if self.timer.order(expiry)
            && packets::send(&self.socket, &Instruction::SetTimer(expiry.since_boot()), &[]).is_err()
        {
            self.kill_for_timer();
        }
    }

    fn kill_for_timer(&mut self) {
        self.is_killed_for_timer = true;
        let _ = self.process.kill();
    }

    fn is_stale(&self, now: Instant) -> bool {
        self.renew_at.is_some_and(|due| due <= now)
    }

    fn is_stuck(&mut self, now: Instant) -> bool {
        if self.unborn.is_empty() && !self.timer.awaits_answer() {
            self.wait = None;
            return false;
        }
        let (pid, next_check) = (self.process.id(), now + STALL_CHECK_EVERY);
        let wait = self.wait.get_or_insert(Wait { next_check, fingerprint: None, still_for: Duration::ZERO });
        if now < wait.next_check {
            return false;
        }
        let fingerprint = stalls::fingerprint([pid]);
        let is_still = fingerprint.is_some() && fingerprint == wait.fingerprint;
        let still_for = if is_still { wait.still_for + STALL_CHECK_EVERY } else { Duration::ZERO };
        *wait = Wait { next_check, fingerprint, still_for };
        still_for
            >= if !self.has_forked && stalls::is_asleep(pid) { STUCK_IN_IMPORT_AFTER } else { STUCK_AFTER }
    }

    /// For one that has been replaced, and may come back to life. Returns false once it is dead.
    fn wind_down(&mut self, now: Instant, cx: &mut Context, news: &mut Vec<News>) -> bool {
        let is_alive = self.listen(now, cx, news).is_ok();
        if !is_alive {
            news.extend(self.children.drain().map(News::Orphaned));
        } else if self.children.is_empty() {
            let _ = self.process.kill();
        }
        is_alive
    }

    fn has_room(&self) -> bool {
        self.unborn.len() < FORKS_IN_FLIGHT
    }

    fn ask(&mut self, queued: &mut VecDeque<ProcessId>, arena: &Arena, port: BorrowedFd) -> io::Result<()> {
        while self.has_room()
            && let Some(process) = queued.pop_front()
        {
            self.unborn.insert(process, Order::Wanted);
            self.renew_at = None;
            let [memory, spill] = arena.descriptors();
            packets::send(
                &self.socket,
                &Instruction::Fork(process),
                &[memory, spill, self.pass.as_fd(), port],
            )?;
        }
        Ok(())
    }

    /// An error means that the fork server is dead, or has been killed.
    fn listen(&mut self, now: Instant, cx: &mut Context, news: &mut Vec<News>) -> io::Result<()> {
        let outcome = self.read_reports(now, cx, news);
        if self.is_killed_for_timer || self.timer.earliest().is_some_and(|time| time <= since_boot()) {
            // It may have put the timer off at the last moment.
            self.kill_for_timer();
            news.insert(0, News::TimerFired);
            return Err(io::Error::other("its kill timer was not set in time"));
        }
        outcome
    }

    fn read_reports(&mut self, now: Instant, cx: &mut Context, news: &mut Vec<News>) -> io::Result<()> {
        while let Poll::Ready(readiness) = self.socket.poll_read_ready(cx) {
            let Ok(packet) = readiness?.try_io(packets::receive) else { continue };
            match packet? {
                (Report::Forked { process, pid }, descriptors) => {
                    self.has_forked = true;
                    let order = self.unborn.remove(&process);
                    self.children.extend(order.is_some().then_some(process));
                    if order == Some(Order::Wanted) {
                        news.push(News::Born { process, pid, descriptors });
                    } else if let [_, _, pidfd, _] = &descriptors[..] {
                        let _ = pidfd_send_signal(pidfd, Signal::KILL);
                    }
                }
                (Report::TimerSet, _) => self.timer.on_answer(),
                (Report::Frozen { process, span }, _) => news.push(News::Frozen(process, span)),
                (Report::Ended { process, exit }, descriptors) => {
                    news.extend(descriptors.try_into().ok().map(|lifeline| News::Spared(process, lifeline)));
                    let is_news = self.unborn.remove(&process).is_some() || self.children.remove(&process);
                    self.renew_at =
                        (self.unborn.is_empty() && self.children.is_empty()).then(|| now + RENEW_AFTER);
                    news.extend(is_news.then_some(News::Ended(process, exit)));
                }
            }
        }
        Ok(())
    }

    fn kill(&mut self) -> io::Result<ExitStatus> {
        self.process.kill()?;
        self.process.wait()
    }
}

impl Drop for ForkServer {
    /// A fork server with children is left to clear them away, with all that their tasks started.
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&self.socket, Shutdown::Both);
        let deadline = Instant::now() + EXIT_PATIENCE;
        while !self.children.is_empty()
            && matches!(self.process.try_wait(), Ok(None))
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(1));
        }
        let _ = self.kill();
    }
}
