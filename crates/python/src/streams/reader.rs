//! Takes a generator's items from this process's node, many at a time, and hands them out one by one.
//!
//! A small item's value comes with it and goes into the read cache, so neither `next` nor `get` usually has to ask the node.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use parking_lot::Mutex;
use pyo3::prelude::*;
use tenure_core::{
    Blob, Cover, ReaderRequest, Reply, Request, StreamEnd, StreamOptions, StreamReply, StreamRequest, TaskId,
};

use crate::channel::{Lease, Topic};
use crate::handle::ObjectRef;
use crate::session::Session;

/// Under backpressure, the node hears of the reader's progress this many times in each span of that many items.
const REPORTS: u32 = 16;

#[pyclass(frozen, module = "tenure._native")]
pub struct StreamReader {
    task: TaskId,
    lease: Lease,
    backpressure: Option<NonZeroU32>,
    /// The task's one output.
    #[pyo3(get)]
    completion: Py<ObjectRef>,
    items: Mutex<Items>,
    /// It is held from a `Take` until the answer is in `items`, and never with the GIL.
    taking: Mutex<()>,
}

#[derive(Default)]
struct Items {
    handed_out: u32,
    /// The process holds each of these.
    taken: VecDeque<Option<Blob>>,
    /// A failure becomes `Returned` once it has been handed out.
    end: Option<StreamEnd>,
    has_waited: bool,
}

impl StreamReader {
    /// The `ObjectRefGenerator` of a task that has just been submitted.
    pub fn generator<'py>(
        py: Python<'py>,
        session: &Session,
        completion: ObjectRef,
        options: StreamOptions,
    ) -> PyResult<Bound<'py, PyAny>> {
        let completion = completion.into_python(py)?;
        let (task, lease) = (TaskId::of_first_output(completion.get().id()), Lease::new(&session.channel));
        let (items, taking) = Default::default();
        let reader = Self { task, lease, backpressure: options.backpressure, completion, items, taking };
        py.import("tenure._streams")?.call_method1("ObjectRefGenerator", (reader,))
    }

    fn post(&self, request: ReaderRequest) {
        self.lease.channel().post(Request::Stream(StreamRequest::Reader(self.task.seq, request)));
    }
}

#[pymethods]
impl StreamReader {
    /// The next item, if it has been taken. After the last item of a generator that has failed comes its completion.
    fn pop(&self, py: Python<'_>) -> PyResult<Option<Py<ObjectRef>>> {
        let channel = self.lease.channel();
        channel.check_open()?;
        let mut items = self.items.lock();
        let Some(value) = items.taken.pop_front() else {
            let has_failed = items.end == Some(StreamEnd::Failed);
            items.end = items.end.and(Some(StreamEnd::Returned));
            return Ok(has_failed.then(|| self.completion.clone_ref(py)));
        };
        let id = self.task.item(items.handed_out);
        items.handed_out += 1;
        if self
            .backpressure
            .is_some_and(|ahead| items.handed_out.is_multiple_of(ahead.get().div_ceil(REPORTS)))
        {
            self.post(ReaderRequest::Consumed(items.handed_out));
        }
        drop(items);
        if let Some((cache, value)) = channel.read_cache().zip(value) {
            cache.insert(id, value);
        }
        ObjectRef::holding(id, channel).into_python(py).map(Some)
    }

    /// Whether `pop` will never give another.
    #[getter]
    fn is_exhausted(&self) -> bool {
        let items = self.items.lock();
        items.taken.is_empty() && items.end == Some(StreamEnd::Returned)
    }

    /// Takes the items that are ready, unless some are still at hand. Returns whether any are now, or the end has come.
    ///
    /// The node answers at once, so signals wait. An interrupt here would lose the items in that answer.
    fn take(&self, py: Python<'_>) -> PyResult<bool> {
        let channel = self.lease.channel();
        channel.check_open()?;
        py.detach(|| {
            let _taking = self.taking.lock();
            if self.items.lock().has_news() {
                return Ok(true);
            }
            let request = channel.new_request();
            channel.cork();
            self.post(ReaderRequest::Take(request));
            let Some(reply) = channel.receive_for_certain(Topic::Answer(request)) else {
                return channel.check_open().map(|()| false);
            };
            let Reply::Stream(_, StreamReply::Items { values, end }) = reply else {
                unreachable!("{reply:?} has no items")
            };
            let mut items = self.items.lock();
            (items.taken, items.end) = (values.into(), end);
            Ok(items.has_news())
        })
    }

    /// A handle that is ready when there is something to take. `None` if there is no need to wait.
    fn upcoming(&self, py: Python<'_>) -> PyResult<Option<Py<ObjectRef>>> {
        let channel = self.lease.channel();
        channel.check_open()?;
        let upcoming = py.detach(|| {
            let (_taking, mut items) = (self.taking.lock(), self.items.lock());
            if items.has_news() {
                return None;
            }
            if self.backpressure.is_some() && !std::mem::replace(&mut items.has_waited, true) {
                self.post(ReaderRequest::Waiting);
            }
            let (id, cover) = (self.task.item(items.handed_out), Cover::Value(self.task.first_output()));
            channel.post(Request::Hold { request: None, results: vec![id], cover });
            Some(id)
        });
        upcoming.map(|id| ObjectRef::holding(id, channel).into_python(py)).transpose()
    }
}

impl Items {
    fn has_news(&self) -> bool {
        !self.taken.is_empty() || self.end.is_some()
    }
}

impl Drop for StreamReader {
    fn drop(&mut self) {
        let Items { handed_out, taken, end, .. } = std::mem::take(self.items.get_mut());
        if !taken.is_empty() {
            let unread = (handed_out..).take(taken.len()).map(|index| self.task.item(index));
            self.lease.channel().post(Request::Release(unread.collect()));
        }
        if end.is_none() {
            self.post(ReaderRequest::Close);
        }
    }
}
