//! The events that a real shell could give a node, after the effects that the node has asked for.
//!
//! The shell is the node's own code, so it is trusted. Once a branch has left the recording, this keeps out
//! the recorded answers to effects that never happened, and makes up answers to those that did.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tenure_core::{
    CopyId, DISK_BASE, DISK_BYTES, DiskError, DownloadError, Effect, Event, Extent, TransferId,
};

#[derive(Clone, Default)]
pub struct Shell {
    /// With the range of bytes that has yet to arrive.
    downloads: BTreeMap<TransferId, (u64, u64)>,
    uploads: BTreeSet<TransferId>,
    reads: Vec<(CopyId, Extent)>,
    disk_jobs: usize,
}

impl Shell {
    pub fn start(&mut self, effect: Effect) {
        match effect {
            Effect::Download(download) => {
                assert!(download.into.offset + download.into.len <= DISK_BASE + DISK_BYTES, "{download:?}");
                self.downloads.insert(download.transfer, (download.filled, download.into.len));
            }
            Effect::Upload(transfer, Some(_)) => _ = self.uploads.insert(transfer),
            Effect::Write(extent, bytes) => assert!(bytes.len() as u64 <= extent.len && !extent.is_on_disk()),
            Effect::Read(copy, extent) => self.reads.push((copy, extent)),
            Effect::Disk(tenure_core::DiskOp::Trim(_)) => {}
            Effect::Disk(_) => self.disk_jobs += 1,
            _ => {}
        }
    }

    /// Whether a real shell could give this event now. If so, it is taken to have been given.
    pub fn admit(&mut self, event: &Event) -> bool {
        match *event {
            Event::Progressed(transfer, filled) => {
                let download = self.downloads.get_mut(&transfer).filter(|it| (it.0..it.1).contains(&filled));
                download.map(|it| it.0 = filled).is_some()
            }
            Event::Downloaded(transfer, _) => self.downloads.remove(&transfer).is_some(),
            Event::Uploaded(transfer) => self.uploads.remove(&transfer),
            Event::Read(copy, extent, _) => self
                .reads
                .iter()
                .position(|it| *it == (copy, extent))
                .map(|at| self.reads.remove(at))
                .is_some(),
            Event::DiskDone(_) => take_one(&mut self.disk_jobs),
            _ => true,
        }
    }

    /// An answer to each effect that awaits one.
    pub fn answers(&self, rng: &mut Rng) -> Vec<Event> {
        let mut answers = Vec::new();
        let endings = [Ok(()), Ok(()), Err(DownloadError::Missing), Err(DownloadError::Corrupt)];
        answers.extend(self.downloads.keys().map(|&it| Event::Downloaded(it, rng.choice(endings).unwrap())));
        answers.extend(self.uploads.iter().copied().map(Event::Uploaded));
        answers.extend(self.reads.iter().map(|&(copy, extent)| Event::Read(copy, extent, None)));
        answers.extend((0..self.disk_jobs).map(|_| match rng.u8(..16) {
            0 => Event::DiskDone(Err(DiskError::Io)),
            1 => Event::DiskDone(Err(DiskError::Mismatch)),
            2 => Event::DiskDone(Err(DiskError::Full)),
            _ => Event::DiskDone(Ok(())),
        }));
        answers
    }
}

fn take_one(count: &mut usize) -> bool {
    count.checked_sub(1).map(|rest| *count = rest).is_some()
}
