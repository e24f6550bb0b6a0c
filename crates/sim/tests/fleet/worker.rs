//! A worker whose tasks only take time.

use std::collections::VecDeque;
use std::time::Duration;

use tenure_core::{Assignment, Blob, Checksum, Digest, Ending, NodeId, Payload, Request, Sealed, Time};

/// A task's arguments.
#[derive(Clone, Copy)]
pub struct Errand {
    pub submitted: Time,
    pub length: Duration,
}

impl Errand {
    pub fn encode(self) -> Blob {
        [self.submitted.micros, self.length.as_micros() as u64].map(u64::to_le_bytes).concat().into()
    }

    fn decode(bytes: &[u8]) -> Self {
        let number = |at: usize| u64::from_le_bytes(bytes[at..at + 8].try_into().expect("it is 8 bytes"));
        Self { submitted: Time { micros: number(0) }, length: Duration::from_micros(number(8)) }
    }
}

#[derive(Default)]
pub struct Worker {
    line: VecDeque<Assignment>,
    turnstile: u64,
    is_running: bool,
}

impl Worker {
    pub fn assign(&mut self, assignment: Assignment) {
        self.line.push_back(assignment);
    }

    pub fn claim(&mut self) -> Option<(NodeId, Errand)> {
        let assignment = if self.is_running { None } else { self.line.pop_front() }?;
        assert_eq!(assignment.turn, self.turnstile);
        (self.turnstile, self.is_running) = (self.turnstile + 1, true);
        Some((assignment.task.owner.node, Errand::decode(&assignment.args)))
    }

    pub fn finish(&mut self) -> Request {
        self.is_running = false;
        let payload = Payload::Bytes(vec![0; 8].into());
        let outputs = vec![Sealed { payload, checksum: Checksum(0), digest: Digest(0), inner: Vec::new() }];
        Request::Done(Ending::Returned { outputs, loaded_names: false })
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
