//! One thread of a process's stand-in: where it is in its program, and the handles that it has.

use std::sync::Arc;

use tenure_core::{
    Checksum, Cover, Digest, Ending, Failure, Got, Payload, Refusal, Request, RequestId, ResultId, Sealed,
    View,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::scenarios::Op;

/// A handle, under the name that the program knows it by. A value is a list of these, and nothing else.
pub type Handle = (char, ResultId);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Thread {
    /// It asks one thing at a time, so this serves for all its requests.
    pub id: RequestId,
    pub role: Role,
    pub ops: &'static [Op],
    pub handles: Vec<Handle>,
    /// Handles that were pickled outside the runtime, and hold nothing.
    pub names: Vec<Handle>,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Role {
    Task { turn: u64, loaded_names: bool },
    Background,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Phase {
    Ready,
    Getting(ResultId),
    /// It has a value, and is yet to ask for holds on the handles inside.
    Unpacking(ResultId, Vec<Handle>),
    /// It may not see these handles until its node is listed for them.
    Claiming(Cover, Vec<Handle>),
    // Each of these ends it.
    Failed(Arc<Failure>),
    Refused(Cover),
    Interrupted,
}

impl Thread {
    pub fn new(id: RequestId, role: Role, ops: &'static [Op]) -> Self {
        Self { id, role, ops, handles: Vec::new(), names: Vec::new(), phase: Phase::Ready }
    }

    /// Whether nothing can come between its next step and the one after. No other node can tell that a `Put`,
    /// a `Detach` or a `Write` has happened, and a thread that is not a task lets go as soon as it can.
    pub fn runs_on(&self) -> bool {
        let is_private = matches!(self.ops, [Op::Put(..) | Op::Detach(..) | Op::Write, ..]);
        self.role == Role::Background || (self.phase == Phase::Ready && is_private)
    }

    pub fn find(&self, names: &str) -> Vec<Handle> {
        names.chars().map(|name| named(&self.handles, name)).collect()
    }

    pub fn take(&mut self, names: &str) -> Vec<Handle> {
        self.handles.extract_if(.., |(name, _)| names.contains(*name)).collect()
    }

    pub fn hold(&mut self, arrivals: Vec<Handle>, cover: Cover, must_wait: bool) -> Request {
        let results = ids(&arrivals);
        if must_wait {
            self.phase = Phase::Claiming(cover, arrivals);
        } else {
            self.handles.extend(arrivals);
        }
        Request::Hold { request: must_wait.then_some(self.id), results, cover }
    }

    pub fn on_held(&mut self, refused: &[(ResultId, Refusal)]) {
        let Phase::Claiming(cover, arrivals) = &self.phase else { unreachable!("it claimed nothing") };
        self.handles
            .extend(arrivals.iter().filter(|(_, result)| refused.iter().all(|(dead, _)| dead != result)));
        self.phase = if refused.is_empty() { Phase::Ready } else { Phase::Refused(*cover) };
    }

    pub fn on_got(&mut self, got: Got) {
        let Phase::Getting(outer) = self.phase else { unreachable!("it asked for nothing") };
        self.phase = match got {
            Got::Values(views) => match read(&views[0]) {
                inner if inner.is_empty() => Phase::Ready,
                inner => Phase::Unpacking(outer, inner),
            },
            Got::Failed(failure) => Phase::Failed(failure),
            Got::Expired => unreachable!("no read has a timeout"),
        };
    }

    /// A thread that is in the middle of a read takes no notice, as one in native code would not.
    pub fn interrupt(&mut self, wanted: u64) {
        if self.phase == Phase::Ready && matches!(self.role, Role::Task { turn, .. } if turn == wanted) {
            self.phase = Phase::Interrupted;
        }
    }

    /// The handles in a task's output are released only after `Done`, and all others before.
    pub fn finish(mut self, returned: &str) -> Vec<Request> {
        let Role::Task { loaded_names, .. } = self.role else { return self.release() };
        let inner = self.take(returned);
        let mut requests = self.abort(Ending::Returned {
            outputs: vec![seal(&inner)],
            loaded_names,
            variation: Default::default(),
            ran_us: 0,
            build_us: 0,
        });
        requests.push(Request::Release(ids(&inner)));
        requests
    }

    pub fn abort(self, ending: Ending) -> Vec<Request> {
        let done = (self.role != Role::Background).then_some(Request::Done(ending));
        self.release().into_iter().chain(done).collect()
    }

    fn release(self) -> Vec<Request> {
        vec![Request::Release(ids(&self.handles))]
    }
}

pub fn named(handles: &[Handle], name: char) -> Handle {
    *handles.iter().find(|handle| handle.0 == name).expect("a program uses only the handles that it has")
}

pub fn ids(handles: &[Handle]) -> Vec<ResultId> {
    handles.iter().map(|&(_, result)| result).collect()
}

pub fn seal(inner: &[Handle]) -> Sealed {
    let bytes = postcard::to_stdvec(inner).expect("it is plain data");
    let (checksum, digest) = (Checksum(xxh3_64(&bytes)), Digest(xxh3_64(&bytes)));
    Sealed {
        payload: Payload::Bytes(bytes.into()),
        checksum,
        digest,
        opaque_type: None,
        doubt: None,
        inner: ids(inner),
    }
}

pub fn read(view: &View) -> Vec<Handle> {
    let View::Inline(bytes) = view else { unreachable!("every value is small") };
    postcard::from_bytes(bytes).expect("`seal` wrote it")
}
