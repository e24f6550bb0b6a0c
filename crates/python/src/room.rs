//! Room in the store that is this process's to write. **An extent that is not sent with a value is given back.**
//!
//! Asking for room wakes the node, and waits for it. The steps of a stretch usually return values of one size, so once two in
//! a row have, the worker asks for several extents together. It keeps those only while it is inside a stretch.

use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::prelude::*;
use tenure_core::{Extent, Reply, Request, StoreFull};

use crate::channel::{Channel, Topic};

pub struct Room {
    channel: Arc<Channel>,
    extent: Extent,
    is_sent: bool,
}

#[derive(Default)]
pub struct Rooms(Mutex<Option<InStretch>>);

#[derive(Default)]
struct InStretch {
    last_size: u64,
    /// They have that size.
    spares: Vec<Room>,
}

impl Room {
    fn new(channel: &Arc<Channel>, extent: Extent) -> Self {
        Self { channel: Arc::clone(channel), extent, is_sent: false }
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// It passes to the node with its value.
    pub fn send(mut self) {
        self.is_sent = true;
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if !self.is_sent {
            self.channel.post(Request::Discard(self.extent));
        }
    }
}

impl Rooms {
    pub fn enter_stretch(&self) {
        self.0.lock().get_or_insert_default();
    }

    /// Gives back any spare room.
    pub fn leave_stretch(&self) {
        *self.0.lock() = None;
    }

    pub fn create(
        &self,
        py: Python<'_>,
        channel: &Arc<Channel>,
        size: u64,
    ) -> PyResult<Result<Room, StoreFull>> {
        // A forked child must not write in its parent's spare room.
        channel.check_open()?;
        let mut wants_spares = false;
        if let Some(stretch) = &mut *self.0.lock() {
            wants_spares = stretch.last_size == size;
            if !wants_spares {
                *stretch = InStretch { last_size: size, spares: Vec::new() };
            } else if let Some(spare) = stretch.spares.pop() {
                return Ok(Ok(spare));
            }
        }
        let for_spares = wants_spares.then(|| channel.new_request());
        if let Some(request) = for_spares {
            channel.cork();
            channel.post(Request::CreateSpares { request, size });
        }
        let reply = channel.ask(py, None, |request| Request::Create { request, size });
        if let Some(Reply::Spares(_, extents)) =
            for_spares.and_then(|id| py.detach(|| channel.receive_for_certain(Topic::Answer(id))))
        {
            let spares: Vec<_> = extents.into_iter().rev().map(|it| Room::new(channel, it)).collect();
            // Another thread may have ended the stretch meanwhile, or written a value of another size.
            if let Some(stretch) = self.0.lock().as_mut().filter(|it| it.last_size == size) {
                stretch.spares = spares;
            }
        }
        match reply? {
            Reply::Created { extent: Some(extent), .. } => Ok(extent.map(|it| Room::new(channel, it))),
            reply => unreachable!("{reply:?} answers a Create that did not expire"),
        }
    }
}
