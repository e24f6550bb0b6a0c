//! Three kinds of task: one makes a result, one lends handles on to another node, and one keeps them.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_core::{
    Assignment, Blob, Call, Checksum, Cover, Digest, Ending, INLINE_BYTES, Job, NodeId, OwnerId, Payload,
    ProcessId, Reply, Request, Resources, ResultId, Sealed, Seq, SiteId, Template, TemplateId, UNIT,
};

use crate::fleet::{NODES, OWNER, on};

pub const DRIVER: OwnerId = OwnerId { node: OWNER, process: ProcessId::DRIVER };

/// A process's means of calling tasks.
pub struct Caller {
    id: OwnerId,
    next: Seq,
}

impl Caller {
    pub fn new(id: OwnerId) -> Self {
        Self { id, next: Seq(0) }
    }

    /// Calls a task `times` times, with the driver's results in `loan` inside its arguments.
    pub fn call(&mut self, name: &str, needs: Resources, times: u64, loan: Loan) -> (Vec<Request>, Loan) {
        let template = Arc::new(Template {
            id: TemplateId(FxBuildHasher.hash_one((name, &needs)).into()),
            job: Arc::new(Job { driver: OWNER, weight: UNIT, setup: Blob::default() }),
            name: name.to_owned(),
            code: Blob::default(),
            returns: 1,
            needs,
            max_retries: None,
            spread: true,
            verify: true,
        });
        let (id, made) = (template.id, Loan { first: self.next.0, count: times });
        self.next = self.next.nth(times as usize);
        let submit = |ResultId { seq, .. }| {
            let (args, carried) = (loan.encode(), loan.of(DRIVER));
            Request::Submit(Call {
                seq,
                template: id,
                site: SiteId::default(),
                args,
                inputs: Vec::new(),
                carried,
            })
        };
        let submits = made.of(self.id).into_iter().map(submit);
        (
            [Request::Define(template)].into_iter().chain(submits).chain([Request::Undefine(id)]).collect(),
            made,
        )
    }
}

/// Consecutive results.
#[derive(Clone, Copy, Default)]
pub struct Loan {
    pub first: u64,
    pub count: u64,
}

impl Loan {
    pub fn of(self, owner: OwnerId) -> Vec<ResultId> {
        (self.first..self.first + self.count).map(|seq| owner.result(Seq(seq))).collect()
    }

    fn encode(self) -> Blob {
        [self.first.to_le_bytes(), self.count.to_le_bytes()].concat().into()
    }

    fn decode(bytes: &[u8]) -> Self {
        let number = |at: usize| u64::from_le_bytes(bytes[at..at + 8].try_into().expect("it is 8 bytes"));
        Self { first: number(0), count: number(8) }
    }
}

pub struct Worker {
    caller: Caller,
    names: FxHashMap<TemplateId, String>,
    kept: Loan,
    /// How many of the driver's handles it has taken or let go in order to keep them.
    pub updates: u64,
}

impl Worker {
    pub fn new(id: OwnerId) -> Self {
        Self { caller: Caller::new(id), names: FxHashMap::default(), kept: Loan::default(), updates: 0 }
    }

    pub fn hear(&mut self, reply: Reply) -> Vec<Request> {
        match reply {
            Reply::Define(template) => drop(self.names.insert(template.id, template.name.clone())),
            Reply::Run(assignment) => return self.run(&assignment),
            _ => {}
        }
        Vec::new()
    }

    /// Lets go of what it was keeping.
    pub fn keep(&mut self, loan: Loan) -> Request {
        let old = std::mem::replace(&mut self.kept, loan);
        self.updates += old.count + loan.count;
        Request::Release(old.of(DRIVER))
    }

    fn run(&mut self, assignment: &Assignment) -> Vec<Request> {
        let (me, loan) = (self.caller.id, Loan::decode(&assignment.args));
        let mut requests =
            vec![Request::Hold { request: None, results: loan.of(DRIVER), cover: Cover::Attempt }];
        match self.names[&assignment.template].as_str() {
            "lend" => {
                let keeper = NodeId((me.node.0 + NODES / 2) % NODES + 1);
                let (calls, made) = self.caller.call("keep", on(keeper), 1, loan);
                requests.extend(calls);
                requests.push(Request::Release([made.of(me), loan.of(DRIVER)].concat()));
            }
            "keep" => requests.push(self.keep(loan)),
            _ => {}
        }
        let payload = Payload::Bytes(vec![0; INLINE_BYTES as usize].into());
        let outputs = vec![Sealed { payload, checksum: Checksum(0), digest: Digest(0), inner: Vec::new() }];
        requests.push(Request::Done(Ending::Returned { outputs, loaded_names: false }));
        requests
    }
}
