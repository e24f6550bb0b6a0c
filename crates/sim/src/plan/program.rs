//! The language of the programs that fake drivers and tasks run.
//!
//! A thread has a row of handles, and each handle that it comes by goes on the end. A task starts with those
//! that it carries, and then those inside its inputs. A step with no handle to work on does nothing.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::{ActorName, BackupRule, Killing, Resources, Role, StreamOptions};

use super::Manner;

pub type Program = Arc<[Step]>;

/// Chooses a handle from the row, where a dropped one leaves a gap. Only `Actor` chooses an actor's.
#[derive(Clone, Copy, Debug)]
pub enum Pick {
    /// The first at or after this place, counting round.
    At(usize),
    /// The one with this many after it, counting round.
    Recent(usize),
    /// The same among the actors' handles.
    Actor(usize),
}

#[derive(Clone, Debug)]
pub enum Step {
    Sleep(Duration),
    Submit {
        task: Arc<Task>,
        inputs: Vec<Pick>,
        carried: Vec<Pick>,
    },
    /// The generator makes its next item.
    Yield,
    /// Takes the next item of the thread's stream, or reads its completion if it has ended. That is the stream of the last
    /// generator that the thread has submitted.
    Next,
    /// Drops the thread's stream, as the thread's end or its next generator would.
    Close,
    Put(Contents),
    /// Asks for room for a value, and gives it back.
    Discard(u64),
    /// Keeps the views, and the handles inside the values. A task raises if the read fails.
    Get(Vec<Pick>),
    /// Like `Get`, but with a timeout. It keeps nothing, so that what follows does not depend on timing.
    Peek(Vec<Pick>, Duration),
    Wait {
        picks: Vec<Pick>,
        enough: usize,
        fetch: bool,
        timeout: Option<Duration>,
    },
    /// Waits for all of these again and again, with a pause after each wait that times out.
    Poll {
        picks: Vec<Pick>,
        timeout: Duration,
        pause: Duration,
    },
    Drop(Pick),
    DropViews,
    /// Stands for anything that ends a confined worker.
    WriteFile,
    /// Publishes a file with `tenure.output`.
    Output,
    /// From here on the task goes on after a read that fails.
    Catch,
    /// Pickles a handle, and publishes the name to the whole cluster.
    Publish(Pick),
    /// Unpickles a name, counting back from the latest. A task knows only those published before it was submitted.
    Load(usize),
    Cancel {
        pick: Pick,
        force: bool,
        recursive: bool,
    },
    /// Takes a handle of the actor that has this name, if any has.
    Find(ActorName),
    Kill(Pick, Killing),
    /// The plain tasks that this thread of a driver's submits are dormant, until the next `Wake` or `Replace`.
    BeginDormant,
    Wake,
    /// Of the dormant tasks whose handles it has, every so many get the recipe of a load. The others are dropped.
    Replace {
        every: usize,
    },
    /// Starts a thread, which shares these handles, takes over the views and may outlive the task.
    Fork(Vec<Pick>, Program),
    /// The task raises, on its first `runs` runs.
    Raise {
        runs: u32,
    },
    /// The worker dies, on the task's first `runs` runs.
    Crash {
        runs: u32,
    },
    /// The task does nothing for this long, on each of these runs. The first run is 0.
    Stall {
        runs: Range<u32>,
        span: Duration,
    },
    /// The task does this to its node, on every run but its first `after_runs`. It goes on if it is still alive.
    BringDown {
        harm: Harm,
        after_runs: u32,
    },
    /// The driver shuts down.
    Leave,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Crash { manner: Manner, restart_after: Duration },
    Freeze(Duration),
}

/// What to make a value of.
#[derive(Clone, Debug)]
pub struct Contents {
    pub size: u64,
    pub inner: Vec<Pick>,
}

#[derive(Clone, Debug)]
pub struct Task {
    pub duty: Duty,
    pub steps: Program,
    /// A generator's first output is its completion, and the others are its items, one for each [`Step::Yield`].
    pub outputs: Vec<Contents>,
    pub stream: Option<StreamOptions>,
    pub nature: Nature,
    pub needs: Resources,
    pub max_retries: Option<u32>,
    pub retry_exceptions: bool,
    pub spread: bool,
    pub verify: bool,
    pub backup: BackupRule,
    pub timeout: Option<Duration>,
    pub hand_over: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Duty {
    Task,
    /// Its steps are an actor's constructor. Its submitter claims the name, and has no handle if that is refused.
    Life {
        name: Option<ActorName>,
        concurrency: u32,
    },
    /// Its steps are a method of the actor that its first carried pick chooses.
    Call,
}

impl Duty {
    pub(crate) fn role(&self) -> Role {
        match self {
            Self::Task => Role::Task,
            Self::Life { name, .. } => Role::Actor { is_named: name.is_some() },
            Self::Call => Role::Method,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nature {
    Deterministic,
    /// Every run gives an equal value, pickled differently.
    UnstableBytes,
    /// Deterministic, but its value depends on the processors that made the values which it gets.
    ReadsOthers,
    /// Every run gives another value.
    Random,
    /// Every run gives another digest, and its worker says that it may.
    Doubted,
    /// Every run gives another value, and it has `keep=True`.
    Kept,
}

impl Task {
    /// A deterministic task with the default options.
    pub fn new(steps: impl Into<Program>, outputs: Vec<Contents>) -> Self {
        Self {
            duty: Duty::Task,
            steps: steps.into(),
            outputs,
            stream: None,
            nature: Nature::Deterministic,
            needs: Resources::cpus(1),
            max_retries: Some(3),
            retry_exceptions: false,
            spread: false,
            verify: true,
            backup: BackupRule::IfStuck,
            timeout: None,
            hand_over: None,
        }
    }

    /// How many handles a call gives.
    pub(crate) fn returns(&self) -> usize {
        if self.stream.is_some() { 1 } else { self.outputs.len() }
    }
}
