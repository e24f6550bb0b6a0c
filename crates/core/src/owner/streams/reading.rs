//! The items that are ready, and that their reader has yet to take.
//!
//! The first item that is not ready has a pending entry. So a reader waits for it as for any result: it lends its CPU, passes on
//! its priority, and is shown a failure that may pass.

use std::sync::Arc;

use super::{Stream, attempts};
use crate::owner::creator::Creator;
use crate::owner::results::entry::{Entry, Stage, Value};
use crate::owner::state::OwnerState;
use crate::owner::tasks::starting;
use crate::services::Services;
use crate::{Cause, Failure, Rank, ReaderRequest, Reply, StreamEnd, StreamReply, TaskSeq};

/// A node takes a request in one step, so one reply has no more items than this.
const MOST_TAKEN: u32 = 1024;

/// Call it when the task has been entered, before it can start or fail.
pub(in crate::owner) fn open(state: &mut OwnerState, task: TaskSeq) {
    state.streams.open.insert(task, Stream::default());
    enter(state, task, 0);
}

/// Makes sure that this item has an entry. All the earlier ones have had one.
pub(super) fn enter(state: &mut OwnerState, task: TaskSeq, index: u32) {
    let stream = state.streams.open.get_mut(&task).expect("its first run goes on");
    if stream.entered == index {
        stream.entered += 1;
        let maker = state.tasks.task(task);
        let entry =
            Entry { is_unverified: !maker.template.verify, ..Entry::new(Some(index + 1), maker.site) };
        state.results.insert(task.item(index), entry);
        state.tasks.gain_dependent(task);
    }
}

pub(in crate::owner) fn on_request(
    state: &mut OwnerState,
    creator: &mut Creator,
    task: TaskSeq,
    request: ReaderRequest,
    services: &mut Services,
) {
    match request {
        ReaderRequest::Take(request) => {
            let items = take(state, creator, task);
            services.cx.reply(state.results.owner.process, Reply::Stream(request, items));
        }
        ReaderRequest::Consumed(count) => {
            let Some(stream) = state.streams.open.get_mut(&task) else { return };
            stream.consumed = stream.consumed.max(count);
            attempts::grant_credit(state, task, services);
        }
        ReaderRequest::Waiting if state.tasks.phase(task).is_some() => {
            starting::hurry_task(state, task, Rank { has_reader: true, ..Rank::default() }, services);
        }
        ReaderRequest::Waiting => {}
        ReaderRequest::Close => {
            let Some(stream) = state.streams.open.get_mut(&task) else { return };
            stream.is_closed = true;
            state.streams.closing.push_back(task);
        }
    }
}

/// The stream's holds on the next ready items pass to the process.
fn take(state: &mut OwnerState, creator: &mut Creator, task: TaskSeq) -> StreamReply {
    let Some(stream) = state.streams.open.get_mut(&task) else {
        return StreamReply::Items { values: Vec::new(), end: Some(StreamEnd::Failed) };
    };
    let indexes = stream.taken..stream.ready.min(stream.taken.saturating_add(MOST_TAKEN));
    stream.taken = indexes.end;
    let end = stream.end.filter(|_| stream.taken == stream.ready);
    let values = indexes.map(|index| {
        creator.add_handle(task.item(index));
        match &*state.results.entry(task.item(index)) {
            entry @ Entry { value: Value::Inline(bytes), .. } if entry.inner.is_none() => Some(bytes.clone()),
            _ => None,
        }
    });
    let values = values.collect();
    forget_if_empty(state, task);
    StreamReply::Items { values, end }
}

/// The reader's process is being killed.
pub(in crate::owner) fn close_all(state: &mut OwnerState) {
    for (&task, stream) in &mut state.streams.open {
        stream.has_lost_reader |= !std::mem::replace(&mut stream.is_closed, true);
        state.streams.closing.push_back(task);
    }
}

/// Lets go of one item that nobody will take. Returns whether there was anything to do.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some(&task) = state.streams.closing.front() else { return false };
    if let Some(stream) = state.streams.open.get_mut(&task).filter(|it| it.taken < it.ready) {
        state.results.release(task.item(stream.taken));
        stream.taken += 1;
    } else {
        state.streams.closing.pop_front();
        attempts::grant_credit(state, task, services);
        forget_if_empty(state, task);
    }
    true
}

/// The generator's first run has ended, so its pending items will never come. They fail, which wakes the reader.
pub(super) fn end(state: &mut OwnerState, task: TaskSeq, end: StreamEnd) {
    let stream = state.streams.open.get_mut(&task).expect("its first run has gone on until now");
    stream.end = Some(end);
    let is_closed = stream.is_closed;
    for item in (stream.ready..stream.entered).map(|index| task.item(index)) {
        let failure = Arc::new(Failure::of(state.results.owner.result(item), Cause::Freed));
        let entry = state.results.entry(item);
        (entry.stage, entry.value, entry.output) = (Stage::Finished(None), Value::Failed(failure), None);
        state.tasks.lose_dependent(task, &mut state.results);
        state.waiters.wake(item);
    }
    // Otherwise the reader has yet to be told how it ended.
    if is_closed {
        forget_if_empty(state, task);
    }
}

fn forget_if_empty(state: &mut OwnerState, task: TaskSeq) {
    if state.streams.open.get(&task).is_some_and(|it| it.end.is_some() && it.taken == it.ready) {
        let stream = state.streams.open.remove(&task).expect("it was just found");
        (stream.ready..stream.entered).for_each(|index| state.results.release(task.item(index)));
    }
}
