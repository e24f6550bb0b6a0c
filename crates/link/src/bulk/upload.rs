//! The source's end of a lane: it asks the core for each copy that is wanted, and sends what it grants.
//!
//! A granted extent is pinned until it is reported as uploaded. So each is reported exactly once,
//! however the connection ends, and a downloader that stops reading is dropped.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_core::{Event, Extent, TransferId, Wanted};
use tenure_store::Arena;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tracing::{debug, warn};

use super::{CHUNK_BYTES, GAUGE, Request, Response, WINDOW_REQUESTS};
use crate::alarm::Alarm;
use crate::frame::{self, Violation};
use crate::inbox::{Inbound, Post};
use crate::policy::LONGEST_IDLE;
use crate::wire::{Turn, Wire};

/// How often a downloader is reassured while the core holds its requests back.
const REASSURE: Duration = Duration::from_millis(400);
const STALL: Duration = Duration::from_secs(10);
/// When a new connection is checked for a firewall on this machine that drops large packets. Acknowledgements are lost
/// with those, so nothing more is read, and the downloader hangs up after two seconds.
const FIREWALL_CHECK: Duration = Duration::from_secs(1);

/// Carries the core's answers. There are no more of them than the window has requests.
pub(crate) type Grants = mpsc::UnboundedSender<(TransferId, Option<Extent>)>;

/// What all of a node's uploads share.
#[derive(Clone)]
pub(crate) struct Uploader {
    arena: Arena,
    post: Post,
    next_transfer: Arc<AtomicU64>,
}

impl Uploader {
    pub(crate) fn new(arena: Arena, post: Post) -> Self {
        Self { arena, post, next_transfer: Arc::default() }
    }

    pub(crate) async fn serve(self, wire: Wire) {
        let (grants, granted) = mpsc::unbounded_channel();
        let mut session = Session {
            uploader: self,
            grants,
            granted,
            waiting: FxHashMap::default(),
            sending: VecDeque::new(),
        };
        if let Err(error) = session.run(wire).await {
            debug!("an upload connection failed: {error}");
        }
        session.release_all().await;
    }
}

struct Session {
    uploader: Uploader,
    grants: Grants,
    granted: mpsc::UnboundedReceiver<(TransferId, Option<Extent>)>,
    /// For the core to answer.
    waiting: FxHashMap<TransferId, Request>,
    sending: VecDeque<Upload>,
}

struct Upload {
    transfer: TransferId,
    number: u64,
    rest: Extent,
}

impl Session {
    async fn run(&mut self, wire: Wire) -> io::Result<()> {
        let mut wire = wire.settle(GAUGE)?;
        wire.give_way()?;
        let mut alarm = Alarm::new();
        // When the downloader last had reason to think that all is well.
        let mut reassured = Instant::now();
        let mut check_at = Some(reassured + FIREWALL_CHECK);
        loop {
            if check_at.take_if(|at| *at <= Instant::now()).is_some() && wire.is_held_back_from_the_start() {
                wire.note_black_hole();
                return Err(io::Error::other("large packets are dropped as they leave"));
            }
            self.fill(&mut wire);
            let deadline = match wire.blocked_since() {
                Some(since) => since + STALL,
                None if self.waiting.is_empty() => reassured + 2 * LONGEST_IDLE,
                None => reassured + REASSURE,
            };
            tokio::select! {
                biased;
                Some((transfer, extent)) = self.granted.recv() => self.on_grant(transfer, extent, &mut wire),
                turn = wire.turn() => match turn? {
                    Turn::Frame(body) => {
                        if self.waiting.is_empty() {
                            reassured = Instant::now();
                        }
                        if let (Some(request), _) = frame::decode(&body)? {
                            self.on_request(request).await?;
                        }
                    }
                    Turn::Drained => reassured = Instant::now(),
                    Turn::Closed => return Ok(()),
                },
                () = alarm.at(Some(check_at.map_or(deadline, |at| at.min(deadline)))) => match wire.blocked_since() {
                    _ if check_at.is_some_and(|at| at < deadline) => {}
                    Some(since) if since + STALL > deadline => {}
                    None if !self.waiting.is_empty() => wire.queue(&Response::Working),
                    _ => return Err(io::ErrorKind::TimedOut.into()),
                },
            }
        }
    }

    async fn on_request(&mut self, request: Request) -> Result<(), Violation> {
        if self.waiting.len() + self.sending.len() >= WINDOW_REQUESTS {
            return Err(Violation::Unexpected("more was asked than the window allows"));
        }
        let transfer = TransferId(self.uploader.next_transfer.fetch_add(1, Ordering::Relaxed));
        self.waiting.insert(transfer, request);
        let wanted = Wanted {
            copy: request.copy,
            end: request.at.saturating_add(request.len),
            hops: request.hops,
            upstream: request.upstream,
        };
        self.uploader.post.send(Inbound::UploadWanted(transfer, wanted, self.grants.clone())).await;
        Ok(())
    }

    fn on_grant(&mut self, transfer: TransferId, extent: Option<Extent>, wire: &mut Wire) {
        let Request { number, at, len, .. } = self.waiting.remove(&transfer).expect("each is answered once");
        match extent {
            Some(whole) if at.checked_add(len).is_some_and(|end| end <= whole.len) => {
                self.sending.push_back(Upload {
                    transfer,
                    number,
                    rest: Extent { offset: whole.offset + at, len },
                });
            }
            Some(_) => {
                wire.queue(&Response::Missing(number));
                self.release(transfer);
            }
            None => wire.queue(&Response::Missing(number)),
        }
    }

    fn fill(&mut self, wire: &mut Wire) {
        while wire.has_room()
            && let Some(mut upload) = self.sending.pop_front()
        {
            let chunk = Extent { len: upload.rest.len.min(CHUNK_BYTES as u64), ..upload.rest };
            upload.rest = Extent { offset: chunk.offset + chunk.len, len: upload.rest.len - chunk.len };
            let header = Response::Chunk(upload.number);
            let queue = |bytes: &[u8]| wire.queue_bytes(&header, bytes);
            match super::read(&self.uploader.arena, chunk, queue) {
                Ok(()) if upload.rest.len > 0 => self.sending.push_front(upload),
                Ok(()) => self.release(upload.transfer),
                Err(error) => {
                    warn!("cannot read a copy from the spill file: {error}");
                    wire.queue(&Response::Missing(upload.number));
                    self.release(upload.transfer);
                }
            }
        }
    }

    fn release(&self, transfer: TransferId) {
        self.uploader.post.report(Event::Uploaded(transfer));
    }

    /// A grant that comes after this is refused by the closed queue, and released by its sender.
    async fn release_all(mut self) {
        self.granted.close();
        while let Some((transfer, extent)) = self.granted.recv().await {
            if extent.is_some() {
                self.release(transfer);
            }
        }
        for upload in &self.sending {
            self.release(upload.transfer);
        }
    }
}
