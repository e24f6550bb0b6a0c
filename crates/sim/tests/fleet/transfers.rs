//! The transfers of values that are under way. Each asks for a whole copy, so a relay forwards only once it has all.

use rustc_hash::FxHashMap;
use tenure_core::{Download, Event, NodeId, TransferId, Wanted};

#[derive(Default)]
pub struct Transfers {
    /// By the number that the source knows each by: the reader, and its own number.
    by_upload: FxHashMap<TransferId, (NodeId, TransferId)>,
    by_download: FxHashMap<(NodeId, TransferId), TransferId>,
    count: u64,
}

impl Transfers {
    /// Returns what the source is to be told.
    pub fn begin(&mut self, reader: NodeId, download: Download) -> Event {
        let Download { transfer, copy, into, hops, upstream, .. } = download;
        self.count += 1;
        let upload = TransferId(self.count);
        self.by_upload.insert(upload, (reader, transfer));
        self.by_download.insert((reader, transfer), upload);
        Event::UploadWanted(upload, Wanted { copy, end: into.len, hops, upstream })
    }

    pub fn reader_of(&self, upload: TransferId) -> Option<(NodeId, TransferId)> {
        self.by_upload.get(&upload).copied()
    }

    /// Returns whether it was still under way.
    pub fn end(&mut self, reader: NodeId, download: TransferId) -> bool {
        self.by_download
            .remove(&(reader, download))
            .and_then(|upload| self.by_upload.remove(&upload))
            .is_some()
    }
}
