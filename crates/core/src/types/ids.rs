//! Names. None is ever reused, so a late message cannot be taken for a new one.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);
    };
}

id! {
    /// A node, drawn at random when its process starts. It outlasts the node's incarnations.
    NodeId(u64)
}
id! {
    /// A driver or a worker, numbered by its node.
    ProcessId(u32)
}
id! {
    /// A result's number, chosen by its owner.
    Seq(u64)
}
id! {
    /// One try at running a task, numbered by the node of the task's owner.
    AttemptId(u64)
}
id! {
    /// Pairs a reply with its request. Chosen by the process that asks.
    RequestId(u64)
}
id! {
    /// A download, numbered by the core, or an upload, numbered by the shell.
    TransferId(u64)
}
id! {
    /// One round of a store's audit of its copies, numbered by that store.
    Round(u32)
}
id! {
    /// A hash of everything in a [`Template`](crate::Template).
    TemplateId(u128)
}
id! {
    /// A hash of a template's job, function and name. Tasks that share it are expected to take about as long.
    FunctionId(u64)
}
id! {
    /// A hash of the per-worker objects that a task is given, and of its group of workers.
    Affinity(u64)
}
id! {
    /// One connection to the head, numbered by the shell.
    ConnectionId(u64)
}
id! {
    /// One head's time as the leader, drawn at random when it starts. Zero is no term.
    TermId(u32)
}

impl ProcessId {
    /// The process that embeds the node. Workers count from 1.
    pub const DRIVER: Self = Self(0);
}

/// A driver and all the tasks that descend from it.
///
/// It is named after the node that the driver embeds. Whatever relies on that calls one of the two conversions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(NodeId);

impl JobId {
    /// The job whose driver embeds this node.
    pub const fn of_driver(node: NodeId) -> Self {
        Self(node)
    }

    /// The node that the job's driver embeds.
    pub const fn driver(self) -> NodeId {
        self.0
    }
}

/// One life of a node. A verdict ends it for good, and the node may rejoin as the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub node: NodeId,
    pub number: u32,
    /// The term in which the node first reached a head. All its incarnations have the same.
    pub term: TermId,
}

impl Incarnation {
    /// A node's incarnation until it has reached a head. No head admits it.
    pub const fn unassigned(node: NodeId) -> Self {
        Self { node, number: 0, term: TermId(0) }
    }

    pub(crate) fn has_term(self) -> bool {
        self.term != TermId(0)
    }
}

/// The process that created a handle. It names no incarnation, because a driver outlives its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OwnerId {
    pub node: NodeId,
    pub process: ProcessId,
}

impl OwnerId {
    pub fn result(self, seq: Seq) -> ResultId {
        ResultId { owner: self, seq }
    }

    pub fn task(self, seq: TaskSeq) -> TaskId {
        TaskId { owner: self, seq }
    }
}

/// What a handle names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResultId {
    pub owner: OwnerId,
    pub seq: Seq,
}

/// What a result is for. The top two bits of its number say which, so each kind is numbered on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultKind {
    /// A task's output, a `put` value or a twin of one. The first two are the only numbers that a process chooses.
    Output,
    /// What a task raised. It has the same place among the exceptions as the task has among the outputs.
    Exception,
    /// The owner's own copy of an input that it has borrowed.
    InputSnapshot,
    /// A pack of recipes that the owner has moved to disk.
    SpilledLineage,
}

impl ResultKind {
    const INDEX_BITS: u32 = 62;

    /// How many numbers each kind has.
    pub const CAPACITY: u64 = 1 << Self::INDEX_BITS;

    /// The number of the `index`th result of this kind.
    pub const fn nth(self, index: u64) -> Seq {
        Seq((self as u64) << Self::INDEX_BITS | index)
    }
}

impl Seq {
    /// A process numbers its outputs below this. From here on its node numbers the twins that are handed over to it.
    pub const FIRST_TWIN: Self = Self(ResultKind::CAPACITY / 2);

    pub const fn is_twin(self) -> bool {
        Self::FIRST_TWIN.0 <= self.0 && self.0 < ResultKind::CAPACITY
    }

    pub const fn kind(self) -> ResultKind {
        match self.0 >> ResultKind::INDEX_BITS {
            0 => ResultKind::Output,
            1 => ResultKind::Exception,
            2 => ResultKind::InputSnapshot,
            _ => ResultKind::SpilledLineage,
        }
    }

    /// The number that comes `index` after this one.
    pub fn nth(self, index: usize) -> Self {
        Self(self.0 + index as u64)
    }
}

/// A task's number among its owner's. It is that of its first output, and the others follow on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskSeq(Seq);

impl TaskSeq {
    pub const fn of_first_output(first: Seq) -> Self {
        Self(first)
    }

    /// The task whose `index`th output this is.
    pub fn of_output(output: Seq, index: u32) -> Self {
        Self(Seq(output.0 - u64::from(index)))
    }

    pub const fn first_output(self) -> Seq {
        self.0
    }

    pub fn output(self, index: usize) -> Seq {
        self.0.nth(index)
    }

    /// Which of the task's outputs this is. It must be one of them.
    pub fn index_of(self, output: Seq) -> u32 {
        (output.0 - self.0.0) as u32
    }
}

/// One call of a remote function, however often it runs. It prints as its first output does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub owner: OwnerId,
    pub seq: TaskSeq,
}

impl TaskId {
    pub const fn of_first_output(first: ResultId) -> Self {
        Self { owner: first.owner, seq: TaskSeq::of_first_output(first.seq) }
    }

    pub fn first_output(self) -> ResultId {
        self.owner.result(self.seq.first_output())
    }

    pub fn output(self, index: usize) -> ResultId {
        self.owner.result(self.seq.output(index))
    }

    /// The name of the exception that it raises.
    pub fn exception(self) -> ResultId {
        self.owner.result(ResultKind::Exception.nth(self.seq.first_output().0))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Forty hex digits, which is what `ObjectRef.hex()` shows.
impl fmt::Display for ResultId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{:08x}{:016x}", self.owner.node, self.owner.process.0, self.seq.0)
    }
}

/// The text is not forty hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotAHandle;

impl fmt::Display for NotAHandle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("that is not a handle; give the 40 hex digits that its hex() or an error shows")
    }
}

impl std::error::Error for NotAHandle {}

impl FromStr for ResultId {
    type Err = NotAHandle;

    /// Takes `ObjectRef(…)` too, as a handle prints.
    fn from_str(text: &str) -> Result<Self, NotAHandle> {
        let digits = text.strip_prefix("ObjectRef(").and_then(|rest| rest.strip_suffix(')')).unwrap_or(text);
        if digits.len() != 40 || !digits.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Err(NotAHandle);
        }
        let number = |range| u64::from_str_radix(&digits[range], 16).map_err(|_| NotAHandle);
        let owner = OwnerId { node: NodeId(number(0..16)?), process: ProcessId(number(16..24)? as u32) };
        Ok(owner.result(Seq(number(24..40)?)))
    }
}

impl fmt::Debug for ResultId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:x}.{}#{}", self.owner.node.0, self.owner.process.0, self.seq.0)
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.first_output(), f)
    }
}

impl fmt::Debug for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&self.first_output(), f)
    }
}

/// A reading of one machine's monotonic clock. It means nothing to another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time {
    pub micros: u64,
}

impl Time {
    /// It stops at the start of time.
    pub(crate) fn earlier_by(self, span: Duration) -> Self {
        Self { micros: self.micros.saturating_sub(span.as_micros() as u64) }
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self { micros: self.micros + span.as_micros() as u64 }
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is not.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}
