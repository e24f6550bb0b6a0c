//! A worker that takes its assignments in turn, and leaves what they do to a program.

use std::collections::VecDeque;
use std::time::Duration;

use tenure_core::{
    Argument, Assignment, CARRIED_BYTES, Checksum, Digest, Ending, Extent, Got, NodeId, OwnerId, Payload,
    Request, RequestId, ResultId, Sealed, Time,
};

/// What a test's tasks do, and what a worker remembers between them.
pub trait Program {
    /// If so, a worker declines to retire, and its node needs the whole roster.
    const CALLS_TASKS: bool;

    fn new(worker: OwnerId) -> Self;

    fn run(&mut self, args: &[u8]) -> Run;
}

#[derive(Default)]
pub struct Run {
    /// Given if its wait is to be tallied.
    pub submitted: Option<Time>,
    /// Made as it starts. After a `Get`, it waits for the values, releases their handles, and only then runs.
    pub requests: Vec<Request>,
    pub length: Duration,
    pub output_bytes: u64,
}

pub struct Worker<P> {
    pub program: P,
    /// The node that sent its last task.
    pub submitter: NodeId,
    /// Its task takes no longer for that.
    pub is_yielding: bool,
    line: VecDeque<Assignment>,
    turnstile: u64,
    /// The size of the running task's output, and how long it takes.
    making: Option<(u64, Duration)>,
    /// The running task's views of its inputs.
    pinned: Vec<Extent>,
    last_written: Option<Extent>,
    /// What the running task waits to get.
    reading: Vec<ResultId>,
}

impl<P: Program> Worker<P> {
    pub fn new(id: OwnerId) -> Self {
        let (submitter, is_yielding, line, turnstile, making, pinned, last_written, reading) =
            Default::default();
        Self {
            program: P::new(id),
            submitter,
            is_yielding,
            line,
            turnstile,
            making,
            pinned,
            last_written,
            reading,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.making.is_none()
    }

    pub fn is_reading(&self) -> bool {
        !self.reading.is_empty()
    }

    /// Returns the release of what was read, and how long the task now runs.
    pub fn on_got(&mut self, got: Got) -> (Request, Duration) {
        let Got::Values(views) = got else { panic!("a read fails: {got:?}") };
        self.pinned.extend(views.iter().filter_map(|view| view.extent()));
        (Request::Release(std::mem::take(&mut self.reading)), self.making.expect("it is running").1)
    }

    pub fn assign(&mut self, assignment: Assignment) {
        self.line.push_back(assignment);
    }

    /// Starts the next task if it can, and says which node sent it.
    pub fn claim(&mut self) -> Option<(NodeId, Run)> {
        let assignment = if self.making.is_some() { None } else { self.line.pop_front() }?;
        assert_eq!(assignment.turn, self.turnstile);
        let run = self.program.run(&assignment.args);
        self.pinned.extend(assignment.inputs.iter().filter_map(|input| match input {
            Argument::View(view) => view.extent(),
            Argument::Previous(_) => self.last_written,
        }));
        (self.turnstile, self.making) = (self.turnstile + 1, Some((run.output_bytes, run.length)));
        if let Some(Request::Get { results, .. }) = run.requests.last() {
            self.reading.clone_from(results);
        }
        self.submitter = assignment.task.owner.node;
        Some((self.submitter, run))
    }

    /// What the running task must ask before it can finish, if its output is too large to go in a message.
    pub fn request_for_room(&self) -> Option<Request> {
        let (size, _) = self.making.filter(|(size, _)| *size > CARRIED_BYTES)?;
        Some(Request::Create { request: RequestId(self.turnstile as _), size })
    }

    pub fn finish(&mut self, written: Option<Extent>) -> impl Iterator<Item = Request> + use<P> {
        let (output_bytes, length) = self.making.take().expect("it is running");
        let carried = || Payload::Bytes(vec![0; output_bytes as usize].into());
        let payload = written.map_or_else(carried, Payload::Written);
        self.last_written = written;
        let outputs = vec![Sealed {
            payload,
            checksum: Checksum(0),
            digest: Digest(0),
            opaque_type: None,
            doubt: None,
            inner: Vec::new(),
        }];
        let ending = Ending::Returned {
            outputs,
            loaded_names: false,
            variation: Default::default(),
            ran_us: length.as_micros() as u32,
            build_us: 0,
        };
        let unpin = (!self.pinned.is_empty()).then(|| Request::Unpin(std::mem::take(&mut self.pinned)));
        unpin.into_iter().chain([Request::Done(ending)])
    }

    /// Returns how far it had claimed.
    pub fn revoke(&mut self, turn: u64) -> u64 {
        self.line.clear();
        std::mem::replace(&mut self.turnstile, turn)
    }

    pub fn claimed(&self) -> u64 {
        self.turnstile
    }
}

/// A task's arguments.
pub fn encode<const N: usize>(numbers: [u64; N]) -> Vec<u8> {
    numbers.map(u64::to_le_bytes).concat()
}

pub fn decode<const N: usize>(args: &[u8]) -> [u64; N] {
    std::array::from_fn(|at| u64::from_le_bytes(args[8 * at..][..8].try_into().expect("it is 8 bytes")))
}
