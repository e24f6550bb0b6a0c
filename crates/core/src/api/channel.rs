//! What a process and its node say to each other, in order, over one local channel.
//!
//! Every live handle object in a process is one hold. The first holds on a result come with `Submit`
//! or `Put`, all others with `Hold`, and each ends with one `Release`. A request names only results
//! that the process holds, and it keeps holding them until the reply, if there is one. A `Get` may also name
//! the exception of a failed result that the process holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Blob, Cancellation, CopyId, Extent, Failure, FilesChanged, Hint, Job, NodeId, OwnerId, Printed,
    ProcessId, Refusal, RequestId, ResultId, Sealed, Seq, Site, SiteId, StoreFull, TaskId, TaskSeq, Template,
    TemplateId, View, Wanter, Warning, WorkerEnvironment, WorkerGroup,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// Comes before the first `Submit` that names it.
    Define(Arc<Template>),
    /// The process will define it again if it needs it again.
    Undefine(TemplateId),
    /// The process has no more tasks for these workers.
    EndGroup(WorkerGroup),
    /// Gives a site the next [`SiteId`].
    Site(Arc<Site>),
    Submit(Call, Caller),
    /// Asks for room to write a value in. Answered by `Created`.
    Create {
        request: RequestId,
        size: u64,
    },
    /// Gives back an extent from `Create` that will not be used after all.
    Discard(Extent),
    Put {
        seq: Seq,
        site: SiteId,
        value: Sealed,
    },
    /// Handles were unpickled. With a `request`, it is answered by `Held` once the node is listed.
    Hold {
        request: Option<RequestId>,
        results: Vec<ResultId>,
        cover: Cover,
    },
    Release(Vec<ResultId>),
    /// Ends one pin for each extent.
    Unpin(Vec<Extent>),
    /// Answered by `Got`.
    Get {
        request: RequestId,
        results: Vec<ResultId>,
    },
    /// Answered by `Waited`, or by a failed `Got` if it has waited long for a result whose task has stalled.
    Wait {
        request: RequestId,
        results: Vec<ResultId>,
        enough: u32,
        fetch: bool,
    },
    /// A `Get` or a `Wait` of one result, which no thread is waiting for yet. So the running task is not blocked.
    Watch {
        request: RequestId,
        result: ResultId,
        mode: ReadMode,
    },
    /// The running task is blocked on some of the process's watches. Answered by an empty `Waited`, after an `Unblock`
    /// or an `Expire`.
    Block(RequestId),
    /// The task has what it waited for, and wants to go on.
    Unblock(RequestId),
    /// Makes the node answer this read or `Create` now, unless it has already. A blocked task may first have to wait
    /// for its named resources.
    Expire(RequestId),
    Cancel(ResultId, Cancellation),
    /// The worker has finished the oldest assignment that it claimed. It first releases the handles
    /// and views that the task no longer uses, except those inside the outputs.
    Done(Ending),
    /// What a worker printed.
    Print(Printed),
    /// Answers `Retire`: a thread of the user's is still running, or the worker has made results since it
    /// was last asked, which the node may not have heard of when it asked.
    Stay,
    /// A worker wants a blob of its job's driver, such as code. Answered by `Supplied`. Nodes only relay
    /// it: if either is declared dead meanwhile, the worker is killed, and so never waits in vain.
    Want {
        request: RequestId,
        key: String,
    },
    /// The driver's answer to `Wanted`.
    Supply(Wanter, Blob),
    /// A [`View::Spilled`] could not be read, or did not match its checksum. The process then repeats its `Get`, or
    /// abandons its task.
    Unreadable(CopyId),
    /// The driver is about to leave, and wants the warnings of failures that its job's workers still hold unread.
    /// Answered by an empty `Waited` after the last, or never if a node is lost meanwhile.
    CollectUnread(RequestId),
    /// The driver is about to leave. Answered by an empty `Waited`, once that would cut short no repeat of a task that
    /// has succeeded, and its workers have done their [`ExitWork`]. The answer is `ExitLosses` if they have not.
    FinishRepeats(RequestId),
    /// The worker has loaded the function of a task that has a time limit, and is about to call it.
    Began,
    /// The worker has set itself up, and turns to its first order. Only the timeline uses this.
    Ready,
    /// The running task has begun to import a module and all that it imports.
    Importing,
    /// That import has ended. This is the module's name.
    Imported(String),
    /// Ends the group on that node. Answered by an empty `Waited`, once its workers there have exited or the node is dead.
    AwaitGroup {
        request: RequestId,
        runner: NodeId,
        group: WorkerGroup,
    },
    /// A handle of this result has been pickled outside the runtime.
    Name(ResultId),
    /// A thread that an earlier task started is about to read.
    StrayRead,
    /// The worker is about to call a function that was slow to load. Answered by an empty `Waited`, once its node has a fresh
    /// lease. An `Interrupt` comes first if the attempt is no longer wanted.
    AwaitLease(RequestId),
    /// The `Get`, `Wait` or `Block` that follows is not from the thread that runs tasks.
    SideRead(RequestId),
    /// What the running task is doing while there are side reads.
    Meanwhile(Meanwhile),
    /// A driver's first request, once it knows its account.
    Enrol(Arc<Job>),
    /// Comes just before `Done` or an item, if the worker has a child process or has reaped one since its last task.
    HadSubprocess,
    /// Comes just before `Done`, if a read showed the task an error that might pass, and it returned all the same. This is
    /// the summary of that error. Only the node knows whether it may pass, and then the attempt ends with it.
    Caught(Blob),
    /// The worker runs no more tasks, because an interrupt or a fault has cut its user's code short, and what that code
    /// keeps for later tasks may be half made. It answers each `Run`, which the worker leaves unclaimed.
    Decline {
        /// It will exit when it is asked to, whatever its tasks have left running. It says so unasked, after its task.
        is_after_fault: bool,
    },
    /// The state that makes this worker one of its group has these handles, and only its exit ends those holds.
    GroupHandles(Vec<ResultId>),
    /// Answered at once by `Whereabouts`. It fetches nothing and rebuilds nothing.
    Whereabouts(RequestId, Vec<ResultId>),
    /// Answered at once by `Provenance`.
    Provenance(RequestId, ResultId),
    /// Answered by `Cpus`.
    CountCpus(RequestId),
    /// Answered at once by `Backlog`.
    MeasureBacklog(RequestId),
    /// Answered at once by a `Waited`, which has one index if the node has lately heard that this is so.
    Hint(RequestId, Hint),
    /// Answered at once by a `Waited`, which has one index if a task that the worker's attempt has submitted has yet to finish.
    HasChildren(RequestId),
    /// For the message of a read that has timed out. Answered at once by `Obstacle`.
    Obstacle(RequestId, Vec<ResultId>),
    Stream(crate::StreamRequest),
    /// Only a driver makes these.
    Dormant(crate::DormantRequest),
    Actor(crate::ActorRequest),
    ExitWork(ExitWork),
    ExitReport(crate::ExitReport),
    /// Comes just before `Done`, if the task returns an item's error as a value. That counts only if no other attempt overlapped it.
    ItemRaised,
    /// Follows a `Put` that was written straight to the disk. The answer is a `Waited`, which comes once the value has a
    /// mirror or no node takes one. It lists nothing if the disk has failed meanwhile, or the request has expired.
    ConfirmPut(RequestId, Seq),
    /// The running task is about to publish a file. Answered by a `Waited`, which has one index once the node has a fresh lease
    /// and none if the request has expired. If the attempt cannot count, the worker is killed instead.
    ConfirmAttempt(RequestId),
    /// Comes just before the `Done` of an [inner step](Assignment::is_inner_step), which the node may read up to a tick late.
    /// This is the time on a monotonic clock of the worker's own.
    InnerStepEnded {
        clock_us: u64,
    },
    /// Asks for extents of this size for the outputs of a stretch's next steps, so that those need no `Create`. Answered at
    /// once by `Spares`.
    CreateSpares {
        request: RequestId,
        size: u64,
    },
}

/// What a worker has to do before it ends: handlers and finalizers to run, and files to close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExitWork {
    /// It has finished no task, or has done the work.
    #[default]
    None,
    /// It knows only of the work that libraries leave to any process's exit. No task is cut short for that.
    Routine,
    /// Some of it is the job's own.
    Pending,
    UnderWay,
}

/// The exit work that a job's workers have not done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExitLosses {
    /// The first failure, and its node.
    pub failure: Option<(crate::NodeId, String)>,
    /// The node of each worker that still owes its work.
    pub owed: Vec<crate::NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Meanwhile {
    /// It computes, or waits for something such as a subprocess.
    #[default]
    Runs,
    /// It is in a single sleep, which ends whatever other threads do.
    Sleeps,
    /// It does nothing but wait, perhaps for the threads that read.
    Waits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReadMode {
    Get,
    Wait { fetch: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Call {
    /// It takes `template.numbers()` unused numbers. The process holds each of its outputs once.
    pub seq: TaskSeq,
    pub template: TemplateId,
    pub site: SiteId,
    /// Only Python reads it.
    pub args: Blob,
    /// The handles to be replaced by their values. One may appear more than once.
    pub inputs: Vec<ResultId>,
    /// The live handles inside `args` and inside the template's code.
    pub carried: Vec<ResultId>,
}

/// Who in a process makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Caller {
    /// The running task, or a thread that descends from it. A recursive cancel of that task takes the call.
    Task,
    /// Another thread, such as one that has outlived its task. The running task may be using it, as with a thread pool.
    Other,
    /// Any thread, while the process is running no task. The node may have assigned one that has yet to begin.
    Idle,
}

/// What kept a handle alive on its way into a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cover {
    /// The running task: it was in the code, the arguments or the value of an input.
    Attempt,
    /// This result, from whose value it came. See [`Cover::must_wait`].
    Value(ResultId),
    /// Nothing: it was pickled outside the runtime. Every process waits for `Held`. An owner that pickles a
    /// handle first has a `Wait` for nothing answered, or the name could overtake the `Submit` or `Put`.
    Name,
    /// As for a name. But an owner may also have one of its results that only recipes retain, in order to replay a task.
    Recipe,
}

impl Cover {
    /// Whether a process must have `Held` before it lets the user's code see these handles.
    ///
    /// A worker that is too late to be listed is killed. A driver cannot be, so it waits wherever a death could
    /// uncover a handle: unless it owns the value, or all that is inside.
    pub fn must_wait(self, process: OwnerId, arrivals: impl IntoIterator<Item = ResultId>) -> bool {
        let is_borrowed = |result: ResultId| result.owner != process;
        match self {
            Self::Attempt => false,
            Self::Value(outer) => {
                process.process == ProcessId::DRIVER
                    && is_borrowed(outer)
                    && arrivals.into_iter().any(is_borrowed)
            }
            Self::Name | Self::Recipe => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    /// One output for each of `template.returns`. `ran_us` leaves out the loading of its function.
    /// `build_us` is the part of that in which it built per-worker objects, and 0 only if it built none.
    Returned {
        outputs: Vec<Sealed>,
        loaded_names: bool,
        variation: crate::Variation,
        ran_us: u32,
        build_us: u32,
    },
    /// `exception` is `None` if the summary says it all. `retry` is whether `retry_exceptions` asks for another try.
    Raised { summary: Blob, exception: Option<Sealed>, retry: bool },
    /// `Create` was refused for an output.
    NoRoom(StoreFull),
    /// It was interrupted, or it needed an [`Argument::Previous`] that does not exist, or an input was unreadable.
    Abandoned,
    /// A file that the driver sent changed on this node meanwhile, so what the task made of it does not count.
    /// The worker may have kept what it read, so it takes no more orders, and waits to be killed.
    FilesChanged(FilesChanged),
    /// The assignment is confined, and the worker cannot confine itself, so it has not called the function.
    /// It takes no more orders, and waits to be killed.
    Unconfinable,
}

impl Ending {
    /// The outputs that the worker's next assignment may read as [`Argument::Previous`].
    pub fn followable(&self) -> Option<&[Sealed]> {
        let Self::Returned { outputs, variation, .. } = self else { return None };
        (!variation.may_differ && outputs.iter().all(|output| output.inner.is_empty())).then_some(outputs)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The first thing that a worker hears.
    Welcome {
        owner: OwnerId,
        job: Arc<Job>,
        environment: WorkerEnvironment,
    },
    /// Comes before the first `Run` that names it.
    Define(Arc<Template>),
    /// Forget every template. It takes effect in order with the `Run`s around it.
    UndefineAll,
    Run(Assignment),
    /// Raise an exception in this assignment's task, if it is still running.
    Interrupt {
        turn: u64,
    },
    /// Exit, or say `Stay`.
    Retire,
    /// `None` if it expired. Until it is sealed or discarded, the extent is the process's to write.
    Created {
        request: RequestId,
        extent: Option<Result<Extent, StoreFull>>,
    },
    /// The holds on the refused results are void, and must not be released.
    Held {
        request: RequestId,
        refused: Vec<(ResultId, Refusal)>,
    },
    Got {
        request: RequestId,
        got: Got,
    },
    /// The indexes of the ready results, ascending. There may be more than enough.
    Waited {
        request: RequestId,
        ready: Vec<u32>,
    },
    /// For the driver to show.
    Print {
        node: NodeId,
        printed: Printed,
    },
    Warn(Warning),
    /// For the driver to `Supply`.
    Wanted(Wanter, String),
    Supplied {
        request: RequestId,
        blob: Blob,
    },
    /// The node is draining, the pool has ended, or `max_calls` is reached.
    /// Run the finalizers, wait for the threads that are not daemons, and exit.
    Finish,
    /// One for each result asked about.
    Whereabouts(RequestId, Vec<Whereabouts>),
    Provenance(RequestId, Option<Box<crate::Provenance>>),
    /// How many the nodes that take tasks have.
    Cpus(RequestId, u64),
    /// A worker's unfinished calls, which its node holds in memory.
    Backlog {
        request: RequestId,
        calls: u64,
        argument_bytes: u64,
    },
    Obstacle(RequestId, Option<Box<crate::Obstacle>>),
    Stream(RequestId, crate::StreamReply),
    Actor(crate::ActorReply),
    /// The worker is about to be killed. Abandon any task, do the [`ExitWork`], and run nothing more.
    WindUp,
    ExitLosses(RequestId, Box<ExitLosses>),
    /// Each is as if from `Created`. There are none unless the store has plenty of free memory.
    Spares(RequestId, Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Whereabouts {
    /// This node has the oldest copy.
    At {
        node: NodeId,
        size: u64,
    },
    Failed,
    /// The result is pending or lost, or its owner is on another node.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Got {
    /// One for each result asked for.
    Values(Vec<View>),
    Failed(Arc<Failure>),
    Expired,
}

/// A task for a worker, which runs them in order.
///
/// A worker may be sent more while it is busy, and the node may take those back. So the two share one
/// atomic counter, the *turnstile*, which starts at 0. The worker claims an assignment by moving the
/// counter from `turn` to `turn + 1`. If that fails, it ignores the assignment and its views entirely.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    pub turn: u64,
    pub task: TaskId,
    pub template: TemplateId,
    pub args: Blob,
    /// One for each of the call's inputs.
    pub inputs: Vec<Argument>,
    /// Present if it may overlap another attempt. Every assignment of one worker has the same.
    pub confinement: Option<Confinement>,
    /// Whether it, or an ancestor, is making a lost result again.
    pub is_rebuild: bool,
    /// It is a step of a stretch, and only the next step reads its output. So nobody waits to hear that it has returned.
    pub is_inner_step: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Argument {
    View(View),
    /// This output of turn `turn - 1`, so that a chain advances without waiting for the node. It exists
    /// if that turn's ending was [`followable`](Ending::followable). The worker reads it from
    /// the payload that it sent. A written one is pinned for it, once for each such argument.
    Previous(u32),
}

/// The kernel ends a confined worker at any system call that could spoil another attempt's work. These are the exceptions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confinement {
    /// Whether it may append, print and use `tenure.output`. A backup that its task has not asked for must leave no trace.
    pub may_write: bool,
    /// Whether it may create an empty file with `O_EXCL`. A backup may not, since the first attempt could then fail to.
    pub may_create_files: bool,
    /// A task with `backup=True` has said that its requests to servers may be made twice at once.
    pub may_connect: bool,
}
