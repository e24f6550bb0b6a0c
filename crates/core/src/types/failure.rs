//! Why a result has no value. A dependent task fails with the very same failure. And why one has none yet.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Blob, JobId, NodeId, OwnerId, Platform, Resources, ResultId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Failure {
    /// Where it began, which may be an ancestor of the result that was read.
    pub result: ResultId,
    /// The name of that result's task, where it is known.
    pub task: Option<String>,
    /// Where it happened.
    pub node: NodeId,
    pub cause: Cause,
    /// Its cause may pass, so a later read may succeed, and no task that needs the value fails for good yet.
    pub is_provisional: bool,
    /// If it is provisional, the task that shows it has an attempt that waits for the cause to pass.
    pub is_shelved: bool,
    /// If it is provisional, the task that shows it has not ended, and is to be tried again.
    pub is_stalled: bool,
    /// Its cause may pass, but that would change nothing: the call that it has ended never runs, or its reader waits no longer.
    pub is_final: bool,
    /// The task has raised for want of a value of this driver's, which has had its verdict and may return.
    pub absent_lender: Option<NodeId>,
    /// For the error's message. The task's owner adds it as the task fails for good.
    pub call: Option<Box<FailedCall>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FailedCall {
    pub site: Option<Arc<Site>>,
    /// The start of its encoded arguments.
    pub args: Blob,
    /// That of the failure's node.
    pub host: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// The task raised an exception.
    Raised {
        /// All of a small exception that has no handles inside, and an abridged form of any other. Only Python reads it.
        summary: Blob,
        /// The result whose value is the whole exception. Every result that has this failure holds it.
        exception: Option<ResultId>,
    },
    OwnerLost,
    Freed,
    /// A rebuild's digest differed. If the value has this type in it, the two may have been equal even so.
    Nondeterministic {
        opaque_type: Option<Box<str>>,
        /// Whether the result was doubted, so that it was rebuilt only because its second copy had gone too.
        was_kept: bool,
    },
    /// A rebuild's digest differed on each kind of platform that was left, and last on `ran_on`.
    UnlikePlatform {
        made_on: Platform,
        ran_on: Platform,
    },
    /// A generator ran again, and did not repeat the items that were ready.
    StreamDiffers,
    /// A value with no recipe failed its checksum, and there is no other copy.
    Corrupt,
    /// Its worker died this many times, the last of them so.
    WorkerDied {
        times: u32,
        exit: Exit,
    },
    /// These nodes died or froze under it, one after another, which is too many to be chance.
    NodesCrashed(Vec<NodeId>),
    /// No node that fits it could start a worker. The last to try ended so.
    NoWorker(Exit),
    StoreFull(StoreFull),
    Cancelled,
    /// The attempt that submitted it cannot count, so nobody is to finish it. Only a reader that outlives that attempt is told
    /// (`runner/counting.rs`).
    GivenUp,
    /// It may run only on the failure's node, which has gone, is not known or does not fit it.
    Unschedulable,
    ActorDied(crate::ActorEnd),
    /// The actor's process has ended under the call, or a driver has withdrawn it. The actor may answer later calls.
    /// If it is provisional, the call is still pending and the failure's node is silent.
    ActorUnavailable {
        may_have_run: bool,
    },
}

/// A line of the user's code, and the task that it submits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Site {
    pub file: String,
    pub line: u32,
    /// `None` for a `put`.
    pub task: Option<String>,
}

/// How a worker ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exit {
    Code(i32),
    Signal(i32),
    /// Its node, or the kernel, killed it to save the machine.
    OutOfMemory,
    /// It could not be started, or nobody saw how it ended.
    Unknown,
    /// Its node killed it, because its task had run for this long.
    TimedOut {
        limit_ms: u32,
    },
}

impl Exit {
    pub(crate) const SIGKILL: Self = Self::Signal(9);
    /// No process dies of this signal. It stands for a worker that its node has killed for being stopped.
    pub(crate) const SIGSTOP: Self = Self::Signal(19);
    /// How the kernel ends a confined worker whose task tries something that is not allowed.
    pub const SIGSYS: Self = Self::Signal(31);

    /// SIGHUP or SIGTERM, which a shutdown sends to every process.
    pub(crate) fn is_shutdown(self) -> bool {
        matches!(self, Self::Signal(1 | 15))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoreFull {
    /// If this exceeds the capacity, the value can never fit. Otherwise the disk is full too.
    pub size: u64,
    pub capacity: u64,
    /// The owners with most in the store and on its disk, largest first, and their bytes. It is empty if
    /// the disk is at fault, or if views of freed values are all that the store has.
    pub largest: Vec<(OwnerId, u64)>,
    /// The disk is failing, read-only or full of other files. That may pass without anything being released.
    pub is_disk_at_fault: bool,
    /// Second copies take some of the room. It comes back once their owners have acted.
    pub awaits_owners: bool,
    /// The value has a first copy. What lacked room, here and on every other node, is its second.
    pub is_for_second_copy: bool,
}

/// A job avoids a node, because its tasks fail there and succeed elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exclusion {
    pub job: JobId,
    pub node: NodeId,
    /// The name of the last task to fail there before it was excluded, and how it did.
    pub task: String,
    pub symptom: Symptom,
}

/// A way for an attempt to fail that may be its node's fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Symptom {
    /// An exception after which the task is run again.
    Raised,
    WorkerDied(Exit),
    NoWorker(Exit),
}

/// What a job's driver is to tell its user.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Warning {
    /// This task waits, because no live node fits it.
    Unplaceable {
        task: String,
        needs: Resources,
    },
    /// This actor has not started, because what it needs is in use on the nodes that fit it.
    NoRoomForActor {
        task: String,
        needs: Resources,
    },
    /// Every node that fits it is silent, and has had no verdict.
    NoAnswer {
        task: String,
    },
    /// None that fits it can start a worker, but one that has left is expected back. The last to try ended so.
    NoWorkers {
        task: String,
        node: NodeId,
        exit: Exit,
    },
    /// This task made no progress on that node for so long, and has been stopped to run on another.
    Hung {
        task: String,
        node: NodeId,
        seconds: u32,
    },
    /// A task failed, and nobody read the error while they could.
    UnreadFailure(Arc<Failure>),
    /// So many lines of output, or warnings, were dropped because the driver was too far behind.
    OutputDropped {
        lines: u64,
    },
    /// None that fits this task has a store that can take a value of this size, but one that has left is expected back.
    NoStore {
        task: String,
        size: u64,
    },
    /// This task alone needs more CPU than its account's cap.
    OverCap {
        task: String,
        cap: u64,
    },
    Excluded(Exclusion),
    Unreachable(Unreachable),
    /// The head and the driver no longer accept each other's keys, as this says.
    Distrust(String),
    /// This task has failed on every node that answers, and keeps its last try for one that is expected back.
    LastTryWaits {
        task: String,
    },
    /// The job waits for room on this node, whose disk is failing, read-only or full of other files.
    DiskAtFault {
        node: NodeId,
    },
    /// This node owns a doubted result of this task, and has no room for a copy of it.
    NoRoomToKeep {
        task: String,
        node: NodeId,
    },
}

/// Why nodes cannot connect to a driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Unreachable {
    /// Neither the head nor the nodes that were asked got through to this address.
    Blocked(SocketAddr),
    /// Small packets get through between the head and this address, and large ones do not.
    LargePacketsLost(SocketAddr),
    /// It listens on a loopback address, and this node is on another machine.
    Loopback { address: SocketAddr, node: SocketAddr },
    /// The same, but what listens on loopback is a node that runs tasks.
    LoopbackNode { address: SocketAddr, node: SocketAddr },
}

impl fmt::Display for Unreachable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Blocked(address) => write!(
                f,
                "the cluster cannot reach this driver at {address}, and nodes must connect to it to fetch its \
                 values. Open TCP port {} on this machine's firewall to the nodes and the head (TENURE_PORT fixes \
                 the port, which is otherwise any free one). Behind NAT, in a container with a private network or \
                 through a forwarded port, run the driver on the cluster's network instead",
                address.port()
            ),
            Self::LargePacketsLost(address) => write!(
                f,
                "small packets get through between the cluster and this driver at {address}, but large ones are \
                 lost, so large values would stall. A VPN or tunnel on the way probably has a smaller MTU than its \
                 two ends. Lower the MTU of this machine's interface (`ip link set DEVICE mtu 1280`), or let ICMP \
                 \"fragmentation needed\" through the firewalls"
            ),
            Self::Loopback { address, node } => write!(
                f,
                "the node at {node} cannot reach this driver, which listens on {address} because it was given a \
                 loopback address for the head. Nodes must connect to it to fetch its values. Give init, or \
                 TENURE_ADDRESS, the address that the other machines use for the head"
            ),
            Self::LoopbackNode { address, node } => write!(
                f,
                "the node at {node} cannot reach the node at {address} to fetch its values, because that is a \
                 loopback address. Start that node again, and give its --address, and its --host if it has one, an \
                 address that the other machines can use"
            ),
        }
    }
}

impl Warning {
    /// About how much memory it takes, apart from its own size.
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Unplaceable { task, .. }
            | Self::NoRoomForActor { task, .. }
            | Self::NoAnswer { task }
            | Self::NoWorkers { task, .. }
            | Self::Hung { task, .. }
            | Self::NoStore { task, .. }
            | Self::OverCap { task, .. }
            | Self::NoRoomToKeep { task, .. }
            | Self::LastTryWaits { task } => task.len(),
            Self::UnreadFailure(failure) => match &failure.cause {
                Cause::Raised { summary, .. } => size_of::<Failure>() + summary.len(),
                _ => size_of::<Failure>(),
            },
            Self::Excluded(exclusion) => exclusion.task.len(),
            Self::Distrust(why) => why.len(),
            Self::OutputDropped { .. } | Self::Unreachable(_) | Self::DiskAtFault { .. } => 0,
        }
    }
}

impl StoreFull {
    /// A value of this size had to go straight to the disk, which has failed under it.
    pub fn for_disk_fault(size: u64) -> Self {
        Self {
            size,
            capacity: size,
            largest: Vec::new(),
            is_disk_at_fault: true,
            awaits_owners: false,
            is_for_second_copy: false,
        }
    }
}

impl Cause {
    /// Whether the task was stopped because it was no longer wanted, so that nothing has gone wrong with it.
    pub fn is_withdrawal(&self) -> bool {
        matches!(self, Self::Cancelled | Self::GivenUp)
    }
}

impl Failure {
    /// Whether a result that shows this is still to be made by its owner, whose task for it has stalled.
    pub fn holds_up(&self, result: ResultId) -> bool {
        let lacks_another = self.cause == Cause::OwnerLost && self.result != result;
        self.is_provisional && (self.is_stalled || self.is_shelved || lacks_another)
    }

    /// The owner whose return would give its result a value after all.
    pub fn lost_owner(&self) -> Option<OwnerId> {
        (self.cause == Cause::OwnerLost && !self.is_final).then_some(self.result.owner)
    }

    /// A failure that the result's own node is the place of, and no task the cause.
    pub fn of(result: ResultId, cause: Cause) -> Self {
        Self {
            result,
            task: None,
            node: result.owner.node,
            cause,
            is_provisional: false,
            is_shelved: false,
            is_stalled: false,
            is_final: false,
            absent_lender: None,
            call: None,
        }
    }

    pub fn provisional(self) -> Self {
        Self { is_provisional: true, ..self }
    }

    pub(crate) fn into_final(self) -> Self {
        Self { is_provisional: false, is_final: true, ..self }
    }

    /// The node whose return would end it, if there is one.
    pub(crate) fn awaited(&self) -> Option<NodeId> {
        match self.cause {
            Cause::OwnerLost | Cause::ActorUnavailable { .. } => Some(self.node),
            _ => self.absent_lender,
        }
    }

    pub fn exception(&self) -> Option<ResultId> {
        if let Cause::Raised { exception, .. } = self.cause { exception } else { None }
    }
}
