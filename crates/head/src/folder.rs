//! The roster of a head that has no standbys: a log in its folder, which one head at a time may use.
//!
//! A head that cannot write to it carries on, since the nodes remember the roster too.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tenure_core::RosterRecord;
use tenure_core::election::Deposed;
use tenure_store::Trusted;
use tracing::warn;

use crate::records::{decode_records, encode_records};
use crate::term::Term;

const ROSTER: &str = "roster";
const DRAFT: &str = "roster.new";
const LOCK: &str = "roster.lock";
/// A head that was killed a moment ago keeps its lock until the kernel has cleared it away.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct RosterFile {
    folder: Trusted,
    file: File,
    /// The end of the last good record. The next is written here, over any torn one.
    len: u64,
    _lock: File,
}

impl RosterFile {
    /// Takes the folder, and returns what is saved in it.
    pub(crate) fn open(folder: &Path) -> io::Result<(Self, Vec<RosterRecord>)> {
        let folder = Trusted::make_folder(folder)?;
        let _lock = lock(folder.private_file(LOCK)?)?;
        let mut file = folder.private_file(ROSTER)?;
        File::open(folder.by_descriptor())?.sync_all()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (records, len) = decode_records(&bytes);
        if len < bytes.len() {
            warn!("the roster's last {} bytes are damaged; the nodes will supply them", bytes.len() - len);
        }
        file.set_len(len as u64)?;
        Ok((Self { folder, file, len: len as u64, _lock }, records))
    }

    fn extend(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.len)?;
        self.file.sync_data()?;
        self.len += bytes.len() as u64;
        Ok(())
    }

    fn rewrite(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut draft = self.folder.private_file(DRAFT)?;
        draft.set_len(0)?;
        draft.write_all(bytes)?;
        draft.sync_all()?;
        let folder = self.folder.by_descriptor();
        fs::rename(folder.join(DRAFT), folder.join(ROSTER))?;
        (self.file, self.len) = (draft, bytes.len() as u64);
        File::open(folder)?.sync_all()
    }
}

impl Term for RosterFile {
    fn append(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        self.extend(&encode_records(records)).or_else(carry_on)
    }

    fn replace(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        self.rewrite(&encode_records(records)).or_else(carry_on)
    }
}

fn carry_on(error: io::Error) -> Result<(), Deposed> {
    warn!("cannot save the roster: {error}; carrying on, since the nodes remember it too");
    Ok(())
}

fn lock(file: File) -> io::Result<File> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    while flock(&file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK) {
        if Instant::now() > deadline {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "another head is using it"));
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::tests::line;

    #[test]
    fn a_restart_finds_the_last_replacement_and_what_followed_it() {
        let folder = tempfile::tempdir().unwrap();
        let (mut file, _) = RosterFile::open(folder.path()).unwrap();
        file.append(&[line(1, None), line(2, None)]).unwrap();
        file.replace(&[line(2, None)]).unwrap();
        file.append(&[line(3, None)]).unwrap();
        drop(file);
        assert_eq!(RosterFile::open(folder.path()).unwrap().1, [line(2, None), line(3, None)]);
    }

    #[test]
    fn lines_saved_after_a_torn_tail_are_read() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = encode_records(&[line(1, None), line(2, None)]);
        fs::write(folder.path().join(ROSTER), &bytes[..bytes.len() - 1]).unwrap();
        RosterFile::open(folder.path()).unwrap().0.append(&[line(3, None)]).unwrap();
        assert_eq!(RosterFile::open(folder.path()).unwrap().1, [line(1, None), line(3, None)]);
    }

    #[test]
    fn two_heads_cannot_share_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let _first = RosterFile::open(folder.path()).unwrap();
        assert_eq!(RosterFile::open(folder.path()).err().unwrap().kind(), io::ErrorKind::ResourceBusy);
    }
}
