//! One download: asking for its pieces, and checking them in order as they land.
//!
//! Lanes write only through its [`Target`], which is closed before the download is reported as ended.
//! So an abort need not wait for any lane, and a late chunk cannot touch memory that has been reused.

use std::collections::VecDeque;
use std::sync::{Arc, RwLock};

use tenure_core::{BLOCK_BYTES, Checksum, CopyId, DownloadError, Extent};
use tenure_store::Arena;
use tokio::sync::oneshot;
use tracing::warn;
use xxhash_rust::xxh3::Xxh3Default;

use super::{Request, Road, WIDE_LANES};

/// A copy up to this size goes by the small lane.
const SMALL_BYTES: u64 = 512 * 1024;
const PIECE_BYTES: u64 = 4 << 20;
/// Each lane has its next piece asked for while it fetches one.
const PIECES_AT_ONCE: usize = 2 * WIDE_LANES;

type Outcome = Result<(), DownloadError>;

struct Target {
    arena: Arena,
    copy: CopyId,
    /// `None` once the download has ended. A lane holds the read lock while it writes.
    extent: RwLock<Option<Extent>>,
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
        Request { number, copy: self.target.copy, at: self.at, len: self.len }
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
            self.outcome =
                self.outcome.and_then(|()| self.target.arena.write(rest, bytes).map_err(disk_failed));
        }
        self.at += bytes.len() as u64;
        self.len -= bytes.len() as u64;
    }

    pub(super) fn end(self, outcome: Outcome) {
        let _ = self.done.send(outcome.and(self.outcome));
    }
}

pub(super) struct Download {
    road: Arc<Road>,
    target: Arc<Target>,
    into: Extent,
}

impl Download {
    pub(super) fn new(road: Arc<Road>, arena: Arena, copy: CopyId, into: Extent) -> Self {
        Self { road, target: Arc::new(Target { arena, copy, extent: RwLock::new(Some(into)) }), into }
    }

    pub(super) async fn run(self, aborted: oneshot::Receiver<()>) -> Outcome {
        let outcome = tokio::select! {
            biased;
            _ = aborted => Err(DownloadError::Broken),
            outcome = self.fetch() => outcome,
        };
        *self.target.extent.write().expect("no writer panics") = None;
        outcome
    }

    async fn fetch(&self) -> Outcome {
        let mut unasked = 0..(self.skew() + self.into.len).div_ceil(PIECE_BYTES);
        let mut asked = VecDeque::new();
        let mut hasher = Xxh3Default::new();
        asked.extend(unasked.by_ref().take(PIECES_AT_ONCE).map(|index| self.ask(index)));
        while let Some((extent, done)) = asked.pop_front() {
            done.await.unwrap_or(Err(DownloadError::Broken))?;
            asked.extend(unasked.next().map(|index| self.ask(index)));
            if extent.len > SMALL_BYTES {
                // The lane that was just woken would otherwise wait on this thread for the hashing.
                tokio::task::yield_now().await;
            }
            super::read(&self.target.arena, extent, |bytes| hasher.update(bytes)).map_err(disk_failed)?;
        }
        if Checksum(hasher.digest()) == self.target.copy.checksum {
            Ok(())
        } else {
            Err(DownloadError::Corrupt)
        }
    }

    /// Pieces end where the store's blocks do, so that each block is filled from its start by one lane.
    fn skew(&self) -> u64 {
        if self.into.len > PIECE_BYTES { self.into.offset % BLOCK_BYTES } else { 0 }
    }

    fn ask(&self, index: u64) -> (Extent, oneshot::Receiver<Outcome>) {
        let at = (index * PIECE_BYTES).saturating_sub(self.skew());
        let len = ((index + 1) * PIECE_BYTES - self.skew()).min(self.into.len) - at;
        let lane = match self.into.len {
            ..=SMALL_BYTES => &self.road.small,
            _ => &self.road.wide[index as usize % WIDE_LANES],
        };
        let (done, outcome) = oneshot::channel();
        // A lane that has been closed drops the piece.
        let _ = lane.send(Piece { target: self.target.clone(), at, len, outcome: Ok(()), done });
        (Extent { offset: self.into.offset + at, len }, outcome)
    }
}

fn disk_failed(error: std::io::Error) -> DownloadError {
    warn!("cannot download to the spill file: {error}");
    DownloadError::Broken
}
