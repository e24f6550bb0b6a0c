//! A process's stand-in. It keeps the channel's rules as the Python client does, and its handles are the
//! truth that the nodes' tables must cover.

use std::collections::VecDeque;

use tenure_core::{
    Argument, Assignment, Blob, Call, Caller, Cover, Ending, OwnerId, Reply, Request, RequestId, Seq, SiteId,
    TaskSeq,
};

use crate::Scenario;
use crate::scenarios::Op;
use crate::thread::{Handle, Phase, Role, Thread, ids, named, read, seal};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Process {
    pub id: OwnerId,
    pub threads: Vec<Thread>,
    /// Those that it has been sent, and has not claimed.
    pub assignments: VecDeque<Assignment>,
    pub turnstile: u64,
    /// It has been killed or retired, and its node is yet to see it exit.
    pub is_doomed: bool,
    /// The task whose file it has open. An ordinary attempt empties that as it begins, and has it until it ends.
    pub writing: Option<char>,
    pub is_confined: bool,
    next_seq: u64,
}

/// Something that a process can do next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    Claim,
    Run { thread: usize },
}

impl Process {
    pub fn worker(id: OwnerId) -> Self {
        let (threads, assignments) = Default::default();
        Self {
            id,
            threads,
            assignments,
            turnstile: 0,
            is_doomed: false,
            writing: None,
            is_confined: false,
            next_seq: 0,
        }
    }

    pub fn driver(id: OwnerId, ops: &'static [Op]) -> Self {
        Self { threads: vec![Thread::new(RequestId(0), Role::Background, ops)], ..Self::worker(id) }
    }

    pub fn doom(&mut self) {
        *self = Self {
            is_doomed: true,
            turnstile: self.turnstile,
            writing: self.writing,
            ..Self::worker(self.id)
        };
    }

    pub fn moves(&self) -> impl Iterator<Item = Move> {
        let is_free = self.threads.iter().all(|thread| thread.role == Role::Background);
        let is_waiting = |thread: &Thread| matches!(thread.phase, Phase::Getting(_) | Phase::Claiming(..));
        let runnable = (0..self.threads.len()).filter(move |&index| !is_waiting(&self.threads[index]));
        let claim = (is_free && !self.assignments.is_empty()).then_some(Move::Claim);
        runnable.map(|thread| Move::Run { thread }).chain(claim)
    }

    pub fn trips_filter(&self, step: Move) -> bool {
        let Move::Run { thread } = step else { return false };
        self.is_confined
            && matches!(self.threads[thread], Thread { phase: Phase::Ready, ops: [Op::Write, ..], .. })
    }

    /// Returns what it says to its node.
    pub fn make(&mut self, step: Move, scenario: &Scenario) -> Vec<Request> {
        let Move::Run { thread: index } = step else { return self.claim(scenario) };
        let (id, mut requests) = (self.threads[index].id, Vec::new());
        loop {
            let runs_on = self.threads[index].runs_on();
            requests.extend(self.advance(index, scenario));
            if !runs_on || self.threads.get(index).is_none_or(|it| it.id != id || it.phase != Phase::Ready) {
                self.writing.take_if(|_| self.threads.iter().all(|it| it.role == Role::Background));
                return requests;
            }
        }
    }

    pub fn hear(&mut self, reply: Reply) {
        match reply {
            _ if self.is_doomed => {}
            Reply::Run(assignment) => self.assignments.push_back(assignment),
            // The node retires only a worker that holds nothing and owns nothing.
            Reply::Retire | Reply::Finish => self.doom(),
            Reply::Interrupt { turn } => self.threads.iter_mut().for_each(|thread| thread.interrupt(turn)),
            Reply::Got { request, got } => self.asker(request).on_got(got),
            Reply::Held { request, refused } => self.asker(request).on_held(&refused),
            _ => {}
        }
    }

    /// Closes the turnstile at `turn`, and returns where it stood.
    pub fn revoke(&mut self, turn: u64) -> u64 {
        self.assignments.retain(|assignment| assignment.turn >= turn);
        std::mem::replace(&mut self.turnstile, turn)
    }

    pub fn describe(&self, step: Move) -> String {
        let Move::Run { thread } = step else { return format!("starts {:?}", self.assignments[0].task) };
        let Thread { phase, ops, handles, .. } = &self.threads[thread];
        format!("goes on from {phase:?}, with {handles:?}, and {ops:?} to do")
    }

    fn claim(&mut self, scenario: &Scenario) -> Vec<Request> {
        let Assignment { turn, template, args, inputs, confinement, .. } =
            self.assignments.pop_front().expect("it can");
        assert_eq!(std::mem::replace(&mut self.turnstile, turn + 1), turn, "turns are claimed in order");
        let (mut arrivals, names): (Vec<Handle>, _) =
            postcard::from_bytes(&args).expect("`perform` wrote it");
        for input in inputs {
            let Argument::View(view) = input else { unreachable!("no two tasks need the same resources") };
            arrivals.extend(read(&view));
        }
        self.is_confined |= confinement.is_some();
        self.writing = scenario.file_of(template).filter(|_| confinement.is_none());
        let role = Role::Task { turn, loaded_names: false };
        let mut thread = Thread { names, ..Thread::new(self.unused_id(), role, scenario.ops(template)) };
        let hold = (!arrivals.is_empty()).then(|| thread.hold(arrivals, Cover::Attempt, false));
        self.threads.push(thread);
        hold.into_iter().collect()
    }

    fn advance(&mut self, index: usize, scenario: &Scenario) -> Vec<Request> {
        let thread = &mut self.threads[index];
        match std::mem::replace(&mut thread.phase, Phase::Ready) {
            Phase::Ready => {
                let op = thread.ops.split_off_first().map_or(Op::Return(""), |&op| op);
                self.perform(index, op, scenario)
            }
            Phase::Unpacking(outer, inner) => {
                let must_wait = Cover::Value(outer).must_wait(self.id, ids(&inner));
                vec![thread.hold(inner, Cover::Value(outer), must_wait)]
            }
            Phase::Interrupted => self.threads.remove(index).abort(Ending::Abandoned),
            Phase::Failed(_) | Phase::Refused(_) => self.threads.remove(index).abort(Ending::Raised {
                summary: Blob::default(),
                exception: None,
                retry: false,
            }),
            Phase::Getting(_) | Phase::Claiming(..) => unreachable!("it is waiting"),
        }
    }

    fn perform(&mut self, index: usize, op: Op, scenario: &Scenario) -> Vec<Request> {
        let thread = &mut self.threads[index];
        let mut create = |thread: &mut Thread, name| {
            self.next_seq += 1;
            thread.handles.push((name, self.id.result(Seq(self.next_seq))));
            Seq(self.next_seq)
        };
        match op {
            Op::Put(name, inner) => {
                let value = seal(&thread.find(inner));
                vec![Request::Put { seq: create(thread, name), site: SiteId::default(), value }]
            }
            Op::Submit(name) => {
                let (task, template) = (scenario.task(name), scenario.template(name));
                let (carried, inputs) = (thread.find(task.carries), ids(&thread.find(task.inputs)));
                let args =
                    postcard::to_stdvec(&(&carried, thread.find(task.names))).expect("it is plain data");
                let (seq, carried) = (create(thread, name), ids(&carried));
                let call = Call {
                    seq: TaskSeq::of_first_output(seq),
                    template: template.id,
                    site: SiteId::default(),
                    args: args.into(),
                    inputs,
                    carried,
                };
                let caller =
                    if matches!(thread.role, Role::Task { .. }) { Caller::Task } else { Caller::Other };
                vec![Request::Define(template), Request::Submit(call, caller)]
            }
            Op::Get(name) => {
                let result = named(&thread.handles, name).1;
                thread.phase = Phase::Getting(result);
                vec![Request::Get { request: thread.id, results: vec![result] }]
            }
            Op::Load(name) => {
                if let Role::Task { loaded_names, .. } = &mut thread.role {
                    *loaded_names = true;
                }
                let handle = named(&thread.names, name);
                vec![thread.hold(vec![handle], Cover::Name, true)]
            }
            Op::Drop(names) => vec![Request::Release(ids(&thread.take(names)))],
            Op::Detach(names, ops) => {
                let handles = thread.take(names);
                self.threads.push(Thread { handles, ..Thread::new(self.unused_id(), Role::Background, ops) });
                Vec::new()
            }
            Op::Write => Vec::new(),
            Op::Return(names) => self.threads.remove(index).finish(names),
        }
    }

    fn unused_id(&self) -> RequestId {
        RequestId(self.threads.iter().map(|thread| thread.id.0 + 1).max().unwrap_or(0))
    }

    fn asker(&mut self, request: RequestId) -> &mut Thread {
        self.threads.iter_mut().find(|thread| thread.id == request).expect("a reply answers a request")
    }
}
