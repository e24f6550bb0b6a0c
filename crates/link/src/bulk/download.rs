//! One download: asking for its pieces, and checking them in order as they land.
//!
//! Lanes write only through its [`Target`], which is closed before the download is reported as ended.
//! So an abort need not wait for any lane, and a late chunk cannot touch memory that has been reused.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, RwLock};

use tenure_core::{
    BLOCK_BYTES, Checksum, CopyId, Download, DownloadError, Event, Extent, UNREPORTED_BYTES, Upstream,
};
use tenure_store::Arena;
use tokio::sync::oneshot;
use tracing::warn;
use xxhash_rust::xxh3::Xxh3Default;

use super::{Request, Road, WIDE_LANES, may_hang};
use crate::inbox::Post;

/// A copy up to this size goes by the small lane.
pub(super) const SMALL_BYTES: u64 = 512 * 1024;
const PIECE_BYTES: u64 = 4 << 20;
/// Each lane has its next piece asked for while it fetches one.
pub(super) const PIECES_AT_ONCE: usize = 2 * WIDE_LANES;
const _: () = assert!(PIECES_AT_ONCE as u64 * PIECE_BYTES <= UNREPORTED_BYTES);

type Outcome = Result<(), DownloadError>;

struct Target {
    arena: Arena,
    copy: CopyId,
    hops: u8,
    upstream: Option<Upstream>,
    /// `None` once the download has ended. A lane holds the read lock while it writes.
    extent: RwLock<Option<Extent>>,
    checked: Mutex<Checked>,
}

/// The hash of the first `len` bytes.
#[derive(Default)]
struct Checked {
    hasher: Xxh3Default,
    len: u64,
}

impl Checked {
    fn extend(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        self.len += bytes.len() as u64;
    }
}

/// What is still to come of one range. Dropping it breaks the download.
pub(super) struct Piece {
    target: Arc<Target>,
    at: u64,
    len: u64,
    /// Of the writes so far.
    outcome: Outcome,
    done: oneshot::Sender<Outcome>,
}

impl Piece {
    pub(super) fn request(&self, number: u64) -> Request {
        let Target { copy, hops, upstream, .. } = *self.target;
        Request { number, copy, at: self.at, len: self.len, hops, upstream }
    }

    pub(super) fn remaining_bytes(&self) -> u64 {
        self.len
    }

    pub(super) fn is_wanted(&self) -> bool {
        !self.done.is_closed()
    }

    /// Writes the next bytes, unless the download has ended.
    pub(super) fn fill(&mut self, bytes: &[u8]) {
        let open = self.target.extent.read().expect("no writer panics");
        if let Some(whole) = *open {
            let rest = Extent { offset: whole.offset + self.at, len: self.len };
            let write = || self.target.arena.write(rest, bytes).map_err(disk_failed);
            self.outcome = self.outcome.and_then(|()| may_hang(rest, write));
        }
        // A chunk that is next in order is hashed here, from the cache, which is three times as fast.
        if let Some(mut checked) =
            self.target.checked.try_lock().ok().filter(|checked| checked.len == self.at)
        {
            checked.extend(bytes);
        }
        self.at += bytes.len() as u64;
        self.len -= bytes.len() as u64;
    }

    pub(super) fn end(self, outcome: Outcome) {
        let _ = self.done.send(outcome.and(self.outcome));
    }
}

pub(super) struct Fetch {
    download: Download,
    road: Arc<Road>,
    target: Arc<Target>,
    post: Post,
}

impl Fetch {
    pub(super) fn new(download: Download, road: Arc<Road>, arena: Arena, post: Post) -> Self {
        let Download { copy, hops, upstream, into, .. } = download;
        let target = Arc::new(Target {
            arena,
            copy,
            hops,
            upstream,
            extent: RwLock::new(Some(into)),
            checked: Mutex::default(),
        });
        Self { download, road, target, post }
    }

    pub(super) async fn run(self, aborted: oneshot::Receiver<()>) {
        let outcome = tokio::select! {
            biased;
            _ = aborted => Err(DownloadError::Broken),
            outcome = self.fetch() => outcome,
        };
        may_hang(self.download.into, || *self.target.extent.write().expect("no writer panics") = None);
        self.post.report(Event::Downloaded(self.download.transfer, outcome));
    }

    async fn fetch(&self) -> Outcome {
        let Download { transfer, copy, into, filled, .. } = self.download;
        let mut unasked = self.pieces(filled..into.len).enumerate();
        let mut asked: VecDeque<_> = unasked.by_ref().take(PIECES_AT_ONCE).map(|it| self.ask(it)).collect();
        for piece in self.pieces(0..filled) {
            self.check_to(piece.end).await?;
        }
        while let Some((piece, done)) = asked.pop_front() {
            done.await.unwrap_or(Err(DownloadError::Broken))?;
            asked.extend(unasked.next().map(|it| self.ask(it)));
            if piece.end < into.len {
                self.post.report(Event::Progressed(transfer, piece.end));
            }
            self.check_to(piece.end).await?;
        }
        if Checksum(self.checked().hasher.digest()) == copy.checksum {
            Ok(())
        } else {
            Err(DownloadError::Corrupt)
        }
    }

    /// Pieces end where the store's blocks do, so that each block is filled from its start by one lane.
    fn pieces(&self, mut rest: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        let into = self.download.into;
        let skew = if into.len > PIECE_BYTES { into.offset % BLOCK_BYTES } else { 0 };
        std::iter::from_fn(move || {
            let end = ((skew + rest.start + 1).next_multiple_of(PIECE_BYTES) - skew).min(rest.end);
            (!rest.is_empty()).then(|| std::mem::replace(&mut rest.start, end)..end)
        })
    }

    fn ask(&self, (index, piece): (usize, Range<u64>)) -> (Range<u64>, oneshot::Receiver<Outcome>) {
        let lane = match self.download.into.len {
            ..=SMALL_BYTES => &self.road.small,
            _ => &self.road.wide[index % WIDE_LANES],
        };
        let (done, outcome) = oneshot::channel();
        let (at, len) = (piece.start, piece.end - piece.start);
        // A lane that has been closed drops the piece.
        let _ = lane.send(Piece { target: self.target.clone(), at, len, outcome: Ok(()), done });
        (piece, outcome)
    }

    /// Hashes what has landed up to `end`, as far as no lane has.
    async fn check_to(&self, end: u64) -> Outcome {
        if self.checked().len + SMALL_BYTES < end {
            // The lane that was just woken would otherwise wait on this thread for the hashing.
            tokio::task::yield_now().await;
        }
        let mut checked = self.checked();
        let len = end.saturating_sub(checked.len);
        let rest = Extent { offset: self.download.into.offset + checked.len, len };
        super::read(&self.target.arena, rest, |bytes| checked.extend(bytes)).map_err(disk_failed)
    }

    fn checked(&self) -> MutexGuard<'_, Checked> {
        self.target.checked.lock().expect("no hasher panics")
    }
}

fn disk_failed(error: std::io::Error) -> DownloadError {
    warn!("cannot download to the spill file: {error}");
    DownloadError::DiskFailed
}
