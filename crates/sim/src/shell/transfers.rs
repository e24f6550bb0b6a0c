//! Bulk transfers, which travel apart from the control links and in no order with them.
//!
//! The downloader's extent is locked until it is told that the download has ended, and the source's until the
//! upload has. A transfer that is cut hangs until it is aborted or times out.

use std::time::Duration;

use tenure_core::{CopyId, DownloadError, Event, Extent, NodeId, Time, TransferId};

use super::{Bytes, Machines};
use crate::agenda::Action;
use crate::env::Env;
use crate::troubles::Site;
use crate::violation::{Checked, ensure};

const TIMEOUT: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Unasked,
    Asked,
    /// `None` if it has no such copy.
    Sending(Option<(Extent, Bytes)>),
    Done,
}

struct Transfer {
    from: NodeId,
    to: NodeId,
    copy: CopyId,
    source: Source,
    /// `None` once the download has ended.
    download: Option<(TransferId, Extent)>,
    gives_up: Time,
}

/// An upload's id is its index.
#[derive(Default)]
pub struct Transfers(Vec<Transfer>);

impl Transfers {
    pub fn download(
        &mut self,
        from: NodeId,
        to: NodeId,
        copy: CopyId,
        into: (TransferId, Extent),
        env: &mut Env,
    ) {
        env.soon(env.pace.link, Action::Transfer(self.0.len()));
        let gives_up = env.now() + TIMEOUT;
        self.0.push(Transfer { from, to, copy, source: Source::Unasked, download: Some(into), gives_up });
    }

    pub fn upload(&mut self, upload: TransferId, sent: Option<(Extent, Bytes)>, env: &mut Env) -> Checked {
        let transfer = &mut self.0[upload.0 as usize];
        let CopyId { result, checksum } = transfer.copy;
        ensure!(transfer.source == Source::Asked, ShellContract, result, "{upload:?} is answered twice");
        if let Some((_, bytes)) = sent {
            let is_right = bytes == Bytes::Value(checksum) || bytes == Bytes::Rotten(checksum);
            ensure!(is_right, MemorySafety, result, "{:?} uploads {bytes:?} for it", transfer.from);
        }
        transfer.source = Source::Sending(sent);
        let mib = sent.map_or(0.0, |(extent, _)| extent.len as f32 / (1 << 20) as f32);
        env.soon(env.pace.link + env.pace.transfer_per_mib.mul_f32(mib), Action::Transfer(upload.0 as usize));
        Ok(())
    }

    /// The download goes on for a moment, and may even finish.
    pub fn ask_to_abort(&self, node: NodeId, download: TransferId, env: &mut Env) {
        let is_it =
            |transfer: &Transfer| transfer.to == node && transfer.download.is_some_and(|it| it.0 == download);
        if let Some(index) = self.0.iter().rposition(is_it) {
            env.soon(env.pace.channel, Action::AbortTransfer(index));
        }
    }

    pub fn abort(&mut self, index: usize, machines: &mut Machines, env: &mut Env) {
        self.0[index].end_download(Err(DownloadError::Broken), machines, env);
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
                let wanted = Event::UploadWanted(TransferId(index as u64), transfer.copy);
                env.soon(env.pace.channel, Action::Tell(transfer.from, wanted));
                // The source may die before it answers.
                env.agenda.after(TIMEOUT, Action::Transfer(index));
            }
            Source::Sending(sent) => {
                let outcome = match sent {
                    None => Err(DownloadError::Missing),
                    Some(_) if env.chance(env.pace.broken_transfers) => Err(DownloadError::Broken),
                    Some((_, Bytes::Value(_))) if !env.chance(env.pace.corrupt_transfers) => Ok(()),
                    Some(_) => Err(DownloadError::Corrupt),
                };
                transfer.end_download(outcome, machines, env);
                transfer.end_upload(index, machines, env);
            }
            Source::Asked | Source::Done => {}
        }
    }
}

impl Transfer {
    fn end_download(&mut self, outcome: Result<(), DownloadError>, machines: &mut Machines, env: &mut Env) {
        let Some((download, extent)) = self.download.take() else { return };
        let Some(machine) = machines.get_mut(self.to) else { return };
        let bytes = if outcome.is_ok() { Bytes::Value(self.copy.checksum) } else { Bytes::Garbage };
        machine.store.end_write(extent, bytes);
        env.coverage.count(match outcome {
            Ok(()) => "download: done",
            Err(DownloadError::Missing) => "download: missing",
            Err(DownloadError::Corrupt) => "download: corrupt",
            Err(DownloadError::Broken) => "download: broken",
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
