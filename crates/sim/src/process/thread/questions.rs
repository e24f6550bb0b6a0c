//! The requests that a thread waits on, and what it does with their answers.

use std::rc::Rc;
use std::time::Duration;

use tenure_core::timing::{DISK_OUTAGE_LIMIT, WORKER_DISK_OUTAGE_LIMIT};
use tenure_core::{
    ActorReply, Cause, Cover, Extent, Failure, Got, INLINE_BYTES, ProcessId, Refusal, Reply, Request,
    RequestId, ResultId, SiteId, StoreFull, StreamReply, Time, View,
};

use super::attempt::Abort;
use super::{Alarm, Round, Thread};
use crate::env::Env;
use crate::oracle::Value;
use crate::plan::{Contents, Nature};
use crate::process::Scene;
use crate::process::client::{Client, Handle};
use crate::violation::{Checked, ensure, violation};

/// Whether a read keeps its views and the handles that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    All,
    Nothing,
}

#[derive(Debug)]
pub enum Question {
    Get(Vec<Handle>, Keep),
    /// The exception of a failed result that the thread still holds.
    Exception(ResultId),
    Wait {
        results: Vec<ResultId>,
        enough: usize,
        asked: Time,
    },
    /// With the time of asking.
    Hold(Vec<ResultId>, Cover, Keep, Time),
    /// A round trip, so that the node knows of a result before anybody else can know its name.
    Publish(ResultId),
    /// With the new actor that claims the name, if any does.
    Name(Option<Handle>),
    /// With the handles of the loads.
    Replace(Vec<Handle>),
    RoomForPut(Rc<Value>),
    /// Whether a `put` that went straight to the disk may return.
    ConfirmPut(Handle, u64),
    RoomForOutput,
    /// Whether the task may publish a file.
    Output,
    RoomForItem(Rc<Value>),
    RoomToDiscard,
    Credit,
    MoreCredit,
    /// The first item that the thread has not taken, with the time of asking.
    Upcoming(ResultId, Time),
    Items,
}

impl Thread {
    pub(super) fn begin_put(&mut self, contents: &Contents, client: &mut Client, scene: &mut Scene) {
        let (result, inner) = (client.name(1), self.row.results(&contents.inner));
        let value = Value::new(
            result,
            contents.size,
            inner,
            Vec::new(),
            Nature::Deterministic,
            scene.place(&[]),
            &mut scene.env.rng,
        );
        let value = scene.oracle.made(value);
        if value.size < INLINE_BYTES {
            self.put(&value, None, client, scene);
        } else {
            self.create(value.size, Question::RoomForPut(value), client, scene.env);
        }
    }

    fn put(&mut self, value: &Value, extent: Option<Extent>, client: &mut Client, scene: &mut Scene) {
        let sealed = client.seal(value, extent, scene.store);
        client
            .send(Request::Put { seq: value.result.seq, site: SiteId::default(), value: sealed }, scene.env);
        let handle = client.adopt(value.result, false, scene);
        if extent.is_some_and(|extent| extent.is_on_disk()) {
            let request = client.ask(|request| Request::ConfirmPut(request, value.result.seq), scene.env);
            self.questions.push((request, Question::ConfirmPut(handle, value.size)));
        } else {
            self.row.extend([handle]);
        }
    }

    pub(super) fn create(&mut self, size: u64, question: Question, client: &mut Client, env: &mut Env) {
        self.asked_for_room = env.now();
        self.waits_for_disk = match client.id.process {
            ProcessId::DRIVER => DISK_OUTAGE_LIMIT,
            _ if client.is_timed => Duration::ZERO,
            _ => WORKER_DISK_OUTAGE_LIMIT,
        };
        self.questions.push((client.ask(|request| Request::Create { request, size }, env), question));
    }

    pub(super) fn get(
        &mut self,
        handles: Vec<Handle>,
        timeout: Option<Duration>,
        client: &mut Client,
        scene: &mut Scene,
    ) {
        if handles.is_empty() {
            return;
        }
        let results: Vec<_> = handles.iter().map(|handle| handle.result).collect();
        let request = client.ask(|request| Request::Get { request, results: results.clone() }, scene.env);
        scene.oracle.asked(client.id, request, results, scene.env);
        let keep = if timeout.is_some() { Keep::Nothing } else { Keep::All };
        self.questions.push((request, Question::Get(handles, keep)));
        self.set_alarm(timeout, scene.env);
    }

    pub(super) fn wait(
        &mut self,
        mut results: Vec<ResultId>,
        enough: usize,
        fetch: bool,
        timeout: Option<Duration>,
        client: &mut Client,
        env: &mut Env,
    ) {
        results.sort();
        results.dedup();
        let enough = enough.min(results.len());
        if enough > 0 {
            let wait =
                |request| Request::Wait { request, results: results.clone(), enough: enough as u32, fetch };
            self.questions
                .push((client.ask(wait, env), Question::Wait { results, enough, asked: env.now() }));
            self.set_alarm(timeout, env);
        }
    }

    pub(super) fn publish(&mut self, result: ResultId, client: &mut Client, env: &mut Env) {
        let wait = |request| Request::Wait { request, results: Vec::new(), enough: 0, fetch: false };
        self.questions.push((client.ask(wait, env), Question::Publish(result)));
    }

    pub(super) fn hold(
        &mut self,
        results: Vec<ResultId>,
        cover: Cover,
        keep: Keep,
        client: &mut Client,
        env: &mut Env,
    ) {
        let hold = |request| Request::Hold { request: Some(request), results: results.clone(), cover };
        self.questions.push((client.ask(hold, env), Question::Hold(results, cover, keep, env.now())));
    }

    pub fn answer(&mut self, reply: Reply, client: &mut Client, scene: &mut Scene) -> Checked {
        let place = self.questions.iter().position(|question| Some(question.0) == request_of(&reply));
        let (request, question) = self.questions.remove(place.expect("this thread asked"));
        let may_expire = std::mem::replace(&mut self.alarm, Alarm::Off) == Alarm::Expired;
        match (question, reply) {
            (Question::Get(handles, keep), Reply::Got { got, .. }) => {
                let asked = scene.oracle.answered(client.id, request, &got, scene.env)?;
                match got {
                    Got::Values(views) if !client.load(&views, scene)? => {
                        let timeout = (keep == Keep::Nothing).then_some(Duration::ZERO);
                        self.get(handles, timeout, client, scene)
                    }
                    Got::Values(views) => self.got(&handles, &views, keep, client, scene)?,
                    Got::Failed(failure) => {
                        let given = handles.iter().find(|it| it.was_given && it.result == failure.result);
                        let task = self.attempt().map(|attempt| attempt.id);
                        task.zip(given)
                            .into_iter()
                            .for_each(|(task, it)| scene.oracle.missed(task, it.result));
                        self.raise(&failure, client);
                        if let Some(exception) = failure.exception() {
                            scene.oracle.shown_exception(exception, &failure);
                            let get = |request| Request::Get { request, results: vec![exception] };
                            self.questions.push((client.ask(get, scene.env), Question::Exception(exception)));
                        }
                    }
                    Got::Expired => {
                        ensure!(may_expire, ShellContract, asked, "a read expired unasked");
                    }
                }
            }
            (Question::Exception(exception), Reply::Got { got, .. }) => {
                self.got_exception(exception, got, client, scene)?
            }
            (Question::Wait { results, asked, .. }, Reply::Got { got: Got::Failed(failure), .. }) => {
                scene.oracle.wait_failed(client.id, request, results, asked, &failure, scene.env)?;
                self.raise(&failure, client);
            }
            (Question::Upcoming(item, asked), Reply::Got { got: Got::Failed(failure), .. }) => {
                let completion = self.reader.as_ref().expect("it has waited").task().first_output();
                scene.oracle.wait_failed(client.id, request, vec![completion], asked, &failure, scene.env)?;
                client.send(Request::Release(vec![item]), scene.env);
                self.next_step += 1;
                self.raise(&failure, client);
            }
            (Question::Wait { results, enough, .. }, Reply::Waited { ready, .. }) => {
                let is_sound = ready.is_sorted_by(|a, b| a < b) && (may_expire || ready.len() >= enough);
                ensure!(is_sound, ShellContract, results[0], "a wait for {enough} is told {ready:?}");
                scene.env.coverage.count("wait: answered");
                ready
                    .iter()
                    .for_each(|&index| scene.oracle.was_ready(results[index as usize], client.id, scene.env));
                if self.round == Round::Asked && ready.len() < enough {
                    self.round = Round::TimedOut;
                }
            }
            (Question::Credit, Reply::Stream(_, StreamReply::Credit(credit))) => {
                self.on_credit(credit, scene.env.now())
            }
            (Question::Output, Reply::Waited { ready, .. }) if ready.is_empty() && may_expire => {}
            (Question::Output, Reply::Waited { .. }) => scene.oracle.published(client.id, scene.env)?,
            (Question::MoreCredit, Reply::Waited { .. }) => {
                scene.env.coverage.count("stream: waited for credit")
            }
            (Question::Upcoming(item, _), Reply::Waited { .. }) => {
                client.send(Request::Release(vec![item]), scene.env);
                if !may_expire {
                    self.take_items(client, scene.env);
                }
            }
            (Question::Items, Reply::Stream(_, StreamReply::Items { values, end })) => {
                self.on_items(&values, end, client, scene)?
            }
            (Question::ConfirmPut(handle, size), Reply::Waited { ready, .. }) if ready.is_empty() => {
                if !may_expire {
                    scene.oracle.put_failed(handle.result, scene.env)?;
                }
                self.keep(vec![handle], Keep::Nothing, client, scene);
                self.abort(Abort::NoRoom(StoreFull::for_disk_fault(size)));
            }
            (Question::ConfirmPut(handle, _), Reply::Waited { .. }) => self.row.extend([handle]),
            (Question::Name(claim), Reply::Actor(ActorReply::Holder(_, holder))) => {
                self.on_holder(claim, &holder, client, scene)
            }
            (Question::Replace(loads), Reply::Waited { .. }) => client.release(loads, scene),
            (Question::Publish(result), Reply::Waited { .. }) => scene.oracle.names.push(result),
            (Question::Hold(results, cover, keep, asked), Reply::Held { refused, .. }) => {
                for &(result, why) in &refused {
                    ensure!(why != Refusal::Lapsed, ErrorsHaveCause, result, "its owner reads as lost");
                    if why == Refusal::Freed {
                        scene.oracle.refused(result, client.id, cover, asked, scene.env)?;
                    } else {
                        ensure!(cover == Cover::Name, ShellContract, result, "a covered handle is {why:?}");
                        scene.oracle.load_gave_up(client.id, request, (result, why), scene.env)?;
                        // A worker reports the dead handle as an error that its task has caught.
                        if why == Refusal::Unanswered {
                            self.raise(&Failure::of(result, Cause::OwnerLost).provisional(), client);
                        }
                    }
                }
                let listed =
                    results.into_iter().filter(|result| refused.iter().all(|(dead, _)| dead != result));
                let handles = listed.map(|result| client.adopt(result, false, scene)).collect();
                self.keep(handles, keep, client, scene);
            }
            (question, Reply::Created { extent: Some(room), .. }) => {
                self.created(question, room, client, scene)?
            }
            (_, Reply::Created { extent: None, .. }) if may_expire => {}
            (question, reply) => {
                return Err(violation!(ShellContract, None, "{reply:?} answers {question:?}"));
            }
        }
        Ok(())
    }

    fn raise(&mut self, failure: &Failure, client: &mut Client) {
        let is_raised = matches!(
            failure.cause,
            Cause::Raised { .. } | Cause::ActorDied(_) | Cause::ActorUnavailable { .. }
        );
        client.is_disrupted |= failure.is_provisional || !is_raised;
        client.has_met_fault |= !failure.is_provisional && !is_raised && !failure.cause.is_withdrawal();
        match self.attempt().filter(|attempt| attempt.catches) {
            Some(attempt) => {
                attempt.has_caught |= failure.is_provisional || failure.cause == Cause::OwnerLost
            }
            None => self.abort(Abort::Raised),
        }
    }

    fn got(
        &mut self,
        handles: &[Handle],
        views: &[View],
        keep: Keep,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked {
        ensure!(views.len() == handles.len(), ShellContract, handles[0].result, "a read gets {views:?}");
        let mut pinned = Vec::new();
        for (handle, view) in handles.iter().zip(views) {
            let value = client.read(handle.result, view, &mut pinned, scene)?;
            scene.oracle.hand_out(handle.result, &value, scene.env)?;
            self.attempt().into_iter().for_each(|attempt| attempt.on_got(&value));
            scene.oracle.note_state_of_child(client.id, handle.result);
            let cover = Cover::Value(handle.result);
            if cover.must_wait(client.id, value.inner.iter().copied()) {
                self.hold(value.inner.clone(), cover, keep, client, scene.env);
            } else {
                let inner = client.unpack(&value.inner, cover, handle.was_given, scene);
                self.keep(inner, keep, client, scene);
            }
        }
        match keep {
            Keep::All => self.views.extend(pinned),
            Keep::Nothing => client.unpin(pinned, scene),
        }
        Ok(())
    }

    fn got_exception(
        &mut self,
        exception: ResultId,
        got: Got,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked {
        let Got::Values(views) = got else {
            return scene.oracle.missed_exception(client.id, exception, &got, scene.env);
        };
        scene.env.coverage.count("get: exception");
        let mut pinned = Vec::new();
        let value = client.read(scene.oracle.original_of(exception), &views[0], &mut pinned, scene)?;
        client.unpin(pinned, scene);
        if !value.inner.is_empty() {
            self.hold(value.inner.clone(), Cover::Value(exception), Keep::Nothing, client, scene.env);
        }
        Ok(())
    }

    fn keep(&mut self, handles: Vec<Handle>, keep: Keep, client: &mut Client, scene: &mut Scene) {
        match keep {
            Keep::All => self.row.extend(handles),
            Keep::Nothing => client.release(handles, scene),
        }
    }

    fn created(
        &mut self,
        question: Question,
        room: Result<Extent, StoreFull>,
        client: &mut Client,
        scene: &mut Scene,
    ) -> Checked {
        match room {
            Ok(extent) => client.begin_write(extent, scene.store)?,
            Err(ref full) => scene.oracle.no_room(
                None,
                client.id.node,
                full,
                self.asked_for_room,
                self.waits_for_disk,
                scene.env,
            )?,
        }
        match (question, room) {
            (Question::RoomForPut(value), Ok(extent)) => self.put(&value, Some(extent), client, scene),
            (Question::RoomForOutput, Ok(extent)) => {
                self.attempt().expect("it is a task").write_output_at(extent)
            }
            (Question::RoomForItem(item), Ok(extent)) => self.send_item(item, Some(extent), client, scene),
            (_, Ok(extent)) => client.discard(extent, scene),
            (Question::RoomForOutput | Question::RoomForPut(_) | Question::RoomForItem(_), Err(full)) => {
                self.abort(Abort::NoRoom(full))
            }
            (_, Err(_)) => self.abort(Abort::Raised),
        }
        Ok(())
    }
}

fn request_of(reply: &Reply) -> Option<RequestId> {
    match *reply {
        Reply::Created { request, .. }
        | Reply::Held { request, .. }
        | Reply::Got { request, .. }
        | Reply::Stream(request, _)
        | Reply::Actor(ActorReply::Holder(request, _))
        | Reply::Waited { request, .. } => Some(request),
        _ => None,
    }
}
