//! Moving copies between stores, on threads and connections of their own, so that no control message
//! waits behind them.
//!
//! A `download` is cut into pieces, which a few `lane`s to its source fetch side by side, and which the
//! source's `upload` task serves. Small copies have a lane to themselves.

mod download;
mod lane;
mod upload;

use std::sync::Arc;
use std::{array, io};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_core::{CopyId, Download, Extent, Incarnation, TransferId, Upstream};
use tenure_store::Arena;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use self::download::{Fetch, Piece};
use self::lane::Lane;
pub(crate) use self::upload::{Grants, Uploader};
use crate::route::Router;
use crate::wire::Gauge;

/// The most bytes in one frame. Few enough to stay in the cache from one copy to the next.
const CHUNK_BYTES: usize = 128 * 1024;
const GAUGE: Gauge = Gauge { frame_limit_bytes: CHUNK_BYTES + 64, buffer_bytes: CHUNK_BYTES };
/// The most requests that may be unanswered on one connection.
const WINDOW_REQUESTS: usize = 4096;
/// One stream is as fast as one core can encrypt, so a large copy takes several.
const WIDE_LANES: usize = 4;

/// Asks for `len` bytes of a copy, from `at`. A downloader sends `Option<Request>`, where `None` only tests the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub number: u64,
    pub copy: CopyId,
    pub at: u64,
    pub len: u64,
    /// How many unfinished copies the downloader expects the bytes to pass through.
    pub hops: u8,
    pub upstream: Option<Upstream>,
}

/// Requests are answered in any order, so one that the source's core holds back delays no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The payload is the next bytes for this request.
    Chunk(u64),
    Missing(u64),
    /// The source lives, and has not forgotten what it was asked.
    Working,
}

/// The lanes to one source.
struct Road {
    small: mpsc::UnboundedSender<Piece>,
    wide: [mpsc::UnboundedSender<Piece>; WIDE_LANES],
}

type LaneTasks = Vec<JoinHandle<()>>;

/// Every download of one node. The core bounds how many there are.
pub(crate) struct Downloads {
    runtime: Handle,
    router: Arc<Router>,
    arena: Arena,
    /// By source, and by whether they lead to the disk. A lane that waits for that must not hold up downloads to memory.
    roads: FxHashMap<(Incarnation, bool), (Arc<Road>, LaneTasks)>,
    /// Dropping one of these aborts its download.
    running: FxHashMap<TransferId, oneshot::Sender<()>>,
}

impl Downloads {
    pub(crate) fn new(runtime: Handle, router: Arc<Router>, arena: Arena) -> Self {
        Self { runtime, router, arena, roads: FxHashMap::default(), running: FxHashMap::default() }
    }

    pub(crate) fn start(&mut self, download: Download) {
        let fetch =
            Fetch::new(download, self.road_for(download), self.arena.clone(), self.router.post.clone());
        let (abort, aborted) = oneshot::channel();
        self.running.insert(download.transfer, abort);
        self.runtime.spawn(fetch.run(aborted));
    }

    /// Aborts the download, unless it has ended.
    pub(crate) fn end(&mut self, transfer: TransferId) {
        self.running.remove(&transfer);
    }

    /// Downloads from these sources end as broken.
    pub(crate) fn forget(&mut self, is_dead: impl Fn(Incarnation) -> bool) {
        for (_, (_, lanes)) in self.roads.extract_if(|&(source, _), _| is_dead(source)) {
            lanes.iter().for_each(JoinHandle::abort);
        }
    }

    fn road_for(&mut self, Download { from: source, into, .. }: Download) -> Arc<Road> {
        let (road, _) = self.roads.entry((source.incarnation, into.is_on_disk())).or_insert_with(|| {
            let mut tasks = Vec::new();
            let mut lane = || {
                let (sender, queue) = mpsc::unbounded_channel();
                tasks.push(self.runtime.spawn(Lane::new(source, self.router.clone(), queue).run()));
                sender
            };
            let road = Road { small: lane(), wide: array::from_fn(|_| lane()) };
            (Arc::new(road), tasks)
        });
        road.clone()
    }
}

/// Shows `look` the bytes of an extent: in place, unless they are on a disk, which may fail.
fn read<T>(arena: &Arena, extent: Extent, look: impl FnOnce(&[u8]) -> T) -> io::Result<T> {
    if !extent.is_on_disk() {
        return Ok(look(arena.view(extent)));
    }
    let mut bytes = vec![0; extent.len as usize];
    may_hang(extent, || arena.read(extent, 0, &mut bytes))?;
    Ok(look(&bytes))
}

/// Does work that waits for the disk, if the extent is there. A disk may hang, so this thread's other tasks move to
/// another first. Otherwise a few such waits would stop every transfer, and every incoming call.
fn may_hang<T>(extent: Extent, work: impl FnOnce() -> T) -> T {
    if extent.is_on_disk() { tokio::task::block_in_place(work) } else { work() }
}
