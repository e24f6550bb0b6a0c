//! One process's end of the channel, and the handles and views that it has.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashSet};
use tenure_core::timing::TICK;
use tenure_core::{
    Call, Caller, Cover, DormantGroup, DormantRequest, Ending, Event, Extent, FunctionId, Job, OwnerId,
    Payload, Reply, Request, RequestId, ResultId, Role, Sealed, Seq, SiteId, TaskId, Template, TemplateId,
    Time, View,
};

use super::Scene;
use crate::agenda::Action;
use crate::env::Env;
use crate::oracle::{Submission, Value};
use crate::shell::{Bytes, Store};
use crate::violation::{Checked, violation};

/// A handle object, which is one hold however many threads share it.
pub type Handle = Rc<Object>;

#[derive(Debug)]
pub struct Object {
    pub result: ResultId,
    /// It came in a task's arguments, or out of the value of a handle that did.
    pub was_given: bool,
    pub is_actor: bool,
}

pub struct Client {
    pub id: OwnerId,
    pub job: Arc<Job>,
    pub events: VecDeque<Event>,
    pub replies: VecDeque<Reply>,
    /// How many of the last events are in its ring, and have not woken the node.
    pub unannounced: usize,
    pub is_in_inner_step: bool,
    spares: Vec<Extent>,
    /// The latest stretch for which a task does nothing at all.
    pub stall: Range<Time>,
    pub is_in_task: bool,
    /// Its running task has a time limit.
    pub is_timed: bool,
    /// An interrupt or an error that may pass has cut one of its threads short, so it runs no more tasks.
    pub is_disrupted: bool,
    /// A fault's final error has, so it exits when it is asked to, whatever threads it has.
    pub has_met_fault: bool,
    defined: FxHashSet<TemplateId>,
    locked: Vec<Extent>,
    next_seq: Seq,
    /// `next_seq`, when the worker was last asked to retire.
    next_seq_then: Seq,
    next_request: RequestId,
}

impl Client {
    pub fn new(id: OwnerId, job: Arc<Job>) -> Self {
        Self {
            id,
            job,
            events: VecDeque::new(),
            replies: VecDeque::new(),
            stall: Range::default(),
            unannounced: 0,
            is_in_task: false,
            is_in_inner_step: false,
            spares: Vec::new(),
            is_timed: false,
            is_disrupted: false,
            has_met_fault: false,
            defined: FxHashSet::default(),
            locked: Vec::new(),
            next_seq: Seq(0),
            next_seq_then: Seq(0),
            next_request: RequestId(0),
        }
    }

    pub fn push(&mut self, event: Event, env: &mut Env) {
        self.events.push_back(event);
        self.unannounced += 1;
        self.announce(env);
    }

    /// Has the node read all that the process has said.
    pub fn announce(&mut self, env: &mut Env) {
        for _ in 0..std::mem::take(&mut self.unannounced) {
            env.soon(env.pace.channel, Action::ToNode(self.id));
        }
    }

    pub fn send(&mut self, request: Request, env: &mut Env) {
        self.push(Event::Request(self.id.process, request), env);
    }

    pub fn done(&mut self, ending: Ending, scene: &mut Scene) {
        scene.oracle.history.life_mut(self.id).said_done();
        // A real node reads the ring before it enforces a time limit.
        let may_wait = self.is_in_inner_step && !self.is_timed && matches!(ending, Ending::Returned { .. });
        if std::mem::take(&mut self.is_in_inner_step) {
            let clock_us = scene.env.now().micros;
            self.events.push_back(Event::Request(self.id.process, Request::InnerStepEnded { clock_us }));
            self.unannounced += 1;
        } else {
            self.discard_spares(scene);
        }
        (self.is_in_task, self.is_timed) = (false, false);
        if may_wait {
            self.events.push_back(Event::Request(self.id.process, Request::Done(ending)));
            self.unannounced += 1;
            scene.env.agenda.after(TICK, Action::ReadRing(self.id));
        } else {
            self.send(Request::Done(ending), scene.env);
        }
    }

    pub fn ask(&mut self, request: impl FnOnce(RequestId) -> Request, env: &mut Env) -> RequestId {
        self.next_request.0 += 1;
        self.send(request(self.next_request), env);
        self.next_request
    }

    /// Takes the numbers for this many new results, and gives the first.
    pub fn name(&mut self, count: usize) -> ResultId {
        let first = self.id.result(self.next_seq);
        self.next_seq = self.next_seq.nth(count);
        first
    }

    /// Whether it has made results since this was last asked.
    pub fn has_named_more(&mut self) -> bool {
        std::mem::replace(&mut self.next_seq_then, self.next_seq) != self.next_seq
    }

    /// A `dormant` task has its group, and if it is a load, the task whose place it is to take.
    pub fn submit(
        &mut self,
        submission: Submission,
        dormant: Option<(DormantGroup, Option<TaskId>)>,
        scene: &mut Scene,
    ) -> Vec<Handle> {
        let returns = submission.task.returns();
        let numbers = if submission.task.stream.is_some() { u32::MAX as usize } else { returns };
        let task = TaskId::of_first_output(self.name(numbers));
        let template = self.define(&submission, scene.env);
        let (inputs, carried) = (submission.inputs.clone(), submission.carried.clone());
        let caller = match submission.parent {
            Some(_) => Caller::Task,
            None if self.is_in_task => Caller::Other,
            None => Caller::Idle,
        };
        scene.oracle.submitted(task, submission, scene.env);
        let args = args(dormant.and_then(|(_, original)| original).unwrap_or(task)).into();
        let call = Call { seq: task.seq, template, site: SiteId::default(), args, inputs, carried };
        let request = match dormant {
            Some((group, original)) => {
                scene.oracle.made_dormant(task, group, original);
                Request::Dormant(DormantRequest::Submit(group, call))
            }
            None => Request::Submit(call, caller),
        };
        self.send(request, scene.env);
        if scene.env.chance(0.05) {
            self.defined.remove(&template);
            self.send(Request::Undefine(template), scene.env);
        }
        (0..returns).map(|index| self.adopt(task.output(index), false, scene)).collect()
    }

    fn define(&mut self, submission: &Submission, env: &mut Env) -> TemplateId {
        let task = &submission.task;
        let options = (
            task.returns(),
            &task.needs,
            task.max_retries,
            task.spread,
            task.verify,
            task.backup,
            task.timeout,
        );
        let hash = FxBuildHasher.hash_one((options, self.job.id));
        let role = task.duty.role();
        let hash = if role == Role::Task { hash } else { FxBuildHasher.hash_one((hash, role)) };
        let hash = task.hand_over.map_or(hash, |asks| FxBuildHasher.hash_one((hash, asks)));
        let id = TemplateId(task.stream.map_or(hash, |stream| FxBuildHasher.hash_one((hash, stream))).into());
        if self.defined.insert(id) {
            let template = Template {
                returns: task.returns() as u32,
                stream: task.stream,
                needs: task.needs.clone(),
                max_retries: task.max_retries,
                spread: task.spread,
                verify: task.verify,
                backup: task.backup,
                timeout: task.timeout,
                role,
                hand_over: task.hand_over,
                ..Template::new(id, FunctionId(id.0 as u64), self.job.clone(), "task")
            };
            self.send(Request::Define(Arc::new(template)), env);
        }
        id
    }

    /// Makes the object for a hold that the node has been told of.
    pub fn adopt(&self, result: ResultId, was_given: bool, scene: &mut Scene) -> Handle {
        scene.oracle.holds.begin(result, self.id, scene.env.now());
        Rc::new(Object { result, was_given, is_actor: scene.oracle.is_actors_handle(result) })
    }

    /// Unpickles handles without waiting to be listed.
    pub fn unpack(
        &mut self,
        results: &[ResultId],
        cover: Cover,
        given: bool,
        scene: &mut Scene,
    ) -> Vec<Handle> {
        if !results.is_empty() {
            self.send(Request::Hold { request: None, results: results.to_vec(), cover }, scene.env);
        }
        results.iter().map(|&result| self.adopt(result, given, scene)).collect()
    }

    pub fn release(&mut self, handles: impl IntoIterator<Item = Handle>, scene: &mut Scene) {
        let results: Vec<_> = handles.into_iter().filter_map(Rc::into_inner).map(|it| it.result).collect();
        for &result in &results {
            scene.oracle.holds.end(result, self.id, scene.env.now());
        }
        if !results.is_empty() {
            self.send(Request::Release(results), scene.env);
        }
    }

    /// Loads the values that are on disk, and says whether all were readable. If not, it ends every pin.
    pub fn load(&mut self, views: &[View], scene: &mut Scene) -> Checked<bool> {
        let mut are_readable = true;
        for view in views {
            let Some((copy, extent)) = view.spilled() else { continue };
            if scene.store.read(extent, copy.checksum, scene.env)?.is_err() {
                scene.env.coverage.count("process: found a value unreadable");
                self.send(Request::Unreadable(copy), scene.env);
                are_readable = false;
            }
        }
        if !are_readable {
            self.send(Request::Unpin(views.iter().filter_map(View::extent).collect()), scene.env);
        }
        Ok(are_readable)
    }

    /// Reads a value that is in memory or has been [loaded](Self::load), and adds its extent to `views` if it is mapped.
    pub fn read(
        &mut self,
        result: ResultId,
        view: &View,
        views: &mut Vec<Extent>,
        scene: &mut Scene,
    ) -> Checked<Rc<Value>> {
        let checksum = match *view {
            View::Renamed(ref renamed) => {
                let value = self.read(result, &renamed.0.clone().into(), views, scene)?;
                let inner = value.inner.iter().map(|&handle| renamed.1.apply(handle)).collect();
                return Ok(Rc::new(Value { inner, ..Value::clone(&value) }));
            }
            View::Inline(ref blob) => Value::checksum_in(blob),
            View::Spilled(ref spilled) => {
                self.send(Request::Unpin(vec![spilled.1]), scene.env);
                spilled.0.checksum
            }
            View::Mapped(extent) => {
                let bytes = scene.store.lock(extent).map_err(|broken| broken.about(result))?;
                self.locked.push(extent);
                views.push(extent);
                let Bytes::Value(checksum) = bytes else {
                    return Err(violation!(ReadsRight, result, "{:?} is shown {bytes:?}", self.id));
                };
                checksum
            }
        };
        scene.oracle.read(result, checksum)
    }

    pub fn unpin(&mut self, views: Vec<Extent>, scene: &mut Scene) {
        if !views.is_empty() {
            views.iter().for_each(|&extent| scene.store.unlock(self.forget(extent)));
            scene.oracle.active_at = scene.env.now();
            self.send(Request::Unpin(views), scene.env);
        }
    }

    pub fn begin_write(&mut self, extent: Extent, store: &mut Store) -> Checked {
        self.locked.push(extent);
        store.begin_write(extent)
    }

    /// An inner step that has no spare room of this size asks for some, for the next steps.
    pub fn take_spare(&mut self, size: u64, scene: &mut Scene) -> Option<Extent> {
        let spare = self.spares.pop_if(|it| it.len == size);
        scene.env.coverage.add("worker: used spare room", spare.is_some().into());
        if spare.is_none() && self.is_in_inner_step {
            self.discard_spares(scene);
            self.ask(|request| Request::CreateSpares { request, size }, scene.env);
        }
        spare
    }

    pub fn keep_spares(&mut self, extents: Vec<Extent>, scene: &mut Scene) -> Checked {
        extents.iter().try_for_each(|&it| self.begin_write(it, scene.store))?;
        self.spares.extend(extents);
        if !self.is_in_inner_step {
            self.discard_spares(scene);
        }
        Ok(())
    }

    pub fn discard_spares(&mut self, scene: &mut Scene) {
        std::mem::take(&mut self.spares).into_iter().for_each(|it| self.discard(it, scene));
    }

    pub fn discard(&mut self, extent: Extent, scene: &mut Scene) {
        scene.store.end_write(self.forget(extent), Bytes::Garbage);
        self.send(Request::Discard(extent), scene.env);
    }

    pub fn seal(&mut self, value: &Value, extent: Option<Extent>, store: &mut Store) -> Sealed {
        let payload = extent.map_or_else(
            || Payload::Bytes(value.blob()),
            |extent| {
                store.end_write(self.forget(extent), Bytes::Value(value.checksum));
                Payload::Written(extent)
            },
        );
        Sealed {
            payload,
            checksum: value.checksum,
            digest: value.digest,
            opaque_type: None,
            doubt: None,
            inner: value.inner.clone(),
        }
    }

    pub fn unmap_all(&mut self, store: &mut Store) {
        self.locked.drain(..).for_each(|extent| store.unlock(extent));
    }

    fn forget(&mut self, extent: Extent) -> Extent {
        let place = self.locked.iter().position(|&it| it == extent).expect("the process locked it");
        self.locked.swap_remove(place)
    }
}

/// A call's arguments only name it. The oracle remembers the rest.
pub fn args(task: TaskId) -> [u8; 8] {
    FxBuildHasher.hash_one(task).to_le_bytes()
}
