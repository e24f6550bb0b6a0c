//! The boundary of a node's core: what the shell tells it, and what it tells the shell to do.

use std::sync::Arc;
use std::time::Duration;

use crate::{
    Blob, Checksum, CopyId, Exit, Extent, FromHead, Incarnation, Job, JobId, Message, Peer, Printed,
    ProcessId, Reply, Request, Time, ToHead, TransferId, Upstream, Violation,
};

/// About the most that can have come from one source without [`Event::Progressed`] saying so.
pub const UNREPORTED_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// `to` is the incarnation of this node that the sender meant.
    Received {
        from: Peer,
        to: Incarnation,
        messages: Vec<Message>,
    },
    /// A connection to this peer was reset or refused. It is only a hint, and the link keeps trying.
    LinkBroke(Incarnation),
    /// This peer sent a batch that cannot be decoded, so its link can carry nothing more.
    Unreadable(Peer),

    /// There is a new connection to the head. The shell makes one whenever it has none.
    HeadConnected,
    FromHead(FromHead),

    Request(ProcessId, Request),
    /// The worker is ready for `Welcome`.
    Spawned(ProcessId),
    /// Ends every `Spawn`, once the process can write no more and its last request has been passed on.
    /// `claimed` is where its turnstile stopped.
    Exited {
        process: ProcessId,
        exit: Exit,
        claimed: u64,
    },
    /// It will say nothing more, but its views may still be in use: it was killed and still waits in the kernel, or it has
    /// ended and left processes running. `Exited` follows when that is over.
    Lingering {
        process: ProcessId,
        exit: Exit,
        claimed: u64,
    },
    /// The time of the last [`Effect::KillAllAt`] that the shell had started has passed, so the kernel has killed every
    /// worker. It comes before the `Exited` or `Lingering` of any of them, which would otherwise count as a crash.
    AllKilled,
    /// Answers `Revoke`. `claimed` is where the turnstile stood, so earlier turns were not revoked.
    Revoked {
        process: ProcessId,
        claimed: u64,
    },
    /// A signal has stopped the worker for this long, which is a second or more. It is repeated while that lasts.
    Frozen(ProcessId, Duration),
    /// The worker and its subprocesses have only waited for this long. It is repeated while that lasts.
    Stalled(ProcessId, Duration, crate::IdleWait),
    /// The machine is nearly out of memory. These are the bytes of each worker, with its subprocesses.
    MemoryLow(Vec<(ProcessId, u64)>),
    /// The machine has so little memory left that it should have this many more bytes before anything is cached.
    MemoryTight(u64),

    /// This many of a download's first bytes have arrived, and will not be written again.
    Progressed(TransferId, u64),
    /// Ends every `Download`, once nothing will write to its extent any more.
    Downloaded(TransferId, Result<(), DownloadError>),
    /// A peer asks for part of a copy. Answered by `Upload`.
    UploadWanted(TransferId, Wanted),
    /// Ends every `Upload` of an extent, once nothing will read it any more.
    Uploaded(TransferId),

    /// Ends every `Read`. `None` if the bytes could not be read.
    Read(CopyId, Extent, Option<Blob>),
    /// Ends every `Disk` effect but `Trim`. They end in the order that they were asked for.
    DiskDone(Result<(), DiskError>),
    /// The disk has left a system call unanswered for too long. Any work on it may never end.
    DiskHung,
    /// That call has returned.
    DiskRecovered,
    /// The room that is left on the disk, for anybody's files. It comes at the start, and after each notable change.
    DiskMeasured {
        free_bytes: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskError {
    /// A system call failed, which says nothing about the bytes.
    Io,
    /// A write found no room, and it is the store's own copies that fill the disk. If other files do, it is `Io`.
    Full,
    /// The bytes that were read do not match their checksum, or the file ends before they do.
    Mismatch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Wanted {
    pub copy: CopyId,
    /// The upload will read nothing from this byte on.
    pub end: u64,
    /// Those of the peer's download.
    pub hops: u8,
    pub upstream: Option<Upstream>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Download {
    pub transfer: TransferId,
    pub from: Peer,
    pub copy: CopyId,
    pub into: Extent,
    /// This many of the first bytes are there already, as an earlier download reported. They are checked too.
    pub filled: u64,
    /// As in [`Location::hops`](crate::Location::hops).
    pub hops: u8,
    /// Present if the source is a hub.
    pub upstream: Option<Upstream>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DownloadError {
    /// The source has no such copy.
    Missing,
    /// The bytes failed the checksum.
    Corrupt,
    /// The connection failed, or the download was aborted.
    Broken,
    /// This node's disk would not take the bytes, or give them back to be checked.
    DiskFailed,
}

/// The shell starts effects in the order given.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// To be delivered in order and exactly once, for as long as both incarnations live.
    Send {
        from: Incarnation,
        to: Peer,
        messages: Vec<Message>,
    },
    /// The incarnation is dead: close its links, and drop what was queued for it. If it is this node's
    /// own, that is every link.
    Forget(Incarnation),
    /// The peer broke the protocol. Say so in the log, and then treat it as for `Forget`.
    Fence(Peer, Violation),
    /// Dropped if there is no connection.
    ToHead(ToHead),
    /// The head is late. Until it speaks, call the other heads too, and change to any that takes the call.
    SeekHead,
    /// Drop the connection to the head, and make another.
    RedialHead,
    /// The head broke the protocol. Say so in the log, and then do as for `RedialHead`.
    RefuseHead(Violation),
    /// The head has admitted this incarnation of the node.
    Joined(Incarnation),

    /// Dropped if the process has exited.
    Reply(ProcessId, Reply),
    Spawn(ProcessId, Arc<Job>),
    Kill(ProcessId),
    /// Have the kernel kill every worker and its subprocesses at this time, even if the node has stalled by then. It replaces
    /// the last such time, and `None` only cancels that. It must be in force before a later `Reply` reaches a worker.
    KillAllAt(Option<Time>),
    /// Let a worker that a signal has stopped run again.
    Continue(ProcessId),
    /// Have the kernel give a worker and its subprocesses only the CPU that other workers leave, or end that.
    SetYielding(ProcessId, bool),
    /// Keep what a worker of this job has printed.
    Log(JobId, Box<Printed>),
    /// Swap the worker's turnstile to `turn`, and answer with `Revoked` unless it has exited.
    Revoke {
        process: ProcessId,
        turn: u64,
    },

    /// Fill an extent of shared memory, before starting the next effect.
    Write(Extent, Blob),
    /// Copy out a small extent of either tier. The core checks the bytes.
    Read(CopyId, Extent),
    /// These pages of shared memory will be written soon, so commit them in the background. It changes no byte, and
    /// a `Trim` cancels it.
    Commit(Extent),
    /// Give these pages of shared memory back to the system, before starting the next effect.
    Trim(Extent),
    Disk(DiskOp),

    Download(Download),
    /// Does nothing if the download has ended.
    Abort(TransferId),
    /// `None` if there is no such copy.
    Upload(TransferId, Option<Extent>),
}

/// Work for the disk, done one at a time and in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskOp {
    /// Copy from shared memory to the spill file. It fails if the disk is full. If the bytes may be a value's only
    /// copy, it is not done until the device has taken them, since the page cache hides a write that fails there.
    Spill { from: Extent, to: Extent, is_kept: bool },
    /// Allocate blocks, so that a later write does not find the disk full.
    Reserve(Extent),
    /// Read an extent of either tier. It fails if the bytes are missing or differ, and cannot be mended from their parity.
    /// Only a copy that was spilled as kept, or has been flushed, has any.
    Verify(Extent, Checksum),
    /// The same for an extent of the spill file, but it waits for the device to take the bytes, and reads them from there.
    Flush(Extent, Checksum),
    /// Copy from the spill file to shared memory. It fails if the bytes that it wrote there differ.
    Restore { from: Extent, to: Extent, checksum: Checksum },
    /// Give these blocks of the spill file back.
    Trim(Extent),
}
