//! Three kinds of task: one makes a result, one lends handles on to another node, and one keeps them.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use tenure_core::{
    Call, Cover, FunctionId, INLINE_BYTES, Job, JobId, NodeId, OwnerId, ProcessId, Request, Resources,
    ResultId, Seq, SiteId, TaskSeq, Template, TemplateId, UNIT,
};

use super::{NODES, OWNER};
use crate::worker::{Program, Run, decode, encode};

pub const DRIVER: OwnerId = OwnerId { node: OWNER, process: ProcessId::DRIVER };

#[derive(Clone, Copy, Debug, Hash)]
pub enum Task {
    Make,
    Lend,
    Keep,
}

/// What a task needs that only this node can run.
pub fn on(node: NodeId) -> Resources {
    let mut needs = Resources::cpus(1);
    needs.named.insert(node.to_string(), UNIT);
    needs
}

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
    pub fn call(&mut self, task: Task, needs: Resources, times: u64, loan: Loan) -> (Vec<Request>, Loan) {
        let job = Arc::new(Job::new(JobId::of_driver(OWNER)));
        let hash = FxBuildHasher.hash_one((task, &needs));
        let plain = Template::new(TemplateId(hash.into()), FunctionId(hash), job, format!("{task:?}"));
        let template = Arc::new(Template { needs, spread: true, ..plain });
        let (id, made) = (template.id, Loan { first: self.next.0, count: times });
        self.next = self.next.nth(times as usize);
        let submit = |ResultId { seq, .. }| {
            let (args, carried) = (encode([task as u64, loan.first, loan.count]).into(), loan.of(DRIVER));
            Request::Submit(
                Call {
                    seq: TaskSeq::of_first_output(seq),
                    template: id,
                    site: SiteId::default(),
                    args,
                    inputs: Vec::new(),
                    carried,
                },
                tenure_core::Caller::Task,
            )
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
}

pub struct Borrower {
    caller: Caller,
    kept: Loan,
    /// How many of the driver's handles it has taken or let go in order to keep them.
    pub updates: u64,
}

impl Borrower {
    /// Lets go of what it was keeping.
    pub fn keep(&mut self, loan: Loan) -> Request {
        let old = std::mem::replace(&mut self.kept, loan);
        self.updates += old.count + loan.count;
        Request::Release(old.of(DRIVER))
    }
}

impl Program for Borrower {
    const CALLS_TASKS: bool = true;

    fn new(worker: OwnerId) -> Self {
        Self { caller: Caller::new(worker), kept: Loan::default(), updates: 0 }
    }

    fn run(&mut self, args: &[u8]) -> Run {
        let [task, first, count] = decode(args);
        let (me, loan) = (self.caller.id, Loan { first, count });
        let mut requests =
            vec![Request::Hold { request: None, results: loan.of(DRIVER), cover: Cover::Attempt }];
        match [Task::Make, Task::Lend, Task::Keep][task as usize] {
            Task::Make => {}
            Task::Lend => {
                let keeper = NodeId((me.node.0 + NODES / 2) % NODES + 1);
                let (calls, made) = self.caller.call(Task::Keep, on(keeper), 1, loan);
                requests.extend(calls);
                requests.push(Request::Release([made.of(me), loan.of(DRIVER)].concat()));
            }
            Task::Keep => requests.push(self.keep(loan)),
        }
        Run { requests, output_bytes: INLINE_BYTES, ..Run::default() }
    }
}
