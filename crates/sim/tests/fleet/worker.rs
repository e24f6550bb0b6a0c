//! A worker that takes its assignments in turn, and leaves what they do to a program.

use std::collections::VecDeque;
use std::time::Duration;

use tenure_core::{Assignment, Checksum, Digest, Ending, NodeId, OwnerId, Payload, Request, Sealed, Time};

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
    /// Made as it starts.
    pub requests: Vec<Request>,
    pub length: Duration,
    pub output_bytes: u64,
}

pub struct Worker<P> {
    pub program: P,
    line: VecDeque<Assignment>,
    turnstile: u64,
    /// The size of the running task's output, and how long it takes.
    making: Option<(u64, Duration)>,
}

impl<P: Program> Worker<P> {
    pub fn new(id: OwnerId) -> Self {
        Self { program: P::new(id), line: VecDeque::new(), turnstile: 0, making: None }
    }

    pub fn assign(&mut self, assignment: Assignment) {
        self.line.push_back(assignment);
    }

    /// Starts the next task if it can, and says which node sent it.
    pub fn claim(&mut self) -> Option<(NodeId, Run)> {
        let assignment = if self.making.is_some() { None } else { self.line.pop_front() }?;
        assert_eq!(assignment.turn, self.turnstile);
        let run = self.program.run(&assignment.args);
        (self.turnstile, self.making) = (self.turnstile + 1, Some((run.output_bytes, run.length)));
        Some((assignment.task.owner.node, run))
    }

    pub fn finish(&mut self) -> Request {
        let (output_bytes, length) = self.making.take().expect("it is running");
        let payload = Payload::Bytes(vec![0; output_bytes as usize].into());
        let outputs = vec![Sealed {
            payload,
            checksum: Checksum(0),
            digest: Digest(0),
            opaque_type: None,
            inner: Vec::new(),
        }];
        Request::Done(Ending::Returned { outputs, loaded_names: false, ran_us: length.as_micros() as u32 })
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
