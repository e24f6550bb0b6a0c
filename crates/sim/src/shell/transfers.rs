//! Bulk transfers, which travel apart from the control links and in no order with them.
//!
//! The downloader's extent is locked until it is told that the download has ended, and the source's until the
//! upload has. A transfer that is cut hangs until it is aborted or times out. A large copy comes as two
//! transfers, so that its first half can be forwarded, or be kept when its source fails.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_core::timing::HICCUP;
use tenure_core::{
    CopyId, Download, DownloadError, Event, Extent, NodeId, ResultId, Time, TransferId, Wanted,
};

use super::{Bytes, Machine, Machines};
use crate::agenda::Action;
use crate::env::Env;
use crate::plan::Part;
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

const TIMEOUT: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(250);
const HALVED_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Unasked,
    Asked,
    /// `None` if it has no such copy.
    Sending(Option<(Extent, Bytes)>),
    Done,
}

#[derive(Clone, Copy)]
struct Transfer {
    from: NodeId,
    to: NodeId,
    /// Its `filled` is where this transfer starts.
    download: Download,
    source: Source,
    sink: Sink,
    /// When its download began, and when that ended.
    began: Time,
    ended: Option<Time>,
    gives_up: Time,
    has_failed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sink {
    Writing,
    /// The download goes on as this transfer.
    Continued(usize),
    Ended,
}

/// An upload's id is its index.
#[derive(Default)]
pub struct Transfers(Vec<Transfer>);

impl Transfers {
    pub fn download(&mut self, machine: &mut Machine, download: Download, env: &mut Env) -> Checked {
        let Download { copy, into, filled, hops, upstream, .. } = download;
        if filled == 0 {
            machine.store.begin_write(into).map_err(|broken| broken.about(copy.result))?;
        } else {
            let bytes = machine.store.lock(into)?;
            let is_half = matches!(bytes, Bytes::Half { of, .. } if of == copy.checksum);
            ensure!(is_half, MemorySafety, copy.result, "{:?} resumes after {bytes:?}", machine.id);
            env.coverage.count("download: resumed");
        }
        env.coverage.add("download: from an unfinished copy", u64::from(hops > 0));
        let owner = copy.result.owner.node;
        env.coverage.add("owner's link: copy sent", u64::from(download.from.incarnation.node == owner));
        env.coverage.add("owner's link: copy fetched", u64::from(machine.id == owner));
        env.coverage.add("download: through a hub", u64::from(upstream.is_some()));
        self.start(machine.id, download, env.now(), env);
        Ok(())
    }

    fn start(&mut self, to: NodeId, download: Download, began: Time, env: &mut Env) {
        env.soon(env.pace.link, Action::Transfer(self.0.len()));
        let (from, gives_up) = (download.from.incarnation.node, env.now() + TIMEOUT);
        self.0.push(Transfer {
            from,
            to,
            download,
            source: Source::Unasked,
            sink: Sink::Writing,
            began,
            ended: None,
            gives_up,
            has_failed: false,
        });
    }

    /// Whether a running node is still downloading anything.
    pub fn is_any_under_way(&self, machines: &Machines) -> bool {
        self.0.iter().rev().any(|transfer| transfer.sink == Sink::Writing && machines.is_running(transfer.to))
    }

    /// Whether a running node has been downloading such a result at any time since then.
    pub fn has_moved(&self, is_wanted: impl Fn(ResultId) -> bool, since: Time, machines: &Machines) -> bool {
        self.since(since).any(|it| is_wanted(it.download.copy.result) && machines.is_running(it.to))
    }

    /// Whether this node has been downloading anything at any time since then.
    pub fn has_downloaded(&self, node: NodeId, since: Time) -> bool {
        self.since(since).any(|it| it.to == node)
    }

    /// Whether a download from this node has taken more than a hiccup since then.
    pub fn was_slow(&self, source: NodeId, since: Time, now: Time) -> bool {
        self.has_taken(HICCUP, source, since, now)
    }

    pub fn has_taken(&self, span: Duration, source: NodeId, since: Time, now: Time) -> bool {
        self.since(since).any(|it| it.from == source && it.ended.unwrap_or(now) - it.began >= span)
    }

    /// The last part of each download that had not ended by then.
    fn since(&self, time: Time) -> impl Iterator<Item = &Transfer> {
        let latest = self.0.iter().filter(|transfer| !matches!(transfer.sink, Sink::Continued(_)));
        latest.filter(move |transfer| transfer.ended.is_none_or(|ended| ended > time))
    }

    /// The most nodes that any one node was asked for bytes by.
    pub fn widest_fan_out(&self) -> usize {
        let mut readers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for transfer in &self.0 {
            readers.entry(transfer.from).or_default().insert(transfer.to);
        }
        readers.values().map(BTreeSet::len).max().unwrap_or(0)
    }

    /// How many pairs of reader and source there have been.
    pub fn connections(&self) -> usize {
        self.0.iter().map(|transfer| (transfer.to, transfer.from)).collect::<BTreeSet<_>>().len()
    }

    /// The nodes that have begun to download such a result.
    pub fn readers_of(&self, is_it: impl Fn(ResultId) -> bool) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |it| is_it(it.download.copy.result)).map(|it| it.to)
    }

    /// Whether a download of such a result has broken off, or brought damaged bytes.
    pub fn has_failed(&self, is_it: impl Fn(ResultId) -> bool) -> bool {
        self.0.iter().any(|it| it.has_failed && is_it(it.download.copy.result))
    }

    pub fn upload(&mut self, upload: TransferId, sent: Option<(Extent, Bytes)>, env: &mut Env) -> Checked {
        let transfer = &mut self.0[upload.0 as usize];
        let CopyId { result, checksum } = transfer.download.copy;
        ensure!(transfer.source == Source::Asked, ShellContract, result, "{upload:?} is answered twice");
        if let Some((_, bytes)) = sent {
            let is_right = match bytes {
                Bytes::Value(of) | Bytes::Rotten(of) => of == checksum,
                Bytes::Half { of, .. } => of == checksum && !transfer.is_last(),
                Bytes::Reserved | Bytes::Garbage => false,
            };
            ensure!(is_right, MemorySafety, result, "{:?} uploads {bytes:?} for it", transfer.from);
            env.coverage.add("upload: of an unfinished copy", u64::from(matches!(bytes, Bytes::Half { .. })));
        }
        transfer.source = Source::Sending(sent);
        let mib = sent.map_or(0.0, |_| (transfer.end() - transfer.download.filled) as f32 / (1 << 20) as f32);
        let usual = env.pace.transfer_per_mib.mul_f32(mib);
        let drag = env.drag(transfer.from, Part::Link, usual).max(env.drag(transfer.to, Part::Link, usual));
        let takes = env.jitter(env.pace.link + usual) + drag;
        env.agenda.after(takes, Action::Transfer(upload.0 as usize));
        Ok(())
    }

    /// The download goes on for a moment, and may even finish.
    pub fn ask_to_abort(&self, node: NodeId, download: TransferId, env: &mut Env) {
        let is_it = |transfer: &Transfer| transfer.to == node && transfer.download.transfer == download;
        if let Some(index) = self.0.iter().rposition(is_it) {
            env.soon(env.pace.channel, Action::AbortTransfer(index));
        }
    }

    pub fn abort(&mut self, index: usize, machines: &mut Machines, env: &mut Env) {
        match self.0[index].sink {
            Sink::Continued(next) => self.abort(next, machines, env),
            _ => self.0[index].end_download(Err(DownloadError::Broken), machines, env),
        }
    }

    pub fn advance(&mut self, index: usize, machines: &mut Machines, env: &mut Env) {
        let transfer = &mut self.0[index];
        let is_blocked = !machines.is_running(transfer.from)
            || env.troubles.parted_until(Site::Node(transfer.from), Site::Node(transfer.to)) > env.now();
        if machines.refuses(transfer.from) || is_blocked && env.now() >= transfer.gives_up {
            transfer.end_download(Err(DownloadError::Broken), machines, env);
            return transfer.end_upload(index, machines, env);
        }
        match transfer.source {
            _ if is_blocked => env.agenda.after(RETRY, Action::Transfer(index)),
            Source::Unasked => {
                transfer.source = Source::Asked;
                let wanted = Event::UploadWanted(TransferId(index as u64), transfer.wanted());
                env.soon(env.pace.channel, Action::Tell(transfer.from, wanted));
                // The source may die before it answers.
                env.agenda.after(TIMEOUT, Action::Transfer(index));
            }
            Source::Sending(sent) => {
                match sent {
                    None => transfer.end_download(Err(DownloadError::Missing), machines, env),
                    Some(_) if env.chance(env.pace.broken_transfers) => {
                        transfer.end_download(Err(DownloadError::Broken), machines, env)
                    }
                    Some((_, bytes)) => self.land(index, bytes, machines, env),
                }
                self.0[index].end_upload(index, machines, env);
            }
            Source::Asked | Source::Done => {}
        }
    }

    fn land(&mut self, index: usize, bytes: Bytes, machines: &mut Machines, env: &mut Env) {
        let next = self.0.len();
        let transfer = &mut self.0[index];
        let Transfer { to, began, download: download @ Download { copy, into, .. }, .. } = *transfer;
        let Some(machine) = machines.get_mut(to).filter(|_| transfer.sink == Sink::Writing) else { return };
        let is_spoilt = |bytes| matches!(bytes, Bytes::Rotten(_) | Bytes::Half { is_sound: false, .. });
        let is_sound = !is_spoilt(bytes)
            && !machine.store.peek(into).is_some_and(is_spoilt)
            && !env.chance(env.pace.corrupt_transfers);
        if transfer.is_last() {
            return transfer.end_download(
                if is_sound { Ok(()) } else { Err(DownloadError::Corrupt) },
                machines,
                env,
            );
        }
        let filled = transfer.end();
        transfer.sink = Sink::Continued(next);
        machine.store.write(into, Bytes::Half { of: copy.checksum, is_sound });
        // At once, since it must not be overtaken by the download's end.
        machine.tell(Event::Progressed(download.transfer, filled), env);
        self.start(to, Download { filled, ..download }, began, env);
    }
}

impl Transfer {
    fn end(&self) -> u64 {
        let Download { into, filled, .. } = self.download;
        if filled == 0 && into.len >= HALVED_BYTES { into.len / 2 } else { into.len }
    }

    fn is_last(&self) -> bool {
        self.end() == self.download.into.len
    }

    fn wanted(&self) -> Wanted {
        let Download { copy, hops, upstream, .. } = self.download;
        Wanted { copy, end: self.end(), hops, upstream }
    }

    fn end_download(&mut self, outcome: Result<(), DownloadError>, machines: &mut Machines, env: &mut Env) {
        if self.sink != Sink::Writing {
            return;
        }
        (self.sink, self.ended) = (Sink::Ended, Some(env.now()));
        self.has_failed = matches!(outcome, Err(DownloadError::Broken | DownloadError::Corrupt));
        let Download { transfer: download, copy, into, .. } = self.download;
        let Some(machine) = machines.get_mut(self.to) else { return };
        match outcome {
            Ok(()) => machine.store.end_write(into, Bytes::Value(copy.checksum)),
            Err(_) => machine.store.unlock(into),
        }
        env.coverage.count(match outcome {
            Ok(()) => "download: done",
            Err(DownloadError::Missing) => "download: missing",
            Err(DownloadError::Corrupt) => "download: corrupt",
            Err(DownloadError::Broken) => "download: broken",
            Err(DownloadError::DiskFailed) => "download: disk failed",
        });
        env.soon(env.pace.channel, Action::Tell(self.to, Event::Downloaded(download, outcome)));
    }

    fn end_upload(&mut self, index: usize, machines: &mut Machines, env: &mut Env) {
        let Source::Sending(sent) = self.source else { return };
        self.source = Source::Done;
        if let Some((extent, _)) = sent
            && let Some(machine) = machines.get_mut(self.from)
        {
            machine.store.unlock(extent);
            env.soon(env.pace.channel, Action::Tell(self.from, Event::Uploaded(TransferId(index as u64))));
        }
    }
}
