//! Starting a node on a thread of its own, watching it, and stopping it.
//!
//! However that thread ends, even by a panic, the node's workers and files go first, and then everybody
//! who waits on it is told why.

use std::any::Any;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem, process};

use parking_lot::Mutex;
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use rustix::rand::{GetRandomFlags, getrandom};
use tenure_core::{Accounts, NodeId};
use tenure_store::Arena;
use tokio::sync::mpsc as orders;
use tokio::task::unconstrained;

use crate::folder::{self, Folder};
use crate::phase::{Phase, SharedPhase};
use crate::shell::{DrainOrder, Shell, Tether};
use crate::{NodeOptions, OwnJob, Requests, StartError, Stopped};

const REMOVAL_PATIENCE: Duration = Duration::from_secs(15);

/// Dropping it stops the node. In a forked child there is no node, and dropping it does nothing.
#[derive(Debug)]
pub struct RunningNode {
    id: NodeId,
    address: SocketAddr,
    arena: Arena,
    requests: Requests,
    phase: Arc<SharedPhase>,
    own_job: Arc<OwnJob>,
    pid: u32,
    thread: Mutex<Option<(orders::Sender<DrainOrder>, JoinHandle<()>)>>,
}

/// Returns once the node listens. It joins the cluster in the background.
pub fn start(options: NodeOptions) -> Result<RunningNode, StartError> {
    let id = random_id(options.id_prefix)?;
    let mut folder = claim_folder(options.dir.as_deref(), id)?;
    if options.driver.is_none() || options.cpus != Some(0.0) || !options.resources.is_empty() {
        pidfd_open(getpid(), PidfdFlags::empty()).map_err(|error| StartError::Kernel(error.into()))?;
        folder.protect_code().map_err(StartError::NoPrivatePlace)?;
    }
    if options.has_own_head {
        // On a full disk the job still runs, and commands need its address.
        let _ = folder.note_head(&options.heads);
    }
    let arena = Arena::create(&folder.spill_path()).map_err(StartError::Store)?;
    let (requests, phase) = (Requests::default(), Arc::<SharedPhase>::default());
    let (order, orders) = orders::channel(2);
    let own_job = Arc::<OwnJob>::default();
    let tether = Tether {
        id,
        arena: arena.clone(),
        requests: requests.clone(),
        phase: phase.clone(),
        own_job: own_job.clone(),
        orders,
    };

    let (started, outcome) = mpsc::sync_channel(1);
    let thread = thread::Builder::new()
        .name("tenure-node".into())
        .spawn(move || live(options, tether, folder, &started))?;
    match outcome.recv().unwrap_or_else(|_| Err(io::Error::other("its thread panicked").into())) {
        Ok(address) => {
            let thread = Mutex::new(Some((order, thread)));
            Ok(RunningNode { id, address, arena, requests, phase, own_job, pid: process::id(), thread })
        }
        Err(error) => {
            let _ = thread.join();
            Err(error)
        }
    }
}

impl RunningNode {
    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A clone keeps its views readable after the node has stopped.
    pub fn arena(&self) -> &Arena {
        &self.arena
    }

    /// Only for a node that has a driver. Requests may be sent before the node has joined.
    pub fn requests(&self) -> &Requests {
        &self.requests
    }

    pub fn own_job(&self) -> &OwnJob {
        &self.own_job
    }

    /// Whether the head admitted the node in time.
    pub fn wait_until_joined(&self, timeout: Duration) -> Result<bool, Stopped> {
        match self.phase.wait(timeout, |phase| !matches!(phase, Phase::Joining)) {
            Phase::Joining => Ok(false),
            Phase::Joined(_) => Ok(true),
            Phase::Stopped(why) => Err(why),
        }
    }

    /// The policy that the node was given as it joined. `None` before that, and once it has stopped.
    pub fn accounts(&self) -> Option<Arc<Accounts>> {
        let Phase::Joined(accounts) = self.phase.wait(Duration::ZERO, |_| true) else { return None };
        Some(accounts)
    }

    /// Why the node stopped, or `None` if it is still running when the time is up.
    pub fn wait_until_stopped(&self, timeout: Duration) -> Option<Stopped> {
        match self.phase.wait(timeout, |phase| matches!(phase, Phase::Stopped(_))) {
            Phase::Stopped(why) => Some(why),
            Phase::Joining | Phase::Joined(_) => None,
        }
    }

    /// Has the node finish its tasks, hand over its copies and then stop. It returns at once.
    pub fn drain(&self) {
        self.order(DrainOrder::Begin);
    }

    /// Has the drain stop waiting for pools, so that their workers can still end in good order.
    pub fn hurry_drain(&self) {
        self.order(DrainOrder::Hurry);
    }

    fn order(&self, what: DrainOrder) {
        if let Some((order, _)) = &*self.thread.lock() {
            // It fails only if the node has stopped, or has this order already.
            let _ = order.try_send(what);
        }
    }

    /// Leaves the cluster, and returns once the workers are dead and the files are gone.
    pub fn stop(&self) {
        if process::id() != self.pid {
            return;
        }
        // The lock is held throughout, so that a second caller waits too.
        let mut thread = self.thread.lock();
        if let Some((order, thread)) = thread.take() {
            drop(order);
            let _ = thread.join();
        }
    }
}

impl Drop for RunningNode {
    fn drop(&mut self) {
        self.stop();
        // In a forked child these still name the parent's thread and its wake-up descriptor.
        mem::forget(self.thread.get_mut().take());
    }
}

/// The whole of the node's thread.
fn live(
    mut options: NodeOptions,
    tether: Tether,
    folder: Folder,
    started: &mpsc::SyncSender<Result<SocketAddr, StartError>>,
) {
    let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime,
        Err(error) => return drop(started.send(Err(error.into()))),
    };
    let (requests, phase) = (tether.requests.clone(), tether.phase.clone());
    let shell = match runtime.block_on(async { Shell::new(&options, &folder, tether) }) {
        Ok(shell) => shell,
        Err(error) => return drop(started.send(Err(error))),
    };
    let _ = started.send(Ok(shell.address()));

    // The loop bounds its own bites. The runtime's budget would starve whichever source it asks last.
    let run = unconstrained(shell.run(options.driver.as_deref_mut()));
    let why = catch_unwind(AssertUnwindSafe(|| runtime.block_on(run)))
        .unwrap_or_else(|panic| Stopped::Panicked(describe(&*panic)));
    // A name lookup cannot be interrupted, so it is not waited for.
    runtime.shutdown_background();
    remove(folder);
    requests.close(why.clone());
    phase.set(Phase::Stopped(why.clone()));
    if let Some(driver) = &mut options.driver {
        driver.closed(&why);
    }
}

/// What a disk that hangs does not let it remove in time is removed at the next start.
fn remove(folder: Folder) {
    let (is_running, ended) = mpsc::channel::<()>();
    let _ = thread::Builder::new().name("tenure-cleanup".into()).spawn(move || {
        await_disk(&folder);
        drop((folder, is_running));
    });
    let _ = ended.recv_timeout(REMOVAL_PATIENCE);
}

/// A process cannot exit while one of its threads waits for a frozen file system, so another process writes there first.
fn await_disk(folder: &Folder) {
    let Some(place) = folder.spill_path().parent().map(Path::to_owned) else { return };
    let mut touch = Command::new("/bin/touch");
    touch.arg(".").current_dir(place).env_clear();
    // If it cannot run, the folder is removed all the same.
    let _ = touch.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).status();
}

fn claim_folder(given: Option<&Path>, id: NodeId) -> Result<Folder, StartError> {
    let path = given.map_or_else(folder::default_root, Path::to_owned);
    let claimed = if given.is_some() { Folder::given(&path, id) } else { Folder::under(&path, id) };
    claimed.map_err(|source| StartError::Folder { path, source })
}

fn random_id(prefix: Option<u64>) -> io::Result<NodeId> {
    let mut bytes = [0; 8];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    let random = u64::from_le_bytes(bytes);
    Ok(NodeId(prefix.map_or(random, |prefix| prefix << 24 | random >> 40)))
}

fn describe(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    text.unwrap_or("a panic with no message").to_owned()
}
