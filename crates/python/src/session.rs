//! A process as the owner of results: it numbers them, and writes their values into the store.

use std::collections::{HashMap, HashSet};
use std::io::{self, Write as _};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use pyo3::prelude::*;
use tenure_codec::{Digesting, Layout};
use tenure_core::timing::{DISK_OUTAGE_LIMIT, DISK_REST, WORKER_DISK_OUTAGE_LIMIT};
use tenure_core::{
    Checksum, CopyId, Digest, Extent, INLINE_BYTES, Job, OwnerId, Payload, ProcessId, Reply, Request,
    ResultId, Sealed, Seq, StoreFull, View,
};
use tenure_store::{Arena, Loaded};

use crate::channel::Channel;
use crate::errors::{self, ObjectStoreFullError};
use crate::handle::ObjectRef;
use crate::loading::Loader;
use crate::misses::Misses;
use crate::room::{Room, Rooms};
use crate::sites::Sites;
use crate::template::Registry;
use crate::value::{Encoded, Source};
use crate::writing;

/// A driver says that it waits for its disk when it comes to this try at writing a value.
const WARN_AT_TRY: u32 = 4;

pub struct Session {
    pub channel: Arc<Channel>,
    pub owner: OwnerId,
    pub job: Arc<Job>,
    pub templates: Arc<Registry>,
    pub sites: Sites,
    pub misses: Arc<Misses>,
    pub rooms: Rooms,
    arena: Arena,
    loader: Loader,
    next_seq: AtomicU64,
    /// The node has heard of every number before this one.
    known_seq: AtomicU64,
}

/// A value that is ready for the node. If it is never sent, its extent is given back.
pub struct Unsent {
    sealed: Sealed,
    room: Option<Room>,
    /// They must stay held until the node has heard of the value.
    handles: Vec<Py<ObjectRef>>,
}

impl Session {
    pub fn new(channel: Arc<Channel>, owner: OwnerId, job: Arc<Job>, arena: Arena) -> Self {
        let templates = Registry::new(Arc::clone(&channel));
        Self {
            channel,
            owner,
            job,
            templates,
            sites: Sites::default(),
            loader: Loader::new(arena.clone()),
            misses: Arc::default(),
            rooms: Rooms::default(),
            arena,
            next_seq: AtomicU64::new(0),
            known_seq: AtomicU64::new(0),
        }
    }

    /// The first of `count` new numbers. Post the request before letting go of the GIL, so that the node
    /// sees them in order.
    pub fn number(&self, count: u32) -> Seq {
        Seq(self.next_seq.fetch_add(count.into(), Ordering::Relaxed))
    }

    /// Tells the owner that the result has a name. Waits until the node has heard of the result, so that
    /// its name cannot get there first by another way.
    pub fn make_known(&self, py: Python<'_>, result: ResultId) -> PyResult<()> {
        self.channel.post(Request::Name(result));
        if result.owner == self.owner && result.seq.0 >= self.known_seq.load(Ordering::Relaxed) {
            self.catch_up(py)?;
        }
        Ok(())
    }

    /// Waits until the node has heard all that has been posted.
    pub fn catch_up(&self, py: Python<'_>) -> PyResult<()> {
        let Seq(next) = self.number(0);
        let nothing = |request| Request::Wait { request, results: Vec::new(), enough: 0, fetch: false };
        self.channel.ask(py, None, nothing)?;
        self.known_seq.fetch_max(next, Ordering::Relaxed);
        Ok(())
    }

    /// Does nothing while the session is open, since only then does it read or write the store.
    pub fn leave_store(&self) -> io::Result<()> {
        if self.channel.is_open() { Ok(()) } else { self.arena.leave_unless_viewed() }
    }

    /// Takes charge of the first hold on one of this process's own results.
    pub fn first_handle(&self, seq: Seq) -> ObjectRef {
        ObjectRef::holding(self.owner.result(seq), &self.channel)
    }

    /// Takes charge of the views' pins, and loads the values that are on disk. Gives `None` if any of those was
    /// unreadable. The node has then been told of each, and will check it before it gives it out again.
    pub fn sources(&self, py: Python<'_>, views: Vec<View>) -> PyResult<Option<Vec<Source>>> {
        let (wanted, loaded) = (views.len(), self.load(py, &views));
        let source = |view| self.source(view, loaded.as_ref().ok());
        let mut sources = Vec::with_capacity(wanted);
        sources.extend(views.into_iter().inspect(|_| crate::gil::share(py)).filter_map(source));
        loaded?;
        Ok((sources.len() == wanted).then_some(sources))
    }

    fn source(&self, view: View, loaded: Option<&HashMap<CopyId, Arc<Loaded>>>) -> Option<Source> {
        match view {
            View::Inline(blob) => Some(Source::inline(blob)),
            View::Mapped(extent) => Some(Source::pinned(extent, &self.arena, &self.channel)),
            View::Spilled(spilled) => loaded?.get(&spilled.0).cloned().map(Source::loaded),
            View::Renamed(renamed) => Some(self.source(renamed.0.into(), loaded)?.renamed(&renamed.1)),
        }
    }

    /// Loads each value that is on disk once. Ends their pins, since nothing refers to the disk afterwards.
    fn load(&self, py: Python<'_>, views: &[View]) -> io::Result<HashMap<CopyId, Arc<Loaded>>> {
        let (mut copies, mut seen): (Vec<_>, _) =
            (views.iter().filter_map(View::spilled).collect(), HashSet::new());
        if copies.is_empty() {
            return Ok(HashMap::new());
        }
        let pins = copies.iter().map(|&(_, extent)| extent).collect();
        copies.retain(|&(copy, _)| seen.insert(copy));
        let mut outcomes = Vec::with_capacity(copies.len());
        // One that is unreadable has all read again, so a long list would never be whole if the disk fails now and then.
        let mut tried = usize::MAX;
        while (1..tried).contains(&copies.len()) {
            tried = copies.len();
            let round = std::mem::take(&mut copies);
            for (&spilled, outcome) in round.iter().zip(py.detach(|| self.loader.load(&round))) {
                match outcome.transpose() {
                    Some(loaded) => outcomes.push(loaded.map(|loaded| (spilled.0, Arc::new(loaded)))),
                    None => copies.push(spilled),
                }
            }
        }
        copies.into_iter().for_each(|(copy, _)| _ = self.channel.post(Request::Unreadable(copy)));
        self.channel.post(Request::Unpin(pins));
        outcomes.into_iter().collect()
    }

    /// Fills an extent, and gives the value's checksum and digest. A disk that refuses is given time to recover.
    fn write(
        &self,
        py: Python<'_>,
        layout: &Layout<'_>,
        extent: Extent,
        room: &mut Option<Room>,
        digesting: Digesting,
    ) -> PyResult<(Checksum, Option<Digest>)> {
        let is_driver = self.owner.process == ProcessId::DRIVER;
        let limit = if is_driver { DISK_OUTAGE_LIMIT } else { WORKER_DISK_OUTAGE_LIMIT };
        let mut tries = 1;
        loop {
            match py
                .detach(|| writing::write(&self.arena, (layout, digesting), extent, room, limit, is_driver))
            {
                Ok(written) => return Ok(written),
                Err(_) if room.is_some() && DISK_REST * tries < limit => tries += 1,
                Err(error) => {
                    return Err(self.disk_failed(
                        py,
                        extent.len,
                        &format!("writing to its disk failed: {error}"),
                    ));
                }
            }
            // The node does not see these writes, so it gives no warning.
            if is_driver && tries == WARN_AT_TRY {
                let _ = writeln!(
                    io::stderr(),
                    "tenure: warning: {}",
                    crate::notices::disk_at_fault(self.owner.node)
                );
            }
            py.detach(|| thread::sleep(DISK_REST));
            py.check_signals()?;
        }
    }

    /// `what` names the value in an error.
    pub fn put(&self, py: Python<'_>, value: Encoded, what: &str) -> PyResult<ObjectRef> {
        let site = self.sites.current(py, None, &self.channel)?;
        let unsent = self.seal(py, value, INLINE_BYTES - 1)?.map_err(|full| {
            let error =
                errors::store_full(&format!("Could not store {what} on node {}", self.owner.node), &full);
            errors::for_want_of_room(py, error, &full)
        })?;
        let (value, _inner) = unsent.send();
        let seq = self.number(1);
        let written = if let Payload::Written(extent) = value.payload { Some(extent) } else { None };
        self.channel.post_paced(py, Request::Put { seq, site, value });
        let handle = self.first_handle(seq);
        if let Some(extent) = written.filter(|extent| extent.is_on_disk())
            && let Reply::Waited { ready, .. } =
                self.channel.ask(py, None, |id| Request::ConfirmPut(id, seq))?
            && ready.is_empty()
        {
            return Err(self.disk_failed(py, extent.len, &format!("its disk did not give {what} back")));
        }
        Ok(handle)
    }

    fn disk_failed(&self, py: Python<'_>, size: u64, how: &str) -> PyErr {
        let text = format!("The store of node {} is full, and {how}. Check that disk.", self.owner.node);
        errors::for_want_of_room(py, ObjectStoreFullError::new_err(text), &StoreFull::for_disk_fault(size))
    }

    /// Writes a value once: into the request if it has at most `carried_bytes`, and otherwise into the store.
    pub fn seal(
        &self,
        py: Python<'_>,
        mut value: Encoded,
        carried_bytes: u64,
    ) -> PyResult<Result<Unsent, StoreFull>> {
        let layout = value.layout(py);
        let (size, digesting) = (layout.size(), value.digesting());
        let (payload, checksum, meaning, room) = if size <= carried_bytes {
            let (blob, meaning) = layout.to_blob(digesting);
            let checksum = tenure_store::checksum(&blob);
            (Payload::Bytes(blob), checksum, meaning, None)
        } else {
            let (extent, mut room) = match self.rooms.create(py, &self.channel, size)? {
                Ok(room) => (room.extent(), Some(room)),
                Err(full) => return Ok(Err(full)),
            };
            let (checksum, meaning) = self.write(py, &layout, extent, &mut room, digesting)?;
            (Payload::Written(extent), checksum, meaning, room)
        };
        drop(layout);
        let inner: Vec<ResultId> = value.live_handles().collect();
        let digest = value.digest(py, checksum, meaning)?;
        let (doubt, opaque_type) = (value.doubt(py), value.take_opaque_type());
        let sealed = Sealed { payload, checksum, digest, opaque_type, doubt, inner };
        Ok(Ok(Unsent { sealed, room, handles: value.into_handles() }))
    }
}

impl Unsent {
    /// How much of the value travels in the request.
    pub fn carried_bytes(&self) -> u64 {
        if let Payload::Bytes(blob) = &self.sealed.payload { blob.len() as u64 } else { 0 }
    }

    /// Decides whether a task's output is doubted, given the task's `keep` and `verify` options.
    pub fn judge(&mut self, keep: Option<bool>, is_verified: bool) {
        self.sealed.doubt = crate::doubt::of_output(self.sealed.doubt.take(), keep, is_verified);
    }

    /// The caller must post the value, and only then drop the handles.
    pub fn send(self) -> (Sealed, Vec<Py<ObjectRef>>) {
        self.room.into_iter().for_each(Room::send);
        (self.sealed, self.handles)
    }
}
